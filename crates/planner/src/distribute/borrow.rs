//! Marks the co-located joins whose results workers may keep beside the facts (journal/borrowed-columns.md), and moves them
//! down to the scan of the facts.
//!
//! ```text
//!  join ─┬─ orders                        join ─┬─ ports
//!        └─ join ─┬─ ports         ─►           └─ borrowed join ─┬─ lines
//!                 └─ lines                                        └─ orders
//! ```
//!
//! It runs on the placed tree, and changes no exchange.
//!
//! Invariant: a borrowed join is still an ordinary one, and gives the same rows if no worker keeps anything.

use std::rc::Rc;

use berth_types::{BucketSet, ColumnType, Layout};
use datafusion::common::JoinType;
use datafusion::logical_expr::Expr;

use crate::options::Pass;
use crate::tree::barrier::is_leakproof;
use crate::tree::loans::{Lending, scan_below};
use crate::tree::{Col, ColSet, Columns, Join, Memo, Node, Op, Scan, Side, Tree};
use crate::{JoinStrategy, Options};

/// Fewer are mostly those of the newest row group, whose columns a feed has made again after every commit.
const BUCKET_ROWS_MIN: f64 = 32_768.0;
/// The table of a smaller one stays in a core's cache, and is looked up about as fast as a column is read.
const LENDER_BUCKET_ROWS_MIN: f64 = 4096.0;
/// Columns are made and read for all the facts in the window, whereas a join gets only those that the filters leave.
const JOINED_MIN: f64 = 0.15;
/// A lender whose ranges or filters leave less gives keys by which the scan of the facts skips most of its rows.
const READ_MIN: f64 = 0.25;
const KEPT_MIN: f64 = 0.02;
/// Text with more values takes several times the room of the facts' own columns.
const TEXTS_MAX: u64 = 4096;
const TEXT_BYTES_MAX: f64 = 64.0;
/// Counts of distinct values are estimates.
const DISTINCT_MIN: f64 = 0.85;

pub fn borrowed(tree: &Tree, columns: &Columns, options: &Options) -> Tree {
    if !options.runs(Pass::Borrow) {
        return tree.clone();
    }
    Rule { columns, is_forced: options.borrowed_columns == Some(true) }.everywhere(tree, &mut Memo::default())
}

struct Rule<'a> {
    columns: &'a Columns,
    is_forced: bool,
}

