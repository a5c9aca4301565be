//! Variances, covariances and regressions. They are exact where PostgreSQL's are, for the variance of numerics,
//! and follow its formulas for the rest.
//!
//! Upstream difference: the running mean is a float, so the variance of values that are large and close, such as
//! timestamps, is wrong from the fifth digit or from the first.

mod moments;

use std::hash::{Hash, Hasher};
use std::sync::{Arc, LazyLock};

use arrow::array::{Array, ArrayRef, AsArray, BinaryArray, BooleanArray};
use arrow::datatypes::{DataType, Field, FieldRef};
use berth_types::NUMERIC;
use datafusion::common::{internal_datafusion_err, not_impl_err, plan_err};
use datafusion::error::Result;
use datafusion::logical_expr::function::{AccumulatorArgs, StateFieldsArgs};
use datafusion::logical_expr::utils::format_state_name;
use datafusion::logical_expr::{
    Accumulator, AggregateUDF, AggregateUDFImpl, EmitTo, GroupsAccumulator, Signature, Volatility,
};
use datafusion::scalar::ScalarValue;

use super::distinct_floats::DistinctFloats;
use super::numerics::Formula;
use crate::functions::scalar::is_untyped;
use moments::{Moments, OfMoments};

/// DataFusion's name, the number of arguments, and the result.
const STATISTICS: [(&str, usize, OfMoments); 15] = [
    ("var_pop", 1, |of| Some(of.xx / of.count)),
    ("var", 1, |of| quotient(of.xx, of.count - 1.0)),
    ("stddev_pop", 1, |of| Some((of.xx / of.count).sqrt())),
    ("stddev", 1, |of| quotient(of.xx, of.count - 1.0).map(f64::sqrt)),
    ("covar_pop", 2, |of| Some(of.xy / of.count)),
    ("covar_samp", 2, |of| quotient(of.xy, of.count - 1.0)),
    ("corr", 2, |of| (of.xx != 0.0 && of.yy != 0.0).then(|| of.xy / (of.xx * of.yy).sqrt())),
    ("regr_avgx", 2, |of| Some(of.x / of.count)),
    ("regr_avgy", 2, |of| Some(of.y / of.count)),
    ("regr_sxx", 2, |of| Some(of.xx)),
    ("regr_syy", 2, |of| Some(of.yy)),
    ("regr_sxy", 2, |of| Some(of.xy)),
    ("regr_slope", 2, |of| quotient(of.xy, of.xx)),
    ("regr_intercept", 2, |of| Some((of.y - quotient(of.x * of.xy, of.xx)?) / of.count)),
    ("regr_r2", 2, |of| {
        (of.xx != 0.0).then(|| if of.yy == 0.0 { 1.0 } else { of.xy * of.xy / (of.xx * of.yy) })
    }),
];

fn quotient(dividend: f64, divisor: f64) -> Option<f64> {
    (divisor != 0.0).then(|| dividend / divisor)
}

/// Ours, if `builtin` is one of the statistics.
pub fn in_place_of(builtin: &AggregateUDF) -> Option<Arc<AggregateUDF>> {
    let (name, arity, formula) = STATISTICS.into_iter().find(|(name, ..)| *name == builtin.name())?;
    Some(Arc::new(Statistic { name, aliases: builtin.aliases().to_vec(), arity, formula }.into()))
}

#[derive(Debug)]
struct Statistic {
    name: &'static str,
    aliases: Vec<String>,
    arity: usize,
    formula: OfMoments,
}

/// What the statistic with this name is of integers and numerics.
pub fn of_numerics(name: &str) -> Formula {
    Formula::Variance { is_of_sample: !name.ends_with("_pop"), is_root: name.starts_with("stddev") }
}

impl PartialEq for Statistic {
    fn eq(&self, other: &Statistic) -> bool {
        self.name == other.name
    }
}

impl Eq for Statistic {}

impl Hash for Statistic {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.name.hash(state);
    }
}

impl AggregateUDFImpl for Statistic {
    fn name(&self) -> &str {
        self.name
    }

    fn aliases(&self) -> &[String] {
        &self.aliases
    }

    fn signature(&self) -> &Signature {
        static OWN: LazyLock<Signature> = LazyLock::new(|| Signature::user_defined(Volatility::Immutable));
        &OWN
    }

    fn coerce_types(&self, kinds: &[DataType]) -> Result<Vec<DataType>> {
        if kinds.len() != self.arity
            || !kinds.iter().all(|kind| kind.is_numeric() || *kind == NUMERIC || is_untyped(kind))
        {
            return plan_err!("No function matches: {} takes {} numbers", self.name, self.arity);
        }
        Ok(match kinds {
            [NUMERIC] => vec![NUMERIC],
            _ => vec![DataType::Float64; self.arity],
        })
    }

