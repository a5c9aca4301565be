//! `all_distinct(id)` and `determines(id, owner)`, which test a key without a group for each id (journal/proven-keys.md).
//!
//! A group only lists its rows. Its state is those lists, packed, and they are compared when its value is asked for. That
//! is quickest for some ten thousand ids that lie close together.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, BinaryBuilder, BooleanArray, Int64Array};
use arrow::datatypes::{DataType, Field, FieldRef, Int64Type};
use berth_columns::bits;
use berth_types::Code;
use datafusion::common::internal_datafusion_err;
use datafusion::error::Result;
use datafusion::logical_expr::function::{AccumulatorArgs, StateFieldsArgs};
use datafusion::logical_expr::utils::AggregateOrderSensitivity;
use datafusion::logical_expr::{
    Accumulator, AggregateUDF, AggregateUDFImpl, EmitTo, GroupsAccumulator, Signature, Volatility,
};
use datafusion::scalar::ScalarValue;

use super::frames::Recomputed;
use crate::bounds::meter;
use crate::error::wrap;

/// Ids that lie further apart are sorted, and not looked up in a table of their range.
const SPAN_FOR_EACH_ROW_MAX: u64 = 16;
/// An id's rows are mostly near each other, so most repeats of a pair are among this many.
const RECENT_PAIRS: usize = 2048;

#[derive(Debug, Clone, PartialEq, Eq, Hash)]
struct KeyTest {
    name: &'static str,
    signature: Signature,
}

/// As an [`Accumulator`] it has one group.
#[derive(Debug)]
struct Groups {
    all: Vec<Rows>,
    /// Otherwise no id may come twice.
    has_owners: bool,
    heap_bytes: usize,
    /// By the id's low bits: a group's number plus one, an id and its owner.
    recent: Vec<[i64; 3]>,
}

#[derive(Debug, Default)]
struct Rows {
    ids: Vec<i64>,
    owners: Vec<i64>,
}

pub fn functions() -> impl Iterator<Item = Arc<AggregateUDF>> {
    ["all_distinct", "determines"].into_iter().zip(1..).map(|(name, arguments)| {
        let signature = Signature::exact(vec![DataType::Int64; arguments], Volatility::Immutable);
        Arc::new(KeyTest { name, signature }.into())
    })
}

impl Rows {
    fn bytes(&self) -> usize {
        (self.ids.capacity() + self.owners.capacity()) * size_of::<i64>()
    }

    /// `None` without a row.
    fn holds(&self) -> Result<Option<bool>> {
        let (Some(least), Some(greatest)) = (self.ids.iter().min(), self.ids.iter().max()) else {
            return Ok(None);
        };
        let (span, rows) = (greatest.abs_diff(*least), self.ids.len());
        // Without owners, each row is its own.
        let owner = |row: usize| self.owners.get(row).copied().unwrap_or(row as i64);
        if span / SPAN_FOR_EACH_ROW_MAX > rows as u64 || u32::try_from(rows).is_err() {
            meter::admit(rows * size_of::<(i64, i64)>(), rows as f64)?;
            let mut pairs = Vec::from_iter(self.ids.iter().zip(0..).map(|(id, row)| (*id, owner(row))));
            pairs.sort_unstable_by_key(|(id, _)| *id);
            return Ok(Some(pairs.windows(2).all(|two| two[0].0 != two[1].0 || two[0] == two[1])));
        }
        meter::admit(span as usize * size_of::<u32>(), rows as f64)?;
        let (mut last_rows, place) = (vec![0u32; span as usize + 1], |id: &i64| id.abs_diff(*least) as usize);
        self.ids.iter().enumerate().for_each(|(row, id)| last_rows[place(id)] = row as u32);
        Ok(Some(
            self.ids.iter().enumerate().all(|(row, id)| owner(last_rows[place(id)] as usize) == owner(row)),
        ))
    }

    fn packed(&self) -> Vec<u8> {
        let mut bytes = Vec::from(self.ids.len().to_le_bytes());
        for list in [&self.ids, &self.owners].into_iter().filter(|list| !list.is_empty()) {
            berth_packing::write(&Int64Array::from(list.clone()), &mut bytes);
        }
        bytes
    }

    fn add_packed(&mut self, bytes: &[u8], has_owners: bool) -> Result<()> {
        let (rows, mut rest) =
            bytes.split_first_chunk().ok_or_else(|| internal_datafusion_err!("a short state"))?;
        let rows = usize::from_le_bytes(*rows);
        meter::admit(rows * size_of::<[i64; 2]>(), rows as f64)?;
        for list in [&mut self.ids, &mut self.owners].into_iter().take(1 + usize::from(has_owners)) {
            if rows > 0 {
                let values = berth_packing::read(&mut rest, DataType::Int64, rows).map_err(wrap)?;
                list.extend_from_slice(values.as_primitive::<Int64Type>().values());
            }
        }
        Ok(())
    }
}

impl Groups {
    fn new(call: &AccumulatorArgs, groups: usize) -> Groups {
        let all = Vec::from_iter(std::iter::repeat_with(Rows::default).take(groups));
        Groups { all, has_owners: call.exprs.len() > 1, heap_bytes: 0, recent: Vec::new() }
    }

    fn take(&mut self, emit: EmitTo) -> Vec<Rows> {
        let taken = emit.take_needed(&mut self.all);
        self.heap_bytes -= taken.iter().map(Rows::bytes).sum::<usize>();
        self.recent.clear();
        taken
    }
}

