//! `JOIN ... USING` and `NATURAL JOIN`, whose shared columns are merged into one.
//!
//! DataFusion takes one side's column for the merged one, which is wrong where that side is null-extended.
//! Here the merged column is computed and put first. DataFusion resolves a bare name to the first of the
//! columns that a USING join lists, and `*` to the least, so a marker join lists them until binding is over.

use std::collections::HashSet;
use std::ops::ControlFlow;
use std::sync::Arc;

use berth_engine::syntax::folded;
use datafusion::common::tree_node::{Transformed, TransformedResult};
use datafusion::common::{
    Column, DFSchema, JoinConstraint, JoinType, NullEquality, Result, not_impl_err, plan_err,
};
use datafusion::functions::core::coalesce;
use datafusion::logical_expr::planner::{
    PlannedRelation, RelationPlanner, RelationPlannerContext, RelationPlanning,
};
use datafusion::logical_expr::{Expr, Join, LogicalPlan, LogicalPlanBuilder};
use datafusion::sql::sqlparser::ast::{
    self, JoinOperator, Spanned, TableFactor, TableWithJoins, VisitMut, VisitorMut,
};

/// Starts the table name of a merged column. It sorts before any real one.
const MERGED: &str = "\0";

/// Puts brackets round each such join and all that comes before it, which is what [`Merger`] is offered.
pub fn bracket(from: &mut TableWithJoins) {
    for join in std::mem::take(&mut from.joins) {
        let is_merging = sharing(&join).is_some();
        from.joins.push(join);
        if is_merging {
            let inner =
                TableWithJoins { relation: from.relation.clone(), joins: std::mem::take(&mut from.joins) };
            from.relation = TableFactor::NestedJoin { table_with_joins: Box::new(inner), alias: None };
        }
    }
}

/// DataFusion takes a merged column's bare name for ambiguous in WHERE, and anywhere for an outer query's
/// column of that name, so it is written out.
pub fn qualify(select: &mut ast::Select) {
    let mut qualifier = Qualifier::over(&mut select.from);
    if !qualifier.merged.is_empty() {
        let from = std::mem::take(&mut select.from);
        let _ = select.visit(&mut qualifier);
        select.from = from;
        let mut left_bare = BareNames::default();
        let _ = select.visit(&mut left_bare);
        select.from.iter_mut().for_each(|item| left_bare.flag(item));
    }
}

/// The same for ORDER BY, where an output column's alias comes first.
pub fn qualify_order(query: &mut ast::Query) {
    let (ast::SetExpr::Select(select), Some(order)) = (query.body.as_mut(), &mut query.order_by) else {
        return;
    };
    let mut qualifier = Qualifier::over(&mut select.from);
    for item in &select.projection {
        if let ast::SelectItem::ExprWithAlias { alias, .. } = item {
            qualifier.merged.retain(|(column, _)| folded(alias) != *column);
        }
    }
    let _ = order.visit(&mut qualifier);
    let mut left_bare = BareNames::default();
    let _ = order.visit(&mut left_bare);
    select.from.iter_mut().for_each(|item| left_bare.flag(item));
}

/// The names that [`Qualifier`] could not write out, since a subquery's own tables may have them.
#[derive(Default)]
struct BareNames {
    names: HashSet<String>,
    depth: usize,
    /// A subquery in FROM that is not LATERAL cannot see the join.
    is_blind: bool,
}

impl BareNames {
    /// Gives those names a prefix in USING, so that [`Merger`] checks that no outer query would take them.
    fn flag(&self, from: &mut TableWithJoins) {
        let relations = from.joins.iter_mut().map(|join| &mut join.relation);
        for relation in relations.chain([&mut from.relation]) {
            if let TableFactor::NestedJoin { table_with_joins, .. } = relation {
                self.flag(table_with_joins);
            }
        }
        for join in &mut from.joins {
            use JoinOperator::{FullOuter, Inner, Join, Left, LeftOuter, Right, RightOuter};
            let (Join(on) | Inner(on) | Left(on) | LeftOuter(on) | Right(on) | RightOuter(on)
            | FullOuter(on)) = &mut join.join_operator
            else {
                continue;
            };
            let ast::JoinConstraint::Using(names) = on else { continue };
            for name in names {
                if let [ast::ObjectNamePart::Identifier(column)] = &name.0[..]
                    && self.names.contains(&folded(column))
                {
                    *name = vec![ast::Ident::with_quote('"', MERGED), column.clone()].into();
                }
            }
        }
    }
}

impl VisitorMut for BareNames {
    type Break = ();

    fn pre_visit_table_factor(&mut self, factor: &mut TableFactor) -> ControlFlow<()> {
        self.is_blind |= self.depth == 0 && matches!(factor, TableFactor::Derived { lateral: false, .. });
        ControlFlow::Continue(())
    }

    fn pre_visit_query(&mut self, _: &mut ast::Query) -> ControlFlow<()> {
        self.depth += 1;
        ControlFlow::Continue(())
    }

    fn post_visit_query(&mut self, _: &mut ast::Query) -> ControlFlow<()> {
        self.depth -= 1;
        self.is_blind &= self.depth > 0;
        ControlFlow::Continue(())
    }

