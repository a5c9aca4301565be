//! DISTINCT aggregates, whose state is a set of values that had better not travel.
//!
//! If the values are the key of the rows' partitions, no two runs have the same one, and their counts add up.
//! Otherwise, where too many would meet in a few places, each argument is made distinct by a grouping of its
//! own, and the results are joined on the groups.

use berth_sql::functions::aggregate::key_bitmaps::{KEY_BITMAP, KEY_COUNT};
use berth_sql::session::SESSION;
use datafusion::logical_expr::expr::AggregateFunction;
use datafusion::logical_expr::{Case, Expr, when};

use super::levels::Levels;
use super::{Distributor, Placed};
use crate::options::Pass;
use crate::tree::{Aggregate, Col, MERGED_INTEGERS_MAX, Node, Op, Sets, Tree};

/// Fewer are merged sooner than the input is read again.
const MERGED_VALUES_MAX: f64 = 1_000_000.0;
/// Counts of integers may merge more, if no one set can be much longer than that.
const QUICK_SET_VALUES_MAX: f64 = 1_250_000.0;
/// So few take less time to merge than the input does to be read again.
const FEW_VALUES_MAX: f64 = 100_000.0;

/// What a value may take in a set, which cannot spill: with its copies in transit, and room for the set to double.
const SET_VALUE_BYTES: u64 = 256;

/// A set of values for each of more groups costs more than sending all their rows.
const SETS_MAX: f64 = 1000.0;

