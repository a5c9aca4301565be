//! Eager aggregation below an outer join whose keys have few values, as in `calendar LEFT JOIN events`.
//!
//! A preserved side cannot be broadcast, so every event would be sent to one of a few runs. Instead the events
//! are grouped by the keys where they are, and the aggregate above the join adds those groups up.

use datafusion::common::JoinType;
use datafusion::logical_expr::Expr;
use datafusion::logical_expr::expr::AggregateFunction;

use super::Distributor;
use super::levels::Levels;
use crate::options::Pass;
use crate::tree::{Aggregate, Col, Node, Op, Tree};

/// With more keys than this a shuffle is even, and grouping in each run first saves little.
const KEYS_MAX: f64 = 10_000.0;
const ROWS_PER_KEY_MIN: f64 = 100.0;

impl Distributor<'_> {
    pub(super) fn before_outer_join(&mut self, aggregate: &Aggregate, input: &Tree) -> Option<Tree> {
        let (values, joined) = match &input.op {
            Op::Compute(values) => (values.clone(), &input.inputs[0]),
            _ => (vec![], input),
        };
        let (mut join, preserved, inner) = match &joined.op {
            Op::Join(join) if join.kind == JoinType::Left => {
                (join.clone(), &joined.inputs[0], &joined.inputs[1])
            }
            Op::Join(join) if join.kind == JoinType::Right => {
                (join.swapped(), &joined.inputs[1], &joined.inputs[0])
            }
            _ => return None,
        };
        let others = || values.iter().map(|(_, value)| value).chain(&join.conditions);
        let is_apart =
            Col::used_by(others()).iter().chain(&aggregate.groups).all(|used| !inner.output.contains(used));
        let keys: f64 = join.keys.iter().map(|(_, key)| inner.estimate.value(key).distinct).product();
        let pays = keys <= KEYS_MAX && keys * ROWS_PER_KEY_MIN <= inner.rows();
        if !is_apart
            || !self.options.runs(Pass::Eager)
            || !pays && !self.options.always_split
            || others().any(Expr::is_volatile)
            || join.keys.is_empty()
            || matches!(inner.op, Op::Aggregate(_))
        {
            return None;
        }
        let mut levels = Levels::default();
        for (column, call) in &aggregate.calls {
            self.around_join(*column, call, inner, &mut levels)?;
        }
        let mut key_values = Vec::new();
        for (_, key) in &mut join.keys {
            let column = self.columns.add_for(key).ok()?;
            key_values.push((column, std::mem::replace(key, column.expr())));
        }
        let below = Aggregate::new(key_values.iter().map(|(column, _)| *column).collect(), levels.below);
        let grouped = Node::new(Op::Aggregate(below), vec![Node::compute(inner.clone(), key_values)]);
        let joined = Node::compute(Node::new(Op::Join(join), vec![preserved.clone(), grouped]), values);
        let above = Aggregate { calls: levels.above, ..aggregate.clone() };
        Some(Node::compute(Node::new(Op::Aggregate(above), vec![joined]), levels.results))
    }

    /// The call must skip the NULLs of an unmatched row, or be `count(*)`, which counts that row once.
    fn around_join(&mut self, column: Col, call: &Expr, inner: &Node, levels: &mut Levels) -> Option<()> {
        let Expr::AggregateFunction(AggregateFunction { func, params }) = call else { return None };
        let [argument] = &params.args[..] else { return None };
        let counts_rows =
            func.name() == "count" && argument.as_literal().is_some_and(|value| !value.is_null());
        let is_of_inner = self.columns.unchanged(argument).is_some_and(|used| inner.output.contains(&used));
        if params.distinct || params.filter.is_some() || !counts_rows && !is_of_inner {
            return None;
        }
        levels.add(column, call, counts_rows.then_some(1), self.columns)
    }
}
