//! Finds a change's keys in one target.
//!
//! The index is the data itself: a keyed table's segments are sorted by their key, and each row group has zones. So a key
//! costs the key columns of the row groups whose zones hold it, which is usually one, however old the key is. Those
//! columns are hashed and cached, which makes the keys that keep changing cheap.
//!
//! What is found depends on the two segments alone, and is cached too. A commit that links again on a newer head, or
//! a head that is derived again after a merge, looks only in the targets that are new to it.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef};
use arrow::compute::concat;
use berth_types::{Column, Effect, Error, Key, KeyColumn, Operation, Result};

use crate::Store;
use crate::key_cache::{Cached, Match, Name};
use crate::keys::{Comparison, Keys, Probe};
use crate::stored::Segment;
use crate::zone::Zone;

/// Of a whole row's columns, only so many are checked against zones.
const PRUNING_COLUMNS_MAX: usize = 4;

/// One change, as it is looked for in one target after another.
pub(super) struct Lookup<'a> {
    store: &'a Store,
    change: &'a Arc<Segment>,
    key: Arc<Key>,
    pub probe: Arc<Probe>,
    /// The key columns that zones are checked for. The first is the one that segments are sorted by, if any is.
    ranked: Vec<Ranked>,
    /// The distinct rows, in the order of the first of those.
    rows: Vec<u32>,
}

struct Ranked {
    position: usize,
    ranks: Vec<i128>,
    zone: Zone,
}

