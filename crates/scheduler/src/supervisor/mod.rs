//! One query's life as a state machine: events and time go in, actions come out. `README.md` has the goals and
//! the method.

mod attempts;
mod cost;
mod grid;
mod preview;
mod query;
mod stage;
mod vocabulary;

pub use cost::Sizes;
pub use preview::{Preview, estimate_us, preview};
pub use query::Supervisor;
pub use stage::Summary;
pub use vocabulary::{
    Action, Cause, Cluster, Delivery, Demand, Event, HedgeReason, InputSources, Options, Order, Role,
    Routing, Sources, Task,
};
