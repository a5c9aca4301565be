//! What every worker has in flight, and whether it can take more.
//!
//! Intended and observed load are kept apart. This coordinator's own choices are charged at once, so that
//! queries that arrive together do not herd; what others have chosen is known from workers' replies.

use std::sync::Arc;
use std::time::{Duration, Instant};

use berth_catalog::{Member, MemberState, Snapshot};
use berth_placement::{Choice, Health, Home, Policy, Popularity, Problem, Solution, Unplaceable, WorkerView};
use berth_plan::{Bucket, Version, WorkerId, Zone};
use berth_protocol::query::Load;
use berth_supervisor::Demand;
use berth_supervisor::lease::TERM;
use berth_transport::{Network, Peer};
use parking_lot::{Mutex, RwLock};

use crate::paces::{Paces, TELLING_US};
use crate::suspicion::Suspicion;

/// The CPU time of an instance that reads nothing, with its two messages.
pub const FIXED_COST_US: f32 = 500.0;
/// A worker counts as slow once it is this many times slower than the median. Like workers differ by nearly
/// as much from moment to moment.
const SLOWDOWN_NOTICED: f32 = 2.0;
const RECENT_HALF_LIFE: Duration = Duration::from_secs(2);
const CHOOSE_GUESTS_EVERY: Duration = Duration::from_millis(500);

/// This coordinator's account of every worker, which all its queries share.
pub struct Ledger {
    network: Network,
    book: Mutex<Book>,
    popularity: RwLock<Popularity>,
    pub(crate) paces: RwLock<Paces>,
}

#[derive(Default)]
struct Book {
    version: Version,
    members: Arc<Vec<Member>>,
    accounts: Vec<Account>,
    /// Derived from the accounts, and kept ready because every placement copies it.
    views: Vec<WorkerView>,
    typical_slowdown: f32,
    suspicion: Suspicion,
    since_guests_chosen: Duration,
}

/// One worker's load and health.
struct Account {
    peer: Peer,
    intended_us: u64,
    /// All that this coordinator has given it, fading with age.
    recent_us: f32,
    observed: Load,
    /// Whether that has come in since the last tick.
    is_fresh: bool,
    /// Its whole backlog at the last renewal, which is all that the least-loaded baseline may know.
    reported_us: u64,
    /// The last call failed, and no renewal has been answered since.
    is_unreachable: bool,
    is_silent: bool,
    renewed_at: Instant,
    /// When it last answered a renewal after more than a lease's term without one.
    lapsed_at: Option<Instant>,
}

/// How a session wants its fragments placed.
#[derive(Debug, Clone, Copy)]
pub struct Placing {
    pub policy: Policy,
    pub uses_guests: bool,
    pub uses_paces: bool,
}

impl Default for Placing {
    fn default() -> Placing {
        Placing { policy: Policy::default(), uses_guests: true, uses_paces: true }
    }
}

/// A charge to one worker, which is released on drop however its attempt ends.
pub struct Reservation {
    ledger: Arc<Ledger>,
    worker: WorkerId,
    cost_us: u64,
    pub peer: Peer,
    pub backlog_us: u64,
}

/// A copy of all that is known of one worker, for showing.
pub struct Standing {
    pub member: Member,
    pub view: WorkerView,
    is_silent: bool,
    has_failed_disk: bool,
}

impl Ledger {
    pub fn new(network: Network) -> Arc<Ledger> {
        Arc::new(Ledger {
            network,
            book: Mutex::default(),
            popularity: RwLock::default(),
            paces: RwLock::default(),
        })
    }

    /// Learns of new workers and new addresses.
    pub fn follow(&self, snapshot: &Snapshot) {
        let mut book = self.book.lock();
        if snapshot.version <= book.version || Arc::ptr_eq(&snapshot.workers, &book.members) {
            return;
        }
        (book.version, book.members) = (snapshot.version, snapshot.workers.clone());
        for (index, member) in snapshot.workers.iter().enumerate() {
            let peer = self.network.peer(member.address);
            match book.accounts.get_mut(index) {
                Some(account) => account.peer = peer,
                None => {
                    let observed =
                        Load { others_us: 0, slowdown: 1.0, is_draining: false, has_failed_disk: false };
                    book.accounts.push(Account {
                        peer,
                        intended_us: 0,
                        recent_us: 0.0,
                        observed,
                        is_fresh: false,
                        reported_us: 0,
                        is_unreachable: false,
                        is_silent: false,
                        renewed_at: Instant::now(),
                        lapsed_at: None,
                    });
                    book.views.push(WorkerView::idle(member.zone, member.cores));
                }
            }
            book.derive(index);
        }
    }

