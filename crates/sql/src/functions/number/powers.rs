//! Powers, roots and logarithms of numerics. They are rounded as quotients are, and so are exact if they are short.
//!
//! Upstream difference: they are floats, so `log(1000.0)` is less than 3.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, Decimal128Array, new_null_array};
use arrow::compute::try_binary;
use arrow::datatypes::{
    DECIMAL128_MAX_PRECISION as DIGITS_MAX, DataType, Decimal128Type, Decimal256Type, i256,
};
use arrow::error::ArrowError;
use berth_types::{Code, NUMERIC};
use datafusion::error::Result;

use super::arithmetic::decimal::{QUOTIENT_SCALE, divide_rounding, holding, power_of_ten, too_large};
use super::arithmetic::wide;
use super::double_double::DoubleDouble;
use crate::error::wrap;
use crate::functions::scalar::Scalar;

/// A result keeps no more of its operands' places, and so has room for a bigint.
const SCALE_MAX: i8 = 18;

pub const SQRT: Scalar = Scalar {
    name: "numeric_sqrt",
    takes: |kinds| decimals(kinds).filter(|_| kinds.len() == 1),
    gives: rounded,
    compute: |arguments| {
        each(arguments, |value, _, scale| match value.units {
            ..0 => Err(invalid(Code::InvalidPower, "cannot take square root of a negative number")),
            _ => fitted(value.wide().sqrt(), scale),
        })
    },
};

pub const LN: Scalar = Scalar {
    name: "numeric_ln",
    compute: |arguments| each(arguments, |value, _, scale| fitted(value.ln()?, scale)),
    ..SQRT
};

/// Takes the base first.
pub const LOG: Scalar = Scalar {
    name: "numeric_log",
    takes: |kinds| decimals(kinds).filter(|_| kinds.len() == 2),
    gives: rounded,
    compute: |arguments| {
        each(arguments, |base, value, scale| match (base.ln()?, value.ln()?) {
            _ if base.whole() == Some(1) => Err(ArrowError::DivideByZero.into()),
            (base, value) => fitted(value / base, scale),
        })
    },
};

/// It may also take a NULL of the type that is wanted.
pub const POWER: Scalar = Scalar {
    name: "numeric_power",
    takes: |kinds| decimals(kinds).filter(|_| matches!(kinds.len(), 2 | 3)),
    gives: rounded,
    compute: |arguments| each(arguments, power),
};

/// If it may be large, it has only the places that it needs.
pub const SQUARE: Scalar = Scalar {
    name: "numeric_square",
    gives: squared,
    compute: |arguments| {
        let (base, rows) = (&arguments[0], arguments[0].len());
        let two = Decimal128Array::from_value(2, rows).with_precision_and_scale(1, 0)?;
        let wanted = new_null_array(&squared(&[base.data_type().clone()]), rows);
        each(&[base.clone(), Arc::new(two), wanted], power)
    },
    ..SQRT
};

fn squared(kinds: &[DataType]) -> DataType {
    match kinds[0] {
        DataType::Decimal128(precision, scale)
            if 2 * scale < QUOTIENT_SCALE
                && 2 * (precision as i8 - scale) > DIGITS_MAX as i8 - QUOTIENT_SCALE =>
        {
            DataType::Decimal128(DIGITS_MAX, 2 * scale)
        }
        _ => rounded(kinds),
    }
}

fn decimals(kinds: &[DataType]) -> Option<Vec<DataType>> {
    if wide::meet(kinds) {
        return Some(vec![NUMERIC; kinds.len()]);
    }
    let of_float = DataType::Decimal128(DIGITS_MAX, SCALE_MAX);
    kinds.iter().map(|kind| if kind.is_floating() { Some(of_float.clone()) } else { holding(kind) }).collect()
}

fn rounded(kinds: &[DataType]) -> DataType {
    if wide::meet(kinds) {
        return NUMERIC;
    }
    let scale = |kind: &DataType| if let DataType::Decimal128(_, scale) = kind { *scale } else { 0 };
    let scale = match kinds {
        [_, _, wanted] => scale(wanted),
        _ => kinds.iter().map(scale).fold(QUOTIENT_SCALE, i8::max).min(SCALE_MAX),
    };
    DataType::Decimal128(DIGITS_MAX, scale)
}

#[derive(Clone, Copy)]
struct Operand {
    units: i128,
    scale: i8,
}

impl Operand {
    fn wide(self) -> DoubleDouble {
        DoubleDouble::of_decimal(self.units, self.scale)
    }

    fn ln(self) -> Result<DoubleDouble> {
        match self.units {
            ..0 => Err(invalid(Code::InvalidLogarithm, "cannot take logarithm of a negative number")),
            0 => Err(invalid(Code::InvalidLogarithm, "cannot take logarithm of zero")),
            _ => Ok(self.wide().ln()),
        }
    }

