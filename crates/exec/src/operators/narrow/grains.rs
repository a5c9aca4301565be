//! How finely an expression reads its columns: `date_trunc('month', at)` is the same for all of a month.

use arrow::datatypes::{DataType, Schema, TimeUnit};
use berth_columns::Grain;
use berth_sql::functions::datetime::extract::EXACT;
use berth_sql::functions::period_of_part;
use berth_sql::functions::text::templates::period_of_template;
use berth_sql::literals::Unit;
use berth_types::UTC;
use datafusion::physical_expr::ScalarFunctionExpr;
use datafusion::physical_expr::expressions::{CastExpr, Column, IsNotNullExpr, IsNullExpr, Literal};

use crate::operators::Expr;
use crate::operators::fast_paths::bare;

/// Makes the `grains` of the columns as fine as `expr` needs, if its own value is read as finely as `wanted`.
pub(in crate::operators) fn refine(grains: &mut [Grain], expr: &Expr, wanted: Grain, schema: &Schema) {
    let expr = bare(expr);
    let is_time = |kind: &DataType| *kind == DataType::Date32 || is_timestamp(kind);
    let gives_time = |expr: &Expr| expr.data_type(schema).is_ok_and(|kind| is_time(&kind));
    if let Some(column) = expr.downcast_ref::<Column>() {
        grains[column.index()] = grains[column.index()].min(wanted);
    } else if let Some(cast) = expr.downcast_ref::<CastExpr>()
        && is_time(cast.cast_type())
        && gives_time(cast.expr())
    {
        let own = if *cast.cast_type() == DataType::Date32 { Grain::Day } else { Grain::Exact };
        refine(grains, cast.expr(), if wanted == Grain::Presence { own } else { wanted.max(own) }, schema);
    } else if let Some((time, unit)) =
        expr.downcast_ref().and_then(period).filter(|(time, _)| gives_time(time))
    {
        let grain = match unit {
            Unit::Microsecond | Unit::Millisecond | Unit::Second => Grain::Exact,
            Unit::Minute => Grain::Minute,
            Unit::Hour => Grain::Hour,
            Unit::Day | Unit::Week => Grain::Day,
            Unit::Month | Unit::Quarter => Grain::Month,
            Unit::Year | Unit::Decade | Unit::Century | Unit::Millennium => Grain::Year,
        };
        refine(grains, time, grain, schema);
    } else {
        let grain = if expr.is::<IsNullExpr>() || expr.is::<IsNotNullExpr>() {
            Grain::Presence
        } else {
            Grain::Exact
        };
        expr.children().into_iter().for_each(|operand| refine(grains, operand, grain, schema));
    }
}

/// Its only argument that is no constant, and a period of that within which it has one value.
fn period(call: &ScalarFunctionExpr) -> Option<(&Expr, Unit)> {
    match (call.name(), call.args()) {
        ("date_trunc", [unit, time]) => Some((time, Unit::named(text(unit)?)?)),
        ("date_part" | EXACT, [part, time]) => Some((time, period_of_part(text(part)?)?)),
        ("to_char", [time, template]) => Some((time, period_of_template(text(template)?)?)),
        _ => None,
    }
}

pub(super) fn text(constant: &Expr) -> Option<&str> {
    constant.downcast_ref::<Literal>()?.value().try_as_str()?
}

/// In UTC or in no zone, so that a cast between two keeps the number.
pub(in crate::operators) fn is_timestamp(kind: &DataType) -> bool {
    matches!(kind, DataType::Timestamp(TimeUnit::Microsecond, zone) if zone.as_deref().is_none_or(|zone| zone == UTC))
}
