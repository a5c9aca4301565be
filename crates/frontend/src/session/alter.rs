//! ALTER TABLE, TRUNCATE and LOCK.

use std::sync::Arc;

use berth_binder::types::Type;
use berth_catalog::{Privileges, Snapshot, check_definition_size};
use berth_coordinator::Mode;
use berth_sql::values::fitted;
use berth_types::{Code, Column, Error, Modifier, Name, RelationKind, Result, TEMPORARY, Table, Textual};
use berth_writer::{Alteration, LayoutChange};
use datafusion::sql::sqlparser::ast::Ident;
use tokio_util::sync::CancellationToken;

use super::{Outcome, Session, check_new_name, done};
use crate::sql::{Query, Reads};

impl Session {
    pub(super) async fn alter_table(
        &mut self,
        kind: Option<RelationKind>,
        name: &Name,
        if_exists: bool,
        alterations: &[Alteration],
        cancel: &CancellationToken,
    ) -> Result<Outcome> {
        let snapshot = self.snapshot().await?;
        let tag = match (alterations, kind) {
            ([Alteration::Comment { .. }], _) => "COMMENT",
            (_, Some(RelationKind::View)) => "ALTER VIEW",
            (_, Some(RelationKind::MaterializedView)) => "ALTER MATERIALIZED VIEW",
            _ => "ALTER TABLE",
        };
        let before = match self.relation_named(&snapshot, name, kind) {
            Err(absent) if if_exists && absent.code == Code::UndefinedTable => {
                self.notices.push(format!("{absent}, skipping"));
                return Ok(done(tag));
            }
            found => found?,
        };
        // Its edit is checked too, but the errors before that would tell of its columns.
        self.check(&snapshot, |rights| rights.check_owner(&before))?;
        if before.kind() != RelationKind::Table && !alterations.iter().all(Alteration::suits_a_view) {
            return Err(Code::WrongObjectType
                .error(format!("\"{name}\" is a {}, and can only be renamed", before.kind())));
        }
        let before = match alterations {
            [Alteration::DropColumn { name, .. }] => self.pass_on_bucket_key(before, name, cancel).await?,
            _ => before,
        };
        let (mut after, mut layout_options) = (Table::clone(&before), Vec::new());
        let mut first_days = Vec::new();
        for mut alteration in alterations.iter().cloned() {
            match &mut alteration {
                Alteration::AddColumn { column, .. } => {
                    column.textual = column.textual.map(Textual::scaled);
                    self.resolve_default(column).await?;
                    column.missing = self.default_of_old_rows(column, cancel).await?;
                }
                Alteration::DropColumn { name, cascade: true, .. }
                    if let Some(position) = after.position(name) =>
                {
                    self.drop_readers(&before, position).await?
                }
                Alteration::Widen(column) => {
                    // A decimal's rows are not rewritten, so it stays one.
                    if after.position(&column.name).is_some_and(|at| !after.columns[at].is_plain_numeric()) {
                        super::tables::narrow_numeric(column);
                    }
                    column.textual = column.textual.map(Textual::scaled);
                }
                Alteration::SetDefault { name, default } if let Some(position) = after.position(name) => {
                    let mut column = Column { default: default.clone(), ..after.columns[position].clone() };
                    self.resolve_default(&mut column).await?;
                    self.defaults(&[&column], cancel).await?;
                    *default = column.default;
                }
                Alteration::SetSchema(schema) if before.is_temporary() || schema == TEMPORARY => {
                    return Err(
                        Code::Unsupported.error("cannot move objects into or out of temporary schemas")
                    );
                }
                Alteration::SetSchema(schema) => drop(self.schema_for_new(Some(schema), &snapshot)?),
                Alteration::AllowLabels => match snapshot.labels_to_allow(&before) {
                    labels if labels.is_empty() => {
                        self.notices.push(format!("\"{name}\" takes labelled loads already, skipping"))
                    }
                    labels => self.writes().edit(berth_catalog::Edit::Labels(labels)),
                },
                Alteration::DropPartitions(named) => first_days.append(named),
                Alteration::SetOptions(options) => layout_options.extend(
                    options.extract_if(.., |(name, _)| LayoutChange::OPTIONS.contains(&name.as_str())),
                ),
                _ => {}
            }
            let width = after.columns.len();
            self.notices.extend(alteration.apply(&mut after)?);
            // At once, since a default's value can be far larger than its text.
            if after.columns.len() > width {
                check_definition_size(&after)?;
            }
        }
        // Only the new ones, so that a name from an older build can be changed.
        let names = after
            .visible_columns()
            .map(|(_, column)| &*column.name)
            .filter(|name| before.position(name).is_none());
        names.chain((after.name != before.name).then_some(&*after.name)).try_for_each(check_new_name)?;
        let is_renamed = after.name != before.name || matches!(alterations, [Alteration::Rename(_)]);
        if is_renamed {
            snapshot.check_name_is_free(after.schema_name(), after.local_name())?;
        }
        for index in after.indexes.iter().filter(|_| after.schema != before.schema) {
            snapshot.check_name_is_free(after.schema_name(), &index.name)?;
        }
        self.check_fit(&before, &after, &snapshot, cancel).await?;
        let after = Arc::new(after);
        if !first_days.is_empty() {
            // The same day would name a month before the change, and a day after it.
            if before.partitioning.map(|it| it.interval) != after.partitioning.map(|it| it.interval) {
                return Err(Code::Unsupported.error(
                    "DROP PARTITION beside a change of partition_interval is not supported: use two statements",
                ));
            }
            let (times, version) = (before.partitions_named(&first_days)?, self.pin().await?);
            let view = self.writes().view_without_own_rows(version)?;
            view.snapshot().check_definition(&before)?;
            self.drop_partitions(&before, &times, &view).await?;
        }
        if after.expires_sooner_than(&before) && !before.is_temporary() && !before.is_system() {
            self.save_before_commit(berth_catalog::Cause::Retention);
        }
        if after != before {
            self.writes().alter_table(before, after.clone());
            // So that it is this statement that fails, if a view needs what it has taken away.
            self.snapshot().await?;
        }
        if !layout_options.is_empty() {
            self.change_layout(after, layout_options, cancel).await?;
        }
        Ok(done(tag))
    }

