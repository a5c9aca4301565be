//! Finds that an expression reads a column only by the bins of a histogram, as `floor((price - 5) / 100) * 100` does.
//!
//! A quotient has at least 16 digits. So while the dividend has fewer, rounding never moves it into another bin.

use arrow::datatypes::{DataType, Schema};
use berth_sql::functions::number::casts::TO_NUMERIC;
use berth_sql::functions::number::numerics::is_numeric;
use berth_sql::numeric::Numeric;
use datafusion::physical_expr::ScalarFunctionExpr;
use datafusion::physical_expr::expressions::{BinaryExpr, Column, Literal};
use datafusion::scalar::ScalarValue;

use super::exact::scale_of;
use crate::operators::Expr;
use crate::operators::fast_paths::{bare, can_widen};

const DIGITS_MAX: u8 = 13;

/// In the units of a column. A value's bin is `(value + shift) / width`, rounded down.
#[derive(Clone, Copy, PartialEq)]
pub(super) struct Bins {
    pub shift: i64,
    pub width: i64,
}

impl Bins {
    /// `expr` reads only `column`.
    pub fn of(expr: &Expr, column: usize, schema: &Schema) -> Option<Bins> {
        let kind = schema.field(column).data_type();
        if !kind.is_signed_integer() && !matches!(kind, DataType::Decimal128(..)) {
            return None;
        }
        let (mut found, mut pending) = (None, vec![expr]);
        while let Some(part) = pending.pop().map(bare) {
            match Bins::made_by(part, scale_of(kind), schema) {
                Some(bins) if *found.get_or_insert(bins) == bins => {}
                None if !part.is::<Column>() => pending.extend(part.children()),
                _ => return None,
            }
        }
        found
    }

    pub fn hold(least: i64, greatest: i64) -> bool {
        least.unsigned_abs().max(greatest.unsigned_abs()) < 10u64.pow(DIGITS_MAX.into())
    }

    fn made_by(expr: &Expr, scale: i8, schema: &Schema) -> Option<Bins> {
        let constant =
            |expr: &Expr| bare(expr).downcast_ref::<Literal>().map(|literal| literal.value().clone());
        let units =
            |expr: &Expr| Some(Numeric::of(&constant(expr)?)?.exactly_fixed(DIGITS_MAX, scale)? as i64);
        let [quotient, places] = operands(expr, "numeric_floor", schema)?;
        let [mut value, width] = operands(quotient, "/", schema)?;
        let width = units(width)
            .filter(|width| *width > 0 && constant(places) == Some(ScalarValue::Int32(Some(0))))?;
        let mut shift = None;
        while !bare(value).is::<Column>() {
            let sum = |(name, sign)| Some((operands(value, name, schema)?, sign));
            value = match [("+", 1), ("-", -1)].into_iter().find_map(sum) {
                Some(([value, step], sign)) => {
                    shift.replace(sign * units(step)?).is_none().then_some(value)?
                }
                None if can_widen(bare(value), schema) => bare(value).children()[0],
                None => operands::<1>(value, TO_NUMERIC.name, schema)?[0],
            };
        }
        Some(Bins { shift: shift.unwrap_or(0), width })
    }
}

/// If it is this operation, and gives a numeric.
fn operands<'a, const COUNT: usize>(
    expr: &'a Expr,
    name: &str,
    schema: &Schema,
) -> Option<[&'a Expr; COUNT]> {
    let expr = bare(expr);
    let is_named = expr.downcast_ref::<ScalarFunctionExpr>().is_some_and(|call| call.name() == name)
        || expr.downcast_ref::<BinaryExpr>().is_some_and(|binary| binary.op().to_string() == name);
    (is_named && is_numeric(&expr.data_type(schema).ok()?)).then(|| expr.children().try_into().ok())?
}
