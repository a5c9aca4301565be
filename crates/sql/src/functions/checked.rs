//! DataFusion's scalar functions, with a check before or after the call.
//!
//! Upstream difference: they take arguments that PostgreSQL refuses, such as the year 0.

use std::f64::consts::LN_2;
use std::sync::{Arc, LazyLock};

use arrow::array::{Array, ArrayRef, AsArray, BooleanArray, Int64Array};
use arrow::compute::cast;
use arrow::datatypes::{
    DECIMAL128_MAX_PRECISION, DataType, Field, FieldRef, Float64Type, Int32Type, Int64Type, TimeUnit,
};
use berth_types::{Code, UTC};
use datafusion::common::{not_impl_err, plan_datafusion_err, plan_err};
use datafusion::error::{DataFusionError, Result};
use datafusion::logical_expr::binary::binary_numeric_coercion;
use datafusion::logical_expr::simplify::{ExprSimplifyResult, SimplifyContext};
use datafusion::logical_expr::type_coercion::functions::fields_with_udf;
use datafusion::logical_expr::{
    ColumnarValue, Expr, ReturnFieldArgs, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature,
    TypeSignature, Volatility,
};
use datafusion::scalar::ScalarValue;

use super::datetime::intervals::INTERVAL;
use super::datetime::zone::{is_instant, timestamp_for};
use super::distance::distances;
use super::items::without_hidden_items;
use super::number::floats;
use super::scalar::{chosen_uuid, has_text_for_uuids, is_bytes, is_tagged, is_untyped, uuid_peers};
use crate::case::recased;
use crate::error::wrap;

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
enum Check {
    /// It has a domain, or can overflow.
    Finite,
    /// The same, and it takes a quoted constant for a float.
    Powers,
    /// It would take the sign from a negative zero.
    Cuts,
    /// The second argument is the result's length.
    Pads,
    /// It lists the values from the first argument to the second.
    Counts,
    /// The result may need a digit more than the argument has, as that of `ceil(9.5)` does.
    Carries,
    /// The first argument is a year, of which -1 comes just before 1.
    Dates,
    /// It reports as an internal error some arguments that its signature lets through, such as nested arrays.
    Lax,
    /// It looks for a value in an array. DataFusion casts no array of decimals to one of others.
    Seeks,
    /// It puts a value at one end of an array, which needs the same casts.
    Extends,
    /// Its arguments have one type, which a quoted constant takes from an array or an interval beside it.
    Peers,
    /// It joins the texts of its arguments. DataFusion would take a `uuid` or JSON for bytes.
    Joins,
    /// It changes the case of letters, which it does as PostgreSQL does only for ASCII.
    Recases,
    /// It compares every letter of one text with every letter of another, and would not stop for a cancel.
    Aligns,
    /// It takes one part of a text. For a part from the end it would search backwards, and so cut `a---b` elsewhere.
    Splits,
    /// It makes a character of a number. No text may hold that of 0.
    Spells,
}

/// Leaves out the function's own simplifications, such as `log(x, 1) = 0`, which ignore its domain.
#[derive(Debug, PartialEq, Eq, Hash)]
struct Checked(Arc<ScalarUDF>, Check);

pub fn checked(function: Arc<ScalarUDF>) -> Arc<ScalarUDF> {
    let check = match function.name() {
        "acos" | "acosh" | "asin" | "asinh" | "exp" | "ln" | "log2" => Check::Finite,
        "trunc" => Check::Cuts,
        "log" | "log10" | "power" => Check::Powers,
        "array_has" | "array_position" | "array_positions" => Check::Seeks,
        "array_append" | "array_prepend" => Check::Extends,
        "lpad" | "rpad" => Check::Pads,
        "ceil" | "floor" => Check::Carries,
        "make_date" => Check::Dates,
        "range" | "generate_series" => Check::Counts,
        "array_add" | "array_avg" | "array_normalize" | "array_product" | "array_scale" | "array_slice" => {
            Check::Lax
        }
        "array_subtract" | "array_sum" | "cosine_distance" | "inner_product" => Check::Lax,
        "array_concat" | "greatest" | "least" | "nullif" => Check::Peers,
        "concat" | "concat_ws" => Check::Joins,
        "lower" | "upper" | "initcap" => Check::Recases,
        "levenshtein" => Check::Aligns,
        "split_part" => Check::Splits,
        "chr" => Check::Spells,
        _ => return function,
    };
    Arc::new(Checked(function, check).into())
}

impl ScalarUDFImpl for Checked {
    fn name(&self) -> &str {
        self.0.name()
    }

