//! The workers as all of a coordinator's queries share them: a connection to each, and the scheduler's load
//! tracker and read replicas, behind locks and with a real clock.

use std::sync::Arc;
use std::time::{Duration, Instant};

use berth_catalog::{Member, MemberState, Snapshot};
use berth_rpc::{Network, Peer};
use berth_scheduler::load::{Burden, LoadTracker, Membership, Status};
use berth_scheduler::placement::{Health, Policy, ReadReplicas, Solution, Unplaceable, WorkerView};
use berth_scheduler::supervisor::{Cause, PlacementRequest};
use berth_scheduler::tuning::FIXED_COST_US;
use berth_types::{Bucket, Version, WorkerId};
use parking_lot::{MappedMutexGuard, Mutex, MutexGuard, RwLock};

pub struct Fleet {
    network: Network,
    began: Instant,
    state: Mutex<State>,
    read_replicas: RwLock<ReadReplicas>,
}

#[derive(Default)]
struct State {
    version: Version,
    members: Arc<Vec<Member>>,
    peers: Vec<Peer>,
    tracker: LoadTracker,
}

/// A charge to one worker, which is released on drop however its attempt ends.
pub struct Reservation {
    fleet: Arc<Fleet>,
    worker: WorkerId,
    burden: Burden,
    pub peer: Peer,
    pub backlog_us: u64,
}

/// A copy of all that is known of one worker, for showing.
pub struct WorkerStatus {
    pub member: Member,
    pub view: WorkerView,
    status: Status,
    is_same_build: bool,
}

impl Fleet {
    pub fn new(network: Network) -> Arc<Fleet> {
        Arc::new(Fleet {
            network,
            began: Instant::now(),
            state: Mutex::default(),
            read_replicas: RwLock::default(),
        })
    }

    /// The time as the load tracker counts it.
    pub fn now(&self) -> Duration {
        self.began.elapsed()
    }

