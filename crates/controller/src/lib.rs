//! The cluster's control loops: membership, failure detection, rebalancing, sealing and garbage collection.
//!
//! Every coordinator answers heartbeats. Only the *leader*, the live coordinator that reaches most workers, changes the
//! cluster. There is no election: if two believe that they lead, the catalog's compare-and-swap still validates each
//! change against the version that it follows.

mod desired_state;
mod failure_detector;
#[cfg(test)]
mod fixture;
mod gc;
mod handover;
mod heartbeat;
mod leader;
mod lost_and_found;
mod moves;
mod promotion;
mod purging;
mod rebalancer;
mod restores;
mod sealing;
mod setbacks;
#[cfg(test)]
mod simulation;
mod snapshots;
mod survivors;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use berth_catalog::{Catalog, Change, Member, MemberState, Snapshot};
use berth_protocol::members::{Heartbeat, Locate};
use berth_protocol::snapshots::NoteRestores;
use berth_rpc::{Network, Router};
use berth_types::{Code, Incarnation, ReplicaKey, Result, WorkerId};
use berth_writer::Clock;
use parking_lot::Mutex;

pub use self::leader::cut_off_from_workers;
pub use self::sealing::SealBacklog;

const TEND_KEEPERS_EVERY: Duration = Duration::from_millis(250);

#[derive(Debug, Clone)]
pub struct Config {
    /// How long a worker may be away before its buckets are copied to others.
    pub replace_after: Duration,
    /// How many of one group's buckets may be moving at once.
    pub moving_buckets_max: usize,
    /// How many bytes of one group may be on their way to one worker. One bucket always may.
    pub moving_bytes_per_worker: u64,
    /// A bucket is sealed when its tail is this large, as Arrow in memory.
    pub seal_bytes: u64,
    /// Or when it has had one for this long.
    pub seal_after: Duration,
    /// A table is purged this long after the first commit that deletes rows from it.
    pub purge_after: Duration,
    /// How long a dropped table can be brought back.
    pub keep_dropped: Duration,
    /// Zero for no periodic snapshots.
    pub snapshot_every: Duration,
    /// How long a snapshot stays that nobody has named.
    pub keep_snapshots: Duration,
}

impl Default for Config {
    fn default() -> Self {
        Config {
            replace_after: Duration::from_secs(60),
            moving_buckets_max: 1024,
            moving_bytes_per_worker: 256 << 20,
            seal_bytes: 16 << 20,
            seal_after: Duration::from_secs(3600),
            purge_after: Duration::from_secs(7 * 24 * 3600),
            keep_dropped: Duration::from_secs(24 * 3600),
            snapshot_every: Duration::from_secs(3600),
            keep_snapshots: Duration::from_secs(24 * 3600),
        }
    }
}

pub struct Controller {
    catalog: Catalog,
    network: Network,
    clock: Arc<Clock>,
    incarnation: Incarnation,
    config: Config,
    membership: heartbeat::Membership,
    /// Ascending: the workers that have missed this coordinator's probes for a few seconds.
    away: Mutex<Vec<WorkerId>>,
    has_overdue_worker: Mutex<bool>,
    strays: Mutex<survivors::Strays>,
    restores: restores::Restores,
}

impl Controller {
    pub fn new(
        catalog: Catalog,
        network: Network,
        incarnation: Incarnation,
        config: Config,
    ) -> Arc<Controller> {
        let membership = heartbeat::Membership::new(catalog.clone(), network.clone());
        let clock = Clock::new(catalog.clone(), network.clone());
        Arc::new(Controller {
            membership,
            catalog,
            network,
            clock,
            incarnation,
            config,
            away: Mutex::default(),
            has_overdue_worker: Mutex::default(),
            strays: Mutex::default(),
            restores: restores::Restores::default(),
        })
    }

    pub fn replace_after(&self) -> Duration {
        self.config.replace_after
    }

