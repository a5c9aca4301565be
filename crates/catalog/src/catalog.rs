//! One coordinator's handle on the catalog.

use std::net::SocketAddr;
use std::ops::Deref;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use arc_swap::ArcSwap;
use berth_types::{ClusterId, Code, Error, Result, Version, WorkerId};
use futures::FutureExt;
use tokio::sync::{Mutex, mpsc, oneshot};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::appender::{Appender, Condition, Dater};
use crate::format::{self, decode, encode};
use crate::lock_line::{Lines, LockPlace};
use crate::log::{Log, Progress};
use crate::pins::Pins;
use crate::publisher::Publisher;
use crate::sessions::{self, ObservedSession, RENEW_EVERY, Session};
use crate::store::{self, Contact, Embedded, Etcd, Reply, Store, Transaction, Write};
use crate::{
    CasOutcome, Change, EtcdConfig, KeepersConfig, Presence, Reach, SessionId, SessionList, Snapshot,
    VersionGuard, WaiterId,
};

const READERS_MAX: usize = 4096;
const READ_WAIT_MAX: Duration = Duration::from_secs(5);
/// A further wait, if the store has failed no request meanwhile: then it is only slow, or this process is.
const SLOW_READ_WAIT_MAX: Duration = Duration::from_secs(15);
/// Then a read that is late has waited for the keepers.
const STORE_ANSWERED_WITHIN: Duration = Duration::from_secs(2);
const MEASURE_EVERY: Duration = Duration::from_secs(2);
const RECENT_FOR: Duration = Duration::from_secs(1);
/// At least. The store keeps those of two checkpoints.
const ENTRIES_BETWEEN_CHECKPOINTS: u64 = 1000;

/// Reads and appends to the log. Cheap to clone. Its background work stops with the last clone.
#[derive(Clone)]
pub struct Catalog {
    shared: Arc<Shared>,
    readers: mpsc::Sender<oneshot::Sender<Result<()>>>,
    appender: Appender,
    lines: Arc<Lines>,
    _tasks: Arc<JoinSet<()>>,
}

struct Shared {
    log: Arc<Log>,
    publisher: Arc<Publisher>,
    id: SessionId,
    /// Locked for the whole of a lease renewal.
    session: Mutex<Session>,
    /// For the next renewal.
    reach: parking_lot::Mutex<Reach>,
    /// When the last successful read began.
    last_read_began: parking_lot::Mutex<Option<Instant>>,
    /// When a read or a renewal last failed.
    last_failed: parking_lot::Mutex<Instant>,
    last_renewed: parking_lot::Mutex<Instant>,
    sessions: ArcSwap<SessionList>,
    pins: Pins,
    loads: Pins,
}

/// A version that stays readable on the workers until this is dropped.
pub struct Pinned {
    snapshot: Arc<Snapshot>,
    guard: Arc<VersionGuard>,
}

impl Catalog {
    /// Without `keepers`, it takes the store's word for everything.
    pub async fn embedded(dir: &Path, keepers: Option<KeepersConfig>) -> Result<Catalog> {
        Catalog::open(Box::new(Embedded::new(dir)), keepers).await
    }

    pub async fn etcd(config: EtcdConfig, keepers: Option<KeepersConfig>) -> Result<Catalog> {
        Catalog::open(Box::new(Etcd::new(&config).await?), keepers).await
    }

    async fn open(store: Box<dyn Store>, keepers: Option<KeepersConfig>) -> Result<Catalog> {
        let id = SessionId::draw();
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
        let log = Arc::new(Log::open(store).await?);
        let publisher = Arc::new(Publisher::new(log.clone(), keepers));
        if log.store.is_exclusive() {
            publisher.begin_run().await?;
            // Whoever had the file open before is gone.
            log.store.transact(Transaction::writing(vec![Write::Delete(sessions::read_all().keys)])).await?;
        }
        let shared = Arc::new(Shared {
            publisher,
            log,
            id,
            session: Mutex::new(session),
            reach: Reach::Unknown.into(),
            last_read_began: None.into(),
            last_failed: Instant::now().into(),
            last_renewed: Instant::now().into(),
            sessions: ArcSwap::default(),
            pins: Pins::default(),
            loads: Pins::default(),
        });
        // Before the first pin, so that any watermark that overlooks this session is below its pins.
        shared.renew_lease().await?;
        let (readers, queue) = mpsc::channel(READERS_MAX);
        let mut tasks = JoinSet::new();
        tasks.spawn(shared.clone().serve_readers(queue));
        tasks.spawn(shared.clone().keep_renewing());
        tasks.spawn(shared.clone().keep_reading());
        tasks.spawn(shared.clone().keep_measuring());
        let (appender, appending) = Appender::new(shared.log.clone(), shared.publisher.clone());
        tasks.spawn(appending);
        let lines = Lines::new(shared.log.clone(), appender.clone());
        tasks.spawn(lines.clone().keep_sweeping());
        Ok(Catalog { shared, readers, appender, lines, _tasks: Arc::new(tasks) })
    }

