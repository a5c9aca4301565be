//! The store, the workers, the messages between them, and the faults.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::pin::Pin;
use std::rc::Rc;
use std::task::{Context, Waker};
use std::time::Duration;

use berth_keepers::{Ballot, Keeper, Position, Record, Reply, Request, Rule, Seat, Step, Term};
use berth_types::{Incarnation, Version};
use futures::channel::oneshot;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

use super::{Hazard, Tally};

/// Many more than any step of a script takes.
const STEPS_MAX: usize = 1000;

pub(super) type Shared = Rc<RefCell<World>>;
/// The nonce of each version.
pub(super) type Catalog = Rc<Vec<u64>>;
pub(super) type Store = Option<(Option<Term>, Catalog)>;
pub(super) type Parks = fn(Link, &Request) -> bool;
type Event = Box<dyn FnOnce(&mut World)>;

pub(super) struct World {
    pub dice: StdRng,
    pub without: Option<Rule>,
    pub now: Duration,
    pub store: Store,
    pub claimed: Claimed,
    /// Rises whenever the store goes back.
    pub continuity: u64,
    /// As if the store went back and forth, to show each repair its own claim.
    pub forgets_claims: bool,
    pub workers: Vec<Worker>,
    pub hazard: Option<Hazard>,
    /// Workers that were replaced and still run, each with its successor's index.
    pub replaced: Vec<(usize, Worker)>,
    /// Coordinators that have ended, and left proof of it.
    pub ended: Vec<u64>,
    /// The longest catalog that was published.
    pub newest: Catalog,
    pub newest_term: Term,
    pub tally: Tally,
    pub breach: Option<String>,
    /// Which requests a script holds back.
    pub parks: Parks,
    parked: Vec<(Link, Event)>,
    past_stores: Vec<(Store, Claimed)>,
    /// Every list of keepers that any worker has been sent.
    lists: Vec<Vec<usize>>,
    events: BTreeMap<(Duration, u64), Event>,
    has_faults: bool,
    /// In a million steps. Each run has its own mixture.
    rollbacks: u32,
    restarts: u32,
    /// Of a thousand messages.
    late: u32,
    /// Of a hundred writes, after which the worker restarts at once.
    crashes: u32,
    /// Until when nothing gets from a coordinator to a worker, or to the store.
    stalls: BTreeMap<Link, Duration>,
}

/// What the store has recorded of repairs that have begun.
#[derive(Clone, Copy, Default, PartialEq)]
pub(super) struct Claimed {
    pub ballot: Ballot,
    pub change: Option<Step>,
}

/// A coordinator, and a worker unless it is the store.
pub(super) type Link = (u64, Option<usize>);

#[derive(Clone)]
pub(super) struct Worker {
    pub address: SocketAddr,
    pub keeper: Keeper,
    /// After each write.
    pub disks: Vec<Record>,
    pub down_until: Duration,
    /// Its disk has gone back, and it has not been given the chain since.
    pub is_bad: bool,
    /// Where the catalog has it, if it has moved since the last commit.
    pub joined_at: Option<SocketAddr>,
    /// What it has learned as a member. Only one that was replaced tells of it.
    seen: Version,
}

impl Worker {
    /// An old disk at an old address cannot be told from a predecessor's, so an operator sees to that one.
    pub fn is_member_at(&self, address: SocketAddr) -> bool {
        self.joined_at.filter(|_| !self.is_bad).unwrap_or(self.address) == address
    }
}

pub(super) fn position(catalog: &Catalog) -> Position {
    Position { version: Version(catalog.len() as u64 - 1), nonce: catalog[catalog.len() - 1] }
}

