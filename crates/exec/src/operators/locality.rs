//! Tests whether a column of integers is *local*: whether no value is in two partitions (journal/local-keys.md).
//!
//! Each run marks its partitions' values in a bitmap, and gives that in *blocks*. One run then takes all the blocks.
//!
//! Invariant: it may say no where it could say yes, as it does when the bitmap does not fit in memory.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, BinaryArray, BooleanArray};
use arrow::datatypes::{DataType, Schema, SchemaRef};
use berth_columns::{Grain, simd};
use berth_types::RuntimeFilter;
use datafusion::error::Result;
use futures::TryStreamExt;

use super::streams::generate;
use super::{BatchStream, Inputs, Operator, Run, batch};
use crate::Request;
use crate::encoding::column_of_type;
use crate::memory::Share;

const BLOCK_BITS: u32 = u16::BITS;
const BLOCK_WORDS: usize = (1 << BLOCK_BITS) / 64;
const BLOCK_BYTES: usize = 8 * BLOCK_WORDS;
const BLOCKS_MAX: usize = 4096;
const BLOCKS_A_BATCH: usize = 16;

type Block = [u64; BLOCK_WORDS];

/// Gives the blocks of its run's values, or one NULL for no.
struct Mark {
    input: Arc<dyn Operator>,
    schema: SchemaRef,
}

/// Gives one boolean.
struct Compare {
    input: Arc<dyn Operator>,
    schema: SchemaRef,
}

#[derive(Default)]
struct Bitmap {
    /// A block's number is the upper bits of its values.
    first: i64,
    blocks: Vec<Block>,
}

/// `input` has one column: the integers, or the blocks that were made of them.
pub(super) fn compile(input: Arc<dyn Operator>) -> Arc<dyn Operator> {
    let schema = |kind| Arc::new(Schema::new([column_of_type(kind)]));
    match input.schema().field(0).data_type().is_integer() {
        true => Arc::new(Mark { input, schema: schema(DataType::Binary) }),
        false => Arc::new(Compare { input, schema: schema(DataType::Boolean) }),
    }
}

impl Mark {
    async fn bitmap(&self, run: &Run, share: &mut Share) -> Result<Option<Bitmap>> {
        let Some(partitions) = &run.partitions else { return Ok(None) };
        let (mut all, mut own) = (Bitmap::default(), Bitmap::default());
        let mut fits = |bytes| share.fits(2 * bytes).unwrap_or(false);
        for at in 0..partitions.count {
            let whole = run.open.clone();
            let open = Arc::new(move |request| whole(Request { morsel: Some(at..at + 1), ..request }));
            let run = Run { open, partitions: None, ..run.clone() };
            let mut chunks = self.input.clone().start_chunks(&run, Vec::new(), vec![Grain::Exact]);
            while let Some(chunk) = chunks.try_next().await? {
                let Some(values) = chunk.columns[0].to_numbers() else { return Ok(None) };
                let has_nulls = values.nulls.as_ref().is_some_and(|nulls| nulls.null_count() > 0);
                if has_nulls || !own.mark(&values.values(), &mut fits) {
                    return Ok(None);
                }
            }
            if !all.take_disjoint(&mut own, &mut fits) {
                return Ok(None);
            }
        }
        Ok(Some(all))
    }
}

impl Operator for Mark {
    fn schema(&self) -> &SchemaRef {
        &self.schema
    }

    fn reads_only(&self, _: &Inputs) -> bool {
        false
    }

    fn start(self: Arc<Self>, run: &Run, _: Vec<RuntimeFilter>) -> BatchStream {
        let (run, mut share) = (run.clone(), run.share());
        generate(async move |output| {
            let Some(bitmap) = self.bitmap(&run, &mut share).await? else {
                output.give(batch(&self.schema, vec![Arc::new(BinaryArray::new_null(1))], 1)?).await;
                return Ok(());
            };
            let mut blocks = (bitmap.first..).zip(&bitmap.blocks).peekable();
            while blocks.peek().is_some() {
                let some = Vec::from_iter(blocks.by_ref().take(BLOCKS_A_BATCH).map(encode));
                let count = some.len();
                let column: ArrayRef = Arc::new(BinaryArray::from_iter_values(some));
                output.give(batch(&self.schema, vec![column], count)?).await;
            }
            Ok(())
        })
    }
}

impl Operator for Compare {
    fn schema(&self) -> &SchemaRef {
        &self.schema
    }

    fn reads_only(&self, _: &Inputs) -> bool {
        false
    }

    fn start(self: Arc<Self>, run: &Run, _: Vec<RuntimeFilter>) -> BatchStream {
        let (mut input, mut share) = (self.input.clone().start(run, Vec::new()), run.share());
        generate(async move |output| {
            let (mut all, mut is_local) = (Bitmap::default(), true);
            while is_local && let Some(rows) = input.try_next().await? {
                is_local = rows.column(0).as_binary::<i32>().iter().all(|bytes| {
                    bytes.and_then(decode).is_some_and(|mut block| {
                        all.take_disjoint(&mut block, |bytes| share.fits(bytes).unwrap_or(false))
                    })
                });
            }
            output.give(batch(&self.schema, vec![Arc::new(BooleanArray::from(vec![is_local]))], 1)?).await;
            Ok(())
        })
    }
}

