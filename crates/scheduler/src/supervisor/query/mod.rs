//! One query, when nothing fails: each fragment is placed once its inputs are complete, and is complete
//! once accepted attempts cover it. The modules below have the rest.

mod audit;
mod deaths;
mod lost_output;
mod outage;
mod recovery;
mod relaying;
mod result;
mod variants;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use berth_protocol::query::OutputStats;
use berth_types::{
    Assignment, AttemptId, Fragment, FragmentId, Graph, Input, Output, Partitioning, Purpose, Result,
    SplitBy, WorkerId,
};

use self::recovery::RecoveryState;
use self::result::Waves;
use crate::placement::{Instance, Reason, Solution, Unplaceable, Work};
use crate::supervisor::attempts::{Attempts, State};
use crate::supervisor::cost::{self, Shuffled};
use crate::supervisor::grid::Exchange;
use crate::supervisor::stage::{Phase, Progress, Stage};
use crate::supervisor::*;
use crate::tuning::exchange::{REPLY_BYTES_MAX, SAMPLE_REPLY_BYTES_MAX};
use crate::tuning::waves::AHEAD_WAVES;

/// Decides what one query runs, where and when. It is given [`Event`]s, and returns [`Action`]s.
pub struct Supervisor {
    /// With the variants that have been taken in their fragments' places.
    graph: Arc<Graph>,
    /// The fragments whose variants have been considered, each with the one that was taken.
    decided: BTreeMap<FragmentId, Option<Purpose>>,
    options: Options,
    /// One for each fragment but the last, and then one for each wave of that.
    stages: Vec<Stage>,
    waves: Waves,
    attempts: Attempts,
    recovery: RecoveryState,
    actions: Vec<Action>,
    now: Duration,
    sizes: Sizes,
    has_failed: bool,
}

impl Supervisor {
    pub fn new(graph: Arc<Graph>, sizes: Sizes, options: Options) -> Supervisor {
        assert_eq!(sizes.ns_per_row.len(), graph.fragments.len());
        Supervisor {
            stages: graph.fragments[1..].iter().map(|_| Stage::default()).collect(),
            waves: Waves::starting_at(graph.fragments.len() - 1),
            graph,
            decided: BTreeMap::new(),
            options,
            attempts: Attempts::default(),
            recovery: RecoveryState::default(),
            actions: Vec::new(),
            now: Duration::ZERO,
            sizes,
            has_failed: false,
        }
    }

    /// Late and repeated events are ignored.
    pub fn handle(&mut self, now: Duration, event: Event, cluster: &mut dyn Cluster) -> Vec<Action> {
        if self.has_failed {
            return Vec::new();
        }
        self.now = now;
        self.recovery.note_returns(now, cluster);
        let outcome = match event {
            Event::Tick => self.tick(cluster),
            Event::Done(id, _) | Event::Failed(id, _) | Event::Died(id, _)
                if self.attempts[id].state != State::Running =>
            {
                Ok(())
            }
            Event::Done(id, output_stats) => self.accept(id, output_stats, cluster),
            Event::Failed(id, failure) => self.recover(id, failure, cluster),
            Event::Died(id, zone) => self.count_death(id, zone, cluster),
            Event::Acquitted(id, acquittal) => {
                self.recovery.deaths.acquit(id, acquittal);
                self.recovery.note_progress(now);
                Ok(())
            }
            Event::Delivered => self.note_delivered(cluster),
            Event::Undelivered { attempt, is_partly_read } => {
                self.read_again(attempt, is_partly_read, cluster)
            }
        };
        if let Err(error) = outcome {
            self.has_failed = true;
            self.actions = vec![Action::Fail(error)];
        }
        std::mem::take(&mut self.actions)
    }

    /// As it is being run, which may differ from how it was planned.
    pub fn graph(&self) -> &Graph {
        &self.graph
    }

    pub fn summary(&self, fragment: FragmentId) -> &Summary {
        if fragment == self.result_fragment() {
            &self.waves.summary
        } else {
            &self.stages[fragment.index()].summary
        }
    }

    /// Whether this attempt's rows are among those that its fragment's readers get.
    fn is_accepted(&self, attempt: AttemptId) -> bool {
        matches!(self.attempts[attempt].state, State::Done(_))
    }

