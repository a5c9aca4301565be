//! Sums of numerics whose scale varies only by a constant, as in `sum(CASE WHEN paid THEN total ELSE 0 END)`.
//!
//! That 0 has no places and `total` has two, so each value carries its own scale, which costs several times what a decimal
//! does. But a sum has the greatest scale of its terms. So each branch is added up as a decimal, and then the branches.

use berth_sql::functions::number::arithmetic::Arithmetic;
use berth_sql::functions::number::casts::{self, TO_NUMERIC, under_to_numeric};
use berth_sql::numeric::{Numeric, forms};
use berth_types::NUMERIC;
use datafusion::common::ScalarValue;
use datafusion::logical_expr::{Case, Expr, lit, when};

use super::digests::{arguments, integer};
use super::totals::plain_call;
use super::{Rewriter, computed, written_out};
use crate::rollups::rollup::Function;
use crate::tree::{Aggregate, Col, Columns, Node, Tree};

/// As many as leave a sum its room.
const DIGITS_MAX: i32 = 28;
/// Of computations below the aggregate, whose values are written out.
const LAYERS_MAX: usize = 2;

/// Another aggregate, its input, and the values of the calls that it lacks.
type Sums = (Aggregate, Tree, Vec<(Col, Expr)>);

/// A numeric's value as a decimal.
struct Fixed {
    value: Expr,
    whole: i32,
    places: i32,
    /// The numeric may have had so few.
    places_min: i32,
}

impl Rewriter<'_> {
    pub(super) fn sums_of_decimals(&mut self, aggregate: &Aggregate, input: &Tree) -> Option<Sums> {
        if aggregate.calls.iter().all(|(column, _)| *self.columns.kind(*column) != NUMERIC) {
            return None;
        }
        let layers = std::iter::successors(Some(computed(input)), |(_, below)| Some(computed(below)));
        let layers = Vec::from_iter(layers.take(LAYERS_MAX));
        let (mut calls, mut results) = (Vec::new(), Vec::new());
        for (column, call) in &aggregate.calls {
            let whole = layers.iter().fold(call.clone(), |call, (values, _)| written_out(&call, values));
            match self.sum_of_decimals(&whole, input, &mut calls) {
                Some(result) => results.push((*column, result)),
                None => calls.push((*column, call.clone())),
            }
        }
        let rows = layers
            .iter()
            .rev()
            .fold(layers.last()?.1.clone(), |rows, (values, _)| Node::compute(rows, values.to_vec()));
        (!results.is_empty()).then(|| (Aggregate { calls, ..aggregate.clone() }, rows, results))
    }

    /// The value of `call`, from others that it adds to `calls`.
    fn sum_of_decimals(&mut self, call: &Expr, input: &Node, calls: &mut Vec<(Col, Expr)>) -> Option<Expr> {
        let sum = plain_call(call).filter(|call| call.func.name() == "sum")?;
        let (argument, filter) = (&sum.params.args[0], sum.params.filter.as_deref());
        if let Some(decimal) = self.as_decimal(argument) {
            return Some(self.sum_where(decimal, filter.cloned(), calls));
        }
        let Expr::Case(Case { expr: None, when_then_expr, else_expr: Some(otherwise) }) = argument else {
            return None;
        };
        let ([(test, then)], None) = (&when_then_expr[..], filter) else { return None };
        let (then, otherwise) = (self.as_decimal(then)?, self.as_decimal(otherwise)?);
        if !self.is_total(&then, input) || !self.is_total(&otherwise, input) {
            return None;
        }
        let first = self.sum_where(then, Some(*test.clone()), calls);
        // Zeros without places add nothing, so they matter only if there is no other term.
        let is_plain_zero = matches!(otherwise.as_literal(), Some(ScalarValue::Decimal128(Some(0), _, 0)));
        let second = match is_plain_zero {
            true => {
                let [all, chosen] = [None, Some(*test.clone())]
                    .map(|test| self.call_where(Function::Count, lit(1i64), test, calls));
                when(all.gt(chosen), TO_NUMERIC.call(vec![otherwise])).end().ok()?
            }
            false => self.sum_where(otherwise, Some(test.clone().is_not_true()), calls),
        };
        let both = Arithmetic::Add.call(vec![first.clone(), second.clone()]);
        when(first.clone().is_null(), second.clone()).when(second.is_null(), first).otherwise(both).ok()
    }

    /// If all its values have one scale.
    pub(super) fn as_decimal(&self, numeric: &Expr) -> Option<Expr> {
        Fixed::of(numeric, self.columns).filter(|it| it.places == it.places_min).map(|it| it.value)
    }

    fn sum_where(&mut self, decimal: Expr, filter: Option<Expr>, calls: &mut Vec<(Col, Expr)>) -> Expr {
        TO_NUMERIC.call(vec![self.call_where(Function::Sum, decimal, filter, calls)])
    }

    fn call_where(
        &mut self,
        function: Function,
        argument: Expr,
        filter: Option<Expr>,
        calls: &mut Vec<(Col, Expr)>,
    ) -> Expr {
        let mut call = function.call(argument);
        if let Expr::AggregateFunction(call) = &mut call {
            call.params.filter = filter.map(Box::new);
        }
        let known = calls.iter().find(|(_, other)| *other == call).map(|(column, _)| *column);
        known.unwrap_or_else(|| self.columns.holding(call, calls)).expr()
    }
}

