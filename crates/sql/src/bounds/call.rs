//! A scalar function that keeps to its bound.
//!
//! A batch that could cost too much is halved until its parts do not, and the meter is asked before each part.
//! So a bound may be far above the true cost: that matters only for a single row.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, UInt32Array};
use arrow::compute::{concat, take};
use arrow::datatypes::{DataType, FieldRef};
use berth_types::{Code, Compaction};
use datafusion::common::not_impl_err;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::config::ConfigOptions;
use datafusion::error::{DataFusionError, Result};
use datafusion::logical_expr::interval_arithmetic::Interval;
use datafusion::logical_expr::preimage::PreimageResult;
use datafusion::logical_expr::simplify::{ExprSimplifyResult, SimplifyContext};
use datafusion::logical_expr::sort_properties::{ExprProperties, SortProperties};
use datafusion::logical_expr::{
    ColumnarValue, Expr, ExpressionPlacement, ReturnFieldArgs, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl,
    Signature, StructFieldMapping, Volatility,
};
use datafusion::scalar::ScalarValue;

use super::bound::{Arguments, Cost, CostBound};
use super::declared;
use super::meter::{self, CALL_STEPS_MAX, UNRESERVED_BYTES};
use super::pattern::PLAIN_BYTES_MAX;
use super::sizes::{self, SLOT_BYTES};
use crate::error::wrap;

/// Rows are called for together up to these.
const PART_BYTES_MAX: f64 = (UNRESERVED_BYTES / 2) as f64;
const PART_STEPS_MAX: f64 = 1e9;
/// For one batch. Casts and comparisons have no bound of their own, and rely on this.
pub const RESULT_BYTES_MAX: usize = 256 << 20;

#[derive(Debug, PartialEq, Eq, Hash)]
struct Bounded {
    function: Arc<ScalarUDF>,
    bound: CostBound,
}

/// Stands in for a function that has no bound.
#[derive(Debug, PartialEq, Eq, Hash)]
struct Refused(Arc<ScalarUDF>, Signature);

/// The function as it may be registered.
pub fn scalar(function: Arc<ScalarUDF>) -> Arc<ScalarUDF> {
    match declared::bound(function.name()) {
        Some(_) => with_bound(&function).unwrap_or(function),
        None => Arc::new(Refused(function, Signature::variadic_any(Volatility::Volatile)).into()),
    }
}

/// For a function from outside this crate whose time and result are at most a few dozen times its arguments.
pub fn linear(function: ScalarUDF) -> ScalarUDF {
    Bounded { function: Arc::new(function), bound: CostBound::Expands }.into()
}

/// `None` if it needs none, has it already, or is not declared.
pub(super) fn with_bound(function: &Arc<ScalarUDF>) -> Option<Arc<ScalarUDF>> {
    let bound = declared::bound(function.name()).filter(|bound| *bound != CostBound::Fixed)?;
    (!function.inner().is::<Bounded>())
        .then(|| Arc::new(Bounded { function: function.clone(), bound }.into()))
}

impl Bounded {
    /// `None` if these rows should be halved.
    fn cost(&self, values: &[ColumnarValue], rows: usize) -> Result<Option<Cost>> {
        let cost = self.bound.cost(&Arguments { values, rows })?;
        if rows > 1 && (cost.bytes > PART_BYTES_MAX || cost.steps > PART_STEPS_MAX) {
            // Halving does not make a constant pattern cheaper to compile.
            let first: Vec<_> =
                values.iter().map(|value| rows_of(value, 0..0, false)).collect::<Result<_>>()?;
            let setup = self.bound.cost(&Arguments { values: &first, rows: 0 })?;
            if cost.bytes > PART_BYTES_MAX + setup.bytes
                || cost.steps > (PART_STEPS_MAX + setup.steps).min(CALL_STEPS_MAX)
            {
                return Ok(None);
            }
        }
        Ok(Some(cost))
    }

    fn invoke(&self, mut call: ScalarFunctionArgs, cost: Cost) -> Result<ColumnarValue> {
        if cost.bytes > 2.0 * RESULT_BYTES_MAX as f64 {
            return Err(self.too_large());
        }
        if cost.steps > CALL_STEPS_MAX {
            let message =
                format!("the arguments of {} are too long: one call could take many seconds", self.name());
            return Err(wrap(Code::TooComplex.error(message)));
        }
        meter::admit(cost.bytes as usize, cost.steps)?;
        call.args.iter_mut().for_each(compact);
        let mut result = self.function.invoke_with_args(call)?;
        compact(&mut result);
        // A builder may have reserved many times what it used.
        if let ColumnarValue::Array(values) = &mut result
            && cost.bytes > PART_BYTES_MAX / 8.0
            && values.get_buffer_memory_size() > 2 * (sizes::all_bytes(values) + values.len() * SLOT_BYTES)
        {
            values.shrink_to_fit();
        }
        Ok(result)
    }

