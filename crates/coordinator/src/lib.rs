//! A coordinator takes a query from its text to its rows: plan, admit, pin a version, and drive a
//! supervisor with real clocks, sockets and load. It keeps nothing that another coordinator would miss.

mod admission;
mod advice;
mod client_memory;
mod coalescing;
mod coordinator;
mod costs;
mod dashboards;
mod execution;
mod explain;
mod fleet;
mod health_check;
mod history;
mod metrics;
mod overview;
mod peers;
mod planners;
mod plans;
mod privileges;
mod proxy_fetches;
mod query;
mod recent;
mod records;
mod renewal;
mod repeats;
mod request;
mod results;
mod sessions;
mod settings;
mod statistics;
mod system;
mod upgrade;
mod views;
mod workers;

pub use advice::Advice;
pub use berth_planner::Description;
pub use berth_scheduler::admission::{AdmissionLimits, ResourceGroup};
pub use client_memory::{Charge, Quota};
pub use coordinator::{Config, Coordinator, Limits};
pub use overview::Overview;
pub use planners::{Introspector, serve as serve_as_planner};
pub use request::{Answer, Caller, Mode, Request, Source, Viewer};
pub use sessions::{Registration, STATEMENT_BYTES_SHOWN, Sessions};
pub use settings::{Settings, parse_duration};
pub use system::system_schema;
