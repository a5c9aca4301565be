//! A member's data folder.
//!
//! | Path | |
//! |---|---|
//! | `member/wal`, `member/snap` | etcd's log, and its snapshots and database, in etcd's formats |
//! | `member.copy` | another member's files, while they arrive |
//! | `member.replaced` | the last files that a copy replaced, in case they turn out to be the only good ones |
//! | `vouched` | an operator's override (`--vouch`), for the next start |

use std::fs::{self, DirBuilder, File, TryLockError};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{DirBuilderExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, bail};
use rustix::fs::{CWD, RenameFlags, renameat_with};

use super::raft::{Position, SnapshotFile};
use super::wal::numbers_in_name;
use crate::files;
use crate::node::once_free;

/// So that an override that was never used, or that an old disk brings back, does not switch off a later check.
const PRESENT_VALID_FOR: Duration = Duration::from_secs(120);
const VOUCHED_NEW: &str = "berth vouch 1: new\n";
const VOUCHED_PRESENT: &str = "berth vouch 1: present\n";

#[derive(Debug, Clone, Copy, PartialEq, clap::ValueEnum)]
pub enum Vouch {
    /// Begin with an empty etcd. This counts only while no member has any data
    New,
    /// Go on with the members that answer and the disks that are left, within two minutes. The workers that
    /// keep the catalog's log make up for what those lack
    Present,
}

#[derive(Clone)]
pub struct Disk(pub PathBuf);

/// `member`, or a folder like it.
pub struct Files(PathBuf);

impl Disk {
    /// Held by whoever may write to the folder.
    pub fn lock(&self) -> Result<File> {
        // etcd refuses folders that others can read.
        fs::set_permissions(&self.0, fs::Permissions::from_mode(0o700))?;
        let folder = File::open(&self.0)?;
        let lock = || {
            folder.try_lock().map_err(|error| match error {
                TryLockError::WouldBlock => ErrorKind::AddrInUse.into(),
                TryLockError::Error(error) => error,
            })
        };
        once_free(lock)
            .with_context(|| format!("cannot lock {}: is the member running?", self.0.display()))?;
        Ok(folder)
    }

    pub fn vouch(&self, vouch: Vouch) -> Result<()> {
        let text = if vouch == Vouch::New { VOUCHED_NEW } else { VOUCHED_PRESENT };
        files::write_private(&self.0.join("vouched"), text)
    }

    pub fn vouched(&self) -> Result<Option<Vouch>> {
        let path = self.0.join("vouched");
        let Ok(file) = fs::metadata(&path) else { return Ok(None) };
        let is_recent = file.modified()?.elapsed().is_ok_and(|age| age < PRESENT_VALID_FOR);
        match &*files::read(&path)? {
            VOUCHED_NEW => Ok(Some(Vouch::New)),
            VOUCHED_PRESENT => Ok(is_recent.then_some(Vouch::Present)),
            _ => bail!("{} is of a format that this build does not know: remove it", path.display()),
        }
    }

    pub fn forget_vouch(&self) -> Result<()> {
        unless_absent(fs::remove_file(self.0.join("vouched")))?;
        Ok(File::open(&self.0)?.sync_all()?)
    }

    pub fn files(&self) -> Files {
        Files(self.0.join("member"))
    }

    pub fn begin_copy(&self) -> Result<Files> {
        let copy = Files(self.0.join("member.copy"));
        unless_absent(fs::remove_dir_all(&copy.0))?;
        for folder in [copy.wal(), copy.snapshots()] {
            DirBuilder::new().recursive(true).mode(0o700).create(folder)?;
        }
        Ok(copy)
    }

    /// In one step: a member that seemed to have no log for a moment could mislead another that is starting.
    /// The old files are kept, unless they are an earlier copy.
    pub fn install(&self, copy: Files, replaces_a_copy: bool) -> Result<()> {
        let (own, replaced) = (self.files().0, self.0.join("member.replaced"));
        for folder in [&copy.wal(), &copy.snapshots(), &copy.0] {
            File::open(folder)?.sync_all()?;
        }
        if own.try_exists()? {
            renameat_with(CWD, &copy.0, CWD, &own, RenameFlags::EXCHANGE)?;
            File::open(&self.0)?.sync_all()?;
            if replaces_a_copy {
                fs::remove_dir_all(copy.0)?;
            } else {
                unless_absent(fs::remove_dir_all(&replaced))?;
                fs::rename(copy.0, replaced)?;
            }
        } else {
            fs::rename(copy.0, own)?;
        }
        Ok(File::open(&self.0)?.sync_all()?)
    }
}

impl Files {
    pub fn wal(&self) -> PathBuf {
        self.0.join("wal")
    }

    fn snapshots(&self) -> PathBuf {
        self.0.join("snap")
    }

    pub fn database(&self) -> PathBuf {
        self.snapshots().join("db")
    }

    /// The database that came from a leader with `snapshot` keeps a name of its own until etcd has switched to it.
    pub fn database_since(&self, snapshot: Position) -> PathBuf {
        let received = self.snapshots().join(format!("{:016x}.snap.db", snapshot.index));
        if received.exists() { received } else { self.database() }
    }

    /// The newest undamaged one that is not past `commit`.
    pub fn snapshot(&self, commit: u64) -> Result<Option<SnapshotFile>> {
        let mut found = Vec::new();
        for file in fs::read_dir(self.snapshots())? {
            let path = file?.path();
            if let Some((term, index)) = numbers_in_name(&path, "snap").filter(|&(_, index)| index <= commit)
            {
                found.push(SnapshotFile {
                    position: Position { term, index },
                    contents: fs::read(path)?.into(),
                });
            }
        }
        Ok(found.into_iter().filter(|file| file.tree().is_some()).max_by_key(|file| file.position))
    }

    pub fn save_snapshot(&self, SnapshotFile { position, contents }: &SnapshotFile) -> Result<()> {
        let path: &Path =
            &self.snapshots().join(format!("{:016x}-{:016x}.snap", position.term, position.index));
        fs::write(path, contents)?;
        Ok(File::open(path)?.sync_all()?)
    }
}

fn unless_absent(outcome: io::Result<()>) -> io::Result<()> {
    match outcome {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        outcome => outcome,
    }
}
