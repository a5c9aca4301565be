//! Approximate percentiles, by DataFusion's t-digest of the finite values and the weights of the others.
//!
//! Upstream bugs: one infinity or NaN makes a centroid's mean NaN, a bad weight is passed over, and so is DISTINCT.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, RecordBatch};
use arrow::compute::cast;
use arrow::datatypes::{DataType, Field, FieldRef, Float64Type, Schema};
use arrow::error::ArrowError;
use berth_types::Code;
use datafusion::common::not_impl_err;
use datafusion::error::Result;
use datafusion::functions_aggregate::approx_percentile_cont::approx_percentile_cont_udaf;
use datafusion::logical_expr::function::{AccumulatorArgs, StateFieldsArgs};
use datafusion::logical_expr::utils::format_state_name;
use datafusion::logical_expr::{Accumulator, AggregateUDF, AggregateUDFImpl, Signature};
use datafusion::scalar::ScalarValue;
use datafusion_functions_aggregate_common::tdigest::{Centroid, DEFAULT_MAX_SIZE, TDigest};

use super::distinct_floats::DistinctFloats;
use crate::error::wrap;

const WEIGHTED: &str = "approx_percentile_cont_with_weight";
/// In SQL's order. The finite values come after the first.
const NOT_FINITE: [f64; 3] = [f64::NEG_INFINITY, f64::INFINITY, f64::NAN];

