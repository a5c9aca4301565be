//! The native hash aggregate, whole or as one phase of a two-phase aggregate.
//!
//! | Mode | Reads | Emits |
//! |---|---|---|
//! | single | rows | each group's final values |
//! | partial | rows | each group's *states*, such as a sum and a count for `avg` |
//! | final | states | each group's final values |
//!
//! [`Groups`] gives each distinct key a number, and DataFusion's accumulators keep a state under each number.
//!
//! Invariant: the single and final modes emit a group exactly once. The partial mode may emit it many times, since
//! the final phase merges states. So when memory runs out they differ:
//!
//! - A partial aggregate *flushes*: it emits its groups and starts with an empty table. It also does so when
//!   grouping is not reducing the rows.
//! - The others have emitted nothing yet. They drop their groups, and read their input again from the start
//!   into DataFusion's aggregate, which can spill.
//!
//! Without keys there is one group, which cannot spill. [`compile`] refuses grouping sets, a limit on the groups,
//! and calls with an ORDER BY or IGNORE NULLS.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, RecordBatch};
use arrow::compute::filter_record_batch;
use arrow::datatypes::SchemaRef;
use berth_types::RuntimeFilter;
use datafusion::error::Result;
use datafusion::execution::memory_pool::{MemoryConsumer, MemoryReservation};
use datafusion::logical_expr::{Accumulator, EmitTo, GroupsAccumulator};
use datafusion::physical_expr::aggregate::{AggregateExprBuilder, AggregateFunctionExpr};
use datafusion::physical_plan::aggregates::{AggregateExec, AggregateMode, PhysicalGroupBy};
use datafusion_proto::protobuf::physical_aggregate_expr_node::AggregateFunction;
use datafusion_proto::protobuf::physical_expr_node::ExprType;
use datafusion_proto::protobuf::{self, AggregateExecNode};
use futures::{StreamExt, TryStreamExt, stream};

use super::groups::Groups;
use super::{
    BATCH_ROWS, BatchStream, Expr, Operator, OperatorState, Run, batch, column_of, decode, decode_all,
    distinct, evaluate, evaluate_all, fall_back, morsels, push_down, renamed,
};
use crate::bounds::accumulators::groups_accumulator;
use crate::bounds::aggregates::{Keeps, in_portions};
use crate::bounds::expansion::{Expansion, portions};
use crate::codec;
use crate::quantum::pause;

/// A partial aggregate that has this many groups, and nine for every ten rows read, flushes them. A larger
/// table would only miss the processor's caches more.
const PARTIAL_FLUSH_GROUPS: usize = 64 << 10;

struct Aggregate {
    input: Arc<dyn Operator>,
    keys: Vec<Expr>,
    calls: Vec<Call>,
    mode: AggregateMode,
    expansion: Arc<Expansion>,
    /// The schema of the rows that the first phase reads.
    raw: SchemaRef,
    schema: SchemaRef,
}

struct Call {
    function: Arc<AggregateFunctionExpr>,
    /// The same function, for making accumulators.
    metered: Arc<AggregateFunctionExpr>,
    /// In the final phase, these are the columns of the function's state.
    arguments: Arguments,
    filter: Option<Expr>,
}

enum Arguments {
    Values(Vec<Expr>),
    States(std::ops::Range<usize>),
}

struct AggregateState {
    aggregate: Arc<Aggregate>,
    /// These two are for reading the input again.
    run: Run,
    runtime_filters: Vec<RuntimeFilter>,
    /// `None` once it has ended.
    input: Option<BatchStream>,
    /// Finished groups that have yet to be given.
    ready: Option<RecordBatch>,
    /// Dropped before spilling, or the pool would go on setting a fair share aside for it.
    reservation: Option<MemoryReservation>,
    /// DataFusion's aggregate, once the groups have not fitted.
    spilling: Option<BatchStream>,
}

pub(super) fn compile(node: &AggregateExecNode, input: Arc<dyn Operator>) -> Option<Arc<dyn Operator>> {
    if node.has_grouping_set || node.limit.is_some() {
        return None;
    }
    let schema: SchemaRef = Arc::new(node.schema.as_ref()?.try_into().ok()?);
    let mode = match protobuf::AggregateMode::try_from(node.mode).ok()? {
        protobuf::AggregateMode::Partial => AggregateMode::Partial,
        protobuf::AggregateMode::Single => AggregateMode::Single,
        protobuf::AggregateMode::Final => AggregateMode::Final,
        _ => return None,
    };
    let merges = mode == AggregateMode::Final;
    let raw =
        if merges { Arc::new(node.input_schema.as_ref()?.try_into().ok()?) } else { input.schema().clone() };
    let (keys, mut calls) = (decode_all(&node.group_expr, input.schema())?, calls(node, &raw, merges)?);
    let functions: Vec<_> = calls.iter().map(|call| call.function.clone()).collect();
    let keeps = Keeps::new(mode, 1, &keys, &functions, input.schema()).ok()?;
    for call in &mut calls {
        call.metered = keeps.metered(&call.function, &raw).ok()?;
    }
    Some(Arc::new(Aggregate { input, keys, calls, mode, expansion: Arc::new(keeps.expansion), raw, schema }))
}

