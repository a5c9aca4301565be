//! The values that a statement gives to columns: SET lists, column lists and DEFAULT.

use crate::ast::folded;
use berth_sql::literals::PLAIN_NUMERIC;
use berth_types::{Code, Column, Modifier, Result};
use datafusion::sql::sqlparser::ast::{self, Assignment, AssignmentTarget, FunctionArguments, ObjectName};

use super::rows::{Rows, bare, derived, over_rows};
use super::{Rewriter, syntax};
use crate::bind::expr::Bound;
use crate::bind::{Binder, Place, Scope, unsupported};
use crate::functions::internal::{FIRST, ONLY_ROW};
use crate::tree::{Body, Expr, Grouping, JoinKind, Kind};
use crate::types::Type;

impl Binder<'_> {
    /// As a new row has it.
    pub(in crate::bind) fn default_of(&mut self, column: &Column) -> Result<Expr> {
        let value = self.stored_default(column)?;
        self.assign(value.into(), written_type(column), &column.name)
    }
}

impl Rewriter<'_, '_> {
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
    pub(super) fn filled(&mut self, names: &[ObjectName], width: usize) -> Result<Vec<usize>> {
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
        self.needs.inserted.extend(&positions);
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
        self.binder.default_of(&self.table.columns[position])
    }

    /// What the client wrote for a column, which may be DEFAULT, as a new row has it.
    pub(super) fn assigned(&mut self, position: usize, value: &ast::Expr, scope: &mut Scope) -> Result<Expr> {
        if is_default(value) {
            return self.default(position);
        }
        let bind =
            |binder: &mut Binder| binder.at(Place::plain("the value of a column"), |it| it.expr(value));
        let value = self.binder.within(scope, bind)?;
        self.stored(position, value).inspect(|value| self.note_read(scope, value))
    }

    /// Keys are compared, and rows returned, as they will be stored.
    pub(super) fn stored(&mut self, position: usize, value: Bound) -> Result<Expr> {
        let column = &self.table.columns[position];
        self.binder.assign(value, written_type(column), &column.name)
    }

    /// A whole row: `old` after a SET list. If that [has a row's subquery](has_row_subquery), `rows` must be nested.
    /// `is_updated` tells the rows that it is for, unless all are.
    pub(super) fn updated(
        &mut self,
        old: Vec<Option<Expr>>,
        assignments: &[Assignment],
        rows: &mut Rows,
        is_updated: Option<&Expr>,
    ) -> Result<Vec<Expr>> {
        let kept = old.into_iter().enumerate().filter_map(|(position, value)| Some((position, value?)));
        let mut given =
            kept.map(|(at, value)| Ok((at, self.stored(at, value.into())?))).collect::<Result<Vec<_>>>()?;
        let mut named = Vec::<usize>::new();
        for (positions, value) in self.set_list(assignments)? {
            self.sets_key |= positions.iter().any(|position| self.table.primary_key.contains(position));
            named.extend(&positions);
            match (&positions[..], value) {
                (&[position], value) => {
                    given.push((position, self.assigned(position, value, &mut rows.scope)?))
                }
                (_, ast::Expr::Subquery(subquery)) => {
                    for (&position, value) in
                        positions.iter().zip(self.only_row(subquery, positions.len(), rows, is_updated)?)
                    {
                        given.push((position, self.stored(position, value.into())?));
                    }
                }
                _ => unreachable!("only a subquery sets several columns"),
            }
        }
        // The error for a duplicate quotes the whole key.
        let (set, kept): (Vec<usize>, Vec<_>) =
            self.table.primary_key.iter().partition(|at| named.contains(at));
        self.needs.read.extend(kept.into_iter().filter(|_| !set.is_empty()));
        self.needs.updated.extend(named);
        self.with_defaults(given.into_iter())
    }

