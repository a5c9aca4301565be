//! Finds a change's keys in one target.
//!
//! A keyed table's segments are sorted by their key, so a lookup is a semi-join, which narrows its rows
//! as a scan does and reads only the pages of those that are left:
//!
//! ```text
//! files ─► row groups ─► runs of rows ─► rows whose value in one key column ─► their keys, looked up
//! zones    zones         fences          is among the change's                 in the change's hash table
//! ```
//!
//! The last two steps are [bisections](super::seek) if there are few keys, which are numbers, and the rows are sorted by them.
//!
//! So a key costs a few pages of one row group, however old it is, and no memory grows with the table. Random keys lie in
//! the zones of every file. Files that are often searched in vain get an index, which [rules most out](super::indexed).
//!
//! What is found depends on the two segments alone, and is cached. A commit that links again on a newer head, or
//! a head that is derived again after a merge, looks only in the targets that are new to it.

use std::cell::{OnceCell, RefCell};
use std::cmp::Reverse;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use arrow::array::{Array, AsArray};
use berth_types::{
    Column, ColumnType, Effect, Error, Key, KeyColumn, KeySet, Operation, Result, fingerprint, text_hashes,
};

use super::indexed::{Hit, Questions};
use super::key_columns::{column_of, key_columns};
use super::ranked::{Ranked, in_order};
use super::seek::{Candidate, Candidates, seek};
use crate::check::Passes;
use crate::digests::{digest_columns, digests};
use crate::gate::Pass;
use crate::index::{KeyHash, STRIPE_ROWS, Subject};
use crate::key_cache::{Cached, Match, Name};
use crate::keys::{Comparison, Keys, NONE, Probe};
use crate::segment::directory::Directory;
use crate::segment::{GROUP_BYTES_MAX, Shape};
use crate::select::{Selection, overlap};
use crate::stored::picking::Picking;
use crate::stored::{Group, Segment};
use crate::zone::Zone;
use crate::{Part, Store};

/// Of a whole row's columns, only so many are checked against zones, and only so many narrow a row group's rows.
const PRUNING_COLUMNS_MAX: usize = 4;
/// To hash so few rows costs less than to narrow them further.
const FEW_ROWS: usize = 32;
/// Well under a page.
const DENSE_ROWS_PER_KEY: usize = 128;
/// The zone of text says little of how many values there are, so it counts as that of a column with this many.
const TEXT_WIDTH: u128 = 1 << 10;
/// About what a row takes in the hash table, as its ranks, and in an index's answers.
const PROBE_ROW_BYTES: u64 = 128;
/// About what it costs to visit a row group, and to search a row of numbers and one of text.
const GROUP_NS: u64 = 5000;
const ROW_NS: u64 = 4;
const TEXT_ROW_NS: u64 = 32;
/// To look up so many hashes costs less than to visit a row group.
const HASHED_ROWS_MAX: u64 = 256;
/// A smaller segment is merged before an index of it has paid.
const INDEXED_ROWS_MIN: u64 = 4096;

/// One change, as it is looked for in one target after another. A thread has one at a time.
pub(super) struct Lookup<'a> {
    store: &'a Store,
    change: &'a Arc<Segment>,
    key: &'a Key,
    probe: Arc<Probe>,
    /// The change is small and its keys were not cached, so it is not worth asking the cache for its matches.
    is_first: bool,
    /// The [digests](crate::digests) of a change that has whole rows, for targets that have no more than that.
    digested: OnceCell<Result<Probe>>,
    /// The key columns that have an order and no NULL, those that segments are sorted by first.
    ranked: Vec<Ranked>,
    /// The distinct rows, in the order of the first few of those.
    rows: Vec<u32>,
    /// The ranked columns, if they are of a primary key.
    subject: Option<Subject>,
    questions: Option<RefCell<Questions>>,
    /// By row, of the subject's columns.
    hashes: OnceCell<Vec<KeyHash>>,
    _pass: Option<Pass<'a>>,
}

/// What [`seek`] has left of a row group.
struct Sought {
    candidates: Candidates,
    /// So many would have been searched without it.
    fenced_rows: u64,
    /// The candidates' rows have their keys.
    is_exact: bool,
}

