//! Frames of format 1, which had no sealed files. These types never change.

use berth_types::{CommitId, Head, ReplicaKey};
use serde::Deserialize;

#[derive(Deserialize)]
pub(super) struct Listing {
    pub synced_bytes: u64,
    pub segments: Vec<Label>,
    pub links: Vec<(ReplicaKey, Link)>,
}

#[derive(Deserialize)]
pub(super) struct Label {
    pub key: ReplicaKey,
    pub id: u64,
    pub commit: CommitId,
    pub length: u32,
}

#[derive(Deserialize)]
pub(super) struct Link {
    pub head: Head,
    pub parent: Head,
    pub height: u64,
    pub commit: CommitId,
    pub compacted: bool,
    pub segments: Vec<u64>,
}
