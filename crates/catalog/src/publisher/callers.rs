//! What a worker's heartbeat shows about the catalog: that it is empty, another cluster's, or behind.

use berth_keepers::{Reply, Request, Site as _, Status};
use berth_types::{ClusterId, Code, Error, Result, TableId, Version};

use super::Publisher;
use crate::site::EMPTY;

const CALLERS_MAX: usize = 4096;

impl Publisher {
    /// Whether the caller may know more than the cached snapshot, and must be judged after a read.
    pub fn note_caller(
        &self,
        name: &str,
        address: std::net::SocketAddr,
        seen: Option<(ClusterId, Version)>,
    ) -> bool {
        let (cached, mut callers) = (self.site.log.cached(), self.site.callers.lock());
        if cached.member_named(name).is_some_and(|(_, member)| member.address == address) {
            callers.remove(name);
        } else if callers.len() < CALLERS_MAX {
            callers.insert(name.into(), address);
        }
        drop(callers);
        match seen {
            Some((cluster, _)) if cached.workers.is_empty() && cluster != cached.cluster => {
                *self.site.sought.lock() = Some(cluster);
                true
            }
            Some((cluster, version)) => {
                cluster != cached.cluster || version > cached.version || cached.member_named(name).is_none()
            }
            None if cached.workers.is_empty() => {
                let is_new = self.is_new_cluster();
                self.state.lock().is_missing &= !is_new;
                true
            }
            None => false,
        }
    }

    /// Whether a read has failed only because the catalog is empty, and the caller has seen what it lacks.
    pub fn note_witness(&self, failure: &Error, seen: Option<(ClusterId, Version)>) -> bool {
        let Some((cluster, version)) = seen else { return false };
        let cached = self.site.log.cached();
        let is_witness = failure.message == EMPTY
            && cached.workers.is_empty()
            && self.site.sought.lock().is_none()
            && cluster == cached.cluster
            && version > cached.version;
        if is_witness {
            self.note_seen(version);
        }
        is_witness
    }

    fn is_new_cluster(&self) -> bool {
        self.site.config.as_ref().is_none_or(|config| (config.is_new_cluster)())
    }

    /// A worker that the catalog does not know may keep a log in which it is a member. The catalog has then gone back, together
    /// with the keepers that it had before that worker joined, and only an operator can choose between the two.
    pub async fn question_stranger(&self, name: &str, address: std::net::SocketAddr) -> bool {
        let cached = self.site.log.cached();
        if cached.member_named(name).is_some() || self.state.lock().term.is_none() {
            return false;
        }
        let Some(Reply { status: Status { held: Some(held), .. }, chain, .. }) =
            self.site.ask(name, address, &Request::Fetch).await
        else {
            return false;
        };
        let Ok(kept) = self.site.restore(&held.term, chain).await else { return false };
        let (theirs, ours) = (&kept.snapshot, self.site.log.cached());
        let is_lost = theirs.cluster == ours.cluster
            && theirs.losses.len() >= ours.losses.len()
            && theirs.member_named(name).is_some()
            && self.sync().await.is_ok()
            && self.site.log.cached().member_named(name).is_none();
        if is_lost {
            tracing::error!(
                "worker \"{name}\" keeps another history of the catalog, up to version {}. To go on from that one, stop all \
                 nodes, empty the catalog, and delete kept-log-* on {}",
                theirs.version,
                self.keepers().join(", ")
            );
            self.note_seen(Version(theirs.version.max(self.site.log.cached().version).0 + 1));
        }
        is_lost
    }

    /// Whether the catalog is behind the caller.
    pub fn judge_caller(&self, name: &str, seen: Option<(ClusterId, Version)>) -> Result<bool> {
        let cached = self.site.log.cached();
        let Some((cluster, version)) = seen else {
            let is_missing = cached.workers.is_empty() && !self.is_new_cluster();
            if !std::mem::replace(&mut self.state.lock().is_missing, is_missing) && is_missing {
                tracing::warn!("{EMPTY}");
            }
            return self.check().map(|()| false);
        };
        if cluster != cached.cluster {
            // A stray worker must not stop a cluster that is in use. Having workers is no sign of that, since one that lost
            // its disk along with the catalog's joins without objecting.
            if cached.next_table == TableId(0) {
                self.refuse(format!(
                    "the catalog is empty, but worker \"{name}\" holds data of an earlier one. To bring that back, empty the \
                     catalog and the workers that have joined it, and restart. To start a new cluster, \
                     empty that worker's data directory, and restart"
                ));
            }
            return Err(Code::Forbidden.error(format!(
                "worker \"{name}\" holds data of another cluster than this one, {}; point it at its own coordinators, or \
                 empty its data directory",
                cached.cluster
            )));
        }
        if version <= cached.version {
            return Ok(false);
        }
        if cached.member_named(name).is_none() && !cached.workers.is_empty() {
            return Err(Code::Forbidden.error(format!(
                "the catalog does not know this worker, which has seen a version {version} that it lacks; empty its data \
                 directory, if the catalog is the newest"
            )));
        }
        self.note_seen(version);
        Ok(true)
    }
}
