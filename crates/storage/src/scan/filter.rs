//! Which rows and columns of each row group a scan reads, and the reading of those that are all in the cache.
//!
//! A dashboard wants a few dozen rows of each bucket, so the time goes in waiting for memory. Row groups
//! are therefore read a window at a time, in passes: each asks for what the next one will touch.

use std::ops::Range;
use std::sync::Arc;

use berth_columns::Ahead;
use berth_types::{ColumnType, Result, RuntimeFilter, Scan, Test};
use smallvec::SmallVec;

use super::definitions::Definitions;
use super::either::{Either, Term};
use super::top::Top;
use super::{WINDOW_GROUPS, Window};
use crate::Part;
use crate::batches::{Batches, Selected};
use crate::bucket_keys::BucketKeys;
use crate::check::{Check, Passes};
use crate::deal::Deal;
use crate::decoded::in_table;
use crate::deleted::Bitmaps;
use crate::prefetch::prefetch;
use crate::search::guess;
use crate::segment::directory::Directory;
use crate::select::{Rows, Selection, overlap};
use crate::stored::reads::{BLOOMS, DIRECTORY, Epoch};
use crate::stored::slots::{Columns, Wanted};
use crate::stored::{Group, Segment};
use crate::tally::Tally;
use crate::zone::Zone;

/// The search looks this far to each side of its guess first.
const GUESS_MARGIN_ROWS: usize = 33;
/// To find a constant column in fewer rows is not worth a miss in the processor's cache.
const ZONED_ROWS_MIN: usize = 256;

pub(super) struct Filter {
    /// Empty until [`Filter::want`].
    pub wanted: Wanted,
    /// The cache's, as it was when the scan last got its thread.
    pub epoch: Epoch,
    pub definitions: Definitions,
    /// The first column that segments are sorted by. The odd one that is not is checked row by row.
    sorted_by: Option<usize>,
    /// That column, if the scan restricts it.
    search: Option<(usize, Zone)>,
    /// The keys that it searches for, if that column is also the bucket key.
    bucket_keys: Option<Arc<BucketKeys>>,
    /// As in [`Scan`], but a position in the table.
    bucket_key: Option<(usize, u32)>,
    /// The other columns that it restricts. A row group that lies outside any is skipped.
    limits: Vec<(usize, Zone)>,
    /// The columns of the scan's ranges, in which no NULL passes.
    ranged: SmallVec<[usize; 4]>,
    /// Like `limits`, from the least to the greatest of a join's keys.
    spans: Vec<(usize, Zone)>,
    pub alternatives: Vec<Either>,
    /// In the order in which they are made.
    pub checks: Vec<Check>,
    checks_added: usize,
    pub top: Option<Top>,
    /// If only one of the bucket's skew splits is wanted.
    pub deal: Option<Deal>,
    /// For the selections of a window.
    pub picks: Vec<u32>,
    /// Of every row group that is being read.
    pub bitmaps: Bitmaps,
}

/// A row group that is being read.
pub(super) struct Visit<'a> {
    pub part: &'a Part,
    pub group: &'a Group,
    pub selected: Selected<'a>,
}

impl<'a> Visit<'a> {
    pub fn new(part: &'a Part, group: &'a Group, columns: Columns<'a>, rows: Selection) -> Visit<'a> {
        Visit { part, group, selected: Selected { columns, rows, is_exact: true } }
    }

    #[inline]
    pub fn drop_deleted(&mut self, bitmaps: &Bitmaps, picks: &mut Vec<u32>) {
        if let Some(deleted) = self.part.deleted.as_ref().filter(|_| self.rows() > 0) {
            deleted.filter(bitmaps, self.group.first_row as u32, &mut self.selected.rows, picks);
        }
    }

    /// How many are still wanted.
    #[inline]
    pub fn rows(&self) -> usize {
        self.selected.rows.len()
    }
}

impl Filter {
    pub fn new(sorted_by: Option<usize>, scan: &Scan) -> Filter {
        let mut filter = Filter {
            wanted: Wanted::default(),
            epoch: Epoch::default(),
            definitions: Definitions::of(scan),
            sorted_by,
            search: None,
            bucket_key: scan.bucket_key.map(|(key, buckets)| (scan.columns[key], buckets)),
            bucket_keys: None,
            limits: Vec::new(),
            ranged: scan.ranges.iter().map(|range| range.column).collect(),
            spans: Vec::new(),
            alternatives: Vec::new(),
            checks: Vec::new(),
            checks_added: 0,
            top: None,
            deal: None,
            picks: Vec::new(),
            bitmaps: Bitmaps::default(),
        };
        for range in &scan.ranges {
            let (column, zone) = (range.column, Zone::around(range));
            match filter.definitions.get(column).kind {
                kind if !Zone::ranks(kind) => continue,
                ColumnType::Text => Check::of_text(range).for_each(|check| filter.add_check(check)),
                _ if sorted_by == Some(column) => {}
                _ => filter.add_check(Check::required(column, Passes::Within(zone))),
            }
            filter.limit(column, zone);
        }
        filter
    }

