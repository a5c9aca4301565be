//! Keeps a user's expressions from the rows that policies hide, where an error could quote a value or betray one.
//!
//! Most policies are a filter right on a scan. That stays an ordinary filter, which prunes, matches views and has summaries
//! like any other, and the scan notes its conditions as its *guard*. Any other policy gets an [`Op::Barrier`] above it,
//! which no rewrite sees through.
//!
//! Invariant: only a condition that is [leakproof](is_leakproof) comes beside a guard, or below a barrier.

use datafusion::logical_expr::{BinaryExpr, Expr, Operator};

use super::{Columns, Node, Op, Scan, Tree};

/// `rows` are those that a table's policies show.
pub fn behind_barrier(rows: Tree) -> Tree {
    match &rows.op {
        Op::Scan(_) => rows,
        Op::Filter(conditions)
            if let Op::Scan(scan) = &rows.inputs[0].op
                && !conditions.iter().any(Expr::is_volatile) =>
        {
            let guarded = Node::new(Op::Scan(Scan { guard: conditions.clone(), ..scan.clone() }), vec![]);
            Node::new(rows.op.clone(), vec![guarded])
        }
        _ => Node::new(Op::Barrier, vec![rows]),
    }
}

/// Whether it only compares columns and constants, and so cannot fail for any row.
pub fn is_leakproof(condition: &Expr, columns: &Columns) -> bool {
    use Operator::{And, Eq, Gt, GtEq, IsDistinctFrom, IsNotDistinctFrom, Lt, LtEq, NotEq, Or};
    match condition {
        Expr::Literal(..) => true,
        Expr::BinaryExpr(BinaryExpr {
            left,
            op: And | Or | Eq | NotEq | Lt | LtEq | Gt | GtEq | IsDistinctFrom | IsNotDistinctFrom,
            right,
        }) => is_leakproof(left, columns) && is_leakproof(right, columns),
        Expr::Not(inner) | Expr::IsNull(inner) | Expr::IsNotNull(inner) => is_leakproof(inner, columns),
        Expr::InList(list) => list.list.iter().chain([&*list.expr]).all(|it| is_leakproof(it, columns)),
        other => columns.unchanged(other).is_some(),
    }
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
