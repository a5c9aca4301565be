//! Reads number and interval literals by PostgreSQL's rules, and writes them in a form that the binder cannot mistake.
//!
//! Upstream bug: `-INTERVAL '1 month 1 day'` negates only the month.

use datafusion::sql::sqlparser::ast::{
    self, ArrayElemTypeDef, BinaryOperator, CastKind, DataType, DateTimeField, ExactNumberInfo, Expr,
    Function, FunctionArg, FunctionArgExpr, FunctionArguments, TimezoneInfo, TypedString, UnaryOperator,
    Value, ValueWithSpan, Values, WindowFrameBound, WindowSpec,
};

use super::refusals::refusal;
use crate::ast::{WIDE_NUMERIC, call, cast, is_plain_numeric, nested, plain_arguments, quoted, text};
use crate::functions::number::casts::{AS_NUMERIC, AS_NUMERIC_OR_NULL, AS_NUMERICS, PLAIN_SCALE_MIN};
use crate::functions::text::reading::WIDE_NUMBER;
use crate::functions::text::{array_text, print};
use crate::literals::{Decimal, Interval, Qualifier, Unit, exact_decimal, exact_numeric, interval};

/// Its operands have been desugared.
pub(super) fn desugared(expr: Expr) -> Expr {
    match expr {
        Expr::Value(ValueWithSpan { value: Value::Number(number, long), span }) => match in_full(&number) {
            Some(plain) => Expr::Value(Value::Number(plain, long).with_span(span)),
            None if exact_numeric(&number).is_some() => cast(text(number), WIDE_NUMERIC),
            None => call(WIDE_NUMBER.name, [text(number)]),
        },
        Expr::Interval(written) => desugared_interval(written),
        Expr::UnaryOp { op: UnaryOperator::Minus, expr } => match wide_number(&expr) {
            Some(digits) if !digits.starts_with('-') => call(WIDE_NUMBER.name, [text(format!("-{digits}"))]),
            // DataFusion would put the minus before the text, where it only negates the first amount.
            _ if matches!(*expr, Expr::Interval(_)) => {
                Expr::UnaryOp { op: UnaryOperator::Minus, expr: nested(*expr) }
            }
            _ => Expr::UnaryOp { op: UnaryOperator::Minus, expr },
        },
        Expr::TypedString(typed)
            if matches!(
                typed.data_type,
                DataType::Timestamp(Some(_), _) | DataType::Numeric(_) | DataType::Decimal(_)
            ) =>
        {
            desugared(cast(Expr::Value(typed.value), typed.data_type))
        }
        Expr::Cast { kind: CastKind::TryCast | CastKind::SafeCast, expr: value, data_type, .. }
            if is_plain_numeric(&data_type) =>
        {
            let number = quoted(&value).map(str::trim).filter(|number| exact_decimal(number).is_ok());
            let number = number.map(|number| Expr::value(Value::Number(number.into(), false)));
            call(AS_NUMERIC_OR_NULL.name, [number.map_or(*value, desugared)])
        }
        Expr::Cast { ref kind, expr: ref value, ref data_type, .. }
            if (*kind != CastKind::TryCast || wide_number(value).is_none())
                && let Some(read) = constant_cast(value, data_type) =>
        {
            read
        }
        Expr::Cast { kind: CastKind::Cast | CastKind::DoubleColon, expr: value, data_type, .. }
            if is_plain_numeric(&data_type) =>
        {
            let number = quoted(&value).map(|number| Expr::value(Value::Number(number.trim().into(), false)));
            call(AS_NUMERIC.name, [number.map_or(*value, desugared)])
        }
        Expr::Cast {
            kind: CastKind::Cast | CastKind::DoubleColon,
            expr: value,
            data_type: DataType::Array(ArrayElemTypeDef::SquareBracket(item, _)),
            ..
        } if is_plain_numeric(&item) => plain_numerics(*value),
        other => other,
    }
}

/// A cast to `numeric[]`. That of a constant stays a cast, in which `ANY` finds the items.
fn plain_numerics(value: Expr) -> Expr {
    let Some(items) = quoted(&value).and_then(array_text::items) else {
        return call(AS_NUMERICS.name, [value]);
    };
    let numbers =
        Vec::from_iter(items.iter().flatten().map(|item| exact_decimal(&String::from_utf8_lossy(item))));
    let scale = numbers.iter().flatten().map(|number| number.scale).fold(PLAIN_SCALE_MIN, i8::max);
    let fits = |number: &Decimal| number.precision as i8 - number.scale + scale <= 38;
    let item = match numbers.iter().all(|number| number.as_ref().is_ok_and(fits)) {
        true => DataType::Numeric(ExactNumberInfo::PrecisionAndScale(38, scale.into())),
        false => WIDE_NUMERIC,
    };
    cast(value, DataType::Array(ArrayElemTypeDef::SquareBracket(item.into(), None)))
}

