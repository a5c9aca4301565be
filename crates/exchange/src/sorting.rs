//! Puts rows, or stretches of them, in the order of their partitions. Those of one partition keep their order.

use std::ops::Range;

use berth_columns::simd;
use berth_types::Partition;

use crate::rows::{Stretch, extend};

const SHORT_ROWS_MAX: usize = 8;

/// The positions of `partitions` in that order, and the stretches that they then make.
pub(crate) fn of_rows(partitions: &[Partition]) -> (Vec<u32>, Vec<Stretch>) {
    let highest = simd!(partitions.iter().fold(0, |highest, partition| highest.max(*partition))) as usize;
    let (mut order, mut stretches) = (vec![0; partitions.len()], Vec::new());
    if partitions.len() < highest / 8 {
        order.iter_mut().zip(0..).for_each(|(place, row)| *place = row);
        order.sort_by_key(|row| partitions[*row as usize]);
        order.iter().for_each(|row| extend(&mut stretches, partitions[*row as usize], 1));
        return (order, stretches);
    }
    // A counting sort, once there are enough rows to pay for its table.
    let mut starts = vec![0u32; highest + 1];
    let (starts, places) = (&mut starts[..], &mut order[..]);
    for partition in partitions {
        starts[*partition as usize] = starts[*partition as usize].wrapping_add(1);
    }
    stretches.reserve(partitions.len().min(starts.len()));
    starts.iter_mut().zip(0..).fold(0, |start, (count, partition)| {
        let end = start + std::mem::replace(count, start);
        stretches.extend((end > start).then_some(Stretch { partition, end }));
        end
    });
    for (row, partition) in partitions.iter().enumerate() {
        let place = starts[*partition as usize];
        (places[place as usize], starts[*partition as usize]) = (row as u32, place.wrapping_add(1));
    }
    (order, stretches)
}

/// The same for rows that come in stretches. There is no order if they have it already.
pub(crate) fn of_stretches(all: Vec<Stretch>) -> (Option<Vec<u32>>, Vec<Stretch>) {
    if all.is_sorted_by(|a, b| a.partition < b.partition) {
        return (None, all);
    }
    let (sorted, _) = of_rows(&Vec::from_iter(all.iter().map(|stretch| stretch.partition)));
    let (mut order, mut stretches) =
        (Vec::with_capacity(all[all.len() - 1].end as usize + SHORT_ROWS_MAX), Vec::new());
    for at in sorted.into_iter().map(|at| at as usize) {
        let rows = at.checked_sub(1).map_or(0, |before| all[before].end)..all[at].end;
        extend(&mut stretches, all[at].partition, rows.len());
        list(rows, &mut order);
    }
    (Some(order), stretches)
}

/// Adds `rows` to `positions`. Short ranges take no branch by their length, which would be taken at random.
#[inline]
pub(crate) fn list(rows: Range<u32>, positions: &mut Vec<u32>) {
    if rows.len() > SHORT_ROWS_MAX {
        return positions.extend(rows);
    }
    let end = positions.len() + rows.len();
    positions.extend(std::array::from_fn::<_, SHORT_ROWS_MAX, _>(|at| rows.start.wrapping_add(at as u32)));
    positions.truncate(end);
}
