//! Drops the rows of a join's large side that the small side cannot match, before they are grouped or sent.
//!
//! The filter is a semi join with the small side's keys, broadcast. That moves no row of the large side, so
//! it can go anywhere below where the keys have the same values. Only one that cannot fail goes where rows are hidden, since
//! the executor may choose the small side's rows by the keys of those.

use std::rc::Rc;

use datafusion::common::JoinType;
use datafusion::logical_expr::Expr;

use super::cost::Volume;
use super::{Distributor, Placed};
use crate::JoinStrategy;
use crate::options::Pass;
use crate::tree::barrier::is_leakproof;
use crate::tree::{Aggregate, Col, ColSet, Columns, Distribution, Join, Node, Op, Route, Side, Tree};

/// A filter adds a stage that the large side must wait for, and its estimate may be wrong.
const RETURN_MIN: f64 = 2.0;

struct Filter {
    /// The small side's keys, replicated.
    allowed: Tree,
    /// Each of those, and the large side's column that must equal it.
    keys: Vec<(Col, Col)>,
    /// The large side's one key, if the filter computes it, and the part of the rows that pass.
    computed: Option<((Col, Expr), f64)>,
}

impl Filter {
    fn is_leakproof(&self, columns: &Columns) -> bool {
        self.allowed.is_leakproof(columns)
            && self.computed.iter().all(|((_, value), _)| is_leakproof(value, columns))
    }

    /// Of the large side.
    fn reads(&self) -> ColSet {
        match &self.computed {
            Some(((_, value), _)) => Col::used_by([value]),
            None => self.keys.iter().map(|(_, own)| *own).collect(),
        }
    }
}

/// A tree with the filter somewhere in it.
struct Filtered {
    tree: Tree,
    /// The fraction of its rows that are left.
    kept: f64,
    gain: f64,
}

