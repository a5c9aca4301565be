//! Runs a commit's state machine on real clocks, sockets and the catalog.

use std::future::pending;
use std::net::SocketAddr;
use std::pin::{Pin, pin};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use berth_catalog::{CasOutcome, Change, Commit, Condition, Edit, Label, Snapshot};
use berth_protocol::data::{AskChecks, LinkedSegments, StopChecks};
use berth_types::{CommitId, Error, Result, Version, WorkerId};
use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use rustc_hash::{FxHashMap, FxHashSet};
use tokio::time::{Instant, sleep, sleep_until, timeout};
use tokio_util::sync::CancellationToken;

use crate::Context;
use crate::additions::Additions;
use crate::clock::Clock;
use crate::commit::{Action, BucketWrite, CommitMachine, Conditions, Event, Proposal, TIMEOUT, too_slow};
use crate::ids::OpenCommit;
use crate::rows::Rows;
use crate::segments::Encoded;
use crate::sizing::notice_of_load;
use crate::steps::{Step, Steps};

const ASK_CHECKS_EVERY: Duration = Duration::from_secs(15);

/// What a commit is to add.
#[derive(Default)]
pub(crate) struct Contents {
    /// The id that `staged` was staged under, if anything was.
    pub open: Option<Arc<OpenCommit>>,
    pub staged: Additions,
    /// Small enough to travel with the links.
    pub rest: Rows,
    /// Likewise, and encoded already.
    pub encoded: Vec<Encoded>,
    pub terms: Terms,
}

/// All that a commit has besides rows.
#[derive(Default)]
pub(crate) struct Terms {
    pub edits: Vec<Edit>,
    pub label: Option<Label>,
    pub conditions: Conditions,
}

pub struct Committed {
    pub version: Version,
    /// That version had its label, so it has changed nothing.
    pub is_repeat: bool,
    /// For the client.
    pub notices: Vec<String>,
}

/// Gives up with the error of `interrupt`, unless the compare-and-swap has won by then. One in flight is awaited.
pub(crate) async fn commit(
    context: &Context,
    contents: impl Future<Output = Result<Contents>>,
    interrupt: impl Future<Output = Error>,
) -> Result<Committed> {
    let mut steps = Steps::begin();
    let prepare = async {
        let Contents { open, mut staged, rest, mut encoded, terms } = contents.await?;
        steps.end(Step::Stage);
        let open = match open {
            Some(open) => open,
            None => Arc::new(context.ids.open().await?),
        };
        encoded.extend(context.small_encoder.encode(rest).await?);
        let unstaged = staged.enter(u32::MAX, encoded);
        steps.end(Step::Encode);
        // The pin keeps the parents from being compacted away, and finds out that the catalog is unreachable before any
        // outcome can be in doubt.
        let pinned = context.catalog.pin().await?;
        let Terms { mut edits, label, conditions } = terms;
        for edit in &mut edits {
            match edit {
                Edit::Recycle { unix_s, .. } => *unix_s = context.clock.latest_us().await as u64 / 1_000_000,
                Edit::Save { unix_us, .. } => *unix_us = context.clock.latest_us().await,
                _ => {}
            }
        }
        let tables = staged.deltas(&pinned, context.clock.deletes_at_s(&pinned));
        let kept = tables.iter().filter(|delta| !edits.contains(&Edit::Drop(delta.table)));
        let notices = Vec::from_iter(kept.filter_map(|delta| notice_of_load(delta, &pinned)));
        let commit = Arc::new(Commit { id: open.id, lowest_open: open.fence_after(), tables, edits, label });
        let proposal = Proposal { commit, writes: staged.writes(unstaged) };
        let machine = CommitMachine::new(proposal, pinned.snapshot().clone()).on(conditions);
        Ok::<_, Error>((machine, notices, open, (pinned, staged)))
    };
    let mut interrupt = pin!(interrupt);
    let (mut machine, notices, _open, _pins) = tokio::select! {
        biased;
        error = &mut interrupt => return Err(error),
        prepared = prepare => prepared?,
    };
    steps.end(Step::Pin);
    let version = drive(context, &mut machine, interrupt, &mut steps).await?;
    steps.log(version, &context.catalog.cached());
    Ok(Committed { version, is_repeat: machine.is_repeat, notices })
}

/// A commit's snapshot has all that was committed while it was linked, or lost a race. So each try needs a new date.
fn date_snapshot(change: &mut Change, clock: &Clock) {
    if let Change::Commit(commit) = change
        && commit.edits.iter().any(|edit| matches!(edit, Edit::Save { .. }))
    {
        for edit in &mut Arc::make_mut(commit).edits {
            if let Edit::Save { unix_us, .. } = edit {
                *unix_us = clock.latest_known_us();
            }
        }
    }
}

/// Returns once these private links of commit `id` have their quorums.
pub(crate) async fn link_privately(
    context: &Context,
    id: CommitId,
    writes: Vec<BucketWrite>,
    base: Arc<Snapshot>,
) -> Result<()> {
    if writes.is_empty() {
        return Ok(());
    }
    let commit = Arc::new(Commit { id, lowest_open: 0, tables: Vec::new(), edits: Vec::new(), label: None });
    let mut machine = CommitMachine::new(Proposal { commit, writes }, base);
    drive(context, &mut machine, pin!(pending()), &mut Steps::begin()).await.map(drop)
}

