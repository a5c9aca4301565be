//! How the gaps of a restored table become *doubts* in the table that takes its place.
//!
//! They go two ways. They follow rows from table to table, and count once those rows are under a name whose loads are in
//! the gaps. And since rows may travel outside the cluster, they stay with the name, for any table that takes it and whose
//! rows are not known to be older than the restore. Neither way ever says that a table lacks a load, so neither can double one.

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
    /// If it began as a copy: the last version at which its original's rows were written.
    as_of: Option<Version>,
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

    pub fn has_sources(&self, table: TableId) -> bool {
        self.provenances.get(&table).is_some_and(|it| !it.sources.is_empty())
    }

    pub fn last_holder(&self, name: &String) -> Option<TableId> {
        self.last_holders.get(name).copied()
    }

    /// How old a table's rows are.
    pub fn as_of(&self, table: TableId, written_at: Version) -> Version {
        self.provenances.get(&table).and_then(|it| it.as_of).unwrap_or(written_at)
    }

    /// The tables with a lineage whose rows these may have, each with whether it is known by one of `table`'s names.
    fn sources_of(&self, from: &[TableId], (table, name): (TableId, &String)) -> Vec<(TableId, bool)> {
        let own = self.by_table.get(&table).into_iter().flat_map(|it| &it.names);
        let is_namesake = |it: &Lineage| own.clone().chain([name]).any(|name| it.stands_for(name));
        let earlier = from.iter().filter_map(|it| self.provenances.get(it)).flat_map(|it| &it.sources);
        earlier.chain(from).filter_map(|id| Some((*id, is_namesake(self.by_table.get(id)?)))).collect()
    }

    /// A table has got its first rows from these. If it is a copy, they were written `as_of` then.
    pub fn note_first_rows(&mut self, table: (TableId, &String), from: &[TableId], as_of: Option<Version>) {
        let sources = self.sources_of(from, table).into_iter().map(|(id, _)| id);
        self.provenances.insert(table.0, Provenance { sources: Vec::new(), as_of });
        self.add_sources(table.0, sources);
        let is_older = |it: &Lineage| it.is_inherited && as_of.is_some_and(|at| at <= it.in_force_at());
        if self.by_table.get(&table.0).is_some_and(is_older) {
            Arc::make_mut(&mut self.by_table).remove(&table.0);
        }
    }

    /// Some rows that come back from a restored table take no load from the one that they mend. But if that has room for
    /// the whole of it, it may have been emptied. Says whether it is news.
    pub fn note_more_rows(&mut self, table: (TableId, &String), from: &[TableId], is_whole: bool) -> bool {
        let counts = |(id, is_namesake): &(TableId, bool)| !is_namesake || is_whole && from.contains(id);
        let sources = self.sources_of(from, table).into_iter().filter(counts);
        self.add_sources(table.0, sources.map(|(id, _)| id))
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

    /// A restored table is no longer known to lack the loads that these tables may have given back. `copied` tells
    /// of a table with its columns when that was written, and how many labels there had been. Says whether it is news.
    pub fn note_rows_put_back(
        &mut self,
        table: (TableId, &String),
        from: &[TableId],
        copied: Option<(Version, usize)>,
    ) -> bool {
        let Some(mut own) = self.by_table.get(&table.0).cloned() else { return false };
        let namesakes = self.sources_of(from, table).into_iter().filter(|(_, is_namesake)| *is_namesake);
        let namesakes = Vec::from_iter(namesakes.map(|(id, _)| &self.by_table[&id]));
        let saved_at = copied.filter(|(at, _)| *at <= own.in_force_at()).map(|(_, labels)| labels);
        let may_be_back = |gap: &Gap| match namesakes[..] {
            [] => saved_at > Some(gap.positions.start),
            _ => !namesakes.iter().all(|it| it.lacks(gap)),
        };
        let back = own.gaps.iter_mut().filter(|gap| gap.kind == GapKind::Lacked && may_be_back(gap));
        let is_news = back.map(|gap| gap.kind = GapKind::Unknown).count() > 0;
        if is_news {
            Arc::make_mut(&mut self.by_table).insert(table.0, own);
        }
        is_news
    }

    pub(super) fn pass_sources_on(&mut self, old: TableId, new: TableId) {
        let sources = self.provenances.get(&old).map(|it| it.sources.clone());
        self.add_sources(new, sources.into_iter().flatten());
    }

    /// A table was dropped or renamed.
    pub fn give_up(&mut self, table: TableId, name: &String) {
        match self.by_table.get(&table).is_some_and(|it| it.names.contains(name)) {
            true => self.last_holders.insert(name.clone(), table),
            false => self.last_holders.remove(name),
        };
    }

    /// There have been so many `labels` by now.
    pub fn inherit_doubts(&mut self, heir: &Heir, labels: usize) {
        let Heir { table, name, .. } = *heir;
        let as_of = heir.written_at.map(|at| self.as_of(table, at));
        let knows_better = self.by_table.get(&table).is_some_and(|own| own.names.contains(name));
        let may_be_copied = |it: &Lineage| !knows_better && as_of.is_none_or(|at| at > it.in_force_at());
        let holder =
            self.last_holders.remove(name).filter(|it| self.by_table.get(it).is_some_and(may_be_copied));
        let mut sources = Vec::new();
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
            is_inherited: true,
            ..Lineage::default()
        });
        put_first(&mut own.names, heir.name);
        doubts.retain(|gap| !own.gaps.contains(gap));
        own.gaps.extend(doubts);
        let cuts = Vec::from_iter(source.cuts.into_iter().filter(|cut| !own.cuts.contains(cut)));
        own.cuts.splice(..0, cuts);
    }
}
