//! The log in a key-value store, its checkpoints, and this process's cached snapshot of it.
//!
//! | Key | Value |
//! |---|---|
//! | `tip` | the newest version; every append is a compare-and-swap (CAS) on it |
//! | `log/VERSION` | the change that made that version |
//! | `checkpoint` | a snapshot, onto which the later entries can be replayed |
//! | `chunk/VERSION/NONCE/N` | parts of a change or a snapshot that is too large for one request |
//! | `override` | the last override of etcd for which an era has begun |
//! | `doubt` | the last doubt of etcd's members that has been cleared |
//! | `spare-key` | what the spares on workers are encrypted with |
//! | `epochs` | of an embedded catalog: which opening of it made which versions |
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
//! Invariant: a version names one change for ever. Each entry carries a random nonce and that of the entry before it.
//! So a writer that got no reply can read back whether its own entry won, and a reader notices a store that was wiped
//! or restored from an old copy.
//!
//! Every read and every CAS includes the tip, so its format is that of the catalog as a whole. A build that opens an
//! older catalog rewrites the tip, which shuts out the builds that could not read what it goes on to write.

use std::sync::Arc;

use arc_swap::{ArcSwap, ArcSwapOption};
use berth_types::{ClusterId, Code, Epochs, Error, Incarnation, Result, Version};
use serde::{Deserialize, Serialize};

use crate::eras::is_first_of_era;
use crate::format::{self, Stored, decode, encode};
use crate::spare::Spare;
use crate::store::{DOUBT, Doubt, OVERRIDE, Override, Read, Reply, Store, Transaction, Write};
use crate::{Change, Snapshot, is_of_later_era};

pub(crate) const TIP: &str = "tip";
pub(crate) const CHECKPOINT: &str = "checkpoint";
pub(crate) const ENTRIES: &str = "log/";
const EPOCHS: &str = "epochs";
/// etcd takes 1.5 MiB in a request, and stalls its other clients while it does.
const CHUNK_BYTES: usize = 512 << 10;
const ENTRIES_PER_READ: usize = 128;
/// An in-doubt CAS is sent again. It cannot win twice, and the reply shows whose entry is in the log.
const CAS_TRIES: usize = 3;
const UPGRADE_TRIES: usize = 100;

/// The outcome of a compare-and-swap that appends to the log.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum CasOutcome {
    Won(Version),
    /// Another change took that place in the log.
    Lost,
}

/// The nonce tells apart two changes that were proposed for one version, and so two histories as well.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Position {
    pub version: Version,
    pub nonce: u64,
}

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
impl Stored for Epochs {}

#[derive(Default)]
struct Applied {
    position: Position,
    snapshot: Arc<Snapshot>,
}

pub(crate) struct Log {
    pub store: Box<dyn Store>,
    newest: ArcSwap<Applied>,
    /// The last that it read before the present era.
    of_last_era: ArcSwapOption<Snapshot>,
    spare: Option<Spare>,
}

impl Log {
    /// Starts a new cluster if the store is empty.
    pub async fn open(store: Box<dyn Store>, spare: Option<Spare>) -> Result<Log> {
        let log = Log { store, newest: ArcSwap::default(), of_last_era: ArcSwapOption::empty(), spare };
        let found =
            log.store.transact(Transaction::reading(vec![Read::one(TIP), Read::one(CHECKPOINT)])).await?;
        match (found[0].first(), found[1].first()) {
            (Some(tip), _) => drop(decode::<Position>(tip)?),
            (None, Some(_)) => return Err(format::unknown("a format that has no tip")),
            (None, None) => log.start_cluster().await?,
        }
        log.newest.store(log.load_checkpoint().await?);
        log.sync().await?;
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
        let guard = Some((TIP.into(), None));
        self.store.transact(Transaction { guard, writes, reads: Vec::new() }).await.map(drop)
    }

