//! Publishes a version only once the [keepers](berth_keepers) hold it, and repairs the store whenever it is behind them.
//!
//! The store's word counts only until a new cluster, or one from before keepers, has raised its feature version, which is before it serves.
//! An embedded store has one writer, who needs the keepers for its start and its appends, but not to read.

mod callers;
mod full_disks;
mod outage;
mod tending;

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use berth_keepers::{
    Ballot, Failure, Obstacle, Plan, Reading, Seat, Site as _, Tending, Term, keep, read, repair, silent_half,
};
use berth_types::{Code, Error, Result, Version};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use self::outage::Expiry;
use crate::cipher::Key;
use crate::log::{Applied, Found, Log, Progress, rewritten, under_repair};
use crate::runs::Runs;
use crate::site::{EMPTY, Site, outcome_unknown};
use crate::{Change, FEATURE_VERSION_MIN, KeepersConfig, Snapshot};

const READ_WAIT_MAX: Duration = Duration::from_secs(4);
const APPEND_WAIT_MAX: Duration = Duration::from_secs(8);
/// An in-doubt compare-and-swap is sent again.
const SWAP_TRIES: usize = 3;
/// For another coordinator's repair. A slow one has [said so](Progress) by then.
const RIVAL_WAIT_MAX: Duration = Duration::from_secs(2);
/// A repair that took longer was paused.
const REPAIR_TIME_BELIEVED_MAX: Duration = Duration::from_secs(10);
/// Keepers that have taken an entry this lately are not asked before the next.
const STILL_THERE_FOR: Duration = Duration::from_millis(20);
const RETRY_AFTER: Duration = Duration::from_millis(15);
const RETRY_IF_BLOCKED_AFTER: Duration = Duration::from_millis(150);

/// The outcome of a compare-and-swap that appends to the log.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum CasOutcome {
    Won(Version),
    /// Another change took that place in the log.
    Lost,
}

/// What a repair is for.
enum Aim {
    Reading,
    /// With the ballot under which they were chosen. They count only while that stands.
    Keepers(Ballot, Vec<Seat>),
    /// To put the keepers' log under this coordinator's outer key.
    Key,
    /// An operator has given up all that follows this version.
    Loss(Version),
}

pub(crate) struct Publisher {
    pub site: Site,
    state: Mutex<State>,
    /// Held for a whole repair. It has the last ballot that was used.
    repairing: tokio::sync::Mutex<Ballot>,
    tending: Mutex<Tending>,
    opened_at: Instant,
}

#[derive(Default)]
struct State {
    /// That of the newest version that is published.
    term: Option<Term>,
    /// A version has been published since the start.
    is_confirmed: bool,
    /// For good.
    refusal: Option<Error>,
    /// Why the keepers could not be had, until they next can.
    obstacle: Option<Error>,
    /// The highest version that a member has said it has seen, if a read did not find it.
    seen: Version,
    /// An empty worker has called an empty catalog, and nobody has said that the cluster is new.
    is_missing: bool,
    /// Another coordinator's ballot, and when it was first met.
    rival: Option<(Ballot, Instant)>,
    last_repair_took: Duration,
    /// The last try at a repair succeeded, or was needless.
    found_keepers_well: bool,
    /// The obstacle is more than silence.
    has_found_loss: bool,
    /// Until then, no copy of an embedded store can have taken over.
    standing: Option<Expiry>,
    /// Until then, that does not wait for half of the keepers.
    silent_until: Option<Instant>,
    /// When the keepers last took an entry from here.
    kept_at: Option<Instant>,
    /// When the last read began that the keepers bore out.
    borne_out_at: Option<Instant>,
    oldest_kept: Option<Version>,
    /// The last of this coordinator's outer keys that the keepers were found to have.
    last_key_kept: Option<Key>,
}

impl Publisher {
    pub fn new(log: Arc<Log>, config: Option<KeepersConfig>) -> Publisher {
        let is_confirmed = config.is_none() || log.cached().workers.is_empty();
        let home = config.as_ref().map_or(0, |config| crc32fast::hash(config.home.as_bytes()));
        Publisher {
            site: Site::new(log, config),
            state: State { is_confirmed, ..State::default() }.into(),
            repairing: Ballot::first(home, rand::random()).into(),
            tending: Mutex::default(),
            opened_at: Instant::now(),
        }
    }

