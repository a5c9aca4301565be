//! What fragments really cost, as their runs have shown.
//!
//! A dashboard sends one query with many different constants, and each is planned anew. So what is learned
//! from a plan also corrects the first guess for the next plan of the same shape.
//!
//! The planner's guess goes by the rows and columns that will be read. A day's correction is mostly fixed costs, and says
//! little of five years'. So corrections are kept by the guess's *magnitude*, and one that has no neighbour starts from
//! the cluster's *rate*: how all large fragments have compared with their guesses.

use std::collections::BTreeMap;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::sync::Arc;

use berth_types::{FragmentId, Graph};
use parking_lot::Mutex;
use quick_cache::sync::Cache;

use crate::repeats::Fingerprint;

const SUMMARISED_MAX: usize = 32_768;
const SHAPES_MAX: usize = 16_384;
/// How much one run moves a correction toward what was observed.
const LEARNING_RATE: f64 = 0.3;
/// The cluster's rate follows about twenty fragments, of those that found nothing cached.
const RATE_LEARNING_RATE: f64 = 0.05;
/// Both as it ran and as it was guessed. The fixed costs of a few rows on many workers say nothing of the cost of a row.
const RATE_SAMPLE_US_MIN: f64 = 20_000.0;
/// A guess that is out by more than this was wrong about the rows, and not about the cluster.
const RATE_SAMPLE_MAX: f64 = 16.0;
const LEAST_OF_A_GUESS: f64 = 0.25;
/// For each row that is stored. A lookup reads almost none of them.
const NS_PER_ROW_MIN: f64 = 1e-4;

/// Observed cost over the planner's guess, once a run has shown it, by fragment and by the guess's magnitude.
#[derive(Default)]
struct Corrections(Mutex<BTreeMap<(usize, i32), f64>>);

/// Corrections by the hash of a query's shape: its words without its constants, and the tables that it scans.
pub struct QueryShapes {
    corrections: Cache<u64, Arc<Corrections>>,
    /// Of runs that had a summary, by the fingerprint that a fragment has for any window.
    summarised: Cache<u64, Arc<Corrections>>,
    rate: Arc<Mutex<f64>>,
}

/// One plan's costs.
pub struct Costs {
    guessed_ns_per_row: Vec<f64>,
    own: Corrections,
    of_shape: Arc<Corrections>,
    /// For each fragment that may have a summary. Each has the corrections of one fragment, as the first.
    with_summary: BTreeMap<usize, Arc<Corrections>>,
    rate: Arc<Mutex<f64>>,
}

impl QueryShapes {
    pub fn new() -> QueryShapes {
        QueryShapes {
            corrections: Cache::new(SHAPES_MAX),
            summarised: Cache::new(SUMMARISED_MAX),
            rate: Arc::new(Mutex::new(1.0)),
        }
    }

    pub fn costs(&self, text: &str, graph: &Graph, fingerprints: &[Option<Fingerprint>]) -> Costs {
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
        let with_summary = fingerprints
            .iter()
            .enumerate()
            .filter_map(|(at, it)| Some((at, self.summarised((*it)?.any_window))));
        Costs { with_summary: with_summary.collect(), ..self.costs_of(shape.finish(), guesses.collect()) }
    }

    fn summarised(&self, fingerprint: u64) -> Arc<Corrections> {
        let corrections = self.summarised.get_or_insert_with(&fingerprint, || Ok::<_, ()>(Arc::default()));
        corrections.expect("making one cannot fail")
    }

    fn costs_of(&self, shape: u64, guesses: Vec<f64>) -> Costs {
        let of_shape = self.corrections.get_or_insert_with(&shape, || Ok::<_, ()>(Arc::default()));
        Costs {
            own: Corrections::default(),
            with_summary: BTreeMap::new(),
            rate: self.rate.clone(),
            of_shape: of_shape.expect("making one cannot fail"),
            guessed_ns_per_row: guesses.iter().map(|guess| guess.max(NS_PER_ROW_MIN)).collect(),
        }
    }
}

impl Costs {
    /// The best estimate for each fragment.
    pub fn ns_per_row(&self) -> Vec<f64> {
        let rate = *self.rate.lock();
        self.corrected(|own, of_shape| own.or(of_shape).unwrap_or(rate))
    }

    /// A low estimate, for deciding who waits: no dashboard should stand aside for a wild guess, or because
    /// its last run found the caches cold.
    pub fn least_ns_per_row(&self) -> Vec<f64> {
        let rate = self.rate.lock().min(1.0);
        self.corrected(|own, of_shape| {
            own.into_iter().chain(of_shape).reduce(f64::min).unwrap_or(LEAST_OF_A_GUESS * rate)
        })
    }

