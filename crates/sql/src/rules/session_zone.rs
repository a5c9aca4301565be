//! Writes a session's time zone into the expressions that depend on it. DataFusion goes by the label on a
//! timestamp's type, which for us is always UTC.
//!
//! ```text
//! at::date                  timezone(':Europe/Oslo', at)::date
//! at + INTERVAL '1 day'     add_in_zone(at, INTERVAL '1 day', ':Europe/Oslo')
//! ```
//!
//! It runs after coercion, when every cast is written out. A session in UTC has its plan left as it is.

use arrow::datatypes::DataType;
use berth_types::{ColumnType, UTC};
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::common::{DFSchema, not_impl_err};
use datafusion::config::ConfigOptions;
use datafusion::error::Result;
use datafusion::logical_expr::expr::ScalarFunction;
use datafusion::logical_expr::{BinaryExpr, Cast, Expr, ExprSchemable, LogicalPlan, Operator, TryCast};
use datafusion::optimizer::AnalyzerRule;
use datafusion::scalar::ScalarValue;

use super::casts;
use crate::error::wrap;
use crate::functions::arrays::dimensions;
use crate::functions::datetime::extract::{EXACT, Part};
use crate::functions::datetime::intervals::{INTERVAL, is_interval};
use crate::functions::datetime::zone::{self, ADD, AT_ZONE, ITEMS_AT_ZONE, is_instant};
use crate::functions::scalar::Scalar;
use crate::functions::text::print::{AS_TEXT, ITEMS_AS_TEXT};
use crate::functions::text::reading;
use crate::literals::{Unit, Zone};
use crate::search::rewrite_node;

/// Makes the analyser that is given `config` work for a session in this zone.
pub fn set_time_zone(config: &mut ConfigOptions, zone: &Zone) {
    let is_plain = zone.is_utc() && zone.abbreviation(0) == "UTC";
    config.execution.time_zone = Some(if is_plain { UTC } else { zone.name() }.into());
}

pub(super) fn other_than_utc(config: &ConfigOptions) -> Result<Option<Zone>> {
    let name = config.execution.time_zone.as_deref().filter(|name| *name != UTC);
    name.map(Zone::of_session).transpose().map_err(wrap)
}

#[derive(Debug)]
pub struct SessionZone;

impl AnalyzerRule for SessionZone {
    fn name(&self) -> &str {
        "session_zone"
    }

    fn analyze(&self, plan: LogicalPlan, config: &ConfigOptions) -> Result<LogicalPlan> {
        let Some(zone) = other_than_utc(config)? else { return Ok(plan) };
        plan.transform_up_with_subqueries(|node| {
            rewrite_node(node, |expr, schema| {
                Rewriter { zone: &zone, schema }.expr(expr).map(Transformed::yes)
            })
        })
        .data()
    }
}

struct Rewriter<'a> {
    zone: &'a Zone,
    schema: &'a DFSchema,
}

/// Or an array or a row that has some.
fn has_instants(kind: &DataType) -> bool {
    match kind {
        DataType::List(item) => has_instants(item.data_type()),
        DataType::Struct(fields) => fields.iter().any(|field| has_instants(field.data_type())),
        other => is_instant(other),
    }
}

fn is_local(kind: &DataType) -> bool {
    match kind {
        DataType::List(item) => is_local(item.data_type()),
        other => matches!(other, DataType::Date32 | DataType::Timestamp(_, None) | DataType::Time64(_)),
    }
}

