//! A seal may be published before its base has reached every voter.

use berth_storage::SealLimits;
use berth_types::{Seals, hash};

use crate::cluster::*;

#[tokio::test]
async fn a_seal_is_installed_though_its_base_comes_after_the_last_change_of_the_catalog() {
    let mut cluster = Cluster::start().await;
    let late = cluster.link(0, &[hash::mix(0) as i64]);
    cluster.stop_worker(0).await;
    cluster.commit(&[1, 2], 1).await;
    let (base, store) = (cluster.catalog.lock().head, cluster.replicas(1).store());
    let begun = Seals { next_base: Some(base), ..Seals::default() };
    let build = |bucket| store.build_seal(&table(), bucket, &begun, false, SealLimits::within(0)).unwrap();
    store.keep_built((0..BUCKETS).map(build).collect()).unwrap();
    let manifest = store.sealed(keys().next().unwrap(), 1)[0].manifest;
    cluster.leave_alone(0).await;
    cluster.change(|catalog| catalog.seals = Seals { generation: 1, manifest, base, next_base: None });

    cluster.start_worker(0).await;
    cluster.await_heartbeats(0).await;
    assert_eq!(cluster.call(0, &late).await.unwrap().refused, []);
    cluster.start_worker(1).await;
    until("the seal", || cluster.replicas(0).store().generation(keys().next().unwrap()) == 1).await;
    assert!(cluster.answers(0).await);
}
