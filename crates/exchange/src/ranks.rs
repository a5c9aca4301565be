//! Finds a partition among a block's stretches without a search. A relay asks a producer for hundreds, of a few rows each.

use berth_types::Partition;

use crate::rows::Stretch;

pub(crate) struct Ranks {
    first: Partition,
    /// From the first on, a bit for each partition that has a stretch. Each word comes with the stretches before it.
    words: Box<[(u64, u32)]>,
}

impl Ranks {
    /// `stretches` are sorted, and of one partition each.
    pub fn new(stretches: &[Stretch]) -> Ranks {
        let [first, last] = [stretches.first(), stretches.last()].map(|it| it.map_or(0, |it| it.partition));
        let mut words = vec![(0u64, 0); (last + 1 - first) as usize / 64 + 1];
        for place in stretches.iter().map(|stretch| stretch.partition.wrapping_sub(first)) {
            words[place as usize / 64].0 |= 1 << (place % 64);
        }
        words.iter_mut().fold(0, |before, (bits, own)| {
            *own = before;
            before + bits.count_ones()
        });
        Ranks { first, words: words.into() }
    }

    /// How many stretches are of a lesser partition. It lies between the first and the one after the last.
    pub fn of(&self, partition: Partition) -> usize {
        let place = partition - self.first;
        let (bits, before) = self.words[place as usize / 64];
        (before + (bits & !(u64::MAX << (place % 64))).count_ones()) as usize
    }
}
