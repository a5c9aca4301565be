//! Roles, and what each may do with schemas, tables and views.
//!
//! ```text
//! ann ─ member of ─► analysts ─ member of ─► readers          ann has all that the three have been granted,
//!                                                             and all that PUBLIC has
//! schema sales      owner etl     USAGE to readers
//! table  orders     owner etl     SELECT to readers           to read it takes both
//! view   by_month   owner etl     SELECT to PUBLIC            it reads `orders` with the rights of etl
//! ```
//!
//! All of it is part of the snapshot, and is changed by a commit's edits. So a query is checked at the very version that
//! it reads, and a grant is in force on every coordinator when its commit is confirmed.
//!
//! Invariant: every owner, grantee and group is a role that exists.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::ops::BitOr;
use std::sync::Arc;

use berth_types::{PUBLIC, Policy, RowSecurity, ShareLimit, ShareLimits, Table, TableId, Tables};
use serde::{Deserialize, Serialize};

/// As a grantee, every role.
pub const EVERYONE: &str = "public";
/// A group that always exists. Its members may read every table and view.
pub const READ_ALL_DATA: &str = "pg_read_all_data";

#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Access {
    pub roles: BTreeMap<String, Role>,
    /// Whatever is not listed in these belongs to the admins alone.
    pub(crate) database: Acl,
    pub(crate) schemas: BTreeMap<String, Acl>,
    pub(crate) tables: BTreeMap<TableId, Acl>,
    pub(crate) roles_made: u32,
    #[serde(default)]
    pub resource_groups: BTreeMap<String, ShareLimits>,
    #[serde(default)]
    pub settings: RoleSettings,
    /// By folder, or by prefix in S3: SELECT is to read the files there, and INSERT to write them.
    #[serde(default)]
    pub places: BTreeMap<String, Grants>,
    /// Only [while an older version is read](crate::Snapshot::with_grants_for).
    #[serde(skip)]
    pub(crate) earlier: Option<Arc<Earlier>>,
}

/// What a version that [checks queries of an older one](crate::Snapshot::with_grants_for) knows of that.
#[derive(Debug, PartialEq)]
pub(crate) struct Earlier {
    /// The rights of then. If those are unknown, it has no roles.
    pub access: Arc<Access>,
    pub tables: Tables,
    /// The name of the snapshot that it is, if any.
    pub snapshot: Option<String>,
    /// The tables and views that have changed since.
    pub forms: BTreeSet<TableId>,
    /// The forms, the views over them, and all that those views and their policies read.
    pub related: BTreeSet<TableId>,
    /// The forms of which today's rights are unknown.
    pub untraced: BTreeSet<TableId>,
}

/// What sessions start with, by role and then by setting. A user of the coordinators' file may have some too.
pub type RoleSettings = BTreeMap<String, BTreeMap<String, String>>;

/// A user, a group, or both.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Role {
    /// No other role has had it, so a session does not outlive its role as a namesake's.
    pub id: u32,
    pub can_login: bool,
    pub is_admin: bool,
    /// SCRAM-SHA-256, in PostgreSQL's notation.
    pub verifier: Option<String>,
    pub member_of: BTreeSet<String>,
    /// Its members do not.
    #[serde(default)]
    pub bypasses_policies: bool,
    /// When its password expires, in microseconds since 1970.
    #[serde(default)]
    pub valid_until_us: Option<i64>,
    #[serde(default)]
    pub connection_limit: Option<u32>,
}

/// Who has logged in as a role of the catalog.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Principal {
    pub name: Arc<str>,
    pub id: u32,
    /// After SET ROLE, the id of the role that has logged in, unless that is an admin. Wherever it is no member, it has no right.
    pub set_by: Option<u32>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Object {
    Database,
    Schema(String),
    /// Or a view.
    Table(TableId),
}

