//! The rows of a Parquet file: only the needed columns, of the row groups that may match.

use std::collections::BTreeMap;
use std::ops::Range;

use anyhow::{Context, Result, ensure};
use arrow::compute::filter_record_batch;
use berth_sql::storing::convert_foreign;
use berth_sql::values::{column_for, pg_type};
use berth_types::{ColumnRange, FileFormat};
use parquet::arrow::ProjectionMask;
use parquet::arrow::arrow_reader::ParquetRecordBatchReaderBuilder;
use parquet::arrow::arrow_reader::statistics::StatisticsConverter;
use parquet::basic::Type as Physical;
use parquet::file::metadata::{ColumnChunkMetaData, RowGroupMetaData};
use roaring::RoaringTreemap;

use super::chunks::{Chunks, WINDOWS_BYTES};
use super::output::{Output, Raw};
use super::{BATCH_BYTES, BATCH_ROWS_MAX};
use crate::fields::{Field, positions};
use crate::file::Opened;
use crate::formats::options::Options;
use crate::formats::parquet::{Conversion, Footer};
use crate::reading::{Piece, Purpose, may_meet, value_of};

/// A decoder holds a page and a dictionary of each column, and writers keep both to about a megabyte.
const COLUMN_BYTES: i64 = 2 << 20;

/// A needed column, with where the file has it.
struct Source<'a> {
    column: usize,
    conversion: Conversion,
    field: Option<&'a Field>,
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
    let footer = footer_of(file)?;
    let (sources, reader) = (sources(&footer, options, output)?, footer.reader_of_views()?);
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
        let chunks = Chunks::new(
            file,
            together.iter().flat_map(|(group, _)| chunks_of(*group)).map(bytes_in).collect(),
        );
        for (at, (group, rows)) in together.iter().enumerate() {
            let sizes = || chunks_of(*group).map(|chunk| chunk.uncompressed_size().clamp(0, 1 << 40));
            let row_bytes = sizes().sum::<i64>() as usize / (rows.end - rows.start) as usize
                + 16 * output.needed.len()
                + 1;
            let batch_rows = (BATCH_BYTES / row_bytes).clamp(1, BATCH_ROWS_MAX);
            let page_bytes = sizes().map(|bytes| bytes.min(COLUMN_BYTES)).sum::<i64>() as usize;
            output.consumer.hold(chunks.bytes() + page_bytes + 3 * batch_rows * row_bytes)?;
            if at == 0 {
                chunks.fill()?;
            }
            let batches = ParquetRecordBatchReaderBuilder::new_with_metadata(chunks.clone(), reader.clone())
                .with_row_groups(vec![*group])
                .with_projection(wanted.clone())
                .with_batch_size(batch_rows);
            let mut next = rows.start;
            for batch in batches.build().context("it is damaged")? {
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
                let convert = |(Source { column, conversion, field }, values): (&Source, _)| {
                    let converted = match field {
                        Some(field) => field.as_today(values).and_then(|values| conversion.apply(&values)),
                        None => conversion.apply(values),
                    };
                    Ok((*column, converted.with_context(|| format!("column {}", conversion.field.name()))?))
                };
                let values = sources.iter().zip(batch.columns()).map(convert).collect::<Result<_>>()?;
                output.give(&Raw { values, given: BTreeMap::new(), lines, contents: Vec::new() })?;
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

/// In the file's order.
fn sources<'a>(footer: &Footer, options: &Options, output: &Output<'a>) -> Result<Vec<Source<'a>>> {
    let reading = output.reading;
    let table = Vec::from_iter(reading.columns.iter().map(|it| (it.name.clone(), pg_type(&it.data_type()))));
    let all: Vec<(String, Option<usize>, Option<&Field>)> = match reading.format {
        FileFormat::Iceberg => {
            let all = reading.fields.iter().zip(positions(&reading.fields, footer.reader.schema().fields())?);
            all.filter(|(field, _)| !options.ignores(&field.name))
                .map(|(field, at)| (field.name.clone(), at, Some(field)))
                .collect()
        }
        _ => {
            let all = Conversion::all(
                footer,
                matches!(reading.purpose, Purpose::Load { .. }).then_some(&table),
                options,
            )?;
            all.iter().map(|it| (it.field.name().clone(), Some(it.position), None)).collect()
        }
    };
    let mut sources = Vec::new();
    for (column, (_, position, field)) in
        output.columns_of(all.iter().map(|it| it.0.as_str()))?.into_iter().zip(&all)
    {
        if let Some((column, position)) = column.zip(*position) {
            let conversion = Conversion::of(footer, position, Some(&table[column].1), options)?;
            sources.push(Source { column, conversion, field: *field });
        }
    }
    sources.sort_by_key(|source| source.conversion.position);
    Ok(sources)
}

/// Each with the numbers of its rows. They are laid end to end by their sizes, so each is in one piece whatever its offsets.
fn groups_of(piece: &Piece, all: &[RowGroupMetaData]) -> Result<Vec<(usize, Range<u64>)>> {
    let (mut groups, mut start, mut row) = (Vec::new(), 0u64, 0u64);
    for (at, group) in all.iter().enumerate() {
        let is_inside = |number: i64| u64::try_from(number).is_ok_and(|number| number <= piece.file.bytes);
        let is_sound = |it: &ColumnChunkMetaData| {
            [it.data_page_offset(), it.dictionary_page_offset().unwrap_or(0), it.compressed_size()]
                .into_iter()
                .all(is_inside)
        };
        ensure!(group.columns().iter().all(is_sound), "it is damaged: a column lies outside of it");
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
    let Source { conversion, .. } =
        sources.iter().find(|it| it.column == range.column && it.conversion.keeps_values())?;
    let (field, leaves) = (footer.reader.schema().field(conversion.position), footer.reader.parquet_schema());
    let column = Some(&output.reading.columns[range.column])
        .filter(|it| it.textual.is_none() && it.modifier.is_none())?;
    column_for("", field.data_type())
        .filter(|own| own.textual.is_none() && own.kind.widens_to(column.kind))?;
    let leaf =
        (0..leaves.num_columns()).find(|leaf| leaves.get_column_root_idx(*leaf) == conversion.position)?;
    let group = footer.reader.metadata().row_group(group);
    // Early writers compared all as signed.
    let is_ordered = match group.column(leaf).column_type() {
        Physical::INT96 => false,
        Physical::INT32 | Physical::INT64 if !field.data_type().is_unsigned_integer() => true,
        _ => !group.column(leaf).statistics()?.is_min_max_deprecated(),
    };
    let statistics =
        StatisticsConverter::from_column_index(leaf, field, leaves).ok().filter(|_| is_ordered)?;
    let [least, greatest] = [statistics.row_group_mins([group]), statistics.row_group_maxes([group])]
        .map(|bound| convert_foreign(&bound.ok()?, column, &output.reading.zone).ok());
    Some(may_meet(range, value_of(&least?), value_of(&greatest?)))
}
