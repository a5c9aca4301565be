//! What a transaction relies on. Nobody waits for anybody, so all that a statement saw may change before its commit.
//!
//! Invariant: a commit's premises hold in the very version that it follows. Its coordinator checks them for each
//! compare-and-swap, so they are not in the log. They speak of committed versions only, never of the transaction's own
//! edits, which would otherwise vouch for themselves.

use std::collections::BTreeSet;
use std::sync::Arc;

use berth_types::{Code, Column, Error, Modifier, Result, Table, TableId, Version};

use crate::{
    AccessEdit, Acl, Attempt, Edit, Label, Object, Principal, Privileges, SchemaEdit, Snapshot, Verdict,
};

#[derive(Debug, Clone, PartialEq)]
pub enum Premise {
    /// It deletes or overwrites rows that have just these columns.
    Columns(Arc<Table>),
    /// It writes rows under these names, with values in the columns that are `filled`. None of those has been dropped
    /// or renamed, and no name has passed to another table or column: what was copied there would lack these rows.
    Rows {
        table: Arc<Table>,
        filled: Vec<usize>,
    },
    /// The table has the name that it was last written to by. Whoever renames it to shut its writers out may copy it.
    Named(TableId, String),
    /// It gives this name to an index, or else to a table. No table but the `rivals` that it saw has an index of that
    /// name, or the name of that index. The commit itself finds two tables of one name.
    Name {
        schema: String,
        name: String,
        is_index: bool,
        rivals: BTreeSet<TableId>,
    },
    /// The table has this definition, if it is still there.
    Definition(Arc<Table>, Fate),
    /// A view that it defines reads this by its key, directly or not. That key has not come to mean something else.
    Source(Arc<Table>),
    /// No later version has changed the table's rows.
    Unwritten {
        table: TableId,
        since: Version,
    },
    /// The same of a table that it brings back from the recycle bin.
    UnwrittenInBin {
        table: TableId,
        since: Version,
    },
    /// No other table has taken the name of this one, which it drops.
    Unreplaced(Arc<Table>),
    /// The table has not been dropped, nor given another id by TRUNCATE.
    Visible(TableId),
    /// The table has not been brought back since this version dropped it.
    Dropped {
        table: TableId,
        at: Version,
    },
    /// It purges the table, and its author may not take that out of a named snapshot.
    InNoNamedSnapshot(TableId),
    /// The table with this key has at most so many materialized views.
    Views {
        table: String,
        most: usize,
    },
    /// A labelled load is new, or undone, as it was found to be.
    Verdict(Arc<Attempt>, Verdict),
    /// It loads files of this part of a RESUME again, which the table is still known to lack.
    Lacks(Arc<Table>, Label),
    Role {
        name: String,
        id: u32,
    },
    /// With no id, there is none of that name.
    Schema {
        name: String,
        id: Option<u32>,
    },
    Owner(Object, Option<String>),
    Acl(Object, Acl),
    /// The transaction's role exists, and has at least this standing.
    Author {
        principal: Principal,
        is_admin: bool,
        groups: Vec<String>,
    },
    /// It has at least these rights.
    Allowed {
        principal: Principal,
        object: Object,
        owns: bool,
        privileges: Privileges,
    },
}

/// What a transaction does to a table whose definition it relies on.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Fate {
    Locked,
    /// It, or one of its columns.
    Renamed,
    /// It is dropped or truncated, or loses a column.
    Lessened,
    Purged,
}

impl Premise {
    /// Whether a statement that reads the transaction's own rows relies on it too.
    pub fn is_about_rows(&self) -> bool {
        matches!(self, Premise::Columns(_) | Premise::Rows { .. })
    }

    /// Whether the transaction's edits could lend rights to its later statements, if it did not hold.
    pub fn is_about_rights(&self) -> bool {
        use Premise::{Allowed, Author, Role, Schema};
        matches!(self, Author { .. } | Allowed { .. } | Role { .. } | Schema { .. })
    }

