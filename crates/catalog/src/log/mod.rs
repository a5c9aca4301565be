//! The log in a key-value store, its checkpoints, and this process's cached snapshot of it.
//!
//! | Key | Value |
//! |---|---|
//! | `tip` | the newest version; every append is a compare-and-swap (CAS) on it |
//! | `log/VERSION` | the change that made that version |
//! | `checkpoint` | a snapshot, onto which the later entries can be replayed |
//! | `chunk/VERSION/NONCE/N` | parts of a change or a snapshot that is too large for one request |
//! | `contender` | who last lost a CAS, and for which version, so that the winner lets it in |
//! | `turn/ID` | a coordinator that keeps losing, and how long the others are to [wait for it](turns) |
//! | `ballot` | that of the last repair to begin |
//! | `change` | the ballot and step of the last change of keepers to begin |
//! | `progress` | a note that changes while a repair copies the catalog |
//! | `quota/MEMBER` | how large that member of etcd lets its database grow |
//! | `term` | who its [keepers](berth_keepers) are, and the [key](crate::cipher) of what they hold |
//!
//! Writing a checkpoint trims the log only up to the checkpoint before it. A reader that is further behind finds a gap,
//! and starts again from the checkpoint.
//!
//! ```text
//!   trimmed    │ 1000 ... 1999 │ 2000  2001  2002
//!              ▲               ▲              ▲
//!   previous checkpoint    checkpoint        tip
//! ```
//!
//! Each entry carries a random nonce and that of the entry before it. So a writer that got no reply can read back whether
//! its own entry won. What the store holds is only a proposal: [`crate::publisher`] decides what is published.
//!
//! Every read and every CAS includes the tip, so its format is that of the catalog as a whole. A build that opens an
//! older catalog rewrites the tip, which shuts out the builds that could not read what it goes on to write.

mod checkpoints;
mod chunks;
mod erasure;
mod progress;
#[cfg(test)]
mod simulation;
mod terms;
mod trimming;
mod turns;

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use arc_swap::{ArcSwap, ArcSwapOption};
use berth_keepers::{Ballot, Position, Term};
use berth_types::{ClusterId, Code, Error, Result, Version};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

pub(crate) use self::chunks::chunk_key;
use self::chunks::chunks_key;
pub(crate) use self::progress::Progress;
use self::terms::{TERM, TermRecord};
use self::turns::{Budgets, Turn};
use crate::cipher::{Key, OuterKey};
use crate::format::{self, Stored, decode, encode};
use crate::store::{Read, Reply, Store, Transaction, Write};
use crate::{Change, Snapshot};

pub(crate) const TIP: &str = "tip";
pub(crate) const CHECKPOINT: &str = "checkpoint";
pub(crate) const ENTRIES: &str = "log/";
const CONTENDER: &str = "contender";
const ENTRIES_PER_READ: usize = 128;
/// The log may be trimmed or replaced while it is read.
const CHECKPOINT_LOADS_MAX: usize = 4;
const UPGRADE_TRIES: usize = 100;

