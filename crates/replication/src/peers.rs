//! Calls to other workers. One that does not answer is asked by way of a coordinator, which has a link to both.

use std::net::SocketAddr;
use std::pin::pin;
use std::time::{Duration, Instant};

use berth_protocol::proxied::Proxied;
use berth_rpc::Call;
use berth_types::{Code, Result};
use futures::future::{Either, select};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use crate::Replicas;

pub(crate) const TIMEOUT: Duration = Duration::from_secs(3);
/// For a peer that answers probes while its disk hangs.
pub(crate) const CALL_DEADLINE: Duration = Duration::from_secs(30);
/// The same in the first round of a pull that somebody waits for. Peers that are only slow get their time in the next.
pub(crate) const FIRST_DEADLINE: Duration = Duration::from_secs(4);
/// When a peer has been silent for this long, the coordinator is asked as well. The first to bring a reply wins.
const PROXY_AFTER: Duration = Duration::from_millis(600);
/// If the coordinator won, it is asked first for this long.
const DETOUR_FOR: Duration = Duration::from_secs(10);

/// The peers for which the coordinator won, and when.
#[derive(Default)]
pub(crate) struct Detours(Mutex<FxHashMap<SocketAddr, Instant>>);

impl Replicas {
    /// The call may be made more than once.
    pub(crate) async fn call<T, C>(&self, peer: SocketAddr, call: &C) -> Result<T>
    where
        C: Call<Reply = Result<T>> + Clone,
        Proxied<C>: Call<Reply = Option<Result<T>>>,
    {
        self.call_by(CALL_DEADLINE, peer, call).await
    }

    pub(crate) async fn call_by<T, C>(&self, deadline: Duration, peer: SocketAddr, call: &C) -> Result<T>
    where
        C: Call<Reply = Result<T>> + Clone,
        Proxied<C>: Call<Reply = Option<Result<T>>>,
    {
        let reply = tokio::time::timeout(deadline, self.call_either_way(peer, call)).await;
        reply.map_err(|_| Code::Unavailable.error(format!("{peer} did not answer in time")))??
    }

    async fn call_either_way<C: Call + Clone>(&self, peer: SocketAddr, call: &C) -> Result<C::Reply>
    where
        Proxied<C>: Call<Reply = Option<C::Reply>>,
    {
        let direct = |timeout| self.network.peer(peer).call(call, timeout);
        let is_detoured = self.detours.0.lock().get(&peer).is_some_and(|since| since.elapsed() < DETOUR_FOR);
        if is_detoured && let Some(reply) = self.call_by_proxy(peer, call).await {
            return Ok(reply);
        }
        self.detours.0.lock().remove(&peer);
        if let Ok(reply) = direct(PROXY_AFTER).await {
            return Ok(reply);
        }
        let proxied = async {
            let reply = self.call_by_proxy(peer, call).await?;
            self.detours.0.lock().insert(peer, Instant::now());
            Some(reply)
        };
        match select(pin!(direct(TIMEOUT)), pin!(proxied)).await {
            Either::Left((Ok(reply), _)) | Either::Right((Some(reply), _)) => Ok(reply),
            Either::Left((Err(error), proxied)) => Ok(proxied.await.ok_or(error)?),
            Either::Right((None, direct)) => Ok(direct.await?),
        }
    }

    async fn call_by_proxy<C: Call + Clone>(&self, peer: SocketAddr, call: &C) -> Option<C::Reply>
    where
        Proxied<C>: Call<Reply = Option<C::Reply>>,
    {
        let coordinator = (*self.coordinator.lock())?;
        let reply = self.network.peer(coordinator).call(&Proxied { peer, call: call.clone() }, TIMEOUT);
        reply.await.ok()?
    }
}
