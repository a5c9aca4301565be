//! An aggregate in two phases, whose states come in any form, gives what a whole one does over small batches of Arrow.

use std::sync::Arc;

use arrow::array::Int64Array;
use berth_columns::{Chunk, Column, Grain};
use berth_exec::{Aggregation, FragmentPlan, Memory, Phase, Plan, Request, RunContext, session};
use datafusion::logical_expr::LogicalPlan;
use futures::{StreamExt, TryStreamExt, stream};

use crate::chunks::{Draws, disguised, in_small_batches, schema, table};
use crate::{answer, common, expanded};

const CASES: u64 = 600;
/// Enough groups of one row for a partial aggregate to bypass its table.
const BYPASSING_ROWS: usize = 80_000;

/// The whole aggregate, its two phases, and the columns that they read. `None` unless the query is one aggregate by columns.
fn planned(sql: &str) -> Option<([FragmentPlan; 3], Vec<usize>)> {
    let logical = session().optimize(&common::lowered(sql, "t", schema()).unwrap()).unwrap();
    let nodes = std::iter::successors(Some(&logical), |node| node.inputs().first().copied());
    let aggregates = Vec::from_iter(nodes.filter(|node| matches!(node, LogicalPlan::Aggregate(_))));
    let [LogicalPlan::Aggregate(aggregate)] = aggregates[..] else { return None };
    let (names, mut read) = (aggregate.input.schema(), Vec::new());
    let keys = aggregate.group_expr.iter().map(|key| names.maybe_index_of_column(key.try_as_col()?));
    let keys = keys.collect::<Option<Vec<_>>>()?;
    let mut rows = || {
        let mut input = |leaf: &LogicalPlan| {
            let LogicalPlan::TableScan(scan) = leaf else { return None };
            read = scan.projection.clone().unwrap();
            Some(Plan::input(0, leaf.schema().inner()))
        };
        Plan::of_logical(&aggregate.input, &mut input).unwrap()
    };
    let over = |input: Plan, phase, keys| {
        let calls = &aggregate.aggr_expr;
        input.aggregate(Aggregation { phase, keys, sets: None, calls, names, decomposition: None }).unwrap()
    };
    let (whole, partial) =
        (over(rows(), Phase::Whole, keys.clone()), over(rows(), Phase::Partial, keys.clone()));
    let last = over(Plan::input(0, partial.schema()).unwrap(), Phase::Final, (0..keys.len()).collect());
    Some(([whole, partial, last].map(FragmentPlan::from), read))
}

/// The same rows again and again, each with a `v` of its own.
fn with_unique_keys(table: &[Chunk]) -> Vec<Chunk> {
    let (mut rows, at) = (0, schema().index_of("v").unwrap());
    let numbered = |mut chunk: Chunk| {
        chunk.columns[at] =
            Column::Plain(Arc::new(Int64Array::from_iter_values((rows as i64..).take(chunk.rows))));
        rows += chunk.rows;
        (rows < BYPASSING_ROWS).then_some(chunk)
    };
    table.iter().cycle().cloned().map_while(numbered).collect()
}

fn in_any_form(chunk: Chunk, draws: &mut Draws) -> Chunk {
    Chunk { columns: chunk.columns.iter().map(|it| disguised(it, Grain::Exact, draws)).collect(), ..chunk }
}

#[tokio::test]
async fn nor_to_the_states_between_two_phases() {
    let context =
        RunContext { memory: Memory::without_disk(1 << 30).query(1 << 30), cancel: Default::default() };
    let mut compared = 0;
    for seed in 0..CASES {
        let (mut draws, bypasses) = (Draws(seed << 32), seed % 40 == 0);
        let keys = if bypasses { "v" } else { draws.pick(&["k", "v", "h, d", "s, k", "p, b", "()"]) };
        let sql =
            expanded(&format!("SELECT {{call}}, {{call}}, {{call}} FROM t GROUP BY {keys}"), &mut draws);
        let Some(([whole, partial, last], read)) = planned(&sql) else { continue };
        let table = table(&mut draws);
        let table = if bypasses { with_unique_keys(&table) } else { table };
        let is_read = |chunk: Chunk| Chunk {
            columns: read.iter().map(|at| chunk.columns[*at].clone()).collect(),
            ..chunk
        };
        let (chunks, schema) =
            (Vec::from_iter(table.into_iter().map(is_read)), schema().project(&read).unwrap().into());
        let plain =
            Vec::from_iter(chunks.iter().flat_map(|it| in_small_batches(it, &schema)).map(Chunk::from));
        let Ok(expected) = answer(&whole, 1 << 30, move |_| plain.clone()).await else { continue };

        let mut states = Vec::new();
        for run in chunks.chunks(if bypasses { chunks.len() } else { 1 + draws.below(2) }) {
            let run = Vec::from_iter(run.iter().map(|chunk| in_any_form(chunk.clone(), &mut draws)));
            let open = move |_: Request| stream::iter(run.clone()).map(Ok).boxed();
            let given: Vec<_> =
                partial.run_with(open, None, &context, None, None).unwrap().try_collect().await.unwrap();
            states.extend(given);
        }
        // Few states at a time would go the general way.
        let copies = Vec::from_iter(states.chunks(1 + draws.below(6)).map(|some| {
            let all = arrow::compute::concat_batches(some[0].schema_ref(), some).unwrap();
            in_any_form(all.into(), &mut draws)
        }));
        let actual = answer(&last, draws.pick(&[1 << 30, 1 << 30, 2 << 20]), move |_| copies.clone()).await;
        let actual = actual.expect(&sql);
        let lacking = |own: &[String], other: &[String]| own.iter().find(|row| !other.contains(row)).cloned();
        assert!(
            actual == expected,
            "{seed}: {sql}: {:?}, but {:?}",
            lacking(&expected, &actual),
            lacking(&actual, &expected)
        );
        compared += 1;
    }
    assert!(compared > CASES / 2, "{compared}");
}
