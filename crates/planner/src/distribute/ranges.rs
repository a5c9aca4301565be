//! Ordering more rows than one core should: they are shuffled to *ranges* of the order, and each is sorted by itself.
//!
//! A range's *totals* are aggregates of its rows, such as their count. There are few of them, so one run adds up
//! those of the ranges before each, and broadcasts that. So each range learns what it needs of all the others:
//!
//! ```text
//!  range          0         1           2
//!  rows           4 1 3     7 9 6 7 5   12 10 11
//!  count          3         5           3
//!  rows before    0         3           8
//! ```
//!
//! Invariant: rows that tie are in one range, and all readers read one shuffle. The bounds come from a random sample,
//! which decides only how even the ranges are.

use arrow::datatypes::DataType;
use berth_sql::session::SESSION;
use berth_types::HASH_PARTITIONS;
use datafusion::common::{JoinType, ScalarValue};
use datafusion::logical_expr::expr::WindowFunction;
use datafusion::logical_expr::{
    Expr, Operator, WindowFrame, WindowFrameBound, WindowFrameUnits, WindowFunctionDefinition, binary_expr,
    cast, lit, when,
};

use super::{Distributor, Placed};
use crate::JoinStrategy;
use crate::tree::{Aggregate, Col, ColSet, Distribution, Join, Node, Op, Route, SortKey, Tree, Window};

/// One core sorts this many in about the time that the further stages take.
pub const SORTED_IN_ONE_RUN_ROWS_MAX: f64 = 250_000.0;
/// A few for each range. An instance gets many ranges, so that their errors even out.
const SAMPLE_ROWS: usize = 3 * HASH_PARTITIONS as usize;
/// Of a text key. The coordinator keeps the sample, so that no worker's loss changes the ranges.
const SAMPLED_CHARACTERS_MAX: i64 = 256;
/// Moves a bound further from the float that it was drawn from than that one's last digits can.
const JUST_UNDER_ONE: f64 = 1.0 - 1e-11;

/// Rows in ranges of their `groups`, and within those of `order`.
#[derive(Clone)]
pub struct Ranged {
    pub rows: Placed,
    pub range: Col,
    pub groups: Vec<Col>,
    pub order: Vec<SortKey>,
}

/// One row for each range and group, in one run.
pub struct Totals {
    pub rows: Placed,
    /// Copies of the columns in [`Ranged::keys`].
    pub keys: Vec<Col>,
}

/// Which ranges of its group a total is merged over.
#[derive(Clone, Copy)]
pub enum Over {
    Earlier,
    All,
}

impl Ranged {
    pub fn keys(&self) -> Vec<Col> {
        [&[self.range], &self.groups[..]].concat()
    }

    /// Its rows with `calls`, each over the rows of its own range and group.
    pub fn windowed(&self, calls: Vec<(Col, Expr)>) -> Placed {
        if calls.is_empty() {
            return self.rows.clone();
        }
        self.rows.clone().then(Op::Window(Window {
            partition: self.keys(),
            order: self.order.clone(),
            calls,
        }))
    }
}

