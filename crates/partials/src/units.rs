//! Divides the parts of a team's buckets into units, and what is left over.
//!
//! Time is cut into *slabs*, about as long as a file's span, and a part belongs to the slab in which it ends. Slabs do not
//! depend on the window, so units stay the same when it slides. Parts that the next seals will replace have units of their
//! own, so that they take no others with them.
//!
//! Small files span months, so a window's end cuts several slabs. Where rows are costly, units are therefore
//! [periods](crate::periods) instead: a part is in each that it overlaps, with just its rows of that time.

use std::borrow::Cow;
use std::collections::BTreeMap;

use arrow::array::RecordBatch;
use berth_storage::{Overlap, Part, Span};
use berth_types::{Bucket, ColumnRange, Result};

use crate::driver::Slice;
use crate::key::Key;
use crate::periods::{Period, Periods};
use crate::spans::scattered;
use crate::summary::Summary;
use crate::teams::Team;

/// A slab has this many times the rows that a unit needs, so that most edges still have enough.
pub const SLAB_OVER_UNIT: u64 = 4;
const SLABS_MAX: u128 = 64;
/// What a correction cannot mend is computed again for a whole unit. So a larger slab is several, and a file of a quarter
/// of this or more is divided into sections.
const UNIT_ROWS_MAX: u64 = 4 << 20;
const SECTION_ROWS_MIN: u64 = UNIT_ROWS_MAX / 8;

pub struct Unit {
    pub team: Team,
    /// Only those that the window overlaps, in an order that is the same on every run.
    pub parts: Vec<(Bucket, Part)>,
    /// About how many of their stored rows are in the window.
    pub rows: u64,
    /// If it has only their rows in this part of the window, or in this range of keys.
    pub period: Option<ColumnRange>,
    /// That period, with what of it lies outside the window.
    pub whole_period: Option<ColumnRange>,
    pub slot: Key,
}

/// The rows in the window, each in exactly one place.
#[derive(Default)]
pub struct Division {
    pub units: Vec<Unit>,
    pub rest: Rest,
    pub rest_rows: u64,
}

/// Rows that are read, and of which nothing is kept.
#[derive(Default)]
pub struct Rest {
    parts: Vec<(Bucket, Part)>,
    periods: Vec<Slice>,
    /// Of those that have been read already.
    states: Vec<RecordBatch>,
}

struct Member<'a> {
    bucket: Bucket,
    /// Most lie outside the window, and to count a reference to each would miss the processor's cache.
    part: Cow<'a, Part>,
    span: Span,
    is_lasting: bool,
    is_scattered: bool,
}

impl Unit {
    /// The parts that its partial's basis names. A keyed scan is named with the other inputs instead.
    pub fn named_parts(&self, summary: &Summary) -> &[(Bucket, Part)] {
        if summary.decomposable.key.is_some() { &[] } else { &self.parts }
    }

    pub fn slice(&self) -> Slice {
        self.slice_of(self.parts.clone())
    }

    /// Its rows among `parts`, which stand for some of its own.
    pub fn slice_of(&self, parts: Vec<(Bucket, Part)>) -> Slice {
        Slice { period: self.period.clone(), ..Slice::of(parts) }
    }
}

impl Rest {
    pub fn add(&mut self, unit: Unit) {
        match unit.period {
            Some(period) => self.add_within(unit.parts, period),
            None => self.parts.extend(unit.parts),
        }
    }

    pub fn add_within(&mut self, parts: Vec<(Bucket, Part)>, range: ColumnRange) {
        self.periods.extend((!parts.is_empty()).then(|| Slice { period: Some(range), ..Slice::of(parts) }));
    }

    pub fn whole_parts(&self) -> Option<Slice> {
        (!self.parts.is_empty()).then(|| Slice::of(self.parts.clone()))
    }

    pub fn replace_whole_parts(&mut self, states: Vec<RecordBatch>) {
        self.parts.clear();
        self.states.extend(states);
    }

    /// The states that are known, and what is yet to be read.
    pub fn finish(self) -> (Vec<RecordBatch>, impl Iterator<Item = Slice>) {
        let whole_parts = self.whole_parts();
        (self.states, self.periods.into_iter().chain(whole_parts))
    }
}

