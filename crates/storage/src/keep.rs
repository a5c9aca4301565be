//! The loops of the [checks](crate::check). Each narrows a selection, which is counted from its column's first row.

use std::cell::Cell;

use arrow::array::MAX_INLINE_VIEW_LEN;
use berth_columns::{Width, lanes};
use berth_types::{ColumnType, Cutoff, KeySet, TextTest, Word, float_rank};
use memchr::memmem::Finder;
use smallvec::{SmallVec, smallvec};

use crate::decoded::{Decoded, Offsets, Values, each_width, entry, number, real_as_double, string};
use crate::select::{Selection, and_tested, count_ones};
use crate::zone::Zone;

/// So few keys are compared with a vector of rows, one after another.
const COMPARED_KEYS_MAX: usize = 24;
/// A short bitmap is looked into sooner than more are compared.
const VERY_FEW_KEYS_MAX: usize = 4;
pub(crate) const SHORT_BITMAP_WORDS_MAX: usize = 32;

pub(crate) fn nulls(are_wanted: bool, column: &Decoded, rows: &mut Selection, picks: &mut Vec<u32>) {
    match &column.nulls {
        None if are_wanted => *rows = Selection::of(0..0),
        None => {}
        Some(nulls) if rows.is_dense() => rows.keep_masked(picks, |run, mask| {
            let flipped = if are_wanted { u64::MAX } else { 0 };
            mask.iter_mut().zip(nulls.mask(run)).for_each(|(word, valid)| *word &= valid ^ flipped)
        }),
        Some(nulls) => rows.keep(picks, |row| nulls.is_valid(row) != are_wanted),
    }
}

/// These three leave any NULL in or out.
pub(crate) fn within(wanted: &Zone, values: &Values, rows: &mut Selection, picks: &mut Vec<u32>) {
    match values {
        Values::Numbers { base, offsets } => each_width!(offsets, offsets => {
            let (least, greatest) = wanted.offsets_from(*base).unwrap_or((1, 0));
            rows.keep_compared(picks, offsets, move |offset| (least <= *offset) & (*offset <= greatest))
        }),
        Values::Wide(values) => rows.keep(picks, |row| wanted.holds(values[row])),
        Values::Text { .. } => unreachable!("a check is made for its column's type"),
    }
}

/// If `possible` is given, the column has none of the other keys.
pub(crate) fn among(
    (keys, possible): (&KeySet, Option<&[i64]>),
    column: &Decoded,
    rows: &mut Selection,
    picks: &mut Vec<u32>,
) {
    let (may_hold, ahead) = (keys.tester(), rows.ahead);
    match &column.values {
        &Values::Numbers { base, ref offsets } => each_width!(offsets, offsets => {
            let step = base.checked_sub(keys.least()).and_then(|step| i32::try_from(step).ok());
            let (offsets, bitmap) = (&offsets[..], keys.bitmap().zip(step));
            match possible.or(keys.listed()).filter(|keys| keys.len() <= COMPARED_KEYS_MAX) {
                _ if !rows.is_dense() => rows.keep(picks, move |row| may_hold(number(base, offsets[row]))),
                Some(few) if few.len() <= VERY_FEW_KEYS_MAX || bitmap.is_none_or(|(bits, _)| bits.len() > SHORT_BITMAP_WORDS_MAX) => {
                    return among_few(few, base, offsets, rows, picks);
                }
                _ if let Some((bits, step)) = bitmap => {
                    rows.keep_masked(picks, |run, mask| lanes::keep_members(&offsets[run], step, bits, mask, ahead))
                }
                _ => rows.keep_compared(picks, offsets, move |offset| may_hold(number(base, *offset))),
            }
            if let Some(all) = keys.to_confirm() {
                rows.keep(picks, |row| all.binary_search(&number(base, offsets[row])).is_ok())
            }
        }),
        Values::Wide(values) => {
            rows.keep(picks, |row| values[row].try_into().is_ok_and(|key| keys.holds(key)))
        }
        Values::Text { .. } => match column.fingerprints().expect("it is text") {
            (None, fingerprints) if keys.least() == keys.greatest() => {
                let only = keys.least() as u32;
                rows.keep_compared(picks, fingerprints, move |each| *each == only)
            }
            (codes, fingerprints) => {
                by_entry(rows, picks, codes, fingerprints, move |each| may_hold(i64::from(*each)))
            }
        },
    }
}

pub(crate) fn text(test: &TextTest, values: &Values, rows: &mut Selection, picks: &mut Vec<u32>) {
    let Values::Text { codes, views, data, .. } = values else {
        unreachable!("a check is made for its column's type")
    };
    let passes = |view: &u128| test.passes(string(view, data));
    let is_mostly_read = rows.len() * if codes.is_some() { 1 } else { 32 } > views.len();
    match test.word().filter(|_| is_mostly_read) {
        Some(Word { finder, ignores_case: true }) => {
            let (lowered, is_ascii) = (data.to_ascii_lowercase(), data.is_ascii());
            let may_have_word = word_search(finder, &lowered);
            let is_unknown = |view: &u128| {
                (!is_ascii || *view as u32 <= MAX_INLINE_VIEW_LEN) && !string(view, data).is_ascii()
            };
            by_entry(rows, picks, codes.as_ref(), views, |view| {
                (may_have_word(view) || is_unknown(view)) && passes(view)
            })
        }
        Some(Word { finder, .. }) => {
            let may_have_word = word_search(finder, data);
            by_entry(rows, picks, codes.as_ref(), views, |view| may_have_word(view) && passes(view))
        }
        None => by_entry(rows, picks, codes.as_ref(), views, passes),
    }
}

