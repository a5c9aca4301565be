//! Garbage collection in the catalog: old versions, dropped tables, dead writers, drained workers and the old log.
//!
//! The *GC watermark* is the oldest version that a query may still read. Workers compact the commits up to it, and
//! delete the tables that were dropped by then.
//!
//! Invariant: the watermark only rises, and never past the oldest pin of a live session. A query whose coordinator's
//! lease has expired may find its version gone. Workers then refuse the read, since they serve only the exact heads
//! that it names.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use berth_catalog::{Change, MemberState, SessionList, Snapshot};
use berth_types::{Result, TableId, WorkerId, WriterId};
use rustc_hash::FxHashSet;

use crate::Controller;
use crate::handover::Handovers;

const EVERY: Duration = Duration::from_secs(1);
/// The watermark trails the pins by this many rounds, for messages that outlive the query that sent them. Workers
/// count on it to hear of a dropped table's last purge.
const WATERMARK_SLACK_ROUNDS: usize = 3;
/// A new watermark makes every worker look at its disk again.
const WATERMARK_EVERY_ROUNDS: u64 = 3;
const CHECKPOINT_EVERY_ROUNDS: u64 = 5;

impl Controller {
    pub(crate) async fn collect_garbage(&self) {
        let (mut session_lists, mut handovers) = (VecDeque::new(), Handovers::default());
        for round in 0.. {
            tokio::time::sleep(EVERY).await;
            session_lists.push_back(self.catalog.sessions());
            session_lists.drain(..session_lists.len().saturating_sub(WATERMARK_SLACK_ROUNDS + 1));
            if session_lists.len() > WATERMARK_SLACK_ROUNDS
                && self.is_leader()
                && let Err(error) =
                    self.collect_once(round, session_lists.make_contiguous(), &mut handovers).await
            {
                tracing::debug!(%error, "garbage collection must wait");
            }
        }
    }

    /// `session_lists` are those of the last rounds, oldest first.
    async fn collect_once(
        &self,
        round: u64,
        session_lists: &[Arc<SessionList>],
        handovers: &mut Handovers,
    ) -> Result<()> {
        let sessions = session_lists.last().expect("this round has one");
        let watermark = session_lists.iter().map(|sessions| sessions.oldest_pin()).min().unwrap_or_default();
        self.change_if_due(|snapshot| retirement(snapshot, sessions)).await?;
        self.change_if_due(|snapshot| purging(snapshot, self.clock.earliest()?, self.config.keep_dropped))
            .await?;
        if round.is_multiple_of(WATERMARK_EVERY_ROUNDS) {
            let watermark = handovers.allow(self, watermark).await;
            self.change_if_due(|snapshot| {
                snapshot.retains_up_to(watermark).then_some(Change::Watermark(watermark))
            })
            .await?;
            self.change_if_due(|snapshot| forgetting(snapshot, session_lists)).await?;
        }
        self.change_if_due(removal).await?;
        if round.is_multiple_of(CHECKPOINT_EVERY_ROUNDS) {
            self.catalog.checkpoint().await?;
        }
        Ok(())
    }

    /// Costs no round trip while the cached snapshot shows nothing to do.
    pub(crate) async fn change_if_due(&self, due: impl Fn(&Snapshot) -> Option<Change>) -> Result<()> {
        if due(&self.catalog.cached()).is_some() {
            self.catalog.change(|snapshot| Ok(due(snapshot))).await?;
        }
        Ok(())
    }
}

/// A writer that registered after the sessions were read may belong to a session that is not among them.
fn retirement(snapshot: &Snapshot, sessions: &SessionList) -> Option<Change> {
    let dead = snapshot
        .writers
        .iter()
        .filter(|(_, it)| it.since <= sessions.version && !sessions.contains(it.session));
    let dead: Vec<WriterId> = dead.map(|(&writer, _)| writer).collect();
    (!dead.is_empty()).then_some(Change::RetireWriters(dead))
}

fn purging(snapshot: &Snapshot, now: SystemTime, keep_dropped: Duration) -> Option<Change> {
    let age = |unix_s| now.duration_since(UNIX_EPOCH + Duration::from_secs(unix_s)).unwrap_or_default();
    let expired = snapshot.recycled_tables().into_iter().filter(|&(_, unix_s)| age(unix_s) >= keep_dropped);
    let expired: Vec<TableId> = expired.map(|(state, _)| state.table.id).collect();
    (!expired.is_empty()).then_some(Change::Purge(expired))
}

/// A long query holds the watermark back, but not the tables that came and went after the version that it reads.
fn forgetting(snapshot: &Snapshot, session_lists: &[Arc<SessionList>]) -> Option<Change> {
    let unread = snapshot
        .dropped_tables()
        .filter(|(_, at)| session_lists.iter().all(|sessions| sessions.is_unpinned(at)));
    let unread: Vec<TableId> = unread.map(|(table, _)| table).collect();
    (!unread.is_empty()).then_some(Change::Forget(unread))
}

fn removal(snapshot: &Snapshot) -> Option<Change> {
    let draining = snapshot.members().filter(|(_, member)| member.state == MemberState::Draining);
    let mut emptied: Vec<WorkerId> = draining.map(|(id, _)| id).collect();
    if !emptied.is_empty() {
        let copies = snapshot.groups.values().flat_map(|group| group.copies());
        let in_use: FxHashSet<WorkerId> = copies.map(|(_, worker)| worker).collect();
        emptied.retain(|worker| !in_use.contains(worker));
    }
    (!emptied.is_empty()).then_some(Change::Remove(emptied))
}
