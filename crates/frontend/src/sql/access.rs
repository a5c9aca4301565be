//! Statements about roles, grants, owners and resource groups.

use berth_catalog::{Privileges, RoleChange};
use berth_types::{Code, Name, Result, ShareLimit};
use datafusion::sql::sqlparser::tokenizer::Token;

use super::policies::{self, PolicyStatement};
use super::reader::{Reader, unsupported};
use super::resource_groups;
use super::settings::{assignment, setting_name};
use crate::passwords::Verifier;

#[derive(Debug, Clone)]
pub enum AccessStatement {
    CreateRole {
        name: String,
        options: RoleOptions,
    },
    AlterRole {
        name: String,
        options: RoleOptions,
    },
    DropRoles {
        names: Vec<String>,
        if_exists: bool,
    },
    Membership {
        groups: Vec<String>,
        members: Vec<String>,
        is_granted: bool,
    },
    Grant {
        on: Target,
        privileges: Privileges,
        /// Further ones, each on the columns with these names.
        on_columns: Vec<(Privileges, Vec<String>)>,
        grantees: Vec<String>,
        is_granted: bool,
    },
    GrantOnPlaces {
        places: Vec<String>,
        privileges: Privileges,
        grantees: Vec<String>,
        is_granted: bool,
    },
    /// Its tag is that of the ALTER that it was written as.
    Owner {
        of: Target,
        owner: String,
        tag: &'static str,
    },
    Policy(PolicyStatement),
    Reassign {
        from: Vec<String>,
        to: String,
    },
    /// Without a value it resets the setting, and without a name all of them.
    RoleSetting {
        role: String,
        name: Option<String>,
        value: Option<String>,
    },
    CreateResourceGroup {
        name: String,
        limits: Vec<ShareLimit>,
        if_not_exists: bool,
    },
    AlterResourceGroup {
        name: String,
        limits: Vec<ShareLimit>,
    },
    DropResourceGroups {
        names: Vec<String>,
        if_exists: bool,
    },
}

#[derive(Debug, Clone, Default)]
pub struct RoleOptions {
    pub change: RoleChange,
    /// As it was written, since it may be a time of the session's zone.
    pub valid_until: Option<String>,
    pub groups: Vec<String>,
}

#[derive(Debug, Clone)]
pub enum Target {
    Database,
    Schemas(Vec<String>),
    Tables(Vec<Name>),
    TablesIn(Vec<String>),
    /// Those that `creator`, or else the session's user, will create in these schemas.
    FutureTablesIn {
        schemas: Vec<String>,
        creator: Option<String>,
    },
}

/// None, with nothing read, if the statement is of another kind.
pub fn statement(reader: &mut Reader) -> Result<Option<AccessStatement>> {
    Ok(Some(if reader.sees("create user") || reader.sees("create role") || reader.sees("create group") {
        let can_login = reader.sees("create user");
        let name = (0..3).map(|_| reader.name()).last().expect("there are three")?;
        let mut options = role_options(reader)?;
        options.change.can_login.get_or_insert(can_login);
        AccessStatement::CreateRole { name, options }
    } else if reader.eat_any(&["alter role", "alter user"]) {
        let name = reader.name()?;
        if reader.sees("set") || reader.sees("reset") || reader.sees("in database") {
            return role_setting(reader, name).map(Some);
        }
        match role_options(reader)? {
            options if options.groups.is_empty() => AccessStatement::AlterRole { name, options },
            _ => return Err(unsupported("IN ROLE in ALTER ROLE")),
        }
    } else if reader.eat_any(&["drop role", "drop user", "drop group"]) {
        let if_exists = reader.eat("if exists");
        AccessStatement::DropRoles { names: reader.list(Reader::name)?, if_exists }
    } else if reader.eat("create resource group") {
        let (if_not_exists, name) = (reader.eat("if not exists"), reader.name()?);
        reader.eat("with");
        AccessStatement::CreateResourceGroup { name, limits: resource_groups::limits(reader)?, if_not_exists }
    } else if reader.eat("alter resource group") {
        AccessStatement::AlterResourceGroup {
            name: reader.name()?,
            limits: resource_groups::changes(reader)?,
        }
    } else if reader.eat("drop resource group") {
        let if_exists = reader.eat("if exists");
        AccessStatement::DropResourceGroups { names: reader.list(Reader::name)?, if_exists }
    } else if reader.eat("reassign owned by") {
        let from = reader.list(Reader::name)?;
        reader.expect("to")?;
        AccessStatement::Reassign { from, to: reader.name()? }
    } else if reader.eat("alter default privileges") {
        default_privileges(reader)?
    } else if reader.sees("grant") || reader.sees("revoke") {
        grant(reader, target)?
    } else if let Some(statement) = policies::statement(reader)? {
        AccessStatement::Policy(statement)
    } else {
        return owner(reader);
    }))
}