    pub fn route(self: &Arc<Self>, router: &mut Router) {
        let controller = self.clone();
        router.on(move |call: Heartbeat| {
            let controller = controller.clone();
            async move { controller.membership.heartbeat(call).await }
        });
        let controller = self.clone();
        router.on(move |call: NoteRestores| {
            controller.restores.note(&call.restores);
            std::future::ready(())
        });
        let controller = self.clone();
        router.on(move |call: Locate| {
            let controller = controller.clone();
            async move {
                let mut located = desired_state::locate(&controller.catalog, &call.keys).await?;
                let strays = controller.strays.lock();
                for (key, addresses) in call.keys.iter().zip(&mut located) {
                    let more = strays.get(key).into_iter().flatten().filter(|it| !addresses.contains(it));
                    let more = Vec::from_iter(more);
                    addresses.extend(more);
                }
                Ok(located)
            }
        });
    }

    /// Never returns.
    pub async fn run(self: Arc<Self>) {
        tokio::join!(
            self.membership.admit_joiners(),
            self.clock.clone().keep_setting(),
            self.collect_garbage(),
            self.tend_keepers(),
            self.tend_snapshots(),
            self.tell_of_restores(),
            self.watch_workers(),
            self.adopt_survivors(),
            self.search_after_losses(),
            self.move_buckets(),
            self.seal_buckets()
        );
    }

    /// An error if this coordinator must not serve, because its catalog is or may be behind its workers.
    pub fn check(&self) -> Result<()> {
        self.catalog.check()
    }

    async fn tend_keepers(&self) {
        loop {
            tokio::time::sleep(TEND_KEEPERS_EVERY).await;
            self.catalog.tend_keepers(self.is_leader(), &self.missed_by_others()).await;
        }
    }

    /// As reported lately by the workers that send their heartbeats to this coordinator.
    pub fn lagging(&self) -> Vec<(WorkerId, ReplicaKey)> {
        self.membership.lagging()
    }

    /// Returns once it is on record, with any warning for the client. The worker may be stopped when its state is
    /// [`MemberState::Removed`].
    pub async fn drain(&self, name: &str, on_proposal: impl Fn()) -> Result<Option<String>> {
        self.catalog.change(|snapshot| dismissal(snapshot, name).inspect(|_| on_proposal())).await?;
        let snapshot = self.catalog.cached();
        Ok(snapshot.groups.values().find_map(|group| snapshot.zone_warning(group.map.replicas())))
    }

    /// Returns once it is on record, and whether the worker was drained.
    pub async fn undrain(&self, name: &str, on_proposal: impl Fn()) -> Result<bool> {
        let was_drained = AtomicBool::new(false);
        let undo = |snapshot: &Snapshot| {
            let (id, member) = worker_named(snapshot, name)?;
            on_proposal();
            was_drained.fetch_or(member.dismissed, Relaxed);
            Ok(member.dismissed.then_some(Change::Undrain(id)))
        };
        self.catalog.change(undo).await?;
        Ok(was_drained.into_inner())
    }
}

fn worker_named<'a>(snapshot: &'a Snapshot, name: &str) -> Result<(WorkerId, &'a Member)> {
    snapshot.member_named(name).ok_or_else(|| {
        Code::InvalidStatement.error(format!("there is no worker \"{name}\"; system.workers lists them"))
    })
}

fn dismissal(snapshot: &Snapshot, name: &str) -> Result<Option<Change>> {
    let (id, member) = worker_named(snapshot, name)?;
    let needed = failure_detector::workers_needed(snapshot);
    let others = snapshot.active_members().filter(|(other, _)| *other != id).count();
    if member.state != MemberState::Removed && !member.dismissed && others < needed {
        return Err(Code::InvalidStatement.error(format!(
            "cannot drain \"{name}\": the cluster needs {needed} active workers for its replicas; add one first"
        )));
    }
    Ok((!member.dismissed).then(|| Change::Drain { workers: vec![id], dismissed: true }))
}
