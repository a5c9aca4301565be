//! Keeps every expression within its query's memory, and short enough to be cancelled.
//!
//! A kernel of Arrow or DataFusion can be neither stopped nor refused memory once it has been called, and a failed
//! allocation ends the process. So what a call may cost is worked out before it, from its arguments.
//!
//! - A value's **size** is what it would take if it shared nothing, since any copy may undo the sharing (`sizes`).
//! - A **bound** gives the most bytes and steps that a call can take. A step is about a nanosecond (`bound`).
//! - The **meter** of a thread charges those bytes to the query that it is running, and sees its cancel (`meter`).
//!
//! The invariant: whatever can give more than it was given asks the meter first.
//!
//! | What grows | Where it asks |
//! |---|---|
//! | A scalar function. One that `declared` does not list cannot be called | `call` |
//! | LIKE, which becomes a function unless it heeds case and its pattern is plain, and aggregates that are sized by an argument | `analyser` |
//! | A long constant that is copied to every row, a cast, a CASE, a great many values at once | the executor's `bounds::expression` |
//! | A select list, which gives fewer rows at a time if they are long | the executor's projection |
//! | A join or `unnest` that repeats long values | the executor's `bounds::repetition` |
//! | An operator that makes much of each row, as with thousands of grouping sets or calls | the executor's `bounds::expansion` |
//! | A window, which gives a value for every row | `windows` |

mod analyser;
mod bound;
mod call;
mod declared;
pub mod meter;
mod pattern;
pub mod sizes;
pub mod sorting;
pub mod windows;

pub use analyser::{check, check_type, like_functions, needs_bound, rewrite};
pub use call::scalar;
pub use call::{RESULT_BYTES_MAX, linear};
pub(crate) use pattern::Pattern as RegexCost;
