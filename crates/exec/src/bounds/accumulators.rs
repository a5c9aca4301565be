//! Accumulators that ask the meter, for the steps of an aggregate that a portion does not bound:
//!
//! - keeping values that the aggregate computes itself, whose lengths are not known before,
//! - going through the grouping sets, since some accumulators visit all their groups for each set,
//! - making a long result, such as that of `string_agg`, which is copied from the state.

use std::hash::{Hash, Hasher};
use std::sync::Arc;

use arrow::array::{ArrayRef, BooleanArray};
use arrow::datatypes::{DataType, FieldRef, SchemaRef};
use berth_sql::bounds::{meter, sizes};
use datafusion::error::Result;
use datafusion::logical_expr::function::{AccumulatorArgs, StateFieldsArgs};
use datafusion::logical_expr::utils::AggregateOrderSensitivity;
use datafusion::logical_expr::{Accumulator, AggregateUDFImpl, EmitTo, GroupsAccumulator, Signature};
use datafusion::physical_expr::GroupsAccumulatorAdapter;
use datafusion::physical_expr::aggregate::{AggregateExprBuilder, AggregateFunctionExpr};
use datafusion::scalar::ScalarValue;

/// A kept value is copied, into a buffer that doubles.
const KEPT_COPIES: usize = 3;
/// A result is made as a scalar, and then as an array.
const RESULT_COPIES: usize = 2;

/// The same call, which asks the meter before it reads arguments longer than `unreserved_bytes` in one step.
pub(super) fn metered(
    call: &Arc<AggregateFunctionExpr>,
    unreserved_bytes: Option<usize>,
    raw: &SchemaRef,
) -> Result<Arc<AggregateFunctionExpr>> {
    let function = Arc::new(MeteredCall { call: call.clone(), unreserved_bytes }.into());
    let builder = AggregateExprBuilder::new(function, call.expressions()).order_by(call.order_bys().to_vec());
    builder.schema(raw.clone()).alias(call.name()).with_distinct(call.is_distinct()).build().map(Arc::new)
}

pub(crate) fn groups_accumulator(call: &Arc<AggregateFunctionExpr>) -> Result<Box<dyn GroupsAccumulator>> {
    if call.groups_accumulator_supported() {
        return call.create_groups_accumulator();
    }
    let call = call.clone();
    Ok(Box::new(GroupsAccumulatorAdapter::new(move || call.create_accumulator())))
}

#[derive(Debug, PartialEq)]
struct MeteredCall {
    call: Arc<AggregateFunctionExpr>,
    unreserved_bytes: Option<usize>,
}

#[derive(Debug)]
struct Metered<A> {
    accumulator: A,
    unreserved_bytes: Option<usize>,
    has_long_result: bool,
}

impl Eq for MeteredCall {}

impl Hash for MeteredCall {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        self.call.name().hash(hasher);
    }
}

impl MeteredCall {
    fn metered<A>(&self, accumulator: A) -> Box<Metered<A>> {
        let has_long_result = !sizes::is_fixed(self.call.field().data_type());
        Box::new(Metered { accumulator, unreserved_bytes: self.unreserved_bytes, has_long_result })
    }
}

impl AggregateUDFImpl for MeteredCall {
    fn name(&self) -> &str {
        self.call.fun().name()
    }

    fn signature(&self) -> &Signature {
        self.call.fun().signature()
    }

    fn return_type(&self, _: &[DataType]) -> Result<DataType> {
        Ok(self.call.field().data_type().clone())
    }

    fn is_nullable(&self) -> bool {
        self.call.is_nullable()
    }

    fn is_descending(&self) -> Option<bool> {
        self.call.fun().is_descending()
    }

    fn order_sensitivity(&self) -> AggregateOrderSensitivity {
        self.call.order_sensitivity()
    }

    fn state_fields(&self, _: StateFieldsArgs) -> Result<Vec<FieldRef>> {
        self.call.state_fields()
    }

    fn accumulator(&self, _: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        Ok(self.metered(self.call.create_accumulator()?))
    }

    fn groups_accumulator_supported(&self, _: AccumulatorArgs) -> bool {
        true
    }

    fn create_groups_accumulator(&self, _: AccumulatorArgs) -> Result<Box<dyn GroupsAccumulator>> {
        Ok(self.metered(groups_accumulator(&self.call)?))
    }
}

impl<A> Metered<A> {
    fn admit(&self, arguments: &[ArrayRef]) -> Result<()> {
        meter::check()?;
        let Some(unreserved_bytes) = self.unreserved_bytes else { return Ok(()) };
        let bytes: usize = arguments.iter().map(|values| sizes::all_bytes(values)).sum();
        if bytes > unreserved_bytes { meter::hold(None, KEPT_COPIES * bytes, 0) } else { Ok(()) }
    }
}

impl Metered<Box<dyn Accumulator>> {
    fn admit_result(&self) -> Result<()> {
        if self.has_long_result {
            meter::hold(None, RESULT_COPIES * self.accumulator.size(), 0)
        } else {
            Ok(())
        }
    }
}

impl Accumulator for Metered<Box<dyn Accumulator>> {
    fn update_batch(&mut self, values: &[ArrayRef]) -> Result<()> {
        self.admit(values)?;
        self.accumulator.update_batch(values)
    }

    fn merge_batch(&mut self, states: &[ArrayRef]) -> Result<()> {
        meter::admit(KEPT_COPIES * states.iter().map(|state| sizes::all_bytes(state)).sum::<usize>(), 0.0)?;
        self.accumulator.merge_batch(states)
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        self.admit_result()?;
        self.accumulator.state()
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        self.admit_result()?;
        self.accumulator.evaluate()
    }

    fn size(&self) -> usize {
        self.accumulator.size()
    }
}

/// Its results need no more room: groups are kept to a fair share of memory, which leaves as much again.
impl GroupsAccumulator for Metered<Box<dyn GroupsAccumulator>> {
    fn update_batch(
        &mut self,
        values: &[ArrayRef],
        groups: &[usize],
        wanted: Option<&BooleanArray>,
        count: usize,
    ) -> Result<()> {
        self.admit(values)?;
        self.accumulator.update_batch(values, groups, wanted, count)
    }

    fn merge_batch(&mut self, states: &[ArrayRef], groups: &[usize], count: usize) -> Result<()> {
        meter::check()?;
        self.accumulator.merge_batch(states, groups, count)
    }

    fn convert_to_state(&self, values: &[ArrayRef], wanted: Option<&BooleanArray>) -> Result<Vec<ArrayRef>> {
        self.admit(values)?;
        self.accumulator.convert_to_state(values, wanted)
    }

    fn state(&mut self, emit_to: EmitTo) -> Result<Vec<ArrayRef>> {
        meter::check()?;
        self.accumulator.state(emit_to)
    }

    fn evaluate(&mut self, emit_to: EmitTo) -> Result<ArrayRef> {
        meter::check()?;
        self.accumulator.evaluate(emit_to)
    }

    fn size(&self) -> usize {
        self.accumulator.size()
    }
}