fn calls(node: &AggregateExecNode, raw: &SchemaRef, merges: bool) -> Option<Vec<Call>> {
    let mut next_state = node.group_expr.len();
    let mut calls = Vec::new();
    for ((call, name), filter) in node.aggr_expr.iter().zip(&node.aggr_expr_name).zip(&node.filter_expr) {
        let ExprType::AggregateExpr(call) = call.expr_type.as_ref()? else { return None };
        let AggregateFunction::UserDefinedAggrFunction(function) = call.aggregate_function.as_ref()?;
        if !call.ordering_req.is_empty() || call.is_reversed || call.ignore_nulls {
            return None;
        }
        let values = decode_all(&call.expr, raw)?;
        let build = |function| {
            let builder = AggregateExprBuilder::new(function, values.clone());
            builder.schema(raw.clone()).alias(name).with_distinct(call.distinct).build().ok()
        };
        let function = build(codec::aggregate(function)?)?;
        let function = distinct::in_place_of(&function).map_or(Some(function), build)?;
        let (arguments, filter) = if merges {
            let first = next_state;
            next_state += function.state_fields().ok()?.len();
            (Arguments::States(first..next_state), None)
        } else {
            let filter = filter.expr.as_ref().map_or(Some(None), |filter| decode(filter, raw).map(Some))?;
            (Arguments::Values(values), filter)
        };
        let function = Arc::new(function);
        calls.push(Call { metered: function.clone(), function, arguments, filter });
    }
    Some(calls)
}

impl Operator for Aggregate {
    fn schema(&self) -> &SchemaRef {
        &self.schema
    }

    fn reads_only(&self, inputs: &[bool]) -> bool {
        self.input.reads_only(inputs)
    }

    fn start(self: Arc<Self>, run: &Run, runtime_filters: Vec<RuntimeFilter>) -> BatchStream {
        if self.mode != AggregateMode::Partial
            && !self.keys.is_empty()
            && let Some(morsels) = morsels::start(&self, run, &runtime_filters)
        {
            return morsels;
        }
        let runtime_filters =
            push_down(&runtime_filters, |column| column_of(self.keys.get(column)?, self.input.schema()));
        let input =
            self.expansion.clone().portions(self.input.clone().start(run, runtime_filters.clone())).boxed();
        // Groups can be flushed or spilled, so the pool limits them to a fair share.
        let consumer = MemoryConsumer::new("aggregate").with_can_spill(!self.keys.is_empty());
        let reservation = consumer.register(&run.runtime.memory_pool);
        match self.keys.is_empty() {
            true => stream::once(self.ungrouped(input, reservation)).boxed(),
            false => portions(
                AggregateState {
                    aggregate: self,
                    run: run.clone(),
                    runtime_filters,
                    input: Some(input),
                    ready: None,
                    reservation: Some(reservation),
                    spilling: None,
                }
                .into_stream(),
            )
            .boxed(),
        }
    }
}

impl Aggregate {
    async fn ungrouped(
        self: Arc<Self>,
        mut input: BatchStream,
        reservation: MemoryReservation,
    ) -> Result<RecordBatch> {
        let accumulators = self.calls.iter().map(|call| call.metered.create_accumulator());
        let mut accumulators = accumulators.collect::<Result<Vec<_>>>()?;
        while let Some(rows) = input.try_next().await? {
            for (call, accumulator) in self.calls.iter().zip(&mut accumulators) {
                call.add_ungrouped(accumulator.as_mut(), &rows)?;
            }
            reservation.try_resize(accumulators.iter().map(|accumulator| accumulator.size()).sum())?;
        }
        let mut columns = Vec::new();
        let is_partial = self.mode == AggregateMode::Partial;
        for mut accumulator in accumulators {
            for value in if is_partial { accumulator.state()? } else { vec![accumulator.evaluate()?] } {
                columns.push(value.to_array()?);
            }
        }
        batch(&self.schema, columns, 1)
    }

