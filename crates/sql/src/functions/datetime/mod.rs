//! Dates, times, intervals and time zones.

pub(crate) mod bins;
pub(crate) mod extract;
pub(crate) mod interval_order;
pub(crate) mod intervals;
pub(crate) mod long_times;
pub(crate) mod time;
pub(crate) mod truncate;
pub(crate) mod zone;