    fn post_visit_expr(&mut self, expr: &mut ast::Expr) -> ControlFlow<()> {
        if let (ast::Expr::Identifier(name), false) = (&*expr, self.is_blind) {
            self.names.insert(folded(name));
        }
        ControlFlow::Continue(())
    }
}

struct Qualifier {
    /// Column and table. Of two with one name, the later has absorbed the earlier.
    merged: Vec<(String, String)>,
    /// In a subquery the name may be another's.
    depth: usize,
}

impl Qualifier {
    /// Knows the merged columns of a FROM clause, and has written them out in its ON conditions.
    fn over(from: &mut [TableWithJoins]) -> Qualifier {
        let mut qualifier = Qualifier { merged: Vec::new(), depth: 0 };
        for item in from {
            let mut own = Qualifier::within(&mut item.relation);
            for join in &mut item.joins {
                own.merged.extend(Qualifier::within(&mut join.relation).merged);
                if let Some((_, ast::JoinConstraint::Using(names))) = merging(join) {
                    let names = names.iter().filter_map(|name| name.0.last()?.as_ident());
                    own.merged.extend(names.map(|name| (folded(name), table_name(join))));
                } else if !own.merged.is_empty() {
                    let _ = join.join_operator.visit(&mut own);
                }
            }
            qualifier.merged.extend(own.merged);
        }
        qualifier
    }

    fn within(relation: &mut TableFactor) -> Qualifier {
        match relation {
            TableFactor::NestedJoin { table_with_joins, alias: None } => {
                Qualifier::over(std::slice::from_mut(table_with_joins))
            }
            _ => Qualifier::over(&mut []),
        }
    }
}

impl VisitorMut for Qualifier {
    type Break = ();

    fn pre_visit_query(&mut self, _: &mut ast::Query) -> ControlFlow<()> {
        self.depth += 1;
        ControlFlow::Continue(())
    }

    fn post_visit_query(&mut self, _: &mut ast::Query) -> ControlFlow<()> {
        self.depth -= 1;
        ControlFlow::Continue(())
    }

    fn post_visit_expr(&mut self, expr: &mut ast::Expr) -> ControlFlow<()> {
        if let (ast::Expr::Identifier(name), 0) = (&*expr, self.depth)
            && let Some((_, table)) = self.merged.iter().rfind(|(column, _)| *column == folded(name))
        {
            *expr = ast::Expr::CompoundIdentifier(vec![ast::Ident::with_quote('"', table), name.clone()]);
        }
        ControlFlow::Continue(())
    }
}

fn table_name(join: &ast::Join) -> String {
    let start = join.relation.span().start;
    format!("{MERGED}{}:{}", start.line, start.column)
}

pub fn remove_markers(plan: LogicalPlan) -> Result<LogicalPlan> {
    let cleaned = plan.transform_up_with_subqueries(|plan| match plan {
        LogicalPlan::Join(join)
            if join.join_constraint == JoinConstraint::Using && join.right.schema().fields().is_empty() =>
        {
            Ok(Transformed::yes(Arc::unwrap_or_clone(join.left)))
        }
        other => Ok(Transformed::no(other)),
    });
    cleaned.data()
}

/// A LATERAL subquery needs its left side in scope, so that join is left to DataFusion.
fn merging(join: &ast::Join) -> Option<(JoinType, &ast::JoinConstraint)> {
    sharing(join).filter(|_| !matches!(join.relation, TableFactor::Derived { lateral: true, .. }))
}

fn sharing(join: &ast::Join) -> Option<(JoinType, &ast::JoinConstraint)> {
    let (kind, constraint) = match &join.join_operator {
        JoinOperator::Join(constraint) | JoinOperator::Inner(constraint) => (JoinType::Inner, constraint),
        JoinOperator::Left(constraint) | JoinOperator::LeftOuter(constraint) => (JoinType::Left, constraint),
        JoinOperator::Right(constraint) | JoinOperator::RightOuter(constraint) => {
            (JoinType::Right, constraint)
        }
        JoinOperator::FullOuter(constraint) => (JoinType::Full, constraint),
        _ => return None,
    };
    let merges = matches!(constraint, ast::JoinConstraint::Using(_) | ast::JoinConstraint::Natural);
    merges.then_some((kind, constraint))
}

#[derive(Debug)]
pub struct Merger;

