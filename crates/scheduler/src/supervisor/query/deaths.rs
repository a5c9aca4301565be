//! A query that may be what kills its workers is not sent to one after another.
//!
//! A **death** is the end of a worker's process while it ran an attempt. A zone that goes down takes many workers, at
//! once or one by one, which is one death too. It is held against the work that met it until that has succeeded, and the
//! work goes to another zone if it can. The query is given up only if death follows the same work:
//!
//! - into another zone, while the first worker is still away, so that a killer takes no third;
//! - again and again, though the workers come back in between.
//!
//! A worker that answers again may **acquit** the query. If it never died, its death is forgotten. If it was killed from
//! outside, its death counts only toward a far higher bound.

use std::collections::BTreeSet;
use std::time::Duration;

use berth_protocol::query::Failure;
use berth_types::{AttemptId, Code, Error, FragmentId, Partition, Result, WorkerId, Zone};

use super::outage::is_only_zone;
use crate::placement::Work;
use crate::supervisor::attempts::State;
use crate::supervisor::{Acquittal, Cluster, Role, Supervisor, Task};
use crate::tuning::recovery::{
    DEATHS_OF_ONE_PARTITION_MAX, KILLS_OF_ONE_PARTITION_MAX, RETURN_NOTICED_WITHIN, WAIT_FOR_WORKERS_MAX,
};

#[derive(Default)]
pub(super) struct Deaths {
    /// Oldest first.
    met: Vec<Death>,
    /// The attempts that died and have not been retried yet, each with the position of its death.
    held: Vec<(AttemptId, usize)>,
    last_at: Duration,
}

struct Death {
    workers: Vec<WorkerId>,
    /// The attempts that met it, and that have not been acquitted.
    accused: Vec<AttemptId>,
    has_a_kill: bool,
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

    /// No one attempt makes a partition that was split, so that has succeeded only with its whole stage.
    pub fn note_complete(&mut self, fragment: FragmentId, work: &[Work]) {
        for death in &mut self.met {
            work.iter().for_each(|work| _ = death.work.remove(&(fragment, Some(work.partition))));
        }
    }

    pub fn acquit(&mut self, id: AttemptId, acquittal: Acquittal) {
        let Some(death) = self.met.iter_mut().find(|death| death.accused.contains(&id)) else { return };
        death.accused.retain(|other| *other != id);
        death.has_a_kill |= acquittal == Acquittal::KilledFromOutside;
        if death.accused.is_empty() && !death.has_a_kill {
            death.work.clear();
        }
    }

    /// Where some of this fragment has met a death.
    pub fn zones(&self, fragment: FragmentId) -> impl Iterator<Item = Zone> {
        let met = self.met.iter().filter(move |death| death.work.iter().any(|(of, _)| *of == fragment));
        met.map(|death| death.zone)
    }
}

impl Supervisor {
    pub(super) fn count_death(&mut self, id: AttemptId, zone: Zone, cluster: &mut dyn Cluster) -> Result<()> {
        let (attempt, Deaths { met, held, last_at }) = (&self.attempts[id], &mut self.recovery.deaths);
        // An attempt that was sent afterwards, as a retry is, met a death of its own.
        let is_same = |death: &Death| death.zone == zone && attempt.started < death.at;
        let index = met.iter().position(is_same).unwrap_or_else(|| {
            let (workers, accused, work) = Default::default();
            met.push(Death { workers, accused, has_a_kill: false, zone, at: self.now, work });
            met.len() - 1
        });
        let partitions = attempt.task.assignment.partitions();
        let work = partitions.iter().copied().map(Some).chain(partitions.is_empty().then_some(None));
        met[index].work.extend(work.map(|partition| (attempt.task.fragment, partition)));
        met[index].workers.push(attempt.worker);
        met[index].accused.push(id);
        held.push((id, index));
        *last_at = self.now;
        for work in &met[index].work {
            let deaths = met.iter().filter(|death| death.work.contains(work));
            let (all, unexplained) =
                (deaths.clone().count(), deaths.filter(|it| !it.accused.is_empty()).count());
            if unexplained >= DEATHS_OF_ONE_PARTITION_MAX || all >= KILLS_OF_ONE_PARTITION_MAX {
                let what = format!("{all} workers died in turn while they ran one part of this query");
                return Err(self.blame_query(id, &what));
            }
        }
        self.judge_deaths(cluster).map(drop)
    }

    /// Retries the attempts that died, or gives the query up. False while it is too early to say: the worker's other
    /// attempts have yet to fail, and an earlier worker may be back unnoticed.
    pub(super) fn judge_deaths(&mut self, cluster: &mut dyn Cluster) -> Result<bool> {
        let Deaths { met, held, last_at } = &self.recovery.deaths;
        for &(id, index) in held {
            let death = &met[index];
            let is_away =
                |worker: &WorkerId| !death.workers.contains(worker) && cluster.is_suspected(*worker);
            let is_open = |other: &&Death| {
                !other.accused.is_empty() && !other.work.is_empty() && other.workers.iter().any(is_away)
            };
            for other in met
                .iter()
                .filter(is_open)
                .filter(|other| other.zone != death.zone || is_only_zone(death.zone, cluster))
            {
                let is_followed = !death.accused.is_empty() && !other.work.is_disjoint(&death.work);
                // Either worker may yet answer, and acquit the query.
                let wait = if is_followed { WAIT_FOR_WORKERS_MAX } else { RETURN_NOTICED_WITHIN };
                if self.now - *last_at < wait {
                    return Ok(false);
                }
                if is_followed {
                    return Err(
                        self.blame_query(id, "two workers died while they ran one part of this query")
                    );
                }
            }
        }
        for (id, _) in std::mem::take(&mut self.recovery.deaths.held) {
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
