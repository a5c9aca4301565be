//! What a coordinator remembers of the fragments that may have summaries, and what follows for their next run.
//!
//! A fragment is known by its *fingerprint*: its plan and inputs, less the ends of its window of time. So "the last
//! 90 days" is one fragment from day to day. Nothing here decides an answer: workers make their own keys.
//!
//! Every run of a fragment goes to the same workers. From the second it has only such skew splits as keep
//! summaries. Both end if summaries have proved of little use to it.

use std::hash::{DefaultHasher, Hash, Hasher};

use berth_scheduler::placement::Affinity;
use berth_types::{Caching, Fragment, PartialCounts};
use quick_cache::sync::Cache;

const FRAGMENTS_MAX: usize = 65_536;
/// A fragment that the cache did little for is tried whole again once in so many runs.
const TRIAL_EVERY: u32 = 16;
/// Of a short window, only a giant bucket may have enough rows for a summary. But that is the bucket which would be split.
const UNKEPT_FOR_EACH_MAX: u64 = 16;
/// A week that was not worth a summary says nothing of a window this many times as long.
const LONGER_WINDOW: f64 = 1.5;

/// Of one fragment of one plan.
#[derive(Debug, Clone, Copy)]
pub struct Fingerprint {
    pub any_window: u64,
    window: u64,
    /// The planner's, which no hit lowers.
    guessed_ns_per_row: f64,
    splits_keep_summaries: bool,
}

pub struct Repeats(Cache<u64, Memory>);

#[derive(Clone, Copy, Default)]
struct Memory {
    /// That of its last run.
    window: u64,
    /// Since the cache last had or admitted enough of its rows.
    poor_runs: u32,
    /// The planner's guess for the last of those.
    poor_ns_per_row: f64,
}

/// How one run of a fragment uses the cache.
#[derive(Debug, Clone, Copy, Default)]
pub struct CacheUse {
    pub caching: Caching,
    pub affinity: Option<Affinity>,
}

impl Fingerprint {
    /// `None` if it has nothing to cache.
    pub fn of(fragment: &Fragment) -> Option<Fingerprint> {
        let program = &fragment.program;
        let all = || program.decomposable.iter();
        let inputs: Vec<_> = all().map(|each| (each.sub_plan, each.inputs_for_any_window(program))).collect();
        let buckets: Vec<_> = program.scans().map(|scan| &scan.buckets).collect();
        let windows: Vec<_> = all().map(|each| each.window_in(program)).collect();
        (!inputs.is_empty()).then(|| Fingerprint {
            any_window: hash(&(inputs, buckets)),
            window: hash(&windows),
            guessed_ns_per_row: fragment.cost_ns_per_row,
            splits_keep_summaries: program.splits_keep_summaries(),
        })
    }

    /// That of a first run, which is estimated at `ns_per_row`.
    pub fn first_affinity(&self, ns_per_row: f64) -> Affinity {
        let miss_factor = (self.guessed_ns_per_row / ns_per_row) as f32;
        Affinity {
            seed: self.any_window,
            miss_factor,
            may_split: true,
            splits_keep_summaries: self.splits_keep_summaries,
        }
    }
}

fn hash(value: &impl serde::Serialize) -> u64 {
    let mut hasher = DefaultHasher::new();
    postcard::to_stdvec(value).expect("a program can be encoded").hash(&mut hasher);
    hasher.finish()
}

impl Repeats {
    pub fn new() -> Repeats {
        Repeats(Cache::new(FRAGMENTS_MAX))
    }

    /// `has_run` if this very plan has, whatever other windows have been asked for since.
    pub fn advise(&self, fingerprint: Fingerprint, has_run: bool, ns_per_row: f64) -> CacheUse {
        let affinity = |may_split| Affinity { may_split, ..fingerprint.first_affinity(ns_per_row) };
        let Some(memory) = self.0.get(&fingerprint.any_window) else {
            self.0.insert(fingerprint.any_window, Memory { window: fingerprint.window, ..Memory::default() });
            return CacheUse { caching: Caching::FirstSight, affinity: Some(affinity(true)) };
        };
        let is_same = has_run || memory.window == fingerprint.window;
        let is_longer = fingerprint.guessed_ns_per_row > LONGER_WINDOW * memory.poor_ns_per_row;
        CacheUse {
            caching: if is_same { Caching::Repeated } else { Caching::Sliding },
            // One poor run may only have met a change.
            affinity: (memory.poor_runs % TRIAL_EVERY <= 1 || is_longer).then(|| affinity(false)),
        }
    }

    pub fn learn(&self, fingerprint: Fingerprint, caching: Caching, counts: PartialCounts) {
        let Some(mut memory) = self.0.peek(&fingerprint.any_window) else { return };
        memory.window = fingerprint.window;
        if matches!(caching, Caching::Sliding | Caching::Repeated) {
            let is_poor =
                (counts.hit_rows + counts.admitted_rows) * UNKEPT_FOR_EACH_MAX <= counts.unkept_rows;
            memory.poor_runs = if is_poor { memory.poor_runs.wrapping_add(1) } else { 0 };
            memory.poor_ns_per_row = fingerprint.guessed_ns_per_row;
        }
        self.0.insert(fingerprint.any_window, memory);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_fragment_is_whole_from_its_second_run_and_is_split_again_while_that_does_not_help() {
        let repeats = Repeats::new();
        let run = |window, hit_rows| {
            let fingerprint =
                Fingerprint { any_window: 7, window, guessed_ns_per_row: 1.0, splits_keep_summaries: false };
            let usage = repeats.advise(fingerprint, false, 1.0);
            repeats.learn(
                fingerprint,
                usage.caching,
                PartialCounts { hit_rows, unkept_rows: 700, ..Default::default() },
            );
            (usage.caching, usage.affinity.is_some_and(|affinity| !affinity.may_split))
        };
        assert_eq!(run(1, 0), (Caching::FirstSight, false));
        assert_eq!(run(1, 100), (Caching::Repeated, true));
        assert_eq!(run(2, 100), (Caching::Sliding, true));
        assert!((0..20).all(|_| run(2, 100).1), "an eighth of the rows may be all of a giant bucket");
        let kept_whole: Vec<u32> = (0..20).filter(|_| run(2, 0).1).collect();
        assert_eq!(kept_whole, [0, 1, 16, 17]);
        let longer =
            Fingerprint { any_window: 7, window: 3, guessed_ns_per_row: 50.0, splits_keep_summaries: false };
        assert!(repeats.advise(longer, false, 1.0).affinity.is_some());
    }
}
