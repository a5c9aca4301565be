//! Ordering more rows than one core should: they are shuffled to *ranges* of the order, and each is sorted by itself.
//!
//! A range's *totals* are aggregates of its rows, such as their count. There are few of them, so one run adds up
//! those of the ranges before each, and broadcasts that. A row's *position* among all rows is then its position in
//! its range, plus the rows before the range.
//!
//! ```text
//!  ORDER BY price OFFSET 7 LIMIT 2
//!
//!  range          0         1           2
//!  rows           4 1 3     7 9 6 7 5   12 10 11
//!  rows before    0         3           8
//!  kept                     9           10          range 0 is never sorted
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
use crate::tree::{Aggregate, Col, ColSet, Join, Node, Op, Route, SortKey, Tree, Window};

/// One core sorts this many in about the time that the further stages take.
const SORTED_IN_ONE_RUN_ROWS_MAX: f64 = 250_000.0;
/// A few for each range. An instance gets many ranges, so that their errors even out.
const SAMPLE_ROWS: usize = 3 * HASH_PARTITIONS as usize;

/// A sort, with the LIMIT and OFFSET above it.
pub struct Page<'a> {
    input: &'a Tree,
    order: &'a [SortKey],
    skip: usize,
    /// The position after the last row that is wanted.
    end: Option<usize>,
}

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
    keys: Vec<Col>,
}

/// Which ranges of its group a total is merged over.
#[derive(Clone, Copy)]
pub enum Over {
    Earlier,
    All,
}

