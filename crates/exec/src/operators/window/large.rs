//! Computes a call for one partition of any size, as its rows pass by.
//!
//! A call's values may lag behind the rows: `lead` must see the rows after, and a frame its last row. They wait in a
//! queue, as do the rows, until every call has a batch's values.
//!
//! A total, and a position such as `ntile`, must know the whole partition before their first value. They get it in a
//! *preview*, for which the caller stores the rows.

use std::collections::VecDeque;

use arrow::array::{ArrayRef, RecordBatch, UInt32Array, new_empty_array, new_null_array};
use arrow::compute::{concat, concat_batches};
use berth_sql::bounds::sizes::{self, SLOT_BYTES};
use berth_types::Compaction;
use datafusion::error::Result;
use datafusion::logical_expr::Accumulator;
use datafusion::logical_expr::window_state::PartitionBatchState;
use datafusion::physical_expr::window::{PartitionBatches, PartitionWindowAggStates, WindowEvalContext};
use datafusion::scalar::ScalarValue;

use super::call::{Call, Method};
use super::positions::Positions;
use super::running::Totals;
use crate::bounds::repetition::take;
use crate::operators::{buffered_bytes, compacted, evaluate, evaluate_all};

pub(super) struct Evaluator<'a> {
    call: &'a Call,
    state: State<'a>,
    values: VecDeque<ArrayRef>,
    /// Of `values`.
    pub ready_rows: usize,
    ready_bytes: usize,
}

enum State<'a> {
    Running(Totals<'a>),
    Position(Positions),
    /// How many values a `lead` has yet to pass over.
    Shift(usize),
    /// With its value, once the preview is over.
    Total(Box<dyn Accumulator>, Option<ArrayRef>),
    RowByRow(Box<Frames>),
}

/// The rows that DataFusion's function may still need, and what it remembers of those before them.
#[derive(Default)]
struct Frames {
    kept: Option<RecordBatch>,
    added: Vec<RecordBatch>,
    added_rows: usize,
    /// The last so many, whose peers may yet come, are not shown to the function.
    withheld_rows: usize,
    bytes: usize,
    states: PartitionWindowAggStates,
}

