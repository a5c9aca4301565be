//! What fragments really cost, as their runs have shown.
//!
//! A dashboard sends one query with many different constants, and each is planned anew. So what is learned
//! from a plan also corrects the first guess for the next plan of the same shape.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::sync::Arc;

use berth_types::{FragmentId, Graph};
use parking_lot::Mutex;
use quick_cache::sync::Cache;

const SHAPES_MAX: usize = 16_384;
/// How much one run moves a correction toward what was observed.
const LEARNING_RATE: f64 = 0.3;
const LEAST_OF_A_GUESS: f64 = 0.25;
/// For each row that is stored. A lookup reads almost none of them.
const NS_PER_ROW_MIN: f64 = 1e-4;

/// For each fragment, its observed cost over the planner's guess, once a run has shown it.
struct Corrections(Mutex<Vec<Option<f64>>>);

/// Corrections by the hash of a query's shape: its words without its constants, and the tables that it scans.
pub struct QueryShapes(Cache<u64, Arc<Corrections>>);

/// One plan's costs.
pub struct Costs {
    guessed_ns_per_row: Vec<f64>,
    own: Corrections,
    of_shape: Arc<Corrections>,
}

impl QueryShapes {
    pub fn new() -> QueryShapes {
        QueryShapes(Cache::new(SHAPES_MAX))
    }

    pub fn costs(&self, text: &str, graph: &Graph) -> Costs {
        let mut shape = DefaultHasher::new();
        words(text).for_each(|word| word.hash(&mut shape));
        for fragment in &graph.fragments {
            fragment
                .program
                .scans()
                .map(|scan| (scan.table, scan.view.as_ref().map(|view| view.rollup)))
                .collect::<Vec<_>>()
                .hash(&mut shape);
        }
        let guesses = graph.fragments.iter().map(|fragment| fragment.cost_ns_per_row);
        self.costs_of(shape.finish(), guesses.collect())
    }

    fn costs_of(&self, shape: u64, guesses: Vec<f64>) -> Costs {
        let unknown = || Corrections(Mutex::new(vec![None; guesses.len()]));
        let of_shape = self.0.get_or_insert_with(&shape, || Ok::<_, ()>(Arc::new(unknown())));
        Costs {
            own: unknown(),
            of_shape: of_shape.expect("making one cannot fail"),
            guessed_ns_per_row: guesses.iter().map(|guess| guess.max(NS_PER_ROW_MIN)).collect(),
        }
    }
}

impl Costs {
    /// The best estimate for each fragment.
    pub fn ns_per_row(&self) -> Vec<f64> {
        self.corrected(|own, of_shape| own.or(of_shape).unwrap_or(1.0))
    }

    /// A low estimate, for deciding who waits: no dashboard should stand aside for a wild guess, or because
    /// its last run found the caches cold.
    pub fn least_ns_per_row(&self) -> Vec<f64> {
        self.corrected(|own, of_shape| {
            own.into_iter().chain(of_shape).reduce(f64::min).unwrap_or(LEAST_OF_A_GUESS)
        })
    }

    pub fn learn(&self, fragment: FragmentId, ns_per_row: f64) {
        let correction = ns_per_row / self.guessed_ns_per_row[fragment.index()];
        self.own.learn(fragment.index(), correction);
        self.of_shape.learn(fragment.index(), correction);
    }

    fn corrected(&self, choose: impl Fn(Option<f64>, Option<f64>) -> f64) -> Vec<f64> {
        let corrected = |(fragment, guess): (usize, &f64)| {
            (guess * choose(self.own.get(fragment), self.of_shape.get(fragment))).max(NS_PER_ROW_MIN)
        };
        self.guessed_ns_per_row.iter().enumerate().map(corrected).collect()
    }
}

/// Two shapes may share a hash, and then differ in their number of fragments.
impl Corrections {
    fn get(&self, fragment: usize) -> Option<f64> {
        *self.0.lock().get(fragment)?
    }

    fn learn(&self, fragment: usize, observed: f64) {
        if let Some(known) = self.0.lock().get_mut(fragment) {
            *known = Some(known.map_or(observed, |known| known + LEARNING_RATE * (observed - known)));
        }
    }
}

/// Leaves out numbers and quoted constants.
fn words(text: &str) -> impl Iterator<Item = &str> {
    let unquoted = text.split('\'').step_by(2);
    unquoted.flat_map(|part| part.split(|c: char| !c.is_alphabetic())).filter(|word| !word.is_empty())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn constants_are_no_part_of_a_shape() {
        let shape = |text| words(text).collect::<Vec<_>>();
        assert_eq!(shape("select x in (1, 2) and y = 'it''s'"), shape("select x in (30) and y = 'so'"));
        assert_ne!(shape("select sum(x)"), shape("select sum(y)"));
    }

    #[test]
    fn a_plan_starts_from_its_shape_and_then_keeps_to_its_own_runs() {
        let shapes = QueryShapes::new();
        let first = shapes.costs_of(1, vec![10.0]);
        first.learn(FragmentId(0), 5.0);
        let second = shapes.costs_of(1, vec![40.0]);
        assert_eq!(second.ns_per_row(), [20.0]);
        second.learn(FragmentId(0), 400.0);
        assert_eq!([first.ns_per_row(), second.ns_per_row()], [[5.0], [400.0]]);
        assert!(second.least_ns_per_row()[0] < 200.0);
        assert_eq!(shapes.costs_of(2, vec![10.0]).ns_per_row(), [10.0]);
    }
}
