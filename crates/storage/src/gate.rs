//! Lets threads through in their order, for as long as the bytes that they will hold fit together.

use parking_lot::{Condvar, Mutex};

/// So little never waits: a small commit is not held up by a load.
const FREE_BYTES_MAX: u64 = 1 << 20;
const CAPACITY_BYTES_MIN: u64 = 64 << 20;

pub(crate) struct Gate {
    capacity_bytes: u64,
    queue: Mutex<Queue>,
    changed: Condvar,
}

#[derive(Default)]
struct Queue {
    held_bytes: u64,
    arrived: u64,
    passed: u64,
}

pub(crate) struct Pass<'a> {
    gate: &'a Gate,
    bytes: u64,
}

impl Gate {
    pub fn new(capacity_bytes: usize) -> Gate {
        let capacity_bytes = CAPACITY_BYTES_MIN.max(capacity_bytes as u64);
        Gate { capacity_bytes, queue: Mutex::default(), changed: Condvar::new() }
    }

    /// Blocks. What needs more than all goes alone. Hold no lock meanwhile, and no other pass of this gate.
    pub fn pass(&self, bytes: u64) -> Option<Pass<'_>> {
        let bytes = Some(bytes.min(self.capacity_bytes)).filter(|bytes| *bytes > FREE_BYTES_MAX)?;
        let mut queue = self.queue.lock();
        let turn = queue.arrived;
        queue.arrived += 1;
        self.changed
            .wait_while(&mut queue, |it| it.passed < turn || it.held_bytes + bytes > self.capacity_bytes);
        queue.passed += 1;
        queue.held_bytes += bytes;
        self.changed.notify_all();
        Some(Pass { gate: self, bytes })
    }
}

impl Drop for Pass<'_> {
    fn drop(&mut self) {
        self.gate.queue.lock().held_bytes -= self.bytes;
        self.gate.changed.notify_all();
    }
}
