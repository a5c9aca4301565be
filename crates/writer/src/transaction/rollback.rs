//! Savepoints. A small transaction goes back by forgetting rows, and a large one has its load leave their segments out.

use std::sync::Arc;

use berth_catalog::Edit;
use berth_types::{Code, Head, Result};

use super::labels::Labelled;
use super::{State, Transaction};
use crate::savepoints::Rollback;

/// How far a transaction had come.
#[derive(Debug, Clone)]
pub struct Savepoint {
    pub(super) edits: usize,
    appends: usize,
    premises: usize,
    labelled: Box<Labelled>,
    is_loading: bool,
    skipped: usize,
    by_sql: usize,
    /// The first after it.
    statement: Arc<u32>,
    /// No rows from before it are missing.
    is_whole: bool,
}

impl Transaction {
    pub fn savepoint(&mut self) -> Savepoint {
        self.statement += u32::from(!self.is_small());
        Savepoint {
            edits: self.edits.len(),
            appends: self.appends,
            premises: self.conditions.premises.len(),
            labelled: Box::new(self.labelled.clone()),
            is_loading: self.is_loading,
            skipped: self.skipped.len(),
            by_sql: self.by_sql.len(),
            statement: self.savepoints.add(self.statement),
            is_whole: self.failure.is_none(),
        }
    }

    /// An error leaves the transaction as it was.
    pub fn roll_back_to(&mut self, savepoint: &Savepoint) -> Result<()> {
        if savepoint.appends <= self.first_rows.len() {
            self.first_rows.truncate(savepoint.appends);
            self.first_bytes = self.first_rows.iter().map(|(_, rows)| rows.bytes()).sum();
            (self.state, self.rollback, self.linked_appends) = (State::Small, None, 0);
            let tables = self.first_rows.iter().map(|(table, _)| table);
            self.written = tables.zip(1..).map(|(table, count)| (table.id, (table.clone(), count))).collect();
        } else {
            self.roll_load_back_to(savepoint)?;
        }
        (self.appends, self.failure) = (savepoint.appends, None);
        self.spare_rows.clear();
        self.edits.truncate(savepoint.edits);
        self.conditions.premises.truncate(savepoint.premises);
        self.skipped.truncate(savepoint.skipped);
        self.by_sql.truncate(savepoint.by_sql);
        (self.labelled, self.is_loading) = (Labelled::clone(&savepoint.labelled), savepoint.is_loading);
        self.repeats = self.labelled.label.and(self.repeats);
        Ok(())
    }

    fn roll_load_back_to(&mut self, savepoint: &Savepoint) -> Result<()> {
        if let Some(error) = self.failure.as_ref().filter(|_| !savepoint.is_whole) {
            return Err(error.clone());
        }
        let later = self.written.iter().filter(|(_, (_, appends))| *appends > savepoint.appends);
        let (mut drafts, older): (Vec<_>, Vec<_>) = later
            .map(|(id, _)| *id)
            .partition(|id| self.edits[savepoint.edits..].contains(&Edit::Publish(*id)));
        if !older.is_empty() && self.linked_appends > savepoint.appends {
            if self.branch + 1 == Head::BRANCHES_MAX {
                return Err(
                    Code::TooComplex.error("a transaction may undo rows that it has read a million times")
                );
            }
            self.branch += 1;
        }
        self.linked_appends = self.linked_appends.min(savepoint.appends);
        self.written.retain(|id, _| !drafts.contains(id));
        self.written.values_mut().for_each(|(_, appends)| *appends = savepoint.appends.min(*appends));
        let mut statement = savepoint.statement.clone();
        if let Some(earlier) = self.rollback.take() {
            drafts.extend(earlier.drafts);
            statement = statement.min(earlier.statement);
        }
        self.rollback = Some(Rollback { statement, drafts, branch: self.branch });
        Ok(())
    }
}
