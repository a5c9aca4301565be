//! `date_bin`, with PostgreSQL's types.
//!
//! Upstream difference: it takes a date or a quoted constant for nanoseconds without a zone, whatever stands beside it.

use std::sync::{Arc, LazyLock};

use arrow::datatypes::{DataType, Field, TimeUnit};
use datafusion::error::Result;
use datafusion::functions::datetime::date_bin;
use datafusion::logical_expr::type_coercion::functions::fields_with_udf;
use datafusion::logical_expr::{
    ColumnarValue, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature, Volatility,
};

use super::intervals::{INTERVAL, is_interval};
use super::zone::timestamp_for;
use crate::functions::scalar::is_untyped;

pub(crate) fn function() -> Arc<ScalarUDF> {
    Arc::new(DateBin(date_bin()).into())
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct DateBin(Arc<ScalarUDF>);

impl ScalarUDFImpl for DateBin {
    fn name(&self) -> &str {
        self.0.name()
    }

    fn signature(&self) -> &Signature {
        static OWN: LazyLock<Signature> = LazyLock::new(|| Signature::user_defined(Volatility::Immutable));
        &OWN
    }

    fn coerce_types(&self, kinds: &[DataType]) -> Result<Vec<DataType>> {
        let is_dated =
            |kind: &DataType| matches!(kind, DataType::Date32 | DataType::Timestamp(..)) || is_untyped(kind);
        if let [stride, times @ ..] = kinds
            && matches!(times.len(), 1 | 2)
            && (is_interval(stride) || is_untyped(stride))
            && times.iter().all(is_dated)
        {
            return Ok([vec![INTERVAL], vec![timestamp_for(times); times.len()]].concat());
        }
        let fields = Vec::from_iter(kinds.iter().map(|kind| Arc::new(Field::new("", kind.clone(), true))));
        Ok(fields_with_udf(&fields, self.0.as_ref())?.iter().map(|field| field.data_type().clone()).collect())
    }

    fn return_type(&self, kinds: &[DataType]) -> Result<DataType> {
        Ok(self.coerce_types(kinds)?.swap_remove(1))
    }

    fn invoke_with_args(&self, mut call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        if let Some(origin) = call.args.get_mut(2)
            && let DataType::Timestamp(_, zone) = origin.data_type()
        {
            *origin = origin.cast_to(&DataType::Timestamp(TimeUnit::Nanosecond, zone), None)?;
        }
        self.0.inner().invoke_with_args(call)
    }
}
