//! Charges a query for the rows that a window holds, which DataFusion does not.
//!
//! A window puts out one row for each that it reads, so it holds those that went in and have not come out.
//! One that streams also keeps text that it is done with, since joining views together lets go of none: all that of
//! its present partition, and all that its output refers to.

use std::collections::{HashMap, VecDeque};
use std::sync::Arc;

use arrow::array::{AsArray, RecordBatch, StringViewArray};
use berth_sql::bounds::sizes::SLOT_BYTES;
use berth_sql::bounds::windows::charged;
use berth_types::batch_bytes;
use datafusion::common::{internal_datafusion_err, internal_err};
use datafusion::error::Result;
use datafusion::execution::memory_pool::{MemoryConsumer, MemoryReservation};
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_plan::ExecutionPlan;
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::windows::{BoundedWindowAggExec, WindowAggExec};
use futures::StreamExt;
use parking_lot::Mutex;

use crate::bounds::expansion::{Expansion, portions};
use crate::task::task;
use crate::wrapper::WrapperExec;

/// The results of a call or two are small beside their rows.
const FEW_RESULTS_BYTES: usize = 4 * SLOT_BYTES;

pub(crate) fn metered(window: Arc<dyn ExecutionPlan>) -> Result<Arc<dyn ExecutionPlan>> {
    let calls = window.schema().fields().len() - window.children()[0].schema().fields().len();
    // A result is held alone, and then in its batch.
    let results_bytes = 2 * calls * SLOT_BYTES;
    let input = WrapperExec::over(window.children()[0].clone(), move |input, partition, context| {
        run_input(input, partition, context, results_bytes)
    });
    let charged =
        |calls: &[_]| calls.iter().map(|call| charged(call, input.schema())).collect::<Result<Vec<_>>>();
    let window: Arc<dyn ExecutionPlan> = if let Some(window) = window.downcast_ref::<BoundedWindowAggExec>() {
        let mode = window.input_order_mode.clone();
        Arc::new(BoundedWindowAggExec::try_new(charged(window.window_expr())?, input, mode, false)?)
    } else if let Some(window) = window.downcast_ref::<WindowAggExec>() {
        Arc::new(WindowAggExec::try_new(charged(window.window_expr())?, input, false)?)
    } else {
        return internal_err!("{} is no window", window.name());
    };
    Ok(WrapperExec::over(window, run_window))
}

struct Buffered {
    /// Rows and bytes of each batch, oldest first.
    batches: VecDeque<(usize, usize)>,
    reservation: MemoryReservation,
    /// All the text that it has read, if it has only one partition.
    text_bytes: Option<usize>,
    /// For the text that it keeps alive, beyond that of `batches`.
    kept_alive: MemoryReservation,
}

fn run_window(
    window: &Arc<dyn ExecutionPlan>,
    partition: usize,
    context: Arc<TaskContext>,
) -> Result<SendableRecordBatchStream> {
    let reservation = MemoryConsumer::new("window").register(context.memory_pool());
    let calls = window.downcast_ref().map(BoundedWindowAggExec::window_expr);
    let buffered = Arc::new(Mutex::new(Buffered {
        text_bytes: calls.is_some_and(|calls| calls[0].partition_by().is_empty()).then_some(0),
        batches: VecDeque::new(),
        kept_alive: reservation.new_empty(),
        reservation,
    }));
    let context =
        task(context.session_config().clone().with_extension(buffered.clone()), context.runtime_env());
    let output = window.execute(partition, context)?.map(move |batch| buffered.lock().give(batch?));
    Ok(Box::pin(RecordBatchStreamAdapter::new(window.schema(), portions(output))))
}

fn run_input(
    input: &Arc<dyn ExecutionPlan>,
    partition: usize,
    context: Arc<TaskContext>,
    results_bytes: usize,
) -> Result<SendableRecordBatchStream> {
    let buffered = context.session_config().get_extension::<Mutex<Buffered>>();
    let buffered =
        buffered.ok_or_else(|| internal_datafusion_err!("a window's input was read without it"))?;
    let expansion = Arc::new(Expansion { row_bytes: results_bytes, ..Expansion::default() });
    let batches = expansion.portions(input.execute(partition, context)?);
    let batches = batches.map(move |batch| buffered.lock().charge(batch?, results_bytes));
    Ok(Box::pin(RecordBatchStreamAdapter::new(input.schema(), batches)))
}

fn texts(batch: &RecordBatch) -> impl Iterator<Item = &StringViewArray> {
    batch.columns().iter().filter_map(|column| column.as_string_view_opt())
}

impl Buffered {
    /// Each row will get `results_bytes` more, and a whole partition's rows may get them in one step.
    fn charge(&mut self, batch: RecordBatch, results_bytes: usize) -> Result<RecordBatch> {
        let bytes = batch_bytes(&batch) + batch.num_rows() * results_bytes.saturating_sub(FEW_RESULTS_BYTES);
        self.reservation.try_grow(bytes)?;
        if let Some(read) = &mut self.text_bytes {
            *read += texts(&batch).map(StringViewArray::total_buffer_bytes_used).sum::<usize>();
        }
        self.batches.push_back((batch.num_rows(), bytes));
        Ok(batch)
    }

    fn give(&mut self, output: RecordBatch) -> Result<RecordBatch> {
        self.release(output.num_rows());
        let buffers = texts(&output).flat_map(|texts| texts.data_buffers().iter());
        let sizes: HashMap<_, _> = buffers.map(|buffer| (buffer.data_ptr(), buffer.capacity())).collect();
        let lists = output.columns().iter().filter(|column| column.data_type().is_nested());
        let lists = lists.map(|column| column.to_data().get_slice_memory_size().unwrap_or(0));
        let bytes = sizes.values().sum::<usize>().max(self.text_bytes.unwrap_or(0)) + lists.sum::<usize>();
        self.kept_alive.try_resize(bytes.saturating_sub(self.reservation.size()))?;
        Ok(output)
    }

    fn release(&mut self, mut rows: usize) {
        while let Some((buffered, bytes)) = self.batches.front_mut() {
            if *buffered > rows {
                *buffered -= rows;
                return;
            }
            rows -= *buffered;
            self.reservation.shrink(*bytes);
            self.batches.pop_front();
        }
    }
}
