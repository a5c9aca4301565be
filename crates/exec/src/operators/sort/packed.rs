//! Sorts a batch whose first keys are numbers, or text of few values, with hardly a comparison.
//!
//! Each key takes the bits that its range in the batch needs. As many of those as fit go into one word with the row's
//! position, and the words are sorted by their digits. Only rows that tie there are compared by their further keys.

use arrow::array::make_comparator;
use berth_columns::{Column, Numbers, simd};

use crate::operators::dictionary::in_order;
use crate::steps::SortKey;

/// Its counters, and the ends of its buckets, stay in a core's first caches.
const DIGIT_BITS_MAX: u32 = 11;
/// Rows that still tie after so many are few, or have little to sort by.
const DIGITS_MAX: u32 = 3;
const RADIX_ROWS_MIN: usize = 1024;
/// With more, for keys that have no ranks, it is quicker to turn all keys into bytes.
const COMPARISONS_FOR_EACH_ROW_MAX: u32 = 5;

/// For each row a number that ascends with the order, and how many bits those take.
type Ranks = (Vec<u64>, u32);

/// In order, and equal rows as they came. `None` if keys of other types have much to decide.
pub(super) fn positions(columns: &[Column], keys: &[SortKey]) -> Option<Vec<u32>> {
    let (rows, mut all) = (columns.first()?.rows(), Vec::new());
    let ranked = columns.iter().zip(keys).map_while(|(column, key)| add_ranks(column, key, &mut all)).count();
    let (position_bits, key_bits) = (bits_for(rows as u64), all.iter().map(|(_, bits)| bits).sum::<u32>());
    if ranked < keys.len() && key_bits + COMPARISONS_FOR_EACH_ROW_MAX < position_bits {
        return None;
    }
    let (mut words, mut free_bits, mut rest) =
        (Vec::from_iter(0..rows as u64), u64::BITS - position_bits, Vec::new());
    for (ranks, bits) in &all {
        let taken = free_bits.min(*bits);
        free_bits -= taken;
        if taken > 0 {
            simd!({
                let (dropped, place) = (bits - taken, free_bits + position_bits);
                for (word, rank) in words.iter_mut().zip(ranks) {
                    *word |= rank.wrapping_shr(dropped).wrapping_shl(place);
                }
            });
        }
        rest.extend((taken < *bits).then_some(ranks));
    }
    sort(&mut words, u64::BITS - position_bits - free_bits);
    let row = |word: &u64| (word & !(u64::MAX << position_bits)) as usize;
    if !rest.is_empty() || ranked < keys.len() {
        let tie = |a: &u64, b: &u64| (a ^ b) >> position_bits == 0;
        let comparisons =
            || words.chunk_by(tie).map(|ties| ties.len() * ties.len().ilog2() as usize).sum::<usize>();
        if rest.is_empty() && comparisons() > rows * COMPARISONS_FOR_EACH_ROW_MAX as usize {
            return None;
        }
        let others = columns.iter().zip(keys).skip(ranked).map(|(column, key)| (column.to_arrow(), key));
        let others: Vec<_> = others
            .map(|(column, key)| make_comparator(&column, &column, key.options()).ok())
            .collect::<Option<_>>()?;
        let compare = |a: usize, b: usize| {
            let by_rank = rest.iter().map(|ranks| ranks[a].cmp(&ranks[b]));
            by_rank
                .chain(others.iter().map(|compare| compare(a, b)))
                .find(|it| it.is_ne())
                .unwrap_or(a.cmp(&b))
        };
        for ties in words.chunk_by_mut(tie).filter(|ties| ties.len() > 1) {
            ties.sort_by(|a, b| compare(row(a), row(b)));
        }
    }
    Some(words.iter().map(|word| row(word) as u32).collect())
}

fn bits_for(greatest: u64) -> u32 {
    u64::BITS - greatest.leading_zeros()
}

/// A key that has NULLs is two: whether it is one, and then its value.
fn add_ranks(column: &Column, key: &SortKey, all: &mut Vec<Ranks>) -> Option<()> {
    let numbers @ Numbers { least, greatest, .. } = in_order(column)?;
    let mut ranks = match key.descending {
        true => numbers.map(move |value| greatest.wrapping_sub(value) as u64),
        false => numbers.map(move |value| value.wrapping_sub(least) as u64),
    };
    if let Some(nulls) = &numbers.nulls {
        (!nulls.inner()).set_indices().for_each(|row| ranks[row] = 0);
        all.push((nulls.iter().map(|is_valid| u64::from(is_valid == key.nulls_first)).collect(), 1));
    }
    all.push((ranks, bits_for(greatest.abs_diff(least))));
    Some(())
}

