//! Joins a few rows of each of many row groups into one column of a chunk, in the narrowest form that they allow.
//!
//! ```text
//! row groups   'a' 'b': 0 1 0    'c' 'a': 1 0          March, for 3 rows    April, for 2
//! joined       'a' 'b' 'c': 0 1 0 0 2                  March April: 0 0 0 1 1
//! ```

use arrow::buffer::{Buffer, NullBuffer};
use berth_columns::{Coded, Column, Numbers, Width, simd};
use berth_types::ColumnType;

use crate::decoded::{Decoded, Values, each_width, entry, long_string, number, own_view, string};
use crate::forms::{ends, stand_in};
use crate::gather::{Gather, Validity, copy_strings, push_text, text, widen};
use crate::select::Rows;

/// So small a dictionary is merged into as many of the first entries. A larger one is only appended.
const MERGED_ENTRIES_MAX: usize = 32;

/// It takes at most 65,536 rows, so that a code fits two bytes.
pub(crate) enum Joining {
    Plain(Gather),
    Narrow(ColumnType, Narrow, Validity),
}

pub(crate) enum Narrow {
    /// Its readers look at no value.
    Presence,
    /// Each row group's stand-in and rows, for as long as all have one.
    StandIns(Vec<(i64, usize)>),
    Numbers(Vec<i64>),
    /// There are never more entries than rows.
    Text {
        codes: Vec<u16>,
        entries: Vec<u128>,
        data: Vec<u8>,
    },
}

impl Joining {
    pub fn presence(kind: ColumnType) -> Joining {
        Joining::Narrow(kind, Narrow::Presence, Validity::new())
    }

    pub fn narrow(kind: ColumnType, rows_hint: usize) -> Joining {
        let narrow = match kind {
            ColumnType::Real | ColumnType::Double | ColumnType::Decimal { precision: 19.., .. } => {
                return Joining::Plain(Gather::new(kind, rows_hint));
            }
            ColumnType::Text => {
                Narrow::Text { codes: Vec::with_capacity(rows_hint), entries: Vec::new(), data: Vec::new() }
            }
            _ => Narrow::StandIns(Vec::new()),
        };
        Joining::Narrow(kind, narrow, Validity::new())
    }

    pub fn text_bytes(&self) -> usize {
        match self {
            Joining::Plain(gather) => gather.text_bytes(),
            Joining::Narrow(_, Narrow::Text { data, .. }, _) => data.len(),
            Joining::Narrow(..) => 0,
        }
    }

    /// As [`Gather::push`]. With a `stand_in`, only the NULLs of `column` are looked at.
    #[inline]
    pub fn push(
        &mut self,
        (column, stand_in): (&Decoded, Option<i64>),
        rows: &Rows,
        rows_before: usize,
        rows_hint: usize,
    ) {
        let narrow = match self {
            Joining::Plain(gather) => return gather.push(column, rows, rows_before),
            Joining::Narrow(_, narrow, valid) => {
                valid.push(column, rows, rows_before);
                narrow
            }
        };
        if let (Narrow::StandIns(earlier), None) = (&*narrow, stand_in) {
            let mut values = Vec::with_capacity(rows_hint);
            earlier.iter().for_each(|(value, rows)| values.resize(values.len() + rows, *value));
            *narrow = Narrow::Numbers(values);
        }
        match (narrow, stand_in, &column.values) {
            (Narrow::Presence, ..) => {}
            (Narrow::StandIns(all), Some(value), _) => all.push((value, rows.len())),
            (Narrow::Numbers(out), Some(value), _) => out.resize(out.len() + rows.len(), value),
            (Narrow::Numbers(out), None, &Values::Numbers { base, ref offsets }) => {
                each_width!(offsets, all => widen(out, all, rows, move |offset| number(base, offset)))
            }
            (
                Narrow::Text { codes: out, entries, data },
                None,
                Values::Text { codes, views, data: own, .. },
            ) => {
                let first = entries.len() as u16;
                match codes.as_ref().filter(|_| views.len() <= rows.len()) {
                    Some(codes) if views.len() <= MERGED_ENTRIES_MAX => {
                        let merged = merge(views, own, entries, data);
                        each_width!(codes, all => widen(out, all, rows, |code| merged[entry(code) % MERGED_ENTRIES_MAX]))
                    }
                    Some(codes) => {
                        entries.extend_from_slice(views);
                        copy_strings(&mut entries[first.into()..], own, data);
                        each_width!(codes, all => widen(out, all, rows, move |code| first.wrapping_add(entry(code) as u16)))
                    }
                    None => {
                        push_text((codes.as_ref(), views, own), rows, entries, data);
                        out.extend(first..entries.len() as u16)
                    }
                }
            }
            _ => unreachable!("a column is only ever widened"),
        }
    }

