//! Memory limits: one for the process, within it one for each query, and within that a [`Share`] for each operator.
//! What lies outside the operators is in [transit].

mod buffers;
mod disk;
mod tenants;
mod transit;

use std::path::PathBuf;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex, OnceLock, Weak};
use std::time::Instant;

use berth_exchange::SpillDisk;
use berth_sql::error::wrap;
use berth_types::{Code, Error, Result};

pub use self::buffers::BufferRoom;
use self::tenants::{Tenant, Tenants};
pub use self::transit::{FirstInLine, MEMORY_WAIT_MAX, Transit, Turn};
use crate::profile::Line;

/// An operator that holds less has nothing worth spilling.
const SHARE_BYTES_MIN: usize = 1 << 20;
/// A query with less than this part of a node's limit is not what has overgrown the node.
const SMALL_QUERY_PARTS: usize = 32;
/// Users who hold more than a small query leave this part of a node's limit to the others.
const LEFT_BY_USERS_PARTS: usize = 8;

/// What all the queries of one process may hold together, and where they spill.
#[derive(Debug, Clone)]
pub struct Memory {
    budget: Arc<Budget>,
    tenants: Arc<Tenants>,
    transit_bytes: Arc<AtomicUsize>,
    /// What the node keeps for later queries, within its limit.
    kept: Arc<OnceLock<Weak<Pool>>>,
    disk: Option<Arc<SpillDisk>>,
    is_overgrown: fn() -> bool,
}

/// What one query may hold in this process. Clones share it.
#[derive(Debug, Clone)]
pub struct QueryMemory {
    pool: Arc<Pool>,
}

/// What one running operator holds. One that can spill asks whether more [fits](Share::fits), and spills if not.
pub(crate) struct Share {
    reservation: Reservation,
    line: Option<Line>,
}

/// Bytes that are charged to a query until they are given back, or this is dropped.
#[derive(Debug)]
pub struct Reservation {
    pool: Arc<Pool>,
    bytes: usize,
}

#[derive(Debug)]
struct Budget {
    limit_bytes: usize,
    used_bytes: AtomicUsize,
}

#[derive(Debug)]
struct Pool {
    query: Budget,
    /// The user's pool, which is charged too, and through which the node is.
    user: Option<Arc<Pool>>,
    /// On a worker, its role or resource group.
    tenant: Option<Arc<Tenant>>,
    /// What it leaves of the limit above it, unless it holds little.
    leaves_bytes: usize,
    worker: Arc<Budget>,
    disk: Option<Arc<SpillDisk>>,
    is_overgrown: fn() -> bool,
    shares: AtomicUsize,
    buffered_bytes: AtomicUsize,
    peak_bytes: AtomicUsize,
    /// The query's, and the node's.
    transit_bytes: AtomicUsize,
    all_transit_bytes: Arc<AtomicUsize>,
    /// How many of its attempts are [`FirstInLine`].
    firsts: AtomicUsize,
    kept: Arc<OnceLock<Weak<Pool>>>,
    /// The last one, if it came from the node while the query was within its own limit.
    refusal: Mutex<Option<Refusal>>,
}

#[derive(Debug, Clone, Copy)]
struct Refusal {
    /// What the query's operators would have held. Zero if that is not known.
    wanted_bytes: usize,
    /// Other queries held enough to matter.
    had_rivals: bool,
}

impl Refusal {
    const BESIDE_OTHERS: Refusal = Refusal { wanted_bytes: 0, had_rivals: true };
}

/// Why a query that ran out of memory did.
pub enum Shortage {
    /// It would on an idle node too.
    Own(Error),
    /// The node is busy. It is no use to try again before there is [room](QueryMemory::has_room_for) for so many bytes.
    CrowdedOut(Error, usize),
}

impl Memory {
    pub fn new(worker_limit_bytes: usize, spill_dir: PathBuf) -> Result<Memory> {
        Memory::keeping_free(worker_limit_bytes, spill_dir, || 0)
    }

    /// Spills leave alone as much of the disk as `kept_bytes` says.
    pub fn keeping_free(
        limit_bytes: usize,
        spill_dir: PathBuf,
        kept_bytes: impl Fn() -> u64 + Send + Sync + 'static,
    ) -> Result<Memory> {
        Ok(Memory { disk: Some(disk::open(spill_dir, kept_bytes)?), ..Memory::without_disk(limit_bytes) })
    }

    /// For exchange buffers, which share it with the operators.
    pub fn disk(&self) -> Option<Arc<SpillDisk>> {
        self.disk.clone()
    }

