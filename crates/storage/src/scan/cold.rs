//! Reads a row group that lacks some wanted column in the cache, by late materialisation.
//!
//! A column is decoded only when its turn comes and rows are still left, so a row group in which nothing passes the
//! first check costs one column, or none if a Bloom filter of that column is cached.

use std::sync::Arc;

use berth_types::Result;

use super::{Filter, Visit};
use crate::batches::Batches;
use crate::bloom::Bloom;
use crate::search::guess;
use crate::select::Selection;
use crate::stored::Segment;
use crate::stored::cache::{Cache, Columns};

/// One visit to such a row group.
struct Cold<'a> {
    cache: &'a Cache,
    segment: &'a Segment,
    index: usize,
    visit: Visit<'a>,
}

impl Filter {
    /// Hold no row group's columns meanwhile.
    pub(super) fn read_cold(
        &mut self,
        cache: &Cache,
        segment: &Arc<Segment>,
        index: usize,
        batches: &mut Batches,
    ) -> Result<()> {
        let group = &segment.groups[index];
        let visit = Visit { group, columns: group.slots.lock(), rows: Selection::of(0..group.rows) };
        let mut cold = Cold { cache, segment, index, visit };
        if self.is_ruled_out_by_bloom(&cold.visit) {
            return Ok(());
        }
        let lacked_keys = self.select(&mut cold)?;
        if cold.visit.rows.len() > 0 {
            batches.columns().try_for_each(|column| cold.load(column, false))?;
            batches.push(&cold.visit.columns, cold.visit.rows.rows(&self.picks));
        }

        let has_room = cache.has_room(cold.visit.columns.own_bytes());
        // While the cache has room, the column itself is better: it also serves the lookups that find something.
        let bloom =
            lacked_keys.filter(|_| !has_room).and_then(|column| new_bloom(&cold.visit.columns, column));
        let decoded = cold.visit.columns.into_own();
        match bloom {
            Some((column, bloom)) => cache.insert_bloom(segment, index, column, bloom),
            // Commits make such small segments, and dashboards want the newest rows most.
            None if has_room || segment.is_packed() || cache.admits_when_full() => {
                cache.insert(segment, index, decoded)
            }
            None => {}
        }
        Ok(())
    }

    fn is_ruled_out_by_bloom(&self, Visit { group, columns, .. }: &Visit) -> bool {
        self.checks.iter().any(|check| {
            let (Some(bloom), Some(keys)) = (columns.bloom(check.column), check.few_keys()) else {
                return false;
            };
            let is_absent = !keys.iter().any(|key| bloom.may_hold(*key));
            is_absent.then(|| group.slots.touch_blooms()).is_some()
        })
    }

    /// Narrows the visit's rows. If a search for a few keys left none, returns its column.
    fn select(&mut self, cold: &mut Cold) -> Result<Option<usize>> {
        let group = cold.visit.group;
        self.begin_window();
        let searched = self.search.map(|(column, _)| column);
        let cutoff = self.cutoff.iter().map(|(column, _)| *column);
        let dealt_by = self.dealer.iter().flat_map(|dealer| dealer.columns());
        searched.into_iter().chain(cutoff).chain(dealt_by).try_for_each(|column| cold.load(column, false))?;
        if let Some((_, zone)) = &self.search {
            cold.visit.rows = Selection::of(guess(group.rows, &group.sort_zone, zone));
        }
        self.narrow(&mut cold.visit);
        for check in &mut self.checks {
            if cold.visit.rows.len() == 0 {
                break;
            }
            cold.load(check.column, check.reads_fingerprints())?;
            let Visit { columns, rows, .. } = &mut cold.visit;
            check.apply(columns.get(check.column), &group.columns[check.column].0, rows, &mut self.picks);
            if rows.len() == 0 && check.few_keys().is_some() {
                return Ok(Some(check.column));
            }
        }
        Ok(None)
    }
}

impl Cold<'_> {
    fn load(&mut self, column: usize, with_fingerprints: bool) -> Result<()> {
        let Visit { group, columns, .. } = &mut self.visit;
        group.slots.touch(column);
        if columns.find(column).is_none() {
            columns.add(column, self.cache.miss(self.segment, self.index, column)?);
        }
        if with_fingerprints {
            columns.add_fingerprints(column);
        }
        Ok(())
    }
}

fn new_bloom(columns: &Columns, column: usize) -> Option<(usize, Bloom)> {
    columns
        .bloom(column)
        .is_none()
        .then(|| Bloom::of(columns.get(column)))
        .flatten()
        .map(|bloom| (column, bloom))
}
