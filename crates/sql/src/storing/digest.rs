//! The digest by which the repeat of a labelled load is recognised.
//!
//! Invariant: it is of the values that were sent, and of no default. A NULL counts as not sent. The digests of all
//! batches add up to the same in any order of rows, and wherever the rows were read.
//!
//! Its low 48 bits are *loose*, so that no change of the table hides another role's repeat: they do not say which column has
//! which value, and have floats as `REAL`. The other 16 are *exact*, and tell a role's own loads apart.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, BooleanArray, RecordBatch};
use arrow::datatypes::{Float32Type, Float64Type};
use berth_types::{Changes, Result, Table, hash};

use super::{Form, Target};

const LOOSE: u64 = (1 << 48) - 1;

/// Each column that was `sent` comes with the rows that have a value for it, unless all have.
pub fn digest_of_rows(
    table: &Table,
    rows: &RecordBatch,
    sent: &[(usize, Option<&BooleanArray>)],
    deletes: Option<&BooleanArray>,
) -> Result<u64> {
    let start = |row| 1 + u64::from(deletes.is_some_and(|it| it.value(row)));
    let name = table.local_name().bytes().fold(0, |digest, byte| hash::mix(digest ^ u64::from(byte)));
    let mut digests = Vec::from_iter((0..rows.num_rows()).map(|row| (start(row), name)));
    for &(at, are_sent) in sent {
        let (values, column) = (rows.column(at), hash::mix(1 + at as u64) | 1);
        let hashes_of = |values: &ArrayRef| hash::rows(std::slice::from_ref(values), values.len());
        let (exact, floats) = (hashes_of(values)?, values.as_primitive_opt::<Float64Type>());
        let reals = floats.map(|it| Arc::new(it.unary::<_, Float32Type>(|it| it as f32)) as ArrayRef);
        let loose = reals.as_ref().map(hashes_of).transpose()?;
        let loose = loose.as_ref().unwrap_or(&exact);
        let counts = |row: &usize| values.is_valid(*row) && are_sent.is_none_or(|it| it.value(*row));
        for row in (0..values.len()).filter(counts) {
            let digest = &mut digests[row];
            digest.0 = digest.0.wrapping_add(hash::mix(!loose[row]));
            digest.1 = digest.1.wrapping_add((!exact[row]).wrapping_mul(column));
        }
    }
    let of_rows =
        digests.into_iter().map(|(loose, exact)| hash::mix(loose) & LOOSE | hash::mix(exact) & !LOOSE);
    Ok(of_rows.fold(0, u64::wrapping_add))
}

/// For the `changes` that a batch of a query's `result` has come to. Zero unless that is a labelled load of files.
pub fn digest_of_changes(target: &Target, result: &RecordBatch, changes: &Changes) -> Result<u64> {
    match (&target.form, &changes.new_rows) {
        (Form::Change(change), Some(rows)) if !change.digested.is_empty() => {
            assert_eq!(rows.num_rows(), result.num_rows(), "a load adds all its rows");
            digest_of_rows(&change.table, rows, &change.sent(result), None)
        }
        _ => Ok(0),
    }
}
