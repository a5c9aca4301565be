//! A random sample of a column's values, from which come its common values and its histogram.
//!
//! Each row draws a random *rank*, and the sample is the rows with the least. So two samples merge into one of both, and a
//! commit to a large table seldom has a row to add. No value is kept: only 16 bits of its hash, and which of about a
//! thousand *bins* of the column's range it is in. Those outlast their row's deletion until a purge draws the sample again.

use serde::{Deserialize, Serialize};

use crate::hash::mix;
use crate::ranges::hull;
use crate::{Sketch, Spread};

const ROWS_MAX: usize = 128;
const ROWS_MIN: usize = 32;
/// A value that was drawn less often may have been so by chance.
const COMMON_MIN: usize = 4;
const COMMON_VALUES_MAX: usize = 12;
const BINS: f64 = 1024.0;
const QUANTILES: usize = 16;

type Range = Option<(f64, f64)>;

/// By ascending rank.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Sample(Vec<Drawn>);

/// With the range that its bins divide, and a sketch of all the rows that it was drawn from.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct RangedSample {
    range: Range,
    sample: Sample,
    #[serde(serialize_with = "Sketch::write_sparse", deserialize_with = "Sketch::read_sparse")]
    pub sketch: Sketch,
}

/// One for each column of some rows, by position.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Samples(Vec<RangedSample>);

/// Its rank, its fingerprint and its bin.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
struct Drawn(u16, u16, u16);

/// A bin's width is a power of two, so each lies within one bin of any wider range.
struct Bins {
    first: f64,
    width: f64,
}

impl Bins {
    fn of(range: Range) -> Bins {
        let (low, high) = range.unwrap_or_default();
        let least =
            (high / BINS - low / BINS).max(low.abs().max(high.abs()) * f64::EPSILON).max(f64::MIN_POSITIVE);
        // The next power of two, in the same bits on every machine.
        let width = f64::from_bits(((least.to_bits() >> 52) + 1) << 52);
        Bins { first: (low / width).floor(), width }
    }

    fn holding(&self, number: f64) -> u16 {
        ((number / self.width).floor() - self.first) as u16
    }

    fn start(&self, bin: u16) -> f64 {
        (self.first + f64::from(bin)) * self.width
    }
}

impl RangedSample {
    pub fn add(&mut self, range: Range, sample: &Sample, sketch: &Sketch) {
        self.sketch.merge(sketch);
        let both = self.range.iter().chain(&range).copied().reduce(hull);
        self.sample.merge(sample, [std::mem::replace(&mut self.range, both), range, both]);
    }

    pub fn merge(&mut self, other: &RangedSample) {
        self.add(other.range, &other.sample, &other.sketch);
    }

    /// With the bins of `range`, which is no wider than its own.
    pub fn within(mut self, range: Range) -> (Sample, Sketch) {
        self.sample.narrow(self.range, range);
        (self.sample, self.sketch)
    }
}

impl Samples {
    pub fn get(&self, column: usize) -> Option<&RangedSample> {
        self.0.get(column)
    }

    pub fn add(&mut self, column: usize, range: Range, sample: &Sample, sketch: &Sketch) {
        self.0.resize(self.0.len().max(column + 1), RangedSample::default());
        self.0[column].add(range, sample, sketch);
    }

    pub fn merge(&mut self, other: &Samples) {
        other
            .0
            .iter()
            .enumerate()
            .for_each(|(column, it)| self.add(column, it.range, &it.sample, &it.sketch));
    }

    /// Whether a row of that rank would get in.
    pub fn would_take(&self, column: usize, rank: f32) -> bool {
        self.get(column).is_none_or(|it| it.sample.would_take(stored(rank)))
    }
}

fn stored(rank: f32) -> u16 {
    (rank.to_bits() >> 14) as u16
}

impl Sample {
    /// Only one row in so many is drawn at all, so that a small table, whose plans matter little, has a small sample.
    pub const ROWS_FOR_EACH_DRAWN: f64 = 256.0;

