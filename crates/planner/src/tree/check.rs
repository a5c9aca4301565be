//! What every pass may take for granted of the tree that it is given, and so must leave true.
//!
//! A tree that breaks a rule could give wrong rows or show hidden ones, so its query fails instead.

use std::rc::Rc;

use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::logical_expr::Expr;
use fixedbitset::FixedBitSet;

use super::barrier::is_leakproof;
use super::{Col, Columns, Memo, Node, Op, Phase, Tree};

/// How far the passes have come. Each stage has rules of its own.
#[derive(Clone, Copy, PartialEq)]
pub enum Stage {
    /// Its guards have no seals yet.
    Imported,
    Rewritten,
    Placed,
}

/// The rule, in words that name nothing of the query.
pub type Broken = &'static str;

impl Node {
    pub fn check(&self, stage: Stage, columns: &Columns) -> Result<(), Broken> {
        let below = Checker { stage, columns, shared: Memo::default() }.node(self)?;
        require(below.untested.is_empty(), UNTESTED)
    }
}

const UNTESTED: Broken = "a policy's condition is never tested";
const PASSED: Broken = "something that may fail has passed a guard";

struct Checker<'a> {
    stage: Stage,
    columns: &'a Columns,
    shared: Memo<Below<'a>>,
}

/// What is known of a tree once it has been checked.
#[derive(Clone, Default)]
struct Below<'a> {
    /// The number of every column that is anywhere in it, until it is placed. See [`apart`](super::apart).
    columns: FixedBitSet,
    /// See [`Node::untested`].
    untested: Vec<&'a Expr>,
}

