//! A row's keys in as few *words* as their ranges allow, which is mostly one.

use berth_columns::Numbers;

/// No packed word is negative, so this matches none.
const OUT_OF_RANGE: i64 = -1;
const PACKED_BITS_MAX: u32 = 63;

pub struct Packing {
    fields: Vec<Field>,
    pub words: usize,
}

struct Field {
    word: usize,
    shift: u32,
    least: i64,
    /// How far above that a value may be. A key that needs all the bits has its word to itself, and any value.
    span: u64,
}

impl Packing {
    /// For keys with these least and greatest values.
    pub fn new(ranges: impl Iterator<Item = (i64, i64)>) -> Packing {
        let (mut words, mut taken) = (0, u64::BITS);
        let field = |(least, greatest): (i64, i64)| {
            let bits = u64::BITS - greatest.abs_diff(least).leading_zeros();
            if taken + bits > PACKED_BITS_MAX {
                (words, taken) = (words + 1, 0);
            }
            taken += bits;
            let span = if bits > PACKED_BITS_MAX { u64::MAX } else { greatest.abs_diff(least) };
            Field { word: words - 1, shift: taken - bits, least, span }
        };
        Packing { fields: ranges.map(field).collect(), words }
    }

    /// Adds some rows to each of `words`. Those of a row in range equal another's only if its keys do. NULLs have any.
    pub fn append(&self, keys: &[Numbers], words: &mut [Vec<i64>]) {
        let start = words[0].len();
        words.iter_mut().for_each(|own| own.resize(start + keys[0].rows(), 0));
        for (&Field { word, shift, least, span }, key) in self.fields.iter().zip(keys) {
            let step = key.base.wrapping_sub(least) as u64;
            key.offsets.update(&mut words[word][start..], move |word, offset| {
                let above = offset.wrapping_add(step);
                if above <= span { word | above.wrapping_shl(shift) as i64 } else { OUT_OF_RANGE }
            });
        }
    }
}

#[cfg(test)]
mod tests {
    use arrow::array::Int64Array;

    use super::*;

    #[test]
    fn rows_have_the_words_of_one_in_range_only_if_they_have_its_keys() {
        let values = [i64::MIN, -(1 << 62), -3, -1, 0, 1, 2, 5, 1 << 31, 1 << 62, i64::MAX];
        let rows = Vec::from_iter(values.iter().flat_map(|a| values.map(|b| [*a, b])));
        let keys = [0, 1]
            .map(|at| Numbers::of(&Int64Array::from_iter_values(rows.iter().map(|row| row[at]))).unwrap());
        let ranges = [(0, 0), (-1, 2), (0, 1 << 31), (0, i64::MAX), (-3, i64::MAX), (i64::MIN, i64::MAX)];
        for ranges in ranges.iter().flat_map(|a| ranges.map(|b| [*a, b])) {
            let packing = Packing::new(ranges.into_iter());
            let mut words = vec![Vec::new(); packing.words];
            packing.append(&keys, &mut words);
            let is_in_range =
                |at: &usize| rows[*at].iter().zip(ranges).all(|(it, (low, high))| (low..=high).contains(it));
            for own in (0..rows.len()).filter(is_in_range) {
                let same = (0..rows.len()).filter(|other| words.iter().all(|word| word[own] == word[*other]));
                assert_eq!(Vec::from_iter(same), [own], "{ranges:?}");
            }
        }
    }
}
