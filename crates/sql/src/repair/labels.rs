//! Labels for expressions that DataFusion would give the same name.
//!
//! It finds groups, aggregates, windows and sort keys by their printed names. But it prints `CAST(x AS t)` as `x`,
//! a subquery as the name of its column or as `EXISTS`, and no brackets. So such expressions are bound inside a call
//! that prints what tells them apart, and which the optimiser takes away again.
//!
//! Each expression gets two digests. The *printed* one covers no more than DataFusion prints, and the *exact* one
//! also covers shape and subqueries. Expressions of one SELECT that agree in the first but not in the second are
//! collisions, and each is labelled with its exact digest. Two copies of one expression always get the same labels.
//!
//! Upstream bug: `sum((w + 1) * 2)` and `sum(w + 1 * 2)` have one name, and so cannot be in one SELECT.
//!
//! Upstream bug: scans are compared by name, so the plans of `generate_series(1, 2)` and `generate_series(5, 6)` are equal.

use std::collections::HashMap;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::mem::{discriminant, replace, take};
use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{
    self, ObjectName, Query, Select, SetExpr, TableFactor, TableFunctionArgs, Value, VisitorMut,
};

use crate::ast::{call, has_part, quoted, text};
use crate::functions::labelled::LABELLED;
use crate::once::COPIED;
use crate::session::SESSION;
use crate::suffix::{NAME_SUFFIX, OF_BIGINTS};
use crate::walk::WalkMut;

pub fn add(statement: &mut ast::Statement) {
    let _ = statement.walk_mut(&mut Labeller);
}

struct Labeller;

impl VisitorMut for Labeller {
    type Break = ();

    fn pre_visit_query(&mut self, query: &mut Query) -> ControlFlow<()> {
        in_body(&mut query.body, &mut query.order_by);
        if let SetExpr::Values(values) = query.body.as_mut() {
            values.rows.iter_mut().flat_map(|row| row.iter_mut()).for_each(in_cell);
        }
        ControlFlow::Continue(())
    }

    /// A table function gets the digest of its arguments as a suffix.
    fn post_visit_table_factor(&mut self, factor: &mut TableFactor) -> ControlFlow<()> {
        if let TableFactor::Table { name, args: Some(TableFunctionArgs { args, .. }), .. }
        | TableFactor::Function { name, args, .. } = factor
            && SESSION.table_functions().contains_key(&name.to_string())
        {
            let width = if has_part(args, is_bigint) { OF_BIGINTS } else { "" };
            *name = ObjectName::from(vec![ast::Ident::new(format!(
                "{name}{NAME_SUFFIX}{}{width}",
                digest(args)
            ))]);
        }
        if let TableFactor::UNNEST { array_exprs, .. } = factor {
            in_arrays(array_exprs);
        }
        ControlFlow::Continue(())
    }

    /// A cast of a value is often beside that value, so it always has a label. The binder reads types from the
    /// casts of literals and parameters, which have one only if they need it.
    fn post_visit_expr(&mut self, expr: &mut ast::Expr) -> ControlFlow<()> {
        if matches!(expr, ast::Expr::Cast { expr: operand, .. } if !is_constant(operand)) {
            wrap(expr, None);
        }
        ControlFlow::Continue(())
    }
}

/// Each array of an `unnest` is a column, which needs a name of its own even if another array is the same.
fn in_arrays(arrays: &mut [ast::Expr]) {
    let mut namesakes = Namesakes { open: vec![Vec::new()], ..Namesakes::default() };
    for (position, array) in arrays.iter_mut().enumerate() {
        let _ = array.walk_mut(&mut namesakes);
        let (own, earlier) = namesakes.open[0].split_last().expect("it has just been visited");
        if earlier.iter().any(|other| other.printed == own.printed) {
            wrap(array, Some(position as u64));
        }
    }
}

/// A parameter may be a float. Its cast to a decimal must not look like the one that the binder adds beside a decimal.
fn in_cell(cell: &mut ast::Expr) {
    use ast::DataType::{BigNumeric, Dec, Decimal, Numeric};
    match cell {
        ast::Expr::Nested(inner) => in_cell(inner),
        ast::Expr::Cast { expr, data_type: BigNumeric(_) | Dec(_) | Decimal(_) | Numeric(_), .. }
            if has_part(
                expr,
                |part| matches!(part, ast::Expr::Value(value) if matches!(value.value, Value::Placeholder(_))),
            ) =>
        {
            wrap(cell, None)
        }
        _ => {}
    }
}

fn in_body(body: &mut SetExpr, order: &mut Option<ast::OrderBy>) {
    match body {
        SetExpr::Select(select) => in_select(select, order),
        SetExpr::SetOperation { left, right, .. } => {
            [left, right].into_iter().for_each(|arm| in_body(arm, &mut None))
        }
        _ => {}
    }
}

/// Nothing in FROM and WHERE is found by its name.
fn in_select(select: &mut Select, order: &mut Option<ast::OrderBy>) {
    let unnamed = (take(&mut select.from), select.selection.take());
    let mut collisions = Namesakes::default();
    let _ = (select.walk_mut(&mut collisions), order.walk_mut(&mut collisions));
    if collisions.exact_by_printed.values().any(Option::is_none) {
        collisions.is_labelling = true;
        let _ = (select.walk_mut(&mut collisions), order.walk_mut(&mut collisions));
    }
    (select.from, select.selection) = unnamed;
}

#[derive(Clone, Copy, Default)]
struct Digests {
    printed: u64,
    exact: u64,
}

/// Goes over a SELECT once to find the collisions, and again to label them.
#[derive(Default)]
struct Namesakes {
    /// `None` where there are several.
    exact_by_printed: HashMap<u64, Option<u64>>,
    is_labelling: bool,
    /// For each open expression, the digests of its parts so far.
    open: Vec<Vec<Digests>>,
    open_queries: usize,
}

