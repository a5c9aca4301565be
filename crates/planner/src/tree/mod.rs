//! The tree of operators that is cut into fragments.
//!
//! It holds DataFusion's expressions, but none of its names: there are no aliases and no projections,
//! only columns that an operator adds and the list of those that it passes on.

mod apart;
mod assumptions;
pub mod barrier;
mod bucket_sets;
mod check;
mod columns;
pub mod conditions;
pub mod distribution;
pub mod estimate;
mod files;
mod ids;
mod inexact;
pub mod key_bitmaps;
mod lineage;
mod memo;
mod order;
mod ties;
mod unique;

use std::collections::BTreeSet;
use std::rc::Rc;
use std::sync::Arc;

use arrow::compute::SortOptions;
use arrow::datatypes::DataType;
use berth_sql::search::{any_expression, ignores_order, round_read_by};
use berth_types::{BucketSet, ColumnRange, Layout, RollupId, TableState};
use datafusion::common::{JoinType, ScalarValue};
use datafusion::logical_expr::{BinaryExpr, Expr, LogicalPlan, Operator, Unnest, binary_expr};

use crate::JoinStrategy;
use estimate::Estimate;

pub use assumptions::Assumptions;
pub use berth_exec::Phase;
pub use bucket_sets::{intersect, unite};
pub use check::Stage;
pub use columns::{Col, ColSet, Columns, is_exact, substitute};
pub use distribution::{Distribution, Route, Space};
pub use files::Files;
pub use ids::{MERGED_INTEGERS_MAX, Sets};
pub use memo::Memo;

pub type Tree = Rc<Node>;

#[derive(Debug, Clone)]
pub struct Node {
    pub op: Op,
    pub inputs: Vec<Tree>,
    pub output: Vec<Col>,
    pub estimate: Estimate,
    /// The operators on the longest way down to a leaf of its fragment, as it was first built.
    pub height: usize,
}

#[derive(Debug, Clone)]
pub enum Op {
    Scan(Scan),
    Files(Files),
    /// Keeps the rows for which all are true.
    Filter(Vec<Expr>),
    /// Passes on all rows, and keeps what may fail above it, and joins in their order. It is gone once the tree is placed.
    Barrier,
    /// The same above rows that a policy or a view has chosen. It stays until the tree is lowered. See [`barrier`].
    Guard(barrier::Seal),
    /// Adds columns.
    Compute(Vec<(Col, Expr)>),
    Join(Join),
    Aggregate(Aggregate),
    Window(Window),
    /// If `early`, it only spares a later operator some rows, and may see any part of its input.
    Sort {
        order: Vec<SortKey>,
        fetch: Option<usize>,
        early: bool,
    },
    Limit {
        skip: usize,
        fetch: Option<usize>,
        early: bool,
    },
    /// Its arms all have the same columns.
    Union,
    /// `plan` says what to do with `from`, by position.
    Unnest {
        plan: Unnest,
        from: Vec<Col>,
        to: Vec<Col>,
    },
    /// VALUES or a table function, which runs as it stands. Or a recursive query, whose inputs are its two terms, with its
    /// own columns. The second term reads the rows of the last round from a leaf of this kind.
    Opaque {
        plan: LogicalPlan,
        columns: Vec<Col>,
    },
    /// One use of a tree that must be evaluated once for all its uses. Each pair is (here, there).
    Shared(Vec<(Col, Col)>),
    /// Its input is another fragment.
    Exchange {
        from: Distribution,
        route: Route,
    },
}

#[derive(Debug, Clone)]
pub struct Scan {
    pub state: Arc<TableState>,
    /// With their positions in the table.
    pub columns: Vec<(Col, usize)>,
    pub buckets: BucketSet,
    pub ranges: Vec<ColumnRange>,
    /// Conditions that the ranges enforce exactly, so that no filter has to.
    pub enforced: Vec<Expr>,
    /// The conditions of policies, which the filter above it has too. See [`barrier`].
    pub guard: Vec<Expr>,
    /// If it reads a view's rollup, which `state` then describes as if it were a table.
    pub view: Option<Rc<RollupScan>>,
}