    /// The views that read this column, and those that read them.
    async fn drop_readers(&mut self, table: &Table, position: usize) -> Result<()> {
        // One at a time, since each may take later ones with it.
        loop {
            let snapshot = self.snapshot().await?;
            let mut readers =
                snapshot.dependents(&table.name).filter(|view| view.reads_column(&table.name, position));
            let Some(view) = readers.next().cloned() else { return Ok(()) };
            self.notices.push(format!("drop cascades to {} \"{}\"", view.kind(), view.name));
            self.drop_with_dependents(vec![view], true, false, &snapshot)?;
        }
    }

    /// Reads the columns that `after` gives a narrower modifier. A write that comes in between fails one of the commits.
    async fn check_fit(
        &mut self,
        before: &Table,
        after: &Table,
        snapshot: &Snapshot,
        cancel: &CancellationToken,
    ) -> Result<()> {
        let quoted = |name: &str| Ident::with_quote('"', name);
        for (position, column) in after.visible_columns() {
            let Some(modifier) = column.modifier else { continue };
            let Some(earlier) = before.columns.get(position) else {
                let added = column.conform(None, 1)?;
                if *fitted(added.clone(), column)? != *added {
                    return Err(needs_a_rewrite(column));
                }
                continue;
            };
            if !Modifier::narrows(earlier.modifier, column.modifier) {
                continue;
            }
            // Its values have this scale already. But its default was rounded so far, and may now fail every insert.
            if matches!(modifier, Modifier::Unrounded(_)) {
                self.stored_defaults(&[column], cancel).await?;
                continue;
            }
            self.check(snapshot, |rights| rights.check_unrestricted(before, "narrowing a column"))?;
            let value = quoted(&earlier.name);
            let cut = format!("CAST({value} AS {})", Type::of_column(column).sql());
            let table = format!("{}.{}", quoted(before.schema_name()), quoted(before.local_name()));
            // Beside a CHAR, a VARCHAR would lose the very spaces that are looked for.
            let is_char = matches!(modifier, Modifier::Char(_));
            let cast = if column.textual.is_some() { "::TEXT[]" } else { "::TEXT" };
            let cast = if is_char { cast } else { "" };
            let stored = if column.textual.is_some() { "::TEXT" } else { "" };
            let text =
                format!("SELECT {value}{stored} FROM {table} WHERE {value}{cast} <> {cut}{cast} LIMIT 1");
            self.writes().lock_table(before.id, snapshot.version);
            let mut changed = self
                .rows(&Query { text, reads: Reads::Tables, mode: Mode::Run }, &Default::default(), cancel)
                .await?;
            while let Some(rows) = changed.next(u64::MAX).await? {
                if rows.num_rows() > 0 {
                    // A value that the column would refuse says so itself.
                    fitted(rows.column(0).clone(), column)?;
                    return Err(needs_a_rewrite(column));
                }
            }
        }
        Ok(())
    }

    pub(super) async fn truncate(&mut self, names: &[Name]) -> Result<Outcome> {
        for name in names {
            let table = self.table_to_fill(name, Privileges::TRUNCATE).await?;
            self.writes().truncate(table).await?;
        }
        Ok(done("TRUNCATE TABLE"))
    }

    /// Nobody waits: it is this transaction's commit that fails, if another has written to the table first.
    pub(super) async fn lock(&mut self, names: &[Name], excludes_writes: bool) -> Result<Outcome> {
        self.check_in_block("LOCK TABLE")?;
        let snapshot = self.snapshot().await?;
        for name in names {
            let table = self.relation_named(&snapshot, name, None)?;
            self.check(&snapshot, |rights| rights.check_seen(&table))?;
            if excludes_writes {
                table.check_writable()?;
                self.writes().lock_table(table.id, snapshot.version);
            }
        }
        Ok(done("LOCK TABLE"))
    }
}

fn needs_a_rewrite(column: &Column) -> Error {
    Code::Unsupported.error(format!(
        "this change to the type of \"{}\" is not supported, as it would trim or round its values: UPDATE them first",
        column.name
    ))
}
