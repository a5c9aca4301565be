//! Rows that a transaction has been given, checked and waiting to be encoded.
//!
//! They wait in *runs*: batches for one table that all do the same. Runs take effect in the order of their statements.
//! Within a statement the deletes come first, so that an UPDATE may give one row the key that another gives up.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, BooleanArray, RecordBatch};
use arrow::datatypes::{Field, Schema};
use berth_catalog::{Pinned, Writes};
use berth_storage::segment::{cut_by_bytes, row_bytes};
use berth_types::{Code, Column, ColumnType, Error, Result, Table};

/// What an array costs besides its values, which is what counts when rows come one by one.
const ARRAY_BYTES: usize = 256;

#[derive(Clone, Default)]
pub(crate) struct Rows {
    runs: Vec<Run>,
    bytes: usize,
    /// The statements that a rollback may go back to, ascending. No run is joined across one.
    savepoints: Vec<u32>,
}

#[derive(Clone)]
pub(crate) struct Run {
    pub table: Arc<Table>,
    pub write: Write,
    pub statement: u32,
    pub batches: Vec<RecordBatch>,
}

/// What a run does, and so which columns its batches have.
#[derive(Clone)]
pub(crate) enum Write {
    /// The table's.
    Append,
    /// The table's, and one more that says which rows are deletes.
    Feed,
    /// The table's [identity](Table::identity). They were read at this version, which a worker is not told.
    Delete(Option<Arc<Pinned>>),
    /// The partition column, with the bounds of some partitions. Its statement read this version.
    DropPartitions(Arc<Pinned>),
    /// None: an expiry waits in no buffer, and is the same segment for every bucket.
    Expire,
}

impl Rows {
    /// Refuses rows that do not fit the table.
    pub fn appended(table: &Arc<Table>, statement: u32, batch: &RecordBatch) -> Result<Rows> {
        for (column, values) in table.columns.iter().zip(batch.columns()) {
            if !column.nullable && values.null_count() > 0 {
                return Err(null_violation(table, column));
            }
        }
        Rows::of(table, Write::Append, statement, batch.columns().to_vec())
    }

    /// A delete needs only its key, and its version if the table has them.
    pub fn fed(
        table: &Arc<Table>,
        statement: u32,
        batch: &RecordBatch,
        deletes: BooleanArray,
    ) -> Result<Rows> {
        if table.primary_key.is_empty() {
            return Err(Error::internal("a table without a primary key was sent upserts"));
        }
        for (position, (column, values)) in table.columns.iter().zip(batch.columns()).enumerate() {
            let is_in_key = table.primary_key.contains(&position) || table.version_by == Some(position);
            let is_needed = |row: usize| !deletes.value(row) || is_in_key;
            let lacks_value = |row| values.is_null(row) && is_needed(row);
            if !column.nullable && values.null_count() > 0 && (0..values.len()).any(lacks_value) {
                return Err(null_violation(table, column));
            }
        }
        let columns = batch.columns().iter().cloned().chain([Arc::new(deletes) as ArrayRef]);
        Rows::of(table, Write::Feed, statement, columns.collect())
    }

    pub fn deleted(
        table: &Arc<Table>,
        statement: u32,
        keys: &RecordBatch,
        read: Option<Arc<Pinned>>,
    ) -> Result<Rows> {
        Rows::of(table, Write::Delete(read), statement, keys.columns().to_vec())
    }

    pub fn dropped(
        table: &Arc<Table>,
        statement: u32,
        bounds: &RecordBatch,
        read: Arc<Pinned>,
    ) -> Result<Rows> {
        Rows::of(table, Write::DropPartitions(read), statement, bounds.columns().to_vec())
    }

    fn of(table: &Arc<Table>, write: Write, statement: u32, columns: Vec<ArrayRef>) -> Result<Rows> {
        let kinds = write.positions(table).into_iter().map(|position| table.columns[position].kind);
        let kinds = kinds.chain(matches!(write, Write::Feed).then_some(ColumnType::Boolean));
        let schema = Schema::new(Vec::from_iter(kinds.map(|kind| Field::new("", kind.arrow(), true))));
        let batch = RecordBatch::try_new(Arc::new(schema), columns).map_err(Error::internal)?;
        if batch.num_rows() == 0 {
            return Ok(Rows::default());
        }
        Ok(Rows::of_batch(Run { table: table.clone(), write, statement, batches: Vec::new() }, batch))
    }

    fn of_batch(empty: Run, batch: RecordBatch) -> Rows {
        let bytes = cost_of(&batch);
        Rows { runs: vec![Run { batches: vec![batch], ..empty }], bytes, savepoints: Vec::new() }
    }

