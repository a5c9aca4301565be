//! Writes the same rows as Berth's segments and as Vortex files, and reads them back in four ways.
//!
//! usage: berth-formats FOLDER FILTERED LOW HIGH COLUMN...
//!
//! FOLDER has a Parquet file for each segment, sorted, whose first column numbers its rows. `tables.py` makes them.
//! Berth reads files, checks their checksums, and has no cache. Vortex has its files in memory and its readers kept open.

use std::fs::{self, File};
use std::ops::{Bound::Included, Range};
use std::sync::Arc;

use anyhow::{Result, ensure};
use arrow::array::RecordBatch;
use arrow::compute::{cast, concat_batches};
use arrow::datatypes::DataType;
use berth_storage::{Arrival, Store, segment};
use berth_types::*;
use parquet::arrow::arrow_reader::ParquetRecordBatchReaderBuilder;
use rustix::time::{ClockId, clock_gettime};
use vortex::VortexSessionDefault;
use vortex::arrow::ArrowSessionExt;
use vortex::compressor::BtrBlocksCompressorBuilder;
use vortex::expr::{and, col, gt_eq, lit, lt_eq, root, select};
use vortex::file::{OpenOptionsSessionExt, VortexFile, WriteOptionsSessionExt, WriteStrategyBuilder};
use vortex::io::runtime::BlockingRuntime;
use vortex::io::runtime::single::SingleThreadRuntime;
use vortex::io::session::RuntimeSessionExt;
use vortex::session::VortexSession;

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

const COMMIT: CommitId = CommitId { writer: WriterId(1), sequence: 1 };
const REPEATS: usize = 7;

struct Read {
    columns: Vec<usize>,
    /// A BIGINT column, and the least and greatest value that passes.
    filter: Option<(usize, i64, i64)>,
    /// Of each segment.
    rows: Option<Range<u64>>,
}

fn main() -> Result<()> {
    let arguments = Vec::from_iter(std::env::args().skip(1));
    let segments = fs::read_dir(&arguments[0])?.map(|entry| load(File::open(entry?.path())?));
    let segments = segments.collect::<Result<Vec<_>>>()?;
    let (schema, rows) = (segments[0].schema(), segments.iter().map(RecordBatch::num_rows).sum::<usize>());
    let columns = arguments[4..].iter().map(|name| schema.index_of(name)).collect::<Result<Vec<_>, _>>()?;
    let filter = (schema.index_of(&arguments[1])?, arguments[2].parse()?, arguments[3].parse()?);
    let middle = segments.iter().map(RecordBatch::num_rows).min().unwrap_or(0) as u64 * 3 / 5;
    let reads = [
        Read { columns: columns.clone(), filter: None, rows: None },
        Read { columns: columns.clone(), filter: Some(filter), rows: None },
        Read { columns, filter: None, rows: Some(middle..middle + 50) },
        Read { columns: (0..schema.fields().len()).collect(), filter: None, rows: Some(middle..middle + 1) },
    ];
    let mut expected = None;
    let mut report = |name: &str, (write_ns, bytes): (f64, usize), read: &dyn Fn(&Read) -> usize| {
        let (ns, found): (Vec<_>, Vec<_>) = reads.iter().map(|own| fastest(REPEATS, || read(own))).unzip();
        ensure!(*expected.get_or_insert(found.clone()) == found, "{name} finds {found:?} rows");
        let (rows, us_each) = (rows as f64, |ns: f64| ns / 1e3 / segments.len() as f64);
        let [bytes, write, scan, filter] = [bytes as f64, write_ns, ns[0], ns[1]].map(|all| all / rows);
        let (run, point) = (us_each(ns[2]), us_each(ns[3]));
        println!("| {name} | {bytes:.1} | {write:.0} | {scan:.1} | {filter:.1} | {run:.1} | {point:.0} |");
        Ok(())
    };

    let directory = std::env::temp_dir().join("berth-formats");
    let (store, table) = (Store::open(&directory, 0)?, table_of(&segments[0]));
    let encode = |rows| segment::encode(&table, rows).expect("the rows have the table's types");
    let (write_ns, encoded) = fastest(2, || Vec::from_iter(segments.iter().map(encode)));
    let (bytes, mut heads) = (encoded.iter().map(|bytes| bytes.len()).sum(), Vec::new());
    for (bucket, bytes) in (0..).zip(encoded) {
        let (key, id) = (ReplicaKey { table: table.id, bucket }, SegmentId::staged(COMMIT, 0));
        store.link(COMMIT, vec![Arrival { key, id, commit: COMMIT, bytes }], &[(key, Head::EMPTY, 1)])?;
        heads.push((bucket, Head::EMPTY.then(COMMIT)));
    }
    report("Berth", (write_ns, bytes), &|read| read_berth(&store, &table, &heads, read))?;
    fs::remove_dir_all(directory)?;

    let runtime = SingleThreadRuntime::default();
    let session = <VortexSession as VortexSessionDefault>::default().with_handle(runtime.handle());
    for (name, is_compact) in [("Vortex", false), ("Vortex, compact", true)] {
        let write = |rows| write_vortex(&session, &runtime, rows, is_compact).expect("Vortex takes the rows");
        let (write_ns, encoded) = fastest(2, || Vec::from_iter(segments.iter().map(write)));
        let bytes = encoded.iter().map(Vec::len).sum();
        let open = |bytes: Vec<u8>| session.open_options().with_layout_reader_cache().open_buffer(bytes);
        let files = encoded.into_iter().map(open).collect::<Result<Vec<_>, _>>()?;
        let read = |read: &Read| {
            let read = |file| read_vortex(file, &runtime, &segments[0], read).expect("Vortex reads its file");
            files.iter().map(read).sum()
        };
        report(name, (write_ns, bytes), &read)?;
    }
    Ok(())
}

