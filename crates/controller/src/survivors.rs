//! After an accepted loss, makes the buckets readable again whose replicas have all merged the kept head away.
//!
//! Every coordinator does this, since each hears only from some workers which replicas lag.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use berth_catalog::{Change, MemberState, Snapshot};
use berth_protocol::data::Addressee;
use berth_protocol::survivors::ListRemains;
use berth_types::{
    Bucket, CommitId, Remains, ReplicaKey, Result, Survivor, Table, TableId, TableState, WorkerId,
};
use futures::future::join_all;
use tokio::time::{sleep, timeout};

use crate::Controller;

const EVERY: Duration = Duration::from_millis(500);
pub(crate) const SILENCE_MAX: Duration = Duration::from_secs(2);
pub(crate) const CALL_TIME_MAX: Duration = Duration::from_secs(600);
/// It rests this many times as long as it has worked, since a bucket may be lost for good.
pub(crate) const REST: u32 = 4;
pub(crate) const REST_MAX: Duration = Duration::from_secs(20);

/// Workers that have a bucket's head and are not its voters, as when the lost changes had moved it to them.
pub(crate) type Strays = BTreeMap<ReplicaKey, Vec<SocketAddr>>;

impl Controller {
    pub(crate) async fn adopt_survivors(&self) {
        let mut errors = BTreeMap::new();
        loop {
            sleep(EVERY).await;
            let (snapshot, began) = (self.catalog.cached(), Instant::now());
            if snapshot.losses.is_empty() || self.check().is_err() {
                continue;
            }
            let doubted = self.doubted_tables(&snapshot);
            self.strays.lock().retain(|key, _| doubted.contains(&key.table));
            for table in doubted {
                if let Err(error) = self.adopt_for(&snapshot, table).await
                    && errors.insert(table, error.clone()).as_ref() != Some(&error)
                {
                    let table = snapshot.table(table).map(|state| &*state.table.name);
                    tracing::warn!(table, %error, "cannot make a table readable again after a loss");
                }
            }
            sleep(REST_MAX.min(began.elapsed() * REST)).await;
        }
    }

    fn doubted_tables(&self, snapshot: &Snapshot) -> BTreeSet<TableId> {
        let mut keys = Vec::from_iter(self.lagging().into_iter().map(|(_, key)| key));
        // Voters that are away cannot say that they lag.
        let away = self.away.lock().clone();
        for TableState { table, buckets, .. } in
            snapshot.tables.values().map(|state| &**state).take_while(|_| !away.is_empty())
        {
            let Some(group) = snapshot.groups.get(&table.group) else { continue };
            let is_unheard =
                |bucket: &Bucket| group.map.voters(*bucket).iter().all(|voter| away.contains(voter));
            keys.extend(
                (0..buckets.len() as Bucket)
                    .filter(is_unheard)
                    .map(|bucket| ReplicaKey { table: table.id, bucket }),
            );
        }
        keys.retain(|key| snapshot.is_unwritten_since_a_loss(key.table, key.bucket));
        keys.into_iter().map(|key| key.table).collect()
    }

    async fn adopt_for(&self, snapshot: &Snapshot, table: TableId) -> Result<()> {
        let Some(state) = snapshot.visible_table(table) else { return Ok(()) };
        let mut buckets = Vec::from_iter(0..state.table.buckets());
        buckets.retain(|&bucket| snapshot.is_unwritten_since_a_loss(table, bucket));
        // A replica that is bound collects nothing, so none is that can have the kept head from a peer.
        let found = self.survivors(snapshot, state, &buckets, false).await;
        let buckets = Vec::from_iter(found.into_iter().map(|(bucket, _)| bucket));
        let survivors = self.survivors(snapshot, state, &buckets, true).await;
        if !survivors.is_empty() {
            self.catalog.change(|_| Ok(Some(Change::Adopt { table, survivors: survivors.clone() }))).await?;
            let (table, buckets) = (&state.table.name, survivors.len());
            tracing::warn!(
                table,
                buckets,
                "a table keeps commits that were given up, as they are merged with its earlier rows"
            );
        }
        Ok(())
    }

