//! Blocks that did not fit in memory.

use std::fmt;
use std::fs::File;
use std::io::IoSliceMut;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, LazyLock, mpsc};

use berth_types::{Code, Result};
use rustix::io::{ReadWriteFlags, preadv2};

use crate::disk_calls::DiskCalls;
use crate::rows::Rows;
use crate::wire;

const FILE_BYTES_MAX: u64 = 256 << 30;

/// No budget counts it.
const WRITE_BYTES: usize = 256 << 10;

/// The disk is asked how much it can spare once for each so many bytes.
const CHECKED_EVERY_BYTES: u64 = 256 << 10;

/// To close a file frees its blocks, which takes seconds for gigabytes. So a thread of its own closes one of this size.
const CLOSED_APART_BYTES: u64 = 4 << 20;

static CLOSER: LazyLock<mpsc::Sender<Open>> = LazyLock::new(|| {
    let (closer, files) = mpsc::channel::<Open>();
    // Without that thread, a file that is sent comes back, and is closed where it is.
    _ = std::thread::Builder::new().name("spill-closer".into()).spawn(|| files.into_iter().for_each(drop));
    closer
});

/// The room that all of a node's spill files share.
pub struct SpillDisk {
    directory: PathBuf,
    limit_bytes: u64,
    spare_bytes: Box<dyn Fn() -> u64 + Send + Sync>,
    used_bytes: AtomicU64,
    calls: DiskCalls,
}

/// The file has no name, so a crash leaves nothing behind.
pub struct SpillFile {
    /// Until it is dropped.
    open: Option<Open>,
    read_bytes: AtomicU64,
}

struct Open {
    file: Arc<File>,
    disk: Arc<SpillDisk>,
    length: u64,
}

#[derive(Clone, Copy)]
pub struct Extent {
    offset: u64,
    length: usize,
    checksum: u32,
}

impl Extent {
    pub fn bytes(&self) -> u64 {
        self.length as u64
    }
}

impl SpillDisk {
    /// Spills take at most `limit_bytes`, and no more than is still spare, so commits have as much as they do.
    pub fn new(
        directory: PathBuf,
        limit_bytes: u64,
        spare_bytes: impl Fn() -> u64 + Send + Sync + 'static,
    ) -> Arc<SpillDisk> {
        Arc::new(SpillDisk {
            directory,
            limit_bytes,
            spare_bytes: Box::new(spare_bytes),
            used_bytes: 0.into(),
            calls: DiskCalls::default(),
        })
    }

    pub fn limit_bytes(&self) -> u64 {
        self.limit_bytes
    }

    /// Whether a call that was abandoned has yet to return.
    pub fn is_hung(&self) -> bool {
        self.calls.is_hung()
    }

    fn take(&self, bytes: u64) -> Result<()> {
        let before = self.used_bytes.fetch_add(bytes, Relaxed);
        let after = before + bytes;
        let is_checked = before / CHECKED_EVERY_BYTES != after / CHECKED_EVERY_BYTES;
        if after <= self.limit_bytes && !(is_checked && after + bytes > (self.spare_bytes)()) {
            return Ok(());
        }
        self.give_back(bytes);
        Err(Code::DiskFull.error(format!(
            "queries have spilled all the {} MiB that a node's disk has for them: filter earlier, or try again later",
            before >> 20
        )))
    }

    fn give_back(&self, bytes: u64) {
        self.used_bytes.fetch_sub(bytes, Relaxed);
    }
}

impl fmt::Debug for SpillDisk {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.directory.fmt(f)
    }
}

impl SpillFile {
    pub fn create(disk: Arc<SpillDisk>) -> Result<SpillFile> {
        let directory = disk.directory.clone();
        disk.calls.wait_while_hung().map_err(cannot_spill)?;
        let file = disk
            .calls
            .make(|| std::fs::create_dir_all(&directory).and_then(|()| tempfile::tempfile_in(directory)));
        let open = Some(Open { file: Arc::new(file.map_err(cannot_spill)?), disk, length: 0 });
        Ok(SpillFile { open, read_bytes: AtomicU64::new(0) })
    }

