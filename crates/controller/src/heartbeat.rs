//! Answers workers' heartbeats, and admits all who are waiting to join with one change.

use std::time::{Duration, Instant};

use berth_catalog::{Catalog, Change, FEATURE_VERSION_MIN, Joiner, Member, MemberState, Snapshot};
use berth_protocol::members::{Drain, Heartbeat, HeartbeatReply};
use berth_rpc::Network;
use berth_types::{Code, Error, FEATURE_VERSION, Incarnation, ReplicaKey, Result, WorkerId};
use futures::TryFutureExt;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::{mpsc, oneshot};

use crate::desired_state::DesiredStates;
use crate::failure_detector::passes_probe;

const JOINERS_MAX: usize = 2048;
const NAME_BYTES_MAX: usize = 255;
const REPORT_LIFE: Duration = Duration::from_secs(10);
const PROBE_TIMEOUT: Duration = Duration::from_secs(1);
const NAME_KEPT_FOR: Duration = Duration::from_secs(30);

type JoinRequest = (Joiner, oneshot::Sender<Result<()>>);

pub(crate) struct Membership {
    catalog: Catalog,
    network: Network,
    desired_states: DesiredStates,
    join_requests: mpsc::Sender<JoinRequest>,
    queue: tokio::sync::Mutex<mpsc::Receiver<JoinRequest>>,
    /// When each worker last sent a heartbeat here, and what it could not serve.
    reports: Mutex<FxHashMap<WorkerId, (Instant, Vec<ReplicaKey>)>>,
    /// The process that wants each name back, and when its successor last answered.
    replaced: Mutex<FxHashMap<WorkerId, (Option<Incarnation>, Instant)>>,
}

impl Membership {
    pub fn new(catalog: Catalog, network: Network) -> Membership {
        let (join_requests, queue) = mpsc::channel(JOINERS_MAX);
        Membership {
            catalog,
            network,
            desired_states: DesiredStates::default(),
            join_requests,
            queue: queue.into(),
            reports: Mutex::default(),
            replaced: Mutex::default(),
        }
    }

    pub async fn heartbeat(&self, call: Heartbeat) -> Result<HeartbeatReply> {
        self.catalog.hear(&call.name, call.address, call.seen).await?;
        let Heartbeat {
            name,
            zone,
            address,
            cores,
            seen,
            incarnation,
            applied_stamp,
            definitions,
            rest,
            lagging,
            has_failed_disk,
            build,
            feature_version,
        } = call;
        let joiner = Joiner {
            name,
            zone,
            address,
            cores,
            is_new: seen.is_none(),
            build,
            feature_version,
            incarnation,
        };
        // Workers delete data by this reply, so a coordinator that cannot reach the catalog gives none.
        let recent = self.catalog.recent().await?;
        if feature_version < FEATURE_VERSION_MIN {
            return Err(Error::too_old(format_args!("worker {}", joiner.name)));
        }
        if feature_version < recent.feature_version {
            return Err(Code::Unsupported.error(format!(
                "the cluster has been upgraded to feature version {}, and this worker's build knows up to \
                 {feature_version}: run a later one",
                recent.feature_version
            )));
        }
        self.check_name_is_free(&recent, &joiner, applied_stamp.is_some()).await?;
        // Joining would end its replacement. It still needs its desired state, to rewrite what its disk failed to sync.
        let stays_as_it_is = has_failed_disk && recent.member_named(&joiner.name).is_some()
            || self.is_still_lost(&recent, &joiner).await;
        if !is_on_record(&recent, &joiner) && !stays_as_it_is {
            self.join(joiner.clone()).await?;
        }
        let snapshot = self.catalog.cached();
        let (worker, member) =
            snapshot.member_named(&joiner.name).ok_or_else(|| Error::internal("a join was lost"))?;
        self.reports.lock().insert(worker, (Instant::now(), lagging));
        let desired_state = (applied_stamp != Some(snapshot.version.0))
            .then(|| self.desired_states.of_worker(|| self.catalog.cached(), worker, (definitions, rest)));
        Ok(HeartbeatReply {
            cluster: snapshot.cluster,
            worker,
            desired_state: desired_state.transpose()?,
            unpinned: self.catalog.sessions().unpinned(),
            drain: member.dismissed.then_some(match member.state {
                MemberState::Removed => Drain::Done,
                MemberState::Active | MemberState::Draining => Drain::UnderWay,
            }),
        })
    }

