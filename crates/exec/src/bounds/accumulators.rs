//! Asks the meter for the steps of an aggregate that a portion does not bound:
//!
//! - keeping values that the aggregate computes itself, whose lengths are not known before,
//! - merging states that are lists of values,
//! - making a long result, such as that of `string_agg`, which is copied from the state.

use arrow::array::ArrayRef;
use berth_sql::bounds::{meter, sizes};
use datafusion::error::Result;

/// A kept value is copied, into a buffer that doubles.
const KEPT_COPIES: usize = 3;
/// A result is made as a scalar, and then as an array.
const RESULT_COPIES: usize = 2;

/// For a call that keeps the values that it reads.
#[derive(Clone, Copy)]
pub(crate) struct Limits {
    /// Longer arguments than this are reserved before they are read.
    pub(super) unreserved_bytes: Option<usize>,
    pub(super) has_long_result: bool,
}

impl Limits {
    pub fn admit_arguments(&self, arguments: &[ArrayRef]) -> Result<()> {
        meter::check()?;
        let Some(unreserved_bytes) = self.unreserved_bytes else { return Ok(()) };
        let bytes = all_bytes(arguments);
        if bytes > unreserved_bytes { meter::hold(None, KEPT_COPIES * bytes, 0) } else { Ok(()) }
    }

    pub fn admit_states(&self, states: &[ArrayRef]) -> Result<()> {
        meter::check()?;
        meter::admit(KEPT_COPIES * all_bytes(states), 0.0)
    }

    /// For an aggregate without keys. One with groups has reserved twice their size.
    pub fn admit_result(&self, state_bytes: usize) -> Result<()> {
        if self.has_long_result { meter::hold(None, RESULT_COPIES * state_bytes, 0) } else { Ok(()) }
    }
}

fn all_bytes(columns: &[ArrayRef]) -> usize {
    columns.iter().map(|values| sizes::all_bytes(values)).sum()
}