impl Bitmap {
    /// Grows to have these blocks, unless its bytes would not fit.
    fn covering(
        &mut self,
        first: i64,
        last: i64,
        mut fits: impl FnMut(usize) -> bool,
    ) -> Option<&mut [Block]> {
        if self.blocks.is_empty() {
            self.first = first;
        }
        let start = first.min(self.first);
        let count = ((last + 1).max(self.first + self.blocks.len() as i64) - start) as usize;
        if count > self.blocks.len() {
            // A vector doubles.
            (count <= BLOCKS_MAX && fits(2 * count * BLOCK_BYTES)).then_some(())?;
            self.blocks.resize(count, [0; BLOCK_WORDS]);
            self.blocks.rotate_right((self.first - start) as usize);
            self.first = start;
        }
        Some(&mut self.blocks[(first - start) as usize..=(last - start) as usize])
    }

    /// Says whether they fitted.
    fn mark(&mut self, values: &[i64], fits: impl FnMut(usize) -> bool) -> bool {
        let Some(&any) = values.first() else { return true };
        let (least, greatest) =
            simd!(values.iter().fold((any, any), |(low, high), it| (low.min(*it), high.max(*it))));
        let Some(blocks) = self.covering(least >> BLOCK_BITS, greatest >> BLOCK_BITS, fits) else {
            return false;
        };
        let (words, start) = (blocks.as_flattened_mut(), least >> BLOCK_BITS << BLOCK_BITS);
        values.iter().for_each(|value| set(words, value.wrapping_sub(start) as usize));
        true
    }

    /// Moves the values of `other` here. Says whether they fitted, and were all new.
    fn take_disjoint(&mut self, other: &mut Bitmap, fits: impl FnMut(usize) -> bool) -> bool {
        let Some(more) = other.blocks.len().checked_sub(1) else { return true };
        let Some(own) = self.covering(other.first, other.first + more as i64, fits) else { return false };
        let (pairs, mut common) = (own.as_flattened_mut().iter_mut().zip(other.blocks.as_flattened_mut()), 0);
        for (own, new) in pairs {
            common |= *own & *new;
            *own |= std::mem::take(new);
        }
        common == 0
    }
}

fn set(words: &mut [u64], place: usize) {
    words[place / 64] |= 1 << (place % 64);
}

/// Its number, and then its words, or the places of its bits if those are few.
fn encode((number, block): (i64, &Block)) -> Vec<u8> {
    let mut bytes = number.to_le_bytes().to_vec();
    if block.iter().map(|word| word.count_ones() as usize).sum::<usize>() > BLOCK_WORDS {
        block.iter().for_each(|word| bytes.extend(word.to_le_bytes()));
        return bytes;
    }
    for (at, mut word) in (0u16..).zip(*block) {
        while word != 0 {
            bytes.extend((at * 64 + word.trailing_zeros() as u16).to_le_bytes());
            word &= word - 1;
        }
    }
    bytes
}

fn decode(bytes: &[u8]) -> Option<Bitmap> {
    let ((number, bytes), mut block) = (bytes.split_first_chunk()?, [0; BLOCK_WORDS]);
    match bytes.len() {
        BLOCK_BYTES => {
            block.iter_mut().zip(bytes.as_chunks().0).for_each(|(to, it)| *to = u64::from_le_bytes(*it))
        }
        _ => bytes.as_chunks().0.iter().for_each(|place| set(&mut block, u16::from_le_bytes(*place).into())),
    }
    Some(Bitmap { first: i64::from_le_bytes(*number), blocks: vec![block] })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn is_local(partitions: &[Vec<i64>]) -> bool {
        let mut all = Bitmap::default();
        partitions.iter().all(|values| {
            let mut own = Bitmap::default();
            assert!(values.rchunks(5000).all(|some| own.mark(some, |_| true)));
            let mut sent = (own.first..).zip(&own.blocks).map(|block| decode(&encode(block)).unwrap());
            sent.all(|mut block| all.take_disjoint(&mut block, |_| true))
        })
    }

    #[test]
    fn one_value_in_two_partitions_is_found_but_none_that_is_twice_in_one() {
        for (first, step) in [(i64::MIN, 1i64), (-70_000, 1), (-9, 61), (i64::MAX - 150_000, 1)] {
            let own = |at: i64| (0..100_000i64).map(|row| first + (row / 2 * 3 + at) * step).collect();
            let partitions: [Vec<i64>; 3] = [0, 1, 2].map(own);
            assert!(is_local(&partitions));
            for row in [0, 43_691, 99_999] {
                assert!(!is_local(&[partitions[0].clone(), partitions[1].clone(), vec![partitions[1][row]]]));
            }
        }
    }
}
