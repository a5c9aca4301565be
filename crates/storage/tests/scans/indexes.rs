//! An index spares a lookup nearly all of its column, and never costs it a row.

use super::*;

const ROWS: u64 = 40_000;

struct Indexed {
    directory: tempfile::TempDir,
    store: Arc<Store>,
    table: Table,
    heads: Vec<(Bucket, Head)>,
    id: fn(u64) -> Value,
}

impl Indexed {
    /// Its one column is indexed, and there is no cache.
    fn new(kind: ColumnType, buckets: u32, id: fn(u64) -> Value) -> Indexed {
        let directory = tempfile::tempdir().unwrap();
        let (store, table) =
            (Store::open(directory.path(), 0).unwrap(), table(vec![Column::new("", kind)], Vec::new()));
        let mut indexed = Indexed { directory, store, table, heads: Vec::new(), id };
        (0..buckets).for_each(|_| indexed.add_bucket());
        indexed.update();
        indexed
    }

    fn add_bucket(&mut self) {
        let first = self.heads.len() as u64 * ROWS;
        let rows = Vec::from_iter((first..first + ROWS).map(|row| vec![Some((self.id)(row))]));
        let rows = batch(&self.table, &Vec::from_iter(&rows));
        self.heads.push(store_whole(&self.store, &self.table, self.heads.len() as u32, &rows));
    }

    fn update(&self) {
        let progress = self.store.update_indexes(&[(self.table.id, 0)]).unwrap();
        assert_eq!((progress.indexed_rows, progress.pending_rows), (self.heads.len() as u64 * ROWS, 0));
    }

    /// The rows that have the id of `row`, or all with none, and the bytes that it takes to find them.
    fn find(&self, row: Option<u64>) -> (usize, u64) {
        let bounds = row.map(|row| Bound::Included((self.id)(row)));
        let ranges = Vec::from_iter(bounds.map(|id| ColumnRange { column: 0, low: id.clone(), high: id }));
        let (contents, before) =
            (self.store.read(self.table.id, &self.heads).unwrap(), self.store.disk_load());
        let batches = self.store.scan(contents, &scan_of(&self.table, vec![0], ranges));
        (
            batches.map(|batch| batch.unwrap().num_rows()).sum(),
            self.store.disk_load().read_bytes - before.read_bytes,
        )
    }

    fn runs(&self) -> Vec<std::path::PathBuf> {
        let entries = std::fs::read_dir(self.directory.path().join("indexes")).unwrap();
        entries.map(|entry| entry.unwrap().path()).collect()
    }
}

fn number(row: u64) -> Value {
    Value::Number((hash::mix(row) as i64).into())
}

#[test]
fn a_lookup_reads_under_a_hundredth_of_its_column_even_after_a_restart() {
    let text: fn(u64) -> Value = |row| Value::Text(format!("{:032x}", hash::mix(row)));
    for (kind, id) in [(ColumnType::BigInt, number as fn(u64) -> Value), (ColumnType::Text, text)] {
        let mut indexed = Indexed::new(kind, 20, id);
        indexed.store.sync().unwrap();
        indexed.store = Store::open(indexed.directory.path(), 0).unwrap();
        indexed.update();
        assert_eq!(indexed.store.disk_load().read_bytes, 0, "the index was built again");

        let (_, column_bytes) = indexed.find(None);
        let found = Vec::from_iter((0..20 * ROWS).step_by(4001).map(|row| indexed.find(Some(row))));
        assert!(found.iter().all(|(rows, _)| *rows == 1));
        assert!(found.iter().map(|(_, bytes)| bytes).sum::<u64>() < found.len() as u64 * column_bytes / 100);
        assert_eq!(indexed.find(Some(20 * ROWS)).0, 0);
    }
}

#[test]
fn segments_that_are_not_yet_indexed_are_searched_and_runs_stay_few() {
    let mut indexed = Indexed::new(ColumnType::BigInt, 1, number);
    for bucket in 1..16 {
        indexed.add_bucket();
        assert_eq!(indexed.find(Some(bucket * ROWS + 7)).0, 1);
        indexed.update();
        assert!((0..=bucket).all(|earlier| indexed.find(Some(earlier * ROWS + 7)).0 == 1));
        assert!(indexed.runs().len() <= 3, "{:?}", indexed.runs());
    }
    indexed.store.update_indexes(&[]).unwrap();
    assert_eq!((indexed.runs().len(), indexed.find(Some(7)).0), (0, 1));
}

