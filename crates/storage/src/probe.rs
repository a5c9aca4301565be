//! Finds out whether the disk still works, even if nothing else is using it.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::time::UNIX_EPOCH;

use berth_types::{Code, Result};
use rustix::fs::{Access, Advice, access, fadvise};

use crate::Store;
use crate::log::disk_error;

const BLOCK_BYTES: usize = 4096;

impl Store {
    /// Writes a block, syncs it and reads it back. A full disk passes: it still serves what it has, and dropping a
    /// table makes room. If the disk hangs, so does this, even if that is only under a scan's read.
    pub fn probe(&self) -> Result<()> {
        self.cache.disk.await_reads_in_flight();
        match self.write_and_read_back().map_err(disk_error) {
            Err(error) if error.code != Code::DiskFull => Err(error),
            _ => self.check_syncs(),
        }
    }

    fn write_and_read_back(&self) -> io::Result<()> {
        self.log.check_directory()?;
        access(&self.log.directory, Access::WRITE_OK)?;
        let mut kept = self.probe_file.lock();
        // The same block each time, so that the sync need not wait for the file system's journal.
        let file = kept.take().map_or_else(|| self.nameless_file(), Ok)?;
        let pattern = UNIX_EPOCH.elapsed().unwrap_or_default().as_secs() as u8;
        let (written, mut read) = ([pattern; BLOCK_BYTES], [0; BLOCK_BYTES]);
        file.write_all_at(&written, 0)?;
        file.sync_data()?;
        fadvise(&file, 0, None, Advice::DontNeed)?;
        file.read_exact_at(&mut read, 0)?;
        if read != written {
            return Err(io::Error::other("it does not give back what was written"));
        }
        *kept = Some(file);
        Ok(())
    }

    fn nameless_file(&self) -> io::Result<File> {
        let path = self.log.directory.join("probe");
        let file = File::options().read(true).write(true).create(true).truncate(true).open(&path)?;
        fs::remove_file(path)?;
        Ok(file)
    }
}
