//! Upkeep of the packs: rewriting those that are mostly garbage, and finding rot.
//!
//! This is the only place that deletes a pack or a sealed file. It deletes a pack once all that the index needs of it has been
//! checked, copied and synced, and never while the pack is set aside or holds a damaged segment.

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::{Duration, Instant};

use berth_types::Result;
use rustc_hash::{FxHashMap, FxHashSet};

use crate::Store;
use crate::log::files::pieces_hash_to;
use crate::log::frame::{self, Listing, RECORD_BYTES, record_bytes};
use crate::log::{Pack, Place, REWRITTEN_FRAME_BYTES, disk_error};
use crate::replica::Replica;
use crate::stored::Segment;

/// Less garbage than this is not worth a new file and its syncs.
const GARBAGE_BYTES_MIN: u64 = 256 << 10;
/// Beside large sealed files some garbage may stay, since the rest of its pack soon goes with the next seal.
const FILE_BYTES_PER_GARBAGE_BYTE: u64 = 20;
const ALLOWED_GARBAGE_BYTES_MAX: u64 = 1 << 30;
/// How long a pack waits for a seal under way to free it. That seal may itself be waiting for the room.
const SEAL_WAIT: Duration = Duration::from_secs(60);
/// Fewer live bytes are copied at once: they may be a few links that an old pin keeps, which no seal frees.
const WAITING_BYTES_MIN: u64 = 64 << 10;
/// A disk with room for fewer packs rewrites one for garbage of only this fraction of its live bytes. Each pack of a
/// load has some of every bucket, so otherwise half of them would have to be sealed before any room came back.
const SHORT_OF_ROOM_PACKS: u64 = 4;
const SHORT_DIVISOR: u64 = 8;
/// The same while it refuses rows, so that dropping even a small table helps.
const FULL_DIVISOR: u64 = 32;
const SMALL_PACK_BYTES: u64 = SHORT_DIVISOR * GARBAGE_BYTES_MIN;
/// The least that a disk reads.
const BLOCK_BYTES: u64 = 4096;

/// The bytes of a pack that are needed.
#[derive(Default)]
struct Live {
    all: u64,
    /// Of replicas that are being sealed.
    passing: u64,
}

/// How far a scrub has come: through the packs' listings, their segments, and then the files.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq)]
pub struct ScrubCursor {
    /// A pack, and the offset of a frame in it.
    next_frame: (u64, u64),
    next: Position,
    /// What it has read beyond its allowance, since it checks only whole segments.
    owed_bytes: u64,
}

/// A pack and an offset in it, or [`NO_PACK`] and a file's id.
type Position = (u64, u128);
const NO_PACK: u64 = u64::MAX;

fn cursor(segment: &Segment) -> Position {
    match &*segment.place.lock() {
        Place::Pack { pack, offset } => (pack.number, (*offset).into()),
        Place::File(_) | Place::Memory(_) => (NO_PACK, segment.label.id.0),
    }
}

