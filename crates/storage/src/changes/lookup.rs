//! Finds a change's keys in one target.
//!
//! The index is the data itself. A keyed table's segments are sorted by their key, so a lookup is a semi-join, which
//! narrows its rows as a scan does and reads only the pages of those that are left:
//!
//! ```text
//! files ─► row groups ─► runs of rows ─► rows whose value in one key column ─► their keys, looked up
//! zones    zones         fences          is among the change's                 in the change's hash table
//! ```
//!
//! So a key costs a few pages of one row group, however old it is, and no memory grows with the table.
//!
//! What is found depends on the two segments alone, and is cached. A commit that links again on a newer head, or
//! a head that is derived again after a merge, looks only in the targets that are new to it.

use std::cell::OnceCell;
use std::cmp::Reverse;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray};
use arrow::compute::concat;
use berth_types::{
    Column, ColumnType, Effect, Error, Key, KeyColumn, KeySet, Operation, Result, text_hashes,
};

use crate::Store;
use crate::check::Passes;
use crate::digests::{digest_columns, digests};
use crate::gate::Pass;
use crate::key_cache::{Cached, Match, Name};
use crate::keys::{Comparison, Keys, Probe};
use crate::segment::GROUP_BYTES_MAX;
use crate::segment::directory::Directory;
use crate::select::{Rows, Selection};
use crate::stored::Segment;
use crate::stored::picking::Picking;
use crate::zone::Zone;

/// Of a whole row's columns, only so many are checked against zones, and only so many narrow a row group's rows.
const PRUNING_COLUMNS_MAX: usize = 4;
/// To hash so few rows costs less than to narrow them further.
const FEW_ROWS: usize = 32;
/// Well under a page.
const DENSE_ROWS_PER_KEY: usize = 128;
/// The zone of text says little of how many values there are, so it counts as that of a column with this many.
const TEXT_WIDTH: u128 = 1 << 10;
/// About what a row takes in the hash table, and as its ranks.
const PROBE_ROW_BYTES: u64 = 64;

/// One change, as it is looked for in one target after another. A thread has one at a time.
pub(super) struct Lookup<'a> {
    store: &'a Store,
    change: &'a Arc<Segment>,
    key: &'a Key,
    pub probe: Arc<Probe>,
    /// The same rows by their [digests](crate::digests) alone.
    digested: OnceCell<Result<Probe>>,
    /// The key columns that have an order and no NULL, those that segments are sorted by first.
    ranked: Vec<Ranked>,
    /// The distinct rows, in the order of the first of those.
    rows: Vec<u32>,
    _pass: Option<Pass<'a>>,
}

struct Ranked {
    /// Among the key's columns, and among the table's.
    index: usize,
    position: usize,
    ranks: Vec<i128>,
    zone: Zone,
    /// None if no value fits 64 bits.
    values: OnceCell<Option<Arc<KeySet>>>,
}