    /// Its columns are those of `batches`.
    pub fn add(&mut self, RuntimeFilter { column, test }: RuntimeFilter, batches: &Batches) {
        match test {
            Test::Receipt(_) => self.checks.iter_mut().for_each(Check::require),
            Test::Either(arms) => {
                let term = |own: &RuntimeFilter| Term::of(batches.column(own.column), &own.test);
                let arms = arms.iter().map(|arm| arm.iter().filter_map(term).collect()).collect();
                self.alternatives.push(Either { arms })
            }
            Test::Condition(condition) => {
                let columns = Vec::from_iter(condition.columns.iter().map(|at| batches.column(*at)));
                self.add_check(Check::runtime_filter(columns[0].0, Passes::Condition(condition, columns)))
            }
            test => self.add_on_column(batches.column(column), test),
        }
    }

    fn add_on_column(&mut self, (column, kind): (usize, ColumnType), test: Test) {
        let passes = match test {
            Test::Receipt(_) | Test::Either(_) | Test::Condition(_) => unreachable!("it is of no one column"),
            Test::Cutoff(cutoff) => {
                let may_give_nulls = self.definitions.get(column).nullable && !self.ranged.contains(&column);
                self.top = Some(Top::new((column, kind), cutoff.clone(), may_give_nulls));
                return self.add_check(Check::required(column, Passes::Cutoff(cutoff, kind)));
            }
            Test::IsNull => Passes::Nulls(true),
            Test::IsNotNull => Passes::Nulls(false),
            Test::Text(test) => Passes::Text(test),
            Test::Among(keys) => {
                let span = Zone::from(keys.least()..=keys.greatest());
                match kind {
                    ColumnType::Text => {}
                    _ if self.sorted_by == Some(column) => self.limit(column, span),
                    _ => self.spans.push((column, span)),
                }
                if let Some((_, buckets)) =
                    self.bucket_key.filter(|(key, _)| *key == column && span.least < span.greatest)
                    && let Some(bucket_keys) = BucketKeys::of(&keys, buckets).map(Arc::new)
                {
                    if self.sorted_by == Some(column) {
                        self.bucket_keys = Some(bucket_keys.clone());
                    }
                    // After a search it keeps most rows, and would be given up.
                    return self.add_check(
                        Check::required(column, Passes::Among(keys)).with_bucket_keys(bucket_keys),
                    );
                }
                Passes::Among(keys)
            }
            Test::Between(range) => {
                self.limit(column, range.clone().into());
                Passes::Within(range.into())
            }
        };
        self.add_check(Check::runtime_filter(column, passes));
    }

    fn add_check(&mut self, check: Check) {
        self.checks_added += 1;
        self.checks.push(check.numbered(self.checks_added));
    }

    fn limit(&mut self, column: usize, zone: Zone) {
        match self.search.iter_mut().chain(&mut self.limits).find(|(own, _)| *own == column) {
            Some((_, before)) => *before = before.meet(zone),
            None if self.sorted_by == Some(column) => self.search = Some((column, zone)),
            None => self.limits.push((column, zone)),
        }
    }