/// DataFusion gives `1e18` a negative scale, on which its optimiser panics. With a point, 9223372036854775808
/// is a decimal, and not an unsigned integer.
fn in_full(number: &str) -> Option<String> {
    if number.parse::<i64>().is_ok() {
        return Some(number.into());
    }
    let (Decimal { unscaled, scale, .. }, mut digits) = (exact_decimal(number).ok()?, Vec::new());
    print::decimal(unscaled, scale, &mut digits);
    digits.extend((scale == 0).then_some(b'.'));
    String::from_utf8(digits).ok()
}

/// The binder would round the quoted one in `VALUES (1.5), ('2.254')`, by a cast like any that was written, and
/// refuse one below a timestamp or a boolean.
pub(super) fn type_quoted_cells(values: &mut Values) {
    fn is_numeric(cell: &Expr) -> bool {
        use BinaryOperator::{Divide, Minus, Multiply, Plus};
        match cell {
            Expr::Value(ValueWithSpan { value: Value::Number(number, _), .. }) => {
                number.parse::<i64>().is_err()
            }
            Expr::Cast { data_type, .. } => matches!(data_type, DataType::Numeric(_) | DataType::Decimal(_)),
            Expr::Nested(inner) | Expr::UnaryOp { expr: inner, .. } => is_numeric(inner),
            Expr::BinaryOp { left, op: Plus | Minus | Multiply | Divide, right } => {
                is_numeric(left) || is_numeric(right)
            }
            _ => false,
        }
    }
    for column in 0..values.rows.first().map_or(0, |row| row.len()) {
        let cells = || values.rows.iter().filter_map(|row| row.get(column));
        let has_numeric = cells().any(is_numeric);
        let timestamp = cells().filter_map(timestamp_zone).max_by_key(|zone| *zone == TimezoneInfo::Tz);
        let kind =
            timestamp.map(|zone| DataType::Timestamp(None, zone)).or_else(|| cells().find_map(evident_type));
        for cell in values.rows.iter_mut().filter_map(|row| row.get_mut(column)) {
            *cell = match (quoted(cell), &kind) {
                (Some(value), Some(kind)) => cast(text(value), kind.clone()),
                (Some(value), None) if has_numeric && exact_decimal(value).is_ok() => {
                    Expr::value(Value::Number(value.trim().into(), false))
                }
                _ => continue,
            };
        }
    }
}

/// The type of a cell that shows it, if DataFusion would not give that type to a quoted constant below it.
fn evident_type(cell: &Expr) -> Option<DataType> {
    match cell {
        Expr::Value(ValueWithSpan { value: Value::Boolean(_), .. }) => Some(DataType::Boolean),
        Expr::Interval(_) => Some(DataType::Interval { fields: None, precision: None }),
        Expr::Cast { data_type, .. } | Expr::TypedString(TypedString { data_type, .. }) => {
            use DataType::{Bool, Boolean, Bytea, Date, Interval, Time};
            matches!(
                data_type,
                Bool | Boolean | Bytea | Date | Time(None, _) | Interval { fields: None, precision: None }
            )
            .then(|| data_type.clone())
        }
        _ => None,
    }
}

/// A quoted constant is a number where a function takes nothing else.
pub(super) fn unquote_numbers(function: &str, arguments: &mut [FunctionArg]) {
    let count = arguments.len();
    for (position, argument) in arguments.iter_mut().enumerate() {
        let FunctionArg::Unnamed(FunctionArgExpr::Expr(argument)) = argument else { continue };
        let Some(digits) = quoted(argument).map(str::trim) else { continue };
        let is_number = match (function, position) {
            ("round" | "trunc", 0) => count == 2 && exact_decimal(digits).is_ok(),
            ("chr" | "ntile", 0)
            | (
                "lag" | "lead" | "left" | "lpad" | "nth_value" | "repeat" | "right" | "round" | "rpad"
                | "trunc",
                1,
            )
            | ("split_part", 2) => digits.parse::<i32>().is_ok(),
            _ => false,
        };
        if is_number {
            *argument = desugared(Expr::value(Value::Number(digits.into(), false)));
        }
    }
}

/// For a cast to a timestamp, or a literal of one.
fn timestamp_zone(cell: &Expr) -> Option<TimezoneInfo> {
    let (Expr::Cast { data_type, .. } | Expr::TypedString(TypedString { data_type, .. })) = cell else {
        return None;
    };
    match data_type {
        DataType::Timestamp(_, TimezoneInfo::Tz | TimezoneInfo::WithTimeZone) => Some(TimezoneInfo::Tz),
        DataType::Timestamp(..) => Some(TimezoneInfo::None),
        _ => None,
    }
}

