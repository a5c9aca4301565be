//! Whether a repair has heard enough to know every chosen version, and which chain has them all.

use berth_types::Version;
use itertools::Itertools;

use crate::messages::{Answers, is_majority};
use crate::predecessors::Namesakes;
use crate::{Ballot, Position, Rule, Seat, Site, Status, Step, Term};

/// The end of a chain that somebody has.
#[derive(Debug, Clone, PartialEq, Eq)]
pub(crate) struct Claim {
    /// None for a store without one.
    pub term: Option<Term>,
    pub tip: Position,
}

/// Why the newest version cannot be known.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Obstacle {
    /// These keepers do not answer, and the others are too few, or have started again.
    Silent(Vec<String>),
    /// No majority of keepers has a log, and most workers, which could know of later keepers, do not answer.
    FewWorkers,
    /// The last sole writer may still run beside these keepers, which have successors at other addresses and cannot be told.
    Unfenced(Vec<Seat>),
    /// Two changes took one version, and either may have been confirmed.
    Tie,
    /// A worker has seen a later version than any that is left.
    Lost,
}

pub(crate) struct Evidence<'a> {
    pub answers: &'a Answers,
    pub namesakes: &'a Namesakes,
    /// This coordinator's.
    pub ballot: Ballot,
    /// The store's, and what this coordinator has published.
    pub own: &'a [Claim],
    pub seen: Version,
    /// One of `own` has all that is published, which makes up for whatever keepers have forgotten.
    pub is_own_whole: bool,
    /// The store's record of the last change of keepers, which may not have reached it.
    pub last_change: Option<Step>,
    /// Most workers have answered already, and none knew of later keepers.
    pub has_heard_most: bool,
    /// An operator has said to go on from this version.
    pub accepted: Option<Version>,
}

impl Claim {
    pub fn of(status: &Status) -> Option<Claim> {
        status.held.as_ref().map(|held| Claim { term: Some(held.term.clone()), tip: held.tip })
    }

    pub fn rank(&self) -> (Ballot, Version, Option<u32>) {
        let term = self.term.as_ref();
        (term.map_or(Ballot::default(), |term| term.ballot), self.tip.version, term.map(|term| term.step))
    }
}

/// Whether another run has answered for this keeper from another address. The one in the seat may then only hang, or be cut off.
pub(crate) fn has_moved(site: &impl Site, answers: &Answers, seat: &Seat) -> bool {
    site.follows(Rule::DistrustMoves)
        && answers
            .get(&seat.name)
            .is_some_and(|(address, it)| *address != seat.address && it.start != seat.start)
}

/// Whether the keepers follow a sole writer that may still run, on another copy of this store. That one takes restarted keepers at
/// their word, so it is shut out for good only if every keeper knows of its successor.
pub(crate) fn is_takeover(site: &impl Site, own: Ballot, claim: &Claim) -> bool {
    let last = claim.rank().0;
    site.is_store_exclusive()
        && last != Ballot::default()
        && last.home() != own.home()
        && site.follows(Rule::TakeOverFromAll)
}

/// Whether it takes over from one that is not proved to have ended.
pub(crate) fn must_fence(site: &impl Site, own: Ballot, claim: &Claim) -> bool {
    is_takeover(site, own, claim) && !site.has_ended(claim.rank().0)
}

/// The first step of a repair that [must fence](must_fence) has a list for each keeper. Others may have one for a keeper that stayed.
fn is_fencing_step(term: &Term) -> bool {
    let has_own_list =
        |seat: &Seat| term.lists.iter().any(|list| matches!(&list[..], [it] if it.name == seat.name));
    term.step == 0 && term.lists.len() > 1 && term.seats().all(has_own_list)
}

