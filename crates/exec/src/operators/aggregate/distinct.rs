//! `count(DISTINCT ...)` for many groups, in one table of pairs of a group and a value.
//!
//! For text and decimals DataFusion keeps a table for each group, which takes kilobytes for one value.

use std::iter::repeat_n;
use std::sync::Arc;

use arrow::array::{
    Array, ArrayRef, AsArray, BooleanArray, Int32Array, Int64Array, ListArray, UInt32Array, new_empty_array,
};
use arrow::buffer::OffsetBuffer;
use arrow::compute::{and, filter, is_not_null, not, take};
use arrow::datatypes::{DataType, Field, FieldRef, Int32Type};
use datafusion::error::Result;
use datafusion::logical_expr::function::{AccumulatorArgs, StateFieldsArgs};
use datafusion::logical_expr::{
    Accumulator, AggregateUDF, AggregateUDFImpl, EmitTo, GroupsAccumulator, Signature,
};
use datafusion::physical_expr::aggregate::AggregateFunctionExpr;

use crate::operators::groups::{Groups, rows_by_group};

/// DataFusion's `count` with another groups accumulator.
#[derive(Debug, PartialEq, Eq, Hash)]
struct CountDistinct {
    count: Arc<AggregateUDF>,
    item: FieldRef,
}

struct DistinctCounts {
    /// A group's state is a list of its values, and this is that list's field.
    item: FieldRef,
    /// `None` while there is no pair.
    pairs: Option<Groups>,
    groups: usize,
}

/// What to call in place of the function of `call`, if that counts distinct values of a plain type.
pub(super) fn in_place_of(call: &AggregateFunctionExpr) -> Option<Arc<AggregateUDF>> {
    let states = call.state_fields().ok()?;
    let ("count", [state]) = (call.fun().name(), &states[..]) else { return None };
    let DataType::List(item) = state.data_type() else { return None };
    (item.data_type().is_primitive() || item.data_type().is_string())
        .then(|| Arc::new(CountDistinct { count: Arc::new(call.fun().clone()), item: item.clone() }.into()))
}

impl AggregateUDFImpl for CountDistinct {
    fn name(&self) -> &str {
        self.count.name()
    }

    fn signature(&self) -> &Signature {
        self.count.signature()
    }

    fn return_type(&self, kinds: &[DataType]) -> Result<DataType> {
        self.count.return_type(kinds)
    }

    fn is_nullable(&self) -> bool {
        false
    }

    fn state_fields(&self, call: StateFieldsArgs) -> Result<Vec<FieldRef>> {
        self.count.state_fields(call)
    }

    fn accumulator(&self, call: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        self.count.accumulator(call)
    }

    fn groups_accumulator_supported(&self, _: AccumulatorArgs) -> bool {
        true
    }

    fn create_groups_accumulator(&self, _: AccumulatorArgs) -> Result<Box<dyn GroupsAccumulator>> {
        Ok(Box::new(DistinctCounts::new(self.item.clone())))
    }
}

impl DistinctCounts {
    fn new(item: FieldRef) -> DistinctCounts {
        DistinctCounts { item, pairs: None, groups: 0 }
    }

    fn add(&mut self, pairs: [ArrayRef; 2], wanted: Option<&BooleanArray>) -> Result<()> {
        let present = is_not_null(&pairs[1])?;
        let wanted = wanted.map_or(Ok(present.clone()), |wanted| and(wanted, &present))?;
        let pairs = [filter(&pairs[0], &wanted)?, filter(&pairs[1], &wanted)?];
        let table = match &mut self.pairs {
            _ if pairs[0].is_empty() => return Ok(()),
            Some(table) => table,
            none => {
                none.insert(Groups::new(&[Field::new("", DataType::Int32, false).into(), self.item.clone()])?)
            }
        };
        table.number(&pairs, &mut Vec::new())
    }

    /// How many groups are emitted, and the group and the value of each of their pairs.
    fn finish(&mut self, emit: EmitTo) -> Result<(usize, Vec<usize>, ArrayRef)> {
        let count = if let EmitTo::First(count) = emit { count } else { self.groups };
        self.groups -= count;
        let Some(pairs) = self.pairs.take() else {
            return Ok((count, Vec::new(), new_empty_array(self.item.data_type())));
        };
        let pairs = pairs.into_keys()?;
        let (groups, mut values) = (pairs[0].as_primitive::<Int32Type>(), pairs[1].clone());
        if self.groups > 0 {
            let stays = BooleanArray::from_unary(groups, |group| group as usize >= count);
            let renumbered: Int32Array = groups.unary(|group| group - count as i32);
            self.add([Arc::new(renumbered), values.clone()], Some(&stays))?;
            values = filter(&values, &not(&stays)?)?;
        }
        let groups = groups.values().iter().map(|group| *group as usize);
        Ok((count, groups.filter(|group| *group < count).collect(), values))
    }
}

impl GroupsAccumulator for DistinctCounts {
    fn update_batch(
        &mut self,
        values: &[ArrayRef],
        groups: &[usize],
        wanted: Option<&BooleanArray>,
        count: usize,
    ) -> Result<()> {
        self.groups = count;
        let groups = Int32Array::from_iter_values(groups.iter().map(|group| *group as i32));
        self.add([Arc::new(groups), values[0].clone()], wanted)
    }

    fn merge_batch(&mut self, states: &[ArrayRef], groups: &[usize], count: usize) -> Result<()> {
        self.groups = count;
        let lists = states[0].as_list::<i32>();
        let each = groups.iter().zip(lists.offsets().lengths());
        let groups =
            Int32Array::from_iter_values(each.flat_map(|(group, length)| repeat_n(*group as i32, length)));
        let values = lists.values().slice(lists.offsets()[0] as usize, groups.len());
        self.add([Arc::new(groups), values], None)
    }

    fn evaluate(&mut self, emit: EmitTo) -> Result<ArrayRef> {
        let (count, groups, _) = self.finish(emit)?;
        let mut counts = vec![0; count];
        groups.into_iter().for_each(|group| counts[group] += 1);
        Ok(Arc::new(Int64Array::from(counts)))
    }

    fn state(&mut self, emit: EmitTo) -> Result<Vec<ArrayRef>> {
        let (count, groups, values) = self.finish(emit)?;
        let (rows, sizes) = rows_by_group(&groups, count);
        let values = take(&values, &UInt32Array::from(rows), None)?;
        Ok(vec![Arc::new(ListArray::try_new(
            self.item.clone(),
            OffsetBuffer::from_lengths(sizes),
            values,
            None,
        )?)])
    }

    fn convert_to_state(&self, values: &[ArrayRef], wanted: Option<&BooleanArray>) -> Result<Vec<ArrayRef>> {
        let (mut each, rows) = (DistinctCounts::new(self.item.clone()), Vec::from_iter(0..values[0].len()));
        each.update_batch(values, &rows, wanted, rows.len())?;
        each.state(EmitTo::All)
    }

    fn size(&self) -> usize {
        self.pairs.as_ref().map_or(0, Groups::bytes)
    }
}