#[derive(Serialize, Deserialize)]
pub(crate) struct Record {
    pub position: Position,
    /// For a change, the nonce of the version before it. For a checkpoint, that of the version which it captures.
    pub previous_nonce: u64,
    pub payload: Payload,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Payload {
    Inline(Vec<u8>),
    Chunks(usize),
}

impl Stored for Position {}
impl Stored for Record {}

/// The catalog at one position.
#[derive(Clone, Default)]
pub(crate) struct Applied {
    pub position: Position,
    pub snapshot: Arc<Snapshot>,
    /// The last few changes that led to it, oldest first.
    pub at_hand: Vec<Encoded>,
    /// How many changes were applied here to make it.
    pub weight: u64,
}

/// A change as it is stored.
#[derive(Clone)]
pub(crate) struct Encoded {
    pub follows: Position,
    pub position: Position,
    pub bytes: Arc<[u8]>,
}

pub(crate) type Found = berth_keepers::Stored<Arc<Applied>>;

/// A change that is ready for its compare-and-swap (CAS).
pub(crate) struct Proposal {
    base: Arc<Applied>,
    next: Arc<Applied>,
    cas: Transaction,
}

pub(crate) struct Log {
    pub store: Box<dyn Store>,
    /// That of the last term that was read, or of the last chain that was restored.
    pub key: ArcSwapOption<Key>,
    /// The ballot and the outer key of the last term that was read.
    last_term: Mutex<(Ballot, Option<OuterKey>)>,
    newest: ArcSwap<Applied>,
    /// The highest version that the store has been seen with, published or not.
    highest_stored: AtomicU64,
    /// Names this process as a contender.
    id: u64,
    /// The last version for which another is known to have lost a CAS.
    contended: AtomicU64,
    /// As the store last had them.
    turns: Mutex<Vec<Turn>>,
    budgets: Mutex<Budgets>,
    /// The store's checkpoint, and the log's [weight](Applied::weight) when it was first seen.
    checkpointed: Mutex<(Version, u64)>,
    erasure: Mutex<erasure::Erasure>,
    /// When a checkpoint was last written for lack of room.
    squeezed_at: Mutex<Option<Instant>>,
}

/// For keepers that lag, and for writers that look for their own. The last one is at hand whatever its size.
const ENTRIES_AT_HAND_MAX: usize = 64;
const BYTES_AT_HAND_MAX: usize = 4 << 20;
/// A large entry weighs as one more change for each so many bytes.
const BYTES_PER_CHANGE: u64 = 1 << 10;
/// Between checkpoints.
const CHANGES_PER_TABLE: u64 = 4;

impl Applied {
    pub fn new(position: Position, snapshot: Arc<Snapshot>) -> Applied {
        Applied { position, snapshot, at_hand: Vec::new(), weight: 0 }
    }

    pub fn then(&self, nonce: u64, bytes: Vec<u8>) -> Result<Applied> {
        let change = decode(&bytes)?;
        Ok(self.followed_by(&change, self.snapshot.then(&change).map_err(Error::internal)?, nonce, bytes))
    }

    fn followed_by(&self, change: &Change, snapshot: Snapshot, nonce: u64, bytes: Vec<u8>) -> Applied {
        let changes = if let Change::Batch(changes) = change { changes.len() as u64 } else { 1 };
        let weight = self.weight + changes + bytes.len() as u64 / BYTES_PER_CHANGE;
        let (position, mut size) = (Position { version: snapshot.version, nonce }, bytes.len());
        let fits = |earlier: &&Encoded| {
            size += earlier.bytes.len();
            size <= BYTES_AT_HAND_MAX
        };
        let kept = self.at_hand.iter().rev().take(ENTRIES_AT_HAND_MAX - 1).take_while(fits).count();
        let mut at_hand = self.at_hand[self.at_hand.len() - kept..].to_vec();
        at_hand.push(Encoded { follows: self.position, position, bytes: bytes.into() });
        Applied { position, snapshot: Arc::new(snapshot), at_hand, weight }
    }

    pub fn changes_per_checkpoint(&self) -> u64 {
        CHANGES_PER_TABLE * self.snapshot.retained.len() as u64
            + self.snapshot.bytes_of_labels() as u64 / BYTES_PER_CHANGE
    }

    /// None if that version is later, or no longer at hand.
    pub fn position_of(&self, version: Version) -> Option<Position> {
        self.at_hand.iter().map(|it| it.follows).chain([self.position]).find(|it| it.version == version)
    }
}

impl Proposal {
    pub fn position(&self) -> Position {
        self.next.position
    }

