//! Deals a bucket's rows to skew splits, before anything is copied out of the cache.
//!
//! Replicas merge their segments at different times, so only a row's values can say which skew split it is in. Every
//! skew split must therefore look at every row, and the hash is one that a processor works out for several at once.

use std::ops::Range;

use arrow::util::bit_util::get_bit;
use berth_types::{ColumnType, SkewSplit, hash};

use crate::decoded::{Decoded, Values, each_width, entry, number, string};
use crate::select::pick;
use crate::stored::cache::Columns;

/// 2^32 over the golden ratio.
const SPREAD: u32 = 0x9e37_79b9;
/// So few that their hashes stay in the processor's first cache.
const CHUNK_ROWS: usize = 1024;

pub(crate) struct Dealer {
    /// Positions in the table.
    by: Vec<(usize, ColumnType)>,
    /// The skew split has the hashes from `first` to `first + span`.
    first: u32,
    span: u32,
    hashes: Vec<u32>,
    words: Vec<u32>,
}

impl Dealer {
    pub fn new(by: Vec<(usize, ColumnType)>, skew_split: SkewSplit) -> Dealer {
        let [start, end] =
            [0, 1].map(|next| ((u64::from(skew_split.index) + next) << 32) / u64::from(skew_split.of));
        Dealer {
            by,
            first: start as u32,
            span: (end - start - 1) as u32,
            hashes: Vec::new(),
            words: Vec::new(),
        }
    }

    pub fn columns(&self) -> impl Iterator<Item = usize> {
        self.by.iter().map(|(column, _)| *column)
    }

    /// Appends to `picked` those of `rows` that are the skew split's.
    pub fn pick(&mut self, columns: &Columns, rows: Range<usize>, picked: &mut Vec<u32>) {
        let (first, span) = (self.first, self.span);
        for start in rows.clone().step_by(CHUNK_ROWS) {
            self.hash(columns, start..rows.end.min(start + CHUNK_ROWS));
            pick(start, &self.hashes, |hash| hash.wrapping_sub(first) <= span, picked);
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
    let text = |view: &u128, data: &[u8]| hash::bytes(string(view, data)) as u32;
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
