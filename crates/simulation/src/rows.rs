//! Rows as numbers.

use std::num::Wrapping;

use berth_plan::{Cut, Share, Unit, hash};

pub type Number = Wrapping<u64>;

#[derive(Debug, Clone, Copy)]
pub struct Row {
    pub unit: Unit,
    /// Decides its piece.
    pub key: u64,
    /// Every attempt gives each unit the same sum of these.
    pub value: Number,
    /// These add up to zero within an attempt, and to anything within a unit.
    pub noise: Number,
}

/// The rows that are a share's, or all of them.
pub fn select<'a>(rows: &'a [Row], part: Option<(&'a Share, &'a Cut)>) -> impl Iterator<Item = Row> + 'a {
    rows.iter().copied().filter(move |row| {
        part.is_none_or(|(share, cut)| {
            let mut pieces = share.pieces.iter().filter(|piece| piece.unit == row.unit);
            share.whole.binary_search(&row.unit).is_ok()
                || pieces.any(|piece| *cut == Cut::Repeat || hash::piece(row.key, piece.of) == piece.index)
        })
    })
}

pub fn sum(rows: &[Row]) -> Number {
    rows.iter().map(|row| row.value + row.noise).sum()
}