    /// For a process that has nowhere to spill.
    pub fn without_disk(limit_bytes: usize) -> Memory {
        Memory {
            budget: Arc::new(Budget::new(limit_bytes)),
            tenants: Arc::default(),
            transit_bytes: Arc::default(),
            kept: Arc::default(),
            disk: None,
            is_overgrown: || false,
        }
    }

    /// Each running step holds a little that it has not reserved, and there may be many. While `is_overgrown` says that
    /// the process has passed its limits, the node counts as full for all but small queries.
    pub fn full_while(self, is_overgrown: fn() -> bool) -> Memory {
        Memory { is_overgrown, ..self }
    }

    pub fn used_bytes(&self) -> usize {
        self.budget.used_bytes.load(Relaxed)
    }

    pub fn transit_bytes(&self) -> usize {
        self.transit_bytes.load(Relaxed)
    }

    pub fn query(&self, query_limit_bytes: usize) -> QueryMemory {
        self.pool(query_limit_bytes, None, 0, None)
    }

    /// For what the node keeps for later queries. No query can wait for that to be given back.
    pub fn keeper(&self) -> Reservation {
        let keeper = self.query(self.budget.limit_bytes);
        self.kept.set(Arc::downgrade(&keeper.pool)).expect("a node has one keeper");
        keeper.reserve()
    }

    /// For a query on a worker, whose memory is divided among [tenants].
    pub fn query_in(&self, share: berth_types::Share, query_limit_bytes: usize) -> QueryMemory {
        let tenant = self.tenants.enter(Instant::now(), share, self.budget.limit_bytes);
        self.pool(query_limit_bytes, None, 0, Some(tenant))
    }

    /// For all that one user holds.
    pub fn user(&self, limit_bytes: usize) -> QueryMemory {
        self.pool(limit_bytes, None, self.budget.limit_bytes / LEFT_BY_USERS_PARTS, None)
    }

    /// For a query that counts against a [user's](Self::user) limit. Unless it is small, it is crowded out where that
    /// user would hold more than `limit_bytes` in all.
    pub fn query_of(&self, user: &QueryMemory, limit_bytes: usize) -> QueryMemory {
        self.pool(limit_bytes, Some(user.pool.clone()), user.pool.query.limit_bytes - limit_bytes, None)
    }

    fn pool(
        &self,
        limit_bytes: usize,
        user: Option<Arc<Pool>>,
        leaves_bytes: usize,
        tenant: Option<Arc<Tenant>>,
    ) -> QueryMemory {
        let pool = Arc::new(Pool {
            query: Budget::new(limit_bytes),
            user,
            tenant,
            leaves_bytes,
            worker: self.budget.clone(),
            disk: self.disk.clone(),
            is_overgrown: self.is_overgrown,
            shares: AtomicUsize::new(0),
            buffered_bytes: AtomicUsize::new(0),
            peak_bytes: AtomicUsize::new(0),
            transit_bytes: AtomicUsize::new(0),
            all_transit_bytes: self.transit_bytes.clone(),
            firsts: AtomicUsize::new(0),
            kept: self.kept.clone(),
            refusal: Mutex::default(),
        });
        QueryMemory { pool }
    }
}

impl QueryMemory {
    /// Whether none of its operators holds anything to speak of, as in a plain sum.
    pub fn holds_little(&self) -> bool {
        self.used_bytes() < SHARE_BYTES_MIN
    }

    pub fn reserve(&self) -> Reservation {
        Reservation { pool: self.pool.clone(), bytes: 0 }
    }

    pub fn used_bytes(&self) -> usize {
        self.pool.query.used_bytes.load(Relaxed)
    }

    /// The most that it has held.
    pub fn peak_bytes(&self) -> usize {
        self.pool.peak_bytes.load(Relaxed)
    }

    /// For a query that is stopped beside others, because the process has grown too large. It has been crowded out unless
    /// it holds most of what is reserved.
    pub fn note_stop_beside_others(&self) {
        let holds_most = 2 * self.used_bytes() >= self.pool.worker.used_bytes.load(Relaxed);
        self.pool.note((!holds_most).then_some(Refusal::BESIDE_OTHERS));
    }

    /// A query that ran out of memory only because other queries had it is not at fault: the node is busy.
    pub fn busy_if_crowded_out(&self, error: Error) -> Error {
        let (Shortage::Own(error) | Shortage::CrowdedOut(error, _)) = self.shortage(error);
        error
    }

