//! A keeper's [`Record`]s on its disk.
//!
//! There are two files, which take turns. One begins with a record that is whole, and later ones are appended. Both are
//! written in place, and kept a little longer than they need be, so that a full disk still takes the commit that frees it.
//!
//! ```text
//! frame   length (8) │ generation (8) │ salt (8) │ MessagePack │ CRC-32 of all that (4)
//! ```
//!
//! The file with the higher generation counts, up to its first frame that is damaged or has another salt.

mod scrub;

use std::fs::File;
use std::io::{self, ErrorKind};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use berth_keepers::Record;
use berth_types::ClusterId;

use self::scrub::Scrub;
use crate::folder::KEPT_LOGS;

const HEADER_BYTES: usize = 24;
const CHECKSUM_BYTES: usize = 4;
const ROOM_BYTES: u64 = 256 << 10;
const READ_TRIES: usize = 20;
const READ_AGAIN_AFTER: Duration = Duration::from_millis(250);

pub(crate) struct KeptLog {
    folder: PathBuf,
    /// Its parity says which file it is in.
    generation: u64,
    salt: u64,
    /// That of the last frame that was synced.
    end: u64,
    /// None until it has been written whole. After a start or a failure, the kernel may show pages that the disk lacks.
    file: Option<File>,
    scrub: Option<Scrub>,
}

/// What one file holds.
struct Contents {
    generation: u64,
    salt: u64,
    end: u64,
    cluster: ClusterId,
    whole: Record,
}

impl KeptLog {
    /// Blocks, as all else does. What stays unreadable is like a disk that has gone back, which every start is taken for.
    pub fn open(folder: &Path) -> (KeptLog, Option<(ClusterId, Record)>) {
        let found = KEPT_LOGS.iter().filter_map(|name| parse(&read_patiently(&folder.join(name))?));
        let found = found.max_by_key(|contents| contents.generation);
        let (generation, salt, end) = found.as_ref().map_or((0, 0, 0), |it| (it.generation, it.salt, it.end));
        let log = KeptLog { folder: folder.into(), generation, salt, end, file: None, scrub: None };
        (log, found.map(|contents| (contents.cluster, contents.whole)))
    }

    /// All its records as one. [`ErrorKind::InvalidData`] if some have rotted.
    pub fn read(&self) -> io::Result<Record> {
        if self.end == 0 {
            return Ok(Record::default());
        }
        let bytes = std::fs::read(self.path(self.generation))?;
        let found = bytes.get(..self.end as usize).and_then(parse);
        let found = found.filter(|contents| (contents.salt, contents.end) == (self.salt, self.end));
        found.map(|contents| contents.whole).ok_or_else(|| ErrorKind::InvalidData.into())
    }

    /// The next record will be all that it has.
    pub fn forget(&mut self) {
        (self.end, self.file) = (0, None);
    }

    pub fn write(&mut self, cluster: ClusterId, record: &Record) -> io::Result<()> {
        let Some(file) = self.file.take().filter(|_| record.chain.checkpoint.is_none()) else {
            let earlier = if record.is_whole { Record::default() } else { self.read()? };
            return self.write_whole(cluster, &earlier.then(record.clone()));
        };
        let frame = frame(self.generation, self.salt, cluster, record)?;
        self.write_at(&file, &frame, self.end)?;
        (self.end, self.file) = (self.end + frame.len() as u64, Some(file));
        Ok(())
    }

