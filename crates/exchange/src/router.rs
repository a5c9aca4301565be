//! Says which partition each row of a fragment's output goes to.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, Int32Array, RecordBatch, UInt32Array};
use arrow::compute::SortOptions;
use arrow::datatypes::{DataType, Float32Type, Float64Type};
use arrow::row::{RowConverter, Rows, SortField};
use berth_columns::{Chunk, Column, Numbers, bits, simd};
use berth_types::{Error, HASH_PARTITIONS, Output, Partition, Result, SortColumn, hash};

use crate::rows::{self, Routed};

const WORD_BYTES: usize = size_of::<u64>();

pub struct Router {
    output: Output,
    bounds: Bounds,
    /// The [`ranks`] of the bounds, if they have any, and then the greatest number up to a power of two.
    first_keys: Vec<i64>,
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
        let mut sampled: Vec<(Box<[u8]>, Option<i64>)> = Vec::new();
        if let Output::Ranges { order, .. } = output {
            for batch in sample {
                let batch = batch?;
                let ranks = order.first().and_then(|key| ranks(key, batch.column(0))).unwrap_or_default();
                let keys = comparable(order, batch.columns().iter())?;
                sampled.extend(
                    keys.iter().enumerate().map(|(at, key)| (key.data().into(), ranks.get(at).copied())),
                );
            }
        }
        sampled.sort_unstable();
        let ranges = if sampled.is_empty() { 1 } else { HASH_PARTITIONS as usize };
        let chosen = (1..ranges).map(|range| &sampled[range * sampled.len() / ranges]);
        let bounds = Bounds::new(&Vec::from_iter(chosen.clone().map(|(key, _)| &**key)));
        let mut first_keys = chosen.map(|(_, rank)| *rank).collect::<Option<Vec<_>>>().unwrap_or_default();
        if !first_keys.is_empty() {
            first_keys.resize(ranges.next_power_of_two(), i64::MAX);
        }
        Ok(Router { output: output.clone(), bounds, first_keys })
    }

    /// The first key decides, unless it ties with a bound's.
    fn ranges(&self, order: &[SortColumn], chunk: &Chunk) -> Result<Vec<Partition>> {
        let keys = Vec::from_iter(order.iter().map(|key| chunk.columns[key.column].to_arrow()));
        let exactly = |keys: &[ArrayRef]| -> Result<Vec<Partition>> {
            Ok(comparable(order, keys.iter())?.iter().map(|key| self.bounds.range_of(key.data())).collect())
        };
        let Some(last) = self.first_keys.len().checked_sub(1) else { return exactly(&keys) };
        let Some(ranks) = ranks(&order[0], &keys[0]) else { return exactly(&keys) };
        let (mut ranges, mut ties) = (vec![0u32; ranks.len()], vec![false; ranks.len()]);
        // A binary search, of which all rows take each step together.
        simd!({
            let bounds = &self.first_keys[..=last];
            let bound = |at: u32| bounds[(at as usize).min(bounds.len() - 1)];
            for step in (0..bounds.len().ilog2()).rev().map(|bit| 1 << bit) {
                for (range, rank) in ranges.iter_mut().zip(&ranks) {
                    *range |= std::hint::select_unpredictable(bound(*range | (step - 1)) < *rank, step, 0);
                }
            }
            for ((ties, range), rank) in ties.iter_mut().zip(&ranges).zip(&ranks) {
                *ties = bound(*range) == *rank;
            }
        });
        let tied = UInt32Array::from(bits::positions(&bits::test(&ties, |ties| ties)));
        let found = exactly(&arrow::compute::take_arrays(&keys, &tied, None).map_err(Error::internal)?)?;
        tied.values().iter().zip(found).for_each(|(row, range)| ranges[*row as usize] = range);
        Ok(ranges)
    }

    /// Makes some of a fragment plan's output ready for its exchange.
    pub fn route(&self, mut chunk: Chunk) -> Result<Routed> {
        let partitions = match &self.output {
            Output::Hash { by } => Some(each(&rows::hashes(&chunk, by)?, hash::partition)),
            &Output::BucketsOf { buckets, ref by, .. } => {
                Some(each(&rows::hashes(&chunk, by)?, move |hash| hash::bucket(hash, buckets)))
            }
            Output::Ranges { order, number } => {
                let ranges = self.ranges(order, &chunk)?;
                let numbers = Int32Array::from_iter_values(ranges.iter().map(|range| *range as i32));
                chunk.columns[*number] = Column::Plain(Arc::new(numbers));
                Some(ranges)
            }
            Output::Gather | Output::Broadcast | Output::Result => None,
        };
        Ok(Routed { chunk, partitions })
    }
}

#[inline(always)]
fn each(hashes: &[u64], partition: impl Fn(u64) -> Partition + Copy) -> Vec<Partition> {
    let mut partitions = vec![0; hashes.len()];
    simd!({
        let partition = { partition };
        for (own, hash) in partitions.iter_mut().zip(hashes) {
            *own = partition(*hash);
        }
    });
    partitions
}

impl Bounds {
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

/// Numbers that never descend in the order of `key`, if it is an integer, a decimal or a time.
fn ranks(key: &SortColumn, column: &ArrayRef) -> Option<Vec<i64>> {
    let (numbers, flip) = (Numbers::of(column)?, -i64::from(key.is_descending));
    let mut ranks = numbers.map(move |value| value ^ flip);
    if let Some(nulls) = &numbers.nulls {
        let of_null = if key.has_nulls_first { i64::MIN } else { i64::MAX };
        (!nulls.inner()).set_indices().for_each(|row| ranks[row] = of_null);
    }
    Some(ranks)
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

#[cfg(test)]
mod tests {
    use arrow::array::Int64Array;

    use super::*;

    #[test]
    fn the_first_key_leads_to_the_range_that_all_keys_do() {
        for seed in 0..16u64 {
            let batch = |salt: u64| {
                let column = |salt: u64, count: u64| {
                    let value = |row: u64| match hash::mix(seed << 32 | salt << 16 | row) {
                        drawn if drawn % 100 < 3 => {
                            [None, Some(i64::MIN), Some(i64::MAX)][drawn as usize % 100]
                        }
                        drawn => Some(((drawn >> 8) % count) as i64 - 9),
                    };
                    Arc::new(Int64Array::from_iter((0..5000).map(value))) as ArrayRef
                };
                let count = [1, 40, 9000, 1 << 50][seed as usize / 4];
                rows::nameless(vec![column(salt, count), column(salt + 1, 50)], 5000).unwrap()
            };
            let key =
                |column| SortColumn { column, is_descending: seed & 1 > 0, has_nulls_first: seed & 2 > 0 };
            let order = vec![key(0), key(1)];
            let output = Output::Ranges { order: order.clone(), number: 0 };
            let mut router = Router::new(&output, [Ok(batch(0))].into_iter()).unwrap();
            let quick = router.ranges(&order, &batch(2).into()).unwrap();
            assert!(!std::mem::take(&mut router.first_keys).is_empty());
            assert_eq!(quick, router.ranges(&order, &batch(2).into()).unwrap(), "seed {seed}");
        }
    }
}
