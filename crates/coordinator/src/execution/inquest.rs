//! What became of a worker whose connection closed under an attempt.

use std::time::{Duration, Instant};

use berth_protocol::query::Abort;
use berth_rpc::{Peer, Symptom, Unreachable};
use berth_scheduler::supervisor::Acquittal;

/// For a worker that has closed its connection to refuse another, which its kernel does at once unless it is starved.
const REDIAL_TIMEOUT: Duration = Duration::from_secs(1);
const PAUSE_MIN: Duration = Duration::from_millis(250);
const PAUSE_MAX: Duration = Duration::from_secs(3);

/// It asks by aborting the attempt, which a worker that lives may still be running.
pub struct Inquest {
    pub peer: Peer,
    pub abort: Abort,
    pub sent: Instant,
}

impl Inquest {
    /// Whether the worker's process seems to have ended after the attempt was sent.
    ///
    /// A worker that is paused or cut off is silent, and one that was dead already refuses the call. A connection can
    /// also be reset under a worker that lives, so it is dialled again. By then its next process may answer.
    pub async fn seems_dead(&self, cause: &Unreachable) -> bool {
        cause.symptom == Symptom::Closed
            && match self.peer.call(&self.abort, REDIAL_TIMEOUT).await {
                Ok(life) => self.is_later_process(life.age),
                Err(again) => again.symptom != Symptom::Other,
            }
    }

    /// Call it once the worker has answered: a process that starts may hold a call for longer than the attempt had run.
    fn is_later_process(&self, age: Duration) -> bool {
        age < self.sent.elapsed()
    }

    /// Waits until the worker answers. Until then, a firewall that refuses calls looks just like a death.
    pub async fn acquittal(self) -> Option<Acquittal> {
        let began = Instant::now();
        loop {
            match self.peer.call(&self.abort, REDIAL_TIMEOUT).await {
                Ok(life) if !self.is_later_process(life.age) => return Some(Acquittal::Survived),
                Ok(life) => return life.follows_a_calm_end.then_some(Acquittal::KilledFromOutside),
                Err(_) => tokio::time::sleep((began.elapsed() / 16).clamp(PAUSE_MIN, PAUSE_MAX)).await,
            }
        }
    }
}
