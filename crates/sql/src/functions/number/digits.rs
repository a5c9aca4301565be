//! A float as a numeric: the decimal digits that it is sure of, and not its exact binary value.
//!
//! The float nearest to 1.005 is a little less, but as a numeric it rounds to 1.01.
//!
//! Upstream difference: Arrow rounds it to 1.00.

use std::sync::Arc;

use arrow::array::AsArray;
use arrow::compute::cast;
use arrow::datatypes::{DataType, Decimal128Type, Float64Type};
use arrow::error::ArrowError;

use crate::functions::scalar::Scalar;

/// Takes a float, and a NULL of the decimal type that is wanted.
pub const TO_DECIMAL: Scalar = Scalar {
    name: "float_to_numeric",
    takes: |kinds| {
        matches!(kinds, [from, DataType::Decimal128(..)] if from.is_floating()).then(|| kinds.to_vec())
    },
    gives: |kinds| kinds[1].clone(),
    compute: |arguments| {
        let like = arguments[1].as_primitive::<Decimal128Type>();
        let sure = if *arguments[0].data_type() == DataType::Float32 { f32::DIGITS } else { f64::DIGITS };
        let (precision, scale) = (like.precision(), like.scale());
        let convert = |value: f64| {
            scaled(value, sure, scale.into())
                .filter(|units| units.unsigned_abs() < 10u128.pow(precision.into()))
                .ok_or_else(|| {
                    ArrowError::ArithmeticOverflow(format!(
                        "{value} does not fit in numeric({precision},{scale})"
                    ))
                })
        };
        let doubles = cast(&arguments[0], &DataType::Float64)?;
        let decimals = doubles.as_primitive::<Float64Type>().try_unary::<_, Decimal128Type, _>(convert)?;
        Ok(Arc::new(decimals.with_precision_and_scale(precision, scale)?))
    },
};

/// Ten to this power is still finite.
const PLACES_MAX: i32 = 300;

/// In units of its `places`th decimal place, rounded first to `sure` digits. Halves go away from zero.
fn scaled(value: f64, sure: u32, places: i32) -> Option<i128> {
    if !value.is_finite() {
        return None;
    }
    // Most values have sure digits to spare, and are not near a half.
    let units = shifted(value, places);
    let (nearest, most) = (units.round(), shifted(1.0, sure as i32 - 3));
    if units.abs() < most && (units - nearest).abs() < 0.49 {
        return Some((nearest as i64).into());
    }
    // Minus infinity for a zero, which the conversion bounds.
    let last_sure = (sure as i32 - 1).saturating_sub(value.abs().log10().floor() as i32).min(PLACES_MAX);
    let digits = shifted(value, last_sure).round() as i128;
    let factor = 10i128.checked_pow(places.abs_diff(last_sure));
    if places >= last_sure {
        return digits.checked_mul(factor?);
    }
    Some(factor.map_or(0, |factor| (digits + digits.signum() * (factor / 2)) / factor))
}

/// Small powers of ten are exact, and their inverses are not.
fn shifted(value: f64, places: i32) -> f64 {
    if places < 0 { value / 10f64.powi(-places) } else { value * 10f64.powi(places) }
}