impl World {
    pub fn new(seed: u64, without: Option<Rule>) -> Shared {
        let mut dice = StdRng::seed_from_u64(seed);
        let count = *[3, 3, 4, 5, 7, 9].choose(&mut dice).expect("there are some");
        let worker = |start: u64| Worker {
            address: SocketAddr::from(([127, 0, 0, start as u8], 1)),
            keeper: Keeper::new(Incarnation(start)),
            disks: vec![Record::default()],
            down_until: Duration::ZERO,
            is_bad: false,
            joined_at: None,
            seen: Version(0),
        };
        let forgets_claims = seed % 4 == 3;
        let mut one_of = |rates: [u32; 3]| rates[dice.random_range(0..3)];
        Rc::new(RefCell::new(World {
            rollbacks: one_of([500, 3_000, 12_000]),
            restarts: one_of([1_000, 4_000, 12_000]),
            late: one_of([0, 10, 100]),
            crashes: one_of([0, 2, 10]),
            stalls: BTreeMap::new(),
            dice,
            without,
            now: Duration::ZERO,
            store: Some((None, Rc::new(vec![0]))),
            claimed: Claimed::default(),
            continuity: 0,
            forgets_claims,
            workers: (1..=count).map(worker).collect(),
            hazard: None,
            replaced: Vec::new(),
            ended: Vec::new(),
            newest: Rc::new(vec![0]),
            newest_term: Term::default(),
            tally: Tally::new(),
            breach: None,
            parks: |_, _| false,
            parked: Vec::new(),
            past_stores: Vec::new(),
            lists: Vec::new(),
            events: BTreeMap::new(),
            has_faults: true,
        }))
    }

    /// For a script: three workers, and no faults but its own.
    pub fn of_three(without: Option<Rule>) -> Shared {
        let world = World::new(0, without);
        world.borrow_mut().workers.truncate(3);
        world.borrow_mut().heal();
        world
    }

    pub fn seats(&self) -> Vec<Seat> {
        let seat = |(index, worker): (usize, &Worker)| Seat {
            name: index.to_string(),
            address: worker.address,
            start: worker.keeper.reply(&Request::Tell).status.start,
        };
        self.workers.iter().enumerate().map(seat).collect()
    }

    pub fn take_down_only(&mut self, down: &[usize]) {
        for (index, worker) in self.workers.iter_mut().enumerate() {
            worker.down_until = if down.contains(&index) { Duration::MAX } else { Duration::ZERO };
        }
    }

    /// Delivers all that is on its way.
    pub fn settle(&mut self) {
        while !self.events.is_empty() {
            self.deliver_one();
        }
    }

    /// That of a script, which ends with a commit.
    pub fn outcome(&mut self, has_committed: bool) -> Result<(), String> {
        self.require(has_committed, "commits did not go on");
        self.breach.take().map_or(Ok(()), Err)
    }

    pub fn count(&mut self, what: &'static str) {
        *self.tally.entry(what).or_default() += 1;
    }

    pub fn require(&mut self, holds: bool, otherwise: &str) {
        self.breach = self.breach.take().or((!holds).then(|| otherwise.into()));
    }

    pub fn after(&mut self, time: Duration, event: impl FnOnce(&mut World) + 'static) {
        self.events.insert((self.now + time, self.dice.random()), Box::new(event));
    }

    pub fn deliver_one(&mut self) {
        if let Some(((at, _), event)) = self.events.pop_first() {
            self.now = at;
            event(self);
        }
    }

    fn send(&mut self, held_for: Duration, event: impl FnOnce(&mut World) + 'static) {
        let is_late = self.has_faults && self.dice.random_ratio(self.late, 1000);
        let time = Duration::from_millis(self.dice.random_range(1..if is_late { 3000 } else { 20 }));
        match self.has_faults && self.dice.random_ratio(1, 50) {
            true => self.count("messages lost"),
            false => self.after(held_for + time, event),
        }
    }