impl Store {
    /// Gives the space of collected data back to the file system, and the memory of files that are not read.
    /// Says whether some pack waits for a query to end.
    pub fn reclaim(&self) -> Result<bool> {
        self.unlist_cold_files()?;
        self.log.check_directory().map_err(disk_error)?;
        let (live, damaged) = (self.live_bytes(), self.packs_with_damage());
        let is_passing = |pack: &Pack| {
            live.get(&pack.number)
                .is_some_and(|live| live.all >= WAITING_BYTES_MIN && 2 * live.passing > live.all)
        };
        let live = |pack: &Pack| live.get(&pack.number).map_or(0, |live| live.all);
        let garbage = |pack: &Pack| pack.length().saturating_sub(live(pack));
        let mut packs = self.log.packs();
        packs.iter().filter(|pack| pack.is_unlinked()).for_each(|pack| pack.tainted.store(true, SeqCst));
        let allowed = (self.log.files.usage().1 / FILE_BYTES_PER_GARBAGE_BYTE).min(ALLOWED_GARBAGE_BYTES_MAX);
        let mut excess = packs.iter().map(|pack| garbage(pack)).sum::<u64>().saturating_sub(allowed);
        self.measure_seal_room(&[]);
        let is_short = self.log.free_bytes() < SHORT_OF_ROOM_PACKS * self.log.largest_pack_bytes(0);
        let divisor =
            if self.is_nearly_full() { Some(FULL_DIVISOR) } else { is_short.then_some(SHORT_DIVISOR) };
        packs.sort_by_key(|pack| live(pack));
        // Some pack must say whose the data is. Those of earlier builds do not, so the smallest is written again.
        let needed = Vec::from_iter(packs.iter().filter(|pack| live(pack) > 0));
        let is_ownerless =
            self.log.owner.get().is_some() && !needed.iter().any(|pack| pack.names_owner.load(SeqCst));
        let to_name = needed.first().filter(|_| is_ownerless).map(|pack| pack.number);
        packs.retain(|pack| {
            let is_worthwhile = garbage(pack) > live(pack) && garbage(pack) >= GARBAGE_BYTES_MIN;
            let is_needed =
                divisor.is_some_and(|divisor| garbage(pack) >= live(pack).max(SMALL_PACK_BYTES) / divisor);
            let is_due = pack.is_tainted()
                || is_needed
                || to_name == Some(pack.number)
                || pack.is_swept.load(SeqCst)
                || live(pack) == 0
                || excess > 0 && is_worthwhile && !is_passing(pack);
            let is_taken = pack.awaits_draining()
                || pack.has_rotted.load(SeqCst)
                || (is_due && !pack.is_set_aside() && !damaged.contains(&pack.number));
            excess = excess.saturating_sub(if is_taken { garbage(pack) } else { 0 });
            is_taken
        });
        // First those that hold up every sync. Then those that need the least room, in case the disk is full.
        packs.sort_by_key(|pack| (!pack.awaits_draining(), live(pack)));
        let (mut outcome, mut is_waiting) = (self.delete_doomed_files(), false);
        for pack in packs {
            let is_for_room =
                !(pack.is_tainted() || pack.is_swept.load(SeqCst) || pack.has_rotted.load(SeqCst));
            if divisor.is_some() && is_for_room && live(&pack) > 0 && self.is_garbage_held(&pack) {
                is_waiting = true;
            } else {
                outcome = outcome.and(self.evacuate(&pack));
            }
        }
        outcome.map(|()| is_waiting)
    }

    /// The file then keeps its room though it is deleted, so rewriting it would only take more.
    fn is_garbage_held(&self, pack: &Pack) -> bool {
        pack.segments.load(SeqCst) > self.segments_in(pack.number).len() as isize
    }

    fn delete_doomed_files(&self) -> Result<()> {
        let doomed = self.log.files.doomed();
        if !doomed.is_empty() {
            // The links that took their place.
            self.sync()?;
        }
        doomed.into_iter().try_for_each(|name| self.log.files.delete(name)).map_err(disk_error)
    }

    fn live_bytes(&self) -> FxHashMap<u64, Live> {
        let (mut live, now) = (FxHashMap::<u64, Live>::default(), Instant::now());
        for replica in self.replicas.read().values() {
            let is_passing = replica.sealing_since.is_some_and(|since| now < since + SEAL_WAIT);
            let segments = replica.segments.values();
            let segments =
                segments.map(|segment| (cursor(segment).0, RECORD_BYTES + u64::from(segment.label.length)));
            let links = replica.entries.iter().map(|entry| (entry.pack, record_bytes(&entry.link)));
            let candidates = replica.candidates.iter().map(|(link, pack)| (*pack, record_bytes(link)));
            let records = replica
                .written
                .iter()
                .map(|it| (*it.packs.end(), RECORD_BYTES * (1 + it.segments.len() as u64)));
            let held = replica.held.heads.iter().map(|held| (held.pack, held.record_bytes));
            for (pack, bytes) in segments.chain(links).chain(candidates).chain(records).chain(held) {
                let live = live.entry(pack).or_default();
                live.all += bytes;
                live.passing += if is_passing { bytes } else { 0 };
            }
        }
        live
    }

