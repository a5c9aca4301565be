//! Adds an aggregate up from the groups of a finer one over the same rows, so that those are read and joined once.
//!
//! BI tools ask for a top N, a subtotal or a share by a subquery that repeats the query's own FROM and WHERE.
//!
//! ```text
//!  join                                     join
//!    sum by name, month ◄─ rows               shared ◄────────────────┬─ sum by name, month ◄─ rows
//!    sum by name ◄──────── rows again         sum by name ◄─ shared ◄─┘
//! ```
//!
//! Invariant: two inputs count as the same only if every scan, filter and join of theirs is, and nothing in them is volatile.

use std::collections::HashMap;
use std::rc::Rc;

use berth_types::{BucketSet, ColumnRange, TableId};
use datafusion::common::JoinType;
use datafusion::logical_expr::Expr;

use super::levels::Levels;
use crate::Options;
use crate::options::Pass;
use crate::rewrite::plain_call;
use crate::tree::{Aggregate, Col, Columns, Node, Op, Tree, substitute};

/// Fewer are read again sooner than one more stage runs.
const ROWS_MIN: f64 = 100_000.0;
/// Sharing sends each finer group once more, which costs as much as to read several rows.
const ROWS_FOR_EACH_GROUP_MIN: f64 = 8.0;
/// Each is compared with all the others.
const AGGREGATES_MAX: usize = 32;

/// An operator that decides which rows there are.
#[derive(PartialEq)]
enum Step<'a> {
    Scan(TableId, &'a BucketSet, &'a [ColumnRange], Vec<Expr>),
    Filter(Vec<Expr>),
    Join(JoinType, Vec<Expr>),
}

#[derive(PartialEq, Eq, Hash)]
enum Origin {
    /// A position in its table.
    Stored(usize),
    Computed(Expr),
}

/// A column's *name* is the same in every aggregate's input. It goes by its origin, and by how many steps come before that.
type Names = HashMap<(usize, Origin), Col>;

/// An aggregate's input.
#[derive(Default)]
struct Rows<'a> {
    /// Inputs first. Their expressions are over names.
    steps: Vec<Step<'a>>,
    names: HashMap<Col, Col>,
    read: f64,
}

struct Grouping<'a> {
    node: &'a Node,
    aggregate: &'a Aggregate,
    rows: Rows<'a>,
}

pub(super) fn from_finer(tree: &Tree, columns: &mut Columns, options: &Options) -> Tree {
    let (mut found, mut names) = (Vec::new(), Names::new());
    find_aggregates(tree, &mut found);
    if !options.runs(Pass::Coarser) || !(2..=AGGREGATES_MAX).contains(&found.len()) {
        return tree.clone();
    }
    let mut all = Vec::from_iter(found.into_iter().filter_map(|(node, aggregate)| {
        let mut rows = Rows::default();
        rows.add(&node.inputs[0], &mut names).map(|()| Grouping { node, aggregate, rows })
    }));
    all.sort_by_key(|grouping| std::cmp::Reverse(grouping.aggregate.groups.len()));
    // `tree` outlives these addresses.
    let mut new = HashMap::<*const Node, Tree>::new();
    for finer in &all {
        let pays = finer.rows.read >= ROWS_MIN.max(ROWS_FOR_EACH_GROUP_MIN * finer.node.rows());
        if !pays && !options.always_split || new.contains_key(&finer.address()) {
            continue;
        }
        let shared = Node::new(finer.node.op.clone(), finer.node.inputs.clone());
        for coarser in &all {
            if !new.contains_key(&coarser.address())
                && let Some(added) = coarser.added_up(finer, &shared, columns)
            {
                let same = shared.output.iter().map(|column| (*column, *column)).collect();
                new.insert(finer.address(), Node::new(Op::Shared(same), vec![shared.clone()]));
                new.insert(coarser.address(), added);
            }
        }
    }
    if new.is_empty() { tree.clone() } else { replaced(tree, &new, columns) }
}

/// What is below it must stay the very same tree.
fn is_closed(node: &Node) -> bool {
    matches!(node.op, Op::Shared(_) | Op::Opaque { .. } | Op::Exchange { .. })
}

fn find_aggregates<'a>(node: &'a Node, found: &mut Vec<(&'a Node, &'a Aggregate)>) {
    if let Op::Aggregate(aggregate @ Aggregate { sets: None, .. }) = &node.op {
        found.push((node, aggregate));
    }
    node.inputs.iter().filter(|_| !is_closed(node)).for_each(|input| find_aggregates(input, found));
}