    fn write_whole(&mut self, cluster: ClusterId, whole: &Record) -> io::Result<()> {
        let (generation, salt) = (self.generation + 1, rand::random());
        let (file, frame) = (self.open_file(generation)?, frame(generation, salt, cluster, whole)?);
        let needed = self.end.max(frame.len() as u64) + 2 * ROOM_BYTES;
        if file.metadata()?.len() > needed {
            file.set_len(needed)?;
        }
        self.write_at(&file, &frame, 0)?;
        // The other file did not open at the start. It may at the next, with a higher generation.
        if self.generation == 0 {
            self.write_at(&self.open_file(0)?, &[0; HEADER_BYTES], 0)?;
        }
        File::open(&self.folder)?.sync_all()?;
        (self.generation, self.salt, self.end, self.file) =
            (generation, salt, frame.len() as u64, Some(file));
        self.scrub = Some(Scrub { generation, frame });
        Ok(())
    }

    /// One is due after each whole record.
    pub fn take_scrub(&mut self) -> Option<Scrub> {
        self.scrub.take()
    }

    fn write_at(&self, file: &File, frame: &[u8], offset: u64) -> io::Result<()> {
        file.write_all_at(frame, offset)?;
        self.make_room_after(file, offset + frame.len() as u64)?;
        file.sync_data()
    }

    /// If the disk is full, how many bytes the log can still take after so many more.
    pub fn make_room(&self, bytes: u64) -> io::Result<Option<u64>> {
        self.make_room_after(&self.open_file(self.generation)?, self.end + bytes)
    }

    fn make_room_after(&self, file: &File, end: u64) -> io::Result<Option<u64>> {
        if file.metadata()?.len() >= end + ROOM_BYTES {
            return Ok(None);
        }
        // If there is no room, what there is will do for a while.
        let _ = [0, 1].map(|generation| lengthen(&self.open_file(generation)?, end + 2 * ROOM_BYTES));
        Ok(Some(file.metadata()?.len().saturating_sub(end)).filter(|left| *left < ROOM_BYTES))
    }

    fn open_file(&self, generation: u64) -> io::Result<File> {
        File::options().write(true).create(true).truncate(false).open(self.path(generation))
    }

    fn path(&self, generation: u64) -> PathBuf {
        self.folder.join(KEPT_LOGS[(generation % 2) as usize])
    }
}

/// An error may pass, and every keeper on shared storage may meet it at once.
fn read_patiently(path: &Path) -> Option<Vec<u8>> {
    for _ in 0..READ_TRIES {
        match std::fs::read(path) {
            Err(error) if error.kind() != ErrorKind::NotFound => std::thread::sleep(READ_AGAIN_AFTER),
            read => return read.ok(),
        }
    }
    tracing::warn!(path = %path.display(), "cannot read this copy of the catalog's log, which will be replaced");
    None
}

/// With zeros, so that a later sync has no metadata to write.
fn lengthen(file: &File, length: u64) -> io::Result<()> {
    let present = file.metadata()?.len();
    file.write_all_at(&vec![0; length.saturating_sub(present) as usize], present)
}

fn frame(generation: u64, salt: u64, cluster: ClusterId, record: &Record) -> io::Result<Vec<u8>> {
    let body = rmp_serde::to_vec_named(&(cluster, record)).map_err(io::Error::other)?;
    let header = [body.len() as u64, 0, salt].map(u64::to_le_bytes);
    let mut frame = [header.as_flattened(), &body, &[0; CHECKSUM_BYTES]].concat();
    stamp(&mut frame, generation);
    Ok(frame)
}

/// Sets its generation, and its checksum.
fn stamp(frame: &mut [u8], generation: u64) {
    let (checked, checksum) = frame.split_at_mut(frame.len() - CHECKSUM_BYTES);
    checked[8..16].copy_from_slice(&generation.to_le_bytes());
    checksum.copy_from_slice(&crc32fast::hash(checked).to_le_bytes());
}

fn parse(bytes: &[u8]) -> Option<Contents> {
    let mut all = parse_frame(bytes)?;
    while let Some(next) = parse_frame(&bytes[all.end as usize..]).filter(|next| next.salt == all.salt) {
        all = Contents { end: all.end + next.end, whole: all.whole.then(next.whole), ..all };
    }
    Some(all)
}

