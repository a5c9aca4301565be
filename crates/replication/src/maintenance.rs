//! Compaction, garbage collection and scrubbing, all off the I/O thread.

mod feeds;

use std::sync::Arc;
use std::time::{Duration, Instant};

use berth_storage::{Agenda, ScrubCursor, Store, Vote};
use berth_types::{Head, ReplicaKey, Result, TableId};
use futures::stream::{self, StreamExt, TryStreamExt};
use rustc_hash::FxHashSet;

use self::feeds::Feeds;
use crate::Replicas;
use crate::desired_state::Current;
use crate::rounds::{Round, Rounds};

/// With no new version there are still read replicas to expire.
const IDLE_INTERVAL: Duration = Duration::from_secs(20);
/// Only a whole round gives room back, so one is due once as much garbage may have been made.
const UNRECLAIMED_BYTES_MAX: u64 = 64 << 20;
/// Beside a feed, a little garbage waits for so long.
const RECLAIM_INTERVAL: Duration = Duration::from_secs(20);
const KEYS_PER_JOB: usize = 512;
/// Maintenance takes half of the cores, up to this many.
const JOBS_MAX: u32 = 8;
/// 4 TB in about a week, and a small store once a minute.
const SCRUB_STEP_BYTES: u64 = 32 << 20;
const SCRUB_STEP_PAUSE: Duration = Duration::from_secs(5);
const SCRUB_PASS_PAUSE: Duration = Duration::from_secs(60);
const INDEX_STEP_PAUSE: Duration = Duration::from_millis(50);
const INDEX_IDLE_PAUSE: Duration = Duration::from_secs(2);

impl Replicas {
    pub(crate) async fn keep_compacting(self: &Arc<Self>) {
        let mut desired_states = self.current.subscribe();
        let (mut done_at, mut last_error) = (None::<(_, Instant)>, None);
        let (mut rounds, mut reclaimed_at_bytes) = (Rounds::default(), 0);
        let (mut feeds, mut reclaimed_at) = (Feeds::default(), None);
        while desired_states.changed().await.is_ok() {
            let Some(current) = desired_states.borrow_and_update().clone() else { continue };
            feeds.hear(&current);
            let stamp = (current.desired_state.stamp, current.unpinned.clone());
            let is_urgent = self.store.set_aside_bytes() > 0
                || self.store.check_syncs().is_err()
                || self.store.has_rotten_listings();
            if !is_urgent
                && done_at.as_ref().is_some_and(|(done, at)| *done == stamp && at.elapsed() < IDLE_INTERVAL)
            {
                continue;
            }
            let (mut round, sweeper) =
                (rounds.begin(current, self.store.damaged_segments()), self.sweeper.clone());
            let look = self.on_disk(move |store| (store.is_nearly_full(), sweeper.lock().is_busy()));
            let (is_nearly_full, is_sweeping) = look.await.unwrap_or((true, true));
            let is_pressing = is_urgent || is_nearly_full || last_error.is_some();
            if is_pressing
                || is_sweeping
                || self.store.written_bytes() >= reclaimed_at_bytes + UNRECLAIMED_BYTES_MAX
                || round.has_new_purge()
            {
                round.make_whole();
            }
            if round.is_whole() {
                reclaimed_at_bytes = self.store.written_bytes();
            }
            let fed = if is_pressing { FxHashSet::default() } else { feeds.tables() };
            let outcome = self.compact_and_collect(&round, fed, &mut reclaimed_at).await;
            rounds.finish(round);
            let is_done = outcome == Ok(false) && self.lagging.lock().is_empty();
            done_at = is_done.then(|| (stamp, Instant::now()));
            if let Err(error) = &outcome
                && last_error.as_ref() != Some(error)
            {
                tracing::warn!(%error, "cannot compact or collect garbage, and will keep trying");
            }
            last_error = outcome.err();
        }
    }

