//! The queries that are running and some that have ended. Leases are renewed from the same list
//! that users see, so a query that is not shown holds nothing for long.

use std::collections::BTreeMap;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock, Weak};
use std::time::Instant;

use berth_protocol::coordinators::{
    AttemptState, Cancel, Detail, FindQueries, ListQueries, QueryKind, QueryRecord, QueryState, Totals,
};
use berth_protocol::query::{Progress, Renew};
use berth_types::{Code, DEFAULT_GROUP, Error, Incarnation, QueryId, Result};
use parking_lot::{Mutex, MutexGuard};
use tokio_util::sync::CancellationToken;

use crate::history::{Tally, since_epoch};
use crate::history_queue::{Pending, Queue, SLOW_US};
use crate::kept_plan::TablesSeen;
use crate::metrics::Metrics;
use crate::recent::{Recent, Shelf};
use crate::shape::shape;
use crate::statistics::Statistics;

const RECENT_BYTES_MAX: usize = 32 << 20;
const RECENT_IN_DETAIL: usize = 10;
const TEXT_BYTES_MAX: usize = 8 << 10;

pub struct Records {
    name: String,
    incarnation: Incarnation,
    metrics: Metrics,
    pub statistics: Statistics,
    history: Arc<Queue>,
    state: Mutex<State>,
}

struct State {
    next_sequence: u64,
    live: BTreeMap<u64, Arc<Entry>>,
    recent: Recent<Arc<Entry>>,
    tally: Tally,
}

struct Entry {
    began: Instant,
    cancel: CancellationToken,
    /// Whether the statistics have it. It changes under the lock of `record`.
    is_counted: AtomicBool,
    record: Mutex<QueryRecord>,
}

/// A query's place among the live ones, which it leaves on drop.
pub struct Live {
    pub id: QueryId,
    records: Arc<Records>,
    entry: Arc<Entry>,
    history: Arc<Pending>,
    deadline: Option<Instant>,
    reads: OnceLock<TablesSeen>,
    is_withdrawn: AtomicBool,
    /// Its rows are yet to be stored when they have all been read, so only its [`WriteRecord`] can finish it.
    pub is_write: bool,
}

/// Who has sent a statement.
pub struct Sender<'a> {
    pub user: &'a str,
    pub role: Option<u32>,
    pub application: &'a str,
    pub resource_group: Option<&'a str>,
    /// When its session gives the statement up.
    pub deadline: Option<Instant>,
}

/// The record of a statement that writes rows. It is listed as running until it is ended, and as cancelled if it is dropped.
#[derive(Clone)]
pub struct WriteRecord(pub(crate) Arc<Live>);

/// That of a write which has finished, in a transaction that may yet fail.
pub struct FinishedWrite {
    entry: Weak<Entry>,
    history: Arc<Pending>,
    records: Arc<Records>,
}

impl Records {
    pub fn new(
        name: String,
        incarnation: Incarnation,
        metrics: Metrics,
        history: Arc<Queue>,
    ) -> Arc<Records> {
        let recent = Recent::new(RECENT_BYTES_MAX);
        let state = State { next_sequence: 0, live: BTreeMap::new(), recent, tally: Tally::default() };
        Arc::new(Records {
            name,
            incarnation,
            metrics,
            statistics: Statistics::new(),
            history,
            state: Mutex::new(state),
        })
    }

    /// For a write that runs no query.
    pub fn begin_write(self: &Arc<Self>, sender: Sender, text: &str) -> WriteRecord {
        let live = self.begin(sender, ["", text], CancellationToken::new(), true);
        live.record().state = QueryState::Running;
        WriteRecord(Arc::new(live))
    }

