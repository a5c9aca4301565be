//! Gives a value the type that its place wants, and writes the cast.

use berth_types::{Code, Error, Result};

use super::{Bound, Unknown, at, earlier, null};
use crate::bind::{Binder, unsupported};
use crate::tree::{CastKind, Expr, Kind};
use crate::types::{self, Base, Context, Mismatch, Type};

impl Binder<'_> {
    /// An unknown becomes text (section 10.6 of PostgreSQL's manual).
    pub(in crate::bind) fn settled(&mut self, value: Bound) -> Result<Expr> {
        match value {
            Bound::Typed(expr) => Ok(expr),
            Bound::Unknown(Unknown::Parameter(number)) if let Some(of) = self.parameters[number] => {
                Ok(Expr { kind: Kind::Parameter(number), of })
            }
            unknown => self.coerce(unknown, Type::TEXT, Context::Implicit),
        }
    }

    /// To exactly this type, with its modifier.
    pub(in crate::bind) fn coerce(&mut self, value: Bound, to: Type, context: Context) -> Result<Expr> {
        self.coerce_or(value, to, context, |from| no_cast(from, to))
    }

    /// For a clause that wants one type, such as WHERE or LIMIT.
    pub(in crate::bind) fn expect(&mut self, value: Bound, to: Type, clause: &str) -> Result<Expr> {
        self.coerce_or(value, to, Context::Assignment, |from| {
            Code::DatatypeMismatch.error(format!("argument of {clause} must be type {to}, not type {from}"))
        })
    }

    /// For a value that is stored in a column (section 10.4).
    pub(in crate::bind) fn assign(&mut self, value: Bound, to: Type, column: &str) -> Result<Expr> {
        self.coerce_or(value, to, Context::Assignment, |from| {
            Code::DatatypeMismatch.error(format!(
                "column \"{column}\" is of type {to} but expression is of type {from}: cast it"
            ))
        })
    }

    /// The one type for values that `construct`, such as UNION, makes one of (section 10.5).
    pub(in crate::bind) fn common_type(&self, inputs: &[Option<Type>], construct: &str) -> Result<Type> {
        if let Some(common) = self.is_earlier().then(|| earlier::mixed_type(inputs)).flatten() {
            return Ok(common);
        }
        let common = types::common_type(inputs.iter().copied()).map_err(|Mismatch(first, second)| {
            Code::DatatypeMismatch.error(format!("{construct} types {first} and {second} cannot be matched"))
        })?;
        // Rule 6.
        match inputs.iter().flatten().find(|of| !of.casts_to(common, Context::Implicit)) {
            Some(of) => {
                Err(Code::CannotCoerce.error(format!("{construct} could not convert type {of} to {common}")))
            }
            None => Ok(common),
        }
    }

    pub(in crate::bind) fn common(
        &mut self,
        values: Vec<Bound>,
        construct: &str,
    ) -> Result<(Type, Vec<Expr>)> {
        let of = self.common_type(&Vec::from_iter(values.iter().map(Bound::of)), construct)?;
        let values = values.into_iter().map(|value| self.coerce(value, of, Context::Implicit));
        Ok((of, values.collect::<Result<_>>()?))
    }

    pub(in crate::bind) fn sortable(&self, of: Type) -> Result<()> {
        check_operator(of, "an ordering")
    }

    pub(in crate::bind) fn groupable(&self, of: Type) -> Result<()> {
        check_operator(of, "an equality")
    }

    pub(super) fn try_cast(&mut self, value: Bound, to: Type) -> Result<Expr> {
        let value = if value == Bound::Unknown(Unknown::Null) { null(to)? } else { self.settled(value)? };
        match value.of.casts_to(to, Context::Explicit) {
            true => cast(self.before_cast(value, to, false)?, to, CastKind::OrNull),
            false if self.was_wrapped(value.of, to) => {
                let item = self.earlier_item(value.into(), to)?;
                self.try_cast(item, to.item()).map(earlier::array_of)
            }
            false => Err(no_cast(value.of, to)),
        }
    }

    pub(super) fn coerce_or(
        &mut self,
        value: Bound,
        to: Type,
        context: Context,
        refusal: impl FnOnce(Type) -> Error,
    ) -> Result<Expr> {
        let (value, context) =
            if self.is_earlier() { self.earlier_value(value, to, context)? } else { (value, context) };
        let value = match value {
            Bound::Typed(expr) => expr,
            Bound::Unknown(Unknown::Null) => return null(to),
            Bound::Unknown(Unknown::Quoted(text, span)) => {
                self.read(text, to.unmodified()).map_err(|error| at(error, span))?
            }
            // The client sends a path as text.
            Bound::Unknown(Unknown::Parameter(number))
                if to == Type::JSONPATH && self.parameters[number].is_none_or(|of| of == Type::TEXT) =>
            {
                self.path_parameters.insert(number);
                return cast(Expr { kind: Kind::Parameter(number), of: Type::TEXT }, to, CastKind::Explicit);
            }
            // An earlier place may have given it another type, since it was first seen.
            Bound::Unknown(Unknown::Parameter(number)) => {
                let is_named = matches!(to.base, Base::Reg(_)) && !to.is_array();
                let of = *self.parameters[number].get_or_insert(if is_named {
                    Type::TEXT
                } else {
                    to.unmodified()
                });
                let value = Expr { kind: Kind::Parameter(number), of };
                // Only the catalog can read a `regclass`, so the client sends it as text.
                if is_named { self.before_cast(value, to, true)? } else { value }
            }
        };
        match context {
            _ if value.of == to => Ok(value),
            _ if !value.of.casts_to(to, context) => Err(refusal(value.of)),
            Context::Explicit => cast(self.before_cast(value, to, true)?, to, CastKind::Explicit),
            _ => cast(self.before_cast(value, to, true)?, to, CastKind::Implicit),
        }
    }
}

/// That of an array which is spelt out is made of its items, so that it is still a list to compare with.
fn cast(value: Expr, to: Type, how: CastKind) -> Result<Expr> {
    let kind = match value.kind {
        _ if value.of == to => return Ok(value),
        Kind::Array(items) if items.is_empty() && to.is_array() => Kind::Array(items),
        Kind::Constant(constant) if constant.is_null() && to.base != Base::Record => return null(to),
        _ if value.of.is_array() && to.is_array() && value.of.dimensions != to.dimensions => {
            return Err(unsupported(format!(
                "an array of {} dimensions in place of one of {}",
                value.of.dimensions, to.dimensions
            )));
        }
        Kind::Array(items) if to.is_array() && how != CastKind::OrNull => {
            let inner = Type { dimensions: to.dimensions - 1, ..to };
            Kind::Array(items.into_iter().map(|item| cast(item, inner, how)).collect::<Result<_>>()?)
        }
        _ => Kind::Cast(value.into(), how),
    };
    Ok(Expr { kind, of: to })
}

fn no_cast(from: Type, to: Type) -> Error {
    Code::CannotCoerce.error(format!("cannot cast type {from} to {to}"))
}

fn check_operator(of: Type, kind: &str) -> Result<()> {
    match of.base {
        Base::Json | Base::JsonPath => {
            Err(Code::UndefinedFunction.error(format!("could not identify {kind} operator for type {of}")))
        }
        _ => Ok(()),
    }
}
