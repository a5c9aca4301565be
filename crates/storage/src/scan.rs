//! Reads many buckets into few batches.
//!
//! A dashboard wants a few dozen rows of each bucket, so the time goes in waiting for memory. Row groups
//! are therefore read a window at a time, in passes: each asks for what the next one will touch.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::RecordBatch;
use berth_plan::{Cutoff, KeySet, Piece, Result, Scan, Sieve, Test};
use smallvec::SmallVec;

use crate::batches::Batches;
use crate::deal::Dealer;
use crate::prefetch::prefetch;
use crate::segment::Shape;
use crate::select::{Rows, guess};
use crate::stored::cache::{Columns, Wanted};
use crate::stored::{Group, Segment};
use crate::zone::Zone;
use crate::{Contents, Store};

const WINDOW_GROUPS: usize = 16;
/// A window of large row groups ends early. Its batches wait to be taken, and no query has reserved them.
const WINDOW_BYTES: u64 = 3 << 20;
/// The search looks this far to each side of its guess first.
const GUESS_MARGIN_ROWS: usize = 33;

/// A join's keys are tried on this many rows, and given up once they have kept over three in four.
const TRIAL_ROWS: usize = 512;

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
}

/// Which rows and columns of each row group to read.
struct Filter {
    wanted: Wanted,
    /// The first column that segments are sorted by.
    sorted_by: Option<usize>,
    /// That column, if the scan restricts it.
    search: Option<(usize, Zone)>,
    /// The other columns that it restricts.
    sifts: Vec<(usize, Zone)>,
    /// From the least to the greatest of a join's keys.
    spans: Vec<(usize, Zone)>,
    sieves: Vec<Trial>,
    /// If only a piece is wanted.
    dealer: Option<Dealer>,
    /// Of a top N by the column that segments are sorted by.
    cutoff: Option<(usize, Arc<Cutoff>)>,
    /// The rows of a window that have passed, row group after row group.
    picked: Vec<u32>,
}

/// A join's keys, and what they have been worth.
struct Trial {
    column: usize,
    keys: Arc<KeySet>,
    seen: usize,
    kept: usize,
}

type Window<'a> = SmallVec<[(&'a Arc<Segment>, usize); WINDOW_GROUPS]>;

/// A row group whose wanted columns are decoded, and locked in the cache.
struct Visit<'a> {
    group: &'a Group,
    columns: Columns<'a>,
    rows: Range<usize>,
    /// Where in the filter's picked rows its own are, unless they are all of `rows`.
    picked: Option<Range<usize>>,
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

    /// Reads only one piece of the rows. Their values in `by`, which are positions in a batch, decide which.
    pub fn piece(mut self, piece: Piece, by: &[usize]) -> Scanner {
        if let Some((filter, batches)) = &mut self.reader {
            filter.dealer = Some(Dealer::new(by.iter().map(|at| batches.column(*at)).collect(), piece));
        }
        self
    }

    /// Leaves out the rows that `sieves` reject, as far as that pays.
    pub fn through(mut self, sieves: Vec<Sieve>) -> Scanner {
        if let Some((filter, batches)) = &mut self.reader {
            sieves.into_iter().for_each(|sieve| filter.add(batches.column(sieve.column).0, sieve.test));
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
                if filter.search.is_none_or(|(_, zone)| zone.overlaps(&part.sort_zone)) {
                    prefetch(&part.segment.groups);
                    while self.group < part.groups as usize {
                        if window.len() == WINDOW_GROUPS || bytes >= WINDOW_BYTES {
                            return window;
                        }
                        window.push((&part.segment, self.group));
                        bytes += u64::from(part.rows / part.groups) * row_bytes;
                        self.group += 1;
                    }
                }
                (self.part, self.group) = (self.part + 1, 0);
            }
            (self.bucket, self.part) = (self.bucket + 1, 0);
        }
        window
    }
}

impl Filter {
    fn new(shape: &Shape, scan: &Scan) -> Filter {
        let mut sifts: Vec<(usize, Zone)> = Vec::new();
        for range in scan.ranges.iter().filter(|range| Zone::ranks(shape.kinds[range.column])) {
            match sifts.iter_mut().find(|(column, _)| *column == range.column) {
                Some((_, zone)) => *zone = zone.meet(Zone::around(range)),
                None => sifts.push((range.column, Zone::around(range))),
            }
        }
        let wanted = Wanted::new(scan.columns.iter().copied().chain(sifts.iter().map(|(column, _)| *column)));
        let sorted_by = shape.sort_by.first().copied();
        let search = sifts.extract_if(.., |(column, _)| sorted_by == Some(*column)).next();
        Filter {
            wanted,
            sorted_by,
            search,
            sifts,
            spans: Vec::new(),
            sieves: Vec::new(),
            dealer: None,
            cutoff: None,
            picked: Vec::new(),
        }
    }

    fn add(&mut self, column: usize, test: Test) {
        let is_sorted = self.sorted_by == Some(column);
        let range = match &test {
            Test::Among(keys) => keys.least()..=keys.greatest(),
            Test::Between(range) => range.clone(),
            Test::Cutoff(cutoff) => {
                self.cutoff = is_sorted.then(|| (column, cutoff.clone()));
                return;
            }
        };
        let zone = Zone::from(range);
        match &test {
            _ if is_sorted => {
                self.search = Some((column, self.search.map_or(zone, |(_, before)| before.meet(zone))))
            }
            Test::Among(_) => self.spans.push((column, zone)),
            _ => self.sifts.push((column, zone)),
        }
        if let Test::Among(keys) = test {
            self.sieves.push(Trial { column, keys, seen: 0, kept: 0 });
        }
    }

