//! Turns the many forms in which one question is asked into the one that is cheapest to run, before any exchange is placed.
//!
//! | Module | From | To |
//! |---|---|---|
//! | `conditions` | `(a = 1) IS TRUE`, `coalesce(a, 0) = 1`, `a::text = '1'` | `a = 1` |
//! | `time` | a comparison of a monotonic function of a time | a range of that time |
//! | `filters` | an outer join under a filter that no unmatched row passes | an inner join, over the filter |
//! | `totals` | calls that all pass over the same rows; an aggregate of an aggregate | a filter; one aggregate |
//! | `numerics` | a sum of numerics of varying scale | sums of decimals |
//! | `first_rows` | a top N of an outer join; a filter on a rank | a top N, or a join, further down |
//! | `likely_first` | a top N of inner joins to large tables | the joins of a few more rows, or else of all |
//! | `symmetric` | `sum(DISTINCT value + digest) - sum(DISTINCT digest)` | a sum that takes each id once |
//! | `single_rows` | groups or distinct values of a unique id; an outer join that only repeats rows for a set | none |
//! | here | an outer join to a unique key whose columns nobody reads | its preserved side |
//!
//! Invariant: a rewrite gives the same rows, and computes nothing that may fail for a row that did not reach it before.

mod conditions;
mod digests;
mod evaluate;
mod filters;
mod first_rows;
mod likely_first;
mod numerics;
mod single_rows;
mod symmetric;
mod time;
mod totals;

use datafusion::common::JoinType;
use datafusion::logical_expr::Expr;

pub use self::totals::plain_call;
use crate::Options;
use crate::options::Pass;
use crate::tree::{Assumptions, Col, ColSet, Columns, Memo, Node, Op, Tree};

/// For each row of either side.
const JOINED_ROW_NS: f64 = 5.0;

/// A tree that gives the same `result`.
pub fn rewritten(
    tree: &Tree,
    result: &ColSet,
    columns: &mut Columns,
    options: &Options,
    assumptions: &mut Assumptions,
) -> Tree {
    Rewriter { columns, options, assumptions, is_forced: options.always_split, shared: Memo::default() }
        .tree(tree, result)
}

struct Rewriter<'a> {
    columns: &'a mut Columns,
    options: &'a Options,
    assumptions: &'a mut Assumptions,
    /// Whatever is right is done, however few the rows are.
    is_forced: bool,
    shared: Memo<Tree>,
}

