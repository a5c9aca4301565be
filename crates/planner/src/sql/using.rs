//! `JOIN ... USING` and `NATURAL JOIN`, whose shared columns are merged into one.
//!
//! DataFusion takes one side's column for the merged one, which is wrong where that side is null-extended.
//! Here the merged column is computed and put first. DataFusion resolves a bare name to the first of the
//! columns that a USING join lists, and `*` to the least, so a marker join lists them until binding is over.

use std::ops::ControlFlow;
use std::sync::Arc;

use berth_engine::syntax::folded;
use datafusion::common::tree_node::{Transformed, TransformedResult};
use datafusion::common::{
    Column, DFSchema, JoinConstraint, JoinType, NullEquality, Result, not_impl_err, plan_err,
};
use datafusion::functions::core::coalesce;
use datafusion::logical_expr::planner::{
    ExprPlanner, PlannedRelation, PlannerResult, RawBinaryExpr, RelationPlanner, RelationPlannerContext,
    RelationPlanning,
};
use datafusion::logical_expr::{Expr, Join, LogicalPlan, LogicalPlanBuilder};
use datafusion::sql::sqlparser::ast::{
    self, JoinOperator, Spanned, TableFactor, TableWithJoins, VisitMut, VisitorMut,
};

/// Starts the table name of a merged column. It sorts before any real one.
const MERGED: &str = "\0";
/// Operators that no statement can spell, between a bare name and the merged column that it may stand for.
const OR_MERGED: &str = "or merged";
const OR_MERGED_FURTHER_OUT: &str = "or merged further out";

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
}

#[derive(Default)]
struct Qualifier {
    /// Column and table. Of two with one name, the later has absorbed the earlier.
    merged: Vec<(String, String)>,
    /// Of subqueries, in which the name may be another's.
    depth: usize,
}

impl Qualifier {
    /// Knows the merged columns of a FROM clause, and has written them out in its ON conditions and LATERALs.
    fn over(from: &mut [TableWithJoins]) -> Qualifier {
        let mut all = Qualifier::default();
        for item in from {
            let mut own = Qualifier::within(&mut item.relation);
            all.in_lateral(&mut item.relation);
            for join in &mut item.joins {
                own.in_lateral(&mut join.relation);
                all.in_lateral(&mut join.relation);
                own.merged.extend(Qualifier::within(&mut join.relation).merged);
                if let Some((_, ast::JoinConstraint::Using(names))) = merging(join) {
                    own.merged.extend(folded_names(names).map(|name| (name, table_name(join))));
                } else if !own.merged.is_empty() {
                    let _ = join.join_operator.visit(&mut own);
                }
            }
            all.merged.extend(own.merged);
        }
        all
    }

    fn within(relation: &mut TableFactor) -> Qualifier {
        match relation {
            TableFactor::NestedJoin { table_with_joins, alias: None } => {
                Qualifier::over(std::slice::from_mut(table_with_joins))
            }
            _ => Qualifier::default(),
        }
    }

    fn in_lateral(&mut self, relation: &mut TableFactor) {
        if matches!(relation, TableFactor::Derived { lateral: true, .. }) && !self.merged.is_empty() {
            let _ = relation.visit(self);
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
        if let ast::Expr::Identifier(name) = &*expr
            && let Some((_, table)) = self.merged.iter().rfind(|(column, _)| *column == folded(name))
        {
            let merged =
                ast::Expr::CompoundIdentifier(vec![ast::Ident::with_quote('"', table), name.clone()]);
            let either = |operator: &str| {
                let op = ast::BinaryOperator::Custom(operator.into());
                let (left, right) = (Box::new(expr.clone()), Box::new(merged.clone()));
                ast::Expr::Nested(Box::new(ast::Expr::BinaryOp { left, op, right }))
            };
            *expr = match self.depth {
                0 => merged,
                1 => either(OR_MERGED),
                _ => either(OR_MERGED_FURTHER_OUT),
            };
        }
        ControlFlow::Continue(())
    }
}

/// Chooses between a bare name in a subquery and the merged column. Only the binder knows the subquery's columns.
impl ExprPlanner for Merger {
    fn plan_binary_op(&self, raw: RawBinaryExpr, schema: &DFSchema) -> Result<PlannerResult<RawBinaryExpr>> {
        let is_far = match &raw.op {
            ast::BinaryOperator::Custom(operator) if operator == OR_MERGED => false,
            ast::BinaryOperator::Custom(operator) if operator == OR_MERGED_FURTHER_OUT => true,
            _ => return Ok(PlannerResult::Original(raw)),
        };
        Ok(PlannerResult::Planned(match &raw.left {
            Expr::Column(own) if schema.has_column_with_unqualified_name(&own.name) => raw.left,
            Expr::OuterReferenceColumn(_, nearer) if is_merged(nearer) => raw.left,
            // The binder passes over the join, so this may be from either side of it.
            Expr::OuterReferenceColumn(_, Column { name, .. }) if is_far => {
                return not_impl_err!(
                    "a bare \"{name}\" in a nested subquery, where both a USING join and another query around it \
                     have one; write its table's name before it"
                );
            }
            _ => raw.right,
        }))
    }
}

fn folded_names(names: &[ast::ObjectName]) -> impl Iterator<Item = String> {
    names.iter().filter_map(|name| name.0.last()?.as_ident()).map(folded)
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
        let names = match constraint {
            ast::JoinConstraint::Using(names) => folded_names(names).collect(),
            _ => common_names(left.schema(), right.schema(), context)?,
        };
        let plan = merge(kind, left, right, &names, &table_name(&join))?;
        Ok(RelationPlanning::Planned(Box::new(PlannedRelation::new(plan, alias))))
    }
}

/// Those of a NATURAL JOIN. They are not in the text, so [`qualify`] cannot have kept them from an outer query.
fn common_names(
    left: &DFSchema,
    right: &DFSchema,
    context: &mut dyn RelationPlannerContext,
) -> Result<Vec<String>> {
    let mut names: Vec<String> = Vec::new();
    for name in left.fields().iter().map(|field| field.name()) {
        if !right.has_column_with_unqualified_name(name) || names.contains(name) {
            continue;
        }
        if is_outer_column(name, context) {
            return not_impl_err!("a NATURAL JOIN on \"{name}\", which an outer query also has; write USING");
        }
        names.push(name.clone());
    }
    Ok(names)
}

/// Nothing is merged in a LATERAL join, so an outer query would take the bare name of a shared column.
fn check_lateral(relation: &TableFactor, context: &mut dyn RelationPlannerContext) -> Result<()> {
    let TableFactor::NestedJoin { table_with_joins, .. } = relation else { return Ok(()) };
    match table_with_joins.joins.last().and_then(sharing) {
        Some((_, ast::JoinConstraint::Using(names))) => {
            match folded_names(names).find(|name| is_outer_column(name, context)) {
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
