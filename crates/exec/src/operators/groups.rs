//! Gives each distinct key a group number, from zero. As in GROUP BY, NULLs equal each other.
//!
//! Keys of integers, dates, timestamps, booleans and text are packed into a few 64-bit words for each row, so that
//! one hash and one comparison do for all their columns. A key with any other type is left to DataFusion.
//!
//! ```text
//!  GROUP BY day (date), mode (text), stops (smallint, with NULLs)
//!
//!  │ mode: length and bytes, 128 bits │ day: 32 │ stops: 16 │ stops is NULL: 1 │ zeros │
//!  └────────── words 0 and 1 ─────────┴────────────────── word 2 ──────────────────────┘
//! ```
//!
//! A column's [`Layout`] starts as narrow as its type allows. When a batch brings a longer string or a first NULL,
//! the keys so far are packed again in a wider one, and keep their numbers. A very long string is interned, and
//! only its number is packed.
//!
//! Invariant: two keys are equal exactly if their words are.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, Int16Array, MAX_INLINE_VIEW_LEN, UInt32Array};
use arrow::compute::{cast, concat, take};
use arrow::datatypes::{
    ArrowPrimitiveType, DataType, Date32Type, Field, FieldRef, Int16Type, Int32Type, Int64Type, Schema,
    TimeUnit, TimestampMicrosecondType,
};
use datafusion::error::Result;
use datafusion::logical_expr::EmitTo;
use datafusion::physical_plan::aggregates::group_values::{GroupValues, new_group_values};
use datafusion::physical_plan::aggregates::order::GroupOrdering;

use super::compact_views;
use super::key_table::KeyTable;

/// A string up to this long goes into its key whole, after four bytes for its length.
const PACKED_BYTES_MAX: u32 = 44;
/// In place of a string's length, for a NULL and for a string that is known by its number.
const NULL_TEXT: u64 = u32::MAX as u64;
const LONG_TEXT: u64 = NULL_TEXT - 1;

pub(super) enum Groups {
    Packed(Packed),
    Any(Box<dyn GroupValues>),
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
}

#[derive(Default)]
struct Column {
    /// Where its value starts in a key, in bits. A number crosses no word's end, and text fills whole words.
    value_at: usize,
    bits: usize,
    /// Likewise the bit that is set for a NULL number.
    null_at: usize,
    /// Numbers the strings that are too long to pack, once there is one.
    long_strings: Option<Box<dyn GroupValues>>,
    /// The value of each group, in order.
    firsts: Vec<ArrayRef>,
    firsts_bytes: usize,
}

impl Groups {
    pub fn new(keys: &[FieldRef]) -> Result<Groups> {
        match keys.iter().map(|key| Layout::least(key.data_type())).collect() {
            Some(layouts) => Ok(Groups::Packed(Packed::new(layouts))),
            None => any(keys).map(Groups::Any),
        }
    }

    /// Puts each row's group in `numbers`.
    pub fn number(&mut self, keys: &[ArrayRef], numbers: &mut Vec<usize>) -> Result<()> {
        match self {
            Groups::Packed(packed) => packed.number(keys, numbers),
            Groups::Any(any) => any.intern(keys, numbers),
        }
    }

    pub fn count(&self) -> usize {
        match self {
            Groups::Packed(packed) => packed.table.count(),
            Groups::Any(any) => any.len(),
        }
    }

    pub fn bytes(&self) -> usize {
        match self {
            Groups::Packed(packed) => {
                packed.table.bytes() + packed.columns.iter().map(Column::bytes).sum::<usize>()
            }
            Groups::Any(any) => any.size(),
        }
    }

    /// Each group's key, in the order of their numbers. There must be at least one group.
    pub fn into_keys(self) -> Result<Vec<ArrayRef>> {
        match self {
            Groups::Packed(packed) => packed.keys(),
            Groups::Any(mut any) => any.emit(EmitTo::All),
        }
    }
}

