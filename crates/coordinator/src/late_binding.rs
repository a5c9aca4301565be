//! Late binding, after Sparrow: queue on every replica, and give each bucket to one whose turn has come.
//! It needs no estimate of anyone's load, and pays a round trip to each replica for that.

use std::time::{Duration, Instant};

use berth_plan::{BucketSet, Graph, Partitioning, WorkerId};
use berth_protocol::query::Turn;
use futures::StreamExt;
use futures::stream::FuturesUnordered;

use crate::driver::Workers;

const PATIENCE: Duration = Duration::from_millis(500);

/// By worker, how long its turn took to come, in microseconds. It waits for one holder of each bucket.
pub async fn take_turns(workers: &Workers, graph: &Graph) -> Vec<Option<u64>> {
    let ledger = &workers.coordinator.ledger;
    let mut wanted: Vec<Vec<usize>> = vec![Vec::new(); ledger.workers()];
    let mut is_bound = Vec::new();
    for fragment in &graph.fragments {
        let Partitioning::Buckets { group, buckets } = &fragment.partitioning else { continue };
        let map = &workers.snapshot.groups[group].map;
        let buckets = match buckets {
            BucketSet::All => (0..map.buckets()).collect(),
            BucketSet::Only(buckets) => buckets.clone(),
        };
        for bucket in buckets {
            map.holders(bucket).iter().for_each(|holder| wanted[holder.index()].push(is_bound.len()));
            is_bound.push(false);
        }
    }
    let began = Instant::now();
    let mut holders: Vec<usize> = (0..wanted.len()).filter(|worker| !wanted[*worker].is_empty()).collect();
    rand::seq::SliceRandom::shuffle(holders.as_mut_slice(), &mut rand::rng());
    let queue = |worker: usize| {
        let reply = ledger.peer(WorkerId(worker as u32)).call(&Turn, PATIENCE);
        async move { reply.await.map(|()| worker) }
    };
    let mut replies: FuturesUnordered<_> = holders.into_iter().map(queue).collect();
    let (mut turns, mut unbound) = (vec![None; wanted.len()], is_bound.len());
    while unbound > 0
        && let Some(reply) = replies.next().await
    {
        let Ok(worker) = reply else { continue };
        turns[worker] = Some(began.elapsed().as_micros() as u64);
        unbound -=
            wanted[worker].iter().filter(|bucket| !std::mem::replace(&mut is_bound[**bucket], true)).count();
    }
    turns
}