    async fn upgrade_tip(&self) -> Result<()> {
        for _ in 0..UPGRADE_TRIES {
            let stored = self.read_one(TIP).await?;
            let upgraded = encode(&decode::<Position>(&stored)?);
            if stored == upgraded {
                return Ok(());
            }
            let (guard, writes) = (Some((TIP.into(), Some(stored))), vec![Write::Put(TIP.into(), upgraded)]);
            self.store.transact(Transaction { guard, writes, reads: Vec::new() }).await?;
        }
        Err(Code::Unavailable.error("coordinators of an earlier build keep changing the catalog; stop them"))
    }

    /// For a store that no other process has open, before its first append.
    pub async fn begin_epoch(&self) -> Result<Epochs> {
        let found = self.store.transact(Transaction::reading(vec![Read::one(EPOCHS)])).await?;
        let mut epochs: Epochs = found[0].first().map_or(Ok(Epochs::default()), |stored| decode(stored))?;
        epochs.begin(self.cached().version, Incarnation(rand::random()));
        self.store.transact(Transaction::writing(vec![Write::Put(EPOCHS.into(), encode(&epochs))])).await?;
        Ok(epochs)
    }

    /// Skips to the next [era](crate::eras), unless one has begun for `cause` already. It trims the whole log, so every
    /// reader finds a gap, and starts again from the checkpoint.
    pub async fn begin_era(&self, cause: Override) -> Result<()> {
        loop {
            // Before the read, so that the guard fails if another begins the era after it.
            let base = self.newest.load_full();
            let recorded = self.store.transact(Transaction::reading(vec![Read::one(OVERRIDE)])).await?;
            if !cause.lacks_era(&recorded[0]) {
                return Ok(());
            }
            let mut era = self.era_after(&base, base.snapshot.era_after_override()).await?;
            era.writes.push(Write::Put(OVERRIDE.into(), cause.record()));
            self.sync_with(era).await?;
        }
    }

    /// It begins with that checkpoint and that change, if `base` is still the tip.
    async fn era_after(&self, base: &Applied, (snapshot, change): (Snapshot, Change)) -> Result<Transaction> {
        let first = Position { version: snapshot.version, nonce: rand::random() };
        let tip = Position { version: snapshot.then(&change)?.version, nonce: rand::random() };
        let record = async |position, bytes| {
            let payload = self.store_payload(position, bytes).await?;
            Ok::<_, Error>(encode(&Record { position, previous_nonce: first.nonce, payload }))
        };
        let writes = vec![
            Write::Put(TIP.into(), encode(&tip)),
            Write::Put(CHECKPOINT.into(), record(first, encode(&snapshot)).await?),
            Write::Put(entry_key(tip.version), record(tip, encode(&change)).await?),
            Write::Delete(entry_key(Version(0))..entry_key(first.version)),
            Write::Delete(chunks_key(Version(0))..chunks_key(first.version)),
        ];
        let guard = Some((TIP.into(), Some(encode(&base.position))));
        Ok(Transaction { guard, writes, reads: Vec::new() })
    }

    /// Begins one more era from `kept`, if the present one lacks it and is unsettled.
    pub async fn bring_back(&self, kept: &Snapshot) -> Result<()> {
        // Or a spare that was made since the era was settled would seem lost.
        self.sync().await?;
        loop {
            let base = self.newest.load_full();
            if !(base.snapshot.begins_era() && kept.is_lost_to(&base.snapshot)) {
                return Ok(());
            }
            tracing::warn!(version = %kept.version, "going on from a worker's spare, which etcd had lost");
            self.sync_with(self.era_after(&base, kept.next_era(&base.snapshot)).await?).await?;
        }
    }

    /// The newest version known here, if `tip` begins an era without it.
    async fn lost_to(&self, tip: &Snapshot) -> Option<Arc<Snapshot>> {
        let spare = self.spare.as_ref().filter(|_| tip.begins_era())?;
        // Another read may have passed `tip` meanwhile.
        let cached = Some(self.cached()).filter(|it| it.version < tip.version);
        let known = [spare.load().await, self.of_last_era.load_full(), cached];
        known.into_iter().flatten().filter(|it| it.is_lost_to(tip)).max_by_key(|it| it.reached())
    }

    /// Its version and its spare's, if that is later. Ask just after a read, and before another spare is saved.
    pub async fn spare_ahead(&self) -> Option<(Version, Version)> {
        let (spare, tip) = (self.spare.as_ref()?.load().await?, self.cached());
        (spare.cluster == tip.cluster && spare.reached() > tip.reached())
            .then(|| (tip.version, spare.reached()))
    }