fn role_setting(reader: &mut Reader, role: String) -> Result<AccessStatement> {
    if reader.eat("in database") {
        Name::check_database(&reader.name()?)?;
    }
    let (name, value) = if reader.eat("reset all") {
        (None, None)
    } else if reader.eat("reset") {
        (Some(setting_name(reader)?), None)
    } else {
        reader.expect("set")?;
        assignment(reader).map(|(name, value)| (Some(name), value))?
    };
    Ok(AccessStatement::RoleSetting { role, name, value })
}

fn role_options(reader: &mut Reader) -> Result<RoleOptions> {
    let RoleOptions { mut change, mut valid_until, mut groups } = RoleOptions::default();
    reader.eat("with");
    while !reader.at_end() {
        match reader.name()?.as_str() {
            word @ ("login" | "nologin") => change.can_login = Some(word == "login"),
            word @ ("superuser" | "nosuperuser") => change.is_admin = Some(word == "superuser"),
            word @ ("bypassrls" | "nobypassrls") => change.bypasses_policies = Some(word == "bypassrls"),
            "valid" if reader.eat("until") => valid_until = Some(reader.value()?),
            "connection" if reader.eat("limit") => {
                let written = reader.value()?;
                let limit = written.parse::<i32>().ok().filter(|limit| *limit >= -1);
                let invalid = || Code::InvalidSetting.error(format!("invalid connection limit: {written}"));
                change.connection_limit = Some(limit.ok_or_else(invalid)?.into());
            }
            "password" if reader.eat("null") => change.verifier = Some(String::new()),
            "password" => change.verifier = Some(Verifier::of(&reader.value()?)?.to_string()),
            "in" if reader.eat_any(&["role", "group"]) => groups = reader.list(Reader::name)?,
            // As every role is.
            "encrypted" | "inherit" | "nocreatedb" | "nocreaterole" | "noreplication" => {}
            other => return Err(unsupported(format!("{} for a role", other.to_uppercase()))),
        }
    }
    Ok(RoleOptions { change, valid_until, groups })
}

fn default_privileges(reader: &mut Reader) -> Result<AccessStatement> {
    let creator = reader.eat_any(&["for role", "for user"]).then(|| reader.name()).transpose()?;
    if !reader.eat("in schema") {
        return Err(unsupported("ALTER DEFAULT PRIVILEGES without IN SCHEMA"));
    }
    let schemas = reader.list(Reader::name)?;
    grant(reader, |reader| reader.expect("tables").map(|()| Target::FutureTablesIn { schemas, creator }))
}

fn grant(reader: &mut Reader, target: impl FnOnce(&mut Reader) -> Result<Target>) -> Result<AccessStatement> {
    let is_granted = reader.eat("grant") || reader.expect("revoke").map(|()| false)?;
    let listed = reader.list(|reader| {
        let word = reader.name()?;
        reader.eat("privileges");
        Ok((word, reader.optional_list(Reader::name)?))
    })?;
    let (whole, on_columns): (Vec<_>, Vec<_>) =
        listed.into_iter().partition(|(_, columns)| columns.is_empty());
    let granted = Vec::from_iter(whole.into_iter().map(|(word, _)| word));
    let places = sees_places(reader)?.then(|| reader.expect("on place").and_then(|()| reader.list(place)));
    let places = places.transpose()?;
    let on = reader.eat("on").then(|| target(reader)).transpose()?;
    reader.expect(if is_granted { "to" } else { "from" })?;
    let grantees = reader.list(|reader| {
        reader.eat("group");
        reader.name()
    })?;
    if reader.sees("with") {
        return Err(unsupported("letting a grantee grant in turn"));
    }
    reader.eat_any(&["cascade", "restrict"]);
    if !on_columns.is_empty() && !matches!(on, Some(Target::Tables(_) | Target::TablesIn(_))) {
        return Err(Code::InvalidStatement.error("column privileges are only valid for relations"));
    }
    let of_columns = |(word, columns): (String, _)| match &*word {
        "references" => Ok((Privileges::NONE, columns)),
        _ => Ok((privilege(&word, Privileges::SELECT | Privileges::INSERT | Privileges::UPDATE)?, columns)),
    };
    if let Some(places) = places {
        let all = Privileges::SELECT | Privileges::INSERT;
        let privileges = granted
            .iter()
            .try_fold(Privileges::NONE, |sum, word| privilege(word, all).map(|one| sum | one))?;
        return Ok(AccessStatement::GrantOnPlaces { places, privileges, grantees, is_granted });
    }
    Ok(match on {
        Some(on) => AccessStatement::Grant {
            privileges: privileges(&granted, &on, is_granted)?,
            on_columns: on_columns.into_iter().map(of_columns).collect::<Result<_>>()?,
            on,
            grantees,
            is_granted,
        },
        None => AccessStatement::Membership { groups: granted, members: grantees, is_granted },
    })
}

