//! Which rows are meant: a workload at a scale and a seed, and the slices that machines share it in.

use std::ops::Range;
use std::str::FromStr;

use anyhow::{Context, Result, ensure};
use arrow::array::RecordBatch;
use berth_freight::Table;
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Default, PartialEq, clap::ValueEnum, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Name {
    #[default]
    Freight,
    History,
}

#[derive(Clone, Copy, Default, clap::Args, Serialize, Deserialize)]
#[serde(default)]
pub struct Data {
    #[arg(long, value_enum, default_value_t)]
    pub workload: Name,
    /// 1 is about 51 million rows of freight, or 15 million of history.
    #[arg(long, default_value_t = 1.0, value_parser = berth_freight::parse_scale)]
    pub scale: f64,
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// History's rows depend on it, so give every step the same. [default: 8192 for freight, 56 for history]
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..=100_000))]
    pub buckets: Option<u32>,
    // Gains no speed: a query took 10.7 ms of CPU with it, and 8.7 to 9.7 without. Off, so that tables which
    // only grow are the baseline. Turn it on to measure rows that change. See journal/delete-bitmaps.md.
    /// History's orders have a primary key, and its feed also changes and deletes them. Give it to every step.
    #[arg(long)]
    pub keyed: bool,
}

impl Data {
    pub fn buckets(self) -> u32 {
        self.buckets.unwrap_or(match self.workload {
            Name::Freight => 8_192,
            Name::History => 56,
        })
    }

    pub fn freight(self) -> berth_freight::Generator {
        berth_freight::Generator::new(self.scale, self.seed)
    }

    pub fn history(self) -> berth_history::Generator {
        let generator = berth_history::Generator::new(self.scale, self.seed, self.buckets());
        if self.keyed { generator.keyed() } else { generator }
    }

    pub fn tables(self) -> Vec<Table> {
        match self.workload {
            Name::Freight => berth_freight::tables(),
            Name::History => berth_history::tables(),
        }
    }

    pub fn parts(self, table: &Table) -> Range<usize> {
        0..match self.workload {
            Name::Freight => self.freight().parts(table),
            Name::History => self.history().parts(table),
        }
    }

    pub fn part(self, table: &Table, index: usize) -> RecordBatch {
        match self.workload {
            Name::Freight => self.freight().part(table, index),
            Name::History => self.history().part(table, index),
        }
    }
}

#[derive(Clone, Copy)]
pub struct Slice {
    pub index: usize,
    pub count: usize,
}

impl FromStr for Slice {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let (index, count) = text.split_once('/').context("write it as K/N")?;
        let slice = Self { index: index.parse()?, count: count.parse()? };
        ensure!(slice.index < slice.count, "K must be less than N");
        Ok(slice)
    }
}

impl Slice {
    pub const WHOLE: Self = Self { index: 0, count: 1 };

    pub fn of(self, whole: &Range<usize>) -> Range<usize> {
        let edge = |index| whole.start + whole.len() * index / self.count;
        edge(self.index)..edge(self.index + 1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn slices_cover_every_part_once() {
        for (parts, count) in [(1, 7), (200, 7), (8, 8)] {
            assert!((0..count).flat_map(|index| Slice { index, count }.of(&(3..3 + parts))).eq(3..3 + parts));
        }
    }
}
