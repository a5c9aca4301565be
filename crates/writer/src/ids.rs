//! Commit ids, and the fence that tells workers which staged data can never be committed.
//!
//! A coordinator registers in the catalog as a *writer*, and numbers its commits in sequence. A commit is *open* until
//! it has won or been given up. The writer's *fence* is a sequence number in the catalog, below which the catalog
//! refuses its commits. When a coordinator's lease expires, its writers are retired, which fences off all of them.
//!
//! ```text
//! sequence   7     8         9      10    11
//!            won   aborted   open   won   open      the fence may rise to 9; then workers may delete what 8 staged
//! ```
//!
//! An open commit makes workers keep all the later ones of its writer. So a transaction that stages rows or has drafts
//! takes a writer for itself alone, which the next one uses again.
//!
//! Invariant: a writer never raises its fence past one of its open commits. And a commit below the fence has either won
//! already or never will, even if its compare-and-swap is still on its way.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use berth_catalog::{Catalog, Change, Snapshot};
use berth_types::{Code, CommitId, Error, Result, WriterId};
use parking_lot::Mutex;
use tokio::time::Instant;

const FENCE_EVERY: Duration = Duration::from_secs(2);
/// A commit that has waited this long for another's registration fails with it. One that has just come tries itself.
const SHARE_FAILURE_AFTER: Duration = Duration::from_secs(2);
/// Every desired state lists all writers, so further ones are retired once they are idle. Some must stay, since
/// temporary tables go with their coordinator's last.
const LASTING_WRITERS_KEPT: usize = 256;

pub(crate) struct Ids {
    catalog: Catalog,
    /// The one for commits that end by themselves.
    brief: Writers,
    lasting: Writers,
}

struct Writers {
    is_shared: bool,
    /// Held while one is chosen, and registered if need be. It has the last registration that failed, and when.
    choosing: tokio::sync::Mutex<Option<(Instant, Error)>>,
    all: Mutex<Vec<Arc<Writer>>>,
}

struct Writer {
    id: WriterId,
    sequences: Mutex<Sequences>,
}

struct Sequences {
    next: u64,
    open: BTreeSet<u64>,
}

/// Holds its writer's fence back until it is dropped.
pub(crate) struct OpenCommit {
    pub id: CommitId,
    writer: Arc<Writer>,
}

impl Ids {
    pub fn new(catalog: Catalog) -> Arc<Ids> {
        let writers = |is_shared| Writers { is_shared, choosing: Default::default(), all: Mutex::default() };
        Arc::new(Ids { catalog, brief: writers(true), lasting: writers(false) })
    }

    /// For a commit that is made at once.
    pub async fn open(&self) -> Result<OpenCommit> {
        self.open_among(&self.brief).await
    }

    /// For one that stays open for as long as a client likes.
    pub async fn open_lasting(&self) -> Result<OpenCommit> {
        self.open_among(&self.lasting).await
    }

    async fn open_among(&self, writers: &Writers) -> Result<OpenCommit> {
        let arrived = Instant::now();
        let mut failed = writers.choosing.lock().await;
        let writer = match writers.choose(&self.catalog.cached()) {
            Some(writer) => writer,
            None => {
                // Or all would time out in turn.
                if let Some((_, error)) =
                    failed.as_ref().filter(|(at, _)| *at > arrived + SHARE_FAILURE_AFTER)
                {
                    return Err(error.clone());
                }
                let writer = self
                    .register()
                    .await
                    .inspect_err(|error| *failed = Some((Instant::now(), error.clone())))?;
                writers.all.lock().push_mut(writer).clone()
            }
        };
        let mut sequences = writer.sequences.lock();
        let sequence = sequences.next;
        sequences.next += 1;
        sequences.open.insert(sequence);
        drop(sequences);
        Ok(OpenCommit { id: CommitId { writer: writer.id, sequence }, writer })
    }

