//! Views. Creating a materialized one only records it: workers build its rollup in the background, and until then
//! queries compute the same from the rows.

use std::sync::Arc;

use arrow::datatypes::{FieldRef, Schema};
use berth_binder::types::Type;
use berth_catalog::{Object, Premise, Snapshot};
use berth_coordinator::{DefinedView, Source};
use berth_types::{Code, Column, Name, RelationKind, Result, TEMPORARY, Table};
use berth_writer::TableSpec;

use super::tables::named_columns;
use super::{Outcome, Session, check_new_name, done};
use crate::sql::ViewStatement;

/// Each is tried for every query of its table that is planned, and is built by every replica.
const VIEWS_OF_A_TABLE_MAX: usize = 64;
const VIEWS_OF_A_READER_MAX: usize = 16;
/// Every worker is sent every definition.
const DEFINITION_BYTES_MAX: usize = 64 << 10;

impl ViewStatement {
    pub fn tag(&self) -> &'static str {
        match self {
            ViewStatement::Create { .. } => "CREATE MATERIALIZED VIEW",
            ViewStatement::CreatePlain { .. } => "CREATE VIEW",
            ViewStatement::Refresh(_) => "REFRESH MATERIALIZED VIEW",
        }
    }
}

impl Session {
    pub(super) async fn view_statement(&mut self, statement: &ViewStatement) -> Result<Outcome> {
        let snapshot = self.newest().await?;
        match statement {
            ViewStatement::Create { sql, .. } | ViewStatement::CreatePlain { sql, .. }
                if sql.len() > DEFINITION_BYTES_MAX =>
            {
                return Err(Code::TooComplex.error("a view's query may have 64 KiB"));
            }
            ViewStatement::Create { name, if_not_exists: true, .. } if self.is_taken(name, &snapshot)? => {
                let schema = self.schema_for_new(name.schema.as_deref(), &snapshot)?;
                if !schema.starts_with(TEMPORARY) {
                    self.check(&snapshot, |rights| rights.check_place(&schema, &name.table, &snapshot))?;
                }
                self.notices.push(format!("relation \"{name}\" already exists, skipping"))
            }
            ViewStatement::Create { name, columns, if_not_exists, sql } => {
                let (coordinator, settings) = (
                    self.frontend.coordinator.clone(),
                    &self.settings.query.clone().at(self.transaction.times),
                );
                let defined = coordinator.define_view(&self.login.name, sql, settings, self.edits()).await;
                let defined = self.concealing(defined, Source::sql(sql), settings, None).await?;
                self.check_sources(&defined.description.named, &snapshot)?;
                let spec = view_spec(name, columns, &defined)?;
                let room = self.room_for_view(&defined.view.fact_table().name).await?;
                if let Some(table) = self.create_table(&spec, *if_not_exists).await? {
                    self.writes().rely_on([room]);
                    coordinator.note_view(table.id, defined);
                }
            }
            ViewStatement::CreatePlain { name, columns, or_replace, sql } => {
                self.create_plain_view(name, columns, *or_replace, sql, &snapshot).await?
            }
            ViewStatement::Refresh(name) => {
                _ = self.relation_named(&snapshot, name, Some(RelationKind::MaterializedView))?
            }
        }
        // Its own transaction could read it before the commit refuses it.
        self.frontend.coordinator.catalog().cached().as_edited(self.edits())?.check_no_view_of_history()?;
        Ok(done(statement.tag()))
    }

    fn is_taken(&mut self, name: &Name, snapshot: &Snapshot) -> Result<bool> {
        let schema = self.schema_for_new(name.schema.as_deref(), snapshot)?;
        Ok(snapshot.check_name_is_free(&schema, &name.table).is_err())
    }

    async fn create_plain_view(
        &mut self,
        name: &Name,
        names: &[String],
        or_replace: bool,
        sql: &str,
        snapshot: &Snapshot,
    ) -> Result<()> {
        let (coordinator, settings) =
            (&self.frontend.coordinator, &self.settings.query.clone().at(self.transaction.times));
        let defined = coordinator.define_plain_view(&self.login.name, (sql, None), settings, snapshot).await;
        let (view, description) = self.concealing(defined, Source::sql(sql), settings, None).await?;
        self.check_seen(&description.named)?;
        self.check(snapshot, |rights| rights.check_plain_sources(&view.sources, snapshot))?;
        names.iter().try_for_each(|name| check_new_name(name))?;
        let columns = view_columns(&description.schema, names, RelationKind::View)?;
        // As in PostgreSQL, a view of a temporary table is temporary.
        let is_temporary =
            view.sources.iter().any(|source| snapshot.tables[&source.binding.key].table.is_temporary());
        let written = name.schema.as_deref().or(is_temporary.then_some(TEMPORARY));
        if is_temporary && written != Some(TEMPORARY) {
            return Err(
                Code::InvalidDefinition.error("cannot create temporary relation in non-temporary schema")
            );
        }
        let placed =
            Name { schema: Some(self.schema_for_new(written, snapshot)?), table: name.table.clone() };
        let spec = TableSpec {
            name: name.table.clone(),
            schema: placed.schema.clone(),
            columns,
            replicated: true,
            plain_view: Some(view),
            ..TableSpec::default()
        };
        match self.relation_named(snapshot, &placed, Some(RelationKind::View)) {
            Ok(before) if or_replace => {
                self.check_create(&spec, snapshot)?;
                spec.check_columns()?;
                spec.columns.iter().skip(before.columns.len()).try_for_each(|it| check_new_name(&it.name))?;
                let mut columns = spec.columns;
                if before.columns.iter().zip(&columns).any(|(old, new)| old.name != new.name) {
                    return Err(Code::InvalidDefinition
                        .error("cannot drop, rename or change the columns of a view by replacing it"));
                }
                let (coordinator, settings) =
                    (&self.frontend.coordinator, &self.settings.query.clone().at(self.transaction.times));
                let replacing = (sql, Some(before.clone()));
                let (view, _) =
                    coordinator.define_plain_view(&self.login.name, replacing, settings, snapshot).await?;
                columns[..before.columns.len()].clone_from_slice(&before.columns);
                let after = Table { columns, plain_view: Some(Box::new(view)), ..Table::clone(&before) };
                self.writes().alter_table(before, Arc::new(after));
                Ok(())
            }
            Err(other_kind) if or_replace && other_kind.code == Code::WrongObjectType => Err(other_kind),
            _ => {
                let spec = TableSpec { schema: written.map(str::to_owned), ..spec };
                self.create_table(&spec, false).await.map(drop)
            }
        }
    }

