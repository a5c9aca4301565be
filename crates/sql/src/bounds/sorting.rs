//! Sorts of so many items that a cancel must be seen on the way.

use std::cmp::Ordering;

use datafusion::error::Result;
use itertools::Itertools;

use super::meter;

/// So many are sorted between two looks at the meter.
pub const RUN_ITEMS: usize = 1 << 18;

/// Of equal items the lower place comes first. It takes as much memory again as `places`.
pub fn sort_by(places: &mut [u32], order: impl Fn(usize, usize) -> Ordering) -> Result<()> {
    let order = |a: &u32, b: &u32| order(*a as usize, *b as usize).then(a.cmp(b));
    if places.len() <= RUN_ITEMS {
        places.sort_by(order);
        return Ok(());
    }
    let mut runs = places.to_vec();
    for run in runs.chunks_mut(RUN_ITEMS) {
        meter::check()?;
        run.sort_by(order);
    }
    let mut merged = runs.chunks(RUN_ITEMS).kmerge_by(|a, b| order(a, b).is_lt());
    for part in places.chunks_mut(RUN_ITEMS) {
        meter::check()?;
        part.iter_mut().zip(&mut merged).for_each(|(place, item)| *place = *item);
    }
    Ok(())
}
