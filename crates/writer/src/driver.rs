//! Runs a commit's state machine on real clocks, sockets and the catalog.

use berth_plan::{Error, Result, Version};
use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use tokio::time::{Instant, sleep_until};

use crate::additions::Additions;
use crate::commit::{Action, DURATION_MAX, Event, Machine, PATIENCE};
use crate::ids::OpenCommit;
use crate::rows::Rows;
use crate::{Context, witnesses};

/// Commits what `additions` lists as staged, and with it `rest`, which is small enough to travel with the links.
pub(crate) async fn commit(
    context: &Context,
    open: OpenCommit,
    mut additions: Additions,
    rest: Rows,
) -> Result<Version> {
    let unstaged = additions.enter(context.small_encoder.encode(rest).await?);
    // The pin keeps the parents from being compacted away, and finds a lost quorum while that is harmless.
    let pinned = context.catalog.pin().await?;
    let proposal = additions.propose(open.id, open.fence_after(), unstaged);
    let version = drive(context, Machine::new(proposal, pinned.snapshot().clone())).await?;
    witnesses::tell(context, version).await
}

async fn drive(context: &Context, mut machine: Machine) -> Result<Version> {
    let (catalog, began) = (&context.catalog, Instant::now());
    let mut pending: FuturesUnordered<BoxFuture<Event>> = FuturesUnordered::new();
    let mut event = Event::Tick;
    loop {
        for action in machine.handle(began.elapsed(), event) {
            pending.push(match action {
                Action::Link { call, worker, address, message } => {
                    tracing::trace!(%worker, buckets = message.links.len(), "linking");
                    // A task, so that the slowest replica's call outlives the commit and is seen to its end.
                    let reply = context.network.peer(address).call(&message, PATIENCE);
                    let reply = tokio::spawn(tokio::time::timeout(DURATION_MAX, reply));
                    let reply = async { reply.await.map_err(Error::internal)?.map_err(Error::internal)?? };
                    reply.map(move |reply| Event::Linked(call, reply)).boxed()
                }
                Action::Refresh => catalog.latest().map(Event::Refreshed).boxed(),
                Action::Append(version, change) => {
                    async move { Event::Appended(catalog.append(version, &change).await, catalog.cached()) }
                        .boxed()
                }
                Action::Finish(outcome) => return outcome,
            });
        }
        let wake_at = machine.wake_at();
        event = tokio::select! {
            biased;
            Some(event) = pending.next() => event,
            () = sleep_until(began + wake_at.unwrap_or_default()), if wake_at.is_some() => Event::Tick,
        };
    }
}
