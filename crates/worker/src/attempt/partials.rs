//! Lets a driver's decomposable aggregates take their states from the worker's summaries.

use std::ops::Range;
use std::sync::Arc;

use berth_columns::Grain;
use berth_exec::{Chunks, Request, Reservation, StateSource};
use berth_partials::{Slice, Teams};
use berth_storage::{Contents, Store};
use berth_types::{
    Assignment, Bucket, Caching, Input, PartialCounts, Partition, Program, Purges, Result, RuntimeFilter,
    Scan,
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
    // Each more driver is one more partial for every slab. The aggregate holds its groups, and not the stored rows.
    let estimates = Estimates { driver_bytes_max: u64::MAX, ..estimates };
    let mut drivers =
        division::divide(&firsts, &estimates, |first| members(first).into_iter().map(&weight).sum());
    for driver in &mut drivers {
        driver.whole = driver.whole.iter().flat_map(|first| members(*first)).collect();
        driver.whole.sort_unstable();
    }
    drivers
}

impl Drivers {
    /// `None` for a skew split, whose rows are not those of any file.
    pub(super) fn state_source(self: &Arc<Self>, assignment: &Assignment) -> Option<Arc<StateSource>> {
        if self.attempt.run.caching == Caching::Off || !assignment.skew_splits.is_empty() {
            return None;
        }
        let (drivers, buckets) = (self.clone(), assignment.whole.clone());
        Some(Arc::new(move |scan, morsel: Option<Range<usize>>, steps| {
            let mut all = drivers.prepared.program.decomposable.iter();
            let decomposable = all.find(|each| each.scan == scan).expect("the program lists it").clone();
            let (store, caching) = (drivers.attempt.worker.summaries.clone(), drivers.attempt.run.caching);
            let buckets = buckets[morsel.unwrap_or(0..buckets.len())].to_vec();
            berth_partials::states(store, drivers.clone(), steps, decomposable, buckets, caching).boxed()
        }))
    }
}

impl berth_partials::Driver for Drivers {
    fn program(&self) -> &Program {
        &self.prepared.program
    }

    fn replicas(&self) -> &Arc<Store> {
        self.attempt.worker.replicas.store()
    }

    fn purges(&self) -> &[Purges] {
        &self.attempt.run.purges
    }

    fn contents(&self, input: usize, bucket: Bucket) -> Option<&Contents> {
        let is_replicated = matches!(&self.program().inputs[input], Input::Scan(scan) if scan.replicated);
        let LocalInput::Buckets(buckets, contents) = &self.inputs[input] else { return None };
        Some(&contents[buckets.binary_search(&if is_replicated { 0 } else { bucket }).ok()?])
    }

    fn received(&self, input: usize) -> [u64; 2] {
        self.inputs[input].rows().map_or([0; 2], |rows| [rows.rows(), rows.bytes()])
    }

    fn open(&self, request: Request, buckets: &[Bucket]) -> Chunks {
        let (local, assignment) = (&self.inputs[request.index], Assignment::of(buckets.iter().copied()));
        self.input(request, local, &assignment, false)
    }

    fn open_slice(&self, request: Request, slice: &Slice) -> Chunks {
        if slice.buckets.is_empty() {
            return stream::empty().boxed();
        }
        if let (Some(period), Input::Scan(scan)) = (&slice.period, &self.program().inputs[request.index]) {
            let mut scan = scan.clone();
            scan.ranges.push(period.clone());
            let scanner = self.scanner(slice.contents.clone(), &scan, request.borrowing);
            return self
                .attempt
                .chunks_of(scanner.through(request.runtime_filters).for_grains(request.grains))
                .boxed();
        }
        let assignment = Assignment::of(slice.buckets.iter().copied());
        let sliced = LocalInput::Buckets(slice.buckets.clone(), slice.contents.clone());
        self.input(request, &sliced, &assignment, true)
    }

    fn scan(
        &self,
        scan: &Scan,
        slice: &Slice,
        runtime_filters: Vec<RuntimeFilter>,
        grains: Option<Vec<Grain>>,
    ) -> Chunks {
        let scanner = self.attempt.worker.replicas.scan(slice.contents.clone(), scan);
        let scanner = scanner.through(runtime_filters).for_grains(grains);
        self.attempt.chunks_of(scanner).boxed()
    }

    fn reserve(&self) -> Reservation {
        self.attempt.memory.reserve()
    }

    fn memory_bytes_max(&self) -> u64 {
        self.attempt.memory_bytes_max
    }

    fn count(&self, counts: PartialCounts) {
        *self.attempt.partials.lock() += counts;
    }
}
