//! Asks a coordinator, every few seconds, what this worker should hold, and remembers how far it had got.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use berth_protocol::coordinators::{RelayCancel, RelayQuestion, RelayedCancel, SealedQuestion};
use berth_protocol::members::{Drain, Heartbeat, HeartbeatReply, ReadClock};
use berth_rpc::{Router, Symptom};
use berth_storage::Owner;
use berth_types::{ClusterId, Code, Error, FEATURE_VERSION, Result};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;

use crate::Replicas;
use crate::desired_state::Current;

const INTERVAL: Duration = Duration::from_secs(2);
const RETRY: Duration = Duration::from_millis(300);
const TIMEOUT: Duration = Duration::from_secs(2);
/// A client waits meanwhile.
const RELAY_TIMEOUT: Duration = Duration::from_millis(700);
/// For a coordinator that answers probes, and nothing else.
const DEADLINE: Duration = Duration::from_secs(15);
/// Counted from the first heartbeat that fails, so that a process that was paused is not taken for one that is cut off.
const OUT_OF_TOUCH_AFTER: Duration = Duration::from_secs(30);
const CALLERS_KEPT_FOR: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(crate) struct Contact {
    /// The coordinators that have called lately, and when.
    callers: Mutex<BTreeMap<SocketAddr, Instant>>,
    /// Why the last heartbeat failed, once they have long been failing.
    lost: Mutex<Option<Error>>,
    drain: Mutex<Option<Drain>>,
}

impl Replicas {
    /// Notes where a coordinator is. False if it is of another cluster. An empty disk could belong to any, so then
    /// only the worker's settings say where to join.
    pub fn hear_from(&self, coordinator: Option<SocketAddr>, cluster: ClusterId) -> bool {
        let Some(own) = self.identity.cluster() else { return true };
        if own == cluster {
            self.contact.callers.lock().extend(coordinator.map(|address| (address, Instant::now())));
        }
        own == cluster
    }

    /// An error while no coordinator tells it what it should hold: it then neither repairs nor compacts its replicas.
    pub fn check_heartbeats(&self) -> Result<()> {
        self.contact.lost.lock().as_ref().map_or(Ok(()), |cause| {
            let name = &self.config.name;
            Err(Code::Unavailable
                .error(format!("no coordinator answers {name}'s heartbeats: {}", cause.message)))
        })
    }

    /// Why it is given no buckets, if an operator has drained it.
    pub fn why_drained(&self) -> Option<String> {
        let what = match (*self.contact.drain.lock())? {
            Drain::UnderWay => "draining: DRAIN WORKER is moving its buckets away",
            Drain::Done => "drained: it serves nothing since DRAIN WORKER, and may be stopped",
        };
        Some(format!("{what}. To undo that, run UNDRAIN WORKER '{}'", self.config.name.replace('\'', "''")))
    }

    /// Those of its settings, and those that have called.
    fn coordinators(&self) -> Vec<SocketAddr> {
        let (mut all, mut callers) = (self.config.coordinators.borrow().clone(), self.contact.callers.lock());
        callers.retain(|_, at| at.elapsed() < CALLERS_KEPT_FOR);
        all.extend(callers.keys());
        all.sort_unstable();
        all.dedup();
        all
    }

    pub(crate) fn route_cancels(self: &Arc<Self>, router: &mut Router) {
        let this = self.clone();
        router.on(move |RelayCancel(key)| {
            let relay = |coordinator| this.network.peer(coordinator).call(&RelayedCancel(key), TIMEOUT);
            let replies = FuturesUnordered::from_iter(this.coordinators().into_iter().map(relay));
            replies.any(|reply| std::future::ready(reply == Ok(true)))
        });
        let network = self.network.clone();
        router.on(move |RelayQuestion { to, question }| {
            let reply = network.peer(to).call(&question, RELAY_TIMEOUT);
            async { reply.await.ok().flatten() }
        });
    }

    pub(crate) fn route_clock(&self, router: &mut Router) {
        router.on(|ReadClock| std::future::ready(SystemTime::now()));
    }

