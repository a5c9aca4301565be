//! Makes a column of a chunk out of the selected rows of one row group, in the form in which it is stored.

use std::sync::Arc;

use arrow::array::{Float32Array, Float64Array, StringViewArray};
use arrow::buffer::{Buffer, NullBuffer};
use berth_columns::{Coded, Column, Numbers, Width, simd};
use berth_types::ColumnType;

use crate::decoded::{Decoded, Values, each_width, number};
use crate::gather::{Gather, text, widen};
use crate::select::Selection;
use crate::taken::Taken;

impl Decoded {
    /// Its type must widen to `kind`. The result shares nothing with it, so a chunk never pins what the cache evicts.
    pub fn to_column(&self, kind: ColumnType, rows: &Selection, picks: &[u32]) -> Column {
        let (taken, mut scratch) = (Taken::of(rows, picks), Vec::new());
        let taken = taken.counted_from(self.rows.start, &mut scratch);
        let nulls = || taken.nulls(self.nulls.as_ref());
        match &self.values {
            &Values::Numbers { base, ref offsets } => {
                let offsets: berth_columns::Offsets = each_width!(offsets, all => taken.values(all).into());
                let real = move |offset: u64| f32::from_bits(number(base, offset) as u32);
                let doubles =
                    |values: Vec<f64>| Column::Plain(Arc::new(Float64Array::new(values.into(), nulls())));
                match kind {
                    ColumnType::Real => {
                        Column::Plain(Arc::new(Float32Array::new(offsets.map(real).into(), nulls())))
                    }
                    ColumnType::Double if self.is_real => {
                        doubles(offsets.map(move |offset| real(offset).into()))
                    }
                    ColumnType::Double => {
                        doubles(offsets.map(move |offset| f64::from_bits(number(base, offset) as u64)))
                    }
                    _ => {
                        let ends = berth_columns::each_width!(&offsets, all => ends(all).map(Width::wide));
                        let [least, greatest] = ends.map(|offset| number(base, offset));
                        Column::Numbers(Numbers {
                            kind: kind.arrow(),
                            base,
                            offsets,
                            least,
                            greatest,
                            nulls: nulls(),
                        })
                    }
                }
            }
            Values::Text { codes: Some(codes), views, data, .. } if views.len() <= rows.len() => {
                Column::Coded(Coded {
                    codes: each_width!(codes, all => taken.values(all).into()),
                    entries: text(Buffer::from_vec(views.to_vec()), Buffer::from_vec(data.to_vec()), None),
                    nulls: nulls(),
                })
            }
            // To find the strings of most of the rows takes longer than to copy them all.
            Values::Text { codes: None, views, data, .. } if 4 * rows.len() >= 3 * views.len() => {
                let mut own = Vec::with_capacity(rows.len());
                widen(&mut own, views, &taken.listed(&mut Vec::new()), |view| view);
                Column::Plain(text(Buffer::from_vec(own), Buffer::from_vec(data.to_vec()), nulls()))
            }
            _ => {
                let (mut gather, mut listed) = (Gather::new(kind, rows.len()), Vec::new());
                gather.push(self, &taken.listed(&mut listed), 0);
                Column::Plain(gather.finish(rows.len()))
            }
        }
    }

    /// Of the selected rows.
    pub fn nulls_among(&self, rows: &Selection, picks: &[u32]) -> Option<NullBuffer> {
        self.nulls.as_ref()?;
        Taken::of(rows, picks).counted_from(self.rows.start, &mut Vec::new()).nulls(self.nulls.as_ref())
    }
}

/// A column whose readers cannot tell its values from `value`. That of text or floats is always zero.
pub(crate) fn stand_in(kind: ColumnType, value: i64, rows: usize, nulls: Option<NullBuffer>) -> Column {
    let coded = |entry, nulls| Column::Coded(Coded { nulls, ..Coded::constant(entry, rows) });
    match kind {
        ColumnType::Text => coded(Arc::new(StringViewArray::from_iter_values([""])), nulls),
        ColumnType::Real => coded(Arc::new(Float32Array::from(vec![0.0])), nulls),
        ColumnType::Double => coded(Arc::new(Float64Array::from(vec![0.0])), nulls),
        _ => Column::Numbers(Numbers { nulls, ..Numbers::constant(kind.arrow(), value, rows) }),
    }
}

/// The least and the greatest.
pub(crate) fn ends<T: Copy + Ord>(values: &[T]) -> [T; 2] {
    simd!({
        let [mut least, mut greatest] = [values[0]; 2];
        for value in values {
            (least, greatest) = (least.min(*value), greatest.max(*value));
        }
        [least, greatest]
    })
}
