//! The rows of an INSERT that come from a query.
//!
//! Upstream bug: DataFusion gives the target table's types to every VALUES list anywhere in an INSERT, so
//! `INSERT INTO ints SELECT x * 10 FROM (VALUES (1.5)) v(x)` would store 20. Any source but the INSERT's own list
//! is therefore bound by itself, and then cast.

use berth_types::Table;
use datafusion::common::{Column, Result, ScalarValue, not_impl_err};
use datafusion::logical_expr::{Expr, ExprSchemable, LogicalPlan, LogicalPlanBuilder, lit};
use datafusion::sql::sqlparser::ast::Statement;

use crate::ast::{folded, is_plain_values, query};

/// An INSERT's bound query, and the columns that it fills: all of them in order, if none is named.
pub struct InsertedQuery {
    rows: LogicalPlan,
    columns: Vec<String>,
}

impl InsertedQuery {
    /// Leaves a row of NULLs in the query's place, so that the binder can still check the rest of the INSERT.
    pub fn take(
        statement: &mut Statement,
        bind: impl FnOnce(Statement) -> Result<LogicalPlan>,
    ) -> Result<Option<InsertedQuery>> {
        let Statement::Insert(insert) = statement else { return Ok(None) };
        let Some(source) = insert.source.take_if(|source| !is_plain_values(source)) else { return Ok(None) };
        let rows = bind(Statement::Query(source))?;
        if rows.schema().fields().is_empty() {
            return not_impl_err!("an INSERT of rows with no columns");
        }
        let nulls = vec!["NULL"; rows.schema().fields().len()];
        insert.source = Some(query(&format!("VALUES ({})", nulls.join(", "))));
        let names = insert.columns.iter().filter_map(|name| name.0.first()?.as_ident());
        Ok(Some(InsertedQuery { rows, columns: names.map(folded).collect() }))
    }

    /// With every column of `table`.
    pub fn into_rows_of(self, table: &Table) -> Result<LogicalPlan> {
        let given = self.rows.schema().clone();
        let value = |(position, column): (usize, &berth_types::Column)| {
            let from = match self.columns.is_empty() {
                true => Some(position),
                false => self.columns.iter().position(|name| *name == column.name),
            };
            let value = from.map_or(lit(ScalarValue::Null), |from| {
                Expr::Column(Column::from(given.qualified_field(from)))
            });
            Ok(value.cast_to(&column.kind.arrow(), &given)?.alias(&column.name))
        };
        let values = table.columns.iter().enumerate().map(value).collect::<Result<Vec<_>>>()?;
        LogicalPlanBuilder::from(self.rows).project(values)?.build()
    }
}
