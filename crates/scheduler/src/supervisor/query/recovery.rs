//! What a query does about attempts that fail or are late.
//!
//! A *retry* replaces an attempt that has failed. A *hedge* runs beside one that may yet finish, because its worker
//! is *suspected* (it has stopped answering probes) or because it is a *straggler* (its siblings finished long ago).
//!
//! ```text
//! the failure lies with   the supervisor
//! the query               fails the query: it would fail anywhere
//! the worker              retries on other replicas, or in place if only its lease may have lapsed
//! an input                decides whether reader or producer is at fault (`lost_output`)
//! the replica's seal      starts the stage again, with skew splits that go by values
//! ```
//!
//! Invariants: an assignment that is not covered has a running attempt or is listed in `RecoveryState::unplaced`, so
//! none is forgotten. Every wait and every chain of retries has a bound in `tuning::recovery`, after which the query
//! fails with 58000, or with 53100 if it is for want of room to spill. The bounds count from the last
//! delivery of new rows, of which a result has only so many, or from the last restart of a worker that had failed the
//! query. That explains the failure, and `deaths` ends a query that is itself the cause of restarts. So does the return of
//! a worker that was silent while the other zones answered: it was paused or cut off, whereas starved workers are late together.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use berth_protocol::query::Failure;
use berth_types::{AttemptId, Code, Error, FragmentId, Result, Version, WorkerId};

use super::deaths::Deaths;
use super::outage::Outage;
use crate::placement::{Instance, Unplaceable};
use crate::supervisor::attempts::{Attempt, State};
use crate::supervisor::{
    Cause, Cluster, HedgeReason, InputSources, PlacementRequest, Role, Supervisor, Task, cost,
};
use crate::tuning::MEMORY_WAIT_MAX;
use crate::tuning::hedging::HEDGES_OF_ONE_ATTEMPT_MAX;
use crate::tuning::recovery::{
    ATTEMPTS_MAX, FAILING_FOR_MAX, FAILURE_FREE_MIN, FULL_DISKS_MAX, RETRY_PAUSE, TRIES_MAX,
    WAIT_FOR_WORKERS_MAX,
};

/// What has gone wrong in this query so far.
#[derive(Default)]
pub(super) struct RecoveryState {
    /// The workers that were blamed for exchanges that failed.
    pub excluded: Vec<WorkerId>,
    /// Failed attempts that could not be given replacements yet, each with the time of its next try.
    /// One that waits for a relay, and not for workers, is tried again at the next tick.
    unplaced: Vec<(AttemptId, Duration)>,
    /// Set for as long as every tick finds some work with nowhere to run.
    stuck: Option<Streak>,
    failing: Option<Streak>,
    /// Readers that could not read from a worker that has not been blamed for it yet.
    pub complaints: Vec<(AttemptId, WorkerId)>,
    /// The outputs of the present delivery that the coordinator has failed to read once.
    pub unread: Vec<AttemptId>,
    /// The attempts that found no room to spill.
    out_of_room: Vec<AttemptId>,
    pub losses: u32,
    pub has_met_another_seal: bool,
    pub deaths: Deaths,
    pub outage: Outage,
    last_error: Option<Error>,
    progressed_at: Duration,
    /// The workers that have failed it, each with its last restart that has been noted.
    restarts: BTreeMap<WorkerId, Option<Version>>,
    /// Those that failed it by being silent while the other zones answered, until they answer again.
    absent: BTreeSet<WorkerId>,
}

impl RecoveryState {
    /// What has failed until now is no sign that the query cannot end.
    pub fn note_progress(&mut self, now: Duration) {
        (self.losses, self.failing, self.progressed_at) = (0, None, now);
        self.outage.note_progress();
    }

    pub fn note_returns(&mut self, now: Duration, cluster: &dyn Cluster) {
        if self.absent.extract_if(.., |worker| !is_absent(*worker, cluster)).count() > 0 {
            self.note_progress(now);
        }
    }

    /// Comes before the failure of an attempt, or the loss of its output, is counted.
    pub fn note_cause(&mut self, now: Duration, failed: &Attempt, cluster: &dyn Cluster) {
        self.restarts.entry(failed.worker).or_default();
        if is_absent(failed.worker, cluster) && !self.absent.contains(&failed.worker) {
            let zone = cluster.zone(failed.worker);
            let answers =
                |(worker, its_zone): &(WorkerId, _)| *its_zone == zone || !cluster.is_suspected(*worker);
            self.absent.extend(cluster.reachable().iter().all(answers).then_some(failed.worker));
        }
        let mut is_any_back = false;
        for (worker, noted) in &mut self.restarts {
            let restart = cluster.restarted_at(*worker);
            is_any_back |= std::mem::replace(noted, restart) != restart;
        }
        if is_any_back {
            self.note_progress(now);
        }
    }
}

