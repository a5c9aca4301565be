//! What a coordinator does around the protocol, and the checks on all that it publishes.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::rc::Rc;
use std::time::Duration;

use berth_keepers::{
    Ballot, Chain, Checkpoint, Entry, Failure, Look, Obstacle, Plan, Position, Reading, Reply, Request, Rule,
    Seat, Site, Standing, Step, Stored, Tending, Term, Worker, keep, read, read_in_outage, repair, standing,
};
use berth_types::{Code, Result, Version, Zone};
use futures::channel::oneshot;
use rand::RngExt;
use rand::seq::SliceRandom;

use super::Hazard;
use super::world::{Catalog, Claimed, Shared, Store, World, position};

/// So few that keepers often need a checkpoint.
const ENTRIES_AT_HAND: u64 = 3;

pub(super) struct Coordinator {
    world: Shared,
    id: u64,
    own_claim: Cell<Option<Ballot>>,
    borne_out: Cell<Option<u64>>,
    published: RefCell<Option<(Term, Catalog)>>,
    /// None while a repair has it.
    ballot: Cell<Option<Ballot>>,
    /// An embedded store and its last claim, in the place of the world's.
    own_store: Option<Rc<RefCell<(Store, Claimed)>>>,
    is_deposed: Cell<bool>,
    unseated: RefCell<BTreeMap<String, Ballot>>,
    /// The owners that its store proves to have ended.
    ended: Vec<u64>,
}

impl Coordinator {
    pub fn new(world: Shared, owner: u64) -> Coordinator {
        let ballot = Ballot { round: 0, owner };
        Coordinator {
            world,
            id: ballot.owner,
            own_claim: None.into(),
            borne_out: None.into(),
            published: RefCell::default(),
            ballot: Some(ballot).into(),
            own_store: None,
            is_deposed: false.into(),
            unseated: RefCell::default(),
            ended: Vec::new(),
        }
    }

    /// On a copy of a store. The last coordinator at this home must have ended.
    pub fn embedded(world: Shared, home: u32) -> Coordinator {
        let owner = Ballot::first(home, world.borrow_mut().dice.random()).owner;
        let own_store = Some(Rc::new(world.borrow_mut().copy_store().into()));
        let ended = world.borrow().ended.clone();
        Coordinator { own_store, ended, ..Coordinator::new(world, owner) }
    }

    pub fn owner(&self) -> u64 {
        self.id
    }

    pub async fn keep_serving(self: Rc<Self>) {
        loop {
            let commits = self.world.borrow_mut().dice.random_ratio(2, 3);
            if let Some(base) = self.sync(commits).await.filter(|_| commits) {
                self.rest(30).await;
                self.append(base).await;
            }
            self.rest(30).await;
        }
    }

    /// Reads only in the ways that are meant for an outage, whether or not there is one.
    pub async fn keep_reading_without_majority(self: Rc<Self>) {
        loop {
            self.rest(300).await;
            self.read_without_majority().await;
        }
    }

    pub async fn read_without_majority(&self) {
        let floor = self.world.borrow().newest.len();
        let Some((term, published)) = self.published.borrow().clone() else { return };
        let catalog = match self.is_store_exclusive() {
            true => (standing(self, &term, true).await != Standing::InDoubt).then_some(published),
            false => read_in_outage(self, &term, position(&published)).await.ok().flatten(),
        };
        let Some(catalog) = catalog.map(|catalog| self.publish(term, catalog)) else { return };
        self.world.borrow_mut().require(catalog.len() >= floor, "a stale read");
        self.world.borrow_mut().count("reads without a majority");
    }

    pub async fn keep_tending(self: Rc<Self>) {
        let worker = |(index, (name, address))| Worker {
            name,
            address,
            zone: Zone(index as u16 % 3),
            is_reached_by_another: false,
        };
        let mut tending = Tending::default();
        loop {
            self.rest(1000).await;
            let Some((term, catalog)) = self.published.borrow().clone() else { continue };
            // Now and then most are drained.
            let mut workers = Vec::from_iter(self.workers().into_iter().enumerate().map(worker));
            if self.world.borrow_mut().dice.random_ratio(1, 3) {
                workers.shuffle(&mut self.world.borrow_mut().dice);
                workers.truncate(3);
            }
            let (now, patience) = (self.world.borrow().now, Duration::from_secs(2));
            let purges = self.world.borrow().hazard == Some(Hazard::Purges);
            let look = Look {
                term: &term,
                workers: &workers,
                now,
                may_replace: true,
                patience,
                entries_max: 5,
                erased_up_to: if purges { position(&catalog).version } else { Version(0) },
                may_erase: true,
            };
            let due = tending.note(&look, tending.probe(&*self, &look, &catalog).await);
            self.check_watermark(&term, &tending);
            if let Some((wanted, _)) = due
                && self.repair(wanted.clone()).await.is_some()
                && wanted.iter().flatten().any(|new| term.seats().all(|old| old.name != new.name))
            {
                self.world.borrow_mut().count("keepers replaced");
            }
        }
    }

