//! Where only the first rows of an order are wanted, the others are dropped before they are joined or sorted.

use datafusion::common::JoinType;
use datafusion::logical_expr::{Expr, Operator, binary_expr, lit, when};

use super::{Rewriter, computed};
use crate::options::Pass;
use crate::rollups::rollup::Function;
use crate::tree::{Aggregate, Col, Join, Node, Op, Side, SortKey, Tree, Window};

/// With fewer rows, another stage takes longer than they do.
const ROWS_MIN: f64 = 20_000.0;
/// For each row that is kept, at least so many must go.
const ROWS_PER_KEPT_MIN: f64 = 20.0;
/// A smaller table is read whole in a few milliseconds.
const LARGE_ROWS_MIN: f64 = 1e6;

impl Rewriter<'_> {
    fn pays(&self, kept: f64, input: &Node) -> bool {
        self.is_forced || input.rows() >= ROWS_MIN.max(kept * ROWS_PER_KEPT_MIN)
    }

    /// Each row of an outer join's preserved side gives at least one, so the first of the join come from its first.
    pub(super) fn top_before_join(&mut self, order: &[SortKey], fetch: usize, input: &Tree) -> Option<Tree> {
        let fewer =
            self.joined_to_first(order, fetch, input).or_else(|| self.likely_first(order, fetch, input))?;
        Some(Node::new(Op::Sort { order: order.to_vec(), fetch: Some(fetch), early: false }, vec![fewer]))
    }

    fn joined_to_first(&mut self, order: &[SortKey], fetch: usize, input: &Tree) -> Option<Tree> {
        let (values, joined) = computed(input);
        let joined = &outer_join_last(joined).unwrap_or_else(|| joined.clone());
        let (keys, others): (Vec<_>, Vec<_>) =
            values.iter().cloned().partition(|(column, _)| order.iter().any(|key| key.column == *column));
        let side = match &joined.op {
            _ if !self.options.runs(Pass::TopBeforeJoin) => return None,
            Op::Compute(_) if keys.is_empty() && !others.is_empty() => {
                return Some(Node::compute(self.joined_to_first(order, fetch, joined)?, others));
            }
            Op::Join(Join { kind: JoinType::Left | JoinType::LeftMark, .. }) => 0,
            Op::Join(Join { kind: JoinType::Right | JoinType::RightMark, .. }) => 1,
            _ => return None,
        };
        let mut inputs = joined.inputs.clone();
        if !inputs[side].has(&Col::used_by(keys.iter().map(|(_, key)| key))) {
            return None;
        }
        let preserved = Node::compute(inputs[side].clone(), keys);
        if !preserved.has(&order.iter().map(|key| key.column).collect())
            || !self.pays(fetch as f64, &preserved) && !spares_large_table(fetch as f64, joined)
        {
            return None;
        }
        inputs[side] = self.joined_to_first(order, fetch, &preserved).unwrap_or_else(|| {
            let rows = self.likely_first(order, fetch, &preserved).unwrap_or(preserved.clone());
            Node::new(Op::Sort { order: order.to_vec(), fetch: Some(fetch), early: false }, vec![rows])
        });
        Some(
            Node::compute(Node::new(joined.op.clone(), inputs), others)
                .keep(&input.output.iter().copied().collect()),
        )
    }

    /// The window at `ranked` over fewer rows, if `conditions` keep only its first ranks.
    pub(super) fn first_ranks(&mut self, conditions: &[Expr], ranked: &Node) -> Option<Tree> {
        let Op::Window(window) = &ranked.op else { return None };
        let last =
            conditions.iter().filter_map(|condition| window.last_rank(condition, self.columns)).min()?;
        let (input, is_numbered) = (
            &ranked.inputs[0],
            matches!(&window.calls[0].1, Expr::WindowFunction(call) if call.fun.name() == "row_number"),
        );
        if window.order.is_empty()
            || !self.options.runs(Pass::FirstRanks)
            || !self.pays(last as f64 * input.estimate.groups(&window.partition), input)
        {
            return None;
        }
        let fewer = match usize::try_from(last).ok()? {
            fetch if is_numbered && window.partition.is_empty() => {
                let top = Op::Sort { order: window.order.clone(), fetch: Some(fetch), early: false };
                self.top_before_join(&window.order, fetch, input)
                    .unwrap_or_else(|| Node::new(top, vec![input.clone()]))
            }
            1 => self.with_first_key(window, input)?,
            _ => return None,
        };
        Some(Node::new(ranked.op.clone(), vec![fewer]))
    }

    /// The rows whose leading sort key is the first of their partition. To read a table twice costs less than to sort it.
    fn with_first_key(&mut self, window: &Window, input: &Tree) -> Option<Tree> {
        let SortKey { column: key, options } = window.order[0];
        let is_exact = |column: &Col| {
            let kind = self.columns.kind(*column);
            berth_types::ColumnType::from_arrow(kind).is_some() && !kind.is_floating()
        };
        if !input.is_scan()
            || !input.is_repeatable(self.columns)
            || !window.partition.iter().chain([&key]).all(is_exact)
        {
            return None;
        }
        let mut calls = Vec::new();
        let mut call =
            |function: Function, argument| self.columns.holding(function.call(argument), &mut calls).expr();
        let mut first = call(if options.descending { Function::Max } else { Function::Min }, key.expr());
        if options.nulls_first && !input.is_never_null(key) {
            first = when(call(Function::Count, lit(1i64)).eq(call(Function::Count, key.expr())), first)
                .end()
                .ok()?;
        }
        let groups = Vec::from_iter(window.partition.iter().copied().collect::<crate::tree::ColSet>());
        let pairs = Vec::from_iter(groups.iter().map(|group| (*group, group.expr())).chain([(key, first)]));
        let is_never_null = pairs.iter().all(|(own, _)| input.is_never_null(*own));
        let equal = if is_never_null { Operator::Eq } else { Operator::IsNotDistinctFrom };
        let (mut copies, mut conditions) = (Vec::new(), Vec::new());
        for (own, value) in pairs {
            let copy = self.columns.add_copy(own);
            conditions.push(binary_expr(own.expr(), equal, copy.expr()));
            copies.push((copy, value));
        }
        let names = copies.iter().map(|(copy, _)| *copy).collect();
        let grouped = Node::new(Op::Aggregate(Aggregate::new(groups, calls)), vec![input.clone()]);
        let firsts = Node::compute(grouped, copies).keep(&names);
        let join = Join::new(JoinType::LeftSemi, None, conditions, input, &firsts);
        Some(Node::new(Op::Join(join), vec![input.clone(), firsts]))
    }
}

