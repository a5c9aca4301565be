//! Which coordinators have run on an embedded store, and which of those are proved to have ended.
//!
//! A disk can be copied while its coordinator runs, so having the disk proves nothing. Two things do: the run's own last
//! write, and getting the very lock that it held.

use std::fs::{self, File};
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use berth_types::Result;
use serde::{Deserialize, Serialize};

use crate::format::{self, Stored, encode};
use crate::log::Log;
use crate::store::{Transaction, Write};

const KEY: &str = "runs";
const RUNS_MAX: usize = 32;

pub(crate) struct Runs {
    /// The last is this one.
    runs: Vec<Run>,
    _locked: Option<File>,
}

#[derive(Clone, Serialize, Deserialize)]
struct Run {
    /// That of its ballots.
    owner: u64,
    lock: Option<Lock>,
    has_ended: bool,
    /// Its build lists no runs, and so can leave no proof.
    #[serde(default)]
    is_earlier: bool,
}

/// A folder that is open under one kernel. No other gets these numbers until it is closed, and no copy has them.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Lock {
    boot: String,
    device: u64,
    inode: u64,
}

impl Stored for Vec<Run> {
    const FORMAT: u8 = format::NAMED;
}

impl Runs {
    /// Records this run, before it claims a ballot.
    pub async fn begin(log: &Log, folder: &Path, owner: u64) -> Result<Runs> {
        let (locked, lock) = Lock::take(folder).unzip();
        let mut runs: Vec<Run> = log.read_if_any(KEY).await?.unwrap_or_default();
        for run in &mut runs {
            run.has_ended |= lock.is_some() && run.lock == lock;
        }
        let claimer = log.claimed().await?.map(|ballot| ballot.owner);
        let unrecorded = claimer.filter(|&owner| runs.iter().all(|run| run.owner != owner));
        runs.extend(unrecorded.map(|owner| Run { owner, lock: None, has_ended: false, is_earlier: true }));
        while runs.len() > RUNS_MAX {
            runs.remove(usize::from(claimer == Some(runs[0].owner)));
        }
        runs.push(Run { owner, lock, has_ended: false, is_earlier: false });
        save(log, &runs).await?;
        Ok(Runs { runs, _locked: locked })
    }

    pub fn has_ended(&self, owner: u64) -> bool {
        self.runs.iter().any(|run| run.owner == owner && run.has_ended)
    }

    pub fn is_of_earlier_build(&self, owner: u64) -> bool {
        self.runs.iter().any(|run| run.owner == owner && run.is_earlier)
    }

    /// Only once this run can answer nothing more.
    pub async fn end(&self, log: &Log) -> Result<()> {
        let mut runs = self.runs.clone();
        runs.last_mut().expect("this run is there").has_ended = true;
        save(log, &runs).await
    }
}

async fn save(log: &Log, runs: &Vec<Run>) -> Result<()> {
    log.store.transact(Transaction::writing(vec![Write::Put(KEY.into(), encode(runs))])).await.map(drop)
}

impl Lock {
    /// None where folders cannot be locked.
    fn take(folder: &Path) -> Option<(File, Lock)> {
        let boot = fs::read_to_string("/proc/sys/kernel/random/boot_id").ok()?;
        let file = File::open(folder).ok()?;
        file.try_lock().ok()?;
        let found = file.metadata().ok()?;
        Some((file, Lock { boot, device: found.dev(), inode: found.ino() }))
    }
}
