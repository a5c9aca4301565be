//! What restored views and policies read, and with whose rights.
//!
//! They name their tables by key, and whoever may create tables can take a key that is free. So they are bound only to
//! the table that they read in the backup, or to a restore of that. Otherwise a view is
//! [closed](Acl::is_closed), and a policy [unbound](PlainSource::unbound_key).

use std::collections::BTreeMap;
use std::sync::Arc;

use berth_catalog::{Access, AccessEdit, Acl, EVERYONE, Fate, Object, Premise, Snapshot, is_granted_alike};
use berth_types::{ClusterId, Code, Column, PlainSource, RelationKind, Result, RowSecurity, Table, TableId};

use crate::format::SavedTable;

/// What a key has meant, and can come to mean.
pub struct Sources<'a> {
    /// As the backup has them. Partial backups of earlier builds lack those that they did not copy.
    pub then: BTreeMap<String, Table>,
    /// By their new keys.
    pub restored: BTreeMap<String, Table>,
    /// With the transaction's edits, and without.
    pub present: &'a Snapshot,
    pub committed: &'a Snapshot,
    /// That of the backup, whose ids `then` has.
    pub cluster: ClusterId,
}

impl Sources<'_> {
    /// Gives what must hold until the commit.
    pub fn bind(&self, saved: &mut SavedTable, notices: &mut Vec<String>) -> Result<Vec<Premise>> {
        let SavedTable { definition: table, acl, .. } = saved;
        for source in table.plain_view.iter().flat_map(|view| &view.sources) {
            self.check_columns(&table.name, source)?;
        }
        if table.kind() != RelationKind::Table {
            // Its grants were on what that owner could read.
            if acl.owner.as_ref().is_some_and(|owner| !self.present.access.roles.contains_key(owner)) {
                *acl = Acl { is_closed: true, ..Acl::default() };
            }
            acl.is_closed |= !table.sources().all(|key| self.is_meant(key));
        }
        if acl.is_closed {
            self.present.check_feature_version(Acl::CLOSED_SINCE_FEATURE_VERSION).map_err(|error| {
                error.at(format_args!(
                    "restoring view \"{}\" without its owner, a table that it read or its original's rights",
                    table.name
                ))
            })?;
            notices.push(Acl::why_closed(table));
        }
        if let Some(security) = acl.row_security.as_mut().map(Arc::make_mut) {
            let is_lost = |source: &PlainSource| {
                let key = &source.binding.key;
                !self.is_meant(key)
                    || source.check("", self.find(key)).and_then(|()| self.check_columns("", source)).is_err()
            };
            security.repoint(|source| is_lost(source).then(|| source.unbound_key(None)));
            notices.extend(security.notices(table));
        }
        let keys = table.sources().chain(acl.row_security.iter().flat_map(|it| it.sources()));
        let found = keys.filter_map(|key| {
            Some(&self.committed.visible_table(self.present.tables.get(key)?.table.id)?.table)
        });
        Ok(found.flat_map(|it| [Premise::Visible(it.id), Premise::Named(it.id, it.name.clone())]).collect())
    }

    /// One that does not take its original's place is a copy, and must give no more than the original does today. So it
    /// keeps its rights only if they are those of that very table, on the same columns. Gives what must hold until the commit.
    pub fn close_unless_like_its_original(
        &self,
        saved: &mut SavedTable,
        notices: &mut Vec<String>,
    ) -> Vec<Premise> {
        let SavedTable { definition: table, acl, .. } = saved;
        let [committed, present] = [self.committed, self.present].map(|at| {
            let id = at.successor_of(table.id).map_or(table.id, |it| it.id);
            Some((&at.visible_table(id).filter(|_| self.is_own())?.table, &at.access))
        });
        if present.is_none() && self.then.get(&table.name).is_some_and(|it| it.id == table.id) {
            return Vec::new();
        }
        let is_alike = |(now, access): &(&Arc<Table>, &Arc<Access>)| {
            access.table(now.id) == acl
                && now.schema_name() == table.schema_name()
                && is_granted_alike(table, now)
        };
        if let (Some((now, _)), Some(_)) = (committed.filter(is_alike), present.filter(is_alike)) {
            let rights = Premise::Acl(Object::Table(now.id), acl.clone());
            return vec![Premise::Visible(now.id), Premise::Definition(now.clone(), Fate::Locked), rights];
        }
        *acl = Acl { is_closed: true, row_security: acl.row_security.take(), ..Acl::default() };
        // Earlier builds would pass over the mark, but a table without policies shows no row either.
        if table.kind() == RelationKind::Table
            && self.present.check_feature_version(Acl::CLOSED_SINCE_FEATURE_VERSION).is_err()
        {
            let security = RowSecurity { is_enabled: true, ..RowSecurity::default() };
            *acl = Acl { row_security: Some(Arc::new(security)), ..Acl::default() };
            notices.push(format!(
                "table \"{}\" may not have its original's rights, so it gets no grants, and row-level security without policies",
                table.name
            ));
        }
        Vec::new()
    }

    fn is_own(&self) -> bool {
        self.cluster == self.present.cluster
    }

    fn newest_id(&self, id: TableId) -> TableId {
        self.present.successor_of(id).map_or(id, |table| table.id)
    }

    fn find(&self, key: &str) -> Option<&Table> {
        self.restored.get(key).or_else(|| Some(&*self.present.tables.get(key)?.table))
    }

    fn is_meant(&self, key: &str) -> bool {
        let (Some(found), then) = (self.find(key), self.then.get(key).map(|table| table.id)) else {
            return false;
        };
        if self.restored.contains_key(key) {
            return then == Some(found.id);
        }
        then.is_some_and(|id| {
            self.is_own() && self.newest_id(id) == found.id
                || self.present.is_restore_of(found.id, (self.cluster, id))
        })
    }

    /// Views and policies read by position. So the table that they find must have the same columns in the same places.
    fn check_columns(&self, view: &str, source: &PlainSource) -> Result<()> {
        let key = &source.binding.key;
        let (Some(now), then) = (self.find(key), self.then.get(key)) else { return source.check(view, None) };
        for seen in source.columns.iter().filter(|seen| seen.may_be_read(then.unwrap_or(now))) {
            let [old, new] = [then, Some(now)].map(|table| table?.columns.get(seen.position));
            let name = old.map_or(&seen.name, |column| &column.name);
            let is_alike = |new: &Column| {
                old.is_none_or(|old| (old.kind, old.textual) == (new.kind, new.textual))
                    && (new.name == *name
                        || !self.restored.contains_key(key)
                            && self.present.is_or_was_called(now, seen.position, name))
            };
            if !new.is_some_and(is_alike) {
                return Err(Code::DependentObjects.error(format!(
                    "view \"{view}\" depends on column \"{name}\" of \"{key}\", which now has another column in its place"
                )));
            }
        }
        Ok(())
    }
}