impl Distributor<'_> {
    /// Whether `rows` of `input` fall into so few `groups` that each is too much for one core to put in `order`.
    pub(super) fn needs_ranges(&self, input: &Placed, rows: f64, groups: &[Col], order: &[SortKey]) -> bool {
        let mut keys = groups.iter().copied().chain(order.iter().map(|key| key.column));
        input.distribution.as_single().is_none()
            && !order.is_empty()
            && keys.all(|key| key_has_ranges(self.columns.kind(key)))
            && self.has_large_groups(rows, input.tree.estimate.groups(groups))
    }

    pub(super) fn has_large_groups(&self, rows: f64, groups: f64) -> bool {
        let is_large = rows / groups > SORTED_IN_ONE_RUN_ROWS_MAX && groups < 2.0 * self.costs.most_runs();
        !self.options.for_export && !self.in_place && (is_large || self.options.always_split)
    }

    /// Shuffles `input`, which was placed from `tree`.
    pub(super) fn ranged(&mut self, tree: &Tree, input: Placed, groups: &[Col], order: &[SortKey]) -> Ranged {
        let mut seen = ColSet::new();
        let keys = groups.iter().copied().map(ascending).chain(order.iter().copied());
        let keys: Vec<SortKey> = keys.filter(|key| seen.insert(key.column)).collect();
        // A scan is placed anew, so that it reads only the keys. Anything else would repeat its exchanges.
        let sampled = if tree.is_scan() { self.place(tree, &seen, &[]) } else { input.clone() };
        // If not even the rows are known to repeat, any key may vary.
        let sample = self.sample(sampled, &keys, &tree.varying(self.columns).unwrap_or(seen));
        let range = self.columns.add("range", &DataType::Int32);
        let route = Route::Ranges { order: keys, number: range };
        let arms = input.arms().into_iter().map(|arm| {
            let Placed { tree, distribution: from } = arm.then(Op::Compute(vec![(range, lit(0i32))]));
            Node::new(Op::Exchange { from, route: route.clone() }, vec![tree, sample.clone()])
        });
        let rows = Placed::union(arms.map(|tree| Placed { tree, distribution: route.arrival() }).collect());
        Ranged { rows, range, groups: groups.to_vec(), order: order.to_vec() }
    }

    /// A broadcast of one value for each of the `keys`, from the rows that draw the lowest lots.
    fn sample(&mut self, input: Placed, keys: &[SortKey], varying: &ColSet) -> Tree {
        let lot = self.columns.add("lot", &DataType::Float64);
        let copies: Vec<_> = keys
            .iter()
            .map(|key| (self.columns.add_copy(key.column), self.bound(key.column, varying)))
            .collect();
        let copied: ColSet = copies.iter().map(|(copy, _)| *copy).collect();
        let values = [copies, vec![(lot, SESSION.scalar_functions()["random"].call(vec![]))]].concat();
        let from_each = (4.0 * SAMPLE_ROWS as f64 / self.costs.runs(&input.distribution)) as usize;
        let lowest = |rows, early| Op::Sort { order: vec![ascending(lot)], fetch: Some(rows), early };
        let drawn = self.compute(input, &values).each(|arm| arm.keep(&(&copied | &ColSet::from([lot]))));
        let sample = self.gather_after(drawn, Some(lowest(from_each.clamp(1, SAMPLE_ROWS), true)));
        self.send(sample.then(lowest(SAMPLE_ROWS, false)).keep(&copied), &Route::Broadcast).tree
    }

    /// Any value near a row's key will do for a bound.
    fn bound(&self, key: Col, varying: &ColSet) -> Expr {
        match self.columns.kind(key) {
            kind if kind.is_string() => {
                let start =
                    SESSION.scalar_functions()["left"].call(vec![key.expr(), lit(SAMPLED_CHARACTERS_MAX)]);
                cast(start, kind.clone())
            }
            DataType::Float64 if varying.contains(&key) => key.expr() * lit(JUST_UNDER_ONE),
            _ => key.expr(),
        }
    }

    /// `calls` are aggregates of `rows`, which are those of `ranged`.
    pub(super) fn totals(&mut self, ranged: &Ranged, rows: Placed, calls: Vec<(Col, Expr)>) -> Totals {
        let count = f64::from(HASH_PARTITIONS) + rows.tree.estimate.groups(&ranged.groups);
        self.gathered_totals(
            ranged,
            rows.then(Op::Aggregate(Aggregate::new(ranged.keys(), calls))).with_rows(count),
        )
    }

    /// `totals` are the rows of `ranged`, grouped by its keys.
    fn gathered_totals(&mut self, ranged: &Ranged, totals: Placed) -> Totals {
        let keys = ranged.keys();
        let copies: Vec<_> = keys.iter().map(|key| (self.columns.add_copy(*key), key.expr())).collect();
        let totals = self.compute(totals, &copies);
        let kept = totals.tree.output.iter().copied().filter(|column| !keys.contains(column)).collect();
        Totals {
            rows: self.gather(totals.keep(&kept)),
            keys: copies.into_iter().map(|(copy, _)| copy).collect(),
        }
    }

    /// Adds a column to `totals`: the aggregate `function` of `total` over some of the ranges.
    pub(super) fn merged(&mut self, totals: &mut Totals, function: &str, total: Col, over: Over) -> Col {
        let end = match over {
            Over::Earlier => WindowFrameBound::Preceding(ScalarValue::UInt64(Some(1))),
            Over::All => WindowFrameBound::Following(ScalarValue::UInt64(None)),
        };
        let function = SESSION.aggregate_functions()[function].clone();
        let call = window_call(function.into(), vec![total.expr()], end);
        let column = self.add_for(&call);
        let (partition, order) = (totals.keys[1..].to_vec(), vec![ascending(totals.keys[0])]);
        let window = Window { partition, order, calls: vec![(column, call)] };
        totals.rows = totals.rows.clone().then(Op::Window(window));
        column
    }

    /// Likewise for the sum of a count, which is zero over no ranges.
    pub(super) fn counted(&mut self, totals: &mut Totals, count: Col, over: Over) -> Col {
        let sum = cast(self.merged(totals, "sum", count, over).expr(), DataType::Int64);
        let column = self.columns.add("rows", &DataType::Int64);
        let value = choose(sum.clone().is_null(), lit(0i64), sum);
        totals.rows = totals.rows.clone().then(Op::Compute(vec![(column, value)]));
        column
    }

    /// Gives each of `rows`, which are those of `ranged`, the `wanted` columns of its totals. Rows without any go.
    pub(super) fn with_totals(
        &mut self,
        ranged: &Ranged,
        rows: Placed,
        totals: Totals,
        wanted: &ColSet,
    ) -> Placed {
        let Totals { rows: totals, keys } = totals;
        let totals = totals.keep(&(wanted | &keys.iter().copied().collect()));
        let is_sent = totals.distribution == Distribution::Replicated;
        let totals = if is_sent { totals } else { self.send(totals, &Route::Broadcast) }.tree;
        let equality = if ranged.groups.is_empty() { Operator::Eq } else { Operator::IsNotDistinctFrom };
        let same = |(copy, key): (&Col, Col)| binary_expr(copy.expr(), equality, key.expr());
        let conditions = keys.iter().zip(ranged.keys()).map(same).collect();
        let join = Join::new(JoinType::Inner, None, conditions, &totals, &rows.tree);
        let join = Op::Join(Join { strategy: Some(JoinStrategy::Broadcast), ..join });
        let (count, kept) = (rows.tree.rows(), wanted | &rows.tree.output.iter().copied().collect());
        Placed { tree: Node::new(join, vec![totals, rows.tree]), ..rows }.with_rows(count).keep(&kept)
    }

    pub(super) fn add_for(&mut self, expr: &Expr) -> Col {
        self.columns.add_for(expr).expect("it is made of expressions that have been typed")
    }
}

