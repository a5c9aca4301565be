//! The rows of a Parquet file: only the needed columns, of the row groups that may match.

use std::collections::BTreeMap;
use std::ops::Range;

use anyhow::{Context, Result, ensure};
use arrow::array::{Array, ArrayRef, RecordBatch, new_empty_array};
use arrow::compute::filter_record_batch;
use arrow::datatypes::DataType;
use berth_sql::storing::convert_foreign;
use berth_sql::values::column_for;
use berth_types::{Code, ColumnRange};
use itertools::Itertools;
use parquet::arrow::ProjectionMask;
use parquet::arrow::arrow_reader::ParquetRecordBatchReaderBuilder;
use parquet::arrow::arrow_reader::statistics::StatisticsConverter;
use parquet::file::metadata::{ColumnChunkMetaData, RowGroupMetaData};
use postgres_types::Type;
use roaring::RoaringTreemap;

use super::bounds::are_believed;
use super::chunks::{Chunks, WINDOWS_BYTES};
use super::output::{Output, Raw};
use super::prefixes::Prefixes;
use super::{BATCH_BYTES, BATCH_ROWS_MAX};
use crate::fields::{Constants, Field, positions};
use crate::file::Opened;
use crate::formats::BadRow;
use crate::formats::options::Options;
use crate::formats::parquet::{Conversion, Footer, unshared_bytes, without_views};
use crate::reading::{Piece, Purpose, may_meet, value_of};

/// A decoder holds a page and a dictionary of each column, and most writers keep both to about a megabyte.
const COLUMN_BYTES: i64 = 2 << 20;
/// At a larger page, all those of its row group are measured.
const UNMEASURED_PAGE_BYTES_MAX: u64 = 4 << 20;
/// What the texts of a batch may take for the starts that the file holds only once.
const PREFIXES_BYTES_MAX: usize = 2 * BATCH_BYTES;
const COPIES_OF_FOOTER: usize = 6;

/// A needed column, with where the file has it.
struct Source<'a> {
    column: usize,
    conversion: Conversion,
    field: Option<&'a Field>,
    constants: &'a Constants,
}

/// A column of a file, or of its table of Iceberg.
struct Named<'a> {
    name: String,
    /// In the file.
    position: Option<usize>,
    field: Option<&'a Field>,
}

impl AsRef<str> for Named<'_> {
    fn as_ref(&self) -> &str {
        &self.name
    }
}

impl Source<'_> {
    fn convert(&self, values: &ArrayRef) -> Result<ArrayRef> {
        let values = match values.data_type() {
            DataType::Utf8View => values.clone(),
            _ => without_views(values)?,
        };
        self.conversion.apply(&self.as_today(&values)?)
    }

    fn as_today(&self, values: &ArrayRef) -> Result<ArrayRef> {
        self.field.map_or(Ok(values.clone()), |field| field.as_today(values, self.constants))
    }
}

/// About what it takes once it is decoded. Its length is at the file's end.
pub fn footer_bytes(file: &Opened) -> Result<usize> {
    let end = file.file().bytes;
    let length = match file.range(end.saturating_sub(8)..end)?[..] {
        [a, b, c, d, b'P', b'A', b'R', b'1'] => u32::from_le_bytes([a, b, c, d]),
        _ => 0,
    };
    Ok(if u64::from(length) < end { COPIES_OF_FOOTER * length as usize } else { 0 })
}

pub fn footer_of(file: &Opened) -> Result<Footer> {
    Footer::of(&Chunks::new(file, Vec::new())).context("it is cut short, or is no Parquet file")
}

