//! Labels for expressions that DataFusion would give the same name.
//!
//! It finds groups and aggregates by their names. But it names `CAST(x AS t)` just as it names `x`, leaves the
//! brackets out of `(a + b) * c`, and calls every `EXISTS` the same. So these are bound inside a call whose second
//! argument tells them apart, and which the optimiser takes away again.

use std::collections::HashMap;
use std::hash::{BuildHasher, RandomState};
use std::mem::replace;
use std::ops::ControlFlow;
use std::sync::{Arc, LazyLock};

use arrow::datatypes::{DataType, FieldRef};
use berth_engine::syntax::call;
use berth_plan::hash;
use datafusion::common::{Result, internal_err};
use datafusion::logical_expr::simplify::{ExprSimplifyResult, SimplifyContext};
use datafusion::logical_expr::{
    ColumnarValue, Expr, ReturnFieldArgs, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature, Volatility,
};
use datafusion::sql::sqlparser::ast::{self, Value, VisitMut, VisitorMut};

pub static LABELLED: LazyLock<Arc<ScalarUDF>> =
    LazyLock::new(|| Arc::new(Labelled(Signature::any(2, Volatility::Immutable)).into()));

pub fn add(statement: &mut ast::Statement) {
    let mut labeller = Labeller { has_namesakes: has_namesakes(statement), open_calls: vec![0] };
    let _ = statement.visit(&mut labeller);
}

struct Labeller {
    has_namesakes: bool,
    /// Around the expression that is being visited, in each query from the outermost.
    open_calls: Vec<usize>,
}

impl Labeller {
    fn open_calls(&mut self) -> &mut usize {
        self.open_calls.last_mut().expect("the statement has a count of its own")
    }
}

impl VisitorMut for Labeller {
    type Break = ();

    fn pre_visit_query(&mut self, _: &mut ast::Query) -> ControlFlow<()> {
        self.open_calls.push(0);
        ControlFlow::Continue(())
    }

    fn post_visit_query(&mut self, _: &mut ast::Query) -> ControlFlow<()> {
        self.open_calls.pop();
        ControlFlow::Continue(())
    }

    fn pre_visit_expr(&mut self, expr: &mut ast::Expr) -> ControlFlow<()> {
        *self.open_calls() += usize::from(matches!(expr, ast::Expr::Function(_)));
        ControlFlow::Continue(())
    }

    fn post_visit_expr(&mut self, expr: &mut ast::Expr) -> ControlFlow<()> {
        match expr {
            ast::Expr::Function(_) => *self.open_calls() -= 1,
            // The binder reads types from the casts of literals and parameters.
            ast::Expr::Cast { expr: operand, data_type, .. } if !matches!(**operand, ast::Expr::Value(_)) => {
                let kind = data_type.to_string();
                wrap(expr, kind);
            }
            // Outside a call, a label could keep it from becoming a join.
            ast::Expr::Exists { .. } | ast::Expr::InSubquery { .. } if *self.open_calls() > 0 => {
                let digest = hash::bytes(expr.to_string().as_bytes());
                wrap(expr, digest.to_string());
            }
            _ if self.has_namesakes => label_brackets(expr),
            _ => {}
        }
        ControlFlow::Continue(())
    }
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
fn label_brackets(expr: &mut ast::Expr) {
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

fn wrap(expr: &mut ast::Expr, label: String) {
    let label = ast::Expr::value(Value::SingleQuotedString(label));
    *expr = call(LABELLED.name(), [replace(expr, ast::Expr::value(Value::Null)), label]);
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct Labelled(Signature);

impl ScalarUDFImpl for Labelled {
    fn name(&self) -> &str {
        "labelled"
    }

    fn signature(&self) -> &Signature {
        &self.0
    }

    fn return_type(&self, _: &[DataType]) -> Result<DataType> {
        internal_err!("its type comes with its field")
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