impl GroupsAccumulator for Groups {
    fn update_batch(
        &mut self,
        columns: &[ArrayRef],
        groups: &[usize],
        filter: Option<&BooleanArray>,
        count: usize,
    ) -> Result<()> {
        self.all.resize_with(count, Rows::default);
        if self.has_owners {
            self.recent.resize(RECENT_PAIRS, [0; 3]);
        }
        let [ids, owners] = [0, columns.len() - 1].map(|at| columns[at].as_primitive::<Int64Type>().values());
        let nulls = columns.iter().map(|column| column.nulls()).chain([filter.and_then(Array::nulls)]);
        let masks = nulls.flatten().map(|nulls| nulls.inner()).chain(filter.map(BooleanArray::values));
        let mut wanted = bits::bytes(&masks.fold(bits::all(true, ids.len()), |all, mask| &all & mask));
        if let Some(recent) = self.recent.first_chunk_mut::<RECENT_PAIRS>() {
            // Without a branch, which would be taken at random.
            for (((wanted, id), owner), group) in wanted.iter_mut().zip(ids).zip(owners).zip(groups) {
                let own = [(*group as i64 + 1) * i64::from(*wanted != 0), *id, *owner];
                let last = std::mem::replace(&mut recent[*id as usize % RECENT_PAIRS], own);
                *wanted &= 0u8.wrapping_sub(u8::from(
                    (last[0] ^ own[0]) | (last[1] ^ own[1]) | (last[2] ^ own[2]) != 0,
                ));
            }
        }
        let rows = bits::positions(&bits::test(&wanted, |wanted| wanted != 0));
        for same in rows.chunk_by(|a, b| groups[*a as usize] == groups[*b as usize]) {
            let own = &mut self.all[groups[same[0] as usize]];
            self.heap_bytes -= own.bytes();
            own.ids.extend(same.iter().map(|row| ids[*row as usize]));
            if self.has_owners {
                own.owners.extend(same.iter().map(|row| owners[*row as usize]));
            }
            self.heap_bytes += own.bytes();
        }
        Ok(())
    }

    fn merge_batch(&mut self, states: &[ArrayRef], groups: &[usize], count: usize) -> Result<()> {
        self.all.resize_with(count, Rows::default);
        for (bytes, group) in states[0].as_binary::<i32>().iter().zip(groups) {
            let own = &mut self.all[*group];
            self.heap_bytes -= own.bytes();
            let added = bytes.map_or(Ok(()), |bytes| own.add_packed(bytes, self.has_owners));
            self.heap_bytes += own.bytes();
            added?;
        }
        Ok(())
    }

    fn evaluate(&mut self, emit: EmitTo) -> Result<ArrayRef> {
        Ok(Arc::new(self.take(emit).into_iter().map(|rows| rows.holds()).collect::<Result<BooleanArray>>()?))
    }

    fn state(&mut self, emit: EmitTo) -> Result<Vec<ArrayRef>> {
        let mut states = BinaryBuilder::new();
        for packed in self.take(emit).into_iter().map(|rows| rows.packed()) {
            if states.values_slice().len() + packed.len() > i32::MAX as usize {
                return Err(wrap(Code::OutOfMemory.error("a key is tested on too many rows at once")));
            }
            states.append_value(packed);
        }
        Ok(vec![Arc::new(states.finish())])
    }

    fn convert_to_state(&self, columns: &[ArrayRef], filter: Option<&BooleanArray>) -> Result<Vec<ArrayRef>> {
        let mut each = Groups { all: Vec::new(), heap_bytes: 0, recent: Vec::new(), ..*self };
        let rows = Vec::from_iter(0..columns[0].len());
        GroupsAccumulator::update_batch(&mut each, columns, &rows, filter, rows.len())?;
        GroupsAccumulator::state(&mut each, EmitTo::All)
    }

    fn size(&self) -> usize {
        self.all.capacity() * size_of::<Rows>() + self.heap_bytes + size_of_val(&self.recent[..])
    }
}

impl Accumulator for Groups {
    fn update_batch(&mut self, columns: &[ArrayRef]) -> Result<()> {
        GroupsAccumulator::update_batch(self, columns, &vec![0; columns[0].len()], None, 1)
    }

    fn merge_batch(&mut self, states: &[ArrayRef]) -> Result<()> {
        GroupsAccumulator::merge_batch(self, states, &vec![0; states[0].len()], 1)
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        self.all[0].holds().map(ScalarValue::Boolean)
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        Ok(vec![ScalarValue::Binary(Some(self.all[0].packed()))])
    }

    fn size(&self) -> usize {
        GroupsAccumulator::size(self)
    }
}

impl AggregateUDFImpl for KeyTest {
    fn name(&self) -> &str {
        self.name
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn return_type(&self, _: &[DataType]) -> Result<DataType> {
        Ok(DataType::Boolean)
    }

    fn state_fields(&self, call: StateFieldsArgs) -> Result<Vec<FieldRef>> {
        Ok(vec![Field::new(call.name, DataType::Binary, true).into()])
    }

    fn accumulator(&self, call: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        Ok(Box::new(Groups::new(&call, 1)))
    }

    fn create_sliding_accumulator(&self, call: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        Ok(Box::new(Recomputed::new(Arc::new(self.clone().into()), &call)))
    }

    fn groups_accumulator_supported(&self, _: AccumulatorArgs) -> bool {
        true
    }

    fn create_groups_accumulator(&self, call: AccumulatorArgs) -> Result<Box<dyn GroupsAccumulator>> {
        Ok(Box::new(Groups::new(&call, 0)))
    }

    fn order_sensitivity(&self) -> AggregateOrderSensitivity {
        AggregateOrderSensitivity::Insensitive
    }
}
