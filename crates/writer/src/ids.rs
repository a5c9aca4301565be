//! Commit ids, and the fence that tells workers which staged data can never be committed.
//!
//! A coordinator registers in the catalog as a *writer*, and numbers its commits in sequence. A commit is *open* until
//! it has won or been given up. The writer's *fence* is a sequence number in the catalog, below which the catalog
//! refuses its commits. When a coordinator's lease expires, its writer is retired, which fences off all of them.
//!
//! ```text
//! sequence   7     8         9      10    11
//!            won   aborted   open   won   open      the fence may rise to 9; then workers may delete what 8 staged
//! ```
//!
//! Invariant: a writer never raises its fence past one of its open commits. And a commit below the fence has either won
//! already or never will, even if its compare-and-swap is still on its way.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use berth_catalog::{Catalog, Change, Snapshot};
use berth_types::{Code, CommitId, Result, WriterId};
use parking_lot::Mutex;

const FENCE_EVERY: Duration = Duration::from_secs(2);

pub(crate) struct Ids {
    catalog: Catalog,
    /// Locked while it is being registered.
    writer: tokio::sync::Mutex<Option<WriterId>>,
    sequences: Mutex<Sequences>,
}

struct Sequences {
    next: u64,
    open: BTreeSet<u64>,
}

/// Holds the fence back until it is dropped.
pub(crate) struct OpenCommit {
    pub id: CommitId,
    ids: Arc<Ids>,
}

impl Ids {
    pub fn new(catalog: Catalog) -> Arc<Ids> {
        // Not from zero: a catalog that went back gives out a writer's id again, and a worker would take the rows
        // of that writer's unfinished commit for those of the new one.
        let sequences = Sequences { next: rand::random::<u32>().into(), open: BTreeSet::new() };
        Arc::new(Ids { catalog, writer: tokio::sync::Mutex::default(), sequences: Mutex::new(sequences) })
    }

    /// Registers a writer the first time, and again if that one was retired while this process was away.
    pub async fn open(self: &Arc<Self>) -> Result<OpenCommit> {
        let mut registered = self.writer.lock().await;
        let writer = match registered.filter(|writer| self.catalog.cached().writers.contains_key(writer)) {
            Some(writer) => writer,
            None => *registered.insert(self.register().await?),
        };
        let mut sequences = self.sequences.lock();
        let sequence = sequences.next;
        sequences.next += 1;
        sequences.open.insert(sequence);
        Ok(OpenCommit { id: CommitId { writer, sequence }, ids: self.clone() })
    }

    async fn register(&self) -> Result<WriterId> {
        let mut writer = WriterId::default();
        let registered = self.catalog.change(|snapshot| {
            writer = snapshot.next_writer;
            Ok(Some(Change::RegisterWriter(self.catalog.session())))
        });
        registered.await.map_err(nothing_committed)?;
        Ok(writer)
    }

    /// Raises the fence past aborted commits. Commits that win raise it themselves.
    pub async fn keep_fencing(self: Arc<Self>) {
        loop {
            tokio::time::sleep(FENCE_EVERY).await;
            let Some(writer) = *self.writer.lock().await else { continue };
            let lowest_open = self.lowest_open(None);
            let fence = |snapshot: &Snapshot| {
                let is_behind = snapshot.writers.get(&writer).is_some_and(|it| it.lowest_open < lowest_open);
                is_behind.then_some(Change::Fence { writer, lowest_open })
            };
            if fence(&self.catalog.cached()).is_some()
                && let Err(error) = self.catalog.change(|snapshot| Ok(fence(snapshot))).await
            {
                tracing::debug!(%error, "cannot move the fence yet");
            }
        }
    }

    fn lowest_open(&self, except: Option<u64>) -> u64 {
        let sequences = self.sequences.lock();
        sequences.open.iter().copied().find(|&sequence| Some(sequence) != except).unwrap_or(sequences.next)
    }
}

impl OpenCommit {
    /// Where the fence can stand once this commit has won.
    pub fn fence_after(&self) -> u64 {
        self.ids.lowest_open(Some(self.id.sequence))
    }
}

impl Drop for OpenCommit {
    fn drop(&mut self) {
        let was_open = self.ids.sequences.lock().open.remove(&self.id.sequence);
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
