//! Gives the heads that wait for them their delete bitmaps.
//!
//! Deriving reads the disk, so it holds no lock: it takes a head's inputs, works, and keeps the result only if those are
//! still the inputs. A head whose parts have been merged or sealed meanwhile keeps its old contents, which have the same
//! rows, until it has new ones.

use std::sync::Arc;

use berth_types::{Error, Head, Link, ReplicaKey, Result};

use super::apply::Derivation;
use crate::contents::Traces;
use crate::proof::{Entry, Proof};
use crate::replica::Replica;
use crate::stored::Segment;
use crate::{Contents, Store};

impl Store {
    /// Makes every head of these replicas readable whose links and segments are all here. One that needs a damaged
    /// segment stays unreadable until that is repaired.
    pub fn derive(&self, keys: impl IntoIterator<Item = ReplicaKey>) {
        for key in keys {
            while let Some((link, segments)) = self.next_to_derive(key) {
                let Some(below) = self.contents(key, link.parent) else { break };
                match self.apply_all(&link, &below, &segments) {
                    Ok(contents) => self.settle(key, link.head, below.digest().basis(&segments), contents),
                    Err(error) => {
                        tracing::warn!(%error, "cannot work out the deleted rows of {key}");
                        break;
                    }
                }
            }
        }
    }

    /// The rows at `head`, which it derives again if they were evicted. None unless it can prove them.
    pub(crate) fn contents(&self, key: ReplicaKey, head: Head) -> Option<Contents> {
        self.contents_if(key, head, |_, _| Some(())).map(|(contents, ())| contents)
    }

    /// The same, with what `look` finds in the replica at the moment whose segments they are made of.
    pub(crate) fn contents_if<T>(
        &self,
        key: ReplicaKey,
        head: Head,
        look: impl FnOnce(&Replica, Option<&Entry>) -> Option<T>,
    ) -> Option<(Contents, T)> {
        let (replicas, absent) = (self.replicas.read(), Replica::default());
        let replica = replicas.get(&key).unwrap_or(&absent);
        replica.touch();
        let entry = replica.entry(head);
        let found = look(replica, entry)?;
        if let Some(contents) = replica.contents(head) {
            return Some((contents, found));
        }
        let (digest, is_current) = (entry?.evicted?, entry?.proof == Proof::Current);
        let links =
            Vec::from_iter(replica.chain(head).take_while(|it| it.contents.is_none()).map(|it| &it.link));
        let lowest = Link::clone(links.last()?);
        let (below, first) = (replica.contents(lowest.parent)?, replica.listed(&lowest)?);
        let later =
            links.iter().rev().skip(1).map(|link| replica.listed(link)).collect::<Option<Vec<_>>>()?;
        drop(replicas);

        let derive = || {
            let below = self.apply_all(&lowest, &below, &first)?;
            let mut derivation = Derivation::new(self, &below);
            drop(below);
            later.iter().try_for_each(|segments| derivation.replay(segments))?;
            Ok(derivation.finish())
        };
        let warn = |error: &Error| tracing::warn!(%error, "cannot work out the deleted rows of {key}");
        let contents = derive().inspect_err(warn).ok()?;
        if !is_current {
            return Some((contents, found));
        }
        let contents = contents.named(digest);
        if let Some(replica) = self.replicas.write().get_mut(&key) {
            replica.restore(head, contents.clone());
            replica.evict_over(&self.derived);
        }
        Some((contents, found))
    }

    /// On as many threads as there are cores, since nothing else runs yet.
    pub(crate) fn derive_at_start(&self) {
        let replicas = self.replicas.read();
        let waiting = replicas.iter().filter(|(_, replica)| replica.next_to_derive().is_some());
        let keys = Vec::from_iter(waiting.map(|(key, _)| *key));
        drop(replicas);
        let threads = std::thread::available_parallelism().map_or(1, usize::from);
        std::thread::scope(|scope| {
            for keys in keys.chunks(keys.len().div_ceil(threads).max(1)) {
                scope.spawn(|| self.derive(keys.iter().copied()));
            }
        });
    }

    /// Those of `keys` that [`Store::derive`] has work for. Never waits for the disk.
    pub fn underived(&self, keys: impl IntoIterator<Item = ReplicaKey>) -> Vec<ReplicaKey> {
        let replicas = self.replicas.read();
        let waits = |key: &ReplicaKey| replicas.get(key).is_some_and(|it| it.next_to_derive().is_some());
        keys.into_iter().filter(waits).collect()
    }

    fn next_to_derive(&self, key: ReplicaKey) -> Option<(Link, Vec<Arc<Segment>>)> {
        let replicas = self.replicas.read();
        let replica = replicas.get(&key)?;
        let link = replica.next_to_derive()?;
        Some((link.clone(), replica.listed(link)?.into_vec()))
    }

    pub(crate) fn apply_all(
        &self,
        link: &Link,
        below: &Contents,
        segments: &[Arc<Segment>],
    ) -> Result<Contents> {
        if let Some(manifest) = &link.manifest {
            let parts = Store::parts_of(manifest, segments)?;
            let markers = segments[manifest.files.len()..].to_vec();
            return Ok(Contents::derived(parts, Traces { hits: Vec::new(), markers }, &self.derived));
        }
        let mut derivation = Derivation::new(self, below);
        derivation.replay(segments)?;
        Ok(derivation.finish())
    }

    /// `contents` are those of `head`, and were derived from `basis`.
    pub(super) fn settle(&self, key: ReplicaKey, head: Head, basis: u64, contents: Contents) {
        if let Some(replica) = self.replicas.write().get_mut(&key) {
            replica.settle(head, basis, contents);
            replica.evict_over(&self.derived);
        }
    }
}
