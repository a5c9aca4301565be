//! Row-level security: the policies that the catalog keeps, and what a planner is told of them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{Code, PlainSource, Result, SeenColumn, Table, TableId, Tables};

/// Begins the key of a table that a policy has lost. No role can make a table in that schema.
const UNBOUND: &str = "system.unbound ";

/// One table's.
#[derive(Debug, Clone, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RowSecurity {
    pub is_enabled: bool,
    /// Whether it binds the table's owner too.
    pub is_forced: bool,
    /// By name.
    pub policies: BTreeMap<String, Policy>,
}

#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Policy {
    /// `None` is all of them.
    pub command: Option<Command>,
    /// A row must pass one permissive policy, and all the others.
    pub is_permissive: bool,
    pub roles: BTreeSet<String>,
    pub using: Option<Arc<PolicyCondition>>,
    pub check: Option<Arc<PolicyCondition>>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Command {
    Select,
    Insert,
    Update,
    Delete,
}

/// Like a [view](crate::PlainView), it is SQL whose names mean what they did when it was stored.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct PolicyCondition {
    pub sql: String,
    /// What `sql` calls the policy's own table, and its columns.
    pub alias: String,
    pub columns: Vec<SeenColumn>,
    /// What its subqueries read.
    pub sources: Vec<PlainSource>,
}

/// The policies that bear on one statement. It is empty if none do.
#[derive(Debug, Clone, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RowRules {
    pub tables: BTreeMap<TableId, Arc<RowSecurity>>,
    /// The statement's role, and by a view's id that view's owner.
    pub readers: BTreeMap<Option<TableId>, RestrictedReader>,
    /// The views, of either kind, that read rows or columns which the statement's role may not.
    pub opaque_views: BTreeSet<TableId>,
    /// Where an earlier form of a table is read, the policies of then. A row must pass those too.
    pub earlier: Option<Box<RowRules>>,
}

#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RestrictedReader {
    /// All the names by which a policy can mean it.
    pub roles: Vec<String>,
    /// Those whose policies bind it.
    pub tables: BTreeSet<TableId>,
}

/// Who runs a statement, as the views, defaults and policies in it may ask.
#[derive(Debug, Clone, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Actor {
    pub current_user: Arc<str>,
    pub session_user: Arc<str>,
    /// `row_security = off`: it would rather have an error than some of the rows.
    pub refuses_policies: bool,
}

/// One use of a table or a view in a statement.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ColumnsRead {
    /// The view with whose owner's rights it is read, if any.
    pub through: Option<TableId>,
    pub table: TableId,
    pub columns: BTreeSet<usize>,
}

impl RowSecurity {
    /// Each with its policy's name.
    pub fn conditions(&self) -> impl Iterator<Item = (&str, &Arc<PolicyCondition>)> {
        let policies = self.policies.iter();
        policies
            .flat_map(|(name, policy)| policy.using.iter().chain(&policy.check).map(|it| (name.as_str(), it)))
    }

    /// The keys of the tables and views that its policies' subqueries read.
    pub fn sources(&self) -> impl Iterator<Item = &str> {
        self.conditions().flat_map(|(_, condition)| condition.source_keys())
    }

    /// Makes its policies read, in the place of each source, the key that `new_key` gives for it, if any.
    pub fn repoint(&mut self, new_key: impl Fn(&PlainSource) -> Option<String>) {
        let conditions = self.policies.values_mut().flat_map(|it| it.using.iter_mut().chain(&mut it.check));
        for condition in conditions {
            for at in 0..condition.sources.len() {
                if let Some(key) = new_key(&condition.sources[at]) {
                    Arc::make_mut(condition).sources[at].binding.key = key;
                }
            }
        }
    }

    /// For each policy that has lost a table, what that means and what to do.
    pub fn notices(&self, table: &Table) -> BTreeSet<String> {
        self.conditions()
            .filter_map(|(name, it)| Some(it.check_bound(name, table).err()?.to_string()))
            .collect()
    }
}

