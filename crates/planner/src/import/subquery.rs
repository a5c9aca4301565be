//! Expressions, and the subqueries that are left in them. Each becomes a join.

use arrow::datatypes::DataType;
use berth_sql::rewrite::{Draw, Lateral, SubqueryCall};
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::common::{JoinType, Result, internal_err, not_impl_err};
use datafusion::functions_aggregate::count::count_udaf;
use datafusion::functions_aggregate::first_last::first_value_udaf;
use datafusion::logical_expr::{Expr, LogicalPlan, ScalarUDFImpl, lit};

use super::decorrelate::{self, Correlated, Decorrelated};
use super::domain::{Outer, is_large, may_fail};
use super::items::{expand_in_place, has_series, is_set, sorted};
use super::{Importer, Relation, Scope};
use crate::tree::{Aggregate, Col, Join, Node, Op, Tree};

/// A subquery's plan, and its call unless DataFusion has left it as it was written.
struct Body<'a> {
    plan: &'a LogicalPlan,
    call: Option<&'a SubqueryCall>,
    /// Whether an aggregate outside it shows the order of its rows.
    is_gathered: bool,
}

impl Body<'_> {
    fn of(call: &SubqueryCall) -> Body<'_> {
        Body { plan: &call.plan, call: Some(call), is_gathered: false }
    }
}

