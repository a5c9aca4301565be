//! One call of an aggregate function, and how rows or states get into its accumulator.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, BooleanArray, RecordBatch, UInt32Array, new_null_array};
use arrow::buffer::BooleanBuffer;
use arrow::compute::{filter_record_batch, take};
use arrow::datatypes::{DataType, SchemaRef};
use berth_columns::{Chunk, Column, Grain};
use berth_sql::functions::aggregate::distinct_numerics::reads_fixed;
use berth_sql::functions::number::casts::TO_NUMERIC;
use berth_sql::functions::text::reading::STORED;
use berth_types::NUMERIC;
use datafusion::error::Result;
use datafusion::execution::FunctionRegistry;
use datafusion::logical_expr::{Accumulator, GroupsAccumulator};
use datafusion::physical_expr::aggregate::{AggregateExprBuilder, AggregateFunctionExpr};
use datafusion::physical_expr::{GroupsAccumulatorAdapter, ScalarFunctionExpr};
use datafusion::physical_expr_common::physical_expr::is_volatile;

use super::distinct;
use super::subtotals::Fold;
use crate::bounds::accumulators::Limits;
use crate::bounds::expression::room_for;
use crate::encoding::Functions;
use crate::operators::narrow::{Memos, Program, refine};
use crate::operators::{Expr, decode, decode_all, evaluate, evaluate_all, sort_expr};
use crate::steps::AggregateCall;

const READ_ANY_NUMERIC: [&str; 8] = ["sum", "avg", "min", "max", "var", "var_pop", "stddev", "stddev_pop"];
const NEIGHBOURS_MAX: usize = 4;

/// The last that was computed for a chunk, and the rows that it passed.
pub(super) type LastFilter = Option<(Arc<Program>, BooleanBuffer)>;

#[derive(Clone)]
pub(super) struct Call {
    pub function: Arc<AggregateFunctionExpr>,
    /// Its arguments, and then the keys of its ORDER BY.
    values: Arc<[Program]>,
    /// Of those.
    pub kinds: Vec<DataType>,
    filter: Option<Arc<Program>>,
    /// If it can have subtotals.
    pub fold: Option<Fold>,
    /// Whether it has one argument, and a value that its group has had makes no difference.
    pub ignores_repeats: bool,
    /// Its columns in a batch of states.
    pub states: Range<usize>,
    pub limits: Option<Limits>,
}

/// What a batch holds.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Form {
    /// Rows that are read, or the calls' final values.
    Values,
    /// The keys, and then each call's states.
    States,
}

/// The aggregates of a numeric's variable form read fixed values and stored texts themselves, which spares a pass.
fn as_it_was(argument: Expr, function: &AggregateFunctionExpr) -> Expr {
    let reads_any =
        *function.field().data_type() == NUMERIC && READ_ANY_NUMERIC.contains(&function.fun().name());
    let made = argument
        .downcast_ref::<ScalarFunctionExpr>()
        .filter(|call| [TO_NUMERIC.name, STORED.name].contains(&call.name()));
    made.filter(|_| reads_any).map(|call| call.args()[0].clone()).unwrap_or(argument)
}

impl Call {
    /// `raw` is the schema of the rows that the first phase reads.
    pub fn new(
        step: &AggregateCall,
        raw: &SchemaRef,
        first_state: usize,
        functions: &Functions,
    ) -> Result<Call> {
        let AggregateCall { call, order, filter } = step;
        let arguments = decode_all(&call.arguments, raw, functions)?;
        // DataFusion drops a repeated key from some of its lists and not from others, and so compares the wrong ones.
        let is_new = |at: &usize| order[..*at].iter().all(|earlier| earlier.column != order[*at].column);
        let order: Vec<_> = (0..order.len()).filter(is_new).map(|at| sort_expr(&order[at])).collect();
        let build = |function| {
            let builder = AggregateExprBuilder::new(function, arguments.clone()).order_by(order.clone());
            let builder = builder.with_distinct(call.is_distinct).with_ignore_nulls(call.ignores_nulls);
            builder.schema(raw.clone()).alias(&call.function).build()
        };
        let function = build(functions.udaf(&call.function)?)?;
        let function = Arc::new(distinct::in_place_of(&function).map_or(Ok(function), build)?);
        let arguments = arguments.into_iter().map(|argument| as_it_was(argument, &function));
        let values = Vec::from_iter(arguments.chain(function.order_bys().iter().map(|key| key.expr.clone())));
        Ok(Call {
            kinds: values.iter().map(|value| value.data_type(raw)).collect::<Result<_>>()?,
            values: values.into_iter().map(|value| Program::new(value, raw)).collect(),
            filter: filter
                .as_ref()
                .map(|filter| decode(filter, raw, functions))
                .transpose()?
                .map(|filter| Program::new(filter, raw).into()),
            fold: Fold::of(&function),
            ignores_repeats: call.arguments.len() == 1
                && order.is_empty()
                && match call.function.as_str() {
                    "count" | "sum" | "avg" => call.is_distinct,
                    other => ["min", "max", "bool_and", "bool_or"].contains(&other),
                },
            states: first_state..first_state + function.state_fields()?.len(),
            limits: None,
            function,
        })
    }

    /// Makes the `grains` of its input's columns as fine as it needs.
    pub fn refine(&self, grains: &mut [Grain], input: &SchemaRef) {
        let wanted = if self.fold == Some(Fold::Count) { Grain::Presence } else { Grain::Exact };
        self.values.iter().for_each(|value| refine(grains, &value.expr, wanted, input));
        self.filter.iter().for_each(|filter| refine(grains, &filter.expr, Grain::Exact, input));
    }

