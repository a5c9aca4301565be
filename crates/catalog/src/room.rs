//! How much of the catalog a definition, a role and the whole cluster may fill.
//!
//! Every worker is told of every table that is retained, and keeps something for each of its replicas.
//! So a table takes *room*: its definition, and its buckets. Drafts and dropped tables take theirs until they are gone.
//!
//! It is asked before an append and never in a replay, and only of what grows. So a catalog that is over a limit already
//! still opens, and its tables can be dropped.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use berth_types::{Code, Result, Table, TableId};
use postcard::ser_flavors::Size;
use serde::Serialize;

use crate::snapshot::Bulk;
use crate::{AccessEdit, Change, Edit, Object, SchemaEdit, Snapshot};

const DEFINITION_BYTES_MAX: usize = 4 << 20;
/// Of a new name, and of a role's verifier.
const NAME_BYTES_MAX: usize = 1 << 10;
const OF_ONE_ROLE_MAX: usize = 64 << 20;
/// Only admins may fill the rest, so that roles cannot keep them from working.
const OF_ALL_ROLES_MAX: usize = 192 << 20;
/// Half of what a message between nodes may have.
const OF_ALL_MAX: usize = 256 << 20;
/// They are one entry of the log, which every coordinator reads in one message.
const EDITS_BYTES_MAX: usize = 128 << 20;
const COLUMN_BYTES: usize = 100;
/// The sketch of a column's values, which is no part of the definition.
const SUMMARY_BYTES: usize = 512;
const SCHEMA_BYTES: usize = 256;
/// On the worker that holds it.
const REPLICA_BYTES: usize = 128;
/// However many workers there are, since coordinators keep every bucket.
const BUCKET_BYTES_MIN: usize = 4;

/// Fails for a new definition that is too large by itself.
pub fn check_definition_size(table: &Table) -> Result<()> {
    match definition_bytes(table) <= DEFINITION_BYTES_MAX {
        true => Ok(()),
        false => Err(Code::TooComplex.error(format!(
            "the definition is too large: its names, defaults and comments may have {} MiB together",
            DEFINITION_BYTES_MAX >> 20
        ))),
    }
}

/// The memory that a transaction takes with these edits, and then to commit them. Fails if they are too large for that.
pub fn memory_for_edits(edits: &[Edit]) -> Result<usize> {
    match encoded_bytes(edits) {
        encoded @ ..=EDITS_BYTES_MAX => {
            let columns = edits.iter().map(|edit| match edit {
                Edit::Alter { after, .. } => size_of_val(&after.columns[..]),
                _ => 0,
            });
            Ok(2 * (encoded + size_of_val(edits) + columns.sum::<usize>()))
        }
        _ => Err(Code::TooComplex.error(format!(
            "a transaction's changes to definitions and grants may have {} MiB together: commit them in parts",
            EDITS_BYTES_MAX >> 20
        ))),
    }
}

fn definition_bytes(table: &Table) -> usize {
    encoded_bytes(table) + table.columns.len() * COLUMN_BYTES
}

fn kept_bytes(table: &Table) -> usize {
    definition_bytes(table) + table.columns.len() * SUMMARY_BYTES
}

/// Its grants have its name again.
fn schema_bytes(name: &str) -> usize {
    2 * name.len() + SCHEMA_BYTES
}

pub(crate) fn encoded_bytes(value: &(impl Serialize + ?Sized)) -> usize {
    postcard::serialize_with_flavor(value, Size::default()).expect("what the catalog has can be encoded")
}

/// Fails if a statement's `edits` make a name that is too long. A restore is not asked: its names have existed.
pub fn check_name_sizes(edits: &[Edit]) -> Result<()> {
    edits.iter().try_for_each(|edit| match edit {
        Edit::Schema { name, edit: SchemaEdit::Create { .. } }
        | Edit::Access(AccessEdit::CreateRole(name) | AccessEdit::GrantOnPlace { place: name, .. }) => {
            check_name_size(name)
        }
        Edit::Access(AccessEdit::RoleSetting { value: Some(value), .. }) => check_name_size(value),
        Edit::Access(AccessEdit::AlterRole(_, change)) => {
            change.verifier.as_deref().map_or(Ok(()), check_name_size)
        }
        _ => Ok(()),
    })
}