    /// The values of a subquery's one row, or NULLs. It is joined to `rows`, so that all are of one evaluation.
    fn only_row(
        &mut self,
        subquery: &ast::Query,
        width: usize,
        rows: &mut Rows,
        is_updated: Option<&Expr>,
    ) -> Result<Vec<Expr>> {
        let mut found = self.binder.within(&mut rows.scope, |binder| binder.query(subquery))?;
        self.note_used(&rows.scope, &found.used_columns());
        if found.columns.len() != width {
            return Err(other_width());
        }
        let shown = is_updated.and_then(|is_updated| rows.only_if(self.binder, is_updated, &mut found));
        let inputs = self.binder.copies(&found.columns);
        let total = |function, arguments, of| Expr {
            kind: Kind::Aggregate(over_rows(function, arguments).into()),
            of,
        };
        let firsts =
            inputs.iter().map(|input| (input.name.clone(), total(&FIRST, vec![input.value()], input.of)));
        let totals =
            firsts.chain([("count".to_owned(), total(bare("count"), Vec::new(), Type::INT8))]).collect();
        let mut from = derived(found, "found", inputs, shown.is_some());
        if let Some(shown) = shown {
            from = shown.join(JoinKind::Inner, from, None);
        }
        let mut row = Rows::new(Some(from), Scope::default()).select(self.binder, totals);
        if let Body::Select(select) = &mut row.body {
            select.grouping = Some(Grouping { keys: Vec::new(), sets: None });
        }
        let columns = self.binder.copies(&row.columns);
        let only = |column: &crate::tree::Column| Expr {
            kind: Kind::Call(&ONLY_ROW, vec![columns[width].value(), column.value()]),
            of: column.of,
        };
        let values = columns[..width].iter().map(only).collect();
        rows.cross_join(derived(row, "row", columns, true));
        Ok(values)
    }

    /// Each column with its value, as it was written. Several that one subquery sets stay together.
    pub(super) fn set_list<'s>(
        &self,
        assignments: &'s [Assignment],
    ) -> Result<Vec<(Vec<usize>, &'s ast::Expr)>> {
        let (mut list, mut set) = (Vec::new(), Vec::new());
        for Assignment { target, value } in assignments {
            let (names, is_row) = match target {
                AssignmentTarget::ColumnName(name) => (std::slice::from_ref(name), false),
                AssignmentTarget::Tuple(names) => (&names[..], true),
            };
            let first = set.len();
            for name in names {
                let position = self.position(name)?;
                if set.contains(&position) {
                    return Err(syntax(format!("multiple assignments to same column {name}")));
                }
                set.push(position);
            }
            if !is_row || matches!(value, ast::Expr::Subquery(_)) {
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
        matches!((&each.target, &each.value), (AssignmentTarget::Tuple(_), ast::Expr::Subquery(_)))
    };
    assignments.iter().any(is_one)
}

fn other_width() -> berth_types::Error {
    syntax("number of columns does not match number of values")
}

/// The values of `SET (a, b) = row`.
fn fields_of(row: &ast::Expr) -> Result<Vec<&ast::Expr>> {
    match row {
        ast::Expr::Tuple(values) => Ok(values.iter().collect()),
        ast::Expr::Function(call @ ast::Function { args: FunctionArguments::List(list), .. })
            if call.name.to_string().eq_ignore_ascii_case("row") =>
        {
            let fields = list.args.iter().map(|argument| match argument {
                ast::FunctionArg::Unnamed(ast::FunctionArgExpr::Expr(field)) => Ok(field),
                _ => Err(unsupported(call)),
            });
            fields.collect()
        }
        _ => Err(Code::Unsupported
            .error("source for a multiple-column UPDATE item must be a sub-SELECT or ROW() expression")),
    }
}

fn is_default(value: &ast::Expr) -> bool {
    match value {
        ast::Expr::Identifier(word) => {
            word.quote_style.is_none() && word.value.eq_ignore_ascii_case("default")
        }
        ast::Expr::Nested(inner) => is_default(inner),
        _ => false,
    }
}

/// That of a column's value in a new row. The writer refuses a number that an unrounded column has too few places for.
pub(super) fn written_type(column: &Column) -> Type {
    let of = Type::of_column(column);
    let is_unrounded =
        matches!(column.modifier, Some(Modifier::Unrounded(_))) || column.kind == PLAIN_NUMERIC;
    if is_unrounded { of.unmodified() } else { of }
}
