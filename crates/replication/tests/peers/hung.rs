//! A peer whose disk has just hung, or that is just being paused, still describes its heads, and then sends nothing.

use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use berth_protocol::data::{Describe, FetchSegments};
use berth_protocol::members::Locate;
use berth_rpc::Router;
use berth_types::{Code, TableId};

use crate::VOTERS;
use crate::cluster::*;

const TIMEOUT: Duration = Duration::from_secs(60);

fn serve(router: Router) -> std::net::SocketAddr {
    let server = bind();
    let address = server.address();
    tokio::spawn(server.serve(router));
    address
}

#[tokio::test]
async fn a_read_gets_its_rows_though_the_first_peer_that_it_asks_hangs() {
    let mut cluster = Cluster::start().await;
    cluster.commit(VOTERS, 10).await;
    let hung = Arc::new(OnceLock::new());
    let stand_in = |&worker: &usize| {
        let (mut router, hung) = (Router::default(), hung.clone());
        let voter = network().peer(cluster.workers[worker].as_ref().unwrap().address);
        let described = voter.clone();
        router.on(move |call: Describe| {
            let reply = described.call(&call, TIMEOUT);
            async { reply.await.unwrap() }
        });
        router.on(move |call: FetchSegments| {
            let (hangs, reply) = (*hung.get_or_init(|| worker) == worker, voter.call(&call, TIMEOUT));
            async move { if hangs { std::future::pending().await } else { reply.await.unwrap() } }
        });
        serve(router)
    };
    let (voters, mut coordinator) = (Vec::from_iter(VOTERS.iter().map(stand_in)), Router::default());
    coordinator.on(move |locate: Locate| std::future::ready(Ok(vec![voters.clone(); locate.keys.len()])));
    let head = cluster.catalog.lock().head;
    let read = cluster.replicas(READ_REPLICA).read(serve(coordinator), TableId(0), &[(0, head)]).await;
    assert_eq!(read.unwrap()[0].rows(), 10);
    assert!(hung.get().is_some());
}

/// Each call to a paused peer takes seconds, for which the pull keeps every commit from fetching the same replicas.
#[tokio::test]
async fn a_pull_does_not_go_back_to_a_peer_that_has_failed_while_another_answers() {
    let mut cluster = Cluster::start().await;
    cluster.commit(VOTERS, 10).await;
    let voter = network().peer(cluster.workers[0].as_ref().unwrap().address);
    let (mut failing, mut lacking, fetches) =
        (Router::default(), Router::default(), Arc::new(AtomicU32::new(0)));
    failing.on(move |call: Describe| {
        let reply = voter.call(&call, TIMEOUT);
        async { reply.await.unwrap() }
    });
    let counted = fetches.clone();
    failing.on(move |_: FetchSegments| {
        counted.fetch_add(1, Relaxed);
        std::future::ready(Err(Code::Unavailable.error("out of reach")))
    });
    lacking.on(|call: Describe| std::future::ready(Ok(vec![None; call.heads.len()])));
    lacking.on(|call: FetchSegments| std::future::ready(Ok(vec![None; call.segments.len()])));
    let (voters, mut coordinator) = (vec![serve(failing), serve(lacking)], Router::default());
    coordinator.on(move |locate: Locate| std::future::ready(Ok(vec![voters.clone(); locate.keys.len()])));
    let head = cluster.catalog.lock().head;
    let read = cluster.replicas(READ_REPLICA).read(serve(coordinator), TableId(0), &[(0, head)]).await;
    assert!(read.is_err());
    assert_eq!(fetches.load(Relaxed), 1);
}
