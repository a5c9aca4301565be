//! What an operator tells the scan below it about the rows that it can use.

use std::fmt;
use std::ops::RangeInclusive;
use std::sync::atomic::{AtomicBool, AtomicI64, Ordering::Relaxed};
use std::sync::{Arc, Mutex};

use arrow::array::{Array, AsArray, Int64Array};
use arrow::buffer::BooleanBuffer;
use arrow::datatypes::{DataType, Decimal128Type, Float32Type, Float64Type};
use berth_columns::{Chunk, Numbers, simd};
use memchr::memmem::Finder;

use crate::{Bucket, fingerprint, hash};

/// About one key in this many that are not in a set gets through.
const BITS_FOR_EACH_KEY: u64 = 32;
/// A larger set would not stay in a core's cache.
const BITS_MAX: u64 = 1 << 23;
/// A set that lets no other key through is worth more room.
const EXACT_BITS_MAX: u64 = 1 << 21;
const EXACT_BITS_FOR_EACH_KEY_MAX: u64 = 4096;
const LISTED_KEYS_MAX: usize = 2048;

/// Rows whose value in `column` fails `test` are of no use, and an input may leave them out.
#[derive(Debug, Clone)]
pub struct RuntimeFilter {
    /// A position in the input's batches.
    pub column: usize,
    pub test: Test,
}

#[derive(Debug, Clone)]
pub enum Test {
    /// The keys of a join or an IN list: whole numbers, days, microseconds, or the fingerprints of text. NULL fails.
    Among(Arc<KeySet>),
    /// What a comparison allows of whole numbers, days or microseconds. NULL fails.
    Between(RangeInclusive<i64>),
    /// What can still get into a top N.
    Cutoff(Arc<Cutoff>),
    /// NULL fails.
    Text(TextTest),
    IsNull,
    IsNotNull,
    /// These three name their own columns, if any, and the filter's means nothing.
    Condition(Condition),
    /// All the filters of at least one arm.
    Either(Arc<[Vec<RuntimeFilter>]>),
    Receipt(Arc<Receipt>),
}

/// Any expression of SQL.
#[derive(Clone)]
pub struct Condition {
    /// Positions in the input's batches.
    pub columns: Arc<[usize]>,
    /// Given just those columns, it says which rows pass. `None` if it failed for any: they all stay, since the query
    /// may never reach that row, and if it does, the filter that made the condition meets the error itself.
    pub evaluate: Arc<OnChunk>,
}

type OnChunk = dyn Fn(Chunk) -> Option<BooleanBuffer> + Send + Sync;

/// By this an input says, of the last batch that it gave, that every row passed all the runtime filters that were listed
/// before the receipt. The filter that made them then need not test that batch again.
#[derive(Debug, Default)]
pub struct Receipt {
    is_signed: AtomicBool,
    /// The columns that only that filter reads. In a batch that is signed for, they may have any values.
    pub only_tested: Vec<usize>,
}

/// A condition on the bytes of a string.
#[derive(Clone)]
pub struct TextTest {
    passes: Arc<OnBytes>,
    word: Option<Arc<Word>>,
}

/// What a string must have in it to pass a [`TextTest`]. A scan looks for that in many strings at once.
pub struct Word {
    pub finder: Finder<'static>,
    /// It is then in lower case, and says nothing of strings that are not ASCII.
    pub ignores_case: bool,
}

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
    /// Of text, those two are only the first eight bytes, and this is all of the last string that gets in.
    text: Mutex<Option<Arc<[u8]>>>,
}

impl RuntimeFilter {
    /// For a column of integers that is hashed to `buckets`: in order, those in which a row can pass.
    /// `None` if the keys are too many to leave out much of `reading` buckets.
    pub fn buckets(&self, buckets: u32, reading: usize) -> Option<Vec<Bucket>> {
        let Test::Among(keys) = &self.test else { return None };
        keys.listed().filter(|keys| keys.len() <= reading)?;
        let mut found = Vec::from_iter(keys.by_bucket(buckets)?.into_iter().map(|(bucket, _)| bucket));
        found.dedup();
        Some(found)
    }
}

