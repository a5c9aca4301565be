//! Guesses at how many rows each operator gives. They choose between right plans; no answer rests on them.

mod filter;
mod join;
mod spread;

use std::ops::Bound;
use std::rc::Rc;

use arrow::datatypes::DataType;
use berth_sql::functions::aggregate::histogram::BIN;
use berth_sql::functions::number::bits::SHIFT_RIGHT;
use berth_sql::rules::compares;
use berth_types::{BucketSet, ColumnRange, ColumnType, Layout, Spread, Value};
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::logical_expr::expr::ScalarFunction;
use datafusion::logical_expr::{Case, Expr, LogicalPlan};

pub use filter::selectivity;
pub use join::{KeyPair, matches};

use self::spread::Uneven;
use crate::tree::{Aggregate, Col, Op, Scan, Tree, Window};

/// For table functions and recursive queries, of which nothing is known.
const UNKNOWN_ROWS: f64 = 1000.0;
/// The bins that a histogram usually fills.
const USUAL_BINS: f64 = 700.0;
const MICROSECONDS_IN_DAY: f64 = 86_400e6;

#[derive(Debug, Clone)]
pub struct Estimate {
    /// At least one.
    pub rows: f64,
    columns: Vec<(Col, Values)>,
    /// Only of a table's own rows.
    uneven: Vec<(Col, Rc<Uneven>)>,
}

/// What is known of one column's values.
#[derive(Debug, Clone, Copy)]
pub struct Values {
    pub distinct: f64,
    /// How many values these are drawn from. Unlike `distinct`, it does not shrink with the rows.
    pub domain: f64,
    /// The part of its table's rows that conditions on this column have left.
    pub kept: f64,
    /// Dates and timestamps are in days.
    pub range: Option<(f64, f64)>,
    pub null_fraction: f64,
    pub bytes: f64,
    /// The scan that they come from, named by its first column, and the rows of its table.
    pub origin: Option<(Col, f64)>,
}

impl Values {
    /// Rounded down to multiples of `step`.
    fn in_steps(self, step: f64) -> Values {
        let steps = self.range.map_or(f64::MAX, |(low, high)| ((high - low) / step).ceil() + 1.0);
        Values { distinct: self.distinct.min(steps), domain: self.domain.min(steps), ..self }
    }

    fn unknown(distinct: f64) -> Values {
        Values {
            distinct,
            domain: distinct,
            kept: 1.0,
            range: None,
            null_fraction: 0.0,
            bytes: 12.0,
            origin: None,
        }
    }
}

impl Estimate {
    pub fn of(op: &Op, inputs: &[Tree]) -> Estimate {
        let input = || inputs[0].estimate.clone();
        let estimate = match op {
            Op::Scan(scan) => Estimate::of_scan(scan),
            Op::Files(files) => Estimate { uneven: vec![], rows: files.table.rows as f64, columns: vec![] },
            Op::Filter(conditions) => input().filtered(conditions),
            Op::Barrier | Op::Guard(_) => input(),
            Op::Compute(values) => {
                let mut estimate = input();
                let added = values.iter().map(|(column, value)| (*column, inputs[0].estimate.value(value)));
                estimate.columns.extend(added);
                estimate
            }
            Op::Join(join) => Estimate::of_join(join, &inputs[0].estimate, &inputs[1].estimate),
            Op::Aggregate(aggregate) => inputs[0].estimate.aggregated(aggregate),
            Op::Sort { fetch: Some(fetch), .. } | Op::Limit { fetch: Some(fetch), .. } => {
                input().with_rows(inputs[0].rows().min(*fetch as f64))
            }
            Op::Window(window) => inputs[0].estimate.windowed(window),
            Op::Sort { .. } | Op::Limit { .. } | Op::Exchange { .. } => input(),
            Op::Union => Estimate::of_union(inputs),
            Op::Unnest { .. } => Estimate { uneven: Vec::new(), rows: inputs[0].rows() * 4.0, ..input() },
            Op::Opaque { plan, .. } => {
                let rows = match plan {
                    LogicalPlan::Values(values) => values.values.len() as f64,
                    LogicalPlan::EmptyRelation(_) => 1.0,
                    _ => UNKNOWN_ROWS,
                };
                Estimate { uneven: Vec::new(), rows, columns: vec![] }
            }
            Op::Shared(pairs) => inputs[0].estimate.renamed(pairs.iter().copied()),
        };
        let rows = estimate.rows;
        estimate.with_rows(rows)
    }

