//! Which runs are built, merged and dropped.

use std::fs;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use berth_types::{Error, Result, TableId};
use rustc_hash::FxHashMap;

use super::entries::{KEYS_IN_MEMORY_MAX, write_merged, write_rows};
use super::run::{Header, Run, RunWriter, STRIPE_ROWS, SegmentName, Subject};
use super::{Files, Index, IndexKey, IndexProgress, Indexes};
use crate::log::disk_error;
use crate::stored::Segment;
use crate::stored::cache::Loan;
use crate::zone::Zone;

/// A smaller segment is soon merged, and costs little to search.
const SEGMENT_ROWS_MIN: u64 = 128;
/// It takes 7 GB, and no index grows in the half minute that it takes to write.
const RUN_ROWS_MAX: u64 = 1 << 31;
/// While rows wait to be indexed, so many runs gather before they are merged.
const BACKLOG_FAN_IN: usize = 16;
/// With the stripes that small segments leave unused.
const ROW_BYTES_MAX: u64 = 5;

/// One index, during its turn.
struct Step<'a> {
    indexes: &'a Indexes,
    files: &'a mut Files,
    subject: &'a Subject,
    is_declared: bool,
    /// All that it could cover.
    segments: Vec<&'a Arc<Segment>>,
    check_room: &'a dyn Fn(u64) -> Result<()>,
}

/// A run, with those of its segments that are still here, and their ordinals.
struct Live {
    run: Arc<Run>,
    segments: Vec<(SegmentName, Range<u32>)>,
    rows: u64,
}

impl Indexes {
    /// Drops the declared indexes that are not `wanted`, and takes each of the others one step further. `list` fills in
    /// the segments of some tables, and `stamp` a number that changes with those. `failed` is told of one that cannot be read.
    pub fn update(
        &self,
        wanted: &[IndexKey],
        stamp: impl FnOnce(&mut FxHashMap<TableId, u64>),
        list: impl FnOnce(&mut FxHashMap<TableId, Vec<Arc<Segment>>>),
        check_room: impl Fn(u64) -> Result<()>,
        failed: impl Fn(&Segment, &Error),
    ) -> Result<IndexProgress> {
        let mut files = self.files.lock();
        let files = files.get_or_insert_with(|| self.load());
        // Before the segments are listed, so that whatever a sweep was for has gone by then.
        let (swept, mut demanded) = (std::mem::take(&mut *self.swept.lock()), self.demand.take_due());
        if self.memory_bytes() > Loan::of(self.cache.clone()).bytes_max() {
            demanded.clear();
        }
        let undeclared = |subject: &Subject| (subject.clone(), false);
        let mut subjects =
            FxHashMap::from_iter(self.all.read().keys().chain(demanded.keys()).map(undeclared));
        subjects
            .extend(wanted.iter().map(|&(table, column)| (Subject { table, columns: vec![column] }, true)));
        let mut stamps = subjects.keys().map(|subject| (subject.table, 0)).collect();
        if !subjects.is_empty() {
            stamp(&mut stamps);
        }
        let (mut progress, mut outcome) = (IndexProgress::default(), Ok(()));
        subjects.retain(|subject, &mut is_declared| {
            let settled_rows = self.settled_rows(subject, (stamps[&subject.table], is_declared));
            let settled_rows =
                settled_rows.filter(|_| !swept.contains(&subject.table) && !demanded.contains_key(subject));
            progress.indexed_rows += settled_rows.filter(|_| is_declared).unwrap_or(0);
            settled_rows.is_none()
        });
        let mut tables = subjects.keys().map(|subject| (subject.table, Vec::new())).collect();
        if !subjects.is_empty() {
            list(&mut tables);
        }

        for (subject, &is_declared) in &subjects {
            let segments =
                tables[&subject.table].iter().filter(|it| is_worth_indexing(it, subject)).collect();
            let mut step =
                Step { indexes: self, files, subject, is_declared, segments, check_room: &check_room };
            let (mut runs, mut waiting) = step.survey();
            waiting.retain(|it| {
                is_declared || demanded.get(subject).is_some_and(|due| due.contains(&it.serial))
            });
            let mut built = step.build(&mut runs, &mut waiting, &failed);
            // Demand is not kept for a later step.
            while !is_declared && built.is_ok() && !waiting.is_empty() {
                built = step.build(&mut runs, &mut waiting, &failed);
            }
            let fan_in_min = if waiting.is_empty() { 2 } else { BACKLOG_FAN_IN };
            let done = built.and(step.merge(&mut runs, fan_in_min, swept.contains(&subject.table)));
            let indexed_rows: u64 = runs.iter().map(|live| live.rows).sum();
            if let Some(index) = self.get(subject) {
                let state = (stamps[&subject.table], is_declared);
                *index.settled.lock() = (done.is_ok() && waiting.is_empty()).then_some((state, indexed_rows));
            }
            outcome = outcome.and(done);
            if is_declared {
                progress.indexed_rows += indexed_rows;
                progress.pending_rows += step.segments.iter().map(|it| it.rows).sum::<u64>() - indexed_rows;
            }
        }
        for run in files.retired.extract_if(.., |run| Arc::strong_count(run) == 1) {
            // If this fails, the next start finds the run again.
            _ = fs::remove_file(&run.path);
        }
        files.loan.insert(Loan::of(self.cache.clone())).raise_to(self.memory_bytes());
        outcome.map(|()| progress)
    }