    pub fn check(&self, now: &Snapshot) -> Result<()> {
        let require = |holds: bool, change: std::fmt::Arguments| match holds {
            true => Ok(()),
            false => Err(overtaken(change)),
        };
        // The membership of whoever has set the role is a premise of its own.
        let rights_of = |role: &Principal| now.access.rights(&Principal { set_by: None, ..role.clone() });
        let name_of = |id: &TableId| now.retained.get(id).map_or("?", |table| &table.name);
        match self {
            Premise::Columns(table) => require(
                now.table(table.id).is_none_or(|now| now.table.columns == table.columns),
                format_args!("altered table \"{}\"", table.name),
            ),
            Premise::Rows { table, filled } => {
                now.refuse_change_of_found(table.id)?;
                // The commit itself finds a table that is gone. One that lives on would be read without these rows.
                let Some(state) = now.visible_table(table.id) else {
                    return now.check_not_truncated(table.id);
                };
                let keeps_name = now.tables.get(&table.name).is_none_or(|it| it.table.id == table.id);
                require(keeps_name, format_args!("given the name \"{}\" to another table", table.name))?;
                let is_kept = |(at, column): (usize, &Column)| match state.table.position(&column.name) {
                    Some(position) => position == at,
                    None => !filled.contains(&at) || at >= state.table.columns.len(),
                };
                let mut columns = table.columns.iter().zip(&state.table.columns);
                let is_narrowed = columns.any(|(then, now)| Modifier::narrows(then.modifier, now.modifier));
                require(!is_narrowed, format_args!("limited the values of a column of \"{}\"", table.name))?;
                require(
                    table.visible_columns().all(is_kept),
                    format_args!("dropped, renamed or replaced a column of \"{}\"", table.name),
                )
            }
            Premise::Named(table, name) => require(
                now.visible_table(*table).is_none_or(|now| now.table.name == *name),
                format_args!("renamed table \"{name}\""),
            ),
            Premise::Name { schema, name, is_index, rivals } => require(
                now.rivals_for(schema, name, *is_index).is_subset(rivals),
                format_args!("taken the name \"{name}\""),
            ),
            Premise::Definition(table, fate) => match now.visible_table(table.id) {
                Some(_) => now.check_definition(table),
                None => require(
                    *fate != Fate::Purged || !now.is_recycled(table.id),
                    format_args!("put table \"{}\" in the recycle bin", table.name),
                ),
            },
            Premise::Source(table) => {
                // The commit itself finds a source that is gone, or lacks a column. TRUNCATE changes only the id.
                let is_alike = |now: &Table| {
                    let columns = |it: &Table| it.without_dropped_defaults(it).columns;
                    (now.id == table.id || columns(now) == columns(table))
                        && now.plain_view == table.plain_view
                };
                require(
                    now.tables.get(&table.name).is_none_or(|now| is_alike(&now.table)),
                    format_args!("replaced {} \"{}\"", table.kind(), table.name),
                )
            }
            Premise::Unwritten { table, since } => require(
                now.visible_table(*table).is_none() || now.retained[table].written_at <= *since,
                format_args!("changed rows of table \"{}\", which this one would lose", name_of(table)),
            ),
            Premise::UnwrittenInBin { table, since } => require(
                now.retained.get(table).is_none_or(|retained| retained.written_at <= *since),
                format_args!("changed rows of table \"{}\", which this one would lose", name_of(table)),
            ),
            Premise::Unreplaced(table) => require(
                now.tables.get(&table.name).is_none_or(|now| now.table.id == table.id),
                format_args!("truncated or replaced {} \"{}\"", table.kind(), table.name),
            ),
            Premise::Visible(table) => require(
                now.visible_table(*table).is_some(),
                format_args!("truncated or dropped table \"{}\"", name_of(table)),
            ),
            Premise::Dropped { table, at } => require(
                !now.retained.contains_key(table) || now.dropped_at(*table) == Some(*at),
                format_args!("brought back table \"{}\"", name_of(table)),
            ),
            Premise::InNoNamedSnapshot(table) => require(
                now.names_with_table(*table).is_empty(),
                format_args!("made a named snapshot that has table \"{}\"", name_of(table)),
            ),
            Premise::Views { table, most } => require(
                now.views_of(table).len() <= *most,
                format_args!("made materialized views of table \"{table}\""),
            ),
            Premise::Verdict(attempt, verdict) => require(
                attempt.verdict(now)? == *verdict,
                format_args!("restored or committed a load with this label"),
            ),
            Premise::Lacks(table, part) => require(
                now.lacks_part(now.namesake_of(table), *part),
                format_args!("changed rows of table \"{}\", which has been restored", table.name),
            ),
            Premise::Role { name, id } => require(
                now.access.roles.get(name).is_some_and(|role| role.id == *id),
                format_args!("dropped role \"{name}\""),
            ),
            Premise::Schema { name, id: None } if now.has_schema(name) => {
                Err(Code::DuplicateSchema.error(format!("schema \"{name}\" already exists")))
            }
            Premise::Schema { name, id } => require(
                now.schemas.get(name).map(|schema| schema.id) == *id,
                format_args!("dropped schema \"{name}\""),
            ),
            Premise::Owner(object, owner) => {
                require(now.access.acl(object).owner == *owner, format_args!("changed an owner"))
            }
            Premise::Acl(object, acl) => {
                require(now.access.acl(object) == acl, format_args!("changed grants"))
            }
            Premise::Author { principal, is_admin, groups } => {
                let rights = rights_of(principal)?;
                let holds = rights.is_admin || !is_admin && groups.iter().all(|group| rights.is_in(group));
                require(holds, format_args!("taken rights from role \"{}\"", principal.name))
            }
            Premise::Allowed { principal, object, owns, privileges } => {
                let rights = rights_of(principal)?;
                let holds = rights.owns(object) || !owns && rights.on(object).contains(*privileges);
                require(holds, format_args!("taken rights from role \"{}\"", principal.name))
            }
        }
    }