/// Those that give a draft its saved rights.
pub fn edits(draft: &Table, acl: &Acl) -> Vec<AccessEdit> {
    let object = Object::Table(draft.id);
    // It fails the commit if the role is dropped meanwhile: the view would read with the admins' rights.
    let owner = acl.owner.clone().filter(|_| draft.kind() != RelationKind::Table);
    let owner = owner.map(|owner| AccessEdit::Owner { object: object.clone(), owner: Some(owner) });
    let restore = (*acl != Acl::default()).then(|| AccessEdit::Restore { object, acl: acl.clone() });
    owner.into_iter().chain(restore).collect()
}

/// Makes each restrictive policy bind at least those whom it bound among the roles of the backup, which are `then`'s.
pub fn keep_restrictions(saved: &mut SavedTable, then: &Access, now: &Access, notices: &mut Vec<String>) {
    let Some(security) = &mut saved.acl.row_security else { return };
    for (name, policy) in Arc::make_mut(security).policies.iter_mut().filter(|(_, it)| !it.is_permissive) {
        let subject = format!("restrictive policy \"{name}\" of table \"{}\"", saved.definition.name);
        if let Some(role) =
            policy.roles.iter().find(|role| *role != EVERYONE && !now.roles.contains_key(*role))
        {
            notices.push(format!(
                "{subject} binds every role, since \"{role}\" does not exist: ALTER POLICY ... TO narrows it again"
            ));
            policy.roles = [EVERYONE.to_owned()].into();
        }
        let binds =
            |access: &Access, role| policy.roles.iter().any(|group| access.rights_of(role).is_in(group));
        let freed = now.roles.keys().filter(|role| binds(then, role) && !binds(now, role));
        for role in Vec::from_iter(freed) {
            notices.push(format!(
                "{subject} binds \"{role}\" by name, since that role is not in its groups here"
            ));
            policy.roles.insert(role.clone());
        }
    }
}
