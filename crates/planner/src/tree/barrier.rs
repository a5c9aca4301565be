//! Keeps a user's expressions from the rows that policies and views hide, where an error could quote a value or betray one.
//!
//! Most policies are a filter right on a scan. That stays an ordinary filter, which prunes, matches views and has summaries
//! like any other, and the scan notes its conditions as its *guard*. Any other policy gets an [`Op::Barrier`] above it,
//! which no rewrite sees through.
//!
//! Invariant: only a condition that is [leakproof](is_leakproof) comes beside a guard, or below a barrier.

use std::rc::Rc;

use berth_sql::failure::Failure;
use datafusion::logical_expr::Expr;

use super::{Columns, Node, Op, Scan, Tree};

/// `rows` are those that a table's policies, or an opaque view, show.
pub fn behind_barrier(rows: Tree) -> Tree {
    match &rows.op {
        Op::Scan(_) | Op::Limit { .. } | Op::Sort { fetch: Some(_), .. } => rows,
        // It leaves no row out.
        Op::Compute(_) => {
            Rc::new(Node { inputs: vec![behind_barrier(rows.inputs[0].clone())], ..Node::clone(&rows) })
        }
        Op::Filter(conditions)
            if let Op::Scan(scan) = &rows.inputs[0].op
                && scan.guard.is_empty()
                && !conditions.iter().any(Expr::is_volatile) =>
        {
            let guarded = Node::new(Op::Scan(Scan { guard: conditions.clone(), ..scan.clone() }), vec![]);
            Node::new(rows.op.clone(), vec![guarded])
        }
        _ => Node::new(Op::Barrier, vec![rows]),
    }
}

/// Whether nothing but its result can tell of a row.
pub fn is_leakproof(condition: &Expr, columns: &Columns) -> bool {
    Failure::of(condition, columns) == Failure::Never
}

impl Scan {
    /// What must be tested by a filter of its own, before one with the `rest` of its conditions. Its ranges are settled.
    pub fn take_guard(&mut self, rest: &mut Vec<Expr>, columns: &Columns) -> Vec<Expr> {
        let mut guard = std::mem::take(&mut self.guard);
        guard.retain(|condition| !self.enforced.contains(condition));
        if !guard.is_empty() {
            rest.retain(|condition| !guard.contains(condition));
            guard.extend(rest.extract_if(.., |condition| is_leakproof(condition, columns)));
        }
        guard
    }
}