    /// A worker keeps its name for as long as it answers, or two would take it from each other with every heartbeat.
    /// Against a process that it has replaced, whose disk is older, it also keeps it through a restart.
    async fn check_name_is_free(&self, snapshot: &Snapshot, joiner: &Joiner, was_member: bool) -> Result<()> {
        let Some((worker, member)) = snapshot.member_named(&joiner.name) else { return Ok(()) };
        let is_another = member.start.is_some_and(|start| Some(start.incarnation) != joiner.incarnation);
        // One that has never had a reply passes no probe, so whoever does is another, even at its own address.
        if member.address == joiner.address && (was_member || !is_another) {
            return Ok(());
        }
        let answers = passes_probe(&self.network, snapshot, worker, PROBE_TIMEOUT).await;
        let is_kept = was_member && is_another && {
            let mut replaced = self.replaced.lock();
            let (process, since) = replaced.entry(worker).or_insert((joiner.incarnation, Instant::now()));
            if answers || *process != joiner.incarnation {
                (*process, *since) = (joiner.incarnation, Instant::now());
            }
            since.elapsed() < NAME_KEPT_FOR
        };
        if !answers && !is_kept {
            return Ok(());
        }
        Err(Code::Forbidden.error(format!(
            "another worker named \"{}\" has joined at {}: stop that one, or give this one another name",
            member.name, member.address
        )))
    }

    /// A worker that was given up must show that it can be called. One that has started again joins regardless, since
    /// it refuses every call until its start is on record.
    async fn is_still_lost(&self, snapshot: &Snapshot, joiner: &Joiner) -> bool {
        let Some((worker, member)) = snapshot.member_named(&joiner.name) else { return false };
        member.state != MemberState::Active
            && !member.dismissed
            && Member { state: MemberState::Active, ..member.clone() }.describes(joiner)
            && !passes_probe(&self.network, snapshot, worker, PROBE_TIMEOUT).await
    }

    async fn join(&self, joiner: Joiner) -> Result<()> {
        if joiner.name.is_empty() || joiner.name.len().max(joiner.zone.len()) > NAME_BYTES_MAX {
            return Err(Code::InvalidDefinition
                .error(format!("a worker needs a name and a zone of at most {NAME_BYTES_MAX} bytes")));
        }
        let (admitted, outcome) = oneshot::channel();
        let busy = |_| Code::Busy.error("too many workers are joining at once");
        self.join_requests.try_send((joiner, admitted)).map_err(busy)?;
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
            // A new cluster takes the highest version that its first workers know.
            let raise = |snapshot: &Snapshot| {
                let members = snapshot.workers.iter().filter(|member| member.state != MemberState::Removed);
                let known = members.map(|member| member.feature_version).min();
                let first = known.filter(|_| snapshot.feature_version == 0);
                Ok(first.map(|known| Change::RaiseFeatureVersion(known.min(FEATURE_VERSION))))
            };
            let outcome = join.and_then(|_| self.catalog.change(raise)).await.map(drop);
            // So that a worker which is healthy counts, and another may stop.
            self.catalog.seat_keepers().await;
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
    // A run that is on record is not new, though its first heartbeat says so. That may come after its drain has ended.
    let known = Joiner { is_new: joiner.is_new && joiner.incarnation.is_none(), ..joiner.clone() };
    snapshot.member_named(&joiner.name).is_some_and(|(_, member)| member.describes(&known))
}

#[cfg(test)]
mod tests {
    use berth_types::{ClusterId, Version};
    use futures::future::join_all;

    use super::*;
    use crate::fixture::{create_table, joiner};

    fn heartbeat(index: u16, seen: Option<(ClusterId, Version)>) -> Heartbeat {
        let Joiner { name, zone, address, cores, build, feature_version, incarnation, .. } = joiner(index);
        Heartbeat {
            name,
            zone,
            address,
            cores,
            seen,
            incarnation,
            definitions: None,
            rest: None,
            applied_stamp: None,
            lagging: Vec::new(),
            has_failed_disk: false,
            build,
            feature_version,
        }
    }

    /// As after a restart of the coordinator.
    async fn desk_with(workers: u16, dir: &tempfile::TempDir) -> (Membership, Option<(ClusterId, Version)>) {
        let catalog = Catalog::embedded(dir.path(), None).await.unwrap();
        catalog.change(|_| Ok(Some(Change::Join((0..workers).map(joiner).collect())))).await.unwrap();
        let snapshot = catalog.cached();
        let network = Network::new([127, 0, 0, 1].into(), berth_rpc::Security::plain("b"));
        (Membership::new(catalog, network), Some((snapshot.cluster, snapshot.version)))
    }