pub fn ascending(column: Col) -> SortKey {
    SortKey { column, options: Default::default() }
}

pub fn count_rows() -> Expr {
    SESSION.aggregate_functions()["count"].call(vec![lit(1i64)])
}

pub fn ranking(name: &str) -> Expr {
    window_call(SESSION.window_functions()[name].clone().into(), vec![], WindowFrameBound::CurrentRow)
}

pub fn choose(condition: Expr, then: Expr, otherwise: Expr) -> Expr {
    when(condition, then).otherwise(otherwise).expect("both branches have one type")
}

/// Over the rows from the first up to `end`.
fn window_call(function: WindowFunctionDefinition, arguments: Vec<Expr>, end: WindowFrameBound) -> Expr {
    let mut call = WindowFunction::new(function, arguments);
    let start = WindowFrameBound::Preceding(ScalarValue::UInt64(None));
    call.params.window_frame = WindowFrame::new_bounds(WindowFrameUnits::Rows, start, end);
    call.into()
}

/// The types whose order in an exchange is surely that of SQL.
pub fn has_ranges(kind: &DataType) -> bool {
    kind.is_numeric()
        || kind.is_string()
        || matches!(kind, DataType::Boolean | DataType::Date32 | DataType::Timestamp(..))
}

/// The same for what is grouped or sorted by, which for a numeric is its key.
pub fn key_has_ranges(kind: &DataType) -> bool {
    has_ranges(kind) || *kind == berth_types::NUMERIC
}
