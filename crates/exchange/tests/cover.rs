//! However rows are routed, kept and split, assignments that cover the partitions read each row exactly once.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, Int64Array, RecordBatch, RecordBatchOptions, StringViewArray};
use arrow::datatypes::{Int64Type, Schema};
use berth_exchange::{
    Budget, Buffer, Builder, Routed, Router, Rows, Selection, Storage, decode, encode_rows,
};
use berth_types::{Assignment, GroupId, Output, Result, SkewSplit, SplitBy, hash};
use proptest::prelude::*;

struct Bytes(usize);

impl Budget for Bytes {
    fn try_grow(&mut self, bytes: usize) -> bool {
        self.0.checked_sub(bytes).map(|left| self.0 = left).is_some()
    }
}

fn route(batch: &RecordBatch, output: &Output) -> Result<Routed> {
    Router::new(output, std::iter::empty())?.route(batch.clone().into())
}

/// Row `id` has the key `id % keys`.
fn fill(rows: i64, keys: i64, output: &Output, memory_bytes: usize) -> Arc<Buffer> {
    let storage = Storage {
        budget: Box::new(Bytes(memory_bytes)),
        disk: berth_exchange::SpillDisk::new(std::env::temp_dir(), u64::MAX, || u64::MAX),
    };
    let mut builder = Builder::new(Some(storage));
    for start in (0..rows).step_by(5000) {
        let ids = start..rows.min(start + 5000);
        let keys = StringViewArray::from_iter_values(
            ids.clone().map(|id| format!("a rather long key {}", id % keys)),
        );
        let columns: [(_, ArrayRef); 2] =
            [("id", Arc::new(Int64Array::from_iter_values(ids))), ("key", Arc::new(keys))];
        builder.push(route(&RecordBatch::try_from_iter(columns).unwrap(), output).unwrap()).unwrap();
    }
    Arc::new(builder.finish().unwrap())
}

fn ids(buffer: &Arc<Buffer>, selection: Option<Selection>) -> Vec<i64> {
    let sent = buffer
        .clone()
        .read(selection)
        .map(|batch| decode(encode_rows(&Rows::from(batch.unwrap())).unwrap()).unwrap());
    sent.flat_map(|batch| batch.column(0).as_primitive::<Int64Type>().values().to_vec()).collect()
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(40))]
    #[test]
    fn assignments_read_each_row_once(
        rows in prop_oneof![0..50i64, 0..120_000i64],
        keys in prop_oneof![1..500i64, Just(100_000)],
        buckets in prop_oneof![1..20u32, Just(8192)],
        readers in 1..6u32,
        memory_bytes in 0..6_000_000usize,
    ) {
        let buffer = fill(rows, keys, &Output::BucketsOf { group: GroupId(0), buckets, by: vec![1] }, memory_bytes);
        let mut seen = Vec::new();
        for reader in 0..readers {
            // Bucket 0 is divided into two skew splits for each reader, and the others are dealt out whole.
            let skew_split = |half| SkewSplit { partition: 0, index: (2 * reader + half) as u16, of: 2 * readers as u16 };
            let whole = (1..buckets).filter(|bucket| bucket % readers == reader).collect();
            let assignment = Assignment { whole, skew_splits: vec![skew_split(0), skew_split(1)] };
            seen.extend(ids(&buffer, Some(Selection::new(&assignment, &SplitBy::By(vec![0])))));
        }
        seen.sort_unstable();
        prop_assert!(seen.into_iter().eq(0..rows));
    }
}

#[test]
fn a_page_is_likely_to_fit_if_it_is_a_small_part_of_rows_in_memory() {
    let output = Output::BucketsOf { group: GroupId(0), buckets: 1000, by: vec![0] };
    let few = Selection::new(&Assignment::of([3, 4, 500]), &SplitBy::Repeat);
    let few = Selection::decode(&few.encode()).unwrap();
    let (kept, spilled) = (fill(100_000, 7, &output, usize::MAX), fill(100_000, 7, &output, 0));
    assert!(kept.likely_fits(Some(&few), 256 << 10));
    assert!(!kept.likely_fits(None, 256 << 10));
    assert!(!spilled.likely_fits(Some(&few), 256 << 10));
}

#[test]
fn a_result_keeps_its_order_through_a_spill() {
    assert!(ids(&fill(150_000, 70_000, &Output::Result, 3 << 20), None).into_iter().eq(0..150_000));
}

