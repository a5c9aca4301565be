//! Cuts the rows of many row groups into chunks of a good size.
//!
//! What operators do once for each chunk is as costly as a thousand rows or more. So row groups are [joined](crate::joining),
//! unless they have many rows in a form that joining would spoil. A reader that takes no stored forms gets Arrow.

use std::collections::VecDeque;
use std::mem::{replace, take};

use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use berth_columns::{Ahead, Chunk, Column, Grain};
use berth_types::{ColumnType, Error, Result};

use crate::decoded::{Values, presence_of};
use crate::forms::stand_in;
use crate::joining::Joining;
use crate::prefetch::prefetch;
use crate::segment::directory::Directory;
use crate::segment::schema_of;
use crate::select::{Rows, Selection};
use crate::stored::slots::Columns;
use crate::taken::Taken;
use crate::tally::Tally;

const BATCH_ROWS: usize = 8192;
/// A batch of long strings ends early. A top N keeps many whole batches alive, and reserves none of them.
const BATCH_TEXT_BYTES: usize = 512 << 10;
/// With fewer, what operators do once for each chunk costs more than joining them to others.
const OWN_CHUNK_ROWS_MIN: usize = 768;
/// Row groups that give fewer are joined whatever their forms, since those are not worth one more chunk.
const SORTED_OUT_ROWS_MIN: usize = 96;
/// Of the usual number, date or time.
const NUMBER_BYTES: u64 = 8;

pub(crate) struct Batches {
    /// Made for the first batch, since most of a lookup's scans give none.
    schema: Option<SchemaRef>,
    outputs: Vec<Output>,
    gives_stored_forms: bool,
    /// How many rows the next batch is likely to have.
    rows_hint: usize,
    /// One row group that gives times would cost those it is joined to their periods, and one that is not exact their receipt.
    /// So any may go to the first, only exact ones to the others, and to the last only those that give periods for times.
    joined: [Joined; 3],
    /// Each with its size, and whether it [is exact](Selected::is_exact).
    ready: VecDeque<(Chunk, usize, bool)>,
    /// Of a row, without its text.
    slots_bytes: usize,
    has_text: bool,
}

/// The rows of a chunk to come.
#[derive(Default)]
struct Joined {
    /// Empty until it has had rows.
    columns: Vec<Joining>,
    rows: usize,
    text_bytes: usize,
    is_inexact: bool,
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

    /// The same for a row group that is being read. If its values are at hand, its zone is not worth a miss in the
    /// processor's cache.
    #[inline]
    fn stand_in_among(&self, columns: &Columns, directory: Option<&Directory>) -> Option<i64> {
        self.stand_in(directory.filter(|_| self.grain != Grain::Exact || columns.find(self.column).is_none()))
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
            joined: Default::default(),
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
        self.outputs.iter().map(|output| {
            match output.stand_in(Some(directory)).filter(|_| self.gives_stored_forms) {
                Some(_) => presence_of(output.column),
                None => output.column,
            }
        })
    }

    /// Whether a row group's zones may spare its readers a function of time for each row.
    pub fn has_periods(&self) -> bool {
        self.outputs.iter().any(|output| output.grain.is_period())
    }

    pub fn prefetch(&self, columns: &Columns, rows: &Rows) {
        for output in &self.outputs {
            let column = columns.get(output.wanted());
            match column.days_for(output.grain, rows.len()) {
                _ if output.grain == Grain::Presence => column.prefetch_nulls(rows),
                Some(days) => prefetch(days),
                None => column.prefetch(rows),
            }
        }
    }