    /// Once it has all its checks.
    pub fn want(&mut self, batches: &Batches) {
        let tested = self.checks.iter().flat_map(Check::columns).chain(self.searched_column());
        self.wanted =
            Wanted::new(tested.chain(self.deal.iter().flat_map(Deal::all_columns)).chain(batches.wanted()));
    }

    /// Where the pages of the wanted columns are. A miss would otherwise wait for each in turn.
    pub fn prefetch_pages(&self, directory: &Directory) {
        for chunk in self.wanted.columns().filter_map(|column| directory.chunks.get(in_table(column))) {
            prefetch(
                &directory.pages[chunk.pages.start.saturating_sub(1) as usize..chunk.pages.end as usize],
            );
        }
    }

    pub fn has_conditions(&self) -> bool {
        self.checks.iter().any(Check::is_condition)
    }

    /// About how much of a segment's `bytes` the wanted columns of one row group are.
    pub fn share_of(&self, segment: &Segment, bytes: u64) -> u64 {
        let columns = segment.shape.kinds.len();
        bytes * self.wanted.columns().len().min(columns) as u64
            / (u64::from(segment.group_count) * columns as u64)
    }

    pub fn searched_column(&self) -> Option<usize> {
        self.search.map(|(column, _)| column)
    }

    pub fn dealt_by(&self, part: &Part) -> impl Iterator<Item = usize> {
        self.deal.iter().flat_map(|deal| deal.columns(part))
    }

    #[inline]
    fn search_in(&self, part: &Part) -> Option<(usize, Zone)> {
        let (column, zone) = self.search.filter(|(column, _)| part.is_sorted_by(*column))?;
        let keys = self.bucket_keys.as_ref().filter(|_| part.rows as usize >= ZONED_ROWS_MIN);
        Some((column, keys.map_or(zone, |keys| zone.meet(keys.zone_in(part.bucket())))))
    }

    /// `sort_zone` is the part's, or one of its row groups'.
    #[inline]
    pub fn may_search(&self, part: &Part, sort_zone: &Zone) -> bool {
        self.search_in(part).is_none_or(|(_, zone)| zone.overlaps(sort_zone))
    }

    /// Prunes partitions by what the manifest says of their files. A small part is not worth a cache miss here.
    #[inline]
    pub fn may_have_dates(&self, part: &Part) -> bool {
        const ROWS_MIN: u32 = 2048;
        let zone_of = |column| {
            if part.is_sorted_by(column) { Some(part.sort_zone) } else { part.segment.date_zone(column) }
        };
        let overlaps =
            |(column, zone): &(usize, Zone)| zone_of(*column).is_none_or(|own| zone.overlaps(&own));
        part.rows < ROWS_MIN
            || self.limits.iter().all(overlaps)
                && self.alternatives.iter().all(|either| either.may_match(zone_of))
    }

    /// About how many of a part's row groups the search leaves. It depends on nothing that may have to be read.
    pub fn groups_searched(&self, part: &Part) -> usize {
        match self.search_in(part) {
            None => part.groups as usize,
            Some((_, zone)) if !zone.overlaps(&part.sort_zone) => 0,
            Some((_, zone)) => guess(part.groups as usize, &part.sort_zone, &zone).len().max(1),
        }
    }

    /// By its zones. A whole segment seldom lies outside a join's keys, and looking would cost a cache miss.
    pub fn may_match(&self, directory: &Directory, looks_at_spans: bool) -> bool {
        let overlaps = |(column, zone): &(usize, Zone)| {
            directory.chunks.get(*column).is_none_or(|chunk| zone.overlaps(&chunk.zone))
        };
        let is_cut_off = |top: &Top| {
            directory.chunks.get(top.column).is_some_and(|it| top.cuts_off(&it.zone, it.may_have_nulls))
        };
        self.limits.iter().all(overlaps)
            && (!looks_at_spans || self.spans.iter().all(overlaps))
            && self
                .alternatives
                .iter()
                .all(|either| either.may_match(|column| Some(directory.chunks.get(column)?.zone)))
            && !self.top.as_ref().is_some_and(is_cut_off)
    }

