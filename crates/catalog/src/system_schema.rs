//! The schema `system` has one stored table, the history of queries, which coordinators write.

use std::sync::Arc;

use berth_types::{
    Code, ColumnType, Name, Policy, PolicyCondition, QUERY_HISTORY, Result, RowSecurity, SYSTEM, SeenColumn,
    Table, TableState,
};

use crate::{EVERYONE, Snapshot};

const WIDENED_SINCE_FEATURE_VERSION: u32 = 8;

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

/// Coordinators rely on the history's name and columns. They may add some, with the mark after them again.
pub(crate) fn check_alteration(before: &Table, after: &Table, feature_version: u32) -> Result<()> {
    let mark = after.columns.iter().rev().take(HISTORY_MARK.len()).rev();
    let is_widened = feature_version >= WIDENED_SINCE_FEATURE_VERSION
        && after.columns.starts_with(&before.columns)
        && mark.filter(|column| column.is_dropped).map(|column| column.kind).eq(HISTORY_MARK);
    let is_kept = (is_widened || before.columns == after.columns)
        && (&before.name, &before.schema, &before.primary_key)
            == (&after.name, &after.schema, &after.primary_key);
    match is_kept || !before.is_system() && !after.is_system() {
        true => Ok(()),
        false => Err(Code::Forbidden
            .error(format!("permission denied: the names and columns in schema {SYSTEM} cannot be changed"))),
    }
}
