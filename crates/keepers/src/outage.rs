//! What can be read while no majority of the keepers can take an entry. Nothing here writes.

use std::time::Duration;

use berth_types::Result;
use futures::StreamExt;
use futures::stream::FuturesUnordered;

use crate::messages::{have_same_places, is_majority};
use crate::{Position, Request, Rule, Seat, Site, Status, Term};

/// A sole writer may go by a keeper's word for so long after it asked. Its successor waits longer before it publishes.
pub const STANDING_LASTS: Duration = Duration::from_secs(1);

/// What the keepers say of a sole writer.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Standing {
    /// Half still follow it, so no copy of its store has taken over.
    Followed,
    /// Fewer do. That proves the same, since a copy takes over from every keeper, unless an operator says that this one has ended.
    FollowedByFew,
    /// A copy may have taken over.
    InDoubt,
}

/// Waits for half of the keepers, unless most `are_silent` anyway.
pub async fn standing<S: Site>(site: &S, term: &Term, are_silent: bool) -> Standing {
    let (mut answers, list) = (ask_all(site, term), &term.lists[0]);
    let are_half = |some: usize| !is_majority(list.len() - some, list);
    // An unfinished repair may have changed the keepers, and a copy takes over only from the last.
    let stays = |seat| !site.was_unseated_after(seat, term.ballot) || !site.follows(Rule::DistrustUnseated);
    // Of half that have restarted, one has a sound disk.
    let are_enough = |heard, following| following > 0 || are_half(heard);
    let is_same = |other: &Vec<Seat>| have_same_places(other, list);
    let (mut heard, mut following, mut unchanged) = (0, 0, 0);
    while let Some((seat, status)) = answers.next().await {
        let Some(status) = status else { continue };
        let mut ballots = status.held.iter().map(|held| held.term.ballot).chain([status.promised]);
        if ballots.any(|ballot| ballot > term.ballot && ballot.owner != term.ballot.owner) {
            return Standing::InDoubt;
        }
        heard += usize::from(stays(seat));
        following += usize::from(stays(seat) && status.counts_for(seat));
        unchanged += usize::from(
            status.counts_for(seat) && status.held.iter().flat_map(|it| &it.term.lists).all(is_same),
        );
        if are_half(unchanged) {
            return Standing::Followed;
        }
        if are_silent && are_enough(heard, following) {
            break;
        }
    }
    match are_enough(heard, following) || !site.follows(Rule::AnswerOnlyIfFollowed) {
        true => Standing::FollowedByFew,
        false => Standing::InDoubt,
    }
}

/// A chosen version that is no older than any that was published before the call, if one can be shown to be.
pub async fn read_in_outage<S: Site>(
    site: &S,
    term: &Term,
    published: Position,
) -> Result<Option<S::Catalog>> {
    let Some(stored) = site.read().await?.filter(|it| it.term.as_ref() == Some(term)) else {
        return Ok(None);
    };
    // Whatever any coordinator publishes is in the store first.
    let is_unbroken = site.is_store_unbroken() || !site.follows(Rule::ReadOnlyUnbrokenStore);
    if is_unbroken && S::position(&stored.tip) == published {
        return Ok(Some(stored.tip));
    }
    let chosen = S::position(&stored.chosen);
    let is_newest = (chosen == published || chosen.version > published.version)
        && half_hold_nothing_after(site, term, chosen).await;
    Ok(is_newest.then_some(stored.chosen))
}

/// Their promises do not matter, since a repair has chosen nothing until most of them hold it.
async fn half_hold_nothing_after<S: Site>(site: &S, term: &Term, chosen: Position) -> bool {
    let (mut answers, mut others) = (ask_all(site, term), term.lists[0].len());
    while let Some((seat, status)) = answers.next().await {
        let status = status.filter(|it| it.counts_for(seat) && it.seen <= chosen.version);
        let tip = status.and_then(|it| Some(it.held_under(term.ballot)?.tip));
        others -= usize::from(tip.is_some_and(|tip| tip == chosen || tip.version < chosen.version));
        if !is_majority(others, &term.lists[0]) {
            return true;
        }
    }
    false
}

fn ask_all<'a, S: Site>(
    site: &S,
    term: &'a Term,
) -> FuturesUnordered<impl Future<Output = (&'a Seat, Option<Status>)>> {
    let ask = |seat: &'a Seat| {
        let reply = site.ask(&seat.name, seat.address, &Request::Tell);
        async move { (seat, reply.await.map(|reply| reply.status)) }
    };
    term.seats().map(ask).collect()
}
