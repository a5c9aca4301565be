//! The steps that call aggregate and window functions.

use std::sync::Arc;

use arrow::compute::SortOptions;
use berth_sql::bounds::sizes;
use datafusion::common::tree_node::TreeNode;
use datafusion::common::{DFSchema, internal_err, not_impl_err, plan_err};
use datafusion::error::Result;
use datafusion::logical_expr::expr::{AggregateFunction, AggregateFunctionParams, NullTreatment};
use datafusion::logical_expr::{Expr, ExprSchemable, SortExpr, WindowFunctionDefinition};
use datafusion::physical_expr::PhysicalExpr;
use datafusion::physical_planner::is_window_frame_bound_valid;

use super::{Plan, column, encoded, physical};
use crate::encoding::{EncodedExpr, EncodedFrame, EncodedSchema};
use crate::steps::{self, AggregateCall, Call, Decomposition, Phase, SortKey, Step, WindowCall};

/// It gives the keys, then with grouping sets the set's number, and then the calls' values or states.
pub struct Aggregation<'a> {
    pub phase: Phase,
    pub keys: Vec<usize>,
    /// For each grouping set, which of the keys it leaves NULL.
    pub sets: Option<Vec<Vec<bool>>>,
    pub calls: &'a [Expr],
    /// In the final phase, these are not the plan's columns but those that the first phase read.
    pub names: &'a DFSchema,
    pub decomposition: Option<Decomposition>,
}

impl Plan {
    pub fn aggregate(
        self,
        Aggregation { phase, keys, sets, calls, names, decomposition }: Aggregation,
    ) -> Result<Plan> {
        let calls = calls.iter().map(aggregate_call).collect::<Result<Vec<_>>>()?;
        // A call's ORDER BY takes columns. A volatile value must be the same in every grouping set.
        let is_ahead = |value: &Expr, params: &AggregateFunctionParams| {
            sets.is_some() && value.is_volatile() || params.filter.is_none() && needs_slices(value, names)
        };
        let ahead = calls.iter().flat_map(|AggregateFunction { params, .. }| {
            let values =
                params.args.iter().chain(params.filter.as_deref()).filter(|value| is_ahead(value, params));
            values.chain(params.order_by.iter().map(|key| &key.expr))
        });
        let ahead = ahead.map(|value| physical(value, names)).collect::<Result<Vec<_>>>()?;
        let (mut plan, raw, positions) = match phase {
            Phase::Final => {
                let (raw, positions) = Plan::input(0, names.inner())?.with_columns(&ahead)?;
                (self, Some(EncodedSchema::new(raw.schema())?), positions)
            }
            _ => self.with_columns(&ahead).map(|(plan, positions)| (plan, None, positions))?,
        };
        let mut positions = positions.into_iter();
        let mut next =
            move || positions.next().expect("values are taken in the order in which they were added");
        let (mut steps, mut required) = (Vec::new(), Vec::new());
        for AggregateFunction { func, params } in calls {
            let mut value = |value: &Expr| match is_ahead(value, params) {
                true => EncodedExpr::new(&column(next())),
                false => encoded(value, names),
            };
            let call = Call {
                function: func.name().into(),
                arguments: params.args.iter().map(&mut value).collect::<Result<_>>()?,
                is_distinct: params.distinct,
                ignores_nulls: params.null_treatment == Some(NullTreatment::IgnoreNulls),
            };
            let filter = params.filter.as_deref().map(value).transpose()?.filter(|_| phase != Phase::Final);
            let order: Vec<_> =
                params.order_by.iter().map(|key| SortKey::new(next(), options(key))).collect();
            if phase != Phase::Final && func.order_sensitivity().hard_requires() {
                let varying =
                    order.iter().copied().filter(|key| sets.is_some() || !keys.contains(&key.column));
                required = finer(required, varying.collect())?;
            }
            steps.push(AggregateCall { call, order, filter });
        }
        plan = plan.sort(required, None)?;
        plan.then(Step::Aggregate(steps::Aggregate { phase, keys, sets, calls: steps, raw, decomposition }))
    }

