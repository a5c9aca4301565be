//! How coordinators share the work of planning.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::call;

/// Asks for what a planner makes of `job`. The reply is None if the caller had better plan it itself.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct AskForPlan {
    pub user: String,
    pub job: Bytes,
    /// A digest of the tables that the job may name, as the caller has them.
    pub basis: u128,
}
call!(200, Bulk, AskForPlan => Option<Bytes>, false);

impl AskForPlan {
    pub const SINCE_FEATURE_VERSION: u32 = 8;
}
