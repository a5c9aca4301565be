//! Puts exchanges into a tree, bottom up, wherever an operator needs rows that are not where it runs.
//! On the way it orders joins, and drops the columns that nothing reads.
//!
//! To *place* an operator is to place its inputs, add the exchanges that it needs, and work out the [`Distribution`]
//! of its output. With `orders` bucketed by `customer`:
//!
//! ```text
//!  SELECT day, count(*) FROM orders GROUP BY day
//!
//!  gather                       single
//!    final aggregate            partitioned by the hash of day
//!      shuffle by day
//!        partial aggregate      in the buckets of orders
//!          scan orders          in its buckets, by customer
//! ```
//!
//! The shuffle is left out if the groups are few, and grouping by `customer` would need only one phase.
//!
//! Invariant: estimates and costs only choose among plans that are all right. What is right is decided by
//! distributions alone (`tree/distribution.rs`).

mod aggregate;
mod bins;
mod coarser;
mod cost;
mod costly_distinct;
mod distinct;
mod eager;
mod files;
mod hot_side;
mod join;
mod join_filter;
mod join_graph;
mod join_order;
mod key_bitmaps;
mod large_buckets;
mod local_keys;
mod ordered;
mod percentile;
mod positions;
mod ranges;
mod recursion;
mod result;
mod running;
mod scan;
mod selection;
mod shifted_sums;
mod star;
mod window;

use std::rc::Rc;

use arrow::datatypes::DataType;
use berth_sql::search::round_read_by;
use berth_types::Assembly;
use datafusion::logical_expr::{Expr, LogicalPlan, lit};

pub use cost::Costs;
use cost::Volume;
use positions::Page;
pub use ranges::has_ranges;

use crate::claims::{Assumed, KeyUse};
use crate::tree::barrier::without_guards;
use crate::tree::{
    Assumptions, Col, ColSet, Columns, Distribution, Memo, Node, Op, Route, Space, Stage, Tree, is_exact,
};
use crate::{Options, levels, rewrite};

/// Larger literal tables are not sent to every instance inside the fragment plan.
const LITERAL_ROWS_REPLICATED_MAX: f64 = 1000.0;
/// A shared result of more rows than this is partitioned, instead of being read whole by every run.
const SHARED_ROWS_REPLICATED_MAX: f64 = 1000.0;
/// Hashing by columns with fewer values than this leaves too much to chance.
const ENOUGH_KEYS: f64 = 100.0;

#[derive(Debug, Clone)]
pub struct Placed {
    pub tree: Tree,
    pub distribution: Distribution,
}

/// The tree with its exchanges, how the runs of its last fragment add up to `result`, and what it rests on.
pub fn distribute(
    tree: &Tree,
    result: &[Col],
    columns: &mut Columns,
    options: &Options,
) -> (Placed, Assembly, Vec<Assumed>) {
    let costs = Costs::new(options);
    let result = result.iter().copied().collect();
    let mut assumptions = Assumptions::new(options);
    let mut checks = Checks::default();
    checks.after("the import", tree, Stage::Imported, columns);
    let tree = &rewrite::rewritten(tree, &result, columns, options, &mut assumptions);
    checks.after("the rewrites", tree, Stage::Rewritten, columns);
    let tree = &coarser::from_finer(tree, columns, options);
    checks.after("coarser aggregates", tree, Stage::Rewritten, columns);
    let mut distributor = Distributor {
        columns,
        options,
        costs,
        assumptions,
        in_place: false,
        shared: Memo::default(),
        has_guards: false,
    };
    let (placed, assembly) = distributor.result(tree, &result);
    let Distributor { assumptions, has_guards, .. } = distributor;
    checks.after("placement", &placed.tree, Stage::Placed, columns);
    let tree =
        if has_guards { without_guards(&placed.tree, &mut Memo::default()) } else { placed.tree.clone() };
    (Placed { tree, ..placed }, assembly, assumptions.made)
}

/// Has the tree that passed last, since many a pass leaves that as it is.
#[derive(Default)]
struct Checks(Option<Tree>);

impl Checks {
    fn after(&mut self, pass: &str, tree: &Tree, stage: Stage, columns: &Columns) {
        if self.0.replace(tree.clone()).is_none_or(|last| !Rc::ptr_eq(&last, tree))
            && let Err(rule) = tree.check(stage, columns)
        {
            panic!("after {pass}, {rule}");
        }
    }
}