pub fn read(
    file: &Opened,
    (piece, deleted): (&Piece, &RoaringTreemap),
    options: &Options,
    output: &mut Output,
) -> Result<()> {
    let footer_bytes = footer_bytes(file)?;
    output.consumer.hold_footer(footer_bytes)?;
    let footer = footer_of(file)?;
    let (sources, reader) = (sources(&footer, piece, options, output)?, footer.reader_of_views()?);
    let wanted =
        ProjectionMask::roots(reader.parquet_schema(), sources.iter().map(|it| it.conversion.position));
    let chunks_of = |group: usize| {
        let all = reader.metadata().row_group(group).columns().iter().enumerate();
        all.filter(|(leaf, _)| wanted.leaf_included(*leaf)).map(|(_, chunk)| chunk)
    };
    let mut groups = groups_of(piece, reader.metadata().row_groups())?;
    groups.retain(|(group, _)| {
        let may_match = |range| may_match(&footer, *group, &sources, range, output).unwrap_or(true);
        output.scan.ranges.iter().all(|any| any.iter().any(may_match))
    });
    // Small row groups are fetched together.
    let (bytes_of, mut rest) =
        (|group| chunks_of(group).map(|it| it.compressed_size() as u64).sum::<u64>(), &groups[..]);
    while !rest.is_empty() {
        let sums = rest.iter().scan(0, |sum, (group, _)| {
            *sum += bytes_of(*group);
            Some(*sum)
        });
        let together = rest
            .split_off(..sums.take_while(|sum| *sum <= WINDOWS_BYTES).count().max(1))
            .expect("there are so many");
        let mut chunks = Chunks::new(
            file,
            together.iter().flat_map(|(group, _)| chunks_of(*group)).map(bytes_in).collect(),
        );
        for (at, (group, rows)) in together.iter().enumerate() {
            let sizes = || chunks_of(*group).map(|chunk| chunk.uncompressed_size().clamp(0, 1 << 40));
            // Runs of equal items take next to nothing in the file.
            let count = (rows.end - rows.start) as usize;
            let items = chunks_of(*group)
                .map(|it| (it.num_values().clamp(0, 1 << 40) as usize).saturating_sub(count));
            let row_bytes = (sizes().sum::<i64>() as usize + 16 * items.sum::<usize>()) / count
                + 16 * output.needed.len()
                + 1;
            let mut prefixes = Vec::new();
            for chunk in chunks_of(*group).filter(|chunk| Prefixes::are_in(chunk)) {
                let mut hold = |bytes| output.consumer.hold(footer_bytes + chunks.bytes() + bytes);
                prefixes.push(prefixes_of(file, chunk, count, &mut hold)?);
            }
            let shared_bytes =
                |rows| prefixes.iter().map(|it| it.bytes_in(rows)).fold(0, usize::saturating_add);
            let mut batch_rows = (BATCH_BYTES / row_bytes).clamp(1, BATCH_ROWS_MAX);
            while batch_rows > 1 && shared_bytes(batch_rows) > PREFIXES_BYTES_MAX.max(2 * shared_bytes(1)) {
                batch_rows /= 2;
            }
            let page_bytes = sizes().map(|bytes| bytes.min(COLUMN_BYTES)).sum::<i64>() as usize;
            let mut held_bytes = footer_bytes
                + chunks.bytes()
                + page_bytes
                + 3 * batch_rows * row_bytes
                + 3 * shared_bytes(batch_rows);
            output.consumer.hold(held_bytes)?;
            if at == 0 {
                chunks.fill()?;
            }
            let batches_from = |chunks: &Chunks, row: u64| {
                let all = ParquetRecordBatchReaderBuilder::new_with_metadata(chunks.clone(), reader.clone())
                    .with_row_groups(vec![*group])
                    .with_projection(wanted.clone())
                    .with_batch_size(batch_rows);
                let rest = if row > rows.start { all.with_offset((row - rows.start) as usize) } else { all };
                rest.build().context("it is damaged")
            };
            chunks.page_bytes_max = UNMEASURED_PAGE_BYTES_MAX;
            let (mut batches, mut next) = (batches_from(&chunks, rows.start)?, rows.start);
            while let Some(batch) = batches.next() {
                if batch.is_err() && chunks.has_refused_a_page() {
                    chunks.page_bytes_max = u64::MAX;
                    batches = batches_from(&chunks, next)?;
                    let measured = chunks_of(*group).map(|chunk| chunks.measure(chunk, count));
                    held_bytes += measured
                        .sum::<Result<usize, _>>()
                        .context("it is damaged")?
                        .saturating_sub(page_bytes);
                    output.consumer.hold(held_bytes)?;
                    continue;
                }
                let mut batch = batch.context("it is damaged")?;
                let numbers = next..next + batch.num_rows() as u64;
                next = numbers.end;
                let is_live = |row: &u64| deleted.is_empty() || !deleted.contains(*row);
                let lines = Vec::from_iter(numbers.clone().filter(is_live).map(|row| row + 1));
                if lines.len() < batch.num_rows() {
                    batch = filter_record_batch(
                        &batch,
                        &Vec::from_iter(numbers.map(|row| is_live(&row))).into(),
                    )?;
                }
                for (Source { conversion, .. }, values) in sources.iter().zip(batch.columns()) {
                    conversion.settle_dates(values, || all_values(file, &footer, conversion.position))?;
                }
                give(&sources, (&batch, &lines), held_bytes, output)?;
            }
            ensure!(
                next == rows.end,
                "it is damaged: a row group has {} of its {} rows",
                next - rows.start,
                rows.end - rows.start
            );
        }
    }
    Ok(())
}