    fn check_watermark(&self, term: &Term, tending: &Tending) {
        let watermark = tending.oldest_tip(self).unwrap_or_default();
        let mut world = self.world.borrow_mut();
        for seat in term.seats().filter(|seat| tending.waits_for(&seat.name)) {
            let worker = &world.workers[seat.name.parse::<usize>().expect("it is a number")];
            let is_sound = !worker.is_bad && worker.address == seat.address;
            let held = worker.keeper.reply(&Request::Tell).status.held.filter(|_| is_sound);
            // A later ballot may do without a last entry that was never chosen, and that no watermark reaches.
            let is_readable = held.is_none_or(|held| held.tip.version.0 + 1 >= watermark.0);
            world.require(is_readable, "the watermark has passed a keeper");
        }
    }

    async fn rest(&self, up_to_ms: u64) {
        let time = Duration::from_millis(self.world.borrow_mut().dice.random_range(0..up_to_ms));
        self.sleep(time).await
    }

    pub async fn sync(&self, to_tip: bool) -> Option<Catalog> {
        let (floor, known) = (self.world.borrow().newest.len(), self.published.borrow().clone());
        let known = known.as_ref().map(|(term, catalog)| (term, position(catalog)));
        let continuity = self.world.borrow().continuity;
        let reading = match self.is_store_exclusive() && known.is_none() {
            _ if self.is_deposed.get() => return None,
            true => Reading::NeedsRepair(Ballot::default()),
            false => read(self, known, to_tip).await.ok()?,
        };
        let catalog = match reading {
            Reading::Fresh(term, catalog) => {
                self.is_still_stored(&catalog, continuity).await.then_some(())?;
                self.borne_out.set(Some(continuity));
                self.publish(term, catalog)
            }
            Reading::Unkept(_) | Reading::NeedsRepair(_) => {
                self.rest(1000).await;
                self.repair_if(false, None).await?
            }
        };
        let mut world = self.world.borrow_mut();
        world.require(catalog.len() >= floor, "a stale read");
        world.count("reads");
        Some(catalog)
    }

    /// Appends once it has been able to read.
    pub async fn commit(&self) {
        while !self.is_deposed.get() {
            if let Some(base) = self.sync(true).await {
                return self.append(base).await;
            }
        }
    }

    async fn append(&self, base: Catalog) {
        let nonce = self.world.borrow_mut().dice.random();
        let tip = Rc::new([&base[..], &[nonce]].concat());
        let (before, after) = (base.clone(), tip.clone());
        let continuity = self.world.borrow().continuity;
        let swap = self.at_store(move |world| {
            let (term, _) = world.store.clone().filter(|(_, own)| *own == before)?;
            world.set_store(term.clone(), after);
            term
        });
        let Ok(Some(term)) = swap.await else { return };
        let stored = Stored { term: Some(term.clone()), chosen: base, tip };
        if keep(self, &term, &stored).await && self.is_still_stored(&stored.tip, continuity).await {
            self.publish(term, stored.tip);
            self.world.borrow_mut().count("commits");
            self.world.borrow_mut().admit_joiners();
        }
    }

    /// Only reads without a majority rely on this. A real coordinator asks whenever the store has had the time to restart.
    async fn is_still_stored(&self, catalog: &Catalog, continuity: u64) -> bool {
        let is_needless =
            self.world.borrow().hazard.is_none() || self.world.borrow().continuity == continuity;
        is_needless || self.read().await.ok().flatten().is_some_and(|it| it.tip.len() >= catalog.len())
    }

    pub async fn repair(&self, wanted: Option<Vec<Seat>>) -> Option<Catalog> {
        self.repair_if(true, wanted).await
    }

