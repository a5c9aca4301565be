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
    Change::PublishSeals { table: TABLE, sealed, ranges: value.map(|_| ranges) }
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

#[test]
fn a_second_purge_takes_nothing_from_the_first() {
    let first = [publish(0, 1, Some(1.0)), PURGE, publish(1, 1, Some(99.0))];
    let second = [begin(), publish(0, 2, Some(40.0)), publish(1, 2, Some(50.0))];
    assert_eq!(range_after(&[first, second].concat()), Some((40.0, 50.0)));
}
