//! A worker's side of sealing: it builds a bucket's files or copies them, and installs them once they are published.
//!
//! The work outlasts the calls that ask for it. A coordinator asks again and again, and is told how far it has come.
//!
//! Invariant: a seal is reported as held only if it was whole before a sync that has since succeeded.

use std::sync::Arc;
use std::time::{Duration, Instant};

use berth_protocol::FEATURE_VERSION_MIN;
use berth_protocol::seals::{DescribeSeals, PrepareSeals, SealOrder, SealProgress};
use berth_rpc::Router;
use berth_storage::{Built, Contents, Crew, Intent, SealLimits, Vote};
use berth_types::{Code, Error, Head, ManifestId, Ranges, ReplicaKey, Result, Samples, Sealed, Seals, Table};
use futures::future::{BoxFuture, FutureExt, Shared};
use futures::stream::{FuturesUnordered, StreamExt};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use rustix::process::{getpid, getpriority_process, setpriority_process};
use tokio::sync::Semaphore;

use crate::download::Sources;
use crate::manifests::abridge;
use crate::pull::KEYS_PER_PULL;
use crate::rounds::Rounds;
use crate::{Config, Replicas};

/// Small buckets are done by then, and need no second call.
const REPLY_AFTER: Duration = Duration::from_millis(500);
/// Buckets that one thread builds in a row, at most. The small files among them are written together.
const KEYS_PER_BUILD: usize = 64;
/// Seals are recorded, and so can be copied, once they have this much.
const FRAME_BYTES: u64 = 4 << 20;
/// Building takes half of the cores, up to this many, and a quarter of the cache.
const BUILDERS_MAX: usize = 8;
/// A builder gets a quarter of a core that it shares with a query, so a saturated worker still seals.
const NICENESS: i32 = 5;
/// The seals that it has just built will free room. A seal that fails instead rests for longer each time.
const ROOM_WAIT: Duration = Duration::from_secs(8);
const COPIES_MAX: usize = 2;
/// Time enough to install files that are here already. A query that waits in vain has to start a stage again.
const INSTALL_WAIT: Duration = Duration::from_millis(150);
/// A large bucket's files pass through several copies. Its stage would start again with splits that each read all of it.
const INSTALL_WAIT_FOLLOWED: Duration = Duration::from_secs(1);

pub(crate) struct Sealer {
    /// The buckets that are queued or under way, and those whose failure or ranges are yet to be reported.
    jobs: Mutex<FxHashMap<ReplicaKey, SealProgress>>,
    installs_for_queries: Mutex<FxHashMap<ReplicaKey, Shared<BoxFuture<'static, ()>>>>,
    builder_count: usize,
    builders: Semaphore,
    /// On a disk that is nearly full, builders take turns and record each seal at once. Otherwise none would count against
    /// the room for the next, and together they would leave no room to copy a peer's.
    turn: Mutex<()>,
    copiers: Semaphore,
    /// So that a large read replica's seals keep none of the worker's own waiting.
    following_copiers: Semaphore,
    limits: SealLimits,
}

/// Buckets that a task has taken on. When it ends, those that it was to report on and has not finished have failed.
struct Job {
    replicas: Arc<Replicas>,
    orders: Vec<SealOrder>,
    measured: FxHashMap<ReplicaKey, (Ranges, Option<Samples>)>,
}

impl Sealer {
    pub fn new(config: &Config) -> Sealer {
        let memory_bytes = config.cache_bytes / 4;
        let builders = (config.cores as usize / 2)
            .min(memory_bytes / SealLimits::MEMORY_BYTES_MIN)
            .clamp(1, BUILDERS_MAX);
        Sealer {
            jobs: Mutex::default(),
            installs_for_queries: Mutex::default(),
            builder_count: builders,
            builders: Semaphore::new(builders),
            turn: Mutex::default(),
            copiers: Semaphore::new(COPIES_MAX),
            following_copiers: Semaphore::new(COPIES_MAX),
            limits: SealLimits::within(memory_bytes / builders),
        }
    }
}

