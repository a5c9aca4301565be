//! Keeps one step of an operator small, however much the operator makes of each row.
//!
//! An operator takes a whole batch before it reserves memory or yields. That is safe only if it makes little of
//! a row, and a statement can ask for thousands of aggregates, window functions or columns.
//!
//! - An operator's **expansion** is the bytes that it may make of a row. It is known from the plan.
//! - A **portion** is a run of rows of which the operator makes at most 8 MiB, or else a single row.
//!
//! ```text
//!  count(*) GROUP BY a, b           64 bytes a row    a batch of 8,192 rows is one portion
//!  1,000 sums GROUP BY a, b         16 KiB a row      it is 16 portions of 512 rows
//! ```
//!
//! Invariant: an operator reads portions, and between two of them it reserves what it kept and may be cancelled.
//! What cannot be cut to size, a single row or a value that the operator computes itself, asks the meter first.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::task::{Poll, ready};

use arrow::array::{ArrayRef, AsArray, RecordBatch};
use arrow::datatypes::Schema;
use berth_sql::bounds::meter;
use berth_sql::bounds::sizes::{self, SLOT_BYTES};
use berth_sql::session::CONFIG;
use datafusion::error::Result;
use futures::{Stream, StreamExt, stream};

use crate::quantum::{quantum_is_over, yield_now};

pub(crate) const PORTION_BYTES_MAX: usize = 8 << 20;
/// A whole batch of shorter ones is within a portion.
pub(crate) const LONG_TEXT_BYTES: usize = 1 << 10;
/// The slots of a batch with so many columns are a portion.
const FEW_COLUMNS_MAX: usize = 64;
const FEW_LONG_COLUMNS_MAX: usize = 16;

#[derive(Clone, Default)]
pub(crate) struct Expansion {
    /// For every row, whatever its values are.
    pub row_bytes: usize,
    /// How many copies it makes of the text or items in each of these columns.
    pub copies: BTreeMap<usize, usize>,
}

impl Expansion {
    /// The same aggregate's, when it merges states. That copies each value once, as the reader of any portion may.
    pub(crate) fn of_states(&self) -> Arc<Expansion> {
        Arc::new(Expansion { row_bytes: self.row_bytes, copies: BTreeMap::new() })
    }

    fn bytes(&self, rows: &RecordBatch) -> usize {
        let copied = self.copies.iter().map(|(column, copies)| long_bytes(rows.column(*column)) * copies);
        self.row_bytes * rows.num_rows() + copied.sum::<usize>()
    }

    pub(crate) fn portions<S: Stream<Item = Result<RecordBatch>> + Unpin>(
        self: Arc<Self>,
        batches: S,
    ) -> impl Stream<Item = Result<RecordBatch>> {
        portions_by(move |rows| self.bytes(rows), batches)
    }
}

/// For a reader that may copy each value once.
pub(crate) fn portions(
    batches: impl Stream<Item = Result<RecordBatch>> + Unpin,
) -> impl Stream<Item = Result<RecordBatch>> {
    portions_by(copy_bytes, batches)
}

/// What a copy of `rows` takes, beyond the slots of an ordinary batch.
pub(crate) fn copy_bytes(rows: &RecordBatch) -> usize {
    let slots = rows.num_columns().saturating_sub(FEW_COLUMNS_MAX) * rows.num_rows();
    slots * SLOT_BYTES + rows.columns().iter().map(long_bytes).sum::<usize>()
}

/// Nothing for a column that surely has only short values.
fn long_bytes(column: &ArrayRef) -> usize {
    let is_short = column.as_string_view_opt().is_some_and(|texts| texts.data_buffers().is_empty());
    if is_short { 0 } else { sizes::all_bytes(column) }
}

fn portions_by(
    bytes_made_of: impl Fn(&RecordBatch) -> usize,
    mut batches: impl Stream<Item = Result<RecordBatch>> + Unpin,
) -> impl Stream<Item = Result<RecordBatch>> {
    let (mut pending, mut has_yielded) = (Vec::new(), false);
    stream::poll_fn(move |context| {
        if !pending.is_empty() && !std::mem::replace(&mut has_yielded, true) && quantum_is_over() {
            return yield_now(context);
        }
        has_yielded = false;
        let mut rows = match pending.pop() {
            Some(rows) => rows,
            None => match ready!(batches.poll_next_unpin(context)) {
                Some(Ok(rows)) => rows,
                other => return Poll::Ready(other),
            },
        };
        let mut bytes = bytes_made_of(&rows);
        while bytes > PORTION_BYTES_MAX && rows.num_rows() > 1 {
            let half = rows.num_rows() / 2;
            pending.push(rows.slice(half, rows.num_rows() - half));
            rows = rows.slice(0, half);
            bytes = bytes_made_of(&rows);
        }
        let fits = if bytes > PORTION_BYTES_MAX { meter::admit(bytes, bytes as f64) } else { Ok(()) };
        Poll::Ready(Some(fits.map(|()| rows)))
    })
}

/// The rows in a batch that an operator puts together itself, so that a wide one is no larger than a narrow one.
pub(crate) fn batch_rows(schema: &Schema) -> usize {
    let long_columns = schema.fields().iter().filter(|field| !sizes::is_fixed(field.data_type())).count();
    let parts = match long_columns > FEW_LONG_COLUMNS_MAX {
        true => long_columns,
        false => 1,
    };
    (CONFIG.batch_size() / parts.max(schema.fields().len().div_ceil(FEW_COLUMNS_MAX))).max(1)
}
