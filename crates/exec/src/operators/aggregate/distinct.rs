//! `count(DISTINCT ...)`, by [bitmaps](Bitmaps) and [sets](Sets) of integers. Any other value is numbered first, and so is
//! kept once however many groups have it.

use std::iter::repeat_n;
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, BooleanArray, Int64Array, ListArray, UInt32Array, new_empty_array};
use arrow::buffer::{BooleanBuffer, OffsetBuffer};
use arrow::datatypes::{DataType, FieldRef};
use berth_columns::{Column, Numbers, Width, bits, each_width};
use berth_sql::bounds::meter;
use berth_sql::functions::aggregate::groups::each_alone;
use berth_sql::functions::aggregate::sets::Sets;
use datafusion::common::internal_err;
use datafusion::error::Result;
use datafusion::logical_expr::function::{AccumulatorArgs, StateFieldsArgs};
use datafusion::logical_expr::{
    Accumulator, AggregateUDF, AggregateUDFImpl, EmitTo, GroupsAccumulator, Signature,
};
use datafusion::physical_expr::aggregate::AggregateFunctionExpr;

use super::bitmaps::Bitmaps;
use super::grouping::Grouping;
use super::seen::SeenValues;
use crate::operators::groups::{Groups, note_changes};
use crate::operators::narrow::{truths_of, within};
use crate::operators::streams::BATCH_ROWS;

/// DataFusion's `count` with another groups accumulator.
#[derive(Debug, PartialEq, Eq, Hash)]
struct CountDistinct {
    count: Arc<AggregateUDF>,
    item: FieldRef,
}

pub(super) struct DistinctCounts {
    /// A group's state is a list of its values, and this is that list's field.
    item: FieldRef,
    /// `None` if the values are integers themselves.
    interned: Option<Groups>,
    /// `None` once the values have turned out to lie too far apart.
    bitmaps: Option<Bitmaps>,
    sets: Sets<i64>,
    groups: usize,
}

/// What to call in place of the function of `call`, if that counts distinct values, of which there can be many.
/// DataFusion's cannot spill a set, and would count a whole batch for each array or row that it keeps.
pub(super) fn in_place_of(call: &AggregateFunctionExpr) -> Option<Arc<AggregateUDF>> {
    let states = call.state_fields().ok()?;
    let ("count", [state]) = (call.fun().name(), &states[..]) else { return None };
    let DataType::List(item) = state.data_type() else { return None };
    (!matches!(item.data_type(), DataType::Null | DataType::Boolean))
        .then(|| Arc::new(CountDistinct { count: Arc::new(call.fun().clone()), item: item.clone() }.into()))
}

/// The field of its sets' values, if the function of `call` came from [`in_place_of`].
pub(super) fn item_of(call: &AggregateFunctionExpr) -> Option<&FieldRef> {
    call.fun().inner().downcast_ref::<CountDistinct>().map(|own| &own.item)
}

/// The values of `sets`, a batch at a time, after the group of each. `groups` has one for each set.
pub(super) fn members(
    sets: &ListArray,
    groups: impl Iterator<Item = u32>,
) -> impl Iterator<Item = (Vec<u32>, ArrayRef)> {
    let mut groups = groups.zip(sets.offsets().lengths()).flat_map(|(group, length)| repeat_n(group, length));
    (sets.offsets()[0]..sets.offsets()[sets.offsets().len() - 1]).step_by(BATCH_ROWS).map(move |start| {
        let mut own = Vec::with_capacity(BATCH_ROWS.min(sets.values().len()));
        groups.by_ref().take(BATCH_ROWS).for_each(|group| own.push(group));
        let values = sets.values().slice(start as usize, own.len());
        (own, values)
    })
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
        Ok(Box::new(DistinctCounts::new(self.item.clone())?))
    }
}

impl DistinctCounts {
    pub fn new(item: FieldRef) -> Result<DistinctCounts> {
        let are_integers = Numbers::holds(item.data_type()) && !item.data_type().is_decimal();
        let interned = (!are_integers).then(|| Groups::new(std::slice::from_ref(&item))).transpose()?;
        Ok(DistinctCounts {
            item,
            interned,
            bitmaps: Some(Bitmaps::default()),
            sets: Sets::default(),
            groups: 0,
        })
    }

    pub fn item(&self) -> &FieldRef {
        &self.item
    }

    /// An aggregate without keys has its group before any row.
    pub fn with_groups(self, groups: usize) -> DistinctCounts {
        DistinctCounts { groups, ..self }
    }

