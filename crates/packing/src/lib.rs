//! A column as bytes: each number takes only what the column's range needs, and text goes without its views.
//!
//! Parquet and Arrow IPC spend microseconds on the metadata of every column, which is most of the cost of a
//! few rows. Here the reader knows the type and the number of rows. Small segments are stored like this, so a
//! change must still read the old form.

mod narrow;

use std::sync::Arc;

use arrow::array::{
    Array, ArrayRef, AsArray, BooleanArray, GenericByteViewArray, MAX_INLINE_VIEW_LEN, PrimitiveArray,
    downcast_primitive, downcast_primitive_array,
};
use arrow::buffer::{BooleanBuffer, Buffer, NullBuffer, ScalarBuffer};
use arrow::datatypes::{ArrowPrimitiveType, BinaryViewType, ByteViewType, DataType, StringViewType};
use berth_types::{Error, Result};

use crate::narrow::{little_endian, take};

/// `column` has numbers of 2 to 16 bytes, booleans, or views of text or bytes.
pub fn write(column: &dyn Array, into: &mut Vec<u8>) {
    let nulls = column.nulls().filter(|nulls| nulls.null_count() > 0);
    into.push(nulls.is_some().into());
    if let Some(nulls) = nulls {
        write_bits(nulls.inner(), into);
    }
    downcast_primitive_array!(
        column => write_numbers(column.values().inner(), column.data_type(), into),
        DataType::Boolean => write_bits(column.as_boolean().values(), into),
        DataType::BinaryView => write_views(column.as_binary_view(), into),
        _ => write_views(column.as_string_view(), into),
    )
}

/// Leaves `from` at the end of the column.
pub fn read(from: &mut &[u8], kind: DataType, rows: usize) -> Result<ArrayRef> {
    fn typed<T: ArrowPrimitiveType>(values: Buffer, kind: DataType, nulls: Option<NullBuffer>) -> ArrayRef {
        Arc::new(PrimitiveArray::<T>::new(ScalarBuffer::from(values), nulls).with_data_type(kind))
    }
    let has_nulls = take(from, 1)? != [0];
    let nulls = has_nulls.then(|| read_bits(from, rows)).transpose()?.map(NullBuffer::new);
    macro_rules! numbers {
        ($type:ty) => {
            typed::<$type>(read_numbers(from, &kind, rows)?, kind, nulls)
        };
    }
    Ok(downcast_primitive! {
        kind => (numbers),
        DataType::Boolean => Arc::new(BooleanArray::new(read_bits(from, rows)?, nulls)),
        DataType::BinaryView => Arc::new(read_views::<BinaryViewType>(from, rows, nulls)?),
        _ => Arc::new(read_views::<StringViewType>(from, rows, nulls)?),
    })
}

/// Every number is taken for the signed integer of its width, whose bits come back as they were.
fn write_numbers(values: &Buffer, kind: &DataType, into: &mut Vec<u8>) {
    match kind.primitive_width() {
        Some(2) => narrow::write::<i16>(values.typed_data(), into),
        Some(4) => narrow::write::<i32>(values.typed_data(), into),
        Some(8) => narrow::write::<i64>(values.typed_data(), into),
        _ => narrow::write::<i128>(values.typed_data(), into),
    }
}

fn read_numbers(from: &mut &[u8], kind: &DataType, rows: usize) -> Result<Buffer> {
    Ok(match kind.primitive_width() {
        Some(2) => narrow::read::<i16>(from, rows)?.into(),
        Some(4) => narrow::read::<i32>(from, rows)?.into(),
        Some(8) => narrow::read::<i64>(from, rows)?.into(),
        _ => narrow::read::<i128>(from, rows)?.into(),
    })
}

