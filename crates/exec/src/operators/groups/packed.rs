//! Packs a row's keys into a few 64-bit words, so that one lookup does for all of them.
//!
//! A key takes only the bits that its range so far needs. Text, and whatever else is no narrow number, is *interned*:
//! it is numbered by itself first, and that number is packed.
//!
//! ```text
//!  GROUP BY day, mode, stops        a year of days, five modes, and 0 to 3 stops or NULL
//!
//!  │ day - first day: 9 bits │ mode's number: 3 │ stops: 2 │ stops is NULL: 1 │ zeros │
//! ```
//!
//! So few bits index a table directly, and more are hashed. When a chunk brings a value that does not fit, the groups so
//! far are packed again with more room, and keep their numbers.
//!
//! Invariant: two keys are equal exactly if their words are.

use arrow::array::UInt32Array;
use arrow::buffer::NullBuffer;
use arrow::datatypes::{DataType, FieldRef};
use berth_columns::{Coded, Column, Numbers, Offsets, bits, simd};
use datafusion::error::Result;

use super::Groups;
use super::key_table::KeyTable;
use super::slots::{SLOTS_MAX, Slots};

/// So that a few rows never pay for the clearing of a large table.
const SLOTS_FOR_EACH_ROW: usize = 8;
const SLOTS_MIN: usize = 512;
/// An interned key is given as codes if it has so many groups for each value.
const CODED_GROUPS_MIN: usize = 16;
const CODED_ENTRIES_MAX: usize = 4096;

pub(super) struct Packed {
    keys: Vec<Key>,
    index: Index,
    rows_read: usize,
    /// How often it has packed for a hash table. Each time it leaves more room.
    hashed_layouts: u32,
    may_be_direct: bool,
}

enum Index {
    /// With each group's word.
    Direct(Slots, Vec<u64>),
    Hashed(KeyTable),
}

struct Key {
    field: FieldRef,
    interned: Option<Groups>,
    /// The least and the greatest so far.
    seen: Option<[i64; 2]>,
    has_nulls: bool,
    /// The number whose bits are all zero. So are a NULL's.
    base: i64,
    value: Place,
    null: Place,
}

/// Some bits of one word.
#[derive(Clone, Copy, Default)]
struct Place {
    word: usize,
    shift: u32,
    bits: u32,
}

impl Packed {
    pub fn new(fields: &[FieldRef]) -> Packed {
        let key = |field: &FieldRef| {
            let (interned, seen, has_nulls, base, value, null) = Default::default();
            Key { field: field.clone(), interned, seen, has_nulls, base, value, null }
        };
        let (keys, index) = (fields.iter().map(key).collect(), Index::Direct(Slots::default(), Vec::new()));
        Packed { keys, index, rows_read: 0, hashed_layouts: 0, may_be_direct: true }
    }

    pub fn count(&self) -> usize {
        self.index.words().len() / self.index.width()
    }

    pub fn bytes(&self) -> usize {
        let index_bytes = match &self.index {
            Index::Direct(slots, words) => slots.bytes() + words.capacity() * size_of::<u64>(),
            Index::Hashed(table) => table.bytes(),
        };
        // Whoever asks reserves twice this, and the keys in Arrow may take far more than they do here.
        let unpacked_bytes = self.count() * self.keys.len() * size_of::<u64>();
        index_bytes.max(unpacked_bytes)
            + self.keys.iter().flat_map(|key| &key.interned).map(Groups::bytes).sum::<usize>()
    }

    pub fn shrink(&mut self) {
        self.keys.iter_mut().flat_map(|key| &mut key.interned).for_each(Groups::shrink);
        self.may_be_direct = false;
        if matches!(self.index, Index::Direct(..)) && self.count() > 0 {
            self.pack_again(self.unpack());
        }
    }

    pub fn number(&mut self, columns: &[&Column]) -> Result<Vec<u32>> {
        let (mut values, mut earlier) = (Vec::with_capacity(columns.len()), None);
        for (at, column) in columns.iter().enumerate() {
            let key = &mut self.keys[at];
            // Codes are few, and the numbers that they stand for may lie far apart, as months in microseconds do.
            let has_codes = matches!(column, Column::Coded(_)) && columns.len() > 1;
            if self.rows_read == 0 && (has_codes || !Numbers::holds(key.field.data_type())) {
                key.interned = Some(Groups::new(std::slice::from_ref(&key.field))?);
            }
            values.push(match key.interned.is_none().then(|| column.to_numbers()) {
                Some(Some(numbers)) => numbers,
                None => key.intern(column)?,
                // Decimals of over 64 bits.
                Some(None) => {
                    let earlier: &mut Vec<_> = earlier.get_or_insert_with(|| self.unpack());
                    let key = &mut self.keys[at];
                    key.interned = Some(Groups::of_any(std::slice::from_ref(&key.field))?);
                    (key.seen, key.has_nulls) = (None, false);
                    if let Some(own) = earlier.get_mut(at) {
                        *own = key.intern(&Column::Numbers(own.clone()))?;
                    }
                    key.intern(column)?
                }
            });
        }
        let fits = self.rows_read > 0 && self.keys.iter().zip(&values).all(|(key, values)| key.fits(values));
        self.rows_read += values[0].rows();
        let would_be_direct = || matches!(self.index, Index::Hashed(_)) && self.direct_bits().is_some();
        let earlier = earlier.or_else(|| (!fits || would_be_direct()).then(|| self.unpack()));
        self.keys.iter_mut().zip(&values).for_each(|(key, values)| key.note(values));
        if let Some(earlier) = earlier {
            self.pack_again(earlier);
        }
        Ok(self.look_up(&values))
    }

