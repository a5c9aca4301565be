//! What is cached of one row group. It hangs off the row group, so a hit looks nothing up.

use std::sync::Arc;

use parking_lot::{RwLock, RwLockReadGuard, RwLockWriteGuard};
use smallvec::SmallVec;

use super::reads::{BLOOMS, DIRECTORY, Reads, counter_of};
use crate::bloom::Bloom;
use crate::decoded::{Decoded, in_table, is_presence};
use crate::prefetch::prefetch;
use crate::segment::directory::Directory;

#[derive(Default)]
pub(crate) struct Slots {
    cached: RwLock<Cached>,
    pub reads: Reads,
}

#[derive(Default)]
pub(super) struct Cached {
    /// Each with its position in the table, ascending.
    columns: Box<[(usize, Decoded)]>,
    /// Which of the first 64 are there.
    present: u64,
    blooms: Option<Box<Blooms>>,
    /// Unless it is resident.
    directory: Option<Arc<Directory>>,
}

/// Each with its column.
#[derive(Default)]
struct Blooms(Vec<(usize, Bloom)>);

/// One row group's columns, for one reader: those in the cache, which this keeps there, and those that the
/// reader has decoded for itself.
pub(crate) struct Columns<'a> {
    cached: RwLockReadGuard<'a, Cached>,
    own: Vec<(usize, Decoded)>,
}

/// The columns that a scan may read.
#[derive(Default)]
pub(crate) struct Wanted {
    ascending: SmallVec<[usize; 8]>,
    pub counters: u64,
}

fn bit(column: usize) -> u64 {
    1 << (column % 64)
}

impl Cached {
    /// For one of the first 64, it touches no column.
    #[inline]
    fn column(&self, column: usize) -> Option<&Decoded> {
        let below = bit(column) - 1;
        let at = match self.present & below {
            _ if column >= 64 => self.columns.binary_search_by_key(&column, |(own, _)| *own).ok()?,
            _ if self.present & bit(column) == 0 => return None,
            all if all == below => column,
            some => some.count_ones() as usize,
        };
        Some(&self.columns[at].1)
    }

    fn blooms(&self) -> &[(usize, Bloom)] {
        self.blooms.as_ref().map_or(&[], |blooms| &blooms.0)
    }

    pub fn bytes(&self) -> usize {
        let columns = self.columns.iter().map(|(_, decoded)| decoded.bytes());
        let blooms = self.blooms().iter().map(|(_, bloom)| bloom.bytes());
        size_of_val(&*self.columns)
            + self.directory.as_deref().map_or(0, Directory::memory_bytes)
            + columns.chain(blooms).sum::<usize>()
    }

    pub fn is_empty(&self) -> bool {
        self.columns.is_empty() && self.blooms.is_none() && self.directory.is_none()
    }

    /// All three drop what another reader has put in first.
    pub fn add_columns(&mut self, new: Vec<(usize, Decoded)>) {
        self.change_columns(|columns| merge(columns, new));
    }

    pub fn add_bloom(&mut self, column: usize, bloom: Bloom) {
        merge(&mut self.blooms.get_or_insert_default().0, vec![(column, bloom)]);
    }

    pub fn add_directory(&mut self, directory: Arc<Directory>) {
        self.directory.get_or_insert(directory);
    }

    fn change_columns(&mut self, how: impl FnOnce(&mut Vec<(usize, Decoded)>)) {
        let mut changed = Vec::from(std::mem::take(&mut self.columns));
        how(&mut changed);
        self.columns = changed.into();
        let first = self.columns.iter().take_while(|(column, _)| *column < 64);
        self.present = first.fold(0, |present, (column, _)| present | bit(*column));
    }
}

fn merge<T>(items: &mut Vec<(usize, T)>, new: Vec<(usize, T)>) {
    items.reserve_exact(new.len());
    items.extend(new);
    items.sort_by_key(|(key, _)| *key);
    items.dedup_by_key(|(key, _)| *key);
}