#[derive(Debug)]
pub struct RollupScan {
    pub id: RollupId,
    /// The fact table.
    pub source: Arc<TableState>,
    /// The same columns from a scan of that table, for the segments that have no rollup.
    pub computed: Tree,
}

impl Scan {
    pub fn whole(state: Arc<TableState>, columns: Vec<(Col, usize)>) -> Scan {
        Scan {
            state,
            columns,
            buckets: BucketSet::All,
            ranges: Vec::new(),
            enforced: Vec::new(),
            guard: Vec::new(),
            view: None,
        }
    }

    /// Whether rows that agree in `columns` are in one bucket.
    pub fn is_bucketed_within(&self, columns: &[Col]) -> bool {
        let is_among =
            |part: &usize| self.columns.iter().any(|(own, at)| at == part && columns.contains(own));
        matches!(&self.state.table.layout, Layout::Bucketed { key, .. } if key.iter().all(is_among))
    }
}

/// Once it is placed, its left input is the build side.
#[derive(Debug, Clone)]
pub struct Join {
    pub kind: JoinType,
    /// The column that a mark join adds.
    pub mark: Option<Col>,
    /// Left and right. They are plain columns once the join is placed.
    pub keys: Vec<(Expr, Expr)>,
    pub nulls_match: bool,
    pub conditions: Vec<Expr>,
    pub strategy: Option<JoinStrategy>,
}

#[derive(Debug, Clone)]
pub struct Aggregate {
    pub groups: Vec<Col>,
    pub sets: Option<GroupingSets>,
    pub calls: Vec<(Col, Expr)>,
    pub phase: Phase,
    /// A later aggregate of its fragment adds its groups up, so it may see any part of a group.
    pub is_early: bool,
    /// It finds the values of a correlated subquery's arguments.
    pub is_domain: bool,
}

#[derive(Debug, Clone)]
pub struct GroupingSets {
    /// For each set, which of the group columns it leaves NULL.
    pub nulled: Vec<Vec<bool>>,
    pub id: Col,
}

#[derive(Debug, Clone)]
pub struct Window {
    pub partition: Vec<Col>,
    pub order: Vec<SortKey>,
    /// Without their own PARTITION BY and ORDER BY.
    pub calls: Vec<(Col, Expr)>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct SortKey {
    pub column: Col,
    pub options: SortOptions,
}

impl Node {
    /// A node that passes on every column that it has.
    pub fn new(op: Op, inputs: Vec<Tree>) -> Tree {
        if let Op::Join(join) = &op {
            let is_of_both = |column: &Col| inputs.iter().all(|side| side.output.contains(column));
            assert!(
                !join.uses().iter().any(is_of_both),
                "a join compares a column that both of its sides have"
            );
        }
        let output = op.columns(&inputs);
        let estimate = Estimate::of(&op, &inputs).bounded_by(&output);
        let below = inputs.iter().filter(|_| !matches!(op, Op::Exchange { .. })).map(|input| input.height);
        let height = 1 + below.max().unwrap_or(0);
        Rc::new(Node { output, op, inputs, estimate, height })
    }

    pub fn compute(input: Tree, values: Vec<(Col, Expr)>) -> Tree {
        if values.is_empty() { input } else { Node::new(Op::Compute(values), vec![input]) }
    }

    /// Joins two aggregates that have the same groups.
    pub fn side_by_side(left: Tree, right: Tree, groups: &[Col], columns: &mut Columns) -> Tree {
        let copies: Vec<_> = groups.iter().map(|group| (columns.add_copy(*group), group.expr())).collect();
        let same = |(copy, group): &(Col, Expr)| {
            binary_expr(group.clone(), Operator::IsNotDistinctFrom, copy.expr())
        };
        let conditions = copies.iter().map(same).collect();
        let right = Node::compute(right, copies);
        let own = right.output.iter().copied().filter(|column| !groups.contains(column)).collect();
        let right = right.keep(&own);
        Node::new(Op::Join(Join::new(JoinType::Inner, None, conditions, &left, &right)), vec![left, right])
    }

    /// Passes on only those columns that are `needed`.
    pub fn keep(mut self: Tree, needed: &ColSet) -> Tree {
        if !self.output.iter().all(|column| needed.contains(column)) {
            Rc::make_mut(&mut self).output.retain(|column| needed.contains(column));
        }
        self
    }