    fn aliases(&self) -> &[String] {
        self.0.aliases()
    }

    fn schema_name(&self, arguments: &[Expr]) -> Result<String> {
        self.0.schema_name(arguments)
    }

    fn signature(&self) -> &Signature {
        static OWN: LazyLock<Signature> = LazyLock::new(|| Signature::user_defined(Volatility::Immutable));
        if matches!(
            self.1,
            Check::Carries
                | Check::Counts
                | Check::Peers
                | Check::Powers
                | Check::Seeks
                | Check::Extends
                | Check::Joins
        ) {
            &OWN
        } else {
            self.0.signature()
        }
    }

    fn coerce_types(&self, kinds: &[DataType]) -> Result<Vec<DataType>> {
        match kinds {
            _ if self.1 == Check::Counts => series_types(kinds).ok_or_else(|| {
                plan_datafusion_err!("{} takes integers, or two instants and an interval", self.name())
            }),
            _ if self.1 == Check::Peers => uuid_peers(kinds).map_or_else(|| peer_types(&self.0, kinds), Ok),
            _ if matches!(self.1, Check::Seeks | Check::Extends) && has_text_for_uuids(kinds) => {
                Ok(kinds.to_vec())
            }
            [items, value, start @ ..]
                if self.1 == Check::Seeks
                    && let Some(common) = sought_type(items, value) =>
            {
                let start = start.iter().map(|_| DataType::Int64);
                Ok([DataType::new_list(common.clone(), true), common].into_iter().chain(start).collect())
            }
            [DataType::List(item), value] | [value, DataType::List(item)]
                if self.1 == Check::Extends
                    && let Some(common) = with_item(item.data_type(), value) =>
            {
                let widened = |kind: &DataType| match kind {
                    DataType::List(_) => DataType::new_list(common.clone(), true),
                    _ => common.clone(),
                };
                own_types(&self.0, kinds.iter().map(widened))
            }
            _ if matches!(self.1, Check::Seeks | Check::Extends) => own_types(&self.0, kinds.iter().cloned()),
            // DataFusion would join their bytes, and leave the other arguments uncast.
            _ if self.1 == Check::Joins && kinds.iter().any(is_tagged) => {
                Ok(vec![DataType::Utf8View; kinds.len()])
            }
            _ if self.1 == Check::Joins => own_types(&self.0, kinds.iter().cloned()),
            _ if self.1 == Check::Powers => {
                let read =
                    |kind: &DataType| if *kind == DataType::Utf8 { DataType::Float64 } else { kind.clone() };
                own_types(&self.0, kinds.iter().map(read))
            }
            _ if self.1 != Check::Carries => self.0.coerce_types(kinds),
            [DataType::Decimal128(_, scale)] => {
                Ok(vec![DataType::Decimal128(DECIMAL128_MAX_PRECISION, *scale)])
            }
            [kind] if kind.is_numeric() || kind.is_null() => Ok(vec![DataType::Float64]),
            _ => plan_err!("{} takes one number", self.name()),
        }
    }

    fn return_type(&self, kinds: &[DataType]) -> Result<DataType> {
        self.0.return_type(kinds)
    }

    fn return_field_from_args(&self, call: ReturnFieldArgs) -> Result<FieldRef> {
        if self.1 == Check::Joins && call.arg_fields.iter().any(|field| is_tagged(field.data_type())) {
            return Ok(Arc::new(Field::new(self.name(), DataType::Utf8View, true)));
        }
        let chosen = (self.1 == Check::Peers).then(|| chosen_uuid(call.arg_fields)).flatten();
        chosen.map_or_else(|| self.0.return_field_from_args(call), Ok)
    }

    fn simplify(&self, arguments: Vec<Expr>, context: &SimplifyContext) -> Result<ExprSimplifyResult> {
        match self.1 {
            // A constant array becomes a list, by which scans skip.
            Check::Seeks => self.0.simplify(arguments, context),
            Check::Joins => self.0.simplify(arguments, context),
            _ => Ok(ExprSimplifyResult::Original(arguments)),
        }
    }

