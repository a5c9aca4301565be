//! What each worker should hold, and where it can get it.

use std::net::SocketAddr;
use std::sync::Arc;

use berth_catalog::{Catalog, Group, Snapshot};
use berth_protocol::members::{DesiredReplica, DesiredState, DesiredTable, Fences};
use berth_types::{Bucket, GroupId, ReplicaKey, Result, Table, WorkerId};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

/// Caches each bucket map inverted, from worker to buckets, so that a desired state costs only as much as the worker
/// holds. Commits do not change a group, so they leave the cache valid.
#[derive(Default)]
pub(crate) struct DesiredStates {
    indexes: Mutex<FxHashMap<GroupId, Arc<Index>>>,
}

struct Index {
    group: Arc<Group>,
    buckets: FxHashMap<WorkerId, Vec<Bucket>>,
}

impl DesiredStates {
    pub fn of_worker(&self, snapshot: &Snapshot, worker: WorkerId) -> DesiredState {
        self.indexes.lock().retain(|group, _| snapshot.groups.contains_key(group));
        let tables = snapshot.retained_tables().map(|(state, watermark_heads)| {
            let index = self.index(snapshot, state.table.group);
            let replica = |&bucket: &Bucket| DesiredReplica {
                bucket,
                head: state.buckets[bucket as usize].head,
                watermark: watermark_heads[bucket as usize],
                seals: snapshot.seal_state(state.table.id, bucket).seals(),
            };
            let replicas = index.buckets.get(&worker).into_iter().flatten().map(replica).collect();
            DesiredTable {
                table: Table::clone(&state.table),
                purges: snapshot.purges(state.table.id),
                replicas,
            }
        });
        let open = snapshot.writers.iter().map(|(&writer, it)| (writer, it.lowest_open)).collect();
        DesiredState {
            version: snapshot.version,
            // Every commit moves a fence, so nearly every version asks something new of every worker.
            stamp: snapshot.version.0,
            watermark: snapshot.watermark,
            tables: tables.collect(),
            next_table: snapshot.next_table,
            fences: Fences { next_writer: snapshot.next_writer, open },
        }
    }

    fn index(&self, snapshot: &Snapshot, id: GroupId) -> Arc<Index> {
        let group = &snapshot.groups[&id];
        let mut indexes = self.indexes.lock();
        if let Some(index) = indexes.get(&id).filter(|index| Arc::ptr_eq(&index.group, group)) {
            return index.clone();
        }
        let mut buckets: FxHashMap<WorkerId, Vec<Bucket>> = FxHashMap::default();
        for (bucket, worker) in group.copies() {
            buckets.entry(worker).or_default().push(bucket);
        }
        for buckets in buckets.values_mut() {
            buckets.sort_unstable();
            buckets.dedup();
        }
        let index = Arc::new(Index { group: group.clone(), buckets });
        indexes.insert(id, index.clone());
        index
    }
}

/// Voters first, then those that held the bucket lately. None for a table that is gone.
pub(crate) async fn locate(catalog: &Catalog, keys: &[ReplicaKey]) -> Result<Vec<Vec<SocketAddr>>> {
    let mut snapshot = catalog.cached();
    if keys.iter().any(|key| key.table >= snapshot.next_table) {
        snapshot = catalog.latest().await?;
    }
    let addresses = |key: &ReplicaKey| {
        let state = snapshot.retained_table(key.table).filter(|state| key.bucket < state.table.buckets())?;
        let group = &snapshot.groups[&state.table.group];
        let former =
            group.former.iter().filter(|(_, bucket, _)| *bucket == key.bucket).map(|(.., worker)| worker);
        let workers = group.map.voters(key.bucket).iter().chain(former);
        Some(workers.map(|worker| snapshot.workers[worker.index()].address).collect())
    };
    Ok(keys.iter().map(|key| addresses(key).unwrap_or_default()).collect())
}

#[cfg(test)]
mod tests {
    use berth_catalog::{Change, PendingMove, WaiterId};
    use berth_types::{Head, TableId};

    use super::*;
    use crate::fixture::{GROUP, cluster, join};

    #[test]
    fn a_bucket_is_kept_from_the_plan_of_a_move_until_the_watermark_has_passed_it() {
        let desired_states = DesiredStates::default();
        let mut snapshot = join(&cluster(3), 4);
        let mut counts_after = |change: &dyn Fn(&Snapshot) -> Change| {
            snapshot = snapshot.then(&change(&snapshot)).unwrap();
            [0, 3]
                .map(|worker| desired_states.of_worker(&snapshot, WorkerId(worker)).tables[0].replicas.len())
        };
        let planned = |at: &Snapshot| PendingMove {
            bucket: 7,
            from: Some(WorkerId(0)),
            to: WorkerId(3),
            since: at.version,
        };
        assert_eq!(
            counts_after(&|at| Change::PlanMoves { group: GROUP, incoming: vec![planned(at)] }),
            [60, 1]
        );
        assert_eq!(
            counts_after(&|_| Change::FinishMoves { group: GROUP, buckets: vec![7], waiter_id: WaiterId(0) }),
            [60, 1]
        );
        assert_eq!(counts_after(&|at| Change::Watermark(at.version)), [59, 1]);
    }

    #[test]
    fn a_dropped_table_stays_assigned_above_the_watermark() {
        let dropped = cluster(3).then(&Change::DropTable(TableId(0))).unwrap();
        let replica = DesiredStates::default().of_worker(&dropped, WorkerId(0)).tables[0].replicas[0];
        assert!(replica.watermark == Head::EMPTY && replica.head != Head::EMPTY);
        let passed = dropped.then(&Change::Watermark(dropped.version)).unwrap();
        assert!(DesiredStates::default().of_worker(&passed, WorkerId(0)).tables.is_empty());
    }
}
