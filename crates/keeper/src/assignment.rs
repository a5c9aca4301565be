//! What each worker should hold, and where it can get it.

use std::net::SocketAddr;
use std::sync::Arc;

use berth_catalog::{Catalog, Group, Snapshot};
use berth_plan::{Bucket, GroupId, ReplicaKey, Result, Table, WorkerId};
use berth_protocol::members::{AssignedReplica, AssignedTable, Assignment, Fences};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

/// Keeps each bucket map turned round, so that an assignment costs only as much as the worker holds.
/// Commits leave a group as it is, and so do not undo that.
#[derive(Default)]
pub(crate) struct Assigner {
    indexes: Mutex<FxHashMap<GroupId, Arc<Index>>>,
}

struct Index {
    group: Arc<Group>,
    buckets: FxHashMap<WorkerId, Vec<Bucket>>,
}

impl Assigner {
    pub fn assign(&self, snapshot: &Snapshot, worker: WorkerId) -> Assignment {
        self.indexes.lock().retain(|group, _| snapshot.groups.contains_key(group));
        let tables = snapshot.retained_tables().map(|(state, floor_heads)| {
            let index = self.index(snapshot, state.table.group);
            let replica = |&bucket: &Bucket| AssignedReplica {
                bucket,
                head: state.buckets[bucket as usize].head,
                floor: floor_heads[bucket as usize],
            };
            let replicas = index.buckets.get(&worker).into_iter().flatten().map(replica).collect();
            AssignedTable { table: Table::clone(&state.table), replicas }
        });
        let open = snapshot.writers.iter().map(|(&writer, it)| (writer, it.lowest_open)).collect();
        Assignment {
            version: snapshot.version,
            // Every commit moves a fence, so nearly every version asks something new of every worker.
            stamp: snapshot.version.0,
            floor: snapshot.floor,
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

/// Holders first, then those that held the bucket lately. None for a table that is gone.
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
        let workers = group.map.holders(key.bucket).iter().chain(former);
        Some(workers.map(|worker| snapshot.workers[worker.index()].address).collect())
    };
    Ok(keys.iter().map(|key| addresses(key).unwrap_or_default()).collect())
}
