//! Aggregates: in one phase where each group's rows are together, else in two around an exchange.

use std::rc::Rc;

use berth_sql::functions::aggregate::distinct_numerics::is_of_distinct;
use datafusion::logical_expr::expr::AggregateFunctionParams;
use datafusion::logical_expr::{EmptyRelation, Expr, LogicalPlan};

use super::distinct::{distinct_values, is_distinct};
use super::large_buckets::large_and_rest;
use super::levels::Levels;
use super::{Distributor, Placed, preferred};
use crate::options::Pass;
use crate::split;
use crate::tree::{Aggregate, Col, ColSet, Distribution, Node, Op, Phase, Route, Space, Tree};

/// One core merges this many in a few milliseconds, which is less than another stage takes.
const GATHERED_ROWS_MAX: f64 = 200_000.0;
/// Filters and joins below an aggregate are often misjudged this many times. A shuffle's width follows the rows that
/// there turn out to be, so it costs little if they are few after all.
const ESTIMATE_ERROR: f64 = 16.0;
/// With fewer, grouping rows before they are taken apart or sent gains little.
const ROWS_PER_GROUP_MIN: f64 = 10.0;
/// Of one run. A list is one row, and so cannot be sent in pages.
const LISTED_VALUES_MAX: f64 = 250_000.0;

