//! Between repairs: having the keepers hold the store's tip, and finding out that the store has not gone back.

use std::time::Duration;

use berth_types::{Result, Version};
use futures::StreamExt;
use futures::future::join;
use futures::stream::FuturesUnordered;

use crate::messages::is_majority;
use crate::{Ballot, Chain, Held, Position, Reply, Request, Rule, Seat, Site, Status, Stored, Term};

/// A checkpoint costs much, and the other keepers usually make it needless by then.
const CHECKPOINT_AFTER: Duration = Duration::from_millis(50);
/// A keeper's allowance for each entry. Its whole chain must fit in one message.
const ENTRY_BYTES: u64 = 32 << 10;
const CHAIN_BYTES_MAX: u64 = 128 << 20;
/// On a full disk, only a checkpoint makes room for more.
const FULL_CHAIN_BYTES_MAX: u64 = 32 << 10;

pub enum Reading<C> {
    /// It is chosen, and no version that was chosen before the read began is later.
    Fresh(Term, C),
    /// The store has no term.
    Unkept(Stored<C>),
    /// With the highest ballot that a keeper has promised, whose repair may be under way.
    NeedsRepair(Ballot),
}

/// `known` is the term and the position of what was last published here. Unless `to_tip` is set, it passes over an entry that
/// no keeper has yet, which nobody can have been told of.
pub async fn read<S: Site>(
    site: &S,
    known: Option<(&Term, Position)>,
    to_tip: bool,
) -> Result<Reading<S::Catalog>> {
    let asking = async { Some(ask_for_tips(site, known?.0).await) };
    let (answers, stored) =
        join(asking, read_store(site, known.filter(|_| !to_tip).map(|(term, _)| term))).await;
    let needs_repair = Ok(Reading::NeedsRepair(Ballot::default()));
    let Some(mut stored) = stored? else { return needs_repair };
    let Some(term) = stored.term.clone() else {
        return if known.is_some() { needs_repair } else { Ok(Reading::Unkept(stored)) };
    };
    if term.ballot == Ballot::default() || known.is_some_and(|(known, _)| known.ballot > term.ballot) {
        return needs_repair;
    }
    let answers = match answers.filter(|_| known.is_some_and(|(known, _)| *known == term)) {
        Some(answers) => answers,
        None => ask_for_tips(site, &term).await,
    };
    let (tips, seen) = match answers {
        Ok(heard) => heard,
        Err(promised) => return Ok(Reading::NeedsRepair(promised)),
    };
    let is_behind = |stored: &Stored<S::Catalog>| {
        let own = S::position(&stored.tip);
        let mut others = tips.iter().copied().chain(known.map(|(_, published)| published));
        let is_behind = seen > own.version || others.any(|tip| tip.version >= own.version && tip != own);
        is_behind && site.follows(Rule::CheckEachRead)
    };
    // The keepers may have answered after the store.
    if is_behind(&stored) {
        match site.read().await?.filter(|again| again.term.as_ref() == Some(&term) && !is_behind(again)) {
            Some(again) => stored = again,
            None => return needs_repair,
        }
    }
    let tip = S::position(&stored.tip);
    let holders = tips.iter().filter(|it| **it == tip).count();
    let is_published = S::position(&stored.chosen) == tip && known.is_some_and(|(_, at)| at == tip);
    Ok(if holders == 0 && !to_tip {
        Reading::Fresh(term, stored.chosen)
    } else if is_published || is_majority(holders, &term.lists[0]) || keep(site, &term, &stored).await {
        Reading::Fresh(term, stored.tip)
    } else {
        Reading::NeedsRepair(Ballot::default())
    })
}

/// While nothing has disturbed the store or its `known` term, a glance will do: the keepers show if that is out of date.
async fn read_store<S: Site>(site: &S, known: Option<&Term>) -> Result<Option<Stored<S::Catalog>>> {
    if known.is_some()
        && site.is_store_unbroken()
        && let Some(stored) = site.glance().await?
        && stored.term.as_ref() == known
        && site.is_store_unbroken()
    {
        return Ok(Some(stored));
    }
    site.read().await
}

/// The tips under this term of half of its keepers, which meets every majority, and the most that those have seen. Or else
/// the highest promise.
async fn ask_for_tips<S: Site>(site: &S, term: &Term) -> Result<(Vec<Position>, Version), Ballot> {
    let ask = |seat: &Seat| {
        let (start, reply) = (seat.start, site.ask(&seat.name, seat.address, &Request::Tell));
        async move { reply.await.map(|reply| reply.status).filter(|status| status.start == start) }
    };
    let mut replies = FuturesUnordered::from_iter(term.seats().map(ask));
    let (mut tips, mut heard, mut missing, mut promised) = (Vec::new(), 0, 0, Ballot::default());
    let mut seen = Version(0);
    while let Some(status) = replies.next().await {
        promised = status.as_ref().map_or(promised, |status| status.promised.max(promised));
        match status.filter(|status| status.promised <= term.ballot) {
            Some(status) => {
                (heard, seen) = (heard + 1, seen.max(status.seen));
                tips.extend(status.held_under(term.ballot).map(|held| held.tip));
            }
            None => missing += 1,
        }
        if !is_majority(term.lists[0].len() - heard, &term.lists[0]) {
            return Ok((tips, seen));
        }
        if is_majority(missing, &term.lists[0]) {
            break;
        }
    }
    Err(promised)
}

