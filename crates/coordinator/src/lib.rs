//! A coordinator takes a query from its text to its rows: plan, admit, pin a version, and drive a
//! supervisor with real clocks, sockets and load. It keeps nothing that another coordinator would miss.

mod client_memory;
mod coordinator;
mod costs;
mod detours;
mod driver;
mod explain;
mod gate;
mod history;
mod ledger;
mod metrics;
mod overview;
mod paces;
mod peers;
mod planners;
mod plans;
mod pulse;
mod query;
mod races;
mod recent;
mod records;
mod renewal;
mod request;
mod sessions;
mod settings;
mod suspicion;
mod system;
mod workers;

pub use berth_planner::Description;
pub use client_memory::{Charge, Quota};
pub use coordinator::{Config, Coordinator};
pub use gate::{Limits, ResourceGroup};
pub use overview::Overview;
pub use planners::{Introspector, serve as serve_as_planner};
pub use request::{Answer, Mode, Request, Source};
pub use sessions::{Registration, Sessions};
pub use settings::{Settings, parse_duration};
pub use system::system_schema;