impl Test {
    /// Whether it still holds of another operator's rows, in the column that has the same values or narrower ones.
    pub fn can_move(&self) -> bool {
        !matches!(self, Test::IsNull | Test::Condition(_) | Test::Either(_) | Test::Receipt(_))
    }
}

impl Receipt {
    pub fn new(only_tested: Vec<usize>) -> Receipt {
        Receipt { is_signed: false.into(), only_tested }
    }

    pub fn set(&self, is_signed: bool) {
        self.is_signed.store(is_signed, Relaxed);
    }

    pub fn is_signed(&self) -> bool {
        self.is_signed.load(Relaxed)
    }
}

impl fmt::Debug for Condition {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_tuple("Condition").field(&self.columns).finish()
    }
}

impl TextTest {
    pub fn new(passes: impl Fn(&[u8]) -> bool + Send + Sync + 'static) -> TextTest {
        TextTest { passes: Arc::new(passes), word: None }
    }

    pub fn with_word(self, word: Option<Word>) -> TextTest {
        TextTest { word: word.map(Arc::new), ..self }
    }

    pub fn word(&self) -> Option<&Word> {
        self.word.as_deref()
    }

    #[inline]
    pub fn passes(&self, text: &[u8]) -> bool {
        (self.passes)(text)
    }
}

impl fmt::Debug for TextTest {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("TextTest")
    }
}

impl Cutoff {
    pub fn new(is_descending: bool, nulls_first: bool) -> Cutoff {
        Cutoff {
            is_descending,
            nulls_first,
            least: i64::MIN.into(),
            greatest: i64::MAX.into(),
            text: Mutex::default(),
        }
    }

    /// Leaves out what sorts after the one value of `last`, if that has a type that tables can store.
    pub fn narrow_to(&self, last: &dyn Array) {
        let rank = match last.data_type() {
            // Only another NULL ties with it.
            _ if last.is_null(0) && self.nulls_first => {
                return self.narrow(RangeInclusive::new(i64::MAX, i64::MIN));
            }
            _ if last.is_null(0) => return,
            DataType::Float32 => float_rank(last.as_primitive::<Float32Type>().value(0).into()),
            DataType::Float64 => float_rank(last.as_primitive::<Float64Type>().value(0)),
            DataType::Decimal128(..) => {
                last.as_primitive::<Decimal128Type>().value(0).clamp(i64::MIN.into(), i64::MAX.into()) as i64
            }
            DataType::Utf8View => {
                let text = last.as_string_view().value(0).as_bytes();
                *self.text.lock().expect("no holder panics") = Some(text.into());
                i64::from_be_bytes(std::array::from_fn(|at| text.get(at).copied().unwrap_or(0))) ^ i64::MIN
            }
            _ if let Some(number) = Numbers::of(last) => number.values()[0],
            _ => return,
        };
        self.narrow(if self.is_descending { rank..=i64::MAX } else { i64::MIN..=rank });
    }

