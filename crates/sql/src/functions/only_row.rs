//! The check that a scalar subquery gave at most one row, for a planner that runs it as a join.

use std::sync::{Arc, LazyLock};

use arrow::array::AsArray;
use arrow::datatypes::{DataType, Int64Type};
use berth_types::Code;
use datafusion::error::Result;
use datafusion::logical_expr::{
    ColumnarValue, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature, Volatility,
};

use crate::error::wrap;

/// `only_row(count, value)` is `value`, or an error if `count` is more than one.
pub fn only_row() -> Arc<ScalarUDF> {
    static FUNCTION: LazyLock<Arc<ScalarUDF>> =
        LazyLock::new(|| Arc::new(OnlyRow(Signature::any(2, Volatility::Immutable)).into()));
    FUNCTION.clone()
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct OnlyRow(Signature);

impl ScalarUDFImpl for OnlyRow {
    fn name(&self) -> &str {
        "only_row"
    }

    fn signature(&self) -> &Signature {
        &self.0
    }

    fn return_type(&self, arguments: &[DataType]) -> Result<DataType> {
        Ok(arguments[1].clone())
    }

    fn invoke_with_args(&self, mut call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let counts = call.args[0].cast_to(&DataType::Int64, None)?.into_array(call.number_rows)?;
        if arrow::compute::max(counts.as_primitive::<Int64Type>()) > Some(1) {
            return Err(wrap(
                Code::Cardinality.error("more than one row returned by a subquery used as an expression"),
            ));
        }
        Ok(call.args.swap_remove(1))
    }
}
