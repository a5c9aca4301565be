//! Whether this coordinator can serve `SELECT 1`, found out by trying each second.
//!
//! The try needs a planner and a thread of the compute pool, as any statement does. It skips admission, since a
//! cluster that is full is no better through another coordinator.

use std::sync::Arc;
use std::time::Duration;

use berth_plan::{Code, Error, Result};
use berth_planner::{Options, Plan, Tables};
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};
use tokio_util::task::AbortOnDropHandle;

use crate::Coordinator;
use crate::planners::Job;

const TRY_EVERY: Duration = Duration::from_secs(1);
const ANSWER_WITHIN: Duration = Duration::from_secs(5);

/// Why the last try failed, if it did.
#[derive(Default)]
pub struct Pulse(Mutex<Option<Error>>);

impl Pulse {
    pub fn check(&self) -> Result<()> {
        self.0.lock().as_ref().map_or(Ok(()), |cause| {
            Err(Code::Unavailable.error(format!("this coordinator cannot serve SELECT 1: {cause}")))
        })
    }
}

impl Coordinator {
    pub(crate) async fn take_pulse(self: Arc<Self>) {
        loop {
            let silent = |_| Code::Busy.error(format!("it had no answer in {ANSWER_WITHIN:?}"));
            let outcome = timeout(ANSWER_WITHIN, self.select_one()).await.map_err(silent).flatten();
            *self.pulse.0.lock() = outcome.err();
            self.planners.trim();
            sleep(TRY_EVERY).await;
        }
    }

    async fn select_one(&self) -> Result<()> {
        let job = Job::Plan { sql: "SELECT 1".into(), parameters: Vec::new(), options: Options::default() };
        let reply = self.planners.run("", &job, &Tables::new()).await?;
        let decoding = self.compute.spawn(async { reply.decode::<Plan>()?.graph.check() });
        AbortOnDropHandle::new(decoding).await.map_err(Error::internal)?
    }
}
