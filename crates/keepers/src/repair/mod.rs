//! Begins a new ballot: after the store has gone back, a keeper has started again, or to change the keepers.
//!
//! 1. A *survey* asks every worker what it holds, and notes each one's start. Nothing is disturbed if too few answer.
//! 2. The store records the ballot. The keepers promise it, and then confirm that they still do. Their answers and the
//!    store's show the best chain.
//! 3. They take that chain under the ballot. If the keepers change, both lists take a step, and then the new one.
//! 4. The store takes the term, and the chain if it lacks it.
//!
//! It may stop at any point, and run beside another.

mod survey;

use std::net::SocketAddr;

use berth_types::{Code, Error, Version};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use itertools::Itertools;

use crate::messages::{Answers, have_same_places, is_majority};
use crate::predecessors::Namesakes;
use crate::reading::spread;
use crate::verdict::{Claim, Evidence, has_moved, is_takeover, must_fence};
use crate::{
    Ballot, Chain, Checkpoint, Obstacle, Request, Rule, STANDING_LASTS, Seat, Site, Status, Step, Stored,
    Term,
};

/// Keepers that were given up may have later ballots than any that is known, and must not win when they come back.
const ROUNDS_SKIPPED_BY_A_LOSS: u64 = 1 << 32;
const WRITE_TRIES: usize = 3;

pub struct Plan<C> {
    /// The last that this coordinator has used. It never uses one twice.
    pub ballot: Ballot,
    /// What it has last published.
    pub published: Option<(Option<Term>, C)>,
    /// It has published a version, and is the only one that can append.
    pub is_sole_writer: bool,
    /// The keepers to end with, each with a start that was seen before the repair began. None keeps them as they are.
    pub wanted: Option<Vec<Seat>>,
    /// To begin a ballot even if nothing is amiss.
    pub insists: bool,
    /// The highest ballot that a keeper was found to have promised.
    pub promised: Ballot,
    /// The highest version that a worker has said it has seen.
    pub seen: Version,
    /// An operator has given up all that follows this version, if it is the best that can be found.
    pub accepted: Option<Version>,
    /// Whether a catalog without keepers is to get them.
    pub may_found: fn(&C) -> bool,
}

#[derive(Debug)]
pub enum Failure {
    /// With the best version that can be found, and the highest that is known to have been published.
    Blocked { obstacle: Obstacle, found: Option<Version>, seen: Version },
    /// Another coordinator has taken the keepers from a sole writer.
    Deposed,
    /// Nothing is amiss now, so a read should work.
    Needless,
    /// Trying again may work.
    Failed(Error),
}

impl From<Error> for Failure {
    fn from(error: Error) -> Failure {
        Failure::Failed(error)
    }
}

/// The new term, unless the catalog is to have no keepers yet, and a version that is chosen.
pub async fn repair<S: Site>(
    site: &S,
    plan: &mut Plan<S::Catalog>,
) -> Result<(Option<Term>, S::Catalog), Failure> {
    let mut repair = Repair {
        site,
        plan,
        stored: None,
        namesakes: Namesakes::default(),
        is_own_whole: false,
        last_change: None,
        is_loss: false,
        has_heard_most: false,
    };
    repair.read_store().await?;
    let surveyed = repair.survey().await;
    repair.has_heard_most = site.are_most(&|name| surveyed.contains_key(name));
    // Appends go on meanwhile, and workers may have seen them.
    repair.read_store().await?;
    repair.find_members(&surveyed).await?;
    let best = match repair.judge(&surveyed) {
        Err(Failure::Blocked { found: Some(found), .. }) if repair.plan.accepted == Some(found) => {
            repair.is_loss = true;
            repair.judge(&surveyed)?
        }
        // The keepers' promise then stops every coordinator, and their memory of what was seen every later repair.
        Err(failure @ Failure::Blocked { obstacle: Obstacle::Lost, .. }) => {
            repair.evidence(&surveyed, |it| it.weigh(site)).0.filter(|it| it.term.is_some()).ok_or(failure)?
        }
        judged => judged?,
    };
    if repair.is_needless(&surveyed) {
        return Err(Failure::Needless);
    }
    repair.plan.seen = repair.evidence(&surveyed, |it| it.highest_seen());
    match &best.term {
        Some(term) => {
            // A predecessor gets its seat back only if it is wanted, or needed.
            let others = repair.namesakes.pass_over_predecessors(&surveyed, term);
            repair.namesakes.heard.clear();
            let are_enough = !repair.is_loss && repair.judge(&others).is_ok();
            repair.begin_ballot(term, if are_enough { &others } else { &surveyed }).await
        }
        None => repair.go_on_without_keepers(&best, &surveyed).await,
    }
}

