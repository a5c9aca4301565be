//! CREATE TABLE, and DROP of a table or a view.

use std::collections::{BTreeSet, HashSet};
use std::sync::Arc;

use arrow::datatypes::{FieldRef, Schema};
use berth_binder::types::{Base, Type};
use berth_catalog::Snapshot;
use berth_coordinator::{Answer, Request, Site};
use berth_sql::functions::modifiers::LENGTH_MAX;
use berth_sql::literals::PLAIN_NUMERIC;
use berth_sql::storing::{Form, Target};
use berth_sql::values::column_for;
use berth_types::{
    Code, Column, ColumnType, Head, Layout, Modifier, Name, RelationKind, Result, Table, Textual,
};
use berth_writer::{Effects, TableSpec};
use tokio_util::sync::CancellationToken;

use super::change::copied_deletes::Sources;
use super::{Outcome, Parameters, Session, check_new_name, done};
use crate::rows::Rows;
use crate::sql::{Query, Reads};

/// What builds up to fcc8f3c made of a plain numeric.
const FIRST_PLAIN_NUMERIC: ColumnType = ColumnType::Decimal { precision: 38, scale: FIRST_PLACES };
const FIRST_PLACES: i8 = 10;

/// The rows of a CREATE TABLE AS, when their columns are known.
enum Filling {
    Rows(Box<Rows>),
    Answer(Box<Answer>),
    /// It runs once the table is there.
    OnWorkers(Box<Request>),
}

/// The columns of a table that can hold such rows.
pub fn columns_for(schema: &Schema) -> Result<Vec<Column>> {
    let column = |field: &FieldRef| {
        let (name, data_type) = (field.name().clone(), field.data_type());
        let unfit = || {
            Code::Unsupported.error(format!("column {name} of type {data_type} cannot be stored: cast it"))
        };
        column_for(&name, data_type).ok_or_else(unfit)
    };
    schema.fields().iter().map(column).collect()
}

/// For a view, which may name the first of them.
pub(super) fn named_columns<'a>(
    schema: &Schema,
    names: impl ExactSizeIterator<Item = &'a String>,
) -> Result<Vec<Column>> {
    let columns = columns_for(schema)?.into_iter().zip(column_names(schema, names)?);
    Ok(columns.map(|(column, name)| Column { name, ..column }).collect())
}

/// Those that are `given`, and then the outputs' own.
fn column_names<'a>(
    outputs: &Schema,
    given: impl ExactSizeIterator<Item = &'a String>,
) -> Result<Vec<String>> {
    let rest = outputs.fields().get(given.len()..);
    let rest = rest.ok_or_else(|| Code::Syntax.error("too many column names were specified"))?;
    Ok(given.cloned().chain(rest.iter().map(|field| field.name().clone())).collect())
}

/// Makes a decimal of a plain numeric. It refuses a value that it would have to round.
pub(super) fn narrow_numeric(column: &mut Column) {
    match column.textual {
        _ if column.modifier.is_some() => return,
        Some(Textual::Numeric) => (column.kind, column.textual) = (PLAIN_NUMERIC, None),
        Some(Textual::NumericArray) => column.textual = Some(Textual::Array(PLAIN_NUMERIC)),
        _ => return,
    }
    if let ColumnType::Decimal { scale, .. } = PLAIN_NUMERIC {
        column.modifier = Some(Modifier::Unrounded(scale as u32));
    }
}

/// A column of a table that is made from a query. It has the output's type, with its modifier.
fn column_like(output: &FieldRef, name: &str) -> Result<Column> {
    let of = Type::of_field(output);
    // No column has that many digits, and a plain numeric keeps them all.
    let column = of.column(name).or_else(|| of.unmodified().column(name));
    column.ok_or_else(|| {
        Code::Unsupported.error(format!("column {name} of type {of} cannot be stored: cast it"))
    })
}

/// The columns of the bucket key in whose place the table's group has one of this `kind`.
fn keys_beside(spec: &TableSpec, snapshot: &Snapshot, kind: ColumnType) -> Option<Vec<usize>> {
    let peer = &snapshot.tables_in(snapshot.group_named(spec.colocate_with.as_ref()?)?).next()?.table;
    let Layout::Bucketed { key, .. } = &peer.layout else { return None };
    let pairs = spec.bucket_key().ok()?.into_iter().zip(key);
    Some(pairs.filter(|(_, at)| peer.columns[**at].kind == kind).map(|(own, _)| own).collect())
}

