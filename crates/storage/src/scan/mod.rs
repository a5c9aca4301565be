//! Reads many buckets into few batches.
//!
//! Row groups are taken a window at a time. The [filter] reads those that are in the cache, and each of the others is a
//! [miss]. A miss that must wait for the disk is put by, and the scan goes on: so its reads are ahead of its decoding,
//! by as many as may wait.

mod bitmaps;
mod definitions;
mod either;
mod filter;
mod listing;
mod lookup;
mod miss;
mod top;

use std::collections::VecDeque;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::{Duration, Instant};

use arrow::array::RecordBatch;
use berth_columns::{Chunk, Grain};
use berth_types::{Code, Receipt, Result, RuntimeFilter, Scan, SkewSplit, TableId, Test};
use smallvec::SmallVec;

use self::either::{Either, Term};
use self::filter::Filter;
use self::listing::Listing;
use self::lookup::{Lookup, Scope, United, narrowed, rows_left};
use self::miss::{Miss, Reader};
use crate::batches::Batches;
use crate::check::Check;
use crate::contents::Layer;
use crate::deal::Deal;
use crate::index::Subject;
use crate::prefetch::prefetch;
use crate::{Contents, DiskAccount, Part, Store};

const WINDOW_GROUPS: usize = 16;
/// A window of large row groups ends early.
const WINDOW_BYTES: u64 = 3 << 20;
/// Until a top N has a cutoff, all that is read is copied out. And a condition is evaluated for a window without a pause.
const SHORT_WINDOW_BYTES: u64 = 64 << 10;
/// No window is begun while this much waits for the disk.
const WAITING_GROUPS_MAX: usize = 32;
const WAITING_BYTES_MAX: u64 = 4 << 20;
/// Those sizes are guessed from means. While a scan really holds more than this, it begins no further miss.
const HELD_BYTES_MAX: usize = 12 << 20;
/// With more, an index is not asked.
const LOOKUP_KEYS_MAX: usize = 1024;
/// A scan that finds no rows gives its thread back after it has decoded from this many.
const ROWS_BETWEEN_YIELDS: usize = 1 << 19;
/// Or after this long, since it may also search any number of cached rows, and a condition may take any time.
const TIME_BETWEEN_YIELDS: Duration = Duration::from_millis(2);

/// The rows of some buckets, in no order. After an error it yields nothing more.
///
/// As an iterator it blocks. [`Scanner::poll_next`] never does.
pub struct Scanner {
    store: Arc<Store>,
    buckets: Buckets,
    position: Position,
    /// None if there are no rows.
    reading: Option<Box<Reading>>,
    receipts: Vec<Arc<Receipt>>,
}

struct Reading {
    filter: Filter,
    batches: Batches,
    reader: Reader,
    table: TableId,
    /// None until the first poll, when the runtime filters are all there.
    lookups: Option<Vec<United>>,
    is_looked_up: bool,
    /// The next window waits for all of them.
    listings: Vec<Listing>,
    /// Of the bitmap files that it waits for too.
    bitmap_reads: Vec<Listing>,
    /// Oldest first, each with about what it reads.
    waiting: VecDeque<(Part, Miss, u64)>,
    /// The row groups of the last window that have not been begun.
    deferred: VecDeque<(Part, usize)>,
}

/// Those to read, of a list that scans share: counting a reference to each would be a cache miss for each.
struct Buckets {
    contents: Arc<[Contents]>,
    /// Positions in it, unless all are wanted.
    only: Option<Vec<usize>>,
    /// If a top N has put all the parts in one bucket, in an order of its own: for each, what
    /// [`Position::groups_before`] would have been. Siblings must agree on those, whatever their runtime filters.
    groups_before: Vec<usize>,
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

type Window<'a> = SmallVec<[(&'a Part, usize); WINDOW_GROUPS]>;

