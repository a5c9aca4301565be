//! Cuts the rows of many row groups into batches of a good size.

use std::collections::VecDeque;
use std::mem::take;

use arrow::array::{RecordBatch, RecordBatchOptions};
use arrow::datatypes::SchemaRef;
use berth_types::{ColumnType, Error, Result};

use crate::decoded::Values;
use crate::gather::Gather;
use crate::segment::schema_of;
use crate::select::Rows;
use crate::stored::slots::Columns;
use crate::tally::Tally;

const BATCH_ROWS: usize = 8192;
/// A batch of long strings ends early. A top N keeps many whole batches alive, and reserves none of them.
const BATCH_TEXT_BYTES: usize = 512 << 10;
/// Of the usual number, date or time.
const NUMBER_BYTES: u64 = 8;

pub(crate) struct Batches {
    schema: SchemaRef,
    columns: Vec<(usize, ColumnType)>,
    row_bytes: Option<u64>,
    /// How many rows the next batch is likely to have.
    rows_hint: usize,
    gathers: Vec<Gather>,
    gathered_rows: usize,
    gathered_text_bytes: usize,
    /// Each with its size.
    ready: VecDeque<(Result<RecordBatch>, usize)>,
    /// Of a row, without its text.
    slots_bytes: usize,
    scratch: Vec<u32>,
}

impl Batches {
    /// Each of `columns` is a position in the table, and its type.
    pub fn new(columns: Vec<(usize, ColumnType)>, rows_hint: usize) -> Batches {
        let has_text = columns.iter().any(|(_, kind)| *kind == ColumnType::Text);
        Batches {
            schema: schema_of(columns.iter().copied()),
            row_bytes: (!has_text).then_some(NUMBER_BYTES * columns.len().max(1) as u64),
            slots_bytes: columns.iter().map(|(_, kind)| slot_bytes(*kind)).sum(),
            columns,
            rows_hint: rows_hint.min(BATCH_ROWS),
            gathers: Vec::new(),
            gathered_rows: 0,
            gathered_text_bytes: 0,
            ready: VecDeque::new(),
            scratch: Vec::new(),
        }
    }

    pub fn prefetch(&self, columns: &Columns, rows: &Rows) {
        self.columns.iter().for_each(|&(column, _)| columns.get(column).prefetch(rows));
    }

    pub fn push(&mut self, columns: &Columns, mut rows: Rows, tally: &mut Tally) -> Result<()> {
        // As if all strings were as long. A large one is alone in its row group.
        let text_bytes = self.columns().map(|column| columns.get(column)).map(|it| match &it.values {
            Values::Text { data, .. } => data.len() * rows.len() / it.rows.len().max(1),
            _ => 0,
        });
        tally.add(text_bytes.sum::<usize>() + rows.len() * self.slots_bytes)?;
        while rows.len() > 0 {
            if self.gathered_rows == 0 {
                self.gathers.extend(self.columns.iter().map(|&(_, kind)| Gather::new(kind, self.rows_hint)));
            }
            let count = rows.len().min(BATCH_ROWS - self.gathered_rows);
            let (now, later) = rows.split_at(count);
            let mut text_bytes = 0;
            for (gather, &(column, _)) in self.gathers.iter_mut().zip(&self.columns) {
                match columns.get(column) {
                    values if values.rows.start == 0 => gather.push(values, &now, self.gathered_rows),
                    values => {
                        let own = now.counted_from(values.rows.start, &mut self.scratch);
                        gather.push(values, &own, self.gathered_rows)
                    }
                }
                text_bytes += gather.text_bytes();
            }
            rows = later;
            self.gathered_rows += count;
            self.gathered_text_bytes = text_bytes;
            if self.gathered_rows == BATCH_ROWS || text_bytes >= BATCH_TEXT_BYTES {
                self.finish();
            }
        }
        Ok(())
    }

    /// Of all the rows that have not been taken.
    pub fn bytes(&self) -> usize {
        self.gathered_bytes() + self.ready.iter().map(|(_, bytes)| bytes).sum::<usize>()
    }

    fn gathered_bytes(&self) -> usize {
        self.gathered_rows * self.slots_bytes + self.gathered_text_bytes
    }

    /// By their positions in the table.
    pub fn columns(&self) -> impl Iterator<Item = usize> + Clone {
        self.columns.iter().map(|(column, _)| *column)
    }

    /// The table's column at this position in a batch.
    pub fn column(&self, position: usize) -> (usize, ColumnType) {
        self.columns[position]
    }

    /// About what a row takes, unless that depends on its text.
    pub fn row_bytes(&self) -> Option<u64> {
        self.row_bytes
    }

    pub fn is_ready(&self, rows_enough: usize) -> bool {
        !self.ready.is_empty() || self.gathered_rows >= rows_enough
    }

    /// A full batch, or else whatever there is.
    pub fn take(&mut self) -> Option<Result<RecordBatch>> {
        if self.ready.is_empty() && self.gathered_rows > 0 {
            self.finish();
        }
        self.ready.pop_front().map(|(batch, _)| batch)
    }

    fn finish(&mut self) {
        let (bytes, rows) = (self.gathered_bytes(), take(&mut self.gathered_rows));
        (self.rows_hint, self.gathered_text_bytes) = (rows, 0);
        let columns = self.gathers.drain(..).map(|gather| gather.finish(rows)).collect();
        let options = RecordBatchOptions::new().with_row_count(Some(rows));
        let batch = RecordBatch::try_new_with_options(self.schema.clone(), columns, &options);
        self.ready.push_back((batch.map_err(Error::internal), bytes));
    }
}

fn slot_bytes(kind: ColumnType) -> usize {
    match kind {
        ColumnType::Text | ColumnType::Decimal { .. } => size_of::<u128>(),
        _ => NUMBER_BYTES as usize,
    }
}
