//! The values that a statement gives to columns: SET lists, column lists and DEFAULT.

use berth_types::{Code, Column, ColumnType, Result};
use datafusion::sql::sqlparser::ast::{
    Assignment, AssignmentTarget, Expr, FunctionArguments, ObjectName, Query, Value,
};

use super::rows::{Rows, derived};
use super::{Lowering, syntax};
use crate::ast::{call, cast, folded, has_part, is_name, plain_arguments, whole, written_type};
use crate::desugar::refusals::{excused, if_assignable};
use crate::resolve::calls::check_one_value_per_row;
use crate::resolve::scope::{Output, Scope, exact, unsupported};
use crate::resolve::standalone::stored_default;

impl Lowering<'_, '_> {
    pub(super) fn position(&self, name: &ObjectName) -> Result<usize> {
        let first = name.0.first().and_then(|part| part.as_ident()).map(folded).unwrap_or_default();
        match self.table.position(&first) {
            Some(position) if name.0.len() == 1 => Ok(position),
            Some(_) => Err(Code::DatatypeMismatch.error(format!("column \"{first}\" has no fields"))),
            None => Err(Code::UndefinedColumn
                .error(format!("column \"{first}\" of relation \"{}\" does not exist", self.table.name))),
        }
    }

    /// The columns that an INSERT of `width` values fills: those that it names, or else the first.
    pub(super) fn filled(&self, names: &[ObjectName], width: usize) -> Result<Vec<usize>> {
        let mut positions = Vec::new();
        for name in names {
            let position = self.position(name)?;
            if positions.contains(&position) {
                let name = &self.table.columns[position].name;
                return Err(
                    Code::DuplicateColumn.error(format!("column \"{name}\" specified more than once"))
                );
            }
            positions.push(position);
        }
        if names.is_empty() {
            positions.extend(self.table.visible_columns().take(width).map(|(position, _)| position));
        }
        match width.cmp(&positions.len()) {
            std::cmp::Ordering::Greater => Err(syntax("INSERT has more expressions than target columns")),
            std::cmp::Ordering::Less => Err(syntax("INSERT has more target columns than expressions")),
            std::cmp::Ordering::Equal => Ok(positions),
        }
    }

    /// A whole row, of the `given` values and of defaults.
    pub(super) fn with_defaults(&mut self, given: impl Iterator<Item = (usize, Expr)>) -> Result<Vec<Expr>> {
        let mut values = vec![None; self.table.columns.len()];
        given.for_each(|(position, value)| values[position] = Some(value));
        let values = values.into_iter().enumerate();
        values.map(|(position, value)| value.map_or_else(|| self.default(position), Ok)).collect()
    }

    pub(super) fn default(&mut self, position: usize) -> Result<Expr> {
        let column = &self.table.columns[position];
        let mut value = column.default.as_deref().map_or(Ok(Expr::value(Value::Null)), stored_default)?;
        self.resolver.expressions(&mut value, &[])?;
        let value = stored(value, column);
        Ok(if column.default.is_some() { excused(value) } else { value })
    }

    /// What the client wrote for a column, which may be DEFAULT, as that column stores it.
    pub(super) fn assigned(&mut self, position: usize, mut value: Expr, scope: &mut Scope) -> Result<Expr> {
        if is_default(&value) {
            return self.default(position);
        }
        check_one_value_per_row(&value, "the value of a column")?;
        self.resolver.within(scope, |resolver| resolver.expressions(&mut value, &[]))?;
        Ok(self.checked(position, value))
    }

    /// A resolved value, as the column stores it.
    fn checked(&self, position: usize, mut value: Expr) -> Expr {
        let column = &self.table.columns[position];
        // A constant of the right family stays bare, as a long VALUES list must be cheap to plan.
        let may_misfit = |part: &Expr| match part {
            Expr::Value(constant) => match constant.value {
                Value::Boolean(_) => column.kind != ColumnType::Boolean,
                Value::Number(..) => !column.data_type().is_numeric(),
                _ => false,
            },
            other => is_name(other) || matches!(other, Expr::Function(_)),
        };
        if has_part(&value, may_misfit) {
            value = if_assignable(value, column);
        }
        stored(value, column)
    }