impl Distributor<'_> {
    /// `large` is side number `side`. Both are as they arrive at the join, so a side that is sent is made once.
    pub(super) fn filtered(&mut self, join: &Join, side: usize, large: Placed, small: &Placed) -> Placed {
        let is_forced = self.options.join_filters == Some(true);
        if !self.options.runs(Pass::JoinFilters)
            || Side::of(join.kind)[side].keeps_unmatched
            || join.nulls_match
            || join.keys.is_empty()
            || !is_forced && small.tree.rows() * RETURN_MIN > large.tree.rows()
            || !self.is_same_each_time(&small.tree)
        {
            return large;
        }
        let pairs = join.key_columns().into_iter().map(|(a, b)| if side == 0 { (a, b) } else { (b, a) });
        let (own, other): (Vec<Col>, Vec<Col>) = pairs.unzip();
        let copies: Vec<_> = other.iter().map(|key| (self.columns.add_copy(*key), key.expr())).collect();
        let names: Vec<Col> = copies.iter().map(|(copy, _)| *copy).collect();
        let mut allowed = self.compute(small.clone(), &copies).keep(&names.iter().copied().collect());
        let mut cost = 0.0;
        if allowed.distribution != Distribution::Replicated {
            let distinct = allowed.each(|arm| self.partial(arm, &Aggregate::new(names.clone(), vec![])));
            cost = self.costs.again(&small.tree)
                + self.costs.bring(distinct.volume(), Some(&Route::Broadcast), &large.distribution);
            allowed = self.send(distinct, &Route::Broadcast);
        }
        let filter =
            Filter { allowed: allowed.tree, keys: names.into_iter().zip(own).collect(), computed: None };
        match self.below(&large.tree, &filter, None) {
            Some(Filtered { tree, gain, .. }) if is_forced || gain > RETURN_MIN * cost => {
                Placed { tree, ..large }
            }
            _ => large,
        }
    }

    /// `rows`, but perhaps without those whose `value` is not in a column of a broadcast. About this `part` of them have one.
    pub(super) fn filtered_early(
        &mut self,
        rows: Placed,
        (sent, key): (&Tree, Col),
        value: Expr,
        part: f64,
    ) -> Placed {
        let (allowed, own) = (sent.clone().keep(&[key].into()), self.add_for(&value));
        let filter = Filter { allowed, keys: vec![(key, own)], computed: Some(((own, value), part)) };
        rows.each(|arm| match self.below(&arm.tree, &filter, Some(&arm.distribution)) {
            Some(Filtered { tree, .. }) => Placed { tree, ..arm },
            None => arm,
        })
    }

    /// The best place at or below `tree`. Once past an exchange, `fragment` is the distribution of the one it is in.
    fn below(&self, tree: &Tree, filter: &Filter, fragment: Option<&Distribution>) -> Option<Filtered> {
        let here = fragment
            .filter(|_| !tree.has_states() && tree.has(&filter.reads()))
            .filter(|_| tree.untested().is_empty() || filter.is_leakproof(self.columns))
            .map(|distribution| self.on_top(tree, filter, distribution));
        let deeper = self.in_inputs(tree, filter, fragment);
        here.into_iter().chain(deeper).max_by(|a, b| a.gain.total_cmp(&b.gain))
    }

    fn on_top(&self, tree: &Tree, filter: &Filter, distribution: &Distribution) -> Filtered {
        let join = Join {
            kind: JoinType::RightSemi,
            mark: None,
            keys: filter.keys.iter().map(|(allowed, own)| (allowed.expr(), own.expr())).collect(),
            nulls_match: false,
            conditions: vec![],
            strategy: Some(JoinStrategy::Broadcast),
        };
        let with_key =
            Node::compute(tree.clone(), filter.computed.iter().map(|(key, _)| key.clone()).collect());
        let mut semi = Node::new(Op::Join(join), vec![filter.allowed.clone(), with_key]);
        if let Some((_, part)) = filter.computed {
            let node = Rc::make_mut(&mut semi);
            (node.output, node.estimate) =
                (tree.output.clone(), tree.estimate.clone().with_rows(part * tree.rows()));
        }
        let cost = self
            .costs
            .filter(filter.allowed.rows(), Volume { distribution, rows: tree.rows(), row_bytes: 0.0 });
        Filtered { kept: semi.rows() / tree.rows(), tree: semi, gain: -cost }
    }

    fn in_inputs(&self, tree: &Tree, filter: &Filter, fragment: Option<&Distribution>) -> Option<Filtered> {
        let keys = filter.reads();
        let are_among = |columns: &[Col]| keys.iter().all(|own| columns.contains(own));
        let (inputs, fragment) = match &tree.op {
            // The ranges' totals are read from the same exchange.
            Op::Exchange { route: Route::Ranges { .. }, .. } => return None,
            Op::Exchange { from, .. } if !self.is_shared(tree) => (0..1, Some(from)),
            Op::Filter(_) | Op::Compute(_) if tree.inputs[0].has(&keys) || !tree.has(&keys) => {
                (0..1, fragment)
            }
            Op::Aggregate(aggregate) if aggregate.sets.is_none() && are_among(&aggregate.groups) => {
                (0..1, fragment)
            }
            Op::Window(window) if are_among(&window.partition) => (0..1, fragment),
            Op::Guard(_) if filter.is_leakproof(self.columns) => (0..1, fragment),
            Op::Union => (0..tree.inputs.len(), fragment),
            Op::Join(join) => {
                let sides = Side::of(join.kind);
                let is_passed_on = |side: usize| join.gives_side(side) && !sides[side].null_extended;
                let side = (0..2).find(|side| is_passed_on(*side) && tree.inputs[*side].has(&keys))?;
                (side..side + 1, fragment)
            }
            _ => return None,
        };
        let mut node = Node::clone(tree);
        let (mut kept, mut gain) = (0.0, 0.0);
        for input in &mut node.inputs[inputs.clone()] {
            let filtered = self.below(input, filter, fragment)?;
            kept += filtered.kept / inputs.len() as f64;
            gain += filtered.gain + (1.0 - filtered.kept) * self.costs.taking(&tree.op, input);
            *input = filtered.tree;
        }
        if let Op::Guard(_) = node.op {
            node.op = Op::guard_of(&node.inputs[0], self.columns);
        }
        node.estimate = node.estimate.with_rows(tree.rows() * kept);
        Some(Filtered { tree: Rc::new(node), kept, gain })
    }

    /// Whether a second evaluation gives the same rows, even if a later filter makes its exchanges anew.
    pub(super) fn is_same_each_time(&self, tree: &Node) -> bool {
        self.is_shared(tree)
            || tree.op.is_repeatable(self.columns)
                && tree.inputs.iter().all(|input| self.is_same_each_time(input))
    }

    fn is_shared(&self, tree: &Node) -> bool {
        fn reads(shared: &Node, source: &Tree) -> bool {
            match shared.op {
                Op::Union => shared.inputs.iter().any(|arm| reads(arm, source)),
                _ => Rc::ptr_eq(&shared.inputs[0], source),
            }
        }
        matches!(tree.op, Op::Exchange { .. })
            && self.shared.values().any(|shared| reads(&shared.tree, &tree.inputs[0]))
    }
}
