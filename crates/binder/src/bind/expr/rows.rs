//! Rows, which are compared field by field: `(a, b) <> (1, 2)` is `a <> 1 OR b <> 2`.

use berth_types::{Code, Result};
use datafusion::logical_expr::Volatility;
use datafusion::sql::sqlparser::ast::{self, FunctionArg, FunctionArgExpr, FunctionArguments};

use super::dropped::despite_fields;
use super::{Bound, Measured, all, any, bare, boolean};
use crate::bind::{Binder, unsupported, words};
use crate::functions::Lowering;
use crate::functions::internal::{DRAWN_ONCE, FIELD};
use crate::tree::{Body, Expr, Kind, SubqueryKind, field_name};
use crate::types::Type;

/// Each field of `<` makes its expression two levels deeper.
const ORDERED_FIELDS_MAX: usize = 32;

/// One side of a comparison. Only a row that is written out is compared by its fields, which may still be unknown.
pub(super) enum Side {
    One(Measured),
    Row(Vec<Measured>),
}

/// What is written between a row's brackets, or a call's.
pub(super) enum Field<'a> {
    Value(&'a ast::Expr),
    /// `t.*`.
    All(&'a ast::ObjectName),
}

impl Field<'_> {
    pub(super) fn all(written: &[FunctionArg]) -> Result<Vec<Field<'_>>> {
        let fields = written.iter().map(|argument| match argument {
            FunctionArg::Unnamed(FunctionArgExpr::Expr(value)) => Ok(Field::Value(value)),
            FunctionArg::Unnamed(FunctionArgExpr::QualifiedWildcard(name)) => Ok(Field::All(name)),
            FunctionArg::Unnamed(_) => Err(Code::Syntax.error("syntax error at or near \"*\"")),
            _ => Err(unsupported("named arguments of this function")),
        });
        fields.collect()
    }
}