fn replaced(tree: &Tree, new: &HashMap<*const Node, Tree>, columns: &Columns) -> Tree {
    match new.get(&Rc::as_ptr(tree)) {
        Some(other) => other.clone().keep(&tree.output.iter().copied().collect()),
        None if is_closed(tree) => tree.clone(),
        None => {
            let inputs = tree.inputs.iter().map(|input| replaced(input, new, columns)).collect();
            let mut node = Node { inputs, ..Node::clone(tree) };
            // A finer aggregate has the very rows that it had.
            if let Op::Guard(_) = node.op {
                node.op = Op::guard_of(&node.inputs[0], columns);
            }
            Rc::new(node)
        }
    }
}

impl<'a> Rows<'a> {
    fn add(&mut self, node: &'a Node, names: &mut Names) -> Option<()> {
        if !matches!(node.op, Op::Scan(_) | Op::Filter(_) | Op::Compute(_) | Op::Join(_)) {
            return None;
        }
        node.inputs.iter().try_for_each(|input| self.add(input, names))?;
        let before = self.steps.len();
        let mut name = |origin| {
            let next = Col::numbered(names.len());
            *names.entry((before, origin)).or_insert(next)
        };
        let step = match &node.op {
            Op::Scan(scan) if scan.view.is_none() => {
                self.names
                    .extend(scan.columns.iter().map(|(column, at)| (*column, name(Origin::Stored(*at)))));
                self.read += scan.rows_read();
                Step::Scan(scan.state.table.id, &scan.buckets, &scan.ranges, self.all_named(&scan.enforced)?)
            }
            Op::Filter(conditions) => Step::Filter(self.all_named(conditions)?),
            Op::Join(join) => Step::Join(join.kind, self.all_named(&join.all_conditions())?),
            Op::Compute(values) => {
                for (column, value) in values {
                    let value = self.named(value)?;
                    self.names
                        .insert(*column, Col::of(&value).unwrap_or_else(|| name(Origin::Computed(value))));
                }
                return Some(());
            }
            _ => return None,
        };
        self.steps.push(step);
        Some(())
    }

    fn named(&self, value: &Expr) -> Option<Expr> {
        let are_known = Col::used_by([value]).iter().all(|column| self.names.contains_key(column));
        (are_known && !value.is_volatile()).then(|| substitute(value, |column| self.names[&column].expr()))
    }

    fn all_named(&self, values: &[Expr]) -> Option<Vec<Expr>> {
        values.iter().map(|value| self.named(value)).collect()
    }
}

impl Grouping<'_> {
    fn address(&self) -> *const Node {
        self.node
    }

    /// The same groups from those of `finer`, which `shared` gives.
    fn added_up(&self, finer: &Grouping, shared: &Tree, columns: &mut Columns) -> Option<Tree> {
        let Aggregate { groups, calls, .. } = self.aggregate;
        if groups.len() >= finer.aggregate.groups.len() || self.rows.steps != finer.rows.steps {
            return None;
        }
        let mut levels = Levels::default();
        for (column, call) in calls {
            plain_call(call)?;
            levels.add(*column, call, None, columns)?;
        }
        let named = |rows: &Rows, groups: &[Col], calls: &[(Col, Expr)]| {
            let values = groups.iter().map(|group| (*group, group.expr())).chain(calls.iter().cloned());
            values.map(|(column, value)| Some((column, rows.named(&value)?))).collect::<Option<Vec<_>>>()
        };
        let offered = named(&finer.rows, &finer.aggregate.groups, &finer.aggregate.calls)?;
        let source = |(column, value)| Some((column, offered.iter().find(|(_, other)| *other == value)?.0));
        let mut pairs: Vec<_> =
            named(&self.rows, groups, &levels.below)?.into_iter().map(source).collect::<Option<_>>()?;
        // Whichever use is placed first says which columns all of them get.
        for there in &shared.output {
            if pairs.iter().all(|(_, used)| used != there) {
                pairs.push((columns.add_copy(*there), *there));
            }
        }
        let parts = Node::new(Op::Shared(pairs), vec![shared.clone()]);
        let added = Node::new(Op::Aggregate(Aggregate::new(groups.clone(), levels.above)), vec![parts]);
        Some(Node::compute(added, levels.results))
    }
}