    /// For an embedded store, before the first repair.
    pub async fn begin_run(&self) -> Result<()> {
        if let Some(config) = &self.site.config {
            let owner = self.repairing.lock().await.owner;
            let _ = self.site.runs.set(Runs::begin(&self.site.log, &config.data_dir, owner).await?);
        }
        Ok(())
    }

    pub async fn end_run(&self) -> Result<()> {
        let Some(runs) = self.site.runs.get() else { return Ok(()) };
        self.refuse("this coordinator has stopped".into());
        runs.end(&self.site.log).await
    }

    pub fn check(&self) -> Result<()> {
        let (cached, state) = (self.site.log.cached(), self.state.lock());
        if let Some(refusal) = &state.refusal {
            return Err(refusal.clone());
        }
        if cached.workers.is_empty() && (state.is_missing || self.site.sought.lock().is_some()) {
            return Err(state.obstacle.clone().unwrap_or_else(|| Code::Unavailable.error(EMPTY)));
        }
        if state.is_confirmed && state.seen <= cached.version {
            return Ok(());
        }
        let unconfirmed = "too few workers have confirmed that this coordinator's catalog is up to date";
        Err(state.obstacle.clone().unwrap_or_else(|| Code::Unavailable.error(unconfirmed)))
    }

    /// Whether the cached snapshot is the newest, with no need to ask.
    pub fn is_current(&self) -> bool {
        let stands = |state: &State| state.term.is_none() || state.standing.is_some_and(Expiry::is_ahead);
        self.site.log.store.is_exclusive() && self.check().is_ok() && stands(&self.state.lock())
    }

    fn is_past(&self, deadline: Instant) -> bool {
        Instant::now() >= deadline && !self.site.progress.is_being_made()
    }

    pub fn obstacle(&self) -> Option<Error> {
        self.state.lock().obstacle.clone()
    }

    pub fn refusal(&self) -> Option<Error> {
        self.state.lock().refusal.clone()
    }

    /// Stops serving, for good.
    pub fn refuse(&self, reason: String) -> Error {
        self.state.lock().refusal.get_or_insert(Code::Unavailable.error(reason)).clone()
    }

    pub fn keepers(&self) -> Vec<String> {
        self.state.lock().term.iter().flat_map(Term::seats).map(|seat| seat.name.clone()).collect()
    }

    /// While this coordinator leads: the oldest version that a keeper may be left with.
    pub fn oldest_kept(&self) -> Option<Version> {
        self.state.lock().oldest_kept
    }

    /// Afterwards the cached snapshot has every change that was published before the call.
    pub async fn sync(&self) -> Result<()> {
        let is_held_up = self.obstacle().is_some() || self.site.progress.is_being_made();
        if self.site.log.store.is_exclusive() && self.renew_standing().await
            || is_held_up && self.read_in_outage().await?
        {
            return Ok(());
        }
        let settled = self.settle(false, Instant::now() + READ_WAIT_MAX).await;
        if let Err(error) = &settled
            && self.obstacle().is_none()
            && self.check().is_ok()
        {
            tracing::warn!(%error, "cannot read the catalog");
        }
        settled
    }

    /// The same for every change in the store, with one try.
    pub async fn follow_store(&self) -> Result<()> {
        self.settle(true, Instant::now()).await
    }

    /// When the last read began, if it has left nothing for [`Publisher::follow_store`] to do.
    pub fn followed_at(&self) -> Option<Instant> {
        let is_in_order =
            self.check().is_ok() && self.obstacle().is_none() && !self.site.log.has_unpublished_entry();
        self.state.lock().borne_out_at.filter(|_| is_in_order)
    }

    /// Called before an append, so that no outcome is in doubt for a fault that is known already.
    pub async fn get_ready(&self, has_failed: bool) -> Result<()> {
        if has_failed || self.check().is_err() || self.obstacle().is_some() {
            self.settle(true, Instant::now() + READ_WAIT_MAX).await?;
        }
        self.wait_for_most_keepers().await?;
        self.site.log.store.wait_for_room().await
    }

