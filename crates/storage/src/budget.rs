//! Counts the memory of derived contents, which only the heads in use keep once there is too much of it.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

pub(crate) struct Budget {
    used: Arc<AtomicUsize>,
    capacity: usize,
}

/// Counted until it is dropped.
pub(crate) struct Charge {
    used: Arc<AtomicUsize>,
    bytes: usize,
}

impl Budget {
    pub fn new(capacity: usize) -> Budget {
        Budget { used: Arc::default(), capacity }
    }

    pub fn charge(&self, bytes: usize) -> Charge {
        self.used.fetch_add(bytes, Relaxed);
        Charge { used: self.used.clone(), bytes }
    }

    pub fn is_exceeded(&self) -> bool {
        self.used.load(Relaxed) > self.capacity
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.used.fetch_sub(self.bytes, Relaxed);
    }
}