    /// If one of the `earlier` calls has the same FILTER, that is computed once for both.
    pub fn share_filter(&mut self, earlier: &[Call]) {
        if let Some(own) = self.filter.as_mut().filter(|own| !is_volatile(&own.expr))
            && let Some(last) = earlier.iter().rev().take(NEIGHBOURS_MAX).flat_map(|call| &call.filter).next()
            && last.expr.eq(&own.expr)
        {
            *own = last.clone();
        }
    }

    /// With the rows that its FILTER passes, if it has one.
    pub fn arguments_in(
        &self,
        chunk: &Chunk,
        (memos, last): (&mut Memos, &mut LastFilter),
    ) -> Result<(Vec<Column>, Option<BooleanBuffer>)> {
        let _room = room_for(self.values.len(), chunk.rows)?;
        let wanted = match (&self.filter, &*last) {
            (None, _) => None,
            (Some(own), Some((other, truths))) if Arc::ptr_eq(own, other) => Some(truths.clone()),
            (Some(own), _) => Some(last.insert((own.clone(), own.truths(chunk, memos)?)).1.clone()),
        };
        let values = self.values.iter().map(|value| value.evaluate(chunk, wanted.as_ref(), memos));
        Ok((values.collect::<Result<_>>()?, wanted))
    }

    /// An argument in Arrow. Whole numerics stay integers, if the accumulator reads those.
    pub fn for_accumulator(&self, values: &Column) -> ArrayRef {
        match values {
            Column::Long(long) if reads_fixed(self.function.fun()) => Arc::new((*long.values).clone()),
            other => other.to_arrow(),
        }
    }

    pub fn groups_accumulator(&self) -> Result<Box<dyn GroupsAccumulator>> {
        if self.function.groups_accumulator_supported() {
            return self.function.create_groups_accumulator();
        }
        let function = self.function.clone();
        Ok(Box::new(GroupsAccumulatorAdapter::new(move || function.create_accumulator())))
    }

    /// An accumulator learns of `groups` only from rows, so each gets one that a filter rejects.
    pub fn over_no_rows(&self, groups: &[usize]) -> Result<Box<dyn GroupsAccumulator>> {
        let values = Vec::from_iter(self.kinds.iter().map(|kind| new_null_array(kind, groups.len())));
        let (mut accumulator, none) =
            (self.groups_accumulator()?, BooleanArray::from(vec![false; groups.len()]));
        accumulator.update_batch(&values, groups, Some(&none), groups.len())?;
        Ok(accumulator)
    }

    /// `groups` has each row's number, of `count` so far.
    pub fn add_to_groups(
        &self,
        accumulator: &mut dyn GroupsAccumulator,
        (rows, form): (&RecordBatch, Form),
        groups: &[usize],
        count: usize,
    ) -> Result<()> {
        if form == Form::States {
            return accumulator.merge_batch(self.states_in(rows)?, groups, count);
        }
        let wanted = self.wanted(rows)?;
        let wanted = wanted.as_ref().map(AsArray::as_boolean);
        match (self.values_in(rows), wanted) {
            (Ok(values), _) => accumulator.update_batch(&values, groups, wanted, count),
            // All rows at once are quicker, but the one that failed may be one that FILTER drops.
            (Err(_), Some(passed)) => {
                accumulator.update_batch(&self.values_where(rows, passed)?, groups, wanted, count)
            }
            (Err(error), None) => Err(error),
        }
    }

    pub fn add(&self, accumulator: &mut dyn Accumulator, (rows, form): (&RecordBatch, Form)) -> Result<()> {
        if form == Form::States {
            return accumulator.merge_batch(self.states_in(rows)?);
        }
        match self.wanted(rows)? {
            None => accumulator.update_batch(&self.values_in(rows)?),
            Some(wanted) => match filter_record_batch(rows, wanted.as_boolean())? {
                none if none.num_rows() == 0 => Ok(()),
                rows => accumulator.update_batch(&self.values_in(&rows)?),
            },
        }
    }

    fn values_in(&self, rows: &RecordBatch) -> Result<Vec<ArrayRef>> {
        let values = evaluate_all(self.values.iter().map(|value| &value.expr), rows)?;
        self.limits.map_or(Ok(()), |limits| limits.admit_arguments(&values)).map(|()| values)
    }

    /// NULL for the rows that have not `passed`.
    fn values_where(&self, rows: &RecordBatch, passed: &BooleanArray) -> Result<Vec<ArrayRef>> {
        let mut next = 0..;
        let positions = passed.iter().map(|passed| passed.filter(|it| *it).and_then(|_| next.next()));
        let positions = UInt32Array::from_iter(positions);
        let values = self.values_in(&filter_record_batch(rows, passed)?)?;
        values.iter().map(|values| Ok(take(values, &positions, None)?)).collect()
    }

    fn states_in<'a>(&self, rows: &'a RecordBatch) -> Result<&'a [ArrayRef]> {
        let states = &rows.columns()[self.states.clone()];
        self.limits.map_or(Ok(()), |limits| limits.admit_states(states)).map(|()| states)
    }

    fn wanted(&self, rows: &RecordBatch) -> Result<Option<ArrayRef>> {
        self.filter.as_ref().map(|filter| evaluate(&filter.expr, rows)).transpose()
    }
}
