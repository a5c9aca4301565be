//! Casts with names of their own.
//!
//! DataFusion finds groups and aggregates by their names, and names `CAST(x AS t)` just as it names `x`.
//! So each cast is bound inside a call that spells out its type, and that the optimiser takes away again.
//! Names leave out brackets too, so the same call tells `(a + b) * c` from `a + b * c`.

use std::collections::HashMap;
use std::hash::{BuildHasher, RandomState};
use std::mem::replace;
use std::ops::ControlFlow;
use std::sync::{Arc, LazyLock};

use arrow::datatypes::{DataType, FieldRef};
use berth_engine::syntax::call;
use datafusion::common::{Result, internal_err};
use datafusion::logical_expr::simplify::{ExprSimplifyResult, SimplifyContext};
use datafusion::logical_expr::{
    ColumnarValue, Expr, ReturnFieldArgs, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature, Volatility,
};
use datafusion::sql::parser::Statement;
use datafusion::sql::sqlparser::ast::{self, Value};

pub static NAMED_CAST: LazyLock<Arc<ScalarUDF>> =
    LazyLock::new(|| Arc::new(NamedCast(Signature::any(2, Volatility::Immutable)).into()));

pub fn name_all(statement: &mut Statement) {
    let Statement::Statement(statement) = statement else { return };
    let has_namesakes = has_namesakes(statement);
    let _ = ast::visit_expressions_mut(statement, |expr| {
        name(expr);
        if has_namesakes {
            name_brackets(expr);
        }
        ControlFlow::<()>::Continue(())
    });
}

/// Casts of literals and parameters stay as they are, since the binder reads types from them.
fn name(expr: &mut ast::Expr) {
    let ast::Expr::Cast { expr: operand, data_type, .. } = expr else { return };
    if matches!(**operand, ast::Expr::Value(_)) {
        return;
    }
    let kind = data_type.to_string();
    wrap(expr, kind);
}

/// Whether two pieces of arithmetic differ in their brackets alone.
fn has_namesakes(statement: &ast::Statement) -> bool {
    let (hasher, mut seen) = (RandomState::new(), HashMap::new());
    let found = ast::visit_expressions(statement, |expr| {
        if let ast::Expr::BinaryOp { left, right, .. } = expr
            && precedence(expr).is_some()
            && precedence(left).or(precedence(right)).is_some()
            && let text = expr.to_string()
            && let whole = hasher.hash_one(&text)
            && *seen.entry(hasher.hash_one(text.replace(['(', ')'], ""))).or_insert(whole) != whole
        {
            return ControlFlow::Break(());
        }
        ControlFlow::Continue(())
    });
    found.is_break()
}

/// Only those that change the meaning, so that `(a * b) + c` is still the group `a * b + c`.
fn name_brackets(expr: &mut ast::Expr) {
    let (Some(outer), ast::Expr::BinaryOp { left, right, .. }) = (precedence(expr), expr) else { return };
    if precedence(left).is_some_and(|inner| inner < outer) {
        wrap(left, String::new());
    }
    if precedence(right).is_some_and(|inner| inner <= outer) {
        wrap(right, String::new());
    }
}

fn precedence(arithmetic: &ast::Expr) -> Option<u8> {
    use ast::BinaryOperator::{Divide, Minus, Modulo, Multiply, Plus};
    match arithmetic {
        ast::Expr::Nested(inner) => precedence(inner),
        ast::Expr::BinaryOp { op: Plus | Minus, .. } => Some(0),
        ast::Expr::BinaryOp { op: Multiply | Divide | Modulo, .. } => Some(1),
        _ => None,
    }
}

fn wrap(expr: &mut ast::Expr, kind: String) {
    let kind = ast::Expr::value(Value::SingleQuotedString(kind));
    *expr = call(NAMED_CAST.name(), [replace(expr, ast::Expr::value(Value::Null)), kind]);
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct NamedCast(Signature);

impl ScalarUDFImpl for NamedCast {
    fn name(&self) -> &str {
        "cast"
    }

    fn signature(&self) -> &Signature {
        &self.0
    }

    fn return_type(&self, _: &[DataType]) -> Result<DataType> {
        internal_err!("a cast's type comes with its field")
    }

    fn return_field_from_args(&self, call: ReturnFieldArgs) -> Result<FieldRef> {
        Ok(call.arg_fields[0].clone())
    }

    fn simplify(&self, mut args: Vec<Expr>, _: &SimplifyContext) -> Result<ExprSimplifyResult> {
        Ok(ExprSimplifyResult::Simplified(args.swap_remove(0)))
    }

    fn invoke_with_args(&self, mut call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        Ok(call.args.swap_remove(0))
    }
}
