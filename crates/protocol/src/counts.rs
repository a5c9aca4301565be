//! How many rows a worker's replicas have. The catalog knows only bounds, for a bucket with unsealed deletes.

use berth_types::{Head, ReplicaKey, Result};
use serde::{Deserialize, Serialize};

use crate::call;
use crate::data::Addressee;

/// The reply has None for each head that the worker lacks.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct CountRows {
    pub to: Addressee,
    pub heads: Vec<(ReplicaKey, Head)>,
}
call!(48, Bulk, CountRows => Result<Vec<Option<u64>>>, false);