impl<'a> Lookup<'a> {
    /// `sort_by` is that of the targets.
    pub fn new(
        store: &'a Store,
        change: &'a Arc<Segment>,
        Effect { key, operation }: &'a Effect,
        sort_by: &[usize],
    ) -> Result<Lookup<'a>> {
        let text_bytes = if has_text(change, key) { change.arrow_bytes } else { 0 };
        let _pass = store.probe_gate.pass(change.rows * PROBE_ROW_BYTES + 2 * text_bytes);
        let name = Name::Probe { change: change.serial };
        let (probe, is_first) = match store.key_cache.get(&name) {
            Some(Cached::Probe(probe)) => (probe, false),
            _ => {
                let columns = store.whole_columns(change, &key_columns(change, key))?;
                let probe = Arc::new(Probe::of_change(key, columns)?);
                store.key_cache.insert(name, Cached::Probe(probe.clone()));
                (probe, change.rows <= HASHED_ROWS_MAX)
            }
        };
        let ranked = key.columns.iter().enumerate().filter_map(|(index, &KeyColumn { position, .. })| {
            let ranks = probe.ranks(index)?;
            let zone = Zone { least: *ranks.iter().min()?, greatest: *ranks.iter().max()? };
            let is_time = probe.values[index].data_type().is_temporal() && change.rows <= HASHED_ROWS_MAX;
            Some(Ranked { index, position, is_time, ranks, zone, values: OnceCell::new() })
        });
        let mut ranked = Vec::from_iter(ranked);
        if *operation == Operation::Insert && probe.distinct.len() as u64 == change.rows {
            change.key_zones.get_or_init(|| ranked.iter().map(|it| (it.position, it.zone)).collect());
        }
        let subject =
            Subject { table: change.label.key.table, columns: ranked.iter().map(|it| it.position).collect() };
        let subject = (key.is_unique && !ranked.is_empty()).then_some(subject);
        let index = subject.as_ref().and_then(|subject| store.indexes.get(subject));
        let questions = index.map(|index| RefCell::new(Questions::new(index)));
        ranked
            .sort_by_key(|ranked| sort_by.iter().position(|it| *it == ranked.position).unwrap_or(usize::MAX));
        let rows = in_order(&probe.distinct, &ranked[..ranked.len().min(PRUNING_COLUMNS_MAX)]);
        let (digested, hashes) = Default::default();
        Ok(Lookup {
            store,
            change,
            key,
            probe,
            is_first,
            digested,
            ranked,
            rows,
            subject,
            questions,
            hashes,
            _pass,
        })
    }

    /// The change's next row with the same key, or [`NONE`]. From a [`Match::row`], it leads to all that have the key.
    pub fn next_equal(&self, row: u32) -> u32 {
        self.probe.duplicates[row as usize]
    }

    /// A row whose key an earlier one has too.
    pub fn repeated_row(&self) -> Option<u32> {
        self.probe.duplicates.iter().copied().find(|row| *row != NONE)
    }

    /// Its primary key, for a message.
    pub fn describe(&self, row: u32) -> String {
        self.probe.keys.describe(row)
    }

    /// By what a part knows of its segment, which it takes a few misses of the processor's cache to look at.
    pub fn may_meet(&self, part: &Part) -> bool {
        let first = self.ranked.first().filter(|first| part.is_sorted_by(first.position));
        // A bucket has a file for each time partition, and a change has keys in few of them.
        let has_time = |Ranked { position, ranks, zone, .. }: &Ranked| {
            let times = part.segment.date_zone(*position);
            times.is_none_or(|times| times.overlaps(zone) && ranks.iter().any(|rank| times.holds(*rank)))
        };
        first.is_none_or(|first| first.zone.overlaps(&part.sort_zone))
            && self.ranked.iter().filter(|it| it.is_time).all(has_time)
            && first.is_none_or(|_| !self.within(part.sort_zone).is_empty())
    }

    /// With the target's deleted rows. The target may be tombstones too.
    pub fn matches(&self, target: &Arc<Segment>) -> Result<Arc<[Match]>> {
        if digest_columns(target).is_none() && !self.may_be_in(target, |column| target.known_zone(column)) {
            return Ok(Arc::default());
        }
        if let Some(matches) = self.matches_in_memory(target) {
            return matches;
        }
        let hits = self.hits(target);
        if hits.as_ref().is_some_and(Vec::is_empty) {
            return Ok(Arc::default());
        }
        let name = Name::Matches { change: self.change.serial, target: target.serial };
        if !self.is_first
            && let Some(Cached::Matches(matches)) = self.store.key_cache.get(&name)
        {
            return Ok(matches);
        }
        let (matches, was_cheap) = self.store.checked(target, self.search(target, hits.as_deref()))?;
        let matches: Arc<[Match]> = if matches.is_empty() { Arc::default() } else { matches.into() };
        if !was_cheap {
            self.store.key_cache.insert(name, Cached::Matches(matches.clone()));
        }
        Ok(matches)
    }

    /// A feed, or a transaction's statements, leave many tiny segments. Each was a change a moment ago, so its keys are
    /// likely to be cached.
    fn matches_in_memory(&self, target: &Segment) -> Option<Result<Arc<[Match]>>> {
        let key = &target.effect.as_deref().filter(|_| target.rows <= HASHED_ROWS_MAX)?.key;
        if !(key.is_unique && self.key.is_unique && key.columns == self.key.columns) {
            return None;
        }
        let Cached::Probe(own) = self.store.key_cache.get(&Name::Probe { change: target.serial })? else {
            return None;
        };
        if self.probe.has_none_of(&own.keys) {
            return Some(Ok(Arc::default()));
        }
        let has_digests = digest_columns(target).or(digest_columns(self.change)).is_some();
        (!has_digests && (self.key.version.is_none() || self.key.version == key.version)).then(|| {
            let mut matches = Vec::new();
            compare(&self.probe, &own.keys, |row| row, &mut matches).map(|()| matches.into())
        })
    }

    /// None unless the index has said.
    fn hits(&self, target: &Segment) -> Option<Vec<Hit>> {
        let mut questions = self.questions.as_ref().filter(|_| target.adds_rows())?.borrow_mut();
        let places = self.places_within(target.known_zone(self.ranked[0].position));
        let search_ns = || {
            let group_ns = |group: &Group| match self
                .is_sorted_alike(target)
                .then(|| self.within(group.sort_zone).len())
            {
                Some(0) => 0,
                Some(keys) => GROUP_NS + self.row_ns() * group.rows.min(keys * STRIPE_ROWS as usize) as u64,
                None => GROUP_NS + self.row_ns() * group.rows as u64,
            };
            target.groups().map_or(0, |groups| groups.iter().map(group_ns).sum())
        };
        let hash_of =
            |place: usize| self.hashes.get_or_init(|| self.hash_rows())[self.rows[place] as usize].finish();
        questions.hits(target, places.start as u32..places.end as u32, hash_of, search_ns)
    }

    fn hash_rows(&self) -> Vec<KeyHash> {
        let mut hashes = vec![KeyHash::default(); self.change.rows as usize];
        let columns = self.subject.iter().flat_map(|subject| &subject.columns);
        let ranked =
            |column: &usize| self.ranked.iter().find(|it| it.position == *column).expect("they are ranked");
        for Ranked { index, ranks, .. } in columns.map(ranked) {
            let values = match self.probe.values[*index].as_string_view_opt() {
                Some(text) => Vec::from_iter(text_hashes(text).map(|hash| fingerprint(hash).into())),
                None => Vec::from_iter(ranks.iter().map(|rank| *rank as i64)),
            };
            hashes.iter_mut().zip(values).for_each(|(hash, value)| *hash = hash.with(value));
        }
        hashes
    }

    fn row_ns(&self) -> u64 {
        if has_text(self.change, self.key) { TEXT_ROW_NS } else { ROW_NS }
    }

    /// Also says whether to do so again would cost less than to cache them.
    fn search(&self, target: &Arc<Segment>, hits: Option<&[Hit]>) -> Result<(Vec<Match>, bool)> {
        let (mut matches, mut groups_searched, mut rows_searched) = (Vec::new(), 0u64, 0u64);
        let (may_seek, mut is_cheap) =
            (hits.is_none() && self.may_seek(target), self.change.rows <= HASHED_ROWS_MAX);
        if let Some(columns) = digest_columns(target) {
            let digests = self.store.whole_columns(target, &columns)?;
            compare(self.digested()?, &Keys::new(self.key, digests)?, |row| row, &mut matches)?;
            return Ok((matches, false));
        }
        for (index, group) in target.groups()?.iter().enumerate() {
            let hits = hits.map(|hits| {
                let hits = &hits[hits.partition_point(|hit| hit.rows.end <= group.first_row)..];
                &hits[..hits.partition_point(|hit| hit.rows.start < group.first_row + group.rows)]
            });
            if hits.is_some_and(<[_]>::is_empty)
                || self.is_sorted_alike(target) && self.within(group.sort_zone).is_empty()
            {
                continue;
            }
            self.change.was_sought.store(true, Relaxed);
            let mut picking = Picking::new(target, index)?;
            let sought = if may_seek { self.seek(target, group, &mut picking)? } else { None };
            if sought.is_none() && !self.may_be_in(target, |column| picking.directory.chunks[column].zone) {
                continue;
            }
            is_cheap &= !picking.has_read();
            if let Some(Sought { candidates, fenced_rows, is_exact }) = &sought {
                (groups_searched, rows_searched) =
                    (groups_searched + u64::from(*fenced_rows > 0), rows_searched + fenced_rows);
                if *is_exact || candidates.is_empty() {
                    for Candidate { row, run } in candidates {
                        let position = |at| (group.first_row + at) as u32;
                        let found = |at| Match { row: *row, position: position(at), is_late: false };
                        matches.extend(run.clone().map(found));
                    }
                    continue;
                }
            }
            is_cheap = false;
            let text_bytes = match target.may_be_overlong(group) {
                _ if !has_text(target, self.key) => 0,
                true => target.arrow_bytes,
                false => GROUP_BYTES_MAX.min(target.arrow_bytes * group.rows as u64 / target.rows),
            };
            // Its pages, decoded and gathered.
            let _pass = self.store.search_gate.pass(3 * text_bytes);
            let mut picks = Vec::new();
            let runs = match (&sought, hits) {
                (Some(sought), _) => sought.candidates.iter().map(|it| it.run.clone()).collect(),
                (_, Some(hits)) => self.fenced_hits(target, group, &picking.directory, hits),
                _ => self.fenced(target, group, &picking.directory),
            };
            let rows = selection_of(runs, &mut picks);
            if sought.is_none() {
                (groups_searched, rows_searched) = (groups_searched + 1, rows_searched + rows.len() as u64);
            }
            let rows = self.narrow(target, rows, &mut picking, &mut picks)?;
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
            let columns = if digest_columns(self.change).is_some() { digests(&columns)? } else { columns };
            let keys = Keys::new(self.key, columns)?;
            compare(&self.probe, &keys, |found| group.first_row + rows.nth(found), &mut matches)?;
        }
        if let Some(subject) = self.subject.as_ref().filter(|_| target.rows >= INDEXED_ROWS_MIN)
            && self.questions.as_ref().is_none_or(|questions| !questions.borrow().covers(target))
        {
            // With an index, a match would still cost its row group and its stripe.
            let found = matches.len() as u64;
            let wasted_ns = GROUP_NS * groups_searched.saturating_sub(found)
                + self.row_ns() * rows_searched.saturating_sub(found * u64::from(STRIPE_ROWS));
            self.store.indexes.demand.add(subject, target, wasted_ns);
        }
        Ok((matches, is_cheap))
    }

    /// Whether its rows are sorted by the whole key, which is of numbers.
    fn may_seek(&self, target: &Segment) -> bool {
        let Shape { kinds, sort_by } = &*target.shape;
        let is_next =
            |(ranked, own): (&Ranked, &usize)| ranked.position == *own && kinds[*own] != ColumnType::Text;
        self.key.is_unique
            && self.ranked.iter().zip(sort_by).take_while(|pair| is_next(*pair)).count()
                == self.key.columns.len()
    }

    /// None if the row group may have too many of the keys for that.
    fn seek(&self, target: &Segment, group: &Group, picking: &mut Picking) -> Result<Option<Sought>> {
        let (rows, first, directory) = (self.within(group.sort_zone), &self.ranked[0], &*picking.directory);
        if rows.len() > FEW_ROWS.max(group.rows / FEW_ROWS) {
            return Ok(None);
        }
        let is_in_zones = |row: &&u32| {
            self.ranked.iter().all(|it| directory.chunks[it.position].zone.holds(it.ranks[**row as usize]))
        };
        let candidate = |&row: &u32| {
            let (kind, rank) = (target.shape.kinds[first.position], first.ranks[row as usize]);
            let run = directory.fences.around(kind, &Zone { least: rank, greatest: rank }, group.rows);
            (!run.is_empty()).then_some(Candidate { row, run })
        };
        let mut candidates = Candidates::from_iter(rows.iter().filter(is_in_zones).filter_map(candidate));
        let fenced_rows = candidates.iter().map(|it| it.run.len()).sum::<usize>().min(group.rows) as u64;
        let is_done =
            seek(picking, self.ranked.iter().map(|it| (it.position, &it.ranks[..])), &mut candidates)?;
        self.store.bisections.fetch_add(u64::from(is_done), Relaxed);
        // A version has yet to be compared.
        Ok(Some(Sought { candidates, fenced_rows, is_exact: is_done && self.key.version.is_none() }))
    }

    fn digested(&self) -> Result<&Probe> {
        if digest_columns(self.change).is_some() {
            return Ok(&self.probe);
        }
        let probe = || Probe::new(Keys::new(self.key, digests(&self.probe.values)?)?);
        self.digested.get_or_init(probe).as_ref().map_err(Error::clone)
    }

    /// Whether the first ranked column is the one that `target` is sorted by.
    fn is_sorted_alike(&self, target: &Segment) -> bool {
        self.ranked.first().is_some_and(|first| target.shape.sort_by.first() == Some(&first.position))
    }

    /// The distinct rows that lie in this zone of the first ranked column.
    fn within(&self, zone: Zone) -> &[u32] {
        &self.rows[self.places_within(zone)]
    }

    fn places_within(&self, zone: Zone) -> Range<usize> {
        self.ranked[0].places_within(&self.rows, zone)
    }

    /// Whether some key lies in all the zones of some of `target`'s rows, which `zone_of` gives by its columns.
    fn may_be_in(&self, target: &Segment, zone_of: impl Fn(usize) -> Zone) -> bool {
        let (mut rows, mut limits) = (&self.rows[..], Vec::new());
        // They ascend in a column if they are all equal in those before it.
        let mut ascend = true;
        for ranked in self.ranked.iter().take(PRUNING_COLUMNS_MAX) {
            match column_of(target, ranked.position).map(&zone_of) {
                Some(zone) if !zone.overlaps(&ranked.zone) => return false,
                Some(zone) if ascend => rows = &rows[ranked.places_within(rows, zone)],
                Some(zone) if !zone.covers(&ranked.zone) => limits.push((&ranked.ranks, zone)),
                _ => {}
            }
            let rank = |row: &u32| ranked.ranks[*row as usize];
            ascend &= rows.first().map(rank) == rows.last().map(rank);
        }
        rows.iter().any(|row| limits.iter().all(|(ranks, zone)| zone.holds(ranks[*row as usize])))
    }

    /// The rows of a row group that may have one of the keys.
    fn narrow(
        &self,
        target: &Segment,
        mut rows: Selection,
        picking: &mut Picking,
        picks: &mut Vec<u32>,
    ) -> Result<Selection> {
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
        for (turn, (ranked, column, _)) in columns.into_iter().take(PRUNING_COLUMNS_MAX).enumerate() {
            // The first often leaves no row, and then no other column is read.
            if rows.len() <= if turn == 0 { 0 } else { FEW_ROWS } {
                break;
            }
            let Some(values) = self.values(ranked) else { continue };
            let mut held = picking.hold(column, &rows.rows(picks))?;
            held.add_fingerprints(column);
            Passes::Among(values.clone()).keep(held.get(column), &mut rows, picks);
            picking.release(held);
            rows.list(picks);
        }
        Ok(rows)
    }

    /// Runs of a row group's rows, outside which its fences leave none of the keys.
    fn fenced(&self, target: &Segment, group: &Group, directory: &Directory) -> Vec<Range<usize>> {
        if !self.is_sorted_alike(target) {
            return Vec::from_iter(Some(0..group.rows));
        }
        let Ranked { position, ranks, .. } = &self.ranked[0];
        let rows = self.within(group.sort_zone);
        // So many keys leave no page out between them, and count as one range.
        let keys_in_a_range = if rows.len() * DENSE_ROWS_PER_KEY > group.rows { rows.len() } else { 1 };
        let run = |some: &[u32]| {
            let zone =
                Zone { least: ranks[some[0] as usize], greatest: ranks[some[some.len() - 1] as usize] };
            directory.fences.around(target.shape.kinds[*position], &zone, group.rows)
        };
        rows.chunks(keys_in_a_range.max(1)).map(run).collect()
    }

    /// The same within the stripes that the index gave for each key.
    fn fenced_hits(
        &self,
        target: &Segment,
        group: &Group,
        directory: &Directory,
        hits: &[Hit],
    ) -> Vec<Range<usize>> {
        let Ranked { position, ranks, .. } = &self.ranked[0];
        let own = |row: usize| row.saturating_sub(group.first_row).min(group.rows);
        let run = |Hit { rows, place }: &Hit| {
            let (stripe, rank) = (own(rows.start)..own(rows.end), ranks[self.rows[*place] as usize]);
            let (kind, zone) = (target.shape.kinds[*position], Zone { least: rank, greatest: rank });
            match self.is_sorted_alike(target) {
                true => overlap(stripe, directory.fences.around(kind, &zone, group.rows)),
                false => stripe,
            }
        };
        hits.iter().map(run).collect()
    }

    fn values<'b>(&self, Ranked { index, ranks, values, .. }: &'b Ranked) -> Option<&'b Arc<KeySet>> {
        let set = || match self.probe.values[*index].as_string_view_opt() {
            Some(text) => KeySet::of_texts(text_hashes(text)),
            None => KeySet::of(&Vec::from_iter(ranks.iter().filter_map(|rank| i64::try_from(*rank).ok()))),
        };
        values.get_or_init(|| set().map(Arc::new)).as_ref()
    }
}

