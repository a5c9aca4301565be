//! Which coordinators are still running, whatever the catalog says.

use std::collections::{HashMap, HashSet};
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use berth_catalog::Presence;
use berth_types::Incarnation;
use parking_lot::Mutex;

const SILENCE_MAX: Duration = Duration::from_secs(3);

/// Every coordinator that the catalog has listed, and when it last called. One that is cut off from etcd is no longer
/// listed, but still runs its queries.
#[derive(Default)]
pub(crate) struct Callers(Mutex<HashMap<SocketAddr, (Incarnation, Instant)>>);

impl Callers {
    pub fn note_listed(&self, listed: &[Presence]) {
        self.0.lock().extend(listed.iter().map(|it| (it.address, (it.incarnation, Instant::now()))));
    }

    pub fn note_call(&self, caller: Incarnation) {
        if let Some((_, heard)) = self.0.lock().values_mut().find(|(known, _)| *known == caller) {
            *heard = Instant::now();
        }
    }

    pub fn recent(&self) -> HashSet<SocketAddr> {
        let all = self.0.lock();
        all.iter()
            .filter(|(_, (_, heard))| heard.elapsed() < SILENCE_MAX)
            .map(|(address, _)| *address)
            .collect()
    }
}