    fn return_type(&self, kinds: &[DataType]) -> Result<DataType> {
        Ok(self.coerce_types(kinds)?.swap_remove(0))
    }

    fn state_fields(&self, call: StateFieldsArgs) -> Result<Vec<FieldRef>> {
        let values = DataType::new_list(call.input_fields[0].data_type().clone(), true);
        let kind = if call.is_distinct { values } else { DataType::Binary };
        Ok(vec![Arc::new(Field::new(format_state_name(call.name, "sums"), kind, true))])
    }

    fn accumulator(&self, call: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        let formula = self.formula;
        match (call.is_distinct, self.arity) {
            (false, _) => Ok(Box::new(Groups::new(formula, 1))),
            (true, 1) => DistinctFloats::before(Groups::new(formula, 1)),
            (true, _) => not_impl_err!("{}(DISTINCT ...); use SELECT DISTINCT in a subquery", self.name),
        }
    }

    fn groups_accumulator_supported(&self, call: AccumulatorArgs) -> bool {
        !call.is_distinct
    }

    fn create_groups_accumulator(&self, _: AccumulatorArgs) -> Result<Box<dyn GroupsAccumulator>> {
        Ok(Box::new(Groups::new(self.formula, 0)))
    }
}

/// As an [`Accumulator`] it has one group.
#[derive(Debug, Clone)]
struct Groups {
    sums: Vec<Moments>,
    formula: OfMoments,
}

impl Groups {
    fn new(formula: OfMoments, group_count: usize) -> Groups {
        Groups { sums: vec![Moments::default(); group_count], formula }
    }
}

fn filtered(columns: &[ArrayRef], filter: Option<&BooleanArray>) -> impl Iterator<Item = Option<Moments>> {
    let is_kept = move |row| filter.is_none_or(|filter| filter.is_valid(row) && filter.value(row));
    Moments::of_rows(columns).enumerate().map(move |(row, sums)| sums.filter(|_| is_kept(row)))
}

fn encoded(sums: Moments) -> Vec<u8> {
    postcard::to_stdvec(&sums).expect("numbers can be encoded")
}

fn decoded(state: Option<&[u8]>) -> Result<Moments> {
    let sums = state.map_or(Ok(Moments::default()), postcard::from_bytes);
    sums.map_err(|cause| internal_datafusion_err!("the state of a statistic is damaged: {cause}"))
}

impl GroupsAccumulator for Groups {
    fn update_batch(
        &mut self,
        columns: &[ArrayRef],
        groups: &[usize],
        filter: Option<&BooleanArray>,
        group_count: usize,
    ) -> Result<()> {
        self.sums.resize(group_count, Moments::default());
        let mut rows = filtered(columns, filter).zip(groups).filter_map(|(row, group)| Some((row?, *group)));
        Ok(rows.try_for_each(|(row, group)| self.sums[group].add(row))?)
    }

    fn merge_batch(&mut self, states: &[ArrayRef], groups: &[usize], group_count: usize) -> Result<()> {
        self.sums.resize(group_count, Moments::default());
        let mut rows = states[0].as_binary::<i32>().iter().zip(groups);
        rows.try_for_each(|(state, group)| Ok(self.sums[*group].add(decoded(state)?)?))
    }

    fn state(&mut self, emit: EmitTo) -> Result<Vec<ArrayRef>> {
        let states = emit.take_needed(&mut self.sums).into_iter().map(encoded);
        Ok(vec![Arc::new(BinaryArray::from_iter_values(states))])
    }

    fn convert_to_state(&self, columns: &[ArrayRef], filter: Option<&BooleanArray>) -> Result<Vec<ArrayRef>> {
        let states = filtered(columns, filter).map(|row| row.map(encoded));
        Ok(vec![Arc::new(states.collect::<BinaryArray>())])
    }

    fn evaluate(&mut self, emit: EmitTo) -> Result<ArrayRef> {
        Ok(Moments::results(&emit.take_needed(&mut self.sums), self.formula))
    }

    fn size(&self) -> usize {
        self.sums.capacity() * size_of::<Moments>()
    }
}

impl Accumulator for Groups {
    fn update_batch(&mut self, columns: &[ArrayRef]) -> Result<()> {
        Ok(Moments::of_rows(columns).flatten().try_for_each(|row| self.sums[0].add(row))?)
    }

    fn merge_batch(&mut self, states: &[ArrayRef]) -> Result<()> {
        states[0].as_binary::<i32>().iter().try_for_each(|state| Ok(self.sums[0].add(decoded(state)?)?))
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        Ok(vec![ScalarValue::Binary(Some(encoded(self.sums[0])))])
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        ScalarValue::try_from_array(&Moments::results(&self.sums, self.formula), 0)
    }

    fn size(&self) -> usize {
        size_of::<Self>() + size_of::<Moments>()
    }
}
