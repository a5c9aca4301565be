//! A *marker* is a segment of tombstones that have versions. It outlives the rows that it deleted, so that an upsert
//! which was made before a delete and arrives after it is ignored.
//!
//! ```text
//! upsert a, version 5 ─► delete a, version 7 ─► upsert a, version 6: late ─► upsert a, version 8: a is back
//! ```
//!
//! Invariant: merges and seals keep every marker's rows. A seal makes no new head, so if it dropped some, a replica that
//! has installed it would take an upsert that the others ignore.

use std::sync::Arc;

use arrow::compute::concat_batches;
use berth_types::{Error, Result, SegmentId};
use bytes::Bytes;

use crate::log::files::id_of;
use crate::stored::Segment;
use crate::{Contents, Store};

/// As Arrow. A seal merges no marker past this.
const MARKER_BYTES_MAX: u64 = 16 << 20;

pub(super) fn are_alike(one: &Segment, other: &Segment) -> bool {
    one.shape == other.shape && one.effect == other.effect
}

impl Store {
    /// They are alike.
    pub(super) fn merge_markers(&self, markers: &[Arc<Segment>]) -> Result<Bytes> {
        let mut batches = Vec::new();
        for marker in markers {
            batches.extend(self.checked(marker, marker.batches().collect::<Result<Vec<_>>>())?);
        }
        let Segment { shape, effect, .. } = &*markers[0];
        let rows = concat_batches(&shape.schema(), &batches).map_err(Error::internal)?;
        shape.encode_sorted(rows.columns(), effect.as_deref().cloned())
    }

    /// What a seal lists after its files. One that the seal before has `sealed` is merged again once the later ones
    /// are as large. Each new one comes with its bytes, and is named by them.
    pub(crate) fn seal_markers(
        &self,
        contents: &Contents,
        sealed: &[SegmentId],
    ) -> Result<Vec<(SegmentId, Option<Bytes>)>> {
        let mut rest = contents.traces().map_or(&[][..], |traces| &traces.markers);
        let mut listed = Vec::new();
        while let Some((newest, older)) = rest.split_last() {
            let mut bytes = newest.arrow_bytes;
            let joins = |marker: &&Arc<Segment>| {
                let is_due = !sealed.contains(&marker.label.id) || marker.arrow_bytes <= bytes;
                bytes += marker.arrow_bytes;
                is_due && bytes <= MARKER_BYTES_MAX && are_alike(marker, newest)
            };
            let run;
            (rest, run) = rest.split_at(older.len() - older.iter().rev().take_while(joins).count());
            listed.push(match run {
                [only] if sealed.contains(&only.label.id) => (only.label.id, None),
                _ => self.merge_markers(run).map(|bytes| (id_of(blake3::hash(&bytes)), Some(bytes)))?,
            });
        }
        listed.reverse();
        Ok(listed)
    }
}
