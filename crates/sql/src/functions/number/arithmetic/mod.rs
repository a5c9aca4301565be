//! Arithmetic that fails on overflow.
//!
//! Upstream bug: integers wrap around, and floats become infinite.

pub mod chain;
pub mod decimal;
mod variable;

use std::sync::{Arc, LazyLock};

use arrow::array::{ArrayRef, Datum, Scalar};
use arrow::compute::kernels::numeric;
use arrow::datatypes::{DataType, Field, FieldRef};
use arrow::error::ArrowError;
use berth_types::NUMERIC;
use datafusion::common::plan_err;
use datafusion::error::Result;
use datafusion::logical_expr::binary::binary_numeric_coercion;
use datafusion::logical_expr::{
    ColumnarValue, Expr, Operator, ReturnFieldArgs, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature,
    Volatility,
};
use datafusion::scalar::ScalarValue;

use super::floats;
use super::numerics::is_numeric;

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub enum Arithmetic {
    Add,
    Subtract,
    Multiply,
    Divide,
    Remainder,
    Negate,
    /// To the nearest whole number, and from a half to the even one, as a cast of a float does.
    RoundToEven,
}

static FUNCTIONS: LazyLock<[Arc<ScalarUDF>; 7]> = LazyLock::new(|| {
    use Arithmetic::*;
    [Add, Subtract, Multiply, Divide, Remainder, Negate, RoundToEven].map(|each| Arc::new(each.into()))
});

static SIGNATURE: LazyLock<Signature> = LazyLock::new(|| Signature::user_defined(Volatility::Immutable));

pub fn functions() -> impl Iterator<Item = Arc<ScalarUDF>> {
    FUNCTIONS.iter().cloned()
}

impl Arithmetic {
    pub fn of(operator: Operator) -> Option<Arithmetic> {
        match operator {
            Operator::Plus => Some(Arithmetic::Add),
            Operator::Minus => Some(Arithmetic::Subtract),
            Operator::Multiply => Some(Arithmetic::Multiply),
            Operator::Divide => Some(Arithmetic::Divide),
            Operator::Modulo => Some(Arithmetic::Remainder),
            _ => None,
        }
    }

    pub fn call(self, operands: Vec<Expr>) -> Expr {
        FUNCTIONS[self as usize].call(operands)
    }

    /// Arrow's checked kernels. A unary operation ignores `right`.
    pub fn kernel(self, left: &dyn Datum, right: &dyn Datum) -> Result<ArrayRef, ArrowError> {
        match self {
            Arithmetic::Add => numeric::add(left, right),
            Arithmetic::Subtract => numeric::sub(left, right),
            Arithmetic::Multiply => numeric::mul(left, right),
            Arithmetic::Divide => numeric::div(left, right),
            Arithmetic::Remainder => numeric::rem(left, right),
            Arithmetic::Negate => numeric::neg(left.get().0),
            Arithmetic::RoundToEven => floats::round_to_even(left.get().0),
        }
    }

    /// Of either form, in the variable one.
    pub fn of_numerics(self, left: &dyn Datum, right: &dyn Datum) -> Result<ArrayRef> {
        variable::compute(self, left, right)
    }

    fn compute(self, operands: &[ColumnarValue], kind: &DataType) -> Result<ColumnarValue> {
        let datum = |value: &ColumnarValue| -> Result<Box<dyn Datum>> {
            Ok(match value {
                ColumnarValue::Array(array) => Box::new(array.clone()),
                ColumnarValue::Scalar(scalar) => Box::new(Scalar::new(scalar.to_array()?)),
            })
        };
        let (left, right) = (datum(&operands[0])?, datum(&operands[operands.len() - 1])?);
        let result = match kind {
            DataType::Decimal128(..) => decimal::compute(self, left.as_ref(), right.as_ref(), kind)?,
            &NUMERIC => self.of_numerics(left.as_ref(), right.as_ref())?,
            _ => {
                let divides = matches!(self, Arithmetic::Divide | Arithmetic::Remainder);
                floats::check(self.kernel(left.as_ref(), right.as_ref())?, operands, self.name(), divides)?
            }
        };
        if operands.iter().all(|value| matches!(value, ColumnarValue::Scalar(_))) {
            return Ok(ColumnarValue::Scalar(ScalarValue::try_from_array(&result, 0)?));
        }
        Ok(ColumnarValue::Array(result))
    }

    fn arity(self) -> usize {
        if matches!(self, Arithmetic::Negate | Arithmetic::RoundToEven) { 1 } else { 2 }
    }
}

impl ScalarUDFImpl for Arithmetic {
    fn name(&self) -> &str {
        match self {
            Arithmetic::Add => "+",
            Arithmetic::Subtract => "-",
            Arithmetic::Multiply => "*",
            Arithmetic::Divide => "/",
            Arithmetic::Remainder => "%",
            Arithmetic::Negate => "negate",
            Arithmetic::RoundToEven => "round_to_even",
        }
    }

    fn signature(&self) -> &Signature {
        &SIGNATURE
    }

    fn is_strict(&self) -> bool {
        true
    }

    fn coerce_types(&self, kinds: &[DataType]) -> Result<Vec<DataType>> {
        if kinds.len() == self.arity() && kinds.contains(&NUMERIC) {
            return Ok(kinds
                .iter()
                .map(|kind| if is_numeric(kind) { kind.clone() } else { NUMERIC })
                .collect());
        }
        if kinds.len() != self.arity() || !kinds.iter().all(|kind| kind.is_numeric() || kind.is_null()) {
            return plan_err!("{} takes {} numbers", self.name(), self.arity());
        }
        let is_real_and_integer =
            kinds.contains(&DataType::Float32) && kinds.iter().any(DataType::is_integer);
        if *self == Arithmetic::RoundToEven || is_real_and_integer {
            return Ok(vec![DataType::Float64; kinds.len()]);
        }
        if kinds.iter().any(|kind| matches!(kind, DataType::Decimal256(..))) {
            return Ok(vec![NUMERIC; kinds.len()]);
        }
        if kinds.iter().any(DataType::is_decimal) {
            let decimals: Option<Vec<_>> = kinds.iter().map(decimal::holding).collect();
            return Ok(decimals.unwrap_or_else(|| vec![DataType::Float64; kinds.len()]));
        }
        let common = binary_numeric_coercion(&kinds[0], &kinds[kinds.len() - 1]);
        Ok(vec![common.unwrap_or(DataType::Int64); kinds.len()])
    }

    fn return_type(&self, kinds: &[DataType]) -> Result<DataType> {
        Ok(match kinds {
            [DataType::Decimal128(p1, s1), DataType::Decimal128(p2, s2)] => {
                decimal::result_type(*self, (*p1, *s1), (*p2, *s2))
            }
            _ if kinds.contains(&NUMERIC) => NUMERIC,
            _ => kinds[0].clone(),
        })
    }

    fn return_field_from_args(&self, call: ReturnFieldArgs) -> Result<FieldRef> {
        let kinds: Vec<_> = call.arg_fields.iter().map(|field| field.data_type().clone()).collect();
        let nullable = call.arg_fields.iter().any(|field| field.is_nullable());
        Ok(Arc::new(Field::new(self.name(), self.return_type(&kinds)?, nullable)))
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        self.compute(&call.args, call.return_type())
    }
}