/// The tree for one run that is given all its inputs, which needs no more exchanges than it has.
pub fn in_place(tree: &Tree, result: &[Col], columns: &mut Columns) -> Tree {
    let options = &Options { join_filters: Some(false), keys: KeyUse::Never, ..Options::default() };
    let costs = Costs::new(options);
    let mut distributor = Distributor {
        columns,
        options,
        costs,
        assumptions: Assumptions::new(options),
        in_place: true,
        shared: Memo::default(),
        has_guards: false,
    };
    distributor.place(tree, &result.iter().copied().collect(), &[]).tree
}

struct Distributor<'a> {
    columns: &'a mut Columns,
    options: &'a Options,
    costs: Costs,
    assumptions: Assumptions,
    /// Tables are taken to be wholly in the one run, whatever their layout.
    in_place: bool,
    shared: Memo<Placed>,
    has_guards: bool,
}

impl Placed {
    fn volume(&self) -> Volume<'_> {
        Volume { distribution: &self.distribution, rows: self.tree.rows(), row_bytes: self.tree.row_bytes() }
    }

    fn then(self, op: Op) -> Placed {
        Placed { tree: Node::new(op, vec![self.tree]), distribution: self.distribution }
    }

    /// Corrects its estimate.
    fn with_rows(mut self, rows: f64) -> Placed {
        let node = Rc::make_mut(&mut self.tree);
        node.estimate = node.estimate.clone().with_rows(rows);
        self
    }

    fn arms(self) -> Vec<Placed> {
        let Distribution::Arms(distributions) = self.distribution else { return vec![self] };
        let output = self.tree.output.iter().copied().collect();
        let arm = |(tree, distribution): (&Tree, Distribution)| Placed {
            tree: tree.clone().keep(&output),
            distribution,
        };
        self.tree.inputs.iter().zip(distributions).map(arm).collect()
    }

    /// Does something that may see any part of the rows, in each fragment that has some.
    fn each(self, work: impl FnMut(Placed) -> Placed) -> Placed {
        Placed::union(self.arms().into_iter().map(work).collect())
    }

    fn keep(self, needed: &ColSet) -> Placed {
        let tree = self.tree.keep(needed);
        Placed { distribution: self.distribution.within(&tree.output), tree }
    }

    /// With its late arms back in the fragment of the others, for an operator that needs a partition's rows together.
    fn rejoined(self) -> Placed {
        let is_late =
            |arm: &Distribution| matches!(arm, Distribution::Partitions(partitions) if partitions.is_late);
        if !matches!(&self.distribution, Distribution::Arms(arms) if arms.iter().any(is_late)) {
            return self;
        }
        let estimate = self.tree.estimate.clone();
        let mut rejoined = self.each(|mut arm| {
            if let Distribution::Partitions(partitions) = &mut arm.distribution {
                partitions.is_late = false;
            }
            arm
        });
        Rc::make_mut(&mut rejoined.tree).estimate = estimate;
        rejoined
    }

    /// Moves no rows: arms that cannot share a fragment stay apart until an exchange brings them together.
    fn union(arms: Vec<Placed>) -> Placed {
        let mut parts: Vec<(Distribution, Vec<Tree>)> = Vec::new();
        for arm in arms.into_iter().flat_map(Placed::arms) {
            match parts.iter_mut().find_map(|part| Some((part.0.united(&arm.distribution)?, part))) {
                Some((distribution, part)) => {
                    part.0 = distribution;
                    part.1.push(arm.tree);
                }
                None => parts.push((arm.distribution, vec![arm.tree])),
            }
        }
        let whole = |mut trees: Vec<Tree>| {
            if trees.len() == 1 { trees.remove(0) } else { Node::new(Op::Union, trees) }
        };
        let (mut distributions, trees): (Vec<_>, Vec<_>) =
            parts.into_iter().map(|(distribution, trees)| (distribution, whole(trees))).unzip();
        if distributions.len() == 1 {
            return Placed { tree: whole(trees), distribution: distributions.remove(0) };
        }
        let once = |distribution| {
            if distribution == Distribution::Replicated { Distribution::Single(None) } else { distribution }
        };
        Placed {
            tree: whole(trees),
            distribution: Distribution::Arms(distributions.into_iter().map(once).collect()),
        }
    }
}

