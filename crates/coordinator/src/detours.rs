//! Passes pages between two workers that cannot reach each other. A coordinator has a connection to both,
//! and that is far cheaper than moving the reader or making the output again.

use std::sync::Arc;
use std::time::Duration;

use berth_protocol::query::{Detour, Page};
use berth_transport::Router;
use tokio::sync::Semaphore;

use crate::fleet::Fleet;

const PAGES_AT_ONCE: usize = 256;
const LOOK_EVERY: Duration = Duration::from_millis(100);

pub(crate) fn route(fleet: Arc<Fleet>, router: &mut Router) {
    let turns = Arc::new(Semaphore::new(PAGES_AT_ONCE));
    router.on(move |detour: Detour| pass_on(fleet.clone(), turns.clone(), detour));
}

async fn pass_on(fleet: Arc<Fleet>, turns: Arc<Semaphore>, detour: Detour) -> Option<Page> {
    let Detour { holder, fetch, patience } = detour;
    // The query may be of an earlier process at this address.
    if holder.index() >= fleet.workers() {
        return None;
    }
    let is_silent_here_too = async {
        while !fleet.tracker().is_suspected(holder) {
            tokio::time::sleep(LOOK_EVERY).await;
        }
    };
    let page = async {
        let _turn = turns.acquire().await;
        fleet.peer(holder).call(&fetch, patience).await.ok()?
    };
    tokio::select! {
        biased;
        () = is_silent_here_too => None,
        page = page => page,
    }
}
