//! What a scan asks of one column's values, which it tests in the cache before it copies a row.

use std::ops::Bound::{self, Included};
use std::ops::{RangeBounds, RangeInclusive};
use std::sync::Arc;

use arrow::array::StringViewArray;
use arrow::util::bit_util::get_bit;
use berth_types::{ColumnRange, Cutoff, KeySet, TextTest, Value, same_bytes, text_hashes};
use smallvec::{SmallVec, smallvec};

use crate::decoded::{Decoded, Offsets, Values, each_width, entry, number, string};
use crate::segment::directory::Chunk;
use crate::select::{Rows, Selection};
use crate::zone::Zone;

/// A runtime filter is tried on this many rows, and given up once it has kept over three in four.
const TRIAL_ROWS: usize = 512;
/// With more, a Bloom filter would seldom rule out every key.
const FEW_KEYS_MAX: usize = 32;

pub(crate) struct Check {
    pub column: usize,
    /// Tells it from the scan's other checks, whose order changes.
    pub number: usize,
    passes: Passes,
    /// Nothing after the scan tests the same.
    is_required: bool,
    seen: usize,
    kept: usize,
}

/// NULL never does, except a cutoff.
pub(crate) enum Passes {
    Within(Zone),
    Among(Arc<KeySet>),
    Text(TextTest),
    Cutoff(Arc<Cutoff>),
}

impl Check {
    pub fn required(column: usize, passes: Passes) -> Check {
        Check { column, number: 0, passes, is_required: true, seen: 0, kept: 0 }
    }

    pub fn runtime_filter(column: usize, passes: Passes) -> Check {
        Check { is_required: false, ..Check::required(column, passes) }
    }

    pub fn numbered(self, number: usize) -> Check {
        Check { number, ..self }
    }

    /// For a range of text. If that is one string, its fingerprint spares reading nearly all others.
    pub fn of_text(range: &ColumnRange) -> impl Iterator<Item = Check> + use<> {
        let text = |bound: &Bound<Value>| {
            bound.clone().map(|value| match value {
                Value::Text(text) => text,
                Value::Number(_) => unreachable!("a range has its column's type"),
            })
        };
        let (runtime_filter, test) = match (text(&range.low), text(&range.high)) {
            (Included(low), Included(high)) if low == high => (
                KeySet::of_texts(text_hashes(&StringViewArray::from_iter_values([low]))),
                TextTest::new(move |text| same_bytes(text, high.as_bytes())),
            ),
            bounds => {
                let bounds = (bounds.0.map(String::into_bytes), bounds.1.map(String::into_bytes));
                let contains = move |text: &[u8]| {
                    let (low, high) =
                        (bounds.0.as_ref().map(Vec::as_slice), bounds.1.as_ref().map(Vec::as_slice));
                    RangeBounds::<[u8]>::contains(&(low, high), text)
                };
                (None, TextTest::new(contains))
            }
        };
        let runtime_filter =
            runtime_filter.map(|keys| Check::runtime_filter(range.column, Passes::Among(Arc::new(keys))));
        runtime_filter.into_iter().chain([Check::required(range.column, Passes::Text(test))])
    }

    /// The only numbers or fingerprints that can pass, if they are few.
    pub fn few_keys(&self) -> Option<SmallVec<[i64; FEW_KEYS_MAX]>> {
        self.keys_up_to(FEW_KEYS_MAX)
    }

    pub fn keys_up_to(&self, count_max: usize) -> Option<SmallVec<[i64; FEW_KEYS_MAX]>> {
        match &self.passes {
            Passes::Within(zone) if zone.least == zone.greatest => {
                Some(smallvec![zone.least.try_into().ok()?])
            }
            Passes::Among(keys) => keys.listed().filter(|keys| keys.len() <= count_max).map(SmallVec::from),
            _ => None,
        }
    }

    pub fn reads_fingerprints(&self) -> bool {
        matches!(self.passes, Passes::Among(_))
    }

    pub fn is_worthwhile(&self) -> bool {
        self.is_required || self.seen < TRIAL_ROWS || self.kept * 4 <= self.seen * 3
    }

    /// Those that read whole strings come last, and otherwise those that have kept the fewest rows first.
    pub fn turn(&self) -> (bool, usize) {
        (matches!(self.passes, Passes::Text(_)), self.kept * 16 / self.seen.max(1))
    }

    pub fn prefetch(&self, column: &Decoded, rows: &Rows) {
        match self.passes {
            Passes::Among(_) => column.prefetch_keys(rows),
            _ => column.prefetch(rows),
        }
    }

    /// Whether its zone shows that every row of `chunk` passes.
    pub fn keeps_all(&self, chunk: &Chunk) -> bool {
        match &self.passes {
            Passes::Within(wanted) => !chunk.may_have_nulls && wanted.covers(&chunk.zone),
            Passes::Cutoff(cutoff) => zone_of(cutoff).covers(&chunk.zone),
            Passes::Among(_) | Passes::Text(_) => false,
        }
    }