pub fn check_name_size(name: &str) -> Result<()> {
    match name.len() <= NAME_BYTES_MAX {
        true => Ok(()),
        false => Err(Code::TooComplex
            .error(format!("a name, or a password's verifier, may have {NAME_BYTES_MAX} bytes"))),
    }
}

impl Snapshot {
    pub(crate) fn check_room(&self, change: &Change) -> Result<()> {
        match change {
            Change::Draft { table, group, creator, .. } => {
                let wanted = group.as_ref().map(|group| group.replicas_wanted);
                self.check_growth(&[(
                    self.unless_admin(creator.as_deref()),
                    self.room_of(self.bulk_of(table, wanted)),
                )])
            }
            Change::Commit(commit) => self.check_room_for(&commit.edits),
            _ => Ok(()),
        }
    }

    pub fn check_room_for(&self, edits: &[Edit]) -> Result<()> {
        let mut growth = Vec::new();
        for edit in edits {
            if let Edit::Alter { after, .. } | Edit::Undrop(after) = edit {
                let before = match edit {
                    Edit::Alter { before, .. } => Some(before),
                    _ => self.retained_table(after.id).map(|state| &state.table),
                };
                let before = before.map_or(0, |before| kept_bytes(before));
                if let added @ 1.. = kept_bytes(after).saturating_sub(before) {
                    check_definition_size(after)?;
                    growth.push((self.charged_for(after), added));
                }
            }
            if let Edit::Access(
                AccessEdit::Policy { table, policy: Some(_), .. }
                | AccessEdit::GrantOnColumns { table, is_granted: true, .. },
            ) = edit
            {
                growth.push((self.charged_for_id(*table), encoded_bytes(edit)));
            }
            if let Edit::Schema { name, edit } = edit {
                let added = match edit {
                    SchemaEdit::Create { temporary_of: None, .. } if !self.has_schema(name) => {
                        schema_bytes(name)
                    }
                    SchemaEdit::Comment(Some(text)) => text.len(),
                    _ => continue,
                };
                let given = edits.iter().rev().find_map(|edit| match edit {
                    Edit::Access(AccessEdit::Owner { object: Object::Schema(own), owner }) if own == name => {
                        Some(owner)
                    }
                    _ => None,
                });
                let owner = given.unwrap_or(&self.access.schema(name).owner);
                growth.push((self.unless_admin(owner.as_deref()), added));
            }
        }
        self.check_growth(&growth)
    }

    /// `growth` is by role, where None stands for the admins.
    fn check_growth(&self, growth: &[(Option<&str>, usize)]) -> Result<()> {
        if growth.is_empty() {
            return Ok(());
        }
        let mut taken = self.room_by_role(growth.iter().any(|(role, _)| role.is_some()));
        taken.extend(growth);
        let require = |counts: &dyn Fn(Option<&str>) -> bool, most: usize, whose: &str| {
            let bytes: usize = taken.iter().filter(|(role, _)| counts(*role)).map(|(_, bytes)| bytes).sum();
            match bytes <= most {
                true => Ok(()),
                false => Err(Code::TooComplex.error(format!(
                    "the tables of {whose} may take {} MiB of the catalog, with their definitions and buckets: drop \
                     some with PURGE, also from the recycle bin",
                    most >> 20
                ))),
            }
        };
        for role in BTreeSet::from_iter(growth.iter().filter_map(|(role, _)| *role)) {
            require(&|other| other == Some(role), OF_ONE_ROLE_MAX, &format!("role \"{role}\""))?;
            require(&|other| other.is_some(), OF_ALL_ROLES_MAX, "all roles")?;
        }
        require(&|_| true, OF_ALL_MAX, "a cluster")
    }

