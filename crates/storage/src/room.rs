//! Measures the [reserve](crate::reserve), and refuses the writes that would take too much of it.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use berth_types::{ReplicaKey, Result};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::Store;
use crate::log::files::Temporary;
use crate::log::{Place, disk_error};
use crate::replica::Replica;
use crate::reserve::{Purpose, SealRoom};
use crate::stored::Segment;

/// These three are fractions of a full pack.
const LINKS_DIVISOR: u64 = 8;
const DELETES_DIVISOR: u64 = 2;
const TOMBSTONES_DIVISOR: u64 = 4;
/// No more of the disk than this fraction is kept for purging two buckets at once.
const PURGES_DIVISOR: u64 = 3;
/// Each pack has a little of every bucket, so this fraction of them all is sealed before one is worth rewriting.
const PACKS_DIVISOR: u64 = 16;

impl Store {
    /// What [`Purpose::Growth`] leaves free, as of the last [`Store::reclaim`]. Never waits for the disk.
    pub fn reserve_bytes(&self) -> u64 {
        self.reserve_against(Purpose::Growth, 0, self.seal_room.bytes.load(Relaxed))
    }

    /// As of the last [`Store::reclaim`] too. Never waits for the disk.
    pub fn free_bytes(&self) -> u64 {
        self.seal_room.free_bytes.load(Relaxed)
    }

    /// Whether rows are refused, or will be within a pack.
    pub fn is_nearly_full(&self) -> bool {
        self.check_room(Purpose::Growth, self.log.full_pack_bytes()).is_err()
    }

    pub(crate) fn create_temporary(&self, purpose: Purpose) -> io::Result<Temporary> {
        self.log.create_temporary(self.reserve_against(purpose, 0, self.seal_room.bytes.load(Relaxed)))
    }

    /// For a file beside the packs.
    pub(crate) fn check_room(&self, purpose: Purpose, bytes: u64) -> Result<()> {
        self.check_room_for(purpose, bytes, &[])
    }

    /// For a frame with segments of these lengths.
    pub(crate) fn check_room_in_packs(&self, purpose: Purpose, segments: &[(ReplicaKey, u64)]) -> Result<()> {
        self.check_room_for(purpose, 0, segments)
    }

    fn check_room_for(
        &self,
        purpose: Purpose,
        file_bytes: u64,
        segments: &[(ReplicaKey, u64)],
    ) -> Result<()> {
        let frame_bytes: u64 = segments.iter().map(|(_, bytes)| bytes).sum();
        let free = self.log.free_bytes();
        let fits = |seal_bytes| {
            free >= file_bytes + frame_bytes + self.reserve_against(purpose, frame_bytes, seal_bytes)
        };
        // Measuring visits every segment. Far from the limit, it is enough that seals need no more than was added.
        let (SealRoom { bytes, written_bytes, .. }, written) =
            (&self.seal_room, self.log.written_bytes.load(Relaxed));
        let at_most = written.saturating_sub(written_bytes.load(Relaxed)) + bytes.load(Relaxed) + frame_bytes;
        let growth = if purpose == Purpose::Growth { segments } else { &[] };
        // Seals leave no more than this. Tombstones soon are garbage, which takes no room to rewrite.
        let fits_own_room = || {
            free >= frame_bytes + self.pack_room(0)
                && frame_bytes + self.tombstone_bytes() <= self.tombstone_room()
        };
        if fits(at_most)
            || purpose == Purpose::Delete && fits_own_room()
            || fits(0) && fits(self.measure_seal_room(growth))
        {
            return Ok(());
        }
        Err(disk_error(io::ErrorKind::StorageFull.into()))
    }

    fn reserve_against(&self, purpose: Purpose, frame_bytes: u64, seal_bytes: u64) -> u64 {
        let for_packs = self.pack_room(frame_bytes) + self.tombstone_room();
        match purpose {
            Purpose::Growth => for_packs + seal_bytes + self.log.full_pack_bytes() / DELETES_DIVISOR,
            Purpose::Delete => for_packs + seal_bytes,
            Purpose::Replace => for_packs,
        }
    }

    /// For deletes alone, since seals that are under way may have taken all the rest.
    fn tombstone_room(&self) -> u64 {
        self.log.full_pack_bytes() / TOMBSTONES_DIVISOR
    }

    fn tombstone_bytes(&self) -> u64 {
        let replicas = self.replicas.read();
        // Those that a seal has kept free nothing more.
        replicas.values().flat_map(Replica::unsealed).filter(|it| !it.adds_rows()).map(|it| it.length()).sum()
    }

    /// Whether seals may make files so much larger than what they replace. The reserve counts on none being so.
    pub(crate) fn has_room_to_swell(&self, bytes: u64) -> bool {
        self.seal_room.swelling_bytes.load(Relaxed) + bytes <= self.spare_bytes()
    }

    /// Enough to rewrite any pack, after a frame of that size.
    pub(crate) fn pack_room(&self, frame_bytes: u64) -> u64 {
        self.log.largest_pack_bytes(frame_bytes) + self.log.full_pack_bytes() / LINKS_DIVISOR
    }

