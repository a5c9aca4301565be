//! The memory that all loads share.

use std::sync::Arc;
use std::time::Duration;

use berth_types::{Code, Result};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

const WAIT_MAX: Duration = Duration::from_secs(60);
/// A load fills one buffer while the last is encoded and the one before is staged.
pub(crate) const BUFFERS_PER_LOAD: usize = 3;

pub(crate) struct MemoryPool {
    total_bytes: usize,
    kibibytes: Arc<Semaphore>,
    /// Each load holds a clone.
    loads: Arc<()>,
}

/// One load's equal part of the pool.
pub(crate) struct FairShare {
    total_bytes: usize,
    kibibytes: Arc<Semaphore>,
    loads: Arc<()>,
}

pub(crate) type Reserved = OwnedSemaphorePermit;

impl MemoryPool {
    pub fn new(total_bytes: usize) -> MemoryPool {
        let total_bytes = total_bytes.max(1 << 20);
        MemoryPool {
            total_bytes,
            kibibytes: Arc::new(Semaphore::new(total_bytes >> 10)),
            loads: Arc::new(()),
        }
    }

    pub fn fair_share(&self) -> FairShare {
        FairShare {
            total_bytes: self.total_bytes,
            kibibytes: self.kibibytes.clone(),
            loads: self.loads.clone(),
        }
    }
}

impl FairShare {
    /// How much this load should buffer before it flushes.
    pub fn buffer_bytes(&self) -> usize {
        self.total_bytes / BUFFERS_PER_LOAD / (Arc::strong_count(&self.loads) - 1).max(1)
    }

    pub fn try_reserve(&self, bytes: usize) -> Option<Reserved> {
        self.kibibytes.clone().try_acquire_many_owned(self.permits(bytes)).ok()
    }

    /// The caller must hold nothing that only it can free, or loads could wait for each other.
    pub async fn reserve(&self, bytes: usize) -> Result<Reserved> {
        let reserved =
            tokio::time::timeout(WAIT_MAX, self.kibibytes.clone().acquire_many_owned(self.permits(bytes)));
        reserved.await.ok().and_then(Result::ok).ok_or_else(|| {
            Code::Busy.error(
                "other loads have held this coordinator's memory for a minute; try again when they end",
            )
        })
    }

    /// A batch that is larger than the pool is here already, and must be able to pass.
    fn permits(&self, bytes: usize) -> u32 {
        (bytes.min(self.total_bytes / BUFFERS_PER_LOAD).div_ceil(1 << 10)) as u32
    }
}