/// A shorter silence does not count. Where connections keep breaking, workers would return for ever.
fn is_absent(worker: WorkerId, cluster: &dyn Cluster) -> bool {
    cluster.may_have_lapsed(worker, Duration::ZERO)
}

/// A stretch of time over which the same problem kept recurring.
#[derive(Clone, Copy)]
struct Streak {
    since: Duration,
    last_seen: Duration,
}

impl Supervisor {
    /// Whether no attempt runs or waits to, so that only the client's reading can bring more work.
    pub(crate) fn is_idle(&self) -> bool {
        self.recovery.stuck.is_none()
            && self.recovery.unplaced.is_empty()
            && self.attempts.ids().all(|id| self.attempts[id].state != State::Running)
    }

    pub(super) fn tick(&mut self, cluster: &mut dyn Cluster) -> Result<()> {
        if !self.judge_deaths(cluster)? {
            return Ok(());
        }
        for (id, retry_at) in std::mem::take(&mut self.recovery.unplaced) {
            if self.attempts[id].state != State::Superseded {
                continue;
            }
            match self.now >= retry_at {
                true => self.retry(id, &[], cluster)?,
                false => self.recovery.unplaced.push((id, retry_at)),
            }
        }
        self.lose_lapsed_outputs(cluster)?;
        self.start_ready_stages(cluster)?;
        if self.recovery.unplaced.iter().all(|(_, retry_at)| *retry_at <= self.now) {
            self.recovery.stuck.take_if(|stuck| stuck.last_seen < self.now);
        }
        for id in self.attempts.ids() {
            if let Some(why) = self.reason_to_hedge(id, cluster) {
                self.hedge(id, why, cluster);
            }
        }
        Ok(())
    }

    pub(super) fn recover(
        &mut self,
        id: AttemptId,
        failure: Failure,
        cluster: &mut dyn Cluster,
    ) -> Result<()> {
        self.recovery.note_cause(self.now, &self.attempts[id], cluster);
        self.recovery.failing.take_if(|failing| self.now - failing.last_seen > FAILURE_FREE_MIN);
        let failing = self.recovery.failing.get_or_insert(Streak { since: self.now, last_seen: self.now });
        failing.last_seen = self.now;
        let failing_for = self.now - failing.since;
        match failure {
            Failure::Query(error) => Err(error),
            Failure::Worker(error) if error.code == Code::DiskFull && self.keeps_filling_disks(id) => {
                Err(error)
            }
            Failure::Worker(error) if error.code == Code::Busy && self.has_waited_for_memory(id) => {
                if self.retire(id) { Err(error) } else { Ok(()) }
            }
            _ if failing_for > FAILING_FOR_MAX => {
                Err(self.stop_trying(self.attempts[id].task.fragment, "its attempts keep failing"))
            }
            Failure::Worker(error) if error.code == Code::Busy && self.has_come_round(id) => {
                self.recovery.last_error = Some(error);
                self.replace_after_pause(id);
                Ok(())
            }
            Failure::Worker(error) => {
                self.recovery.last_error = Some(error);
                if cluster.is_suspected(self.attempts[id].worker) {
                    self.recovery.outage.note_failure(self.attempts[id].worker, cluster);
                }
                match self.may_have_lapsed(id, cluster) {
                    true => self.repeat(id, cluster),
                    false => self.replace(id, cluster),
                }
            }
            Failure::Source(source) => self.blame(id, source, cluster),
            Failure::OtherSeal if self.hedges_a_sound_attempt(id, cluster) => self.replace(id, cluster),
            Failure::OtherSeal => self.split_by_values(self.attempts[id].task.stage, cluster),
        }
    }

    /// Then its query has been kept out for as long as any is, and another try would only add to the load.
    fn has_waited_for_memory(&self, id: AttemptId) -> bool {
        self.now - self.attempts[id].started >= MEMORY_WAIT_MAX
    }

    /// Whether its worker has had this assignment before, as happens once all the others have.
    fn has_come_round(&self, id: AttemptId) -> bool {
        self.attempts.lineage(id).skip(1).any(|earlier| earlier.worker == self.attempts[id].worker)
    }

