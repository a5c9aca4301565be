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
    Column, DFSchema, JoinType, Result, ScalarValue, TableReference, not_impl_err, plan_err,
};
use datafusion::execution::FunctionRegistry;
use datafusion::logical_expr::{
    Expr, ExprSchemable, LogicalPlan, LogicalPlanBuilder, Projection, Window, cast, ident, lit,
};
use datafusion_substrait::logical_plan::consumer::{
    SubstraitConsumer, from_fetch_rel, from_read_rel, from_substrait_named_struct,
};
use datafusion_substrait::substrait::proto::expression::RexType;
use datafusion_substrait::substrait::proto::extensions::AdvancedExtension;
use datafusion_substrait::substrait::proto::read_rel::{NamedTable, ReadType, VirtualTable};
use datafusion_substrait::substrait::proto::rel::RelType;
use datafusion_substrait::substrait::proto::rel_common::EmitKind;
use datafusion_substrait::substrait::proto::{FetchRel, JoinRel, ProjectRel, ReadRel, Rel, join_rel};

use super::Consumer;
use super::expressions::check_literal;

/// An extension's optimisations may be ignored, but not its enhancement.
pub fn check_extension(extension: &Option<AdvancedExtension>) -> Result<()> {
    match extension.as_ref().and_then(|extension| extension.enhancement.as_ref()) {
        Some(enhancement) => not_impl_err!("the enhancement {}", enhancement.type_url),
        None => Ok(()),
    }
}

/// DataFusion pairs the columns of joins and set operations by name, so each relation gives its own new ones.
pub async fn relation(consumer: &Consumer, relation: &Rel) -> Result<LogicalPlan> {
    let (common, extension, plan) = match &relation.rel_type {
        Some(RelType::Read(it)) => (&it.common, &it.advanced_extension, consumer.consume_read(it)),
        Some(RelType::Filter(it)) => (&it.common, &it.advanced_extension, consumer.consume_filter(it)),
        Some(RelType::Fetch(it)) => (&it.common, &it.advanced_extension, consumer.consume_fetch(it)),
        Some(RelType::Aggregate(it)) => (&it.common, &it.advanced_extension, consumer.consume_aggregate(it)),
        Some(RelType::Sort(it)) => (&it.common, &it.advanced_extension, consumer.consume_sort(it)),
        Some(RelType::Join(it)) => (&it.common, &it.advanced_extension, consumer.consume_join(it)),
        Some(RelType::Project(it)) => (&it.common, &it.advanced_extension, consumer.consume_project(it)),
        Some(RelType::Set(it)) => (&it.common, &it.advanced_extension, consumer.consume_set(it)),
        Some(RelType::Cross(it)) => (&it.common, &it.advanced_extension, consumer.consume_cross(it)),
        Some(RelType::Exchange(_)) => return not_impl_err!("an exchange in a body; end the fragment there"),
        _ => return not_impl_err!("this kind of relation"),
    };
    check_extension(extension)?;
    common.iter().try_for_each(|common| check_extension(&common.advanced_extension))?;
    let plan = plan.await?;
    match common.as_ref().and_then(|common| common.emit_kind.as_ref()) {
        Some(EmitKind::Emit(emit)) => select(consumer, plan, emit.output_mapping.iter().copied()),
        _ if matches!(plan, LogicalPlan::Sort(_) | LogicalPlan::Limit(_)) => Ok(plan),
        _ => select(consumer, plan.clone(), 0..plan.schema().fields().len() as i32),
    }
}

