//! Arrays: their constructor, their subscripts, and `ANY` and `ALL` over their items.

use arrow::array::Array;
use arrow::datatypes::DataType;
use berth_sql::functions::arrays::ELEMENTS;
use berth_sql::functions::keys::has_parts;
use berth_sql::functions::subscripts::SUBSCRIPT;
use berth_sql::session::SESSION;
use datafusion::common::{Column, Result, ScalarValue, not_impl_err};
use datafusion::logical_expr::{self as logical, BinaryExpr, Operator, binary_expr, lit, when};

use super::{Lowerer, null, one_row, output, truth};
use crate::functions::{self, Function, Value, array_form, item_form};
use crate::tree::{Expr, Kind, Quantifier, Subscript};
use crate::types::Type;

impl<'a> Lowerer<'a> {
    pub(super) fn array(&mut self, items: &'a [Expr], of: Type) -> Result<Value> {
        let items = functions::in_common_form(self.exprs(items)?)?;
        let Some(first) = items.first() else { return empty_array(of, &of.form()) };
        let form = array_form(first.form.clone(), 1);
        Ok(Value { expr: kernel("make_array", items.into_iter().map(|item| item.expr)), of, form })
    }

    /// A subscript that lies outside the array gives NULL, as too few or too many do.
    pub(super) fn subscripts(
        &mut self,
        array: &'a Expr,
        subscripts: &'a [Subscript],
        of: Type,
    ) -> Result<Value> {
        let array = self.expr(array)?;
        let (dimensions, form) = (usize::from(array.of.dimensions), item_form(&array.form));
        let bounds = match subscripts {
            _ if !of.is_array() && subscripts.len() != dimensions => {
                return Ok(Value { expr: null(&form)?, of, form });
            }
            _ if !of.is_array() => {
                let mut expr = array.expr;
                for subscript in subscripts {
                    let Subscript::Item(index) = subscript else { unreachable!("a slice is an array") };
                    expr = kernel("array_element", [expr, self.index(index)?]);
                }
                return Ok(Value { expr, of, form });
            }
            _ if subscripts.len() > dimensions => [lit(2i64), lit(1i64)],
            [Subscript::Slice(from, to)] => {
                let from = from.as_ref().map_or(Ok(lit(1i64)), |from| self.index(from))?;
                [from, to.as_ref().map_or(Ok(lit(i64::from(i32::MAX))), |to| self.index(to))?]
            }
            _ => return not_impl_err!("a slice of an array's second dimension"),
        };
        Ok(Value { expr: kernel("array_slice", [array.expr].into_iter().chain(bounds)), ..array })
    }

    /// DataFusion would count a negative one from the end.
    fn index(&mut self, index: &'a Expr) -> Result<logical::Expr> {
        Ok(match self.expr(index)?.cast_to(&DataType::Int64) {
            positive @ logical::Expr::Literal(ScalarValue::Int64(Some(1..)), _) => positive,
            other => SUBSCRIPT.call(vec![other]),
        })
    }

    pub(super) fn over_array(
        &mut self,
        operator: &'static Function,
        quantifier: Quantifier,
        value: &'a Expr,
        array: &'a Expr,
    ) -> Result<Value> {
        let join = if quantifier == Quantifier::Any { Operator::Or } else { Operator::And };
        let value = self.repeated(value)?;
        if let (Kind::Array(items), 1, false) =
            (&array.kind, array.of.dimensions, self.innermost().is_grouped)
        {
            let items = self.exprs(items)?;
            return self.compared_with_each(operator, value, items, join);
        }
        let mut array = self.repeated(array)?;
        let (of, form) = (array.of.item(), item_form(&array.form));
        if array.of.dimensions > 1 {
            array = Value {
                expr: ELEMENTS.call(vec![array.expr]),
                of: of.array(),
                form: array_form(form.clone(), 1),
            };
        }
        // An error is left to the rows that come to it.
        if let Ok(Some(ScalarValue::List(lists))) = self.constant(&array.expr) {
            if lists.is_null(0) {
                return Ok(truth(null(&DataType::Boolean)?));
            }
            let items = lists.value(0);
            let item = |at| Ok(Value::constant(ScalarValue::try_from_array(&items, at)?, of));
            let items = (0..items.len()).map(item).collect::<Result<_>>()?;
            return self.compared_with_each(operator, value, items, join);
        }
        let item = logical::Expr::Column(Column::new_unqualified(self.new_name("item")));
        let stand_in = Value { expr: item.clone(), of, form: form.clone() };
        if let logical::Expr::BinaryExpr(BinaryExpr { left, op, right }) =
            self.call(operator, vec![value.clone(), stand_in], Type::BOOL)?.expr
            && *right == item
            && !has_parts(&form)
            && let Some(test) = by_functions(*left, op, quantifier, &array)?
        {
            return Ok(truth(test));
        }
        let list = self
            .innermost()
            .seen_from_inside(berth_sql::once::moved_in(array.expr.clone()), one_row().schema())?;
        let items = self.apart(self.level + 1, |this| {
            let items = this.unnested(one_row(), vec![("item", list)], false)?;
            this.aliased(items, "items")
        })?;
        let test = self.call(operator, vec![value, output(&items, 0, of)], Type::BOOL)?.expr;
        when(array.expr.is_not_null(), self.over_rows(quantifier, test, items, None)?).end().map(truth)
    }
}

pub(super) fn empty_array(of: Type, form: &DataType) -> Result<Value> {
    let DataType::List(item) = form else { unreachable!("an array is a list") };
    Ok(Value::constant(ScalarValue::List(ScalarValue::new_list_nullable(&[], item.data_type())), of))
}

fn kernel(name: &str, arguments: impl IntoIterator<Item = logical::Expr>) -> logical::Expr {
    SESSION.scalar_functions()[name].call(arguments.into_iter().collect())
}

/// `value op ANY (array)` or `ALL`, by the array's extremes. `None` unless the operator is a comparison.
fn by_functions(
    value: logical::Expr,
    operator: Operator,
    quantifier: Quantifier,
    array: &Value,
) -> Result<Option<logical::Expr>> {
    let is_any = quantifier == Quantifier::Any;
    let (items, form) = (&array.expr, item_form(&array.form));
    let of_items = |name| kernel(name, [items.clone()]);
    // Whether one item decides the answer: by passing the test of ANY, or by failing that of ALL.
    let decides = match if is_any { Some(operator) } else { operator.negate() } {
        Some(Operator::Eq) => kernel("array_has", [items.clone(), value.clone()]),
        _ if !form.is_primitive() && !form.is_string() || matches!(form, DataType::Interval(_)) => {
            return Ok(None);
        }
        Some(Operator::NotEq) => {
            value.clone().not_eq(of_items("array_min")).or(value.clone().not_eq(of_items("array_max")))
        }
        Some(op @ (Operator::Lt | Operator::LtEq)) => binary_expr(value.clone(), op, of_items("array_max")),
        Some(op @ (Operator::Gt | Operator::GtEq)) => binary_expr(value.clone(), op, of_items("array_min")),
        _ => return Ok(None),
    };
    let has_null = kernel("array_position", [items.clone(), null(&form)?]).is_not_null();
    let unknown = null(&DataType::Boolean)?;
    when(items.clone().is_null(), unknown.clone())
        .when(of_items("cardinality").eq(lit(0u64)), lit(!is_any))
        .when(value.is_null(), unknown.clone())
        .when(decides, lit(is_any))
        .when(has_null, unknown)
        .otherwise(lit(!is_any))
        .map(Some)
}
