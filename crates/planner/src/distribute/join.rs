//! One join: the cheapest way to make its sides meet, and which is the build side.

use std::rc::Rc;

use berth_sql::failure::Failure;
use datafusion::common::ScalarValue;
use datafusion::common::tree_node::TreeNode;
use datafusion::logical_expr::{BinaryExpr, Expr, Operator};

use super::cost::{ENTRY_BYTES, Volume};
use super::{Distributor, Placed};
use crate::JoinStrategy;
use crate::tree::conditions::comparison;
use crate::tree::distribution::Pairing;
use crate::tree::{Aggregate, Col, ColSet, Distribution, Join, Node, Op, Route, Side, Space, Tree};

/// A table of so few rows is built in microseconds, so there is nothing to gain by trusting an estimate.
const ALWAYS_BUILT_ROWS_MAX: f64 = 2000.0;

/// A worker takes 200 levels in one fragment plan, and an operator may need two or three.
const HEIGHT_MAX: usize = 60;

/// The exchanges that bring the matching rows of a join's sides together.
#[derive(Debug, Clone)]
pub struct JoinExchanges {
    /// `None` for a side that stays.
    pub routes: [Option<Route>; 2],
    pub strategy: JoinStrategy,
    pub distribution: Distribution,
    pub cost: f64,
}

