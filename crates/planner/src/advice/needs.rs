//! What one dashboard would be served by.
//!
//! Its constants may differ from run to run. So a column that it compares with one becomes a key of the rollup, and not a
//! filter, and a range of time becomes a key of periods short enough for the range to hold several. A threshold that
//! has never varied, such as `total >= 100`, is a key itself: its column would have too many values.

use std::ops::Bound::{Excluded, Included};

use berth_sql::functions::text::quoting::identifier;
use berth_sql::literals::Unit;
use berth_sql::literals::calendar::DAY_US;
use berth_types::{ColumnRange, ColumnType, Value};
use datafusion::common::tree_node::TreeNode;
use datafusion::logical_expr::{Case, Expr};

use super::Sample;
use crate::submitted::Printer;
use crate::tree::conditions::membership;
use crate::tree::{Col, Columns, Node, Op, Scan};
use crate::views::{Function, Key, Measure, Period, Region, Rollup, exact_range};

/// The ragged ends of a range are then a fifth of it on average.
const PERIODS_IN_RANGE_MIN: f64 = 5.0;
const UNITS_IN_DAYS: [(Unit, f64); 3] = [(Unit::Month, 30.5), (Unit::Day, 1.0), (Unit::Hour, 1.0 / 24.0)];
/// What an index leads to: a row group is read whole, or a whole bucket if that is smaller.
const ROW_GROUP_ROWS: f64 = 32_768.0;
const INDEX_SPARES_MIN: f64 = 0.5;
const SQL_BYTES_MAX: usize = 1000;

#[derive(Default)]
pub struct Needs {
    pub rollups: Vec<RollupNeed>,
    pub indexes: Vec<IndexNeed>,
}

pub struct RollupNeed {
    pub sample: usize,
    pub table: String,
    /// Over the table's columns, which are numbered by their positions.
    pub keys: Vec<Key>,
    /// As SQL.
    pub measures: Vec<String>,
    /// What reading the table's rows has cost.
    pub cpu_us: f64,
}

pub struct IndexNeed {
    pub sample: usize,
    pub table: String,
    pub column: usize,
    pub saved_us: f64,
}

impl Needs {
    pub fn add(&mut self, position: usize, sample: &Sample, tree: &Node, columns: &Columns) {
        let all_rows = rows_read(tree).max(1.0);
        let cpu_us = |scan: &Scan| sample.cpu_us as f64 * scan.rows_read() / all_rows;
        for node in tree.nodes() {
            let regions = Region::all(node, &|_| true);
            let largest = regions.iter().max_by(|a, b| a.scan.rows_read().total_cmp(&b.scan.rows_read()));
            if let Some(region) = largest
                && let Some((keys, measures)) = rollup(region, sample, columns)
            {
                let table = region.scan.state.table.name.clone();
                self.rollups.push(RollupNeed {
                    sample: position,
                    table,
                    keys,
                    measures,
                    cpu_us: cpu_us(&region.scan),
                });
            }
            if let Op::Filter(conditions) = &node.op
                && let Op::Scan(scan @ Scan { view: None, .. }) = &node.inputs[0].op
                && let Some((column, spared)) = best_index(scan, conditions, columns)
            {
                let table = scan.state.table.name.clone();
                self.indexes.push(IndexNeed {
                    sample: position,
                    table,
                    column,
                    saved_us: spared * cpu_us(scan),
                });
            }
        }
    }
}

pub fn rows_read(tree: &Node) -> f64 {
    tree.nodes().iter().map(|node| if let Op::Scan(scan) = &node.op { scan.rows_read() } else { 0.0 }).sum()
}

fn rollup(region: &Region, sample: &Sample, columns: &Columns) -> Option<(Vec<Key>, Vec<String>)> {
    let mut rollup = Rollup::answering(region, columns).ok()?;
    let position = |column: Col| region.scan.columns.iter().find(|own| own.0 == column).map(|own| own.1);
    for condition in &region.conditions {
        let has_constant = condition.exists(|part| Ok(part.as_literal().is_some())).unwrap_or(true);
        let is_fixed_threshold = !sample.has_varied && membership(condition).is_none();
        let used = Col::used_by([condition]);
        let period = exact_range(condition, &region.scan, columns)
            .and_then(|range| period_for(*used.first()?, range.column, region, &rollup, sample));
        match period {
            Some(period) => rollup.add_key(Key::Period(period)),
            None if (!has_constant || is_fixed_threshold) && !matches!(condition, Expr::Not(_)) => {
                rollup.add_key(Key::Value(condition.clone()))
            }
            None => used.into_iter().for_each(|column| rollup.add_key(Key::Value(column.expr()))),
        }
    }
    let rollup = rollup.mapped(|column| Col::numbered(position(column).expect("it is the scan's")));
    let mut name = |column: Col| identifier(&region.scan.state.table.columns[column.number()].name);
    let measures: Vec<_> =
        rollup.measures.iter().map(|each| measure_sql(each, &mut name)).collect::<Option<_>>()?;
    let keys: Vec<_> =
        rollup.keys.iter().map(|key| key_sql(key, &region.scan.state.table)).collect::<Option<_>>()?;
    keys.iter().chain(&measures).all(|sql| sql.len() <= SQL_BYTES_MAX).then_some((rollup.keys, measures))
}

