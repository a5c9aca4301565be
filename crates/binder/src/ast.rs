//! Helpers that read and build sqlparser's syntax tree.

use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{
    BinaryOperator, CastKind, DataType, Expr, Function, FunctionArg, FunctionArgExpr, FunctionArgumentList,
    FunctionArguments, Ident, ObjectName, Query, TypedString, Value, Visit,
};
use datafusion::sql::sqlparser::dialect::PostgreSqlDialect;
use datafusion::sql::sqlparser::parser::Parser;

use crate::walk::each_expression;

/// The name that an identifier stands for: in lower case, unless it is quoted.
pub fn folded(name: &Ident) -> String {
    if name.quote_style.is_some() { name.value.clone() } else { name.value.to_ascii_lowercase() }
}

/// Whether any expression in `tree` passes the test.
pub fn has_part(tree: &impl Visit, test: impl Fn(&Expr) -> bool) -> bool {
    each_expression(tree, |part| if test(part) { ControlFlow::Break(()) } else { ControlFlow::Continue(()) })
        .is_break()
}

/// Whether an expression in it calls a function, or casts to a type, whose name or schema passes the test.
pub fn has_function_or_type(statement: &impl Visit, test: fn(&str) -> bool) -> bool {
    let passes =
        |name: &ObjectName| name.0.iter().filter_map(|part| part.as_ident()).any(|it| test(&it.value));
    has_part(statement, |part| match part {
        Expr::Function(call) => passes(&call.name),
        Expr::Identifier(word) => is_value_word(word) && test(&word.value),
        Expr::Cast { data_type, .. } | Expr::TypedString(TypedString { data_type, .. }) => {
            data_type.to_string().split(['.', '"', '[', '(']).any(test)
        }
        _ => false,
    })
}

/// Whether PostgreSQL reads it as a value, where the parser takes it for a column.
pub fn is_value_word(word: &Ident) -> bool {
    let words = ["current_catalog", "current_role", "current_schema", "default"];
    word.quote_style.is_none() && words.iter().any(|own| own.eq_ignore_ascii_case(&word.value))
}

/// From SQL of our own, which is easier to read than its tree.
pub fn query(sql: &str) -> Box<Query> {
    let parser = Parser::new(&PostgreSqlDialect {}).try_with_sql(sql);
    parser.and_then(|mut parser| parser.parse_query()).expect("our own SQL is valid")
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
