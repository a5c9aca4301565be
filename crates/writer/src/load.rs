//! A bulk load: a transaction too large to keep in memory. It fills one buffer while earlier ones are encoded and
//! staged. A transaction that reads its own changes has one too, however small it is.
//!
//! A buffer's fair share shrinks as other loads begin. One that is left over its share is flushed even if its client
//! sends nothing more, so idle loads together keep a third of the memory at most.
//!
//! Invariant: neither an error nor a dropped future loses a row that the load had taken before, unless it could not be
//! encoded. So its transaction can go on from any savepoint.

use std::sync::atomic::AtomicU64;
use std::sync::{Arc, Weak};
use std::time::Duration;

use berth_catalog::{Snapshot, VersionGuard};
use berth_protocol::data::StagedSegment;
use berth_types::{CommitId, Error, Result, TableId};
use tokio::sync::{Mutex, OwnedMutexGuard};
use tokio::task::{JoinError, JoinSet};
use tokio_util::task::AbortOnDropHandle;

use crate::Context;
use crate::additions::{Additions, Imported, Origin};
use crate::commit::BucketWrite;
use crate::delegation::Delegation;
use crate::ids::OpenCommit;
use crate::memory::{BUFFERS_PER_LOAD, FairShare, Reserved};
use crate::net_changes::{Change, NetChanges};
use crate::pacing::await_seals;
use crate::receipt::Receipt;
use crate::rows::Rows;
use crate::runner::{self, Committed, Contents, Terms};
use crate::savepoints::{Rollback, Savepoints};
use crate::staging::Staging;
use crate::view::PrivateHeads;

/// Up to here a transaction's rows travel with its links, and need none of the loads' memory.
pub const SMALL_BYTES_MAX: usize = 1 << 20;
/// For all workers together. Links are sent all at once, and a flush a few messages at a time.
const LINKED_BYTES_MAX: usize = 64 << 20;

const REVIEW_EVERY: Duration = Duration::from_millis(250);

/// A load, with the task that keeps it to its share between its transaction's calls.
pub(crate) struct TendedLoad {
    pub load: Arc<Mutex<BulkLoad>>,
    _tending: AbortOnDropHandle<()>,
}

pub(crate) struct BulkLoad {
    context: Arc<Context>,
    fair_share: FairShare,
    buffer: Rows,
    reserved: Vec<Reserved>,
    /// The outer error is one that has lost the flush's rows.
    flushes: JoinSet<Result<Result<()>>>,
    /// Locked by the flush that is staging.
    staged: Arc<Mutex<Staged>>,
    /// From the first flush on.
    open: Option<(Arc<OpenCommit>, VersionGuard)>,
    flushes_begun: u32,
    private_heads: PrivateHeads,
    net_changes: NetChanges,
    series: Arc<AtomicU64>,
    savepoints: Savepoints,
    /// Why some of its rows are missing for good.
    loss: Option<Error>,
}

#[derive(Default)]
struct Staged {
    additions: Additions,
    staging: Staging,
    /// For the unsent segments of flushes that have failed.
    reserved: Vec<Reserved>,
}

impl Staged {
    /// If they are too many to travel with links.
    async fn stage_unsent(&mut self, context: &Context, commit: CommitId) -> Result<()> {
        let unsent = &mut self.additions.unsent;
        if unsent.iter().map(|segment| segment.bytes.len()).sum::<usize>() > SMALL_BYTES_MAX {
            self.staging.stage_from_coordinator(context, commit, unsent.clone()).await?;
            unsent.clear();
        }
        self.reserved.clear();
        Ok(())
    }
}

impl TendedLoad {
    pub fn new(context: Arc<Context>, savepoints: Savepoints) -> TendedLoad {
        let load = Arc::new(Mutex::new(BulkLoad::new(context, savepoints)));
        TendedLoad { _tending: AbortOnDropHandle::new(tokio::spawn(tend(Arc::downgrade(&load)))), load }
    }

    pub async fn into_load(self) -> OwnedMutexGuard<BulkLoad> {
        drop(self._tending);
        self.load.lock_owned().await
    }
}

async fn tend(load: Weak<Mutex<BulkLoad>>) {
    loop {
        tokio::time::sleep(REVIEW_EVERY).await;
        let Some(load) = load.upgrade() else { return };
        if let Ok(mut load) = load.try_lock()
            && load.buffer.bytes() > load.fair_share.buffer_bytes()
            && let Ok(open) = load.take_open().await
        {
            load.open = Some(open);
            if let Err(error) = load.flush().await {
                // It is an earlier flush's, and the transaction must still hear of it.
                load.flushes.spawn(async { Ok(Err(error)) });
            }
        }
    }
}

