//! Aggregates: their keys, grouping sets, measures and phases.

use std::collections::HashSet;
use std::sync::Arc;

use arrow::datatypes::DataType;
use berth_sql::search::nulled_in_each_set;
use berth_sql::session::SESSION;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{DFSchema, Result, not_impl_err, plan_err};
use datafusion::execution::FunctionRegistry;
use datafusion::logical_expr::{
    Aggregate, Expr, ExprSchemable, GroupingSet, LogicalPlan, Projection, cast, ident, lit, when,
};
use datafusion_substrait::logical_plan::consumer::{
    SubstraitConsumer, from_substrait_agg_func, from_substrait_sorts,
};
use datafusion_substrait::substrait::proto::aggregate_function::AggregationInvocation;
use datafusion_substrait::substrait::proto::rel_common::EmitKind;
use datafusion_substrait::substrait::proto::{AggregateRel, AggregationPhase, Expression, aggregate_rel};

use super::Consumer;
use super::expressions::Call;

/// The id of a grouping set has a bit for each key.
const KEYS_OF_SETS_MAX: usize = 64;

/// Its keys, its measures and, if it has several groupings, which of them a row is of.
pub async fn aggregate(consumer: &Consumer, relation: &AggregateRel) -> Result<LogicalPlan> {
    let Some(input) = &relation.input else { return plan_err!("an aggregate has no input") };
    let input = Arc::new(consumer.consume_rel(input).await?);
    let (written, sets) = groupings(relation, consumer.is_from_datafusion)?;
    let (mut keys, mut outputs) = (Vec::new(), Vec::new());
    for key in written {
        let key = match consumer.consume_expression(key, input.schema()).await? {
            Expr::Column(column) => consumer.renamed(column),
            computed => computed.alias(consumer.new_name("key")),
        };
        outputs.push(ident(key.qualified_name().1));
        keys.push(key);
    }
    let of_set = |set: &Vec<usize>| Vec::from_iter(set.iter().map(|at| keys[*at].clone()));
    let sets = (sets.len() > 1).then(|| GroupingSet::GroupingSets(sets.iter().map(of_set).collect()));
    if sets.is_some() && keys.len() > KEYS_OF_SETS_MAX {
        return not_impl_err!("grouping sets with over {KEYS_OF_SETS_MAX} keys");
    }
    let (mut calls, mut measures) = (Vec::new(), Vec::new());
    for written in &relation.measures {
        measures.push(measure(consumer, written, input.schema(), sets.as_ref(), &mut calls).await?);
    }
    let key_count = keys.len();
    let aggregate = match sets.clone() {
        None => Aggregate::try_new(input, keys, calls)?,
        // Each key is computed once, however many sets have it.
        Some(sets) => {
            let values = input.schema().columns().into_iter().map(Expr::Column).chain(keys);
            let input = LogicalPlan::Projection(Projection::try_new(values.collect(), input)?);
            let by_name = |key: Expr| Ok(Transformed::yes(ident(key.qualified_name().1)));
            Aggregate::try_new(
                input.into(),
                vec![Expr::GroupingSet(sets).map_children(by_name)?.data],
                calls,
            )?
        }
    };
    for (call, value) in measures {
        outputs.push(call.in_its_type(value, &aggregate.schema)?.alias(consumer.new_name(call.name)));
    }
    match sets {
        None => {}
        // It means its own id, which it has after the keys. From version 56 on, an emit moves it there.
        Some(_) if consumer.is_from_datafusion => {
            let emit = relation.common.as_ref().and_then(|common| common.emit_kind.as_ref());
            let at = if matches!(emit, Some(EmitKind::Emit(_))) { outputs.len() } else { key_count };
            outputs.insert(at, ident(Aggregate::INTERNAL_GROUPING_ID).alias(consumer.new_name("set")));
        }
        Some(sets) => outputs.push(set_number(&sets)?.alias(consumer.new_name("set"))),
    }
    Projection::try_new(outputs, Arc::new(LogicalPlan::Aggregate(aggregate))).map(LogicalPlan::Projection)
}

/// The keys, and the positions of each grouping's among them.
#[expect(deprecated)]
fn groupings(
    relation: &AggregateRel,
    is_from_datafusion: bool,
) -> Result<(Vec<&Expression>, Vec<Vec<usize>>)> {
    let AggregateRel { groupings, grouping_expressions: declared, .. } = relation;
    let has_own_keys = groupings.iter().any(|set| !set.grouping_expressions.is_empty());
    // DataFusion writes both forms, and before version 56 declares a key once for each set that has it.
    if has_own_keys && (declared.is_empty() || is_from_datafusion) {
        let (mut keys, mut sets) = (Vec::new(), Vec::new());
        for set in groupings {
            let earlier = keys.len();
            sets.push(Vec::from_iter(set.grouping_expressions.iter().map(|key| {
                keys[..earlier].iter().position(|known| *known == key).unwrap_or_else(|| {
                    keys.push(key);
                    keys.len() - 1
                })
            })));
        }
        return Ok((keys, sets));
    }
    let sets =
        groupings.iter().map(|set| Vec::from_iter(set.expression_references.iter().map(|at| *at as usize)));
    let sets = Vec::from_iter(sets);
    if sets.iter().flatten().copied().collect::<HashSet<_>>() != (0..declared.len()).collect() {
        return not_impl_err!("a grouping expression that is not declared, or that no grouping has");
    }
    Ok((declared.iter().collect(), sets))
}