    fn start_ready_stages(&mut self, cluster: &mut dyn Cluster) -> Result<()> {
        for id in (0..self.result_fragment().0).map(FragmentId) {
            if matches!(self.stages[id.index()].phase, Phase::Waiting)
                && !self.graph.fragment(id).is_on_demand
                && let Some(input_sources) = self.input_sources(id)
            {
                if self.take_variant(id, cluster) {
                    return self.start_ready_stages(cluster);
                }
                self.start_stage(id.index(), input_sources, cluster)?;
            }
        }
        let result = self.result_fragment();
        if !self.graph.result().variants.is_empty()
            && self.input_sources(result).is_some()
            && self.take_variant(result, cluster)
        {
            return self.start_ready_stages(cluster);
        }
        self.advance_result(cluster)
    }

    fn fragment_of(&self, stage: usize) -> FragmentId {
        FragmentId(stage.min(self.result_fragment().index()) as u16)
    }

    /// None until every input is complete.
    fn input_sources(&self, id: FragmentId) -> Option<InputSources> {
        let input_source = |input: &Input| match input {
            Input::Scan(_) | Input::Files(_) => Some(None),
            Input::Exchange { from, .. } => match &self.stages[from.index()].phase {
                Phase::Complete(sources) => Some(Some(sources.clone())),
                _ => None,
            },
        };
        self.graph.fragment(id).program.inputs.iter().map(input_source).collect()
    }

    fn start_stage(
        &mut self,
        stage: usize,
        input_sources: InputSources,
        cluster: &mut dyn Cluster,
    ) -> Result<()> {
        let (graph, id) = (self.graph.clone(), self.fragment_of(stage));
        let fragment = graph.fragment(id);
        let (shuffled, prefer) = self.survey_inputs(fragment);
        if self.stages[stage].wave.is_none() {
            self.stages[stage].work =
                cost::work(fragment, self.sizes.ns_per_row[id.index()], &self.sizes, &shuffled);
        }
        let Stage { former_workers, work, .. } = &self.stages[stage];
        let first_choice = if former_workers.is_empty() { &prefer } else { former_workers };
        let solution = match self.place_work(id, work, first_choice, &[], cluster) {
            Ok(solution) => {
                self.place_in_one_lane(stage, &solution, first_choice, cluster).unwrap_or(solution)
            }
            Err(unplaceable) => return self.wait_for_workers(id, unplaceable),
        };
        let mut summary = Summary {
            instances: solution.instances.len(),
            reason: Some(solution.reason),
            ..Summary::default()
        };
        for (input, sources) in fragment.program.inputs.iter().zip(input_sources.iter()) {
            let exchange = sources.as_deref().map(|sources| Exchange {
                sources,
                readers: summary.instances,
                workers: cluster.workers(),
                partitioned: input.is_partitioned(),
            });
            let grid = exchange.as_ref().and_then(|exchange| exchange.route(self.options.routing));
            summary.streams += exchange.map_or(0, |exchange| exchange.streams(grid));
            summary.grids.push(grid);
        }
        let Stage { work, wave, .. } = std::mem::take(&mut self.stages[stage]);
        if wave.is_some() {
            let Summary { instances, streams, .. } = self.waves.summary;
            let (instances, streams) = (instances + summary.instances, streams + summary.streams);
            self.waves.summary = Summary { instances, streams, ..summary.clone() };
        }
        self.stages[stage] = Stage { work, wave, prefer, summary, ..Stage::default() };
        match self.start_relays(stage, &input_sources, &solution.instances, cluster) {
            true => self.stages[stage].phase = Phase::Relaying(solution.instances),
            false => self.start_instances(stage, solution.instances, cluster),
        }
        Ok(())
    }

    fn place_work(
        &self,
        id: FragmentId,
        work: &[Work],
        prefer: &[WorkerId],
        avoid: &[WorkerId],
        cluster: &mut dyn Cluster,
    ) -> Result<Solution, Unplaceable> {
        let fragment = self.graph.fragment(id);
        let broadcast_bytes = fragment.program.inputs.iter().map(|input| self.broadcast_bytes(input)).sum();
        let mut demand =
            PlacementRequest { avoid, broadcast_bytes, ..demand(fragment, id, &self.sizes, work, prefer) };
        demand.splits_by_position &= !self.recovery.has_met_another_seal;
        if id != self.result_fragment() || !self.graph.assembly.is_sorted {
            return self.place_in_sound_zones(id, &demand, cluster);
        }
        // Only one instance keeps a wave in order.
        let mut solution =
            self.place_in_sound_zones(id, &PlacementRequest { work: &[], ..demand }, cluster)?;
        solution.instances[0].assignment = Assignment::of(work.iter().map(|work| work.partition));
        solution.instances[0].cost_us += work.iter().map(|work| work.cost_us).sum::<f32>() as u64;
        Ok(Solution { reason: Reason::Sorted, ..solution })
    }