    /// The same rows in the same order, each piece with about `bytes_max` at most, or with one row. Values that many rows
    /// share, as a default is, count for each: they are spelled out when they are encoded.
    pub fn into_pieces(self, bytes_max: usize) -> Vec<Rows> {
        if self.bytes <= bytes_max {
            return vec![self];
        }
        let mut pieces = Vec::new();
        for mut run in self.runs {
            for batch in std::mem::take(&mut run.batches) {
                // Bounds come in pairs.
                let bytes_max =
                    if matches!(run.write, Write::DropPartitions(_)) { usize::MAX } else { bytes_max };
                for rows in cut_by_bytes(row_bytes(batch.columns(), batch.num_rows()), bytes_max as u64) {
                    pieces.push(Rows::of_batch(run.clone(), batch.slice(rows.start, rows.len())));
                }
            }
        }
        pieces
    }

    pub fn extend(&mut self, other: Rows) {
        self.bytes += other.bytes;
        self.runs.extend(other.runs);
    }

    /// Puts the rows of `other`, which is another transaction and deletes nothing that it read, after its own.
    pub fn extend_group(&mut self, mut other: Rows) {
        assert!(!other.has_read(), "a change that was computed from rows is checked against commits alone");
        other.runs.iter_mut().for_each(|run| run.statement = 0);
        self.extend(other);
    }

    /// The same rows for another table, which has the same columns as theirs.
    pub fn for_table(mut self, table: &Arc<Table>) -> Rows {
        self.runs.iter_mut().for_each(|run| run.table = table.clone());
        self
    }

    pub fn kept_apart_at(self, savepoints: Vec<u32>) -> Rows {
        Rows { savepoints, ..self }
    }

    /// Leaves out the rows of this statement, and of later ones.
    pub fn retract(&mut self, statement: u32) {
        self.runs.retain(|run| run.statement < statement);
        self.bytes = self.runs.iter().flat_map(|run| &run.batches).map(cost_of).sum();
    }

    pub fn has_read(&self) -> bool {
        self.runs.iter().any(Run::is_delete)
    }

    pub fn writes(&self) -> Writes {
        let has = |is_such: fn(&Write) -> bool| self.runs.iter().any(|run| is_such(&run.write));
        Writes {
            add: has(|write| matches!(write, Write::Append | Write::Feed)),
            remove: has(|write| !matches!(write, Write::Append)),
        }
    }

    pub fn run_count(&self) -> usize {
        self.runs.len()
    }

    pub fn is_empty(&self) -> bool {
        self.runs.is_empty()
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// In order for each table, and as few as possible. Only the statement of the last rows may have more to come.
    pub fn into_runs(mut self) -> Vec<Run> {
        let open = self.runs.last().map(|run| run.statement);
        self.runs.sort_by_key(|run| (run.table.id, run.statement, !run.is_delete()));
        let savepoints_before = |run: &Run| self.savepoints.partition_point(|it| *it <= run.statement);
        self.runs.dedup_by(|later, earlier| {
            let is_adjacent = later.statement == earlier.statement
                || !later.is_delete()
                    && Some(later.statement) != open
                    && savepoints_before(earlier) == savepoints_before(later);
            let is_alike = std::mem::discriminant(&later.write) == std::mem::discriminant(&earlier.write)
                && (Arc::ptr_eq(&later.table, &earlier.table) || later.table == earlier.table);
            if is_adjacent && is_alike {
                earlier.statement = later.statement;
                earlier.batches.append(&mut later.batches);
            }
            is_adjacent && is_alike
        });
        self.runs
    }
}

impl Run {
    pub fn is_delete(&self) -> bool {
        self.write.is_delete()
    }
}

impl Write {
    /// Whether it deletes what its statement has read.
    pub fn is_delete(&self) -> bool {
        matches!(self, Write::Delete(_) | Write::DropPartitions(_))
    }

    pub fn read(&self) -> Option<&Arc<Pinned>> {
        match self {
            Write::Delete(Some(read)) | Write::DropPartitions(read) => Some(read),
            _ => None,
        }
    }

    /// Of the table's columns that its batches have.
    pub fn positions(&self, table: &Table) -> Vec<usize> {
        match self {
            Write::Append | Write::Feed => (0..table.columns.len()).collect(),
            Write::Delete(_) => table.identity(),
            Write::DropPartitions(_) => table.partitioning.iter().map(|it| it.column).collect(),
            Write::Expire => Vec::new(),
        }
    }
}

fn cost_of(batch: &RecordBatch) -> usize {
    bytes_of(batch) + batch.num_columns() * ARRAY_BYTES
}

fn null_violation(table: &Table, column: &Column) -> Error {
    Code::NotNullViolation.error(format!(
        "null value in column \"{}\" of relation \"{}\" violates not-null constraint",
        column.name, table.name
    ))
}

/// Those in which some row has a value.
pub(crate) fn filled_columns(rows: &RecordBatch) -> Vec<usize> {
    (0..rows.num_columns()).filter(|at| rows.column(*at).null_count() < rows.num_rows()).collect()
}

/// The bytes of the values alone. Arrow's own figure counts whole buffers, which slices and columns share.
pub(crate) fn bytes_of(batch: &RecordBatch) -> usize {
    batch.columns().iter().map(berth_storage::segment::arrow_bytes).sum::<u64>() as usize
}
