//! Finds where sorted rows stop agreeing on some columns: the ends of partitions, and of sets of peers.

use std::ops::Range;

use arrow::array::ArrayRef;
use arrow::compute::{concat, partition};
use berth_columns::{Chunk, Column, Numbers, bits, each_width, simd};
use datafusion::common::utils::normalize_float_zero;
use datafusion::error::Result;

use crate::operators::dictionary::in_order;

/// The stretches of `rows` that agree on `columns`.
pub(super) fn ranges(rows: &Chunk, columns: &[usize]) -> Result<Vec<Range<usize>>> {
    let (mut differs, mut wide) = (vec![false; rows.rows], Vec::new());
    for column in columns.iter().map(|column| &rows.columns[*column]) {
        match column {
            Column::Numbers(_) | Column::Coded(_) if let Some(numbers) = in_order(column) => {
                mark_changes(&numbers, &mut differs[1..])
            }
            other => wide.push(normalize_float_zero(&other.to_arrow())),
        }
    }
    if !wide.is_empty() {
        partition(&wide)?.ranges().iter().skip(1).for_each(|range| differs[range.start] = true);
    }
    let ends = bits::positions(&bits::test(&differs, |differs| differs)).into_iter().map(|end| end as usize);
    Ok(ends.chain([rows.rows]).scan(0, |start, end| Some(std::mem::replace(start, end)..end)).collect())
}

/// `differs` has a mark for each row but the first.
fn mark_changes(numbers: &Numbers, differs: &mut [bool]) {
    let Some(nulls) = &numbers.nulls else {
        return each_width!(&numbers.offsets, all => mark_unequal(all, differs));
    };
    let mut offsets = numbers.offsets.map(|offset| offset);
    bits::fill_others(&mut offsets, nulls.inner(), 0);
    mark_unequal(&offsets, differs);
    mark_unequal(&Vec::from_iter(nulls), differs);
}

fn mark_unequal<T: Copy + PartialEq>(values: &[T], differs: &mut [bool]) {
    simd!(for ((differs, value), before) in differs.iter_mut().zip(&values[1..]).zip(values) {
        *differs |= value != before;
    })
}

/// How many of the first `rows` agree on `columns` with the last of `before`.
pub(super) fn continuing(before: &Chunk, rows: &Chunk, columns: &[usize]) -> Result<usize> {
    let (mut agreeing, mut beyond, mut tried) = (0, rows.rows, rows.rows - 1);
    while agreeing < beyond {
        match continues(before, rows, tried, columns)? {
            true => agreeing = tried + 1,
            false => beyond = tried,
        }
        // Most stretches are short.
        tried = agreeing.midpoint(beyond).min(2 * agreeing);
    }
    Ok(agreeing)
}

/// Whether one `row` of `rows` does.
pub(super) fn continues(before: &Chunk, rows: &Chunk, row: usize, columns: &[usize]) -> Result<bool> {
    let pair = |column: &usize| {
        let (last, own) =
            (before.columns[*column].slice(before.rows - 1, 1), rows.columns[*column].slice(row, 1));
        Ok(normalize_float_zero(&concat(&[&last.to_arrow(), &own.to_arrow()])?))
    };
    Ok(columns.is_empty()
        || partition(&columns.iter().map(pair).collect::<Result<Vec<ArrayRef>>>()?)?.len() == 1)
}
