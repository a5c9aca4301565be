//! Scalar expressions. Each gets its type from its parts, and a part that has none yet gets it from its place.

mod arrays;
mod calls;
mod catalog;
mod choices;
mod coerce;
mod comparisons;
mod constants;
mod dropped;
mod earlier;
mod rows;
mod session;
mod special;

use berth_types::{Code, Error, Position, Result};
use datafusion::common::ScalarValue;
use datafusion::sql::sqlparser::ast::{self, BinaryOperator, Spanned, UnaryOperator};
use datafusion::sql::sqlparser::tokenizer::Span;

use super::{Binder, unsupported};
use crate::tree::{Expr, Kind, Quantifier, Query, SubqueryKind, Test};
use crate::types::{Context, Type};

pub use earlier::Earlier;

/// Forms such as BETWEEN write a value more than once, which nesting would multiply.
const COPIED_TERMS_MAX: usize = 1 << 20;
const STACK_BYTES_MIN: usize = 128 << 10;
const STACK_BYTES_ADDED: usize = 2 << 20;

/// An expression, or a value that waits for its place to give it a type.
#[derive(Debug, Clone, PartialEq)]
pub enum Bound {
    Typed(Expr),
    Unknown(Unknown),
}

#[derive(Debug, Clone, PartialEq)]
pub enum Unknown {
    Quoted(String, Span),
    Null,
    Parameter(usize),
}

/// Counts what a statement's expressions are made of.
#[derive(Debug, Clone, Copy, Default)]
pub struct Terms {
    bound: usize,
    copied: usize,
    columns: usize,
}

/// A value that may be written more than once.
struct Measured {
    value: Bound,
    terms: usize,
    has_columns: bool,
}

impl Bound {
    pub fn of(&self) -> Option<Type> {
        match self {
            Bound::Typed(expr) => Some(expr.of),
            Bound::Unknown(_) => None,
        }
    }
}

impl From<Expr> for Bound {
    fn from(expr: Expr) -> Bound {
        Bound::Typed(expr)
    }
}

