//! Memory *in transit* is what a query holds outside its operators: a plan, a row group that is being read, a batch that
//! waits for its reader, a page on its way. Nobody chooses to keep it, so it counts against the node's limit and not the
//! query's.
//!
//! The node has an *allowance* for it beyond its limit, so a node that operators have filled can still move rows.
//!
//! ```text
//!  │◄──────────────── limit ────────────────►│◄── allowance ──►│
//!  │ operators, and transit past the allowance │ large │ small  │
//! ```
//!
//! Large holders leave half of the allowance to the small ones. They also leave half of the limit to the query that is
//! first in line, so that one query finishes however many fail and start again.
//!
//! Invariant: those that wait never hold all that they wait for. What is kept through a wait is *spare*, or *lasting*,
//! or has the one [`Turn`], and each of those leaves room to read and to serve ordinary rows.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use berth_types::{Code, Error, Result};
use tokio::sync::{Mutex, MutexGuard};

use super::{Pool, QueryMemory, Refusal};

pub(super) const ALLOWANCE_BYTES: usize = 64 << 20;
const LARGE_ALLOWANCE_BYTES: usize = ALLOWANCE_BYTES / 2;
/// A scan of ordinary rows holds less.
pub(super) const LARGE_BYTES: usize = 16 << 20;
/// Only whole ones are counted, so a small query never touches what all cores share, and is never refused.
const GRANULE_BYTES: usize = 256 << 10;
/// How long anything waits for other queries to give memory back, before its query is refused as busy.
pub const MEMORY_WAIT_MAX: Duration = Duration::from_secs(20);
const RETRY_PAUSE: Duration = Duration::from_millis(10);

/// The bytes in transit of one holder, which are given back when this is dropped.
#[derive(Debug)]
pub struct Transit {
    pool: Arc<Pool>,
    bytes: usize,
    is_lasting: bool,
}

/// See [`Transit::spare_or_in_turn`].
pub type Turn<'a> = (MutexGuard<'a, ()>, FirstInLine);

/// While it lives, its query may have all of the node's memory in transit.
pub struct FirstInLine(Arc<Pool>);

impl QueryMemory {
    pub fn transit(&self) -> Transit {
        Transit { pool: self.pool.clone(), bytes: 0, is_lasting: false }
    }

    /// For what an attempt keeps until it ends. Like a large holder, it leaves half of the allowance to the small ones.
    pub fn lasting_transit(&self) -> Transit {
        Transit { pool: self.pool.clone(), bytes: 0, is_lasting: true }
    }

    pub fn first_in_line(&self) -> FirstInLine {
        self.pool.firsts.fetch_add(1, Relaxed);
        FirstInLine(self.pool.clone())
    }
}

impl Drop for FirstInLine {
    fn drop(&mut self) {
        self.0.firsts.fetch_sub(1, Relaxed);
    }
}

impl Transit {
    /// Holds `bytes` in all. A refusal is like an operator's: see [`QueryMemory::busy_if_crowded_out`].
    pub fn resize(&mut self, bytes: usize) -> Result<()> {
        if self.try_resize(bytes) {
            return Ok(());
        }
        let Pool { query, transit_bytes, .. } = &*self.pool;
        let own_bytes = query.used_bytes.load(Relaxed) + transit_bytes.load(Relaxed) - self.bytes + bytes;
        let could_fit = self.could_fit(own_bytes);
        self.pool.note(could_fit.then_some(Refusal::BESIDE_OTHERS));
        Err(if could_fit { Code::OutOfMemory.error(self.pool.crowded_out()) } else { self.too_large() })
    }

    /// For a holder that has nothing to start again. Fails as busy if others keep the memory for too long.
    pub async fn wait_for(&mut self, bytes: usize) -> Result<()> {
        let mut began = None;
        while !self.try_resize(bytes) {
            let waited = began.get_or_insert_with(Instant::now).elapsed();
            if !self.could_fit(bytes) || waited > MEMORY_WAIT_MAX {
                return Err(self.refusal(bytes));
            }
            tokio::time::sleep(RETRY_PAUSE.max(waited / 64)).await;
        }
        Ok(())
    }

    /// For what the holder can do without, or keeps while it waits for more. All of that leaves most of the node free.
    pub fn resize_if_spare(&mut self, bytes: usize) -> bool {
        let spare_bytes = LARGE_ALLOWANCE_BYTES + self.pool.worker.limit_bytes / 8;
        let (bytes, all_bytes) = (counted(bytes), self.pool.all_transit_bytes.load(Relaxed));
        (bytes == 0 || all_bytes - self.bytes + bytes <= spare_bytes)
            && self.resize_within(bytes, ALLOWANCE_BYTES)
    }

