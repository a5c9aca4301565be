//! A fragment plan as it travels: a list of steps, each of which makes one operator of those made before it.
//!
//! ```text
//!  Input 0, Input 1, Filter, Join, Aggregate      aggregate(join(input 0, filter(input 1)))
//! ```
//!
//! Columns are known by their positions, and any may be NULL. A plan has no names and no estimates, so like
//! fragments are the same bytes, and stay so as their tables grow. Only an identical build can decode them.

use arrow::compute::SortOptions;
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::encoding::{EncodedExpr, EncodedFrame, EncodedSchema};

#[derive(Serialize, Deserialize)]
pub(crate) enum Step {
    /// `Program.inputs[index]`.
    Input {
        index: usize,
        schema: EncodedSchema,
    },
    Values {
        schema: EncodedSchema,
        rows: Option<Bytes>,
    },
    /// DataFusion's generator of a series, in its own encoding.
    Series(Bytes),
    /// The rows of the last round of the recursive query with this name.
    WorkTable {
        name: String,
        schema: EncodedSchema,
    },
    Filter {
        condition: EncodedExpr,
        kept: Vec<usize>,
    },
    Project(Vec<EncodedExpr>),
    Limit {
        skip: usize,
        fetch: Option<usize>,
    },
    Union {
        arms: usize,
    },
    Sort {
        order: Vec<SortKey>,
        fetch: Option<usize>,
    },
    Join(Join),
    Aggregate(Aggregate),
    Window(Window),
    Unnest(Unnest),
    /// Its inputs are the first round, and each later one.
    Recursive {
        name: String,
        is_distinct: bool,
    },
    /// Its input runs once over all of the run's partitions, and never in morsels.
    Undivided,
    /// No operator: the steps since the last of these are profiled as this line of the fragment's outline.
    Line(usize),
}

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct SortKey {
    pub column: usize,
    pub descending: bool,
    pub nulls_first: bool,
}

/// Arrays of two are for the build side and the probe side.
#[derive(Serialize, Deserialize)]
pub(crate) struct Join {
    pub keys: Vec<[usize; 2]>,
    pub nulls_match: bool,
    /// With the columns that it reads.
    pub condition: Option<(EncodedExpr, Vec<JoinColumn>)>,
    pub emits_pairs: bool,
    pub preserves: [Option<Preserved>; 2],
    pub may_reread: [bool; 2],
    pub output: Vec<JoinColumn>,
}

#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub enum JoinColumn {
    Build(usize),
    Probe(usize),
    /// Whether the row has a match.
    Mark,
}

/// Which of a side's rows are emitted without a partner.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(crate) enum Preserved {
    Matched,
    Unmatched,
    AllMarked,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Aggregate {
    pub phase: Phase,
    pub keys: Vec<usize>,
    /// For each grouping set, which of the keys it leaves NULL.
    pub sets: Option<Vec<Vec<bool>>>,
    pub calls: Vec<AggregateCall>,
    /// In the final phase, the columns that the calls' arguments refer to. It needs only their types.
    pub raw: Option<EncodedSchema>,
    pub decomposition: Option<Decomposition>,
}

/// For an aggregate whose states over parts of one input a [`StateSource`](crate::StateSource) may keep.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Decomposition {
    /// That input. Its last column is the number of a row's slice, which the aggregate puts there.
    pub scan: usize,
    /// Where the aggregate finds that number again.
    pub slice: usize,
    /// Later calls have states, but are not in the output.
    pub shown_calls: usize,
    /// Whether joins above it are expected to keep most of its groups, so that their keys spare it little.
    pub is_mostly_wanted: bool,
    pub correction: Option<Correction>,
}

/// How the states of deleted rows are taken out of others. Calls are named by position.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Correction {
    /// The call that counts a group's rows.
    pub rows: usize,
    pub calls: Vec<Subtraction>,
}

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub enum Subtraction {
    Count,
    CountsByValue,
    /// A bitmap of keys, each of which only one row has.
    UniqueKeys,
    /// Or an average. One call counts its terms, and if they are floats, two more have the greatest magnitude
    /// and the number of all that it ever had.
    Sum {
        terms: usize,
        bounds: Option<[usize; 2]>,
    },
    /// It stays as it was, since it bounds an error that does.
    Bound,
    /// It stays as it was, unless a deleted row had it.
    Extreme,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Phase {
    Whole,
    /// Its rows are the groups and then the calls' states, which only a `Final` reads.
    Partial,
    Final,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct AggregateCall {
    pub call: Call,
    pub order: Vec<SortKey>,
    pub filter: Option<EncodedExpr>,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Call {
    pub function: String,
    pub arguments: Vec<EncodedExpr>,
    pub is_distinct: bool,
    pub ignores_nulls: bool,
}

/// Its input is sorted by `partition`, and then by `order`.
#[derive(Serialize, Deserialize)]
pub(crate) struct Window {
    pub partition: Vec<usize>,
    pub order: Vec<SortKey>,
    pub calls: Vec<WindowCall>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct WindowCall {
    pub call: Call,
    pub is_aggregate: bool,
    pub frame: EncodedFrame,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Unnest {
    pub columns: Vec<Unnested>,
    /// How many rows of NULLs a NULL list makes, and an empty one.
    pub rows_of_null: usize,
    pub rows_of_empty: usize,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) enum Unnested {
    Repeated(usize),
    Items(usize),
    /// A column of structs, and one of their fields.
    Field(usize, usize),
}

impl Step {
    pub fn inputs(&self) -> usize {
        match self {
            Step::Input { .. } | Step::Values { .. } | Step::Series(_) | Step::WorkTable { .. } => 0,
            Step::Join(_) | Step::Recursive { .. } => 2,
            Step::Union { arms } => *arms,
            _ => 1,
        }
    }

    pub fn is_reduction(&self) -> bool {
        matches!(
            self,
            Step::Aggregate(Aggregate { phase: Phase::Partial, .. }) | Step::Sort { fetch: Some(_), .. }
        )
    }
}

impl SortKey {
    pub fn new(column: usize, SortOptions { descending, nulls_first }: SortOptions) -> SortKey {
        SortKey { column, descending, nulls_first }
    }

    pub(crate) fn options(&self) -> SortOptions {
        SortOptions { descending: self.descending, nulls_first: self.nulls_first }
    }
}
