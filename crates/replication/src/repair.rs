//! Anti-entropy: brings lagging, wiped, rolled-back and damaged replicas up to the heads of the desired state.
//!
//! A commit needs only a quorum, so a replica may miss it. All four cases look the same from here: a head that the
//! store cannot prove.
//!
//! ```text
//! desired state ─► heads that the store lacks ─► pull from peers ─► sync
//!                                                   └─► no peer has them ─► salvage: read this disk again
//! ```
//!
//! Until then the replica is *lagging*, which the worker reports in its heartbeats. What has been fetched is kept,
//! so a repair that is interrupted need not start over.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use berth_storage::{Intent, Store};
use berth_types::{Head, ReplicaKey, Result};
use rustc_hash::FxHashSet;

use crate::Replicas;
use crate::desired_state::Current;
use crate::rounds::{Round, Rounds};

/// A head that the desired state names may still be on its way here, since a majority is enough to commit.
const IN_FLIGHT_GRACE: Duration = Duration::from_millis(200);
/// After this it starts over from the newest desired state, whose heads the peers are sure to have.
const PASS_MAX: Duration = Duration::from_secs(5);
/// What no peer gives may be lost for good, and must not keep the worker from being ready for ever.
pub(crate) const FRUITLESS_PASSES_MAX: u64 = 2;
/// Gives the peers another try first.
const SALVAGE_DELAY: Duration = Duration::from_secs(2);
/// Salvage rests this many times as long as it has worked, since what it looks for may be lost for good.
const SALVAGE_REST: u32 = 10;

impl Replicas {
    /// Whether, since it started, it has fetched all that it lacked, or all of that which its peers give.
    /// Until then another worker's disk may hold the only copy.
    pub fn has_caught_up(&self) -> bool {
        self.has_caught_up.load(Relaxed)
            && self.has_restaged.load(Relaxed)
            && self.held_repair.has_caught_up.load(Relaxed)
    }

    /// Whether it lacks more than a query should wait for, and can expect to get it.
    pub fn is_refilling(&self) -> bool {
        (self.is_far_behind.load(Relaxed) || !self.has_caught_up.load(Relaxed))
            && !self.lagging.lock().is_empty()
    }

    /// The replicas that lack their newest rows, or some that a snapshot has.
    pub(crate) fn incomplete(&self) -> FxHashSet<ReplicaKey> {
        let saved = self.held_repair.lacking().into_iter().map(|saved| saved.key);
        self.lagging.lock().iter().copied().chain(saved).collect()
    }

    pub(crate) async fn keep_repairing(self: &Arc<Self>) {
        let mut desired_states = self.current.subscribe();
        let (mut whole_at, mut fruitless_passes, mut rounds) = (None, 0, Rounds::default());
        while desired_states.changed().await.is_ok() {
            let Some(current) = desired_states.borrow_and_update().clone() else { continue };
            let state = Some((current.desired_state.stamp, self.store.damaged_segments()));
            let pulled_bytes = self.counters.pulled_bytes.load(Relaxed);
            if state != whole_at {
                let round = rounds.begin(current, self.store.damaged_segments());
                match self.repair(round.clone()).await {
                    Ok(true) => {
                        whole_at = state;
                        rounds.finish(round);
                    }
                    Ok(false) => {}
                    Err(error) => tracing::warn!(%error, "cannot repair replicas"),
                }
            }
            let is_fruitless = self.counters.pulled_bytes.load(Relaxed) == pulled_bytes;
            fruitless_passes = if is_fruitless { fruitless_passes + 1 } else { 0 };
            let is_stuck = fruitless_passes >= FRUITLESS_PASSES_MAX;
            if state != whole_at
                && is_stuck
                && !self.has_caught_up.load(Relaxed)
                && let Err(error) = self.survey().await
            {
                tracing::debug!(%error, "cannot ask the peers what they have");
            }
            if state == whole_at || is_stuck && self.has_asked_in_vain() {
                self.has_caught_up.store(true, Relaxed);
            }
        }
    }

    /// Whether pulls or surveys have ended with nothing for each replica that it lacks. A pass that fetches no byte shows less: its
    /// pull may be waiting for its turn, for a slow peer, or for delete bitmaps.
    fn has_asked_in_vain(&self) -> bool {
        let lagging = self.lagging.lock().clone();
        let stalls = self.stalls.lock();
        lagging.iter().all(|key| stalls.has(key))
    }