    pub fn bytes(&self) -> &[u8] {
        &self.next.at_hand.last().expect("the last change is at hand").bytes
    }
}

impl Log {
    /// Starts a new cluster if the store is empty. The cached snapshot may be an old one, but was published once.
    pub async fn open(store: Box<dyn Store>) -> Result<Log> {
        let log = Log {
            store,
            key: ArcSwapOption::empty(),
            last_term: Mutex::default(),
            newest: ArcSwap::default(),
            highest_stored: 0.into(),
            id: rand::random(),
            contended: 0.into(),
            turns: Mutex::default(),
            budgets: Mutex::default(),
            checkpointed: Mutex::default(),
            erasure: Mutex::default(),
            squeezed_at: Mutex::default(),
        };
        let found =
            log.store.transact(Transaction::reading(vec![Read::one(TIP), Read::one(CHECKPOINT)])).await?;
        match (found[0].first(), found[1].first()) {
            (Some(tip), _) => drop(decode::<Position>(tip)?),
            (None, Some(_)) => return Err(format::unknown("a format that has no tip")),
            (None, None) => log.start_cluster().await?,
        }
        let Some(checkpoint) = log.load_checkpoint().await? else {
            tracing::warn!("the catalog's log has a gap, and is to be repaired from its keepers");
            let position = Position { version: Version(0), nonce: rand::random() };
            let empty = Snapshot::empty(ClusterId(rand::random()));
            log.newest.store(Arc::new(Applied::new(position, Arc::new(empty))));
            return Ok(log);
        };
        log.newest.store(checkpoint);
        let found = log.read().await?.ok_or_else(rewritten)?;
        log.newest.store(if found.term.is_some() { found.chosen } else { found.tip });
        log.upgrade_tip().await?;
        Ok(log)
    }

    async fn start_cluster(&self) -> Result<()> {
        let position = Position { version: Version(0), nonce: rand::random() };
        let payload = Payload::Inline(encode(&Snapshot::empty(ClusterId(rand::random()))));
        let writes = vec![
            Write::Put(TIP.into(), encode(&position)),
            Write::Put(
                CHECKPOINT.into(),
                encode(&Record { position, previous_nonce: position.nonce, payload }),
            ),
        ];
        let guards = vec![(TIP.into(), None)];
        self.store.transact(Transaction { guards, ..Transaction::writing(writes) }).await.map(drop)
    }

    async fn upgrade_tip(&self) -> Result<()> {
        for _ in 0..UPGRADE_TRIES {
            let stored = self.read_one(TIP).await?;
            let upgraded = encode(&decode::<Position>(&stored)?);
            if stored == upgraded {
                return Ok(());
            }
            let (guards, writes) = (vec![(TIP.into(), Some(stored))], vec![Write::Put(TIP.into(), upgraded)]);
            self.store.transact(Transaction { guards, ..Transaction::writing(writes) }).await?;
        }
        Err(Code::Unavailable.error("coordinators of an earlier build keep changing the catalog; stop them"))
    }

    pub fn cached(&self) -> Arc<Snapshot> {
        self.newest.load().snapshot.clone()
    }

    pub fn published(&self) -> Arc<Applied> {
        self.newest.load_full()
    }

    /// Whether the store has been seen with an entry that is not published here.
    pub fn has_unpublished_entry(&self) -> bool {
        self.highest_stored.load(Relaxed) > self.newest.load().position.version.0
    }

    /// A cluster that no worker has joined gives way to any other.
    pub fn publish(&self, applied: &Arc<Applied>) {
        let is_newer = |newest: &Applied| match applied.snapshot.cluster == newest.snapshot.cluster {
            true => applied.position.version > newest.position.version,
            false => newest.snapshot.workers.is_empty(),
        };
        self.newest.rcu(|newest| if is_newer(newest) { applied.clone() } else { newest.clone() });
    }

    /// What the store holds, whether or not that has what is published here. None if it is empty, or has a gap
    /// that this coordinator would have to cross.
    pub async fn read(&self) -> Result<Option<Found>> {
        let base = self.published();
        let tail = self.read_tail(base.position.version).await?;
        self.follow(base.clone(), base, tail).await
    }

    /// `next` is what `change` makes of `base`.
    pub async fn propose(&self, base: Arc<Applied>, change: &Change, next: Snapshot) -> Result<Proposal> {
        let version = base.position.version;
        let bytes = encode(change);
        let next = Arc::new(base.followed_by(change, next, rand::random(), bytes.clone()));
        let position = next.position;
        self.store_chunks(position, &bytes).await?;
        let record = Record { position, previous_nonce: base.position.nonce, payload: Payload::of(&bytes) };
        let mut cas = Transaction {
            requires: record.last_chunk(),
            guards: vec![(TIP.into(), Some(encode(&base.position)))],
            writes: vec![
                Write::Put(TIP.into(), encode(&position)),
                Write::Put(entry_key(position.version), encode(&record)),
            ],
            reads: tail_after(version).into(),
        };
        cas.writes
            .push(Write::PutOtherwise(CONTENDER.into(), encode(&Position { nonce: self.id, ..position })));
        cas.reads.extend([Read::one(CONTENDER), Turn::read_all()]);
        Ok(Proposal { base, next, cas })
    }