    /// Appends `change`, which makes `next`, if `base` is still the newest. Either way the cached snapshot moves on.
    pub async fn append(&self, base: Arc<Applied>, change: &Change, next: Snapshot) -> Result<CasOutcome> {
        let log = &self.site.log;
        let proposal = log.propose(base, change, next).await?;
        self.make_room(change, proposal.bytes().len()).await?;
        let (own, mut failure) = (proposal.position(), rewritten());
        for _ in 0..SWAP_TRIES {
            let read = Expiry::of_store();
            let found = match log.swap(&proposal).await.and_then(|found| self.site.own(found)) {
                Ok(found) => found,
                Err(error) => {
                    failure = error;
                    continue;
                }
            };
            let deadline = Instant::now() + APPEND_WAIT_MAX;
            let mut published = match found {
                Some(found) if self.try_publishing(&found, read).await => found.tip,
                _ => log.published(),
            };
            if published.position.version < own.version {
                self.settle(true, deadline).await.map_err(outcome_unknown)?;
                published = log.published();
            }
            let mut winner = published.position_of(own.version);
            if winner.is_none() && published.position.version > own.version {
                winner = log.winner_against(&proposal).await.map_err(outcome_unknown)?;
            }
            match winner {
                Some(winner) if winner == own => return Ok(CasOutcome::Won(own.version)),
                Some(_) => return Ok(CasOutcome::Lost),
                None if published.position.version > own.version => {
                    return Err(outcome_unknown("its place in the log has been trimmed since"));
                }
                // Its place is still free: a repair has gone on without it, or the store has lost its chunks.
                None => log.propose_again(&proposal).await.map_err(outcome_unknown)?,
            }
        }
        Err(outcome_unknown(failure))
    }

    /// So that readers can go on without them.
    async fn wait_for_most_keepers(&self) -> Result<()> {
        let deadline = Instant::now() + READ_WAIT_MAX;
        while let Some(silent) = self.silent_half().await {
            // One may have moved, and only a repair finds it.
            let failure = match self.repair(Ballot::default(), Aim::Reading).await {
                Ok(()) | Err(Failure::Needless) => break,
                Err(failure) => failure,
            };
            if self.is_past(deadline) {
                let found = if let Failure::Blocked { found, .. } = failure { found } else { None };
                return Err(self.site.describe(Obstacle::Silent(silent), found, Version(0)));
            }
            sleep(RETRY_IF_BLOCKED_AFTER).await;
        }
        Ok(())
    }

    async fn silent_half(&self) -> Option<Vec<String>> {
        let is_needless = self.site.log.store.is_exclusive()
            || self.state.lock().kept_at.is_some_and(|at| at.elapsed() < STILL_THERE_FOR)
                && self.keepers().len() % 2 == 1;
        let term = self.state.lock().term.clone().filter(|_| !is_needless)?;
        silent_half(&self.site, &term).await
    }

    /// Whether the store's tip is published now, though it may not be the newest.
    async fn try_publishing(&self, found: &Found, read: Expiry) -> bool {
        let is_kept = match &found.term {
            Some(term) => {
                self.state.lock().term.as_ref() == Some(term)
                    && keep(&self.site, term, found).await
                    && self.is_still_stored(&found.tip, read).await == Ok(true)
            }
            None => self.may_go_unkept(&found.tip),
        };
        if is_kept {
            self.publish(found.term.clone(), &found.tip);
            self.state.lock().kept_at = Some(Instant::now());
        }
        is_kept
    }

    fn may_go_unkept(&self, tip: &Arc<Applied>) -> bool {
        self.state.lock().term.is_none() && !self.may_found()(tip) && self.check().is_ok()
    }

    fn may_found(&self) -> fn(&Arc<Applied>) -> bool {
        match self.site.config {
            Some(_) => |it| it.snapshot.feature_version >= FEATURE_VERSION_MIN,
            None => |_| false,
        }
    }

    fn publish(&self, term: Option<Term>, catalog: &Arc<Applied>) {
        self.site.log.publish(catalog);
        let mut state = self.state.lock();
        if term.as_ref().map(|it| it.ballot) > state.term.as_ref().map(|it| it.ballot) {
            state.term = term;
        }
        state.is_confirmed = true;
    }

