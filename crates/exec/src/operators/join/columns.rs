//! Puts rows of the two sides side by side, for the output or for the join's condition.
//!
//! The probe side's columns keep their forms, and are not touched at all if each of its rows is picked once. The build
//! side's text comes out as codes, into its few values or else into its rows, if the reader works on such forms.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, BooleanArray, RecordBatch, UInt32Array, new_null_array};
use arrow::buffer::NullBuffer;
use arrow::datatypes::{DataType, Schema, SchemaRef};
use berth_columns::{Chunk, Coded, Column, Numbers, simd};
use datafusion::error::Result;

use crate::bounds::repetition::take;
use crate::encoding::column_of_type;
use crate::operators::Operator;
use crate::steps::JoinColumn;

pub(super) const BUILD: usize = 0;
pub(super) const PROBE: usize = 1;
/// In place of a side, for the column that says whether a row has a match.
const MARK: usize = 2;
/// For fewer rows, another form than Arrow's gains its reader nothing.
const FORMED_ROWS_MIN: usize = 96;

/// Columns of both sides.
pub(super) struct Columns {
    pub schema: SchemaRef,
    /// A side, and a position in it.
    pub sources: Vec<(usize, usize)>,
}

pub(super) struct BuildRows {
    pub rows: Chunk,
    /// Otherwise the reader wants Arrow's form.
    pub keeps_forms: bool,
}

/// So many rows. A side that has none is all NULL.
pub(super) struct Picks<'a> {
    pub count: usize,
    /// A NULL among them makes a row of NULLs, though it too names a row.
    pub build: Option<(&'a BuildRows, UInt32Array)>,
    /// `None` for all its rows, in order.
    pub probe: Option<(&'a Chunk, Option<UInt32Array>)>,
    pub marks: &'a [bool],
}

/// As [`Picks::probe`].
pub(super) fn of_probe(rows: &Chunk, picked: Vec<u32>) -> Option<(&Chunk, Option<UInt32Array>)> {
    let is_in_place = |all, (row, place): (&u32, u32)| all & (*row == place);
    let is_whole =
        picked.len() == rows.rows && simd!(picked.iter().zip(0..rows.rows as u32).fold(true, is_in_place));
    Some((rows, (!is_whole).then(|| picked.into())))
}

impl Columns {
    pub fn new(columns: &[JoinColumn], inputs: &[Arc<dyn Operator>; 2]) -> Columns {
        let source = |column: &JoinColumn| match *column {
            JoinColumn::Build(at) => (BUILD, at),
            JoinColumn::Probe(at) => (PROBE, at),
            JoinColumn::Mark => (MARK, 0),
        };
        let sources: Vec<_> = columns.iter().map(source).collect();
        let field = |(side, at): &(usize, usize)| match inputs.get(*side) {
            Some(input) => input.schema().fields()[*at].clone(),
            None => column_of_type(DataType::Boolean),
        };
        Columns { schema: Arc::new(Schema::new(sources.iter().map(field).collect::<Vec<_>>())), sources }
    }

    pub fn swapped(&self) -> Columns {
        let sources = self.sources.iter().map(|(side, at)| ([PROBE, BUILD, MARK][*side], *at));
        Columns { schema: self.schema.clone(), sources: sources.collect() }
    }

    pub fn gather(&self, picks: &Picks) -> Result<Chunk> {
        let column = |(&(side, at), field): (&(usize, usize), &arrow::datatypes::FieldRef)| match side {
            BUILD if let Some((rows, picked)) = &picks.build => rows.take(at, picked),
            PROBE if let Some((rows, picked)) = &picks.probe => match (&rows.columns[at], picked) {
                (whole, None) => Ok(whole.clone()),
                (Column::Plain(values), Some(picked)) => take(values, picked).map(Column::Plain),
                (narrow, Some(picked)) => Ok(narrow.take(picked)?),
            },
            MARK => Ok(Column::Plain(Arc::new(BooleanArray::from(picks.marks.to_vec())))),
            _ => Ok(Column::Plain(new_null_array(field.data_type(), picks.count))),
        };
        let columns = self.sources.iter().zip(self.schema.fields()).map(column).collect::<Result<_>>()?;
        Ok(Chunk { columns, rows: picks.count })
    }

    /// All the rows of one side, whose columns `column` gives.
    pub fn of_side(
        &self,
        wanted: usize,
        rows: usize,
        column: impl Fn(usize) -> ArrayRef,
    ) -> Result<RecordBatch> {
        let columns = self.sources.iter().zip(self.schema.fields()).map(|((side, at), field)| {
            if *side == wanted { column(*at) } else { new_null_array(field.data_type(), rows) }
        });
        crate::operators::batch(&self.schema, columns.collect(), rows)
    }
}

impl BuildRows {
    pub fn take(&self, at: usize, picked: &UInt32Array) -> Result<Column> {
        let or_null = |nulls: &Option<NullBuffer>| NullBuffer::union(nulls.as_ref(), picked.nulls());
        Ok(match &self.rows.columns[at] {
            Column::Plain(values)
                if self.keeps_forms
                    && picked.len() >= FORMED_ROWS_MIN
                    && matches!(values.data_type(), DataType::Utf8View | DataType::BinaryView) =>
            {
                let codes = berth_columns::Offsets::U32(picked.values().clone());
                Column::Coded(Coded { codes, entries: values.clone(), nulls: picked.nulls().cloned() })
            }
            Column::Plain(values) => Column::Plain(take(values, picked)?),
            narrow => match narrow.take(&UInt32Array::new(picked.values().clone(), None))? {
                Column::Numbers(some) => Column::Numbers(Numbers { nulls: or_null(&some.nulls), ..some }),
                Column::Coded(some) => Column::Coded(Coded { nulls: or_null(&some.nulls), ..some }),
                _ => unreachable!("a build side has no other form"),
            },
        })
    }
}