    fn invoke_in_parts(&self, call: &ScalarFunctionArgs) -> Result<ArrayRef> {
        let rows = call.number_rows;
        let (mut pending, mut parts, mut bytes) = (vec![rows / 2..rows, 0..rows / 2], Vec::new(), 0);
        while let Some(rows) = pending.pop() {
            meter::check()?;
            let arguments = |is_copy| -> Result<Vec<_>> {
                call.args.iter().map(|value| rows_of(value, rows.clone(), is_copy)).collect()
            };
            let Some(cost) = self.cost(&arguments(false)?, rows.len())? else {
                let middle = rows.start + rows.len() / 2;
                pending.extend([middle..rows.end, rows.start..middle]);
                continue;
            };
            let part = ScalarFunctionArgs {
                args: arguments(true)?,
                arg_fields: call.arg_fields.clone(),
                number_rows: rows.len(),
                return_field: call.return_field.clone(),
                config_options: call.config_options.clone(),
            };
            let mut part = match self.invoke(part, cost)? {
                ColumnarValue::Array(part) if part.len() == rows.len() => part,
                ColumnarValue::Array(one) => take(&one, &UInt32Array::from(vec![0; rows.len()]), None)?,
                constant => constant.into_array(rows.len())?,
            };
            part.shrink_to_fit();
            // A few short views would keep each part's own copy of a constant alive.
            let part = Compaction::ToSend.column(&part);
            let part_bytes = sizes::all_bytes(&part);
            bytes += part_bytes;
            if bytes > RESULT_BYTES_MAX {
                return Err(self.too_large());
            }
            meter::hold(Some(&part), part_bytes, 0)?;
            parts.push(part);
        }
        if sizes::is_copied_whole(call.return_type()) {
            meter::admit(bytes, 0.0)?;
        }
        Ok(concat(&parts.iter().map(AsRef::as_ref).collect::<Vec<_>>())?)
    }

    /// Charges for a result of no fixed width, which may keep a copy of the constants that it was given.
    fn keep(&self, result: &ColumnarValue, given_bytes: usize) -> Result<()> {
        let (array, bytes) = match result {
            ColumnarValue::Array(array) => {
                (Some(array), sizes::all_bytes(array).max(given_bytes) + array.len() * SLOT_BYTES)
            }
            ColumnarValue::Scalar(value) => (None, sizes::scalar_bytes(value)),
        };
        if bytes > RESULT_BYTES_MAX { Err(self.too_large()) } else { meter::hold(array, bytes, given_bytes) }
    }

    fn too_large(&self) -> DataFusionError {
        wrap(Code::OutOfMemory.error(format!("the result of {} is too large to hold in memory", self.name())))
    }
}

fn compact(value: &mut ColumnarValue) {
    if let ColumnarValue::Array(values) = value {
        *values = Compaction::ToCompute.column(values);
    }
}

/// A slice keeps all the items of its array, and many functions work on those. So they are given a copy.
fn rows_of(value: &ColumnarValue, rows: Range<usize>, is_copy: bool) -> Result<ColumnarValue> {
    Ok(match value {
        ColumnarValue::Array(array) if is_copy && sizes::is_copied_whole(array.data_type()) => {
            take(array, &UInt32Array::from_iter_values(rows.start as u32..rows.end as u32), None)?.into()
        }
        ColumnarValue::Array(array) => array.slice(rows.start, rows.len()).into(),
        constant => constant.clone(),
    })
}

impl ScalarUDFImpl for Bounded {
    fn invoke_with_args(&self, mut call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let gives_fixed = sizes::is_fixed(call.return_type());
        if gives_fixed && call.arg_fields.iter().all(|field| sizes::is_fixed(field.data_type())) {
            return self.function.invoke_with_args(call);
        }
        let is_constant = self.signature().volatility != Volatility::Volatile
            && !call.args.is_empty()
            && call.args.iter().all(|value| matches!(value, ColumnarValue::Scalar(_)));
        if is_constant {
            call.number_rows = 1;
        }
        let given_bytes = Arguments { values: &call.args, rows: 1 }.constant_bytes();
        let result = match self.cost(&call.args, call.number_rows)? {
            Some(cost) => self.invoke(call, cost)?,
            None => self.invoke_in_parts(&call)?.into(),
        };
        if !gives_fixed {
            // The array of a constant is dropped at once, and its value lives on.
            let result = match result {
                ColumnarValue::Array(one) if is_constant => ScalarValue::try_from_array(&one, 0)?.into(),
                other => other,
            };
            return self.keep(&result, given_bytes).map(|()| result);
        }
        Ok(result)
    }