    /// None if the index may have work to do.
    fn settled_rows(&self, subject: &Subject, state: (u64, bool)) -> Option<u64> {
        let index = self.get(subject)?;
        index.forget_ended_inquiries();
        let (settled_state, rows) = (*index.settled.lock())?;
        (settled_state == state && !index.runs.iter().any(|run| run.is_damaged.load(Relaxed))).then_some(rows)
    }

    fn memory_bytes(&self) -> u64 {
        self.all
            .read()
            .values()
            .flat_map(|index| &index.runs)
            .map(|run| run.header.memory_bytes() as u64)
            .sum()
    }

    /// Takes the runs of an earlier start.
    fn load(&self) -> Files {
        let entries = fs::read_dir(&self.directory).into_iter().flatten().flatten();
        let mut paths =
            Vec::from_iter(entries.filter_map(|it| Some((number_in(it.file_name().to_str()?)?, it.path()))));
        paths.sort_unstable();
        let (mut found, mut files) = (FxHashMap::<Subject, Vec<_>>::default(), Files::default());
        for (number, path) in paths {
            files.next_number = number + 1;
            match Run::open(path.clone(), &self.cache.disk) {
                Some(run) => found.entry(run.header.subject.clone()).or_default().push(Arc::new(run)),
                None => _ = fs::remove_file(path),
            }
        }
        *self.all.write() =
            found.into_iter().map(|(subject, runs)| (subject, Arc::new(Index::of(runs)))).collect();
        files
    }
}

impl<'a> Step<'a> {
    /// The runs that are of use, and the segments that those do not cover.
    fn survey(&self) -> (Vec<Live>, Vec<&'a Arc<Segment>>) {
        let index = self.indexes.get(self.subject).unwrap_or_default();
        let unused = |run: &Arc<Run>| Live { run: run.clone(), segments: Vec::new(), rows: 0 };
        let (mut runs, mut uncovered) = (Vec::from_iter(index.runs.iter().map(unused)), Vec::new());
        let is_of_use =
            |run: &Run| !run.is_damaged.load(Relaxed) && (self.is_declared || !run.header.is_declared);
        for &segment in &self.segments {
            let Some((run, first)) = index.covering(segment).filter(|(run, _)| is_of_use(&index.runs[*run]))
            else {
                uncovered.push(segment);
                continue;
            };
            let name = SegmentName::of(segment);
            runs[run].segments.push((name, first..first + name.rows.div_ceil(STRIPE_ROWS)));
            runs[run].rows += segment.rows;
        }
        runs.retain(|live| live.rows > 0);
        // A scan of a few buckets then asks few runs.
        uncovered.sort_by_key(|segment| segment.label.key.bucket);
        (runs, uncovered)
    }

    /// Adds a run of as many of the `waiting` segments as fit in memory.
    fn build(
        &mut self,
        runs: &mut Vec<Live>,
        waiting: &mut Vec<&Arc<Segment>>,
        failed: impl Fn(&Segment, &Error),
    ) -> Result<()> {
        let mut rows = 0;
        let fits = |segment: &mut &Arc<Segment>| {
            let fits = rows == 0 || rows + segment.rows <= KEYS_IN_MEMORY_MAX;
            rows += if fits { segment.rows } else { 0 };
            fits
        };
        let (lot, columns) = (Vec::from_iter(waiting.extract_if(.., fits)), &self.subject.columns);
        if !lot.is_empty() {
            let names = lot.iter().map(|segment| SegmentName::of(segment)).collect();
            runs.push(self.write(names, |out| write_rows(out, &lot, columns, failed))?);
            self.publish(runs);
        }
        Ok(())
    }