    pub fn into_columns(self) -> Result<Vec<Column>> {
        let (all, count) = (self.unpack(), self.count());
        let column = |(key, numbers): (Key, Numbers)| {
            let Some(interned) = key.interned else { return Ok(Column::Numbers(numbers)) };
            let are_few = interned.count() <= CODED_ENTRIES_MAX.min(count / CODED_GROUPS_MIN);
            let values = interned.into_columns()?.swap_remove(0);
            Ok(match are_few && Coded::holds(key.field.data_type()) {
                true => {
                    Column::Coded(Coded { codes: numbers.offsets, entries: values.to_arrow(), nulls: None })
                }
                false => values.take(&numbers.map(|number| number as u32).into())?,
            })
        };
        self.keys.into_iter().zip(all).map(column).collect()
    }

    /// How many the keys need, if those are few enough to index a table.
    fn direct_bits(&self) -> Option<u32> {
        let bits = self.keys.iter().map(|key| key.needed_bits() + u32::from(key.has_nulls)).sum();
        let slots = (self.rows_read * SLOTS_FOR_EACH_ROW).clamp(SLOTS_MIN, SLOTS_MAX);
        (self.may_be_direct && bits <= slots.ilog2()).then_some(bits)
    }

    /// `earlier` are the keys of the groups so far.
    fn pack_again(&mut self, earlier: Vec<Numbers>) {
        let direct_bits = self.direct_bits();
        self.hashed_layouts += u32::from(direct_bits.is_none());
        let spare_bits = if direct_bits.is_some() { 0 } else { 1 << (self.hashed_layouts / 3).min(6) };
        // Of each word: its bits that are taken, and how many values it has.
        let mut words: Vec<(u32, u32)> = vec![(0, 0)];
        let mut place = |bits: u32, values: u32| {
            if words[words.len() - 1].0 + bits > u64::BITS {
                words.push((0, 0));
            }
            let word = words.len() - 1;
            words[word] = (words[word].0 + bits, words[word].1 + values);
            Place { word, shift: 0, bits }
        };
        for key in &mut self.keys {
            key.value = place((key.needed_bits() + spare_bits).min(u64::BITS), 1);
            key.null = place((key.has_nulls || spare_bits >= 8).into(), 0);
        }
        let mut shifts = vec![0; words.len()];
        for (at, key) in self.keys.iter_mut().enumerate() {
            if direct_bits.is_none() {
                let (taken, values) = words[key.value.word];
                key.value.bits += (u64::BITS - taken) / values;
            }
            for place in [&mut key.value, &mut key.null] {
                place.shift = shifts[place.word] % u64::BITS;
                shifts[place.word] += place.bits;
            }
            key.choose_base(earlier.get(at));
        }
        self.index = match direct_bits {
            Some(bits) => {
                let mut slots = Slots::default();
                slots.grow(1 << bits);
                Index::Direct(slots, Vec::new())
            }
            None => Index::Hashed(KeyTable::new(words.len())),
        };
        if !earlier.is_empty() {
            self.look_up(&earlier);
        }
    }

    fn look_up(&mut self, values: &[Numbers]) -> Vec<u32> {
        let rows = values[0].rows();
        match &mut self.index {
            Index::Direct(slots, kept) => {
                let mut words = [vec![0u32; rows]];
                self.keys.iter().zip(values).for_each(|(key, values)| key.pack(values, &mut words));
                let mut keep = |firsts: &UInt32Array| {
                    kept.extend(firsts.values().iter().map(|row| u64::from(words[0][*row as usize])));
                    Ok(Vec::from_iter((kept.len() - firsts.len()) as u32..kept.len() as u32))
                };
                slots.number(&words[0], &mut keep).expect("keeping does not fail")
            }
            Index::Hashed(table) => {
                let mut words = Vec::from_iter((0..table.width()).map(|_| vec![0u64; rows]));
                self.keys.iter().zip(values).for_each(|(key, values)| key.pack(values, &mut words));
                table.number(words)
            }
        }
    }

    /// For each key, every group's number. Nothing, while there is no group.
    fn unpack(&self) -> Vec<Numbers> {
        let (words, width) = (self.index.words(), self.index.width());
        self.keys.iter().filter(|_| !words.is_empty()).map(|key| key.unpack(words, width)).collect()
    }
}

