//! What is said never to fail may be computed for rows that a policy hides. So no extreme value may make it fail.

use std::collections::BTreeSet;
use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::datatypes::Schema;
use berth_exec::{FragmentPlan, Memory, Plan, Request, RunContext, session};
use berth_sql::error;
use berth_sql::failure::{Failure, NEVER};
use berth_types::Result;
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::logical_expr::utils::merge_schema;
use datafusion::logical_expr::{Expr, LogicalPlan};
use futures::{StreamExt, TryStreamExt, stream};

use crate::common::lowered;

/// Each type, with its values at the ends of its range, and its odd ones.
const TYPES: [(&str, &str); 22] = [
    ("int2", "-32768|0|32767"),
    ("int4", "-2147483648|0|2147483647"),
    ("int8", "-9223372036854775808|0|9223372036854775807"),
    ("float4", "-3.4e38|1e-45|-0|NaN|Infinity"),
    ("float8", "1.7e308|5e-324|-0|NaN|-Infinity"),
    ("numeric(3, 2)", "-9.99|0|9.99"),
    ("numeric(10, 2)", "-99999999.99|0.01|99999999.99"),
    ("numeric(19, 0)", "-9999999999999999999|9999999999999999999"),
    ("numeric(38, 0)", "-99999999999999999999999999999999999999|0|99999999999999999999999999999999999999"),
    ("numeric(38, 37)", "-9.9999999999999999999999999999999999999|1e-37"),
    ("numeric", "-9e500|0.000|1e-500|9e500"),
    ("bool", "true|false"),
    ("text", "|zebra|ΐß\\|1e999"),
    ("bpchar", "| |a "),
    ("bytea", "|\\xff00"),
    ("uuid", "ffffffff-ffff-ffff-ffff-ffffffffffff"),
    ("date", "0001-01-01|200000-12-31"),
    ("timestamp", "0001-01-01|200000-12-31 23:59:59.999999"),
    ("timestamptz", "0001-01-01|200000-12-31 23:59:59.999999"),
    (
        "interval",
        "178000000 years 2147483647 days 2000000 hours|-178000000 years -2147483647 days|1 month -30 days",
    ),
    ("jsonb", "null|[1.00, \"a\", {}]|1e100"),
    ("int8[]", "{}|{NULL,9223372036854775807}"),
];

const OF_TWO_VALUES: &str = "a = b; a <> b; a < b; a >= b; a IS DISTINCT FROM b; a IS NULL OR NOT b IS NULL; a IN (b, NULL)
    ; a BETWEEN b AND a; CASE a WHEN b THEN a ELSE b END; (a = b) IS NOT TRUE; coalesce(a, b); nullif(a, b); greatest(a, b)
    ; least(a, b); isnan(a); length(a); octet_length(a); starts_with(a, b); ends_with(a, b); min(a); max(a); count(DISTINCT a)
    ; CASE WHEN a = b THEN a ELSE 1.5 END; bool_and(a); a + b; a * b; a / b; -a; abs(a); a LIKE b";

fn optimised(sql: &str, rows: &RecordBatch) -> Result<LogicalPlan> {
    session().optimize(&lowered(sql, "x", rows.schema())?).map_err(error)
}

fn run(plan: &LogicalPlan, rows: &RecordBatch) -> Result<Vec<RecordBatch>> {
    let mut read = rows.clone();
    let plan = Plan::of_logical(plan, &mut |leaf| {
        let LogicalPlan::TableScan(scan) = leaf else { return None };
        read = scan.projection.as_ref().map_or(rows.clone(), |columns| rows.project(columns).unwrap());
        Some(Plan::input(0, leaf.schema().inner()))
    });
    let plan = FragmentPlan::decode(&plan.map_err(error)?.encode())?;
    let dir = tempfile::tempdir().unwrap();
    let memory = Memory::new(usize::MAX, dir.path().into()).unwrap();
    let context = RunContext { memory: memory.query(64 << 20), cancel: Default::default() };
    let open = move |_: Request| stream::iter([Ok(read.clone())]).boxed();
    let runtime = tokio::runtime::Builder::new_current_thread().build().unwrap();
    runtime.block_on(async { plan.run(open, None, &context)?.try_collect().await })
}

/// Each pair of the values and NULL, as the columns `a` and `b`.
fn pairs(kind: &str, values: &str) -> RecordBatch {
    let values = Vec::from_iter(values.split('|').map(|value| format!("'{value}'")).chain(["NULL".into()]));
    let rows = values.iter().flat_map(|a| values.iter().map(move |b| format!("({a}, {b})")));
    let rows = Vec::from_iter(rows).join(", ");
    let sql = format!("SELECT a::{kind} AS a, b::{kind} AS b FROM (VALUES {rows}) v (a, b)");
    let none = RecordBatch::new_empty(Arc::new(Schema::empty()));
    let batches = optimised(&sql, &none).and_then(|plan| run(&plan, &none)).expect(kind);
    let rows = arrow::compute::concat_batches(&batches[0].schema(), &batches).unwrap();
    assert_eq!(rows.num_rows(), values.len().pow(2));
    RecordBatch::try_from_iter([("a", rows.column(0).clone()), ("b", rows.column(1).clone())]).unwrap()
}

/// The functions that it calls, if all of it is said never to fail.
fn calls_if_safe(plan: &LogicalPlan) -> Option<Vec<String>> {
    let (mut is_safe, mut calls) = (true, Vec::new());
    let visit = |operator: &LogicalPlan| {
        operator.apply_expressions(|expr| {
            is_safe &= Failure::of(expr, &merge_schema(&operator.inputs())) == Failure::Never;
            expr.apply(|part| {
                if let Expr::ScalarFunction(call) = part {
                    calls.push(call.name().to_owned());
                }
                Ok(TreeNodeRecursion::Continue)
            })
        })
    };
    plan.apply(visit).unwrap();
    is_safe.then_some(calls)
}

#[test]
fn no_value_fails_what_is_said_never_to_fail() {
    let (mut called, mut breaches, mut others_that_failed) = (BTreeSet::new(), Vec::new(), 0);
    for (kind, values) in TYPES {
        let rows = pairs(kind, values);
        let casts = TYPES.iter().map(|(to, _)| format!("a::{to}")).chain(["a::json".into()]);
        for value in OF_TWO_VALUES.split(';').map(String::from).chain(casts) {
            let Ok(plan) = optimised(&format!("SELECT {value} FROM x"), &rows) else { continue };
            match (calls_if_safe(&plan), run(&plan, &rows)) {
                (Some(calls), Ok(_)) => called.extend(calls),
                (Some(_), Err(cause)) => breaches.push(format!("{value} of {kind}: {cause}")),
                (None, outcome) => others_that_failed += usize::from(outcome.is_err()),
            }
        }
    }
    assert!(breaches.is_empty(), "\n{}", breaches.join("\n"));
    assert!(others_that_failed > 100, "the values are not extreme: only {others_that_failed} failed");
    // The optimiser writes these two out.
    called.extend(["labelled", "coalesce"].map(String::from));
    let missed = Vec::from_iter(NEVER.split_whitespace().filter(|name| !called.contains(*name)));
    assert_eq!(missed, [""; 0], "no call reached these");
}