/// Words that agree in their top `key_bits` are in order already.
fn sort(words: &mut Vec<u64>, key_bits: u32) {
    if words.len() < RADIX_ROWS_MIN || key_bits == 0 {
        return words.sort_unstable();
    }
    let digits = key_bits.div_ceil(DIGIT_BITS_MAX).min(DIGITS_MAX);
    let digit_bits = key_bits.div_ceil(digits).min(DIGIT_BITS_MAX);
    let (below, mut sorted) = (u64::BITS - digits * digit_bits, vec![0; words.len()]);
    for shift in (below..u64::BITS).step_by(digit_bits as usize) {
        let mask = ((1 << digit_bits) - 1) % (1 << DIGIT_BITS_MAX);
        let (digit, mut starts) =
            (|word: u64| word.wrapping_shr(shift) as usize & mask, [0u32; 1 << DIGIT_BITS_MAX]);
        words.iter().for_each(|word| starts[digit(*word)] = starts[digit(*word)].wrapping_add(1));
        starts[..=mask].iter_mut().fold(0, |start, count| start + std::mem::replace(count, start));
        let places = &mut sorted[..];
        for word in words.iter() {
            let place = &mut starts[digit(*word)];
            places[*place as usize] = *word;
            *place = place.wrapping_add(1);
        }
        std::mem::swap(words, &mut sorted);
    }
    if digits * digit_bits < key_bits {
        words.chunk_by_mut(|a, b| (a ^ b) >> below == 0).for_each(<[u64]>::sort_unstable);
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use arrow::array::{ArrayRef, Int64Array, StringViewArray};
    use arrow::datatypes::Float64Type;
    use arrow::row::{RowConverter, SortField};
    use berth_types::hash::mix;

    use super::*;

    #[test]
    fn text_of_few_values_is_packed_and_other_text_breaks_ties() {
        let keys = |row: u32| {
            let drawn = mix(row.into());
            (
                (drawn % 9 > 1).then(|| format!("a kind that is long {}", drawn % 300)),
                (drawn >> 44).to_string(),
            )
        };
        let columns: [ArrayRef; 2] = [
            Arc::new(StringViewArray::from_iter((0..3000).map(|row| keys(row).0))),
            Arc::new(StringViewArray::from_iter_values((0..3000).map(|row| keys(row).1))),
        ];
        let mut expected = Vec::from_iter(0..3000);
        expected.sort_by_key(|row| keys(*row));
        let order = [0, 1].map(|column| SortKey { column, descending: false, nulls_first: true });
        assert_eq!(positions(&columns.map(Column::Plain), &order), Some(expected));
    }

    #[test]
    fn rows_come_in_the_order_of_a_stable_sort_by_their_bytes() {
        for seed in 0..300u64 {
            let mut drawn = seed << 32;
            let mut below = |count: u64| {
                drawn += 1;
                mix(drawn) % count
            };
            let (rows, mut columns, mut keys) =
                ([2, 200, 3000][below(3) as usize], Vec::<ArrayRef>::new(), Vec::new());
            for column in 0..=below(4) as usize {
                let (count, stride) =
                    ([1, 3, 500, u64::MAX][below(4) as usize], [1, 1, 1 << 20, 1 << 54][below(4) as usize]);
                let values =
                    (0..rows).map(|_| (below(count).wrapping_mul(stride) as i64).wrapping_sub(7)).collect();
                let values = Int64Array::new(
                    values,
                    (below(3) == 0).then(|| (0..rows).map(|_| below(4) > 0).collect()),
                );
                columns.push(match below(4) {
                    0 => Arc::new(values.unary::<_, Float64Type>(|bits| f64::from_bits(bits as u64))),
                    _ => Arc::new(values),
                });
                keys.push(SortKey { column, descending: below(2) == 0, nulls_first: below(2) == 0 });
            }
            let field = |key: &SortKey| {
                SortField::new_with_options(columns[key.column].data_type().clone(), key.options())
            };
            let bytes = RowConverter::new(keys.iter().map(field).collect())
                .unwrap()
                .convert_columns(&columns)
                .unwrap();
            let mut expected = Vec::from_iter(0..rows);
            expected.sort_by_key(|row| bytes.row(*row as usize));
            let columns = Vec::from_iter(columns.into_iter().map(Column::Plain));
            assert_eq!(positions(&columns, &keys), Some(expected), "seed {seed}");
        }
    }
}
