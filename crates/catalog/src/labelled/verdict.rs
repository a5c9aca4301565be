//! What becomes of a repeated load: see [`crate::labels`].

use std::sync::Arc;

use berth_types::{Code, Error, Result, Table, TableId, Version};

use crate::Snapshot;
use crate::labels::holdings::{Holding, Restores};
use crate::labels::loads::{Kind, Moment, name_of};
use crate::labels::{Label, digest_of, earlier, loads};

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Verdict {
    /// No commit is known to have had the label.
    New,
    /// Its rows are there, or no restore is to blame if they are not.
    Done,
    /// Restores have taken its rows from all of its tables.
    Undone,
}

/// A commit that had a label.
#[derive(Clone, Copy)]
pub(crate) enum Try<'a> {
    Earlier(&'a earlier::Entry),
    /// An earlier one that has lost its position.
    Overflowed(loads::Entry<'a>),
    Recorded(loads::Entry<'a>),
}

impl Try<'_> {
    /// The digest of the names that were loaded.
    pub fn loaded(self) -> Option<u64> {
        match self {
            Try::Earlier(entry) => entry.3,
            Try::Overflowed(entry) | Try::Recorded(entry) => entry.kind().loaded,
        }
    }
}

impl Snapshot {
    /// Fails if neither to store the load nor to skip it is known to be right. `tables` are those that the repeat has written.
    pub fn judge(&self, label: Label, tables: &[&Table]) -> Result<Verdict> {
        let (mut verdict, mut refusal, mut is_unrelated) = (Verdict::New, None, false);
        for commit in self.tries(label) {
            let of_own = |it: &&Table| self.holding(self.restores_of(it).as_ref(), Some(it), commit);
            let all = match commit {
                Try::Earlier(_) | Try::Overflowed(_) => Vec::from_iter(tables.iter().map(of_own)),
                Try::Recorded(entry) => self.holdings_of_written(entry),
            };
            if all.iter().all(|it| *it == Holding::Whole) {
                return Ok(Verdict::Done);
            }
            let all = Vec::from_iter(all.into_iter().chain(tables.iter().map(of_own)));
            match [Holding::Lacked, Holding::Whole].map(|kind| all.iter().filter(|it| **it == kind).count()) {
                [lacked, _] if lacked == all.len() => verdict = Verdict::Undone,
                _ if all.iter().all(|it| *it == Holding::Unrelated) => is_unrelated = true,
                [lacked, whole] if lacked > 0 && whole > 0 => {
                    refusal = Some("only some of its tables lack it, since one has been restored")
                }
                _ => refusal = Some("its table has been restored, and may or may not have its rows"),
            }
        }
        // A backup that knows of the label, and lacks its load, has not got that from another cluster either.
        if is_unrelated && verdict == Verdict::New {
            refusal = Some("its table has been restored from a backup that does not know of it");
        }
        match refusal {
            Some(reason) => Err(Label::refusal(reason)),
            None if verdict == Verdict::New && self.weak_labels.find(label).is_some() => Ok(Verdict::Done),
            None => Ok(verdict),
        }
    }

    /// For each name that the commit wrote, whether the table that has it now holds the commit.
    fn holdings_of_written(&self, entry: loads::Entry) -> Vec<Holding> {
        let Kind { written, later_names, .. } = entry.kind();
        let all = written.iter().map(|&(name, id)| {
            let table = self.table_of(name, id);
            let restored = later_names.iter().filter(|name| self.labels.restores.contains_key(*name));
            if restored.filter_map(|name| self.table_of(*name, id)).any(|it| self.comes_without(it, entry)) {
                return Holding::Unknown;
            }
            let later = later_names.iter().filter_map(|name| self.restores_by(*name, None));
            let restores = later.chain(self.restores_by(name, table)).reduce(Restores::and);
            self.holding(restores.as_ref(), table, Try::Recorded(entry))
        });
        all.collect()
    }

    fn comes_without(&self, table: &Table, entry: loads::Entry) -> bool {
        let wrote = |id| entry.kind().written.iter().any(|it| it.1 == id);
        self.labels.holdings_of(table.id).comes_without((self.cluster, table.id), entry.moment(), wrote)
    }

    /// The table that has its name now, or else itself. A job may drop its table and make it anew.
    pub fn namesake_of<'a>(&'a self, table: &'a Table) -> &'a Table {
        self.tables.get(&table.name).or_else(|| self.visible_table(table.id)).map_or(table, |it| &it.table)
    }

    /// Whether a restore has made the table, in a commit that did not have this label.
    pub fn is_restored_apart(&self, table: TableId, label: Label) -> bool {
        let Some(retained) = self.retained.get(&table) else { return false };
        let restores =
            self.restores_by(digest_of(&retained.name), self.visible_table(table).map(|it| &*it.table));
        let is_own = |it: &Restores| self.tries(label).any(|commit| self.moment_of(commit).version == it.at);
        restores.is_some_and(|it| it.tables.contains(&table) && !is_own(&it))
    }

    /// Whether the label's commit was that of a restore of this name.
    pub fn is_label_of_restore(&self, name: &String, label: Label) -> bool {
        let restores = self.restores_by(digest_of(name), None);
        restores.is_some_and(|it| self.tries(label).any(|commit| self.moment_of(commit).version == it.at))
    }

    pub(crate) fn tries(&self, label: Label) -> impl Iterator<Item = Try<'_>> {
        label.2.into_iter().flat_map(|(role, digest)| {
            let earlier = self.labels.earlier_of(role).filter(move |it| it.0 == digest);
            let [overflowed, recorded] = [&self.labels.overflow, &self.labels.loads]
                .map(|loads| loads.named(name_of(digest)).filter(move |it| it.role() == role));
            overflowed
                .map(Try::Overflowed)
                .chain(earlier.map(Try::Earlier))
                .chain(recorded.map(Try::Recorded))
        })
    }

    pub(crate) fn moment_of(&self, commit: Try) -> Moment {
        match commit {
            Try::Earlier(entry) => Moment { cluster: self.cluster, version: entry.1 },
            Try::Overflowed(entry) | Try::Recorded(entry) => entry.moment(),
        }
    }

    /// The visible table of this id, or the one that it has become.
    pub(crate) fn living(&self, id: TableId) -> Option<&Arc<Table>> {
        self.visible_table(id).map(|state| &state.table).or_else(|| self.successor_of(id))
    }

    /// The table whose name has this digest. It is likely to be `id`.
    pub(crate) fn table_of(&self, name: u64, id: TableId) -> Option<&Table> {
        let mut tables = self.living(id).into_iter().chain(self.tables.values().map(|state| &state.table));
        tables.find(|table| digest_of(&table.name) == name).map(|table| &**table)
    }

    pub(crate) fn restores_of(&self, table: &Table) -> Option<Restores> {
        self.restores_by(digest_of(&table.name), Some(table))
    }

    /// Those of a name, and of the table that has it.
    pub(crate) fn restores_by(&self, name: u64, table: Option<&Table>) -> Option<Restores> {
        let (labels, id) = (&self.labels, table.map(|it| it.id));
        let earlier = labels.lineages.about(|it| digest_of(it) == name, id).into_iter().map(|(table, it)| {
            let version =
                it.first_gap().map_or(it.restored_at, |at| labels.version_before(at).min(it.restored_at));
            Restores {
                oldest_source: Some(Moment { cluster: self.cluster, version }),
                oldest_taken_us: it.cuts.iter().map(|cut| cut.taken_us).min().unwrap_or(0),
                labels_later_parts: it.cuts.iter().all(|cut| cut.position.is_some()),
                at: it.restored_at,
                taken_us: it.cuts.last().map_or(0, |cut| cut.taken_us),
                restored_us: it.cuts.last().map_or(i64::MAX, |cut| cut.restored_us),
                aside_at: it.is_aside().then_some(it.restored_at),
                tables: vec![table],
                between: Vec::new(),
            }
        });
        let own = id.and_then(|id| labels.holdings.get(&id)?.restores.clone());
        earlier.chain(own).chain(labels.restores.get(&name).cloned()).reduce(Restores::and)
    }

    /// Without a restore that concerns it, a commit counts as held whatever has become of its rows.
    pub(crate) fn holding(&self, restores: Option<&Restores>, table: Option<&Table>, commit: Try) -> Holding {
        let at = self.moment_of(commit);
        // It was not committed here, and may have written to tables that have not come with it.
        let is_brought = matches!(commit, Try::Earlier(entry) if self.labels.lineages.is_brought(entry.2));
        if !is_brought && restores.map_or(at.cluster == self.cluster, |it| !it.concern(at)) {
            let is_left_out =
                matches!((table, commit), (Some(it), Try::Recorded(entry)) if self.comes_without(it, entry));
            return if is_left_out { Holding::Unknown } else { Holding::Whole };
        }
        let Some(table) = table else { return Holding::Unknown };
        let (holdings, own) = (self.labels.holdings_of(table.id), (self.cluster, table.id));
        let holding = match commit {
            Try::Recorded(entry) => {
                let wrote = |id| entry.kind().written.iter().any(|it| it.1 == id);
                let is_on_record = at.cluster != self.cluster
                    || self.labels.all_writes_noted_since.is_some_and(|since| since <= at.version)
                    || wrote(table.id) && self.last_sql_write(table.id) <= at.version;
                match holdings.of(own, at, wrote) {
                    Holding::Whole if !is_on_record => Holding::Changed,
                    holding => holding,
                }
            }
            Try::Overflowed(_) => Holding::Unknown,
            Try::Earlier(entry) => match self.earlier_holding(table.id, entry) {
                // It came with another table's restore.
                Holding::Unknown if is_brought && restores.is_none() && self.awaits(table, entry) => {
                    Holding::Lacked
                }
                Holding::Unknown if !is_brought => holdings.of(own, at, |_| false),
                holding => holding,
            },
        };
        let is_spared =
            |restores| !is_brought && at.cluster == self.cluster && self.spares(restores, table, commit);
        if holding == Holding::Changed && restores.is_some_and(is_spared) { Holding::Whole } else { holding }
    }

    /// Whether only SQL can be to blame if the table has lost a commit that it took. A restore in place cannot be, if it came
    /// before the commit or its source came after. Rows that were restored beside the table can, until its owner's word.
    fn spares(&self, restores: &Restores, table: &Table, commit: Try) -> bool {
        let version = self.moment_of(commit).version;
        let since = restores.aside_at.map_or(Some(Version(0)), |at| self.allowed_at(table, at));
        let is_apart = version > restores.at || restores.between.iter().any(|it| it.contains(&version));
        is_apart && since.is_some_and(|since| since < version)
    }

    /// The last commit without a label that wrote to this id.
    pub(crate) fn last_sql_write(&self, table: TableId) -> Version {
        self.retained.get(&table).map_or(self.version, |it| it.written_before_loads.unwrap_or(it.written_at))
    }

    /// Whether the table is empty, and the only one that was loaded under the label.
    fn awaits(&self, table: &Table, entry: &earlier::Entry) -> bool {
        self.records_loads()
            && entry.3 == Some(digest_of(&table.name))
            && self.table(table.id).is_some_and(|state| state.rows == 0)
    }

    /// Of a commit that recorded no ids. The table took it if it was there under its name.
    pub(crate) fn earlier_holding(
        &self,
        table: TableId,
        &earlier::Entry(_, version, position, _): &earlier::Entry,
    ) -> Holding {
        let (lineages, Some(retained)) = (&self.labels.lineages, self.retained.get(&table)) else {
            return Holding::Unknown;
        };
        let (lineage, is_brought) = (lineages.of(table), lineages.is_brought(position));
        let recorded = self.labels.holdings_of(table).restores.as_ref().map(|it| it.at);
        let (restored_at, written_at) =
            (recorded.or(lineage.map(|it| it.restored_at)), self.last_sql_write(table));
        let took = retained.since <= version
            && (lineages.former_names(table).is_empty() || retained.written_at == version)
            && !lineage.is_some_and(|it| it.may_lack(position))
            && (!is_brought || restored_at == Some(version));
        // A labelled transaction may have deleted too.
        let is_intact = retained.written_at <= version
            || written_at <= version && retained.deleted_since_s.is_none() && retained.purges == 0;
        let lacks = !is_brought
            && !self.records_loads()
            && version < retained.since
            && lineage.is_some_and(|it| {
                it.precedes(position) && [Version(0), it.restored_at].contains(&written_at)
            });
        match took {
            true if is_intact => Holding::Whole,
            true => Holding::Changed,
            false if lacks => Holding::Lacked,
            false => Holding::Unknown,
        }
    }
}

impl Label {
    /// Of a repeat that can be neither stored nor skipped.
    pub fn refusal(reason: &str) -> Error {
        Code::DuplicateObject.error(format!(
            "a load with this label has been committed, but {reason}: check the table, and use a new label if it lacks the rows"
        ))
    }
}
