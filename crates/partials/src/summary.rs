//! One driver's view of a summary: its key, the rules that it is kept by, and its records.

use std::sync::Arc;

use berth_exec::{Chunks, Open, Request, Steps};
use berth_storage::Part;
use berth_types::{
    Bucket, Caching, Decomposable, Input, PartialCounts, Purges, RuntimeFilter, SplitBy, UNIT_ROWS_MIN,
};
use bytes::Bytes;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::driver::{Driver, Slice};
use crate::key::Key;
use crate::store::{Origin, Record, Store};

/// What a record is taken to save that is no partial, but that partials depend on.
const SUPPORT_COST_US: u32 = 2000;
const UNIT_OVER_TAIL: u64 = 8;

pub struct Summary {
    pub store: Arc<Store>,
    pub driver: Arc<dyn Driver>,
    pub steps: Arc<dyn Steps>,
    pub decomposable: Decomposable,
    /// The driver's, ascending.
    pub buckets: Vec<Bucket>,
    pub key: Key,
    pub rules: Rules,
    origin: Arc<Origin>,
}

/// When keeping and correcting pay.
#[derive(Clone, Copy)]
pub struct Rules {
    /// The window must have so many rows for each bucket in which rows are being deleted. Finding those and taking them
    /// out costs about as much as reading a file or two.
    pub changing_bucket_rows_min: u64,
    pub unit_rows_min: u64,
    /// A partial must have this many times fewer rows than its unit.
    pub shrinkage_min: u64,
    /// And at most a byte for so many of those.
    pub rows_for_each_byte: f64,
    /// A unit must have this many times the rows that correcting it reads.
    pub correction_gain_min: u64,
    /// Likewise for the rows that a joined table's changes touch, which are copied out and then joined twice.
    pub touched_gain_min: u64,
    /// A joined table with more in a bucket is named by its files, if its changes can be traced by key.
    pub small_input_rows_max: u64,
    /// Whether a part is likely to outlast the next seals.
    pub is_lasting: fn(&Part) -> bool,
    /// Such rules sort files in another way.
    pub is_for_tests: bool,
}

impl Rules {
    const USUAL: Rules = Rules {
        changing_bucket_rows_min: 12_288,
        unit_rows_min: UNIT_ROWS_MIN,
        shrinkage_min: 8,
        rows_for_each_byte: 2.0,
        correction_gain_min: 6,
        touched_gain_min: 32,
        small_input_rows_max: 16_384,
        is_lasting: Part::is_large,
        is_for_tests: false,
    };
    /// What has run before with this very window is likelier to pay for its first partials.
    const REPEATED: Rules = Rules { changing_bucket_rows_min: 6144, ..Rules::USUAL };
    const FOR_TESTS: Rules = Rules {
        changing_bucket_rows_min: 0,
        unit_rows_min: 16,
        shrinkage_min: 1,
        rows_for_each_byte: 0.0,
        correction_gain_min: 1,
        touched_gain_min: 1,
        small_input_rows_max: 64,
        is_lasting: |part| part.stored_rows() >= 16,
        is_for_tests: true,
    };

    /// Whether the next commits will merge it into others.
    pub fn is_tail(&self, part: &Part) -> bool {
        part.stored_rows() < self.unit_rows_min / UNIT_OVER_TAIL
    }
}

