//! One query's life as a state machine: events and time go in, actions come out. `README.md` has the goals and
//! the method.

mod attempts;
mod cost;
mod grid;
mod interface;
mod preview;
mod query;
mod rest;
mod stage;
mod wave_sizes;

pub use cost::Sizes;
pub use interface::{
    Acquittal, Action, Cause, Cluster, Delivery, Event, HedgeReason, InputSources, Options, Order, Outputs,
    PlacementRequest, ResultOutput, Role, Routing, Sequel, Sources, Task,
};
pub use preview::{Preview, estimate_us, preview};
pub use query::Supervisor;
pub use rest::{Activity, Step};
pub use stage::Summary;
