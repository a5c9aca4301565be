//! What the store could not read: keeping it, reading it again, and in the end letting it go.
//!
//! A pack with bytes that could not be read at start-up is *set aside*. It stays where it is, under its name.
//! Nobody knows what those bytes held, since a torn write and damage to the last confirmed commit look alike. So
//! the pack is *released*, for [`Store::reclaim`] to treat like any other, only when the store holds every head
//! that it votes on or that a snapshot has. Until then the store can *salvage*: take a second look at its own
//! directory, and copy from that as from a peer.

use std::sync::atomic::Ordering::SeqCst;
use std::time::{Duration, Instant};

use berth_types::{Code, Depth, Head, Link, ReplicaKey, Result};
use rustc_hash::FxHashSet;

use crate::log::{Log, Pack, disk_error};
use crate::{Arrival, SavedHead, Shortfall, Store, Vote};

/// A commit that was acknowledged before a pack was set aside may win after. Votes from this much later tell of it.
const RELEASE_AFTER: Duration = Duration::from_secs(20);

impl Store {
    pub fn set_aside_bytes(&self) -> u64 {
        self.log.packs().iter().filter(|pack| pack.is_set_aside()).map(|pack| pack.length()).sum()
    }

    /// For a pack whose sync failed, and that has lost some of its bytes. They may have been copied or merged from
    /// what now looks like garbage in older packs.
    pub(crate) fn set_aside_up_to(&self, last: &Pack) {
        *self.set_aside_at.lock() = Instant::now();
        for pack in self.log.packs().iter().filter(|pack| pack.number <= last.number) {
            pack.set_aside.store(true, SeqCst);
        }
    }

    /// Later syncs succeed once a failed pack is drained, though what was written to it is gone.
    pub fn check_no_write_lost_since(&self, began: Instant) -> Result<()> {
        if *self.set_aside_at.lock() > began {
            return Err(
                Code::Unavailable.error("a worker's disk failed a sync, and has lost some of its bytes")
            );
        }
        Ok(())
    }

    /// `votes` and `saved` are all that the worker should have, and were known to be current at `now`.
    pub fn release_set_aside(
        &self,
        votes: impl Iterator<Item = (ReplicaKey, Vote)>,
        saved: impl IntoIterator<Item = SavedHead>,
        now: Instant,
    ) {
        if self.set_aside_bytes() == 0 || now < *self.set_aside_at.lock() + RELEASE_AFTER {
            return;
        }
        let owed = votes.flat_map(|(key, vote)| [(key, vote.head), (key, vote.watermark)]);
        if self.lacking(owed).is_empty() && self.unheld(saved).is_empty() {
            tracing::info!("every replica here is complete: releasing the packs that were set aside");
            self.log.packs().iter().for_each(|pack| pack.set_aside.store(false, SeqCst));
            self.remnants.lock().clear();
        }
    }

    /// Gets those of `heads` and `saved` that the disk can prove now, though it could not before. They are not yet synced.
    /// It reads every listing, so it costs nearly as much as a start.
    pub fn salvage(&self, heads: &[(ReplicaKey, Head)], saved: &[SavedHead]) -> Result<()> {
        let damaged = self.packs_with_damage();
        for pack in self.log.packs() {
            // Not a tainted one, whose pages may be the only copy.
            if (pack.is_set_aside() || damaged.contains(&pack.number)) && !pack.awaits_draining() {
                pack.drop_cached_pages().map_err(disk_error)?;
            }
        }
        let keys: FxHashSet<ReplicaKey> =
            heads.iter().map(|(key, _)| *key).chain(saved.iter().map(|it| it.key)).collect();
        let disk = Store::over(Log::view(&self.log.directory).map_err(disk_error)?, 0);
        disk.replay(|key| keys.contains(key)).map_err(disk_error)?;
        for &(key, head) in heads {
            self.copy_from(&disk, key, head)?;
            self.copy_pieces(&disk, key, self.shortfall_toward(key, head, Vec::new()))?;
            self.derive([key]);
        }
        for &saved in saved {
            let offered = disk.held_remains(saved.key, saved.head).unwrap_or_default();
            let links = self.copy_pieces(&disk, saved.key, self.shortfall_toward_held(saved, offered)?)?;
            self.adopt_whole_held(saved, links)?;
        }
        Ok(())
    }

    /// Returns the shortfall's links.
    fn copy_pieces(&self, disk: &Store, key: ReplicaKey, shortfall: Shortfall) -> Result<Vec<Link>> {
        let Shortfall { links, segments, files, .. } = shortfall;
        for (commit, file) in files {
            if !self.recover_file(key, commit, &file) {
                self.log.files.report((key, file.id));
            }
        }
        for (commit, id) in segments {
            let segment = disk.replicas.read().get(&key).and_then(|it| it.segments.get(&id).cloned());
            // A link that lists a segment which is still damaged proves nothing, and the others may be enough.
            if let Some(bytes) = segment.and_then(|segment| segment.checked_bytes().ok()) {
                self.adopt(vec![Arrival { key, id, commit, bytes }], Vec::new())?;
            }
        }
        Ok(links)
    }

    fn copy_from(&self, disk: &Store, key: ReplicaKey, head: Head) -> Result<()> {
        let Some(chain) = disk.chain(key, head, Depth::Watermark) else { return Ok(()) };
        let links = self.copy_pieces(disk, key, self.shortfall(key, chain, Depth::Watermark))?;
        let replicas = self.replicas.read();
        let is_here = |id| replicas.get(&key).is_some_and(|replica| replica.segment(id).is_some());
        let is_known = |link: &_| {
            replicas.get(&key).is_some_and(|replica| replica.entries.iter().any(|entry| entry.link == *link))
        };
        let links =
            links.into_iter().filter(|link| !is_known(link) && link.segments.iter().copied().all(is_here));
        let links = links.map(|link| (key, link)).collect();
        drop(replicas);
        self.adopt(Vec::new(), links)
    }
}
