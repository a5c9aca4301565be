//! The [feature version](berth_types::FEATURE_VERSION) that each change needs, so that no coordinator appends what the
//! build before its own could not read. It is asked before an append and never in a replay, since a log that was
//! accepted must stay so.

pub use berth_protocol::FEATURE_VERSION_MIN;
use berth_types::{Code, Result};

use crate::{AccessEdit, Acl, Change, Edit, Member, MemberState, Snapshot};

/// That of 0.1.0, which confirmed commits without keepers, even once later coordinators beside it had seated some.
const LAST_FEATURE_VERSION_WITHOUT_KEEPERS: u32 = 5;
const UNDRAIN_SINCE_FEATURE_VERSION: u32 = 8;

impl Snapshot {
    /// Whether a build that is too old to run beside this one could still serve. A new cluster has version 0 too.
    pub fn admits_old_builds(&self) -> bool {
        let is_old =
            |it: &Member| it.state != MemberState::Removed && it.feature_version < FEATURE_VERSION_MIN;
        (1..FEATURE_VERSION_MIN).contains(&self.feature_version)
            || self.feature_version == 0 && self.workers.iter().any(is_old)
    }

    pub fn check_old_builds_are_shut_out(&self) -> Result<()> {
        if !self.admits_old_builds() {
            return Ok(());
        }
        Err(Code::Unavailable.error("this coordinator has not shut out the cluster's old build yet"))
    }

    pub(crate) fn is_of_release_without_keepers(&self) -> bool {
        self.feature_version == LAST_FEATURE_VERSION_WITHOUT_KEEPERS
    }

    /// Keepers of such a catalog and its store may each have commits that the other lacks, and only 0.2 can tell.
    pub(crate) fn check_may_have_keepers(&self) -> Result<()> {
        if !self.is_of_release_without_keepers() {
            return Ok(());
        }
        Err(Code::Unsupported.error(
            "the cluster's upgrade from 0.1.0 was begun and not finished, and its catalog was left as it is: run 0.2.1 on \
             every node, run FINISH UPGRADE, and then upgrade to this build. If it was finished, this is an old copy of the \
             catalog: empty it, and the keepers bring the newest back",
        ))
    }

    /// The first change to an old cluster shuts out its build, so no other has to mind that build.
    pub(crate) fn check_features(&self, change: &Change) -> Result<()> {
        if !matches!(change, Change::RaiseFeatureVersion(_)) {
            self.check_old_builds_are_shut_out()?;
        }
        match change {
            Change::Commit(commit) => self.check_features_of(&commit.edits),
            Change::Undrain(_) => self.check_feature_version(UNDRAIN_SINCE_FEATURE_VERSION),
            _ => Ok(()),
        }
    }

    pub fn check_features_of(&self, edits: &[Edit]) -> Result<()> {
        // Its lineage would not count the loads that have come since.
        if self.records_loads()
            && edits.iter().any(|it| matches!(it, Edit::Rewind { origin, .. } if origin.restored.is_none()))
        {
            return Err(crate::premises::overtaken(format_args!("finished the cluster's upgrade")));
        }
        edits.iter().try_for_each(|edit| self.check_feature_version(needed_by_edit(edit)))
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

/// It names every kind, so that a new one cannot be added without its version.
fn needed_by_edit(edit: &Edit) -> u32 {
    match edit {
        Edit::Publish(_) | Edit::Drop(_) | Edit::Recycle { .. } | Edit::Purge(_) => FEATURE_VERSION_MIN,
        Edit::Replace { .. } | Edit::Unchanged { .. } | Edit::Expire { .. } => FEATURE_VERSION_MIN,
        Edit::Rewind { .. } | Edit::Fill { .. } | Edit::Labels(_) => FEATURE_VERSION_MIN,
        Edit::FormerNames { .. } => FEATURE_VERSION_MIN,
        Edit::Save { .. } | Edit::Undrop(_) | Edit::Alter { .. } => FEATURE_VERSION_MIN,
        Edit::Access(AccessEdit::Restore { acl, .. }) if acl.is_closed => Acl::CLOSED_SINCE_FEATURE_VERSION,
        Edit::Access(_) | Edit::Schema { .. } => FEATURE_VERSION_MIN,
    }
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
        for old in
            [cluster(0, 0), cluster(2, 2), cluster(5, 5), cluster(6, 6), cluster(6, FEATURE_VERSION_MIN)]
        {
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
    fn a_worker_of_the_release_before_holds_up_the_end_of_an_upgrade() {
        let raise = Change::RaiseFeatureVersion(FEATURE_VERSION_MIN + 1);
        assert!(cluster(FEATURE_VERSION_MIN, FEATURE_VERSION_MIN).then(&raise).is_err());
        assert!(cluster(FEATURE_VERSION_MIN, FEATURE_VERSION_MIN + 1).then(&raise).is_ok());
    }
}
