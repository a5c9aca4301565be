//! How the gaps of a restored table become *doubts* in the table that takes its place.
//!
//! They go two ways. They follow rows from table to table, and count once those rows are under a name whose loads are in
//! the gaps. And since rows may travel outside the cluster, they stay with the name, for any table that takes it, unless that
//! has not been written since the restore. Neither way ever says that a table lacks a load, so
//! neither can double one.

use std::sync::Arc;

use berth_types::{TableId, Version};
use serde::{Deserialize, Serialize};

use super::{Gap, GapKind, Lineage, Lineages, digest_of, put_first};

/// Of one table. The earliest go.
const SOURCES_MAX: usize = 64;

/// Where a table's rows have come from.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Provenance {
    /// Those with a lineage, however many tables lay between.
    sources: Vec<TableId>,
    /// When the oldest of those without a lineage was made.
    eldest: Option<Version>,
    /// When it got its first rows, if those were from other tables.
    begun_at: Option<Version>,
}

/// A table that a statement has read.
pub struct Read {
    pub table: TableId,
    pub made_at: Version,
    pub written_at: Version,
}

/// A table that has just got its name or its first rows.
pub struct Heir<'a> {
    pub table: TableId,
    pub name: &'a String,
    /// None if it has no rows.
    pub written_at: Option<Version>,
    /// How many labels there had been when it was made.
    pub born_at: usize,
}

impl Lineage {
    fn in_force_at(&self) -> Version {
        self.cuts.last().map_or(self.restored_at, |cut| cut.in_force_at)
    }

    fn stands_for(&self, name: &String) -> bool {
        self.names.contains(name) || self.later_names.contains(name)
    }

    fn lacks(&self, gap: &Gap) -> bool {
        let ends = [gap.positions.start, gap.positions.end - 1];
        ends.into_iter().all(|position| Gap::at(&self.gaps, position) == Some(GapKind::Lacked))
    }
}

impl Lineages {
    pub fn has_any(&self) -> bool {
        !self.by_table.is_empty()
    }

    pub fn has_provenance(&self, table: TableId) -> bool {
        self.provenances.contains_key(&table)
    }

    pub fn has_sources(&self, table: TableId) -> bool {
        self.provenances.get(&table).is_some_and(|it| !it.sources.is_empty())
    }

    pub fn last_holder(&self, name: &String) -> Option<TableId> {
        self.last_holders.get(name).copied()
    }

    /// The tables with a lineage whose rows this one may have.
    fn sources_of(&self, read: &Read) -> impl Iterator<Item = (TableId, &Lineage)> {
        let earlier = self.provenances.get(&read.table).into_iter().flat_map(|it| it.sources.iter().copied());
        earlier.chain([read.table]).filter_map(|id| Some((id, self.by_table.get(&id)?)))
    }

    fn eldest_of(&self, read: &Read) -> Option<Version> {
        let earlier = self.provenances.get(&read.table).and_then(|it| it.eldest);
        earlier.into_iter().chain((!self.has(read.table)).then_some(read.made_at)).min()
    }

    /// A table has got its first rows, `at` this version.
    pub fn note_first_rows(&mut self, table: TableId, from: &[Read], at: Version) {
        let sources = Vec::from_iter(from.iter().flat_map(|it| self.sources_of(it)).map(|(id, _)| id));
        let eldest = from.iter().filter_map(|it| self.eldest_of(it)).min();
        self.provenances.insert(table, Provenance { sources: Vec::new(), eldest, begun_at: Some(at) });
        self.add_sources(table, sources.into_iter());
    }

    /// Some rows that come back from a restored table take no load from the one that they mend. But if that has room for
    /// the whole of it, it may have been emptied, and if it was begun after the restore, it may be being put together.
    /// Says whether it is news.
    pub fn note_more_rows(
        &mut self,
        (table, name): (TableId, &String),
        from: &[Read],
        is_whole: bool,
    ) -> bool {
        let own_names =
            Vec::from_iter(self.by_table.get(&table).into_iter().flat_map(|it| &it.names).chain([name]));
        let own = self.provenances.get(&table);
        let only_mends = |(id, source): &(TableId, &Lineage)| {
            own_names.iter().any(|name| source.stands_for(name))
                && own.and_then(|it| it.begun_at) < Some(source.restored_at)
                && !(is_whole && from[0].table == *id)
        };
        let sources = from.iter().flat_map(|it| self.sources_of(it)).filter(|it| !only_mends(it));
        let sources = Vec::from_iter(sources.map(|(id, _)| id));
        let known = own.and_then(|it| it.eldest);
        let eldest = from.iter().filter_map(|it| self.eldest_of(it)).chain(known).min();
        if eldest != known {
            self.provenances.entry(table).or_default().eldest = eldest;
        }
        self.add_sources(table, sources.into_iter()) | (eldest != known)
    }

