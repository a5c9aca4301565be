//! Makes a row of each item of a list. Several lists go side by side, and the shorter are filled up with NULLs.
//!
//! ```text
//!  a   [1, 2]   [x]        a   1   x
//!                          a   2   NULL
//! ```

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, RecordBatch, UInt32Array, new_null_array};
use arrow::datatypes::{DataType, FieldRef, Schema, SchemaRef};
use berth_types::RuntimeFilter;
use datafusion::common::not_impl_err;
use datafusion::error::Result;
use futures::{StreamExt, TryStreamExt};

use super::streams::{Output, generate};
use super::{BatchStream, Inputs, Operator, Run, batch};
use crate::bounds::expansion::{batch_rows, portions};
use crate::bounds::repetition::take;
use crate::encoding::nameless;
use crate::steps::{self, Unnested};

struct Unnest {
    input: Arc<dyn Operator>,
    columns: Vec<Unnested>,
    rows_of_null: usize,
    rows_of_empty: usize,
    schema: SchemaRef,
}

/// A column of lists: all their items, and where each list's are. A NULL has none.
struct Lists {
    items: ArrayRef,
    ranges: Vec<Option<Range<usize>>>,
}

pub(super) fn compile(step: &steps::Unnest, input: Arc<dyn Operator>) -> Result<Arc<dyn Operator>> {
    use DataType::*;
    let field = |column: &Unnested| -> Result<FieldRef> {
        let (Unnested::Repeated(at) | Unnested::Items(at) | Unnested::Field(at, _)) = *column;
        Ok(nameless(match (column, input.schema().field(at).data_type()) {
            (Unnested::Repeated(_), _) => input.schema().field(at),
            (Unnested::Items(_), List(item) | LargeList(item) | FixedSizeList(item, _)) => item,
            (Unnested::Field(_, field), Struct(fields)) => &fields[*field],
            (_, other) => return not_impl_err!("unnest of {other}"),
        }))
    };
    let schema = Arc::new(Schema::new(step.columns.iter().map(field).collect::<Result<Vec<_>>>()?));
    let steps::Unnest { rows_of_null, rows_of_empty, .. } = *step;
    Ok(Arc::new(Unnest { input, columns: step.columns.clone(), rows_of_null, rows_of_empty, schema }))
}

impl Operator for Unnest {
    fn schema(&self) -> &SchemaRef {
        &self.schema
    }

    fn reads_only(&self, inputs: &Inputs) -> bool {
        self.input.reads_only(inputs)
    }

    fn start(self: Arc<Self>, run: &Run, _: Vec<RuntimeFilter>) -> BatchStream {
        let mut input = self.input.clone().start(run, Vec::new());
        let rows = generate(async move |output| {
            while let Some(rows) = input.try_next().await? {
                self.unnest(&rows, &output).await?;
            }
            Ok(())
        });
        portions(run.waiting.count_picked(rows)).boxed()
    }
}

impl Unnest {
    async fn unnest(&self, rows: &RecordBatch, output: &Output) -> Result<()> {
        let lists = self.columns.iter().filter_map(|column| match column {
            Unnested::Items(at) => Some(Lists::of(rows.column(*at))),
            _ => None,
        });
        let lists: Vec<Lists> = lists.collect();
        let length = |list: &Option<Range<usize>>| {
            list.as_ref().map_or(self.rows_of_null, |items| items.len().max(self.rows_of_empty))
        };
        // Each row that is made, as the row that it comes from and a position in that row's lists.
        let (mut made, rows_max) = (Vec::new(), batch_rows(&self.schema));
        for row in 0..rows.num_rows() {
            for position in 0..lists.iter().map(|lists| length(&lists.ranges[row])).max().unwrap_or(1) {
                made.push((row, position));
                if made.len() == rows_max {
                    output.give(self.gather(rows, &lists, &std::mem::take(&mut made))?).await;
                }
            }
        }
        output.give(self.gather(rows, &lists, &made)?).await;
        Ok(())
    }

    fn gather(&self, rows: &RecordBatch, lists: &[Lists], made: &[(usize, usize)]) -> Result<RecordBatch> {
        let (sources, mut lists) =
            (UInt32Array::from_iter_values(made.iter().map(|(row, _)| *row as u32)), lists.iter());
        let column = |column: &Unnested| match *column {
            Unnested::Repeated(at) => take(rows.column(at), &sources),
            Unnested::Field(at, field) => take(rows.column(at).as_struct().column(field), &sources),
            Unnested::Items(_) => lists.next().expect("there is one for each such column").items_at(made),
        };
        batch(&self.schema, self.columns.iter().map(column).collect::<Result<_>>()?, made.len())
    }
}

impl Lists {
    fn of(column: &ArrayRef) -> Lists {
        let (items, start): (_, &dyn Fn(usize) -> usize) = match column.data_type() {
            DataType::List(_) => {
                (column.as_list::<i32>().values(), &|row| column.as_list::<i32>().offsets()[row] as usize)
            }
            DataType::LargeList(_) => {
                (column.as_list::<i64>().values(), &|row| column.as_list::<i64>().offsets()[row] as usize)
            }
            _ => (column.as_fixed_size_list().values(), &|row| {
                row * column.as_fixed_size_list().value_length() as usize
            }),
        };
        let ranges = (0..column.len()).map(|row| column.is_valid(row).then(|| start(row)..start(row + 1)));
        Lists { items: items.clone(), ranges: ranges.collect() }
    }

    fn items_at(&self, made: &[(usize, usize)]) -> Result<ArrayRef> {
        if self.items.is_empty() {
            return Ok(new_null_array(self.items.data_type(), made.len()));
        }
        let item = |(row, position): &(usize, usize)| Some(self.ranges[*row].clone()?.nth(*position)? as u32);
        take(&self.items, &made.iter().map(item).collect())
    }
}
