//! Deals a bucket's rows to pieces, before anything is copied out of the cache.
//!
//! Replicas merge their segments at different times, so only a row's values can say which piece it is in. Every
//! piece must therefore look at every row, and the hash is one that a processor works out for several at once.

use std::ops::Range;

use arrow::array::MAX_INLINE_VIEW_LEN;
use arrow::util::bit_util::get_bit;
use berth_plan::{ColumnType, Piece, hash};

use crate::decoded::{Decoded, Values, each_width, long_string, number};
use crate::stored::cache::Columns;

/// 2^32 over the golden ratio.
const SPREAD: u32 = 0x9e37_79b9;
/// So few that their hashes stay in the processor's first cache.
const CHUNK_ROWS: usize = 1024;

pub(crate) struct Dealer {
    /// Positions in the table.
    by: Vec<(usize, ColumnType)>,
    /// The piece has the hashes from `first` to `first + span`.
    first: u32,
    span: u32,
    hashes: Vec<u32>,
    words: Vec<u32>,
}

impl Dealer {
    pub fn new(by: Vec<(usize, ColumnType)>, piece: Piece) -> Dealer {
        let [start, end] = [0, 1].map(|next| ((u64::from(piece.index) + next) << 32) / u64::from(piece.of));
        Dealer {
            by,
            first: start as u32,
            span: (end - start - 1) as u32,
            hashes: Vec::new(),
            words: Vec::new(),
        }
    }

    /// Appends to `picked` those of `rows` that are the piece's.
    pub fn pick(&mut self, columns: &Columns, rows: Range<usize>, picked: &mut Vec<u32>) {
        let (first, span) = (self.first, self.span);
        for start in rows.clone().step_by(CHUNK_ROWS) {
            self.hash(columns, start..rows.end.min(start + CHUNK_ROWS));
            for (row, hashes) in (start as u32..).step_by(64).zip(self.hashes.chunks(64)) {
                let mut mine = mask(hashes, |hash| hash.wrapping_sub(first) <= span);
                while mine != 0 {
                    picked.push(row + mine.trailing_zeros());
                    mine &= mine - 1;
                }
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

/// A bit for each of up to 64 hashes.
fn mask(hashes: &[u32], is_mine: impl Fn(u32) -> bool) -> u64 {
    let mut bytes = [0u8; 64];
    bytes.iter_mut().zip(hashes).for_each(|(byte, hash)| *byte = u8::from(is_mine(*hash)));
    // The product has the low bits of eight bytes side by side in its top one.
    let pack = |eight: &[u8; 8]| u64::from_le_bytes(*eight).wrapping_mul(0x0102_0408_1020_4080) >> 56;
    bytes.as_chunks().0.iter().rev().fold(0, |mask, eight| mask << 8 | pack(eight))
}

/// 32 bits of each value, which are the same however the cache holds it.
fn words(column: &Decoded, kind: ColumnType, rows: Range<usize>, out: &mut Vec<u32>) {
    let text = |view: u128, data| match view as u32 {
        length @ ..=MAX_INLINE_VIEW_LEN => hash::bytes(&view.to_le_bytes()[4..4 + length as usize]) as u32,
        _ => hash::bytes(long_string(view, data)) as u32,
    };
    match &column.values {
        Values::Numbers { base, offsets } => each_width!(offsets, offsets => {
            let values = offsets[rows.clone()].iter().map(|offset| number(*base, *offset));
            match kind {
                // Round ones differ only in their upper half.
                ColumnType::Double => out.extend(values.map(|bits| (bits ^ bits >> 32) as u32)),
                _ => out.extend(values.map(|value| value as u32)),
            }
        }),
        Values::Wide(values) => out.extend(values[rows.clone()].iter().map(|value| *value as u32)),
        Values::Text { codes: None, views, data } => {
            out.extend(views[rows.clone()].iter().map(|view| text(*view, data)))
        }
        Values::Text { codes: Some(codes), views, data } => {
            let each: Vec<u32> = views.iter().map(|view| text(*view, data)).collect();
            out.extend(codes[rows.clone()].iter().map(|code| each[usize::from(*code)]))
        }
    }
    if let Some(nulls) = &column.nulls {
        out.iter_mut().zip(rows).for_each(|(word, row)| *word *= u32::from(get_bit(&nulls.valid, row)));
    }
}