    /// Whether it should have a spare, and has none that is of this cluster and no later than the log.
    pub async fn is_in_doubt(&self) -> bool {
        let (Some(spare), tip) = (&self.spare, self.cached()) else { return false };
        let agrees = |spare: Arc<Snapshot>| spare.cluster == tip.cluster && spare.reached() <= tip.reached();
        tip.active_members().next().is_some() && !spare.load().await.is_some_and(agrees)
    }

    /// Does nothing unless `version` is the tip, since that is what was vouched for.
    pub async fn clear_doubt(&self, doubt: Doubt, version: Version) -> Result<()> {
        let position = self.newest.load().position;
        if position.version != version {
            return Ok(());
        }
        let guard = Some((TIP.into(), Some(encode(&position))));
        let writes = vec![Write::Put(DOUBT.into(), doubt.record())];
        self.sync_with(Transaction { guard, writes, reads: Vec::new() }).await.map(drop)
    }

    pub async fn keep_saving_spare(&self) {
        if let Some(spare) = &self.spare {
            spare.keep_saving(|| self.cached()).await
        }
    }

    /// Lets a store that has gone back be read again, if it has begun a new era since.
    pub async fn follow_new_era(&self, failure: &Error) -> Result<()> {
        let own = self.newest.load_full();
        let is_later = |tip: Position| is_of_later_era(tip.version, own.position.version);
        let is_new = |tip: Position| is_later(tip) || is_first_of_era(tip.version) && tip != own.position;
        self.store.accept_rollback_if(TIP, &|tip| decode(tip).is_ok_and(is_new)).await;
        if *failure != rewritten() {
            return Ok(());
        }
        let tip = decode(&self.read_one(TIP).await?)?;
        if is_new(tip) && !is_later(tip) { self.outbid_era(&own).await } else { Ok(()) }
    }

    /// A store that has missed an era uses its number again, and versions must not go back here. So this begins one
    /// more, past both and from the later of the two, if the store's is unsettled.
    async fn outbid_era(&self, own: &Applied) -> Result<()> {
        let first = self.load_checkpoint().await?;
        let reads = tail_after(first.position.version).into();
        let tail = Tail::take_from(&mut self.store.transact(Transaction::reading(reads)).await?)?;
        let base = self.replay(&first, &tail.records).await?;
        let (tip, kept) = (&base.snapshot, &own.snapshot);
        if !tip.begins_era() || tip.cluster != kept.cluster || own.position == first.position {
            return Ok(());
        }
        tracing::warn!(version = %kept.version, "etcd has missed the era of this coordinator, which begins another");
        let era = if kept.is_lost_to(tip) { kept.next_era(tip) } else { tip.next_era(kept) };
        self.store.transact(self.era_after(&base, era).await?).await.map(drop)
    }

    pub fn cached(&self) -> Arc<Snapshot> {
        self.newest.load().snapshot.clone()
    }

    /// Afterwards the cached snapshot has every change that was appended before the call.
    pub async fn sync(&self) -> Result<()> {
        self.sync_with(Transaction::default()).await.map(drop)
    }

    /// Syncs within another transaction, and says which version that one saw.
    pub async fn sync_with(&self, mut transaction: Transaction) -> Result<(Version, Reply)> {
        let base = self.newest.load_full();
        transaction.reads.extend(tail_after(base.position.version));
        let mut reply = self.store.transact(transaction).await?;
        let tail = Tail::take_from(&mut reply)?;
        let version = tail.tip.version;
        self.catch_up(base, tail).await?;
        Ok((version, reply))
    }