    fn add_sources(&mut self, table: TableId, new: impl Iterator<Item = TableId>) -> bool {
        let mut is_news = false;
        for source in new {
            let sources = &mut self.provenances.entry(table).or_default().sources;
            if !sources.contains(&source) {
                sources.push(source);
                sources.drain(..sources.len().saturating_sub(SOURCES_MAX));
                is_news = true;
            }
        }
        is_news
    }

    /// A restored table is no longer known to lack the loads that these tables may have given back: any that was written after
    /// such a load, and has rows of a table from before the restore. `labels_at` counts the labels at a version.
    /// Says whether it is news.
    pub fn note_rows_put_back(
        &mut self,
        table: TableId,
        from: &[Read],
        labels_at: impl Fn(Version) -> usize,
    ) -> bool {
        let Some(mut own) = self.by_table.get(&table).cloned() else { return false };
        let restored_at = own.in_force_at();
        let may_have = |read: &Read, gap: &Gap| {
            let is_older = self.eldest_of(read).is_some_and(|at| at <= restored_at);
            (is_older || self.sources_of(read).any(|(_, source)| !source.lacks(gap)))
                && labels_at(read.written_at) > gap.positions.start
        };
        let lacked = own.gaps.iter_mut().filter(|gap| gap.kind == GapKind::Lacked);
        let back = lacked.filter(|gap| from.iter().any(|read| may_have(read, gap)));
        let is_news = back.map(|gap| gap.kind = GapKind::Unknown).count() > 0;
        if is_news {
            Arc::make_mut(&mut self.by_table).insert(table, own);
        }
        is_news
    }

    pub(super) fn pass_sources_on(&mut self, old: TableId, new: TableId) {
        if let Some(provenance) = self.provenances.get(&old).cloned() {
            self.provenances.insert(new, Provenance { begun_at: None, ..provenance });
        }
    }

    /// A table was dropped or renamed. One that had the name only within its commit leaves the last holder as it is.
    pub fn give_up(&mut self, table: TableId, name: &String) {
        if self.by_table.get(&table).is_some_and(|it| it.names.contains(name)) {
            self.last_holders.insert(name.clone(), table);
        }
    }

    /// There have been so many `labels` by now.
    pub fn inherit_doubts(&mut self, heir: &Heir, labels: usize) {
        let Heir { table, name, .. } = *heir;
        let knows_better = self.by_table.get(&table).is_some_and(|own| own.names.contains(name));
        let may_be_copied =
            |it: &Lineage| !knows_better && heir.written_at.is_none_or(|at| at > it.in_force_at());
        let holder =
            self.last_holders.remove(name).filter(|it| self.by_table.get(it).is_some_and(may_be_copied));
        let mut sources = Vec::<TableId>::new();
        if let Some(own) = self.provenances.get_mut(&table) {
            sources.extend(
                own.sources.iter().filter(|it| self.by_table.get(it).is_some_and(|it| it.stands_for(name))),
            );
            // From now on its own lineage tells.
            own.sources.retain(|it| self.by_table.get(it).is_some_and(|it| !it.names.contains(name)));
        }
        for source in holder.into_iter().chain(sources) {
            self.inherit(heir, self.by_table[&source].clone(), labels);
        }
    }

    fn inherit(&mut self, heir: &Heir, source: Lineage, labels: usize) {
        let aside = source.aside.as_ref().filter(|aside| aside.names.contains(heir.name));
        let missed = aside.map_or(Vec::new(), |aside| self.gaps_over(aside.since..labels, GapKind::Lacked));
        // It does hold what was loaded into it under the name that it had.
        let former_name = self.former_names.get(&heir.table).map(|all| GapKind::Named(digest_of(&all[0])));
        let mut doubts = Vec::new();
        for gap in source.gaps.iter().chain(&missed) {
            if gap.kind != GapKind::Lacked {
                doubts.push(gap.clone());
                continue;
            }
            let [earlier, own] = [GapKind::Unknown, former_name.unwrap_or(GapKind::Unknown)]
                .map(|kind| Gap { kind, ..gap.clone() });
            doubts.extend(earlier.moved(|position| position.min(heir.born_at)));
            doubts.extend(own.moved(|position| position.max(heir.born_at)));
        }
        let own = Arc::make_mut(&mut self.by_table).entry(heir.table).or_insert_with(|| Lineage {
            name: heir.name.clone(),
            restored_at: source.restored_at,
            ..Lineage::default()
        });
        put_first(&mut own.names, heir.name);
        doubts.retain(|gap| !own.gaps.contains(gap));
        own.gaps.extend(doubts);
        let cuts = Vec::from_iter(source.cuts.into_iter().filter(|cut| !own.cuts.contains(cut)));
        own.cuts.splice(..0, cuts);
    }
}
