//! Detects a catalog that was wiped or rolled back, with the workers as witnesses.
//!
//! Each heartbeat says which cluster the worker's disk belongs to, and the highest version that it has seen. If that is
//! later than the catalog's, or of another epoch, the catalog has lost commits, and the coordinator stops serving.
//! So it does from its start if its own spare is later. One that has no spare waits for the workers, or another coordinator.
//! All of them wait for the workers once etcd's members have raised a [`Doubt`].
//! A worker that was wiped along with the catalog remembers nothing, so the coordinator's settings also say whether
//! the cluster is new.

use std::time::{Duration, Instant};

use berth_catalog::{Catalog, Doubt, Member, Snapshot, Trust, is_of_later_era};
use berth_protocol::members::Heartbeat;
use berth_types::{Code, Error, Mark, Result, TableId, Version};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

/// Counted from when half of the workers have been heard, since keepers may be gone for good.
const KEEPERS_WAIT_MAX: Duration = Duration::from_secs(30);

pub(crate) struct Witnesses {
    catalog: Catalog,
    is_established: bool,
    heard: Mutex<Heard>,
    /// The version that was found to be behind. A new era makes up for that.
    behind_at: Mutex<Option<Version>>,
}

/// Workers count only against the doubt under which they were heard.
#[derive(Default)]
struct Heard {
    doubt: Option<Doubt>,
    /// Those that have had no objection, and whether each remembered anything when it first came.
    workers: FxHashMap<String, bool>,
    half_since: Option<Instant>,
}

impl Witnesses {
    pub fn new(catalog: Catalog, is_established: bool) -> Witnesses {
        // etcd's members check each other. A single file has nobody else to do that.
        if catalog.is_embedded() && !catalog.cached().workers.is_empty() {
            catalog.set_trust(Trust::Unconfirmed);
        }
        let this =
            Witnesses { catalog, is_established, heard: Mutex::default(), behind_at: Mutex::default() };
        if let Some((opened_at, spare)) = this.catalog.spare_ahead() {
            *this.behind_at.lock() = Some(opened_at);
            this.refuse(format!(
                "the catalog is behind this coordinator's spare: it was at version {opened_at}, and the spare at \
                 {spare}. Serving it would lose commits; put the newest copy of the catalog back and restart, or go on \
                 from the spare: restart an etcd member with `--vouch present`. If the whole cluster was put back on \
                 purpose, delete `spare-catalog` and restart"
            ));
        }
        this
    }

    /// Takes back a refusal that a new era has made up for. Workers may send their heartbeats elsewhere by then.
    pub fn follow_era(&self) {
        let mut behind_at = self.behind_at.lock();
        if behind_at.take_if(|at| is_of_later_era(self.catalog.cached().version, *at)).is_some() {
            self.catalog.trust_again();
        }
    }

    /// Refuses a worker of another cluster, and stops the catalog if a member has seen what it lacks.
    pub async fn hear(&self, worker: &Heartbeat) -> Result<()> {
        self.follow_era();
        let (doubt, mut snapshot) = (self.catalog.doubt(), self.catalog.cached());
        if let Some((cluster, version)) = worker.seen {
            if cluster != snapshot.cluster {
                return Err(self.other_cluster(&snapshot, worker));
            }
            if version > snapshot.version && !self.catalog.is_embedded() {
                snapshot = match self.catalog.trust() {
                    Trust::Unconfirmed => self.catalog.read().await.map(|()| self.catalog.cached())?,
                    _ => self.catalog.sync().await?,
                };
            }
            if version > snapshot.version
                || self.catalog.epochs().exclude(Mark { version, epoch: worker.seen_epoch })
            {
                return Err(self.behind(&snapshot, &worker.name, version));
            }
        } else if self.is_established
            && snapshot.workers.is_empty()
            && self.catalog.sync().await?.workers.is_empty()
        {
            self.refuse(
                "the catalog is empty, but this cluster is `established`; put its catalog back and restart. To \
                 start a new cluster, empty the workers' data directories and take that setting back"
                    .into(),
            );
        }
        if self.catalog.trust() == Trust::Unconfirmed && self.count(doubt, &snapshot, worker) {
            if let Some(doubt) = doubt {
                self.catalog.clear_doubt(doubt, snapshot.version).await?;
            }
            self.catalog.set_trust(Trust::Confirmed);
        }
        self.catalog.trust().check()
    }

