//! Finds the rows of a sorted, cached column that may lie in a range.

use std::ops::Range;

use crate::decoded::{Decoded, Values, each_width, entry, string};
use crate::zone::Zone;

/// Where `wanted` would be among `rows` sorted values that are spread evenly over `zone`.
pub(crate) fn guess(rows: usize, zone: &Zone, wanted: &Zone) -> Range<usize> {
    // In 64 bits, which convert quickly. A wider zone gives a bad guess, and no wrong row.
    let from_least =
        |rank: i128| rank.max(zone.least).min(zone.greatest).wrapping_sub(zone.least) as i64 as f64;
    let rows_each = rows as f64 / (from_least(zone.greatest) + 1.0);
    let start = ((from_least(wanted.least) * rows_each) as usize).min(rows);
    start..(((from_least(wanted.greatest) + 1.0) * rows_each) as usize).clamp(start, rows)
}

impl Decoded {
    /// Those of its rows that may lie in `wanted`. They are sorted, with NULLs last. Starting from a guess
    /// touches a cache line or two, where halving would touch ten.
    pub fn search(&self, wanted: &Zone, guess: Range<usize>) -> Range<usize> {
        let first = self.rows.start;
        let found = self.search_values(wanted, guess.start - first..guess.end - first);
        first + found.start..first + found.end
    }

    fn search_values(&self, wanted: &Zone, guess: Range<usize>) -> Range<usize> {
        let rows = self.rows.len() - self.nulls.as_ref().map_or(0, |nulls| nulls.count);
        let ranks = (wanted.least, wanted.greatest);
        match &self.values {
            Values::Numbers { base, offsets } => each_width!(offsets, offsets => {
                let Some(bounds) = wanted.offsets_from(*base) else { return 0..0 };
                between(&offsets[..rows], bounds, guess, |offset| *offset)
            }),
            Values::Wide(values) => between(&values[..rows], ranks, guess, |value| *value),
            Values::Text { codes: None, views, data, .. } => {
                between(&views[..rows], ranks, guess, |view| Zone::rank(string(view, data)))
            }
            Values::Text { codes: Some(codes), views, data, .. } => each_width!(codes, codes => {
                between(&codes[..rows], ranks, guess, |code| Zone::rank(string(&views[entry(*code)], data)))
            }),
        }
    }
}

fn between<T, K: Ord>(
    sorted: &[T],
    bounds: (K, K),
    guess: Range<usize>,
    key: impl Fn(&T) -> K,
) -> Range<usize> {
    let start = gallop(sorted, guess.start, |item| key(item) < bounds.0);
    start..gallop(sorted, guess.end, |item| key(item) <= bounds.1).max(start)
}

/// The same as `partition_point`, in steps that double from `guess` outward.
fn gallop<T>(sorted: &[T], guess: usize, is_before: impl Fn(&T) -> bool) -> usize {
    let mut reach = 32;
    loop {
        let (low, high) = (guess.min(sorted.len()).saturating_sub(reach), (guess + reach).min(sorted.len()));
        if (low == 0 || is_before(&sorted[low - 1])) && sorted.get(high).is_none_or(|item| !is_before(item)) {
            return low + sorted[low..high].partition_point(is_before);
        }
        reach *= 4;
    }
}
