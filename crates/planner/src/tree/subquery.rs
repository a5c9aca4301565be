//! Expressions, and the subqueries that DataFusion has left in them. Each becomes a join.

use arrow::datatypes::DataType;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::common::{JoinType, Result, not_impl_err};
use datafusion::functions_aggregate::count::count_udaf;
use datafusion::functions_aggregate::first_last::first_value_udaf;
use datafusion::logical_expr::{Expr, Subquery, lit};

use super::import::{Importer, Relation, Scope};
use super::{Aggregate, Col, ColSet, Join, Node, Op, Tree};

impl Importer<'_> {
    pub(super) fn has_subquery(expr: &Expr) -> bool {
        let is_one =
            |part: &Expr| matches!(part, Expr::ScalarSubquery(_) | Expr::Exists(_) | Expr::InSubquery(_));
        expr.exists(|part| Ok(is_one(part))).unwrap_or(true)
    }

    pub(super) fn expr(&mut self, expr: &Expr, scope: &mut Scope) -> Result<Expr> {
        let imported = expr.clone().transform_up(|part| {
            Ok(Transformed::yes(match part {
                Expr::Alias(alias) => *alias.expr,
                Expr::Column(name) => scope.columns[scope.schema.index_of_column(&name)?].expr(),
                Expr::OuterReferenceColumn(_, name) => {
                    let mut scopes = self.outer.iter().rev();
                    match scopes
                        .find_map(|(schema, columns)| Some(columns[schema.maybe_index_of_column(&name)?]))
                    {
                        Some(column) => column.expr(),
                        None => {
                            return not_impl_err!(
                                "a subquery that refers to {name} from here; write it as a join"
                            );
                        }
                    }
                }
                Expr::ScalarSubquery(_) | Expr::Exists(_) | Expr::InSubquery(_) => {
                    match scope.subqueries.get(&part) {
                        Some(value) => value.clone(),
                        None => {
                            let value = self.subquery(&part, scope)?;
                            scope.subqueries.insert(part, value.clone());
                            value
                        }
                    }
                }
                Expr::SetComparison(_) => return not_impl_err!("ANY or ALL over a subquery in this place"),
                other => return Ok(Transformed::no(other)),
            }))
        });
        imported.data()
    }

    /// `IN` here is only ever true or false: `sql::membership` has dealt with NULLs.
    fn subquery(&mut self, expr: &Expr, scope: &mut Scope) -> Result<Expr> {
        let (subquery, tested, negated) = match expr {
            Expr::Exists(exists) => (&exists.subquery, None, exists.negated),
            Expr::InSubquery(among) => (&among.subquery, Some(among.expr.as_ref().clone()), among.negated),
            Expr::ScalarSubquery(subquery) => return self.scalar(subquery, scope),
            _ => unreachable!("{expr} is no subquery"),
        };
        let (Relation { tree, columns }, mut conditions) = self.inner(subquery, scope)?;
        conditions.extend(tested.map(|tested| tested.eq(columns[0].expr())));
        let mark = self.columns.add("matched", &DataType::Boolean);
        let join = Join::new(JoinType::LeftMark, Some(mark), conditions, &scope.tree, &tree);
        if !join.uses().iter().all(|used| scope.tree.output.contains(used) || tree.output.contains(used)) {
            return not_impl_err!("this subquery in an ON clause, or nested in another that it refers past");
        }
        scope.tree = Node::new(Op::Join(join), vec![scope.tree.clone(), tree]);
        Ok(if negated { !mark.expr() } else { mark.expr() })
    }

    fn scalar(&mut self, subquery: &Subquery, scope: &mut Scope) -> Result<Expr> {
        let (Relation { mut tree, columns }, correlations) = self.inner(subquery, scope)?;
        if !correlations.is_empty() {
            return not_impl_err!("this correlated scalar subquery; write it as a join");
        }
        let mut value = columns[0].expr();
        if !has_one_row(&tree) {
            let two = Node::new(Op::Limit { skip: 0, fetch: Some(2), early: false }, vec![tree]);
            let calls = [count_udaf().call(vec![lit(1i64)]), first_value_udaf().call(vec![value])];
            let [count, first] = [self.columns.add_for(&calls[0])?, self.columns.add_for(&calls[1])?];
            let aggregate = Aggregate::new(vec![], [count, first].into_iter().zip(calls).collect());
            tree = Node::new(Op::Aggregate(aggregate), vec![two]);
            // Checked row by row above the join, as a subquery that no row needs is no error.
            value = berth_engine::only_row().call(vec![count.expr(), first.expr()]);
        }
        let join = Join::new(JoinType::Inner, None, vec![], &scope.tree, &tree);
        scope.tree = Node::new(Op::Join(join), vec![scope.tree.clone(), tree]);
        Ok(value)
    }

    /// The subquery without its correlated conditions, and those.
    fn inner(&mut self, subquery: &Subquery, scope: &Scope) -> Result<(Relation, Vec<Expr>)> {
        self.outer.push((scope.schema.clone(), scope.columns.clone()));
        let relation = self.relation(&subquery.subquery);
        self.outer.pop();
        let Relation { tree, columns } = relation?;
        let mut conditions = Vec::new();
        let tree = pull_up(&tree, &mut conditions)?;
        Ok((Relation { tree, columns }, conditions))
    }
}

