//! Plans each query with all passes, and with each one off. Where the plans differ, that pass was taken, and the rows must not.

use std::sync::Arc;

use arrow::array::{ArrayRef, Int64Array, RecordBatch};
use arrow::compute::cast;
use berth_exec::{Memory, RunContext};
use berth_planner::{KeyUse, Options, Pass, Tables};
use berth_types::{Graph, Table, TableId};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

use crate::tables::Data;
use crate::{alternatives, lines, runtime};

const PLANS_FOR_EACH_QUERY: u64 = 10;
/// Its `k` is unique, so the claims that are made of it hold.
const PEOPLE: TableId = TableId(100);

#[tokio::test]
async fn each_pass_is_taken_and_changes_no_row() {
    let (data, spill) = (with_people(), tempfile::tempdir().unwrap());
    let memory = Memory::new(1 << 30, spill.path().into()).unwrap();
    let context = RunContext { memory: memory.query(1 << 30), cancel: Default::default() };
    let mut idle = Pass::ALL.to_vec();
    for (sql, _) in include_str!("cases/passes.sql").split("\n\n").flat_map(alternatives) {
        let is_ordered = sql.rsplit(')').next().unwrap().contains("ORDER BY");
        for plan_number in 0..PLANS_FOR_EACH_QUERY {
            let rng = &mut StdRng::seed_from_u64(berth_types::hash::bytes(sql.as_bytes()) ^ plan_number);
            let options = Options {
                workers: *[1, 4, 600].choose(rng).unwrap(),
                always_split: rng.random_bool(0.6),
                join_filters: *[None, Some(true)].choose(rng).unwrap(),
                keys: KeyUse::Always,
                ..Options::default()
            };
            let tables = data.catalog(rng);
            let all = graph(&sql, &tables, options.clone()).await;
            let expected = lines(&[runtime::run(&all, &data, &context, rng).await.expect(&sql)], is_ordered);
            for pass in Pass::ALL {
                let without =
                    graph(&sql, &tables, Options { passes_off: vec![*pass], ..options.clone() }).await;
                if outline(&without) != outline(&all) {
                    idle.retain(|other| other != pass);
                    let got =
                        lines(&[runtime::run(&without, &data, &context, rng).await.expect(&sql)], is_ordered);
                    assert_eq!(got, expected, "{pass:?}\n{sql}\n{}\n\n{}", outline(&all), outline(&without));
                }
            }
        }
    }
    assert_eq!(idle, []);
}

/// One that rests on no false claim.
async fn graph(sql: &str, tables: &Tables, mut options: Options) -> Graph {
    loop {
        let plan = berth_planner::plan(sql, &[], tables, &options).await.expect(sql);
        let mut claims = plan.assumed.into_iter().map(|assumed| assumed.claim);
        match claims.find(|claim| claim.table != PEOPLE || claim.columns != [0]) {
            Some(claim) => options.doubted.push(claim),
            None => return plan.graph,
        }
    }
}

fn outline(graph: &Graph) -> String {
    Vec::from_iter(graph.fragments.iter().map(|fragment| fragment.outline.as_str())).join("\n")
}

/// It is bucketed by `v`, which its primary key therefore has too.
fn with_people() -> Data {
    let mut data = Data::new();
    let (like, rows) = data.0.values().find(|(table, _)| table.name == "pairs").unwrap().clone();
    let layout = berth_types::Layout::Bucketed { key: vec![1], buckets: 16 };
    let mut table =
        Table { id: PEOPLE, name: "people".into(), layout, primary_key: vec![0, 1], ..Table::clone(&like) };
    table.group = berth_types::GroupId(100);
    let numbers = |modulus| Int64Array::from_iter_values((0..rows.num_rows() as i64).map(|n| n % modulus));
    let columns: Vec<ArrayRef> = vec![
        Arc::new(numbers(i64::MAX)),
        cast(&numbers(6), rows.column(1).data_type()).unwrap(),
        rows.column(2).clone(),
    ];
    let rows = RecordBatch::try_new(table.schema(), columns).unwrap();
    data.0.insert(PEOPLE, (Arc::new(table), rows));
    data
}
