//! What goes in and comes out beside the graph: parameters, names, INSERT, and refusals.

use std::sync::Arc;

use arrow::datatypes::{FieldRef, Schema};
use berth_binder::types::Type;
use berth_planner::{Options, Plan, views};
use berth_types::{BucketSet, Code, Modifier, Partitioning, Result};
use datafusion::common::ScalarValue;

use crate::catalog::tables;

async fn plan(sql: &str, parameters: &[ScalarValue]) -> Result<Plan> {
    berth_planner::plan(sql, parameters, &tables(), &Options::default()).await
}

#[tokio::test]
async fn a_parameter_prunes_like_a_literal() {
    let literal = plan("SELECT status FROM shipments WHERE customer_id = 7 LIMIT 3", &[]).await.unwrap();
    let wanted = &literal.graph.result().partitioning;
    assert!(matches!(wanted, Partitioning::Buckets { buckets: BucketSet::Only(one), .. } if one.len() == 1));
    for key in [ScalarValue::from(7i16), 7i64.into(), "7".into()] {
        let sql = "SELECT status FROM shipments WHERE customer_id = $1 LIMIT $2";
        assert_eq!(plan(sql, &[key, 3i64.into()]).await.unwrap().graph.result().partitioning, *wanted);
    }
}

#[tokio::test]
async fn a_description_has_the_names_and_types_of_the_answer() {
    let sql = "SELECT status, status, count(*), sum(containers) + 1, (SELECT max(amount) FROM claims WHERE reason = $2)
               FROM shipments WHERE booked_on > $1 GROUP BY status";
    let description = berth_planner::describe(sql, &tables(), &Default::default()).await.unwrap();
    assert_eq!(description.parameters, [Some(Type::DATE), Some(Type::TEXT)]);
    let names: Vec<_> = description.schema.fields().iter().map(|field| field.name().as_str()).collect();
    assert_eq!(names, ["status", "status", "count", "?column?", "max"]);
    let planned = plan(sql, &[ScalarValue::Date32(Some(0)), "loss".into()]).await.unwrap();
    let columns = |schema: &Schema| {
        Vec::from_iter(schema.fields().iter().map(|field| (field.name().clone(), field.data_type().clone())))
    };
    assert_eq!(columns(&planned.graph.result().schema), columns(&description.schema));
    assert_eq!(planned.tables.len(), 2);
}

#[tokio::test]
async fn an_insert_gives_the_rows_of_its_table() {
    for source in ["VALUES ('late', 1), (NULL, 2)", "SELECT status, containers FROM shipments"] {
        let planned = plan(&format!("INSERT INTO claims (reason, claim_id) {source}"), &[]).await.unwrap();
        let (result, table) = (&planned.graph.result().schema, planned.change.unwrap().table.schema());
        let kinds =
            |fields: &[FieldRef]| Vec::from_iter(fields.iter().map(|field| field.data_type().clone()));
        assert_eq!(kinds(&result.fields()[1..]), kinds(table.fields()));
    }
}

#[tokio::test]
async fn a_plan_that_holds_the_time_is_not_reused() {
    for (sql, reusable) in [
        ("SELECT random() FROM ports", true),
        ("SELECT count(*) FROM shipments WHERE booked_on > current_date - 7", false),
        ("SELECT (SELECT now())", false),
        ("VALUES (random())", false),
    ] {
        assert_eq!(plan(sql, &[]).await.unwrap().reusable, reusable, "{sql}");
    }
}

/// A task that has used up its budget makes tokio's locks yield, which once left planning waiting for ever.
#[tokio::test]
async fn planning_never_waits() {
    for _ in 0..300 {
        plan("WITH RECURSIVE t (n) AS (SELECT 1 UNION SELECT n FROM t) SELECT * FROM t", &[]).await.unwrap();
    }
}

