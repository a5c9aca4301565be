//! What a table is, and the few numbers that the catalog keeps about its contents.

pub(crate) mod name;
pub(crate) mod plain_view;
pub(crate) mod stored_sql;
pub(crate) mod view;

use std::collections::BTreeMap;
use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::datatypes::{Field, Schema, SchemaRef};
use serde::{Deserialize, Serialize};

use self::view::View;
use crate::{Column, Error, GroupId, Head, Result, TableId, TimePartitions};

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Table {
    pub id: TableId,
    /// Its [key](crate::Name::key), which has its schema in it.
    pub name: String,
    pub columns: Vec<Column>,
    /// Whose bucket map says where the table is. A replicated table's has one bucket.
    pub group: GroupId,
    pub layout: Layout,
    /// The columns that each segment is sorted by, ascending with NULLs last.
    pub sort_by: Vec<usize>,
    #[serde(default)]
    pub partitioning: Option<TimePartitions>,
    /// If it is a materialized view. It then has no rows of its own, and its layout means nothing.
    #[serde(default)]
    pub view: Option<Box<View>>,
    /// Empty if it has none. It contains the bucket key, so a key's rows all meet in one bucket.
    #[serde(default)]
    pub primary_key: Vec<usize>,
    /// An upsert or a delete from a feed is ignored if it is older, by this column, than the row that it meets.
    #[serde(default)]
    pub version_by: Option<usize>,
    #[serde(default)]
    pub indexes: Vec<Index>,
    /// `None` is `public`.
    #[serde(default)]
    pub schema: Option<String>,
    /// If it is a plain view, which has no rows either.
    #[serde(default)]
    pub plain_view: Option<Box<crate::PlainView>>,
    #[serde(default)]
    pub comment: Option<String>,
    /// By position.
    #[serde(default)]
    pub column_comments: BTreeMap<usize, String>,
    /// That of its primary key's constraint, unless it is the default one, which follows the table's.
    #[serde(default)]
    pub key_name: Option<String>,
}

/// Workers keep track of where each value of its first column is. No answer depends on it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Index {
    pub name: String,
    pub columns: Vec<usize>,
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Layout {
    Bucketed {
        key: Vec<usize>,
        buckets: u32,
    },
    #[default]
    Replicated,
}

/// A table as of one version.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct TableState {
    pub table: Arc<Table>,
    /// One for each bucket.
    pub buckets: Vec<BucketState>,
    pub rows: u64,
    pub bytes: u64,
    /// One for each column. Estimates for planning: no answer may depend on them.
    pub columns: Vec<ColumnStats>,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BucketState {
    pub head: Head,
    pub rows: u64,
    /// As Arrow in memory, which says more about work than the compressed size does.
    pub bytes: u64,
}

#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct ColumnStats {
    /// Least and greatest value: days for a date, microseconds for a timestamp, none for text.
    pub range: Option<(f64, f64)>,
    pub distinct: u64,
    pub nulls: u64,
    #[serde(default)]
    pub spread: Spread,
}

/// How a column's values, apart from NULL, are uneven. It is empty if they are not known to be.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Spread {
    /// The fingerprints of the commonest, each with its fraction of the rows.
    pub common: Vec<(u16, f32)>,
    /// A histogram, with equally many rows between each two neighbours. In the units of [`ColumnStats::range`].
    pub quantiles: Vec<f64>,
}

impl Spread {
    pub fn fingerprint(hash: u64) -> u16 {
        hash as u16
    }
}

impl Table {
    pub fn schema(&self) -> SchemaRef {
        let field = |column: &Column| Field::new(&column.name, column.kind.arrow(), column.nullable);
        Arc::new(Schema::new(self.columns.iter().map(field).collect::<Vec<_>>()))
    }

    /// The columns that statements see, each with its position.
    pub fn visible_columns(&self) -> impl Iterator<Item = (usize, &Column)> {
        self.columns.iter().enumerate().filter(|(_, column)| column.is_visible())
    }

    /// The columns that a row is deleted by: the primary key, or else all that are visible.
    pub fn identity(&self) -> Vec<usize> {
        match self.primary_key.is_empty() {
            true => self.visible_columns().map(|(position, _)| position).collect(),
            false => self.primary_key.clone(),
        }
    }

    /// The position of the visible column that has this name.
    pub fn position(&self, name: &str) -> Option<usize> {
        self.visible_columns().find(|(_, column)| column.name == name).map(|(position, _)| position)
    }

    /// For [`Scan::definitions`](crate::Scan::definitions): without names, defaults and modifiers, which do not affect a read.
    pub fn definitions(&self, positions: impl IntoIterator<Item = usize>) -> BTreeMap<usize, Column> {
        let stored = |at: usize| {
            (at, Column { name: String::new(), default: None, modifier: None, ..self.columns[at].clone() })
        };
        positions.into_iter().map(stored).collect()
    }

    /// Whether it can [`conform`](Table::conform) the rows of `earlier`, another definition of the same table.
    pub fn holds(&self, earlier: &Table) -> bool {
        self.columns.len() >= earlier.columns.len()
            && self.columns.iter().zip(&earlier.columns).all(|(column, earlier)| column.holds(earlier))
    }

    /// Rows of this or an earlier definition of the table, with this one's columns.
    pub fn conform(&self, rows: &RecordBatch) -> Result<RecordBatch> {
        let columns = self.columns.iter().enumerate();
        let values = columns.map(|(at, column)| column.conform(rows.columns().get(at), rows.num_rows()));
        RecordBatch::try_new(self.schema(), values.collect::<Result<_>>()?).map_err(Error::internal)
    }

    /// Whether its rows may expire sooner than under `earlier`, another definition of the same table.
    pub fn expires_sooner_than(&self, earlier: &Table) -> bool {
        let [own, earlier] =
            [self, earlier].map(|table| table.partitioning.and_then(|it| Some((it.retention?, it.interval))));
        own.is_some_and(|own| {
            earlier.is_none_or(|earlier| !(own.0.covers(earlier.0) && own.1.covers(earlier.1)))
        })
    }

    /// Whether it has a default for a column that is dropped `now`, in this or a later definition of the same table.
    pub fn has_dropped_defaults(&self, now: &Table) -> bool {
        let mut columns = self.columns.iter().zip(&now.columns);
        columns.any(|(own, now)| now.is_dropped && (own.default.is_some() || own.missing.is_some()))
    }

    /// As a copy of it may be, since no row of that is older than any column.
    pub fn without_dropped_defaults(&self, now: &Table) -> Table {
        let mut table = self.clone();
        for (own, _) in table.columns.iter_mut().zip(&now.columns).filter(|(_, now)| now.is_dropped) {
            (own.default, own.missing) = (None, None);
        }
        table
    }

    pub fn is_laid_out_as(&self, other: &Table) -> bool {
        (self.group, &self.layout, &self.sort_by) == (other.group, &other.layout, &other.sort_by)
    }

    pub fn buckets(&self) -> u32 {
        match self.layout {
            Layout::Bucketed { buckets, .. } => buckets,
            Layout::Replicated => 1,
        }
    }
}

impl TableState {
    pub fn empty(table: Arc<Table>) -> TableState {
        let buckets = vec![BucketState::default(); table.buckets() as usize];
        TableState {
            buckets,
            rows: 0,
            bytes: 0,
            columns: vec![ColumnStats::default(); table.columns.len()],
            table,
        }
    }
}
