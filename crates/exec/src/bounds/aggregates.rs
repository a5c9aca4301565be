//! The [`Expansion`] of an aggregate. In each grouping set a row may start a group, which has a copy of its keys and
//! a state for each call, and some calls keep a copy of what they read.

use std::sync::Arc;

use arrow::datatypes::{Schema, SchemaRef};
use berth_sql::bounds::sizes::{self, SLOT_BYTES};
use datafusion::error::Result;
use datafusion::physical_expr::PhysicalExpr;
use datafusion::physical_expr::aggregate::AggregateFunctionExpr;
use datafusion::physical_expr::expressions::{Column, Literal};
use datafusion::physical_plan::ExecutionPlan;
use datafusion::physical_plan::aggregates::{AggregateExec, AggregateInputMode, AggregateMode};

use super::accumulators::metered;
use super::expansion::{self, Expansion, LONG_TEXT_BYTES, PORTION_BYTES_MAX};
use super::expression::SHORT_BYTES_MAX;

type Expr = Arc<dyn PhysicalExpr>;

/// What an aggregate keeps of its input.
pub(crate) struct Keeps {
    pub expansion: Expansion,
    sets: usize,
    /// How many of the kept values it computes itself. Their lengths are not known before.
    computed: usize,
}

impl Keeps {
    pub(crate) fn new(
        mode: AggregateMode,
        sets: usize,
        keys: &[Expr],
        calls: &[Arc<AggregateFunctionExpr>],
        input: &Schema,
    ) -> Result<Keeps> {
        let mut keeps = Keeps { expansion: Expansion::default(), sets, computed: 0 };
        let mut group_bytes = (keys.len() + 1) * SLOT_BYTES;
        for call in calls {
            group_bytes += match keys.is_empty() || call.groups_accumulator_supported() {
                true => call.state_fields()?.len() * SLOT_BYTES,
                false => call.create_accumulator()?.size(),
            };
        }
        // A merge copies each of its columns once, as the reader of any portion may.
        let reading = calls.iter().filter(|_| mode.input_mode() == AggregateInputMode::Raw);
        let values = reading.flat_map(|call| kept_values(call)).chain(keys.iter().cloned());
        for value in values.filter(|value| is_long(value, input)) {
            if let Some(column) = value.downcast_ref::<Column>() {
                *keeps.expansion.copies.entry(column.index()).or_default() += sets;
            } else if value.is::<Literal>() {
                group_bytes += SHORT_BYTES_MAX;
            } else {
                group_bytes += LONG_TEXT_BYTES / 2;
                keeps.computed += 1;
            }
        }
        keeps.expansion.copies.retain(|_, copies| *copies > 1);
        keeps.expansion.row_bytes = sets * group_bytes;
        Ok(keeps)
    }

    /// The same call, asking the meter if it needs to. `raw` is the schema of the rows that the first phase reads.
    pub(crate) fn metered(
        &self,
        call: &Arc<AggregateFunctionExpr>,
        raw: &SchemaRef,
    ) -> Result<Arc<AggregateFunctionExpr>> {
        if self.sets == 1 && !keeps_values(call) {
            return Ok(call.clone());
        }
        let is_computed =
            |value: &Expr| !value.is::<Column>() && !value.is::<Literal>() && is_long(value, raw);
        let share_bytes = PORTION_BYTES_MAX.checked_div(self.sets * self.computed);
        metered(call, share_bytes.filter(|_| kept_values(call).iter().any(is_computed)), raw)
    }
}

fn keeps_values(call: &AggregateFunctionExpr) -> bool {
    call.is_distinct() || !call.order_bys().is_empty() || !sizes::is_fixed(call.field().data_type())
}

fn kept_values(call: &AggregateFunctionExpr) -> Vec<Expr> {
    let order = call.order_bys().iter().map(|key| key.expr.clone());
    if keeps_values(call) { call.expressions().into_iter().chain(order).collect() } else { Vec::new() }
}

fn is_long(value: &Expr, input: &Schema) -> bool {
    value.data_type(input).is_ok_and(|kind| !sizes::is_fixed(&kind))
}

/// One of DataFusion's aggregates, run in portions.
pub(crate) fn in_portions(aggregate: &AggregateExec) -> Result<Arc<dyn ExecutionPlan>> {
    let (groups, calls, raw) = (aggregate.group_expr(), aggregate.aggr_expr(), aggregate.input_schema());
    let sets = groups.groups().len().max(1);
    let keeps =
        Keeps::new(*aggregate.mode(), sets, &groups.input_exprs(), calls, &aggregate.input().schema())?;
    let calls = calls.iter().map(|call| keeps.metered(call, &raw)).collect::<Result<Vec<_>>>()?;
    expansion::in_portions(Arc::new(aggregate.with_new_aggr_exprs(calls)), keeps.expansion)
}
