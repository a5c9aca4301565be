//! What an operator tells the scan below it about the rows that it can use.

use std::fmt;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering::Relaxed};

use arrow::array::Int64Array;

use crate::{Bucket, fingerprint, hash};

/// About one key in this many that are not in a set gets through.
const BITS_FOR_EACH_KEY: u64 = 32;
/// A larger set would not stay in a core's cache.
const BITS_MAX: u64 = 1 << 23;
const LISTED_KEYS_MAX: usize = 2048;

/// Rows whose value in `column` fails `test` are of no use, and an input may leave them out.
#[derive(Debug, Clone)]
pub struct RuntimeFilter {
    /// A position in the input's batches. It holds whole numbers, days, microseconds or text.
    pub column: usize,
    pub test: Test,
}

#[derive(Debug, Clone)]
pub enum Test {
    /// The keys of a join or an IN list, or for text their fingerprints. NULL fails.
    Among(Arc<KeySet>),
    /// What a join's comparison allows. NULL fails.
    Between(RangeInclusive<i64>),
    /// What can still get into a top N. NULL passes, and so does every value of another type.
    Cutoff(Arc<Cutoff>),
    /// NULL fails.
    Text(TextTest),
}

/// A condition on the bytes of a string.
#[derive(Clone)]
pub struct TextTest(Arc<OnBytes>);

type OnBytes = dyn Fn(&[u8]) -> bool + Send + Sync;

/// The values that can still get into a top N. They become fewer while the scan runs.
#[derive(Debug)]
pub struct Cutoff {
    /// The top N's order, so that a scan can begin with the best rows.
    pub is_descending: bool,
    /// Otherwise a NULL can no longer get in once the cutoff has been narrowed.
    pub nulls_first: bool,
    least: AtomicI64,
    greatest: AtomicI64,
}

impl RuntimeFilter {
    /// For a column of integers that is hashed to `buckets`: in order, those in which a row can pass.
    /// `None` if the keys are too many to leave out much of `reading` buckets.
    pub fn buckets(&self, buckets: u32, reading: usize) -> Option<Vec<Bucket>> {
        let Test::Among(keys) = &self.test else { return None };
        let keys = keys.listed.as_deref().filter(|keys| keys.len() <= reading)?;
        let hashes = hash::rows(&[Arc::new(Int64Array::from(keys.to_vec()))], keys.len()).ok()?;
        let mut found: Vec<Bucket> = hashes.into_iter().map(|each| hash::bucket(each, buckets)).collect();
        found.sort_unstable();
        found.dedup();
        Some(found)
    }
}

impl TextTest {
    pub fn new(passes: impl Fn(&[u8]) -> bool + Send + Sync + 'static) -> TextTest {
        TextTest(Arc::new(passes))
    }

    #[inline]
    pub fn passes(&self, text: &[u8]) -> bool {
        self.0(text)
    }
}

impl fmt::Debug for TextTest {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("TextTest")
    }
}

impl Cutoff {
    pub fn new(is_descending: bool, nulls_first: bool) -> Cutoff {
        Cutoff { is_descending, nulls_first, least: i64::MIN.into(), greatest: i64::MAX.into() }
    }

    pub fn narrow(&self, to: RangeInclusive<i64>) {
        self.least.fetch_max(*to.start(), Relaxed);
        self.greatest.fetch_min(*to.end(), Relaxed);
    }

    /// `None` until it has been narrowed.
    pub fn range(&self) -> Option<RangeInclusive<i64>> {
        Some(self.least.load(Relaxed)..=self.greatest.load(Relaxed))
            .filter(|range| *range != (i64::MIN..=i64::MAX))
    }
}

/// Holds all its keys, and maybe others between them. Keys that lie close together are held exactly.
#[derive(Debug)]
pub struct KeySet {
    least: i64,
    span: u64,
    /// Its length is a power of two.
    words: Box<[u64]>,
    /// The keys themselves, unless there are many.
    listed: Option<Box<[i64]>>,
}

impl KeySet {
    /// `None` for no keys.
    pub fn of(keys: &[i64]) -> Option<KeySet> {
        let first = *keys.first()?;
        let (least, greatest) =
            keys.iter().fold((first, first), |(least, greatest), &key| (least.min(key), greatest.max(key)));
        let span = greatest.abs_diff(least);
        let bits = span.saturating_add(1).min(keys.len() as u64 * BITS_FOR_EACH_KEY).clamp(64, BITS_MAX);
        let listed = (keys.len() <= LISTED_KEYS_MAX).then(|| keys.into());
        let mut set =
            KeySet { least, span, listed, words: vec![0; bits.next_power_of_two() as usize / 64].into() };
        let place = set.placer();
        for key in keys {
            let (word, bit) = place(key.wrapping_sub(least) as u64);
            set.words[word] |= 1 << bit;
        }
        Some(set)
    }

    pub fn of_texts(text_hashes: impl Iterator<Item = u64>) -> Option<KeySet> {
        KeySet::of(&text_hashes.map(|hash| fingerprint(hash).into()).collect::<Vec<_>>())
    }

    /// The keys themselves, unless there are many.
    pub fn listed(&self) -> Option<&[i64]> {
        self.listed.as_deref()
    }

    pub fn least(&self) -> i64 {
        self.least
    }

    pub fn greatest(&self) -> i64 {
        self.least.wrapping_add_unsigned(self.span)
    }

    pub fn bytes(&self) -> usize {
        size_of_val(&*self.words) + self.listed.as_deref().map_or(0, size_of_val)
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
    fn a_few_keys_name_the_buckets_that_a_narrower_column_hashes_to() {
        let stored = hash::rows(&[Arc::new(arrow::array::Int32Array::from(vec![-7, 12]))], 2).unwrap();
        let mut expected: Vec<Bucket> = stored.into_iter().map(|each| hash::bucket(each, 8192)).collect();
        expected.sort_unstable();
        let runtime_filter =
            RuntimeFilter { column: 0, test: Test::Among(KeySet::of(&[12, -7, 12]).unwrap().into()) };
        assert_eq!(
            (runtime_filter.buckets(8192, 40), runtime_filter.buckets(8192, 2)),
            (Some(expected), None)
        );
    }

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
