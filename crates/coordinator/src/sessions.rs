//! This coordinator's client sessions: what each is doing, and how a connection to any coordinator can stop that.

use std::collections::{HashMap, VecDeque};
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use berth_protocol::coordinators::{
    Activity, AimLate, CancelRequest, CancelStep, ListSessions, Nonce, SessionKey, SessionState,
    SignalSession,
};
use berth_types::{Code, Result};
use parking_lot::Mutex;
use tokio_util::sync::CancellationToken;

/// As much as PostgreSQL shows.
pub const STATEMENT_BYTES_SHOWN: usize = 1024;
const NONCES_REMEMBERED: usize = 256;

/// One entry for each session, by its pid, so it is also what bounds their number.
#[derive(Clone, Default)]
pub struct Sessions(Arc<Mutex<HashMap<i32, Arc<Entry>>>>);

struct Entry {
    secret: i32,
    running: Mutex<Running>,
    terminated: CancellationToken,
    activity: Mutex<Activity>,
}

#[derive(Default)]
struct Running {
    statement: CancellationToken,
    /// A statement may end without having looked at its token, so a cancel holds for the rest of the request.
    is_cancelled: bool,
    /// Of the last signals. A late copy of one would stop a later statement.
    nonces: VecDeque<u64>,
    /// How many requests have begun.
    requests: u64,
    last_began: Option<Instant>,
    /// The last cancels that were [aimed](CancelStep::Aim), each with that count when its first copy came.
    aims: VecDeque<(Nonce, u64)>,
}

pub struct Registration {
    pub key: SessionKey,
    entry: Arc<Entry>,
    all: Sessions,
}

impl Sessions {
    pub fn register(&self, most: usize) -> Result<Registration> {
        let mut sessions = self.0.lock();
        if sessions.len() >= most {
            return Err(Code::Busy
                .error(format!("this coordinator has its {most} connections: use another, or retry")));
        }
        // At random, so that those of other coordinators are very unlikely to be the same.
        let mut pids = std::iter::repeat_with(|| rand::random_range(1..i32::MAX));
        let pid = pids.find(|pid| !sessions.contains_key(pid)).expect("they never end");
        let activity = Activity { pid, connected_unix_us: now_unix_us(), ..Activity::default() };
        let entry = Arc::new(Entry {
            secret: rand::random(),
            running: Mutex::default(),
            terminated: CancellationToken::new(),
            activity: Mutex::new(activity),
        });
        sessions.insert(pid, entry.clone());
        Ok(Registration { key: SessionKey { id: pid, secret: entry.secret }, entry, all: self.clone() })
    }

    /// False if the session is not one of these.
    pub(crate) fn cancel(&self, CancelRequest { id, secret, nonce, step }: CancelRequest) -> bool {
        let Some(entry) = self.find(SessionKey { id, secret }) else { return false };
        let running = &mut *entry.running.lock();
        let aimed_at = running.aims.iter().find(|(own, _)| *own == nonce).map(|(_, request)| *request);
        match step {
            CancelStep::Whole => running.cancel(nonce),
            CancelStep::Fire if aimed_at == Some(running.requests) => running.cancel(nonce),
            CancelStep::Aim if aimed_at.is_none() => {
                running.aims.truncate(NONCES_REMEMBERED - 1);
                running.aims.push_front((nonce, running.requests));
            }
            CancelStep::Aim | CancelStep::Fire => {}
        }
        true
    }

    pub(crate) fn aim_late(&self, AimLate(key, nonce): AimLate) -> Option<Duration> {
        self.cancel(CancelRequest { id: key.id, secret: key.secret, nonce, step: CancelStep::Aim });
        // After the aim, so that the request that was aimed at is no younger.
        self.find(key)?.running.lock().last_began.map(|began| began.elapsed())
    }

    fn find(&self, key: SessionKey) -> Option<Arc<Entry>> {
        self.0.lock().get(&key.id).filter(|it| it.secret == key.secret).cloned()
    }

