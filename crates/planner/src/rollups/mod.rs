//! An aggregate in two steps: a *rollup* of one table's rows, and the rest over the rollup's rows. A materialized view
//! stores the rollup, and a star join computes it as it runs.
//!
//! | Module | Idea |
//! |---|---|
//! | `region` | an aggregate, and the way down to one of its scans |
//! | `period`, `rollup` | keys and measures, and which of them a region needs |
//! | `hazards` | what must not be computed for other rows, or from other values, than the query's |
//! | `matching` | a region's expressions over a rollup |
//! | `grouped` | the region over a rollup that the query computes for itself |

pub mod grouped;
pub mod hazards;
pub mod matching;
pub mod period;
pub mod region;
pub mod rollup;
