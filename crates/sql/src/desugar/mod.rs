//! Rewrites expressions that DataFusion lacks, or would misread, in terms of those that it has.
//!
//! It works on the syntax tree, from the leaves up, and so knows no types: `(a, b) = (1, 2)` becomes `a = 1 AND b = 2`.
//! What cannot be rewritten is refused as unsupported (`refusals`, `available`), and never left to give another answer.
//!
//! Upstream gap: forms such as `substring(text FROM pattern)`.

mod available;
mod calls;
pub(crate) mod json;
mod literals;
pub(crate) mod quantified;
pub(crate) mod refusals;
mod rows;

use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{
    AccessExpr, ArrayElemTypeDef, BinaryOperator, DataType, Expr, Function, NamedWindowDefinition,
    NamedWindowExpr, Query, Select, SetExpr, Statement, Subscript, TableFactor, TypedString, UnaryOperator,
    Value, ValueWithSpan, VisitorMut, WindowType,
};

use crate::ast::{binary, call, cast, has_part, is_name, quoted, text, whole};
use crate::functions::datetime::extract;
use crate::functions::modifiers::{fitting, modifier_of};
use crate::functions::subscripts::IN_CHAIN;
use crate::functions::text::reading::stored_parts;
use crate::functions::text::regex::{SUBSTRING, TO_REGEX};
use crate::typing::array_operators::{distinct_from_quoted, type_quoted_peers};
use crate::walk::WalkMut;

pub use available::check_available;
pub(crate) use calls::calls_made_for;

/// Call this on every statement before planning it.
pub fn desugar(statement: &mut Statement) {
    let _ = statement.walk_mut(&mut Desugarer);
}

struct Desugarer;

impl VisitorMut for Desugarer {
    type Break = ();

    fn pre_visit_query(&mut self, query: &mut Query) -> ControlFlow<()> {
        if let SetExpr::Values(rows) = query.body.as_mut() {
            literals::type_quoted_cells(rows);
            for column in 0..rows.rows.first().map_or(0, |row| row.len()) {
                type_quoted_peers(rows.rows.iter_mut().filter_map(|row| row.get_mut(column)).collect());
            }
        }
        ControlFlow::Continue(())
    }

    fn post_visit_query(&mut self, query: &mut Query) -> ControlFlow<()> {
        refusals::guard_aliases(query);
        ControlFlow::Continue(())
    }

    fn pre_visit_select(&mut self, select: &mut Select) -> ControlFlow<()> {
        select.selection.iter_mut().for_each(rows::in_condition);
        for NamedWindowDefinition(_, definition) in &mut select.named_window {
            if let NamedWindowExpr::WindowSpec(window) = definition {
                literals::unquote_offsets(window);
            }
        }
        ControlFlow::Continue(())
    }

    fn post_visit_table_factor(&mut self, factor: &mut TableFactor) -> ControlFlow<()> {
        if let TableFactor::UNNEST { array_exprs, .. } = factor {
            *array_exprs = array_exprs.drain(..).map(calls::elements).collect();
        }
        ControlFlow::Continue(())
    }

    fn pre_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<()> {
        if let Expr::Cast { data_type, .. } | Expr::TypedString(TypedString { data_type, .. }) = expr {
            drop_sizes(data_type);
        }
        if let Expr::Function(Function { over: Some(WindowType::WindowSpec(window)), .. }) = expr {
            literals::unquote_offsets(window);
        }
        ControlFlow::Continue(())
    }

    fn post_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<()> {
        *expr = desugared(literals::desugared(std::mem::replace(expr, Expr::value(Value::Null))));
        ControlFlow::Continue(())
    }
}

/// PostgreSQL ignores the size in `bigint[3]`.
fn drop_sizes(mut kind: &mut DataType) {
    while let DataType::Array(ArrayElemTypeDef::SquareBracket(item, size)) = kind {
        (*size, kind) = (None, item);
    }
}

