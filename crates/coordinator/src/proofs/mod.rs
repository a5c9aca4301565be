//! What a coordinator remembers of each [claim](Claim): the ranges that it has tested, and what its proofs cost.

mod ledger;
mod ranges;

use std::convert::Infallible;
use std::sync::Arc;

use arrow::array::RecordBatch;
use berth_planner::Claim;
use berth_types::{Result, TableState};
use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::registry::Registry;
use quick_cache::sync::Cache;
use quick_cache::{OptionsBuilder, Weighter};
use tokio::sync::Semaphore;

pub use self::ledger::{Decision, Ledger};
pub use self::ranges::Query;
use self::ranges::Ranges;

/// A ledger takes under a kilobyte. It outlasts its ranges, so that no claim is twice priced as new.
const LEDGERS_MAX: usize = 16_384;
/// Those of a large table take about 600 kB.
const RANGES_BYTES: usize = 32 << 20;
/// Of the proofs that may read a whole table.
const FIRST_PROOFS_AT_ONCE: usize = 2;

pub struct Proofs {
    ledgers: Cache<Claim, Arc<Mutex<Ledger>>>,
    /// Each with its bytes after the last proof.
    ranges: Cache<Claim, (SharedRanges, usize), ByBytes>,
    pub first_proofs: Arc<Semaphore>,
    made: Counter,
    tested_rows: Counter,
    pub cpu_us: Counter,
}

/// Proofs take turns, so that each finds what the last has tested.
type SharedRanges = Arc<tokio::sync::Mutex<Ranges>>;

#[derive(Clone)]
struct ByBytes;

impl Weighter<Claim, (SharedRanges, usize)> for ByBytes {
    fn weight(&self, _: &Claim, (_, bytes): &(SharedRanges, usize)) -> u64 {
        *bytes as u64
    }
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
        let mut one_shard = OptionsBuilder::new();
        one_shard.shards(1).estimated_items_capacity(LEDGERS_MAX).weight_capacity(RANGES_BYTES as u64);
        let one_shard = one_shard.build().expect("both are given");
        Proofs {
            ledgers: Cache::new(LEDGERS_MAX),
            ranges: Cache::with_options(one_shard, ByBytes, Default::default(), Default::default()),
            first_proofs: Arc::new(Semaphore::new(FIRST_PROOFS_AT_ONCE)),
            made,
            tested_rows,
            cpu_us,
        }
    }

    /// Its table has so many `rows`.
    pub fn ledger(&self, claim: &Claim, rows: u64) -> Arc<Mutex<Ledger>> {
        let new = || Ok::<_, Infallible>(Arc::new(Ledger::new(rows).into()));
        let Ok(ledger) = self.ledgers.get_or_insert_with(claim, new);
        ledger
    }

    /// Whether a proof would find some ranges tested.
    pub fn has_ranges(&self, claim: &Claim) -> bool {
        self.ranges.contains_key(claim)
    }

    /// See [`Ranges::prove`].
    pub async fn prove<F: Future<Output = Result<Vec<RecordBatch>>>>(
        &self,
        claim: &Claim,
        state: &TableState,
        ask: impl Fn(String, Query) -> F,
    ) -> Result<bool> {
        let new = || Ok::<_, Infallible>((SharedRanges::default(), Ranges::default().bytes()));
        let Ok((shared, _)) = self.ranges.get_or_insert_with(claim, new);
        let mut ranges = shared.lock().await;
        let outcome = ranges.prove(claim, state, ask, &self.tested_rows).await;
        self.ranges.insert(claim.clone(), (shared.clone(), ranges.bytes()));
        self.made.inc();
        outcome
    }
}
