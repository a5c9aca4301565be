//! Which rows and columns of each row group a scan reads, and the reading of those that are all in the cache.
//!
//! A dashboard wants a few dozen rows of each bucket, so the time goes in waiting for memory. Row groups
//! are therefore read a window at a time, in passes: each asks for what the next one will touch.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use berth_types::{Column, ColumnType, Constant, Error, Result, Scan, Test};
use smallvec::SmallVec;

use super::top::Top;
use super::{WINDOW_GROUPS, Window};
use crate::Part;
use crate::batches::Batches;
use crate::check::{Check, Passes};
use crate::deal::Deal;
use crate::decoded::Decoded;
use crate::prefetch::prefetch;
use crate::search::guess;
use crate::segment::Shape;
use crate::segment::directory::Directory;
use crate::select::{Rows, Selection, overlap};
use crate::stored::slots::{Columns, Wanted};
use crate::stored::{Group, Segment};
use crate::tally::Tally;
use crate::zone::Zone;

/// The search looks this far to each side of its guess first.
const GUESS_MARGIN_ROWS: usize = 33;

pub(super) struct Filter {
    wanted: Wanted,
    /// Of the wanted columns, as the query knows them. A segment may have them narrower, or not at all.
    definitions: BTreeMap<usize, Column>,
    /// The last that was found to fit them. A table's segments share theirs.
    checked_shape: Option<Arc<Shape>>,
    /// The first column that segments are sorted by. The odd one that is not is checked row by row.
    sorted_by: Option<usize>,
    /// That column, if the scan restricts it.
    search: Option<(usize, Zone)>,
    /// The other columns that it restricts. A row group that lies outside any is skipped.
    limits: Vec<(usize, Zone)>,
    /// The columns of the scan's ranges, in which no NULL passes.
    ranged: SmallVec<[usize; 4]>,
    /// Like `limits`, from the least to the greatest of a join's keys.
    spans: Vec<(usize, Zone)>,
    /// In the order in which they are made.
    pub checks: Vec<Check>,
    checks_added: usize,
    pub top: Option<Top>,
    /// If only one of the bucket's skew splits is wanted.
    pub deal: Option<Deal>,
    /// For the selections of a window.
    pub picks: Vec<u32>,
}

/// A row group that is being read, and the rows of it that are still wanted.
pub(super) struct Visit<'a> {
    pub part: &'a Part,
    pub group: &'a Group,
    pub columns: Columns<'a>,
    pub rows: Selection,
}

impl Visit<'_> {
    /// After the checks, which are faster on a run of rows than on picked ones.
    #[inline]
    pub fn drop_deleted(&mut self, picks: &mut Vec<u32>) {
        if let Some(deleted) = self.part.deleted.as_ref().filter(|_| self.rows.len() > 0) {
            deleted.filter(self.group.first_row as u32, &mut self.rows, picks);
        }
    }
}

impl Filter {
    pub fn new(sorted_by: Option<usize>, scan: &Scan) -> Filter {
        let mut filter = Filter {
            wanted: Wanted::new(
                scan.columns.iter().copied().chain(scan.ranges.iter().map(|range| range.column)),
            ),
            definitions: scan.definitions.clone(),
            checked_shape: None,
            sorted_by,
            search: None,
            limits: Vec::new(),
            ranged: scan.ranges.iter().map(|range| range.column).collect(),
            spans: Vec::new(),
            checks: Vec::new(),
            checks_added: 0,
            top: None,
            deal: None,
            picks: Vec::new(),
        };
        for range in &scan.ranges {
            let (column, zone) = (range.column, Zone::around(range));
            match filter.definition(column).kind {
                kind if !Zone::ranks(kind) => continue,
                ColumnType::Text => Check::of_text(range).for_each(|check| filter.add_check(check)),
                _ if sorted_by == Some(column) => {}
                _ => filter.add_check(Check::required(column, Passes::Within(zone))),
            }
            filter.limit(column, zone);
        }
        filter
    }