impl Columns<'_> {
    #[inline]
    pub fn get(&self, column: usize) -> &Decoded {
        self.find(column).expect("a column is decoded before it is read")
    }

    /// A column serves for its presence too.
    #[inline]
    pub fn find(&self, column: usize) -> Option<&Decoded> {
        self.find_at(in_table(column)).or_else(|| is_presence(column).then(|| self.find_at(column))?)
    }

    #[inline]
    fn find_at(&self, column: usize) -> Option<&Decoded> {
        self.cached
            .column(column)
            .or_else(|| self.own.iter().find(|(own, _)| *own == column).map(|(_, own)| own))
    }

    pub fn is_cached(&self, column: usize) -> bool {
        self.cached.column(in_table(column)).is_some()
            || is_presence(column) && self.cached.column(column).is_some()
    }

    pub fn bloom(&self, column: usize) -> Option<&Bloom> {
        self.cached.blooms().iter().find(|(own, _)| *own == column).map(|(_, bloom)| bloom)
    }

    pub fn directory(&self) -> Option<&Directory> {
        self.cached.directory.as_deref()
    }

    pub fn shared_directory(&self) -> Option<Arc<Directory>> {
        self.cached.directory.clone()
    }

    /// `own` is what the reader has decoded so far, or room for it.
    pub fn with_own(self, own: Vec<(usize, Decoded)>) -> Self {
        Columns { own, ..self }
    }

    pub fn add(&mut self, column: usize, decoded: Decoded) {
        self.own.push((column, decoded));
    }

    /// Cached columns have them already.
    pub fn add_fingerprints(&mut self, column: usize) {
        self.own.iter_mut().filter(|(own, _)| *own == column).for_each(|(_, own)| own.add_fingerprints());
    }

    pub fn own_bytes(&self) -> usize {
        self.own.iter().map(|(_, own)| own.bytes()).sum()
    }

    /// Lets go of the cached ones.
    pub fn into_own(self) -> Vec<(usize, Decoded)> {
        self.own
    }
}

impl Slots {
    /// Never waits, so that a scan may hold many. The wanted columns may or may not be there.
    pub fn try_lock(&self, wanted: &Wanted) -> Option<Columns<'_>> {
        let cached = self.cached.try_read()?;
        wanted.columns().filter_map(|column| cached.column(column)).for_each(prefetch);
        Some(Columns { cached, own: Vec::new() })
    }

    /// Hold no others meanwhile.
    pub fn lock(&self) -> Columns<'_> {
        Columns { cached: self.cached.read(), own: Vec::new() }
    }

    pub(super) fn lock_to_change(&self) -> RwLockWriteGuard<'_, Cached> {
        self.cached.write()
    }

    /// Evicts all that does not `stay`, which is given a counter, the column if it is one, and any directory. Returns the
    /// bytes that it has freed, and whether anything remains.
    pub(super) fn sweep(
        &self,
        stays: impl Fn(u64, Option<usize>, Option<&Directory>) -> bool,
    ) -> (usize, bool) {
        let Some(mut cached) = self.cached.try_write() else { return (0, true) };
        let directory = cached.directory.clone();
        let column_stays =
            |(column, _): &(usize, _)| stays(counter_of(*column), Some(*column), directory.as_deref());
        let blooms_go = cached.blooms.is_some() && !stays(BLOOMS, None, None);
        if !cached.columns.is_empty() && !blooms_go && cached.columns.iter().all(column_stays) {
            return (0, true);
        }
        let before = cached.bytes();
        cached.change_columns(|all| all.retain(column_stays));
        cached.blooms.take_if(|_| blooms_go);
        if cached.columns.is_empty() && !stays(DIRECTORY, None, None) {
            cached.directory = None;
        }
        (before - cached.bytes(), !cached.is_empty())
    }
}

impl Wanted {
    pub fn new(columns: impl Iterator<Item = usize>) -> Wanted {
        let mut ascending = SmallVec::from_iter(columns);
        ascending.sort_unstable();
        ascending.dedup();
        Wanted { counters: ascending.iter().fold(0, |all, &column| all | counter_of(column)), ascending }
    }

    pub fn columns(&self) -> impl ExactSizeIterator<Item = usize> {
        self.ascending.iter().copied()
    }

    pub fn are_in(&self, columns: &Columns) -> bool {
        self.columns().all(|column| columns.is_cached(column))
    }
}
