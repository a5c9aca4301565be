//! Which rows belong to a share.

use arrow::array::RecordBatch;
use berth_plan::{Cut, Piece, Result, Share, Unit, hash};

use crate::rows;

/// The rows of one input that one reader wants.
#[derive(Debug, Clone)]
pub struct Selection {
    units: Vec<Unit>,
    /// Empty if the input is repeated for every piece.
    pieces: Vec<Piece>,
    by: Vec<usize>,
}

impl Selection {
    pub fn new(share: &Share, cut: &Cut) -> Selection {
        match cut {
            Cut::Repeat => Selection { units: share.units(), pieces: Vec::new(), by: Vec::new() },
            Cut::By(by) | Cut::Rows(by) => {
                Selection { units: share.units(), pieces: share.pieces.clone(), by: by.clone() }
            }
        }
    }

    /// Its units from `first` to `last`.
    pub(crate) fn between(&self, first: Unit, last: Unit) -> &[Unit] {
        let from = self.units.partition_point(|unit| *unit < first);
        &self.units[from..self.units.partition_point(|unit| *unit <= last)]
    }

    /// `block` is routed, and sorted by unit.
    pub(crate) fn apply(&self, block: &RecordBatch) -> Result<RecordBatch> {
        let units = rows::units(block);
        let wanted = self.between(units[0], units[units.len() - 1]);
        if let (&[first, .., last], []) = (wanted, &self.pieces[..])
            && (last - first) as usize + 1 == wanted.len()
        {
            let start = units.partition_point(|unit| *unit < first);
            return Ok(block.slice(start, units.partition_point(|unit| *unit <= last) - start));
        }
        let mut picked: Vec<u32> = Vec::new();
        let mut end = 0;
        for &unit in wanted {
            let start = end + count_while(&units[end..], |other| other < unit);
            end = start + count_while(&units[start..], |other| other == unit);
            let mut pieces = self.pieces.iter().filter(|piece| piece.unit == unit).peekable();
            if start == end || pieces.peek().is_none() {
                picked.extend(start as u32..end as u32);
                continue;
            }
            let hashes = rows::hashes(&block.slice(start, end - start), &self.by)?;
            let is_mine = |hash| pieces.clone().any(|piece| hash::piece(hash, piece.of) == piece.index);
            picked
                .extend((start as u32..).zip(hashes).filter(|(_, hash)| is_mine(*hash)).map(|(row, _)| row));
        }
        match (picked.first(), picked.last()) {
            (Some(&first), Some(&last)) if (last - first) as usize + 1 > picked.len() => {
                rows::take(block, picked)
            }
            (first, _) => Ok(block.slice(first.map_or(0, |first| *first as usize), picked.len())),
        }
    }
}

/// As `partition_point`, for a point that is likely near the start.
fn count_while(units: &[Unit], holds: impl Fn(Unit) -> bool) -> usize {
    let mut reach = 1;
    while units.get(reach).is_some_and(|unit| holds(*unit)) {
        reach *= 4;
    }
    units[..reach.min(units.len())].partition_point(|unit| holds(*unit))
}

/// The rows of `batch`, which all lie in the piece's unit, that are the piece's.
pub fn keep_piece(batch: &RecordBatch, by: &[usize], piece: Piece) -> Result<RecordBatch> {
    let hashes = rows::hashes(batch, by)?;
    // Without a branch, which would be taken at random. Every piece does this for every row of the unit.
    let (mut mine, mut count) = (vec![0; hashes.len()], 0);
    for (row, hash) in (0..).zip(hashes) {
        mine[count] = row;
        count += usize::from(hash::piece(hash, piece.of) == piece.index);
    }
    mine.truncate(count);
    rows::take(batch, mine)
}