/// In 1,360 stripes, which are more than a page has room for.
#[test]
fn a_value_that_is_everywhere_is_found_everywhere() {
    let indexed = Indexed::new(ColumnType::BigInt, 34, |row| number(if row % 1000 == 0 { 0 } else { row }));
    assert_eq!(indexed.find(Some(0)).0 as u64, 34 * ROWS / 1000);
    assert!((1..34 * ROWS).step_by(5003).all(|row| row % 1000 == 0 || indexed.find(Some(row)).0 == 1));
}

#[test]
fn a_damaged_index_loses_no_row_and_is_built_again() {
    let indexed = Indexed::new(ColumnType::BigInt, 4, number);
    let (run, (_, sound_bytes)) = (indexed.runs().remove(0), indexed.find(Some(7)));
    let mut bytes = std::fs::read(&run).unwrap();
    bytes.iter_mut().step_by(3).for_each(|byte| *byte ^= 1);
    std::fs::write(&run, bytes).unwrap();

    let (rows, bytes) = indexed.find(Some(7));
    assert!(rows == 1 && bytes > 10 * sound_bytes);
    indexed.update();
    assert_eq!((indexed.find(Some(7)), run.exists()), ((1, sound_bytes), false));
}

/// Sixty segments in each of four buckets. The last few of each are too small to index.
fn with_many_segments() -> (Indexed, u64) {
    let (mut indexed, mut end) = (Indexed::new(ColumnType::BigInt, 0, number), 0);
    for bucket in 0..4 {
        let key = ReplicaKey { table: indexed.table.id, bucket };
        let commit = CommitId { writer: WriterId(1), sequence: bucket.into() };
        let arrival = |ordinal: u64| {
            let first = end;
            end += 2 * (60 - ordinal).pow(2);
            let rows = Vec::from_iter((first..end).map(|row| vec![Some(number(row))]));
            let bytes =
                segment::encode(&indexed.table, &batch(&indexed.table, &Vec::from_iter(&rows))).unwrap();
            Arrival { key, id: SegmentId::staged(commit, ordinal), commit, bytes }
        };
        indexed.store.link(commit, (0..60).map(arrival).collect(), &[(key, Head::EMPTY, 60)]).unwrap();
        indexed.heads.push((bucket, Head::EMPTY.then(commit)));
        indexed.store.update_indexes(&[(indexed.table.id, 0)]).unwrap();
    }
    (indexed, end)
}

#[test]
fn merged_runs_find_every_row_among_many_segments_in_26_bits_each() {
    let (indexed, rows) = with_many_segments();
    assert!((0..rows).step_by(97).chain(rows - 500..rows).all(|row| indexed.find(Some(row)).0 == 1));
    assert_eq!((indexed.find(Some(rows)).0, indexed.runs().len()), (0, 2));
    let bytes: u64 = indexed.runs().iter().map(|run| std::fs::metadata(run).unwrap().len()).sum();
    assert!(8 * bytes < 27 * rows, "{bytes} bytes for {rows} rows");
}

#[test]
fn the_scans_of_one_attempt_ask_each_run_once() {
    let (indexed, rows) = with_many_segments();
    let contents: Arc<[_]> = indexed.store.read(indexed.table.id, &indexed.heads).unwrap().into();
    let absent = Bound::Included(number(rows));
    let scan =
        scan_of(&indexed.table, vec![0], vec![ColumnRange { column: 0, low: absent.clone(), high: absent }]);
    let read_bytes = || {
        let before = indexed.store.disk_load().read_bytes;
        assert!(
            (0..4).all(|bucket| indexed.store.scan(contents.clone(), &scan).only(vec![bucket]).count() == 0)
        );
        indexed.store.disk_load().read_bytes - before
    };
    // Both read the segments that are too small to index.
    assert_eq!(read_bytes() - read_bytes(), 4096 * indexed.runs().len() as u64);
}