    /// A damaged segment stays in the index until a good copy replaces it, or nobody needs it.
    pub(crate) fn packs_with_damage(&self) -> FxHashSet<u64> {
        if self.damaged_segments() == 0 {
            return FxHashSet::default();
        }
        let replicas = self.replicas.read();
        let all = replicas.values().flat_map(|replica| replica.segments.values());
        all.filter(|segment| !segment.is_sound()).map(|segment| cursor(segment).0).collect()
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
                bytes <= REWRITTEN_FRAME_BYTES
            };
            let (frame, rest) = segments.split_at(segments.iter().take_while(has_room).count().max(1));
            self.move_segments(frame)?;
            segments = rest;
        }
        self.move_links(pack.number)?;
        let left = self.segments_in(pack.number);
        assert!(left.iter().all(|segment| !segment.is_sound()), "only damaged segments stay behind");
        if pack.is_tainted() && !left.is_empty() {
            self.set_aside_up_to(pack);
        }
        let must_stay = pack.is_set_aside() || !left.is_empty();
        // Also what compaction wrote in place of this pack's garbage.
        let synced = self.log.sync().map_err(disk_error);
        // A disk that fails every sync would fill up with copies of copies, on which nothing was ever acknowledged.
        if synced.is_err() && pack.is_tainted() && !pack.was_ever_synced() && !must_stay {
            self.log.delete(pack).map_err(disk_error)?;
        }
        synced?;
        pack.drained.store(pack.is_tainted(), SeqCst);
        if must_stay {
            pack.has_rotted.store(false, SeqCst);
            return Ok(());
        }
        // Another pack that is tainted may hold those copies.
        self.sync()?;
        self.log.delete(pack).map_err(disk_error)
    }

    /// A damaged segment stays where it is: the damage may be undone there, or lie only in this reading.
    fn move_segments(&self, segments: &[Arc<Segment>]) -> Result<()> {
        let read = |segment| match self.checked(segment, Segment::checked_bytes(segment)) {
            Err(_) if !segment.is_sound() => None,
            read => Some(read.map(|bytes| (segment, bytes))),
        };
        let sound = segments.iter().map(Arc::as_ref).filter(|segment| segment.is_sound());
        let (segments, payload): (Vec<_>, Vec<_>) = sound.filter_map(read).collect::<Result<_>>()?;
        if segments.is_empty() {
            return Ok(());
        }
        let mut listing = Listing {
            segments: segments.iter().map(|segment| segment.label).collect(),
            ..Listing::default()
        };
        let mut tail = self.log.tail();
        let (pack, offset) = self.log.append(&mut tail, &mut listing, &payload).map_err(disk_error)?;
        for (segment, place) in segments.into_iter().zip(Place::each(&pack, offset, &listing.segments)) {
            place.count_segments(1);
            std::mem::replace(&mut *segment.place.lock(), place).count_segments(-1);
        }
        Ok(())
    }

    fn move_links(&self, pack: u64) -> Result<()> {
        let mut tail = self.log.tail();
        let mut listing = Listing::default();
        for (&key, replica) in self.replicas.read().iter() {
            let entries = replica.entries.iter().filter(|entry| entry.pack == pack);
            listing.links.extend(entries.map(|entry| (key, entry.link.clone())));
            let records = replica.written.iter().filter(|record| record.packs.contains(&pack));
            listing.links.extend(records.map(|record| (key, record.to_link())));
            let held = replica.held.heads.iter().filter(|held| held.pack == pack);
            listing.links.extend(held.map(|held| (key, held.link.clone())));
            let candidates = replica.candidates.iter().filter(|(_, own)| *own == pack);
            listing.candidates.extend(candidates.map(|(link, _)| (key, link.clone())));
        }
        if listing.links.is_empty() && listing.candidates.is_empty() {
            return Ok(());
        }
        let (new, _) = self.log.append(&mut tail, &mut listing, &[]).map_err(disk_error)?;
        let mut replicas = self.replicas.write();
        for key in FxHashSet::from_iter(listing.links.iter().chain(&listing.candidates).map(|(key, _)| key)) {
            let Some(Replica { entries, candidates, written, held, .. }) = replicas.get_mut(key) else {
                continue;
            };
            for record in written.iter_mut().filter(|record| record.packs.contains(&pack)) {
                record.packs = new.number..=new.number;
            }
            let packs = entries
                .iter_mut()
                .map(|entry| &mut entry.pack)
                .chain(held.heads.iter_mut().map(|held| &mut held.pack))
                .chain(candidates.iter_mut().map(|(_, own)| own));
            packs.filter(|own| **own == pack).for_each(|own| *own = new.number);
        }
        Ok(())
    }

    /// Whether a scrub has found a listing damaged, which [`Store::reclaim`] has yet to write again.
    pub fn has_rotten_listings(&self) -> bool {
        self.log.packs().iter().any(|pack| pack.has_rotted.load(SeqCst))
    }

    /// Checks about `bytes` from `from` on, and returns where to go on: None after the last.
    pub fn scrub(&self, from: ScrubCursor, bytes: u64) -> Option<ScrubCursor> {
        let mut spent = from.owed_bytes;
        for pack in self.log.packs().iter().filter(|pack| pack.number >= from.next_frame.0) {
            let mut offset = if pack.number == from.next_frame.0 { from.next_frame.1 } else { 0 };
            // Not what is appended meanwhile, or a feed could keep it here.
            let end = pack.length();
            while offset < end {
                if spent >= bytes {
                    let next_frame = (pack.number, offset);
                    return Some(ScrubCursor { next_frame, owed_bytes: spent - bytes, ..from });
                }
                let Some((next, read_bytes)) = self.check_frame(pack, offset) else { break };
                (offset, spent) = (next, spent + read_bytes);
            }
        }
        let packs = self.log.packs().into_iter().map(|pack| pack.number).chain([NO_PACK]);
        for pack in packs.filter(|pack| *pack >= from.next.0) {
            for segment in self.segments_in(pack).iter().filter(|segment| cursor(segment) >= from.next) {
                if spent >= bytes {
                    let (next_frame, next) = ((NO_PACK, 0), cursor(segment));
                    return Some(ScrubCursor { next_frame, next, owed_bytes: spent - bytes });
                }
                spent += u64::from(segment.label.length);
                self.check(segment);
            }
        }
        None
    }

    /// Returns where the next one begins and about how much it has read, unless the listing has rotted or cannot be read now.
    fn check_frame(&self, pack: &Pack, offset: u64) -> Option<(u64, u64)> {
        if let Some(gap) = pack.gaps.get().into_iter().flatten().find(|gap| gap.start == offset) {
            return Some((gap.end, 0));
        }
        let Some(frame) = frame::read(pack, offset).ok()? else {
            let path = self.log.path(pack);
            tracing::warn!(pack = %path.display(), offset, "a listing is damaged: writing its pack again");
            pack.has_rotted.store(true, SeqCst);
            return None;
        };
        Some((frame.end(), frame.end().min(frame.payload_offset + BLOCK_BYTES) - offset))
    }

    fn check(&self, segment: &Segment) {
        let place = segment.place.lock().clone();
        let checked = match place {
            Place::Pack { .. } | Place::Memory(_) => segment.checked_bytes().map(drop),
            Place::File(_) => segment.parse(Segment::read, |read| {
                let mismatch = || segment.damage(0..segment.length(), "its file does not match its name");
                pieces_hash_to(segment.length(), read, segment.label.id).then_some(()).ok_or_else(mismatch)
            }),
        };
        _ = self.checked(segment, checked);
    }
}
