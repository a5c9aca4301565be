//! CPU time that a job has had another thread spend for it.

use std::sync::atomic::Ordering::Relaxed;

use super::CpuAccount;
use crate::run_queue;

impl CpuAccount {
    /// From within one of the job's quanta, so that its share pays too.
    pub fn charge_for_other_thread(&self, used_us: u64) {
        self.own_us.fetch_add(used_us, Relaxed);
        self.query_us.fetch_add(used_us, Relaxed);
        run_queue::charge(used_us);
    }
}
