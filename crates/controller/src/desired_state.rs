//! What each worker should hold, and where it can get it.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;

use berth_catalog::{Catalog, Image, Snapshot};
use berth_protocol::members::{
    Definitions, DesiredReplica, DesiredState, DesiredTable, Fences, Losses, Rest,
};
use berth_protocol::snapshots::DesiredImage;
use berth_types::{Bucket, Code, Head, Incarnation, Layout, ReplicaKey, Result, Table, TableId, WorkerId};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

/// A worker that has missed the going of more tables is sent all that remain.
const GONE_MAX: usize = 4096;
/// Replicas, columns and tables in one message, which is about a megabyte.
const PAGE_ITEMS: usize = 1 << 14;

/// A worker is sent only the tables that have changed since its last desired state, if that came from this coordinator.
pub(crate) struct DesiredStates {
    coordinator: Incarnation,
    changes: Mutex<Changes>,
}

/// Numbers the changes to tables between the snapshots that desired states are made of, and keeps each table's last.
#[derive(Default)]
struct Changes {
    snapshot: Arc<Snapshot>,
    number: u64,
    /// Tables that had gone by this number are forgotten.
    known_after: u64,
    tables: FxHashMap<TableId, ChangedAt>,
    in_order: BTreeMap<u64, TableId>,
}

#[derive(Default)]
struct ChangedAt {
    anything: u64,
    definition: u64,
}

impl Default for DesiredStates {
    fn default() -> DesiredStates {
        DesiredStates { coordinator: Incarnation(rand::random()), changes: Mutex::default() }
    }
}

impl Changes {
    fn follow(&mut self, snapshot: Arc<Snapshot>) {
        for id in snapshot.tables_changed_since(&self.snapshot) {
            self.number += 1;
            let definition = |at: &Snapshot| {
                let (table, images) = (&at.retained_table(id)?.table, at.images_of(id));
                // A worker is sent the heads of its own buckets alone.
                let images = images.first().map(|_| (images.as_ptr(), Arc::as_ptr(&at.groups[&table.group])));
                Some((Arc::as_ptr(table), images))
            };
            let changed = self.tables.entry(id).or_default();
            if definition(&snapshot) != definition(&self.snapshot) {
                changed.definition = self.number;
            }
            self.in_order.remove(&std::mem::replace(&mut changed.anything, self.number));
            self.in_order.insert(self.number, id);
        }
        if self.tables.len() > snapshot.retained_tables().len() + 2 * GONE_MAX {
            let is_gone = |_: &u64, id: &mut TableId| snapshot.retained_table(*id).is_none();
            for (number, id) in self.in_order.extract_if(.., is_gone).take(GONE_MAX) {
                self.tables.remove(&id);
                self.known_after = number;
            }
        }
        self.snapshot = snapshot;
    }
}

/// None for a table that is gone.
fn desired_table(
    snapshot: &Snapshot,
    id: TableId,
    worker: WorkerId,
    is_left_out: bool,
) -> Option<DesiredTable> {
    let (state, watermark_heads) = (snapshot.retained_table(id)?, snapshot.watermark_heads(id));
    let replica = |bucket: Bucket| DesiredReplica {
        bucket,
        head: state.buckets[bucket as usize].head,
        watermark: watermark_heads[bucket as usize],
        seals: snapshot.seal_state(id, bucket).seals(),
    };
    let buckets = Vec::from_iter(snapshot.groups[&state.table.group].buckets_of(worker));
    let image = |image: &Image| {
        let head = |&bucket: &Bucket| {
            let generation = image.generations.get(bucket as usize).copied().unwrap_or(0);
            (bucket, image.state.buckets[bucket as usize].head, generation)
        };
        let read = if state.table.layout == Layout::Replicated { &[0][..] } else { &buckets };
        let heads = read.iter().map(head).filter(|(_, head, _)| *head != Head::EMPTY).collect();
        DesiredImage { numbers: image.numbers.clone(), heads }
    };
    let is_only_saved = snapshot.is_only_saved(id);
    // Workers sweep the last of a dropped table's rows only if it has had a purge.
    let owed_purges = snapshot.is_truncated_unpurged(id).into();
    Some(DesiredTable {
        table: if is_left_out { Table { id, ..Table::default() } } else { Table::clone(&state.table) },
        images: snapshot.images_of(id).iter().filter(|it| it.has_rows() && !is_left_out).map(image).collect(),
        is_only_saved,
        late_purges: snapshot.late_purges(id),
        is_left_out,
        // All that was made from a table goes when only snapshots are left with it, and the rest when they let go.
        purges: (snapshot.purges(id) + u32::from(is_only_saved)).max(owed_purges),
        replicas: buckets.iter().copied().map(replica).collect(),
    })
}

