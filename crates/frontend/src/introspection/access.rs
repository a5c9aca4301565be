//! Roles and grants, as the system tables and their functions show them.

use std::collections::BTreeMap;

use berth_catalog::{Access, EVERYONE, Object, Privileges, READ_ALL_DATA, Snapshot};
use berth_types::{Name, TableId};
use serde::{Deserialize, Serialize};

use crate::users::{Login, Role};

#[derive(Default, Serialize, Deserialize)]
pub struct RoleFacts {
    pub name: String,
    pub is_admin: bool,
    pub can_login: bool,
    pub bypasses_policies: bool,
    pub valid_until_us: Option<i64>,
    pub connection_limit: Option<u32>,
}

/// What each role may do.
#[derive(Serialize, Deserialize)]
pub struct Held {
    of_file: BTreeMap<String, Role>,
    access: Access,
    /// By key.
    tables: BTreeMap<String, TableId>,
    /// The visible ones of each table that has grants on some, with their positions.
    columns: BTreeMap<TableId, Vec<(usize, String)>>,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Holder<'a> {
    Admin,
    /// Any other user of the file.
    Reader,
    Role(&'a str),
}

/// Those of the coordinator's file first.
pub fn roles(of_file: &[Login], snapshot: &Snapshot) -> Vec<RoleFacts> {
    let of_file = of_file.iter().map(|user| RoleFacts {
        name: user.name.to_string(),
        is_admin: user.role == Role::Admin,
        can_login: true,
        bypasses_policies: true,
        ..RoleFacts::default()
    });
    let mut made = Vec::from_iter(&snapshot.access.roles);
    made.sort_by_key(|(_, role)| role.id);
    let made = made.into_iter().map(|(name, role)| RoleFacts {
        name: name.clone(),
        is_admin: role.is_admin,
        can_login: role.can_login,
        bypasses_policies: role.bypasses_policies,
        valid_until_us: role.valid_until_us,
        connection_limit: role.connection_limit,
    });
    of_file.chain(made).collect()
}

impl Held {
    /// `snapshot` has only the tables that the asker sees, and the asker may read the grants on those.
    pub fn of(of_file: &[Login], snapshot: &Snapshot, access: &Access) -> Held {
        let mut access = access.clone();
        access.roles.values_mut().for_each(|role| role.verifier = None);
        let granted =
            snapshot.tables.values().map(|it| &it.table).filter(|it| !access.table(it.id).columns.is_empty());
        Held {
            columns: granted
                .map(|it| (it.id, it.visible_columns().map(|(at, it)| (at, it.name.clone())).collect()))
                .collect(),
            of_file: of_file.iter().map(|user| (user.name.to_string(), user.role)).collect(),
            access,
            tables: snapshot.tables.iter().map(|(key, it)| (key.clone(), it.table.id)).collect(),
        }
    }

    /// None for a table of the system.
    pub fn table(&self, schema: &str, name: &str) -> Option<Object> {
        self.tables.get(&Name::key(schema, name)).map(|id| Object::Table(*id))
    }

    /// Each grantee of a whole table, with each of its privileges. Its `owner` has all.
    pub fn granted<'a>(
        &'a self,
        table: &Object,
        owner: &'a str,
    ) -> impl Iterator<Item = (&'a str, &'static str)> + use<'a> {
        let grants = self.access.acl(table).grants.iter().map(|(grantee, held)| (&**grantee, *held));
        let all = [(owner, Privileges::OF_TABLES)].into_iter().chain(grants.filter(move |it| it.0 != owner));
        all.flat_map(|(grantee, held)| held.names().map(move |name| (grantee, name)))
    }

    /// The role by this name, if there is one.
    pub fn holder<'a>(&self, name: &'a str) -> Option<Holder<'a>> {
        let made = self.access.roles.get(name);
        match self.of_file.get(name) {
            Some(Role::Admin) => Some(Holder::Admin),
            Some(_) => Some(Holder::Reader),
            None if made.is_some_and(|role| role.is_admin) => Some(Holder::Admin),
            None if made.is_some() || [EVERYONE, READ_ALL_DATA].contains(&name) => Some(Holder::Role(name)),
            None => None,
        }
    }

    /// What has been granted on the column with this name or number itself, or else on any.
    pub fn on_columns(&self, holder: Holder, object: Option<&Object>, column: Option<&str>) -> Privileges {
        let (Holder::Role(name), Some(Object::Table(table))) = (holder, object) else {
            return Privileges::NONE;
        };
        let (rights, all) = (self.access.rights_of(name), self.columns.get(table).into_iter().flatten());
        let meant = all
            .zip(1..)
            .filter(|((_, own), number)| column.is_none_or(|it| it == own || it.parse() == Ok(*number)));
        meant.fold(Privileges::NONE, |held, ((at, _), _): (_, u32)| held | rights.on_column(*table, *at))
    }

    /// Without an `object`, on the system's schemas and tables, which all may read.
    pub fn by(&self, holder: Holder, object: Option<&Object>) -> Privileges {
        match (holder, object) {
            (Holder::Admin, _) => Privileges::OF_TABLES | Privileges::OF_SCHEMAS,
            (Holder::Role(name), Some(object)) => self.access.rights_of(name).on(object),
            _ => Privileges::SELECT | Privileges::USAGE,
        }
    }
}
