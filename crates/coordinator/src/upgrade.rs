//! A coordinator's part in a rolling upgrade.
//!
//! Its queries run only on workers of its own build: the others decline its renewals, and so count as down for
//! placement. That is enough while its build has a replica of every bucket, as one whole zone does.
//!
//! ```text
//! step                    zone a   zone b   zone c   coordinators
//! 1  zone a               new      old      old      old, old
//! 2  some coordinators    new      old      old      new, old
//! 3  zone b               new      new      old      new, old
//! 4  other coordinators   new      new      old      new, new
//! 5  zone c               new      new      new      new, new     then FINISH UPGRADE, or the same steps back
//! ```
//!
//! A coordinator whose build lacks some bucket, while another coordinator's has them all, *stands aside*: it sends its
//! clients there, as if it were stopping.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use berth_catalog::{Change, Group, MemberState, Snapshot};
use berth_protocol::coordinators::DescribeBuild;
use berth_types::{Code, FEATURE_VERSION, Result, WorkerId};

use crate::Coordinator;

const LOOK_EVERY: Duration = Duration::from_millis(200);

impl Coordinator {
    /// Raises the cluster's feature version to this build's, after which no earlier one can come back. False if it was
    /// that high already.
    pub async fn finish_upgrade(&self) -> Result<bool> {
        // One that does not answer stops serving when it reads the change.
        if let Some((build, _)) =
            self.ask_others(&DescribeBuild).await.find(|(_, knows)| *knows < FEATURE_VERSION)
        {
            return Err(Code::Conflict.error(format!(
                "a coordinator runs build {build}, which does not know feature version {FEATURE_VERSION}: upgrade it"
            )));
        }
        let raise = |snapshot: &Snapshot| {
            Ok((snapshot.feature_version < FEATURE_VERSION)
                .then_some(Change::RaiseFeatureVersion(FEATURE_VERSION)))
        };
        Ok(self.catalog.change(raise).await?.is_some())
    }

    /// Fails while it stands aside.
    pub fn check_build(&self) -> Result<()> {
        if !self.stands_aside.load(Relaxed) {
            return Ok(());
        }
        Err(Code::Stopping.error(
            "too few workers run this coordinator's build, and it has not begun your next statement: connect to another",
        ))
    }

    pub(crate) async fn watch_builds(self: Arc<Self>) {
        loop {
            let snapshot = self.catalog.cached();
            let stands_aside = !has_every_bucket(&snapshot, self.network.build())
                && self
                    .ask_others(&DescribeBuild)
                    .await
                    .any(|(build, _)| has_every_bucket(&snapshot, &build));
            if self.stands_aside.swap(stands_aside, Relaxed) != stands_aside {
                tracing::warn!(stands_aside, "whether this build's workers have every bucket has changed");
            }
            drop(snapshot);
            tokio::time::sleep(LOOK_EVERY).await;
        }
    }
}

fn has_every_bucket(snapshot: &Snapshot, build: &str) -> bool {
    let runs_it = |worker: &WorkerId| snapshot.workers[worker.index()].build == build;
    let is_covered =
        |group: &Arc<Group>| (0..group.map.buckets()).all(|at| group.map.voters(at).iter().any(runs_it));
    snapshot.members().all(|(worker, member)| runs_it(&worker) || member.state == MemberState::Removed)
        || snapshot.groups.values().all(is_covered)
}
