//! How many rows a join gives.

use datafusion::common::JoinType;

use super::{Estimate, Values, selectivity};
use crate::tree::{Col, Join, Side};

/// An anti join is written because some rows are expected to have no match.
const UNMATCHED_MIN: f64 = 0.1;

/// The left and right values of one equality.
pub type KeyPair = (Values, Values);

/// The fraction of all pairs of rows that agree on every key.
pub fn matches(keys: &[KeyPair]) -> f64 {
    struct Link {
        origins: [Option<(Col, f64)>; 2],
        product: f64,
        largest: f64,
        /// Conditions on a key that both sides have leave them the same values.
        kept: f64,
    }
    let mut links: Vec<Link> = Vec::new();
    for (left, right) in keys {
        let values = left.domain.min(right.domain).max(left.distinct).max(right.distinct).max(1.0);
        let origins = [left.origin, right.origin];
        let kept = left.kept.max(right.kept);
        match links.iter_mut().find(|link| link.origins == origins) {
            Some(link) => {
                (link.product, link.largest, link.kept) =
                    (link.product * values, link.largest.max(values), link.kept * kept)
            }
            None => links.push(Link { origins, product: values, largest: values, kept }),
        }
    }
    // Several keys between two tables are seldom independent: mostly they are the smaller one's own key.
    let combinations = |link: &Link| match link.origins {
        [Some((_, left_rows)), Some((_, right_rows))] => {
            link.product.min(left_rows.min(right_rows) * link.kept).max(link.largest)
        }
        _ => link.largest,
    };
    1.0 / links.iter().map(combinations).product::<f64>()
}

impl Estimate {
    /// The columns of both, for judging conditions on pairs of their rows.
    pub fn beside<'a>(sides: impl IntoIterator<Item = &'a Estimate>) -> Estimate {
        let mut both = Estimate { rows: 1.0, uneven: Vec::new(), columns: Vec::new() };
        for side in sides {
            both.rows = (both.rows * side.rows).min(1e30);
            both.columns.extend(side.settled());
        }
        both
    }

    pub(super) fn of_join(join: &Join, left: &Estimate, right: &Estimate) -> Estimate {
        let mut both = Estimate::beside([left, right]);
        let keys: Vec<KeyPair> = join.keys.iter().map(|(a, b)| (left.value(a), right.value(b))).collect();
        let rest: f64 = join.conditions.iter().map(|condition| selectivity(condition, &both)).product();
        let pairs = left.rows * right.rows * matches(&keys) * rest;
        // The fraction of a side's rows with a match: no more than there are pairs, or keys to match.
        let matched = |rows: f64, own: fn(&KeyPair) -> (f64, f64)| {
            let found = keys.iter().map(own).map(|(own, other)| other / own).fold(1.0, f64::min);
            found.min(pairs / rows)
        };
        let left_matched = matched(left.rows, |(left, right)| (left.distinct, right.distinct));
        let right_matched = matched(right.rows, |(left, right)| (right.distinct, left.distinct));
        let rows = match join.kind {
            JoinType::Inner => pairs,
            JoinType::Left => pairs.max(left.rows),
            JoinType::Right => pairs.max(right.rows),
            JoinType::Full => pairs + left.rows * (1.0 - left_matched) + right.rows * (1.0 - right_matched),
            JoinType::LeftSemi => left.rows * left_matched,
            JoinType::RightSemi => right.rows * right_matched,
            // As `NOT IN` has, to look for a NULL that is seldom there.
            JoinType::LeftAnti if join.uses().is_empty() => left.rows,
            JoinType::RightAnti if join.uses().is_empty() => right.rows,
            JoinType::LeftAnti => left.rows * (1.0 - left_matched).max(UNMATCHED_MIN),
            JoinType::RightAnti => right.rows * (1.0 - right_matched).max(UNMATCHED_MIN),
            JoinType::LeftMark => left.rows,
            JoinType::RightMark => right.rows,
        };
        let sides = Side::of(join.kind);
        for ((a, b), (left, right)) in join.keys.iter().zip(keys) {
            let distinct = left.distinct.min(right.distinct);
            for (key, values, side) in [(a, left, sides[0]), (b, right, sides[1])] {
                if let Some(column) = Col::of(key).filter(|_| !side.keeps_unmatched) {
                    both.set(column, Values { distinct, null_fraction: 0.0, ..values });
                }
            }
        }
        for (side, input, other_matched) in [(sides[0], left, right_matched), (sides[1], right, left_matched)]
        {
            if side.null_extended {
                let extended = both
                    .columns
                    .iter_mut()
                    .filter(|(column, _)| input.columns.iter().any(|c| c.0 == *column));
                extended.for_each(|(_, values)| {
                    values.null_fraction = values.null_fraction.max(1.0 - other_matched)
                });
            }
        }
        both.with_rows(rows)
    }
}