/// For a column of times that the region has a range of.
fn period_for(
    column: Col,
    position: usize,
    region: &Region,
    rollup: &Rollup,
    sample: &Sample,
) -> Option<Period> {
    let state = &region.scan.state;
    let kind = state.table.columns[position].kind;
    let in_days = match kind {
        ColumnType::Date => 1.0,
        ColumnType::Timestamp | ColumnType::TimestampTz => DAY_US as f64,
        _ => return None,
    };
    let ColumnRange { low, high, .. } = region.scan.ranges.iter().find(|range| range.column == position)?;
    let [low, high] = [low, high].map(|end| match end {
        Included(Value::Number(value)) | Excluded(Value::Number(value)) => Some(*value as f64),
        _ => None,
    });
    let (least, greatest) = state.columns.get(position)?.range?;
    let days = (high.map_or(greatest, |high| high.min(greatest)) - low.map_or(least, |low| low.max(least)))
        / in_days;
    let grouped = rollup.keys.iter().find_map(|key| match key {
        Key::Period(period) if period.column == column => Some(period.zone.clone()),
        _ => None,
    });
    let is_zoned = kind == ColumnType::TimestampTz && !sample.zone.is_utc();
    let zone = grouped
        .unwrap_or_else(|| Period::zone_named(&format!(":{}", sample.zone.name())).filter(|_| is_zoned));
    let periods = UNITS_IN_DAYS.map(|(unit, length)| (Period { column, zone: zone.clone(), unit }, length));
    let suits = |(period, length): &(Period, f64)| {
        let is_boundary = |end: &f64| {
            let us = (*end / in_days * DAY_US as f64).round() as i64;
            period.boundary(us, true).is_some_and(|boundary| boundary.column_us == us)
        };
        days >= PERIODS_IN_RANGE_MIN * length
            || days >= 2.0 * length && low.iter().chain(&high).all(is_boundary)
    };
    let (period, _) = periods.iter().find(|each| suits(each)).unwrap_or(&periods[periods.len() - 1]);
    (kind != ColumnType::Date || period.unit > Unit::Day).then(|| period.clone())
}

pub fn name_sql(table: &berth_types::Table) -> String {
    let schema = table.schema.iter().map(|schema| format!("{}.", identifier(schema)));
    schema.chain([identifier(table.local_name())]).collect()
}

/// It means the same in any session's time zone.
pub fn key_sql(key: &Key, table: &berth_types::Table) -> Option<String> {
    let mut name = |column: Col| identifier(&table.columns[column.number()].name);
    match key {
        Key::Value(value) => Printer(&mut name).sql(value).ok(),
        Key::Period(period) => {
            let clock = match (&period.zone, table.columns[period.column.number()].kind) {
                (Some(zone), _) => format!(" AT TIME ZONE '{}'", zone.replace('\'', "''")),
                (None, ColumnType::TimestampTz) => " AT TIME ZONE 'UTC'".to_owned(),
                (None, ColumnType::Date) => "::timestamp".to_owned(),
                (None, _) => String::new(),
            };
            Some(format!("date_trunc('{}', {}{clock})", period.unit_name(), name(period.column)))
        }
    }
}

fn measure_sql(measure: &Measure, name: &mut dyn FnMut(Col) -> String) -> Option<String> {
    let (argument, filter) = match &measure.argument {
        Expr::Case(Case { expr: None, when_then_expr, else_expr: None })
            if let [(when, then)] = &when_then_expr[..] =>
        {
            (&**then, format!(" FILTER (WHERE {})", Printer(name).sql(when).ok()?))
        }
        argument => (argument, String::new()),
    };
    let counts_rows = measure.function == Function::Count && *argument == Measure::rows().argument;
    let argument = if counts_rows { "*".to_owned() } else { Printer(name).sql(argument).ok()? };
    Some(format!("{}({argument}){filter}", measure.function.name()))
}

/// The column, and the fraction of the scan's rows that an index on it would spare.
fn best_index(scan: &Scan, conditions: &[Expr], columns: &Columns) -> Option<(usize, f64)> {
    let (state, table) = (&scan.state, &scan.state.table);
    let spared = |condition: &Expr| {
        let (subject, values) = membership(condition)?;
        let column = columns.unchanged(subject)?;
        let &(_, position) = scan.columns.iter().find(|own| own.0 == column)?;
        let is_served = table.sort_by.first() == Some(&position)
            || table.indexes.iter().any(|index| index.columns[0] == position);
        let distinct = state.columns.get(position)?.distinct.max(1) as f64;
        let is_bucket_key =
            matches!(&table.layout, berth_types::Layout::Bucketed { key, .. } if *key == [position]);
        let found_rows = values.len() as f64 * scan.rows_read() / distinct;
        let group_rows = ROW_GROUP_ROWS.min(state.rows as f64 / state.buckets.len() as f64);
        let spared = 1.0 - found_rows * group_rows / scan.rows_read().max(1.0);
        let can_be_indexed =
            !table.columns[position].kind.arrow().is_floating() && scan.rows_read() > 2.0 * group_rows;
        (can_be_indexed && !is_served && !is_bucket_key && spared >= INDEX_SPARES_MIN)
            .then_some((position, spared))
    };
    conditions.iter().filter_map(spared).max_by(|a, b| a.1.total_cmp(&b.1))
}