impl Rule<'_> {
    fn everywhere(&self, tree: &Tree, done: &mut Memo<Tree>) -> Tree {
        if let Some(known) = done.get(tree) {
            return known;
        }
        let inputs = Vec::from_iter(tree.inputs.iter().map(|input| self.everywhere(input, done)));
        let is_same = inputs.iter().zip(&tree.inputs).all(|(new, old)| Rc::ptr_eq(new, old));
        let node = if is_same { tree.clone() } else { Rc::new(Node { inputs, ..Node::clone(tree) }) };
        let node = (0..2).find_map(|side| self.lent_by(&node, side, 1.0)).unwrap_or(node);
        done.keep(tree, node)
    }

    /// The same rows as `node`, if that is a join whose input with this number can lend to the other. Joins above it
    /// leave this `part` of its rows.
    fn lent_by(&self, node: &Node, side: usize, part: f64) -> Option<Tree> {
        let Op::Join(join @ Join { strategy: Some(JoinStrategy::Colocated), nulls_match: false, .. }) =
            &node.op
        else {
            return None;
        };
        let join = Join {
            strategy: Some(JoinStrategy::Borrowed),
            ..if side == 1 { join.clone() } else { join.swapped() }
        };
        let (facts, lender) = (&node.inputs[1 - side], &node.inputs[side]);
        if matches!(lender.op, Op::Join(_)) {
            return self.lent_from_below(node, side, part);
        }
        let scan = scan_below(lender).filter(|_| lender.is_scan() && lender.is_repeatable(self.columns))?;
        let is_copy = |node: &&Node| match &node.op {
            Op::Compute(values) => values.iter().all(|(_, value)| self.columns.unchanged(value).is_some()),
            op => matches!(op, Op::Scan(_)),
        };
        let is_whole = || {
            scan.ranges.is_empty() && scan.buckets == BucketSet::All && lender.operators().iter().all(is_copy)
        };
        if join.kind != JoinType::Inner
            && !(join.kind == JoinType::Left && join.conditions.is_empty() && is_whole())
        {
            return None;
        }
        let needed = node.output.iter().copied().chain(Col::used_by(&join.conditions)).collect();
        let tree = self.sunk(
            Join { conditions: Vec::new(), ..join.clone() },
            [facts, lender],
            &needed,
            part * facts.rows(),
        )?;
        Some(in_place_of(node, tree, &join.conditions))
    }

    /// The same where the lender has been joined to a dimension first. That join then comes afterwards.
    fn lent_from_below(&self, node: &Node, side: usize, part: f64) -> Option<Tree> {
        let (facts, joined) = (&node.inputs[1 - side], &node.inputs[side]);
        let (Op::Join(join), Op::Join(own)) = (&node.op, &joined.op) else { return None };
        let is_movable =
            |it: &Join| it.kind == JoinType::Inner && it.strategy != Some(JoinStrategy::Borrowed);
        if !is_movable(join) || !is_movable(own) || !node.is_repeatable(self.columns) {
            return None;
        }
        let at = usize::from(joined.inputs[0].largest_scan_rows() < joined.inputs[1].largest_scan_rows());
        let (lender, dimension) = (&joined.inputs[at], &joined.inputs[1 - at]);
        let lower = through(&if side == 0 { join.clone() } else { join.swapped() }, own, at);
        // The facts' own keys need not be borrowed.
        let upper = through(&if at == 0 { own.clone() } else { own.swapped() }, &lower, 1).swapped();
        if !lender.has(&lower.key_columns().into_iter().map(|(key, _)| key).collect()) {
            return None;
        }
        let needed = node.output.iter().copied().chain(Col::used_by(&join.conditions)).collect();
        let lower = Op::Join(Join { conditions: Vec::new(), ..lower });
        let lower = Node::new(lower, vec![lender.clone(), facts.clone()]).keep(&(&needed | &upper.uses()));
        let lower = self.lent_by(&lower, 0, part * (joined.rows() / lender.rows()).min(1.0))?;
        let tree = Node::new(Op::Join(upper), vec![dimension.clone(), lower]).keep(&needed);
        Some(in_place_of(node, tree, &join.conditions))
    }

    /// `join` of the two, made as far down in `facts` as their scan. It gives the columns that are `needed`. Where it was
    /// planned, it would have got so many `rows` of the facts.
    fn sunk(&self, join: Join, [facts, lender]: [&Tree; 2], needed: &ColSet, rows: f64) -> Option<Tree> {
        let is_borrowed = matches!(&facts.op, Op::Join(own) if own.strategy == Some(JoinStrategy::Borrowed));
        let keys = ColSet::from_iter(join.key_columns().into_iter().map(|(key, _)| key));
        if !facts.op.is_repeatable(self.columns) || !facts.has(&keys) || !facts.untested().is_empty() {
            return None;
        }
        if facts.is_scan() || is_borrowed {
            let (mut join, mut facts) = (join, facts.clone());
            if let Op::Join(own) = &facts.op {
                join = through(&join, own, 0);
                let lacking =
                    Vec::from_iter(join.uses().into_iter().filter(|it| facts.inputs[0].output.contains(it)));
                let output = &mut Rc::make_mut(&mut facts).output;
                output.extend(Vec::from_iter(lacking.into_iter().filter(|key| !output.contains(key))));
            }
            let joined = Node::new(Op::Join(join), vec![facts, lender.clone()]).keep(needed);
            let lending =
                Lending::of(&joined, self.columns).filter(|_| joined.is_repeatable(self.columns))?;
            let is_smaller = lending.lender.state.rows <= lending.facts.state.rows;
            return (is_smaller
                && self.may_test_guards_first(&joined)
                && self.is_possible(&lending)
                && (self.is_forced || pays(&lending, [rows, lender.rows()])))
            .then_some(joined);
        }
        let (used, sides) = match &facts.op {
            Op::Filter(conditions) => (Col::used_by(conditions), vec![(0, join)]),
            Op::Compute(values) => (Col::used_by(values.iter().map(|(_, value)| value)), vec![(0, join)]),
            Op::Guard(_) if lender.is_leakproof(self.columns) => (ColSet::new(), vec![(0, join)]),
            Op::Join(own) => {
                let is_linear =
                    |side: &usize| own.gives_side(*side) && !Side::of(own.kind)[*side].null_extended;
                (own.uses(), (0..2).filter(is_linear).map(|side| (side, through(&join, own, side))).collect())
            }
            _ => return None,
        };
        sides.into_iter().find_map(|(side, join)| {
            let mut inputs = facts.inputs.clone();
            inputs[side] = self.sunk(join, [&inputs[side], lender], &(needed | &used), rows)?;
            Some(Node::new(facts.op.clone(), inputs).keep(needed))
        })
    }

    /// The sides' conditions are tested on pairs of rows, hidden ones too. So a guard that may fail must come after all others.
    fn may_test_guards_first(&self, joined: &Node) -> bool {
        let may_fail = |leaf: &&Node| matches!(&leaf.op, Op::Scan(scan) if !scan.guard.iter().all(|it| is_leakproof(it, self.columns)));
        joined.leaves().into_iter().filter(may_fail).count() <= 1
    }

    /// A row's partners are all in its own bucket, and the columns are of types that can be kept.
    fn is_possible(&self, Lending { facts, lender, keys, columns, .. }: &Lending) -> bool {
        let [ours, theirs] = [facts, lender].map(|scan| &scan.state.table);
        let (Layout::Bucketed { key: own_key, buckets }, Layout::Bucketed { key, buckets: others }) =
            (&ours.layout, &theirs.layout)
        else {
            return false;
        };
        let keys = Vec::from_iter(keys.iter().map(|[a, b]| (facts.columns[*a].1, lender.columns[*b].1)));
        let are_comparable = |(a, b): &(usize, usize)| {
            let [a, b] = [ours.columns[*a].kind, theirs.columns[*b].kind].map(|kind| kind.arrow());
            a == b && !a.is_floating() || a.is_integer() && b.is_integer()
        };
        let lent =
            columns.iter().map(|at| lender.columns[*at].1).chain(lender.ranges.iter().map(|it| it.column));
        let mut all = lent.chain(keys.iter().map(|(_, key)| *key));
        (ours.group, buckets, own_key.len()) == (theirs.group, others, key.len())
            && [facts, lender].iter().all(|scan| scan.view.is_none())
            && own_key.iter().zip(key).all(|(a, b)| keys.contains(&(*a, *b)))
            && keys.iter().all(are_comparable)
            && all.all(|at| !matches!(theirs.columns[at].kind, ColumnType::Decimal { precision: 19.., .. }))
    }
}

