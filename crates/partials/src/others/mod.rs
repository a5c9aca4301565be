//! The *other* inputs of a sub-plan: those that its scan is joined with. A partial says which of their rows it met, in
//! a way that lets a later run find the rows that have changed, and read the inputs as they were.

mod by_hull;
mod changed;
mod large;
mod narrowing;
mod small;

use std::sync::Arc;

use arrow::array::RecordBatch;
use berth_exec::{Chunks, Open, Request, Reservation};
use berth_storage::{Contents, Part, Span};
use berth_types::{Bucket, Error, Input, JoinLink, Result, Test};
use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};

pub use self::changed::Changed;
pub use self::large::stored_hull;
use self::large::{Files, Large, Met};
use self::narrowing::{Placed, main_link, narrow};
use self::small::{PIECE_ROWS_MAX, WRITTEN_ROWS_MAX};
use crate::deletions;
use crate::driver::Slice;
use crate::file::File;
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

impl Others {
    /// `None` if one of them cannot be named, or is not worth it beside so many rows of the scan.
    pub fn of(summary: &Arc<Summary>, scan_rows: u64) -> Option<Others> {
        let Summary { driver, decomposable, buckets, rules, .. } = &**summary;
        let mut others = Others { summary: summary.clone(), small: Vec::new(), large: Vec::new() };
        for input in decomposable.inputs.clone().filter(|input| *input != decomposable.scan) {
            let links = others.links(input);
            let Input::Scan(scan) = summary.input(input) else {
                // By what the worker scans, since the number of its drivers changes from run to run.
                let scan_rows = scan_rows * driver.buckets_of_attempt() as u64 / buckets.len().max(1) as u64;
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
                false => others.large.push(Large::new(summary, input, links)),
            }
        }
        let input = decomposable.scan;
        let link = |key| JoinLink { input, column: key, scan_column: key, bitmap: None };
        others.large.extend(decomposable.key.map(|key| Large::new(summary, input, vec![link(key)])));
        Some(others)
    }

    /// In these buckets: the firm ones, whose spans are of 64 bits, and the loose ones.
    pub async fn files_of_keyed_scan(&self, buckets: &[Bucket]) -> Result<(Vec<File>, Vec<File>)> {
        let Files { firm, loose } = self.large.last().expect("it is keyed").files(&self.summary).await?;
        let is_own = |file: &&File| buckets.binary_search(&file.bucket).is_ok();
        let fitted = |file: &File| {
            let (least, greatest) = file.span.integers().into_inner();
            File { span: Span { least: least.into(), greatest: greatest.into() }, ..*file }
        };
        Ok((firm.iter().filter(is_own).map(fitted).collect(), loose.iter().filter(is_own).copied().collect()))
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

    /// Whether a run over few rows of the scan reads their keys first.
    pub fn may_narrow(&self) -> bool {
        self.summary.decomposable.links.iter().any(|link| self.rows_of(link.input) >= NARROWED_ROWS_MIN)
    }

    /// Keeps the list of pieces that a later run needs to find its [`Past`].
    pub fn keep(&self, Present { name, pieces, .. }: &Present) {
        if !pieces.is_empty() && !self.summary.store.touch(name.small) {
            self.summary.store.put(name.small, self.summary.support(pieces));
        }
    }

    /// And the deleted rows of firm files. Finding a [`Past`] has done that.
    pub async fn mark(&self, all: &[&Present]) -> Result<()> {
        for (at, large) in self.large.iter().enumerate() {
            let files = Vec::from_iter(all.iter().flat_map(|present| &present.met[at].firm));
            deletions::mark(&self.summary, large.input, files).await?;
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
            let Some(changed) = Changed::new(input, &self.links(input), rows, old_pieces, Vec::new()) else {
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
                let (past, mut placed) = (past.unwrap_or_default(), None);
                let changed = past.iter().find(|changed| changed.input == index);
                let large = others.large.iter().find(|large| large.input == index);
                let large = large.filter(|_| summary.input(index).is_partitioned());
                if let Some(slices) = few.filter(|_| pays && others.rows_of(index) >= NARROWED_ROWS_MIN)
                    && let Some(link) = main_link(summary, &others.links(index))
                {
                    placed = narrow(summary, link, &mut request, &slices, large.is_some()).await?;
                }
                match (changed, large.zip(placed.as_ref())) {
                    (Some(changed), _) => others.open_as_it_was(request, changed, placed.as_ref()),
                    (None, Some((large, placed))) => others.open_near(request, large, placed).await,
                    (None, None) => {
                        let own =
                            &summary.buckets[request.morsel.clone().unwrap_or(0..summary.buckets.len())];
                        Ok(summary.driver.open(request, own))
                    }
                }
            };
            stream::once(opened).try_flatten().boxed()
        })
    }

    /// Opens them for a run over one unit, with little more than the rows that it has `met`. A unit of late rows meets all
    /// of history, and has the partners of few, so the keys of its `slice` are found first.
    pub fn opener_of(self: &Arc<Self>, (unit, slice): (&Unit, &Arc<Open>), met: &Present) -> Arc<Open> {
        let is_sparse =
            unit.files.iter().any(|file| file.is_scattered) && self.summary.decomposable.key.is_none();
        let each = self
            .large
            .iter()
            .zip(&met.name.large)
            .map(|(large, name)| (large.input, large.filters(&name.hull)));
        let (filters, open) =
            (Vec::from_iter(each), self.opener(is_sparse.then_some(std::slice::from_ref(slice)), None));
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
            let visited = met.iter().flat_map(|own| &own.met[at].firm).map(|file| u64::from(file.rows));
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

    fn open_as_it_was(&self, request: Request, changed: &Changed, keys: Option<&Placed>) -> Result<Chunks> {
        let wanted = |piece: &RecordBatch| {
            let mut flags = vec![true; piece.num_rows()];
            for filter in &request.runtime_filters {
                let column =
                    piece.columns().get(filter.column).filter(|it| it.data_type().is_signed_integer());
                if let Some((column, Test::Among(keys))) = column.map(|column| (column, &filter.test)) {
                    rows::require(&mut flags, column, keys.tester());
                }
            }
            rows::filter(piece, flags)
        };
        let pieces = changed.old_pieces.iter().map(wanted).collect::<Result<Vec<_>>>()?;
        let pieces = rows::chunks(vec![rows::concat(&pieces)?]);
        let near = changed.old_files.iter().filter(|(file, _)| keys.is_none_or(|keys| keys.may_meet(file)));
        let near = Slice::of(near.map(|(file, part)| (file.bucket, part.clone())));
        Ok(pieces.chain(self.summary.driver.open_slice(request, &near)).boxed())
    }

    /// Just the files that may have these keys. A row of one bucket meets none of another.
    async fn open_near(&self, request: Request, large: &Large, keys: &Placed) -> Result<Chunks> {
        let (summary, Files { firm, loose }) = (&self.summary, large.files(&self.summary).await?);
        let near = Vec::from_iter(firm.iter().chain(loose).filter(|file| keys.may_meet(file)).copied());
        Ok(summary.driver.open_slice(request, &summary.slice(large.input, &near)))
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
