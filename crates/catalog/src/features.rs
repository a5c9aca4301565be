//! The [feature version](berth_types::FEATURE_VERSION) that each change needs, so that no coordinator appends what the
//! build before its own could not read. It is asked before an append and never in a replay, since a log that was
//! accepted must stay so.

use berth_types::{Code, Column, Modifier, Result, StoredSql, Table, Textual};

use crate::{AccessEdit, Change, Edit, Member, MemberState, Role, Snapshot};

/// That of the oldest release that may run beside this build.
pub const FEATURE_VERSION_MIN: u32 = 5;
/// Rights on places, columns and rows, and the limits of a login.
const FINE_RIGHTS_SINCE_FEATURE_VERSION: u32 = 6;

impl Snapshot {
    /// Whether a build that is too old to run beside this one could still serve. A new cluster has version 0 too.
    pub fn admits_old_builds(&self) -> bool {
        (1..FEATURE_VERSION_MIN).contains(&self.feature_version)
            || self.feature_version == 0 && self.workers.iter().any(Member::last_ran_old_build)
    }

    pub(crate) fn check_features(&self, change: &Change) -> Result<()> {
        match change {
            Change::Commit(commit) => self.check_features_of(&commit.edits),
            Change::Draft { table, .. } | Change::CreateTable { table, .. } => {
                self.check_feature_version(needed_by_table(table))
            }
            Change::Adopt { .. } | Change::EnterFound { .. } | Change::Settle(_) => {
                self.check_feature_version(crate::survivors::SINCE_FEATURE_VERSION)
            }
            Change::Saved(_) => self.check_feature_version(crate::SNAPSHOTS_SINCE_FEATURE_VERSION),
            _ => Ok(()),
        }
    }

    pub fn check_features_of(&self, edits: &[Edit]) -> Result<()> {
        edits.iter().try_for_each(|edit| self.check_feature_version(needed_by_edit(edit)))
    }

    /// Whether no build can come back that needs views and defaults as they were written.
    pub fn stores_resolved_sql(&self) -> bool {
        self.check_feature_version(StoredSql::SINCE_FEATURE_VERSION).is_ok()
    }

    /// Refuses the stored text of numerics that the build before this one could not read, while it may come back.
    pub fn check_numeric(&self, text: &str) -> Result<()> {
        if self.check_feature_version(Textual::SCALES_SINCE_FEATURE_VERSION).is_ok()
            || !Textual::is_long_numeric(text)
        {
            return Ok(());
        }
        Err(Code::OutOfRange.error(
            "until FINISH UPGRADE has been run, a stored numeric must be finite, with at most 38 digits on each side of its point",
        ))
    }

    pub fn check_feature_version(&self, needed: u32) -> Result<()> {
        // A cluster of version 0 has no build to go back to.
        if self.feature_version == 0 || needed <= self.feature_version {
            return Ok(());
        }
        Err(Code::Unsupported
            .error("this is not supported until the cluster's upgrade is over: run FINISH UPGRADE"))
    }
}

impl Member {
    pub fn last_ran_old_build(&self) -> bool {
        self.state != MemberState::Removed && self.feature_version < FEATURE_VERSION_MIN
    }
}

/// It names every kind, so that a new one cannot be added without its version.
fn needed_by_edit(edit: &Edit) -> u32 {
    match edit {
        Edit::Publish(_) | Edit::Drop(_) | Edit::Recycle { .. } | Edit::Purge(_) => FEATURE_VERSION_MIN,
        Edit::Replace { .. } | Edit::Unchanged { .. } | Edit::Expire { .. } => FEATURE_VERSION_MIN,
        Edit::Rewind { .. } | Edit::Fill { .. } => crate::Label::REWINDS_SINCE_FEATURE_VERSION,
        Edit::FormerNames { .. } => crate::policies::FORMER_NAMES_SINCE_FEATURE_VERSION,
        Edit::Save { .. } => crate::SNAPSHOTS_SINCE_FEATURE_VERSION,
        Edit::Undrop(table) | Edit::Alter { after: table, .. } => needed_by_table(table),
        Edit::Access(AccessEdit::Restore { acl, .. })
            if acl.row_security.is_some() || !acl.columns.is_empty() =>
        {
            FINE_RIGHTS_SINCE_FEATURE_VERSION
        }
        Edit::Labels(labels) if labels.iter().any(|label| label.3.is_some()) => {
            crate::labelled::TABLES_SINCE_FEATURE_VERSION
        }
        Edit::Access(
            AccessEdit::CreateResourceGroup(_)
            | AccessEdit::AlterResourceGroup(..)
            | AccessEdit::DropResourceGroup(_)
            | AccessEdit::RoleSetting { .. },
        ) => crate::resource_groups::SINCE_FEATURE_VERSION,
        Edit::Access(AccessEdit::AlterRole(_, change)) => {
            let mut role = Role::default();
            role.apply(change);
            if role.has_later_options() { FINE_RIGHTS_SINCE_FEATURE_VERSION } else { FEATURE_VERSION_MIN }
        }
        Edit::Access(
            AccessEdit::GrantOnPlace { .. }
            | AccessEdit::GrantOnColumns { .. }
            | AccessEdit::RowSecurity { .. }
            | AccessEdit::Policy { .. },
        ) => FINE_RIGHTS_SINCE_FEATURE_VERSION,
        Edit::Access(_) | Edit::Schema { .. } | Edit::Labels(_) => FEATURE_VERSION_MIN,
    }
}