fn any(keys: &[FieldRef]) -> Result<Box<dyn GroupValues>> {
    new_group_values(Arc::new(Schema::new(keys.to_vec())), &GroupOrdering::None)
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
            DataType::Utf8 | DataType::Utf8View => 128,
            _ => return None,
        };
        Some(Layout { bits, has_null_bit: false })
    }

    fn fitting(self, key: &ArrayRef) -> Layout {
        match key.as_string_view_opt() {
            None => Layout { has_null_bit: self.has_null_bit || key.null_count() > 0, ..self },
            Some(strings) if strings.data_buffers().is_empty() => self,
            Some(strings) => {
                let packed = |length: u32| length * u32::from(length <= PACKED_BYTES_MAX);
                let longest = strings.lengths().map(packed).fold(0, u32::max);
                Layout { bits: self.bits.max((4 + longest as usize).div_ceil(8) * 64), ..self }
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
        let whole =
            |column: Column| Ok(concat(&column.firsts.iter().map(AsRef::as_ref).collect::<Vec<_>>())?);
        self.columns.into_iter().map(whole).collect()
    }

    fn number(&mut self, keys: &[ArrayRef], numbers: &mut Vec<usize>) -> Result<()> {
        let packable = keys.iter().map(packable).collect::<Result<Vec<_>>>()?;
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
        for (column, key) in self.columns.iter_mut().zip(&packable) {
            column.pack(key, &mut self.words, width)?;
        }
        let firsts = UInt32Array::from(self.table.number(&self.words, numbers));
        for (column, key) in self.columns.iter_mut().zip(keys).filter(|_| !firsts.is_empty()) {
            let values = compact_views(&take(key, &firsts, None)?);
            column.firsts_bytes += values.get_array_memory_size();
            column.firsts.push(values);
        }
        Ok(())
    }
}

impl Column {
    fn bytes(&self) -> usize {
        self.firsts_bytes + self.long_strings.as_ref().map_or(0, |strings| strings.size())
    }

    fn pack(&mut self, key: &ArrayRef, words: &mut [u64], width: usize) -> Result<()> {
        match key.data_type() {
            DataType::Int16 => self.pack_numbers::<Int16Type>(key, words, width, |n| u64::from(n as u16)),
            DataType::Int32 => self.pack_numbers::<Int32Type>(key, words, width, |n| u64::from(n as u32)),
            DataType::Date32 => self.pack_numbers::<Date32Type>(key, words, width, |n| u64::from(n as u32)),
            DataType::Int64 => self.pack_numbers::<Int64Type>(key, words, width, |n| n as u64),
            DataType::Utf8View => return self.pack_text(key, words, width),
            _ => self.pack_numbers::<TimestampMicrosecondType>(key, words, width, |n| n as u64),
        }
        Ok(())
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

    fn pack_text(&mut self, key: &ArrayRef, words: &mut [u64], width: usize) -> Result<()> {
        let (strings, place) = (key.as_string_view(), self.value_at / 64..(self.value_at + self.bits) / 64);
        let mut numbers = Vec::new();
        if !strings.data_buffers().is_empty() && strings.lengths().fold(0, u32::max) > PACKED_BYTES_MAX {
            let long_strings = match &mut self.long_strings {
                Some(known) => known,
                none => none.insert(any(&[Arc::new(Field::new("", DataType::Utf8View, true))])?),
            };
            long_strings.intern(std::slice::from_ref(key), &mut numbers)?;
        }
        for (row, (packed, view)) in words.chunks_exact_mut(width).zip(strings.views().iter()).enumerate() {
            // A view starts with the length and four bytes. Arrow pads a short string's with zeros.
            let (packed, start) = (&mut packed[place.clone()], *view as u64);
            match *view as u32 {
                ..=MAX_INLINE_VIEW_LEN => (packed[0], packed[1]) = (start, (view >> 64) as u64),
                length if length > PACKED_BYTES_MAX => {
                    (packed[0], packed[1]) = (LONG_TEXT, numbers[row] as u64)
                }
                _ => {
                    packed[0] = start;
                    pack_bytes(&strings.value(row).as_bytes()[4..], &mut packed[1..]);
                }
            }
        }
        if let Some(nulls) = key.nulls() {
            for row in (!nulls.inner()).set_indices() {
                let packed = &mut words[row * width..][place.clone()];
                packed.fill(0);
                packed[0] = NULL_TEXT;
            }
        }
        Ok(())
    }
}

/// `bytes` has at least eight. The last word may overlap the one before, so that every read is of a whole word.
fn pack_bytes(bytes: &[u8], words: &mut [u64]) {
    for (word, start) in words.iter_mut().zip((0..bytes.len()).step_by(8)) {
        let eight = bytes[start.min(bytes.len() - 8)..].first_chunk().expect("eight bytes follow");
        *word = u64::from_le_bytes(*eight);
    }
}
