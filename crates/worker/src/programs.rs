//! Decoded programs. Dashboards repeat their queries, and decoding costs more than a small run does.

use std::sync::Arc;

use berth_engine::Body;
use berth_plan::{Error, Program, Result};
use bytes::Bytes;
use quick_cache::sync::Cache;

const PROGRAMS_MAX: usize = 512;
/// Larger ones carry their data with them, as `VALUES` does, and are not seen twice.
const PROGRAM_BYTES_MAX: usize = 64 << 10;

pub struct Prepared {
    pub program: Program,
    pub body: Body,
}

/// Keyed by the whole encoding, so that no collision can run the wrong plan.
pub struct Programs(Cache<Bytes, Arc<Prepared>>);

impl Programs {
    pub fn new() -> Programs {
        Programs(Cache::new(PROGRAMS_MAX))
    }

    pub fn prepare(&self, encoded: &Bytes) -> Result<Arc<Prepared>> {
        if let Some(prepared) = self.0.get(encoded) {
            return Ok(prepared);
        }
        let program: Program = postcard::from_bytes(encoded).map_err(Error::internal)?;
        let prepared = Arc::new(Prepared { body: Body::decode(&program.body)?, program });
        if encoded.len() <= PROGRAM_BYTES_MAX {
            self.0.insert(encoded.clone(), prepared.clone());
        }
        Ok(prepared)
    }
}
