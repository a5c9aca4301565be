//! Which tables a policy reads once it has been in the recycle bin.
//!
//! Nothing keeps those from being dropped meanwhile, and whoever made a namesake would decide which rows it shows. So a
//! policy is [unbound](PlainSource::unbound_key) from a table that is dropped, until that very table is brought back. No owner
//! vouches for a namesake: another role may have filled it.

use std::sync::Arc;

use berth_types::{Code, PlainSource, Result, Table, TableId};

use crate::{AccessEdit, Edit, Snapshot};

const SINCE_FEATURE_VERSION: u32 = 8;

impl Snapshot {
    pub(crate) fn repoint_policies(&mut self, new_key: impl Fn(&PlainSource) -> Option<String>) {
        let readers = self.access.tables.iter().filter(|(_, acl)| {
            let conditions = acl.row_security.iter().flat_map(|security| security.conditions());
            conditions.flat_map(|(_, condition)| &condition.sources).any(|source| new_key(source).is_some())
        });
        for table in Vec::from_iter(readers.map(|(id, _)| *id)) {
            self.change_row_security(table, |it| it.repoint(&new_key));
        }
    }

    pub(crate) fn unbind_policies_from(&mut self, dropped: &Table) {
        let lives_on = self.drafts.keys().any(|draft| self.retained[draft].replaces.contains(&dropped.id));
        if self.tracks_sources() && !lives_on {
            self.repoint_policies(|it| {
                (it.binding.key == dropped.name).then(|| it.unbound_key(Some(dropped.id)))
            });
        }
    }

    pub(crate) fn rebind_policies_to(&mut self, undropped: &Table) {
        self.repoint_policies(|it| {
            (it.binding.key == it.unbound_key(Some(undropped.id))).then(|| undropped.name.clone())
        });
    }

    fn tracks_sources(&self) -> bool {
        self.feature_version >= SINCE_FEATURE_VERSION
    }

    /// Before the feature version becomes `version`. Until then nothing noted which tables the policies had lost.
    pub(crate) fn unbind_untracked_policies(&mut self, version: u32) {
        if self.tracks_sources() || version < SINCE_FEATURE_VERSION {
            return;
        }
        let secured = self.access.tables.iter().filter(|(_, acl)| acl.row_security.is_some());
        for id in Vec::from_iter(secured.map(|(id, _)| *id)) {
            let (is_recycled, tables) = (self.is_recycled(id), self.tables.clone());
            let is_lost = |source: &PlainSource| {
                is_recycled || source.check("", tables.get(&source.binding.key).map(|it| &*it.table)).is_err()
            };
            self.change_row_security(id, |it| it.repoint(|it| is_lost(it).then(|| it.unbound_key(None))));
        }
    }

    /// What must follow the `UNDROP` that has just brought back this table. While nothing notes which tables its policies
    /// have lost, each may be a namesake.
    pub fn edits_after_undrop(&self, table: TableId) -> Vec<Edit> {
        let untracked = self.access.table(table).row_security.as_ref().filter(|_| !self.tracks_sources());
        let Some(before) = untracked else { return Vec::new() };
        let mut after = Arc::unwrap_or_clone(before.clone());
        after.repoint(|source| source.lost_key().is_none().then(|| source.unbound_key(None)));
        let changed = after.policies.into_iter().filter(|(name, policy)| before.policies[name] != *policy);
        changed.map(|(name, it)| Edit::Access(AccessEdit::Policy { table, name, policy: Some(it) })).collect()
    }

    /// Until then, too, no namesake may be given to a policy that waits for its table. `edits` lead to `after`.
    pub(super) fn check_no_namesake_is_read(&self, edits: &[Edit], after: &Snapshot) -> Result<()> {
        for (table, name, condition) in self.policy_conditions().filter(|_| !self.tracks_sources()) {
            let is_written = |edit: &Edit| matches!(edit, Edit::Access(AccessEdit::Policy { table: id, name: own, .. }) if (*id, &**own) == (table.id, name));
            let works = |at: &Snapshot| {
                let mut own = at
                    .policy_conditions()
                    .filter(|(it, own, _)| (it.id, *own) == (table.id, name))
                    .peekable();
                own.peek().is_some() && own.all(|(table, _, it)| it.check(name, table, &at.tables).is_ok())
            };
            if condition.check(name, table, &self.tables).is_err()
                && works(after)
                && !edits.iter().any(is_written)
            {
                return Err(Code::DependentObjects.error(format!(
                    "policy \"{name}\" of table \"{}\" has lost a table, and would read this one in its place: alter or drop \
                     the policy first",
                    table.name
                )));
            }
        }
        Ok(())
    }
}
