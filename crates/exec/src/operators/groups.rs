//! Gives each distinct key a group number, from zero. As in GROUP BY, NULLs equal each other.
//!
//! Keys of integers, dates, timestamps, booleans and text are packed into a few 64-bit words for each row, so that
//! one hash and one comparison do for all their columns. A key with any other type is left to DataFusion.
//!
//! ```text
//!  GROUP BY day (date), mode (text), stops (smallint, with NULLs)
//!
//!  │ mode: length and up to 7 bytes, 64 bits │ day: 32 │ stops: 16 │ stops is NULL: 1 │ zeros │
//!  └──────────────── word 0 ─────────────────┴────────────────── word 1 ──────────────────────┘
//! ```
//!
//! A column's [`Layout`] starts as narrow as its type allows. When a batch brings a longer string or a first NULL,
//! the keys so far are packed again in a wider one, and keep their numbers. Once a column has had a very long string,
//! its strings are interned, and only their numbers are packed.
//!
//! Invariant: two keys are equal exactly if their words are.

use std::sync::Arc;

use arrow::array::{
    Array, ArrayRef, AsArray, Int16Array, Int32Array, MAX_INLINE_VIEW_LEN, StringViewArray, UInt32Array,
};
use arrow::compute::{cast, concat, take};
use arrow::datatypes::{
    ArrowPrimitiveType, DataType, Date32Type, Decimal128Type, Field, FieldRef, Int16Type, Int32Type,
    Int64Type, Schema, TimeUnit, TimestampMicrosecondType,
};
use berth_types::hash::seed;
use datafusion::error::Result;
use datafusion::logical_expr::EmitTo;
use datafusion::physical_plan::aggregates::group_values::{GroupValues, new_group_values};
use datafusion::physical_plan::aggregates::order::GroupOrdering;

use super::compact_views;
use super::key_table::KeyTable;
use super::negative_zeros::NegativeZeros;

/// A string up to this long goes into its key whole, after four bytes for its length.
const PACKED_BYTES_MAX: u32 = 44;
/// In place of a string's length.
const NULL_TEXT: u64 = u32::MAX as u64;
const NULL_TINY_TEXT: u64 = u8::MAX as u64;
const INTERNED: Layout = Layout { bits: 32, has_null_bit: false, is_interned: true };

pub(super) enum Groups {
    Packed(Packed),
    Any(Box<dyn GroupValues>, NegativeZeros),
}

pub(super) struct Packed {
    layouts: Vec<Layout>,
    columns: Vec<Column>,
    table: KeyTable,
    /// The keys of one batch.
    words: Vec<u64>,
}

/// The room that a column's values have needed so far. Keys are packed anew when one needs more.
#[derive(Clone, Copy, PartialEq)]
struct Layout {
    bits: usize,
    has_null_bit: bool,
    is_interned: bool,
}

#[derive(Default)]
struct Column {
    /// Where its value starts in a key, in bits. A value lies within one word, or fills whole words.
    value_at: usize,
    bits: usize,
    /// Likewise the bit that is set for a NULL number.
    null_at: usize,
    /// Numbers the values of an interned column.
    interned: Option<Box<dyn GroupValues>>,
    /// The value of each group, or that value's number, in order.
    firsts: Vec<ArrayRef>,
    firsts_bytes: usize,
}

impl Groups {
    pub fn new(keys: &[FieldRef]) -> Result<Groups> {
        match keys.iter().map(|key| Layout::least(key.data_type())).collect() {
            Some(layouts) => Ok(Groups::Packed(Packed::new(layouts))),
            None => Ok(Groups::Any(any(keys)?, NegativeZeros::new(keys))),
        }
    }