impl Summary {
    pub fn new(
        store: Arc<Store>,
        driver: Arc<dyn Driver>,
        steps: Arc<dyn Steps>,
        decomposable: Decomposable,
        buckets: Vec<Bucket>,
        caching: Caching,
    ) -> Summary {
        let (key, mut tables) = (Key::of_summary(driver.program(), &decomposable), driver.purges().to_vec());
        let may_read = |input: &Input, table| !matches!(input, Input::Scan(scan) if scan.table != table);
        let inputs = &driver.program().inputs[decomposable.inputs.clone()];
        tables.retain(|purges| inputs.iter().any(|input| may_read(input, purges.table)));
        tables.sort_by_key(|purges| purges.table);
        // A listing names it by its first table.
        tables.sort_by_key(|purges| purges.table != decomposable.scan_in(driver.program()).table);
        let rules = match caching {
            Caching::Always => Rules::FOR_TESTS,
            Caching::Repeated => Rules::REPEATED,
            _ => Rules::USUAL,
        };
        let origin = Arc::new(Origin { summary: key.short(), tables });
        let shares = Vec::from_iter(decomposable.inputs.clone().filter_map(|input| share(&*driver, input)));
        let key = if shares.is_empty() { key } else { Key::of(&(key, shares)) };
        Summary { store, driver, steps, decomposable, buckets, key, rules, origin }
    }

    /// Of the tables that it may be made from.
    pub fn purges(&self) -> &[Purges] {
        &self.origin.tables
    }

    pub fn record(&self, value: &impl Serialize, cost_us: u32) -> Record {
        Record { bytes: encode(value), cost_us, origin: self.origin.clone() }
    }

    /// A record that is no partial.
    pub fn support(&self, value: &impl Serialize) -> Record {
        self.record(value, SUPPORT_COST_US)
    }

    /// A record of one input, which other summaries may use too.
    pub fn shared(&self, input: usize, bytes: Bytes) -> Record {
        Record { bytes, cost_us: SUPPORT_COST_US, origin: self.origin_of(input) }
    }

    pub fn origin_of(&self, input: usize) -> Arc<Origin> {
        let mut tables = self.origin.tables.clone();
        if let Input::Scan(scan) = self.input(input) {
            tables.retain(|purges| purges.table == scan.table);
        }
        Arc::new(Origin { summary: 0, tables })
    }

    pub fn input(&self, index: usize) -> &Input {
        &self.driver.program().inputs[index]
    }

    /// Names what is read of an input, and its types.
    pub fn described(&self, index: usize) -> Key {
        match self.input(index) {
            Input::Scan(scan) => Key::of(&(scan, share(&*self.driver, index))),
            Input::Exchange { .. } | Input::Files(_) => Key::of(&(self.key, index)),
        }
    }

    /// For a slice of the scan.
    pub fn opener(self: &Arc<Self>, slice: Slice) -> Arc<Open> {
        let summary = self.clone();
        Arc::new(move |request: Request| match request.morsel.clone() {
            Some(morsel) => summary.driver.open_slice(request, &slice.within(&summary.buckets[morsel])),
            None => summary.driver.open_slice(request, &slice),
        })
    }

    /// In Arrow's form.
    pub fn scan(&self, index: usize, slice: &Slice, runtime_filters: Vec<RuntimeFilter>) -> Chunks {
        self.driver.open_slice(Request { index, morsel: None, runtime_filters, grains: None }, slice)
    }

    pub fn count(&self, counts: PartialCounts) {
        self.driver.count(counts);
        self.store.count(self.origin.summary, self.decomposable.scan_in(self.driver.program()).table, counts);
    }
}

/// Names the rows that a skew split has of an input, unless those are all. The operators above the sub-plan have a say in
/// which columns are hashed, and in which way.
fn share(driver: &dyn Driver, input: usize) -> Option<impl Serialize + use<>> {
    let (split, program) = (driver.skew_split()?, driver.program());
    let by = program.split_by(input);
    (*by != SplitBy::Repeat).then(|| (split, input, by.clone(), program.is_split_in_scans()))
}

/// With no room to spare, which nothing would count.
pub fn encode(value: &impl Serialize) -> Bytes {
    postcard::to_stdvec(value).expect("a vector takes any bytes").into_boxed_slice().into()
}

pub fn decode<T: DeserializeOwned>(bytes: Option<Bytes>) -> Option<T> {
    postcard::from_bytes(&bytes?).ok()
}