    /// All but what [is left to snapshots](Self::is_left_to_snapshots). Unless `is_by_role`, tables count for the admins.
    fn room_by_role(&self, is_by_role: bool) -> Vec<(Option<&str>, usize)> {
        let charged = |id| is_by_role.then(|| self.charged_for_id(id)).flatten();
        let own = self.retained.iter().filter(|(id, _)| !self.is_left_to_snapshots(**id));
        let mut taken = Vec::from_iter(own.map(|(&id, it)| (charged(id), self.room_of(it.bulk))));
        taken.extend(self.schemas.iter().map(|(name, schema)| {
            let owner = self.unless_admin(self.access.schema(name).owner.as_deref());
            (owner, schema_bytes(name) + schema.comment.as_ref().map_or(0, String::len))
        }));
        let fine =
            self.access.tables.iter().filter(|(_, it)| it.row_security.is_some() || !it.columns.is_empty());
        taken.extend(fine.map(|(&id, acl)| (charged(id), encoded_bytes(&(&acl.columns, &acl.row_security)))));
        taken
    }

    /// Whether only automatic snapshots keep the table. Its owner cannot free it, so it keeps nothing else out.
    fn is_left_to_snapshots(&self, id: TableId) -> bool {
        let is_named = || self.images_of(id).iter().any(|image| image.has_rows() && self.is_named(image));
        self.is_only_saved(id) && !is_named()
    }

    /// The tables that are left to snapshots and do not fit in what the others leave of the limits.
    /// Room goes first to the newest of each name, so that routine refills push out only their own stale copies.
    pub fn crowded_out(&self, is_spared: impl Fn(TableId) -> bool) -> Vec<TableId> {
        let left = self.retained.keys().filter(|id| self.is_left_to_snapshots(**id) && !is_spared(**id));
        let mut left = Vec::from_iter(left.filter_map(|id| self.images_of(*id).last()));
        if left.is_empty() {
            return Vec::new();
        }
        left.sort_by_key(|image| Reverse(image.numbers.end));
        let mut names = BTreeSet::new();
        let (newest, stale): (Vec<_>, Vec<_>) =
            left.into_iter().map(|image| &image.state.table).partition(|&table| names.insert(&table.name));
        let mut taken = BTreeMap::<_, usize>::new();
        for (role, bytes) in self.room_by_role(true) {
            *taken.entry(role).or_default() += bytes;
        }
        let mut of_all: usize = taken.values().sum();
        let mut crowded_out = Vec::new();
        for table in newest.into_iter().chain(stale) {
            let (role, bytes) = (self.charged_for(table), self.room_of(self.retained[&table.id].bulk));
            let of_roles = of_all - taken.get(&None).unwrap_or(&0);
            let of_role = taken.entry(role).or_default();
            let fits_role = *of_role + bytes <= OF_ONE_ROLE_MAX && of_roles + bytes <= OF_ALL_ROLES_MAX;
            if of_all + bytes <= OF_ALL_MAX && (role.is_none() || fits_role) {
                *of_role += bytes;
                of_all += bytes;
            } else {
                crowded_out.push(table.id);
            }
        }
        crowded_out
    }

    /// Its owner, or before it has one its creator. None stands for the admins.
    pub fn charged_for(&self, table: &Table) -> Option<&str> {
        self.charged_for_id(table.id)
    }

    fn charged_for_id(&self, id: TableId) -> Option<&str> {
        self.unless_admin(match self.access.tables.get(&id) {
            Some(acl) => acl.owner.as_deref(),
            None => self.retained.get(&id)?.creator.as_deref(),
        })
    }

    fn unless_admin<'a>(&self, role: Option<&'a str>) -> Option<&'a str> {
        role.filter(|role| !self.access.roles.get(*role).is_some_and(|role| role.is_admin))
    }

    /// `replicas` are those of its group, if that is new.
    pub(crate) fn bulk_of(&self, table: &Table, replicas: Option<usize>) -> Bulk {
        let replicas = replicas.or(self.groups.get(&table.group).map(|group| group.replicas_wanted));
        Bulk {
            kept_bytes: kept_bytes(table),
            buckets: table.buckets() as usize,
            replicas: replicas.unwrap_or(1),
        }
    }

    /// Called whenever a retained table gets another definition.
    pub(crate) fn note_definition(&mut self, table: &Table) {
        let bulk = self.bulk_of(table, None);
        Arc::make_mut(&mut self.retained[&table.id]).bulk = bulk;
    }

    fn room_of(&self, Bulk { kept_bytes, buckets, replicas }: Bulk) -> usize {
        let workers = self.workers.len().max(1);
        kept_bytes + buckets * BUCKET_BYTES_MIN.max(REPLICA_BYTES * replicas.min(workers) / workers)
    }
}
