//! Indexes: for one column of one table, where in this worker's segments a value may be.
//!
//! An index is derived, and lies beside the segments in a few [runs](run). Each run covers whole segments of any
//! buckets, which it names. A scan asks the runs about the segments that they cover, and reads the others as if there
//! were no index. So an index is never out of date, only incomplete, and nothing has to wait for it: commits, seals and
//! repairs do not know of it.
//!
//! ```text
//! segments   a  b  c  d  e  f  g        upkeep builds a run of f and g, and takes e's run into it
//! runs      [a  b  c  x]  [e]           because that is no larger. x is gone; d is too small to index
//! ```

pub(crate) mod run;

use std::fs;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use berth_types::{Result, TableId};
use parking_lot::{Mutex, RwLock};
use rustc_hash::FxHashMap;

use self::run::{KEYS_IN_MEMORY_MAX, Run, STRIPE_ROWS, STRIPES_MAX, SegmentName};
use crate::stored::Segment;
use crate::zone::Zone;

/// A smaller segment is soon merged, and costs little to search.
const SEGMENT_ROWS_MIN: u64 = 128;

/// A table, and a column of it.
pub type IndexKey = (TableId, usize);

pub(crate) struct Indexes {
    directory: PathBuf,
    all: RwLock<FxHashMap<IndexKey, Arc<Index>>>,
    /// The number of the next run. None until the directory has been read. Held during upkeep.
    next_number: Mutex<Option<u64>>,
}

#[derive(Default)]
pub(crate) struct Index {
    /// Each with the number in its file's name.
    pub runs: Vec<(u64, Arc<Run>)>,
    /// A segment's position in `runs`, and the ordinal of its first stripe.
    covered: FxHashMap<SegmentName, (u32, u16)>,
}

/// How far the indexes have come.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct IndexProgress {
    pub indexed_rows: u64,
    /// In segments that are to be indexed, and are not yet.
    pub pending_rows: u64,
}

impl Index {
    fn of(runs: Vec<(u64, Arc<Run>)>) -> Index {
        let covered = (0..).zip(&runs).flat_map(|(position, (_, run))| {
            run.header.segments.iter().map(move |(name, first)| (*name, (position, *first)))
        });
        Index { covered: covered.collect(), runs }
    }

    pub fn covering(&self, segment: &Segment) -> Option<(u32, u16)> {
        self.covered.get(&SegmentName::of(segment)).copied()
    }
}

impl Indexes {
    pub fn new(directory: PathBuf) -> Indexes {
        Indexes { directory, all: RwLock::default(), next_number: Mutex::default() }
    }

    pub fn get(&self, key: IndexKey) -> Option<Arc<Index>> {
        self.all.read().get(&key).cloned()
    }

    /// Drops the indexes that are not `wanted`, and adds at most one run to each of the others. `segments_of` gives all
    /// of a table's, and `failed` is told of one that cannot be read.
    pub fn update(
        &self,
        wanted: &[IndexKey],
        segments_of: impl Fn(TableId) -> Vec<Arc<Segment>>,
        check_room: impl Fn(u64) -> Result<()>,
        failed: impl Fn(&Segment, &berth_types::Error),
    ) -> Result<IndexProgress> {
        let mut next_number = self.next_number.lock();
        let next_number = next_number.get_or_insert_with(|| self.load());
        let unwanted = Vec::from_iter(self.all.read().keys().copied().filter(|key| !wanted.contains(key)));
        unwanted.into_iter().for_each(|key| self.replace(key, Vec::new()));
        let (mut progress, mut outcome) = (IndexProgress::default(), Ok(()));
        for &key @ (table, column) in wanted {
            let mut segments = segments_of(table);
            segments.retain(|segment| is_worth_indexing(segment, column));
            outcome = outcome.and(self.extend(key, &segments, next_number, &check_room, &failed));
            let index = self.get(key).unwrap_or_default();
            for segment in segments {
                match index.covering(&segment) {
                    Some(_) => progress.indexed_rows += segment.rows,
                    None => progress.pending_rows += segment.rows,
                }
            }
        }
        outcome.map(|()| progress)
    }

