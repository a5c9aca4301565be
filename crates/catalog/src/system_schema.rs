//! The schema `system` has one stored table, the history of queries, which coordinators write.

use std::sync::Arc;

use berth_types::{
    Code, ColumnType, Name, Policy, PolicyCondition, QUERY_HISTORY, Result, RowSecurity, SYSTEM, SeenColumn,
    Table, TableState,
};

use crate::{EVERYONE, Snapshot};

/// The types of the history's last columns, which are hidden and empty, so that a user's copy of it lacks them.
/// After a loss, types are all that is known of a table.
pub const HISTORY_MARK: [ColumnType; 4] = [
    ColumnType::Decimal { precision: 37, scale: 31 },
    ColumnType::Decimal { precision: 13, scale: 11 },
    ColumnType::Decimal { precision: 29, scale: 23 },
    ColumnType::Decimal { precision: 17, scale: 17 },
];

impl Snapshot {
    pub fn query_history(&self) -> Option<&Arc<Table>> {
        let found = self.tables.get(&Name::key(SYSTEM, QUERY_HISTORY));
        found.map(|state| &state.table).filter(|table| table.is_system())
    }

    /// The visible tables and views that users have made.
    pub fn users_tables(&self) -> impl Iterator<Item = &Arc<TableState>> {
        self.tables.values().filter(|state| !state.table.is_system())
    }

    /// Backups and dumps lack the history, so such a view could not be restored. Nor would the history's policy bind it.
    pub fn check_no_view_of_history(&self) -> Result<()> {
        let Some(history) = self.query_history() else { return Ok(()) };
        match self.tables.values().any(|state| state.table.sources().any(|key| key == history.name)) {
            true => Err(Code::Unsupported.error(format!("a view of {} is not supported", history.name))),
            false => Ok(()),
        }
    }
}

/// The policy that binds all but admins. It is named after the user, so that no plan passes for another's.
pub(crate) fn only_rows_of((user, role): (&str, Option<u32>), history: &Table) -> RowSecurity {
    let role = role.map_or("IS NULL".to_owned(), |id| format!("= {id}"));
    let using = Some(Arc::new(PolicyCondition {
        sql: format!("user_name = session_user::text AND role_id {role}"),
        alias: QUERY_HISTORY.into(),
        columns: history
            .visible_columns()
            .map(|(position, column)| SeenColumn { name: column.name.clone(), position, read_as: None })
            .collect(),
        sources: Vec::new(),
    }));
    let policy =
        Policy { command: None, is_permissive: true, roles: [EVERYONE.into()].into(), using, check: None };
    RowSecurity { is_enabled: true, is_forced: true, policies: [(user.to_owned(), policy)].into() }
}

/// Coordinators rely on the history's name and columns.
pub(crate) fn check_alteration(before: &Table, after: &Table) -> Result<()> {
    let is_kept = (&before.name, &before.schema, &before.columns, &before.primary_key)
        == (&after.name, &after.schema, &after.columns, &after.primary_key);
    match is_kept || !before.is_system() && !after.is_system() {
        true => Ok(()),
        false => Err(Code::Forbidden
            .error(format!("permission denied: the names and columns in schema {SYSTEM} cannot be changed"))),
    }
}
