//! DataFusion's aggregates, wrapped to have PostgreSQL's result types, fail on overflow and take NaN for largest.
//!
//! Upstream bug: a sum of integers wraps around.

mod approximate;
pub mod counts_by_value;
mod distinct_floats;
pub mod distinct_numerics;
pub mod distributions;
mod finishing;
mod float_means;
mod frames;
pub mod groups;
pub mod histogram;
pub mod in_order;
mod interval_totals;
pub mod key_bitmaps;
pub mod keys;
mod numerics;
pub mod sets;
mod statistics;
mod sum;
mod tally;
pub mod zoned_frame;

use std::cmp::Ordering;
use std::sync::{Arc, LazyLock};

use arrow::datatypes::{
    ArrowNativeTypeOp, ArrowPrimitiveType, DECIMAL128_MAX_PRECISION, DataType, Decimal128Type,
    Decimal256Type, Field, FieldRef, Float32Type, Float64Type, Int64Type, UInt64Type,
};
use berth_types::NUMERIC;
use datafusion::common::plan_err;
use datafusion::error::Result;
use datafusion::functions_aggregate::min_max::{max_udaf, min_udaf};
use datafusion::functions_aggregate::sum::sum_udaf;
use datafusion::logical_expr::function::{AccumulatorArgs, StateFieldsArgs};
use datafusion::logical_expr::type_coercion::functions::fields_with_udf;
use datafusion::logical_expr::utils::AggregateOrderSensitivity;
use datafusion::logical_expr::{
    Accumulator, AggregateUDF, AggregateUDFImpl, GroupsAccumulator, ReversedUDAF, Signature, Volatility,
};
use datafusion_functions_aggregate_common::aggregate::groups_accumulator::prim_op::PrimitiveGroupsAccumulator;

use super::datetime::interval_order::Extreme;
use super::datetime::intervals::INTERVAL;
use super::number::arithmetic::decimal::{QUOTIENT_SCALE, holding};
use finishing::Finished;
use float_means::{FloatMean, FloatMeans};
use frames::{FloatTotal, Recomputed};
use interval_totals::{IntervalTotal, IntervalTotals};
use numerics::Formula;
use sum::{DistinctSum, FloatSum, GroupSums, Sum};

/// The sum of bigints is a bigint, so that optimisers may put one sum on top of another.
pub static SUM: LazyLock<Arc<AggregateUDF>> = LazyLock::new(|| Aggregate::of(Kind::Sum, sum_udaf()));
pub static MIN: LazyLock<Arc<AggregateUDF>> = LazyLock::new(|| Aggregate::of(Kind::Min, min_udaf()));
pub static MAX: LazyLock<Arc<AggregateUDF>> = LazyLock::new(|| Aggregate::of(Kind::Max, max_udaf()));

static OWN_COERCION: LazyLock<Signature> = LazyLock::new(|| Signature::user_defined(Volatility::Immutable));

