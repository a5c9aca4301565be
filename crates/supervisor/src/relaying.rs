//! The phase in which a stage's relays run, between its placement and its own instances.

use std::sync::Arc;

use berth_placement::Instance;
use berth_plan::{FragmentId, Share};

use crate::stage::Pace;
use crate::{Cause, Feeds, Grid, Role, Sources, Supervisor, Task};

impl Supervisor {
    /// False if no input needs any.
    pub(crate) fn start_relays(&mut self, id: FragmentId, feeds: &Feeds, readers: &[Instance]) -> bool {
        let grids = self.stages[id.index()].summary.grids.clone();
        let mut relays = Vec::new();
        for (input, grid) in grids.into_iter().enumerate().filter_map(|(input, grid)| Some((input, grid?))) {
            let sources = feeds[input].as_ref().expect("only an exchange has a grid");
            let partitioned = self.graph.fragment(id).program.inputs[input].is_partitioned();
            let rows: Vec<Feeds> = (0..grid.rows)
                .map(|row| [Some(Arc::new(grid.sources_of_row(row, sources)))].into())
                .collect();
            let cost_us = grid.relay_cost_us(sources, partitioned);
            for column in 0..grid.columns {
                let is_in_column =
                    |(reader, _): &(usize, _)| grid.column_of(*reader, readers.len()) == column;
                let members: Vec<&Instance> =
                    readers.iter().enumerate().filter(is_in_column).map(|(_, reader)| reader).collect();
                let share = if partitioned { units_of(&members) } else { Share::default() };
                for (row, feeds) in rows.iter().enumerate() {
                    // On a reader's own worker, which saves that reader a stream and needs no placement.
                    let worker = members[(row + input * grid.rows) % members.len()].worker;
                    let role = Role::Relay { input, partitioned };
                    let task =
                        Task { fragment: id, role, share: share.clone(), feeds: feeds.clone(), cost_us };
                    relays.push(self.run(task, worker, Cause::First));
                }
            }
        }
        let stage = &mut self.stages[id.index()];
        stage.pace = Pace::new(self.now, relays.iter().map(|relay| self.attempts[*relay].task.cost_us));
        stage.relays = relays;
        !stage.relays.is_empty()
    }

    /// For each relayed input, what each column of its grid has collected.
    pub(crate) fn relayed_sources(&self, id: FragmentId) -> Vec<Option<(Grid, Vec<Arc<Sources>>)>> {
        let stage = &self.stages[id.index()];
        let mut relays = stage.relays.as_slice();
        let mut column =
            |rows| Arc::new(self.sources(relays.split_off(..rows).expect("a relay for each crossing")));
        let mut columns = |grid: Grid| (grid, (0..grid.columns).map(|_| column(grid.rows)).collect());
        stage.summary.grids.iter().map(|grid| grid.map(&mut columns)).collect()
    }
}

fn units_of(instances: &[&Instance]) -> Share {
    let mut units: Vec<_> = instances.iter().flat_map(|instance| instance.share.units()).collect();
    units.sort_unstable();
    units.dedup();
    Share::of(units)
}
