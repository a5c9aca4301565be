//! Which rows of an Iceberg table's data file are deleted. Deletes by value become positions too, by a scan of their columns.

use std::collections::HashSet;
use std::ops::Bound::Included;

use anyhow::{Context, ensure};
use arrow::array::{AsArray, RecordBatch};
use arrow::datatypes::Int64Type;
use arrow::row::{RowConverter, SortField};
use berth_types::{ColumnRange, Error, FileScan, Result, Value};
use roaring::RoaringTreemap;

use super::output::Output;
use super::{Consumer, parquet};
use crate::fields::Field;
use crate::file::Reach;
use crate::formats::options::Options;
use crate::reading::{BadRows, Deleted, Piece, Purpose, Reading};

/// The ids that Iceberg reserves for the columns of a file of positions.
const FILE_PATH: i32 = i32::MAX - 101;
const POSITION: i32 = i32::MAX - 102;
const VECTOR_MAGIC: [u8; 4] = [0xd1, 0xd3, 0x39, 0x64];
/// What a key takes in a set, beside its bytes.
const KEY_BYTES: usize = 48;

pub fn deleted_rows(
    reach: &Reach,
    reading: &Reading,
    piece: &Piece,
    consumer: &mut dyn Consumer,
) -> Result<RoaringTreemap> {
    let (mut rows, mut keys) = (RoaringTreemap::new(), Vec::new());
    for delete in &piece.deletes {
        match &delete.deleted {
            Deleted::Vector(bytes) => {
                let file = reach.open(delete.file.clone())?;
                rows |= vector(&file.range(bytes.clone())?)
                    .context("a deletion vector is damaged")
                    .map_err(|it| file.blame(it))?;
            }
            Deleted::Positions => {
                let fields =
                    [Field::new(FILE_PATH, "file_path", "string"), Field::new(POSITION, "pos", "long")];
                let own = Included(Value::Text(piece.path.clone()));
                each_batch(
                    reach,
                    reading,
                    (Piece::whole(delete.file.clone()), &fields),
                    Some(ColumnRange { column: 0, low: own.clone(), high: own }),
                    |batch| {
                        let pairs = batch
                            .column(0)
                            .as_string_view()
                            .iter()
                            .zip(batch.column(1).as_primitive::<Int64Type>());
                        rows.extend(
                            pairs
                                .filter(|(path, _)| *path == Some(&piece.path))
                                .filter_map(|(_, row)| u64::try_from(row?).ok()),
                        );
                        Ok(())
                    },
                )?;
            }
            Deleted::Equal(fields) if keys.contains(&fields) => {}
            Deleted::Equal(fields) => keys.push(fields),
        }
    }
    for fields in keys {
        let kinds = fields
            .iter()
            .map(|field| Ok(SortField::new(field.column()?.kind.arrow())))
            .collect::<Result<_>>()?;
        let converter = RowConverter::new(kinds).map_err(Error::internal)?;
        let keys_of =
            |batch: RecordBatch| converter.convert_columns(batch.columns()).map_err(Error::internal);
        let (mut deleted, mut bytes, mut numbers) = (HashSet::<Box<[u8]>>::new(), 0, 0..);
        for delete in
            piece.deletes.iter().filter(|it| matches!(&it.deleted, Deleted::Equal(own) if own == fields))
        {
            each_batch(reach, reading, (Piece::whole(delete.file.clone()), fields), None, |batch| {
                for key in &keys_of(batch)? {
                    bytes += usize::from(deleted.insert(key.data().into())) * (key.data().len() + KEY_BYTES);
                }
                consumer.hold(bytes)
            })?;
        }
        // An adopted file lacks the columns of its partition.
        let whole = Piece { constants: piece.constants.clone(), ..Piece::whole(piece.file.clone()) };
        each_batch(reach, reading, (whole, fields), None, |batch| {
            rows.extend(
                keys_of(batch)?
                    .iter()
                    .zip(&mut numbers)
                    .filter(|(key, _)| deleted.contains(key.data()))
                    .map(|(_, row)| row),
            );
            Ok(())
        })?;
    }
    Ok(rows)
}

/// Its length, a magic number, the bitmap, and a checksum of those two.
fn vector(blob: &[u8]) -> anyhow::Result<RoaringTreemap> {
    let (body, checksum) = blob.get(4..).and_then(<[u8]>::split_last_chunk).context("it is too short")?;
    ensure!(crc32fast::hash(body) == u32::from_be_bytes(*checksum), "its checksum is wrong");
    Ok(RoaringTreemap::deserialize_from(
        body.strip_prefix(&VECTOR_MAGIC).context("it does not begin as one")?,
    )?)
}

/// Gives `take` these fields of a whole file.
fn each_batch(
    reach: &Reach,
    reading: &Reading,
    (piece, fields): (Piece, &[Field]),
    range: Option<ColumnRange>,
    take: impl FnMut(RecordBatch) -> Result<()>,
) -> Result<()> {
    struct Taker<F>(F);
    impl<F: FnMut(RecordBatch) -> Result<()>> Consumer for Taker<F> {
        fn take(&mut self, rows: RecordBatch) -> Result<()> {
            self.0(rows)
        }

        fn hold(&mut self, _: usize) -> Result<()> {
            Ok(())
        }
    }
    let columns = fields.iter().map(Field::column).collect::<Result<_>>()?;
    let reading = Reading {
        columns,
        fields: fields.into(),
        purpose: Purpose::QUERY,
        bad_rows: BadRows::Fail,
        ..reading.clone()
    };
    let ranges = range.into_iter().map(|range| vec![range]).collect();
    let scan = FileScan { table: 0, columns: (0..fields.len()).collect(), ranges, files: Default::default() };
    let (opened, mut taker) = (reach.open_all([piece.file.clone()], true)?.remove(0), Taker(take));
    let (names, options) = (reading.names(), Options::of_sql(&Default::default())?);
    let mut output = Output::new((&reading, &names, &options), &scan, &piece, &mut taker);
    parquet::read(&opened, (&piece, &RoaringTreemap::new()), &options, &mut output)
        .map_err(|error| opened.blame(error))
}
