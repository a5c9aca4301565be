//! This coordinator's store, network and cipher, as the [keepers' protocol](berth_keepers) uses them.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use berth_keepers::{
    Ballot, Candidate, Chain, Checkpoint, Entry, Obstacle, Position, Reply, Request, Seat, Step, Term, choose,
};
use berth_protocol::keepers::{AskKeeper, AskKeeperInBulk};
use berth_rpc::{Network, Symptom};
use berth_types::{ClusterId, Code, Error, Result, Version};
use futures::FutureExt;
use futures::future::Either;
use itertools::Itertools;
use parking_lot::Mutex;
use tokio::task::spawn_blocking;
use tokio::time::{Instant, timeout};

use crate::MemberState;
use crate::cipher::{Key, OuterKey, Place};
use crate::format::{decode, encode};
use crate::log::{Applied, Encoded, Found, Log, Progress, rewritten, under_repair};
use crate::runs::Runs;

pub(crate) const SILENCE_MAX: Duration = Duration::from_secs(2);
/// For a keeper that answers probes while its disk hangs.
pub(crate) const CALL_TIME_MAX: Duration = Duration::from_secs(8);
/// A copy fills its link, where TCP can take seconds to send a lost packet again.
const COPY_SILENCE_MAX: Duration = Duration::from_secs(10);
const BULK_CALL_TIME_MAX: Duration = Duration::from_secs(300);
/// Long enough for a repair, or for a read that has met a trim to be made again.
const UNREADABLE_MAX: Duration = Duration::from_secs(3);
const CONTROL_BYTES_MAX: usize = 256 << 10;
pub(crate) const EMPTY: &str = "the catalog is empty. If this cluster has had workers, start those that have their disks, which \
                     bring it back. To start a new cluster, empty every node's data directory, and run `berth coordinator \
                     --config FILE --vouch new`";

#[derive(Clone)]
pub struct KeepersConfig {
    pub network: Network,
    /// That of the credentials as they are now. It opens what keepers hold once the store is lost.
    pub outer_key: Arc<dyn Fn() -> OuterKey + Send + Sync>,
    /// Names the machine and the port where this coordinator listens, and where no other can run meanwhile.
    pub home: String,
    pub data_dir: PathBuf,
    /// Whether an operator has said so. Otherwise a catalog without workers has lost its disk.
    pub is_new_cluster: Arc<dyn Fn() -> bool + Send + Sync>,
}

pub(crate) struct Site {
    pub log: Arc<Log>,
    pub config: Option<KeepersConfig>,
    /// Workers that have called from another address than the catalog has for them.
    pub callers: Mutex<BTreeMap<String, SocketAddr>>,
    /// While no worker has joined here: the cluster of one that has called, or of the store.
    pub sought: Mutex<Option<ClusterId>>,
    /// By name, why workers have not answered when they were last asked.
    pub failures: Arc<Mutex<BTreeMap<String, String>>>,
    /// By name, what each keeper has last said of its [room](Status::room_bytes).
    pub rooms: Arc<Mutex<BTreeMap<String, Option<u64>>>>,
    /// Names and addresses at which a call has been turned away. Unlike silence, that shows that no such keeper ran there.
    vacated: Arc<Mutex<BTreeSet<(String, SocketAddr)>>>,
    /// Whether the store's tip, when last read, was one that any two workers alone may have been told of. The raise that
    /// follows it is not published before there are keepers, so the cached snapshot does not tell.
    awaits_all_workers: AtomicBool,
    pub progress: Progress,
    /// The store's continuity before the last read that the keepers bore out.
    pub borne_out: Mutex<Option<u64>>,
    /// When the reads of the store began to fail, when the last did, and why.
    unreadable: Mutex<Option<(Instant, Instant, Error)>>,
    /// Other coordinators' repairs have had their time.
    pub may_outbid: AtomicBool,
    /// That of the term that was published here when the last repair began.
    pub published_ballot: Mutex<Ballot>,
    /// The last ballot that was claimed here, and the outer key of that moment.
    last_claim: Mutex<Option<(Ballot, OuterKey)>>,
    /// By name, the last ballot in which a repair here has sent a term without that keeper.
    unseated: Mutex<BTreeMap<String, Ballot>>,
    /// Those of an embedded store.
    pub runs: OnceLock<Runs>,
}

