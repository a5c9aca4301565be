//! Answers workers' heartbeats, and admits all who are waiting to join with one change.

use std::time::{Duration, Instant};

use berth_catalog::{Catalog, Change, Joiner, Snapshot};
use berth_protocol::members::{CheckedIn, Heartbeat};
use berth_types::{Code, Error, ReplicaKey, Result, WorkerId};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::{mpsc, oneshot};

use crate::desired_state::Assigner;
use crate::witnesses::Witnesses;

const JOINERS_MAX: usize = 2048;
const NAME_BYTES_MAX: usize = 255;
const REPORT_LIFE: Duration = Duration::from_secs(10);

type Application = (Joiner, oneshot::Sender<Result<()>>);

pub(crate) struct Desk {
    catalog: Catalog,
    witnesses: Witnesses,
    assigner: Assigner,
    applications: mpsc::Sender<Application>,
    queue: tokio::sync::Mutex<mpsc::Receiver<Application>>,
    /// When each worker last checked in here, and what it could not serve.
    reports: Mutex<FxHashMap<WorkerId, (Instant, Vec<ReplicaKey>)>>,
}

impl Desk {
    pub fn new(catalog: Catalog, is_established: bool) -> Desk {
        let (applications, queue) = mpsc::channel(JOINERS_MAX);
        Desk {
            witnesses: Witnesses::new(catalog.clone(), is_established),
            catalog,
            assigner: Assigner::default(),
            applications,
            queue: queue.into(),
            reports: Mutex::default(),
        }
    }

    pub async fn heartbeat(&self, call: Heartbeat) -> Result<CheckedIn> {
        self.witnesses.hear(&call).await?;
        let Heartbeat { name, zone, address, cores, seen, settled, lagging, has_failed_disk } = call;
        let joiner = Joiner { name, zone, address, cores, is_new: seen.is_none() };
        // Workers delete on the word of this answer, so a coordinator that has lost the catalog gives none.
        let recent = self.catalog.recent().await?;
        // Joining would end its replacement. It still needs its assignment, to rewrite what its disk failed to sync.
        let stays_as_it_is = has_failed_disk && recent.member_named(&joiner.name).is_some();
        if !is_on_record(&recent, &joiner) && !stays_as_it_is {
            self.join(joiner.clone()).await?;
        }
        let snapshot = self.catalog.cached();
        let (worker, _) =
            snapshot.member_named(&joiner.name).ok_or_else(|| Error::internal("a join was lost"))?;
        self.reports.lock().insert(worker, (Instant::now(), lagging));
        let desired_state =
            (settled != Some(snapshot.version.0)).then(|| self.assigner.assign(&snapshot, worker));
        Ok(CheckedIn { cluster: snapshot.cluster, worker, desired_state })
    }

    async fn join(&self, joiner: Joiner) -> Result<()> {
        if joiner.name.is_empty() || joiner.name.len().max(joiner.zone.len()) > NAME_BYTES_MAX {
            return Err(Code::InvalidDefinition
                .error(format!("a worker needs a name and a zone of at most {NAME_BYTES_MAX} bytes")));
        }
        let (admitted, outcome) = oneshot::channel();
        let busy = |_| Code::Busy.error("too many workers are joining at once");
        self.applications.try_send((joiner, admitted)).map_err(busy)?;
        outcome.await.map_err(Error::internal)?
    }

    pub async fn admit_joiners(&self) {
        let mut queue = self.queue.lock().await;
        let mut waiting = Vec::new();
        while queue.recv_many(&mut waiting, JOINERS_MAX).await > 0 {
            let join = self.catalog.change(|snapshot| {
                let joiners = waiting.iter().map(|(joiner, _)| joiner);
                let news: Vec<Joiner> =
                    joiners.filter(|joiner| !is_on_record(snapshot, joiner)).cloned().collect();
                Ok((!news.is_empty()).then_some(Change::Join(news)))
            });
            let outcome = join.await.map(drop);
            for (_, admitted) in waiting.drain(..) {
                let _ = admitted.send(outcome.clone());
            }
        }
    }