    /// A whole row: `old` after a SET list. If that [has a row's subquery](has_row_subquery), `rows` must be nested.
    pub(super) fn updated(
        &mut self,
        mut values: Vec<Option<Expr>>,
        assignments: Vec<Assignment>,
        rows: &mut Rows,
    ) -> Result<Vec<Expr>> {
        for (positions, value) in self.set_list(assignments)? {
            self.sets_key |= positions.iter().any(|position| self.table.primary_key.contains(position));
            match (&positions[..], value) {
                (&[position], value) => {
                    values[position] = Some(self.assigned(position, value, &mut rows.scope)?)
                }
                (_, Expr::Subquery(subquery)) => {
                    for (&position, value) in
                        positions.iter().zip(self.only_row(subquery, positions.len(), rows)?)
                    {
                        values[position] = Some(self.checked(position, value));
                    }
                }
                _ => unreachable!("only a subquery sets several columns"),
            }
        }
        self.with_defaults(
            values.into_iter().enumerate().filter_map(|(position, value)| Some((position, value?))),
        )
    }

    /// The values of a subquery's one row, or NULLs. It is joined to `rows`, so that all are of one evaluation.
    fn only_row(&mut self, mut subquery: Box<Query>, width: usize, rows: &mut Rows) -> Result<Vec<Expr>> {
        let outputs = self.resolver.within(&mut rows.scope, |resolver| resolver.query(&mut subquery))?;
        if outputs.len() != width {
            return Err(other_width());
        }
        let (inner, outer) = (self.fields.named("found").into_name(), self.fields.named("row").into_name());
        let first = |Output { name, field }| {
            let value = Expr::CompoundIdentifier(vec![inner.clone(), exact(field)]);
            (self.fields.named(&name), call("first_value", [value]))
        };
        let mut totals = Vec::from_iter(outputs.into_iter().map(first));
        totals.push((self.fields.named("count"), call("count", [whole(1)])));
        let names = totals.iter().map(|(slot, _)| vec![outer.clone(), slot.clone().into_name()]);
        let mut values = Vec::from_iter(names.map(Expr::CompoundIdentifier));
        let count = values.pop().expect("it was pushed above");
        let row = Rows::new(vec![derived(subquery, Some(inner))], Scope::default()).select(totals);
        rows.join_lateral(row, outer);
        Ok(values.into_iter().map(|value| call("only_row", [count.clone(), value])).collect())
    }

    /// Each column with its value, as it was written. Several that one subquery sets stay together.
    pub(super) fn set_list(&self, assignments: Vec<Assignment>) -> Result<Vec<(Vec<usize>, Expr)>> {
        let (mut list, mut set) = (Vec::new(), Vec::new());
        for Assignment { target, value } in assignments {
            let (names, is_row) = match target {
                AssignmentTarget::ColumnName(name) => (vec![name], false),
                AssignmentTarget::Tuple(names) => (names, true),
            };
            let first = set.len();
            for name in &names {
                let position = self.position(name)?;
                if set.contains(&position) {
                    return Err(syntax(format!("multiple assignments to same column {name}")));
                }
                set.push(position);
            }
            if !is_row || matches!(value, Expr::Subquery(_)) {
                list.push((set[first..].to_vec(), value));
                continue;
            }
            let values = fields_of(value)?;
            if values.len() != names.len() {
                return Err(other_width());
            }
            list.extend(set[first..].iter().map(|position| vec![*position]).zip(values));
        }
        Ok(list)
    }
}

/// Whether it has a `SET (a, b) = (SELECT ...)`.
pub(super) fn has_row_subquery(assignments: &[Assignment]) -> bool {
    let is_one = |each: &Assignment| {
        matches!((&each.target, &each.value), (AssignmentTarget::Tuple(_), Expr::Subquery(_)))
    };
    assignments.iter().any(is_one)
}

fn other_width() -> berth_types::Error {
    syntax("number of columns does not match number of values")
}

/// The values of `SET (a, b) = row`.
fn fields_of(row: Expr) -> Result<Vec<Expr>> {
    match row {
        Expr::Tuple(values) => Ok(values),
        Expr::Function(call) if call.name.to_string().eq_ignore_ascii_case("row") => match &call.args {
            FunctionArguments::List(list) => plain_arguments(&list.args).ok_or_else(|| unsupported(&call)),
            _ => Err(unsupported(&call)),
        },
        _ => Err(Code::Unsupported
            .error("source for a multiple-column UPDATE item must be a sub-SELECT or ROW() expression")),
    }
}

fn is_default(value: &Expr) -> bool {
    match value {
        Expr::Identifier(word) => word.quote_style.is_none() && word.value.eq_ignore_ascii_case("default"),
        Expr::Nested(inner) => is_default(inner),
        _ => false,
    }
}

pub(super) fn stored(value: Expr, column: &Column) -> Expr {
    cast(value, written_type(column))
}