    /// Puts each row's group in `numbers`.
    pub fn number(&mut self, keys: &[ArrayRef], numbers: &mut Vec<usize>) -> Result<()> {
        match self {
            Groups::Packed(packed) => {
                packed.number(keys, numbers)?;
                // The only column's numbers are the groups' too, so one table does.
                if let [Column { interned: interned @ Some(_), .. }] = &mut packed.columns[..] {
                    *self = Groups::Any(interned.take().expect("it is interned"), NegativeZeros::default());
                }
                Ok(())
            }
            Groups::Any(any, zeros) => {
                any.intern(&Vec::from_iter(keys.iter().map(masked)), numbers)?;
                zeros.note(keys, numbers, any.len());
                Ok(())
            }
        }
    }

    /// Likewise, for only some `rows`.
    pub fn number_rows(
        &mut self,
        keys: &[&berth_columns::Column],
        rows: &UInt32Array,
        numbers: &mut Vec<usize>,
    ) -> Result<()> {
        let keys = keys.iter().map(|key| Ok(key.take(rows)?.to_arrow()));
        self.number(&keys.collect::<Result<Vec<_>>>()?, numbers)
    }

    pub fn count(&self) -> usize {
        match self {
            Groups::Packed(packed) => packed.table.count(),
            Groups::Any(any, _) => any.len(),
        }
    }

    pub fn bytes(&self) -> usize {
        match self {
            Groups::Packed(packed) => {
                packed.table.bytes() + packed.columns.iter().map(Column::bytes).sum::<usize>()
            }
            Groups::Any(any, zeros) => any.size() + zeros.bytes(),
        }
    }

    /// Each group's key, in the order of their numbers. There must be at least one group.
    pub fn into_keys(self) -> Result<Vec<ArrayRef>> {
        match self {
            Groups::Packed(packed) => packed.keys(),
            Groups::Any(mut any, zeros) => {
                Ok(zeros.restore(any.emit(EmitTo::All)?.iter().map(masked).collect()))
            }
        }
    }
}

fn any(keys: &[FieldRef]) -> Result<Box<dyn GroupValues>> {
    new_group_values(Arc::new(Schema::new(keys.to_vec())), &GroupOrdering::None)
}

/// DataFusion's hash is fixed, and is zero for all decimals with one certain upper half. So it is given them with bits
/// flipped that nobody knows. Masking twice gives the key back.
fn masked(key: &ArrayRef) -> ArrayRef {
    let Some(decimals) = key.as_primitive_opt::<Decimal128Type>() else { return key.clone() };
    let mask = i128::from(seed()) << 64 | i128::from(seed().rotate_left(32));
    Arc::new(
        decimals.unary::<_, Decimal128Type>(|value| value ^ mask).with_data_type(key.data_type().clone()),
    )
}

/// The positions of the rows that have these `numbers`, group after group, and how many each group has.
pub(super) fn rows_by_group(numbers: &[usize], groups: usize) -> (Vec<u32>, Vec<usize>) {
    let mut sizes = vec![0; groups];
    numbers.iter().for_each(|group| sizes[*group] += 1);
    let mut next: Vec<usize> =
        sizes.iter().scan(0, |end, size| Some(std::mem::replace(end, *end + size))).collect();
    let mut rows = vec![0; numbers.len()];
    for (row, group) in (0..).zip(numbers) {
        rows[next[*group]] = row;
        next[*group] += 1;
    }
    (rows, sizes)
}

fn packable(key: &ArrayRef) -> Result<ArrayRef> {
    Ok(match key.as_boolean_opt() {
        Some(truths) => {
            Arc::new(Int16Array::new(truths.values().iter().map(i16::from).collect(), key.nulls().cloned()))
        }
        None if *key.data_type() == DataType::Utf8 => cast(key, &DataType::Utf8View)?,
        None => key.clone(),
    })
}

impl Layout {
    /// `None` for a type that is not packed.
    fn least(kind: &DataType) -> Option<Layout> {
        let bits = match kind {
            DataType::Boolean | DataType::Int16 => 16,
            DataType::Int32 | DataType::Date32 => 32,
            DataType::Int64 | DataType::Timestamp(TimeUnit::Microsecond, _) => 64,
            DataType::Utf8 | DataType::Utf8View => 16,
            _ => return None,
        };
        Some(Layout { bits, has_null_bit: false, is_interned: false })
    }