    pub fn is_ruled_out_by_bloom(&self, group: &Group, columns: &Columns) -> bool {
        self.checks.iter().any(|check| {
            let Some((bloom, keys)) =
                columns.bloom(check.column).and_then(|it| Some((it, check.few_keys()?)))
            else {
                return false;
            };
            let is_absent = !keys.iter().any(|key| bloom.may_hold(*key));
            is_absent.then(|| group.slots.reads.count(BLOOMS, self.epoch)).is_some()
        })
    }

    /// The rows that the fences leave to the search.
    pub fn fenced(&self, part: &Part, group: &Group, directory: &Directory) -> Range<usize> {
        match self.search_in(part) {
            Some((column, zone)) => {
                directory.fences.around(self.definitions.get(column).kind, &zone, group.rows)
            }
            None => 0..group.rows,
        }
    }

    pub fn search_keeps_all(&self, part: &Part, directory: &Directory) -> bool {
        self.search_in(part).or(self.search).is_none_or(|(column, zone)| {
            directory
                .chunks
                .get(column)
                .is_some_and(|chunk| !chunk.may_have_nulls && zone.covers(&chunk.zone))
        })
    }

    /// Reads the row groups that are all in the cache, and returns the others.
    pub fn read_cached<'a>(
        &mut self,
        mut window: Window<'a>,
        batches: &mut Batches,
        tally: &mut Tally,
    ) -> Result<Window<'a>> {
        window.iter().for_each(|&(part, index)| prefetch(part.segment.group(index)));
        for &(part, index) in &window {
            let chunks = part.segment.group(index).resident_directory().map_or(&[][..], |it| &it.chunks);
            let spans = self.spans.iter().filter(|_| part.groups > 1);
            self.limits.iter().chain(spans).filter_map(|(column, _)| chunks.get(*column)).for_each(prefetch);
        }
        window.retain(|(part, index)| {
            let group = part.segment.group(*index);
            self.may_search(part, &group.sort_zone)
                && !self.top.as_ref().is_some_and(|top| top.cuts_off_group(part, *index))
                && group.resident_directory().is_none_or(|it| self.may_match(it, part.groups > 1))
        });