/// Links wait only for quorums, and a flush for every worker. So a feed that is spread over hundreds of workers is no
/// load to any of them, and is not held up by the slowest. Larger messages would pile up before a slow one.
fn may_travel_with_links(snapshot: &Snapshot, segments: &[StagedSegment]) -> bool {
    let mut by_worker = vec![0; snapshot.workers.len()];
    for StagedSegment { key, bytes, .. } in segments {
        let Some(state) = snapshot.table(key.table) else { return false };
        for worker in snapshot.groups[&state.table.group].recipients(key.bucket) {
            by_worker[worker.index()] += bytes.len();
        }
    }
    by_worker.iter().all(|bytes| *bytes <= SMALL_BYTES_MAX)
        && by_worker.iter().sum::<usize>() <= LINKED_BYTES_MAX
}

impl BulkLoad {
    fn new(context: Arc<Context>, savepoints: Savepoints) -> BulkLoad {
        BulkLoad {
            fair_share: context.memory.fair_share(),
            context,
            buffer: Rows::default(),
            reserved: Vec::new(),
            flushes: JoinSet::new(),
            staged: Arc::default(),
            open: None,
            flushes_begun: 0,
            private_heads: PrivateHeads::default(),
            net_changes: NetChanges::default(),
            series: Arc::default(),
            savepoints,
            loss: None,
        }
    }

    pub async fn append(&mut self, rows: Rows) -> Result<()> {
        for piece in rows.into_pieces(self.fair_share.buffer_bytes().max(SMALL_BYTES_MAX)) {
            self.append_piece(piece).await?;
        }
        Ok(())
    }

    async fn append_piece(&mut self, rows: Rows) -> Result<()> {
        while let Some(flushed) = self.flushes.try_join_next() {
            self.note_flush(flushed)?;
        }
        if self.buffer.bytes() + rows.bytes() > self.fair_share.buffer_bytes() {
            self.flush().await?;
        }
        let mut reserved = self.fair_share.try_reserve(rows.bytes());
        while reserved.is_none() && !self.flushes.is_empty() {
            self.await_flushes(self.flushes.len() - 1).await?;
            reserved = self.fair_share.try_reserve(rows.bytes());
        }
        let reserved = match reserved {
            Some(reserved) => reserved,
            None => {
                // This frees what flushes that have failed still hold.
                self.flush_all_but_a_little().await?;
                self.flush().await?;
                self.fair_share.reserve(rows.bytes()).await?
            }
        };
        self.reserved.push(reserved);
        self.buffer.extend(rows);
        Ok(())
    }

    /// `stage` has the replicas stage a new table's rows under the commit's id.
    pub async fn import(
        &mut self,
        table: TableId,
        stage: impl AsyncFnOnce(CommitId) -> Result<Imported>,
    ) -> Result<()> {
        let open = self.take_open().await?;
        let imported = stage(self.open.insert(open).0.id).await?;
        self.staged.lock().await.additions.enter_imported(table, imported);
        Ok(())
    }

    pub async fn delegate(&mut self) -> Result<Delegation> {
        let open = self.take_open().await?;
        let commit = self.open.insert(open).0.id;
        Ok(Delegation { catalog: self.context.catalog.clone(), commit, series: self.series.clone() })
    }

    /// Adds what workers have staged, after all that [`BulkLoad::enter_all`] has made.
    pub async fn accept(
        &mut self,
        delegation: &Delegation,
        origin: Origin<'_>,
        receipt: &Receipt,
    ) -> Result<()> {
        if self.open.as_ref().is_none_or(|(open, _)| open.id != delegation.commit) {
            return Err(Error::internal("workers staged rows for another commit"));
        }
        let flush = self.next_flush();
        self.staged.lock().await.additions.enter_named(origin, flush, &receipt.segments, &receipt.columns);
        Ok(())
    }

    /// It may be repeated, until rows are added.
    pub async fn roll_back(&mut self, rollback: &Rollback) -> Result<()> {
        // The segments of a flush that has failed are sent again, if they are still wanted.
        while let Some(flushed) = self.flushes.join_next().await {
            _ = self.note_flush(flushed);
        }
        self.check_whole()?;
        let additions = &mut self.staged.lock().await.additions;
        additions.retract(*rollback.statement);
        additions.undo(rollback.drafts.clone());
        self.net_changes.retract(|key| additions.segment_count(key));
        self.buffer.retract(*rollback.statement);
        self.private_heads.move_to(rollback.branch);
        // They were made in the order of the runs, at most one for each.
        self.reserved.truncate(self.buffer.run_count());
        Ok(())
    }

    /// Makes segments of all its rows.
    pub async fn enter_all(&mut self) -> Result<()> {
        self.flush_all_but_a_little().await?;
        let rows = self.buffer.clone().kept_apart_at(self.savepoints.statements());
        let (encoded, flush) = (self.context.small_encoder.encode(rows).await?, self.next_flush());
        let changes = Change::all_of(&encoded)?;
        let additions = &mut self.staged.lock().await.additions;
        (self.buffer, self.reserved) = Default::default();
        let entered = additions.enter(flush, encoded);
        self.net_changes.note(&entered, changes);
        additions.unsent.extend(entered);
        Ok(())
    }