impl Store {
    pub fn scan(self: &Arc<Self>, contents: impl Into<Arc<[Contents]>>, scan: &Scan) -> Scanner {
        let contents = contents.into();
        let largest = contents.iter().find_map(|bucket| bucket.parts().max_by_key(|part| part.rows));
        let rows_hint = contents.iter().take(WINDOW_GROUPS).map(Contents::rows).sum::<u64>() as usize;
        let reading = largest.map(|Part { segment, .. }| {
            let filter = Filter::new(segment.shape.sort_by.first().copied(), scan);
            let columns = scan.columns.iter().map(|&column| (column, filter.definitions.get(column).kind));
            let batches = Batches::new(columns, rows_hint);
            Box::new(Reading {
                filter,
                batches,
                reader: Reader::new(self.cache.clone()),
                table: scan.table,
                lookups: None,
                is_looked_up: false,
                listings: Vec::new(),
                bitmap_reads: Vec::new(),
                waiting: VecDeque::new(),
                deferred: VecDeque::new(),
            })
        });
        Scanner {
            store: self.clone(),
            buckets: Buckets { contents, only: None, groups_before: Vec::new() },
            position: Position::default(),
            reading,
            receipts: Vec::new(),
        }
    }
}

impl Scanner {
    /// Reads only the buckets at these positions.
    pub fn only(mut self, positions: Vec<usize>) -> Scanner {
        self.buckets.only = Some(positions);
        self
    }

    /// Its reads take their place in the disk's queue by all that `account` has read.
    pub fn charged_to(mut self, account: Arc<DiskAccount>) -> Scanner {
        if let Some(reading) = &mut self.reading {
            reading.reader.account = account;
        }
        self
    }

    /// Tells `hold` how much the scan is about to hold in all, with the last batch that it gave. A refusal is out of
    /// memory, and ends the scan.
    pub fn within(mut self, hold: impl FnMut(usize) -> Result<()> + Send + 'static) -> Scanner {
        if let Some(reading) = &mut self.reading {
            reading.reader.tally.hold = Some(Box::new(hold));
        }
        self
    }

    /// Reads only one skew split of the rows, as one of `siblings` that this worker reads from the same contents.
    /// Those are of one bucket. Rows that are not dealt by position go by their values in `by`, which are positions in
    /// a batch.
    /// Call it before [`Scanner::through`], since siblings' runtime filters may differ.
    pub fn skew_split(mut self, own: SkewSplit, siblings: &[SkewSplit], by: &[usize]) -> Scanner {
        assert!(self.buckets.get(1).is_none(), "a skew split is of one bucket");
        if let (Some(Reading { filter, batches, .. }), Some(bucket)) =
            (self.reading.as_deref_mut(), self.buckets.get(0))
        {
            let by = by.iter().map(|at| batches.column(*at)).collect();
            filter.deal = Some(Deal::new(own, siblings, bucket, by, |part| filter.groups_searched(part)));
        }
        self
    }

    /// Of a skew split: a digest of all that decides which split a row is in.
    pub fn division(&self) -> Option<u64> {
        Some(self.reading.as_ref()?.filter.deal.as_ref()?.division)
    }

    /// Leaves out the rows that `runtime_filters` reject, as far as that pays. Call it last.
    pub fn through(mut self, runtime_filters: Vec<RuntimeFilter>) -> Scanner {
        if let Some(Reading { filter, batches, .. }) = self.reading.as_deref_mut() {
            for runtime_filter in runtime_filters {
                if let Test::Receipt(receipt) = &runtime_filter.test {
                    self.receipts.push(receipt.clone());
                }
                filter.add(runtime_filter, batches);
            }
            let mean_rows = || {
                let first = Vec::from_iter(self.buckets.parts().take(WINDOW_GROUPS).map(Part::stored_rows));
                first.iter().sum::<u64>() / first.len().max(1) as u64
            };
            if let Some(order) =
                filter.top.as_ref().and_then(|top| top.order(self.buckets.parts(), mean_rows()))
            {
                let (parts, groups_before): (Vec<_>, _) = order.into_iter().unzip();
                let contents = [Contents::of(parts.into_iter().cloned())].into();
                self.buckets = Buckets { contents, only: None, groups_before };
            }
        }
        self
    }

