//! Gives each chunk once for each grouping set, with that set's keys after its columns. Nothing is copied.
//!
//! ```text
//!  ROLLUP (a, b)     a b v  │  a    b     0
//!                    a b v  │  a    NULL  1      the last key is the set's number
//!                    a b v  │  NULL NULL  3
//! ```
//!
//! The number is DataFusion's, which `grouping()` takes apart: a bit for each key that is left NULL, and above those a
//! count of the equal sets before it.

use std::collections::HashMap;
use std::sync::Arc;

use arrow::array::{ArrayRef, UInt64Array, new_null_array};
use arrow::buffer::NullBuffer;
use arrow::compute::cast;
use arrow::datatypes::{DataType, Schema, SchemaRef};
use berth_columns::{Chunk, Coded, Column, Grain};
use berth_types::RuntimeFilter;
use datafusion::common::not_impl_err;
use datafusion::error::Result;
use futures::TryStreamExt;

use crate::encoding::column_of_type;
use crate::operators::streams::generate;
use crate::operators::{BatchStream, ChunkStream, Inputs, Operator, Run};

pub(super) struct GroupingSets {
    input: Arc<dyn Operator>,
    keys: Vec<usize>,
    /// Which of the keys each set leaves NULL, and its number.
    sets: Vec<(Vec<bool>, u64)>,
    number_type: DataType,
    schema: SchemaRef,
}

impl GroupingSets {
    pub fn new(input: Arc<dyn Operator>, keys: &[usize], sets: &[Vec<bool>]) -> Result<GroupingSets> {
        let mut seen: HashMap<&[bool], u64> = HashMap::new();
        let repeats = sets.iter().map(|set| *seen.entry(set).and_modify(|count| *count += 1).or_default());
        let repeats: Vec<u64> = repeats.collect();
        let repeat_bits = u64::BITS - repeats.iter().max().unwrap_or(&0).leading_zeros();
        let number_type = match keys.len() + repeat_bits as usize {
            ..=8 => DataType::UInt8,
            9..=16 => DataType::UInt16,
            17..=32 => DataType::UInt32,
            33..=64 => DataType::UInt64,
            _ => return not_impl_err!("grouping sets of more than 64 columns"),
        };
        let number =
            |set: &[bool], repeat| set.iter().fold(repeat, |bits, is_null| bits << 1 | u64::from(*is_null));
        let sets = sets.iter().zip(repeats).map(|(set, repeat)| (set.clone(), number(set, repeat))).collect();
        let mut fields = input.schema().fields().to_vec();
        fields.extend(keys.iter().map(|key| input.schema().fields()[*key].clone()));
        fields.push(column_of_type(number_type.clone()));
        Ok(GroupingSets {
            input,
            keys: keys.to_vec(),
            sets,
            number_type,
            schema: Arc::new(Schema::new(fields)),
        })
    }

    /// Where the keys are in its rows.
    pub fn keys(&self) -> Vec<usize> {
        (self.input.schema().fields().len()..self.schema.fields().len()).collect()
    }

    /// The keys of the sets that have no column. Each has its group, even if there is no row.
    pub fn empty_sets(&self) -> Result<Vec<ArrayRef>> {
        let empty = self.sets.iter().filter(|(nulled, _)| nulled.iter().all(|is_null| *is_null));
        let numbers =
            cast(&UInt64Array::from_iter_values(empty.map(|(_, number)| *number)), &self.number_type)?;
        Ok(self.nulls(numbers.len()).into_iter().chain([numbers]).collect())
    }

    fn nulls(&self, rows: usize) -> Vec<ArrayRef> {
        self.keys
            .iter()
            .map(|key| new_null_array(self.input.schema().field(*key).data_type(), rows))
            .collect()
    }

    fn in_set(&self, chunk: &Chunk, nulls: &[Column], nulled: &[bool], number: &ArrayRef) -> Chunk {
        let mut columns = chunk.columns.clone();
        for ((key, nulls), is_null) in self.keys.iter().zip(nulls).zip(nulled) {
            columns.push(if *is_null { nulls } else { &chunk.columns[*key] }.clone());
        }
        columns.push(Column::Coded(Coded::constant(number.clone(), chunk.rows)));
        Chunk { columns, rows: chunk.rows }
    }
}

fn repeated_null(null: &ArrayRef, rows: usize) -> Column {
    match Coded::holds(null.data_type()) {
        true => Column::Coded(Coded {
            nulls: Some(NullBuffer::new_null(rows)),
            ..Coded::constant(null.clone(), rows)
        }),
        false => Column::Plain(new_null_array(null.data_type(), rows)),
    }
}

impl Operator for GroupingSets {
    fn schema(&self) -> &SchemaRef {
        &self.schema
    }

    /// A set without some key has rows of many partitions in one group.
    fn reads_only(&self, _: &Inputs) -> bool {
        false
    }

    fn start(self: Arc<Self>, _: &Run, _: Vec<RuntimeFilter>) -> BatchStream {
        unreachable!("its aggregate reads chunks")
    }

    fn start_chunks(
        self: Arc<Self>,
        run: &Run,
        _: Vec<RuntimeFilter>,
        mut grains: Vec<Grain>,
    ) -> ChunkStream {
        grains.truncate(self.input.schema().fields().len());
        self.keys.iter().for_each(|key| grains[*key] = Grain::Exact);
        let mut input = self.input.clone().start_chunks(run, Vec::new(), grains);
        generate(async move |output| {
            let number =
                |(_, number): &(_, u64)| cast(&UInt64Array::from_value(*number, 1), &self.number_type);
            let (numbers, nulls) =
                (self.sets.iter().map(number).collect::<Result<Vec<_>, _>>()?, self.nulls(1));
            while let Some(chunk) = input.try_next().await? {
                let nulls = Vec::from_iter(nulls.iter().map(|null| repeated_null(null, chunk.rows)));
                for ((nulled, _), number) in self.sets.iter().zip(&numbers) {
                    output.give(self.in_set(&chunk, &nulls, nulled, number)).await;
                }
            }
            Ok(())
        })
    }
}
