//! Answers a query from generated rows, with nothing in common with the engine under test.
//!
//! A [`Chunk`] is some orders, and a [`State`] is what some chunks contribute to one query's answer.
//! States merge in any order, so chunks may be shared among threads and machines.

use std::cell::OnceCell;
use std::cmp::Reverse;
use std::collections::{HashMap, HashSet};
use std::ops::Range;

use arrow::datatypes::Date32Type;
use serde::{Deserialize, Serialize};

use crate::columns::{DIMENSIONS, Field, ORDERS, Row};
use crate::generator::Generator;
use crate::query::{Filter, Key, Measure, Output, Query};
use crate::values::{DAY_S, NULL, WORDS};

/// Makes each column when a query first reads it.
pub(crate) struct Chunk {
    generator: Generator,
    ids: Range<i64>,
    rows: Vec<Row>,
    placed_s: Range<i64>,
    by_merchant: HashMap<i64, Vec<usize>>,
    /// The columns of `orders`, and then those of each dimension as joined to it.
    columns: Vec<Vec<OnceCell<Vec<i64>>>>,
    months: OnceCell<Vec<i64>>,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct State {
    groups: HashMap<[i64; 2], Group>,
    /// The leading orders: the value that ranks each, its id, and whether it is amended.
    leaders: Vec<(i64, i64, bool)>,
}

#[derive(Clone, Serialize, Deserialize)]
struct Group {
    measures: Vec<i64>,
    distinct: HashSet<i64>,
}

impl Chunk {
    pub fn new(generator: &Generator, rows: Vec<Row>) -> Self {
        let ids = || rows.iter().map(|row| row.id);
        let ids = ids().min().unwrap_or(0)..ids().max().unwrap_or(0) + 1;
        let mut by_merchant = HashMap::<_, Vec<_>>::new();
        rows.iter().zip(0..).for_each(|(row, n)| by_merchant.entry(row.merchant).or_default().push(n));
        let times_s = || rows.iter().map(|row| row.placed_s);
        let placed_s = times_s().min().unwrap_or(0)..times_s().max().unwrap_or(0) + 1;
        let widths = [ORDERS.len()].into_iter().chain(DIMENSIONS.iter().map(|table| table.columns.len()));
        let columns = widths.map(|width| vec![OnceCell::new(); width]).collect();
        Self { generator: *generator, ids, rows, placed_s, by_merchant, columns, months: OnceCell::new() }
    }

    fn codes(&self, field: Field) -> &[i64] {
        self.columns[field.dimension.map_or(0, |dimension| dimension + 1)][field.index]
            .get_or_init(|| self.rows.iter().map(reader(&self.generator, field)).collect())
    }

    fn passes(&self, filter: Filter, row: usize) -> bool {
        match filter {
            Filter::Equals(field, code) => self.codes(field)[row] == code,
            Filter::AtLeast(field, code) => self.codes(field)[row] >= code,
            Filter::IsPresent(field) => self.codes(field)[row] != NULL,
            Filter::Mentions(field, rank) => field
                .column()
                .format
                .text(self.codes(field)[row])
                .is_some_and(|text| text.contains(&WORDS[rank])),
            Filter::Order(id, _) => self.rows[row].id == id,
        }
    }

    fn select(&self, query: &Query) -> Vec<usize> {
        let is_elsewhere = |filter: &Filter| matches!(filter, Filter::Order(id, _) if !self.ids.contains(id));
        let is_apart = query.placed_s.end <= self.placed_s.start || self.placed_s.end <= query.placed_s.start;
        if is_apart || query.filters.iter().any(is_elsewhere) {
            return Vec::new();
        }
        let mut rows: Vec<usize> = match &query.merchants[..] {
            [] => (0..self.rows.len()).collect(),
            some => {
                some.iter().flat_map(|merchant| self.by_merchant.get(merchant)).flatten().copied().collect()
            }
        };
        rows.retain(|&row| query.placed_s.contains(&self.rows[row].placed_s));
        query.filters.iter().for_each(|&filter| rows.retain(|&row| self.passes(filter, row)));
        rows
    }

    fn key(&self, key: Key, row: usize) -> i64 {
        let month = |row: &Row| {
            let day =
                Date32Type::to_naive_date_opt((row.placed_s / DAY_S) as i32).expect("a date near today");
            row.placed_s / DAY_S - i64::from(chrono::Datelike::day0(&day))
        };
        match key {
            Key::Field(field) => self.codes(field)[row],
            Key::Hour => self.rows[row].placed_s / 3_600 * 3_600,
            Key::Day => self.rows[row].placed_s / DAY_S,
            Key::Month => self.months.get_or_init(|| self.rows.iter().map(month).collect())[row],
        }
    }