    /// Places a fragment by the present load. `unreserved` is work that has been placed, but not yet
    /// reserved.
    pub fn place(
        &self,
        demand: &Demand,
        snapshot: &Snapshot,
        Placing { policy, uses_guests, uses_paces }: Placing,
        unreserved: &[(WorkerId, u64)],
    ) -> Result<Solution, Unplaceable> {
        let mut workers = self.book.lock().views.clone();
        unreserved.iter().for_each(|(worker, cost_us)| workers[worker.index()].backlog_us += cost_us);
        // Every query that uses a slow worker waits for it. Giving it too little wastes part of one machine,
        // and giving it too much sets everyone's latency.
        workers.iter_mut().for_each(|view| view.slowdown *= view.slowdown);
        // A light fragment's time goes in fixed costs and queues, which paces say nothing of.
        if uses_paces
            && demand.work.iter().map(|work| work.cost_us).sum::<f32>() > TELLING_US * workers.len() as f32
        {
            let paces = self.paces.read();
            workers.iter_mut().enumerate().for_each(|(index, view)| view.slowdown *= paces.of(index));
        }
        if policy.choice == Choice::LeastLoaded {
            for (view, account) in workers.iter_mut().zip(&self.book.lock().accounts) {
                (view.backlog_us, view.slowdown) = (account.reported_us, 1.0);
            }
        }
        let solution = {
            let (popularity, nobody) = (self.popularity.read(), Popularity::default());
            let popularity = if uses_guests { &popularity } else { &nobody };
            let home = match demand.group {
                Some(group) => {
                    Home::Replicas { map: &snapshot.groups[&group].map, extra: popularity.extra(group) }
                }
                None => Home::Anywhere { prefer: demand.prefer },
            };
            berth_placement::place(&Problem {
                work: demand.work,
                home,
                workers: &workers,
                avoid: demand.avoid,
                reread: demand.reread,
                fixed_cost_us: FIXED_COST_US,
                policy,
                seed: rand::random(),
            })
        };
        if let Some(group) = demand.group {
            self.popularity.write().observe(group, demand.work, workers.len(), FIXED_COST_US);
        }
        solution
    }

    pub fn reserve(self: &Arc<Self>, worker: WorkerId, cost_us: u64) -> Reservation {
        let (peer, backlog_us) = self.change(worker, |account| {
            let before_us = account.intended_us + account.observed.others_us;
            account.intended_us += cost_us;
            account.recent_us += cost_us as f32;
            (account.peer.clone(), before_us)
        });
        Reservation { ledger: self.clone(), worker, cost_us, peer, backlog_us }
    }

    /// What a call to the worker came to: its load, or nothing.
    pub fn observe(&self, worker: WorkerId, load: Option<Load>) {
        self.change(worker, |account| {
            account.is_unreachable = load.is_none();
            account.is_fresh = load.is_some();
            account.observed = load.unwrap_or(account.observed);
        });
    }

    pub fn observe_renewal(&self, worker: WorkerId, load: Option<Load>) {
        self.observe(worker, load);
        self.change(worker, |account| {
            account.reported_us = account.intended_us + account.observed.others_us;
            if load.is_some() && std::mem::replace(&mut account.renewed_at, Instant::now()).elapsed() > TERM {
                account.lapsed_at = Some(account.renewed_at);
            }
        });
    }

    pub fn may_have_lapsed(&self, worker: WorkerId, within: Duration) -> bool {
        let account = &self.book.lock().accounts[worker.index()];
        account.renewed_at.elapsed() > TERM || account.lapsed_at.is_some_and(|at| at.elapsed() < within)
    }

    pub fn guest_copies(&self) -> usize {
        self.popularity.read().copies()
    }

    pub fn tick(&self, elapsed: Duration, snapshot: &Snapshot) {
        self.follow(snapshot);
        let (elapsed, views) = {
            let mut book = self.book.lock();
            let mut slowdowns: Vec<f32> =
                book.accounts.iter().map(|account| account.observed.slowdown).collect();
            if !slowdowns.is_empty() {
                let middle = (slowdowns.len() - 1) / 2;
                book.typical_slowdown = *slowdowns.select_nth_unstable_by(middle, f32::total_cmp).1;
            }
            let Book { accounts, views, suspicion, .. } = &mut *book;
            let silences: Vec<Duration> = accounts.iter().map(|account| account.peer.silence()).collect();
            let alive = views.iter().zip(&silences).filter(|(view, _)| view.health != Health::Down);
            suspicion.observe(elapsed, alive.map(|(view, silence)| (view.zone, *silence)));
            let limit = suspicion.limit();
            for (index, silence) in silences.into_iter().enumerate() {
                let cores = book.members[index].cores;
                book.accounts[index].age(elapsed, cores);
                book.accounts[index].is_silent = silence >= limit;
                book.derive(index);
            }
            book.since_guests_chosen += elapsed;
            if book.since_guests_chosen < CHOOSE_GUESTS_EVERY {
                return;
            }
            // How busy a bucket keeps a worker depends on its real speed, not on that beside its peers.
            let real =
                |view: &WorkerView| WorkerView { slowdown: view.slowdown * book.typical_slowdown, ..*view };
            let views: Vec<_> = book.views.iter().map(real).collect();
            (std::mem::take(&mut book.since_guests_chosen), views)
        };
        let bytes = |group, bucket: Bucket| {
            snapshot.tables_in(group).map(|state| state.buckets[bucket as usize].bytes).max().unwrap_or(0)
        };
        self.popularity.write().tick(
            elapsed,
            |group| snapshot.groups.get(&group).map(|group| &group.map),
            bytes,
            &views,
        );
    }