    /// Those of so many `rows` that are drawn, each with its rank, the least first. So a reader can stop once it is full.
    pub fn draws(rows: u64, seed: u64) -> impl Iterator<Item = (u64, f32)> {
        let draws = (0..).scan(0.0, move |rank: &mut f64, nth: u64| {
            let bits = mix(mix(seed).wrapping_add(nth));
            *rank -= (bits as f64 / u64::MAX as f64).ln() * Sample::ROWS_FOR_EACH_DRAWN / rows as f64;
            Some((mix(bits).checked_rem(rows)?, *rank as f32))
        });
        draws.take_while(|(_, rank)| *rank < 1.0)
    }

    pub fn is_full(&self) -> bool {
        self.0.len() == ROWS_MAX
    }

    fn would_take(&self, rank: u16) -> bool {
        self.0.get(ROWS_MAX - 1).is_none_or(|last| rank < last.0)
    }

    /// `rank` is even between 0 and 1.
    pub fn add(&mut self, rank: f32, hash: u64, number: Option<f64>, range: Range) {
        let bin = number.map_or(0, |number| Bins::of(range).holding(number));
        self.insert(Drawn(stored(rank), Spread::fingerprint(hash), bin));
    }

    fn insert(&mut self, drawn: Drawn) {
        self.0.insert(self.0.partition_point(|other| other.0 <= drawn.0), drawn);
        self.0.truncate(ROWS_MAX);
    }

    /// The ranges are its own, the other's, and that of both.
    pub fn merge(&mut self, other: &Sample, ranges: [Range; 3]) {
        let [own, theirs, both] = ranges.map(Bins::of);
        self.0.iter_mut().for_each(|drawn| drawn.2 = both.holding(own.start(drawn.2)));
        for &Drawn(rank, fingerprint, bin) in &other.0 {
            self.insert(Drawn(rank, fingerprint, both.holding(theirs.start(bin))));
        }
    }

    /// Drops the rows that lie outside the `new` range. The others are spread over what is left of their bins, which may
    /// now be many.
    pub fn narrow(&mut self, old: Range, new: Range) {
        if old == new {
            return;
        }
        let Some((low, high)) = old.and(new) else { return self.0.clear() };
        let [old, new] = [old, new].map(Bins::of);
        self.0.retain_mut(|Drawn(_, fingerprint, bin)| {
            let (start, end) = (old.start(*bin).max(low), (old.start(*bin) + old.width).min(high));
            *bin = new.holding(start + (end - start) * (f64::from(*fingerprint) / 65_536.0));
            start <= end
        });
    }

    /// Drops the rows that would not get into `known`.
    pub fn omit_known(&mut self, known: &Sample) {
        self.0.retain(|drawn| known.would_take(drawn.0));
    }

    /// Only what differs from an even spread by more than chance.
    pub fn spread(&self, range: Range, distinct: u64) -> Spread {
        if self.0.len() < ROWS_MIN {
            return Spread::default();
        }
        Spread {
            common: self.common(distinct),
            quantiles: self.quantiles(range, distinct).unwrap_or_default(),
        }
    }

    fn common(&self, distinct: u64) -> Vec<(u16, f32)> {
        let mut all = Vec::from_iter(self.0.iter().map(|drawn| drawn.1));
        all.sort_unstable();
        let expected = all.len() as f32 / distinct.max(1) as f32;
        let is_common = |same: &&[u16]| {
            same.len() >= COMMON_MIN && same.len() as f32 > expected + 4.0 * expected.sqrt() + 2.0
        };
        let mut common = Vec::from_iter(all.chunk_by(u16::eq).filter(is_common));
        common.sort_by_key(|same| std::cmp::Reverse(same.len()));
        common
            .iter()
            .take(COMMON_VALUES_MAX)
            .map(|same| (same[0], same.len() as f32 / all.len() as f32))
            .collect()
    }