    /// Itself and all below it, each once, however often it is shared.
    pub fn nodes(&self) -> Vec<&Node> {
        let (mut found, mut seen, mut pending) = (Vec::new(), BTreeSet::new(), vec![self]);
        while let Some(node) = pending.pop() {
            if seen.insert(std::ptr::from_ref(node)) {
                found.push(node);
                pending.extend(node.inputs.iter().map(Rc::as_ref));
            }
        }
        found
    }

    /// Itself and those below it in its fragment, parents first and from left to right.
    pub fn operators(&self) -> Vec<&Node> {
        let (mut found, mut pending) = (Vec::new(), vec![self]);
        while let Some(node) = pending.pop() {
            found.push(node);
            if !matches!(node.op, Op::Exchange { .. }) {
                pending.extend(node.inputs.iter().rev().map(Rc::as_ref));
            }
        }
        found
    }

    /// The scans and exchanges among those.
    pub fn leaves(&self) -> Vec<&Node> {
        let mut operators = self.operators();
        operators.retain(|node| matches!(node.op, Op::Scan(_) | Op::Files(_) | Op::Exchange { .. }));
        operators
    }

    pub fn has(&self, columns: &ColSet) -> bool {
        columns.iter().all(|column| self.output.contains(column))
    }

    /// Whether its rows end in aggregates' states, which `output` does not list.
    pub fn has_states(&self) -> bool {
        match &self.op {
            Op::Aggregate(aggregate) => aggregate.phase == Phase::Partial && !aggregate.calls.is_empty(),
            Op::Union | Op::Exchange { .. } => self.inputs[0].has_states(),
            _ => false,
        }
    }

    /// Whether it only reads a table, and filters and computes.
    pub fn is_scan(&self) -> bool {
        match self.op {
            Op::Filter(_) | Op::Compute(_) => self.inputs[0].is_scan(),
            _ => matches!(self.op, Op::Scan(_)),
        }
    }

    /// Whether it reads a table whose rows are not where those of `scan` are.
    pub fn moves_beside(&self, scan: &Scan) -> bool {
        self.nodes().iter().any(|node| {
            matches!(&node.op, Op::Scan(Scan { state, .. })
                if state.table.layout != Layout::Replicated && state.table.group != scan.state.table.group)
        })
    }

    pub fn largest_scan_rows(&self) -> f64 {
        let scans = self.nodes().into_iter().filter_map(|node| match &node.op {
            Op::Scan(scan) => Some(scan.rows()),
            Op::Files(files) => Some(files.table.rows as f64),
            _ => None,
        });
        scans.fold(0.0, f64::max)
    }

    pub fn rows(&self) -> f64 {
        self.estimate.rows
    }

    pub fn row_bytes(&self) -> f64 {
        self.output.iter().map(|column| self.estimate.column(*column).bytes).sum()
    }

    /// Whether two runs over the same rows, in whatever order, give the same rows.
    pub fn is_repeatable(&self, columns: &Columns) -> bool {
        matches!(self.op, Op::Exchange { .. } | Op::Shared(_))
            || self.op.is_repeatable(columns) && self.inputs.iter().all(|input| input.is_repeatable(columns))
    }
}

impl Op {
    /// All that it can give, in order.
    pub fn columns(&self, inputs: &[Tree]) -> Vec<Col> {
        let first = || inputs[0].output.iter().copied();
        let named = |calls: &[(Col, Expr)]| calls.iter().map(|(column, _)| *column).collect::<Vec<_>>();
        match self {
            Op::Scan(Scan { columns, .. }) | Op::Files(Files { columns, .. }) => {
                columns.iter().map(|(column, _)| *column).collect()
            }
            Op::Filter(_)
            | Op::Barrier
            | Op::Guard(_)
            | Op::Sort { .. }
            | Op::Limit { .. }
            | Op::Union
            | Op::Exchange { .. } => first().collect(),
            Op::Compute(calls) | Op::Window(Window { calls, .. }) => first().chain(named(calls)).collect(),
            Op::Join(join) => join.columns(&inputs[0].output, &inputs[1].output),
            Op::Aggregate(aggregate) if aggregate.phase == Phase::Partial => aggregate.keys(),
            Op::Aggregate(aggregate) => [aggregate.keys(), named(&aggregate.calls)].concat(),
            Op::Shared(pairs) => pairs.iter().map(|(here, _)| *here).collect(),
            Op::Unnest { to: columns, .. } | Op::Opaque { columns, .. } => columns.clone(),
        }
    }

