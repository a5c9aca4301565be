//! How far each bucket is sealed, in a few numbers.
//!
//! ```text
//! Change::BeginSeals ─► the head is the next base ─► workers build and copy files ─► Change::PublishSeals
//! ```
//!
//! Neither change makes a new head, so commits go on in between and never have to link again.
//!
//! Invariant: a base was its bucket's newest head when its seal began, and a seal that has begun is never given up.
//! Any coordinator can finish it.

use std::sync::Arc;

use berth_types::{Bucket, Head, Measures, ReplicaKey, Result, Sealed, Seals, TableId};

use crate::change::{conflict, require};
use crate::{SealState, Snapshot};

impl SealState {
    pub fn seals(&self) -> Seals {
        let SealState { generation, base, manifest, next, .. } = *self;
        Seals { generation, base, manifest, next_base: next.map(|next| next.head) }
    }
}

impl Snapshot {
    /// By bucket. It never ends.
    pub fn seal_states(&self, table: TableId) -> impl Iterator<Item = SealState> {
        let stored = self.retained.get(&table).map_or(&[][..], |retained| &retained.seals);
        stored.iter().copied().chain(std::iter::repeat(SealState::default()))
    }

    pub fn seal_state(&self, table: TableId, bucket: Bucket) -> SealState {
        let state = self.retained.get(&table).and_then(|retained| retained.seals.get(bucket as usize));
        state.copied().unwrap_or_default()
    }

    /// Whether those of the table's seals that are [measured](Snapshot::awaits_ranges) are to be sampled too.
    pub fn awaits_samples(&self, table: TableId) -> bool {
        self.summaries(table).iter().any(|summary| summary.redrawn.is_some())
    }

    pub(crate) fn begin_seals(&mut self, table: TableId, buckets: &[Bucket]) -> Result<()> {
        let state = self.visible_table(table).ok_or_else(|| conflict("no such table"))?.clone();
        let seals = Arc::make_mut(
            &mut self.retained.get_mut(&table).map(Arc::make_mut).expect("a live table is retained").seals,
        );
        seals.resize(state.buckets.len(), SealState::default());
        for &bucket in buckets {
            let now = *state.buckets.get(bucket as usize).ok_or_else(|| conflict("no such bucket"))?;
            let seal = &mut seals[bucket as usize];
            require(seal.next.is_none() && now.head != Head::EMPTY, "a bucket is empty, or being sealed")?;
            (seal.next, seal.purges) = (Some(now), std::mem::take(&mut seal.owes_purge));
        }
        Ok(())
    }

    /// Upserts and expiries leave a bucket's counts too high. Those of the base become exact here.
    pub(crate) fn publish_seals(
        &mut self,
        table: TableId,
        sealed: &[(Bucket, Sealed)],
        measures: Option<&Measures>,
    ) -> Result<()> {
        require(self.visible_table(table).is_some(), "no such table")?;
        let was_purging = self.buckets_to_purge(table) > 0;
        let is_awaited = sealed.iter().any(|&(bucket, _)| self.awaits_ranges(ReplicaKey { table, bucket }));
        let retained = self.retained.get_mut(&table).map(Arc::make_mut).expect("a live table is retained");
        let (ranges, samples) = match measures {
            Some(Measures::Sampled { ranges, samples }) => (Some(ranges), Some(samples)),
            Some(Measures::Ranges(ranges)) => (Some(ranges), None),
            None => (None, None),
        };
        if is_awaited {
            match retained.ranges_after_purge.as_mut().zip(ranges) {
                Some((all, ranges)) => all.merge(ranges),
                None => retained.ranges_after_purge = None,
            }
            for (at, summary) in Arc::make_mut(&mut retained.columns).iter_mut().enumerate() {
                summary.redraw(at, samples);
            }
        }
        let state = Arc::make_mut(self.tables.get_mut(&retained.name).expect("it was just found"));
        let seals = Arc::make_mut(&mut retained.seals);
        for &(bucket, Sealed { generation, manifest, rows, bytes }) in sealed {
            let seal = seals.get_mut(bucket as usize).filter(|seal| seal.generation + 1 == generation);
            let Some((Some(counted), seal)) = seal.map(|seal| (seal.next, seal)) else {
                return Err(conflict("a seal has not begun, or is published already"));
            };
            *seal = SealState { generation, base: counted.head, manifest, bytes, next: None, ..*seal };
            let now = &mut state.buckets[bucket as usize];
            now.rows = (now.rows + rows).saturating_sub(counted.rows);
            now.bytes = (now.bytes + bytes).saturating_sub(counted.bytes);
        }
        state.rows = state.buckets.iter().map(|bucket| bucket.rows).sum();
        state.bytes = state.buckets.iter().map(|bucket| bucket.bytes).sum();
        if was_purging && self.buckets_to_purge(table) == 0 {
            let retained = Arc::make_mut(&mut self.retained[&table]);
            (retained.purges, retained.purging_since_s) = (retained.purges + 1, None);
            self.narrow_ranges(table);
        }
        Ok(())
    }
}