fn has_one_row(tree: &Node) -> bool {
    match &tree.op {
        Op::Aggregate(aggregate) => aggregate.keys().is_empty(),
        Op::Compute(_) => has_one_row(&tree.inputs[0]),
        _ => false,
    }
}

/// Takes out the conditions that name columns from outside, where that changes nothing.
fn pull_up(tree: &Tree, pulled: &mut Vec<Expr>) -> Result<Tree> {
    if !is_correlated(tree) {
        return Ok(tree.clone());
    }
    let inputs = tree.inputs.iter().map(|input| pull_up(input, pulled)).collect::<Result<Vec<_>>>()?;
    let own = provided(&inputs);
    let mut keep_own = |conditions: Vec<Expr>| {
        let (kept, outer): (Vec<_>, Vec<_>) =
            conditions.into_iter().partition(|condition| Col::used_by([condition]).is_subset(&own));
        pulled.extend(outer);
        kept
    };
    match &tree.op {
        Op::Filter(conditions) => match keep_own(conditions.clone()) {
            kept if kept.is_empty() => Ok(inputs[0].clone()),
            kept => Ok(Node::new(Op::Filter(kept), inputs)),
        },
        Op::Join(join) if join.kind == JoinType::Inner => {
            let join = Join::new(join.kind, None, keep_own(join.all_conditions()), &inputs[0], &inputs[1]);
            Ok(Node::new(Op::Join(join), inputs))
        }
        Op::Compute(_) if uses(&tree.op).is_subset(&own) => Ok(Node::new(tree.op.clone(), inputs)),
        _ => not_impl_err!("this correlated subquery; write it as a join"),
    }
}

fn is_correlated(tree: &Node) -> bool {
    !uses(&tree.op).is_subset(&provided(&tree.inputs)) || tree.inputs.iter().any(|input| is_correlated(input))
}

fn provided(inputs: &[Tree]) -> ColSet {
    inputs.iter().flat_map(|input| input.output.iter().copied()).collect()
}

/// The columns in an operator's expressions, which are the only place where an outer one can be.
fn uses(op: &Op) -> ColSet {
    match op {
        Op::Filter(conditions) => Col::used_by(conditions),
        Op::Join(join) => join.uses(),
        Op::Compute(calls)
        | Op::Aggregate(Aggregate { calls, .. })
        | Op::Window(super::Window { calls, .. }) => Col::used_by(calls.iter().map(|(_, call)| call)),
        _ => ColSet::new(),
    }
}
