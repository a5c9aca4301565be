//! Until `FINISH UPGRADE`, the catalog is [shared](berth_keepers) with the build of feature version 5, which knows no keepers.

use std::collections::BTreeSet;
use std::time::Duration;

use berth_protocol::data::Addressee;
use berth_protocol::keepers::Remember;
use berth_types::{Code, Result, Version, WorkerId};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use itertools::Itertools;
use tokio::time::{Instant, sleep, timeout_at};

use crate::site::{SILENCE_MAX, Site};
use crate::{Change, Member, Snapshot};

const FEATURE_VERSION_WITHOUT_KEEPERS: u32 = 5;
const WITNESSES: usize = 3;
const TELLING_MAX: Duration = Duration::from_secs(8);
const ASK_AGAIN_AFTER: Duration = Duration::from_millis(100);

impl Change {
    /// Those that a client relies on. A witness could not be told of its own join.
    pub(crate) fn needs_witnesses(&self) -> bool {
        matches!(self, Change::Commit(_) | Change::Draft { .. })
    }
}

impl Member {
    fn can_keep(&self) -> bool {
        self.feature_version > FEATURE_VERSION_WITHOUT_KEEPERS
    }
}

impl Snapshot {
    pub(crate) fn is_shared(&self) -> bool {
        self.feature_version == FEATURE_VERSION_WITHOUT_KEEPERS
    }

    pub(crate) fn has_workers_that_cannot_keep(&self) -> bool {
        self.is_shared() && self.active_members().any(|(_, member)| !member.can_keep())
    }

    /// During a roll they are an odd number, without the last to start, so that a rollback leaves a majority at each step.
    pub(crate) fn possible_keepers(&self) -> Vec<(WorkerId, &Member)> {
        let mut able = self.active_members().filter(|(_, member)| member.can_keep()).collect_vec();
        if able.len() % 2 == 0
            && self.has_workers_that_cannot_keep()
            && let Some(last) =
                able.iter().position_max_by_key(|(_, it)| it.start.map(|start| start.joined_at))
        {
            able.remove(last);
        }
        able
    }

    /// The workers whose heartbeats that build's coordinators wait for once etcd has had bad disks.
    fn witnesses(&self) -> impl Iterator<Item = (WorkerId, &Member)> {
        let by_zone = self.active_members().unique_by(|(_, member)| member.zone);
        by_zone.chain(self.active_members()).unique_by(|(worker, _)| *worker).take(WITNESSES)
    }
}

impl Site {
    /// All workers are witnesses of an embedded catalog.
    pub fn most_witnesses(&self, snapshot: &Snapshot, counts: impl Fn(&Member) -> bool) -> bool {
        match self.log.store.is_exclusive() {
            true => snapshot.most_workers(counts),
            false => {
                2 * snapshot.witnesses().filter(|(_, it)| counts(it)).count() > snapshot.witnesses().count()
            }
        }
    }

    /// Or a coordinator of that build could go on from a store that has lost `version`, before this one has repaired it.
    pub async fn tell_witnesses(&self, version: Version) -> Result<()> {
        let snapshot = self.log.cached();
        let Some(config) = self.config.as_ref().filter(|_| snapshot.is_shared()) else { return Ok(()) };
        let deadline = Instant::now() + TELLING_MAX;
        let witnesses = match self.log.store.is_exclusive() {
            true => snapshot.active_members().collect_vec(),
            false => snapshot.witnesses().collect_vec(),
        };
        let (mut replies, mut told) = (FuturesUnordered::new(), BTreeSet::<String>::new());
        for (worker, member) in witnesses {
            let call = Remember { to: Addressee { cluster: snapshot.cluster, worker }, version };
            let (name, address) = (member.name.clone(), member.address);
            replies.push(async move {
                while !matches!(config.network.peer(address).call(&call, SILENCE_MAX).await, Ok(Ok(()))) {
                    sleep(ASK_AGAIN_AFTER).await;
                }
                name
            });
        }
        let few = || Code::Unavailable.error("too few workers are running to confirm it; see system.workers");
        while !self.most_witnesses(&snapshot, |it| told.contains(&it.name)) {
            told.insert(timeout_at(deadline, replies.next()).await.ok().flatten().ok_or_else(few)?);
        }
        Ok(())
    }
}
