//! What a client is told of a result's columns.
//!
//! Arrow has no type for numerics that each have their own scale, and its clients are sent a schema before any row. So
//! such a column goes as a decimal if the statement shows how many places will do, and otherwise as text.

use std::collections::HashMap;

use arrow::datatypes::{DataType, Field};
use berth_sql::functions::datetime::extract::Part;
use berth_sql::numeric::Numeric;
use serde::{Deserialize, Serialize};

use crate::tree::{Body, ColumnId, Expr, Kind, Query, Source, SubqueryKind};
use crate::types::{Base, Type, TypeModifier};

/// A key of a field's metadata.
const PLACES: &str = "berth.places";
/// A quotient, a root or the like is rounded to so many.
const ROUNDED_PLACES: i64 = 16;
/// A decimal with more would have too few digits before its point.
const PLACES_MAX: i64 = 24;

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct Output {
    of: Type,
    places: Option<i8>,
}

impl Output {
    pub fn all(query: &Query) -> Vec<Output> {
        let is_open = |of: Type| of.base == Base::Numeric && of.modifier.is_none();
        let mut sources = Sources::default();
        if query.columns.iter().any(|column| is_open(column.of)) {
            query.each_query(&mut |query| sources.add(query));
        }
        let output = |column: &crate::tree::Column| {
            let places = is_open(column.of).then(|| sources.places(&column.value())).flatten();
            Output {
                of: column.of,
                places: places.filter(|it| it.count <= PLACES_MAX).map(|it| it.count as i8),
            }
        };
        query.columns.iter().map(output).collect()
    }

    /// Its values have this `form`.
    pub fn field(self, name: &str, form: DataType) -> Field {
        let mut field = self.of.field(name, form);
        field.metadata_mut().extend(self.places.map(|places| (PLACES.to_owned(), places.to_string())));
        field
    }

    /// How many will do for the numerics of such a [field](Output::field), if that is known.
    pub fn places(field: &Field) -> Option<i8> {
        field.metadata().get(PLACES)?.parse().ok()
    }
}

#[derive(Clone, Copy, Default)]
struct Places {
    count: i64,
    is_rounded: bool,
}

/// Where the values of a statement's columns come from.
#[derive(Default)]
struct Sources<'a> {
    values: HashMap<ColumnId, Vec<&'a Expr>>,
    copies: HashMap<ColumnId, Vec<&'a crate::tree::Column>>,
    withs: HashMap<crate::tree::WithId, &'a Query>,
    known: HashMap<ColumnId, Option<Places>>,
}

impl<'a> Sources<'a> {
    fn add(&mut self, query: &'a Query) {
        self.withs.extend(query.with.iter().map(|with| (with.id, &with.query)));
        for (at, column) in query.columns.iter().enumerate() {
            match &query.body {
                Body::Select(select) => drop(self.values.insert(column.id, vec![&select.values[at]])),
                Body::Values(rows) => {
                    drop(self.values.insert(column.id, rows.iter().map(|row| &row[at]).collect()))
                }
                Body::SetOperation { inputs, .. } => {
                    self.copies.insert(column.id, inputs.iter().map(|input| &input.columns[at]).collect());
                }
            }
        }
        for relation in query.relations() {
            let inner = match &relation.source {
                Source::View(_, query) | Source::Query(query) => Some(&**query),
                Source::With(id) => self.withs.get(id).copied(),
                Source::Functions { calls, .. } => {
                    self.values
                        .extend(relation.columns.iter().map(|column| (column.id, calls.iter().collect())));
                    None
                }
                _ => None,
            };
            let pairs = relation.columns.iter().zip(inner.iter().flat_map(|query| &query.columns));
            self.copies.extend(pairs.map(|(own, inner)| (own.id, vec![inner])));
        }
    }

    /// `None` if a value may have any number, as that of a plain `NUMERIC` column may.
    fn places(&mut self, value: &Expr) -> Option<Places> {
        let exactly = |count: i64| Some(Places { count: count.max(0), is_rounded: false });
        let rounded = |own: Places| Places { count: own.count.max(ROUNDED_PLACES), is_rounded: true };
        match (value.of.base, value.of.modifier) {
            (Base::Int2 | Base::Int4 | Base::Int8, _) => return exactly(0),
            (Base::Numeric, Some(TypeModifier::Digits { scale, .. })) => return exactly(scale.into()),
            (Base::Numeric, _) => {}
            _ => return None,
        }
        let (name, arguments) = match &value.kind {
            Kind::Constant(constant) if constant.is_null() => return exactly(0),
            Kind::Constant(constant) => return exactly(Numeric::of(constant)?.scale()?),
            Kind::Column(id) => return self.of_column(*id),
            Kind::Cast(value, _) => return self.places(value),
            Kind::Subquery(SubqueryKind::Scalar | SubqueryKind::Array, query) => {
                return self.places(&query.columns[0].value());
            }
            Kind::Call(function, arguments) => (function.name, Vec::from_iter(arguments)),
            Kind::Aggregate(call) => (call.function.name, Vec::from_iter(&call.arguments)),
            Kind::Window(window) => (window.call.function.name, Vec::from_iter(&window.call.arguments)),
            Kind::Parameter(_) => return None,
            _ => ("", value.children()),
        };
        match (name, &arguments[..]) {
            ("round" | "trunc" | "ceil" | "ceiling" | "floor" | "sign" | "factorial", [_]) | ("div", _) => {
                exactly(0)
            }
            ("round" | "trunc", [_, Expr { kind: Kind::Constant(places), .. }]) => {
                exactly(i32::try_from(places.clone()).ok()?.into())
            }
            ("round" | "trunc" | "to_number", _) => None,
            // The Julian day of a time is a quotient.
            ("extract", [Expr { kind: Kind::Constant(part), .. }, time])
                if part.try_as_str().flatten().and_then(Part::named) == Some(Part::JulianDay)
                    && time.of.base != Base::Date =>
            {
                Some(rounded(Places::default()))
            }
            ("extract", _) => exactly(6),
            ("*", [left, right]) => {
                let (left, right) = (self.places(left)?, self.places(right)?);
                match left.is_rounded || right.is_rounded {
                    true => Some(rounded(Places::default())),
                    false => exactly(left.count.saturating_add(right.count)),
                }
            }
            _ => {
                let most = self.most(arguments.into_iter().filter(|it| it.of.base == Base::Numeric))?;
                let is_inexact = ["/", "^", "avg", "sqrt", "exp", "ln", "pow", "power"].contains(&name)
                    || ["log", "var", "stddev"].iter().any(|start| name.starts_with(start));
                Some(if is_inexact { rounded(most) } else { most })
            }
        }
    }

    fn most<'e>(&mut self, mut values: impl Iterator<Item = &'e Expr>) -> Option<Places> {
        values.try_fold(Places::default(), |most, value| {
            let own = stacker::maybe_grow(64 << 10, 1 << 20, || self.places(value))?;
            Some(Places { count: most.count.max(own.count), is_rounded: most.is_rounded || own.is_rounded })
        })
    }

    /// A recursive query's column comes to itself, and then is not known.
    fn of_column(&mut self, id: ColumnId) -> Option<Places> {
        if let Some(known) = self.known.get(&id) {
            return *known;
        }
        self.known.insert(id, None);
        let places = match self.copies.remove(&id) {
            Some(copies) => self.most(Vec::from_iter(copies.iter().map(|column| column.value())).iter()),
            None => self.values.remove(&id).and_then(|values| self.most(values.into_iter())),
        };
        self.known.insert(id, places);
        places
    }
}
