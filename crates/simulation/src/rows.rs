//! Rows as numbers.

use std::num::Wrapping;
use std::rc::Rc;

use berth_types::{Assignment, Partition, SplitBy, hash};

pub type Number = Wrapping<u64>;

#[derive(Debug, Clone, Copy)]
pub struct Row {
    pub partition: Partition,
    /// Decides its skew split.
    pub key: u64,
    /// Every attempt gives each partition the same sum of these.
    pub value: Number,
    /// These add up to zero within an attempt, and to anything within a partition.
    pub noise: Number,
}

/// The rows of an assignment, or all of them.
pub fn select<'a>(
    rows: &'a [Row],
    part: Option<(&'a Assignment, &'a SplitBy)>,
) -> impl Iterator<Item = Row> + 'a {
    rows.iter().copied().filter(move |row| {
        part.is_none_or(|(assignment, split_by)| {
            let mut skew_splits =
                assignment.skew_splits.iter().filter(|skew_split| skew_split.partition == row.partition);
            assignment.whole.binary_search(&row.partition).is_ok()
                || skew_splits.any(|skew_split| {
                    *split_by == SplitBy::Repeat
                        || hash::skew_split(row.key, skew_split.of) == skew_split.index
                })
        })
    })
}

/// A broadcast's readers share its rows: thousands of copies would take gigabytes.
pub fn page(rows: &Rc<[Row]>, part: Option<(&Assignment, &SplitBy)>) -> Rc<[Row]> {
    if part.is_none() { rows.clone() } else { select(rows, part).collect() }
}

pub fn sum(rows: &[Row]) -> Number {
    rows.iter().map(|row| row.value + row.noise).sum()
}
