//! `count(DISTINCT ...)` for many groups, in one table of pairs of a group and a value.
//!
//! DataFusion has that for integers alone. For other types it keeps a table for each group.

use std::sync::Arc;

use arrow::array::{
    Array, ArrayRef, AsArray, BooleanArray, Int32Array, Int64Array, ListArray, new_empty_array,
};
use arrow::buffer::OffsetBuffer;
use arrow::compute::{and, filter, is_not_null, take};
use arrow::datatypes::{DataType, Field, FieldRef, Int32Type};
use datafusion::common::{internal_err, not_impl_err};
use datafusion::error::Result;
use datafusion::logical_expr::{EmitTo, GroupsAccumulator};

use super::groups::{Groups, rows_by_group};

pub(super) struct DistinctCounts {
    /// Of the lists that are its states.
    item: FieldRef,
    /// `None` while there is no pair.
    pairs: Option<Groups>,
    groups: usize,
}

impl DistinctCounts {
    pub fn new(item: FieldRef) -> DistinctCounts {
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

    /// The group and the value of each pair.
    fn finish(&mut self, emit: EmitTo) -> Result<(Vec<usize>, ArrayRef)> {
        let EmitTo::All = emit else { return internal_err!("distinct counts are given all at once") };
        let Some(pairs) = self.pairs.take() else {
            return Ok((Vec::new(), new_empty_array(self.item.data_type())));
        };
        let pairs = pairs.into_keys()?;
        let groups = pairs[0].as_primitive::<Int32Type>().values().iter().map(|group| *group as usize);
        Ok((groups.collect(), pairs[1].clone()))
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
        let groups: Int32Array = each.flat_map(|(group, length)| vec![*group as i32; length]).collect();
        let values = lists.values().slice(lists.offsets()[0] as usize, groups.len());
        self.add([Arc::new(groups), values], None)
    }

    fn evaluate(&mut self, emit: EmitTo) -> Result<ArrayRef> {
        let mut counts = vec![0; self.groups];
        self.finish(emit)?.0.into_iter().for_each(|group| counts[group] += 1);
        Ok(Arc::new(Int64Array::from(counts)))
    }

    fn state(&mut self, emit: EmitTo) -> Result<Vec<ArrayRef>> {
        let (groups, values) = self.finish(emit)?;
        let (rows, sizes) = rows_by_group(&groups, self.groups);
        let values = take(&values, &arrow::array::UInt32Array::from(rows), None)?;
        Ok(vec![Arc::new(ListArray::try_new(
            self.item.clone(),
            OffsetBuffer::from_lengths(sizes),
            values,
            None,
        )?)])
    }

    fn convert_to_state(&self, _: &[ArrayRef], _: Option<&BooleanArray>) -> Result<Vec<ArrayRef>> {
        not_impl_err!("only DataFusion's aggregate asks for that")
    }

    fn size(&self) -> usize {
        self.pairs.as_ref().map_or(0, Groups::bytes)
    }
}