    fn broadcast_bytes(&self, input: &Input) -> u64 {
        match input {
            Input::Exchange { from, partitioned: false }
                if let Phase::Complete(sources) = &self.stages[from.index()].phase =>
            {
                sources.inline_bytes + sources.materialized_bytes
            }
            _ => 0,
        }
    }

    /// The rows that are shuffled to a fragment, and the workers of its widest input.
    fn survey_inputs(&self, fragment: &Fragment) -> (Shuffled, Vec<WorkerId>) {
        let mut shuffled = Shuffled::default();
        let mut widest = Vec::new();
        for input in &fragment.program.inputs {
            let Input::Exchange { from, partitioned } = input else { continue };
            let accepted = self.attempts.accepted(&self.stages[from.index()].roots);
            for (_, output_stats) in accepted.iter().filter(|_| *partitioned) {
                shuffled.rows += output_stats.rows;
                shuffled.bytes += output_stats.bytes;
                for (partition, rows) in &output_stats.heavy {
                    *shuffled.heavy.entry(*partition).or_default() += rows;
                }
            }
            if accepted.len() > widest.len() {
                widest = accepted.iter().map(|(id, _)| self.attempts[*id].worker).collect();
            }
        }
        widest.sort_unstable();
        widest.dedup();
        (shuffled, widest)
    }

    /// The rest of a zone may be about to follow, and then only a death elsewhere says anything of the query.
    fn place_in_sound_zones(
        &self,
        id: FragmentId,
        demand: &PlacementRequest,
        cluster: &mut dyn Cluster,
    ) -> Result<Solution, Unplaceable> {
        let zones: Vec<_> = self.recovery.deaths.zones(id).chain(self.recovery.outage.zone).collect();
        if zones.is_empty() {
            return self.place(demand, cluster);
        }
        let there = cluster.reachable().into_iter().filter(|(_, zone)| zones.contains(zone));
        let avoid: Vec<_> = there.map(|(worker, _)| worker).chain(demand.avoid.iter().copied()).collect();
        self.place(&PlacementRequest { avoid: &avoid, ..*demand }, cluster)
            .or_else(|_| self.place(demand, cluster))
    }

    /// Keeps away from workers that this query has excluded, unless there is no other way.
    fn place(&self, demand: &PlacementRequest, cluster: &mut dyn Cluster) -> Result<Solution, Unplaceable> {
        if self.recovery.excluded.is_empty() {
            return cluster.place(demand);
        }
        let avoid = [demand.avoid, &self.recovery.excluded].concat();
        cluster.place(&PlacementRequest { avoid: &avoid, ..*demand }).or_else(|_| cluster.place(demand))
    }

    fn start_instances(&mut self, index: usize, instances: Vec<Instance>, cluster: &mut dyn Cluster) {
        let (fragment, rows_max) = (self.fragment_of(index), self.rows_max(index));
        let direct = self.input_sources(fragment).expect("a stage is reset when an input is");
        let stage_input_bytes =
            direct.iter().flatten().map(|it| it.inline_bytes + it.materialized_bytes).sum();
        let relayed = self.relayed_sources(index);
        let stage = &mut self.stages[index];
        stage.progress = Progress::new(self.now, instances.iter().map(|instance| instance.cost_us));
        stage.phase = Phase::Running;
        for Instance { worker, assignment, cost_us } in instances {
            let input_source = |(input, direct): (usize, &Option<_>)| match &relayed[input] {
                Some((grid, columns)) => Some(columns[&grid.column_of(worker)].clone()),
                None => direct.clone(),
            };
            let input_sources = match relayed.iter().any(Option::is_some) {
                true => direct.iter().enumerate().map(input_source).collect(),
                false => direct.clone(),
            };
            let root = self.run(
                Task {
                    fragment,
                    stage: index,
                    role: Role::Fragment,
                    assignment,
                    input_sources,
                    stage_input_bytes,
                    cost_us,
                    rows_max,
                    splits_by_position: !self.recovery.has_met_another_seal,
                },
                worker,
                Cause::First,
            );
            self.stages[index].roots.push(root);
            if self.options.always_hedge {
                self.hedge(root, HedgeReason::Forced, cluster);
            }
        }
    }