/// Ours, if `builtin` is an approximate percentile.
pub fn in_place_of(builtin: &Arc<AggregateUDF>) -> Option<Arc<AggregateUDF>> {
    matches!(builtin.name(), "approx_median" | "approx_percentile_cont" | WEIGHTED)
        .then(|| Arc::new(Percentile { builtin: builtin.clone() }.into()))
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct Percentile {
    builtin: Arc<AggregateUDF>,
}

impl AggregateUDFImpl for Percentile {
    fn name(&self) -> &str {
        self.builtin.name()
    }

    fn signature(&self) -> &Signature {
        self.builtin.signature()
    }

    fn return_type(&self, kinds: &[DataType]) -> Result<DataType> {
        self.builtin.return_type(kinds)
    }

    fn supports_within_group_clause(&self) -> bool {
        self.builtin.supports_within_group_clause()
    }

    fn state_fields(&self, call: StateFieldsArgs) -> Result<Vec<FieldRef>> {
        let field = |part: &str, kind| Arc::new(Field::new(format_state_name(call.name, part), kind, true));
        if call.is_distinct {
            return Ok(vec![field("values", DataType::new_list(DataType::Float64, true))]);
        }
        let weights = NOT_FINITE.map(|value| field(&value.to_string(), DataType::Float64));
        Ok([weights.into(), approx_percentile_cont_udaf().state_fields(call)?].concat())
    }

    fn accumulator(&self, call: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        // It checks the constants.
        self.builtin.accumulator(AccumulatorArgs { is_distinct: false, ..call.clone() })?;
        let is_weighted = self.name() == WEIGHTED;
        let constant = |at: usize| -> Result<Option<f64>> {
            let Some(expr) = call.exprs.get(at + usize::from(is_weighted)) else { return Ok(None) };
            let value = expr.evaluate(&RecordBatch::new_empty(Arc::new(Schema::empty())))?.into_array(1)?;
            Ok(Some(cast(&value, &DataType::Float64)?.as_primitive::<Float64Type>().value(0)))
        };
        let fraction = constant(1)?.unwrap_or(0.5);
        let is_descending = call.order_bys.first().is_some_and(|key| key.options.descending);
        let empty = Digest {
            finite: TDigest::new(constant(2)?.map_or(DEFAULT_MAX_SIZE, |size| size as usize)),
            not_finite: [0.0; 3],
            fraction: if is_descending { 1.0 - fraction } else { fraction },
            is_weighted,
            kind: call.return_field.data_type().clone(),
        };
        match (call.is_distinct, is_weighted) {
            (false, _) => Ok(Box::new(empty)),
            (true, false) => DistinctFloats::before(empty),
            (true, true) => not_impl_err!("{WEIGHTED}(DISTINCT ...)"),
        }
    }
}

#[derive(Debug, Clone)]
struct Digest {
    finite: TDigest,
    /// The weight of each of [`NOT_FINITE`].
    not_finite: [f64; 3],
    fraction: f64,
    is_weighted: bool,
    kind: DataType,
}

impl Digest {
    /// Gives back a finite value, and counts any other.
    fn if_finite(&mut self, value: f64, weight: f64) -> Option<f64> {
        if !value.is_finite() {
            self.not_finite[if value.is_nan() { 2 } else { usize::from(value > 0.0) }] += weight;
        }
        value.is_finite().then_some(value)
    }

    fn merge(&mut self, others: &[TDigest]) {
        // Of nothing but empty ones, it would make one of the default size.
        if others.iter().any(|other| other.count() > 0.0) {
            self.finite = TDigest::merge_digests([&self.finite].into_iter().chain(others));
        }
    }

    fn estimate(&self) -> Result<Option<f64>> {
        let ([below, above, nans], finite) = (self.not_finite, self.finite.count());
        let total = below + finite + above + nans;
        let rank = self.fraction * total;
        let checked = |value: f64| match value.is_finite() {
            true => Ok(value),
            false => Err(ArrowError::ArithmeticOverflow("overflow".into())),
        };
        Ok(if checked(total)? == 0.0 {
            None
        } else if below > 0.0 && rank <= below {
            Some(f64::NEG_INFINITY)
        } else if finite > 0.0 && rank <= below + finite {
            Some(checked(self.finite.estimate_quantile((rank - below) / finite))?)
        } else if above > 0.0 && rank <= below + finite + above {
            Some(f64::INFINITY)
        } else {
            Some(f64::NAN)
        })
    }
}

impl Accumulator for Digest {
    fn update_batch(&mut self, columns: &[ArrayRef]) -> Result<()> {
        let values = cast(&columns[0], &DataType::Float64)?;
        let values = values.as_primitive::<Float64Type>();
        if !self.is_weighted {
            let finite = values.iter().filter_map(|value| self.if_finite(value?, 1.0)).collect();
            self.finite = self.finite.merge_unsorted_f64(finite);
            return Ok(());
        }
        let (weights, mut digests) = (cast(&columns[1], &DataType::Float64)?, Vec::new());
        for row in values.iter().zip(weights.as_primitive::<Float64Type>()) {
            let (Some(value), Some(weight)) = row else { continue };
            if !(0.0..f64::INFINITY).contains(&weight) {
                let message = format!("a weight of {WEIGHTED} must be finite and not negative");
                return Err(wrap(Code::InvalidSetting.error(message)));
            }
            let digest = |value| TDigest::new_with_centroid(1, Centroid::new(value, weight));
            digests.extend(self.if_finite(value, weight).map(digest));
        }
        self.merge(&digests);
        Ok(())
    }

    fn merge_batch(&mut self, states: &[ArrayRef]) -> Result<()> {
        let (weights, digests) = states.split_at(NOT_FINITE.len());
        for (own, others) in self.not_finite.iter_mut().zip(weights) {
            *own += others.as_primitive::<Float64Type>().iter().flatten().sum::<f64>();
        }
        let digest = |row| {
            let state = digests.iter().map(|column| ScalarValue::try_from_array(column, row));
            Ok(TDigest::from_scalar_state(&state.collect::<Result<Vec<_>>>()?))
        };
        self.merge(&(0..states[0].len()).map(digest).collect::<Result<Vec<_>>>()?);
        Ok(())
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        Ok([self.not_finite.map(ScalarValue::from).into(), self.finite.to_scalar_state()].concat())
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        match self.estimate()? {
            Some(estimate) => ScalarValue::from(estimate).cast_to(&self.kind),
            None => ScalarValue::try_from(&self.kind),
        }
    }

    fn size(&self) -> usize {
        size_of::<Self>() + self.finite.size()
    }
}
