//! A session's settings. The coordinator owns those that shape a query; these are the ones drivers expect.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use berth_binder::parse::skim::{self, Lexeme};
use berth_catalog::RESOURCE_GROUP;
use berth_coordinator::parse_duration;
use berth_sql::literals::{Zone, boolean};
use berth_types::{Code, Result};

use crate::users::{Login, Role};

// Guards a session against its own writes, and gains no speed. Off, as in PostgreSQL. Turn it on for a client
// that should only read; to keep one from writing, use grants. See journal/roles.md.
pub const READ_ONLY: &str = "default_transaction_read_only";
pub const ISOLATION: &str = "default_transaction_isolation";
/// Lasts until its transaction ends.
pub const TRANSACTION_ISOLATION: &str = "transaction_isolation";
pub const ROLE: &str = "role";
const ROW_SECURITY: &str = "row_security";
const SYNCHRONIZE_SCANS: &str = "synchronize_seqscans";
const QUOTE_ALL: &str = "quote_all_identifiers";
/// A session may lower it, but nobody can keep staged rows or a query alive for longer by doing nothing.
pub const IDLE_MAX: Duration = Duration::from_secs(600);
const IDLE_MIN: Duration = Duration::from_millis(1);
const VALUE_BYTES_MAX: usize = 1024;

enum Accepts {
    Nothing,
    /// It changes nothing here.
    Anything,
    /// Only these ways to spell its one value, in lower case and without punctuation.
    Only(&'static [&'static str]),
    /// Any of these words, apart by commas. Each names a part of its one value.
    ListOf(&'static [&'static str]),
    Boolean,
    /// A boolean that is on only in a dump: `quote_ident` and `format` take no notice of it.
    ForDump,
    Isolation,
    IdleTimeout,
    TimeZone,
    SearchPath,
}

struct Definition {
    name: &'static str,
    default: &'static str,
    accepts: Accepts,
    /// The protocol tells the client its value, unasked.
    reported: bool,
}

const fn setting(name: &'static str, default: &'static str, accepts: Accepts) -> Definition {
    Definition { name, default, accepts, reported: false }
}

const fn reported(name: &'static str, default: &'static str, accepts: Accepts) -> Definition {
    Definition { name, default, accepts, reported: true }
}

const SERVER_VERSION: &str = concat!("15.0 (Berth ", env!("CARGO_PKG_VERSION"), ")");
const DEFINITIONS: &[Definition] = &[
    reported("application_name", "", Accepts::Anything),
    setting("bytea_output", "hex", Accepts::Only(&["hex"])),
    reported("client_encoding", "UTF8", Accepts::Only(&["utf8", "unicode", "sqlascii"])),
    setting("check_function_bodies", "on", Accepts::Anything),
    setting("client_min_messages", "notice", Accepts::Anything),
    reported(
        "DateStyle",
        "ISO, MDY",
        Accepts::ListOf(&["iso", "mdy", "us", "noneuro", "noneuropean", "default"]),
    ),
    setting("default_table_access_method", "heap", Accepts::Only(&["heap"])),
    setting(ISOLATION, "read committed", Accepts::Isolation),
    reported(READ_ONLY, "off", Accepts::Boolean),
    setting("default_tablespace", "", Accepts::Only(&[""])),
    setting("extra_float_digits", "1", Accepts::Anything),
    setting("idle_in_transaction_session_timeout", "600000ms", Accepts::IdleTimeout),
    reported("in_hot_standby", "off", Accepts::Nothing),
    reported("integer_datetimes", "on", Accepts::Nothing),
    reported("IntervalStyle", "postgres", Accepts::Only(&["postgres"])),
    reported("is_superuser", "off", Accepts::Nothing),
    setting("jit", "off", Accepts::Anything),
    setting("lc_collate", "C", Accepts::Nothing),
    setting("lock_timeout", "0", Accepts::Anything),
    setting("max_identifier_length", "63", Accepts::Nothing),
    setting("max_index_keys", "32", Accepts::Nothing),
    setting("password_encryption", "scram-sha-256", Accepts::Only(&["scram-sha-256"])),
    // The session checks it.
    setting(ROLE, "none", Accepts::Anything),
    setting(ROW_SECURITY, "on", Accepts::Boolean),
    setting("search_path", "public", Accepts::SearchPath),
    reported("server_encoding", "UTF8", Accepts::Nothing),
    reported("server_version", SERVER_VERSION, Accepts::Nothing),
    setting("server_version_num", "150000", Accepts::Nothing),
    reported("session_authorization", "", Accepts::Nothing),
    reported("standard_conforming_strings", "on", Accepts::Only(&["on", "true", "yes", "1"])),
    setting(SYNCHRONIZE_SCANS, "on", Accepts::Boolean),
    // After the one that tells a dump, since a planner sets them in this order.
    setting(QUOTE_ALL, "off", Accepts::ForDump),
    reported("TimeZone", "UTC", Accepts::TimeZone),
    setting(TRANSACTION_ISOLATION, "read committed", Accepts::Isolation),
    setting("xmloption", "content", Accepts::Anything),
    // Dumps of PostgreSQL 17 and later turn it off.
    setting("transaction_timeout", "0", Accepts::Only(&["0"])),
];