    pub fn add(&mut self, (column, kind): (usize, ColumnType), test: Test) {
        let passes = match test {
            Test::Cutoff(_) if kind == ColumnType::Text || !Zone::ranks(kind) => return,
            Test::Cutoff(cutoff) => {
                let may_give_nulls = self.definition(column).nullable && !self.ranged.contains(&column);
                self.top = Some(Top::new(column, cutoff.clone(), may_give_nulls));
                return self.add_check(Check::required(column, Passes::Cutoff(cutoff)));
            }
            Test::Text(test) => Passes::Text(test),
            Test::Among(keys) => {
                let span = Zone::from(keys.least()..=keys.greatest());
                match kind {
                    ColumnType::Text => {}
                    _ if self.sorted_by == Some(column) => self.limit(column, span),
                    _ => self.spans.push((column, span)),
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

    pub fn definition(&self, column: usize) -> &Column {
        &self.definitions[&column]
    }

    /// Fails if the segment has a wanted column in a type that the query's cannot hold.
    #[inline]
    pub fn check_types(&mut self, segment: &Segment) -> Result<()> {
        if self.checked_shape.as_ref().is_some_and(|checked| Arc::ptr_eq(checked, &segment.shape)) {
            return Ok(());
        }
        for (&column, Column { kind: asked, .. }) in &self.definitions {
            if let Some(stored) = segment.shape.kinds.get(column).filter(|stored| !stored.widens_to(*asked)) {
                let key = segment.label.key;
                return Err(Error::internal(format!(
                    "column {column} of {key} is {stored:?}, not {asked:?}"
                )));
            }
        }
        self.checked_shape = Some(segment.shape.clone());
        Ok(())
    }

    /// Some rows of a column that is newer than their segment.
    pub fn missing(&self, column: usize, rows: Range<usize>) -> Result<Decoded> {
        let definition = self.definition(column);
        if let Some(Constant::Text(text)) = &definition.missing {
            return Ok(Decoded::of_one_text(text, rows));
        }
        Ok(Decoded {
            rows: rows.clone(),
            ..Decoded::of(definition.kind, &definition.conform(None, rows.len())?)
        })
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
    fn search_in(&self, part: &Part) -> Option<&(usize, Zone)> {
        self.search.as_ref().filter(|(column, _)| part.is_sorted_by(*column))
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
        let overlaps = |(column, zone): &(usize, Zone)| {
            part.segment.date_zone(*column).is_none_or(|own| zone.overlaps(&own))
        };
        part.rows < ROWS_MIN || self.limits.iter().all(overlaps)
    }

    /// About how many of a part's row groups the search leaves. It depends on nothing that may have to be read.
    pub fn groups_searched(&self, part: &Part) -> usize {
        match self.search_in(part) {
            None => part.groups as usize,
            Some((_, zone)) if !zone.overlaps(&part.sort_zone) => 0,
            Some((_, zone)) => guess(part.groups as usize, &part.sort_zone, zone).len().max(1),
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
            is_absent.then(|| group.slots.touch_blooms()).is_some()
        })
    }

    /// The rows that the fences leave to the search.
    pub fn fenced(&self, part: &Part, group: &Group, directory: &Directory) -> Range<usize> {
        match self.search_in(part) {
            Some((column, zone)) => directory.fences.around(self.definition(*column).kind, zone, group.rows),
            None => 0..group.rows,
        }
    }

    pub fn search_keeps_all(&self, directory: &Directory) -> bool {
        self.search.is_none_or(|(column, zone)| {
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
        for &(part, index) in &window {
            let chunks = part.segment.group(index).resident_directory().map_or(&[][..], |it| &it.chunks);
            self.limits.iter().filter_map(|(column, _)| chunks.get(*column)).for_each(prefetch);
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
            match columns.filter(|columns| self.wanted.are_in(columns)) {
                Some(columns) if columns.directory().is_some_and(|it| !self.may_match(it, true)) => {
                    group.slots.touch_directory()
                }
                Some(columns) => {
                    group.slots.touch_all(&self.wanted);
                    visits.push(self.visit(part, group, columns))
                }
                None => {
                    group.resident_directory().inspect(|directory| directory.prefetch(self.wanted.columns()));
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
            return Visit { part, group, columns, rows: Selection::of(0..group.rows) };
        };
        let rows = guess(group.rows, &group.sort_zone, zone);
        for end in [rows.start, rows.end] {
            let around = end.saturating_sub(GUESS_MARGIN_ROWS)..group.rows.min(end + GUESS_MARGIN_ROWS);
            columns.get(*column).prefetch(&Rows::Run(around));
        }
        Visit { part, group, columns, rows: Selection::of(rows) }
    }

    pub fn begin_window(&mut self) {
        self.picks.clear();
        self.checks.retain(Check::is_worthwhile);
        self.checks.sort_by_key(Check::turn);
    }

    fn gather(&mut self, visits: &mut [Visit], batches: &mut Batches, tally: &mut Tally) -> Result<()> {
        self.begin_window();
        for visit in visits.iter_mut() {
            self.narrow(visit, Some(0..visit.group.rows));
            self.prefetch(visit, 0, batches);
        }
        for turn in 0..self.checks.len() {
            for visit in visits.iter_mut().filter(|visit| visit.rows.len() > 0) {
                let check = &mut self.checks[turn];
                let directory = visit.group.resident_directory().or(visit.columns.directory());
                let chunk = directory.map(|directory| &directory.chunks[check.column]);
                check.apply(visit.columns.get(check.column), chunk, &mut visit.rows, &mut self.picks);
                self.prefetch(visit, turn + 1, batches);
            }
        }
        visits.iter_mut().for_each(|visit| visit.drop_deleted(&mut self.picks));
        visits.iter().try_for_each(|visit| batches.push(&visit.columns, visit.rows.rows(&self.picks), tally))
    }

    /// What the check whose turn it is will read, or after the last one, what is copied.
    fn prefetch(&self, visit: &Visit, turn: usize, batches: &Batches) {
        let rows = visit.rows.rows(&self.picks);
        match self.checks.get(turn) {
            _ if rows.len() == 0 => {}
            Some(check) => check.prefetch(visit.columns.get(check.column), &rows),
            None => batches.prefetch(&visit.columns, &rows),
        }
    }

    /// To the rows that are in the searched range, and in the wanted skew splits. The search is `within` these
    /// rows, or is left out.
    pub fn narrow(&mut self, Visit { part, group, columns, rows }: &mut Visit, within: Option<Range<usize>>) {
        let (search, mut run) = (self.search.filter(|_| within.is_some()), rows.run());
        if let Some((column, zone)) = search.filter(|(column, _)| part.is_sorted_by(*column)) {
            run = within.into_iter().fold(columns.get(column).search(&zone, run), overlap);
        }
        *rows = match &mut self.deal {
            Some(deal) => deal.select((part, group.rows), columns, run, &mut self.picks),
            None => Selection::of(run),
        };
        // A range of text has a check of its own anyway.
        if let Some((column, zone)) = search.filter(|(column, _)| !part.is_sorted_by(*column))
            && self.definition(column).kind != ColumnType::Text
        {
            Check::required(column, Passes::Within(zone)).apply(
                columns.get(column),
                None,
                rows,
                &mut self.picks,
            );
        }
    }
}
