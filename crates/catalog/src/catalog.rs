//! One coordinator's handle on the catalog.

use std::net::SocketAddr;
use std::ops::Deref;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use arc_swap::{ArcSwap, ArcSwapOption};
use berth_types::{Code, Epochs, Error, Result, Version};
use tokio::sync::{Mutex, mpsc, oneshot, watch};
use tokio::task::{JoinSet, spawn_blocking};
use tokio::time::{Instant, sleep, timeout};

use crate::eras::is_of_later_era;
use crate::format::{self, decode, encode};
use crate::log::{CasOutcome, Log, outcome_unknown};
use crate::pins::Pins;
use crate::sessions::{self, ObservedSession, RENEW_EVERY, Session};
use crate::spare::Spare;
use crate::spare_key::SpareKey;
use crate::store::{self, Embedded, Etcd, Reply, Store, Transaction, Write};
use crate::{
    Change, Doubt, EtcdConfig, Override, Presence, Reach, SessionId, SessionList, Snapshot, VersionGuard,
};

const READERS_MAX: usize = 4096;
const READ_WAIT_MAX: Duration = Duration::from_secs(5);
/// A further wait, if the store has failed no request meanwhile: then it is only slow, or this process is.
const SLOW_READ_WAIT_MAX: Duration = Duration::from_secs(15);
const CONFIRMATION_WAIT_MAX: Duration = Duration::from_secs(12);
/// Well over the time in which the session of a coordinator that stays away expires.
const ERA_WAIT_MAX: Duration = Duration::from_secs(40);
/// A coordinator stops vouching with the first reply that shows it a doubt. One that goes on is of an earlier build.
const VOUCHES_TO_CLEAR_A_DOUBT: u32 = 4;
const RECENT_FOR: Duration = Duration::from_secs(1);
const CHANGE_TRIES: u32 = 100;
/// A coordinator that starts replays this many at most, and the store keeps twice as many.
const ENTRIES_BETWEEN_CHECKPOINTS: u64 = 1000;

/// Reads and appends to the log. Cheap to clone. Its background work stops with the last clone.
#[derive(Clone)]
pub struct Catalog {
    shared: Arc<Shared>,
    readers: mpsc::Sender<oneshot::Sender<Result<()>>>,
    _tasks: Arc<JoinSet<()>>,
}

struct Shared {
    log: Log,
    epochs: Epochs,
    id: SessionId,
    /// Locked for the whole of a lease renewal.
    session: Mutex<Session>,
    /// For the next renewal.
    reach: parking_lot::Mutex<Reach>,
    /// When the last successful renewal began.
    last_renewal_began: parking_lot::Mutex<Instant>,
    /// When a read or a renewal last failed.
    last_failed: parking_lot::Mutex<Instant>,
    sessions: ArcSwap<SessionList>,
    pins: Pins,
    loads: Pins,
    /// Apart from any doubt of the store.
    trust: watch::Sender<Trust>,
    /// Renewals in a row that have found another coordinator vouching in spite of one.
    vouches_in_doubt: parking_lot::Mutex<u32>,
    /// The last era for which the workers' spares have been offered. None if it uses no spares.
    may_settle: parking_lot::Mutex<Option<Version>>,
    spare_ahead: Option<(Version, Version)>,
    /// With a version of the era in which it was read.
    spare_key: ArcSwapOption<(Version, SpareKey)>,
}

/// A version that stays readable on the workers until this is dropped.
pub struct Pinned {
    snapshot: Arc<Snapshot>,
    guard: Arc<VersionGuard>,
}

/// Whether the log is known to be no older than what the workers remember of it.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Trust {
    Confirmed,
    /// Reads and changes wait for a while.
    Unconfirmed,
    /// Reads and changes fail.
    Refused(Error),
}

impl Catalog {
    pub async fn embedded(dir: &Path) -> Result<Catalog> {
        Catalog::open(Box::new(Embedded::new(dir)), None).await
    }

    pub async fn etcd(config: EtcdConfig) -> Result<Catalog> {
        Catalog::open(Box::new(Etcd::new(&config).await?), None).await
    }

