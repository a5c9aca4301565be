//! A worker's side of replication: it takes commits, repairs and compacts its replicas, and lets queries read them.
//!
//! Replicas have no leader and no log to follow. The catalog names each bucket's contents by a *head*, and a worker
//! either can *prove* a head, with the links and segments that lead to it, or cannot.
//!
//! | Module | Idea |
//! |---|---|
//! | `commit`, `gaps`, `checks` | stages, checks and links a coordinator's commits |
//! | `heartbeat`, `desired_state` | learns which heads it should have |
//! | `repair`, `pull`, `stalls` | anti-entropy: fetches the heads that it lacks from its peers |
//! | `read_replicas` | fetches a large bucket before any query is sent to read it here |
//! | `mend` | pieces together a head that no one peer can prove |
//! | `sealing` | builds, copies and installs sealed files |
//! | `transfer`, `manifests`, `peers` | moves links, segments and files between workers, through a coordinator if need be |
//! | `maintenance`, `sweeping`, `disk` | compaction, garbage collection, scrubbing, and the disk's health |
//! | `keeping`, `kept_log` | keeps the catalog's log for the coordinators |
//! | `snapshots`, `held_repair` | holds, fetches, mends and measures the old heads that snapshots have |
//! | `views` | which rows it keeps materialized views' rollups of |
//!
//! Invariant: a read gets exactly the heads that it names, or is refused. So a replica that is behind, or whose disk
//! was wiped or restored, can cost time but cannot give a wrong answer.

mod checks;
mod commit;
mod counts;
mod desired_state;
mod disk;
mod download;
mod folder;
mod footprint;
mod gaps;
mod heartbeat;
mod held_repair;
mod identity;
mod keeping;
mod kept_log;
mod leftovers;
mod maintenance;
mod manifests;
mod mend;
mod metrics;
mod pace;
mod peers;
mod pull;
mod read_replicas;
mod readout;
mod repair;
mod rounds;
mod sealing;
mod snapshots;
mod stalls;
mod survey;
mod survivors;
mod sweeping;
mod transfer;
mod views;

use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use berth_protocol::data::Addressee;
use berth_rpc::{Call, Network, Router};
use berth_storage::{Contents, SavedHead, Scanner, Store};
use berth_types::{Bucket, ClusterId, Code, Error, Head, ReplicaKey, Result, Scan, TableId, WorkerId};
use parking_lot::Mutex;
use rustc_hash::FxHashSet;
use tokio::sync::{Notify, Semaphore, watch};

use crate::checks::Checks;
use crate::commit::LogWriter;
use crate::desired_state::Current;
use crate::disk::Fault;
use crate::heartbeat::Contact;
use crate::identity::Identity;
use crate::keeping::Keeping;
use crate::metrics::Counters;
use crate::pace::Pace;
use crate::peers::Detours;
use crate::pull::{KEYS_PER_PULL, Pulls};
use crate::sealing::Sealer;
use crate::stalls::Stalls;
use crate::sweeping::Sweeper;
use crate::transfer::PAGES_SERVED_MAX;
pub use crate::views::HeldView;
use crate::views::WantedRollups;

/// How long a query waits for heads that are being fetched.
const READ_WAIT: Duration = Duration::from_secs(10);
/// How long it waits for a replica that is under repair: another replica can answer sooner.
const READ_WAIT_LAGGING: Duration = Duration::from_millis(200);

pub struct Config {
    pub name: String,
    pub zone: String,
    pub address: SocketAddr,
    pub cores: u32,
    pub data_dir: PathBuf,
    pub cache_bytes: usize,
    pub coordinators: watch::Receiver<Vec<SocketAddr>>,
}

