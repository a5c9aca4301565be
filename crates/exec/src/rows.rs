//! What batches and chunks have in common, for the code that only cuts them to size and passes them on.

use arrow::array::{Array, ArrayRef, AsArray, RecordBatch};
use berth_columns::{Chunk, Coded, Column, Width, each_width};
use berth_sql::bounds::sizes;

/// A coded column with no longer entry is taken to have that one in every row.
const SHORT_ENTRY_BYTES_MAX: usize = 128;

pub(crate) trait Rows: Clone + Send + 'static {
    fn count(&self) -> usize;
    fn width(&self) -> usize;
    fn part(&self, start: usize, count: usize) -> Self;
    /// What a copy of a column takes beside its slots. Nothing, if it surely has only short values.
    fn long_bytes(&self, column: usize) -> usize;
}

impl Rows for RecordBatch {
    fn count(&self) -> usize {
        self.num_rows()
    }

    fn width(&self) -> usize {
        self.num_columns()
    }

    fn part(&self, start: usize, count: usize) -> Self {
        self.slice(start, count)
    }

    fn long_bytes(&self, column: usize) -> usize {
        long_bytes(self.column(column))
    }
}

impl Rows for Chunk {
    fn count(&self) -> usize {
        self.rows
    }

    fn width(&self) -> usize {
        self.columns.len()
    }

    fn part(&self, start: usize, count: usize) -> Self {
        self.slice(start, count)
    }

    fn long_bytes(&self, column: usize) -> usize {
        match &self.columns[column] {
            Column::Plain(array) => long_bytes(array),
            Column::Coded(coded @ Coded { entries, .. }) if !is_short(entries) => {
                let widest = (entries.len() <= self.rows).then(|| sizes::widest_bytes(entries));
                let short = widest.filter(|bytes| *bytes <= SHORT_ENTRY_BYTES_MAX);
                short.map_or_else(|| coded_bytes(coded), |bytes| bytes * self.rows)
            }
            _ => 0,
        }
    }
}

/// Of text or bytes. A NULL may count as its entry.
fn coded_bytes(Coded { codes, entries, .. }: &Coded) -> usize {
    let views =
        &entries.as_string_view_opt().map_or_else(|| entries.as_binary_view().views(), |it| it.views())[..];
    let length = |code: u64| views[code as usize] as u32 as usize;
    each_width!(codes, codes => codes.iter().map(|code| length(code.wide())).fold(0, usize::wrapping_add))
}

fn is_short(column: &ArrayRef) -> bool {
    sizes::is_fixed(column.data_type())
        || column.as_string_view_opt().is_some_and(|texts| texts.data_buffers().is_empty())
        || column.as_binary_view_opt().is_some_and(|bytes| bytes.data_buffers().is_empty())
}

fn long_bytes(column: &ArrayRef) -> usize {
    if is_short(column) { 0 } else { sizes::all_bytes(column) }
}