    fn spilling(&self, run: &Run, runtime_filters: Vec<RuntimeFilter>) -> Result<BatchStream> {
        let names = self.schema.fields().iter().map(|field| field.name().clone());
        let keys = PhysicalGroupBy::new_single(self.keys.iter().cloned().zip(names).collect());
        let (functions, filters) =
            self.calls.iter().map(|call| (call.function.clone(), call.filter.clone())).unzip();
        fall_back(&self.input, self.input.clone().start(run, runtime_filters), run, |input| {
            in_portions(&AggregateExec::try_new(
                self.mode,
                keys,
                functions,
                filters,
                input,
                self.raw.clone(),
            )?)
        })
    }
}

impl OperatorState for AggregateState {
    async fn next(&mut self) -> Result<Option<RecordBatch>> {
        if self.ready.is_none() {
            self.ready = self.group().await?;
        }
        if let Some(spilling) = &mut self.spilling {
            return spilling.try_next().await?.map(|rows| renamed(&self.aggregate.schema, rows)).transpose();
        }
        let Some(ready) = self.ready.take() else { return Ok(None) };
        if ready.num_rows() <= BATCH_ROWS {
            return Ok(Some(ready));
        }
        self.ready = Some(ready.slice(BATCH_ROWS, ready.num_rows() - BATCH_ROWS));
        pause().await;
        Ok(Some(ready.slice(0, BATCH_ROWS)))
    }
}

impl AggregateState {
    /// Groups the input until it ends, or until a partial aggregate must flush. If the groups of another mode
    /// do not fit, it sets `spilling` and returns `None`.
    async fn group(&mut self) -> Result<Option<RecordBatch>> {
        let Aggregate { keys, calls, mode, schema, .. } = &*self.aggregate;
        let is_partial = *mode == AggregateMode::Partial;
        let Some(mut input) = self.input.take() else { return Ok(None) };
        let Some(mut rows) = input.try_next().await? else { return Ok(None) };
        let mut groups = Groups::new(&schema.fields()[..keys.len()])?;
        let accumulators = calls.iter().map(|call| groups_accumulator(&call.metered));
        let mut accumulators = accumulators.collect::<Result<Vec<_>>>()?;
        let (mut numbers, mut read) = (Vec::new(), 0);
        loop {
            groups.number(&evaluate_all(keys, &rows)?, &mut numbers)?;
            for (call, accumulator) in calls.iter().zip(&mut accumulators) {
                call.add_to_groups(accumulator.as_mut(), &rows, &numbers, groups.count())?;
            }
            read += rows.num_rows();
            let bytes = groups.bytes() + accumulators.iter().map(|each| each.size()).sum::<usize>();
            let fits =
                self.reservation.as_ref().is_some_and(|reservation| reservation.try_resize(bytes).is_ok());
            if is_partial && (!fits || groups.count() >= PARTIAL_FLUSH_GROUPS.max(read / 10 * 9)) {
                self.input = Some(input);
                break;
            } else if !fits {
                self.reservation = None;
                self.spilling = Some(self.aggregate.spilling(&self.run, self.runtime_filters.clone())?);
                return Ok(None);
            }
            let Some(next) = input.try_next().await? else { break };
            rows = next;
        }
        let count = groups.count();
        let mut columns = groups.into_keys()?;
        for mut accumulator in accumulators {
            match is_partial {
                true => columns.extend(accumulator.state(EmitTo::All)?),
                false => columns.push(accumulator.evaluate(EmitTo::All)?),
            }
        }
        batch(schema, columns, count).map(Some)
    }
}

impl Call {
    fn add_to_groups(
        &self,
        accumulator: &mut dyn GroupsAccumulator,
        rows: &RecordBatch,
        groups: &[usize],
        count: usize,
    ) -> Result<()> {
        match &self.arguments {
            Arguments::States(states) => {
                accumulator.merge_batch(&rows.columns()[states.clone()], groups, count)
            }
            Arguments::Values(values) => {
                let (values, wanted) = (evaluate_all(values, rows)?, self.wanted(rows)?);
                accumulator.update_batch(&values, groups, wanted.as_ref().map(AsArray::as_boolean), count)
            }
        }
    }

    fn add_ungrouped(&self, accumulator: &mut dyn Accumulator, rows: &RecordBatch) -> Result<()> {
        match &self.arguments {
            Arguments::States(states) => accumulator.merge_batch(&rows.columns()[states.clone()]),
            Arguments::Values(values) => match self.wanted(rows)? {
                None => accumulator.update_batch(&evaluate_all(values, rows)?),
                Some(wanted) => match filter_record_batch(rows, wanted.as_boolean())? {
                    none if none.num_rows() == 0 => Ok(()),
                    rows => accumulator.update_batch(&evaluate_all(values, &rows)?),
                },
            },
        }
    }

    fn wanted(&self, rows: &RecordBatch) -> Result<Option<ArrayRef>> {
        self.filter.as_ref().map(|filter| evaluate(filter, rows)).transpose()
    }
}
