//! The rows at some *positions* of an order, as an OFFSET or a percentile wants them, without sorting the others.
//!
//! A row's position, counted from 0 in its group, is its position in its [range](super::ranges) plus the rows before
//! that range. The counts say which ranges have a wanted position, and only those are sorted.
//!
//! If few rows are wanted, the others need not even be shuffled: see [bins](super::bins).

use arrow::datatypes::DataType;
use datafusion::logical_expr::{cast, lit};

use super::bins::{Binned, Histograms, in_order};
use super::ranges::{Over, Ranged, SORTED_IN_ONE_RUN_ROWS_MAX, Totals, count_rows, ranking};
use super::selection::{Selection, Spans, meets};
use super::{Distributor, Placed};
use crate::tree::{Aggregate, Col, ColSet, Distribution, Node, Op, Route, SortKey, Space, Tree, Window};

/// If more of the rows are wanted, the further scan saves too little.
const BINNED_PART_MAX: f64 = 0.125;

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
            let histogram = self.histogram_for_page(page.input, &input, &wanted);
            self.at_positions(page.input, input, histogram, &wanted).rows.keep(&needed)
        };
        let stays = may_stay && (kept.tree.rows() > SORTED_IN_ONE_RUN_ROWS_MAX || self.options.always_split);
        (if stays { kept } else { self.gather(kept) }.then(sort(None, false)), stays)
    }

    /// `input` was placed from `tree`.
    pub(super) fn at_positions(
        &mut self,
        tree: &Tree,
        input: Placed,
        histograms: Option<Histograms>,
        wanted: &Selection,
    ) -> Positioned {
        let Selection { groups, order, spans, .. } = *wanted;
        let count = self.columns.add("count", &DataType::Int64);
        let (ranged, bin) = match histograms {
            Some(histograms) => {
                // However the estimates have them, all of a group's rows may be in one bin.
                let needs_ranges = self.needs_ranges(&input, input.tree.rows(), groups, order);
                let Binned { rows, before, size } = self.in_wanted_bins(input, histograms, wanted);
                let bin = [groups, &[before, size]].concat();
                if !needs_ranges {
                    let rows = self.bring_together(rows, bin.clone());
                    return self.numbered(rows, bin, [before, size], wanted);
                }
                // In a fragment of their own, or the ranges' sample would scan the table once more.
                let by = order.iter().map(|key| key.column).collect();
                let rows = self.send(rows, &Route::Partitions { space: Space::Hash, by });
                (self.ranged(&rows.tree.clone(), rows, &bin, order), Some([before, size]))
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
        self.numbered(rows, ranged.keys(), [before, size], wanted)
    }

    /// The wanted ones of `rows`. Those that agree in `partition` are together, and have so many rows `before` them.
    fn numbered(
        &mut self,
        rows: Placed,
        partition: Vec<Col>,
        [before, size]: [Col; 2],
        wanted: &Selection,
    ) -> Positioned {
        let row_number = ranking("row_number");
        let (number, position) = (self.add_for(&row_number), self.columns.add("position", &DataType::Int64));
        let window = Window { partition, order: wanted.order.to_vec(), calls: vec![(number, row_number)] };
        let value = before.expr() + cast(number.expr(), DataType::Int64) - lit(1i64);
        let is_wanted = meets(&(wanted.spans)(size.expr()), position.expr(), position.expr() + lit(1i64));
        let rows = rows.then(Op::Window(window)).then(Op::Compute(vec![(position, value)])).then(is_wanted);
        Positioned { rows: rows.with_rows(wanted.estimated_rows), position, size }
    }

    /// The rows of those ranges that have a wanted position, with the columns `before` and `size` of their totals.
    fn in_spans(
        &mut self,
        ranged: &Ranged,
        mut totals: Totals,
        [before, count, size]: [Col; 3],
        spans: Spans,
    ) -> Placed {
        totals.rows =
            totals.rows.then(meets(&spans(size.expr()), before.expr(), before.expr() + count.expr()));
        self.with_totals(ranged, ranged.rows.clone(), totals, &ColSet::from([before, size]))
    }

    /// The first pass over a page's rows, if that pays.
    fn histogram_for_page(&mut self, tree: &Tree, input: &Placed, wanted: &Selection) -> Option<Histograms> {
        let is_partitioned = matches!(input.distribution, Distribution::Partitions(_));
        let is_cheap = is_partitioned && tree.is_scan() && tree.is_repeatable(self.columns);
        if !is_cheap || wanted.estimated_rows > BINNED_PART_MAX * input.tree.rows() {
            return None;
        }
        let (key, options) = (wanted.order[0].column.expr(), wanted.order[0].options);
        let bin = in_order(self.bins_for(&key, tree)?(key.clone()), Some(key), options);
        let (column, call) = self.histogram(bin.clone());
        let counts =
            Node::new(Op::Aggregate(Aggregate::new(Vec::new(), vec![(column, call)])), vec![tree.clone()]);
        Some(Histograms {
            rows: self.place(&counts, &[column].into(), &[]),
            column,
            early_bin: bin.clone(),
            bin,
        })
    }
}
