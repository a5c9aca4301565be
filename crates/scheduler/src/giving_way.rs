//! How far a worker postpones a query's deadline, so that shorter queries pass it (journal/collapse.md).
//!
//! A page waits for its longest tile, and a busy worker never runs out of shorter ones. So a dashboard's query gives way only
//! briefly while it can still be in time. After that it gives way as any other does, and holds up no page that can.

/// Each microsecond that a query uses of every thread postpones its deadline by this many.
const DEADLINE_LATER_BY: u64 = 30;
/// The usual latency goal, and a quarter of it.
const IN_TIME_US: i64 = 3_000_000;
const IN_TIME_LATER_US_MAX: u64 = 750_000;

/// `used_us` is for each thread, and `overdue_us` is the time since the deadline that admission gave it.
pub fn postponed_us(used_us: u64, overdue_us: i64, is_dashboards: bool) -> i64 {
    let later_us = used_us * DEADLINE_LATER_BY;
    (if is_dashboards && overdue_us < IN_TIME_US { later_us.min(IN_TIME_LATER_US_MAX) } else { later_us })
        as i64
}
