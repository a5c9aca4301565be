//! Frames of format 1, which had no sealed files. These types never change.

use berth_types::{CommitId, Head, ReplicaKey, SegmentId};
use serde::Deserialize;

use super::frame;

#[derive(Deserialize)]
pub(super) struct Listing {
    synced_bytes: u64,
    segments: Vec<Label>,
    links: Vec<(ReplicaKey, Link)>,
}

#[derive(Deserialize)]
struct Label {
    key: ReplicaKey,
    id: u64,
    commit: CommitId,
    length: u32,
}

#[derive(Deserialize)]
struct Link {
    head: Head,
    parent: Head,
    height: u64,
    commit: CommitId,
    compacted: bool,
    segments: Vec<u64>,
}

impl From<Listing> for frame::Listing {
    fn from(Listing { synced_bytes, segments, links }: Listing) -> frame::Listing {
        let label = |Label { key, id, commit, length }| frame::Label {
            key,
            id: SegmentId(id.into()),
            commit,
            length,
        };
        let link = |(key, Link { head, parent, height, commit, compacted, segments })| {
            let segments = segments.into_iter().map(|id| SegmentId(id.into())).collect();
            (key, berth_types::Link { head, parent, height, commit, compacted, segments, manifest: None })
        };
        frame::Listing {
            synced_bytes,
            segments: segments.into_iter().map(label).collect(),
            links: links.into_iter().map(link).collect(),
            candidates: Vec::new(),
        }
    }
}