    /// Says whether there may be more to merge or to sweep. The replicas of the `fed` tables may wait.
    async fn compact_and_collect(
        &self,
        round: &Round,
        fed: FxHashSet<TableId>,
        reclaimed_at: &mut Option<Instant>,
    ) -> Result<bool> {
        let votes = round.votes().chain(self.followed.upkept(&round.current));
        let votes: Vec<_> = votes.filter(|(_, vote)| vote.head != Head::EMPTY).collect();
        let held = self.hold_snapshots(&round.current).await;
        let current = round.current.clone();
        let agenda = self.on_disk(move |store| store.agenda(&votes, &current, |table| fed.contains(&table)));
        let Agenda { compacted, passing, warmed, resting, is_partial } = agenda.await?;
        let merged = self.in_jobs(&compacted, Store::compact).await;
        let passed = self.in_jobs(&passing, Store::pass_seals).await;
        // Even if compaction failed: on a full disk, this is what makes room.
        let (sweeper, round) = (self.sweeper.clone(), round.clone());
        let may_wait = is_partial && reclaimed_at.is_some_and(|at| at.elapsed() < RECLAIM_INTERVAL);
        let reclaimed = self.on_disk(move |store| {
            let current = Current { is_short_of_room: store.is_nearly_full(), ..round.current.clone() };
            if !round.is_whole() {
                let keys =
                    Vec::from_iter(round.votes().map(|(key, _)| key).filter(|it| !resting.contains(it)));
                store.collect_replicas(&keys, &current, current.confirmed_at);
                return None;
            }
            // Any garbage may have purged rows.
            let (resting, may_wait) =
                if sweeper.lock().is_busy() { Default::default() } else { (resting, may_wait) };
            let is_thinning = store.collect_except(&resting, &current, current.confirmed_at);
            store.release_set_aside(current.votes(), current.saved_heads(), current.confirmed_at);
            let is_sweeping = sweeper.lock().sweep(store, &current);
            let is_due = !may_wait || !store.may_put_off_reclaiming();
            is_due.then(|| store.reclaim().map(|is_waiting| is_waiting || is_sweeping || is_thinning))
        });
        let reclaimed = reclaimed.await?.inspect(|_| *reclaimed_at = Some(Instant::now()));
        self.in_jobs(&warmed, |store, votes| {
            store.warm(votes);
            Ok(())
        })
        .await?;
        held.and(passed)?;
        Ok(reclaimed.unwrap_or(Ok(true))? | merged?.contains(&true) | is_partial)
    }

    async fn in_jobs<T: Send + 'static>(
        &self,
        votes: &[(ReplicaKey, Vote)],
        work: impl Fn(&Store, &[(ReplicaKey, Vote)]) -> Result<T> + Copy + Send + Sync + 'static,
    ) -> Result<Vec<T>> {
        let chunks: Vec<_> = votes.chunks(KEYS_PER_JOB).map(<[_]>::to_vec).collect();
        let jobs = stream::iter(chunks)
            .map(|votes| async move { self.on_disk(move |store| work(store, &votes)).await? });
        jobs.buffer_unordered((self.config.cores / 2).clamp(1, JOBS_MAX) as usize).try_collect().await
    }

    pub(crate) async fn keep_indexing(&self) {
        let (mut desired_states, mut last_error) = (self.current.subscribe(), None);
        while let Ok(Some(wanted)) =
            desired_states.wait_for(Option::is_some).await.map(|it| it.as_ref().map(Current::indexes))
        {
            let outcome = self.on_disk(move |store| store.update_indexes(&wanted)).await.flatten();
            match &outcome {
                Ok(progress) => *self.counters.indexing.lock() = *progress,
                Err(error) if last_error.as_ref() == Some(error) => {}
                Err(error) => tracing::warn!(%error, "cannot build an index, and will keep trying"),
            }
            let is_behind = outcome.as_ref().is_ok_and(|progress| progress.pending_rows > 0);
            last_error = outcome.err();
            tokio::time::sleep(if is_behind { INDEX_STEP_PAUSE } else { INDEX_IDLE_PAUSE }).await;
        }
    }

    pub(crate) async fn keep_scrubbing(&self) {
        let mut next = None::<ScrubCursor>;
        loop {
            let pause = if next.is_some() { SCRUB_STEP_PAUSE } else { SCRUB_PASS_PAUSE };
            tokio::time::sleep(pause.mul_f64(rand::random_range(0.5..1.5))).await;
            let step = self.on_disk(move |store| store.scrub(next.unwrap_or_default(), SCRUB_STEP_BYTES));
            next = step.await.ok().flatten();
        }
    }
}
