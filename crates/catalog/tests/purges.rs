//! The ranges that a purge leaves in the catalog hold every live row, since expiry goes by them.

#[allow(dead_code)]
mod support;

use std::sync::Arc;

use berth_catalog::*;
use berth_types::*;

const TABLE: TableId = TableId(0);
const PURGE: Change = Change::BeginPurge(TABLE);

fn commit(sequence: u64, range: (f64, f64)) -> Change {
    let Change::Commit(mut commit) = support::commit(sequence, 2) else { unreachable!() };
    Arc::make_mut(&mut commit).tables[0].columns.push_mut(ColumnSummary::default()).range = Some(range);
    Change::Commit(commit)
}

fn begin() -> Change {
    Change::BeginSeals { table: TABLE, buckets: vec![0, 1] }
}

fn publish(bucket: Bucket, generation: u32, value: Option<f64>) -> Change {
    let mut ranges = Ranges::default();
    ranges.add(0, value.zip(value));
    let sealed = vec![(bucket, Sealed { generation, manifest: ManifestId(1), rows: 1, bytes: 1 })];
    Change::PublishSeals { table: TABLE, sealed, ranges: value.map(|_| Measures::Ranges(ranges)) }
}

/// Of a table that had the values from 0 to 100 when its purge's seals began.
fn range_after(changes: &[Change]) -> Option<(f64, f64)> {
    let begun = [Change::RaiseFeatureVersion(FEATURE_VERSION), commit(0, (0.0, 100.0)), PURGE, begin()];
    let all = [&support::set_up(2), &begun[..], changes].concat();
    let last = all.iter().fold(Snapshot::default(), |snapshot, change| snapshot.then(change).unwrap());
    last.table(TABLE).unwrap().columns[0].range
}

#[test]
fn they_are_those_of_all_seals_and_of_the_commits_meanwhile() {
    let changes = [publish(0, 1, Some(40.0)), commit(1, (70.0, 70.0)), publish(1, 1, Some(50.0))];
    assert_eq!(range_after(&changes[..2]), Some((0.0, 100.0)));
    assert_eq!(range_after(&changes), Some((40.0, 70.0)));
}

#[test]
fn they_stay_if_a_seal_was_not_measured() {
    assert_eq!(range_after(&[publish(0, 1, None), publish(1, 1, Some(50.0))]), Some((0.0, 100.0)));
}

/// Of a table whose sample had the value 1 alone. One bucket's seal has 2, a commit meanwhile 3, and the other seal 4.
fn common_values_after(feature_version: u32, is_last_sampled: bool) -> Vec<u16> {
    let commit = |sequence, value: u64| {
        let Change::Commit(mut commit) = commit(sequence, (0.0, 0.0)) else { unreachable!() };
        let delta = &mut Arc::make_mut(&mut commit).tables[0];
        (0..1000).for_each(|other| delta.columns[0].add_hash(hash::mix(other)));
        delta.columns[0].draw(16_000, |_| Some((value, Some(0.0))));
        delta.buckets[0].rows = 16_000;
        Change::Commit(commit)
    };
    let sampled = |bucket, value| {
        let (mut change, mut sample, mut samples) =
            (publish(bucket, 1, Some(0.0)), Sample::default(), Samples::default());
        (0..20).for_each(|_| sample.add(0.0, value, Some(0.0), Some((0.0, 0.0))));
        let mut sketch = Sketch::default();
        (0..1000).for_each(|other| sketch.add_hash(hash::mix(other)));
        samples.add(0, Some((0.0, 0.0)), &sample, &sketch);
        if let Change::PublishSeals { ranges: Some(measures), .. } = &mut change
            && let Measures::Ranges(ranges) = measures.clone()
        {
            *measures = Measures::Sampled { ranges, samples };
        }
        change
    };
    let last = if is_last_sampled { sampled(1, 4) } else { publish(1, 1, Some(0.0)) };
    let changes = [
        Change::RaiseFeatureVersion(feature_version),
        commit(0, 1),
        PURGE,
        begin(),
        sampled(0, 2),
        commit(1, 3),
        last,
    ];
    let all = [&support::set_up(2), &changes[..]].concat();
    let last = all.iter().fold(Snapshot::default(), |snapshot, change| snapshot.then(change).unwrap());
    let mut common =
        Vec::from_iter(last.table(TABLE).unwrap().columns[0].spread.common.iter().map(|it| it.0));
    common.sort_unstable();
    common
}

#[test]
fn the_sample_is_that_of_all_seals_and_of_the_commits_meanwhile_or_else_the_old_one() {
    assert_eq!(common_values_after(8, true), [2, 3, 4]);
    assert_eq!(common_values_after(8, false), [1, 3]);
    assert_eq!(common_values_after(7, true), [1, 3]);
}

#[test]
fn a_second_purge_takes_nothing_from_the_first() {
    let first = [publish(0, 1, Some(1.0)), PURGE, publish(1, 1, Some(99.0))];
    let second = [begin(), publish(0, 2, Some(40.0)), publish(1, 2, Some(50.0))];
    assert_eq!(range_after(&[first, second].concat()), Some((40.0, 50.0)));
}
