//! Waiters are bounded, and leave the lock queue however they end.

#[allow(dead_code, reason = "other tests use the rest")]
mod support;

use std::time::Duration;

use berth_catalog::*;
use berth_types::*;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tempfile::TempDir;

const LONG: Duration = Duration::from_secs(3600);

async fn open(dir: &TempDir) -> Catalog {
    let catalog = Catalog::embedded(dir.path(), None).await.unwrap();
    for change in support::set_up(1) {
        catalog.change(|_| Ok(Some(change.clone()))).await.unwrap();
    }
    catalog
}

fn request(waiter: u64, table: u64, timeout: Duration) -> LockRequest {
    LockRequest { waiter_id: WaiterId(waiter), tables: vec![TableId(table as _)], timeout }
}

async fn join(catalog: &Catalog, waiter: u64, table: u64) -> Result<LockPlace> {
    let place = catalog.lock_place(WaiterId(waiter));
    place.join_in_turn(request(waiter, table, LONG)).await.map(|()| place)
}

async fn wait_for_queue(catalog: &Catalog, waiters: &[u64]) {
    let waiting = async {
        while !catalog.cached().lock_queue().map(|it| it.waiter_id.0).eq(waiters.iter().copied()) {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(60), waiting).await.expect("the queue has other waiters");
}

#[tokio::test]
async fn a_few_are_queued_the_rest_wait_in_order_and_too_many_are_refused() {
    let dir = TempDir::new().unwrap();
    let catalog = open(&dir).await;
    let mut queued = Vec::new();
    for waiter in 0..4 {
        queued.push(join(&catalog, waiter, 0).await.unwrap());
    }
    let mut waiting = FuturesUnordered::from_iter((4..4 + 1025).map(|waiter| join(&catalog, waiter, 0)));
    assert_eq!(waiting.next().await.unwrap().err().unwrap().code, Code::Busy);
    drop(join(&catalog, 9999, 1).await.expect("another table has a line of its own"));

    queued.remove(1);
    queued.push(waiting.next().await.unwrap().unwrap());
    wait_for_queue(&catalog, &[0, 2, 3, 4]).await;
    drop((waiting, queued));
    wait_for_queue(&catalog, &[]).await;
    join(&catalog, 5, 0).await.unwrap();
}

#[tokio::test]
async fn the_requests_of_the_dead_go_though_nobody_waits_them_out() {
    let dir = TempDir::new().unwrap();
    let catalog = open(&dir).await;
    let brief = Duration::from_millis(100);
    for request in [request(0, 0, brief), request(1, 0, brief), request(2, 0, LONG), request(3, 0, brief)] {
        catalog.change(|_| Ok(Some(Change::RequestLock(request.clone())))).await.unwrap();
    }
    wait_for_queue(&catalog, &[2, 3]).await;
}