    /// Those of a statement that has added the edits from `first` on. `seen` are the committed versions that it
    /// consulted, in that order.
    pub fn of_statement(
        edits: &[Edit],
        first: usize,
        author: Option<&Principal>,
        seen: &[Arc<Snapshot>],
    ) -> Result<Vec<Premise>> {
        let mut survey = Survey { seen, ..Survey::default() };
        for edit in edits {
            match edit {
                Edit::Publish(id) => _ = survey.own.insert(*id),
                Edit::Undrop(table) => _ = survey.own.insert(table.id),
                Edit::Recycle { table, .. } => _ = survey.recycled.insert(*table),
                _ => {}
            }
        }
        edits[first..].iter().for_each(|edit| survey.add(edit));
        survey.finish(author)
    }

    /// What else a transaction with these premises relies on for its drops. The commit itself finds the rival for a name
    /// that it gives to another table.
    pub fn of_drops(premises: &[Premise], edits: &[Edit]) -> Vec<Premise> {
        let (mut dropped, mut claimed) = (BTreeSet::new(), BTreeSet::new());
        dropped
            .extend(edits.iter().filter_map(|edit| if let Edit::Drop(id) = edit { Some(*id) } else { None }));
        for premise in premises {
            match premise {
                Premise::Name { schema, name, is_index: false, .. } => {
                    _ = claimed.insert((&**schema, &**name))
                }
                Premise::Dropped { table, .. } => _ = dropped.remove(table),
                _ => {}
            }
        }
        let of_one = |premise: &Premise| {
            let Premise::Definition(table, _) = premise else { return None };
            let is_freed = !claimed.contains(&(table.schema_name(), table.local_name()));
            (dropped.contains(&table.id) && is_freed).then(|| Premise::Unreplaced(table.clone()))
        };
        premises.iter().filter_map(of_one).collect()
    }

