//! An aggregate, or one phase of it, over one batch.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, RecordBatch};
use arrow::compute::filter;
use arrow::datatypes::{Schema, SchemaRef};
use datafusion::logical_expr::EmitTo;
use datafusion::physical_expr::aggregate::{AggregateExprBuilder, AggregateFunctionExpr};
use datafusion::physical_plan::aggregates::group_values::new_group_values;
use datafusion::physical_plan::aggregates::order::GroupOrdering;
use datafusion_proto::protobuf::physical_aggregate_expr_node::AggregateFunction;
use datafusion_proto::protobuf::physical_expr_node::ExprType;
use datafusion_proto::protobuf::{AggregateExecNode, AggregateMode};

use super::{Expr, Step, batch, evaluate, evaluate_all};
use crate::codec;

struct Call {
    function: AggregateFunctionExpr,
    /// Or in the final phase, the columns of its state.
    arguments: Arguments,
    filter: Option<Expr>,
    gives_state: bool,
}

enum Arguments {
    Values(Vec<Expr>),
    States(std::ops::Range<usize>),
}

pub(super) fn compile(node: &AggregateExecNode, input: Step) -> Option<Step> {
    if node.has_grouping_set || node.limit.is_some() {
        return None;
    }
    let schema: SchemaRef = Arc::new(node.schema.as_ref()?.try_into().ok()?);
    let (keys, calls) = (input.exprs(&node.group_expr)?, calls(node, &input)?);
    if keys.is_empty() {
        return Some(Step::new(schema, move |feed, schema| {
            let rows = input.run(feed)?;
            let columns = calls.iter().map(|call| call.over_all(&rows)).collect::<Option<Vec<_>>>()?;
            batch(schema, columns.concat(), 1)
        }));
    }
    if !calls.iter().all(|call| call.function.groups_accumulator_supported()) {
        return None;
    }
    let key_schema = Arc::new(Schema::new(schema.fields().get(..keys.len())?.to_vec()));
    Some(Step::new(schema, move |feed, schema| {
        let rows = input.run(feed)?;
        if rows.num_rows() == 0 {
            return Some(RecordBatch::new_empty(schema.clone()));
        }
        let mut table = new_group_values(key_schema.clone(), &GroupOrdering::None).ok()?;
        let mut groups = Vec::with_capacity(rows.num_rows());
        table.intern(&evaluate_all(&keys, &rows)?, &mut groups).ok()?;
        let count = table.len();
        let mut columns = table.emit(EmitTo::All).ok()?;
        for call in &calls {
            columns.extend(call.over_groups(&rows, &groups, count)?);
        }
        batch(schema, columns, count)
    }))
}

fn calls(node: &AggregateExecNode, input: &Step) -> Option<Vec<Call>> {
    let (merges, gives_state) = match AggregateMode::try_from(node.mode).ok()? {
        AggregateMode::Partial => (false, true),
        AggregateMode::Single => (false, false),
        AggregateMode::Final => (true, false),
        _ => return None,
    };
    let raw: SchemaRef =
        if merges { Arc::new(node.input_schema.as_ref()?.try_into().ok()?) } else { input.schema.clone() };
    let mut next_state = node.group_expr.len();
    let mut calls = Vec::new();
    for ((call, name), filter) in node.aggr_expr.iter().zip(&node.aggr_expr_name).zip(&node.filter_expr) {
        let ExprType::AggregateExpr(call) = call.expr_type.as_ref()? else { return None };
        let AggregateFunction::UserDefinedAggrFunction(function) = call.aggregate_function.as_ref()?;
        if !call.ordering_req.is_empty() || call.is_reversed || call.ignore_nulls {
            return None;
        }
        let values = call.expr.iter().map(|value| codec::decode_expr(value, &raw).ok());
        let values = values.collect::<Option<Vec<_>>>()?;
        let builder = AggregateExprBuilder::new(codec::aggregate(function)?, values.clone());
        let function = builder.schema(raw.clone()).alias(name).with_distinct(call.distinct).build().ok()?;
        let (arguments, filter) = if merges {
            let first = next_state;
            next_state += function.state_fields().ok()?.len();
            (Arguments::States(first..next_state), None)
        } else {
            let filter = filter.expr.as_ref().map_or(Some(None), |filter| input.expr(filter).map(Some))?;
            (Arguments::Values(values), filter)
        };
        calls.push(Call { function, arguments, filter, gives_state });
    }
    Some(calls)
}

impl Call {
    fn over_groups(&self, rows: &RecordBatch, groups: &[usize], count: usize) -> Option<Vec<ArrayRef>> {
        let mut accumulator = self.function.create_groups_accumulator().ok()?;
        match &self.arguments {
            Arguments::States(states) => {
                accumulator.merge_batch(&rows.columns()[states.clone()], groups, count).ok()?
            }
            Arguments::Values(values) => {
                let (values, wanted) = (evaluate_all(values, rows)?, self.wanted(rows)?);
                accumulator
                    .update_batch(&values, groups, wanted.as_ref().map(AsArray::as_boolean), count)
                    .ok()?
            }
        }
        match self.gives_state {
            true => accumulator.state(EmitTo::All).ok(),
            false => Some(vec![accumulator.evaluate(EmitTo::All).ok()?]),
        }
    }

    fn over_all(&self, rows: &RecordBatch) -> Option<Vec<ArrayRef>> {
        let mut accumulator = self.function.create_accumulator().ok()?;
        match &self.arguments {
            _ if rows.num_rows() == 0 => {}
            Arguments::States(states) => accumulator.merge_batch(&rows.columns()[states.clone()]).ok()?,
            Arguments::Values(values) => {
                let mut values = evaluate_all(values, rows)?;
                if let Some(wanted) = self.wanted(rows)? {
                    values = values
                        .iter()
                        .map(|value| filter(value, wanted.as_boolean()).ok())
                        .collect::<Option<_>>()?;
                }
                accumulator.update_batch(&values).ok()?
            }
        }
        let values =
            if self.gives_state { accumulator.state().ok()? } else { vec![accumulator.evaluate().ok()?] };
        values.iter().map(|value| value.to_array().ok()).collect()
    }

    fn wanted(&self, rows: &RecordBatch) -> Option<Option<ArrayRef>> {
        self.filter.as_ref().map_or(Some(None), |filter| evaluate(filter, rows).map(Some))
    }
}