    pub fn append(&mut self, rows: Rows) -> Result<Extent> {
        Ok(self.append_all([Ok(rows)])?[0])
    }

    /// Each is a block of its own. Small ones share a write, which takes two switches between threads.
    pub fn append_all(&mut self, blocks: impl IntoIterator<Item = Result<Rows>>) -> Result<Vec<Extent>> {
        let (mut extents, mut bytes) = (Vec::new(), Vec::new());
        for rows in blocks {
            let start = bytes.len();
            bytes = wire::encode_onto(&rows?, bytes)?;
            let (offset, block) = (self.open().length + start as u64, &bytes[start..]);
            extents.push(Extent { offset, length: block.len(), checksum: crc32fast::hash(block) });
            if bytes.len() >= WRITE_BYTES {
                bytes = self.write(bytes)?;
                bytes.clear();
            }
        }
        if !bytes.is_empty() {
            self.write(bytes)?;
        }
        Ok(extents)
    }

    /// The bytes come back, to be freed by the thread that made them.
    fn write(&mut self, bytes: Vec<u8>) -> Result<Vec<u8>> {
        let Open { file, disk, length } = self.open.as_mut().expect("it has not been dropped");
        if *length > FILE_BYTES_MAX {
            return Err(Code::OutOfMemory.error("one instance's rows pass 256 GiB: filter or aggregate more"));
        }
        let (file, offset, count) = (file.clone(), *length, bytes.len() as u64);
        disk.calls.wait_while_hung().map_err(cannot_spill)?;
        disk.take(count)?;
        let written = disk.calls.make(move || file.write_all_at(&bytes, offset).map(|()| bytes));
        let bytes = written.inspect_err(|_| disk.give_back(count)).map_err(cannot_spill)?;
        *length += count;
        Ok(bytes)
    }

    pub fn written_and_read_bytes(&self) -> (u64, u64) {
        (self.open().length, self.read_bytes.load(Relaxed))
    }

    pub fn read(&self, extent: Extent) -> Result<Rows> {
        self.read_bytes.fetch_add(extent.length as u64, Relaxed);
        let mut bytes = vec![0; extent.length];
        let (file, calls) = (self.open().file.clone(), &self.open().disk.calls);
        // What the kernel has cached needs no other thread.
        let cached =
            preadv2(&file, &mut [IoSliceMut::new(&mut bytes)], extent.offset, ReadWriteFlags::NOWAIT);
        let read = match cached == Ok(extent.length) {
            true => Ok(bytes),
            false => calls.make(move || file.read_exact_at(&mut bytes, extent.offset).map(|()| bytes)),
        };
        match read {
            Ok(bytes) if crc32fast::hash(&bytes) == extent.checksum => wire::decode_rows(bytes.into()),
            Ok(_) => Err(Code::Unavailable.error("spilled rows were damaged on disk")),
            Err(error) => Err(Code::Unavailable.error(format!("cannot read spilled rows: {error}"))),
        }
    }

    fn open(&self) -> &Open {
        self.open.as_ref().expect("it has not been dropped")
    }
}

impl Drop for SpillFile {
    fn drop(&mut self) {
        let open = self.open.take().expect("it is dropped once");
        if open.length >= CLOSED_APART_BYTES || open.disk.calls.is_behind() {
            _ = CLOSER.send(open);
            return;
        }
        let (file, disk) = (open.file.clone(), open.disk.clone());
        drop(open);
        let close = move || {
            drop(file);
            Ok(())
        };
        disk.calls.make_briefly(close);
    }
}

impl Drop for Open {
    fn drop(&mut self) {
        self.disk.give_back(self.length);
    }
}

fn cannot_spill(error: std::io::Error) -> berth_types::Error {
    let code =
        if error.kind() == std::io::ErrorKind::StorageFull { Code::DiskFull } else { Code::Unavailable };
    code.error(format!("cannot spill rows to disk: {error}"))
}