    fn invoke_with_args(&self, mut call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        match (self.name(), &mut call.args[..]) {
            // DataFusion reserves room by a negative length before it takes that for none.
            ("lpad" | "rpad", [_, ColumnarValue::Array(lengths), ..]) => {
                *lengths = Arc::new(
                    lengths.as_primitive::<Int64Type>().unary::<_, Int64Type>(|length| length.max(0)),
                );
            }
            ("lpad" | "rpad", [_, ColumnarValue::Scalar(ScalarValue::Int64(Some(length))), ..]) => {
                *length = (*length).max(0);
            }
            ("chr", [codes])
                if codes.to_array(1)?.as_primitive::<Int64Type>().iter().any(|code| code == Some(0)) =>
            {
                return Err(wrap(Code::ProgramLimit.error("null character not permitted")));
            }
            ("make_date", [years, ..]) => *years = with_year_zero(&years.to_array(call.number_rows)?)?.into(),
            ("array_append", [array, _]) | ("array_prepend", [_, array]) => {
                if let ColumnarValue::Array(arrays) = array {
                    *arrays = without_hidden_items(arrays)?;
                }
            }
            ("array_position", [arrays, _, starts]) => {
                let column = |value: &ColumnarValue| value.to_array(call.number_rows);
                *starts = within_arrays(&column(starts)?, &column(arrays)?).into();
            }
            ("split_part", [_, _, ColumnarValue::Scalar(ScalarValue::Int64(None | Some(0..)))]) => {}
            ("split_part", [text, delimiter, position]) => {
                let column = |value: &ColumnarValue| value.to_array(call.number_rows);
                *position = from_the_left(&column(text)?, &column(delimiter)?, &column(position)?)?.into();
            }
            _ => {}
        }
        if self.name() == "nullif" && matches!(call.return_type(), DataType::List(_)) {
            let rows = call.number_rows;
            return Ok(without_hidden_items(&self.0.invoke_with_args(call)?.into_array(rows)?)?.into());
        }
        let texts = |at: usize| -> Result<_> {
            Ok(cast(&call.args[at].to_array(call.number_rows)?, &DataType::Utf8View)?)
        };
        if self.1 == Check::Aligns {
            let distances = distances(texts(0)?.as_string_view(), texts(1)?.as_string_view())?;
            return Ok(cast(&distances, call.return_type())?.into());
        }
        if self.1 == Check::Recases {
            let texts = texts(0)?;
            if !texts.as_string_view().is_ascii() {
                return Ok(cast(&recased(self.name(), texts.as_string_view()), call.return_type())?.into());
            }
        }
        if let Some(compute) = of_doubles(self.name())
            && let [operand] = &call.args[..]
            && operand.data_type() == DataType::Float64
        {
            let operands = operand.to_array(call.number_rows)?;
            let result = operands.as_primitive::<Float64Type>().unary::<_, Float64Type>(compute);
            return Ok(floats::check(Arc::new(result), &call.args, self.name(), false)?.into());
        }
        if matches!(self.1, Check::Finite | Check::Powers) {
            let (operands, rows) = (call.args.clone(), call.number_rows);
            let result = self.0.invoke_with_args(call)?.into_array(rows)?;
            return Ok(ColumnarValue::Array(floats::check(result, &operands, self.name(), false)?));
        }
        // It stands for `= ANY` of a constant array, also where that is folded before it can become a list.
        if let ("array_has", [ColumnarValue::Scalar(ScalarValue::List(array)), _]) =
            (self.name(), &call.args[..])
            && array.is_valid(0)
        {
            let (items, rows) = (array.value(0), call.number_rows);
            if items.is_empty() {
                return Ok(ColumnarValue::Scalar(false.into()));
            }
            if items.logical_null_count() > 0 {
                let found = self.0.invoke_with_args(call)?.into_array(rows)?;
                let found = found.as_boolean().iter().map(|found| found.filter(|found| *found));
                return Ok(ColumnarValue::Array(Arc::new(found.collect::<BooleanArray>())));
            }
        }
        match self.0.invoke_with_args(call) {
            Err(DataFusionError::Internal(_)) if self.1 == Check::Lax => {
                not_impl_err!("{} of these arguments", self.name())
            }
            outcome => outcome,
        }
    }
}

/// In place of DataFusion's. Rust's inverse hyperbolic functions overflow on the way, long before their results do.
fn of_doubles(name: &str) -> Option<fn(f64) -> f64> {
    const HUGE: f64 = 1e150;
    Some(match name {
        "asinh" => |x| if x.abs() > HUGE { (x.abs().ln() + LN_2).copysign(x) } else { x.asinh() },
        "acosh" => |x| if x > HUGE { x.ln() + LN_2 } else { x.acosh() },
        "trunc" => f64::trunc,
        _ => return None,
    })
}

fn peer_types(function: &ScalarUDF, kinds: &[DataType]) -> Result<Vec<DataType>> {
    let typed = kinds.iter().find(|kind| kind.is_list() || **kind == INTERVAL);
    let kinds = kinds.iter().map(|kind| typed.filter(|_| kind.is_string()).unwrap_or(kind).clone());
    own_types(function, kinds)
}