    /// `chunk` is what `column` was decoded from, if that is known.
    pub fn apply(
        &mut self,
        column: &Decoded,
        chunk: Option<&Chunk>,
        rows: &mut Selection,
        picks: &mut Vec<u32>,
    ) {
        self.seen += rows.len();
        match column.rows.start {
            _ if rows.len() == 0 || chunk.is_some_and(|chunk| self.keeps_all(chunk)) => {}
            0 => self.keep(column, rows, picks),
            first => {
                rows.renumber(picks, first, 0);
                self.keep(column, rows, picks);
                rows.renumber(picks, 0, first);
            }
        }
        self.kept += rows.len();
    }

    /// `rows` are counted from the first that `column` holds.
    fn keep(&self, column: &Decoded, rows: &mut Selection, picks: &mut Vec<u32>) {
        match (&self.passes, &column.values) {
            (Passes::Cutoff(cutoff), _) => return keep_within_or_null(&zone_of(cutoff), column, rows, picks),
            (Passes::Within(wanted), values) => keep_within(wanted, values, rows, picks),
            (Passes::Among(keys), Values::Numbers { base, offsets }) => each_width!(offsets, offsets => {
                let (base, offsets, may_hold) = (*base, &offsets[..], keys.tester());
                rows.keep(picks, move |row| may_hold(number(base, offsets[row])))
            }),
            (Passes::Among(keys), _)
                if keys.least() == keys.greatest()
                    && let Some((None, fingerprints)) = column.fingerprints() =>
            {
                let only = keys.least() as u32;
                rows.keep_compared(picks, fingerprints, move |each| *each == only)
            }
            (Passes::Among(keys), _) if let Some((codes, fingerprints)) = column.fingerprints() => {
                let may_hold = keys.tester();
                keep_text(rows, picks, codes, fingerprints, move |each| may_hold(i64::from(*each)))
            }
            (Passes::Text(test), Values::Text { codes, views, data, .. }) => {
                keep_text(rows, picks, codes.as_ref(), views, |view| test.passes(string(view, data)))
            }
            _ => unreachable!("a check is made for its column's type"),
        }
        if let Some(nulls) = &column.nulls {
            rows.keep(picks, |row| get_bit(&nulls.valid, row));
        }
    }
}

/// An open end also lets in the decimals that do not fit 64 bits.
pub(crate) fn zone_of(cutoff: &Cutoff) -> Zone {
    let (least, greatest) = cutoff.range().map_or((i64::MIN, i64::MAX), RangeInclusive::into_inner);
    Zone {
        least: if least == i64::MIN { i128::MIN } else { least.into() },
        greatest: if greatest == i64::MAX { i128::MAX } else { greatest.into() },
    }
}

fn keep_within(wanted: &Zone, values: &Values, rows: &mut Selection, picks: &mut Vec<u32>) {
    match values {
        Values::Numbers { base, offsets } => each_width!(offsets, offsets => {
            let (least, greatest) = wanted.offsets_from(*base).unwrap_or((1, 0));
            rows.keep_compared(picks, offsets, move |offset| (least <= *offset) & (*offset <= greatest))
        }),
        Values::Wide(values) => rows.keep(picks, |row| wanted.holds(values[row])),
        Values::Text { .. } => unreachable!("a check is made for its column's type"),
    }
}

fn keep_within_or_null(wanted: &Zone, column: &Decoded, rows: &mut Selection, picks: &mut Vec<u32>) {
    let Some(nulls) = &column.nulls else { return keep_within(wanted, &column.values, rows, picks) };
    let value = |row: usize| match &column.values {
        Values::Numbers { base, offsets } => {
            each_width!(offsets, offsets => number(*base, offsets[row]).into())
        }
        Values::Wide(values) => values[row],
        Values::Text { .. } => unreachable!("a check is made for its column's type"),
    };
    rows.keep(picks, |row| !get_bit(&nulls.valid, row) || wanted.holds(value(row)))
}

/// There is one of `items` for each row, or with `codes` for each distinct string.
#[inline(always)]
fn keep_text<T>(
    rows: &mut Selection,
    picks: &mut Vec<u32>,
    codes: Option<&Offsets>,
    items: &[T],
    passes: impl Fn(&T) -> bool,
) {
    match codes {
        None => rows.keep(picks, move |row| passes(&items[row])),
        Some(codes) if rows.len() <= items.len() => {
            each_width!(codes, codes => rows.keep(picks, move |row| passes(&items[entry(codes[row])])))
        }
        Some(codes) => {
            let passing: SmallVec<[bool; 256]> = items.iter().map(passes).collect();
            let passing = &passing[..];
            each_width!(codes, codes => rows.keep(picks, |row| passing[entry(codes[row])]))
        }
    }
}
