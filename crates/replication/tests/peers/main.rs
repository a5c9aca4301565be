//! Replicas repair themselves from their peers, and never answer with other rows than a head's.

mod cluster;
mod hung;
mod late_seals;
mod manifests;

use std::fs;
use std::os::unix::fs::FileExt;
use std::time::Duration;

use berth_protocol::data::CatchUp;
use berth_types::{ClusterId, Head};
use cluster::*;

const VOTERS: &[usize] = &[0, 1, 2];

fn packs(cluster: &Cluster, worker: usize) -> Vec<std::path::PathBuf> {
    fs::read_dir(cluster.disk(worker).join("packs")).unwrap().map(|entry| entry.unwrap().path()).collect()
}

#[tokio::test]
async fn a_wiped_worker_refills_itself_over_many_pages() {
    let mut cluster = Cluster::start().await;
    for _ in 0..3 {
        cluster.commit(VOTERS, 300_000).await;
    }
    cluster.stop_worker(0).await;
    fs::remove_dir_all(cluster.disk(0)).unwrap();
    cluster.start_worker(0).await;
    until("repair", || cluster.replicas(0).usage().links == 9).await;
    cluster.leave_alone(0).await;
    assert!(cluster.answers(0).await);
}

#[tokio::test]
async fn a_worker_that_was_away_catches_up_from_peers_that_have_compacted() {
    let mut cluster = Cluster::start().await;
    cluster.commit(VOTERS, 5000).await;
    cluster.stop_worker(0).await;
    for _ in 0..20 {
        cluster.commit(&[1, 2], 3).await;
    }
    cluster.change(|catalog| catalog.watermark = catalog.head);
    let is_compact = |cluster: &Cluster, worker| {
        let usage = cluster.replicas(worker).usage();
        (usage.links, usage.segments) == (3, 6)
    };
    until("compaction", || is_compact(&cluster, 1) && is_compact(&cluster, 2)).await;
    let before: u64 = packs(&cluster, 0).iter().map(|path| path.metadata().unwrap().len()).sum();
    cluster.start_worker(0).await;
    until("repair", || is_compact(&cluster, 0)).await;
    assert!(cluster.replicas(0).usage().disk_bytes < before + 10_000, "it fetched the large segments again");
    cluster.leave_alone(0).await;
    assert!(cluster.answers(0).await);
}

#[tokio::test]
async fn a_link_fetches_its_missing_parent_or_is_refused() {
    let mut cluster = Cluster::start().await;
    cluster.commit(&[1, 2], 10).await;
    cluster.commit(VOTERS, 10).await;
    cluster.leave_alone(0).await;
    assert!(cluster.answers(0).await);

    cluster.commit(&[], 10).await;
    assert_eq!(cluster.call(0, &cluster.link(0, &[1])).await.unwrap().refused, keys().collect::<Vec<_>>());
    assert!(!cluster.answers(0).await);
    let lagging = || cluster.catalog.lock().heartbeats[0].0.as_ref().unwrap().lagging.len();
    until("a report of lagging replicas", || lagging() == 3).await;
}

#[tokio::test]
async fn damage_is_refused_and_then_repaired() {
    let mut cluster = Cluster::start().await;
    cluster.commit(VOTERS, 5000).await;
    for worker in [0, 1] {
        let pack = fs::File::options().write(true).open(&packs(&cluster, worker)[0]).unwrap();
        pack.write_all_at(b"rot", 20_000).unwrap();
    }
    assert!(!cluster.answers(0).await);
    cluster.await_heartbeats(0).await;
    cluster.leave_alone(0).await;
    assert!(cluster.answers(0).await);
}

/// Stops the voters, flips the bit of each one's pack that `pick` chooses, and starts them again.
async fn flip_and_restart(cluster: &mut Cluster, pick: impl Fn(usize, &[usize]) -> Option<usize>) {
    for &worker in VOTERS {
        cluster.stop_worker(worker).await;
    }
    for &worker in VOTERS {
        let path = &packs(cluster, worker)[0];
        let mut pack = fs::read(path).unwrap();
        let starts = Vec::from_iter((0..pack.len()).filter(|at| pack[*at..].starts_with(b"\xbe\x72berth")));
        let has_rows = |at: &usize| pack[at + 8] > 30;
        let commits = Vec::from_iter(starts.into_iter().filter(has_rows));
        match pick(worker, &commits) {
            Some(at) => {
                pack[at] ^= 1;
                fs::write(path, pack).unwrap();
            }
            None => fs::remove_dir_all(cluster.disk(worker)).unwrap(),
        }
        cluster.start_worker(worker).await;
    }
}

