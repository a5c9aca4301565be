//! Memory limits: one for the process, and within it one for each query.

use std::fmt;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};

use berth_types::{Code, Error, Result};
use datafusion::error::DataFusionError;
use datafusion::execution::disk_manager::DiskManagerMode;
use datafusion::execution::memory_pool::{MemoryConsumer, MemoryLimit, MemoryPool, MemoryReservation};
use datafusion::execution::runtime_env::RuntimeEnv;

/// Sorts and aggregates may spill into half of the disk that is free at the start, and at least this much.
const SPILL_BYTES_MIN: u64 = 1 << 30;
/// A query with less than this part of a node's limit is not what has overgrown the node.
const SMALL_QUERY_PARTS: usize = 32;

/// What all the queries of one process may hold together, and where they spill.
#[derive(Debug, Clone)]
pub struct Memory {
    budget: Arc<Budget>,
    runtime: Arc<RuntimeEnv>,
    is_overgrown: fn() -> bool,
}

/// What one query may hold in this process. Clones share it.
#[derive(Debug, Clone)]
pub struct QueryMemory {
    pool: Arc<Pool>,
    runtime: Arc<RuntimeEnv>,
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
    worker: Arc<Budget>,
    is_overgrown: fn() -> bool,
    /// Sorts and aggregates that are running.
    spillers: AtomicUsize,
    /// The last refusal came from the node's limit, while the query was within its own.
    is_crowded_out: AtomicBool,
}

impl Memory {
    /// Deletes whatever an earlier process left in `spill_dir`.
    pub fn new(worker_limit_bytes: usize, spill_dir: PathBuf) -> Result<Memory> {
        let unusable = |cause: &dyn fmt::Display| {
            Code::Unavailable.error(format!("cannot spill to {}: {cause}", spill_dir.display()))
        };
        std::fs::create_dir_all(&spill_dir).map_err(|cause| unusable(&cause))?;
        for entry in std::fs::read_dir(&spill_dir).map_err(|cause| unusable(&cause))?.flatten() {
            if entry.file_name().to_string_lossy().starts_with("datafusion-") {
                std::fs::remove_dir_all(entry.path()).map_err(|cause| unusable(&cause))?;
            }
        }
        let runtime = berth_sql::session::runtime(DiskManagerMode::Directories(vec![spill_dir.clone()]))
            .map_err(|cause| unusable(&cause))?;
        let disk = rustix::fs::statvfs(&spill_dir).map_err(|cause| unusable(&cause))?;
        let spill_bytes_max = (disk.f_bavail * disk.f_frsize / 2).max(SPILL_BYTES_MIN);
        runtime
            .disk_manager
            .set_max_temp_directory_size(spill_bytes_max)
            .map_err(|cause| unusable(&cause))?;
        Ok(Memory { runtime: Arc::new(runtime), ..Memory::without_disk(worker_limit_bytes) })
    }

