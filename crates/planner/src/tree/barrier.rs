//! Keeps a user's expressions from the rows that policies and views hide, where an error could quote a value or betray one.
//!
//! Most policies are a filter right on a scan. That stays an ordinary filter, which prunes, matches views and has summaries
//! like any other, and the scan notes its conditions as its *guard*. Any other policy gets an [`Op::Guard`] above it, which
//! no pass sees through unless it names it. Both marks stay until every pass has run.
//!
//! Invariant: only what is [leakproof](is_leakproof) comes beside a guard or below one. [`Node::check`] holds passes to it.

use std::collections::HashSet;
use std::mem::{Discriminant, discriminant};
use std::rc::Rc;

use berth_sql::failure::Failure;
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::logical_expr::Expr;

use super::{Columns, Memo, Node, Op, Scan, Tree};

/// The operations below a guard that may fail, as of when it was set. Those are the policy's or the view's own.
#[derive(Debug, Clone, Default)]
pub struct Seal(Rc<HashSet<Operation>>);

/// Without its operands, which passes rename and copy.
#[derive(Debug, PartialEq, Eq, Hash)]
struct Operation(Discriminant<Expr>, String);

/// `rows` are those that a table's policies, or an opaque view, show. The first rewrite seals the guard.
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
        _ => Node::new(Op::Guard(Seal::default()), vec![rows]),
    }
}

/// Whether nothing but its result can tell of a row.
pub fn is_leakproof(condition: &Expr, columns: &Columns) -> bool {
    Failure::of(condition, columns) == Failure::Never
}

impl Op {
    /// A guard for `rows`. The caller vouches that it has put nothing of the user's there that may fail.
    pub fn guard_of(rows: &Node, columns: &Columns) -> Op {
        Op::Guard(Seal::of(rows, columns))
    }
}

impl Seal {
    fn of(rows: &Node, columns: &Columns) -> Seal {
        let mut found = HashSet::new();
        for expr in rows.nodes().into_iter().flat_map(|node| node.op.exprs()) {
            _ = expr.apply(|part| {
                found
                    .extend((Failure::of_part(part, columns) != Failure::Never).then(|| Operation::of(part)));
                Ok(TreeNodeRecursion::Continue)
            });
        }
        Seal(Rc::new(found))
    }

    /// Whether `rows` have no way to fail that they did not have.
    pub(super) fn holds(&self, rows: &Node, columns: &Columns) -> bool {
        Seal::of(rows, columns).0.is_subset(&self.0)
    }
}

impl Operation {
    fn of(part: &Expr) -> Operation {
        let name = match part {
            Expr::ScalarFunction(call) => call.name().to_owned(),
            Expr::AggregateFunction(call) => call.func.name().to_owned(),
            Expr::BinaryExpr(binary) => binary.op.to_string(),
            Expr::Cast(cast) => cast.field.data_type().to_string(),
            _ => String::new(),
        };
        Operation(discriminant(part), name)
    }
}

impl Scan {
    /// What must be tested by a filter of its own, before one with the `rest` of its conditions. Its ranges are settled.
    pub fn first_conditions(&mut self, rest: &mut Vec<Expr>, columns: &Columns) -> Vec<Expr> {
        self.guard.retain(|condition| !self.enforced.contains(condition));
        let mut first = self.guard.clone();
        if !first.is_empty() {
            rest.retain(|condition| !first.contains(condition));
            first.extend(rest.extract_if(.., |condition| is_leakproof(condition, columns)));
        }
        first
    }
}

impl Node {
    /// Whether no row can make it fail, nor any operator below it in its fragment.
    pub fn is_leakproof(&self, columns: &Columns) -> bool {
        self.operators().iter().all(|node| {
            !matches!(node.op, Op::Unnest { .. } | Op::Opaque { .. } | Op::Files(_))
                && node.op.exprs().iter().all(|expr| is_leakproof(expr, columns))
        })
    }

    /// The conditions of its scans' guards that its rows have yet to pass. It is placed.
    pub fn untested(&self) -> Vec<&Expr> {
        match &self.op {
            Op::Exchange { .. } => Vec::new(),
            _ => self.untested_after(self.inputs.iter().flat_map(|input| input.untested()).collect()),
        }
    }

    /// The same, from those of its inputs.
    pub(super) fn untested_after<'a>(&'a self, mut below: Vec<&'a Expr>) -> Vec<&'a Expr> {
        match &self.op {
            Op::Scan(scan) => below.extend(&scan.guard),
            Op::Filter(conditions) => below.retain(|guard| !conditions.contains(guard)),
            _ => {}
        }
        below
    }
}

/// For lowering, which keeps every operator where it is.
pub fn without_guards(tree: &Tree, done: &mut Memo<Tree>) -> Tree {
    if let Some(known) = done.get(tree) {
        return known;
    }
    let inputs = Vec::from_iter(tree.inputs.iter().map(|input| without_guards(input, done)));
    let node = match tree.op {
        Op::Guard(_) => {
            Node { output: tree.output.clone(), estimate: tree.estimate.clone(), ..Node::clone(&inputs[0]) }
        }
        _ => Node { inputs, ..Node::clone(tree) },
    };
    done.keep(tree, Rc::new(node))
}
