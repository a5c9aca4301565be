//! The *other* inputs of a sub-plan: those that its scan is joined with. A partial says which of their rows it met, in
//! a way that lets a later run find the rows that have changed, and read the inputs as they were.

mod large;
mod small;

use std::sync::Arc;

use arrow::array::RecordBatch;
use berth_exec::{Chunks, Open, Request, Reservation};
use berth_storage::{Contents, Part, Span};
use berth_types::{Bucket, Error, Input, JoinLink, KeySet, Result};
use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};

pub use self::large::stored_hull;
use self::large::{Large, Met, Parts};
use self::small::{PIECE_ROWS_MAX, WRITTEN_ROWS_MAX};
use crate::deletions;
use crate::driver::Slice;
use crate::key::Key;
use crate::rows;
use crate::summary::{Summary, decode};
use crate::units::Unit;

/// A join's table of fewer is built in the time that narrowing its input takes.
const NARROWED_ROWS_MIN: u64 = 2048;
/// A broadcast is named on every run, and naming a row takes as long as scanning several.
const SCANNED_FOR_EACH_NAMED: u64 = 8;
/// A file's keys overlap those of several units. Passing over a row so often still costs less than spilling it.
const VISITS_MAX: u64 = 16;

pub struct Others {
    summary: Arc<Summary>,
    small: Vec<usize>,
    /// The last is the scan itself, if that is [keyed](crate::keyed).
    large: Vec<Large>,
}

/// Names the rows that a unit meets.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Name {
    /// Of the list of each small input's pieces.
    small: Key,
    large: Vec<large::Name>,
}

/// The rows that a unit meets now.
pub struct Present {
    pub name: Name,
    pieces: Arc<Vec<Vec<Key>>>,
    met: Vec<Met>,
}

/// The inputs that have changed since a [`Name`].
pub type Past = Vec<Arc<Changed>>;

/// Spares units that met the same small inputs finding their changes again.
pub type KnownPasts = Vec<([Key; 2], Option<Past>)>;

pub struct Changed {
    pub input: usize,
    /// Those that it has gained or lost.
    pub rows: Vec<RecordBatch>,
    /// Theirs, by the scan's columns.
    pub keys: Vec<(usize, Arc<KeySet>)>,
    /// Together, these two are the input as it was.
    old_pieces: Vec<RecordBatch>,
    old_files: Slice,
    /// Of a large input: the rows that it had beside those that its firm files still have.
    pub former: Option<RecordBatch>,
}

impl Changed {
    /// `None` if it cannot be told which of the scan's rows these `rows` bear on.
    fn new(
        input: usize,
        links: &[JoinLink],
        rows: Vec<RecordBatch>,
        old_pieces: Vec<RecordBatch>,
        old_files: Slice,
    ) -> Option<Changed> {
        let set = |link: &JoinLink| {
            let keys = match link.bitmap {
                Some(bitmap) => rows::flipped_keys(&rows::concat(&rows).ok()?, link.column, bitmap).ok()?,
                None => rows.iter().flat_map(|batch| rows::integers(batch.column(link.column))).collect(),
            };
            Some((link.scan_column, Arc::new(KeySet::exactly(keys)?)))
        };
        if links.is_empty() || rows::count(&rows) == 0 {
            return None;
        }
        let keys = links.iter().map(set).collect::<Option<_>>()?;
        Some(Changed { input, rows, keys, old_pieces, old_files, former: None })
    }
}

impl Others {
    /// `None` if one of them cannot be named, or is not worth it beside so many rows of the scan.
    pub fn of(summary: &Arc<Summary>, scan_rows: u64) -> Option<Others> {
        let Summary { driver, decomposable, buckets, rules, .. } = &**summary;
        let mut others = Others { summary: summary.clone(), small: Vec::new(), large: Vec::new() };
        for input in decomposable.inputs.clone().filter(|input| *input != decomposable.scan) {
            let links = others.links(input);
            let Input::Scan(scan) = summary.input(input) else {
                let rows_max = (scan_rows / SCANNED_FOR_EACH_NAMED).clamp(WRITTEN_ROWS_MAX, PIECE_ROWS_MAX);
                (small::as_rows(driver.received(input)) <= rows_max).then(|| others.small.push(input))?;
                continue;
            };
            let rows_in = |bucket: &Bucket| {
                let parts = driver.contents(input, *bucket).into_iter().flat_map(|contents| contents.parts());
                parts.filter(|part| part.may_match(scan)).map(Part::stored_rows).sum::<u64>()
            };
            let rows_max =
                if links.is_empty() || scan.replicated { PIECE_ROWS_MAX } else { rules.small_input_rows_max };
            match buckets.iter().all(|bucket| rows_in(bucket) <= rows_max) {
                true => others.small.push(input),
                false => others.large.push(Large::new(input, links)),
            }
        }
        let input = decomposable.scan;
        let link = |key| JoinLink { input, column: key, scan_column: key, bitmap: None };
        others.large.extend(decomposable.key.map(|key| Large::new(input, vec![link(key)])));
        Some(others)
    }

