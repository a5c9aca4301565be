//! The cluster at a glance, as this coordinator and the others that answer see it.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use berth_catalog::{Principal, Snapshot};
use berth_protocol::coordinators::{DescribeBuild, ListSeconds};
use berth_types::{Error, ReplicaKey, Result, Version, WorkerId};
use futures::future::join_all;
use serde::Serialize;

use crate::Coordinator;
use crate::fleet::WorkerStatus;
use crate::history::{self, LOOK_EVERY, Point, since_epoch};
use crate::impact::{Impact, impact};

#[derive(Serialize)]
pub struct Overview {
    version: Version,
    /// Why this coordinator takes no new clients, if it does not.
    unready: Option<String>,
    coordinators: Vec<CoordinatorRow>,
    workers: Vec<WorkerRow>,
    history: Vec<Point>,
    /// None if no worker is away, and every table can be read.
    impact: Option<Impact>,
    replace_after_us: u64,
    /// Whether a worker has been away for so long that its buckets would be copied by now, if they could.
    is_repair_overdue: bool,
}

#[derive(Serialize)]
struct CoordinatorRow {
    name: String,
    answered: bool,
}

#[derive(Serialize)]
struct WorkerRow {
    name: String,
    zone: String,
    state: &'static str,
    cores: u32,
    /// From all coordinators, averaged over the last few seconds.
    backlog_us: u64,
    slowdown: f32,
    #[serde(flatten)]
    replica_counts: ReplicaCounts,
}

/// In replicas, of which each table has its own.
#[derive(Clone, Default, Serialize)]
struct ReplicaCounts {
    replicas: usize,
    lagging: usize,
    arriving: usize,
    leaving: usize,
}

impl Coordinator {
    pub(crate) async fn keep_history(self: Arc<Self>) {
        let (mut unix_s, mut running, mut waiting) = (since_epoch().as_secs(), 0, 0);
        loop {
            // On the clock's own beat, so that all coordinators end a second together.
            let past_us = since_epoch().as_micros() % LOOK_EVERY.as_micros();
            tokio::time::sleep(LOOK_EVERY - Duration::from_micros(past_us as u64)).await;
            self.history.note_backlogs(self.fleet.backlogs_us());
            let occupancy = self.admission.occupancy();
            running = running.max(occupancy.running as u32);
            waiting = waiting.max(occupancy.waiting as u32);
            let now_s = since_epoch().as_secs();
            if now_s != unix_s {
                self.gone_coordinators();
                self.history.note_second(self.records.take_tally().into_second(unix_s, running, waiting));
                (unix_s, running, waiting) = (now_s, 0, 0);
            }
        }
    }

    fn gone_coordinators(&self) -> Vec<String> {
        self.history.note_coordinators(self.catalog.coordinators().into_iter().map(|presence| presence.name))
    }

    /// Those whose queries the lists lack, since they have lately gone or do not answer.
    pub async fn absent_coordinators(&self) -> Vec<String> {
        let silent = self.others().into_iter().map(async |other| {
            self.ask(vec![other.address], &DescribeBuild).await.next().is_none().then_some(other.name)
        });
        join_all(silent).await.into_iter().flatten().chain(self.gone_coordinators()).collect()
    }

    /// It names only the tables that `principal` sees.
    pub async fn overview(&self, principal: Option<&Principal>) -> Result<Overview> {
        let (others, lagging) = tokio::join!(self.ask_others(&ListSeconds), self.lagging());
        let answers: Vec<_> = others.chain([(self.incarnation, self.history.seconds())]).collect();
        let coordinators = self.catalog.coordinators().into_iter().map(|presence| CoordinatorRow {
            answered: answers.iter().any(|(incarnation, _)| *incarnation == presence.incarnation),
            name: presence.name,
        });
        let gone = self.gone_coordinators().into_iter().map(|name| CoordinatorRow { name, answered: false });
        let coordinators = coordinators.chain(gone).collect();

        let snapshot = self.catalog.cached();
        self.fleet.follow(&snapshot);
        let (statuses, backlogs_us) = (self.fleet.statuses(), self.history.mean_backlogs_us());
        let replica_counts = replica_counts(&snapshot, &lagging);
        let workers =
            statuses.iter().zip(replica_counts).enumerate().map(|(index, (row, replica_counts))| {
                let WorkerStatus { member, view, .. } = row;
                WorkerRow {
                    name: member.name.clone(),
                    zone: member.zone_name.clone(),
                    state: row.state(),
                    cores: member.cores,
                    backlog_us: backlogs_us.get(index).map_or(0, |&mean_us| mean_us as u64),
                    slowdown: view.slowdown,
                    replica_counts,
                }
            });
        let seconds = answers.into_iter().flat_map(|(_, seconds)| seconds);
        let is_away = Vec::from_iter(statuses.iter().map(|it| matches!(it.state(), "down" | "suspect")));
        let is_any_away = is_away.contains(&true);
        let impact = match is_any_away || !lagging.is_empty() {
            true => {
                let seen = snapshot.clone().as_seen_by(principal)?;
                let work =
                    move || impact(&seen, &lagging, |worker| is_away.get(worker.index()) != Some(&true));
                Some(tokio::task::spawn_blocking(work).await.map_err(Error::internal)?)
            }
            false => None,
        };
        Ok(Overview {
            impact: impact.filter(|impact| is_any_away || impact.has_unreadable_table()),
            is_repair_overdue: self.controller.has_overdue_worker(),
            replace_after_us: self.controller.replace_after().as_micros() as u64,
            version: snapshot.version,
            unready: self.ready().err().map(|error| error.message),
            coordinators,
            workers: workers.collect(),
            history: history::add_up(seconds, since_epoch().as_secs()),
        })
    }
}

/// By worker, and without the history's, as in `system.replicas`.
fn replica_counts(snapshot: &Snapshot, lagging: &HashSet<(WorkerId, ReplicaKey)>) -> Vec<ReplicaCounts> {
    let mut all = vec![ReplicaCounts::default(); snapshot.workers.len()];
    for (id, group) in &snapshot.groups {
        let tables = snapshot.tables_in(*id).filter(|state| !state.table.is_system()).count();
        for voter in (0..group.map.buckets()).flat_map(|bucket| group.map.voters(bucket)) {
            all[voter.index()].replicas += tables;
        }
        for incoming in &group.incoming {
            all[incoming.to.index()].arriving += tables;
            if let Some(from) = incoming.from {
                all[from.index()].leaving += tables;
            }
        }
    }
    // Another coordinator may know of a worker that this one has not seen join.
    let history = snapshot.query_history().map(|table| table.id);
    for (worker, key) in lagging.iter().filter(|(worker, _)| worker.index() < snapshot.workers.len()) {
        all[worker.index()].lagging += usize::from(Some(key.table) != history);
    }
    all
}
