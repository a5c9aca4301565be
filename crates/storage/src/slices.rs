//! A part's live rows for upkeep, in batches of a bounded size.
//!
//! A row group that is larger is read once to measure its rows, and again for each *slice* of them. So a reader holds no
//! more than a slice between two calls, however many files it merges.

use std::collections::VecDeque;

use arrow::array::RecordBatch;
use berth_types::{Column, Constant, Result};

use crate::segment::{cut_by_bytes, row_bytes};
use crate::select::Rows;
use crate::{Part, Store};

pub(crate) struct Slices<'a> {
    store: &'a Store,
    part: Part,
    added_bytes: u64,
    bytes_max: u64,
    next_group: usize,
    /// Of the row group before that.
    unread: VecDeque<Vec<u32>>,
}

impl Part {
    /// In order, with the columns that it was written with. A batch has `bytes_max` at most, or one row, once it has been
    /// given all of `columns`. Damage that it meets is repaired.
    pub(crate) fn slices<'a>(&self, store: &'a Store, columns: &[Column], bytes_max: u64) -> Slices<'a> {
        let added_bytes = self.added_bytes(columns);
        Slices { store, part: self.clone(), added_bytes, bytes_max, next_group: 0, unread: VecDeque::new() }
    }

    /// What each row gains, as Arrow, from those of `columns` that are newer than it.
    pub(crate) fn added_bytes(&self, columns: &[Column]) -> u64 {
        columns.iter().skip(self.segment.shape.kinds.len()).map(missing_bytes).sum::<usize>() as u64
    }
}

/// Of its value in a row that is older than it, as Arrow.
pub(crate) fn missing_bytes(column: &Column) -> usize {
    match &column.missing {
        Some(Constant::Text(text)) => size_of::<u128>() + text.len(),
        _ => column.kind.arrow().primitive_width().unwrap_or(size_of::<u128>()),
    }
}

impl Slices<'_> {
    fn read(&mut self) -> Result<Option<RecordBatch>> {
        let (store, segment) = (self.store, &self.part.segment);
        while self.unread.is_empty() {
            let Some(group) = store.checked(segment, segment.groups())?.get(self.next_group) else {
                return Ok(None);
            };
            self.next_group += 1;
            let first = group.first_row as u32;
            let mut deleted =
                store.deleted_rows(&self.part, first..first + group.rows as u32)?.into_iter().peekable();
            let is_live = |row: &u32| deleted.next_if_eq(&(first + row)).is_none();
            let live = Vec::from_iter((0..group.rows as u32).filter(is_live));
            if live.is_empty() {
                continue;
            }
            let whole = store.checked(segment, segment.read_group(self.next_group - 1))?;
            let bytes = row_bytes(whole.columns(), group.rows);
            let bytes = live.iter().map(|row| bytes[*row as usize] + self.added_bytes);
            let slices = cut_by_bytes(bytes, self.bytes_max);
            if slices.len() == 1 && live.len() == group.rows {
                return Ok(Some(whole));
            }
            self.unread.extend(slices.into_iter().map(|slice| live[slice].to_vec()));
        }
        let rows = self.unread.pop_front().expect("the loop has found some");
        store.checked(segment, segment.read_rows(self.next_group - 1, &Rows::Picked(&rows))).map(Some)
    }
}

impl Iterator for Slices<'_> {
    type Item = Result<RecordBatch>;

    fn next(&mut self) -> Option<Result<RecordBatch>> {
        self.read().transpose()
    }
}
