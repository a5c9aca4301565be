//! After an accepted loss, searches the workers for the tables that it had created, and for those that no longer lag.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use berth_catalog::{Change, Find, MemberState, Snapshot, widen_kinds};
use berth_protocol::data::Addressee;
use berth_protocol::survivors::{Orphan, TakeStock};
use berth_types::{Bucket, Result, Survivor, TableId, WorkerId};
use futures::future::join_all;
use tokio::time::{sleep, timeout};

use crate::Controller;
use crate::survivors::{CALL_TIME_MAX, REST, REST_MAX, SILENCE_MAX};

const EVERY: Duration = Duration::from_secs(2);

impl Controller {
    pub(crate) async fn search_after_losses(&self) {
        let mut searched = None;
        loop {
            sleep(EVERY).await;
            let (snapshot, began) = (self.catalog.cached(), Instant::now());
            // Any worker that starts may bring another disk.
            let now = Some((snapshot.losses.len(), snapshot.workers.clone()));
            if snapshot.losses.is_empty() || searched == now || self.check().is_err() {
                continue;
            }
            match self.search(&snapshot).await {
                Ok(true) => searched = now,
                Ok(false) => {}
                Err(error) => {
                    tracing::warn!(%error, "cannot record what the workers have after a loss");
                    sleep(REST_MAX).await;
                }
            }
            sleep(REST_MAX.min(began.elapsed() * REST)).await;
        }
    }

    /// Says whether nothing is left to watch.
    async fn search(&self, snapshot: &Snapshot) -> Result<bool> {
        let era = snapshot.next_writer.era();
        let members = snapshot.members().filter(|(_, member)| member.state != MemberState::Removed);
        let members = Vec::from_iter(members.map(|(worker, _)| worker));
        let ask = |worker: WorkerId| async move {
            let call = TakeStock { to: Addressee { cluster: snapshot.cluster, worker }, era };
            let peer = self.network.peer(snapshot.workers[worker.index()].address);
            Some((worker, timeout(CALL_TIME_MAX, peer.call(&call, SILENCE_MAX)).await.ok()?.ok()?.ok()?))
        };
        let replies = join_all(members.into_iter().map(ask)).await;
        let have_all_answered = replies.iter().all(Option::is_some);
        let (mut tables, mut lagging) =
            (BTreeMap::<TableId, BTreeMap<Bucket, Vec<_>>>::new(), BTreeSet::new());
        for (worker, stock) in replies.into_iter().flatten() {
            lagging.extend(stock.lagging);
            for orphan in stock.orphans {
                tables
                    .entry(orphan.key.table)
                    .or_default()
                    .entry(orphan.key.bucket)
                    .or_default()
                    .push((worker, orphan));
            }
        }
        let mut settled =
            Vec::from_iter(snapshot.losses.iter().flat_map(|loss| loss.unsettled.iter().copied()));
        let is_over = have_all_answered && tables.is_empty() && settled.is_empty();
        tables.retain(|table, _| have_all_answered || snapshot.was_found(*table));
        settled.retain(|table| have_all_answered && !lagging.contains(table));
        self.change_if_due(|now| {
            (!settled.is_empty() && now.next_writer.era() == era).then(|| Change::Settle(settled.clone()))
        })
        .await?;
        let mut outcome = Ok(is_over);
        for (table, buckets) in tables {
            let mut kinds = Vec::new();
            buckets
                .values()
                .flatten()
                .for_each(|(_, orphan)| widen_kinds(&mut kinds, &orphan.survivor.kinds));
            let finds = Vec::from_iter(buckets.values().filter_map(|copies| choose(copies)));
            let entry = |now: &Snapshot| {
                let mut finds = finds.clone();
                finds.retain(|find| now.is_new_find(table, find.bucket, &find.survivor));
                (!finds.is_empty() && !kinds.is_empty()).then(|| Change::EnterFound {
                    table,
                    kinds: kinds.clone(),
                    finds,
                })
            };
            outcome = self.change_if_due(entry).await.and(outcome);
        }
        outcome
    }
}

/// The highest of a bucket's copies, even if it is damaged: an error is better than fewer rows.
fn choose(copies: &[(WorkerId, Orphan)]) -> Option<Find> {
    let holders = |of: &Survivor| {
        Vec::from_iter(copies.iter().filter(|it| it.1.survivor.state.head == of.state.head).map(|it| it.0))
    };
    let (_, best) = copies.iter().max_by_key(|(_, Orphan { survivor, has_won, .. })| {
        let generation = survivor.seal.map(|(_, sealed)| sealed.generation);
        (survivor.height, *has_won, holders(survivor).len(), generation, survivor.state.bytes)
    })?;
    let survivor = Survivor { kinds: Vec::new(), ..best.survivor.clone() };
    Some(Find { bucket: best.key.bucket, holders: holders(&survivor), survivor })
}
