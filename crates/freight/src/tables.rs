//! The tables' columns and layouts.

use std::sync::Arc;

use arrow::datatypes::{DataType, Field, Schema, SchemaRef, TimeUnit};

#[derive(Clone, Debug)]
pub struct Table {
    pub name: &'static str,
    pub schema: SchemaRef,
    pub layout: Layout,
    columns: Vec<(&'static str, Type)>,
}

#[derive(Clone, Copy, Debug)]
pub enum Layout {
    Replicated,
    Bucketed { by: &'static str, group: &'static str, sort_by: Option<&'static str> },
}

#[derive(Clone, Copy, Debug)]
enum Type {
    Boolean,
    Integer,
    Bigint,
    Double,
    Money,
    Varchar,
    Date,
    Timestamp,
}

impl Type {
    fn spellings(self) -> (&'static str, DataType) {
        match self {
            Self::Boolean => ("BOOLEAN", DataType::Boolean),
            Self::Integer => ("INTEGER", DataType::Int32),
            Self::Bigint => ("BIGINT", DataType::Int64),
            Self::Double => ("DOUBLE PRECISION", DataType::Float64),
            Self::Money => ("DECIMAL(12, 2)", MONEY),
            Self::Varchar => ("VARCHAR", DataType::Utf8),
            Self::Date => ("DATE", DataType::Date32),
            Self::Timestamp => ("TIMESTAMP", DataType::Timestamp(TimeUnit::Microsecond, None)),
        }
    }
}

pub(crate) const MONEY: DataType = DataType::Decimal128(12, 2);

impl Table {
    fn new(name: &'static str, layout: Layout, columns: &[(&'static str, Type)]) -> Self {
        let fields = columns.iter().map(|(name, kind)| Field::new(*name, kind.spellings().1, true));
        let schema = Arc::new(Schema::new(fields.collect::<Vec<_>>()));
        Self { name, schema, layout, columns: columns.to_vec() }
    }

    /// The column list of CREATE TABLE, in standard SQL.
    pub fn columns_sql(&self) -> String {
        let columns = self.columns.iter().map(|(name, kind)| format!("{name} {}", kind.spellings().0));
        columns.collect::<Vec<_>>().join(", ")
    }

    pub fn create_sql(&self, buckets: u32) -> String {
        let options = match self.layout {
            Layout::Replicated => "replicated = true".to_owned(),
            Layout::Bucketed { by, group, sort_by } => {
                let sort_by = sort_by.map(|column| format!(", sort_by = '{column}'")).unwrap_or_default();
                format!(
                    "bucket_by = '{by}', buckets = {buckets}, replicas = 3, colocate_with = '{group}'{sort_by}"
                )
            }
        };
        format!("CREATE TABLE {} ({}) WITH ({options})", self.name, self.columns_sql())
    }
}

#[rustfmt::skip]
pub fn tables() -> Vec<Table> {
    use Type::*;
    let bucketed = |by, group, sort_by| Layout::Bucketed { by, group, sort_by };
    vec![
        Table::new("ports", Layout::Replicated, &[
            ("port_id", Integer), ("port_name", Varchar), ("region", Varchar),
        ]),
        Table::new("carriers", Layout::Replicated, &[
            ("carrier_id", Integer), ("carrier_name", Varchar), ("transport", Varchar),
        ]),
        Table::new("customers", bucketed("customer_id", "account", None), &[
            ("customer_id", Bigint), ("customer_name", Varchar), ("segment", Varchar), ("region", Varchar),
            ("manager_id", Integer),
        ]),
        Table::new("shipments", bucketed("customer_id", "account", Some("booked_on")), &[
            ("customer_id", Bigint), ("shipment_id", Bigint), ("booked_on", Date), ("promised_on", Date),
            ("delivered_on", Date), ("status", Varchar), ("origin_port", Integer),
            ("destination_port", Integer), ("carrier_id", Integer), ("containers", Integer),
            ("weight_kg", Double), ("quoted", Money),
        ]),
        Table::new("charges", bucketed("customer_id", "account", Some("charged_on")), &[
            ("customer_id", Bigint), ("shipment_id", Bigint), ("charged_on", Date), ("kind", Varchar),
            ("amount", Money), ("paid", Boolean),
        ]),
        Table::new("scans", bucketed("shipment_id", "shipment", Some("scanned_at")), &[
            ("shipment_id", Bigint), ("scanned_at", Timestamp), ("port_id", Integer), ("milestone", Varchar),
            ("dwell_hours", Integer),
        ]),
        Table::new("claims", bucketed("claim_id", "claim", Some("filed_on")), &[
            ("claim_id", Bigint), ("shipment_id", Bigint), ("customer_id", Bigint), ("filed_on", Date),
            ("reason", Varchar), ("amount", Money),
        ]),
    ]
}
