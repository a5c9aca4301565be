//! Computes a call for a batch of whole partitions at once, where DataFusion would spend microseconds on each.

use std::ops::Range;

use arrow::array::{ArrayRef, RecordBatch, UInt32Array};
use arrow::compute::{concat, take};
use berth_sql::bounds::sizes;
use berth_types::Compaction;
use datafusion::error::Result;
use datafusion::logical_expr::EmitTo;
use datafusion::physical_expr::aggregate::AggregateFunctionExpr;

use super::call::{Call, Method, Position, Running};
use super::positions::Positions;
use super::running::Totals;
use crate::memory::Share;
use crate::operators::{evaluate, evaluate_all};
use crate::quantum::pause;

pub(super) struct Partitions<'a> {
    pub rows: &'a RecordBatch,
    pub ranges: &'a [Range<usize>],
    /// The sets of peers, if any call needs them.
    pub peers: Vec<Range<usize>>,
    /// For the results so far.
    pub bytes: usize,
}

impl Partitions<'_> {
    pub async fn compute(&mut self, call: &Call, share: &mut Share) -> Result<ArrayRef> {
        match &call.method {
            Method::Position(function) => Ok(self.positions(*function)),
            Method::Shift(value, distance) => self.shift(&evaluate(value, self.rows)?, *distance),
            Method::Running(running) => self.running(running, Totals::new(running, &call.kind)),
            Method::Total(aggregate)
                if call.kind.is_primitive() && aggregate.groups_accumulator_supported() =>
            {
                self.totals(aggregate)
            }
            Method::Total(_) | Method::RowByRow => self.each_partition(call, share).await,
        }
    }

    fn positions(&self, function: Position) -> ArrayRef {
        let sets = if function.needs_peers() { &self.peers[..] } else { self.ranges };
        let (mut positions, mut partitions) = (Positions::new(function), self.ranges.iter().peekable());
        for set in sets {
            if let Some(partition) = partitions.next_if(|partition| partition.start == set.start) {
                positions.start_partition(partition.len());
            }
            positions.push(set.len());
            positions.end_peers();
        }
        positions.take()
    }

    fn running(&self, call: &Running, mut totals: Totals) -> Result<ArrayRef> {
        let terms = totals.terms(&evaluate(&call.value, self.rows)?);
        let mut partitions = self.ranges.iter().peekable();
        for set in if call.has_peers { &self.peers[..] } else { self.ranges } {
            if partitions.next_if(|partition| partition.start == set.start).is_some() {
                totals.start_partition();
            }
            totals.push(&terms, set.clone())?;
            totals.end_peers();
        }
        totals.take()
    }

    fn shift(&self, values: &ArrayRef, distance: i64) -> Result<ArrayRef> {
        let sources = self.ranges.iter().flat_map(|partition| {
            let source = move |at: usize| at.checked_add_signed(distance as isize);
            partition
                .clone()
                .map(move |at| source(at).filter(|at| partition.contains(at)).map(|at| at as u32))
        });
        Ok(take(values, &sources.collect::<UInt32Array>(), None)?)
    }

    fn totals(&self, aggregate: &AggregateFunctionExpr) -> Result<ArrayRef> {
        let sizes = self.ranges.iter().map(Range::len).enumerate();
        let groups: Vec<usize> = sizes.flat_map(|(group, size)| std::iter::repeat_n(group, size)).collect();
        let mut totals = aggregate.create_groups_accumulator()?;
        totals.update_batch(
            &evaluate_all(&aggregate.expressions(), self.rows)?,
            &groups,
            None,
            self.ranges.len(),
        )?;
        let groups = UInt32Array::from_iter_values(groups.into_iter().map(|group| group as u32));
        Ok(take(&totals.evaluate(EmitTo::All)?, &groups, None)?)
    }

    async fn each_partition(&mut self, call: &Call, share: &mut Share) -> Result<ArrayRef> {
        let mut results = Vec::with_capacity(self.ranges.len());
        let rows = Compaction::ToCompute.batch(self.rows);
        for partition in self.ranges {
            let values = call.function.evaluate(&rows.slice(partition.start, partition.len()))?;
            let values = Compaction::ToKeep.column(&values);
            // A running list or text can be far larger than its rows, and is copied once more below.
            if !sizes::is_fixed(&call.kind) {
                self.bytes += 2 * values.get_buffer_memory_size();
                share.require(self.bytes)?;
            }
            results.push(values);
            pause().await;
        }
        Ok(concat(&results.iter().map(AsRef::as_ref).collect::<Vec<_>>())?)
    }
}
