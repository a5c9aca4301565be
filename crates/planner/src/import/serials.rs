//! Keeps the items of a set in order for an aggregate or a window that gathers them, as `array_agg` does.
//!
//! Joins, unions and shuffles mix rows. So the items are numbered as they are made, and get a sort by those *serials*,
//! which rises to the aggregate. That gathers each item with its serials, and each list is then put in order. An ORDER BY
//! in the aggregate would take over ten times the time and memory.
//!
//! Invariant: a sort by serials is never run. What gathers its rows takes it away.

use std::collections::HashSet;

use arrow::compute::SortOptions;
use arrow::datatypes::DataType;
use berth_binder::plan::Bound;
use berth_sql::functions::serial::{IN_ORDER, JOINED_IN_ORDER, row_serial};
use berth_sql::rewrite::{Fence, Lateral, SharedRef};
use berth_sql::search::takes_rows_in_order;
use berth_sql::session::SESSION;
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::common::{Column, Result};
use datafusion::logical_expr::expr::AggregateFunction;
use datafusion::logical_expr::{
    Expr, LogicalPlan, Operator, WindowFunctionDefinition, binary_expr, cast, lit,
};

use super::items::{is_set, sorted};
use super::{Importer, Relation};
use crate::long_runs::is_series;
use crate::tree::{Col, Columns, Node, Op, SortKey, Tree};

/// Whether the rows of its inputs are gathered in their order, given whether its own are.
pub fn gathers(plan: &LogicalPlan, is_gathered: bool, lists: &Lists) -> bool {
    use LogicalPlan::*;
    match plan {
        Aggregate(groups) => {
            let mut calls = groups.aggr_expr.iter().rev().zip(groups.schema.columns().into_iter().rev());
            calls.any(|(call, list)| takes_rows_in_order(call) && !lists.is_only_sorted(&list))
        }
        Window(window) => {
            let calls =
                Vec::from_iter(window.window_expr.iter().map(|call| call.clone().unalias_nested().data));
            // A number for each of all rows is not worth their sort, which a LIMIT could not cut short.
            let needs_serials = |call: &Expr| {
                shows_order(call)
                    && matches!(call, Expr::WindowFunction(it)
                        if !it.params.partition_by.is_empty() || LISTS.contains(&it.fun.name()))
            };
            // An ORDER BY of its own gives the rows another order, as in PostgreSQL.
            let is_unordered =
                |call: &Expr| matches!(call, Expr::WindowFunction(it) if it.params.order_by.is_empty());
            calls.iter().any(needs_serials) || is_gathered && calls.iter().all(is_unordered)
        }
        Projection(_) | Filter(_) | SubqueryAlias(_) | Unnest(_) | Join(_) | Union(_) => is_gathered,
        Extension(other) => {
            is_gathered && (other.node.as_any().is::<Lateral>() || other.node.as_any().is::<Fence>())
        }
        _ => false,
    }
}

/// Which of `bound.shared` have their rows gathered in some place.
pub fn gathered_shared(bound: &Bound) -> Result<HashSet<usize>> {
    let mut found = HashSet::new();
    // Each is read only by those after it.
    for index in (0..=bound.shared.len()).rev() {
        let root = bound.shared.get(index).unwrap_or(&bound.plan);
        let mut pending = vec![(root, found.contains(&index), Lists::default())];
        while let Some((plan, is_gathered, lists)) = pending.pop() {
            if let LogicalPlan::Extension(other) = plan
                && is_gathered
            {
                found.extend(other.node.as_any().downcast_ref::<SharedRef>().map(|it| it.index));
            }
            let (is_gathered, lists) = (gathers(plan, is_gathered, &lists), lists.below(plan)?);
            pending.extend(plan.inputs().into_iter().map(|input| (input, is_gathered, lists.clone())));
        }
    }
    Ok(found)
}

const LISTS: [&str; 2] = ["array_agg", "string_agg"];

/// Whether the value of a window's call depends on the order in which its rows come.
pub fn shows_order(call: &Expr) -> bool {
    let Expr::WindowFunction(window) = call else { return false };
    let frame = &window.params.window_frame;
    let is_total = matches!(window.fun, WindowFunctionDefinition::AggregateUDF(_))
        && !LISTS.contains(&window.fun.name())
        && frame.start_bound.is_unbounded()
        && frame.end_bound.is_unbounded();
    takes_rows_in_order(call) && !is_total
}

