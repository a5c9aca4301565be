//! Looks after the keepers: brings up those that lag, and says when a repair is due to take one back or to replace it.
//!
//! Time decides only who should be a keeper. The change itself is a repair, which is safe whenever it is made.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::pin::pin;
use std::time::Duration;

use berth_types::{Version, Zone};
use futures::future::{Either, join_all, select};
use itertools::Itertools;

use crate::reading::bring_up;
use crate::{Ballot, Candidate, Request, Rule, Seat, Site, Status, Term, choose};

/// A keeper that fails for so long gives way to a worker that spreads the keepers as well.
const AWAY_AFTER: Duration = Duration::from_secs(3);
/// After so long the others go on without it, so that a restart or a power cut does not have to wait for it.
const GONE_AFTER: Duration = Duration::from_secs(15);
const PROBES_PER_ZONE: usize = 3;
const ERASURES_PER_LOOK: usize = 8;

/// An active one.
#[derive(Debug, Clone)]
pub struct Worker {
    pub name: String,
    pub address: SocketAddr,
    pub zone: Zone,
    /// Then the keepers do not go on without it, since that coordinator may need it for its majority.
    pub is_reached_by_another: bool,
}

#[derive(Debug, Clone, Default)]
pub struct Tending {
    /// By the keepers' names.
    failing_since: BTreeMap<String, Duration>,
    /// It outlasts a seat, since a worker that answers and cannot keep is seated again and again.
    lagging_since: BTreeMap<String, Duration>,
    /// Of those that the watermark waits for.
    tips: BTreeMap<String, Version>,
    looks: usize,
}

/// One look at the keepers.
pub struct Look<'a> {
    pub term: &'a Term,
    pub workers: &'a [Worker],
    pub now: Duration,
    /// Only one coordinator does, or each would replace those that it alone cannot reach.
    pub may_replace: bool,
    pub patience: Duration,
    /// A keeper with more entries, or with more bytes than so many usually have, gets a checkpoint.
    pub entries_max: u64,
    /// So does one whose checkpoint is older than this.
    pub erased_up_to: Version,
    /// Whether every worker knows [`Request::Erase`].
    pub may_erase: bool,
}

/// The workers that have answered, and the version that the keepers were to hold.
pub struct Probes(Vec<(Seat, Status)>, Version);

impl Tending {
    /// Asks the keepers, and a few other workers if the keepers could be better.
    pub async fn probe<S: Site>(&self, site: &S, look: &Look<'_>, chosen: &S::Catalog) -> Probes {
        let is_keeper = |name: &str| look.term.seats().any(|seat| seat.name == name);
        self.erase_former_keepers(site, look);
        let best = self.best(look, |_| true);
        let is_best = best.len() == look.term.seats().count() && best.iter().all(|it| is_keeper(&it.name));
        let others = look.workers.iter().filter(|worker| !is_best && !is_keeper(&worker.name));
        let mut asked = Vec::new();
        for (_, zone) in others.into_group_map_by(|worker| worker.zone).into_iter().sorted_by_key(|it| it.0) {
            let in_turn = zone.iter().cycle().skip(self.looks * PROBES_PER_ZONE % zone.len());
            asked
                .extend(in_turn.take(PROBES_PER_ZONE.min(zone.len())).map(|it| (&it.name, it.address, None)));
        }
        for seat in look.term.seats() {
            let moved = look.workers.iter().find(|it| it.name == seat.name && it.address != seat.address);
            asked.push(
                moved.map_or((&seat.name, seat.address, Some(seat)), |it| (&it.name, it.address, None)),
            );
        }
        let probes = asked.into_iter().map(|(name, address, seat)| async move {
            let mut heard = None;
            let asking = async {
                match seat {
                    Some(seat) => {
                        bring_up(
                            site,
                            look.term,
                            seat,
                            chosen,
                            (look.entries_max, look.erased_up_to),
                            &mut heard,
                        )
                        .await
                    }
                    None => Some(site.ask(name, address, &Request::Tell).await?.status),
                }
            };
            let ended = match select(pin!(asking), pin!(site.sleep(look.patience))).await {
                Either::Left((status, _)) => Some(status),
                Either::Right(_) => None,
            };
            // One that is still being sent a checkpoint has not failed.
            let status = ended.unwrap_or(heard);
            status.map(|status| (Seat { name: name.clone(), address, start: status.start }, status))
        });
        Probes(join_all(probes).await.into_iter().flatten().collect(), S::position(chosen).version)
    }

