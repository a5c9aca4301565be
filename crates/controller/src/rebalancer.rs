//! The rebalancing loop: records each group's next [`moves`] in the catalog, and promotes the learners that have caught
//! up.

use std::sync::Arc;
use std::time::Duration;

use berth_catalog::{Change, Group, Member, Snapshot};
use berth_types::{GroupId, Result, WorkerId};
use rustc_hash::{FxHashMap, FxHashSet};
use tokio::time::{Instant, sleep};

use crate::promotion::Promotion;
use crate::{Controller, moves};

const IDLE_EVERY: Duration = Duration::from_millis(500);
const BUSY_EVERY: Duration = Duration::from_millis(100);
/// Workers tend to join in crowds, and a plan for the first would be undone for the next.
const MEMBERS_SETTLE_FOR: Duration = Duration::from_secs(2);
const MEMBERS_SETTLE_MAX: Duration = Duration::from_secs(30);
const BACK_OFF_FOR: Duration = Duration::from_secs(5);

struct Rebalancer<'a> {
    controller: &'a Controller,
    /// Learners that were out of reach, and when.
    backed_off: FxHashMap<WorkerId, Instant>,
    /// Groups that needed no move with these members.
    balanced: FxHashMap<GroupId, (Arc<Group>, Arc<Vec<Member>>)>,
}

impl Controller {
    pub(crate) async fn move_buckets(&self) {
        let mut rebalancer =
            Rebalancer { controller: self, backed_off: FxHashMap::default(), balanced: FxHashMap::default() };
        // A restart changes nothing that a plan goes by.
        let places = || Vec::from_iter(self.catalog.cached().workers.iter().map(|it| (it.zone, it.state)));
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
        self.backed_off.retain(|_, at| at.elapsed() < BACK_OFF_FOR);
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
        let is_unchanged =
            |(known, members): &(_, _)| Arc::ptr_eq(known, group) && Arc::ptr_eq(members, &snapshot.workers);
        if self.balanced.get(&id).is_some_and(is_unchanged) {
            return Ok(());
        }
        let backed_off: FxHashSet<WorkerId> = self.backed_off.keys().copied().collect();
        let plan = |snapshot: &Snapshot| {
            snapshot.kept_in(id).next()?;
            let incoming = moves::wanted(snapshot, id, &self.controller.config, &backed_off);
            (incoming != snapshot.groups[&id].incoming).then_some(Change::PlanMoves { group: id, incoming })
        };
        if plan(&snapshot).is_some() {
            self.controller.catalog.change(|snapshot| Ok(plan(snapshot))).await?;
        } else if group.incoming.is_empty() && backed_off.is_empty() {
            self.balanced.insert(id, (group.clone(), snapshot.workers.clone()));
        }
        Ok(())
    }

    async fn advance(&mut self, group: GroupId) -> Result<bool> {
        self.plan(group).await?;
        let mut promotion = Promotion::new(self.controller, group);
        let outcome = promotion.run().await;
        self.backed_off.extend(promotion.unreachable.iter().map(|&worker| (worker, Instant::now())));
        outcome.map(|()| promotion.has_moved)
    }
}