impl Fixed {
    fn of(numeric: &Expr, columns: &Columns) -> Option<Fixed> {
        let new = |value: Expr, places_min: Option<i32>| {
            let (whole, places) = forms::digits(&columns.kind_of(&value)?)?;
            (whole + places <= DIGITS_MAX).then(|| Fixed {
                value,
                whole,
                places,
                places_min: places_min.unwrap_or(places),
            })
        };
        match numeric {
            _ if let Some(decimal) = under_to_numeric(numeric) => new(decimal.clone(), None),
            Expr::Literal(constant @ ScalarValue::BinaryView(_), _) => {
                new(lit(Numeric::of(constant)?.smallest_constant()), None)
            }
            Expr::ScalarFunction(call)
                if let (operator @ ("+" | "-" | "*"), [a, b]) = (call.name(), &call.args[..]) =>
            {
                columns.kind_of(numeric).filter(|kind| *kind == NUMERIC)?;
                // One operand may be a decimal as it stands.
                let operand = |value: &Expr| Fixed::of(value, columns).or_else(|| new(value.clone(), None));
                let (a, b) = (operand(a)?, operand(b)?);
                let least = if operator == "*" {
                    a.places_min + b.places_min
                } else {
                    a.places_min.max(b.places_min)
                };
                new(call.func.call(vec![a.value, b.value]), Some(least))
            }
            _ if let Some([value, digits, places, _]) = arguments(numeric, "numeric_fit") => {
                let (digits, places) = (integer(digits)?, integer(places)?);
                let fits =
                    |it: &Fixed| i128::from(it.places) == places && i128::from(it.whole) <= digits - places;
                new(Fixed::of(value, columns).filter(fits)?.value, None)
            }
            _ if let Some([value, places]) = arguments(numeric, "numeric_floor") => {
                let fixed = Fixed::of(value, columns).filter(|_| integer(places) == Some(0))?;
                let Expr::ScalarFunction(floor) = numeric else { return None };
                let (floor, form) =
                    (floor.func.call(vec![fixed.value, places.clone()]), forms::fixed(fixed.whole + 1, 0)?);
                new(casts::call(floor, &NUMERIC, &form).ok()?, None)
            }
            Expr::Case(choice) => {
                let mut choice = choice.clone();
                // What is left of `coalesce`.
                for (test, _) in &mut choice.when_then_expr {
                    if let Expr::IsNotNull(value) = &mut **test
                        && let Some(decimal) = under_to_numeric(value)
                    {
                        **value = decimal.clone();
                    }
                }
                let results =
                    choice.when_then_expr.iter_mut().map(|(_, then)| then).chain(&mut choice.else_expr);
                let results =
                    results.map(|it| Some((Fixed::of(it, columns)?, it))).collect::<Option<Vec<_>>>()?;
                let each = || results.iter().map(|(fixed, _)| fixed);
                let form = forms::fixed(each().map(|it| it.whole).max()?, each().map(|it| it.places).max()?)?;
                let least = each().map(|it| it.places_min).min();
                for (Fixed { value, .. }, result) in results {
                    let constant = value.as_literal().and_then(|it| forms::constant_in(it, &form));
                    **result = constant.map_or_else(|| columns.cast(value, &form), lit);
                }
                new(Expr::Case(choice), least)
            }
            _ => None,
        }
    }
}