    /// Any other worker may have been a keeper, and may come back with that disk at any time. So all are told in turn, again
    /// and again, and no reply is needed.
    fn erase_former_keepers(&self, site: &impl Site, look: &Look<'_>) {
        if !look.may_erase || look.erased_up_to == Version(0) {
            return;
        }
        // Those that drain too, since that is one way to lose a seat.
        let mut others = site.workers();
        others.retain(|(name, _)| look.term.seats().all(|seat| seat.name != *name));
        let request = Request::Erase { term: look.term.clone(), up_to: look.erased_up_to };
        let turns = others.len().div_ceil(ERASURES_PER_LOOK).max(1);
        for (name, address) in others.iter().skip(self.looks % turns).step_by(turns) {
            drop(site.ask(name, *address, &request));
        }
    }

    /// If a repair is due: the keepers that it should end with if they change, and the highest ballot that any has promised.
    pub fn note(
        &mut self,
        look: &Look<'_>,
        Probes(probes, version): Probes,
    ) -> Option<(Option<Vec<Seat>>, Ballot)> {
        let probed = |name: &str| probes.iter().find(|(seat, _)| seat.name == name);
        let seat_of = |name: &str| look.term.seats().find(|seat| seat.name == name);
        self.looks += 1;
        self.failing_since.retain(|name, _| seat_of(name).is_some() && probed(name).is_none());
        let last_tips = std::mem::take(&mut self.tips);
        for Seat { name, .. } in look.term.seats() {
            if probed(name).is_none() {
                self.failing_since.entry(name.clone()).or_insert(look.now);
            }
            let tip =
                probed(name).and_then(|(_, status)| Some(status.held_under(look.term.ballot)?.tip.version));
            if tip >= Some(version) {
                self.lagging_since.remove(name);
            } else if look.now.saturating_sub(*self.lagging_since.entry(name.clone()).or_insert(look.now))
                >= GONE_AFTER
            {
                continue;
            }
            self.tips.insert(name.clone(), tip.or(last_tips.get(name).copied()).unwrap_or_default());
        }
        let best = self.best(look, |worker| probed(&worker.name).is_some());
        let seats = best.iter().filter_map(|it| probed(&it.name).map(|it| &it.0).or(seat_of(&it.name)));
        let wanted = seats.cloned().collect_vec();
        let promises = look.term.seats().filter_map(|seat| Some(probed(&seat.name)?.1.promised));
        let promised = promises.max().unwrap_or_default();
        let is_new = wanted.len() != look.term.seats().count()
            || wanted.iter().any(|it| seat_of(&it.name) != Some(it));
        let is_fit = 2 * wanted.iter().filter(|seat| probed(&seat.name).is_some()).count() > wanted.len();
        let wanted = (is_new && is_fit).then_some(wanted);
        (wanted.is_some() || promised > look.term.ballot).then_some((wanted, promised))
    }

    /// The oldest version that some keeper may be left with. Workers must be able to read it, in case the others are lost.
    pub fn oldest_tip(&self, site: &impl Site) -> Option<Version> {
        let tips = self.tips.values().copied();
        if site.follows(Rule::HoldWatermark) { tips.min() } else { tips.max() }
    }

    /// False once a keeper has lagged for so long that the disks must be freed without it.
    pub fn waits_for(&self, name: &str) -> bool {
        self.tips.contains_key(name)
    }

    fn best<'a>(&self, look: &Look<'a>, is_present: impl Fn(&Worker) -> bool) -> Vec<&'a Worker> {
        let candidate = |worker: &'a Worker| {
            let is_keeper = look.term.seats().any(|seat| seat.name == worker.name);
            let since = self.failing_since.get(&worker.name).filter(|_| look.may_replace && is_keeper);
            let failing_for = since.map_or(Duration::ZERO, |since| look.now.saturating_sub(*since));
            let is_fit = if is_keeper {
                failing_for < GONE_AFTER || worker.is_reached_by_another
            } else {
                is_present(worker)
            };
            is_fit.then_some((
                worker,
                Candidate { zone: worker.zone, is_keeper, is_away: failing_for >= AWAY_AFTER },
            ))
        };
        let (workers, candidates): (Vec<_>, Vec<_>) = look.workers.iter().filter_map(candidate).unzip();
        choose(&candidates).into_iter().map(|place| workers[place]).collect()
    }
}
