//! A recursive query. Its first input runs once, and its second then runs in *rounds*, until one gives no row.
//! The rows of the round before are its *work table*.

use std::sync::Arc;

use arrow::array::{BooleanArray, RecordBatch};
use arrow::compute::filter_record_batch;
use arrow::datatypes::SchemaRef;
use berth_sql::functions::canonical;
use berth_types::RuntimeFilter;
use datafusion::error::Result;
use futures::{StreamExt, TryStreamExt, stream};

use super::groups::Groups;
use super::streams::{Output, generate};
use super::{BatchStream, Inputs, Operator, Run, buffered_bytes, compacted, renamed};

/// What a column of a batch takes beside its values. A round may have very many small batches.
const ARRAY_BYTES: usize = 256;

pub(super) struct Recursive {
    pub name: String,
    pub is_distinct: bool,
    pub first: Arc<dyn Operator>,
    pub again: Arc<dyn Operator>,
}

pub(super) struct WorkTable {
    pub name: String,
    pub schema: SchemaRef,
}

impl Operator for Recursive {
    fn schema(&self) -> &SchemaRef {
        self.first.schema()
    }

    fn reads_only(&self, _: &Inputs) -> bool {
        false
    }

    fn start(self: Arc<Self>, run: &Run, _: Vec<RuntimeFilter>) -> BatchStream {
        let run = Run { partitions: None, ..run.clone() };
        generate(async move |output| self.run_rounds(run, output).await)
    }
}

impl Recursive {
    async fn run_rounds(&self, run: Run, output: Output) -> Result<()> {
        let mut seen = self.is_distinct.then(|| Groups::new(self.schema().fields())).transpose()?;
        let (mut round, mut share, mut work_table_bytes) =
            (self.first.clone().start(&run, Vec::new()), run.share(), 0);
        loop {
            let (mut found, mut found_bytes) = (Vec::new(), 0);
            while let Some(rows) = round.try_next().await? {
                let rows = renamed(self.schema(), rows)?;
                let rows = compacted(&seen.as_mut().map_or(Ok(rows.clone()), |seen| unseen(&rows, seen))?)?;
                if rows.num_rows() > 0 {
                    found_bytes += buffered_bytes(&rows) + ARRAY_BYTES * rows.num_columns();
                    share.require(work_table_bytes + found_bytes + seen.as_ref().map_or(0, Groups::bytes))?;
                    found.push(rows.clone());
                    output.give(rows).await;
                }
            }
            if found.is_empty() {
                return Ok(());
            }
            let mut next = run.clone();
            next.work_tables.push((self.name.clone(), found.into()));
            (round, work_table_bytes) = (self.again.clone().start(&next, Vec::new()), found_bytes);
        }
    }
}

fn unseen(rows: &RecordBatch, seen: &mut Groups) -> Result<RecordBatch> {
    let (before, mut numbers) = (seen.count(), Vec::new());
    seen.number(&rows.columns().iter().map(canonical).collect::<Result<Vec<_>>>()?, &mut numbers)?;
    let mut is_new = vec![true; seen.count() - before];
    let is_first = |number: usize| number >= before && std::mem::take(&mut is_new[number - before]);
    Ok(filter_record_batch(rows, &BooleanArray::from_iter(numbers.into_iter().map(is_first).map(Some)))?)
}

impl Operator for WorkTable {
    fn schema(&self) -> &SchemaRef {
        &self.schema
    }

    fn reads_only(&self, _: &Inputs) -> bool {
        false
    }

    fn start(self: Arc<Self>, run: &Run, _: Vec<RuntimeFilter>) -> BatchStream {
        let named = run.work_tables.iter().rfind(|(name, _)| *name == self.name);
        let batches = named.expect("it is read in a round of its query").1.to_vec();
        stream::iter(batches).map(move |rows| renamed(&self.schema, rows)).boxed()
    }
}