    /// In these buckets: the firm ones with the spans of their keys, and the loose ones.
    pub async fn parts_of_keyed_scan(
        &self,
        buckets: &[Bucket],
    ) -> Result<(Vec<((Bucket, Part), Span)>, Vec<(Bucket, Part)>)> {
        let Parts { firm, loose } = self.large.last().expect("it is keyed").parts(&self.summary).await?;
        let is_own = |(bucket, _): &(Bucket, Part)| buckets.binary_search(bucket).is_ok();
        let with_span = |(part, spans): &((Bucket, Part), Vec<Span>)| {
            let (least, greatest) = spans[0].integers().into_inner();
            (part.clone(), Span { least: least.into(), greatest: greatest.into() })
        };
        let firm = firm.iter().filter(|(part, _)| is_own(part)).map(with_span);
        Ok((firm.collect(), loose.iter().filter(|part| is_own(part)).cloned().collect()))
    }

    /// One for each unit. `None` if they do not fit in memory.
    pub async fn present(&self, units: &[Unit]) -> Result<Option<Vec<Present>>> {
        let (summary, mut all) = (&self.summary, Vec::new());
        for team in Vec::from_iter(units.chunk_by(|a, b| Arc::ptr_eq(&a.team, &b.team))) {
            let mut pieces = Vec::new();
            for input in &self.small {
                let Some(own) = small::pieces(summary, *input, &team[0].team).await? else { return Ok(None) };
                pieces.push(own);
            }
            let (name, pieces) =
                (Name { small: Key::of(&("pieces", &pieces)), large: Vec::new() }, Arc::new(pieces));
            let first = all.len();
            all.extend(team.iter().map(|_| Present {
                name: name.clone(),
                pieces: pieces.clone(),
                met: Vec::new(),
            }));
            for large in &self.large {
                let Some(met) = large.met_by(summary, team).await? else { return Ok(None) };
                for (present, met) in all[first..].iter_mut().zip(met) {
                    present.name.large.push(met.name.clone());
                    present.met.push(met);
                }
            }
        }
        Ok(Some(all))
    }

    pub fn has_large(&self) -> bool {
        self.large.iter().any(|large| large.input != self.summary.decomposable.scan)
    }

    /// Keeps the list of pieces that a later run needs to find its [`Past`].
    pub fn keep(&self, Present { name, pieces, .. }: &Present) {
        if !pieces.is_empty() && !self.summary.store.touch(name.small) {
            self.summary.store.put(name.small, self.summary.support(pieces));
        }
    }

    /// And the deleted rows of firm files. Finding a [`Past`] has done that.
    pub async fn mark(&self, present: &Present) -> Result<()> {
        for (large, met) in self.large.iter().zip(&present.met) {
            deletions::mark(&self.summary, large.input, met.firm.iter().map(|(_, part)| part).collect())
                .await?;
        }
        Ok(())
    }

    /// Counts a use of what was kept for `name`, which must last as long as the partial does.
    pub fn touch(&self, name: &Name) {
        for key in name.large.iter().map(|large| large.piece).chain([name.small]) {
            self.summary.store.touch(key);
        }
    }

    /// `None` if that can no longer be told.
    pub async fn past(
        &self,
        old: &Name,
        new: &Present,
        known: &mut KnownPasts,
        memory: &mut Reservation,
    ) -> Result<Option<Past>> {
        let names = [old.small, new.name.small];
        if known.iter().all(|(known, _)| *known != names) {
            known.push((names, self.past_of_small(old, new, memory).await?));
        }
        let Some(mut past) =
            known.iter().find(|(known, _)| *known == names).and_then(|(_, past)| past.clone())
        else {
            return Ok(None);
        };
        for ((large, old), met) in self.large.iter().zip(&old.large).zip(&new.met) {
            let Some(changed) = large.changed(&self.summary, old, met, memory).await? else {
                return Ok(None);
            };
            past.extend(changed.map(Arc::new));
        }
        Ok(Some(past))
    }

    async fn past_of_small(
        &self,
        old: &Name,
        new: &Present,
        memory: &mut Reservation,
    ) -> Result<Option<Past>> {
        let (summary, mut past) = (&self.summary, Vec::new());
        if old.small == new.name.small {
            return Ok(Some(past));
        }
        let listed: Option<Vec<Vec<Key>>> = decode(summary.store.load(&[old.small]).await?.pop().flatten());
        let Some(listed) = listed else { return Ok(None) };
        for ((&input, old), new) in
            self.small.iter().zip(&listed).zip(new.pieces.iter()).filter(|((_, old), new)| old != new)
        {
            let Some(old_pieces) = small::load(summary, old, memory).await? else { return Ok(None) };
            let Some(rows) = small::differing(summary, input, [old, new], &old_pieces, memory).await? else {
                return Ok(None);
            };
            let Some(changed) = Changed::new(input, &self.links(input), rows, old_pieces, Slice::default())
            else {
                return Ok(None);
            };
            past.push(changed.into());
        }
        Ok(Some(past))
    }

