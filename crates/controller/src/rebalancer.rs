//! The rebalancing loop: records each group's next [`moves`] in the catalog, and promotes the learners that have caught
//! up.

use std::sync::Arc;
use std::time::{Duration, Instant};

use berth_catalog::{Change, Group, Member, MemberState, Snapshot};
use berth_types::{GroupId, Result, Zone};
use rustc_hash::FxHashMap;
use tokio::time::sleep;

use crate::promotion::Promotion;
use crate::setbacks::Setbacks;
use crate::{Controller, moves};

const IDLE_EVERY: Duration = Duration::from_millis(500);
const BUSY_EVERY: Duration = Duration::from_millis(100);
/// Workers tend to join in crowds, and a plan for the first would be undone for the next.
const MEMBERS_SETTLE_FOR: Duration = Duration::from_secs(2);
const MEMBERS_SETTLE_MAX: Duration = Duration::from_secs(30);
/// For a group that would perhaps move, but for a setback.
const PLAN_AGAIN_AFTER: Duration = Duration::from_secs(2);

struct Rebalancer<'a> {
    controller: &'a Controller,
    setbacks: Setbacks,
    /// As `members` are.
    balanced: FxHashMap<GroupId, Balanced>,
    members: Arc<Vec<Member>>,
}

/// A group that needed no move.
struct Balanced {
    group: Arc<Group>,
    until: Option<Instant>,
}

/// All that a plan goes by. A restart changes none of it.
fn places(members: &[Member]) -> Vec<(Zone, MemberState, bool)> {
    members.iter().map(|it| (it.zone, it.state, it.dismissed)).collect()
}

impl Controller {
    pub(crate) async fn move_buckets(&self) {
        let (setbacks, balanced, members) = Default::default();
        let mut rebalancer = Rebalancer { controller: self, setbacks, balanced, members };
        let places = || places(&self.catalog.cached().workers);
        let mut members = places();
        let mut is_busy = false;
        loop {
            sleep(if is_busy { BUSY_EVERY } else { IDLE_EVERY }).await;
            let began = Instant::now();
            while members != places() && began.elapsed() < MEMBERS_SETTLE_MAX {
                members = places();
                sleep(MEMBERS_SETTLE_FOR).await;
            }
            is_busy = self.is_leader() && rebalancer.round().await;
        }
    }
}

impl Rebalancer<'_> {
    /// Says whether any move took effect.
    async fn round(&mut self) -> bool {
        let snapshot = self.controller.catalog.cached();
        self.setbacks.tick(self.controller.away.lock().clone(), Instant::now());
        self.balanced.retain(|group, _| snapshot.groups.contains_key(group));
        let mut has_moved = false;
        for &group in snapshot.groups.keys() {
            match self.advance(group).await {
                Ok(moved) => has_moved |= moved,
                Err(error) => tracing::debug!(%error, %group, "moves must wait"),
            }
        }
        has_moved
    }

    async fn plan(&mut self, id: GroupId) -> Result<()> {
        let snapshot = self.controller.catalog.cached();
        let Some(group) = snapshot.groups.get(&id) else { return Ok(()) };
        let before = std::mem::replace(&mut self.members, snapshot.workers.clone());
        if !Arc::ptr_eq(&before, &self.members) && places(&before) != places(&self.members) {
            self.balanced.clear();
        }
        let is_unchanged = |known: &Balanced| {
            Arc::ptr_eq(&known.group, group) && known.until.is_none_or(|until| Instant::now() < until)
        };
        if self.balanced.get(&id).is_some_and(is_unchanged) {
            return Ok(());
        }
        // Thousands of groups must not keep a thread from heartbeats and queries.
        tokio::task::yield_now().await;
        let plan = |snapshot: &Snapshot| {
            snapshot.kept_in(id).next()?;
            let incoming = moves::wanted(snapshot, id, &self.controller.config, &self.setbacks);
            (incoming != snapshot.groups[&id].incoming).then_some(Change::PlanMoves { group: id, incoming })
        };
        if plan(&snapshot).is_some() {
            self.controller.catalog.change(|snapshot| Ok(plan(snapshot))).await?;
        } else if group.incoming.is_empty() {
            let is_held_up = !self.setbacks.bars_nothing()
                && !moves::wanted(&snapshot, id, &self.controller.config, &Setbacks::default()).is_empty();
            let until = is_held_up.then(|| Instant::now() + PLAN_AGAIN_AFTER);
            self.balanced.insert(id, Balanced { group: group.clone(), until });
        }
        Ok(())
    }

    async fn advance(&mut self, group: GroupId) -> Result<bool> {
        self.plan(group).await?;
        let mut promotion = Promotion::new(self.controller, group, &self.setbacks);
        let outcome = promotion.run().await;
        self.setbacks.note(group, &promotion.failures, Instant::now());
        outcome.map(|()| promotion.has_moved)
    }
}
