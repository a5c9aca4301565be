//! The values that a statement gives to columns: SET lists, column lists and DEFAULT.

use std::ops::ControlFlow;

use berth_types::{Code, Column, ColumnType, Result};
use datafusion::sql::sqlparser::ast::{
    Assignment, AssignmentTarget, Distinct, Expr, FunctionArguments, ObjectName, Query, Select, Value, Visit,
    Visitor,
};

use super::{Lowering, syntax};
use crate::ast::{cast, folded, has_part, is_name, plain_arguments, query_over, sql_type};
use crate::desugar::refusals::if_assignable;
use crate::resolve::calls::{check_one_value_per_row, is_volatile};
use crate::resolve::scope::{Scope, unsupported};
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
        Ok(stored(value, column))
    }

    /// What the client wrote for a column, which may be DEFAULT, as that column stores it.
    pub(super) fn assigned(&mut self, position: usize, mut value: Expr, scope: &mut Scope) -> Result<Expr> {
        if is_default(&value) {
            return self.default(position);
        }
        check_one_value_per_row(&value, "the value of a column")?;
        self.resolver.within(scope, |resolver| resolver.expressions(&mut value, &[]))?;
        let column = &self.table.columns[position];
        // A constant of the right family stays bare, as a long VALUES list must be cheap to plan.
        let may_misfit = |part: &Expr| match part {
            Expr::Value(constant) => match constant.value {
                Value::Boolean(_) => column.kind != ColumnType::Boolean,
                Value::Number(..) => !column.kind.arrow().is_numeric(),
                _ => false,
            },
            other => is_name(other) || matches!(other, Expr::Function(_)),
        };
        if has_part(&value, may_misfit) {
            value = if_assignable(value, column);
        }
        Ok(stored(value, column))
    }

    /// A whole row: `old` after a SET list.
    pub(super) fn updated(
        &mut self,
        old: Vec<Option<Expr>>,
        assignments: Vec<Assignment>,
        scope: &mut Scope,
    ) -> Result<Vec<Expr>> {
        let (mut values, mut from_copies) = (old, Vec::new());
        for assignment in &assignments {
            if let (AssignmentTarget::Tuple(names), Expr::Subquery(_)) =
                (&assignment.target, &assignment.value)
                && let [first, _, ..] = &names[..]
            {
                from_copies.push(self.position(first)?);
            }
        }
        for (position, value) in self.set_list(assignments)? {
            self.sets_key |= self.table.primary_key.contains(&position);
            let value = self.assigned(position, value, scope)?;
            if from_copies.contains(&position) && may_differ(&value) {
                return Err(unsupported(
                    "SET (a, b) = (SELECT ...) with LIMIT, DISTINCT ON, a window or random()",
                ));
            }
            values[position] = Some(value);
        }
        self.with_defaults(
            values.into_iter().enumerate().filter_map(|(position, value)| Some((position, value?))),
        )
    }

    /// Each column with its value, as it was written.
    pub(super) fn set_list(&self, assignments: Vec<Assignment>) -> Result<Vec<(usize, Expr)>> {
        let mut list: Vec<(usize, Expr)> = Vec::new();
        for Assignment { target, value } in assignments {
            let (names, values) = match target {
                AssignmentTarget::ColumnName(name) => (vec![name], vec![value]),
                AssignmentTarget::Tuple(names) => {
                    let values = fields_of(value, names.len())?;
                    (names, values)
                }
            };
            if names.len() != values.len() {
                return Err(syntax("number of columns does not match number of values"));
            }
            for (name, value) in names.iter().zip(values) {
                let position = self.position(name)?;
                if list.iter().any(|(earlier, _)| *earlier == position) {
                    return Err(syntax(format!("multiple assignments to same column {name}")));
                }
                list.push((position, value));
            }
        }
        Ok(list)
    }
}

/// The values of `SET (a, b) = row`.
fn fields_of(row: Expr, count: usize) -> Result<Vec<Expr>> {
    match row {
        Expr::Tuple(values) => Ok(values),
        Expr::Function(call) if call.name.to_string().eq_ignore_ascii_case("row") => match &call.args {
            FunctionArguments::List(list) => plain_arguments(&list.args).ok_or_else(|| unsupported(&call)),
            _ => Err(unsupported(&call)),
        },
        Expr::Subquery(rows) => {
            // The names of its columns are checked against their number as any list of aliases is.
            let names = (0..count).map(|index| format!("c{index}")).collect::<Vec<_>>().join(", ");
            let field = |index| {
                let sql = format!("SELECT c{index} FROM (SELECT 1) AS fields ({names})");
                Expr::Subquery(query_over(&sql, rows.clone()))
            };
            Ok((0..count).map(field).collect())
        }
        _ => Err(Code::Unsupported
            .error("source for a multiple-column UPDATE item must be a sub-SELECT or ROW() expression")),
    }
}

/// Whether two copies of a subquery might give different rows. It is resolved, and so has its views written out.
fn may_differ(subquery: &Expr) -> bool {
    struct Choices;
    fn stop_if(is_found: bool) -> ControlFlow<()> {
        if is_found { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
    }
    impl Visitor for Choices {
        type Break = ();

        fn pre_visit_query(&mut self, query: &Query) -> ControlFlow<()> {
            stop_if(query.limit_clause.is_some() || query.fetch.is_some())
        }

        fn pre_visit_select(&mut self, select: &Select) -> ControlFlow<()> {
            stop_if(matches!(select.distinct, Some(Distinct::On(_))))
        }

        fn pre_visit_expr(&mut self, expr: &Expr) -> ControlFlow<()> {
            stop_if(matches!(expr, Expr::Function(call) if call.over.is_some()))
        }
    }
    subquery.visit(&mut Choices).is_break() || is_volatile(subquery)
}

fn is_default(value: &Expr) -> bool {
    match value {
        Expr::Identifier(word) => word.quote_style.is_none() && word.value.eq_ignore_ascii_case("default"),
        Expr::Nested(inner) => is_default(inner),
        _ => false,
    }
}

pub(super) fn stored(value: Expr, column: &Column) -> Expr {
    cast(value, sql_type(column))
}
