//! Aggregates as SQL. Between two phases, a call's state is one column, or a sum and a count.

use berth_types::Result;
use datafusion::functions_aggregate::count::count_udaf;
use datafusion::functions_aggregate::sum::sum_udaf;
use datafusion::logical_expr::Expr;

use super::{Select, Writer};
use crate::submitted::export::expression::cast_sql;
use crate::submitted::export::unsupported;
use crate::tree::{Aggregate, Col, Node, Op, Phase};

/// The names of the state columns that `node` passes on.
pub fn states_of(node: &Node, writer: &mut Writer) -> Vec<String> {
    match &node.op {
        Op::Aggregate(aggregate) if aggregate.phase == Phase::Partial => aggregate
            .calls
            .iter()
            .flat_map(|(column, call)| state_names(writer.name(*column), call))
            .collect(),
        Op::Union | Op::Exchange { .. } => states_of(&node.inputs[0], writer),
        _ => Vec::new(),
    }
}

fn state_names(name: String, call: &Expr) -> Vec<String> {
    match call {
        Expr::AggregateFunction(call) if call.func.name() == "avg" => {
            vec![format!("{name}_sum"), format!("{name}_count")]
        }
        _ => vec![name],
    }
}

pub fn write(aggregate: &Aggregate, mut select: Select, writer: &mut Writer) -> Result<Select> {
    let keys = if aggregate.phase == Phase::Final { aggregate.keys() } else { aggregate.groups.clone() };
    let mut values: Vec<_> = keys
        .iter()
        .map(|key| writer.name(*key))
        .map(|name| (name.clone(), select.value(&name).to_owned()))
        .collect();
    let keys: Vec<String> = values.iter().map(|(_, value)| value.clone()).collect();
    match aggregate.sets.as_ref().filter(|_| aggregate.phase != Phase::Final) {
        None if keys.is_empty() => {}
        None => select.tail = format!(" GROUP BY {}", keys.join(", ")),
        Some(sets) if (1..sets.nulled.len()).any(|at| sets.nulled[..at].contains(&sets.nulled[at])) => {
            return Err(unsupported("a repeated grouping set"));
        }
        Some(sets) => {
            let set = |nulled: &Vec<bool>| {
                let kept =
                    keys.iter().zip(nulled).filter(|(_, nulled)| !**nulled).map(|(key, _)| key.as_str());
                format!("({})", kept.collect::<Vec<_>>().join(", "))
            };
            select.tail = format!(
                " GROUP BY GROUPING SETS ({})",
                sets.nulled.iter().map(set).collect::<Vec<_>>().join(", ")
            );
            let id = cast_sql(&format!("grouping({})", keys.join(", ")), writer.columns.kind(sets.id))?;
            values.push((writer.name(sets.id), id));
        }
    }
    for (column, call) in &aggregate.calls {
        values.extend(in_phase(aggregate.phase, *column, call, &select, writer)?);
    }
    select.values = values;
    select.is_closed = true;
    Ok(select)
}

/// The columns that one call gives, with their SQL.
fn in_phase(
    phase: Phase,
    column: Col,
    call: &Expr,
    input: &Select,
    writer: &mut Writer,
) -> Result<Vec<(String, String)>> {
    let Expr::AggregateFunction(function) = call else { unreachable!("{call} is no aggregate") };
    let (name, kind) = (writer.name(column), writer.columns.kind(column));
    let states = state_names(name.clone(), call);
    let state = |at: usize| input.value(&states[at]);
    let value = match (phase, function.func.name()) {
        (Phase::Partial | Phase::Final, other) if function.params.distinct => {
            return Err(unsupported(&format!("{other}(DISTINCT ...) in two phases")));
        }
        (Phase::Partial, "avg") => {
            let parts = [sum_udaf(), count_udaf()].map(|func| {
                let mut part = function.clone();
                part.func = func;
                writer.sql(&Expr::AggregateFunction(part), input)
            });
            return states.iter().cloned().zip(parts).map(|(name, part)| Ok((name, part?))).collect();
        }
        (Phase::Whole | Phase::Partial, _) => writer.sql(call, input)?,
        (Phase::Final, "avg") => {
            // A sum may be -0, and that of an average starts from 0.
            let zero = if kind.is_floating() { " + 0" } else { "" };
            cast_sql(&format!("(sum({}){zero}) / nullif(sum({}), 0)", state(0), state(1)), kind)?
        }
        (Phase::Final, "count") => cast_sql(&format!("coalesce(sum({}), 0)", state(0)), kind)?,
        (Phase::Final, "sum") => cast_sql(&format!("sum({})", state(0)), kind)?,
        (
            Phase::Final,
            same @ ("min" | "max" | "bool_and" | "bool_or" | "bit_and" | "bit_or" | "bit_xor"),
        ) => {
            format!("{same}({})", state(0))
        }
        (Phase::Final, other) => return Err(unsupported(&format!("{other} in two phases"))),
    };
    Ok(vec![(name, value)])
}