#[derive(Clone)]
pub struct Settings {
    pub query: berth_coordinator::Settings,
    /// The resource group of its role, as of its last statement.
    pub roles_group: Option<Arc<str>>,
    /// Whether its protocol has no way to pass notices on.
    pub drops_notices: bool,
    changed: BTreeMap<&'static str, String>,
    idle_timeout: Duration,
    is_admin: bool,
    /// What `"$user"` means in the search path.
    current_user: Arc<str>,
    listed_schemas: Arc<[String]>,
    /// For the queries of a session that has set no timeout.
    coordinators_timeout: Duration,
}

fn definition(name: &str) -> Result<&'static Definition> {
    let found = DEFINITIONS.iter().find(|known| known.name.eq_ignore_ascii_case(name));
    found.ok_or_else(|| berth_sql::reference::missing_setting(name))
}

/// The name as PostgreSQL capitalises it.
pub fn spelling(name: &str) -> &str {
    definition(name).map_or(name, |known| known.name)
}

fn schemas_in(mut list: &str) -> Option<Vec<String>> {
    let mut schemas = Vec::new();
    while !list.trim().is_empty() {
        list = list.trim_start();
        let (schema, len) = match skim::lexemes(list).next()? {
            (quoted @ Lexeme::Quoted(_), place) => (quoted.name()?.into_owned(), place.end),
            _ => {
                let len = list.find([',', ' ']).unwrap_or(list.len());
                (list[..len].to_ascii_lowercase(), len)
            }
        };
        schemas.push(schema);
        list = list[len..].trim_start();
        list = if list.is_empty() { list } else { list.strip_prefix(',')? };
    }
    Some(schemas)
}

/// Whether an isolation level gives one version to all the statements of a transaction.
pub fn is_repeatable(level: &str) -> Result<bool> {
    match &*level.to_lowercase() {
        "read committed" | "read uncommitted" => Ok(false),
        "repeatable read" => Ok(true),
        "serializable" => Err(Code::Unsupported.error(
            "SERIALIZABLE is not supported: use REPEATABLE READ, and LOCK the tables that it only reads",
        )),
        _ => Err(Code::InvalidSetting.error(format!("'{level}' is no isolation level"))),
    }
}

pub fn isolation_level(is_repeatable: bool) -> &'static str {
    if is_repeatable { "repeatable read" } else { "read committed" }
}