impl Site {
    pub fn new(log: Arc<Log>, config: Option<KeepersConfig>) -> Site {
        Site {
            log,
            config,
            callers: Mutex::default(),
            sought: Mutex::default(),
            failures: Arc::default(),
            rooms: Arc::default(),
            vacated: Arc::default(),
            awaits_all_workers: false.into(),
            progress: Progress::default(),
            borne_out: Mutex::default(),
            unreadable: Mutex::default(),
            may_outbid: false.into(),
            published_ballot: Mutex::default(),
            last_claim: Mutex::default(),
            unseated: Mutex::default(),
            runs: OnceLock::new(),
        }
    }

    pub fn has_claimed_after(&self, earlier: Ballot) -> bool {
        self.last_claim.lock().is_some_and(|(ballot, _)| ballot > earlier)
    }

    pub fn cluster(&self) -> ClusterId {
        let cached = self.log.cached();
        self.sought.lock().filter(|_| cached.workers.is_empty()).unwrap_or(cached.cluster)
    }

    /// None for the cluster that a coordinator has begun on finding the store empty.
    pub fn own(&self, found: Option<Found>) -> Result<Option<Found>> {
        let Some(found) = found else { return Ok(None) };
        let (stored, cached) = (&found.tip.snapshot, self.log.cached());
        if stored.cluster == self.cluster() {
            return Ok(Some(found));
        }
        if stored.workers.is_empty() {
            let is_open_to_any = cached.workers.is_empty() && self.sought.lock().is_none();
            return Ok(is_open_to_any.then_some(found));
        }
        if !cached.workers.is_empty() {
            return Err(rewritten());
        }
        // Another coordinator has brought it back, and its keepers answer only to its own id.
        *self.sought.lock() = Some(stored.cluster).filter(|cluster| *cluster != cached.cluster);
        Ok(Some(found))
    }

    pub fn check_readable(&self) -> Result<()> {
        let lasting =
            self.unreadable.lock().clone().filter(|(first, last, _)| *last - *first > UNREADABLE_MAX);
        lasting.filter(|_| !self.progress.is_being_made()).map_or(Ok(()), |(.., why)| Err(why))
    }

    fn note_read(&self, read: Result<Option<Found>>) -> Result<Option<Found>> {
        let read = read.and_then(|found| self.own(found));
        let why = match &read {
            Ok(Some(_)) => None,
            Ok(None) => Some(Code::Unavailable.error("the catalog is yet to be repaired from its keepers")),
            Err(error) => Some(error.clone()),
        };
        let (mut unreadable, now) = (self.unreadable.lock(), Instant::now());
        let first = unreadable.as_ref().map_or(now, |(first, ..)| *first);
        *unreadable = why.map(|why| (first, now, why));
        read
    }

    /// Says what would end it.
    pub fn describe(&self, obstacle: Obstacle, found: Option<Version>, seen: Version) -> Error {
        let with_cause = |name: String| match self.failures.lock().get(&name) {
            Some(why) => format!("{name} ({why})"),
            None => name,
        };
        let cached = self.log.cached();
        let cause = match obstacle {
            Obstacle::Silent(names) => format!(
                "too few workers have confirmed that the catalog is up to date: unless another coordinator serves, \
                 start {}, or empty workers of those names. Empty ones give up any commit that only \
                 the lost disks have: first make sure that no other worker's disk has been put back to an older state",
                names.into_iter().sorted().map(with_cause).join(", ")
            ),
            Obstacle::FewWorkers if found.is_none() => EMPTY.into(),
            Obstacle::FewWorkers if self.awaits_all_workers.load(Relaxed) => {
                let names = cached.active_members().map(|(_, member)| member.name.clone());
                let silent = Vec::from_iter(names.filter(|name| !self.rooms.lock().contains_key(name)));
                return self.describe(Obstacle::Silent(silent), found, seen);
            }
            Obstacle::FewWorkers => {
                "too few workers have confirmed that the catalog is up to date: start most of them".into()
            }
            Obstacle::Tie => {
                "the catalog's keepers have two changes for its last version: start them all".into()
            }
            Obstacle::Unfenced(seats) => return describe_unfenced(&seats, found.unwrap_or_default()),
            Obstacle::Lost => "the catalog is behind its workers: put its newest copy back".into(),
        };
        let known_lost = |found: Version| match seen > found {
            true => format!("versions {} to {seen}, and any later ones", found.0 + 1),
            false => "any later versions that only the missing disks have".into(),
        };
        let way_on = found.map(|found| {
            format!(
                ". If that cannot be, `berth coordinator --config FILE --accept-loss-after {found}` goes on from version \
                 {found}, and gives up {}",
                known_lost(found)
            )
        });
        Code::Unavailable.error(cause + &way_on.unwrap_or_default())
    }

