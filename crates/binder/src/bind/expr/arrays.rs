//! Arrays that are written out, and subscripts.

use crate::ast::folded;
use berth_types::{Code, Result};
use datafusion::sql::sqlparser::ast::{self, AccessExpr};

use super::dropped::despite;
use super::{Bound, bare, constant, null, only_column};
use crate::bind::{Binder, unsupported};
use crate::tree::{Expr, Kind, SubqueryKind, Subscript};
use crate::types::{Context, Type};

/// As in PostgreSQL.
const DIMENSIONS_MAX: u8 = 6;

impl Binder<'_> {
    /// Under a cast, each item is cast by itself to `cast_item`, so `ARRAY['1', 2.5]::int[]` needs no common type.
    pub(super) fn array(&mut self, written: &[ast::Expr], cast_item: Option<Type>) -> Result<Expr> {
        let items = written.iter().map(|item| match bare(item) {
            ast::Expr::Array(inner) => self.array(&inner.elem, cast_item).map(Bound::Typed),
            _ => self.expr(item),
        });
        let items = items.collect::<Result<Vec<_>>>()?;
        let (of, items) = match cast_item {
            None if items.is_empty() => {
                return Err(
                    Code::IndeterminateDatatype.error("cannot determine type of empty array: cast it")
                );
            }
            None => self.common(items, "ARRAY")?,
            Some(item) => {
                let dimensions = items.iter().filter_map(Bound::of).map(|of| of.dimensions).max();
                let of = Type { dimensions: dimensions.unwrap_or(0), ..item };
                (
                    of,
                    items
                        .into_iter()
                        .map(|item| self.coerce(item, of, Context::Explicit))
                        .collect::<Result<_>>()?,
                )
            }
        };
        Ok(Expr { kind: Kind::Array(items), of: array_of(of)? })
    }

    /// `ARRAY(SELECT ...)`.
    pub(super) fn array_of_query(&mut self, query: &ast::Query) -> Result<Expr> {
        let query = self.inner_query(query)?;
        Ok(Expr { of: array_of(only_column(&query)?)?, kind: Kind::Subquery(SubqueryKind::Array, query) })
    }

    /// A value, and the fields and subscripts that follow it.
    pub(super) fn accessed(&mut self, root: &ast::Expr, mut steps: &[AccessExpr]) -> Result<Expr> {
        let mut value = match root {
            // The parser reads `t.a[1]` as `t`, `.a` and `[1]`.
            ast::Expr::Identifier(first) => {
                let mut words = vec![first.clone()];
                while let [AccessExpr::Dot(ast::Expr::Identifier(word)), rest @ ..] = steps {
                    words.push(word.clone());
                    steps = rest;
                }
                self.named_value(&words)?
            }
            other => self.typed(other)?,
        };
        let is_subscript = |step: &AccessExpr| matches!(step, AccessExpr::Subscript(_));
        for run in steps.chunk_by(|step, next| is_subscript(step) && is_subscript(next)) {
            value = match run {
                [AccessExpr::Dot(ast::Expr::Identifier(name))] => self.field_of(value, &folded(name))?,
                [AccessExpr::Dot(other)] => return Err(unsupported(format!("the field {other}"))),
                _ => self.subscripted(value, run)?,
            };
        }
        Ok(value)
    }

    fn subscripted(&mut self, value: Expr, steps: &[AccessExpr]) -> Result<Expr> {
        let written = steps.iter().filter_map(|step| match step {
            AccessExpr::Subscript(subscript) => Some(subscript),
            AccessExpr::Dot(_) => None,
        });
        if value.of == Type::JSONB {
            let path = written.map(|subscript| self.json_key(subscript)).collect::<Result<_>>()?;
            return self.operator(
                "#>",
                value.into(),
                Expr { kind: Kind::Array(path), of: Type::TEXT.array() }.into(),
            );
        }
        let mut subscripts =
            written.map(|subscript| self.subscript(subscript)).collect::<Result<Vec<_>>>()?;
        let Some(array) = value.of.as_array() else {
            return match (value.of, <[_; 1]>::try_from(subscripts)) {
                // A name is an array of bytes, from 0.
                (Type::NAME, Ok([Subscript::Item(index)])) => {
                    let (start, length) = (self.next_index(index)?, constant(1, Type::INT4));
                    let letter = self.call("substr", vec![value.into(), start.into(), length.into()])?;
                    self.coerce(letter.into(), Type::CHAR, Context::Explicit)
                }
                (of, _) => Err(Code::DatatypeMismatch
                    .error(format!("cannot subscript type {of} because it does not support subscripting"))),
            };
        };
        // A vector begins at 0.
        if !value.of.is_array() {
            subscripts = subscripts
                .into_iter()
                .map(|subscript| self.next_subscript(subscript))
                .collect::<Result<_>>()?;
        }
        let value = self.coerce(value.into(), array, Context::Implicit)?.into();
        if subscripts.iter().all(|subscript| matches!(subscript, Subscript::Item(_))) {
            let is_item = subscripts.len() == usize::from(array.dimensions);
            let item = Expr { kind: Kind::Subscript(value, subscripts), of: array.item() };
            return Ok(if is_item { item } else { despite(null(array.item())?, [&item]) });
        }
        // If one is a slice they all are, and `[n]` is `[1:n]`.
        let slices = subscripts.into_iter().map(|subscript| match subscript {
            Subscript::Item(end) => Subscript::Slice(Some(constant(1, Type::INT4)), Some(end)),
            slice => slice,
        });
        Ok(Expr { kind: Kind::Subscript(value, slices.collect()), of: array })
    }

    /// A step of a path, whether it is into an object or into an array.
    fn json_key(&mut self, written: &ast::Subscript) -> Result<Expr> {
        let ast::Subscript::Index { index } = written else {
            return Err(Code::DatatypeMismatch.error("jsonb subscript does not support slices"));
        };
        let key = self.typed(index)?;
        if ![Type::INT4, Type::TEXT].into_iter().any(|to| key.of.casts_to(to, Context::Implicit)) {
            return Err(Code::DatatypeMismatch.error(format!("subscript type {} is not supported", key.of)));
        }
        self.coerce(key.into(), Type::TEXT, Context::Explicit)
    }

    fn subscript(&mut self, written: &ast::Subscript) -> Result<Subscript> {
        let mut index = |written: &ast::Expr| {
            let value = self.expr(written)?;
            self.coerce_or(value, Type::INT4, Context::Assignment, |_| {
                Code::DatatypeMismatch.error("array subscript must have type integer")
            })
        };
        match written {
            ast::Subscript::Index { index: only } => index(only).map(Subscript::Item),
            ast::Subscript::Slice { lower_bound, upper_bound, stride: None } => Ok(Subscript::Slice(
                lower_bound.as_ref().map(&mut index).transpose()?,
                upper_bound.as_ref().map(&mut index).transpose()?,
            )),
            ast::Subscript::Slice { .. } => Err(Code::Syntax.error("syntax error at or near \":\"")),
        }
    }

    fn next_subscript(&mut self, subscript: Subscript) -> Result<Subscript> {
        let mut next = |index: Option<Expr>| index.map(|index| self.next_index(index)).transpose();
        match subscript {
            Subscript::Slice(start, end) => Ok(Subscript::Slice(next(start)?, next(end)?)),
            Subscript::Item(index) => self.next_index(index).map(Subscript::Item),
        }
    }

    fn next_index(&mut self, index: Expr) -> Result<Expr> {
        self.operator("+", index.into(), constant(1, Type::INT4).into())
    }
}

fn array_of(item: Type) -> Result<Type> {
    match item.dimensions {
        DIMENSIONS_MAX.. => {
            Err(Code::TooComplex.error(format!("an array has at most {DIMENSIONS_MAX} dimensions")))
        }
        _ => Ok(item.array()),
    }
}