    /// None if no row counts.
    pub fn evaluate(&self, query: &Query) -> Option<State> {
        let rows = Some(self.select(query)).filter(|rows| !rows.is_empty())?;
        let mut state = State::default();
        let leader = |rank, row: usize| (rank, self.rows[row].id, self.rows[row].is_amended);
        match &query.output {
            Output::Groups { keys, measures, .. } => {
                for row in rows {
                    let key = [0, 1].map(|n| keys.get(n).map_or(NULL, |&key| self.key(key, row)));
                    self.add(state.groups.entry(key).or_insert_with(|| Group::new(measures)), measures, row);
                }
            }
            Output::Top { by, limit, .. } => {
                state.leaders = rows.iter().map(|&row| leader(self.codes(*by)[row], row)).collect();
                state.keep_leaders(*limit);
            }
            Output::One { .. } => state.leaders = rows.iter().map(|&row| leader(0, row)).collect(),
        }
        Some(state)
    }

    fn add(&self, group: &mut Group, measures: &[Measure], row: usize) {
        for (total, &measure) in group.measures.iter_mut().zip(measures) {
            let code = match measure {
                Measure::Count => 1,
                Measure::CountIf(filter) => self.passes(filter, row).into(),
                Measure::Sum(field) | Measure::Min(field) | Measure::Max(field) => self.codes(field)[row],
                Measure::Distinct(field) => {
                    group.distinct.extend(Some(self.codes(field)[row]).filter(|&code| code != NULL));
                    continue;
                }
            };
            *total = combine(measure, *total, code);
        }
    }
}

/// Reads a field of an order, through its join if it has one.
fn reader(generator: &Generator, field: Field) -> impl Fn(&Row) -> i64 {
    let key =
        field.dimension.map(|dimension| Field::named(DIMENSIONS[dimension].columns[0].name).column().code);
    let code = field.column().code;
    move |order| key.map_or_else(|| code(order), |key| code(&generator.member(key(order))))
}

fn combine(measure: Measure, a: i64, b: i64) -> i64 {
    match measure {
        _ if a == NULL || b == NULL => a.max(b),
        Measure::Min(_) => a.min(b),
        Measure::Max(_) => a.max(b),
        _ => a + b,
    }
}

impl Group {
    fn new(measures: &[Measure]) -> Self {
        let nothing = |measure: &Measure| {
            if matches!(measure, Measure::Count | Measure::CountIf(_)) { 0 } else { NULL }
        };
        Self { measures: measures.iter().map(nothing).collect(), distinct: HashSet::new() }
    }

    fn code(&self, measures: &[Measure], n: usize) -> i64 {
        if matches!(measures[n], Measure::Distinct(_)) {
            self.distinct.len() as i64
        } else {
            self.measures[n]
        }
    }
}

impl State {
    fn keep_leaders(&mut self, limit: usize) {
        self.leaders.sort_unstable_by_key(|&leader| Reverse(leader));
        self.leaders.truncate(limit);
    }

    pub fn merge(&mut self, query: &Query, other: &Self) {
        self.leaders.extend(&other.leaders);
        match &query.output {
            Output::Groups { measures, .. } => {
                for (key, theirs) in &other.groups {
                    let ours = self.groups.entry(*key).or_insert_with(|| Group::new(measures));
                    for (n, &measure) in measures.iter().enumerate() {
                        ours.measures[n] = combine(measure, ours.measures[n], theirs.measures[n]);
                    }
                    ours.distinct.extend(&theirs.distinct);
                }
            }
            Output::Top { limit, .. } => self.keep_leaders(*limit),
            Output::One { .. } => {}
        }
    }

    /// The rows, with each cell as PostgreSQL prints it.
    pub fn answer(&self, generator: &Generator, query: &Query) -> Vec<Vec<Option<String>>> {
        match &query.output {
            Output::Groups { keys, measures, top } => self.grouped(keys, measures, *top),
            Output::Top { fields, .. } | Output::One { fields } => {
                let cell =
                    |order: Row, field: Field| field.column().format.text(reader(generator, field)(&order));
                self.leaders
                    .iter()
                    .map(|&(_, id, is_amended)| Row { is_amended, ..generator.order(id) })
                    .map(|order| fields.iter().map(|&field| cell(order, field)).collect())
                    .collect()
            }
        }
    }

    fn grouped(&self, keys: &[Key], measures: &[Measure], top: Option<usize>) -> Vec<Vec<Option<String>>> {
        let nothing = Group::new(measures);
        let mut groups: Vec<_> = self.groups.iter().collect();
        if keys.is_empty() && groups.is_empty() {
            groups.push((&[NULL; 2], &nothing));
        }
        // NULL is the least of codes, so it is first among keys and last among ranks.
        groups.sort_by_cached_key(|(codes, group)| {
            let sortable =
                |(key, &code): (&Key, &i64)| (key.format().is_text().then(|| key.format().text(code)), code);
            (
                top.map(|_| Reverse(group.code(measures, 0))),
                keys.iter().zip(*codes).map(sortable).collect::<Vec<_>>(),
            )
        });
        let row = |(codes, group): (&[i64; 2], &Group)| {
            let measures =
                measures.iter().zip(0..).map(|(each, n)| each.format().text(group.code(measures, n)));
            keys.iter().zip(codes).map(|(key, &code)| key.format().text(code)).chain(measures).collect()
        };
        groups.into_iter().take(top.unwrap_or(usize::MAX)).map(row).collect()
    }
}