struct Repair<'a, S: Site> {
    site: &'a S,
    plan: &'a mut Plan<S::Catalog>,
    stored: Option<Stored<S::Catalog>>,
    namesakes: Namesakes,
    /// The store, or this coordinator, had all that was published when the store was read.
    is_own_whole: bool,
    last_change: Option<Step>,
    /// It goes on with those that answer, as an operator has said.
    is_loss: bool,
    /// In its survey, of all workers.
    has_heard_most: bool,
}

impl<S: Site> Repair<'_, S> {
    async fn read_store(&mut self) -> Result<(), Failure> {
        self.last_change = self.site.last_change().await?;
        self.stored = self.site.read().await?;
        let is_unbroken = self.site.is_store_unbroken() || !self.site.follows(Rule::DistrustBrokenStore);
        self.is_own_whole = is_unbroken && self.stored.is_some() || self.plan.is_sole_writer;
        Ok(())
    }

    /// A later repair may go by an unbroken store, though the keepers that promised this one have forgotten it.
    async fn check_claim(&self) -> Result<(), Failure> {
        if self.site.claimed().await? == self.plan.ballot { Ok(()) } else { Err(interrupted()) }
    }

    /// The chains that need no fetching.
    fn at_hand(&self) -> impl Iterator<Item = (Claim, &S::Catalog)> {
        let stored = self.stored.iter().map(|stored| (&stored.term, &stored.tip));
        let all = stored.chain(self.plan.published.iter().map(|(term, catalog)| (term, catalog)));
        all.map(|(term, catalog)| (Claim { term: term.clone(), tip: S::position(catalog) }, catalog))
    }

    fn evidence<T>(&self, answers: &Answers, weigh: impl FnOnce(&Evidence) -> T) -> T {
        let own = Vec::from_iter(self.at_hand().map(|(claim, _)| claim));
        let Repair { is_own_whole, has_heard_most, .. } = *self;
        let (ballot, seen) = (self.plan.ballot, self.plan.seen);
        weigh(&Evidence {
            answers,
            namesakes: &self.namesakes,
            ballot,
            own: &own,
            seen,
            is_own_whole,
            last_change: self.last_change,
            has_heard_most,
            accepted: self.plan.accepted,
        })
    }

    fn judge(&self, answers: &Answers) -> Result<Claim, Failure> {
        let ((best, obstacle), seen) = self.evidence(answers, |it| (it.weigh(self.site), it.highest_seen()));
        let ballot = best.as_ref().map(|best| best.rank().0).unwrap_or_default();
        if self.plan.is_sole_writer && ballot != Ballot::default() && ballot.owner != self.plan.ballot.owner {
            return Err(Failure::Deposed);
        }
        let found = best.as_ref().map(|best| best.tip.version);
        match (best, obstacle) {
            (Some(best), None) => Ok(best),
            (Some(best), Some(_)) if self.is_loss && found == self.plan.accepted => Ok(best),
            (_, obstacle) => {
                Err(Failure::Blocked { obstacle: obstacle.unwrap_or(Obstacle::Lost), found, seen })
            }
        }
    }

    fn ask(
        &self,
        name: String,
        address: SocketAddr,
        request: &Request,
    ) -> impl Future<Output = Option<(String, SocketAddr, Status)>> + use<S> {
        let reply = self.site.ask(&name, address, request);
        async move { Some((name, address, reply.await?.status)) }
    }

    async fn go_on_without_keepers(
        &self,
        best: &Claim,
        surveyed: &Answers,
    ) -> Result<(Option<Term>, S::Catalog), Failure> {
        let catalog = self.load(best, surveyed).await?;
        let tip = self.stored.as_ref().map(|stored| &stored.tip);
        if tip.map(S::position) != Some(S::position(&catalog))
            && !self.site.write(tip, None, Some(&catalog)).await?
        {
            return Err(interrupted());
        }
        if !(self.plan.may_found)(&catalog) {
            return Ok((None, catalog));
        }
        // Through the store, so that two coordinators cannot begin with two lists.
        let first = self.choose(&catalog, surveyed)?;
        self.site.found(&Term { lists: vec![first], ..Term::default() }).await?;
        Err(interrupted())
    }

    fn choose(&self, catalog: &S::Catalog, surveyed: &Answers) -> Result<Vec<Seat>, Failure> {
        let list =
            self.site.choose(catalog, surveyed.keys().filter_map(|it| seat_of(surveyed, it)).collect());
        if list.is_empty() { Err(Code::Unavailable.error("no worker is running").into()) } else { Ok(list) }
    }

    async fn begin_ballot(
        mut self,
        term: &Term,
        surveyed: &Answers,
    ) -> Result<(Option<Term>, S::Catalog), Failure> {
        let rounds = surveyed.values().map(|(_, status)| status.promised.round).chain([term.ballot.round]);
        let skipped = if self.is_loss { ROUNDS_SKIPPED_BY_A_LOSS } else { 1 };
        self.plan.ballot.round = rounds.fold(self.plan.ballot.round, u64::max).saturating_add(skipped);
        self.plan.ballot = self.site.claim(self.plan.ballot).await?;
        // Only starts from before the first promise, so that the answers make up for all that those runs have forgotten.
        let wanted = self.plan.wanted.clone();
        let refreshed = |seat: &Seat| {
            let probed = || wanted.iter().flatten().find(|it| it.name == seat.name).cloned();
            seat_of(surveyed, &seat.name).or_else(probed).unwrap_or_else(|| seat.clone())
        };
        let refreshed = |list: &Vec<Seat>| Vec::from_iter(list.iter().map(refreshed));
        let wanted = wanted.as_ref().filter(|_| !self.is_loss).map(refreshed);
        let keepers = refreshed(&term.seats().cloned().collect());
        let mut asked =
            Vec::from_iter(keepers.iter().chain(wanted.iter().flatten()).unique_by(|it| &it.name).cloned());
        let mut promised = self.gather_promises(&asked, wanted.as_deref()).await;
        // No later repair could do without a list that has taken a step, so most of it must have shown that they can write.
        let wanted = wanted.filter(|wanted| have_most(&promised, wanted));
        if self.site.follows(Rule::ConfirmPromises) {
            asked.retain(|seat| promised.contains_key(&seat.name));
            promised = self.gather_promises(&asked, None).await;
        }
        self.read_store().await?;
        self.check_claim().await?;
        let best = match self.judge(&promised) {
            Err(Failure::Blocked { obstacle: Obstacle::Silent(_) | Obstacle::FewWorkers, .. }) => {
                return Err(interrupted());
            }
            judged => judged?,
        };
        let Some(found) = best.term.as_ref().filter(|term| term.ballot < self.plan.ballot) else {
            return Err(interrupted());
        };
        let catalog = self.load(&best, &promised).await?;
        let (lists, wanted) = match self.is_loss {
            true => (vec![self.choose(&catalog, surveyed)?], wanted),
            false => {
                let moved = found.lists.last().map(refreshed).filter(|it| have_most(&promised, it));
                (self.first_lists(&best, &promised, refreshed), wanted.or(moved))
            }
        };
        // The store first, so that nothing is given up which another coordinator has confirmed meanwhile.
        if self.is_loss {
            let term = Term { ballot: self.plan.ballot, step: 0, lists: lists.clone() };
            if !self.site.write(self.stored.as_ref().map(|it| &it.tip), Some(&term), Some(&catalog)).await? {
                return Err(interrupted());
            }
            self.stored = self.site.read().await?;
        }
        let term = self.install(lists, wanted, &catalog).await?;
        // An earlier try at a takeover may have stopped just here, and left the keepers a ballot that the store lacks.
        let stored = self.stored.as_ref().and_then(|it| it.term.as_ref());
        let may_resume = self.site.is_store_exclusive()
            && !self.plan.is_sole_writer
            && stored.is_none_or(|it| it.ballot != found.ballot);
        if may_resume || is_takeover(self.site, self.plan.ballot, &best) {
            self.site.sleep(STANDING_LASTS.mul_f32(1.25)).await;
        }
        self.write(&term, &catalog).await?;
        self.check_claim().await?;
        Ok((Some(term), catalog))
    }

    /// The lists of a ballot's first step. No quorum of the last ballot may be left that knows nothing of this one.
    fn first_lists(
        &self,
        best: &Claim,
        promised: &Answers,
        refreshed: impl Fn(&Vec<Seat>) -> Vec<Seat>,
    ) -> Vec<Vec<Seat>> {
        let has_moved = |seat: &Seat| has_moved(self.site, promised, seat);
        let has_promised = |seat: &&Seat| seat_of(promised, &seat.name).is_some();
        let mut lists: Vec<Vec<Seat>> = Vec::new();
        for list in best.term.iter().flat_map(|term| &term.lists) {
            let present = refreshed(list);
            if must_fence(self.site, self.plan.ballot, best) {
                lists.extend(present.iter().filter(has_promised).map(|seat| vec![seat.clone()]));
            }
            let in_place = list.iter().zip(&present).map(|(old, new)| {
                let is_same = new.address == old.address || has_promised(&old) && !has_moved(old);
                if is_same { new } else { old }.clone()
            });
            let in_place = Vec::from_iter(in_place);
            let stayed =
                Vec::from_iter(in_place.iter().filter(|it| has_promised(it) && !has_moved(it)).cloned());
            match is_majority(stayed.len(), list) || !list.iter().any(has_moved) {
                true => {
                    // A keeper's last seat in a term must be its newest, or it would pass for its own predecessor.
                    let has_newer =
                        lists.iter().flatten().any(|it| present.contains(it) && !in_place.contains(it));
                    lists.push(in_place);
                    lists.extend(has_newer.then_some(present));
                }
                false => {
                    // Or one old disk could hide a replacement from those that have moved with theirs.
                    let is_replaced =
                        |seat: &Seat| has_moved(seat) && !promised[&seat.name].1.has_disk_of(seat);
                    let with_disks =
                        list.iter().zip(&present).map(|(old, new)| if is_replaced(old) { old } else { new });
                    if is_majority(
                        list.iter().filter(|it| has_promised(it) && !is_replaced(it)).count(),
                        list,
                    ) {
                        lists.push(with_disks.cloned().collect());
                    }
                    // Those that stayed are two at most, so a majority of them is all.
                    lists.extend([stayed, present]);
                }
            }
        }
        let is_last =
            |(nth, list): &(usize, &Vec<Seat>)| !list.is_empty() && !lists[nth + 1..].contains(list);
        lists.iter().enumerate().filter(is_last).map(|(_, list)| list.clone()).collect()
    }

    async fn gather_promises(&self, seats: &[Seat], wanted: Option<&[Seat]>) -> Answers {
        let request = Request::Promise { ballot: self.plan.ballot, seen: self.plan.seen };
        let mut replies = FuturesUnordered::new();
        for seat in seats {
            replies.push(self.ask(seat.name.clone(), seat.address, &request));
        }
        let mut answers = Answers::new();
        while let Some(reply) = replies.next().await {
            let Some((name, address, status)) = reply else { continue };
            let is_asked = seats.iter().any(|seat| seat.start == status.start);
            if status.promised == self.plan.ballot && is_asked {
                answers.insert(name, (address, status));
            }
            if !self.is_loss
                && wanted.is_none_or(|it| have_most(&answers, it))
                && self.judge(&answers).is_ok()
            {
                break;
            }
        }
        answers
    }

    /// The catalog at the end of that chain, or the era that follows it.
    async fn load(&self, best: &Claim, answers: &Answers) -> Result<S::Catalog, Failure> {
        let catalog = self.chain_of(best, answers).await?;
        Ok(if self.is_loss { self.site.begin_era(&catalog, self.plan.seen)? } else { catalog })
    }

    /// A keeper proves its ballot by the chain's seal.
    async fn chain_of(&self, best: &Claim, answers: &Answers) -> Result<S::Catalog, Failure> {
        let at_hand =
            self.at_hand().find(|(claim, _)| claim.tip == best.tip && claim.rank().0 == best.rank().0);
        match at_hand {
            Some((_, catalog)) => Ok(catalog.clone()),
            None => self.fetch(best, answers).await,
        }
    }

    async fn fetch(&self, best: &Claim, answers: &Answers) -> Result<S::Catalog, Failure> {
        let mut failure = interrupted();
        for (name, (address, status)) in answers {
            let Some(held) = status.held_under(best.rank().0).filter(|held| held.tip == best.tip) else {
                continue;
            };
            let Some(reply) = self.site.ask(name, *address, &Request::Fetch).await else { continue };
            if reply.chain.checkpoint.as_ref().is_some_and(Checkpoint::is_erased) {
                let why = format!(
                    "a purge has erased the old copy of the catalog that {name} had: stop or empty that worker"
                );
                failure = Code::Unavailable.error(why).into();
                continue;
            }
            match self.site.restore(&held.term, reply.chain).await {
                Ok(catalog) if S::position(&catalog) == best.tip => return Ok(catalog),
                Ok(_) => {}
                Err(error) => failure = error.into(),
            }
        }
        Err(failure)
    }

    /// Each step is held by a quorum before the next is sent.
    async fn install(
        &self,
        lists: Vec<Vec<Seat>>,
        wanted: Option<Vec<Seat>>,
        catalog: &S::Catalog,
    ) -> Result<Term, Failure> {
        let last = lists.last().expect("a term has a list").clone();
        let mut steps = vec![lists, vec![last.clone()]];
        if let Some(wanted) = wanted.filter(|wanted| *wanted != last) {
            steps.extend(self.site.follows(Rule::JointLists).then(|| vec![last, wanted.clone()]));
            steps.push(vec![wanted]);
        }
        steps.dedup();
        let mut term = Term { ballot: self.plan.ballot, ..Term::default() };
        let checkpoint = self.site.checkpoint(&term, catalog).await?;
        for (step, lists) in (0..).zip(steps) {
            let has_newcomer = lists.iter().flatten().any(|seat| !term.seats_start(seat.start));
            term = Term { step, lists, ..term };
            let is_change = term.lists.iter().any(|list| !have_same_places(list, &term.lists[0]));
            if is_change && !self.site.record_change((term.ballot, step)).await? {
                return Err(interrupted());
            }
            let published = self.plan.published.iter().flat_map(|(term, _)| term).flat_map(Term::seats);
            for seat in published.filter(|seat| term.seats().all(|it| it.place() != seat.place())) {
                self.site.note_unseated(seat, term.ballot);
            }
            let chain = Chain { checkpoint: has_newcomer.then(|| checkpoint.clone()), entries: Vec::new() };
            if !spread(self.site, &term, chain, catalog, catalog).await {
                return Err(interrupted());
            }
        }
        Ok(term)
    }

    async fn write(&mut self, term: &Term, catalog: &S::Catalog) -> Result<(), Failure> {
        for _ in 0..WRITE_TRIES {
            let stored = self.stored.as_ref();
            if stored.and_then(|it| it.term.as_ref()).is_some_and(|other| other.ballot >= term.ballot) {
                return Ok(());
            }
            // An entry that was appended meanwhile stays, to be kept under the new ballot.
            let has_it = stored
                .is_some_and(|it| [&it.chosen, &it.tip].map(S::position).contains(&S::position(catalog)));
            if self.site.write(stored.map(|it| &it.tip), Some(term), (!has_it).then_some(catalog)).await? {
                return Ok(());
            }
            self.stored = self.site.read().await?;
        }
        Err(interrupted())
    }
}

fn have_most(answers: &Answers, list: &[Seat]) -> bool {
    is_majority(list.iter().filter(|seat| seat_of(answers, &seat.name).is_some()).count(), list)
}

fn seat_of(answers: &Answers, name: &str) -> Option<Seat> {
    answers.get(name).map(|(address, status)| Seat {
        name: name.into(),
        address: *address,
        start: status.start,
    })
}

fn interrupted() -> Failure {
    Code::Unavailable.error("the catalog's keepers are being brought up to date; try again").into()
}
