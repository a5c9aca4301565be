//! PostgreSQL's dialect: all that says what its SQL looks like and means. It knows nothing of nodes or buckets.
//!
//! DataFusion does most of the work, and this crate corrects it at each stage. [`bind::bind`] drives them:
//!
//! ```text
//! text
//!  │ parse       tokens and precedence, with limits on depth            a = b ~ c      a = (b ~ c)
//! syntax tree
//!  │ resolve     every name, by PostgreSQL's scopes                     SELECT *       SELECT t.k, t.v
//!  │ repair      clauses that DataFusion would misread                  FETCH FIRST 3  LIMIT 3
//!  │ desugar     expressions that it lacks, in terms of those it has    (a, b) = (1, 2)  a = 1 AND b = 2
//!  │ bind        DataFusion's binder (`SqlToRel`), with `typing`, `functions` and the parameters
//! logical plan
//!  │ rewrite     operators that it would plan wrongly                   DISTINCT ON    row_number() = 1
//!  │ rules       its analyser and optimiser, with ours among them       a + b          a call that fails on overflow
//! optimised logical plan, for the planner to distribute
//! ```
//!
//! | To change | Go to |
//! |---|---|
//! | what a function or an operator computes | `functions`, and give it a cost in `bounds` |
//! | what INSERT, UPDATE, DELETE or MERGE does | `resolve::change`, which writes each as a query, and `change` |
//! | what must be evaluated once, since it may come out in more than one way | `once` |
//! | the type of a result | `typing` |
//! | how text is read as a number, a date or an interval | `literals` |
//! | how a value is sent to a client, or received from one | `values` |
//! | the SQLSTATE or the words of an error | `error`, and `reference` for what PostgreSQL has and Berth lacks |
//! | which functions and rules DataFusion is given | `session` |
//!
//! Put a correction in the latest stage that still has what it needs: a submitted Substrait plan has no syntax tree,
//! and enters at `rewrite`. What must happen at run time is a function, since functions survive
//! both constant folding and encoding.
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
//! `rewrite::distinct_on`, `rewrite::fence` and `rules::session_zone` have no case there: no one small query shows them.

pub mod ast;
pub mod bind;
pub mod bounds;
pub mod change;
pub mod desugar;
pub mod error;
pub mod functions;
pub mod literals;
pub mod numeric;
pub mod once;
pub mod optimise;
pub mod parse;
pub mod reference;
mod repair;
mod resolve;
pub mod rewrite;
pub mod rules;
pub mod search;
pub mod session;
pub mod source;
pub mod suffix;
pub mod times;
pub mod typing;
pub mod values;
pub mod walk;

use std::collections::BTreeMap;
use std::sync::Arc;

use arrow::datatypes::{DataType, SchemaRef};
use berth_types::TableState;

pub use error::{error, planning_error};
pub use resolve::{
    SESSION_FUNCTIONS, SessionValues, check_standalone, column_name, may_gain_zones, with_uncast_view,
};

/// Runs one level of a recursion over a statement, on a new stack if this one is nearly full.
pub fn with_room<T>(work: impl FnOnce() -> T) -> T {
    stacker::maybe_grow(256 << 10, 4 << 20, work)
}

/// By key.
pub type Tables = BTreeMap<String, Arc<TableState>>;

/// What a statement takes and gives.
#[derive(Debug, Clone)]
pub struct Description {
    /// Those of its first columns, which a table that is made from them keeps.
    pub modifiers: Vec<Option<berth_types::Modifier>>,
    /// Those of its first columns' types.
    pub origins: Vec<typing::Origin>,
    /// `None` where the statement does not say.
    pub parameters: Vec<Option<DataType>>,
    pub schema: SchemaRef,
    /// The keys of the tables and views that it names itself.
    pub named: Vec<String>,
}
