//! Encodes a fragment's operators, and runs them.
//!
//! A planner builds a logical plan in a [`session`], with an [`InputNode`] for each leaf, makes it
//! [`physical`] and [`encode`]s it. A worker decodes that into a [`FragmentPlan`] and runs it over streams.

mod bounds;
mod codec;
mod concat;
mod deep_plans;
mod fallback;
mod fragment_plan;
mod input;
mod local;
mod memory;
mod native;
mod one_partition;
mod physical;
mod quantum;
mod run;
mod session;
mod slicing;
mod task;
mod window_memory;
mod wrapper;
mod yielding;

pub use berth_sql::bounds::meter::on_long_poll;
pub use codec::encode;
pub use concat::{concat, unordered};
pub use fragment_plan::{FragmentPlan, RunContext};
pub use input::{InputExec, InputNode};
pub use local::run_locally;
pub use memory::{Memory, QueryMemory, Reservation};
pub use physical::physical;
pub use run::{Batches, Partitions, Request};
pub use session::session;