    /// Every node has a copy, so a long chain of joins must not carry all the columns that it has dropped. A rewrite may yet
    /// ask about the last few.
    pub(super) fn bounded_by(mut self, output: &[Col]) -> Estimate {
        const DROPPED_MAX: usize = 256;
        if self.columns.len() > output.len() + DROPPED_MAX {
            let output = super::ColSet::from_iter(output.iter().copied());
            self.columns.retain(|(column, _)| output.contains(column));
        }
        self.columns.shrink_to_fit();
        self
    }

    pub fn with_rows(self, rows: f64) -> Estimate {
        Estimate { rows: rows.clamp(1.0, 1e30), ..self }
    }

    pub fn column(&self, column: Col) -> Values {
        let known = self.columns.iter().find(|(other, _)| *other == column).map(|(_, values)| *values);
        let values = known.unwrap_or(Values::unknown(self.rows));
        Values { distinct: values.distinct.clamp(1.0, self.rows.max(1.0)), ..values }
    }

    fn uneven(&self, subject: &Expr) -> Option<&Uneven> {
        match subject {
            Expr::Cast(cast) if !cast.field.data_type().is_string() => self.uneven(&cast.expr),
            _ => {
                self.uneven.iter().find(|(column, _)| Col::of(subject) == Some(*column)).map(|(_, it)| &**it)
            }
        }
    }

    pub fn value(&self, expr: &Expr) -> Values {
        match expr {
            Expr::Cast(cast) if *cast.field.data_type() == DataType::Date32 => {
                self.value(&cast.expr).in_steps(1.0)
            }
            Expr::Cast(cast) => self.value(&cast.expr),
            Expr::ScalarFunction(call) if let Some(values) = self.calendar_value(call) => values,
            Expr::IsNull(_) | Expr::IsNotNull(_) | Expr::Like(_) | Expr::InList(_) | Expr::Not(_) => {
                Values::unknown(2.0)
            }
            Expr::BinaryExpr(test) if test.op.is_logic_operator() || compares(test.op) => {
                Values::unknown(2.0)
            }
            Expr::ScalarFunction(call) if let ("only_row", [_, value]) = (call.name(), &call.args[..]) => {
                self.value(value)
            }
            Expr::ScalarFunction(call) if let ("timezone", [_, time]) = (call.name(), &call.args[..]) => {
                self.value(time)
            }
            Expr::ScalarFunction(call)
                if call.name() == SHIFT_RIGHT.name
                    && let Some(bits @ 0.0..32.0) = call.args[1].as_literal().and_then(filter::number) =>
            {
                Values { range: None, origin: None, ..self.value(&call.args[0]).in_steps(bits.exp2()) }
            }
            Expr::ScalarFunction(call) if call.name() == BIN.name => {
                Values::unknown(self.combinations(expr).min(USUAL_BINS))
            }
            Expr::Case(case) => {
                let most = if expr.is_volatile() {
                    self.rows
                } else {
                    self.groups(&Vec::from_iter(Col::used_by([expr])))
                };
                let [distinct, domain] = self.of_branches(case).map(|count| count.min(most));
                Values { distinct, ..Values::unknown(domain) }
            }
            _ => match Col::of(expr) {
                Some(column) => self.column(column),
                None if expr.is_volatile() => Values::unknown(self.rows),
                None => Values::unknown(self.combinations(expr)),
            },
        }
    }

    /// How many values they are likely to give, and how many they could. None gives more than it has rows, so a top N with
    /// "others" has few.
    fn of_branches(&self, case: &Case) -> [f64; 2] {
        let (mut likely, mut possible, mut left) = (0.0, 0.0, 1.0);
        let mut add = |value: Option<&Expr>, part: f64| {
            let values = value.map_or(1.0, |value| self.value(value).distinct);
            (likely, possible) = (likely + values.min(part * self.rows).max(1.0), possible + values);
        };
        for (when, then) in &case.when_then_expr {
            // A condition's operands are looked at several times, which would add up in a deep nest.
            let is_flat = when.exists(|part| Ok(matches!(part, Expr::Case(_)))).is_ok_and(|found| !found);
            let part = (is_flat && case.expr.is_none()).then(|| selectivity(when, self));
            add(Some(then), left * part.unwrap_or(1.0));
            left *= 1.0 - part.unwrap_or(0.0);
        }
        add(case.else_expr.as_deref(), left);
        [likely, possible]
    }

