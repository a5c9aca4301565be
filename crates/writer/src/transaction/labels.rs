//! A transaction's label. It makes a repeat do nothing, unless restores have undone the first try in all its tables.

use std::sync::Arc;
use std::time::SystemTime;

use berth_catalog::{Attempt, Edit, Label, Load, Origin, Premise, Snapshot, Verdict, Writes};
use berth_types::{Code, Result, Table, TableId};

use super::Transaction;

/// What a transaction has done under its label. A savepoint keeps a copy.
#[derive(Debug, Clone, Default)]
pub(super) struct Labelled {
    pub label: Option<Label>,
    /// Those that were loaded under it.
    tables: Vec<Arc<Table>>,
    /// Those that its statements were to change, with or without a label.
    targets: Vec<TableId>,
    /// See [`Attempt::digests`].
    digests: [u64; 2],
    /// Once it is settled.
    attempt: Option<Arc<Attempt>>,
}

impl Transaction {
    /// If a recent commit had this label, this one succeeds without changing anything. Says whether that is known already.
    /// But its commit fails if that was of other tables or rows.
    pub fn set_label(&mut self, label: Label, table: &Arc<Table>) -> Result<bool> {
        if self.labelled.label.is_some_and(|own| !own.matches(label)) {
            return Err(Code::InvalidSetting.error("a transaction can have only one label"));
        }
        let now = self.context().catalog.cached();
        let restores_it = |edit: &Edit| match edit {
            Edit::Labels(all) => all.iter().any(|it| label.matches(*it)),
            Edit::Rewind { origin, .. } => origin.brings(label),
            _ => false,
        };
        if self.edits.iter().any(restores_it) {
            return Err(
                Code::InvalidSetting.error("this transaction has restored the label: commit that first")
            );
        }
        if !self.labelled.tables.iter().any(|known| known.name == table.name) {
            self.labelled.tables.push(table.clone());
        }
        let tables = self.judged_tables(&now);
        let verdict = now.judge(label, &Vec::from_iter(tables.iter().map(|it| now.namesake_of(it))))?;
        let label = if verdict == Verdict::Undone { label.as_reload(now.version) } else { label };
        let label = *self.labelled.label.get_or_insert(label);
        self.repeats = self.repeats.or(now.committed_as(label));
        if self.repeats.is_none() {
            now.check_takes_label(table, label)?;
        }
        Ok(self.repeats.is_some())
    }

    /// While this is set, what it writes is its label's load. Any other write may be of rows from anywhere.
    pub fn set_loading(&mut self, is_loading: bool) {
        self.is_loading = is_loading;
    }

    pub fn is_loading(&self) -> bool {
        self.is_loading
    }

    /// Of some rows of a COPY.
    pub fn add_to_digest(&mut self, digest: u64) {
        let own = &mut self.labelled.digests[usize::from(!self.is_loading)..];
        own.iter_mut().for_each(|sum| *sum = sum.wrapping_add(digest));
    }

    pub(super) fn note_target(&mut self, table: TableId) {
        if !self.labelled.targets.contains(&table) {
            self.labelled.targets.push(table);
        }
    }

    pub(super) fn note_writes(&mut self, table: &Table, writes: Writes) {
        if !self.is_loading && !table.is_temporary() && !self.by_sql.contains(&(table.id, writes)) {
            self.by_sql.push((table.id, writes));
        }
    }

    /// All that the draft `table` has so far is from there.
    pub fn note_restored(&mut self, table: TableId, origin: Origin) {
        self.by_sql.retain(|(written, _)| *written != table);
        self.edits.push(Edit::Rewind { table, origin });
    }

    /// What it has made of a table, by TRUNCATE, a change of layout or a restore.
    pub fn own_id(&self, committed: TableId) -> TableId {
        self.replacements().fold(committed, |id, (old, new)| if old == id { new } else { id })
    }

    /// The id that a table had before this transaction truncated it or changed its layout.
    pub fn committed_id(&self, own: TableId) -> TableId {
        self.replacements().rfold(own, |id, (old, new)| if new == id { old } else { id })
    }

    fn replacements(&self) -> impl DoubleEndedIterator<Item = (TableId, TableId)> {
        self.edits.iter().filter_map(|edit| match edit {
            Edit::Replace { old, new } => Some((old.id, *new)),
            _ => None,
        })
    }

    /// The lasting tables that it loads, writes or redefines, as everybody else sees them.
    fn judged_tables(&self, now: &Snapshot) -> Vec<Arc<Table>> {
        let committed = |id: TableId| Some(now.visible_table(self.committed_id(id))?.table.clone());
        let loaded = self.labelled.tables.iter().map(|own| {
            committed(own.id).filter(|_| !now.tables.contains_key(&own.name)).unwrap_or_else(|| own.clone())
        });
        let edited = self.edits.iter().filter_map(|edit| match edit {
            Edit::Drop(table) => Some(table),
            Edit::Alter { before, .. } => Some(&before.id),
            _ => None,
        });
        let others = self.written.keys().chain(&self.skipped).chain(edited).filter_map(|id| committed(*id));
        loaded.chain(others).filter(|table| !table.is_temporary()).collect()
    }

