//! Says which partition each row of a fragment's output goes to.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, Int32Array, RecordBatch, UInt32Array};
use arrow::compute::SortOptions;
use arrow::datatypes::{DataType, Float32Type, Float64Type};
use arrow::row::{RowConverter, Rows, SortField};
use berth_types::{Error, HASH_PARTITIONS, Output, Partition, Result, SortColumn, hash};

use crate::rows;

pub struct Router {
    output: Output,
    bounds: Bounds,
}

/// The least key of each range but the first, ascending, as bytes that compare as the keys do. Equal bounds leave
/// empty ranges between them, so that a common key has as many ranges to itself as its rows would have filled.
#[derive(Default)]
struct Bounds {
    keys: Vec<Box<[u8]>>,
    /// What all the keys begin with.
    prefix: Vec<u8>,
    /// The next eight bytes of each, which mostly decide a search.
    words: Vec<u64>,
}

impl Router {
    /// `sample` is read only for [`Output::Ranges`]. Its columns are the keys, and its order does not matter.
    pub fn new(output: &Output, sample: impl Iterator<Item = Result<RecordBatch>>) -> Result<Router> {
        let bounds = match output {
            Output::Ranges { order, .. } => Bounds::of(order, sample)?,
            _ => Bounds::default(),
        };
        Ok(Router { output: output.clone(), bounds })
    }

    /// Makes a fragment plan's batch ready for its exchange.
    pub fn route(&self, batch: &RecordBatch) -> Result<RecordBatch> {
        let mut columns = batch.columns().to_vec();
        let partitions: Option<Vec<Partition>> = match &self.output {
            Output::Hash { by } => Some(rows::hashes(batch, by)?.into_iter().map(hash::partition).collect()),
            Output::BucketsOf { buckets, by, .. } => {
                Some(rows::hashes(batch, by)?.into_iter().map(|hash| hash::bucket(hash, *buckets)).collect())
            }
            Output::Ranges { order, number } => {
                let keys = comparable(order, order.iter().map(|key| batch.column(key.column)))?;
                let ranges: Vec<Partition> =
                    keys.iter().map(|key| self.bounds.range_of(key.data())).collect();
                columns[*number] =
                    Arc::new(Int32Array::from_iter_values(ranges.iter().map(|range| *range as i32)));
                Some(ranges)
            }
            Output::Gather | Output::Broadcast | Output::Result => None,
        };
        columns.extend(partitions.map(|partitions| Arc::new(UInt32Array::from(partitions)) as ArrayRef));
        rows::nameless(columns, batch.num_rows())
    }
}

impl Bounds {
    fn of(order: &[SortColumn], sample: impl Iterator<Item = Result<RecordBatch>>) -> Result<Bounds> {
        let mut sampled: Vec<Box<[u8]>> = Vec::new();
        for batch in sample {
            sampled.extend(comparable(order, batch?.columns().iter())?.iter().map(|key| key.data().into()));
        }
        sampled.sort_unstable();
        let (Some(least), Some(greatest)) = (sampled.first(), sampled.last()) else {
            return Ok(Bounds::default());
        };
        let prefix: Vec<u8> = least.iter().zip(greatest).map_while(|(a, b)| (a == b).then_some(*a)).collect();
        let ranges = HASH_PARTITIONS as usize;
        let keys: Vec<_> = (1..ranges).map(|range| sampled[range * sampled.len() / ranges].clone()).collect();
        let words = keys.iter().map(|key| word(&key[prefix.len()..])).collect();
        Ok(Bounds { keys, prefix, words })
    }

    /// The number of bounds that are no later than `key`.
    fn range_of(&self, key: &[u8]) -> Partition {
        let Some(rest) = key.strip_prefix(&self.prefix[..]) else {
            return if key < &self.prefix[..] { 0 } else { self.keys.len() as Partition };
        };
        let word = word(rest);
        let end = self.words.partition_point(|bound| *bound <= word);
        if end == 0 || self.words[end - 1] < word {
            return end as Partition;
        }
        let start = self.words[..end].partition_point(|bound| *bound < word);
        (start + self.keys[start..end].partition_point(|bound| **bound <= *key)) as Partition
    }
}

fn word(bytes: &[u8]) -> u64 {
    match bytes.first_chunk() {
        Some(first) => u64::from_be_bytes(*first),
        None => (0..).zip(bytes).fold(0, |word, (at, byte)| word | u64::from(*byte) << (56 - 8 * at)),
    }
}

fn comparable<'a>(order: &[SortColumn], keys: impl Iterator<Item = &'a ArrayRef>) -> Result<Rows> {
    let field = |(key, column): (&SortColumn, &ArrayRef)| {
        let options = SortOptions { descending: key.is_descending, nulls_first: key.has_nulls_first };
        SortField::new_with_options(column.data_type().clone(), options)
    };
    let keys: Vec<ArrayRef> = keys.map(canonical).collect();
    let converter = RowConverter::new(order.iter().zip(&keys).map(field).collect());
    converter.and_then(|converter| converter.convert_columns(&keys)).map_err(Error::internal)
}

/// In SQL the two zeros tie, and so do all NaNs.
fn canonical(column: &ArrayRef) -> ArrayRef {
    match column.data_type() {
        DataType::Float32 => {
            let same = |value: f32| if value.is_nan() { f32::NAN } else { value + 0.0 };
            Arc::new(column.as_primitive::<Float32Type>().unary::<_, Float32Type>(same))
        }
        DataType::Float64 => {
            let same = |value: f64| if value.is_nan() { f64::NAN } else { value + 0.0 };
            Arc::new(column.as_primitive::<Float64Type>().unary::<_, Float64Type>(same))
        }
        _ => column.clone(),
    }
}
