//! Plans the queries in `cases/` under random statistics and options, runs the graphs over random assignments,
//! and compares the rows with those of plain DataFusion on whole tables.
//!
//! Cases are parted by empty lines. `{a|b}` tries each alternative. Where DataFusion itself is wrong, a
//! query that it gets right follows a line `-- same as`, with `{}` for the first query's choices in turn
//! or `{2}` for its second. `-- error: CODE` expects that error.

mod passes;
mod runtime;
mod tables;

use std::sync::Arc;

use arrow::array::{ArrayRef, RecordBatch};
use arrow::compute::cast;
use arrow::datatypes::DataType;
use arrow::util::display::{ArrayFormatter, FormatOptions};
use berth_binder::bind::{self, Environment};
use berth_binder::lower::{Lowered, lower};
use berth_binder::parse::with_statement;
use berth_exec::{Memory, RunContext};
use berth_planner::{JoinStrategy, Options};
use berth_sql::functions::text::print::printed;
use berth_sql::optimise::Optimiser;
use berth_sql::session::SESSION;
use datafusion::catalog::MemoryCatalogProviderList;
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::execution::SessionStateBuilder;
use datafusion::logical_expr::LogicalPlan;
use datafusion::optimizer::AnalyzerRule;
use datafusion::optimizer::analyzer::type_coercion::TypeCoercion;
use datafusion::prelude::SessionContext;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

use tables::Data;

const PLANS_FOR_EACH_QUERY: u64 = 8;

macro_rules! cases {
    ($($name:ident),*) => {$(
        #[tokio::test]
        async fn $name() {
            check(include_str!(concat!("cases/", stringify!($name), ".sql"))).await;
        }
    )*};
}
cases!(aggregates, joins, ordering, other_schedulers, pruning, ranges, sets, subqueries, syntax);

async fn check(file: &str) {
    let data = Data::new();
    let reference = reference(&data);
    let spill = tempfile::tempdir().unwrap();
    let memory = Memory::new(1 << 30, spill.path().into()).unwrap();
    let context = RunContext { memory: memory.query(1 << 30), cancel: Default::default() };
    let mut failures = Vec::new();
    for case in file.split("\n\n") {
        let error = case.lines().find_map(|line| line.strip_prefix("-- error: "));
        let (template, model) =
            case.split_once("-- same as").map_or((case, None), |(own, model)| (own, Some(model)));
        for (sql, choices) in alternatives(template) {
            let is_ordered = sql.rsplit(')').next().unwrap().contains("ORDER BY");
            let expected = match error {
                Some(code) => Err(code.to_owned()),
                None => {
                    let model = model.map_or(sql.clone(), |model| filled(model, &choices));
                    let batches = async { reference.sql(&model).await?.collect().await }.await;
                    Ok(lines(&batches.unwrap_or_else(|cause| panic!("{cause}\n{model}")), is_ordered))
                }
            };
            check_coercion(&sql, &data);
            if let Err(failure) = check_query(&sql, &expected, is_ordered, &data, &context).await {
                failures.push(failure);
                break;
            }
        }
    }
    assert!(failures.is_empty(), "{}", failures.join("\n\n"));
}

/// The binder writes every cast, so DataFusion's coercion must leave the type of each operator's columns as it is.
fn check_coercion(sql: &str, data: &Data) {
    let tables = data.catalog(&mut StdRng::seed_from_u64(0));
    let environment = Environment::new(&tables);
    let lowered = with_statement(sql, |statement| {
        let query = bind::statement(&statement, &environment)?.query;
        lower(&query, &[], 0, &Optimiser::new(&environment.zone, environment.times)).map_err(berth_sql::error)
    });
    // `check_query` says whether it should have been refused.
    let Ok(Lowered { plan, .. }) = lowered else { return };
    let forms = |plan: &LogicalPlan| {
        let mut all = Vec::new();
        let note = |operator: &LogicalPlan| {
            all.extend(operator.schema().fields().iter().map(|field| field.data_type().clone()));
            Ok(TreeNodeRecursion::Continue)
        };
        plan.apply_with_subqueries(note).unwrap();
        all
    };
    let coerced = TypeCoercion::new().analyze(plan.clone(), SESSION.config_options()).unwrap();
    assert_eq!(forms(&coerced), forms(&plan), "{sql}");
}