    /// Whether enough have been heard. Most workers were told of every confirmed change, so any half of them
    /// includes one that knows the last. With etcd that holds of the keepers, and the rest know what their heartbeats
    /// told them. If so many have lost their disks that no half is left, all have to say so.
    fn count(&self, doubt: Option<Doubt>, snapshot: &Snapshot, worker: &Heartbeat) -> bool {
        let mut heard = self.heard.lock();
        if heard.doubt != doubt {
            *heard = Heard { doubt, ..Heard::default() };
        }
        let Heard { workers, half_since, .. } = &mut *heard;
        if snapshot.member_named(&worker.name).is_some() {
            workers.entry(worker.name.clone()).or_insert(worker.seen.is_some());
        }
        let remembers = |member: &Member| workers.get(&member.name) == Some(&true);
        let has_come = |(_, member): (_, &Member)| workers.contains_key(&member.name);
        if !snapshot.half_of_the_workers(remembers) {
            return snapshot.active_members().all(has_come);
        }
        let keepers = snapshot.keepers(&[]);
        self.catalog.is_embedded()
            || 2 * keepers.iter().filter(|(_, keeper)| remembers(keeper)).count() >= keepers.len()
            || keepers.into_iter().all(has_come)
            || half_since.get_or_insert_with(Instant::now).elapsed() >= KEEPERS_WAIT_MAX
    }

    fn behind(&self, snapshot: &Snapshot, name: &str, seen: Version) -> Error {
        let lacks = format!(
            "it is at version {}, and worker \"{name}\" has seen a version {seen} that it lacks",
            snapshot.version
        );
        // Any key of a worker can claim that. The members are witnesses enough.
        if snapshot.member_named(name).is_none() && !snapshot.workers.is_empty() {
            return Code::Forbidden.error(format!(
                "the catalog does not know this worker: {lacks}; empty its data directory, if the catalog is the newest"
            ));
        }
        let or_else = match self.catalog.is_embedded() {
            true => "",
            false => ", or give them up: restart an etcd member with `--vouch present`",
        };
        let reason = format!(
            "the catalog is behind its workers: {lacks}. Serving it would lose commits; put the newest copy of the \
             catalog back and restart{or_else}"
        );
        let mut behind_at = self.behind_at.lock();
        *behind_at = Some(snapshot.version).max(*behind_at);
        self.refuse(reason.clone());
        Code::Unavailable.error(reason)
    }

    fn other_cluster(&self, snapshot: &Snapshot, worker: &Heartbeat) -> Error {
        // A stray worker must not stop a cluster that is in use. Having workers is no sign of that, since one that lost
        // its disk along with the catalog's joins without objecting.
        if snapshot.next_table == TableId(0) {
            self.refuse(format!(
                "the catalog is empty, but worker \"{}\" holds data of an earlier one; put that catalog back, or \
                 empty the workers' data directories to start a new cluster, and restart",
                worker.name
            ));
        }
        Code::Forbidden.error(format!(
            "worker \"{}\" holds data of another cluster than this one, {}; point it at its own coordinators, or \
             empty its data directory",
            worker.name, snapshot.cluster
        ))
    }

    fn refuse(&self, reason: String) {
        if !matches!(self.catalog.trust(), Trust::Refused(_)) {
            tracing::error!("{reason}");
        }
        self.catalog.set_trust(Trust::Refused(Code::Unavailable.error(reason)));
    }
}