    /// Reads, and repairs if need be, until one of them works or the time is up.
    async fn settle(&self, to_tip: bool, deadline: Instant) -> Result<()> {
        let mut has_read_again = false;
        loop {
            self.refusal().map_or(Ok(()), Err)?;
            let Some(promised) = self.try_reading(to_tip).await? else { break };
            let failure = match self.repair(promised, Aim::Reading).await {
                Ok(()) => break,
                // The time may be up just as the keepers are back.
                Err(Failure::Needless)
                    if self.is_past(deadline) && !std::mem::replace(&mut has_read_again, true) =>
                {
                    continue;
                }
                Err(failure) => failure,
            };
            let rest =
                if matches!(failure, Failure::Blocked { .. }) { RETRY_IF_BLOCKED_AFTER } else { RETRY_AFTER };
            let error = self.explain(failure);
            if !to_tip && self.read_in_outage().await? {
                return Ok(());
            }
            if self.is_past(deadline) {
                return Err(error);
            }
            sleep(rest.mul_f32(rand::random_range(0.5..1.5))).await;
        }
        self.state.lock().has_found_loss = false;
        if self.state.lock().obstacle.take().is_some() {
            tracing::info!("the catalog's keepers are back");
        }
        self.check()
    }

    /// If a repair is needed, the highest ballot that a keeper has promised.
    async fn try_reading(&self, to_tip: bool) -> Result<Option<Ballot>> {
        let log = &self.site.log;
        let (term, is_confirmed, seen, has_had_rival) = {
            let state = self.state.lock();
            (state.term.clone(), state.is_confirmed, state.seen, state.rival.is_some())
        };
        let published = log.published();
        // An embedded store's writer begins a ballot of its own, which shuts out any copy of it.
        if !is_confirmed && log.store.is_exclusive() || seen > published.position.version && !has_had_rival {
            return Ok(Some(Ballot::default()));
        }
        let (continuity, began, began_at) = (log.store.continuity(), Expiry::of_store(), Instant::now());
        match read(&self.site, term.as_ref().map(|term| (term, published.position)), to_tip).await? {
            Reading::Fresh(_, read) if read.position.version < seen => return Ok(Some(Ballot::default())),
            Reading::Fresh(_, read) if !self.is_still_stored(&read, began).await? => {
                return Ok(Some(Ballot::default()));
            }
            Reading::Fresh(term, catalog) => {
                self.publish(Some(term), &catalog);
                *self.site.borne_out.lock() = Some(continuity);
                self.state.lock().borne_out_at = Some(began_at);
            }
            Reading::NeedsRepair(promised) => return Ok(Some(promised)),
            Reading::Unkept(Found { tip, .. })
                if tip.snapshot.workers.is_empty() && published.snapshot.workers.is_empty() =>
            {
                log.publish(&tip)
            }
            Reading::Unkept(Found { chosen, tip, .. }) => {
                // The first keepers are chosen among the members that it has.
                if published.snapshot.workers.is_empty() && self.may_go_unkept(&chosen) {
                    log.publish(&chosen);
                }
                let (stored, own) = (tip.position, published.position);
                if stored.version <= own.version
                    && stored != own
                    && tip.snapshot.cluster == published.snapshot.cluster
                {
                    self.note_seen(own.version.max(Version(stored.version.0 + 1)));
                }
                if !self.may_go_unkept(&tip) || self.state.lock().seen > stored.version {
                    return Ok(Some(Ballot::default()));
                }
                self.publish(None, &tip)
            }
        }
        Ok(None)
    }

    fn note_seen(&self, version: Version) {
        let mut state = self.state.lock();
        state.seen = state.seen.max(version);
    }