    /// Links what [`BulkLoad::enter_all`] has made onto `base`, and puts the private heads in `view`. They last as long
    /// as what it returns. An error, or dropping the future, loses no row.
    pub async fn overlay(&mut self, base: &Arc<Snapshot>, view: &mut Snapshot) -> Result<Arc<OpenCommit>> {
        let open = self.open.as_ref().expect("its rows were entered").0.clone();
        let additions = &mut self.staged.lock().await.additions;
        let mut heads = self.private_heads.clone();
        let mut writes = additions.writes(Vec::new());
        for write @ &mut BucketWrite { key, .. } in &mut writes {
            self.net_changes.shorten(write, base, || additions.next_ordinal(key))?;
        }
        let writes = heads.advance(open.id, base, writes);
        runner::link_privately(&self.context, open.id, writes, base.clone()).await?;
        self.private_heads = heads;
        self.net_changes.note_linked(base, |key| additions.segment_count(key));
        // A table that another has dropped may come back before the commit.
        additions.unsent.retain(|segment| base.table(segment.key.table).is_none());
        self.private_heads.overlay(
            base,
            view,
            &additions.deltas(base, self.context.clock.deletes_at_s(base)),
        )?;
        Ok(open)
    }

    /// Of the rows that it keeps outside the loads' memory.
    pub fn kept_bytes(&self) -> usize {
        self.net_changes.bytes()
    }

    pub async fn commit(
        &mut self,
        rollback: Option<Rollback>,
        terms: Terms,
        interrupt: impl Future<Output = Error>,
    ) -> Result<Committed> {
        let (context, mut _guard) = (self.context.clone(), None);
        let contents = async {
            if let Some(rollback) = &rollback {
                self.roll_back(rollback).await?;
            }
            let is_small = self.buffer.bytes() <= SMALL_BYTES_MAX;
            let encoder = if is_small { &context.small_encoder } else { &context.load_encoder };
            let encoded = encoder.encode(std::mem::take(&mut self.buffer)).await?;
            self.flush_all_but_a_little().await?;
            let (open, guard) = self.take_open().await?;
            _guard = Some(guard);
            let Staged { mut additions, staging, .. } = std::mem::take(&mut *self.staged.lock().await);
            let last = additions.enter(u32::MAX, encoded);
            match is_small || may_travel_with_links(&context.catalog.cached(), &last) {
                true => additions.unsent.extend(last),
                false => staging.ending().stage_from_coordinator(&context, open.id, last).await?,
            }
            await_seals(&context.catalog, &additions.deltas(&context.catalog.cached(), 0)).await;
            Ok(Contents { open: Some(open), staged: additions, terms, ..Contents::default() })
        };
        runner::commit(&context, contents, interrupt).await
    }

    /// What is left can travel with links.
    async fn flush_all_but_a_little(&mut self) -> Result<()> {
        if self.buffer.bytes() > SMALL_BYTES_MAX {
            self.flush().await?;
        }
        self.await_flushes(0).await?;
        let open = self.take_open().await?;
        let commit = self.open.insert(open).0.id;
        self.staged.lock().await.stage_unsent(&self.context, commit).await
    }

    fn next_flush(&mut self) -> u32 {
        self.flushes_begun += 1;
        self.flushes_begun
    }

    async fn flush(&mut self) -> Result<()> {
        if self.buffer.is_empty() {
            return Ok(());
        }
        let open = self.take_open().await?;
        let commit = self.open.insert(open).0.id;
        self.await_flushes(BUFFERS_PER_LOAD - 2).await?;
        let (rows, reserved) = (std::mem::take(&mut self.buffer), std::mem::take(&mut self.reserved));
        let (context, staged, flush) = (self.context.clone(), self.staged.clone(), self.next_flush());
        let rows = rows.kept_apart_at(self.savepoints.statements());
        self.flushes.spawn(async move {
            let encoded = context.load_encoder.encode(rows).await?;
            let mut staged = staged.lock().await;
            let segments = staged.additions.enter(flush, encoded);
            let outcome = staged.staging.stage_from_coordinator(&context, commit, segments.clone()).await;
            if outcome.is_err() {
                staged.additions.unsent.extend(segments);
                staged.reserved.extend(reserved);
            }
            Ok(outcome)
        });
        Ok(())
    }

    async fn take_open(&mut self) -> Result<(Arc<OpenCommit>, VersionGuard)> {
        match self.open.take() {
            Some(open) => Ok(open),
            None => Ok((Arc::new(self.context.ids.open_lasting().await?), self.context.catalog.begin_load())),
        }
    }

    async fn await_flushes(&mut self, left: usize) -> Result<()> {
        while self.flushes.len() > left
            && let Some(flushed) = self.flushes.join_next().await
        {
            self.note_flush(flushed)?;
        }
        self.check_whole()
    }

    fn note_flush(&mut self, flushed: Result<Result<Result<()>>, JoinError>) -> Result<()> {
        let kept = flushed.unwrap_or_else(|panic| Err(Error::internal(panic)));
        kept.inspect_err(|error| self.loss = Some(error.clone()))?
    }

    fn check_whole(&self) -> Result<()> {
        self.loss.clone().map_or(Ok(()), Err)
    }
}