impl Index {
    fn width(&self) -> usize {
        if let Index::Hashed(table) = self { table.width() } else { 1 }
    }

    fn words(&self) -> &[u64] {
        match self {
            Index::Direct(_, words) => words,
            Index::Hashed(table) => table.keys(),
        }
    }
}

impl Place {
    fn mask(self) -> u64 {
        !u64::MAX.unbounded_shl(self.bits)
    }

    /// What `each` makes of them, for every key.
    #[inline(always)]
    fn read<T: Copy + Default>(self, words: &[u64], width: usize, each: impl Fn(u64) -> T + Copy) -> Vec<T> {
        let (mask, shift) = (self.mask(), self.shift);
        let own = move |word: u64| each(word.wrapping_shr(shift) & mask);
        if width > 1 {
            return words.chunks_exact(width).map(|key| own(key[self.word])).collect();
        }
        let mut all = vec![T::default(); words.len()];
        simd!({
            let own = { own };
            for (out, word) in all.iter_mut().zip(words) {
                *out = own(*word);
            }
        });
        all
    }
}

impl Key {
    fn intern(&mut self, column: &Column) -> Result<Numbers> {
        self.interned.as_mut().expect("it is interned").intern(column)
    }

    fn fits(&self, values: &Numbers) -> bool {
        let [least, greatest] = [values.least, values.greatest].map(|end| end.wrapping_sub(self.base) as u64);
        (self.value.bits == u64::BITS || least <= greatest && greatest <= self.value.mask())
            && (values.nulls.is_none() || self.null.bits > 0)
    }

    fn note(&mut self, values: &Numbers) {
        let [least, greatest] = self.seen.unwrap_or([i64::MAX, i64::MIN]);
        self.seen = Some([least.min(values.least), greatest.max(values.greatest)]);
        self.has_nulls |= values.nulls.is_some();
    }

    fn needed_bits(&self) -> u32 {
        self.seen.map_or(0, |[least, greatest]| u64::BITS - greatest.abs_diff(least).leading_zeros())
    }

    /// Most of the spare room goes to the side on which it has outgrown the `earlier` values.
    fn choose_base(&mut self, earlier: Option<&Numbers>) {
        let [least, greatest] = self.seen.expect("it has had rows");
        let eighths_below = match earlier.map(|earlier| (least < earlier.least, greatest > earlier.greatest))
        {
            _ if self.interned.is_some() => 0,
            Some((true, false)) => 7,
            Some((false, true)) => 1,
            _ => 4,
        };
        let spare = self.value.mask() - greatest.abs_diff(least);
        self.base = least.wrapping_sub_unsigned(spare / 8 * eighths_below);
    }

    /// `words` has every row's first word, then every row's second, and so on.
    fn pack<W: berth_columns::Width>(&self, values: &Numbers, words: &mut [Vec<W>]) {
        let (step, shift) = (values.base.wrapping_sub(self.base) as u64, self.value.shift);
        let own =
            move |offset: u64| W::of(W::of(offset.wrapping_add(step)).wide().wrapping_shl(shift)).wide();
        let Some(nulls) = &values.nulls else {
            return values
                .offsets
                .update(&mut words[self.value.word], move |word, it| W::of(word.wide() | own(it)));
        };
        let mut each = values.offsets.map(move |offset| W::of(own(offset)));
        bits::fill_others(&mut each, nulls.inner(), W::of(0));
        Offsets::from(each).update(&mut words[self.value.word], |word, own| W::of(word.wide() | own));
        let flag = 1u64 << self.null.shift;
        Offsets::from(bits::bytes(nulls.inner()))
            .update(&mut words[self.null.word], move |word, is_valid| {
                W::of(word.wide() | if is_valid == 0 { flag } else { 0 })
            });
    }

    fn unpack(&self, words: &[u64], width: usize) -> Numbers {
        let [least, greatest] = self.seen.expect("it has had rows");
        let (step, span) = (self.base.wrapping_sub(least) as u64, greatest.abs_diff(least));
        let offset = move |bits: u64| bits.wrapping_add(step).min(span);
        let offsets = match span {
            ..0x100 => self.value.read(words, width, move |bits| offset(bits) as u8).into(),
            0x100..0x1_0000_0000 => self.value.read(words, width, move |bits| offset(bits) as u32).into(),
            _ => self.value.read(words, width, offset).into(),
        };
        let nulls = self.has_nulls.then(|| {
            let flags = self.null.read(words, width, |flag| flag as u8);
            NullBuffer::new(bits::test(&flags, |flag| flag == 0))
        });
        let kind = if self.interned.is_some() { DataType::Int64 } else { self.field.data_type().clone() };
        Numbers { kind, base: least, offsets, least, greatest, nulls: nulls.filter(|it| it.null_count() > 0) }
    }
}