    fn without_zeros(mut self) -> Operand {
        while self.scale > 0 && self.units % 10 == 0 {
            self = Operand { units: self.units / 10, scale: self.scale - 1 };
        }
        self
    }

    fn whole(self) -> Option<i128> {
        Some(self.without_zeros()).filter(|short| short.scale == 0).map(|short| short.units)
    }
}

/// `compute` is given the first two arguments, or the only one twice, and the result's scale.
fn each(arguments: &[ArrayRef], compute: fn(Operand, Operand, i8) -> Result<i128>) -> Result<ArrayRef> {
    let kind = rounded(&Vec::from_iter(arguments.iter().map(|values| values.data_type().clone())));
    let DataType::Decimal128(_, scale) = kind else { return each_wide(arguments, compute) };
    let [a, b] = [0, 1].map(|at| arguments.get(at).unwrap_or(&arguments[0]).as_primitive::<Decimal128Type>());
    let operand = |units, of: &Decimal128Array| Operand { units, scale: of.scale() };
    let results: Decimal128Array =
        try_binary(a, b, |x, y| Ok(compute(operand(x, a), operand(y, b), scale)?))?;
    Ok(Arc::new(results.with_data_type(kind)))
}

/// A result has 16 places, or as many as its operands use. It has more if it is small, and fewer if it is large.
fn each_wide(arguments: &[ArrayRef], compute: fn(Operand, Operand, i8) -> Result<i128>) -> Result<ArrayRef> {
    let [a, b] = [0, 1].map(|at| arguments.get(at).unwrap_or(&arguments[0]).as_primitive::<Decimal256Type>());
    let one = |a: i256, b: i256| -> Result<i256> {
        let [a, b] =
            [a, b].map(wide::narrowed).map(|(units, scale)| Operand { units, scale }.without_zeros());
        let digits = |units: i128| units.unsigned_abs().checked_ilog10().map_or(0, |log| log as i8 + 1);
        let mut scale = QUOTIENT_SCALE.max(a.scale).max(b.scale);
        let mut units = compute(a, b, scale);
        if units.is_err() {
            scale = scale.min(DIGITS_MAX as i8 - 1 - digits(compute(a, b, 0)?)).max(0);
            units = compute(a, b, scale);
        }
        let mut units = units?;
        while digits(units) < QUOTIENT_SCALE && scale < wide::PLACES {
            scale = wide::PLACES.min(scale + QUOTIENT_SCALE - digits(units));
            units = compute(a, b, scale)?;
        }
        Ok(wide::widened(units, scale))
    };
    Ok(wide::checked(try_binary(a, b, |a, b| Ok(one(a, b)?))?)?)
}

fn power(base: Operand, exponent: Operand, scale: i8) -> Result<i128> {
    let whole = exponent.whole();
    if base.units == 0 && exponent.units != 0 {
        let undefined = || invalid(Code::InvalidPower, "zero raised to a negative power is undefined");
        return if exponent.units < 0 { Err(undefined()) } else { Ok(0) };
    }
    if let Some(exact) = whole.and_then(|times| whole_power(base.without_zeros(), times, scale)) {
        return Ok(exact);
    }
    let is_negative = match whole {
        None if base.units < 0 => {
            let message = "a negative number raised to a non-integer power yields a complex result";
            return Err(invalid(Code::InvalidPower, message));
        }
        _ => base.units < 0 && whole.is_some_and(|times| times % 2 != 0),
    };
    let size = fitted((Operand { units: base.units.abs(), ..base }.ln()? * exponent.wide()).exp(), scale)?;
    Ok(if is_negative { -size } else { size })
}

/// `None` if it needs over 256 bits on the way, or does not fit.
fn whole_power(base: Operand, times: i128, scale: i8) -> Option<i128> {
    let count = u32::try_from(times.abs()).ok()?;
    let digits = i256::from_i128(base.units).checked_pow(count)?;
    let ten_to = |exponent: i128| power_of_ten(exponent.max(0).try_into().ok()?).ok();
    let shift = i128::from(scale) - i128::from(base.scale) * times;
    let (above, below) = if times < 0 { (i256::ONE, digits) } else { (digits, i256::ONE) };
    let units = divide_rounding(above.checked_mul(ten_to(shift)?)?, below.checked_mul(ten_to(-shift)?)?);
    units.ok().filter(|units| units.unsigned_abs() < 10u128.pow(DIGITS_MAX.into()))
}

fn fitted(value: DoubleDouble, scale: i8) -> Result<i128> {
    Ok(value.to_decimal(scale).ok_or_else(too_large)?)
}

fn invalid(code: Code, message: &str) -> datafusion::error::DataFusionError {
    wrap(code.error(message))
}