/// Whether far fewer rows would be looked up in a large table that `joined` extends its rows with. Each may take a page of that,
/// so even a few thousand cost more than another stage.
fn spares_large_table(kept: f64, joined: &Node) -> bool {
    let Op::Join(join) = &joined.op else { return false };
    let Some(other) = (0..2).find(|side| Side::of(join.kind)[*side].null_extended) else { return false };
    let preserved = &joined.inputs[1 - other];
    joined.inputs[other].largest_scan_rows() >= LARGE_ROWS_MIN && preserved.rows() >= kept * ROWS_PER_KEPT_MIN
        || spares_large_table(kept, preserved)
}

/// `(a LEFT JOIN b) JOIN c` as `(a JOIN c) LEFT JOIN b`, where the inner join reads nothing of `b`.
fn outer_join_last(tree: &Tree) -> Option<Tree> {
    let Op::Join(join) = &tree.op else { return None };
    let sides = match join.kind {
        _ if join.conditions.iter().any(Expr::is_volatile) => return None,
        JoinType::Left => return Some(tree.clone()),
        JoinType::Inner => 0..2,
        JoinType::LeftSemi | JoinType::LeftAnti => 0..1,
        _ => return None,
    };
    sides.into_iter().find_map(|side| {
        let outer = outer_join_last(&tree.inputs[side])?;
        let (mut inputs, used) = (tree.inputs.clone(), join.uses());
        inputs[side] = outer.inputs[0].clone();
        outer.inputs[1].output.iter().all(|column| !used.contains(column)).then(|| {
            let inner = Node::new(tree.op.clone(), inputs);
            Node::new(outer.op.clone(), vec![inner, outer.inputs[1].clone()])
                .keep(&tree.output.iter().copied().collect())
        })
    })
}