impl Distributor<'_> {
    /// The aggregate with each run counting its own values, if those counts add up.
    pub(super) fn distinct_in_place(
        &mut self,
        aggregate: &Aggregate,
        input: &Placed,
        by: &[Col],
    ) -> Option<Placed> {
        let distinct: Vec<&Expr> =
            aggregate.calls.iter().map(|(_, call)| call).filter(|call| is_distinct(call)).collect();
        let is_apart = |call: &&Expr| {
            let value = distinct_argument(call).and_then(|argument| self.column_or_null(&argument));
            value.is_some_and(|value| {
                input.distribution.groups_by(&[&aggregate.groups[..], &[value]].concat())
            })
        };
        if distinct.is_empty()
            || !self.options.runs(Pass::DistinctInPlace)
            || aggregate.sets.is_some()
            || !distinct.iter().all(is_apart)
        {
            return None;
        }
        let mut levels = Levels::default();
        for (column, call) in &aggregate.calls {
            levels.add(*column, call, None, self.columns)?;
        }
        let counted =
            input.clone().then(Op::Aggregate(Aggregate::new(aggregate.groups.clone(), levels.below)));
        if self.blocks_skew_splitting(input, &counted.tree) {
            return None;
        }
        let rows = self.costs.after_partial(&input.distribution, input.tree.rows(), counted.tree.rows());
        let counted = Placed { distribution: counted.distribution.within(&[]), ..counted }.with_rows(rows);
        let added =
            self.in_two_phases(Aggregate::new(aggregate.groups.clone(), levels.above), counted, by.to_vec());
        Some(self.compute(added, &levels.results))
    }

    /// The column whose value `expr` has wherever it is not NULL.
    fn column_or_null(&self, expr: &Expr) -> Option<Col> {
        match expr {
            Expr::Case(Case { when_then_expr, else_expr, .. })
                if let [(_, then)] = &when_then_expr[..]
                    && else_expr
                        .as_ref()
                        .is_none_or(|other| other.as_literal().is_some_and(|value| value.is_null())) =>
            {
                self.column_or_null(then)
            }
            other => self.columns.unchanged(other),
        }
    }

    /// An aggregate with one count of distinct integers, as the sum of the sizes of their bitmaps in each
    /// [slice](Sets::InSlices).
    pub(super) fn distinct_in_slices(&mut self, aggregate: &Aggregate, input: &Tree) -> Option<Tree> {
        let mut arguments =
            aggregate.calls.iter().filter(|(_, call)| is_distinct(call)).map(|(_, call)| counted(call));
        let value = arguments.next()??;
        if aggregate.sets.is_some()
            || !self.options.runs(Pass::DistinctInSlices)
            || !arguments.all(|other| other == Some(value))
        {
            return None;
        }
        let Sets::InSlices(slice) =
            input.sets_of(value, &aggregate.groups, self.columns, self.options.always_split)?
        else {
            return None;
        };
        let (mut levels, mut computed) = (Levels::default(), Vec::new());
        for (column, call) in &aggregate.calls {
            levels.add(*column, call, None, self.columns)?;
        }
        let mut counts = Vec::new();
        for (column, call) in levels.below.iter_mut().filter(|(_, call)| is_distinct(call)) {
            let Expr::AggregateFunction(AggregateFunction { func, params }) = call else { continue };
            (*func, params.distinct) = (KEY_BITMAP.clone(), false);
            let bitmap = self.columns.add_for(call).ok()?;
            counts.push((std::mem::replace(column, bitmap), KEY_COUNT.call(vec![bitmap.expr()])));
        }
        let finer = [&aggregate.groups[..], &[self.columns.holding(slice, &mut computed)]].concat();
        let slices = Node::new(
            Op::Aggregate(Aggregate::new(finer, levels.below)),
            vec![Node::compute(input.clone(), computed)],
        );
        let sums = Node::new(
            Op::Aggregate(Aggregate::new(aggregate.groups.clone(), levels.above)),
            vec![Node::compute(slices, counts)],
        );
        Some(Node::compute(sums, levels.results))
    }

    /// The same aggregate without DISTINCT calls, if that is worth it.
    pub(super) fn without_distinct(&mut self, aggregate: &Aggregate, input: &Tree) -> Option<Tree> {
        let groups = input.estimate.groups(&aggregate.groups);
        let is_text = |argument: Expr| self.columns.kind_of(&argument).is_some_and(|kind| kind.is_string());
        let has_text = aggregate.calls.iter().filter_map(|(_, call)| distinct_argument(call)).any(is_text);
        // Sets of text that do not fit in memory spill a large block for each group.
        let are_sets_slow = groups < self.costs.most_runs() || has_text && groups > SETS_MAX;
        let fitting = self.options.memory_bytes.map_or(f64::MAX, |bytes| (bytes / SET_VALUE_BYTES) as f64);
        let is_quick = |argument: Expr| {
            let sets =
                Col::of(&argument).and_then(|it| input.sets_of(it, &aggregate.groups, self.columns, false));
            matches!(sets, Some(Sets::Whole))
                || self.columns.kind_of(&argument).is_some_and(|kind| kind.is_integer() || kind.is_temporal())
                    && input.estimate.value(&argument).distinct <= QUICK_SET_VALUES_MAX
        };
        let are_quick = aggregate.calls.iter().filter(|(_, call)| is_distinct(call)).all(|(_, call)| {
            matches!(call, Expr::AggregateFunction(call) if call.func.name() == "count")
                && distinct_argument(call).is_some_and(is_quick)
        });
        let merged_max = if are_quick { MERGED_INTEGERS_MAX } else { MERGED_VALUES_MAX };
        if distinct_values(aggregate, input) <= merged_max.min(fitting)
            || self.keeps_sets_in_buckets(aggregate, input)
            || !are_sets_slow
            || !self.options.runs(Pass::DistinctByGroups)
            || aggregate.sets.is_some()
            || !input.is_repeatable(self.columns)
        {
            return None;
        }
        // Few values are counted in the pass that the other calls need anyway.
        let values = |argument: &Expr| groups * input.estimate.value(argument).distinct;
        let is_few = |argument: &Expr| values(argument) <= FEW_VALUES_MAX.min(fitting) && !has_text;
        let has_many =
            aggregate.calls.iter().filter_map(|(_, call)| distinct_argument(call)).any(|it| !is_few(&it));
        let stays = |argument: &Expr| has_many && is_few(argument);
        let mut plain = Vec::new();
        let mut by_argument: Vec<(Expr, Vec<(Col, Expr)>)> = Vec::new();
        for call in aggregate.calls.iter().cloned() {
            match distinct_argument(&call.1).filter(|argument| !stays(argument)) {
                None => plain.push(call),
                Some(argument) => match by_argument.iter_mut().find(|(other, _)| *other == argument) {
                    Some((_, calls)) => calls.push(call),
                    None => by_argument.push((argument, vec![call])),
                },
            }
        }
        let grouped =
            |groups, calls, input| Node::new(Op::Aggregate(Aggregate::new(groups, calls)), vec![input]);
        let mut parts = Vec::new();
        for (argument, calls) in by_argument {
            let mut in_one_pass = |others: &[(Col, Expr)]| {
                let part = Aggregate::new(aggregate.groups.clone(), [&calls[..], others].concat());
                self.distinct_ids_first(&part, input).or_else(|| self.distinct_in_slices(&part, input))
            };
            if let Some(part) = in_one_pass(&plain).inspect(|_| plain.clear()).or_else(|| in_one_pass(&[])) {
                parts.push(part);
                continue;
            }
            let value = self.columns.add_for(&argument).ok()?;
            let of_value = |(column, call): (Col, Expr)| match call {
                Expr::AggregateFunction(call) => Some((column, call.func.call(vec![value.expr()]))),
                _ => None,
            };
            let values = Node::compute(input.clone(), vec![(value, argument)]);
            let values = grouped([&aggregate.groups[..], &[value]].concat(), vec![], values);
            parts.push(grouped(
                aggregate.groups.clone(),
                calls.into_iter().map(of_value).collect::<Option<_>>()?,
                values,
            ));
        }
        parts.splice(
            ..0,
            (!plain.is_empty()).then(|| grouped(aggregate.groups.clone(), plain, input.clone())),
        );
        parts.into_iter().reduce(|all, part| Node::side_by_side(all, part, &aggregate.groups, self.columns))
    }

    /// Whether it only counts its distinct values, in many groups that are each in one bucket. Those sets do not travel, are
    /// held a few buckets at a time, and can spill.
    pub(super) fn keeps_sets_in_buckets(&self, aggregate: &Aggregate, input: &Tree) -> bool {
        let is_bucket_key = |group: &Col| {
            let source = input.source_of(*group, self.columns);
            source.is_some_and(|(scan, at)| {
                scan.is_bucketed_within(&[scan.columns[at].0]) && !input.moves_beside(scan)
            })
        };
        let is_count =
            |call: &Expr| matches!(call, Expr::AggregateFunction(call) if call.func.name() == "count");
        aggregate.groups.iter().any(is_bucket_key)
            && input.estimate.groups(&aggregate.groups) > SETS_MAX
            && aggregate.calls.iter().all(|(_, call)| !is_distinct(call) || is_count(call))
    }

    /// For many groups, `array_agg` keeps every value and the copies are dropped afterwards.
    pub(super) fn sets_as_arrays(&mut self, aggregate: &Aggregate, input: &Tree) -> Option<Tree> {
        if input.estimate.groups(&aggregate.groups) <= SETS_MAX {
            return None;
        }
        let (mut aggregate, mut sets) = (aggregate.clone(), Vec::new());
        for (column, call) in &mut aggregate.calls {
            if let Expr::AggregateFunction(AggregateFunction { func, params }) = call
                && func.name() == "array_agg"
                && params.distinct
                && params.order_by.is_empty()
            {
                params.distinct = false;
                let all = self.columns.add_copy(*column);
                let set = SESSION.scalar_functions().get("array_distinct")?.call(vec![all.expr()]);
                sets.push((std::mem::replace(column, all), set));
            }
        }
        (!sets.is_empty())
            .then(|| Node::compute(Node::new(Op::Aggregate(aggregate), vec![input.clone()]), sets))
    }
}

