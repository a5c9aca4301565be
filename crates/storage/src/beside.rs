//! Columns that lie *beside* a row group: they have a value for each of its stored rows, but are kept elsewhere. A scan
//! tests and gives them as it does the segment's own.

use std::sync::Arc;

use arrow::array::make_view;
use arrow::buffer::NullBuffer;
use berth_columns::simd;
use berth_types::ColumnType;
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::decoded::{Decoded, Nulls, Offsets, Values, own_view};
use crate::select::Selection;

/// A scan names the first such column by this position, which is above any table's.
pub const FIRST_BESIDE: usize = 1 << 20;

#[derive(Default)]
pub struct Beside {
    columns: Vec<Decoded>,
    /// A row counts as deleted unless it is valid in all of these.
    required: Vec<Nulls>,
}

/// One of those columns, as it is kept.
#[derive(Serialize, Deserialize)]
pub struct PackedColumn {
    base: i64,
    /// Of an offset. With four, a byte has a row of each half of the column.
    bits: u32,
    offsets: Bytes,
    valid: PackedMask,
    /// If it is text, the offsets are positions in this.
    texts: Vec<Bytes>,
}

/// A bit for each row, or nothing if all are set.
#[derive(Serialize, Deserialize)]
pub struct PackedMask(Bytes);

impl Beside {
    pub fn push(&mut self, kind: ColumnType, column: &PackedColumn, rows: usize) {
        let (base, offsets) = (column.base, column.unpacked(rows));
        let values = match kind {
            ColumnType::Text => {
                let mut data = Vec::new();
                let view = |text: &Bytes| own_view(make_view(text, 0, 0), |_| text, &mut data);
                Values::text(Some(offsets), column.texts.iter().map(view).collect(), data)
            }
            _ => Values::Numbers { base, offsets },
        };
        let mut decoded = Decoded::new(kind, values, column.valid.nulls(rows), 0..rows);
        decoded.add_fingerprints();
        self.columns.push(decoded);
    }

    /// Leaves out the rows that `mask` lacks.
    pub fn require(&mut self, mask: &PackedMask, rows: usize) {
        self.required.extend(mask.nulls(rows));
    }

    pub(crate) fn bytes(&self) -> usize {
        self.columns.iter().map(Decoded::bytes).sum()
    }

    pub(crate) fn column(&self, position: usize) -> Option<&Decoded> {
        self.columns.get(position.checked_sub(FIRST_BESIDE)?)
    }

    pub(crate) fn filter(&self, rows: &mut Selection, picks: &mut Vec<u32>) {
        for mask in &self.required {
            match rows.len() {
                0 => {}
                _ if rows.is_dense() => rows.keep_masked(picks, |run, own| {
                    own.iter_mut().zip(mask.mask(run)).for_each(|(own, valid)| *own &= valid)
                }),
                _ => rows.keep(picks, |row| mask.is_valid(row)),
            }
        }
    }
}

/// What lies beside each row group that a scan is reading, by its segment's serial number and its index.
#[derive(Default)]
pub(crate) struct Besides(pub Vec<((u64, usize), Arc<Beside>)>);

impl Besides {
    #[inline]
    pub fn of(&self, segment: u64, group: usize) -> Option<Arc<Beside>> {
        self.0.iter().rfind(|(own, _)| *own == (segment, group)).map(|(_, own)| own.clone())
    }
}

impl PackedMask {
    pub fn new(valid: Option<NullBuffer>) -> PackedMask {
        let valid = valid.filter(|valid| valid.null_count() > 0);
        PackedMask(valid.map_or_else(Bytes::new, |valid| Nulls::of(&valid).valid.into()))
    }

    fn nulls(&self, rows: usize) -> Option<Nulls> {
        Nulls::of_bitmap(Some(&self.0).filter(|bits| !bits.is_empty())?, rows)
    }
}

impl PackedColumn {
    /// `cells` are numbers as they are stored, the bits of floats, or positions in `texts`. Those of NULLs are too.
    pub fn new(cells: &[i64], valid: Option<NullBuffer>, texts: Vec<Bytes>) -> PackedColumn {
        let [least, greatest] = crate::forms::ends(cells);
        let base = if texts.is_empty() { least } else { 0 };
        let offset = move |cell: &i64| cell.wrapping_sub(base) as u64;
        macro_rules! narrowed {
            ($width:ty) => {
                Vec::from_iter(cells.iter().map(|cell| (offset(cell) as $width).to_le_bytes()))
                    .into_flattened()
            };
        }
        let (bits, offsets) = simd!(match greatest.abs_diff(base) {
            0 => (0, Vec::new()),
            1..0x10 => {
                let (low, high) = cells.split_at(cells.len().div_ceil(2));
                let mut pairs = Vec::from_iter(low.iter().map(|cell| offset(cell) as u8));
                pairs.iter_mut().zip(high).for_each(|(pair, cell)| *pair |= (offset(cell) as u8) << 4);
                (4, pairs)
            }
            0x10..0x100 => (8, narrowed!(u8)),
            0x100..0x1_0000 => (16, narrowed!(u16)),
            0x1_0000..0x1_0000_0000 => (32, narrowed!(u32)),
            _ => (64, narrowed!(u64)),
        });
        PackedColumn { base, bits, offsets: offsets.into(), valid: PackedMask::new(valid), texts }
    }

    fn unpacked(&self, rows: usize) -> Offsets {
        let bytes = &self.offsets[..];
        macro_rules! widened {
            ($width:ty) => {
                bytes.as_chunks().0.iter().map(|own| <$width>::from_le_bytes(*own)).collect()
            };
        }
        match self.bits {
            0 => Offsets::U8(vec![0; rows].into()),
            4 => simd!({
                let mut all = Vec::with_capacity(rows);
                all.extend(bytes.iter().map(|pair| pair & 0xf));
                all.extend(bytes[..rows / 2].iter().map(|pair| pair >> 4));
                Offsets::U8(all.into())
            }),
            8 => Offsets::U8(bytes.into()),
            16 => Offsets::U16(widened!(u16)),
            32 => Offsets::U32(widened!(u32)),
            _ => Offsets::U64(widened!(u64)),
        }
    }
}
