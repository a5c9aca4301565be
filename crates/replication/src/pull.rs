//! Fetches heads from peers: first the links that prove them, then only the segments that are not here.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use berth_protocol::data::{Describe, ListStalls, Stall};
use berth_protocol::members::Locate;
use berth_rpc::Router;
use berth_storage::{Intent, Store, is_record};
use berth_types::{Code, Depth, Head, ReplicaKey, Result};
use futures::stream::{FuturesUnordered, StreamExt};
use parking_lot::Mutex;
use rand::seq::SliceRandom;
use rustc_hash::{FxHashMap, FxHashSet};
use tokio::sync::{Notify, Semaphore};

use crate::Replicas;
use crate::desired_state::Current;
use crate::download::{Peers, Sources};
use crate::manifests::abridge;
use crate::peers::{CALL_DEADLINE, FIRST_DEADLINE, TIMEOUT};

pub(crate) const KEYS_PER_PULL: usize = 256;
/// A peer may compact, or find its own copy damaged, between describing a head and sending it. And the voters of a
/// replicated table may be slow to answer all the workers that want it at once.
const ROUNDS: usize = 3;
const AWAITED_PULLS_MAX: usize = 4;

#[derive(Clone, Copy, PartialEq)]
enum Urgency {
    /// A query or a commit waits for it.
    Awaited,
    /// As that, for a large read replica. It may take hours, so it has turns of its own.
    Following,
    Background,
    /// As that, for one that is to become a voter.
    Learning,
}

impl Urgency {
    fn is_urgent(self) -> bool {
        matches!(self, Urgency::Awaited | Urgency::Following)
    }

    fn wanted(
        self,
        store: &Store,
        heads: impl IntoIterator<Item = (ReplicaKey, Head)>,
    ) -> Vec<(ReplicaKey, Head)> {
        match self {
            Urgency::Awaited | Urgency::Following | Urgency::Background => store.lacking(heads),
            Urgency::Learning => store.unlearned(heads),
        }
    }
}

pub(crate) struct Pulls {
    /// Notified after every write, and every pull.
    pub progress: Notify,
    /// Replicas that a pull has taken on, so that 150 queries fetch a bucket once.
    claimed: Mutex<FxHashSet<ReplicaKey>>,
    awaited: Semaphore,
    following: Semaphore,
    /// One at a time.
    background: Semaphore,
}

impl Default for Pulls {
    fn default() -> Pulls {
        Pulls {
            progress: Notify::new(),
            claimed: Mutex::default(),
            awaited: Semaphore::new(AWAITED_PULLS_MAX),
            following: Semaphore::new(AWAITED_PULLS_MAX),
            background: Semaphore::new(1),
        }
    }
}

/// Some heads that one task fetches. It outlives those who wait for it, and gives up its claim when dropped.
struct Pull {
    replicas: Arc<Replicas>,
    coordinator: Option<SocketAddr>,
    heads: Vec<(ReplicaKey, Head)>,
    urgency: Urgency,
}

impl Replicas {
    pub(crate) fn route_pulls(self: &Arc<Self>, router: &mut Router) {
        let this = self.clone();
        router.on(move |ListStalls| std::future::ready(this.stalls.lock().list(Instant::now())));
        let this = self.clone();
        router.on(move |describe: Describe| {
            let Describe { cluster, heads, depth, even_unproved, with_records, may_abridge, as_held } =
                describe;
            let chain = |&(key, head)| match even_unproved {
                true if as_held => this.store.held_remains(key, head),
                true => this.store.links(key),
                false if as_held => this.store.held_link(key, head).map(|link| vec![link]),
                false => this.store.chain(key, head, depth).map(|mut links| {
                    links.retain(|link| with_records || !is_record(link));
                    links
                }),
            };
            let chains = || {
                let mut chains = Vec::from_iter(heads.iter().map(chain));
                abridge(chains.iter_mut().flatten().flatten().filter(|_| may_abridge));
                chains
            };
            std::future::ready(this.check_cluster(cluster).and(this.check_disk_answers()).map(|()| chains()))
        });
    }

    /// The other workers that have any of `keys`, each with those that it has.
    pub(crate) async fn locate(&self, coordinator: SocketAddr, keys: Vec<ReplicaKey>) -> Result<Peers> {
        let locate = Locate { keys };
        let mut peers = Peers::new();
        let located = self.call_within(coordinator, &locate, TIMEOUT, CALL_DEADLINE).await?;
        for (&key, voters) in locate.keys.iter().zip(located.into_iter().map(FxHashSet::from_iter)) {
            for voter in voters.into_iter().filter(|voter| *voter != self.config.address) {
                peers.entry(voter).or_default().push(key);
            }
        }
        Ok(peers)
    }

    pub(crate) async fn obtain_in_background(self: &Arc<Self>, heads: &[(ReplicaKey, Head)]) {
        self.pull_in_chunks(heads, Urgency::Background).await
    }

