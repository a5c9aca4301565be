//! Upkeep of the packs: rewriting those that are mostly garbage, and finding rot.

use std::sync::Arc;

use berth_plan::{Link, ReplicaKey, Result};
use rustc_hash::FxHashMap;

use crate::Store;
use crate::log::Pack;
use crate::log::frame::Manifest;
use crate::segment::Summary;
use crate::store::disk_error;
use crate::stored::Segment;

/// Less garbage than this is not worth a new file and its syncs.
const GARBAGE_BYTES_MIN: u64 = 256 << 10;
const FRAME_BYTES: u64 = 4 << 20;
/// Upper bounds on what a manifest spends on a segment or a link, so that a rewritten pack counts as live.
const RECORD_BYTES: u64 = 64;

/// How far a scrub has come: the pack, and the offset in it.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct ScrubCursor(u64, u64);

fn cursor(segment: &Segment) -> ScrubCursor {
    let place = segment.place.lock();
    ScrubCursor(place.pack.number, place.offset)
}

impl Store {
    /// Gives the space of collected data back to the file system.
    pub fn reclaim(&self) -> Result<()> {
        let live = self.live_bytes();
        let live = |pack: &Pack| live.get(&pack.number).copied().unwrap_or(0);
        let mut packs = self.log.packs();
        packs.retain(|pack| {
            let garbage = pack.length().saturating_sub(live(pack));
            pack.is_tainted() || live(pack) == 0 || (garbage > live(pack) && garbage >= GARBAGE_BYTES_MIN)
        });
        // Those that need the least room first, in case the disk is full.
        packs.sort_by_key(|pack| live(pack));
        let mut outcome = Ok(());
        for pack in packs {
            outcome = outcome.and(self.evacuate(&pack));
        }
        outcome
    }

    fn live_bytes(&self) -> FxHashMap<u64, u64> {
        let mut live = FxHashMap::default();
        for replica in self.replicas.read().values() {
            for segment in replica.segments.values() {
                *live.entry(cursor(segment).0).or_default() += RECORD_BYTES + u64::from(segment.label.length);
            }
            for entry in &replica.entries {
                *live.entry(entry.pack).or_default() += RECORD_BYTES + 10 * entry.link.segments.len() as u64;
            }
        }
        live
    }

    fn segments_in(&self, pack: u64) -> Vec<Arc<Segment>> {
        let replicas = self.replicas.read();
        let all = replicas.values().flat_map(|replica| replica.segments.values());
        let mut segments: Vec<_> = all.filter(|segment| cursor(segment).0 == pack).cloned().collect();
        drop(replicas);
        segments.sort_by_cached_key(|segment| cursor(segment));
        segments
    }

    fn evacuate(&self, pack: &Arc<Pack>) -> Result<()> {
        self.log.retire(&mut self.log.tail(), pack);
        let mut segments = &self.segments_in(pack.number)[..];
        while !segments.is_empty() {
            let mut bytes = 0;
            let has_room = |segment: &&Arc<Segment>| {
                bytes += u64::from(segment.label.length);
                bytes <= FRAME_BYTES
            };
            let (frame, rest) = segments.split_at(segments.iter().take_while(has_room).count().max(1));
            self.move_segments(frame)?;
            segments = rest;
        }
        self.move_links(pack.number)?;
        // Also what compaction wrote in place of this pack's garbage.
        self.log.sync().map_err(disk_error)?;
        // A pack that is tainted may hold those copies, so only a tainted one goes before it.
        if !pack.is_tainted() {
            self.sync()?;
        }
        self.log.delete(pack).map_err(disk_error)
    }

    /// A damaged segment moves too, with its checksums: it may be the last copy.
    fn move_segments(&self, segments: &[Arc<Segment>]) -> Result<()> {
        let mut payload = Vec::new();
        for segment in segments {
            let bytes = segment.raw_bytes().inspect_err(|error| self.quarantine(segment, error))?;
            if Summary::verify(&bytes).is_none() {
                self.check(segment);
            }
            payload.push(bytes);
        }
        let mut manifest = Manifest {
            segments: segments.iter().map(|segment| segment.label).collect(),
            ..Manifest::default()
        };
        let mut tail = self.log.tail();
        let mut place = self.log.append(&mut tail, &mut manifest, &payload).map_err(disk_error)?;
        for segment in segments {
            *segment.place.lock() = place.clone();
            place.offset += u64::from(segment.label.length);
        }
        Ok(())
    }

    fn move_links(&self, pack: u64) -> Result<()> {
        let mut tail = self.log.tail();
        let mut links: Vec<(ReplicaKey, Link)> = Vec::new();
        for (&key, replica) in self.replicas.read().iter() {
            let entries = replica.entries.iter().filter(|entry| entry.pack == pack);
            links.extend(entries.map(|entry| (key, entry.link.clone())));
        }
        if links.is_empty() {
            return Ok(());
        }
        let mut manifest = Manifest { links, ..Manifest::default() };
        let place = self.log.append(&mut tail, &mut manifest, &[]).map_err(disk_error)?;
        let mut replicas = self.replicas.write();
        for (key, _) in &manifest.links {
            let entries = replicas.get_mut(key).into_iter().flat_map(|replica| &mut replica.entries);
            entries.filter(|entry| entry.pack == pack).for_each(|entry| entry.pack = place.pack.number);
        }
        Ok(())
    }

    /// Checks about `bytes` of segments from `from` on, and returns where to go on: None after the last.
    pub fn scrub(&self, from: ScrubCursor, mut bytes: u64) -> Option<ScrubCursor> {
        for pack in self.log.packs().iter().filter(|pack| pack.number >= from.0) {
            for segment in self.segments_in(pack.number).iter().filter(|segment| cursor(segment) >= from) {
                if bytes == 0 {
                    return Some(cursor(segment));
                }
                bytes = bytes.saturating_sub(u64::from(segment.label.length));
                self.check(segment);
            }
        }
        None
    }

    fn check(&self, segment: &Segment) {
        if let Err(error) = segment.checked_bytes() {
            self.quarantine(segment, &error);
        }
    }
}
