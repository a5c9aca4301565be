//! Unsigned integers of one of four widths: numbers' offsets from a base, or codes into a dictionary.

use std::mem::MaybeUninit;

use arrow::buffer::ScalarBuffer;
use arrow::datatypes::ArrowNativeType;

/// A clone or a slice shares its memory. It is made `from` a `Vec` without a copy.
#[derive(Debug, Clone, PartialEq)]
pub enum Offsets {
    U8(ScalarBuffer<u8>),
    U16(ScalarBuffer<u16>),
    U32(ScalarBuffer<u32>),
    U64(ScalarBuffer<u64>),
}

pub trait Width: ArrowNativeType + Ord {
    const MAX: Self;

    fn wide(self) -> u64;
    /// Its low bits.
    fn of(wide: u64) -> Self;
    fn offsets(values: ScalarBuffer<Self>) -> Offsets;
}

macro_rules! widths {
    ($($width:ty => $variant:ident),*) => {$(
        impl Width for $width {
            const MAX: Self = <$width>::MAX;

            #[inline(always)]
            fn wide(self) -> u64 {
                self as u64
            }

            #[inline(always)]
            fn of(wide: u64) -> Self {
                wide as $width
            }

            fn offsets(values: ScalarBuffer<Self>) -> Offsets {
                Offsets::$variant(values)
            }
        }
    )*};
}
widths!(u8 => U8, u16 => U16, u32 => U32, u64 => U64);

/// Compiles `$body` once for each width, with `$slice` as a slice of it.
#[macro_export]
macro_rules! each_width {
    ($offsets:expr, $slice:ident => $body:expr) => {
        $crate::each_width!(@ $offsets, $slice, $body, U8 U16 U32 U64)
    };
    (@ $offsets:expr, $slice:ident, $body:expr, $($variant:ident)*) => {
        match $offsets {
            $($crate::Offsets::$variant(buffer) => {
                let $slice = &buffer[..];
                $body
            })*
        }
    };
}

impl<T: Width> From<Vec<T>> for Offsets {
    fn from(values: Vec<T>) -> Offsets {
        T::offsets(values.into())
    }
}

impl Offsets {
    pub fn zeros(rows: usize) -> Offsets {
        vec![0u8; rows].into()
    }

    pub fn rows(&self) -> usize {
        each_width!(self, values => values.len())
    }

    pub fn bytes(&self) -> usize {
        each_width!(self, values => size_of_val(values))
    }

    pub fn get(&self, row: usize) -> u64 {
        each_width!(self, values => values[row].wide())
    }

    pub fn slice(&self, start: usize, rows: usize) -> Offsets {
        match self {
            Offsets::U8(values) => Offsets::U8(values.slice(start, rows)),
            Offsets::U16(values) => Offsets::U16(values.slice(start, rows)),
            Offsets::U32(values) => Offsets::U32(values.slice(start, rows)),
            Offsets::U64(values) => Offsets::U64(values.slice(start, rows)),
        }
    }

    pub fn take(&self, rows: &[u32]) -> Offsets {
        each_width!(self, values => Vec::from_iter(rows.iter().map(move |row| values[*row as usize])).into())
    }

    /// Vectorised, if `each` has no branch.
    #[inline(always)]
    #[allow(unsafe_code)]
    pub fn map<T: Copy>(&self, each: impl Fn(u64) -> T + Copy) -> Vec<T> {
        let mut out = Box::new_uninit_slice(self.rows());
        self.update(&mut out, move |_, offset| MaybeUninit::new(each(offset)));
        // SAFETY: `update` has replaced every item.
        unsafe { out.assume_init() }.into_vec()
    }

    /// Replaces each item of `out`, by what `each` makes of it and of its row's offset.
    #[inline(always)]
    pub fn update<T: Copy>(&self, out: &mut [T], each: impl Fn(T, u64) -> T + Copy) {
        assert_eq!(out.len(), self.rows());
        each_width!(self, values => crate::simd!({
            // A copy of its own stays in registers.
            let each = { each };
            for (out, value) in out.iter_mut().zip(values) {
                *out = each(*out, value.wide());
            }
        }))
    }
}