impl Replicas {
    pub(crate) fn route_seals(self: &Arc<Self>, router: &mut Router) {
        let this = self.clone();
        router.on(move |prepare: PrepareSeals| this.clone().prepare_seals(prepare));
        let this = self.clone();
        router.on(move |DescribeSeals { cluster, manifests, may_abridge }| {
            let links = || {
                let mut links = Vec::from_iter(manifests.iter().map(|&(key, id)| this.store.seal(key, id)));
                abridge(links.iter_mut().flatten().filter(|_| may_abridge));
                links
            };
            std::future::ready(this.check_cluster(cluster).and(this.check_disk_answers()).map(|()| links()))
        });
    }

    async fn prepare_seals(
        self: Arc<Self>,
        PrepareSeals { to, tables, orders, feature_version }: PrepareSeals,
    ) -> Result<Vec<SealProgress>> {
        self.check_addressee(to)?;
        // Its other workers could not read the seal.
        if (1..FEATURE_VERSION_MIN).contains(&feature_version) {
            return Err(Error::too_old(format_args!("a cluster of feature version {feature_version}")));
        }
        let new =
            self.claim(orders.iter().copied().filter(|order| order.measures || self.held(order).is_none()));
        let (copies, builds): (Vec<_>, Vec<_>) = new.into_iter().partition(|order| order.built.is_some());
        let (tables, limits) = (Arc::<[Table]>::from(tables), self.sealer.limits);
        let job = |orders: &[SealOrder]| Job {
            replicas: self.clone(),
            orders: orders.to_vec(),
            measured: FxHashMap::default(),
        };
        let builds = builds
            .chunks(builds.len().div_ceil(self.sealer.builder_count).clamp(1, KEYS_PER_BUILD))
            .map(|orders| self.runtime.spawn(job(orders).build(tables.clone(), limits)));
        let copies = copies.chunks(KEYS_PER_PULL).map(|orders| self.runtime.spawn(job(orders).copy()));
        let tasks: FuturesUnordered<_> = builds.chain(copies).collect();
        let _ = tokio::time::timeout(REPLY_AFTER, tasks.count()).await;

        let progress: Vec<_> = orders.iter().map(|order| self.report(order)).collect();
        if progress.iter().any(|progress| !matches!(progress, SealProgress::Working | SealProgress::Failed)) {
            self.sync().await?;
        }
        Ok(progress)
    }

    /// As of the last heartbeat.
    pub(crate) fn seals_outstanding(&self) -> u64 {
        let is_outstanding = |(key, Vote { seals, .. }): &(ReplicaKey, Vote)| {
            seals.next_base.is_some() || seals.generation > self.store.generation(*key)
        };
        let current = self.current.borrow().clone();
        current.map_or(0, |current| current.votes().filter(is_outstanding).count() as u64)
    }

    /// Not once its table is gone, or another voter's seal has been published. An order may be ahead of the last heartbeat.
    fn is_wanted(&self, SealOrder { key, seals, .. }: &SealOrder) -> bool {
        self.current.borrow().as_ref().is_none_or(|current| {
            !current.is_dropped(key.table)
                && current.vote(*key).is_none_or(|vote| vote.seals.generation <= seals.generation)
        })
    }

    /// Those that no job has.
    fn claim(&self, orders: impl Iterator<Item = SealOrder>) -> Vec<SealOrder> {
        let (mut orders, mut jobs) = (Vec::from_iter(orders), self.sealer.jobs.lock());
        orders.retain(|order| {
            !jobs.contains_key(&order.key) && jobs.insert(order.key, SealProgress::Working).is_none()
        });
        orders
    }

    fn held(&self, order: &SealOrder) -> Option<Sealed> {
        let mut held = self.store.sealed(order.key, order.seals.generation + 1).into_iter();
        // A catalog that lost changes may have begun this generation before, at another head.
        let base = |sealed: &Sealed| Some(self.store.seal(order.key, sealed.manifest)?.head);
        held.find(|it| {
            order.built.is_none_or(|built| built == it.manifest) && base(it) == order.seals.next_base
        })
    }