    /// Those that it computes for its input's rows.
    pub fn exprs(&self) -> Vec<&Expr> {
        match self {
            Op::Filter(conditions) => conditions.iter().collect(),
            Op::Compute(calls)
            | Op::Aggregate(Aggregate { calls, .. })
            | Op::Window(Window { calls, .. }) => calls.iter().map(|(_, call)| call).collect(),
            Op::Join(join) => join.exprs().collect(),
            _ => Vec::new(),
        }
    }

    pub fn is_repeatable(&self, columns: &Columns) -> bool {
        match self {
            Op::Filter(conditions) => !conditions.iter().any(Expr::is_volatile),
            Op::Compute(values) => !values.iter().any(|(_, value)| value.is_volatile()),
            Op::Join(join) => !join.conditions.iter().any(Expr::is_volatile),
            Op::Aggregate(aggregate) => aggregate
                .calls
                .iter()
                .all(|(column, call)| ignores_order(call, columns.kind(*column).is_floating())),
            Op::Window(_) | Op::Limit { .. } | Op::Sort { fetch: Some(_), .. } => false,
            // Within one round.
            Op::Opaque { plan, .. } if round_read_by(plan).is_some() => true,
            Op::Opaque { plan, .. } => {
                is_literal(plan) && any_expression(plan, Expr::is_volatile_node).is_ok_and(|found| !found)
            }
            _ => true,
        }
    }
}

pub fn is_literal(plan: &LogicalPlan) -> bool {
    matches!(plan, LogicalPlan::Values(_) | LogicalPlan::EmptyRelation(_))
}

impl Join {
    /// Sorts `conditions` into the equalities that a hash join can use, and the rest.
    pub fn new(kind: JoinType, mark: Option<Col>, conditions: Vec<Expr>, left: &Node, right: &Node) -> Join {
        let as_key = |condition: &Expr, equality: Operator| {
            let Expr::BinaryExpr(BinaryExpr { left: a, op, right: b }) = condition else { return None };
            if *op != equality || condition.is_volatile() {
                return None;
            }
            let is_over = |expr: &Expr, side: &Node| {
                let used = Col::used_by([expr]);
                !used.is_empty() && side.has(&used)
            };
            let oriented = [(a, b), (b, a)].into_iter().find(|(a, b)| is_over(a, left) && is_over(b, right));
            oriented.map(|(a, b)| (a.as_ref().clone(), b.as_ref().clone()))
        };
        let nulls_match = !conditions.iter().any(|condition| as_key(condition, Operator::Eq).is_some());
        let equality = if nulls_match { Operator::IsNotDistinctFrom } else { Operator::Eq };
        let mut join = Join { kind, mark, keys: vec![], nulls_match, conditions: vec![], strategy: None };
        for condition in conditions {
            match as_key(&condition, equality) {
                Some(key) => join.keys.push(key),
                None => join.conditions.push(condition),
            }
        }
        join
    }

    /// The keys as conditions again, and then the rest.
    pub fn all_conditions(&self) -> Vec<Expr> {
        let op = if self.nulls_match { Operator::IsNotDistinctFrom } else { Operator::Eq };
        let equal = |(a, b): &(Expr, Expr)| {
            Expr::BinaryExpr(BinaryExpr::new(Box::new(a.clone()), op, Box::new(b.clone())))
        };
        self.keys.iter().map(equal).chain(self.conditions.iter().cloned()).collect()
    }

    pub fn swapped(&self) -> Join {
        let keys = self.keys.iter().map(|(left, right)| (right.clone(), left.clone())).collect();
        Join { kind: self.kind.swap(), keys, ..self.clone() }
    }

