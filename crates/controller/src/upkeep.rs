//! Lets go of what nobody can need any more: old versions, dead writers, drained workers and the old log.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use berth_catalog::{Change, MemberState, Roll, Snapshot};
use berth_types::{Result, TableId, WorkerId, WriterId};
use rustc_hash::FxHashSet;

use crate::Controller;

const EVERY: Duration = Duration::from_secs(1);
/// The watermark trails the pins by this many rounds, for messages that outlive the query that sent them.
const WATERMARK_SLACK_ROUNDS: usize = 3;
/// A new watermark makes every worker look at its disk again.
const WATERMARK_EVERY_ROUNDS: u64 = 3;
const CHECKPOINT_EVERY_ROUNDS: u64 = 5;
/// etcd holds on to every entry and checkpoint that was deleted since the last time but one.
const RECLAIM_EVERY_ROUNDS: u64 = 5;

impl Controller {
    pub(crate) async fn keep_up(&self) {
        let mut rolls = VecDeque::new();
        for round in 0.. {
            tokio::time::sleep(EVERY).await;
            rolls.push_back(self.catalog.roll());
            rolls.drain(..rolls.len().saturating_sub(WATERMARK_SLACK_ROUNDS + 1));
            if rolls.len() > WATERMARK_SLACK_ROUNDS
                && self.is_in_charge()
                && let Err(error) = self.let_go(round, rolls.make_contiguous()).await
            {
                tracing::debug!(%error, "upkeep must wait");
            }
        }
    }

    /// `rolls` are those of the last rounds, oldest first.
    async fn let_go(&self, round: u64, rolls: &[Arc<Roll>]) -> Result<()> {
        let roll = rolls.last().expect("this round has one");
        let watermark = rolls.iter().map(|roll| roll.oldest_pin()).min().unwrap_or_default();
        self.change_if_due(|snapshot| retirement(snapshot, roll)).await?;
        if round.is_multiple_of(WATERMARK_EVERY_ROUNDS) {
            self.change_if_due(|snapshot| {
                snapshot.retains_up_to(watermark).then_some(Change::Watermark(watermark))
            })
            .await?;
            self.change_if_due(|snapshot| forgetting(snapshot, rolls)).await?;
        }
        self.change_if_due(removal).await?;
        if round.is_multiple_of(CHECKPOINT_EVERY_ROUNDS) {
            self.catalog.checkpoint().await?;
        }
        if round.is_multiple_of(RECLAIM_EVERY_ROUNDS) {
            self.catalog.reclaim().await?;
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

/// A writer that registered after the roll was called may belong to a session that it does not list yet.
fn retirement(snapshot: &Snapshot, roll: &Roll) -> Option<Change> {
    let dead =
        snapshot.writers.iter().filter(|(_, it)| it.since <= roll.version && !roll.contains(it.session));
    let dead: Vec<WriterId> = dead.map(|(&writer, _)| writer).collect();
    (!dead.is_empty()).then_some(Change::RetireWriters(dead))
}

/// A long query holds the watermark back, but not the tables that came and went after the version that it reads.
fn forgetting(snapshot: &Snapshot, rolls: &[Arc<Roll>]) -> Option<Change> {
    let unread = snapshot.dropped_tables().filter(|(_, at)| rolls.iter().all(|roll| roll.is_unpinned(at)));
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