impl Distributor<'_> {
    pub(super) fn join(&mut self, mut join: Join, inputs: [Placed; 2], needed: &ColSet) -> Placed {
        let inputs = self.with_plain_keys(&mut join, inputs.map(Placed::rejoined));
        let used = needed | &join.uses();
        let inputs = inputs.map(|input| self.not_too_high(input.keep(&used)));
        let keys = join.key_columns();
        let pairing = Pairing { kind: join.kind, keys: &keys, nulls_match: join.nulls_match };
        let estimate =
            Node::new(Op::Join(join.clone()), inputs.iter().map(|input| input.tree.clone()).collect());

        let reduced = [0, 1].map(|side| self.reduced(&join, side, inputs[side].clone()));
        let exchanges = self.choose_exchanges(pairing, [reduced[0].volume(), reduced[1].volume()]);
        if let Some((join, inputs)) = self.with_key_bitmaps(&join, &inputs, needed, &exchanges) {
            let mut joined = self.join(join, inputs, needed);
            let node = Rc::make_mut(&mut joined.tree);
            node.estimate = estimate.estimate.clone();
            if let Op::Join(join) = &mut node.op {
                join.strategy = Some(JoinStrategy::Broadcast);
            }
            return joined;
        }
        join.strategy = Some(exchanges.strategy);
        let mut arrived = [0, 1].map(|side| match &exchanges.routes[side] {
            Some(route) => self.send(reduced[side].clone(), route),
            None if join.keys.is_empty() && inputs[side].distribution.as_single().is_some() => {
                Placed { distribution: inputs[side].distribution.clone(), ..reduced[side].clone() }
            }
            None => inputs[side].clone(),
        });
        let (small, large) = if inputs[0].tree.rows() < inputs[1].tree.rows() { (0, 1) } else { (1, 0) };
        arrived[large] = self.filtered(&join, large, arrived[large].clone(), &arrived[small]);
        let [left, right] = arrived;
        drop_fixed_keys(&mut join, &left.tree, &right.tree);
        let mut joined = left.each(|left| {
            right.clone().each(|right| {
                let distribution =
                    pairing.joined([&left.distribution, &right.distribution]).expect("the sides have met");
                let joined = self.around_hot_keys(&join, &keys, [&left, &right], &distribution, needed);
                let joined = joined.unwrap_or_else(|| Placed {
                    tree: self.build_side_first(&join, [&left, &right]),
                    distribution,
                });
                self.once_if_unrepeatable(joined).keep(needed)
            })
        });
        Rc::make_mut(&mut joined.tree).estimate = estimate.estimate.clone();
        joined
    }

    /// A long chain of joins goes on in a new fragment.
    fn not_too_high(&mut self, input: Placed) -> Placed {
        if input.tree.height <= HEIGHT_MAX || self.in_place {
            return input;
        }
        let tree = input.tree.clone();
        self.in_own_fragment(input, &tree)
    }

    pub(super) fn choose_exchanges(&self, pairing: Pairing, volumes: [Volume; 2]) -> JoinExchanges {
        let exchanges = |(routes, strategy): ([Option<Route>; 2], JoinStrategy)| {
            let arrivals = [0, 1].map(|side| routes[side].as_ref().map(Route::arrival));
            let distribution = pairing
                .joined([0, 1].map(|side| arrivals[side].as_ref().unwrap_or(volumes[side].distribution)))?;
            let cost = (0..2)
                .map(|side| self.costs.bring(volumes[side], routes[side].as_ref(), &distribution))
                .sum();
            Some(JoinExchanges { routes, strategy, distribution, cost })
        };
        let in_place = exchanges(([None, None], JoinStrategy::Colocated));
        if let Some(free) =
            in_place.as_ref().filter(|exchanges| exchanges.cost == 0.0 && self.options.join.is_none())
        {
            return free.clone();
        }
        let unforced = |JoinExchanges { routes, strategy, .. }: &JoinExchanges| {
            let is_as_if_small = self.options.always_split
                && !self.options.for_export
                && routes.iter().all(|it| *it == Some(Route::Gather));
            self.options.join.is_some_and(|forced| forced != *strategy || is_as_if_small)
        };
        let all = in_place.into_iter().chain(moves(pairing, volumes).into_iter().filter_map(exchanges));
        all.min_by(|a, b| unforced(a).cmp(&unforced(b)).then(a.cost.total_cmp(&b.cost)))
            .expect("any two sides can be gathered")
    }

    /// Builds on the side that is smaller in one run. A run has all of a replicated table, and maybe few
    /// rows of a far larger one. A broadcast's table serves all the runs of a worker.
    fn build_side_first(&self, join: &Join, sides @ [left, right]: [&Placed; 2]) -> Tree {
        let is_large = |side: &&Placed| {
            side.distribution == Distribution::Replicated && side.tree.rows() > ALWAYS_BUILT_ROWS_MAX
        };
        if let Some(side) = in_narrower_window(join, [&left.tree, &right.tree]) {
            return joined(join, &left.tree, &right.tree, side == 0);
        }
        if join.keys.is_empty() || !sides.iter().any(is_large) {
            return smaller_first(join, &left.tree, &right.tree);
        }
        let is_broadcast =
            sides.iter().any(|side| is_large(side) && matches!(side.tree.op, Op::Exchange { .. }));
        let weights = sides.map(|side| {
            weight(&side.tree) * self.costs.part_beside_one_table(&side.distribution, is_broadcast)
        });
        joined(join, &left.tree, &right.tree, weights[0] <= weights[1])
    }

    /// Computes the keys that are expressions, so that rows can be routed by them.
    fn with_plain_keys(&mut self, join: &mut Join, [left, right]: [Placed; 2]) -> [Placed; 2] {
        let mut values = [Vec::new(), Vec::new()];
        let mut keys: Vec<_> =
            join.keys.iter_mut().flat_map(|(left, right)| [(0, left), (1, right)]).collect();
        if keys.is_empty() {
            // What a nested loop compares is computed for each row, and not for each pair of rows.
            for operand in join.conditions.iter_mut().flat_map(compared) {
                if !self.is_safe_early(operand) {
                    continue;
                }
                let used = Col::used_by([&*operand]);
                let side = [&left, &right].iter().position(|side| !used.is_empty() && side.tree.has(&used));
                keys.extend(side.map(|side| (side, operand)));
            }
        }
        for (side, key) in keys {
            if Col::of(key).is_none() {
                let column = self.columns.add_for(key).expect("the key was typed when it was bound");
                values[side].push((column, std::mem::replace(key, column.expr())));
            }
        }
        [self.compute(left, &values[0]), self.compute(right, &values[1])]
    }

    /// Whether it may be computed for rows that are in no pair. Sums fail only at the very ends of their types.
    fn is_safe_early(&self, value: &Expr) -> bool {
        const SUMS: [&str; 7] =
            ["+", "-", "date_pli", "date_part", "exact_date_part", "date_trunc", "duration_in_days"];
        let is_sum = |part: &Expr| match part {
            Expr::Cast(cast) => cast.field.data_type().is_temporal(),
            Expr::BinaryExpr(sum) => matches!(sum.op, Operator::Plus | Operator::Minus),
            Expr::ScalarFunction(call) => SUMS.contains(&call.name()),
            _ => false,
        };
        let is_safe = |part: &Expr| match Failure::of_part(part, self.columns) {
            Failure::Never => true,
            Failure::ByOverflow => is_sum(part),
            Failure::Maybe => false,
        };
        value.exists(|part| Ok(!is_safe(part))).is_ok_and(|found| !found)
    }

    /// The side as it would be sent: without the rows that cannot change the join's output.
    fn reduced(&self, join: &Join, side: usize, mut input: Placed) -> Placed {
        let role = Side::of(join.kind)[side];
        let mut keys: Vec<Col> = join.key_columns().iter().map(|key| [key.0, key.1][side]).collect();
        keys.sort_unstable();
        keys.dedup();
        let nullable = keys.iter().filter(|key| input.tree.estimate.column(**key).null_fraction > 0.0);
        let present: Vec<Expr> = nullable.map(|key| key.expr().is_not_null()).collect();
        if !join.nulls_match && !role.keeps_unmatched && !present.is_empty() {
            input = input.each(|arm| arm.then(Op::Filter(present.clone())));
        }
        if join.gives_side(side) || !join.conditions.is_empty() {
            return input;
        }
        // Only whether a key is there matters, not how often.
        if keys.is_empty() {
            return input.each(|arm| arm.then(Op::Limit { skip: 0, fetch: Some(1), early: true }));
        }
        let distinct = Aggregate::new(keys, vec![]);
        let fewer = input.clone().each(|arm| self.partial(arm, &distinct));
        match fewer.tree.rows() < input.tree.rows() / 2.0 {
            true => Placed { distribution: input.distribution.clone(), ..fewer },
            false => input,
        }
    }
}

