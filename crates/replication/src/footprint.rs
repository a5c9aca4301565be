//! Measures what the data folder has beside the store: summaries, spills and the catalog's log.

use std::path::Path;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use walkdir::WalkDir;

use crate::{Replicas, folder};

const PAUSE_MIN: Duration = Duration::from_secs(5);
const PAUSE_MAX: Duration = Duration::from_secs(20);
/// It pauses for this many times as long as it has taken.
const REST: u32 = 200;

impl Replicas {
    pub(crate) async fn keep_measuring(&self) {
        loop {
            let (began, directory) = (Instant::now(), self.config.data_dir.clone());
            if let Ok(bytes) = self.on_disk(move |_| bytes_beside_store(&directory)).await {
                self.counters.bytes_beside_store.store(bytes, Relaxed);
            }
            tokio::time::sleep(PAUSE_MIN.max(began.elapsed() * REST).min(PAUSE_MAX)).await;
        }
    }
}

/// A file may go while it looks.
fn bytes_beside_store(directory: &Path) -> u64 {
    let store = directory.join(folder::PACKS);
    let entries = WalkDir::new(directory).into_iter().filter_entry(|entry| entry.path() != store);
    entries
        .filter_map(|entry| entry.ok()?.metadata().ok())
        .filter(|it| it.is_file())
        .map(|file| file.len())
        .sum()
}
