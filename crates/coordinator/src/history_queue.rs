//! The rows of `system.query_history`, and the bounded queue in which they wait to be committed.

use std::sync::Arc;

use arrow::array::{RecordBatch, TimestampMicrosecondArray};
use berth_protocol::coordinators::{QueryRecord, QueryState, ServedBy, Wait};
use berth_types::{Code, Error, UTC};
use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::registry::Registry;
use tokio::sync::Notify;

use crate::columns::{counts, milliseconds, table, texts};
use crate::kept_plan::TablesSeen;
use crate::shape::without_constants;

pub const SLOW_US: u64 = 1_000_000;
/// So many of the [`rows`]' columns are all that the feature version before this one has.
pub const FIRST_COLUMNS: usize = 19;
pub const LATER_COLUMNS_SINCE_FEATURE_VERSION: u32 = 8;

const QUEUED_BYTES_MAX: usize = 16 << 20;
/// So much is committed without waiting for the timer.
const ENOUGH_BYTES: usize = QUEUED_BYTES_MAX / 4;

pub struct Queue {
    is_on: bool,
    /// With their bytes.
    records: Mutex<(Vec<Row>, usize)>,
    pub has_enough: Notify,
    left_out: Counter,
}

/// One statement's row. It is queued on drop, when nothing can change its outcome any more.
pub struct Pending {
    queue: Arc<Queue>,
    row: Mutex<Option<Row>>,
}

pub struct Row {
    query: QueryRecord,
    tables: Option<String>,
    plan: Option<String>,
}

impl Queue {
    pub fn new(is_on: bool, registry: &mut Registry) -> Arc<Queue> {
        let left_out = Counter::default();
        let help = "Statements that system.query_history lacks, since it could not be written for too long";
        registry.register("berth_query_history_left_out", help, left_out.clone());
        Arc::new(Queue { is_on, records: Mutex::default(), has_enough: Notify::new(), left_out })
    }

    pub fn pending(self: &Arc<Self>) -> Arc<Pending> {
        Arc::new(Pending { queue: self.clone(), row: Mutex::default() })
    }

    pub fn is_empty(&self) -> bool {
        self.records.lock().0.is_empty()
    }

    pub fn take(&self) -> Vec<Row> {
        std::mem::take(&mut *self.records.lock()).0
    }

    fn push(&self, row: Row) {
        let Row { query, tables, plan } = &row;
        let texts = [&query.text, &query.user, &query.application].into_iter();
        let texts = texts.chain(tables).chain(plan).chain(&query.why_no_summary);
        let more = size_of_val(&row) + texts.map(String::len).sum::<usize>();
        let (records, bytes) = &mut *self.records.lock();
        if *bytes + more > QUEUED_BYTES_MAX {
            self.left_out.inc();
            return;
        }
        records.push(row);
        *bytes += more;
        if (*bytes - more..*bytes).contains(&ENOUGH_BYTES) {
            self.has_enough.notify_one();
        }
    }
}

impl Pending {
    /// Keeps no constant and no error's message, since a purge could not erase the values in them.
    pub fn fill(&self, ended: &QueryRecord, reads: &TablesSeen) {
        if self.queue.is_on {
            let query = QueryRecord {
                coordinator: ended.coordinator.clone(),
                user: ended.user.clone(),
                application: ended.application.clone(),
                resource_group: ended.resource_group.clone(),
                text: without_constants(&ended.text),
                state: outcome(if let QueryState::Failed(error) = &ended.state { Some(error) } else { None }),
                fragments: Vec::new(),
                attempts: Vec::new(),
                why_no_summary: ended.why_no_summary.clone(),
                ..*ended
            };
            let is_slow = ended.elapsed_us.saturating_sub(ended.queued_us) >= SLOW_US;
            let plan = is_slow.then(|| reads.plan_of(ended)).flatten();
            *self.row.lock() = Some(Row { query, tables: reads.names(), plan });
        }
    }

    /// The write has stored no row after all.
    pub fn void(&self, error: Option<&Error>) {
        if let Some(Row { query, .. }) = &mut *self.row.lock() {
            (query.totals.rows, query.state) = (0, outcome(error));
        }
    }
}

impl Drop for Pending {
    fn drop(&mut self) {
        if let Some(row) = self.row.get_mut().take() {
            self.queue.push(row);
        }
    }
}

