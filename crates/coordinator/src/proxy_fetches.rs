//! Passes pages between two workers that cannot reach each other. A coordinator has a connection to both,
//! and that is far cheaper than moving the reader or making the output again.

use std::sync::Arc;
use std::time::Duration;

use berth_protocol::query::{Page, ProxyFetch};
use berth_rpc::Router;
use tokio::sync::Semaphore;

use crate::fleet::Fleet;

const PAGES_AT_ONCE: usize = 256;
const LOOK_EVERY: Duration = Duration::from_millis(100);

pub(crate) fn route(fleet: Arc<Fleet>, router: &mut Router) {
    let slots = Arc::new(Semaphore::new(PAGES_AT_ONCE));
    router.on(move |proxy_fetch: ProxyFetch| pass_on(fleet.clone(), slots.clone(), proxy_fetch));
}

async fn pass_on(fleet: Arc<Fleet>, slots: Arc<Semaphore>, proxy_fetch: ProxyFetch) -> Option<Page> {
    let ProxyFetch { producer, fetch, timeout } = proxy_fetch;
    // The query may be of an earlier process at this address.
    if producer.index() >= fleet.workers() {
        return None;
    }
    let is_suspected_here_too = async {
        while !fleet.tracker().is_suspected(producer) {
            tokio::time::sleep(LOOK_EVERY).await;
        }
    };
    let page = async {
        let _slot = slots.acquire().await;
        fleet.peer(producer).call(&fetch, timeout).await.ok()?
    };
    tokio::select! {
        biased;
        () = is_suspected_here_too => None,
        page = page => page,
    }
}