    /// A function has no more values than its operands together, or than its columns.
    fn combinations(&self, function: &Expr) -> f64 {
        let mut of_parts = 1.0;
        let _ = function.apply(|part| {
            let is_known = !std::ptr::eq(part, function)
                && match part {
                    Expr::ScalarFunction(call) => {
                        matches!(call.name(), "date_part" | "date_trunc" | "to_char")
                    }
                    Expr::BinaryExpr(test) => compares(test.op),
                    _ => matches!(
                        part,
                        Expr::Column(_) | Expr::IsNull(_) | Expr::IsNotNull(_) | Expr::InList(_)
                    ),
                };
            of_parts *= if is_known { self.value(part).distinct } else { 1.0 };
            Ok(if is_known { TreeNodeRecursion::Jump } else { TreeNodeRecursion::Continue })
        });
        self.groups(&Vec::from_iter(Col::used_by([function]))).min(of_parts)
    }

    /// Dashboards group by these, and there are far fewer months than instants.
    fn calendar_value(&self, call: &ScalarFunction) -> Option<Values> {
        if let ("to_char", [instant, Expr::Literal(template, _)]) = (call.name(), &call.args[..]) {
            let template = template.try_as_str()??.to_ascii_uppercase();
            let fields = [
                ("SS", 1.0 / 86_400.0),
                ("MI", 1.0 / 1440.0),
                ("HH", 1.0 / 24.0),
                ("D", 1.0),
                ("W", 7.0),
                ("M", 30.0),
                ("Q", 91.0),
                ("Y", 365.0),
            ];
            let (_, days) = fields.into_iter().find(|(field, _)| template.contains(field))?;
            return Some(Values::unknown(self.value(instant).in_steps(days).distinct));
        }
        let [Expr::Literal(partition, _), instant] = call.args.as_slice() else { return None };
        let (days, in_cycle) = match partition.try_as_str()??.to_ascii_lowercase().as_str() {
            "minute" => (1.0 / 1440.0, 60.0),
            "hour" => (1.0 / 24.0, 24.0),
            "day" | "dow" | "isodow" => (1.0, 31.0),
            "week" => (7.0, 53.0),
            "month" => (30.0, 12.0),
            "quarter" => (91.0, 4.0),
            "year" => (365.0, f64::MAX),
            _ => return None,
        };
        let values = self.value(instant).in_steps(days);
        match call.name() {
            "date_trunc" => Some(values),
            "date_part" => Some(Values::unknown(values.distinct.min(in_cycle))),
            _ => None,
        }
    }

    /// How many different combinations of these columns there are.
    pub fn groups(&self, columns: &[Col]) -> f64 {
        // The columns of one table have no more combinations than it has rows.
        let mut tables: Vec<(Option<(Col, f64)>, f64)> = Vec::new();
        for values in columns.iter().map(|column| self.column(*column)) {
            match tables.iter_mut().find(|(origin, _)| origin.is_some() && *origin == values.origin) {
                Some((_, product)) => *product *= values.distinct,
                None => tables.push((values.origin, values.distinct)),
            }
        }
        let bounded =
            |(origin, product): (Option<(Col, f64)>, f64)| product.min(origin.map_or(product, |o| o.1));
        tables.into_iter().map(bounded).product::<f64>().clamp(1.0, self.rows)
    }

    /// Fixes the distinct counts at what today's rows allow, before something makes the rows more.
    fn settled(&self) -> impl Iterator<Item = (Col, Values)> {
        let settle = |values: Values| Values { distinct: values.distinct.min(self.rows), ..values };
        self.columns.iter().map(move |(column, values)| (*column, settle(*values)))
    }

    fn set(&mut self, column: Col, values: Values) {
        self.columns.retain(|(other, _)| *other != column);
        self.columns.push((column, values));
    }

    /// Every mention of a column.
    pub(super) fn columns_mut(&mut self) -> impl Iterator<Item = &mut Col> {
        let known = self.columns.iter_mut().flat_map(|(column, values)| {
            std::iter::once(column).chain(values.origin.as_mut().map(|(scan, _)| scan))
        });
        known.chain(self.uneven.iter_mut().map(|(column, _)| column))
    }

