//! The rows of `system.query_history`, and the bounded queue in which they wait to be committed.

use std::sync::Arc;

use arrow::array::{RecordBatch, TimestampMicrosecondArray};
use berth_protocol::coordinators::{QueryRecord, QueryState};
use berth_types::{Error, UTC};
use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::registry::Registry;
use tokio::sync::Notify;

use crate::columns::{counts, milliseconds, table, texts};
use crate::shape::without_constants;

const QUEUED_BYTES_MAX: usize = 16 << 20;
/// So much is committed without waiting for the timer.
const ENOUGH_BYTES: usize = QUEUED_BYTES_MAX / 4;

pub struct Queue {
    is_on: bool,
    /// With their bytes.
    records: Mutex<(Vec<QueryRecord>, usize)>,
    pub has_enough: Notify,
    left_out: Counter,
}

/// One statement's row. It is queued on drop, when nothing can change its outcome any more.
pub struct Pending {
    queue: Arc<Queue>,
    record: Mutex<Option<QueryRecord>>,
}

impl Queue {
    pub fn new(is_on: bool, registry: &mut Registry) -> Arc<Queue> {
        let left_out = Counter::default();
        let help = "Statements that system.query_history lacks, since it could not be written for too long";
        registry.register("berth_query_history_left_out", help, left_out.clone());
        Arc::new(Queue { is_on, records: Mutex::default(), has_enough: Notify::new(), left_out })
    }

    pub fn pending(self: &Arc<Self>) -> Arc<Pending> {
        Arc::new(Pending { queue: self.clone(), record: Mutex::default() })
    }

    pub fn is_empty(&self) -> bool {
        self.records.lock().0.is_empty()
    }

    pub fn take(&self) -> Vec<QueryRecord> {
        std::mem::take(&mut *self.records.lock()).0
    }

    fn push(&self, record: QueryRecord) {
        let more = size_of_val(&record) + record.text.len() + record.user.len() + record.application.len();
        let (records, bytes) = &mut *self.records.lock();
        if *bytes + more > QUEUED_BYTES_MAX {
            self.left_out.inc();
            return;
        }
        records.push(record);
        *bytes += more;
        if (*bytes - more..*bytes).contains(&ENOUGH_BYTES) {
            self.has_enough.notify_one();
        }
    }
}

impl Pending {
    /// Keeps no constant and no error's message, since a purge could not erase the values in them.
    pub fn fill(&self, ended: &QueryRecord) {
        if self.queue.is_on {
            *self.record.lock() = Some(QueryRecord {
                coordinator: ended.coordinator.clone(),
                user: ended.user.clone(),
                application: ended.application.clone(),
                resource_group: ended.resource_group.clone(),
                text: without_constants(&ended.text),
                state: outcome(if let QueryState::Failed(error) = &ended.state { Some(error) } else { None }),
                fragments: Vec::new(),
                attempts: Vec::new(),
                ..*ended
            });
        }
    }

    /// The write has stored no row after all.
    pub fn void(&self, error: Option<&Error>) {
        if let Some(record) = &mut *self.record.lock() {
            (record.totals.rows, record.state) = (0, outcome(error));
        }
    }
}

impl Drop for Pending {
    fn drop(&mut self) {
        if let Some(record) = self.record.get_mut().take() {
            self.queue.push(record);
        }
    }
}

fn outcome(error: Option<&Error>) -> QueryState {
    error.map_or(QueryState::Finished, |error| QueryState::Failed(error.code.error("")))
}

pub fn rows(ended: &[QueryRecord]) -> RecordBatch {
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
        ("sqlstate", texts(ended, sqlstate)),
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
