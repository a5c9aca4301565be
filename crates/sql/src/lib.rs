//! What PostgreSQL's SQL means once its names and types are settled: its values, its functions, its errors, and the
//! rewrites of a logical plan that keep that meaning. It reads no SQL, and knows nothing of nodes or buckets.
//!
//! ```text
//! logical plan, from `berth_binder` or from Substrait
//!  │ rewrite     operators that DataFusion would plan wrongly        a correlated LIMIT    a call that the planner joins
//!  │ rules       its analyser and optimiser, with ours among them    a + b                 a call that fails on overflow
//! optimised logical plan, for the planner to distribute
//! ```
//!
//! [`optimise`] drives both.
//!
//! | To change | Go to |
//! |---|---|
//! | what a function or an operator computes | `functions`, and give it a cost in `bounds` |
//! | what the rows of an INSERT, UPDATE, DELETE or MERGE mean | `change` |
//! | which values a column takes, and how it stores them | `storing` |
//! | what must be evaluated once, since it may come out in more than one way | `once` |
//! | what can raise an error, and so must not be computed for other rows | `failure` |
//! | which queries share an optimised plan, and how long one that reads the clock holds | `shapes`, `clock` |
//! | how text is read as a number, a date or an interval | `literals` |
//! | how a value is sent to a client, or received from one | `values` |
//! | the SQLSTATE or the words of an error | `error`, and `reference` for what PostgreSQL has and Berth lacks |
//! | which functions and rules DataFusion is given | `session` |
//!
//! A correction that needs no SQL type belongs here and not in the binder, which a Substrait plan does not pass through.
//! What must happen at run time is a function, since functions survive both constant folding and encoding.
//!
//! # Workarounds
//!
//! A module that corrects an answer of DataFusion, Arrow or sqlparser says so in its header, as one of three kinds:
//!
//! - an *upstream bug* is a wrong answer or error by any dialect's standard, and a fix upstream would remove our code;
//! - an *upstream difference* is a choice that is not PostgreSQL's, and will probably stay;
//! - an *upstream gap* is a feature of PostgreSQL's that DataFusion lacks.
//!
//! `tests/upstream.txt` shows each on unmodified DataFusion, so an upgrade that makes one needless fails a test.
//! `rewrite::fence` and `rules::session_zone` have no case there: no one small query shows them.

pub mod bounds;
mod case;
pub mod change;
mod clock;
pub mod error;
pub mod failure;
pub mod fence;
pub mod functions;
pub mod literals;
pub mod numeric;
pub mod once;
pub mod optimise;
pub mod reference;
pub mod rewrite;
pub mod rules;
pub mod search;
pub mod session;
pub mod shapes;
pub mod source;
pub mod storing;
pub mod suffix;
pub mod times;
pub mod values;

pub use berth_types::Tables;

pub use error::{error, planning_error};

/// Runs one level of a recursion over a statement, on a new stack if this one is nearly full.
pub fn with_room<T>(work: impl FnOnce() -> T) -> T {
    stacker::maybe_grow(256 << 10, 4 << 20, work)
}