    fn renamed(&self, pairs: impl Iterator<Item = (Col, Col)>) -> Estimate {
        Estimate {
            uneven: Vec::new(),
            rows: self.rows,
            columns: pairs.map(|(new, old)| (new, self.column(old))).collect(),
        }
    }

    fn of_scan(scan: &Scan) -> Estimate {
        let state = &scan.state;
        let all = (state.rows as f64).max(1.0);
        let rows = scan.rows();
        let values = |(column, position): &(Col, usize)| {
            let kind = state.table.columns[*position].kind;
            let stats = state.columns.get(*position).cloned().unwrap_or_default();
            // The rows include those that an update has replaced, and a join to a key must not seem to multiply.
            let is_key = state.table.primary_key == [*position];
            let mut distinct =
                if stats.distinct == 0 || is_key { all } else { (stats.distinct as f64).min(all) };
            if let (Layout::Bucketed { key, buckets }, BucketSet::Only(read)) =
                (&state.table.layout, &scan.buckets)
                && *key == [*position]
            {
                // What these buckets hold beyond the mean is put down to the keys that were asked for.
                let read = (read.len() as f64).max(1.0);
                let excess = (rows - all * read / f64::from(*buckets)).max(0.0);
                distinct = (rows / (all / distinct + excess / read)).max(1.0);
            }
            let values = Values {
                distinct,
                domain: distinct,
                kept: 1.0,
                range: stats.range.map(|(low, high)| (low / unit(kind), high / unit(kind))),
                null_fraction: (stats.nulls as f64 / all).min(1.0),
                bytes: kind.arrow().primitive_width().unwrap_or(if kind == ColumnType::Text { 24 } else { 1 })
                    as f64,
                origin: Some((scan.columns[0].0, all)),
            };
            (*column, values)
        };
        let uneven = |(column, position): &(Col, usize)| {
            let spread = state
                .columns
                .get(*position)
                .map(|stats| &stats.spread)
                .filter(|it| **it != Spread::default())?;
            let concentration = if scan.is_bucketed_within(&[*column]) { all / rows.max(1.0) } else { 1.0 };
            let unit = unit(state.table.columns[*position].kind);
            Some((*column, Rc::new(Uneven { spread: spread.clone(), unit, concentration })))
        };
        Estimate {
            uneven: scan.columns.iter().filter_map(uneven).collect(),
            rows,
            columns: scan.columns.iter().map(values).collect(),
        }
    }

    fn aggregated(&self, aggregate: &Aggregate) -> Estimate {
        let rows = match &aggregate.sets {
            None => self.groups(&aggregate.groups),
            Some(sets) => {
                let set = |nulled: &Vec<bool>| {
                    let kept = aggregate.groups.iter().zip(nulled).filter(|(_, nulled)| !**nulled);
                    self.groups(&kept.map(|(column, _)| *column).collect::<Vec<_>>())
                };
                sets.nulled.iter().map(set).sum()
            }
        };
        let results = aggregate.calls.iter().map(|(column, call)| {
            let picked = match call {
                Expr::AggregateFunction(call) => self.picked(call.func.name(), &call.params.args),
                _ => None,
            };
            (*column, picked.unwrap_or(Values::unknown(rows)))
        });
        Estimate {
            uneven: Vec::new(),
            rows,
            columns: aggregate
                .groups
                .iter()
                .map(|group| (*group, self.column(*group)))
                .chain(results)
                .collect(),
        }
    }

    /// For a function that gives one of its argument's values.
    fn picked(&self, function: &str, arguments: &[Expr]) -> Option<Values> {
        let values = self.value(arguments.first()?);
        match function {
            "lag" | "lead" | "first_value" | "last_value" | "nth_value" => Some(values),
            // They crowd at one end of the range.
            "min" | "max" => Some(Values { range: None, ..values }),
            _ => None,
        }
    }

    fn windowed(&self, window: &Window) -> Estimate {
        let (mut estimate, partitions) = (self.clone(), self.groups(&window.partition));
        let size = self.rows / partitions;
        for (column, call) in &window.calls {
            let Expr::WindowFunction(call) = call else { continue };
            let values = match call.fun.name() {
                "row_number" | "rank" | "dense_rank" => {
                    Values { range: Some((1.0, size)), ..Values::unknown(size) }
                }
                "ntile" => {
                    Values::unknown(call.params.args[0].as_literal().and_then(filter::number).unwrap_or(size))
                }
                name if let Some(values) = self.picked(name, &call.params.args) => values,
                _ if window.order.is_empty() => Values::unknown(partitions),
                _ => continue,
            };
            estimate.set(*column, values);
        }
        estimate
    }

