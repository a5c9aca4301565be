//! Numbers the distinct keys of an aggregate, from zero.
//!
//! Keys of whole numbers and text are packed into a few words for each row, so that one hash and one
//! comparison do for all their columns. Other types are left to DataFusion.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, StringViewArray, UInt32Array};
use arrow::compute::{concat, take};
use arrow::datatypes::{
    ArrowPrimitiveType, DataType, Date32Type, Field, FieldRef, Int16Type, Int32Type, Int64Type, Schema,
    TimeUnit, TimestampMicrosecondType,
};
use datafusion::error::Result;
use datafusion::logical_expr::EmitTo;
use datafusion::physical_plan::aggregates::group_values::{GroupValues, new_group_values};
use datafusion::physical_plan::aggregates::order::GroupOrdering;

use super::key_table::KeyTable;
use super::without_slack;

/// The longest string that a view holds by itself.
const INLINE_BYTES: u32 = 12;
/// In place of a string's length, for a NULL and for a string that is known by its number.
const NULL_TEXT: u64 = u32::MAX as u64;
const LONG_TEXT: u64 = NULL_TEXT - 1;

pub(super) enum Groups {
    Packed(Packed),
    Any(Box<dyn GroupValues>),
}

pub(super) struct Packed {
    columns: Vec<Column>,
    /// Keys have no bits for NULL numbers until there is one, which often saves a word.
    has_null_bits: bool,
    table: KeyTable,
    /// The keys of one batch.
    words: Vec<u64>,
}

struct Column {
    /// Where its value starts in a key, in bits. It crosses no word's end, unless it is text and fills two.
    value_at: usize,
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
        match keys.iter().map(|key| bits(key.data_type())).collect::<Option<Vec<_>>>() {
            Some(bits) => Ok(Groups::Packed(Packed::new(&bits, false))),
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

    /// There must be a group.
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

fn bits(kind: &DataType) -> Option<usize> {
    match kind {
        DataType::Int16 => Some(16),
        DataType::Int32 | DataType::Date32 => Some(32),
        DataType::Int64 | DataType::Timestamp(TimeUnit::Microsecond, _) => Some(64),
        DataType::Utf8View => Some(128),
        _ => None,
    }
}

impl Packed {
    fn new(bits: &[usize], has_null_bits: bool) -> Packed {
        let column =
            |_| Column { value_at: 0, null_at: 0, long_strings: None, firsts: Vec::new(), firsts_bytes: 0 };
        let mut columns: Vec<Column> = bits.iter().map(column).collect();
        // The widest go first, which aligns them all.
        let mut order: Vec<usize> = (0..bits.len()).collect();
        order.sort_by_key(|index| std::cmp::Reverse(bits[*index]));
        let mut used = 0;
        for &index in &order {
            columns[index].value_at = used;
            used += bits[index];
        }
        for index in order.into_iter().filter(|index| has_null_bits && bits[*index] <= 64) {
            columns[index].null_at = used;
            used += 1;
        }
        Packed { columns, has_null_bits, table: KeyTable::new(used.div_ceil(64)), words: Vec::new() }
    }

    fn keys(self) -> Result<Vec<ArrayRef>> {
        let whole =
            |column: Column| Ok(concat(&column.firsts.iter().map(AsRef::as_ref).collect::<Vec<_>>())?);
        self.columns.into_iter().map(whole).collect()
    }

    fn number(&mut self, keys: &[ArrayRef], numbers: &mut Vec<usize>) -> Result<()> {
        let has_null_number = |key: &ArrayRef| key.null_count() > 0 && key.data_type().is_primitive();
        if !self.has_null_bits && keys.iter().any(has_null_number) {
            let bits: Vec<usize> = keys.iter().filter_map(|key| bits(key.data_type())).collect();
            let before = std::mem::replace(self, Packed::new(&bits, true));
            if before.table.count() > 0 {
                self.number(&before.keys()?, numbers)?;
            }
        }
        let width = self.table.width();
        self.words.clear();
        self.words.resize(keys[0].len() * width, 0);
        for (column, key) in self.columns.iter_mut().zip(keys) {
            column.pack(key, &mut self.words, width)?;
        }
        let firsts = UInt32Array::from(self.table.number(&self.words, numbers));
        for (column, key) in self.columns.iter_mut().zip(keys).filter(|_| !firsts.is_empty()) {
            let values = without_slack(&take(key, &firsts, None)?);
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
        let (strings, word): (&StringViewArray, _) = (key.as_string_view(), self.value_at / 64);
        let mut has_long = false;
        // Arrow pads a short string's view with zeros, so equal strings have equal views.
        for (packed, view) in words.chunks_exact_mut(width).zip(strings.views().iter()) {
            packed[word..word + 2].copy_from_slice(&[*view as u64, (view >> 64) as u64]);
            has_long |= *view as u32 > INLINE_BYTES;
        }
        if has_long {
            let long_strings = match &mut self.long_strings {
                Some(known) => known,
                none => none.insert(any(&[Arc::new(Field::new("", DataType::Utf8View, true))])?),
            };
            let mut numbers = Vec::with_capacity(key.len());
            long_strings.intern(std::slice::from_ref(key), &mut numbers)?;
            for (packed, number) in words.chunks_exact_mut(width).zip(numbers) {
                if packed[word] as u32 > INLINE_BYTES {
                    packed[word..word + 2].copy_from_slice(&[LONG_TEXT, number as u64]);
                }
            }
        }
        if let Some(nulls) = key.nulls() {
            for row in (!nulls.inner()).set_indices() {
                words[row * width + word..][..2].copy_from_slice(&[NULL_TEXT, 0]);
            }
        }
        Ok(())
    }
}
