//! Cuts the rows of many row groups into chunks of a good size.
//!
//! For a reader of stored forms, a row group with many selected rows is a chunk by itself, and the others are joined.
//! Any other reader gets Arrow.

use std::collections::VecDeque;
use std::mem::{replace, take};

use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use berth_columns::{Chunk, Column, Grain};
use berth_types::{ColumnType, Error, Result};

use crate::decoded::{Values, presence_of};
use crate::forms::stand_in;
use crate::gather::Gather;
use crate::joining::Joining;
use crate::segment::directory::Directory;
use crate::segment::schema_of;
use crate::select::{Rows, Selection};
use crate::stored::slots::Columns;
use crate::tally::Tally;

const BATCH_ROWS: usize = 8192;
/// A batch of long strings ends early. A top N keeps many whole batches alive, and reserves none of them.
const BATCH_TEXT_BYTES: usize = 512 << 10;
/// With fewer, what operators do once for each chunk costs more than joining them to others.
const OWN_CHUNK_ROWS_MIN: usize = 768;
/// Of the usual number, date or time.
const NUMBER_BYTES: u64 = 8;

pub(crate) struct Batches {
    /// Made for the first batch, since most of a lookup's scans give none.
    schema: Option<SchemaRef>,
    outputs: Vec<Output>,
    gives_stored_forms: bool,
    /// How many rows the next batch is likely to have.
    rows_hint: usize,
    joinings: Vec<Joining>,
    joined_rows: usize,
    joined_text_bytes: usize,
    joined_are_exact: bool,
    /// Each with its size, and whether it [is exact](Selected::is_exact).
    ready: VecDeque<(Chunk, usize, bool)>,
    /// Of a row, without its text.
    slots_bytes: usize,
    has_text: bool,
}

struct Output {
    /// A position in the table.
    column: usize,
    kind: ColumnType,
    grain: Grain,
    /// Nobody reads it in a chunk that [is exact](Selected::is_exact).
    is_only_tested: bool,
}

/// A row group, and the rows of it that are still wanted.
pub(crate) struct Selected<'a> {
    pub columns: Columns<'a>,
    pub rows: Selection,
    /// No check has been left out.
    pub is_exact: bool,
}

impl Output {
    /// A value that is as good to the readers as any that the row group has, so that those need not be decoded.
    fn stand_in(&self, directory: Option<&Directory>) -> Option<i64> {
        match (self.grain, self.kind) {
            (Grain::Presence, _) => Some(0),
            (
                _,
                ColumnType::Text
                | ColumnType::Real
                | ColumnType::Double
                | ColumnType::Decimal { precision: 19.., .. },
            ) => None,
            _ => {
                let zone = directory?.chunks.get(self.column)?.zone;
                let (least, greatest) = (zone.least.try_into().ok()?, zone.greatest.try_into().ok()?);
                let are_alike = || self.grain.are_alike(&self.kind.arrow(), least, greatest);
                (least == greatest || self.grain != Grain::Exact && are_alike()).then_some(least)
            }
        }
    }

    fn wanted(&self) -> usize {
        if self.grain == Grain::Presence { presence_of(self.column) } else { self.column }
    }

    fn gives_text(&self) -> bool {
        self.kind == ColumnType::Text && self.grain != Grain::Presence
    }
}

impl Batches {
    /// Each of `columns` is a position in the table, and its type.
    pub fn new(columns: impl Iterator<Item = (usize, ColumnType)>, rows_hint: usize) -> Batches {
        let outputs = Vec::from_iter(columns.map(|(column, kind)| Output {
            column,
            kind,
            grain: Grain::Exact,
            is_only_tested: false,
        }));
        Batches {
            schema: None,
            gives_stored_forms: false,
            slots_bytes: outputs.iter().map(|output| slot_bytes(output.kind)).sum(),
            has_text: outputs.iter().any(Output::gives_text),
            outputs,
            rows_hint: rows_hint.min(BATCH_ROWS),
            joinings: Vec::new(),
            joined_rows: 0,
            joined_text_bytes: 0,
            joined_are_exact: true,
            ready: VecDeque::new(),
        }
    }

    pub fn give_stored_forms(&mut self, grains: &[Grain]) {
        assert_eq!(grains.len(), self.outputs.len(), "each column has a grain");
        self.outputs.iter_mut().zip(grains).for_each(|(output, grain)| output.grain = *grain);
        (self.gives_stored_forms, self.has_text) = (true, self.outputs.iter().any(Output::gives_text));
    }

    pub fn leave_out_if_exact(&mut self, position: usize) {
        self.outputs[position].is_only_tested = true;
    }

    /// What it may read: positions in the table, or their [presence](presence_of).
    pub fn wanted(&self) -> impl ExactSizeIterator<Item = usize> {
        self.outputs.iter().map(Output::wanted)
    }

    /// What it does read of a row group.
    pub fn wanted_in(&self, directory: &Directory) -> impl Iterator<Item = usize> {
        self.outputs.iter().map(|output| match self.stand_in(output, Some(directory)) {
            Some(_) => presence_of(output.column),
            None => output.column,
        })
    }

    /// Whether a row group's zones may spare its readers a function of time for each row.
    pub fn has_periods(&self) -> bool {
        self.outputs.iter().any(|output| !matches!(output.grain, Grain::Exact | Grain::Presence))
    }

    pub fn prefetch(&self, columns: &Columns, rows: &Rows) {
        self.wanted().for_each(|column| columns.get(column).prefetch(rows));
    }

