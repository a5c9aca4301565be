//! Computes a select list or a filter for as many rows at a time as there is room for.
//!
//! A batch of short values can make thousands of long ones. That is no reason to refuse the query, so a batch whose
//! results outgrow their room is tried again in halves, and the batches after it are sliced to the size that fitted.

use std::collections::HashSet;
use std::sync::Arc;
use std::task::{Poll, ready};

use berth_sql::bounds::meter;
use berth_types::{Code, Error};
use datafusion::error::{DataFusionError, Result};
use datafusion::physical_expr::PhysicalExpr;
use datafusion::physical_expr::utils::collect_columns;
use futures::{Stream, StreamExt, stream};

use crate::bounds::expansion::PORTION_BYTES_MAX;
use crate::quantum::quantum_is_over;
use crate::rows::Rows;

/// For the results of one slice. A single row may take all the query's memory.
const RESULTS_BYTES_MAX: usize = PORTION_BYTES_MAX;

/// What `compute` gives for each batch, or for each slice of it.
pub(crate) fn in_slices<R: Rows, T>(
    mut batches: impl Stream<Item = Result<R>> + Unpin,
    mut compute: impl FnMut(&R) -> Result<T>,
) -> impl Stream<Item = Result<T>> {
    let (mut rest, mut rows_max, mut has_yielded) = (None::<R>, usize::MAX, false);
    stream::poll_fn(move |context| {
        let rows = match rest.take() {
            Some(rows) if quantum_is_over() && !std::mem::replace(&mut has_yielded, true) => {
                rest = Some(rows);
                context.waker().wake_by_ref();
                return Poll::Pending;
            }
            Some(rows) => rows,
            None => match ready!(batches.poll_next_unpin(context)) {
                Some(Ok(rows)) => {
                    // The next rows may be shorter.
                    rows_max = rows_max.saturating_mul(2);
                    rows
                }
                Some(Err(cause)) => return Poll::Ready(Some(Err(cause))),
                None => return Poll::Ready(None),
            },
        };
        has_yielded = false;
        loop {
            let count = rows.count().min(rows_max);
            let slice = (count < rows.count()).then(|| rows.part(0, count));
            let room_bytes = if count > 1 { RESULTS_BYTES_MAX } else { usize::MAX };
            match meter::within(room_bytes, || compute(slice.as_ref().unwrap_or(&rows))) {
                Err(cause) if count > 1 && code_of(&cause) == Some(Code::OutOfMemory) => rows_max = count / 2,
                result => {
                    rest = slice.map(|_| rows.part(count, rows.count() - count));
                    return Poll::Ready(Some(result));
                }
            }
        }
    })
}

pub(crate) fn code_of(cause: &DataFusionError) -> Option<Code> {
    let DataFusionError::External(cause) = cause.find_root() else { return None };
    cause.downcast_ref::<Error>().map(|cause| cause.code)
}

/// A column that is selected many times costs nothing, until a reader copies it as many times.
pub(crate) fn repeats_columns<'a>(values: impl Iterator<Item = &'a Arc<dyn PhysicalExpr>>) -> bool {
    let mut seen = HashSet::new();
    values.flat_map(collect_columns).any(|column| !seen.insert(column.index()))
}
