//! A query as data, from which both its SQL and its expected answer are made.

use std::ops::Range;

use crate::columns::{DIMENSIONS, Field};
use crate::values::{Format, WORDS};

/// Of the orders in a span of time that pass every filter.
pub(crate) struct Query {
    /// An end that is `i64::MIN` or `i64::MAX` is open.
    pub placed_s: Range<i64>,
    /// Empty for all of them.
    pub merchants: Vec<i64>,
    pub filters: Vec<Filter>,
    pub output: Output,
}

#[derive(Clone, Copy)]
pub(crate) enum Filter {
    Equals(Field, i64),
    AtLeast(Field, i64),
    IsPresent(Field),
    /// By the word's rank.
    Mentions(Field, usize),
    /// The order with this id, which the SQL names by its UUID: the second code.
    Order(i64, i64),
}

pub(crate) enum Output {
    /// In the order of their keys, or the `top` by their first measure. At most two keys.
    Groups { keys: Vec<Key>, measures: Vec<Measure>, top: Option<usize> },
    /// The orders with the highest values of a column that has no NULLs, and then with the highest ids.
    Top { fields: Vec<Field>, by: Field, limit: usize },
    /// The one order that passes, if any does.
    One { fields: Vec<Field> },
}

#[derive(Clone, Copy)]
pub(crate) enum Key {
    Field(Field),
    Hour,
    Day,
    Month,
}

#[derive(Clone, Copy)]
pub(crate) enum Measure {
    Count,
    CountIf(Filter),
    Sum(Field),
    Min(Field),
    Max(Field),
    /// At most one in a query.
    Distinct(Field),
}

impl Key {
    pub fn format(self) -> Format {
        match self {
            Self::Field(field) => field.column().format,
            Self::Hour => Format::Timestamp,
            Self::Day | Self::Month => Format::Date,
        }
    }
}

impl Measure {
    pub fn format(self) -> Format {
        match self {
            Self::Count | Self::CountIf(_) | Self::Distinct(_) => Format::Bigint,
            Self::Sum(field) | Self::Min(field) | Self::Max(field) => field.column().format,
        }
    }
}

impl Query {
    pub fn sql(&self) -> String {
        let mut writer = Writer::default();
        let (list, tail) = writer.output(&self.output);
        let mut conditions = Vec::new();
        match &self.merchants[..] {
            [] => {}
            [merchant] => conditions.push(format!("o.merchant_id = {merchant}")),
            several => conditions.push(format!("o.merchant_id IN ({})", commas(several))),
        }
        for (operator, end_s, open) in
            [(">=", self.placed_s.start, i64::MIN), ("<", self.placed_s.end, i64::MAX)]
        {
            if end_s != open {
                conditions.push(format!("o.placed_at {operator} {}", Format::Timestamp.literal(end_s)));
            }
        }
        conditions.extend(self.filters.iter().map(|&filter| writer.filter(filter)));
        let joined = DIMENSIONS.iter().zip(writer.joins).filter(|(_, is_joined)| *is_joined);
        let joins: String = joined
            .map(|(table, _)| format!(" JOIN {0} ON {0}.{1} = o.{1}", table.name, table.columns[0].name))
            .collect();
        format!("SELECT {} FROM orders o{joins} WHERE {}{tail}", commas(list), conditions.join(" AND "))
    }
}

fn commas(items: impl IntoIterator<Item = impl ToString>) -> String {
    items.into_iter().map(|item| item.to_string()).collect::<Vec<_>>().join(", ")
}

/// Writes expressions, and notes the dimensions that they need.
#[derive(Default)]
struct Writer {
    joins: [bool; 3],
}

impl Writer {
    fn field(&mut self, field: Field) -> String {
        let table = field.dimension.map_or("o", |dimension| {
            self.joins[dimension] = true;
            DIMENSIONS[dimension].name
        });
        format!("{table}.{}", field.column().name)
    }

    fn filter(&mut self, filter: Filter) -> String {
        let literal = |field: Field, code| field.column().format.literal(code);
        match filter {
            Filter::Equals(field, code) => format!("{} = {}", self.field(field), literal(field, code)),
            Filter::AtLeast(field, code) => format!("{} >= {}", self.field(field), literal(field, code)),
            Filter::IsPresent(field) => format!("{} IS NOT NULL", self.field(field)),
            Filter::Mentions(field, rank) => format!("{} LIKE '%{}%'", self.field(field), WORDS[rank]),
            Filter::Order(_, uuid) => format!("o.order_uuid = {}", Format::Uuid.literal(uuid)),
        }
    }

    fn key(&mut self, key: Key) -> String {
        match key {
            Key::Field(field) => self.field(field),
            Key::Hour => "date_trunc('hour', o.placed_at) AS placed_hour".to_owned(),
            Key::Day => "CAST(o.placed_at AS DATE) AS placed_day".to_owned(),
            Key::Month => "CAST(date_trunc('month', o.placed_at) AS DATE) AS placed_month".to_owned(),
        }
    }

    fn measure(&mut self, measure: Measure) -> String {
        match measure {
            Measure::Count => "count(*)".to_owned(),
            Measure::CountIf(filter) => format!("count(*) FILTER (WHERE {})", self.filter(filter)),
            Measure::Sum(field) => format!("sum({})", self.field(field)),
            Measure::Min(field) => format!("min({})", self.field(field)),
            Measure::Max(field) => format!("max({})", self.field(field)),
            Measure::Distinct(field) => format!("count(DISTINCT {})", self.field(field)),
        }
    }

    /// The select list, and what follows the WHERE clause. Rows are always in a full order.
    fn output(&mut self, output: &Output) -> (Vec<String>, String) {
        match output {
            Output::Groups { keys, measures, top } => {
                let mut list: Vec<String> = keys.iter().map(|&key| self.key(key)).collect();
                list.extend(
                    measures.iter().zip(1..).map(|(&each, n)| format!("{} AS m{n}", self.measure(each))),
                );
                let groups = commas(1..=keys.len());
                let order = commas((1..=keys.len()).map(|n| format!("{n} NULLS FIRST")));
                let tail = match top {
                    _ if keys.is_empty() => String::new(),
                    Some(top) => {
                        format!(" GROUP BY {groups} ORDER BY m1 DESC NULLS LAST, {order} LIMIT {top}")
                    }
                    None => format!(" GROUP BY {groups} ORDER BY {order}"),
                };
                (list, tail)
            }
            Output::Top { fields, by, limit } => {
                let tail = format!(" ORDER BY {} DESC, o.order_id DESC LIMIT {limit}", self.field(*by));
                (fields.iter().map(|&field| self.field(field)).collect(), tail)
            }
            Output::One { fields } => {
                (fields.iter().map(|&field| self.field(field)).collect(), String::new())
            }
        }
    }
}
