//! A table's columns and layout, and the SQL that creates it.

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
pub enum Type {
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

pub const MONEY: DataType = DataType::Decimal128(12, 2);

impl Table {
    pub fn new(name: &'static str, layout: Layout, columns: &[(&'static str, Type)]) -> Self {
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
        self.create_with(buckets, &["sort_by"])
    }

    /// A table that is sorted by time is also partitioned by it.
    pub fn create_partitioned_sql(&self, buckets: u32) -> String {
        self.create_with(buckets, &["sort_by", "partition_by"])
    }

    fn create_with(&self, buckets: u32, time_options: &[&str]) -> String {
        let options = match self.layout {
            Layout::Replicated => "replicated = true".to_owned(),
            Layout::Bucketed { by, group, sort_by } => {
                let option = |name| Some(format!(", {name} = '{}'", sort_by?));
                let by_time: String = time_options.iter().filter_map(option).collect();
                format!(
                    "bucket_by = '{by}', buckets = {buckets}, replicas = 3, colocate_with = '{group}'{by_time}"
                )
            }
        };
        format!("CREATE TABLE {} ({}) WITH ({options})", self.name, self.columns_sql())
    }
}
