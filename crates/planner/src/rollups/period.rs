//! Keys that are periods of time, such as the day or the month of a timestamp.
//!
//! A *clock* is a column's local time: its own value, or its value in a time zone. A rollup stores the start of each
//! period by that clock. Whatever is the same for all times of a period, such as its year, is computed from the start.

use arrow::datatypes::DataType;
use berth_sql::functions::{period_around, period_of_part};
use berth_sql::literals::calendar::DAY_US;
use berth_sql::literals::{Unit, Zone};
use berth_sql::session::SESSION;
use berth_types::ColumnType;
use datafusion::common::ScalarValue;
use datafusion::logical_expr::{Expr, cast, lit};

use crate::tree::{Col, Columns};

/// So many periods are passed over in search of one whose start is not near a change of the clocks.
const BOUNDARIES_TRIED_MAX: usize = 4;

#[derive(Debug, Clone, PartialEq)]
pub struct Period {
    pub column: Col,
    /// As `timezone` takes it.
    pub zone: Option<String>,
    pub unit: Unit,
}

/// The start of a period.
#[derive(Debug, Clone, Copy)]
pub struct Boundary {
    /// The rows of this period and of later ones are exactly those whose column is at least this.
    pub column_us: i64,
    pub local_us: i64,
}

impl Period {
    /// The period that `expr` rounds a clock down to, and the clock.
    pub fn rounded_by<'e>(expr: &'e Expr, columns: &Columns) -> Option<(Period, &'e Expr)> {
        let (unit, clock) = match expr {
            Expr::Cast(cast) if *cast.field.data_type() == DataType::Date32 => (Unit::Day, &*cast.expr),
            Expr::ScalarFunction(call)
                if let ("date_trunc", [unit, clock]) = (call.name(), &call.args[..]) =>
            {
                (Unit::named(text(unit)?)?, clock)
            }
            _ => return None,
        };
        Some((Period::of_clock(clock, unit, columns)?, clock))
    }

    /// The longest period within which `expr` does not change, and its clock.
    pub fn needed_by<'e>(expr: &'e Expr, columns: &Columns) -> Option<(Period, &'e Expr)> {
        let (unit, clock) = match expr {
            Expr::IsNull(clock) | Expr::IsNotNull(clock) => (Unit::Millennium, &**clock),
            Expr::ScalarFunction(call)
                if let ("date_part", [part, clock]) = (call.name(), &call.args[..]) =>
            {
                (period_of_part(text(part)?)?, clock)
            }
            Expr::ScalarFunction(call)
                if let ("to_char", [clock, template]) = (call.name(), &call.args[..]) =>
            {
                (period_of_template(text(template)?)?, clock)
            }
            _ => return Period::rounded_by(expr, columns),
        };
        Some((Period::of_clock(clock, unit, columns)?, clock))
    }

    fn of_clock(clock: &Expr, unit: Unit, columns: &Columns) -> Option<Period> {
        let (time, zone) = match columns.uncast(clock) {
            local @ Expr::ScalarFunction(call)
                if let ("timezone", [zone, time]) = (call.name(), &call.args[..]) =>
            {
                let is_local = columns.kind_of(local)? == ColumnType::Timestamp.arrow();
                (time, Period::zone_named(text(zone).filter(|_| is_local)?))
            }
            other => (other, None),
        };
        let column = columns.unchanged(time)?;
        let kind = ColumnType::from_arrow(columns.kind(column))?;
        let is_time = matches!(kind, ColumnType::Timestamp | ColumnType::TimestampTz);
        (is_time || kind == ColumnType::Date && zone.is_none() && unit > Unit::Day).then_some(Period {
            column,
            zone,
            unit,
        })
    }

    /// One spelling for the names that mean one zone, and None for UTC.
    pub fn zone_named(name: &str) -> Option<String> {
        match Zone::named(name) {
            Ok(zone) if zone.is_utc() => None,
            // No abbreviation has a slash, so no colon is needed to tell the two apart.
            Ok(zone) if zone.name().contains('/') => Some(zone.name().to_owned()),
            _ => Some(name.to_owned()),
        }
    }

    /// Whether each of these periods lies within one of `other`.
    pub fn refines(&self, other: &Period) -> bool {
        let (own, unit) = (self.unit, other.unit);
        (self.column, &self.zone) == (other.column, &other.zone)
            && (own == unit || own < unit && own != Unit::Week && own <= Unit::Year)
    }

    pub fn kind(&self) -> ColumnType {
        if self.unit < Unit::Day { ColumnType::Timestamp } else { ColumnType::Date }
    }

    /// The start of a row's period.
    pub fn start(&self, columns: &Columns) -> Expr {
        let call = |name: &str, arguments| SESSION.scalar_functions()[name].call(arguments);
        let column = self.column.expr();
        let clock = match &self.zone {
            Some(zone) => {
                let instant = columns.cast(column, &ColumnType::TimestampTz.arrow());
                call("timezone", vec![lit(ScalarValue::Utf8View(Some(zone.clone()))), instant])
            }
            None => columns.cast(column, &ColumnType::Timestamp.arrow()),
        };
        match self.unit {
            Unit::Day => cast(clock, DataType::Date32),
            _ => columns.cast(call("date_trunc", vec![lit(self.unit_name()), clock]), &self.kind().arrow()),
        }
    }

    pub fn unit_name(&self) -> String {
        format!("{:?}", self.unit).to_lowercase()
    }

    /// The first boundary at or after a value of the column, or else the last at or before it.
    pub fn boundary(&self, column_us: i64, is_after: bool) -> Option<Boundary> {
        let zone = self.zone.as_deref().map_or(Ok(Zone::default()), Zone::named).ok()?;
        let (mut local_us, _) = period_around(self.unit, zone.local(column_us).ok()?)?;
        for _ in 0..BOUNDARIES_TRIED_MAX {
            let boundary = Boundary { column_us: zone.instant(local_us).ok()?, local_us };
            let is_beyond =
                if is_after { boundary.column_us >= column_us } else { boundary.column_us <= column_us };
            if is_beyond && zone.keeps_order_at(boundary.column_us) {
                return Some(boundary);
            }
            local_us = match is_after {
                true => period_around(self.unit, local_us)?.1,
                false => period_around(self.unit, local_us.checked_sub(1)?)?.0,
            };
        }
        None
    }
}