    /// Stores resolved those views and defaults that an earlier build has left as they were written, if they are
    /// `wanted`. One that this build cannot read stays as it is. Their creators' zones were not stored, so this
    /// session's stands in for them.
    pub(super) async fn convert_definitions(&mut self, wanted: impl Fn(&Table) -> bool) -> Result<()> {
        let snapshot = self.newest().await?;
        let tables = snapshot.tables.values().map(|state| &state.table);
        let is_due = |table: &&Arc<Table>| table.has_written_sql() && !table.is_temporary() && wanted(table);
        for table in Vec::from_iter(tables.filter(is_due)) {
            let zone = self.settings.time_zone().clone();
            match self.frontend.coordinator.reprinted(&self.login.name, table, &snapshot.tables, zone).await?
            {
                Ok(converted) => self.writes().alter_table(table.clone(), Arc::new(converted)),
                Err(error) => self.notices.push(format!(
                    "the definition of {} \"{}\" stays as it was written: {error}",
                    table.kind(),
                    table.name
                )),
            }
        }
        Ok(())
    }

    /// Other transactions may take as many of the table's places as this one leaves.
    async fn room_for_view(&mut self, fact: &str) -> Result<Premise> {
        let edited = self.newest().await?;
        let creator = self.login.principal.as_ref().map(|principal| &*principal.name);
        let left = places_left(fact, creator, &edited)?;
        let committed = self.transaction.seen.last().expect("it was just consulted");
        Ok(Premise::Views { table: fact.to_owned(), most: committed.views_of(fact).len() + left })
    }
}

fn view_spec(name: &Name, names: &[String], defined: &DefinedView) -> Result<TableSpec> {
    let DefinedView { view, description, .. } = defined;
    if view.sources.iter().any(|source| source.table.is_temporary()) {
        return Err(Code::Unsupported.error("materialized views must not use temporary tables or views"));
    }
    Ok(TableSpec {
        name: name.table.clone(),
        schema: name.schema.clone(),
        columns: view_columns(&description.schema, names, RelationKind::MaterializedView)?,
        replicated: true,
        view: Some(view.clone()),
        ..TableSpec::default()
    })
}

/// A materialized view's rows pass through its columns, so there a numeric stays the decimal that it is computed as.
fn view_columns(outputs: &Schema, names: &[String], kind: RelationKind) -> Result<Vec<Column>> {
    let typed = |(column, output): (Column, &FieldRef)| {
        let stays = kind == RelationKind::MaterializedView && output.data_type().is_decimal();
        let declared = Type::of_field(output).column(&column.name);
        declared.filter(|_| !stays).unwrap_or(column)
    };
    Ok(named_columns(outputs, names.iter())?.into_iter().zip(outputs.fields()).map(typed).collect())
}

/// After one more. Those who own the table have their places, and those who only read it have theirs. None stands for
/// the admins.
fn places_left(fact: &str, creator: Option<&str>, snapshot: &Snapshot) -> Result<usize> {
    let Some(table) = snapshot.tables.get(fact).map(|state| Object::Table(state.table.id)) else {
        return Ok(0);
    };
    let owns = |role: Option<&str>| role.is_none_or(|role| snapshot.access.rights_of(role).owns(&table));
    let owners = snapshot.views_of(fact).iter().map(|&view| snapshot.access.table(view).owner.as_deref());
    let alike = Vec::from_iter(owners.filter(|&owner| owns(owner) == owns(creator)));
    let left = |taken: usize, most: usize, whose: &str| {
        most.checked_sub(taken + 1).ok_or_else(|| {
            Code::TooComplex
                .error(format!("table \"{fact}\" has {most} materialized views of {whose}: drop one first"))
        })
    };
    let Some(reader) = creator.filter(|_| !owns(creator)) else {
        return left(alike.len(), VIEWS_OF_A_TABLE_MAX, "its owner");
    };
    let own = alike.iter().filter(|&&owner| owner == creator).count();
    Ok(left(own, VIEWS_OF_A_READER_MAX, reader)?.min(left(alike.len(), VIEWS_OF_A_TABLE_MAX, "its readers")?))
}
