//! What a join tells the scan of its other side about the keys that it can match.

use std::sync::Arc;

/// About one key in this many that are not in a set gets through.
const BITS_FOR_EACH_KEY: u64 = 32;
/// A larger set would not stay in a core's cache.
const BITS_MAX: u64 = 1 << 23;

/// Rows whose value in `column` is NULL or not among `keys` are of no use, and an input may leave them out.
#[derive(Debug, Clone)]
pub struct Sieve {
    /// A position in the input's batches. It holds whole numbers, days or microseconds.
    pub column: usize,
    pub keys: Arc<KeySet>,
}

/// Holds all its keys, and maybe others between them. Keys that lie close together are held exactly.
#[derive(Debug)]
pub struct KeySet {
    least: i64,
    span: u64,
    /// A power of two of them.
    words: Box<[u64]>,
}

impl KeySet {
    /// `None` for no keys.
    pub fn of(keys: &[i64]) -> Option<KeySet> {
        let first = *keys.first()?;
        let (least, greatest) =
            keys.iter().fold((first, first), |(least, greatest), &key| (least.min(key), greatest.max(key)));
        let span = greatest.abs_diff(least);
        let bits = span.saturating_add(1).min(keys.len() as u64 * BITS_FOR_EACH_KEY).clamp(64, BITS_MAX);
        let mut set = KeySet { least, span, words: vec![0; bits.next_power_of_two() as usize / 64].into() };
        let place = set.placer();
        for key in keys {
            let (word, bit) = place(key.wrapping_sub(least) as u64);
            set.words[word] |= 1 << bit;
        }
        Some(set)
    }

    pub fn least(&self) -> i64 {
        self.least
    }

    pub fn greatest(&self) -> i64 {
        self.least.wrapping_add_unsigned(self.span)
    }

    pub fn bytes(&self) -> usize {
        size_of_val(&*self.words)
    }

    /// Says whether it may hold a key. The function has all it needs by value, so a loop keeps that in registers.
    #[inline]
    pub fn tester(&self) -> impl Fn(i64) -> bool {
        let (least, span, words, place) = (self.least, self.span, &*self.words, self.placer());
        move |key| {
            let offset = key.wrapping_sub(least) as u64;
            let (word, bit) = place(offset);
            (offset <= span) & (words[word] >> bit & 1 == 1)
        }
    }

    /// The bits that do not fit are folded in, or keys with a round stride would share a few places.
    #[inline]
    fn placer(&self) -> impl Fn(u64) -> (usize, u64) + use<> {
        let (mask, fitting) = (self.words.len() - 1, self.words.len().ilog2() + 6);
        move |offset| {
            let place = offset ^ offset.wrapping_shr(fitting);
            ((place >> 6) as usize & mask, place & 63)
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::hash::mix;

    #[test]
    fn a_set_holds_its_keys_and_few_others() {
        let spread = |count: u64, span: u64| (0..count).map(move |n| (mix(n) % span) as i64 - 500);
        for (span, strays_max) in [(1000, 0), (1 << 40, 400), (i64::MAX as u64, 400)] {
            let keys: Vec<i64> = spread(100, span).collect();
            let set = KeySet::of(&keys).unwrap();
            assert!(keys.iter().all(|key| set.tester()(*key)));
            let strays = spread(10_000, span).filter(|key| set.tester()(*key) && !keys.contains(key));
            assert!(strays.count() <= strays_max);
        }
        let ends = KeySet::of(&[i64::MAX, i64::MIN]).unwrap();
        assert!(ends.tester()(i64::MIN) && ends.tester()(i64::MAX));
        assert_eq!((ends.least(), ends.greatest()), (i64::MIN, i64::MAX));
    }
}
