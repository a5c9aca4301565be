//! `berth coordinator --vouch new`: an operator's word that an empty catalog is a new cluster's, and not a lost one.
//!
//! The word is a file beside the catalog, so it goes with a lost disk. It is taken back once the cluster has a worker.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::Result;
use berth_catalog::Catalog;

use crate::files;

const LOOK_EVERY: Duration = Duration::from_millis(200);

#[derive(Clone, Copy, clap::ValueEnum)]
pub enum Vouch {
    /// The cluster has never had a worker
    New,
}

#[derive(Clone)]
pub struct Word(PathBuf);

impl Word {
    pub fn in_folder(data_dir: &Path) -> Word {
        Word(data_dir.join("new-cluster"))
    }

    pub fn give(&self) -> Result<()> {
        files::write_private(&self.0, "")
    }

    pub fn is_given(&self) -> bool {
        self.0.exists()
    }

    pub async fn take_back_once_used(self, catalog: Catalog) {
        while catalog.cached().workers.is_empty() {
            tokio::time::sleep(LOOK_EVERY).await;
        }
        let _ = tokio::fs::remove_file(self.0).await;
    }
}
