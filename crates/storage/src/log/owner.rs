//! Whose a pack is, which its first two frames say.
//!
//! Both are empty, and carry one word each in the place of [`Listing::synced_bytes`]. That counts only in a pack's last
//! frame, and only for the segments before it, so builds that know nothing of owners read such a pack as any other. In
//! their own packs the first word is zero.

use std::io;
use std::path::Path;

use berth_types::{ClusterId, hash};

use super::frame::{self, Listing};
use super::{Log, Pack};

/// A worker of a cluster.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Owner {
    pub cluster: ClusterId,
    name_hash: u64,
}

impl Owner {
    pub fn new(cluster: ClusterId, name: &str) -> Owner {
        Owner { cluster, name_hash: hash::bytes(name.as_bytes()) }
    }

    /// Those that the packs in `directory` name, each once. It changes nothing.
    pub fn all_in(directory: &Path) -> io::Result<Vec<Owner>> {
        if !directory.try_exists()? {
            return Ok(Vec::new());
        }
        let mut owners = Vec::new();
        for pack in Log::view(directory)?.packs() {
            owners.extend(Owner::of(&pack)?);
        }
        owners.sort_unstable();
        owners.dedup();
        Ok(owners)
    }

    pub(crate) fn of(pack: &Pack) -> io::Result<Option<Owner>> {
        let Some(first) = frame::read(pack, 0)?.filter(|first| first.listing.synced_bytes != 0) else {
            return Ok(None);
        };
        let (cluster, second) = (ClusterId(first.listing.synced_bytes), frame::read(pack, first.end())?);
        Ok(second.map(|second| Owner { cluster, name_hash: second.listing.synced_bytes }))
    }
}

/// What a pack begins with.
pub(super) fn first_frames(pack: &Pack, owner: Option<&Owner>) -> Vec<u8> {
    let mut bytes = Vec::new();
    for synced_bytes in owner.map_or(vec![0], |owner| vec![owner.cluster.0, owner.name_hash]) {
        let listing = Listing { synced_bytes, ..Listing::default() };
        bytes.extend(frame::encode(pack, bytes.len() as u64, &listing, &[]).0);
    }
    bytes
}
