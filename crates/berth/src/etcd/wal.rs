//! Reading and appending to the write-ahead log of an etcd member.
//!
//! The log is a row of files named `SEQUENCE-INDEX.wal`, where INDEX follows the last entry of the file before.
//! A file is a row of frames, and then zeros:
//!
//! ```text
//! | length of the record, and in the top byte that of the padding | record { kind, crc, data } | padding to 8 |
//! ```
//!
//! Each checksum covers all data so far. An entry replaces any earlier one at its index, and all after that.
//! A bad frame in the last file ends the log. Whether a crash tore it or a bit rotted, the log is then one
//! that has forgotten its end, and every start makes that good.

use std::fs::{self, File, OpenOptions};
use std::io::{BufReader, BufWriter, ErrorKind, Read, Seek, SeekFrom, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use bytes::Bytes;
use prost::Message;
use rustix::fs::{FallocateFlags, fallocate};

use super::raft::{Entry, HardState, Identity, Position, Summary};

const METADATA: i64 = 1;
const ENTRY: i64 = 2;
const STATE: i64 = 3;
const CHECKSUM: i64 = 4;
const SNAPSHOT: i64 = 5;
const LENGTH_BITS: u32 = 56;
/// These two are etcd's own.
const FILE_BYTES: u64 = 64_000_000;
const RECORD_BYTES_MAX: u64 = 10 << 20;

#[derive(Message)]
struct Record {
    #[prost(int64, tag = 1)]
    kind: i64,
    #[prost(uint32, tag = 2)]
    crc: u32,
    #[prost(bytes = "bytes", tag = 3)]
    data: Bytes,
}

#[derive(Message)]
struct SnapshotRecord {
    #[prost(uint64, tag = 1)]
    index: u64,
    #[prost(uint64, tag = 2)]
    term: u64,
}

/// The end of a log.
#[derive(Default)]
pub struct Wal {
    identity: Option<Identity>,
    state: HardState,
    /// Without gaps.
    entries: Vec<Entry>,
    /// The last snapshot that took the place of the entries.
    installed: Position,
    last_file: PathBuf,
    last_file_bytes: u64,
    crc: u32,
}

impl Wal {
    /// Enough for a [`Summary`]. None if there is no log, or if it is damaged before its last file.
    pub fn read_end(folder: &Path) -> Result<Option<Wal>> {
        Wal::read_from(folder, u64::MAX)
    }

    /// With the entries from `index` on, if the log still has them.
    pub fn read_from(folder: &Path, index: u64) -> Result<Option<Wal>> {
        let files = list(folder).with_context(|| format!("cannot list {}", folder.display()))?;
        let Some((_, first_of_last)) = files.last() else { return Ok(None) };
        // The last file may hold no entry yet.
        let index = index.min(first_of_last.saturating_sub(1));
        let start = files.iter().rposition(|(_, first)| *first <= index).unwrap_or(0);
        let mut wal = Wal::default();
        for (path, _) in &files[start..] {
            wal.replay(path).with_context(|| format!("cannot read {}", path.display()))?;
            if wal.identity.is_none() {
                return Ok(None);
            }
        }
        Ok(Some(wal))
    }

    /// Makes a log that begins after `snapshot`, for [`Wal::append`] to fill.
    pub fn create(folder: &Path, identity: Identity, snapshot: Position) -> Result<Wal> {
        let last_file = folder.join(format!("{:016x}-{:016x}.wal", 0, 0));
        File::create_new(&last_file)?;
        let mut wal = Wal { identity: Some(identity), installed: snapshot, last_file, ..Wal::default() };
        let snapshot = SnapshotRecord { index: snapshot.index, term: snapshot.term }.encode_to_vec();
        wal.write([(CHECKSUM, Vec::new()), (METADATA, identity.encode_to_vec()), (SNAPSHOT, snapshot)])?;
        Ok(wal)
    }

    pub fn summary(&self) -> Summary {
        let last = self.entries.last().map_or(self.installed, Entry::position);
        Summary {
            identity: self.identity.expect("a log that was read or made has one"),
            term: self.state.term.max(last.term),
            commit: self.state.commit.max(self.installed.index).min(last.index),
            last,
        }
    }

    /// None if the log no longer reaches back so far.
    pub fn entries_after(&self, index: u64) -> Option<&[Entry]> {
        let before_first = self.entries.first().map_or(self.installed.index, |first| first.index - 1);
        Some(self.entries.get(index.checked_sub(before_first)? as usize..).unwrap_or_default())
    }

    /// Takes `entries` as a follower would, and syncs. Those that the log has are not written again, since
    /// that would cut off the ones after them until the rest is written.
    pub fn append(mut self, entries: &[Entry], state: HardState) -> Result<()> {
        let held = entries.iter().take_while(|entry| self.has(entry.position())).count();
        let entries = entries[held..].iter().map(|entry| (ENTRY, entry.encode_to_vec()));
        self.write(entries.chain([(STATE, state.encode_to_vec())]))
    }

    fn has(&self, position: Position) -> bool {
        let found = position.index.checked_sub(1).and_then(|before| self.entries_after(before)?.first());
        found.is_some_and(|entry| entry.position() == position)
    }

    fn write(&mut self, records: impl IntoIterator<Item = (i64, Vec<u8>)>) -> Result<()> {
        let mut file = OpenOptions::new().write(true).open(&self.last_file)?;
        file.set_len(self.last_file_bytes)?;
        file.seek(SeekFrom::End(0))?;
        let mut frames = BufWriter::new(&file);
        for (kind, data) in records {
            self.crc = crc32c::crc32c_append(self.crc, &data);
            let mut record = Record { kind, crc: self.crc, data: data.into() }.encode_to_vec();
            let (length, padding) = (record.len() as u64, record.len().wrapping_neg() % 8);
            let top_byte = if padding == 0 { 0 } else { 0x80 | padding as u64 };
            record.resize(record.len() + padding, 0);
            frames.write_all(&(length | top_byte << LENGTH_BITS).to_le_bytes())?;
            frames.write_all(&record)?;
            self.last_file_bytes += 8 + record.len() as u64;
        }
        frames.flush()?;
        // Only to make etcd's syncs cheaper, so a file system may refuse.
        let _ = fallocate(&file, FallocateFlags::empty(), 0, FILE_BYTES);
        Ok(file.sync_all()?)
    }

    /// Leaves no identity if the file's head is bad, or does not follow from the file before.
    fn replay(&mut self, path: &Path) -> std::io::Result<()> {
        let mut file = BufReader::new(File::open(path)?);
        let is_first_file = self.identity.take().is_none();
        (self.last_file, self.last_file_bytes) = (path.into(), 0);
        while let Some((record, frame_bytes)) = next_record(&mut file)? {
            if record.kind == CHECKSUM && is_first_file && self.last_file_bytes == 0 {
                self.crc = record.crc;
            }
            let crc = crc32c::crc32c_append(self.crc, &record.data);
            if crc != record.crc || self.apply(record).is_none() {
                break;
            }
            self.crc = crc;
            self.last_file_bytes += frame_bytes;
        }
        Ok(())
    }

    /// None if the record makes no sense.
    fn apply(&mut self, Record { kind, data, .. }: Record) -> Option<()> {
        match kind {
            CHECKSUM => {}
            METADATA => self.identity = Some(Identity::decode(data).ok()?),
            STATE => self.state = HardState::decode(data).ok()?,
            ENTRY => {
                let entry = Entry::decode(data).ok().filter(|entry| entry.index > 0)?;
                let kept = self.entries.first().and_then(|first| entry.index.checked_sub(first.index));
                self.entries
                    .truncate(kept.filter(|&kept| kept <= self.entries.len() as u64).unwrap_or(0) as usize);
                self.entries.push(entry);
            }
            SNAPSHOT => {
                let SnapshotRecord { index, term } = SnapshotRecord::decode(data).ok()?;
                let snapshot = Position { term, index };
                let is_before_entries = self.entries.first().is_some_and(|first| index < first.index);
                if !is_before_entries && !self.has(snapshot) {
                    self.entries.clear();
                    self.installed = self.installed.max(snapshot);
                }
            }
            _ => return None,
        }
        Some(())
    }
}

/// With the length of its frame. None at the zeros, at the end of the file, or at a bad frame.
fn next_record(file: &mut impl Read) -> std::io::Result<Option<(Record, u64)>> {
    let mut read = |bytes: u64| -> std::io::Result<Option<Vec<u8>>> {
        let mut buffer = vec![0; bytes as usize];
        match file.read_exact(&mut buffer) {
            Err(error) if error.kind() == ErrorKind::UnexpectedEof => Ok(None),
            outcome => outcome.map(|()| Some(buffer)),
        }
    };
    let Some(head) = read(8)? else { return Ok(None) };
    let head = u64::from_le_bytes(head.try_into().expect("eight bytes"));
    let (length, padding) = (head % (1 << LENGTH_BITS), head >> LENGTH_BITS & 7);
    if length == 0 || length > RECORD_BYTES_MAX {
        return Ok(None);
    }
    let Some(padded) = read(length + padding)? else { return Ok(None) };
    let record = Record::decode(Bytes::from(padded).slice(..length as usize));
    Ok(record.ok().map(|record| (record, 8 + length + padding)))
}

/// The files in order, each with the index in its name.
fn list(folder: &Path) -> std::io::Result<Vec<(PathBuf, u64)>> {
    let listed = match fs::read_dir(folder) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(Vec::new()),
        listed => listed?,
    };
    let mut files = Vec::new();
    for file in listed {
        let path = file?.path();
        files.extend(numbers_in_name(&path, "wal").map(|(_, index)| (path, index)));
    }
    files.sort();
    Ok(files)
}

