//! The values of columns' defaults, for statements that have no plan of their own to compute them in.

use arrow::array::ArrayRef;
use berth_coordinator::Mode;
use berth_planner::Standalone;
use berth_types::{Code, Column, Constant, Error, Result, StoredSql};
use tokio_util::sync::CancellationToken;

use super::{Parameters, Session};
use crate::copy::convert;
use crate::rows::Rows;
use crate::sql::{Query, Reads};

#[derive(Clone, Default)]
pub struct Computed {
    /// `None` is NULL.
    pub value: Option<Constant>,
    /// If so, `value` is good for one row only.
    pub is_volatile: bool,
}

impl Session {
    /// Checks each column's new default, and computes it.
    pub(super) async fn defaults(
        &mut self,
        columns: &[&Column],
        cancel: &CancellationToken,
    ) -> Result<Vec<Computed>> {
        self.computed(columns, Reads::Tables, cancel).await
    }

    /// The same, for those that a table already has.
    pub(super) async fn stored_defaults(
        &mut self,
        columns: &[&Column],
        cancel: &CancellationToken,
    ) -> Result<Vec<Computed>> {
        self.computed(columns, Reads::StoredDefaults, cancel).await
    }

    async fn computed(
        &mut self,
        columns: &[&Column],
        reads: Reads,
        cancel: &CancellationToken,
    ) -> Result<Vec<Computed>> {
        if columns.iter().all(|column| column.default.is_none()) {
            return Ok(vec![Computed::default(); columns.len()]);
        }
        // Each by itself, before they are joined into one text.
        let texts = columns.iter().map(|column| text_of(column).to_owned()).collect();
        let volatile =
            self.frontend.coordinator.check_standalone(&self.login.name, texts, Standalone::Default).await?;
        // Kept, for its charge.
        let mut rows = self.draw_defaults(columns, 1, reads, cancel).await?;
        let row = rows.next(u64::MAX).await?.ok_or_else(|| Error::internal("a default has no value"))?;
        let computed = |((values, column), is_volatile): ((_, &&Column), _)| {
            Ok(Computed { value: self.first_as_stored(values, column)?, is_volatile })
        };
        row.columns().iter().zip(columns).zip(volatile).map(computed).collect()
    }

    /// What a column stores for an expression that the binder has printed, and that reads no row.
    pub(super) async fn value_for(
        &mut self,
        column: &Column,
        sql: &str,
        parameters: &Parameters,
        cancel: &CancellationToken,
    ) -> Result<Option<Constant>> {
        let text = format!("SELECT CAST(({sql}) AS {})", written_type(column).sql());
        let query = Query { text, reads: Reads::TablesAndSession, mode: Mode::Run };
        let parameters = Parameters::new(parameters.values.clone(), parameters.declared.clone());
        // It is no write of its own, for `system.queries`.
        let lead = self.transaction.listed_writes.lead.take();
        let rows = self.rows(&query, &parameters, cancel).await;
        self.transaction.listed_writes.lead = lead;
        let mut rows = rows?;
        let row = rows.next(u64::MAX).await?.ok_or_else(|| Error::internal("a constant has no value"))?;
        self.first_as_stored(row.column(0), column)
    }

    fn first_as_stored(&self, values: &ArrayRef, column: &Column) -> Result<Option<Constant>> {
        let stored = convert(values, &Column { nullable: true, ..column.clone() }, self.settings.time_zone());
        Constant::first_of(&stored.map_err(|misfit| Error::at(misfit.error, &column.name))?)
    }

    /// Gives a new default the text that the catalog is to keep.
    pub(super) async fn resolve_default(&self, column: &mut Column) -> Result<()> {
        if column.default.is_some() {
            let settings = self.settings.query.clone().at(self.transaction.times);
            let resolved = self.frontend.coordinator.define_default(&self.login.name, column, &settings);
            column.default = Some(resolved.await?);
        }
        Ok(())
    }

    /// `count` rows of them, once they are [checked](Session::defaults).
    pub(super) async fn draw_defaults(
        &mut self,
        columns: &[&Column],
        count: usize,
        reads: Reads,
        cancel: &CancellationToken,
    ) -> Result<Rows> {
        let value =
            |column: &&Column| format!("CAST(({}) AS {})", text_of(column), written_type(column).sql());
        let mut text = format!("SELECT {}", columns.iter().map(value).collect::<Vec<_>>().join(", "));
        if count != 1 {
            text += &format!(" FROM generate_series(1, {count})");
        }
        self.rows(&Query { text, reads, mode: Mode::Run }, &Default::default(), cancel).await
    }

    /// ADD COLUMN touches no row, so all that there are get one value.
    pub(super) async fn default_of_old_rows(
        &mut self,
        column: &Column,
        cancel: &CancellationToken,
    ) -> Result<Option<Constant>> {
        match self.defaults(&[column], cancel).await?.remove(0) {
            Computed { value, is_volatile: false } => Ok(value),
            _ => Err(Code::Unsupported.error(format!(
                "ADD COLUMN does not support the default of \"{}\", as {} differs from row to row: add the column, \
                 then SET DEFAULT and UPDATE",
                column.name,
                text_of(column)
            ))),
        }
    }
}

/// What a value is cast to on its way into `column`. It is fitted to the modifier later, since a cast would cut a text.
fn written_type(column: &Column) -> berth_binder::types::Type {
    let plain = berth_binder::types::Type::of_form(&column.data_type());
    match column.modifier {
        Some(berth_types::Modifier::Unrounded(_)) => plain.unmodified(),
        // A cast to text would drop its last spaces.
        Some(berth_types::Modifier::Bpchar) => berth_binder::types::Type::of_column(column),
        _ => plain,
    }
}

fn text_of(column: &Column) -> &str {
    StoredSql::of(column.default.as_deref().unwrap_or("NULL")).1
}