impl Evidence<'_> {
    pub fn highest_seen(&self) -> Version {
        self.answers.values().map(|(_, status)| status.seen).fold(self.seen, Version::max)
    }

    /// The chain to go on from, which is only the likeliest if there is an obstacle.
    pub fn weigh(&self, site: &impl Site) -> (Option<Claim>, Option<Obstacle>) {
        let claims = self.answers.values().filter_map(|(_, status)| Claim::of(status));
        let best = claims.chain(self.own.iter().cloned()).max_set_by_key(Claim::rank);
        let Some(first) = best.first().cloned() else { return (None, Some(Obstacle::FewWorkers)) };
        match first.term.as_ref().filter(|_| !self.is_own_whole && site.follows(Rule::PassOverPredecessors)) {
            Some(term) => {
                let answers = &self.namesakes.pass_over_predecessors(self.answers, term);
                Evidence { answers, seen: self.highest_seen(), ..*self }.check(site, first, best)
            }
            None => self.check(site, first, best),
        }
    }

    /// `first` is one of the `best`, which are of one rank.
    fn check(
        &self,
        site: &impl Site,
        first: Claim,
        mut best: Vec<Claim>,
    ) -> (Option<Claim>, Option<Obstacle>) {
        let lists = first.term.as_ref().map_or(&[][..], |term| &term.lists);
        let mut obstacle = match lists {
            [] => self.check_workers(site),
            _ => lists.iter().find_map(|list| self.check_quorum(site, &first, list)),
        };
        if site.follows(Rule::WeighTies) && !best.iter().map(|claim| claim.tip).all_equal() {
            best.retain(|claim| lists.iter().all(|list| self.may_be_chosen(claim, list)));
            obstacle =
                obstacle.or((!best.iter().map(|claim| claim.tip).all_equal()).then_some(Obstacle::Tie));
        }
        let holders = |claim: &Claim| {
            self.answers.values().filter(|it| Claim::of(&it.1).as_ref() == Some(claim)).count()
        };
        let is_lost = self.highest_seen() > first.tip.version;
        let obstacle =
            obstacle.or(is_lost.then_some(Obstacle::Lost)).or_else(|| self.check_fence(site, &first));
        (Some(best.into_iter().max_by_key(holders).unwrap_or(first)), obstacle)
    }

    /// A sole writer answers on the word of [one keeper](crate::standing), so its successor must leave none that follows it.
    fn check_fence(&self, site: &impl Site, claim: &Claim) -> Option<Obstacle> {
        let term = claim.term.as_ref().filter(|_| site.follows(Rule::TakeOverFromNoReplacement))?;
        let seats = if must_fence(site, self.ballot, claim) {
            Vec::from_iter(term.seats())
        } else if site.is_store_exclusive() && !self.is_own_whole && is_fencing_step(term) {
            term.lists.iter().filter(|list| list.len() == 1).flatten().collect()
        } else {
            return None;
        };
        let is_replaced = |seat: &&Seat| {
            let has_disk = self.status(seat).is_some_and(|it| it.has_disk_of(seat));
            let may_be_copy =
                site.follows(Rule::TakeOverFromNoCopy) && !site.has_lost_keeper(term.ballot, seat);
            has_moved(site, self.answers, seat) && (!has_disk || may_be_copy)
        };
        let replaced = Vec::from_iter(seats.into_iter().filter(is_replaced).cloned());
        (!replaced.is_empty() && self.accepted != Some(claim.tip.version))
            .then_some(Obstacle::Unfenced(replaced))
    }

    fn status(&self, seat: &Seat) -> Option<&Status> {
        self.answers.get(&seat.name).map(|(_, status)| status)
    }

    fn check_workers(&self, site: &impl Site) -> Option<Obstacle> {
        let are_most = self.has_heard_most || site.are_most(&|name| self.answers.contains_key(name));
        (!are_most).then_some(Obstacle::FewWorkers)
    }

    fn check_quorum(&self, site: &impl Site, claim: &Claim, list: &[Seat]) -> Option<Obstacle> {
        let are_most = |is: &dyn Fn(&Seat, &Status) -> bool| {
            is_majority(
                list.iter().filter(|it| self.status(it).is_some_and(|status| is(it, status))).count(),
                list,
            )
        };
        let may_hide_change = self.last_change > claim.term.as_ref().map(|term| (term.ballot, term.step))
            && site.follows(Rule::RecordChanges);
        let trusts_restarts = self.is_own_whole && !may_hide_change || !site.follows(Rule::DistrustRestarts);
        let counts = |seat: &Seat, status: &Status| {
            status.counts_for(seat) || trusts_restarts && !has_moved(site, self.answers, seat)
        };
        // A keeper that has moved with its disk to a silent one's address proves that that run has ended, as a restart would.
        let is_vacated = |seat: &Seat| {
            let mut moved = list.iter().filter(|it| has_moved(site, self.answers, it));
            trusts_restarts
                && site.follows(Rule::PassOverVacated)
                && moved.any(|it| {
                    let (address, status) = &self.answers[&it.name];
                    *address == seat.address
                        && (status.has_disk_of(it) || !site.follows(Rule::VacateOnlyWithDisk))
                })
        };
        let settled = list
            .iter()
            .filter(|it| self.status(it).map_or_else(|| is_vacated(it), |status| counts(it, status)));
        if is_majority(settled.count(), list) && !is_takeover(site, self.ballot, claim) {
            return None;
        }
        let have_most_a_log = are_most(&|_, status| status.held.is_some());
        let is_enough = !site.follows(Rule::AllAfterPowerCut) && have_most_a_log;
        let silent = list.iter().filter(|seat| self.status(seat).is_none());
        let silent = Vec::from_iter(silent.map(|seat| seat.name.clone()));
        if !silent.is_empty() && !is_enough {
            return Some(Obstacle::Silent(silent));
        }
        // Former keepers may lose their disks one by one, and nothing gives them the log again.
        if have_most_a_log { None } else { self.check_workers(site) }
    }

    /// Whether a majority can have held it, if fewer than half of the disks have gone back.
    fn may_be_chosen(&self, claim: &Claim, list: &[Seat]) -> bool {
        let lacking = list.iter().filter_map(|seat| Some((seat, self.status(seat)?)));
        let lacking = lacking.filter(|(_, status)| Claim::of(status).as_ref() != Some(claim));
        let (surely, perhaps): (Vec<_>, Vec<_>) = lacking.partition(|(seat, status)| status.counts_for(seat));
        is_majority(list.len() - surely.len() - perhaps.len().saturating_sub((list.len() - 1) / 2), list)
    }
}