/// Its value above the aggregate, to whose `calls` it adds what it needs.
async fn measure<'a>(
    consumer: &'a Consumer,
    written: &aggregate_rel::Measure,
    input: &DFSchema,
    sets: Option<&GroupingSet>,
    calls: &mut Vec<Expr>,
) -> Result<(Call<'a>, Expr)> {
    let Some(measure) = &written.measure else { return plan_err!("a measure has no function") };
    let call = Call::of_measure(consumer, measure)?;
    let filter = match &written.filter {
        Some(filter) => Some(Box::new(consumer.consume_expression(filter, input).await?)),
        None => None,
    };
    let order = from_substrait_sorts(consumer, &measure.sorts, input).await?;
    let is_distinct = measure.invocation() == AggregationInvocation::Distinct;
    let function = from_substrait_agg_func(consumer, measure, input, filter, order, is_distinct).await?;
    let Expr::AggregateFunction(mut function) = Arc::unwrap_or_clone(function) else {
        return not_impl_err!("this measure");
    };
    call.widen_over_rows(&mut function.params.args, input)?;
    let (gives_part, takes_parts) = match AggregationPhase::try_from(measure.phase) {
        Ok(AggregationPhase::Unspecified | AggregationPhase::InitialToResult) => (false, false),
        Ok(AggregationPhase::InitialToIntermediate) => (true, false),
        Ok(AggregationPhase::IntermediateToIntermediate) => (true, true),
        Ok(AggregationPhase::IntermediateToResult) => (false, true),
        Err(_) => return not_impl_err!("phase {} of an aggregate", measure.phase),
    };
    // The state of each of these is its value.
    let has_phases = ["count", "sum", "min", "max", "bool_and", "bool_or"].contains(&call.name)
        && !is_distinct
        && (!takes_parts || measure.arguments.len() == 1);
    if (gives_part || takes_parts) && !has_phases {
        return not_impl_err!("a phase of this {}; only a plain count, sum, min or max has them", call.name);
    }
    if call.name == "grouping" {
        return Ok((call, sets.map_or(Ok(lit(0i32)), |sets| grouping(sets, &function.params.args))?));
    }
    let adds_counts = takes_parts && call.name == "count";
    if adds_counts {
        function.func = SESSION.udaf("sum")?;
    }
    let is_whole = |value: &Expr| value.get_type(input).is_ok_and(|it| it.is_signed_integer());
    let adds_integers = function.func.name() == "sum" && function.params.args.iter().all(is_whole);
    let name = consumer.new_name(call.name);
    calls.push(Expr::AggregateFunction(function).alias(&name));
    // SQL's sum of bigints is a numeric.
    let value = if adds_integers { cast(ident(name), DataType::Int64) } else { ident(name) };
    Ok((call, if adds_counts { SESSION.udf("coalesce")?.call(vec![value, lit(0i64)]) } else { value }))
}

/// SQL's `grouping`: a bit for each argument that the row's set lacks.
fn grouping(sets: &GroupingSet, arguments: &[Expr]) -> Result<Expr> {
    let keys = sets.distinct_expr();
    let position = |argument: &Expr| keys.iter().position(|key| Expr::clone(key).unalias() == *argument);
    let Some(positions) =
        arguments.iter().map(position).collect::<Option<Vec<_>>>().filter(|all| all.len() < 32)
    else {
        return plan_err!("grouping takes up to 31 of its aggregate's keys");
    };
    by_set(sets, |_, nulled| positions.iter().fold(0, |bits, at| bits << 1 | i32::from(nulled[*at])))
}

fn set_number(sets: &GroupingSet) -> Result<Expr> {
    let nulled = nulled_in_each_set(sets, &sets.distinct_expr());
    if nulled.iter().collect::<HashSet<_>>().len() < nulled.len() {
        return not_impl_err!("a grouping that is repeated");
    }
    by_set(sets, |number, _| number)
}

/// What `value` gives for the row's set, by its number and by which keys it leaves NULL.
fn by_set(sets: &GroupingSet, value: impl Fn(i32, &[bool]) -> i32) -> Result<Expr> {
    let bits = |nulled: &[bool]| nulled.iter().fold(0u64, |bits, is_null| bits << 1 | u64::from(*is_null));
    let nulled = nulled_in_each_set(sets, &sets.distinct_expr());
    // The id's higher bits tell repeated sets apart.
    let id = cast(ident(Aggregate::INTERNAL_GROUPING_ID), DataType::UInt64)
        & lit(bits(&vec![true; nulled[0].len()]));
    let is = |nulled: &[bool]| id.clone().eq(lit(bits(nulled)));
    let mut choice = when(is(&nulled[0]), lit(value(0, &nulled[0])));
    for (number, nulled) in (0..).zip(&nulled).skip(1) {
        choice = choice.when(is(nulled), lit(value(number, nulled)));
    }
    choice.end()
}
