//! PostgreSQL's dialect.

pub mod ast;
pub mod bind;
pub mod bounds;
pub mod desugar;
pub mod error;
pub mod functions;
pub mod literals;
pub mod parse;
pub mod reference;
mod repair;
mod resolve;
pub mod rewrite;
pub mod rules;
pub mod search;
pub mod session;
pub mod suffix;
pub mod typing;
pub mod values;

use std::collections::BTreeMap;
use std::sync::Arc;

use arrow::datatypes::{DataType, SchemaRef};
use berth_types::TableState;

pub use error::{error, planning_error};
pub use resolve::column_name;

/// By name.
pub type Tables = BTreeMap<String, Arc<TableState>>;

/// What a statement takes and gives.
#[derive(Debug, Clone)]
pub struct Description {
    /// `None` where the statement does not say.
    pub parameters: Vec<Option<DataType>>,
    pub schema: SchemaRef,
}
