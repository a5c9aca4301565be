//! Tries the conditions on a date column on every day of its range, and names the days that pass instead.
//!
//! A year and a month, or the same week of two years, then become what a scan can skip by.

use std::ops::Bound::{Excluded, Included};
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, Date32Array, RecordBatch};
use berth_sql::session::SESSION;
use berth_types::{ColumnRange, ColumnType, Layout, Value};
use datafusion::common::{Column, DFSchema, ScalarValue};
use datafusion::logical_expr::utils::conjunction;
use datafusion::logical_expr::{Expr, lit};
use datafusion::physical_expr::create_physical_expr;

use super::ranges;
use crate::tree::conditions::membership;
use crate::tree::{Col, ColSet, Columns, Scan, substitute};

const TRIED_DAYS_MAX: i128 = 2000;
/// A list goes to every instance.
const LISTED_DAYS_MAX: usize = 128;

/// Conditions that pass the same rows.
pub fn spelt_out(scan: &Scan, mut conditions: Vec<Expr>, columns: &Columns) -> Vec<Expr> {
    let table = &scan.state.table;
    for &(column, position) in &scan.columns {
        let is_key = matches!(&table.layout, Layout::Bucketed { key, .. } if key.contains(&position));
        if table.columns[position].kind != ColumnType::Date || is_key {
            continue;
        }
        let is_own = |condition: &Expr| {
            !condition.is_volatile() && Col::used_by([condition]) == ColSet::from([column])
        };
        let own: Vec<Expr> = conditions.iter().filter(|condition| is_own(condition)).cloned().collect();
        let (narrowed, loose) = ranges::enforce(scan, &own, columns);
        if loose
            .iter()
            .all(|condition| membership(condition).is_some_and(|(subject, _)| Col::of(subject).is_some()))
        {
            continue;
        }
        let Some(days) = narrowed.ranges.first().and_then(|range| passing(range, own)) else { continue };
        let ([first, .., last] | [first @ last]) = days[..] else { continue };
        let date = |day: i32| lit(ScalarValue::Date32(Some(day)));
        let span = first.abs_diff(last) as usize + 1;
        let has_gaps = days.len() < span;
        if !has_gaps || days.len() <= LISTED_DAYS_MAX.min(span / 2) {
            conditions.retain(|condition| !is_own(condition));
            conditions.extend([column.expr().gt_eq(date(first)), column.expr().lt_eq(date(last))]);
            conditions
                .extend(has_gaps.then(|| column.expr().in_list(days.into_iter().map(date).collect(), false)));
        }
    }
    conditions
}

/// `None` if the range is too long, or a condition fails for some day.
fn passing(range: &ColumnRange, conditions: Vec<Expr>) -> Option<Vec<i32>> {
    let [first, last] = [&range.low, &range.high].map(|end| match end {
        Included(Value::Number(day)) | Excluded(Value::Number(day)) => i32::try_from(*day).ok(),
        _ => None,
    });
    let days = Some(first?..=last?)
        .filter(|days| i128::from(*days.end()) - i128::from(*days.start()) < TRIED_DAYS_MAX)?;
    let values: ArrayRef = Arc::new(Date32Array::from_iter_values(days.clone()));
    let rows = RecordBatch::try_from_iter([("day", values)]).ok()?;
    let condition = substitute(&conjunction(conditions)?, |_| Expr::Column(Column::new_unqualified("day")));
    let schema = DFSchema::try_from(rows.schema()).ok()?;
    let condition =
        create_physical_expr(&condition, &schema, SESSION.execution_props(), &Default::default()).ok()?;
    let passes = condition.evaluate(&rows).ok()?.into_array(rows.num_rows()).ok()?;
    Some(
        days.zip(passes.as_boolean_opt()?)
            .filter(|(_, passes)| *passes == Some(true))
            .map(|(day, _)| day)
            .collect(),
    )
}
