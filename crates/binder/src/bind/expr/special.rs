//! The forms that SQL has words for. Each is a call of the function or the operator that PostgreSQL makes of it.

use berth_types::{Code, Result};
use datafusion::sql::sqlparser::ast::{
    self, CeilFloorKind, DateTimeField, FunctionArguments, TrimWhereField,
};

use super::rows::Field;
use super::{Bound, bare, constant, text};
use crate::bind::{Binder, unsupported, words};
use crate::tree::{Expr, Quantifier};
use crate::types::{Context, Type};

const NO_UNIT: CeilFloorKind = CeilFloorKind::DateTimeField(DateTimeField::NoDateTime);

impl Binder<'_> {
    pub(super) fn special_form(&mut self, form: &ast::Expr) -> Result<Expr> {
        use ast::Expr as E;
        match form {
            E::Like { negated, any, expr, pattern, escape_char } => {
                self.like(if *negated { "!~~" } else { "~~" }, expr, *any, pattern, escape_char.as_ref())
            }
            E::ILike { negated, any, expr, pattern, escape_char } => {
                self.like(if *negated { "!~~*" } else { "~~*" }, expr, *any, pattern, escape_char.as_ref())
            }
            E::SimilarTo { negated, expr, pattern, escape_char } => {
                let value = self.expr(expr)?;
                let regex = self.escaped("similar_to_escape", pattern, escape_char.as_ref())?;
                self.operator(if *negated { "!~" } else { "~" }, value, regex)
            }
            E::AtTimeZone { timestamp, time_zone } => self.call_with("timezone", [&**time_zone, timestamp]),
            E::Extract { field, expr, .. } => {
                let unit = match field {
                    DateTimeField::Custom(word) => word.value.to_lowercase(),
                    known => known.to_string().to_lowercase(),
                };
                let value = self.expr(expr)?;
                self.call("extract", vec![text(unit).into(), value])
            }
            E::Ceil { expr, field } if *field == NO_UNIT => self.call_with("ceil", [&**expr]),
            E::Floor { expr, field } if *field == NO_UNIT => self.call_with("floor", [&**expr]),
            E::Position { expr, r#in } => self.call_with("position", [&**r#in, expr]),
            E::Substring { expr, substring_from: None, substring_for: Some(length), .. } => {
                let (value, length) = (self.expr(expr)?, self.expr(length)?);
                let length = self.coerce(length, Type::INT4, Context::Explicit)?;
                self.call("substring", vec![value, constant(1, Type::INT4).into(), length.into()])
            }
            E::Substring { expr, substring_from, substring_for, shorthand, .. } => {
                let arguments = [Some(&**expr), substring_from.as_deref(), substring_for.as_deref()];
                self.call_with(
                    if *shorthand { "substr" } else { "substring" },
                    arguments.into_iter().flatten(),
                )
            }
            E::Trim { trim_where, trim_what, expr, trim_characters } => {
                let name = match trim_where {
                    Some(TrimWhereField::Leading) => "ltrim",
                    Some(TrimWhereField::Trailing) => "rtrim",
                    Some(TrimWhereField::Both) | None => "btrim",
                };
                let characters = trim_what.as_deref().into_iter().chain(trim_characters.iter().flatten());
                self.call_with(name, [&**expr].into_iter().chain(characters))
            }
            E::Overlay { expr, overlay_what, overlay_from, overlay_for } => {
                let arguments =
                    [&**expr, overlay_what, overlay_from].into_iter().chain(overlay_for.as_deref());
                self.call_with("overlay", arguments)
            }
            E::IsNormalized { .. } => Err(unsupported("IS NORMALIZED")),
            E::GroupingSets(_) | E::Cube(_) | E::Rollup(_) => Err(unsupported("grouping sets in this place")),
            E::Convert { .. } => Err(unsupported("the function convert")),
            other => {
                let written = berth_sql::literals::excerpt(&other.to_string());
                Err(Code::Syntax.error(format!("syntax error at or near \"{written}\"")))
            }
        }
    }

    fn call_with<'a>(
        &mut self,
        name: &str,
        written: impl IntoIterator<Item = &'a ast::Expr>,
    ) -> Result<Expr> {
        let arguments = written.into_iter().map(|argument| self.expr(argument)).collect::<Result<_>>()?;
        self.call(name, arguments)
    }

    fn like(
        &mut self,
        name: &str,
        value: &ast::Expr,
        is_any: bool,
        pattern: &ast::Expr,
        escape: Option<&ast::ValueWithSpan>,
    ) -> Result<Expr> {
        match (quantifier_call(pattern).or(is_any.then_some((Quantifier::Any, pattern))), escape) {
            (Some((quantifier, patterns)), None) => self.quantified(value, name, quantifier, patterns),
            (Some(_), Some(_)) => Err(Code::Syntax.error("syntax error at or near \"ESCAPE\"")),
            (None, None) if with_computed_escape(pattern).is_none() => self.call_with(name, [value, pattern]),
            (None, _) => {
                let (value, pattern) = (self.expr(value)?, self.escaped("like_escape", pattern, escape)?);
                self.operator(name, value, pattern)
            }
        }
    }

    fn escaped(
        &mut self,
        function: &str,
        pattern: &ast::Expr,
        escape: Option<&ast::ValueWithSpan>,
    ) -> Result<Bound> {
        if let Some(both) = with_computed_escape(pattern).filter(|_| escape.is_none()) {
            return self.call_with(function, both).map(Bound::Typed);
        }
        let mut arguments = vec![self.expr(pattern)?];
        arguments.extend(escape.map(|escape| self.constant(escape)).transpose()?);
        self.call(function, arguments).map(Bound::Typed)
    }
}

/// The two sides of `pattern ESCAPE (value)`.
fn with_computed_escape(pattern: &ast::Expr) -> Option<[&ast::Expr; 2]> {
    let ast::Expr::BinaryOp { left, op: ast::BinaryOperator::Custom(word), right } = bare(pattern) else {
        return None;
    };
    (word == "ESCAPE").then_some([left, right])
}

/// The parser takes the `ALL (patterns)` after LIKE for a call.
fn quantifier_call(pattern: &ast::Expr) -> Option<(Quantifier, &ast::Expr)> {
    let ast::Expr::Function(ast::Function { name, args: FunctionArguments::List(list), .. }) = bare(pattern)
    else {
        return None;
    };
    match (&*words(name).join("."), &Field::all(&list.args).ok()?[..]) {
        ("all", [Field::Value(patterns)]) => Some((Quantifier::All, patterns)),
        ("some", [Field::Value(patterns)]) => Some((Quantifier::Any, patterns)),
        _ => None,
    }
}
