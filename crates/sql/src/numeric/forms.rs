//! The form in which numerics meet.

use arrow::datatypes::{DECIMAL128_MAX_PRECISION, DataType};
use berth_types::NUMERIC;
use datafusion::scalar::ScalarValue;

use super::Numeric;

/// The digits of a fixed form, before its point and after it.
pub fn digits(form: &DataType) -> Option<(i32, i32)> {
    let DataType::Decimal128(precision, scale @ 0..) = *form else { return None };
    Some((i32::from(precision) - i32::from(scale), scale.into()))
}

/// The fixed form with so many, if there is one.
pub fn fixed(whole: i32, places: i32) -> Option<DataType> {
    let precision = whole.max(0).checked_add(places)?.max(1);
    (precision <= DECIMAL128_MAX_PRECISION.into())
        .then_some(DataType::Decimal128(precision as u8, places as i8))
}

/// It holds their values, but perhaps with more zeros at the end. That will do for comparing them.
pub fn holding(forms: &[DataType]) -> DataType {
    let most =
        |(whole, places): (i32, i32), form| digits(form).map(|own| (own.0.max(whole), own.1.max(places)));
    forms.iter().try_fold((0, 0), most).and_then(|(whole, places)| fixed(whole, places)).unwrap_or(NUMERIC)
}

/// It holds their values, each with its own scale.
pub fn common(forms: &[DataType]) -> DataType {
    let places = |form| digits(form).map(|(_, places)| places);
    if forms.iter().all(|form| places(form) == places(&forms[0])) { holding(forms) } else { NUMERIC }
}

/// The same number, or NULL, if `form` has room for it.
pub fn constant_in(constant: &ScalarValue, form: &DataType) -> Option<ScalarValue> {
    if constant.is_null() {
        return ScalarValue::try_new_null(form).ok();
    }
    let value = Numeric::of(constant)?;
    Some(match *form {
        DataType::Decimal128(precision, scale) => {
            ScalarValue::Decimal128(Some(value.exactly_fixed(precision, scale)?), precision, scale)
        }
        _ => value.constant(),
    })
}
