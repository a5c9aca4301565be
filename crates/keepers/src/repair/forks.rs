//! Tells whether a shared store and the keepers have two histories, each of which may have confirmed changes.

use itertools::Itertools;

use super::{Failure, Repair};
use crate::messages::Answers;
use crate::verdict::Claim;
use crate::{Fork, Obstacle, Seat, Site};

impl<S: Site> Repair<'_, S> {
    /// The history that an operator has chosen, if there are two.
    pub(super) async fn side_of_fork(&mut self, answers: &Answers) -> Result<Option<Claim>, Failure> {
        let Some((fork, sides)) = self.find_fork(answers).await? else { return Ok(None) };
        let seen = self.plan.seen.max(fork.stored).max(fork.kept);
        let side = sides.into_iter().find(|side| Some(side.tip.version) == self.plan.accepted);
        let side =
            side.ok_or(Failure::Blocked { obstacle: Obstacle::Fork(fork), found: Some(fork.kept), seen })?;
        (self.is_loss, self.plan.seen) = (true, seen);
        Ok(Some(side))
    }

    /// The keepers' history and a shared store's, unless one is proved to have all that may be confirmed of the other.
    async fn find_fork(&self, answers: &Answers) -> Result<Option<(Fork, [Claim; 2])>, Failure> {
        let Some(stored) = self.stored.as_ref().filter(|it| S::is_shared(&it.tip)) else { return Ok(None) };
        let tip = S::position(&stored.tip);
        let claims = answers.values().filter_map(|(_, status)| Claim::of(status));
        let claims = claims.chain(self.at_hand().map(|(claim, _)| claim));
        // The repair that began the last ballot has weighed the earlier ones.
        let mut lacking = Vec::new();
        for claim in claims.max_set_by_key(|claim| claim.rank().0) {
            if !self.site.has_passed(&stored.tip, claim.tip).await? {
                lacking.push(claim);
            }
        }
        let Some(kept) = lacking.iter().max_by_key(|claim| claim.rank()) else { return Ok(None) };
        let is_with_store = |seat: &Seat| {
            let status = answers.get(&seat.name).map(|(_, status)| status).filter(|it| it.counts_for(seat));
            status.and_then(Claim::of).is_some_and(|claim| !lacking.contains(&claim))
        };
        if kept.tip.version <= tip.version
            && kept.term.as_ref().is_some_and(|it| it.has_quorum(is_with_store))
        {
            return Ok(None);
        }
        let catalog = self.chain_of(kept, answers).await?;
        let common = S::last_in_common(&stored.tip, &catalog);
        let unconfirmed = u64::from(self.site.is_own(&stored.tip).await?);
        // Two tips of one version are a tie, which is weighed by itself.
        let has_keepers_tips = !S::is_shared(&catalog)
            || lacking
                .iter()
                .all(|it| it.tip.version == kept.tip.version || S::descends_from(&catalog, it.tip));
        let has_store =
            kept.tip.version >= tip.version && common.is_some_and(|it| it.0 + unconfirmed >= tip.version.0);
        let fork = Fork { stored: tip.version, kept: kept.tip.version, common };
        Ok((!has_store || !has_keepers_tips).then(|| (fork, [kept.clone(), Claim { tip, ..kept.clone() }])))
    }
}