    /// For a store that may have gone back since the proposal was made.
    pub async fn propose_again(&self, proposal: &Proposal) -> Result<()> {
        self.store_chunks(proposal.position(), proposal.bytes()).await
    }

    /// Whether another coordinator had lost the version before this one.
    pub fn is_contended_at(&self, version: Version) -> bool {
        self.contended.load(Relaxed) + 1 == version.0
    }

    /// What the store holds afterwards. It may be sent again, since it cannot win twice.
    pub async fn swap(&self, Proposal { base, next, cas }: &Proposal) -> Result<Option<Found>> {
        let reply = self.store.transact(cas.clone()).await?;
        let contender = reply[3].first().map(|it| decode::<Position>(it)).transpose()?;
        contender.filter(|it| it.nonce != self.id).inspect(|it| self.contended.store(it.version.0, Relaxed));
        self.note_turns(&reply[4]);
        let mut tail = Tail::of(reply)?;
        if tail.records.first().is_none_or(|record| record.position != next.position) {
            return self.follow(base.clone(), base.clone(), tail).await;
        }
        tail.records.remove(0);
        self.follow(base.clone(), next.clone(), tail).await
    }

    /// The entry that was chosen in that proposal's place, if the store shows it: only a chosen entry is followed by another.
    pub async fn winner_against(&self, Proposal { base, .. }: &Proposal) -> Result<Option<Position>> {
        let [.., entries] = tail_after(base.position.version);
        let reply = self.store.transact(Transaction::reading(vec![Read { limit: 2, ..entries }])).await?;
        let [first, second] = &reply[0][..] else { return Ok(None) };
        let (first, second) = (decode::<Record>(first)?, decode::<Record>(second)?);
        let is_chain =
            first.previous_nonce == base.position.nonce && second.previous_nonce == first.position.nonce;
        Ok(is_chain.then_some(first.position))
    }

    /// Sets the term, and puts a checkpoint of `catalog` in the place of the whole log. False if the tip was not `tip`, or
    /// the store has a later term.
    pub async fn replace(
        &self,
        tip: Option<Position>,
        term: Option<(&Term, OuterKey)>,
        catalog: Option<&Applied>,
    ) -> Result<bool> {
        let stored = self.read_value(TERM).await?;
        let ballot = stored.as_deref().map(decode::<TermRecord>).transpose()?.map(|it| it.term.ballot);
        if ballot.unwrap_or_default() > term.map(|(term, _)| term.ballot).unwrap_or_default() {
            return Ok(false);
        }
        let record = term.map(|(term, outer)| self.term_record(term, outer)).transpose()?;
        let mut transaction = Transaction {
            requires: None,
            guards: vec![(TIP.into(), tip.map(|tip| encode(&tip))), (TERM.into(), stored)],
            writes: Vec::from_iter(record.clone().map(|record| Write::Put(TERM.into(), record))),
            reads: vec![Read::one(TIP), Read::one(TERM)],
        };
        let reply = match catalog {
            None => self.store.transact(transaction).await?,
            Some(catalog) => {
                transaction.writes.extend([
                    Write::Put(TIP.into(), encode(&catalog.position)),
                    Write::Delete(entry_key(Version(0))..entry_key(Version(u64::MAX))),
                    Write::Delete(chunks_key(Version(0))..chunks_key(catalog.position.version)),
                ]);
                self.put_checkpoint(catalog.position, catalog.encode().await?, transaction).await?
            }
        };
        let wanted = catalog.map(|catalog| catalog.position).or(tip).map(|tip| encode(&tip));
        Ok(reply[0].first() == wanted.as_ref() && reply[1].first() == record.as_ref())
    }