async fn check_query(
    sql: &str,
    expected: &Result<Vec<String>, String>,
    is_ordered: bool,
    data: &Data,
    context: &RunContext,
) -> Result<(), String> {
    use JoinStrategy::*;
    for plan_number in 0..PLANS_FOR_EACH_QUERY {
        let rng = &mut StdRng::seed_from_u64(berth_types::hash::bytes(sql.as_bytes()) ^ plan_number);
        let options = Options {
            workers: *[1, 4, 600].choose(rng).unwrap(),
            join: *[None, None, Some(Colocated), Some(BucketShuffle), Some(Broadcast), Some(Shuffle)]
                .choose(rng)
                .unwrap(),
            always_split: rng.random_bool(0.3),
            join_filters: *[None, Some(true)].choose(rng).unwrap(),
            // Its statistics are random, and nothing here proves a claim.
            keys: berth_planner::KeyUse::Never,
            ..Options::default()
        };
        let mut outlines = String::new();
        let answer = async {
            let graph = berth_planner::plan(sql, &[], &data.catalog(rng), &options).await?.graph;
            for fragment in &graph.fragments {
                let program = &fragment.program;
                outlines += &format!(
                    "{} {:?} {:?}\n{}\n",
                    fragment.name, program.output, program.split, fragment.outline
                );
            }
            runtime::run(&graph, data, context, rng).await
        };
        let got = answer.await.map(|batch| lines(&[batch], is_ordered));
        if got.clone().map_err(|cause| format!("{:?}", cause.code)) != *expected {
            return Err(format!("{}\nexpected {expected:?}\n     got {got:?}\n{outlines}", sql.trim()));
        }
    }
    Ok(())
}

fn reference(data: &Data) -> SessionContext {
    let session = berth_exec::session();
    let config = session.config().clone().with_create_default_catalog_and_schema(true);
    let own_catalog = SessionStateBuilder::new_from_existing(session)
        .with_config(config)
        .with_catalog_list(Arc::new(MemoryCatalogProviderList::new()));
    let context = SessionContext::new_with_state(own_catalog.build());
    for (table, rows) in data.0.values() {
        context.register_batch(&table.name, rows.clone()).unwrap();
    }
    context
}

/// Each query that the template stands for, and the choices that made it.
fn alternatives(template: &str) -> Vec<(String, Vec<&str>)> {
    let Some((before, rest)) = template.split_once('{') else { return vec![(template.to_owned(), vec![])] };
    let (choices, after) = rest.split_once('}').unwrap();
    let tails = alternatives(after);
    let each = choices.split('|').flat_map(|choice| tails.iter().map(move |tail| (choice, tail)));
    each.map(|(choice, (sql, later))| (format!("{before}{choice}{sql}"), [&[choice], &later[..]].concat()))
        .collect()
}

fn filled(model: &str, choices: &[&str]) -> String {
    let numbered = (1..)
        .zip(choices)
        .fold(model.to_owned(), |sql, (number, choice)| sql.replace(&format!("{{{number}}}"), choice));
    choices.iter().fold(numbered, |sql, choice| sql.replacen("{}", choice, 1))
}

fn lines(batches: &[RecordBatch], is_ordered: bool) -> Vec<String> {
    let options = FormatOptions::new().with_null("NULL");
    let mut lines = Vec::new();
    for batch in batches {
        // The reference's averages have 16 places, where PostgreSQL's scale depends on the value.
        let readable = |column: &ArrayRef| match column.data_type() {
            &berth_types::NUMERIC => {
                cast(&printed(std::slice::from_ref(column)).unwrap(), &DataType::Decimal128(38, 16)).unwrap()
            }
            _ => column.clone(),
        };
        let columns = Vec::from_iter(batch.columns().iter().map(readable));
        let columns: Vec<_> =
            columns.iter().map(|column| ArrayFormatter::try_new(column, &options).unwrap()).collect();
        let line =
            |row| columns.iter().map(|column| column.value(row).to_string()).collect::<Vec<_>>().join(" ");
        lines.extend((0..batch.num_rows()).map(line));
    }
    if !is_ordered {
        lines.sort();
    }
    lines
}
