//! Group commit: small transactions that wait together become one commit, with one segment for each bucket.
//!
//! ```text
//! arrive   A    B  C  D         E
//! commit   [A───────────][B C D──────][E─────]
//! ```
//!
//! No timer gathers a group: it is whatever queued up while the one before was committing. A group that takes long
//! stops holding up the next.
//!
//! Invariant: a transaction is committed at most once. A group is tried again, or split up, only after an error that
//! proves that it did not commit, and never after an in-doubt outcome. Members' rows are mixed, so one that is
//! interrupted aborts the whole commit, and the others commit again without it.

use std::future::ready;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Duration;

use berth_catalog::Premise;
use berth_types::{Code, Error, Result, Version};
use futures::future::{join_all, select_all};
use tokio::sync::{mpsc, oneshot};
use tokio::task::JoinSet;
use tokio_util::sync::CancellationToken;

use crate::Context;
use crate::commit::Conditions;
use crate::rows::Rows;
use crate::runner::{self, Contents, Terms};

pub(crate) const WAITING_MAX: usize = 1024;
const GROUP_BYTES_MAX: usize = 16 << 20;
/// A group that takes longer is waiting for some worker, which the next one may not need.
const NEXT_GROUP_AFTER: Duration = Duration::from_millis(500);
const RUNNING_GROUPS_MAX: usize = 64;

pub(crate) struct Request {
    rows: Rows,
    premises: Vec<Premise>,
    /// Set by whoever comes first: a group that takes it from the queue, or its transaction, which withdraws it.
    is_claimed: Arc<AtomicBool>,
    interrupted: CancellationToken,
    outcome: oneshot::Sender<Result<Version>>,
}

/// Commits `rows` with whichever others are waiting.
pub(crate) async fn join(
    queue: &mpsc::Sender<Request>,
    rows: Rows,
    premises: Vec<Premise>,
    interrupt: impl Future<Output = Error>,
) -> Result<Version> {
    let (is_claimed, interrupted) = (Arc::new(AtomicBool::new(false)), CancellationToken::new());
    let (outcome, mut answer) = oneshot::channel();
    let request =
        Request { rows, premises, is_claimed: is_claimed.clone(), interrupted: interrupted.clone(), outcome };
    queue
        .try_send(request)
        .map_err(|_| Code::Busy.error("too many commits are waiting; try again in a moment"))?;
    let unknown = |_| Code::OutcomeUnknown.error("the commit broke off; check whether it took effect");
    let reason = tokio::select! {
        answer = &mut answer => return answer.map_err(unknown)?,
        reason = interrupt => reason,
    };
    if !is_claimed.swap(true, SeqCst) {
        return Err(reason);
    }
    interrupted.cancel();
    answer.await.map_err(unknown)?.map_err(|error| if error.code == Code::Cancelled { reason } else { error })
}

pub(crate) async fn serve(context: Arc<Context>, mut requests: mpsc::Receiver<Request>) {
    let mut running = JoinSet::new();
    while let Some(first) = requests.recv().await {
        let mut bytes = first.rows.bytes();
        let mut group = vec![first];
        while bytes < GROUP_BYTES_MAX
            && let Ok(next) = requests.try_recv()
        {
            bytes += next.rows.bytes();
            group.push(next);
        }
        group.retain(|request| !request.is_claimed.swap(true, SeqCst));
        let (done, is_done) = oneshot::channel::<()>();
        let context = context.clone();
        running.spawn(async move {
            commit_group(&context, group).await;
            drop(done);
        });
        let _ = tokio::time::timeout(NEXT_GROUP_AFTER, is_done).await;
        while running.try_join_next().is_some() {}
        if running.len() >= RUNNING_GROUPS_MAX {
            running.join_next().await;
        }
    }
}

async fn commit_group(context: &Context, mut group: Vec<Request>) {
    let outcome = loop {
        if group.is_empty() {
            return;
        }
        match commit(context, &group).await {
            Err(error) if error.code == Code::Cancelled && group.iter().any(Request::is_interrupted) => {
                for request in group.extract_if(.., |request| request.is_interrupted()) {
                    let _ = request.outcome.send(Err(error.clone()));
                }
            }
            outcome => break outcome,
        }
    };
    // One member's duplicate key, dropped table or lost bucket must not fail the others, and a fenced writer starts afresh.
    let is_worth_repeating = outcome.as_ref().is_err_and(|error| match error.code {
        Code::OutcomeUnknown => false,
        code => code == Code::Conflict || group.len() > 1,
    });
    let outcome = &outcome;
    let answers = group.into_iter().map(|request| async move {
        let alone = std::slice::from_ref(&request);
        let own = if is_worth_repeating { commit(context, alone).await } else { outcome.clone() };
        let _ = request.outcome.send(own);
    });
    join_all(answers).await;
}

async fn commit(context: &Context, group: &[Request]) -> Result<Version> {
    let mut rest = Rows::default();
    group.iter().for_each(|request| rest.extend_group(request.rows.clone()));
    let interrupt = async {
        select_all(group.iter().map(|request| Box::pin(request.interrupted.cancelled()))).await;
        Code::Cancelled.error("the commit was interrupted; nothing was committed")
    };
    let premises = group.iter().flat_map(|request| request.premises.clone()).collect();
    let terms = Terms { conditions: Conditions { premises, ..Conditions::default() }, ..Terms::default() };
    runner::commit(context, ready(Ok(Contents { rest, terms, ..Contents::default() })), interrupt)
        .await
        .map(|committed| committed.version)
}

impl Request {
    fn is_interrupted(&self) -> bool {
        self.interrupted.is_cancelled()
    }
}