impl Division {
    /// A unit has `rows_min` or more.
    pub async fn add(
        &mut self,
        summary: &Summary,
        team: &Team,
        rows_min: u64,
        is_costly: bool,
    ) -> Result<()> {
        let window = summary.decomposable.window_in(summary.driver.program());
        let (mut members, tail) = members(summary, team, window).await?;
        self.leave(tail.into_iter().filter(|(_, part)| cuts(window, part).is_some()).collect(), window);

        if let Some(window) = window.filter(|_| is_costly) {
            self.add_periods(summary, team, window, &mut members);
        }
        let shift = slab_shift(&members, SLAB_OVER_UNIT * rows_min);
        let slab_of = |member: &Member| (!member.is_scattered).then_some(member.span.greatest >> shift);
        let wanted = window.map_or(Span::ALL, Span::around);
        let slabs = members
            .iter()
            .filter(|member| window.is_none() || member.span.overlaps(&wanted))
            .filter_map(slab_of);
        let (first, last) =
            slabs.fold((i128::MAX, i128::MIN), |(first, last), slab| (first.min(slab), last.max(slab)));
        let mut classes = BTreeMap::<_, Vec<_>>::new();
        for member in members {
            let slab = slab_of(&member);
            if slab.is_none_or(|slab| (first..=last).contains(&slab)) {
                classes
                    .entry((slab, member.is_lasting))
                    .or_default()
                    .push((member.bucket, member.part.into_owned()));
            }
        }
        for (class, mut all) in classes {
            if all.iter().all(|(_, part)| cuts(window, part).is_none()) {
                continue;
            }
            all.sort_by_cached_key(|(bucket, part)| (*bucket, part.stored_name()));
            for (number, mut parts) in
                runs(all, UNIT_ROWS_MAX.max(SLAB_OVER_UNIT * rows_min)).into_iter().enumerate()
            {
                let count = parts.len();
                parts.retain(|(_, part)| cuts(window, part).is_some());
                let rows = rows_in(&parts, window);
                if rows < rows_min {
                    self.leave(parts, window);
                    continue;
                }
                let each = parts.iter().filter_map(|(_, part)| cuts(window, part));
                let (low, high) = each.fold((false, false), |all, own| (all.0 || own.0, all.1 || own.1));
                let ends = window.map(|window| (low.then_some(&window.low), high.then_some(&window.high)));
                let slot =
                    Key::of(&("slot", summary.key, team, shift, class, number, ends, count - parts.len()));
                self.units.push(Unit {
                    team: team.clone(),
                    parts,
                    rows,
                    period: None,
                    whole_period: None,
                    slot,
                });
            }
        }
        Ok(())
    }

    /// Takes those of `members` that are worth it.
    fn add_periods(
        &mut self,
        summary: &Summary,
        team: &Team,
        window: &ColumnRange,
        members: &mut Vec<Member>,
    ) {
        let is_usual = |member: &Member| member.is_lasting && !member.is_scattered;
        let kind = summary.decomposable.scan_in(summary.driver.program()).definitions[&window.column].kind;
        let latest = members.iter().filter(|it| is_usual(it)).map(|member| member.span.greatest).max();
        let Some(periods) = latest.and_then(|latest| Periods::new(window.column, kind, latest)) else {
            return;
        };
        let (mut classes, wanted) = (BTreeMap::<(Period, bool), Vec<_>>::new(), Span::around(window));
        members.retain(|Member { bucket, part, span, is_lasting, is_scattered }| {
            let Some(own) = periods.of(*span).filter(|_| !is_scattered) else { return true };
            for period in own.into_iter().filter(|period| !periods.range(*period, wanted).is_empty()) {
                classes.entry((period, *is_lasting)).or_default().push((*bucket, Part::clone(part)));
            }
            false
        });
        for (class, mut all) in classes {
            let period = Some(periods.column_range(periods.range(class.0, wanted)));
            all.retain(|(_, part)| cuts(period.as_ref(), part).is_some());
            all.sort_by_cached_key(|(bucket, part)| (*bucket, part.stored_name()));
            for (number, parts) in runs(all, UNIT_ROWS_MAX).into_iter().enumerate() {
                let slot = Key::of(&("period", summary.key, team, &period, class.1, number));
                let unit = Unit {
                    team: team.clone(),
                    rows: rows_in(&parts, period.as_ref()),
                    parts,
                    period: period.clone(),
                    whole_period: Some(periods.column_range(periods.range(class.0, Span::ALL))),
                    slot,
                };
                if unit.rows >= summary.rules.unit_rows_min {
                    self.units.push(unit);
                } else {
                    self.rest_rows += unit.rows;
                    self.rest.add(unit);
                }
            }
        }
    }

    pub fn leave(&mut self, parts: Vec<(Bucket, Part)>, window: Option<&ColumnRange>) {
        self.rest_rows += rows_in(&parts, window);
        self.rest.parts.extend(parts);
    }
}

