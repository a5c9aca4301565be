//! Rules.

pub(crate) mod bounding;
mod casts;
pub(crate) mod checks;
pub(crate) mod dependencies;
mod guards;
mod interval_groups;
pub(crate) mod optimiser;
pub(crate) mod session_zone;

pub use session_zone::set_time_zone;