    /// Appends `change` if `version` is still the newest. Either way the cached snapshot moves on.
    pub async fn append(&self, version: Version, change: &Change) -> Result<CasOutcome> {
        self.store.wait_for_room().await?;
        let base = self.newest.load_full();
        if base.position.version != version {
            return Ok(CasOutcome::Lost);
        }
        base.snapshot.check_features(change)?;
        base.snapshot.check_room(change)?;
        let snapshot = Arc::new(base.snapshot.then(change)?);
        let position = Position { version: snapshot.version, nonce: rand::random() };
        let payload = self.store_payload(position, encode(change)).await?;
        let record = Record { position, previous_nonce: base.position.nonce, payload };
        let cas = Transaction {
            guard: Some((TIP.into(), Some(encode(&base.position)))),
            writes: vec![
                Write::Put(TIP.into(), encode(&position)),
                Write::Put(entry_key(position.version), encode(&record)),
            ],
            reads: tail_after(version).into(),
        };
        let mut reply = self.store.transact(cas.clone()).await;
        for _ in 1..CAS_TRIES {
            if reply.is_err() {
                reply = self.store.transact(cas.clone()).await;
            }
        }
        let tail = reply.and_then(|mut reply| Tail::take_from(&mut reply)).map_err(outcome_unknown)?;
        match tail.records.first().map(|record| record.position) {
            Some(winner) if winner == position => {
                self.publish(&Arc::new(Applied { position, snapshot }));
                Ok(CasOutcome::Won(position.version))
            }
            Some(winner) if winner.version == position.version => {
                self.catch_up(base, tail).await.map(|()| CasOutcome::Lost)
            }
            Some(_) => Err(outcome_unknown("its place in the log has been trimmed since")),
            None => Err(rewritten()),
        }
    }

    /// Writes a checkpoint if the last one is at least `entries` versions old, and trims the log up to that last one.
    /// So a coordinator that is still loading it, or is a little behind, finds all that it needs.
    pub async fn checkpoint(&self, entries: u64) -> Result<()> {
        let newest = self.newest.load_full();
        let last = decode::<Record>(&self.read_one(CHECKPOINT).await?)?.position.version;
        if newest.position.version.0 < last.0 + entries {
            return Ok(());
        }
        // The guard: while a version's entry is in the log, so are all that follow it.
        let key = entry_key(newest.position.version);
        let entry = self.read_one(&key).await?;
        if decode::<Record>(&entry)?.position != newest.position {
            return Err(rewritten());
        }
        // Under a nonce of its own, since the change that made this version may have chunks too.
        let position = Position { nonce: rand::random(), ..newest.position };
        let payload = self.store_payload(position, encode(&*newest.snapshot)).await?;
        let record = Record { position, previous_nonce: newest.position.nonce, payload };
        let writes = vec![
            Write::Put(CHECKPOINT.into(), encode(&record)),
            Write::Delete(entry_key(Version(0))..entry_key(last)),
            Write::Delete(chunks_key(Version(0))..chunks_key(last)),
        ];
        let guard = Some((key, Some(entry)));
        self.store.transact(Transaction { guard, writes, reads: Vec::new() }).await.map(drop)
    }

    async fn catch_up(&self, mut applied: Arc<Applied>, mut tail: Tail) -> Result<()> {
        let mut tip = tail.tip;
        loop {
            let next = Version(applied.position.version.0 + 1);
            applied = match tail.records.first() {
                None if applied.position == tail.tip => return Ok(()),
                None => return Err(rewritten()),
                Some(first) if first.position.version == next => self.replay(&applied, &tail.records).await?,
                Some(_) => self.load_checkpoint().await?,
            };
            if applied.snapshot.cluster != self.cached().cluster {
                return Err(rewritten());
            }
            if let Some(kept) = self.lost_to(&applied.snapshot).await.filter(|_| applied.position == tail.tip)
            {
                tracing::warn!(version = %kept.version, "going on from a version that etcd had lost");
                let reads = tail_after(applied.position.version).into();
                let era = self.era_after(&applied, kept.next_era(&applied.snapshot)).await?;
                let era = Transaction { reads, ..era };
                tail = Tail::take_from(&mut self.store.transact(era).await?)?;
                tip = tail.tip;
                continue;
            }
            self.publish(&applied);
            if applied.position.version >= tip.version {
                return Ok(());
            }
            let reads = tail_after(applied.position.version).into();
            tail = Tail::take_from(&mut self.store.transact(Transaction::reading(reads)).await?)?;
        }
    }

