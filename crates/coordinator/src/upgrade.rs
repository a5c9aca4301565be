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
//! A coordinator whose build lacks some bucket on the workers that are up, while another coordinator's has them all,
//! *stands aside*: it sends its clients there, as if it were stopping.
//!
//! A cluster below [`FEATURE_VERSION_MIN`] upgrades by a stop. A coordinator does not start while a node of another build
//! answers, and serves only once it has raised the version that far, which stops any old one that was only paused.

use std::collections::HashSet;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use berth_catalog::{Change, FEATURE_VERSION_MIN, Group, MemberState, Snapshot};
use berth_protocol::coordinators::DescribeBuild;
use berth_protocol::data::{Addressee, CatchUp};
use berth_protocol::summaries::ListSummaries;
use berth_rpc::Symptom;
use berth_scheduler::placement::Health;
use berth_types::{Code, Error, FEATURE_VERSION, Result, WorkerId};
use futures::future::join_all;
use tokio::time::timeout;

use crate::Coordinator;

const LOOK_EVERY: Duration = Duration::from_millis(200);
const PROBE_TIMEOUT: Duration = Duration::from_secs(2);

impl Coordinator {
    /// Raises the cluster's feature version to this build's, after which no earlier one can come back. False if it was
    /// that high already.
    pub async fn finish_upgrade(&self, on_proposal: impl Fn()) -> Result<bool> {
        // One that does not answer stops serving when it reads the change.
        if let Some((build, _)) =
            self.ask_others(&DescribeBuild).await.find(|(_, knows)| *knows < FEATURE_VERSION)
        {
            return Err(Code::Conflict.error(format!(
                "a coordinator runs build {build}, which does not know feature version {FEATURE_VERSION}: upgrade it"
            )));
        }
        let raise = |snapshot: &Snapshot| {
            on_proposal();
            Ok((snapshot.feature_version < FEATURE_VERSION)
                .then_some(Change::RaiseFeatureVersion(FEATURE_VERSION)))
        };
        Ok(self.catalog.change(raise).await?.is_some())
    }

    pub(crate) async fn check_no_old_build_runs(&self) -> Result<()> {
        let Some(node) = self.node_that_must_stop().await else { return Ok(()) };
        // The cached version may be from just before the raise.
        match self.catalog.sync().await {
            Ok(newest) if !newest.admits_old_builds() => Ok(()),
            _ => Err(Error::too_old(node)),
        }
    }

    async fn node_that_must_stop(&self) -> Option<String> {
        let (snapshot, own) = (self.catalog.cached(), self.network.build());
        if !snapshot.admits_old_builds() {
            return None;
        }
        let cluster = format!("in a cluster of feature version {},", snapshot.feature_version);
        if let Some((build, _)) = self.ask_others(&DescribeBuild).await.find(|(build, _)| build != own) {
            return Some(format!("{cluster} a coordinator of build {build}"));
        }
        // A worker whose coordinators are away serves nothing, but it still declines another build's call.
        let others = snapshot.workers.iter().filter(|it| it.state != MemberState::Removed && it.build != own);
        let probes = others.map(|worker| {
            let reply = self.network.peer(worker.address).call(&ListSummaries, PROBE_TIMEOUT);
            async move {
                let reply = timeout(2 * PROBE_TIMEOUT, reply).await;
                matches!(reply, Ok(Err(error)) if error.symptom == Symptom::Declined).then_some(&worker.name)
            }
        });
        Some(format!("{cluster} worker {}", join_all(probes).await.into_iter().flatten().next()?))
    }

    pub(crate) async fn shut_out_old_builds(self: Arc<Self>) {
        let raise = |snapshot: &Snapshot| {
            Ok(snapshot.admits_old_builds().then_some(Change::RaiseFeatureVersion(FEATURE_VERSION_MIN)))
        };
        while self.catalog.cached().admits_old_builds() {
            // Its start has looked before the catalog was confirmed, when a worker's address may have been an old one.
            let raised = async {
                self.catalog.sync().await?;
                self.check_no_old_build_runs().await?;
                self.catalog.change(raise).await
            };
            if let Err(error) = raised.await {
                tracing::warn!(%error, "cannot shut out the cluster's old build yet");
                tokio::time::sleep(PROBE_TIMEOUT).await;
            }
        }
    }

    /// Fails while it stands aside, or an old build could still serve.
    pub fn check_build(&self) -> Result<()> {
        // If the catalog holds that up, its error says what to do.
        self.catalog
            .cached()
            .check_old_builds_are_shut_out()
            .or_else(|error| self.catalog.check().and(Err(error)))?;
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
            let stands_aside = self.should_stand_aside(&snapshot).await;
            // The first look lacks the log's last change. Its verdict must not turn away clients who have found this one ready.
            if !Arc::ptr_eq(&snapshot.workers, &self.catalog.cached().workers) {
                continue;
            }
            drop(snapshot);
            if self.stands_aside.swap(stands_aside, Relaxed) != stands_aside {
                tracing::warn!(stands_aside, "whether this build's workers have every bucket has changed");
            }
            tokio::time::sleep(LOOK_EVERY).await;
        }
    }

    async fn should_stand_aside(&self, snapshot: &Snapshot) -> bool {
        let own = self.network.build();
        let of_build = |build: &str| {
            HashSet::<_>::from_iter(
                snapshot.members().filter(|(_, it)| it.build == build).map(|(worker, _)| worker),
            )
        };
        if snapshot.members().all(|(_, member)| member.build == own || member.state == MemberState::Removed) {
            return false;
        }
        let mut usable = of_build(own);
        for (worker, view) in (0..).map(WorkerId).zip(self.fleet.tracker().views()) {
            if view.health == Health::Down {
                usable.remove(&worker);
            }
        }
        if have_every_bucket(snapshot, &usable) {
            return false;
        }
        let builds = HashSet::<_>::from_iter(self.ask_others(&DescribeBuild).await.map(|(build, _)| build));
        for workers in builds.iter().filter(|build| *build != own).map(|build| of_build(build)) {
            if have_every_bucket(snapshot, &workers)
                && have_every_bucket(snapshot, &self.answering(snapshot, workers).await)
            {
                return true;
            }
        }
        false
    }

    /// For workers of another build, which all count as down for placement.
    async fn answering(&self, snapshot: &Snapshot, workers: HashSet<WorkerId>) -> HashSet<WorkerId> {
        let probes = workers.into_iter().map(|worker| {
            let probe = CatchUp {
                to: Addressee { cluster: snapshot.cluster, worker },
                heads: Vec::new(),
                saved_until: Default::default(),
            };
            let reply =
                self.network.peer(snapshot.workers[worker.index()].address).call(&probe, PROBE_TIMEOUT);
            async move { matches!(timeout(2 * PROBE_TIMEOUT, reply).await, Ok(Ok(Ok(_)))).then_some(worker) }
        });
        join_all(probes).await.into_iter().flatten().collect()
    }
}

fn have_every_bucket(snapshot: &Snapshot, workers: &HashSet<WorkerId>) -> bool {
    let is_covered = |group: &Arc<Group>| {
        (0..group.map.buckets()).all(|at| group.map.voters(at).iter().any(|voter| workers.contains(voter)))
    };
    snapshot.groups.values().all(is_covered)
}