    /// It leaves the work to a repair that is under way, here or, for a while, on another coordinator.
    async fn repair(&self, promised: Ballot, aim: Aim) -> Result<(), Failure> {
        let busy = || Err(under_repair().into());
        let mut ballot = match self.repairing.try_lock() {
            Ok(ballot) => ballot,
            Err(_) if matches!(aim, Aim::Keepers(..) | Aim::Loss(_)) => self.repairing.lock().await,
            Err(_) => {
                drop(self.repairing.lock().await);
                return if self.state.lock().found_keepers_well { Err(Failure::Needless) } else { busy() };
            }
        };
        self.state.lock().found_keepers_well = false;
        let (began, is_exclusive) = (Instant::now(), self.site.log.store.is_exclusive());
        let mut plan = {
            let state = &mut *self.state.lock();
            let known = state.term.as_ref().map(|term| term.ballot).unwrap_or_default();
            if matches!(aim, Aim::Keepers(ballot, _) if ballot != known) {
                return busy();
            }
            let promised = state.rival.map_or(promised, |(rival, _)| rival.max(promised));
            let has_rival = promised > known && promised.owner != ballot.owner && !is_exclusive;
            let unheard_for = Progress::unheard_for(state.last_repair_took);
            if has_rival && self.note_rival(state, promised).elapsed() < RIVAL_WAIT_MAX + unheard_for {
                return busy();
            }
            self.site
                .may_outbid
                .store(is_exclusive || has_rival && !self.site.has_claimed_after(promised), Relaxed);
            *self.site.published_ballot.lock() = known;
            Plan {
                ballot: *ballot,
                published: state.term.clone().map(|term| (Some(term), self.site.log.published())),
                is_sole_writer: is_exclusive && state.term.is_some(),
                wanted: if let Aim::Keepers(_, wanted) = &aim { Some(wanted.clone()) } else { None },
                insists: matches!(aim, Aim::Key | Aim::Loss(_)),
                promised,
                seen: state.seen,
                accepted: if let Aim::Loss(kept) = aim { Some(kept) } else { None },
                may_found: self.may_found(),
            }
        };
        let outcome = repair(&self.site, &mut plan).await;
        self.state.lock().found_keepers_well = matches!(outcome, Ok(_) | Err(Failure::Needless));
        let mut rival = None;
        if std::mem::replace(&mut *ballot, plan.ballot) != plan.ballot {
            self.state.lock().last_repair_took = began.elapsed().min(REPAIR_TIME_BELIEVED_MAX);
            // One that knows that it is behind asks no keeper first, and would outbid its rivals for ever.
            if matches!(outcome, Err(Failure::Failed(_))) {
                rival = self.site.claimed().await.ok().filter(|claimed| claimed.owner != ballot.owner);
            }
        }
        self.site.progress.end(outcome.is_ok() || rival.is_some());
        if let Some(rival) = rival {
            self.note_rival(&mut self.state.lock(), rival);
        }
        let (term, catalog) = outcome?;
        self.publish(term, &catalog);
        tracing::info!(version = %catalog.position.version, keepers = ?self.keepers(), "the catalog is up to date");
        Ok(())
    }

    /// Since when this coordinator has left the work to others. Repairs that keep failing do not begin that anew.
    fn note_rival(&self, state: &mut State, rival: Ballot) -> Instant {
        let known = state.term.as_ref().map(|term| term.ballot).unwrap_or_default();
        let is_open = |last: Ballot| last >= rival || last > known && !self.site.has_claimed_after(last);
        let (last, since) = state.rival.filter(|it| is_open(it.0)).unwrap_or((rival, Instant::now()));
        state.rival = Some((last.max(rival), since));
        since
    }

    /// For the client and the log.
    fn explain(&self, failure: Failure) -> Error {
        let (obstacle, found, seen) = match failure {
            Failure::Failed(error) => return self.obstacle().unwrap_or(error),
            Failure::Needless => {
                return self.obstacle().unwrap_or_else(|| {
                    Code::Unavailable.error(
                    "most of the catalog's keepers answer, but do not take its last change; see their logs",
                )
                });
            }
            Failure::Deposed => {
                return self.refuse(
                    "the catalog is behind its workers, which follow another copy of it. Run only one coordinator on an \
                     embedded catalog"
                        .into(),
                );
            }
            Failure::Blocked { obstacle, found, seen } => (obstacle, found, seen),
        };
        self.state.lock().has_found_loss |= !matches!(obstacle, Obstacle::Silent(_)) || found < Some(seen);
        let error = self.site.describe(obstacle, found, seen);
        if self.state.lock().obstacle.replace(error.clone()).as_ref() != Some(&error) {
            tracing::warn!("{error}");
        }
        error
    }

    pub async fn check_needs_no_help(&self) -> Result<()> {
        let settled = self.settle(true, Instant::now() + READ_WAIT_MAX).await;
        settled.and(self.wait_for_most_keepers().await)
    }

    pub async fn accept_loss(&self, kept: Version) -> Result<()> {
        let Err(mut error) = self.check_needs_no_help().await else {
            return Err(Code::InvalidStatement.error("the catalog is up to date, so nothing was given up"));
        };
        let deadline = Instant::now() + APPEND_WAIT_MAX;
        while self.refusal().is_none() && Instant::now() < deadline {
            match self.repair(Ballot::default(), Aim::Loss(kept)).await {
                Ok(()) => return self.settle(true, deadline).await,
                Err(failure @ Failure::Blocked { .. }) => return Err(self.explain(failure)),
                Err(failure) => error = self.explain(failure),
            }
            sleep(RETRY_IF_BLOCKED_AFTER).await;
        }
        Err(error)
    }
}
