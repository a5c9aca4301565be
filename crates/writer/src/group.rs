//! Group commit: small transactions that wait together become one commit, with one segment for each bucket.

use std::sync::Arc;
use std::time::Duration;

use berth_plan::{Code, Result, Version};
use futures::future::join_all;
use tokio::sync::{mpsc, oneshot};
use tokio::task::JoinSet;

use crate::additions::Additions;
use crate::rows::Rows;
use crate::{Context, driver};

pub(crate) const WAITING_MAX: usize = 1024;
const GROUP_BYTES_MAX: usize = 16 << 20;
/// A group that takes longer is waiting for some worker, which the next one may not need.
const NEXT_GROUP_AFTER: Duration = Duration::from_millis(500);
const RUNNING_GROUPS_MAX: usize = 64;

pub(crate) struct Request {
    pub rows: Rows,
    pub outcome: oneshot::Sender<Result<Version>>,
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

async fn commit_group(context: &Context, group: Vec<Request>) {
    let mut rows = Rows::default();
    group.iter().for_each(|request| rows.extend(request.rows.clone()));
    let outcome = commit(context, rows).await;
    // One member's dropped table or lost bucket must not fail the others, and a fenced writer starts afresh.
    let is_worth_repeating = outcome.as_ref().is_err_and(|error| match error.code {
        Code::OutcomeUnknown => false,
        code => code == Code::Conflict || group.len() > 1,
    });
    let outcome = &outcome;
    let answers = group.into_iter().map(|request| async move {
        let own = if is_worth_repeating { commit(context, request.rows).await } else { outcome.clone() };
        let _ = request.outcome.send(own);
    });
    join_all(answers).await;
}

async fn commit(context: &Context, rows: Rows) -> Result<Version> {
    driver::commit(context, context.ids.open().await?, Additions::default(), rows).await
}
