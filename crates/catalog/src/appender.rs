//! A coordinator's one appender, which puts every change that is ready into one entry of the log.
//!
//! ```text
//! arrive   A    B  C  D         E
//! append   [A───────────][B C D──────][E─────]
//! ```
//!
//! Each change is decided on the [`Batch`] so far, and one that is refused leaves the others be. If another coordinator wins
//! the compare-and-swap, all are decided again. If that keeps happening, it takes a [turn](Log::take_turn).
//!
//! Invariant: nobody is told anything that rests on a batch until that is published, not even a refusal.

use std::collections::VecDeque;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use berth_types::{Code, Error, Result, Version};
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, sleep, timeout};

use crate::log::Log;
use crate::publisher::Publisher;
use crate::{Batch, CasOutcome, Change, Snapshot};

const WAITING_MAX: usize = 4096;
const TRIES_MAX: u32 = 1000;
/// Then its caller has a chance to give up.
const TRIES_IF_DECIDED_MAX: u32 = 8;
/// For a caller to begin deciding. It gets another turn in the next batch.
const TURN_WAIT_MAX: Duration = Duration::from_millis(100);
const YIELD_MAX: Duration = Duration::from_millis(50);
/// Coordinators that are alike let each other in sooner, or, if the store is slow for all, after fewer entries.
const STARVED_AFTER: Duration = Duration::from_millis(150);
const STARVED_AFTER_ENTRIES: u64 = 6;
const STARVED_AFTER_LOSSES: u32 = TRIES_IF_DECIDED_MAX - 2;
/// A turn has a read and an append, and is so many times as long as the append that was lost.
const TURN_FACTOR: u32 = 4;
const TURN_MIN: Duration = Duration::from_millis(200);
const TURNS_SINCE_FEATURE_VERSION: u32 = 9;

/// Whether a change that was decided on an earlier version may follow this one.
pub type Condition = Box<dyn Fn(&Arc<Snapshot>) -> bool + Send + Sync>;

/// Gives a change the date of its try.
pub type Dater = Box<dyn Fn(&mut Change) + Send + Sync>;

/// None if nothing is to be appended.
type Decision = Result<Option<Change>>;

#[derive(Clone)]
pub(crate) struct Appender(mpsc::Sender<Request>);

struct Request {
    decider: Decider,
    tries: u32,
    outcome: oneshot::Sender<Result<Option<Version>>>,
}

enum Decider {
    Decided(Box<Change>, Condition, Dater),
    Caller(mpsc::Sender<Turn>),
}

struct Turn {
    snapshot: Arc<Snapshot>,
    taken: oneshot::Sender<()>,
    decision: oneshot::Sender<Decision>,
}

/// The appends that have been lost in a row.
#[derive(Default)]
struct Losses {
    count: u32,
    /// How long they took in all, and the last.
    time: Duration,
    last: Duration,
    /// Those that other coordinators have appended meanwhile.
    entries: u64,
    has_turn: bool,
}

#[derive(Clone, Copy, Default, PartialEq)]
enum Ended {
    /// Or there was nothing to append.
    #[default]
    Won,
    Lost {
        took: Duration,
        entries: u64,
    },
    Failed,
}

impl Losses {
    fn is_starved(&self) -> bool {
        self.time >= STARVED_AFTER && self.entries >= STARVED_AFTER_ENTRIES
            || self.count >= STARVED_AFTER_LOSSES
    }

    fn add(&mut self, took: Duration, entries: u64) {
        (self.count, self.time, self.last) = (self.count + 1, self.time + took, took);
        self.entries += entries;
    }

    /// Before an append.
    async fn await_turn(&mut self, log: &Log, publisher: &Publisher) -> Result<()> {
        if !self.is_starved() || log.cached().check_feature_version(TURNS_SINCE_FEATURE_VERSION).is_err() {
            return log.give_way().await;
        }
        self.has_turn = true;
        log.take_turn(TURN_MIN.max(self.last * TURN_FACTOR)).await?;
        publisher.follow_store().await
    }

    async fn note(&mut self, ended: Ended, log: &Log) {
        if let Ended::Lost { took, entries } = ended {
            self.add(took, entries);
        } else if std::mem::take(self).has_turn
            && let Err(error) = log.end_turn().await
        {
            tracing::debug!(%error, "the others wait for this coordinator until its turn is over");
        }
    }
}

impl Appender {
    /// With the task that does its work.
    pub fn new(log: Arc<Log>, publisher: Arc<Publisher>) -> (Appender, impl Future<Output = ()>) {
        let (requests, queue) = mpsc::channel(WAITING_MAX);
        (Appender(requests), async move { serve(&log, &publisher, queue).await })
    }

    /// None if `condition` does not hold, or other coordinators keep coming first.
    pub async fn append_if(
        &self,
        change: Change,
        condition: Condition,
        date: Dater,
    ) -> Result<Option<Version>> {
        self.request(Decider::Decided(change.into(), condition, date)).await
    }

    /// The last decision is the one that counts.
    pub async fn change(&self, mut decide: impl FnMut(&Snapshot) -> Decision) -> Result<Option<Version>> {
        let (caller, mut turns) = mpsc::channel(1);
        let mut outcome = pin!(self.request(Decider::Caller(caller)));
        loop {
            tokio::select! {
                outcome = &mut outcome => return outcome,
                Some(Turn { snapshot, taken, decision }) = turns.recv() => if taken.send(()).is_ok() {
                    let _ = decision.send(decide(&snapshot));
                }
            }
        }
    }

