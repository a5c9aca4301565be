//! Decorrelation: turns a subquery that names outer columns, its *arguments*, into a tree that does not, and the
//! conditions to join that tree on. There are three methods, cheapest first:
//!
//! | Method | Subquery | Becomes |
//! |---|---|---|
//! | [`pull_up`] | `SELECT .. FROM b WHERE b.k < a.k` | `b`, joined on `b.k < a.k` |
//! | [`group_by_keys`] | `SELECT sum(v) FROM b WHERE b.k = a.k` | `b` grouped by `k`, left joined on `b.k = a.k` |
//! | [`for_each_value`] | anything else | its rows for each value of `a.k`, joined on that value |
//!
//! The last is from Neumann and Kemper, "Unnesting Arbitrary Queries". The *domain* is the distinct values of the
//! arguments (`domain.rs`). It is joined in where the subquery stops being correlated, and its columns are carried
//! up through each operator: an aggregate also groups by them, a window also partitions by them, and a limit
//! becomes a filter on `row_number()`.
//!
//! Invariant: each outer row joins exactly the rows that the subquery would give for it. So the domain is matched
//! with IS NOT DISTINCT FROM, since an argument may be NULL, and a `count` over no rows is restored to 0.
//!
//! A volatile subquery has one more argument, in which no two outer rows are alike (`once.rs`).
//!
//! Grouping sets and recursion that depend on an argument are refused.

use std::collections::{HashMap, HashSet};
use std::rc::Rc;

use berth_sql::failure::Failure;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{JoinType, Result, ScalarValue, not_impl_err};
use datafusion::functions_window::expr_fn::row_number;
use datafusion::logical_expr::{BinaryExpr, Expr, Operator, binary_expr, lit, when};

use crate::tree::{Aggregate, Col, ColSet, Columns, Join, Node, Op, Tree, Window, substitute};

pub struct Decorrelated {
    pub tree: Tree,
    pub conditions: Vec<Expr>,
}

type Values = Vec<(Col, Expr)>;

pub fn is_correlated(tree: &Node) -> bool {
    let (mut pending, mut seen) = (vec![tree], HashSet::new());
    while let Some(node) = pending.pop() {
        if uses_outer_column(node) {
            return true;
        }
        if !matches!(node.op, Op::Shared(_)) || seen.insert(Rc::as_ptr(&node.inputs[0])) {
            pending.extend(node.inputs.iter().map(Rc::as_ref));
        }
    }
    false
}

/// Which trees are correlated, for a pass that asks about every operator in turn.
/// Each answer is kept with its tree, so that the tree's address is not used again.
#[derive(Default)]
pub struct Correlated(HashMap<*const Node, (bool, Tree)>);

impl Correlated {
    /// `further_out` name only the arguments of a subquery around this one, and are left for that to decorrelate.
    pub fn apart_from<'a>(further_out: impl Iterator<Item = &'a Tree>) -> Correlated {
        Correlated(further_out.map(|tree| (Rc::as_ptr(tree), (false, tree.clone()))).collect())
    }

    pub fn contains(&mut self, tree: &Tree) -> bool {
        if let Some((known, _)) = self.0.get(&Rc::as_ptr(tree)) {
            return *known;
        }
        let found = uses_outer_column(tree) || tree.inputs.iter().any(|input| self.contains(input));
        self.0.insert(Rc::as_ptr(tree), (found, tree.clone()));
        found
    }
}

