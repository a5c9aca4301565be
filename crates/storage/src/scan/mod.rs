//! Reads many buckets into few batches.
//!
//! A dashboard wants a few dozen rows of each bucket, so the time goes in waiting for memory. Row groups
//! are therefore read a window at a time, in passes: each asks for what the next one will touch.

mod cold;

use std::sync::Arc;

use arrow::array::RecordBatch;
use berth_types::{ColumnType, Cutoff, Result, RuntimeFilter, Scan, SkewSplit, Test};
use smallvec::SmallVec;

use crate::batches::Batches;
use crate::check::{Check, Passes};
use crate::deal::{Dealer, Stride, deal};
use crate::prefetch::prefetch;
use crate::search::guess;
use crate::segment::Shape;
use crate::select::{Rows, Selection};
use crate::stored::cache::{Columns, Wanted};
use crate::stored::{Group, Segment};
use crate::zone::Zone;
use crate::{Contents, Store};

const WINDOW_GROUPS: usize = 16;
/// A window of large row groups ends early. Its batches wait to be taken, and no query has reserved them.
const WINDOW_BYTES: u64 = 3 << 20;
/// The search looks this far to each side of its guess first.
const GUESS_MARGIN_ROWS: usize = 33;

/// The rows of some buckets, in no order. After an error it yields nothing more.
pub struct Scanner {
    store: Arc<Store>,
    buckets: Buckets,
    position: Position,
    /// None if there are no rows.
    reader: Option<(Filter, Batches)>,
}

/// Those to read, of a list that scans share: counting a reference to each would be a cache miss for each.
struct Buckets {
    contents: Arc<[Contents]>,
    /// Positions in it, unless all are wanted.
    only: Option<Vec<usize>>,
}

/// The next row group to consider.
#[derive(Default, Clone, Copy)]
struct Position {
    bucket: usize,
    part: usize,
    group: usize,
    /// The row groups of all the parts before this one, skipped or not.
    groups_before: usize,
}

/// Which rows and columns of each row group to read.
struct Filter {
    wanted: Wanted,
    /// The first column that segments are sorted by.
    sorted_by: Option<usize>,
    /// That column, if the scan restricts it.
    search: Option<(usize, Zone)>,
    /// The other columns that it restricts. A row group that lies outside any is skipped.
    limits: Vec<(usize, Zone)>,
    /// Likewise, from the least to the greatest of a join's keys.
    spans: Vec<(usize, Zone)>,
    /// In the order in which they are made.
    checks: Vec<Check>,
    stride: Stride,
    /// If only some of the bucket's skew splits are wanted.
    dealer: Option<Dealer>,
    /// Of a top N by the column that segments are sorted by.
    cutoff: Option<(usize, Arc<Cutoff>)>,
    /// For the selections of a window.
    picks: Vec<u32>,
}

type Window<'a> = SmallVec<[(&'a Arc<Segment>, usize); WINDOW_GROUPS]>;

/// A row group that is being read, and the rows of it that are still wanted.
struct Visit<'a> {
    group: &'a Group,
    columns: Columns<'a>,
    rows: Selection,
}

impl Store {
    pub fn scan(self: &Arc<Self>, contents: impl Into<Arc<[Contents]>>, scan: &Scan) -> Scanner {
        let contents = contents.into();
        let shape = contents.iter().flat_map(Contents::segments).next().map(|segment| segment.shape.clone());
        let rows_hint = contents.iter().take(WINDOW_GROUPS).map(Contents::rows).sum::<u64>() as usize;
        let reader =
            shape.map(|shape| (Filter::new(&shape, scan), Batches::new(&shape, &scan.columns, rows_hint)));
        Scanner {
            store: self.clone(),
            buckets: Buckets { contents, only: None },
            position: Position::default(),
            reader,
        }
    }
}

impl Scanner {
    /// Reads only the buckets at these positions.
    pub fn only(mut self, positions: Vec<usize>) -> Scanner {
        self.buckets.only = Some(positions);
        self
    }

    /// Reads only one skew split of the rows, as one of `siblings` that this worker reads from the same contents.
    /// Together they give the rows whose values in `by`, which are positions in a batch, hash to any of them.
    /// Call it before [`Scanner::through`], since siblings' runtime filters may differ.
    pub fn skew_split(mut self, own: SkewSplit, siblings: &[SkewSplit], by: &[usize]) -> Scanner {
        if let Some((filter, batches)) = &mut self.reader {
            let parts = (0..).map_while(|index| self.buckets.get(index)).flat_map(Contents::parts);
            let groups =
                parts.filter(|part| filter.may_search(&part.sort_zone)).flat_map(|part| &part.segment.groups);
            let groups = groups.filter(|group| filter.may_search(&group.sort_zone)).count();
            let by = by.iter().map(|at| batches.column(*at)).collect();
            (filter.stride, filter.dealer) = deal(own, siblings, groups, by);
        }
        self
    }

