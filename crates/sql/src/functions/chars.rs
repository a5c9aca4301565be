//! The functions that compare the items of an array, for `bpchar`s of no length. Those are equal whatever their last spaces.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, StringViewArray};
use datafusion::error::Result;

use super::aggregate::distributions::{MODE, mode};
use super::arrays::{REMOVE, REPLACE, removed, replaced};
use super::keys::{SORTED_SET, sorted_set};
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
    let Some(texts) = items.as_string_view_opt() else { return super::keys::sortable(items) };
    Ok(Arc::new(texts.iter().map(|text| Some(text?.trim_end_matches(' '))).collect::<StringViewArray>()))
}
