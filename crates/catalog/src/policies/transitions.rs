//! What must hold between a version and the next, whichever statement leads there: DDL, `UNDROP` or a restore.
//!
//! It is asked before every append and never in a replay, since a log that was accepted must stay so.

use berth_types::{Code, Result};

use crate::{AccessEdit, EVERYONE, Edit, Object, Snapshot};

impl Snapshot {
    /// `edits` lead from this version to `after`.
    pub(crate) fn check_transition(&self, edits: &[Edit], after: &Snapshot) -> Result<()> {
        if edits.is_empty() {
            return Ok(());
        }
        self.check_no_namesake_is_read(edits, after)?;
        edits.iter().try_for_each(|edit| self.check_restrictions_stay(edit, after))
    }

    /// A restrictive policy goes with the last of its roles, and the rows that it hid would be open to their members.
    fn check_restrictions_stay(&self, edit: &Edit, after: &Snapshot) -> Result<()> {
        let (acls, gone): (Vec<_>, _) = match edit {
            Edit::Access(AccessEdit::Restore { object: Object::Table(id), acl }) => (vec![(id, acl)], None),
            // It is refused anyway for a table that is not in the recycle bin.
            Edit::Access(AccessEdit::DropRole(name)) => {
                let has_member =
                    |role: &String| self.access.roles.get(role).is_some_and(|it| it.member_of.contains(name));
                let has_members = after.access.roles.keys().any(has_member);
                (
                    self.access
                        .tables
                        .iter()
                        .filter(|(id, _)| has_members && after.is_recycled(**id))
                        .collect(),
                    Some(name),
                )
            }
            _ => return Ok(()),
        };
        let is_gone = |role: &&String| {
            gone.map_or_else(
                || *role != EVERYONE && !after.access.roles.contains_key(*role),
                |gone| gone == *role,
            )
        };
        for (id, acl) in acls {
            let policies =
                acl.row_security.iter().flat_map(|it| &it.policies).filter(|(_, it)| !it.is_permissive);
            for (name, policy) in policies {
                if let (Some(role), Some(state)) =
                    (policy.roles.iter().find(is_gone), after.retained_table(*id))
                {
                    let advice =
                        if gone.is_some() { ", which is in the recycle bin: purge it first" } else { "" };
                    return Err(Code::DependentObjects.error(format!(
                        "role {role} is needed by restrictive policy {name} of table {}{advice}",
                        state.table.name
                    )));
                }
            }
        }
        Ok(())
    }
}
