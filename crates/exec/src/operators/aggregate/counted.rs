//! The loops that fold a chunk's rows into a cell for each group, by whichever form their [`Grouping`] has.

use std::borrow::Cow;
use std::hint::select_unpredictable;
use std::ops::Range;

use arrow::buffer::BooleanBuffer;
use berth_columns::{Numbers, Width, bits, each_width, simd};

use super::grouping::{Few, Grouping, in_lanes};

/// The sum of none. Only -0 leaves every float as it is.
pub(super) const NO_FLOATS: i64 = (-0f64).to_bits() as i64;
/// If fewer rows count, to go through only those is quicker.
const SLOTTED_ONE_IN_MAX: usize = 16;

/// The rows of a chunk that count, and their groups.
pub(super) struct Counted<'a> {
    pub grouping: &'a Grouping,
    /// `None` if all do.
    pub mask: Option<&'a BooleanBuffer>,
    way: Way<'a>,
}

enum Way<'a> {
    Runs(&'a [(usize, Range<usize>)]),
    Few(Cow<'a, Few>),
    /// Each row's group, and the rows that count unless all do.
    OneByOne(&'a [u32], Option<Vec<u32>>),
}

impl<'a> Counted<'a> {
    pub fn new(grouping: &'a Grouping, mask: Option<&'a BooleanBuffer>) -> Counted<'a> {
        let are_many = || mask.is_none_or(|mask| SLOTTED_ONE_IN_MAX * mask.count_set_bits() >= grouping.rows);
        let way = if let Some(runs) = &grouping.runs {
            Way::Runs(runs)
        } else if let Some(few) = are_many().then(|| grouping.few()).flatten() {
            Way::Few(mask.map_or(Cow::Borrowed(few), |mask| Cow::Owned(few.only(mask))))
        } else {
            Way::OneByOne(grouping.narrow(), mask.map(bits::positions))
        };
        Counted { grouping, mask, way }
    }

    pub fn count(&self, cells: &mut [i64]) {
        self.by_rows(cells, i64::wrapping_add)
    }

    /// Sets the flag of each group that has such a row.
    pub fn mark(&self, flags: &mut [u8]) {
        self.by_rows(flags, |flag, rows| if rows > 0 { 1 } else { flag })
    }

    pub fn add(&self, cells: &mut [i64], numbers: &Numbers) {
        let base = numbers.base;
        each_width!(&numbers.offsets, offsets => {
            let of_run = |sum: i64, offsets: &[_], mask: Option<&[u8]>, rows: i64| {
                let own = reduce(offsets, mask, 0, Width::wide, u64::wrapping_add);
                sum.wrapping_add(base.wrapping_mul(rows)).wrapping_add_unsigned(own)
            };
            self.fold(cells, (offsets, move |it| base.wrapping_add_unsigned(it.wide())), (0, i64::wrapping_add), of_run)
        })
    }

    pub fn keep<const IS_MAX: bool>(&self, cells: &mut [i64], numbers: &Numbers) {
        let better = |a: i64, b: i64| if IS_MAX { a.max(b) } else { a.min(b) };
        let (best, worst) = if IS_MAX { (numbers.greatest, i64::MIN) } else { (numbers.least, i64::MAX) };
        let base = numbers.base;
        each_width!(&numbers.offsets, offsets => {
            let value = move |offset| base.wrapping_add_unsigned(Width::wide(offset));
            self.fold(cells, (offsets, value), (worst, better), |kept, offsets, mask, _| match better(kept, best) == kept {
                true => kept,
                false => better(kept, reduce(offsets, mask, worst, value, better)),
            })
        })
    }

    /// The cells have the bits of floats.
    pub fn add_floats(&self, cells: &mut [i64], floats: &[f64]) {
        let add = |sum: i64, float: f64| (f64::from_bits(sum as u64) + float).to_bits() as i64;
        let merge = move |sum, other| add(sum, f64::from_bits(other as u64));
        let of_run = |sum, floats: &[f64], mask: Option<&[u8]>, _| add(sum, float_sum(floats, mask));
        self.fold(cells, (floats, |float| float.to_bits() as i64), (NO_FLOATS, merge), of_run)
    }

    fn rows_in(&self, rows: &Range<usize>) -> i64 {
        let count =
            |mask: &BooleanBuffer| mask.inner().count_set_bits_offset(mask.offset() + rows.start, rows.len());
        self.mask.map_or(rows.len(), count) as i64
    }

    /// `change` is given a group's cell, and a number of its rows.
    fn by_rows<C: Copy>(&self, cells: &mut [C], change: impl Fn(C, i64) -> C) {
        let mut add = |group: usize, rows| cells[group] = change(cells[group], rows);
        match &self.way {
            Way::Runs(runs) => runs.iter().for_each(|(group, rows)| add(*group, self.rows_in(rows))),
            Way::Few(few) => few.used.iter().for_each(|(_, group, rows)| add(*group, *rows)),
            Way::OneByOne(groups, rows) => {
                scatter(cells, groups, groups, rows.as_deref(), |it, _| change(it, 1))
            }
        }
    }

    /// `merge` makes one value of two, and `neutral` changes none. `of_run` is given a cell, a run's items, a byte for
    /// each that says whether it counts, and how many do.
    fn fold<T: Copy>(
        &self,
        cells: &mut [i64],
        (items, value): (&[T], impl Fn(T) -> i64 + Copy),
        (neutral, merge): (i64, impl Fn(i64, i64) -> i64 + Copy),
        of_run: impl Fn(i64, &[T], Option<&[u8]>, i64) -> i64,
    ) {
        let fold = move |kept, item| merge(kept, value(item));
        match &self.way {
            Way::Runs(runs) => {
                let mask = self.mask.map(bits::bytes);
                for (group, rows) in *runs {
                    let own = mask.as_ref().map(|mask| &mask[rows.clone()]);
                    cells[*group] = of_run(cells[*group], &items[rows.clone()], own, self.rows_in(rows));
                }
            }
            Way::Few(few) => {
                let lanes = in_lanes(&few.slots, items, neutral, fold);
                for (slot, group, _) in &few.used {
                    cells[*group] = lanes.iter().map(|lane| lane[*slot]).fold(cells[*group], merge);
                }
            }
            Way::OneByOne(groups, rows) => scatter(cells, groups, items, rows.as_deref(), fold),
        }
    }
}

#[inline(never)]
fn scatter<C: Copy, T: Copy>(
    cells: &mut [C],
    groups: &[u32],
    items: &[T],
    rows: Option<&[u32]>,
    fold: impl Fn(C, T) -> C,
) {
    let items = &items[..groups.len()];
    let mut add = |row: usize| {
        let cell = &mut cells[groups[row] as usize];
        *cell = fold(*cell, items[row]);
    };
    match rows {
        Some(rows) => rows.iter().for_each(|row| add(*row as usize)),
        None => (0..groups.len()).for_each(add),
    }
}

/// `neutral` stands in for the items that `mask` leaves out.
#[inline(always)]
fn reduce<T: Copy, U: Copy>(
    items: &[T],
    mask: Option<&[u8]>,
    neutral: U,
    value: impl Fn(T) -> U,
    fold: impl Fn(U, U) -> U,
) -> U {
    simd!({
        let mut result = neutral;
        if let Some(mask) = mask {
            for (item, counts) in items.iter().zip(mask) {
                result = fold(result, select_unpredictable(*counts != 0, value(*item), neutral));
            }
        } else {
            for item in items {
                result = fold(result, value(*item));
            }
        }
        result
    })
}

/// In a fixed number of lanes, so that every processor adds in the same order.
fn float_sum(floats: &[f64], mask: Option<&[u8]>) -> f64 {
    let mut masked = vec![0.0; mask.map_or(0, <[u8]>::len)];
    simd!({
        for ((out, float), counts) in masked.iter_mut().zip(floats).zip(mask.unwrap_or_default()) {
            *out = select_unpredictable(*counts != 0, *float, -0.0);
        }
        let ((blocks, rest), mut lanes) =
            (if mask.is_some() { &masked } else { floats }.as_chunks::<16>(), [-0.0; 16]);
        for block in blocks {
            for (lane, float) in lanes.iter_mut().zip(block) {
                *lane += float;
            }
        }
        lanes.iter().chain(rest).fold(-0.0, |sum, float| sum + float)
    })
}
