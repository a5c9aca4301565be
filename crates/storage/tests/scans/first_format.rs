//! Writes segments as the first format had them, since old folders and old peers still give us such.

use arrow::array::{ArrayRef, AsArray, RecordBatch};
use arrow::compute::{SortColumn, SortOptions, cast, lexsort_to_indices, take_record_batch};
use arrow::datatypes::{DataType, Decimal128Type, Field, Int64Type, Schema};
use berth_types::{ColumnType, Table};
use bytes::Bytes;
use parquet::arrow::ArrowWriter;
use parquet::basic::{Compression, Encoding};
use parquet::file::properties::{EnabledStatistics, WriterProperties};

type Extent = (u32, u32, u32);

pub fn encode(table: &Table, rows: &RecordBatch) -> Bytes {
    let (rows, mut body) = (sorted(table, rows), Vec::new());
    let kinds: Vec<_> = table.columns.iter().map(|column| column.kind).collect();
    let arrow_bytes: u64 = rows.columns().iter().map(berth_storage::segment::arrow_bytes).sum();
    let is_packed = arrow_bytes <= 64 << 10;
    let groups = if is_packed { pack(&rows, &mut body) } else { write_parquet(&kinds, &rows, &mut body) };
    let extent =
        |start: usize, end: usize| (start as u32, (end - start) as u32, crc32fast::hash(&body[start..end]));
    let footer: Extent =
        extent(if is_packed { 0 } else { groups.last().unwrap().1.last().unwrap().1 }, body.len());
    let mut first_row = 0;
    let groups = groups.into_iter().map(|(count, chunks)| {
        let own = rows.slice(first_row, count);
        first_row += count;
        let chunk = |(column, (start, end)): (&ArrayRef, (usize, usize))| (zone(column), extent(start, end));
        (count as u32, Vec::from_iter(own.columns().iter().zip(chunks).map(chunk)))
    });
    let summary =
        postcard::to_stdvec(&(kinds, &table.sort_by, arrow_bytes, footer, Vec::from_iter(groups))).unwrap();
    let stamp = [(summary.len() as u32).to_le_bytes(), crc32fast::hash(&summary).to_le_bytes()].concat();
    [stamp, summary, body].concat().into()
}

fn sorted(table: &Table, rows: &RecordBatch) -> RecordBatch {
    let options = Some(SortOptions { descending: false, nulls_first: false });
    let key = |&column: &usize| SortColumn { values: rows.column(column).clone(), options };
    match Vec::from_iter(table.sort_by.iter().map(key)) {
        keys if keys.is_empty() => rows.clone(),
        keys => take_record_batch(rows, &lexsort_to_indices(&keys, None).unwrap()).unwrap(),
    }
}

/// Each row group's rows, and where its columns begin and end.
type Groups = Vec<(usize, Vec<(usize, usize)>)>;

fn pack(rows: &RecordBatch, body: &mut Vec<u8>) -> Groups {
    let columns = rows.columns().iter().map(|column| {
        let start = body.len();
        berth_packing::write(column, body);
        (start, body.len())
    });
    Vec::from_iter((rows.num_rows() > 0).then(|| (rows.num_rows(), columns.collect())))
}

fn write_parquet(kinds: &[ColumnType], rows: &RecordBatch, body: &mut Vec<u8>) -> Groups {
    // Small pages and dictionaries, so that chunks have several pages, and go on plain after their dictionary.
    let mut properties = WriterProperties::builder()
        .set_max_row_group_row_count(Some(4096))
        .set_data_page_row_count_limit(1000)
        .set_dictionary_page_size_limit(4000)
        .set_statistics_enabled(EnabledStatistics::None)
        .set_offset_index_disabled(true)
        .set_dictionary_enabled(false);
    let name = |column: usize| format!("c{column}");
    for (column, kind) in kinds.iter().enumerate() {
        let path = || name(column).into();
        properties = match kind {
            ColumnType::Boolean => properties,
            ColumnType::Text
            | ColumnType::Real
            | ColumnType::Double
            | ColumnType::Decimal { precision: 19.., .. } => {
                let compressed = properties.set_column_compression(path(), Compression::SNAPPY);
                compressed.set_column_dictionary_enabled(path(), *kind == ColumnType::Text)
            }
            _ => properties.set_column_encoding(path(), Encoding::DELTA_BINARY_PACKED),
        };
    }
    let fields = kinds.iter().enumerate().map(|(column, kind)| Field::new(name(column), kind.arrow(), true));
    let rows =
        RecordBatch::try_new(Schema::new(Vec::from_iter(fields)).into(), rows.columns().into()).unwrap();
    let mut writer = ArrowWriter::try_new(body, rows.schema(), Some(properties.build())).unwrap();
    writer.write(&rows).unwrap();
    let group = |group: &parquet::file::metadata::RowGroupMetaData| {
        let ranges = group.columns().iter().map(|chunk| chunk.byte_range());
        (
            group.num_rows() as usize,
            ranges.map(|(start, length)| (start as usize, (start + length) as usize)).collect(),
        )
    };
    writer.close().unwrap().row_groups().iter().map(group).collect()
}

fn zone(column: &ArrayRef) -> (i128, i128) {
    let rank = |text: &str| {
        let prefix = std::array::from_fn(|at| text.as_bytes().get(at).copied().unwrap_or(0));
        (u128::from_be_bytes(prefix) ^ (1 << 127)) as i128
    };
    let ranks: Vec<i128> = match column.data_type() {
        DataType::Float32 | DataType::Float64 => return (i128::MIN, i128::MAX),
        DataType::Utf8View => column.as_string_view().iter().flatten().map(rank).collect(),
        DataType::Decimal128(..) => column.as_primitive::<Decimal128Type>().iter().flatten().collect(),
        _ => {
            let numbers = cast(column, &DataType::Int64).unwrap();
            numbers.as_primitive::<Int64Type>().iter().flatten().map(i128::from).collect()
        }
    };
    (ranks.iter().copied().min().unwrap_or(i128::MAX), ranks.iter().copied().max().unwrap_or(i128::MIN))
}