    fn sources(&self, roots: &[AttemptId]) -> Sources {
        let mut sources = Sources::default();
        for (id, output_stats) in self.attempts.accepted(roots) {
            sources.add(id, self.attempts[id].worker, output_stats);
        }
        sources
    }

    /// Whether its rows set the bounds of some ranges.
    fn is_sample(&self, id: FragmentId) -> bool {
        let fragment = self.graph.fragment(id);
        let is_sampled_by = |reader: &Fragment| {
            matches!(reader.program.output, Output::Ranges { .. })
                && matches!(reader.program.inputs.last(), Some(Input::Exchange { from, .. }) if *from == id)
        };
        fragment.runs_once() && self.graph.fragments.iter().any(is_sampled_by)
    }

    fn run(&mut self, task: Task, worker: WorkerId, cause: Cause) -> AttemptId {
        let inline_bytes_max = match task.role {
            Role::Relay { .. } => 0,
            Role::Fragment if self.is_sample(task.fragment) => SAMPLE_REPLY_BYTES_MAX,
            Role::Fragment => {
                let stage = &self.stages[task.stage];
                // Later waves wait for the client, and had better do so on the workers.
                let is_late = stage.wave.is_some() && !self.waves.is_first(task.stage);
                let shares = stage.summary.instances as u32 * if is_late { AHEAD_WAVES as u32 } else { 1 };
                (self.options.inline_bytes / shares).min(REPLY_BYTES_MAX)
            }
        };
        let parent = match cause {
            Cause::First => None,
            Cause::Retry { of } | Cause::Hedge { of, .. } => Some(of),
        };
        let program = self.graph.fragment(task.fragment).program.clone();
        let task = Arc::new(task);
        let attempt = self.attempts.start(task.clone(), worker, parent, self.now);
        self.actions.push(Action::Run(Order { attempt, worker, task, program, cause, inline_bytes_max }));
        attempt
    }

    fn accept(
        &mut self,
        attempt: AttemptId,
        output_stats: OutputStats,
        cluster: &mut dyn Cluster,
    ) -> Result<()> {
        self.recovery.deaths.note_success(&self.attempts[attempt].task);
        self.settle_complaints(attempt);
        let index = self.attempts[attempt].task.stage;
        let stage = &mut self.stages[index];
        let replaces_a_relay = stage.has_lost_a_relay && self.attempts[attempt].task.role != Role::Fragment;
        if !self.attempts.accept(attempt, output_stats, &mut self.actions)
            || replaces_a_relay
            || !stage.progress.cover_one(self.now)
        {
            return Ok(());
        }
        if let Phase::Relaying(instances) = std::mem::replace(&mut stage.phase, Phase::Running) {
            self.start_instances(index, instances, cluster);
            return Ok(());
        }
        self.audit(index)?;
        self.recovery.deaths.note_complete(self.fragment_of(index), &self.stages[index].work);
        self.stages[index].phase = Phase::Complete(Arc::new(self.sources(&self.stages[index].roots)));
        match self.stages[index].wave {
            Some(_) => self.complete_wave(index),
            None => self.audit_none_missing(self.fragment_of(index), &self.received(index))?,
        }
        self.start_ready_stages(cluster)
    }
}

pub(crate) fn may_merge(fragment: &Fragment) -> bool {
    fragment.merges_only
        && fragment.partitioning == Partitioning::Single
        && fragment.program.output == Output::Result
        && fragment.program.scans().next().is_none()
}

pub(crate) fn demand<'a>(
    fragment: &Fragment,
    id: FragmentId,
    sizes: &Sizes,
    work: &'a [Work],
    prefer: &'a [WorkerId],
) -> PlacementRequest<'a> {
    let group = match fragment.partitioning {
        Partitioning::Buckets { group, .. } if !work.is_empty() => Some(group),
        _ => None,
    };
    let (ns_per_row, affinity) = (sizes.ns_per_row[id.index()], sizes.affinities.get(&id).copied());
    let reread = fragment.program.split.as_ref().map(|_| (fragment.reread_ns_per_row / ns_per_row) as f32);
    let mut by_input = fragment.program.split.iter().flat_map(|split| &split.by_input);
    let splits_by_position = !by_input.any(|by| matches!(by, SplitBy::By(_)));
    PlacementRequest {
        work,
        group,
        prefer,
        reread,
        splits_by_position,
        affinity,
        ..PlacementRequest::default()
    }
}