    /// What else a transaction with these premises relies on, if it has read tables: each at the version given.
    /// It may have copied their rows to what takes their place.
    pub fn of_reads(premises: &[Premise], first_read: impl Fn(&Table) -> Option<Version>) -> Vec<Premise> {
        let from_bin = BTreeSet::from_iter(premises.iter().filter_map(|premise| match premise {
            Premise::Dropped { table, .. } => Some(*table),
            _ => None,
        }));
        let of_one = |premise: &Premise| {
            let Premise::Definition(table, Fate::Renamed | Fate::Lessened | Fate::Purged) = premise else {
                return None;
            };
            match (first_read(table)?, from_bin.contains(&table.id)) {
                (since, false) => Some(Premise::Unwritten { table: table.id, since }),
                // It has read another table of that name, and nobody else has swapped this one in.
                (Version(0), true) => None,
                (since, true) => Some(Premise::UnwrittenInBin { table: table.id, since }),
            }
        };
        premises.iter().filter_map(of_one).collect()
    }
}

/// Gathers what a statement's edits name.
#[derive(Default)]
struct Survey<'a> {
    seen: &'a [Arc<Snapshot>],
    /// The tables that the transaction has made or brought back, and those that it puts in the recycle bin.
    own: BTreeSet<TableId>,
    recycled: BTreeSet<TableId>,
    tables: BTreeSet<TableId>,
    sources: BTreeSet<TableId>,
    schemas: BTreeSet<String>,
    roles: BTreeSet<String>,
    /// The tables whose owners or grants change.
    granted: BTreeSet<TableId>,
    creates_schema: bool,
    premises: Vec<Premise>,
}

impl<'a> Survey<'a> {
    fn add(&mut self, edit: &Edit) {
        match edit {
            Edit::Publish(id) => {
                if let Some(draft) = self.find(|seen| seen.table(*id)) {
                    self.place(&draft.table);
                    self.claim_names(&draft.table, None);
                }
            }
            Edit::Drop(id) if self.recycled.contains(id) => self.lessen(*id, Fate::Lessened),
            Edit::Drop(id) => self.lessen(*id, Fate::Purged),
            Edit::Unchanged { table, .. } => self.rely_on(*table, Fate::Locked),
            Edit::Purge(id) => self.take_from_bin(*id),
            Edit::Undrop(table) => {
                self.take_from_bin(table.id);
                self.place(table);
                self.claim_names(table, None);
            }
            Edit::Alter { before, after } => {
                let changes = |differ: fn(&Column, &Column) -> bool| {
                    before.columns.iter().zip(&after.columns).any(|(old, new)| differ(old, new))
                };
                if changes(|old, new| old.is_dropped != new.is_dropped) {
                    self.lessen(before.id, Fate::Lessened);
                } else if before.name != after.name || changes(|old, new| old.name != new.name) {
                    self.rely_on(before.id, Fate::Renamed);
                }
                self.tables.insert(before.id);
                self.schemas.insert(before.schema_name().to_owned());
                self.place(after);
                self.claim_names(after, Some(before));
            }
            Edit::Schema { name, edit: SchemaEdit::Create { if_not_exists, temporary_of } } => {
                self.creates_schema |= temporary_of.is_none();
                if !if_not_exists && self.find(|seen| seen.schemas.get(name)).is_none() {
                    self.premises.push(Premise::Schema { name: name.clone(), id: None });
                }
            }
            Edit::Schema { name, .. } => _ = self.schemas.insert(name.clone()),
            Edit::Access(edit) => self.add_access(edit),
            Edit::Save { .. } | Edit::Rewind { .. } | Edit::Fill { .. } | Edit::FormerNames { .. } => {}
            // The first two are followed by a drop.
            Edit::Recycle { .. } | Edit::Replace { .. } | Edit::Expire { .. } | Edit::Labels(_) => {}
        }
    }