    pub fn learn(&self, fragment: FragmentId, ns_per_row: f64) {
        let guess = self.guessed_ns_per_row[fragment.index()];
        self.with_summary.get(&fragment.index()).inspect(|corrections| corrections.forget(0, guess));
        self.own.learn(fragment.index(), guess, ns_per_row / guess);
        self.of_shape.learn(fragment.index(), guess, ns_per_row / guess);
    }

    /// From a fragment that had a summary, as one with another window will, and one with other constants will not.
    pub fn learn_from_hits(&self, fragment: FragmentId, ns_per_row: f64) {
        let guess = self.guessed_ns_per_row[fragment.index()];
        self.with_summary
            .get(&fragment.index())
            .inspect(|corrections| corrections.learn(0, guess, ns_per_row / guess));
    }

    /// From a fragment that found nothing cached, and took `cpu_us`.
    pub fn learn_rate(&self, fragment: FragmentId, ns_per_row: f64, cpu_us: f64) {
        let observed = ns_per_row / self.guessed_ns_per_row[fragment.index()];
        if cpu_us.min(cpu_us / observed) >= RATE_SAMPLE_US_MIN {
            let mut rate = self.rate.lock();
            *rate *=
                (observed.clamp(1.0 / RATE_SAMPLE_MAX, RATE_SAMPLE_MAX) / *rate).powf(RATE_LEARNING_RATE);
        }
    }

    fn corrected(&self, choose: impl Fn(Option<f64>, Option<f64>) -> f64) -> Vec<f64> {
        let corrected = |(fragment, &guess): (usize, &f64)| {
            let with_summary =
                self.with_summary.get(&fragment).and_then(|corrections| corrections.get(0, guess));
            let own = with_summary.or_else(|| self.own.get(fragment, guess));
            (guess * choose(own, self.of_shape.get(fragment, guess))).max(NS_PER_ROW_MIN)
        };
        self.guessed_ns_per_row.iter().enumerate().map(corrected).collect()
    }
}

impl Corrections {
    fn get(&self, fragment: usize, guess: f64) -> Option<f64> {
        let (known, magnitude) = (self.0.lock(), magnitude(guess));
        [0, 1, -1].iter().find_map(|step| known.get(&(fragment, magnitude + step))).copied()
    }

    fn learn(&self, fragment: usize, guess: f64, observed: f64) {
        let learned =
            self.get(fragment, guess).map_or(observed, |known| known + LEARNING_RATE * (observed - known));
        self.0.lock().insert((fragment, magnitude(guess)), learned);
    }

    fn forget(&self, fragment: usize, guess: f64) {
        self.0.lock().remove(&(fragment, magnitude(guess)));
    }
}

fn magnitude(guess: f64) -> i32 {
    guess.log(4.0).floor() as i32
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
    fn a_day_and_five_years_in_the_same_words_do_not_correct_each_other() {
        let shapes = QueryShapes::new();
        let (day, years) = (|| shapes.costs_of(1, vec![0.015625]), || shapes.costs_of(1, vec![32.0]));
        day().learn(FragmentId(0), 0.5);
        assert_eq!(years().ns_per_row(), [32.0]);
        years().learn(FragmentId(0), 8.0);
        assert_eq!([day().ns_per_row(), years().ns_per_row()], [[0.5], [8.0]]);
    }

    #[test]
    fn fixed_costs_do_not_raise_the_guesses_of_other_shapes() {
        let shapes = QueryShapes::new();
        (0..100).for_each(|shape| shapes.costs_of(shape, vec![1.0]).learn_rate(FragmentId(0), 50.0, 1e5));
        assert_eq!(shapes.costs_of(100, vec![8.0]).ns_per_row(), [8.0]);
    }

    #[test]
    fn a_new_shape_starts_from_what_large_fragments_have_cost() {
        let shapes = QueryShapes::new();
        for shape in 0..100 {
            shapes.costs_of(shape, vec![40.0]).learn_rate(FragmentId(0), 10.0, 1e6);
            shapes.costs_of(shape, vec![1.0]).learn_rate(FragmentId(0), 100.0, 900.0);
        }
        assert!((2.0..2.1).contains(&shapes.costs_of(100, vec![8.0]).ns_per_row()[0]));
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

    #[test]
    fn another_window_costs_what_the_last_did_with_their_summary() {
        let shapes = QueryShapes::new();
        let plan = |fingerprint, guess| Costs {
            with_summary: [(0, shapes.summarised(fingerprint))].into(),
            ..shapes.costs_of(0, vec![guess])
        };
        plan(1, 16.0).learn(FragmentId(0), 32.0);
        plan(1, 16.0).learn_from_hits(FragmentId(0), 1.0);
        assert_eq!([plan(1, 32.0).ns_per_row(), plan(2, 32.0).ns_per_row()], [[2.0], [64.0]]);
        plan(1, 16.0).learn(FragmentId(0), 32.0);
        assert_eq!(plan(1, 32.0).ns_per_row(), [64.0]);
    }
}