    /// None if the request or its reply is lost. The request may take effect after that, too.
    pub fn call<T: 'static, F: FnOnce(&mut World) -> Option<T> + 'static>(
        &mut self,
        link: Link,
        is_parked: bool,
        act: F,
    ) -> impl Future<Output = Option<T>> + use<T, F> {
        let (reply, outcome) = oneshot::channel();
        let reply = Rc::new(RefCell::new(Some(reply)));
        if self.has_faults && self.dice.random_ratio(1, 50) {
            let reply = reply.clone();
            self.after(Duration::from_millis(5), move |_| drop(reply.take()));
        }
        if self.has_faults && self.dice.random_ratio(1, 25) && link.1.is_some() {
            self.stalls.insert(link, self.now + Duration::from_millis(self.dice.random_range(0..2000)));
        }
        let held_for = self.stalls.get(&link).map_or(Duration::ZERO, |until| until.saturating_sub(self.now));
        let arrive = move |world: &mut World| {
            if let Some(value) = act(world) {
                world.send(Duration::ZERO, move |_| drop(reply.take().map(|reply| reply.send(value))));
            }
        };
        match is_parked {
            true => self.parked.push((link, Box::new(arrive))),
            false => self.send(held_for, arrive),
        }
        async { outcome.await.ok() }
    }

    /// Lets the parked messages to this worker arrive.
    pub fn release(&mut self, worker: usize) {
        let released = Vec::from_iter(self.parked.extract_if(.., |(link, _)| link.1 == Some(worker)));
        released.into_iter().for_each(|(_, arrive)| arrive(self));
    }

    pub fn set_store(&mut self, term: Option<Term>, catalog: Catalog) {
        self.store = Some((term, catalog));
        self.past_stores.push((self.store.clone(), self.claimed));
    }

    /// The store, or now and then what it held a few writes ago.
    pub fn glance(&mut self) -> Store {
        let earlier = self.past_stores.iter().rev().take(4).nth(self.dice.random_range(0..16));
        earlier.map_or(&self.store, |(store, _)| store).clone()
    }

    pub fn serve(&mut self, index: usize, address: SocketAddr, request: &Request) -> Option<Reply> {
        if let Request::Keep { term, .. } = request {
            for list in &term.lists {
                let list = Vec::from_iter(list.iter().map(|seat| seat.name.parse().expect("it is a number")));
                // Two keepers bear no bad one.
                let bad = Vec::from_iter(list.iter().copied().filter(|&it| self.is_unsettled(it)));
                self.replaced.retain(|(index, _)| list.len() > 2 || !bad.contains(index));
                self.lists.extend((!self.lists.contains(&list)).then_some(list));
            }
        }
        let namesakes = self.replaced.iter_mut().filter(|it| it.0 == index).map(|(_, worker)| worker);
        let worker = namesakes
            .chain([&mut self.workers[index]])
            .find(|worker| worker.address == address && worker.down_until <= self.now)?;
        // The other runs do without, as keepers do in an upgrade.
        if let Some(record) =
            worker.keeper.note_start().filter(|_| self.hazard == Some(Hazard::ReusedAddresses))
        {
            worker.keeper.apply(&record);
            let disk = worker.disks.pop().expect("it has one");
            worker.disks.push(disk.then(record));
        }
        let disk = worker.disks.last().expect("it has one").clone();
        let (record, erases) = (worker.keeper.decide(request), matches!(request, Request::Erase { .. }));
        if let Some(record) = &record {
            worker.keeper.apply(record);
            worker.is_bad &= !record.is_whole || erases;
            worker.disks.push(disk.clone().then(record.clone()));
        }
        let chain = if matches!(request, Request::Fetch) { disk.chain } else { Default::default() };
        let mut reply = Reply { chain, ..worker.keeper.reply(request) };
        reply.status.seen = reply.status.seen.max(worker.seen);
        if erases && record.is_some() {
            self.count("chains erased");
        }
        let may_crash = record.is_some() && self.has_faults && self.newest.len() > 1;
        if may_crash && self.dice.random_ratio(self.crashes, 100) {
            self.restart(index);
        }
        Some(reply)
    }