    pub fn key(&self) -> Result<Key> {
        self.key.load().as_deref().copied().ok_or_else(rewritten)
    }

    /// Replays the store's log from `tip`, or else from its checkpoint. `tail` begins after `tip`.
    async fn follow(
        &self,
        mut chosen: Arc<Applied>,
        mut tip: Arc<Applied>,
        mut tail: Tail,
    ) -> Result<Option<Found>> {
        let mut loads = 0;
        loop {
            let Some(end) = tail.tip else { return Ok(None) };
            let next = tail.records.first().filter(|it| it.position.version.0 == tip.position.version.0 + 1);
            // Another history is read only if no worker has joined.
            let goes_on =
                |it: &Record| it.previous_nonce == tip.position.nonce || !tip.snapshot.workers.is_empty();
            if next.is_some_and(goes_on) {
                for record in &tail.records {
                    if record.previous_nonce != tip.position.nonce {
                        return Err(rewritten());
                    }
                    let next = tip.then(record.position.nonce, self.load_payload(record).await?)?;
                    chosen = std::mem::replace(&mut tip, Arc::new(next));
                }
            } else if tip.position != end {
                loads += 1;
                if loads > CHECKPOINT_LOADS_MAX {
                    return Err(rewritten());
                }
                let Some(checkpoint) = self.load_checkpoint().await? else { return Ok(None) };
                (chosen, tip) = (checkpoint.clone(), checkpoint);
            }
            if tip.position == end {
                self.highest_stored.fetch_max(end.version.0, Relaxed);
                if let Some(record) = &tail.term {
                    tip.snapshot.check_may_have_keepers()?;
                    self.note_keys(record);
                }
                return Ok(Some(Found { term: tail.term.map(|record| record.term), chosen, tip }));
            }
            tail = self.read_tail(tip.position.version).await?;
        }
    }

    /// Like [`Log::read`], by a [`Store::glance`].
    pub async fn glance(&self) -> Result<Option<Found>> {
        let base = self.published();
        let tail = Tail::of(self.store.glance(tail_after(base.position.version).into()).await?)?;
        self.follow(base.clone(), base, tail).await
    }

    async fn read_tail(&self, after: Version) -> Result<Tail> {
        Tail::of(self.store.transact(Transaction::reading(tail_after(after).into())).await?)
    }

    async fn read_one(&self, key: &str) -> Result<Vec<u8>> {
        let missing = || Code::Unavailable.error(format!("the catalog no longer has {key}; try again"));
        self.read_value(key).await?.ok_or_else(missing)
    }

    async fn read_value(&self, key: &str) -> Result<Option<Vec<u8>>> {
        let reply = self.store.transact(Transaction::reading(vec![Read::one(key)])).await?;
        Ok(reply.into_iter().flatten().next())
    }
}

/// The tip and the term, and the first of the entries after some version.
struct Tail {
    tip: Option<Position>,
    term: Option<TermRecord>,
    records: Vec<Record>,
}

impl Tail {
    /// From a reply to [`tail_after`].
    fn of(reply: Reply) -> Result<Tail> {
        Ok(Tail {
            tip: reply[0].first().map(|tip| decode(tip)).transpose()?,
            term: reply[1].first().map(|term| decode(term)).transpose()?,
            records: reply[2].iter().map(|entry| decode(entry)).collect::<Result<_>>()?,
        })
    }
}

fn tail_after(version: Version) -> [Read; 3] {
    let keys = entry_key(Version(version.0 + 1))..entry_key(Version(u64::MAX));
    [Read::one(TIP), Read::one(TERM), Read { keys, limit: ENTRIES_PER_READ }]
}

pub(crate) fn entry_key(version: Version) -> String {
    format!("{ENTRIES}{:020}", version.0)
}

pub(crate) fn under_repair() -> Error {
    Code::Unavailable.error("the catalog's keepers are being repaired; try again")
}

pub(crate) fn rewritten() -> Error {
    Code::Unavailable.error(
        "the catalog no longer has changes that this coordinator read from it, so it was wiped or restored \
         from an old copy; put its newest data back, or restart this coordinator",
    )
}
