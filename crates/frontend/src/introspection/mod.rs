//! Queries that read only `system`, `pg_catalog` and `information_schema`. They skip admission: an operator must be
//! able to look at a cluster that is overloaded. What they may see is gathered here, and they are planned and run in a
//! planner process, where a cancel or a budget can stop them.

mod access;
mod arms;
mod audience;
mod facts;
mod freshness;
mod functions;
mod indexes;
mod listing;
mod postgres;
mod reach;
mod relations;
mod run;
mod scope;
mod tables;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

pub use self::freshness::lists_tables;
use self::run::Input;
use self::scope::{Key, Scope};
use berth_binder::parse::skim::{self, Lexeme};
use berth_catalog::{Edit, Pinned, Snapshot};
use berth_coordinator::{Charge, Coordinator, system_schema};
use berth_planner::Description;
use berth_sql::times::Times;
use berth_types::{Code, Error, Name, QUERY_HISTORY, Result, SYSTEM};
use bytes::Bytes;
use datafusion::common::TableReference;
use datafusion::scalar::ScalarValue;
use tokio::runtime::Handle;
use tokio::sync::Semaphore;
use tokio::task::spawn_blocking;
use tokio::time::timeout;

use crate::rows::Rows;
use crate::settings::Settings;
use crate::users::Login;

pub use audience::sized_tables;
pub use facts::{Effect, Namespace, PUBLIC_COMMENT, SYSTEM_SCHEMAS, schemas};
pub use relations::{Relation, relations};
pub use run::INTROSPECTOR;

const OF_SESSIONS: [&str; 3] = ["pg_stat_activity", "pg_cancel_backend", "pg_terminate_backend"];
/// After these, a query is told of everything.
const NARROW_RUNS_MAX: usize = 4;
const GATHERED_AT_ONCE_MAX: usize = 4;
const WAIT_MAX: Duration = Duration::from_secs(20);
/// An input is in memory by itself, and in the message that carries it.
const COPIES_OF_AN_INPUT: usize = 2;

/// Whether a query on the system's tables may do more than give rows.
pub fn may_have_effects(sql: &str) -> bool {
    skim::lexemes(sql)
        .any(|(lexeme, _)| lexeme.name().is_some_and(|name| functions::WITH_EFFECTS.contains(&&*name)))
}

pub struct Introspection {
    coordinator: Arc<Coordinator>,
    users: Vec<Login>,
    turns: Arc<Semaphore>,
}

/// The session that a query comes from.
pub struct Asker<'a> {
    /// The types that the client has declared.
    pub parameters: &'a [Option<berth_planner::Type>],
    pub login: &'a Login,
    pub settings: &'a Settings,
    pub edits: &'a [Edit],
    /// That of its REPEATABLE READ transaction.
    pub version: Option<Arc<Pinned>>,
    pub pid: i32,
    pub times: Option<Times>,
}

/// Whether a query with this word in it may read these tables, or call their functions.
pub fn knows_word(word: &str) -> bool {
    word.get(..3).is_some_and(|start| start.eq_ignore_ascii_case("pg_"))
        || ["system", "information_schema", "regclass", "regtype", "regproc", "regnamespace", "regrole"]
            .iter()
            .any(|own| own.eq_ignore_ascii_case(word))
        || functions::exists(word)
}

pub fn has_table(table: &TableReference) -> bool {
    match table.schema() {
        Some(SYSTEM) if table.table() == QUERY_HISTORY => false,
        Some(schema) => {
            !is_table_function(table) && ["system", "pg_catalog", "information_schema"].contains(&schema)
        }
        None => postgres::table_id(table.table()).is_some(),
    }
}

pub fn is_table_function(table: &TableReference) -> bool {
    [
        "generate_series",
        "range",
        "unnest",
        "pg_get_keywords",
        "pg_options_to_table",
        "aclexplode",
        "string_to_array",
        "current_schemas",
    ]
    .contains(&table.table())
}

/// Whether an admin would see what others are doing, or could stop them.
pub fn concerns_others(sql: &str) -> bool {
    lists_sessions(sql) || !system_tables_in(sql).is_empty()
}

/// Whether any role would see more than its own work.
pub fn concerns_cluster(sql: &str) -> bool {
    system_tables_in(sql).iter().any(|name| name != "queries")
}

fn asks_for_privileges(sql: &str) -> bool {
    let asks = |name: &str| {
        ["_privilege", "table_privileges", "role_table_grants"].iter().any(|end| name.ends_with(end))
    };
    skim::lexemes(sql).any(|(lexeme, _)| lexeme.name().is_some_and(|name| asks(&name)))
}

