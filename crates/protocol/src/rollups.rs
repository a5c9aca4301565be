//! How a worker learns which rollups to build. A recipe is a plan, so it asks a coordinator of its own build.

use berth_types::{ClusterId, Recipe, Result, RollupId, TableId};
use serde::{Deserialize, Serialize};

use crate::call;

/// Asks for the committed materialized views, but for those that cannot be compiled.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct ListRollups {
    pub cluster: ClusterId,
}
call!(62, Bulk, ListRollups => Result<Vec<WantedRollup>>, false);

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct WantedRollup {
    pub view: TableId,
    pub fact_table: TableId,
    /// None while the coordinator has yet to compile the view.
    pub rollup: Option<RollupId>,
}

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct FetchRecipe {
    pub view: TableId,
    pub rollup: RollupId,
}
call!(63, Bulk, FetchRecipe => Result<Recipe>, false);
