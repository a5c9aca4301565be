//! The join graph: adjacent joins, taken apart into relations and conditions, and put together in a better order.
//!
//! Inner joins are ordered by `join_order.rs`. A left, semi or anti join is *attached*: it is done either on the one
//! relation that it reads, before the inner joins, or after them all. Full and mark joins, and joins with a volatile
//! condition, are never moved.

use datafusion::common::JoinType;
use datafusion::logical_expr::{BinaryExpr, Expr, Operator};

use super::join_order::{JoinTree, Order, Problem};
use super::{Distributor, Placed};
use crate::prune;
use crate::tree::{Col, ColSet, Join, Node, Op, Tree};

/// Sets of relations are the bits of one word. Longer runs are ordered in parts.
const RELATIONS_MAX: usize = 32;

#[derive(Default)]
struct JoinGraph {
    relations: Vec<Tree>,
    conditions: Vec<Expr>,
    /// Left, semi and anti joins with their right sides, outermost first. Each may be done at any time
    /// after the columns that it uses are there.
    attached: Vec<(Join, Tree)>,
}

pub fn starts_at(tree: &Node) -> bool {
    let is_inner = |node: &Node| matches!(&node.op, Op::Join(join) if join.kind == JoinType::Inner);
    match &tree.op {
        Op::Filter(conditions) => is_inner(&tree.inputs[0]) && !conditions.iter().any(Expr::is_volatile),
        Op::Join(join) => {
            !matches!(join.kind, JoinType::Full | JoinType::LeftMark | JoinType::RightMark)
                && !join.conditions.iter().any(Expr::is_volatile)
        }
        _ => false,
    }
}

impl JoinGraph {
    /// Takes `tree` apart into at most `room` relations.
    fn collect(&mut self, tree: &Tree, room: usize) {
        if room < 2 || !starts_at(tree) {
            return self.relations.push(tree.clone());
        }
        match &tree.op {
            Op::Filter(conditions) => {
                self.conditions.extend(conditions.iter().cloned());
                self.collect(&tree.inputs[0], room);
            }
            Op::Join(join) if join.kind == JoinType::Inner => {
                self.conditions.extend(join.all_conditions());
                let before = self.relations.len();
                self.collect(&tree.inputs[0], room - 1);
                self.collect(&tree.inputs[1], room - (self.relations.len() - before));
            }
            Op::Join(join) => {
                let (join, main, other) = match join.kind {
                    JoinType::Left | JoinType::LeftSemi | JoinType::LeftAnti => (join.clone(), 0, 1),
                    _ => (join.swapped(), 1, 0),
                };
                let used = Col::used_by(&self.conditions);
                if tree.inputs[other].output.iter().any(|column| used.contains(column)) {
                    return self.relations.push(tree.clone());
                }
                self.attached.push((join, tree.inputs[other].clone()));
                self.collect(&tree.inputs[main], room);
            }
            _ => unreachable!("only filters and joins start a graph"),
        }
    }

    fn relation_of(&self, expr: &Expr) -> Option<usize> {
        let used = Col::used_by([expr]);
        self.relations.iter().position(|relation| relation.has(&used))
    }
}