    /// With `grains`, one for each of its columns, [`Scanner::poll_chunk`] may give stored forms.
    pub fn for_grains(mut self, grains: Option<Vec<Grain>>) -> Scanner {
        if let Some((reading, mut grains)) = self.reading.as_mut().zip(grains) {
            for column in self.receipts.iter().flat_map(|receipt| &receipt.only_tested) {
                // Only a condition is ever left out, so without one every chunk is signed for.
                if !reading.filter.has_conditions() {
                    grains[*column] = Grain::Presence;
                }
                reading.batches.leave_out_if_exact(*column);
            }
            reading.batches.give_stored_forms(&grains);
        }
        self
    }

    pub fn poll_chunk(&mut self, context: &mut Context) -> Poll<Option<Result<Chunk>>> {
        let Some(reading) = &mut self.reading else { return Poll::Ready(None) };
        let filled = reading.fill(&self.store, &mut self.buckets, &mut self.position, context);
        reading.reader.pause();
        let taken = ready!(filled).map(|()| reading.batches.take()).inspect_err(|_| self.reading = None);
        // Also at the end, since rows from elsewhere may follow.
        self.receipts.iter().for_each(|receipt| receipt.set(matches!(taken, Ok(Some((_, true))))));
        Poll::Ready(taken.transpose()).map_ok(|(chunk, _)| chunk)
    }

    pub fn poll_next(&mut self, context: &mut Context) -> Poll<Option<Result<RecordBatch>>> {
        let chunk = ready!(self.poll_chunk(context)?);
        Poll::Ready(chunk.zip(self.reading.as_mut()).map(|(chunk, reading)| reading.batches.batch_of(&chunk)))
    }
}

impl Iterator for Scanner {
    type Item = Result<RecordBatch>;

    fn next(&mut self) -> Option<Result<RecordBatch>> {
        futures::executor::block_on(std::future::poll_fn(|context| self.poll_next(context)))
    }
}

impl Reading {
    /// Until there is a batch, or nothing more to read.
    fn fill(
        &mut self,
        store: &Store,
        buckets: &mut Buckets,
        position: &mut Position,
        context: &mut Context,
    ) -> Poll<Result<()>> {
        self.settle()?;
        self.filter.epoch = store.cache.epoch();
        if !self.is_looked_up {
            ready!(self.look_up(store, buckets, context));
        }
        // The sooner a top N sees rows, the sooner it narrows its cutoff.
        let rows_enough = if self.filter.top.is_some() { 1 } else { usize::MAX };
        let mut rows_decoded = 0;
        let mut began = None::<Instant>;
        while !self.batches.is_ready(rows_enough) {
            if rows_decoded >= ROWS_BETWEEN_YIELDS
                || began.is_some_and(|at| at.elapsed() > TIME_BETWEEN_YIELDS)
            {
                context.waker().wake_by_ref();
                return Poll::Pending;
            }
            began.get_or_insert_with(Instant::now);
            let waiting_bytes: u64 = self.waiting.iter().map(|(.., bytes)| bytes).sum();
            let may_go_ahead = self.waiting.len() < WAITING_GROUPS_MAX && waiting_bytes < WAITING_BYTES_MAX;
            let may_begin = self.reader.tally.bytes() <= HELD_BYTES_MAX || self.waiting.is_empty();
            if let Some(rows) = self.resume(store, None)? {
                rows_decoded += rows;
            } else if may_begin && let Some((part, group)) = self.deferred.pop_front() {
                self.begin(store, &part, group)?;
                rows_decoded += (part.rows / part.groups) as usize;
            } else if may_begin && may_go_ahead && buckets.get(position.bucket).is_some() {
                ready!(self.poll_listings(store, context))?;
                let mut next = *position;
                let Some(window) = next.advance(buckets, self) else {
                    let parts = buckets.parts_from(position.bucket);
                    let unlisted = parts.filter(|part| self.may_read(part) && !part.segment.is_listed());
                    let listings =
                        unlisted.take(WAITING_GROUPS_MAX).map(|part| Listing::new(part.segment.clone()));
                    self.listings = listings.collect();
                    continue;
                };
                ready!(self.poll_bitmaps(store, &window, context))?;
                *position = next;
                window.iter().try_for_each(|(part, _)| self.filter.definitions.check_types(&part.segment))?;
                let misses = self.filter.read_cached(window, &mut self.batches, &mut self.reader.tally)?;
                self.settle()?;
                for (part, group) in misses {
                    // A chunk is given out while it is still in the processor's cache.
                    if self.batches.is_ready(rows_enough) || self.reader.tally.bytes() > HELD_BYTES_MAX {
                        self.deferred.push_back((part.clone(), group));
                        continue;
                    }
                    self.begin(store, part, group)?;
                    rows_decoded += (part.rows / part.groups) as usize;
                }
            } else if self.waiting.is_empty() {
                break;
            } else {
                let Some(rows) = self.resume(store, Some(context))? else { return Poll::Pending };
                rows_decoded += rows;
            }
        }
        Poll::Ready(Ok(()))
    }

