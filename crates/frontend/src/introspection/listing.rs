//! The tables and views in a query's [scope](super::scope), and a record of what was looked for among them.

use std::cell::RefCell;
use std::collections::HashMap;

use arrow::datatypes::Schema;

use super::relations::Relation;
use super::scope::{Key, Scope};

pub struct Listing {
    scope: Scope,
    relations: Vec<Relation>,
    /// Positions, by the ids and names of the relations and of their indexes.
    by_id: HashMap<i32, usize>,
    by_name: HashMap<String, Vec<usize>>,
    asked: RefCell<Scope>,
}

impl Listing {
    pub fn new(scope: Scope, relations: Vec<Relation>) -> Listing {
        let (mut by_id, mut by_name) = (HashMap::new(), HashMap::<_, Vec<_>>::new());
        for (at, relation) in relations.iter().enumerate() {
            let indexes = relation.indexes.iter().map(|index| (index.oid, &index.name));
            for (id, name) in indexes.chain([(relation.oid, &relation.name)]) {
                by_id.insert(id, at);
                by_name.entry(name.clone()).or_default().push(at);
            }
        }
        Listing { scope, relations, by_id, by_name, asked: RefCell::default() }
    }

    pub fn has(&self, key: &Key) -> bool {
        self.scope.covers(key) || matches!(key, Key::Id(id) if self.by_id.contains_key(id))
    }

    pub fn ask(&self, key: Key) {
        self.asked.borrow_mut().0.insert(key);
    }

    /// All that was asked for, if some of it is not here.
    pub fn wanted(&self) -> Option<Scope> {
        let asked = self.asked.borrow();
        asked.0.iter().any(|key| !self.has(key)).then(|| asked.clone())
    }

    /// Only for the catalog's tables, whose readers [ask](super::reach) by their conditions.
    pub fn in_scope(&self) -> &[Relation] {
        &self.relations
    }

    pub fn all(&self) -> &[Relation] {
        self.ask(Key::AllTables);
        &self.relations
    }

    /// The one that has this id, or an index with it.
    pub fn numbered(&self, id: i32) -> Option<&Relation> {
        self.ask(Key::Id(id));
        self.by_id.get(&id).map(|at| &self.relations[*at])
    }

    /// Those that have this name, or an index with it.
    pub fn named<'a>(&'a self, name: &str) -> impl Iterator<Item = &'a Relation> + use<'a> {
        self.ask(Key::Name(name.to_owned()));
        self.by_name.get(name).into_iter().flatten().map(|at| &self.relations[*at])
    }

    pub fn columns<'a>(&self, relation: &'a Relation) -> &'a Schema {
        self.ask(Key::Columns);
        &relation.columns
    }
}
