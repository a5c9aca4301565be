//! Row values. Their SQL type is only `record`, so their form says all that is known of their fields.

use std::sync::{Arc, LazyLock};

use arrow::array::{Array, ArrayRef, AsArray, BooleanArray, StructArray};
use arrow::compute::cast;
use arrow::datatypes::{DataType, Field, FieldRef};
use berth_types::NUMERIC;
use datafusion::common::{Result, ScalarValue, internal_err, not_impl_err, plan_err};
use datafusion::logical_expr::{
    ColumnarValue, ReturnFieldArgs, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature, Volatility,
};

use super::items::{Items, lists};
use super::number::casts::{convert, is_between_numbers};
use super::scalar::Scalar;

/// The key of metadata that a field has if it is a `bpchar`, or an array of them.
const CHAR: &str = "berth:char";

pub const FUNCTIONS: [Scalar; 3] = [CAST, IS_NULL, IS_NOT_NULL];

/// Takes rows or arrays of them, and a NULL of the form to give them. Unlike a cast, it pairs fields by position.
pub const CAST: Scalar = Scalar {
    name: "cast_row",
    takes: |kinds| (kinds.len() == 2).then(|| kinds.to_vec()),
    gives: |kinds| kinds[1].clone(),
    compute: |arguments| in_form(&arguments[0], arguments[1].data_type()),
};

pub const IS_NULL: Scalar = Scalar {
    name: "row_is_null",
    takes: |kinds| matches!(kinds, [DataType::Struct(_)]).then(|| kinds.to_vec()),
    gives: |_| DataType::Boolean,
    compute: |arguments| Ok(all_fields(arguments[0].as_struct(), true)),
};

pub const IS_NOT_NULL: Scalar = Scalar {
    name: "row_is_not_null",
    compute: |arguments| Ok(all_fields(arguments[0].as_struct(), false)),
    ..IS_NULL
};

fn all_fields(rows: &StructArray, are_null: bool) -> ArrayRef {
    let test = |row| match rows.is_null(row) {
        true => are_null,
        false => rows.columns().iter().all(|field| field.is_null(row) == are_null),
    };
    Arc::new(BooleanArray::from_iter((0..rows.len()).map(|row| Some(test(row)))))
}

fn in_form(values: &ArrayRef, form: &DataType) -> Result<ArrayRef> {
    Ok(match (values.data_type(), form) {
        (own, _) if own == form => values.clone(),
        (DataType::List(_), DataType::List(item)) => {
            let Items { values: items, offsets } = Items::of(values);
            lists(offsets, in_form(&items, item.data_type())?, values)
        }
        (DataType::Struct(own), DataType::Struct(fields)) => {
            if own.len() != fields.len() {
                return not_impl_err!("rows with different numbers of fields in one place");
            }
            let parts = values.as_struct().columns().iter().zip(fields);
            let parts = parts.map(|(part, field)| in_form(part, field.data_type())).collect::<Result<_>>()?;
            Arc::new(StructArray::try_new(fields.clone(), parts, values.nulls().cloned())?)
        }
        (own, _) if is_between_numbers(own, form) => convert(values, form)?,
        (_, DataType::Utf8View) => super::text::print::printed(std::slice::from_ref(values))?,
        _ if values.null_count() == values.len() => cast(&arrow::array::NullArray::new(values.len()), form)?,
        _ => return not_impl_err!("rows whose fields have different types in one place"),
    })
}

/// The form in which rows meet, or their fields. It has the names of the first, and changes no number.
pub fn common_form(first: &DataType, other: &DataType) -> DataType {
    match (first, other) {
        _ if first == other => first.clone(),
        (DataType::List(first), DataType::List(other)) => {
            DataType::new_list(common_form(first.data_type(), other.data_type()), true)
        }
        (DataType::Struct(first), DataType::Struct(other)) if first.len() == other.len() => {
            let common = |(first, other): (&FieldRef, &FieldRef)| {
                let field = Field::new(first.name(), common_form(first.data_type(), other.data_type()), true);
                marked(field, is_char(first) || is_char(other))
            };
            DataType::Struct(first.iter().zip(other).map(common).collect())
        }
        _ if first.is_integer() && other.is_integer() => DataType::Int64,
        _ if first.is_floating() && other.is_floating() => DataType::Float64,
        _ if is_between_numbers(first, other) => NUMERIC,
        _ => first.clone(),
    }
}

/// The form that holds any row whose fields have these SQL types.
pub fn widest_form(form: &DataType) -> DataType {
    let widest = |field: &FieldRef| Field::clone(field).with_data_type(widest_form(field.data_type()));
    match form {
        DataType::List(item) => DataType::List(widest(item).into()),
        DataType::Struct(fields) => DataType::Struct(fields.iter().map(widest).collect()),
        DataType::Decimal128(..) => NUMERIC,
        other => other.clone(),
    }
}

/// Whether the last spaces of this field of a row do not count.
pub fn is_char(field: &Field) -> bool {
    field.metadata().contains_key(CHAR)
}

/// Whether it has such a field, at any depth.
pub fn has_chars(form: &DataType) -> bool {
    match form {
        DataType::List(item) => has_chars(item.data_type()),
        DataType::Struct(fields) => fields.iter().any(|field| is_char(field) || has_chars(field.data_type())),
        _ => false,
    }
}

fn marked(field: Field, is_char: bool) -> Field {
    if is_char { field.with_metadata([(CHAR.to_owned(), String::new())].into()) } else { field }
}

/// Takes a row, and the positions of the fields that are [`bpchar`s](is_char), from 1.
pub static WITH_CHARS: LazyLock<Arc<ScalarUDF>> =
    LazyLock::new(|| Arc::new(WithChars(Signature::variadic_any(Volatility::Immutable)).into()));

#[derive(Debug, PartialEq, Eq, Hash)]
struct WithChars(Signature);

impl ScalarUDFImpl for WithChars {
    fn name(&self) -> &str {
        "row_with_chars"
    }

    fn signature(&self) -> &Signature {
        &self.0
    }

    fn return_type(&self, _: &[DataType]) -> Result<DataType> {
        internal_err!("its type comes with its field")
    }

    fn return_field_from_args(&self, call: ReturnFieldArgs) -> Result<FieldRef> {
        let DataType::Struct(fields) = call.arg_fields[0].data_type() else {
            return plan_err!("row_with_chars takes a row");
        };
        let mark = |(field, position): (&FieldRef, i32)| {
            marked(Field::clone(field), call.scalar_arguments.contains(&Some(&ScalarValue::from(position))))
        };
        let form = DataType::Struct(fields.iter().zip(1..).map(mark).collect());
        Ok(Field::new(self.name(), form, call.arg_fields[0].is_nullable()).into())
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let marked = in_form(&call.args[0].to_array(1)?, call.return_type())?;
        Ok(match call.args[0] {
            ColumnarValue::Scalar(_) => ScalarValue::try_from_array(&marked, 0)?.into(),
            ColumnarValue::Array(_) => marked.into(),
        })
    }
}
