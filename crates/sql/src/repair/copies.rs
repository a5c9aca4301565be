//! Labels the operands that later stages write out more than once, if their copies could differ.
//!
//! `random() > ALL (ARRAY[a, b])` becomes `random() > a AND random() > b`. By the label, `once` gives both one draw.

use std::mem::replace;

use datafusion::sql::sqlparser::ast::{
    BinaryOperator, Expr, Function, FunctionArg, FunctionArgExpr, FunctionArguments, Value,
};

use crate::ast::{call, text};
use crate::desugar::quantified::elements;
use crate::functions::labelled::LABELLED;
use crate::once::{COPIED, MOVED_IN};
use crate::resolve::is_volatile;

/// `count` is of the statement's labels so far.
pub fn label(expr: &mut Expr, count: &mut usize) {
    use BinaryOperator::{Gt, GtEq, Lt, LtEq};
    let (operands, kind) = match expr {
        Expr::AnyOp { left, right, .. } | Expr::AllOp { left, right, .. }
            if !matches!(**right, Expr::Subquery(_)) =>
        {
            // An array that is not spelt out is asked for its length, its NULLs and its values in turn.
            let is_whole = is_volatile(right) && elements(right).is_none();
            ([left.as_mut()].into_iter().chain(is_whole.then_some(right.as_mut())).collect(), COPIED)
        }
        Expr::Like { expr, any: true, .. } | Expr::ILike { expr, any: true, .. } => {
            (vec![expr.as_mut()], COPIED)
        }
        Expr::BinaryOp { left, op: Lt | LtEq | Gt | GtEq, right } => {
            (fields(left).into_iter().chain(fields(right)).collect(), COPIED)
        }
        Expr::InList { expr: row, .. } | Expr::Between { expr: row, .. } => (fields(row), COPIED),
        // It becomes EXISTS.
        Expr::InSubquery { expr: row, .. } => (fields(row), MOVED_IN),
        _ => return,
    };
    for operand in operands {
        let is_row = matches!(operand, Expr::Tuple(_));
        if !is_row && (is_volatile(operand)) {
            *count += 1;
            let value = replace(operand, Expr::value(Value::Null));
            *operand = call(LABELLED.name(), [value, text(format!("{kind}{count}"))]);
        }
    }
}

/// None unless it is a row.
fn fields(row: &mut Expr) -> Vec<&mut Expr> {
    match row {
        Expr::Nested(inner) => fields(inner),
        Expr::Tuple(fields) => fields.iter_mut().collect(),
        Expr::Function(Function { name, args: FunctionArguments::List(list), .. })
            if name.to_string().eq_ignore_ascii_case("row") =>
        {
            let fields = list.args.iter_mut().filter_map(|argument| match argument {
                FunctionArg::Unnamed(FunctionArgExpr::Expr(field)) => Some(field),
                _ => None,
            });
            fields.collect()
        }
        _ => Vec::new(),
    }
}