        let locked: SmallVec<[_; WINDOW_GROUPS]> = window
            .iter()
            .map(|&(part, index)| part.segment.group(index).slots.try_lock(&self.wanted))
            .collect();
        let (mut visits, mut misses) = (SmallVec::<[Visit; WINDOW_GROUPS]>::new(), Window::new());
        for (&(part, index), columns) in window.iter().zip(locked) {
            let group = part.segment.group(index);
            let (cached, partly) = match columns {
                Some(columns) if self.wanted.are_in(&columns) => (Some(columns), None),
                partly => (None, partly),
            };
            match cached {
                Some(columns) if columns.directory().is_some_and(|it| !self.may_match(it, true)) => {
                    group.slots.reads.count(DIRECTORY, self.epoch)
                }
                Some(columns) => {
                    group.slots.reads.count(self.wanted.counters, self.epoch);
                    visits.push(self.visit(part, group, columns))
                }
                None => {
                    let directory =
                        group.resident_directory().or(partly.as_ref().and_then(Columns::directory));
                    directory.inspect(|directory| directory.prefetch(self.wanted.columns().map(in_table)));
                    prefetch(&*part.segment);
                    misses.push((part, index))
                }
            }
        }
        self.gather(&mut visits, batches, tally)?;
        Ok(misses)
    }

    /// Its rows are a guess until they are narrowed.
    fn visit<'a>(&self, part: &'a Part, group: &'a Group, columns: Columns<'a>) -> Visit<'a> {
        let Some((column, zone)) = self.search_in(part) else {
            return Visit::new(part, group, columns, Selection::of(0..group.rows));
        };
        let rows = guess(group.rows, &group.sort_zone, &zone);
        for end in [rows.start, rows.end] {
            let around = end.saturating_sub(GUESS_MARGIN_ROWS)..group.rows.min(end + GUESS_MARGIN_ROWS);
            columns.get(column).prefetch(&Rows::Run(around));
        }
        Visit::new(part, group, columns, Selection::of(rows))
    }

    pub fn begin_window(&mut self) {
        self.picks.clear();
        self.checks.retain(Check::is_worthwhile);
        self.checks.sort_by_key(Check::turn);
    }

    fn gather(&mut self, visits: &mut [Visit], batches: &mut Batches, tally: &mut Tally) -> Result<()> {
        self.begin_window();
        let (has_conditions, has_periods) = (self.has_conditions(), batches.has_periods());
        for visit in visits.iter_mut() {
            self.narrow(visit, Some(0..visit.group.rows));
            // A condition may fail for a deleted row. The other checks are faster without gaps in a short run.
            if has_conditions {
                visit.drop_deleted(&self.bitmaps, &mut self.picks);
            }
            self.prefetch(visit, 0, batches);
        }
        for turn in 0..self.checks.len() {
            let mut left = visits.iter_mut().filter(|visit| visit.rows() > 0).peekable();
            while let Some(visit) = left.next() {
                let (check, Selected { columns, rows, is_exact }) =
                    (&mut self.checks[turn], &mut visit.selected);
                let next = left.peek().map(|it| &it.selected);
                rows.ahead = next.map_or(Ahead::NONE, |it| check.ahead(&it.columns, &it.rows));
                let directory = visit.group.resident_directory().or(columns.directory());
                let chunk = directory.map(|directory| &directory.chunks[check.column]);
                *is_exact &= !check.is_left_out(rows.len(), rows.len() * batches.wanted().len(), false)
                    && check.apply(columns, (|| visit.part.bucket(), chunk), rows, &mut self.picks);
                self.prefetch(visit, turn + 1, batches);
            }
        }
        for Visit { part, group, .. } in visits.iter().filter(|visit| visit.rows() > 0 && !has_conditions) {
            part.deleted.iter().for_each(|deleted| deleted.warm(group.first_row as u32));
        }
        let mut left = visits.iter_mut().filter(|visit| visit.rows() > 0).peekable();
        while let Some(visit) = left.next() {
            if !has_conditions {
                visit.drop_deleted(&self.bitmaps, &mut self.picks);
            }
            let directory =
                visit.group.resident_directory().filter(|_| has_periods || visit.rows() >= ZONED_ROWS_MIN);
            let next = left.peek().map(|it| &it.selected);
            batches.push((&mut visit.selected, next), directory, &mut self.picks, tally)?;
        }
        Ok(())
    }

    /// What the check whose turn it is will read, or after the last one, what is copied.
    fn prefetch(&self, Visit { selected, .. }: &Visit, turn: usize, batches: &Batches) {
        let rows = selected.rows.hull(&self.picks);
        match self.checks.get(turn) {
            _ if rows.len() == 0 => {}
            Some(check) => check.prefetch(&selected.columns, &rows),
            None => batches.prefetch(&selected.columns, &rows),
        }
    }

    /// To the rows that are in the searched range, and in the wanted skew splits. The search is `within` these
    /// rows, or is left out.
    pub fn narrow(&mut self, visit: &mut Visit, within: Option<Range<usize>>) {
        let Visit { part, group, selected: Selected { columns, rows, .. } } = visit;
        let (search, mut run) = (self.search.filter(|_| within.is_some()), rows.run());
        let sorted = search.and(self.search_in(part));
        if let Some((column, zone)) = sorted {
            run = within.into_iter().fold(columns.get(column).search(&zone, run), overlap);
        }
        *rows = match &mut self.deal {
            Some(deal) => deal.select((part, group.rows), columns, run, &mut self.picks),
            None => Selection::of(run),
        };
        if let Some(((column, _), keys)) =
            sorted.zip(self.bucket_keys.as_ref()).filter(|_| rows.len() == rows.run().len())
        {
            keys.narrow(part.bucket(), columns.get(column), rows, &mut self.picks);
        }
        // A range of text has a check of its own anyway.
        if let Some((column, zone)) = search.filter(|(column, _)| !part.is_sorted_by(*column))
            && self.definitions.get(column).kind != ColumnType::Text
        {
            Passes::Within(zone).keep(columns.get(column), rows, &mut self.picks);
        }
    }
}
