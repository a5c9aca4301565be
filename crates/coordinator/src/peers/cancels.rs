//! Passes a driver's cancel on to the coordinator that has its session, so that it stops the request that was meant and no later one.

use std::time::{Duration, Instant};

use berth_protocol::coordinators::{
    AimLate, CancelRequest, CancelSession, CancelStep, RelayCancel, SessionKey,
};
use berth_rpc::Peer;
use berth_types::Result;
use futures::StreamExt;
use futures::future::{join_all, ready};
use futures::stream::FuturesUnordered;
use tokio::sync::Semaphore;
use tokio::time::sleep;

use super::TIMEOUT;
use crate::Coordinator;

const LATE_FOR: Duration = Duration::from_secs(120);
const RETRY_AFTER: Duration = Duration::from_millis(300);
/// A cancel needs no login, so those that outlive their connections have a limit of their own.
static LATE_CANCELS: Semaphore = Semaphore::const_new(1024);

impl Coordinator {
    /// Behind a balancer, the session may be any coordinator's. If this one cannot reach that, or has never heard of it,
    /// the workers can and have. If nobody reaches it, the cancel is tried again after this has returned.
    pub async fn cancel_session(&self, key: SessionKey) {
        let nonce = Some(rand::random());
        let request = |step| CancelRequest { id: key.id, secret: key.secret, nonce, step };
        if self.sessions.cancel(request(CancelStep::Whole)) {
            return;
        }
        let others = Vec::from_iter(self.running());
        let send =
            async |step| self.ask(others.clone(), &CancelSession(request(step))).await.any(|found| found);
        let relay = |step| {
            let relays = self.relays();
            let replies = relays.iter().map(|peer| peer.call(&RelayCancel(request(step)), TIMEOUT));
            FuturesUnordered::from_iter(replies).any(|reply| ready(reply == Ok(true)))
        };
        let is_stopped = send(CancelStep::Aim).await && send(CancelStep::Fire).await
            || relay(CancelStep::Aim).await && relay(CancelStep::Fire).await;
        if !is_stopped && let Ok(permit) = LATE_CANCELS.try_acquire() {
            let returned = Instant::now();
            let tries =
                join_all(others.iter().map(|to| keep_cancelling(self.network.peer(*to), key, returned)));
            tokio::spawn(async move { (tries.await, drop(permit)) });
        }
    }
}

async fn keep_cancelling(peer: Peer, key: SessionKey, returned: Instant) {
    while returned.elapsed() < LATE_FOR && cancel_late(&peer, key, returned).await.is_err() {
        sleep(RETRY_AFTER).await;
    }
}

/// Stops only a request that began before the client's cancel `returned`. It compares durations, so the clocks need not agree.
async fn cancel_late(peer: &Peer, key: SessionKey, returned: Instant) -> Result<()> {
    let nonce = Some(rand::random());
    if peer.call(&AimLate(key, nonce), TIMEOUT).await?.is_some_and(|age| age >= returned.elapsed()) {
        let fire = CancelRequest { id: key.id, secret: key.secret, nonce, step: CancelStep::Fire };
        peer.call(&CancelSession(fire), TIMEOUT).await?;
    }
    Ok(())
}
