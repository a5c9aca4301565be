//! Telling the disk that a member last ran on from an older copy of it.
//!
//! Each start draws a token, and records it both in the data folder and in a file outside. A copy from an
//! earlier run has another token. A copy from the last run has the token, but in a file with another
//! inode and change time, which no copying can preserve. A tool that copies only what differs, as rsync does,
//! leaves that file alone, but gives itself away by setting the other files' times.

use std::fs::{self, DirBuilder};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{DirBuilderExt, MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};

use crate::files;

#[derive(Debug, Clone, Copy, PartialEq, clap::ValueEnum)]
pub enum Trust {
    /// For every member of a new cluster, or of one that was stopped and copied whole
    Disk,
    /// For one lost member, when a majority's disks are gone for good. It votes with an empty disk, for
    /// whoever is left. Commits that had not reached that member are lost
    Empty,
}

#[derive(Debug, Clone, Copy, PartialEq)]
pub enum Disk {
    Vouched(Trust),
    LastRunOn,
    InDoubt,
}

const VOUCHED_DISK: &str = "vouched for\n";
const VOUCHED_EMPTY: &str = "vouched for, empty\n";

pub struct Witness {
    record: PathBuf,
    data_dir: PathBuf,
}

impl Witness {
    pub fn new(record: &Path, data_dir: &Path) -> Witness {
        Witness { record: record.into(), data_dir: data_dir.into() }
    }

    pub fn vouch(&self, trust: Trust) -> Result<()> {
        files::write_private(&self.record, if trust == Trust::Disk { VOUCHED_DISK } else { VOUCHED_EMPTY })
    }

    pub fn examine(&self) -> Result<Disk> {
        if !self.record.try_exists()? {
            return Ok(Disk::InDoubt);
        }
        let is_own_log = self.newest_log().is_some_and(|log| !self.was_copied_over(&log));
        Ok(match &*files::read(&self.record)? {
            VOUCHED_DISK => Disk::Vouched(Trust::Disk),
            VOUCHED_EMPTY => Disk::Vouched(Trust::Empty),
            recorded if is_own_log && self.fingerprint().is_ok_and(|found| found == recorded) => {
                Disk::LastRunOn
            }
            _ => Disk::InDoubt,
        })
    }

    /// A crash in the middle leaves the disk in doubt, which is safe.
    pub fn record_run(&self) -> Result<()> {
        // etcd refuses folders that others can read.
        DirBuilder::new().recursive(true).mode(0o700).create(self.member().join("snap"))?;
        fs::set_permissions(&self.data_dir, fs::Permissions::from_mode(0o700))?;
        files::write_private(&self.token(), &format!("{:016x}", rand::random::<u64>()))?;
        files::write_private(&self.record, &self.fingerprint()?)
    }

    pub fn forget(&self) -> Result<()> {
        files::write_private(&self.record, "in doubt\n")
    }

    /// Keeps the last disk that was replaced, in case it turns out to be the only good one.
    pub fn set_disk_aside(&self) -> Result<()> {
        let unless_absent = |outcome: io::Result<()>| match outcome {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
            outcome => outcome,
        };
        let aside = self.data_dir.join("member.replaced");
        unless_absent(fs::remove_dir_all(&aside))
            .and_then(|()| unless_absent(fs::rename(self.member(), &aside)))
            .with_context(|| format!("cannot move etcd's files to {}", aside.display()))
    }

    fn newest_log(&self) -> Option<PathBuf> {
        let files = fs::read_dir(self.member().join("wal")).ok()?.flatten().map(|file| file.path());
        files.filter(|path| path.extension().is_some_and(|kind| kind == "wal")).max()
    }

    /// A write leaves a file's two times equal. etcd also renames each of these two, but never both at once.
    fn was_copied_over(&self, log: &Path) -> bool {
        let is_backdated =
            |file: fs::Metadata| (file.mtime(), file.mtime_nsec()) < (file.ctime(), file.ctime_nsec());
        [log, &self.member().join("snap/db")].iter().all(|path| fs::metadata(path).is_ok_and(is_backdated))
    }

    fn member(&self) -> PathBuf {
        self.data_dir.join("member")
    }

    fn token(&self) -> PathBuf {
        self.member().join("run")
    }

    fn fingerprint(&self) -> Result<String> {
        let (token, file) = (files::read(&self.token())?, fs::metadata(self.token())?);
        Ok(format!("run {token}, inode {}, changed {}.{:09}\n", file.ino(), file.ctime(), file.ctime_nsec()))
    }
}