fn parse_frame(bytes: &[u8]) -> Option<Contents> {
    let words: [[u8; 8]; 3] = bytes.first_chunk::<HEADER_BYTES>()?.as_chunks().0.try_into().ok()?;
    let [length, generation, salt] = words.map(u64::from_le_bytes);
    let (checked, rest) = bytes.split_at_checked(HEADER_BYTES.checked_add(length as usize)?)?;
    if *rest.first_chunk()? != crc32fast::hash(checked).to_le_bytes() {
        return None;
    }
    let (cluster, whole) = rmp_serde::from_slice(&checked[HEADER_BYTES..]).ok()?;
    Some(Contents { generation, salt, end: (checked.len() + CHECKSUM_BYTES) as u64, cluster, whole })
}

#[cfg(test)]
mod tests {
    use berth_keepers::{Checkpoint, Entry, Position};
    use berth_types::Version;

    use super::*;

    pub const CLUSTER: ClusterId = ClusterId(7);

    pub fn record(version: u64, is_checkpoint: bool) -> Record {
        let at = |version| Position { version: Version(version), nonce: version };
        let (position, sealed, mut record) = (at(version), vec![1; 100].into(), Record::default());
        match is_checkpoint {
            true => record.chain.checkpoint = Some(Checkpoint { position, sealed }),
            false => record.chain.entries.push(Entry { follows: at(version - 1), position, sealed }),
        }
        record
    }

    #[test]
    fn it_opens_as_it_was_after_every_write_and_never_outgrows_its_room() {
        let folder = tempfile::tempdir().unwrap();
        let (mut log, mut whole) = (KeptLog::open(folder.path()).0, Record::default());
        for version in 1..40 {
            for record in [record(version, false)]
                .into_iter()
                .chain((version % 7 == 0).then(|| record(version - 2, true)))
            {
                log.write(CLUSTER, &record).unwrap();
                whole = whole.then(record);
                assert_eq!(KeptLog::open(folder.path()).1, Some((CLUSTER, whole.clone())));
            }
            if version % 10 == 0 {
                log = KeptLog::open(folder.path()).0;
            }
        }
        for name in KEPT_LOGS {
            assert!(
                (ROOM_BYTES..3 * ROOM_BYTES).contains(&folder.path().join(name).metadata().unwrap().len())
            );
        }
    }

    #[test]
    fn a_file_that_did_not_open_at_one_start_does_not_win_at_the_next() {
        let folder = tempfile::tempdir().unwrap();
        let mut log = KeptLog::open(folder.path()).0;
        (1..=6).for_each(|version| log.write(CLUSTER, &record(version, true)).unwrap());
        let paths = [log.path(0), log.path(1)];
        let contents = paths.each_ref().map(|path| std::fs::read(path).unwrap());
        paths.iter().for_each(|path| std::fs::write(path, "misread").unwrap());
        let mut log = KeptLog::open(folder.path()).0;
        paths.iter().zip(contents).for_each(|(path, bytes)| std::fs::write(path, bytes).unwrap());
        log.write(CLUSTER, &record(9, true)).unwrap();
        assert_eq!(KeptLog::open(folder.path()).1, Some((CLUSTER, record(9, true))));
    }

    #[test]
    fn rot_is_noticed_and_leaves_an_earlier_state() {
        let folder = tempfile::tempdir().unwrap();
        let mut log = KeptLog::open(folder.path()).0;
        log.write(CLUSTER, &record(1, true)).unwrap();
        let rotten_at = log.end + 60;
        (2..5).for_each(|version| log.write(CLUSTER, &record(version, false)).unwrap());
        log.open_file(log.generation).unwrap().write_all_at(b"rot", rotten_at).unwrap();
        assert_eq!(log.read().unwrap_err().kind(), ErrorKind::InvalidData);
        assert_eq!(KeptLog::open(folder.path()).1, Some((CLUSTER, record(1, true))));
    }
}
