//! A scalar function as plain data, for those that need nothing of DataFusion but to be called.

use std::hash::{Hash, Hasher};
use std::sync::{Arc, LazyLock};

use arrow::array::ArrayRef;
use arrow::datatypes::{DataType, Field, FieldRef};
use berth_types::{JSON, JSONB, UUID};
use datafusion::common::plan_datafusion_err;
use datafusion::error::Result;
use datafusion::logical_expr::{
    ColumnarValue, Expr, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature, Volatility,
};
use datafusion::scalar::ScalarValue;

#[derive(Debug, Clone, Copy)]
pub struct Scalar {
    pub name: &'static str,
    /// The types that arguments of these types are cast to, if it takes them at all.
    pub takes: fn(&[DataType]) -> Option<Vec<DataType>>,
    pub gives: fn(&[DataType]) -> DataType,
    /// The arguments have the types that it takes, and one length.
    pub compute: fn(&[ArrayRef]) -> Result<ArrayRef>,
}

impl Scalar {
    pub fn function(self) -> Arc<ScalarUDF> {
        Arc::new(self.into())
    }

    pub fn call(self, arguments: Vec<Expr>) -> Expr {
        self.function().call(arguments)
    }
}

impl PartialEq for Scalar {
    fn eq(&self, other: &Scalar) -> bool {
        self.name == other.name
    }
}

impl Eq for Scalar {}

impl Hash for Scalar {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.name.hash(state);
    }
}

impl ScalarUDFImpl for Scalar {
    fn name(&self) -> &str {
        self.name
    }

    fn signature(&self) -> &Signature {
        static OWN: LazyLock<Signature> = LazyLock::new(|| Signature::user_defined(Volatility::Immutable));
        &OWN
    }

    /// Only of those that stand between a column and its comparison, which must still make an outer join an inner one.
    fn is_strict(&self) -> bool {
        matches!(self.name, "canonical" | "interval_span" | "order_key" | "to_numeric")
    }

    fn coerce_types(&self, kinds: &[DataType]) -> Result<Vec<DataType>> {
        (self.takes)(kinds).ok_or_else(|| {
            let kinds: Vec<String> = kinds.iter().map(DataType::to_string).collect();
            plan_datafusion_err!("No function matches {}({})", self.name, kinds.join(", "))
        })
    }

    fn return_type(&self, kinds: &[DataType]) -> Result<DataType> {
        Ok((self.gives)(&self.coerce_types(kinds)?))
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let result = (self.compute)(&ColumnarValue::values_to_arrays(&call.args)?)?;
        if call.args.iter().all(|value| matches!(value, ColumnarValue::Scalar(_))) {
            return Ok(ColumnarValue::Scalar(ScalarValue::try_from_array(&result, 0)?));
        }
        Ok(ColumnarValue::Array(result))
    }
}

/// A quoted constant and NULL take whatever type is wanted of them.
pub fn is_untyped(kind: &DataType) -> bool {
    kind.is_string() && *kind != JSON || kind.is_null()
}

/// DataFusion gives no NULL and no text one of these types.
pub fn is_bytes(kind: &DataType) -> bool {
    kind.is_binary() || is_tagged(kind)
}

/// The types of peers, if they are `uuid`s and untyped values. The binder refuses a cast that Arrow lacks, so a text
/// stays one until the analyser reads it.
pub fn uuid_peers(kinds: &[DataType]) -> Option<Vec<DataType>> {
    let are_uuids = kinds.contains(&UUID) && kinds.iter().all(|kind| *kind == UUID || is_untyped(kind));
    are_uuids.then(|| kinds.iter().map(|kind| if kind.is_null() { UUID } else { kind.clone() }).collect())
}

/// The same holds for a text beside an array of `uuid`s.
pub fn has_text_for_uuids(kinds: &[DataType]) -> bool {
    kinds.iter().any(DataType::is_string)
        && kinds.iter().any(|kind| matches!(kind, DataType::List(item) if *item.data_type() == UUID))
}

/// What a call gives that chooses among [`uuid_peers`], even if the first is still a text.
pub fn chosen_uuid(arguments: &[FieldRef]) -> Option<FieldRef> {
    let kinds = Vec::from_iter(arguments.iter().map(|field| field.data_type().clone()));
    uuid_peers(&kinds).map(|_| Field::new("", UUID, true).into())
}

/// Whether it only looks like bytes to Arrow.
pub fn is_tagged(kind: &DataType) -> bool {
    [UUID, JSON, JSONB].contains(kind)
}
