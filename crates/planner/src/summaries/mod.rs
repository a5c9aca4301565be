//! Finds the aggregates of which a worker may keep a *summary*: the states of their groups over parts of one scan.
//!
//! An operator is *linear* in one of its inputs if its output over that input's rows is the union of its outputs
//! over any division of them. A filter is, and so is a join in a side whose partner it does not preserve:
//! `orders LEFT JOIN products` is linear in `orders`, and not in `products`. An aggregate is *decomposable* over a scan
//! if every operator between them is linear. One of them may be an aggregate that groups by an id, the path's *key*: that
//! is linear over any division which keeps each key's rows together.
//!
//! Invariant: a plan does not depend on which summaries there are. So none is matched here, and no plan is outdated
//! when one comes or goes. journal/summaries.md has the reasons.

mod links;
mod witnesses;

use std::rc::Rc;

use berth_exec::has_forms;
use berth_sql::functions::aggregate::distinct_numerics::is_of_distinct;
use berth_types::{ColumnType, Layout};
use datafusion::logical_expr::Expr;

use crate::options::Summaries;
use crate::tree::{Aggregate, Col, Columns, Node, Op, Phase, Scan, Side, Tree};

/// Fewer are read about as fast as their summary is found and corrected.
const ROWS_MIN: f64 = 8192.0;
/// Each part of the scan has most of the groups again, so a summary is several times the size of the result.
const ROWS_PER_VALUE_MIN: f64 = 16.0;
/// A worker keeps a byte for every two rows, and a group takes some tens in each of several partials. To find out that they
/// do not fit costs little only if they are few.
const ROWS_PER_GROUP_MIN: f64 = 256.0;
const FEW_GROUPS_MAX: f64 = 32_768.0;

/// The way from an aggregate's input down to the scan over which it is decomposable.
pub struct Path<'a> {
    /// The lowest first, each with the number of its input that leads to the scan.
    above: Vec<(&'a Node, usize)>,
    leaf: &'a Node,
    scan: &'a Scan,
    /// A position in the scan's batches.
    pub key: Option<usize>,
}

/// Why an aggregate has no summary, in words for EXPLAIN. There are none if nobody would expect one.
pub type Reason = Option<&'static str>;

impl<'a> Path<'a> {
    /// `below` is the aggregate's input, and is placed.
    pub fn of(
        aggregate: &Aggregate,
        below: &'a Node,
        columns: &Columns,
        summaries: Summaries,
    ) -> Result<Path<'a>, Reason> {
        let require = |holds: bool, reason| holds.then_some(()).ok_or(Some(reason));
        if summaries == Summaries::Never || aggregate.phase == Phase::Final {
            return Err(None);
        }
        let leaves = below.leaves();
        let is_shuffle =
            |leaf: &&Node| matches!(&leaf.op, Op::Exchange { route, .. } if route.is_partitioned());
        if let Some(shuffle) = leaves.iter().copied().find(is_shuffle) {
            return Err((!shuffle.has_states()).then_some("its rows are shuffled first"));
        }
        if leaves.iter().any(|leaf| matches!(&leaf.op, Op::Scan(scan) if scan.view.is_some())) {
            return Err(None);
        }
        let paths =
            linear_paths(below, columns).into_iter().filter(|path| path.can_regroup(aggregate, columns));
        let path = paths.max_by(|a, b| a.merit().total_cmp(&b.merit())).ok_or(None)?;
        require(aggregate.sets.is_none(), "it has grouping sets")?;
        require(aggregate.calls.iter().all(|(_, call)| has_small_states(call)), "it lists or orders values")?;
        let is_volatile = aggregate.calls.iter().any(|(_, call)| call.is_volatile());
        require(!is_volatile && below.is_repeatable(columns), "two runs of it may differ")?;
        if summaries == Summaries::WhereTheyPay {
            let rows = path.scan.rows_read();
            require(rows >= ROWS_MIN, "it reads few rows")?;
            require(
                values(aggregate, below, columns) * ROWS_PER_VALUE_MIN <= rows,
                "it has too many groups or values",
            )?;
            let groups = below.estimate.groups(&aggregate.groups).min(below.rows());
            require(
                groups <= FEW_GROUPS_MAX.max(rows / ROWS_PER_GROUP_MIN),
                "it has too many groups or values",
            )?;
        }
        Ok(path)
    }

    /// Whether grouping a key's rows again gives the very groups that `outer` has counted. It does not if `outer` is there to
    /// add up parts of those groups, or if one may show any of several equal values, such as 1.0 and 1.00.
    fn can_regroup(&self, outer: &Aggregate, columns: &Columns) -> bool {
        self.above.iter().all(|(node, _)| {
            let Op::Aggregate(Aggregate { groups, calls, .. }) = &node.op else { return true };
            let is_extreme = |call: &Expr| matches!(call, Expr::AggregateFunction(call) if ["min", "max"].contains(&call.func.name()));
            let extremes = calls.iter().filter(|(_, call)| is_extreme(call)).map(|(column, _)| column);
            !groups.iter().all(|group| outer.groups.contains(group))
                && groups.iter().chain(extremes).map(|column| columns.kind(*column)).all(|kind| !kind.is_floating() && !has_forms(kind))
        })
    }

    /// The scan's position among the leaves below the aggregate.
    pub fn position(&self) -> usize {
        let before = self.above.iter().flat_map(|(node, side)| &node.inputs[..*side]);
        before.map(|input| input.leaves().len()).sum()
    }

    /// The aggregate's input, with one more column that the scan gives and every operator passes on.
    pub fn passing(&self, column: Col) -> Tree {
        let with_column = |mut node: Node| {
            node.output.push(column);
            Rc::new(node)
        };
        self.above.iter().fold(with_column(self.leaf.clone()), |input, &(node, side)| {
            let mut node = node.clone();
            node.inputs[side] = input;
            if let Op::Aggregate(aggregate) = &mut node.op {
                aggregate.groups.push(column);
            }
            with_column(node)
        })
    }

    /// A range of time, and best one that the table is partitioned or sorted by. Failing that, a range of its sort column.
    pub fn window(&self) -> Option<usize> {
        let table = &self.scan.state.table;
        let merit = |column: usize| {
            let kind = table.columns[column].kind;
            let is_time = matches!(kind, ColumnType::Date | ColumnType::Timestamp | ColumnType::TimestampTz);
            let is_sorted = table.sort_by.first() == Some(&column) && (is_time || kind.arrow().is_integer());
            (is_time, table.partitioning.as_ref().is_some_and(|by| by.column == column), is_sorted)
        };
        let ranges = self.scan.ranges.iter().map(|range| merit(range.column)).enumerate();
        ranges
            .filter(|(_, merit)| *merit != Default::default())
            .max_by_key(|(_, merit)| *merit)
            .map(|(position, _)| position)
    }

    /// Of two tables of facts, the summary of the one with the window still serves when that moves.
    fn merit(&self) -> f64 {
        const WINDOW: f64 = 8.0;
        self.scan.rows() * if self.window().is_some() { WINDOW } else { 1.0 }
    }
}

