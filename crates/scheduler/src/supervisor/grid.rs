//! Whether an exchange goes straight from its sources to its readers, or over a grid of relays.
//!
//! Sources are dealt into the grid's rows and readers into its columns. The relay at a crossing collects,
//! from its row's sources, what its column's readers want. So `S` sources and `K` readers need
//! `S × columns + K × rows` streams instead of `S × K`, and every byte travels twice.
//!
//! ```text
//!                   column 0   column 1
//! sources s0 s2 ─►   relay      relay      row 0
//! sources s1 s3 ─►   relay      relay      row 1
//!                      ▼          ▼
//!                    k0 k2      k1 k3      readers
//! ```
//!
//! 600 sources and 600 readers on a grid of 8 × 8 need 9,600 streams instead of 360,000.
//!
//! A worker's row and column follow from its id, and not from the query. So it keeps talking to the same
//! few peers, over connections that are already open, and the cluster never needs all pairs of them.
//!
//! So does its *lane*. In a large cluster a stage with few readers keeps them, and their relays, to one lane.

use std::collections::BTreeMap;

use berth_types::WorkerId;

use crate::supervisor::{Routing, Sources};
use crate::tuning::exchange::{
    BROADCAST_BYTES_FROM_ONE_RELAY, BYTE_US, COORDINATOR_BYTE_US, DIAL_US, LANES, RELAY_BYTES, RELAY_US,
    SITES_AT_A_CROSSING_MIN, SITES_IN_A_ROW, STREAM_US, STREAMS_MAX, WORKERS_ALL_CONNECTED_MAX,
};

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Grid {
    pub rows: usize,
    pub columns: usize,
    workers: usize,
    is_broadcast: bool,
}

pub(crate) struct Exchange<'a> {
    pub sources: &'a Sources,
    pub readers: usize,
    pub workers: usize,
    /// Whether each reader wants only its own partitions. Otherwise every reader wants every row.
    pub partitioned: bool,
}

impl Exchange<'_> {
    pub fn route(&self, routing: Routing) -> Option<Grid> {
        if self.sources.rows == 0 || routing == Routing::Direct {
            return None;
        }
        if routing == Routing::Relayed {
            // Big enough to be a grid even over a handful of rows.
            return Some(self.grid(self.relays_by_bytes().max(4)));
        }
        let grid = self.grid(self.relays_by_bytes());
        let too_many = self.streams(None) > STREAMS_MAX;
        (too_many || self.cost_us(Some(grid)) < self.cost_us(None)).then_some(grid)
    }

    /// At most: a row without sources, or a column without readers, has no relays.
    pub fn streams(&self, grid: Option<Grid>) -> usize {
        // What the coordinator forwards rides in messages that are sent anyway.
        let sources = self.sources.materialized.len();
        grid.map_or(sources * self.readers, |grid| sources * grid.columns + self.readers * grid.rows)
    }

    fn bytes(&self) -> u64 {
        self.sources.inline_bytes + self.sources.materialized_bytes
    }

    fn relays_by_bytes(&self) -> usize {
        let relays = match self.partitioned {
            true => self.bytes() / RELAY_BYTES,
            false => self.bytes() * self.readers as u64 / BROADCAST_BYTES_FROM_ONE_RELAY,
        };
        (relays as usize).clamp(1, self.workers.max(1))
    }

    /// Its sides are powers of two, so that there are few grids, and each is used often.
    fn grid(&self, relays: usize) -> Grid {
        let side = |wanted: usize| 1 << wanted.max(1).ilog2();
        let (sources, workers) = (self.sources.materialized.len().max(1), self.workers.max(1));
        if !self.partitioned {
            return Grid {
                rows: 1,
                columns: side(relays.min(self.readers.isqrt())),
                workers,
                is_broadcast: true,
            };
        }
        let columns = side((relays * self.readers / sources).isqrt().min(relays).min(self.readers));
        Grid { rows: side((relays / columns).min(sources)), columns, workers, is_broadcast: false }
    }

    fn cost_us(&self, grid: Option<Grid>) -> f64 {
        let copies = |readers: usize| if self.partitioned { 1.0 } else { readers as f64 };
        let forwarded_us = |readers| copies(readers) * self.sources.inline_bytes as f64 * COORDINATOR_BYTE_US;
        let streams_us = self.streams(grid) as f64 * STREAM_US;
        match grid {
            None if self.workers <= WORKERS_ALL_CONNECTED_MAX => streams_us + forwarded_us(self.readers),
            None => streams_us + forwarded_us(self.readers) + self.streams(None) as f64 * DIAL_US,
            Some(Grid { rows, columns, .. }) => {
                let second_hop_us = copies(columns) * self.bytes() as f64 * BYTE_US;
                // Small broadcasts are not worth the wait for another stage, whatever they cost.
                let stage_us = BROADCAST_BYTES_FROM_ONE_RELAY as f64 * COORDINATOR_BYTE_US / 2.0;
                let wait_us = if self.sources.materialized.is_empty() { stage_us } else { 0.0 };
                streams_us
                    + forwarded_us(columns)
                    + second_hop_us
                    + (rows * columns) as f64 * RELAY_US
                    + wait_us
            }
        }
    }
}