    fn look_up(&mut self, store: &Store, buckets: &mut Buckets, context: &mut Context) -> Poll<()> {
        if self.lookups.is_none() {
            self.filter.want(&self.batches);
            self.lookups = Some(self.new_lookups(store, buckets));
        }
        for lookup in self.lookups.iter_mut().flatten().flat_map(|United(all)| all) {
            ready!(lookup.poll_answers(context));
        }
        if let Some(left) = narrowed(self.lookups.as_deref().unwrap_or_default(), buckets.layers()) {
            *buckets = Buckets { contents: [left].into(), only: None, groups_before: Vec::new() };
        }
        self.is_looked_up = true;
        Poll::Ready(())
    }

    fn new_lookups(&self, store: &Store, buckets: &Buckets) -> Vec<United> {
        let lookup = |column: usize, keys: &[i64]| {
            let subject = Subject { table: self.table, columns: vec![column] };
            let index = store.indexes.get(&subject).filter(|_| keys.len() <= LOOKUP_KEYS_MAX)?;
            let scope = Scope {
                contents: &buckets.contents,
                layers: buckets.layers().collect(),
                may_search: &|part| self.filter.may_search(part, &part.sort_zone),
                may_narrow: self.filter.deal.is_none() && buckets.groups_before.is_empty(),
            };
            Some(Lookup::new(index, keys, scope, &self.reader.account))
        };
        let of_check = |check: &Check| Some(vec![lookup(check.column, &check.keys_up_to(LOOKUP_KEYS_MAX)?)?]);
        let of_term = |term: &Term| lookup(term.column, term.keys.as_ref()?.listed()?);
        let of_either =
            |either: &Either| either.arms.iter().map(|arm| arm.iter().find_map(of_term)).collect();
        let Filter { checks, alternatives, .. } = &self.filter;
        checks
            .iter()
            .filter_map(of_check)
            .chain(alternatives.iter().filter_map(of_either))
            .map(United)
            .collect()
    }

    fn poll_listings(&mut self, store: &Store, context: &mut Context) -> Poll<Result<()>> {
        for mut listing in std::mem::take(&mut self.listings) {
            match listing.poll(&mut self.reader, self.listings.is_empty().then_some(context)) {
                Poll::Ready(outcome) => {
                    outcome.inspect_err(|error| store.quarantine(&listing.segment, error))?
                }
                Poll::Pending => self.listings.push(listing),
            }
        }
        if self.listings.is_empty() { Poll::Ready(Ok(())) } else { Poll::Pending }
    }

    /// By what is known of a part before any of it is read.
    #[inline]
    fn may_read(&self, part: &Part) -> bool {
        self.filter.may_search(part, &part.sort_zone)
            && self.filter.may_have_dates(part)
            && !self.filter.top.as_ref().is_some_and(|top| top.cuts_off_part(part))
            && !self.lookups.iter().flatten().any(|united| united.rules_out(part))
    }

    fn begin(&mut self, store: &Store, part: &Part, group: usize) -> Result<()> {
        let rows = rows_left(self.lookups.as_deref().unwrap_or_default(), part, part.segment.group(group));
        self.run(store, part, Miss::new(group, rows))
    }

    fn run(&mut self, store: &Store, part: &Part, mut miss: Miss) -> Result<()> {
        let bytes_before = self.reader.tally.bytes();
        match miss.run(part, &mut self.filter, &mut self.batches, &mut self.reader) {
            Poll::Ready(Err(error)) if error.code == Code::OutOfMemory => return Err(error),
            Poll::Ready(outcome) => outcome.inspect_err(|error| store.quarantine(&part.segment, error))?,
            Poll::Pending => {
                miss.held_bytes += self.reader.tally.bytes() - bytes_before;
                let bytes = self.filter.share_of(&part.segment, part.segment.length());
                self.waiting.push_back((part.clone(), miss, bytes));
            }
        }
        self.settle()
    }

