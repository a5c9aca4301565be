//! Decides where a sub-plan's states over one driver's buckets are to come from.
//!
//! Invariant: each row in the window is in exactly one of a [`Lookup`]'s hits, its fills and its rest.

use std::sync::Arc;

use berth_exec::Reservation;
use berth_types::{PartialCounts, Result, batch_bytes};
use bytes::Bytes;
use parking_lot::Mutex;

use crate::correction::{self, Corrected};
use crate::deletions::{self, Basis};
use crate::key::Key;
use crate::keyed;
use crate::others::Others;
use crate::partial::{Misses, Partial, Wanted};
use crate::rows::hold;
use crate::summary::{Summary, decode};
use crate::teams::{Team, Teams};
use crate::units::{Division, Rest, Stock, Unit};

/// So many partials are read from disk at once, before any memory is reserved for them.
const LOADED_AT_ONCE: usize = 16;
/// A larger rest is read in morsels, and its states are not held.
const EAGER_ROWS_MAX: u64 = 1 << 18;

/// So that no driver writes over a team that another has just added.
static ADDING_TEAM: Mutex<()> = Mutex::new(());

pub struct Lookup {
    pub summary: Arc<Summary>,
    pub others: Arc<Others>,
    /// Their states, encoded.
    pub hits: Vec<Bytes>,
    /// The misses whose partials are to be kept.
    pub fills: Vec<Wanted>,
    /// The tails, and the other misses.
    pub rest: Rest,
    pub memory: Reservation,
    pub counts: PartialCounts,
}

impl Lookup {
    /// `None` if there would be nothing but the rest.
    pub async fn of(summary: Arc<Summary>) -> Result<Option<Lookup>> {
        let stock = Stock::of(&summary).await?;
        let ((rows, changing_buckets), rules) = (stock.rows_and_changing_buckets(), summary.rules);
        let rows_min = (changing_buckets * rules.changing_bucket_rows_min).max(rules.unit_rows_min);
        let Some(others) = (rows >= rows_min).then(|| Others::of(&summary, rows)).flatten().map(Arc::new)
        else {
            summary.driver.count(PartialCounts { unkept_rows: rows, ..Default::default() });
            return Ok(None);
        };
        let Division { units, rest, rest_rows } = divide(&summary, &stock, &others).await?;
        let (memory, counts) =
            (summary.driver.reserve(), PartialCounts { unkept_rows: rest_rows, ..Default::default() });
        let mut lookup =
            Lookup { summary, others, hits: Vec::new(), fills: Vec::new(), rest, memory, counts };
        let wanted = lookup.worth_trying(units).await?;
        let stale = lookup.take_hits(wanted).await?;
        lookup.correct(stale).await?;
        lookup.keep_bases().await?;
        lookup.summary.count(lookup.counts);
        Ok((lookup.counts.hits > 0 || !lookup.fills.is_empty()).then_some(lookup))
    }

    async fn worth_trying(&mut self, all: Vec<Unit>) -> Result<Vec<Wanted>> {
        let (mut units, mut known, mut wanted) = (Vec::new(), Vec::new(), Vec::new());
        for unit in all {
            let (basis, misses) =
                (Basis::of(unit.named_files(&self.summary)), Misses::of(&self.summary, &unit));
            if misses.is_worth_trying(&basis) {
                units.push(unit);
                known.push((basis, misses));
            } else {
                misses.pass(&self.summary, &unit, &basis);
                self.decline(unit);
            }
        }
        if units.is_empty() {
            return Ok(wanted);
        }
        let mut present = self.others.present(&units).await?.unwrap_or_default().into_iter();
        for (unit, (basis, misses)) in units.into_iter().zip(known) {
            match present.next() {
                Some(others) => wanted.push(Wanted { unit, basis, others, misses }),
                None => {
                    misses.add(&self.summary, &unit, None);
                    self.decline(unit);
                }
            }
        }
        Ok(wanted)
    }

    /// Returns the partials that may serve once they are corrected.
    async fn take_hits(&mut self, mut all: Vec<Wanted>) -> Result<Vec<(Wanted, Partial)>> {
        let mut stale = Vec::new();
        while !all.is_empty() {
            let some = Vec::from_iter(all.drain(..all.len().min(LOADED_AT_ONCE)));
            let slots = Vec::from_iter(some.iter().map(|wanted| wanted.unit.slot));
            for (bytes, wanted) in self.summary.store.load(&slots).await?.into_iter().zip(some) {
                if bytes.as_ref().is_some_and(|bytes| !hold(&mut self.memory, bytes.len())) {
                    self.decline(wanted.unit);
                    continue;
                }
                match decode::<Partial>(bytes) {
                    Some(old) if old.basis == wanted.basis && old.others == wanted.others.name => {
                        self.others.touch(&old.others);
                        self.hit(&wanted, old.pages, old.cost_us)
                    }
                    Some(old) if wanted.basis.rows_since(&old.basis).is_some() => stale.push((wanted, old)),
                    old => self.fill(wanted, old.as_ref()),
                }
            }
        }
        Ok(stale)
    }

