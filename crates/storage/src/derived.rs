//! For those who keep files of their own beside the replicas: the room that there is, and scans of segments in such files.

use std::fs::File;
use std::ops::Range;
use std::sync::Arc;

use berth_types::{Bucket, CommitId, ReplicaKey, Result, TableId, WriterId};

use crate::log::frame::Label;
use crate::log::{Pack, Place};
use crate::segment::Summary;
use crate::{Contents, Part, Purpose, Store, StoredName};

/// About what is in memory for each open segment, and for each of its columns. It counts toward the size of the cache.
const RESIDENT_BYTES: usize = 1024;
const RESIDENT_COLUMN_BYTES: usize = 64;
/// What such a segment is labelled with, so that damage to it is put down to no replica.
const NO_TABLE: TableId = TableId(u32::MAX);

/// It stays readable while any of its segments is open, even once it is deleted.
#[derive(Clone)]
pub struct DerivedFile(Arc<Pack>);

impl From<File> for DerivedFile {
    fn from(file: File) -> DerivedFile {
        DerivedFile(Pack::new(0, 0, file, u64::MAX))
    }
}

impl Store {
    /// The room that is left before rows are refused.
    pub fn spare_bytes(&self) -> u64 {
        self.log.free_bytes().saturating_sub(self.reserve_bytes() + self.log.full_pack_bytes())
    }

    /// For one that holds no replica, and so may take none of the reserve.
    pub fn check_room_for_file(&self, bytes: u64) -> Result<()> {
        self.check_room(Purpose::Growth, bytes)
    }

    /// The segment at `offset`, which was made from `source`. Blocks. Damage past its summary is found when it is read.
    pub fn open_derived(
        &self,
        file: &DerivedFile,
        offset: u64,
        length: u32,
        (bucket, source): (Bucket, StoredName),
    ) -> Option<Part> {
        let place = Place::Pack { pack: file.0.clone(), offset };
        let read = |range: Range<u64>| place.read(range.start, (range.end - range.start) as usize).ok();
        let summary = Summary::read(length.into(), read)?;
        let resident_bytes = RESIDENT_BYTES + RESIDENT_COLUMN_BYTES * summary.shape.kinds.len();
        let commit = CommitId { writer: WriterId(0), sequence: 0 };
        let segment = self.segment(
            Label { key: ReplicaKey { table: NO_TABLE, bucket }, id: source.segment, commit, length },
            &place,
            summary,
        );
        segment.charge(resident_bytes);
        Some(Part::new(segment, None))
    }

    /// The newest rows that it has of each bucket of a table.
    pub fn newest(&self, table: TableId) -> Vec<(Bucket, Contents)> {
        let replicas = self.replicas.read();
        let own = replicas.iter().filter(|(key, _)| key.table == table);
        own.filter_map(|(key, replica)| {
            Some((key.bucket, replica.entries.iter().rev().find_map(|entry| entry.contents.clone())?))
        })
        .collect()
    }
}

impl Part {
    /// Of its whole segment.
    pub fn stored_bytes(&self) -> u64 {
        self.segment.length()
    }

    /// False once a read has found it damaged.
    pub fn is_sound(&self) -> bool {
        self.segment.is_sound()
    }
}
