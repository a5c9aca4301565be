//! Lets go of what nobody can need any more: old versions, dead writers, drained workers and the old log.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use berth_catalog::{Change, MemberState, Roll, Snapshot};
use berth_plan::{Result, TableId, WorkerId, WriterId};
use rustc_hash::FxHashSet;

use crate::Keeper;

const EVERY: Duration = Duration::from_secs(1);
/// The floor trails the pins by this many rounds, for messages that outlive the query that sent them.
const FLOOR_SLACK_ROUNDS: usize = 3;
/// A new floor makes every worker look at its disk again.
const FLOOR_EVERY_ROUNDS: u64 = 3;
const CHECKPOINT_EVERY_ROUNDS: u64 = 5;
/// etcd holds on to every entry and checkpoint that was deleted since the last time but one.
const RECLAIM_EVERY_ROUNDS: u64 = 5;

impl Keeper {
    pub(crate) async fn keep_up(&self) {
        let mut rolls = VecDeque::new();
        for round in 0.. {
            tokio::time::sleep(EVERY).await;
            rolls.push_back(self.catalog.roll());
            rolls.drain(..rolls.len().saturating_sub(FLOOR_SLACK_ROUNDS + 1));
            if rolls.len() > FLOOR_SLACK_ROUNDS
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
        let floor = rolls.iter().map(|roll| roll.oldest_pin()).min().unwrap_or_default();
        self.change_if_due(|snapshot| retirement(snapshot, roll)).await?;
        if round.is_multiple_of(FLOOR_EVERY_ROUNDS) {
            self.change_if_due(|snapshot| snapshot.retains_up_to(floor).then_some(Change::Floor(floor)))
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

/// A long query holds the floor back, but not the tables that came and went after the version that it reads.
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
