//! Lets a driver's decomposable aggregates take their states from the cache of partials.

use std::ops::Range;
use std::sync::Arc;

use berth_exec::{Chunks, Request, StateSource};
use berth_partials::Slice;
use berth_storage::Contents;
use berth_types::{Assignment, Bucket, Caching, Input, Program};
use futures::FutureExt;

use super::LocalInput;
use super::drivers::Drivers;

impl Drivers {
    /// `None` for a skew split, whose rows are not those of any file.
    pub(super) fn state_source(self: &Arc<Self>, assignment: &Assignment) -> Option<Arc<StateSource>> {
        if self.attempt.run.caching == Caching::Off || !assignment.skew_splits.is_empty() {
            return None;
        }
        let (drivers, buckets) = (self.clone(), assignment.whole.clone());
        Some(Arc::new(move |scan, morsel: Option<Range<usize>>, steps| {
            let (drivers, buckets) = (drivers.clone(), buckets[morsel.unwrap_or(0..buckets.len())].to_vec());
            async move {
                let mut all = drivers.prepared.program.decomposable.iter();
                let decomposable = all.find(|each| each.scan == scan).expect("the program lists it").clone();
                let attempt = drivers.attempt.clone();
                let (cache, caching) = (attempt.worker.partials.clone(), attempt.run.caching);
                let (states, counts) =
                    berth_partials::states(cache, drivers, steps, decomposable, &buckets, caching).await?;
                *attempt.partials.lock() += counts;
                Ok(states)
            }
            .boxed()
        }))
    }
}

impl berth_partials::Driver for Drivers {
    fn program(&self) -> &Program {
        &self.prepared.program
    }

    fn contents(&self, input: usize, bucket: Bucket) -> Option<&Contents> {
        let is_replicated = matches!(&self.program().inputs[input], Input::Scan(scan) if scan.replicated);
        let LocalInput::Buckets(buckets, contents) = &self.inputs[input] else { return None };
        Some(&contents[buckets.binary_search(&if is_replicated { 0 } else { bucket }).ok()?])
    }

    fn received_rows(&self, input: usize) -> u64 {
        match &self.inputs[input] {
            LocalInput::Rows(rows) => rows.rows(),
            LocalInput::Buckets(..) => 0,
            LocalInput::View(_) => unreachable!("a sub-plan reads no view"),
        }
    }

    fn open(&self, Request { index, morsel, runtime_filters, grains }: Request, slice: &Slice) -> Chunks {
        assert!(morsel.is_none(), "a slice is read in one piece");
        let assignment = Assignment::of(slice.buckets.iter().copied());
        if index != slice.scan {
            return self.input(index, &self.inputs[index], &assignment, false, runtime_filters, grains);
        }
        let sliced = LocalInput::Buckets(slice.buckets.clone(), slice.contents.clone());
        self.input(index, &sliced, &assignment, true, runtime_filters, grains)
    }
}