/// Where DataFusion would find none, or the wrong one.
fn sought_type(items: &DataType, value: &DataType) -> Option<DataType> {
    match items {
        DataType::List(item) if is_bytes(item.data_type()) && is_untyped(value) => {
            Some(item.data_type().clone())
        }
        DataType::List(item) => with_item(item.data_type(), value),
        _ => (is_untyped(items) && is_bytes(value)).then(|| value.clone()),
    }
}

/// The common type of an array's items and a value. A quoted constant is bound as an item, and read later.
fn with_item(item: &DataType, value: &DataType) -> Option<DataType> {
    match value {
        DataType::Utf8 if item.is_decimal() => Some(berth_types::NUMERIC),
        DataType::Utf8 if !is_untyped(item) && !item.is_nested() => Some(item.clone()),
        _ => common_number(item, value),
    }
}

/// The type in which two different kinds of number are compared, if one is a decimal.
pub fn common_number(a: &DataType, b: &DataType) -> Option<DataType> {
    (a != b && a.is_numeric() && b.is_numeric() && (a.is_decimal() || b.is_decimal())).then_some(())?;
    if a.is_floating() || b.is_floating() { Some(DataType::Float64) } else { binary_numeric_coercion(a, b) }
}

fn own_types(function: &ScalarUDF, kinds: impl Iterator<Item = DataType>) -> Result<Vec<DataType>> {
    if function.signature().type_signature == TypeSignature::UserDefined {
        return function.coerce_types(&Vec::from_iter(kinds));
    }
    let fields = Vec::from_iter(kinds.map(|kind| Arc::new(Field::new("", kind, true))));
    Ok(fields_with_udf(&fields, function)?.iter().map(|field| field.data_type().clone()).collect())
}

/// The `positions` of parts, with none that counts from the end. One before the first part becomes one after the last.
fn from_the_left(texts: &ArrayRef, delimiters: &ArrayRef, positions: &ArrayRef) -> Result<ArrayRef> {
    let (texts, delimiters) = (cast(texts, &DataType::Utf8View)?, cast(delimiters, &DataType::Utf8View)?);
    let rows = texts
        .as_string_view()
        .iter()
        .zip(delimiters.as_string_view())
        .zip(positions.as_primitive::<Int64Type>());
    let counted = rows.map(|row| match row {
        ((Some(text), Some(delimiter)), Some(position @ ..0)) if !delimiter.is_empty() => {
            let after_last = text.split(delimiter).count() as i64 + 1;
            Some(if after_last + position > 0 { after_last + position } else { after_last })
        }
        (_, position) => position,
    });
    Ok(Arc::new(counted.collect::<Int64Array>()))
}

/// DataFusion starts a search nowhere before an array's first item, nor further than just after its last.
fn within_arrays(starts: &ArrayRef, arrays: &ArrayRef) -> ArrayRef {
    let Some(arrays) = arrays.as_list_opt::<i32>() else { return starts.clone() };
    let within = starts.as_primitive::<Int64Type>().iter().enumerate().map(|(row, start)| match start {
        _ if arrays.is_null(row) => Some(1),
        _ => Some(start?.clamp(1, i64::from(arrays.value_length(row)) + 1)),
    });
    Arc::new(within.collect::<Int64Array>())
}

/// DataFusion counts years as astronomers do.
fn with_year_zero(years: &ArrayRef) -> Result<ArrayRef> {
    let counted = years.as_primitive::<Int32Type>().try_unary::<_, Int32Type, _>(|year| match year {
        0 => Err(wrap(Code::InvalidData.error("there is no year 0"))),
        _ => Ok(year + i32::from(year < 0)),
    });
    Ok(Arc::new(counted?))
}

/// Those that DataFusion's `generate_series` takes. A series of dates is one of instants, as in PostgreSQL.
pub fn series_types(kinds: &[DataType]) -> Option<Vec<DataType>> {
    if kinds.len() != 3 || !kinds.iter().any(DataType::is_temporal) {
        let are_whole = kinds.iter().all(|kind| kind.is_integer() || is_untyped(kind));
        return (are_whole && (1..=3).contains(&kinds.len())).then(|| vec![DataType::Int64; kinds.len()]);
    }
    let zone = is_instant(&timestamp_for(kinds)).then(|| UTC.into());
    let instant = DataType::Timestamp(TimeUnit::Nanosecond, zone);
    (!kinds.iter().any(DataType::is_numeric)).then(|| vec![instant.clone(), instant, INTERVAL])
}
