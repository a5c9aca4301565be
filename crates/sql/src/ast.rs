//! Helpers that read and build sqlparser's syntax tree.

use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{
    BinaryOperator, CastKind, DataType, Expr, Function, FunctionArg, FunctionArgExpr, FunctionArgumentList,
    FunctionArguments, Ident, Query, SelectItem, SetExpr, TableFactor, Value, ValueWithSpan, Visit,
    visit_expressions,
};
use datafusion::sql::sqlparser::dialect::PostgreSqlDialect;
use datafusion::sql::sqlparser::parser::Parser;

/// The name that an identifier stands for: in lower case, unless it is quoted.
pub fn folded(name: &Ident) -> String {
    if name.quote_style.is_some() { name.value.clone() } else { name.value.to_ascii_lowercase() }
}

/// Whether any expression in `tree` passes the test.
pub fn has_part(tree: &impl Visit, test: impl Fn(&Expr) -> bool) -> bool {
    visit_expressions(
        tree,
        |part| if test(part) { ControlFlow::Break(()) } else { ControlFlow::Continue(()) },
    )
    .is_break()
}

pub fn is_name(expr: &Expr) -> bool {
    matches!(expr, Expr::Identifier(_) | Expr::CompoundIdentifier(_))
}

pub fn has_subquery(tree: &impl Visit) -> bool {
    has_part(tree, |part| matches!(part, Expr::Subquery(_) | Expr::Exists { .. } | Expr::InSubquery { .. }))
}

/// Whether it is only a VALUES list, perhaps in parentheses, with no query inside. As the source of an INSERT, such
/// a list takes the table's types cell by cell.
pub fn is_plain_values(query: &Query) -> bool {
    let is_bare = query.with.is_none()
        && query.order_by.is_none()
        && query.limit_clause.is_none()
        && query.fetch.is_none();
    is_bare
        && match &*query.body {
            SetExpr::Values(rows) => !has_subquery(rows),
            SetExpr::Query(inner) => is_plain_values(inner),
            _ => false,
        }
}

/// `None` for a `*`.
pub fn item_value(item: &SelectItem) -> Option<&Expr> {
    match item {
        SelectItem::UnnamedExpr(expr) | SelectItem::ExprWithAlias { expr, .. } => Some(expr),
        _ => None,
    }
}

/// From SQL of our own, which is easier to read than its tree.
pub fn query(sql: &str) -> Box<Query> {
    let parser = Parser::new(&PostgreSqlDialect {}).try_with_sql(sql);
    parser.and_then(|mut parser| parser.parse_query()).expect("our own SQL is valid")
}

/// The same, with `rows` in place of the subquery that its FROM starts with.
pub fn query_over(sql: &str, rows: Box<Query>) -> Box<Query> {
    let mut outer = query(sql);
    let SetExpr::Select(select) = outer.body.as_mut() else { unreachable!("{sql} is no SELECT") };
    let TableFactor::Derived { subquery, .. } = &mut select.from[0].relation else {
        unreachable!("{sql} reads no subquery")
    };
    *subquery = rows;
    outer
}

/// The arguments of a call, if none is named or is `*`.
pub fn plain_arguments(arguments: &[FunctionArg]) -> Option<Vec<Expr>> {
    let plain = |argument: &FunctionArg| match argument {
        FunctionArg::Unnamed(FunctionArgExpr::Expr(expr)) => Some(expr.clone()),
        _ => None,
    };
    arguments.iter().map(plain).collect()
}

pub fn call(name: &str, arguments: impl IntoIterator<Item = Expr>) -> Expr {
    Expr::Function(function(name, arguments))
}

pub(crate) fn function(name: &str, arguments: impl IntoIterator<Item = Expr>) -> Function {
    let args =
        arguments.into_iter().map(|argument| FunctionArg::Unnamed(FunctionArgExpr::Expr(argument))).collect();
    Function {
        name: Ident::new(name).into(),
        args: FunctionArguments::List(FunctionArgumentList {
            duplicate_treatment: None,
            args,
            clauses: Vec::new(),
        }),
        uses_odbc_syntax: false,
        parameters: FunctionArguments::None,
        filter: None,
        null_treatment: None,
        over: None,
        within_group: Vec::new(),
    }
}

pub fn text(text: impl Into<String>) -> Expr {
    Expr::value(Value::SingleQuotedString(text.into()))
}

pub(crate) fn quoted(expr: &Expr) -> Option<&str> {
    let Expr::Value(ValueWithSpan {
        value: Value::SingleQuotedString(text) | Value::EscapedStringLiteral(text),
        ..
    }) = expr
    else {
        return None;
    };
    Some(text)
}

pub(crate) fn interval(length: &str) -> Expr {
    cast(text(length), DataType::Interval { fields: None, precision: None })
}

pub fn whole(number: u64) -> Expr {
    Expr::value(Value::Number(number.to_string(), false))
}

pub fn cast(value: Expr, data_type: DataType) -> Expr {
    Expr::Cast { kind: CastKind::Cast, expr: Box::new(value), data_type, array: false, format: None }
}

pub fn binary(left: Expr, op: BinaryOperator, right: Expr) -> Expr {
    *nested(Expr::BinaryOp { left: nested(left), op, right: nested(right) })
}

pub(crate) fn nested(expr: Expr) -> Box<Expr> {
    Box::new(Expr::Nested(Box::new(expr)))
}

/// As a balanced tree, which stays shallow.
pub fn joined(mut terms: Vec<Expr>, op: &BinaryOperator) -> Option<Expr> {
    if terms.len() < 2 {
        return terms.pop();
    }
    let second_half = terms.split_off(terms.len() / 2);
    Some(binary(joined(terms, op)?, op.clone(), joined(second_half, op)?))
}