/// The least CPU time of the process, in nanoseconds, and what the work gives.
fn fastest<T>(repeats: usize, work: impl Fn() -> T) -> (f64, T) {
    let now = || {
        Some(clock_gettime(ClockId::ProcessCPUTime)).map_or(0, |it| it.tv_sec * 1_000_000_000 + it.tv_nsec)
    };
    let timed = (0..repeats).map(|_| (now(), work(), now())).map(|(start, made, end)| (end - start, made));
    timed.min_by_key(|(ns, _)| *ns).map(|(ns, made)| (ns as f64, made)).expect("it runs at least once")
}

/// With Berth's types.
fn load(file: File) -> Result<RecordBatch> {
    let batches = ParquetRecordBatchReaderBuilder::try_new(file)?.build()?.collect::<Result<Vec<_>, _>>()?;
    let rows = concat_batches(&batches[0].schema(), &batches)?;
    let columns = rows.schema_ref().fields().iter().zip(rows.columns()).map(|(field, column)| {
        let kind = match field.data_type() {
            DataType::Utf8 => DataType::Utf8View,
            DataType::Timestamp(..) => ColumnType::Timestamp.arrow(),
            other => other.clone(),
        };
        Ok((field.name(), cast(column, &kind)?, true))
    });
    Ok(RecordBatch::try_from_iter_with_nullable(columns.collect::<Result<Vec<_>>>()?)?)
}

fn table_of(rows: &RecordBatch) -> Table {
    let column = |field: &Arc<arrow::datatypes::Field>| {
        Column::new(
            field.name(),
            ColumnType::from_arrow(field.data_type()).expect("a type that Berth stores"),
        )
    };
    let columns = rows.schema_ref().fields().iter().map(column).collect();
    Table { columns, sort_by: vec![0], ..Table::default() }
}

fn read_berth(store: &Arc<Store>, table: &Table, heads: &[(Bucket, Head)], read: &Read) -> usize {
    let by_rows = read.rows.iter().map(|rows| (0, rows.start as i64, rows.end as i64 - 1));
    let ranges = by_rows.chain(read.filter).map(|(column, low, high)| {
        let [low, high] = [low, high].map(|end| Included(Value::Number(end.into())));
        ColumnRange { column, low, high }
    });
    let scan = Scan {
        table: table.id,
        definitions: table
            .definitions(read.columns.iter().copied().chain([0]).chain(read.filter.map(|it| it.0))),
        replicated: false,
        bucket_key: None,
        columns: read.columns.clone(),
        buckets: BucketSet::All,
        ranges: ranges.collect(),
        view: None,
    };
    let batches = store.scan(store.read(table.id, heads).expect("it holds them"), &scan);
    batches.map(|batch| batch.expect("nothing is damaged").num_rows()).sum()
}

fn write_vortex(
    session: &VortexSession,
    runtime: &SingleThreadRuntime,
    rows: &RecordBatch,
    is_compact: bool,
) -> Result<Vec<u8>> {
    let (array, mut bytes) =
        (session.arrow().from_arrow_record_batch(rows.clone(), rows.schema_ref())?, Vec::new());
    let mut options = session.write_options();
    if is_compact {
        let compressor = BtrBlocksCompressorBuilder::from_session(session).with_compact();
        options = options.with_strategy(
            WriteStrategyBuilder::from_session(session).with_btrblocks_builder(compressor).build(),
        );
    }
    options.blocking(runtime).write(&mut bytes, array.to_array_iterator())?;
    Ok(bytes)
}

fn read_vortex(
    file: &VortexFile,
    runtime: &SingleThreadRuntime,
    like: &RecordBatch,
    read: &Read,
) -> Result<usize> {
    let name = |column: usize| like.schema_ref().field(column).name().as_str();
    let names = Vec::from_iter(read.columns.iter().map(|column| name(*column)));
    let mut scan =
        file.scan()?.with_projection(select(names, root()).bind(file.dtype())?.optimize_recursive()?);
    if let Some((column, low, high)) = read.filter {
        let filter = and(gt_eq(col(name(column)), lit(low)), lt_eq(col(name(column)), lit(high)));
        scan = scan.with_filter(filter.bind(file.dtype())?.optimize_recursive()?);
    }
    if let Some(rows) = read.rows.clone() {
        scan = scan.with_row_range(rows);
    }
    let batches = scan.into_record_batch_reader(like.schema_ref().project(&read.columns)?.into(), runtime)?;
    batches.map(|batch| Ok(batch?.num_rows())).sum()
}
