//! Plans and runs statements under a small memory limit, cancels them soon, and sees what they took.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex, Once, mpsc};
use std::time::Duration;

use berth_exec::{FragmentPlan, Memory, Plan, Request, RunContext, session};
use berth_sql::error;
use berth_types::{Code, Result};
use datafusion::catalog::MemTable;
use datafusion::logical_expr::LogicalPlan;
use datafusion::prelude::SessionContext;
use futures::executor::block_on;
use futures::{StreamExt, stream};
use rustix::time::{ClockId, clock_gettime};

use crate::common::{BOUND, with_types};
use crate::heap;
use crate::values::TABLE;

const LIMIT_BYTES: usize = 64 << 20;
/// What a thread holds without a reservation, and a buffer that has just doubled but is not yet written to.
const SLACK_BYTES: usize = 80 << 20;
const CANCEL_AFTER_MS: u64 = 150;
/// The promise. It is held against CPU time, which a busy machine does not stretch.
const FREED_WITHIN: Duration = Duration::from_secs(10);
const THREADS: usize = 8;

/// Fails if any of them takes too much, or ends in an internal error. Gives how each ended.
pub fn run_all(statements: &[String]) -> Vec<Result<()>> {
    let (next, breaches, outcomes) =
        (AtomicUsize::new(0), Mutex::new(Vec::new()), Mutex::new(vec![Ok(()); statements.len()]));
    static REGISTER: Once = Once::new();
    REGISTER.call_once(|| {
        let provider = MemTable::try_new(TABLE.schema(), vec![vec![]]).unwrap();
        SessionContext::new_with_state(session()).register_table("x", Arc::new(provider)).unwrap();
    });
    let work = || {
        let dir = tempfile::tempdir().unwrap();
        let memory = Memory::new(usize::MAX, dir.path().into()).unwrap();
        while let at = next.fetch_add(1, Relaxed)
            && let Some(sql) = statements.get(at)
        {
            let (before, mut outcome) = (cpu_time(), Ok(()));
            let peak_bytes = heap::peak_bytes(sql, || outcome = run(sql, &memory));
            let used = cpu_time() - before;
            if peak_bytes > LIMIT_BYTES + SLACK_BYTES || used > FREED_WITHIN || memory.used_bytes() > 0 {
                breaches
                    .lock()
                    .unwrap()
                    .push(format!("{} MiB and {used:.1?} in {sql:.300}", peak_bytes >> 20));
            }
            if let Err(cause) = &outcome
                && cause.code == Code::Internal
            {
                breaches.lock().unwrap().push(format!("{:.200} in {sql:.300}", cause.message));
            }
            outcomes.lock().unwrap()[at] = outcome;
        }
    };
    std::thread::scope(|scope| {
        for _ in 0..THREADS {
            std::thread::Builder::new().stack_size(16 << 20).spawn_scoped(scope, work).unwrap();
        }
    });
    let breaches = breaches.into_inner().unwrap();
    assert!(breaches.is_empty(), "\n{}", breaches.join("\n"));
    outcomes.into_inner().unwrap()
}

fn run(sql: &str, memory: &Memory) -> Result<()> {
    let planned = std::panic::catch_unwind(|| berth_sql::bounds::meter::folding(|| block_on(plan(sql))));
    let (decoded, inputs) = planned.unwrap_or_else(|payload| Err(berth_types::Error::from_panic(payload)))?;
    let context = RunContext { memory: memory.query(LIMIT_BYTES), cancel: Default::default() };
    let (_running, ended) = mpsc::channel::<()>();
    let cancel = context.cancel.clone();
    let after_ms = std::env::var("EXTREME_CANCEL_MS").map_or(CANCEL_AFTER_MS, |ms| ms.parse().unwrap());
    std::thread::spawn(move || {
        _ = ended.recv_timeout(Duration::from_millis(after_ms));
        cancel.cancel();
    });
    let open =
        move |request: Request| stream::iter([Ok(TABLE.project(&inputs[request.index]).unwrap())]).boxed();
    let runtime = tokio::runtime::Builder::new_current_thread().build().unwrap();
    runtime.block_on(async {
        let mut batches = decoded.run(open, None, &context)?;
        while let Some(rows) = batches.next().await {
            // Whoever gets a batch copies it.
            let bytes = berth_types::batch_bytes(&rows?);
            drop(std::hint::black_box(Vec::<u8>::with_capacity(bytes)));
        }
        Ok(())
    })
}

/// With the columns of `x` that each input reads.
async fn plan(sql: &str) -> Result<(FragmentPlan, Vec<Vec<usize>>)> {
    let session = session();
    let plan = match sql.starts_with(BOUND) {
        true => crate::common::lowered(sql, "x", TABLE.schema())?,
        false => with_types().create_logical_plan(sql).await.map_err(error)?,
    };
    let mut inputs = Vec::new();
    let plan = Plan::of_logical(&session.optimize(&plan).map_err(error)?, &mut |leaf| match leaf {
        LogicalPlan::TableScan(scan) if scan.source.schema() == TABLE.schema() => {
            inputs.push(scan.projection.clone().unwrap_or((0..TABLE.num_columns()).collect()));
            Some(Plan::input(inputs.len() - 1, leaf.schema().inner()))
        }
        _ => None,
    });
    Ok((FragmentPlan::decode(&plan.map_err(error)?.encode())?, inputs))
}

/// Whether it got as far as to be run.
pub fn was_run(outcome: &Result<()>) -> bool {
    outcome.as_ref().err().is_none_or(|cause| {
        !matches!(
            cause.code,
            Code::Syntax | Code::InvalidStatement | Code::UndefinedFunction | Code::UndefinedColumn
        )
    })
}

fn cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap()
}