    fn add_access(&mut self, edit: &AccessEdit) {
        let acl = |object| self.seen[0].access.acl(object);
        let (object, roles) = match edit {
            AccessEdit::CreateRole(_)
            | AccessEdit::CreateResourceGroup(_)
            | AccessEdit::AlterResourceGroup(..)
            | AccessEdit::DropResourceGroup(_) => (None, [None, None]),
            AccessEdit::RoleSetting { role, .. } => (None, [Some(role), None]),
            AccessEdit::GrantOnPlace { grantee, .. } => (None, [Some(grantee), None]),
            AccessEdit::GrantOnColumns { table, grantee, .. } => {
                self.granted.insert(*table);
                (None, [Some(grantee), None])
            }
            AccessEdit::RowSecurity { table, .. } => {
                self.granted.insert(*table);
                (None, [None, None])
            }
            AccessEdit::Policy { table, policy, .. } => {
                self.granted.insert(*table);
                self.premises
                    .push(Premise::Acl(Object::Table(*table), self.seen[0].access.table(*table).clone()));
                let Some(policy) = policy else { return };
                self.roles.extend(policy.roles.iter().cloned());
                return self.read(
                    policy.using.iter().chain(&policy.check).flat_map(|it| it.source_keys()).collect(),
                );
            }
            AccessEdit::AlterRole(name, _) | AccessEdit::DropRole(name) => (None, [Some(name), None]),
            AccessEdit::Membership { group, member, .. } => (None, [Some(group), Some(member)]),
            AccessEdit::Created { owner, .. } => (None, [owner.as_ref(), None]),
            AccessEdit::Grant { object, creator, grantee, .. } => {
                (Some(object), [creator.as_ref(), Some(grantee)])
            }
            AccessEdit::Owner { object, owner } => {
                self.premises.push(Premise::Owner(object.clone(), acl(object).owner.clone()));
                (Some(object), [owner.as_ref(), None])
            }
            AccessEdit::Restore { object, .. } => {
                self.premises.push(Premise::Acl(object.clone(), acl(object).clone()));
                (Some(object), [None, None])
            }
        };
        self.roles.extend(roles.into_iter().flatten().cloned());
        match object {
            Some(Object::Table(id)) => _ = self.granted.insert(*id),
            Some(Object::Schema(name)) => _ = self.schemas.insert(name.clone()),
            Some(Object::Database) | None => {}
        }
    }

    /// In the first version that has it.
    fn find<T>(&self, find: impl Fn(&'a Snapshot) -> Option<T>) -> Option<T> {
        self.seen.iter().find_map(|seen| find(seen))
    }

    /// `table` comes to be in its schema, and to read its sources.
    fn place(&mut self, table: &Table) {
        self.schemas.insert(table.schema_name().to_owned());
        self.read(table.sources().collect());
    }

    fn read<'k>(&mut self, mut keys: Vec<&'k str>)
    where
        'a: 'k,
    {
        while let Some(key) = keys.pop() {
            if let Some(source) = self.find(|seen| seen.tables.get(key)).map(|state| &state.table)
                && self.sources.insert(source.id)
            {
                self.premises.push(Premise::Source(source.clone()));
                keys.extend(source.sources());
            }
        }
    }

    /// Its own and those of its indexes, unless it had them `before`.
    fn claim_names(&mut self, table: &Table, before: Option<&Table>) {
        let schema = table.schema_name();
        let before = before.filter(|before| before.schema_name() == schema);
        let own = before.is_none_or(|it| it.name != table.name).then_some((table.local_name(), false));
        let indexes =
            table.indexes.iter().filter(|index| before.is_none_or(|it| !it.indexes.contains(index)));
        for (name, is_index) in indexes.map(|index| (&*index.name, true)).chain(own) {
            let rivals = self.seen[0].rivals_for(schema, name, is_index);
            self.premises.push(Premise::Name { schema: schema.into(), name: name.into(), is_index, rivals });
        }
    }

    fn rely_on(&mut self, id: TableId, fate: Fate) {
        if let Some(state) = self.find(|seen| seen.visible_table(id)) {
            self.premises.push(Premise::Definition(state.table.clone(), fate));
        } else if let Some(state) = self.find(|seen| seen.retained_table(id).filter(|_| seen.is_recycled(id)))
            && self.own.contains(&id)
            && fate != Fate::Locked
        {
            // It has brought the table back itself, so that being in the bin is no conflict.
            self.premises.push(Premise::Definition(state.table.clone(), Fate::Lessened));
        }
    }

    fn lessen(&mut self, table: TableId, fate: Fate) {
        self.rely_on(table, fate);
        self.premises.push(Premise::Unwritten { table, since: self.seen[0].version });
        self.tables.insert(table);
    }