    async fn survivors(
        &self,
        snapshot: &Snapshot,
        state: &TableState,
        buckets: &[Bucket],
        is_binding: bool,
    ) -> Vec<(Bucket, Survivor)> {
        let map = &snapshot.groups[&state.table.group].map;
        let heads =
            &Vec::from_iter(buckets.iter().map(|&bucket| (bucket, state.buckets[bucket as usize].head)));
        let ask = |worker: WorkerId| async move {
            let to = Addressee { cluster: snapshot.cluster, worker };
            let call =
                ListRemains { to, table: Table::clone(&state.table), heads: heads.clone(), is_binding };
            let peer = self.network.peer(snapshot.workers[worker.index()].address);
            Some((worker, timeout(CALL_TIME_MAX, peer.call(&call, SILENCE_MAX)).await.ok()?.ok()?.ok()?))
        };
        let mut members = Vec::from_iter((0..).map(WorkerId).take(snapshot.workers.len()));
        members.retain(|worker| {
            !heads.is_empty()
                && snapshot.workers[worker.index()].state != MemberState::Removed
                && !self.away.lock().contains(worker)
        });
        let replies = join_all(members.into_iter().map(ask)).await;
        let chosen = buckets.iter().enumerate().filter_map(|(at, &bucket)| {
            let answers =
                replies.iter().flatten().filter_map(|(worker, all)| Some((*worker, all.get(at)?.clone())));
            let (voters, others): (Vec<_>, Vec<_>) =
                answers.partition(|(worker, _)| map.voters(bucket).contains(worker));
            let strays = others.iter().filter(|(_, remains)| *remains == Remains::Kept);
            let strays = strays.map(|(worker, _)| snapshot.workers[worker.index()].address).collect();
            self.strays.lock().insert(ReplicaKey { table: state.table.id, bucket }, strays);
            let expected = map.voters(bucket).len() + others.len();
            let answers = voters.into_iter().chain(others).map(|(_, remains)| remains).collect();
            let was_given_up = |commit| snapshot.loss_of(state.table.id, bucket, commit).is_some();
            Some((bucket, choose(answers, expected, was_given_up)?))
        });
        chosen.collect()
    }
}

/// None while any worker has the kept head, or a voter is silent. Otherwise the highest, which none has merged away.
fn choose(
    answers: Vec<Remains>,
    expected: usize,
    was_given_up: impl Fn(CommitId) -> bool,
) -> Option<Survivor> {
    if answers.len() < expected || answers.contains(&Remains::Kept) {
        return None;
    }
    let later = Vec::from_iter(answers.into_iter().filter_map(|remains| match remains {
        Remains::Other(survivor) if was_given_up(survivor.commit) => Some(survivor),
        _ => None,
    }));
    let seal = later.iter().filter_map(|it| it.seal).max_by_key(|(_, sealed)| sealed.generation);
    later.into_iter().max_by_key(|it| it.height).map(|highest| Survivor { seal, ..highest })
}

#[cfg(test)]
mod tests {
    use berth_types::{BucketState, WriterId};

    use super::*;

    fn at(height: u64) -> Remains {
        let (state, commit) = (BucketState::default(), CommitId { writer: WriterId(0), sequence: height });
        Remains::Other(Survivor {
            state,
            height,
            commit,
            seal: None,
            kinds: Vec::new(),
            with_nulls: Vec::new(),
        })
    }

    #[test]
    fn only_a_later_head_is_chosen_and_only_once_no_voter_can_have_the_kept_one() {
        let chosen = |answers| choose(answers, 3, |commit| commit.sequence > 5).map(|it| it.height);
        assert_eq!(chosen(vec![at(7), at(9), Remains::Nothing]), Some(9));
        assert_eq!(chosen(vec![at(7), at(9), Remains::Kept]), None);
        assert_eq!(chosen(vec![at(7), at(9)]), None, "one is silent");
        assert_eq!(chosen(vec![at(4), Remains::Nothing, Remains::Nothing]), None, "an old disk");
    }
}
