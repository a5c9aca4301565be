//! The write path: rows become segments, and a transaction's segments and DDL become one version.
//!
//! ```text
//! Transaction ─┬─ up to 1 MiB ─► group_commit (by itself, if it has DDL) ─┬─► commit: link on a quorum of each
//!              ├─ larger ──────► load ─► staging, as the rows arrive ─────┤           bucket, then one CAS
//!              └─ a large query's ─► workers encode and stage ─► receipts ┘
//! ```
//!
//! A small transaction's segments travel with its links, so it costs each worker one message. [`commit`] has the
//! protocol, and [`ids`] says how the data of an aborted commit is collected. A transaction reads its own changes
//! through a [`View`].

mod additions;
mod alteration;
mod clock;
mod commit;
mod definition;
mod delegation;
mod destinations;
mod effects;
mod expiry;
mod feed;
mod group_commit;
mod ids;
mod layout;
mod load;
mod memory;
mod net_changes;
mod pacing;
mod readout;
mod receipt;
mod relayed;
mod relayout;
mod rewrite;
mod rows;
mod runner;
mod savepoints;
mod segments;
mod sizing;
mod staging;
mod steps;
mod successor;
mod transaction;
mod view;

use std::sync::Arc;

use berth_catalog::Catalog;
use berth_rpc::Network;
use tokio::sync::{Semaphore, mpsc};
use tokio::task::JoinSet;

pub use additions::Imported;
pub use alteration::Alteration;
pub use clock::Clock;
pub use definition::TableSpec;
pub use delegation::{Delegation, own_buckets};
pub use effects::Effects;
pub use layout::LayoutChange;
pub use load::SMALL_BYTES_MAX;
pub use receipt::Receipt;
pub use relayed::Relayed;
pub use relayout::{NextStep, Relayout};
pub use rewrite::Rewrite;
pub use runner::Committed;
pub use sizing::{better_buckets, better_key};
pub use staging::{Peers, Staging};
pub use transaction::{CopyCheck, Savepoint, Transaction};
pub use view::View;

#[derive(Debug, Clone)]
pub struct Config {
    /// For the rows of all loads together. The more there is, the larger their segments.
    pub memory_bytes: usize,
    /// That encode the segments of loads.
    pub threads: usize,
}

impl Config {
    /// All that loads may hold: their rows, and the copies that encoding makes.
    pub fn peak_bytes(&self) -> usize {
        2 * self.memory_bytes
    }
}

impl Default for Config {
    fn default() -> Self {
        Config {
            memory_bytes: 1536 << 20,
            threads: std::thread::available_parallelism().map_or(1, usize::from),
        }
    }
}

/// A coordinator's way to change tables and add rows. Cheap to clone. Its background work stops with the last
/// clone.
#[derive(Clone)]
pub struct Writer {
    context: Arc<Context>,
    small_commits: mpsc::Sender<group_commit::Request>,
    _tasks: Arc<JoinSet<()>>,
}

/// What every transaction of one writer shares.
struct Context {
    catalog: Catalog,
    network: Network,
    clock: Arc<Clock>,
    ids: Arc<ids::Ids>,
    memory: memory::MemoryPool,
    /// In bytes, for the rows that loads keep in case their table gets another layout.
    spare_room: Arc<Semaphore>,
    /// Separate thread pools, so that a small commit never waits behind a load.
    small_encoder: segments::Encoder,
    load_encoder: segments::Encoder,
}

impl Writer {
    pub fn new(catalog: Catalog, network: Network, config: Config) -> Writer {
        let context = Arc::new(Context {
            clock: Clock::new(catalog.clone(), network.clone()),
            ids: ids::Ids::new(catalog.clone()),
            catalog,
            network,
            memory: memory::MemoryPool::new(config.memory_bytes),
            spare_room: Arc::new(Semaphore::new(config.memory_bytes / 8)),
            small_encoder: segments::Encoder::new(config.threads.min(4)),
            load_encoder: segments::Encoder::new(config.threads),
        });
        let (small_commits, requests) = mpsc::channel(group_commit::WAITING_MAX);
        let mut tasks = JoinSet::new();
        tasks.spawn(group_commit::serve(context.clone(), requests));
        tasks.spawn(context.clock.clone().keep_setting());
        tasks.spawn(expiry::keep_expiring(context.clone()));
        tasks.spawn(context.ids.clone().keep_fencing());
        Writer { context, small_commits, _tasks: Arc::new(tasks) }
    }

    pub fn begin(&self) -> Transaction {
        Transaction::new(self.clone())
    }
}
