//! Merges dashboards' needs into a few views, greedily.
//!
//! A view serves every need whose keys follow from its own. More keys serve more needs, and make it larger for all of
//! them. So a view starts from one need's keys, and takes on another's for as long as that saves more in all. The best
//! such view is proposed, and the search begins again with the needs that are left.

use berth_sql::Tables;
use berth_sql::functions::text::quoting::identifier;
use berth_types::TableState;
use std::sync::Arc;

use super::needs::{RollupNeed, key_sql, name_sql};
use crate::tree::{Col, Columns};
use crate::views::{Key, Rollup, rollup_size};

/// A view that spares less of its table's rows than this is not worth its disk.
const SPARED_MIN: f64 = 0.5;
/// A view is grown from each of this many of the costliest needs.
const SEEDS: usize = 8;
const MEASURES_MAX: usize = 100;

pub struct Merged {
    pub table: String,
    pub query: String,
    /// Ascending.
    pub samples: Vec<usize>,
}

struct Candidate<'a> {
    state: &'a Arc<TableState>,
    rollup: Rollup,
    saved_us: f64,
}

/// Those that save most come first.
pub fn views<'a>(needs: &'a [RollupNeed], tables: &'a Tables) -> impl Iterator<Item = Merged> + 'a {
    let mut left: Vec<&RollupNeed> = needs.iter().collect();
    left.retain(|need| Candidate::new(&tables[&need.table], need.keys.iter(), &[need]).saved_us > 0.0);
    left.sort_by(|a, b| b.cpu_us.total_cmp(&a.cpu_us));
    std::iter::from_fn(move || {
        let seeds =
            left.iter().take(SEEDS).map(|need| Candidate::new(&tables[&need.table], need.keys.iter(), &left));
        let best = seeds.map(|seed| seed.grown(&left)).max_by(|a, b| a.saved_us.total_cmp(&b.saved_us))?;
        let served: Vec<&RollupNeed> = left.extract_if(.., |need| best.serves(need)).collect();
        best.merged(&served)
    })
}

impl<'a> Candidate<'a> {
    fn new<'k>(
        state: &'a Arc<TableState>,
        keys: impl Iterator<Item = &'k Key>,
        needs: &[&RollupNeed],
    ) -> Candidate<'a> {
        let mut rollup = Rollup { filters: Vec::new(), keys: Vec::new(), measures: Vec::new() };
        keys.for_each(|key| rollup.add_key(key.clone()));
        let columns = Columns::of_table(&state.table);
        let positions =
            (0..state.table.columns.len()).map(|position| (Col::numbered(position), position)).collect();
        let (_, rows) = rollup_size(&rollup, &crate::tree::Scan::whole(state.clone(), positions), &columns);
        let spared = 1.0 - rows.iter().sum::<u64>() as f64 / state.rows.max(1) as f64;
        let mut candidate = Candidate { state, rollup, saved_us: 0.0 };
        if spared >= SPARED_MIN && state.rows > 0 {
            candidate.saved_us =
                needs.iter().filter(|need| candidate.serves(need)).map(|need| need.cpu_us * spared).sum();
        }
        candidate
    }

    fn serves(&self, need: &RollupNeed) -> bool {
        need.table == self.state.table.name && need.keys.iter().all(|key| self.rollup.gives(key))
    }

    fn grown(mut self, needs: &[&RollupNeed]) -> Candidate<'a> {
        for need in needs {
            if need.table == self.state.table.name && !self.serves(need) {
                let larger = Candidate::new(self.state, self.rollup.keys.iter().chain(&need.keys), needs);
                if larger.saved_us > self.saved_us {
                    self = larger;
                }
            }
        }
        self
    }

    fn merged(&self, served: &[&RollupNeed]) -> Option<Merged> {
        let table = &self.state.table;
        let keys: Vec<String> =
            self.rollup.keys.iter().map(|key| key_sql(key, table)).collect::<Option<_>>()?;
        let mut measures: Vec<&String> = Vec::new();
        for measure in served.iter().flat_map(|need| &need.measures) {
            if !measures.contains(&measure) && measures.len() < MEASURES_MAX {
                measures.push(measure);
            }
        }
        let mut names = Vec::new();
        let outputs: Vec<String> = keys.iter().chain(measures).map(|sql| named(sql, &mut names)).collect();
        let mut query = format!("SELECT {} FROM {}", outputs.join(", "), name_sql(table));
        if !keys.is_empty() {
            let positions: Vec<String> = (1..=keys.len()).map(|position| position.to_string()).collect();
            query += &format!(" GROUP BY {}", positions.join(", "));
        }
        let mut samples: Vec<usize> = served.iter().map(|need| need.sample).collect();
        samples.sort_unstable();
        samples.dedup();
        Some(Merged { table: table.name.clone(), query, samples })
    }
}

/// `sum(total)` as `sum(total) AS sum_total`, with a name that is not among `taken`.
fn named(sql: &str, taken: &mut Vec<String>) -> String {
    const NOISE: [&str; 9] = ["date_trunc", "timestamp", "AT", "TIME", "ZONE", "UTC", "CAST", "AS", "FILTER"];
    let words = sql.split(|letter: char| !letter.is_ascii_alphanumeric() && letter != '_');
    let words: Vec<&str> = words.filter(|word| !word.is_empty() && !NOISE.contains(word)).collect();
    let mut stem = words.join("_").to_ascii_lowercase();
    stem.truncate(48);
    let numbered = (2..).map(|number| format!("{stem}_{number}"));
    let name =
        std::iter::once(stem.clone()).chain(numbered).find(|name| !name.is_empty() && !taken.contains(name));
    let name = taken.push_mut(name.expect("there is no end to the numbers"));
    if name == sql { sql.to_owned() } else { format!("{sql} AS {}", identifier(name)) }
}
