//! The freight workload: a shipping company's tables, a generator of their rows, and the dashboards that
//! read them. The crate's README describes the traffic and how it is scored.

mod generator;
mod parameters;
mod queries;
mod tables;
pub mod trickle;

pub use berth_workload::{Layout, Table};
pub use generator::{Generator, parse_scale};
pub use queries::{Class, Query, queries, sample_dashboards};
pub use tables::tables;
