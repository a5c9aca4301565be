//! The buckets that two scans both read, and those that either does.

use berth_types::BucketSet;

pub fn intersect(a: &BucketSet, b: &BucketSet) -> BucketSet {
    match (a, b) {
        (BucketSet::All, other) => other.clone(),
        (BucketSet::Only(some), other) => {
            BucketSet::Only(some.iter().copied().filter(|bucket| other.contains(*bucket)).collect())
        }
    }
}

pub fn unite(a: &BucketSet, b: &BucketSet) -> BucketSet {
    let (BucketSet::Only(a), BucketSet::Only(b)) = (a, b) else { return BucketSet::All };
    let mut all = [a.as_slice(), b].concat();
    all.sort_unstable();
    all.dedup();
    BucketSet::Only(all)
}
