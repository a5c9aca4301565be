//! Slows the loads that outrun sealing, whose tails would otherwise grow until the disks are full.
//!
//! A load's commit waits while the seals of its buckets are *behind*, but for no longer than sealing its own rows might
//! take. So a small transaction hardly waits, and one whose seals are stuck still ends.

use std::time::Duration;

use berth_catalog::{Catalog, Snapshot, TableDelta};
use berth_types::Bucket;
use tokio::time::{Instant, sleep};

/// Seals that are under way are behind with this much of tail in one bucket, or for each worker. As Arrow.
const BEHIND_BYTES: u64 = 1 << 30;
/// A fifth of what one thread seals.
const BYTES_PER_SECOND: f64 = 8e6;
/// Well within the default timeout of a statement.
const WAIT_MAX: Duration = Duration::from_secs(60);
const LOOK_EVERY: Duration = Duration::from_millis(250);

pub(crate) async fn await_seals(catalog: &Catalog, load: &[TableDelta]) {
    let began = Instant::now();
    let wait = || load.iter().filter_map(|table| wait_for(&catalog.cached(), table)).max();
    while let Some(left) =
        wait().and_then(|wait| wait.checked_sub(began.elapsed())).filter(|it| !it.is_zero())
    {
        sleep(left.min(LOOK_EVERY)).await;
    }
}

/// In all, if the seals come no further.
fn wait_for(snapshot: &Snapshot, load: &TableDelta) -> Option<Duration> {
    let state = snapshot.table(load.table).filter(|state| state.bytes >= BEHIND_BYTES)?;
    let tail_bytes = |bucket: Bucket| {
        let seal = snapshot.seal_state(load.table, bucket);
        seal.seals().next_base.map_or(0, |_| state.buckets[bucket as usize].bytes.saturating_sub(seal.bytes))
    };
    let behind = load.buckets.iter().filter(|added| tail_bytes(added.bucket) >= BEHIND_BYTES);
    let of_one_bucket = behind.map(|added| added.bytes).max();

    let workers = snapshot.active_members().count().max(1) as u64;
    let are_all_behind =
        (0..state.buckets.len() as Bucket).map(tail_bytes).sum::<u64>() >= workers * BEHIND_BYTES;
    let of_each_worker =
        are_all_behind.then(|| load.buckets.iter().map(|it| it.bytes).sum::<u64>() / workers);
    let bytes = of_one_bucket.max(of_each_worker)?;
    Some(Duration::from_secs_f64(bytes as f64 / BYTES_PER_SECOND).min(WAIT_MAX))
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use berth_catalog::{BucketDelta, Change, Commit, Joiner, NewGroup, SessionId};
    use berth_types::*;

    use super::*;

    const TABLE: TableId = TableId(0);

    fn load(bytes: [u64; 3]) -> TableDelta {
        let buckets = (0..).zip(bytes).map(|(bucket, bytes)| BucketDelta { bucket, rows: 1, bytes });
        let buckets = buckets.filter(|added| added.bytes > 0).collect();
        TableDelta { table: TABLE, buckets, columns: Vec::new(), deletes_at_s: None }
    }

    /// On two workers.
    fn with_tails(bytes: [u64; 3]) -> Snapshot {
        let joiner = |port: u16| Joiner {
            name: port.to_string(),
            zone: "z".into(),
            address: ([127, 0, 0, 1], port).into(),
            cores: 1,
            is_new: true,
            build: "b".into(),
            feature_version: FEATURE_VERSION,
            incarnation: Some(Incarnation(0)),
        };
        let (columns, layout) =
            (vec![Column::new("id", ColumnType::BigInt)], Layout::Bucketed { key: vec![0], buckets: 3 });
        let table = Table { id: TABLE, name: "t".into(), columns, layout, ..Table::default() };
        let group =
            Some(NewGroup { name: None, replicas_wanted: 1, map: BucketMap::new(1, vec![WorkerId(0); 3]) });
        let id = CommitId { writer: WriterId(0), sequence: 0 };
        let commit = Commit { id, lowest_open: 1, tables: vec![load(bytes)], edits: Vec::new(), label: None };
        let changes = [
            Change::Join(vec![joiner(1), joiner(2)]),
            Change::CreateTable { table, group },
            Change::RegisterWriter(SessionId(0)),
            Change::Commit(Arc::new(commit)),
        ];
        changes.iter().fold(Snapshot::empty(ClusterId(1)), |snapshot, change| snapshot.then(change).unwrap())
    }

    #[test]
    fn a_load_waits_by_its_size_and_only_for_seals_that_are_behind() {
        let sealing = |bytes| {
            with_tails(bytes).then(&Change::BeginSeals { table: TABLE, buckets: vec![0, 1, 2] }).unwrap()
        };
        let wait_s = |snapshot: &Snapshot, bytes| wait_for(snapshot, &load(bytes)).map(|wait| wait.as_secs());
        assert_eq!(wait_s(&with_tails([5 << 30; 3]), [80_000_000; 3]), None);

        let one_behind = sealing([1 << 30, 1, 1]);
        assert_eq!(wait_s(&one_behind, [80_000_000, 1 << 40, 0]), Some(10));
        assert_eq!(wait_s(&one_behind, [1000, 0, 0]), Some(0));
        assert_eq!(wait_s(&one_behind, [1 << 40, 0, 0]), Some(WAIT_MAX.as_secs()));
        assert_eq!(wait_s(&one_behind, [0, 1 << 40, 0]), None);

        assert_eq!(wait_s(&sealing([900 << 20; 3]), [80_000_000; 3]), Some(15));
    }
}
