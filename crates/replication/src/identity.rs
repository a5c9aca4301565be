//! Whose disk this is: the lock on it, its cluster, and the highest version that it has seen.

use std::fs::{self, File, TryLockError};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::OnceLock;
use std::time::{Duration, Instant};

use berth_types::hash::mix;
use berth_types::{ClusterId, Code, Error, Incarnation, Result, Version, WorkerId};
use parking_lot::Mutex;

use crate::folder::{self, CLUSTER_PREFIX};

const LOCK_WAIT_MAX: Duration = Duration::from_secs(3);

pub(crate) struct Identity {
    directory: PathBuf,
    _lock: File,
    cluster: OnceLock<(ClusterId, File)>,
    worker: OnceLock<WorkerId>,
    pub incarnation: Incarnation,
    seen: Mutex<Version>,
    /// So that an older version never overwrites a newer one.
    writing: Mutex<()>,
}

impl Identity {
    pub fn open(directory: &Path, name: &str) -> Result<Identity> {
        let unusable = |error| unusable(directory, error);
        fs::create_dir_all(directory).map_err(unusable)?;
        folder::check_format(directory).map_err(unusable)?;
        let lock = open_file(&directory.join("worker.lock")).map_err(unusable)?;
        // A process that was just killed holds it until its last thread has ended.
        let (began, mut locked) = (Instant::now(), lock.try_lock());
        while matches!(locked, Err(TryLockError::WouldBlock)) && began.elapsed() < LOCK_WAIT_MAX {
            std::thread::sleep(Duration::from_millis(20));
            locked = lock.try_lock();
        }
        locked.map_err(|error| match error {
            TryLockError::Error(error) => unusable(error),
            TryLockError::WouldBlock => Code::Unavailable.error(format!(
                "another worker is using {}: stop it, or choose another directory",
                directory.display()
            )),
        })?;
        let (cluster, mut seen) = (OnceLock::new(), Version(0));
        for digits in folder::named(directory, CLUSTER_PREFIX).map_err(unusable)? {
            let Ok(id) = u64::from_str_radix(&digits, 16) else { continue };
            let file = open_file(&directory.join(format!("{CLUSTER_PREFIX}{digits}"))).map_err(unusable)?;
            seen = read_seen(&file).unwrap_or_default();
            if cluster.set((ClusterId(id), file)).is_err() {
                return Err(unusable(io::Error::other("it holds the files of two clusters")));
            }
        }
        let labelled = cluster.get().map(|(id, _)| *id);
        if let Some(id) =
            folder::claim(directory, name, labelled).map_err(unusable)?.filter(|_| labelled.is_none())
        {
            let _ = cluster.set((id, claim(directory, id).map_err(unusable)?));
        }
        Ok(Identity {
            directory: directory.into(),
            _lock: lock,
            cluster,
            worker: OnceLock::new(),
            incarnation: Incarnation(rand::random()),
            seen: seen.into(),
            writing: Mutex::default(),
        })
    }

    pub fn cluster(&self) -> Option<ClusterId> {
        self.cluster.get().map(|(cluster, _)| *cluster)
    }

    pub fn joined(&self) -> Option<(ClusterId, WorkerId)> {
        self.cluster().zip(self.worker.get().copied())
    }

    pub fn seen(&self) -> Version {
        *self.seen.lock()
    }

    /// Blocks. A disk that names no cluster belongs to the first that answers.
    pub fn join(&self, cluster: ClusterId, worker: WorkerId) -> Result<()> {
        if self.cluster().is_none() {
            let file = claim(&self.directory, cluster).map_err(|error| unusable(&self.directory, error))?;
            let _ = self.cluster.set((cluster, file));
        }
        if self.cluster() != Some(cluster) {
            return Err(Code::Forbidden.error(format!(
                "{} holds the data of another cluster than {cluster}: name its own coordinators, or empty it",
                self.directory.display()
            )));
        }
        if *self.worker.get_or_init(|| worker) != worker {
            return Err(
                Code::Unavailable.error(format!("the cluster now knows this worker as {worker}: restart it"))
            );
        }
        Ok(())
    }

    /// Blocks. It shows a loss even if the catalog's store and all of its keepers have gone back.
    pub fn remember(&self, version: Version) -> Result<()> {
        let (_, file) = self.cluster.get().expect("only a member is told of versions");
        let _permit = self.writing.lock();
        let version = version.max(self.seen());
        *self.seen.lock() = version;
        let words = [version.0, mix(version.0)].map(u64::to_le_bytes);
        file.write_all_at(words.as_flattened(), 0).map_err(|error| unusable(&self.directory, error))
    }
}

fn claim(directory: &Path, cluster: ClusterId) -> io::Result<File> {
    let file = open_file(&directory.join(format!("{CLUSTER_PREFIX}{cluster}")))?;
    file.sync_all()?;
    File::open(directory)?.sync_all()?;
    // It may be as new as this file. A parent that cannot be opened was not made by this worker.
    if let Ok(parent) = File::open(directory.join("..")) {
        parent.sync_all()?;
    }
    Ok(file)
}

fn read_seen(file: &File) -> Option<Version> {
    let mut words = [[0; 8]; 2];
    file.read_exact_at(words.as_flattened_mut(), 0).ok()?;
    let [version, check] = words.map(u64::from_le_bytes);
    (mix(version) == check).then_some(Version(version))
}

fn open_file(path: &Path) -> io::Result<File> {
    File::options().read(true).write(true).create(true).truncate(false).open(path)
}

fn unusable(directory: &Path, error: io::Error) -> Error {
    Code::Unavailable.error(format!("cannot use the data directory {}: {error}", directory.display()))
}