    /// The same, and the history below them, even of those that it holds.
    pub(crate) async fn learn(self: &Arc<Self>, heads: &[(ReplicaKey, Head)]) {
        self.pull_in_chunks(heads, Urgency::Learning).await
    }

    /// Claims only what it is fetching right now, so that a query or a commit can get a replica ahead of the rest.
    async fn pull_in_chunks(self: &Arc<Self>, heads: &[(ReplicaKey, Head)], urgency: Urgency) {
        let mut chunks: Vec<_> = heads.chunks(KEYS_PER_PULL).collect();
        // A caller that gives up and starts over must not meet the same unobtainable replicas first each time.
        chunks.shuffle(&mut rand::rng());
        for heads in chunks {
            self.pull(None, heads.to_vec(), urgency).await;
        }
    }

    /// For a query or a commit that waits. Without a `coordinator` it asks the one that last answered a heartbeat.
    pub(crate) async fn obtain(
        self: &Arc<Self>,
        coordinator: Option<SocketAddr>,
        heads: Vec<(ReplicaKey, Head)>,
    ) {
        self.pull(coordinator, heads, Urgency::Awaited).await
    }

    /// For a read replica that no query is waiting for.
    pub(crate) async fn follow(self: &Arc<Self>, coordinator: SocketAddr, heads: Vec<(ReplicaKey, Head)>) {
        self.pull(Some(coordinator), heads, Urgency::Following).await
    }

    /// Returns once each head is here, by whatever way, or a pull of this call's own has failed to get it.
    /// What arrives is readable, but not yet synced.
    async fn pull(
        self: &Arc<Self>,
        coordinator: Option<SocketAddr>,
        mut heads: Vec<(ReplicaKey, Head)>,
        urgency: Urgency,
    ) {
        let mut tried = FxHashSet::default();
        loop {
            let progress = self.pulls.progress.notified();
            heads = urgency.wanted(&self.store, heads);
            let mut ours = Vec::new();
            {
                let mut claimed = self.pulls.claimed.lock();
                heads.retain(|want| claimed.contains(&want.0) || !tried.contains(want));
                ours.extend(
                    heads.iter().filter(|want| !tried.contains(*want) && claimed.insert(want.0)).copied(),
                );
            }
            if heads.is_empty() {
                return;
            }
            tried.extend(ours.iter().copied());
            for heads in ours.chunks(KEYS_PER_PULL) {
                self.runtime.spawn(
                    Pull { replicas: self.clone(), coordinator, heads: heads.to_vec(), urgency }.run(),
                );
            }
            progress.await;
        }
    }
}

impl Pull {
    async fn run(self) {
        let pulls = &self.replicas.pulls;
        let _permit = match self.urgency {
            Urgency::Awaited => pulls.awaited.acquire().await,
            Urgency::Following => pulls.following.acquire().await,
            Urgency::Background | Urgency::Learning => pulls.background.acquire().await,
        };
        let outcome =
            self.rounds().await.inspect_err(|error| tracing::debug!(%error, "cannot fetch from peers"));
        // A history that no peer gives must not keep the bucket short of a voter.
        if self.urgency == Urgency::Learning && outcome.is_ok() {
            self.replicas.store.note_learned(self.heads.iter().copied());
        }
        let lacking = self.urgency.wanted(&self.replicas.store, self.heads.iter().copied());
        let lacking: FxHashSet<_> = lacking.into_iter().map(|(key, _)| key).collect();
        let mut stalls = self.replicas.stalls.lock();
        stalls.note_progress(self.heads.iter().map(|(key, _)| *key).filter(|key| !lacking.contains(key)));
        if let Err(error) = &outcome {
            stalls.note_error(error, Instant::now());
        }
        if !self.urgency.is_urgent() {
            let is_full = outcome.is_err_and(|error| error.code == Code::DiskFull);
            let why = if is_full { Stall::DiskFull } else { Stall::NoSource };
            stalls.note_failure(lacking.into_iter(), why, Instant::now());
        }
    }

    async fn rounds(&self) -> Result<()> {
        let mut failed = FxHashSet::default();
        for round in 0..ROUNDS {
            let is_hurried = round == 0 && self.urgency.is_urgent();
            if !self.round(if is_hurried { FIRST_DEADLINE } else { CALL_DEADLINE }, &mut failed).await? {
                break;
            }
        }
        Ok(())
    }

    async fn derive(&self) -> Result<()> {
        self.replicas.derive(self.heads.iter().map(|(key, _)| *key)).await
    }

