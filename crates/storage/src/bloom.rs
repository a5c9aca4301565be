//! A Bloom filter over one column of a row group, which stands in for the column in the cache.
//!
//! A lookup by an id that the table is not sorted by finds nothing in nearly every row group. The filter says so in
//! a few per cent of the column's memory. All the bits of a key lie in one word, so a test touches one cache line.

use berth_types::hash::mix;

use crate::decoded::{Decoded, Values, each_width, number};

/// With [`PROBES`], about one absent key in a hundred passes.
const BITS_FOR_EACH_KEY: usize = 12;
const PROBES: u32 = 5;
/// Decoding a smaller column again costs little more than a visit to its row group.
const COLUMN_BYTES_MIN: usize = 1024;

/// Holds numbers, or the fingerprints of strings, as a [`KeySet`](berth_types::KeySet) does.
pub(crate) struct Bloom(Box<[u64]>);

impl Bloom {
    /// None unless it would be at most half the column's size. Text must have its fingerprints.
    pub fn of(column: &Decoded) -> Option<Bloom> {
        let column_bytes = Some(column.bytes()).filter(|bytes| *bytes >= COLUMN_BYTES_MIN)?;
        match &column.values {
            Values::Numbers { base, offsets } => each_width!(offsets, offsets => {
                Bloom::of_keys(offsets.iter().map(|offset| number(*base, *offset)), column_bytes / 2)
            }),
            Values::Text { views, fingerprints, .. } => {
                assert!(fingerprints.len() >= views.len());
                Bloom::of_keys(fingerprints.iter().map(|each| i64::from(*each)), column_bytes / 2)
            }
            Values::Wide(_) => None,
        }
    }

    fn of_keys(keys: impl ExactSizeIterator<Item = i64>, bytes_max: usize) -> Option<Bloom> {
        let words = (keys.len() * BITS_FOR_EACH_KEY).div_ceil(64).max(1);
        let mut bloom = (words * size_of::<u64>() <= bytes_max).then(|| Bloom(vec![0; words].into()))?;
        for key in keys {
            let (word, bits) = bloom.place(key);
            bloom.0[word] |= bits;
        }
        Some(bloom)
    }

    pub fn may_hold(&self, key: i64) -> bool {
        let (word, bits) = self.place(key);
        self.0[word] & bits == bits
    }

    pub fn bytes(&self) -> usize {
        size_of::<(usize, Bloom)>() + size_of_val(&*self.0)
    }

    fn place(&self, key: i64) -> (usize, u64) {
        let hash = mix(key as u64);
        let word = ((hash >> 32) * self.0.len() as u64) >> 32;
        (word as usize, (0..PROBES).fold(0, |bits, probe| bits | 1 << (hash >> (6 * probe) & 63)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_holds_its_keys_and_few_others() {
        let bloom = Bloom::of_keys((0..5000).map(|key| i64::from(key) * 1000), usize::MAX).unwrap();
        assert!((0..5000).all(|key| bloom.may_hold(key * 1000)));
        let strays = (0..100_000).filter(|key| bloom.may_hold(key * 1000 + 1)).count();
        assert!(strays < 1500, "{strays}");
    }
}
