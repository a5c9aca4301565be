//! Asks every worker what it holds, which disturbs nothing.

use futures::StreamExt;
use futures::stream::FuturesUnordered;

use super::{Failure, Repair};
use crate::messages::Answers;
use crate::verdict::Claim;
use crate::{Obstacle, Position, Request, Seat, Site, Status, Stored};

impl<S: Site> Repair<'_, S> {
    pub(super) async fn survey(&mut self) -> Answers {
        let seats = |claim: Claim| claim.term.into_iter().flat_map(|term| term.lists).flatten();
        let mut unasked = self.site.workers();
        unasked.extend(self.at_hand().flat_map(|(claim, _)| seats(claim)).map(|it| (it.name, it.address)));
        let (mut asked, mut replies) = (std::collections::BTreeSet::new(), FuturesUnordered::new());
        let mut answers = Answers::new();
        loop {
            for (name, address) in unasked.drain(..).filter(|worker| asked.insert(worker.clone())) {
                replies.push(self.ask(name, address, &Request::Tell));
            }
            let Some(reply) = replies.next().await else { return answers };
            let Some((name, address, status)) = reply else { continue };
            unasked.extend(Claim::of(&status).into_iter().flat_map(seats).map(|it| (it.name, it.address)));
            self.namesakes.heard.push((name.clone(), (address, status.clone())));
            // Of two workers with one name, the one that knows more.
            let rank = |status: &Status| Claim::of(status).map(|claim| claim.rank());
            if answers.get(&name).is_none_or(|(_, other)| rank(other) < rank(&status)) {
                answers.insert(name, (address, status));
            }
            if self.judge(&answers).is_ok() {
                return answers;
            }
        }
    }

    /// Whether keepers were only slow, or another repair has done the work. A read then succeeds, and a ballot would stop all others.
    pub(super) fn is_needless(&self, surveyed: &Answers) -> bool {
        let (Some(Stored { term: Some(term), tip, .. }), Some((Some(known), published))) =
            (&self.stored, &self.plan.published)
        else {
            return false;
        };
        let (tip, published) = (S::position(tip), S::position(published));
        let is_stored = |at: Position| at == tip || at.version < tip.version;
        let is_in_order = |seat: &Seat| {
            surveyed.get(&seat.name).is_none_or(|(address, status)| {
                (*address, status.start) == (seat.address, seat.start)
                    && status.promised <= term.ballot
                    && status.held_under(term.ballot).is_none_or(|held| is_stored(held.tip))
            })
        };
        let is_seated = |wanted: &Vec<Seat>| {
            wanted.len() == term.seats().count() && term.seats().all(|it| wanted.contains(it))
        };
        !self.plan.insists
            && self.plan.wanted.iter().all(is_seated)
            && known.ballot.max(self.plan.promised) <= term.ballot
            && is_stored(published)
            && self.plan.seen <= published.version
            && surveyed.values().all(|(_, status)| status.seen <= tip.version)
            && term.seats().all(is_in_order)
            && term.has_quorum(|seat| surveyed.contains_key(&seat.name))
    }

    /// A worker that looks like a predecessor may have joined again, and not been seated yet.
    pub(super) async fn find_members(&mut self, surveyed: &Answers) -> Result<(), Failure> {
        if let (Some(best), Some(Obstacle::Silent(names))) = self.evidence(surveyed, |it| it.weigh(self.site))
            && names.iter().any(|name| surveyed.contains_key(name))
        {
            let catalog = self.chain_of(&best, surveyed).await?;
            let heard = self.namesakes.heard.iter().map(|(name, (address, _))| (name.clone(), *address));
            self.namesakes.members = heard.filter(|it| self.site.is_member(&catalog, &it.0, it.1)).collect();
        }
        Ok(())
    }
}
