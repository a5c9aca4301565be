//! Divides the files of a team's buckets into units, and what is left over.
//!
//! Time is cut into *slabs*, about as long as a file's span, and a file belongs to the slab in which it ends. Slabs do not
//! depend on the window, so units stay the same when it slides. Files that the next seals will replace have units of their
//! own, so that they take no others with them.
//!
//! Small files span months, so a window's end cuts several slabs. Where rows are costly, units are therefore
//! [periods](crate::periods) instead: a file is in each that it overlaps, with just its rows of that time.

use std::collections::BTreeMap;
use std::sync::Arc;

use arrow::array::RecordBatch;
use berth_storage::Span;
use berth_types::{ColumnRange, Result};

use crate::driver::Slice;
use crate::file::{By, File, Shelf};
use crate::key::Key;
use crate::periods::{Period, Periods};
use crate::summary::Summary;
use crate::teams::Team;

/// A slab has this many times the rows that a unit needs, so that most edges still have enough.
pub const SLAB_OVER_UNIT: u64 = 4;
const SLABS_MAX: u128 = 64;
/// What a correction cannot mend is computed again for a whole unit. So a larger slab is several.
const UNIT_ROWS_MAX: u64 = 4 << 20;

pub struct Unit {
    pub team: Team,
    /// Only those that the window overlaps, in an order that is the same on every run.
    pub files: Vec<File>,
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
    files: Vec<File>,
    periods: Vec<(Vec<File>, ColumnRange)>,
    /// Of those that have been read already.
    states: Vec<RecordBatch>,
}

/// The window and the scan's shelves, one for each of the driver's buckets.
pub struct Stock<'a> {
    window: Option<&'a ColumnRange>,
    shelves: Vec<Arc<Shelf>>,
    /// The window's values.
    wanted: Option<Span>,
}

impl Unit {
    /// The files that its partial's basis names. A keyed scan is named with the other inputs instead.
    pub fn named_files(&self, summary: &Summary) -> &[File] {
        if summary.decomposable.key.is_some() { &[] } else { &self.files }
    }

    pub fn slice(&self, summary: &Summary) -> Slice {
        self.narrowed(summary.slice(summary.decomposable.scan, &self.files))
    }

    /// Its rows in `slice`, whose parts stand for some of its own.
    pub fn narrowed(&self, slice: Slice) -> Slice {
        Slice { period: self.period.clone(), ..slice }
    }
}

impl Rest {
    pub fn add(&mut self, unit: Unit) {
        match unit.period {
            Some(period) => self.add_within(unit.files, period),
            None => self.files.extend(unit.files),
        }
    }

    pub fn add_within(&mut self, files: Vec<File>, range: ColumnRange) {
        self.periods.extend((!files.is_empty()).then_some((files, range)));
    }

    /// What is yet to be read.
    pub fn slices(&self, summary: &Summary) -> Vec<Slice> {
        let slice = |files| summary.slice(summary.decomposable.scan, files);
        let periods =
            self.periods.iter().map(|(files, range)| Slice { period: Some(range.clone()), ..slice(files) });
        periods.chain((!self.files.is_empty()).then(|| slice(&self.files))).collect()
    }

    /// These are the states of all its slices.
    pub fn replace(&mut self, states: Vec<RecordBatch>) {
        *self = Rest { states, ..Rest::default() };
    }

    pub fn into_states(self) -> Vec<RecordBatch> {
        self.states
    }
}

