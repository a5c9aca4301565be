//! Asks the [index](crate::index) of a primary key which stripes of a target may have a change's keys.
//!
//! Invariant: it rules a key out of a segment only if a run names that very segment, was asked about that key, and gave
//! pages that passed their checksums. What it leaves is still compared with the rows.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use roaring::RoaringBitmap;

use crate::index::{Index, Run, STRIPE_ROWS};
use crate::stored::Segment;

/// To read a page of a run from the kernel's cache, and to find a key in it.
const PAGE_NS: u64 = 2500;
const KEY_NS: u64 = 100;
/// Keys that are in more stripes were chosen for it, or differ only in a column that has no hash.
const HITS_FOR_EACH_KEY_MAX: usize = 4;
const FEW_HITS: usize = 4096;

/// One change's questions. Its keys are named by their places in some order.
pub(super) struct Questions {
    index: Arc<Index>,
    runs: Vec<Answers>,
}

/// Rows of a target that may have the key at this place.
pub(super) struct Hit {
    pub rows: Range<usize>,
    pub place: usize,
}

#[derive(Clone, Default)]
struct Answers {
    asked: RoaringBitmap,
    /// Ordinals and places.
    hits: BTreeSet<(u32, u32)>,
    /// What its segments have cost to search since it was last asked.
    searched_ns: u64,
    has_failed: bool,
}

impl Questions {
    pub fn new(index: Arc<Index>) -> Questions {
        Questions { runs: vec![Answers::default(); index.runs.len()], index }
    }

    pub fn covers(&self, target: &Segment) -> bool {
        self.index.covering(target).is_some()
    }

    /// Where the keys at `places` may be, in the order of the rows. None if the index cannot say, or if it costs less to
    /// search for `search_ns`.
    pub fn hits(
        &mut self,
        target: &Segment,
        places: Range<u32>,
        hash_of: impl Fn(usize) -> u64,
        search_ns: impl FnOnce() -> u64,
    ) -> Option<Vec<Hit>> {
        let (position, first) = self.index.covering(target).filter(|(run, _)| !self.runs[*run].has_failed)?;
        let (run, answers) = (&self.index.runs[position], &mut self.runs[position]);
        if !answers.asked.contains_range(places.clone()) {
            let count = places.len() as u64 - answers.asked.range_cardinality(places.clone());
            answers.searched_ns += search_ns();
            if answers.searched_ns < KEY_NS * count + PAGE_NS * count.min(run.pages() as u64) {
                return None;
            }
            let unasked = places.clone().filter(|place| !answers.asked.contains(*place));
            let keys = unasked.map(|place| (hash_of(place as usize), place)).collect();
            if answers.ask(run, keys).is_none() {
                *answers = Answers { has_failed: true, ..Answers::default() };
                return None;
            }
            answers.asked.insert_range(places.clone());
            answers.searched_ns = 0;
        }
        let hit = |&(ordinal, place): &(u32, u32)| {
            let start = (ordinal - first) as usize * STRIPE_ROWS as usize;
            Hit { rows: start..start + STRIPE_ROWS as usize, place: place as usize }
        };
        let own = answers.hits.range((first, 0)..(first + (target.rows as u32).div_ceil(STRIPE_ROWS), 0));
        Some(own.filter(|(_, place)| places.contains(place)).map(hit).collect())
    }
}

impl Answers {
    /// `keys` are hashes and places.
    fn ask(&mut self, run: &Run, mut keys: Vec<(u64, u32)>) -> Option<()> {
        keys.sort_unstable();
        let alike = Vec::from_iter(keys.chunk_by(|one, other| one.0 == other.0));
        let hashes = Vec::from_iter(alike.iter().map(|keys| keys[0].0));
        let mut room = Some(FEW_HITS + HITS_FOR_EACH_KEY_MAX * keys.len());
        for question in run.questions(&hashes)? {
            let Range { start, end } = question.bytes();
            run.disk.read_bytes.fetch_add(end - start, Relaxed);
            run.answer(&question, &hashes, run.place.read(start, (end - start) as usize), |at, ordinal| {
                room = room.and_then(|room| room.checked_sub(alike[at].len()));
                if room.is_some() {
                    self.hits.extend(alike[at].iter().map(|(_, place)| (ordinal, *place)));
                }
            })?;
            room?;
        }
        Some(())
    }
}
