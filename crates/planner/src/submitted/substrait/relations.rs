//! What a relation says, beyond what DataFusion reads of it.

use std::sync::Arc;

use arrow::datatypes::{DataType, Field};
use berth_sql::session::SESSION;
use berth_sql::source::Source;
use berth_types::Textual;
use datafusion::common::{
    Column, DFSchema, JoinType, NullEquality, Result, ScalarValue, TableReference, not_impl_err, plan_err,
};
use datafusion::execution::FunctionRegistry;
use datafusion::logical_expr::utils::conjunction;
use datafusion::logical_expr::{
    Aggregate, Expr, ExprSchemable, GroupingSet, LogicalPlan, LogicalPlanBuilder, Operator, TableSource,
    binary_expr, cast, ident, lit, when,
};
use datafusion_substrait::logical_plan::consumer::{
    SubstraitConsumer, from_aggregate_rel, from_join_rel, from_read_rel, from_substrait_named_struct,
};
use datafusion_substrait::substrait::proto::expression::RexType;
use datafusion_substrait::substrait::proto::extensions::AdvancedExtension;
use datafusion_substrait::substrait::proto::read_rel::{NamedTable, ReadType, VirtualTable};
use datafusion_substrait::substrait::proto::rel::RelType;
use datafusion_substrait::substrait::proto::{AggregateRel, AggregationPhase, JoinRel, ReadRel, Rel};

use super::Consumer;
use super::expressions::{Call, check_literal};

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
    let source = consumer.source(&name)?;
    if let Some(Source { state, .. }) = source.downcast_ref()
        && (state.table.view.is_some() || state.table.plain_view.is_some())
    {
        return not_impl_err!("the view {name} in Substrait; read it in a fragment whose body is SQL");
    }
    let columns = declared.fields().iter().map(|field| column(source, &name, field));
    let columns = columns.collect::<Result<Vec<_>>>()?;
    LogicalPlanBuilder::scan(name, source.clone(), None)?.project(columns)
}