pub(crate) fn lane_of(worker: WorkerId) -> usize {
    worker.index() % LANES
}

impl Grid {
    pub(crate) fn column_of(self, worker: WorkerId) -> usize {
        worker.index() % self.columns
    }

    fn row_of(self, worker: WorkerId) -> usize {
        worker.index() * self.rows / self.workers
    }

    /// The workers that may be the relay here: the first few that are in both this row and this column.
    pub(crate) fn crossing(self, row: usize, column: usize) -> Vec<WorkerId> {
        let from_row = ((row * self.workers).div_ceil(self.rows)..self.workers).map(|id| WorkerId(id as u32));
        let in_row = from_row.take_while(|worker| self.row_of(*worker) == row);
        // A broadcast has only one row. The larger it is, the less a new connection matters beside an overworked site.
        let least = SITES_AT_A_CROSSING_MIN * if self.is_broadcast { self.columns } else { 1 };
        let sites = (SITES_IN_A_ROW / self.columns).max(least);
        in_row.filter(|worker| self.column_of(*worker) == column).take(sites).collect()
    }

    pub(crate) fn relay_cost_us(self, sources: &Sources, partitioned: bool) -> u64 {
        let relays_sharing = if partitioned { self.rows * self.columns } else { 1 };
        let bytes = (sources.inline_bytes + sources.materialized_bytes) as f64 / relays_sharing as f64;
        (RELAY_US + bytes * BYTE_US + (sources.materialized.len() / self.rows) as f64 * STREAM_US) as u64
    }

    /// The rows that have sources. The first row also gets what the coordinator has.
    pub(crate) fn rows_of(self, all: &Sources) -> BTreeMap<usize, Sources> {
        let mut rows: BTreeMap<usize, Sources> = BTreeMap::new();
        if !all.inline.is_empty() {
            rows.entry(0).or_default().inline = all.inline.clone();
        }
        for &(worker, attempt) in &all.materialized {
            rows.entry(self.row_of(worker)).or_default().materialized.push((worker, attempt));
        }
        rows
    }
}

#[cfg(test)]
mod tests {
    use berth_types::AttemptId;

    use super::*;

    fn streams(sources: u32, readers: usize, bytes: u64) -> (usize, Option<Grid>) {
        let materialized = (0..sources).map(|source| (WorkerId(source), AttemptId(source))).collect();
        let sources = Sources { materialized, rows: 1, materialized_bytes: bytes, ..Sources::default() };
        let exchange = Exchange { sources: &sources, readers, workers: 600, partitioned: true };
        let grid = exchange.route(Routing::Cheapest);
        (exchange.streams(grid), grid)
    }

    #[test]
    fn the_widest_shuffle_stays_under_the_cap_at_any_size() {
        for megabytes in (0..24).map(|power| 1 << power) {
            assert!(streams(600, 600, megabytes << 20).0 <= STREAMS_MAX, "{megabytes} MiB");
        }
        assert_eq!(
            streams(600, 600, 1 << 40),
            (28_800, Some(Grid { rows: 32, columns: 16, workers: 600, is_broadcast: false }))
        );
    }

    #[test]
    fn every_crossing_of_the_widest_grid_has_a_worker_of_its_own() {
        let grid = streams(600, 600, 1 << 40).1.unwrap();
        let crossings = (0..grid.rows).flat_map(|row| (0..grid.columns).map(move |column| (row, column)));
        let sites: std::collections::BTreeSet<_> =
            crossings.map(|(row, column)| grid.crossing(row, column)[0]).collect();
        assert_eq!(sites.len(), 512);
    }

    #[test]
    fn most_workers_take_turns_to_relay_a_large_broadcast_and_few_a_small_one() {
        let sites = |bytes: u64| {
            let materialized = vec![(WorkerId(7), AttemptId(0))];
            let sources = Sources { materialized, rows: 1, materialized_bytes: bytes, ..Sources::default() };
            let exchange = Exchange { sources: &sources, readers: 580, workers: 600, partitioned: false };
            let grid = exchange.route(Routing::Cheapest).unwrap();
            (0..grid.columns).map(|column| grid.crossing(0, column).len()).sum::<usize>()
        };
        assert_eq!([20 << 10, 4 << 20].map(sites), [SITES_IN_A_ROW, 512]);
    }

    #[test]
    fn few_or_fat_streams_go_direct() {
        assert_eq!(streams(4, 4, 1 << 30).1, None);
        assert_eq!(streams(20, 1, 50 << 20).1, None);
        assert_eq!(streams(60, 60, 10 << 30).1, None);
    }
}
