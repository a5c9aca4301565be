//! A sealed file on its way from one replica to another, by byte range.

use std::ops::Range;
use std::os::unix::fs::FileExt;

use berth_types::{CommitId, ReplicaKey, Result, SealedFile, SegmentId};
use bytes::Bytes;

use crate::log::disk_error;
use crate::log::files::{OwnFile, Temporary};
use crate::segment::damaged_ranges;
use crate::{Purpose, Store};

/// A damaged file is copied in pieces of this size, so that a bad sector spoils only one.
const COPIED_AT_ONCE_BYTES: u32 = 256 << 10;

/// It has no name until it is whole. Dropping it deletes it.
pub struct Download {
    key: ReplicaKey,
    commit: CommitId,
    file: SealedFile,
    bytes: Temporary,
}

impl Download {
    /// Ranges may come in any order, and from several threads.
    pub fn write_at(&self, offset: u32, bytes: &[u8]) -> Result<()> {
        self.bytes.write_at(offset.into(), bytes)
    }

    /// What can be read of it. The original stays until a good copy has taken its name.
    fn copy_from(&self, damaged: &OwnFile) -> Result<()> {
        let Ok(file) = damaged.open() else { return Ok(()) };
        for offset in (0..self.file.length).step_by(COPIED_AT_ONCE_BYTES as usize) {
            let mut piece = vec![0; COPIED_AT_ONCE_BYTES.min(self.file.length - offset) as usize];
            if let Ok(read) = file.read_at(&mut piece, offset.into()) {
                self.write_at(offset, &piece[..read])?;
            }
        }
        Ok(())
    }

    /// For a file that does not match its name: all of it, unless checksums tell which parts are wrong.
    fn suspect_ranges(&self) -> Vec<Range<u32>> {
        let damaged = damaged_ranges(self.file.length.into(), |range| self.bytes.read(range).ok());
        match damaged.is_empty() {
            true => self.everything(),
            false => damaged.into_iter().map(|range| range.start as u32..range.end as u32).collect(),
        }
    }

    fn everything(&self) -> Vec<Range<u32>> {
        Vec::from_iter(Some(0..self.file.length))
    }
}

impl Store {
    /// Part of a file of its own, for a peer. The peer checks the whole against its name, so a damaged file is
    /// offered too.
    pub fn export_range(&self, key: ReplicaKey, id: SegmentId, offset: u32, length: u32) -> Option<Bytes> {
        let segment = self.replicas.read().get(&key)?.segments.get(&id)?.clone();
        let end = offset.checked_add(length).filter(|end| *end <= segment.label.length)?;
        self.checked(&segment, segment.read(offset.into()..end.into())).ok().map(Bytes::from)
    }

    /// Takes the file from this disk, if it is there and sound after all. Otherwise says which ranges to fetch.
    pub fn begin_download(
        &self,
        key: ReplicaKey,
        commit: CommitId,
        file: SealedFile,
        purpose: Purpose,
    ) -> Result<Option<(Download, Vec<Range<u32>>)>> {
        if self.recover_file(key, commit, &file) {
            return Ok(None);
        }
        let damaged = self.log.files.claim((key, file.id), file.length);
        let purpose = if damaged.is_some() { Purpose::Replace } else { purpose };
        self.check_room(purpose, file.length.into())?;
        let bytes = self.create_temporary(purpose).map_err(disk_error)?;
        let download = Download { key, commit, file, bytes };
        let wanted = match damaged {
            Some(damaged) => download.copy_from(&damaged).map(|()| download.suspect_ranges())?,
            None => download.everything(),
        };
        Ok(Some((download, wanted)))
    }

    /// Keeps it, synced, if it matches its name. Otherwise says which ranges to fetch again.
    pub fn finish_download(&self, download: &Download) -> Result<Vec<Range<u32>>> {
        let Download { key, commit, file, bytes } = download;
        if !bytes.hashes_to(file.id).map_err(disk_error)? {
            return Ok(download.suspect_ranges());
        }
        self.adopt_file(self.keep_file(*key, *commit, file, bytes)?);
        Ok(Vec::new())
    }
}
