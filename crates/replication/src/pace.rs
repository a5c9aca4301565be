//! Keeps the copies that others can stand in for to about a tenth of a worker's CPU time, while it runs queries.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

/// What is sent and what is received count together. journal/repair.md has the cost of a byte.
const BYTES_PER_CORE_SECOND: f64 = 32e6;
/// A worker has all of its time for copies once no query has read for this long.
const IDLE_AFTER: Duration = Duration::from_millis(500);
/// Well within the deadline of a peer's call.
const WAIT_MAX: Duration = Duration::from_secs(5);

pub(crate) struct Pace {
    bytes_per_second: f64,
    busy_until: Mutex<Instant>,
    downloading_until: Mutex<Instant>,
    next_turn: Mutex<Instant>,
}

impl Pace {
    pub fn new(cores: u32) -> Pace {
        let (bytes_per_second, now) = (BYTES_PER_CORE_SECOND * f64::from(cores.max(1)), Instant::now());
        let [busy_until, downloading_until, next_turn] = [now; 3].map(Mutex::new);
        Pace { bytes_per_second, busy_until, downloading_until, next_turn }
    }

    pub fn note_query(&self, now: Instant) {
        *self.busy_until.lock() = now + IDLE_AFTER;
    }

    pub fn note_download(&self, now: Instant) {
        *self.downloading_until.lock() = now + IDLE_AFTER;
    }

    /// Then a replica that lags lacks whole files or pages of small ones, and a query would wait for it in vain.
    pub fn is_downloading(&self) -> bool {
        Instant::now() < *self.downloading_until.lock()
    }

    pub async fn await_turn(&self, bytes: u32) {
        if let Some(turn) = self.turn(bytes, Instant::now()) {
            tokio::time::sleep_until(turn).await;
        }
    }

    fn turn(&self, bytes: u32, now: Instant) -> Option<Instant> {
        if now >= *self.busy_until.lock() {
            return None;
        }
        let mut next = self.next_turn.lock();
        let turn = (*next).clamp(now, now + WAIT_MAX);
        *next = turn + Duration::from_secs_f64(f64::from(bytes) / self.bytes_per_second);
        Some(turn)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn copies_take_turns_only_beside_queries_and_none_waits_for_long() {
        let (pace, now) = (Pace::new(2), Instant::now());
        assert_eq!(pace.turn(u32::MAX, now), None);
        pace.note_query(now);
        let waits_s = [(); 5].map(|()| (pace.turn(128_000_000, now).unwrap() - now).as_secs());
        assert_eq!(waits_s, [0, 2, 4, 5, 5]);
        assert_eq!(pace.turn(1, now + IDLE_AFTER), None);
    }
}
