//! A file that holds one segment, or one run of an index, and nothing else.
//!
//! To open and close one costs as much as to scan a thousand rows. So those that scans read stay open, up to a quarter
//! of what the process may have. Beyond that a CLOCK hand closes the ones that were not read lately.

use std::collections::VecDeque;
use std::fs::File;
use std::io;
use std::mem::take;
use std::path::{Path, PathBuf};
use std::sync::{Arc, LazyLock, Weak};

use parking_lot::Mutex;
use rustix::fs::{Advice, fadvise, fstat};
use rustix::process::{Resource, getrlimit};

/// Each pins about a kilobyte of the kernel's memory.
const KEPT_MAX: u64 = 32_768;

/// The limit is the process's, so all its stores share this.
static KEPT: LazyLock<Ring> = LazyLock::new(|| {
    let allowed = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
    Ring { files: Mutex::default(), count_max: (allowed / 4).min(KEPT_MAX) as usize }
});

pub(crate) struct OwnFile {
    pub(super) path: Box<Path>,
    /// With whether it was read since the hand last passed.
    kept: Mutex<Option<(Arc<File>, bool)>>,
}

/// Every file that is kept open, and some that no longer are.
struct Ring {
    files: Mutex<VecDeque<Weak<OwnFile>>>,
    count_max: usize,
}

impl OwnFile {
    pub fn at(path: PathBuf) -> OwnFile {
        OwnFile { path: path.into(), kept: Mutex::default() }
    }

    /// The kernel reads no more of it than it is asked for. Scans know better what they will need next.
    pub fn open(&self) -> io::Result<File> {
        File::open(&self.path).inspect(|file| _ = fadvise(file, 0, None, Advice::Random))
    }

    /// As [`OwnFile::open`], for scans.
    pub fn keep_open(self: &Arc<Self>) -> io::Result<Arc<File>> {
        KEPT.open(self)
    }

    /// After another file has got its name.
    pub fn close(&self) {
        *self.kept.lock() = None;
    }
}

impl Ring {
    fn open(&self, own: &Arc<OwnFile>) -> io::Result<Arc<File>> {
        let kept = own.kept.lock().as_mut().map(|(file, is_recent)| {
            *is_recent = true;
            file.clone()
        });
        // One that was deleted can still be read, but the sooner its loss is known, the sooner it is repaired.
        if let Some(file) = kept.filter(|file| fstat(file).is_ok_and(|status| status.st_nlink > 0)) {
            return Ok(file);
        }
        let mut kept = own.kept.lock();
        let is_in_ring = kept.take().is_some();
        let file = kept.insert((Arc::new(own.open()?), false)).0.clone();
        drop(kept);
        if !is_in_ring {
            self.files.lock().push_back(Arc::downgrade(own));
            self.close_excess();
        }
        Ok(file)
    }

    fn close_excess(&self) {
        let next = || Some(self.files.lock()).filter(|files| files.len() > self.count_max)?.pop_front();
        for own in std::iter::from_fn(next).filter_map(|own| own.upgrade()) {
            let mut kept = own.kept.lock();
            kept.take_if(|(_, is_recent)| !take(is_recent));
            if kept.is_some() {
                self.files.lock().push_back(Arc::downgrade(&own));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;

    #[test]
    fn few_files_stay_open_and_none_that_was_deleted() {
        let (directory, ring) =
            (tempfile::tempdir().unwrap(), Ring { files: Mutex::default(), count_max: 3 });
        let files = Vec::from_iter(
            (0..10).map(|name| Arc::new(OwnFile::at(directory.path().join(name.to_string())))),
        );
        files.iter().for_each(|own| fs::write(&own.path, "old").unwrap());

        let popular = ring.open(&files[0]).unwrap();
        for own in &files {
            ring.open(own).unwrap();
            assert!(Arc::ptr_eq(&ring.open(&files[0]).unwrap(), &popular));
            assert!(files.iter().filter(|own| own.kept.lock().is_some()).count() <= 3);
        }

        fs::remove_file(&files[0].path).unwrap();
        assert!(ring.open(&files[0]).is_err());
        fs::write(&files[0].path, "new").unwrap();
        assert_eq!(io::read_to_string(ring.open(&files[0]).unwrap()).unwrap(), "new");
    }
}