fn desugared(expr: Expr) -> Expr {
    match expr {
        Expr::AtTimeZone { timestamp, time_zone } => call("timezone", [*time_zone, *timestamp]),
        Expr::Extract { field, expr, .. } => call(extract::EXACT, [text(field.to_string()), *expr]),
        Expr::SimilarTo { negated, expr, pattern, escape_char } => {
            let regex = call(TO_REGEX.name, [*pattern, escape_char.map_or(text("\\"), Expr::Value)]);
            let op = if negated { BinaryOperator::PGRegexNotMatch } else { BinaryOperator::PGRegexMatch };
            Expr::BinaryOp { left: expr, op, right: Box::new(regex) }
        }
        // DataFusion would cast a pattern to a position.
        Expr::Substring { expr, substring_from: Some(from), substring_for, shorthand: false, .. } => {
            call(SUBSTRING.name, [*expr, *from].into_iter().chain(substring_for.map(|length| *length)))
        }
        // DataFusion takes no smallint here, which is how drivers send a small number.
        Expr::Substring { expr, substring_from, substring_for, special, shorthand } => {
            let widened = |place: Box<Expr>| Box::new(cast(*place, DataType::BigInt(None)));
            let [substring_from, substring_for] =
                [substring_from, substring_for].map(|place| place.map(widened));
            Expr::Substring { expr, substring_from, substring_for, special, shorthand }
        }
        // A quoted constant takes a type from each bound in turn.
        Expr::Between { expr, negated, low, high } if quoted(&expr).is_some() => {
            let from_low = binary(expr.as_ref().clone(), BinaryOperator::GtEq, *low);
            let inside = binary(from_low, BinaryOperator::And, binary(*expr, BinaryOperator::LtEq, *high));
            if negated { Expr::UnaryOp { op: UnaryOperator::Not, expr: Box::new(inside) } } else { inside }
        }
        Expr::Cast { .. } => desugared_cast(expr),
        Expr::Collate { expr, collation } if ["\"C\"", "\"POSIX\""].contains(&&*collation.to_string()) => {
            *expr
        }
        Expr::Like { .. } | Expr::ILike { .. } => quantified::like(expr),
        Expr::AnyOp { .. } | Expr::AllOp { .. } => quantified::comparison(expr),
        Expr::Array(mut array) => {
            type_quoted_peers(array.elem.iter_mut().collect());
            // Between its brackets DataFusion does not see the columns of outer queries.
            if has_part(&array, is_name) { call("make_array", array.elem) } else { Expr::Array(array) }
        }
        // DataFusion would take it for a bytea.
        Expr::Value(ValueWithSpan { value: Value::HexStringLiteral(_), .. }) => {
            refusals::refusal("bit strings")
        }
        Expr::BinaryOp { left, op: BinaryOperator::PGStartsWith, right } => {
            call("starts_with", [*left, *right])
        }
        Expr::CompoundFieldAccess { root, mut access_chain } => {
            mark_subscripts(&mut access_chain);
            Expr::CompoundFieldAccess { root, access_chain }
        }
        Expr::Function(function) => calls::desugared_call(function),
        // The binder takes a tuple for a row only if it begins with a name or a constant.
        Expr::Tuple(fields) if fields.first().and_then(stored_parts).is_some() => call("row", fields),
        other => rows::field_by_field(&other).or_else(|| distinct_from_quoted(&other)).unwrap_or(other),
    }
}

/// Several subscripts are one operation. If one is a slice they all are, and `[n]` is `[1:n]`. The binder wants both bounds.
fn mark_subscripts(chain: &mut [AccessExpr]) {
    let subscripts = chain.iter_mut().filter_map(|step| match step {
        AccessExpr::Subscript(Subscript::Index { index }) if quoted(index).is_some() => None,
        AccessExpr::Subscript(subscript) => Some(subscript),
        AccessExpr::Dot(_) => None,
    });
    let subscripts: Vec<&mut Subscript> = subscripts.collect();
    let has_slice = subscripts.iter().any(|subscript| matches!(subscript, Subscript::Slice { .. }));
    let count = subscripts.len();
    for (position, subscript) in subscripts.into_iter().enumerate() {
        if let (true, Subscript::Index { index }) = (has_slice, &*subscript) {
            *subscript = Subscript::Slice {
                lower_bound: Some(whole(1)),
                upper_bound: Some(index.clone()),
                stride: None,
            };
        }
        if let Subscript::Slice { lower_bound, upper_bound, .. } = subscript {
            lower_bound.get_or_insert_with(|| whole(1));
            upper_bound.get_or_insert_with(|| whole(i32::MAX as u64));
        }
        let marked = match subscript {
            Subscript::Index { index } if position + 1 < count => index,
            Subscript::Slice { lower_bound: Some(start), .. } if position > 0 => start,
            _ => continue,
        };
        *marked = call(IN_CHAIN.name, [marked.clone()]);
    }
}

fn desugared_cast(expr: Expr) -> Expr {
    let Expr::Cast { data_type, expr: value, .. } = &expr else { return expr };
    // Unlike a `varchar`, it keeps its spaces beside a `char`, and the plan has one type for both.
    if *data_type == DataType::Text && quoted(value).is_some_and(|text| text.ends_with(' ')) {
        return cast(expr, DataType::Text);
    }
    let is_array = matches!(data_type, DataType::Array(_));
    match modifier_of(data_type) {
        Ok(Some(modifier)) => fitting(expr, modifier, is_array, true),
        Ok(None) => expr,
        Err(_) => refusals::refusal(&format!("the type {data_type}")),
    }
}