/// `wanted` is the cutoff's zone.
pub(crate) fn not_cut_off(
    (cutoff, wanted): (&Cutoff, Zone),
    (column, kind): (&Decoded, ColumnType),
    rows: &mut Selection,
    picks: &mut Vec<u32>,
) {
    let gets_in = |row: usize, value_does: bool| match &column.nulls {
        Some(nulls) if !nulls.is_valid(row) => cutoff.nulls_first,
        _ => value_does,
    };
    match &column.values {
        Values::Text { codes, views, data, .. } => {
            let last = cutoff.text();
            let is_no_later =
                |text: &[u8], last: &[u8]| if cutoff.is_descending { text >= last } else { text <= last };
            // Most strings are ruled out by the four bytes that their views have.
            let prefixes = [wanted.least, wanted.greatest].map(|rank| (rank >> 96) as u32 ^ 1 << 31);
            let passes = |view: &u128| {
                (prefixes[0]..=prefixes[1]).contains(&((view >> 32) as u32).swap_bytes())
                    && last.as_ref().is_none_or(|last| is_no_later(string(view, data), last))
            };
            if column.nulls.is_some() && cutoff.nulls_first {
                let place = |row: usize| {
                    codes.as_ref().map_or(row, |codes| each_width!(codes, all => entry(all[row])))
                };
                return rows.keep(picks, |row| gets_in(row, passes(&views[place(row)])));
            }
            by_entry(rows, picks, codes.as_ref(), views, passes)
        }
        &Values::Numbers { base, ref offsets } if !Zone::ranks(kind) => each_width!(offsets, offsets => {
            let ranks = cutoff.range().unwrap_or(i64::MIN..=i64::MAX);
            return rows.keep(picks, |row| {
                let bits = number(base, offsets[row]);
                let value = f64::from_bits(if column.is_real { real_as_double(bits) } else { bits } as u64);
                gets_in(row, ranks.contains(&float_rank(if value.is_nan() { f64::NAN } else { value })))
            });
        }),
        values if column.nulls.is_none() || !cutoff.nulls_first => within(&wanted, values, rows, picks),
        &Values::Numbers { base, ref offsets } => each_width!(offsets, offsets => {
            return rows.keep(picks, |row| gets_in(row, wanted.holds(number(base, offsets[row]).into())));
        }),
        Values::Wide(values) => return rows.keep(picks, |row| gets_in(row, wanted.holds(values[row]))),
    }
    nulls(false, column, rows, picks)
}

fn among_few<T: Width>(keys: &[i64], base: i64, offsets: &[T], rows: &mut Selection, picks: &mut Vec<u32>) {
    let fitting = keys.iter().filter(|key| **key >= base && key.abs_diff(base) <= T::MAX.wide());
    let keys: SmallVec<[T; COMPARED_KEYS_MAX]> = fitting.map(|key| T::of(key.abs_diff(base))).collect();
    let (keys, ahead) = (&keys[..], rows.ahead);
    rows.keep_masked(picks, |run, mask| {
        and_tested(
            mask,
            &offsets[run],
            ahead,
            #[inline(always)]
            move |offsets, truths| {
                for key in keys {
                    truths
                        .iter_mut()
                        .zip(offsets)
                        .for_each(|(truth, offset)| *truth |= u8::from(offset == key));
                }
            },
        )
    })
}

/// Says whether a string of `data` may have `word`. One search runs on to the next place that has it, however many
/// strings away, and so answers for all of those, if they are asked about in their order.
fn word_search(word: &Finder, data: &[u8]) -> impl Fn(&u128) -> bool {
    // The word begins nowhere from the first of these to just before the second.
    let (clear, word_bytes) = (Cell::new((0, word.find(data).unwrap_or(data.len()))), word.needle().len());
    move |view| {
        let (start, length) = ((view >> 96) as usize, *view as u32 as usize);
        if length <= MAX_INLINE_VIEW_LEN as usize || start < clear.get().0 {
            return length >= word_bytes;
        }
        if clear.get().1 < start {
            clear.set((start, word.find(&data[start..]).map_or(data.len(), |at| start + at)));
        }
        clear.get().1 + word_bytes <= start + length
    }
}

/// There is one of `items` for each row, or with `codes` for each distinct string.
#[inline(always)]
fn by_entry<T>(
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
            let mut passing: SmallVec<[u64; 4]> = smallvec![0; items.len().div_ceil(64)];
            for (code, item) in items.iter().enumerate() {
                passing[code / 64] |= u64::from(passes(item)) << (code % 64);
            }
            each_width!(codes, codes => by_code(rows, picks, codes, (&passing, items.len())))
        }
    }
}

/// `passing` has a bit for each of so many entries.
fn by_code<T: Width>(
    rows: &mut Selection,
    picks: &mut Vec<u32>,
    codes: &[T],
    (passing, entries): (&[u64], usize),
) {
    match count_ones(passing) {
        0 => *rows = Selection::of(0..0),
        count if count == entries => {}
        _ if rows.is_dense() => {
            let ahead = rows.ahead;
            rows.keep_masked(picks, |run, mask| lanes::keep_members(&codes[run], 0, passing, mask, ahead))
        }
        _ => rows
            .keep(picks, |row| passing[codes[row].wide() as usize / 64] >> (codes[row].wide() % 64) & 1 == 1),
    }
}
