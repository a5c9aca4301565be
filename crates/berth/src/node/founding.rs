//! `berth coordinator --vouch new`: an operator's word that an empty catalog is a new cluster's, and not a lost one.
//!
//! The word comes as a file. A running coordinator takes it into memory, so that no later run or restored disk has it.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Duration;

use anyhow::Result;

use crate::files;

const LOOK_EVERY: Duration = Duration::from_millis(200);

#[derive(Clone, Copy, clap::ValueEnum)]
pub enum Vouch {
    /// The cluster has never had a worker
    New,
}

#[derive(Clone)]
pub struct Word {
    file: PathBuf,
    is_taken: Arc<AtomicBool>,
}

impl Word {
    pub fn in_folder(data_dir: &Path) -> Word {
        Word { file: data_dir.join("new-cluster"), is_taken: Arc::default() }
    }

    pub fn give(&self) -> Result<()> {
        files::write_private(&self.file, "")
    }

    pub fn is_given(&self) -> bool {
        self.take();
        self.is_taken.load(SeqCst)
    }

    /// Now, and for as long as the coordinator runs: an operator may give it after the workers have joined.
    pub fn keep_taking(self) {
        self.take();
        std::thread::spawn(move || {
            loop {
                std::thread::sleep(LOOK_EVERY);
                self.take();
            }
        });
    }

    fn take(&self) {
        if self.file.exists() {
            self.is_taken.store(true, SeqCst);
            let folder = self.file.with_file_name(".");
            let _ = fs::remove_file(&self.file).and_then(|()| File::open(folder)?.sync_all());
        }
    }
}