    /// The statement's text is in two parts.
    pub fn begin(
        self: &Arc<Self>,
        sender: Sender,
        text: [&str; 2],
        cancel: CancellationToken,
        is_write: bool,
    ) -> Live {
        let (since_epoch, text) = (since_epoch(), text.map(as_kept).concat());
        let mut state = self.state.lock();
        let id = QueryId { coordinator: self.incarnation, sequence: state.next_sequence };
        state.next_sequence += 1;
        let record = QueryRecord {
            id,
            coordinator: self.name.clone(),
            user: sender.user.to_owned(),
            role: sender.role,
            application: sender.application.to_owned(),
            resource_group: sender.resource_group.unwrap_or(DEFAULT_GROUP).to_owned(),
            shape: 0,
            text,
            state: QueryState::Planning,
            started_unix_us: since_epoch.as_micros() as i64,
            elapsed_us: 0,
            planned_us: 0,
            queued_us: 0,
            waited_for: None,
            served_by: None,
            why_no_summary: None,
            version: None,
            totals: Totals::default(),
            fragments: Vec::new(),
            attempts: Vec::new(),
        };
        let entry = Arc::new(Entry {
            began: Instant::now(),
            cancel,
            is_counted: false.into(),
            record: Mutex::new(record),
        });
        state.live.insert(id.sequence, entry.clone());
        Live {
            id,
            records: self.clone(),
            entry,
            history: self.history.pending(),
            deadline: sender.deadline,
            reads: OnceLock::new(),
            is_withdrawn: false.into(),
            is_write,
        }
    }

    pub fn renewal(&self) -> Renew {
        let state = self.state.lock();
        Renew {
            coordinator: self.incarnation,
            next_sequence: state.next_sequence,
            live: state.live.keys().copied().collect(),
        }
    }

    /// So that a query that is running, or was cancelled, shows the CPU time of attempts that have not ended.
    pub fn note_progress(&self, Progress { query, attempt, cpu_us }: Progress) {
        let Some(entry) = self.state.lock().live.get(&query.sequence).cloned() else { return };
        let QueryRecord { attempts, totals, .. } = &mut *entry.record.lock();
        if let Some(record) =
            attempts.get_mut(attempt.0 as usize).filter(|it| it.state == AttemptState::Running)
        {
            let more_us = cpu_us.saturating_sub(record.usage.cpu_us);
            record.usage.cpu_us += more_us;
            totals.cpu_us += more_us;
            totals.unfinished_us += more_us;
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
        let ended_max = match detail {
            Detail::Of(id) if id.coordinator != self.incarnation => return Vec::new(),
            Detail::Latest => RECENT_IN_DETAIL,
            Detail::None | Detail::Of(_) => usize::MAX,
        };
        self.entries(user, ended_max).iter().filter_map(|entry| entry.show(*detail, user)).collect()
    }

    pub fn find(&self, find: &FindQueries) -> Vec<QueryRecord> {
        let mut entries = self.entries(&find.user, usize::MAX);
        entries.sort_by_key(|entry| std::cmp::Reverse(entry.began));
        let found = entries.iter().filter(|entry| entry.matches(find));
        found.take(find.most).filter_map(|entry| entry.show(Detail::None, &find.user)).collect()
    }

    /// The queries that have ended since the last call.
    pub fn take_tally(&self) -> Tally {
        std::mem::take(&mut self.state.lock().tally)
    }

    /// Of those that `user` may see: the live ones, and so many of the last to end.
    fn entries(&self, user: &Option<String>, ended_max: usize) -> Vec<Arc<Entry>> {
        let (mut entries, mut ended): (Vec<_>, _) = {
            let state = self.state.lock();
            (state.live.values().rev().cloned().collect(), state.recent.last_of_each_shelf(ended_max))
        };
        entries.retain(|entry| entry.is_visible_to(user));
        ended.retain(|(_, entry)| entry.is_visible_to(user));
        ended.sort_by_key(|(sequence, _)| std::cmp::Reverse(*sequence));
        entries.extend(ended.into_iter().take(ended_max).map(|(_, entry)| entry));
        entries
    }
}

impl Entry {
    fn is_visible_to(&self, user: &Option<String>) -> bool {
        user.as_ref().is_none_or(|user| *user == self.record.lock().user)
    }