    /// Gives back what was held only for a step, or for a batch that has been taken.
    fn settle(&mut self) -> Result<()> {
        let waiting_bytes: usize = self.waiting.iter().map(|(_, miss, _)| miss.held_bytes).sum();
        self.reader.tally.set(self.batches.bytes() + waiting_bytes + self.reader.spare_bytes())
    }

    /// Goes on with the oldest miss, if it has all that it asked the disk for. Returns about how many rows it has.
    fn resume(&mut self, store: &Store, context: Option<&mut Context>) -> Result<Option<usize>> {
        let Some((part, miss, _)) = self.waiting.front_mut() else { return Ok(None) };
        let Poll::Ready(outcome) = miss.poll_replies(&part.segment, &mut self.reader, context) else {
            return Ok(None);
        };
        outcome.inspect_err(|error| store.quarantine(&part.segment, error))?;
        let (part, miss, _) = self.waiting.pop_front().expect("it was just polled");
        self.run(store, &part, miss)?;
        Ok(Some((part.rows / part.groups) as usize))
    }
}

impl Buckets {
    fn get(&self, index: usize) -> Option<&Contents> {
        let position = self.only.as_ref().map_or(Some(&index), |only| only.get(index))?;
        self.contents.get(*position).map(Contents::for_scans)
    }

    fn layers(&self) -> impl Iterator<Item = &Arc<Layer>> {
        (0..).map_while(|index| self.get(index)).flat_map(Contents::layers)
    }

    fn parts(&self) -> impl Iterator<Item = &Part> {
        self.parts_from(0)
    }

    fn parts_from(&self, bucket: usize) -> impl Iterator<Item = &Part> {
        (bucket..).map_while(|index| self.get(index)).flat_map(Contents::parts)
    }
}

impl Position {
    /// It stays where it is, and gives nothing, if a segment of the next window has yet to be listed.
    fn advance<'a>(&mut self, contents: &'a Buckets, reading: &Reading) -> Option<Window<'a>> {
        let (Reading { filter, batches, lookups, .. }, before) = (reading, *self);
        let (lookups, mut window, mut bytes) = (lookups.as_deref().unwrap_or_default(), Window::new(), 0);
        let is_cutoff_open = filter.top.as_ref().is_some_and(|top| !top.is_narrowed());
        let bytes_max =
            if is_cutoff_open || filter.has_conditions() { SHORT_WINDOW_BYTES } else { WINDOW_BYTES };
        'window: while let Some(bucket) = contents.get(self.bucket) {
            let ahead = |buckets| contents.get(self.bucket + buckets).and_then(Contents::top);
            ahead(2 * WINDOW_GROUPS).map(prefetch);
            ahead(WINDOW_GROUPS).and_then(|layer| layer.below.top()).map(prefetch);
            let row_bytes = batches.row_bytes().unwrap_or_else(|| bucket.bytes() / bucket.rows().max(1));
            for part in bucket.parts().skip(self.part) {
                if reading.may_read(part) {
                    part.segment.prefetch_groups();
                    let groups_before = *contents.groups_before.get(self.part).unwrap_or(&self.groups_before);
                    let is_backwards = filter.top.as_ref().is_some_and(|top| top.reads_backwards(part));
                    while self.group < part.groups as usize {
                        if window.len() == WINDOW_GROUPS || bytes >= bytes_max {
                            break 'window;
                        }
                        let group =
                            if is_backwards { part.groups as usize - 1 - self.group } else { self.group };
                        if part.group_range().contains(&group)
                            && filter.deal.as_ref().is_none_or(|deal| deal.takes(part, groups_before + group))
                        {
                            window.push((part, group));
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
        if !window.iter().all(|(part, _)| part.segment.is_listed()) {
            *self = before;
            return None;
        }
        if !lookups.is_empty() {
            window.retain(|(part, group)| !rows_left(lookups, part, part.segment.group(*group)).is_empty());
        }
        Some(window)
    }
}