/// The column that a read has `declared`, if it is of that type.
fn column(source: &Arc<dyn TableSource>, table: &TableReference, declared: &Field) -> Result<Expr> {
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
    let Some(kind) = typed else { return Ok(value) };
    Ok(SESSION.udf("stored_as")?.call(vec![value, cast(lit(ScalarValue::Null), kind)]).alias(name))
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

pub async fn aggregate(consumer: &Consumer, relation: &AggregateRel) -> Result<LogicalPlan> {
    let plan = from_aggregate_rel(consumer, relation).await?;
    let LogicalPlan::Aggregate(Aggregate { input, group_expr, mut aggr_expr, .. }) = plan else {
        return not_impl_err!("this aggregate");
    };
    let measures = Vec::from_iter(relation.measures.iter().filter_map(|measure| measure.measure.as_ref()));
    if measures.len() != aggr_expr.len() {
        return not_impl_err!("these measures");
    }
    let mut calls = Vec::new();
    for (measure, value) in measures.into_iter().zip(&mut aggr_expr) {
        let call = Call::of_measure(consumer, measure)?;
        let Expr::AggregateFunction(mut function) = std::mem::take(value).unalias() else {
            return not_impl_err!("this measure");
        };
        let (gives_part, takes_parts) = match AggregationPhase::try_from(measure.phase) {
            Ok(AggregationPhase::Unspecified | AggregationPhase::InitialToResult) => (false, false),
            Ok(AggregationPhase::InitialToIntermediate) => (true, false),
            Ok(AggregationPhase::IntermediateToIntermediate) => (true, true),
            Ok(AggregationPhase::IntermediateToResult) => (false, true),
            Err(_) => return not_impl_err!("phase {} of an aggregate", measure.phase),
        };
        // The state of each of these is its value.
        let has_phases = ["count", "sum", "min", "max", "bool_and", "bool_or"].contains(&call.name)
            && !function.params.distinct
            && (!takes_parts || measure.arguments.len() == 1);
        if (gives_part || takes_parts) && !has_phases {
            return not_impl_err!(
                "a phase of this {}; only a plain count, sum, min or max has them",
                call.name
            );
        }
        let adds_counts = takes_parts && call.name == "count";
        if adds_counts {
            function.func = SESSION.udaf("sum")?;
        }
        let is_whole = |value: &Expr| value.get_type(input.schema()).is_ok_and(|it| it.is_signed_integer());
        let adds_integers = function.func.name() == "sum" && function.params.args.iter().all(is_whole);
        let name = format!("{}{}", call.name, consumer.number());
        *value = Expr::AggregateFunction(function).alias(&name);
        calls.push((call, name, adds_counts, adds_integers));
    }
    let aggregate = Aggregate::try_new(input, group_expr, aggr_expr)?;
    // Once DataFusion has resolved `grouping`, the id of the set is gone, and cannot be passed on.
    if consumer.is_from_datafusion && calls.iter().any(|(call, ..)| call.name == "grouping") {
        return Ok(LogicalPlan::Aggregate(aggregate));
    }
    let mut values = Vec::new();
    for (call, name, adds_counts, adds_integers) in calls {
        // SQL's sum of bigints is a numeric.
        let mut value = if adds_integers { cast(ident(&name), DataType::Int64) } else { ident(&name) };
        if adds_counts {
            value = SESSION.udf("coalesce")?.call(vec![value, lit(0i64)]);
        }
        values.push(call.in_its_type(value, &aggregate.schema)?.alias(name));
    }
    let mut keys = Vec::from_iter(aggregate.schema.columns().into_iter().map(Expr::Column));
    keys.truncate(keys.len() - values.len());
    if !consumer.is_from_datafusion {
        if let [Expr::GroupingSet(sets)] = &aggregate.group_expr[..] {
            let id = keys.pop().expect("grouping sets have an id");
            values.push(set_number(sets, id)?.alias(format!("set{}", consumer.number())));
        }
        keys = as_declared(keys, relation)?;
    }
    LogicalPlanBuilder::from(LogicalPlan::Aggregate(aggregate)).project([keys, values].concat())?.build()
}

/// DataFusion has the `keys` in the order in which the groupings first refer to them.
fn as_declared(keys: Vec<Expr>, relation: &AggregateRel) -> Result<Vec<Expr>> {
    let mut referred = Vec::new();
    for reference in relation.groupings.iter().flat_map(|grouping| &grouping.expression_references) {
        if !referred.contains(reference) {
            referred.push(*reference);
        }
    }
    if referred.is_empty() {
        return Ok(keys);
    }
    if referred.len() != keys.len() || keys.len() != relation.grouping_expressions.len() {
        return not_impl_err!("a grouping expression that is repeated, or that no grouping has");
    }
    let mut keys = Vec::from_iter(referred.into_iter().zip(keys));
    keys.sort_by_key(|(reference, _)| *reference);
    Ok(keys.into_iter().map(|(_, key)| key).collect())
}

/// Substrait numbers the sets, where DataFusion's `id` has a bit for each key that is left NULL.
fn set_number(sets: &GroupingSet, id: Expr) -> Result<Expr> {
    let bits = |nulled: &Vec<bool>| nulled.iter().fold(0u64, |bits, is_null| bits << 1 | u64::from(*is_null));
    let ids =
        Vec::from_iter(berth_sql::search::nulled_in_each_set(sets, &sets.distinct_expr()).iter().map(bits));
    if ids.iter().collect::<std::collections::HashSet<_>>().len() < ids.len() {
        return not_impl_err!("a grouping that is repeated");
    }
    let is = |bits: &u64| cast(id.clone(), DataType::UInt64).eq(lit(*bits));
    let mut number = when(is(&ids[0]), lit(0i32));
    for (position, bits) in (0i32..).zip(&ids).skip(1) {
        number = number.when(is(bits), lit(position));
    }
    number.end()
}
