//! What one operator of a fragment did.

use serde::{Deserialize, Serialize};

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct OperatorStats {
    /// Zero if it never ran, as the probe side of a join whose build side is empty.
    pub starts: u64,
    /// Those that it gave.
    pub rows: u64,
    /// Without that of its inputs.
    pub cpu_us: u64,
    /// The most that it held at once in one attempt.
    pub memory_bytes: u64,
    /// Of the rows that a scan or an exchange gave, once decoded.
    pub read_bytes: u64,
    pub spilled_bytes: u64,
    pub read_back_bytes: u64,
}

impl OperatorStats {
    /// Adds those of another attempt.
    pub fn add(&mut self, other: &OperatorStats) {
        self.starts += other.starts;
        self.rows += other.rows;
        self.cpu_us += other.cpu_us;
        self.memory_bytes = self.memory_bytes.max(other.memory_bytes);
        self.read_bytes += other.read_bytes;
        self.spilled_bytes += other.spilled_bytes;
        self.read_back_bytes += other.read_back_bytes;
    }
}
