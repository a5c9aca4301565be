//! Numbers from row groups that each have a base and a width of their own.
//!
//! They are copied as they are, which is the only pass that waits for memory. Once all are there, their range says the
//! chunk's base and width.

use arrow::buffer::{Buffer, NullBuffer, ScalarBuffer};
use berth_columns::{Ahead, Numbers, Width, simd};
use berth_types::ColumnType;

use crate::decoded::{Offsets, each_width, number, real_as_double};
use crate::forms::ends;
use crate::gather::widen;
use crate::taken::Taken;

/// Fewer are not worth a piece. They are widened, and added to the one before if that was too.
const PIECE_ROWS_MIN: usize = 32;

#[derive(Default)]
pub(super) struct Pieces {
    all: Vec<Piece>,
    /// The offsets of all pieces of each width, end to end.
    u8s: Vec<u8>,
    u16s: Vec<u16>,
    u32s: Vec<u32>,
    u64s: Vec<u64>,
}

#[derive(Clone, Copy)]
struct Piece {
    base: i64,
    /// In bytes. A constant has none.
    width: usize,
    start: usize,
    rows: usize,
}

/// Compiles `$body` once for each width, unless the piece is a constant.
macro_rules! offsets_of {
    ($pieces:expr, $piece:expr, $offsets:ident => $body:expr, $otherwise:expr) => {
        offsets_of!(@ $pieces, $piece, $offsets, $body, $otherwise, 1 u8s 2 u16s 4 u32s 8 u64s)
    };
    (@ $pieces:expr, $piece:expr, $offsets:ident, $body:expr, $otherwise:expr, $($width:literal $all:ident)*) => {
        match $piece.width {
            $($width => {
                let $offsets = &$pieces.$all[$piece.start..][..$piece.rows];
                $body
            })*
            _ => $otherwise,
        }
    };
}

impl Pieces {
    pub fn push_constant(&mut self, value: i64, rows: usize) {
        self.all.push(Piece { base: value, width: 0, start: 0, rows });
    }

    /// If they `are_reals`, it keeps the bits of doubles.
    #[inline]
    pub fn push(
        &mut self,
        (base, offsets): (i64, &Offsets),
        are_reals: bool,
        (rows, ahead): (&Taken, Ahead),
        rows_hint: usize,
    ) {
        fn append<T: Width>(
            all: &[T],
            out: &mut Vec<T>,
            (rows, ahead): (&Taken, Ahead),
            rows_hint: usize,
        ) -> (usize, usize) {
            let start = out.len();
            out.reserve(rows_hint.saturating_sub(start));
            rows.append(all, out, ahead);
            (size_of::<T>(), start)
        }
        let (width, start) = match offsets {
            _ if are_reals => {
                return self.push_wide(offsets, rows, |bits| real_as_double(number(base, bits)));
            }
            _ if rows.len() < PIECE_ROWS_MIN => return self.push_wide(offsets, rows, |it| number(base, it)),
            Offsets::U8(all) => append(all, &mut self.u8s, (rows, ahead), rows_hint),
            Offsets::U16(all) => append(all, &mut self.u16s, (rows, ahead), rows_hint),
            Offsets::U32(all) => append(all, &mut self.u32s, (rows, ahead), rows_hint),
            Offsets::U64(all) => append(all, &mut self.u64s, (rows, ahead), rows_hint),
        };
        self.all.push(Piece { base, width, start, rows: rows.len() });
    }

    #[inline]
    fn push_wide(&mut self, offsets: &Offsets, rows: &Taken, value: impl Fn(u64) -> i64) {
        let (base, start, mut scratch) = (i64::MIN, self.u64s.len(), Vec::new());
        let rows = rows.listed(&mut scratch);
        each_width!(offsets, all => widen(&mut self.u64s, all, &rows, |it| value(it.wide()).wrapping_sub(base) as u64));
        match self.all.last_mut() {
            Some(last) if (last.base, last.width) == (base, size_of::<u64>()) => last.rows += rows.len(),
            _ => self.all.push(Piece { base, width: size_of::<u64>(), start, rows: rows.len() }),
        }
    }

    /// Each piece's value and rows, if all are constants.
    pub fn constants(&self) -> Option<impl Iterator<Item = (i64, usize)>> {
        self.all.iter().all(|piece| piece.width == 0).then(|| self.all.iter().map(|it| (it.base, it.rows)))
    }

    pub fn into_numbers(mut self, kind: ColumnType, rows: usize, nulls: Option<NullBuffer>) -> Numbers {
        let (mut least, mut greatest) = (i64::MAX, i64::MIN);
        for piece in &self.all {
            let [low, high] = offsets_of!(self, piece, offsets => ends(offsets).map(Width::wide), [0, 0]);
            (least, greatest) = (least.min(number(piece.base, low)), greatest.max(number(piece.base, high)));
        }
        let offsets = match greatest.abs_diff(least) {
            ..0x100 => self.offsets(|it| &mut it.u8s, least, rows).into(),
            0x100..0x1_0000 => self.offsets(|it| &mut it.u16s, least, rows).into(),
            0x1_0000..0x1_0000_0000 => self.offsets(|it| &mut it.u32s, least, rows).into(),
            _ => self.offsets(|it| &mut it.u64s, least, rows).into(),
        };
        Numbers { kind: kind.arrow(), base: least, offsets, least, greatest, nulls }
    }

    /// Of which it has the bits.
    pub fn into_floats(mut self, rows: usize) -> ScalarBuffer<f64> {
        Buffer::from_vec(self.offsets(|it| &mut it.u64s, 0, rows)).into()
    }

    /// From `least`. If the pieces of that width, which `own` gives, have all the rows, they stay where they are.
    fn offsets<T: Width>(&mut self, own: fn(&mut Pieces) -> &mut Vec<T>, least: i64, rows: usize) -> Vec<T> {
        if own(self).len() == rows {
            let mut all = std::mem::take(own(self));
            for piece in self.all.iter().filter(|piece| piece.base != least) {
                let (out, step) =
                    (&mut all[piece.start..][..piece.rows], piece.base.wrapping_sub(least) as u64);
                simd!({
                    let step = { step };
                    for offset in out {
                        *offset = T::of(offset.wide().wrapping_add(step));
                    }
                });
            }
            all.shrink_to(2 * rows);
            return all;
        }
        let (mut all, of) = (vec![T::default(); rows], T::of);
        let mut rest = &mut all[..];
        for piece in &self.all {
            let out = rest.split_off_mut(..piece.rows).expect("it has so many rows");
            let step = piece.base.wrapping_sub(least) as u64;
            offsets_of!(self, piece, offsets => simd!({
                let step = { step };
                for (out, offset) in out.iter_mut().zip(offsets) {
                    *out = of(offset.wide().wrapping_add(step));
                }
            }), out.fill(of(step)));
        }
        all
    }
}
