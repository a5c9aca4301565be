//! An attempt's readers of Parquet files with large footers take turns, once a worker has no memory to spare for them.
//! Other queries' readers wait only for memory, so a slow query holds none of them up.
//!
//! A reader keeps its turn to the end of its file, also while nobody takes its rows, and its driver may be waiting for
//! another file just then. So a turn that has stood still is passed over, and only the memory itself is waited for.

use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, Instant};

use berth_exec::Transit;
use berth_types::Result;
use tokio::sync::{Mutex, OwnedMutexGuard};
use tokio::time::timeout;

/// Once it is decoded. A scan of ordinary rows holds up to as much.
pub const LARGE_BYTES: usize = 16 << 20;
const STANDSTILL_MAX: Duration = Duration::from_secs(10);
const RETRY_PAUSE: Duration = Duration::from_millis(20);

#[derive(Default)]
pub struct Queue {
    turn: Arc<Mutex<()>>,
    /// When the reader that has the turn last got on.
    progress: parking_lot::Mutex<Option<Instant>>,
}

pub struct Turn {
    queue: Arc<Queue>,
    _guard: OwnedMutexGuard<()>,
}

impl Turn {
    pub fn note_progress(&self) {
        *self.queue.progress.lock() = Some(Instant::now());
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        self.note_progress();
    }
}

impl Queue {
    /// Makes `held` so many bytes. It holds none while it waits.
    pub async fn wait_for(self: &Arc<Self>, held: &mut Transit, bytes: usize) -> Result<Option<Turn>> {
        held.shrink_to(0);
        let turn = {
            // A place in the queue that is given up must not be left standing there.
            let mut queued = pin!(self.turn.clone().lock_owned());
            loop {
                if held.resize_if_spare(bytes) {
                    return Ok(None);
                }
                match timeout(RETRY_PAUSE, &mut queued).await {
                    Ok(guard) => break Some(Turn { queue: self.clone(), _guard: guard }),
                    Err(_) if self.progress.lock().is_some_and(|at| at.elapsed() > STANDSTILL_MAX) => {
                        break None;
                    }
                    Err(_) => {}
                }
            }
        };
        turn.iter().for_each(Turn::note_progress);
        held.wait_for(bytes).await.map(|()| turn)
    }
}