impl<'a> Stock<'a> {
    pub async fn of(summary: &'a Summary) -> Result<Stock<'a>> {
        let window = summary.decomposable.window_in(summary.driver.program());
        let by = By::Known(window.map(|window| window.column));
        let shelves = summary.shelves(summary.decomposable.scan, &summary.buckets, by).await?;
        Ok(Stock { window, shelves, wanted: window.map(Span::around) })
    }

    /// The rows in the window, and in how many buckets some of them have been deleted.
    pub fn rows_and_changing_buckets(&self) -> (u64, u64) {
        let (mut rows, mut buckets) = (0, 0);
        for shelf in &self.shelves {
            let mut is_changing = false;
            for file in shelf.files.iter().filter(|file| !file.is_tail && self.is_wanted(file)) {
                rows += self.rows_of(file);
                is_changing |= file.deleted_rows > 0;
            }
            buckets += u64::from(is_changing);
        }
        (rows, buckets)
    }

    fn files<'b>(&'b self, summary: &'b Summary, team: &'b Team) -> impl Iterator<Item = &'b File> + Clone {
        let at =
            |bucket| summary.buckets.binary_search(bucket).expect("a team is among the driver's buckets");
        team.iter().flat_map(move |bucket| &self.shelves[at(bucket)].files)
    }

    fn is_wanted(&self, file: &File) -> bool {
        self.wanted.is_none_or(|wanted| file.span.overlaps(&wanted))
    }

    fn rows_of(&self, file: &File) -> u64 {
        self.wanted.map_or(file.rows.into(), |wanted| file.rows_within(&wanted))
    }
}

/// Seals keep replacing such a file, so it has no partial.
fn is_passing(file: &File) -> bool {
    file.is_tail || file.is_scattered && !file.is_lasting
}