impl<'a> Evaluator<'a> {
    pub fn new(call: &'a Call) -> Result<Evaluator<'a>> {
        let state = match &call.method {
            Method::Position(function) => State::Position(Positions::new(*function)),
            Method::Shift(_, distance) => State::Shift(usize::try_from(*distance).unwrap_or(0)),
            Method::Total(aggregate) => State::Total(aggregate.create_accumulator()?, None),
            Method::Running(running) => State::Running(Totals::new(running, &call.kind)),
            Method::RowByRow => State::RowByRow(Box::default()),
        };
        let mut evaluator = Evaluator { call, state, values: VecDeque::new(), ready_rows: 0, ready_bytes: 0 };
        if let Method::Shift(_, distance @ ..0) = call.method {
            evaluator.give(new_null_array(&call.kind, distance.unsigned_abs() as usize));
        }
        Ok(evaluator)
    }

    pub fn needs_preview(&self) -> bool {
        match self.call.method {
            Method::Position(function) => function.needs_count(),
            _ => matches!(self.state, State::Total(..)),
        }
    }

    pub fn preview(&mut self, rows: &RecordBatch) -> Result<()> {
        match &mut self.state {
            State::Total(total, _) => {
                total.update_batch(&evaluate_all(&self.call.function.expressions(), &compacted(rows)?)?)
            }
            _ => Ok(()),
        }
    }

    pub fn end_preview(&mut self, rows: usize) -> Result<()> {
        match &mut self.state {
            State::Position(positions) => positions.start_partition(rows),
            State::Total(total, value) => {
                *value = Some(Compaction::ToKeep.column(&total.evaluate()?.to_array()?))
            }
            _ => {}
        }
        Ok(())
    }

    /// `peers` are the sizes of the sets of peers in `rows`. The first belongs with the rows before, and may be zero.
    pub fn push(&mut self, rows: &RecordBatch, peers: &[usize]) -> Result<()> {
        let values = match (&mut self.state, &self.call.method) {
            (State::Position(positions), _) => {
                positions.push(peers[0]);
                for size in &peers[1..] {
                    positions.end_peers();
                    positions.push(*size);
                }
                positions.take()
            }
            (State::Running(totals), Method::Running(running)) => {
                let (terms, mut end) = (totals.terms(&evaluate(&running.value, rows)?), peers[0]);
                totals.push(&terms, 0..end)?;
                for size in &peers[1..] {
                    totals.end_peers();
                    totals.push(&terms, end..end + size)?;
                    end += size;
                }
                totals.take()?
            }
            (State::Shift(to_skip), Method::Shift(value, _)) => {
                let skipped = rows.num_rows().min(*to_skip);
                *to_skip -= skipped;
                evaluate(value, rows)?.slice(skipped, rows.num_rows() - skipped)
            }
            (State::Total(_, Some(value)), _) => take(value, &UInt32Array::from_value(0, rows.num_rows()))?,
            (State::RowByRow(frames), _) => frames.push(self.call, rows, peers)?,
            _ => unreachable!("a state is made for its method, and a total has had its preview"),
        };
        self.give(values);
        Ok(())
    }

    /// After the partition's last row.
    pub fn end(&mut self) -> Result<()> {
        let values = match (&mut self.state, &self.call.method) {
            (State::Position(positions), _) => {
                positions.end_peers();
                positions.take()
            }
            (State::Running(totals), _) => {
                totals.end_peers();
                totals.take()?
            }
            (State::RowByRow(frames), _) => frames.evaluate(self.call, true)?,
            (_, Method::Shift(_, distance @ 1..)) => new_null_array(&self.call.kind, *distance as usize),
            _ => return Ok(()),
        };
        self.give(values);
        Ok(())
    }

    /// The next so many values, which must be ready.
    pub fn take(&mut self, mut rows: usize) -> Result<ArrayRef> {
        let mut parts = Vec::new();
        while rows > 0 {
            let values = self.values.pop_front().expect("they are ready");
            let part = values.slice(0, rows.min(values.len()));
            if part.len() < values.len() {
                self.values.push_front(values.slice(rows, values.len() - rows));
            }
            (self.ready_rows, self.ready_bytes) =
                (self.ready_rows - part.len(), self.ready_bytes.saturating_sub(bytes(&part)));
            rows -= part.len();
            parts.push(part);
        }
        Ok(concat(&parts.iter().map(AsRef::as_ref).collect::<Vec<_>>())?)
    }

    pub fn bytes(&self) -> usize {
        self.ready_bytes
            + match &self.state {
                // Its value is made as a scalar, and then as an array.
                State::Total(total, _) => 3 * total.size(),
                State::RowByRow(frames) => frames.bytes,
                State::Running(totals) => totals.bytes(),
                State::Position(_) | State::Shift(_) => 0,
            }
    }

    fn give(&mut self, values: ArrayRef) {
        if !values.is_empty() {
            (self.ready_rows, self.ready_bytes) =
                (self.ready_rows + values.len(), self.ready_bytes + bytes(&values));
            self.values.push_back(Compaction::ToKeep.column(&values));
        }
    }
}

fn bytes(values: &ArrayRef) -> usize {
    values.len() * SLOT_BYTES + sizes::all_bytes(values)
}

impl Frames {
    fn push(&mut self, call: &Call, rows: &RecordBatch, peers: &[usize]) -> Result<ArrayRef> {
        if call.may_end_with_peers {
            self.withheld_rows =
                peers[peers.len() - 1] + if peers.len() == 1 { self.withheld_rows } else { 0 };
        }
        self.added.push(rows.clone());
        self.added_rows += rows.num_rows();
        self.bytes += Frames::bytes_for(rows);
        // Waiting until the rows have doubled keeps a long frame from being copied for every batch.
        match call.function.uses_bounded_memory()
            && self.added_rows >= self.kept.as_ref().map_or(0, RecordBatch::num_rows)
        {
            true => self.evaluate(call, false),
            false => Ok(new_empty_array(&call.kind)),
        }
    }

    /// Each row is copied, and its value is a scalar before it goes into an array.
    fn bytes_for(rows: &RecordBatch) -> usize {
        2 * buffered_bytes(rows) + rows.num_rows() * size_of::<ScalarValue>()
    }

    fn evaluate(&mut self, call: &Call, is_end: bool) -> Result<ArrayRef> {
        let batches: Vec<_> = self.kept.take().into_iter().chain(self.added.drain(..)).collect();
        let rows = Compaction::ToCompute.batch(&concat_batches(batches[0].schema_ref(), &batches)?);
        (self.added_rows, self.bytes) = (0, 0);
        drop(batches);
        if !call.function.uses_bounded_memory() {
            return call.function.evaluate(&rows);
        }
        let shown = rows.slice(0, rows.num_rows() - if is_end { 0 } else { self.withheld_rows });
        let partition = PartitionBatchState { record_batch: shown, is_end, n_out_row: 0 };
        let partitions = PartitionBatches::from_iter([(Vec::new(), partition)]);
        call.function.evaluate_stateful(&partitions, &mut self.states, &WindowEvalContext::default())?;
        let state = &mut self.states[0].state;
        let done = state.window_frame_range.start.min(state.last_calculated_index);
        state.prune_state(done);
        let kept = compacted(&rows.slice(done, rows.num_rows() - done))?;
        (self.bytes, self.kept) = (Frames::bytes_for(&kept), Some(kept));
        Ok(std::mem::replace(&mut state.out_col, new_empty_array(&call.kind)))
    }
}
