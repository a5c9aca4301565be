//! Scheduling policy: when a query may start, where its fragments run, and what is run again.
//!
//! Nothing here reads a clock, a socket or a source of randomness. Time is a [`Duration`](std::time::Duration)
//! since any fixed moment, by the caller's monotonic clock, so the simulation runs this very code and a seed
//! replays it. `README.md` shows how the parts fit together.

pub mod admission;
pub mod giving_way;
pub mod lease;
pub mod load;
pub mod placement;
pub mod supervisor;
pub mod tuning;