    async fn repair_if(&self, insists: bool, wanted: Option<Vec<Seat>>) -> Option<Catalog> {
        let mut plan = Plan {
            ballot: self.ballot.take()?,
            published: self.published.borrow().clone().map(|(term, catalog)| (Some(term), catalog)),
            is_sole_writer: self.is_store_exclusive() && self.published.borrow().is_some(),
            wanted,
            insists,
            promised: Ballot::default(),
            seen: Version(0),
            accepted: None,
            may_found: |_| true,
        };
        let outcome = repair(self, &mut plan).await;
        self.ballot.set(Some(plan.ballot));
        self.is_deposed.set(self.is_deposed.get() || matches!(outcome, Err(Failure::Deposed)));
        self.world.borrow_mut().count(match outcome {
            Ok(_) => "repairs",
            Err(Failure::Blocked { obstacle: Obstacle::Tie, .. }) => "refusals for a tie",
            Err(Failure::Blocked { .. }) => "refusals",
            Err(Failure::Needless) => "repairs that were needless",
            Err(_) => "repairs that were interrupted",
        });
        let (term, catalog) = outcome.ok()?;
        Some(self.publish(term.expect("it may have keepers"), catalog))
    }

    /// Returns the newest that it has published.
    fn publish(&self, term: Term, catalog: Catalog) -> Catalog {
        let mut world = self.world.borrow_mut();
        let is_one_history = world.newest.starts_with(&catalog) || catalog.starts_with(&world.newest);
        world.require(is_one_history, "two histories");
        if catalog.len() > world.newest.len() {
            world.newest = catalog.clone();
        }
        if term.ballot > world.newest_term.ballot {
            world.newest_term = term.clone();
        }
        let (last_term, last) = self.published.take().unwrap_or((term.clone(), catalog.clone()));
        let term = std::cmp::max_by_key(last_term, term, |term| term.ballot);
        let catalog = std::cmp::max_by_key(last, catalog, |catalog| catalog.len());
        self.published.replace(Some((term.clone(), catalog.clone())));
        if world.hazard == Some(Hazard::Purges) {
            drop(world);
            self.erase_at_once(term, position(&catalog).version);
        }
        catalog
    }

    /// The soonest that a look could come. A run has too few looks to meet many of its faults.
    fn erase_at_once(&self, term: Term, up_to: Version) {
        let others = self.workers().into_iter().filter(|(name, _)| term.seats().all(|it| it.name != *name));
        for (name, address) in others {
            drop(self.ask(&name, address, &Request::Erase { term: term.clone(), up_to }));
        }
    }

    async fn at_store<T: 'static>(&self, act: impl FnOnce(&mut World) -> T + 'static) -> Result<T> {
        let own = self.own_store.clone();
        let exchange = move |world: &mut World| {
            if let Some(own) = &own {
                (world.store, world.claimed) = own.replace((world.store.take(), world.claimed));
            }
        };
        let reply = self.world.borrow_mut().call((self.id, None), false, move |world| {
            exchange(world);
            let outcome = act(world);
            exchange(world);
            Some(outcome)
        });
        reply.await.ok_or_else(|| Code::Unavailable.error("no reply"))
    }
}

fn stored(store: Store) -> Option<Stored<Catalog>> {
    let chosen = |tip: &Catalog| Rc::new(tip[..tip.len().max(2) - 1].to_vec());
    store.map(|(term, tip)| Stored { term, chosen: chosen(&tip), tip })
}

impl Site for Coordinator {
    type Catalog = Catalog;

    fn position(catalog: &Catalog) -> Position {
        position(catalog)
    }

    fn ask(
        &self,
        name: &str,
        address: SocketAddr,
        request: &Request,
    ) -> impl Future<Output = Option<Reply>> + use<> {
        let (index, request) = (name.parse().expect("it is a number"), request.clone());
        let is_parked = (self.world.borrow().parks)((self.id, Some(index)), &request);
        self.world
            .borrow_mut()
            .call((self.id, Some(index)), is_parked, move |world| world.serve(index, address, &request))
    }

    fn workers(&self) -> Vec<(String, SocketAddr)> {
        self.world
            .borrow()
            .workers
            .iter()
            .enumerate()
            .map(|(index, it)| (index.to_string(), it.address))
            .collect()
    }

    /// A replacement counts as having joined at once.
    fn is_member(&self, _: &Catalog, name: &str, address: SocketAddr) -> bool {
        self.world.borrow().workers[name.parse::<usize>().expect("it is a number")].is_member_at(address)
    }

    /// All, since a store without a term says nothing of which workers are keepers.
    fn are_most(&self, has_answered: &dyn Fn(&str) -> bool) -> bool {
        self.workers().iter().all(|(name, _)| has_answered(name))
    }

    fn choose(&self, _: &Catalog, present: Vec<Seat>) -> Vec<Seat> {
        present.into_iter().take(3).collect()
    }

    async fn sleep(&self, time: Duration) {
        let (wake, woken) = oneshot::channel::<()>();
        self.world.borrow_mut().after(time, |_| drop(wake));
        let _ = woken.await;
    }

