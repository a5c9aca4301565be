//! What restored views and policies read, and with whose rights.
//!
//! They name their tables by key, and whoever may create tables can take a key that is free. So they are bound only to
//! the table that they read in the backup, or to a restore of that. Otherwise a view is
//! [closed](Acl::is_closed), and a policy [unbound](PlainSource::unbound_key).

use std::collections::BTreeMap;
use std::sync::Arc;

use berth_catalog::{Access, AccessEdit, Acl, EVERYONE, Grants, Object, Premise, Privileges, Snapshot};
use berth_types::{ClusterId, Code, Column, PlainSource, RelationKind, Result, Table, TableId};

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
                    "restoring view \"{}\" without its owner or a table that it read",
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

    /// One that is restored beside its original is an earlier form of that, so it gets only the rights that both have.
    pub fn narrow(&self, saved: &mut SavedTable, notices: &mut Vec<String>) {
        let SavedTable { definition: table, acl, .. } = saved;
        let key = self.then.values().find(|it| it.id == table.id).map_or(&table.name, |it| &it.name);
        let by_id = self.present.visible_table(self.newest_id(table.id));
        let Some(original) = by_id.or(self.present.tables.get(key)).filter(|_| self.is_own()) else { return };
        let both = common_rights(acl, self.present.access.table(original.table.id), table.kind());
        if both != *acl {
            *acl = both;
            notices.push(format!(
                "{} \"{}\" gets only the rights that both the backup and today's \"{}\" give",
                table.kind(),
                table.name,
                original.table.name
            ));
        }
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

/// It may give less than both do: a grant or a permissive policy stays only if both have it alike.
fn common_rights(then: &Acl, now: &Acl, kind: RelationKind) -> Acl {
    let common = |then: &Grants, others: [Option<&Grants>; 2]| {
        let kept = then.iter().map(|(grantee, had)| {
            let held = others.iter().flatten().filter_map(|grants| grants.get(grantee));
            (grantee.clone(), had.without(held.fold(*had, |lost, held| lost.without(*held))))
        });
        Grants::from_iter(kept.filter(|(_, privileges)| *privileges != Privileges::NONE))
    };
    let of_column =
        |(at, grants): (&usize, _)| (*at, common(grants, [Some(&now.grants), now.columns.get(at)]));
    let in_force = |acl: &Acl| acl.row_security.clone().filter(|it| it.is_enabled);
    let row_security = match (in_force(then), in_force(now)) {
        (_, None) => then.row_security.clone(),
        (None, now) => now,
        (Some(mut both), Some(now)) => {
            let own = Arc::make_mut(&mut both);
            own.is_forced |= now.is_forced;
            own.policies.retain(|name, it| !it.is_permissive || now.policies.get(name) == Some(it));
            for (name, policy) in now.policies.iter().filter(|(_, it)| !it.is_permissive) {
                let mut name = name.clone();
                while own.policies.get(&name).is_some_and(|other| other != policy) {
                    name.push('_');
                }
                own.policies.insert(name, policy.clone());
            }
            Some(both)
        }
    };
    Acl {
        // A view without its owner would read with the admins' rights.
        owner: then.owner.clone().filter(|_| then.owner == now.owner || kind != RelationKind::Table),
        grants: common(&then.grants, [Some(&now.grants), None]),
        columns: then.columns.iter().map(of_column).filter(|(_, grants)| !grants.is_empty()).collect(),
        row_security,
        ..then.clone()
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
