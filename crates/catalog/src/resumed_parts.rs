//! Which parts of a RESUME a table holds, after restores.
//!
//! A part's label tells. One without a label counts as it is listed, unless by the clock a restore may have changed that.
//! Clocks only ever give a reason to refuse.

use std::collections::{BTreeSet, HashSet};

use berth_types::{Table, TableId};

use crate::labels::lineage::digest_of;
use crate::{Cut, Label, Snapshot};

/// How long after its time a part may have been committed. 0.2.0 gave it the time at which its load began.
const COMMIT_LAG_MAX_US: i64 = 24 * 3600 * 1_000_000;

/// As its list has it.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct ListedPart<'a> {
    pub loaded_at_us: i64,
    pub place: &'a str,
    pub was_undone: bool,
}

impl Label {
    /// Tells the labels of the parts that were loaded into tables of these names. Those go wherever their table does.
    pub fn is_part_of<'a>(tables: impl IntoIterator<Item = &'a Table>) -> Box<dyn Fn(Label) -> bool + Send> {
        let names = HashSet::<u64>::from_iter(tables.into_iter().map(|table| digest_of(&table.name)));
        Box::new(move |label| label.is_of_a_part() && label.3.is_some_and(|name| names.contains(&name)))
    }
}

impl Snapshot {
    /// Whether a restore has taken parts from the `list` that `table` holds, and neither a run nor the user has seen to that
    /// since. The user leaves a row without a time.
    pub fn is_list_behind(
        &self,
        table: &Table,
        list: TableId,
        parts: &BTreeSet<ListedPart>,
        has_timeless_row: bool,
    ) -> bool {
        let Some(cut) = self.cuts(list).last() else { return false };
        let is_written = self.retained.get(&list).is_some_and(|list| list.written_at > cut.in_force_at);
        if has_timeless_row && is_written
            || parts.last().is_some_and(|part| part.loaded_at_us > cut.restored_us)
        {
            return false;
        }
        let (lineages, held) = (&self.labels.lineages, self.labels.parts_held(table));
        let is_held = |part: &&ListedPart| {
            let label = Label::of_part(part.loaded_at_us, part.place);
            self.labels.commits_in(table.id, label).any(|(_, is_held)| is_held == Some(true))
        };
        // The list's lineage says nothing of the labels that came with the table's backup.
        let is_newer = self.cuts(table.id).last().is_none_or(|own| own.taken_us > cut.taken_us);
        held.iter()
            .any(|at| is_newer && lineages.is_brought(*at) || lineages.holds(list, *at, None) != Some(true))
            && held.len() > parts.iter().filter(is_held).count()
    }

    /// Whether `table` or its `list` has kept rows of commits that an operator gave up, so that either may have a part which
    /// the other lacks, and the user has neither made the list anew nor left a row without a time in it since.
    /// A list that the load itself is just making may stand for one that was lost.
    pub fn is_list_unsure_after_loss(&self, table: TableId, list: TableId, has_timeless_row: bool) -> bool {
        let Some(own) = self.retained.get(&list) else { return false };
        let earlier_ids = self.retained.get(&table).into_iter().flat_map(|it| &it.replaces);
        self.losses.iter().any(|loss| {
            let is_seen_to = own.since > loss.seen && !self.drafts.contains_key(&list)
                || has_timeless_row && own.written_at > loss.seen;
            !is_seen_to && earlier_ids.clone().chain([&table, &list]).any(|id| loss.adopted.contains_key(id))
        })
    }

    /// The times of those `parts` of the table `list` whose rows a restore has taken from `table`. None if nothing tells.
    pub fn undone_parts(
        &self,
        table: &Table,
        list: TableId,
        parts: &BTreeSet<ListedPart>,
    ) -> Option<BTreeSet<i64>> {
        let (mut undone, mut held, mut unknown) = (BTreeSet::new(), Vec::new(), Vec::new());
        let (mut is_newly_undone, mut last_unsure) = (false, None);
        for part in parts {
            let Ok(label) =
                self.label_after_restores(Label::of_part(part.loaded_at_us, part.place), table.id)
            else {
                last_unsure = Some(part.was_undone.then_some(part.loaded_at_us)?);
                undone.extend(last_unsure);
                continue;
            };
            if label.is_reload() {
                undone.insert(part.loaded_at_us);
                is_newly_undone |= !part.was_undone;
            } else if self.committed_as(label).is_some() {
                held.push(part.loaded_at_us);
            } else {
                undone.extend(part.was_undone.then_some(part.loaded_at_us));
                unknown.push(part);
            }
        }
        // A part that was undone does not matter if the table holds all that was loaded in its stead.
        if last_unsure.is_some() && (is_newly_undone || held.last() < last_unsure.as_ref()) {
            return None;
        }
        // The table may have the same files by parts that have left the list.
        if is_newly_undone && self.labels.parts_held(table).len() > held.len() {
            return None;
        }
        let last_run_us = parts.iter().map(|part| part.loaded_at_us).rfind(|time| !undone.contains(time));
        let listed_at = self.retained.get(&list).map(|list| list.written_at);
        // A snapshot from among the forgotten parts gets this position too.
        let first_remembered = self.labels.last_forgotten_part.map(|last| last + 1);
        let casts_doubt = |cut: &Cut| {
            let is_listed_since = last_run_us > Some(cut.restored_us) && listed_at > Some(cut.in_force_at);
            if is_listed_since || cut.position > first_remembered {
                return false;
            }
            let same = self.cuts(list).iter().rfind(|other| other.taken_us == cut.taken_us);
            let last_held = held.iter().copied().rfind(|time| *time < cut.taken_us);
            let held_until = last_held.max(Some(cut.taken_us - COMMIT_LAG_MAX_US));
            // A list that went back to the same moment was right about all that it had then.
            let mut since =
                unknown.iter().filter(|it| same.is_none_or(|same| it.loaded_at_us > same.restored_us));
            since.any(|part| part.was_undone || Some(part.loaded_at_us) > held_until)
        };
        (!self.cuts(table.id).iter().any(casts_doubt)).then_some(undone)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use berth_types::Version;

    use super::*;
    use crate::{LABELS_MAX, RestoreTimes};

    /// Part N was loaded at the time N, as version N. The table then went back to just after the part `kept`.
    fn undone_after_restore(parts: i64, kept: i64) -> Option<BTreeSet<i64>> {
        let mut cluster = Snapshot { feature_version: 7, ..Snapshot::default() };
        let part = |loaded_at_us| ListedPart { loaded_at_us, place: "in", was_undone: false };
        for time in 1..=parts {
            cluster.version.0 += 1;
            cluster.add_label(Label::of_part(time, "in"));
        }
        let table = Table { name: "t".into(), ..Table::default() };
        let times = RestoreTimes { taken_us: kept, restored_us: parts };
        let origin = cluster.origin_at(&table, Version(kept as u64), times);
        let labels = Arc::make_mut(&mut cluster.labels);
        labels.lineages.add(
            (table.id, table.name.clone()),
            (&origin, Vec::new()),
            labels.ever,
            cluster.version,
        );
        cluster.undone_parts(&table, TableId(99), &(1..=parts).map(part).collect())
    }

    #[test]
    fn forgotten_parts_are_in_doubt_only_if_a_restore_went_back_among_them() {
        let parts = LABELS_MAX as i64 + 5;
        assert_eq!(undone_after_restore(parts, 2), None);
        assert_eq!(undone_after_restore(parts, parts - 1), Some([parts].into()));
    }
}
