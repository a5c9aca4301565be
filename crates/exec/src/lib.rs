//! DataFusion with PostgreSQL's meaning, and the running of one fragment body.
//!
//! A planner builds a logical plan in a [`session`], with an [`InputNode`] for each leaf, makes it
//! [`physical`] and [`encode`]s it. A worker decodes that into a [`FragmentPlan`] and runs it over streams.

mod body;
mod bounds;
mod codec;
mod concat;
mod deep_plans;
mod direct;
mod error;
mod input;
mod local;
mod memory;
mod one_partition;
mod only_row;
mod operators;
mod physical;
mod postgres;
pub mod reference;
mod run;
mod session;
mod steps;
pub mod suffix;
mod task;
mod window_memory;
mod wrapper;
mod yielding;

pub use body::{FragmentPlan, RunContext};
pub use bounds::linear;
pub use bounds::meter::{folding, on_long_poll};
pub use codec::encode;
pub use concat::{concat, unordered};
pub use error::{error, planning_error};
pub use input::{InputExec, InputNode};
pub use local::run_locally;
pub use memory::{Memory, QueryMemory, Reservation};
pub use only_row::only_row;
pub use physical::physical;
pub use postgres::{
    array_text, check_available, follow_numbers, is_relative_time, merged, print, respell, search,
    series_types, set_time_zone, syntax, type_planner,
};
pub use run::{Batches, Partitions, Request};
pub use session::session;
