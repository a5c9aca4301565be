//! Gives each side of a join columns of its own.
//!
//! Whoever reads some rows twice puts one tree on both sides of a join, as with a subquery's domain. Their columns are then
//! kept apart only by what each operator passes on. A rewrite that looks through an operator, or builds it again, would
//! take one side's column for the other's. So the columns that a side only uses within itself get new numbers.
//!
//! Invariant, for every tree that a rewrite is given: no column is anywhere on both sides of a join. The arms of a union
//! may have the same columns, and so may shared trees, since no row has both and no rewrite looks into the latter.

use std::collections::HashMap;
use std::rc::Rc;

use datafusion::logical_expr::Expr;
use fixedbitset::FixedBitSet;

use super::{Col, Columns, Files, Node, Op, RollupScan, Scan, SortKey, Tree, substitute};

impl Node {
    /// The same rows and output. It must name no outer column, and have no exchange yet.
    pub fn with_sides_apart(self: &Tree, columns: &mut Columns) -> Tree {
        Separator { columns, shared: HashMap::new() }.tree(self).0
    }
}

struct Separator<'a> {
    columns: &'a mut Columns,
    /// A tree that is shared must stay so.
    shared: HashMap<*const Node, Tree>,
}

impl Separator<'_> {
    /// With the number of every column that is anywhere in it. Bits, since each rewrite walks all that is below it again.
    fn tree(&mut self, tree: &Tree) -> (Tree, FixedBitSet) {
        let (mut inputs, mut within): (Vec<Tree>, Vec<FixedBitSet>) = match tree.op {
            Op::Shared(_) => (vec![self.shared(&tree.inputs[0])], Vec::new()),
            _ => tree.inputs.iter().map(|input| self.tree(input)).unzip(),
        };
        if let Op::Join(join) = &tree.op {
            let mut new = [Renaming::default(), Renaming::default()];
            for column in (&within[0] & &within[1]).into_ones().map(Col::numbered) {
                let is_of_right = inputs[1].output.contains(&column)
                    && (!inputs[0].output.contains(&column) || !join.gives_side(0));
                let copy = self.columns.add_copy(column);
                new[usize::from(!is_of_right)].0.insert(column, copy);
                within[0].grow_and_insert(copy.number());
            }
            for (input, new) in inputs.iter_mut().zip(new).filter(|(_, new)| !new.0.is_empty()) {
                *input = new.tree(input);
            }
        }
        let mut all = within.into_iter().reduce(|all, more| &all | &more).unwrap_or_default();
        all.extend(tree.op.columns(&inputs).into_iter().map(Col::number));
        match inputs.iter().zip(&tree.inputs).all(|(new, old)| Rc::ptr_eq(new, old)) {
            true => (tree.clone(), all),
            false => (Rc::new(Node { inputs, ..Node::clone(tree) }), all),
        }
    }

    fn shared(&mut self, tree: &Tree) -> Tree {
        if let Some(done) = self.shared.get(&Rc::as_ptr(tree)) {
            return done.clone();
        }
        let (done, _) = self.tree(tree);
        self.shared.entry(Rc::as_ptr(tree)).or_insert(done).clone()
    }
}

/// From old columns to new ones.
#[derive(Default)]
struct Renaming(HashMap<Col, Col>);

impl Renaming {
    fn tree(&self, tree: &Node) -> Tree {
        let mut node = tree.clone();
        if !matches!(node.op, Op::Shared(_)) {
            node.inputs.iter_mut().for_each(|input| *input = self.tree(input));
        }
        self.op(&mut node.op);
        self.columns(&mut node.output);
        self.columns(node.estimate.columns_mut());
        Rc::new(node)
    }

    fn op(&self, op: &mut Op) {
        match op {
            Op::Scan(Scan { columns, enforced, guard, view, state: _, buckets: _, ranges: _ }) => {
                self.columns(columns.iter_mut().map(|(column, _)| column));
                self.exprs(enforced.iter_mut().chain(guard));
                if let Some(view) = view {
                    let (source, computed) = (view.source.clone(), self.tree(&view.computed));
                    *view = Rc::new(RollupScan { id: view.id, source, computed });
                }
            }
            Op::Files(Files { columns, .. }) => self.columns(columns.iter_mut().map(|(column, _)| column)),
            Op::Filter(conditions) => self.exprs(conditions),
            Op::Compute(values) => self.values(values),
            Op::Join(join) => {
                self.columns(&mut join.mark);
                self.exprs(join.keys.iter_mut().flat_map(|(left, right)| [left, right]));
                self.exprs(&mut join.conditions);
            }
            Op::Aggregate(aggregate) => {
                self.columns(&mut aggregate.groups);
                self.columns(aggregate.sets.as_mut().map(|sets| &mut sets.id));
                self.values(&mut aggregate.calls);
            }
            Op::Window(window) => {
                self.columns(&mut window.partition);
                self.order(&mut window.order);
                self.values(&mut window.calls);
            }
            Op::Sort { order, .. } => self.order(order),
            Op::Unnest { from, to, plan: _ } => self.columns(from.iter_mut().chain(to)),
            Op::Opaque { columns, plan: _ } => self.columns(columns),
            Op::Shared(pairs) => self.columns(pairs.iter_mut().map(|(here, _)| here)),
            Op::Barrier | Op::Guard(_) | Op::Limit { .. } | Op::Union => {}
            Op::Exchange { .. } => unreachable!("the tree is not placed yet"),
        }
    }

    fn column(&self, column: Col) -> Col {
        self.0.get(&column).copied().unwrap_or(column)
    }

    fn columns<'a>(&self, columns: impl IntoIterator<Item = &'a mut Col>) {
        columns.into_iter().for_each(|column| *column = self.column(*column));
    }

    fn order(&self, order: &mut [SortKey]) {
        self.columns(order.iter_mut().map(|key| &mut key.column));
    }

    fn exprs<'a>(&self, exprs: impl IntoIterator<Item = &'a mut Expr>) {
        exprs.into_iter().for_each(|expr| *expr = substitute(expr, |column| self.column(column).expr()));
    }

    fn values(&self, values: &mut [(Col, Expr)]) {
        self.columns(values.iter_mut().map(|(column, _)| column));
        self.exprs(values.iter_mut().map(|(_, value)| value));
    }
}
