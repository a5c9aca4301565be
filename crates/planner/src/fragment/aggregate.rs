//! An aggregate, or one of its phases, as a physical operator.

use std::sync::Arc;

use arrow::datatypes::{Schema, SchemaRef};
use berth_sql::session::SESSION;
use datafusion::common::{DFSchema, Result, ScalarValue};
use datafusion::logical_expr::Expr;
use datafusion::physical_expr::aggregate::{LoweredAggregate, LoweredAggregateBuilder};
use datafusion::physical_expr::{LexOrdering, expressions};
use datafusion::physical_plan::ExecutionPlan;
use datafusion::physical_plan::aggregates::{AggregateExec, AggregateMode, PhysicalGroupBy};
use datafusion::physical_plan::sorts::sort::SortExec;

use super::lower::{Exec, Lowered, Lowering};
use crate::distribute::needs_sorted_rows;
use crate::tree::{Aggregate, Col, Node, Phase};

impl Lowering<'_> {
    pub(super) fn aggregate(&mut self, node: &Node, aggregate: &Aggregate) -> Result<Lowered> {
        let mut input = self.lower(&node.inputs[0])?;
        if aggregate.calls.iter().any(|(_, call)| has_order(call)) {
            input.exec = berth_exec::unordered(input.exec);
        }
        let columns = node.op.columns(&node.inputs);
        // A merge never reads the calls' arguments, but it must know their types.
        let arguments = match aggregate.phase {
            Phase::Final => {
                let used = Col::used_by(aggregate.calls.iter().map(|(_, call)| call));
                Arc::new(Schema::new(self.fields(&Vec::from_iter(used))))
            }
            _ => input.exec.schema(),
        };
        let calls = self.calls(&aggregate.calls, &arguments)?;
        let (mode, groups) = match aggregate.phase {
            // In one phase, DataFusion forgets which set a group belongs to once it has spilled.
            Phase::Whole if aggregate.sets.is_some() => {
                (AggregateMode::Partial, self.groups(aggregate, &input)?)
            }
            Phase::Whole => (AggregateMode::Single, self.groups(aggregate, &input)?),
            Phase::Partial => (AggregateMode::Partial, self.groups(aggregate, &input)?),
            Phase::Final => {
                (AggregateMode::Final, self.groups(&Aggregate::new(aggregate.keys(), vec![]), &input)?)
            }
        };
        let over = |input: Exec| {
            let filters =
                calls.iter().map(|call| call.filter.clone().filter(|_| mode != AggregateMode::Final));
            let calls = calls.iter().map(|call| call.aggregate.clone()).collect();
            AggregateExec::try_new(mode, groups.clone(), calls, filters.collect(), input, arguments.clone())
        };
        let mut exec = over(input.exec.clone())?;
        if aggregate.calls.iter().any(|(_, call)| needs_sorted_rows(call))
            && let Some(required) = exec.required_input_ordering().swap_remove(0)
        {
            exec = over(Arc::new(SortExec::new(LexOrdering::from(required.into_single()), input.exec)))?;
        }
        match (&aggregate.sets, aggregate.phase) {
            (Some(_), Phase::Whole) => {
                let (calls, filters) = calls.iter().map(|call| (call.aggregate.clone(), None)).unzip();
                let (mode, groups) = (AggregateMode::Final, groups.as_final());
                let merged = AggregateExec::try_new(mode, groups, calls, filters, Arc::new(exec), arguments)?;
                // The sets' number has DataFusion's name for it.
                self.named(Arc::new(merged), &columns, &node.output)
            }
            _ => Ok(Lowered { exec: Arc::new(exec), columns }),
        }
    }

    fn groups(&mut self, aggregate: &Aggregate, input: &Lowered) -> Result<PhysicalGroupBy> {
        let groups = aggregate.groups.iter().map(|group| (self.column(*group, input), self.name(*group)));
        let groups: Vec<_> = groups.collect();
        let Some(sets) = &aggregate.sets else {
            return Ok(match groups.is_empty() {
                true => PhysicalGroupBy::new(vec![], vec![], vec![], false),
                false => PhysicalGroupBy::new_single(groups),
            });
        };
        let schema = input.exec.schema();
        let nulls = groups.iter().map(|(group, name)| {
            Ok((expressions::lit(ScalarValue::try_from(group.data_type(&schema)?)?), name.clone()))
        });
        let nulls = nulls.collect::<Result<_>>()?;
        Ok(PhysicalGroupBy::new(groups, nulls, sets.nulled.clone(), true))
    }

    fn calls(&mut self, calls: &[(Col, Expr)], schema: &SchemaRef) -> Result<Vec<LoweredAggregate>> {
        let logical = DFSchema::try_from(schema.clone())?;
        let call = |(column, call): &(Col, Expr)| {
            let (name, call) = (self.name(*column), self.renamed(call));
            LoweredAggregateBuilder::new(&call, &logical, schema, SESSION.execution_props(), &self.context)
                .with_name(name.clone())
                .with_human_display(name)
                .build()
        };
        calls.iter().map(call).collect()
    }
}

fn has_order(call: &Expr) -> bool {
    matches!(call, Expr::AggregateFunction(call) if !call.params.order_by.is_empty())
}
