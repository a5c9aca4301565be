//! The room that a node's queries have for spills.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use berth_exchange::SpillDisk;
use berth_types::Code;

/// The limit on spills is half of the disk that is free at the start, and at least this much.
const DISK_BYTES_MIN: u64 = 1 << 30;

/// `kept_bytes` says how much of the disk must stay free.
pub(super) fn open(
    directory: PathBuf,
    kept_bytes: impl Fn() -> u64 + Send + Sync + 'static,
) -> berth_types::Result<Arc<SpillDisk>> {
    let free = |directory: &Path| rustix::fs::statvfs(directory).map(|disk| disk.f_bavail * disk.f_frsize);
    let at_start = std::fs::create_dir_all(&directory).and_then(|()| Ok(free(&directory)?));
    let at_start = at_start.map_err(|cause| {
        Code::Unavailable.error(format!("cannot spill to {}: {cause}", directory.display()))
    })?;
    // A disk that does not say fails the write, if anything.
    Ok(SpillDisk::new(directory.clone(), (at_start / 2).max(DISK_BYTES_MIN), move || {
        free(&directory).map_or(u64::MAX, |free| free.saturating_sub(kept_bytes()))
    }))
}