impl<'a> Lookup<'a> {
    /// `sort_by` is that of the targets.
    pub fn new(
        store: &'a Store,
        change: &'a Arc<Segment>,
        Effect { key, .. }: &'a Effect,
        sort_by: &[usize],
    ) -> Result<Lookup<'a>> {
        let text_bytes = if has_text(change, key) { change.arrow_bytes } else { 0 };
        let _pass = store.probe_gate.pass(change.rows * PROBE_ROW_BYTES + 2 * text_bytes);
        let name = Name::Probe { change: change.serial };
        let probe = match store.key_cache.get(&name) {
            Some(Cached::Probe(probe)) => probe,
            _ => {
                let columns = store.whole_columns(change, &key_columns(change, key))?;
                let probe = Arc::new(Probe::new(Keys::new(key, columns)?)?);
                store.key_cache.insert(name, Cached::Probe(probe.clone()));
                probe
            }
        };
        let ranked = key.columns.iter().enumerate().filter_map(|(index, &KeyColumn { position, .. })| {
            let ranks = probe.ranks(index)?;
            let zone = Zone { least: *ranks.iter().min()?, greatest: *ranks.iter().max()? };
            Some(Ranked { index, position, ranks, zone, values: OnceCell::new() })
        });
        let mut ranked = Vec::from_iter(ranked);
        ranked
            .sort_by_key(|ranked| sort_by.iter().position(|it| *it == ranked.position).unwrap_or(usize::MAX));
        let mut rows = probe.distinct.clone();
        if let Some(first) = ranked.first() {
            rows.sort_unstable_by_key(|row| first.ranks[*row as usize]);
        }
        Ok(Lookup { store, change, key, probe, digested: OnceCell::new(), ranked, rows, _pass })
    }

    /// With the target's deleted rows. The target may be tombstones too.
    pub fn matches(&self, target: &Arc<Segment>) -> Result<Arc<[Match]>> {
        if digest_columns(target).is_none() && !self.may_be_in(target, |column| target.known_zone(column)) {
            return Ok(Arc::default());
        }
        let name = Name::Matches { change: self.change.serial, target: target.serial };
        if let Some(Cached::Matches(matches)) = self.store.key_cache.get(&name) {
            return Ok(matches);
        }
        let matches: Arc<[Match]> = self.store.checked(target, self.search(target))?.into();
        self.store.key_cache.insert(name, Cached::Matches(matches.clone()));
        Ok(matches)
    }

    fn search(&self, target: &Arc<Segment>) -> Result<Vec<Match>> {
        let mut matches = Vec::new();
        if let Some(columns) = digest_columns(target) {
            let digests = self.store.whole_columns(target, &columns)?;
            self.compare(self.digested()?, digests, |row| row, &mut matches)?;
            return Ok(matches);
        }
        for (index, group) in target.groups()?.iter().enumerate() {
            if self.is_sorted_alike(target) && self.within(group.sort_zone).is_empty() {
                continue;
            }
            let mut picking = Picking::new(target, index)?;
            if !self.may_be_in(target, |column| picking.directory.chunks[column].zone) {
                continue;
            }
            let text_bytes = match target.may_be_overlong(group) {
                _ if !has_text(target, self.key) => 0,
                true => target.arrow_bytes,
                false => GROUP_BYTES_MAX.min(target.arrow_bytes * group.rows as u64 / target.rows),
            };
            // Its pages, decoded and gathered.
            let _pass = self.store.search_gate.pass(3 * text_bytes);
            let mut picks = Vec::new();
            let rows = self.narrow(target, index, &mut picking, &mut picks)?;
            let rows = rows.rows(&picks);
            if rows.len() == 0 {
                continue;
            }
            let column = |KeyColumn { position, missing }: &KeyColumn| match column_of(target, *position) {
                Some(column) => picking.gather(column, &rows),
                None => {
                    let own = column_of(self.change, *position).expect("a change has its own key");
                    Column { missing: missing.clone(), ..Column::new("", self.change.shape.kinds[own]) }
                        .conform(None, rows.len())
                }
            };
            let columns = self.key.all_columns().map(column).collect::<Result<Vec<_>>>()?;
            let (probe, columns) = match digest_columns(self.change) {
                Some(_) => (self.digested()?, digests(&columns)?),
                None => (&*self.probe, columns),
            };
            self.compare(probe, columns, |found| group.first_row + rows.nth(found), &mut matches)?;
        }
        Ok(matches)
    }

    /// `columns` are the keys of some of a target's rows, and `position_of` says which those are.
    fn compare(
        &self,
        probe: &Probe,
        columns: Vec<ArrayRef>,
        position_of: impl Fn(usize) -> usize,
        matches: &mut Vec<Match>,
    ) -> Result<()> {
        let keys = Keys::new(self.key, columns)?;
        let comparison = Comparison::new(&probe.keys, &keys)?;
        matches.extend((0..).zip(&keys.hashes).filter_map(|(found, hash)| {
            let row = probe.find(*hash, |row| comparison.is_equal(row, found))?;
            let position = position_of(found as usize) as u32;
            Some(Match { row, position, is_late: comparison.is_older(row, found) })
        }));
        Ok(())
    }

    fn digested(&self) -> Result<&Probe> {
        let probe = || match self.probe.keys.columns.split_at(self.key.columns.len()) {
            (whole, []) => Probe::new(Keys::new(self.key, digests(whole)?)?),
            (_, digests) => Probe::new(Keys::new(self.key, digests.to_vec())?),
        };
        self.digested.get_or_init(probe).as_ref().map_err(Error::clone)
    }

    /// Whether the first ranked column is the one that `target` is sorted by.
    fn is_sorted_alike(&self, target: &Segment) -> bool {
        self.ranked.first().is_some_and(|first| target.shape.sort_by.first() == Some(&first.position))
    }

    /// The distinct rows that lie in this zone of the first ranked column.
    fn within(&self, zone: Zone) -> &[u32] {
        let ranks = &self.ranked[0].ranks;
        let rows = &self.rows[self.rows.partition_point(|row| ranks[*row as usize] < zone.least)..];
        &rows[..rows.partition_point(|row| ranks[*row as usize] <= zone.greatest)]
    }

    /// Whether some key lies in all the zones of some of `target`'s rows, which `zone_of` gives by its columns.
    fn may_be_in(&self, target: &Segment, zone_of: impl Fn(usize) -> Zone) -> bool {
        let (mut rows, mut limits) = (&self.rows[..], Vec::new());
        for (turn, ranked) in self.ranked.iter().enumerate().take(PRUNING_COLUMNS_MAX) {
            match column_of(target, ranked.position).map(&zone_of) {
                Some(zone) if !zone.overlaps(&ranked.zone) => return false,
                Some(zone) if turn == 0 => rows = self.within(zone),
                Some(zone) if !zone.covers(&ranked.zone) => limits.push((&ranked.ranks, zone)),
                _ => {}
            }
        }
        rows.iter().any(|row| limits.iter().all(|(ranks, zone)| zone.holds(ranks[*row as usize])))
    }

    /// The rows of a row group that may have one of the keys.
    fn narrow(
        &self,
        target: &Segment,
        group: usize,
        picking: &mut Picking,
        picks: &mut Vec<u32>,
    ) -> Result<Selection> {
        let mut rows = self.fenced(target, group, &picking.directory, picks);
        let columns = self.ranked.iter().filter_map(|ranked| {
            let column = column_of(target, ranked.position)?;
            let Zone { least, greatest } = picking.directory.chunks[column].zone;
            match target.shape.kinds[column] {
                ColumnType::Text => Some((ranked, column, TEXT_WIDTH)),
                ColumnType::Decimal { precision: 19.., .. } => None,
                _ => (least < greatest).then(|| (ranked, column, greatest.abs_diff(least))),
            }
        });
        // The column that has the most values is likely to leave the fewest rows.
        let mut columns = Vec::from_iter(columns);
        columns.sort_by_key(|(.., width)| Reverse(*width));
        for (ranked, column, _) in columns.into_iter().take(PRUNING_COLUMNS_MAX) {
            let Some(values) = self.values(ranked).filter(|_| rows.len() > FEW_ROWS) else { continue };
            let decoded = picking.decode(column, &rows.rows(picks))?;
            decoded.add_fingerprints();
            Passes::Among(values.clone()).keep(decoded, &mut rows, picks);
            rows.list(picks);
        }
        Ok(rows)
    }

    fn fenced(
        &self,
        target: &Segment,
        group: usize,
        directory: &Directory,
        picks: &mut Vec<u32>,
    ) -> Selection {
        let (group, mut runs) = (target.group(group), Vec::<std::ops::Range<usize>>::new());
        if !self.is_sorted_alike(target) {
            return Selection::of(0..group.rows);
        }
        let Ranked { position, ranks, .. } = &self.ranked[0];
        let rows = self.within(group.sort_zone);
        // So many keys leave no page out between them, and count as one range.
        let keys_in_a_range = if rows.len() * DENSE_ROWS_PER_KEY > group.rows { rows.len() } else { 1 };
        for some in rows.chunks(keys_in_a_range.max(1)) {
            let zone =
                Zone { least: ranks[some[0] as usize], greatest: ranks[some[some.len() - 1] as usize] };
            let run = directory.fences.around(target.shape.kinds[*position], &zone, group.rows);
            match runs.last_mut() {
                Some(last) if run.start <= last.end => last.end = run.end,
                _ => runs.push(run),
            }
        }
        match &runs[..] {
            [] => Selection::of(0..0),
            [only] => Selection::of(only.clone()),
            [first, .., last] => Selection::picked(first.start..last.end, picks, |picks| {
                picks.extend(runs.iter().flat_map(|run| run.start as u32..run.end as u32))
            }),
        }
    }

    fn values<'b>(&self, Ranked { index, ranks, values, .. }: &'b Ranked) -> Option<&'b Arc<KeySet>> {
        let set = || match self.probe.keys.columns[*index].as_string_view_opt() {
            Some(text) => KeySet::of_texts(text_hashes(text)),
            None => KeySet::of(&Vec::from_iter(ranks.iter().filter_map(|rank| i64::try_from(*rank).ok()))),
        };
        values.get_or_init(|| set().map(Arc::new)).as_ref()
    }
}