    fn fitting(self, key: &ArrayRef) -> Layout {
        match key.as_string_view_opt() {
            None => Layout { has_null_bit: self.has_null_bit || key.null_count() > 0, ..self },
            Some(strings) if self.is_interned || self.bits >= 128 && strings.data_buffers().is_empty() => {
                self
            }
            Some(strings) => {
                let bytes = match strings.lengths().fold(0, u32::max) {
                    longest @ ..8 => (1 + longest).next_power_of_two(),
                    longest @ ..=PACKED_BYTES_MAX => (4 + longest).next_multiple_of(8),
                    _ => return INTERNED,
                };
                Layout { bits: self.bits.max(8 * bytes as usize), ..self }
            }
        }
    }
}

impl Packed {
    fn new(layouts: Vec<Layout>) -> Packed {
        let mut columns: Vec<_> =
            layouts.iter().map(|layout| Column { bits: layout.bits, ..Column::default() }).collect();
        // The widest go first, which aligns them all.
        let mut by_width: Vec<&mut Column> = columns.iter_mut().collect();
        by_width.sort_by_key(|column| std::cmp::Reverse(column.bits));
        let mut used = 0;
        for column in by_width {
            column.value_at = used;
            used += column.bits;
        }
        for (column, _) in columns.iter_mut().zip(&layouts).filter(|(_, layout)| layout.has_null_bit) {
            column.null_at = used;
            used += 1;
        }
        Packed { layouts, columns, table: KeyTable::new(used.div_ceil(64)), words: Vec::new() }
    }

    fn keys(self) -> Result<Vec<ArrayRef>> {
        let whole = |column: Column| {
            let firsts = concat(&column.firsts.iter().map(AsRef::as_ref).collect::<Vec<_>>())?;
            let Some(mut interned) = column.interned else { return Ok(firsts) };
            Ok(take(&interned.emit(EmitTo::All)?[0], &firsts, None)?)
        };
        self.columns.into_iter().map(whole).collect()
    }

    fn number(&mut self, keys: &[ArrayRef], numbers: &mut Vec<usize>) -> Result<()> {
        let mut packable = keys.iter().map(packable).collect::<Result<Vec<_>>>()?;
        let layouts: Vec<Layout> =
            self.layouts.iter().zip(&packable).map(|(layout, key)| layout.fitting(key)).collect();
        if layouts != self.layouts {
            let before = std::mem::replace(self, Packed::new(layouts));
            if before.table.count() > 0 {
                self.number(&before.keys()?, numbers)?;
            }
        }
        let width = self.table.width();
        self.words.clear();
        self.words.resize(keys[0].len() * width, 0);
        for (at, column) in self.columns.iter_mut().enumerate() {
            if self.layouts[at].is_interned {
                packable[at] = column.intern(&keys[at], numbers)?;
            }
            column.pack(&packable[at], &mut self.words, width);
        }
        let firsts = UInt32Array::from(self.table.number(&self.words, numbers));
        for (at, column) in self.columns.iter_mut().enumerate().filter(|_| !firsts.is_empty()) {
            let key = if column.interned.is_some() { &packable[at] } else { &keys[at] };
            let values = compact_views(&take(key, &firsts, None)?);
            column.firsts_bytes += values.get_array_memory_size();
            column.firsts.push(values);
        }
        Ok(())
    }
}

impl Column {
    fn bytes(&self) -> usize {
        self.firsts_bytes + self.interned.as_ref().map_or(0, |interned| interned.size())
    }

    /// Values are numbered in the order in which they are first seen, and so is NULL.
    fn intern(&mut self, key: &ArrayRef, numbers: &mut Vec<usize>) -> Result<ArrayRef> {
        let interned = match &mut self.interned {
            Some(interned) => interned,
            none => none.insert(any(&[Arc::new(Field::new("", key.data_type().clone(), true))])?),
        };
        interned.intern(std::slice::from_ref(key), numbers)?;
        Ok(Arc::new(Int32Array::from_iter_values(numbers.iter().map(|number| *number as i32))))
    }

