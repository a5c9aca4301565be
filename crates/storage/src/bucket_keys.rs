//! A list of bucket keys, such as a portfolio's accounts, divided among the buckets.
//!
//! Each bucket has few of them. So its rows are compared with those, and need not be looked up in the whole set. If they
//! are sorted by that key, those are searched for instead.

use std::ops::Range;

use berth_types::{Bucket, KeySet};

use crate::decoded::Decoded;
use crate::search::guess;
use crate::select::{Selection, overlap};
use crate::zone::Zone;

/// With more in the mean, testing every row is as quick.
const KEYS_FOR_EACH_BUCKET_MAX: usize = 16;
/// One search takes about as long as to test so many rows.
const ROWS_FOR_EACH_SEARCH: usize = 256;
/// Rows are listed if at most one in so many has a key.
const PICKED_ONE_IN_MIN: usize = 8;

/// Ascending.
pub(crate) struct BucketKeys {
    buckets: Vec<Bucket>,
    /// One for each of those.
    keys: Vec<i64>,
}

impl BucketKeys {
    /// `None` if they are too many.
    pub fn of(keys: &KeySet, buckets: u32) -> Option<BucketKeys> {
        let all = keys.by_bucket(buckets)?;
        let are_few = all.len() <= KEYS_FOR_EACH_BUCKET_MAX * all.chunk_by(|a, b| a.0 == b.0).count();
        are_few.then(|| all.into_iter().unzip()).map(|(buckets, keys)| BucketKeys { buckets, keys })
    }

    /// From the least to the greatest that `bucket` may have.
    pub fn zone_in(&self, bucket: Bucket) -> Zone {
        let own = self.in_bucket(bucket);
        own.first().zip(own.last()).map_or(Zone::NONE, |(least, greatest)| (*least..=*greatest).into())
    }

    /// Leaves out of `rows`, which is a whole run, those that have no key, if that pays. `column` has them in order.
    pub fn narrow(&self, bucket: Bucket, column: &Decoded, rows: &mut Selection, picks: &mut Vec<u32>) {
        let (own, run, zone) = (self.in_bucket(bucket), rows.run(), self.zone_in(bucket));
        if own.len() < 2 || run.len() < own.len() * ROWS_FOR_EACH_SEARCH {
            return;
        }
        let search = |&key: &i64| {
            let Range { start, end } = guess(run.len(), &zone, &(key..=key).into());
            overlap(column.search(&(key..=key).into(), run.start + start..run.start + end), run.clone())
        };
        let found = Vec::from_iter(own.iter().map(search));
        if found.iter().map(Range::len).sum::<usize>() * PICKED_ONE_IN_MIN <= run.len() {
            let list = |picks: &mut Vec<u32>| {
                found.iter().for_each(|own| picks.extend(own.start as u32..own.end as u32))
            };
            *rows = Selection::picked(run, picks, list);
        }
    }

    pub fn in_bucket(&self, bucket: Bucket) -> &[i64] {
        let start = self.buckets.partition_point(|own| *own < bucket);
        &self.keys[start..self.buckets.partition_point(|own| *own <= bucket)]
    }
}