impl Binder<'_> {
    pub(super) fn expr(&mut self, expr: &ast::Expr) -> Result<Bound> {
        self.terms.bound += 1;
        stacker::maybe_grow(STACK_BYTES_MIN, STACK_BYTES_ADDED, || match expr {
            ast::Expr::Nested(inner) => self.expr(inner),
            ast::Expr::Value(value) => self.constant(value),
            ast::Expr::Collate { expr, collation } => self.collated(expr, collation),
            other => self.compound(other).map(Bound::Typed),
        })
        .map_err(|error| match self.open_views.is_empty() && self.place.has_references {
            true => at(error, start(expr)),
            // The client has not sent the text of a view or a default.
            false => Error { position: None, ..error },
        })
    }

    /// One that is text if nothing in it says otherwise.
    pub(super) fn typed(&mut self, expr: &ast::Expr) -> Result<Expr> {
        let value = self.expr(expr)?;
        self.settled(value)
    }

    pub(super) fn condition(&mut self, expr: &ast::Expr, clause: &str) -> Result<Expr> {
        let value = self.expr(expr)?;
        self.expect(value, Type::BOOL, clause).map_err(|error| at(error, start(expr)))
    }

    fn compound(&mut self, expr: &ast::Expr) -> Result<Expr> {
        use ast::Expr as E;
        match expr {
            E::Identifier(word) if let Some(value) = self.value_word(word) => value,
            E::Identifier(word) => self.named_value(std::slice::from_ref(word)),
            E::CompoundIdentifier(words) => self.named_value(words),
            E::QualifiedWildcard(name, _) => self.whole_row(name),
            E::CompoundFieldAccess { root, access_chain } => self.accessed(root, access_chain),
            E::BinaryOp { op: op @ (BinaryOperator::And | BinaryOperator::Or), .. } => self.chain(expr, op),
            E::BinaryOp { left, op: BinaryOperator::Overlaps, right } => self.overlaps(left, right),
            E::BinaryOp { left, op, right } => self.binary(left, &op.to_string(), right),
            E::UnaryOp { op: UnaryOperator::Not, expr } => Ok(not(self.condition(expr, "NOT")?)),
            E::UnaryOp { .. } if let Some(number) = constants::signed_number(expr) => {
                constants::number(&number)
            }
            E::UnaryOp { op, expr } => {
                let operand = self.expr(expr)?;
                self.call(&op.to_string(), vec![operand])
            }
            E::IsNull(value) => self.null_test(value, Test::Null),
            E::IsNotNull(value) => self.null_test(value, Test::NotNull),
            E::IsTrue(value) => self.truth_test(value, Test::True, "IS TRUE"),
            E::IsNotTrue(value) => self.truth_test(value, Test::NotTrue, "IS NOT TRUE"),
            E::IsFalse(value) => self.truth_test(value, Test::False, "IS FALSE"),
            E::IsNotFalse(value) => self.truth_test(value, Test::NotFalse, "IS NOT FALSE"),
            E::IsUnknown(value) => self.truth_test(value, Test::Null, "IS UNKNOWN"),
            E::IsNotUnknown(value) => self.truth_test(value, Test::NotNull, "IS NOT UNKNOWN"),
            E::IsDistinctFrom(left, right) => self.distinct_test(left, right),
            E::IsNotDistinctFrom(left, right) => self.distinct_test(left, right).map(not),
            E::InList { expr, list, negated } => Ok(not_if(*negated, self.in_list(expr, list)?)),
            E::InSubquery { expr, subquery, negated } => {
                Ok(not_if(*negated, self.against_subquery(expr, "=", Quantifier::Any, subquery)?))
            }
            E::Between { expr, negated, low, high } => self.between(expr, *negated, low, high),
            E::AnyOp { left, compare_op, right, .. } => {
                self.quantified(left, &compare_op.to_string(), Quantifier::Any, right)
            }
            E::AllOp { left, compare_op, right } => {
                self.quantified(left, &compare_op.to_string(), Quantifier::All, right)
            }
            E::Cast { kind, expr, data_type, array, format: None } => {
                self.cast(expr, kind, data_type, *array)
            }
            E::TypedString(typed) => self.typed_string(typed),
            E::Interval(interval) => self.interval(interval),
            E::Function(call) => self.function(call),
            E::Case { operand, conditions, else_result, .. } => {
                self.case(operand.as_deref(), conditions, else_result.as_deref())
            }
            E::Array(array) => self.array(&array.elem, None),
            E::Tuple(fields) => {
                let fields = self.fields(fields.iter().map(rows::Field::Value))?;
                self.row(fields)
            }
            E::Exists { subquery, negated } => {
                let query = self.inner_query(subquery)?;
                Ok(not_if(*negated, boolean(Kind::Subquery(SubqueryKind::Exists, query))))
            }
            E::Subquery(query) => {
                let query = self.inner_query(query)?;
                Ok(Expr { of: only_column(&query)?, kind: Kind::Subquery(SubqueryKind::Scalar, query) })
            }
            other => self.special_form(other),
        }
    }

    fn named_value(&mut self, words: &[ast::Ident]) -> Result<Expr> {
        self.terms.columns += 1;
        self.column(words)
    }

    fn inner_query(&mut self, query: &ast::Query) -> Result<Box<Query>> {
        self.terms.columns += 1;
        self.subquery(query).map(Box::new)
    }

    /// All the terms of `a OR b OR c`, which the parser has made a tree as deep as they are many.
    fn chain(&mut self, whole: &ast::Expr, operator: &BinaryOperator) -> Result<Expr> {
        let (word, mut rest, mut terms) = (operator.to_string(), vec![whole], Vec::new());
        while let Some(part) = rest.pop() {
            match bare(part) {
                ast::Expr::BinaryOp { left, op, right } if op == operator => rest.extend([&**right, &**left]),
                term => terms.push(self.condition(term, &word)?),
            }
        }
        Ok(if *operator == BinaryOperator::And { all(terms) } else { any(terms) })
    }

    fn truth_test(&mut self, value: &ast::Expr, test: Test, words: &str) -> Result<Expr> {
        Ok(boolean(Kind::Is(self.condition(value, words)?.into(), test)))
    }

    /// Text is always compared by its bytes.
    fn collated(&mut self, value: &ast::Expr, collation: &ast::ObjectName) -> Result<Bound> {
        let name = self.qualified(super::words(collation))?.table;
        if !["C", "POSIX", "default", "ucs_basic"].contains(&&*name) {
            return Err(unsupported(format!("COLLATE {collation}")));
        }
        let value = self.expr(value)?;
        match value.of() {
            Some(of) if !of.item().is_text() => {
                Err(Code::DatatypeMismatch.error(format!("collations are not supported by type {of}")))
            }
            _ => Ok(value),
        }
    }

    fn cast(
        &mut self,
        value: &ast::Expr,
        kind: &ast::CastKind,
        name: &ast::DataType,
        is_array: bool,
    ) -> Result<Expr> {
        let to = Type::declared(name).map(|to| if is_array { to.array() } else { to })?;
        if matches!(kind, ast::CastKind::TryCast | ast::CastKind::SafeCast) {
            let value = self.expr(value)?;
            return self.try_cast(value, to);
        }
        let value = match bare(value) {
            ast::Expr::Array(array) if to.is_array() => self.array(&array.elem, Some(to.item()))?.into(),
            ast::Expr::Cast {
                expr: digits,
                data_type: ast::DataType::Bit(Some(length)),
                array: false,
                ..
            } if [Type::INT4, Type::INT8].contains(&to) => self.bits_as_integer(digits, *length, to)?.into(),
            _ => self.expr(value)?,
        };
        self.cast_as_written(value, to, name)
    }

    /// `digits::bit(length)::to`, which is the only use of a bit string here.
    fn bits_as_integer(&mut self, digits: &ast::Expr, length: u64, to: Type) -> Result<Expr> {
        let digits = self.expr(digits)?;
        if digits.of().is_some_and(|of| !of.is_text()) {
            return Err(unsupported("a bit string that is not made of text"));
        }
        let sizes = [i32::try_from(length).unwrap_or(i32::MAX), if to == Type::INT4 { 32 } else { 64 }];
        let sizes = sizes.map(|bits| constant(bits, Type::INT4).into());
        self.call("bits_as_integer", [digits].into_iter().chain(sizes).collect())
    }

    fn cast_as_written(&mut self, value: Bound, to: Type, name: &ast::DataType) -> Result<Expr> {
        match name {
            ast::DataType::Interval { fields, precision } if fields.is_some() || precision.is_some() => {
                self.qualified_interval(value, *fields, *precision, to)
            }
            _ => {
                // The brackets in `int[][]` say nothing of a value.
                let dimensions = value.of().map_or(1, |of| of.dimensions.max(1));
                self.coerce(
                    value,
                    if to.is_array() { Type { dimensions, ..to } } else { to },
                    Context::Explicit,
                )
            }
        }
    }

    fn measured(&mut self, bind: impl FnOnce(&mut Self) -> Result<Bound>) -> Result<Measured> {
        let before = self.terms;
        let value = bind(self)?;
        let terms = self.terms.bound + self.terms.copied - before.bound - before.copied;
        Ok(Measured { value, terms, has_columns: self.terms.columns > before.columns })
    }

    fn copy(&mut self, original: &Measured) -> Result<Bound> {
        self.count_copy(original.terms).map(|()| original.value.clone())
    }

    fn count_copy(&mut self, terms: usize) -> Result<()> {
        self.terms.copied += terms;
        match self.terms.copied {
            ..=COPIED_TERMS_MAX => Ok(()),
            _ => Err(Code::TooComplex.error(
                "the statement is too complex: a large value is compared many times; compute it in a subquery",
            )),
        }
    }
}