    /// To be asked once the work that failed has been dropped. If the process is still overgrown then, it was not by that work.
    pub fn shortage(&self, error: Error) -> Shortage {
        match (error.code == Code::OutOfMemory).then(|| self.pool.note(None)).flatten() {
            None => Shortage::Own(error),
            Some(Refusal { wanted_bytes, had_rivals }) if had_rivals || (self.pool.is_overgrown)() => {
                Shortage::CrowdedOut(Code::Busy.error(error.message), wanted_bytes)
            }
            Some(_) => Shortage::Own(Code::OutOfMemory.error(self.pool.over_node())),
        }
    }

    /// Whether its operators could hold `bytes` now.
    pub fn has_room_for(&self, bytes: usize) -> bool {
        let more = bytes.saturating_sub(self.used_bytes());
        let has_room = self.pool.take_unnoted(more, 0).is_ok();
        has_room.then(|| self.pool.give_back(more)).is_some()
    }

    pub(crate) fn share(&self, line: Option<Line>) -> Share {
        self.pool.shares.fetch_add(1, Relaxed);
        Share { reservation: self.reserve(), line }
    }

    /// Without one, an operator that would spill is out of memory.
    pub(crate) fn disk(&self) -> Result<Arc<SpillDisk>> {
        self.pool.disk.clone().ok_or_else(|| Code::OutOfMemory.error(self.pool.over_limit()))
    }
}

impl Share {
    /// Reserves `bytes` in all, for what cannot be spilled.
    pub fn require(&mut self, bytes: usize) -> datafusion::error::Result<()> {
        let before = self.reservation.bytes;
        match bytes.checked_sub(before) {
            Some(0) => return Ok(()),
            Some(more) => self.reservation.try_grow(more).map_err(wrap)?,
            None => self.reservation.shrink(before - bytes),
        }
        if let Some(line) = &self.line {
            line.count(|counts| {
                counts.held_bytes = counts.held_bytes + bytes as u64 - before as u64;
                counts.stats.memory_bytes = counts.stats.memory_bytes.max(counts.held_bytes);
            });
        }
        Ok(())
    }

    /// Reserves `bytes` in all, unless the operator should spill instead.
    pub fn fits(&mut self, bytes: usize) -> datafusion::error::Result<bool> {
        let more = bytes.saturating_sub(self.reservation.bytes);
        if more == 0 || bytes <= SHARE_BYTES_MIN.min(self.reservation.pool.query.limit_bytes / 16) {
            return self.require(bytes).map(|()| true);
        }
        Ok(self.reservation.pool.can_spare(bytes, more) && self.require(bytes).is_ok())
    }

    /// For the last step of an operator that was told to spill, until it has. That step was a portion or two.
    pub fn overrun(&self, bytes: usize) -> datafusion::error::Result<Transit> {
        let mut transit = QueryMemory { pool: self.reservation.pool.clone() }.transit();
        let over_bytes = bytes.saturating_sub(self.reservation.bytes).min(transit::LARGE_BYTES);
        transit.resize(over_bytes).map(|()| transit).map_err(wrap)
    }

    pub fn free(&mut self) {
        self.require(0).expect("it only gives back");
    }
}

impl Drop for Share {
    fn drop(&mut self) {
        self.free();
        self.reservation.pool.shares.fetch_sub(1, Relaxed);
    }
}

impl Reservation {
    pub fn try_grow(&mut self, bytes: usize) -> Result<()> {
        self.pool.take(bytes, 0).map_err(|message| Code::OutOfMemory.error(message))?;
        self.bytes += bytes;
        Ok(())
    }

    /// For rows that can go to disk instead, and so must leave room for the operators.
    pub fn grow_if_spare(&mut self, bytes: usize) -> bool {
        self.pool.can_spare(usize::MAX, bytes) && self.try_grow(bytes).is_ok()
    }

    /// Likewise, but it leaves room only for the operators of its own query.
    pub fn grow_within_query(&mut self, bytes: usize) -> bool {
        let Pool { query, worker, .. } = &*self.pool;
        query.used_bytes.load(Relaxed) + bytes <= query.limit_bytes.min(worker.limit_bytes) / 8
            && self.try_grow(bytes).is_ok()
    }

    pub fn absorb(&mut self, mut other: Reservation) {
        assert!(Arc::ptr_eq(&self.pool, &other.pool), "both are of one query");
        self.bytes += std::mem::take(&mut other.bytes);
    }

    pub fn shrink(&mut self, bytes: usize) {
        self.bytes -= bytes;
        self.pool.give_back(bytes);
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }
}

impl berth_sql::bounds::meter::Reservation for Reservation {
    fn bytes(&self) -> usize {
        self.bytes
    }

    fn try_grow(&mut self, bytes: usize) -> Result<()> {
        Reservation::try_grow(self, bytes)
    }