impl Page<'_> {
    pub fn of(tree: &Tree) -> Option<Page<'_>> {
        match &tree.op {
            Op::Sort { order, fetch, .. } => {
                Some(Page { input: &tree.inputs[0], order, skip: 0, end: *fetch })
            }
            Op::Limit { skip, fetch, .. } if matches!(tree.inputs[0].op, Op::Sort { .. }) => {
                let sort = Page::of(&tree.inputs[0])?;
                let end = fetch.map(|fetch| fetch.saturating_add(*skip)).into_iter().chain(sort.end).min();
                Some(Page { skip: *skip, end, ..sort })
            }
            _ => None,
        }
    }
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
    /// The page's rows in one run, in order. If they `may_stay` in ranges and are many, they do, which it then says.
    pub(super) fn page(&mut self, page: &Page, needed: &ColSet, may_stay: bool) -> (Placed, bool) {
        let Page { order, skip, end, .. } = *page;
        let needed = order.iter().map(|key| key.column).chain(needed.iter().copied()).collect();
        let input = self.place_loosely(page.input, &needed, &[]);
        let sort = |fetch, early| Op::Sort { order: order.to_vec(), fetch, early };
        let sorted_rows = input.tree.rows().min(end.map_or(f64::MAX, |end| end as f64));
        let is_whole = skip == 0 && end.is_none();
        if is_whole && !may_stay || !self.needs_ranges(&input, sorted_rows, &[], order) {
            let sorted = self.gather_after(input, end.map(|_| sort(end, true))).then(sort(end, false));
            let fetch = end.map(|end| end.saturating_sub(skip));
            return (
                if skip == 0 { sorted } else { sorted.then(Op::Limit { skip, fetch, early: false }) },
                false,
            );
        }
        let ranged = self.ranged(page.input, input, &[], order);
        let mut kept = ranged.rows.clone();
        if !is_whole {
            let [first, end] =
                [skip, end.unwrap_or(usize::MAX)].map(|at| lit(at.min(i64::MAX as usize) as i64));
            let (rows, ..) = self.at_positions(&ranged, |_| vec![(first, end)]);
            kept = rows.keep(&needed).with_rows(sorted_rows - skip as f64);
        }
        let stays = may_stay && (kept.tree.rows() > SORTED_IN_ONE_RUN_ROWS_MAX || self.options.always_split);
        (if stays { kept } else { self.gather(kept) }.then(sort(None, false)), stays)
    }

    /// Whether `rows` of `input` fall into so few `groups` that each is too much for one core to put in `order`.
    pub(super) fn needs_ranges(&self, input: &Placed, rows: f64, groups: &[Col], order: &[SortKey]) -> bool {
        let mut keys = groups.iter().copied().chain(order.iter().map(|key| key.column));
        input.distribution.as_single().is_none()
            && !order.is_empty()
            && keys.all(|key| has_ranges(self.columns.kind(key)))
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
        let sampled = if is_scan(tree) { self.place(tree, &seen, &[]) } else { input.clone() };
        let sample = self.sample(sampled, &keys);
        let range = self.columns.add("range", &DataType::Int32);
        let route = Route::Ranges { order: keys, number: range };
        let arms = input.arms().into_iter().map(|arm| {
            let Placed { tree, distribution: from } = arm.then(Op::Compute(vec![(range, lit(0i32))]));
            Node::new(Op::Exchange { from, route: route.clone() }, vec![tree, sample.clone()])
        });
        let rows = Placed::union(arms.map(|tree| Placed { tree, distribution: route.arrival() }).collect());
        Ranged { rows, range, groups: groups.to_vec(), order: order.to_vec() }
    }

    /// A broadcast of exactly the `keys` of the rows that draw the lowest lots.
    fn sample(&mut self, input: Placed, keys: &[SortKey]) -> Tree {
        let lot = self.columns.add("lot", &DataType::Float64);
        let copies: Vec<_> =
            keys.iter().map(|key| (self.columns.add_copy(key.column), key.column.expr())).collect();
        let copied: ColSet = copies.iter().map(|(copy, _)| *copy).collect();
        let values = [copies, vec![(lot, SESSION.scalar_functions()["random"].call(vec![]))]].concat();
        let from_each = (4.0 * SAMPLE_ROWS as f64 / self.costs.runs(&input.distribution)) as usize;
        let lowest = |rows, early| Op::Sort { order: vec![ascending(lot)], fetch: Some(rows), early };
        let drawn = self.compute(input, &values).each(|arm| arm.keep(&(&copied | &ColSet::from([lot]))));
        let sample = self.gather_after(drawn, Some(lowest(from_each.clamp(1, SAMPLE_ROWS), true)));
        self.send(sample.then(lowest(SAMPLE_ROWS, false)).keep(&copied), &Route::Broadcast).tree
    }

    /// `calls` are aggregates of `rows`, which are those of `ranged`.
    pub(super) fn totals(&mut self, ranged: &Ranged, rows: Placed, calls: Vec<(Col, Expr)>) -> Totals {
        let copies: Vec<_> =
            ranged.keys().iter().map(|key| (self.columns.add_copy(*key), key.expr())).collect();
        let kept = copies.iter().chain(&calls).map(|(column, _)| *column).collect();
        let count = f64::from(HASH_PARTITIONS) + rows.tree.estimate.groups(&ranged.groups);
        let totals = rows.then(Op::Aggregate(Aggregate::new(ranged.keys(), calls))).with_rows(count);
        let totals = self.compute(totals, &copies).keep(&kept);
        Totals { rows: self.gather(totals), keys: copies.into_iter().map(|(copy, _)| copy).collect() }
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
        let totals = self.send(totals, &Route::Broadcast).tree;
        let equality = if ranged.groups.is_empty() { Operator::Eq } else { Operator::IsNotDistinctFrom };
        let same = |(copy, key): (&Col, Col)| binary_expr(copy.expr(), equality, key.expr());
        let conditions = keys.iter().zip(ranged.keys()).map(same).collect();
        let join = Join::new(JoinType::Inner, None, conditions, &totals, &rows.tree);
        let join = Op::Join(Join { strategy: Some(JoinStrategy::Broadcast), ..join });
        let (count, kept) = (rows.tree.rows(), wanted | &rows.tree.output.iter().copied().collect());
        Placed { tree: Node::new(join, vec![totals, rows.tree]), ..rows }.with_rows(count).keep(&kept)
    }

    /// The rows whose position in their group, counted from 0, is in any of some half-open `spans`, which may depend
    /// on the group's size. They come with that position and that size.
    pub(super) fn at_positions(
        &mut self,
        ranged: &Ranged,
        spans: impl FnOnce(Expr) -> Vec<(Expr, Expr)>,
    ) -> (Placed, Col, Col) {
        let count = self.columns.add("count", &DataType::Int64);
        let mut totals = self.totals(ranged, ranged.rows.clone(), vec![(count, count_rows())]);
        let [before, size] = [Over::Earlier, Over::All].map(|over| self.counted(&mut totals, count, over));
        let spans = spans(size.expr());
        let meets = |first: Expr, end: Expr| {
            let each =
                spans.iter().map(|span| first.clone().lt(span.1.clone()).and(end.clone().gt(span.0.clone())));
            Op::Filter(vec![each.reduce(Expr::or).expect("there is a span")])
        };
        totals.rows = totals.rows.then(meets(before.expr(), before.expr() + count.expr()));
        let rows = self.with_totals(ranged, ranged.rows.clone(), totals, &ColSet::from([before, size]));
        let row_number = ranking("row_number");
        let (number, position) = (self.add_for(&row_number), self.columns.add("position", &DataType::Int64));
        let numbered = Ranged { rows, ..ranged.clone() }.windowed(vec![(number, row_number)]);
        let value = before.expr() + cast(number.expr(), DataType::Int64) - lit(1i64);
        let placed = numbered.then(Op::Compute(vec![(position, value)]));
        (placed.then(meets(position.expr(), position.expr() + lit(1i64))), position, size)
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

fn is_scan(tree: &Node) -> bool {
    match tree.op {
        Op::Filter(_) | Op::Compute(_) => is_scan(&tree.inputs[0]),
        _ => matches!(tree.op, Op::Scan(_)),
    }
}