impl Binder<'_> {
    pub(super) fn fields<'a>(
        &mut self,
        written: impl IntoIterator<Item = Field<'a>>,
    ) -> Result<Vec<Measured>> {
        let mut fields = Vec::new();
        for field in written {
            match field {
                Field::All(name) | Field::Value(ast::Expr::QualifiedWildcard(name, _)) => {
                    let columns = self.all_of(name)?.into_iter();
                    fields.extend(columns.map(|(_, value)| Measured {
                        value: value.into(),
                        terms: 1,
                        has_columns: true,
                    }));
                }
                Field::Value(value) => {
                    let field = self.measured(|binder| binder.expr(value))?;
                    fields.push(Measured { value: self.drawn_once(field.value), ..field });
                }
            }
        }
        Ok(fields)
    }

    /// A comparison of rows writes their fields out more than once.
    fn drawn_once(&mut self, field: Bound) -> Bound {
        let is_volatile =
            |part: &Expr| matches!(part.kind, Kind::Call(call, _) if call.volatility == Volatility::Volatile);
        match field {
            Bound::Typed(value) if value.any(&is_volatile) => {
                let (of, number) = (value.of, self.new_column("", value.of).id.0);
                Expr { kind: Kind::Call(&DRAWN_ONCE, vec![value, super::text(number.to_string())]), of }
                    .into()
            }
            other => other,
        }
    }

    pub(super) fn row(&mut self, fields: Vec<Measured>) -> Result<Expr> {
        let named = fields.into_iter().map(|field| Ok((String::new(), self.settled(field.value)?)));
        Ok(Expr { kind: Kind::Row(named.collect::<Result<_>>()?), of: Type::RECORD })
    }

    /// Those of a function that gives several, if `row` is its call or comes from one through subqueries.
    pub(in crate::bind) fn columns_of_call(&self, row: &Expr) -> Option<Vec<(&'static str, Type)>> {
        match &row.kind {
            Kind::Call(function, arguments) if function.columns.len() > 1 => {
                Some(function.columns_for(arguments.first().map(|first| first.of)))
            }
            Kind::Column(id) => self.rows_of_calls.get(id).cloned(),
            _ => None,
        }
    }

    /// `(row).name`.
    pub(super) fn field_of(&mut self, row: Expr, name: &str) -> Result<Expr> {
        let missing = || {
            Code::UndefinedColumn.error(format!("could not identify column \"{name}\" in record data type"))
        };
        if let Some(columns) = self.columns_of_call(&row) {
            let (_, of) = columns.into_iter().find(|(own, _)| *own == name).ok_or_else(missing)?;
            return Ok(Expr { kind: Kind::Call(&FIELD, vec![row, super::text(name)]), of });
        }
        match row.kind {
            Kind::Row(fields) => {
                let mut fields = self.as_a_view_saw(fields);
                let at = (0..fields.len())
                    .find(|at| field_name(&fields[*at].0, *at) == name)
                    .ok_or_else(missing)?;
                Ok(despite_fields(fields.remove(at).1, fields.iter().map(|(_, other)| other)))
            }
            _ if row.of == Type::RECORD => Err(unsupported("a field of a row that is not written out")),
            _ => Err(Code::WrongObjectType.error(format!(
                "column notation .{name} applied to type {}, which is not a composite type",
                row.of
            ))),
        }
    }

    pub(super) fn side(&mut self, expr: &ast::Expr) -> Result<Side> {
        Ok(match bare(expr) {
            ast::Expr::Tuple(fields) => Side::Row(self.fields(fields.iter().map(Field::Value))?),
            ast::Expr::Function(ast::Function {
                name,
                args: FunctionArguments::List(list),
                over: None,
                ..
            }) if words(name) == ["row"] => Side::Row(self.fields(Field::all(&list.args)?)?),
            _ => Side::One(self.measured(|binder| binder.expr(expr))?),
        })
    }

    pub(super) fn copy_side(&mut self, side: &Side) -> Result<Side> {
        let mut copy = |one: &Measured| Ok(Measured { value: self.copy(one)?, ..*one });
        Ok(match side {
            Side::One(one) => Side::One(copy(one)?),
            Side::Row(fields) => Side::Row(fields.iter().map(copy).collect::<Result<_>>()?),
        })
    }

    /// A side as one value.
    pub(super) fn one(&mut self, side: Side) -> Result<Measured> {
        match side {
            Side::One(one) => Ok(one),
            Side::Row(fields) => {
                let terms = fields.iter().map(|field| field.terms).sum();
                Ok(Measured { value: self.row(fields)?.into(), terms, has_columns: true })
            }
        }
    }

    /// What is compared with what.
    pub(super) fn pairs(&mut self, left: Side, right: Side) -> Result<Vec<(Measured, Measured)>> {
        match (left, right) {
            (Side::Row(left), Side::Row(right)) if left.len() == right.len() => {
                Ok(left.into_iter().zip(right).collect())
            }
            (Side::Row(_), Side::Row(_)) => {
                Err(Code::Syntax.error("unequal number of entries in row expressions"))
            }
            (left, right) => Ok(vec![(self.one(left)?, self.one(right)?)]),
        }
    }

    /// Any operator between two sides.
    pub(super) fn between_sides(&mut self, name: &str, left: Side, right: Side) -> Result<Expr> {
        match (left, right) {
            (Side::One(left), Side::One(right)) => self.operator(name, left.value, right.value),
            (left, right) => {
                let pairs = self.pairs(left, right)?;
                self.field_by_field(name, pairs)
            }
        }
    }

    /// The two sides of an operator, as written.
    pub(super) fn binary(&mut self, left: &ast::Expr, name: &str, right: &ast::Expr) -> Result<Expr> {
        match (self.side(left)?, bare(right)) {
            (Side::Row(fields), ast::Expr::Subquery(query)) => self.against_only_row(fields, name, query),
            (left, _) => {
                let right = self.side(right)?;
                self.between_sides(name, left, right)
            }
        }
    }

    /// `(a, b) = (SELECT x, y ...)` is `(SELECT (a, b) = (x, y) FROM (SELECT x, y ...))`.
    fn against_only_row(&mut self, fields: Vec<Measured>, name: &str, query: &ast::Query) -> Result<Expr> {
        let is_of_rows = |part: &Expr| match &part.kind {
            Kind::Call(function, _) => matches!(function.lowering, Lowering::Set(_)),
            kind => matches!(kind, Kind::Aggregate(_) | Kind::Window(_) | Kind::Grouping(_)),
        };
        if fields.iter().any(|field| matches!(&field.value, Bound::Typed(value) if value.any(&is_of_rows))) {
            return Err(unsupported("comparing a row of aggregates, windows or sets with a subquery's row"));
        }
        let rows = self.inner_query(query)?;
        let mut query = self.nested(*rows);
        let Body::Select(select) = &mut query.body else { unreachable!("a nested query is a SELECT") };
        select.values = vec![self.against_columns(fields, name, std::mem::take(&mut select.values))?];
        query.columns = vec![self.new_column("?column?", Type::BOOL)];
        Ok(boolean(Kind::Subquery(SubqueryKind::Scalar, query.into())))
    }

    /// Compares a row's fields with a subquery's columns.
    pub(super) fn against_columns(
        &mut self,
        fields: Vec<Measured>,
        name: &str,
        columns: Vec<Expr>,
    ) -> Result<Expr> {
        if fields.len() != columns.len() {
            let amount = if fields.len() < columns.len() { "many" } else { "few" };
            return Err(Code::Syntax.error(format!("subquery has too {amount} columns")));
        }
        let columns =
            columns.into_iter().map(|column| Measured { value: column.into(), terms: 1, has_columns: true });
        self.field_by_field(name, fields.into_iter().zip(columns).collect())
    }

    fn field_by_field(&mut self, name: &str, mut pairs: Vec<(Measured, Measured)>) -> Result<Expr> {
        let Some(last) = pairs.pop() else {
            return Err(Code::Unsupported.error("cannot compare rows of zero length"));
        };
        let strict = match name {
            _ if pairs.is_empty() => return self.test(name, last.0.value, last.1.value),
            "=" | "<>" => {
                let tests = pairs
                    .into_iter()
                    .chain([last])
                    .map(|(left, right)| self.test(name, left.value, right.value));
                return tests.collect::<Result<_>>().map(if name == "=" { all } else { any });
            }
            "<" | "<=" | ">" | ">=" if pairs.len() < ORDERED_FIELDS_MAX => &name[..1],
            _ => return Err(unsupported(format!("{name} between these rows; compare their fields"))),
        };
        let mut rest = self.test(name, last.0.value, last.1.value)?;
        for (left, right) in pairs.into_iter().rev() {
            let copies = (self.copy(&left)?, self.copy(&right)?);
            let decides = self.test(strict, copies.0, copies.1)?;
            rest = any(vec![decides, all(vec![self.test("=", left.value, right.value)?, rest])]);
        }
        Ok(rest)
    }

    fn test(&mut self, name: &str, left: Bound, right: Bound) -> Result<Expr> {
        let test = self.operator(name, left, right)?;
        match test.of {
            Type::BOOL => Ok(test),
            other => Err(Code::DatatypeMismatch
                .error(format!("row comparison operator must yield type boolean, not type {other}"))),
        }
    }

    /// `(a, b) OVERLAPS (c, d)`.
    pub(super) fn overlaps(&mut self, left: &ast::Expr, right: &ast::Expr) -> Result<Expr> {
        match (self.side(left)?, self.side(right)?) {
            (Side::Row(left), Side::Row(right)) if left.len() == 2 && right.len() == 2 => {
                self.call("overlaps", left.into_iter().chain(right).map(|field| field.value).collect())
            }
            _ => Err(Code::Syntax.error("each side of OVERLAPS must be a row of two values")),
        }
    }
}
