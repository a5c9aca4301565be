//! Which coordinators are still running, whatever the catalog says.

use std::collections::{HashMap, HashSet};
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use berth_catalog::Presence;
use berth_types::{Incarnation, WorkerId};
use parking_lot::Mutex;

const SILENCE_MAX: Duration = Duration::from_secs(3);

/// A coordinator that is cut off from etcd is no longer listed, but still runs its queries.
#[derive(Default)]
pub(crate) struct Callers {
    /// Every coordinator that the catalog has listed, and when it last called.
    listed: Mutex<HashMap<SocketAddr, (Incarnation, Instant)>>,
    /// Every one that has held a lease on a worker, with the last worker to say so, and when.
    lessees: Mutex<HashMap<SocketAddr, (WorkerId, Instant)>>,
}

impl Callers {
    pub fn note_listed(&self, listed: &[Presence]) {
        self.listed.lock().extend(listed.iter().map(|it| (it.address, (it.incarnation, Instant::now()))));
    }

    pub fn note_call(&self, caller: Incarnation) {
        if let Some((_, heard)) = self.listed.lock().values_mut().find(|(known, _)| *known == caller) {
            *heard = Instant::now();
        }
    }

    pub fn note_leases(&self, worker: WorkerId, lessees: Vec<SocketAddr>) {
        let mut all = self.lessees.lock();
        all.retain(|_, (_, told)| told.elapsed() < SILENCE_MAX);
        all.extend(lessees.into_iter().map(|address| (address, (worker, Instant::now()))));
    }

    /// Each with a worker that it reaches.
    pub fn lessees(&self) -> HashMap<SocketAddr, WorkerId> {
        self.lessees.lock().iter().map(|(address, (worker, _))| (*address, *worker)).collect()
    }

    pub fn recent(&self) -> HashSet<SocketAddr> {
        let all = self.listed.lock();
        all.iter()
            .filter(|(_, (_, heard))| heard.elapsed() < SILENCE_MAX)
            .map(|(address, _)| *address)
            .collect()
    }
}
