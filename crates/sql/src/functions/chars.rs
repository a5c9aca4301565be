//! The functions that compare the items of an array, for `bpchar`s of no length. Those are equal whatever their last spaces.

use arrow::array::ArrayRef;
use datafusion::error::Result;

use super::aggregate::distributions::{MODE, mode};
use super::arrays::{REMOVE, REPLACE, removed, replaced};
use super::keys::{self, SORTED_SET, sorted_set};
use super::scalar::Scalar;

pub const FUNCTIONS: [Scalar; 4] = [
    Scalar { name: "array_mode_chars", compute: |arguments| mode(arguments, trimmed), ..MODE },
    Scalar { name: "array_remove_chars", compute: |arguments| removed(arguments, trimmed), ..REMOVE },
    Scalar { name: "array_replace_chars", compute: |arguments| replaced(arguments, trimmed), ..REPLACE },
    Scalar {
        name: "array_sorted_set_chars",
        compute: |arguments| sorted_set(arguments, trimmed),
        ..SORTED_SET
    },
];

fn trimmed(items: &ArrayRef) -> Result<ArrayRef> {
    if items.data_type().is_string() { keys::trimmed(items) } else { keys::sortable(items) }
}
