//! The audit log: who logged in or failed to, what was refused, and who changed tables, schemas, roles and grants.
//!
//! A change is described from its commit's edits and not from its text. So every door is covered, a statement that was
//! rolled back is not there, and no password is.

use std::net::IpAddr;

use berth_catalog::{AccessEdit, Edit, Object, RoleChange, SchemaEdit, Snapshot};
use berth_types::{Code, Error, Result, TableId};

/// The events' target, by which a node sends them to a file of their own.
pub const TARGET: &str = "berth_audit";
/// Of a name that a stranger has sent.
const NAME_CHARS_MAX: usize = 100;

pub fn login(user: &str, client: IpAddr, protocol: &str) {
    tracing::info!(target: TARGET, event = "login", user, %client, protocol);
}

pub fn failed_login(user: &str, client: IpAddr) {
    let user: String = user.chars().take(NAME_CHARS_MAX).collect();
    tracing::warn!(target: TARGET, event = "failed login", user, %client);
}

/// One that was refused after too many others had failed.
pub fn unchecked_login(user: &str, client: IpAddr) {
    let user: String = user.chars().take(NAME_CHARS_MAX).collect();
    tracing::warn!(target: TARGET, event = "unchecked login", user, %client);
}

/// One whose password was right.
pub fn refused_login(user: &str, client: IpAddr, error: &Error) {
    tracing::warn!(target: TARGET, event = "refusal", user, %client, %error);
}

/// Passes over any other error.
pub fn refusal(user: &str, error: &Error) {
    if error.code == Code::Forbidden {
        tracing::warn!(target: TARGET, event = "refusal", user, %error);
    }
}

/// Of those that took effect, or may have.
pub fn changes<T>(user: &str, changes: &[String], outcome: &Result<T>) {
    let is_certain = match outcome {
        Ok(_) => true,
        Err(error) if error.code == Code::OutcomeUnknown => false,
        Err(_) => return,
    };
    changes
        .iter()
        .for_each(|change| tracing::info!(target: TARGET, event = "change", user, change, is_certain));
}

/// `snapshot` is from before their commit.
pub fn describe(edits: &[Edit], snapshot: &Snapshot) -> Vec<String> {
    let table = |id: &TableId| match snapshot.retained_table(*id) {
        Some(state) => format!("{} {}", state.table.kind(), state.table.name),
        None => id.to_string(),
    };
    let describe = |edit: &Edit| {
        Some(match edit {
            Edit::Publish(id) => format!("create {}", table(id)),
            Edit::Drop(id) => format!("drop {}", table(id)),
            Edit::Purge(id) => format!("purge {}", table(id)),
            Edit::Undrop(new) => format!("undrop {} as {}", table(&new.id), new.name),
            Edit::Replace { old, new }
                if Edit::copies(edits).any(|copy| copy == *new)
                    || snapshot.table(*new).is_some_and(|new| !new.table.is_laid_out_as(old)) =>
            {
                format!("change the layout of {}", table(&old.id))
            }
            Edit::Replace { old, .. } => format!("truncate {}", table(&old.id)),
            Edit::Alter { before, after } if before.name != after.name => {
                format!("rename {} {} to {}", before.kind(), before.name, after.name)
            }
            Edit::Alter { before, .. } => format!("alter {} {}", before.kind(), before.name),
            Edit::Schema { name, edit: SchemaEdit::Create { .. } } => format!("create schema {name}"),
            Edit::Schema { name, edit: SchemaEdit::Drop } => format!("drop schema {name}"),
            Edit::Schema { name, .. } => format!("alter schema {name}"),
            Edit::Labels(labels) => format!("restore {} labels", labels.len()),
            Edit::Access(edit) => describe_access(edit, table)?,
            Edit::Save { .. } => "create an automatic snapshot".to_owned(),
            Edit::Recycle { .. }
            | Edit::Expire { .. }
            | Edit::Unchanged { .. }
            | Edit::Rewind { .. }
            | Edit::Fill { .. }
            | Edit::FormerNames { .. } => {
                return None;
            }
        })
    };
    edits.iter().filter_map(describe).collect()
}

