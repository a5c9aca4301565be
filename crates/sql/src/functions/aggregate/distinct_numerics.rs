//! `sum(DISTINCT x)` and its kin, of numerics in the variable form.
//!
//! They have names of their own, and no DISTINCT. The planner would take 1.0 and 1.00 for two values, and given their
//! keys it would lose their scales.

use std::ops::Range;
use std::sync::{Arc, LazyLock};

use arrow::array::{
    Array, ArrayRef, AsArray, BinaryArray, BinaryViewArray, BooleanArray, ListArray, MAX_INLINE_VIEW_LEN,
    make_view,
};
use arrow::buffer::{Buffer, OffsetBuffer};
use arrow::datatypes::{DataType, Field, FieldRef};
use berth_types::{Code, NUMERIC, hash, same_bytes, text_hash};
use datafusion::error::{DataFusionError, Result};
use datafusion::logical_expr::function::{AccumulatorArgs, StateFieldsArgs};
use datafusion::logical_expr::utils::{AggregateOrderSensitivity, format_state_name};
use datafusion::logical_expr::{
    Accumulator, AggregateUDF, AggregateUDFImpl, EmitTo, Expr, GroupsAccumulator, Signature, Volatility,
};
use datafusion::scalar::ScalarValue;
use hashbrown::hash_table::{Entry, HashTable};

use super::groups::each_alone;
use super::numerics::Formula;
use super::sets;
use crate::bounds::meter;
use crate::error::wrap;
use crate::functions::number::column::{Numerics, slowly};
use crate::functions::number::numerics::limit_zeros;
use crate::numeric::{Number, Rounding, Small, Wide};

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

