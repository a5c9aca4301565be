//! Decoded fragment plans. Decoding costs more than a small run does.
//!
//! A dashboard repeats its query with other dates and keys. Those end up in the ranges of its scans, which
//! are outside the fragment plan, so the plan is the same each time.

use std::sync::Arc;

use berth_exec::FragmentPlan;
use berth_types::{Error, Program, Result};
use bytes::Bytes;
use quick_cache::Weighter;
use quick_cache::sync::Cache;

const PLANS_MAX: usize = 512;
/// No query counts these.
const CACHED_BYTES_MAX: usize = 16 << 20;
/// Larger ones carry their data with them, as `VALUES` does, and are not seen twice.
const PLAN_BYTES_MAX: usize = 64 << 10;

pub struct Prepared {
    pub program: Program,
    pub plan: Arc<FragmentPlan>,
}

/// Keyed by the whole encoding, so that no collision can run the wrong plan.
pub struct PlanCache(Cache<Bytes, Arc<FragmentPlan>, Size>);

#[derive(Clone)]
struct Size;

impl Weighter<Bytes, Arc<FragmentPlan>> for Size {
    fn weight(&self, encoded: &Bytes, plan: &Arc<FragmentPlan>) -> u64 {
        (2 * encoded.len() + plan.structure_bytes()) as u64
    }
}

impl PlanCache {
    pub fn new() -> PlanCache {
        PlanCache(Cache::with_weighter(PLANS_MAX, CACHED_BYTES_MAX as u64, Size))
    }

    /// What to reserve for [`PlanCache::prepare`]. A small plan is within what each thread may have for expressions.
    pub fn decoding_bytes(encoded_program: &[u8]) -> Result<usize> {
        if encoded_program.len() <= PLAN_BYTES_MAX {
            return Ok(0);
        }
        let program: Program = postcard::from_bytes(encoded_program).map_err(Error::internal)?;
        FragmentPlan::decoding_bytes(&program.plan)
    }

    pub fn prepare(&self, encoded_program: &[u8]) -> Result<Prepared> {
        let program: Program = postcard::from_bytes(encoded_program).map_err(Error::internal)?;
        Ok(Prepared { plan: self.plan(&program.plan)?, program })
    }

    pub fn plan(&self, encoded: &Bytes) -> Result<Arc<FragmentPlan>> {
        if let Some(plan) = self.0.get(encoded) {
            return Ok(plan);
        }
        let plan = Arc::new(FragmentPlan::decode(encoded)?);
        if encoded.len() <= PLAN_BYTES_MAX {
            self.0.insert(encoded.clone(), plan.clone());
        }
        Ok(plan)
    }
}
