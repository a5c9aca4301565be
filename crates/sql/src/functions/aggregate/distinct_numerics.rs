//! `sum(DISTINCT x)` and its kin, of numerics in the variable form.
//!
//! They have names of their own, and no DISTINCT. The planner would take 1.0 and 1.00 for two values, and given their
//! keys it would lose their scales.

use std::sync::{Arc, LazyLock};

use arrow::array::{Array, ArrayRef, AsArray, BinaryViewArray, BooleanArray, ListArray, make_view};
use arrow::buffer::OffsetBuffer;
use arrow::datatypes::{DataType, Field, FieldRef};
use berth_types::{Code, NUMERIC, hash, same_bytes, text_hash};
use datafusion::error::Result;
use datafusion::logical_expr::function::{AccumulatorArgs, StateFieldsArgs};
use datafusion::logical_expr::utils::{AggregateOrderSensitivity, format_state_name};
use datafusion::logical_expr::{
    Accumulator, AggregateUDF, AggregateUDFImpl, EmitTo, Expr, GroupsAccumulator, Signature, Volatility,
};
use datafusion::scalar::ScalarValue;
use hashbrown::hash_table::{Entry, HashTable};

use super::numerics::Formula;
use crate::error::wrap;
use crate::functions::number::column::{Numerics, slowly};
use crate::functions::number::numerics::limit_zeros;
use crate::numeric::{Number, Rounding, Small};

const FORMULAS: [(&str, Formula); 6] = [
    ("sum_of_distinct", Formula::Sum),
    ("avg_of_distinct", Formula::Avg),
    ("var_of_distinct", Formula::Variance { is_of_sample: true, is_root: false }),
    ("var_pop_of_distinct", Formula::Variance { is_of_sample: false, is_root: false }),
    ("stddev_of_distinct", Formula::Variance { is_of_sample: true, is_root: true }),
    ("stddev_pop_of_distinct", Formula::Variance { is_of_sample: false, is_root: true }),
];

pub fn functions() -> impl Iterator<Item = Arc<AggregateUDF>> {
    FORMULAS.into_iter().map(|(name, formula)| Arc::new(OfDistinct { name, formula }.into()))
}

/// What stands for the aggregate with this name, and DISTINCT.
pub fn in_place_of(name: &str) -> Option<Arc<AggregateUDF>> {
    functions().find(|function| function.name().strip_suffix("_of_distinct") == Some(name))
}

