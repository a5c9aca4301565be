//! Skew splitting for an outer, semi, anti or mark join whose hot key is on the *inner* side: the one that is not
//! preserved, as `shipments` in `customers LEFT JOIN shipments`.
//!
//! Splitting by the key leaves all the hot key's rows in one skew split. Splitting the inner side by rows repeats
//! the preserved side, and no skew split knows whether another found a match. So the join becomes a union, whose
//! large arms can be split by rows. For a left join:
//!
//! ```text
//!  matched = the distinct keys of (customers SEMI JOIN shipments)    hot buckets, in a fragment of its own
//!
//!  customers INNER JOIN shipments                                    hot buckets
//!  customers LEFT JOIN shipments                                     the other buckets
//!  customers ANTI JOIN matched, extended with NULLs                  hot buckets
//! ```
//!
//! Only the last arm waits for `matched`, and so is called *late*. If the preserved side comes from a shuffle,
//! which cannot leave buckets out, the other buckets wait with it.
//!
//! Invariant: a preserved row counts as unmatched only after every skew split of its bucket has been heard from.
//!
//! Both sides are read more than once. So the plain join is kept if a side or a condition is volatile, if the sides
//! have many operators, or if the join reads a preserved column whose equal values can differ, as 0.0 and -0.0 do.

use arrow::datatypes::DataType;
use berth_types::{BucketSet, Layout};
use datafusion::common::JoinType;
use datafusion::logical_expr::{Expr, Operator, binary_expr, lit};

use super::join::smaller_first;
use super::large_buckets::only;
use super::{Distributor, Placed};
use crate::options::Pass;
use crate::tree::distribution::{NONE, Pairing, Partitions};
use crate::tree::{Aggregate, Col, ColSet, Distribution, Join, Node, Op, Scan, Side, Tree, intersect};
use crate::{JoinStrategy, split};

/// Keys are hashed, so a bucket only gets this much larger than the mean through a few of them.
const HOT_OVER_MEAN: f64 = 8.0;
/// One core joins fewer rows sooner than a further stage would run.
const HOT_ROWS_MIN: f64 = 1_000_000.0;
/// A preserved side with no more than this in a bucket is cheap to repeat, whatever its other buckets have.
const FEW_ROWS: f64 = 1000.0;
/// The preserved side is planned three times over, and a chain of such joins would triple the plan at each.
const OPERATORS_MAX: usize = 64;

/// A join, turned so that its preserved side is on the left.
struct SkewedJoin {
    join: Join,
    /// As they decided where rows meet. The join may since have dropped some.
    keys: Vec<(Col, Col)>,
    preserved: Placed,
    inner: Placed,
}

