//! What a view comes to: its rollup, for the planners of queries, and its recipe, for workers.

use std::time::Duration;

use berth_types::{Column, Error, Layout, Recipe, Result, RollupId, Table};
use bytes::Bytes;
use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};

use super::encoding::EncodedRollup;
use crate::rollups::rollup::{Key, Rollup};
use crate::tree::Col;

/// It is good only within one build.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Compiled {
    pub outline: Outline,
    pub recipe: Recipe,
}

/// A [`Derived`], encoded.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Outline {
    pub id: RollupId,
    encoded: Bytes,
    /// About the CPU time that it takes to try it for an aggregate.
    pub(super) trial_time: Duration,
}

/// A view that may answer a query.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Candidate {
    /// The keys of the view and of its fact table.
    pub name: String,
    pub fact_table: String,
    /// Or why it cannot be compiled. None if it has not been yet.
    pub outline: Option<Result<Outline>>,
}

pub struct Derived {
    pub id: RollupId,
    /// Its columns are numbered by their positions in the fact table.
    pub rollup: Rollup,
    pub columns: Vec<Column>,
}

impl Compiled {
    pub fn bytes(&self) -> usize {
        let size = postcard::serialize_with_flavor(self, postcard::ser_flavors::Size::default());
        size.expect("counting cannot fail")
    }
}

impl Outline {
    /// `context` is all else that the rollup's rows follow from.
    pub(super) fn new(rollup: &Rollup, columns: &[Column], context: &impl Serialize) -> Result<Outline> {
        let encoded =
            postcard::to_stdvec(&(EncodedRollup::new(rollup)?, columns)).map_err(Error::internal)?;
        let context = postcard::to_stdvec(context).map_err(Error::internal)?;
        let digest = blake3::Hasher::new().update(&context).update(&encoded).finalize();
        let id = RollupId(u128::from_le_bytes(*digest.as_bytes().first_chunk().expect("it has 32 bytes")));
        Ok(Outline { id, encoded: encoded.into(), trial_time: Duration::ZERO })
    }

    pub fn bytes(&self) -> usize {
        self.encoded.len()
    }

    pub(super) fn decode(&self) -> Result<Derived> {
        let (rollup, columns): (EncodedRollup, _) =
            postcard::from_bytes(&self.encoded).map_err(Error::internal)?;
        Ok(Derived { id: self.id, rollup: rollup.decode()?, columns })
    }
}

impl Derived {
    /// The rollup as a table in the buckets of `fact`. Bucket columns that it lacks follow its own, and are never read.
    pub fn table(&self, fact: &Table, name: &str) -> Table {
        let mut columns = self.columns.clone();
        let mut position = |source: &usize| {
            let is_source = |key: &Key| *key == Key::Value(Col::numbered(*source).expr());
            self.rollup.keys.iter().position(is_source).unwrap_or_else(|| {
                columns.push(fact.columns[*source].clone());
                columns.len() - 1
            })
        };
        let layout = match &fact.layout {
            Layout::Bucketed { key, buckets } => {
                Layout::Bucketed { key: key.iter().map(&mut position).collect(), buckets: *buckets }
            }
            Layout::Replicated => Layout::Replicated,
        };
        let sort_by = (0..self.rollup.keys.len()).collect();
        Table {
            id: fact.id,
            name: name.to_owned(),
            columns,
            group: fact.group,
            layout,
            sort_by,
            ..Table::default()
        }
    }
}

/// This thread's. Unlike the clock, it says the same on a busy host.
pub fn cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap_or_default()
}
