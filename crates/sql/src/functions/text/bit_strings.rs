//! `text::bit(n)::bigint`, by which tools such as Looker make a number of a digest. There are no other bit strings.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, Int64Array};
use arrow::datatypes::{DataType, Int32Type};
use berth_types::{Code, Result};

use crate::error::wrap;
use crate::functions::scalar::Scalar;

/// Takes the text, the length of the bit string, and the bits of the integer.
pub const AS_INTEGER: Scalar = Scalar {
    name: "bits_as_integer",
    takes: |kinds| (kinds.len() == 3).then(|| vec![DataType::Utf8View, DataType::Int32, DataType::Int32]),
    gives: |_| DataType::Int64,
    compute: |arguments| {
        let [lengths, widths] = [1, 2].map(|at| arguments[at].as_primitive::<Int32Type>());
        let rows = arguments[0].as_string_view().iter().zip(lengths).zip(widths);
        let numbers =
            rows.map(|((text, length), width)| Some(integer(text?, length?, width?))).map(Option::transpose);
        Ok(Arc::new(numbers.collect::<Result<Int64Array>>().map_err(wrap)?) as ArrayRef)
    },
};

/// The first `length` bits, with zeros after those that the text has.
fn integer(text: &str, length: i32, width: i32) -> Result<i64> {
    let (digits, step, name) = match text.strip_prefix(['x', 'X']) {
        Some(digits) => (digits, 4, "hexadecimal"),
        None => (text.strip_prefix(['b', 'B']).unwrap_or(text), 1, "binary"),
    };
    let mut bits = 0u64;
    for (at, digit) in digits.chars().enumerate() {
        let invalid = || Code::InvalidData.error(format!("\"{digit}\" is not a valid {name} digit"));
        let value = digit.to_digit(1 << step).ok_or_else(invalid)?;
        bits |= 64usize.checked_sub((at + 1) * step).map_or(0, |shift| u64::from(value) << shift);
    }
    if !(1..=width.min(64)).contains(&length) {
        return Err(Code::OutOfRange.error("integer out of range"));
    }
    // Only a bit string as long as the integer has a sign.
    Ok(if length == width { bits as i64 >> (64 - length) } else { (bits >> (64 - length)) as i64 })
}