    pub fn own_outer_key(&self) -> OuterKey {
        self.config.as_ref().map_or_else(|| OuterKey::new(&[], 0), |config| (config.outer_key)())
    }

    /// The one under which keepers get checkpoints in this term, if that is known.
    pub fn outer_key_of(&self, term: &Term) -> Option<OuterKey> {
        let claimed = self.last_claim.lock().filter(|(ballot, _)| *ballot == term.ballot);
        claimed.map(|(_, outer)| outer).or_else(|| self.log.outer_key_of(term.ballot))
    }

    fn outer_key_for(&self, term: &Term) -> OuterKey {
        self.outer_key_of(term).unwrap_or_else(|| self.own_outer_key())
    }
}

impl berth_keepers::Site for Site {
    type Catalog = Arc<Applied>;

    fn position(catalog: &Arc<Applied>) -> Position {
        catalog.position
    }

    fn ask(
        &self,
        name: &str,
        address: SocketAddr,
        request: &Request,
    ) -> impl Future<Output = Option<Reply>> + use<> {
        let call = AskKeeper {
            cluster: self.cluster(),
            name: name.into(),
            request: request.clone(),
            asks_room: true,
        };
        let sent = self.config.as_ref().map(|config| config.network.peer(address)).map(|peer| {
            if !is_bulky(request) {
                return Either::Right(timeout(CALL_TIME_MAX, peer.call(&call, SILENCE_MAX)).map(Result::ok));
            }
            // It is sent even if nobody waits for the reply.
            let copying = self.progress.copies.begin(Some(address));
            let silence_max = if matches!(request, Request::Fetch) { SILENCE_MAX } else { COPY_SILENCE_MAX };
            let reply = timeout(BULK_CALL_TIME_MAX, peer.call(&AskKeeperInBulk(call), silence_max));
            Either::Left(tokio::spawn(reply.inspect(|_| drop(copying))).map(|ended| ended.ok()?.ok()))
        });
        let (rooms, vacated) = (self.rooms.clone(), self.vacated.clone());
        let (cached, failures, name) = (self.log.cached(), self.failures.clone(), name.to_owned());
        async move {
            let reply = sent?.await;
            let is_turned_away = match &reply {
                Some(Err(error)) => error.symptom != Symptom::Other,
                reply => matches!(reply, Some(Ok(Err(_)))),
            };
            if is_turned_away {
                vacated.lock().insert((name.clone(), address));
            }
            let reply = match reply {
                Some(Err(error)) => Err(error.to_string()),
                Some(Ok(reply)) => reply.map_err(|error| error.message),
                None => Err("no answer in time".into()),
            };
            let mut reply = reply.map_err(|why| failures.lock().insert(name.clone(), why)).ok()?;
            rooms.lock().insert(name.clone(), reply.status.room_bytes);
            // Any key of a worker can claim a version. The members are witnesses enough.
            if reply.status.seen > cached.version
                && !cached.workers.is_empty()
                && cached.member_named(&name).is_none()
            {
                reply.status.seen = Version(0);
            }
            Some(reply)
        }
    }

    async fn wait_for_copy(&self, address: SocketAddr) -> bool {
        self.progress.copies.wait_for(address).await
    }

    fn workers(&self) -> Vec<(String, SocketAddr)> {
        let cached = self.log.cached();
        let members = cached.workers.iter().filter(|member| member.state != MemberState::Removed);
        members
            .map(|member| (member.name.clone(), member.address))
            .chain(self.callers.lock().clone())
            .collect()
    }

