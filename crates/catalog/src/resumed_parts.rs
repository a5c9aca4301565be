//! Which parts of a RESUME a table holds, after restores.
//!
//! A part's label tells. One without a label counts as it is listed, unless by the clock a restore may have changed that.
//! Clocks only ever give a reason to refuse.
//!
//! A user mends a list by leaving rows without a time, as a *word* that the table has their files. The next run makes them a
//! part, so that later restores and deletes count against them as against any. But nothing shows a table to lack them.

use std::collections::{BTreeSet, HashMap, HashSet};

use berth_types::{Table, TableId, Version};

use crate::labelled::verdict::Try;
use crate::labels::holdings::{Holding, Holdings, Restores};
use crate::labels::loads::{Name, name_of};
use crate::labels::{PARTS, PLACE_OF_WORDS};
use crate::{Label, Loss, Snapshot};

/// How long after its time a part may have been committed. 0.2.0 gave it the time at which its load began.
const COMMIT_LAG_MAX_US: i64 = 24 * 3600 * 1_000_000;

/// As its list has it.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct ListedPart<'a> {
    pub loaded_at_us: i64,
    pub place: &'a str,
    pub was_undone: bool,
}

/// By their labels' names.
type Parts<'a> = HashMap<Name, (Try<'a>, Holding)>;

/// With one for all the rows of a word, whatever their places.
fn with_words<'a>(listed: &BTreeSet<ListedPart<'a>>, known: &Parts) -> BTreeSet<ListedPart<'a>> {
    let as_word = |part: &ListedPart<'a>| ListedPart { place: PLACE_OF_WORDS, ..*part };
    listed
        .iter()
        .map(|part| Some(as_word(part)).filter(|it| known.contains_key(&it.name())).unwrap_or(*part))
        .collect()
}

impl ListedPart<'_> {
    fn name(&self) -> Name {
        name_of(Label::of_part(self.loaded_at_us, self.place).2.expect("a new label is strong").1)
    }
}

impl Snapshot {
    pub fn was_restored(&self, table: &Table) -> bool {
        self.restores_of(table).is_some()
    }

    pub fn lacks_part(&self, table: &Table, part: Label) -> bool {
        let restores = self.restores_of(table);
        self.tries(part).all(|it| self.holding(restores.as_ref(), Some(table), it) == Holding::Lacked)
    }

