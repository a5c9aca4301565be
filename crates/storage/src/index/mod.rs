//! Indexes: for some columns of one table, where in this worker's segments a key may be.
//!
//! An index is derived, and lies beside the segments in a few [runs](run). Each run covers whole segments of any
//! buckets, which it names. Scans and commits ask the runs about the segments that they cover, and read the others as if
//! there were no index. So an index is never out of date, only incomplete, and nothing has to wait for it: seals and
//! repairs do not know of it.
//!
//! ```text
//! segments   a  b  c  d  e  f  g        upkeep builds a run of f and g, and merges e's run with it
//! runs      [a  b  c  x]  [e]           because that is no larger. x is gone; d is too small to index
//! ```
//!
//! A *declared* index is to cover its whole table. That of a primary key covers only the segments in [demand].

mod coverage;
mod demand;
mod entries;
mod inquiry;
mod page;
mod run;
mod upkeep;

use std::path::PathBuf;
use std::sync::{Arc, Weak};

use berth_types::{Bucket, TableId};
use parking_lot::{Mutex, RwLock};
use rustc_hash::{FxHashMap, FxHashSet};

pub(crate) use self::coverage::Coverage;
use self::demand::Demand;
pub(crate) use self::inquiry::Answer;
use self::inquiry::Inquiry;
use self::run::SegmentName;
pub(crate) use self::run::{KeyHash, Run, STRIPE_ROWS, Subject};
use crate::Contents;
use crate::contents::Layer;
use crate::stored::Segment;
use crate::stored::cache::{Cache, Loan};

/// With more under way, an attempt may ask twice.
const INQUIRIES_MAX: usize = 32;

/// A table, and a column of it.
pub type IndexKey = (TableId, usize);

pub(crate) struct Indexes {
    directory: PathBuf,
    cache: Arc<Cache>,
    all: RwLock<FxHashMap<Subject, Arc<Index>>>,
    pub demand: Demand,
    /// The tables whose runs are to forget every segment that is gone.
    swept: Mutex<FxHashSet<TableId>>,
    /// None until the directory has been read. Held during upkeep.
    files: Mutex<Option<Files>>,
}

#[derive(Default)]
struct Files {
    next_number: u64,
    /// No index has these runs any more. Their files go when no lookup has them either.
    retired: Vec<Arc<Run>>,
    /// The cache's room for the runs' headers. Once they need more than it lends, demand is ignored.
    loan: Option<Loan>,
}

/// What has been worked out for a few things that are still in use, by their addresses.
type Memo<K, V> = Vec<(Weak<K>, Arc<V>)>;

/// It is replaced whenever its runs change.
#[derive(Default)]
pub(crate) struct Index {
    pub runs: Vec<Arc<Run>>,
    covered: FxHashMap<SegmentName, (u32, u32)>,
    /// Its table's stamp and whether it was declared, when upkeep last left nothing to do; and the rows that it covered.
    settled: Mutex<Option<((u64, bool), u64)>>,
    coverages: Mutex<FxHashMap<Bucket, Memo<Layer, Coverage>>>,
    inquiries: Mutex<Memo<[Contents], Inquiry>>,
}

/// How far the declared indexes have come.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct IndexProgress {
    pub indexed_rows: u64,
    /// In segments that are to be indexed, and are not yet.
    pub pending_rows: u64,
}

impl Index {
    /// Of two runs that cover a segment, the later counts.
    fn of(runs: Vec<Arc<Run>>) -> Index {
        let covered = (0..).zip(&runs).flat_map(|(position, run)| {
            run.header.segments().map(move |(name, ordinals)| (name, (position, ordinals.start)))
        });
        Index { covered: covered.collect(), runs, ..Index::default() }
    }

    /// The position of its run, and the ordinal of its first stripe.
    pub fn covering(&self, segment: &Segment) -> Option<(usize, u32)> {
        self.covered.get(&SegmentName::of(segment)).map(|&(run, first_ordinal)| (run as usize, first_ordinal))
    }

    /// Of a layer that has parts.
    pub fn coverage(&self, layer: &Arc<Layer>) -> Arc<Coverage> {
        let (bucket, own) = (layer.parts[0].segment.label.key.bucket, Arc::downgrade(layer));
        if let Some(known) = self.coverages.lock().get(&bucket)
            && let Some((_, coverage)) = known.iter().find(|(layer, _)| layer.ptr_eq(&own))
        {
            return coverage.clone();
        }
        let places = layer.parts.iter().map(|part| self.covering(&part.segment));
        let coverage = Arc::new(Coverage::new(self.runs.len(), places));
        let mut coverages = self.coverages.lock();
        let known = coverages.entry(bucket).or_default();
        known.retain(|(layer, _)| layer.strong_count() > 0);
        known.push((own, coverage.clone()));
        coverage
    }

    /// Scans that share their list of `contents`, as those of one attempt do, share the inquiry about the same keys.
    pub fn inquiry(&self, contents: &Arc<[Contents]>, keys: &[i64]) -> Arc<Inquiry> {
        let mut hashes = Vec::from_iter(keys.iter().map(|key| KeyHash::default().with(*key).finish()));
        hashes.sort_unstable();
        hashes.dedup();
        self.forget_ended_inquiries();
        let (mut known, own) = (self.inquiries.lock(), Arc::downgrade(contents));
        match known.iter().find(|(contents, inquiry)| contents.ptr_eq(&own) && *inquiry.hashes == hashes) {
            Some((_, inquiry)) => inquiry.clone(),
            None => known.push_mut((own, Arc::new(Inquiry::new(hashes.into(), self.runs.len())))).1.clone(),
        }
    }

    fn forget_ended_inquiries(&self) {
        let mut known = self.inquiries.lock();
        known.retain(|(contents, _)| contents.strong_count() > 0);
        let excess = known.len().saturating_sub(INQUIRIES_MAX);
        known.drain(..excess);
    }
}

impl Indexes {
    pub fn new(directory: PathBuf, cache: Arc<Cache>) -> Indexes {
        let (all, demand, swept, files) = Default::default();
        Indexes { directory, cache, all, demand, swept, files }
    }

    pub fn get(&self, subject: &Subject) -> Option<Arc<Index>> {
        self.all.read().get(subject).cloned()
    }

    /// On disk.
    pub fn bytes(&self) -> u64 {
        self.all.read().values().flat_map(|index| &index.runs).map(|run| run.bytes()).sum()
    }

    /// A hash gives a short key away, so those of purged rows must not stay.
    pub fn sweep(&self, table: TableId) {
        self.swept.lock().insert(table);
    }
}