    /// Opens them for a run: as they were if `past` has them, and otherwise as they are. Without any `past`, other runs may
    /// share the tables that this one makes of inputs that are not partitioned.
    ///
    /// If the run reads `few` rows of the scan, those are its slices.
    pub fn opener(self: &Arc<Self>, few: Option<&[Arc<Open>]>, past: Option<Past>) -> Arc<Open> {
        let (others, few) = (self.clone(), few.map(Arc::<[_]>::from));
        Arc::new(move |mut request| {
            let (others, few, past) = (others.clone(), few.clone(), past.clone());
            let opened = async move {
                let (summary, index) = (&others.summary, request.index);
                if !summary.decomposable.inputs.contains(&index) {
                    return Err(Error::internal("a sub-plan reads an input that its key lacks"));
                }
                // A correction's rows are in memory, so their keys cost little to find.
                let pays =
                    past.is_some() || summary.input(index).is_partitioned() && !others.small.contains(&index);
                if let Some(slices) = few.filter(|_| pays && others.rows_of(index) >= NARROWED_ROWS_MIN) {
                    large::narrow(summary, &others.links(index), &mut request, &slices).await?;
                }
                Ok(others.open(request, &past.unwrap_or_default()))
            };
            stream::once(opened).try_flatten().boxed()
        })
    }

    /// Opens them for a run over one unit, with little more than the rows that it has `met`.
    pub fn opener_of(self: &Arc<Self>, met: &Present) -> Arc<Open> {
        let each = self
            .large
            .iter()
            .zip(&met.name.large)
            .map(|(large, name)| (large.input, large.filters(&name.hull)));
        let (filters, open) = (Vec::from_iter(each), self.opener(None, None));
        Arc::new(move |mut request| {
            let own = filters.iter().find(|(input, _)| *input == request.index);
            request.runtime_filters.splice(..0, own.into_iter().flat_map(|(_, filters)| filters.clone()));
            open(request)
        })
    }

    /// Of the large inputs.
    pub fn rows_in_largest_bucket(&self) -> u64 {
        let Summary { driver, buckets, .. } = &*self.summary;
        let contents = self
            .large
            .iter()
            .flat_map(|large| buckets.iter().filter_map(|bucket| driver.contents(large.input, *bucket)));
        contents.map(Contents::rows).max().unwrap_or(0)
    }

    /// Whether units that have so many `rows` and have `met` these would read little twice, if each had such a run.
    pub fn suit_a_run_for_each(&self, met: &[&Present], rows: u64) -> bool {
        let is_divided = |(at, Large { input, .. }): (usize, &Large)| {
            let visited = met.iter().flat_map(|own| &own.met[at].firm).map(|(_, part)| part.stored_rows());
            // Runs share their tables of the others.
            self.summary.input(*input).is_partitioned()
                && visited.sum::<u64>() <= VISITS_MAX * self.rows_of(*input)
        };
        let small_rows: u64 = self.small.iter().map(|input| self.rows_of(*input)).sum();
        !self.large.is_empty()
            && self.large.iter().enumerate().all(is_divided)
            && small_rows * met.len() as u64 <= rows
    }

    /// Which inputs are named in which way. A [`Name`] means nothing under another.
    pub fn layout(&self) -> impl Serialize {
        &self.small
    }

    fn open(&self, request: Request, past: &Past) -> Chunks {
        let Summary { driver, buckets, .. } = &*self.summary;
        let Some(changed) = past.iter().find(|changed| changed.input == request.index) else {
            let own = &buckets[request.morsel.clone().unwrap_or(0..buckets.len())];
            return driver.open(request, own);
        };
        let files =
            (!changed.old_files.buckets.is_empty()).then(|| driver.open_slice(request, &changed.old_files));
        rows::chunks(changed.old_pieces.clone()).chain(stream::iter(files).flatten()).boxed()
    }

    fn rows_of(&self, input: usize) -> u64 {
        let Summary { driver, buckets, .. } = &*self.summary;
        let buckets = if self.summary.input(input).is_partitioned() { buckets } else { &buckets[..1] };
        buckets.iter().filter_map(|bucket| driver.contents(input, *bucket)).map(Contents::rows).sum()
    }

    fn links(&self, input: usize) -> Vec<JoinLink> {
        self.summary.decomposable.links.iter().filter(|link| link.input == input).cloned().collect()
    }
}