    fn is_member(&self, catalog: &Arc<Applied>, name: &str, address: SocketAddr) -> bool {
        catalog.snapshot.member_named(name).is_some_and(|(_, member)| member.address == address)
    }

    fn are_most(&self, has_answered: &dyn Fn(&str) -> bool) -> bool {
        let cached = self.log.cached();
        match self.awaits_all_workers.load(Relaxed) {
            _ if self.config.is_none() => true,
            true => cached.active_members().all(|(_, member)| has_answered(&member.name)),
            false => cached.most_workers(|member| has_answered(&member.name)),
        }
    }

    fn choose(&self, catalog: &Arc<Applied>, present: Vec<Seat>) -> Vec<Seat> {
        let candidate = |seat: Seat| {
            let (_, member) = catalog.snapshot.member_named(&seat.name)?;
            let is_away = member.state != MemberState::Active;
            Some((seat, Candidate { zone: member.zone, is_keeper: false, is_away }))
        };
        let (seats, candidates): (Vec<_>, Vec<_>) = present.into_iter().filter_map(candidate).unzip();
        choose(&candidates).into_iter().map(|place| seats[place].clone()).collect()
    }

    async fn sleep(&self, time: Duration) {
        tokio::time::sleep(time).await
    }

    async fn read(&self) -> Result<Option<Found>> {
        let found = self.note_read(self.log.read().await)?;
        let is_old = found.as_ref().is_some_and(|it| it.tip.snapshot.is_of_release_without_keepers());
        self.awaits_all_workers.store(is_old, Relaxed);
        Ok(found)
    }

    async fn glance(&self) -> Result<Option<Found>> {
        self.note_read(self.log.glance().await)
    }

    fn is_store_unbroken(&self) -> bool {
        *self.borne_out.lock() == Some(self.log.store.continuity())
    }

    fn is_store_exclusive(&self) -> bool {
        self.log.store.is_exclusive()
    }

    fn has_ended(&self, ballot: Ballot) -> bool {
        self.runs.get().is_some_and(|runs| runs.has_ended(ballot.owner))
    }

    fn has_lost_keeper(&self, ballot: Ballot, seat: &Seat) -> bool {
        self.runs.get().is_some_and(|runs| runs.is_of_earlier_build(ballot.owner))
            && self.vacated.lock().contains(&(seat.name.clone(), seat.address))
    }

    async fn claim(&self, ballot: Ballot) -> Result<Ballot> {
        if self.progress.is_another_copying() {
            return Err(under_repair());
        }
        let published = *self.published_ballot.lock();
        let ballot = self.log.claim(ballot, published, self.may_outbid.load(Relaxed)).await?;
        self.progress.begin();
        *self.last_claim.lock() = Some((ballot, self.own_outer_key()));
        Ok(ballot)
    }

    fn note_unseated(&self, seat: &Seat, ballot: Ballot) {
        self.unseated.lock().insert(seat.name.clone(), ballot);
    }

    fn was_unseated_after(&self, seat: &Seat, earlier: Ballot) -> bool {
        self.unseated.lock().get(&seat.name).is_some_and(|ballot| *ballot > earlier)
    }

    async fn claimed(&self) -> Result<Ballot> {
        Ok(self.log.claimed().await?.unwrap_or_default())
    }

    async fn record_change(&self, step: Step) -> Result<bool> {
        self.log.record_change(step).await
    }

    async fn last_change(&self) -> Result<Option<Step>> {
        self.log.last_change().await
    }

    async fn found(&self, term: &Term) -> Result<()> {
        self.log.found(term).await
    }

    async fn write(
        &self,
        tip: Option<&Arc<Applied>>,
        term: Option<&Term>,
        catalog: Option<&Arc<Applied>>,
    ) -> Result<bool> {
        let tip = match tip {
            Some(tip) => Some(tip.position),
            None => match self.log.read().await? {
                Some(found) => found.tip.snapshot.workers.is_empty().then_some(found.tip.position),
                None => self.log.tip_past_gap().await?,
            },
        };
        let _copying = catalog.map(|_| self.progress.copies.begin(None));
        let term = term.map(|term| (term, self.outer_key_for(term)));
        self.log.replace(tip, term, catalog.map(|catalog| &**catalog)).await
    }