/// The rows of `tree` that pass `conditions`, which are those of `node`.
fn in_place_of(node: &Node, mut tree: Tree, conditions: &[Expr]) -> Tree {
    if !conditions.is_empty() {
        tree = Node::new(Op::Filter(conditions.to_vec()), vec![tree]);
    }
    Rc::new(Node { output: node.output.clone(), estimate: node.estimate.clone(), ..Node::clone(&tree) })
}

/// `join`, with those of its left keys that `own` makes equal to a column of its input `side` replaced by that.
fn through(join: &Join, own: &Join, side: usize) -> Join {
    let mut join = join.clone();
    for (key, _) in join.keys.iter_mut().filter(|_| own.kind == JoinType::Inner) {
        let mut pairs = own.keys.iter().map(|(left, right)| [left, right]);
        if let Some(pair) = pairs.find(|pair| pair[1 - side] == key) {
            *key = pair[side].clone();
        }
    }
    join
}

/// The ordinary join would get so many `rows` of each side.
fn pays(Lending { facts, lender, keys, columns, .. }: &Lending, rows: [f64; 2]) -> bool {
    let (state, whole) = (&lender.state, Scan::whole(lender.state.clone(), lender.columns.clone()));
    let whole = Node::new(Op::Scan(whole), Vec::new());
    let is_short = |&(column, at): &(Col, usize)| {
        state.table.columns[at].kind != ColumnType::Text
            || state.columns.get(at).is_some_and(|own| own.distinct <= TEXTS_MAX)
                && whole.estimate.column(column).bytes <= TEXT_BYTES_MAX
    };
    let keys = Vec::from_iter(keys.iter().map(|[_, key]| lender.columns[*key]));
    // A table that is partitioned by time has that in its primary key, though the other columns tell its rows apart.
    let is_known = |at: &usize| {
        keys.iter().any(|(_, key)| key == at)
            || state.table.partitioning.as_ref().is_some_and(|by| by.column == *at)
    };
    let is_likely_unique = !state.table.primary_key.is_empty()
        && state.table.primary_key.iter().all(is_known)
        || keys.iter().any(|(key, _)| whole.estimate.column(*key).distinct >= DISTINCT_MIN * whole.rows());
    let buckets = match &facts.buckets {
        BucketSet::All => facts.state.buckets.len(),
        BucketSet::Only(some) => some.len(),
    };
    is_likely_unique
        && facts.rows_read() >= BUCKET_ROWS_MIN * buckets as f64
        && lender.fraction_read() >= READ_MIN
        && lender.rows() >= LENDER_BUCKET_ROWS_MIN * buckets as f64
        && rows[0] >= JOINED_MIN * facts.rows_read()
        && rows[1] >= KEPT_MIN * lender.rows()
        && columns.iter().all(|at| is_short(&lender.columns[*at]))
}
