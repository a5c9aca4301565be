//! What a link's segments do to the parts below them, one segment after another.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use berth_types::{Effect, Operation, Result, Violation};
use roaring::RoaringBitmap;

use super::lookup::Lookup;
use crate::contents::{Hits, Part, Traces};
use crate::deleted::{Bitmaps, Deleted};
use crate::keys::NONE;
use crate::stored::Segment;
use crate::{Contents, Store};

/// The contents of a head, on their way from those of its parent.
pub(super) struct Derivation<'a> {
    store: &'a Store,
    /// Oldest first. Of equal rows a tombstone thus deletes the oldest, however the tail has been merged, and all
    /// replicas have the same bitmap for a sealed file. Skew splits rely on that.
    parts: Vec<Part>,
    traces: Traces,
}

impl<'a> Derivation<'a> {
    pub fn new(store: &'a Store, below: &Contents) -> Derivation<'a> {
        Derivation {
            store,
            parts: below.parts_oldest_first(),
            traces: below.traces().cloned().unwrap_or_default(),
        }
    }

    pub fn lookup<'b>(&self, change: &'b Arc<Segment>, effect: &'b Effect) -> Result<Lookup<'b>>
    where
        'a: 'b,
    {
        let sort_by = self.parts.first().map_or(&[][..], |part| &part.segment.shape.sort_by);
        Lookup::new(self.store, change, effect, sort_by)
    }

    /// Whether an insert that was looked up before can have no duplicate, by its zones alone. It reads nothing, so a
    /// large load that has lost a race links again at once.
    pub fn is_known_unique(&self, insert: &Segment) -> bool {
        let Some(zones) = insert.key_zones.get() else { return false };
        self.parts.iter().all(|part @ Part { segment, .. }| {
            let zone_of = |column| {
                let of_key = segment.key_zones.get().into_iter().flatten().find(|(own, _)| *own == column);
                of_key.map_or_else(|| segment.known_zone(column), |(_, zone)| *zone)
            };
            zones.iter().any(|(column, zone)| part.is_sorted_by(*column) && !zone.overlaps(&part.sort_zone))
                || zones.iter().any(|(column, zone)| !zone.overlaps(&zone_of(*column)))
        })
    }

    /// An insert must have no key twice, and none that is live.
    pub fn find_duplicate(&self, insert: &Lookup) -> Result<Option<Violation>> {
        let mut duplicate = insert.repeated_row();
        for part in &self.parts {
            if duplicate.is_none() && insert.may_meet(part) {
                duplicate = self.store.live_matches(part, &insert.matches(&part.segment)?)?.first().copied();
            }
        }
        Ok(duplicate.map(|row| Violation::Duplicate(insert.describe(row))))
    }

    /// For segments that have passed their [check](super::check), in which each tombstone without a key found a row.
    pub fn replay(&mut self, segments: &[Arc<Segment>]) -> Result<()> {
        for segment in segments {
            let strays = segment.rows - self.apply(segment)?;
            // The head stays readable. The replica that lacks the row may be the one that is right.
            if strays > 0 && segment.deletes_by_value() && !segment.has_strays.swap(true, Relaxed) {
                self.store.stray_tombstones.fetch_add(strays, Relaxed);
                tracing::error!(
                    "{strays} deleted rows are not found in {}, so its replicas may differ: check its rows",
                    segment.label.key
                );
            }
        }
        Ok(())
    }

    /// Returns how many of the segment's rows deleted one.
    pub fn apply(&mut self, segment: &Arc<Segment>) -> Result<u64> {
        let Some(effect) = segment.effect.as_deref().filter(|_| segment.deletes_rows()) else {
            self.parts.push(Part::new(segment.clone(), None));
            return Ok(0);
        };
        if segment.is_expiry() {
            return self.store.expire(&mut self.parts, segment, effect.key.columns[0].position).map(|()| 0);
        }
        let (mut targets, mut late) = (Vec::new(), RoaringBitmap::new());
        let (is_upsert, mut has_emptied_any) = (effect.operation == Operation::Upsert, false);
        let has_same_key =
            |marker: &&Arc<Segment>| marker.effect.as_ref().is_some_and(|it| it.key == effect.key);
        let markers = Vec::from_iter(self.traces.markers.iter().filter(|_| is_upsert).filter(has_same_key));
        if !self.parts.is_empty() || !markers.is_empty() {
            let lookup = self.lookup(segment, effect)?;
            // For each distinct key, the row with that key which is next to delete something.
            let mut unspent = Vec::from_iter(0..segment.rows as u32);
            for marker in markers {
                for found in lookup.matches(marker)?.iter().filter(|found| found.is_late) {
                    late.insert(found.row);
                    unspent[found.row as usize] = NONE;
                }
            }
            for part in self.parts.iter_mut().filter(|part| lookup.may_meet(part)) {
                let (mut rows, mut positions, mut bitmaps) = (Vec::new(), Vec::new(), Bitmaps::default());
                for found in lookup.matches(&part.segment)?.iter() {
                    let row = &mut unspent[found.row as usize];
                    if *row == NONE || !self.store.is_live(part, found.position, &mut bitmaps)? {
                        continue;
                    }
                    if found.is_late {
                        late.insert(*row);
                    } else {
                        positions.push(found.position);
                        rows.push(*row);
                    }
                    *row = lookup.next_equal(*row);
                }
                if !rows.is_empty() {
                    let deleted = Arc::make_mut(part.deleted.get_or_insert_default());
                    positions.into_iter().for_each(|position| deleted.insert(position));
                    has_emptied_any |= part.live_rows() == 0;
                    rows.sort_unstable();
                    targets.push((part.segment.label.id, RoaringBitmap::from_iter(rows)));
                }
            }
        }
        self.traces.markers.extend(segment.is_marker().then(|| segment.clone()));
        if is_upsert && late.len() < segment.rows {
            self.parts.push(Part::new(segment.clone(), (!late.is_empty()).then(|| Deleted::from(late))));
        }
        if has_emptied_any {
            self.parts.retain(|part| part.live_rows() > 0);
        }
        let count = targets.iter().map(|(_, rows)| rows.len()).sum();
        self.traces.hits.extend((count > 0).then(|| Arc::new(Hits::new(segment.label.id, targets))));
        Ok(count)
    }

    pub fn finish(self) -> Contents {
        Contents::derived(self.parts, self.traces, &self.store.derived)
    }
}
