//! After an accepted loss, makes the buckets readable again whose replicas have all merged the kept head away.
//!
//! Every coordinator does this, since each hears only from some workers which replicas lag.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use berth_catalog::{Change, Snapshot};
use berth_protocol::data::Addressee;
use berth_protocol::survivors::ListRemains;
use berth_types::{Bucket, CommitId, Remains, Result, Survivor, Table, TableId, TableState, WorkerId};
use futures::future::join_all;
use tokio::time::{sleep, timeout};

use crate::Controller;

const EVERY: Duration = Duration::from_millis(500);
const SILENCE_MAX: Duration = Duration::from_secs(2);
const CALL_TIME_MAX: Duration = Duration::from_secs(600);
/// It rests this many times as long as it has worked, since a bucket may be lost for good.
const REST: u32 = 4;

impl Controller {
    pub(crate) async fn adopt_survivors(&self) {
        let mut errors = BTreeMap::new();
        loop {
            sleep(EVERY).await;
            let (snapshot, began) = (self.catalog.cached(), Instant::now());
            if snapshot.losses.is_empty() || self.check().is_err() {
                continue;
            }
            let lagging = self.lagging().into_iter().map(|(_, key)| key);
            let doubted = lagging.filter(|key| snapshot.is_unwritten_since_a_loss(key.table, key.bucket));
            for table in BTreeSet::from_iter(doubted.map(|key| key.table)) {
                if let Err(error) = self.adopt_for(&snapshot, table).await
                    && errors.insert(table, error.clone()).as_ref() != Some(&error)
                {
                    let table = snapshot.table(table).map(|state| &*state.table.name);
                    tracing::warn!(table, %error, "cannot make a table readable again after a loss");
                }
            }
            sleep(began.elapsed() * REST).await;
        }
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
        let mut asked = BTreeMap::<WorkerId, Vec<_>>::new();
        for &bucket in buckets {
            for &voter in map.voters(bucket) {
                asked.entry(voter).or_default().push((bucket, state.buckets[bucket as usize].head));
            }
        }
        asked.retain(|worker, _| !self.away.lock().contains(worker));
        let ask = |(worker, heads): (WorkerId, _)| async move {
            let to = Addressee { cluster: snapshot.cluster, worker };
            let call = ListRemains { to, table: Table::clone(&state.table), heads, is_binding };
            let peer = self.network.peer(snapshot.workers[worker.index()].address);
            let remains = timeout(CALL_TIME_MAX, peer.call(&call, SILENCE_MAX)).await.ok()?.ok()?.ok()?;
            Some(call.heads.into_iter().zip(remains))
        };
        let mut answers = BTreeMap::<Bucket, Vec<Remains>>::new();
        for ((bucket, _), remains) in
            join_all(asked.into_iter().map(ask)).await.into_iter().flatten().flatten()
        {
            answers.entry(bucket).or_default().push(remains);
        }
        let chosen = answers.into_iter().filter_map(|(bucket, answers)| {
            let was_given_up = |commit| snapshot.loss_of(state.table.id, bucket, commit).is_some();
            Some((bucket, choose(answers, map.voters(bucket).len(), was_given_up)?))
        });
        chosen.collect()
    }
}

/// None while any voter has the kept head, or may have it. Otherwise the highest, which no replica has merged away.
fn choose(answers: Vec<Remains>, voters: usize, was_given_up: impl Fn(CommitId) -> bool) -> Option<Survivor> {
    if answers.len() < voters || answers.contains(&Remains::Kept) {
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
