//! What a coordinator tells a worker about the files to read.

use std::collections::BTreeMap;
use std::ops::{Bound, Range};
use std::sync::Arc;

use arrow::array::{ArrayRef, StringViewArray};
use berth_objects::place::Place;
use berth_sql::literals::Zone;
use berth_sql::storing::convert;
use berth_sql::values::pg_type;
use berth_types::{Column, ColumnRange, ColumnType, Constant, FileFormat, Result, Value};
use postgres_types::Type;
use serde::{Deserialize, Serialize};

use crate::fields::{Constants, Field, in_json};
use crate::file::File;
use crate::formats::doubt::Doubt;
use crate::formats::folders;
use crate::formats::names::Names;
use crate::formats::options::{Options, Settled};
use crate::formats::spelling::{Class, Speller};

/// The columns of a bad row that is set aside.
pub const REJECTS: [(&str, ColumnType); 4] = [
    ("file", ColumnType::Text),
    ("line", ColumnType::BigInt),
    ("error", ColumnType::Text),
    ("content", ColumnType::Text),
];

/// What is the same for all the files of a call.
#[derive(Clone, Serialize, Deserialize)]
pub struct Reading {
    pub place: Place,
    pub format: FileFormat,
    /// See [`Options::of_sql`](crate::formats::options::Options::of_sql).
    pub options: BTreeMap<String, String>,
    pub columns: Vec<Column>,
    /// Those of a table of Iceberg.
    #[serde(with = "in_json")]
    pub fields: Vec<Field>,
    pub zone: Zone,
    pub purpose: Purpose,
    pub bad_rows: BadRows,
    pub settled: Settled,
}

#[derive(Clone, Serialize, Deserialize)]
pub enum Purpose {
    /// The columns are the files' own.
    Query {
        /// These have a type that nobody declared, which must change no value.
        guessed: Vec<usize>,
        /// These are in the names of folders alone, so that files can be skipped by them.
        of_folders: Vec<usize>,
    },
    /// They are a table's.
    Load {
        /// The statement has listed them, and wants no others of the files.
        are_listed: bool,
        /// A file of CSV has them in another order, so one without a header may too.
        needs_header: bool,
    },
}

/// What a scan does about a row that does not fit.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum BadRows {
    Fail,
    Skip,
    /// It gives only those, as [`REJECTS`].
    Give,
}

/// A file, or the row groups of one that have their middles in `bytes`.
#[derive(Clone, Serialize, Deserialize)]
pub struct Piece {
    pub file: File,
    pub bytes: Range<u64>,
    /// The rest is of Iceberg.
    pub constants: Constants,
    #[serde(skip)]
    pub bounds: Vec<Bounded>,
    pub deletes: Vec<Arc<Delete>>,
    /// As files of deletes name it.
    pub path: String,
}

/// What a manifest says of a file's column.
#[derive(Clone)]
pub struct Bounded {
    pub name: String,
    pub kind: ColumnType,
    pub least: Value,
    pub greatest: Value,
}

#[derive(Serialize, Deserialize)]
pub struct Delete {
    pub file: File,
    pub deleted: Deleted,
}

/// How a file of deletes names rows.
#[derive(Serialize, Deserialize)]
pub enum Deleted {
    Positions,
    /// By a bitmap, in these of its bytes.
    Vector(Range<u64>),
    Equal(#[serde(with = "in_json")] Vec<Field>),
}

impl Piece {
    pub fn whole(file: File) -> Piece {
        let (constants, bounds, deletes, path) = Default::default();
        Piece { bytes: 0..file.bytes, file, constants, bounds, deletes, path }
    }
}

impl Purpose {
    pub const QUERY: Purpose = Purpose::Query { guessed: Vec::new(), of_folders: Vec::new() };
}

/// What the rows of a file have in a column that it lacks, as SQL reads it. None is NULL.
pub type FolderValue = Result<Option<String>, Doubt>;

impl Reading {
    pub fn parsed_options(&self) -> Result<Options> {
        let mut options = Options::of_sql(&self.options)?;
        options.settled = self.settled.clone();
        Ok(options)
    }

    pub fn names(&self) -> Names {
        let names = self.columns.iter().map(|column| &column.name);
        if self.is_query() {
            Names::minding_spacing(names)
        } else {
            Names::from_iter(names).beside(&self.settled.unlisted)
        }
    }

