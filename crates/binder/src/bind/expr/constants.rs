//! Numbers, quoted constants and parameters.

use std::sync::Arc;

use arrow::array::{ArrayRef, StringViewArray};
use arrow::temporal_conversions::MICROSECONDS_IN_DAY;
use berth_sql::functions::datetime::long_times::exactly;
use berth_sql::functions::text::{array_text, reading};
use berth_sql::literals::{self, Qualifier, Unit};
use berth_types::{Code, Result, StoredSql};
use datafusion::common::ScalarValue;
use datafusion::sql::sqlparser::ast::{self, DateTimeField, UnaryOperator, Value};

use super::{Bound, Unknown, bare, constant, null, text};
use crate::bind::{Binder, unsupported};
use crate::tree::{Expr, Kind};
use crate::types::{Base, Context, Type};

/// The protocol counts them in 16 bits.
const PARAMETERS_MAX: usize = u16::MAX as usize;

impl Binder<'_> {
    pub(super) fn constant(&mut self, written: &ast::ValueWithSpan) -> Result<Bound> {
        Ok(match &written.value {
            Value::Number(digits, _) => number(digits)?.into(),
            Value::Boolean(value) => constant(*value, Type::BOOL).into(),
            Value::Null => Bound::Unknown(Unknown::Null),
            Value::SingleQuotedString(text) | Value::EscapedStringLiteral(text) => {
                Bound::Unknown(Unknown::Quoted(text.clone(), written.span))
            }
            Value::NationalStringLiteral(text) => {
                let quoted = Bound::Unknown(Unknown::Quoted(text.clone(), written.span));
                match self.is_earlier() {
                    true => quoted,
                    false => self.coerce(quoted, Type::BPCHAR, Context::Implicit)?.into(),
                }
            }
            Value::Placeholder(name) => self.parameter(name)?,
            Value::HexStringLiteral(_) | Value::SingleQuotedByteStringLiteral(_) => {
                return Err(unsupported("bit strings"));
            }
            other => return Err(Code::Syntax.error(format!("syntax error at or near \"{other}\""))),
        })
    }

    fn parameter(&mut self, name: &str) -> Result<Bound> {
        let Some(Ok(number)) = name.strip_prefix('$').map(str::parse::<usize>) else {
            return Err(Code::Syntax.error(format!("syntax error at or near \"{name}\"")));
        };
        if !(1..=PARAMETERS_MAX).contains(&number) {
            return Err(Code::UndefinedParameter.error(format!("there is no parameter {name}")));
        }
        self.check_parameter()?;
        self.parameters.resize(self.parameters.len().max(number), None);
        Ok(match self.parameters[number - 1] {
            Some(of) => Expr { kind: Kind::Parameter(number - 1), of }.into(),
            None => Bound::Unknown(Unknown::Parameter(number - 1)),
        })
    }

    /// `date '2024-01-01'`.
    pub(super) fn typed_string(&mut self, written: &ast::TypedString) -> Result<Expr> {
        use ast::DataType::{Char, Character};
        let to = match &written.data_type {
            // Here a bare CHAR has any length.
            Char(None) | Character(None) => Type::BPCHAR,
            name => Type::declared(name)?,
        };
        let value = self.constant(&written.value)?;
        self.cast_as_written(value, to, &written.data_type)
    }

    /// A quoted constant as a value of `to`, which has no modifier.
    pub(super) fn read(&mut self, written: String, to: Type) -> Result<Expr> {
        use Base::*;
        match to.base {
            Record => Err(unsupported("a row that is written as text")),
            // The catalog is asked when the statement runs.
            Reg(_) if !to.is_array() => self.before_cast(text(written), to, true),
            // Each item is read as a constant is: a numeric has its own digits.
            Numeric | Char | Reg(_) | JsonPath
                if to.dimensions == 1
                    && let Some(items) = array_text::items(&written) =>
            {
                let items = items.into_iter().map(|item| match item {
                    Some(item) => self.read(String::from_utf8_lossy(&item).into(), to.item()),
                    None => null(to.item()),
                });
                Ok(Expr { kind: Kind::Array(items.collect::<Result<_>>()?), of: to })
            }
            _ if to.dimensions > 1 => Err(unsupported("text as an array of two dimensions")),
            Date | Time | Timestamp | Timestamptz
                if let Some(value) = self.relative_time(&written, to)? =>
            {
                Ok(value)
            }
            Numeric if !to.is_array() => Ok(constant(literals::exact(&written)?, to)),
            Char if !to.is_array() => Ok(Expr { of: to, ..text(String::from_iter(written.chars().take(1))) }),
            JsonPath if to.is_array() => Err(unsupported("this text as an array of JSON paths")),
            JsonPath => Ok(Expr { of: to, ..text(berth_sql::functions::json::path::normalised(&written)?) }),
            _ if to.is_text() => Ok(Expr { of: to, ..text(written) }),
            _ => {
                let texts: ArrayRef = Arc::new(StringViewArray::from(vec![written]));
                let zone = if self.is_earlier() { &self.earlier.zone } else { &self.environment.zone };
                let values = reading::column(&texts, &to.form(), zone, false);
                let value = values.and_then(|values| ScalarValue::try_from_array(&values, 0));
                Ok(constant(value.map_err(berth_sql::error)?, to))
            }
        }
    }

    /// `'now'`, `'today'` and their kin, in terms of `now()`. A view or a default keeps what they meant when it was made.
    fn relative_time(&mut self, word: &str, to: Type) -> Result<Option<Expr>> {
        let words = [("now", None), ("yesterday", Some(-1i32)), ("today", Some(0)), ("tomorrow", Some(1))];
        let found = words.into_iter().find(|(own, _)| own.eq_ignore_ascii_case(word.trim_ascii()));
        let Some((_, days)) =
            found.filter(|(_, days)| !to.is_array() && (days.is_none() || to != Type::TIME))
        else {
            return Ok(None);
        };
        self.reads_clock = true;
        if self.stored == Some(StoredSql::Resolved) {
            return self.at_this_time(days, to).map(Some);
        }
        let mut value = self.call("now", Vec::new())?;
        if let Some(days) = days {
            let today = self.coerce(value.into(), Type::DATE, Context::Explicit)?;
            value = self.operator("+", today.into(), constant(days, Type::INT4).into())?;
        }
        self.coerce(value.into(), to, Context::Explicit).map(Some)
    }

    /// A constant for the transaction's start, or for the midnight so many `days` after that day's.
    fn at_this_time(&self, days: Option<i32>, to: Type) -> Result<Expr> {
        let (zone, now) = (&self.environment.zone, self.environment.times.transaction().timestamp_micros());
        let clock = zone.local(now)?;
        let midnight =
            days.map(|days| (clock.div_euclid(MICROSECONDS_IN_DAY) + i64::from(days)) * MICROSECONDS_IN_DAY);
        let value = match to.base {
            Base::Timestamptz => {
                let instant = midnight.map_or(Ok(now), |midnight| zone.instant(midnight))?;
                ScalarValue::TimestampMicrosecond(Some(instant), Some(berth_types::UTC.into()))
            }
            _ => ScalarValue::TimestampMicrosecond(Some(midnight.unwrap_or(clock)), None),
        };
        Ok(constant(value.cast_to(&to.form()).map_err(berth_sql::error)?, to))
    }

    /// `INTERVAL '1' DAY`.
    pub(super) fn interval(&mut self, written: &ast::Interval) -> Result<Expr> {
        let value = self.expr(&written.value)?;
        let Some(first) = &written.leading_field else {
            return self.coerce(value, Type::INTERVAL, Context::Explicit);
        };
        let digits = written.leading_precision.filter(|_| *first == DateTimeField::Second);
        let last = written.last_field.as_ref().unwrap_or(first);
        let digits = written.fractional_seconds_precision.or(digits);
        let qualifier = qualifier(&first.to_string(), &last.to_string(), digits);
        let amount = match (value, &*written.value) {
            (Bound::Unknown(Unknown::Quoted(amount, _)), _) => amount,
            // `INTERVAL 2 DAY` and `INTERVAL '2' WEEK` are not PostgreSQL's, but can mean only one thing.
            (_, number) if let Some(amount) = signed_number(number) => amount,
            _ => {
                return Err(unsupported(
                    "INTERVAL with a unit, before what is not a constant; multiply an interval",
                ));
            }
        };
        match qualifier {
            Some(qualifier) => read_interval(&amount, qualifier),
            None => read_interval(&format!("{amount} {first}"), Qualifier::NONE),
        }
    }

    /// A cast to a type such as `INTERVAL DAY TO SECOND(2)`.
    pub(super) fn qualified_interval(
        &mut self,
        value: Bound,
        fields: Option<ast::IntervalFields>,
        digits: Option<u64>,
        to: Type,
    ) -> Result<Expr> {
        let units = fields.map_or("YEAR TO SECOND".into(), |fields| fields.to_string());
        let (first, last) = units.split_once(" TO ").unwrap_or((&units, &units));
        match (value, qualifier(first, last, digits)) {
            (Bound::Unknown(Unknown::Quoted(amount, _)), Some(qualifier)) => {
                read_interval(&amount, qualifier)
            }
            (value, _) if fields.is_none() || value == Bound::Unknown(Unknown::Null) => {
                self.coerce(value, to, Context::Explicit)
            }
            _ => Err(unsupported(format!("a cast to INTERVAL {units} of what is not a constant"))),
        }
    }
}