    /// Keeps a [spare](crate::spare) in `file`, and settles no era before [`Catalog::allow_settling`].
    pub async fn etcd_with_spare(config: EtcdConfig, file: &Path) -> Result<Catalog> {
        Catalog::open(Box::new(Etcd::new(&config).await?), Some(Spare(file.into()))).await
    }

    async fn open(store: Box<dyn Store>, spare: Option<Spare>) -> Result<Catalog> {
        let id = SessionId(rand::random());
        let session = Session {
            id,
            renewal: 0,
            oldest_pin: Version(0),
            oldest_load: Version(0),
            presence: None,
            unpinned: Vec::new(),
            reach: Reach::Unknown,
        };
        // Nothing is written until all has been found to be in a known format.
        read_sessions(&*store).await?;
        let may_settle = spare.as_ref().map(|_| Version(0));
        let log = Log::open(store, spare).await?;
        if may_settle.is_some() {
            SpareKey::of(&*log.store).await?;
        }
        let mut epochs = Epochs::default();
        if log.store.is_exclusive() {
            // Whoever had the file open before is gone.
            log.store.transact(Transaction::writing(vec![Write::Delete(sessions::read_all().keys)])).await?;
            epochs = log.begin_epoch().await?;
        }
        let trust = if log.is_in_doubt().await { Trust::Unconfirmed } else { Trust::Confirmed };
        let shared = Arc::new(Shared {
            spare_ahead: log.spare_ahead().await,
            spare_key: ArcSwapOption::empty(),
            log,
            epochs,
            id,
            session: Mutex::new(session),
            reach: Reach::Unknown.into(),
            last_renewal_began: Instant::now().into(),
            last_failed: Instant::now().into(),
            sessions: ArcSwap::default(),
            pins: Pins::default(),
            loads: Pins::default(),
            trust: watch::Sender::new(trust),
            vouches_in_doubt: 0.into(),
            may_settle: may_settle.into(),
        });
        // Before the first pin, so that any watermark that overlooks this session is below its pins.
        shared.renew_lease().await?;
        let (readers, queue) = mpsc::channel(READERS_MAX);
        let mut tasks = JoinSet::new();
        tasks.spawn(shared.clone().serve_readers(queue));
        tasks.spawn(shared.clone().keep_renewing());
        let saver = shared.clone();
        tasks.spawn(async move {
            // Or a restart would take the spare for proof.
            let _ = saver.trust.subscribe().wait_for(|it| *it == Trust::Confirmed).await;
            saver.log.keep_saving_spare().await
        });
        Ok(Catalog { shared, readers, _tasks: Arc::new(tasks) })
    }

    /// The newest version seen here, which is about half a second old at most while the store answers.
    pub fn cached(&self) -> Arc<Snapshot> {
        self.shared.log.cached()
    }

    /// [`Catalog::sync`] for whoever acts on which tables there are. A catalog that no worker has joined cannot
    /// know that: it may have lost its disk, and only a worker can tell it so.
    pub async fn latest(&self) -> Result<Arc<Snapshot>> {
        let snapshot = self.sync().await?;
        match snapshot.workers.is_empty() {
            true => {
                Err(Code::Unavailable
                    .error("no worker has sent a heartbeat yet, so the tables are not known"))
            }
            false => Ok(snapshot),
        }
    }

    /// A version with every change that was appended before the call. Concurrent callers share one read.
    pub async fn sync(&self) -> Result<Arc<Snapshot>> {
        loop {
            self.confirmed().await?;
            if !self.is_embedded() {
                self.read().await?;
            }
            // That very read may have met a new era, or a doubt.
            let snapshot = self.cached();
            if snapshot.is_era_settled() && self.doubt().is_none() {
                return Ok(snapshot);
            }
        }
    }