    /// An embedded catalog then serves nothing more, and its file says so: a coordinator elsewhere need not ask.
    pub async fn close(&self) -> Result<()> {
        self.shared.publisher.end_run().await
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

    /// A version with every change that was published before the call. Concurrent callers share one read.
    pub async fn sync(&self) -> Result<Arc<Snapshot>> {
        if !self.shared.publisher.is_current() {
            self.read().await?;
        }
        Ok(self.cached())
    }

    async fn read(&self) -> Result<()> {
        let (reader, outcome) = oneshot::channel();
        let mut read = std::pin::pin!(async {
            self.readers.send(reader).await.map_err(Error::internal)?;
            outcome.await.map_err(Error::internal)?
        });
        let (began, continuity) = (Instant::now(), self.shared.log.store.continuity());
        let mut ended = timeout(READ_WAIT_MAX, &mut read).await;
        if ended.is_err() && *self.shared.last_failed.lock() < began {
            ended = timeout(SLOW_READ_WAIT_MAX, &mut read).await;
        }
        while ended.is_err() && self.shared.publisher.site.progress.is_being_made() {
            ended = timeout(READ_WAIT_MAX, &mut read).await;
        }
        let has_store_answered = self.shared.last_renewed.lock().elapsed() < STORE_ANSWERED_WITHIN
            && self.shared.log.store.continuity() == continuity;
        let late = match has_store_answered || self.is_embedded() {
            true => "the catalog's keepers are out of reach; a majority of system.keepers must be running",
            false => "the catalog is out of reach; a majority of etcd's members must be running",
        };
        let late = || self.shared.publisher.obstacle().unwrap_or_else(|| Code::Unavailable.error(late));
        ended.map_err(|_| late())?
    }

    /// The cached version if it was read from the store a moment ago, or is embedded and lacks its keepers. Otherwise [`Catalog::sync`].
    pub async fn recent(&self) -> Result<Arc<Snapshot>> {
        let is_recent = self.shared.last_read_began.lock().is_some_and(|began| began.elapsed() < RECENT_FOR);
        // A worker whose disk has failed is no keeper again until its heartbeat is answered.
        let is_recent = is_recent || self.is_embedded() && self.shared.publisher.obstacle().is_some();
        if is_recent && self.check().is_ok() { Ok(self.cached()) } else { self.sync().await }
    }

    /// Like [`Catalog::sync`], and the watermark stays at or below it for as long as it is held.
    pub async fn pin(&self) -> Result<Pinned> {
        self.sync().await?;
        let (snapshot, guard) = self.shared.pins.take(&self.shared.log);
        Ok(Pinned { snapshot, guard: Arc::new(guard) })
    }

    /// The cached version, with the tables of a saved one.
    pub fn pin_as_of(&self, saved: &crate::SavedVersion, reader: crate::Reader) -> Result<Pinned> {
        let (newest, guard) = self.shared.pins.take(&self.shared.log);
        Ok(Pinned { snapshot: Arc::new(newest.as_of(saved, reader)?), guard: Arc::new(guard) })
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

    /// Appends `change` if `version` is still the newest.
    pub async fn append(&self, version: Version, change: &Change) -> Result<CasOutcome> {
        let cached = self.cached();
        let is_newest = move |now: &Arc<Snapshot>| now.version == version && Arc::ptr_eq(now, &cached);
        self.append_if(change.clone(), Box::new(is_newest), Box::new(|_| {})).await
    }

    /// Appends `change` if `condition` holds of what it would follow. After [`CasOutcome::Lost`] the cached snapshot has
    /// what came first. After any error but [`Code::OutcomeUnknown`] it was not appended, and never will be.
    pub async fn append_if(&self, change: Change, condition: Condition, date: Dater) -> Result<CasOutcome> {
        let version = self.appender.append_if(change, condition, date).await?;
        Ok(version.map_or(CasOutcome::Lost, CasOutcome::Won))
    }

    /// Appends what `decide` makes of all that it would follow, asking again whenever another change comes first.
    pub async fn change(
        &self,
        decide: impl FnMut(&Snapshot) -> Result<Option<Change>>,
    ) -> Result<Option<Version>> {
        self.sync().await?;
        self.appender.change(decide).await
    }

    pub fn lock_place(&self, waiter_id: WaiterId) -> LockPlace {
        self.lines.place(waiter_id)
    }

    /// Lists this coordinator, in place of any earlier run of it. A failure is made good by a later lease renewal.
    pub async fn announce(&self, presence: Presence) {
        let address = presence.address;
        self.shared.session.lock().await.presence = Some(presence);
        let sessions = self.sessions();
        let is_earlier_run = |ObservedSession { session, .. }: &&ObservedSession| {
            session.id != self.session() && session.address() == Some(address)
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

    /// None until this coordinator has read the log's key.
    pub fn envelopes(&self) -> Option<crate::Envelopes> {
        self.shared.log.key().ok().map(crate::Envelopes::new)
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

    /// An error unless the cached snapshot has been found to be no older than what the workers know.
    pub fn check(&self) -> Result<()> {
        self.shared.publisher.check()
    }

    /// An error if the log in the store has been unreadable for some seconds, and no repair is copying it.
    pub fn check_readable(&self) -> Result<()> {
        self.shared.publisher.site.check_readable()
    }

    /// Whether a member of etcd that has a leader has been heard in the last two seconds.
    pub fn contact(&self) -> Contact {
        *self.shared.log.store.contact().borrow()
    }

    /// Like [`Catalog::sync`], but it waits no longer once contact is lost.
    pub async fn sync_unless_cut_off(&self) -> Result<Arc<Snapshot>> {
        let mut contact = self.shared.log.store.contact();
        tokio::select! {
            biased;
            true = contact.wait_for(|contact| contact.is_lost).map(|lost| lost.is_ok()) => Err(Contact::error()),
            snapshot = self.sync() => snapshot,
        }
    }

    /// Takes note of a worker's heartbeat, with what its disk remembers. An error if it must not be answered.
    pub async fn hear(
        &self,
        name: &str,
        address: SocketAddr,
        seen: Option<(ClusterId, Version)>,
    ) -> Result<()> {
        let publisher = &self.shared.publisher;
        if publisher.note_caller(name, address, seen) {
            match self.sync().await {
                Err(error) if publisher.note_witness(&error, seen) => self.sync().await?,
                synced => synced?,
            };
            let is_ours = seen.is_some_and(|(cluster, _)| cluster == self.cached().cluster);
            if is_ours && publisher.question_stranger(name, address).await
                || publisher.judge_caller(name, seen)?
            {
                self.sync().await?;
            }
        }
        Ok(())
    }

    /// Looks after the keepers, now and then. Only the leader replaces them, and has the watermark wait for them.
    pub async fn tend_keepers(&self, is_leader: bool, missed_by_others: &[Vec<WorkerId>]) {
        self.shared.publisher.tend(is_leader, missed_by_others).await
    }

    /// Gives the log to workers that have just joined, if they are keepers or should be.
    pub async fn seat_keepers(&self) {
        self.shared.publisher.seat().await
    }

    /// The names of the workers that keep the log.
    pub fn keepers(&self) -> Vec<String> {
        self.shared.publisher.keepers()
    }

    /// Whether it is up to date, and has most of its keepers.
    pub async fn needs_no_help(&self) -> bool {
        self.shared.publisher.check_needs_no_help().await.is_ok()
    }

    /// Gives up all versions after `kept`, if the catalog is held up and that is the newest that can be found.
    pub async fn accept_loss(&self, kept: Version) -> Result<()> {
        self.shared.publisher.accept_loss(kept).await
    }

    /// Keeps the log short. One coordinator calls it now and then.
    pub async fn checkpoint(&self) -> Result<()> {
        self.check()?;
        self.shared.log.checkpoint(ENTRIES_BETWEEN_CHECKPOINTS).await
    }
}

impl Shared {
    /// Each read answers those who asked before it began.
    async fn serve_readers(self: Arc<Self>, mut queue: mpsc::Receiver<oneshot::Sender<Result<()>>>) {
        let mut readers = Vec::new();
        while queue.recv_many(&mut readers, READERS_MAX).await > 0 {
            let outcome = self.noted(self.publisher.sync().await);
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
        Err(self.publisher.refuse(error.message))
    }

    /// Keeps the cached snapshot fresh, and finishes an append whose coordinator has left it half done. Queries' reads
    /// usually make that needless, and they cost the store no write.
    async fn keep_reading(self: Arc<Self>) {
        loop {
            if let Some(began) = self.publisher.followed_at().filter(|began| began.elapsed() < RENEW_EVERY) {
                *self.last_read_began.lock() = Some(began);
                sleep_until(began + RENEW_EVERY).await;
                continue;
            }
            let began = Instant::now();
            if self.noted(self.publisher.follow_store().await).is_ok() {
                *self.last_read_began.lock() = Some(began);
            }
            sleep(RENEW_EVERY).await;
        }
    }

    async fn keep_measuring(self: Arc<Self>) {
        loop {
            self.log.store.measure().await;
            sleep(MEASURE_EVERY).await;
        }
    }

    async fn keep_renewing(self: Arc<Self>) {
        let mut was_well = true;
        loop {
            sleep(RENEW_EVERY).await;
            let outcome = self.renew_lease().await;
            if let Some(refusal) = self.publisher.refusal() {
                // Its session expires, so that it holds back neither the watermark nor the controller's work.
                return tracing::error!("{refusal}");
            }
            let outcome = self.noted(outcome);
            match &outcome {
                Err(error) if was_well => tracing::warn!(%error, "lost the catalog"),
                Ok(()) if !was_well => tracing::info!("the catalog is back"),
                _ => {}
            }
            was_well = outcome.is_ok();
        }
    }

    async fn renew_lease(&self) -> Result<()> {
        let mut session = self.session.lock().await;
        // A session that opens after this renewal finds this version published.
        let version = self.log.cached().version;
        let oldest_kept = self.publisher.oldest_kept().unwrap_or(Version(u64::MAX));
        session.renewal += 1;
        session.reach = self.reach();
        session.oldest_pin = self.pins.oldest(&self.log).min(oldest_kept);
        session.unpinned = self.pins.gaps(&self.log);
        session.unpinned.iter_mut().for_each(|gap| gap.end = gap.end.min(oldest_kept));
        session.unpinned.retain(|gap| !gap.is_empty());
        session.oldest_load = self.loads.oldest(&self.log);
        let progress = &self.publisher.site.progress;
        let mut writes = vec![Write::Put(self.id.key(), encode(&*session))];
        writes.extend(progress.note(&session));
        let reads = vec![sessions::read_all(), Progress::read()];
        let mut reply =
            self.log.store.transact(Transaction { writes, ..Transaction::reading(reads) }).await?;
        progress.hear(self.id, &reply.remove(1));
        *self.last_renewed.lock() = Instant::now();
        let sessions = Arc::new(self.sessions.load().next(version, sessions_in(reply)?));
        self.sessions.store(sessions.clone());
        self.end_sessions(sessions.expired().collect()).await
    }

    fn reach(&self) -> Reach {
        if self.publisher.check().is_err() {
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
            let guards = vec![(key, Some(record.clone()))];
            self.log.store.transact(Transaction { guards, ..Transaction::writing(writes) }).await?;
        }
        Ok(())
    }
}

impl Pinned {
    /// In which one of its tables is read by a later definition.
    pub fn redefining(mut self, table: &Arc<berth_types::Table>) -> Pinned {
        let state = Arc::make_mut(&mut Arc::make_mut(&mut self.snapshot).tables[&table.name]);
        state.table = table.clone();
        state.columns.resize(table.columns.len(), Default::default());
        self
    }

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
