//! What the rows of an INSERT, UPDATE, DELETE or MERGE mean. Each is planned as a query (`berth_binder::bind::change`), which
//! gives one row for each row that the statement affects:
//!
//! ```text
//! UPDATE t SET n = n + 1 RETURNING n * 2       action    old key   new row   returned
//!                                              Replace   7         7, 41     82
//! ```
//!
//! A `SELECT ... FOR UPDATE` is one too: it replaces its rows by themselves, and returns its outputs.
//!
//! The *old key* is the table's [identity](Table::identity), and the *new row* has all of its columns. A statement
//! that never deletes has no old key, and one that never adds has no new row.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, BooleanArray, RecordBatch};
use arrow::compute::filter_record_batch;
use arrow::datatypes::{Int16Type, Schema, SchemaRef};
pub use berth_types::ChangeKind as Kind;
use berth_types::{Code, Column, Error, Result, Table, TableId};
use serde::{Deserialize, Serialize};

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Change {
    pub table: Arc<Table>,
    pub kind: Kind,
    /// Whether a new row can have a primary key that is taken.
    pub may_duplicate_key: bool,
    pub needs: Needs,
    /// Whether its new rows are the old ones, and are only there to conflict with other transactions'.
    pub only_locks: bool,
    /// The times of the partitions that an INSERT OVERWRITE drops first, and that all its rows must be in.
    pub overwritten: Vec<Range<i64>>,
    /// If many runs of it can be one query. That returns, for each row that it affects, the place of its run.
    pub batching: Option<Batching>,
    pub original: Option<Box<Original>>,
    /// Of a labelled load of files: the columns that they fill, and whether each has a default. For each that has,
    /// the new row is followed by a boolean, which says whether its value was sent.
    pub digested: Vec<(usize, bool)>,
}

/// A [`Change`] as workers get it, who may be of an earlier release.
#[derive(Serialize, Deserialize)]
#[serde(remote = "Change")]
pub(crate) struct ForWorkers {
    table: Arc<Table>,
    kind: Kind,
    may_duplicate_key: bool,
    needs: Needs,
    only_locks: bool,
    overwritten: Vec<Range<i64>>,
    batching: Option<Batching>,
    #[serde(skip)]
    original: Option<Box<Original>>,
    digested: Vec<(usize, bool)>,
}

/// The table whose keys and versions an INSERT copies, at most in other types.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Original {
    pub table: TableId,
    /// Where those columns are in the copy, and in the original.
    pub columns: Vec<(usize, usize)>,
    /// Those that are first cast to a precision or a length of its own, each with a column of that type.
    pub casts: Vec<(usize, Column)>,
    /// The other columns of the copy's key, each with the SQL of the value that all rows get. None stands for its default.
    pub gained: Vec<(usize, Option<String>)>,
    /// Whether it takes every row.
    pub is_whole: bool,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Batching {
    /// Two runs write different rows if one of these parameters differs, by more than trailing spaces.
    pub key: Vec<usize>,
    /// Whether one query may have several runs that write the same row.
    pub takes_repeats: bool,
}

/// The privileges that a statement needs on its table, whether or not any row comes to use them.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Needs {
    pub select: bool,
    pub insert: bool,
    pub update: bool,
    pub delete: bool,
    /// The columns that its own text reads, fills and sets, on which those privileges will do too.
    pub read: BTreeSet<usize>,
    pub inserted: BTreeSet<usize>,
    pub updated: BTreeSet<usize>,
}

/// What is to be done with one row.
#[derive(Debug, Clone, Copy)]
pub enum Action {
    Add,
    Delete,
    Replace,
    /// Another row of the result affects the same row of the table.
    Repeated,
    /// A later run of its batch replaces it, so its values are only checked.
    Overwritten,
    /// The table's policies do not allow its new row.
    Forbidden,
    /// They do not allow the row that it has met to be changed.
    Protected,
}

/// One batch of a change's result, taken apart.
pub struct Parts {
    pub old_keys: Vec<ArrayRef>,
    pub new_rows: Vec<ArrayRef>,
    /// Of a result with no deletes, if any row is.
    pub are_overwritten: Option<BooleanArray>,
}

impl Change {
    fn old_key(&self) -> Range<usize> {
        let deletes = matches!(self.kind, Kind::Delete | Kind::Replace);
        1..1 + if deletes { self.table.identity().len() } else { 0 }
    }

    fn new_row(&self) -> Range<usize> {
        let start = self.old_key().end;
        start..start + if self.kind == Kind::Delete { 0 } else { self.table.columns.len() }
    }

    /// Where the columns of RETURNING start.
    pub fn first_returned(&self) -> usize {
        self.new_row().end + self.digested.iter().filter(|(_, has_default)| *has_default).count()
    }

    /// The [digested](Change::digested) columns, each with the rows of the `result` that were sent a value, unless all were.
    pub fn sent<'a>(&self, result: &'a RecordBatch) -> Vec<(usize, Option<&'a BooleanArray>)> {
        let mut flags = result.columns()[self.new_row().end..].iter().map(|it| it.as_boolean());
        self.digested
            .iter()
            .map(|&(at, has_default)| (at, has_default.then(|| flags.next()).flatten()))
            .collect()
    }

    /// The columns of RETURNING, among those of the `result`. None if the statement has no RETURNING.
    pub fn returned(&self, result: &Schema) -> SchemaRef {
        Arc::new(Schema::new(result.fields()[self.first_returned()..].to_vec()))
    }

    pub fn returned_rows(&self, result: &RecordBatch) -> Result<RecordBatch> {
        result.project(&Vec::from_iter(self.first_returned()..result.num_columns())).map_err(Error::internal)
    }

    pub fn split(&self, result: &RecordBatch) -> Result<Parts> {
        let actions = result.column(0).as_primitive::<Int16Type>();
        if actions.values().contains(&(Action::Repeated as i16)) {
            return Err(Code::Cardinality.error(format!(
                "the statement cannot affect a row of \"{}\" a second time: make sure that no two of its source \
                 rows have one key, or match one row",
                self.table.name
            )));
        }
        let violations = [(Action::Protected, " (USING expression)"), (Action::Forbidden, "")];
        if let Some((_, clause)) = violations.iter().find(|(it, _)| actions.values().contains(&(*it as i16)))
        {
            let table = self.table.local_name();
            return Err(Code::Forbidden
                .error(format!("new row violates row-level security policy{clause} for table \"{table}\"")));
        }
        let project =
            |columns: Range<usize>| result.project(&Vec::from_iter(columns)).map_err(Error::internal);
        let unless = |left_out: &[Action], columns| {
            let wanted =
                BooleanArray::from_unary(actions, |each| left_out.iter().all(|it| each != *it as i16));
            Ok(filter_record_batch(&project(columns)?, &wanted).map_err(Error::internal)?.columns().to_vec())
        };
        Ok(Parts {
            old_keys: unless(&[Action::Add, Action::Overwritten], self.old_key())?,
            new_rows: unless(&[Action::Delete], self.new_row())?,
            are_overwritten: Some(BooleanArray::from_unary(actions, |it| it == Action::Overwritten as i16))
                .filter(|all| all.true_count() > 0),
        })
    }
}
