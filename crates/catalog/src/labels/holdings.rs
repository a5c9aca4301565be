//! Which labelled commits a table is known to hold, or to lack. It follows from the log alone, and no row is traced.
//!
//! Invariant: any write that is not [harmless](crate::labels) ends both what the table is known to hold and what it is known
//! to lack. Only the deletes of a load that is stored again leave the second alone.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use berth_types::{ClusterId, TableId, Version};
use serde::{Deserialize, Serialize};

use super::Labels;
use super::loads::{Loads, Moment};

/// Of one table. The oldest go, which only causes refusals.
const EARLIER_IDS_MAX: usize = 64;
const RESTORED_IDS_MAX: usize = 16;

/// Of one table. It holds the commits that wrote to its own id too.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Holdings {
    /// The ids that it had before a change of layout, a TRUNCATE or a restore. Oldest first.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    earlier: Vec<EarlierId>,
    /// The digests of the names that it had up to its last restore. A load under any of them may be among its rows.
    #[serde(skip_serializing_if = "BTreeSet::is_empty")]
    pub(crate) names: BTreeSet<u64>,
    /// When SQL has written to it: the last time, and the last before each snapshot.
    #[serde(rename = "removals", skip_serializing_if = "Vec::is_empty")]
    changes: Vec<Version>,
    /// It went back to these moments, and so lacks the later commits that it has not taken.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    sources: Vec<Moment>,
    /// When SQL first wrote to it after that.
    #[serde(skip_serializing_if = "Option::is_none")]
    mixed_at: Option<Version>,
    /// A part of a RESUME found it empty then, so it has no rows of earlier parts, even by a copy.
    #[serde(skip_serializing_if = "Option::is_none")]
    first_part: Option<Moment>,
    /// When it then first got rows that were no part's.
    #[serde(skip_serializing_if = "Option::is_none")]
    only_parts_until: Option<Version>,
    /// Those that made it, or took their rows from it.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(crate) restores: Option<Restores>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
struct EarlierId {
    table: TableId,
    until: Moment,
    /// SQL has not written after this version. None after a TRUNCATE.
    whole_since: Option<Version>,
}

/// All the restores of a table or a name, in sum.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Restores {
    /// They concern no commit up to this. None if they went back in the histories of several clusters.
    pub oldest_source: Option<Moment>,
    pub oldest_taken_us: i64,
    /// Every part of a RESUME after that source has had a label here.
    pub labels_later_parts: bool,
    /// The last one's.
    pub at: Version,
    pub taken_us: i64,
    pub restored_us: i64,
    /// That of the last which left its table under another name, from where its rows may have gone anywhere.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub aside_at: Option<Version>,
    /// Those that the last few have made.
    pub tables: Vec<TableId>,
    /// Versions of commits that came after one of them and before the sources of all later ones.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub between: Vec<Range<Version>>,
}

