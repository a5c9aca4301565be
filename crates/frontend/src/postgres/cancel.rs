//! The keys by which a second connection cancels a session's running statement.

use std::collections::HashMap;
use std::sync::Arc;

use berth_plan::{Code, Result};
use parking_lot::Mutex;
use tokio_util::sync::CancellationToken;

type Key = (i32, i32);
type Running = Arc<Mutex<CancellationToken>>;

/// One entry for each session, so it is also what bounds their number.
#[derive(Clone)]
pub struct Cancellers {
    sessions: Arc<Mutex<HashMap<Key, Running>>>,
    most: usize,
}

pub struct Registration {
    pub key: Key,
    running: Running,
    all: Cancellers,
}

impl Cancellers {
    pub fn new(most: usize) -> Cancellers {
        Cancellers { sessions: Arc::default(), most }
    }

    pub fn register(&self) -> Result<Registration> {
        let mut sessions = self.sessions.lock();
        if sessions.len() >= self.most {
            let most = self.most;
            return Err(Code::Busy
                .error(format!("this coordinator has its {most} connections: use another, or retry")));
        }
        let (key, running) = ((rand::random_range(1..i32::MAX), rand::random()), Running::default());
        sessions.insert(key, running.clone());
        Ok(Registration { key, running, all: self.clone() })
    }

    pub fn cancel(&self, key: Key) {
        if let Some(running) = self.sessions.lock().get(&key) {
            running.lock().cancel();
        }
    }
}

impl Registration {
    pub fn now_running(&self, cancel: &CancellationToken) {
        *self.running.lock() = cancel.clone();
    }
}

impl Drop for Registration {
    fn drop(&mut self) {
        self.all.sessions.lock().remove(&self.key);
    }
}