impl Session {
    /// A table or a view, found on the search path. It must be of `kind`, if that is given.
    pub(super) fn relation_named(
        &self,
        snapshot: &Snapshot,
        name: &Name,
        kind: Option<RelationKind>,
    ) -> Result<Arc<Table>> {
        let found = self.settings.query.search_path().find(name, &snapshot.tables);
        let table = &found.ok_or_else(|| name.missing(kind.unwrap_or(RelationKind::Table)))?.table;
        match kind.filter(|kind| *kind != table.kind()) {
            Some(kind) => {
                self.check_known(table, snapshot)?;
                Err(Code::WrongObjectType
                    .error(format!("\"{name}\" is not a {kind}, but a {}", table.kind())))
            }
            None => Ok(table.clone()),
        }
    }

    /// One whose rows can be changed.
    pub(super) fn table_named(&self, snapshot: &Snapshot, name: &Name) -> Result<Arc<Table>> {
        let table = self.relation_named(snapshot, name, None)?;
        table.check_writable().or_else(|error| self.check_known(&table, snapshot).and(Err(error)))?;
        snapshot.refuse_change_of_found(table.id)?;
        Ok(table)
    }

    /// As of now: another coordinator may just have made it, or made it again.
    pub(super) async fn table_to_write(&mut self, name: &Name) -> Result<Arc<Table>> {
        let snapshot = self.snapshot().await?;
        self.table_named(&snapshot, name)
    }

    pub(super) async fn vacuum(&mut self, names: &[Name]) -> Result<Outcome> {
        let snapshot = self.newest().await?;
        let mut tables =
            names.iter().map(|name| Ok(self.table_named(&snapshot, name)?.id)).collect::<Result<Vec<_>>>()?;
        if names.is_empty() {
            // One that has no rows left may still have their bytes on the disks.
            let written = snapshot.tables.values().filter(|it| {
                it.buckets.iter().any(|it| it.head != Head::EMPTY) || snapshot.has_images(it.table.id)
            });
            tables.extend(written.map(|state| state.table.id));
        }
        // A copy can fail others' transactions, so it is made only of a table that is named.
        let unnamed = snapshot.tables.values().filter(|it| names.is_empty() && snapshot.owes_copy(&it.table));
        self.notices.extend(unnamed.map(|it| {
            format!(
                "table \"{}\" keeps a dropped column on the disks, until a VACUUM names it",
                it.table.name
            )
        }));
        drop(snapshot);
        let mut left = Vec::new();
        for table in &mut tables[..names.len()] {
            left.extend(Box::pin(self.leave_dropped_columns_behind(table)).await?);
        }
        self.frontend.coordinator.controller().vacuum(&tables).await?;
        let snapshot = self.frontend.coordinator.catalog().cached();
        let present = || tables.iter().filter_map(|table| Some(snapshot.present_of(*table)?.id));
        let rows = BTreeSet::from_iter(present().flat_map(|table| snapshot.names_with_lost_rows(table)));
        let columns =
            BTreeSet::from_iter(present().flat_map(|table| snapshot.names_with_dropped_columns(table)));
        for (names, what) in [(rows, "deleted rows"), (columns, "a dropped column")] {
            let tell = |name| format!("snapshot \"{name}\" keeps {what} on the disks, until it is dropped");
            left.extend(names.into_iter().map(tell));
        }
        if self.settings.drops_notices && !left.is_empty() {
            return Err(
                Code::DependentObjects.error(format!("VACUUM has done all else, but {}", left.join("; ")))
            );
        }
        self.notices.extend(left);
        Ok(done("VACUUM"))
    }

    /// CREATE TABLE with a list of columns.
    pub(super) async fn create_declared(
        &mut self,
        mut spec: TableSpec,
        if_not_exists: bool,
        cancel: &CancellationToken,
    ) -> Result<Outcome> {
        let snapshot = self.newest().await?;
        self.keep_to_earlier_keys(&mut spec, &snapshot);
        drop(snapshot);
        for column in &mut spec.columns {
            self.resolve_default(column).await?;
        }
        self.defaults(&Vec::from_iter(&spec.columns), cancel).await?;
        self.create_table(&spec, if_not_exists).await.map(|_| done("CREATE TABLE"))
    }

    /// A plain numeric must hash as the one that it is colocated with.
    fn keep_to_earlier_keys(&mut self, spec: &mut TableSpec, snapshot: &Snapshot) {
        for at in keys_beside(spec, snapshot, FIRST_PLAIN_NUMERIC).unwrap_or_default() {
            let column = &mut spec.columns[at];
            if column.textual == Some(Textual::Numeric) {
                (column.kind, column.textual) = (FIRST_PLAIN_NUMERIC, None);
                column.modifier = Some(Modifier::Unrounded(FIRST_PLACES as u32));
                self.notices.push(format!(
                    "column \"{}\" is made with 28 digits before its point and 10 after it, as the key that it is colocated with",
                    column.name
                ));
            }
        }
    }