/// The rows in the window, and how many it takes for correcting partials to cost less than reading them.
pub fn rows_and_least_that_pay(summary: &Summary) -> (u64, u64) {
    let (window, mut rows, mut rows_min) = (summary.decomposable.window_in(summary.driver.program()), 0, 0);
    for contents in
        summary.buckets.iter().filter_map(|it| summary.driver.contents(summary.decomposable.scan, *it))
    {
        let mut is_changing = false;
        for part in contents
            .for_scans()
            .parts()
            .filter(|part| !summary.rules.is_tail(part) && cuts(window, part).is_some())
        {
            rows += window.map_or(part.stored_rows(), |window| part.rows_within(window));
            is_changing = is_changing || part.live_rows() < part.stored_rows();
        }
        rows_min += if is_changing { summary.rules.changing_bucket_rows_min } else { 0 };
    }
    (rows, rows_min.max(summary.rules.unit_rows_min))
}

/// With the parts of the tail.
async fn members<'a>(
    summary: &'a Summary,
    team: &Team,
    window: Option<&ColumnRange>,
) -> Result<(Vec<Member<'a>>, Vec<(Bucket, Part)>)> {
    let (mut members, mut tail) = (Vec::new(), Vec::new());
    let span_of = |part: &Part| part.known_span(window.map(|window| window.column));
    for &bucket in team.iter() {
        let Some(contents) = summary.driver.contents(summary.decomposable.scan, bucket) else { continue };
        let is_tail = |part: &&Part| summary.rules.is_tail(part);
        let (small, parts): (Vec<_>, Vec<_>) = contents.for_scans().parts().partition(is_tail);
        tail.extend(small.into_iter().map(|part| (bucket, part.clone())));
        let spans =
            Vec::from_iter(parts.iter().map(|part| (span_of(part), (summary.rules.is_lasting)(part))));
        for ((part, is_scattered), (span, is_lasting)) in parts.into_iter().zip(scattered(&spans)).zip(spans)
        {
            if is_scattered && !is_lasting {
                tail.push((bucket, part.clone()));
                continue;
            }
            let member = |part| Member { bucket, part, span, is_lasting, is_scattered };
            if part.section_count(SECTION_ROWS_MIN) == 1 {
                members.push(member(Cow::Borrowed(part)));
                continue;
            }
            if !part.is_listed() && cuts(window, part).is_some() {
                let part = part.clone();
                summary.store.blocking(move |_| part.list()).await?;
            }
            members.extend(part.sections(SECTION_ROWS_MIN).map(Cow::Owned).map(member));
        }
    }
    Ok((members, tail))
}

/// A slab's length is a power of two, so that it stays the same while the table grows.
fn slab_shift(members: &[Member], slab_rows: u64) -> u32 {
    let has_lasting = members.iter().any(|member| member.is_lasting);
    let usual = || members.iter().filter(|member| member.is_lasting == has_lasting && !member.is_scattered);
    let rows: u64 = usual().map(|member| member.part.stored_rows()).sum();
    let mut widths = Vec::from_iter(usual().map(|member| member.span.width()));
    let Some(all) = usual().map(|member| member.span).reduce(Span::join).filter(|_| rows >= slab_rows) else {
        return i128::BITS - 1;
    };
    let middle = widths.len() / 2;
    let slabs = u128::from(rows / slab_rows).min(SLABS_MAX);
    let length = (*widths.select_nth_unstable(middle).1 / 2).max(all.width() / slabs);
    (length.max(1).ilog2() + 1).min(i128::BITS - 1)
}

/// Cuts `parts` into runs that end once they have `rows`.
fn runs(parts: Vec<(Bucket, Part)>, rows: u64) -> Vec<Vec<(Bucket, Part)>> {
    let (mut runs, mut filled) = (Vec::<Vec<_>>::new(), rows);
    for part in parts {
        if filled >= rows {
            runs.push(Vec::new());
            filled = 0;
        }
        filled += part.1.stored_rows();
        runs.last_mut().expect("one was begun").push(part);
    }
    runs
}

fn rows_in(parts: &[(Bucket, Part)], window: Option<&ColumnRange>) -> u64 {
    parts.iter().map(|(_, part)| window.map_or(part.stored_rows(), |window| part.rows_within(window))).sum()
}

/// Whether the window's low and high ends cut `part`. `None` if it lies outside.
fn cuts(window: Option<&ColumnRange>, part: &Part) -> Option<(bool, bool)> {
    match window.map(|window| part.overlap(window)) {
        Some(Overlap::None) => None,
        Some(Overlap::Some { low_cuts, high_cuts }) => Some((low_cuts, high_cuts)),
        None => Some((false, false)),
    }
}