    /// Leaves out the rows that `runtime_filters` reject, as far as that pays.
    pub fn through(mut self, runtime_filters: Vec<RuntimeFilter>) -> Scanner {
        if let Some((filter, batches)) = &mut self.reader {
            runtime_filters.into_iter().for_each(|runtime_filter| {
                filter.add(batches.column(runtime_filter.column), runtime_filter.test)
            });
        }
        self
    }
}

impl Iterator for Scanner {
    type Item = Result<RecordBatch>;

    fn next(&mut self) -> Option<Result<RecordBatch>> {
        let (filter, batches) = self.reader.as_mut()?;
        // The sooner a top N sees rows, the sooner it narrows its cutoff.
        let rows_enough = if filter.cutoff.is_some() { 1 } else { usize::MAX };
        while !batches.is_ready(rows_enough) && self.buckets.get(self.position.bucket).is_some() {
            let window = self.position.advance(&self.buckets, filter, batches);
            if let Err(error) = filter.read(&self.store, window, batches) {
                self.reader = None;
                return Some(Err(error));
            }
        }
        batches.take()
    }
}

impl Buckets {
    fn get(&self, index: usize) -> Option<&Contents> {
        self.contents.get(self.only.as_ref().map_or(Some(&index), |only| only.get(index)).copied()?)
    }
}

impl Position {
    fn advance<'a>(&mut self, contents: &'a Buckets, filter: &Filter, batches: &Batches) -> Window<'a> {
        let (mut window, mut bytes) = (Window::new(), 0);
        while let Some(bucket) = contents.get(self.bucket) {
            let ahead = |buckets| contents.get(self.bucket + buckets).and_then(Contents::top);
            ahead(2 * WINDOW_GROUPS).map(prefetch);
            ahead(WINDOW_GROUPS).and_then(|layer| layer.below.top()).map(prefetch);
            let row_bytes = batches.row_bytes().unwrap_or_else(|| bucket.bytes() / bucket.rows().max(1));
            for part in bucket.parts().skip(self.part) {
                if filter.may_search(&part.sort_zone) {
                    prefetch(&part.segment.groups);
                    while self.group < part.groups as usize {
                        if window.len() == WINDOW_GROUPS || bytes >= WINDOW_BYTES {
                            return window;
                        }
                        if filter.stride.takes(self.groups_before + self.group) {
                            window.push((&part.segment, self.group));
                            bytes += u64::from(part.rows / part.groups) * row_bytes;
                        }
                        self.group += 1;
                    }
                }
                self.groups_before += part.groups as usize;
                (self.part, self.group) = (self.part + 1, 0);
            }
            (self.bucket, self.part) = (self.bucket + 1, 0);
        }
        window
    }
}

impl Filter {
    fn new(shape: &Shape, scan: &Scan) -> Filter {
        let sorted_by = shape.sort_by.first().copied();
        let (mut limits, mut checks) = (Vec::<(usize, Zone)>::new(), Vec::new());
        for range in scan.ranges.iter().filter(|range| Zone::ranks(shape.kinds[range.column])) {
            match limits.iter_mut().find(|(column, _)| *column == range.column) {
                Some((_, zone)) => *zone = zone.meet(Zone::around(range)),
                None => limits.push((range.column, Zone::around(range))),
            }
            if shape.kinds[range.column] == ColumnType::Text {
                checks.extend(Check::of_text(range));
            } else if sorted_by != Some(range.column) {
                checks.push(Check::required(range.column, Passes::Within(Zone::around(range))));
            }
        }
        let wanted =
            Wanted::new(scan.columns.iter().copied().chain(limits.iter().map(|(column, _)| *column)));
        let search = limits.extract_if(.., |(column, _)| sorted_by == Some(*column)).next();
        Filter {
            wanted,
            sorted_by,
            search,
            limits,
            spans: Vec::new(),
            checks,
            stride: Stride::ALL,
            dealer: None,
            cutoff: None,
            picks: Vec::new(),
        }
    }

    fn add(&mut self, (column, kind): (usize, ColumnType), test: Test) {
        let is_sorted = self.sorted_by == Some(column);
        let (range, passes) = match test {
            Test::Cutoff(cutoff) => return self.cutoff = is_sorted.then_some((column, cutoff)),
            Test::Text(test) => (None, Passes::Text(test)),
            Test::Among(keys) if kind == ColumnType::Text => (None, Passes::Among(keys)),
            Test::Among(keys) => (Some(keys.least()..=keys.greatest()), Passes::Among(keys)),
            Test::Between(range) => (Some(range.clone()), Passes::Within(range.into())),
        };
        match (range.map(Zone::from), &passes) {
            (None, _) => {}
            (Some(zone), _) if is_sorted => {
                self.search = Some((column, self.search.map_or(zone, |(_, before)| before.meet(zone))))
            }
            (Some(zone), Passes::Among(_)) => self.spans.push((column, zone)),
            (Some(zone), _) => self.limits.push((column, zone)),
        }
        self.checks.push(Check::runtime_filter(column, passes));
    }

