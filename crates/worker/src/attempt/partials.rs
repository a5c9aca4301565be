//! Lets a driver's decomposable aggregates take their states from the worker's summaries.

use std::ops::Range;
use std::sync::Arc;

use berth_columns::Grain;
use berth_exec::{Chunks, Request, Reservation, StateSource};
use berth_partials::{Slice, Teams};
use berth_storage::{Contents, Store};
use berth_types::{
    Assignment, Bucket, Caching, Input, PartialCounts, Partition, Program, Purges, Result, RuntimeFilter,
    Scan, SkewSplit,
};
use futures::{FutureExt, StreamExt, stream};
use rustc_hash::FxHashMap;

use super::division::{self, Estimates};
use super::drivers::Drivers;
use super::{Attempt, LocalInput};

impl Attempt {
    /// `None` if it uses no summaries.
    pub(super) async fn teams(&self, program: &Program) -> Result<Option<Teams>> {
        if self.run.caching == Caching::Off || program.decomposable.is_empty() {
            return Ok(None);
        }
        Teams::load(&self.worker.summaries, program).await.map(Some)
    }
}

/// As [`division::divide`], but it parts no team, whose partials would then be of no use.
pub(super) fn divide(
    assignment: &Assignment,
    teams: &Teams,
    estimates: Estimates,
    weight: impl Fn(Partition) -> u64,
) -> Vec<Assignment> {
    let (teams, left) = teams.cover(&assignment.whole);
    let by_first = FxHashMap::from_iter(teams.iter().map(|team| (team[0], team)));
    let members = |first: Bucket| by_first.get(&first).map_or(vec![first], |team| team.to_vec());
    let mut firsts =
        Assignment { whole: by_first.keys().copied().chain(left).collect(), ..assignment.clone() };
    firsts.whole.sort_unstable();
    let mut drivers =
        division::divide(&firsts, &estimates, |first| members(first).into_iter().map(&weight).sum());
    for driver in &mut drivers {
        driver.whole = driver.whole.iter().flat_map(|first| members(*first)).collect();
        driver.whole.sort_unstable();
    }
    drivers
}

/// What one driver's summaries read through.
struct Reader {
    drivers: Arc<Drivers>,
    skew_split: Option<SkewSplit>,
}

impl Drivers {
    /// `None` for a skew split that may have other rows on the next run.
    pub(super) fn state_source(self: &Arc<Self>, assignment: &Assignment) -> Option<Arc<StateSource>> {
        let (skew_split, caching) = (assignment.skew_splits.first().copied(), self.attempt.run.caching);
        let is_steady = |split: SkewSplit| {
            assignment.whole.len() + assignment.skew_splits.len() == 1
                && split.of <= SkewSplit::WITH_SUMMARIES_MAX
                && self.prepared.program.splits_by_keys()
        };
        if caching == Caching::Off || !skew_split.is_none_or(is_steady) {
            return None;
        }
        let (reader, buckets) =
            (Arc::new(Reader { drivers: self.clone(), skew_split }), assignment.partitions().to_vec());
        Some(Arc::new(move |scan, morsel: Option<Range<usize>>, steps| {
            let mut all = reader.drivers.prepared.program.decomposable.iter();
            let decomposable = all.find(|each| each.scan == scan).expect("the program lists it").clone();
            let store = reader.drivers.attempt.worker.summaries.clone();
            let buckets = buckets[morsel.unwrap_or(0..buckets.len())].to_vec();
            berth_partials::states(store, reader.clone(), steps, decomposable, buckets, caching).boxed()
        }))
    }
}

impl Reader {
    fn assignment(&self, buckets: &[Bucket]) -> Assignment {
        match self.skew_split {
            Some(split) => Assignment { whole: Vec::new(), skew_splits: vec![split] },
            None => Assignment::of(buckets.iter().copied()),
        }
    }
}

impl berth_partials::Driver for Reader {
    fn program(&self) -> &Program {
        &self.drivers.prepared.program
    }

    fn replicas(&self) -> &Arc<Store> {
        self.drivers.attempt.worker.replicas.store()
    }

    fn purges(&self) -> &[Purges] {
        &self.drivers.attempt.run.purges
    }

    fn contents(&self, input: usize, bucket: Bucket) -> Option<&Contents> {
        let is_replicated = matches!(&self.program().inputs[input], Input::Scan(scan) if scan.replicated);
        let LocalInput::Buckets(buckets, contents) = &self.drivers.inputs[input] else { return None };
        Some(&contents[buckets.binary_search(&if is_replicated { 0 } else { bucket }).ok()?])
    }

    fn received(&self, input: usize) -> [u64; 2] {
        self.drivers.inputs[input].rows().map_or([0; 2], |rows| [rows.rows(), rows.bytes()])
    }

    fn buckets_of_attempt(&self) -> usize {
        self.drivers.attempt.run.assignment.partitions().len()
    }

    fn skew_split(&self) -> Option<SkewSplit> {
        self.skew_split
    }

    fn open(&self, request: Request, buckets: &[Bucket]) -> Chunks {
        let local = &self.drivers.inputs[request.index];
        self.drivers.input(request, (local, None), &self.assignment(buckets), false)
    }

    fn open_slice(&self, request: Request, slice: &Slice) -> Chunks {
        if slice.buckets.is_empty() {
            return stream::empty().boxed();
        }
        let sliced = LocalInput::Buckets(slice.buckets.clone(), slice.contents.clone());
        self.drivers.input(request, (&sliced, slice.period.as_ref()), &self.assignment(&slice.buckets), true)
    }

    fn scan(
        &self,
        scan: &Scan,
        slice: &Slice,
        runtime_filters: Vec<RuntimeFilter>,
        grains: Option<Vec<Grain>>,
    ) -> Chunks {
        let scanner = self.drivers.attempt.worker.replicas.scan(slice.contents.clone(), scan);
        let scanner = scanner.through(runtime_filters).for_grains(grains);
        self.drivers.attempt.chunks_of(scanner).boxed()
    }

    fn reserve(&self) -> Reservation {
        self.drivers.attempt.memory.reserve()
    }

    fn memory_bytes_max(&self) -> u64 {
        self.drivers.attempt.memory_bytes_max
    }

    fn count(&self, counts: PartialCounts) {
        *self.drivers.attempt.partials.lock() += counts;
    }
}
