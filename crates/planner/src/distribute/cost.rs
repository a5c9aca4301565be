//! What moving and joining rows costs, in nanoseconds of CPU over the whole cluster. Only ratios matter.

use berth_types::BucketSet;

use crate::Options;
use crate::tree::{Distribution, Node, Op, Route, Scan, Space};

/// One more instance: its messages, and setting up its operators.
const INSTANCE_NS: f64 = 150_000.0;
/// A row hashed, copied, encoded and decoded, apart from its bytes.
const SEND_ROW_NS: f64 = 30.0;
const SEND_BYTE_NS: f64 = 1.5;
const BUILD_ROW_NS: f64 = 25.0;
/// In a table that is too large for a worker to hold at ease. At best its memory is new and misses every cache, and at
/// worst it spills.
const LARGE_BUILD_ROW_NS: f64 = 120.0;
/// What a worker holds at ease, unless a query's memory is known. It then is half of that.
const HELD_BYTES_MAX: u64 = 32 << 20;
/// A row's entry in a hash table weighs about as much as a few columns.
pub const ENTRY_BYTES: f64 = 24.0;
const PROBE_ROW_NS: f64 = 8.0;
/// A row of a replicated table, for each worker. A third of them run, and test it against the keys of their own rows.
const REPLICATED_ROW_NS: f64 = 1.5;
const OUTPUT_BYTE_NS: f64 = 0.4;
/// However few the workers are, each runs a fragment plan once for each of several drivers.
const RUNS_MIN: f64 = 16.0;
/// A broadcast's table is built once on each worker, but by one driver while the others wait.
const TABLES_MIN: f64 = 4.0;
/// Work on one core holds up the query while the others wait.
const SERIAL_PENALTY: f64 = 16.0;
/// A hash stage is as wide as its bytes deserve, and this is for choosing between small ones.
const HASH_INSTANCES: f64 = 4.0;

/// How many rows there are, how wide, and where.
#[derive(Debug, Clone, Copy)]
pub struct Volume<'a> {
    pub distribution: &'a Distribution,
    pub rows: f64,
    pub row_bytes: f64,
}

#[derive(Debug, Clone, Copy)]
pub struct Costs {
    pub workers: f64,
    pub held_bytes_max: f64,
}

impl Costs {
    pub fn new(options: &Options) -> Costs {
        let held_bytes_max = options.memory_bytes.map_or(HELD_BYTES_MAX, |bytes| bytes / 2) as f64;
        Costs { workers: options.workers.max(1) as f64, held_bytes_max }
    }

    /// How many times a fragment's plan runs.
    pub fn runs(&self, distribution: &Distribution) -> f64 {
        self.width(distribution, self.most_runs())
    }

    pub fn runs_of_scan(&self, scan: &Scan) -> f64 {
        let buckets = match &scan.buckets {
            BucketSet::All => scan.state.buckets.len(),
            BucketSet::Only(buckets) => buckets.len(),
        };
        (buckets as f64).clamp(1.0, self.most_runs())
    }

    pub fn most_runs(&self) -> f64 {
        self.workers.max(RUNS_MIN)
    }

    /// The fraction of its rows that one run has, or one worker if a table `is_shared`. Light work keeps to a third of the workers.
    pub fn part_beside_one_table(&self, distribution: &Distribution, is_shared: bool) -> f64 {
        (3.0 / if is_shared { self.tables(distribution) } else { self.runs(distribution) }).min(1.0)
    }

    fn instances(&self, distribution: &Distribution) -> f64 {
        self.width(distribution, self.workers)
    }

    /// How many times a table of a broadcast is built.
    pub fn tables(&self, reader: &Distribution) -> f64 {
        self.width(reader, self.workers.max(TABLES_MIN))
    }

    fn width(&self, distribution: &Distribution, most: f64) -> f64 {
        match distribution {
            Distribution::Replicated | Distribution::Single(_) => 1.0,
            Distribution::Partitions(partitions) if partitions.is_large() => most,
            Distribution::Partitions(partitions) => partitions.count().min(most),
            Distribution::Arms(arms) => arms.iter().map(|arm| self.width(arm, most)).sum(),
        }
    }