impl PlainSource {
    /// What a policy has for the key of a table that it has lost, so that it finds no namesake. `UNDROP` of the table
    /// with the id `dropped` binds it again.
    pub fn unbound_key(&self, dropped: Option<TableId>) -> String {
        let id = dropped.map(|id| id.0.to_string()).unwrap_or_default();
        format!("{UNBOUND}{id} {}", self.lost_key().unwrap_or(&self.binding.key))
    }

    /// If it is unbound, the key that its table last had.
    pub fn lost_key(&self) -> Option<&str> {
        Some(self.binding.key.strip_prefix(UNBOUND)?.split_once(' ')?.1)
    }
}

impl PolicyCondition {
    /// The first table that it has lost.
    pub fn unbound_source(&self) -> Option<&PlainSource> {
        self.sources.iter().find(|source| source.lost_key().is_some())
    }

    pub fn source_keys(&self) -> impl Iterator<Item = &str> {
        self.sources.iter().map(|source| &*source.binding.key)
    }

    fn check_bound(&self, policy: &str, table: &Table) -> Result<()> {
        self.unbound_source().map_or(Ok(()), |source| {
            Err(Code::DependentObjects.error(format!(
                "policy \"{policy}\" of table \"{}\" has come back without the table \"{}\" that it read, and shows no row \
                 until an admin or the owner writes its conditions again, with ALTER POLICY",
                table.name, source.binding.written
            )))
        })
    }

    /// Fails unless its `table` and the other `tables` have all that it reads. `policy` is its policy's name.
    pub fn check(&self, policy: &str, table: &Table, tables: &Tables) -> Result<()> {
        self.check_bound(policy, table)?;
        let others = self.sources.iter().map(|source| {
            let key = &source.binding.key;
            (key, tables.get(key).map(|state| &*state.table), &source.columns)
        });
        // In a snapshot, the table may lack later columns.
        let read = Vec::from_iter(self.columns.iter().filter(|seen| seen.read_as.is_some()).cloned());
        for (key, now, columns) in [(&table.name, Some(table), &read)].into_iter().chain(others) {
            if let Some(what) = SeenColumn::lacked(columns, key, now) {
                return Err(Code::DependentObjects.error(format!(
                    "policy \"{policy}\" of table \"{}\" depends on {what}, which cannot be dropped or changed: drop the \
                     policy first",
                    table.name
                )));
            }
        }
        Ok(())
    }
}

impl RowRules {
    pub fn is_empty(&self) -> bool {
        self.tables.is_empty() && self.earlier.is_none()
    }

    /// By a policy, or by a view.
    pub fn hides_rows(&self) -> bool {
        !self.is_empty() || !self.opaque_views.is_empty()
    }

    /// Those that bind whoever reads `table` through that view: today's, and those of then. `None` if all of its rows
    /// are open.
    pub fn policies(&self, through: Option<TableId>, table: TableId) -> Option<Vec<Vec<(&String, &Policy)>>> {
        let sets = self.now_and_then().filter_map(|rules| {
            let reader = rules.readers.get(&through).filter(|reader| reader.tables.contains(&table))?;
            let all = rules.tables[&table].policies.iter();
            Some(all.filter(|(_, it)| reader.roles.iter().any(|role| it.roles.contains(role))).collect())
        });
        Some(Vec::from_iter(sets)).filter(|sets| !sets.is_empty())
    }

    /// Whether one of its readers is shown `table`'s rows by a policy that reads a table.
    pub fn hides_by_other_rows(&self, table: TableId) -> bool {
        let readers = self.now_and_then().flat_map(|rules| rules.readers.keys());
        let policies = readers.filter_map(|through| self.policies(*through, table)).flatten().flatten();
        let for_reads = policies.filter(|(_, it)| it.command.is_none_or(|own| own == Command::Select));
        for_reads.flat_map(|(_, it)| &it.using).any(|condition| !condition.sources.is_empty())
    }

    /// The keys of what its policies read.
    pub fn sources(&self) -> impl Iterator<Item = &str> {
        self.now_and_then().flat_map(RowRules::todays_sources)
    }

    pub fn todays_sources(&self) -> impl Iterator<Item = &str> {
        self.tables.values().flat_map(|security| security.sources())
    }

    fn now_and_then(&self) -> impl Iterator<Item = &RowRules> {
        [self].into_iter().chain(self.earlier.as_deref())
    }
}