impl Rewriter<'_> {
    /// It gives at least the `needed` ones of its columns, and none that it did not give before.
    fn tree(&mut self, tree: &Tree, needed: &ColSet) -> Tree {
        let output: ColSet = tree.output.iter().copied().collect();
        let needed = needed & &output;
        if let Some(side) = self.without_unread_side(tree, &needed) {
            return self.tree(side, &needed).keep(&output);
        }
        if let Some(plain) = self.without_digests(tree, &needed).or_else(|| self.without_finer_groups(tree)) {
            let plain = plain.with_sides_apart(self.columns);
            return self.tree(&plain, &needed).keep(&output);
        }
        let mut op = tree.op.clone();
        let used = &needed | &without_unread_values(&mut op, &needed);
        let input = |input: &Tree| match &op {
            Op::Shared(_) if let Some(done) = self.shared.get(input) => done,
            Op::Shared(_) | Op::Unnest { .. } | Op::Opaque { .. } => {
                let whole = self.tree(input, &input.output.iter().copied().collect());
                self.shared.keep(input, whole)
            }
            Op::Union => self.tree(input, &needed).keep(&needed),
            Op::Aggregate(aggregate)
                if self.options.runs(Pass::Repeats) && single_rows::ignores_repeats(aggregate) =>
            {
                self.tree(&single_rows::without_repeats(input, &used, self.columns), &used)
            }
            _ => self.tree(input, &used),
        };
        let inputs = tree.inputs.iter().map(input).collect::<Vec<_>>();
        let new = match op {
            Op::Compute(values) => Node::compute(inputs[0].clone(), values),
            op => self.over(op, inputs),
        };
        let better = match &new.op {
            Op::Filter(conditions) => self.filter(conditions, &new.inputs[0]),
            Op::Join(join) => self.join(join, &new.inputs),
            Op::Aggregate(aggregate) => self.aggregate(aggregate, &new.inputs[0]),
            Op::Sort { order, fetch: Some(fetch), .. } => self.top_before_join(order, *fetch, &new.inputs[0]),
            _ => None,
        };
        better.map_or(new, |better| better.with_sides_apart(self.columns)).keep(&output)
    }

    /// `op` over inputs that have been rewritten by themselves, or with nothing from above that may fail.
    fn over(&self, op: Op, inputs: Vec<Tree>) -> Tree {
        match op {
            Op::Guard(_) => Node::new(Op::guard_of(&inputs[0], self.columns), inputs),
            op => Node::new(op, inputs),
        }
    }

    /// The side of a join that gives each of its rows exactly once, if nothing is `needed` of the other.
    fn without_unread_side<'t>(&mut self, tree: &'t Node, needed: &ColSet) -> Option<&'t Tree> {
        let Op::Join(join) = &tree.op else { return None };
        let kept = match join.kind {
            _ if !self.options.runs(Pass::UnreadSides) => return None,
            JoinType::Left | JoinType::LeftMark => 0,
            JoinType::Right | JoinType::RightMark => 1,
            _ => return None,
        };
        let (kept, other, keys) =
            (&tree.inputs[kept], &tree.inputs[1 - kept], join.keys_of(1 - kept, self.columns));
        let saved_ns = JOINED_ROW_NS * (kept.rows() + other.rows());
        (kept.has(needed) && (join.mark.is_some() || self.is_unique_by(other, &keys, saved_ns)))
            .then_some(kept)
    }

    /// Like [`Node::is_unique_by`], but by claims too if they would save so much.
    fn is_unique_by(&mut self, rows: &Node, known: &ColSet, saved_ns: f64) -> bool {
        let claims = rows.unique_if(known, self.columns, Some(self.assumptions));
        claims.is_some_and(|claims| self.assumptions.accept(claims, saved_ns))
    }
}

/// Drops what `op` computes for nobody, and gives the columns that it then reads.
fn without_unread_values(op: &mut Op, needed: &ColSet) -> ColSet {
    let read_by = |values: &mut Vec<(Col, Expr)>| {
        values.retain(|(column, _)| needed.contains(column));
        Col::used_by(values.iter().map(|(_, value)| value))
    };
    match op {
        Op::Filter(conditions) => Col::used_by(&*conditions),
        Op::Compute(values) => read_by(values),
        Op::Join(join) => join.uses(),
        Op::Aggregate(aggregate) => {
            &read_by(&mut aggregate.calls) | &aggregate.groups.iter().copied().collect()
        }
        Op::Window(window) => &read_by(&mut window.calls) | &window.uses(),
        Op::Sort { order, .. } => order.iter().map(|key| key.column).collect(),
        _ => ColSet::new(),
    }
}

/// `expr` with the `values` in the place of their columns.
fn written_out(expr: &Expr, values: &[(Col, Expr)]) -> Expr {
    let value = |column| values.iter().find(|(own, _)| *own == column).map(|(_, value)| value.clone());
    crate::tree::substitute(expr, |column| value(column).unwrap_or_else(|| column.expr()))
}

/// The values that `tree` computes last, unless one is volatile, and what it computes them from.
fn computed(tree: &Tree) -> (&[(Col, Expr)], &Tree) {
    match &tree.op {
        Op::Compute(values) if !values.iter().any(|(_, value)| value.is_volatile()) => {
            (values, &tree.inputs[0])
        }
        _ => (&[], tree),
    }
}
