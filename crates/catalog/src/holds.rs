//! Versions that are in use here, so that the oldest can be published.

use std::collections::BTreeMap;
use std::sync::Arc;

use berth_plan::Version;
use parking_lot::Mutex;

use crate::Snapshot;
use crate::log::Log;

/// The cached version is read under the lock and only rises, so no hold is ever taken below an `oldest`
/// that was already reported.
#[derive(Clone, Default)]
pub(crate) struct Holds(Arc<Mutex<BTreeMap<Version, usize>>>);

/// Keeps a version in use until it is dropped.
pub struct Hold {
    holds: Holds,
    version: Version,
}

impl Holds {
    pub fn take(&self, log: &Log) -> (Arc<Snapshot>, Hold) {
        let mut counts = self.0.lock();
        let snapshot = log.cached();
        *counts.entry(snapshot.version).or_default() += 1;
        let hold = Hold { holds: self.clone(), version: snapshot.version };
        (snapshot, hold)
    }

    pub fn oldest(&self, log: &Log) -> Version {
        self.0.lock().keys().next().copied().unwrap_or_else(|| log.cached().version)
    }
}

impl Drop for Hold {
    fn drop(&mut self) {
        let mut counts = self.holds.0.lock();
        let count = counts.get_mut(&self.version).expect("a hold is counted");
        *count -= 1;
        if *count == 0 {
            counts.remove(&self.version);
        }
    }
}