    /// None if it was there already.
    pub(super) async fn create_table(
        &mut self,
        spec: &TableSpec,
        if_not_exists: bool,
    ) -> Result<Option<Arc<Table>>> {
        let snapshot = self.newest().await?;
        let mut spec = TableSpec {
            schema: Some(self.schema_for_new(spec.schema.as_deref(), &snapshot)?),
            owner: self.login.principal.as_ref().map(|principal| principal.name.to_string()),
            ..spec.clone()
        };
        let hashed_as_decimals = keys_beside(&spec, &snapshot, PLAIN_NUMERIC).unwrap_or_default();
        // A key's equal numbers must have one text. A first column that nobody chose as the bucket key need not.
        let is_chosen = !spec.bucket_by.is_empty() || spec.colocate_with.is_some();
        let bucket_key = spec.bucket_key().ok().filter(|_| is_chosen).unwrap_or_default();
        for (at, column) in spec.columns.iter_mut().enumerate() {
            // Versions are compared as they are stored, and the texts of numbers are in another order.
            let is_version = spec.version_by.as_ref() == Some(&column.name);
            if is_version || hashed_as_decimals.contains(&at) {
                narrow_numeric(column);
            }
            if is_version && column.is_plain_numeric() {
                return Err(Code::Unsupported.error("a version_by column may have at most 38 digits"));
            }
            if column.modifier.is_some()
                || !(bucket_key.contains(&at) || spec.primary_key.contains(&column.name))
            {
                column.textual = column.textual.map(Textual::scaled);
            }
        }
        let spec = &spec;
        let names = || spec.columns.iter().map(|column| &column.name).chain([&spec.name]);
        names().chain(&spec.colocate_with).try_for_each(|name| check_new_name(name))?;
        // Flight SQL or a query's alias can give one, and no statement of a dump could name it.
        if names().any(String::is_empty) {
            return Err(Code::Syntax.error("the name of a table or a column cannot be empty"));
        }
        self.check_create(spec, &snapshot)?;
        match self.writes().create_table(spec).await {
            Ok((table, notices)) => {
                self.take_ownership(&table, &snapshot);
                self.notices.extend(notices);
                if if_not_exists {
                    self.writes().make_optional(table.id);
                }
                Ok(Some(table))
            }
            Err(error) if error.code == Code::DuplicateTable && if_not_exists => {
                self.notices.push(format!("table \"{}\" already exists, skipping", spec.name));
                Ok(None)
            }
            Err(error) => Err(error),
        }
    }

    /// None if it must start again on the workers.
    pub(super) async fn create_table_as(
        &mut self,
        spec: TableSpec,
        (if_not_exists, has_data): (bool, bool),
        source: (&Query, &Parameters, Site),
        cancel: &CancellationToken,
    ) -> Result<Option<Outcome>> {
        let (edits, made) = (
            self.edits().len(),
            self.create_and_fill(&spec, (if_not_exists, has_data), source, cancel).await,
        );
        // In PostgreSQL no row is computed for a role that may not create the table.
        if made.as_ref().is_err_and(|error| error.code.sqlstate().starts_with("22"))
            && self.edits().len() == edits
        {
            let snapshot = self.newest().await?;
            let schema = Some(self.schema_for_new(spec.schema.as_deref(), &snapshot)?);
            self.check_create(&TableSpec { schema, ..spec }, &snapshot)?;
        }
        made
    }