/// What a restore gives its table.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Restored {
    pub holdings: Holdings,
    /// If that is of this cluster.
    pub source: Option<TableId>,
    /// From a backup.
    pub brought: Loads,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Holding {
    Whole,
    /// It took the commit, and SQL has written to it since.
    Changed,
    Lacked,
    /// It has had only labelled loads since it went back, but to the history of another cluster than the commit's.
    Unrelated,
    Unknown,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum SqlWrite {
    /// It may remove rows too.
    Adds,
    Removes,
    /// As a part of a load that is stored again.
    ReloadRemoves,
}

impl Restores {
    pub fn concern(&self, commit: Moment) -> bool {
        self.oldest_source.is_none_or(|it| it.cluster != commit.cluster || it.version < commit.version)
    }

    /// What [`Restores::between`] is after one more, which goes back to `source`.
    pub fn between_after(&self, source: Version) -> Vec<Range<Version>> {
        let after = |it: Version| Version(it.0 + 1);
        let all = self.between.iter().cloned().chain([after(self.at)..after(source)]);
        let all = all.map(|it| it.start..it.end.min(after(source))).filter(|it| !it.is_empty());
        let mut all = Vec::from_iter(all);
        all.split_off(all.len().saturating_sub(RESTORED_IDS_MAX))
    }

    pub fn and(self, other: Restores) -> Restores {
        let (earlier, mut later) = if self.at <= other.at { (self, other) } else { (other, self) };
        let sources = earlier.oldest_source.zip(later.oldest_source).filter(|(a, b)| a.cluster == b.cluster);
        later.oldest_source = sources.map(|(a, b)| Moment { version: a.version.min(b.version), ..a });
        later.oldest_taken_us = later.oldest_taken_us.min(earlier.oldest_taken_us);
        later.labels_later_parts &= earlier.labels_later_parts;
        later.aside_at = later.aside_at.max(earlier.aside_at);
        later.between.retain(|it| earlier.between.contains(it));
        later.tables.extend(earlier.tables);
        later.tables.sort_unstable_by(|a, b| b.cmp(a));
        later.tables.dedup();
        later.tables.truncate(RESTORED_IDS_MAX);
        later
    }
}

impl Holdings {
    pub fn is_empty(&self) -> bool {
        *self == Holdings::default()
    }

    /// Of a commit that wrote to these ids. `own` is the table's, in its `cluster`.
    pub(crate) fn of(
        &self,
        own: (ClusterId, TableId),
        commit: Moment,
        wrote: impl Fn(TableId) -> bool,
    ) -> Holding {
        let last_change = self.changes.last().copied();
        let whole_if = |is_whole| if is_whole { Holding::Whole } else { Holding::Changed };
        // Commits of one version share no bucket, so neither has changed the other's rows.
        if commit.cluster == own.0 && wrote(own.1) {
            return whole_if(last_change <= Some(commit.version));
        }
        let took = |it: &&EarlierId| {
            it.until.cluster == commit.cluster && commit.version <= it.until.version && wrote(it.table)
        };
        let precedes = |it: &Moment| it.cluster == commit.cluster && it.version < commit.version;
        match self.earlier.iter().find(took).map(|it| it.whole_since) {
            Some(since) => whole_if(since.is_some_and(|it| it <= commit.version) && last_change.is_none()),
            None if self.mixed_at.is_none() && self.sources.iter().any(precedes) => Holding::Lacked,
            None if self.mixed_at.is_none()
                && self.has_gone_back()
                && !self.sources.iter().any(|it| it.cluster == commit.cluster) =>
            {
                Holding::Unrelated
            }
            _ => Holding::Unknown,
        }
    }

    /// Whether a restore has made it since the commit, from a table that had not taken that.
    pub(crate) fn comes_without(
        &self,
        own: (ClusterId, TableId),
        commit: Moment,
        wrote: impl Fn(TableId) -> bool,
    ) -> bool {
        let follows =
            |it: &Restores| !it.concern(commit) && (commit.cluster != own.0 || commit.version < it.at);
        !self.names.is_empty()
            && self.restores.as_ref().is_some_and(follows)
            && !matches!(self.of(own, commit, wrote), Holding::Whole | Holding::Changed)
    }

    pub(crate) fn has_had_id(&self, id: (ClusterId, TableId)) -> bool {
        self.earlier.iter().any(|it| (it.until.cluster, it.table) == id)
    }

    /// Those of a new table that has the rows which this one, with the id `table`, had then.
    pub(crate) fn as_of(&self, table: TableId, then: Moment) -> Holdings {
        let last_change = self.changes.iter().copied().rfind(|at| *at <= then.version);
        let mut earlier = self.earlier.clone();
        for it in earlier.iter_mut().filter(|_| last_change.is_some()) {
            it.whole_since = it.whole_since.and(Some(Version(it.until.version.0 + 1)));
        }
        earlier.push(EarlierId { table, until: then, whole_since: Some(last_change.unwrap_or_default()) });
        let mut sources = self.sources.clone();
        if self.mixed_at.is_some_and(|at| at <= then.version) || earlier.len() > EARLIER_IDS_MAX {
            sources.clear();
        }
        earlier.drain(..earlier.len().saturating_sub(EARLIER_IDS_MAX));
        let (names, restores) = (self.names.clone(), self.restores.clone());
        let first_part = self.first_part.filter(|it| {
            (it.cluster != then.cluster || it.version <= then.version)
                && self.only_parts_until.is_none_or(|at| at > then.version)
        });
        Holdings { earlier, names, sources, first_part, restores, ..Holdings::default() }
    }

    /// Whether all its rows are of parts that came after this commit.
    pub(crate) fn has_only_parts_after(&self, commit: Moment) -> bool {
        self.has_only_parts()
            && self.first_part.is_some_and(|it| it.cluster == commit.cluster && commit.version < it.version)
    }

    pub(crate) fn has_only_parts(&self) -> bool {
        self.first_part.is_some() && self.only_parts_until.is_none()
    }

    pub(crate) fn begin_parts(&mut self, at: Moment) {
        (self.first_part, self.only_parts_until) = (Some(at), None);
    }

    pub(crate) fn end_parts(&mut self, at: Version) {
        self.only_parts_until = self.only_parts_until.or(self.first_part.and(Some(at)));
    }

    /// It lacks all that came after `source`.
    pub(crate) fn go_back_to(&mut self, source: Moment) {
        let is_there = |it: &Moment| it.cluster == source.cluster;
        for until in self.earlier.iter_mut().map(|it| &mut it.until).filter(|it| is_there(it)) {
            until.version = until.version.min(source.version);
        }
        let version = self
            .sources
            .extract_if(.., |it| is_there(it))
            .map(|it| it.version)
            .fold(source.version, Version::min);
        self.sources.push(Moment { version, ..source });
    }

    pub(crate) fn change_cluster(&mut self, change: impl Fn(&mut ClusterId)) {
        let oldest = self.restores.iter_mut().flat_map(|it| &mut it.oldest_source);
        let moments = self.earlier.iter_mut().map(|it| &mut it.until).chain(&mut self.sources).chain(oldest);
        moments.chain(&mut self.first_part).for_each(|it| change(&mut it.cluster));
    }

    pub(crate) fn has_gone_back(&self) -> bool {
        !self.sources.is_empty()
    }

    pub(crate) fn truncate(&mut self, has_loads: bool) {
        self.earlier.iter_mut().for_each(|it| it.whole_since = None);
        if !has_loads && self.restores.is_none() {
            self.earlier.clear();
        }
    }

    /// The moment up to which it has the rows of the table that it replaced, or was restored from.
    pub(crate) fn taken_at(&self) -> Option<Moment> {
        self.earlier.last().map(|it| it.until)
    }

    /// Whether no later write by SQL can change anything that is known, if the last load came at this version.
    pub(crate) fn proves_nothing(&self, last_load: Option<Version>) -> bool {
        self.changes.last().copied() > last_load
            && (self.mixed_at.is_some() || !self.has_gone_back())
            && !self.has_only_parts()
    }

    /// SQL has written to it. `saved` are the versions of the snapshots.
    pub(crate) fn note(&mut self, write: SqlWrite, at: Version, saved: impl Iterator<Item = Version>) {
        if write == SqlWrite::Adds {
            self.end_parts(at);
        }
        if write != SqlWrite::ReloadRemoves && self.has_gone_back() {
            self.mixed_at.get_or_insert(at);
        }
        let last_before = |saved| self.changes.iter().copied().rfind(|at| *at <= saved);
        self.changes = saved.filter_map(last_before).chain([at]).collect();
        self.changes.sort_unstable();
        self.changes.dedup();
    }
}

impl Labels {
    pub fn holdings_of(&self, table: TableId) -> Arc<Holdings> {
        self.holdings.get(&table).cloned().unwrap_or_default()
    }
}
