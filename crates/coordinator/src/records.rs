//! The queries that are running and the last few that have ended. Leases are renewed from the same list
//! that users see, so a query that is not shown holds nothing for long.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::{Instant, SystemTime};

use berth_plan::{Code, Incarnation, QueryId, Result};
use berth_protocol::coordinators::{Cancel, Detail, ListQueries, QueryRecord, QueryState, Totals};
use berth_protocol::query::Renew;
use parking_lot::{Mutex, MutexGuard};
use tokio_util::sync::CancellationToken;

use crate::metrics::Metrics;

const RECENT_MAX: usize = 1000;
const RECENT_IN_DETAIL: usize = 10;
const TEXT_BYTES_MAX: usize = 8 << 10;

pub struct Records {
    name: String,
    incarnation: Incarnation,
    metrics: Metrics,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    next_sequence: u64,
    live: BTreeMap<u64, Arc<Entry>>,
    recent: VecDeque<Arc<Entry>>,
}

struct Entry {
    began: Instant,
    cancel: CancellationToken,
    record: Mutex<QueryRecord>,
}

/// A query's place among the live ones, which it leaves on drop.
pub struct Live {
    pub id: QueryId,
    records: Arc<Records>,
    entry: Arc<Entry>,
}

impl Records {
    pub fn new(name: String, incarnation: Incarnation, metrics: Metrics) -> Arc<Records> {
        Arc::new(Records { name, incarnation, metrics, state: Mutex::default() })
    }

    pub fn begin(self: &Arc<Self>, user: &str, text: &str, cancel: CancellationToken) -> Live {
        let since_epoch = SystemTime::now().duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default();
        let mut state = self.state.lock();
        let id = QueryId { coordinator: self.incarnation, sequence: state.next_sequence };
        state.next_sequence += 1;
        let record = QueryRecord {
            id,
            coordinator: self.name.clone(),
            user: user.into(),
            text: text[..text.floor_char_boundary(TEXT_BYTES_MAX)].into(),
            state: QueryState::Planning,
            started_unix_us: since_epoch.as_micros() as i64,
            elapsed_us: 0,
            planned_us: 0,
            queued_us: 0,
            version: None,
            totals: Totals::default(),
            fragments: Vec::new(),
            attempts: Vec::new(),
        };
        let entry = Arc::new(Entry { began: Instant::now(), cancel, record: Mutex::new(record) });
        state.live.insert(id.sequence, entry.clone());
        Live { id, records: self.clone(), entry }
    }

    pub fn renewal(&self) -> Renew {
        let state = self.state.lock();
        Renew {
            coordinator: self.incarnation,
            next_sequence: state.next_sequence,
            live: state.live.keys().copied().collect(),
        }
    }

    pub fn live(&self) -> usize {
        self.state.lock().live.len()
    }

    pub fn cancel(&self, Cancel { query, user }: Cancel) -> bool {
        let entry = self.state.lock().live.get(&query.sequence).cloned();
        let entry = entry.filter(|entry| entry.record.lock().id == query && entry.is_visible_to(&user));
        entry.inspect(|entry| entry.cancel.cancel()).is_some()
    }

    /// Newest first.
    pub fn list(&self, ListQueries { user, detail }: &ListQueries) -> Vec<QueryRecord> {
        let entries: Vec<Arc<Entry>> = {
            let state = self.state.lock();
            let recent = if *detail == Detail::Latest { RECENT_IN_DETAIL } else { RECENT_MAX };
            state.live.values().rev().chain(state.recent.iter().rev().take(recent)).cloned().collect()
        };
        entries
            .iter()
            .filter(|entry| entry.is_visible_to(user))
            .filter_map(|entry| entry.show(*detail))
            .collect()
    }
}

impl Entry {
    fn is_visible_to(&self, user: &Option<String>) -> bool {
        user.as_ref().is_none_or(|user| *user == self.record.lock().user)
    }

    fn show(&self, detail: Detail) -> Option<QueryRecord> {
        let mut record = self.record.lock();
        if !has_ended(&record) {
            record.elapsed_us = self.began.elapsed().as_micros() as u64;
        }
        match detail {
            Detail::Of(id) if id != record.id => None,
            Detail::Of(_) | Detail::Latest => Some(record.clone()),
            Detail::None => {
                let details = (std::mem::take(&mut record.fragments), std::mem::take(&mut record.attempts));
                let brief = record.clone();
                (record.fragments, record.attempts) = details;
                Some(brief)
            }
        }
    }
}

impl Live {
    pub fn record(&self) -> MutexGuard<'_, QueryRecord> {
        self.entry.record.lock()
    }

    pub fn elapsed_us(&self) -> u64 {
        self.entry.began.elapsed().as_micros() as u64
    }

    pub fn end<T>(&self, outcome: &Result<T>) {
        self.record().state = match outcome {
            Ok(_) => QueryState::Finished,
            Err(error) => QueryState::Failed(error.clone()),
        };
    }
}

impl Drop for Live {
    fn drop(&mut self) {
        {
            let mut record = self.record();
            if !has_ended(&record) {
                record.state =
                    QueryState::Failed(Code::Cancelled.error("the client cancelled it, or went away"));
            }
            record.elapsed_us = self.elapsed_us();
            self.records.metrics.count(&record);
            log(&record);
        }
        let mut state = self.records.state.lock();
        state.live.remove(&self.id.sequence);
        state.recent.push_back(self.entry.clone());
        if state.recent.len() > RECENT_MAX {
            state.recent.pop_front();
        }
    }
}

fn has_ended(record: &QueryRecord) -> bool {
    matches!(record.state, QueryState::Finished | QueryState::Failed(_))
}

/// Never the text, which may hold anything. Errors of the client's own making are the client's to read.
fn log(record: &QueryRecord) {
    let QueryRecord { id: query, user, elapsed_us, totals: Totals { retries, races, .. }, .. } = record;
    match &record.state {
        QueryState::Failed(error) if error.code == Code::Internal => {
            tracing::error!(%query, user, %error, "a query hit a bug")
        }
        QueryState::Failed(error) if error.code == Code::Unavailable => {
            tracing::warn!(%query, user, %error, "a query failed")
        }
        _ if *retries > 0 => {
            tracing::info!(%query, user, elapsed_us, retries, races, "a query was recovered")
        }
        _ => tracing::debug!(%query, user, elapsed_us, races, "a query ended"),
    }
}
