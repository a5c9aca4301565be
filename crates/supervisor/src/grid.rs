//! Whether an exchange goes straight from its sources to its readers, or over a grid of relays.
//!
//! Sources are dealt into the grid's rows and readers into its columns. The relay at a crossing collects,
//! from its row's sources, what its column's readers want. So `S` sources and `K` readers need
//! `S × columns + K × rows` streams instead of `S × K`, and every byte travels twice.

use crate::{Routing, Sources};

/// CPU at both ends for one stream with few rows, for one more byte, and for one more instance.
const STREAM_US: f64 = 100.0;
const BYTE_US: f64 = 0.003;
const RELAY_US: f64 = 500.0;
/// A coordinator's network serves all queries, so its bytes are dearer.
const COORDINATOR_BYTE_US: f64 = 0.01;
/// Enough bytes to be worth a relay, and few enough to pass through one quickly.
const RELAY_BYTES: u64 = 2 << 20;
const BROADCAST_BYTES_FROM_ONE_RELAY: u64 = 16 << 20;
/// Past this many, the connections cost more than the model says, however large each stream is.
const STREAMS_MAX: usize = 30_000;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Grid {
    pub rows: usize,
    pub columns: usize,
}

pub(crate) struct Exchange<'a> {
    pub sources: &'a Sources,
    pub readers: usize,
    /// Otherwise every reader wants every row.
    pub partitioned: bool,
}

impl Exchange<'_> {
    pub fn route(&self, routing: Routing, workers: usize) -> Option<Grid> {
        if self.sources.rows == 0 || routing == Routing::Direct {
            return None;
        }
        if routing == Routing::Relayed {
            // Big enough to be a grid even over a handful of rows.
            return Some(self.grid(self.relays_by_bytes(workers).max(4)));
        }
        let grid = self.grid(self.relays_by_bytes(workers));
        let too_many = self.streams(None) > STREAMS_MAX;
        (too_many || self.cost_us(Some(grid)) < self.cost_us(None)).then_some(grid)
    }

    pub fn streams(&self, grid: Option<Grid>) -> usize {
        // What the coordinator forwards rides in messages that are sent anyway.
        let sources = self.sources.held.len();
        grid.map_or(sources * self.readers, |grid| sources * grid.columns + self.readers * grid.rows)
    }

    fn bytes(&self) -> u64 {
        self.sources.inline_bytes + self.sources.held_bytes
    }

    fn relays_by_bytes(&self, workers: usize) -> usize {
        let relays = match self.partitioned {
            true => self.bytes() / RELAY_BYTES,
            false => self.bytes() * self.readers as u64 / BROADCAST_BYTES_FROM_ONE_RELAY,
        };
        (relays as usize).clamp(1, workers.max(1))
    }

    fn grid(&self, relays: usize) -> Grid {
        if !self.partitioned {
            return Grid { rows: 1, columns: relays.min(self.readers.isqrt()) };
        }
        let sources = self.sources.held.len().max(1);
        let columns = (relays * self.readers / sources).isqrt().clamp(1, relays.min(self.readers));
        Grid { rows: (relays / columns).min(sources), columns }
    }

    fn cost_us(&self, grid: Option<Grid>) -> f64 {
        let copies = |readers: usize| if self.partitioned { 1.0 } else { readers as f64 };
        let forwarded_us = |readers| copies(readers) * self.sources.inline_bytes as f64 * COORDINATOR_BYTE_US;
        let streams_us = self.streams(grid) as f64 * STREAM_US;
        match grid {
            None => streams_us + forwarded_us(self.readers),
            Some(Grid { rows, columns }) => {
                let second_hop_us = copies(columns) * self.bytes() as f64 * BYTE_US;
                // Small broadcasts are not worth the wait for another stage, whatever they cost.
                let stage_us = BROADCAST_BYTES_FROM_ONE_RELAY as f64 * COORDINATOR_BYTE_US / 2.0;
                let wait_us = if self.sources.held.is_empty() { stage_us } else { 0.0 };
                streams_us
                    + forwarded_us(columns)
                    + second_hop_us
                    + (rows * columns) as f64 * RELAY_US
                    + wait_us
            }
        }
    }
}

impl Grid {
    /// Neighbours share a column, since neighbouring hash partitions lie together in a buffer.
    pub(crate) fn column_of(self, reader: usize, readers: usize) -> usize {
        reader * self.columns / readers
    }

    pub(crate) fn relay_cost_us(self, sources: &Sources, partitioned: bool) -> u64 {
        let relays_sharing = if partitioned { self.rows * self.columns } else { 1 };
        let bytes = (sources.inline_bytes + sources.held_bytes) as f64 / relays_sharing as f64;
        (RELAY_US + bytes * BYTE_US + (sources.held.len() / self.rows) as f64 * STREAM_US) as u64
    }

    /// The first row also gets the rows that the coordinator has.
    pub(crate) fn sources_of_row(self, row: usize, all: &Sources) -> Sources {
        Sources {
            inline: if row == 0 { all.inline.clone() } else { Vec::new() },
            held: all.held.iter().skip(row).step_by(self.rows).copied().collect(),
            ..Sources::default()
        }
    }
}

#[cfg(test)]
mod tests {
    use berth_plan::{AttemptId, WorkerId};

    use super::*;

    fn streams(sources: u32, readers: usize, bytes: u64) -> (usize, Option<Grid>) {
        let held = (0..sources).map(|source| (WorkerId(source), AttemptId(source))).collect();
        let sources = Sources { held, rows: 1, held_bytes: bytes, ..Sources::default() };
        let exchange = Exchange { sources: &sources, readers, partitioned: true };
        let grid = exchange.route(Routing::Cheapest, 600);
        (exchange.streams(grid), grid)
    }

    #[test]
    fn the_widest_shuffle_stays_under_the_cap_at_any_size() {
        for megabytes in (0..24).map(|power| 1 << power) {
            assert!(streams(600, 600, megabytes << 20).0 <= STREAMS_MAX, "{megabytes} MiB");
        }
        assert_eq!(streams(600, 600, 1 << 40), (29_400, Some(Grid { rows: 25, columns: 24 })));
    }

    #[test]
    fn few_or_fat_streams_go_direct() {
        assert_eq!(streams(4, 4, 1 << 30).1, None);
        assert_eq!(streams(600, 1, 50 << 20).1, None);
        assert_eq!(streams(60, 60, 10 << 30).1, None);
    }
}
