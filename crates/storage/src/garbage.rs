//! Whether [`Store::reclaim`] is worth its while. It visits every segment, and under a feed mostly finds nothing to do.

use std::sync::atomic::Ordering::{Relaxed, SeqCst};

use crate::Store;
use crate::log::Pack;

/// So much may have been written or collected since the last, unless that is half of the packs.
const UNRECLAIMED_BYTES_MAX: u64 = 64 << 20;
/// With less room than for so many packs, each byte counts.
const ROOM_PACKS_MIN: u64 = 8;

impl Store {
    /// Whether it would delete no sealed file, mend nothing, and free little. It visits no replica.
    pub fn may_put_off_reclaiming(&self) -> bool {
        let written = self.written_bytes().saturating_sub(self.seal_room.written_bytes.load(Relaxed));
        let collected = self.seal_room.collected_bytes.load(Relaxed);
        let needs_care = |pack: &Pack| {
            pack.is_tainted()
                || pack.is_set_aside()
                || pack.is_swept.load(SeqCst)
                || pack.has_rotted.load(SeqCst)
                || pack.is_unlinked()
        };
        written.max(collected) < UNRECLAIMED_BYTES_MAX.min(self.log.bytes() / 2)
            && self.log.free_bytes() >= ROOM_PACKS_MIN * self.log.largest_pack_bytes(0)
            && self.log.files.doomed().is_empty()
            && self.log.check_directory().is_ok()
            && !self.log.packs().iter().any(|pack| needs_care(pack))
    }
}