/// What ended a statement with 57014, which stands for all three.
pub fn stopped_by(error: &Error) -> Option<&'static str> {
    match error.code {
        Code::Cancelled if error.message.contains("statement timeout") => Some("timeout"),
        Code::Cancelled if error.message.contains("rolled back") => Some("rollback"),
        Code::Cancelled => Some("cancel"),
        _ => None,
    }
}

/// The message of a failure is only what it was [`stopped_by`].
fn outcome(error: Option<&Error>) -> QueryState {
    error.map_or(QueryState::Finished, |error| {
        QueryState::Failed(error.code.error(stopped_by(error).unwrap_or("")))
    })
}

pub fn rows(all: &[Row]) -> RecordBatch {
    let queries = Vec::from_iter(all.iter().map(|row| &row.query));
    let ended = &queries[..];
    let stopped_by = |query: &QueryRecord| match &query.state {
        QueryState::Failed(error) if !error.message.is_empty() => Some(error.message.clone()),
        _ => None,
    };
    let sqlstate = |query: &QueryRecord| match &query.state {
        QueryState::Failed(error) => Some(error.code.sqlstate()),
        _ => None,
    };
    let unconcealed = |query: &QueryRecord| Some(query.totals).filter(|totals| !totals.is_concealed);
    let started = TimestampMicrosecondArray::from_iter_values(ended.iter().map(|it| it.started_unix_us));
    table([
        ("id", texts(ended, |query| Some(query.id.to_string()))),
        ("started_at", Arc::new(started.with_timezone(UTC))),
        ("coordinator", texts(ended, |query| Some(&query.coordinator))),
        ("user_name", texts(ended, |query| Some(&query.user))),
        ("role_id", counts(ended, |query| query.role.map(u64::from))),
        ("resource_group", texts(ended, |query| Some(&query.resource_group))),
        ("application_name", texts(ended, |query| Some(&query.application))),
        ("state", texts(ended, |query| Some(sqlstate(query).map_or("finished", |_| "failed")))),
        ("sqlstate", texts(ended, |query| sqlstate(query))),
        ("elapsed_ms", milliseconds(ended, |query| Some(query.elapsed_us))),
        ("planning_ms", milliseconds(ended, |query| Some(query.planned_us))),
        ("queued_ms", milliseconds(ended, |query| Some(query.queued_us))),
        ("cpu_ms", milliseconds(ended, |query| Some(unconcealed(query)?.cpu_us))),
        ("rows", counts(ended, |query| Some(query.totals.rows))),
        ("rows_read", counts(ended, |query| Some(unconcealed(query)?.scanned_rows))),
        ("bytes_read", counts(ended, |query| Some(unconcealed(query)?.scanned_bytes))),
        ("memory_bytes", counts(ended, |query| Some(unconcealed(query)?.memory_bytes))),
        ("retries", counts(ended, |query| Some(query.totals.retries.into()))),
        ("shape", texts(ended, |query| Some(&query.text))),
        ("stopped_by", texts(ended, |query| stopped_by(query))),
        ("waited_for", texts(ended, |query| query.waited_for.map(Wait::name))),
        ("served_by", texts(ended, |query| unconcealed(query).and(query.served_by.map(ServedBy::name)))),
        ("why_no_summary", texts(ended, |query| unconcealed(query).and(query.why_no_summary.as_ref()))),
        ("tables", texts(all, |row| row.tables.as_ref())),
        ("plan", texts(all, |row| row.plan.as_ref())),
    ])
}

#[cfg(test)]
mod tests {
    use berth_types::Incarnation;

    use super::*;
    use crate::metrics::Metrics;
    use crate::records::{Records, Sender};

    #[test]
    fn a_queue_that_nobody_empties_counts_what_it_leaves_out() {
        let mut registry = Registry::default();
        let queue = Queue::new(true, &mut registry);
        let records = Records::new("c".into(), Incarnation(1), Metrics::new(&mut registry), queue.clone());
        for _ in 0..5000 {
            let sender =
                Sender { user: "ann", role: None, application: "", resource_group: None, deadline: None };
            records.begin_write(sender, &"x".repeat(8000)).finish();
        }
        let kept = queue.take().len();
        assert!(kept * 8000 <= QUEUED_BYTES_MAX);
        assert_eq!(kept as u64 + queue.left_out.get(), 5000);
    }
}