impl<'a> Checker<'a> {
    fn node(&mut self, node: &'a Node) -> Result<Below<'a>, Broken> {
        let mut all = Below::default();
        for input in &node.inputs {
            let is_shared = Rc::strong_count(input) > 1 && !input.inputs.is_empty();
            let below = if is_shared { self.shared(input) } else { self.node(input) }?;
            let is_apart = !matches!(node.op, Op::Join(_)) || all.columns.is_disjoint(&below.columns);
            require(is_apart, "a column is on both sides of a join")?;
            if !matches!(node.op, Op::Shared(_)) {
                all.columns.union_with(&below.columns);
            }
            all.untested.extend(below.untested);
        }
        let given = node.op.columns(&node.inputs);
        self.columns_of(node, &given)?;
        self.guards_of(node, &all.untested)?;
        match self.stage {
            Stage::Placed => all.untested = node.untested_after(all.untested),
            _ => all.columns.extend(given.into_iter().map(Col::number)),
        }
        Ok(all)
    }

    fn shared(&mut self, tree: &'a Tree) -> Result<Below<'a>, Broken> {
        if let Some(known) = self.shared.get(tree) {
            return Ok(known);
        }
        let below = self.node(tree)?;
        Ok(self.shared.keep(tree, below))
    }

    /// Each column that it reads or passes on comes from one input, with its type.
    fn columns_of(&self, node: &Node, given: &[Col]) -> Result<(), Broken> {
        require(has_all(given, &node.output), "an operator passes on a column that it lacks")?;
        let is_read_once =
            |column: Col| node.inputs.iter().filter(|it| it.output.contains(&column)).count() == 1;
        let reads = |expr: &Expr| {
            let step = |part: &Expr| match Col::of(part).is_none_or(is_read_once) {
                true => Ok(TreeNodeRecursion::Continue),
                false => Ok(TreeNodeRecursion::Stop),
            };
            expr.apply(step).is_ok_and(|end| end == TreeNodeRecursion::Continue)
        };
        let is_alike = |a: Col, b: Col| self.columns.kind(a) == self.columns.kind(b);
        let all_read = |columns: &[Col]| columns.iter().copied().all(is_read_once);
        let holds = match &node.op {
            // Its calls name the columns that their states were made of.
            Op::Aggregate(aggregate) if aggregate.phase == Phase::Final => all_read(&aggregate.groups),
            Op::Aggregate(aggregate) => all_read(&aggregate.groups) && node.op.exprs().into_iter().all(reads),
            Op::Compute(values) => {
                let mut passed = values.iter().filter(|(column, _)| node.output.contains(column));
                passed.all(|(own, value)| reads(value) && Col::of(value).is_none_or(|it| is_alike(*own, it)))
            }
            Op::Join(join) => {
                let mut passed = node.output.iter().filter(|_| join.gives_side(0) && join.gives_side(1));
                node.op.exprs().into_iter().all(reads) && passed.all(|column| is_read_once(*column))
            }
            Op::Window(window) => window.uses().into_iter().all(is_read_once),
            Op::Sort { order, .. } => order.iter().all(|key| is_read_once(key.column)),
            Op::Union => node.inputs.iter().all(|arm| has_all(&arm.output, &node.output)),
            Op::Unnest { from, .. } => all_read(from),
            Op::Shared(pairs) => pairs.iter().all(|(here, there)| is_alike(*here, *there)),
            op => op.exprs().into_iter().all(reads),
        };
        require(holds, "a column does not come from one input, with its type")
    }

    /// Its input has rows that have yet to pass the conditions which are `untested`.
    fn guards_of(&self, node: &Node, untested: &[&Expr]) -> Result<(), Broken> {
        let is_safe = |expr: &Expr| untested.contains(&expr) || is_leakproof(expr, self.columns);
        match &node.op {
            Op::Guard(seal) if self.stage != Stage::Imported => {
                require(untested.is_empty() && seal.holds(&node.inputs[0], self.columns), PASSED)
            }
            _ if untested.is_empty() => Ok(()),
            Op::Filter(_) | Op::Compute(_) | Op::Join(_) => {
                // The keys of either side of a join may choose the rows that the other side's operators see.
                let is_side_safe =
                    |side: &Node| !side.untested().is_empty() || side.is_leakproof(self.columns);
                require(node.op.exprs().into_iter().all(is_safe), PASSED)?;
                require(node.inputs.iter().all(|side| is_side_safe(side)), PASSED)
            }
            _ => Err(UNTESTED),
        }
    }
}

/// They are mostly in the same order, and may be thousands.
fn has_all(given: &[Col], wanted: &[Col]) -> bool {
    let mut rest = given.iter();
    wanted.iter().all(|column| rest.any(|it| it == column)) || wanted.iter().all(|it| given.contains(it))
}

fn require(holds: bool, rule: Broken) -> Result<(), Broken> {
    holds.then_some(()).ok_or(rule)
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use arrow::datatypes::DataType;
    use berth_types::{Column, ColumnType, Table, TableState};
    use datafusion::common::JoinType;
    use datafusion::logical_expr::lit;

    use super::super::{Join, Scan};
    use super::*;

    /// Of a table with one integer.
    fn scan(column: Col, guard: Vec<Expr>) -> Tree {
        let table =
            Arc::new(Table { columns: vec![Column::new("n", ColumnType::Integer)], ..Table::default() });
        let state =
            TableState { table, buckets: vec![Default::default()], rows: 1, bytes: 1, columns: vec![] };
        Node::new(Op::Scan(Scan { guard, ..Scan::whole(Arc::new(state), vec![(column, 0)]) }), vec![])
    }

    fn filter(conditions: &[&Expr], rows: Tree) -> Tree {
        Node::new(Op::Filter(conditions.iter().copied().cloned().collect()), vec![rows])
    }

    fn two_integers() -> (Columns, Col, Col) {
        let mut columns = Columns::default();
        let [a, b] = ["a", "b"].map(|name| columns.add(name, &DataType::Int32));
        (columns, a, b)
    }

    #[test]
    fn a_column_comes_from_one_input_with_its_type() {
        let (mut columns, a, b) = two_integers();
        let text = columns.add("text", &DataType::Utf8View);
        let is_sound = |tree: Tree| tree.check(Stage::Rewritten, &columns).is_ok();
        let copy = |to: Col| Node::compute(scan(a, vec![]), vec![(to, a.expr())]);
        let joined = |left: Tree, right: Tree| {
            Node::new(Op::Join(Join::new(JoinType::Inner, None, vec![], &left, &right)), vec![left, right])
        };
        assert!(is_sound(filter(&[&b.expr().is_null()], copy(b))));
        assert!(is_sound(joined(scan(a, vec![]), scan(b, vec![]))));

        assert!(!is_sound(filter(&[&b.expr().is_null()], scan(a, vec![]))));
        assert!(!is_sound(copy(text)));
        assert!(!is_sound(Node::new(Op::Union, vec![scan(a, vec![]), scan(b, vec![])])));
        assert!(!is_sound(joined(scan(a, vec![]), copy(b).keep(&[b].into()))));
    }

    #[test]
    fn nothing_that_may_fail_passes_a_guard() {
        let (columns, a, _) = two_integers();
        let check = |tree: Tree| tree.check(Stage::Placed, &columns);
        let policy = &(a.expr() * lit(2)).gt(lit(0));
        let (harmless, trap) = (&a.expr().gt(lit(0)), &(lit(1) / a.expr()).gt(lit(0)));
        let guarded = || scan(a, vec![policy.clone()]);
        assert_eq!(check(filter(&[trap], filter(&[policy, harmless], guarded()))), Ok(()));
        assert_eq!(check(filter(&[policy, trap], guarded())), Err(PASSED));
        assert_eq!(check(filter(&[policy], filter(&[trap], guarded()))), Err(PASSED));
        assert_eq!(check(filter(&[harmless], guarded())), Err(UNTESTED));

        let guard = Op::guard_of(&filter(&[policy], scan(a, vec![])), &columns);
        let below = |own| Node::new(guard.clone(), vec![filter(&[policy], filter(&[own], scan(a, vec![])))]);
        assert_eq!(check(filter(&[trap], below(harmless))), Ok(()));
        assert_eq!(check(below(trap)), Err(PASSED));
    }
}
