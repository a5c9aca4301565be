//! The digest by which another role's repeat of a labelled load is recognised.
//!
//! Invariant: it is of the values that were sent, and of no default. A NULL counts as not sent. The digests of all
//! batches add up to the same in any order of rows and columns, and wherever the rows were read. It does not say
//! which column has which value, and has floats as `REAL`, since a table's columns may be moved or widened between two tries.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, BooleanArray, RecordBatch};
use arrow::datatypes::{Float32Type, Float64Type};
use berth_types::{Changes, Result, hash};

use super::{Form, Target};

/// Each column that was `sent` comes with the rows that have a value for it, unless all have.
pub fn digest_of_rows(
    rows: &RecordBatch,
    sent: &[(usize, Option<&BooleanArray>)],
    deletes: Option<&BooleanArray>,
) -> Result<u64> {
    let start = |row| 1 + u64::from(deletes.is_some_and(|it| it.value(row)));
    let mut digests = Vec::from_iter((0..rows.num_rows()).map(start));
    for &(at, are_sent) in sent {
        let values: &ArrayRef = &match rows.column(at).as_primitive_opt::<Float64Type>() {
            Some(floats) => Arc::new(floats.unary::<_, Float32Type>(|it| it as f32)),
            None => rows.column(at).clone(),
        };
        let hashes = hash::rows(std::slice::from_ref(values), values.len())?;
        let counts = |row: &usize| values.is_valid(*row) && are_sent.is_none_or(|it| it.value(*row));
        for row in (0..values.len()).filter(counts) {
            digests[row] = digests[row].wrapping_add(hash::mix(!hashes[row]));
        }
    }
    Ok(digests.into_iter().map(hash::mix).fold(0, u64::wrapping_add))
}

/// For the `changes` that a batch of a query's `result` has come to. Zero unless that is a labelled load of files.
pub fn digest_of_changes(target: &Target, result: &RecordBatch, changes: &Changes) -> Result<u64> {
    match (&target.form, &changes.new_rows) {
        (Form::Change(change), Some(rows)) if !change.digested.is_empty() => {
            assert_eq!(rows.num_rows(), result.num_rows(), "a load adds all its rows");
            digest_of_rows(rows, &change.sent(result), None)
        }
        _ => Ok(0),
    }
}
