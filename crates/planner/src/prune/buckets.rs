//! The buckets that can hold a row that passes a filter.

use berth_types::{BucketSet, Layout, hash};
use datafusion::common::ScalarValue;
use datafusion::logical_expr::{BinaryExpr, Expr, Operator};

use crate::tree::conditions::{comparison, membership};
use crate::tree::{Columns, Scan};

/// So many keys reach nearly every bucket anyway.
const KEYS_MAX: usize = 50_000;

/// Some of a bucket key's values. `None` stands for any.
type Key<'a> = Vec<Option<&'a ScalarValue>>;

pub fn matching(scan: &Scan, conditions: &[Expr], columns: &Columns) -> BucketSet {
    let Layout::Bucketed { key, buckets } = &scan.state.table.layout else { return BucketSet::All };
    let finder = Finder { scan, key, columns };
    let keys = conditions.iter().fold(finder.any(), |keys, condition| both(keys, finder.keys(condition)));
    let bucket = |key: &Key| {
        let values = key.iter().map(|value| (*value)?.to_array().ok()).collect::<Option<Vec<_>>>()?;
        Some(hash::bucket(hash::rows(&values, 1).ok()?[0], *buckets))
    };
    let Some(mut found) = together(&keys, *buckets).or_else(|| keys.iter().map(bucket).collect()) else {
        return BucketSet::All;
    };
    found.sort_unstable();
    found.dedup();
    BucketSet::Only(found)
}

/// The bucket of each, if each part of the key has values of one type.
fn together(keys: &[Key], buckets: u32) -> Option<Vec<u32>> {
    let column = |part: usize| {
        let kind = keys[0][part]?.data_type();
        let values = keys.iter().map(|key| key[part].filter(|value| value.data_type() == kind).cloned());
        ScalarValue::iter_to_array(values.collect::<Option<Vec<_>>>()?).ok()
    };
    let columns = (0..keys.first()?.len()).map(column).collect::<Option<Vec<_>>>()?;
    Some(hash::rows(&columns, keys.len()).ok()?.into_iter().map(|hash| hash::bucket(hash, buckets)).collect())
}

struct Finder<'a> {
    scan: &'a Scan,
    key: &'a [usize],
    columns: &'a Columns,
}

impl<'a> Finder<'a> {
    /// Every row for which `condition` is true has one of these keys.
    fn keys(&self, condition: &'a Expr) -> Vec<Key<'a>> {
        match condition {
            Expr::BinaryExpr(BinaryExpr { left, op: Operator::And, right }) => {
                both(self.keys(left), self.keys(right))
            }
            Expr::BinaryExpr(BinaryExpr { left, op: Operator::Or, right }) => {
                let mut keys = self.keys(left);
                keys.extend(self.keys(right));
                if keys.iter().any(|key| key.iter().all(Option::is_none)) { self.any() } else { keys }
            }
            Expr::IsNull(subject) => self.among(subject, vec![&ScalarValue::Null]),
            _ => match (membership(condition), comparison(condition)) {
                (Some((subject, values)), _) => self.among(subject, values),
                (_, Some((subject, Operator::IsNotDistinctFrom, value))) => self.among(subject, vec![value]),
                _ => self.any(),
            },
        }
    }

    fn among(&self, subject: &Expr, values: Vec<&'a ScalarValue>) -> Vec<Key<'a>> {
        let column = self.columns.unchanged(subject);
        let scanned = self.scan.columns.iter().find(|(scanned, _)| Some(*scanned) == column);
        let Some((_, position)) = scanned.filter(|(_, position)| self.key.contains(position)) else {
            return self.any();
        };
        let key = |value| self.key.iter().map(|part| (part == position).then_some(value)).collect();
        values.into_iter().map(key).collect()
    }

    fn any(&self) -> Vec<Key<'a>> {
        vec![vec![None; self.key.len()]]
    }
}

fn both<'a>(a: Vec<Key<'a>>, b: Vec<Key<'a>>) -> Vec<Key<'a>> {
    let is_any = |keys: &[Key]| matches!(keys, [only] if only.iter().all(Option::is_none));
    if is_any(&a) && b.len() <= KEYS_MAX || is_any(&b) && a.len() <= KEYS_MAX {
        return if is_any(&a) { b } else { a };
    }
    if a.len() * b.len() > KEYS_MAX {
        return if a.len() < b.len() { a } else { b };
    }
    let merge = |a: &Key<'a>, b: &Key<'a>| {
        let parts = a.iter().zip(b).map(|parts| match parts {
            (Some(a), Some(b)) if surely_differ(a, b) => None,
            (a, b) => Some(a.or(*b)),
        });
        parts.collect::<Option<Key>>()
    };
    a.iter().flat_map(|a| b.iter().filter_map(move |b| merge(a, b))).collect()
}

fn surely_differ(a: &ScalarValue, b: &ScalarValue) -> bool {
    let kind = a.data_type();
    kind == b.data_type() && !kind.is_floating() && a != b
}
