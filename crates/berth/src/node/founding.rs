//! `berth coordinator --vouch new`: an operator's word that an empty catalog is a new cluster's, and not a lost one.
//!
//! No disk may have the word, since any disk can be put back. So it is a *lock* on a file, which a small process holds until a
//! coordinator has taken the word into its memory. The file alone says nothing.

use std::fs::{self, File, TryLockError};
use std::os::fd::AsFd;
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::{Arc, Mutex, PoisonError};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};

const LOOK_EVERY: Duration = Duration::from_millis(200);
/// A coordinator that was told, and first starts long after the others, must not begin another cluster.
const VALID_FOR: Duration = Duration::from_secs(600);

#[derive(Clone, Copy, clap::ValueEnum)]
pub enum Vouch {
    /// The cluster has never had a worker
    New,
    /// Run as the process that holds the word, whose file is the standard input
    #[value(hide = true)]
    Hold,
}

#[derive(Clone)]
pub struct Word {
    file: PathBuf,
    is_taken: Arc<Mutex<bool>>,
}

impl Word {
    pub fn in_folder(data_dir: &Path) -> Word {
        Word { file: data_dir.join("new-cluster"), is_taken: Arc::default() }
    }

    pub fn give(&self) -> Result<()> {
        let give = || {
            // It is locked before a coordinator can find it.
            let draft = self.file.with_added_extension(std::process::id().to_string());
            let file = File::create(&draft)?;
            // The coordinator may be another user's, and must open it to see the lock.
            file.set_permissions(fs::Permissions::from_mode(0o644))?;
            file.lock()?;
            fs::rename(draft, &self.file)?;
            let mut holder = Command::new("/proc/self/exe");
            holder.arg0("berth").args(["coordinator", "--vouch", "hold", "--data-dir", "/"]).env_clear();
            holder.current_dir("/").process_group(0);
            holder.stdin(file).stdout(Stdio::null()).stderr(Stdio::null()).spawn().map(drop)
        };
        give().with_context(|| format!("cannot leave the word in {}", self.file.display()))
    }

    pub fn is_given(&self) -> bool {
        let mut is_taken = self.is_taken.lock().unwrap_or_else(PoisonError::into_inner);
        if let Ok(file) = File::open(&self.file) {
            let is_held = matches!(file.try_lock_shared(), Err(TryLockError::WouldBlock));
            *is_taken |= is_held;
            if fs::remove_file(&self.file).is_ok() && !is_held {
                tracing::warn!(
                    "ignored a `--vouch new` that has expired, or that a restored disk has brought back"
                );
            }
        }
        *is_taken
    }

    /// Now, and for as long as the coordinator runs: an operator may give it after the workers have joined.
    pub fn keep_taking(self) {
        self.is_given();
        std::thread::spawn(move || {
            loop {
                std::thread::sleep(LOOK_EVERY);
                self.is_given();
            }
        });
    }
}

/// Returns once the word has been taken, or has expired.
pub fn hold() -> Result<()> {
    let (file, began) = (File::from(std::io::stdin().as_fd().try_clone_to_owned()?), Instant::now());
    while file.metadata()?.nlink() > 0 && began.elapsed() < VALID_FOR {
        std::thread::sleep(LOOK_EVERY);
    }
    Ok(())
}
