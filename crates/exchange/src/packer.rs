//! Joins the chunks of one stream of rows into *runs*, in which each column has its narrowest form.
//!
//! Invariant: a run has plain columns, numbers, and text that is coded by the packer's own dictionary for that column.

use arrow::array::{Array, ArrayRef, UInt32Array};
use arrow::compute::interleave;
use arrow::datatypes::DataType;
use arrow::error::ArrowError;
use berth_columns::{Chunk, Coded, Column, Numbers};
use berth_types::{Compaction, Error, Partition, Result};

use crate::dictionary::{Dictionary, ENTRIES_MAX};
use crate::rows::{Rows, Stretch};
use crate::{gather, sorting};

/// Fewer rows cost more to bring into another form than that saves.
const FORMED_ROWS_MIN: usize = 256;
/// For all of its dictionaries.
const DICTIONARIES_BYTES_MAX: usize = 512 << 10;

pub struct Packer {
    /// One for each column.
    dictionaries: Vec<Dictionary>,
    room_bytes: usize,
    rows: usize,
}

impl Default for Packer {
    fn default() -> Packer {
        Packer { dictionaries: Vec::new(), room_bytes: DICTIONARIES_BYTES_MAX, rows: 0 }
    }
}

impl Packer {
    /// The same rows in forms that can be packed, and without a large dictionary that only they would keep alive.
    pub fn admit(mut chunk: Chunk) -> Chunk {
        for column in &mut chunk.columns {
            match column {
                Column::Plain(_) | Column::Numbers(_) => {}
                Column::Coded(Coded { entries, .. })
                    if *entries.data_type() == DataType::Utf8View
                        && (1..=ENTRIES_MAX).contains(&entries.len()) => {}
                other => {
                    *other =
                        other.to_numbers().map_or_else(|| Column::Plain(other.to_arrow()), Column::Numbers)
                }
            }
        }
        chunk
    }

    /// What its dictionaries take.
    pub fn bytes(&self) -> usize {
        DICTIONARIES_BYTES_MAX - self.room_bytes
    }

    /// A run of `chunks`, which were [admitted](Packer::admit), sorted by their rows' `partitions`. There is at least one.
    /// The run has no text but its own.
    pub fn pack_by(&mut self, chunks: Vec<Chunk>, partitions: &[Partition]) -> Result<Rows> {
        let (order, stretches) = sorting::of_rows(partitions);
        self.pack(chunks, ((stretches.len() > 1).then_some(order), stretches))
    }

    /// With an `order`, the run has the rows at those positions.
    pub(crate) fn pack(
        &mut self,
        chunks: Vec<Chunk>,
        (order, stretches): (Option<Vec<u32>>, Vec<Stretch>),
    ) -> Result<Rows> {
        let (rows, order) = (chunks.iter().map(|chunk| chunk.rows).sum(), order.map(UInt32Array::from));
        self.rows += rows;
        let column = |at: usize| {
            let parts = Vec::from_iter(chunks.iter().map(|chunk| &chunk.columns[at]));
            let column = match &order {
                Some(order) if let Some(values) = interleaved(&parts, order.values()) => {
                    values.map(Column::Plain)
                }
                Some(order) => self.join(at, &parts)?.take(order),
                None => Ok(self.join(at, &parts)?),
            };
            Ok(match column.map_err(Error::internal)? {
                Column::Plain(values) => Column::Plain(Compaction::ToSend.column(&values)),
                narrow => narrow,
            })
        };
        let columns = (0..chunks[0].columns.len()).map(column).collect::<Result<_>>()?;
        Ok(Rows { chunk: Chunk { columns, rows }, stretches })
    }

    /// Gives one of its runs the newest entries, so that all of them share those.
    pub(crate) fn renew(&self, run: &mut Chunk) {
        for (column, dictionary) in run.columns.iter_mut().zip(&self.dictionaries) {
            if let (Column::Coded(coded), Some(entries)) = (column, dictionary.entries()) {
                coded.entries = entries.clone();
            }
        }
    }

