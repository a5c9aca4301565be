//! Sets of integer keys, as which a large dimension or the ids of a distinct count travel (journal/key-bitmaps.md). Only the planner calls these.
//!
//! A *block* is 65,536 neighbouring keys, and a key's *place* in it is its low 16 bits. A *bitmap* is some places of one
//! block, in the shortest of three forms. Its length tells which:
//!
//! | Form | Bytes |
//! |---|---|
//! | a bit for each place | 8,192 |
//! | a list of the places that it has | two for each |
//! | a list of those that it lacks, as most blocks of a surrogate key are | two for each, and one more |
//!
//! Invariant: a result's list ascends, so equal sets are equal bytes. A state's may be in any order, and have repeats.

use std::sync::{Arc, LazyLock};

use arrow::array::{ArrayRef, AsArray, BinaryArray, BinaryBuilder, BooleanArray, Int64Array};
use arrow::compute::cast;
use arrow::datatypes::{DataType, Field, FieldRef, Int64Type};
use berth_columns::bits;
use datafusion::common::not_impl_err;
use datafusion::error::Result;
use datafusion::logical_expr::function::{AccumulatorArgs, StateFieldsArgs};
use datafusion::logical_expr::{
    Accumulator, AggregateUDF, AggregateUDFImpl, EmitTo, GroupsAccumulator, Signature, Volatility,
};

use super::groups::{counted_rows, each_alone};
use crate::functions::scalar::Scalar;

pub const BLOCK_BITS: u32 = u16::BITS;
pub const BLOCK_KEYS: usize = 1 << BLOCK_BITS;
pub const DENSE_BYTES: usize = BLOCK_KEYS / 8;
const WORDS: usize = BLOCK_KEYS / 64;
const LISTED_MAX: usize = DENSE_BYTES / size_of::<u16>() - 1;
/// More are put in order sooner by way of a bit for each.
const SORTED_MAX: usize = 64;
const SAMPLED_RUNS: usize = 8;
const RUN_ROWS_MIN: usize = 16;

/// Of the keys' places. Its groups must keep blocks apart.
pub static KEY_BITMAP: LazyLock<Arc<AggregateUDF>> =
    LazyLock::new(|| Arc::new(KeyBitmap(Signature::any(1, Volatility::Immutable)).into()));

/// Whether a result of [`KEY_BITMAP`] has a key's place.
pub const HAS_KEY: Scalar = Scalar {
    name: "has_key",
    takes: |kinds| {
        matches!(kinds, [DataType::Binary, key] if key.is_signed_integer()).then(|| kinds.to_vec())
    },
    gives: |_| DataType::Boolean,
    compute: |arguments| {
        let keys = cast(&arguments[1], &DataType::Int64)?;
        let pairs = arguments[0].as_binary::<i32>().iter().zip(keys.as_primitive::<Int64Type>());
        let has = |(bytes, key): (Option<&[u8]>, Option<i64>)| Some(Bitmap::of(bytes?).has(key? as u16));
        Ok(Arc::new(BooleanArray::from_iter(pairs.map(has))))
    },
};

/// How many keys a result of [`KEY_BITMAP`] has.
pub const KEY_COUNT: Scalar = Scalar {
    name: "key_count",
    takes: |kinds| (kinds == [DataType::Binary]).then(|| kinds.to_vec()),
    gives: |_| DataType::Int64,
    compute: |arguments| {
        let count = |bytes: Option<&[u8]>| Some(Bitmap::of(bytes?).count() as i64);
        Ok(Arc::new(Int64Array::from_iter(arguments[0].as_binary::<i32>().iter().map(count))))
    },
};

