//! A *region* is an aggregate, with the operators between it and one scan below it.
//!
//! ```text
//!  aggregate     by month, segment: sum(total)            groups, and the aggregate's calls
//!    join        on merchant_id, with a scan of merchants  steps
//!      filter    status = 'paid'                           conditions
//!        scan    orders                                    scan
//! ```
//!
//! Values that are computed on the way are written out in full wherever they are used, so each expression is over
//! the scan's columns and those of the joins' other sides.
//!
//! Invariant: each row of the scan passes every step by itself, whatever the other rows are. So rows that agree in all
//! that the steps look at can pass as one. An outer join may add rows that are *null-extended*: they have NULL for all
//! of the scan's columns, and would have NULL for whatever was computed from those before the join.

use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::logical_expr::{Case, Cast, Expr};

use crate::tree::{Aggregate, Col, ColSet, Join, Node, Op, Scan, Side, Tree, substitute};

/// Values that use each other grow exponentially when they are written out.
const EXPRESSION_NODES_MAX: usize = 20_000;
/// They also grow deeper, and workers recurse over them. The parser lets no expression be as deep as this.
const EXPRESSION_DEPTH_MAX: usize = 2_600;

#[derive(Clone)]
pub struct Region {
    pub scan: Scan,
    /// The columns that the lowest step is given: those of the scan, unless the region ends above it.
    pub own: ColSet,
    /// Those that need only the scan's columns.
    pub conditions: Vec<Expr>,
    /// From the scan upwards.
    pub steps: Vec<Step>,
    /// Whether one of those may add null-extended rows.
    pub is_null_extended: bool,
    /// The value of each of the aggregate's groups.
    pub groups: Vec<(Col, Expr)>,
    pub aggregate: Aggregate,
}

#[derive(Clone)]
pub enum Step {
    Filter(Vec<Expr>),
    /// The steps before it may hide rows.
    Guard,
    /// The scan is under the input with number `side`.
    Join {
        join: Join,
        side: usize,
        other: Tree,
    },
}

impl Region {
    /// Those of `node`, if it is an aggregate: one for each scan that is `wanted`.
    pub fn all(node: &Node, wanted: &dyn Fn(&Scan) -> bool) -> Vec<Region> {
        let Op::Aggregate(aggregate) = &node.op else { return Vec::new() };
        let mut regions = Vec::new();
        let mut pending = vec![vec![(node, 0)]];
        while let Some(path) = pending.pop() {
            let (parent, side) = path[path.len() - 1];
            let below = &*parent.inputs[side];
            let down = |side| [&path[..], &[(below, side)]].concat();
            match &below.op {
                Op::Scan(scan) if scan.view.is_none() && wanted(scan) => {
                    let own = scan.columns.iter().map(|(column, _)| *column).collect();
                    regions.extend(Region::along(aggregate, &path[1..], scan, own))
                }
                Op::Filter(_) | Op::Compute(_) => pending.push(down(0)),
                Op::Join(join) => {
                    pending.extend([1, 0].into_iter().filter(|side| join.gives_side(*side)).map(down))
                }
                _ => {}
            }
        }
        regions
    }

    /// `path` leads down towards the scan: each operator, and which of its inputs comes next.
    pub fn along(aggregate: &Aggregate, path: &[(&Node, usize)], scan: &Scan, own: ColSet) -> Option<Region> {
        let (mut values, mut conditions, mut steps) = (Values::default(), Vec::new(), Vec::new());
        let mut is_null_extended = false;
        for &(node, side) in path.iter().rev() {
            match &node.op {
                Op::Compute(computed) => values.0.extend(values.named(computed)?),
                Op::Filter(filters) => {
                    let (early, late): (Vec<_>, Vec<_>) = values
                        .each(filters)?
                        .into_iter()
                        .partition(|each| !is_null_extended && Col::used_by([each]).is_subset(&own));
                    conditions.extend(early);
                    steps.extend((!late.is_empty()).then_some(Step::Filter(late)));
                }
                Op::Join(join) => {
                    let keys = join.keys.iter().map(|(left, right)| values.one(left).zip(values.one(right)));
                    let (keys, conditions) = (keys.collect::<Option<_>>()?, values.each(&join.conditions)?);
                    if Side::of(join.kind)[side].null_extended {
                        let passed =
                            values.0.iter().filter(|(column, _)| node.inputs[side].output.contains(column));
                        passed.clone().all(|(_, value)| is_strict(value)).then_some(())?;
                        is_null_extended = true;
                    }
                    let join = Join { keys, conditions, ..join.clone() };
                    steps.push(Step::Join { join, side, other: node.inputs[1 - side].clone() });
                }
                Op::Guard(_) => steps.push(Step::Guard),
                _ => unreachable!("a path has only these"),
            }
        }
        let groups: Vec<_> = aggregate.groups.iter().map(|group| (*group, group.expr())).collect();
        let aggregate = Aggregate { calls: values.named(&aggregate.calls)?, ..aggregate.clone() };
        Some(Region {
            scan: scan.clone(),
            own,
            conditions,
            steps,
            is_null_extended,
            groups: values.named(&groups)?,
            aggregate,
        })
    }

