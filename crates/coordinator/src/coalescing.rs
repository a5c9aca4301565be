//! Identical queries that arrive together run once. One that comes later may find the [result](crate::results).
//!
//! The first is the *leader*, and runs as any query does. A *follower* waits for the leader's rows within its own
//! timeout, and can be cancelled by itself. If the leader fails, is cancelled, or has too large a result to hold,
//! its followers run by themselves. They share only a refusal by admission, whose queue they have stood in together.
//!
//! Invariant: a follower's rows are of a version that has every commit confirmed before the follower arrived. Either
//! the leader had yet to begin reading its version, or the follower reads the newest version too, and finds the same
//! state of each of its tables there. A version also rises with changes to other tables and to bucket maps.
//!
//! ```text
//!  leader      queued ───────┤ reads version 7 ├─ runs ──────────────────► rows
//!  follower A     └ joins                           │          commit 8
//!  follower B                                       └ reads 7, joins   │
//!  follower C                                                          └ finds its table changed, and leads
//! ```

use std::collections::HashMap;

use arrow::array::RecordBatch;
use berth_catalog::{Catalog, Snapshot};
use berth_types::{Error, Result, Version};
use parking_lot::Mutex;
use tokio::sync::{Semaphore, watch};
use tokio::time::{Instant, timeout_at};

use crate::admission::out_of_time;
use crate::plans::{Key as PlanKey, Planned};
use crate::results::{Key, Results, Shared, TablesRead};
use crate::{Mode, Request};

/// A query follows at most so many leaders that give it nothing.
const LEADERS_MAX: usize = 2;

/// The queries that may be followed.
pub struct Flights {
    leaders: Mutex<HashMap<Key, watch::Receiver<Progress>>>,
    /// Followers wait outside admission's queue, so they have a bound of their own. More go through that queue.
    followers: Semaphore,
    results: Results,
}

#[derive(Clone)]
enum Progress {
    Queued,
    Refused(Error),
    ReadingVersion,
    Running(Version, TablesRead),
    Done(Shared, TablesRead),
}

#[allow(clippy::large_enum_variant, reason = "it is taken apart at once")]
pub enum Role<'a> {
    Leader(Flight<'a>),
    Served(Shared),
    Alone,
}

/// Dropping it sends its followers on their own way.
pub struct Flight<'a> {
    flights: &'a Flights,
    key: Key,
    progress: watch::Sender<Progress>,
}

impl Flights {
    pub fn new(followers_max: usize, results_bytes: usize) -> Flights {
        Flights {
            leaders: Mutex::default(),
            followers: Semaphore::new(followers_max.min(Semaphore::MAX_PERMITS)),
            results: Results::new(results_bytes),
        }
    }