/// An access control list.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Acl {
    /// It has every privilege, and alone may alter, drop and grant. None stands for the admins.
    pub owner: Option<String>,
    pub grants: Grants,
    /// Of a schema: what is granted on each new table, by the name of whoever creates that.
    pub defaults: BTreeMap<String, Grants>,
    /// Of a table or a view, by position. They add to `grants`.
    #[serde(default)]
    pub columns: BTreeMap<usize, Grants>,
    /// Of a table. It is here so that it goes wherever the grants do: through TRUNCATE, the recycle bin and backups.
    #[serde(default)]
    pub row_security: Option<Arc<RowSecurity>>,
    /// It has come back in part, or without something that its rights rested on. Only admins read it, until its owner is set.
    #[serde(default)]
    pub is_closed: bool,
}

impl Acl {
    pub const CLOSED_SINCE_FEATURE_VERSION: u32 = 8;

    pub fn why_closed(table: &Table) -> String {
        let lack = match table.sources().next() {
            Some(_) => "without its owner, a table that it read, or its original's rights of today",
            None => {
                "without its original's rights of today, or from an accepted loss, maybe with part of a transaction or without its policies"
            }
        };
        let (kind, name) = (table.kind().to_string(), &table.name);
        format!(
            "{kind} \"{name}\" has come back {lack}, so only admins read it until one runs ALTER {} ... OWNER TO",
            kind.to_uppercase()
        )
    }
}

/// By grantee.
pub type Grants = BTreeMap<String, Privileges>;

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Privileges(u8);

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum AccessEdit {
    CreateRole(String),
    AlterRole(String, RoleChange),
    /// Its grants and memberships go with it. Refused while it owns something.
    DropRole(String),
    Membership {
        group: String,
        member: String,
        is_granted: bool,
    },
    /// With `creator`, it is about the tables that this one will create in the schema.
    Grant {
        object: Object,
        creator: Option<String>,
        grantee: String,
        privileges: Privileges,
        is_granted: bool,
    },
    Owner {
        object: Object,
        owner: Option<String>,
    },
    /// Gives a new table its owner, and what its schema grants by default on the tables of `creator`.
    Created {
        table: TableId,
        creator: String,
        owner: Option<String>,
    },
    /// From a backup. Roles that do not exist here are left out of it.
    Restore {
        object: Object,
        acl: Acl,
    },
    CreateResourceGroup(String),
    AlterResourceGroup(String, Vec<ShareLimit>),
    /// Refused while a role is in it.
    DropResourceGroup(String),
    /// Without a value, it takes the setting away.
    RoleSetting {
        role: String,
        name: String,
        value: Option<String>,
    },
    GrantOnPlace {
        place: String,
        grantee: String,
        privileges: Privileges,
        is_granted: bool,
    },
    GrantOnColumns {
        table: TableId,
        columns: BTreeSet<usize>,
        grantee: String,
        privileges: Privileges,
        is_granted: bool,
    },
    /// `None` leaves a switch as it is.
    RowSecurity {
        table: TableId,
        is_enabled: Option<bool>,
        is_forced: Option<bool>,
    },
    /// Without a policy, it drops the one of that name.
    Policy {
        table: TableId,
        name: String,
        policy: Option<Policy>,
    },
}

/// `None` leaves a property as it is.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RoleChange {
    pub can_login: Option<bool>,
    pub is_admin: Option<bool>,
    /// An empty one takes the password away.
    pub verifier: Option<String>,
    #[serde(default)]
    pub bypasses_policies: Option<bool>,
    /// `i64::MAX` is never.
    #[serde(default)]
    pub valid_until_us: Option<i64>,
    /// A negative one is none.
    #[serde(default)]
    pub connection_limit: Option<i64>,
}

impl Role {
    /// What makes a new role like it, but for its groups.
    pub fn as_change(&self) -> RoleChange {
        RoleChange {
            can_login: Some(self.can_login),
            is_admin: Some(self.is_admin),
            verifier: self.verifier.clone(),
            bypasses_policies: Some(self.bypasses_policies),
            valid_until_us: self.valid_until_us,
            connection_limit: self.connection_limit.map(i64::from),
        }
    }