impl<'a> Lookup<'a> {
    /// `sort_by` is that of the targets.
    pub fn new(
        store: &'a Store,
        change: &'a Arc<Segment>,
        effect: &Effect,
        sort_by: &[usize],
    ) -> Result<Lookup<'a>> {
        let name = Name::Probe { change: change.serial };
        let probe = match store.key_cache.get(&name) {
            Some(Cached::Probe(probe)) => probe,
            _ => {
                let columns = effect.key.positions().map(|position| {
                    store.whole_column(change, column_of(change, position).expect("a change has its own key"))
                });
                let probe = Arc::new(Probe::new(&effect.key, columns.collect::<Result<_>>()?)?);
                store.key_cache.insert(name, Cached::Probe(probe.clone()));
                probe
            }
        };
        let mut columns = Vec::from_iter(effect.key.columns.iter().map(|column| column.position).enumerate());
        columns
            .sort_by_key(|(_, position)| sort_by.iter().position(|it| it == position).unwrap_or(usize::MAX));
        let ranked = columns.into_iter().filter_map(|(column, position)| {
            let ranks = probe.ranks(column)?;
            let zone = Zone { least: *ranks.iter().min()?, greatest: *ranks.iter().max()? };
            Some(Ranked { position, ranks, zone })
        });
        let ranked = Vec::from_iter(ranked.take(PRUNING_COLUMNS_MAX));
        let mut rows = probe.distinct.clone();
        if let Some(first) = ranked.first() {
            rows.sort_unstable_by_key(|row| first.ranks[*row as usize]);
        }
        Ok(Lookup { store, change, key: Arc::new(effect.key.clone()), probe, ranked, rows })
    }

    /// With the target's deleted rows. The target may be tombstones too.
    pub fn matches(&self, target: &Arc<Segment>) -> Result<Arc<[Match]>> {
        let is_outside = |ranked: &Ranked| {
            column_of(target, ranked.position)
                .is_some_and(|column| !target.known_zone(column).overlaps(&ranked.zone))
        };
        if self.within(target, target.sort_zone()).is_empty() || self.ranked.iter().any(is_outside) {
            return Ok(Arc::default());
        }
        let name = Name::Matches { change: self.change.serial, target: target.serial };
        if let Some(Cached::Matches(matches)) = self.store.key_cache.get(&name) {
            return Ok(matches);
        }
        let (mut matches, mut has_read) = (Vec::new(), false);
        for (index, group) in self.store.checked(target, target.groups())?.iter().enumerate() {
            let rows = self.candidates(target, index)?;
            if !rows.is_empty() {
                has_read = true;
                let keys = self.group_keys(target, index)?;
                let comparison = Comparison::new(&self.probe.keys, &keys)?;
                for row in rows {
                    let found = keys.candidates(self.probe.hashes[row as usize]);
                    matches.extend(found.filter(|found| comparison.is_equal(row, *found)).map(|found| {
                        Match {
                            row,
                            position: group.first_row as u32 + found,
                            is_late: comparison.is_older(row, found),
                        }
                    }));
                }
            }
        }
        let matches: Arc<[Match]> = matches.into();
        if has_read {
            self.store.key_cache.insert(name, Cached::Matches(matches.clone()));
        }
        Ok(matches)
    }

    /// The rows that may be in a part of `target` whose first sort column has this zone.
    fn within(&self, target: &Arc<Segment>, sort_zone: Zone) -> &[u32] {
        let is_sorted_by = |first: &&Ranked| target.shape.sort_by.first() == Some(&first.position);
        let Some(Ranked { ranks, .. }) = self.ranked.first().filter(is_sorted_by) else { return &self.rows };
        let start = self.rows.partition_point(|row| ranks[*row as usize] < sort_zone.least);
        let rows = &self.rows[start..];
        &rows[..rows.partition_point(|row| ranks[*row as usize] <= sort_zone.greatest)]
    }

    /// The rows that all the zones of a row group hold.
    fn candidates(&self, target: &Arc<Segment>, group: usize) -> Result<Vec<u32>> {
        let rows = self.within(target, target.group(group).sort_zone);
        if rows.is_empty() {
            return Ok(Vec::new());
        }
        let (directory, mut limits) = (self.store.checked(target, target.directory(group))?, Vec::new());
        for ranked in &self.ranked {
            let Some(column) = column_of(target, ranked.position) else { continue };
            let zone = directory.chunks[column].zone;
            if !zone.overlaps(&ranked.zone) {
                return Ok(Vec::new());
            }
            limits.extend((!zone.covers(&ranked.zone)).then_some((&ranked.ranks, zone)));
        }
        let is_held = |row: &&u32| {
            limits.iter().all(|(ranks, zone)| (zone.least..=zone.greatest).contains(&ranks[**row as usize]))
        };
        Ok(rows.iter().filter(is_held).copied().collect())
    }

    fn group_keys(&self, target: &Arc<Segment>, group: usize) -> Result<Arc<Keys>> {
        let name = Name::Group { target: target.serial, group, key: self.key.clone() };
        if let Some(Cached::Group(keys)) = self.store.key_cache.get(&name) {
            return Ok(keys);
        }
        let stored = Vec::from_iter(self.key.positions().filter_map(|position| column_of(target, position)));
        let mut stored = self.store.checked(target, target.read_columns(group, &stored))?.into_iter();
        let column = |KeyColumn { position, missing }: &KeyColumn| {
            if column_of(target, *position).is_some() {
                return Ok(stored.next().expect("it was read"));
            }
            let kind =
                self.change.shape.kinds[column_of(self.change, *position).expect("it has its own key")];
            Column { missing: missing.clone(), ..Column::new("", kind) }
                .conform(None, target.group(group).rows)
        };
        let keys =
            Arc::new(Keys::new(&self.key, self.key.all_columns().map(column).collect::<Result<_>>()?)?.0);
        self.store.key_cache.insert(name, Cached::Group(keys.clone()));
        Ok(keys)
    }
}

/// Which of a segment's columns is the table's at `position`. None if the table gained that column later.
pub(super) fn column_of(segment: &Segment, position: usize) -> Option<usize> {
    match segment.effect.as_deref() {
        Some(Effect { operation: Operation::Delete, key }) => key.positions().position(|own| own == position),
        _ => (position < segment.shape.kinds.len()).then_some(position),
    }
}

impl Store {
    pub(super) fn whole_column(&self, segment: &Arc<Segment>, column: usize) -> Result<ArrayRef> {
        let read = |group| Ok(self.checked(segment, segment.read_columns(group, &[column]))?.remove(0));
        let groups = (0..segment.group_count as usize).map(read).collect::<Result<Vec<_>>>()?;
        concat(&Vec::from_iter(groups.iter().map(|values| values as &dyn Array))).map_err(Error::internal)
    }

    /// A segment that could not be read is set aside for repair.
    pub(super) fn checked<T>(&self, segment: &Segment, read: Result<T>) -> Result<T> {
        read.inspect_err(|error| self.quarantine(segment, error))
    }
}