/// What the operators above an aggregate do with its lists. A percentile shares one with an `array_agg` of the same value.
#[derive(Clone, Default)]
pub struct Lists {
    /// For a percentile or a mode.
    sorted: HashSet<Column>,
    /// Used in any other way.
    shown: HashSet<Column>,
}

impl Lists {
    fn is_only_sorted(&self, list: &Column) -> bool {
        self.sorted.contains(list) && !self.shown.contains(list)
    }

    /// The same for the inputs of `plan`.
    pub fn below(&self, plan: &LogicalPlan) -> Result<Lists> {
        let mut lists =
            if matches!(plan, LogicalPlan::Aggregate(_)) { Lists::default() } else { self.clone() };
        let inputs = plan.inputs();
        let fields = inputs.iter().flat_map(|input| input.schema().fields());
        let names: HashSet<_> = fields.filter(|it| it.data_type().is_list()).map(|it| it.name()).collect();
        if names.is_empty() {
            return Ok(lists);
        }
        let mut note = |part: &Expr| {
            match part {
                Expr::ScalarFunction(call)
                    if ["array_percentile_cont", "array_percentile_disc", "array_mode"]
                        .contains(&call.name()) =>
                {
                    lists.sorted.extend(call.args[0].column_refs().into_iter().cloned());
                    return Ok(TreeNodeRecursion::Jump);
                }
                Expr::Column(column) if names.contains(&column.name) => {
                    lists.shown.insert(column.clone());
                }
                _ => {}
            }
            Ok(TreeNodeRecursion::Continue)
        };
        plan.apply_expressions(|expr| match expr {
            // It is only passed on.
            Expr::Column(list)
                if self.sorted.contains(list) && matches!(plan, LogicalPlan::Projection(_)) =>
            {
                Ok(TreeNodeRecursion::Continue)
            }
            _ => expr.apply(&mut note).map(|_| TreeNodeRecursion::Continue),
        })?;
        Ok(lists)
    }
}

/// Whether some rows of `tree` may be read twice. Those with serials would then need an exchange, which a submitted
/// body does not have.
pub fn may_share_rows(tree: &Tree) -> bool {
    let is_ordered =
        |call: &Expr| matches!(call, Expr::AggregateFunction(it) if !it.params.order_by.is_empty());
    tree.nodes().into_iter().any(|node| match &node.op {
        Op::Aggregate(aggregate) => aggregate.calls.iter().filter(|(_, call)| is_ordered(call)).count() > 1,
        op => matches!(op, Op::Shared(_)),
    })
}

/// Whether it gives the items of constant sets, in one stream. They need no serials until they meet other rows.
fn is_lone_set(tree: &Tree) -> bool {
    match &tree.op {
        _ if is_set(tree) => true,
        Op::Compute(_) | Op::Filter(_) | Op::Limit { .. } => is_lone_set(&tree.inputs[0]),
        Op::Window(window) => {
            window.partition.is_empty() && window.order.is_empty() && is_lone_set(&tree.inputs[0])
        }
        _ => is_series(tree),
    }
}

