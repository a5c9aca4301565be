//! Deals a bucket's rows to its skew splits, before anything is copied out of the cache.
//!
//! Replicas merge their segments at different times, so between workers only a row's values can say which split it
//! is in. Splits on one worker, *siblings*, read the very same segments, and need only cover their rows together.
//! They take the row groups in turn, so that each is read and decoded once:
//!
//! ```text
//! splits 0 and 2 of 4 are here    row group:    a   b   c   d
//!                                 read by:      0   2   0   2     each keeps the rows that hash to 0 or 2
//! ```
//!
//! A worker that has all the splits hashes nothing.

use std::ops::Range;

use arrow::util::bit_util::get_bit;
use berth_types::{ColumnType, SkewSplit, hash};

use crate::decoded::{Decoded, Values, each_width, entry, number, real_as_double, string};
use crate::select::pick;
use crate::stored::cache::Columns;

/// 2^32 over the golden ratio.
const SPREAD: u32 = 0x9e37_79b9;
/// So few that their hashes stay in the processor's first cache.
const CHUNK_ROWS: usize = 1024;
/// With fewer row groups for each sibling, turns would be uneven, and each reads them all for its own rows.
const GROUPS_FOR_EACH_SIBLING_MIN: usize = 2;

/// Which of a bucket's row groups one reader takes, by their ordinals.
#[derive(Clone, Copy)]
pub(crate) struct Stride {
    first: usize,
    step: usize,
}

/// Picks rows by their hash, which is one that a processor works out for several at once.
pub(crate) struct Dealer {
    /// Positions in the table.
    by: Vec<(usize, ColumnType)>,
    /// For each of the bucket's splits, whether its rows are wanted.
    is_wanted: Vec<bool>,
    hashes: Vec<u32>,
    words: Vec<u32>,
}

impl Stride {
    pub const ALL: Stride = Stride { first: 0, step: 1 };

    #[inline]
    pub fn takes(self, ordinal: usize) -> bool {
        self.step == 1 || ordinal % self.step == self.first
    }
}

/// How `own` finds its rows. `siblings` includes it, and `groups` must be the same for each of them.
pub(crate) fn deal(
    own: SkewSplit,
    siblings: &[SkewSplit],
    groups: usize,
    by: Vec<(usize, ColumnType)>,
) -> (Stride, Option<Dealer>) {
    assert!(siblings.iter().all(|other| (other.partition, other.of) == (own.partition, own.of)));
    let first = siblings.iter().position(|sibling| *sibling == own).expect("a split is among its siblings");
    let (stride, wanted) = match groups >= GROUPS_FOR_EACH_SIBLING_MIN * siblings.len() {
        true => (Stride { first, step: siblings.len() }, siblings),
        false => (Stride::ALL, &[own][..]),
    };
    let is_wanted: Vec<bool> =
        (0..own.of).map(|index| wanted.iter().any(|split| split.index == index)).collect();
    let dealer =
        is_wanted.contains(&false).then_some(Dealer { by, is_wanted, hashes: Vec::new(), words: Vec::new() });
    (stride, dealer)
}

impl Dealer {
    pub fn columns(&self) -> impl Iterator<Item = usize> {
        self.by.iter().map(|(column, _)| *column)
    }

    /// Appends to `picked` those of `rows` that are wanted.
    pub fn pick(&mut self, columns: &Columns, rows: Range<usize>, picked: &mut Vec<u32>) {
        let of = self.is_wanted.len() as u64;
        let [first, last] =
            [self.is_wanted.iter().position(|is| *is), self.is_wanted.iter().rposition(|is| *is)]
                .map(|index| index.expect("some split is wanted"));
        let is_one_range = !self.is_wanted[first..last].contains(&false);
        // Split `i` has the hashes from `i / of` of their range up.
        let [start, end] = [first, last + 1].map(|index| ((index as u64) << 32).div_ceil(of));
        let (start, span) = (start as u32, (end - start - 1) as u32);
        for row in rows.clone().step_by(CHUNK_ROWS) {
            self.hash(columns, row..rows.end.min(row + CHUNK_ROWS));
            let is_wanted = &self.is_wanted[..];
            match is_one_range {
                true => pick(row, &self.hashes, |hash| hash.wrapping_sub(start) <= span, picked),
                false => pick(
                    row,
                    &self.hashes,
                    |hash| is_wanted[((u64::from(*hash) * of) >> 32) as usize],
                    picked,
                ),
            }
        }
    }

    fn hash(&mut self, columns: &Columns, rows: Range<usize>) {
        self.hashes.clear();
        self.hashes.resize(rows.len(), 0);
        for &(column, kind) in &self.by {
            self.words.clear();
            words(columns.get(column), kind, rows.clone(), &mut self.words);
            for (hash, word) in self.hashes.iter_mut().zip(&self.words) {
                let sum = hash.wrapping_add(*word);
                *hash = (sum ^ sum >> 16).wrapping_mul(SPREAD);
            }
        }
    }
}

/// 32 bits of each value, which are the same however the cache holds it.
fn words(column: &Decoded, kind: ColumnType, rows: Range<usize>, out: &mut Vec<u32>) {
    let rows = rows.start - column.rows.start..rows.end - column.rows.start;
    let text = |view: &u128, data: &[u8]| hash::bytes(string(view, data)) as u32;
    match &column.values {
        Values::Numbers { base, offsets } => each_width!(offsets, offsets => {
            let values = offsets[rows.clone()].iter().map(|offset| number(*base, *offset));
            match kind {
                // Round ones differ only in their upper half.
                ColumnType::Double => {
                    let bits = values.map(|bits| if column.is_real { real_as_double(bits) } else { bits });
                    out.extend(bits.map(|bits| (bits ^ bits >> 32) as u32))
                }
                _ => out.extend(values.map(|value| value as u32)),
            }
        }),
        Values::Wide(values) => out.extend(values[rows.clone()].iter().map(|value| *value as u32)),
        Values::Text { codes: None, views, data, .. } => {
            out.extend(views[rows.clone()].iter().map(|view| text(view, data)))
        }
        Values::Text { codes: Some(codes), views, data, .. } if views.len() > rows.len() => {
            each_width!(codes, codes => {
                out.extend(codes[rows.clone()].iter().map(|code| text(&views[entry(*code)], data)))
            })
        }
        Values::Text { codes: Some(codes), views, data, .. } => {
            let each: Vec<u32> = views.iter().map(|view| text(view, data)).collect();
            each_width!(codes, codes => out.extend(codes[rows.clone()].iter().map(|code| each[entry(*code)])))
        }
    }
    if let Some(nulls) = &column.nulls {
        out.iter_mut().zip(rows).for_each(|(word, row)| *word *= u32::from(get_bit(&nulls.valid, row)));
    }
}
