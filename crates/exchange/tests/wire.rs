//! Batches come back from their bytes as they were.

use std::sync::Arc;

use arrow::array::*;
use arrow::datatypes::Int64Type;
use berth_exchange::{Rows, decode, encode};
use berth_types::batch_bytes;
use proptest::prelude::*;

fn batch(columns: Vec<ArrayRef>) -> RecordBatch {
    let named = RecordBatch::try_from_iter(columns.into_iter().map(|column| ("c", column))).unwrap();
    Rows::from(named).to_batch().unwrap()
}

/// Around any value, and over a range of any number of bits, so that every width and both ends of a type occur.
fn numbers() -> impl Strategy<Value = Vec<Option<i128>>> {
    let centre = prop_oneof![Just(0), Just(i128::MIN), Just(i64::MAX.into()), any::<i128>()];
    let values = prop::collection::vec(prop::option::weighted(0.9, any::<i128>()), 1..70);
    (centre, 0..128, values, any::<bool>()).prop_map(|(centre, shift, values, has_nulls)| {
        let value = |value: Option<i128>| value.or((!has_nulls).then_some(0));
        values.into_iter().map(|bits| Some(centre.wrapping_add(value(bits)? >> shift))).collect()
    })
}

fn of_every_type(numbers: &[Option<i128>], text_chars_max: i128) -> Vec<ArrayRef> {
    macro_rules! column {
        ($array:ty, $from:expr) => {
            numbers.iter().map(|number| number.map($from)).collect::<$array>()
        };
    }
    vec![
        Arc::new(column!(BooleanArray, |n| n % 2 == 0)),
        Arc::new(column!(Int16Array, |n| n as i16)),
        Arc::new(column!(Int32Array, |n| n as i32)),
        Arc::new(column!(Int64Array, |n| n as i64)),
        Arc::new(column!(UInt32Array, |n| n as u32)),
        Arc::new(column!(UInt64Array, |n| n as u64)),
        Arc::new(column!(Float32Array, |n| f32::from_bits(n as u32))),
        Arc::new(column!(Float64Array, |n| f64::from_bits(n as u64))),
        Arc::new(column!(Date32Array, |n| n as i32)),
        Arc::new(column!(Decimal128Array, |n| n).with_precision_and_scale(38, 4).unwrap()),
        Arc::new(column!(TimestampMicrosecondArray, |n| n as i64)),
        Arc::new(column!(TimestampMicrosecondArray, |n| n as i64).with_timezone("+00:00")),
        Arc::new(column!(StringViewArray, |n| "é".repeat(n.rem_euclid(text_chars_max) as usize))),
    ]
}

proptest! {
    #[test]
    fn any_slice_of_any_type_comes_back(numbers in numbers(), text_chars_max in 1..200i128, skip in 0..12usize) {
        let whole = batch(of_every_type(&numbers, text_chars_max));
        let skip = skip.min(whole.num_rows());
        let sent = whole.slice(skip, whole.num_rows() - skip);
        let bytes = encode(&sent).unwrap();
        prop_assert!(decode(bytes.slice(..bytes.len() - 1)).is_err());
        prop_assert_eq!(decode(bytes).unwrap(), sent);
    }
}

#[test]
fn other_types_come_back_too() {
    let lists = ListArray::from_iter_primitive::<Int64Type, _, _>([Some([Some(1), None]), None]);
    let elsewhere = TimestampMicrosecondArray::from(vec![1, 2]).with_timezone("Europe/Oslo");
    for other in [Arc::new(lists) as ArrayRef, Arc::new(elsewhere)] {
        let sent = batch(vec![Arc::new(Int32Array::from(vec![1, 2])), other]);
        assert_eq!(decode(encode(&sent).unwrap()).unwrap(), sent);
    }
}

#[test]
fn a_few_lists_go_without_the_text_of_the_others() {
    let mut lists = ListBuilder::new(StringViewBuilder::new());
    (0..1000).for_each(|n| lists.append_option((n % 3 > 0).then(|| [Some(format!("{n:100}")), None])));
    let sent = batch(vec![Arc::new(lists.finish())]).slice(500, 5);
    let bytes = encode(&sent).unwrap();
    assert!(bytes.len() < 2000, "{}", bytes.len());
    assert_eq!(decode(bytes).unwrap(), sent);
}

#[test]
fn rows_without_columns_keep_their_count() {
    let sent = batch(vec![Arc::new(Int32Array::from(vec![1, 2, 3]))]).project(&[]).unwrap();
    assert_eq!(decode(encode(&sent).unwrap()).unwrap().num_rows(), 3);
}

#[test]
fn numbers_of_a_small_range_take_few_bytes() {
    let sent = batch(vec![Arc::new(Decimal128Array::from_iter_values(1 << 70..(1 << 70) + 1000))]);
    assert!(encode(&sent).unwrap().len() < batch_bytes(&sent) / 7);
}
