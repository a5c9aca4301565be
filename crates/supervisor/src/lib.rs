//! A query's life, pacing, admission and leases, as state machines: events and time go in, actions come out.
//! Nothing here reads a clock or a socket, so a seed can replay any run. See the README beside this crate.
//!
//! Time is a [`Duration`](std::time::Duration) since any fixed moment, by the caller's monotonic clock.

pub mod admission;
mod attempts;
mod cost;
mod grid;
pub mod lease;
pub mod pacing;
mod preview;
mod query;
pub mod slack;
mod stage;
mod vocabulary;

pub use cost::Sizes;
pub use preview::{Preview, estimate_us, preview};
pub use query::Supervisor;
pub use stage::Summary;
pub use vocabulary::{
    Action, Cause, Cluster, Delivery, Demand, Event, Feeds, Options, Order, Race, Role, Routing, Sources,
    Task,
};
