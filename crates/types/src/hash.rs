//! The bucket hash. Stored data depends on every bit of it, so test vectors pin it.
//!
//! Numbers that are mathematically equal hash alike whatever their types, and so do equal strings and
//! equal instants, intervals of one length, and arrays and records of equal parts. A cast that rounds changes the
//! value, and may change its hash.

use std::hash::{BuildHasher, RandomState};
use std::sync::LazyLock;

use arrow::array::{Array, ArrayRef, AsArray};
use arrow::datatypes::*;
use arrow::row::{RowConverter, SortField};

use crate::{Bucket, Error, HASH_PARTITIONS, JSONB, NUMERIC, Partition, Result};

const NULL: u64 = 0x6e75_6c6c_6e75_6c6c;
const NOT_A_NUMBER: u64 = 0x7ff8_0000_0000_0000;

/// The finaliser of SplitMix64.
#[inline]
pub fn mix(value: u64) -> u64 {
    let value = value.wrapping_add(0x9e37_79b9_7f4a_7c15);
    let value = (value ^ (value >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let value = (value ^ (value >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    value ^ (value >> 31)
}

/// Drawn once by each process. Anybody can choose keys that collide in a fixed hash, so a hash table starts from this.
pub fn seed() -> u64 {
    static SEED: LazyLock<u64> = LazyLock::new(|| RandomState::new().hash_one(0));
    *SEED
}

/// One hash for each of `rows` rows, over `columns` in order.
pub fn rows(columns: &[ArrayRef], rows: usize) -> Result<Vec<u64>> {
    let mut hashes = vec![0; rows];
    for column in columns {
        assert_eq!(column.len(), rows);
        add_column(column, &mut hashes)?;
    }
    Ok(hashes)
}

#[inline]
pub fn bucket(hash: u64, buckets: u32) -> Bucket {
    (((hash >> 32) * u64::from(buckets)) >> 32) as u32
}

/// Mixed again, or the rows of one bucket would all fall into a few partitions.
#[inline]
pub fn partition(hash: u64) -> Partition {
    bucket(mix(hash), HASH_PARTITIONS)
}

/// By the half that no bucket looks at, or the rows of one partition would all fall into one skew split.
#[inline]
pub fn skew_split(hash: u64, of: u16) -> u16 {
    bucket(hash << 32, u32::from(of)) as u16
}

pub fn bytes(bytes: &[u8]) -> u64 {
    let (words, rest) = bytes.as_chunks();
    let hash = words.iter().fold(bytes.len() as u64, |hash, word| mix(hash ^ u64::from_le_bytes(*word)));
    let last = match bytes.last_chunk() {
        Some(eight) => u64::from_le_bytes(*eight).wrapping_shr(64 - 8 * rest.len() as u32),
        None => rest.iter().rev().fold(0, |word, byte| word << 8 | u64::from(*byte)),
    };
    if rest.is_empty() { hash } else { mix(hash ^ last) }
}

fn add_column(column: &ArrayRef, hashes: &mut [u64]) -> Result<()> {
    macro_rules! each {
        ($kind:ty, $word:expr) => {{
            let values = column.as_primitive::<$kind>().values();
            match column.null_count() {
                0 => berth_columns::simd!(for (hash, value) in hashes.iter_mut().zip(&values[..]) {
                    *hash = mix(*hash ^ $word(*value));
                }),
                _ => add_words(column, hashes, |row| $word(values[row])),
            }
        }};
    }
    match column.data_type() {
        DataType::Null => add_words(column, hashes, |_| NULL),
        DataType::Boolean => add_words(column, hashes, |row| u64::from(column.as_boolean().value(row))),
        DataType::Int8 => each!(Int8Type, |value| value as u64),
        DataType::Int16 => each!(Int16Type, |value| value as u64),
        DataType::Int32 => each!(Int32Type, |value| value as u64),
        DataType::Int64 => each!(Int64Type, |value| value as u64),
        DataType::UInt8 => each!(UInt8Type, u64::from),
        DataType::UInt16 => each!(UInt16Type, u64::from),
        DataType::UInt32 => each!(UInt32Type, u64::from),
        DataType::UInt64 => each!(UInt64Type, |value| integer(i128::from(value))),
        DataType::Float32 => each!(Float32Type, |value| float(f64::from(value))),
        DataType::Float64 => each!(Float64Type, float),
        DataType::Decimal128(_, scale) => each!(Decimal128Type, |value| decimal(value, *scale)),
        DataType::Decimal256(_, scale) => each!(Decimal256Type, |value| wide_decimal(value, *scale)),
        DataType::Date32 => each!(Date32Type, |days| instant(i64::from(days), 86_400_000_000_000)),
        DataType::Date64 => each!(Date64Type, |value| instant(value, 1_000_000)),
        DataType::Timestamp(precision, _) => match precision {
            TimeUnit::Second => each!(TimestampSecondType, |value| instant(value, 1_000_000_000)),
            TimeUnit::Millisecond => each!(TimestampMillisecondType, |value| instant(value, 1_000_000)),
            TimeUnit::Microsecond => each!(TimestampMicrosecondType, |value| instant(value, 1_000)),
            TimeUnit::Nanosecond => each!(TimestampNanosecondType, |value| instant(value, 1)),
        },
        DataType::Utf8View => {
            let strings = column.as_string_view();
            add_words(column, hashes, |row| bytes(strings.value(row).as_bytes()))
        }
        DataType::Utf8 | DataType::LargeUtf8 => add_cast(column, &DataType::Utf8View, hashes)?,
        DataType::Dictionary(_, values) => add_cast(column, values, hashes)?,
        // No table stores the rest, so their hashes only pass between workers of one build.
        DataType::Interval(IntervalUnit::MonthDayNano) => each!(IntervalMonthDayNanoType, length),
        DataType::Interval(_) => add_cast(column, &DataType::Interval(IntervalUnit::MonthDayNano), hashes)?,
        DataType::Duration(precision) => match precision {
            TimeUnit::Second => each!(DurationSecondType, |value| instant(value, 1_000_000_000)),
            TimeUnit::Millisecond => each!(DurationMillisecondType, |value| instant(value, 1_000_000)),
            TimeUnit::Microsecond => each!(DurationMicrosecondType, |value| instant(value, 1_000)),
            TimeUnit::Nanosecond => each!(DurationNanosecondType, |value| instant(value, 1)),
        },
        // Only keys are hashed, of which equal numbers have the same.
        &NUMERIC => add_words(column, hashes, |row| bytes(column.as_binary_view().value(row))),
        // Its numbers are equal whatever zeros they end in.
        &JSONB => add_words(column, hashes, |row| {
            let text = column.as_binary::<i64>().value(row).iter().copied();
            bytes(&Vec::from_iter(text.filter(|byte| !matches!(byte, b'0' | b'.'))))
        }),
        DataType::List(_) => {
            let lists = column.as_list::<i32>();
            // A slice of lists still has the items of all.
            let offsets = lists.offsets();
            let (first, end) = (offsets[0] as usize, offsets[lists.len()] as usize);
            let items = rows(&[lists.values().slice(first, end - first)], end - first)?;
            add_words(column, hashes, |row| {
                let own = &items[offsets[row] as usize - first..offsets[row + 1] as usize - first];
                own.iter().fold(own.len() as u64, |hash, item| mix(hash ^ item))
            })
        }
        DataType::Struct(_) => {
            let records = rows(column.as_struct().columns(), column.len())?;
            add_words(column, hashes, |row| records[row])
        }
        other => {
            let converter =
                RowConverter::new(vec![SortField::new(other.clone())]).map_err(Error::internal)?;
            let rows = converter.convert_columns(std::slice::from_ref(column)).map_err(Error::internal)?;
            add_words(column, hashes, |row| bytes(rows.row(row).data()))
        }
    }
    Ok(())
}

fn add_cast(column: &ArrayRef, to: &DataType, hashes: &mut [u64]) -> Result<()> {
    add_column(&arrow::compute::cast(column, to).map_err(Error::internal)?, hashes)
}

fn add_words(column: &ArrayRef, hashes: &mut [u64], word: impl Fn(usize) -> u64) {
    let nulls = column.logical_nulls();
    for (row, hash) in hashes.iter_mut().enumerate() {
        let is_null = nulls.as_ref().is_some_and(|nulls| nulls.is_null(row));
        *hash = mix(*hash ^ if is_null { NULL } else { word(row) });
    }
}

fn integer(value: i128) -> u64 {
    match i64::try_from(value) {
        Ok(small) => small as u64,
        Err(_) => mix((value >> 64) as u64) ^ value as u64,
    }
}

fn instant(value: i64, nanoseconds_each: i64) -> u64 {
    integer(i128::from(value) * i128::from(nanoseconds_each))
}

/// SQL compares intervals as if a month had 30 days, and to the microsecond.
fn length(interval: IntervalMonthDayNano) -> u64 {
    let days = i128::from(interval.months) * 30 + i128::from(interval.days);
    integer(days * 86_400_000_000_000 + (i128::from(interval.nanoseconds) + 500).div_euclid(1000) * 1000)
}

fn float(value: f64) -> u64 {
    if value.is_nan() {
        NOT_A_NUMBER
    } else if value.fract() == 0.0 && value.abs() < 1e38 {
        integer(value as i128)
    } else {
        value.to_bits()
    }
}

/// Trailing zeros go first, so that 1.50, 1.5 and the float 1.5 all meet.
fn decimal(unscaled: i128, scale: i8) -> u64 {
    // A float holds both numbers, so their quotient is the same whatever zeros they end in.
    if unscaled.unsigned_abs() >= 1 << 52 || !(0..=15).contains(&scale) {
        return any_decimal(unscaled, scale);
    }
    let (units, power) = (unscaled as i64, 10i64.pow(scale as u32));
    let value = units as f64 / power as f64;
    if value as i64 * power == units { value as i64 as u64 } else { value.to_bits() }
}

fn any_decimal(mut unscaled: i128, mut scale: i8) -> u64 {
    while scale > 0 && unscaled % 10 == 0 {
        unscaled /= 10;
        scale -= 1;
    }
    if scale <= 0 {
        return integer(unscaled.wrapping_mul(10i128.wrapping_pow(u32::from(scale.unsigned_abs()))));
    }
    // `powi` may round differently from one platform to the next.
    float(unscaled as f64 / 10i128.pow(scale as u32) as f64)
}

fn wide_decimal(mut unscaled: i256, mut scale: i8) -> u64 {
    for zeros in [32, 16, 8, 4, 2, 1] {
        let power = i256::from_i128(10i128.pow(zeros as u32));
        while scale >= zeros && unscaled % power == i256::ZERO {
            (unscaled, scale) = (unscaled / power, scale - zeros);
        }
    }
    match unscaled.to_i128() {
        Some(narrow) if scale <= DECIMAL128_MAX_SCALE => decimal(narrow, scale),
        _ => bytes(&unscaled.to_le_bytes()),
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use arrow::array::*;

    use super::*;

    fn hash(array: impl Array + 'static) -> Vec<u64> {
        let count = array.len();
        rows(&[Arc::new(array)], count).unwrap()
    }

    fn decimals(values: Vec<i128>, scale: i8) -> Decimal128Array {
        Decimal128Array::from(values).with_precision_and_scale(20, scale).unwrap()
    }

    #[test]
    fn the_quick_ways_give_the_same_bits() {
        for drawn in (0..200_000).map(mix) {
            let units = (mix(drawn) as i64 >> (drawn % 64)) as i128 * 10i128.pow((drawn >> 8) as u32 % 16);
            let (units, scale) = (units + i128::from((drawn >> 16) % 3) - 1, ((drawn >> 24) % 19) as i8 - 1);
            assert_eq!(decimal(units, scale), any_decimal(units, scale), "{units} at {scale}");
        }
        for text in (0..40).map(|length| Vec::from_iter((0..length).map(|at| mix(at) as u8))) {
            let word = |own: &[u8]| own.iter().rev().fold(0, |word, byte| word << 8 | u64::from(*byte));
            assert_eq!(
                bytes(&text),
                text.chunks(8).fold(text.len() as u64, |hash, own| mix(hash ^ word(own)))
            );
        }
    }

    #[test]
    fn the_hash_never_changes() {
        let buckets =
            |hashes: Vec<u64>| hashes.into_iter().map(|hash| bucket(hash, 8192)).collect::<Vec<_>>();
        assert_eq!(hash(Int64Array::from(vec![0])), [0xe220_a839_7b1d_cdaf]);
        assert_eq!(buckets(hash(Int64Array::from(vec![Some(1), Some(-1), None]))), [4641, 7323, 335]);
        assert_eq!(buckets(hash(StringArray::from(vec!["", "Rotterdam, Maasvlakte"]))), [7236, 6139]);
        assert_eq!(buckets(hash(Date32Array::from(vec![20_000]))), [5793]);
        assert_eq!(buckets(hash(decimals(vec![1999], 2))), [961]);
    }

    #[test]
    fn equal_numbers_hash_alike() {
        let expected = hash(Int64Array::from(vec![-7, 0, 300]));
        assert_eq!(hash(Int16Array::from(vec![-7, 0, 300])), expected);
        assert_eq!(hash(Int32Array::from(vec![-7, 0, 300])), expected);
        assert_eq!(hash(Float64Array::from(vec![-7.0, -0.0, 300.0])), expected);
        assert_eq!(hash(decimals(vec![-700, 0, 30_000], 2)), expected);
        assert_eq!(hash(decimals(vec![1500], 3)), hash(Float32Array::from(vec![1.5])));
        assert_eq!(hash(Float64Array::from(vec![f64::NAN])), hash(Float64Array::from(vec![-f64::NAN])));
    }

    #[test]
    fn equal_strings_instants_and_nulls_hash_alike() {
        let long = "longer than a view holds inline";
        assert_eq!(hash(StringArray::from(vec![long])), hash(StringViewArray::from(vec![long])));
        let midnight = TimestampMicrosecondArray::from(vec![2 * 86_400_000_000]);
        assert_eq!(hash(Date32Array::from(vec![2])), hash(midnight));
        assert_eq!(hash(Int32Array::from(vec![None])), hash(NullArray::new(1)));
    }

    #[test]
    fn intervals_of_one_length_and_arrays_of_equal_items_hash_alike() {
        let interval = |months, days| {
            hash(IntervalMonthDayNanoArray::from(vec![IntervalMonthDayNano::new(months, days, 0)]))
        };
        assert_eq!(interval(1, 0), interval(0, 30));
        assert_eq!(interval(0, 1), hash(DurationSecondArray::from(vec![86_400])));

        let whole = [Some(vec![Some(7)]), Some(vec![Some(0), None]), Some(vec![]), None];
        let whole = hash(ListArray::from_iter_primitive::<Int32Type, _, _>(whole).slice(1, 3));
        let floats = [Some(vec![Some(-0.0), None]), Some(vec![]), None];
        assert_eq!(hash(ListArray::from_iter_primitive::<Float64Type, _, _>(floats)), whole);
        assert!(whole[0] != whole[1] && whole[1] != whole[2]);
    }

    #[test]
    fn one_bucket_spreads_over_partitions_and_skew_splits() {
        let all = hash(Int64Array::from_iter_values(0..400_000));
        let in_bucket: Vec<u64> = all.into_iter().filter(|hash| bucket(*hash, 64) == 0).collect();
        let partitions: std::collections::HashSet<_> =
            in_bucket.iter().map(|hash| partition(*hash)).collect();
        assert!(partitions.len() > 2000);
        let first = in_bucket.iter().filter(|hash| skew_split(**hash, 3) == 0).count();
        assert!((in_bucket.len() * 3 / 10..in_bucket.len() * 4 / 10).contains(&first));
    }
}