    /// All that the steps and the grouping look at.
    pub fn looked_at(&self) -> Vec<&Expr> {
        self.groups
            .iter()
            .map(|(_, value)| value)
            .chain(self.steps.iter().flat_map(Step::looked_at))
            .collect()
    }
}

impl Step {
    pub fn looked_at(&self) -> Vec<&Expr> {
        match self {
            Step::Filter(conditions) => conditions.iter().collect(),
            Step::Guard => Vec::new(),
            Step::Join { join, .. } => join.exprs().collect(),
        }
    }
}

/// Whether it is NULL wherever all the columns that it uses are. It may say no where it could say yes.
pub fn is_strict(expr: &Expr) -> bool {
    const STRICT: [&str; 14] = [
        "+",
        "-",
        "*",
        "/",
        "%",
        "negate",
        "to_numeric",
        "date_trunc",
        "date_part",
        "exact_date_part",
        "timezone",
        "lower",
        "upper",
        "duration_in_days",
    ];
    match expr {
        Expr::Column(_) => true,
        Expr::Cast(Cast { expr, .. }) | Expr::Not(expr) => is_strict(expr),
        Expr::InList(list) => is_strict(&list.expr),
        Expr::BinaryExpr(binary) => {
            binary.op.returns_null_on_null() && (is_strict(&binary.left) || is_strict(&binary.right))
        }
        Expr::ScalarFunction(call) => STRICT.contains(&call.name()) && call.args.iter().any(is_strict),
        Expr::Case(Case { expr: None, when_then_expr, else_expr: None }) => {
            when_then_expr.iter().all(|(when, then)| is_strict(when) || is_strict(then))
        }
        _ => false,
    }
}

/// The columns that have been computed so far, written out.
#[derive(Default)]
struct Values(Vec<(Col, Expr)>);

impl Values {
    /// None if it is volatile, or would be too large or too deep.
    fn one(&self, expr: &Expr) -> Option<Expr> {
        let value = |column: Col| self.0.iter().find(|(known, _)| *known == column).map(|(_, value)| value);
        let mut nodes = 0;
        let counted = expr.apply(|part| {
            nodes += Col::of(part).and_then(value).map_or(1, size);
            Ok(TreeNodeRecursion::Continue)
        });
        (counted.is_ok() && nodes <= EXPRESSION_NODES_MAX && !expr.is_volatile())
            .then(|| substitute(expr, |column| value(column).cloned().unwrap_or_else(|| column.expr())))
            .filter(|written| depth(written) <= EXPRESSION_DEPTH_MAX)
    }

    fn each(&self, exprs: &[Expr]) -> Option<Vec<Expr>> {
        exprs.iter().map(|expr| self.one(expr)).collect()
    }

    fn named(&self, exprs: &[(Col, Expr)]) -> Option<Vec<(Col, Expr)>> {
        exprs.iter().map(|(column, expr)| Some((*column, self.one(expr)?))).collect()
    }
}

fn size(expr: &Expr) -> usize {
    let mut nodes = 0;
    let _ = expr.apply(|_| {
        nodes += 1;
        Ok(TreeNodeRecursion::Continue)
    });
    nodes
}

fn depth(expr: &Expr) -> usize {
    1 + children(expr).into_iter().map(depth).max().unwrap_or(0)
}

pub fn children(expr: &Expr) -> Vec<&Expr> {
    let mut children = Vec::new();
    let _ = expr.apply_children(|child| {
        children.push(child);
        Ok(TreeNodeRecursion::Continue)
    });
    children
}