/// A table may be called `place` too.
fn sees_places(reader: &Reader) -> Result<bool> {
    let mut ahead = reader.fork()?;
    Ok(ahead.eat("on place") && matches!(ahead.peek(), Token::SingleQuotedString(_)))
}

fn place(reader: &mut Reader) -> Result<String> {
    let written = reader.value()?;
    let place = written.trim_end_matches('/');
    let is_absolute =
        place.starts_with('/') || place.strip_prefix("s3://").is_some_and(|it| !it.starts_with('/'));
    if !is_absolute || place.contains('*') || place.split('/').any(|part| part == "..") {
        return Err(Code::InvalidSetting.error(format!(
            "'{written}' is no place: give a folder below /, or s3://BUCKET/PREFIX, with no .. or * in it"
        )));
    }
    Ok(place.to_owned())
}

fn target(reader: &mut Reader) -> Result<Target> {
    Ok(if reader.eat("all tables in schema") {
        Target::TablesIn(reader.list(Reader::name)?)
    } else if reader.eat("schema") {
        Target::Schemas(reader.list(Reader::name)?)
    } else if reader.eat("database") {
        Name::check_database(&reader.name()?).map(|()| Target::Database)?
    } else {
        reader.eat("table");
        Target::Tables(reader.list(Reader::table_name)?)
    })
}

fn privileges(words: &[String], on: &Target, is_granted: bool) -> Result<Privileges> {
    let all = match on {
        Target::Database => Privileges::CREATE,
        Target::Schemas(_) => Privileges::OF_SCHEMAS,
        _ => Privileges::OF_TABLES,
    };
    words.iter().try_fold(Privileges::NONE, |sum, word| match (word.as_str(), on) {
        ("connect" | "temp" | "temporary", Target::Database) if is_granted => Ok(sum),
        ("connect" | "temp" | "temporary", Target::Database) => Err(unsupported(format!("revoking {word}"))),
        // There are no foreign keys or triggers to use them on.
        ("references" | "trigger", _) if all == Privileges::OF_TABLES => Ok(sum),
        _ => Ok(sum | privilege(word, all)?),
    })
}

/// On an object that can have `all`.
fn privilege(word: &str, all: Privileges) -> Result<Privileges> {
    let named =
        if word == "all" { Some(all) } else { Privileges::named(word).filter(|it| all.contains(*it)) };
    named
        .ok_or_else(|| Code::InvalidStatement.error(format!("invalid privilege type {word} for this object")))
}

/// `ALTER TABLE | VIEW | MATERIALIZED VIEW | SCHEMA name OWNER TO role`
fn owner(reader: &mut Reader) -> Result<Option<AccessStatement>> {
    let tags = ["ALTER TABLE", "ALTER VIEW", "ALTER MATERIALIZED VIEW", "ALTER SCHEMA"];
    let Some(tag) = tags.into_iter().find(|tag| reader.sees(tag)) else { return Ok(None) };
    let mut ahead = reader.fork()?;
    ahead.eat(tag);
    let of = match tag {
        "ALTER SCHEMA" => ahead.name().map(|name| Target::Schemas(vec![name])),
        _ => ahead.table_name().map(|name| Target::Tables(vec![name])),
    };
    let (Ok(of), true) = (of, ahead.eat("owner to")) else { return Ok(None) };
    *reader = ahead;
    Ok(Some(AccessStatement::Owner { of, owner: reader.name()?, tag }))
}
