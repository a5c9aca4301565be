//! `||` as a function, so that the size of its result can be checked like any other's.

use std::sync::{Arc, LazyLock};

use arrow::compute::kernels::concat_elements::concat_elements_dyn;
use arrow::datatypes::{DataType, Field, FieldRef};
use datafusion::common::utils::take_function_args;
use datafusion::error::Result;
use datafusion::logical_expr::binary::BinaryTypeCoercer;
use datafusion::logical_expr::{
    ColumnarValue, Expr, Operator, ReturnFieldArgs, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature,
    Volatility,
};

pub static CONCATENATE: LazyLock<Arc<ScalarUDF>> =
    LazyLock::new(|| Arc::new(Concatenate(Signature::any(2, Volatility::Immutable)).into()));

#[derive(Debug, PartialEq, Eq, Hash)]
struct Concatenate(Signature);

impl ScalarUDFImpl for Concatenate {
    fn name(&self) -> &str {
        "||"
    }

    /// The operator's own. Under an alias, `count(DISTINCT a || b)` would not become a grouping, which spills.
    fn schema_name(&self, operands: &[Expr]) -> Result<String> {
        let [left, right] = take_function_args(self.name(), operands)?;
        Ok(format!("{} || {}", left.schema_name(), right.schema_name()))
    }

    fn signature(&self) -> &Signature {
        &self.0
    }

    fn return_type(&self, kinds: &[DataType]) -> Result<DataType> {
        let [left, right] = take_function_args(self.name(), kinds)?;
        BinaryTypeCoercer::new(left, &Operator::StringConcat, right).get_result_type()
    }

    fn return_field_from_args(&self, call: ReturnFieldArgs) -> Result<FieldRef> {
        let kinds: Vec<_> = call.arg_fields.iter().map(|field| field.data_type().clone()).collect();
        let nullable = call.arg_fields.iter().any(|field| field.is_nullable());
        Ok(Arc::new(Field::new(self.name(), self.return_type(&kinds)?, nullable)))
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let [left, right] = take_function_args(self.name(), call.args)?;
        let (left, right) = (left.into_array(call.number_rows)?, right.into_array(call.number_rows)?);
        Ok(ColumnarValue::Array(concat_elements_dyn(&left, &right)?))
    }
}
