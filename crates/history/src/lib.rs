//! The history workload: five years of a marketplace's orders, the dashboards that read them, a feed of new
//! orders, and the answers to expect. The crate's README describes the traffic and how it is checked.

mod changes;
mod columns;
mod evaluate;
mod expected;
mod generator;
mod query;
mod shapes;
mod values;

pub use changes::{OPERATION, PRIMARY_KEY};
pub use expected::{Expected, Partial};
pub use generator::{CENSUS_SQL, Generator, INDEX_SQL, VIEWS_SQL, tables};
pub use shapes::{Question, SHAPES, Shape};