    async fn register(&self) -> Result<Arc<Writer>> {
        let mut id = WriterId::default();
        let registered = self.catalog.change(|snapshot| {
            id = snapshot.next_writer;
            Ok(Some(Change::RegisterWriter(self.catalog.session())))
        });
        registered.await.map_err(nothing_committed)?;
        // Not from zero: a catalog that went back gives out a writer's id again, and a worker would take the rows
        // of that writer's unfinished commit for those of the new one.
        let sequences = Sequences { next: rand::random::<u32>().into(), open: BTreeSet::new() };
        Ok(Arc::new(Writer { id, sequences: Mutex::new(sequences) }))
    }

    /// Raises the fences past aborted commits. Commits that win raise theirs themselves.
    pub async fn keep_fencing(self: Arc<Self>) {
        let mut surplus = Vec::new();
        loop {
            tokio::time::sleep(FENCE_EVERY).await;
            surplus.extend(self.lasting.take_surplus().await);
            let retire = |_: &Snapshot| Ok(Some(Change::RetireWriters(surplus.clone())));
            if !surplus.is_empty() && self.catalog.change(retire).await.is_ok() {
                surplus.clear();
            }
            for writer in [&self.brief, &self.lasting].map(|writers| writers.all.lock().clone()).concat() {
                let (writer, lowest_open) = (writer.id, writer.lowest_open(None));
                let fence = |snapshot: &Snapshot| {
                    let is_behind =
                        snapshot.writers.get(&writer).is_some_and(|it| it.lowest_open < lowest_open);
                    is_behind.then_some(Change::Fence { writer, lowest_open })
                };
                if fence(&self.catalog.cached()).is_some()
                    && let Err(error) = self.catalog.change(|snapshot| Ok(fence(snapshot))).await
                {
                    tracing::debug!(%error, "cannot move the fence yet");
                    break;
                }
            }
        }
    }
}

impl Writers {
    /// None if another should be registered. Forgets those that were retired while this process was away.
    fn choose(&self, snapshot: &Snapshot) -> Option<Arc<Writer>> {
        let mut all = self.all.lock();
        all.retain(|writer| snapshot.writers.contains_key(&writer.id));
        all.iter().find(|writer| self.is_shared || writer.is_idle()).cloned()
    }

    /// They have no open commit, and get none again.
    async fn take_surplus(&self) -> Vec<WriterId> {
        let _choosing = self.choosing.lock().await;
        let mut all = self.all.lock();
        let kept = all.len().min(LASTING_WRITERS_KEPT);
        all.extract_if(kept.., |writer| writer.is_idle()).map(|writer| writer.id).collect()
    }
}

impl Writer {
    fn is_idle(&self) -> bool {
        self.sequences.lock().open.is_empty()
    }

    fn lowest_open(&self, except: Option<u64>) -> u64 {
        let sequences = self.sequences.lock();
        sequences.open.iter().copied().find(|&sequence| Some(sequence) != except).unwrap_or(sequences.next)
    }
}

impl OpenCommit {
    /// Where the fence can stand once this commit has won. It stays open while a view, as of a cursor WITH HOLD, shares
    /// it: workers drop the private heads of a commit below the fence.
    pub fn fence_after(self: &Arc<Self>) -> u64 {
        self.writer.lowest_open((Arc::strong_count(self) == 1).then_some(self.id.sequence))
    }
}

impl Drop for OpenCommit {
    fn drop(&mut self) {
        let was_open = self.writer.sequences.lock().open.remove(&self.id.sequence);
        debug_assert!(was_open, "a commit id is closed once");
    }
}

/// For a change that only prepares a commit. If its outcome is in doubt, the client's rows are still not committed.
pub(crate) fn nothing_committed(error: berth_types::Error) -> berth_types::Error {
    match error.code {
        Code::OutcomeUnknown => Code::Unavailable.error("the catalog is out of reach; nothing was committed"),
        _ => error,
    }
}