    pub fn finish(self, rows: usize) -> Column {
        let (kind, narrow, nulls) = match self {
            Joining::Plain(gather) => return Column::Plain(gather.finish(rows)),
            Joining::Narrow(kind, narrow, valid) => (kind, narrow, valid.finish(rows)),
        };
        match narrow {
            Narrow::Presence => stand_in(kind, 0, rows, nulls),
            Narrow::StandIns(all) if all.iter().all(|(value, _)| *value == all[0].0) => {
                stand_in(kind, all[0].0, rows, nulls)
            }
            Narrow::StandIns(all) => {
                let mut codes = Vec::with_capacity(rows);
                all.iter().zip(0u16..).for_each(|((_, rows), code)| codes.resize(codes.len() + rows, code));
                let entries = narrowed(kind, &Vec::from_iter(all.iter().map(|(value, _)| *value)), None);
                Column::Coded(Coded { codes: codes.into(), entries: entries.to_arrow(), nulls })
            }
            Narrow::Numbers(values) => Column::Numbers(narrowed(kind, &values, nulls)),
            Narrow::Text { codes, entries, data } => {
                let data = Buffer::from_vec(data);
                if 4 * entries.len() > 3 * rows {
                    let views = Vec::from_iter(codes.iter().map(|code| entries[entry(*code)]));
                    return Column::Plain(text(Buffer::from_vec(views), data, nulls));
                }
                Column::Coded(Coded {
                    codes: codes.into(),
                    entries: text(Buffer::from_vec(entries), data, None),
                    nulls,
                })
            }
        }
    }
}

/// Returns the place among `entries` of each of `views`, which point into `own`.
fn merge(
    views: &[u128],
    own: &[u8],
    entries: &mut Vec<u128>,
    data: &mut Vec<u8>,
) -> [u16; MERGED_ENTRIES_MAX] {
    let mut places = [0; MERGED_ENTRIES_MAX];
    for (view, place) in views.iter().zip(&mut places) {
        let is_same =
            |known: &u128| *known as u64 == *view as u64 && string(known, data) == string(view, own);
        let known = entries.iter().take(MERGED_ENTRIES_MAX).position(is_same);
        *place = known.unwrap_or(entries.len()) as u16;
        if known.is_none() {
            entries.push(own_view(*view, |view| long_string(view, own), data));
        }
    }
    places
}

fn narrowed(kind: ColumnType, values: &[i64], nulls: Option<NullBuffer>) -> Numbers {
    fn offsets<T: Width>(values: &[i64], base: i64) -> berth_columns::Offsets {
        let mut offsets = vec![T::default(); values.len()];
        simd!({
            let base = { base };
            for (offset, value) in offsets.iter_mut().zip(values) {
                *offset = T::of(value.wrapping_sub(base) as u64);
            }
        });
        offsets.into()
    }
    let [least, greatest] = ends(values);
    let offsets = match greatest.abs_diff(least) {
        ..0x100 => offsets::<u8>(values, least),
        0x100..0x1_0000 => offsets::<u16>(values, least),
        0x1_0000..0x1_0000_0000 => offsets::<u32>(values, least),
        _ => offsets::<u64>(values, least),
    };
    Numbers { kind: kind.arrow(), base: least, offsets, least, greatest, nulls }
}