    /// Brings the cached version up to date, whether or not it is trusted.
    pub async fn read(&self) -> Result<()> {
        let (reader, outcome) = oneshot::channel();
        let mut read = std::pin::pin!(async {
            self.readers.send(reader).await.map_err(Error::internal)?;
            outcome.await.map_err(Error::internal)?
        });
        let began = Instant::now();
        let mut ended = timeout(READ_WAIT_MAX, &mut read).await;
        if ended.is_err() && *self.shared.last_failed.lock() < began {
            ended = timeout(SLOW_READ_WAIT_MAX, read).await;
        }
        let late = "the catalog is out of reach; a majority of etcd's members must be running";
        ended.map_err(|_| Code::Unavailable.error(late))?
    }

    /// The cached version if it was read from the store a moment ago, and otherwise [`Catalog::sync`].
    pub async fn recent(&self) -> Result<Arc<Snapshot>> {
        let is_recent = self.shared.last_renewal_began.lock().elapsed() < RECENT_FOR;
        let cached = self.cached();
        let is_sound = cached.is_era_settled() && self.doubt().is_none();
        if is_recent && is_sound { Ok(cached) } else { self.sync().await }
    }

    /// Like [`Catalog::sync`], and the watermark stays at or below it for as long as it is held.
    pub async fn pin(&self) -> Result<Pinned> {
        loop {
            self.sync().await?;
            let (snapshot, guard) = self.shared.pins.take(&self.shared.log);
            if snapshot.is_era_settled() {
                return Ok(Pinned { snapshot, guard: Arc::new(guard) });
            }
        }
    }

    /// The same version, with the drafts that were made since. A transaction that reads an old version still sees the
    /// tables that it creates.
    pub fn with_new_drafts(&self, pinned: &Pinned) -> Pinned {
        let snapshot = Arc::new(pinned.snapshot.with_drafts_of(&self.cached()));
        Pinned { snapshot, guard: pinned.guard.clone() }
    }

    /// Says that segments are being staged by the cached bucket maps or later ones. Moves that are planned
    /// from now on wait for it, since their learners would lack those segments.
    pub fn begin_load(&self) -> VersionGuard {
        self.shared.loads.take(&self.shared.log).1
    }

    /// Appends `change` if `version` is still the newest. After [`CasOutcome::Lost`] the cached snapshot is a
    /// later one. After any error but [`Code::OutcomeUnknown`] it was not appended, and never will be.
    pub async fn append(&self, version: Version, change: &Change) -> Result<CasOutcome> {
        self.confirmed().await?;
        let (shared, change) = (self.shared.clone(), change.clone());
        // It runs to its end even if the caller leaves, or the cached snapshot could miss what was written.
        let append = tokio::spawn(async move { shared.log.append(version, &change).await });
        let outcome = append.await.map_err(|error| Code::OutcomeUnknown.error(error.to_string()))??;
        if outcome != CasOutcome::Lost && self.doubt().is_some() {
            self.confirmed().await.map_err(|error| outcome_unknown(error.message))?;
        }
        Ok(outcome)
    }

    /// Appends what `decide` makes of the newest snapshot, asking again whenever another change comes first.
    pub async fn change(
        &self,
        mut decide: impl FnMut(&Snapshot) -> Result<Option<Change>>,
    ) -> Result<Option<Version>> {
        let mut snapshot = self.sync().await?;
        for tries in 0..CHANGE_TRIES {
            let Some(change) = decide(&snapshot)? else { return Ok(None) };
            if let CasOutcome::Won(version) = self.append(snapshot.version, &change).await? {
                return Ok(Some(version));
            }
            if tries % 4 == 3 {
                sleep(Duration::from_millis(rand::random_range(0..20))).await;
                self.sync().await?;
            }
            snapshot = self.cached();
        }
        Err(Code::Busy.error("the catalog is changing too fast for this to get in; try again"))
    }