/// A worker's store, with the tasks that keep it in its desired state.
pub struct Replicas {
    config: Config,
    network: Network,
    /// Where calls are made and answered, whichever thread reads.
    runtime: tokio::runtime::Handle,
    store: Arc<Store>,
    wanted_rollups: Mutex<Option<Arc<WantedRollups>>>,
    identity: Identity,
    keeping: Keeping,
    log_writer: LogWriter,
    checks: Checks,
    pulls: Pulls,
    followed: read_replicas::Followed,
    detours: Detours,
    stalls: Mutex<Stalls>,
    mend_rests: Mutex<mend::Rests>,
    sweeper: Arc<Mutex<Sweeper>>,
    sealer: Sealer,
    snapshots: snapshots::Snapshots,
    held_repair: held_repair::HeldRepair,
    /// Pages and ranges that are being read for peers.
    serving: Semaphore,
    download_writes: Semaphore,
    pace: Pace,
    current: watch::Sender<Option<Current>>,
    contact: Contact,
    /// The one that last answered a heartbeat.
    coordinator: Mutex<Option<SocketAddr>>,
    /// Replicas of its desired state that it cannot serve yet.
    lagging: Mutex<FxHashSet<ReplicaKey>>,
    /// Notified when no peer has what this worker lacks.
    stuck: Notify,
    has_caught_up: AtomicBool,
    /// The last pass of repair ran out of time while rows were coming.
    is_far_behind: AtomicBool,
    /// Since it started, it has asked its peers for what open commits have staged.
    has_restaged: AtomicBool,
    disk_fault: watch::Sender<Option<Fault>>,
    counters: Counters,
}

impl Replicas {
    /// Blocks while it reads the disk. Call it within the runtime that does the I/O.
    pub fn open(config: Config, network: Network) -> Result<Arc<Replicas>> {
        let identity = Identity::open(&config.data_dir, &config.name)?;
        let store = Store::open(&config.data_dir.join(folder::PACKS), config.cache_bytes)?;
        Ok(Arc::new(Replicas {
            sealer: Sealer::new(&config),
            download_writes: Semaphore::new(1),
            pace: Pace::new(config.cores),
            serving: Semaphore::new(PAGES_SERVED_MAX),
            checks: Checks::new(config.cores.max(1) as usize),
            wanted_rollups: Mutex::default(),
            keeping: Keeping::open(&config.data_dir),
            config,
            network,
            runtime: tokio::runtime::Handle::current(),
            store,
            identity,
            log_writer: LogWriter::start()?,
            pulls: Pulls::default(),
            followed: Default::default(),
            snapshots: Default::default(),
            held_repair: Default::default(),
            detours: Detours::default(),
            stalls: Mutex::default(),
            mend_rests: Mutex::default(),
            sweeper: Arc::default(),
            current: watch::Sender::new(None),
            contact: Contact::default(),
            coordinator: Mutex::default(),
            lagging: Mutex::default(),
            stuck: Notify::new(),
            has_caught_up: AtomicBool::new(false),
            is_far_behind: AtomicBool::new(false),
            has_restaged: AtomicBool::new(false),
            disk_fault: watch::Sender::new(None),
            counters: Counters::default(),
        }))
    }

    pub fn route(self: &Arc<Self>, router: &mut Router) {
        self.route_commits(router);
        self.route_counts(router);
        self.route_gaps(router);
        self.route_pulls(router);
        self.route_read_replicas(router);
        self.route_transfers(router);
        self.route_seals(router);
        self.route_manifests(router);
        self.route_readouts(router);
        self.route_clock(router);
        self.route_cancels(router);
        self.route_keeping(router);
        self.route_survivors(router);
        self.route_snapshots(router);
    }

    /// Never returns.
    pub async fn maintain(self: Arc<Self>) {
        tokio::join!(
            self.keep_sending_heartbeats(),
            self.keep_repairing(),
            self.keep_restaging(),
            self.keep_salvaging(),
            self.keep_installing_seals(),
            self.keep_compacting(),
            self.keep_fetching_snapshots(),
            self.keep_indexing(),
            self.keep_scrubbing(),
            self.keep_probing(),
            self.keep_measuring(),
            self.keep_listing_rollups(),
        );
    }

    /// None until a coordinator has answered.
    pub fn identity(&self) -> Option<(ClusterId, WorkerId)> {
        self.identity.joined()
    }