impl Division {
    /// A unit has `rows_min` or more.
    pub async fn add(
        &mut self,
        (summary, stock): (&Summary, &Stock<'_>),
        team: &Team,
        rows_min: u64,
        is_costly: bool,
    ) -> Result<()> {
        let (mut members, column) = (Vec::new(), stock.window.map(|window| window.column));
        for file in stock.files(summary, team) {
            match file.sections {
                _ if !stock.is_wanted(file) => {}
                _ if is_passing(file) => self.leave(vec![*file], stock.rows_of(file)),
                1 => members.push(*file),
                _ => members.extend(summary.sections(summary.decomposable.scan, file, column).await?),
            }
        }
        members.retain(|file| stock.is_wanted(file));
        if let Some(window) = stock.window.filter(|_| is_costly) {
            self.add_periods((summary, stock), team, window, &mut members);
        }
        if !members.is_empty() {
            self.add_slabs((summary, stock), team, rows_min, members);
        }
        Ok(())
    }

    fn add_slabs(
        &mut self,
        (summary, stock): (&Summary, &Stock),
        team: &Team,
        rows_min: u64,
        all: Vec<File>,
    ) {
        let shift = slab_shift(stock.files(summary, team), SLAB_OVER_UNIT * rows_min);
        let class_of =
            |file: &File| ((!file.is_scattered).then_some(file.span.greatest >> shift), file.is_lasting);
        let (mut classes, mut outside) = (BTreeMap::<_, Vec<_>>::new(), BTreeMap::<_, u32>::new());
        all.into_iter().for_each(|file| classes.entry(class_of(&file)).or_default().push(file));
        for file in stock.files(summary, team).filter(|file| !stock.is_wanted(file) && !is_passing(file)) {
            if classes.contains_key(&class_of(file)) {
                *outside.entry(class_of(file)).or_default() += 1;
            }
        }
        for (class, all) in classes {
            for (number, files) in
                runs(all, UNIT_ROWS_MAX.max(SLAB_OVER_UNIT * rows_min)).into_iter().enumerate()
            {
                let rows = files.iter().map(|file| stock.rows_of(file)).sum();
                if rows < rows_min {
                    self.leave(files, rows);
                    continue;
                }
                let all = files.iter().fold(Span::NONE, |all, file| all.join(file.span));
                let ends = stock.window.map(|window| cutting_ends(window, all));
                // Windows that leave out different files of a slab must not spoil each other's partials.
                let left_out = outside.get(&class).copied().unwrap_or(0);
                let slot = Key::of(&("slot", summary.key, team, shift, class, number, ends, left_out));
                self.units.push(Unit {
                    team: team.clone(),
                    files,
                    rows,
                    period: None,
                    whole_period: None,
                    slot,
                });
            }
        }
    }

    /// Takes those of `members` that are worth it.
    fn add_periods(
        &mut self,
        (summary, stock): (&Summary, &Stock),
        team: &Team,
        window: &ColumnRange,
        members: &mut Vec<File>,
    ) {
        let usual = stock.files(summary, team).filter(|file| file.is_lasting && !file.is_scattered);
        let kind = summary.decomposable.scan_in(summary.driver.program()).definitions[&window.column].kind;
        let latest = usual.map(|file| file.span.greatest).max();
        let Some(mut periods) = latest.and_then(|latest| Periods::new(window.column, kind, latest)) else {
            return;
        };
        let (mut classes, wanted) = (BTreeMap::<(Period, bool), Vec<_>>::new(), Span::around(window));
        members.retain(|file| {
            let Some(own) = periods.of(file.span).filter(|_| !file.is_scattered) else { return true };
            own.for_each(|period| classes.entry((period, file.is_lasting)).or_default().push(*file));
            false
        });
        for ((whole, is_lasting), mut all) in classes {
            let span =
                Span { least: whole.0.max(wanted.least), greatest: (whole.1 - 1).min(wanted.greatest) };
            all.retain(|file| span.least <= span.greatest && file.span.overlaps(&span));
            let period = Some(periods.column_range((span.least, span.greatest + 1)));
            for (number, files) in runs(all, UNIT_ROWS_MAX).into_iter().enumerate() {
                let unit = Unit {
                    team: team.clone(),
                    rows: files.iter().map(|file| file.rows_within(&span)).sum(),
                    files,
                    period: period.clone(),
                    whole_period: Some(periods.column_range(whole)),
                    slot: Key::of(&("period", summary.key, team, &period, is_lasting, number)),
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

    pub fn leave(&mut self, files: Vec<File>, rows: u64) {
        self.rest_rows += rows;
        self.rest.files.extend(files);
    }
}

/// Those that leave out some of `span`. The others make no difference to its rows.
pub fn cutting_ends(window: &ColumnRange, span: Span) -> impl serde::Serialize {
    let wanted = Span::around(window);
    (
        (span.least < wanted.least).then_some(&window.low),
        (wanted.greatest < span.greatest).then_some(&window.high),
    )
}

/// A slab's length is a power of two, so that it stays the same while the table grows.
fn slab_shift<'a>(files: impl Iterator<Item = &'a File> + Clone, slab_rows: u64) -> u32 {
    let has_lasting = files.clone().any(|file| file.is_lasting && !is_passing(file));
    let (mut rows, mut widths, mut all) = (0, Vec::new(), Span::NONE);
    for file in files.filter(|file| file.is_lasting == has_lasting && !file.is_scattered && !file.is_tail) {
        (rows, all) = (rows + u64::from(file.rows), all.join(file.span));
        widths.push(if file.sections == 1 {
            file.span.width()
        } else {
            file.span.width() / u128::from(file.sections)
        });
    }
    if rows < slab_rows {
        return i128::BITS - 1;
    }
    let middle = widths.len() / 2;
    let slabs = u128::from(rows / slab_rows).min(SLABS_MAX);
    let length = (*widths.select_nth_unstable(middle).1 / 2).max(all.width() / slabs);
    (length.max(1).ilog2() + 1).min(i128::BITS - 1)
}

/// Cuts `files` into runs that end once they have `rows`.
fn runs(mut files: Vec<File>, rows: u64) -> Vec<Vec<File>> {
    let mut runs = Vec::new();
    while !files.is_empty() {
        let mut filled = 0;
        let is_full = |file: &File| {
            filled += u64::from(file.rows);
            filled >= rows
        };
        let later = files.split_off(files.iter().position(is_full).map_or(files.len(), |last| last + 1));
        runs.push(std::mem::replace(&mut files, later));
    }
    runs
}