fn compared(condition: &mut Expr) -> Vec<&mut Expr> {
    use Operator::{Gt, GtEq, Lt, LtEq};
    match (condition.is_volatile(), condition) {
        (false, Expr::BinaryExpr(BinaryExpr { left, op: Lt | LtEq | Gt | GtEq, right })) => vec![left, right],
        _ => vec![],
    }
}

/// Every way of moving rows that might make the sides meet.
fn moves(pairing: Pairing, volumes: [Volume; 2]) -> Vec<([Option<Route>; 2], JoinStrategy)> {
    let mut moves = Vec::new();
    for (stays, volume) in volumes.iter().enumerate() {
        let mut add = |route, strategy| {
            let mut routes = [None, None];
            routes[1 - stays] = Some(route);
            moves.push((routes, strategy));
        };
        if let Distribution::Partitions(partitions) = volume.distribution
            && let Some(route) = pairing.route_to(stays, partitions)
        {
            add(
                route,
                if partitions.space == Space::Hash {
                    JoinStrategy::Shuffle
                } else {
                    JoinStrategy::BucketShuffle
                },
            );
        }
        if matches!(volume.distribution, Distribution::Partitions(_) | Distribution::Arms(_)) {
            add(Route::Broadcast, JoinStrategy::Broadcast);
        }
        add(Route::Gather, JoinStrategy::Broadcast);
    }
    if !pairing.keys.is_empty() {
        let (left, right) = pairing.keys.iter().copied().unzip();
        moves.push((
            [left, right].map(|by| Some(Route::Partitions { space: Space::Hash, by })),
            JoinStrategy::Shuffle,
        ));
    }
    moves.push(([Some(Route::Gather), Some(Route::Gather)], JoinStrategy::Shuffle));
    moves
}

/// A key that has one value on both sides has said where the rows meet, and tells none of them apart.
fn drop_fixed_keys(join: &mut Join, left: &Node, right: &Node) {
    let varies =
        |(a, b): &(Expr, Expr)| fixed_value(left, a).is_none_or(|value| fixed_value(right, b) != Some(value));
    if join.keys.iter().any(varies) {
        join.keys.retain(varies);
    }
}

fn fixed_value<'a>(tree: &'a Node, key: &Expr) -> Option<&'a ScalarValue> {
    let column = Col::of(key)?;
    let side = tree.inputs.iter().position(|input| input.output.contains(&column));
    match &tree.op {
        Op::Scan(scan) => {
            let mut comparisons = scan.enforced.iter().filter_map(comparison);
            comparisons.find(|(subject, op, _)| *subject == key && *op == Operator::Eq).map(|found| found.2)
        }
        Op::Filter(_) | Op::Compute(_) => fixed_value(&tree.inputs[side?], key),
        Op::Join(join) if join.gives_side(side?) && !Side::of(join.kind)[side?].null_extended => {
            fixed_value(&tree.inputs[side?], key)
        }
        _ => None,
    }
}

/// The side of a join of two tables of facts that had better be read first, though it may be the larger.
///
/// Ids mostly grow with time. So the keys of a short window rule out most files of the other table, and the executor still
/// builds on whichever side is then smaller.
fn in_narrower_window(join: &Join, sides: [&Tree; 2]) -> Option<usize> {
    /// To hold a row and to list its keys takes as long as to scan this many.
    const HELD_OVER_SCANNED: f64 = 6.0;
    let [Some(left), Some(right)] = sides.map(|side| {
        let scans = side.leaves().into_iter().filter_map(|leaf| match &leaf.op {
            Op::Scan(scan) => Some(scan),
            _ => None,
        });
        scans.max_by(|a, b| a.rows().total_cmp(&b.rows())).filter(|it| it.state.table.partitioning.is_some())
    }) else {
        return None;
    };
    let first = usize::from(right.fraction_read() < left.fraction_read());
    let (own, other) = if first == 0 { (left, right) } else { (right, left) };
    let spared = other.rows_read() - other.rows() * own.fraction_read();
    let more_held = (sides[first].rows() - sides[1 - first].rows()).max(0.0);
    (join.strategy == Some(JoinStrategy::Colocated)
        && !Side::of(join.kind)[1 - first].keeps_unmatched
        && spared > HELD_OVER_SCANNED * more_held + other.rows_read() / 2.0)
        .then_some(first)
}

fn weight(side: &Tree) -> f64 {
    side.rows() * (ENTRY_BYTES + side.row_bytes())
}

pub(super) fn smaller_first(join: &Join, left: &Tree, right: &Tree) -> Tree {
    joined(join, left, right, weight(left) <= weight(right))
}

fn joined(join: &Join, left: &Tree, right: &Tree, builds_left: bool) -> Tree {
    if builds_left {
        return Node::new(Op::Join(join.clone()), vec![left.clone(), right.clone()]);
    }
    Node::new(Op::Join(join.swapped()), vec![right.clone(), left.clone()])
}
