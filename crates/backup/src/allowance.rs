//! The memory that one call's buckets share while they read and write rows. The cache makes room for it.

use berth_storage::{Loan, Store};
use tokio::sync::{Semaphore, SemaphorePermit};

const MIB: u64 = 1 << 20;
const BYTES_MIN: u64 = 64 * MIB;
/// Rows are held as they were read, as they are sorted, and as they are written.
const COPIES: u64 = 3;

pub(crate) struct Allowance {
    mebibytes: Semaphore,
    total: u64,
    loan: Loan,
}

impl Allowance {
    pub fn of(store: &Store) -> Allowance {
        let loan = store.lend_cache();
        let total = loan.bytes_max().max(BYTES_MIN) / MIB;
        Allowance { mebibytes: Semaphore::new(total as usize), total, loan }
    }

    /// For rows of `arrow_bytes` at a time. What needs more than all runs alone. Hold no other meanwhile.
    pub async fn take(&self, arrow_bytes: u64) -> SemaphorePermit<'_> {
        let mebibytes = (COPIES * arrow_bytes).div_ceil(MIB).min(self.total);
        let taken = self.mebibytes.acquire_many(mebibytes as u32).await.expect("it is never closed");
        self.loan.raise_to((self.total - self.mebibytes.available_permits() as u64) * MIB);
        taken
    }
}