impl VisitorMut for Namesakes {
    type Break = ();

    fn pre_visit_query(&mut self, _: &mut Query) -> ControlFlow<()> {
        self.open_queries += 1;
        ControlFlow::Continue(())
    }

    fn post_visit_query(&mut self, query: &mut Query) -> ControlFlow<()> {
        self.open_queries -= 1;
        if let (0, Some(parts)) = (self.open_queries, self.open.last_mut()) {
            parts.push(Digests { printed: 0, exact: digest(query.to_string()) });
        }
        ControlFlow::Continue(())
    }

    fn pre_visit_expr(&mut self, _: &mut ast::Expr) -> ControlFlow<()> {
        if self.open_queries == 0 {
            self.open.push(Vec::new());
        }
        ControlFlow::Continue(())
    }

    fn post_visit_expr(&mut self, expr: &mut ast::Expr) -> ControlFlow<()> {
        if self.open_queries > 0 {
            return ControlFlow::Continue(());
        }
        let own = digests(expr, &self.open.pop().expect("it was opened"));
        self.open.last_mut().into_iter().for_each(|parts| parts.push(own));
        let (exact, label) = match &*expr {
            ast::Expr::Cast { expr, data_type, .. } if is_constant(expr) => {
                (digest((own.exact, data_type)), Some(None))
            }
            ast::Expr::TypedString(constant) => (digest((own.exact, &constant.data_type)), Some(None)),
            other => (own.exact, is_operation(other).then_some(Some(own.exact))),
        };
        let known = self.exact_by_printed.entry(own.printed).or_insert(Some(exact));
        known.take_if(|known| *known != exact);
        if self.is_labelling {
            // The binder must see the subquery of ANY and ALL, so only the whole comparison has a label.
            if let ast::Expr::AnyOp { right, .. } | ast::Expr::AllOp { right, .. } = expr {
                unwrap(right);
            }
            if let (None, Some(label)) = (known, label) {
                wrap(expr, label);
            }
        }
        ControlFlow::Continue(())
    }
}

fn digests(expr: &ast::Expr, parts: &[Digests]) -> Digests {
    use ast::Expr::*;
    let own = match expr {
        // A cast's label tells it apart, however its type is spelt.
        Nested(_) | Cast { .. } => return parts[0],
        Identifier(name) => digest(&name.value),
        CompoundIdentifier(names) => digest(names),
        Value(constant) => digest(&constant.value),
        TypedString(constant) => digest(&constant.value.value),
        Function(call) => digest(call.name.to_string().to_lowercase()),
        BinaryOp { op, .. } | AnyOp { compare_op: op, .. } | AllOp { compare_op: op, .. } => digest(op),
        UnaryOp { op, .. } => digest(op),
        other => digest(discriminant(other)),
    };
    let exact = digest((own, parts.iter().map(|part| part.exact).collect::<Vec<_>>()));
    match expr {
        // Not even its left side is printed.
        InSubquery { .. } => Digests { printed: own, exact },
        // A sum does not depend on how its terms are grouped.
        _ => Digests { printed: parts.iter().fold(own, |sum, part| sum.wrapping_add(part.printed)), exact },
    }
}

fn digest(value: impl Hash) -> u64 {
    let mut hasher = DefaultHasher::new();
    value.hash(&mut hasher);
    hasher.finish()
}

fn is_constant(expr: &ast::Expr) -> bool {
    matches!(expr, ast::Expr::Value(_))
}

fn is_bigint(expr: &ast::Expr) -> bool {
    match expr {
        ast::Expr::Cast { data_type, .. } => {
            matches!(data_type, ast::DataType::BigInt(_) | ast::DataType::Int8(_))
        }
        ast::Expr::Value(constant) => {
            matches!(&constant.value, Value::Number(digits, _) if digits.parse::<i64>().is_ok_and(|whole| whole > i32::MAX.into()))
        }
        _ => false,
    }
}

/// Whether its name could lack a bracket or a subquery.
fn is_operation(expr: &ast::Expr) -> bool {
    use ast::Expr::*;
    matches!(
        expr,
        BinaryOp { .. }
            | UnaryOp { .. }
            | Between { .. }
            | InList { .. }
            | Like { .. }
            | ILike { .. }
            | IsNull(_)
            | IsNotNull(_)
            | IsTrue(_)
            | IsNotTrue(_)
            | IsFalse(_)
            | IsNotFalse(_)
            | IsUnknown(_)
            | IsNotUnknown(_)
            | IsDistinctFrom(..)
            | IsNotDistinctFrom(..)
            | Subquery(_)
            | Exists { .. }
            | InSubquery { .. }
            | AnyOp { .. }
            | AllOp { .. }
    )
}

/// A cast needs no digest: [`LABELLED`] prints its type.
fn wrap(expr: &mut ast::Expr, digest: Option<u64>) {
    let label = text(digest.map(|digest| format!("{digest:x}")).unwrap_or_default());
    *expr = call(LABELLED.name(), [replace(expr, ast::Expr::value(Value::Null)), label]);
}

fn unwrap(expr: &mut ast::Expr) {
    use ast::{FunctionArg::Unnamed, FunctionArgExpr as Argument};
    if let ast::Expr::Function(ast::Function { name, args: ast::FunctionArguments::List(list), .. }) = expr
        && name.to_string() == LABELLED.name()
        && let [Unnamed(Argument::Expr(inner)), Unnamed(Argument::Expr(label))] = &mut list.args[..]
        && !quoted(label).is_some_and(|label| label.starts_with(COPIED))
    {
        *expr = replace(inner, ast::Expr::value(Value::Null));
    }
}
