//! How many of a table's rows pass a condition on a column whose values are known to be uneven.

use berth_types::{Spread, hash};
use datafusion::common::ScalarValue;

/// The values that a sample has missed may still have so many of the rows.
const UNCOMMON_MIN: f64 = 0.004;

#[derive(Debug)]
pub struct Uneven {
    pub spread: Spread,
    /// How many of the spread's numbers make one of the estimate's.
    pub unit: f64,
    /// For the bucket key, the table's rows over those in the buckets that are read.
    pub concentration: f64,
}

impl Uneven {
    /// The fraction of the rows that have one of `values`, given that of any one if they were even.
    pub fn among(&self, values: &[&ScalarValue], even: f64) -> Option<f64> {
        let common = Some(&self.spread.common).filter(|common| !common.is_empty())?;
        let listed = ScalarValue::iter_to_array(values.iter().copied().cloned()).ok()?;
        let listed =
            Vec::from_iter(hash::rows(&[listed], values.len()).ok()?.into_iter().map(Spread::fingerprint));
        let share = |(_, fraction): &(u16, f32)| f64::from(*fraction);
        let found = || common.iter().filter(|(value, _)| listed.contains(value));
        let rest = (1.0 - common.iter().map(share).sum::<f64>()).max(UNCOMMON_MIN);
        let each =
            if self.concentration > 1.0 { even } else { rest / (1.0 / even - common.len() as f64).max(1.0) };
        let others = values.len().saturating_sub(found().count()) as f64;
        Some((found().map(share).sum::<f64>() * self.concentration + others * each).min(1.0))
    }

    /// The fraction of the rows whose value is less than `number`.
    pub fn below(&self, number: f64) -> Option<f64> {
        let (bounds, number) = (&self.spread.quantiles, number * self.unit);
        let part = |ends: &[f64]| match ends[0] < ends[1] {
            true => ((number - ends[0]) / (ends[1] - ends[0])).clamp(0.0, 1.0),
            false => f64::from(number > ends[0]),
        };
        (bounds.len() > 1).then(|| bounds.windows(2).map(part).sum::<f64>() / (bounds.len() - 1) as f64)
    }
}
