//! Drops the rows that cannot be at a wanted [position](super::positions), before any is sent (journal/percentiles.md).
//!
//! A first pass counts each group's rows in *bins* by the first key. That histogram is one small state, so it can have a
//! summary. A second pass keeps the bins that have a wanted position:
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
//! Invariant: a later row is never in an earlier bin, and both passes read the same rows. Statistics decide only how even
//! the bins are.

use std::sync::Arc;

use arrow::compute::SortOptions;
use arrow::datatypes::{DataType, Field, Schema};
use berth_sql::functions::aggregate::counts_by_value::COUNTS_BY_VALUE;
use berth_sql::functions::aggregate::histogram::{BIN, BINS, ENDS, LAST_BIN, STARTS};
use berth_sql::functions::number::casts::CAST;
use berth_sql::session::SESSION;
use datafusion::common::{DFSchema, UnnestOptions};
use datafusion::logical_expr::{EmptyRelation, Expr, LogicalPlan, Unnest, cast, lit};

use super::ranges::{Ranged, Totals, choose};
use super::selection::{Selection, meets};
use super::{Distributor, Placed};
use crate::options::Pass;
use crate::tree::{Col, ColSet, Node, Op, Route};

/// About the part of a group's rows that one bin has.
const BIN_PART: f64 = 0.005;
/// The span of the values is stretched to at least this, so that few of them lie among the even bins next to zero.
const SPAN_MIN: f64 = 65_536.0;
const SCALE_WITHOUT_STATISTICS: f64 = 1024.0;

/// The first pass.
pub struct Histograms {
    /// One for each group, with the group's own columns.
    pub rows: Placed,
    pub column: Col,
    /// Of a row of the second pass.
    pub bin: Expr,
    /// The same from columns that the rows have earlier, or have had.
    pub early_bin: Expr,
}

/// Rows in the wanted bins. The rows before a bin tell it from the others of its group.
pub struct Binned {
    pub rows: Placed,
    pub before: Col,
    pub size: Col,
}

impl Distributor<'_> {
    /// What makes the bin of a value that is equal to `key`, which is computed from `rows`. `None` unless it is a number.
    pub(super) fn bins_for(&self, key: &Expr, rows: &Node) -> Option<impl Fn(Expr) -> Expr + use<>> {
        let kind = self.columns.kind_of(key).filter(DataType::is_numeric)?;
        if !self.options.runs(Pass::Bins) {
            return None;
        }
        // How even the bins are would tell of hidden rows.
        let range = rows.estimate.value(uncast(key)).range.filter(|_| !self.options.rules.hides_rows());
        let (origin, scale) = match range.filter(|(low, high)| (high - low).is_normal() && low < high) {
            // A summary of the histogram lasts for as long as these two stay the same.
            Some((low, high)) => {
                (0f64.clamp(low, high), (SPAN_MIN / (high - low)).log2().ceil().clamp(0.0, 999.0).exp2())
            }
            None => (0.0, SCALE_WITHOUT_STATISTICS),
        };
        Some(move |value: Expr| {
            let number = if kind == DataType::Float64 { value } else { cast(value, DataType::Float64) };
            BIN.call(vec![number, lit(origin), lit(scale)])
        })
    }

    /// A column for a histogram of `bin`, and the call that makes it.
    pub(super) fn histogram(&mut self, bin: Expr) -> (Col, Expr) {
        (self.columns.add("histogram", &DataType::Binary), COUNTS_BY_VALUE.call(vec![bin]))
    }

    /// The second pass, over `input`.
    pub(super) fn in_wanted_bins(&mut self, input: Placed, first: Histograms, wanted: &Selection) -> Binned {
        let Selection { groups, spans, estimated_rows, .. } = *wanted;
        let [own_bin, before, end, size] =
            ["bin", "before", "end", "size"].map(|label| self.columns.add(label, &DataType::Int64));
        let (bin, rows_in_all) = (self.columns.add("bin", &DataType::Int32), input.tree.rows());
        let keys = Vec::from_iter([bin].iter().chain(groups).map(|key| self.columns.add_copy(*key)));

        let lists = [BINS, STARTS, ENDS].map(|list| list.call(vec![first.column.expr()]));
        let last_end = SESSION.scalar_functions()["array_max"].call(vec![lists[2].clone()]);
        let mut values = Vec::from_iter(lists.map(|list| (self.add_for(&list), list)));
        values.push((size, last_end));
        values.extend(keys[1..].iter().zip(groups).map(|(copy, group)| (*copy, group.expr())));
        let from = Vec::from_iter(values.iter().map(|(column, _)| *column));
        let unnest = self.unnest(&from, &[own_bin, before, end]);
        let count = first.rows.tree.rows() * spans(size.expr()).len() as f64;
        let sent = keys.iter().copied().chain([before, size]).collect();
        let bins = self.compute(first.rows, &values).each(|arm| {
            arm.keep(&from.iter().copied().collect())
                .then(unnest.clone())
                .then(meets(&spans(size.expr()), before.expr(), end.expr()))
                .then(Op::Compute(vec![(keys[0], cast(own_bin.expr(), DataType::Int32))]))
                .keep(&sent)
        });
        let bins = self.send(bins, &Route::Broadcast).with_rows(count);

        let part = (BIN_PART * spans(size.expr()).len() as f64).min(1.0);
        let kept: ColSet = input.tree.output.iter().copied().chain([before, size]).collect();
        let input = self.filtered_early(input, (&bins.tree, keys[0]), first.early_bin, part);
        let rows = self.compute(input, &[(bin, first.bin)]).each(|rows| {
            let ranged =
                Ranged { rows: rows.clone(), range: bin, groups: groups.to_vec(), order: Vec::new() };
            let totals = Totals { rows: bins.clone(), keys: keys.clone() };
            self.with_totals(&ranged, rows, totals, &[before, size].into()).keep(&kept)
        });
        Binned { rows: rows.with_rows(estimated_rows + part * rows_in_all), before, size }
    }

    /// Takes the first of `from` apart side by side, into `items`, and repeats the others.
    fn unnest(&self, from: &[Col], items: &[Col]) -> Op {
        let field = |(at, column): (usize, &Col)| {
            Field::new(at.to_string(), self.columns.kind(*column).clone(), true)
        };
        let schema = Schema::new(Vec::from_iter(from.iter().enumerate().map(field)));
        let schema = DFSchema::try_from(schema).expect("the names differ");
        let lists = schema.columns()[..items.len()].to_vec();
        let input =
            LogicalPlan::EmptyRelation(EmptyRelation { produce_one_row: false, schema: schema.into() });
        let plan = Unnest::try_new(Arc::new(input), lists, UnnestOptions::new()).expect("they are lists");
        Op::Unnest { plan, from: from.to_vec(), to: [items, &from[items.len()..]].concat() }
    }
}

/// `bin` as it goes with an order. Given the `key`, NULLs get one too.
pub fn in_order(bin: Expr, key: Option<Expr>, options: SortOptions) -> Expr {
    let bin = if options.descending { lit(0) - bin } else { bin };
    let of_null = if options.nulls_first { -LAST_BIN - 1 } else { LAST_BIN + 1 };
    key.map_or(bin.clone(), |key| choose(key.is_null(), lit(of_null), bin))
}

/// The number that a float is made of.
pub fn uncast(value: &Expr) -> &Expr {
    match value {
        Expr::Cast(cast) => &cast.expr,
        Expr::ScalarFunction(call) if call.name() == CAST.name => &call.args[0],
        _ => value,
    }
}
