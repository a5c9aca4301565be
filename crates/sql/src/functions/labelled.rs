//! A call that gives its first argument, and says something of it in the second. The optimiser takes it away.

use std::sync::{Arc, LazyLock};

use arrow::datatypes::{DataType, FieldRef};
use datafusion::common::{Result, internal_err};
use datafusion::logical_expr::simplify::{ExprSimplifyResult, SimplifyContext};
use datafusion::logical_expr::{
    ColumnarValue, Expr, ReturnFieldArgs, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature, Volatility,
};

pub static LABELLED: LazyLock<Arc<ScalarUDF>> =
    LazyLock::new(|| Arc::new(Labelled(Signature::any(2, Volatility::Immutable)).into()));

#[derive(Debug, PartialEq, Eq, Hash)]
struct Labelled(Signature);

impl ScalarUDFImpl for Labelled {
    fn name(&self) -> &str {
        "labelled"
    }

    fn signature(&self) -> &Signature {
        &self.0
    }

    /// With a cast's type as it was bound, so that `::int` and `::integer` are one group.
    fn schema_name(&self, args: &[Expr]) -> Result<String> {
        Ok(match args {
            [Expr::Cast(cast), label] => {
                format!("labelled({}, {}, {label})", cast.expr.schema_name(), cast.field.data_type())
            }
            [value, label] => format!("labelled({}, {label})", value.schema_name()),
            _ => self.name().to_owned(),
        })
    }

    fn return_type(&self, _: &[DataType]) -> Result<DataType> {
        internal_err!("its type comes with its field")
    }

    fn return_field_from_args(&self, call: ReturnFieldArgs) -> Result<FieldRef> {
        Ok(call.arg_fields[0].clone())
    }

    fn simplify(&self, mut args: Vec<Expr>, _: &SimplifyContext) -> Result<ExprSimplifyResult> {
        Ok(ExprSimplifyResult::Simplified(args.swap_remove(0)))
    }

    fn invoke_with_args(&self, mut call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        Ok(call.args.swap_remove(0))
    }
}