    pub fn workers(&self) -> usize {
        self.book.lock().accounts.len()
    }

    pub fn peer(&self, worker: WorkerId) -> Peer {
        self.book.lock().accounts[worker.index()].peer.clone()
    }

    /// Also one that refuses connections, and so never leaves a probe waiting, and one whose disk has failed.
    pub fn is_silent(&self, worker: WorkerId) -> bool {
        let account = &self.book.lock().accounts[worker.index()];
        account.is_silent || account.is_unreachable || account.observed.has_failed_disk
    }

    /// Its zone, unless it has said that it is stopping, or had fallen silent before.
    pub fn zone_if_in_service(&self, worker: WorkerId) -> Option<Zone> {
        let book = self.book.lock();
        let account = &book.accounts[worker.index()];
        let was_gone = account.is_silent && account.renewed_at.elapsed() > TERM;
        (!account.observed.is_draining && !was_gone).then(|| book.members[worker.index()].zone)
    }

    pub fn silence_limit(&self) -> Duration {
        self.book.lock().suspicion.limit()
    }

    pub fn count(&self, health: Health) -> usize {
        self.book.lock().views.iter().filter(|view| view.health == health).count()
    }

    /// The cores that workers really get, which is fewer than they have where they share hosts.
    pub fn effective_cores(&self) -> f64 {
        let book = self.book.lock();
        let up = book.accounts.iter().zip(&book.views).filter(|(_, view)| view.health != Health::Down);
        up.map(|(account, view)| f64::from(view.cores) / f64::from(account.observed.slowdown)).sum()
    }

    pub fn backlogs_us(&self) -> Vec<u64> {
        self.book.lock().views.iter().map(|view| view.backlog_us).collect()
    }

    /// By worker.
    pub fn standings(&self) -> Vec<Standing> {
        let book = self.book.lock();
        let standing = |index: usize| Standing {
            member: book.members[index].clone(),
            view: book.views[index],
            is_silent: book.accounts[index].is_silent,
            has_failed_disk: book.accounts[index].observed.has_failed_disk,
        };
        (0..book.views.len()).map(standing).collect()
    }

    fn change<T>(&self, worker: WorkerId, change: impl FnOnce(&mut Account) -> T) -> T {
        let mut book = self.book.lock();
        let result = change(&mut book.accounts[worker.index()]);
        book.derive(worker.index());
        result
    }
}

impl Standing {
    /// As `system.workers` and the console call it.
    pub fn state(&self) -> &'static str {
        match (self.member.state, self.view.health) {
            (MemberState::Removed, _) => "removed",
            (_, Health::Down) => "down",
            _ if self.has_failed_disk => "down",
            (_, Health::Suspect) if self.is_silent => "suspect",
            (MemberState::Draining, _) | (_, Health::Suspect) => "draining",
            (MemberState::Active, Health::Up) => "up",
        }
    }
}

impl Account {
    fn age(&mut self, elapsed: Duration, cores: u32) {
        self.recent_us *= 0.5f32.powf(elapsed.div_duration_f32(RECENT_HALF_LIFE));
        // A worker that is avoided for its backlog sends no replies, and would be avoided long after it is idle.
        if !std::mem::take(&mut self.is_fresh) {
            let done_us = elapsed.as_micros() as f32 * cores as f32 / self.observed.slowdown;
            self.observed.others_us = self.observed.others_us.saturating_sub(done_us as u64);
        }
    }
}

impl Book {
    fn derive(&mut self, index: usize) {
        let (member, account) = (&self.members[index], &self.accounts[index]);
        let health = if account.is_unreachable || member.state == MemberState::Removed {
            Health::Down
        } else if account.is_silent || account.observed.is_draining || account.observed.has_failed_disk {
            // A last resort. With a failed disk it can still answer from its cache.
            Health::Suspect
        } else {
            Health::Up
        };
        let slowdown = account.observed.slowdown / self.typical_slowdown.max(1.0);
        self.views[index] = WorkerView {
            zone: member.zone,
            cores: member.cores,
            health,
            backlog_us: account.intended_us + account.observed.others_us,
            recent_us: account.recent_us,
            slowdown: if slowdown < SLOWDOWN_NOTICED { 1.0 } else { slowdown },
        };
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.ledger.change(self.worker, |account| account.intended_us -= self.cost_us);
    }
}
