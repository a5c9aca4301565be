//! The phase in which a stage's relays run, between its placement and its own instances.
//!
//! A *relay* is an attempt that collects rows from one row of producers for one column of readers (`grid` draws it).
//! Relays are retried and hedged like any attempt.
//!
//! Invariant: a reader starts only when every relay of its column is covered, and reads exactly the accepted ones. A
//! replacement keeps the column of the root that it descends from, wherever it runs, since that column has its rows.

use std::collections::BTreeMap;
use std::sync::Arc;

use berth_types::{Assignment, AttemptId, FragmentId, WorkerId};

use crate::placement::{Instance, Reason, Solution};
use crate::supervisor::grid::{Grid, lane_of};
use crate::supervisor::stage::Progress;
use crate::supervisor::{Cause, Cluster, InputSources, PlacementRequest, Role, Sources, Supervisor, Task};
use crate::tuning::exchange::WORKERS_ALL_CONNECTED_MAX;

/// What each column of a grid has collected, for the columns that have readers.
pub(super) type Columns = BTreeMap<usize, Arc<Sources>>;

impl Supervisor {
    /// Places a few readers again, in the lane of the one that was given most. Chosen from all workers, nearly every
    /// reader would have to dial every one of its relays.
    pub(super) fn place_in_one_lane(
        &self,
        stage: usize,
        solution: &Solution,
        candidates: &[WorkerId],
        cluster: &mut dyn Cluster,
    ) -> Option<Solution> {
        if cluster.workers() <= WORKERS_ALL_CONNECTED_MAX || !matches!(solution.reason, Reason::ByCost { .. })
        {
            return None;
        }
        let idlest = solution.instances.iter().max_by_key(|instance| instance.cost_us)?.worker;
        let lane = Vec::from_iter(candidates.iter().copied().filter(|it| lane_of(*it) == lane_of(idlest)));
        if lane.len() < solution.instances.len() {
            return None;
        }
        let placed = self.place_work(self.fragment_of(stage), &self.stages[stage].work, &lane, &[], cluster);
        Some(Solution { reason: solution.reason, ..placed.ok()? })
    }

    /// Returns false if no input needs relays.
    pub(super) fn start_relays(
        &mut self,
        index: usize,
        input_sources: &InputSources,
        readers: &[Instance],
        cluster: &mut dyn Cluster,
    ) -> bool {
        let (id, grids) = (self.fragment_of(index), self.stages[index].summary.grids.clone());
        let is_large = cluster.workers() > WORKERS_ALL_CONNECTED_MAX;
        let is_in_lane =
            |site: &WorkerId| readers.iter().any(|reader| lane_of(reader.worker) == lane_of(*site));
        let mut relays = Vec::new();
        for (input, grid) in grids.into_iter().enumerate().filter_map(|(input, grid)| Some((input, grid?))) {
            let sources = input_sources[input].as_ref().expect("only an exchange has a grid");
            let partitioned = self.graph.fragment(id).program.inputs[input].is_partitioned();
            let cost_us = grid.relay_cost_us(sources, partitioned);
            let input_source = |(row, sources)| (row, [Some(Arc::new(sources))].into());
            let rows: Vec<(usize, InputSources)> =
                grid.rows_of(sources).into_iter().map(input_source).collect();
            let mut columns: BTreeMap<usize, Vec<&Instance>> = BTreeMap::new();
            for reader in readers {
                columns.entry(grid.column_of(reader.worker)).or_default().push(reader);
            }
            for (column, members) in columns {
                let assignment = if partitioned { partitions_of(&members) } else { Assignment::default() };
                for (row, input_sources) in &rows {
                    let mut sites = grid.crossing(*row, column);
                    if is_large && sites.iter().filter(|site| is_in_lane(site)).count() > 1 {
                        sites.retain(is_in_lane);
                    }
                    let worker = self.relay_site(id, &sites, cluster).unwrap_or(members[0].worker);
                    let role = Role::Relay { input, row: *row, column, partitioned };
                    let task = Task {
                        fragment: id,
                        stage: index,
                        stage_input_bytes: 0,
                        rows_max: None,
                        splits_by_position: false,
                        role,
                        assignment: assignment.clone(),
                        input_sources: input_sources.clone(),
                        cost_us,
                    };
                    relays.push(self.run(task, worker, Cause::First));
                }
            }
        }
        let stage = &mut self.stages[index];
        stage.progress =
            Progress::new(self.now, relays.iter().map(|relay| self.attempts[*relay].task.cost_us));
        stage.relays = relays;
        !stage.relays.is_empty()
    }

    fn relay_site(&self, id: FragmentId, prefer: &[WorkerId], cluster: &mut dyn Cluster) -> Option<WorkerId> {
        let anywhere = PlacementRequest { prefer, ..PlacementRequest::default() };
        Some(self.place_in_sound_zones(id, &anywhere, cluster).ok()?.instances[0].worker)
    }

    /// For each input, its grid and what each column has collected, or `None` if it is not relayed.
    pub(super) fn relayed_sources(&self, stage: usize) -> Vec<Option<(Grid, Columns)>> {
        let stage = &self.stages[stage];
        let mut relayed: Vec<_> =
            stage.summary.grids.iter().map(|grid| Some(((*grid)?, Columns::new()))).collect();
        for relays in stage.relays.chunk_by(|one, other| self.column(*one) == self.column(*other)) {
            let (input, column) = self.column(relays[0]);
            let (_, columns) = relayed[input].as_mut().expect("a relay's input has a grid");
            columns.insert(column, Arc::new(self.sources(relays)));
        }
        relayed
    }

    /// The input sources for a replacement of `id`. Its column's relays may have been replaced since it started, and
    /// while one is being replaced there are none.
    pub(super) fn current_input_sources(&self, id: AttemptId) -> Option<InputSources> {
        let task = &self.attempts[id].task;
        let stage = &self.stages[task.stage];
        if task.role != Role::Fragment || !stage.has_lost_a_relay {
            return Some(task.input_sources.clone());
        }
        let first_worker = self.attempts.lineage(id).last().expect("a lineage has a root").worker;
        let input_source = |(input, grid): (usize, &Option<Grid>)| {
            let Some(grid) = grid else { return Some(task.input_sources[input].clone()) };
            let column = (input, grid.column_of(first_worker));
            let relays: Vec<_> =
                stage.relays.iter().copied().filter(|id| self.column(*id) == column).collect();
            let is_whole = relays.iter().all(|relay| self.attempts.is_root_covered(*relay));
            is_whole.then(|| Some(Arc::new(self.sources(&relays))))
        };
        stage.summary.grids.iter().enumerate().map(input_source).collect()
    }

    /// A relay's input, and its column in that input's grid.
    fn column(&self, relay: AttemptId) -> (usize, usize) {
        let Role::Relay { input, column, .. } = self.attempts[relay].task.role else {
            unreachable!("an instance among relays")
        };
        (input, column)
    }
}

fn partitions_of(instances: &[&Instance]) -> Assignment {
    let mut partitions: Vec<_> =
        instances.iter().flat_map(|instance| instance.assignment.partitions()).collect();
    partitions.sort_unstable();
    partitions.dedup();
    Assignment::of(partitions)
}