/// If outer columns are only in filters and inner joins at its top, those conditions can simply move.
pub fn pull_up(tree: &Tree, correlated: &mut Correlated, columns: &Columns) -> Option<Decorrelated> {
    fn without(
        tree: &Tree,
        pulled: &mut Vec<Expr>,
        correlated: &mut Correlated,
        columns: &Columns,
    ) -> Option<Tree> {
        if !correlated.contains(tree) {
            return Some(tree.clone());
        }
        if !matches!(tree.op, Op::Filter(_) | Op::Compute(_) | Op::Join(Join { kind: JoinType::Inner, .. })) {
            return None;
        }
        let inputs = tree.inputs.iter().map(|input| without(input, pulled, correlated, columns));
        let inputs = inputs.collect::<Option<Vec<_>>>()?;
        let own = provided(&inputs);
        let mut keep_own = |mut conditions: Vec<Expr>| {
            pulled
                .extend(conditions.extract_if(.., |condition| !Col::used_by([&*condition]).is_subset(&own)));
            conditions
        };
        let op = match &tree.op {
            Op::Filter(conditions) => match keep_own(conditions.clone()) {
                kept if kept.is_empty() => return Some(inputs[0].clone()),
                kept => Op::Filter(kept),
            },
            Op::Join(join) => {
                Op::Join(Join::new(join.kind, None, keep_own(join.all_conditions()), &inputs[0], &inputs[1]))
            }
            Op::Compute(values) if uses(&tree.op).is_subset(&own) && !may_refuse(values, columns) => {
                tree.op.clone()
            }
            _ => return None,
        };
        Some(Node::new(op, inputs))
    }
    let mut conditions = Vec::new();
    Some(Decorrelated { tree: without(tree, &mut conditions, correlated, columns)?, conditions })
}

/// For an aggregate over `inner = outer` conditions: the same grouped by the inner sides, to be left joined.
/// With it come the values to compute after that join, innermost first.
pub fn group_by_keys(
    tree: &Tree,
    correlated: &mut Correlated,
    columns: &mut Columns,
) -> Result<Option<(Decorrelated, Vec<Values>)>> {
    let aggregate = match &tree.op {
        Op::Compute(values) if tree.op.is_repeatable(columns) => {
            let mut found = group_by_keys(&tree.inputs[0], correlated, columns)?;
            if let Some((grouped, above)) = &mut found {
                above.push(after_percentiles(values, &mut grouped.tree, columns)?);
            }
            return Ok(found);
        }
        Op::Aggregate(aggregate) if aggregate.keys().is_empty() => aggregate,
        _ => return Ok(None),
    };
    let Some(Decorrelated { tree: input, conditions }) = pull_up(&tree.inputs[0], correlated, columns) else {
        return Ok(None);
    };
    let (mut keys, mut equalities) = (Vec::new(), Vec::new());
    for condition in &conditions {
        let Expr::BinaryExpr(BinaryExpr { left, op: Operator::Eq, right }) = condition else {
            return Ok(None);
        };
        let is_outer = |side: &Expr| Col::used_by([side]).iter().all(|used| !input.output.contains(used));
        let mut sides = [(left, right), (right, left)].into_iter();
        let Some((inner, outer)) = sides.find(|(a, b)| input.has(&Col::used_by([&***a])) && is_outer(b))
        else {
            return Ok(None);
        };
        let key = columns.add_for(inner)?;
        keys.push((key, inner.as_ref().clone()));
        equalities.push(outer.as_ref().clone().eq(key.expr()));
    }
    if keys.is_empty() || !input.has(&uses(&tree.op)) || may_refuse(&aggregate.calls, columns) {
        return Ok(None);
    }
    let (calls, defaults) = with_defaults(&aggregate.calls, columns)?;
    let grouped = Aggregate::new(keys.iter().map(|(key, _)| *key).collect(), calls);
    let tree = Node::new(Op::Aggregate(grouped), vec![Node::compute(input, keys)]);
    Ok(Some((Decorrelated { tree, conditions: equalities }, vec![defaults])))
}

/// Takes each percentile or mode in `values` once for each of the `groups`, and gives what is left to compute. After
/// the join, every outer row would get its group's whole array, and sort it.
fn after_percentiles(values: &Values, groups: &mut Tree, columns: &mut Columns) -> Result<Values> {
    const OF_ARRAYS: [&str; 3] = ["array_mode", "array_percentile_cont", "array_percentile_disc"];
    let mut taken = Vec::new();
    let mut take = |part: Expr| match &part {
        Expr::ScalarFunction(call)
            if OF_ARRAYS.contains(&call.name()) && groups.has(&Col::used_by([&part])) =>
        {
            let column = columns.add_for(&part)?;
            taken.push((column, part));
            Ok(Transformed::yes(column.expr()))
        }
        _ => Ok(Transformed::no(part)),
    };
    let rest =
        values.iter().map(|(column, value)| Ok((*column, value.clone().transform_down(&mut take)?.data)));
    let rest = rest.collect::<Result<_>>()?;
    *groups = Node::compute(groups.clone(), taken);
    Ok(rest)
}

