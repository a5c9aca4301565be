//! The formats of COPY. Decoding is strict: whatever is cut short or mistyped is an error that says where.

pub mod binary;
mod delimited;
mod feed;
mod ipc;
mod ipc_messages;
mod output;

use std::sync::Arc;

use arrow::array::{ArrayRef, BooleanArray, RecordBatch};
use berth_coordinator::Charge;
use berth_sql::literals::Zone;
use berth_sql::values::Form;
use berth_types::{Code, Column, Constant, Error, Result, Table};
use parking_lot::Mutex;
use tokio_util::sync::CancellationToken;

pub use berth_sql::storing::{convert, sizes};
pub use feed::{Load, Mode};
pub use ipc_messages::Messages;
pub use output::DelimitedWriter;

/// A decoded batch ends at whichever comes first.
const BATCH_ROWS: usize = 65_536;
const BATCH_BYTES: usize = 8 << 20;
/// What each column takes of a row at least, if it is text or a decimal.
pub const CELL_BYTES: usize = 16;

/// Bytes that the text format writes as a backslash and a letter.
const ESCAPES: [(u8, u8); 6] =
    [(8, b'b'), (12, b'f'), (b'\n', b'n'), (b'\r', b'r'), (b'\t', b't'), (11, b'v')];
/// Alone on a line, it ends the data.
const END_MARKER: &[u8] = b"\\.";