#[derive(Clone, Copy)]
pub enum Bitmap<'a> {
    Listed(&'a [[u8; 2]]),
    Dense(&'a [[u8; 8]]),
    /// Ascending.
    Lacking(&'a [[u8; 2]]),
}

impl<'a> Bitmap<'a> {
    pub fn of(bytes: &'a [u8]) -> Bitmap<'a> {
        match bytes.len() {
            DENSE_BYTES => Bitmap::Dense(bytes.as_chunks().0),
            length if length % 2 == 1 => Bitmap::Lacking(bytes.as_chunks().0),
            _ => Bitmap::Listed(bytes.as_chunks().0),
        }
    }

    /// What it takes as bits or as a list of its places.
    pub fn unpacked_bytes(self) -> usize {
        if let Bitmap::Listed(places) = self { size_of_val(places) } else { DENSE_BYTES }
    }

    #[inline]
    pub fn for_each(self, mut each: impl FnMut(u16)) {
        match self {
            Bitmap::Listed(places) => places.iter().for_each(|place| each(u16::from_le_bytes(*place))),
            Bitmap::Dense(words) => list(words.iter().map(|word| u64::from_le_bytes(*word)), each),
            Bitmap::Lacking(places) => list(all_but(places).into_iter(), each),
        }
    }

    pub fn add_to(self, words: &mut [u64; WORDS]) {
        combine(words, self, |all, own| all | own)
    }

    fn count(self) -> usize {
        match self {
            Bitmap::Listed(places) => places.len(),
            Bitmap::Lacking(places) => BLOCK_KEYS - places.len(),
            Bitmap::Dense(words) => {
                words.iter().map(|word| u64::from_le_bytes(*word).count_ones() as usize).sum()
            }
        }
    }

    fn has(self, place: u16) -> bool {
        match self {
            Bitmap::Listed(places) => {
                places.binary_search_by_key(&place, |it| u16::from_le_bytes(*it)).is_ok()
            }
            Bitmap::Lacking(places) => !Bitmap::Listed(places).has(place),
            Bitmap::Dense(words) => {
                u64::from_le_bytes(words[usize::from(place) / 64]) >> (place % 64) & 1 == 1
            }
        }
    }
}

fn all_but(places: &[[u8; 2]]) -> [u64; WORDS] {
    let mut words = [u64::MAX; WORDS];
    for place in places.iter().map(|place| u16::from_le_bytes(*place)) {
        words[usize::from(place) / 64] &= !(1 << (place % 64));
    }
    words
}

#[inline]
fn list(words: impl Iterator<Item = u64>, mut each: impl FnMut(u16)) {
    for (at, mut word) in words.enumerate() {
        while word != 0 {
            each((64 * at) as u16 | word.trailing_zeros() as u16);
            word &= word - 1;
        }
    }
}

/// The places that an odd number of `bitmaps` have.
pub fn flipped<'a>(bitmaps: impl Iterator<Item = &'a [u8]>, each: impl FnMut(u16)) {
    let mut words = [0; WORDS];
    bitmaps.for_each(|bytes| combine(&mut words, Bitmap::of(bytes), |all, own| all ^ own));
    list(words.into_iter(), each);
}

/// The states `all`, without the keys of `gone` where that is not NULL. No two of their rows may have had one key.
pub fn without(all: &ArrayRef, gone: &ArrayRef) -> ArrayRef {
    let mut left = BinaryBuilder::new();
    for (all, gone) in all.as_binary::<i32>().iter().zip(gone.as_binary::<i32>()) {
        let (Some(all), Some(gone)) = (all, gone) else {
            left.append_option(all);
            continue;
        };
        let mut words = Box::new([0; WORDS]);
        Bitmap::of(all).add_to(&mut words);
        combine(&mut words, Bitmap::of(gone), |all, own| all & !own);
        left.append_value(Places::Dense(words).into_bytes(false));
    }
    Arc::new(left.finish())
}

#[inline]
fn combine(words: &mut [u64; WORDS], bitmap: Bitmap, with: impl Fn(u64, u64) -> u64) {
    match bitmap {
        Bitmap::Dense(own) => {
            words.iter_mut().zip(own).for_each(|(all, own)| *all = with(*all, u64::from_le_bytes(*own)))
        }
        Bitmap::Lacking(places) => {
            words.iter_mut().zip(all_but(places)).for_each(|(all, own)| *all = with(*all, own))
        }
        listed => listed.for_each(|place| {
            let word = &mut words[usize::from(place) / 64];
            *word = with(*word, 1 << (place % 64));
        }),
    }
}

/// Of one group.
#[derive(Clone)]
enum Places {
    Listed(Vec<[u8; 2]>),
    Dense(Box<[u64; WORDS]>),
}

impl Places {
    #[inline]
    fn add(&mut self, place: u16) {
        match self {
            Places::Listed(places) if places.len() < LISTED_MAX => places.push(place.to_le_bytes()),
            Places::Dense(words) => words[usize::from(place) / 64] |= 1 << (place % 64),
            Places::Listed(_) => self.merge(Bitmap::Listed(&[place.to_le_bytes()])),
        }
    }

    fn merge(&mut self, other: Bitmap) {
        match (&mut *self, other) {
            (Places::Listed(own), Bitmap::Listed(more)) if own.len() + more.len() <= LISTED_MAX => {
                own.extend_from_slice(more)
            }
            _ => other.add_to(self.dense()),
        }
    }

    fn dense(&mut self) -> &mut [u64; WORDS] {
        if let Places::Listed(places) = self {
            let mut words = Box::new([0; WORDS]);
            Bitmap::Listed(places).add_to(&mut words);
            *self = Places::Dense(words);
        }
        let Places::Dense(words) = self else { unreachable!("it has become so") };
        words
    }

    fn into_bytes(mut self, is_result: bool) -> Vec<u8> {
        if let Places::Listed(places) = &mut self
            && (!is_result || places.len() <= SORTED_MAX)
        {
            if is_result {
                places.sort_unstable_by_key(|place| u16::from_le_bytes(*place));
                places.dedup();
            }
            return std::mem::take(places).into_flattened();
        }
        let words = self.dense();
        let listed = |words: &[u64]| {
            let mut places = Vec::new();
            bits::list(0, words, &mut places);
            Vec::from_iter(places.iter().map(|place| (*place as u16).to_le_bytes())).into_flattened()
        };
        match bits::count_ones(words) {
            ..=LISTED_MAX => listed(words),
            count if BLOCK_KEYS - count <= LISTED_MAX => [listed(&words.map(|word| !word)), vec![0]].concat(),
            _ => words.map(u64::to_le_bytes).as_flattened().to_vec(),
        }
    }
}

#[derive(Default)]
struct Groups {
    all: Vec<Places>,
    /// No fewer than it has.
    keys: usize,
}

impl Groups {
    fn emit(&mut self, emit: EmitTo, is_result: bool) -> ArrayRef {
        let some = emit.take_needed(&mut self.all).into_iter();
        Arc::new(BinaryArray::from_iter_values(some.map(|places| places.into_bytes(is_result))))
    }
}

impl GroupsAccumulator for Groups {
    fn update_batch(
        &mut self,
        values: &[ArrayRef],
        groups: &[usize],
        wanted: Option<&BooleanArray>,
        count: usize,
    ) -> Result<()> {
        self.all.resize(count, Places::Listed(Vec::new()));
        self.keys += groups.len();
        let (keys, counted) = (cast(&values[0], &DataType::Int64)?, counted_rows(values, wanted));
        let (values, are_all) =
            (keys.as_primitive::<Int64Type>().values(), counted.count_set_bits() == groups.len());
        // Sorted keys come in long runs of one block.
        if are_all
            && groups.chunk_by(usize::eq).take(SAMPLED_RUNS).map(<[_]>::len).sum::<usize>()
                >= SAMPLED_RUNS * RUN_ROWS_MIN
        {
            let places = Vec::from_iter(values.iter().map(|key| (*key as u16).to_le_bytes()));
            let mut rest = &places[..];
            for run in groups.chunk_by(usize::eq) {
                self.all[run[0]]
                    .merge(Bitmap::Listed(rest.split_off(..run.len()).expect("each row has a group")));
            }
            return Ok(());
        }
        for (start, end) in counted.set_slices() {
            let rows = values[start..end].iter().zip(&groups[start..end]);
            rows.for_each(|(key, group)| self.all[*group].add(*key as u16));
        }
        Ok(())
    }

    fn merge_batch(&mut self, states: &[ArrayRef], groups: &[usize], count: usize) -> Result<()> {
        self.all.resize(count, Places::Listed(Vec::new()));
        for (bytes, group) in states[0].as_binary::<i32>().iter().zip(groups) {
            let bitmap = Bitmap::of(bytes.unwrap_or_default());
            self.all[*group].merge(bitmap);
            self.keys += bitmap.unpacked_bytes() / size_of::<u16>();
        }
        Ok(())
    }

    fn evaluate(&mut self, emit: EmitTo) -> Result<ArrayRef> {
        Ok(self.emit(emit, true))
    }

    fn state(&mut self, emit: EmitTo) -> Result<Vec<ArrayRef>> {
        Ok(vec![self.emit(emit, false)])
    }

    fn convert_to_state(&self, values: &[ArrayRef], wanted: Option<&BooleanArray>) -> Result<Vec<ArrayRef>> {
        each_alone(Groups::default(), values, wanted)
    }

    fn size(&self) -> usize {
        // A list may have room for as many again, and starts with room for four.
        let places_bytes = (2 * self.keys + 4 * self.all.len()) * size_of::<u16>();
        self.all.capacity() * size_of::<Places>() + places_bytes.min(self.all.len() * 2 * DENSE_BYTES)
    }
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct KeyBitmap(Signature);

impl AggregateUDFImpl for KeyBitmap {
    fn name(&self) -> &str {
        "key_bitmap"
    }

    fn signature(&self) -> &Signature {
        &self.0
    }

    fn return_type(&self, _: &[DataType]) -> Result<DataType> {
        Ok(DataType::Binary)
    }

    fn state_fields(&self, call: StateFieldsArgs) -> Result<Vec<FieldRef>> {
        Ok(vec![Field::new(call.name, DataType::Binary, true).into()])
    }

    fn accumulator(&self, _: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        not_impl_err!("key_bitmap without groups")
    }

    fn groups_accumulator_supported(&self, _: AccumulatorArgs) -> bool {
        true
    }

    fn create_groups_accumulator(&self, _: AccumulatorArgs) -> Result<Box<dyn GroupsAccumulator>> {
        Ok(Box::<Groups>::default())
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use berth_types::hash::mix;

    use super::*;

    fn grouped(keys: &[i64]) -> Groups {
        let mut groups = Groups::default();
        let values: ArrayRef = Arc::new(Int64Array::from(keys.to_vec()));
        groups.update_batch(&[values], &vec![0; keys.len()], None, 1).unwrap();
        groups
    }

    #[test]
    fn a_set_has_the_same_bytes_however_it_was_put_together() {
        let sizes = [0, 1, SORTED_MAX, SORTED_MAX + 1, 3000, LISTED_MAX, LISTED_MAX + 1, 9000];
        let nearly_all = [0, 1, LISTED_MAX, LISTED_MAX + 1].map(|lacking| BLOCK_KEYS - lacking);
        let pairs = sizes.into_iter().flat_map(|first| sizes.map(|second| (first, second)));
        let long = nearly_all.into_iter().flat_map(|all| [(all, 0), (all - 9000, 9000), (9, all - 9)]);
        for ((first, second), one_in) in pairs.map(|it| (it, 9)).chain(long.zip([9, 300].into_iter().cycle()))
        {
            let keys = Vec::from_iter((0..first + second).map(|n| n as i64 * 40_503 % 0x10000 - 0x10000));
            let gone =
                Vec::from_iter(keys.iter().copied().filter(|key| mix(*key as u64).is_multiple_of(one_in)));
            let mut merged = Groups::default();
            for part in [&keys[..first], &keys[first..], &keys[first..]] {
                merged.merge_batch(&grouped(part).state(EmitTo::All).unwrap(), &[0], 1).unwrap();
            }
            let states = [merged, grouped(&gone)].map(|mut it| it.emit(EmitTo::All, false));
            let mut left = Groups::default();
            left.merge_batch(&[without(&states[0], &states[1])], &[0], 1).unwrap();
            let left = left.emit(EmitTo::All, true);

            let kept =
                &BTreeSet::from_iter(keys.iter().copied()) - &BTreeSet::from_iter(gone.iter().copied());
            assert_eq!(&left, &grouped(&Vec::from_iter(kept.iter().copied())).emit(EmitTo::All, true));
            let (left, whole) = (left.as_binary::<i32>().value(0), grouped(&keys).emit(EmitTo::All, true));
            assert!(keys.iter().all(|key| Bitmap::of(left).has(*key as u16) == kept.contains(key)));
            assert_eq!(Bitmap::of(left).count(), kept.len());
            assert!(left.len() <= 2 * kept.len().min(BLOCK_KEYS - kept.len()) + 1);
            let mut listed = BTreeSet::new();
            Bitmap::of(left).for_each(|place| _ = listed.insert(place));
            assert_eq!(listed, kept.iter().map(|key| *key as u16).collect());
            let mut differing = BTreeSet::new();
            flipped([left, whole.as_binary::<i32>().value(0)].into_iter(), |it| _ = differing.insert(it));
            assert_eq!(differing, gone.iter().map(|key| *key as u16).collect());
        }
    }
}