/// How many values the states of its DISTINCT calls hold, over all groups.
pub fn distinct_values(aggregate: &Aggregate, input: &Node) -> f64 {
    let groups = input.estimate.groups(&aggregate.groups);
    let arguments = aggregate.calls.iter().filter_map(|(_, call)| distinct_argument(call));
    arguments.map(|argument| (groups * input.estimate.value(&argument).distinct).min(input.rows())).sum()
}

/// The column, if `call` counts its values.
fn counted(call: &Expr) -> Option<Col> {
    let Expr::AggregateFunction(call) = call else { return None };
    let ("count", [argument]) = (call.func.name(), &call.params.args[..]) else { return None };
    Col::of(argument)
}

pub fn is_distinct(call: &Expr) -> bool {
    matches!(call, Expr::AggregateFunction(call) if call.params.distinct)
}

/// These functions pass over NULLs, so a FILTER can become part of the argument.
fn distinct_argument(call: &Expr) -> Option<Expr> {
    let Expr::AggregateFunction(function) = call else { return None };
    let [argument] = function.params.args.as_slice() else { return None };
    if !function.params.distinct
        || !matches!(function.func.name(), "count" | "sum" | "avg")
        || call.is_volatile()
    {
        return None;
    }
    match &function.params.filter {
        Some(filter) => when(filter.as_ref().clone(), argument.clone()).end().ok(),
        None => Some(argument.clone()),
    }
}