    /// Says whether every desired head is here now.
    async fn repair(self: &Arc<Self>, round: Round) -> Result<bool> {
        let current = round.current.clone();
        let lacking = move |store: &Store| store.lacking(round.votes().map(|(key, vote)| (key, vote.head)));
        let mut lacking = self.on_disk(lacking).await?;
        if !lacking.is_empty() {
            self.set_lagging(&lacking);
            tokio::time::sleep(IN_FLIGHT_GRACE).await;
            lacking = self.store.lacking(lacking);
        }
        self.set_lagging(&lacking);
        if lacking.is_empty() {
            self.is_far_behind.store(false, Relaxed);
            return Ok(true);
        }
        // First, since the links that prove them may be collected, or replaced by a peer's. If it fails, those stay.
        _ = self.hold_snapshots(&current).await;
        if self.on_disk(Store::is_nearly_full).await?
            && let Err(error) = self.collect_lagging(&current, &lacking).await
        {
            tracing::debug!(%error, "cannot ask the peers what is garbage");
        }
        _ = self.reinstate(lacking.iter().map(|(key, _)| *key).collect()).await;
        let before = lacking.len();
        let pulled_bytes = self.counters.pulled_bytes.load(Relaxed);
        let was_cut_short =
            tokio::time::timeout(PASS_MAX, self.obtain_in_background(&lacking)).await.is_err();
        let is_progressing = was_cut_short && self.counters.pulled_bytes.load(Relaxed) > pulled_bytes;
        self.is_far_behind.store(is_progressing, Relaxed);
        lacking = self.store.lacking(lacking);
        self.set_lagging(&lacking);
        if !lacking.is_empty() && !is_progressing {
            self.stuck.notify_one();
        }
        let repaired = before - lacking.len();
        if repaired > 0 {
            tracing::info!(repaired, lagging = lacking.len(), "fetched replicas from peers");
            self.counters.repaired.fetch_add(repaired as u64, Relaxed);
            self.sync().await?;
        }
        Ok(lacking.is_empty())
    }

    /// See [`Store::reinstate`].
    pub(crate) async fn reinstate(&self, keys: Vec<ReplicaKey>) -> Result<()> {
        let Some(current) = self.current.borrow().clone() else { return Ok(()) };
        let mut votes = keys.into_iter().filter_map(move |key| Some((key, current.vote(key)?)));
        self.on_disk(move |store| votes.try_for_each(|(key, vote)| store.reinstate(key, vote))).await?
    }

    /// Looks on its own disk again for what no peer gives: the damage there may have been undone.
    pub(crate) async fn keep_salvaging(self: &Arc<Self>) {
        loop {
            self.stuck.notified().await;
            let Some(current) = self.current.borrow().clone() else { continue };
            tokio::time::sleep(SALVAGE_DELAY).await;
            let began = Instant::now();
            if let Err(error) = self.salvage(current).await {
                tracing::debug!(%error, "cannot read the packs again");
            }
            tokio::time::sleep(began.elapsed() * SALVAGE_REST).await;
        }
    }

    async fn salvage(&self, current: Current) -> Result<()> {
        self.check_disk()?;
        let mut lacking = self.on_disk(move |store| store.lacking(current.heads())).await?;
        lacking.retain(|(key, _)| self.lagging.lock().contains(key));
        let saved = self.store.unheld(self.held_repair.stuck());
        let before = lacking.len() + saved.len();
        if before == 0 {
            return Ok(());
        }
        let salvage = move |store: &Store| {
            store.salvage(&lacking, &saved).map(|()| store.lacking(lacking).len() + store.unheld(saved).len())
        };
        let salvaged = before - self.on_disk(salvage).await??;
        if salvaged > 0 {
            tracing::info!(salvaged, "found replicas readable again on this disk");
            self.sync().await?;
        }
        Ok(())
    }

    fn set_lagging(&self, lacking: &[(ReplicaKey, Head)]) {
        *self.lagging.lock() = lacking.iter().map(|(key, _)| *key).collect();
    }
}