    fn matches(&self, FindQueries { kind, containing, .. }: &FindQueries) -> bool {
        let (record, containing) = (self.up_to_date(), containing.to_lowercase());
        is_of_kind(&record, *kind)
            && (containing.is_empty()
                || record.user.to_lowercase() == containing
                || record.text.to_lowercase().contains(&containing))
    }

    fn up_to_date(&self) -> MutexGuard<'_, QueryRecord> {
        let mut record = self.record.lock();
        if !has_ended(&record) {
            record.elapsed_us = self.began.elapsed().as_micros() as u64;
        }
        record
    }

    /// Without a `user`, it is for an admin.
    fn show(&self, detail: Detail, user: &Option<String>) -> Option<QueryRecord> {
        let mut shown = self.in_detail(detail)?;
        let Totals { rows, retries, is_concealed, .. } = shown.totals;
        if is_concealed && user.is_some() {
            shown.totals = Totals { rows, retries, is_concealed, ..Totals::default() };
            (shown.fragments, shown.attempts, shown.served_by, shown.why_no_summary) = Default::default();
        } else {
            shown.totals.is_concealed = false;
        }
        Some(shown)
    }

    fn in_detail(&self, detail: Detail) -> Option<QueryRecord> {
        let mut record = self.up_to_date();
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

    /// From all but admins.
    pub fn conceal_plan(&self) {
        self.record().totals.is_concealed = true;
    }

    /// Once its rights have been checked.
    pub fn note_reads(&self, tables: TablesSeen) {
        _ = self.reads.set(tables);
    }

    /// It will leave no trace once it has ended.
    pub fn withdraw(&self) {
        self.is_withdrawn.store(true, Relaxed);
    }

    pub fn elapsed_us(&self) -> u64 {
        self.entry.began.elapsed().as_micros() as u64
    }

    pub fn end<T>(&self, outcome: &Result<T>) {
        let state = match outcome {
            Ok(_) if self.is_write => return,
            Ok(_) => QueryState::Finished,
            Err(error) => QueryState::Failed(error.clone()),
        };
        self.end_as(&mut self.record(), state);
    }

    fn end_as(&self, record: &mut QueryRecord, state: QueryState) {
        // It never left its queue.
        if record.state == QueryState::Queued && record.waited_for.is_some() {
            record.queued_us = self.elapsed_us().saturating_sub(record.planned_us);
        }
        record.state = state;
    }
}

impl WriteRecord {
    pub fn set_rows(&self, rows: u64) {
        self.0.record().totals.rows = rows;
    }

    pub async fn cancelled(&self) {
        self.0.entry.cancel.cancelled().await
    }

    pub fn is_cancelled(&self) -> bool {
        self.0.entry.cancel.is_cancelled()
    }

    pub fn finish(self) -> FinishedWrite {
        self.0.record().state = QueryState::Finished;
        let Live { entry, history, records, .. } = &*self.0;
        FinishedWrite { entry: Arc::downgrade(entry), history: history.clone(), records: records.clone() }
    }

    /// Its statement is run again, under another record. So this one will leave no trace.
    pub fn withdraw(self) {
        self.0.withdraw();
    }

    pub fn fail(self, error: &Error) {
        self.0.end_as(&mut self.0.record(), QueryState::Failed(error.clone()));
    }
}

impl FinishedWrite {
    pub fn is_listed(&self) -> bool {
        self.entry.strong_count() > 0
    }

