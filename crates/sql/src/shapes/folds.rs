//! The values of computed constants. All the queries of a page compute the same ends for their window of time.

use datafusion::common::Result;
use quick_cache::sync::Cache;

use super::slot::Test;
use crate::literals::Zone;
use crate::optimise::Optimiser;

const TESTS_MAX: usize = 256;
const TEST_BYTES_MAX: usize = 4 << 10;

/// By the test, the session's zone and the clock's period. Each says whether it has read the clock.
pub struct Folds(Cache<(Test, Zone, i64), (Test, bool)>);

impl Folds {
    pub fn new() -> Folds {
        Folds(Cache::new(TESTS_MAX))
    }

    /// The test with a literal for each constant, and whether that is only right for now.
    pub fn folded(&self, test: Test, optimiser: &Optimiser) -> Result<(Test, bool)> {
        let period = test.computed().filter(|_| test.bytes() <= TEST_BYTES_MAX);
        let period = period.and_then(|test| optimiser.period_of_value(test));
        let key = period.map(|period| (test.clone(), optimiser.zone().clone(), period));
        if let Some(known) = key.as_ref().and_then(|key| self.0.get(key)) {
            return Ok(known);
        }
        let mut reads_clock = false;
        let folded = test.folded(|value| {
            let (constant, is_of_clock) = optimiser.fold(value)?;
            reads_clock |= is_of_clock;
            Ok(constant)
        })?;
        if let Some(key) = key.filter(|_| folded.bytes() <= TEST_BYTES_MAX) {
            self.0.insert(key, (folded.clone(), reads_clock));
        }
        Ok((folded, reads_clock))
    }
}
