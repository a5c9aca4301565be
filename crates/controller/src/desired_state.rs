//! What each worker should hold, and where it can get it.

use std::net::SocketAddr;
use std::sync::Arc;

use berth_catalog::{Catalog, Group, Snapshot};
use berth_protocol::members::{Definitions, DesiredReplica, DesiredState, DesiredTable, Fences, Losses};
use berth_types::{Bucket, GroupId, Incarnation, ReplicaKey, Result, Table, TableId, WorkerId};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

/// Caches each bucket map inverted, from worker to buckets, so that a desired state costs only as much as the worker
/// holds. Commits do not change a group, so they leave the cache valid.
#[derive(Default)]
pub(crate) struct DesiredStates {
    indexes: Mutex<FxHashMap<GroupId, Arc<Index>>>,
    sent: Mutex<Sent>,
}

/// Definitions may be large and seldom change, so each is sent to a worker once.
///
/// Invariant: it has the tables of the last desired state, and any that differs from those gets a higher number.
struct Sent {
    all: Definitions,
    numbers: FxHashMap<TableId, (Arc<Table>, u64)>,
}

impl Default for Sent {
    fn default() -> Sent {
        Sent {
            all: Definitions { coordinator: Incarnation(rand::random()), up_to: 0 },
            numbers: FxHashMap::default(),
        }
    }
}

impl Sent {
    fn number(&mut self, table: &Arc<Table>) -> u64 {
        match self.numbers.get(&table.id) {
            Some((sent, number)) if Arc::ptr_eq(sent, table) => *number,
            _ => {
                self.all.up_to += 1;
                self.numbers.insert(table.id, (table.clone(), self.all.up_to));
                self.all.up_to
            }
        }
    }
}

struct Index {
    group: Arc<Group>,
    buckets: FxHashMap<WorkerId, Vec<Bucket>>,
}

impl DesiredStates {
    /// `held` are the definitions of the worker's last one.
    pub fn of_worker(
        &self,
        snapshot: &Snapshot,
        worker: WorkerId,
        held: Option<Definitions>,
    ) -> DesiredState {
        let mut sent = self.sent.lock();
        sent.numbers.retain(|id, _| snapshot.retained_table(*id).is_some());
        let held_up_to =
            held.filter(|held| held.coordinator == sent.all.coordinator).map_or(0, |held| held.up_to);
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
            let is_left_out = sent.number(&state.table) <= held_up_to;
            // Workers sweep the last of a dropped table's rows only if it has had a purge.
            let owed_purges = snapshot.is_truncated_unpurged(state.table.id).into();
            DesiredTable {
                table: if is_left_out {
                    Table { id: state.table.id, ..Table::default() }
                } else {
                    Table::clone(&state.table)
                },
                is_left_out,
                purges: snapshot.purges(state.table.id).max(owed_purges),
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
            definitions: Some(sent.all),
            next_table: snapshot.next_table,
            losses: Losses {
                table_ids: snapshot.losses.iter().map(|loss| loss.table_ids.clone()).collect(),
                found: snapshot.losses.iter().flat_map(|loss| loss.found.keys().copied()).collect(),
                unsettled: snapshot.losses.iter().flat_map(|loss| loss.unsettled.iter().copied()).collect(),
            },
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
    use berth_types::Head;

    use super::*;
    use crate::fixture::{GROUP, cluster, join};

    #[test]
    fn a_bucket_is_kept_from_the_plan_of_a_move_until_the_watermark_has_passed_it() {
        let desired_states = DesiredStates::default();
        let mut snapshot = join(&cluster(3), 4);
        let mut counts_after = |change: &dyn Fn(&Snapshot) -> Change| {
            snapshot = snapshot.then(&change(&snapshot)).unwrap();
            [0, 3].map(|worker| {
                desired_states.of_worker(&snapshot, WorkerId(worker), None).tables[0].replicas.len()
            })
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
    fn a_definition_is_left_out_only_for_a_worker_that_has_it() {
        let (desired_states, first) = (DesiredStates::default(), cluster(3));
        let ask = |snapshot, held| {
            let state = desired_states.of_worker(snapshot, WorkerId(0), held);
            (state.tables[0].is_left_out, state.definitions)
        };
        let mut second = first.clone();
        let state = Arc::make_mut(second.tables.values_mut().next().unwrap());
        Arc::make_mut(&mut state.table).comment = Some("new".into());

        let (_, of_first) = ask(&first, None);
        assert!(ask(&first, of_first).0 && !ask(&first, None).0);
        assert!(!DesiredStates::default().of_worker(&first, WorkerId(0), of_first).tables[0].is_left_out);
        let (is_left_out, of_second) = ask(&second, of_first);
        assert!(!is_left_out && ask(&second, of_second).0 && !ask(&first, of_second).0);
    }

    #[test]
    fn a_dropped_table_stays_assigned_above_the_watermark() {
        let dropped = cluster(3).then(&Change::DropTable(TableId(0))).unwrap();
        let replica = DesiredStates::default().of_worker(&dropped, WorkerId(0), None).tables[0].replicas[0];
        assert!(replica.watermark == Head::EMPTY && replica.head != Head::EMPTY);
        let passed = dropped.then(&Change::Watermark(dropped.version)).unwrap();
        assert!(DesiredStates::default().of_worker(&passed, WorkerId(0), None).tables.is_empty());
    }
}
