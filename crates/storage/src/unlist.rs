//! Evicts sealed files' lists of row groups.
//!
//! Scans borrow from such a list without a lock, so it lives as long as its [`Segment`]. A file of which nothing is cached
//! therefore gets a new one, as if it had just been repaired. The old one goes with the last scan that has it.

use std::sync::Arc;

use berth_types::{Result, SealedFile};
use rustc_hash::FxHashMap;

use crate::Store;
use crate::replica::Replica;
use crate::segment::directory::Directory;
use crate::stored::{Group, Segment};

/// Once the lists take one part in so many of the cache, they are cut to half of that.
const CACHE_SHARE: usize = 8;

impl Store {
    /// No pack may be rewritten meanwhile, since a new segment would not follow its bytes.
    pub(crate) fn unlist_cold_files(&self) -> Result<()> {
        let (replicas, allowed_bytes) = (self.replicas.read(), self.cache.capacity_bytes / CACHE_SHARE);
        let listed = || replicas.values().flat_map(listed_files);
        let mut bytes: usize = listed().map(|(_, segment)| list_bytes(segment)).sum();
        if bytes <= allowed_bytes {
            return Ok(());
        }
        let listed = Vec::from_iter(listed().map(|(file, segment)| (file.clone(), segment.clone())));
        drop(replicas);
        let mut renewed = FxHashMap::<_, Vec<_>>::default();
        for (file, old) in listed {
            if bytes > allowed_bytes / 2 && is_cold(&old) {
                bytes -= list_bytes(&old);
                let new = self.listed_segment(old.label.key, old.label.commit, &file, &old.place.lock())?;
                renewed.entry(old.label.key).or_default().push((old, new));
            }
        }
        for (key, files) in renewed {
            let tail = self.log.tail();
            if let Some(replica) = self.replicas.write().get_mut(&key) {
                for (old, new) in &files {
                    if replica.segment(old.label.id).is_some_and(|own| Arc::ptr_eq(own, old)) {
                        replica.add_segment(new.clone());
                    }
                }
                replica.prove();
            }
            drop(tail);
            self.derive([key]);
        }
        Ok(())
    }
}

/// Those of its newest seal.
fn listed_files(replica: &Replica) -> impl Iterator<Item = (&SealedFile, &Arc<Segment>)> {
    let manifest = replica.entries.iter().rev().find_map(|entry| entry.link.manifest.as_ref());
    let files = manifest.into_iter().flat_map(|manifest| &manifest.files);
    files.filter_map(|file| Some((file, replica.segment(file.id).filter(|segment| segment.is_listed())?)))
}

fn list_bytes(segment: &Segment) -> usize {
    let directory_bytes = segment.group(0).resident_directory().map_or(0, Directory::memory_bytes);
    segment.group_count as usize * (size_of::<Group>() + directory_bytes)
}

fn is_cold(segment: &Segment) -> bool {
    (0..segment.group_count as usize).all(|group| {
        let cached = segment.group(group).slots.lock();
        cached.directory().is_none() && !(0..segment.shape.kinds.len()).any(|column| cached.is_cached(column))
    })
}
