//! What a relation says, beyond what DataFusion reads of it.

use std::sync::Arc;

use arrow::datatypes::{DataType, Field};
use berth_binder::bind::Given;
use berth_binder::functions::{self, Value};
use berth_sql::session::SESSION;
use berth_sql::source::Source;
use berth_types::Textual;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{
    Column, DFSchema, JoinType, NullEquality, Result, ScalarValue, TableReference, not_impl_err, plan_err,
};
use datafusion::execution::FunctionRegistry;
use datafusion::logical_expr::utils::conjunction;
use datafusion::logical_expr::{
    Expr, ExprSchemable, LogicalPlan, LogicalPlanBuilder, Operator, Projection,
    binary_expr, cast, ident, lit,
};
use datafusion_substrait::logical_plan::consumer::{
    SubstraitConsumer, from_join_rel, from_read_rel, from_substrait_named_struct,
};
use datafusion_substrait::substrait::proto::expression::RexType;
use datafusion_substrait::substrait::proto::extensions::AdvancedExtension;
use datafusion_substrait::substrait::proto::read_rel::{NamedTable, ReadType, VirtualTable};
use datafusion_substrait::substrait::proto::rel::RelType;
use datafusion_substrait::substrait::proto::{JoinRel, ProjectRel, ReadRel, Rel};

use super::Consumer;
use super::expressions::check_literal;

/// An extension's optimisations may be ignored, but not its enhancement.
pub fn check_extension(extension: &Option<AdvancedExtension>) -> Result<()> {
    match extension.as_ref().and_then(|extension| extension.enhancement.as_ref()) {
        Some(enhancement) => not_impl_err!("the enhancement {}", enhancement.type_url),
        None => Ok(()),
    }
}

pub fn check(relation: &Rel) -> Result<()> {
    let (common, extension) = match &relation.rel_type {
        Some(RelType::Read(it)) => (&it.common, &it.advanced_extension),
        Some(RelType::Filter(it)) => (&it.common, &it.advanced_extension),
        Some(RelType::Fetch(it)) => (&it.common, &it.advanced_extension),
        Some(RelType::Aggregate(it)) => (&it.common, &it.advanced_extension),
        Some(RelType::Sort(it)) => (&it.common, &it.advanced_extension),
        Some(RelType::Join(it)) => (&it.common, &it.advanced_extension),
        Some(RelType::Project(it)) => (&it.common, &it.advanced_extension),
        Some(RelType::Set(it)) => (&it.common, &it.advanced_extension),
        Some(RelType::Cross(it)) => (&it.common, &it.advanced_extension),
        Some(RelType::Exchange(_)) => return not_impl_err!("an exchange in a body; end the fragment there"),
        _ => return not_impl_err!("this kind of relation"),
    };
    check_extension(extension)?;
    common.iter().try_for_each(|common| check_extension(&common.advanced_extension))
}

/// Its `best_effort_filter` may be ignored.
pub async fn read(consumer: &Consumer, read: &ReadRel) -> Result<LogicalPlan> {
    let Some(declared) = &read.base_schema else { return plan_err!("a read has no base schema") };
    let declared = from_substrait_named_struct(consumer, declared)?;
    let rows = match &read.read_type {
        Some(ReadType::NamedTable(table)) => named(consumer, table, &declared)?,
        Some(ReadType::VirtualTable(table)) => {
            check_rows(table)?;
            from_read_rel(consumer, read).await?.into()
        }
        _ => return not_impl_err!("a read of files, or of anything but a named or a virtual table"),
    };
    // DataFusion knows columns by name, and would take a table for its namesake.
    let mut rows = rows.alias(format!("read{}", consumer.number()))?;
    if let Some(filter) = &read.filter {
        let condition = consumer.consume_expression(filter, rows.schema()).await?;
        rows = rows.filter(condition)?;
    }
    let Some(mask) = read.projection.as_ref().and_then(|mask| mask.select.as_ref()) else {
        return rows.build();
    };
    let columns = rows.schema().columns();
    let kept = mask.struct_items.iter().map(|item| match columns.get(item.field as usize) {
        _ if item.child.is_some() => not_impl_err!("a read of a part of a column"),
        Some(column) => Ok(Expr::Column(column.clone())),
        None => plan_err!("its Substrait reads field {} of {}", item.field, columns.len()),
    });
    rows.project(kept.collect::<Result<Vec<_>>>()?)?.build()
}

#[expect(deprecated)]
fn check_rows(table: &VirtualTable) -> Result<()> {
    if !table.values.is_empty() && !table.expressions.is_empty() {
        return not_impl_err!("a virtual table with both values and expressions");
    }
    table.values.iter().flat_map(|row| &row.fields).try_for_each(check_literal)?;
    table.expressions.iter().flat_map(|row| &row.fields).try_for_each(|value| match &value.rex_type {
        Some(RexType::Literal(literal)) => check_literal(literal),
        _ => Ok(()),
    })
}

fn named(consumer: &Consumer, table: &NamedTable, declared: &DFSchema) -> Result<LogicalPlanBuilder> {
    check_extension(&table.advanced_extension)?;
    let name = match &table.names[..] {
        [table] => TableReference::bare(&**table),
        [schema, table] => TableReference::partial(&**schema, &**table),
        [catalog, schema, table] => TableReference::full(&**catalog, &**schema, &**table),
        names => return not_impl_err!("a table's name in {} parts", names.len()),
    };
    let given @ Given { source, .. } = consumer.source(&name)?;
    if let Some(Source { state, .. }) = source.downcast_ref()
        && (state.table.view.is_some() || state.table.plain_view.is_some())
    {
        return not_impl_err!("the view {name} in Substrait; read it in a fragment whose body is SQL");
    }
    let columns = declared.fields().iter().map(|field| column(given, &name, field));
    let columns = columns.collect::<Result<Vec<_>>>()?;
    LogicalPlanBuilder::scan(name, source.clone(), None)?.project(columns)
}