    /// Some rows of its runs, with each text's code in its place as a number.
    pub(crate) fn without_entries(mut rows: Chunk) -> Chunk {
        for column in &mut rows.columns {
            if let Column::Coded(Coded { codes, entries, nulls }) = column {
                let (offsets, greatest, nulls) = (codes.clone(), entries.len() as i64 - 1, nulls.take());
                *column = Column::Numbers(Numbers {
                    kind: DataType::Int32,
                    base: 0,
                    offsets,
                    least: 0,
                    greatest,
                    nulls,
                });
            }
        }
        rows
    }

    /// Undoes [`Packer::without_entries`].
    pub(crate) fn with_entries(&self, rows: &mut Chunk) {
        for (column, dictionary) in rows.columns.iter_mut().zip(&self.dictionaries) {
            if let (Column::Numbers(numbers), Some(entries)) = (&mut *column, dictionary.entries()) {
                let codes = match entries.len() {
                    ..=0x100 => numbers.map(|code| code as u8).into(),
                    _ => numbers.map(|code| code as u16).into(),
                };
                *column =
                    Column::Coded(Coded { codes, entries: entries.clone(), nulls: numbers.nulls.take() });
            }
        }
    }

    /// When no more runs are made, it needs only the entries.
    pub(crate) fn finish(&mut self) {
        self.dictionaries.iter_mut().for_each(Dictionary::close);
    }

    fn join(&mut self, at: usize, parts: &[&Column]) -> Result<Column> {
        let picks = gather::whole(parts);
        let is_plain = parts.iter().all(|part| matches!(part, Column::Plain(_)));
        if is_plain && parts.len() == 1 && self.rows < FORMED_ROWS_MIN {
            return Ok(parts[0].clone());
        }
        if is_plain && parts.len() > 1 && parts.iter().all(|part| part.rows() < FORMED_ROWS_MIN) {
            return self.join(at, &[&gather::column(parts, &picks)?]);
        }
        let kind = match parts[0] {
            Column::Numbers(numbers) => &numbers.kind,
            Column::Plain(values) | Column::Coded(Coded { entries: values, .. }) => values.data_type(),
            _ => unreachable!("it was admitted"),
        };
        if Numbers::holds(kind)
            && let Some(all) = parts.iter().map(|part| part.to_numbers()).collect::<Option<Vec<_>>>()
        {
            return Ok(Column::Numbers(gather::numbers(&Vec::from_iter(&all), &picks)));
        }
        if *kind == DataType::Utf8View {
            self.dictionaries.resize_with(self.dictionaries.len().max(at + 1), Dictionary::default);
            let dictionary = &mut self.dictionaries[at];
            if let Some(codes) = dictionary.codes(parts, &mut self.room_bytes) {
                let nulls = Vec::from_iter(parts.iter().map(|part| part.nulls()));
                let nulls = gather::nulls(nulls.iter().map(Option::as_ref), &picks);
                let entries = dictionary.entries().expect("it has given codes").clone();
                return Ok(Column::Coded(Coded { codes, entries, nulls }));
            }
        }
        let parts = Vec::from_iter(parts.iter().map(|part| Column::Plain(part.to_arrow())));
        if let [only] = &parts[..] {
            Ok(only.clone())
        } else {
            gather::column(&Vec::from_iter(&parts), &picks)
        }
    }
}

/// Values that lie in their arrays whole, and may be long, are copied once and not twice. `None` for others.
fn interleaved(parts: &[&Column], order: &[u32]) -> Option<Result<ArrayRef, ArrowError>> {
    let whole = parts.iter().map(|part| match part {
        Column::Plain(values) if matches!(values.data_type(), DataType::Binary | DataType::LargeBinary) => {
            Some(&**values)
        }
        _ => None,
    });
    let parts = whole.collect::<Option<Vec<&dyn Array>>>().filter(|parts| parts.len() > 1)?;
    let places =
        Vec::from_iter((0..parts.len()).flat_map(|part| (0..parts[part].len()).map(move |row| (part, row))));
    Some(interleave(&parts, &Vec::from_iter(order.iter().map(|row| places[*row as usize]))))
}