/// Our version of one of DataFusion's aggregates.
pub fn checked(builtin: Arc<AggregateUDF>) -> Arc<AggregateUDF> {
    if let Some(statistic) = statistics::in_place_of(&builtin) {
        return Aggregate::of(Kind::Recomputed, statistic);
    }
    let kind = match builtin.name() {
        "sum" => return SUM.clone(),
        "min" => return MIN.clone(),
        "avg" => Kind::Avg,
        "median" => Kind::Median,
        "max" => return MAX.clone(),
        "bool_and" | "bool_or" => Kind::Recomputed,
        name if name.starts_with("bit_") => Kind::Recomputed,
        _ => return approximate::in_place_of(&builtin).unwrap_or(builtin),
    };
    Aggregate::of(kind, builtin)
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct Aggregate {
    kind: Kind,
    builtin: Arc<AggregateUDF>,
}

#[derive(Debug, PartialEq, Eq, Hash)]
enum Kind {
    Sum,
    Avg,
    Min,
    Max,
    Median,
    /// It differs only over a moving frame.
    Recomputed,
}

/// Returns a checked accumulator if the sum's type can overflow. A decimal below the greatest precision
/// cannot: its sum has ten digits more than its input, and an i128 has room for more still.
macro_rules! return_if_checked {
    ($self:ident, $call:ident, $accumulator:ident($($extra:expr)?)) => {
        let kind = $call.return_field.data_type().clone();
        match kind {
            _ if !matches!($self.kind, Kind::Sum) => {}
            DataType::Int64 => return Ok(Box::new($accumulator::<Int64Type>::new(kind, $($extra)?))),
            DataType::UInt64 => return Ok(Box::new($accumulator::<UInt64Type>::new(kind, $($extra)?))),
            DataType::Decimal128(DECIMAL128_MAX_PRECISION, _) => {
                return Ok(Box::new($accumulator::<Decimal128Type>::new(kind, $($extra)?)));
            }
            DataType::Decimal256(..) => return Ok(Box::new($accumulator::<Decimal256Type>::new(kind, $($extra)?))),
            _ => {}
        }
    };
}

impl Aggregate {
    fn of(kind: Kind, builtin: Arc<AggregateUDF>) -> Arc<AggregateUDF> {
        Arc::new(Aggregate { kind, builtin }.into())
    }

    /// The result's type, if it needs a last step of ours.
    fn to_finish(&self, call: &AccumulatorArgs) -> Option<DataType> {
        let kind = call.return_field.data_type();
        match (&self.kind, kind) {
            (Kind::Min | Kind::Max, _) => None,
            (Kind::Avg, DataType::Decimal128(..)) | (_, DataType::Float64) => Some(kind.clone()),
            _ => None,
        }
    }

    fn adds_intervals(&self, result: &FieldRef) -> bool {
        matches!(self.kind, Kind::Sum | Kind::Avg) && *result.data_type() == INTERVAL
    }

    fn of_numerics(&self, result: &FieldRef) -> Option<Formula> {
        let formula = match self.kind {
            Kind::Sum => Formula::Sum,
            Kind::Avg => Formula::Avg,
            Kind::Min => Formula::Min,
            Kind::Max => Formula::Max,
            Kind::Median => return None,
            Kind::Recomputed => statistics::of_numerics(self.name()),
        };
        (*result.data_type() == NUMERIC).then_some(formula)
    }

    fn adds_floats(&self, call: &AccumulatorArgs) -> bool {
        matches!(self.kind, Kind::Sum) && *call.return_field.data_type() == DataType::Float64
    }

    fn averages_floats(&self, call: &AccumulatorArgs) -> bool {
        self.kind == Kind::Avg && *call.return_field.data_type() == DataType::Float64
    }

    fn compares_intervals(&self, call: &AccumulatorArgs) -> bool {
        matches!(self.kind, Kind::Min | Kind::Max) && *call.return_field.data_type() == INTERVAL
    }
}

impl AggregateUDFImpl for Aggregate {
    fn name(&self) -> &str {
        self.builtin.name()
    }

    fn aliases(&self) -> &[String] {
        self.builtin.aliases()
    }

    fn signature(&self) -> &Signature {
        if matches!(self.kind, Kind::Sum | Kind::Avg) { &OWN_COERCION } else { self.builtin.signature() }
    }

    fn coerce_types(&self, kinds: &[DataType]) -> Result<Vec<DataType>> {
        if kinds == [NUMERIC] && self.kind != Kind::Recomputed {
            return Ok(vec![NUMERIC]);
        }
        if self.kind == Kind::Sum {
            // DataFusion's own way words an error for each signature that it passes over.
            match kinds {
                [DataType::Int16 | DataType::Int32 | DataType::Int64] => return Ok(vec![DataType::Int64]),
                [DataType::Decimal128(..) | DataType::Float64] => return Ok(kinds.to_vec()),
                _ => {}
            }
            let fields =
                Vec::from_iter(kinds.iter().map(|kind| Arc::new(Field::new("", kind.clone(), true))));
            return Ok(fields_with_udf(&fields, self.builtin.as_ref())?
                .iter()
                .map(|it| it.data_type().clone())
                .collect());
        }
        if self.kind == Kind::Avg {
            return Ok(vec![match kinds {
                [kind] if kind.is_floating() || kind.is_null() => DataType::Float64,
                [kind] if kind.is_integer() => holding(kind).expect("a decimal holds any integer"),
                [DataType::Interval(_)] => INTERVAL,
                [kind @ (DataType::Decimal128(..) | DataType::Duration(_))] => kind.clone(),
                _ => {
                    let kinds: Vec<String> = kinds.iter().map(DataType::to_string).collect();
                    return plan_err!("No function matches avg({})", kinds.join(", "));
                }
            }]);
        }
        self.builtin.coerce_types(kinds)
    }

    fn return_type(&self, kinds: &[DataType]) -> Result<DataType> {
        match (&self.kind, kinds) {
            (Kind::Avg, [DataType::Decimal128(_, scale)]) => {
                Ok(DataType::Decimal128(DECIMAL128_MAX_PRECISION, QUOTIENT_SCALE.max(*scale)))
            }
            (Kind::Avg, [kind @ INTERVAL]) | (_, [kind @ NUMERIC]) => Ok(kind.clone()),
            _ => self.builtin.return_type(kinds),
        }
    }

    fn state_fields(&self, call: StateFieldsArgs) -> Result<Vec<FieldRef>> {
        if self.adds_intervals(&call.return_field) {
            return Ok(interval_totals::state_fields(&call));
        }
        if let Some(formula) = self.of_numerics(&call.return_field) {
            return Ok(formula.state_fields(call.name));
        }
        self.builtin.state_fields(call)
    }

    fn accumulator(&self, call: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        if self.adds_intervals(&call.return_field) {
            return Ok(Box::new(IntervalTotal::new(self.kind == Kind::Avg, call.is_distinct)));
        }
        if let Some(formula) = self.of_numerics(&call.return_field) {
            return Ok(formula.accumulator());
        }
        if self.compares_intervals(&call) {
            return Ok(Box::new(Extreme::new(self.kind == Kind::Max, false)));
        }
        if let Some(kind) = self.to_finish(&call) {
            let sums: Box<dyn Accumulator> = match self.adds_floats(&call) {
                true if call.is_distinct => {
                    Box::new(DistinctSum::<Float64Type>::new(kind.clone(), self.builtin.accumulator(call)?))
                }
                true => Box::new(FloatSum::default()),
                false if self.averages_floats(&call) && call.is_distinct => {
                    let values = self.builtin.accumulator(call)?;
                    Box::new(DistinctSum::<Float64Type>::of_floats(values, || Box::new(FloatMean::default())))
                }
                false if self.averages_floats(&call) => Box::new(FloatMean::default()),
                false => self.builtin.accumulator(call)?,
            };
            return Ok(Box::new(Finished { sums, kind, is_median: self.kind == Kind::Median }));
        }
        if call.is_distinct {
            return_if_checked!(self, call, DistinctSum(self.builtin.accumulator(call)?));
        } else {
            return_if_checked!(self, call, Sum());
        }
        self.builtin.accumulator(call)
    }

    fn create_sliding_accumulator(&self, call: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        if let Some(formula) = self.of_numerics(&call.return_field) {
            return Ok(formula.sliding_accumulator());
        }
        if self.adds_intervals(&call.return_field) {
            return self.accumulator(call);
        }
        if self.compares_intervals(&call) {
            return Ok(Box::new(Extreme::new(self.kind == Kind::Max, true)));
        }
        if self.kind == Kind::Recomputed {
            return Ok(Box::new(Recomputed::new(self.builtin.clone(), &call)));
        }
        if !call.is_distinct {
            return_if_checked!(self, call, Sum());
            if matches!(self.kind, Kind::Sum | Kind::Avg)
                && *call.return_field.data_type() == DataType::Float64
            {
                return Ok(Box::new(FloatTotal::new(self.kind == Kind::Avg)));
            }
        }
        if let Some(kind) = self.to_finish(&call) {
            let sums = self.builtin.create_sliding_accumulator(call)?;
            return Ok(Box::new(Finished { sums, kind, is_median: self.kind == Kind::Median }));
        }
        self.builtin.create_sliding_accumulator(call)
    }

    fn groups_accumulator_supported(&self, call: AccumulatorArgs) -> bool {
        if self.adds_intervals(&call.return_field) {
            return !call.is_distinct;
        }
        if self.of_numerics(&call.return_field).is_some() {
            return true;
        }
        // DataFusion's `bit_xor` for groups passes over DISTINCT.
        let counts_repeats = call.is_distinct && self.name() == "bit_xor";
        !counts_repeats && !self.compares_intervals(&call) && self.builtin.groups_accumulator_supported(call)
    }

    fn create_groups_accumulator(&self, call: AccumulatorArgs) -> Result<Box<dyn GroupsAccumulator>> {
        if self.adds_intervals(&call.return_field) {
            return Ok(Box::new(IntervalTotals::new(self.kind == Kind::Avg)));
        }
        if let Some(formula) = self.of_numerics(&call.return_field) {
            return Ok(formula.groups_accumulator());
        }
        return_if_checked!(self, call, GroupSums());
        if let Some(kind) = self.to_finish(&call) {
            let sums: Box<dyn GroupsAccumulator> = match self.adds_floats(&call) {
                true => Box::new(GroupSums::<Float64Type>::new(kind.clone())),
                false if self.averages_floats(&call) && !call.is_distinct => Box::new(FloatMeans::default()),
                false => self.builtin.create_groups_accumulator(call)?,
            };
            return Ok(Box::new(Finished { sums, kind, is_median: self.kind == Kind::Median }));
        }
        match (&self.kind, call.return_field.data_type()) {
            (Kind::Min, DataType::Float32) => Ok(extremes::<Float32Type>(f32::NAN, Ordering::Less)),
            (Kind::Min, DataType::Float64) => Ok(extremes::<Float64Type>(f64::NAN, Ordering::Less)),
            (Kind::Max, DataType::Float32) => {
                Ok(extremes::<Float32Type>(f32::NEG_INFINITY, Ordering::Greater))
            }
            (Kind::Max, DataType::Float64) => {
                Ok(extremes::<Float64Type>(f64::NEG_INFINITY, Ordering::Greater))
            }
            _ => self.builtin.create_groups_accumulator(call),
        }
    }

    fn reverse_expr(&self) -> ReversedUDAF {
        ReversedUDAF::Identical
    }

    fn order_sensitivity(&self) -> AggregateOrderSensitivity {
        AggregateOrderSensitivity::Insensitive
    }
}

/// DataFusion's own keeps whichever comes last of a NaN and a number.
fn extremes<T: ArrowPrimitiveType + Send>(start: T::Native, wanted: Ordering) -> Box<dyn GroupsAccumulator> {
    let keep = move |kept: &mut T::Native, value: T::Native| {
        if value.compare(*kept) == wanted {
            *kept = value
        }
    };
    Box::new(PrimitiveGroupsAccumulator::<T, _>::new(&T::DATA_TYPE, keep).with_starting_value(start))
}
