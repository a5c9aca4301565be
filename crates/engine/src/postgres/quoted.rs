//! A quoted number is a number where the other arms of a CASE or a UNION are. DataFusion would make them text.

use std::sync::Arc;

use arrow::datatypes::{DECIMAL128_MAX_PRECISION, DataType};
use datafusion::common::tree_node::Transformed;
use datafusion::error::Result;
use datafusion::logical_expr::{Expr, LogicalPlan, Projection, Union, cast};
use datafusion::scalar::ScalarValue;

/// A parameter is a `Utf8View`, and stays text: its statement was described without its value.
fn quoted_number(expr: &Expr) -> Option<&str> {
    match expr {
        Expr::Alias(alias) => quoted_number(&alias.expr),
        Expr::Literal(ScalarValue::Utf8(Some(text)), _) => {
            Some(text.trim()).filter(|text| text.parse::<f64>().is_ok())
        }
        _ => None,
    }
}

/// For each arm that is a quoted number, its replacement. There are none if any other arm is text.
pub(super) fn as_numbers(arms: &[Option<&Expr>], kinds: &[DataType]) -> Vec<(usize, Expr)> {
    let quoted = |arm: usize| arms[arm].and_then(quoted_number);
    let others = || (0..arms.len()).filter(|arm| quoted(*arm).is_none()).map(|arm| &kinds[arm]);
    let widest = others().max_by_key(|kind| (kind.is_floating(), kind.is_decimal(), kind.primitive_width()));
    let Some(kind) = widest.filter(|kind| kind.is_numeric()) else { return Vec::new() };
    if !others().all(|kind| kind.is_numeric() || kind.is_null()) {
        return Vec::new();
    }
    let number = |text: &str| {
        let own = match kind {
            // It keeps all its digits.
            DataType::Decimal128(_, scale) => {
                let most = usize::from(DECIMAL128_MAX_PRECISION);
                let (mantissa, exponent) = text.split_once(['e', 'E']).unwrap_or((text, "0"));
                let (whole, fraction) = mantissa.split_once('.').unwrap_or((mantissa, ""));
                let shift = exponent.parse().unwrap_or(0);
                let scale = fraction.len().saturating_sub_signed(shift).max(*scale as usize).min(most);
                let digits = whole.len().saturating_add_signed(shift).saturating_add(scale).clamp(1, most);
                DataType::Decimal128(digits as u8, scale as i8)
            }
            other => other.clone(),
        };
        let quoted = Expr::Literal(text.into(), None);
        // Arrow reads an exponent only into a float.
        let has_exponent = own.is_decimal() && text.contains(['e', 'E']);
        cast(if has_exponent { cast(quoted, DataType::Float64) } else { quoted }, own)
    };
    (0..arms.len()).filter_map(|arm| Some((arm, number(quoted(arm)?)))).collect()
}

pub(super) fn in_union(plan: LogicalPlan) -> Result<Transformed<LogicalPlan>> {
    let LogicalPlan::Union(union) = &plan else { return Ok(Transformed::no(plan)) };
    let (mut arms, mut changed) = (union.inputs.clone(), false);
    for column in 0..union.schema.fields().len() {
        let kinds: Vec<_> = arms.iter().map(|arm| arm.schema().field(column).data_type().clone()).collect();
        let values: Vec<_> = arms.iter().map(|arm| select_list(arm).map(|list| &list.expr[column])).collect();
        for (arm, number) in as_numbers(&values, &kinds) {
            let Some(Projection { mut expr, input, schema, .. }) = select_list(&arms[arm]).cloned() else {
                continue;
            };
            let (table, field) = schema.qualified_field(column);
            expr[column] = number.alias_qualified(table.cloned(), field.name());
            arms[arm] = Arc::new(LogicalPlan::Projection(Projection::try_new(expr, input)?));
            changed = true;
        }
    }
    if !changed {
        return Ok(Transformed::no(plan));
    }
    Ok(Transformed::yes(LogicalPlan::Union(Union::try_new_with_loose_types(arms)?)))
}

fn select_list(arm: &LogicalPlan) -> Option<&Projection> {
    if let LogicalPlan::Projection(list) = arm { Some(list) } else { None }
}
