//! `RESTORE TABLE ... FROM SNAPSHOT`: the workers copy a table's old rows to a new one, which may take its place.

use std::sync::Arc;

use berth_catalog::{AccessEdit, Cause, Edit, Object, Pinned, Snapshot};
use berth_coordinator::{AsOf, lost_the_rest};
use berth_protocol::snapshots::Restore;
use berth_sql::values::fitted;
use berth_types::{Code, Column, ColumnStats, Modifier, Name, RelationKind, Result, Table};
use tokio_util::sync::CancellationToken;

use super::change::RERUNS_AFTER_LOSS_MAX;
use super::layout::Copying;
use super::{Session, check_new_name};

impl Session {
    /// A bare `new_name` stays in the table's schema.
    pub(super) async fn restore_from_snapshot(
        &mut self,
        name: &Name,
        new_name: Option<&Name>,
        snapshot: &str,
        cancel: &CancellationToken,
    ) -> Result<()> {
        let (as_of, present) = (AsOf::new(snapshot), self.newest().await?);
        let saved = self.pin_as_of(&as_of)?;
        let path = self.settings.query.search_path();
        let meanings = path.meanings(name, &present.tables);
        let meant = meanings.iter().find(|it| path.find(it, &saved.tables).is_some()).or(meanings.last());
        let then = self.relation_named(&saved, meant.unwrap_or(name), Some(RelationKind::Table))?;
        saved.check_readable(&then)?;
        // The copy would read those changes too.
        if self.writes().written().any(|table| table.id == then.id) {
            return Err(Code::Unsupported.error(format!(
                "restoring \"{name}\" in a transaction that has changed it is not supported"
            )));
        }
        let committed = self.frontend.coordinator.catalog().cached();
        let own = committed.present_of(then.id).map(|table| self.writes().own_id(table.id));
        let now = own.and_then(|id| Some(&present.visible_table(id)?.table)).or(present.present_of(then.id));
        let found = as_of.find(&committed, self.settings.time_zone())?;
        let restore = Restore { snapshot: found.number, table: then.id };
        self.transaction.restores.push(self.frontend.coordinator.controller().begin_restore(restore).await);
        let ranges = saved.visible_table(then.id).filter(|it| it.rows > 0).map_or(&[][..], |it| &it.columns);
        let into = match now.filter(|now| new_name.is_none() && now.name == then.name) {
            Some(now) => self.empty_in_place((&then, ranges), now.clone()).await?,
            None => self.create_like((&then, ranges), new_name.unwrap_or(name), (&saved, &present)).await?,
        };
        let times = berth_catalog::RestoreTimes {
            taken_us: found.unix_us,
            restored_us: chrono::Utc::now().timestamp_micros(),
        };
        let origin = committed.origin_at(&then, found.last_version(), times);
        // Again, so that it has the new table.
        let from = Arc::new(Table { columns: into.columns.clone(), ..Table::clone(&then) });
        let saved = Arc::new(self.pin_as_of(&as_of)?.redefining(&from));
        self.copy_saved(&from, &into, saved, cancel).await?;
        self.writes().note_restored(into.id, origin);
        Ok(())
    }