impl Distributor<'_> {
    /// The join's rows, in the same partitions, by a plan that can be split. None if the plain one will do.
    pub(super) fn around_hot_keys(
        &mut self,
        join: &Join,
        keys: &[(Col, Col)],
        sides: [&Placed; 2],
        distribution: &Distribution,
        needed: &ColSet,
    ) -> Option<Placed> {
        let is_preserved = Side::of(join.kind).map(|side| side.preserved);
        (0..2).filter(|preserved| is_preserved[*preserved] && self.options.runs(Pass::HotSides)).find_map(
            |preserved| {
                let hot = self
                    .hot_buckets(sides[preserved], sides[1 - preserved])
                    .filter(|_| self.may_repeat(join, sides))?;
                let skewed = SkewedJoin {
                    join: if preserved == 0 { join.clone() } else { join.swapped() },
                    keys: keys.iter().map(|&(a, b)| if preserved == 0 { (a, b) } else { (b, a) }).collect(),
                    preserved: sides[preserved].clone(),
                    inner: sides[1 - preserved].clone(),
                };
                self.split_is_blocked(&skewed)
                    .then(|| self.split_hot_buckets(&skewed, &hot, distribution, needed))?
            },
        )
    }

    /// A bucket that is large on both sides has many keys, and is better split by those (journal/skew.md).
    fn hot_buckets(&self, preserved: &Placed, inner: &Placed) -> Option<BucketSet> {
        let Distribution::Partitions(partitions) = &inner.distribution else { return None };
        let rows = |scan: &Scan, bucket: u32| {
            scan.state.buckets.get(bucket as usize).map_or(0.0, |state| state.rows as f64)
        };
        let mean = |scan: &Scan| scan.state.rows as f64 / scan.state.buckets.len() as f64;
        let preserved_scans = scans(&preserved.tree);
        let swelling = |bucket| {
            preserved_scans
                .iter()
                .map(|scan| rows(scan, bucket) / mean(scan).max(FEW_ROWS))
                .fold(1.0, f64::max)
        };
        let mut hot = Vec::new();
        for scan in scans(&inner.tree).into_iter().filter(|_| partitions.is_large()) {
            let (mean, least) = (mean(scan), HOT_ROWS_MIN / scan.fraction_read());
            let is_hot = |bucket: u32| match rows(scan, bucket) {
                rows if self.options.always_split => rows >= mean,
                rows => rows >= least && rows >= HOT_OVER_MEAN * mean * swelling(bucket),
            };
            let is_read = |bucket: u32| scan.buckets.contains(bucket) && partitions.occupied.contains(bucket);
            hot.extend(
                (0..scan.state.buckets.len() as u32).filter(|bucket| is_hot(*bucket) && is_read(*bucket)),
            );
        }
        hot.sort_unstable();
        hot.dedup();
        (!hot.is_empty()).then_some(BucketSet::Only(hot))
    }

    fn may_repeat(&self, join: &Join, sides: [&Placed; 2]) -> bool {
        let mut pending = Vec::from(sides.map(|side| &side.tree));
        for _ in 0..OPERATORS_MAX {
            let Some(node) = pending.pop() else { break };
            pending.extend(&node.inputs);
        }
        pending.is_empty()
            && !join.conditions.iter().any(Expr::is_volatile)
            && sides.iter().all(|side| self.is_same_each_time(&side.tree))
    }

    /// Whether it is the preserved side that keeps the join from being split well. Another key would do instead.
    fn split_is_blocked(&self, SkewedJoin { join, preserved, inner, .. }: &SkewedJoin) -> bool {
        let gain = |kind| split::gain(&joined(join, kind, &preserved.tree, &inner.tree), self.columns);
        self.options.always_split || gain(join.kind) < 0.75 * gain(JoinType::Inner)
    }

    fn split_hot_buckets(
        &mut self,
        skewed: &SkewedJoin,
        hot: &BucketSet,
        distribution: &Distribution,
        needed: &ColSet,
    ) -> Option<Placed> {
        let SkewedJoin { join, preserved, inner, .. } = skewed;
        let [
            Distribution::Partitions(preserved_partitions),
            Distribution::Partitions(inner_partitions),
            Distribution::Partitions(partitions),
        ] = [&preserved.distribution, &inner.distribution, distribution]
        else {
            return None;
        };
        let [inner_hot, inner_rest] =
            [only(&inner.tree, hot)?, only(&inner.tree, &inner_partitions.except(hot))?];
        // Rows that were shuffled cannot be left out, and find no match in buckets that are not theirs.
        let preserved_hot = only(&preserved.tree, hot).unwrap_or_else(|| preserved.tree.clone());
        let in_hot = |partitions: &Partitions| Partitions {
            occupied: intersect(hot, &partitions.occupied),
            ..partitions.clone()
        };
        let (is_among, matched) =
            self.matched(skewed, &preserved_hot, &inner_hot, in_hot(inner_partitions))?;

        let found = joined(&is_among, JoinType::RightSemi, &matched, &preserved_hot);
        let pairs = |kind| {
            let pairs = Placed {
                tree: joined(join, kind, &preserved_hot, &inner_hot),
                distribution: distribution.clone(),
            };
            pairs.with_rows(inner_hot.rows()).tree
        };
        let (mut early, mut late) = match join.kind {
            JoinType::Left => (vec![pairs(JoinType::Inner)], vec![]),
            JoinType::Full => (vec![pairs(JoinType::Right)], vec![]),
            JoinType::LeftSemi => (vec![], vec![found]),
            JoinType::LeftMark => (vec![], vec![Node::compute(found, vec![(join.mark?, lit(true))])]),
            _ => (vec![], vec![]),
        };
        let others = |preserved: &Tree| joined(&is_among, JoinType::RightAnti, &matched, preserved);
        let mut late_partitions = Partitions { is_late: true, ..in_hot(partitions) };
        match only(&preserved.tree, &preserved_partitions.except(hot)) {
            _ if join.kind == JoinType::LeftSemi => {
                early.push(smaller_first(join, &preserved.tree, &inner_rest))
            }
            Some(preserved_rest) => {
                early.push(smaller_first(join, &preserved_rest, &inner_rest));
                late.push(joined(join, join.kind, &others(&preserved_hot), &only(&inner.tree, &NONE)?));
            }
            None => {
                late.push(smaller_first(join, &others(&preserved.tree), &inner_rest));
                late_partitions = partitions.clone();
            }
        }
        // In this order the fragment that the late arm waits for is placed first, and the others make way for it.
        let arms = [(late, Distribution::Partitions(late_partitions)), (early, distribution.clone())].map(
            |(trees, distribution)| {
                trees
                    .into_iter()
                    .map(move |tree| Placed { tree, distribution: distribution.clone() }.keep(needed))
            },
        );
        Some(Placed::union(arms.into_iter().flatten().collect()))
    }

    /// What the join reads of each row of `preserved_hot` that has a match, back in the row's own bucket. With it comes
    /// the join that finds those rows again.
    fn matched(
        &mut self,
        skewed: &SkewedJoin,
        preserved_hot: &Tree,
        inner: &Tree,
        hot: Partitions,
    ) -> Option<(Join, Tree)> {
        let SkewedJoin { join, keys, preserved, .. } = skewed;
        let Distribution::Partitions(partitions) = &preserved.distribution else { return None };
        let own_keys: ColSet = keys.iter().map(|key| key.0).collect();
        let read = &own_keys | &Col::used_by(&join.conditions);
        let read: Vec<Col> =
            preserved_hot.output.iter().copied().filter(|column| read.contains(column)).collect();
        if !read.iter().all(|column| equal_means_same(self.columns.kind(*column))) {
            return None;
        }
        let copies: Vec<(Col, Col)> = read.iter().map(|own| (self.columns.add_copy(*own), *own)).collect();
        let (key_copies, others): (Vec<_>, Vec<_>) =
            copies.iter().partition(|(_, own)| own_keys.contains(own));
        let same =
            |(copy, own): &(Col, Col)| binary_expr(copy.expr(), Operator::IsNotDistinctFrom, own.expr());
        let is_among = Join {
            keys: key_copies.iter().map(|(copy, own): &(Col, Col)| (copy.expr(), own.expr())).collect(),
            conditions: others.iter().map(same).collect(),
            strategy: Some(JoinStrategy::BucketShuffle),
            ..join.clone()
        };
        let pairing = Pairing { kind: JoinType::RightSemi, keys: &key_copies, nulls_match: join.nulls_match };
        let route = pairing.route_to(1, partitions)?;

        let names: Vec<Col> = copies.iter().map(|(copy, _)| *copy).collect();
        let copied = Node::compute(
            preserved_hot.clone(),
            copies.iter().map(|(copy, own)| (*copy, own.expr())).collect(),
        );
        let tree = joined(join, JoinType::LeftSemi, &copied, inner).keep(&names.iter().copied().collect());
        let found = Placed { tree, distribution: Distribution::Partitions(hot).within(&[]) };
        let distinct = self.partial(found, &Aggregate::new(names, vec![]));
        Some((is_among, self.send(distinct, &route).tree))
    }
}

/// Those of bucketed tables, in the tree's own fragment.
fn scans(tree: &Node) -> Vec<&Scan> {
    match &tree.op {
        Op::Scan(scan) if scan.state.table.layout != Layout::Replicated => vec![scan],
        Op::Exchange { .. } => vec![],
        _ => tree.inputs.iter().flat_map(|input| scans(input)).collect(),
    }
}

/// As `join` but of another kind, with `left` as the build side.
fn joined(join: &Join, kind: JoinType, left: &Tree, right: &Tree) -> Tree {
    let mark = join.mark.filter(|_| kind == join.kind);
    Node::new(Op::Join(Join { kind, mark, ..join.clone() }), vec![left.clone(), right.clone()])
}

/// A condition can tell 0.0 from -0.0, and a day from 24 hours, though they are equal.
fn equal_means_same(kind: &DataType) -> bool {
    kind.is_integer()
        || kind.is_decimal()
        || kind.is_string()
        || matches!(kind, DataType::Boolean | DataType::Date32 | DataType::Timestamp(..))
}
