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

use arrow::datatypes::Schema;
use berth_sql::bounds::meter;
use berth_sql::bounds::sizes::{self, SLOT_BYTES};
use berth_sql::session::CONFIG;
use datafusion::error::Result;
use futures::{Stream, StreamExt, stream};

use crate::quantum::{quantum_is_over, yield_now};
use crate::rows::Rows;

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

    fn bytes(&self, rows: &impl Rows) -> usize {
        let copied = self.copies.iter().map(|(column, copies)| rows.long_bytes(*column) * copies);
        self.row_bytes * rows.count() + copied.sum::<usize>()
    }

    pub(crate) fn portions<R: Rows, S: Stream<Item = Result<R>> + Unpin>(
        self: Arc<Self>,
        batches: S,
    ) -> impl Stream<Item = Result<R>> {
        portions_by(move |rows| self.bytes(rows), batches)
    }
}

/// For a reader that may copy each value once.
pub(crate) fn portions<R: Rows>(
    batches: impl Stream<Item = Result<R>> + Unpin,
) -> impl Stream<Item = Result<R>> {
    portions_by(copy_bytes, batches)
}

/// What a copy of `rows` takes, beyond the slots of an ordinary batch.
pub(crate) fn copy_bytes(rows: &impl Rows) -> usize {
    let slots = rows.width().saturating_sub(FEW_COLUMNS_MAX) * rows.count();
    slots * SLOT_BYTES + (0..rows.width()).map(|column| rows.long_bytes(column)).sum::<usize>()
}

fn portions_by<R: Rows>(
    bytes_made_of: impl Fn(&R) -> usize,
    mut batches: impl Stream<Item = Result<R>> + Unpin,
) -> impl Stream<Item = Result<R>> {
    let (mut pending, mut has_yielded) = (Vec::<R>::new(), false);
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
        while bytes > PORTION_BYTES_MAX && rows.count() > 1 {
            let half = rows.count() / 2;
            pending.push(rows.part(half, rows.count() - half));
            rows = rows.part(0, half);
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