    /// Locks it: every query's placement waits until the guard is dropped.
    pub fn tracker(&self) -> MappedMutexGuard<'_, LoadTracker> {
        MutexGuard::map(self.state.lock(), |state| &mut state.tracker)
    }

    /// Learns of new workers and new addresses.
    pub fn follow(&self, snapshot: &Snapshot) {
        let mut state = self.state.lock();
        if snapshot.version <= state.version || Arc::ptr_eq(&snapshot.workers, &state.members) {
            return;
        }
        (state.version, state.members) = (snapshot.version, snapshot.workers.clone());
        state.peers = snapshot.workers.iter().map(|member| self.network.peer(member.address)).collect();
        for (worker, member) in (0..).map(WorkerId).zip(snapshot.workers.iter()) {
            let is_removed = member.state == MemberState::Removed;
            let membership = Membership { zone: member.zone, cores: member.cores, is_removed };
            state.tracker.set_membership(self.now(), worker, membership);
        }
    }

    /// Places a fragment by the present load. `unreserved` is work that has been placed, but not yet reserved.
    /// The voters of the `newest` version hold every pinned one, whose own voters may all have been replaced.
    pub fn place(
        &self,
        demand: &PlacementRequest,
        snapshot: &Snapshot,
        newest: &Snapshot,
        policy: Policy,
        unreserved: &[(WorkerId, u64)],
    ) -> Result<Solution, Unplaceable> {
        self.follow(newest);
        // A copy, so that queries are placed side by side.
        let mut workers = self.tracker().views_for(demand.work, policy);
        if demand.group.is_none() {
            self.spare_the_drained(&mut workers);
        }
        unreserved.iter().for_each(|(worker, cost_us)| workers[worker.index()].backlog_us += cost_us);
        let map = |group| &newest.groups.get(&group).unwrap_or_else(|| &snapshot.groups[&group]).map;
        let solution = demand.place(map, &self.read_replicas.read(), &workers, policy, rand::random());
        if let Some(group) = demand.group {
            self.read_replicas.write().observe(group, demand.work, workers.len(), FIXED_COST_US);
        }
        solution
    }

    /// They may be stopped as soon as their buckets are gone, with whatever outputs they hold.
    fn spare_the_drained(&self, workers: &mut [WorkerView]) {
        let members = self.state.lock().members.clone();
        for (view, member) in workers.iter_mut().zip(members.iter()) {
            if member.state == MemberState::Draining && view.health == Health::Up {
                view.health = Health::Suspect;
            }
        }
    }

    pub fn reserve(
        self: &Arc<Self>,
        worker: WorkerId,
        cost_us: u64,
        is_background: bool,
        cause: Cause,
    ) -> Reservation {
        let mut state = self.state.lock();
        let burden = Burden::new(cost_us, is_background, state.tracker.views()[worker.index()].cores);
        let (peer, backlog_us) =
            (state.peers[worker.index()].clone(), state.tracker.reserve(worker, burden, cause));
        Reservation { fleet: self.clone(), worker, burden, peer, backlog_us }
    }

    pub fn tick(&self, elapsed: Duration, snapshot: &Snapshot) {
        self.follow(snapshot);
        let views = {
            let mut state = self.state.lock();
            let silences: Vec<Duration> = state.peers.iter().map(Peer::silence).collect();
            state.tracker.tick(elapsed, &silences);
            state.tracker.absolute_views()
        };
        let map = |group| snapshot.groups.get(&group).map(|group| &group.map);
        let bytes = |group, bucket: Bucket| {
            snapshot.tables_in(group).map(|state| state.buckets[bucket as usize].bytes).max().unwrap_or(0)
        };
        self.read_replicas.write().tick(elapsed, map, bytes, &views);
    }

    pub fn read_replicas(&self) -> &RwLock<ReadReplicas> {
        &self.read_replicas
    }

    pub fn workers(&self) -> usize {
        self.state.lock().peers.len()
    }

    pub fn peer(&self, worker: WorkerId) -> Peer {
        self.state.lock().peers[worker.index()].clone()
    }

    /// A worker may have taken over the address of one that is gone.
    pub fn worker_at(&self, address: std::net::SocketAddr) -> Option<WorkerId> {
        let State { members, tracker, .. } = &*self.state.lock();
        let there = (0..).map(WorkerId).zip(members.iter()).filter(|(_, member)| member.address == address);
        let there = there.filter(|(_, member)| member.state != MemberState::Removed);
        there.map(|(worker, _)| worker).min_by_key(|worker| tracker.is_suspected(*worker))
    }

    pub fn count(&self, health: Health) -> usize {
        self.tracker().views().iter().filter(|view| view.health == health).count()
    }

    pub fn backlogs_us(&self) -> Vec<u64> {
        self.tracker().views().iter().map(|view| view.backlog_us).collect()
    }

    /// By worker.
    pub fn statuses(&self) -> Vec<WorkerStatus> {
        let State { members, tracker, .. } = &*self.state.lock();
        let status = |(worker, member): (WorkerId, &Member)| WorkerStatus {
            member: member.clone(),
            view: tracker.views()[worker.index()],
            status: tracker.status(worker),
            is_same_build: member.build == self.network.build() || member.build.is_empty(),
        };
        (0..).map(WorkerId).zip(members.iter()).map(status).collect()
    }
}

impl WorkerStatus {
    /// Whether a replica that it has not reported as lagging can be taken for whole.
    pub fn vouches_for_replicas(&self) -> bool {
        self.status != Status::OutOfTouch && self.state() != "down"
    }

    /// As `system.workers` and the console call it.
    pub fn state(&self) -> &'static str {
        match self.status {
            Status::Removed => "removed",
            Status::Unreachable if !self.is_same_build => "other build",
            Status::Unreachable | Status::DiskFailed => "down",
            Status::Unresponsive | Status::OutOfTouch => "suspect",
            Status::Stopping => "draining",
            Status::Up | Status::Refilling if self.member.state == MemberState::Draining => "draining",
            Status::Up | Status::Refilling => "up",
        }
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.fleet.tracker().release(self.worker, self.burden);
    }
}
