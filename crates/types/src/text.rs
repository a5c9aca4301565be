//! Quick ways to hash and compare text, for joins and for runtime filters. Unlike the bucket hash, this one never
//! leaves its process.

use arrow::array::{MAX_INLINE_VIEW_LEN, StringViewArray};

/// Digits of pi. No text has these bytes, which are not UTF-8, so none can zero a product.
const SALTS: [u64; 2] = [0xc0ac_29b7_c97c_50dd, 0xbe54_66cf_34e9_0c6c];

/// The hash of the string that has this Arrow view. `long` gives its bytes, if the view does not hold them.
#[inline]
pub fn text_hash<'a>(view: u128, long: impl FnOnce() -> &'a [u8]) -> u64 {
    if view as u32 <= MAX_INLINE_VIEW_LEN {
        return absorb(0, view);
    }
    let bytes = long();
    let (chunks, _) = bytes.as_chunks();
    let hash = chunks
        .iter()
        .fold(absorb(0, bytes.len() as u128), |hash, chunk| absorb(hash, u128::from_le_bytes(*chunk)));
    // The last bytes overlap those before them, so that none is read alone.
    let word = |from_end: usize| {
        let eight = bytes[bytes.len().saturating_sub(from_end)..].first_chunk().expect("the string is long");
        u128::from(u64::from_le_bytes(*eight))
    };
    absorb(hash, word(16) << 64 | word(8))
}

/// One for each row, whether it is NULL or not.
pub fn text_hashes(strings: &StringViewArray) -> impl Iterator<Item = u64> {
    let hash = |(row, view): (usize, &u128)| text_hash(*view, || strings.value(row).as_bytes());
    strings.views().iter().enumerate().map(hash)
}

/// What the cache keeps beside each string, and a [`KeySet`](crate::KeySet) holds in place of one.
#[inline]
pub fn fingerprint(text_hash: u64) -> u32 {
    (text_hash >> 32) as u32 ^ text_hash as u32
}

/// As `==`, which for short strings spends most of its time in calling the C library.
#[inline]
pub fn same_bytes(a: &[u8], b: &[u8]) -> bool {
    let (Some(a_end), Some(b_end)) = (a.last_chunk::<8>(), b.last_chunk::<8>()) else {
        return a.len() == b.len() && a.iter().zip(b).all(|(a, b)| a == b);
    };
    a.len() == b.len()
        && a_end == b_end
        && a.as_chunks::<8>().0.iter().zip(b.as_chunks::<8>().0).all(|(a, b)| a == b)
}

#[inline]
fn absorb(hash: u64, words: u128) -> u64 {
    let output_stats =
        u128::from(words as u64 ^ SALTS[0]) * u128::from((words >> 64) as u64 ^ hash ^ SALTS[1]);
    output_stats as u64 ^ (output_stats >> 64) as u64
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn every_byte_of_every_length_counts() {
        let with = |length: usize, at: usize| "a".repeat(at) + "b" + &"a".repeat(length - at - 1);
        let texts = (1..70).flat_map(|length| (0..length).map(move |at| with(length, at)));
        let same = |a: &String| texts.clone().filter(|b| same_bytes(a.as_bytes(), b.as_bytes())).count();
        assert!(texts.clone().step_by(7).all(|text| same(&text) == 1));
        let texts = StringViewArray::from_iter_values(texts);
        assert_eq!(text_hashes(&texts).map(fingerprint).collect::<BTreeSet<_>>().len(), texts.views().len());
    }
}
