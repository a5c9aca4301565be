//! How much of a result may be withheld.

use std::time::{Duration, Instant};

use berth_exchange::SpillDisk;

/// It takes a few seconds at most to make so much.
const BYTES_MIN: u64 = 1 << 30;

pub struct Withholding {
    /// So much may be withheld however long it takes.
    pub bytes_min: u64,
    bytes_max: u64,
    until: Instant,
}

impl Withholding {
    /// Unless the session has `asked` for a size, half of the disk is left to other results, and two thirds of the
    /// query's time to its client.
    pub fn new(asked: Option<u64>, disk: Option<&SpillDisk>, time_left: Duration) -> Withholding {
        let room_bytes = disk.map_or(0, |disk| disk.limit_bytes() / 2);
        Withholding {
            bytes_min: asked.unwrap_or(BYTES_MIN),
            bytes_max: asked.unwrap_or(room_bytes.max(BYTES_MIN)),
            until: Instant::now() + time_left / 3,
        }
    }

    pub fn bytes_max(&self) -> u64 {
        if Instant::now() < self.until { self.bytes_max } else { self.bytes_min }
    }
}