/// Whether it is one of these, whose accumulators may also be given whole numbers as decimals.
pub fn reads_fixed(function: &AggregateUDF) -> bool {
    function.inner().is::<OfDistinct>()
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
            Field::new(format_state_name(call.name, "integers"), DataType::Binary, true).into(),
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

/// The values of all groups in one list. As an [`Accumulator`] it has one group.
///
/// A value is kept without zeros at the end of its fraction, so equal values have equal bytes. All that a result needs
/// of their scales is the greatest. Repeats are dropped now and then, which misses the processor's cache far less than
/// looking up each value as it comes.
#[derive(Debug, Clone)]
struct Sets {
    formula: Formula,
    /// The greatest of each group.
    scales: Vec<u16>,
    /// The whole values that fit 128 bits, which most are. A state has them apart, as 16 bytes each.
    integers: sets::Sets<i128>,
    /// Of each other value, in the order in which they came.
    groups: Vec<u32>,
    views: Vec<u128>,
    bytes: Vec<u8>,
    /// How many were left when repeats were last dropped, and whether that was nearly all.
    distinct: usize,
    seldom_repeats: bool,
}

const PIECE_ROWS: usize = 4096;
/// Beyond twice the distinct values, so many more may be kept if they have seldom repeated.
const UNCHECKED_VALUES_MAX: usize = 256 << 10;

/// Where its bytes are, unless the view holds them.
fn place(view: u128) -> Option<Range<usize>> {
    let start = (view >> 96) as usize;
    (view as u32 > MAX_INLINE_VIEW_LEN).then(|| start..start + view as u32 as usize)
}

fn moved(view: u128, start: usize) -> u128 {
    u128::from(view as u64) | (start as u128) << 96
}

fn too_many() -> DataFusionError {
    wrap(Code::OutOfMemory.error("these distinct numerics are too many to hold in memory"))
}

impl Sets {
    fn new(formula: Formula) -> Sets {
        let (scales, integers, groups, views, bytes) = Default::default();
        Sets { formula, scales, integers, groups, views, bytes, distinct: 0, seldom_repeats: false }
    }

    /// `rows` has the position and the group of each that is to be added.
    fn add(&mut self, column: &ArrayRef, rows: impl Iterator<Item = (usize, usize)> + Clone) -> Result<()> {
        let (numerics, nulls, mut has_places) = (Numerics::of(column), column.nulls(), false);
        let rows = rows.filter(|(row, _)| nulls.is_none_or(|nulls| nulls.is_valid(*row)));
        if let Numerics::Fixed(integers) = numerics {
            assert_eq!(integers.scale(), 0, "only whole numbers come as decimals");
            let (values, groups) =
                (rows.clone().map(|(row, _)| integers.value(row)), rows.map(|it| it.1 as u32));
            return self.integers.add(values, groups, self.scales.len());
        }
        for (row, group) in rows.clone() {
            let scale = numerics.wide(row).map(|value| u16::from(value.scale));
            if scale != Some(0) {
                let scale = scale.or_else(|| Some(numerics.get(row)?.scale()? as u16)).unwrap_or(0);
                (self.scales[group], has_places) = (self.scales[group].max(scale), true);
            }
        }
        let trimmed = if has_places { limit_zeros(column, 0)? } else { column.clone() };
        let values = trimmed.as_binary_view();
        let (mut integers, mut their_groups) = (Vec::new(), Vec::new());
        for (row, group) in rows {
            if let Some(Small { units, scale: 0 }) =
                Numerics::Variable(values).wide(row).and_then(Wide::small)
            {
                integers.push(units);
                their_groups.push(group as u32);
                continue;
            }
            let mut view = values.views()[row];
            if place(view).is_some() {
                view = moved(view, self.bytes.len());
                self.bytes.extend_from_slice(values.value(row));
            }
            self.views.push(view);
            self.groups.push(group as u32);
        }
        self.integers.add(integers.into_iter(), their_groups.into_iter(), self.scales.len())?;
        self.check_size()?;
        let more = if self.seldom_repeats { (14 * self.distinct).min(UNCHECKED_VALUES_MAX) } else { 0 };
        if self.views.len() >= PIECE_ROWS.max(2 * self.distinct + more) {
            self.drop_repeats()
        } else {
            Ok(())
        }
    }

    /// Keeps the first of each. They are divided by their hashes, so that one piece's table stays in the cache.
    fn drop_repeats(&mut self) -> Result<()> {
        let (Sets { groups, views, bytes, .. }, seed) = (&mut *self, hash::seed());
        let mut ends = vec![0; views.len().div_ceil(PIECE_ROWS)];
        let pieces = ends.len() as u32;
        let hashed = Vec::from_iter(views.iter().zip(&*groups).zip(0..).map(|((view, group), at)| {
            let hash = text_hash(*view, || &bytes[place(*view).unwrap_or_default()]);
            let entry = hash::mix(hash ^ seed ^ u64::from(*group)) << 32 | at;
            ends[hash::bucket(entry, pieces) as usize] += 1;
            entry
        }));
        ends.iter_mut().fold(0, |start, size| start + std::mem::replace(size, start));
        let mut by_piece = vec![0; hashed.len()];
        for entry in hashed {
            let end = &mut ends[hash::bucket(entry, pieces) as usize];
            (by_piece[*end], *end) = (entry, *end + 1);
        }
        let are_same = |a: usize, b: usize| match place(views[a]).zip(place(views[b])) {
            _ if groups[a] != groups[b] => false,
            Some((a, b)) => same_bytes(&bytes[a], &bytes[b]),
            None => views[a] == views[b],
        };
        let hash_of = |entry: &u64| (entry >> 32).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        let mut table = HashTable::with_capacity(views.len().min(2 * PIECE_ROWS));
        let (mut repeats, mut start) = (vec![false; views.len()], 0);
        for end in ends {
            meter::check()?;
            table.clear();
            for entry in &by_piece[std::mem::replace(&mut start, end)..end] {
                let at = *entry as u32 as usize;
                let is_same =
                    |other: &u64| (other ^ entry) >> 32 == 0 && are_same(*other as u32 as usize, at);
                match table.entry(hash_of(entry), is_same, hash_of) {
                    Entry::Vacant(slot) => _ = slot.insert(*entry),
                    Entry::Occupied(_) => repeats[at] = true,
                }
            }
        }
        if repeats.contains(&true) {
            self.remove(&repeats);
        }
        (self.distinct, self.seldom_repeats) = (self.views.len(), 8 * self.views.len() > 7 * repeats.len());
        Ok(())
    }

    fn remove(&mut self, unwanted: &[bool]) {
        let (mut count, mut end) = (0, 0);
        for at in (0..unwanted.len()).filter(|at| !unwanted[*at]) {
            (self.views[count], self.groups[count]) = (self.views[at], self.groups[at]);
            if let Some(old) = place(self.views[count]) {
                self.bytes.copy_within(old.clone(), end);
                (self.views[count], end) = (moved(self.views[count], end), end + old.len());
            }
            count += 1;
        }
        self.views.truncate(count);
        self.groups.truncate(count);
        self.bytes.truncate(end);
    }

    /// Arrow's offsets have 32 bits.
    fn check_size(&self) -> Result<()> {
        match self.bytes.len().max(self.views.len()) > i32::MAX as usize {
            true => Err(too_many()),
            false => Ok(()),
        }
    }

    /// Puts it among the others, when no more repeats are to be dropped.
    fn push(&mut self, value: impl Into<Wide>, group: usize) {
        let start = self.bytes.len();
        value.into().encode(&mut self.bytes);
        self.views.push(make_view(&self.bytes[start..], 0, start as u32));
        self.groups.push(group as u32);
    }

    /// Takes the integers out, and gives `each` those of every group.
    fn take_integers(&mut self, mut each: impl FnMut(&mut Sets, usize, &[i128])) -> Result<()> {
        let (integers, sizes) = self.integers.take(self.scales.len())?;
        let mut rest = &integers[..];
        for (group, size) in sizes.into_iter().enumerate() {
            each(self, group, rest.split_off(..size as usize).expect("each group has its values"));
        }
        self.check_size()
    }

    /// The states of the groups that are emitted.
    fn take_states(&mut self, emit: EmitTo) -> Result<Vec<ArrayRef>> {
        let (integers, sizes) = self.integers.take_for_merge(self.scales.len())?;
        if size_of_val(&integers[..]) > i32::MAX as usize {
            return Err(too_many());
        }
        let offsets =
            OffsetBuffer::<i32>::from_lengths(sizes.iter().map(|size| *size as usize * size_of::<i128>()));
        for group in 0..sizes.len() {
            // One of the others must bear the group's scale. This one is a repeat, which a merge drops.
            if self.scales[group] > 0 && sizes[group] > 0 {
                self.push(Small::whole(integers[offsets[group] as usize / size_of::<i128>()]), group);
            }
        }
        let integers = BinaryArray::try_new(offsets, Buffer::from_vec(integers), None)?;
        let states: [ArrayRef; 2] = [Arc::new(self.take_lists()?), Arc::new(integers)];
        let EmitTo::First(count) = emit else { return Ok(states.into()) };
        let rest = Vec::from_iter(0..sizes.len() - count);
        let later = states.each_ref().map(|all| all.slice(count, rest.len()));
        GroupsAccumulator::merge_batch(self, &later, &rest, rest.len())?;
        Ok(states.map(|all| all.slice(0, count)).into())
    }

    /// Takes the other values out, in the order in which they came, with their groups. A group's first has its scale.
    fn take_all(&mut self) -> Result<(Vec<u128>, Vec<u8>, Vec<u32>)> {
        let mut scales = std::mem::take(&mut self.scales);
        for (view, group) in self.views.iter_mut().zip(&self.groups) {
            let places @ 1.. = i64::from(std::mem::take(&mut scales[*group as usize])) else { continue };
            let inline = view.to_le_bytes();
            let own =
                place(*view).map_or_else(|| &inline[4..][..*view as u32 as usize], |long| &self.bytes[long]);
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

    /// A list of those for each group.
    fn take_lists(&mut self) -> Result<ListArray> {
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
        Ok(ListArray::try_new(Field::new_list_field(NUMERIC, true).into(), offsets, values, None)?)
    }
}

/// Their halves are added apart, and so cannot overflow.
fn total(integers: &[i128]) -> Wide {
    let add = |(low, high): (i128, i128), value: &i128| {
        (low.wrapping_add((*value as u64).into()), high.wrapping_add(value >> 64))
    };
    let (low, high) = integers.iter().fold((0, 0), add);
    let [low, high, shift] = [low, high, 1 << 64].map(|units| Wide::from(Small::whole(units)));
    high.times(shift).and_then(|high| high.plus(low)).expect("it has under 160 bits")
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
        meter::check()?;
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
        if let (Numerics::Fixed(integers), None, 0) =
            (Numerics::of(&columns[0]), filter, columns[0].null_count())
        {
            let groups = groups.iter().map(|group| *group as u32);
            return self.integers.add(integers.values().iter().copied(), groups, group_count);
        }
        let is_wanted =
            |(row, _): &(usize, usize)| filter.is_none_or(|it| it.is_valid(*row) && it.value(*row));
        self.add(&columns[0], groups.iter().copied().enumerate().filter(is_wanted))
    }

    fn merge_batch(&mut self, states: &[ArrayRef], groups: &[usize], group_count: usize) -> Result<()> {
        self.scales.resize(group_count, 0);
        for (bytes, group) in states[1].as_binary::<i32>().iter().zip(groups) {
            let integers =
                bytes.unwrap_or_default().as_chunks().0.iter().map(|own| i128::from_le_bytes(*own));
            let groups = std::iter::repeat_n(*group as u32, integers.len());
            self.integers.add(integers, groups, group_count)?;
        }
        in_pieces(states[0].as_list(), groups.iter().copied(), |values, groups| {
            self.add(&values, groups.iter().copied().enumerate())
        })
    }

    fn state(&mut self, emit: EmitTo) -> Result<Vec<ArrayRef>> {
        // Whoever merges states drops repeats anyway.
        if !self.seldom_repeats {
            self.drop_repeats()?;
        }
        self.take_states(emit)
    }

    fn convert_to_state(&self, columns: &[ArrayRef], filter: Option<&BooleanArray>) -> Result<Vec<ArrayRef>> {
        each_alone(Sets::new(self.formula), columns, filter)
    }

    fn evaluate(&mut self, emit: EmitTo) -> Result<ArrayRef> {
        if let EmitTo::First(count) = emit {
            let (states, mut first) = (self.take_states(emit)?, Sets::new(self.formula));
            GroupsAccumulator::merge_batch(&mut first, &states, &Vec::from_iter(0..count), count)?;
            return GroupsAccumulator::evaluate(&mut first, EmitTo::All);
        }
        self.drop_repeats()?;
        self.take_integers(|own, group, integers| match own.formula {
            Formula::Sum if !integers.is_empty() => own.push(total(integers), group),
            _ => integers.iter().for_each(|value| own.push(Small::whole(*value), group)),
        })?;
        let (count, mut all) = (self.scales.len(), self.formula.groups_accumulator());
        let (views, bytes, groups) = self.take_all()?;
        let values = BinaryViewArray::try_new(views.into(), vec![bytes.into()], None)?;
        for start in (0..=groups.len()).step_by(PIECE_ROWS) {
            meter::check()?;
            let groups = Vec::from_iter(groups[start..].iter().take(PIECE_ROWS).map(|group| *group as usize));
            all.update_batch(&[Arc::new(values.slice(start, groups.len()))], &groups, None, count)?;
        }
        all.evaluate(EmitTo::All)
    }

    fn size(&self) -> usize {
        size_of::<Self>()
            // For dropping repeats.
            + self.views.len() * 2 * size_of::<u64>()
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
        let states = GroupsAccumulator::state(&mut self.clone(), EmitTo::All)?;
        states.iter().map(|state| ScalarValue::try_from_array(state, 0)).collect()
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        ScalarValue::try_from_array(&GroupsAccumulator::evaluate(&mut self.clone(), EmitTo::All)?, 0)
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
    fn repeats_take_bounded_room_and_count_once() {
        let (set, count): (&mut dyn Accumulator, i64) =
            (&mut Sets { scales: vec![0], ..Sets::new(Formula::Sum) }, 9000);
        let values = Vec::from_iter(
            (0..count).map(|n| Number::read(&format!("{n}e{}", n % 2 * 40)).unwrap().unwrap()),
        );
        let rows = [column(values.iter().map(Some))];
        (0..200).for_each(|_| set.update_batch(&rows).unwrap());
        assert!(set.size() < 16 << 20);
        let sum = values.iter().fold(Number::from(0), |sum, value| sum.plus(value).unwrap());
        assert_eq!(set.evaluate().unwrap(), crate::numeric::Numeric::from(sum).constant());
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