    fn report(&self, order: &SealOrder) -> SealProgress {
        let held = self.held(order);
        let mut jobs = self.sealer.jobs.lock();
        let has_ended = jobs.get(&order.key) != Some(&SealProgress::Working);
        match (held, has_ended.then(|| jobs.remove(&order.key)).flatten()) {
            (Some(sealed), _) if !order.measures => SealProgress::Held(sealed),
            (
                Some(held),
                Some(measured @ (SealProgress::Measured(sealed, _) | SealProgress::Sampled(sealed, ..))),
            ) if sealed == held => measured,
            (_, Some(SealProgress::Failed)) => SealProgress::Failed,
            _ => SealProgress::Working,
        }
    }

    /// As [`Store::read_on_seal`], of a head that is here. A replica that is behind the seal catches up, which goes on
    /// after the wait. Nothing else tells a read replica of a seal.
    pub async fn read_on_seal(
        self: &Arc<Self>,
        key: ReplicaKey,
        head: Head,
        seals: Seals,
    ) -> Option<Contents> {
        let read =
            async || self.on_disk(move |store| store.read_on_seal(key, head, seals.manifest)).await.ok()?;
        if let Some(contents) = read().await {
            return Some(contents);
        }
        let begin = || {
            let this = self.clone();
            let install = self.runtime.spawn(async move {
                if let Err(error) = this.install_seals(vec![(key, Vote { seals, ..Vote::default() })]).await {
                    tracing::debug!(%error, "cannot install a seal for a query");
                }
                this.sealer.installs_for_queries.lock().remove(&key);
            });
            install.map(drop).boxed().shared()
        };
        let install = self.sealer.installs_for_queries.lock().entry(key).or_insert_with(begin).clone();
        let wait = if self.followed.has(key) { INSTALL_WAIT_FOLLOWED } else { INSTALL_WAIT };
        let _ = tokio::time::timeout(wait, install).await;
        read().await
    }

    /// Never returns. It brings in the seals that were published without this worker.
    pub(crate) async fn keep_installing_seals(self: &Arc<Self>) {
        let mut desired_states = self.current.subscribe();
        let (mut done_stamp, mut rounds) = (None, Rounds::default());
        while desired_states.changed().await.is_ok() {
            let Some(current) = desired_states.borrow_and_update().clone() else { continue };
            let state = Some((current.desired_state.stamp, self.store.damaged_segments()));
            if state == done_stamp {
                continue;
            }
            let round = rounds.begin(current.clone(), self.store.damaged_segments());
            let votes: Vec<_> = round.votes().filter(|(_, vote)| vote.seals.generation > 0).collect();
            // An outcome that nobody came back for.
            self.sealer
                .jobs
                .lock()
                .retain(|key, job| *job == SealProgress::Working || current.is_sealing(*key));
            // Before it installs, which passes over a replica that lacks its base. That may arrive at any moment.
            let heads = Vec::from_iter(votes.iter().map(|(key, vote)| (*key, vote.head)));
            let has_bases = self.on_disk(move |store| store.lacking(heads).is_empty()).await == Ok(true);
            match self.install_seals(votes).await {
                Ok(true) if has_bases => {
                    done_stamp = state;
                    rounds.finish(round);
                }
                Ok(_) => done_stamp = None,
                Err(error) => tracing::debug!(%error, "cannot install seals yet"),
            }
        }
    }

    /// Says whether it has them all now.
    async fn install_seals(self: &Arc<Self>, votes: Vec<(ReplicaKey, Vote)>) -> Result<bool> {
        let votes: Arc<[_]> = votes.into();
        let install = async || {
            let votes = votes.clone();
            self.on_disk(move |store| store.install_seals(&votes)).await?
        };
        let mut missing = install().await?;
        if missing.is_empty() {
            return Ok(true);
        }
        // One that a job is copying already is installed next time.
        missing.retain(|(key, _)| self.sealer.jobs.lock().get(key) != Some(&SealProgress::Working));
        for manifests in missing.chunks(KEYS_PER_PULL) {
            self.copy_seals(manifests).await?;
        }
        Ok(install().await?.is_empty())
    }