/// etcd names logs and snapshots by two hexadecimal numbers.
pub fn numbers_in_name(path: &Path, extension: &str) -> Option<(u64, u64)> {
    let stem = path.file_stem().filter(|_| path.extension().is_some_and(|found| found == extension))?;
    let (first, second) = stem.to_str()?.split_once('-')?;
    Some((u64::from_str_radix(first, 16).ok()?, u64::from_str_radix(second, 16).ok()?))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn entries(terms: &[u64]) -> Vec<Entry> {
        let entry = |(index, &term)| Entry { kind: 0, term, index, data: vec![7; index as usize].into() };
        (1..).zip(terms).map(entry).collect()
    }

    #[test]
    fn a_crash_at_any_byte_of_an_append_keeps_the_entries_that_both_logs_share() {
        let folder = tempfile::tempdir().unwrap();
        let read = || Wal::read_from(folder.path(), 0).unwrap().unwrap();
        let (own, newer) = (entries(&[1, 1, 2, 2, 2, 2]), entries(&[1, 1, 2, 2, 3]));
        let state = HardState { term: 3, vote: 1, commit: 2 };
        let wal =
            Wal::create(folder.path(), Identity { member: 1, cluster: 2 }, Position::default()).unwrap();
        wal.append(&own, state).unwrap();
        let Wal { last_file, last_file_bytes, .. } = read();
        read().append(&newer, state).unwrap();
        let mut whole = fs::read(&last_file).unwrap();
        whole.truncate(read().last_file_bytes as usize);
        for crashed_at in last_file_bytes as usize..=whole.len() {
            fs::write(&last_file, &whole[..crashed_at]).unwrap();
            assert!([&own, &newer].contains(&&read().entries), "at byte {crashed_at}");
            read().append(&newer, state).unwrap();
            assert_eq!(read().entries, newer);
        }
    }
}
