//! What is really on this worker. An entry goes when the last thing that uses memory or CPU for it has
//! gone, not when it is told to, so that a leak shows.

use std::sync::{Arc, Weak};

use berth_protocol::query::Progress;
use berth_scheduler::load::Burden;
use berth_types::{AttemptId, FragmentId, Incarnation, QueryId};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use serde::Serialize;

use crate::cpu::CpuAccount;

/// Most attempts end sooner, and report their own time.
const PROGRESS_US_MIN: u64 = 50_000;

#[derive(Default)]
pub struct Listing {
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    next_key: u64,
    entries: FxHashMap<u64, Entry>,
    backlogs: FxHashMap<Incarnation, Burden>,
    accounts: FxHashMap<u64, Weak<CpuAccount>>,
}

#[derive(Clone, Copy)]
pub struct Entry {
    pub query: QueryId,
    pub fragment: FragmentId,
    pub attempt: AttemptId,
    pub kind: Kind,
}

#[derive(Clone, Copy, Serialize)]
#[serde(tag = "kind", rename_all = "snake_case")]
pub enum Kind {
    Instance {
        cost_us: u64,
        #[serde(skip)]
        background_us: u64,
    },
    Buffer {
        rows: u64,
        bytes: u64,
    },
}

/// Takes its entry off the listing when it is dropped.
pub struct Listed {
    listing: Arc<Listing>,
    key: u64,
}

impl Listing {
    pub fn add(self: &Arc<Self>, entry: Entry) -> Listed {
        let mut state = self.state.lock();
        let key = state.next_key;
        state.next_key += 1;
        state.entries.insert(key, entry);
        if let Kind::Instance { cost_us, background_us } = entry.kind {
            let backlog = state.backlogs.entry(entry.query.coordinator).or_default();
            backlog.cost_us += cost_us;
            backlog.background_us += background_us;
        }
        Listed { listing: self.clone(), key }
    }

    pub fn len(&self) -> usize {
        self.state.lock().entries.len()
    }

    pub fn entries(&self) -> Vec<Entry> {
        self.state.lock().entries.values().copied().collect()
    }

    pub fn progress_for(&self, asker: Incarnation) -> Vec<Progress> {
        let state = self.state.lock();
        let accounts =
            Vec::from_iter(state.accounts.iter().map(|(key, it)| (state.entries[key], it.clone())));
        drop(state);
        let progress = accounts.into_iter().filter_map(|(Entry { query, attempt, .. }, account)| {
            Some(Progress { query, attempt, cpu_us: account.upgrade()?.used_us() })
        });
        progress.filter(|it| it.query.coordinator == asker && it.cpu_us >= PROGRESS_US_MIN).collect()
    }

    pub fn backlog_of_others(&self, asker: Incarnation) -> Burden {
        let state = self.state.lock();
        let others = state.backlogs.iter().filter(|(coordinator, _)| **coordinator != asker);
        Burden {
            cost_us: others.clone().map(|(_, backlog)| backlog.cost_us).sum(),
            background_us: others.map(|(_, backlog)| backlog.background_us).sum(),
        }
    }
}

impl Listed {
    /// Whether another query is running here.
    pub fn has_rivals(&self) -> bool {
        let State { entries, .. } = &*self.listing.state.lock();
        let own = entries[&self.key].query;
        entries.values().any(|other| other.query != own && matches!(other.kind, Kind::Instance { .. }))
    }

    pub fn show_time_of(&self, account: &Arc<CpuAccount>) {
        self.listing.state.lock().accounts.insert(self.key, Arc::downgrade(account));
    }
}

impl Drop for Listed {
    fn drop(&mut self) {
        let mut state = self.listing.state.lock();
        state.accounts.remove(&self.key);
        let entry = state.entries.remove(&self.key).expect("an entry is removed once");
        if let Kind::Instance { cost_us, background_us } = entry.kind {
            let mut backlog = state.backlogs.remove(&entry.query.coordinator).unwrap_or_default();
            backlog.cost_us -= cost_us;
            backlog.background_us -= background_us;
            if backlog.cost_us > 0 {
                state.backlogs.insert(entry.query.coordinator, backlog);
            }
        }
    }
}