    /// Whether its output has the columns of side number `side`.
    pub fn gives_side(&self, side: usize) -> bool {
        match self.kind {
            JoinType::LeftSemi | JoinType::LeftAnti | JoinType::LeftMark => side == 0,
            JoinType::RightSemi | JoinType::RightAnti | JoinType::RightMark => side == 1,
            _ => true,
        }
    }

    /// What it gives from inputs with these columns.
    pub fn columns(&self, left: &[Col], right: &[Col]) -> Vec<Col> {
        let given = [left, right].into_iter().enumerate().filter(|(side, _)| self.gives_side(*side));
        given.flat_map(|(_, columns)| columns).copied().chain(self.mark).collect()
    }

    pub fn exprs(&self) -> impl Iterator<Item = &Expr> {
        self.keys.iter().flat_map(|(left, right)| [left, right]).chain(&self.conditions)
    }

    pub fn uses(&self) -> ColSet {
        Col::used_by(self.exprs())
    }

    pub fn key_columns(&self) -> Vec<(Col, Col)> {
        self.keys.iter().filter_map(|(left, right)| Col::of(left).zip(Col::of(right))).collect()
    }
}

/// What a join does with the rows of one of its inputs.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Side {
    /// The fate of each row depends on all of the other side, so no two runs may both see the row.
    pub preserved: bool,
    pub keeps_unmatched: bool,
    pub null_extended: bool,
}

impl Side {
    /// Left and right.
    pub fn of(kind: JoinType) -> [Side; 2] {
        let plain = Side { preserved: false, keeps_unmatched: false, null_extended: false };
        let outer = Side { preserved: true, keeps_unmatched: true, ..plain };
        match kind {
            JoinType::Inner => [plain, plain],
            JoinType::Left => [outer, Side { null_extended: true, ..plain }],
            JoinType::Full => [Side { null_extended: true, ..outer }; 2],
            JoinType::LeftSemi => [Side { preserved: true, ..plain }, plain],
            JoinType::LeftAnti | JoinType::LeftMark => [outer, plain],
            JoinType::Right | JoinType::RightSemi | JoinType::RightAnti | JoinType::RightMark => {
                let [left, right] = Side::of(kind.swap());
                [right, left]
            }
        }
    }
}

impl Window {
    /// For `rank <= n` and the like, where that rank is all that the window computes.
    pub fn last_rank(&self, condition: &Expr, columns: &Columns) -> Option<u64> {
        let [(rank, Expr::WindowFunction(call))] = &self.calls[..] else { return None };
        let (subject, operator, bound) = conditions::comparison(condition)?;
        let is_rank = ["row_number", "rank", "dense_rank"].contains(&call.fun.name());
        if !is_rank || columns.unchanged(subject) != Some(*rank) || !bound.data_type().is_integer() {
            return None;
        }
        match (operator, bound.cast_to(&DataType::UInt64).ok()?) {
            (Operator::Eq | Operator::LtEq, ScalarValue::UInt64(bound)) => bound,
            (Operator::Lt, ScalarValue::UInt64(bound)) => bound?.checked_sub(1),
            _ => None,
        }
    }

    pub fn uses(&self) -> ColSet {
        let keys = self.partition.iter().copied().chain(self.order.iter().map(|key| key.column));
        keys.chain(Col::used_by(self.calls.iter().map(|(_, call)| call))).collect()
    }

    /// The calls, with the window's keys.
    pub fn whole_calls(&self) -> Vec<(Col, Expr)> {
        let mut calls = self.calls.clone();
        for (_, call) in &mut calls {
            if let Expr::WindowFunction(call) = call {
                call.params.partition_by = self.partition.iter().map(|column| column.expr()).collect();
                call.params.order_by = self.order.iter().map(SortKey::expr).collect();
            }
        }
        calls
    }
}

impl Aggregate {
    pub fn new(groups: Vec<Col>, calls: Vec<(Col, Expr)>) -> Aggregate {
        Aggregate { groups, sets: None, calls, phase: Phase::Whole, is_early: false, is_domain: false }
    }

    /// The columns that tell its output rows apart.
    pub fn keys(&self) -> Vec<Col> {
        self.groups.iter().copied().chain(self.sets.as_ref().map(|sets| sets.id)).collect()
    }
}
