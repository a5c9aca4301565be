//! Whether this process is cut off from etcd's quorum.
//!
//! Time alone cannot tell: a slow etcd is as slow for every coordinator, and one that called itself unhealthy for that would turn
//! a delay into an outage. So a member that has a leader counts as heard, which it can say without its disk.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use berth_types::{Code, Error, Result};
use tokio::sync::watch;
use tokio::time::Instant;

/// Longer than an election. A request is made twice a second.
const UNHEARD_MAX: Duration = Duration::from_secs(2);

#[derive(Debug, Clone, Copy)]
pub struct Contact {
    pub is_heard: bool,
    /// When that last changed.
    pub since: Instant,
    /// Whether a request has given up in this silence.
    pub is_lost: bool,
}

impl Contact {
    pub fn check(self) -> Result<()> {
        if self.is_heard { Ok(()) } else { Err(Contact::error()) }
    }

    pub fn error() -> Error {
        Code::Unavailable.error(
            "the catalog is out of reach of this coordinator: connect to another; a majority of etcd's members must be running",
        )
    }
}

impl Default for Contact {
    fn default() -> Contact {
        Contact { is_heard: true, since: Instant::now(), is_lost: false }
    }
}

#[derive(Default)]
pub(super) struct Hearing {
    pub contact: watch::Sender<Contact>,
    times_heard: AtomicU64,
}

/// One request's wait.
pub(super) struct Listener<'a> {
    hearing: &'a Hearing,
    times_heard: u64,
    unheard: Duration,
}

impl Hearing {
    pub fn hear(&self) {
        self.contact.send_if_modified(|contact| {
            self.times_heard.fetch_add(1, Relaxed);
            let is_news = !contact.is_heard;
            if is_news {
                *contact = Contact::default();
            }
            is_news
        });
    }

    pub fn listen(&self) -> Listener<'_> {
        Listener { hearing: self, times_heard: self.times_heard.load(Relaxed), unheard: Duration::ZERO }
    }
}

impl Listener<'_> {
    /// The time must leave out any pause of this process.
    pub fn wait(&mut self, time: Duration) {
        self.unheard += time;
        self.conclude(false);
    }

    pub fn give_up(mut self) {
        self.conclude(true);
    }

    fn conclude(&mut self, is_lost: bool) {
        self.hearing.contact.send_if_modified(|contact| {
            if self.times_heard != self.hearing.times_heard.load(Relaxed) {
                *self = self.hearing.listen();
            }
            let is_news = self.unheard >= UNHEARD_MAX && (contact.is_heard || is_lost && !contact.is_lost);
            if is_news {
                let since = if contact.is_heard { Instant::now() } else { contact.since };
                *contact = Contact { is_heard: false, since, is_lost };
            }
            is_news
        });
    }
}