    fn pack(&self, key: &ArrayRef, words: &mut [u64], width: usize) {
        match key.data_type() {
            DataType::Int16 => self.pack_numbers::<Int16Type>(key, words, width, |n| u64::from(n as u16)),
            DataType::Int32 => self.pack_numbers::<Int32Type>(key, words, width, |n| u64::from(n as u32)),
            DataType::Date32 => self.pack_numbers::<Date32Type>(key, words, width, |n| u64::from(n as u32)),
            DataType::Int64 => self.pack_numbers::<Int64Type>(key, words, width, |n| n as u64),
            DataType::Utf8View if self.bits <= 64 => self.pack_tiny_text(key.as_string_view(), words, width),
            DataType::Utf8View => self.pack_text(key.as_string_view(), words, width),
            _ => self.pack_numbers::<TimestampMicrosecondType>(key, words, width, |n| n as u64),
        }
    }

    fn pack_numbers<T: ArrowPrimitiveType>(
        &self,
        key: &ArrayRef,
        words: &mut [u64],
        width: usize,
        bits: impl Fn(T::Native) -> u64,
    ) {
        let (word, shift) = (self.value_at / 64, self.value_at % 64);
        let rows = words.chunks_exact_mut(width).zip(key.as_primitive::<T>().values().iter());
        let Some(nulls) = key.nulls().filter(|nulls| nulls.null_count() > 0) else {
            return rows.for_each(|(packed, value)| packed[word] |= bits(*value) << shift);
        };
        for ((packed, value), is_valid) in rows.zip(nulls) {
            packed[word] |= (bits(*value) * u64::from(is_valid)) << shift;
            packed[self.null_at / 64] |= u64::from(!is_valid) << (self.null_at % 64);
        }
    }

    /// For strings that fit in a word or less, after one byte for their length.
    fn pack_tiny_text(&self, strings: &StringViewArray, words: &mut [u64], width: usize) {
        let (word, shift) = (self.value_at / 64, self.value_at % 64);
        let bits = |view: &u128| ((*view >> 32) as u64) << 8 | *view as u8 as u64;
        let rows = words.chunks_exact_mut(width).zip(strings.views().iter());
        let Some(nulls) = strings.nulls().filter(|nulls| nulls.null_count() > 0) else {
            return rows.for_each(|(packed, view)| packed[word] |= bits(view) << shift);
        };
        for ((packed, view), is_valid) in rows.zip(nulls) {
            packed[word] |= (if is_valid { bits(view) } else { NULL_TINY_TEXT }) << shift;
        }
    }

    fn pack_text(&self, strings: &StringViewArray, words: &mut [u64], width: usize) {
        let place = self.value_at / 64..(self.value_at + self.bits) / 64;
        for (row, (packed, view)) in words.chunks_exact_mut(width).zip(strings.views().iter()).enumerate() {
            // A view starts with the length and four bytes. Arrow pads a short string's with zeros.
            let packed = &mut packed[place.clone()];
            packed[0] = *view as u64;
            match *view as u32 {
                ..=MAX_INLINE_VIEW_LEN => packed[1] = (view >> 64) as u64,
                _ => pack_bytes(&strings.value(row).as_bytes()[4..], &mut packed[1..]),
            }
        }
        if let Some(nulls) = strings.nulls() {
            for row in (!nulls.inner()).set_indices() {
                let packed = &mut words[row * width..][place.clone()];
                packed.fill(0);
                packed[0] = NULL_TEXT;
            }
        }
    }
}

/// `bytes` has at least eight. The last word may overlap the one before, so that every read is of a whole word.
fn pack_bytes(bytes: &[u8], words: &mut [u64]) {
    for (word, start) in words.iter_mut().zip((0..bytes.len()).step_by(8)) {
        let eight = bytes[start.min(bytes.len() - 8)..].first_chunk().expect("eight bytes follow");
        *word = u64::from_le_bytes(*eight);
    }
}