    /// Lists this coordinator, in place of any earlier run of it. A failure is made good by a later lease renewal.
    pub async fn announce(&self, presence: Presence) {
        let address = presence.address;
        self.shared.session.lock().await.presence = Some(presence);
        let sessions = self.sessions();
        let is_earlier_run = |ObservedSession { session, .. }: &&ObservedSession| {
            session.id != self.session() && session.presence.as_ref().is_some_and(|it| it.address == address)
        };
        let announced = async {
            self.shared.end_sessions(sessions.all().filter(is_earlier_run).collect()).await?;
            self.shared.renew_lease().await
        };
        if let Err(error) = announced.await {
            tracing::warn!(%error, "cannot announce this coordinator yet");
        }
    }

    /// Those that have been heard from in the last few seconds, by name.
    pub fn coordinators(&self) -> Vec<Presence> {
        self.shared.sessions.load().coordinators()
    }

    /// The others learn of it by the next lease renewal.
    pub fn set_reach(&self, reach: Reach) {
        *self.shared.reach.lock() = reach;
    }

    pub fn sessions(&self) -> Arc<SessionList> {
        self.shared.sessions.load_full()
    }

    pub fn session(&self) -> SessionId {
        self.shared.id
    }

    pub fn is_embedded(&self) -> bool {
        self.shared.log.store.is_exclusive()
    }

    pub fn epochs(&self) -> &Epochs {
        &self.shared.epochs
    }

    pub fn trust(&self) -> Trust {
        self.shared.trust()
    }

    /// While there is one, the catalog is not [`Trust::Confirmed`].
    pub fn doubt(&self) -> Option<Doubt> {
        self.shared.log.store.doubt()
    }

    /// Tells every coordinator that, since `doubt` was raised, enough workers have known nothing later than `version`.
    pub async fn clear_doubt(&self, doubt: Doubt, version: Version) -> Result<()> {
        self.shared.log.clear_doubt(doubt, version).await
    }

    /// Takes back a refusal, for a catalog that has begun a new era since.
    pub fn trust_again(&self) {
        self.shared.trust.send_replace(Trust::Confirmed);
    }

    /// It does not take back a refusal.
    pub fn set_trust(&self, trust: Trust) {
        self.shared.trust.send_modify(|current| {
            if !matches!(current, Trust::Refused(_)) {
                *current = trust;
            }
        });
    }

    /// The versions of the log and of this coordinator's spare when it was opened, if the spare's was later.
    pub fn spare_ahead(&self) -> Option<(Version, Version)> {
        self.shared.spare_ahead
    }

    /// None if the catalog is embedded, or `snapshot` may still give way to a spare.
    pub async fn spare_for_workers(&self, snapshot: Arc<Snapshot>) -> Result<Option<Vec<u8>>> {
        if self.is_embedded() || !snapshot.is_era_settled() {
            return Ok(None);
        }
        // Once in an era, so that the last commits reach the workers while etcd is down too.
        let key = match self.shared.spare_key.load_full() {
            Some(key) if !is_of_later_era(snapshot.version, key.0) => key,
            _ => Arc::new((snapshot.version, SpareKey::of(&*self.shared.log.store).await?)),
        };
        self.shared.spare_key.store(Some(key.clone()));
        spawn_blocking(move || key.1.encrypt(&snapshot).map(Some)).await.map_err(Error::internal)?
    }

    /// The cached version, if it begins an era that a spare may still improve on.
    pub fn unsettled_era(&self) -> Option<Arc<Snapshot>> {
        Some(self.cached()).filter(|it| it.begins_era())
    }

    /// Goes on from a worker's spare, if that is sound and has what an unsettled era lacks.
    pub async fn offer_spare(&self, spare: impl AsRef<[u8]> + Send + 'static) -> Result<()> {
        let key = SpareKey::of(&*self.shared.log.store).await?;
        match spawn_blocking(move || key.decrypt(spare.as_ref())).await.map_err(Error::internal)? {
            Some(kept) => self.shared.log.bring_back(&kept).await,
            None => Ok(()),
        }
    }

    /// Says that the workers' spares have been offered to the era that begins at `version`.
    pub fn allow_settling(&self, version: Version) {
        *self.shared.may_settle.lock() = Some(version);
    }

