//! Aggregates: in one phase where each group's rows are together, else in two around an exchange.

use std::rc::Rc;

use datafusion::logical_expr::expr::AggregateFunction;
use datafusion::logical_expr::{EmptyRelation, Expr, LogicalPlan};

use super::apart::large_and_rest;
use super::distinct::distinct_values;
use super::{Distributor, Placed, preferred};
use crate::split;
use crate::tree::{Aggregate, Col, ColSet, Node, Op, Phase, Route, Space, Spread, Tree};

/// One core merges this many in a few milliseconds, which is less than another stage takes.
const GATHERED_ROWS_MAX: f64 = 200_000.0;
/// A first phase that leaves more than this fraction of the rows costs more than it saves.
const REDUCTION_MIN: f64 = 0.8;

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
        if let Some(rewritten) =
            self.without_distinct(&aggregate, input).or_else(|| self.before_outer_join(&aggregate, input))
        {
            return self.place(&rewritten, needed, wanted);
        }
        let by = if aggregate.sets.is_none() { preferred(&aggregate.groups, wanted, input) } else { vec![] };
        let mut used = Col::used_by(aggregate.calls.iter().map(|(_, call)| call));
        used.extend(&aggregate.groups);
        let loose = self.place_loosely(input, &used, &by);
        let input = loose.clone().rejoined();
        let whole = Op::Aggregate(aggregate.clone());
        let has_phases = !aggregate.calls.iter().any(|(_, call)| keeps_all_rows(call));

        if aggregate.sets.is_none() && input.spread.groups_by(&aggregate.groups) {
            let local = input.clone().then(whole.clone());
            if !(has_phases && self.blocks_cutting(&input, &local.tree)) {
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
        if input.spread == Spread::Everywhere {
            return self.once_if_unrepeatable(input.then(whole));
        }
        if input.spread.as_single().is_some() || !has_phases || self.barely_reduces(&aggregate, &input) {
            return self.bring_together(input, by).then(whole);
        }
        self.in_two_phases(aggregate, loose, by)
    }

    pub(super) fn in_two_phases(&mut self, aggregate: Aggregate, input: Placed, by: Vec<Col>) -> Placed {
        let whole = Node::new(Op::Aggregate(aggregate.clone()), vec![input.tree.clone()]);
        let values = distinct_values(&aggregate, &input.tree);
        let partials = input.each(|arm| self.partial(arm, &aggregate));
        let route = if aggregate.keys().is_empty() || partials.tree.rows() + values <= GATHERED_ROWS_MAX {
            Route::Gather
        } else {
            Route::Units { space: Space::Hash, by: if by.is_empty() { aggregate.keys() } else { by } }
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
        let is_grouped = input.spread.groups_by(&aggregate.groups);
        let mut partial = input.then(op);
        if !is_grouped {
            let rows = self.costs.after_partial(&partial.spread, rows, partial.tree.rows());
            partial = partial.with_rows(rows);
        }
        Placed { spread: partial.spread.within(&[]), ..partial }
    }

    /// Whether finishing the groups in place would keep a large bucket from being cut well.
    pub(super) fn blocks_cutting(&self, input: &Placed, aggregated: &Node) -> bool {
        let Spread::Units(units) = &input.spread else { return false };
        units.is_large()
            && split::gain(aggregated, self.columns) < 0.75 * split::gain(&input.tree, self.columns)
    }

    /// Judged by the one most varied column, since columns are seldom as independent as estimates assume.
    fn barely_reduces(&self, aggregate: &Aggregate, input: &Placed) -> bool {
        let rows = input.tree.rows();
        let groups = aggregate.groups.iter().map(|group| input.tree.estimate.column(*group));
        let groups =
            groups.filter(|values| values.origin.is_some()).map(|values| values.distinct).fold(1.0, f64::max);
        aggregate.sets.is_none()
            && rows > GATHERED_ROWS_MAX
            && !input.spread.groups_by(&aggregate.groups)
            && self.costs.after_partial(&input.spread, rows, groups) > REDUCTION_MIN * rows
    }
}

/// Such a call's state is all its rows, so a first phase would save nothing.
fn keeps_all_rows(call: &Expr) -> bool {
    let is_array = |call: &AggregateFunction| call.func.name() == "array_agg" && !call.params.distinct;
    needs_sorted_rows(call) || matches!(call, Expr::AggregateFunction(call) if is_array(call))
}

pub fn needs_sorted_rows(call: &Expr) -> bool {
    let Expr::AggregateFunction(call) = call else { return false };
    let sensitivity = call.func.order_sensitivity();
    !call.params.order_by.is_empty() && !sensitivity.is_insensitive() && !sensitivity.is_beneficial()
}

fn one_row() -> Placed {
    let plan = LogicalPlan::EmptyRelation(EmptyRelation {
        produce_one_row: true,
        schema: datafusion::common::DFSchema::empty().into(),
    });
    Placed { tree: Node::new(Op::Opaque { plan, columns: vec![] }, vec![]), spread: Spread::Everywhere }
}
