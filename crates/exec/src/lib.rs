//! Encodes a fragment's operators, and runs them.
//!
//! ```text
//!  planner   Plan::input(..).filter(..).aggregate(..).encode()      one step for each operator
//!  worker    FragmentPlan::decode(bytes).run(inputs)                the same operators, over streams
//! ```
//!
//! The operators are this crate's own. Expressions, accumulators and window functions are DataFusion's.

mod bounds;
mod encoding;
mod fragment_plan;
mod local;
mod memory;
mod operators;
mod plan;
mod profile;
mod quantum;
mod rows;
mod run;
mod session;
mod shared;
mod slicing;
mod spill;
mod steps;
mod waiting;

pub use berth_sql::bounds::meter::on_long_poll;
pub use berth_sql::functions::aggregate::key_bitmaps;
pub use fragment_plan::{FragmentPlan, RunContext};
pub use local::run_locally;
pub use memory::{
    BufferRoom, FirstInLine, MEMORY_WAIT_MAX, Memory, QueryMemory, Reservation, Shortage, Transit, Turn,
};
pub use operators::has_forms;
pub use plan::{Aggregation, JoinOn, Plan};
pub use profile::Profile;
pub use run::{Batches, Chunks, Open, Partitions, Request, SlicedStates, StateSource, Steps};
pub use session::session;
pub use steps::{Correction, Decomposition, JoinColumn, Phase, SortKey, Subtraction};
pub use waiting::chunk_bytes;