    /// Keeps the log short. One coordinator calls it now and then.
    pub async fn checkpoint(&self) -> Result<()> {
        self.confirmed().await?;
        self.shared.log.checkpoint(ENTRIES_BETWEEN_CHECKPOINTS).await
    }

    async fn confirmed(&self) -> Result<()> {
        let began = Instant::now();
        while !self.cached().is_era_settled() {
            if began.elapsed() >= ERA_WAIT_MAX {
                return Err(Code::Unavailable.error(
                    "etcd has given up its last changes, and another coordinator or a worker may still have them; start those, or try again in a moment",
                ));
            }
            sleep(RENEW_EVERY / 5).await;
        }
        let began = Instant::now();
        while self.trust() == Trust::Unconfirmed && began.elapsed() < CONFIRMATION_WAIT_MAX {
            sleep(RENEW_EVERY / 10).await;
        }
        self.trust().check()
    }
}

impl Trust {
    pub fn check(self) -> Result<()> {
        match self {
            Trust::Confirmed => Ok(()),
            Trust::Unconfirmed => Err(Code::Unavailable.error(
                "too few workers have confirmed that this coordinator's catalog is up to date; start half of them",
            )),
            Trust::Refused(error) => Err(error),
        }
    }
}

impl Shared {
    fn trust(&self) -> Trust {
        match self.trust.borrow().clone() {
            Trust::Confirmed if self.log.store.doubt().is_some() => Trust::Unconfirmed,
            trust => trust,
        }
    }

    /// Each read answers those who asked before it began.
    async fn serve_readers(self: Arc<Self>, mut queue: mpsc::Receiver<oneshot::Sender<Result<()>>>) {
        let mut readers = Vec::new();
        while queue.recv_many(&mut readers, READERS_MAX).await > 0 {
            let outcome = self.noted(self.log.sync().await);
            for reader in readers.drain(..) {
                let _ = reader.send(outcome.clone());
            }
        }
    }

    /// A later build has taken the catalog over if its format is unknown, and this one must stop serving.
    fn noted(&self, outcome: Result<()>) -> Result<()> {
        let Err(error) = outcome else { return Ok(()) };
        *self.last_failed.lock() = Instant::now();
        if !format::is_unknown(&error) {
            return Err(error);
        }
        let refusal = Code::Unavailable.error(error.message);
        self.trust.send_replace(Trust::Refused(refusal.clone()));
        Err(refusal)
    }

    async fn keep_renewing(self: Arc<Self>) {
        let mut was_well = true;
        loop {
            sleep(RENEW_EVERY).await;
            let outcome = self.renew_lease().await;
            let is_superseded = outcome.as_ref().is_err_and(format::is_unknown);
            let outcome = self.noted(outcome);
            match &outcome {
                // Its session expires, so that it holds back neither the watermark nor the controller's work.
                Err(error) if is_superseded => return tracing::error!("{error}"),
                Err(error) if was_well => tracing::warn!(%error, "lost the catalog"),
                Ok(()) if !was_well => tracing::info!("the catalog is back"),
                _ => {}
            }
            was_well = outcome.is_ok();
            if let Err(failure) = &outcome {
                // The next renewal fails too if this does.
                let _ = self.log.follow_new_era(failure).await;
            } else if let Err(error) = self.settle_era().await {
                tracing::warn!(%error, "cannot settle the new era yet");
            }
        }
    }

    async fn settle_era(&self) -> Result<()> {
        let tip = self.log.cached();
        let is_allowed = self.may_settle.lock().is_none_or(|era| era == tip.version);
        if is_allowed && tip.may_settle_era(&self.sessions.load()) {
            self.log.append(tip.version, &Change::RetireWriters(Vec::new())).await?;
        }
        Ok(())
    }