    /// It has stored no row after all, perhaps because of an `error`.
    pub fn void(&self, error: Option<&Error>) {
        if let Some(entry) = self.entry.upgrade() {
            let mut record = entry.record.lock();
            record.totals.rows = 0;
            record.state = error.cloned().map_or(QueryState::Finished, QueryState::Failed);
            if error.is_some() && entry.is_counted.load(Relaxed) {
                self.records.statistics.count_as_failed(&record);
            }
        }
        self.history.void(error);
    }
}

impl Drop for Live {
    fn drop(&mut self) {
        if *self.is_withdrawn.get_mut() {
            self.records.state.lock().live.remove(&self.id.sequence);
            return;
        }
        let (shelf, bytes, elapsed_us, has_failed) = {
            let mut record = self.record();
            if !has_ended(&record) {
                let why = match self.deadline.is_some_and(|deadline| deadline <= Instant::now()) {
                    true => "canceling statement due to statement timeout",
                    false => "the client cancelled it, or went away",
                };
                self.end_as(&mut record, QueryState::Failed(Code::Cancelled.error(why)));
            }
            // It was never planned.
            if record.shape == 0 {
                record.shape = shape(&record.text);
            }
            if self.is_write && record.state != QueryState::Finished {
                record.totals.rows = 0;
            }
            record.elapsed_us = self.elapsed_us();
            crate::served_by::note(&mut record);
            self.records.metrics.count(&record);
            self.records.statistics.count(&record);
            self.entry.is_counted.store(true, Relaxed);
            self.history.fill(&record, self.reads.get().unwrap_or(&TablesSeen::default()));
            log(&record);
            let is = |kind| is_of_kind(&record, kind);
            let is_notable = is(QueryKind::Slow) || is(QueryKind::Recovered) || is(QueryKind::Failed);
            (Shelf::of(&record.user, is_notable), bytes(&record), record.elapsed_us, is(QueryKind::Failed))
        };
        let mut state = self.records.state.lock();
        state.live.remove(&self.id.sequence);
        state.tally.count(elapsed_us, has_failed);
        state.recent.push(shelf, self.entry.clone(), bytes);
    }
}

fn as_kept(text: &str) -> &str {
    &text[..text.floor_char_boundary(TEXT_BYTES_MAX)]
}

fn is_of_kind(record: &QueryRecord, kind: QueryKind) -> bool {
    match kind {
        QueryKind::Any => true,
        QueryKind::Running => !has_ended(record),
        QueryKind::Slow => record.elapsed_us >= SLOW_US,
        QueryKind::Recovered => record.totals.retries + record.totals.hedges > 0,
        QueryKind::Failed => matches!(record.state, QueryState::Failed(_)),
    }
}

fn bytes(record: &QueryRecord) -> usize {
    /// Its short strings and its allocations, roughly. It also bounds how many are kept.
    const OVERHEAD_BYTES: usize = 2 << 10;
    let outlines: usize = record
        .fragments
        .iter()
        .map(|fragment| {
            let bare: usize = fragment.bare_outline.iter().map(|(_, operator)| operator.bytes()).sum();
            fragment.outline.len() + bare + size_of_val(&fragment.operators[..])
        })
        .sum();
    let error = if let QueryState::Failed(error) = &record.state { error.message.len() } else { 0 };
    let texts = record.text.len() + record.user.len() + record.application.len() + error;
    OVERHEAD_BYTES + texts + outlines + size_of_val(&record.attempts[..])
}

fn has_ended(record: &QueryRecord) -> bool {
    matches!(record.state, QueryState::Finished | QueryState::Failed(_))
}

/// Never the text, which may hold anything. Errors of the client's own making are the client's to read.
fn log(record: &QueryRecord) {
    let QueryRecord { id: query, user, elapsed_us, totals: Totals { retries, hedges, .. }, .. } = record;
    match &record.state {
        QueryState::Failed(error) if error.code == Code::Internal => {
            tracing::error!(%query, user, %error, "a query hit a bug")
        }
        QueryState::Failed(error) if error.code == Code::Unavailable => {
            tracing::warn!(%query, user, %error, "a query failed")
        }
        _ if *retries > 0 => {
            tracing::info!(%query, user, elapsed_us, retries, hedges, "a query was recovered")
        }
        _ => tracing::debug!(%query, user, elapsed_us, hedges, "a query ended"),
    }
}