    /// The cost of bringing `volume` by `route`, or leaving it where it is, for an operator that runs as `reader`.
    pub fn bring(&self, volume: Volume, route: Option<&Route>, reader: &Distribution) -> f64 {
        let once = volume.rows * (SEND_ROW_NS + volume.row_bytes * SEND_BYTE_NS);
        let is_large = volume.rows * (ENTRY_BYTES + volume.row_bytes) > self.held_bytes_max;
        let row_ns = if is_large { LARGE_BUILD_ROW_NS } else { BUILD_ROW_NS };
        let rebuilt = (self.tables(reader) - 1.0) * volume.rows * row_ns;
        let fragment = self.instances(volume.distribution) * INSTANCE_NS;
        match route {
            None if *volume.distribution == Distribution::Replicated => {
                (self.runs(reader) - 1.0) * volume.rows * REPLICATED_ROW_NS
            }
            None => 0.0,
            Some(Route::Gather) => fragment + once * self.runs(volume.distribution).min(SERIAL_PENALTY),
            Some(Route::Broadcast) => {
                fragment
                    + once
                    + rebuilt
                    + self.instances(reader) * volume.rows * volume.row_bytes * SEND_BYTE_NS
            }
            Some(Route::Partitions { space: Space::Hash, .. } | Route::Ranges { .. }) => {
                fragment + once + HASH_INSTANCES * INSTANCE_NS
            }
            Some(Route::Partitions { .. }) => fragment + once,
        }
    }

    /// The cost of making `bitmaps` of so many `keys`, in two phases, and of broadcasting those to `reader`.
    pub fn bitmaps_broadcast(&self, keys: f64, bitmaps: Volume, reader: &Distribution) -> f64 {
        let rows = self.after_runs(self.tables(bitmaps.distribution), keys, bitmaps.rows);
        let partial = Volume { rows, row_bytes: bitmaps.row_bytes.min(2.0 * keys / rows), ..bitmaps };
        let shuffle = Route::Partitions { space: Space::Hash, by: Vec::new() };
        self.bring(partial, Some(&shuffle), reader) + self.bring(bitmaps, Some(&Route::Broadcast), reader)
    }

    /// From how many rows of `sent` a broadcast to `reader` costs twice as much as a shuffle of the side that would stay.
    pub fn rows_to_shuffle(&self, sent: &Node, staying: &Node, reader: &Distribution) -> f64 {
        let each =
            self.tables(reader) * BUILD_ROW_NS + self.instances(reader) * sent.row_bytes() * SEND_BYTE_NS;
        2.0 * staying.rows() * (SEND_ROW_NS + staying.row_bytes() * SEND_BYTE_NS) / each
    }

    pub fn join(&self, sides: [Volume; 2], output: Volume) -> f64 {
        let (build, probe) = (sides[0].rows.min(sides[1].rows), sides[0].rows.max(sides[1].rows));
        build * BUILD_ROW_NS
            + probe * PROBE_ROW_NS
            + output.rows * (PROBE_ROW_NS + output.row_bytes * OUTPUT_BYTE_NS)
    }

    /// The cost of a semi join of `volume` with some broadcast keys.
    pub fn filter(&self, keys: f64, volume: Volume) -> f64 {
        self.tables(volume.distribution) * keys * BUILD_ROW_NS + volume.rows * PROBE_ROW_NS
    }

    /// The cost of `op` taking the rows of `input`.
    pub fn taking(&self, op: &Op, input: &Node) -> f64 {
        input.rows()
            * match op {
                Op::Exchange { .. } => SEND_ROW_NS + input.row_bytes() * SEND_BYTE_NS,
                Op::Aggregate(_) | Op::Window(_) => BUILD_ROW_NS,
                Op::Join(_) => PROBE_ROW_NS,
                _ => input.row_bytes() * OUTPUT_BYTE_NS,
            }
    }

    /// The cost of running the top fragment of `tree` once more.
    pub fn again(&self, tree: &Node) -> f64 {
        match tree.op {
            Op::Scan(_) | Op::Exchange { .. } => tree.rows() * tree.row_bytes() * OUTPUT_BYTE_NS,
            _ => tree.inputs.iter().map(|input| self.taking(&tree.op, input) + self.again(input)).sum(),
        }
    }

    /// How many rows are left if each run groups its own part of `rows` into at most `groups`.
    pub fn after_partial(&self, distribution: &Distribution, rows: f64, groups: f64) -> f64 {
        self.after_runs(self.runs(distribution), rows, groups)
    }

    pub fn after_runs(&self, runs: f64, rows: f64, groups: f64) -> f64 {
        (runs * groups * -(-rows / runs / groups).exp_m1()).max(1.0)
    }
}
