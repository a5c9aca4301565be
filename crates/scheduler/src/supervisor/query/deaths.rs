//! A query that may be what kills its workers is not sent to one after another.
//!
//! A **death** is the end of a worker's process while it ran an attempt. A zone that goes down takes many workers at
//! once, which is one death too. It is held against the query only until the work that met it has succeeded. The query
//! is given up on either of two signs:
//!
//! - a worker dies while the last one is still away, so that a killer takes no third;
//! - one partition keeps meeting deaths, though the workers come back in between.

use std::collections::BTreeSet;
use std::time::Duration;

use berth_protocol::query::Failure;
use berth_types::{AttemptId, Code, Error, FragmentId, Partition, Result, WorkerId, Zone};

use crate::supervisor::attempts::State;
use crate::supervisor::{Cluster, Role, Supervisor, Task};
use crate::tuning::recovery::{DEATHS_OF_ONE_PARTITION_MAX, DEATHS_TOGETHER, RETURN_NOTICED_WITHIN};

#[derive(Default)]
pub(super) struct Deaths {
    /// Oldest first.
    met: Vec<Death>,
    /// The attempts that died while an earlier worker seemed to be away. They are not retried until it is back.
    held: Vec<AttemptId>,
}

struct Death {
    workers: Vec<WorkerId>,
    zone: Zone,
    at: Duration,
    /// What was running there, and has not succeeded since. A fragment that runs once may have no partition.
    work: BTreeSet<(FragmentId, Option<Partition>)>,
}

impl Deaths {
    pub fn note_success(&mut self, task: &Task) {
        for death in self.met.iter_mut().filter(|_| task.role == Role::Fragment) {
            for partition in task.assignment.whole.iter().copied().map(Some).chain([None]) {
                death.work.remove(&(task.fragment, partition));
            }
        }
    }
}

impl Supervisor {
    pub(super) fn count_death(&mut self, id: AttemptId, zone: Zone, cluster: &mut dyn Cluster) -> Result<()> {
        let (attempt, now, Deaths { met, held }) = (&self.attempts[id], self.now, &mut self.recovery.deaths);
        // An attempt that was sent afterwards, as a retry is, met a death of its own.
        let is_same = |death: &Death| {
            attempt.started < death.at
                && (death.workers.contains(&attempt.worker)
                    || zone == death.zone && now - death.at < DEATHS_TOGETHER)
        };
        let index = met.iter().position(is_same).unwrap_or_else(|| {
            met.push(Death { workers: Vec::new(), zone, at: now, work: BTreeSet::new() });
            met.len() - 1
        });
        let partitions = attempt.task.assignment.partitions();
        let work = partitions.iter().copied().map(Some).chain(partitions.is_empty().then_some(None));
        met[index].work.extend(work.map(|partition| (attempt.task.fragment, partition)));
        met[index].workers.push(attempt.worker);
        held.push(id);
        let deaths_of = |work| met.iter().filter(|death| death.work.contains(work)).count();
        if met[index].work.iter().any(|work| deaths_of(work) >= DEATHS_OF_ONE_PARTITION_MAX) {
            let what = format!(
                "{DEATHS_OF_ONE_PARTITION_MAX} workers died in turn while they ran one part of this query"
            );
            return Err(self.blame_query(id, &what));
        }
        self.judge_deaths(cluster).map(drop)
    }

    /// Retries the attempts that died, or gives the query up. False while it is too early to say.
    pub(super) fn judge_deaths(&mut self, cluster: &mut dyn Cluster) -> Result<bool> {
        let Deaths { met, held } = &self.recovery.deaths;
        let (Some(&id), Some((last, earlier))) = (held.first(), met.split_last()) else { return Ok(true) };
        let is_away = |worker: &WorkerId| !last.workers.contains(worker) && cluster.is_suspected(*worker);
        if earlier.iter().any(|death| !death.work.is_empty() && death.workers.iter().any(is_away)) {
            return match self.now - last.at < RETURN_NOTICED_WITHIN {
                true => Ok(false),
                false => Err(self.blame_query(id, "two workers died while they ran this query")),
            };
        }
        for id in std::mem::take(&mut self.recovery.deaths.held) {
            if self.attempts[id].state == State::Running {
                let error = Code::Unavailable.error("a worker died while it ran the query");
                self.recover(id, Failure::Worker(error), cluster)?;
            }
        }
        Ok(true)
    }

    fn blame_query(&self, id: AttemptId, what: &str) -> Error {
        let name = &self.graph.fragment(self.attempts[id].task.fragment).name;
        Code::Unavailable.error(format!(
            "{what}, the last in fragment {name}: it may be the cause, so it is not sent to another; see \
             system.workers and their logs before you repeat it"
        ))
    }
}
