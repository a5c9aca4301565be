//! A few workers, the *keepers*, hold the catalog's log, and a version is used only once a majority of them have synced it.
//!
//! The *store*, which is etcd or one file, only orders the changes. Nothing on a machine can tell that a disk was put back,
//! so the store may go back at any time, and a keeper that has started again may have forgotten anything.
//!
//! ```text
//! append   compare-and-swap in the store ─► a majority of keepers sync it ─► published
//! read     the store's tip, beside the keepers' ─► none is ahead ─► published
//! repair   a majority promise a new ballot ─► the best chain goes to the keepers, and then to the store
//! ```
//!
//! This is Paxos with the store as its proposer between repairs, and Raft's joint consensus to change the keepers. A version is
//! *chosen* once a majority hold it under one ballot. An entry is appended only to a chosen version, so all of a chain but its
//! last entry is chosen, and a fork is one entry long.
//!
//! Invariant: every later ballot's chain has every published version, unless the store and a majority of the keepers lose it together.
//!
//! No timeout decides what is chosen. There is no I/O here: a coordinator lends its own as a [`Site`], and so does the simulation.

mod choice;
mod keeper;
mod messages;
mod outage;
mod predecessors;
mod reading;
mod repair;
mod site;
mod tending;
mod verdict;

pub use choice::{Candidate, choose};
pub use keeper::{Keeper, Record};
pub use messages::{
    Ballot, Chain, Checkpoint, Entry, Held, Position, Reply, Request, Seat, Status, Step, Term,
};
pub use outage::{STANDING_LASTS, Standing, read_in_outage, standing};
pub use reading::{Reading, keep, read, silent_half};
pub use repair::{Failure, Plan, repair};
pub use site::{Rule, Site, Stored};
pub use tending::{Look, Probes, Tending, Worker};
pub use verdict::Obstacle;