    /// The `next` row group is fetched meanwhile.
    pub fn push(
        &mut self,
        (selected, next): (&mut Selected, Option<&Selected>),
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
        if !self.gives_stored_forms || text_bytes > BATCH_TEXT_BYTES {
            rows.list(picks);
        }
        let is_spoiled = |output: &Output| {
            let is_read =
                output.stand_in_among(columns, directory).is_none() && !(output.is_only_tested && *is_exact);
            is_read && !Joining::suits(output.kind, columns.get(output.column))
        };
        let may_be_alone =
            self.gives_stored_forms && count >= OWN_CHUNK_ROWS_MIN && text_bytes <= BATCH_TEXT_BYTES;
        if !may_be_alone || !self.outputs.iter().any(is_spoiled) {
            self.join((columns, next), directory, Taken::of(rows, picks), *is_exact);
            return Ok(());
        }
        let column = |output: &Output| match output.stand_in_among(columns, directory) {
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

    fn join(
        &mut self,
        (columns, next): (&Columns, Option<&Selected>),
        directory: Option<&Directory>,
        mut rows: Taken,
        is_exact: bool,
    ) {
        let has_days = |it: &Output| {
            columns.find(it.column).and_then(|own| own.days_for(it.grain, rows.len())).is_some()
        };
        let has_period =
            |it: &Output| it.grain.is_period() && (has_days(it) || it.stand_in(directory).is_some());
        let at = match self.gives_stored_forms && is_exact && rows.len() >= SORTED_OUT_ROWS_MIN {
            true => 1 + usize::from(self.outputs.iter().any(has_period)),
            false => 0,
        };
        let (mut joined, mut picks) = (take(&mut self.joined[at]), Vec::new());
        let grain =
            |output: &Output| if output.is_only_tested && at > 0 { Grain::Presence } else { output.grain };
        if joined.columns.is_empty() {
            let new =
                |output: &Output| Joining::new(output.kind, self.gives_stored_forms.then(|| grain(output)));
            joined.columns = self.outputs.iter().map(new).collect();
        }
        while rows.len() > 0 {
            let now = rows.split_off(BATCH_ROWS - joined.rows);
            if now.len() > 0 {
                // Neighbouring columns usually begin at the same row, and then share `picks`.
                let (mut own, mut first, mut text_bytes) = (now.clone(), 0, 0);
                for (joining, output) in joined.columns.iter_mut().zip(&self.outputs) {
                    let stand_in =
                        output.stand_in_among(columns, directory).filter(|_| self.gives_stored_forms);
                    let values = columns.get(stand_in.map_or(output.column, |_| presence_of(output.column)));
                    if replace(&mut first, values.rows.start) != first {
                        own = now.counted_from(first, &mut picks);
                    }
                    let ahead =
                        next.map_or(Ahead::NONE, |it| it.columns.get(output.wanted()).ahead(&it.rows));
                    joining.push((values, stand_in), (&own, ahead), joined.rows, self.rows_hint);
                    text_bytes += joining.text_bytes();
                }
                (joined.rows, joined.text_bytes) = (joined.rows + now.len(), text_bytes);
                joined.is_inexact |= !is_exact;
            }
            if rows.len() > 0 || joined.rows == BATCH_ROWS || joined.text_bytes >= BATCH_TEXT_BYTES {
                self.finish(&mut joined);
            }
        }
        self.joined[at] = joined;
    }

    /// Of all the rows that have not been taken.
    pub fn bytes(&self) -> usize {
        let joined = self.joined.iter().map(|joined| joined.bytes(self.slots_bytes));
        joined.chain(self.ready.iter().map(|(_, bytes, _)| *bytes)).sum()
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
        !self.ready.is_empty() || self.joined.iter().any(|joined| joined.rows >= rows_enough)
    }

    /// A full chunk, or else whatever there is, and whether it [is exact](Selected::is_exact).
    pub fn take(&mut self) -> Option<(Chunk, bool)> {
        if self.ready.is_empty()
            && let Some(at) = self.joined.iter().position(|joined| joined.rows > 0)
        {
            let mut joined = take(&mut self.joined[at]);
            self.finish(&mut joined);
            self.joined[at] = joined;
        }
        self.ready.pop_front().map(|(chunk, _, is_exact)| (chunk, is_exact))
    }

    pub fn batch_of(&mut self, chunk: &Chunk) -> Result<RecordBatch> {
        let schema = || schema_of(self.outputs.iter().map(|output| (output.column, output.kind)));
        chunk.to_batch(self.schema.get_or_insert_with(schema)).map_err(Error::internal)
    }

    fn finish(&mut self, joined: &mut Joined) {
        let (bytes, rows) = (joined.bytes(self.slots_bytes), take(&mut joined.rows));
        (self.rows_hint, joined.text_bytes) = ((rows + rows / 8).min(BATCH_ROWS), 0);
        let columns = joined.columns.iter_mut().map(|joining| joining.finish(rows)).collect();
        self.ready.push_back((Chunk { columns, rows }, bytes, !take(&mut joined.is_inexact)));
    }
}

impl Joined {
    fn bytes(&self, slots_bytes: usize) -> usize {
        self.rows * slots_bytes + self.text_bytes
    }
}

fn slot_bytes(kind: ColumnType) -> usize {
    match kind {
        ColumnType::Text | ColumnType::Decimal { .. } => size_of::<u128>(),
        _ => NUMBER_BYTES as usize,
    }
}
