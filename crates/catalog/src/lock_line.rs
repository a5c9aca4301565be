//! One coordinator's way into the [lock queue](crate::lock_queue), and out of it.
//!
//! ```text
//! this coordinator's line for a table      the catalog's queue
//! … H G F E ─────────────────────────────► D C x B y A         x and y are another coordinator's
//! ```
//!
//! Only a few of its commits to a table are in the queue at once. The others wait in a *line*, in order and asleep. So the queue stays
//! short however many wait, and so does the delay if a coordinator dies.

use std::collections::HashMap;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::Duration;

use berth_types::{Code, Error, Result, TableId};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};

use crate::appender::Appender;
use crate::lock_queue::Overdue;
use crate::log::Log;
use crate::{Change, LockRequest, WaiterId};

/// Enough that the next is in the queue before its turn comes.
const QUEUED_MAX: usize = 4;
const WAITING_MAX: usize = 1024;
const WAIT_MAX: Duration = Duration::from_secs(100);
/// Other coordinators may keep coming first.
const APPENDS_MAX: u32 = 128;
const LOOK_EVERY: Duration = Duration::from_millis(3);
const SWEEP_EVERY: Duration = Duration::from_millis(250);

/// Those that a line has let through, and that may still be queued. Each with what lives until its request is appended.
type Line = tokio::sync::Mutex<Vec<(WaiterId, Weak<()>)>>;

pub(crate) struct Lines {
    log: Arc<Log>,
    appender: Appender,
    by_table: Mutex<HashMap<TableId, Arc<Line>>>,
    /// The last request that could not be appended, and when.
    failure: Mutex<Option<(Instant, Error)>>,
}

/// One waiter's place in the lock queue, once it has joined. Dropping it leaves the queue.
pub struct LockPlace {
    lines: Arc<Lines>,
    waiter_id: WaiterId,
    /// Its request may be appended, though the cached snapshot lacks it.
    is_in_doubt: AtomicBool,
}

impl Lines {
    pub fn new(log: Arc<Log>, appender: Appender) -> Arc<Lines> {
        Arc::new(Lines { log, appender, by_table: Mutex::default(), failure: Mutex::default() })
    }

    pub fn place(self: &Arc<Self>, waiter_id: WaiterId) -> LockPlace {
        LockPlace { lines: self.clone(), waiter_id, is_in_doubt: false.into() }
    }

    /// Takes out the requests whose time is up, since a waiter may have died, or failed to leave.
    pub async fn keep_sweeping(self: Arc<Self>) {
        let (mut overdue, began) = (Overdue::default(), Instant::now());
        loop {
            sleep(SWEEP_EVERY).await;
            let cached = self.log.cached();
            self.by_table.lock().retain(|table, line| {
                Arc::strong_count(line) > 1 || cached.lock_queue().any(|request| request.touches(&[*table]))
            });
            for waiter_id in overdue.find(&cached, began.elapsed()) {
                self.remove(waiter_id).await;
            }
        }
    }

    async fn remove(&self, waiter_id: WaiterId) {
        if let Err(error) = self.appender.change(|now| Ok(now.leaving_lock_queue(waiter_id))).await {
            tracing::debug!(%error, "a request stays in the lock queue until its time is up");
        }
    }

    /// In the order of their ids, so that no two commits wait for each other.
    fn enter(&self, tables: &[TableId]) -> Result<Vec<Arc<Line>>> {
        let mut by_table = self.by_table.lock();
        let tables = itertools::sorted(tables);
        let lines = Vec::from_iter(tables.map(|table| by_table.entry(*table).or_default().clone()));
        // One count is the map's.
        match lines.iter().any(|line| Arc::strong_count(line) - 1 > WAITING_MAX) {
            true => Err(too_many()),
            false => Ok(lines),
        }
    }

    async fn pass(&self, lines: &[Arc<Line>], waiter_id: WaiterId, joining: &Arc<()>) -> Result<()> {
        let arrived = Instant::now();
        for line in lines {
            let mut passed = line.lock().await;
            loop {
                // Or all would time out in turn.
                if let Some((_, error)) = self.failure.lock().as_ref().filter(|(at, _)| *at > arrived) {
                    return Err(error.clone());
                }
                passed.retain(|(id, joining)| joining.strong_count() > 0 || self.log.cached().is_queued(*id));
                if passed.len() < QUEUED_MAX {
                    break;
                }
                sleep(LOOK_EVERY).await;
            }
            passed.push((waiter_id, Arc::downgrade(joining)));
        }
        Ok(())
    }
}

impl LockPlace {
    /// For a commit, of which there may be any number. It first waits in the lines of its tables.
    pub async fn join_in_turn(&self, request: LockRequest) -> Result<()> {
        let (lines, joining) = (self.lines.enter(&request.tables)?, Arc::new(()));
        timeout(WAIT_MAX, self.lines.pass(&lines, self.waiter_id, &joining))
            .await
            .map_err(|_| too_many())??;
        let joined = self.join(Change::RequestLock(request)).await;
        joined.inspect_err(|error| *self.lines.failure.lock() = Some((Instant::now(), error.clone())))
    }

    /// `request` is what this waiter's [`LockWaiter`](crate::LockWaiter) has made.
    pub async fn join(&self, request: Change) -> Result<()> {
        self.is_in_doubt.store(true, Relaxed);
        // As a change that is decided already, so that the appender does not wait for this task to get a core.
        let append = || self.lines.appender.append_if(request.clone(), Box::new(|_| true), Box::new(|_| {}));
        for _ in 0..APPENDS_MAX {
            if append().await?.is_some() {
                self.is_in_doubt.store(false, Relaxed);
                return Ok(());
            }
        }
        Err(Code::Busy.error("the catalog is changing too fast for this to get in; try again"))
    }
}

impl Drop for LockPlace {
    fn drop(&mut self) {
        if self.is_in_doubt.load(Relaxed) || self.lines.log.cached().is_queued(self.waiter_id) {
            let (lines, waiter_id) = (self.lines.clone(), self.waiter_id);
            tokio::spawn(async move { lines.remove(waiter_id).await });
        }
    }
}

fn too_many() -> Error {
    Code::Busy
        .error("too many commits are waiting for this table; nothing was committed, so try again in a moment")
}
