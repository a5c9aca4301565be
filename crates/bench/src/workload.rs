//! What the traffic needs of a workload: queries to draw, a way to check their answers, and batches to commit.

use anyhow::{Context, Result};
use rand::distr::weighted::WeightedIndex;
use rand::rngs::SmallRng;

use crate::client::Write;
use crate::record::{Answer, Listed, Recorder};

/// A query is named by its place in `queries`, and its parameters by a variant.
pub trait Workload: Send + Sync {
    /// Classes are reported in the order in which they first appear.
    fn queries(&self) -> Vec<Listed>;

    /// A variant to send now, when `batch` is the last whose commit has begun.
    fn draw(&self, query: usize, rng: &mut SmallRng, batch: i64) -> u64;

    /// The variants from 0 are the most popular.
    fn sql(&self, query: usize, variant: u64) -> String;

    /// Tells the recorder if the answer is wrong, or leaves it there to be checked after the run.
    fn check(&self, answer: Answer, recorder: &Recorder);

    fn commit(&self, batch: i64) -> Write;

    /// For each visible batch from `first` on: its number, and its rows in each table.
    fn census_sql(&self, first: i64) -> String;

    /// The rows that a whole batch has in each table.
    fn batch_rows(&self) -> Vec<i64>;
}

/// Draws queries' numbers by weight, among those that are wanted.
pub fn mix(workload: &dyn Workload, wanted: impl Fn(&Listed) -> bool) -> Result<WeightedIndex<u32>> {
    let weights = workload.queries().into_iter().map(|query| if wanted(&query) { query.weight } else { 0 });
    WeightedIndex::new(weights).context("no query has such a name or class")
}

/// Zipf's law over so many variants: the n-th is drawn 1/n as often as the first.
pub fn popularity(variants: usize) -> Result<WeightedIndex<f64>> {
    Ok(WeightedIndex::new((1..=variants).map(|rank| 1.0 / rank as f64))?)
}
