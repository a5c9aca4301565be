//! Passes pages and replicas between two workers that cannot reach each other. A coordinator has a connection to both,
//! and that is far cheaper than moving the reader or making the output again.

use std::sync::Arc;
use std::time::Duration;

use berth_protocol::data::{Describe, FetchSegments};
use berth_protocol::proxied::Proxied;
use berth_protocol::query::ProxyFetch;
use berth_protocol::seals::{DescribeSeals, FetchRange};
use berth_rpc::{Call, Router};
use berth_types::WorkerId;
use tokio::sync::Semaphore;

use crate::fleet::Fleet;

const PAGES_AT_ONCE: usize = 256;
/// These are of a few megabytes.
const COPIES_AT_ONCE: usize = 32;
const COPY_TIMEOUT: Duration = Duration::from_secs(3);
const LOOK_EVERY: Duration = Duration::from_millis(100);

#[derive(Clone)]
struct Proxy {
    fleet: Arc<Fleet>,
    slots: Arc<Semaphore>,
}

pub(crate) fn route(fleet: Arc<Fleet>, router: &mut Router) {
    let copies = Proxy { fleet: fleet.clone(), slots: Arc::new(Semaphore::new(COPIES_AT_ONCE)) };
    copies.route::<Describe>(router);
    copies.route::<FetchSegments>(router);
    copies.route::<DescribeSeals>(router);
    copies.route::<FetchRange>(router);
    let pages = Proxy { fleet, slots: Arc::new(Semaphore::new(PAGES_AT_ONCE)) };
    router.on(move |ProxyFetch { producer, fetch, timeout }| {
        let reply = pages.clone().pass_on(producer, fetch, timeout);
        async move { reply.await? }
    });
}

impl Proxy {
    fn route<C: Call + Sync>(&self, router: &mut Router)
    where
        Proxied<C>: Call<Reply = Option<C::Reply>>,
    {
        let this = self.clone();
        router.on(move |Proxied { peer, call }: Proxied<C>| {
            let (this, worker) = (this.clone(), this.fleet.worker_at(peer));
            async move { this.pass_on(worker?, call, COPY_TIMEOUT).await }
        });
    }

    async fn pass_on<C: Call + Sync>(self, worker: WorkerId, call: C, timeout: Duration) -> Option<C::Reply> {
        let Proxy { fleet, slots } = self;
        // The query may be of an earlier process at this address.
        if worker.index() >= fleet.workers() {
            return None;
        }
        let is_suspected_here_too = async {
            while !fleet.tracker().is_suspected(worker) {
                tokio::time::sleep(LOOK_EVERY).await;
            }
        };
        let reply = async {
            let _slot = slots.acquire().await;
            fleet.peer(worker).call(&call, timeout).await.ok()
        };
        tokio::select! {
            biased;
            () = is_suspected_here_too => None,
            reply = reply => reply,
        }
    }
}