/// Reads can do [without a majority](crate::outage), but only until an entry is appended that they cannot decide. So a
/// writer asks first. Returns those that are silent, if they are too many.
pub async fn silent_half<S: Site>(site: &S, term: &Term) -> Option<Vec<String>> {
    let mut silent = Vec::from_iter(term.seats().map(|seat| seat.name.clone()));
    let mut replies = FuturesUnordered::new();
    for seat in term.seats() {
        let reply = site.ask(&seat.name, seat.address, &Request::Tell);
        replies.push(async move { reply.await.map(|_| seat) });
    }
    while let Some(answered) = replies.next().await {
        silent.retain(|name| answered.is_none_or(|seat| seat.name != *name));
        if term.has_quorum(|seat| !silent.contains(&seat.name)) {
            return None;
        }
    }
    Some(silent)
}

/// Whether the store's tip is chosen afterwards.
pub async fn keep<S: Site>(site: &S, term: &Term, stored: &Stored<S::Catalog>) -> bool {
    let (chosen, tip) = (S::position(&stored.chosen), S::position(&stored.tip));
    if chosen == tip || term.ballot == Ballot::default() {
        return term.ballot != Ballot::default();
    }
    let entries = site.entries(term, chosen.version, &stored.tip).unwrap_or_default();
    spread(site, term, Chain { checkpoint: None, entries }, &stored.chosen, &stored.tip).await
        || !site.follows(Rule::WaitForKeepers)
}

/// Sends `chain` to every keeper, and returns whether a quorum hold `tip`. One that lacks more is sent `base`.
pub(crate) async fn spread<S: Site>(
    site: &S,
    term: &Term,
    chain: Chain,
    base: &S::Catalog,
    tip: &S::Catalog,
) -> bool {
    let request = Request::Keep { term: term.clone(), chain, tip: S::position(tip) };
    let mut replies = FuturesUnordered::new();
    for seat in term.seats() {
        let reply = site.ask(&seat.name, seat.address, &request);
        replies.push(async move { (seat, fill_gap(site, term, seat, reply.await, base, tip).await) });
    }
    let (mut holders, mut failed) = (Vec::new(), Vec::new());
    while let Some((seat, reply)) = replies.next().await {
        if reply.is_some_and(|reply| reply.holds) { &mut holders } else { &mut failed }.push(seat.place());
        if term.has_quorum(|seat| holders.contains(&seat.place())) {
            return true;
        }
        if !term.has_quorum(|seat| !failed.contains(&seat.place())) {
            break;
        }
    }
    false
}

/// Has one keeper hold a chosen version, and start from a checkpoint of it if it has more than `entries_max` entries.
/// `heard` gets its first answer, since the rest may take long.
pub(crate) async fn bring_up<S: Site>(
    site: &S,
    term: &Term,
    seat: &Seat,
    chosen: &S::Catalog,
    (entries_max, erased_up_to): (u64, Version),
    heard: &mut Option<Status>,
) -> Option<Status> {
    let tip = S::position(chosen);
    let keep = |chain| site.ask(&seat.name, seat.address, &Request::Keep { term: term.clone(), chain, tip });
    let reply = keep(Chain::default()).await?;
    *heard = Some(reply.status.clone());
    let reply = fill_gap(site, term, seat, Some(reply), chosen, chosen).await?;
    let bytes_max = match reply.status.room_bytes {
        Some(_) => FULL_CHAIN_BYTES_MAX,
        None => CHAIN_BYTES_MAX.min(entries_max * ENTRY_BYTES),
    };
    let is_long = |held: &Held| {
        held.base.0 + entries_max < tip.version.0
            || held.base < tip.version && (held.entries_bytes > bytes_max || held.base < erased_up_to)
    };
    if reply.holds
        && reply.status.held.as_ref().is_some_and(is_long)
        && !site.wait_for_copy(seat.address).await
    {
        let checkpoint = site.checkpoint(term, chosen).await.ok();
        return Some(keep(Chain { checkpoint, entries: Vec::new() }).await?.status);
    }
    Some(reply.status)
}

/// Sends a keeper what its reply shows that it lacks, and returns its last reply.
async fn fill_gap<S: Site>(
    site: &S,
    term: &Term,
    seat: &Seat,
    reply: Option<Reply>,
    base: &S::Catalog,
    tip: &S::Catalog,
) -> Option<Reply> {
    let (mut reply, position, base_version) = (reply?, S::position(tip), S::position(base).version);
    let keep = |chain| {
        site.ask(&seat.name, seat.address, &Request::Keep { term: term.clone(), chain, tip: position })
    };
    let has_gap = |Reply { status, holds, .. }: &Reply| {
        let is_behind = status.held_under(term.ballot).is_none_or(|held| held.tip.version <= base_version);
        !holds && status.start == seat.start && status.promised <= term.ballot && is_behind
    };
    if has_gap(&reply) && site.wait_for_copy(seat.address).await {
        reply = keep(Chain::default()).await?;
    }
    if has_gap(&reply)
        && let Some(held) = reply.status.held_under(term.ballot)
        && let Some(entries) = site.entries(term, held.tip.version, tip)
    {
        reply = keep(Chain { checkpoint: None, entries }).await?;
    }
    if has_gap(&reply) {
        site.sleep(CHECKPOINT_AFTER).await;
        let checkpoint = Some(site.checkpoint(term, base).await.ok()?);
        reply = keep(Chain { checkpoint, entries: site.entries(term, base_version, tip)? }).await?;
    }
    Some(reply)
}
