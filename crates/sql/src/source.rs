//! One of the catalog's tables, or a submitted fragment's output, as DataFusion knows it.

use std::sync::Arc;

use arrow::datatypes::SchemaRef;
use berth_types::{FragmentId, TableState};
use datafusion::logical_expr::TableSource;

/// Some columns of a table.
#[derive(Debug, Clone)]
pub struct Source {
    pub state: Arc<TableState>,
    /// In the table, for each field of the schema.
    pub positions: Vec<usize>,
    schema: SchemaRef,
}

impl Source {
    pub fn new(state: Arc<TableState>, positions: Vec<usize>) -> Source {
        let schema = state.table.schema().project(&positions).expect("they are the table's").into();
        Source { state, positions, schema }
    }

    /// With the dropped columns too, so that a field's index is its column's position.
    pub fn whole(state: Arc<TableState>) -> Source {
        let positions = (0..state.table.columns.len()).collect();
        Source::new(state, positions)
    }

    /// `schema` differs from its own only in names.
    pub(crate) fn named_as(&self, schema: SchemaRef) -> Source {
        Source { schema, ..self.clone() }
    }
}

impl TableSource for Source {
    fn schema(&self) -> SchemaRef {
        self.schema.clone()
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
