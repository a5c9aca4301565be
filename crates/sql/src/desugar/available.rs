//! Refuses functions, operators and clauses that Berth lacks, by name. The binder's own error would blame the client,
//! or print a syntax tree.
//!
//! Upstream bug: the binder ignores some clauses, such as TABLESAMPLE.

use std::ops::ControlFlow;

use berth_types::{Code, Error, Result};
use datafusion::execution::SessionState;
use datafusion::sql::sqlparser::ast::{
    BinaryOperator, DuplicateTreatment, Expr, Function, FunctionArgumentClause, FunctionArguments, Spanned,
    Statement, TableFactor, Value, Visitor,
};
use datafusion::sql::sqlparser::tokenizer::Span;

use crate::ast::{folded, has_part, has_subquery, is_name};
use crate::reference::{is_operator, missing_call, missing_overload};
use crate::suffix::NAME_SUFFIX;
use crate::walk::Walk;

/// Call it after [`desugar`](super::desugar), which writes some functions in terms of others.
pub fn check_available(statement: &Statement, session: &SessionState) -> Result<()> {
    statement.walk(&mut Available(session)).break_value().map_or(Ok(()), Err)
}

struct Available<'a>(&'a SessionState);

impl Visitor for Available<'_> {
    type Break = Error;

    fn pre_visit_table_factor(&mut self, factor: &TableFactor) -> ControlFlow<Error> {
        match factor {
            TableFactor::Table { name, args: Some(_), .. } | TableFactor::Function { name, .. }
                if let name = name.to_string()
                    && name != "unnest"
                    && !self.0.table_functions().contains_key(&name) =>
            {
                ControlFlow::Break(match self.0.scalar_functions().contains_key(&name) {
                    true => unsupported(&format!("the function {name} in FROM")),
                    false => missing_call(&name),
                })
            }
            _ => ControlFlow::Continue(()),
        }
    }

    fn pre_visit_expr(&mut self, expr: &Expr) -> ControlFlow<Error> {
        ControlFlow::Break(match expr {
            Expr::Function(call) if let Some(error) = self.refusal(call) => error,
            Expr::BinaryOp { op: BinaryOperator::Custom(name), .. } if is_operator(name) => {
                missing_call(name)
            }
            Expr::BinaryOp { left, right, .. }
            | Expr::AnyOp { left, right, .. }
            | Expr::AllOp { left, right, .. }
                if is_row(left) && matches!(**right, Expr::Subquery(_)) =>
            {
                unsupported("comparing a row with a subquery, but by IN in WHERE")
            }
            Expr::InSubquery { expr, .. } if is_row(expr) => unsupported("a row IN a subquery outside WHERE"),
            Expr::Collate { collation, .. } => unsupported(&format!("COLLATE {collation}")),
            Expr::IsNormalized { .. } => unsupported("IS NORMALIZED"),
            Expr::QualifiedWildcard(..) => unsupported("a whole row as a value; name its columns"),
            Expr::Value(constant)
                if matches!(
                    constant.value,
                    Value::HexStringLiteral(_) | Value::SingleQuotedByteStringLiteral(_)
                ) =>
            {
                unsupported("bit strings")
            }
            _ => return ControlFlow::Continue(()),
        })
    }
}

impl Available<'_> {
    fn refusal(&self, call: &Function) -> Option<Error> {
        let words: Vec<String> = call.name.0.iter().filter_map(|part| part.as_ident()).map(folded).collect();
        let name = words.join(".");
        // One that `repair::copies` has added is nowhere in the text.
        let is_scalar = name == "unnest"
            || name == "labelled" && call.name.span() == Span::empty()
            || self.0.scalar_functions().contains_key(&name)
            || self.0.higher_order_functions().contains_key(&name);
        let is_aggregate = self.0.aggregate_functions().contains_key(&name);
        let is_window = self.0.window_functions().contains_key(&name);
        let arguments = if let FunctionArguments::List(list) = &call.args { list.args.len() } else { 0 };
        Some(match &*name {
            "current_time" if arguments > 0 => unsupported(&format!("a precision for {name}")),
            // DataFusion has one signature for the three, with up to two arguments.
            "first_value" | "last_value" | "nth_value"
                if arguments != 1 + usize::from(name == "nth_value") =>
            {
                missing_overload(&name, &vec!["Null"; arguments])
            }
            _ if is_aggregate && call.over.is_none() && reads_only_outer_columns(call) => {
                unsupported("an aggregate of only an outer query's columns; compute it in that query")
            }
            _ if is_aggregate && (!is_window || call.over.is_none()) => return None,
            // The binder would pass over these clauses.
            _ if (is_scalar || is_window && call.over.is_some()) && has_clause_of_aggregate(call) => {
                Code::WrongObjectType.error(format!(
                    "DISTINCT, ORDER BY or WITHIN GROUP specified, but {name} is not an aggregate"
                ))
            }
            _ if is_window && call.over.is_some() && call.filter.is_some() => {
                unsupported("FILTER for a window function that is not an aggregate")
            }
            _ if is_window && call.over.is_some() => return None,
            _ if is_window && !call.within_group.is_empty() => {
                unsupported(&format!("{name}(...) WITHIN GROUP"))
            }
            _ if is_window => {
                Code::InvalidStatement.error(format!("window function {name} requires an OVER clause"))
            }
            // The binder would pass over the clause.
            _ if is_scalar && (call.over.is_some() || call.filter.is_some()) => Code::InvalidStatement
                .error(format!("OVER or FILTER specified, but {name} is not an aggregate")),
            _ if is_scalar => return None,
            _ => missing_call(&name),
        })
    }
}

fn has_clause_of_aggregate(call: &Function) -> bool {
    let FunctionArguments::List(list) = &call.args else { return false };
    list.duplicate_treatment == Some(DuplicateTreatment::Distinct)
        || list.clauses.iter().any(|clause| matches!(clause, FunctionArgumentClause::OrderBy(_)))
        || !call.within_group.is_empty()
}

/// A resolved name starts with a bare suffix if it is an outer query's.
fn reads_only_outer_columns(call: &Function) -> bool {
    let is_outer = |part: &Expr| matches!(part, Expr::CompoundIdentifier(words) if words[0].value.starts_with(NAME_SUFFIX));
    has_part(call, is_outer)
        && !has_subquery(call)
        && !has_part(call, |part| is_name(part) && !is_outer(part))
}

fn is_row(expr: &Expr) -> bool {
    matches!(expr, Expr::Tuple(_))
        || matches!(expr, Expr::Function(call) if call.name.to_string().eq_ignore_ascii_case("row"))
}

fn unsupported(feature: &str) -> Error {
    Code::Unsupported.error(format!("not supported: {feature}"))
}