impl Rewriter<'_> {
    fn expr(&self, expr: Expr) -> Result<Expr> {
        match expr {
            Expr::Cast(Cast { expr, field }) => {
                let value = self.before_cast(*expr, field.data_type())?;
                if value.get_type(self.schema)? == *field.data_type() && field.data_type().is_temporal() {
                    return Ok(value);
                }
                Ok(Expr::Cast(Cast { expr: Box::new(value), field }))
            }
            Expr::TryCast(TryCast { expr, field }) => {
                let value = reading::read_or_null(*expr, field.data_type(), Some(self.zone), self.schema)?;
                Ok(Expr::TryCast(TryCast {
                    expr: Box::new(self.before_cast(value, field.data_type())?),
                    field,
                }))
            }
            Expr::BinaryExpr(sum @ BinaryExpr { op: Operator::Plus | Operator::Minus, .. }) => self.sum(sum),
            Expr::ScalarFunction(call) => self.call(call),
            other => Ok(other),
        }
    }

    /// A value whose cast to `to` is the same in any zone.
    fn before_cast(&self, value: Expr, to: &DataType) -> Result<Expr> {
        if let Some(now) = reading::relative(&value, to) {
            return self
                .before_cast(now.transform_up(|part| self.expr(part).map(Transformed::yes))?.data, to);
        }
        let from = value.get_type(self.schema)?;
        let crosses = has_instants(&from) && is_local(to) || is_local(&from) && has_instants(to);
        if crosses && dimensions(to).0 > 1 {
            not_impl_err!(
                "a cast between nested arrays of timestamptz and of dates or timestamps outside UTC"
            )
        } else if crosses && to.is_list() {
            let item = if has_instants(&from) { ColumnType::TimestampTz } else { ColumnType::Timestamp };
            let items = value.cast_to(&DataType::new_list(item.arrow(), true), self.schema)?;
            Ok(ITEMS_AT_ZONE.call(vec![items, zone::argument(self.zone)]))
        } else if crosses && *to == DataType::Date32 {
            self.local_day(value)
        } else if crosses {
            self.other_side(value)
        } else if has_instants(&from) && to.is_string() {
            self.zoned(AS_TEXT, vec![value])
        } else if has_instants(&from) && matches!(to, DataType::List(item) if item.data_type().is_string()) {
            self.zoned(ITEMS_AS_TEXT, vec![value])
        } else if has_instants(to) && !has_instants(&from) {
            casts::prepared(value, to, Some(self.zone), self.schema)
        } else {
            Ok(value)
        }
    }

    /// An instant's local time, or the instant of a local time or of a date's midnight.
    fn other_side(&self, time: Expr) -> Result<Expr> {
        let kind = if is_instant(&time.get_type(self.schema)?) {
            ColumnType::TimestampTz
        } else {
            ColumnType::Timestamp
        };
        Ok(AT_ZONE.call(vec![zone::argument(self.zone), time.cast_to(&kind.arrow(), self.schema)?]))
    }

    /// A local time on an instant's day. For a date's midnight that needs no zone, and so still matches scans and views.
    fn local_day(&self, instant: Expr) -> Result<Expr> {
        let is_midnight = |local: &Expr| match local {
            Expr::Cast(cast) => cast.expr.get_type(self.schema).is_ok_and(|kind| kind == DataType::Date32),
            Expr::ScalarFunction(call) => {
                let word = call.args.first().and_then(Expr::as_literal).and_then(ScalarValue::try_as_str);
                call.name() == "date_trunc" && word.flatten().and_then(Unit::named) >= Some(Unit::Day)
            }
            _ => false,
        };
        match &instant {
            Expr::ScalarFunction(call)
                if call.name() == AT_ZONE.name
                    && call.args[0] == zone::argument(self.zone)
                    && is_midnight(&call.args[1])
                    && !self.zone.has_skipped_a_day() =>
            {
                Ok(call.args[1].clone())
            }
            _ => self.other_side(instant),
        }
    }

    /// A call with the zone as its last argument.
    fn zoned(&self, function: Scalar, mut arguments: Vec<Expr>) -> Result<Expr> {
        if is_instant(&arguments[0].get_type(self.schema)?) {
            arguments[0] =
                std::mem::take(&mut arguments[0]).cast_to(&ColumnType::TimestampTz.arrow(), self.schema)?;
        }
        arguments.push(zone::argument(self.zone));
        Ok(function.call(arguments))
    }

    fn sum(&self, sum: BinaryExpr) -> Result<Expr> {
        let (left, right) = (sum.left.get_type(self.schema)?, sum.right.get_type(self.schema)?);
        let (instant, step, kind) = match sum {
            _ if is_instant(&left) && is_interval(&right) => (sum.left, sum.right, left),
            _ if is_interval(&left) && is_instant(&right) => (sum.right, sum.left, right),
            _ => return Ok(Expr::BinaryExpr(sum)),
        };
        // The days in a difference of timestamps are the calendar's too.
        let step = step.cast_to(&INTERVAL, self.schema)?;
        let step = if sum.op == Operator::Minus { -step } else { step };
        self.zoned(ADD, vec![*instant, step])?.cast_to(&kind, self.schema)
    }

    fn call(&self, mut call: ScalarFunction) -> Result<Expr> {
        let is_instant_at =
            |at: usize| call.args[at].get_type(self.schema).is_ok_and(|kind| has_instants(&kind));
        let word = call.args.first().and_then(Expr::as_literal).and_then(ScalarValue::try_as_str).flatten();
        match (call.name(), call.args.len()) {
            ("date_part" | EXACT, 2) if is_instant_at(1) => match word.and_then(Part::named) {
                Some(Part::Epoch) => {}
                Some(Part::Offset(_)) => call.args.push(zone::argument(self.zone)),
                _ => call.args[1] = self.other_side(std::mem::take(&mut call.args[1]))?,
            },
            // In this form, a comparison of it can become a range of the column.
            ("date_trunc", 2) if is_instant_at(1) && word.and_then(Unit::named) >= Some(Unit::Day) => {
                call.args[1] = self.local_day(std::mem::take(&mut call.args[1]))?;
                return self.other_side(Expr::ScalarFunction(call));
            }
            ("date_trunc", 2) | ("generate_series", 3) if is_instant_at(1) => {
                call.args.push(zone::argument(self.zone))
            }
            ("to_char" | "age", 2) | ("as_json", 1) if is_instant_at(0) => {
                call.args.push(zone::argument(self.zone))
            }
            ("array_to_string", 2..) if is_instant_at(0) => {
                call.args[0] = self.zoned(ITEMS_AS_TEXT, vec![std::mem::take(&mut call.args[0])])?;
            }
            _ => {}
        }
        Ok(Expr::ScalarFunction(call))
    }
}