/// Gives an error its place in the statement, unless it has one.
pub(super) fn at(error: Error, span: Span) -> Error {
    let (line, column) = (span.start.line as u32, span.start.column as u32);
    Error { position: error.position.or((line > 0).then_some(Position::InQuery { line, column })), ..error }
}

/// That of its first word or constant.
fn start(mut expr: &ast::Expr) -> Span {
    use ast::Expr as E;
    loop {
        expr = match expr {
            E::Identifier(word) => return word.span,
            E::CompoundIdentifier(words) => return words[0].span,
            E::Value(value) | E::TypedString(ast::TypedString { value, .. }) => return value.span,
            E::Function(call) => return call.name.span(),
            E::Case { case_token, .. } => return case_token.0.span,
            E::BinaryOp { left: first, .. }
            | E::AnyOp { left: first, .. }
            | E::AllOp { left: first, .. }
            | E::IsDistinctFrom(first, _)
            | E::IsNotDistinctFrom(first, _)
            | E::Nested(first)
            | E::CompoundFieldAccess { root: first, .. }
            | E::AtTimeZone { timestamp: first, .. }
            | E::Interval(ast::Interval { value: first, .. })
            | E::UnaryOp { expr: first, .. }
            | E::Cast { expr: first, .. }
            | E::InList { expr: first, .. }
            | E::InSubquery { expr: first, .. }
            | E::Between { expr: first, .. }
            | E::Like { expr: first, .. }
            | E::ILike { expr: first, .. }
            | E::Extract { expr: first, .. }
            | E::Substring { expr: first, .. } => first,
            _ => return Span::empty(),
        }
    }
}

/// Without its brackets.
fn bare(mut expr: &ast::Expr) -> &ast::Expr {
    while let ast::Expr::Nested(inner) = expr {
        expr = inner;
    }
    expr
}

fn only_column(query: &Query) -> Result<Type> {
    match &query.columns[..] {
        [only] => Ok(only.of),
        _ => Err(Code::Syntax.error("subquery must return only one column")),
    }
}

fn boolean(kind: Kind) -> Expr {
    Expr { kind, of: Type::BOOL }
}

pub(super) fn constant(value: impl Into<ScalarValue>, of: Type) -> Expr {
    Expr { kind: Kind::Constant(value.into()), of }
}

fn text(value: impl Into<String>) -> Expr {
    constant(ScalarValue::Utf8View(Some(value.into())), Type::TEXT)
}

fn null(of: Type) -> Result<Expr> {
    Ok(constant(ScalarValue::try_new_null(&of.form()).map_err(berth_sql::error)?, of))
}

fn not(value: Expr) -> Expr {
    boolean(Kind::Not(value.into()))
}

fn not_if(is_negated: bool, value: Expr) -> Expr {
    if is_negated { not(value) } else { value }
}

fn all(terms: Vec<Expr>) -> Expr {
    joined(terms, Kind::And, true)
}

fn any(terms: Vec<Expr>) -> Expr {
    joined(terms, Kind::Or, false)
}

fn joined(mut terms: Vec<Expr>, kind: fn(Vec<Expr>) -> Kind, of_none: bool) -> Expr {
    match terms.len() {
        0 | 1 => terms.pop().unwrap_or_else(|| constant(of_none, Type::BOOL)),
        _ => boolean(kind(terms)),
    }
}
