//! Writes again the tombstones that 0.2.0 has merged without [making them alike](made_alike), so that their rows stay
//! deleted if a worker goes back to it.
//!
//! A segment keeps its id and its meaning, as after a repair. Of two copies in the packs, a start takes the later.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use berth_types::Result;

use crate::digests::{digest_columns, made_alike};
use crate::log::frame::Label;
use crate::stored::Segment;
use crate::{Arrival, Purpose, Store};

impl Store {
    /// Nothing else may run yet.
    pub(crate) fn make_tombstones_alike(&self) {
        let replicas = self.replicas.read();
        let segments = replicas.values().flat_map(|replica| replica.segments.values());
        let digested =
            Vec::from_iter(segments.filter(|it| it.is_sound() && digest_columns(it).is_some()).cloned());
        drop(replicas);
        for segment in &digested {
            if let Err(error) = self.make_alike(segment) {
                tracing::warn!(%error, "cannot mend the deleted rows of {}", segment.label.key);
            }
        }
        self.derive_at_start();
    }

    fn make_alike(&self, segment: &Arc<Segment>) -> Result<()> {
        let stored = self.whole_columns(segment, &Vec::from_iter(0..segment.shape.kinds.len()))?;
        let alike = made_alike(&stored)?;
        if alike == stored {
            return Ok(());
        }
        let bytes = segment.shape.encode_sorted(&alike, segment.effect.as_deref().cloned())?;
        let Label { key, id, commit, .. } = segment.label;
        // Only a damaged one is replaced.
        segment.damaged.store(true, Relaxed);
        let added = self.add(Purpose::Replace, vec![Arrival { key, id, commit, bytes }], Vec::new());
        segment.damaged.store(false, Relaxed);
        added.and_then(|()| self.sync())
    }
}