impl Distributor<'_> {
    pub(super) fn joins(&mut self, tree: &Tree, needed: &ColSet) -> Placed {
        let mut graph = JoinGraph::default();
        graph.collect(tree, RELATIONS_MAX);
        let classes = self.sort_conditions(&mut graph);
        let mut above = needed.clone();
        above.extend(graph.attached.iter().flat_map(|(join, _)| join.uses()));
        let mut used = &above | &Col::used_by(&graph.conditions);
        used.extend(classes.iter().flatten());

        let mut relations: Vec<Placed> =
            graph.relations.iter().map(|tree| self.place(tree, &used, &[])).collect();
        let mut order = self.best_order(&Problem::new(&relations, &classes, &graph.conditions, &above));
        let mut late = Vec::new();
        let attached_count = graph.attached.len();
        for (join, other) in graph.attached.into_iter().rev() {
            let other = self.place(&other, &above, &[]);
            let own: ColSet =
                join.uses().into_iter().filter(|column| !other.tree.output.contains(column)).collect();
            let home = relations.iter().position(|relation| relation.tree.has(&own));
            match home.filter(|home| {
                relations.len() > 1 && is_better_early(&join, &relations[*home], &other, &order)
            }) {
                Some(home) => {
                    relations[home] = self.join(join, [relations[home].clone(), other], &used).rejoined()
                }
                None => late.push((join, other)),
            }
        }
        if late.len() < attached_count {
            order = self.best_order(&Problem::new(&relations, &classes, &graph.conditions, &above));
        }
        let needed_by = |late: &[(Join, Placed)]| {
            late.iter().flat_map(|(join, _)| join.uses()).chain(needed.iter().copied()).collect::<ColSet>()
        };
        let mut placed = self.assemble(&order, &relations, &graph.conditions, &needed_by(&late));
        for (position, (join, other)) in late.iter().enumerate() {
            placed = self.join(join.clone(), [placed, other.clone()], &needed_by(&late[position + 1..]));
        }
        placed
    }

    /// Moves conditions on one relation into it, and turns equalities into classes of equal columns with
    /// one column for each relation. Other conditions stay.
    fn sort_conditions(&mut self, graph: &mut JoinGraph) -> Vec<Vec<Col>> {
        let mut classes: Vec<Vec<Col>> = Vec::new();
        for condition in std::mem::take(&mut graph.conditions) {
            if let Some(home) = graph.relation_of(&condition) {
                graph.relations[home] =
                    prune::filter(graph.relations[home].clone(), vec![condition], self.columns);
            } else if let Expr::BinaryExpr(BinaryExpr { left, op: Operator::Eq, right }) = &condition
                && let (Some(a), Some(b)) = (graph.relation_of(left), graph.relation_of(right))
            {
                let pair = [
                    self.as_column(&mut graph.relations[a], left),
                    self.as_column(&mut graph.relations[b], right),
                ];
                let linked = classes.extract_if(.., |class| pair.iter().any(|column| class.contains(column)));
                let class: ColSet = linked.flatten().chain(pair).collect();
                classes.push(class.into_iter().collect());
            } else {
                graph.conditions.push(condition);
            }
        }
        for class in &mut classes {
            for relation in &mut graph.relations {
                let own: Vec<Col> =
                    class.iter().copied().filter(|column| relation.output.contains(column)).collect();
                let [first, rest @ ..] = own.as_slice() else { continue };
                class.retain(|column| !rest.contains(column));
                let equal = rest.iter().map(|other| first.expr().eq(other.expr())).collect();
                *relation = prune::filter(relation.clone(), equal, self.columns);
            }
        }
        classes
    }

    fn as_column(&mut self, relation: &mut Tree, value: &Expr) -> Col {
        if let Some(column) = Col::of(value) {
            return column;
        }
        if let Op::Compute(values) = &relation.op
            && let Some((column, _)) =
                values.iter().find(|(column, other)| other == value && relation.output.contains(column))
        {
            return *column;
        }
        let column = self.columns.add_for(value).expect("the key was typed when it was bound");
        *relation = Node::compute(relation.clone(), vec![(column, value.clone())]);
        column
    }

    fn assemble(
        &mut self,
        order: &Order,
        relations: &[Placed],
        conditions: &[Expr],
        needed: &ColSet,
    ) -> Placed {
        match &order.tree {
            JoinTree::Relation(index) => relations[*index].clone().keep(needed),
            JoinTree::Join { sides, keys, conditions: chosen } => {
                let keys = keys.iter().map(|(left, right)| left.expr().eq(right.expr()));
                let all: Vec<Expr> =
                    keys.chain(chosen.iter().map(|index| conditions[*index].clone())).collect();
                let used = needed | &Col::used_by(&all);
                let [left, right] =
                    [0, 1].map(|side| self.assemble(&sides[side], relations, conditions, &used));
                let join = Join::new(JoinType::Inner, None, all, &left.tree, &right.tree);
                self.join(join, [left, right], needed)
            }
        }
    }
}

/// Early if the inner joins would not leave it fewer rows, or if it is a small filter on a large relation.
fn is_better_early(join: &Join, relation: &Placed, other: &Placed, order: &Order) -> bool {
    let rows = relation.tree.rows();
    rows <= order.rows || join.kind == JoinType::LeftSemi && other.tree.rows() < rows / 10.0
}