fn prefixes_of(
    file: &Opened,
    chunk: &ColumnChunkMetaData,
    rows: usize,
    hold: &mut dyn FnMut(usize) -> berth_types::Result<()>,
) -> Result<Prefixes> {
    let mut chunks = Chunks::new(file, vec![bytes_in(chunk)]);
    hold(chunks.bytes() + COLUMN_BYTES as usize)?;
    chunks.page_bytes_max = UNMEASURED_PAGE_BYTES_MAX;
    let mut prefixes = Prefixes::of(&chunks, chunk, rows);
    if chunks.has_refused_a_page() {
        chunks.page_bytes_max = u64::MAX;
        hold(chunks.bytes() + chunks.measure(chunk, rows).context("it is damaged")?)?;
        prefixes = Prefixes::of(&chunks, chunk, rows);
    }
    prefixes.context("it is damaged")
}

/// In halves, if the rows are too large to convert at once, or if one is bad.
fn give(
    sources: &[Source],
    (batch, lines): (&RecordBatch, &[u64]),
    held_bytes: usize,
    output: &mut Output,
) -> Result<()> {
    let raw = |values| Raw { values, given: BTreeMap::new(), lines: lines.into(), contents: Vec::new() };
    let (columns, rows) = (|| sources.iter().zip(batch.columns()), lines.len());
    let bytes: usize = batch.columns().iter().map(unshared_bytes).sum();
    if bytes <= 2 * BATCH_BYTES || rows <= 1 {
        if bytes > 2 * BATCH_BYTES {
            output.consumer.hold(held_bytes.max(3 * bytes))?;
        }
        let converted = columns().map(|(source, values)| match source.convert(values) {
            Ok(values) => Ok((source.column, values)),
            Err(error) => Err((source, error)),
        });
        match converted.collect() {
            Ok(values) => return Ok(output.give(&raw(values))?),
            Err((source, error)) if !error.is::<BadRow>() || rows == 0 => {
                return Err(error.context(format!("column {}", source.conversion.field.name())));
            }
            Err((source, error)) if rows == 1 => {
                let row = raw(columns().map(|(source, values)| (source.column, values.clone())).collect());
                let error = Code::BadCopyFormat.error(Options::in_sql(&error.to_string()));
                return Ok(output.reject_value(&row, 0, source.column, error)?);
            }
            Err(_) => {}
        }
    }
    [0..rows / 2, rows / 2..rows].into_iter().try_for_each(|half| {
        give(sources, (&batch.slice(half.start, half.len()), &lines[half]), held_bytes, output)
    })
}

/// Of the column at that `position`, in all row groups.
fn all_values(
    file: &Opened,
    footer: &Footer,
    position: usize,
) -> Result<impl Iterator<Item = Result<ArrayRef>>> {
    let reader = footer.reader_of_views()?;
    let wanted = ProjectionMask::roots(reader.parquet_schema(), [position]);
    let groups = 0..reader.metadata().num_row_groups();
    let batches_of = move |group: usize| {
        let all = reader.metadata().row_group(group).columns().iter().enumerate();
        let chunks = all.filter(|(leaf, _)| wanted.leaf_included(*leaf)).map(|(_, chunk)| bytes_in(chunk));
        ParquetRecordBatchReaderBuilder::new_with_metadata(
            Chunks::new(file, chunks.collect()),
            reader.clone(),
        )
        .with_row_groups(vec![group])
        .with_projection(wanted.clone())
        .build()
    };
    Ok(groups.map(batches_of).flatten_ok().map(|batch| Ok(batch??.column(0).clone())))
}

/// Those that are not ignored. `fields` are empty unless it is of Iceberg, and `table` is that of a load.
fn named_columns<'a>(
    footer: &Footer,
    fields: &'a [Field],
    table: Option<&[(String, Type)]>,
    options: &Options,
) -> Result<Vec<Named<'a>>> {
    if fields.is_empty() {
        let named = |it: Conversion| Named {
            name: it.field.name().clone(),
            position: Some(it.position),
            field: None,
        };
        return Ok(Conversion::all(footer, table, options)?.into_iter().map(named).collect());
    }
    let all = fields.iter().zip(positions(fields, footer.reader.schema().fields())?);
    let all = all.map(|(field, position)| Named { name: field.name.clone(), position, field: Some(field) });
    Ok(options.wanted(all, |it| &it.name))
}

