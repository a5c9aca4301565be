//! The secret keys by which a second connection, to any coordinator, cancels a session's running statement.

use std::collections::HashMap;
use std::sync::Arc;

use berth_protocol::coordinators::SessionKey;
use berth_types::{Code, Result};
use parking_lot::Mutex;
use tokio_util::sync::CancellationToken;

type Running = Arc<Mutex<CancellationToken>>;

/// One entry for each session, so it is also what bounds their number.
#[derive(Clone, Default)]
pub struct Sessions(Arc<Mutex<HashMap<SessionKey, Running>>>);

pub struct Registration {
    pub key: SessionKey,
    running: Running,
    all: Sessions,
}

impl Sessions {
    pub fn register(&self, most: usize) -> Result<Registration> {
        let mut sessions = self.0.lock();
        if sessions.len() >= most {
            return Err(Code::Busy
                .error(format!("this coordinator has its {most} connections: use another, or retry")));
        }
        let key = SessionKey { id: rand::random_range(1..i32::MAX), secret: rand::random() };
        let running = Running::default();
        sessions.insert(key, running.clone());
        Ok(Registration { key, running, all: self.clone() })
    }

    /// False if the session is not one of these.
    pub(crate) fn cancel(&self, key: SessionKey) -> bool {
        self.0.lock().get(&key).inspect(|running| running.lock().cancel()).is_some()
    }
}

impl Registration {
    pub fn now_running(&self, cancel: &CancellationToken) {
        *self.running.lock() = cancel.clone();
    }
}

impl Drop for Registration {
    fn drop(&mut self) {
        self.all.0.lock().remove(&self.key);
    }
}