    /// Takes each from the first voter that offers it and can send it.
    async fn copy_seals(self: &Arc<Self>, manifests: &[(ReplicaKey, ManifestId)]) -> Result<()> {
        let is_followed = manifests.iter().all(|(key, _)| self.followed.has(*key));
        let _permit =
            if is_followed { &self.sealer.following_copiers } else { &self.sealer.copiers }.acquire().await;
        let mut wanted: FxHashMap<_, _> = manifests.iter().copied().collect();
        let coordinator = *self.coordinator.lock();
        let (Some(cluster), Some(coordinator)) = (self.identity.cluster(), coordinator) else {
            return Ok(());
        };
        let peers = self.locate(coordinator, wanted.keys().copied().collect()).await?;
        let sources = Sources::new(cluster, &peers);
        let ask = |(peer, keys): (_, Vec<ReplicaKey>)| {
            let manifests = keys.iter().map(|key| (*key, wanted[key])).collect();
            async move { (peer, self.seals(peer, cluster, manifests).await.unwrap_or_default()) }
        };
        let mut replies: FuturesUnordered<_> = peers.into_iter().map(ask).collect();
        while !wanted.is_empty()
            && let Some((peer, mut offers)) = replies.next().await
        {
            offers.retain(|(key, _)| wanted.contains_key(key));
            if offers.is_empty() {
                continue;
            }
            let mut shortfalls = self.write(0, |store| store.propose(offers)).await?;
            for (key, shortfall) in &mut shortfalls {
                // One that is behind keeps its tail until it has caught up, and needs the room for that.
                shortfall.may_take_reserve = !self.lagging.lock().contains(key);
            }
            // A seal of many files goes by itself: only a whole one is of use, and frees any room.
            let large = Vec::from_iter(shortfalls.extract_if(.., |(_, shortfall)| shortfall.files.len() > 1));
            for shortfalls in [shortfalls].into_iter().chain(large.into_iter().map(|large| vec![large])) {
                if let Err(error) = self.transfer(&sources, peer).copy(shortfalls).await {
                    tracing::debug!(%error, %peer, "cannot copy a seal from a peer");
                    break;
                }
            }
            wanted.retain(|key, id| self.store.seal(*key, *id).is_none());
        }
        Ok(())
    }
}

impl Job {
    async fn copy(self) {
        let manifests: Vec<_> =
            self.orders.iter().filter_map(|order| Some((order.key, order.built?))).collect();
        if let Err(error) = self.replicas.copy_seals(&manifests).await {
            tracing::warn!(%error, "cannot copy sealed files");
        }
    }

    async fn build(mut self, tables: Arc<[Table]>, limits: SealLimits) {
        let this = self.replicas.clone();
        let _permit = this.sealer.builders.acquire().await;
        let base = |order: &SealOrder| Some((order.key, order.seals.next_base?));
        self.replicas.obtain_in_background(&self.orders.iter().filter_map(base).collect::<Vec<_>>()).await;
        // Without the seal before, it would rewrite the whole bucket.
        let vote = |order: &SealOrder| (order.key, Vote { seals: order.seals, ..Vote::default() });
        let installed = self.replicas.install_seals(self.orders.iter().map(vote).collect()).await;
        let (mut orders, replicas, own_tables) = (self.orders.clone(), self.replicas.clone(), tables.clone());
        orders.retain(|order| replicas.held(order).is_none());
        let built =
            self.replicas.on_disk(move |_| niced(|| build(&replicas, &own_tables, &orders, limits))).await;
        if let Err(error) = installed.and(built.flatten()) {
            tracing::warn!(%error, "cannot build sealed files");
        }
        self.measure(tables).await;
    }