impl DesiredStates {
    /// `held` stands for the worker's last one. `newest` is called under a lock, so that no heartbeat undoes another's.
    pub fn of_worker(
        &self,
        newest: impl FnOnce() -> Arc<Snapshot>,
        worker: WorkerId,
        (held, rest): (Option<Definitions>, Option<Rest>),
    ) -> Result<DesiredState> {
        let mut changes = self.changes.lock();
        changes.follow(newest());
        let (all, known_after) =
            (Definitions { coordinator: self.coordinator, up_to: changes.number }, changes.known_after);
        if rest.is_some_and(|it| (it.began_at.coordinator, it.known_after) != (self.coordinator, known_after))
        {
            return Err(Code::Unavailable.error("the rest of the desired state is no longer known"));
        }
        let held = held.filter(|held| held.coordinator == self.coordinator).map_or(0, |held| held.up_to);
        let from = rest.map(|rest| rest.from).or((held > known_after).then_some(held + 1));
        let listed = changes.in_order.range(from.unwrap_or(0)..);
        let listed =
            Vec::from_iter(listed.map(|(&number, &id)| (number, id, changes.tables[&id].definition <= held)));
        let snapshot = changes.snapshot.clone();
        drop(changes);

        let began_at = rest.map_or(all, |rest| rest.began_at);
        let (mut tables, mut gone, mut rest, mut items) = (Vec::new(), Vec::new(), None, 0);
        for (number, id, is_left_out) in listed {
            // What has changed since the first page goes in the last, or that might never come.
            if items >= PAGE_ITEMS && number <= began_at.up_to {
                rest = Some(Rest { from: number, began_at, known_after });
                break;
            }
            match desired_table(&snapshot, id, worker, is_left_out) {
                Some(desired) => {
                    items += 1 + desired.replicas.len() + desired.table.columns.len();
                    tables.push(Arc::new(desired));
                }
                None => gone.push(id),
            }
        }
        let open = snapshot.writers.iter().map(|(&writer, it)| (writer, it.lowest_open)).collect();
        Ok(DesiredState {
            version: snapshot.version,
            // Every commit moves a fence, so nearly every version asks something new of every worker.
            stamp: snapshot.version.0,
            watermark: snapshot.watermark,
            tables,
            gone: from.map(|_| gone),
            rest,
            definitions: Some(all),
            next_table: snapshot.next_table,
            losses: Losses {
                table_ids: snapshot.losses.iter().map(|loss| loss.table_ids.clone()).collect(),
                found: snapshot.losses.iter().flat_map(|loss| loss.found.keys().copied()).collect(),
                unsettled: snapshot.losses.iter().flat_map(|loss| loss.unsettled.iter().copied()).collect(),
            },
            fences: Fences { next_writer: snapshot.next_writer, open },
        })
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
    use berth_catalog::{Change, Commit, Edit, PendingMove, SessionId, WaiterId};
    use berth_types::CommitId;

    use super::*;
    use crate::fixture::{GROUP, cluster, create_table, join};

    impl DesiredStates {
        fn all_pages(&self, at: &Snapshot, worker: WorkerId, held: Option<Definitions>) -> DesiredState {
            let page = |rest| self.of_worker(|| Arc::new(at.clone()), worker, (held, rest)).unwrap();
            let mut state = page(None);
            while let rest @ Some(_) = state.rest {
                state = state.followed_by(page(rest));
            }
            state
        }
    }

    fn another_table(at: &Snapshot) -> Change {
        let Change::CreateTable { table, group } = create_table(at) else { unreachable!() };
        let table =
            Table { id: at.next_table, group: at.next_group, name: at.next_table.to_string(), ..table };
        Change::CreateTable { table, group }
    }

    #[test]
    fn pages_add_up_to_the_last_version_though_tables_change_between_them() {
        let (desired_states, mut snapshot) = (DesiredStates::default(), cluster(3));
        let ask = |at: &Snapshot, rest| {
            desired_states.of_worker(|| Arc::new(at.clone()), WorkerId(0), (None, rest)).unwrap()
        };
        (0..1000).for_each(|_| snapshot = snapshot.then(&another_table(&snapshot)).unwrap());
        let (mut state, mut pages) = (ask(&snapshot, None), 1);
        while let rest @ Some(_) = state.rest {
            let [sent, unsent] = [pages, 1000 - pages].map(|id| Change::DropTable(TableId(id)));
            let changes = vec![sent, unsent, another_table(&snapshot), Change::Watermark(snapshot.version)];
            snapshot = snapshot.then(&Change::Batch(changes)).unwrap();
            (state, pages) = (state.followed_by(ask(&snapshot, rest)), pages + 1);
        }
        let by_id = |state: DesiredState| {
            BTreeMap::from_iter(state.tables.iter().map(|it| (it.table.id, format!("{it:?}"))))
        };
        assert!(pages > 3 && state.gone.is_none() && state.version == snapshot.version);
        assert!(by_id(state) == by_id(DesiredStates::default().all_pages(&snapshot, WorkerId(0), None)));
    }

    #[test]
    fn a_worker_is_sent_the_tables_that_have_changed_or_all_if_it_has_missed_too_many() {
        let (desired_states, mut snapshot) = (DesiredStates::default(), cluster(3));
        let ask = |at: &Snapshot, held| {
            let state = desired_states.of_worker(|| Arc::new(at.clone()), WorkerId(0), (held, None)).unwrap();
            ((Vec::from_iter(state.tables.iter().map(|it| it.table.id.0)), state.gone), state.definitions)
        };
        let (listed, first) = ask(&snapshot, None);
        assert_eq!((listed, ask(&snapshot, first).0), ((vec![0], None), (vec![], Some(vec![]))));
        let mut held = first;
        for id in (1..=3 * GONE_MAX as u32).map(TableId) {
            let create = another_table(&snapshot);
            let forget = Change::Batch(vec![Change::DropTable(id), Change::Forget(vec![id])]);
            for (change, expected) in
                [(create, (vec![id.0], Some(vec![]))), (forget, (vec![], Some(vec![id])))]
            {
                snapshot = snapshot.then(&change).unwrap();
                let listed;
                (listed, held) = ask(&snapshot, held);
                assert_eq!(listed, expected);
            }
        }
        assert_eq!(ask(&snapshot, first).0, (vec![0], None));
        assert_eq!(ask(&snapshot.then(&Change::Watermark(snapshot.version)).unwrap(), held).0.0, [0]);
    }

    #[test]
    fn a_bucket_is_kept_from_the_plan_of_a_move_until_the_watermark_has_passed_it() {
        let desired_states = DesiredStates::default();
        let mut snapshot = join(&cluster(3), 4);
        let mut counts_after = |change: &dyn Fn(&Snapshot) -> Change| {
            snapshot = snapshot.then(&change(&snapshot)).unwrap();
            [0, 3].map(|worker| {
                desired_states.all_pages(&snapshot, WorkerId(worker), None).tables[0].replicas.len()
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
            let state = desired_states.all_pages(snapshot, WorkerId(0), held);
            (state.tables.iter().all(|it| it.is_left_out), state.definitions)
        };
        let before = first.table(TableId(0)).unwrap().table.clone();
        let after = Arc::new(Table { comment: Some("new".into()), ..Table::clone(&before) });
        let (id, edits) =
            (CommitId { writer: first.next_writer, sequence: 0 }, vec![Edit::Alter { before, after }]);
        let alter =
            Change::Commit(Commit { id, lowest_open: 0, tables: Vec::new(), edits, label: None }.into());
        let second = first.then(&Change::Batch(vec![Change::RegisterWriter(SessionId(1)), alter])).unwrap();

        let (_, of_first) = ask(&first, None);
        assert!(ask(&first, of_first).0 && !ask(&first, None).0);
        assert!(!DesiredStates::default().all_pages(&first, WorkerId(0), of_first).tables[0].is_left_out);
        let (is_left_out, of_second) = ask(&second, of_first);
        assert!(!is_left_out && ask(&second, of_second).0 && !ask(&first, of_second).0);

        let (joined, held) = (join(&first, 4), ask(&first, None).1);
        let incoming =
            vec![PendingMove { bucket: 7, from: Some(WorkerId(0)), to: WorkerId(3), since: joined.version }];
        let moving = joined.then(&Change::PlanMoves { group: GROUP, incoming }).unwrap();
        assert!(desired_states.all_pages(&moving, WorkerId(0), held).tables[0].is_left_out);
    }

    #[test]
    fn a_dropped_table_stays_assigned_above_the_watermark() {
        let dropped = cluster(3).then(&Change::DropTable(TableId(0))).unwrap();
        let replica = DesiredStates::default().all_pages(&dropped, WorkerId(0), None).tables[0].replicas[0];
        assert!(replica.watermark == Head::EMPTY && replica.head != Head::EMPTY);
        let passed = dropped.then(&Change::Watermark(dropped.version)).unwrap();
        assert!(DesiredStates::default().all_pages(&passed, WorkerId(0), None).tables.is_empty());
    }
}
