//! Finds the aggregates whose partial results a worker may cache, file by file.
//!
//! An operator is *linear* in one of its inputs if its output over that input's rows is the union of its outputs
//! over any division of them. A filter is, and so is a join in a side whose partner it does not preserve:
//! `orders LEFT JOIN products` is linear in `orders`, and not in `products`. An aggregate is decomposable over a scan
//! if every operator between them is linear.

use berth_types::{ColumnType, Decomposable, Input, Layout};
use datafusion::logical_expr::Expr;

use super::leaves;
use crate::tree::{Aggregate, Columns, Node, Op, Phase, Scan, Side};

/// `inputs` are the fragment's, and `first` is the first of them that is read `below` the aggregate.
pub fn of(
    aggregate: &Aggregate,
    below: &Node,
    inputs: &[Input],
    first: usize,
    columns: &Columns,
) -> Option<Decomposable> {
    let merges = aggregate.phase != Phase::Final
        && !aggregate.is_early
        && aggregate.sets.is_none()
        && aggregate.calls.iter().all(|(_, call)| has_small_states(call));
    if !merges || !below.is_repeatable(columns) {
        return None;
    }
    let (position, scan) =
        linear_scans(below, first).into_iter().max_by(|a, b| a.1.rows().total_cmp(&b.1.rows()))?;
    let range = first..first + leaves(below).len();
    // A shuffle's rows depend on the assignment, and a view has rollups of its own.
    let can_be_named = |input: &Input| match input {
        Input::Scan(scan) => scan.view.is_none(),
        Input::Exchange { partitioned, .. } => !partitioned,
    };
    inputs[range.clone()].iter().all(can_be_named).then(|| Decomposable {
        scan: position,
        inputs: range,
        window: window(scan),
    })
}

/// The scans of bucketed tables in which `node` is linear, with their positions among the fragment's inputs.
fn linear_scans(node: &Node, first: usize) -> Vec<(usize, &Scan)> {
    match &node.op {
        Op::Scan(scan) if scan.state.table.layout != Layout::Replicated => vec![(first, scan)],
        Op::Filter(_) | Op::Compute(_) => linear_scans(&node.inputs[0], first),
        // Its groups are, once the aggregate above has added them up.
        Op::Aggregate(aggregate) if aggregate.is_early => linear_scans(&node.inputs[0], first),
        Op::Join(join) => {
            let (sides, firsts) = (Side::of(join.kind), [first, first + leaves(&node.inputs[0]).len()]);
            let linear = [0, 1].into_iter().filter(|side| !sides[1 - side].preserved);
            linear.flat_map(|side| linear_scans(&node.inputs[side], firsts[side])).collect()
        }
        _ => Vec::new(),
    }
}

/// The state of a list is all its values, and one with an ORDER BY depends on how the rows were divided.
fn has_small_states(call: &Expr) -> bool {
    let Expr::AggregateFunction(function) = call else { return false };
    !call.is_volatile()
        && function.params.order_by.is_empty()
        && !["array_agg", "string_agg", "nth_value", "first_value", "last_value"]
            .contains(&function.func.name())
}

/// A range of time, and best one that the table is sorted by. Failing that, a range of its sort column.
fn window(scan: &Scan) -> Option<usize> {
    let table = &scan.state.table;
    let merit = |column: usize| {
        let kind = table.columns[column].kind;
        let is_time = matches!(kind, ColumnType::Date | ColumnType::Timestamp | ColumnType::TimestampTz);
        (is_time, table.sort_by.first() == Some(&column) && (is_time || kind.arrow().is_integer()))
    };
    let ranges = scan.ranges.iter().map(|range| merit(range.column)).enumerate();
    ranges
        .filter(|(_, merit)| *merit != (false, false))
        .max_by_key(|(_, merit)| *merit)
        .map(|(position, _)| position)
}