    async fn checkpoint(&self, term: &Term, catalog: &Arc<Applied>) -> Result<Checkpoint> {
        let _copying = self.progress.copies.begin(None);
        let (key, outer) = (self.log.key()?, self.outer_key_for(term).key);
        let (place, snapshot) = (Place(term.ballot, catalog.position), catalog.snapshot.clone());
        let sealed = spawn_blocking(move || key.encrypt_checkpoint(&outer, place, encode(&*snapshot)));
        Ok(Checkpoint { position: catalog.position, sealed: sealed.await.map_err(Error::internal)?.into() })
    }

    fn entries(&self, term: &Term, after: Version, catalog: &Arc<Applied>) -> Option<Vec<Entry>> {
        let (key, _) = self.log.key().ok().zip(catalog.position_of(after))?;
        let seal = |&Encoded { follows, position, ref bytes }: &Encoded| Entry {
            follows,
            position,
            sealed: key.encrypt(Place(term.ballot, position), bytes.to_vec()).into(),
        };
        Some(catalog.at_hand.iter().filter(|it| it.position.version > after).map(seal).collect())
    }

    async fn restore(&self, term: &Term, chain: Chain) -> Result<Arc<Applied>> {
        let _copying = self.progress.copies.begin(None);
        let (own, outer, ballot) = (self.log.key().ok(), self.own_outer_key().key, term.ballot);
        let restore = move || {
            let Checkpoint { position, sealed } = chain.checkpoint.ok_or_else(unreadable)?;
            let (key, snapshot) = Key::decrypt_checkpoint(own, &outer, Place(ballot, position), &sealed)
                .ok_or_else(unreadable)?;
            let mut catalog = Applied::new(position, Arc::new(decode(&snapshot)?));
            for Entry { follows, position, sealed } in chain.entries {
                let change =
                    key.decrypt(Place(ballot, position), &sealed).filter(|_| follows == catalog.position);
                catalog = catalog.then(position.nonce, change.ok_or_else(unreadable)?)?;
            }
            catalog.snapshot.check_may_have_keepers()?;
            Ok::<_, Error>((key, Arc::new(catalog)))
        };
        let (key, catalog) = spawn_blocking(restore).await.map_err(Error::internal)??;
        tracing::warn!(version = %catalog.position.version, "read the catalog from its keepers, as its store lacks some of it");
        self.log.key.store(Some(key.into()));
        Ok(catalog)
    }

    fn begin_era(&self, catalog: &Arc<Applied>, seen: Version) -> Result<Arc<Applied>> {
        let unix_s = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_secs();
        let snapshot = Arc::new(catalog.snapshot.next_era(seen, unix_s)?);
        let position = Position { version: snapshot.version, nonce: rand::random() };
        Ok(Arc::new(Applied::new(position, snapshot)))
    }
}

pub(crate) fn outcome_unknown(cause: impl std::fmt::Display) -> Error {
    Code::OutcomeUnknown
        .error(format!("it is unknown whether this took effect, so check before repeating it: {cause}"))
}

fn describe_unfenced(seats: &[Seat], found: Version) -> Error {
    Code::Unavailable.error(format!(
        "the catalog's last coordinator ran elsewhere, and may still answer from there beside a worker's old address: start \
         {}. If that cannot be, make sure that the last coordinator has stopped. Then `berth coordinator --config FILE \
         --accept-loss-after {found}` goes on from version {found}, and gives up nothing",
        seats.iter().map(|seat| format!("{} at {}", seat.name, seat.address)).join(", ")
    ))
}

fn is_bulky(request: &Request) -> bool {
    let Request::Keep { chain, .. } = request else { return matches!(request, Request::Fetch) };
    let boxes = chain.entries.iter().map(|it| &it.sealed).chain(chain.checkpoint.iter().map(|it| &it.sealed));
    boxes.map(|sealed| sealed.len()).sum::<usize>() > CONTROL_BYTES_MAX
}

fn unreadable() -> Error {
    Code::Unavailable.error(
        "the catalog's store has lost changes, and the keepers' copy is damaged or was written under another node.key: \
         give this coordinator the credentials that the cluster had",
    )
}