    pub(crate) fn apply(&mut self, change: &RoleChange) {
        self.can_login = change.can_login.unwrap_or(self.can_login);
        self.is_admin = change.is_admin.unwrap_or(self.is_admin);
        self.verifier = change.verifier.clone().or(self.verifier.take()).filter(|it| !it.is_empty());
        self.bypasses_policies = change.bypasses_policies.unwrap_or(self.bypasses_policies);
        self.valid_until_us = change.valid_until_us.or(self.valid_until_us).filter(|it| *it != i64::MAX);
        self.connection_limit =
            change.connection_limit.map_or(self.connection_limit, |it| it.try_into().ok());
    }

    /// Whether it has an option that builds before feature version 6 would pass over.
    pub fn has_later_options(&self) -> bool {
        self.bypasses_policies || self.valid_until_us.is_some() || self.connection_limit.is_some()
    }
}

impl Privileges {
    pub const NONE: Privileges = Privileges(0);
    pub const SELECT: Privileges = Privileges(1);
    pub const INSERT: Privileges = Privileges(2);
    pub const UPDATE: Privileges = Privileges(4);
    pub const DELETE: Privileges = Privileges(8);
    pub const TRUNCATE: Privileges = Privileges(16);
    pub const USAGE: Privileges = Privileges(32);
    pub const CREATE: Privileges = Privileges(64);
    pub const OF_TABLES: Privileges = Privileges(31);
    pub const OF_SCHEMAS: Privileges = Privileges(96);
    /// In the order of their bits.
    const NAMES: [&str; 7] = ["SELECT", "INSERT", "UPDATE", "DELETE", "TRUNCATE", "USAGE", "CREATE"];

    pub fn named(name: &str) -> Option<Privileges> {
        Self::NAMES.iter().position(|known| known.eq_ignore_ascii_case(name)).map(|bit| Privileges(1 << bit))
    }

    pub fn names(self) -> impl Iterator<Item = &'static str> {
        (0..).zip(Self::NAMES).filter(move |(bit, _)| self.0 >> bit & 1 == 1).map(|(_, name)| name)
    }

    pub fn contains(self, other: Privileges) -> bool {
        other.without(self) == Privileges::NONE
    }

    pub fn without(self, other: Privileges) -> Privileges {
        Privileges(self.0 & !other.0)
    }
}

impl BitOr for Privileges {
    type Output = Privileges;

    fn bitor(self, other: Privileges) -> Privileges {
        Privileges(self.0 | other.0)
    }
}

impl fmt::Display for Privileges {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str(&Vec::from_iter(self.names()).join(", "))
    }
}

impl Access {
    pub fn table(&self, table: TableId) -> &Acl {
        self.tables.get(&table).unwrap_or(&ADMINS_ONLY)
    }

    /// As in PostgreSQL 15, all may use `public` until that is revoked, and none may create in it.
    pub fn schema(&self, name: &str) -> &Acl {
        self.schemas.get(name).unwrap_or(if name == PUBLIC { &OPEN_TO_USE } else { &ADMINS_ONLY })
    }

    pub fn acl(&self, object: &Object) -> &Acl {
        match object {
            Object::Database => &self.database,
            Object::Schema(name) => self.schema(name),
            Object::Table(table) => self.table(*table),
        }
    }
}

static ADMINS_ONLY: Acl = Acl {
    owner: None,
    grants: Grants::new(),
    defaults: BTreeMap::new(),
    columns: BTreeMap::new(),
    row_security: None,
    is_closed: false,
};
static OPEN_TO_USE: std::sync::LazyLock<Acl> = std::sync::LazyLock::new(|| Acl {
    grants: Grants::from([(EVERYONE.to_owned(), Privileges::USAGE)]),
    ..Acl::default()
});