impl Distributor<'_> {
    /// Gives only the columns that are `needed`. If it must hash rows anyway, it prefers to do so by some
    /// of `wanted`, which spares the caller an exchange.
    fn place(&mut self, tree: &Tree, needed: &ColSet, wanted: &[Col]) -> Placed {
        self.place_loosely(tree, needed, wanted).rejoined()
    }

    /// For a caller that may see any part of the rows.
    fn place_loosely(&mut self, tree: &Tree, needed: &ColSet, wanted: &[Col]) -> Placed {
        let needed = &tree.output.iter().copied().filter(|column| needed.contains(column)).collect();
        let with = |more: ColSet| needed | &more;
        let placed = match &tree.op {
            Op::Scan(scan) if scan.guard.is_empty() => self.scan(scan, needed),
            Op::Scan(scan) => self.filtered_scan(scan, &scan.guard, needed),
            Op::Guard(_) if !self.in_place => {
                self.has_guards = true;
                self.place_loosely(&tree.inputs[0], needed, wanted).each(|arm| {
                    let guard = Op::guard_of(&arm.tree, self.columns);
                    arm.then(guard)
                })
            }
            // No pass follows that of one run.
            Op::Barrier | Op::Guard(_) => self.place_loosely(&tree.inputs[0], needed, wanted),
            Op::Files(files) => self.files(files, &[], needed),
            Op::Filter(all) if let Op::Files(files) = &tree.inputs[0].op => self.files(files, all, needed),
            _ if let Some(rewritten) = self.percentiles_first(tree) => {
                self.place_loosely(&rewritten, needed, wanted)
            }
            Op::Filter(conditions) if let Op::Scan(scan) = &tree.inputs[0].op => {
                self.filtered_scan(scan, conditions, needed)
            }
            Op::Filter(conditions) if let Op::Window(window) = &tree.inputs[0].op => {
                self.filtered_window(window, conditions, &tree.inputs[0].inputs[0], needed, wanted)
            }
            Op::Join(_) | Op::Filter(_) if join_graph::starts_at(tree) => self.joins(tree, needed),
            Op::Join(join) => {
                let [left, right] =
                    [0, 1].map(|side| self.place(&tree.inputs[side], &with(join.uses()), &[]));
                self.join(join.clone(), [left, right], needed)
            }
            Op::Filter(conditions) => {
                let input = self.place_loosely(&tree.inputs[0], &with(Col::used_by(conditions)), wanted);
                input.each(|arm| self.once_if_unrepeatable(arm.then(tree.op.clone())))
            }
            Op::Compute(values) => {
                let (values, used) = needed_values(values, needed);
                self.percentiles(&values, &tree.inputs[0], needed).unwrap_or_else(|| {
                    let input = self.place_loosely(&tree.inputs[0], &used, wanted);
                    self.compute(input, &values)
                })
            }
            Op::Aggregate(aggregate) => self.aggregate(aggregate, &tree.inputs[0], needed, wanted),
            Op::Window(window) => self.window(window, None, &tree.inputs[0], needed, wanted),
            Op::Sort { .. } | Op::Limit { .. } if let Some(page) = Page::of(tree) => {
                self.page(&page, needed, false).0
            }
            Op::Sort { .. } => unreachable!("a sort is a page"),
            Op::Limit { skip, fetch, .. } => {
                let input = self.place_loosely(&tree.inputs[0], needed, &[]);
                self.limit(input, *skip, *fetch)
            }
            Op::Union => {
                Placed::union(tree.inputs.iter().map(|arm| self.place(arm, needed, wanted)).collect())
            }
            Op::Unnest { from, .. } => {
                let input = self.place(&tree.inputs[0], &from.iter().copied().collect(), &[]);
                input.each(|arm| arm.then(tree.op.clone()))
            }
            Op::Opaque { plan: LogicalPlan::RecursiveQuery(_), .. } => self.recursive(tree),
            Op::Opaque { plan, .. } if round_read_by(plan).is_some() => {
                Placed { tree: tree.clone(), distribution: Distribution::Single(None) }
            }
            Op::Opaque { .. } => self.opaque(tree),
            // One run has no exchange to share.
            Op::Shared(pairs)
                if self.in_place
                    && pairs.iter().all(|(here, there)| here == there)
                    && tree.inputs[0].is_repeatable(self.columns) =>
            {
                self.place_loosely(&tree.inputs[0], needed, wanted)
            }
            Op::Shared(pairs) => {
                let copies: Vec<_> = pairs
                    .iter()
                    .filter(|(here, there)| here != there)
                    .map(|(here, there)| (*here, there.expr()))
                    .collect();
                let shared = self.shared(&tree.inputs[0], pairs.iter().map(|(_, there)| *there).collect());
                self.compute(shared, &copies).keep(&pairs.iter().map(|(here, _)| *here).collect())
            }
            Op::Exchange { .. } => Placed { tree: tree.clone(), distribution: Distribution::Single(None) },
        };
        placed.keep(needed)
    }

    fn compute(&self, input: Placed, values: &[(Col, Expr)]) -> Placed {
        if values.is_empty() {
            return input;
        }
        input.each(|mut arm| {
            for (copy, value) in values {
                if let Some(column) = self.columns.unchanged(value) {
                    arm.distribution.add_copy(column, *copy);
                }
            }
            self.once_if_unrepeatable(arm.then(Op::Compute(values.to_vec())))
        })
    }

    /// Rows are only replicated as long as every run computes the same ones.
    fn once_if_unrepeatable(&self, placed: Placed) -> Placed {
        match placed.distribution {
            Distribution::Replicated if !placed.tree.op.is_repeatable(self.columns) => {
                Placed { distribution: Distribution::Single(None), ..placed }
            }
            _ => placed,
        }
    }

    fn limit(&mut self, input: Placed, skip: usize, fetch: Option<usize>) -> Placed {
        let early =
            fetch.map(|fetch| Op::Limit { skip: 0, fetch: Some(skip.saturating_add(fetch)), early: true });
        self.gather_after(input, early).then(Op::Limit { skip, fetch, early: false })
    }

    fn opaque(&mut self, tree: &Tree) -> Placed {
        let is_small = tree.rows() <= LITERAL_ROWS_REPLICATED_MAX;
        let distribution = if is_small { Distribution::Replicated } else { Distribution::Single(None) };
        self.once_if_unrepeatable(Placed { tree: Node::new(tree.op.clone(), Vec::new()), distribution })
    }

    /// Every use reads the same exchange, and so sees the same rows.
    fn shared(&mut self, tree: &Tree, columns: ColSet) -> Placed {
        if let Some(placed) = self.shared.get(tree) {
            return placed;
        }
        let placed = self.place(tree, &columns, &[]);
        let placed = self.in_own_fragment(placed, tree);
        self.shared.keep(tree, placed)
    }

    /// Ends its fragment, where no operator above says which way the rows should go. It was placed from `tree`.
    fn in_own_fragment(&mut self, placed: Placed, tree: &Node) -> Placed {
        let most_varied = |a: &Col, b: &Col| {
            tree.estimate.column(*a).distinct.total_cmp(&tree.estimate.column(*b).distinct)
        };
        let columns = ColSet::from_iter(placed.tree.output.iter().copied());
        let route = match columns.into_iter().max_by(most_varied) {
            Some(column) if placed.tree.rows() > SHARED_ROWS_REPLICATED_MAX => {
                Route::Partitions { space: Space::Hash, by: vec![column] }
            }
            _ => Route::Broadcast,
        };
        self.send(placed, &route)
    }

    /// Puts rows that agree on `by` in one run.
    fn bring_together(&mut self, input: Placed, by: Vec<Col>) -> Placed {
        if by.is_empty() || input.distribution.as_single().is_some() {
            return self.gather(input);
        }
        self.send(input, &Route::Partitions { space: Space::Hash, by })
    }

    /// Puts all rows in one run.
    fn gather(&mut self, input: Placed) -> Placed {
        self.gather_after(input, None)
    }

    /// Like `gather`, with `early` applied to whatever rows have to be sent.
    fn gather_after(&mut self, input: Placed, early: Option<Op>) -> Placed {
        if let Some(distribution) = input.distribution.as_single() {
            return Placed { distribution, ..input };
        }
        input.each(|arm| match (&arm.distribution, &early) {
            (Distribution::Single(None), _) => arm,
            (_, Some(early)) => self.send(arm.then(early.clone()), &Route::Gather),
            (_, None) => self.send(arm, &Route::Gather),
        })
    }

    fn send(&mut self, input: Placed, route: &Route) -> Placed {
        input.each(|mut arm| {
            let output = arm.tree.output.iter().copied().collect();
            if arm.tree.output.is_empty() && !arm.tree.has_states() {
                // Rows need a column to be counted by.
                let filler = self.columns.add("row", &DataType::Boolean);
                arm = arm.then(Op::Compute(vec![(filler, lit(true))]));
            }
            let exchange = Op::Exchange { from: arm.distribution, route: route.clone() };
            Placed { tree: Node::new(exchange, vec![arm.tree]).keep(&output), distribution: route.arrival() }
        })
    }
}

/// Those of `values` that are needed, and all that is then needed of their input.
fn needed_values(values: &[(Col, Expr)], needed: &ColSet) -> (Vec<(Col, Expr)>, ColSet) {
    let values: Vec<_> = values.iter().filter(|(column, _)| needed.contains(column)).cloned().collect();
    let used = needed | &Col::used_by(values.iter().map(|value| &value.1));
    (values, used)
}

/// Which of `keys` to hash by: those that are `wanted` if they have enough values, else all.
fn preferred(keys: &[Col], wanted: &[Col], input: &Node) -> Vec<Col> {
    let common: Vec<Col> = keys.iter().copied().filter(|key| wanted.contains(key)).collect();
    if input.estimate.groups(&common) >= ENOUGH_KEYS { common } else { keys.to_vec() }
}