    /// False if the session is not one of these.
    pub(crate) fn signal(&self, signal: SignalSession) -> bool {
        let Some(entry) = self.0.lock().get(&signal.pid).cloned() else { return false };
        if signal.terminates {
            entry.terminated.cancel();
        }
        entry.running.lock().cancel(signal.nonce);
        true
    }

    pub(crate) fn list(&self, list: &ListSessions) -> Vec<Activity> {
        let entries: Vec<_> = self.0.lock().values().cloned().collect();
        let all = entries.iter().map(|entry| entry.activity.lock().clone());
        let all = all.filter(|session| !session.user.is_empty());
        all.filter(|session| list.user.as_ref().is_none_or(|user| *user == session.user)).collect()
    }
}

impl Running {
    fn cancel(&mut self, nonce: Nonce) {
        if let Some(nonce) = nonce {
            if self.nonces.contains(&nonce) {
                return;
            }
            self.nonces.truncate(NONCES_REMEMBERED - 1);
            self.nonces.push_front(nonce);
        }
        self.is_cancelled = true;
        self.statement.cancel();
    }
}

impl Registration {
    /// Only from then on is it listed. A connection of HTTP never is.
    pub fn introduce(&self, user: &str, role: Option<u32>, client: String) {
        let mut activity = self.entry.activity.lock();
        (activity.user, activity.role, activity.client) = (user.to_owned(), role, client);
    }

    pub fn now_running(&self, cancel: &CancellationToken) {
        let mut running = self.entry.running.lock();
        running.statement = cancel.clone();
        if running.is_cancelled || self.entry.terminated.is_cancelled() {
            cancel.cancel();
        }
    }

    /// The cancels so far were not meant for this request.
    pub fn begins_request(&self) {
        let running = &mut *self.entry.running.lock();
        (running.is_cancelled, running.requests) = (false, running.requests + 1);
        running.last_began = Some(Instant::now());
    }

    pub fn terminated(&self) -> &CancellationToken {
        &self.entry.terminated
    }

    pub fn begins(&self, statement: &str) {
        let mut activity = self.entry.activity.lock();
        statement[..statement.floor_char_boundary(STATEMENT_BYTES_SHOWN)].clone_into(&mut activity.statement);
        (activity.state, activity.statement_unix_us) = (SessionState::Active, Some(now_unix_us()));
    }

    pub fn rests(&self, state: SessionState, application: &str) {
        let mut activity = self.entry.activity.lock();
        activity.state = state;
        application.clone_into(&mut activity.application);
    }
}

impl Drop for Registration {
    fn drop(&mut self) {
        self.all.0.lock().remove(&self.key.id);
    }
}

fn now_unix_us() -> i64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as i64
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_cancel_that_comes_late_stops_no_later_request() {
        use CancelStep::*;
        // What arrives during the request that was meant, and during the next. Then which of the two is stopped.
        let cases: [(&[_], &[_], _); 4] = [
            (&[Aim, Fire], &[Aim, Fire], [true, false]),
            (&[], &[Aim], [false, false]),
            (&[Aim], &[Aim, Fire], [false, false]),
            (&[Whole], &[Whole], [true, false]),
        ];
        for (in_time, late, stopped) in cases {
            let sessions = Sessions::default();
            let session = sessions.register(1).unwrap();
            let SessionKey { id, secret } = session.key;
            let is_stopped_by = |steps: &[CancelStep]| {
                let statement = CancellationToken::new();
                session.begins_request();
                session.now_running(&statement);
                assert!(steps.iter().all(|&step| sessions.cancel(CancelRequest {
                    id,
                    secret,
                    nonce: Some(1),
                    step
                })));
                statement.is_cancelled()
            };
            assert_eq!([in_time, late].map(is_stopped_by), stopped, "{in_time:?}, then {late:?}");
        }
    }
}