    fn take_from_bin(&mut self, table: TableId) {
        let dropped = self.find(|seen| seen.dropped_at(table)).map(|at| Premise::Dropped { table, at });
        // Then it is this transaction that drops it, and no other may come first.
        let visible = self.find(|seen| seen.visible_table(table)).map(|_| Premise::Visible(table));
        self.premises.extend(dropped.or(visible));
        self.tables.insert(table);
    }

    fn finish(mut self, author: Option<&Principal>) -> Result<Vec<Premise>> {
        let mut premises = std::mem::take(&mut self.premises);
        // REASSIGN OWNED reaches into the bin.
        let is_recycled =
            |table: TableId| !self.seen.is_empty() && self.seen.iter().all(|seen| seen.is_recycled(table));
        let named = self.granted.difference(&self.own).filter(|table| !is_recycled(**table));
        premises.extend(named.map(|&table| Premise::Visible(table)));
        let mut schemas = self.schemas.clone();
        let mut objects = Vec::from_iter(self.creates_schema.then_some(Object::Database));
        for id in &(&self.tables | &self.granted) | &self.sources {
            if let Some(state) = self.find(|seen| seen.retained_table(id)) {
                objects.push(Object::Table(id));
                schemas.extend(author.map(|_| state.table.schema_name().to_owned()));
            }
        }
        for name in schemas {
            let schema = self.find(|seen| seen.schemas.get(&name));
            // A temporary one is the session's own, and may be dropped though it is gone.
            if schema.is_none_or(|schema| schema.temporary_of.is_none()) {
                premises.extend(schema.map(|it| Premise::Schema { name: name.clone(), id: Some(it.id) }));
                objects.push(Object::Schema(name));
            }
        }
        for name in &self.roles {
            let role = self.find(|seen| seen.access.roles.get(name));
            premises.extend(role.map(|role| Premise::Role { name: name.clone(), id: role.id }));
        }
        let Some(principal) = author else { return Ok(premises) };
        // Any of these versions may be the one that allowed the statement.
        let mut accesses = Vec::from_iter(self.seen.iter().map(|seen| &seen.access));
        accesses.dedup_by(|a, b| Arc::ptr_eq(a, b));
        let mut standing = Vec::new();
        for access in accesses {
            let rights = access.rights(principal)?;
            let groups = rights.groups().map(str::to_owned).collect();
            standing.push(Premise::Author {
                principal: principal.clone(),
                is_admin: rights.is_admin,
                groups,
            });
            standing.extend(objects.iter().filter(|_| !rights.is_admin).map(|object| Premise::Allowed {
                principal: principal.clone(),
                object: object.clone(),
                owns: rights.owns(object),
                privileges: rights.on(object),
            }));
        }
        // These first, so that a role that was dropped is told so.
        standing.append(&mut premises);
        Ok(standing)
    }
}

impl Snapshot {
    /// The table that has taken the place of `old`, if only changes of layout are known to lie between the two.
    pub fn relaid(&self, old: &Table) -> Option<&Arc<Table>> {
        let new = self.successor_of(old.id)?;
        let mut later = new;
        // Before copies were noted, only another layout told one from a TRUNCATE or a restore.
        let is_copy = |new: &Table, old: &Table| self.retained[&new.id].is_copy || !new.is_laid_out_as(old);
        for &id in self.retained[&new.id].replaces.iter().take_while(|id| **id != old.id) {
            later = Some(&self.retained_table(id)?.table).filter(|between| is_copy(later, between))?;
        }
        let Table { id, group, layout, sort_by, .. } = Table::clone(new);
        let copy = Table { id, group, layout, sort_by, ..old.without_dropped_defaults(old) };
        (is_copy(later, old) && new.without_dropped_defaults(new) == copy).then_some(new)
    }

    fn dropped_at(&self, table: TableId) -> Option<Version> {
        Some(self.retained.get(&table)?.dropped.as_ref()?.0)
    }
}

pub(crate) fn overtaken(change: std::fmt::Arguments) -> Error {
    Code::Conflict
        .error(format!("another transaction has meanwhile {change}; nothing was committed, so try again"))
}