    /// Exactly these heads, in order. What it lacks it fetches from the peers that `coordinator` names, and
    /// it refuses the buckets that it still cannot prove after a bounded wait.
    pub async fn read(
        self: &Arc<Self>,
        coordinator: SocketAddr,
        table: TableId,
        heads: &[(Bucket, Head)],
    ) -> Result<Vec<Contents>, Vec<Bucket>> {
        let missing = match self.store.try_read(table, heads) {
            Ok(contents) => {
                self.pace.note_query(tokio::time::Instant::now());
                return Ok(contents);
            }
            Err(missing) => missing,
        };
        let key = |bucket| ReplicaKey { table, bucket };
        let is_lagging = self.current.borrow().is_none()
            || missing.iter().any(|&bucket| self.lagging.lock().contains(&key(bucket)));
        let wants = self.store.lacking(heads.iter().map(|&(bucket, head)| (key(bucket), head)));
        let saved = self.saved_among(&wants);
        // The bulk of a repair is left to the background, where its rate is bounded.
        if !is_lagging || missing.len() <= KEYS_PER_PULL && !self.pace.is_downloading() {
            let wait = if is_lagging { READ_WAIT_LAGGING } else { READ_WAIT };
            let _ = tokio::time::timeout(wait, self.obtain_to_read(coordinator, wants, &saved)).await;
        }
        let mut lacking = self.store.lacking(heads.iter().map(|&(bucket, head)| (key(bucket), head)));
        lacking
            .retain(|&(key, head)| !self.store.unheld([SavedHead { key, head, generation: 0 }]).is_empty());
        let read = match self.store.try_read(table, heads) {
            Err(evicted) if lacking.is_empty() => {
                self.read_evicted(table, heads).await.unwrap_or(Err(evicted))
            }
            Err(_) => Err(lacking.into_iter().map(|(key, _)| key.bucket).collect()),
            read => read,
        };
        read.inspect_err(|_| {
            self.counters.refused_reads.fetch_add(1, Relaxed);
        })
    }

    /// Blocks. A damaged segment ends it with [`Code::Unavailable`], and is then repaired.
    pub fn scan(&self, contents: impl Into<Arc<[Contents]>>, scan: &Scan) -> Scanner {
        self.store.scan(contents, scan)
    }

    /// For backups, which read whole parts. Writes go through [`Replicas::stage`].
    pub fn store(&self) -> &Arc<Store> {
        &self.store
    }

    fn check_cluster(&self, cluster: ClusterId) -> Result<()> {
        match self.identity.cluster() {
            Some(own) if own == cluster => Ok(()),
            Some(own) => {
                Err(Code::Unavailable.error(format!("{} belongs to cluster {own}", self.config.name)))
            }
            None => Err(Code::Unavailable.error(format!("{} has not joined yet", self.config.name))),
        }
    }

    /// Whether this is the worker that the caller counts on, and fit to be counted on.
    pub fn check_addressee(&self, to: Addressee) -> Result<()> {
        self.check_disk()?;
        self.check_cluster(to.cluster)?;
        match self.identity() {
            Some((_, own)) if own == to.worker => Ok(()),
            Some(_) => Err(Code::Unavailable.error(format!("{} has its address now", self.config.name))),
            None => {
                Err(Code::Unavailable
                    .error(format!("{} has had no reply to a heartbeat yet", self.config.name)))
            }
        }
    }

    /// `timeout` bounds the peer's silence, and `deadline` the wait for one that answers probes and nothing else.
    async fn call_within<T>(
        &self,
        to: SocketAddr,
        call: &impl Call<Reply = Result<T>>,
        timeout: Duration,
        deadline: Duration,
    ) -> Result<T> {
        let reply = tokio::time::timeout(deadline, self.network.peer(to).call(call, timeout)).await;
        reply.map_err(|_| Code::Unavailable.error(format!("{to} did not answer in time")))??
    }

    /// Runs `work` off the I/O thread.
    async fn on_disk<T: Send + 'static>(&self, work: impl FnOnce(&Store) -> T + Send + 'static) -> Result<T> {
        let store = self.store.clone();
        self.runtime.spawn_blocking(move || work(&store)).await.map_err(Error::internal)
    }
}
