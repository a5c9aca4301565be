//! Results as Arrow for clients.

use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::datatypes::{Field, FieldRef, Schema, SchemaRef};
use berth_binder::outputs::Output;
use berth_coordinator::{Charge, Quota};
pub use berth_sql::values::portable;
use berth_sql::values::portable_type;
use berth_types::{Result, batch_bytes};

pub fn portable_schema(schema: &Schema) -> SchemaRef {
    let field = |field: &FieldRef| {
        Field::new(field.name(), portable_type(field.data_type(), Output::places(field)), true)
    };
    Arc::new(Schema::new(Vec::from_iter(schema.fields().iter().map(field))))
}

/// For the copies that it takes to send a batch as Arrow. A result's own charge covers those of the usual size.
pub fn charge_copies(batch: &RecordBatch, quota: &Quota) -> Result<Charge> {
    const USUAL_BYTES: usize = 2 << 20;
    quota.charge(2 * batch_bytes(batch).saturating_sub(USUAL_BYTES))
}
