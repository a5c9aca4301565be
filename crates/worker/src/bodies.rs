//! Decoded bodies. Decoding costs more than a small run does.
//!
//! A dashboard repeats its query with other dates and keys. Those end up in the ranges of its scans, which
//! are outside the body, so the body is the same each time.

use std::sync::Arc;

use berth_exec::FragmentPlan;
use berth_types::{Error, Program, Result};
use bytes::Bytes;
use quick_cache::sync::Cache;

const BODIES_MAX: usize = 512;
/// Larger ones carry their data with them, as `VALUES` does, and are not seen twice.
const BODY_BYTES_MAX: usize = 64 << 10;

pub struct Prepared {
    pub program: Program,
    pub body: Arc<FragmentPlan>,
}

/// Keyed by the whole encoding, so that no collision can run the wrong plan.
pub struct Bodies(Cache<Bytes, Arc<FragmentPlan>>);

impl Bodies {
    pub fn new() -> Bodies {
        Bodies(Cache::new(BODIES_MAX))
    }

    pub fn prepare(&self, encoded_program: &[u8]) -> Result<Prepared> {
        let program: Program = postcard::from_bytes(encoded_program).map_err(Error::internal)?;
        if let Some(body) = self.0.get(&program.body) {
            return Ok(Prepared { program, body });
        }
        let body = Arc::new(FragmentPlan::decode(&program.body)?);
        if program.body.len() <= BODY_BYTES_MAX {
            self.0.insert(program.body.clone(), body.clone());
        }
        Ok(Prepared { program, body })
    }
}
