//! Each of our operators beside DataFusion's, on one thread, over the same plan and the same rows in memory.
//!
//!     cargo run --release -p berth-exec --example operators
//!
//! No input applies a runtime filter or is read in morsels, so this is less than ours gain on a worker.

use std::sync::Arc;
use std::time::{Duration, Instant};

use arrow::array::{ArrayRef, Int64Array, RecordBatch, StringViewArray};
use berth_exec::{Memory, RunContext, run_locally, session};
use berth_types::hash::mix;
use datafusion::catalog::MemTable;
use datafusion::error::Result;
use datafusion::physical_plan::collect;
use datafusion::physical_planner::{DefaultPhysicalPlanner, PhysicalPlanner};
use datafusion::prelude::SessionContext;
use futures::TryStreamExt;

const ROWS: u64 = 2 << 20;
const ROUNDS: usize = 5;
/// `d` has a row for one `id` in sixteen.
const CASES: [(&str, &str); 10] = [
    ("join", "SELECT count(*), max(d.few + t.few) FROM d JOIN t ON d.id = t.many"),
    ("join on two keys", "SELECT count(*) FROM d JOIN t ON d.id = t.many AND d.few = t.few"),
    ("anti join", "SELECT count(*) FROM d LEFT ANTI JOIN t ON d.id = t.many AND d.few = t.few"),
    ("few groups", "SELECT count(*), max(n) FROM (SELECT max(id) AS n FROM t GROUP BY few, word) g"),
    ("many groups", "SELECT count(*), max(n) FROM (SELECT max(id) AS n FROM t GROUP BY many, few) g"),
    ("groups of long text", "SELECT count(*), max(n) FROM (SELECT max(id) AS n FROM t GROUP BY url) g"),
    (
        "distinct text by group",
        "SELECT max(n) FROM (SELECT count(DISTINCT word) + max(id) + count(*) AS n FROM t GROUP BY many) g",
    ),
    ("sort", "SELECT id FROM t ORDER BY few, many, id OFFSET 2000000 LIMIT 90000"),
    ("top 10", "SELECT id FROM t ORDER BY many, id LIMIT 10"),
    ("window", "SELECT max(n) FROM (SELECT rank() OVER (PARTITION BY many ORDER BY few) AS n FROM t) w"),
];

fn table(rows: u64) -> Result<Arc<MemTable>> {
    let batch = |start: u64| {
        let ids = || start..start + 8192;
        let numbers =
            |of: fn(u64) -> u64| Arc::new(Int64Array::from_iter_values(ids().map(|id| of(id) as i64)));
        let texts = |of: fn(u64) -> String| Arc::new(StringViewArray::from_iter_values(ids().map(of)));
        RecordBatch::try_from_iter([
            ("id", numbers(|id| id) as ArrayRef),
            ("few", numbers(|id| mix(id) % 20)),
            ("many", numbers(|id| mix(!id) % (ROWS / 8))),
            ("word", texts(|id| format!("w{}", mix(id + 1) % 12))),
            (
                "url",
                texts(|id| format!("https://example.com/a/rather/long/path/to/page/{}", mix(id) % 50_000)),
            ),
        ])
    };
    let batches = (0..rows).step_by(8192).map(batch).collect::<Result<Vec<_>, _>>()?;
    Ok(Arc::new(MemTable::try_new(batches[0].schema(), vec![batches])?))
}

/// The least time, and the columns of the answer.
async fn timed(run: impl AsyncFn() -> Result<Vec<RecordBatch>>) -> Result<(Duration, Vec<ArrayRef>)> {
    let (mut least, mut batches) = (Duration::MAX, Vec::new());
    for _ in 0..ROUNDS {
        let began = Instant::now();
        batches = run().await?;
        least = least.min(began.elapsed());
    }
    Ok((least, arrow::compute::concat_batches(batches[0].schema_ref(), &batches)?.columns().to_vec()))
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let (tables, mut session) = (SessionContext::new_with_state(session()), session());
    tables.register_table("t", table(ROWS)?)?;
    tables.register_table("d", table(ROWS / 16)?)?;
    session.config_mut().options_mut().execution.target_partitions = 1;
    let context =
        RunContext { memory: Memory::without_disk(8 << 30).query(8 << 30), cancel: Default::default() };
    println!("| | Ours, ms | DataFusion, ms |\n|---|---|---|");
    for (name, sql) in CASES {
        let plan = session.optimize(&session.create_logical_plan(sql).await?)?;
        let ours = timed(async || {
            let batches = run_locally(&plan, session.clone(), &context).map_err(berth_sql::error::wrap)?;
            batches.try_collect().await.map_err(berth_sql::error::wrap)
        });
        let theirs = timed(async || {
            collect(
                DefaultPhysicalPlanner::default().create_physical_plan(&plan, &session).await?,
                session.task_ctx(),
            )
            .await
        });
        let (ours, theirs) = (ours.await?, theirs.await?);
        assert_eq!(ours.1, theirs.1, "{name}");
        println!("| {name} | {:.1} | {:.1} |", ours.0.as_secs_f64() * 1e3, theirs.0.as_secs_f64() * 1e3);
    }
    Ok(())
}
