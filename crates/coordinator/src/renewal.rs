//! Keeps this coordinator's lease on every worker, and so learns which are there and how loaded.

use std::sync::Arc;
use std::time::Duration;

use berth_catalog::MemberState;
use berth_plan::WorkerId;
use berth_supervisor::lease::RENEW_EVERY;
use tokio::time::sleep;

use crate::Coordinator;

const TICK: Duration = Duration::from_millis(50);
const PATIENCE: Duration = Duration::from_secs(2);
/// A worker that is back should not stay unused for a whole term.
const RETRY_EVERY: Duration = Duration::from_millis(250);

impl Coordinator {
    pub(crate) async fn watch_workers(self: Arc<Self>) {
        let mut watched = 0;
        loop {
            self.ledger.tick(TICK, &self.catalog.cached());
            let workers = self.ledger.workers();
            for worker in std::mem::replace(&mut watched, workers)..workers {
                tokio::spawn(self.clone().renew(WorkerId(worker as u32)));
            }
            sleep(TICK).await;
        }
    }

    async fn renew(self: Arc<Self>, worker: WorkerId) {
        // Spread over the period, so that 600 replies never arrive together.
        sleep(RENEW_EVERY.mul_f32(rand::random())).await;
        let mut was_reachable = true;
        loop {
            let began = tokio::time::Instant::now();
            let snapshot = self.catalog.cached();
            let member = &snapshot.workers[worker.index()];
            if member.state != MemberState::Removed {
                let reply = self.ledger.peer(worker).call(&self.records.renewal(), PATIENCE).await;
                match (&reply, std::mem::replace(&mut was_reachable, reply.is_ok())) {
                    (Err(error), true) => tracing::warn!(worker = member.name, %error, "a worker is down"),
                    (Ok(_), false) => tracing::info!(worker = member.name, "a worker is back"),
                    _ => {}
                }
                self.ledger.observe_renewal(worker, reply.ok());
            }
            drop(snapshot);
            tokio::time::sleep_until(began + if was_reachable { RENEW_EVERY } else { RETRY_EVERY }).await;
        }
    }
}
