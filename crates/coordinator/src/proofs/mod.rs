//! What a coordinator remembers of each [claim](Claim): the ranges that it has tested, and what its proofs cost.

mod ledger;
mod ranges;

use std::convert::Infallible;
use std::sync::Arc;

use berth_planner::Claim;
use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::registry::Registry;
use quick_cache::sync::Cache;

pub use self::ledger::Decision;
use self::ledger::Ledger;
pub use self::ranges::Query;
use self::ranges::Ranges;

/// One of a large table takes about 400 kB.
const CLAIMS_MAX: usize = 64;

pub struct Proofs {
    claims: Cache<Claim, Arc<Record>>,
    pub made: Counter,
    pub tested_rows: Counter,
    pub cpu_us: Counter,
}

pub struct Record {
    pub ledger: Mutex<Ledger>,
    /// Proofs take turns, so that each finds what the last has tested.
    pub ranges: tokio::sync::Mutex<Ranges>,
}

impl Proofs {
    pub fn new(registry: &mut Registry) -> Proofs {
        let [made, tested_rows, cpu_us]: [Counter; 3] = Default::default();
        registry.register("berth_key_proofs", "Proofs of a key at a version", made.clone());
        registry.register(
            "berth_key_proof_tested_rows",
            "The rows that those tested anew",
            tested_rows.clone(),
        );
        registry.register("berth_key_proof_microseconds", "The workers' CPU time for proofs", cpu_us.clone());
        Proofs { claims: Cache::new(CLAIMS_MAX), made, tested_rows, cpu_us }
    }

    /// Its table has so many `rows`.
    pub fn record(&self, claim: &Claim, rows: u64) -> Arc<Record> {
        let new = || Arc::new(Record { ledger: Ledger::new(rows).into(), ranges: Default::default() });
        let Ok(record) = self.claims.get_or_insert_with(claim, || Ok::<_, Infallible>(new()));
        record
    }
}