    /// It may give other calls, which need their bounds too.
    fn simplify(&self, arguments: Vec<Expr>, context: &SimplifyContext) -> Result<ExprSimplifyResult> {
        // `starts_with` would become a LIKE, however long.
        let is_long = |argument: &Expr| {
            argument.as_literal().is_some_and(|text| sizes::scalar_bytes(text) > PLAIN_BYTES_MAX)
        };
        if self.bound == CostBound::Searches && arguments.iter().any(is_long) {
            return Ok(ExprSimplifyResult::Original(arguments));
        }
        let bounded = |part| match part {
            Expr::ScalarFunction(call) if let Some(function) = with_bound(&call.func) => {
                Ok(Transformed::yes(function.call(call.args)))
            }
            other => Ok(Transformed::no(other)),
        };
        Ok(match self.function.simplify(arguments, context)? {
            ExprSimplifyResult::Simplified(expr) => {
                ExprSimplifyResult::Simplified(expr.transform_up(bounded)?.data)
            }
            original => original,
        })
    }

    fn with_updated_config(&self, config: &ConfigOptions) -> Option<ScalarUDF> {
        let function = Arc::new(self.function.inner().with_updated_config(config)?);
        Some(Bounded { function, bound: self.bound }.into())
    }

    fn name(&self) -> &str {
        self.function.name()
    }

    fn aliases(&self) -> &[String] {
        self.function.aliases()
    }

    fn schema_name(&self, arguments: &[Expr]) -> Result<String> {
        self.function.schema_name(arguments)
    }

    fn signature(&self) -> &Signature {
        self.function.signature()
    }

    fn coerce_types(&self, kinds: &[DataType]) -> Result<Vec<DataType>> {
        self.function.coerce_types(kinds)
    }

    fn return_type(&self, kinds: &[DataType]) -> Result<DataType> {
        self.function.return_type(kinds)
    }

    fn return_field_from_args(&self, call: ReturnFieldArgs) -> Result<FieldRef> {
        self.function.return_field_from_args(call)
    }

    fn is_strict(&self) -> bool {
        self.function.inner().is_strict()
    }

    fn preimage(
        &self,
        arguments: &[Expr],
        value: &Expr,
        context: &SimplifyContext,
    ) -> Result<PreimageResult> {
        self.function.preimage(arguments, value, context)
    }

    fn short_circuits(&self) -> bool {
        self.function.short_circuits()
    }

    fn conditional_arguments<'a>(&self, arguments: &'a [Expr]) -> Option<(Vec<&'a Expr>, Vec<&'a Expr>)> {
        self.function.conditional_arguments(arguments)
    }

    fn evaluate_bounds(&self, inputs: &[&Interval]) -> Result<Interval> {
        self.function.evaluate_bounds(inputs)
    }

    fn propagate_constraints(
        &self,
        output: &Interval,
        inputs: &[&Interval],
    ) -> Result<Option<Vec<Interval>>> {
        self.function.propagate_constraints(output, inputs)
    }

    fn output_ordering(&self, inputs: &[ExprProperties]) -> Result<SortProperties> {
        self.function.output_ordering(inputs)
    }

    fn preserves_lex_ordering(&self, inputs: &[ExprProperties]) -> Result<bool> {
        self.function.preserves_lex_ordering(inputs)
    }

    fn strictly_order_preserving(&self, inputs: &[ExprProperties]) -> Result<bool> {
        self.function.strictly_order_preserving(inputs)
    }

    fn struct_field_mapping(&self, constants: &[Option<ScalarValue>]) -> Option<StructFieldMapping> {
        self.function.inner().struct_field_mapping(constants)
    }

    fn placement(&self, arguments: &[ExpressionPlacement]) -> ExpressionPlacement {
        self.function.placement(arguments)
    }
}

pub(super) fn refusal<T>(function: &str) -> Result<T> {
    not_impl_err!("the function {function}, which has no declared bound on its memory and time")
}

impl ScalarUDFImpl for Refused {
    fn name(&self) -> &str {
        self.0.name()
    }

    fn aliases(&self) -> &[String] {
        self.0.aliases()
    }

    fn signature(&self) -> &Signature {
        if self.0.signature().type_signature.supports_zero_argument() { self.0.signature() } else { &self.1 }
    }

    fn return_type(&self, _: &[DataType]) -> Result<DataType> {
        refusal(self.name())
    }

    fn invoke_with_args(&self, _: ScalarFunctionArgs) -> Result<ColumnarValue> {
        refusal(self.name())
    }
}