impl Importer<'_> {
    fn new_serial(&mut self) -> SortKey {
        let column = self.columns.add("serial", &DataType::Int64);
        self.serials.insert(column);
        SortKey { column, options: SortOptions { descending: false, nulls_first: false } }
    }

    pub(super) fn with_serial(&mut self, rows: Tree) -> (Tree, SortKey) {
        let key = self.new_serial();
        (Node::compute(rows, vec![(key.column, row_serial().call(Vec::new()))]), key)
    }

    /// The same rows, sorted by their order so far, and then as they come.
    pub(super) fn numbered(&mut self, rows: &Tree) -> Tree {
        let is_step = |node: &Tree| matches!(node.op, Op::Compute(_) | Op::Filter(_) | Op::Sort { .. });
        let mut steps = std::iter::successors(Some(rows), |node| is_step(node).then(|| &node.inputs[0]));
        let last = rows.order().last().map(|key| (key.column, row_serial().call(Vec::new())));
        // Nothing has repeated a row since they were last numbered.
        if last.is_some_and(|last| {
            steps.any(|node| matches!(&node.op, Op::Compute(values) if values.contains(&last)))
        }) {
            return rows.clone();
        }
        let (numbered, key) = self.with_serial(rows.unsorted());
        sorted(numbered, [rows.order(), vec![key]].concat())
    }

    /// For `rows` that are about to be mixed.
    pub(super) fn numbered_if_set(&mut self, rows: Tree) -> Tree {
        let is_numbered = || rows.output.iter().any(|column| self.serials.contains(column));
        if self.is_gathered && !is_numbered() && is_lone_set(&rows) { self.numbered(&rows) } else { rows }
    }

    /// Takes the sort off `rows`, if they are in no order but that of serials, and gives those.
    pub(super) fn apart_from_serials(&self, rows: Tree) -> (Tree, Vec<SortKey>) {
        match rows.order() {
            order if !order.is_empty() && order.iter().all(|key| self.serials.contains(&key.column)) => {
                (rows.unsorted(), order)
            }
            _ => (rows, Vec::new()),
        }
    }

    /// The rows of `arms`, with their columns as `names`. If any has serials, the arms come one after another.
    pub(super) fn union(&mut self, arms: Vec<Relation>, names: &[Col]) -> Tree {
        let mut apart = Vec::new();
        for Relation { tree, columns } in arms {
            let tree = self.numbered_if_set(tree);
            let (tree, serials) = self.apart_from_serials(tree);
            apart.push((self.with_copies(Relation { tree, columns }, names), serials));
        }
        let most = apart.iter().map(|(_, serials)| serials.len()).max().unwrap_or(0);
        let order = Vec::from_iter((0..most + usize::from(most > 0)).map(|_| self.new_serial()));
        let keys = || order.iter().map(|key| key.column);
        let kept = names.iter().copied().chain(keys()).collect();
        let arms = apart.into_iter().zip(0i64..).map(|((rows, serials), arm)| {
            let own = serials.iter().map(|key| key.column.expr());
            let values = [lit(arm)].into_iter().chain(own).chain(std::iter::repeat(lit(0i64)));
            Node::compute(rows, keys().zip(values).collect()).keep(&kept)
        });
        sorted(Node::new(Op::Union, arms.collect()), order)
    }

    /// `plan`, as a use of a relation that is evaluated once for all.
    pub(super) fn one_use(&mut self, shared: Relation, plan: &LogicalPlan) -> Relation {
        let (rows, serials) = self.apart_from_serials(shared.tree);
        let columns = self.number(plan.schema());
        let order = Vec::from_iter(serials.iter().map(|_| self.new_serial()));
        let copies = order.iter().zip(&serials).map(|(here, there)| (here.column, there.column));
        let pairs = columns.iter().copied().zip(shared.columns).chain(copies).collect();
        Relation { tree: sorted(Node::new(Op::Shared(pairs), vec![rows]), order), columns }
    }
}

/// A call that gathers the values of `call` with their `serials`, its column, and the value of `call` from that.
pub fn with_serials(
    call: &AggregateFunction,
    serials: &[SortKey],
    columns: &mut Columns,
) -> Result<Option<((Col, Expr), Expr)>> {
    let kernel = |name: &str, arguments| SESSION.scalar_functions()[name].call(arguments);
    let as_text = |value: Expr| cast(value, DataType::Utf8View);
    let (value, separator) = match (call.func.name(), &call.params.args[..]) {
        ("array_agg", [value]) => (value.clone(), None),
        // Each text gets a separator before it, and the first is cut off again.
        ("string_agg", [text, Expr::Literal(separator, _)]) => {
            let separator = separator.try_as_str().flatten().unwrap_or_default();
            (
                binary_expr(as_text(lit(separator)), Operator::StringConcat, as_text(text.clone())),
                Some(separator),
            )
        }
        _ => return Ok(None),
    };
    let fields = std::iter::once(value).chain(serials.iter().map(|key| key.column.expr()));
    let mut rows =
        AggregateFunction { func: SESSION.aggregate_functions()["array_agg"].clone(), ..call.clone() };
    rows.params.args = vec![kernel("struct", fields.collect())];
    let rows = Expr::AggregateFunction(rows);
    let list = columns.add_for(&rows)?;
    let value = match separator.map(|separator| lit(separator.chars().count() as i64 + 1)) {
        None => IN_ORDER.call(vec![list.expr()]),
        Some(start) => kernel("substr", vec![JOINED_IN_ORDER.call(vec![list.expr()]), start]),
    };
    Ok(Some(((list, rows), value)))
}