    fn quantiles(&self, range: Range, distinct: u64) -> Option<Vec<f64>> {
        let ((low, high), bins) =
            (range.filter(|(low, high)| low < high && (high - low).is_finite())?, Bins::of(range));
        let mut all = Vec::from_iter(self.0.iter().map(|drawn| drawn.2));
        all.sort_unstable();
        let mut values = Vec::new();
        for same in all.chunk_by(u16::eq) {
            let within = |nth| bins.start(same[0]) + bins.width * (nth as f64 + 0.5) / same.len() as f64;
            values.extend((0..same.len()).map(within));
        }
        // The test of Kolmogorov and Smirnov, which an even column fails once in a thousand times.
        let (count, end) = (values.len() as f64, high + (high - low) / (distinct.max(2) - 1) as f64);
        let is_far = |(nth, value): (usize, &f64)| {
            (nth as f64 / count - (value - low) / (end - low)).abs() > 2.0 / count.sqrt()
        };
        let inner = (1..QUANTILES).map(|nth| values[nth * values.len() / QUANTILES].clamp(low, end));
        values.iter().enumerate().any(is_far).then(|| [low].into_iter().chain(inner).chain([end]).collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_bucket_has_its_share_of_a_sample_though_it_draws_only_what_gets_in() {
        let (sizes, mut of_first, mut read) = ([3_000_000].into_iter().chain([100_000; 70]), 0, 0);
        for purge in 0..50 {
            let mut all = Samples::default();
            for (bucket, rows) in (0..).zip(sizes.clone()) {
                let (range, mut own) = (Some((bucket as f64, bucket as f64)), Sample::default());
                let draws = Sample::draws(rows, purge << 8 | bucket).take(ROWS_MAX);
                for (row, rank) in draws.take_while(|(_, rank)| all.would_take(0, *rank)) {
                    assert!(row < rows);
                    own.add(rank, bucket, Some(bucket as f64), range);
                    read += 1;
                }
                all.add(0, range, &own, &Sketch::default());
            }
            let (sample, _) = all.get(0).unwrap().clone().within(Some((0.0, 70.0)));
            assert!(sample.is_full());
            of_first += sample.0.iter().filter(|drawn| (drawn.1, drawn.2) == (0, 0)).count();
        }
        assert!((0.28..0.32).contains(&(of_first as f64 / (50 * ROWS_MAX) as f64)), "{of_first}");
        assert!(read < 50 * 3 * ROWS_MAX, "{read}");
        assert_eq!(Sample::draws(0, 1).count(), 0);
        assert!((60..140).contains(&Sample::draws(25_600, 1).count()));
    }

    #[test]
    fn an_even_column_stays_so_once_its_outlier_is_purged() {
        let (mut sample, wide, narrow) = (Sample::default(), Some((0.0, 1e12)), Some((0.0, 99.0)));
        (0..100).for_each(|value| sample.add(0.5, mix(value), Some(value as f64), wide));
        sample.add(0.5, 0, Some(1e12), wide);
        sample.narrow(wide, narrow);
        assert_eq!((sample.0.len(), sample.spread(narrow, 100)), (100, Spread::default()));
    }

    #[test]
    fn commits_of_growing_range_make_one_sample() {
        // Half of the rows have the value 7, and the others are even from 0 to 100,000.
        let (mut all, mut range) = (Sample::default(), None);
        for commit in 0..100u64 {
            let (mut own, own_range) = (Sample::default(), Some((0.0, 1000.0 * (commit + 1) as f64)));
            for row in commit * 1000..(commit + 1) * 1000 {
                let value = if row % 2 == 0 { 7 } else { row };
                own.add(mix(row + 1) as f32 / u64::MAX as f32, mix(!value), Some(value as f64), own_range);
            }
            own.omit_known(&all);
            assert!(commit < 50 || own.0.len() < 10);
            all.merge(&own, [range, own_range, own_range]);
            range = own_range;
        }
        let Spread { common, quantiles } = all.spread(range, 50_000);
        assert!(
            matches!(common[..], [(seven, 0.35..0.65)] if seven == Spread::fingerprint(mix(!7))),
            "{common:?}"
        );
        assert!(quantiles[6] < 200.0 && (30_000.0..70_000.0).contains(&quantiles[12]), "{quantiles:?}");
    }
}
