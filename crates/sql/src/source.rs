//! One of the catalog's tables, or a submitted fragment's output, as DataFusion knows it.

use std::sync::Arc;

use arrow::datatypes::SchemaRef;
use berth_types::{FragmentId, TableState};
use datafusion::logical_expr::TableSource;

/// Its schema has the dropped columns too, so that a field's index is its column's position.
#[derive(Debug)]
pub struct Source(pub Arc<TableState>);

impl TableSource for Source {
    fn schema(&self) -> SchemaRef {
        self.0.table.schema()
    }
}

/// Another fragment's output.
pub struct Received {
    pub from: FragmentId,
    pub schema: SchemaRef,
}

impl TableSource for Received {
    fn schema(&self) -> SchemaRef {
        self.schema.clone()
    }
}
