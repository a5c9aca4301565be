//! Changes for tests to append.

use std::sync::Arc;

use berth_catalog::*;
use berth_types::*;

pub fn joiner(index: u16) -> Joiner {
    let address = ([127, 0, 0, 1], index).into();
    Joiner {
        name: format!("w{index}"),
        zone: format!("z{}", index % 3),
        address,
        cores: 1,
        is_new: false,
        build: "b".into(),
        feature_version: berth_types::FEATURE_VERSION,
        incarnation: None,
    }
}

/// Four workers, a writer, and table 0 with every bucket on the first three.
pub fn set_up(buckets: u32) -> [Change; 3] {
    let table = Table {
        id: TableId(0),
        name: "notes".into(),
        columns: vec![Column::new("id", ColumnType::BigInt)],
        group: GroupId(0),
        layout: Layout::Bucketed { key: vec![0], buckets },
        sort_by: Vec::new(),
        ..Table::default()
    };
    let map = BucketMap::new(3, (0..buckets * 3).map(|index| WorkerId(index % 3)).collect());
    let group = Some(NewGroup { name: Some("all".into()), replicas_wanted: 3, map });
    [
        Change::Join((0..4).map(joiner).collect()),
        Change::RegisterWriter(SessionId(0)),
        Change::CreateTable { table, group },
    ]
}

pub fn commit_id(sequence: u64) -> CommitId {
    CommitId { writer: WriterId(0), sequence }
}

/// Of the first table's shape, in a group of its own.
pub fn draft(snapshot: &Snapshot, name: &str, owner: u64) -> Change {
    let [.., Change::CreateTable { table, group }] = set_up(2) else { unreachable!() };
    let table = Table { id: snapshot.next_table, name: name.into(), group: snapshot.next_group, ..table };
    Change::Draft {
        creator: None,
        table,
        group: group.map(|group| NewGroup { name: None, ..group }),
        owner: commit_id(owner),
    }
}

pub fn edit(sequence: u64, edits: Vec<Edit>) -> Change {
    Change::Commit(Arc::new(Commit {
        id: commit_id(sequence),
        lowest_open: 0,
        tables: Vec::new(),
        edits,
        label: None,
    }))
}

/// One row for each of the first `buckets`.
pub fn commit(sequence: u64, buckets: u32) -> Change {
    let buckets = (0..buckets).map(|bucket| BucketDelta { bucket, rows: 1, bytes: 1 << 40 }).collect();
    let tables = vec![TableDelta { table: TableId(0), buckets, columns: Vec::new(), deletes_at_s: None }];
    Change::Commit(Arc::new(Commit {
        id: commit_id(sequence),
        lowest_open: 0,
        tables,
        edits: Vec::new(),
        label: None,
    }))
}
