//! UNION, INTERSECT, EXCEPT and VALUES, whose columns take the common type of their parts (PostgreSQL's manual, 10.5).

use berth_types::{Code, Result};
use datafusion::sql::sqlparser::ast;

use super::expr::Bound;
use super::{Binder, Draft, Place};
use crate::tree::{Body, Column, Query, SetOperator};
use crate::types::{Context, Type};

impl Binder<'_> {
    /// A chain is typed in pairs, from left to right. `recursion` is the place of the WITH query that its last input
    /// may read.
    pub(super) fn set_operation(&mut self, chain: &ast::SetExpr, recursion: Option<usize>) -> Result<Query> {
        let (mut first, mut steps) = (chain, Vec::new());
        while let ast::SetExpr::SetOperation { left, op, set_quantifier, right } = first {
            steps.push((operator_of(*op, *set_quantifier)?, right));
            first = left;
        }
        let mut left = self.body(first, None)?;
        while let Some(((operator, keeps_duplicates), right)) = steps.pop() {
            let recursion = recursion.filter(|_| steps.is_empty() && operator == SetOperator::Union);
            if let Some(place) = recursion {
                if self.is_earlier() {
                    left = self.with_room_to_grow(left)?;
                }
                // Its outputs that have no type are text, if the query does turn out to read itself.
                self.define(place, &left.query.columns)?;
            }
            let right = self.body(right, None)?;
            left = Draft::of(match recursion.filter(|place| self.with_queries[*place].reads > 0) {
                Some(place) => self.recursive_union(place, left, right, keeps_duplicates)?,
                None => self.combined(left, right, operator, keeps_duplicates)?,
            });
        }
        Ok(left.query)
    }

    fn combined(
        &mut self,
        mut left: Draft,
        right: Draft,
        operator: SetOperator,
        keeps_duplicates: bool,
    ) -> Result<Query> {
        let types = self.common_types(&left, &right, operator, keeps_duplicates)?;
        let is_alone = matches!(&left.query, Query { with, order, limit: None, offset: None, .. } if with.is_empty() && order.is_empty());
        let is_retyped = left.query.columns.iter().zip(&types).any(|(column, of)| column.of != *of);
        let columns = self.typed_as(&left.query.columns, &types);
        let mut inputs = match &mut left.query.body {
            // A cast can make values equal, which matters unless all rows are kept.
            Body::SetOperation { operator: earlier, keeps_duplicates: kept, inputs }
                if is_alone
                    && (*earlier, *kept) == (operator, keeps_duplicates)
                    && (!is_retyped || operator == SetOperator::Union && keeps_duplicates) =>
            {
                let inputs = std::mem::take(inputs);
                match is_retyped {
                    true => inputs
                        .into_iter()
                        .map(|it| self.cast_to(Draft::of(it), &types))
                        .collect::<Result<_>>()?,
                    false => inputs,
                }
            }
            _ => vec![self.cast_to(left, &types)?],
        };
        inputs.push(self.cast_to(right, &types)?);
        Ok(Query::of(Body::SetOperation { operator, keeps_duplicates, inputs }, columns))
    }

    /// Its columns have the types of its first term, which the other has been bound with.
    fn recursive_union(
        &mut self,
        place: usize,
        first: Draft,
        rest: Draft,
        keeps_duplicates: bool,
    ) -> Result<Query> {
        let first = Draft::of(self.finished(first)?);
        let mut types = self.common_types(&first, &rest, SetOperator::Union, keeps_duplicates)?;
        if self.is_earlier() {
            types = first.query.columns.iter().map(|column| column.of).collect();
        }
        for ((column, overall), number) in first.query.columns.iter().zip(&types).zip(1..) {
            if column.of != *overall {
                return Err(Code::DatatypeMismatch.error(format!(
                    "recursive query \"{}\" column {number} has type {} in non-recursive term but type {} overall: cast \
                     the output of the non-recursive term",
                    self.with_queries[place].name,
                    column.of.sql(),
                    overall.sql()
                )));
            }
        }
        let columns = self.typed_as(&first.query.columns, &types);
        let inputs = vec![first.query, self.cast_to(rest, &types)?];
        Ok(Query::of(Body::SetOperation { operator: SetOperator::Union, keeps_duplicates, inputs }, columns))
    }

    /// Earlier builds cast each round to the types of the first term, whose numbers had more digits.
    fn with_room_to_grow(&mut self, first: Draft) -> Result<Draft> {
        let first = self.finished(first)?;
        let wider =
            |column: &Column| if column.of.is_integer() { Type::INT8 } else { column.of.unmodified() };
        let types = Vec::from_iter(first.columns.iter().map(wider));
        self.cast_to(Draft::of(first), &types).map(Draft::of)
    }

    fn common_types(
        &mut self,
        left: &Draft,
        right: &Draft,
        operator: SetOperator,
        keeps_duplicates: bool,
    ) -> Result<Vec<Type>> {
        let name = operator.sql();
        if left.query.columns.len() != right.query.columns.len() {
            return Err(Code::Syntax.error(format!("each {name} query must have the same number of columns")));
        }
        let common = |(left, right): (Bound, Bound)| {
            let of = self.common_type(&[left.of(), right.of()], name)?;
            if operator != SetOperator::Union || !keeps_duplicates {
                self.groupable(of)?;
            }
            Ok(of)
        };
        left.operands().into_iter().zip(right.operands()).map(common).collect()
    }

    fn cast_to(&mut self, draft: Draft, types: &[Type]) -> Result<Query> {
        let values = draft.operands().into_iter().zip(types);
        let values =
            values.map(|(value, of)| self.coerce(value, *of, Context::Implicit)).collect::<Result<_>>()?;
        Ok(self.retyped(draft, values))
    }

    fn typed_as(&mut self, columns: &[Column], types: &[Type]) -> Vec<Column> {
        columns.iter().zip(types).map(|(column, of)| self.new_column(&column.name, *of)).collect()
    }

    pub(super) fn values(&mut self, values: &ast::Values) -> Result<Query> {
        let width = values.rows.first().map_or(0, |row| row.len());
        if width == 0 || values.rows.iter().any(|row| row.len() != width) {
            return Err(Code::Syntax.error("VALUES lists must all be the same length"));
        }
        let mut cells = vec![Vec::with_capacity(values.rows.len()); width];
        for (cell, position) in values.rows.iter().flat_map(|row| row.iter().zip(0..)) {
            cells[position].push(self.at(Place::plain("VALUES"), |binder| binder.expr(cell))?);
        }
        let (mut rows, mut columns) = (vec![Vec::new(); values.rows.len()], Vec::new());
        for (cells, number) in cells.into_iter().zip(1..) {
            let (of, cells) = self.common(cells, "VALUES")?;
            rows.iter_mut().zip(cells).for_each(|(row, cell)| row.push(cell));
            columns.push(self.new_column(format!("column{number}"), of));
        }
        Ok(Query::of(Body::Values(rows), columns))
    }
}

/// Also whether it keeps duplicates.
fn operator_of(operator: ast::SetOperator, quantifier: ast::SetQuantifier) -> Result<(SetOperator, bool)> {
    let foreign = || Err(Code::Syntax.error(format!("syntax error at or near \"{operator} {quantifier}\"")));
    let operator = match operator {
        ast::SetOperator::Union => SetOperator::Union,
        ast::SetOperator::Intersect => SetOperator::Intersect,
        ast::SetOperator::Except => SetOperator::Except,
        ast::SetOperator::Minus => return foreign(),
    };
    match quantifier {
        ast::SetQuantifier::All => Ok((operator, true)),
        ast::SetQuantifier::Distinct | ast::SetQuantifier::None => Ok((operator, false)),
        _ => foreign(),
    }
}
