//! `all_distinct(id)` and `determines(id, owner)`, which test a key without a group for each id (journal/proven-keys.md).
//!
//! A group only lists its rows. Its state is those lists, packed, and they are compared when its value is asked for. That
//! is quickest for some hundred thousand ids that lie close together.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, BooleanArray, Int64Array};
use arrow::datatypes::{DataType, Field, FieldRef, Int64Type};
use datafusion::error::Result;
use datafusion::logical_expr::function::{AccumulatorArgs, StateFieldsArgs};
use datafusion::logical_expr::utils::AggregateOrderSensitivity;
use datafusion::logical_expr::{
    Accumulator, AggregateUDF, AggregateUDFImpl, EmitTo, GroupsAccumulator, Signature, Volatility,
};
use datafusion::scalar::ScalarValue;

use super::frames::Recomputed;
use super::groups::{binary_column, counted_rows, each_alone};
use crate::bounds::meter;
use crate::error::wrap;

/// Ids that lie further apart are sorted, and not looked up in a table of their range.
const SPAN_FOR_EACH_ROW_MAX: u64 = 16;
/// An id's rows are mostly near each other, so most repeats of a pair are among this many.
const RECENT_PAIRS: usize = 4096;
/// So many are sorted by group within a core's cache.
const LOOSE_ROWS: usize = 16 << 10;

#[derive(Debug, Clone, PartialEq, Eq, Hash)]
struct KeyTest {
    name: &'static str,
    signature: Signature,
}

/// As an [`Accumulator`] it has one group.
#[derive(Debug, Default)]
struct Groups {
    /// Of each group: *pieces*, each a count of rows, their ids, and their owners if there are any.
    packed: Vec<Vec<u8>>,
    packed_bytes: usize,
    /// Otherwise no id may come twice.
    has_owners: bool,
    /// The rows of all groups that have yet to be packed.
    loose: Vec<Row>,
    /// By an id's low bits, where in those it may be.
    recent: Vec<u32>,
}

#[derive(Debug, Default, Clone, Copy)]
struct Row {
    group: usize,
    id: i64,
    owner: i64,
}

pub fn functions() -> impl Iterator<Item = Arc<AggregateUDF>> {
    ["all_distinct", "determines"].into_iter().zip(1..).map(|(name, arguments)| {
        let signature = Signature::exact(vec![DataType::Int64; arguments], Volatility::Immutable);
        Arc::new(KeyTest { name, signature }.into())
    })
}

/// `None` without a row. Without `owners`, each row is its own.
fn holds(ids: &[i64], owners: &[i64]) -> Result<Option<bool>> {
    let (Some(least), Some(greatest)) = (ids.iter().copied().min(), ids.iter().copied().max()) else {
        return Ok(None);
    };
    let (span, rows) = (greatest.abs_diff(least), ids.len());
    let owner = |row: usize| owners.get(row).copied().unwrap_or(row as i64);
    if span / SPAN_FOR_EACH_ROW_MAX > rows as u64 || u32::try_from(rows).is_err() {
        meter::admit(rows * size_of::<(i64, i64)>(), rows as f64)?;
        let mut pairs = Vec::from_iter(ids.iter().zip(0..).map(|(id, row)| (*id, owner(row))));
        pairs.sort_unstable_by_key(|(id, _)| *id);
        return Ok(Some(pairs.windows(2).all(|two| two[0].0 != two[1].0 || two[0] == two[1])));
    }
    meter::admit(span as usize * size_of::<u32>(), rows as f64)?;
    let (mut last_rows, place) = (vec![0u32; span as usize + 1], |id: &i64| id.wrapping_sub(least) as usize);
    ids.iter().enumerate().for_each(|(row, id)| last_rows[place(id)] = row as u32);
    Ok(Some(ids.iter().enumerate().all(|(row, id)| owner(last_rows[place(id)] as usize) == owner(row))))
}

impl Groups {
    fn new(has_owners: bool, groups: usize) -> Groups {
        Groups { packed: vec![Vec::new(); groups], has_owners, ..Groups::default() }
    }

    fn lists(&self) -> usize {
        1 + usize::from(self.has_owners)
    }

    /// Without a branch, which would be taken at random.
    fn drop_repeats(&mut self, first: usize) {
        self.recent.resize(RECENT_PAIRS, 0);
        let (recent, rows, mut kept) = (&mut self.recent[..RECENT_PAIRS], &mut self.loose[..], first);
        for at in first..rows.len() {
            let (own, place) = (rows[at], &mut recent[rows[at].id as usize % RECENT_PAIRS]);
            let other = rows[(*place as usize).min(at)];
            let differ = (own.id ^ other.id) | (own.owner ^ other.owner) | (own.group ^ other.group) as i64;
            let is_new = (differ != 0) | (*place as usize >= kept);
            (rows[kept], *place) = (own, std::hint::select_unpredictable(is_new, kept as u32, *place));
            kept = kept.wrapping_add(is_new.into());
        }
        self.loose.truncate(kept);
    }

