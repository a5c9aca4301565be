//! Where a write is asked to be made, and where it is.

use std::sync::Arc;

use arrow::datatypes::SchemaRef;
use berth_types::Table;
use berth_writer::Delegation;

/// Where the rows of a write are to be encoded.
#[derive(Debug, Clone)]
pub enum Site {
    /// Also for a query, whose rows all come here.
    Coordinator,
    /// On the workers if it is a change, and likely to be large.
    BySize,
    /// On the workers if it is a change.
    Workers,
    /// On the workers, for a draft that has been made of the query's `columns`.
    NewTable { table: Arc<Table>, columns: SchemaRef },
    /// On the workers, which copy a table to a draft. The source is only there to be listed.
    Copy { from: Arc<Table>, into: Arc<Table> },
}

/// What has come of a request's [`Site`].
#[derive(Default)]
pub enum Writing {
    #[default]
    Here,
    /// If the rows turn out many, it is worth starting again on the workers.
    HereIfSmall,
    /// The rows are in the form of [`berth_writer::Relayed`].
    OnWorkers(Delegation),
}