    /// See [`Attempt::targets`].
    fn targets(&self, now: &Snapshot) -> Vec<String> {
        let loaded = self.labelled.tables.iter().map(|it| it.id);
        let ids = self
            .labelled
            .targets
            .iter()
            .copied()
            .chain(loaded)
            .chain(self.replacements().map(|(_, new)| new));
        let as_left = |id: TableId| {
            let altered = self.edits.iter().rev().find_map(|edit| match edit {
                Edit::Alter { after, .. } if after.id == id => Some(after),
                _ => None,
            });
            altered.or_else(|| Some(&now.retained_table(id)?.table))
        };
        let tables = ids.map(|id| self.own_id(id)).filter(|id| !self.has_dropped(*id)).filter_map(as_left);
        tables.filter(|it| !it.is_temporary()).map(|it| it.name.clone()).collect()
    }

    /// Completes its label and its restores for the commit. Fails if doing nothing would leave out some of its effects, or
    /// doing all could double some.
    pub(super) fn settle_label(&mut self) -> Result<()> {
        let mut origins = Vec::new();
        for edit in &mut self.edits {
            if let Edit::Rewind { table, origin } = edit {
                if self.by_sql.iter().any(|it| it.0 == *table) {
                    origin.note_write();
                }
                origins.push(&*origin);
            }
        }
        if !origins.iter().all(|one| origins.iter().all(|other| one.agrees_with(other))) {
            return Err(Code::Unsupported.error(
                "a backup with labels from before an upgrade cannot be restored in one transaction with another backup or \
                 a snapshot: commit each restore by itself",
            ));
        }
        let Some(label) = self.labelled.label else { return Ok(()) };
        let now = self.context().catalog.cached();
        let mut attempt = Attempt::of(label, &self.labelled.tables);
        (attempt.tables, attempt.targets) = (self.judged_tables(&now), self.targets(&now));
        (attempt.digests, attempt.writes_rows) = (self.labelled.digests, self.appends > 0);
        attempt.record(self.load(), &now);
        let attempt = Arc::new(attempt);
        (self.labelled.label, self.labelled.attempt) = (Some(attempt.label), Some(attempt.clone()));
        if label.is_reload() || self.repeats.is_some() {
            self.check_no_restore(label, &now)?;
        }
        let verdict = attempt.verdict(&now)?;
        match verdict {
            Verdict::Done => self.repeats = self.repeats.or(Some(now.version)),
            _ if label.is_reload() && self.repeats.is_none() => self.check_only_loads(&now)?,
            Verdict::New => {}
            // A label from before an upgrade tells nothing of the tables behind a temporary one, so no retry would know better.
            Verdict::Undone if self.loads_seem_done(label, &now) => {
                return Err(Label::refusal("a table that its other statements write has been restored"));
            }
            Verdict::Undone => self.check_not_undone(&now)?,
        }
        self.rely_on([Premise::Verdict(attempt, verdict)]);
        Ok(())
    }

    fn loads_seem_done(&self, label: Label, now: &Snapshot) -> bool {
        let loaded =
            self.labelled.tables.iter().filter(|it| !it.is_temporary()).map(|it| now.namesake_of(it));
        now.judge(label, &Vec::from_iter(loaded)).is_ok_and(|it| it == Verdict::Done)
    }

    fn load(&self) -> Load {
        let clock = &self.context().clock;
        let earliest = clock.earliest().and_then(|time| time.duration_since(SystemTime::UNIX_EPOCH).ok());
        Load {
            table: self.labelled.tables[0].id,
            digest_of_rows: 0,
            outline: None,
            by_sql: self.by_sql.iter().fold(Writes::default(), |all, (_, writes)| all | *writes),
            earliest_s: earliest.map_or(0, |time| time.as_secs()),
            latest_s: clock.latest_known_us() as u64 / 1_000_000,
        }
    }

    /// For a repeat that is to be skipped. Fails if a restore has come between, or if another load has won the label.
    pub(super) fn check_not_undone(&self, now: &Snapshot) -> Result<()> {
        match self.labelled.attempt.as_ref().map(|attempt| attempt.verdict(now)).transpose()? {
            Some(Verdict::Undone) => Err(Code::Conflict.error(
                "a restore has meanwhile undone a load with this label; nothing was committed, so try again",
            )),
            _ => Ok(()),
        }
    }

    /// Its label was judged by the tables that everybody else sees.
    fn check_no_restore(&self, label: Label, now: &Snapshot) -> Result<()> {
        let restores = self.edits.iter().any(|edit| match edit {
            Edit::Alter { before, after } => {
                before.name != after.name && now.is_restored_apart(before.id, label)
            }
            Edit::Rewind { table, .. } => {
                !now.table(*table).is_some_and(|it| now.is_label_of_restore(&it.table.name, label))
            }
            _ => false,
        });
        match restores {
            true => Err(Code::InvalidSetting
                .error("this transaction restores a table and repeats a label: commit the restore first")),
            false => Ok(()),
        }
    }

    /// For a load that is to be stored again. Its own writes and tables could have the rows already.
    fn check_only_loads(&self, now: &Snapshot) -> Result<()> {
        let is_lasting = |id| now.visible_table(id).is_some_and(|it| !it.table.is_temporary());
        let moves_table = |edit: &Edit| match *edit {
            Edit::Drop(id) => is_lasting(self.committed_id(id)) && self.own_id(id) == id,
            Edit::Alter { ref before, ref after } => before.name != after.name,
            Edit::Undrop(_) => true,
            _ => false,
        };
        if self.by_sql.iter().any(|(_, writes)| writes.add) || self.edits.iter().any(moves_table) {
            return Err(Label::refusal(
                "its table has been restored, and this transaction also adds other rows or moves tables, which may bring it back",
            ));
        }
        Ok(())
    }
}