/// The column that a read has `declared`, if it is of that type.
fn column(Given { source, columns }: &Given, table: &TableReference, declared: &Field) -> Result<Expr> {
    let (name, schema) = (declared.name(), source.schema());
    let found = match source.downcast_ref() {
        Some(Source { state, .. }) => {
            state.table.position(name).map(|at| (at, state.table.columns[at].textual))
        }
        None => schema.index_of(name).ok().map(|at| (at, None)),
    };
    let Some((position, textual)) = found else {
        let missing = berth_types::Code::UndefinedColumn.error(format!("{table} has no column \"{name}\""));
        return Err(berth_sql::error::wrap(missing));
    };
    let (stored, wanted) = (schema.field(position), declared.data_type());
    if stored.is_nullable() && !declared.is_nullable() {
        return plan_err!("column \"{name}\" of {table} is nullable, but is read as if it were not");
    }
    // The texts of intervals, arrays and numerics do not compare as their values do.
    let as_text = |kind: &Textual| {
        wanted.is_string()
            && !matches!(kind, Textual::Interval | Textual::Array(_))
            && kind.zeros_max().is_none()
    };
    let typed = textual.filter(|kind| !as_text(kind)).map(Textual::arrow);
    let kind = typed.as_ref().unwrap_or(stored.data_type());
    let are_intervals = matches!((kind, wanted), (DataType::Interval(_), DataType::Interval(_)));
    if !are_intervals && !DFSchema::datatype_is_logically_equal(kind, wanted) {
        return not_impl_err!("a read of column \"{name}\" of {table} as {wanted}, when it is {kind}");
    }
    let value = Expr::Column(Column::new(Some(table.clone()), name));
    let expr = match typed {
        Some(_) => SESSION.udf("stored_as")?.call(vec![value, cast(lit(ScalarValue::Null), kind.clone())]),
        None => value,
    };
    // A `bpchar` loses its last spaces, as a `CHAR(n)` has, since from here on it is compared as text.
    Ok(functions::key(Value { expr, of: columns[position].1, form: kind.clone() })?.expr.alias(name))
}

/// Its keys become conditions again, as in SQL. A join whose keys let NULLs match would pass for a set operation.
pub async fn join(consumer: &Consumer, join: &JoinRel) -> Result<LogicalPlan> {
    let mut plan = from_join_rel(consumer, join).await?;
    let LogicalPlan::Join(join) = &mut plan else { return Ok(plan) };
    let equal = match std::mem::replace(&mut join.null_equality, NullEquality::NullEqualsNothing) {
        NullEquality::NullEqualsNothing => Operator::Eq,
        NullEquality::NullEqualsNull => Operator::IsNotDistinctFrom,
    };
    let keys = join.on.drain(..).map(|(left, right)| binary_expr(left, equal, right));
    join.filter = conjunction(keys.chain(join.filter.take()));
    if matches!(join.join_type, JoinType::LeftMark | JoinType::RightMark)
        && !consumer.is_from_datafusion
        && let Some(condition) = &join.filter
        && condition.nullable(&join.left.schema().join(join.right.schema())?)?
    {
        return not_impl_err!("a mark join whose condition may be NULL; use a subquery");
    }
    Ok(plan)
}

/// Its input's columns, and then its expressions.
pub async fn project(consumer: &Consumer, relation: &ProjectRel) -> Result<LogicalPlan> {
    let Some(input) = &relation.input else { return plan_err!("a project has no input") };
    let input = consumer.consume_rel(input).await?;
    let mut values = Vec::from_iter(input.schema().columns().into_iter().map(Expr::Column));
    let mut windows = Vec::new();
    for expression in &relation.expressions {
        let value = consumer.consume_expression(expression, input.schema()).await?.transform_down(|part| {
            if !matches!(part, Expr::WindowFunction(_)) {
                return Ok(Transformed::no(part));
            }
            let name = consumer.new_name("window");
            windows.push(part.alias(&name));
            Ok(Transformed::yes(ident(name)))
        })?;
        values.push(match value.data {
            Expr::Column(column) => consumer.renamed(column.into()),
            computed => computed.alias(consumer.new_name("value")),
        });
    }
    let input = if windows.is_empty() { input } else { LogicalPlanBuilder::window_plan(input, windows)? };
    Projection::try_new(values, Arc::new(input)).map(LogicalPlan::Projection)
}

/// DataFusion pairs the columns of joins and set operations by name, so each relation gives its own new ones.
pub fn with_new_names(consumer: &Consumer, plan: LogicalPlan) -> Result<LogicalPlan> {
    let (values, input) = match plan {
        LogicalPlan::Sort(_) | LogicalPlan::Limit(_) => return Ok(plan),
        LogicalPlan::Projection(list) => (list.expr, list.input),
        other => (other.schema().columns().into_iter().map(Expr::Column).collect(), Arc::new(other)),
    };
    let values = values.into_iter().map(|value| consumer.renamed(value));
    Projection::try_new(values.collect(), input).map(LogicalPlan::Projection)
}