impl Settings {
    pub fn new(login: &Login, coordinators_timeout: Duration) -> Settings {
        let mut changed = BTreeMap::from([("session_authorization", login.name.to_string())]);
        let is_admin = login.role == Role::Admin;
        if is_admin {
            changed.insert("is_superuser", "on".to_owned());
        }
        Settings {
            drops_notices: false,
            query: Default::default(),
            roles_group: None,
            changed,
            idle_timeout: IDLE_MAX,
            is_admin,
            current_user: login.name.clone(),
            listed_schemas: berth_types::SearchPath::default().schemas,
            coordinators_timeout,
        }
    }

    /// Its user may have been made an admin, or have ceased to be one, or have set another role.
    pub fn follow(&mut self, login: &Login) {
        if self.current_user != login.name {
            self.current_user = login.name.clone();
            if let Some(schemas) = self.changed.get("search_path").and_then(|path| schemas_in(path)) {
                self.search(schemas);
            }
        }
        if self.is_admin != (login.role == Role::Admin) {
            self.is_admin = !self.is_admin;
            self.changed.insert("is_superuser", if self.is_admin { "on" } else { "off" }.to_owned());
        }
    }

    fn search(&mut self, schemas: Vec<String>) {
        let meant = |schema: String| if schema == "$user" { self.current_user.to_string() } else { schema };
        self.listed_schemas = schemas.into_iter().map(meant).collect();
        self.search_only(|_| true);
    }

    /// Those of `search_path`, whether or not the role may use them.
    pub fn listed_schemas(&self) -> &[String] {
        &self.listed_schemas
    }

    pub fn search_only(&mut self, is_usable: impl Fn(&String) -> bool) {
        let listed = &self.listed_schemas;
        self.query.search_path_mut().schemas = match listed.iter().all(&is_usable) {
            true => listed.clone(),
            false => listed.iter().filter(|schema| is_usable(schema)).cloned().collect(),
        };
    }

    pub fn skips_schemas(&self) -> bool {
        self.query.search_path().schemas.len() < self.listed_schemas.len()
    }

    /// That of SET ROLE.
    pub fn role(&self) -> Option<&str> {
        self.changed.get(ROLE).map(String::as_str).filter(|role| *role != "none")
    }

    pub fn refuses_policies(&self) -> bool {
        self.changed.get(ROW_SECURITY).is_some_and(|value| value == "off")
    }

    pub fn get(&self, name: &str) -> Result<String> {
        let mut in_force = self.query.clone();
        in_force.statement_timeout.get_or_insert(self.coordinators_timeout);
        in_force.resource_group = in_force.resource_group.or_else(|| self.roles_group.clone());
        match in_force.show(name) {
            Some(value) => Ok(value),
            None => definition(name).map(|known| self.value(known).to_owned()),
        }
    }

    pub fn reset(&mut self, name: &str, defaults: &Settings) -> Result<()> {
        // No text says that a session has no timeout of its own.
        if name == "statement_timeout" {
            self.query.statement_timeout = defaults.query.statement_timeout;
            return Ok(());
        }
        if name == RESOURCE_GROUP {
            self.query.resource_group.clone_from(&defaults.query.resource_group);
            return Ok(());
        }
        self.set(name, &defaults.get(name)?)
    }

    pub fn set(&mut self, name: &str, value: &str) -> Result<()> {
        self.check_may_set(name)?;
        self.apply(name, value)
    }

    pub fn check_may_set(&self, name: &str) -> Result<()> {
        if berth_coordinator::Settings::is_override(name) && !self.is_admin {
            return Err(Code::Forbidden.error(format!("permission denied: only an admin may set {name}")));
        }
        Ok(())
    }