    fn of_union(arms: &[Tree]) -> Estimate {
        let merge = |a: Values, b: Values| {
            // A column of constants tells the arms apart. Other columns mostly share their values.
            let combine = |a: f64, b: f64| if a.min(b) <= 1.0 { a + b } else { a.max(b) };
            Values {
                distinct: combine(a.distinct, b.distinct),
                domain: combine(a.domain, b.domain),
                range: a.range.zip(b.range).map(|(a, b)| (a.0.min(b.0), a.1.max(b.1))),
                null_fraction: a.null_fraction.max(b.null_fraction),
                bytes: a.bytes,
                kept: 1.0,
                origin: None,
            }
        };
        let column = |column: &Col| {
            Some((*column, arms.iter().map(|arm| arm.estimate.column(*column)).reduce(merge)?))
        };
        let columns = arms[0].output.iter().filter_map(column).collect();
        Estimate { uneven: Vec::new(), rows: arms.iter().map(|arm| arm.rows()).sum(), columns }
    }
}

/// How many of the statistics' numbers make one of a range's.
fn unit(kind: ColumnType) -> f64 {
    if matches!(kind, ColumnType::Timestamp | ColumnType::TimestampTz) { MICROSECONDS_IN_DAY } else { 1.0 }
}

impl Scan {
    /// How much of a bucket is left to read once its order, its partitions and its indexes have ruled rows out.
    pub fn fraction_read(&self) -> f64 {
        /// An index leads to about this many rows for each one that matches.
        const ROWS_FOR_A_MATCH: f64 = 1024.0;
        let table = &self.state.table;
        let partition_by = table.partitioning.as_ref().map(|partitioning| partitioning.column);
        let fraction = |range: &ColumnRange| {
            let stats = self.state.columns.get(range.column)?;
            let one_value = 1.0 / stats.distinct.max(1) as f64;
            if [table.sort_by.first().copied(), partition_by].contains(&Some(range.column)) {
                return Some(self.part_of_span(range, stats.range?).max(one_value));
            }
            let is_indexed = table.indexes.iter().any(|index| index.columns[0] == range.column);
            (is_indexed && matches!(range.low, Bound::Included(_)) && range.low == range.high)
                .then_some(one_value * ROWS_FOR_A_MATCH)
        };
        self.ranges.iter().filter_map(fraction).fold(1.0, f64::min)
    }

    fn part_of_span(&self, range: &ColumnRange, (least, greatest): (f64, f64)) -> f64 {
        let unit = match self.state.table.columns[range.column].kind {
            ColumnType::Decimal { scale, .. } => 10f64.powi(i32::from(scale)),
            _ => 1.0,
        };
        let number = |bound: &Bound<Value>| match bound {
            Bound::Included(Value::Number(number)) | Bound::Excluded(Value::Number(number)) => {
                Some(*number as f64 / unit)
            }
            _ => None,
        };
        let width = number(&range.high).map_or(greatest, |high| high.min(greatest))
            - number(&range.low).map_or(least, |low| low.max(least));
        width / (greatest - least)
    }

    /// Those that it cannot skip.
    pub fn rows_read(&self) -> f64 {
        self.rows() * self.fraction_read()
    }

    /// The part of its rows that its largest bucket has.
    pub fn largest_bucket_fraction(&self) -> f64 {
        let largest = match &self.buckets {
            BucketSet::All => self.state.buckets.iter().map(|bucket| bucket.rows).max(),
            BucketSet::Only(buckets) => {
                buckets.iter().map(|bucket| self.state.buckets[*bucket as usize].rows).max()
            }
        };
        (largest.unwrap_or(0) as f64).max(1.0) / self.rows().max(1.0)
    }

    /// The rows of the buckets that it reads.
    pub fn rows(&self) -> f64 {
        match &self.buckets {
            BucketSet::All => self.state.rows as f64,
            BucketSet::Only(buckets) => {
                buckets.iter().map(|bucket| self.state.buckets[*bucket as usize].rows as f64).sum()
            }
        }
    }
}