/// To the scans of bucketed tables in which `node` is linear.
fn linear_paths<'a>(node: &'a Node, columns: &Columns) -> Vec<Path<'a>> {
    let sides = match &node.op {
        Op::Scan(scan) if scan.state.table.layout != Layout::Replicated => {
            return vec![Path { above: Vec::new(), leaf: node, scan, key: None }];
        }
        Op::Filter(_) | Op::Compute(_) | Op::Guard(_) => vec![0],
        Op::Aggregate(Aggregate { phase: Phase::Whole, is_early: false, sets: None, .. }) => vec![0],
        // The facts are under the early aggregate, which has the summary. What is joined to it is a dimension.
        Op::Join(_) if node.inputs.iter().any(|input| is_grouped_early(input)) => Vec::new(),
        Op::Join(join) => (0..2).filter(|side| !Side::of(join.kind)[1 - side].preserved).collect(),
        _ => Vec::new(),
    };
    let through = |side: usize| {
        linear_paths(&node.inputs[side], columns).into_iter().filter_map(move |mut path| {
            if let Op::Aggregate(Aggregate { groups, .. }) = &node.op {
                let mut ids = groups.iter().filter_map(|group| node.inputs[0].source_of_id(*group, columns));
                path.key = Some(ids.find(|(scan, _)| std::ptr::eq(*scan, path.scan))?.1);
            }
            path.above.push((node, side));
            Some(path)
        })
    };
    sides.into_iter().flat_map(through).collect()
}

fn is_grouped_early(node: &Node) -> bool {
    node.operators().iter().any(|node| matches!(&node.op, Op::Aggregate(aggregate) if aggregate.is_early))
}

/// The state of a list is all its values, and one with an ORDER BY depends on how the rows were divided.
fn has_small_states(call: &Expr) -> bool {
    let Expr::AggregateFunction(function) = call else { return false };
    function.params.order_by.is_empty()
        && ![
            "array_agg",
            "string_agg",
            "nth_value",
            "first_value",
            "last_value",
            "all_distinct",
            "determines",
        ]
        .contains(&function.func.name())
}

/// About how many groups there are, or different values in them if the states hold those.
fn values(aggregate: &Aggregate, below: &Node, columns: &Columns) -> f64 {
    // A dimension's keys take a few bits each, and can be corrected.
    let is_key = |value: &Expr| Col::of(value).is_some_and(|key| below.is_unique_by(&[key].into(), columns));
    let held = aggregate.calls.iter().filter_map(|(_, call)| match call {
        Expr::AggregateFunction(function)
            if function.params.distinct
                || is_of_distinct(call)
                || function.func.name() == "counts_by_value"
                || function.func.name() == "key_bitmap" && !is_key(&function.params.args[0]) =>
        {
            Some(function.params.args.iter().map(|value| below.estimate.value(value).distinct).product())
        }
        _ => None,
    });
    (below.estimate.groups(&aggregate.groups) * held.fold(1.0, f64::max)).min(below.rows())
}