    async fn measure(&mut self, tables: Arc<[Table]>) {
        let mut known = FxHashMap::<_, Samples>::default();
        for order @ &SealOrder { key, samples, .. } in self.orders.iter().filter(|order| order.measures) {
            let (place, tables) = (tables.iter().position(|table| table.id == key.table), tables.clone());
            let Some((place, sealed)) = place.zip(self.replicas.held(order)) else { continue };
            let others = samples.then(|| known.entry(key.table).or_default().clone());
            let measured = self.replicas.on_disk(move |store| {
                let ranges = store.measure_seal(&tables[place], key, sealed.manifest)?;
                let sample = |others| {
                    niced(|| store.sample_seal(&tables[place], key, sealed.manifest, &ranges, &others))
                };
                let samples = others.map(sample).transpose()?;
                Ok((ranges, samples))
            });
            match measured.await.flatten() {
                Ok(measured) => {
                    measured.1.iter().for_each(|samples| known.entry(key.table).or_default().merge(samples));
                    self.measured.insert(key, measured);
                }
                Err(error) => tracing::warn!(%error, "cannot measure sealed files"),
            }
        }
    }
}

/// On a thread of its own, since only root could raise a thread's priority again.
fn niced<T: Send>(work: impl FnOnce() -> Result<T> + Send) -> Result<T> {
    let work = || {
        // On Linux this sets the calling thread's, and not the process's.
        _ = setpriority_process(None, getpriority_process(Some(getpid())).unwrap_or(0) + NICENESS);
        work()
    };
    std::thread::scope(|scope| {
        let thread = std::thread::Builder::new().name("seal".into()).spawn_scoped(scope, work);
        thread.map_err(Error::internal)?.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
    })
}

/// One bucket's failure does not stop the others.
fn build(replicas: &Replicas, tables: &[Table], orders: &[SealOrder], limits: SealLimits) -> Result<()> {
    let (store, mut done, mut outcome) = (&replicas.store, Vec::<Built>::new(), Ok(()));
    let mut built_at = None::<Instant>;
    for order @ SealOrder { key, seals, purges, .. } in orders {
        let Some(table) = tables.iter().find(|table| table.id == key.table) else { continue };
        let (is_wanted, hired) = (|| replicas.is_wanted(order), Mutex::new(Vec::new()));
        let hire = || replicas.sealer.builders.try_acquire().map(|permit| hired.lock().push(permit)).is_ok();
        let (built, turn) = loop {
            let turn = store.is_nearly_full().then(|| replicas.sealer.turn.lock());
            match store.build_seal_with(
                table,
                key.bucket,
                seals,
                *purges,
                limits,
                Crew::new(&is_wanted, &hire),
            ) {
                Err(error)
                    if error.code == Code::DiskFull
                        && built_at.is_some_and(|at| at.elapsed() < ROOM_WAIT) =>
                {
                    store.keep_built(std::mem::take(&mut done))?;
                    drop(turn);
                    std::thread::sleep(ROOM_WAIT / 16)
                }
                built => break (built, turn),
            }
        };
        match built {
            Ok(built) => {
                done.push(built);
                built_at = Some(Instant::now());
            }
            Err(error) if error.code == Code::Cancelled => {}
            Err(error) => outcome = Err(error),
        }
        if done.iter().map(Built::bytes).sum::<u64>() >= FRAME_BYTES || turn.is_some() {
            store.keep_built(std::mem::take(&mut done))?;
        }
    }
    store.keep_built(done).and(outcome)
}

impl Drop for Job {
    fn drop(&mut self) {
        for order in &self.orders {
            let (held, jobs) = (self.replicas.held(order), &self.replicas.sealer.jobs);
            match (held, self.measured.remove(&order.key)) {
                (Some(_), _) if !order.measures => jobs.lock().remove(&order.key),
                (Some(sealed), Some((ranges, None))) => {
                    jobs.lock().insert(order.key, SealProgress::Measured(sealed, ranges))
                }
                (Some(sealed), Some((ranges, Some(samples)))) => {
                    jobs.lock().insert(order.key, SealProgress::Sampled(sealed, ranges, samples))
                }
                _ => jobs.lock().insert(order.key, SealProgress::Failed),
            };
        }
    }
}
