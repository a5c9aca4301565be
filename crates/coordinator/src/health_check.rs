//! Whether this coordinator can serve `SELECT 1`, found out by trying each second.
//!
//! The try needs a planner and a thread of the compute pool, as any statement does. It skips admission, since a
//! cluster that is full is no better through another coordinator.

use std::sync::Arc;
use std::time::Duration;

use berth_planner::{Options, Plan, Tables};
use berth_types::{Code, Error, Result};
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::time::{sleep, timeout};
use tokio_util::task::AbortOnDropHandle;

use crate::planners::{Job, Planners};

const TRY_EVERY: Duration = Duration::from_secs(1);
const ANSWER_WITHIN: Duration = Duration::from_secs(5);

/// Why the last try failed, if it did.
pub struct HealthCheck(Mutex<Option<Error>>);

impl HealthCheck {
    pub fn start(planners: Arc<Planners>, compute: Handle) -> Arc<HealthCheck> {
        let health_check = Arc::new(HealthCheck(Mutex::default()));
        let kept = health_check.clone();
        tokio::spawn(async move {
            loop {
                let suspected = |_| Code::Busy.error(format!("it had no answer in {ANSWER_WITHIN:?}"));
                let outcome = timeout(ANSWER_WITHIN, select_one(&planners, &compute)).await;
                *kept.0.lock() = outcome.map_err(suspected).flatten().err();
                planners.trim();
                sleep(TRY_EVERY).await;
            }
        });
        health_check
    }

    pub fn check(&self) -> Result<()> {
        self.0.lock().as_ref().map_or(Ok(()), |cause| {
            Err(Code::Unavailable.error(format!("this coordinator cannot serve SELECT 1: {cause}")))
        })
    }
}

async fn select_one(planners: &Planners, compute: &Handle) -> Result<()> {
    let job = Job::Plan {
        sql: "SELECT 1".into(),
        parameters: Vec::new(),
        options: Options::default(),
        views: Vec::new(),
    };
    let reply = planners.run("", &job, &Tables::new()).await?;
    let decoding = compute.spawn(async { reply.decode::<Plan>()?.graph.check() });
    AbortOnDropHandle::new(decoding).await.map_err(Error::internal)?
}