/// Whether it calls one of these.
pub fn is_of_distinct(call: &Expr) -> bool {
    matches!(call, Expr::AggregateFunction(call) if call.func.inner().is::<OfDistinct>())
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct OfDistinct {
    name: &'static str,
    formula: Formula,
}

impl AggregateUDFImpl for OfDistinct {
    fn name(&self) -> &str {
        self.name
    }

    fn signature(&self) -> &Signature {
        static OWN: LazyLock<Signature> =
            LazyLock::new(|| Signature::exact(vec![NUMERIC], Volatility::Immutable));
        &OWN
    }

    fn return_type(&self, _: &[DataType]) -> Result<DataType> {
        Ok(NUMERIC)
    }

    fn state_fields(&self, call: StateFieldsArgs) -> Result<Vec<FieldRef>> {
        Ok(vec![
            Field::new(format_state_name(call.name, "values"), DataType::new_list(NUMERIC, true), true)
                .into(),
        ])
    }

    fn accumulator(&self, _: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        Ok(Box::new(Sets { scales: vec![0], ..Sets::new(self.formula) }))
    }

    fn groups_accumulator_supported(&self, _: AccumulatorArgs) -> bool {
        true
    }

    fn create_groups_accumulator(&self, _: AccumulatorArgs) -> Result<Box<dyn GroupsAccumulator>> {
        Ok(Box::new(Sets::new(self.formula)))
    }

    fn order_sensitivity(&self) -> AggregateOrderSensitivity {
        AggregateOrderSensitivity::Insensitive
    }
}

/// The values of all groups in one table. As an [`Accumulator`] it has one group.
///
/// A value is kept without zeros at the end of its fraction, so equal values have equal bytes. All that a result needs
/// of their scales is the greatest.
#[derive(Debug)]
struct Sets {
    formula: Formula,
    /// The greatest of each group.
    scales: Vec<u16>,
    /// The hash and the position of each value.
    table: HashTable<(u32, u32)>,
    /// Of each value, in the order in which they came.
    groups: Vec<u32>,
    views: Vec<u128>,
    bytes: Vec<u8>,
}

const PIECE_ROWS: usize = 4096;
const INLINE_BYTES_MAX: u32 = arrow::array::MAX_INLINE_VIEW_LEN;

fn spread(hash: u32) -> u64 {
    u64::from(hash) << 32 | u64::from(hash)
}

fn long_value(view: u128, bytes: &[u8]) -> &[u8] {
    &bytes[(view >> 96) as usize..][..view as u32 as usize]
}

impl Sets {
    fn new(formula: Formula) -> Sets {
        let (scales, table, groups, views, bytes) = Default::default();
        Sets { formula, scales, table, groups, views, bytes }
    }

    /// A copy that is only good for taking the values out.
    fn without_table(&self) -> Sets {
        let (scales, groups) = (self.scales.clone(), self.groups.clone());
        Sets {
            scales,
            groups,
            views: self.views.clone(),
            bytes: self.bytes.clone(),
            ..Sets::new(self.formula)
        }
    }

    /// `rows` has the position and the group of each that is to be added.
    fn add(&mut self, column: &ArrayRef, rows: impl Iterator<Item = (usize, usize)> + Clone) -> Result<()> {
        let (numerics, nulls, mut has_places) = (Numerics::of(column), column.nulls(), false);
        let rows = rows.filter(|(row, _)| nulls.is_none_or(|nulls| nulls.is_valid(*row)));
        for (row, group) in rows.clone() {
            let scale = numerics.wide(row).map(|value| u16::from(value.scale));
            if scale != Some(0) {
                let scale = scale.or_else(|| Some(numerics.get(row)?.scale()? as u16)).unwrap_or(0);
                (self.scales[group], has_places) = (self.scales[group].max(scale), true);
            }
        }
        let trimmed = if has_places { limit_zeros(column, 0)? } else { column.clone() };
        let (values, seed) = (trimmed.as_binary_view(), hash::seed());
        let hashed = rows.map(|(row, group)| {
            let hash = text_hash(values.views()[row], || values.value(row));
            (row as u32, group as u32, hash::mix(hash ^ seed ^ group as u64) as u32)
        });
        // A short loop lets the processor wait for several of the table's lines at once.
        for (row, group, hash) in Vec::from_iter(hashed) {
            self.insert(values, row as usize, group, hash);
        }
        self.check_size()
    }

    #[inline(always)]
    fn insert(&mut self, values: &BinaryViewArray, row: usize, group: u32, hash: u32) {
        let (Sets { table, groups, views, bytes, .. }, view) = (self, values.views()[row]);
        let is_inline = view as u32 <= INLINE_BYTES_MAX;
        let is_same = |&(other, at): &(u32, u32)| {
            other == hash
                && groups[at as usize] == group
                && match views[at as usize] {
                    kept if is_inline => kept == view,
                    kept => {
                        kept as u64 == view as u64 && same_bytes(long_value(kept, bytes), values.value(row))
                    }
                }
        };
        if let Entry::Vacant(slot) = table.entry(spread(hash), is_same, |(hash, _)| spread(*hash)) {
            slot.insert((hash, views.len() as u32));
            groups.push(group);
            views.push(if is_inline { view } else { u128::from(view as u64) | (bytes.len() as u128) << 96 });
            if !is_inline {
                bytes.extend_from_slice(values.value(row));
            }
        }
    }

    /// Arrow's offsets have 32 bits.
    fn check_size(&self) -> Result<()> {
        match self.bytes.len().max(self.views.len()) > i32::MAX as usize {
            true => {
                Err(wrap(Code::OutOfMemory.error("these distinct numerics are too many to hold in memory")))
            }
            false => Ok(()),
        }
    }

    /// Takes the values out, in the order in which they came, with their groups. A group's first has its scale.
    fn take_all(&mut self) -> Result<(Vec<u128>, Vec<u8>, Vec<u32>)> {
        let mut scales = std::mem::take(&mut self.scales);
        for (view, group) in self.views.iter_mut().zip(&self.groups) {
            let places @ 1.. = i64::from(std::mem::take(&mut scales[*group as usize])) else { continue };
            let inline = view.to_le_bytes();
            let own =
                inline[4..].get(..*view as u32 as usize).unwrap_or_else(|| long_value(*view, &self.bytes));
            *view = match Small::decode(own).and_then(|value| value.rounded(places, Rounding::Nearest)) {
                Some(padded) if padded.fits_view() => padded.view(),
                _ => {
                    let padded = slowly(|| Number::decode(own).rounded(places, Rounding::Nearest))?;
                    let start = self.bytes.len();
                    padded.encode(&mut self.bytes);
                    make_view(&self.bytes[start..], 0, start as u32)
                }
            };
        }
        self.check_size()?;
        let Sets { views, bytes, groups, .. } = std::mem::replace(self, Sets::new(self.formula));
        Ok((views, bytes, groups))
    }

    /// A list of values for each group that is emitted.
    fn take_lists(&mut self, emit: EmitTo) -> Result<ListArray> {
        let mut sizes = vec![0; self.scales.len()];
        let (views, bytes, groups) = self.take_all()?;
        groups.iter().for_each(|group| sizes[*group as usize] += 1);
        let offsets = OffsetBuffer::<i32>::from_lengths(sizes);
        let (mut places, mut by_group) = (offsets.to_vec(), vec![0; views.len()]);
        for (view, group) in views.into_iter().zip(groups) {
            by_group[places[group as usize] as usize] = view;
            places[group as usize] += 1;
        }
        let values = Arc::new(BinaryViewArray::try_new(by_group.into(), vec![bytes.into()], None)?);
        let lists = ListArray::try_new(Field::new_list_field(NUMERIC, true).into(), offsets, values, None)?;
        let EmitTo::First(count) = emit else { return Ok(lists) };
        let rest = Vec::from_iter(0..lists.len() - count);
        GroupsAccumulator::merge_batch(self, &[Arc::new(lists.slice(count, rest.len()))], &rest, rest.len())?;
        Ok(lists.slice(0, count))
    }
}

/// The items of `lists` with their rows' `groups`, a few at a time.
fn in_pieces(
    lists: &ListArray,
    groups: impl Iterator<Item = usize>,
    mut each: impl FnMut(ArrayRef, &[usize]) -> Result<()>,
) -> Result<()> {
    let lengths = groups.zip(lists.offsets().lengths());
    let mut groups = lengths.flat_map(|(group, length)| std::iter::repeat_n(group, length));
    for start in (lists.offsets()[0]..lists.offsets()[lists.len()]).step_by(PIECE_ROWS) {
        crate::bounds::meter::check()?;
        let groups = Vec::from_iter(groups.by_ref().take(PIECE_ROWS));
        each(lists.values().slice(start as usize, groups.len()), &groups)?;
    }
    Ok(())
}

impl GroupsAccumulator for Sets {
    fn update_batch(
        &mut self,
        columns: &[ArrayRef],
        groups: &[usize],
        filter: Option<&BooleanArray>,
        group_count: usize,
    ) -> Result<()> {
        self.scales.resize(group_count, 0);
        let is_wanted =
            |(row, _): &(usize, usize)| filter.is_none_or(|it| it.is_valid(*row) && it.value(*row));
        self.add(&columns[0], groups.iter().copied().enumerate().filter(is_wanted))
    }

    fn merge_batch(&mut self, states: &[ArrayRef], groups: &[usize], group_count: usize) -> Result<()> {
        self.scales.resize(group_count, 0);
        in_pieces(states[0].as_list(), groups.iter().copied(), |values, groups| {
            self.add(&values, groups.iter().copied().enumerate())
        })
    }

    fn state(&mut self, emit: EmitTo) -> Result<Vec<ArrayRef>> {
        Ok(vec![Arc::new(self.take_lists(emit)?)])
    }

    fn convert_to_state(&self, columns: &[ArrayRef], filter: Option<&BooleanArray>) -> Result<Vec<ArrayRef>> {
        let (mut each, rows) = (Sets::new(self.formula), Vec::from_iter(0..columns[0].len()));
        GroupsAccumulator::update_batch(&mut each, columns, &rows, filter, rows.len())?;
        GroupsAccumulator::state(&mut each, EmitTo::All)
    }

    fn evaluate(&mut self, emit: EmitTo) -> Result<ArrayRef> {
        if let EmitTo::First(count) = emit {
            let (lists, mut first) = (Arc::new(self.take_lists(emit)?), Sets::new(self.formula));
            GroupsAccumulator::merge_batch(&mut first, &[lists], &Vec::from_iter(0..count), count)?;
            return GroupsAccumulator::evaluate(&mut first, EmitTo::All);
        }
        let (count, mut all) = (self.scales.len(), self.formula.groups_accumulator());
        let (views, bytes, groups) = self.take_all()?;
        let values = BinaryViewArray::try_new(views.into(), vec![bytes.into()], None)?;
        for start in (0..=groups.len()).step_by(PIECE_ROWS) {
            crate::bounds::meter::check()?;
            let groups = Vec::from_iter(groups[start..].iter().take(PIECE_ROWS).map(|group| *group as usize));
            all.update_batch(&[Arc::new(values.slice(start, groups.len()))], &groups, None, count)?;
        }
        all.evaluate(EmitTo::All)
    }

    fn size(&self) -> usize {
        size_of::<Self>()
            + self.table.allocation_size()
            + self.scales.capacity() * size_of::<u16>()
            + self.views.capacity() * (size_of::<u128>() + size_of::<u32>())
            + self.bytes.capacity()
    }
}

/// A window asks for its value and then adds more rows, so these work on a copy.
impl Accumulator for Sets {
    fn update_batch(&mut self, columns: &[ArrayRef]) -> Result<()> {
        self.add(&columns[0], (0..columns[0].len()).map(|row| (row, 0)))
    }

    fn merge_batch(&mut self, states: &[ArrayRef]) -> Result<()> {
        GroupsAccumulator::merge_batch(self, states, &vec![0; states[0].len()], 1)
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        Ok(vec![ScalarValue::List(self.without_table().take_lists(EmitTo::All)?.into())])
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        ScalarValue::try_from_array(&GroupsAccumulator::evaluate(&mut self.without_table(), EmitTo::All)?, 0)
    }

    fn size(&self) -> usize {
        GroupsAccumulator::size(self)
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;
    use crate::functions::number::column::collect;

    fn column<'a>(values: impl Iterator<Item = Option<&'a Number>>) -> ArrayRef {
        collect(values.map(|value| Ok(value.map(|value| value.clone().into())))).unwrap()
    }

    #[test]
    fn each_group_has_the_result_of_its_distinct_values_at_their_greatest_scales() {
        const GROUPS: usize = 40;
        let mut random = StdRng::seed_from_u64(3);
        let row = |_| {
            let mut zeros = || "0".repeat([0, 0, 0, 1, 2, 30, 50, 140][random.random_range(0..8)]);
            let (whole, fraction) = (zeros(), zeros());
            let (first, last) = (random.random_range(-2..3), ["", "", "5"][random.random_range(0..3)]);
            let text = if random.random_bool(0.005) {
                "NaN".into()
            } else {
                format!("{first}{whole}.{last}{fraction}")
            };
            let value = random.random_bool(0.9).then(|| Number::read(&text).unwrap().unwrap());
            let most = random.random_range(0..GROUPS - 1);
            (random.random_range(0..=most), value, random.random_bool(0.9))
        };
        let rows = Vec::from_iter((0..1200).map(row));
        for (name, formula) in FORMULAS {
            let merged: &mut dyn GroupsAccumulator = &mut Sets::new(formula);
            for rows in rows.chunks(500) {
                let partial: &mut dyn GroupsAccumulator = &mut Sets::new(formula);
                for rows in rows.chunks(2) {
                    let groups = Vec::from_iter(rows.iter().map(|row| row.0));
                    let wanted = BooleanArray::from_iter(rows.iter().map(|row| row.2));
                    let values = column(rows.iter().map(|row| row.1.as_ref()));
                    partial.update_batch(&[values], &groups, Some(&wanted), GROUPS).unwrap();
                }
                merged
                    .merge_batch(&partial.state(EmitTo::All).unwrap(), &Vec::from_iter(0..GROUPS), GROUPS)
                    .unwrap();
            }
            let [first, rest] = [EmitTo::First(7), EmitTo::All].map(|emit| merged.evaluate(emit).unwrap());
            let results = arrow::compute::concat(&[&first, &rest]).unwrap();
            for group in 0..GROUPS {
                let own = rows.iter().filter(|row| row.0 == group && row.2);
                let mut own = Vec::from_iter(own.filter_map(|row| row.1.as_ref()));
                own.sort_by_key(|value| (*value, value.finite().map(|value| -value.scale)));
                own.dedup();
                let mut expected = formula.accumulator();
                expected.update_batch(&[column(own.into_iter().map(Some))]).unwrap();
                let result = ScalarValue::try_from_array(&results, group).unwrap();
                assert_eq!(result, expected.evaluate().unwrap(), "{name} of group {group}");
            }
        }
    }
}
