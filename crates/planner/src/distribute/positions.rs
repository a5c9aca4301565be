//! The rows at some *positions* of an order, as an OFFSET or a percentile wants them, without sorting the others.
//!
//! A row's position, counted from 0 in its group, is its position in its [range](super::ranges) plus the rows before
//! that range. The counts say which ranges have a wanted position, and only those are sorted.
//!
//! If few rows are wanted of a table, the others need not even be shuffled. A first scan counts its rows in *bins* of
//! equal width by the first key, and a second keeps the bins that matter. Only those go to ranges:
//!
//! ```text
//!  ORDER BY price OFFSET 7 LIMIT 2
//!
//!  bin            0 to 4    5 to 9      10 to 14
//!  rows           4 1 3     7 9 6 7 5   12 10 11
//!  rows before    0         3           8
//!  kept                     9           10
//! ```
//!
//! Invariant: a later row is never in an earlier bin. The statistics that set the bins' width decide only how even
//! they are.

use arrow::datatypes::DataType;
use berth_sql::session::SESSION;
use datafusion::logical_expr::{Expr, cast, lit};

use super::ranges::{Over, Ranged, SORTED_IN_ONE_RUN_ROWS_MAX, Totals, choose, count_rows, ranking};
use super::{Distributor, Placed};
use crate::tree::{Aggregate, Col, ColSet, Distribution, Node, Op, Route, SortKey, Space, Tree};

/// Every run sends a count for each.
const BINS: i32 = 1024;
/// If more of the rows are wanted, the further scan saves too little.
const BINNED_PART_MAX: f64 = 0.125;

/// Half-open spans of positions, given the size of the group.
pub type Spans<'a> = &'a dyn Fn(Expr) -> Vec<(Expr, Expr)>;

/// Which rows are wanted.
pub struct Selection<'a> {
    pub groups: &'a [Col],
    pub order: &'a [SortKey],
    pub spans: Spans<'a>,
    pub estimated_rows: f64,
}

/// Rows in ranges, with two more columns.
pub struct Positioned {
    pub rows: Placed,
    pub position: Col,
    /// The size of the row's group.
    pub size: Col,
}