    pub fn push(
        &mut self,
        selected: &mut Selected,
        directory: Option<&Directory>,
        picks: &mut Vec<u32>,
        tally: &mut Tally,
    ) -> Result<()> {
        let Selected { columns, rows, is_exact } = selected;
        let (directory, count) = (directory.or(columns.directory()), rows.len());
        // As if all strings were as long. A large one is alone in its row group.
        let texts = self.outputs.iter().filter(|output| output.gives_text());
        let text_bytes = texts.map(|output| columns.get(output.column)).map(|it| match &it.values {
            Values::Text { data, .. } => data.len() * count / it.rows.len().max(1),
            _ => 0,
        });
        let text_bytes: usize = text_bytes.sum();
        tally.add(text_bytes + count * self.slots_bytes)?;
        if !self.gives_stored_forms || count < OWN_CHUNK_ROWS_MIN || text_bytes > BATCH_TEXT_BYTES {
            rows.list(picks);
            self.join(columns, directory, rows.rows(picks), *is_exact);
            return Ok(());
        }
        let column = |output: &Output| match output.stand_in(directory) {
            _ if output.is_only_tested && *is_exact => stand_in(output.kind, 0, count, None),
            Some(value) => stand_in(
                output.kind,
                value,
                count,
                columns.get(presence_of(output.column)).nulls_among(rows, picks),
            ),
            None => columns.get(output.column).to_column(output.kind, rows, picks),
        };
        let chunk = Chunk { columns: self.outputs.iter().map(column).collect(), rows: count };
        let bytes = chunk.columns.iter().map(Column::bytes).sum();
        self.ready.push_back((chunk, bytes, *is_exact));
        Ok(())
    }

    fn join(&mut self, columns: &Columns, directory: Option<&Directory>, mut rows: Rows, is_exact: bool) {
        // Neighbouring columns usually begin at the same row, and then share `picks`.
        let (mut picks, mut joinings) = (Vec::new(), take(&mut self.joinings));
        while rows.len() > 0 {
            if self.joined_rows == 0 {
                joinings.extend(self.outputs.iter().map(|output| self.begin(output)));
            }
            let count = rows.len().min(BATCH_ROWS - self.joined_rows);
            let (now, later) = rows.split_at(count);
            let (mut own, mut first, mut text_bytes) = (now.clone(), 0, 0);
            for (joining, output) in joinings.iter_mut().zip(&self.outputs) {
                let stand_in = self.stand_in(output, directory);
                let values = columns.get(stand_in.map_or(output.column, |_| presence_of(output.column)));
                if replace(&mut first, values.rows.start) != first {
                    own = now.counted_from(first, &mut picks);
                }
                joining.push((values, stand_in), &own, self.joined_rows, self.rows_hint);
                text_bytes += joining.text_bytes();
            }
            rows = later;
            self.joined_rows += count;
            self.joined_text_bytes = text_bytes;
            self.joined_are_exact &= is_exact;
            if self.joined_rows == BATCH_ROWS || text_bytes >= BATCH_TEXT_BYTES {
                self.finish(take(&mut joinings));
            }
        }
        self.joinings = joinings;
    }

    fn begin(&self, output: &Output) -> Joining {
        match output.grain {
            _ if !self.gives_stored_forms => Joining::Plain(Gather::new(output.kind, self.rows_hint)),
            Grain::Presence => Joining::presence(output.kind),
            _ => Joining::narrow(output.kind, self.rows_hint),
        }
    }

    #[inline]
    fn stand_in(&self, output: &Output, directory: Option<&Directory>) -> Option<i64> {
        self.gives_stored_forms.then(|| output.stand_in(directory))?
    }

    /// Of all the rows that have not been taken.
    pub fn bytes(&self) -> usize {
        self.joined_bytes() + self.ready.iter().map(|(_, bytes, _)| bytes).sum::<usize>()
    }

    fn joined_bytes(&self) -> usize {
        self.joined_rows * self.slots_bytes + self.joined_text_bytes
    }

    /// The table's column at this position in a batch.
    pub fn column(&self, position: usize) -> (usize, ColumnType) {
        (self.outputs[position].column, self.outputs[position].kind)
    }

    /// About what a row takes, unless that depends on its text.
    pub fn row_bytes(&self) -> Option<u64> {
        (!self.has_text).then_some(NUMBER_BYTES * self.outputs.len().max(1) as u64)
    }

    pub fn is_ready(&self, rows_enough: usize) -> bool {
        !self.ready.is_empty() || self.joined_rows >= rows_enough
    }

    /// A full chunk, or else whatever there is, and whether it [is exact](Selected::is_exact).
    pub fn take(&mut self) -> Option<(Chunk, bool)> {
        if self.ready.is_empty() && self.joined_rows > 0 {
            let joinings = take(&mut self.joinings);
            self.finish(joinings);
        }
        self.ready.pop_front().map(|(chunk, _, is_exact)| (chunk, is_exact))
    }

    pub fn batch_of(&mut self, chunk: &Chunk) -> Result<RecordBatch> {
        let schema = || schema_of(self.outputs.iter().map(|output| (output.column, output.kind)));
        chunk.to_batch(self.schema.get_or_insert_with(schema)).map_err(Error::internal)
    }

    fn finish(&mut self, joinings: Vec<Joining>) {
        let (bytes, rows) = (self.joined_bytes(), take(&mut self.joined_rows));
        (self.rows_hint, self.joined_text_bytes) = (rows, 0);
        let columns = joinings.into_iter().map(|joining| joining.finish(rows)).collect();
        self.ready.push_back((Chunk { columns, rows }, bytes, replace(&mut self.joined_are_exact, true)));
    }
}

fn slot_bytes(kind: ColumnType) -> usize {
    match kind {
        ColumnType::Text | ColumnType::Decimal { .. } => size_of::<u128>(),
        _ => NUMBER_BYTES as usize,
    }
}
