//! Reads many buckets into few batches.
//!
//! A dashboard wants a few dozen rows of each bucket, so the time goes in waiting for memory. Row groups
//! are therefore read a window at a time, in passes: each asks for what the next one will touch.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::RecordBatch;
use berth_plan::{Result, Scan};
use smallvec::SmallVec;

use crate::batches::Batches;
use crate::cache::{Columns, Wanted};
use crate::prefetch::prefetch;
use crate::segment::Shape;
use crate::select::{Rows, guess};
use crate::stored::{Group, Segment};
use crate::zone::Zone;
use crate::{Contents, Store};

const WINDOW_GROUPS: usize = 16;
/// A window of large row groups ends early, which bounds the batches that wait to be taken.
const WINDOW_ROWS: usize = 65_536;
/// The search looks this far to each side of its guess first.
const GUESS_MARGIN_ROWS: usize = 33;

/// The rows of some buckets, in no order. After an error it yields nothing more.
pub struct Scanner {
    store: Arc<Store>,
    contents: Vec<Contents>,
    position: Position,
    /// None if there are no rows.
    reader: Option<(Filter, Batches)>,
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
    /// The first column that segments are sorted by, if the scan restricts it.
    search: Option<(usize, Zone)>,
    /// The other columns that it restricts.
    sifts: Vec<(usize, Zone)>,
}

type Window<'a> = SmallVec<[(&'a Arc<Segment>, usize); WINDOW_GROUPS]>;

/// A row group whose wanted columns are decoded, and locked in the cache.
struct Visit<'a> {
    group: &'a Group,
    columns: Columns<'a>,
    rows: Range<usize>,
}

impl Store {
    pub fn scan(self: &Arc<Self>, contents: Vec<Contents>, scan: &Scan) -> Scanner {
        let shape = contents.iter().flat_map(Contents::segments).next().map(|segment| segment.shape.clone());
        let rows_hint = contents.iter().take(WINDOW_GROUPS).map(Contents::rows).sum::<u64>() as usize;
        let reader =
            shape.map(|shape| (Filter::new(&shape, scan), Batches::new(&shape, &scan.columns, rows_hint)));
        Scanner { store: self.clone(), contents, position: Position::default(), reader }
    }
}

impl Iterator for Scanner {
    type Item = Result<RecordBatch>;

    fn next(&mut self) -> Option<Result<RecordBatch>> {
        let (filter, batches) = self.reader.as_mut()?;
        while !batches.is_ready() && self.position.bucket < self.contents.len() {
            let window = self.position.advance(&self.contents, filter);
            if let Err(error) = filter.read(&self.store, window, batches) {
                self.reader = None;
                return Some(Err(error));
            }
        }
        batches.take()
    }
}

impl Position {
    fn advance<'a>(&mut self, contents: &'a [Contents], filter: &Filter) -> Window<'a> {
        let (mut window, mut rows) = (Window::new(), 0);
        while let Some(bucket) = contents.get(self.bucket) {
            let ahead = |buckets| contents.get(self.bucket + buckets).and_then(Contents::top);
            ahead(2 * WINDOW_GROUPS).map(prefetch);
            ahead(WINDOW_GROUPS).and_then(|layer| layer.below.top()).map(prefetch);
            for part in bucket.parts().skip(self.part) {
                if filter.search.is_none_or(|(_, zone)| zone.overlaps(&part.sort_zone)) {
                    prefetch(&part.segment.groups);
                    while self.group < part.groups as usize {
                        if window.len() == WINDOW_GROUPS || rows >= WINDOW_ROWS {
                            return window;
                        }
                        window.push((&part.segment, self.group));
                        rows += (part.rows / part.groups) as usize;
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
        let search = sifts.extract_if(.., |(column, _)| shape.sort_by.first() == Some(column)).next();
        Filter { wanted, search, sifts }
    }

    fn read(&self, store: &Store, mut window: Window, batches: &mut Batches) -> Result<()> {
        for &(segment, index) in &window {
            self.sifts.iter().for_each(|(column, _)| prefetch(&segment.groups[index].columns[*column].0));
        }
        window.retain(|(segment, index)| self.may_match(&segment.groups[*index]));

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
        visits.into_iter().for_each(|visit| self.gather(visit, batches));

        // With no lock held, since decoding waits for other readers.
        for (segment, index) in cold {
            let read = store.cache.load(segment, index, &self.wanted, |columns| {
                let mut visit = self.visit(&segment.groups[index], columns);
                self.narrow(&mut visit);
                self.gather(visit, batches);
            });
            read.inspect_err(|error| store.quarantine(segment, error))?;
        }
        Ok(())
    }

    fn may_match(&self, group: &Group) -> bool {
        self.search.is_none_or(|(_, zone)| zone.overlaps(&group.sort_zone))
            && self.sifts.iter().all(|(column, zone)| zone.overlaps(&group.columns[*column].0))
    }

    fn visit<'a>(&self, group: &'a Group, columns: Columns<'a>) -> Visit<'a> {
        let Some((column, zone)) = &self.search else { return Visit { group, columns, rows: 0..group.rows } };
        let rows = guess(group.rows, &group.sort_zone, zone);
        for end in [rows.start, rows.end] {
            columns
                .get(*column)
                .prefetch(end.saturating_sub(GUESS_MARGIN_ROWS)..group.rows.min(end + GUESS_MARGIN_ROWS));
        }
        Visit { group, columns, rows }
    }

    fn narrow(&self, visit: &mut Visit) {
        if let Some((column, zone)) = &self.search {
            visit.rows = visit.columns.get(*column).search(visit.group.rows, zone, visit.rows.clone());
        }
        if !visit.rows.is_empty() {
            self.wanted.columns().for_each(|column| visit.columns.get(column).prefetch(visit.rows.clone()));
        }
    }

    fn gather(&self, Visit { columns, rows, .. }: Visit, batches: &mut Batches) {
        if self.sifts.is_empty() {
            return batches.push(&columns, Rows::Run(rows));
        }
        let mut picked: Vec<u32> = (rows.start as u32..rows.end as u32).collect();
        self.sifts.iter().for_each(|(column, zone)| columns.get(*column).sift(zone, &mut picked));
        batches
            .push(&columns, if picked.len() == rows.len() { Rows::Run(rows) } else { Rows::Picked(&picked) });
    }
}