    fn shrink(&mut self, bytes: usize) {
        Reservation::shrink(self, bytes);
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.pool.give_back(self.bytes);
    }
}

impl Budget {
    fn new(limit_bytes: usize) -> Budget {
        Budget { limit_bytes, used_bytes: AtomicUsize::new(0) }
    }

    fn limit(&self) -> String {
        match self.limit_bytes {
            bytes if bytes < 10 << 10 => format!("{bytes} bytes"),
            bytes if bytes < 10 << 20 => format!("{} KiB", bytes >> 10),
            bytes => format!("{} MiB", bytes >> 20),
        }
    }

    fn take(&self, bytes: usize, beside_bytes: usize) -> bool {
        let limit_bytes = self.limit_bytes.saturating_sub(beside_bytes);
        let grown = |used: usize| used.checked_add(bytes).filter(|total| *total <= limit_bytes || bytes == 0);
        self.used_bytes.fetch_update(Relaxed, Relaxed, grown).is_ok()
    }
}

impl Pool {
    fn take(&self, bytes: usize, beside_bytes: usize) -> Result<(), String> {
        if let Err(refusal) = self.take_unnoted(bytes, beside_bytes) {
            self.note(refusal);
            return Err(if refusal.is_some() { self.crowded_out() } else { self.over_limit() });
        }
        self.peak_bytes.fetch_max(self.query.used_bytes.load(Relaxed), Relaxed);
        Ok(())
    }

    /// The error is `None` at the query's own limit.
    fn take_unnoted(&self, bytes: usize, beside_bytes: usize) -> Result<(), Option<Refusal>> {
        if !self.query.take(bytes, beside_bytes) {
            return Err(None);
        }
        if !self.take_as_tenant(bytes) {
            let wanted_bytes = self.query.used_bytes.fetch_sub(bytes, Relaxed);
            let had_rivals = self.user.is_some() || self.rivals_bytes() > wanted_bytes / SMALL_QUERY_PARTS;
            return Err(Some(Refusal { wanted_bytes, had_rivals }));
        }
        Ok(())
    }

    /// Returns the one before.
    fn note(&self, refusal: Option<Refusal>) -> Option<Refusal> {
        std::mem::replace(&mut self.refusal.lock().expect("nothing panics under it"), refusal)
    }

    /// What other queries hold.
    fn rivals_bytes(&self) -> usize {
        let held = |pool: &Pool| pool.query.used_bytes.load(Relaxed) + pool.transit_bytes.load(Relaxed);
        let kept_bytes = self.kept.get().and_then(Weak::upgrade).map_or(0, |keeper| held(&keeper));
        (self.worker.used_bytes.load(Relaxed) + self.all_transit_bytes.load(Relaxed))
            .saturating_sub(held(self) + kept_bytes)
    }

    fn take_as_tenant(&self, bytes: usize) -> bool {
        let Some(tenant) = &self.tenant else { return self.take_above(bytes) };
        if !tenant.take(bytes, self.worker.used_bytes.load(Relaxed)) {
            return false;
        }
        let is_taken = self.take_above(bytes);
        if !is_taken {
            tenant.used_bytes.fetch_sub(bytes, Relaxed);
        }
        is_taken
    }

    fn take_above(&self, bytes: usize) -> bool {
        let used_bytes = self.query.used_bytes.load(Relaxed);
        match &self.user {
            Some(user) => {
                user.take(bytes, if used_bytes > SHARE_BYTES_MIN { self.leaves_bytes } else { 0 }).is_ok()
            }
            None if used_bytes > self.worker.limit_bytes / SMALL_QUERY_PARTS => {
                !(self.is_overgrown)()
                    && self.worker.take(bytes, self.past_allowance_bytes() + self.leaves_bytes)
            }
            None => self.worker.take(bytes, self.past_allowance_bytes()),
        }
    }

    fn past_allowance_bytes(&self) -> usize {
        self.all_transit_bytes.load(Relaxed).saturating_sub(transit::ALLOWANCE_BYTES)
    }

    fn crowded_out(&self) -> String {
        if let Some(limit_bytes) = self.tenant.as_ref().and_then(|tenant| tenant.limit_bytes()) {
            let limit = Budget::new(limit_bytes).limit();
            return format!(
                "this query and others have used up a node's memory, of which their resource group may have {limit}: \
                 try again when fewer are running"
            );
        }
        let limit = self.worker.limit();
        format!("this query and others have used up a node's {limit}: try again when fewer are running")
    }

