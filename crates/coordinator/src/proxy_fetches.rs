//! Passes pages and replicas between two workers that cannot reach each other. A coordinator has a connection to both,
//! and that is far cheaper than moving the reader or making the output again.

use std::sync::Arc;
use std::time::Duration;

use berth_exec::Memory;
use berth_protocol::data::{Describe, FetchSegments};
use berth_protocol::proxied::Proxied;
use berth_protocol::query::ProxyFetch;
use berth_protocol::seals::{DescribeSeals, FetchRange, ListSeal};
use berth_protocol::staged::ListStaged;
use berth_protocol::writes::PeerStage;
use berth_rpc::{Call, Router};
use berth_types::WorkerId;
use bytes::Bytes;
use tokio::sync::{Mutex, Semaphore};

use crate::fleet::Fleet;

const PAGES_AT_ONCE: usize = 256;
/// As it came, and in the frame that passes it on.
const PAGE_COPIES: usize = 2;
/// These are of a few megabytes.
const COPIES_AT_ONCE: usize = 32;
const COPY_TIMEOUT: Duration = Duration::from_secs(3);
const LOOK_EVERY: Duration = Duration::from_millis(100);

#[derive(Clone)]
struct Proxy {
    fleet: Arc<Fleet>,
    slots: Arc<Semaphore>,
}

pub(crate) fn route(fleet: Arc<Fleet>, memory: Memory, router: &mut Router) {
    let copies = Proxy { fleet: fleet.clone(), slots: Arc::new(Semaphore::new(COPIES_AT_ONCE)) };
    copies.route::<Describe>(router);
    copies.route::<FetchSegments>(router);
    copies.route::<ListStaged>(router);
    copies.route::<DescribeSeals>(router);
    copies.route::<ListSeal>(router);
    copies.route::<FetchRange>(router);
    copies.route::<PeerStage>(router);
    let pages = Proxy { fleet, slots: Arc::new(Semaphore::new(PAGES_AT_ONCE)) };
    let queue = Arc::new(Mutex::new(()));
    router.on_large(move |ProxyFetch { producer, fetch, timeout }, backlog| {
        let (pages, queue, backlog) = (pages.clone(), queue.clone(), backlog.clone());
        let mut held = memory.query(0).transit();
        async move {
            let reply = pages.unless_suspected(producer, async {
                backlog.short().await;
                let _turn =
                    held.spare_or_in_turn(PAGE_COPIES * fetch.room_bytes as usize, &queue).await.ok()?;
                pages.call(producer, &fetch, timeout).await?
            });
            let page = reply.await;
            let bytes = page.as_ref().and_then(|page| page.rows.as_ref()).map_or(0, Bytes::len);
            held.shrink_to(PAGE_COPIES * bytes);
            (page, Some(backlog.add(bytes, held)))
        }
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
            async move { this.unless_suspected(worker?, this.call(worker?, &call, COPY_TIMEOUT)).await }
        });
    }

    async fn call<C: Call + Sync>(&self, worker: WorkerId, call: &C, timeout: Duration) -> Option<C::Reply> {
        let _slot = self.slots.acquire().await;
        self.fleet.peer(worker).call(call, timeout).await.ok()
    }

    async fn unless_suspected<T>(
        &self,
        worker: WorkerId,
        reply: impl Future<Output = Option<T>>,
    ) -> Option<T> {
        let fleet = &self.fleet;
        // The query may be of an earlier process at this address.
        if worker.index() >= fleet.workers() {
            return None;
        }
        let is_suspected_here_too = async {
            while !fleet.tracker().is_suspected(worker) {
                tokio::time::sleep(LOOK_EVERY).await;
            }
        };
        tokio::select! {
            biased;
            () = is_suspected_here_too => None,
            reply = reply => reply,
        }
    }
}
