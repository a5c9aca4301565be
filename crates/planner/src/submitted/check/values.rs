//! Tells when two expressions stand for the same value, though one is cast or made into a key.

use arrow::datatypes::DataType;
use berth_sql::functions::arrays::dimensions;
use berth_sql::functions::datetime::intervals::SPAN;
use berth_sql::functions::keys::{CANONICAL, ORDER_KEY};
use berth_sql::functions::number::casts::TO_NUMERIC;
use berth_sql::functions::text::print::AS_TEXT;
use berth_sql::functions::text::reading::STORED;
use berth_sql::numeric::Numeric;
use datafusion::common::ScalarValue;
use datafusion::logical_expr::Expr;

use crate::tree::{Col, ColSet, Columns, Node, Op, substitute};

const KEYS: [&str; 4] = [CANONICAL.name, ORDER_KEY.name, TO_NUMERIC.name, SPAN.name];

/// `expr` without what changes neither its order nor what it equals.
pub fn bare<'e>(expr: &'e Expr, columns: &Columns) -> &'e Expr {
    let is_whole = |kind: &DataType| {
        let item = dimensions(kind).1;
        item.is_integer() || matches!(item, DataType::Decimal128(_, 0))
    };
    let expr = columns.uncast(expr);
    let inner = match expr {
        Expr::Cast(cast)
            if is_whole(cast.field.data_type())
                && columns.kind_of(&cast.expr).is_some_and(|it| is_whole(&it)) =>
        {
            &cast.expr
        }
        Expr::ScalarFunction(call) => match &call.args[..] {
            [value] if KEYS.contains(&call.name()) => value,
            [value, added] if call.name() == "+" && is_zero(added) => value,
            _ => return expr,
        },
        _ => return expr,
    };
    bare(inner, columns)
}

/// The value that `expr` tells: rows that agree in `expr` agree in that. `chars` are equal without their last spaces.
pub fn told_by<'e>(expr: &'e Expr, chars: &ColSet, columns: &Columns) -> &'e Expr {
    let expr = bare(expr, columns);
    let Expr::ScalarFunction(call) = expr else { return expr };
    match (call.name(), &call.args[..]) {
        // Equal texts of two types need not be equal values, so this is only the way back to what is stored.
        (name, [Expr::ScalarFunction(read)]) if name == AS_TEXT.name && read.name() == STORED.name => {
            told_by(&read.args[0], chars, columns)
        }
        (name, [value, ..]) if name == STORED.name => told_by(value, chars, columns),
        ("rtrim", [value]) | ("pad_chars", [value, _]) => Some(told_by(value, chars, columns))
            .filter(|value| Col::of(value).is_some_and(|column| chars.contains(&column)))
            .unwrap_or(expr),
        _ => expr,
    }
}

pub fn is_zero(expr: &Expr) -> bool {
    expr.as_literal().is_some_and(|value| match Numeric::of(value) {
        Some(numeric) => numeric.number().to_string().bytes().all(|digit| b"0.".contains(&digit)),
        None => ScalarValue::new_zero(&value.data_type()).is_ok_and(|zero| zero == *value),
    })
}

/// How `node` computes `column`, from the columns of the nearest operators below that make rows of their own.
pub fn definition(node: &Node, column: Col) -> Expr {
    berth_sql::with_room(|| match &node.op {
        Op::Compute(values) if let Some((_, value)) = values.iter().find(|(made, _)| *made == column) => {
            match value.is_volatile() {
                true => column.expr(),
                false => substitute(value, |used| definition(&node.inputs[0], used)),
            }
        }
        Op::Compute(_)
        | Op::Filter(_)
        | Op::Barrier
        | Op::Guard(_)
        | Op::Window(_)
        | Op::Sort { .. }
        | Op::Limit { .. } => definition(&node.inputs[0], column),
        Op::Join(_) if let Some(side) = node.inputs.iter().find(|side| side.output.contains(&column)) => {
            definition(side, column)
        }
        _ => column.expr(),
    })
}