    fn pack(&mut self) {
        let (mut ends, rows) = (vec![0usize; self.packed.len()], self.loose.len());
        self.loose.iter().for_each(|row| ends[row.group] += 1);
        ends.iter_mut().fold(0, |start, count| start + std::mem::replace(count, start));
        let [mut ids, mut owners] = [vec![0; rows], vec![0; rows]];
        for row in self.loose.drain(..) {
            let at = ends[row.group];
            (ids[at], owners[at], ends[row.group]) = (row.id, row.owner, at.wrapping_add(1));
        }
        let (lists, mut start, mut piece) = ([ids, owners].map(Int64Array::from), 0, Vec::new());
        for (group, end) in ends.into_iter().enumerate() {
            if end > start {
                piece.clear();
                piece.extend((end - start).to_le_bytes());
                for list in &lists[..self.lists()] {
                    berth_packing::write(&list.slice(start, end - start), &mut piece);
                }
                self.append(group, &piece);
            }
            start = end;
        }
    }

    fn append(&mut self, group: usize, pieces: &[u8]) {
        let own = &mut self.packed[group];
        self.packed_bytes -= own.capacity();
        own.extend_from_slice(pieces);
        self.packed_bytes += own.capacity();
    }

    fn take(&mut self, emit: EmitTo) -> Vec<Vec<u8>> {
        self.pack();
        let taken = emit.take_needed(&mut self.packed);
        self.packed_bytes -= taken.iter().map(Vec::capacity).sum::<usize>();
        taken
    }

    fn test(&self, mut pieces: &[u8]) -> Result<Option<bool>> {
        let mut lists = [Vec::new(), Vec::new()];
        while let Some((rows, rest)) = pieces.split_first_chunk() {
            let rows = usize::from_le_bytes(*rows);
            // Each list doubles as it grows.
            meter::admit(2 * (lists[0].len() + rows) * self.lists() * size_of::<i64>(), rows as f64)?;
            pieces = rest;
            for list in &mut lists[..self.lists()] {
                let values = berth_packing::read(&mut pieces, DataType::Int64, rows).map_err(wrap)?;
                list.extend_from_slice(values.as_primitive::<Int64Type>().values());
            }
        }
        holds(&lists[0], &lists[1])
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
        self.packed.resize(count, Vec::new());
        let [ids, owners] = [0, columns.len() - 1].map(|at| columns[at].as_primitive::<Int64Type>().values());
        let (wanted, first) = (counted_rows(columns, filter), self.loose.len());
        for (start, end) in wanted.set_slices() {
            let rows = groups[start..end].iter().zip(&ids[start..end]).zip(&owners[start..end]);
            self.loose.extend(rows.map(|((&group, &id), &owner)| Row { group, id, owner }));
        }
        if self.has_owners {
            self.drop_repeats(first);
        }
        if self.loose.len() >= LOOSE_ROWS.max(count) {
            self.pack();
        }
        Ok(())
    }

    fn merge_batch(&mut self, states: &[ArrayRef], groups: &[usize], count: usize) -> Result<()> {
        self.packed.resize(count, Vec::new());
        let each = states[0].as_binary::<i32>().iter().zip(groups);
        each.for_each(|(pieces, group)| self.append(*group, pieces.unwrap_or_default()));
        Ok(())
    }

    fn evaluate(&mut self, emit: EmitTo) -> Result<ArrayRef> {
        let each = self.take(emit).into_iter().map(|pieces| self.test(&pieces));
        Ok(Arc::new(each.collect::<Result<BooleanArray>>()?))
    }

    fn state(&mut self, emit: EmitTo) -> Result<Vec<ArrayRef>> {
        Ok(vec![binary_column(self.take(emit).iter(), "a key is tested on too many rows at once")?])
    }

    fn convert_to_state(&self, columns: &[ArrayRef], filter: Option<&BooleanArray>) -> Result<Vec<ArrayRef>> {
        each_alone(Groups::new(self.has_owners, 0), columns, filter)
    }

    fn size(&self) -> usize {
        self.packed.capacity() * size_of::<Vec<u8>>()
            + self.packed_bytes
            + self.loose.capacity() * size_of::<Row>()
            + size_of_val(&self.recent[..])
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
        self.pack();
        self.test(&self.packed[0]).map(ScalarValue::Boolean)
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        self.pack();
        Ok(vec![ScalarValue::Binary(Some(self.packed[0].clone()))])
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
        Ok(Box::new(Groups::new(call.exprs.len() > 1, 1)))
    }

    fn create_sliding_accumulator(&self, call: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        Ok(Box::new(Recomputed::new(Arc::new(self.clone().into()), &call)))
    }

    fn groups_accumulator_supported(&self, _: AccumulatorArgs) -> bool {
        true
    }

    fn create_groups_accumulator(&self, call: AccumulatorArgs) -> Result<Box<dyn GroupsAccumulator>> {
        Ok(Box::new(Groups::new(call.exprs.len() > 1, 0)))
    }

    fn order_sensitivity(&self) -> AggregateOrderSensitivity {
        AggregateOrderSensitivity::Insensitive
    }
}