/// `keys` are those of some of a target's rows, and `position_of` says which those are.
fn compare(
    probe: &Probe,
    keys: &Keys,
    position_of: impl Fn(usize) -> usize,
    matches: &mut Vec<Match>,
) -> Result<()> {
    if probe.has_none_of(keys) {
        return Ok(());
    }
    let comparison = Comparison::new(&probe.keys, keys)?;
    matches.extend((0..).zip(&keys.hashes).filter_map(|(found, hash)| {
        let row = probe.find(*hash, |row| comparison.is_equal(row, found))?;
        let position = position_of(found as usize) as u32;
        Some(Match { row, position, is_late: comparison.is_older(row, found) })
    }));
    Ok(())
}

/// The rows that are in any of these `runs`.
fn selection_of(mut runs: Vec<Range<usize>>, picks: &mut Vec<u32>) -> Selection {
    runs.retain(|run| !run.is_empty());
    runs.sort_unstable_by_key(|run| run.start);
    runs.dedup_by(|next, last| {
        let meets = next.start <= last.end;
        last.end = if meets { last.end.max(next.end) } else { last.end };
        meets
    });
    match &runs[..] {
        [] => Selection::of(0..0),
        [only] => Selection::of(only.clone()),
        [first, .., last] => Selection::picked(first.start..last.end, picks, |picks| {
            runs.iter().for_each(|run| picks.extend(run.start as u32..run.end as u32))
        }),
    }
}

fn has_text(segment: &Segment, key: &Key) -> bool {
    let mut columns = key.positions().filter_map(|position| column_of(segment, position));
    columns.any(|column| segment.shape.kinds[column] == ColumnType::Text)
}
