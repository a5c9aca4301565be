//! How slow this worker is: recent time with work to do, divided by the CPU time that the work received.
//!
//! Waiting for its disk counts as having work, so a slow or crowded disk makes a slow worker.

use std::time::{Duration, Instant};

const HALF_LIFE: Duration = Duration::from_secs(2);
/// A worker with little recent work is taken for a normal one, so that a slow one is tried again.
const PRIOR_S: f64 = 0.02;

pub struct SlowdownMeter {
    threads: usize,
    /// The quanta that wait or run. A job that waits for the network or for others has none.
    runnable: usize,
    scans_awaiting_disk: usize,
    updated: Instant,
    busy_s: f64,
    cpu_s: f64,
}

impl SlowdownMeter {
    pub fn new(threads: usize) -> SlowdownMeter {
        SlowdownMeter {
            threads,
            runnable: 0,
            scans_awaiting_disk: 0,
            updated: Instant::now(),
            busy_s: 0.0,
            cpu_s: 0.0,
        }
    }

    pub fn quantum_waits(&mut self) {
        self.catch_up();
        self.runnable += 1;
    }

    pub fn quantum_ended(&mut self) {
        self.catch_up();
        self.runnable -= 1;
    }

    pub fn disk_wait_began(&mut self) {
        self.catch_up();
        self.scans_awaiting_disk += 1;
    }

    pub fn disk_wait_ended(&mut self) {
        self.catch_up();
        self.scans_awaiting_disk -= 1;
    }

    pub fn got(&mut self, cpu_time: Duration) {
        self.cpu_s += cpu_time.as_secs_f64();
    }

    pub fn idle_threads(&self) -> usize {
        self.threads.saturating_sub(self.runnable)
    }

    pub fn slowdown(&mut self) -> f32 {
        self.catch_up();
        ((self.busy_s + PRIOR_S) / (self.cpu_s + PRIOR_S)).max(1.0) as f32
    }

    fn catch_up(&mut self) {
        let now = Instant::now();
        let elapsed = now - std::mem::replace(&mut self.updated, now);
        let kept = 0.5f64.powf(elapsed.div_duration_f64(HALF_LIFE));
        let wanted_threads = (self.runnable + self.scans_awaiting_disk).min(self.threads);
        self.busy_s = self.busy_s * kept + wanted_threads as f64 * elapsed.as_secs_f64();
        self.cpu_s *= kept;
    }
}