#[tokio::test]
async fn replicas_that_are_each_damaged_elsewhere_mend_each_other() {
    /// From a worker, and where the frames of its commits begin. None is an empty disk.
    type Pick = fn(usize, &[usize]) -> Option<usize>;
    let picks: [Pick; 5] = [
        // A segment each, a link each, and a block each of one segment, which may also be the last that was written.
        |worker, commits| Some(commits[worker] + 20_000),
        |worker, commits| Some(commits[worker] + 20),
        |worker, commits| Some(commits[0] + 5000 + 50_000 * worker),
        |worker, commits| Some(commits[2] + 5000 + 50_000 * worker),
        |worker, commits| (worker > 0).then(|| commits[worker] + 20),
    ];
    let mend = async |pick: Pick| {
        let mut cluster = Cluster::start().await;
        for _ in 0..3 {
            cluster.commit(VOTERS, 20_000).await;
        }
        flip_and_restart(&mut cluster, pick).await;
        for &worker in VOTERS {
            let answers = async {
                while !cluster.answers(worker).await {
                    tokio::time::sleep(Duration::from_millis(100)).await;
                }
            };
            tokio::time::timeout(Duration::from_secs(60), answers).await.expect("it was never mended");
        }
    };
    futures::future::join_all(picks.map(mend)).await;
}

#[tokio::test]
async fn a_read_replica_fetches_on_demand_and_keeps_its_chain_short() {
    let mut cluster = Cluster::start().await;
    cluster.stop_worker(2).await;
    for _ in 0..40 {
        cluster.commit(&[0, 1], 2).await;
        assert!(cluster.answers(READ_REPLICA).await);
    }
    cluster.change(|catalog| catalog.watermark = catalog.head);
    until("compaction", || [0, 1].iter().all(|&worker| cluster.replicas(worker).usage().links == 3)).await;
    cluster.commit(&[0, 1], 2).await;
    assert!(cluster.answers(READ_REPLICA).await);
    until("collection", || cluster.replicas(READ_REPLICA).usage().segments == 6).await;
}

#[tokio::test]
async fn a_learner_keeps_its_copy_under_desired_states_from_before_the_move() {
    let mut cluster = Cluster::start().await;
    cluster.commit(VOTERS, 10).await;
    let head = cluster.catalog.lock().head;
    let catch_up = |head| CatchUp {
        to: addressee(READ_REPLICA),
        heads: keys().map(|key| (key, head)).collect(),
        saved_until: Default::default(),
    };
    assert_eq!(cluster.call(READ_REPLICA, &catch_up(Head(5))).await.unwrap().len(), 3);
    assert_eq!(cluster.call(READ_REPLICA, &catch_up(head)).await.unwrap(), []);
    cluster.change(|_| ());
    cluster.await_heartbeats(READ_REPLICA).await;
    cluster.leave_alone(READ_REPLICA).await;
    assert!(cluster.answers(READ_REPLICA).await);
}

#[tokio::test]
async fn aborted_commits_and_dropped_tables_are_collected() {
    let mut cluster = Cluster::start().await;
    cluster.commit(VOTERS, 10).await;
    cluster.call(0, &cluster.link(0, &[1])).await.unwrap();
    cluster.change(|_| ());
    cluster.await_heartbeats(0).await;
    assert_eq!(cluster.replicas(0).usage().segments, 6, "it may still win");
    cluster.change(|catalog| catalog.next_sequence += 1);
    until("collection", || cluster.replicas(0).usage().segments == 3).await;
    assert!(cluster.answers(0).await);
    cluster.change(|catalog| catalog.dropped = true);
    until("an empty disk", || packs(&cluster, 0).is_empty()).await;
}

#[tokio::test]
async fn an_older_catalog_or_another_cluster_deletes_nothing() {
    let mut cluster = Cluster::start().await;
    cluster.commit(&[0], 10).await;
    cluster.leave_alone(0).await;
    cluster.await_heartbeats(0).await;
    assert!(cluster.open(0, "127.0.0.1:1".parse().unwrap()).is_err(), "the disk is locked");
    for (id, version) in [(CLUSTER, 1), (ClusterId(5), 100)] {
        cluster.stop_worker(0).await;
        cluster.change(|catalog| (catalog.cluster, catalog.version, catalog.dropped) = (id, version, true));
        cluster.start_worker(0).await;
        cluster.await_heartbeats(0).await;
        assert!(cluster.answers(0).await);
    }
    let mut foreign = cluster.link(0, &[1]);
    foreign.stage.to.cluster = ClusterId(5);
    assert!(cluster.call(0, &foreign).await.is_err());
}
