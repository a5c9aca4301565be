//! Small results, kept until one of their tables changes.
//!
//! Under a feed that is about a second, in which a popular dashboard is still asked for many times.
//!
//! Invariant: a result is used only after the newest version has been read, and only if that has the very same state
//! of each of its tables. So it is as fresh as running the query would be.

use std::sync::{Arc, Weak};

use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use berth_catalog::{Access, Snapshot};
use berth_types::{TableState, Version};
use quick_cache::Weighter;
use quick_cache::sync::Cache;

use crate::plans::{Key as PlanKey, Planned};

/// So that one large result cannot flush many dashboards.
const RESULTS_MIN: usize = 256;
/// What an entry takes beside its text and its rows.
const ENTRY_BYTES: usize = 1024;

/// What makes two queries identical. Users are kept apart, since each has its own place in the queue and its own memory.
#[derive(Clone, PartialEq, Eq, Hash)]
pub struct Key {
    pub plan: PlanKey,
    /// That of [the plan](Planned::period).
    pub period: Option<i64>,
    pub user: String,
}

/// A whole result.
#[derive(Clone)]
pub struct Shared {
    pub schema: SchemaRef,
    pub version: Version,
    pub batches: Vec<RecordBatch>,
}

pub struct Results {
    cache: Cache<Key, Arc<Kept>, ByBytes>,
    result_bytes_max: usize,
}

pub struct Kept {
    shared: Shared,
    tables: TablesRead,
    bytes: usize,
}

/// The states of a plan's tables at one version. Versions share a table's state until it changes, and a weak reference
/// keeps its address from being used again. If any has policies, its rows depend on the roles and their rights too.
#[derive(Clone)]
pub struct TablesRead(Arc<[Weak<TableState>]>, Option<Weak<Access>>);

#[derive(Clone)]
struct ByBytes;

impl TablesRead {
    pub fn of(planned: &Planned, snapshot: &Snapshot) -> TablesRead {
        TablesRead(
            planned.states(snapshot).map(Arc::downgrade).collect(),
            access(planned, snapshot).map(Arc::downgrade),
        )
    }

    /// Whether `planned` would read the same at `snapshot`.
    pub fn are_in(&self, planned: &Planned, snapshot: &Snapshot) -> bool {
        planned.is_valid(snapshot)
            && planned.states(snapshot).map(Arc::as_ptr).eq(self.0.iter().map(Weak::as_ptr))
            && access(planned, snapshot).map(Arc::as_ptr) == self.1.as_ref().map(Weak::as_ptr)
    }
}

fn access<'a>(planned: &Planned, snapshot: &'a Snapshot) -> Option<&'a Arc<Access>> {
    Some(&snapshot.access).filter(|access| {
        planned.tables().any(|it| it.is_system() || access.table(it.id).row_security.is_some())
    })
}

impl Results {
    pub fn new(capacity_bytes: usize) -> Results {
        let entries = (capacity_bytes / (4 * ENTRY_BYTES)).max(1);
        Results {
            cache: Cache::with_weighter(entries, capacity_bytes as u64, ByBytes),
            result_bytes_max: capacity_bytes / RESULTS_MIN,
        }
    }

    pub fn get(&self, key: &Key) -> Option<Arc<Kept>> {
        self.cache.get(key)
    }

    pub fn keep(&self, key: &Key, shared: &Shared, tables: TablesRead) {
        let rows_bytes: usize = shared.batches.iter().map(|batch| batch.get_array_memory_size()).sum();
        // It outlives its plan, and is all that a result without rows has.
        let schema_bytes = shared.schema.fields().size();
        let bytes = ENTRY_BYTES + key.plan.bytes() + schema_bytes + rows_bytes;
        if bytes <= self.result_bytes_max {
            self.cache.insert(key.clone(), Arc::new(Kept { shared: shared.clone(), tables, bytes }));
        }
    }
}

impl Kept {
    /// What `planned` would give at `snapshot`, if that is this.
    pub fn at(&self, planned: &Planned, snapshot: &Snapshot) -> Option<Shared> {
        let is_same = self.tables.are_in(planned, snapshot);
        is_same.then(|| Shared { version: snapshot.version, ..self.shared.clone() })
    }
}

impl Weighter<Key, Arc<Kept>> for ByBytes {
    fn weight(&self, _: &Key, kept: &Arc<Kept>) -> u64 {
        kept.bytes as u64
    }
}
