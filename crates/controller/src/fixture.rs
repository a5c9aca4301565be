//! Small clusters for tests.

use std::sync::Arc;

use berth_catalog::*;
use berth_scheduler::placement::layout;
use berth_types::*;

pub const GROUP: GroupId = GroupId(0);
const BUCKETS: u32 = 60;

pub fn joiner(index: u16) -> Joiner {
    let address = ([127, 0, 0, 1], index).into();
    Joiner {
        name: format!("w{index}"),
        zone: format!("z{}", index % 3),
        address,
        cores: 1,
        is_new: true,
        build: "b".into(),
        feature_version: berth_types::FEATURE_VERSION,
        incarnation: Some(Incarnation(0)),
    }
}

/// Brings the count of workers up to `workers`.
pub fn join(snapshot: &Snapshot, workers: u16) -> Snapshot {
    snapshot.then(&Change::Join((0..workers).map(joiner).collect())).unwrap()
}

pub fn restart(snapshot: &Snapshot, worker: WorkerId) -> Snapshot {
    let incarnation = Some(Incarnation(snapshot.version.0));
    snapshot.then(&Change::Join(vec![Joiner { incarnation, ..joiner(worker.0 as u16) }])).unwrap()
}

pub fn give_up(snapshot: &Snapshot, worker: u32) -> Snapshot {
    snapshot.then(&Change::Drain { workers: vec![WorkerId(worker)], dismissed: false }).unwrap()
}

/// The first table, which wants three replicas of its 60 buckets.
pub fn create_table(joined: &Snapshot) -> Change {
    let members: Vec<_> = joined.members().map(|(id, it)| layout::Member { id, zone: it.zone }).collect();
    let table = Table {
        id: TableId(0),
        name: "notes".into(),
        columns: vec![Column::new("id", ColumnType::BigInt)],
        group: GROUP,
        layout: Layout::Bucketed { key: vec![0], buckets: BUCKETS },
        sort_by: Vec::new(),
        ..Table::default()
    };
    let group = Some(NewGroup { name: None, replicas_wanted: 3, map: layout::deal(BUCKETS, 3, &members, 0) });
    Change::CreateTable { table, group }
}

/// With that table, and one commit of 1,000 bytes to each of its buckets.
pub fn cluster(workers: u16) -> Snapshot {
    let joined = join(&Snapshot::empty(ClusterId(1)), workers);
    let buckets = (0..BUCKETS).map(|bucket| BucketDelta { bucket, rows: 1, bytes: 1000 }).collect();
    let commit = Commit {
        id: CommitId { writer: WriterId(0), sequence: 0 },
        lowest_open: 1,
        tables: vec![TableDelta { table: TableId(0), buckets, columns: Vec::new(), deletes_at_s: None }],
        edits: Vec::new(),
        label: None,
    };
    [create_table(&joined), Change::RegisterWriter(SessionId(0)), Change::Commit(Arc::new(commit))]
        .iter()
        .fold(joined, |snapshot, change| snapshot.then(change).unwrap())
}