    /// For a process that has nowhere to spill.
    pub fn without_disk(limit_bytes: usize) -> Memory {
        Memory {
            budget: Arc::new(Budget::new(limit_bytes)),
            runtime: Arc::new(
                berth_sql::session::runtime(DiskManagerMode::Disabled).expect("it needs no resources"),
            ),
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

    pub fn query(&self, query_limit_bytes: usize) -> QueryMemory {
        let pool = Arc::new(Pool {
            query: Budget::new(query_limit_bytes),
            worker: self.budget.clone(),
            is_overgrown: self.is_overgrown,
            spillers: AtomicUsize::new(0),
            is_crowded_out: AtomicBool::new(false),
        });
        let runtime = Arc::new(RuntimeEnv { memory_pool: pool.clone(), ..RuntimeEnv::clone(&self.runtime) });
        QueryMemory { pool, runtime }
    }
}

impl QueryMemory {
    pub fn reserve(&self) -> Reservation {
        Reservation { pool: self.pool.clone(), bytes: 0 }
    }

    pub fn used_bytes(&self) -> usize {
        self.pool.reserved()
    }

    /// A query that ran out of memory only because other queries had it is not at fault: the node is busy.
    pub fn busy_if_crowded_out(&self, error: Error) -> Error {
        match error.code == Code::OutOfMemory && self.pool.is_crowded_out.swap(false, Relaxed) {
            true => Code::Busy.error(error.message),
            false => error,
        }
    }

    pub(crate) fn runtime(&self) -> Arc<RuntimeEnv> {
        self.runtime.clone()
    }
}

impl Reservation {
    pub fn try_grow(&mut self, bytes: usize) -> Result<()> {
        self.pool.take(bytes).map_err(|message| Code::OutOfMemory.error(message))?;
        self.bytes += bytes;
        Ok(())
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

    fn take(&self, bytes: usize) -> bool {
        let grown = |used: usize| used.checked_add(bytes).filter(|total| *total <= self.limit_bytes);
        self.used_bytes.fetch_update(Relaxed, Relaxed, grown).is_ok()
    }
}

impl Pool {
    fn take(&self, bytes: usize) -> Result<(), String> {
        if !self.query.take(bytes) {
            self.is_crowded_out.store(false, Relaxed);
            return Err(self.over_limit());
        }
        let is_large = self.query.used_bytes.load(Relaxed) > self.worker.limit_bytes / SMALL_QUERY_PARTS;
        if is_large && (self.is_overgrown)() || !self.worker.take(bytes) {
            self.query.used_bytes.fetch_sub(bytes, Relaxed);
            self.is_crowded_out.store(true, Relaxed);
            return Err(format!(
                "this query and others have used up a node's {}: try again when fewer are running",
                self.worker.limit()
            ));
        }
        Ok(())
    }

    fn over_limit(&self) -> String {
        format!(
            "the query needs more than the {} that it may use on one node: \
             filter earlier, or select fewer columns",
            self.query.limit()
        )
    }

    /// Operators that cannot spill need room to run, so those that can get equal parts of the limit with
    /// one part left over, and give way first when the worker is short. Each part is halved, because a
    /// sort that spills holds its rows twice, and their keys as well.
    fn fair_share_bytes(&self) -> usize {
        let share =
            self.query.limit_bytes.min(self.worker.limit_bytes) / (self.spillers.load(Relaxed) + 1) / 2;
        let worker_is_short = self.worker.used_bytes.load(Relaxed) > self.worker.limit_bytes / 4 * 3;
        if worker_is_short { share / 2 } else { share }
    }

    fn give_back(&self, bytes: usize) {
        self.query.used_bytes.fetch_sub(bytes, Relaxed);
        self.worker.used_bytes.fetch_sub(bytes, Relaxed);
    }
}

impl MemoryPool for Pool {
    fn name(&self) -> &str {
        "query"
    }

    fn register(&self, consumer: &MemoryConsumer) {
        if consumer.can_spill() {
            self.spillers.fetch_add(1, Relaxed);
        }
    }

    fn unregister(&self, consumer: &MemoryConsumer) {
        if consumer.can_spill() {
            self.spillers.fetch_sub(1, Relaxed);
        }
    }

    fn grow(&self, _: &MemoryReservation, bytes: usize) {
        self.query.used_bytes.fetch_add(bytes, Relaxed);
        self.worker.used_bytes.fetch_add(bytes, Relaxed);
    }

    fn shrink(&self, _: &MemoryReservation, bytes: usize) {
        self.give_back(bytes);
    }

    // Operators spill on this variant, and on no other.
    fn try_grow(&self, reservation: &MemoryReservation, bytes: usize) -> datafusion::error::Result<()> {
        if reservation.consumer().can_spill() && reservation.size() > self.fair_share_bytes() {
            return Err(DataFusionError::ResourcesExhausted(self.over_limit()));
        }
        self.take(bytes).map_err(DataFusionError::ResourcesExhausted)
    }

    fn reserved(&self) -> usize {
        self.query.used_bytes.load(Relaxed)
    }

    fn memory_limit(&self) -> MemoryLimit {
        MemoryLimit::Finite(self.query.limit_bytes.min(self.worker.limit_bytes))
    }
}

impl fmt::Display for Pool {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} of {} bytes", self.reserved(), self.query.limit_bytes)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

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