/// `expr` with the columns of `values` written out.
pub fn inline(expr: &Expr, values: &[(Col, Expr)]) -> Expr {
    substitute(expr, |column| {
        values.iter().find(|value| value.0 == column).map_or(column.expr(), |value| value.1.clone())
    })
}

/// The general way. `domain` has one row for each combination of the arguments, which are its columns.
pub fn for_each_value(
    tree: &Tree,
    domain: Tree,
    correlated: Correlated,
    columns: &mut Columns,
) -> Result<Decorrelated> {
    let mut pushdown = DomainPushdown { correlated, ..DomainPushdown::new(domain, columns) };
    let carried = pushdown.carry(tree)?;
    Ok(pushdown.apart(carried))
}

/// The rows of `tree` for every row of `domain`, with the arguments as further columns.
pub fn carry(tree: &Tree, domain: Tree, columns: &mut Columns) -> Result<Tree> {
    DomainPushdown::new(domain, columns).carry(tree)
}

struct DomainPushdown<'a> {
    /// One row for each combination of the arguments.
    values: Tree,
    arguments: Vec<Col>,
    /// What each shared tree has become, so that it stays shared.
    shared: HashMap<*const Node, Tree>,
    correlated: Correlated,
    columns: &'a mut Columns,
}

impl DomainPushdown<'_> {
    fn new(values: Tree, columns: &mut Columns) -> DomainPushdown<'_> {
        DomainPushdown {
            arguments: values.output.clone(),
            values,
            shared: HashMap::new(),
            correlated: Correlated::default(),
            columns,
        }
    }

    /// The rows of `tree` for every combination of the arguments, with those as further columns.
    fn carry(&mut self, tree: &Tree) -> Result<Tree> {
        if !self.correlated.contains(tree) {
            return Ok(joined(JoinType::Inner, None, vec![], tree.clone(), self.values.clone()));
        }
        let carried = match &tree.op {
            // As a join's conditions, and not above a product of all rows and all arguments.
            Op::Filter(_) if let Some(pulled) = pull_up(tree, &mut self.correlated, self.columns) => {
                joined(JoinType::Inner, None, pulled.conditions, pulled.tree, self.values.clone())
            }
            Op::Filter(conditions)
                if let Op::Compute(values) = &tree.inputs[0].op
                    && !values.iter().any(|(_, value)| value.is_volatile()) =>
            {
                let conditions = conditions.iter().map(|condition| inline(condition, values)).collect();
                let filtered = Node::new(Op::Filter(conditions), tree.inputs[0].inputs.clone());
                Node::compute(self.carry(&filtered)?, values.clone())
            }
            Op::Filter(_) | Op::Compute(_) | Op::Barrier | Op::Guard(_) => {
                Node::new(tree.op.clone(), vec![self.carry(&tree.inputs[0])?])
            }
            Op::Union => {
                Node::new(Op::Union, tree.inputs.iter().map(|arm| self.carry(arm)).collect::<Result<_>>()?)
            }
            Op::Join(join) => self.join(join, &tree.inputs)?,
            Op::Aggregate(aggregate) if aggregate.sets.is_none() => {
                self.aggregate(aggregate, &tree.inputs[0])?
            }
            Op::Window(window) => {
                let partition = [self.arguments.clone(), window.partition.clone()].concat();
                Node::new(
                    Op::Window(Window { partition, ..window.clone() }),
                    vec![self.carry(&tree.inputs[0])?],
                )
            }
            Op::Sort { fetch, .. } => self.limit(tree, 0, *fetch)?,
            Op::Limit { skip, fetch, .. } => self.limit(&tree.inputs[0], *skip, *fetch)?,
            Op::Unnest { plan, from, to } => {
                let [from, to] = [from, to].map(|own| [&own[..], &self.arguments].concat());
                Node::new(Op::Unnest { plan: plan.clone(), from, to }, vec![self.carry(&tree.inputs[0])?])
            }
            Op::Shared(pairs) => {
                let input = match self.shared.get(&Rc::as_ptr(&tree.inputs[0])) {
                    Some(carried) => carried.clone(),
                    None => self.carry(&tree.inputs[0])?,
                };
                self.shared.insert(Rc::as_ptr(&tree.inputs[0]), input.clone());
                let arguments = self.arguments.iter().map(|argument| (*argument, *argument));
                Node::new(Op::Shared(pairs.iter().copied().chain(arguments).collect()), vec![input])
            }
            _ => return not_impl_err!("grouping sets or recursion in a correlated subquery"),
        };
        Ok(carried.keep(&tree.output.iter().chain(&self.arguments).copied().collect()))
    }

    /// Renames the arguments, so that the tree can be joined to another that has them.
    fn apart(&mut self, tree: Tree) -> Decorrelated {
        let copy = |argument: &Col| (self.columns.add_copy(*argument), argument.expr());
        let copies: Values = self.arguments.iter().map(copy).collect();
        let same = |(copy, argument): &(Col, Expr)| {
            binary_expr(argument.clone(), Operator::IsNotDistinctFrom, copy.expr())
        };
        let conditions = copies.iter().map(same).collect();
        let mut renamed = Node::compute(tree, copies);
        Rc::make_mut(&mut renamed).output.retain(|column| !self.arguments.contains(column));
        Decorrelated { tree: renamed, conditions }
    }

    fn join(&mut self, join: &Join, inputs: &[Tree]) -> Result<Tree> {
        let is_mirrored = match join.kind {
            JoinType::Right | JoinType::RightSemi | JoinType::RightAnti | JoinType::RightMark => true,
            JoinType::Inner => !self.correlated.contains(&inputs[0]) && self.correlated.contains(&inputs[1]),
            JoinType::Full => return self.full_join(join, inputs),
            _ => false,
        };
        let (kind, main, other) = if is_mirrored { (join.kind.swap(), 1, 0) } else { (join.kind, 0, 1) };
        let main = self.carry(&inputs[main])?;
        let mut other = Decorrelated { tree: inputs[other].clone(), conditions: vec![] };
        if self.correlated.contains(&other.tree) {
            let carried = self.carry(&other.tree)?;
            other = self.apart(carried);
        }
        Ok(joined(kind, join.mark, [other.conditions, join.all_conditions()].concat(), main, other.tree))
    }

    /// The left join, and then the right side's unmatched rows.
    fn full_join(&mut self, join: &Join, inputs: &[Tree]) -> Result<Tree> {
        if join.conditions.iter().any(Expr::is_volatile) {
            return not_impl_err!("a FULL JOIN on a volatile condition in a correlated subquery");
        }
        let once = |input: &Tree| {
            if input.is_repeatable(self.columns) { input.clone() } else { input.unsorted().shared() }
        };
        let inputs = &Vec::from_iter(inputs.iter().map(once));
        let kept = inputs.iter().flat_map(|input| &input.output).chain(&self.arguments).copied().collect();
        let matched = self.join(&Join { kind: JoinType::Left, ..join.clone() }, inputs)?.keep(&kept);
        let unmatched = self.join(&Join { kind: JoinType::RightAnti, ..join.clone() }, inputs)?;
        let null = |column: &Col| Ok((*column, lit(ScalarValue::try_from(self.columns.kind(*column))?)));
        let nulls = inputs[0].output.iter().map(null).collect::<Result<_>>()?;
        Ok(Node::new(Op::Union, vec![matched, Node::compute(unmatched, nulls).keep(&kept)]))
    }

    fn aggregate(&mut self, aggregate: &Aggregate, input: &Tree) -> Result<Tree> {
        let input = self.carry(input)?;
        let groups = [self.arguments.clone(), aggregate.groups.clone()].concat();
        if !aggregate.groups.is_empty() {
            return Ok(Node::new(Op::Aggregate(Aggregate { groups, ..aggregate.clone() }), vec![input]));
        }
        // Without GROUP BY there is a row even for arguments that no input row has.
        let (calls, defaults) = with_defaults(&aggregate.calls, self.columns)?;
        let found = self.apart(Node::new(Op::Aggregate(Aggregate::new(groups, calls)), vec![input]));
        Ok(Node::compute(
            joined(JoinType::Left, None, found.conditions, self.values.clone(), found.tree),
            defaults,
        ))
    }

    /// Numbers the rows of `input` for each combination of the arguments, and keeps some by that.
    fn limit(&mut self, input: &Tree, skip: usize, fetch: Option<usize>) -> Result<Tree> {
        let (order, rows, sorted_max) = match &input.op {
            Op::Sort { order, fetch, .. } => (order.clone(), &input.inputs[0], *fetch),
            _ => (input.order(), input, None),
        };
        let rows = self.carry(rows)?;
        let number = self.columns.add_for(&row_number())?;
        let window = Window { partition: self.arguments.clone(), order, calls: vec![(number, row_number())] };
        let bound = |count: usize| {
            Result::<_>::Ok(lit(ScalarValue::from(count as u64).cast_to(self.columns.kind(number))?))
        };
        let mut conditions = vec![number.expr().gt(bound(skip)?)];
        if let Some(end) = fetch.map(|fetch| skip.saturating_add(fetch)).into_iter().chain(sorted_max).min() {
            conditions.push(number.expr().lt_eq(bound(end)?));
        }
        Ok(Node::new(Op::Filter(conditions), vec![Node::new(Op::Window(window), vec![rows])]))
    }
}