/// Wherever its definition comes from: a backup may be of a later cluster.
fn needed_by_table(table: &Table) -> u32 {
    use Textual::*;
    let of_type = |column: &Column| match column.textual {
        Some(ScaledNumeric | ScaledNumericArray) => Textual::SCALES_SINCE_FEATURE_VERSION,
        None | Some(Time | Interval | Bytea | Uuid | Json | Jsonb | Array(_) | Numeric | NumericArray) => {
            FEATURE_VERSION_MIN
        }
    };
    let of_modifier = |column: &Column| match column.modifier {
        Some(Modifier::Digits { .. }) => Textual::SCALES_SINCE_FEATURE_VERSION,
        Some(Modifier::Bpchar) => Modifier::BPCHAR_SINCE_FEATURE_VERSION,
        Some(Modifier::Places(_)) if matches!(column.textual, Some(Time | Interval)) => {
            Modifier::TIME_PLACES_SINCE_FEATURE_VERSION
        }
        None
        | Some(Modifier::Varchar(_) | Modifier::Char(_) | Modifier::Places(_) | Modifier::Unrounded(_)) => {
            FEATURE_VERSION_MIN
        }
    };
    let of_sql = |sql| match StoredSql::of(sql).0 {
        StoredSql::Resolved | StoredSql::Converted => StoredSql::SINCE_FEATURE_VERSION,
        StoredSql::Written => FEATURE_VERSION_MIN,
    };
    let texts = table.columns.iter().filter_map(|column| column.default.as_deref()).chain(table.view_sql());
    let of_columns = table.columns.iter().flat_map(|column| [of_type(column), of_modifier(column)]);
    of_columns.chain(texts.map(of_sql)).fold(FEATURE_VERSION_MIN, u32::max)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Joiner;

    fn cluster(feature_version: u32, worker_knows: u32) -> Snapshot {
        let joiner = Joiner {
            name: "w0".into(),
            zone: "a".into(),
            address: ([127, 0, 0, 1], 1).into(),
            cores: 1,
            is_new: true,
            build: String::new(),
            feature_version: worker_knows,
            incarnation: None,
        };
        Snapshot { feature_version, ..Snapshot::default() }.then(&Change::Join(vec![joiner])).unwrap()
    }

    #[test]
    fn old_builds_are_shut_out_though_their_workers_never_come_back() {
        for old in [cluster(0, 0), cluster(2, 2), cluster(4, FEATURE_VERSION_MIN)] {
            assert!(old.admits_old_builds());
            assert!(
                !old.then(&Change::RaiseFeatureVersion(FEATURE_VERSION_MIN)).unwrap().admits_old_builds()
            );
        }
        assert!(
            !Snapshot::default().admits_old_builds() && !cluster(0, FEATURE_VERSION_MIN).admits_old_builds()
        );
    }

    #[test]
    fn resource_groups_and_roles_settings_wait_for_the_end_of_an_upgrade() {
        let setting = AccessEdit::RoleSetting { role: "ann".into(), name: "timezone".into(), value: None };
        for edit in [AccessEdit::CreateResourceGroup("batch".into()), setting] {
            let edits = [Edit::Access(edit)];
            assert_eq!(
                [5, 6].map(|version| cluster(version, 6).check_features_of(&edits).is_ok()),
                [false, true]
            );
        }
    }

    #[test]
    fn rights_that_the_release_before_would_pass_over_wait_too() {
        let (table, role) = (berth_types::TableId(1), |change| AccessEdit::AlterRole("ann".into(), change));
        let is_taken = |edit: &AccessEdit| {
            [5, 6].map(|version| cluster(version, 6).check_features_of(&[Edit::Access(edit.clone())]).is_ok())
        };
        let later = [
            AccessEdit::RowSecurity { table, is_enabled: Some(true), is_forced: None },
            AccessEdit::Policy { table, name: "own".into(), policy: None },
            role(crate::RoleChange { valid_until_us: Some(1), ..Default::default() }),
            role(crate::RoleChange { connection_limit: Some(0), ..Default::default() }),
        ];
        later.iter().for_each(|edit| assert_eq!(is_taken(edit), [false, true], "{edit:?}"));
        assert_eq!(is_taken(&role(Role::default().as_change())), [true, true]);
    }

    #[test]
    fn a_worker_of_the_release_before_holds_up_the_end_of_an_upgrade() {
        let raise = Change::RaiseFeatureVersion(FEATURE_VERSION_MIN + 1);
        assert!(cluster(FEATURE_VERSION_MIN, FEATURE_VERSION_MIN).then(&raise).is_err());
        assert!(cluster(FEATURE_VERSION_MIN, FEATURE_VERSION_MIN + 1).then(&raise).is_ok());
    }
}
