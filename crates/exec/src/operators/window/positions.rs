//! The functions of a row's position in its partition. Rows that tie in the window's order are *peers*.

use std::sync::Arc;

use arrow::array::{ArrayRef, Float64Array, UInt64Array};

use super::call::Position;

/// Follows one function through rows, which may come in many batches.
pub(super) struct Positions {
    function: Position,
    /// In the partition. It need not be right unless the function [needs it](Position::needs_count).
    count: u64,
    /// How many rows, and sets of peers, there have been in the partition.
    rows: u64,
    sets: u64,
    /// The rows before the present set of peers.
    before_peers: u64,
    whole: Vec<u64>,
    fractions: Vec<f64>,
}

impl Position {
    pub fn needs_count(self) -> bool {
        !matches!(self, Position::RowNumber | Position::Rank | Position::DenseRank)
    }

    pub fn needs_peers(self) -> bool {
        !matches!(self, Position::RowNumber | Position::Ntile(_))
    }
}

impl Positions {
    pub fn new(function: Position) -> Positions {
        Positions {
            function,
            count: 0,
            rows: 0,
            sets: 0,
            before_peers: 0,
            whole: Vec::new(),
            fractions: Vec::new(),
        }
    }

    pub fn start_partition(&mut self, count: usize) {
        (self.count, self.rows, self.sets, self.before_peers) = (count as u64, 0, 0, 0);
    }

    /// Takes `rows` more, of the present set of peers.
    pub fn push(&mut self, rows: usize) {
        let numbers = self.rows..self.rows + rows as u64;
        self.rows = numbers.end;
        match self.function {
            Position::RowNumber => self.whole.extend(numbers.map(|row| row + 1)),
            Position::Rank => self.whole.extend(numbers.map(|_| self.before_peers + 1)),
            Position::DenseRank => self.whole.extend(numbers.map(|_| self.sets + 1)),
            Position::PercentRank => {
                let fraction = self.before_peers as f64 / (self.count - 1).max(1) as f64;
                self.fractions.extend(numbers.map(|_| fraction));
            }
            Position::CumeDist => {}
            // The first tiles have a row more than the rest.
            Position::Ntile(tiles) => {
                let (size, larger) = (self.count / tiles, self.count % tiles);
                let tile = |row: u64| match row.checked_sub(larger * (size + 1)) {
                    Some(beyond) => larger + beyond / size + 1,
                    None => row / (size + 1) + 1,
                };
                self.whole.extend(numbers.map(tile));
            }
        }
    }

    pub fn end_peers(&mut self) {
        if self.function == Position::CumeDist {
            let fraction = self.rows as f64 / self.count as f64;
            self.fractions.extend((self.before_peers..self.rows).map(|_| fraction));
        }
        (self.before_peers, self.sets) = (self.rows, self.sets + 1);
    }

    /// The values that have become known since the last call.
    pub fn take(&mut self) -> ArrayRef {
        match self.function {
            Position::PercentRank | Position::CumeDist => {
                Arc::new(Float64Array::from(std::mem::take(&mut self.fractions)))
            }
            _ => Arc::new(UInt64Array::from(std::mem::take(&mut self.whole))),
        }
    }
}