    async fn renew_lease(&self) -> Result<()> {
        let mut session = self.session.lock().await;
        let began = Instant::now();
        session.renewal += 1;
        session.reach = self.reach();
        session.oldest_pin = self.pins.oldest(&self.log);
        session.unpinned = self.pins.gaps(&self.log);
        session.oldest_load = self.loads.oldest(&self.log);
        let writes = vec![Write::Put(self.id.key(), encode(&*session))];
        let renewal = Transaction { guard: None, writes, reads: vec![sessions::read_all()] };
        let (version, reply) = self.log.sync_with(renewal).await?;
        let sessions = Arc::new(self.sessions.load().next(version, sessions_in(reply)?));
        self.sessions.store(sessions.clone());
        *self.last_renewal_began.lock() = began;
        // Workers keep to a coordinator that answers, so this one may never hear them. An era asks them by itself.
        if !self.log.store.is_exclusive() && (sessions.vouches() || self.log.cached().begins_era()) {
            self.trust.send_if_modified(|trust| {
                let is_due = *trust == Trust::Unconfirmed;
                if is_due {
                    *trust = Trust::Confirmed;
                }
                is_due
            });
        }
        self.clear_doubt_without_workers(&sessions).await?;
        self.end_sessions(sessions.expired().collect()).await
    }

    /// If there are none, or an era asks them by itself, or they keep to a coordinator that knows nothing of doubts.
    async fn clear_doubt_without_workers(&self, sessions: &SessionList) -> Result<()> {
        let (doubt, tip) = (self.log.store.doubt(), self.log.cached());
        let is_vouched_for = {
            let mut vouches = self.vouches_in_doubt.lock();
            *vouches = if doubt.is_some() && sessions.vouches() { *vouches + 1 } else { 0 };
            *vouches >= VOUCHES_TO_CLEAR_A_DOUBT
        };
        match doubt {
            Some(doubt) if is_vouched_for || tip.begins_era() || tip.active_members().next().is_none() => {
                self.log.clear_doubt(doubt, tip.version).await
            }
            _ => Ok(()),
        }
    }

    fn reach(&self) -> Reach {
        if self.trust() != Trust::Confirmed {
            return Reach::Unknown;
        }
        match self.reach.lock().clone() {
            Reach::Unknown => Reach::AllBut(self.log.cached().members().map(|(worker, _)| worker).collect()),
            reach => reach,
        }
    }

    /// Deletes these sessions, except any that was renewed since it was read.
    async fn end_sessions(&self, sessions: Vec<&ObservedSession>) -> Result<()> {
        for ObservedSession { session, record, .. } in sessions {
            let key = session.id.key();
            let writes = vec![Write::Delete(store::only(&key))];
            let guard = Some((key, Some(record.clone())));
            self.log.store.transact(Transaction { guard, writes, reads: Vec::new() }).await?;
        }
        Ok(())
    }
}

impl Pinned {
    /// Keeps the version pinned, without the memory of its snapshot.
    pub fn guard(&self) -> Arc<VersionGuard> {
        self.guard.clone()
    }

    pub fn snapshot(&self) -> &Arc<Snapshot> {
        &self.snapshot
    }
}

impl Deref for Pinned {
    type Target = Snapshot;

    fn deref(&self) -> &Snapshot {
        &self.snapshot
    }
}

/// Gives up whatever changes etcd has lost: see `eras`. After an error, try again.
pub async fn begin_era(config: EtcdConfig, cause: Override) -> Result<()> {
    Log::open(Box::new(Etcd::new(&config).await?.unfenced()), None).await?.begin_era(cause).await
}

/// Where the coordinators are, for a worker that only knows etcd. Some may have stopped lately.
pub async fn coordinators_in(config: EtcdConfig) -> Result<Vec<SocketAddr>> {
    let sessions = SessionList::default().next(Version(0), read_sessions(&Etcd::new(&config).await?).await?);
    Ok(sessions.coordinators().iter().map(|presence| presence.address).collect())
}

async fn read_sessions(store: &dyn Store) -> Result<Vec<(Session, Vec<u8>)>> {
    sessions_in(store.transact(Transaction::reading(vec![sessions::read_all()])).await?)
}

/// Each with its record.
fn sessions_in(reply: Reply) -> Result<Vec<(Session, Vec<u8>)>> {
    reply.into_iter().flatten().map(|record| Ok((decode(&record)?, record))).collect()
}