    /// As TRUNCATE does, so the table keeps today's definition, grants and views.
    async fn empty_in_place(
        &mut self,
        (then, ranges): (&Table, &[ColumnStats]),
        mut now: Arc<Table>,
    ) -> Result<Arc<Table>> {
        let mut columns = then.columns.iter().zip(&now.columns);
        // The restored rows get the default that a later column was added with.
        let fits = |column: &Column| {
            let added = column.conform(None, 1);
            added.is_ok_and(|added| fitted(added.clone(), column).is_ok_and(|it| *it == *added))
        };
        let mut later =
            now.columns.iter().skip(then.columns.len()).filter(|it| !it.is_dropped && it.missing.is_some());
        if !now.holds(then)
            || !later.all(fits)
            || columns.any(|(then, now)| {
                now.is_dropped != then.is_dropped || Modifier::narrows(then.modifier, now.modifier)
            })
        {
            return Err(Code::DatatypeMismatch.error(format!(
                "a column of \"{}\" has been dropped or narrowed since the snapshot: restore it under a new name, with AS",
                now.name
            )));
        }
        self.save_before_commit(Cause::Restore);
        let partitioning =
            now.partitioning.map(|it| it.keeping_all_of(then.partitioning, chrono::Utc::now()));
        let mut after = Table { partitioning, ..Table::clone(&now) };
        let spared = after.spare_restored_rows(|at| ranges.get(at)?.range, chrono::Utc::now());
        if after.partitioning != now.partitioning {
            self.notices.push(spared.unwrap_or_else(|| {
                format!("table \"{}\" gets back the longer retention or partitions that it had", now.name)
            }));
            let before = std::mem::replace(&mut now, Arc::new(after));
            self.writes().alter_table(before, now.clone());
        }
        let name = now.name.clone();
        self.writes().truncate(now).await?;
        Ok(self.newest().await?.tables[&name].table.clone())
    }

    async fn create_like(
        &mut self,
        (then, ranges): (&Table, &[ColumnStats]),
        name: &Name,
        (saved, present): (&Snapshot, &Snapshot),
    ) -> Result<Arc<Table>> {
        check_new_name(&name.table)?;
        let (mut like, group) = (then.clone(), &saved.groups[&then.group]);
        like.set_name(name.schema.as_deref().unwrap_or(then.schema_name()), &name.table);
        if like.is_temporary() || like.is_system() {
            return Err(Code::Unsupported.error("restoring a temporary or a system table is not supported"));
        }
        if let Err(taken) = present.check_name_is_free(like.schema_name(), like.local_name()) {
            return Err(taken.code.error(format!("{taken}: give another name with AS")));
        }
        self.notices.extend(like.spare_restored_rows(|at| ranges.get(at)?.range, chrono::Utc::now()));
        self.notices.extend(present.rename_taken_indexes([&mut like]));
        let drafting = self.writes().draft_like(&like, group.name.clone(), group.replicas_wanted as u32);
        let (table, notices) = drafting.await?;
        self.notices.extend(notices);
        self.writes().edit(Edit::Publish(table.id));
        let names = [saved.former_names(then.id), present.former_names(then.id)].concat();
        present.edit_for_former_names(&table, names).into_iter().for_each(|edit| self.writes().edit(edit));
        let acl = self.frontend.coordinator.catalog().cached().acl_of_copy(saved, then.id);
        let (object, owner) = (Object::Table(table.id), acl.owner);
        if owner.as_ref().is_some_and(|owner| present.access.roles.contains_key(owner)) {
            self.writes().edit(Edit::Access(AccessEdit::Owner { object, owner }));
        }
        if let Some(security) = &acl.row_security {
            let (is_enabled, is_forced) = (Some(security.is_enabled), Some(security.is_forced));
            self.edit_access(AccessEdit::RowSecurity { table: table.id, is_enabled, is_forced });
        }
        Ok(table)
    }

    async fn copy_saved(
        &mut self,
        from: &Arc<Table>,
        into: &Arc<Table>,
        saved: Arc<Pinned>,
        cancel: &CancellationToken,
    ) -> Result<()> {
        let mut losses = 0;
        while !self.writes().is_repeat() {
            let copying = Copying { from, into, version: Some(saved.clone()), is_kept_listed: false };
            match self.copy_rows(copying, &|_| Ok(()), cancel).await {
                Err(error) if losses < RERUNS_AFTER_LOSS_MAX && lost_the_rest(&error) => losses += 1,
                copied => {
                    let copied = copied?;
                    self.writes().copy_markers(&saved.tables[&from.name], into, &|_| Ok(())).await?;
                    return self.accept_copy(copied).await.map(drop);
                }
            }
        }
        Ok(())
    }

    /// Has the commit take a snapshot of the version before it.
    pub(super) fn save_before_commit(&mut self, cause: Cause) {
        // The commit fills in its own time.
        self.writes().edit(Edit::Save { cause, unix_us: 0 });
    }
}