    #[tokio::test]
    async fn a_crowd_joins_with_a_few_changes() {
        let dir = tempfile::tempdir().unwrap();
        let (membership, _) = desk_with(0, &dir).await;
        let replies = tokio::select! {
            replies = join_all((0..600).map(|index| membership.heartbeat(heartbeat(index, None)))) => replies,
            () = membership.admit_joiners() => unreachable!(),
        };
        let snapshot = membership.catalog.cached();
        for (index, reply) in replies.into_iter().enumerate() {
            assert_eq!(snapshot.workers[reply.unwrap().worker.index()].name, format!("w{index}"));
        }
        assert!(snapshot.version < Version(20), "{}", snapshot.version);
    }

    #[tokio::test]
    async fn a_worker_of_another_cluster_is_turned_away() {
        let dir = tempfile::tempdir().unwrap();
        let (membership, _) = desk_with(3, &dir).await;
        membership.catalog.change(|snapshot| Ok(Some(create_table(snapshot)))).await.unwrap();
        assert!(membership.heartbeat(heartbeat(9, Some((ClusterId(0), Version(99))))).await.is_err());
        assert!(
            membership.catalog.pin().await.is_ok(),
            "a stray worker stops no cluster that has had a table"
        );
    }

    #[tokio::test]
    async fn a_stranger_that_claims_a_later_version_is_turned_away_and_stops_nothing() {
        let dir = tempfile::tempdir().unwrap();
        let (membership, seen) = desk_with(1, &dir).await;
        assert!(membership.heartbeat(heartbeat(0, seen)).await.is_ok());
        let ahead = seen.map(|(cluster, _)| (cluster, Version(u64::MAX)));
        assert_eq!(membership.heartbeat(heartbeat(9, ahead)).await.unwrap_err().code, Code::Forbidden);
        assert_eq!(membership.catalog.pin().await.unwrap().workers.len(), 1);
    }

    #[tokio::test]
    async fn a_crowd_that_restarts_is_on_record_before_its_replies_with_a_few_changes() {
        let dir = tempfile::tempdir().unwrap();
        let (membership, seen) = desk_with(600, &dir).await;
        let incarnation = Some(Incarnation(u64::MAX));
        let restart = async |index| {
            membership.heartbeat(Heartbeat { incarnation, ..heartbeat(index, seen) }).await.unwrap();
            let start = membership.catalog.cached().workers[usize::from(index)].start;
            assert_eq!(start.map(|start| start.incarnation), incarnation);
        };
        tokio::select! {
            _ = join_all((0..600).map(restart)) => {}
            () = membership.admit_joiners() => unreachable!(),
        };
        assert!(membership.catalog.cached().version < Version(20));
    }

    #[tokio::test]
    async fn heartbeats_alone_do_not_bring_back_a_worker_that_was_given_up() {
        let dir = tempfile::tempdir().unwrap();
        let (membership, seen) = desk_with(3, &dir).await;
        let give_up = Change::Drain { workers: vec![WorkerId(1)], dismissed: false };
        membership.catalog.change(|_| Ok(Some(give_up.clone()))).await.unwrap();
        tokio::select! {
            reply = membership.heartbeat(heartbeat(1, seen)) => assert!(reply.is_ok()),
            () = membership.admit_joiners() => unreachable!(),
        };
        assert_eq!(membership.catalog.cached().workers[1].state, MemberState::Draining);
    }

    #[tokio::test]
    async fn a_late_first_heartbeat_does_not_undo_a_finished_drain() {
        let dir = tempfile::tempdir().unwrap();
        let (membership, _) = desk_with(3, &dir).await;
        let state_after = async |run| {
            let first = Heartbeat { incarnation: Some(Incarnation(run)), ..heartbeat(3, None) };
            tokio::select! {
                reply = membership.heartbeat(first) => assert!(reply.is_ok()),
                () = membership.admit_joiners() => unreachable!(),
            };
            membership.catalog.cached().workers[3].state
        };
        assert_eq!(state_after(1).await, MemberState::Active);
        let workers = vec![WorkerId(3)];
        for change in [Change::Drain { workers: workers.clone(), dismissed: true }, Change::Remove(workers)] {
            membership.catalog.change(|_| Ok(Some(change.clone()))).await.unwrap();
        }
        assert_eq!(state_after(1).await, MemberState::Removed);
        assert_eq!(state_after(2).await, MemberState::Active);
    }

    #[tokio::test]
    async fn a_catalog_that_is_behind_one_worker_refuses_for_good() {
        let dir = tempfile::tempdir().unwrap();
        let (membership, seen) = desk_with(3, &dir).await;
        assert!(
            membership.heartbeat(heartbeat(0, seen.map(|(cluster, _)| (cluster, Version(2))))).await.is_err()
        );
        for index in 1..3 {
            assert!(membership.heartbeat(heartbeat(index, seen)).await.is_err());
        }
        assert!(membership.catalog.check().is_err());
        assert!(membership.catalog.pin().await.err().unwrap().message.contains("behind its workers"));
    }
}