/// A sort, with the LIMIT and OFFSET above it.
pub struct Page<'a> {
    input: &'a Tree,
    order: &'a [SortKey],
    skip: usize,
    /// The position after the last row that is wanted.
    end: Option<usize>,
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
        let kept = if is_whole {
            self.ranged(page.input, input, &[], order).rows
        } else {
            let position = |at: usize| lit(at.min(i64::MAX as usize) as i64);
            let spans = &|_| vec![(position(skip), position(end.unwrap_or(usize::MAX)))];
            let wanted = Selection { groups: &[], order, spans, estimated_rows: sorted_rows - skip as f64 };
            self.at_positions(page.input, input, &wanted).rows.keep(&needed)
        };
        let stays = may_stay && (kept.tree.rows() > SORTED_IN_ONE_RUN_ROWS_MAX || self.options.always_split);
        (if stays { kept } else { self.gather(kept) }.then(sort(None, false)), stays)
    }

    /// `input` was placed from `tree`.
    pub(super) fn at_positions(&mut self, tree: &Tree, input: Placed, wanted: &Selection) -> Positioned {
        let Selection { groups, order, spans, estimated_rows } = *wanted;
        let count = self.columns.add("count", &DataType::Int64);
        let (ranged, bin) = match self.in_wanted_bins(tree, &input, wanted) {
            // The rows before it tell a bin from the others of its group.
            Some((rows, bin)) => {
                (self.ranged(&rows.tree.clone(), rows, &[groups, &bin].concat(), order), Some(bin))
            }
            None => (self.ranged(tree, input, groups, order), None),
        };
        let mut totals = self.totals(&ranged, ranged.rows.clone(), vec![(count, count_rows())]);
        let mut before = self.counted(&mut totals, count, Over::Earlier);
        let size = match (bin, &totals.keys[..]) {
            (Some(_), &[.., before_bin, size]) => {
                let (in_bin, rows) = (before, totals.rows);
                before = self.columns.add_copy(in_bin);
                totals.rows = rows.then(Op::Compute(vec![(before, before_bin.expr() + in_bin.expr())]));
                size
            }
            _ => self.counted(&mut totals, count, Over::All),
        };
        let rows = self.in_spans(&ranged, totals, [before, count, size], spans);

        let row_number = ranking("row_number");
        let (number, position) = (self.add_for(&row_number), self.columns.add("position", &DataType::Int64));
        let numbered = Ranged { rows, ..ranged }.windowed(vec![(number, row_number)]);
        let value = before.expr() + cast(number.expr(), DataType::Int64) - lit(1i64);
        let is_wanted = meets(&spans(size.expr()), position.expr(), lit(1i64));
        let rows =
            numbered.then(Op::Compute(vec![(position, value)])).then(is_wanted).with_rows(estimated_rows);
        Positioned { rows, position, size }
    }

    /// The rows of those ranges that have a wanted position, with the columns `before` and `size` of their totals.
    fn in_spans(
        &mut self,
        ranged: &Ranged,
        mut totals: Totals,
        [before, count, size]: [Col; 3],
        spans: Spans,
    ) -> Placed {
        totals.rows = totals.rows.then(meets(&spans(size.expr()), before.expr(), count.expr()));
        self.with_totals(ranged, ranged.rows.clone(), totals, &ColSet::from([before, size]))
    }

    /// Likewise for bins, if that pays. The columns are the rows before the bin, and the size of the group.
    fn in_wanted_bins(
        &mut self,
        tree: &Tree,
        input: &Placed,
        wanted: &Selection,
    ) -> Option<(Placed, [Col; 2])> {
        let Selection { groups, order, spans, estimated_rows } = *wanted;
        let is_partitioned = matches!(input.distribution, Distribution::Partitions(_));
        let is_cheap = is_partitioned && tree.is_scan() && tree.is_repeatable(self.columns);
        if !is_cheap || estimated_rows > BINNED_PART_MAX * input.tree.rows() {
            return None;
        }
        let bin = self.columns.add("bin", &DataType::Int32);
        let values = vec![(bin, self.bin_of(order[0], tree)?)];
        let rows = input.clone().then(Op::Compute(values.clone()));
        let bins = Ranged { rows, range: bin, groups: groups.to_vec(), order: Vec::new() };

        let count = self.columns.add("count", &DataType::Int64);
        let counts = Aggregate::new(bins.keys(), vec![(count, count_rows())]);
        let keys = self.place(&Node::compute(tree.clone(), values), &bins.keys().into_iter().collect(), &[]);
        let counts = self.in_two_phases(counts, keys, Vec::new());
        let mut totals = self.gathered_totals(&bins, counts);
        let [before, size] = [Over::Earlier, Over::All].map(|over| self.counted(&mut totals, count, over));
        let kept = input.tree.output.iter().copied().chain([before, size]).collect();
        let bin_rows = input.tree.rows() / f64::from(BINS);
        let rows = self.in_spans(&bins, totals, [before, count, size], spans).keep(&kept);
        // In a fragment of their own, or the ranges' sample would scan the table once more.
        let route =
            Route::Partitions { space: Space::Hash, by: order.iter().map(|key| key.column).collect() };
        Some((self.send(rows.with_rows(estimated_rows + bin_rows), &route), [before, size]))
    }

    /// None unless the key is a number whose least and greatest values are known, and may be: EXPLAIN shows them.
    fn bin_of(&self, key: SortKey, tree: &Node) -> Option<Expr> {
        let (low, high) =
            tree.estimate.column(key.column).range.filter(|_| !self.options.rules.hides_rows())?;
        let (last, scale) = (f64::from(BINS), f64::from(BINS) / (high - low));
        if !(self.columns.kind(key.column).is_numeric() && scale.is_finite() && scale > 0.0) {
            return None;
        }
        // Each step may round, but none reverses an order. A NaN of either sign sorts after all numbers.
        let number = cast(key.column.expr(), DataType::Float64);
        let is_nan = SESSION.scalar_functions()["isnan"].call(vec![number.clone()]);
        let place = (number - lit(low)) * lit(scale);
        let within = choose(place.clone().lt(lit(0.0)), lit(0), cast(place.clone(), DataType::Int32));
        let bin = choose(is_nan.or(place.gt(lit(last))), lit(BINS), within);
        let bin = if key.options.descending { lit(BINS) - bin } else { bin };
        Some(choose(
            key.column.expr().is_null(),
            lit(if key.options.nulls_first { -1 } else { BINS + 1 }),
            bin,
        ))
    }
}

/// Keeps the rows that stand for `count` positions from `first` on, if any of those is in one of the `spans`.
fn meets(spans: &[(Expr, Expr)], first: Expr, count: Expr) -> Op {
    let end = first.clone() + count;
    let each = spans.iter().map(|span| first.clone().lt(span.1.clone()).and(end.clone().gt(span.0.clone())));
    Op::Filter(vec![each.reduce(Expr::or).expect("there is a span")])
}