    pub fn maybe_inflict_fault(&mut self) {
        // Until the first commit there are no keepers to rely on.
        if self.newest.len() == 1 {
            return;
        }
        if self.dice.random_ratio(self.rollbacks, 1_000_000) {
            self.roll_store_back();
        }
        if !self.dice.random_ratio(self.restarts, 1_000_000) {
            return;
        }
        if self.hazard == Some(Hazard::ImpatientMembers) {
            self.roll_store_back();
        }
        let victim = self.dice.random_range(0..self.workers.len());
        match self.dice.random_range(0..10) {
            0 => {
                (0..self.workers.len()).for_each(|index| self.restart(index));
                self.count("power cuts");
            }
            1..4 => self.take_down(victim),
            // Always the same one, since any two may come to be on one list.
            4..7 if self.are_replacements_bad()
                && self.replaced.iter().all(|it| it.0 == victim)
                && self.bears_a_bad_disk(victim) =>
            {
                self.take_down(victim);
                match self.hazard {
                    Some(Hazard::EmbeddedCopiesBesideCopiedWorkers) => self.replace_by_a_copy(victim),
                    _ => self.replace(victim),
                }
            }
            4..7 if self.hazard == Some(Hazard::ReplacedWorkersBesideBadDisks)
                && self.newest.len() > 2
                && !self.workers[victim].is_bad
                && self.bears_a_bad_disk(victim) =>
            {
                self.take_down(victim);
                self.replace(victim);
            }
            4..8 if self.hazard == Some(Hazard::ReusedAddresses) => self.reuse_an_address(victim),
            _ => self.restart(victim),
        }
    }

    /// Whoever has that address has stopped, and will start at another.
    fn reuse_an_address(&mut self, index: usize) {
        let hosts = 1..=(self.workers.len() + self.replaced.len() + 2) as u8;
        let mut addresses = Vec::from_iter(hosts.map(|host| SocketAddr::from(([127, 0, 0, host], 1))));
        let own = self.workers[index].address;
        addresses.retain(|it| *it != own && self.replaced.iter().all(|(_, other)| other.address != *it));
        let address = *addresses.choose(&mut self.dice).expect("two are free");
        let may_replace =
            self.newest.len() > 2 && !self.workers[index].is_bad && self.bears_a_bad_disk(index);
        if may_replace && self.dice.random_ratio(1, 3) {
            self.take_down(index);
            self.replace(index);
            (self.workers[index].address, self.workers[index].joined_at) = (address, None);
        } else {
            self.move_to(index, address);
            addresses.push(own);
        }
        if let Some(lost) =
            (0..self.workers.len()).find(|&it| it != index && self.workers[it].address == address)
        {
            addresses.retain(|it| self.workers.iter().all(|other| other.address != *it));
            let address = *addresses.choose(&mut self.dice).expect("two are free");
            self.move_to(lost, address);
            self.workers[lost].down_until =
                self.now + Duration::from_millis(self.dice.random_range(0..10_000));
            self.count("addresses taken over");
        }
    }

    /// Starts it there with its disk.
    pub fn move_to(&mut self, index: usize, address: SocketAddr) {
        self.restart_without(index, 0);
        let worker = &mut self.workers[index];
        worker.joined_at.get_or_insert(std::mem::replace(&mut worker.address, address));
    }

    /// Those that run have joined with the last commit.
    pub fn admit_joiners(&mut self) {
        self.workers.iter_mut().filter(|it| it.down_until <= self.now).for_each(|it| it.joined_at = None);
    }

    fn are_replacements_bad(&self) -> bool {
        use Hazard::*;
        matches!(
            self.hazard,
            Some(ReplacedWorkers | EmbeddedCopiesBesideReplacedWorkers | EmbeddedCopiesBesideCopiedWorkers)
        )
    }