    /// Adds a column for each of `calls`, whose own PARTITION BY and ORDER BY are ignored.
    pub fn window(
        self,
        partition: Vec<usize>,
        order: Vec<SortKey>,
        calls: &[Expr],
        names: &DFSchema,
    ) -> Result<Plan> {
        let call = |call: &Expr| {
            let Expr::WindowFunction(call) = call else {
                return internal_err!("{call} is no window function");
            };
            let (params, frame) = (&call.params, &call.params.window_frame);
            if !is_window_frame_bound_valid(frame) {
                return plan_err!(
                    "Invalid window frame: start bound ({}) cannot be larger than end bound ({})",
                    frame.start_bound,
                    frame.end_bound
                );
            }
            if params.filter.is_some() {
                return internal_err!("the FILTER of a window was not moved into its argument");
            }
            Ok(WindowCall {
                call: Call {
                    function: call.fun.name().into(),
                    arguments: params
                        .args
                        .iter()
                        .map(|value| encoded(value, names))
                        .collect::<Result<_>>()?,
                    is_distinct: params.distinct,
                    ignores_nulls: params.null_treatment == Some(NullTreatment::IgnoreNulls),
                },
                is_aggregate: matches!(call.fun, WindowFunctionDefinition::AggregateUDF(_)),
                frame: EncodedFrame::new(frame)?,
            })
        };
        let calls = calls.iter().map(call).collect::<Result<_>>()?;
        let together = partition.iter().map(|column| SortKey::new(*column, SortOptions::default()));
        let sorted = self.sort(together.chain(order.iter().copied()).collect(), None)?;
        sorted.then(Step::Window(steps::Window { partition, order, calls }))
    }

    /// Adds the columns that `order` needs.
    pub(super) fn with_sort_keys(self, order: &[SortExpr], names: &DFSchema) -> Result<(Plan, Vec<SortKey>)> {
        let (plan, columns) = self.with_values(order.iter().map(|key| &key.expr), names)?;
        Ok((plan, columns.into_iter().zip(order).map(|(at, key)| SortKey::new(at, options(key))).collect()))
    }

    pub(super) fn with_values<'a>(
        self,
        values: impl IntoIterator<Item = &'a Expr>,
        names: &DFSchema,
    ) -> Result<(Plan, Vec<usize>)> {
        let values: Result<Vec<Arc<dyn PhysicalExpr>>> =
            values.into_iter().map(|value| physical(value, names)).collect();
        self.with_columns(&values?)
    }
}

/// Whether a small value is made by way of long ones, as in `length(repeat(body, 10000))`. Only a projection can take
/// fewer rows at a time when those do not fit.
fn needs_slices(value: &Expr, names: &DFSchema) -> bool {
    let is_small = |value: &Expr| value.get_type(names).is_ok_and(|kind| sizes::is_fixed(&kind));
    let is_long_call = |part: &Expr| Ok(matches!(part, Expr::ScalarFunction(_)) && !is_small(part));
    value.exists(is_long_call).unwrap_or(false) && is_small(value)
}

fn aggregate_call(call: &Expr) -> Result<&AggregateFunction> {
    match call {
        Expr::Alias(alias) => aggregate_call(&alias.expr),
        Expr::AggregateFunction(call) => Ok(call),
        other => internal_err!("{other} is no aggregate"),
    }
}

fn options(key: &SortExpr) -> SortOptions {
    SortOptions { descending: !key.asc, nulls_first: key.nulls_first }
}

/// The order that satisfies both.
fn finer(a: Vec<SortKey>, b: Vec<SortKey>) -> Result<Vec<SortKey>> {
    if a.iter().zip(&b).any(|(a, b)| (a.column, a.options()) != (b.column, b.options())) {
        return not_impl_err!("aggregates with different ORDER BYs, over grouping sets");
    }
    Ok(if a.len() >= b.len() { a } else { b })
}