    /// `seen` must have been given to no other.
    pub fn add(
        &mut self,
        values: &Column,
        wanted: Option<&BooleanBuffer>,
        grouping: &Grouping,
        seen: Option<&mut SeenValues>,
    ) -> Result<()> {
        self.groups = grouping.count;
        let present = values.nulls().map(|nulls| within(nulls.into_inner(), wanted));
        let counted = present.as_ref().or(wanted);
        let count = counted.map_or(grouping.rows, BooleanBuffer::count_set_bits);
        let numbers = match (&mut self.interned, counted) {
            _ if count == 0 => return Ok(()),
            // Values that do not count must take no room.
            (Some(_), Some(counted)) if wanted.is_some() || 2 * count < grouping.rows => {
                let rows = UInt32Array::from(bits::positions(counted));
                return self.add(&values.take(&rows)?, None, &grouping.take(rows.values()), seen);
            }
            (Some(interned), _) => interned.intern(values)?,
            (None, _) => values.to_numbers().expect("they are integers"),
        };
        let (groups, base) = (grouping.narrow(), numbers.base);
        let listed = || counted.map(bits::positions);
        let left =
            self.bitmaps.as_mut().and_then(|all| all.add(&numbers, listed().as_deref(), groups, self.groups));
        if left.is_none() {
            self.give_up_bitmaps()?;
        }
        let new = || seen.and_then(|seen| seen.new_numbers(&numbers, counted, grouping));
        let unrepeated = || {
            Some(bits::positions(&changes(&numbers, groups, counted))).filter(|it| it.len() < groups.len())
        };
        let rows = left.map(UInt32Array::from).or_else(new).or_else(|| unrepeated().map(UInt32Array::from));
        each_width!(&numbers.offsets, offsets => {
            let value = move |offset| base.wrapping_add_unsigned(Width::wide(offset));
            match rows.as_ref().map(|rows| rows.values().iter().map(|row| *row as usize)) {
                Some(rows) => {
                    self.sets.add(rows.clone().map(|row| value(offsets[row])), rows.map(|row| groups[row]), self.groups)
                }
                None => self.sets.add(offsets.iter().copied().map(value), groups.iter().copied(), self.groups),
            }
        })
    }

    /// For when memory is short.
    pub fn shrink(&mut self) -> Result<()> {
        if self.bitmaps.as_ref().is_some_and(Bitmaps::are_sparse) { self.give_up_bitmaps() } else { Ok(()) }
    }

    fn give_up_bitmaps(&mut self) -> Result<()> {
        self.bitmaps.take().map_or(Ok(()), |bitmaps| bitmaps.give_to(&mut self.sets, self.groups))
    }

    /// All that it has. It is then empty.
    pub fn take(&mut self, emit: EmitTo) -> Result<DistinctCounts> {
        let EmitTo::All = emit else { return internal_err!("distinct values are emitted all at once") };
        Ok(std::mem::replace(self, DistinctCounts::new(self.item.clone())?))
    }
}

/// The rows that are `counted`, but for those that repeat the value and the group of such a row just before them, as a
/// join's rows do.
fn changes(values: &Numbers, groups: &[u32], counted: Option<&BooleanBuffer>) -> BooleanBuffer {
    let mut differ = vec![0u8; groups.len()];
    differ[0] = 1;
    note_changes(groups, &mut differ);
    each_width!(&values.offsets, offsets => note_changes(offsets, &mut differ));
    if let Some(counted) = counted {
        note_changes(&bits::bytes(counted).into_iter().map(|it| it.min(1)).collect::<Vec<_>>(), &mut differ);
    }
    within(bits::test(&differ, |it| it != 0), counted)
}

impl GroupsAccumulator for DistinctCounts {
    fn update_batch(
        &mut self,
        values: &[ArrayRef],
        groups: &[usize],
        wanted: Option<&BooleanArray>,
        count: usize,
    ) -> Result<()> {
        let wanted = wanted.map(|wanted| truths_of(&Column::Plain(Arc::new(wanted.clone())))).transpose()?;
        let grouping = Grouping::new(groups.iter().map(|group| *group as u32).collect(), count);
        self.add(&Column::Plain(values[0].clone()), wanted.as_ref(), &grouping, None)
    }

    fn merge_batch(&mut self, states: &[ArrayRef], groups: &[usize], count: usize) -> Result<()> {
        self.groups = count;
        for (groups, values) in members(states[0].as_list(), groups.iter().map(|group| *group as u32)) {
            meter::check()?;
            self.add(&Column::Plain(values), None, &Grouping::new(groups, count), None)?;
        }
        Ok(())
    }

    fn evaluate(&mut self, emit: EmitTo) -> Result<ArrayRef> {
        let DistinctCounts { bitmaps, mut sets, groups, .. } = self.take(emit)?;
        let sizes = bitmaps.unwrap_or_default().into_sizes(&mut sets, groups)?;
        Ok(Arc::new(Int64Array::from_iter_values(sizes.into_iter().map(i64::from))))
    }

    fn state(&mut self, emit: EmitTo) -> Result<Vec<ArrayRef>> {
        let DistinctCounts { item, interned, bitmaps, mut sets, groups } = self.take(emit)?;
        let ((numbers, sizes), kind) =
            (bitmaps.unwrap_or_default().into_lists(&mut sets, groups)?, item.data_type().clone());
        let values = match interned {
            _ if numbers.is_empty() => new_empty_array(&kind),
            Some(interned) => {
                let numbers = UInt32Array::from_iter_values(numbers.into_iter().map(|number| number as u32));
                interned.into_columns()?[0].take(&numbers)?.to_arrow()
            }
            None if kind == DataType::Int64 => Arc::new(Int64Array::from(numbers)),
            None => {
                let offsets = Vec::from_iter(numbers.into_iter().map(|number| number as u64)).into();
                Numbers { kind, base: 0, offsets, least: i64::MIN, greatest: i64::MAX, nulls: None }
                    .to_arrow()
            }
        };
        let offsets = OffsetBuffer::from_lengths(sizes.into_iter().map(|size| size as usize));
        Ok(vec![Arc::new(ListArray::try_new(self.item.clone(), offsets, values, None)?)])
    }

    fn convert_to_state(&self, values: &[ArrayRef], wanted: Option<&BooleanArray>) -> Result<Vec<ArrayRef>> {
        each_alone(DistinctCounts::new(self.item.clone())?, values, wanted)
    }

    fn size(&self) -> usize {
        self.sets.bytes()
            + self.bitmaps.as_ref().map_or(0, Bitmaps::bytes)
            + self.interned.as_ref().map_or(0, Groups::bytes)
    }
}
