//! Many sums of one integer, each plus another constant, take one pass: `sum(x + c)` is `sum(x) + c * count(x)`.
//!
//! `x + c` overflows for some row exactly if it does for the least or the greatest `x`, so those are still added to.

use arrow::datatypes::DataType;
use berth_sql::session::SESSION;
use datafusion::common::ScalarValue;
use datafusion::logical_expr::expr::{AggregateFunction, ScalarFunction};
use datafusion::logical_expr::{Cast, Expr, cast, lit, when};

use super::Distributor;
use crate::options::Pass;
use crate::tree::{Aggregate, Col, Node, Op, Tree};

/// With fewer, the sum, the count and the two extremes are no less work.
const SUMS_MIN: usize = 4;
const WIDE: DataType = DataType::Decimal128(38, 0);

/// `sum(CAST(value + constant AS kind))`, where `kind` is wider than the addition.
struct Shifted<'a> {
    value: &'a Expr,
    constant: &'a ScalarValue,
    kind: &'a DataType,
}

impl Distributor<'_> {
    pub(super) fn shifted_sums_once(&mut self, aggregate: &Aggregate, input: &Tree) -> Option<Tree> {
        let all: Vec<_> = aggregate.calls.iter().map(|(_, call)| Shifted::of(call)).collect();
        let count = |first: &Shifted| all.iter().flatten().filter(|other| other.is_like(first)).count();
        let first = all
            .iter()
            .flatten()
            .next()
            .filter(|first| count(first) >= SUMS_MIN && self.options.runs(Pass::ShiftedSums))?;
        let (value, mut calls) = (first.value, Vec::new());
        let mut add = |name: &str, argument: Expr| {
            let call = SESSION.aggregate_functions().get(name)?.call(vec![argument]);
            let column = self.columns.add_for(&call).ok()?;
            calls.push((column, call));
            Some(column.expr())
        };
        let sum = cast(add("sum", cast(value.clone(), first.kind.clone()))?, WIDE);
        let count = cast(add("count", value.clone())?, WIDE);
        let (least, greatest) = (add("min", value.clone())?, add("max", value.clone())?);
        let (plus, times) = (SESSION.scalar_functions().get("+")?, SESSION.scalar_functions().get("*")?);
        let mut results: Vec<(Col, Expr)> = Vec::new();
        for ((column, call), shifted) in aggregate.calls.iter().zip(&all) {
            let Some(Shifted { constant, .. }) = shifted.as_ref().filter(|shifted| shifted.is_like(first))
            else {
                calls.push((*column, call.clone()));
                continue;
            };
            let extreme = if **constant < ScalarValue::new_zero(&constant.data_type()).ok()? {
                &least
            } else {
                &greatest
            };
            let has_values = plus.call(vec![extreme.clone(), lit((*constant).clone())]).is_not_null();
            let shift = times.call(vec![count.clone(), lit(constant.cast_to(&WIDE).ok()?)]);
            let total = cast(plus.call(vec![sum.clone(), shift]), self.columns.kind(*column).clone());
            results.push((*column, when(has_values, total).end().ok()?));
        }
        let once = Node::new(Op::Aggregate(Aggregate { calls, ..aggregate.clone() }), vec![input.clone()]);
        Some(Node::compute(once, results))
    }
}

impl Shifted<'_> {
    fn of(call: &Expr) -> Option<Shifted<'_>> {
        let Expr::AggregateFunction(AggregateFunction { func, params }) = call else { return None };
        let ("sum", [Expr::Cast(Cast { expr, field })], false, None) =
            (func.name(), &params.args[..], params.distinct, &params.filter)
        else {
            return None;
        };
        let Expr::ScalarFunction(ScalarFunction { func, args }) = expr.as_ref() else { return None };
        let ("+", [value, Expr::Literal(constant, _)]) = (func.name(), &args[..]) else { return None };
        let is_wider = matches!(
            (constant.data_type(), field.data_type()),
            (DataType::Int16 | DataType::Int32, DataType::Int64)
                | (DataType::Int64, DataType::Decimal128(19.., 0))
        );
        (is_wider && !constant.is_null() && !value.is_volatile()).then(|| Shifted {
            value,
            constant,
            kind: field.data_type(),
        })
    }

    fn is_like(&self, other: &Shifted) -> bool {
        (self.value, self.kind) == (other.value, other.kind)
    }
}