    fn roll_store_back(&mut self) {
        let recent = self.past_stores.len().saturating_sub(4);
        let from = if self.dice.random_ratio(1, 5) { 0 } else { recent };
        let past = self.past_stores[from..].choose(&mut self.dice).expect("it was written").clone();
        (self.store, self.claimed) = if self.dice.random_ratio(1, 20) { Default::default() } else { past };
        self.continuity += 1;
        self.count("rollbacks of the store");
    }

    fn take_down(&mut self, index: usize) {
        let time_ms = *[0, 0, 0, 300, 1_000, 5_000, 20_000].choose(&mut self.dice).expect("there are some");
        self.workers[index].down_until = self.now + Duration::from_millis(time_ms);
    }

    /// Whether a replacement counts as a bad disk. It is an empty one at least until it has its seat.
    fn is_unsettled(&self, index: usize) -> bool {
        let is_own =
            |seat: &Seat| seat.name == index.to_string() && seat.address == self.workers[index].address;
        self.are_replacements_bad() || !self.newest_term.seats().any(is_own)
    }

    fn bears_a_bad_disk(&self, index: usize) -> bool {
        let is_bad = |other: usize| {
            self.workers[other].is_bad
                || self.replaced.iter().any(|it| it.0 == other) && self.is_unsettled(other)
        };
        self.lists.iter().all(|list| {
            let others = list.iter().filter(|&&other| other != index && is_bad(other)).count();
            !list.contains(&index) || 2 * (others + 1) < list.len()
        })
    }

    /// Starts an empty worker of its name at a new address, and leaves it running.
    pub fn replace(&mut self, index: usize) {
        self.replace_without(index, usize::MAX)
    }

    /// The same, with a copy of its disk.
    pub fn replace_by_a_copy(&mut self, index: usize) {
        self.replace_without(index, 0)
    }

    fn replace_without(&mut self, index: usize, writes: usize) {
        // A real successor's join takes a version too.
        let tells = self.hazard == Some(Hazard::ReplacedWorkersBesideBadDisks);
        self.replaced.push((index, Worker { seen: Version(tells.into()), ..self.workers[index].clone() }));
        self.restart_without(index, writes);
        let worker = &mut self.workers[index];
        worker.address.set_port(worker.address.port() + 1);
        worker.down_until = Duration::ZERO;
        self.count("workers replaced");
    }

    /// What some store has held lately.
    pub fn copy_store(&mut self) -> (Store, Claimed) {
        let recent = &self.past_stores[self.past_stores.len().saturating_sub(4)..];
        recent.choose(&mut self.dice).cloned().unwrap_or((self.store.clone(), self.claimed))
    }

    fn restart(&mut self, index: usize) {
        let mut lost = 0;
        if self.bears_a_bad_disk(index) && self.dice.random_ratio(2, 3) {
            lost = if self.dice.random_ratio(1, 4) { usize::MAX } else { self.dice.random_range(1..5) };
            self.count("bad disks of workers");
        }
        self.restart_without(index, lost);
        self.take_down(index);
    }

    /// Its disk loses so many writes.
    pub fn restart_without(&mut self, index: usize, writes: usize) {
        let worker = &mut self.workers[index];
        worker.disks.truncate(worker.disks.len().saturating_sub(writes).max(1));
        worker.is_bad |= writes > 0;
        worker.keeper = Keeper::new(Incarnation(self.dice.random()));
        worker.keeper.apply(worker.disks.last().expect("it has one"));
    }

    pub fn heal(&mut self) {
        self.has_faults = false;
        self.replaced.clear();
        self.workers.iter_mut().for_each(|worker| worker.down_until = Duration::ZERO);
    }
}

/// Whether it ends, and does not wait for a message that is parked.
pub(super) fn drive(world: &Shared, mut task: Pin<&mut impl Future>) -> bool {
    (0..STEPS_MAX).any(|_| {
        world.borrow_mut().deliver_one();
        task.as_mut().poll(&mut Context::from_waker(Waker::noop())).is_ready()
    })
}
