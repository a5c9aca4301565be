//! Dates, times, intervals and time zones.

pub mod age;
pub mod between;
pub mod bins;
pub mod extract;
pub mod fields;
pub mod interval_order;
pub mod intervals;
pub mod long_times;
pub mod time;
pub mod truncate;
pub mod zone;
