//! Coordinators that all believe that they lead. By seed, each stalls between any two requests, and requests arrive twice.

use std::collections::BTreeMap;
use std::sync::Arc;

use async_trait::async_trait;
use berth_keepers::{Ballot, Step, Term};
use berth_types::{Result, Version};
use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use tokio::sync::{mpsc, oneshot};

use super::{CHECKPOINT, Log, Record, TERM, TermRecord};
use crate::cipher::OuterKey;
use crate::store::{Reply, Store, Transaction, Write};
use crate::{Change, SessionId};

const LEADERS: usize = 3;
const STEPS: usize = 600;

type Request = (usize, Transaction, oneshot::Sender<Reply>);

#[derive(Clone, Default)]
pub(super) struct Memory {
    pairs: Arc<Mutex<BTreeMap<String, Vec<u8>>>>,
    /// A leader's number, and where its requests wait for their turns.
    leader: Option<(usize, mpsc::Sender<Request>)>,
}

impl Memory {
    fn apply(&self, Transaction { requires, guards, writes, reads }: &Transaction) -> Reply {
        let mut pairs = self.pairs.lock();
        let holds = requires.iter().all(|key| pairs.contains_key(key))
            && guards.iter().all(|(key, value)| pairs.get(key) == value.as_ref());
        for write in writes.iter().filter(|write| matches!(write, Write::PutOtherwise(..)) != holds) {
            match write {
                Write::Put(key, value) | Write::PutOtherwise(key, value) => {
                    _ = pairs.insert(key.clone(), value.clone())
                }
                Write::Delete(keys) => pairs.retain(|key, _| !keys.contains(key)),
            }
        }
        let found = reads.iter().map(|read| pairs.range(read.keys.clone()).take(read.limit));
        found.map(|found| found.map(|(_, value)| value.clone()).collect()).collect()
    }

    /// What may never go back, as a coordinator finds it that starts now.
    async fn marks(&self) -> (Version, Version, Ballot, Option<Step>) {
        let log = Log::open(Box::new(self.clone())).await.expect("a coordinator can start");
        let tip = log.read().await.unwrap().expect("the log has no gap").tip.position.version;
        let checkpoint = log.read_if_any::<Record>(CHECKPOINT).await.unwrap().unwrap();
        let term = log.read_if_any::<TermRecord>(TERM).await.unwrap().unwrap().term;
        (tip, checkpoint.position.version, term.ballot, log.last_change().await.unwrap())
    }
}

#[async_trait]
impl Store for Memory {
    async fn transact(&self, transaction: Transaction) -> Result<Reply> {
        let Some((leader, requests)) = &self.leader else { return Ok(self.apply(&transaction)) };
        let (reply, replied) = oneshot::channel();
        requests.send((*leader, transaction, reply)).await.unwrap();
        Ok(replied.await.unwrap())
    }

    fn continuity(&self) -> u64 {
        0
    }

    fn is_exclusive(&self) -> bool {
        false
    }
}

async fn lead(store: Memory, seed: u64) {
    let (log, mut random) = (Log::open(Box::new(store)).await.unwrap(), StdRng::seed_from_u64(seed));
    loop {
        // Whoever meets another's work may fail, and goes on.
        let _ = match random.random_range(0..10) {
            0..5 => append(&log).await,
            5..9 => log.checkpoint(0).await,
            _ => begin_term(&log, seed).await,
        };
    }
}

async fn append(log: &Log) -> Result<()> {
    let (base, change) = (log.published(), Change::RegisterWriter(SessionId(0)));
    let next = base.snapshot.then(&change)?;
    let found = log.swap(&log.propose(base, &change, next).await?).await?;
    log.publish(&found.expect("the log has no gap").tip);
    Ok(())
}

/// The writes of a repair.
async fn begin_term(log: &Log, owner: u64) -> Result<()> {
    let ballot = log.claim(Ballot { round: 0, owner }, Ballot::default(), true).await?;
    let tip = log.read().await?.expect("the log has no gap").tip;
    for step in 0..2 {
        log.record_change((ballot, step)).await?;
    }
    let term = Term { ballot, ..Term::default() };
    let catalog = ballot.round.is_multiple_of(2).then_some(&*tip);
    log.replace(Some(tip.position), Some((&term, OuterKey::new(&[], 0))), catalog).await.map(drop)
}

/// Returns how often the checkpoint has moved on.
async fn simulate(seed: u64) -> usize {
    let (store, mut random) = (Memory::default(), StdRng::seed_from_u64(seed));
    Log::open(Box::new(store.clone())).await.unwrap().found(&Term::default()).await.unwrap();
    let (requests, mut arrivals) = mpsc::channel(LEADERS);
    let mut leaders = tokio::task::JoinSet::new();
    for leader in 0..LEADERS {
        leaders.spawn(lead(
            Memory { leader: Some((leader, requests.clone())), ..store.clone() },
            random.random(),
        ));
    }
    let (mut waiting, mut sent) = (BTreeMap::new(), Vec::new());
    let (mut running, mut before, mut checkpoints) = (0, store.marks().await, 0);
    for step in 0..STEPS {
        while waiting.len() < LEADERS {
            tokio::select! {
                Some((leader, transaction, reply)) = arrivals.recv() => waiting.insert(leader, (transaction, reply)),
                ended = leaders.join_next() => panic!("seed {seed}: {ended:?}"),
            };
        }
        if random.random_bool(0.1) {
            running = random.random_range(0..LEADERS);
        }
        if random.random_bool(0.2) {
            sent[sent.len().saturating_sub(8)..].choose(&mut random).map(|again| store.apply(again));
        } else {
            let (transaction, reply) = waiting.remove(&running).unwrap();
            reply.send(store.apply(&transaction)).unwrap();
            sent.extend((!transaction.writes.is_empty()).then_some(transaction));
        }
        let now = store.marks().await;
        assert!(
            now.0 >= before.0 && now.1 >= before.1 && now.2 >= before.2 && now.3 >= before.3,
            "seed {seed}, step {step}: from {before:?} to {now:?}"
        );
        checkpoints += usize::from(now.1 > before.1);
        before = now;
    }
    checkpoints
}

#[tokio::test]
async fn no_stale_leader_or_late_request_takes_the_store_back() {
    for seed in 0..40 {
        assert!(simulate(seed).await > 5, "seed {seed}");
    }
}
