//! Which tables a query of the catalog is told of, so that it costs by what it asks and not by what the cluster has.
//!
//! The scope begins as a guess from the query's constants. Whatever then looks for a table says so by [`Scope::covers`], and
//! if it was not covered, the answer is dropped and the query runs again in a wider scope. So a poor guess costs only time.

use std::collections::BTreeSet;
use std::sync::Arc;

use arrow::array::StringArray;
use arrow::compute::like;
use berth_binder::parse::skim;
use berth_catalog::Snapshot;
use berth_types::{Error, Result, Table, TableState, Tables};
use datafusion::scalar::ScalarValue;
use serde::{Deserialize, Serialize};

use super::indexes::Index;
use super::relations::{FIRST_USER_OID, oid};
use super::shown;

/// An id or a name is that of a table or a view, in any schema, or of one of its indexes.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Key {
    Id(i32),
    Name(String),
    Like(String),
    AllTables,
    /// Of those that the other keys give.
    Columns,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Scope(pub BTreeSet<Key>);

/// The name, if this regular expression is what psql makes of one.
pub fn only_match(pattern: &str) -> Option<&str> {
    let name = pattern.strip_prefix("^(")?.strip_suffix(")$")?;
    name.chars().all(|letter| letter.is_alphanumeric() || letter == '_').then_some(name)
}

impl Scope {
    pub fn everything() -> Scope {
        Scope([Key::AllTables, Key::Columns].into())
    }

    pub fn guess(sql: &str, parameters: &[ScalarValue]) -> Scope {
        const CONSTANTS_MAX: usize = 100;
        let written = skim::lexemes(sql).map(|(_, place)| &sql[place]);
        let written = written.filter(|it| it.ends_with('\'') || it.parse::<i32>().is_ok());
        let written = written.map(|it| it.trim_matches('\'').to_owned());
        let mut keys = BTreeSet::new();
        for constant in written.chain(parameters.iter().map(ToString::to_string)).take(CONSTANTS_MAX) {
            let last_part = constant.rsplit('.').next().unwrap_or_default().trim_matches('"');
            keys.insert(match constant.parse() {
                Ok(id) => Key::Id(id),
                Err(_) => Key::Name(only_match(&constant).unwrap_or(last_part).to_owned()),
            });
            if constant.contains('_') && !constant.contains('%') && sql.contains("LIKE") {
                keys.insert(Key::Like(constant));
            }
        }
        keys.extend(["attr", "column"].iter().any(|word| sql.contains(word)).then_some(Key::Columns));
        Scope(keys)
    }

    pub fn covers(&self, key: &Key) -> bool {
        match key {
            Key::Columns => self.0.contains(key),
            // The system's tables are always listed.
            Key::Id(0..FIRST_USER_OID) => true,
            _ => self.0.contains(&Key::AllTables) || self.0.contains(key),
        }
    }

    /// Leaves only the tables in the scope, which grows by their names, since those decide whether they are visible.
    pub fn narrow(&mut self, snapshot: Arc<Snapshot>) -> Result<Arc<Snapshot>> {
        if self.covers(&Key::AllTables) {
            return Ok(snapshot);
        }
        let mut found = self.matching(&snapshot)?;
        let names = found.iter().map(|state| Key::Name(shown(state.table.local_name())));
        let namesakes = Scope(names.filter(|name| !self.covers(name)).collect());
        found.extend(namesakes.matching(&snapshot)?);
        self.0.extend(namesakes.0);
        let mut tables = Tables::new();
        while let Some(state) = found.pop() {
            if tables.insert(state.table.name.clone(), state.clone()).is_none() {
                // A view lists only those of its sources that are there.
                found.extend(state.table.sources().filter_map(|key| snapshot.tables.get(key)));
            }
        }
        let mut narrow = Snapshot::clone(&snapshot);
        narrow.tables = tables;
        Ok(Arc::new(narrow))
    }

    fn matching<'a>(&self, snapshot: &'a Snapshot) -> Result<Vec<&'a Arc<TableState>>> {
        let (mut ids, mut names, mut patterns) = (BTreeSet::new(), BTreeSet::new(), Vec::new());
        for key in &self.0 {
            match key {
                Key::Id(id) => ids.extend(Some(*id).filter(|id| !(0..FIRST_USER_OID).contains(id))),
                Key::Name(name) => _ = names.insert(name),
                Key::Like(pattern) => patterns.push(StringArray::new_scalar(pattern)),
                Key::AllTables | Key::Columns => {}
            }
        }
        let mut found = Vec::new();
        if !ids.is_empty() {
            let has_id =
                |table| ids.contains(&oid(table)) || ids.range(Index::oids_of(table)).next().is_some();
            found.extend(snapshot.tables.values().filter(|state| has_id(&state.table)));
        }
        if names.is_empty() && patterns.is_empty() {
            return Ok(found);
        }
        let all =
            snapshot.tables.values().flat_map(|state| names_of(&state.table).map(move |name| (state, name)));
        let all = Vec::from_iter(all);
        found.extend(all.iter().filter(|(_, name)| names.contains(name)).map(|(state, _)| *state));
        if !patterns.is_empty() {
            let texts = StringArray::from_iter_values(all.iter().map(|(_, name)| name));
            for pattern in patterns {
                let matches = like(&texts, &pattern).map_err(Error::internal)?;
                found.extend(matches.values().set_indices().map(|at| all[at].0));
            }
        }
        Ok(found)
    }
}

fn names_of(table: &Table) -> impl Iterator<Item = String> {
    let key = (!table.primary_key.is_empty()).then(|| shown(&table.key_name()));
    [table.local_name()]
        .into_iter()
        .chain(table.indexes.iter().map(|index| &*index.name))
        .map(shown)
        .chain(key)
}