    /// For a value that was set before, by somebody who might.
    pub fn apply(&mut self, name: &str, value: &str) -> Result<()> {
        if self.query.set(name, value)? {
            return Ok(());
        }
        let known = definition(name)?;
        let invalid = |why: &str| Code::InvalidSetting.error(format!("{} {why}", known.name));
        let value = match known.accepts {
            _ if value.len() > VALUE_BYTES_MAX => return Err(invalid("cannot be that long")),
            Accepts::Nothing => return Err(invalid("cannot be changed")),
            Accepts::Anything => value.to_owned(),
            Accepts::Only(spellings) | Accepts::ListOf(spellings) => {
                let plain = |word: &str| word.to_lowercase().replace(|c: char| !c.is_alphanumeric(), "");
                let mut words = value.split(|c| c == ',' && matches!(known.accepts, Accepts::ListOf(_)));
                if value == known.default || words.all(|word| spellings.contains(&plain(word).as_str())) {
                    return Ok(());
                }
                let Definition { name, default, .. } = known;
                return Err(Code::Unsupported
                    .error(format!("{name} '{value}' is not supported: it is always '{default}'")));
            }
            Accepts::ForDump if boolean(value)? && !self.is_dumping() => {
                return Err(Code::Unsupported.error(format!("{name} is not supported, except for pg_dump")));
            }
            Accepts::Boolean | Accepts::ForDump => if boolean(value)? { "on" } else { "off" }.to_owned(),
            Accepts::Isolation => isolation_level(is_repeatable(value)?).to_owned(),
            Accepts::TimeZone => {
                self.query.set_time_zone(Zone::of_session(value)?);
                self.time_zone().name().to_owned()
            }
            Accepts::SearchPath => {
                self.search(schemas_in(value).ok_or_else(|| invalid("must be names apart by commas"))?);
                value.to_owned()
            }
            Accepts::IdleTimeout => {
                let timeout = parse_duration(value).map_err(|_| invalid("must be a time, such as '30s'"))?;
                self.idle_timeout =
                    if timeout.is_zero() { IDLE_MAX } else { timeout.clamp(IDLE_MIN, IDLE_MAX) };
                format!("{}ms", self.idle_timeout.as_millis())
            }
        };
        self.changed.insert(known.name, value);
        Ok(())
    }

    pub fn reported(&self) -> impl Iterator<Item = (&'static str, &str)> {
        DEFINITIONS.iter().filter(|known| known.reported).map(|known| (known.name, self.value(known)))
    }

    pub fn all(&self) -> impl Iterator<Item = (&'static str, String)> {
        let names = DEFINITIONS.iter().map(|known| known.name).chain(berth_coordinator::Settings::names());
        names.filter_map(|name| Some((name, self.get(name).ok()?)))
    }

    /// What a clone takes, roughly.
    pub fn bytes(&self) -> usize {
        let texts = self.changed.values().chain(self.listed_schemas.iter());
        size_of::<Settings>() + texts.map(|text| 64 + text.len()).sum::<usize>()
    }

    pub fn application_name(&self) -> &str {
        self.changed.get("application_name").map_or("", String::as_str)
    }

    /// pg_dump may go by any name, but always asks for rows in a stable order.
    pub fn is_dumping(&self) -> bool {
        self.changed.get(SYNCHRONIZE_SCANS).is_some_and(|value| value == "off")
    }

    pub fn quotes_all_names(&self) -> bool {
        self.is_dumping() && self.changed.get(QUOTE_ALL).is_some_and(|value| value == "on")
    }

    pub fn time_zone(&self) -> &Zone {
        self.query.time_zone()
    }

    pub fn idle_timeout(&self) -> Duration {
        self.idle_timeout
    }

    pub fn read_only_by_default(&self) -> bool {
        self.changed.get(READ_ONLY).is_some_and(|value| value == "on")
    }

    pub fn is_repeatable(&self) -> bool {
        self.isolation() == Some(isolation_level(true))
    }

    fn isolation(&self) -> Option<&str> {
        self.changed.get(TRANSACTION_ISOLATION).or_else(|| self.changed.get(ISOLATION)).map(String::as_str)
    }

    fn value(&self, known: &Definition) -> &str {
        match known.name {
            TRANSACTION_ISOLATION => self.isolation().unwrap_or(known.default),
            QUOTE_ALL if !self.is_dumping() => known.default,
            name => self.changed.get(name).map_or(known.default, String::as_str),
        }
    }
}