    /// Returns at once, unless there is a leader to wait for.
    pub async fn join(
        &self,
        request: &Request,
        planned: &Planned,
        catalog: &Catalog,
        refused_at: Instant,
        on_following: impl Fn(),
    ) -> Result<Role<'_>> {
        if !may_share(request) || !planned.may_be_shared() {
            return Ok(Role::Alone);
        }
        let key = Key {
            plan: PlanKey::new(&request.source, request.settings.planner.clone()),
            period: planned.period,
            user: request.user.clone(),
        };
        let (mut newest, mut followed) = (None, 0);
        // The version last seen rules most outdated results out, without a call.
        if let Some(kept) =
            self.results.get(&key).filter(|kept| kept.at(planned, &catalog.cached()).is_some())
        {
            let snapshot = catalog.latest().await?;
            if let Some(shared) = kept.at(planned, &snapshot) {
                return Ok(Role::Served(shared));
            }
            newest = Some(snapshot);
        }
        while followed < LEADERS_MAX {
            let leader = {
                let mut flights = self.leaders.lock();
                match flights
                    .get(&key)
                    .map(|leader| (leader.borrow().is_fresh_for(planned, newest.as_deref()), leader))
                {
                    Some((Some(true), leader)) => Some(leader.clone()),
                    Some((None, _)) => None,
                    None | Some((Some(false), _)) => {
                        let (progress, followers) = watch::channel(Progress::Queued);
                        flights.insert(key.clone(), followers);
                        return Ok(Role::Leader(Flight { flights: self, key, progress }));
                    }
                }
            };
            let Some(mut leader) = leader else {
                newest = Some(catalog.latest().await?);
                continue;
            };
            let Ok(_following) = self.followers.try_acquire() else { break };
            on_following();
            if timeout_at(refused_at, leader.wait_for(|it| !matches!(it, Progress::Queued))).await.is_err() {
                return Err(out_of_time());
            }
            let is_decided = |progress: &Progress| {
                matches!(progress, Progress::Done(..))
                    || progress.is_fresh_for(planned, newest.as_deref()) == Some(false)
            };
            match leader.wait_for(is_decided).await.as_deref() {
                Ok(done @ Progress::Done(shared, _))
                    if done.is_fresh_for(planned, newest.as_deref()) != Some(false) =>
                {
                    let version =
                        newest.as_ref().map_or(shared.version, |newest| newest.version.max(shared.version));
                    return Ok(Role::Served(Shared { version, ..shared.clone() }));
                }
                Ok(Progress::Refused(error)) => return Err(error.clone()),
                _ => followed += 1,
            }
        }
        Ok(Role::Alone)
    }
}

/// A transaction's own changes are its alone, and an override is there to see a query run in some way.
fn may_share(request: &Request) -> bool {
    // Every field is listed, so that whoever adds one has to say whether it changes the rows.
    let Request {
        deadline: _,
        source: _,
        mode,
        user: _,
        caller: _,
        is_admin: _,
        application: _,
        settings,
        cancel: _,
        edits,
        version,
        is_alone: _,
        write: _,
        serves_a_write: _,
        site: _,
    } = request;
    *mode == Mode::Run && edits.is_empty() && version.is_none() && settings.let_queries_share()
}

impl Progress {
    /// Whether a query that arrives now may follow, if it has read that the `newest` version is this. `None` if it
    /// has to read that first.
    fn is_fresh_for(&self, planned: &Planned, newest: Option<&Snapshot>) -> Option<bool> {
        match self {
            Progress::Queued => Some(true),
            Progress::Refused(_) => Some(false),
            // For now: it is checked again once the leader has its version.
            Progress::ReadingVersion => newest.map(|_| true),
            Progress::Running(version, tables) | Progress::Done(Shared { version, .. }, tables) => {
                newest.map(|newest| newest.version <= *version || tables.are_in(planned, newest))
            }
        }
    }
}

impl Flight<'_> {
    /// Call it before the read of the version begins.
    pub fn leaves_queue(&self, refusal: Option<&Error>) {
        self.progress.send_replace(refusal.cloned().map_or(Progress::ReadingVersion, Progress::Refused));
    }

    pub fn runs_at(&self, planned: &Planned, snapshot: &Snapshot) {
        self.progress.send_replace(Progress::Running(snapshot.version, TablesRead::of(planned, snapshot)));
    }

    pub fn share(self, batches: Vec<RecordBatch>, planned: &Planned, snapshot: &Snapshot) {
        let shared = Shared { schema: planned.schema.clone(), version: snapshot.version, batches };
        let tables = TablesRead::of(planned, snapshot);
        self.flights.results.keep(&self.key, &shared, tables.clone());
        self.progress.send_replace(Progress::Done(shared, tables));
    }
}

impl Drop for Flight<'_> {
    fn drop(&mut self) {
        let mut flights = self.flights.leaders.lock();
        // A later leader may have taken its place.
        if flights.get(&self.key).is_some_and(|listed| listed.same_channel(&self.progress.subscribe())) {
            flights.remove(&self.key);
        }
    }
}
