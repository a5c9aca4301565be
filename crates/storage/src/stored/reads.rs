//! How often each column of one row group was read lately, whether it is in the cache or not.
//!
//! The counts lie across four words, so that one addition serves all the columns of a scan:
//!
//! ```text
//! column   0 1 2 3
//! ones     1 0 1 0
//! twos     0 0 1 0      1, 0, 7 and 0
//! fours    0 0 1 0
//! ```
//!
//! Readers take no lock, and may spoil each other's counts. Those only say what is worth keeping.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use crate::decoded::in_table;

const PLANES: usize = 4;
pub(super) const COUNT_MAX: u32 = (1 << PLANES) - 1;
/// The columns of a wider table share theirs.
const COLUMNS: usize = 62;
pub(crate) const BLOOMS: u64 = 1 << COLUMNS;
pub(crate) const DIRECTORY: u64 = 2 << COLUMNS;

/// With each, all counts are halved.
#[derive(Default, Clone, Copy)]
pub(crate) struct Epoch(pub(super) u64);

#[derive(Default)]
pub(crate) struct Reads {
    planes: [AtomicU64; PLANES],
    epoch: AtomicU64,
}

#[derive(Clone, Copy)]
pub(super) struct Counts([u64; PLANES]);

/// Its presence has the same.
pub(crate) fn counter_of(column: usize) -> u64 {
    1 << (in_table(column) % COLUMNS)
}

impl Reads {
    #[inline]
    pub(super) fn counts(&self, Epoch(now): Epoch) -> Counts {
        let halvings = now.saturating_sub(self.epoch.load(Relaxed)).min(PLANES as u64) as usize;
        Counts(std::array::from_fn(|at| {
            self.planes.get(at + halvings).map_or(0, |plane| plane.load(Relaxed))
        }))
    }

    /// It writes nothing once they are full, so cores share what all of them read.
    #[inline]
    pub fn count(&self, counters: u64, now: Epoch) {
        let Counts(planes) = self.counts(now);
        let mut carry = counters & !planes.iter().fold(u64::MAX, |full, plane| full & plane);
        if carry == 0 {
            return;
        }
        for (stored, plane) in self.planes.iter().zip(planes) {
            stored.store(plane ^ carry, Relaxed);
            carry &= plane;
        }
        self.epoch.store(now.0.max(self.epoch.load(Relaxed)), Relaxed);
    }
}

impl Counts {
    pub fn of(self, counter: u64) -> u32 {
        self.0.iter().rev().fold(0, |count, plane| count << 1 | u32::from(plane & counter != 0))
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn each_counter_counts_by_itself_stops_when_full_and_is_halved() {
        let (reads, mut plain, mut now) = (Reads::default(), [0; 64], 0);
        let random = &mut SmallRng::seed_from_u64(1);
        for _ in 0..2000 {
            let halvings = if random.random_bool(0.03) { random.random_range(1..7) } else { 0 };
            let counters = random.random::<u64>();
            now += halvings;
            reads.count(counters, Epoch(now));
            for (at, count) in plain.iter_mut().enumerate() {
                *count = COUNT_MAX.min((*count >> halvings) + (counters >> at & 1) as u32);
                assert_eq!(reads.counts(Epoch(now)).of(1 << at), *count);
            }
        }
    }
}