/// In the file's order.
fn sources<'a, 'o: 'a>(
    footer: &Footer,
    piece: &'a Piece,
    options: &Options,
    output: &Output<'o>,
) -> Result<Vec<Source<'a>>> {
    let (reading, mut sources) = (output.reading, Vec::new());
    let (table, is_load) = (reading.names_and_types(), matches!(reading.purpose, Purpose::Load { .. }));
    let all = named_columns(footer, &reading.fields, is_load.then_some(&table), options)?;
    for (column, Named { position, field, .. }) in output.columns_of(&all)?.into_iter().zip(all) {
        if let Some((column, position)) = column.zip(position) {
            let conversion = Conversion::of(footer, position, Some(&table[column]), options)
                .with_context(|| format!("column {}", table[column].0))?;
            let conversion = if field.is_some() { conversion.reshaped() } else { conversion };
            sources.push(Source { column, conversion, field, constants: &piece.constants });
        }
    }
    sources.sort_by_key(|source| source.conversion.position);
    Ok(sources)
}

/// Each with the numbers of its rows. They are laid end to end by their sizes, so each is in one piece whatever its offsets.
fn groups_of(piece: &Piece, all: &[RowGroupMetaData]) -> Result<Vec<(usize, Range<u64>)>> {
    let (mut groups, mut start, mut row) = (Vec::new(), 0u64, 0u64);
    for (at, group) in all.iter().enumerate() {
        check_inside(group, piece.file.bytes)?;
        let rows = u64::try_from(group.num_rows())
            .ok()
            .and_then(|rows| Some(row..row.checked_add(rows)?))
            .context("it is damaged")?;
        let bytes = group.compressed_size() as u64;
        let middle = (start + bytes / 2).min(piece.file.bytes - 1);
        (start, row) = (start + bytes, rows.end);
        groups.extend((piece.bytes.contains(&middle) && !rows.is_empty()).then_some((at, rows)));
    }
    Ok(groups)
}

fn check_inside(group: &RowGroupMetaData, file_bytes: u64) -> Result<()> {
    let is_inside = |number: i64| u64::try_from(number).is_ok_and(|number| number <= file_bytes);
    let is_sound = |it: &ColumnChunkMetaData| {
        [it.data_page_offset(), it.dictionary_page_offset().unwrap_or(0), it.compressed_size()]
            .into_iter()
            .all(is_inside)
    };
    ensure!(group.columns().iter().all(is_sound), "it is damaged: a column lies outside of it");
    Ok(())
}

fn bytes_in(chunk: &ColumnChunkMetaData) -> Range<u64> {
    let (start, length) = chunk.byte_range();
    start..start + length
}

/// None if the row group's statistics do not tell.
fn may_match(
    footer: &Footer,
    group: usize,
    sources: &[Source],
    range: &ColumnRange,
    output: &Output,
) -> Option<bool> {
    let source @ Source { conversion, .. } =
        sources.iter().find(|it| it.column == range.column && it.conversion.keeps_values())?;
    let (field, leaves) = (footer.reader.schema().field(conversion.position), footer.reader.parquet_schema());
    let column = Some(&output.reading.columns[range.column])
        .filter(|it| it.textual.is_none() && it.modifier.is_none())?;
    column_for("", source.as_today(&new_empty_array(field.data_type())).ok()?.data_type())
        .filter(|own| own.textual.is_none() && own.kind.widens_to(column.kind))?;
    let leaf =
        (0..leaves.num_columns()).find(|leaf| leaves.get_column_root_idx(*leaf) == conversion.position)?;
    are_believed(footer.reader.metadata(), group, leaf, field.data_type()).then_some(())?;
    let group = footer.reader.metadata().row_group(group);
    let statistics = StatisticsConverter::from_column_index(leaf, field, leaves).ok()?;
    let [least, greatest] =
        [statistics.row_group_mins([group]), statistics.row_group_maxes([group])].map(|bound| {
            convert_foreign(&source.as_today(&bound.ok()?).ok()?, column, &output.reading.zone).ok()
        });
    Some(may_meet(range, value_of(&least?), value_of(&greatest?)))
}