    pub fn is_query(&self) -> bool {
        matches!(self.purpose, Purpose::Query { .. })
    }

    pub fn names_and_types(&self) -> Vec<(String, Type)> {
        self.columns.iter().map(|it| (it.name.clone(), pg_type(&it.data_type()))).collect()
    }

    pub fn is_guessed(&self, column: usize) -> bool {
        matches!(&self.purpose, Purpose::Query { guessed, .. } if guessed.binary_search(&column).is_ok())
    }

    pub fn is_of_folders(&self, column: usize) -> bool {
        matches!(&self.purpose, Purpose::Query { of_folders, .. } if of_folders.contains(&column))
    }

    /// By column, what its rows have if the file lacks that: by its folders, or by its table's metadata.
    pub fn folder_values(
        &self,
        piece: &Piece,
        names: &Names,
        options: &Options,
    ) -> BTreeMap<usize, FolderValue> {
        let mut doubts = Vec::new();
        let value = |it: &Field| {
            let doubt = |error: anyhow::Error| doubts.push((it.name.clone(), Some(error.to_string())));
            (it.name.clone(), it.if_absent(&piece.constants).map_err(doubt).unwrap_or_default())
        };
        let values = match self.format {
            FileFormat::Iceberg => self.fields.iter().map(value).collect(),
            _ => folders::values(&piece.file.address),
        };
        let doubts = folders::by_column(doubts, names, options).into_iter();
        let doubts = doubts.map(|(at, why)| (at, Err(Doubt::open(why.unwrap_or_default()))));
        let respelt = |at: usize, text: String| {
            let class = Class::of(&pg_type(&self.columns[at].data_type()));
            let mut speller = Speller { unit: options.duration_unit, ..Speller::new(class) };
            Ok(match class {
                _ if class.is_temporal() => {
                    let root = folders::root(&piece.file.address).to_owned();
                    speller.order = options.dates.or_else(|| *self.settled.folder_orders.get(&(root, at))?);
                    speller.temporal(&text)?.into_owned()
                }
                // Programs name folders with a point, whatever mark the files have.
                _ if class.is_number()
                    && self.format != FileFormat::Iceberg
                    && let Ok(Some(number)) = speller.respell(&text) =>
                {
                    number.into_owned()
                }
                _ => text,
            })
        };
        let values = folders::by_column(values, names, options).into_iter().map(|(at, text)| {
            (at, text.filter(|text| !text.is_empty() || self.columns[at].kind == ColumnType::Text))
        });
        values.map(|(at, text)| (at, text.map(|text| respelt(at, text)).transpose())).chain(doubts).collect()
    }

    /// One of those, as a row of its column.
    pub fn folder_value(&self, column: usize, text: Option<&str>) -> Result<ArrayRef> {
        let column = Column { nullable: true, ..self.columns[column].clone() };
        convert(&(Arc::new(StringViewArray::from(vec![text])) as _), &column, &self.zone)
            .map_err(|misfit| misfit.error)
    }
}

/// That of one stored row.
pub fn value_of(row: &ArrayRef) -> Option<Value> {
    match Constant::first_of(row).ok()?? {
        Constant::Boolean(truth) => Some(Value::Number(truth.into())),
        Constant::Integer(number) => Some(Value::Number(number.into())),
        Constant::Decimal(bytes) => Some(Value::Number(i128::from_le_bytes(bytes))),
        Constant::Text(text) => Some(Value::Text(text)),
        Constant::Float(_) => None,
    }
}

/// Whether `range` may have a value between these two, as far as they are known. Two in the wrong order tell nothing.
pub fn may_meet(range: &ColumnRange, least: Option<Value>, greatest: Option<Value>) -> bool {
    if greatest.is_some() && least > greatest {
        return true;
    }
    let is_below = greatest.is_some_and(|greatest| match &range.low {
        Bound::Included(low) => greatest < *low,
        Bound::Excluded(low) => greatest <= *low,
        Bound::Unbounded => false,
    });
    let is_above = least.is_some_and(|least| match &range.high {
        Bound::Included(high) => least > *high,
        Bound::Excluded(high) => least >= *high,
        Bound::Unbounded => false,
    });
    !is_below && !is_above
}
