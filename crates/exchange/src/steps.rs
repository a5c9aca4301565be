//! Offsets that are all multiples of one *step* go divided by it. Timestamps of whole seconds or days are such.

use berth_columns::{Offsets, Width, each_width, simd};

use crate::planes::ends;

/// A smaller one saves too few bits.
const STEP_MIN: u64 = 16;
const SAMPLED: usize = 16;
const ROWS_MIN: usize = 64;

/// The least, the step, and how many steps each is from the least.
pub(crate) fn divided(offsets: &Offsets) -> Option<(u64, u64, Offsets)> {
    match offsets {
        Offsets::U32(all) if all.len() >= ROWS_MIN => divide(all),
        Offsets::U64(all) if all.len() >= ROWS_MIN => divide(all),
        _ => None,
    }
}

pub(crate) fn multiplied(steps: &Offsets, step: u64) -> Offsets {
    match u32::try_from(each_width!(steps, all => ends(all)[1].wide()).saturating_mul(step)) {
        Ok(_) => steps.map(move |steps| (steps as u32).wrapping_mul(step as u32)).into(),
        Err(_) => steps.map(move |steps| steps.wrapping_mul(step)).into(),
    }
}

fn divide<T: Width>(offsets: &[T]) -> Option<(u64, u64, Offsets)> {
    let mut apart =
        offsets.iter().step_by(offsets.len() / SAMPLED).map(|it| it.wide().abs_diff(offsets[0].wide()));
    let step =
        apart.try_fold(0, |step, apart| Some(gcd(step, apart)).filter(|it| !(1..STEP_MIN).contains(it)))?;
    let [least, greatest] = ends(offsets).map(T::wide);
    let (most, zeros) = ((greatest - least).checked_div(step)?, step.trailing_zeros());
    // By Newton's method, each round of which doubles the bits that are right.
    let odd = step >> zeros;
    let inverse = (0..5).fold(odd, |it: u64, _| it.wrapping_mul(2u64.wrapping_sub(odd.wrapping_mul(it))));
    let mut steps = vec![T::default(); offsets.len()];
    // This divides a multiple of the step, and makes of any other number more than any quotient is.
    let highest = simd!({
        let (least, inverse, zeros, mut highest) = (least, inverse, zeros, 0);
        for (steps, offset) in steps.iter_mut().zip(offsets) {
            let quotient = offset.wide().wrapping_sub(least).wrapping_mul(inverse).rotate_right(zeros);
            (*steps, highest) = (T::of(quotient), highest.max(quotient));
        }
        highest
    });
    (highest <= most).then(|| (least, step, steps.into()))
}

fn gcd(a: u64, b: u64) -> u64 {
    if a == 0 { b } else { gcd(b % a, a) }
}