fn joined(kind: JoinType, mark: Option<Col>, conditions: Vec<Expr>, left: Tree, right: Tree) -> Tree {
    Node::new(Op::Join(Join::new(kind, mark, conditions, &left, &right)), vec![left, right])
}

/// The calls, and what must be computed from them after a left join, where a count of no rows has become NULL.
fn with_defaults(calls: &[(Col, Expr)], columns: &mut Columns) -> Result<(Values, Values)> {
    let (mut renamed, mut defaults) = (calls.to_vec(), Vec::new());
    for (column, call) in &mut renamed {
        let Expr::AggregateFunction(call) = call else { continue };
        let default = call.func.default_value(columns.kind(*column))?;
        if !default.is_null() {
            let found = columns.add_copy(*column);
            defaults.push((*column, when(found.expr().is_null(), lit(default)).otherwise(found.expr())?));
            *column = found;
        }
    }
    Ok((renamed, defaults))
}

/// If so, the values must be computed only for the rows that an outer row asks for.
fn may_refuse(values: &Values, columns: &Columns) -> bool {
    // An aggregate's own state is far wider than its argument.
    let may_fail = |part: &Expr| {
        Ok(!matches!(part, Expr::AggregateFunction(_)) && Failure::of_part(part, columns) != Failure::Never)
    };
    values.iter().any(|(_, value)| value.exists(may_fail).unwrap_or(true))
}

fn uses_outer_column(node: &Node) -> bool {
    uses(&node.op).iter().any(|used| !node.inputs.iter().any(|input| input.output.contains(used)))
}

fn provided(inputs: &[Tree]) -> ColSet {
    inputs.iter().flat_map(|input| input.output.iter().copied()).collect()
}

/// The columns in an operator's expressions, which are the only place where an outer one can be.
pub fn uses(op: &Op) -> ColSet {
    match op {
        Op::Filter(conditions) => Col::used_by(conditions),
        Op::Join(join) => join.uses(),
        Op::Compute(calls) | Op::Aggregate(Aggregate { calls, .. }) | Op::Window(Window { calls, .. }) => {
            Col::used_by(calls.iter().map(|(_, call)| call))
        }
        _ => ColSet::new(),
    }
}