    async fn correct(&mut self, stale: Vec<(Wanted, Partial)>) -> Result<()> {
        let (rest_rows, has_other_run) =
            (self.counts.unkept_rows, self.counts.hits == 0 || !self.fills.is_empty());
        let is_rest_small = rest_rows <= EAGER_ROWS_MAX && !(stale.is_empty() && has_other_run);
        let rest = if is_rest_small { self.rest.slices(&self.summary) } else { Vec::new() };
        let mut corrected = Vec::new().into_iter();
        // Rows that the query does not read must not fail it. Any other error comes again as the units are computed.
        if let Ok((all, of_rest)) =
            correction::correct(&self.summary, &self.others, &stale, (rest, rest_rows)).await
        {
            corrected = all.into_iter();
            if is_rest_small && hold(&mut self.memory, of_rest.iter().map(batch_bytes).sum()) {
                self.rest.replace(of_rest);
            }
        }
        for (wanted, old) in stale {
            let Some(Corrected { pages, rows }) = corrected.next().flatten() else {
                self.fill(wanted, Some(&old));
                continue;
            };
            self.others.keep(&wanted.others);
            wanted.keep_corrected(&self.summary, pages.clone(), &old);
            self.counts += PartialCounts { corrected: 1, corrected_rows: rows, ..Default::default() };
            self.hit(&wanted, pages, old.cost_us);
        }
        Ok(())
    }

    /// Keeps what a later run needs to correct the fills.
    async fn keep_bases(&self) -> Result<()> {
        let files = self.fills.iter().flat_map(|wanted| wanted.unit.named_files(&self.summary)).collect();
        deletions::mark(&self.summary, self.summary.decomposable.scan, files).await?;
        self.fills.iter().for_each(|wanted| self.others.keep(&wanted.others));
        self.others.mark(&self.fills.iter().map(|wanted| &wanted.others).collect::<Vec<_>>()).await
    }

    fn hit(&mut self, Wanted { unit, misses, .. }: &Wanted, pages: Vec<Bytes>, cost_us: u32) {
        misses.clear(&self.summary, unit);
        self.counts +=
            PartialCounts { hits: 1, hit_rows: unit.rows, saved_us: cost_us.into(), ..Default::default() };
        self.hits.extend(pages);
    }

    fn fill(&mut self, mut wanted: Wanted, old: Option<&Partial>) {
        // Runs that miss together, or that are cancelled, do not show that a partial would be spoiled.
        if old.is_none() {
            wanted.misses = Misses::default();
        }
        let is_for_others =
            old.is_some_and(|old| old.basis.files == wanted.basis.files && old.others != wanted.others.name);
        wanted.misses.add(&self.summary, &wanted.unit, (!is_for_others).then_some(&wanted.basis));
        let counts = &mut self.counts;
        match old {
            None => {}
            Some(_) if is_for_others && self.summary.decomposable.key.is_none() => {
                counts.spoiled_by_joins += 1
            }
            Some(old) if old.basis.files == wanted.basis.files => counts.spoiled_by_deletes += 1,
            Some(_) => counts.spoiled_by_files += 1,
        }
        *counts += PartialCounts { misses: 1, admitted_rows: wanted.unit.rows, ..Default::default() };
        self.fills.push(wanted);
    }

    fn decline(&mut self, unit: Unit) {
        self.counts += PartialCounts { misses: 1, unkept_rows: unit.rows, ..Default::default() };
        self.rest.add(unit);
    }
}

async fn divide(summary: &Arc<Summary>, stock: &Stock<'_>, others: &Others) -> Result<Division> {
    let known = Teams::load(&summary.store, summary.driver.program()).await?;
    let ((teams, left), mut division) = (known.cover(&summary.buckets), Division::default());
    // Under its own key, a summary has the rows that its units were found to need.
    let rows_min = decode(summary.store.load(&[summary.key]).await?.pop().flatten());
    let rows_min = rows_min.unwrap_or(summary.rules.unit_rows_min);
    let is_costly = others.has_large() && rows_min == summary.rules.unit_rows_min;
    let (new, mut units_before) = (Team::from(left), 0);
    for team in teams.iter().chain([&new]) {
        units_before = division.units.len();
        match summary.decomposable.key {
            Some(key) => keyed::divide(&mut division, (summary, others), team, key, rows_min).await?,
            None => division.add((summary, stock), team, rows_min, is_costly).await?,
        }
    }
    if division.units.len() > units_before {
        let _alone = ADDING_TEAM.lock();
        summary.store.put(known.key, summary.support(&known.with(&summary.store, new)));
    }
    // A corrected partial may keep a trace of a deleted value, such as a bound on a sum. So none is corrected across a purge.
    division
        .units
        .iter_mut()
        .for_each(|unit| unit.slot = Key::of(&(unit.slot, others.layout(), summary.purges())));
    Ok(division)
}