fn wide_number(expr: &Expr) -> Option<String> {
    let Expr::Function(Function { name, args: FunctionArguments::List(list), .. }) = expr else {
        return None;
    };
    let arguments = (name.to_string() == WIDE_NUMBER.name).then(|| plain_arguments(&list.args))??;
    quoted(arguments.first()?).map(String::from)
}

fn constant_cast(value: &Expr, to: &DataType) -> Option<Expr> {
    match to {
        // It keeps all its places.
        _ if is_plain_numeric(to) => {
            let number = match value {
                Expr::Value(ValueWithSpan { value: Value::Number(number, _), .. }) => number,
                other => quoted(other)?,
            };
            let Ok(Decimal { scale, precision, .. }) = exact_decimal(number) else {
                return Some(match exact_numeric(number) {
                    Some(_) => cast(text(number), WIDE_NUMERIC),
                    None => call(WIDE_NUMBER.name, [text(number)]),
                });
            };
            let own = ExactNumberInfo::PrecisionAndScale(precision.into(), scale.into());
            (scale > PLAIN_SCALE_MIN || precision as i8 - scale > 38 - PLAIN_SCALE_MIN)
                .then(|| cast(text(number), DataType::Numeric(own)))
        }
        DataType::Numeric(_) | DataType::Decimal(_) | &WIDE_NUMERIC => {
            Some(cast(text(wide_number(value)?), to.clone()))
        }
        DataType::Interval { fields, precision } if fields.is_some() || precision.is_some() => {
            let units = fields.map_or("YEAR TO SECOND".into(), |fields| fields.to_string());
            let (first, last) = units.split_once(" TO ").unwrap_or((&units, &units));
            Some(read_interval(quoted(value)?, qualifier(first, last, *precision)?))
        }
        _ => None,
    }
}

fn qualifier(first: &str, last: &str, digits: Option<u64>) -> Option<Qualifier> {
    let unit = |name| {
        Unit::named(name).filter(|unit| {
            (Unit::Second..=Unit::Year).contains(unit) && ![Unit::Week, Unit::Quarter].contains(unit)
        })
    };
    Some(Qualifier { first: unit(first)?, last: unit(last)?, digits: digits.unwrap_or(6).min(6) as u32 })
}

fn desugared_interval(written: ast::Interval) -> Expr {
    let qualifier = match &written.leading_field {
        None => Some(Qualifier::NONE),
        Some(first) => {
            let digits = written.leading_precision.filter(|_| *first == DateTimeField::Second);
            let last = written.last_field.as_ref().unwrap_or(first);
            qualifier(&first.to_string(), &last.to_string(), written.fractional_seconds_precision.or(digits))
        }
    };
    match (quoted(&written.value), qualifier, &written.leading_field) {
        (Some(value), Some(qualifier), _) => read_interval(value, qualifier),
        // `INTERVAL '2' WEEK` is not PostgreSQL's, but can mean only one thing.
        (Some(value), None, Some(unit)) => read_interval(&format!("{value} {unit}"), Qualifier::NONE),
        _ => Expr::Interval(written),
    }
}

fn read_interval(value: &str, qualifier: Qualifier) -> Expr {
    let fields =
        |Interval { months, days, us }| text(format!("{months} months {days} days {us} microseconds"));
    let as_interval = |text| cast(text, DataType::Interval { fields: None, precision: None });
    match interval(value, qualifier) {
        // The binder could not read it.
        Ok(read) if read.is_long() => as_interval(fields(read)),
        Ok(read) => Expr::Interval(ast::Interval {
            value: Box::new(fields(read)),
            leading_field: None,
            leading_precision: None,
            last_field: None,
            fractional_seconds_precision: None,
        }),
        Err(error) if interval(value, Qualifier::NONE).is_ok() => refusal(&error.message),
        // The cast will say what is wrong.
        Err(_) => as_interval(text(value)),
    }
}

/// The parser takes any quoted offset of a window's frame for an interval, even in `RANGE '1.5' PRECEDING`.
pub(super) fn unquote_offsets(window: &mut WindowSpec) {
    let frames = window.window_frame.iter_mut();
    for bound in frames.flat_map(|frame| frame.end_bound.iter_mut().chain([&mut frame.start_bound])) {
        if let WindowFrameBound::Preceding(Some(offset)) | WindowFrameBound::Following(Some(offset)) = bound
            && let Expr::Interval(ast::Interval { value, leading_field: None, .. }) = offset.as_ref()
            && let Some(number) = quoted(value).filter(|text| exact_decimal(text).is_ok())
        {
            **offset = Expr::value(Value::Number(number.trim().into(), false));
        }
    }
}