    fn read(&mut self, store: &Store, mut window: Window, batches: &mut Batches) -> Result<()> {
        for &(segment, index) in &window {
            self.sifts.iter().for_each(|(column, _)| prefetch(&segment.groups[index].columns[*column].0));
        }
        window.retain(|(segment, index)| self.may_match(segment, &segment.groups[*index]));
        self.picked.clear();

        let mut visits = SmallVec::<[Visit; WINDOW_GROUPS]>::new();
        let locked: SmallVec<[_; WINDOW_GROUPS]> = window
            .iter()
            .map(|&(segment, index)| segment.groups[index].slots.try_lock(&self.wanted))
            .collect();
        let mut cold = Window::new();
        for (&(segment, index), columns) in window.iter().zip(locked) {
            match columns.filter(|columns| self.wanted.are_in(columns)) {
                Some(columns) => visits.push(self.visit(&segment.groups[index], columns)),
                None => cold.push((segment, index)),
            }
        }
        visits.iter_mut().for_each(|visit| self.narrow(visit));
        visits.iter_mut().for_each(|visit| self.pick(visit));
        visits.into_iter().for_each(|visit| self.gather(visit, batches));

        // With no lock held, since decoding waits for other readers.
        for (segment, index) in cold {
            let read = store.cache.load(segment, index, &self.wanted.clone(), |columns| {
                let mut visit = self.visit(&segment.groups[index], columns);
                self.narrow(&mut visit);
                self.pick(&mut visit);
                self.gather(visit, batches);
            });
            read.inspect_err(|error| store.quarantine(segment, error))?;
        }
        Ok(())
    }

    fn may_match(&self, segment: &Segment, group: &Group) -> bool {
        let overlaps = |(column, zone): &(usize, Zone)| zone.overlaps(&group.columns[*column].0);
        self.search.is_none_or(|(_, zone)| zone.overlaps(&group.sort_zone))
            && self.sifts.iter().all(overlaps)
            // A whole segment seldom lies outside them, and looking would cost a cache miss.
            && (segment.groups.len() == 1 || self.spans.iter().all(overlaps))
    }

    fn visit<'a>(&self, group: &'a Group, columns: Columns<'a>) -> Visit<'a> {
        let Some((column, zone)) = &self.search else {
            return Visit { group, columns, rows: 0..group.rows, picked: None };
        };
        let rows = guess(group.rows, &group.sort_zone, zone);
        for end in [rows.start, rows.end] {
            columns
                .get(*column)
                .prefetch(end.saturating_sub(GUESS_MARGIN_ROWS)..group.rows.min(end + GUESS_MARGIN_ROWS));
        }
        Visit { group, columns, rows, picked: None }
    }

    fn narrow(&self, visit: &mut Visit) {
        if let Some((column, zone)) = &self.search {
            visit.rows = visit.columns.get(*column).search(visit.group.rows, zone, visit.rows.clone());
        }
        if let Some((column, cutoff)) = &self.cutoff
            && let (Some(range), values) = (cutoff.range(), visit.columns.get(*column))
            && values.nulls.is_none()
        {
            let zone = Zone::from(range);
            let within = values.search(
                visit.group.rows,
                &zone,
                guess(visit.group.rows, &visit.group.sort_zone, &zone),
            );
            let start = visit.rows.start.max(within.start);
            visit.rows = start..visit.rows.end.min(within.end).max(start);
        }
        let prefetch = |column| visit.columns.get(column).prefetch(visit.rows.clone());
        match self.sifts.is_empty() && self.sieves.is_empty() {
            _ if visit.rows.is_empty() => {}
            true => self.wanted.columns().for_each(prefetch),
            false => {
                let sieved = self.sieves.iter().map(|trial| trial.column);
                self.sifts.iter().map(|(column, _)| *column).chain(sieved).for_each(prefetch)
            }
        }
    }

    fn pick(&mut self, visit: &mut Visit) {
        let start = self.picked.len();
        match &mut self.dealer {
            Some(dealer) => dealer.pick(&visit.columns, visit.rows.clone(), &mut self.picked),
            None if self.sifts.is_empty() && self.sieves.is_empty() => return,
            None => self.picked.extend(visit.rows.start as u32..visit.rows.end as u32),
        }
        let mut picked = &mut self.picked[start..];
        for (column, zone) in &self.sifts {
            let values = visit.columns.get(*column);
            let kept = match zone.covers(&visit.group.columns[*column].0) {
                true => values.without_nulls(picked),
                false => values.sift(zone, picked),
            };
            picked = &mut picked[..kept];
        }
        for trial in &mut self.sieves {
            let kept = visit.columns.get(trial.column).sieve(&trial.keys, picked);
            (trial.seen, trial.kept) = (trial.seen + picked.len(), trial.kept + kept);
            picked = &mut picked[..kept];
        }
        if let (Some(&first), Some(&last)) = (picked.first(), picked.last()) {
            self.wanted
                .columns()
                .for_each(|column| visit.columns.get(column).prefetch(first as usize..last as usize + 1));
        }
        let end = start + picked.len();
        visit.picked = (picked.len() < visit.rows.len()).then_some(start..end);
        self.picked.truncate(end);
        self.sieves.retain(|trial| trial.seen < TRIAL_ROWS || trial.kept * 4 <= trial.seen * 3);
    }

    fn gather(&self, Visit { columns, rows, picked, .. }: Visit, batches: &mut Batches) {
        batches.push(&columns, picked.map_or(Rows::Run(rows), |picked| Rows::Picked(&self.picked[picked])));
    }
}