/// The columns at these positions, under new names.
fn select(
    consumer: &Consumer,
    plan: LogicalPlan,
    positions: impl Iterator<Item = i32>,
) -> Result<LogicalPlan> {
    let columns = plan.schema().columns();
    let kept = positions.map(|position| match columns.get(position as usize) {
        Some(column) => Ok(consumer.renamed(column.clone())),
        None => plan_err!("its Substrait reads field {position} of {}", columns.len()),
    });
    Projection::try_new(kept.collect::<Result<_>>()?, Arc::new(plan)).map(LogicalPlan::Projection)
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
    if mask.struct_items.iter().any(|item| item.child.is_some()) {
        return not_impl_err!("a read of a part of a column");
    }
    select(consumer, rows.build()?, mask.struct_items.iter().map(|item| item.field))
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

pub async fn fetch(consumer: &Consumer, fetch: &FetchRel) -> Result<LogicalPlan> {
    let rows = from_fetch_rel(consumer, fetch).await?;
    match (&fetch.count_mode, &fetch.offset_mode) {
        (None, None) if consumer.has_plain_counts => {
            LogicalPlanBuilder::from(rows).limit(0, Some(0))?.build()
        }
        // Its version says that no row is meant, but some producers mean all.
        (None, Some(_)) if consumer.has_plain_counts => {
            not_impl_err!("a fetch with an offset and no count, before Substrait 0.63; give -1 for all rows")
        }
        _ => Ok(rows),
    }
}

/// It has only a condition, as in SQL. A join whose keys let NULLs match would pass for a set operation.
pub async fn join(consumer: &Consumer, join: &JoinRel) -> Result<LogicalPlan> {
    use join_rel::JoinType as Written;
    let kind = match join.r#type() {
        Written::Inner => JoinType::Inner,
        Written::Outer => JoinType::Full,
        Written::Left => JoinType::Left,
        Written::Right => JoinType::Right,
        Written::LeftSemi => JoinType::LeftSemi,
        Written::RightSemi => JoinType::RightSemi,
        Written::LeftAnti => JoinType::LeftAnti,
        Written::RightAnti => JoinType::RightAnti,
        Written::LeftMark => JoinType::LeftMark,
        Written::RightMark => JoinType::RightMark,
        other => return not_impl_err!("a join of {}", other.as_str_name()),
    };
    if join.post_join_filter.is_some() {
        return not_impl_err!("a post_join_filter; use a filter");
    }
    let (Some(left), Some(right)) = (&join.left, &join.right) else {
        return plan_err!("a join lacks a side");
    };
    let (left, right) = (consumer.consume_rel(left).await?, consumer.consume_rel(right).await?);
    let both = left.schema().join(right.schema())?;
    let condition = match &join.expression {
        Some(condition) => consumer.consume_expression(condition, &both).await?,
        None => lit(true),
    };
    if matches!(kind, JoinType::LeftMark | JoinType::RightMark)
        && !consumer.is_from_datafusion
        && condition.nullable(&both)?
    {
        return not_impl_err!("a mark join whose condition may be NULL; use a subquery");
    }
    LogicalPlanBuilder::from(left).join_on(right, kind, [condition])?.build()
}

/// Its input's columns, and then its expressions.
pub async fn project(consumer: &Consumer, relation: &ProjectRel) -> Result<LogicalPlan> {
    let Some(input) = &relation.input else { return plan_err!("a project has no input") };
    let mut input = consumer.consume_rel(input).await?;
    let mut values = Vec::from_iter(input.schema().columns().into_iter().map(Expr::Column));
    // The calls, by their windows' keys.
    let mut windows: Vec<(_, Vec<Expr>)> = Vec::new();
    for expression in &relation.expressions {
        let value =
            consumer.consume_expression(expression, input.schema()).await?.transform_down(|part| {
                let Expr::WindowFunction(call) = &part else { return Ok(Transformed::no(part)) };
                let keys = (call.params.partition_by.clone(), call.params.order_by.clone());
                let name = consumer.new_name("window");
                match windows.iter_mut().find(|(known, _)| *known == keys) {
                    Some((_, calls)) => calls.push(part.alias(&name)),
                    None => windows.push((keys, vec![part.alias(&name)])),
                }
                Ok(Transformed::yes(ident(name)))
            })?;
        values.push(match value.data {
            Expr::Column(column) => consumer.renamed(column),
            computed => computed.alias(consumer.new_name("value")),
        });
    }
    for (_, calls) in windows {
        input = LogicalPlan::Window(Window::try_new(calls, Arc::new(input))?);
    }
    Projection::try_new(values, Arc::new(input)).map(LogicalPlan::Projection)
}
