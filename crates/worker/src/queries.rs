//! What each query has on this worker, under its coordinator's lease. Dropping it stops and frees it all, which
//! is never done under the lock.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::time::{Duration, Instant};

use berth_exchange::Buffer;
use berth_exec::QueryMemory;
use berth_protocol::query::Renew;
use berth_scheduler::lease::Leases;
use berth_types::{AttemptId, QueryId};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::RwLock;
use tokio_util::sync::{CancellationToken, DropGuard};

use crate::cpu::CpuAccount;
use crate::listing::Listed;

pub struct Queries {
    began: Instant,
    leases: Mutex<Leases<Query>>,
}

struct Query {
    shared: QueryContext,
    attempts: FxHashMap<AttemptId, (Slot, DropGuard)>,
}

/// What a query's attempts on one worker have in common.
#[derive(Clone)]
pub struct QueryContext {
    pub memory: QueryMemory,
    /// A running driver holds this for reading. One that needs all the query's memory takes it for writing.
    pub memory_lock: Arc<RwLock<()>>,
    pub cpu_us: Arc<AtomicU64>,
}

enum Slot {
    Running { _cancel: DropGuard },
    Materialized(Arc<Materialized>),
}

pub struct Materialized {
    pub buffer: Buffer,
    /// Serving it is work of the query that made it, and no more urgent than the rest.
    pub account: Arc<CpuAccount>,
    pub _listed: Listed,
}

/// A running attempt's slot, which is given up on drop unless an output was put in it.
pub struct Registration {
    queries: Arc<Queries>,
    query: QueryId,
    attempt: AttemptId,
    pub shared: QueryContext,
    pub cancel: CancellationToken,
    /// Unlike `cancel`, it lasts for as long as the attempt's output is kept.
    pub unwanted: CancellationToken,
    is_kept: bool,
}

impl Queries {
    pub fn new() -> Arc<Queries> {
        Arc::new(Queries { began: Instant::now(), leases: Mutex::default() })
    }

    /// None if the query has ended.
    pub fn enter(
        self: &Arc<Self>,
        query: QueryId,
        attempt: AttemptId,
        memory: impl FnOnce() -> QueryMemory,
    ) -> Option<Registration> {
        let begin = || Query {
            shared: QueryContext { memory: memory(), memory_lock: Arc::default(), cpu_us: Arc::default() },
            attempts: FxHashMap::default(),
        };
        let mut leases = self.leases.lock();
        let entered = leases.enter(self.began.elapsed(), query, begin)?;
        let (cancel, unwanted) = (CancellationToken::new(), CancellationToken::new());
        let running = Slot::Running { _cancel: cancel.clone().drop_guard() };
        entered.attempts.insert(attempt, (running, unwanted.clone().drop_guard()));
        Some(Registration {
            queries: self.clone(),
            query,
            attempt,
            shared: entered.shared.clone(),
            cancel,
            unwanted,
            is_kept: false,
        })
    }

    pub fn materialized(&self, query: QueryId, attempt: AttemptId) -> Option<Arc<Materialized>> {
        match &self.leases.lock().get(query)?.attempts.get(&attempt)?.0 {
            Slot::Materialized(materialized) => Some(materialized.clone()),
            Slot::Running { .. } => None,
        }
    }

    pub fn abort(&self, query: QueryId, attempt: AttemptId) {
        let mut leases = self.leases.lock();
        let Some(entered) = leases.get(query) else { return };
        let _ended = entered.attempts.remove(&attempt);
        // So that a query whose outputs all went back in replies needs no message to release it.
        if entered.attempts.is_empty() {
            leases.vacate(query);
        }
        drop(leases);
    }

    pub fn release(&self, query: QueryId) {
        let _ended = self.leases.lock().release(self.began.elapsed(), query);
    }

    pub fn renew(&self, renew: Renew) {
        let _ended = self.leases.lock().renew(self.began.elapsed(), renew);
    }

    pub fn next_expiry(&self) -> Duration {
        self.leases.lock().next_expiry(self.began.elapsed())
    }

    /// How many queries were freed.
    pub fn expire(&self) -> usize {
        let ended = self.leases.lock().expire(self.began.elapsed());
        ended.len()
    }
}

impl Registration {
    /// False if the attempt was stopped meanwhile.
    pub fn keep(mut self, materialized: Materialized) -> bool {
        let mut leases = self.queries.leases.lock();
        if let Some((slot, _)) =
            leases.get(self.query).and_then(|query| query.attempts.get_mut(&self.attempt))
        {
            *slot = Slot::Materialized(Arc::new(materialized));
            self.is_kept = true;
        }
        self.is_kept
    }
}

impl Drop for Registration {
    fn drop(&mut self) {
        if !self.is_kept {
            self.queries.abort(self.query, self.attempt);
        }
    }
}
