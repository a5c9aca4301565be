//! Asks a coordinator, every few seconds, what this worker should hold.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use berth_plan::{Code, Error, Result};
use berth_protocol::members::{CheckIn, CheckedIn};

use crate::Replicas;
use crate::assignment::Current;

const INTERVAL: Duration = Duration::from_secs(2);
const RETRY: Duration = Duration::from_millis(300);
const PATIENCE: Duration = Duration::from_secs(2);
/// For a coordinator that answers probes, and nothing else.
const DEADLINE: Duration = Duration::from_secs(15);

impl Replicas {
    pub(crate) async fn keep_checking_in(self: &Arc<Self>) {
        // Spreads the workers over the coordinators.
        let mut turn = usize::from(rand::random::<u16>());
        let mut last_failure = None;
        loop {
            let coordinators = self.config.coordinators.borrow().clone();
            let outcome = match coordinators.get(turn % coordinators.len().max(1)) {
                Some(&coordinator) => self.check_in(coordinator).await,
                None => Err(Code::Unavailable.error("no coordinator is known yet")),
            };
            let pause = match outcome {
                Ok(()) => {
                    last_failure = None;
                    INTERVAL
                }
                Err(error) => {
                    if last_failure.is_none_or(|at: Instant| at.elapsed() > 30 * INTERVAL) {
                        tracing::warn!(%error, "cannot check in, and will keep trying");
                        last_failure = Some(Instant::now());
                    }
                    turn += 1;
                    RETRY
                }
            };
            tokio::time::sleep(pause.mul_f64(rand::random_range(0.75..1.25))).await;
        }
    }

    async fn check_in(self: &Arc<Self>, coordinator: SocketAddr) -> Result<()> {
        let held = self.current.borrow().clone();
        let check_in = CheckIn {
            name: self.config.name.clone(),
            zone: self.config.zone.clone(),
            address: self.config.address,
            cores: self.config.cores,
            seen: self.identity.cluster().map(|cluster| (cluster, self.identity.version())),
            settled: held.as_ref().map(|held| held.assignment.stamp),
            lagging: self.lagging.lock().iter().copied().collect(),
        };
        let sent_at = Instant::now();
        let reply =
            tokio::time::timeout(DEADLINE, self.network.peer(coordinator).call(&check_in, PATIENCE)).await;
        let reply =
            reply.map_err(|_| Code::Unavailable.error(format!("{coordinator} did not answer in time")))?;
        let CheckedIn { cluster, worker, assignment } =
            reply.map_err(|error| Code::Unavailable.error(error.to_string()))??;

        let version = assignment.as_ref().map(|assignment| assignment.version);
        if version.is_some() || self.identity.joined() != Some((cluster, worker)) {
            let this = self.clone();
            let record = move || {
                this.identity
                    .join(cluster, worker)
                    .map(|()| version.map(|version| this.identity.remember(version)))
            };
            tokio::task::spawn_blocking(record).await.map_err(Error::internal)??;
        }
        let seen = self.identity.version();
        if let Some(version) = version.filter(|version| *version < seen) {
            return Err(Code::Unavailable
                .error(format!("{coordinator} is at version {version}, behind this worker's {seen}")));
        }
        *self.coordinator.lock() = Some(coordinator);
        self.current.send_replace(match assignment {
            Some(assignment) => Some(Current::new(assignment, sent_at)),
            None => held.map(|held| Current { confirmed_at: sent_at, ..held }),
        });
        Ok(())
    }
}