    /// The remembered parts that are `listed` for the table, or were loaded under any name that it has had, each with whether
    /// the table holds it.
    fn parts_of(&self, table: &Table, listed: &BTreeSet<ListedPart>) -> Parts<'_> {
        let Holdings { names, restores, .. } = self.holdings_at(table, self.version);
        let listed = HashSet::<Name>::from_iter(listed.iter().map(ListedPart::name));
        let is_own = |(name, commit): &(Name, Try)| {
            listed.contains(name) || commit.loaded().is_some_and(|it| names.contains(&it))
        };
        // A write after the owner's word may still put back rows from before the restore.
        let word = restores.as_ref().and_then(|it| Some((it.at, self.allowed_at(table, it.at)?)));
        let is_unwritten = |word| {
            self.retained.get(&table.id).is_some_and(|it| it.since < word)
                && !self.is_edited_after(table.id, word)
        };
        let is_accepted =
            |part| word.is_some_and(|(restore, word)| self.follows(part, restore) || is_unwritten(word));
        let earlier = self.labels.earlier_of(*PARTS).map(|it| (name_of(it.0), Try::Earlier(it)));
        let recorded = self.labels.loads.entries().filter(|it| it.role() == *PARTS);
        let all = earlier.chain(recorded.map(|it| (it.name(), Try::Recorded(it))));
        let mut parts = HashMap::new();
        for (name, commit) in all.filter(is_own) {
            let holding = match self.holding(restores.as_ref(), Some(table), commit) {
                Holding::Changed if is_accepted(commit) => Holding::Whole,
                holding => holding,
            };
            // A backup may have brought a part a second time.
            if holding == Holding::Whole || !parts.contains_key(&name) {
                parts.insert(name, (commit, holding));
            }
        }
        parts
    }

    /// Whether every part that they may have undone still has its label.
    fn remembers_parts_since(&self, restores: &Restores) -> bool {
        let labels = &self.labels;
        restores.oldest_source.is_some_and(|source| {
            restores.labels_later_parts
                && labels.loads.forgotten_until <= source.version
                // A source from among the forgotten ones gets the position just after them.
                && labels.last_forgotten_part.is_none_or(|last| labels.count_at(source.version) > last + 1)
        })
    }

    /// Whether SQL, and not just a load, has written to the list after that version.
    fn is_edited_after(&self, list: TableId, version: Version) -> bool {
        self.last_sql_write(list) > version
    }

    /// Whether the part wrote a table of none of these names, such as that of its rejects, which may have its rows still.
    fn is_held_elsewhere(&self, part: Try, names: &BTreeSet<u64>) -> bool {
        let Try::Recorded(entry) = part else { return false };
        entry.kind().written.iter().filter(|(name, _)| !names.contains(name)).any(|&(name, id)| {
            self.table_of(name, id).is_some_and(|it| {
                self.holding(self.restores_of(it).as_ref(), Some(it), part) != Holding::Lacked
            })
        })
    }

    fn follows(&self, commit: Try, version: Version) -> bool {
        let at = self.moment_of(commit);
        at.cluster == self.cluster && at.version > version
    }

    /// The last restore of a list that went back to the same moment as its table. It was right about all that it had then.
    fn joint_restore(&self, table: &Table, list: &Table) -> Option<Restores> {
        let own = |table: &Table| {
            self.labels.holdings_of(table.id).restores.clone().or_else(|| self.restores_of(table))
        };
        let (moments, last) =
            (|it: &Restores| (it.oldest_taken_us, it.taken_us), self.restores_of(table)?.at);
        own(list).filter(|it| own(table).is_some_and(|own| own.at == last && moments(&own) == moments(it)))
    }

    /// Whether, by a restore of either, `table` may have a part that its `list` lacks, and neither a run nor the user has seen
    /// to that since.
    pub fn is_list_behind(
        &self,
        table: &Table,
        list: &Table,
        parts: &BTreeSet<ListedPart>,
        has_timeless_row: bool,
    ) -> bool {
        let (of_table, of_list) = (self.restores_of(table), self.restores_of(list));
        let Some(last) = of_table.iter().chain(&of_list).map(|it| it.at).max() else { return false };
        let mut unlisted = self.parts_of(table, parts);
        let parts = with_words(parts, &unlisted);
        let listed =
            Vec::from_iter(parts.iter().filter_map(|part| Some((part, unlisted.remove(&part.name())?))));
        if has_timeless_row && self.is_edited_after(list.id, last) {
            return false;
        }
        let runs = listed
            .iter()
            .map(|(_, (commit, _))| self.moment_of(*commit))
            .filter(|it| it.cluster == self.cluster);
        let allowed_at = of_table.as_ref().and_then(|it| self.allowed_at(table, it.at));
        let checked_at = runs.map(|it| it.version).chain(allowed_at).max().filter(|at| *at > last);
        let is_joint = self.joint_restore(table, list).is_some();
        let words = listed
            .iter()
            .filter(|(part, (_, holding))| part.place == PLACE_OF_WORDS && *holding == Holding::Whole);
        let words = Vec::from_iter(words.map(|(_, (commit, _))| self.moment_of(*commit)));
        let (names, holdings) =
            (self.holdings_at(list, self.version).names, self.labels.holdings_of(table.id));
        unlisted.into_values().any(|(part, holding)| {
            let at = self.moment_of(part);
            // A table may have several lists. But one that is new to it may stand for any.
            let is_of_another_list = matches!(part, Try::Recorded(entry)
                if !parts.is_empty() && !entry.kind().written.iter().any(|(name, _)| names.contains(name)));
            // A restore has taken it from the list, or brought it back to the table.
            let is_lost = !matches!(
                self.holding(of_list.as_ref(), Some(list), part),
                Holding::Whole | Holding::Changed
            );
            let is_back = of_table.is_some() && !is_joint && !self.follows(part, last);
            holding != Holding::Lacked
                && !is_of_another_list
                && (is_lost && of_list.is_some() || is_back)
                && checked_at.is_none_or(|it| self.follows(part, it))
                && !holdings.has_only_parts_after(at)
                && !words.iter().any(|word| word.cluster == at.cluster && word.version > at.version)
        })
    }

    /// Whether `table` or its `list` has kept rows of commits that an operator gave up, so that either may have a part which
    /// the other lacks, and the user has neither made the list anew nor left a row without a time in it since.
    /// A list that the load itself is just making may stand for one that was lost.
    pub fn is_list_unsure_after_loss(&self, table: &Table, list: &Table, has_timeless_row: bool) -> bool {
        let lacks_word = |loss: &Loss| self.label_of_mend(loss, table, list).is_some();
        let (table, list) = (table.id, list.id);
        let Some(own) = self.retained.get(&list) else { return false };
        let earlier_ids = self.retained.get(&table).into_iter().flat_map(|it| &it.replaces);
        self.losses.iter().any(|loss| {
            let is_seen_to = own.since > loss.seen && !self.drafts.contains_key(&list)
                || has_timeless_row && self.is_edited_after(list, loss.seen);
            let has_adopted =
                earlier_ids.clone().chain([&table, &list]).any(|id| loss.adopted.contains_key(id));
            has_adopted && !is_seen_to && lacks_word(loss)
        })
    }

    /// What to commit with a word, so that it goes on counting for the losses so far. None until words can be parts.
    pub fn labels_of_word(&self, table: &Table, list: &Table) -> Option<Vec<Label>> {
        self.records_loads()
            .then(|| self.losses.iter().filter_map(|it| self.label_of_mend(it, table, list)).collect())
    }

    fn label_of_mend(&self, loss: &Loss, table: &Table, list: &Table) -> Option<Label> {
        self.word_on(&format!("{} list {:?} of {:?}", loss.table_ids.end.0, list.name, table.name))
    }

    /// The times of those `parts` of the `list` whose rows a restore has taken from `table`. None if nothing tells.
    pub fn undone_parts(
        &self,
        table: &Table,
        list: &Table,
        parts: &BTreeSet<ListedPart>,
        has_timeless_row: bool,
    ) -> Option<BTreeSet<i64>> {
        let Some(restores) = self.restores_of(table) else {
            return Some(parts.iter().filter(|it| it.was_undone).map(|it| it.loaded_at_us).collect());
        };
        let (mut undone, mut forgotten, mut unlisted) =
            (BTreeSet::new(), Vec::new(), self.parts_of(table, parts));
        let (mut is_newly_undone, mut is_run_since) = (false, false);
        let (mut last_held, mut last_unsure) = (None, None);
        // The restores have left all parts up to this time alone.
        let mut settled_us = restores.oldest_taken_us - COMMIT_LAG_MAX_US;
        let names =
            [table, list].into_iter().flat_map(|it| self.holdings_at(it, self.version).names).collect();
        let parts = with_words(parts, &unlisted);
        for part in &parts {
            let time = part.loaded_at_us;
            match unlisted.remove(&part.name()) {
                Some((commit, Holding::Whole)) => {
                    last_held = Some(time);
                    is_run_since |= self.follows(commit, restores.at);
                    if !restores.concern(self.moment_of(commit)) {
                        settled_us = settled_us.max(time);
                    }
                    continue;
                }
                Some((commit, Holding::Lacked))
                    if part.place != PLACE_OF_WORDS
                        && (part.was_undone || !self.is_held_elsewhere(commit, &names)) =>
                {
                    is_newly_undone |= !part.was_undone
                }
                Some(_) => last_unsure = Some(part.was_undone.then_some(time)?),
                None => {
                    forgotten.push(part);
                    if !part.was_undone {
                        continue;
                    }
                }
            }
            undone.insert(time);
        }
        // A part that was undone does not matter if the table holds all that was loaded in its stead.
        if last_unsure.is_some() && (is_newly_undone || last_held < last_unsure) {
            return None;
        }
        // The table may have the same files by parts that have left the list.
        let holdings = self.labels.holdings_of(table.id);
        let may_have = |&(part, holding): &(Try, Holding)| {
            holding != Holding::Lacked && !holdings.has_only_parts_after(self.moment_of(part))
        };
        if is_newly_undone && unlisted.values().any(may_have) {
            return None;
        }
        let same = self.joint_restore(table, list);
        // A word is on the table and the list as they were then.
        let last_restore = self.restores_of(list).map_or(restores.at, |it| it.at.max(restores.at));
        let went_back_with_it = same.as_ref().is_some_and(|it| !self.is_edited_after(list.id, it.at));
        if has_timeless_row && !went_back_with_it && !self.is_edited_after(list.id, last_restore) {
            return None;
        }
        // A part without a label may be one that the user has rewritten, as when its folder was moved.
        let may_be_rewritten = |&(part, holding): &(Try, Holding)| {
            holding != Holding::Whole
                && !went_back_with_it
                && self.is_edited_after(list.id, self.moment_of(part).version)
        };
        if !forgotten.is_empty() && !is_run_since && unlisted.values().any(may_be_rewritten) {
            return None;
        }
        let is_in_doubt = |part: &&ListedPart| {
            same.as_ref().is_none_or(|same| part.loaded_at_us > same.restored_us)
                && (part.was_undone || part.loaded_at_us > settled_us)
        };
        (is_run_since || self.remembers_parts_since(&restores) || !forgotten.iter().any(is_in_doubt))
            .then_some(undone)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use berth_types::Version;

    use super::*;
    use crate::RestoreTimes;
    use crate::labels::earlier::OF_ONE_ROLE_MAX;

    /// Part N was loaded at the time N, as version N. The table then went back to just after the part `kept`.
    fn undone_after_restore(parts: i64, kept: i64) -> Option<BTreeSet<i64>> {
        let mut cluster = Snapshot { feature_version: 8, ..Snapshot::default() };
        let table = Table { name: "t".into(), ..Table::default() };
        let part = |loaded_at_us| ListedPart { loaded_at_us, place: "in", was_undone: false };
        cluster.begin_labelling_parts();
        for time in 1..=parts {
            cluster.version.0 += 1;
            cluster
                .add_label(crate::Attempt::of(Label::of_part(time, "in"), &[Arc::new(table.clone())]).label);
        }
        let times = RestoreTimes { taken_us: kept, restored_us: parts };
        let mut holdings = cluster.origin_at(&table, Version(kept as u64), times).restored.unwrap().holdings;
        holdings.restores.as_mut().unwrap().at = cluster.version;
        Arc::make_mut(&mut cluster.labels).holdings.insert(table.id, Arc::new(holdings));
        let list = Table { id: TableId(99), name: "done".into(), ..Table::default() };
        cluster.undone_parts(&table, &list, &(1..=parts).map(part).collect(), false)
    }

    #[test]
    fn forgotten_parts_are_in_doubt_only_if_a_restore_went_back_among_them() {
        let parts = OF_ONE_ROLE_MAX as i64 + 5;
        assert_eq!(undone_after_restore(parts, 2), None);
        assert_eq!(undone_after_restore(parts, parts - 1), Some([parts].into()));
    }
}
