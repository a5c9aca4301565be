//! Our rules for DataFusion's analyser and optimiser. `session` puts them in order.
//!
//! The *analyser* runs once and settles what a plan means. Its rules here run after type coercion, and never change a
//! type: `session_zone`, then `checks` (with `casts`, `large_constants`, `short_circuit` and `keys`), then
//! `bounding` and `zoned_frames`. The *optimiser* must keep that meaning: `optimiser` lists its rules and stops them
//! where they would not, and `audit` checks what they make.

mod audit;
pub mod bounding;
pub mod casts;
pub mod checks;
mod comparisons;
pub(crate) mod constant_rows;
pub mod dependencies;
mod filters;
pub(crate) mod foreign;
pub mod instants;
mod keys;
mod large_constants;
mod numerics;
pub mod optimiser;
pub mod session_zone;
mod short_circuit;
mod simplify;
mod subjects;
mod volatile;
pub mod zoned_frames;

pub use comparisons::compares;
pub use comparisons::other_zero;
pub use session_zone::set_time_zone;