    /// A worker with no room for a message refuses it at once. The pauses grow, so that the tries outlast a burst.
    fn replace_after_pause(&mut self, id: AttemptId) {
        let retry_at = self.attempts[id].started + RETRY_PAUSE * self.tries(id) as u32;
        if self.retire(id) {
            self.recovery.unplaced.push((id, retry_at));
        }
    }

    /// One disk may be full through no fault of the query's.
    fn keeps_filling_disks(&mut self, id: AttemptId) -> bool {
        self.recovery.out_of_room.push(id);
        let lineage = std::iter::successors(Some(id), |id| self.attempts[*id].parent);
        lineage.filter(|id| self.recovery.out_of_room.contains(id)).count() >= FULL_DISKS_MAX
    }

    /// Splits by position and by values would not add up, so none of the stage's attempts is kept. Nothing reads a
    /// stage that is running.
    fn split_by_values(&mut self, stage: usize, cluster: &mut dyn Cluster) -> Result<()> {
        self.recovery.has_met_another_seal = true;
        self.reset(stage);
        self.start_ready_stages(cluster)
    }

    pub(super) fn hedges_a_sound_attempt(&self, id: AttemptId, cluster: &dyn Cluster) -> bool {
        let is_sound =
            |hedged: &Attempt| hedged.state == State::Running && !cluster.is_suspected(hedged.worker);
        self.attempts.lineage(id).skip(1).any(is_sound)
    }

    pub(super) fn replace(&mut self, id: AttemptId, cluster: &mut dyn Cluster) -> Result<()> {
        if self.retire(id) { self.retry(id, &self.tried(id), cluster) } else { Ok(()) }
    }

    /// Retries an attempt on the same worker, which is not to blame. Anywhere else its assignment would be divided
    /// among many workers, and every reader would have to dial them all.
    pub(super) fn repeat(&mut self, id: AttemptId, cluster: &mut dyn Cluster) -> Result<()> {
        let Attempt { worker, task, .. } = &self.attempts[id];
        let same = Instance { worker: *worker, assignment: task.assignment.clone(), cost_us: task.cost_us };
        match self
            .current_input_sources(id)
            .filter(|_| self.has_tries_left(id) && !cluster.is_suspected(same.worker))
        {
            Some(input_sources) if self.retire(id) => {
                self.start_replacements(Cause::Retry { of: id }, id, vec![same], &input_sources)
            }
            Some(_) => {}
            None => self.replace(id, cluster)?,
        }
        Ok(())
    }

    /// Ends an attempt, and says whether its assignment now needs another.
    fn retire(&mut self, id: AttemptId) -> bool {
        self.attempts.end(id, State::Superseded, &mut self.actions);
        if !self.attempts[id].replacements.is_empty() {
            return false;
        }
        let is_running = |parent: &AttemptId| self.attempts[*parent].state == State::Running;
        let hedged = self.attempts.lineage(id).filter_map(|attempt| attempt.parent).find(is_running);
        if let Some(hedged) = hedged {
            // The hedge is off, not the query: the attempt that was hedged may yet finish.
            self.attempts.drop_replacements(hedged, &mut self.actions);
        }
        hedged.is_none()
    }

    fn tries(&self, id: AttemptId) -> usize {
        self.attempts.lineage(id).take_while(|tried| tried.started >= self.recovery.progressed_at).count()
    }

    fn has_tries_left(&self, id: AttemptId) -> bool {
        self.tries(id) < TRIES_MAX && self.attempts.len() < ATTEMPTS_MAX
    }

    fn retry(&mut self, id: AttemptId, avoid: &[WorkerId], cluster: &mut dyn Cluster) -> Result<()> {
        let fragment = self.attempts[id].task.fragment;
        if !self.has_tries_left(id) {
            return Err(self.stop_trying(fragment, "every worker that was tried has failed it"));
        }
        let Some(input_sources) = self.current_input_sources(id) else {
            self.recovery.unplaced.push((id, self.now));
            return Ok(());
        };
        match self.place_again(id, avoid, cluster) {
            Ok(instances) => self.start_replacements(Cause::Retry { of: id }, id, instances, &input_sources),
            Err(unplaceable) => {
                self.recovery.unplaced.push((id, self.now + RETRY_PAUSE));
                self.wait_for_workers(fragment, unplaceable)?;
            }
        }
        Ok(())
    }