    fn extend(
        &self,
        key: IndexKey,
        segments: &[Arc<Segment>],
        next_number: &mut u64,
        check_room: impl Fn(u64) -> Result<()>,
        failed: impl Fn(&Segment, &berth_types::Error),
    ) -> Result<()> {
        let index = self.get(key).unwrap_or_default();
        let (mut runs, mut uncovered) =
            (Vec::from_iter(index.runs.iter().map(|run| (run, Lot::default()))), Vec::new());
        for segment in segments {
            match index.covering(segment).map(|(position, _)| &mut runs[position as usize]) {
                Some(((_, run), live)) if !run.is_damaged.load(Relaxed) => live.add(segment),
                _ => uncovered.push(segment),
            }
        }
        // A scan of a few buckets then asks few runs.
        uncovered.sort_by_key(|segment| segment.label.key.bucket);
        let mut new = Lot::default();
        for segment in uncovered {
            if new.has_room_for(segment.rows, segment.rows.div_ceil(STRIPE_ROWS)) {
                new.add(segment);
            }
        }
        let still_of_use = runs.iter().filter(|((_, run), live)| 2 * live.rows >= run.header.rows);
        let still_of_use = Vec::from_iter(still_of_use.map(|(run, _)| (*run).clone()));
        // A row is indexed again only with half as many others, or when half of its run is gone: O(log n) times.
        runs.sort_by_key(|(_, live)| live.rows);
        runs.retain(|((_, run), live)| {
            let is_due = live.rows <= 2 * new.rows || 2 * live.rows < run.header.rows;
            let goes = live.rows == 0 || is_due && new.has_room_for(live.rows, live.stripes);
            live.segments.iter().filter(|_| goes).for_each(|segment| new.add(segment));
            !goes
        });
        let mut runs = Vec::from_iter(runs.into_iter().map(|(run, _)| run.clone()));
        if new.rows > 0 {
            // Runs that are mostly dead must not wait for room. Scans read the rows that no run covers.
            check_room(Run::bytes_for(new.rows)).inspect_err(|_| self.replace(key, still_of_use))?;
            let (number, path) = (*next_number, self.path(key, *next_number));
            *next_number += 1;
            fs::create_dir(&self.directory).ok();
            let run = Run::build(path.clone(), &new.segments, key.1, failed)
                .inspect_err(|_| _ = fs::remove_file(path))?;
            runs.push((number, Arc::new(run)));
        } else if runs.len() == index.runs.len() {
            return Ok(());
        }
        self.replace(key, runs);
        Ok(())
    }

    /// A scan that still has a run whose file is gone reads the rows instead.
    fn replace(&self, key: IndexKey, runs: Vec<(u64, Arc<Run>)>) {
        let index = Arc::new(Index::of(runs));
        let before = match index.runs.is_empty() {
            true => self.all.write().remove(&key),
            false => self.all.write().insert(key, index.clone()),
        };
        for (number, _) in before.iter().flat_map(|before| &before.runs) {
            if index.runs.iter().all(|(kept, _)| kept != number) {
                // If this fails, the next start finds the run again.
                _ = fs::remove_file(self.path(key, *number));
            }
        }
    }

    /// Takes the runs of an earlier start, and returns the number of the next one.
    fn load(&self) -> u64 {
        let (mut found, mut next_number) = (FxHashMap::<IndexKey, Vec<_>>::default(), 0);
        for entry in fs::read_dir(&self.directory).into_iter().flatten().flatten() {
            let Some((key, number)) = entry.file_name().to_str().and_then(parse_name) else { continue };
            next_number = next_number.max(number + 1);
            match Run::open(entry.path()) {
                Some(run) => found.entry(key).or_default().push((number, Arc::new(run))),
                None => _ = fs::remove_file(entry.path()),
            }
        }
        found.into_iter().for_each(|(key, runs)| self.replace(key, runs));
        next_number
    }

    fn path(&self, (table, column): IndexKey, number: u64) -> PathBuf {
        self.directory.join(format!("{}-{column}-{number}.run", table.0))
    }
}

/// Segments for one run.
#[derive(Default)]
struct Lot {
    segments: Vec<Arc<Segment>>,
    rows: u64,
    stripes: u64,
}

impl Lot {
    fn has_room_for(&self, rows: u64, stripes: u64) -> bool {
        (self.rows == 0 || self.rows + rows <= KEYS_IN_MEMORY_MAX) && self.stripes + stripes <= STRIPES_MAX
    }

    fn add(&mut self, segment: &Arc<Segment>) {
        self.segments.push(segment.clone());
        self.rows += segment.rows;
        self.stripes += segment.rows.div_ceil(STRIPE_ROWS);
    }
}

fn is_worth_indexing(segment: &Segment, column: usize) -> bool {
    let is_searchable = segment.shape.kinds.get(column).is_some_and(|kind| Zone::ranks(*kind));
    is_searchable
        && (SEGMENT_ROWS_MIN..=STRIPES_MAX * STRIPE_ROWS).contains(&segment.rows)
        && segment.is_sound()
}

fn parse_name(name: &str) -> Option<(IndexKey, u64)> {
    let mut words = name.strip_suffix(".run")?.splitn(3, '-');
    let key = (TableId(words.next()?.parse().ok()?), words.next()?.parse().ok()?);
    Some((key, words.next()?.parse().ok()?))
}
