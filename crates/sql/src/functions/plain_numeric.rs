//! Casts to a decimal that stands for a plain `numeric`. PostgreSQL's keeps any digit, so what is not zero must not become zero here.

use arrow::array::{Array, ArrayRef, AsArray};
use arrow::compute::cast;
use arrow::datatypes::{DECIMAL128_MAX_PRECISION, DataType, Decimal128Type, Float64Type};
use berth_types::Code;
use datafusion::error::Result;

use super::number::arithmetic::decimal::TOO_SMALL;
use super::number::casts::{convert, is_between_numbers};
use crate::error::wrap;
use crate::functions::items::Items;
use crate::functions::scalar::Scalar;
use crate::functions::text::print::printed;
use crate::functions::text::reading;
use crate::literals::{Zone, excerpt};

/// Takes a number or an array of them, and a NULL of the type that is wanted.
pub const TO_PLAIN: Scalar = Scalar {
    name: "to_plain_numeric",
    takes: |kinds| {
        let [from, to] = kinds else { return None };
        let fits = is_between_numbers(from, to) && matches!(item(to), DataType::Decimal128(..));
        fits.then(|| kinds.to_vec())
    },
    gives: |kinds| kinds[1].clone(),
    compute: |arguments| {
        let (from, to) = (arguments[0].data_type(), arguments[1].data_type());
        // With under 38 digits it has never been rounded, so it is as good as written.
        if matches!(item(from), DataType::Decimal128(..DECIMAL128_MAX_PRECISION, _)) {
            return reading::column(&printed(&arguments[..1])?, to, &Zone::default(), false);
        }
        let decimals = convert(&arguments[0], to)?;
        check_not_zeroed(&arguments[0], &decimals).map(|()| decimals)
    },
};

/// The same for text.
pub const READ_PLAIN: Scalar = Scalar {
    name: "read_plain_numeric",
    takes: |kinds| {
        matches!(kinds, [from, DataType::Decimal128(..)] if from.is_string())
            .then(|| vec![DataType::Utf8View, kinds[1].clone()])
    },
    compute: |arguments| {
        let decimals = reading::column(&arguments[0], arguments[1].data_type(), &Zone::default(), false)?;
        check_not_zeroed(&arguments[0], &decimals).map(|()| decimals)
    },
    ..TO_PLAIN
};

/// The type of an array's items, or else the type itself.
pub fn item(kind: &DataType) -> &DataType {
    if let DataType::List(field) = kind { item(field.data_type()) } else { kind }
}

fn check_not_zeroed(values: &ArrayRef, decimals: &ArrayRef) -> Result<()> {
    if values.data_type().is_list() {
        return check_not_zeroed(&Items::of(values).values, &Items::of(decimals).values);
    }
    let decimals = decimals.as_primitive::<Decimal128Type>();
    if !decimals.iter().any(|units| units == Some(0)) {
        return Ok(());
    }
    let floats = match values.data_type().is_string() {
        true => reading::column(values, &DataType::Float64, &Zone::default(), false)?,
        false => cast(values, &DataType::Float64)?,
    };
    let mut pairs = decimals.iter().zip(floats.as_primitive::<Float64Type>());
    let Some(row) = pairs.position(|(units, float)| units == Some(0) && float != Some(0.0)) else {
        return Ok(());
    };
    let value = excerpt(printed(&[values.slice(row, 1)])?.as_string_view().value(0));
    Err(wrap(Code::OutOfRange.error(format!(
        "{value} {TOO_SMALL}, which has {} places: round it, or name a precision and a scale",
        decimals.scale()
    ))))
}