impl Distributor<'_> {
    pub(super) fn aggregate(
        &mut self,
        aggregate: &Aggregate,
        input: &Tree,
        needed: &ColSet,
        wanted: &[Col],
    ) -> Placed {
        let mut aggregate = aggregate.clone();
        aggregate.calls.retain(|(column, _)| needed.contains(column));
        if aggregate.keys().is_empty() && aggregate.calls.is_empty() {
            return one_row();
        }
        let rewrites = [
            Self::shifted_sums_once,
            Self::by_each_order,
            Self::distinct_ids_first,
            Self::distinct_in_slices,
            Self::without_distinct,
            Self::sets_as_arrays,
            Self::before_outer_join,
            Self::finest_set_first,
            Self::before_dimensions,
        ];
        if let Some(rewritten) = rewrites.iter().find_map(|rewrite| rewrite(self, &aggregate, input)) {
            return self.place(&rewritten, needed, wanted);
        }
        let by = if aggregate.sets.is_none() { preferred(&aggregate.groups, wanted, input) } else { vec![] };
        let mut used = Col::used_by(aggregate.calls.iter().map(|(_, call)| call));
        used.extend(&aggregate.groups);
        let loose = self.place_loosely(input, &used, &by);
        if let Some(Node { op: Op::Compute(results), inputs, .. }) =
            self.early_before_dimensions(&aggregate, &loose).as_deref()
            && let Node { op: Op::Aggregate(upper), inputs, .. } = &*inputs[0]
        {
            let joined = Placed {
                tree: inputs[0].clone(),
                distribution: loose.distribution.within(&inputs[0].output),
            };
            let added = self.in_phases(upper.clone(), joined, by);
            return self.compute(added, results);
        }
        if let Some((finer, levels)) = self.arguments_once(&aggregate, &loose) {
            let added = self.in_phases(Aggregate { calls: levels.above, ..aggregate }, finer, by);
            return self.compute(added, &levels.results);
        }
        self.in_phases(aggregate, loose, by)
    }

    fn in_phases(&mut self, aggregate: Aggregate, loose: Placed, by: Vec<Col>) -> Placed {
        let input = loose.clone().rejoined();
        let whole = Op::Aggregate(aggregate.clone());
        let has_phases =
            aggregate.calls.iter().all(|(_, call)| self.gains_by_phases(call, &aggregate, &input));

        if aggregate.sets.is_none()
            && (input.distribution.groups_by(&aggregate.groups)
                || self.has_local_id(&aggregate.groups, &input))
        {
            let local = input.clone().then(whole.clone());
            if !(has_phases && self.blocks_skew_splitting(&input, &local.tree)) {
                return local;
            }
            // Merging so many groups takes a shuffle, which only the large buckets' need.
            if local.tree.rows() > GATHERED_ROWS_MAX
                && !self.options.for_export
                && let Some([large, rest]) = large_and_rest(&input)
            {
                return Placed::union(vec![self.in_two_phases(aggregate, large, by), rest.then(whole)]);
            }
        }
        if let Some(counted) = self.distinct_in_place(&aggregate, &input, &by) {
            return counted;
        }
        if input.distribution == Distribution::Replicated {
            return self.once_if_unrepeatable(input.then(whole));
        }
        if input.distribution.as_single().is_some() || !has_phases {
            return self.bring_together(input, by).then(whole);
        }
        self.in_two_phases(aggregate, loose, by)
    }

    /// Grouping sets take each row once for each set, so they had better take the groups of all their columns.
    fn finest_set_first(&mut self, aggregate: &Aggregate, input: &Tree) -> Option<Tree> {
        let pays = input.estimate.groups(&aggregate.groups) * ROWS_PER_GROUP_MIN <= input.rows();
        let is_done = matches!(&input.op, Op::Aggregate(below) if below.groups == aggregate.groups);
        if aggregate.sets.is_none()
            || !self.options.runs(Pass::FinestSetFirst)
            || is_done
            || !pays && !self.options.always_split
        {
            return None;
        }
        let mut levels = Levels::default();
        for (column, call) in &aggregate.calls {
            levels.add(*column, Some(call).filter(|call| !is_distinct(call))?, None, self.columns)?;
        }
        let below = Aggregate::new(aggregate.groups.clone(), levels.below);
        let finest = Node::new(Op::Aggregate(below), vec![input.clone()]);
        let sets =
            Node::new(Op::Aggregate(Aggregate { calls: levels.above, ..aggregate.clone() }), vec![finest]);
        Some(Node::compute(sets, levels.results))
    }

    pub(super) fn in_two_phases(&mut self, aggregate: Aggregate, input: Placed, by: Vec<Col>) -> Placed {
        let whole = Node::new(Op::Aggregate(aggregate.clone()), vec![input.tree.clone()]);
        let keeps_values = |call| listed(call).is_some() || is_of_distinct(call) || packs_values(call);
        let lists = aggregate.calls.iter().filter(|(_, call)| keeps_values(call)).count();
        let values = distinct_values(&aggregate, &input.tree) + lists as f64 * input.tree.rows();
        let combinations =
            aggregate.groups.iter().map(|group| input.tree.estimate.column(*group).domain).product::<f64>();
        let groups_max = combinations.min(ESTIMATE_ERROR * whole.rows());
        let partials = input.each(|arm| self.partial(arm, &aggregate));
        let is_small = groups_max.max(partials.tree.rows() + values) <= GATHERED_ROWS_MAX;
        let route = if aggregate.keys().is_empty() || is_small {
            Route::Gather
        } else {
            Route::Partitions { space: Space::Hash, by: if by.is_empty() { aggregate.keys() } else { by } }
        };
        let mut merged =
            self.send(partials, &route).then(Op::Aggregate(Aggregate { phase: Phase::Final, ..aggregate }));
        Rc::make_mut(&mut merged.tree).estimate = whole.estimate.clone();
        merged
    }

    /// Groups each run's own rows.
    pub(super) fn partial(&self, input: Placed, aggregate: &Aggregate) -> Placed {
        let op = Op::Aggregate(Aggregate { phase: Phase::Partial, ..aggregate.clone() });
        let sets = aggregate.sets.as_ref().map_or(1, |sets| sets.nulled.len()) as f64;
        let rows = input.tree.rows() * sets;
        let is_grouped = input.distribution.groups_by(&aggregate.groups);
        let mut partial = input.then(op);
        if !is_grouped {
            let rows = self.costs.after_partial(&partial.distribution, rows, partial.tree.rows());
            partial = partial.with_rows(rows);
        }
        Placed { distribution: partial.distribution.within(&[]), ..partial }
    }

    /// The state of a list, and so of a percentile, is all its values. Long lists of numbers still travel
    /// better than their rows, each of which would carry its keys.
    fn gains_by_phases(&self, call: &Expr, aggregate: &Aggregate, input: &Placed) -> bool {
        // SQL has no way to say a set's state.
        if self.options.for_export && is_distinct(call) {
            return false;
        }
        let Some(arguments) = listed(call) else { return !needs_sorted_rows(call) };
        let (rows, groups) = (input.tree.rows(), input.tree.estimate.groups(&aggregate.groups));
        let lists = self.costs.after_partial(&input.distribution, rows, groups);
        arguments.order_by.is_empty()
            && self.columns.kind_of(&arguments.args[0]).is_some_and(|kind| kind.is_numeric())
            && !input.distribution.groups_by(&aggregate.groups)
            && (lists * ROWS_PER_GROUP_MIN <= rows
                && rows <= self.costs.runs(&input.distribution) * LISTED_VALUES_MAX
                || self.options.always_split)
    }

    /// Whether finishing the groups in place would keep a large bucket from being split well.
    pub(super) fn blocks_skew_splitting(&self, input: &Placed, aggregated: &Node) -> bool {
        let Distribution::Partitions(partitions) = &input.distribution else { return false };
        partitions.is_large()
            && split::gain(aggregated, self.columns) < 0.75 * split::gain(&input.tree, self.columns)
    }
}

/// The arguments of a call that collects all its values.
fn listed(call: &Expr) -> Option<&AggregateFunctionParams> {
    let Expr::AggregateFunction(call) = call else { return None };
    (call.func.name() == "array_agg" && !call.params.distinct).then_some(&call.params)
}

fn packs_values(call: &Expr) -> bool {
    let Expr::AggregateFunction(call) = call else { return false };
    ["counts_by_value", "key_bitmap", "all_distinct", "determines"].contains(&call.func.name())
}

fn needs_sorted_rows(call: &Expr) -> bool {
    let Expr::AggregateFunction(call) = call else { return false };
    let sensitivity = call.func.order_sensitivity();
    !call.params.order_by.is_empty() && !sensitivity.is_insensitive() && !sensitivity.is_beneficial()
}

fn one_row() -> Placed {
    let plan = LogicalPlan::EmptyRelation(EmptyRelation {
        produce_one_row: true,
        schema: datafusion::common::DFSchema::empty().into(),
    });
    Placed {
        tree: Node::new(Op::Opaque { plan, columns: vec![] }, vec![]),
        distribution: Distribution::Replicated,
    }
}