fn lists_sessions(sql: &str) -> bool {
    skim::lexemes(sql).any(|(lexeme, _)| lexeme.name().is_some_and(|name| OF_SESSIONS.contains(&&*name)))
}

/// A client ends a text at a zero byte: inside its quotes, or so that it is another table's name. Earlier builds took
/// one almost anywhere.
fn shown(text: &str) -> String {
    text.replace('\0', "\u{fffd}")
}

impl Introspection {
    pub fn new(coordinator: Arc<Coordinator>, mut users: Vec<Login>) -> Introspection {
        users.sort_by(|left, right| left.name.cmp(&right.name));
        Introspection { coordinator, users, turns: Arc::new(Semaphore::new(GATHERED_AT_ONCE_MAX)) }
    }

    pub async fn describe(&self, sql: &str, asker: Asker<'_>) -> Result<Description> {
        let describe = |input| self.coordinator.describe_introspection(&asker.login.name, sql, input);
        let (description, _charge) = self.in_scope(sql, &[], &asker, describe).await?;
        postcard::from_bytes(&description).map_err(Error::internal)
    }

    pub async fn query(
        &self,
        sql: &str,
        parameters: &[ScalarValue],
        asker: Asker<'_>,
    ) -> Result<(Rows, Vec<Effect>)> {
        let run = |input| self.coordinator.introspect(&asker.login.name, sql, parameters, input);
        let (rows, mut charge) = self.in_scope(sql, parameters, &asker, run).await?;
        charge.wait_to_grow(rows.len().saturating_sub(charge.bytes())).await?;
        let (effects, rows) = postcard::take_from_bytes(&rows).map_err(Error::internal)?;
        let (schema, batches) = run::decode(rows)?;
        Ok((Rows::held(schema, batches, charge), effects))
    }

    /// What `run` gives once its input has all that the query asks for, and what that input costs the user.
    async fn in_scope<F: Future<Output = Result<Bytes>>>(
        &self,
        sql: &str,
        parameters: &[ScalarValue],
        asker: &Asker<'_>,
        run: impl Fn(Bytes) -> F,
    ) -> Result<(Bytes, Charge)> {
        let (mut asked, narrows) = (Scope::default(), asker.settings.get("berth.optional_rules")? == "on");
        for runs in 0..=NARROW_RUNS_MAX {
            let scope = match runs {
                _ if !narrows || runs == NARROW_RUNS_MAX => Scope::everything(),
                0 if lists_tables(sql) => Scope::guess(sql, parameters),
                _ => asked.clone(),
            };
            let (input, charge) = self.input(sql, asker, scope).await?;
            let reply = run(input).await?;
            match postcard::take_from_bytes(&reply).map_err(Error::internal)? {
                (Some(Scope(wanted)), _) => asked.0.extend(wanted),
                (None, rest) => return Ok((reply.slice_ref(rest), charge)),
            }
        }
        Err(Error::internal("a query of the catalog asked for more than everything"))
    }

    /// An encoded [`Input`], and what it costs the user.
    async fn input(&self, sql: &str, asker: &Asker<'_>, mut scope: Scope) -> Result<(Bytes, Charge)> {
        let &Asker { login, settings, edits, ref version, pid, times, parameters } = asker;
        let catalog = self.coordinator.catalog();
        // A table that was just made through another coordinator must be listed.
        let newest = if lists_tables(sql) { catalog.latest().await? } else { catalog.cached() };
        let newest = newest.as_edited(edits)?;
        // A dump takes many queries, between which a role must not come, go or change its number.
        let read =
            version.as_ref().map_or(Ok(newest.clone()), |version| version.snapshot().as_edited(edits))?;
        let newest = newest.with_grants_for(&read);
        let snapshot = scope.narrow(read.clone())?.as_seen_under(&newest, login.principal.as_ref())?;
        self.coordinator.described_tables.inc_by(snapshot.tables.len() as u64);
        let search_path = settings.query.search_path().clone();
        let mut input = Input {
            relations: relations(&snapshot, search_path.temporary.as_deref(), scope.covers(&Key::Columns)),
            scope,
            schemas: schemas(&snapshot, search_path.temporary.as_deref()),
            search_path,
            parameters: parameters.to_vec(),
            pid,
            times: times.unwrap_or_else(Times::now),
            users: access::roles(&self.users, &snapshot),
            held: asks_for_privileges(sql).then(|| access::Held::of(&self.users, &snapshot, &newest.access)),
            login: login.clone(),
            settings: settings.all().map(|(name, value)| (name.to_owned(), value)).collect(),
            sessions: Vec::new(),
            system_tables: Vec::new(),
        };
        self.reprint_views(sql, &mut input.relations, login, &read.tables).await?;
        if sql.to_ascii_lowercase().contains("pg_polic") {
            self.add_policies(&mut input.relations, login, &read).await?;
        }
        if lists_sessions(sql) {
            input.sessions = self.coordinator.activity(login.viewer()).await;
        }
        for name in system_tables_in(sql) {
            input.system_tables.push((name.clone(), self.system_table(name, login).await?));
        }
        let (input, mut charge) =
            (postcard::to_stdvec(&input), self.coordinator.quota(&login.name).empty_charge());
        let input = input.map_err(Error::internal)?;
        charge.wait_to_grow(COPIES_OF_AN_INPUT * input.len()).await?;
        Ok((input.into(), charge))
    }