    async fn replay(&self, base: &Applied, records: &[Record]) -> Result<Arc<Applied>> {
        let (mut position, mut snapshot) = (base.position, Snapshot::clone(&base.snapshot));
        for record in records {
            if record.previous_nonce != position.nonce {
                return Err(rewritten());
            }
            snapshot = snapshot.into_next(&self.load_payload(record).await?).map_err(Error::internal)?;
            position = record.position;
        }
        Ok(Arc::new(Applied { position, snapshot: Arc::new(snapshot) }))
    }

    fn publish(&self, applied: &Arc<Applied>) {
        let last = self.cached();
        if is_of_later_era(applied.position.version, last.version) && last.is_lost_to(&applied.snapshot) {
            self.of_last_era.store(Some(last));
        }
        let is_newer = |newest: &Applied| applied.position.version > newest.position.version;
        self.newest.rcu(|newest| if is_newer(newest) { applied.clone() } else { newest.clone() });
    }

    async fn load_checkpoint(&self) -> Result<Arc<Applied>> {
        let record: Record = decode(&self.read_one(CHECKPOINT).await?)?;
        let position = Position { nonce: record.previous_nonce, ..record.position };
        Ok(Arc::new(Applied { position, snapshot: Arc::new(self.load_payload(&record).await?) }))
    }

    async fn store_payload(&self, position: Position, bytes: Vec<u8>) -> Result<Payload> {
        if bytes.len() <= CHUNK_BYTES {
            return Ok(Payload::Inline(bytes));
        }
        for (index, chunk) in bytes.chunks(CHUNK_BYTES).enumerate() {
            let write = Write::Put(chunk_key(position, index), chunk.to_vec());
            self.store.transact(Transaction::writing(vec![write])).await?;
        }
        Ok(Payload::Chunks(bytes.len().div_ceil(CHUNK_BYTES)))
    }

    async fn load_payload<T: Stored>(&self, record: &Record) -> Result<T> {
        let chunks = match &record.payload {
            Payload::Inline(bytes) => return decode(bytes),
            Payload::Chunks(chunks) => *chunks,
        };
        let mut bytes = Vec::new();
        for index in 0..chunks {
            bytes.extend(self.read_one(&chunk_key(record.position, index)).await?);
        }
        decode(&bytes)
    }

    async fn read_one(&self, key: &str) -> Result<Vec<u8>> {
        let reply = self.store.transact(Transaction::reading(vec![Read::one(key)])).await?;
        let missing = || Code::Unavailable.error(format!("the catalog no longer has {key}; try again"));
        reply.into_iter().flatten().next().ok_or_else(missing)
    }
}

/// The tip, and the first of the entries after some version.
struct Tail {
    tip: Position,
    records: Vec<Record>,
}

impl Tail {
    /// From the end of a reply to [`tail_after`].
    fn take_from(reply: &mut Reply) -> Result<Tail> {
        let entries = reply.pop().unwrap_or_default();
        let tip = decode(reply.pop().unwrap_or_default().first().ok_or_else(rewritten)?)?;
        Ok(Tail { tip, records: entries.iter().map(|entry| decode(entry)).collect::<Result<_>>()? })
    }
}

fn tail_after(version: Version) -> [Read; 2] {
    let keys = entry_key(Version(version.0 + 1))..entry_key(Version(u64::MAX));
    [Read::one(TIP), Read { keys, limit: ENTRIES_PER_READ }]
}

pub(crate) fn entry_key(version: Version) -> String {
    format!("{ENTRIES}{:020}", version.0)
}

fn chunks_key(version: Version) -> String {
    format!("chunk/{:020}", version.0)
}

pub(crate) fn chunk_key(position: Position, index: usize) -> String {
    format!("{}/{:016x}/{index}", chunks_key(position.version), position.nonce)
}

fn rewritten() -> Error {
    Code::Unavailable.error(
        "the catalog no longer has changes that this coordinator read from it, so it was wiped or restored \
         from an old copy; put its newest data back",
    )
}

pub(crate) fn outcome_unknown(cause: impl std::fmt::Display) -> Error {
    Code::OutcomeUnknown
        .error(format!("it is unknown whether this took effect, so check before repeating it: {cause}"))
}
