//! Keeps this coordinator's lease on every worker, and so learns which are there and how loaded.

use std::sync::Arc;
use std::time::Duration;

use berth_catalog::MemberState;
use berth_protocol::query::{Renewal, Renewed};
use berth_scheduler::tuning::lease::{RENEW_EVERY, RENEWAL_TIMEOUT, RETRY_EVERY};
use berth_types::WorkerId;
use tokio::time::sleep;

use crate::Coordinator;

const TICK: Duration = Duration::from_millis(50);

impl Coordinator {
    pub(crate) async fn watch_workers(self: Arc<Self>) {
        let mut watched = 0;
        loop {
            self.fleet.tick(TICK, &self.catalog.cached());
            let workers = self.fleet.workers();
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
            let is_removed = member.state == MemberState::Removed;
            // One that was drained may still hold queries' outputs, until it is stopped.
            if !is_removed || !self.fleet.tracker().may_have_lapsed(self.fleet.now(), worker, Duration::ZERO)
            {
                let renewal = Renewal {
                    cluster: snapshot.cluster,
                    worker: member.name.clone(),
                    coordinator: self.controller.check().is_ok().then_some(self.address),
                    from: self.address,
                    renew: self.records.renewal(),
                };
                let reply = self.fleet.peer(worker).call(&renewal, RENEWAL_TIMEOUT).await;
                let reply = reply
                    .map_err(|error| error.to_string())
                    .and_then(|load| load.ok_or_else(|| "another worker has its address".into()));
                match (&reply, std::mem::replace(&mut was_reachable, reply.is_ok())) {
                    _ if is_removed => {}
                    (Err(error), true) => tracing::warn!(worker = member.name, %error, "a worker is down"),
                    (Ok(_), false) => tracing::info!(worker = member.name, "a worker is back"),
                    _ => {}
                }
                let load = reply.as_ref().ok().map(|renewed| renewed.load);
                self.fleet.tracker().observe_renewal(self.fleet.now(), worker, load);
                if let Ok(Renewed { progress, others, .. }) = reply {
                    progress.into_iter().for_each(|it| self.records.note_progress(it));
                    self.callers.note_leases(worker, others);
                }
            }
            drop(snapshot);
            tokio::time::sleep_until(began + if was_reachable { RENEW_EVERY } else { RETRY_EVERY }).await;
        }
    }
}