    /// Asks all voters at once and takes each head from the first that has it, so that a paused voter costs nothing.
    /// Says whether another round may get more. `deadline` is for a peer that is not the only one.
    ///
    /// Peers that have `failed` while another answered are not asked again. Each call to one may take seconds, in which the
    /// claim keeps a commit from fetching a newer head that the others have.
    async fn round(&self, deadline: Duration, failed: &mut FxHashSet<SocketAddr>) -> Result<bool> {
        let Replicas { store, identity, .. } = &*self.replicas;
        self.derive().await?;
        let mut lacking = FxHashMap::from_iter(self.urgency.wanted(store, self.heads.iter().copied()));
        let coordinator = self.coordinator.or(*self.replicas.coordinator.lock());
        let (Some(cluster), Some(coordinator), false) = (identity.cluster(), coordinator, lacking.is_empty())
        else {
            return Ok(false);
        };
        let mut asks = self.replicas.locate(coordinator, lacking.keys().copied().collect()).await?;
        asks.retain(|peer, _| !failed.contains(peer));
        let mut sources = Sources::new(cluster, &asks);
        if asks.len() > 1 {
            sources.deadline = deadline;
        }
        // A learner may be asked to catch up before it has heard of its move.
        let is_read_replica = |current: &Current| {
            self.urgency.is_urgent() && lacking.keys().all(|key| current.vote(*key).is_none())
        };
        let depth = if self.replicas.current.borrow().as_ref().is_some_and(is_read_replica) {
            Depth::Head
        } else {
            Depth::Watermark
        };
        sources.is_paced = depth == Depth::Watermark;
        let ask = |(peer, keys): (_, Vec<_>)| {
            let heads = keys.into_iter().map(|key| (key, lacking[&key])).collect();
            let describe = Describe {
                cluster,
                heads,
                depth,
                even_unproved: false,
                with_records: true,
                may_abridge: true,
                as_held: false,
            };
            async move { (peer, self.replicas.chains(peer, &describe).await, describe.heads) }
        };
        let mut replies: FuturesUnordered<_> = asks.into_iter().map(ask).collect();
        let (mut may_get_more, mut answered) = (false, Peers::new());
        while !lacking.is_empty()
            && let Some((peer, chains, heads)) = replies.next().await
        {
            may_get_more |= chains.is_err();
            failed.extend(chains.is_err().then_some(peer));
            answered.extend(chains.is_ok().then(|| (peer, heads.iter().map(|(key, _)| *key).collect())));
            let offers = heads
                .iter()
                .zip(chains.unwrap_or_default())
                .filter_map(|(&(key, _), chain)| Some((key, chain?)));
            let offers: Vec<_> = offers.filter(|(key, _)| lacking.contains_key(key)).collect();
            if offers.is_empty() {
                continue;
            }
            may_get_more = true;
            let current = self.replicas.current.borrow().clone();
            let shortfall = |(key, chain)| {
                let mut shortfall = store.shortfall(key, chain, depth);
                // A full worker could not answer a join without it.
                shortfall.may_take_reserve |= matches!(self.urgency, Urgency::Awaited)
                    && current
                        .as_ref()
                        .is_some_and(|it| it.is_replicated(key.table) && it.vote(key).is_none());
                (key, shortfall)
            };
            let histories = if self.urgency == Urgency::Learning { offers.clone() } else { Vec::new() };
            let shortfalls: Vec<_> = offers.into_iter().map(shortfall).collect();
            if self.urgency == Urgency::Following && !self.replicas.has_room_to_follow(&shortfalls) {
                return Ok(false);
            }
            let began = Instant::now();
            match self.replicas.transfer(&sources, peer).copy(shortfalls).await {
                Err(error) if error.code == Code::DiskFull => return Err(error),
                Err(error) => {
                    tracing::debug!(%error, %peer, "cannot fetch from a peer");
                    answered.remove(&peer);
                    // One that is only slow gets its time in the next round.
                    failed.extend((began.elapsed() < sources.deadline).then_some(peer));
                }
                Ok(()) => {}
            }
            self.derive().await?;
            let copied = histories.into_iter().filter_map(|(key, chain)| {
                store.shortfall(key, chain, depth).links.is_empty().then(|| (key, lacking[&key]))
            });
            store.note_learned(Vec::from_iter(copied));
            lacking = self.urgency.wanted(store, lacking).into_iter().collect();
        }
        if answered.is_empty() {
            failed.clear();
        }
        // No peer can prove these heads, but between them they may have every piece.
        let unproved = store.lacking(lacking.clone());
        if !unproved.is_empty() && !answered.is_empty() {
            self.replicas.mend(cluster, &answered, unproved).await?;
        }
        Ok(may_get_more && !lacking.is_empty())
    }
}

impl Drop for Pull {
    fn drop(&mut self) {
        let mut claimed = self.replicas.pulls.claimed.lock();
        for (key, _) in &self.heads {
            assert!(claimed.remove(key), "a replica is claimed by one pull at a time");
        }
        drop(claimed);
        self.replicas.pulls.progress.notify_waiters();
    }
}