    fn over_node(&self) -> String {
        format!(
            "the query needs more than is free of a node's {}: filter earlier, or select fewer columns",
            self.worker.limit()
        )
    }

    fn over_limit(&self) -> String {
        format!(
            "the query needs more than the {} that it may use on one node: \
             filter earlier, or select fewer columns",
            self.query.limit()
        )
    }

    /// Whether a share may grow by `more`, to `bytes`. Any may while the query has used five eighths of its limit,
    /// and after that only to an equal part of another quarter. The rest of that limit, and a quarter of the
    /// worker's, is left for what cannot spill.
    fn can_spare(&self, bytes: usize, more: usize) -> bool {
        let limit_bytes = self.query.limit_bytes.min(self.worker.limit_bytes);
        let stays_within = |budget: &Budget, bytes_max| budget.used_bytes.load(Relaxed) + more <= bytes_max;
        let usual_bytes = self.worker.limit_bytes / 4 * 3;
        let spills_from_bytes = self.tenant.as_ref().map_or(usual_bytes, |it| it.spills_from_bytes(more));
        stays_within(&self.worker, spills_from_bytes.saturating_sub(self.past_allowance_bytes()))
            && self.user.as_ref().is_none_or(|user| stays_within(&user.query, limit_bytes / 8 * 7))
            && (stays_within(&self.query, limit_bytes / 8 * 5)
                || bytes <= limit_bytes / 4 / self.shares.load(Relaxed).max(1))
    }

    fn give_back(&self, bytes: usize) {
        self.query.used_bytes.fetch_sub(bytes, Relaxed);
        if let Some(tenant) = &self.tenant {
            tenant.used_bytes.fetch_sub(bytes, Relaxed);
        }
        match &self.user {
            Some(user) => user.give_back(bytes),
            None => _ = self.worker.used_bytes.fetch_sub(bytes, Relaxed),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_users_queries_share_its_limit_and_leave_room_for_small_ones() {
        const MIB: usize = 1 << 20;
        let memory = Memory::without_disk(640 * MIB);
        let fill = |user: &QueryMemory, mib: usize| {
            let queries = std::iter::repeat_with(|| memory.query_of(user, 384 * MIB).reserve());
            Vec::from_iter(queries.map_while(|mut held| held.try_grow(mib * MIB).ok().map(|()| held)))
        };
        let users = [(); 3].map(|()| memory.user(512 * MIB));
        let held = [fill(&users[0], 2), fill(&users[0], 1), fill(&users[1], 1), fill(&users[2], 1)];
        assert_eq!(held.each_ref().map(Vec::len), [192, 128, 48, 20]);
        drop(held);
        assert_eq!((users[0].used_bytes(), memory.used_bytes()), (0, 0));
    }

    #[test]
    fn only_the_query_that_holds_most_is_blamed_for_an_overgrown_node() {
        let memory = Memory::without_disk(1000);
        let queries = [memory.query(500), memory.query(500)];
        let mut held = queries.each_ref().map(QueryMemory::reserve);
        held.iter_mut().zip([100, 300]).for_each(|(held, bytes)| held.try_grow(bytes).unwrap());
        let codes = queries.map(|query| {
            query.note_stop_beside_others();
            query.busy_if_crowded_out(Code::OutOfMemory.error("stopped")).code
        });
        assert_eq!(codes, [Code::Busy, Code::OutOfMemory]);
    }

    #[test]
    fn a_query_is_crowded_out_only_by_what_can_be_given_back() {
        let memory = Memory::without_disk(1000);
        let (mut kept, query, mut rival) =
            (memory.keeper(), memory.query(1000), memory.query(1000).reserve());
        kept.try_grow(100).unwrap();
        let shortage = |bytes| query.shortage(query.reserve().try_grow(bytes).unwrap_err());
        assert!(matches!(shortage(950), Shortage::Own(error) if error.code == Code::OutOfMemory));
        rival.try_grow(500).unwrap();
        assert!(matches!(shortage(450), Shortage::CrowdedOut(error, 450) if error.code == Code::Busy));
        assert!(!query.has_room_for(450));
        drop(rival);
        assert!(query.has_room_for(450) && memory.used_bytes() == 100);
    }

    #[test]
    fn an_overgrown_node_is_busy_for_large_queries_alone() {
        let memory = Memory::without_disk(3200).full_while(|| true);
        let query = memory.query(3200);
        let mut held = query.reserve();
        held.try_grow(100).unwrap();
        assert_eq!(query.busy_if_crowded_out(held.try_grow(1).unwrap_err()).code, Code::Busy);
        assert_eq!((query.used_bytes(), memory.used_bytes()), (100, 100));
    }
}
