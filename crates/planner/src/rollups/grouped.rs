//! A region over a rollup that no view stores: the query groups the rows itself, before they are joined.
//!
//! ```text
//!  aggregate by brand: sum(total)        aggregate by brand: sum(sums)
//!    join products                         join products
//!      orders                                aggregate by product_id: sums = sum(total)
//!                                              orders
//! ```

use berth_types::NUMERIC;
use datafusion::logical_expr::Expr;

use super::hazards::{may_fail, may_overflow};
use super::matching::{Matcher, with_keys, with_measures};
use super::region::{Region, Step};
use super::rollup::{Call, Function, Key, Measure, Rollup};
use crate::tree::barrier::is_leakproof;
use crate::tree::{Aggregate, Col, ColSet, Columns, Node, Op, Side, Tree};

/// The region's aggregate over the groups of `rows`, on which its steps stand. `accept` is shown that grouping, and gives
/// the node to use for it, if any. The result is a computation over an aggregate.
pub fn grouped_first(
    region: &Region,
    rows: &Tree,
    columns: &mut Columns,
    accept: impl FnOnce(Aggregate, Tree) -> Option<Tree>,
) -> Option<Tree> {
    let rollup = Rollup::with_factors(region, columns).ok()?;
    // Without keys there would be a group even of no rows.
    if rollup.keys.is_empty() || !region.conditions.is_empty() {
        return None;
    }
    let (mut stored, mut keys, mut calls, mut casts) = (Vec::new(), Vec::new(), Vec::new(), Vec::new());
    for key in &rollup.keys {
        let value = key.kind(columns).map(|_| key.of_one_row(columns))?;
        stored.push(columns.holding(value, &mut keys));
    }
    for measure in &rollup.measures {
        let kind = measure.kind(columns)?.arrow();
        let call = columns.holding(measure.call(columns)?, &mut calls);
        let value = match columns.kind(call) {
            own if own.is_decimal() => call.expr(),
            _ => columns.cast(call.expr(), &kind),
        };
        stored.push(columns.holding(value, &mut casts));
    }
    let mut matcher = Matcher {
        rollup: &rollup,
        stored: &stored,
        scanned: region.own.clone(),
        never_null: ColSet::new(),
        is_null_extended: region.is_null_extended,
        columns,
    };
    let mut above = with_keys(region, &matcher).ok()?;
    let results = with_measures(&mut above.aggregate, &mut matcher).ok()?;
    let mut used = Col::used_by(above.looked_at());
    used.extend(Col::used_by(above.aggregate.calls.iter().map(|(_, call)| call)));
    casts.retain(|(column, _)| used.contains(column));
    used.extend(Col::used_by(casts.iter().map(|(_, value)| value)));
    calls.retain(|(column, _)| used.contains(column));
    if !is_safe(region, &rollup, rows, columns) {
        return None;
    }
    let groups = stored[..rollup.keys.len()].to_vec();
    let read = Col::used_by(calls.iter().map(|(_, call)| call)).into_iter().chain(groups.clone()).collect();
    let grouped = accept(Aggregate::new(groups, calls), Node::compute(rows.clone(), keys).keep(&read))?;
    let joined = with_steps(&above, Node::compute(grouped, casts), columns);
    Some(Node::new(Op::Compute(results), vec![Node::new(Op::Aggregate(above.aggregate), vec![joined])]))
}

/// Whether the rollup raises no error that the query would have avoided, by a join or a CASE. If that join may be a
/// policy's, it is not enough that an error is unlikely.
fn is_safe(region: &Region, rollup: &Rollup, rows: &Node, columns: &Columns) -> bool {
    let has_hidden_rows = region.steps.iter().any(|step| matches!(step, Step::Guard));
    let keeps_all = region.steps.iter().all(|step| match step {
        Step::Join { join, side, .. } => Side::of(join.kind)[1 - side].null_extended,
        Step::Filter(_) => false,
        Step::Guard => true,
    });
    let is_total = |value: &Expr| match has_hidden_rows {
        true => is_leakproof(value, columns),
        false => !may_fail(value, columns) && !may_overflow(value, &rows.estimate, columns),
    };
    let is_safe_key = |key: &Key| match key {
        Key::Period(_) => !has_hidden_rows || keeps_all,
        Key::Value(key) => is_total(key) || keeps_all && region.groups.iter().any(|(_, group)| group == key),
    };
    let is_safe_measure = |measure: &Measure| {
        let is_asked = |(_, call): &(Col, Expr)| match Call::of(call, columns) {
            Ok(Call::Measure(asked)) => asked == *measure,
            Ok(Call::Average(argument)) => argument == measure.argument,
            _ => false,
        };
        // A constant may be as large as its type allows.
        let may_be_huge = has_hidden_rows
            && columns.kind_of(&measure.argument) == Some(NUMERIC)
            && columns.unchanged(&measure.argument).is_none();
        // The statistics that say that floats are modest may be a moment old.
        let is_float = columns.kind_of(&measure.argument).is_none_or(|kind| kind.is_floating());
        let total_fits = measure.function != Function::Sum
            || !(may_be_huge || has_hidden_rows && is_float)
                && measure.call(columns).is_some_and(|sum| !may_overflow(&sum, &rows.estimate, columns));
        is_total(&measure.argument) && total_fits || keeps_all && region.aggregate.calls.iter().any(is_asked)
    };
    rollup.keys.iter().all(is_safe_key) && rollup.measures.iter().all(is_safe_measure)
}

/// The input of the region's aggregate. It is fit for a tree that is placed already: its joins have plain keys, and no
/// operator passes on a column that is not read.
fn with_steps(region: &Region, mut tree: Tree, columns: &mut Columns) -> Tree {
    let of_calls = Col::used_by(region.aggregate.calls.iter().map(|(_, call)| call));
    let at_top = &of_calls | &Col::used_by(region.groups.iter().map(|(_, value)| value));
    for (at, step) in region.steps.iter().enumerate() {
        tree = match step.clone() {
            Step::Filter(conditions) => Node::new(Op::Filter(conditions), vec![tree]),
            Step::Guard => Node::new(Op::guard_of(&tree, columns), vec![tree]),
            Step::Join { mut join, side, other } => {
                let (mut inputs, mut keys) = ([tree, other], [Vec::new(), Vec::new()]);
                inputs.swap(0, side);
                for (side, key) in join.keys.iter_mut().flat_map(|(left, right)| [(0, left), (1, right)]) {
                    *key = columns.holding(key.clone(), &mut keys[side]).expr();
                }
                let inputs = inputs.into_iter().zip(keys).map(|(input, keys)| Node::compute(input, keys));
                Node::new(Op::Join(join), inputs.collect())
            }
        };
        tree = tree.keep(&(&at_top | &Col::used_by(region.steps[at + 1..].iter().flat_map(Step::looked_at))));
    }
    let computed = region.groups.iter().filter(|(group, value)| Col::of(value) != Some(*group));
    Node::compute(tree, computed.cloned().collect())
        .keep(&of_calls.into_iter().chain(region.aggregate.groups.clone()).collect())
}