fn write_views<T: ByteViewType>(strings: &GenericByteViewArray<T>, into: &mut Vec<u8>) {
    let mut lengths = Vec::from_iter(strings.lengths().map(|length| length as i32));
    if let Some(nulls) = strings.nulls() {
        (!nulls.inner()).set_indices().for_each(|row| lengths[row] = 0);
    }
    narrow::write(&lengths, into);
    let (start, bytes) = (into.len(), lengths.iter().map(|length| *length as u32 as usize).sum::<usize>());
    into.resize(start + bytes + size_of::<u128>(), 0);
    let mut rest = &mut into[start..];
    for (row, (view, length)) in strings.views().iter().zip(lengths).enumerate() {
        let length = length as u32 as usize;
        if length <= MAX_INLINE_VIEW_LEN as usize {
            // A copy of a fixed size calls nothing. The next value overwrites what is too much.
            rest[..size_of::<u128>()].copy_from_slice(&(view >> u32::BITS).to_le_bytes());
        } else {
            rest[..length].copy_from_slice(strings.value(row).as_ref());
        }
        rest = &mut rest[length..];
    }
    into.truncate(start + bytes);
}

#[expect(unsafe_code)]
fn read_views<T: ByteViewType>(
    from: &mut &[u8],
    rows: usize,
    nulls: Option<NullBuffer>,
) -> Result<GenericByteViewArray<T>> {
    let lengths = narrow::read::<i32>(from, rows)?;
    let lengths = || lengths.iter().map(|length| *length as u32 as usize);
    let bytes = u32::try_from(lengths().sum::<usize>()).map_err(Error::internal)?;
    let text = take(from, bytes as usize)?;
    let mut start = 0;
    let view = |length: usize| {
        let (at, rest) = (start, &text[start..]);
        let next =
            rest.first_chunk().map_or_else(|| little_endian(rest) as u128, |it| u128::from_le_bytes(*it));
        start += length;
        let held = match length <= MAX_INLINE_VIEW_LEN as usize {
            true => next & !(u128::MAX << (8 * length)),
            false => (at as u128) << 64 | u128::from(next as u32),
        };
        held << u32::BITS | length as u128
    };
    let views = lengths().map(view).collect();
    // Views with no text beside them are compared and hashed as plain numbers.
    let has_long = lengths().any(|length| length > MAX_INLINE_VIEW_LEN as usize);
    let buffers = Vec::from_iter(has_long.then(|| Buffer::from(text)));
    // To check each value by itself takes longer than all the rest.
    let is_valid = !T::IS_UTF8
        || text.is_ascii()
        || str::from_utf8(text).is_ok_and(|text| {
            lengths()
                .try_fold(0, |start, length| text.is_char_boundary(start).then_some(start + length))
                .is_some()
        });
    if !is_valid {
        return Err(Error::internal("a packed column's text is not UTF-8"));
    }
    // SAFETY: there are `rows` views and as many bits of `nulls`. The views divide `text`, which is UTF-8 if it must be, between characters.
    // A short one is padded with zeros, and a long one has its first four bytes and its place in the only buffer.
    Ok(unsafe { GenericByteViewArray::new_unchecked(views, buffers, nulls) })
}

fn write_bits(bits: &BooleanBuffer, into: &mut Vec<u8>) {
    into.extend_from_slice(&bits.sliced()[..bits.len().div_ceil(8)]);
}

fn read_bits(from: &mut &[u8], rows: usize) -> Result<BooleanBuffer> {
    Ok(BooleanBuffer::new(take(from, rows.div_ceil(8))?.into(), 0, rows))
}

#[cfg(test)]
mod tests {
    use arrow::array::StringViewArray;

    use super::*;

    #[test]
    fn text_comes_back_valid_or_not_at_all() {
        for letter in ["a", "é", "𝄞"] {
            let strings = StringViewArray::from_iter((0..30).map(|n| (n % 7 != 3).then(|| letter.repeat(n))));
            for rows in [0, 3, 13, 14, 30] {
                let (strings, mut bytes) = (strings.slice(0, rows), Vec::new());
                write(&strings, &mut bytes);
                let back = |bytes: &[u8]| {
                    let column = read(&mut &bytes[..], DataType::Utf8View, rows).ok()?;
                    column.to_data().validate_full().unwrap();
                    Some(column)
                };
                assert_eq!(back(&bytes).unwrap().as_string_view(), &strings);
                for (at, bit) in (0..bytes.len()).flat_map(|at| [(at, 1), (at, 128)]) {
                    let mut damaged = bytes.clone();
                    damaged[at] ^= bit;
                    back(&damaged);
                }
            }
        }
    }
}