    async fn create_and_fill(
        &mut self,
        spec: &TableSpec,
        (if_not_exists, has_data): (bool, bool),
        (query, parameters, site): (&Query, &Parameters, Site),
        cancel: &CancellationToken,
    ) -> Result<Option<Outcome>> {
        // Only few rows come through the coordinator. With IF NOT EXISTS, an empty table keeps its first layout.
        let mut estimated_rows = u64::from(!if_not_exists);
        let (columns, filling) = if query.reads == Reads::SystemTables {
            let rows = self.rows(query, parameters, cancel).await?;
            (rows.schema.clone(), Filling::Rows(rows.into()))
        } else {
            self.writes();
            // Made now, so that the query's names never mean the new table.
            let request = self.request(query, parameters, site, cancel).await?;
            match self.frontend.coordinator.columns_for_workers(&request).await {
                Some((columns, rows)) => {
                    estimated_rows = rows.map_or(estimated_rows, |rows| rows.max(1));
                    (columns, Filling::OnWorkers(Box::new(request)))
                }
                None => self
                    .answer_to_query(request)
                    .await
                    .map(|it| (it.schema.clone(), Filling::Answer(it.into())))?,
            }
        };
        let names = column_names(&columns, spec.columns.iter().map(|column| &column.name))?;
        let like = columns.fields().iter().zip(names).map(|(output, name)| column_like(output, &name));
        let estimated_rows = if has_data { estimated_rows } else { 0 };
        let spec = TableSpec { columns: like.collect::<Result<_>>()?, estimated_rows, ..spec.clone() };
        let Some(table) = self.create_table(&spec, if_not_exists).await?.filter(|_| has_data) else {
            return Ok(Some(done("CREATE TABLE AS")));
        };
        // A `char` comes with its padding, which it must lose if its column is text.
        let mut fitting = table.clone();
        for (column, output) in Arc::make_mut(&mut fitting).columns.iter_mut().zip(columns.fields()) {
            if Type::of_field(output).base == Base::Bpchar && column.modifier.is_none() {
                column.modifier = Some(Modifier::Char(LENGTH_MAX as u32));
            }
        }
        let form = Form::Rows(fitting.clone());
        let written = match filling {
            Filling::Rows(rows) => {
                let target = Target { form, zone: self.settings.time_zone().clone() };
                let effects = Effects { table: table.clone(), kind: target.kind(), is_checked: false };
                self.write_here(*rows, (&target, &effects, None), false, usize::MAX).await?
            }
            Filling::Answer(answer) => {
                Box::pin(self.keep_deletes(&table, Sources::of(&answer, None), parameters, cancel)).await?;
                self.write_answer(*answer, &table, form, false).await?
            }
            Filling::OnWorkers(request) => {
                let (site, version) = (Site::NewTable { table: fitting, columns }, self.pinned_version());
                let answer = self.answer(Request { site, version, ..*request }).await?;
                Box::pin(self.keep_deletes(&table, Sources::of(&answer, None), parameters, cancel)).await?;
                self.write_answer(answer, &table, form, false).await?
            }
        };
        let Some(written) = written else { return Ok(None) };
        let outcome = self.changed("SELECT", &table, written.count);
        // An empty one may yet give way to another transaction's of its name.
        if !self.writes().is_repeat() && (written.count > 0 || !if_not_exists) {
            Box::pin(self.fit_layout(table, &spec, written, cancel)).await?;
        }
        Ok(Some(outcome))
    }

    pub(super) async fn drop_tables(
        &mut self,
        kind: RelationKind,
        names: &[Name],
        if_exists: bool,
        cascade: bool,
        purge: bool,
    ) -> Result<Outcome> {
        let (snapshot, mut tables) = (self.snapshot().await?, Vec::new());
        for name in names {
            match self.relation_named(&snapshot, name, Some(kind)) {
                Err(error) if error.code == Code::UndefinedTable && if_exists => {
                    self.notices.push(format!("{error}, skipping"))
                }
                found => tables.push(found?),
            }
        }
        tables.iter().try_for_each(|table| self.check_known(table, &snapshot))?;
        self.drop_with_dependents(tables, cascade, purge, &snapshot)?;
        Ok(done(match kind {
            RelationKind::Table => "DROP TABLE",
            RelationKind::View => "DROP VIEW",
            RelationKind::MaterializedView => "DROP MATERIALIZED VIEW",
        }))
    }

    /// Without `cascade`, it fails if another view reads one of `tables`.
    pub(super) fn drop_with_dependents(
        &mut self,
        mut tables: Vec<Arc<Table>>,
        cascade: bool,
        purge: bool,
        snapshot: &Snapshot,
    ) -> Result<()> {
        let mut dropped: HashSet<_> = tables.iter().map(|table| table.id).collect();
        while let Some(table) = tables.pop() {
            for view in snapshot.dependents(&table.name).filter(|view| dropped.insert(view.id)) {
                let dependent = format!("{} \"{}\"", view.kind(), view.name);
                if !cascade {
                    return Err(Code::DependentObjects.error(format!(
                        "cannot drop {} \"{}\", because {dependent} depends on it: use DROP ... CASCADE",
                        table.kind(),
                        table.name
                    )));
                }
                self.notices.push(format!("drop cascades to {dependent}"));
                tables.push(view.clone());
            }
            if table.kind() == RelationKind::Table && !table.is_temporary() {
                match purge.then(|| self.check_purge(&table)) {
                    Some(Ok(())) => {}
                    Some(Err(error)) if error.code != Code::Forbidden => return Err(error),
                    Some(Err(refusal)) => {
                        self.notices.push(format!("{refusal}: it goes to the recycle bin"));
                        self.writes().recycle(table.id)
                    }
                    None => self.writes().recycle(table.id),
                }
            }
            self.writes().drop_table(table.id);
        }
        Ok(())
    }
}