/// Its type is the first of `integer`, `bigint` and `numeric` that holds it.
pub(super) fn number(digits: &str) -> Result<Expr> {
    Ok(match (digits.parse::<i32>(), digits.parse::<i64>()) {
        (Ok(small), _) => constant(small, Type::INT4),
        (_, Ok(large)) => constant(large, Type::INT8),
        _ if digits.contains('_') => {
            return Err(
                Code::Syntax.error(format!("trailing junk after numeric literal at or near \"{digits}\""))
            );
        }
        _ => constant(literals::exact(digits)?, Type::NUMERIC),
    })
}

/// A minus is a part of the number that it stands before, so that `-2147483648` is an integer.
pub(super) fn signed_number(expr: &ast::Expr) -> Option<String> {
    match bare(expr) {
        ast::Expr::Value(ast::ValueWithSpan { value: Value::Number(digits, _), .. }) => Some(digits.clone()),
        ast::Expr::UnaryOp { op: UnaryOperator::Minus, expr } => {
            let digits = signed_number(expr)?;
            Some(digits.strip_prefix('-').map_or_else(|| format!("-{digits}"), String::from))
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

fn read_interval(written: &str, qualifier: Qualifier) -> Result<Expr> {
    let value = exactly(literals::interval(written, qualifier)?)?;
    Ok(constant(ScalarValue::IntervalMonthDayNano(Some(value)), Type::INTERVAL))
}