impl RelationPlanner for Merger {
    fn plan_relation(
        &self,
        relation: TableFactor,
        context: &mut dyn RelationPlannerContext,
    ) -> Result<RelationPlanning> {
        let (mut before, alias) = match relation {
            TableFactor::NestedJoin { table_with_joins, alias }
                if table_with_joins.joins.last().and_then(merging).is_some() =>
            {
                (table_with_joins, alias)
            }
            other => {
                check_lateral(&other, context)?;
                return Ok(RelationPlanning::Original(Box::new(other)));
            }
        };
        let join = before.joins.pop().expect("the guard saw it");
        let (kind, constraint) = merging(&join).expect("the guard saw it");
        let left = context.plan(TableFactor::NestedJoin { table_with_joins: before, alias: None })?;
        let right = context.plan(join.relation.clone())?;
        let mut names: Vec<String> = match constraint {
            ast::JoinConstraint::Using(names) => names
                .iter()
                .filter_map(|name| name.0.last()?.as_ident())
                .map(|name| context.normalize_ident(name.clone()))
                .collect(),
            _ => left.schema().fields().iter().map(|field| field.name().clone()).collect(),
        };
        if matches!(constraint, ast::JoinConstraint::Natural) {
            let mut seen = HashSet::new();
            names.retain(|name| {
                right.schema().has_column_with_unqualified_name(name) && seen.insert(name.clone())
            });
            // These names are not in the text, so `qualify` cannot have kept them from an outer query.
            for name in &names {
                if is_outer_column(name, context) {
                    return not_impl_err!(
                        "a NATURAL JOIN on \"{name}\", which an outer query also has; write USING"
                    );
                }
            }
        }
        if let ast::JoinConstraint::Using(written) = constraint {
            let mut flagged = written.iter().zip(&names).filter(|(written, _)| written.0.len() > 1);
            if let Some((_, name)) = flagged.find(|(_, name)| is_outer_column(name, context)) {
                return not_impl_err!(
                    "a bare \"{name}\" in a subquery, where both a USING join and an outer query have one; \
                     write its table's name before it"
                );
            }
        }
        let plan = merge(kind, left, right, &names, &table_name(&join))?;
        Ok(RelationPlanning::Planned(Box::new(PlannedRelation::new(plan, alias))))
    }
}

/// Nothing is merged in a LATERAL join, so an outer query would take the bare name of a shared column.
fn check_lateral(relation: &TableFactor, context: &mut dyn RelationPlannerContext) -> Result<()> {
    let TableFactor::NestedJoin { table_with_joins, .. } = relation else { return Ok(()) };
    match table_with_joins.joins.last().and_then(sharing) {
        Some((_, ast::JoinConstraint::Using(names))) => {
            let mut names = names.iter().filter_map(|name| name.0.last()?.as_ident()).map(folded);
            match names.find(|name| is_outer_column(name, context)) {
                Some(name) => {
                    not_impl_err!("JOIN LATERAL USING \"{name}\", which an outer query also has; write ON")
                }
                None => Ok(()),
            }
        }
        Some(_) => not_impl_err!("NATURAL JOIN LATERAL; write ON"),
        None => Ok(()),
    }
}

fn is_outer_column(name: &str, context: &mut dyn RelationPlannerContext) -> bool {
    let bare = ast::Expr::Identifier(ast::Ident::with_quote('"', name));
    matches!(context.sql_expr_to_logical_expr(bare, &DFSchema::empty()), Ok(Expr::OuterReferenceColumn(..)))
}

fn merge(
    kind: JoinType,
    left: LogicalPlan,
    right: LogicalPlan,
    names: &[String],
    table: &str,
) -> Result<LogicalPlan> {
    let table = datafusion::common::TableReference::bare(table);
    let (mut equalities, mut merged) = (Vec::new(), Vec::new());
    for name in names {
        let (a, b) = (visible(left.schema(), name)?, visible(right.schema(), name)?);
        equalities.push(a.clone().eq(b.clone()));
        let value = match kind {
            JoinType::Right => b,
            JoinType::Full => coalesce().call(vec![a, b]),
            _ => a,
        };
        merged.push(value.alias_qualified(Some(table.clone()), name));
    }
    let joined = LogicalPlanBuilder::from(left).join_on(right, kind, equalities)?;
    let mut columns = joined.schema().columns();
    columns.retain(|column| !(is_merged(column) && names.contains(&column.name)));
    let hidden = columns.iter().filter(|column| names.contains(&column.name));
    let on = hidden
        .map(|column| (Column::new(Some(table.clone()), &column.name).into(), column.clone().into()))
        .collect();
    let left =
        Arc::new(joined.project(merged.into_iter().chain(columns.into_iter().map(Expr::Column)))?.build()?);
    if names.is_empty() {
        return Ok(Arc::unwrap_or_clone(left));
    }
    Ok(LogicalPlan::Join(Join {
        schema: left.schema().clone(),
        left,
        right: Arc::new(LogicalPlanBuilder::empty(true).build()?),
        on,
        filter: None,
        join_type: JoinType::Inner,
        join_constraint: JoinConstraint::Using,
        null_equality: NullEquality::NullEqualsNothing,
        null_aware: false,
    }))
}

fn is_merged(column: &Column) -> bool {
    column.relation.as_ref().is_some_and(|table| table.table().starts_with(MERGED))
}

/// What a bare `name` means on one side.
fn visible(schema: &DFSchema, name: &str) -> Result<Expr> {
    match schema.columns_with_unqualified_name(name).as_slice() {
        [only] => Ok(Expr::Column(only.clone())),
        [first, ..] if is_merged(first) => Ok(Expr::Column(first.clone())),
        [] => plan_err!("column \"{name}\" of the USING clause is missing from one side of the join"),
        _ => plan_err!("column \"{name}\" is on one side of the join more than once"),
    }
}