    /// Enough for the two largest replicas, with `arriving`: a worker may hold a seal that it has built, which frees
    /// nothing until it is copied, while it copies a peer's. A purge frees nothing until it has rewritten a whole replica.
    pub(crate) fn measure_seal_room(&self, arriving: &[(ReplicaKey, u64)]) -> u64 {
        let written_bytes = self.log.written_bytes.load(Relaxed);
        // Of each replica, what is in packs, what it has in all, and that without the files of older seals.
        let mut sizes = FxHashMap::<ReplicaKey, [u64; 3]>::default();
        let mut swelling_bytes = 0;
        for (key, replica) in self.replicas.read().iter() {
            swelling_bytes +=
                replica.unsealed().map(|it| it.arrow_bytes.saturating_sub(it.length())).sum::<u64>();
            let [packed, all, current] = sizes.entry(*key).or_default();
            for segment in replica.segments.values().filter(|segment| segment.adds_rows()) {
                let is_packed = matches!(*segment.place.lock(), Place::Pack { .. });
                *packed += if is_packed { segment.length() } else { 0 };
                *all += segment.length();
            }
            let newest = replica.entries.iter().rev().find_map(|entry| entry.contents.as_ref());
            let segments = newest.into_iter().flat_map(|it| it.parts()).map(|part| &part.segment);
            let files = segments.filter(|it| matches!(*it.place.lock(), Place::File(_)));
            *current = *packed + files.map(|it| it.length()).sum::<u64>();
        }
        self.seal_room.swelling_bytes.store(swelling_bytes, Relaxed);
        let free_bytes = self.log.free_bytes();
        self.seal_room.free_bytes.store(free_bytes.min(i64::MAX as u64), Relaxed);
        let disk_bytes = free_bytes.saturating_add(self.log.bytes() + self.log.files.usage().1);
        let room = |sizes: &FxHashMap<_, [u64; 3]>| {
            let [tails, all] = [0, 1].map(|which| two_largest(sizes.values().map(|size| size[which])));
            let largest = sizes.values().map(|size| size[2]).max().unwrap_or(0);
            tails.max(largest).max(all.min(disk_bytes / PURGES_DIVISOR)).max(self.log.bytes() / PACKS_DIVISOR)
        };
        self.seal_room.bytes.store(room(&sizes), Relaxed);
        self.seal_room.written_bytes.store(written_bytes, Relaxed);
        self.seal_room.collected_bytes.store(0, Relaxed);
        for (key, bytes) in arriving {
            sizes.entry(*key).or_default().iter_mut().for_each(|size| *size += bytes);
        }
        room(&sizes)
    }
}

impl Replica {
    /// Its segments in packs that no seal lists.
    fn unsealed(&self) -> impl Iterator<Item = &Arc<Segment>> {
        let seals = self.links().filter(|link| link.manifest.is_some());
        let sealed = FxHashSet::from_iter(seals.flat_map(|link| &link.segments));
        self.segments.values().filter(move |it| {
            matches!(*it.place.lock(), Place::Pack { .. }) && !sealed.contains(&it.label.id)
        })
    }
}

fn two_largest(sizes: impl Iterator<Item = u64>) -> u64 {
    let (first, second) =
        sizes.fold((0, 0), |(first, second), size| (size.max(first), size.min(first).max(second)));
    first + second
}

#[cfg(test)]
mod tests {
    use arrow::array::{Int64Array, RecordBatch};
    use berth_types::*;

    use super::*;
    use crate::Arrival;

    #[test]
    fn markers_take_no_room_from_deletes_once_a_seal_lists_them() {
        let columns = ["id", "at"].map(|name| Column::new(name, ColumnType::BigInt)).into();
        let table = Table { columns, primary_key: vec![0], version_by: Some(1), ..Table::default() };
        let rows =
            RecordBatch::try_new(table.schema(), vec![Arc::new(Int64Array::from(vec![1])) as _; 2]).unwrap();
        let effect = Effect { operation: Operation::Delete, key: Key::versioned(&table) };
        let bytes = crate::segment::encode_change(&table, effect, &rows).unwrap();
        let (key, commit) =
            (ReplicaKey { table: table.id, bucket: 0 }, CommitId { writer: WriterId(1), sequence: 0 });
        let directory = tempfile::tempdir().unwrap();
        let store = Store::open(directory.path(), 0).unwrap();
        let marker = Arrival { key, id: SegmentId::staged(commit, 0), commit, bytes: bytes.clone() };
        store.link(commit, vec![marker], &[(key, Head::EMPTY, 1)]).unwrap();
        let seals = Seals { next_base: Some(Head::EMPTY.then(commit)), ..Seals::default() };
        let built = store.build_seal(&table, 0, &seals, false, crate::SealLimits::within(0)).unwrap();
        store.keep_built(vec![built]).unwrap();
        assert_eq!(store.usage().segments, 2);
        assert_eq!(store.tombstone_bytes(), bytes.len() as u64, "only the tail's copy counts");
    }
}
