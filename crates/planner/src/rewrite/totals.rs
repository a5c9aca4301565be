//! Aggregates that take more rows, or make more groups, than their answer needs.

use datafusion::logical_expr::expr::AggregateFunction;
use datafusion::logical_expr::utils::{conjunction, disjunction};
use datafusion::logical_expr::{Case, Expr, ExprFunctionExt, lit, when};

use super::conditions::plain;
use super::{Rewriter, computed, written_out};
use crate::options::Pass;
use crate::rollups::rollup::Function;
use crate::tree::{Aggregate, Col, Node, Op, Side, Tree, is_exact};

/// A filter that keeps more of the rows costs more than the calls save.
const KEPT_MAX: f64 = 0.5;
const ROWS_PER_GROUP_MAX: f64 = 50.0;
/// With more, the top N is added up from the finer groups, and the rows are read once.
const ROWS_FOR_EACH_SHARED_GROUP_MIN: f64 = 8.0;
/// Fewer cost nothing to finish.
const GROUPS_MIN: f64 = 10_000.0;

type Values = Vec<(Col, Expr)>;

impl Rewriter<'_> {
    pub(super) fn aggregate(&mut self, aggregate: &Aggregate, input: &Tree) -> Option<Tree> {
        if aggregate.calls.iter().any(|(_, call)| call.is_volatile()) {
            return None;
        }
        if let Some(rows) = self.without_grouping(aggregate, input) {
            return Some(rows);
        }
        if let Some(plain) = self.without_sets(aggregate, input) {
            let better = self.aggregate(&plain, input);
            return Some(better.unwrap_or_else(|| Node::new(Op::Aggregate(plain), vec![input.clone()])));
        }
        let decimals = self.options.runs(Pass::DecimalSums).then(|| self.sums_of_decimals(aggregate, input));
        let Some((aggregate, input, results)) = decimals.flatten() else {
            return self.with_less_work(aggregate, input);
        };
        let sums = self.with_less_work(&aggregate, &input);
        Some(Node::compute(sums.unwrap_or_else(|| Node::new(Op::Aggregate(aggregate), vec![input])), results))
    }

    fn with_less_work(&mut self, aggregate: &Aggregate, input: &Tree) -> Option<Tree> {
        if aggregate.sets.is_some() {
            return None;
        }
        self.in_one_grouping(aggregate, input).or_else(|| self.over_counted_rows(aggregate, input))
    }

    /// A total, which has its one row anyway, needs only the rows that some call does not pass over.
    fn over_counted_rows(&mut self, aggregate: &Aggregate, input: &Tree) -> Option<Tree> {
        if !aggregate.groups.is_empty() || !self.options.runs(Pass::CountedRows) {
            return None;
        }
        let (values, below) = computed(input);
        let mut each: Vec<Vec<Expr>> = Vec::new();
        for (_, call) in &aggregate.calls {
            let condition =
                Some(written_out(counted(call)?, values)).filter(|it| self.is_total(it, below))?;
            let terms = plain(&condition, self.columns);
            if !each.contains(&terms) {
                each.push(terms);
            }
        }
        let mut common = each.first()?.clone();
        common.retain(|term| each.iter().all(|terms| terms.contains(term)));
        let rest = each
            .into_iter()
            .map(|terms| conjunction(terms.into_iter().filter(|term| !common.contains(term))));
        let rest = rest.collect::<Option<Vec<_>>>().and_then(disjunction);
        let fewer = self.filtered(below, common.into_iter().chain(rest).collect());
        (self.is_forced || fewer.rows() <= KEPT_MAX * below.rows())
            .then(|| Node::new(Op::Aggregate(aggregate.clone()), vec![Node::compute(fewer, values.to_vec())]))
    }

    /// For an aggregate whose input has not been rewritten, which would hide what its lower one adds up.
    pub(super) fn without_finer_groups(&mut self, tree: &Node) -> Option<Tree> {
        let Op::Aggregate(upper @ Aggregate { sets: None, .. }) = &tree.op else { return None };
        if !self.options.runs(Pass::FinerGroups) || !tree.op.is_repeatable(self.columns) {
            return None;
        }
        self.as_sets(upper, &tree.inputs[0]).or_else(|| self.across_join(upper, &tree.inputs[0]))
    }

    /// DataFusion makes a count of distinct values one of groups, each of which then travels with the other calls' states.
    fn as_sets(&mut self, upper: &Aggregate, input: &Tree) -> Option<Tree> {
        let Op::Aggregate(lower @ Aggregate { sets: None, .. }) = &input.op else { return None };
        let mut more = lower.groups.iter().filter(|group| !upper.groups.contains(group));
        let (Some(value), None) = (more.next(), more.next()) else { return None };
        let count = Function::Count.call(value.expr());
        let (counts, others): (Vec<_>, Vec<_>) =
            upper.calls.iter().cloned().partition(|(_, call)| *call == count);
        let rows = &input.inputs[0];
        if counts.len() != 1 || !upper.groups.iter().all(|group| lower.groups.contains(group)) {
            return None;
        }
        rows.sets_of(*value, &upper.groups, self.columns, self.is_forced)?;
        let (mut calls, results) = self.merged_calls(&others, lower, rows)?;
        calls.push((counts[0].0, count.distinct().build().ok()?));
        let sets = Node::new(Op::Aggregate(Aggregate::new(upper.groups.clone(), calls)), vec![rows.clone()]);
        Some(Node::compute(sets, results))
    }

    /// A join on nothing but their keys treats the rows of finer groups alike, as in a top N with "others".
    fn across_join(&mut self, upper: &Aggregate, input: &Tree) -> Option<Tree> {
        let (values, joined) = computed(input);
        let Op::Join(join) = &joined.op else { return None };
        let is_kept = |side: &usize| join.gives_side(*side) && !Side::of(join.kind)[*side].null_extended;
        let is_repeatable = joined.op.is_repeatable(self.columns);
        (0..2).filter(|side| is_repeatable && is_kept(side)).find_map(|side| {
            let (own, grouped) = computed(&joined.inputs[side]);
            let Op::Aggregate(lower @ Aggregate { sets: None, .. }) = &grouped.op else { return None };
            let (rows, whole) =
                (&grouped.inputs[0], |value: &Expr| written_out(&written_out(value, values), own));
            // Equal values of other types may differ in what is made of them.
            let is_key = |column: &Col| lower.groups.contains(column) && is_exact(self.columns.kind(*column));
            let needs_no_total = |column: &Col| {
                Col::used_by([&whole(&column.expr())])
                    .iter()
                    .all(|it| is_key(it) || !grouped.op.columns(&[]).contains(it))
            };
            let pays =
                grouped.rows() * ROWS_FOR_EACH_SHARED_GROUP_MIN > rows.rows() && grouped.rows() >= GROUPS_MIN;
            if lower.groups.is_empty()
                || !pays && !self.is_forced
                || !join.uses().iter().chain(&upper.groups).all(needs_no_total)
            {
                return None;
            }
            let of_keys = |values: &[(Col, Expr)]| {
                Vec::from_iter(values.iter().filter(|it| needs_no_total(&it.0)).cloned())
            };
            let mut inputs = joined.inputs.clone();
            inputs[side] = Node::compute(rows.clone(), of_keys(own));
            let all = Node::compute(Node::new(joined.op.clone(), inputs), of_keys(values));
            let asked = Vec::from_iter(upper.calls.iter().map(|(column, call)| (*column, whole(call))));
            let (calls, results) = self.merged_calls(&asked, lower, rows)?;
            Some(Node::compute(
                Node::new(Op::Aggregate(Aggregate::new(upper.groups.clone(), calls)), vec![all]),
                results,
            ))
        })
    }

    /// Sums of sums, and the like, need no finer groups first.
    fn in_one_grouping(&mut self, upper: &Aggregate, input: &Tree) -> Option<Tree> {
        let (values, below) = computed(input);
        let Op::Aggregate(lower @ Aggregate { sets: None, .. }) = &below.op else { return None };
        // Few groups cost nothing, and another use of a WITH query may share their fragment.
        if below.rows() * ROWS_PER_GROUP_MAX < below.inputs[0].rows() && !self.is_forced {
            return None;
        }
        // A group shows only one of the two zeros.
        let is_key =
            |column: &Col| lower.groups.contains(column) && !self.columns.kind(*column).is_floating();
        let keys =
            Vec::from_iter(upper.groups.iter().map(|group| (*group, written_out(&group.expr(), values))));
        if lower.groups.is_empty()
            || !self.options.runs(Pass::OneGrouping)
            || !keys.iter().all(|(_, key)| self.columns.unchanged(key).is_some_and(|it| is_key(&it)))
        {
            return None;
        }
        let asked =
            Vec::from_iter(upper.calls.iter().map(|(column, call)| (*column, written_out(call, values))));
        let (calls, results) = self.merged_calls(&asked, lower, &below.inputs[0])?;
        let copies = keys.into_iter().filter(|(group, key)| Col::of(key) != Some(*group)).collect();
        let rows = Node::compute(below.inputs[0].clone(), copies);
        Some(Node::compute(
            Node::new(Op::Aggregate(Aggregate::new(upper.groups.clone(), calls)), vec![rows]),
            results,
        ))
    }

    /// Calls over the `rows` of `lower`, and from those the values that are `asked` of its groups.
    fn merged_calls(
        &mut self,
        asked: &[(Col, Expr)],
        lower: &Aggregate,
        rows: &Node,
    ) -> Option<(Values, Values)> {
        let (mut calls, mut results) = (Vec::new(), Vec::new());
        for (column, call) in asked {
            let outer = plain_call(call).filter(|call| call.params.filter.is_none())?;
            let part = Col::of(self.columns.unwidened(&outer.params.args[0]))?;
            let (_, inner) = lower.calls.iter().find(|(own, _)| *own == part)?;
            let kind = self.columns.kind(*column).clone();
            let whole = self.columns.holding(inner.clone(), &mut calls).expr();
            let value = match (outer.func.name(), plain_call(inner)?.func.name()) {
                // It is NULL for no rows, but 0 for rows that the count passes over.
                ("sum", "count") => {
                    let count = self.columns.holding(Function::Count.call(lit(1i64)), &mut calls);
                    when(count.expr().gt(lit(0i64)), whole).end().ok()?
                }
                ("sum", "sum") if self.is_total_sum(inner, &kind, rows) => whole,
                (name @ ("min" | "max" | "bool_and" | "bool_or"), same) if name == same => whole,
                _ => return None,
            };
            results.push((*column, self.columns.cast(value, &kind)));
        }
        Some((calls, results))
    }

    /// Whether the lower sum's type holds whatever the upper one's `kind` does.
    fn is_total_sum(&self, sum: &Expr, kind: &arrow::datatypes::DataType, rows: &Node) -> bool {
        self.columns.kind_of(sum).is_some_and(|own| {
            own == *kind
                || !own.is_floating()
                    && !crate::rollups::hazards::may_overflow(sum, &rows.estimate, self.columns)
        })
    }
}

/// One of a single argument, to which every row counts, in any order.
pub fn plain_call(call: &Expr) -> Option<&AggregateFunction> {
    let Expr::AggregateFunction(call) = call else { return None };
    (call.params.args.len() == 1 && !call.params.distinct && call.params.order_by.is_empty()).then_some(call)
}

/// A condition that is true for all the rows that make a difference to `call`.
fn counted(call: &Expr) -> Option<&Expr> {
    let Expr::AggregateFunction(AggregateFunction { func, params }) = call else { return None };
    let skips_nulls = matches!(func.name(), "count" | "sum" | "avg" | "min" | "max");
    params.filter.as_deref().or_else(|| params.args.first().filter(|_| skips_nulls).and_then(null_unless))
}

fn null_unless(value: &Expr) -> Option<&Expr> {
    match value {
        Expr::Cast(cast) => null_unless(&cast.expr),
        Expr::Case(Case { expr: None, when_then_expr, else_expr })
            if let [(when, _)] = &when_then_expr[..] =>
        {
            else_expr.iter().all(|other| other.as_literal().is_some_and(|it| it.is_null())).then_some(when)
        }
        _ => None,
    }
}
