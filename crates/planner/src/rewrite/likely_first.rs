//! A top N over inner joins to large tables, such as the newest orders with their customers (journal/proven-keys.md).
//!
//! Such a join may drop rows, so the first N cannot be chosen before it. But a few more nearly always give N:
//!
//! ```text
//!  top N
//!    union ◄─ if they are N ◄─ shared ◄─ top N ◄─ join ◄─ top K ◄─ facts
//!          ◄─ join ◄─ if those were fewer ◄─ facts
//! ```
//!
//! Invariant: no fact that is left out sorts before one that is taken. So if those give N rows, they are the first.

use datafusion::common::JoinType;
use datafusion::logical_expr::{Expr, lit};

use super::Rewriter;
use crate::options::Pass;
use crate::rollups::rollup::Function;
use crate::tree::{Aggregate, ColSet, Join, Node, Op, Side, SortKey, Tree};

/// A smaller table is joined to all the facts in less time than the further stages take.
const LARGE_ROWS_MIN: f64 = 200_000.0;
/// So many times more are taken than the estimates ask for, and then a few.
const MARGIN: f64 = 3.0;
const SPARE_ROWS: f64 = 100.0;
/// They are gathered in one place.
const TAKEN_MAX: f64 = 20_000.0;
const FACTS_FOR_EACH_TAKEN_MIN: f64 = 50.0;

impl Rewriter<'_> {
    /// Rows among which are the first `fetch` of `input`.
    pub(super) fn likely_first(&mut self, order: &[SortKey], fetch: usize, input: &Tree) -> Option<Tree> {
        let way = way_down(input, &order.iter().map(|key| key.column).collect());
        let is_large = |rows: &Node| self.is_forced || rows.largest_scan_rows() >= LARGE_ROWS_MIN;
        let lowest =
            way.iter().rposition(|(node, side)| node.inputs.get(1 - side).is_some_and(|it| is_large(it)))?;
        let (way, facts) = (&way[..=lowest], &way[lowest].0.inputs[way[lowest].1]);
        let taken = match self.is_forced {
            true => fetch as f64 + 2.0,
            false => MARGIN * fetch as f64 * (facts.rows() / input.rows()).max(1.0) + SPARE_ROWS,
        };
        let pays = self.is_forced || facts.rows() >= LARGE_ROWS_MIN.max(FACTS_FOR_EACH_TAKEN_MIN * taken);
        // Nothing can be shared within a recursion.
        let is_opaque = |node: &&Node| matches!(node.op, Op::Opaque { .. });
        if !pays
            || taken > TAKEN_MAX
            || !self.options.runs(Pass::LikelyFirst)
            || !input.is_repeatable(self.columns)
            || input.nodes().iter().any(is_opaque)
        {
            return None;
        }
        let top = |fetch, rows| {
            Node::new(Op::Sort { order: order.to_vec(), fetch: Some(fetch), early: false }, vec![rows])
        };
        let likely = top(fetch, rebuilt(way, top(taken as usize, facts.clone()), Tree::clone));
        let shared = |pairs| Node::new(Op::Shared(pairs), vec![likely.clone()]);
        let mut calls = Vec::new();
        let count = self.columns.holding(Function::Count.call(lit(1i64)), &mut calls).expr();
        let copies =
            shared(likely.output.iter().map(|column| (self.columns.add_copy(*column), *column)).collect());
        let counted = Node::new(Op::Aggregate(Aggregate::new(Vec::new(), calls)), vec![copies]);
        let are_enough = count.eq(lit(fetch as i64));
        let otherwise = |rows: &Tree| only_if(&counted, !are_enough.clone(), rows.clone());
        let all =
            rebuilt(
                way,
                otherwise(facts),
                |other| if is_large(other) { otherwise(other) } else { other.clone() },
            );
        let likely = only_if(
            &counted,
            are_enough.clone(),
            shared(likely.output.iter().map(|it| (*it, *it)).collect()),
        );
        let mut either = Node::new(Op::Union, vec![likely, all]);
        let estimate = either.estimate.clone().with_rows(fetch as f64);
        Tree::make_mut(&mut either).estimate = estimate;
        Some(either)
    }
}

/// The operators from `node` down whose rows each come from one row of an input that has the `keys`, with its number.
fn way_down<'a>(node: &'a Node, keys: &ColSet) -> Vec<(&'a Node, usize)> {
    let side = node.inputs.iter().position(|input| input.has(keys)).filter(|side| match &node.op {
        Op::Filter(_) | Op::Compute(_) => true,
        Op::Join(join) => {
            join.gives_side(*side) && !Side::of(join.kind)[*side].null_extended && !join.keys.is_empty()
        }
        _ => false,
    });
    side.map_or(Vec::new(), |side| [vec![(node, side)], way_down(&node.inputs[side], keys)].concat())
}

/// The same operators over other `facts`, and over what `beside` makes of each table that they join.
fn rebuilt(way: &[(&Node, usize)], facts: Tree, beside: impl Fn(&Tree) -> Tree) -> Tree {
    way.iter().rfold(facts, |rows, (node, side)| {
        let input = |(at, input)| if at == *side { rows.clone() } else { beside(input) };
        let inputs = node.inputs.iter().enumerate().map(input).collect();
        Node::new(node.op.clone(), inputs).keep(&node.output.iter().copied().collect())
    })
}

/// `verdict` has one row. A join that has no row to build of never starts its other side.
fn only_if(verdict: &Tree, condition: Expr, rows: Tree) -> Tree {
    let (allowed, estimate) =
        (Node::new(Op::Filter(vec![condition]), vec![verdict.clone()]), rows.estimate.clone());
    let join = Join::new(JoinType::RightSemi, None, Vec::new(), &allowed, &rows);
    let joined = Node { estimate, ..Node::clone(&Node::new(Op::Join(join), vec![allowed, rows])) };
    // Or it might be ordered after other joins.
    Node::new(Op::Barrier, vec![joined.into()])
}