    /// If `sql` may show their queries, in which tables and columns may have been renamed since they were stored.
    async fn reprint_views(
        &self,
        sql: &str,
        relations: &mut [Relation],
        login: &Login,
        tables: &berth_sql::Tables,
    ) -> Result<()> {
        let sql = sql.to_ascii_lowercase();
        if !(sql.contains("viewdef")
            || sql.contains("views") && (sql.contains("definition") || sql.contains('*')))
        {
            return Ok(());
        }
        // pg_dump and psql ask for one view at a time, by its number.
        let is_numbered = |view: &Relation| sql.contains(&format!("'{}'", view.oid));
        let wants_all = !relations.iter().any(is_numbered);
        let views =
            relations.iter_mut().filter(|it| it.definition.is_some() && (wants_all || is_numbered(it)));
        for view in Vec::from_iter(views) {
            let Some(state) = tables.get(&Name::key(&view.schema, &view.name)) else { continue };
            if let Ok(now) =
                self.coordinator.reprinted(&login.name, &state.table, tables, Default::default()).await?
            {
                view.definition = now.view_sql().map(|sql| berth_types::StoredSql::of(sql).1.to_owned());
                view.is_reprinted = true;
            }
        }
        Ok(())
    }

    /// With the names that their tables and columns have now.
    async fn add_policies(&self, relations: &mut [Relation], login: &Login, read: &Snapshot) -> Result<()> {
        for relation in relations {
            let key = Name::key(&relation.schema, &relation.name);
            let security =
                read.tables.get(&key).and_then(|it| read.access.table(it.table.id).row_security.as_ref());
            let Some(security) = security else { continue };
            for (name, mut policy) in security.policies.clone() {
                for condition in Vec::from_iter(policy.using.iter_mut().chain(&mut policy.check)) {
                    *condition =
                        self.coordinator.reprinted_policy(&login.name, &key, condition, &read.tables).await?;
                }
                relation.row_security.policies.insert(name, policy);
            }
        }
        Ok(())
    }

    /// On a blocking thread, as it may have a row for every replica.
    async fn system_table(&self, name: String, login: &Login) -> Result<Bytes> {
        let busy =
            |_| Code::Busy.error("too many queries on system tables are running: try again in a few seconds");
        let turn = timeout(WAIT_MAX, self.turns.clone().acquire_owned()).await.map_err(busy)?;
        let (coordinator, login) = (self.coordinator.clone(), login.clone());
        let gathering = spawn_blocking(move || {
            let _turn = turn;
            let rows = Handle::current().block_on(coordinator.system_table(&name, login.viewer()))?;
            run::encode(&audience::as_seen_by(&name, rows, &login, &coordinator.catalog().cached())?)
        });
        gathering.await.map_err(Error::internal)?
    }
}

/// Each NAME of a `system.NAME` that there is.
fn system_tables_in(sql: &str) -> BTreeSet<String> {
    let mut last_two = [None, None];
    let mut names = BTreeSet::new();
    for (lexeme, _) in skim::lexemes(sql) {
        if let [Some(schema), Some(Lexeme::Symbol(b'.'))] = last_two
            && schema.name().is_some_and(|schema| schema == "system")
        {
            names.extend(lexeme.name().filter(|name| system_schema(name).is_some()).map(String::from));
        }
        last_two = [last_two[1], Some(lexeme)];
    }
    names
}
