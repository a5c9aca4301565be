//! IS NULL, IS DISTINCT FROM, BETWEEN, IN, ANY and ALL.

use berth_types::{Code, Result};
use datafusion::sql::sqlparser::ast;

use super::rows::Side;
use super::{Bound, Measured, Unknown, all, any, bare, boolean, constant};
use crate::bind::Binder;
use crate::functions::Function;
use crate::functions::resolve::Choice;
use crate::tree::{Expr, Kind, Quantifier, SubqueryKind, Test};
use crate::types::{Context, Type};

impl Binder<'_> {
    /// A row is NULL if all its fields are, and not NULL if none is.
    pub(super) fn null_test(&mut self, value: &ast::Expr, test: Test) -> Result<Expr> {
        Ok(match self.expr(value)? {
            // A field that is a row itself is not looked into.
            Bound::Typed(Expr { kind: Kind::Row(fields), .. })
                if fields.iter().all(|(_, field)| field.of != Type::RECORD) =>
            {
                all(fields.into_iter().map(|(_, field)| boolean(Kind::Is(field.into(), test))).collect())
            }
            other => self.is(other, test)?,
        })
    }

    fn is(&mut self, value: Bound, test: Test) -> Result<Expr> {
        let value = match value {
            // In `$1 IS NULL OR n = $1`, the later place gives the type.
            Bound::Unknown(Unknown::Parameter(number)) => {
                Expr { kind: Kind::Parameter(number), of: Type::TEXT }
            }
            other => self.settled(other)?,
        };
        Ok(boolean(Kind::Is(value.into(), test)))
    }

    /// Unlike IS NOT NULL, it holds for a row with NULL fields. Such a row has a text.
    fn is_present(&mut self, mut value: Bound) -> Result<Expr> {
        if value.of() == Some(Type::RECORD) {
            value = self.coerce(value, Type::TEXT, Context::Explicit)?.into();
        }
        self.is(value, Test::NotNull)
    }

    pub(super) fn distinct_test(&mut self, left: &ast::Expr, right: &ast::Expr) -> Result<Expr> {
        let (left, right) = (self.side(left)?, self.side(right)?);
        let tests =
            self.pairs(left, right)?.into_iter().map(|(left, right)| match (left.value, right.value) {
                // It needs no operator, so it serves for json too.
                (value, Bound::Unknown(Unknown::Null)) | (Bound::Unknown(Unknown::Null), value) => {
                    self.is_present(value)
                }
                (left, right) => {
                    self.equality(vec![left, right]).map(|(by, pair)| boolean(Kind::Distinct(by, pair)))
                }
            });
        Ok(any(tests.collect::<Result<_>>()?))
    }

    pub(super) fn equality(&mut self, pair: Vec<Bound>) -> Result<(&'static Function, Box<[Expr; 2]>)> {
        let (equals, pair, _) = self.overload("=", pair)?;
        Ok((equals, pair.try_into().expect("two were given")))
    }

    pub(super) fn between(
        &mut self,
        value: &ast::Expr,
        is_negated: bool,
        low: &ast::Expr,
        high: &ast::Expr,
    ) -> Result<Expr> {
        if is_whole_table(value, low, high) {
            return Ok(constant(!is_negated, Type::BOOL));
        }
        let (from_low, to_high) = if is_negated { ("<", ">") } else { (">=", "<=") };
        let (value, low) = (self.side(value)?, self.side(low)?);
        let copy = self.copy_side(&value)?;
        // The first comparison may give a parameter the type that the second needs: `day BETWEEN $1 AND $1 + 7`.
        let (first, high) = (self.between_sides(from_low, copy, low)?, self.side(high)?);
        let tests = vec![first, self.between_sides(to_high, value, high)?];
        Ok(if is_negated { any(tests) } else { all(tests) })
    }

    /// As in PostgreSQL, the items that read no column of this query are given one type with the value, if they have one
    /// in common. Each of the others is compared by the operator that suits it.
    pub(super) fn in_list(&mut self, value: &ast::Expr, list: &[ast::Expr]) -> Result<Expr> {
        let own_columns = self.level.first_column..self.level.end_of_input.min(self.columns_made);
        let value = self.side(value)?;
        let mut items = list.iter().map(|item| self.side(item)).collect::<Result<Vec<_>>>()?;
        let constant_type = |item: &Side| {
            let (Side::One(Measured { value, .. }), mut is_own) = (item, false) else { return None };
            if let Bound::Typed(value) = value {
                value.each_part(&mut |part| {
                    is_own |= part.column().is_some_and(|id| own_columns.contains(&id.0))
                });
            }
            (!is_own).then(|| value.of())
        };
        let mut tests = Vec::new();
        if let Side::One(one) = &value
            && let types =
                Vec::from_iter([one.value.of()].into_iter().chain(items.iter().filter_map(constant_type)))
            && types.len() > 2
            && let Ok(common) = self.common_type(&types, "IN")
            && !common.is_array()
            && common != Type::RECORD
        {
            let common = common.unmodified();
            let (mut constants, mut computed) = (Vec::new(), Vec::new());
            let tested = self.copy(one)?;
            let (equals, tested, wanted) = self.item_operator("=", tested, Some(common))?;
            for item in items.extract_if(.., |item| constant_type(item).is_some()) {
                let Measured { value: item, has_columns, .. } = self.one(item)?;
                let item = self.coerce(item, common, Context::Implicit)?;
                let item = self.coerce(item.into(), wanted, Context::Implicit)?;
                if has_columns { &mut computed } else { &mut constants }.push(item);
            }
            // Apart from the list, subqueries and outer columns can become joins.
            for item in computed {
                self.count_copy(one.terms)?;
                tests.push(boolean(Kind::Call(equals, vec![tested.clone(), item])));
            }
            if !constants.is_empty() {
                tests.insert(0, boolean(Kind::InList(equals, tested.into(), constants)));
            }
        }
        for item in items {
            let tested = self.copy_side(&value)?;
            tests.push(self.between_sides("=", tested, item)?);
        }
        Ok(any(tests))
    }

    /// `value op ANY (...)`, of an array or of a subquery.
    pub(super) fn quantified(
        &mut self,
        value: &ast::Expr,
        name: &str,
        quantifier: Quantifier,
        among: &ast::Expr,
    ) -> Result<Expr> {
        if let ast::Expr::Subquery(query) = bare(among) {
            return self.against_subquery(value, name, quantifier, query);
        }
        let (value, array) = (self.expr(value)?, self.expr(among)?);
        let not_array = || Code::WrongObjectType.error("op ANY/ALL (array) requires array on right side");
        let given = array.of().map(|of| of.as_array().ok_or_else(not_array)).transpose()?;
        let (operator, value, item) = self.item_operator(name, value, given.map(Type::item))?;
        if item.is_array() {
            return Err(
                Code::UndefinedObject.error(format!("could not find array type for data type {item}"))
            );
        }
        let wanted = Type { dimensions: given.map_or(1, |of| of.dimensions), ..item };
        let array = self.coerce(array, wanted, Context::Implicit)?;
        Ok(boolean(Kind::Quantified { operator, quantifier, value: value.into(), array: array.into() }))
    }

    /// The operator that compares `value` with items of a type, the value as it takes it, and the type for the items.
    fn item_operator(
        &mut self,
        name: &str,
        value: Bound,
        item: Option<Type>,
    ) -> Result<(&'static Function, Expr, Type)> {
        let Choice { function, arguments, result } = self.choose(name, &[value.of(), item])?;
        if result != Type::BOOL {
            return Err(Code::WrongObjectType.error("op ANY/ALL (array) requires operator to yield boolean"));
        }
        Ok((function, self.coerce(value, arguments[0], Context::Implicit)?, arguments[1]))
    }

    pub(super) fn against_subquery(
        &mut self,
        value: &ast::Expr,
        name: &str,
        quantifier: Quantifier,
        query: &ast::Query,
    ) -> Result<Expr> {
        let (value, query) = (self.side(value)?, self.inner_query(query)?);
        let fields = match value {
            Side::One(one) => vec![one],
            Side::Row(fields) => fields,
        };
        let test =
            self.against_columns(fields, name, query.columns.iter().map(|column| column.value()).collect())?;
        Ok(boolean(Kind::Subquery(SubqueryKind::Quantified(quantifier, test.into()), query)))
    }
}

/// DuckDB asks so for all the rows of a table.
fn is_whole_table(value: &ast::Expr, low: &ast::Expr, high: &ast::Expr) -> bool {
    matches!(value, ast::Expr::Identifier(name) if name.value == "ctid")
        && [low, high].map(ToString::to_string) == ["'(0,0)'::tid", "'(4294967295,0)'::tid"]
}