    pub fn text(&self) -> Option<Arc<[u8]>> {
        self.text.lock().expect("no holder panics").clone()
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

/// A float as a [`Cutoff`] compares it. Both zeros are one.
#[inline]
pub fn float_rank(value: f64) -> i64 {
    let bits = (value + 0.0).to_bits() as i64;
    bits ^ (bits >> 63 & i64::MAX)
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
    /// See [`KeySet::to_confirm`].
    sorted: Option<Box<[i64]>>,
}

impl KeySet {
    /// `None` for no keys.
    pub fn of(keys: &[i64]) -> Option<KeySet> {
        let first = *keys.first()?;
        let (least, greatest) = simd!({
            let (mut least, mut greatest) = (first, first);
            for key in keys {
                (least, greatest) = (least.min(*key), greatest.max(*key));
            }
            (least, greatest)
        });
        let span = greatest.abs_diff(least);
        let can_be_exact = span < EXACT_BITS_MAX.min(keys.len() as u64 * EXACT_BITS_FOR_EACH_KEY_MAX);
        let afforded = if can_be_exact { EXACT_BITS_MAX } else { keys.len() as u64 * BITS_FOR_EACH_KEY };
        let bits = span.saturating_add(1).min(afforded).clamp(64, BITS_MAX);
        let listed = (keys.len() <= LISTED_KEYS_MAX).then(|| keys.into());
        let mut set = KeySet {
            least,
            span,
            listed,
            sorted: None,
            words: vec![0; bits.next_power_of_two() as usize / 64].into(),
        };
        let (place, words) = (set.placer(), &mut set.words[..]);
        let mut insert = |key: &i64| {
            let (word, bit) = place(key.wrapping_sub(least) as u64);
            words[word] |= 1 << bit;
        };
        // Neighbours often share a word, and each would wait for the last one's store.
        let (quarters, rest) = keys.split_at(keys.len() / 4 * 4);
        let [a, b, c, d] = [0, 1, 2, 3].map(|at| &quarters[at * (keys.len() / 4)..][..keys.len() / 4]);
        for ((a, b), (c, d)) in a.iter().zip(b).zip(c.iter().zip(d)) {
            [a, b, c, d].into_iter().for_each(&mut insert);
        }
        rest.iter().for_each(insert);
        Some(set)
    }

    /// From a bit for each number from `least` on. There must be a word.
    pub fn of_bitmap(least: i64, mut words: Vec<u64>) -> KeySet {
        let span = u64::from(u64::BITS) * words.len() as u64 - 1;
        words.resize(words.len().next_power_of_two(), 0);
        KeySet { least, span, words: words.into(), listed: None, sorted: None }
    }

    /// One that a scan applies exactly.
    pub fn exactly(mut keys: Vec<i64>) -> Option<KeySet> {
        let set = KeySet::of(&keys)?;
        keys.sort_unstable();
        Some(KeySet { sorted: (set.span / 64 >= set.words.len() as u64).then(|| keys.into()), ..set })
    }

    /// If it is to be applied exactly, and its [tester](KeySet::tester) lets others through: its keys, ascending.
    pub fn to_confirm(&self) -> Option<&[i64]> {
        self.sorted.as_deref()
    }

    /// A bit for each number from the least on, if it has room for that.
    pub fn bitmap(&self) -> Option<&[u64]> {
        (self.span / 64 < self.words.len() as u64).then_some(&self.words)
    }

    /// Those two together.
    pub fn holds(&self, key: i64) -> bool {
        self.tester()(key) && self.to_confirm().is_none_or(|all| all.binary_search(&key).is_ok())
    }

    pub fn of_texts(text_hashes: impl Iterator<Item = u64>) -> Option<KeySet> {
        KeySet::of(&text_hashes.map(|hash| fingerprint(hash).into()).collect::<Vec<_>>())
    }

    /// The keys themselves, unless there are many.
    pub fn listed(&self) -> Option<&[i64]> {
        self.listed.as_deref()
    }

    /// Those, if they are integers that are hashed to `buckets`: each once, after its bucket, ascending.
    pub fn by_bucket(&self, buckets: u32) -> Option<Vec<(Bucket, i64)>> {
        let mut keys = self.listed()?.to_vec();
        keys.sort_unstable();
        keys.dedup();
        let hashes = hash::rows(&[Arc::new(Int64Array::from(keys.clone()))], keys.len()).ok()?;
        // Single words are sorted several times as fast as pairs.
        let word = |(at, each): (u64, _)| u64::from(hash::bucket(each, buckets)) << 32 | at;
        let mut found = Vec::from_iter((0..).zip(hashes).map(word));
        found.sort_unstable();
        Some(found.into_iter().map(|word| ((word >> 32) as Bucket, keys[word as u32 as usize])).collect())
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
    pub fn tester(&self) -> impl Fn(i64) -> bool + Copy {
        let (least, span, words, place) = (self.least, self.span, &*self.words, self.placer());
        move |key| {
            let offset = key.wrapping_sub(least) as u64;
            // A check of each index would keep the loop from being vectorised.
            let ((word, bit), last) = (place(offset), words.len().checked_sub(1).expect("it has words"));
            (offset <= span) & (words[word.min(last)] >> bit & 1 == 1)
        }
    }

    /// The bits that do not fit are folded in, or keys with a round stride would share a few places.
    #[inline]
    fn placer(&self) -> impl Fn(u64) -> (usize, u64) + Copy + use<> {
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