/// The workers that were asked to check a commit's keys or verify its segments, which for a large load takes long. Dropping this stops them.
struct Checkers<'a> {
    context: &'a Context,
    commit: CommitId,
    asked: FxHashSet<(WorkerId, SocketAddr)>,
}

impl Checkers<'_> {
    fn ask_for_progress<'b>(&self) -> impl Iterator<Item = BoxFuture<'b, Event>> {
        self.asked.iter().map(|&(worker, address)| {
            let reply = self.context.network.peer(address).call(&AskChecks { commit: self.commit }, TIMEOUT);
            let event = move |reply| {
                if matches!(reply, Ok(Ok(true))) { Event::Progressed(worker) } else { Event::Tick }
            };
            timeout(ASK_CHECKS_EVERY, reply).map(event).boxed()
        })
    }
}

impl Drop for Checkers<'_> {
    fn drop(&mut self) {
        for (_, address) in self.asked.drain() {
            self.context.network.peer(address).notify(&StopChecks { commit: self.commit });
        }
    }
}

async fn drive(
    context: &Context,
    machine: &mut CommitMachine,
    mut interrupt: Pin<&mut impl Future<Output = Error>>,
    steps: &mut Steps,
) -> Result<Version> {
    let (catalog, began) = (&context.catalog, Instant::now());
    let place = catalog.lock_place(machine.id().into());
    let mut pending: FuturesUnordered<BoxFuture<Event>> = FuturesUnordered::new();
    let mut checkers = Checkers { context, commit: machine.id(), asked: FxHashSet::default() };
    let (ended, mut ask_at) = (CancellationToken::new(), began + ASK_CHECKS_EVERY);
    let _ending = ended.drop_guard_ref();
    let mut event = Event::Tick;
    // Whether the last append goes ahead: the appender takes it, or else an interrupt withdraws it.
    let (mut is_taken, mut put_off) = (Arc::new(OnceLock::new()), None);
    let mut workers = FxHashMap::default();
    loop {
        match &event {
            _ if machine.is_cas_in_flight() => steps.end(Step::Append),
            Event::Linked(call, _) => steps.end_link(workers.get(call).copied()),
            _ => steps.end(Step::Link),
        }
        let actions = machine.handle(began.elapsed(), event);
        // A lost compare-and-swap may be followed by the next at once, so this is the only gap between them.
        if actions.iter().any(|action| matches!(action, Action::Append(..)))
            && let Some(error) = put_off.take().or_else(|| interrupt.as_mut().now_or_never())
        {
            return Err(error);
        }
        for action in actions {
            pending.push(match action {
                Action::Link { call, worker, address, message } => {
                    tracing::trace!(%worker, buckets = message.links.len(), "linking");
                    workers.insert(call, worker);
                    steps.calls += 1;
                    if message.lists_staged()
                        || message
                            .links
                            .iter()
                            .any(|link| matches!(link.segments, LinkedSegments::Checked { .. }))
                    {
                        checkers.asked.insert((worker, address));
                    }
                    // A task, so that the slowest replica's call outlives the commit and is seen to its end.
                    let reply = context.network.peer(address).call(&message, TIMEOUT);
                    let (ended, time_left) = (ended.clone(), machine.duration_max);
                    let reply = tokio::spawn(async move {
                        tokio::select! {
                            reply = reply => reply?,
                            () = ended.cancelled().then(|()| sleep(time_left)) => Err(too_slow(time_left)),
                        }
                    });
                    let reply = async { reply.await.map_err(Error::internal)? };
                    reply.map(move |reply| Event::Linked(call, reply)).boxed()
                }
                Action::Refresh => catalog.latest().map(Event::Refreshed).boxed(),
                Action::Append(Change::RequestLock(request), _) => {
                    let joined = |it: Result<()>| {
                        let cached = catalog.cached();
                        Event::Appended(it.map(|()| CasOutcome::Won(cached.version)), cached)
                    };
                    place.join_in_turn(request).map(joined).boxed()
                }
                Action::Append(change, holds) => {
                    is_taken = Arc::default();
                    let (is_taken, clock) = (is_taken.clone(), context.clock.clone());
                    let condition: Condition =
                        Box::new(move |now| *is_taken.get_or_init(|| true) && holds(now));
                    catalog
                        .append_if(change, condition, Box::new(move |change| date_snapshot(change, &clock)))
                        .map(|it| Event::Appended(it, catalog.cached()))
                        .boxed()
                }
                // The slowest replica still needs the links of a commit that was made.
                Action::Finish(outcome) => return outcome.inspect(|_| checkers.asked.clear()),
            });
        }
        let wake_at = machine.wake_at();
        if !machine.is_cas_in_flight()
            && let Some(error) = put_off
        {
            return Err(error);
        }
        event = loop {
            tokio::select! {
                biased;
                error = &mut interrupt, if put_off.is_none() => {
                    if !machine.is_cas_in_flight() || !is_taken.get_or_init(|| false) {
                        return Err(error);
                    }
                    put_off = Some(error);
                }
                Some(event) = pending.next() => break event,
                () = sleep_until(ask_at), if !checkers.asked.is_empty() => {
                    ask_at = Instant::now() + ASK_CHECKS_EVERY;
                    pending.extend(checkers.ask_for_progress());
                }
                () = sleep_until(began + wake_at.unwrap_or_default()), if wake_at.is_some() => break Event::Tick,
            }
        };
    }
}
