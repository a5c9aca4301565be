//! A cluster in one thread, with its own clock and network. The decisions are made by the production
//! scheduler; only the I/O around them and the rows are models. A seed
//! draws the cluster, the queries and every fault, so it replays a run exactly. See `README.md`.

mod checks;
mod client;
mod coordinator;
pub mod crowding;
mod data;
mod fleet;
pub mod keeping;
mod network;
pub mod overload;
mod queries;
mod rows;
mod scenario;
mod worker;
mod world;

use std::panic::catch_unwind;

pub use checks::{Counts, Violation};

/// A fault planted in the model's side of the protocol, to show that the checks notice it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum Bug {
    /// A worker leaves a row out of its output.
    DroppedRow,
    /// A retry also reads a partition of another assignment.
    PartitionReadTwice,
    /// A reader takes an output that is gone for an empty one.
    GoneIsEmpty,
    /// A replica that lacks the query's version answers with what it has.
    StaleReplica,
    /// A replica divides the files of whichever seal it has by position.
    AnySeal,
    /// A replay's rows go out to the client, which has them already.
    ReplayIsSent,
    /// Workers never expire a lease.
    EndlessLease,
    /// A coordinator waits for ever for a worker that does not answer.
    EndlessWait,
    /// A charge to the load tracker stays when its attempt fails.
    UnreleasedCharge,
}

/// A hardship that is laid over what a seed draws.
#[derive(Debug, Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum Stress {
    /// A burst of further queries meets little room, and clients are slow.
    Overload,
    /// The only fault is that a zone's workers fail, at once or one by one. Every query must be answered.
    Zone,
    /// Results go out in small waves, and the only fault is that workers lose their outputs meanwhile.
    Replay,
    /// The same, but the first deliveries of a result that might differ are withheld.
    Withheld,
}

#[derive(Debug, Clone, Copy, Default)]
pub struct Setup {
    pub seed: u64,
    pub stress: Option<Stress>,
    pub bug: Option<Bug>,
    /// Prints every event.
    pub trace: bool,
}

pub fn run(setup: Setup) -> Result<Counts, Violation> {
    catch_unwind(|| world::World::new(setup).run())
        .unwrap_or_else(|panic| Err(Violation::Panic(berth_types::Error::from_panic(panic).message)))
}
