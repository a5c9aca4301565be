//! `coalesce`, which also takes a quoted constant beside a date, an array or the like.
//!
//! Upstream difference: the constant is text, which has no common type with an array.

use std::sync::Arc;

use arrow::compute::is_not_null;
use arrow::compute::kernels::zip::zip;
use arrow::datatypes::{DataType, FieldRef};
use datafusion::error::Result;
use datafusion::functions::core::coalesce;
use datafusion::logical_expr::simplify::{ExprSimplifyResult, SimplifyContext};
use datafusion::logical_expr::{
    ColumnarValue, Expr, ReturnFieldArgs, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature,
};

use super::datetime::intervals::INTERVAL;
use super::scalar::{chosen_uuid, is_bytes, uuid_peers};

pub fn function() -> Arc<ScalarUDF> {
    Arc::new(Coalesce(coalesce()).into())
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct Coalesce(Arc<ScalarUDF>);

impl ScalarUDFImpl for Coalesce {
    fn name(&self) -> &str {
        self.0.name()
    }

    fn signature(&self) -> &Signature {
        self.0.signature()
    }

    fn coerce_types(&self, kinds: &[DataType]) -> Result<Vec<DataType>> {
        if let Some(kinds) = uuid_peers(kinds) {
            return Ok(kinds);
        }
        let typed = kinds.iter().find_map(|kind| match kind {
            DataType::Duration(_) => Some(&INTERVAL),
            _ => Some(kind).filter(|kind| {
                kind.is_temporal() || kind.is_list() || is_bytes(kind) || **kind == DataType::Boolean
            }),
        });
        let read_as = |kind: &DataType| {
            typed
                .filter(|typed| kind.is_string() || kind.is_null() && is_bytes(typed))
                .unwrap_or(kind)
                .clone()
        };
        self.0.coerce_types(&kinds.iter().map(read_as).collect::<Vec<_>>())
    }

    fn return_type(&self, kinds: &[DataType]) -> Result<DataType> {
        self.0.return_type(kinds)
    }

    fn return_field_from_args(&self, call: ReturnFieldArgs) -> Result<FieldRef> {
        chosen_uuid(call.arg_fields).map_or_else(|| self.0.return_field_from_args(call), Ok)
    }

    fn simplify(&self, arguments: Vec<Expr>, context: &SimplifyContext) -> Result<ExprSimplifyResult> {
        // As a CASE it would compute each value twice.
        if arguments.iter().rev().skip(1).any(Expr::is_volatile) {
            return Ok(ExprSimplifyResult::Original(arguments));
        }
        self.0.simplify(arguments, context)
    }

    fn short_circuits(&self) -> bool {
        true
    }

    fn conditional_arguments<'a>(&self, arguments: &'a [Expr]) -> Option<(Vec<&'a Expr>, Vec<&'a Expr>)> {
        self.0.conditional_arguments(arguments)
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let mut values = ColumnarValue::values_to_arrays(&call.args)?;
        let last = values.pop().expect("the signature asks for one");
        let chosen = values.iter().try_rfold(last, |rest, value| zip(&is_not_null(value)?, value, &rest));
        Ok(chosen?.into())
    }
}