    /// Merges the smallest runs, and writes those again that are a quarter dead, or at all after a sweep. A run is merged
    /// only with half as many other rows, so an entry is written O(log n) times.
    fn merge(&mut self, runs: &mut Vec<Live>, fan_in_min: usize, is_swept: bool) -> Result<()> {
        runs.sort_by_key(|live| live.rows);
        let (mut count, mut smaller_rows) = (0, 0);
        for (taken, live) in (1..).zip(&*runs) {
            if taken >= fan_in_min
                && live.rows <= 2 * smaller_rows
                && smaller_rows + live.rows <= RUN_ROWS_MAX
            {
                count = taken;
            }
            smaller_rows += live.rows;
        }
        let must_go = |live: &Live| is_swept && live.rows < live.run.rows || 2 * live.rows < live.run.rows;
        let mut lots = Vec::from_iter((count > 0).then(|| Vec::from_iter(runs.drain(..count))));
        let stale = runs.extract_if(.., |live| must_go(live) || 4 * live.rows < 3 * live.run.rows);
        lots.extend(stale.map(|live| vec![live]));

        let mut outcome = Ok(());
        for mut lot in lots {
            lot.iter_mut()
                .for_each(|live| live.segments.sort_unstable_by_key(|(_, ordinals)| ordinals.start));
            let names = lot.iter().flat_map(|live| &live.segments).map(|(name, _)| *name).collect();
            let sources =
                lot.iter().map(|live| (&*live.run, live.segments.iter().map(|(_, kept)| kept.clone())));
            match self.write(names, |out| write_merged(out, sources)) {
                Ok(merged) => runs.push(merged),
                Err(error) => {
                    // They must not wait for room. Lookups read the rows that no run covers.
                    runs.extend(lot.into_iter().filter(|live| !must_go(live)));
                    outcome = Err(error);
                }
            }
        }
        self.publish(runs);
        outcome
    }

    fn write(
        &mut self,
        segments: Vec<SegmentName>,
        fill: impl FnOnce(&mut RunWriter) -> Result<()>,
    ) -> Result<Live> {
        (self.check_room)(segments.iter().map(|name| ROW_BYTES_MAX * u64::from(name.rows)).sum())?;
        let (Indexes { directory, cache, .. }, Subject { table, columns }) = (self.indexes, self.subject);
        let path = directory.join(format!("{}-{}-{}.run", table.0, columns[0], self.files.next_number));
        self.files.next_number += 1;
        fs::create_dir(directory).ok();
        let header = Header::new(self.subject.clone(), self.is_declared, segments);
        let mut out = RunWriter::new(path.clone(), header).map_err(disk_error)?;
        let run = fill(&mut out).and_then(|()| out.finish(&cache.disk).map_err(disk_error));
        let run = run.inspect_err(|_| _ = fs::remove_file(path))?;
        Ok(Live { segments: run.header.segments().collect(), rows: run.rows, run: Arc::new(run) })
    }

    fn publish(&mut self, runs: &[Live]) {
        let before = self.indexes.get(self.subject).unwrap_or_default();
        let is_kept = |old: &Arc<Run>| runs.iter().any(|live| Arc::ptr_eq(&live.run, old));
        if runs.len() == before.runs.len() && before.runs.iter().all(is_kept) {
            return;
        }
        self.files.retired.extend(before.runs.iter().filter(|old| !is_kept(old)).cloned());
        let index = Arc::new(Index::of(runs.iter().map(|live| live.run.clone()).collect()));
        match runs.is_empty() {
            true => self.indexes.all.write().remove(self.subject),
            false => self.indexes.all.write().insert(self.subject.clone(), index),
        };
    }
}

fn is_worth_indexing(segment: &Segment, subject: &Subject) -> bool {
    let is_searchable =
        |column: &usize| segment.shape.kinds.get(*column).is_some_and(|kind| Zone::ranks(*kind));
    segment.adds_rows()
        && subject.columns.iter().all(is_searchable)
        && segment.rows >= SEGMENT_ROWS_MIN
        && segment.is_sound()
}

fn number_in(name: &str) -> Option<u64> {
    name.strip_suffix(".run")?.rsplit_once('-')?.1.parse().ok()
}
