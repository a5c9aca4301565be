//! The *wide* form of some borrowed joins: their inputs' filters and computations, over one scan that has all the columns.

use std::rc::Rc;

use berth_exec::{Loan, Loans};
use datafusion::common::JoinType;
use datafusion::logical_expr::Expr;

use crate::JoinStrategy;
use crate::tree::barrier::is_leakproof;
use crate::tree::loans::Lending;
use crate::tree::{Col, Columns, Node, Op, Scan, Tree};

/// A smaller row group is in the tail, and is replaced before its columns have paid.
const GROUP_ROWS_MIN: f64 = 512.0;
/// Of the lender's rows in a bucket. With more, a change outdates the columns of more facts.
const BLOCK_ROWS: f64 = 256.0;
/// A join of fewer facts is borrowed only when forced. Both limits then shrink with them, so that tests meet every case.
const FULL_BUCKET_ROWS: u64 = 8192;

/// `top` is the highest of the joins, and its facts are the input `first`.
pub fn of(top: &Node, first: usize, columns: &Columns) -> (Tree, Loans) {
    let is_borrowed =
        |node: &&Node| matches!(&node.op, Op::Join(it) if it.strategy == Some(JoinStrategy::Borrowed));
    let mut joins =
        Vec::from_iter(std::iter::successors(Some(top), |node| Some(&*node.inputs[0]).filter(is_borrowed)));
    joins.reverse();
    let facts = &joins[0].inputs[0];
    let leaf = facts.leaves()[0];
    let Op::Scan(scan) = &leaf.op else { unreachable!("facts are scanned") };
    let (mut scan, mut each) = (Scan::clone(scan), Vec::new());
    let added = leaf.output.iter().copied().filter(|own| scan.columns.iter().all(|(other, _)| other != own));
    let added = Vec::from_iter(added);
    let scale = (scan.state.rows / scan.state.buckets.len() as u64).next_power_of_two().min(FULL_BUCKET_ROWS);
    let scale = scale as f64 / FULL_BUCKET_ROWS as f64;
    // The lowest filters of all sides become one, which the scan can then sign for.
    let sides = std::iter::once(facts).chain(joins.iter().map(|node| &node.inputs[1]));
    let (mut lowest, mut others, mut guards) = (Vec::new(), Vec::new(), Vec::new());
    for side in sides {
        guards.extend(side.leaves()[0].untested());
        let mut operators = side.operators().into_iter().rev().skip(1).map(|node| node.op.clone()).peekable();
        if let Some(Op::Filter(conditions)) = operators.next_if(|op| matches!(op, Op::Filter(_))) {
            lowest.extend(conditions);
        }
        others.extend(operators);
    }
    let (tested, mut copies) = (Col::used_by(&lowest), Vec::new());
    for (node, lender) in joins.iter().zip(first + 1..) {
        let mut lending = Lending::of(node, columns).expect("only such a join is marked");
        let needs_partner = matches!(&node.op, Op::Join(join) if join.kind == JoinType::Inner);
        // Where each row has a partner, the lender's keys are the facts' own, and need not be borrowed.
        for [ours, theirs] in lending.keys.iter().filter(|_| needs_partner) {
            let (own, key) = (lending.facts.columns[*ours].0, lending.lender.columns[*theirs].0);
            if columns.kind(own) == columns.kind(key) && !tested.contains(&key) {
                copies.extend(lending.columns.extract_if(.., |at| at == theirs).map(|_| (key, own.expr())));
            }
        }
        scan.columns.extend(lending.columns.iter().map(|at| lending.lender.columns[*at]));
        let blocks = lending.blocks(scale * BLOCK_ROWS);
        each.push(Loan { lender, keys: lending.keys, columns: lending.columns, needs_partner, blocks });
    }
    let output = scan.columns.iter().map(|(column, _)| *column).chain(added).collect();
    let mut tree = Rc::new(Node { op: Op::Scan(scan), output, ..leaf.clone() });

    let copies = (!copies.is_empty()).then_some(Op::Compute(copies));
    for mut op in guards_first(lowest, &guards, columns).chain(copies).chain(others) {
        if let Op::Compute(values) = &mut op {
            values.retain(|(_, value)| tree.has(&Col::used_by([value])));
        }
        let inputs = vec![tree];
        tree = Rc::new(Node {
            output: op.columns(&inputs),
            op,
            inputs,
            estimate: top.estimate.clone(),
            height: 0,
        });
    }
    Rc::make_mut(&mut tree).output = top.output.clone();
    (tree, Loans { facts: first, each, group_rows_min: (scale * GROUP_ROWS_MIN) as usize })
}

/// One side's conditions see the other side's rows. So where those have `guards`, what may fail comes after them.
fn guards_first(mut conditions: Vec<Expr>, guards: &[&Expr], columns: &Columns) -> impl Iterator<Item = Op> {
    let first =
        Vec::from_iter(conditions.extract_if(.., |it| guards.is_empty() || is_leakproof(it, columns)));
    let second = Vec::from_iter(conditions.extract_if(.., |it| guards.contains(&&*it)));
    [first, second, conditions].into_iter().filter(|filter| !filter.is_empty()).map(Op::Filter)
}