    /// For a page that is to be fetched, or a plan to be decoded. With nothing spare, those of one `queue` take turns.
    pub async fn spare_or_in_turn<'a>(
        &mut self,
        bytes: usize,
        queue: &'a Mutex<()>,
    ) -> Result<Option<Turn<'a>>> {
        if self.resize_if_spare(bytes) {
            return Ok(None);
        }
        let turn =
            tokio::time::timeout(MEMORY_WAIT_MAX, queue.lock()).await.map_err(|_| self.refusal(bytes))?;
        if self.resize_if_spare(bytes) {
            return Ok(None);
        }
        let first = QueryMemory { pool: self.pool.clone() }.first_in_line();
        self.wait_for(bytes).await.map(|()| Some((turn, first)))
    }

    pub fn try_resize(&mut self, bytes: usize) -> bool {
        self.resize_within(bytes, if self.is_lasting { LARGE_ALLOWANCE_BYTES } else { ALLOWANCE_BYTES })
    }

    fn resize_within(&mut self, bytes: usize, allowance_bytes: usize) -> bool {
        let bytes = counted(bytes);
        if bytes <= self.bytes {
            self.shrink_to(bytes);
            return true;
        }
        let (pool, before) = (&*self.pool, std::mem::replace(&mut self.bytes, bytes));
        let own_bytes = pool.transit_bytes.fetch_add(bytes - before, Relaxed) + bytes - before;
        let all_bytes = pool.all_transit_bytes.fetch_add(bytes - before, Relaxed) + bytes - before;
        let past_limit_bytes =
            (pool.worker.used_bytes.load(Relaxed) + all_bytes).saturating_sub(pool.worker.limit_bytes);
        let fits = if bytes <= LARGE_BYTES {
            past_limit_bytes <= allowance_bytes
        } else {
            let is_first =
                pool.firsts.load(Relaxed) > 0 || all_bytes.saturating_sub(own_bytes) <= LARGE_ALLOWANCE_BYTES;
            past_limit_bytes <= LARGE_ALLOWANCE_BYTES
                && (is_first || all_bytes <= pool.worker.limit_bytes / 2 + LARGE_ALLOWANCE_BYTES)
                && !(pool.is_overgrown)()
        };
        if !fits {
            self.shrink_to(before);
        }
        fits
    }

    /// Holds no more than `bytes`.
    pub fn shrink_to(&mut self, bytes: usize) {
        let less = self.bytes.saturating_sub(counted(bytes));
        if less > 0 {
            self.bytes -= less;
            self.pool.transit_bytes.fetch_sub(less, Relaxed);
            self.pool.all_transit_bytes.fetch_sub(less, Relaxed);
        }
    }

    /// What to tell one that will not ask for `bytes` again.
    pub fn refusal(&self, bytes: usize) -> Error {
        if self.could_fit(bytes) { Code::Busy.error(self.pool.crowded_out()) } else { self.too_large() }
    }

    /// On a node that holds nothing else.
    fn could_fit(&self, bytes: usize) -> bool {
        bytes.saturating_sub(LARGE_ALLOWANCE_BYTES) <= self.pool.worker.limit_bytes
    }

    fn too_large(&self) -> Error {
        Code::OutOfMemory.error(format!(
            "the query's rows or its plan need more than a node's {}: use shorter values, or select fewer columns",
            self.pool.worker.limit()
        ))
    }
}

impl Drop for Transit {
    fn drop(&mut self) {
        self.shrink_to(0);
    }
}

fn counted(bytes: usize) -> usize {
    bytes / GRANULE_BYTES * GRANULE_BYTES
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Memory;

    const MIB: usize = 1 << 20;

    fn holding(memory: &Memory, mib: usize) -> Option<Transit> {
        let mut transit = memory.query(MIB).transit();
        transit.try_resize(mib * MIB).then_some(transit)
    }

    #[test]
    fn a_full_node_still_moves_rows_but_only_so_many() {
        let memory = Memory::without_disk(100 * MIB);
        let mut operators = memory.query(100 * MIB).reserve();
        operators.try_grow(100 * MIB).unwrap();
        let held: Vec<_> = (0..100).map_while(|_| holding(&memory, 1)).collect();
        assert_eq!(held.len() * MIB, ALLOWANCE_BYTES);
        drop(held);
        assert_eq!(memory.transit_bytes(), 0);
    }

    #[test]
    fn those_that_wait_leave_room_to_move_rows() {
        let memory = Memory::without_disk(64 * MIB);
        let fill = |transit: fn(&QueryMemory) -> Transit, resize: fn(&mut Transit, usize) -> bool| {
            let each = std::iter::repeat_with(|| transit(&memory.query(MIB)));
            Vec::from_iter(each.map_while(|mut held| resize(&mut held, MIB).then_some(held)))
        };
        let mut spare = fill(QueryMemory::transit, Transit::resize_if_spare);
        let _plans = fill(QueryMemory::lasting_transit, Transit::try_resize);
        assert!(!spare[0].resize_if_spare(MIB), "to hold it already does not make it spare");
        assert_eq!(fill(QueryMemory::transit, Transit::try_resize).len(), 32);
    }

    #[test]
    fn large_holders_leave_room_for_the_first_in_line_and_for_small_queries() {
        let memory = Memory::without_disk(400 * MIB);
        let held: Vec<_> = (0..100).map_while(|_| holding(&memory, 50)).collect();
        assert_eq!(held.len(), 4);
        let query = memory.query(MIB);
        let mut transit = query.transit();
        assert_eq!(query.busy_if_crowded_out(transit.resize(232 * MIB).unwrap_err()).code, Code::Busy);
        assert_eq!(query.busy_if_crowded_out(transit.resize(433 * MIB).unwrap_err()).code, Code::OutOfMemory);
        let _first = query.first_in_line();
        transit.resize(232 * MIB).unwrap();
        let mut operators = memory.query(100 * MIB).reserve();
        assert!(operators.try_grow(33 * MIB).is_err());
        operators.try_grow(16 * MIB).unwrap();
        assert!(holding(&memory, 16).is_some());
    }
}