impl Importer<'_> {
    pub(super) fn expr(&mut self, expr: &Expr, scope: &mut Scope) -> Result<Expr> {
        let imported = expr.clone().transform_up(|part| {
            Ok(Transformed::yes(match part {
                Expr::Alias(alias) => *alias.expr,
                Expr::Column(name) => scope.columns[scope.schema.index_of_column(&name)?].expr(),
                Expr::Placeholder(placeholder) => {
                    let number: Option<usize> = placeholder.id[1..].parse().ok();
                    match number.and_then(|number| self.arguments().get(number - 1)) {
                        Some(argument) => argument.expr(),
                        None => return not_impl_err!("a reference to an outer query in this place"),
                    }
                }
                Expr::OuterReferenceColumn(_, name) => {
                    return not_impl_err!("a subquery that refers to {name} from here; write it as a join");
                }
                _ if let Some((name, value)) = Draw::of(&part) => self.draw(name, value, scope)?,
                _ if scope.subqueries.contains_key(&part) => scope.subqueries[&part].clone(),
                _ => match self.subquery(&part, scope)? {
                    Some(value) => scope.subqueries.entry(part).or_insert(value).clone(),
                    None => return Ok(Transformed::no(part)),
                },
            }))
        });
        imported.data()
    }

    /// Filters the scope by a condition that holds a subquery or a draw. `is_copied` if another may hold the same.
    pub(super) fn filter_by_subquery(
        &mut self,
        condition: &Expr,
        is_copied: bool,
        scope: &mut Scope,
    ) -> Result<()> {
        let (test, kind) = match condition {
            Expr::Not(test) => (test.as_ref(), JoinType::LeftAnti),
            test => (test, JoinType::LeftSemi),
        };
        // Another copy of what may differ needs the same answer as a column.
        if let Some((call, arguments)) = SubqueryCall::of(test).filter(|(call, _)| call.is_exists)
            && !(call.may_differ() && is_copied)
        {
            let arguments =
                arguments.iter().map(|argument| self.expr(argument, scope)).collect::<Result<Vec<_>>>()?;
            let inner = self.rows(call, &arguments, scope)?;
            self.attach(scope, kind, None, inner);
        } else {
            let condition = self.expr(condition, scope)?;
            scope.tree = Node::new(Op::Filter(vec![condition]), vec![scope.tree.clone()]);
        }
        Ok(())
    }

    /// Joins the subquery to the scope, and returns its columns.
    pub(super) fn lateral(&mut self, lateral: &Lateral, scope: &mut Scope) -> Result<Vec<Col>> {
        let Some((call, arguments)) = SubqueryCall::of(&lateral.call) else {
            return internal_err!("{} is no subquery", lateral.call);
        };
        let arguments =
            arguments.iter().map(|argument| self.expr(argument, scope)).collect::<Result<Vec<_>>>()?;
        let body = Body { is_gathered: self.is_gathered, ..Body::of(call) };
        let (Relation { tree, columns }, outer) = self.inner(body, &arguments, scope)?;
        let (tree, mut places) = self.apart_from_serials(tree);
        let is_numbered = is_set(&tree) && self.is_gathered;
        if is_set(&tree) && (self.is_order_seen || !has_series(&call.plan)?) {
            let rows = if is_numbered { self.numbered(&scope.tree) } else { scope.tree.clone() };
            if let Some(items) = expand_in_place(&tree, lateral.kind, &rows, &scope.columns) {
                scope.tree = if is_numbered { self.numbered(&items) } else { items };
                return Ok(columns);
            }
        }
        let mut inner = self.decorrelated(&tree, outer, scope)?;
        if is_numbered {
            let (tree, place) = self.with_serial(inner.tree);
            (inner.tree, places) = (tree, vec![place]);
        }
        if places.is_empty() {
            self.attach(scope, lateral.kind, None, inner);
        } else {
            scope.tree = self.numbered(&scope.tree);
            self.attach(scope, lateral.kind, None, inner);
            scope.tree = sorted(scope.tree.unsorted(), [scope.tree.order(), places].concat());
        }
        Ok(columns)
    }

    /// What stands for `expr` once it has been joined to the scope, if it is a subquery.
    fn subquery(&mut self, expr: &Expr, scope: &mut Scope) -> Result<Option<Expr>> {
        Ok(Some(match (SubqueryCall::of(expr), expr) {
            (Some((call, arguments)), _) if call.is_exists => {
                let inner = self.rows(call, arguments, scope)?;
                let mark = self.columns.add("matched", &DataType::Boolean);
                self.attach(scope, JoinType::LeftMark, Some(mark), inner);
                mark.expr()
            }
            (Some((call, arguments)), _) => self.scalar(Body::of(call), arguments, scope)?,
            (_, Expr::ScalarSubquery(subquery)) => {
                self.scalar(Body { plan: &subquery.subquery, call: None, is_gathered: false }, &[], scope)?
            }
            (_, Expr::Exists(_) | Expr::InSubquery(_) | Expr::SetComparison(_)) => {
                return not_impl_err!("this subquery; write it as a join");
            }
            _ => return Ok(None),
        }))
    }

    /// All the subquery's rows, ready to be joined to the scope.
    fn rows(&mut self, call: &SubqueryCall, arguments: &[Expr], scope: &mut Scope) -> Result<Decorrelated> {
        let (relation, outer) = self.inner(Body::of(call), arguments, scope)?;
        self.decorrelated(&relation.tree, outer, scope)
    }

    fn decorrelated(&mut self, tree: &Tree, outer: Outer, scope: &mut Scope) -> Result<Decorrelated> {
        match decorrelate::pull_up(tree, &mut self.correlated(), self.columns) {
            Some(pulled) => Ok(pulled),
            None => self.for_each_value(tree, outer, scope),
        }
    }

    fn scalar(&mut self, body: Body, arguments: &[Expr], scope: &mut Scope) -> Result<Expr> {
        let (Relation { mut tree, columns }, outer) = self.inner(body, arguments, scope)?;
        let mut value = columns[0].expr();
        if !has_one_row(&tree) {
            if arguments.is_empty() {
                tree = Node::new(Op::Limit { skip: 0, fetch: Some(2), early: false }, vec![tree]);
            }
            let calls = [count_udaf().call(vec![lit(1i64)]), first_value_udaf().call(vec![value])];
            let [count, first] = [self.columns.add_for(&calls[0])?, self.columns.add_for(&calls[1])?];
            let aggregate = Aggregate::new(vec![], [count, first].into_iter().zip(calls).collect());
            tree = Node::new(Op::Aggregate(aggregate), vec![tree]);
            // Checked row by row above the join, as a subquery that no row needs is no error.
            value = berth_sql::functions::only_row().call(vec![count.expr(), first.expr()]);
        }
        let correlated = &mut self.correlated();
        if !correlated.contains(&tree) {
            self.attach(scope, JoinType::Inner, None, Decorrelated { tree, conditions: vec![] });
        } else if let Some((row, value)) = under_values(&tree, value.clone(), correlated) {
            self.attach(scope, JoinType::Inner, None, Decorrelated { tree: row, conditions: vec![] });
            return Ok(value);
        } else if let Some((grouped, above)) = decorrelate::group_by_keys(&tree, correlated, self.columns)? {
            // A lookup by a unique key needs no check, which would keep a condition on its value above the join.
            if let (Expr::ScalarFunction(check), Op::Aggregate(by_keys)) = (&value, &grouped.tree.op)
                && grouped.tree.inputs[0]
                    .is_unique_by(&by_keys.groups.iter().copied().collect(), self.columns)
                && self.tables.is_some()
            {
                value = check.args[1].clone();
            }
            self.attach(scope, JoinType::Left, None, grouped);
            value = above.iter().rev().fold(value, |value, step| decorrelate::inline(&value, step));
        } else {
            let inner = self.for_each_value(&tree, outer, scope)?;
            self.attach(scope, JoinType::Left, None, inner);
        }
        Ok(value)
    }

    /// The subquery, in which some columns of the scope stand for its arguments.
    fn inner(
        &mut self,
        Body { plan, call, is_gathered }: Body,
        arguments: &[Expr],
        scope: &mut Scope,
    ) -> Result<(Relation, Outer)> {
        if let Some(call) = call.filter(|call| call.may_differ()) {
            self.note_evaluated(call.name())?;
        }
        // The subquery's domain would share a series, and so mix it.
        if self.is_gathered && !arguments.is_empty() && !scope.tree.is_repeatable(self.columns) {
            scope.tree = self.numbered_if_set(scope.tree.clone());
        }
        let mut columns = Vec::new();
        for argument in arguments {
            if !Col::used_by([argument])
                .iter()
                .all(|used| scope.tree.output.contains(used) || self.arguments().contains(used))
            {
                return not_impl_err!("a subquery in an outer join's ON that refers to both of its sides");
            }
            columns.push(match Col::of(argument).filter(|column| scope.tree.output.contains(column)) {
                Some(column) => column,
                None => {
                    let column = self.columns.add_for(argument)?;
                    scope.tree = Node::compute(scope.tree.clone(), vec![(column, argument.clone())]);
                    column
                }
            });
        }
        let may_fail = self.outer.first().map_or_else(|| may_fail(plan), |outermost| outermost.may_fail);
        let is_for_each_row = call.is_some_and(|call| call.is_volatile) && !arguments.is_empty();
        let row = is_for_each_row.then(|| self.tell_rows_apart(scope)).transpose()?;
        self.outer.push(Outer::new(scope.tree.clone(), columns, row, may_fail));
        let is_gathered = std::mem::replace(&mut self.is_gathered, is_gathered);
        let lists = std::mem::take(&mut self.lists);
        let relation = self.relation(plan);
        (self.is_gathered, self.lists) = (is_gathered, lists);
        let outer = self.outer.pop().expect("it was pushed above");
        scope.tree = outer.rows.clone();
        Ok((relation?, outer))
    }

    /// The outer columns that the placeholders stand for here.
    fn arguments(&self) -> &[Col] {
        self.outer.last().map_or(&[], |outer| &outer.placeholders)
    }

    /// For a subquery that has just been imported.
    fn correlated(&self) -> Correlated {
        let with_queries = self.outer.iter().flat_map(|outer| outer.with_queries.values());
        Correlated::apart_from(with_queries.map(|with| &with.tree))
    }

    fn for_each_value(&mut self, tree: &Tree, mut outer: Outer, scope: &mut Scope) -> Result<Decorrelated> {
        let domain = outer.domain(&mut self.outer, is_large(tree) && !outer.may_fail, self.columns)?;
        scope.tree = outer.rows;
        decorrelate::for_each_value(tree, domain, self.correlated(), self.columns)
    }

    fn attach(&mut self, scope: &mut Scope, kind: JoinType, mark: Option<Col>, inner: Decorrelated) {
        let join = Join::new(kind, mark, inner.conditions, &scope.tree, &inner.tree);
        scope.tree = self.joined(join, scope.tree.clone(), inner.tree, true);
    }
}

/// If only the values at its top name outer columns: the tree below those, and `value` with them written out.
fn under_values(tree: &Tree, value: Expr, correlated: &mut Correlated) -> Option<(Tree, Expr)> {
    match &tree.op {
        _ if !correlated.contains(tree) => Some((tree.clone(), value)),
        Op::Compute(values) if !values.iter().any(|(_, value)| value.is_volatile()) => {
            under_values(&tree.inputs[0], decorrelate::inline(&value, values), correlated)
        }
        _ => None,
    }
}

fn has_one_row(tree: &Node) -> bool {
    match &tree.op {
        Op::Aggregate(aggregate) => aggregate.keys().is_empty(),
        Op::Compute(_) => has_one_row(&tree.inputs[0]),
        _ => false,
    }
}
