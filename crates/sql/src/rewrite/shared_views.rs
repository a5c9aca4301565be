//! Narrows a shared view to the rows and columns that some use of it wants.
//!
//! A view that is read once gets those from the optimiser. Without this, one that is read twice would scan its tables
//! whole, and fail on a row or in a column that the query leaves out.

use std::collections::{BTreeMap, HashMap, HashSet};

use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{Column, DFSchema, Result, ScalarValue};
use datafusion::logical_expr::utils::{conjunction, disjunction, split_conjunction};
use datafusion::logical_expr::{Expr, LogicalPlan, LogicalPlanBuilder, Operator, lit};

use super::{SharedRef, SubqueryCall};
use crate::bounds::needs_bound;
use crate::failure::SLOT;

/// What one reader wants of a plan. Columns go by their positions.
struct Wanted {
    columns: HashSet<usize>,
    /// Each names its column alone, and fails for no row that its reader would not have tested.
    conditions: BTreeMap<usize, Vec<Expr>>,
}

/// For each shared query, by its index.
type Uses = HashMap<usize, Vec<Wanted>>;

/// All the plans are optimised. `views` are indexes of `shared`.
pub fn narrow(
    plan: &LogicalPlan,
    shared: &mut [LogicalPlan],
    views: &[usize],
    optimise: &dyn Fn(LogicalPlan) -> Result<LogicalPlan>,
) -> Result<()> {
    if views.is_empty() {
        return Ok(());
    }
    let mut uses = Uses::new();
    find_uses(plan, Wanted::all(plan), &mut uses)?;
    // Only later ones read it, so all its uses are known by its turn.
    for (index, query) in shared.iter_mut().enumerate().rev() {
        let Some(own) = uses.remove(&index) else { continue };
        if views.contains(&index) {
            *query = optimise(narrowed(query.clone(), &own)?)?;
        }
        find_uses(query, Wanted::all(query), &mut uses)?;
    }
    Ok(())
}

/// The view keeps its columns, but those that nobody wants are NULL.
fn narrowed(view: LogicalPlan, uses: &[Wanted]) -> Result<LogicalPlan> {
    let schema = view.schema().clone();
    // A condition for each column, since some columns let theirs further down than others.
    let of_any_use = |position: &usize| {
        let mut each = Vec::new();
        for wanted in uses {
            let own = conjunction(wanted.conditions.get(position)?.iter().cloned())?;
            let own = own.transform_up(|part| match part {
                Expr::Column(_) => Ok(Transformed::yes(schema.qualified_field(*position).into())),
                other => Ok(Transformed::no(other)),
            });
            let own = own.ok()?.data;
            if !each.contains(&own) {
                each.push(own);
            }
        }
        disjunction(each)
    };
    let mut rows = LogicalPlanBuilder::from(view);
    if let Some(condition) = conjunction(uses[0].conditions.keys().filter_map(of_any_use)) {
        rows = rows.filter(condition)?;
    }
    let outputs = schema.iter().enumerate().map(|(position, (table, field))| {
        match ScalarValue::try_from(field.data_type()) {
            Ok(null) if !uses.iter().any(|wanted| wanted.columns.contains(&position)) => {
                lit(null).alias_qualified(table.cloned(), field.name())
            }
            _ => Expr::from((table, field)),
        }
    });
    rows.project(outputs)?.build()
}

fn find_uses(plan: &LogicalPlan, wanted: Wanted, uses: &mut Uses) -> Result<()> {
    if let Some(reference) = SharedRef::of(plan) {
        uses.entry(reference.index).or_default().push(wanted);
        return Ok(());
    }
    let (mut named, mut has_subquery) = (HashSet::new(), false);
    plan.apply_expressions(|expr| {
        expr.apply(|part| {
            if let Expr::Column(column) = part {
                named.insert(column.clone());
            } else if let Some((call, _)) = SubqueryCall::of(part) {
                find_uses(&call.plan, Wanted::all(&call.plan), uses)?;
            }
            Ok(TreeNodeRecursion::Continue)
        })
    })?;
    plan.apply_subqueries(|subquery| {
        has_subquery = true;
        find_uses(subquery, Wanted::all(subquery), uses).map(|()| TreeNodeRecursion::Continue)
    })?;
    let passed_on = wanted.columns.iter().map(|position| plan.schema().qualified_field(*position).into());
    match plan {
        LogicalPlan::Projection(_) | LogicalPlan::Aggregate(_) => {}
        _ => named.extend(passed_on),
    }
    for input in plan.inputs() {
        let schema = input.schema();
        let mut below = Wanted::all(input);
        match plan {
            LogicalPlan::SubqueryAlias(_) => below.columns = wanted.columns.clone(),
            // One that is not hidden names outer columns inside itself.
            _ if has_subquery => {}
            LogicalPlan::Projection(_)
            | LogicalPlan::Aggregate(_)
            | LogicalPlan::Filter(_)
            | LogicalPlan::Join(_)
            | LogicalPlan::Window(_)
            | LogicalPlan::Sort(_)
            | LogicalPlan::Limit(_) => {
                below.columns = named.iter().flat_map(|column| positions(schema, column)).collect();
            }
            _ => {}
        }
        let conditions = match plan {
            LogicalPlan::Filter(filter) => split_conjunction(&filter.predicate),
            // The optimiser drops columns between a filter and its input.
            LogicalPlan::Projection(list) => (wanted.conditions.iter())
                .filter(|(position, _)| matches!(list.expr[**position], Expr::Column(_)))
                .flat_map(|(_, conditions)| conditions)
                .collect(),
            _ => Vec::new(),
        };
        for condition in conditions {
            if let Some(position) = compared_column(condition, schema) {
                below.conditions.entry(position).or_default().push(condition.clone());
            }
        }
        find_uses(input, below, uses)?;
    }
    Ok(())
}

impl Wanted {
    fn all(plan: &LogicalPlan) -> Wanted {
        Wanted { columns: (0..plan.schema().fields().len()).collect(), conditions: BTreeMap::new() }
    }
}

/// Of all that the name could mean.
fn positions<'a>(schema: &'a DFSchema, column: &'a Column) -> impl Iterator<Item = usize> + 'a {
    let fields = schema.iter().enumerate();
    fields.filter_map(|(position, (table, field))| {
        let is_other_table = table.zip(column.relation.as_ref()).is_some_and(|(a, b)| !a.resolved_eq(b));
        (*field.name() == column.name && !is_other_table).then_some(position)
    })
}

/// Its position, if the condition only compares one column with constants.
fn compared_column(condition: &Expr, schema: &DFSchema) -> Option<usize> {
    use Operator::*;
    let is_other = |part: &Expr| {
        Ok(match part {
            Expr::BinaryExpr(pair) => !matches!(pair.op, And | Or | Eq | NotEq | Lt | LtEq | Gt | GtEq),
            Expr::Column(_) | Expr::Literal(..) | Expr::InList(_) | Expr::Not(_) => false,
            Expr::IsNull(_) | Expr::IsNotNull(_) => false,
            // A shape's slot stands for a comparison or for a LIKE, so its template must narrow as either would.
            Expr::Like(like) => like.pattern.as_literal().is_none() || needs_bound(part),
            Expr::ScalarFunction(call) => !call.name().starts_with(SLOT),
            _ => true,
        })
    };
    let columns = Vec::from_iter(condition.column_refs());
    let ([column], Ok(false)) = (&columns[..], condition.exists(is_other)) else { return None };
    schema.maybe_index_of_column(column)
}