/// For `date_trunc` of a date, which gives an instant: the same of its local midnight, which no zone changes.
pub fn truncated_date(expr: &Expr, columns: &Columns) -> Option<Expr> {
    let Expr::ScalarFunction(call) = expr else { return None };
    match (call.name(), &call.args[..]) {
        ("date_trunc", [unit, Expr::Cast(midnight)])
            if columns.kind_of(&midnight.expr)? == DataType::Date32 =>
        {
            Some(
                call.func
                    .call(vec![unit.clone(), cast(*midnight.expr.clone(), ColumnType::Timestamp.arrow())]),
            )
        }
        _ => None,
    }
}

/// The same for a key, which outside UTC has its zone around it.
pub fn without_zone(key: &Expr, columns: &Columns) -> Option<Expr> {
    match key {
        Expr::ScalarFunction(call)
            if let ("timezone", [Expr::Literal(..), local]) = (call.name(), &call.args[..]) =>
        {
            truncated_date(local, columns)
        }
        _ => truncated_date(key, columns),
    }
}

/// A constant of a date or timestamp type.
pub fn time_literal(us: i64, kind: &DataType) -> Option<Expr> {
    Some(lit(match kind {
        DataType::Date32 => ScalarValue::Date32(Some(i32::try_from(us.div_euclid(DAY_US)).ok()?)),
        DataType::Timestamp(_, zone) => ScalarValue::TimestampMicrosecond(Some(us), zone.clone()),
        _ => return None,
    }))
}

fn text(constant: &Expr) -> Option<&str> {
    constant.as_literal()?.try_as_str()?
}

/// For a template of `to_char` that has only the commonest fields.
fn period_of_template(template: &str) -> Option<Unit> {
    let fields = template.split(['-', '/', '.', ' ']).filter(|field| !field.is_empty());
    let units = fields.map(|field| match field {
        "YYYY" | "YY" => Some(Unit::Year),
        "Q" => Some(Unit::Quarter),
        "MM" | "Mon" | "Month" => Some(Unit::Month),
        "DD" | "Dy" | "Day" => Some(Unit::Day),
        _ => None,
    });
    units.collect::<Option<Vec<_>>>()?.into_iter().min()
}