    fn read(&mut self, store: &Store, mut window: Window, batches: &mut Batches) -> Result<()> {
        for &(segment, index) in &window {
            self.limits.iter().for_each(|(column, _)| prefetch(&segment.groups[index].columns[*column].0));
        }
        window.retain(|(segment, index)| self.may_match(segment, &segment.groups[*index]));

        let mut visits = SmallVec::<[Visit; WINDOW_GROUPS]>::new();
        let locked: SmallVec<[_; WINDOW_GROUPS]> = window
            .iter()
            .map(|&(segment, index)| segment.groups[index].slots.try_lock(&self.wanted))
            .collect();
        let mut cold = Window::new();
        for (&(segment, index), columns) in window.iter().zip(locked) {
            match columns.filter(|columns| self.wanted.are_in(columns)) {
                Some(columns) => {
                    segment.groups[index].slots.touch_all(&self.wanted);
                    visits.push(self.visit(&segment.groups[index], columns))
                }
                None => cold.push((segment, index)),
            }
        }
        self.gather(&mut visits, batches);
        drop(visits);

        for (segment, index) in cold {
            let read = self.read_cold(&store.cache, segment, index, batches);
            read.inspect_err(|error| store.quarantine(segment, error))?;
        }
        Ok(())
    }

    fn may_search(&self, sort_zone: &Zone) -> bool {
        self.search.is_none_or(|(_, zone)| zone.overlaps(sort_zone))
    }

    fn may_match(&self, segment: &Segment, group: &Group) -> bool {
        let overlaps = |(column, zone): &(usize, Zone)| zone.overlaps(&group.columns[*column].0);
        self.may_search(&group.sort_zone)
            && self.limits.iter().all(overlaps)
            // A whole segment seldom lies outside them, and looking would cost a cache miss.
            && (segment.groups.len() == 1 || self.spans.iter().all(overlaps))
    }

    /// Its rows are a guess until they are narrowed.
    fn visit<'a>(&self, group: &'a Group, columns: Columns<'a>) -> Visit<'a> {
        let Some((column, zone)) = &self.search else {
            return Visit { group, columns, rows: Selection::of(0..group.rows) };
        };
        let rows = guess(group.rows, &group.sort_zone, zone);
        for end in [rows.start, rows.end] {
            let around = end.saturating_sub(GUESS_MARGIN_ROWS)..group.rows.min(end + GUESS_MARGIN_ROWS);
            columns.get(*column).prefetch(&Rows::Run(around));
        }
        Visit { group, columns, rows: Selection::of(rows) }
    }

    fn begin_window(&mut self) {
        self.picks.clear();
        self.checks.retain(Check::is_worthwhile);
        self.checks.sort_by_key(Check::turn);
    }

    fn gather(&mut self, visits: &mut [Visit], batches: &mut Batches) {
        self.begin_window();
        for visit in visits.iter_mut() {
            self.narrow(visit);
            self.prefetch(visit, 0, batches);
        }
        for turn in 0..self.checks.len() {
            for visit in visits.iter_mut().filter(|visit| visit.rows.len() > 0) {
                let check = &mut self.checks[turn];
                let (values, zone) = (visit.columns.get(check.column), &visit.group.columns[check.column].0);
                check.apply(values, zone, &mut visit.rows, &mut self.picks);
                self.prefetch(visit, turn + 1, batches);
            }
        }
        visits.iter().for_each(|visit| batches.push(&visit.columns, visit.rows.rows(&self.picks)));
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

    fn narrow(&mut self, Visit { group, columns, rows }: &mut Visit) {
        let mut run = rows.run();
        if let Some((column, zone)) = &self.search {
            run = columns.get(*column).search(group.rows, zone, run);
        }
        if let Some((column, cutoff)) = &self.cutoff
            && let (Some(range), values) = (cutoff.range(), columns.get(*column))
            && values.nulls.is_none()
        {
            let zone = Zone::from(range);
            let within = values.search(group.rows, &zone, guess(group.rows, &group.sort_zone, &zone));
            let start = run.start.max(within.start);
            run = start..run.end.min(within.end).max(start);
        }
        *rows = match &mut self.dealer {
            Some(dealer) => {
                Selection::picked(run.clone(), &mut self.picks, |picks| dealer.pick(columns, run, picks))
            }
            None => Selection::of(run),
        };
    }
}
