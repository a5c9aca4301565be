//! Which of a rollup's rows a query's conditions select, and which rows of the table must be read besides.
//!
//! A range of time seldom begins and ends with a period. Its *ragged ends* come from the table:
//!
//! ```text
//!  asked for        ├───────────────────────────────┤
//!  periods     │ January │ February │ March │ April │ May │
//!  read from        │rows│      the rollup          │
//! ```

use std::ops::Bound::{Excluded, Included, Unbounded};

use arrow::datatypes::DataType;
use berth_sql::literals::calendar::DAY_US;
use berth_types::{ColumnRange, Value};
use datafusion::common::ScalarValue;
use datafusion::logical_expr::utils::split_binary;
use datafusion::logical_expr::{Expr, Operator, binary_expr};

use crate::prune;
use crate::rollups::matching::{Lack, Matcher, is_same};
use crate::rollups::period::time_literal;
use crate::rollups::rollup::Key;
use crate::tree::conditions::membership;
use crate::tree::{Col, Columns, Scan};

pub struct Selection {
    /// Over the rollup's columns.
    pub stored: Vec<Expr>,
    /// Selects the same rows of the table.
    pub rows: Vec<Expr>,
    /// The other rows of the table that the query wants. No row is in two of them.
    pub ragged_ends: Vec<Vec<Expr>>,
}

pub fn select(matcher: &Matcher, scan: &Scan, conditions: &[Expr]) -> Result<Selection, Lack> {
    let (filters, columns) = (&matcher.rollup.filters, &*matcher.columns);
    if let Some(filter) = filters.iter().find(|filter| !implies(conditions, filter, scan, columns)) {
        return Err(format!("it has only the rows where {}", columns.show(filter)));
    }
    let mut selection = Selection { stored: Vec::new(), rows: conditions.to_vec(), ragged_ends: Vec::new() };
    let mut others = Vec::new();
    for condition in conditions.iter().filter(|condition| !implies(filters, condition, scan, columns)) {
        match matcher.over_keys(condition) {
            Ok(condition) => selection.stored.push(condition),
            Err(lack) if exact_range(condition, scan, columns).is_none() => return Err(lack),
            Err(lack) => {
                let column = Col::used_by([condition]).pop_first();
                let has_period =
                    |key: &Key| matches!(key, Key::Period(period) if Some(period.column) == column);
                if !matcher.rollup.keys.iter().any(has_period) {
                    return Err(lack);
                }
                others.push(condition.clone());
            }
        }
    }
    for range in prune::enforce(scan, &others, columns).0.ranges {
        let name = &scan.state.table.columns[range.column].name;
        let lack = || format!("the range of {name} holds none of its periods whole");
        selection.keep_whole_periods(matcher, scan, &range).ok_or_else(lack)?;
    }
    Ok(selection)
}

impl Selection {
    fn keep_whole_periods(&mut self, matcher: &Matcher, scan: &Scan, range: &ColumnRange) -> Option<()> {
        let &(column, _) = scan.columns.iter().find(|(_, position)| *position == range.column)?;
        let keys = matcher.rollup.keys.iter().zip(matcher.stored);
        let (period, &key) = keys.into_iter().find_map(|(key, stored)| match key {
            Key::Period(period) if period.column == column => Some((period, stored)),
            _ => None,
        })?;
        let (kind, key_kind) = (matcher.columns.kind(column), matcher.columns.kind(key));
        let step_us = if *kind == DataType::Date32 { DAY_US } else { 1 };
        // The first value that is in the range, and the first after it.
        let first = |bound: &_, is_low: bool| match bound {
            Unbounded => Some(None),
            Included(Value::Number(value)) | Excluded(Value::Number(value)) => {
                let is_next = matches!(bound, Excluded(_)) == is_low;
                let us = i64::try_from(value + i128::from(is_next)).ok()?.checked_mul(step_us)?;
                Some(Some((us, period.boundary(us, is_low)?)))
            }
            _ => None,
        };
        let (low, high) = (first(&range.low, true)?, first(&range.high, false)?);
        if low.zip(high).is_some_and(|((_, low), (_, high))| low.column_us >= high.column_us) {
            return None;
        }
        for (end, inside, outside) in
            [(low, Operator::GtEq, Operator::Lt), (high, Operator::Lt, Operator::GtEq)]
        {
            let Some((asked_us, boundary)) = end else { continue };
            let compared = |column: Col, operator, us, kind| {
                Some(binary_expr(column.expr(), operator, time_literal(us, kind)?))
            };
            if boundary.column_us != asked_us {
                let beyond = compared(column, outside, boundary.column_us, kind)?;
                self.ragged_ends.push([&self.rows[..], &[beyond]].concat());
                self.rows.push(compared(column, inside, boundary.column_us, kind)?);
            }
            self.stored.push(compared(key, inside, boundary.local_us, key_kind)?);
        }
        Some(())
    }
}

/// The range of one column in which `condition` is true, and outside which it is not.
pub fn exact_range(condition: &Expr, scan: &Scan, columns: &Columns) -> Option<ColumnRange> {
    let (mut narrowed, loose) = prune::enforce(scan, std::slice::from_ref(condition), columns);
    narrowed.ranges.pop().filter(|_| loose.is_empty())
}

/// Whether every row that passes all of `known` passes `condition`. It may say no where it could say yes.
fn implies(known: &[Expr], condition: &Expr, scan: &Scan, columns: &Columns) -> bool {
    if known.iter().any(|known| is_same(known, condition)) {
        return true;
    }
    let ranges = |conditions: &[Expr]| prune::enforce(scan, conditions, columns).0.ranges;
    if let Expr::IsNotNull(value) = condition {
        let position = scan.columns.iter().find(|(column, _)| Col::of(value) == Some(*column));
        return position.is_some_and(|&(_, position)| {
            !scan.state.table.columns[position].nullable
                || ranges(known).iter().any(|range| range.column == position)
        });
    }
    let is_within = |range: ColumnRange| {
        let own = |ranges: Vec<ColumnRange>| ranges.into_iter().find(|other| other.column == range.column);
        own(ranges(known)) == own(ranges(&[known, std::slice::from_ref(condition)].concat()))
    };
    let is_among = |(subject, allowed): (&Expr, Vec<_>)| {
        let mut lists = known.iter().filter_map(alternatives);
        lists.any(|(other, values)| {
            is_same(other, subject) && values.iter().all(|value| allowed.contains(value))
        })
    };
    exact_range(condition, scan, columns).is_some_and(is_within)
        || alternatives(condition).is_some_and(is_among)
}

/// Reads `condition` as `subject IN (constants)`, also where it is written with OR.
fn alternatives(condition: &Expr) -> Option<(&Expr, Vec<&ScalarValue>)> {
    let mut lists = split_binary(condition, Operator::Or).into_iter().map(membership);
    let (subject, mut all) = lists.next()??;
    for list in lists {
        all.extend(list.filter(|(other, _)| is_same(other, subject))?.1);
    }
    Some((subject, all))
}
