//! The history workload as traffic. Its answers change with every commit, so `verify` checks them after the run.

use anyhow::Result;
use berth_history::{CENSUS_SQL, Generator, Question, SHAPES, Shape};
use rand::distr::{Distribution, weighted::WeightedIndex};
use rand::rngs::SmallRng;

use crate::client::Write;
use crate::record::{Answer, Listed, Recorder};
use crate::workload::{Workload, popularity};

pub struct History {
    generator: Generator,
    /// For each shape whose variants repeat.
    popularity: Vec<Option<WeightedIndex<f64>>>,
}

impl History {
    pub fn new(generator: Generator) -> Result<Self> {
        let of =
            |shape: &Shape| (shape.dashboards > 0).then(|| popularity(shape.dashboards as usize)).transpose();
        Ok(Self { generator, popularity: SHAPES.iter().map(of).collect::<Result<_>>()? })
    }
}

impl Workload for History {
    fn queries(&self) -> Vec<Listed> {
        SHAPES.iter().map(|shape| Listed::new(shape.name, shape.class, shape.weight)).collect()
    }

    fn draw(&self, query: usize, rng: &mut SmallRng, batch: i64) -> u64 {
        match &self.popularity[query] {
            Some(popularity) => popularity.sample(rng) as u64,
            // Not from the run's seed, or a second run on the same cluster would repeat the first one's.
            None => Question::fresh(&self.generator, query, rand::random(), batch).variant,
        }
    }

    fn sql(&self, query: usize, variant: u64) -> String {
        Question { shape: query, variant }.sql(&self.generator)
    }

    fn check(&self, answer: Answer, recorder: &Recorder) {
        recorder.events.lock().unchecked.push(answer);
    }

    fn commit(&self, batch: i64) -> Write {
        Write::Copy("orders", self.generator.batch(batch))
    }

    fn census_sql(&self, first: i64) -> String {
        format!("{CENSUS_SQL} AND feed_batch >= {first} GROUP BY 1")
    }

    fn batch_rows(&self) -> Vec<i64> {
        vec![self.generator.batch_rows()]
    }
}
