//! Says which partition each row of a fragment's output goes to.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, Int32Array, RecordBatch, UInt32Array};
use arrow::compute::SortOptions;
use arrow::datatypes::{DataType, Float32Type, Float64Type};
use arrow::row::{RowConverter, Rows, SortField};
use berth_types::{Error, HASH_PARTITIONS, Output, Partition, Result, SortColumn, hash};

use crate::rows;

const WORD_BYTES: usize = size_of::<u64>();

pub struct Router {
    output: Output,
    bounds: Bounds,
}

/// The least key of each range but the first, as a trie of bytes that compare as the keys do. Equal bounds leave empty
/// ranges between them, so that a common key has as many ranges to itself as its rows would have filled.
#[derive(Default)]
struct Bounds {
    /// What all the keys begin with.
    prefix: Vec<u8>,
    /// The next eight bytes of each key, ascending and once each.
    words: Vec<u64>,
    /// For each word, how many keys have it or a lesser one, and the rest of its keys unless they end with it.
    branches: Vec<(Partition, Option<Bounds>)>,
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
        let ranges = if sampled.is_empty() { 1 } else { HASH_PARTITIONS as usize };
        let keys: Vec<&[u8]> = (1..ranges).map(|range| &*sampled[range * sampled.len() / ranges]).collect();
        Ok(Bounds::new(&keys))
    }

    /// `keys` are ascending, and none begins with another unless they are equal.
    fn new(keys: &[&[u8]]) -> Bounds {
        let (Some(least), Some(greatest)) = (keys.first(), keys.last()) else { return Bounds::default() };
        let prefix: Vec<u8> =
            least.iter().zip(*greatest).map_while(|(a, b)| (a == b).then_some(*a)).collect();
        let (start, mut count) = (prefix.len(), 0);
        let branch = |same: &[&[u8]]| {
            count += same.len() as Partition;
            let rests: Option<Vec<&[u8]>> = same.iter().map(|key| key.get(start + WORD_BYTES..)).collect();
            (word(&same[0][start..]), (count, rests.map(|rests| Bounds::new(&rests))))
        };
        let (words, branches) =
            keys.chunk_by(|a, b| word(&a[start..]) == word(&b[start..])).map(branch).unzip();
        Bounds { prefix, words, branches }
    }

    /// The number of bounds that are no later than `key`.
    fn range_of(&self, key: &[u8]) -> Partition {
        let up_to = |words: usize| words.checked_sub(1).map_or(0, |last| self.branches[last].0);
        let Some(rest) = key.strip_prefix(&self.prefix[..]) else {
            return if key < &self.prefix[..] { 0 } else { up_to(self.words.len()) };
        };
        match self.words.binary_search(&word(rest)) {
            Err(lesser) => up_to(lesser),
            Ok(same) => match (&self.branches[same].1, rest.get(WORD_BYTES..)) {
                (Some(branch), Some(rest)) => up_to(same) + branch.range_of(rest),
                _ => up_to(same + 1),
            },
        }
    }
}

fn word(bytes: &[u8]) -> u64 {
    match bytes.first_chunk() {
        Some(first) => u64::from_be_bytes(*first),
        None => (0..).zip(bytes).fold(0, |word, (at, byte)| word | u64::from(*byte) << (56 - 8 * at)),
    }
}

/// Bytes that compare as that row does.
pub fn place_in_order(order: &[SortColumn], batch: &RecordBatch, row: usize) -> Result<Box<[u8]>> {
    let keys = Vec::from_iter(order.iter().map(|key| batch.column(key.column).slice(row, 1)));
    Ok(comparable(order, keys.iter())?.row(0).data().into())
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