    fn reason_to_hedge(&self, id: AttemptId, cluster: &dyn Cluster) -> Option<HedgeReason> {
        let attempt = &self.attempts[id];
        if attempt.state != State::Running
            || !attempt.replacements.is_empty()
            || attempt.times_hedged >= HEDGES_OF_ONE_ATTEMPT_MAX
        {
            return None;
        }
        if cluster.is_suspected(attempt.worker) {
            return Some(HedgeReason::Suspected);
        }
        let progress = &self.stages[attempt.task.stage].progress;
        let is_first = attempt.parent.is_none();
        (is_first && progress.is_straggler(self.now - attempt.started, attempt.task.cost_us))
            .then_some(HedgeReason::Straggler)
    }

    pub(super) fn hedge(&mut self, id: AttemptId, why: HedgeReason, cluster: &mut dyn Cluster) {
        let Some(input_sources) = self.current_input_sources(id) else { return };
        let Attempt { worker, task, .. } = &self.attempts[id];
        if !self.has_tries_left(id) || !cluster.may_hedge(why, *worker, task.cost_us) {
            return;
        }
        self.attempts[id].times_hedged += 1;
        if let Ok(instances) = self.place_again(id, &self.tried(id), cluster) {
            self.start_replacements(Cause::Hedge { of: id, why }, id, instances, &input_sources);
        }
    }

    fn tried(&self, id: AttemptId) -> Vec<WorkerId> {
        self.attempts.lineage(id).map(|attempt| attempt.worker).collect()
    }

    fn place_again(
        &self,
        id: AttemptId,
        avoid: &[WorkerId],
        cluster: &mut dyn Cluster,
    ) -> Result<Vec<Instance>, Unplaceable> {
        let task = &self.attempts[id].task;
        let stage = &self.stages[task.stage];
        let Role::Relay { input, row, column, .. } = task.role else {
            let work = cost::work_in(&stage.work, &task.assignment);
            return Ok(self.place_work(task.fragment, &work, &stage.prefer, avoid, cluster)?.instances);
        };
        // The other worker at its crossing already has connections to the same sources and readers.
        let prefer = &stage.summary.grids[input].expect("a relay's input has a grid").crossing(row, column);
        let anywhere = PlacementRequest { prefer, avoid, ..PlacementRequest::default() };
        let worker = self.place_in_sound_zones(task.fragment, &anywhere, cluster)?.instances[0].worker;
        Ok(vec![Instance { worker, assignment: task.assignment.clone(), cost_us: task.cost_us }])
    }

    fn start_replacements(
        &mut self,
        cause: Cause,
        of: AttemptId,
        instances: Vec<Instance>,
        input_sources: &InputSources,
    ) {
        let task = self.attempts[of].task.clone();
        for Instance { worker, assignment, cost_us } in instances {
            self.run(
                Task { assignment, cost_us, input_sources: input_sources.clone(), ..*task },
                worker,
                cause,
            );
        }
    }

    /// Notes that some work has nowhere to run, and fails the query once that has lasted too long.
    pub(super) fn wait_for_workers(&mut self, fragment: FragmentId, unplaceable: Unplaceable) -> Result<()> {
        let stuck = self.recovery.stuck.get_or_insert(Streak { since: self.now, last_seen: self.now });
        stuck.last_seen = self.now;
        if self.now - stuck.since < WAIT_FOR_WORKERS_MAX {
            return Ok(());
        }
        Err(match unplaceable.partition {
            Some(bucket) => self.give_up(
                fragment,
                &format!("no reachable replica has bucket {bucket} at the query's version"),
            ),
            None => self.give_up(fragment, "no worker is within reach"),
        })
    }

    /// Workers that only lack memory are busy, and not unavailable.
    fn stop_trying(&self, fragment: FragmentId, why: &str) -> Error {
        let busy = self.recovery.last_error.clone().filter(|error| error.code == Code::Busy);
        busy.unwrap_or_else(|| self.give_up(fragment, why))
    }

    pub(super) fn give_up(&self, fragment: FragmentId, why: &str) -> Error {
        let name = &self.graph.fragment(fragment).name;
        let last =
            self.recovery.last_error.as_ref().map_or(String::new(), |error| format!(" (last: {error})"));
        Code::Unavailable
            .error(format!("cannot run fragment {name}: {why}{last}; see system.workers, and try again"))
    }
}