    pub(crate) async fn keep_sending_heartbeats(self: &Arc<Self>) {
        // Spreads the workers over the coordinators.
        let mut coordinator_index = usize::from(rand::random::<u16>());
        // By code, or a coordinator that is down would hide why another refuses.
        let (mut logged, mut failing_since) = (Vec::<(Code, Instant)>::new(), None);
        loop {
            let coordinators = self.coordinators();
            let outcome = match coordinators.get(coordinator_index % coordinators.len().max(1)) {
                Some(&coordinator) => self.heartbeat(coordinator).await,
                None => Err(Code::Unavailable.error("no coordinator is known yet")),
            };
            let pause = match outcome {
                Ok(()) => {
                    (logged, failing_since) = (Vec::new(), None);
                    *self.contact.lost.lock() = None;
                    INTERVAL
                }
                Err(error) => {
                    logged.retain(|(_, at)| at.elapsed() < 30 * INTERVAL);
                    if logged.iter().all(|(code, _)| *code != error.code) {
                        tracing::warn!(%error, "cannot send a heartbeat, and will keep trying");
                        logged.push((error.code, Instant::now()));
                    }
                    if failing_since.get_or_insert_with(Instant::now).elapsed() >= OUT_OF_TOUCH_AFTER {
                        *self.contact.lost.lock() = Some(error);
                    }
                    coordinator_index += 1;
                    RETRY
                }
            };
            tokio::time::sleep(pause.mul_f64(rand::random_range(0.75..1.25))).await;
        }
    }

    async fn whole_reply(&self, coordinator: SocketAddr, mut heartbeat: Heartbeat) -> Result<HeartbeatReply> {
        let mut reply = self.call_within(coordinator, &heartbeat, TIMEOUT, DEADLINE).await?;
        while let Some(earlier) = reply.desired_state.take_if(|state| state.rest.is_some()) {
            heartbeat.rest = earlier.rest;
            reply = self.call_within(coordinator, &heartbeat, TIMEOUT, DEADLINE).await?;
            reply.desired_state = reply.desired_state.map(|next| earlier.followed_by(next));
        }
        Ok(reply)
    }

    /// A coordinator that is too old would admit this worker, and its reply would not show its age. But it lacks this call.
    async fn check_release(&self, coordinator: SocketAddr) -> Result<()> {
        let reply = self.network.peer(coordinator).call(&SealedQuestion(Default::default()), TIMEOUT);
        match tokio::time::timeout(DEADLINE, reply).await {
            Ok(Err(error)) if error.symptom == Symptom::Declined => {
                Err(Error::too_old(format!("the coordinator at {coordinator}")))
            }
            Ok(reply) => Ok(reply.map(drop)?),
            Err(_) => Err(Code::Unavailable.error(format!("{coordinator} did not answer in time"))),
        }
    }

    async fn heartbeat(self: &Arc<Self>, coordinator: SocketAddr) -> Result<()> {
        if *self.coordinator.lock() != Some(coordinator) {
            self.check_release(coordinator).await?;
        }
        let held = self.current.borrow().clone();
        let seen = self.identity.seen();
        let heartbeat = Heartbeat {
            name: self.config.name.clone(),
            zone: self.config.zone.clone(),
            address: self.config.address,
            cores: self.config.cores,
            seen: self.identity.cluster().map(|cluster| (cluster, seen)),
            incarnation: Some(self.identity.incarnation),
            applied_stamp: held.as_ref().map(|held| held.desired_state.stamp),
            definitions: held.as_ref().and_then(|held| held.desired_state.definitions),
            rest: None,
            lagging: self.incomplete().into_iter().collect(),
            has_failed_disk: self.check_disk().is_err(),
            build: self.network.build().to_owned(),
            feature_version: FEATURE_VERSION,
        };
        let sent_at = Instant::now();
        let HeartbeatReply { cluster, worker, desired_state, unpinned, drain } =
            self.whole_reply(coordinator, heartbeat).await?;
        let drain_before = std::mem::replace(&mut *self.contact.drain.lock(), drain);
        if drain_before != drain {
            tracing::warn!("{}", self.why_drained().as_deref().unwrap_or("its drain has been undone"));
        }

        let version = desired_state.as_ref().map(|desired_state| desired_state.version);
        if version.is_some() || self.identity.joined() != Some((cluster, worker)) {
            let this = self.clone();
            let record = move || {
                this.identity.join(cluster, worker)?;
                // A worker whose disk is full must still get its desired state, which lets it make room.
                Ok::<_, Error>(this.identity.remember(version.unwrap_or(seen)).ok())
            };
            tokio::task::spawn_blocking(record).await.map_err(Error::internal)??;
        }
        if let Some(version) = version.filter(|version| *version < seen) {
            return Err(Code::Unavailable
                .error(format!("{coordinator} is at version {version}, behind this worker's {seen}")));
        }
        self.store.set_owner(Owner::new(cluster, &self.config.name));
        *self.coordinator.lock() = Some(coordinator);
        let current = match desired_state {
            Some(desired_state) => Some(Current::new(desired_state, sent_at, held.as_ref())),
            None => held.map(|held| Current { confirmed_at: sent_at, ..held }),
        };
        self.current.send_replace(current.map(|current| Current { unpinned: unpinned.into(), ..current }));
        Ok(())
    }
}
