//! Blocks that did not fit in memory.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use arrow::array::RecordBatch;
use berth_types::{Code, Result};

use crate::wire;

const FILE_BYTES_MAX: u64 = 256 << 30;

/// The file has no name, so a crash leaves nothing behind.
pub struct SpillFile {
    file: File,
    length: u64,
    read_bytes: AtomicU64,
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

impl SpillFile {
    pub fn create(directory: &Path) -> Result<SpillFile> {
        let file = std::fs::create_dir_all(directory).and_then(|()| tempfile::tempfile_in(directory));
        Ok(SpillFile { file: file.map_err(cannot_spill)?, length: 0, read_bytes: AtomicU64::new(0) })
    }

    pub fn append(&mut self, batch: &RecordBatch) -> Result<Extent> {
        if self.length > FILE_BYTES_MAX {
            return Err(Code::OutOfMemory.error("one instance's rows pass 256 GiB: filter or aggregate more"));
        }
        let bytes = wire::encode(batch)?;
        let extent = Extent { offset: self.length, length: bytes.len(), checksum: crc32fast::hash(&bytes) };
        self.file.write_all_at(&bytes, extent.offset).map_err(cannot_spill)?;
        self.length += bytes.len() as u64;
        Ok(extent)
    }

    pub fn written_and_read_bytes(&self) -> (u64, u64) {
        (self.length, self.read_bytes.load(Relaxed))
    }

    pub fn read(&self, extent: Extent) -> Result<RecordBatch> {
        self.read_bytes.fetch_add(extent.length as u64, Relaxed);
        let mut bytes = vec![0; extent.length];
        match self.file.read_exact_at(&mut bytes, extent.offset) {
            Ok(()) if crc32fast::hash(&bytes) == extent.checksum => wire::decode(bytes.into()),
            Ok(()) => Err(Code::Unavailable.error("spilled rows were damaged on disk")),
            Err(error) => Err(Code::Unavailable.error(format!("cannot read spilled rows: {error}"))),
        }
    }
}

fn cannot_spill(error: std::io::Error) -> berth_types::Error {
    Code::DiskFull.error(format!("cannot spill rows to disk: {error}"))
}