    async fn read(&self) -> Result<Option<Stored<Catalog>>> {
        self.at_store(|world| world.store.clone()).await.map(stored)
    }

    async fn glance(&self) -> Result<Option<Stored<Catalog>>> {
        self.at_store(World::glance).await.map(stored)
    }

    fn is_store_unbroken(&self) -> bool {
        let world = self.world.borrow();
        self.borne_out.get() == Some(world.continuity) && !world.forgets_claims
    }

    fn is_store_exclusive(&self) -> bool {
        self.own_store.is_some()
    }

    fn has_ended(&self, ballot: Ballot) -> bool {
        self.ended.contains(&ballot.owner)
    }

    async fn claim(&self, ballot: Ballot) -> Result<Ballot> {
        if self.world.borrow().forgets_claims {
            self.own_claim.set(Some(ballot));
            return Ok(ballot);
        }
        self.at_store(move |world| {
            world.claimed.ballot =
                Ballot { round: ballot.round.max(world.claimed.ballot.round + 1), ..ballot };
            world.claimed.ballot
        })
        .await
    }

    fn note_unseated(&self, seat: &Seat, ballot: Ballot) {
        self.unseated.borrow_mut().insert(seat.name.clone(), ballot);
    }

    fn was_unseated_after(&self, seat: &Seat, earlier: Ballot) -> bool {
        self.unseated.borrow().get(&seat.name).is_some_and(|ballot| *ballot > earlier)
    }

    async fn claimed(&self) -> Result<Ballot> {
        self.at_store(|world| world.claimed.ballot)
            .await
            .map(|claimed| self.own_claim.get().unwrap_or(claimed))
    }

    async fn record_change(&self, step: Step) -> Result<bool> {
        self.at_store(move |world| {
            let wins = world.claimed.ballot == step.0 || world.forgets_claims;
            world.claimed.change = wins.then_some(step).or(world.claimed.change);
            wins
        })
        .await
    }

    async fn last_change(&self) -> Result<Option<Step>> {
        self.at_store(|world| world.claimed.change).await
    }

    async fn found(&self, term: &Term) -> Result<()> {
        let term = Some(term.clone());
        self.at_store(|world| {
            if let Some((None, catalog)) = world.store.clone() {
                world.set_store(term, catalog);
            }
        })
        .await
    }

    async fn write(
        &self,
        tip: Option<&Catalog>,
        term: Option<&Term>,
        catalog: Option<&Catalog>,
    ) -> Result<bool> {
        let (tip, term, catalog) = (tip.cloned(), term.cloned(), catalog.or(tip).cloned());
        self.at_store(move |world| {
            let ballot = |term: &Option<Term>| term.as_ref().map(|it| it.ballot).unwrap_or_default();
            let wins = world.store.as_ref().map(|(_, own)| own) == tip.as_ref()
                && world.store.as_ref().is_none_or(|(own, _)| ballot(own) <= ballot(&term));
            if wins {
                world.set_store(term, catalog.expect("an empty store is given a log"));
            }
            wins
        })
        .await
    }

    async fn checkpoint(&self, _: &Term, catalog: &Catalog) -> Result<Checkpoint> {
        let sealed = catalog.iter().flat_map(|nonce| nonce.to_le_bytes()).collect();
        Ok(Checkpoint { position: position(catalog), sealed })
    }

    fn entries(&self, _: &Term, after: Version, catalog: &Catalog) -> Option<Vec<Entry>> {
        let at = |version: u64| Position { version: Version(version), nonce: catalog[version as usize] };
        let entry =
            |version| Entry { follows: at(version), position: at(version + 1), sealed: Default::default() };
        let last = position(catalog).version.0;
        (after.0 + ENTRIES_AT_HAND >= last).then(|| (after.0..last).map(entry).collect())
    }

    async fn restore(&self, _: &Term, chain: Chain) -> Result<Catalog> {
        let sealed = chain.checkpoint.ok_or_else(|| Code::Unavailable.error("it is empty now"))?.sealed;
        let mut nonces = Vec::from_iter(sealed.as_chunks().0.iter().copied().map(u64::from_le_bytes));
        for entry in chain.entries {
            let follows = entry.follows == position(&Rc::new(nonces.clone()));
            self.world.borrow_mut().require(follows, "a keeper's chain is broken");
            nonces.push(entry.position.nonce);
        }
        Ok(Rc::new(nonces))
    }

    fn begin_era(&self, _: &Catalog, _: Version) -> Result<Catalog> {
        unreachable!("no operator accepts a loss here")
    }

    fn follows(&self, rule: Rule) -> bool {
        self.world.borrow().without != Some(rule)
    }
}
