//! Joins whose hot key is on the side that is only searched for matches, as in `customers LEFT JOIN shipments`.
//!
//! Cutting by the key leaves all its rows in one skew split. Cutting by rows repeats the preserved side, and no skew split
//! knows whether another found a match. So for the hot buckets an earlier fragment, which any cut suits, finds
//! out which preserved rows have one. Only the rows that are given without a partner wait for it.

use arrow::datatypes::DataType;
use berth_types::{BucketSet, Layout};
use datafusion::common::JoinType;
use datafusion::logical_expr::{Expr, Operator, binary_expr, lit};

use super::apart::only;
use super::join::smaller_first;
use super::{Distributor, Placed};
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
struct Lopsided {
    join: Join,
    /// As they decided where rows meet. The join may since have dropped some.
    keys: Vec<(Col, Col)>,
    kept: Placed,
    searched: Placed,
}

impl Distributor<'_> {
    /// The join's rows, in the same partitions, by a plan that can be cut. None if the plain one will do.
    pub(super) fn around_hot_keys(
        &mut self,
        join: &Join,
        keys: &[(Col, Col)],
        sides: [&Placed; 2],
        distribution: &Distribution,
        needed: &ColSet,
    ) -> Option<Placed> {
        let preserved = Side::of(join.kind).map(|side| side.preserved);
        (0..2).filter(|kept| preserved[*kept] && !self.options.for_export).find_map(|kept| {
            let hot =
                self.hot_buckets(sides[kept], sides[1 - kept]).filter(|_| self.may_repeat(join, sides))?;
            let lopsided = Lopsided {
                join: if kept == 0 { join.clone() } else { join.swapped() },
                keys: keys.iter().map(|&(a, b)| if kept == 0 { (a, b) } else { (b, a) }).collect(),
                kept: sides[kept].clone(),
                searched: sides[1 - kept].clone(),
            };
            self.is_held_up(&lopsided).then(|| self.apart(&lopsided, &hot, distribution, needed))?
        })
    }

    /// A bucket that is large on both sides has many keys, and is better cut by those (journal/skew.md).
    fn hot_buckets(&self, kept: &Placed, searched: &Placed) -> Option<BucketSet> {
        let Distribution::Partitions(partitions) = &searched.distribution else { return None };
        let rows = |scan: &Scan, bucket: u32| {
            scan.state.buckets.get(bucket as usize).map_or(0.0, |state| state.rows as f64)
        };
        let mean = |scan: &Scan| scan.state.rows as f64 / scan.state.buckets.len() as f64;
        let kept_scans = scans(&kept.tree);
        let swelling = |bucket| {
            kept_scans.iter().map(|scan| rows(scan, bucket) / mean(scan).max(FEW_ROWS)).fold(1.0, f64::max)
        };
        let mut hot = Vec::new();
        for scan in scans(&searched.tree).into_iter().filter(|_| partitions.is_large()) {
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

    /// Whether it is the preserved side that keeps the join from being cut well. Another key would do instead.
    fn is_held_up(&self, Lopsided { join, kept, searched, .. }: &Lopsided) -> bool {
        let gain = |kind| split::gain(&joined(join, kind, &kept.tree, &searched.tree), self.columns);
        self.options.always_split || gain(join.kind) < 0.75 * gain(JoinType::Inner)
    }

    fn apart(
        &mut self,
        lopsided: &Lopsided,
        hot: &BucketSet,
        distribution: &Distribution,
        needed: &ColSet,
    ) -> Option<Placed> {
        let Lopsided { join, kept, searched, .. } = lopsided;
        let [
            Distribution::Partitions(kept_partitions),
            Distribution::Partitions(searched_partitions),
            Distribution::Partitions(partitions),
        ] = [&kept.distribution, &searched.distribution, distribution]
        else {
            return None;
        };
        let [searched_hot, searched_rest] =
            [only(&searched.tree, hot)?, only(&searched.tree, &searched_partitions.except(hot))?];
        // Rows that were shuffled cannot be left out, and find no match in buckets that are not theirs.
        let kept_hot = only(&kept.tree, hot).unwrap_or_else(|| kept.tree.clone());
        let in_hot = |partitions: &Partitions| Partitions {
            occupied: intersect(hot, &partitions.occupied),
            ..partitions.clone()
        };
        let (is_among, matched) =
            self.matched(lopsided, &kept_hot, &searched_hot, in_hot(searched_partitions))?;

        let found = joined(&is_among, JoinType::RightSemi, &matched, &kept_hot);
        let pairs = |kind| {
            let pairs = Placed {
                tree: joined(join, kind, &kept_hot, &searched_hot),
                distribution: distribution.clone(),
            };
            pairs.with_rows(searched_hot.rows()).tree
        };
        let (mut early, mut late) = match join.kind {
            JoinType::Left => (vec![pairs(JoinType::Inner)], vec![]),
            JoinType::Full => (vec![pairs(JoinType::Right)], vec![]),
            JoinType::LeftSemi => (vec![], vec![found]),
            JoinType::LeftMark => (vec![], vec![Node::compute(found, vec![(join.mark?, lit(true))])]),
            _ => (vec![], vec![]),
        };
        let others = |kept: &Tree| joined(&is_among, JoinType::RightAnti, &matched, kept);
        let mut late_partitions = Partitions { is_late: true, ..in_hot(partitions) };
        match only(&kept.tree, &kept_partitions.except(hot)) {
            _ if join.kind == JoinType::LeftSemi => {
                early.push(smaller_first(join, &kept.tree, &searched_rest))
            }
            Some(kept_rest) => {
                early.push(smaller_first(join, &kept_rest, &searched_rest));
                late.push(joined(join, join.kind, &others(&kept_hot), &only(&searched.tree, &NONE)?));
            }
            None => {
                late.push(smaller_first(join, &others(&kept.tree), &searched_rest));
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

    /// What the join reads of each row of `near` that has a match, back in the row's own bucket. With it comes
    /// the join that finds those rows again.
    fn matched(
        &mut self,
        lopsided: &Lopsided,
        near: &Tree,
        searched: &Tree,
        hot: Partitions,
    ) -> Option<(Join, Tree)> {
        let Lopsided { join, keys, kept, .. } = lopsided;
        let Distribution::Partitions(partitions) = &kept.distribution else { return None };
        let own_keys: ColSet = keys.iter().map(|key| key.0).collect();
        let read = &own_keys | &Col::used_by(&join.conditions);
        let read: Vec<Col> = near.output.iter().copied().filter(|column| read.contains(column)).collect();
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
        let copied =
            Node::compute(near.clone(), copies.iter().map(|(copy, own)| (*copy, own.expr())).collect());
        let tree = joined(join, JoinType::LeftSemi, &copied, searched).keep(&names.iter().copied().collect());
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

/// As `join` but of another kind, with `left` in memory.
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
