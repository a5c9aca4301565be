//! One driver's view of a sub-plan: its key, the rows of its other inputs, and the rules that it is cached by.

use std::sync::Arc;

use berth_exec::Request;
use berth_storage::Contents;
use berth_types::{Bucket, Caching, Decomposable, Input, Result, UNIT_ROWS_MIN};
use futures::TryStreamExt;

use crate::cache::{Cache, Entry};
use crate::key::Key;
use crate::{Driver, Slice};

/// An input up to this size is named by its rows. Changes to other columns or rows of its table then keep the key.
const DIGESTED_ROWS_MAX: u64 = 100_000;

pub struct SubPlan {
    pub cache: Arc<Cache>,
    pub driver: Arc<dyn Driver>,
    pub decomposable: Decomposable,
    pub key: Key,
    pub caching: Caching,
    pub rules: Rules,
    /// What its units have been found to need, so that their partials are small beside them.
    unit_rows: u64,
}

/// When caching pays.
#[derive(Clone, Copy)]
pub struct Rules {
    pub unit_rows_min: u64,
    /// A partial must have this many times fewer rows than its unit.
    pub shrinkage_min: u64,
    /// A unit has this many times the rows of the other inputs, since they are read again for each.
    over_other_inputs: u64,
    /// Fewer entries are not worth merging into one more.
    pub merged_min: usize,
}

impl Rules {
    const USUAL: Rules =
        Rules { unit_rows_min: UNIT_ROWS_MIN, shrinkage_min: 8, over_other_inputs: 4, merged_min: 4 };
    const FOR_TESTS: Rules =
        Rules { unit_rows_min: 16, shrinkage_min: 1, over_other_inputs: 0, merged_min: 2 };
}

impl SubPlan {
    /// `None` if the cache has nothing of it, and is to get nothing.
    pub fn new(
        cache: Arc<Cache>,
        driver: Arc<dyn Driver>,
        decomposable: Decomposable,
        caching: Caching,
    ) -> Option<SubPlan> {
        let key = Key::of_sub_plan(driver.program(), &decomposable);
        let rules = if caching == Caching::Always { Rules::FOR_TESTS } else { Rules::USUAL };
        let unit_rows = match (cache.get(key).as_deref(), caching) {
            (_, Caching::Always) => rules.unit_rows_min,
            (
                Some(Entry::SubPlan { unit_rows }),
                Caching::FirstSight | Caching::Sliding | Caching::Repeated,
            ) => *unit_rows,
            (_, Caching::Off | Caching::FirstSight) => return None,
            (_, Caching::Sliding | Caching::Repeated) => {
                cache.insert(key, Entry::SubPlan { unit_rows: rules.unit_rows_min });
                rules.unit_rows_min
            }
        };
        let sub_plan = SubPlan { cache, driver, decomposable, key, caching, rules, unit_rows };
        // An exchange has no name but its rows.
        let can_be_named =
            sub_plan.others().all(|input| sub_plan.driver.received_rows(input) <= DIGESTED_ROWS_MAX);
        can_be_named.then_some(sub_plan)
    }

    pub fn unit_rows_in(&self, bucket: Bucket) -> u64 {
        let rows = |input| {
            self.driver.contents(input, bucket).map_or(self.driver.received_rows(input), Contents::rows)
        };
        let wanted = self.rules.over_other_inputs * self.others().map(rows).sum::<u64>();
        // In steps, or units would be formed anew whenever another input gained a row.
        self.unit_rows.max(wanted.next_power_of_two())
    }

    /// Neighbours often have the same groups, so a larger unit may shrink where one of `rows` did not.
    pub fn enlarge_units(&self, rows: u64) {
        let wanted = (rows * self.rules.shrinkage_min).next_power_of_two();
        if matches!(self.cache.get(self.key).as_deref(), Some(Entry::SubPlan { unit_rows }) if *unit_rows < wanted)
        {
            self.cache.insert(self.key, Entry::SubPlan { unit_rows: wanted });
        }
    }

    /// Names the rows that a unit in `bucket` meets: those of the other inputs that are `partitioned`, or of those
    /// that are not, which are the same for every bucket.
    pub async fn name_others(&self, bucket: Bucket, partitioned: bool) -> Result<Key> {
        let (inputs, mut keys) = (&self.driver.program().inputs, Vec::new());
        for input in self.others().filter(|input| inputs[*input].is_partitioned() == partitioned) {
            let Input::Scan(scan) = &inputs[input] else {
                assert!(!partitioned, "a sub-plan reads no shuffle");
                keys.push(self.digest(input, bucket).await?);
                continue;
            };
            let parts = self.driver.contents(input, bucket).into_iter().flat_map(Contents::parts);
            let (mut names, mut rows) = (Key::default(), 0);
            for part in parts.filter(|part| part.may_match(scan)) {
                (names, rows) = (names.plus(Key::of(&part.name())), rows + part.stored_rows());
            }
            let by_parts = Key::of(&("parts", scan, partitioned.then_some(bucket), names));
            keys.push(match self.cache.get(by_parts).as_deref() {
                _ if rows > DIGESTED_ROWS_MAX => by_parts,
                Some(Entry::Rows(by_rows)) => *by_rows,
                _ => {
                    let by_rows = self.digest(input, bucket).await?;
                    self.cache.insert(by_parts, Entry::Rows(by_rows));
                    by_rows
                }
            });
        }
        Ok(Key::of(&keys))
    }

    /// What the scan is to read of each bucket, in ascending order.
    pub fn slice(&self, buckets: impl IntoIterator<Item = (Bucket, Contents)>) -> Slice {
        let (buckets, contents): (_, Vec<_>) = buckets.into_iter().unzip();
        Slice { scan: self.decomposable.scan, buckets, contents: contents.into() }
    }

    fn others(&self) -> impl Iterator<Item = usize> {
        self.decomposable.inputs.clone().filter(|input| *input != self.decomposable.scan)
    }

    async fn digest(&self, index: usize, bucket: Bucket) -> Result<Key> {
        let request = Request { index, morsel: None, runtime_filters: Vec::new(), grains: None };
        let mut batches = self.driver.open(request, &self.slice([(bucket, Contents::default())]));
        let mut key = Key::default();
        while let Some(rows) = batches.try_next().await? {
            key = key.plus_rows(&rows)?;
        }
        Ok(key)
    }
}