#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Format {
    Delimited(Dialect),
    /// An Arrow IPC stream.
    Arrow,
    /// PostgreSQL's own.
    Binary,
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Dialect {
    pub delimiter: u8,
    pub null: String,
    /// Stands before a value that is a default, which the client has filled in.
    pub filled: Option<String>,
    pub header: Header,
    /// CSV has quotes, and the text format has backslashes instead.
    pub quoting: Option<Quoting>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Quoting {
    pub quote: u8,
    pub escape: u8,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Header {
    Absent,
    Skipped,
    Checked,
}

impl Format {
    /// What the protocol calls it.
    pub fn form(&self) -> Form {
        match self {
            Format::Delimited(_) => Form::Text,
            Format::Arrow | Format::Binary => Form::Binary,
        }
    }
}

impl Dialect {
    pub fn text() -> Dialect {
        Dialect {
            delimiter: b'\t',
            null: "\\N".to_owned(),
            filled: None,
            header: Header::Absent,
            quoting: None,
        }
    }

    pub fn csv() -> Dialect {
        let quoting = Some(Quoting { quote: b'"', escape: b'"' });
        Dialect { delimiter: b',', null: String::new(), filled: None, header: Header::Absent, quoting }
    }
}

/// The columns of a table that the input gives, in its order. The others get their defaults.
pub struct Target {
    table: Arc<Table>,
    given: Vec<usize>,
    /// The table's columns, as if the input were older than those that it leaves out.
    fillers: Vec<Column>,
    /// The session's.
    zone: Zone,
    peak: Peak,
    /// The table that the rows go to, if each has an operation.
    fed: Option<Arc<Table>>,
}

/// The most that one COPY has needed at once, which is charged until it ends. Clones share it.
#[derive(Clone, Default)]
pub struct Peak(Option<Arc<(Mutex<Charge>, CancellationToken)>>);

impl Peak {
    pub fn new(charge: Charge, ended: CancellationToken) -> Peak {
        Peak(Some(Arc::new((Mutex::new(charge), ended))))
    }

    /// Raises it, once other users leave room.
    pub async fn wait_for(&self, bytes: usize) -> Result<()> {
        let Some((charge, ended)) = self.0.as_deref().filter(|_| !self.try_raising_to(bytes)) else {
            return Ok(());
        };
        let quota = charge.lock().quota().clone();
        let raised = ended.run_until_cancelled(quota.patiently(|| charge.lock().grow_to(bytes))).await;
        raised.unwrap_or_else(|| Err(Code::Cancelled.error("the COPY has ended")))
    }

    /// Likewise for a decoder, whose thread may block.
    pub fn raise_to(&self, bytes: usize) -> Result<()> {
        match self.try_raising_to(bytes) {
            true => Ok(()),
            false => tokio::runtime::Handle::current().block_on(self.wait_for(bytes)),
        }
    }

    fn try_raising_to(&self, bytes: usize) -> bool {
        self.0.as_deref().is_none_or(|(charge, _)| charge.lock().grow_to(bytes).is_ok())
    }
}

impl Target {
    pub fn new(table: Arc<Table>, names: &[String], zone: Zone, peak: Peak) -> Result<Target> {
        let mut given = Vec::new();
        for name in names {
            let unknown =
                || Code::UndefinedColumn.error(format!("table {} has no column {name}", table.name));
            let index = table.position(name).ok_or_else(unknown)?;
            if given.contains(&index) {
                return Err(Code::InvalidStatement.error(format!("column {name} is named twice")));
            }
            given.push(index);
        }
        if names.is_empty() {
            given.extend(table.visible_columns().map(|(position, _)| position));
        }
        let fillers = table.columns.iter().map(|column| Column { missing: None, ..column.clone() }).collect();
        Ok(Target { table, given, fillers, zone, peak, fed: None })
    }

    /// `table` is the one that the rows go to, by that `mode`.
    pub fn feeding(self, table: &Arc<Table>, mode: &Mode) -> Target {
        Target { fed: matches!(mode, Mode::ByOperation(_)).then(|| table.clone()), ..self }
    }

    pub fn given(&self) -> &[usize] {
        &self.given
    }

    pub fn left_out(&self) -> impl Iterator<Item = usize> {
        (0..self.table.columns.len()).filter(|position| !self.given.contains(position))
    }

    /// One for each column that is [left out](Target::left_out).
    pub fn with_defaults(mut self, defaults: Vec<Option<Constant>>) -> Result<Target> {
        for (position, default) in Vec::from_iter(self.left_out()).into_iter().zip(defaults) {
            let column = &mut self.fillers[position];
            if default.is_none() && !column.nullable {
                return Err(
                    Code::NotNullViolation.error(format!("column {} is NOT NULL: give it too", column.name))
                );
            }
            column.missing = default;
        }
        Ok(self)
    }

    pub fn columns(&self) -> impl ExactSizeIterator<Item = &Column> {
        self.given.iter().map(|index| &self.table.columns[*index])
    }

    /// Of a batch. Columns that the input leaves out take room too.
    fn rows_max(&self) -> usize {
        BATCH_ROWS.min(BATCH_BYTES / self.row_bytes())
    }

    fn row_bytes(&self) -> usize {
        CELL_BYTES * self.table.columns.len()
    }

    /// `place_of` tells where the input has one of its rows.
    fn batch(&self, given: Vec<ArrayRef>, place_of: impl Fn(usize) -> String) -> Result<RecordBatch> {
        let column = |(index, filler): (usize, &Column)| match self.given.iter().position(|at| *at == index) {
            Some(position) => Ok(given[position].clone()),
            None => filler.conform(None, given[0].len()),
        };
        let columns = self.fillers.iter().enumerate().map(column).collect::<Result<_>>()?;
        let batch = RecordBatch::try_new(self.table.schema(), columns).map_err(Error::internal)?;
        if let Some(Err((column, misfit))) = self.fed.as_ref().map(|table| feed::check_rows(table, &batch)) {
            let (place, name) = (place_of(misfit.row), &self.table.columns[column].name);
            return Err(self.error_at(format_args!("{place}, column {name}"), misfit.error));
        }
        Ok(batch)
    }

    fn error_at(&self, place: std::fmt::Arguments, error: Error) -> Error {
        error.at(format_args!("COPY {}, {place}", self.table.name))
    }
}

/// Turns bytes into batches with the table's schema. It blocks, so it runs off the I/O threads.
pub trait Decoder: Send {
    /// Takes the next bytes, which may be cut anywhere.
    fn push(&mut self, bytes: &[u8]);
    /// There are no more bytes.
    fn end(&mut self);
    /// None if it needs more bytes or, after `end`, if the input was whole.
    fn next_batch(&mut self) -> Result<Option<RecordBatch>>;
    /// Of that batch: for each field, the rows in which it was not [filled in](Dialect::filled). Empty stands for all.
    fn are_sent(&mut self) -> Vec<BooleanArray> {
        Vec::new()
    }
}

pub fn decoder(target: Target, format: &Format) -> Box<dyn Decoder> {
    match format {
        Format::Delimited(dialect) => Box::new(delimited::Delimited::new(target, dialect.clone())),
        Format::Binary => Box::new(binary::Binary::new(target)),
        Format::Arrow => Box::new(ipc::Ipc::new(target)),
    }
}

fn malformed(message: impl Into<String>) -> Error {
    Code::BadCopyFormat.error(message)
}

#[cfg(test)]
mod tests;