    pub fn lagging(&self) -> Vec<(WorkerId, ReplicaKey)> {
        let reports = self.reports.lock();
        let fresh = reports.iter().filter(|(_, (at, _))| at.elapsed() < REPORT_LIFE);
        fresh.flat_map(|(&worker, (_, keys))| keys.iter().map(move |&key| (worker, key))).collect()
    }
}

fn is_on_record(snapshot: &Snapshot, joiner: &Joiner) -> bool {
    snapshot.member_named(&joiner.name).is_some_and(|(_, member)| member.describes(joiner))
}

#[cfg(test)]
mod tests {
    use berth_catalog::Trust;
    use berth_types::{ClusterId, Version};
    use futures::future::join_all;

    use super::*;
    use crate::fixture::{create_table, joiner};

    fn heartbeat(index: u16, seen: Option<(ClusterId, Version)>) -> Heartbeat {
        let Joiner { name, zone, address, cores, .. } = joiner(index);
        Heartbeat {
            name,
            zone,
            address,
            cores,
            seen,
            settled: None,
            lagging: Vec::new(),
            has_failed_disk: false,
        }
    }

    /// As after a restart of the coordinator.
    async fn desk_with(workers: u16, dir: &tempfile::TempDir) -> (Desk, Option<(ClusterId, Version)>) {
        let catalog = Catalog::embedded(dir.path()).await.unwrap();
        catalog.change(|_| Ok(Some(Change::Join((0..workers).map(joiner).collect())))).await.unwrap();
        let snapshot = catalog.cached();
        (Desk::new(catalog, false), Some((snapshot.cluster, snapshot.version)))
    }

    #[tokio::test]
    async fn a_crowd_joins_with_a_few_changes() {
        let dir = tempfile::tempdir().unwrap();
        let (desk, _) = desk_with(0, &dir).await;
        let replies = tokio::select! {
            replies = join_all((0..600).map(|index| desk.heartbeat(heartbeat(index, None)))) => replies,
            () = desk.admit_joiners() => unreachable!(),
        };
        let snapshot = desk.catalog.cached();
        for (index, reply) in replies.into_iter().enumerate() {
            assert_eq!(snapshot.workers[reply.unwrap().worker.index()].name, format!("w{index}"));
        }
        assert!(snapshot.version < Version(20), "{}", snapshot.version);
    }

    #[tokio::test]
    async fn an_embedded_catalog_serves_once_most_workers_vouch_for_it() {
        let dir = tempfile::tempdir().unwrap();
        let (desk, seen) = desk_with(3, &dir).await;
        assert!(desk.heartbeat(heartbeat(0, seen)).await.is_err());
        assert!(desk.heartbeat(heartbeat(1, None)).await.is_err(), "an empty disk vouches for nothing");
        assert!(desk.heartbeat(heartbeat(2, seen)).await.is_ok());
        desk.catalog.change(|snapshot| Ok(Some(create_table(snapshot)))).await.unwrap();
        assert!(desk.heartbeat(heartbeat(9, Some((ClusterId(0), Version(99))))).await.is_err());
        assert!(desk.catalog.pin().await.is_ok(), "a stray worker stops no cluster that has had a table");
    }

    #[tokio::test]
    async fn with_most_disks_lost_it_serves_once_every_worker_has_come() {
        let dir = tempfile::tempdir().unwrap();
        let (desk, seen) = desk_with(3, &dir).await;
        assert!(desk.heartbeat(heartbeat(0, None)).await.is_err());
        assert!(desk.heartbeat(heartbeat(1, seen)).await.is_err());
        assert!(desk.heartbeat(heartbeat(2, None)).await.is_ok());
    }

    #[tokio::test]
    async fn a_catalog_that_is_behind_one_worker_refuses_for_good() {
        let dir = tempfile::tempdir().unwrap();
        let (desk, seen) = desk_with(3, &dir).await;
        assert!(desk.heartbeat(heartbeat(0, seen.map(|(cluster, _)| (cluster, Version(2))))).await.is_err());
        for index in 1..3 {
            assert!(desk.heartbeat(heartbeat(index, seen)).await.is_err());
        }
        assert!(matches!(desk.catalog.trust(), Trust::Refused(_)));
        assert!(desk.catalog.pin().await.err().unwrap().message.contains("behind its workers"));
    }
}