#[test]
fn a_spilled_shuffle_is_read_back_about_once_even_a_partition_at_a_time() {
    check_read_back(2_400_000, 100_000);
}

/// Few texts are coded, so it takes more rows to fill the same budgets.
#[test]
fn so_is_one_of_few_texts() {
    check_read_back(12_000_000, 1000);
}

fn check_read_back(rows: i64, keys: i64) {
    let sender = fill(rows, keys, &Output::Hash { by: vec![0] }, 8 << 20);
    let storage = Storage {
        budget: Box::new(Bytes(16 << 20)),
        disk: berth_exchange::SpillDisk::new(std::env::temp_dir(), u64::MAX, || u64::MAX),
    };
    let (mut reader, part) =
        (Builder::new(Some(storage)), |range| Selection::new(&Assignment::of(range), &SplitBy::Repeat));
    let mut cursor = Some(0);
    while let Some(page) = cursor.map(|at| sender.page(Some(&part(0..600)), at, 64 << 10).unwrap()) {
        reader.push_page(page.rows.unwrap()).unwrap();
        cursor = page.next;
    }
    let reader = Arc::new(reader.finish().unwrap());
    let rows: usize =
        (0..600).map(|partition| ids(&reader, Some(part(partition..partition + 1))).len()).sum();
    assert_eq!(rows as u64, reader.rows());
    for buffer in [sender, reader] {
        let (spilled, read) = buffer.spilled_and_read_bytes();
        assert!(spilled > 0 && read < 2 * spilled, "{read} bytes were read of {spilled}");
    }
}

#[test]
fn the_cursors_are_those_that_paging_finds() {
    let buffer = fill(150_000, 70_000, &Output::Result, 3 << 20);
    let paged = std::iter::successors(Some(0), |cursor| buffer.page(None, *cursor, 500_000).unwrap().next);
    assert_eq!(buffer.cursors(500_000), paged.collect::<Vec<_>>());
}

#[test]
fn a_hot_key_is_reported() {
    let by_key = Output::Hash { by: vec![1] };
    assert_eq!(fill(20_000, 1, &by_key, usize::MAX).heavy()[0].1, 20_000);
    assert_eq!(fill(20_000, 20_000, &by_key, usize::MAX).heavy(), []);
}

#[test]
fn rows_without_columns_are_still_counted() {
    let options = RecordBatchOptions::new().with_row_count(Some(9000));
    let batch = RecordBatch::try_new_with_options(Arc::new(Schema::empty()), vec![], &options).unwrap();
    let mut builder = Builder::new(None);
    for _ in 0..2 {
        builder.push(route(&batch, &Output::Gather).unwrap()).unwrap();
    }
    let sent = Arc::new(builder.finish().unwrap())
        .read(None)
        .map(|batch| decode(encode_rows(&Rows::from(batch.unwrap())).unwrap()));
    assert_eq!(sent.map(|batch| batch.unwrap().num_rows()).sum::<usize>(), 18_000);
}

#[test]
fn a_reader_selects_again_from_the_pages_that_it_was_sent() {
    let (sender, mut reader) =
        (fill(150_000, 150_000, &Output::Hash { by: vec![0] }, usize::MAX), Builder::new(None));
    let mut cursor = Some(0);
    while let Some(page) = cursor.map(|cursor| sender.page(None, cursor, 1 << 20).unwrap()) {
        reader.push_page(page.rows.unwrap()).unwrap();
        cursor = page.next;
    }
    let reader = Arc::new(reader.finish().unwrap());
    for assignment in
        [Assignment::of(0..700), Assignment::of((0..2400).step_by(7)), Assignment::of(2399..2400)]
    {
        let selection = Selection::new(&assignment, &SplitBy::Repeat);
        let [mut sent, mut read] = [&sender, &reader].map(|buffer| ids(buffer, Some(selection.clone())));
        [&mut sent, &mut read].into_iter().for_each(|ids| ids.sort_unstable());
        let hashes = hash::rows(&[Arc::new(Int64Array::from_iter_values(0..150_000))], 150_000).unwrap();
        let wanted = (0..).zip(hashes).filter(|(_, hash)| assignment.whole.contains(&hash::partition(*hash)));
        assert!(wanted.map(|(id, _)| id).eq(sent.iter().copied()) && sent == read);
    }
}
