//! SQL and submitted plans to a fragment graph. `README.md` beside this crate has the goals and the rules.

mod options;

use std::collections::BTreeMap;
use std::sync::Arc;

use arrow::datatypes::{DataType, SchemaRef};
use berth_plan::{Code, Graph, Result, Table, TableState};
use datafusion::common::ScalarValue;

pub use options::{JoinStrategy, Options};

/// By name.
pub type Tables = BTreeMap<String, Arc<TableState>>;

#[derive(Debug, Clone)]
pub struct Plan {
    pub graph: Graph,
    /// Every table that it reads. The plan is good for as long as these exist.
    pub tables: Vec<Arc<Table>>,
    /// The result's rows are for this table, and have exactly its column types and order.
    pub insert_into: Option<Arc<Table>>,
    /// False if it holds a value that is only good for one run, such as that of `now()`.
    pub reusable: bool,
}

#[derive(Debug, Clone)]
pub struct Description {
    /// `None` where the statement does not say.
    pub parameters: Vec<Option<DataType>>,
    pub schema: SchemaRef,
}

/// Plans a query or an INSERT.
pub async fn plan(
    _sql: &str,
    _parameters: &[ScalarValue],
    _tables: &Tables,
    _options: &Options,
) -> Result<Plan> {
    Err(Code::Unsupported.error("SQL is not planned yet"))
}

/// What a statement takes and gives, without planning how to run it.
pub async fn describe(_sql: &str, _tables: &Tables) -> Result<Description> {
    Err(Code::Unsupported.error("SQL is not planned yet"))
}