fn has_text(segment: &Segment, key: &Key) -> bool {
    let mut columns = key.positions().filter_map(|position| column_of(segment, position));
    columns.any(|column| segment.shape.kinds[column] == ColumnType::Text)
}

/// Which of a segment's columns is the table's at `position`. None if the table gained that column later.
pub(super) fn column_of(segment: &Segment, position: usize) -> Option<usize> {
    match segment.effect.as_deref() {
        Some(Effect { operation: Operation::Delete, key }) => key.positions().position(|own| own == position),
        _ => (position < segment.shape.kinds.len()).then_some(position),
    }
}

/// The columns by which a change names its rows.
pub(super) fn key_columns(change: &Segment, key: &Key) -> Vec<usize> {
    let own = |position| column_of(change, position).expect("a change has its own key");
    key.positions().map(own).chain(digest_columns(change).into_iter().flatten()).collect()
}

impl Store {
    pub(super) fn whole_columns(&self, segment: &Arc<Segment>, columns: &[usize]) -> Result<Vec<ArrayRef>> {
        let read = |group| {
            let (mut picking, rows) =
                (Picking::new(segment, group)?, Rows::Run(0..segment.group(group).rows));
            columns.iter().map(|column| picking.gather(*column, &rows)).collect::<Result<Vec<_>>>()
        };
        let groups = (0..segment.group_count as usize).map(read).collect::<Result<Vec<_>>>();
        let groups = self.checked(segment, groups)?;
        let whole =
            |column: usize| concat(&Vec::from_iter(groups.iter().map(|group| &*group[column] as &dyn Array)));
        (0..columns.len()).map(|column: usize| whole(column).map_err(Error::internal)).collect()
    }

    /// A segment that could not be read is set aside for repair.
    pub(crate) fn checked<T>(&self, segment: &Segment, read: Result<T>) -> Result<T> {
        read.inspect_err(|error| self.quarantine(segment, error))
    }
}
