//! Finds the rows of a cached column that may lie in a range.

use std::ops::Range;

use arrow::array::MAX_INLINE_VIEW_LEN;
use arrow::util::bit_util::get_bit;
use berth_plan::KeySet;

use crate::decoded::{Decoded, Values, each_width, long_string, number};
use crate::zone::Zone;

/// Some rows of a row group.
#[derive(Clone)]
pub(crate) enum Rows<'a> {
    Run(Range<usize>),
    Picked(&'a [u32]),
}

impl<'a> Rows<'a> {
    pub fn len(&self) -> usize {
        match self {
            Rows::Run(run) => run.len(),
            Rows::Picked(picked) => picked.len(),
        }
    }

    pub fn split_at(self, count: usize) -> (Rows<'a>, Rows<'a>) {
        match self {
            Rows::Run(Range { start, end }) => {
                (Rows::Run(start..start + count), Rows::Run(start + count..end))
            }
            Rows::Picked(picked) => (Rows::Picked(&picked[..count]), Rows::Picked(&picked[count..])),
        }
    }
}

/// Where `wanted` would be among `rows` sorted values that are spread evenly over `zone`.
pub(crate) fn guess(rows: usize, zone: &Zone, wanted: &Zone) -> Range<usize> {
    // In 64 bits, which convert quickly. A wider zone gives a bad guess, and no wrong row.
    let from_least =
        |rank: i128| rank.max(zone.least).min(zone.greatest).wrapping_sub(zone.least) as i64 as f64;
    let rows_each = rows as f64 / (from_least(zone.greatest) + 1.0);
    let start = ((from_least(wanted.least) * rows_each) as usize).min(rows);
    start..(((from_least(wanted.greatest) + 1.0) * rows_each) as usize).clamp(start, rows)
}

/// Compiles `$body` for each layout, with an item for each row, and the bounds of `$wanted` on `$key(item)`.
macro_rules! with_keys {
    ($column:expr, $wanted:expr, |$items:ident, $key:ident, $bounds:ident| $body:expr) => {
        match &$column.values {
            Values::Numbers { base, offsets } => each_width!(offsets, $items => {
                let ($key, $bounds) = (|offset| as_u64(offset), offsets_of($wanted, *base));
                $body
            }),
            Values::Wide($items) => {
                let ($key, $bounds) = (|value: i128| value, ($wanted.least, $wanted.greatest));
                $body
            }
            Values::Text { codes: None, views: $items, data } => {
                let ($key, $bounds) = (|view| rank(view, data), ($wanted.least, $wanted.greatest));
                $body
            }
            Values::Text { codes: Some($items), views, data } => {
                let ($key, $bounds) = (|code: u8| rank(views[usize::from(code)], data), ($wanted.least, $wanted.greatest));
                $body
            }
        }
    };
}

impl Decoded {
    /// The rows that may lie in `wanted`, of `rows` that are sorted with NULLs last. Starting from a guess
    /// touches a cache line or two, where halving would touch ten.
    pub fn search(&self, rows: usize, wanted: &Zone, guess: Range<usize>) -> Range<usize> {
        let rows = rows - self.nulls.as_ref().map_or(0, |nulls| nulls.count);
        with_keys!(self, wanted, |items, key, bounds| {
            let start = gallop(&items[..rows], guess.start, |&item| key(item) < bounds.0);
            start..gallop(&items[..rows], guess.end, |&item| key(item) <= bounds.1).max(start)
        })
    }

    /// Moves to the front those of `picked` that lie in `wanted`, or for text, that may, and counts them.
    pub fn sift(&self, wanted: &Zone, picked: &mut [u32]) -> usize {
        let kept = match &self.values {
            Values::Text { codes: Some(codes), views, data } if views.len() < picked.len() => {
                let mut passes = [false; 256];
                for (passes, view) in passes.iter_mut().zip(views) {
                    *passes = (wanted.least..=wanted.greatest).contains(&rank(*view, data));
                }
                keep(picked, |row| passes[usize::from(codes[row])])
            }
            _ => with_keys!(self, wanted, |items, key, bounds| {
                let items = &items[..];
                keep(picked, move |row| (bounds.0 <= key(items[row])) & (key(items[row]) <= bounds.1))
            }),
        };
        self.without_nulls(&mut picked[..kept])
    }

    /// Likewise for those that may be among `keys`.
    pub fn sieve(&self, keys: &KeySet, picked: &mut [u32]) -> usize {
        let Values::Numbers { base, offsets } = &self.values else { return picked.len() };
        let (base, may_hold) = (*base, keys.tester());
        let kept = each_width!(offsets, offsets => {
            let offsets = &offsets[..];
            keep(picked, move |row| may_hold(number(base, offsets[row])))
        });
        self.without_nulls(&mut picked[..kept])
    }

    pub fn without_nulls(&self, picked: &mut [u32]) -> usize {
        self.nulls.as_ref().map_or(picked.len(), |nulls| keep(picked, |row| get_bit(&nulls.valid, row)))
    }
}

/// Without a branch, which would be mispredicted.
#[inline(always)]
fn keep(picked: &mut [u32], passes: impl Fn(usize) -> bool) -> usize {
    let mut kept = 0usize;
    for index in 0..picked.len() {
        let row = picked[index];
        picked[kept] = row;
        kept = kept.wrapping_add(usize::from(passes(row as usize)));
    }
    kept
}

fn as_u64(offset: impl Into<u64>) -> u64 {
    offset.into()
}

fn offsets_of(wanted: &Zone, base: i64) -> (u64, u64) {
    let (least, greatest) =
        (wanted.least.saturating_sub(base.into()), wanted.greatest.saturating_sub(base.into()));
    if greatest < 0 || least > u64::MAX.into() {
        return (1, 0);
    }
    (least.max(0) as u64, greatest.min(u64::MAX.into()) as u64)
}

fn rank(view: u128, data: &[u8]) -> i128 {
    match view as u32 {
        ..=MAX_INLINE_VIEW_LEN => Zone::rank(&(view >> 32).to_le_bytes()),
        _ => Zone::rank(long_string(view, data)),
    }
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
