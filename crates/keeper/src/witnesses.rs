//! What workers remember is the only evidence that a catalog has been wiped or rolled back.

use std::time::{Duration, Instant};

use berth_catalog::{Catalog, Snapshot, Trust};
use berth_plan::{Code, Result};
use berth_protocol::members::CheckIn;
use parking_lot::Mutex;
use rustc_hash::FxHashSet;

/// Once one worker has vouched, the time for all others that are running to object.
const OBJECTIONS_WITHIN: Duration = Duration::from_secs(6);

pub(crate) struct Witnesses {
    catalog: Catalog,
    /// When the first one came, and those that remembered something.
    heard: Mutex<(Option<Instant>, FxHashSet<String>)>,
}

impl Witnesses {
    pub fn new(catalog: Catalog) -> Witnesses {
        // etcd's members check each other. A single file has nobody else to do that.
        if catalog.is_embedded() && !catalog.cached().workers.is_empty() {
            catalog.set_trust(Trust::Unconfirmed);
        }
        Witnesses { catalog, heard: Mutex::default() }
    }

    /// Refuses a worker of another cluster, and stops the catalog if the worker has seen further.
    pub async fn hear(&self, worker: &CheckIn) -> Result<()> {
        let mut snapshot = self.catalog.cached();
        if let Some((cluster, version)) = worker.seen {
            if cluster != snapshot.cluster {
                return Err(self.other_cluster(&snapshot, worker));
            }
            if version > snapshot.version && !self.catalog.is_embedded() {
                snapshot = self.catalog.latest().await?;
            }
            if version > snapshot.version {
                self.refuse(format!(
                    "the catalog is behind its workers: it is at version {}, and worker \"{}\" has seen version \
                     {version}. Serving it would lose commits; put the newest copy of the catalog back and restart",
                    snapshot.version, worker.name
                ));
            }
        }
        if self.catalog.trust() == Trust::Unconfirmed && snapshot.member_named(&worker.name).is_some() {
            self.count(&snapshot, worker);
        }
        self.catalog.trust().check()
    }

    fn count(&self, snapshot: &Snapshot, worker: &CheckIn) {
        let (first_at, names) = &mut *self.heard.lock();
        if worker.seen.is_some() {
            names.insert(worker.name.clone());
        }
        let is_late = first_at.get_or_insert_with(Instant::now).elapsed() >= OBJECTIONS_WITHIN;
        if is_late || names.len() > snapshot.active_members().count() / 2 {
            self.catalog.set_trust(Trust::Confirmed);
        }
    }

    fn other_cluster(&self, snapshot: &Snapshot, worker: &CheckIn) -> berth_plan::Error {
        // A stray worker must not stop a cluster that is in use.
        if snapshot.workers.is_empty() {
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