fn describe_access(edit: &AccessEdit, table: impl Fn(&TableId) -> String) -> Option<String> {
    let named = |object: &Object| match object {
        Object::Database => "the database".to_owned(),
        Object::Schema(name) => format!("schema {name}"),
        Object::Table(id) => table(id),
    };
    let words = |is_granted: &bool| if *is_granted { ("grant", "to") } else { ("revoke", "from") };
    Some(match edit {
        AccessEdit::CreateRole(name) => format!("create role {name}"),
        AccessEdit::AlterRole(name, change @ RoleChange { can_login, is_admin, verifier, .. }) => {
            let flag = |value: &Option<bool>, word| {
                value.map(|is_on| format!(" {}{word}", if is_on { "" } else { "no" }))
            };
            let changed = [
                flag(can_login, "login"),
                flag(is_admin, "superuser"),
                verifier.as_ref().map(|_| " password".into()),
                flag(&change.bypasses_policies, "bypassrls"),
                change.valid_until_us.map(|us| match chrono::DateTime::from_timestamp_micros(us) {
                    Some(time) => format!(" valid until {time}"),
                    None => " valid until infinity".into(),
                }),
                change.connection_limit.map(|limit| format!(" connection limit {limit}")),
            ];
            format!("alter role {name}{}", String::from_iter(changed.into_iter().flatten()))
        }
        AccessEdit::DropRole(name) => format!("drop role {name}"),
        AccessEdit::Membership { group, member, is_granted } => {
            let (verb, to) = words(is_granted);
            format!("{verb} {group} {to} {member}")
        }
        AccessEdit::Grant { object, creator, grantee, privileges, is_granted } => {
            let (verb, to) = words(is_granted);
            let future =
                creator.as_ref().map_or(String::new(), |creator| format!("new tables of {creator} in "));
            format!("{verb} {privileges} on {future}{} {to} {grantee}", named(object))
        }
        AccessEdit::GrantOnPlace { place, grantee, privileges, is_granted } => {
            let (verb, to) = words(is_granted);
            format!("{verb} {privileges} on place {place} {to} {grantee}")
        }
        AccessEdit::GrantOnColumns { table: id, columns, grantee, privileges, is_granted } => {
            let ((verb, to), numbers) = (words(is_granted), Vec::from_iter(columns.iter().map(|at| at + 1)));
            format!("{verb} {privileges} on columns {numbers:?} of {} {to} {grantee}", table(id))
        }
        AccessEdit::RowSecurity { table: id, is_enabled, is_forced } => {
            let enable = is_enabled.map(|is_on| if is_on { "enable" } else { "disable" });
            let force = is_forced.map(|is_on| if is_on { "force" } else { "no force" });
            format!(
                "{} row level security on {}",
                Vec::from_iter(enable.into_iter().chain(force)).join(", "),
                table(id)
            )
        }
        AccessEdit::Policy { table: id, name, policy } => {
            format!("{} policy {name} on {}", if policy.is_some() { "set" } else { "drop" }, table(id))
        }
        AccessEdit::Owner { object, owner } => {
            format!("give {} to {}", named(object), owner.as_deref().unwrap_or("the admins"))
        }
        AccessEdit::Restore { object, .. } => format!("restore the grants on {}", named(object)),
        AccessEdit::CreateResourceGroup(name) => format!("create resource group {name}"),
        AccessEdit::AlterResourceGroup(name, limits) => {
            let limits = Vec::from_iter(limits.iter().map(ToString::to_string));
            format!("alter resource group {name} set ({})", limits.join(", "))
        }
        AccessEdit::DropResourceGroup(name) => format!("drop resource group {name}"),
        AccessEdit::RoleSetting { role, name, value: Some(value) } => {
            format!("alter role {role} set {name} to {value}")
        }
        AccessEdit::RoleSetting { role, name, value: None } => format!("alter role {role} reset {name}"),
        AccessEdit::Created { .. } => return None,
    })
}