    async fn request(&self, decider: Decider) -> Result<Option<Version>> {
        let (outcome, answer) = oneshot::channel();
        self.0.send(Request { decider, tries: 0, outcome }).await.map_err(Error::internal)?;
        answer.await.map_err(|error| Code::OutcomeUnknown.error(error.to_string()))?
    }
}

impl Request {
    /// None if the caller has missed its turn.
    async fn decide(&mut self, snapshot: &Arc<Snapshot>) -> Option<Decision> {
        self.tries += 1;
        match &mut self.decider {
            Decider::Decided(change, holds, date) => {
                date(change);
                Some(Ok(
                    (self.tries <= TRIES_IF_DECIDED_MAX && holds(snapshot)).then(|| Change::clone(change))
                ))
            }
            Decider::Caller(_) if self.tries > TRIES_MAX => {
                Some(Err(Code::Busy.error("the catalog is changing too fast for this to get in; try again")))
            }
            Decider::Caller(turns) => {
                let ((taken, is_taken), (decision, decided)) = (oneshot::channel(), oneshot::channel());
                turns.try_send(Turn { snapshot: snapshot.clone(), taken, decision }).ok()?;
                timeout(TURN_WAIT_MAX, is_taken).await.ok()?.ok()?;
                decided.await.ok()
            }
        }
    }

    fn answer(self, outcome: Result<Option<Version>>) {
        let _ = self.outcome.send(outcome);
    }
}

async fn serve(log: &Arc<Log>, publisher: &Arc<Publisher>, mut queue: mpsc::Receiver<Request>) {
    let (mut waiting, mut ended, mut losses) = (VecDeque::new(), Ended::Won, Losses::default());
    loop {
        if waiting.is_empty() {
            let Some(first) = queue.recv().await else { return };
            waiting.push_back(first);
        }
        let ready = publisher.get_ready(std::mem::take(&mut ended) == Ended::Failed).await;
        if ready.is_ok()
            && let Err(error) = losses.await_turn(log, publisher).await
        {
            tracing::debug!(%error, "an append goes out of turn");
        }
        waiting.extend(std::iter::from_fn(|| queue.try_recv().ok()).take(WAITING_MAX - waiting.len()));
        if let Err(error) = ready {
            waiting.drain(..).for_each(|request| request.answer(Err(error.clone())));
            losses.note(Ended::Failed, log).await;
            continue;
        }
        // A task, so that a change which panics does not end all later appends.
        (waiting, ended) =
            tokio::spawn(append_some(log.clone(), publisher.clone(), waiting)).await.unwrap_or_default();
        losses.note(ended, log).await;
    }
}

/// Returns those that must still wait, and how the append has ended.
async fn append_some(
    log: Arc<Log>,
    publisher: Arc<Publisher>,
    mut waiting: VecDeque<Request>,
) -> (VecDeque<Request>, Ended) {
    let base = log.published();
    let (mut batch, mut decided, mut absent) = (Batch::after(base.snapshot.clone()), Vec::new(), Vec::new());
    let mut batch_bytes = 0;
    while !batch.is_full()
        && let Some(mut request) = waiting.pop_front()
    {
        if request.outcome.is_closed() {
            continue;
        }
        let Some(decision) = request.decide(batch.so_far()).await else {
            absent.push(request);
            continue;
        };
        if matches!(&decision, Ok(Some(change)) if !batch.admits(change)) {
            request.tries -= 1;
            waiting.push_front(request);
            break;
        }
        let add = |change| publisher.check_room(&change, &mut batch_bytes).and_then(|()| batch.add(change));
        let added = decision.and_then(|change| change.map(add).transpose());
        match batch.is_empty() {
            true => request.answer(added.map(|_| None)),
            false => decided.push((request, added)),
        }
    }
    waiting.extend(absent);
    let Some((change, next)) = batch.finish() else {
        if !waiting.is_empty() {
            sleep(Duration::from_millis(10)).await;
        }
        return (waiting, Ended::Won);
    };
    let (began, followed) = (Instant::now(), base.snapshot.version);
    let outcome = publisher.append(base, &change, next).await;
    for (request, added) in decided.into_iter().rev() {
        match (&outcome, added) {
            (Ok(CasOutcome::Won(version)), added) => {
                request.answer(added.map(|added| added.map(|()| *version)))
            }
            (Err(error), Ok(Some(()))) => request.answer(Err(error.clone())),
            _ => waiting.push_front(request),
        }
    }
    // The winner is ready for the next append before the losers have applied this one, and would win for ever.
    if matches!(outcome, Ok(CasOutcome::Won(version)) if log.is_contended_at(version)) {
        sleep(YIELD_MAX.min(began.elapsed() / 2)).await;
    }
    match outcome {
        Ok(CasOutcome::Won(_)) => (waiting, Ended::Won),
        Ok(CasOutcome::Lost) => {
            let entries = log.cached().version.0.saturating_sub(followed.0);
            (waiting, Ended::Lost { took: began.elapsed(), entries })
        }
        Err(_) => (waiting, Ended::Failed),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// If each takes so long, and so many entries of others come first.
    fn losses_before_a_turn(millis: u64, entries: u64) -> u32 {
        let mut losses = Losses::default();
        while !losses.is_starved() {
            losses.add(Duration::from_millis(millis), entries);
        }
        losses.count
    }

    #[test]
    fn a_store_that_is_slow_for_all_brings_no_turn_sooner() {
        assert_eq!(losses_before_a_turn(200, 1), losses_before_a_turn(2, 1));
    }

    #[test]
    fn one_slow_loss_to_a_quick_coordinator_brings_a_turn() {
        assert_eq!(losses_before_a_turn(200, 40), 1);
    }
}