#[tokio::test]
async fn bad_statements_say_what_is_wrong() {
    for (sql, code, words) in [
        ("SELEC 1", Code::Syntax, "SELEC"),
        ("SELECT 1; SELECT 2", Code::Syntax, "one statement"),
        ("SELECT * FROM ships", Code::UndefinedTable, "ships"),
        ("SELECT * FROM '/etc/passwd'", Code::Syntax, "passwd"),
        ("SELECT tonnage FROM ports", Code::UndefinedColumn, "tonnage"),
        ("SELECT * FROM ports WHERE port_id = $1", Code::UndefinedParameter, "$1"),
        ("DROP TABLE ports", Code::Unsupported, "DROP"),
        ("SELECT * INTO copy FROM ports", Code::Unsupported, "SELECT INTO"),
        ("SELECT * FROM ports LIMIT -1", Code::InvalidLimit, "LIMIT"),
    ] {
        let error = plan(sql, &[]).await.unwrap_err();
        assert!(error.code == code && error.message.contains(words), "{sql}: {error:?}");
    }
}

/// Whatever is not refused must fit the stack of an ordinary thread.
#[tokio::test]
#[cfg_attr(debug_assertions, ignore = "the frames of an unoptimised build are several times larger")]
async fn deep_statements_are_planned_or_refused() {
    let shapes: [fn(usize) -> String; 12] = [
        |n| format!("SELECT port_id{} FROM ports", " + 1".repeat(n)),
        |n| {
            format!(
                "SELECT 1 FROM ports WHERE true{}",
                (0..n).map(|i| format!(" OR port_id > {i}")).collect::<String>()
            )
        },
        |n| format!("SELECT port_name{} FROM ports", "::text".repeat(n)),
        |n| format!("SELECT port_id{} FROM ports", " IS NULL".repeat(n)),
        |n| format!("SELECT {}true", "NOT ".repeat(n)),
        |n| format!("SELECT {}port_id{} FROM ports", "abs(".repeat(n), ")".repeat(n)),
        |n| format!("SELECT 1 FROM {}ports a, ports b{}", "(SELECT 1 FROM ".repeat(n), ") t".repeat(n)),
        |n| format!("SELECT {}1{}", "(SELECT ".repeat(n), ")".repeat(n)),
        |n| format!("SELECT 1, 2{}", " UNION ALL SELECT 1, 2".repeat(n)),
        |n| {
            format!(
                "SELECT 1 FROM ports{}",
                (0..n).map(|i| format!(", generate_series(1, 1) t{i}")).collect::<String>()
            )
        },
        |n| {
            let chain: String =
                (0..n).map(|i| format!(", t{} AS (SELECT x + 1 AS x FROM t{i})", i + 1)).collect();
            format!("WITH t0 AS (SELECT port_id AS x FROM ports){chain} SELECT * FROM t{n}")
        },
        |n| {
            let doubling: String =
                (0..n).map(|i| format!(", t{} AS (SELECT a.x FROM t{i} a, t{i} b)", i + 1)).collect();
            format!("WITH t0 AS (SELECT 1 AS x){doubling} SELECT * FROM t{n}")
        },
    ];
    for shape in shapes {
        plan(&shape(3), &[]).await.unwrap();
        for depth in [40, 100, 400, 1200, 4900] {
            if let Err(error) = plan(&shape(depth), &[]).await {
                assert_eq!(error.code, Code::TooComplex, "{} at {depth}: {error}", shape(1));
            }
        }
        assert_eq!(plan(&shape(100_000), &[]).await.unwrap_err().code, Code::TooComplex);
    }
}

#[test]
fn a_view_follows_a_column_that_an_earlier_build_retyped_under_it() {
    let (sql, mut tables) = ("SELECT sum(octet_length(region)) FROM ports", tables());
    let (view, of_text) = views::define(sql, &tables, &Options::default()).unwrap();
    let ports = Arc::make_mut(&mut Arc::make_mut(tables.get_mut("ports").unwrap()).table);
    ports.columns[2].modifier = Some(Modifier::Char(20));
    let (_, of_char) = views::define(sql, &tables, &Options::default()).unwrap();
    assert_ne!(of_text.outline.id, of_char.outline.id);
    assert_eq!(views::compile(&view, &tables).unwrap().outline.id, of_char.outline.id);
}
