//! What a coordinator and a planner send each other. Each message follows its length, in eight bytes.

use std::collections::HashSet;
use std::sync::Arc;

use berth_catalog::{Snapshot, Subject};
use berth_planner::views::Candidate;
use berth_planner::{Options, PolicyText, Shapes, Standalone, Tables, advice, submitted};
use berth_protocol::coordinators::Dashboard;
use berth_sql::error;
use berth_sql::literals::Zone;
use berth_types::{Column, Error, Name, PolicyCondition, Result, Table, TableState};
use bytes::Bytes;
use datafusion::common::ScalarValue;
use datafusion_proto::protobuf;
use prost::Message;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::runtime::Runtime;

use crate::Source;

#[derive(Serialize, Deserialize)]
pub enum Job {
    /// Gives a [`berth_planner::Plan`].
    Plan { sql: Arc<str>, parameters: Vec<Bytes>, options: Options, views: Vec<Candidate> },
    /// Gives a [`berth_planner::Plan`] too.
    Submitted { json: Arc<str>, options: Options },
    /// Gives the JSON of a plan.
    Export { sql: Arc<str>, options: Options },
    /// Gives a [`berth_types::View`], and what it is [compiled](berth_planner::views::Compiled) to.
    DefineView { sql: Arc<str>, options: Options },
    /// Gives the latter, for the view that has this key.
    CompileView { name: String, sql: Arc<str> },
    /// Gives a list of [`advice::Proposal`].
    Advise { dashboards: Vec<Dashboard>, views: Vec<Candidate> },
    /// Gives a [`Description`].
    Describe { sql: String, options: Options },
    /// Gives what [`berth_planner::named`] does.
    Named { sql: Arc<str>, options: Options },
    /// Gives a [`berth_types::PlainView`].
    DefinePlainView { sql: Arc<str>, replaced: Option<Arc<Table>>, options: Options },
    /// Gives a [`PolicyCondition`] for the table that has this key: a new one, or one that is `stored`, printed anew.
    DefinePolicy { key: String, sql: Arc<str>, stored: Option<Arc<PolicyCondition>>, options: Options },
    /// Gives what [`berth_planner::default`] does.
    DefineDefault { column: Column, options: Options },
    /// Gives what [`berth_planner::reprinted`] does, for the table or view that has this key and query.
    Reprint { key: String, sql: Arc<str>, zone: Zone },
    /// Gives, for each, what [`berth_planner::check_standalone`] does.
    CheckStandalone { texts: Vec<String>, place: Standalone },
    /// Gives the bytes of [`Introspector::query`].
    Introspect { sql: String, parameters: Vec<Bytes>, input: Bytes },
    /// Gives a [`Description`].
    DescribeIntrospection { sql: String, input: Bytes },
}

/// How a planner answers a query on the system tables, from an input that only the frontend understands.
#[derive(Clone, Copy)]
pub struct Introspector {
    pub describe: fn(&Runtime, &str, Bytes) -> Result<Bytes>,
    pub query: fn(&Runtime, &str, Vec<ScalarValue>, Bytes) -> Result<Bytes>,
}

/// A job, and the tables that it may name. One without a state is as it was last sent.
pub type Request<J> = (J, Vec<(String, Option<Arc<TableState>>)>);

/// The encoded outcome of a job.
#[derive(Clone)]
pub struct Reply(pub Bytes);

impl Job {
    pub fn plan(source: &Source, options: &Options) -> Result<Job> {
        Ok(match source {
            Source::Sql { text, parameters } => Job::Plan {
                sql: text.clone(),
                parameters: encode_parameters(parameters)?,
                options: options.clone(),
                views: Vec::new(),
            },
            Source::Plan(json) => Job::Submitted { json: json.clone(), options: options.clone() },
        })
    }

    pub fn introspect(sql: &str, parameters: &[ScalarValue], input: Bytes) -> Result<Job> {
        Ok(Job::Introspect { sql: sql.to_owned(), parameters: encode_parameters(parameters)?, input })
    }

    pub fn text(&self) -> &str {
        match self {
            Job::Plan { sql, .. }
            | Job::Export { sql, .. }
            | Job::DefineView { sql, .. }
            | Job::CompileView { sql, .. }
            | Job::Named { sql, .. }
            | Job::Reprint { sql, .. }
            | Job::DefinePolicy { sql, .. }
            | Job::DefinePlainView { sql, .. } => sql,
            Job::Describe { sql, .. }
            | Job::Introspect { sql, .. }
            | Job::DescribeIntrospection { sql, .. } => sql,
            Job::Submitted { json, .. } => json,
            Job::Advise { .. } | Job::DefineDefault { .. } | Job::CheckStandalone { .. } => "",
        }
    }

    /// At least those tables that it names, found without parsing it. With a view come its tables. They count against
    /// its budget, so the tables in another's schema must not be among them, whatever they are called.
    pub fn may_name(&self, tables: &Tables) -> Tables {
        /// A longer word may be cut short to make a name.
        const NAME_BYTES_MAX: usize = 63;
        const USUAL_WORDS: usize = 200;
        let is_letter = |c: char| c.is_ascii_alphabetic() || c == '_';
        let is_plain = |name: &str| {
            name.len() < NAME_BYTES_MAX
                && name.starts_with(is_letter)
                && name.chars().all(|c| c.is_ascii_lowercase() || c.is_ascii_digit() || c == '_')
        };
        // Substrait and JSON spell names in ways of their own.
        let hides_all = matches!(self, Job::Submitted { .. } | Job::Advise { .. } | Job::CompileView { .. });
        let is_hidden = |name: &str| hides_all || !is_plain(name);
        let text = self.text().to_ascii_lowercase();
        let is_break = |c: char| !is_letter(c) && !c.is_ascii_digit();
        let mut words = HashSet::with_capacity(USUAL_WORDS);
        words.extend(text.split(is_break).filter(|word| !word.is_empty()));
        let is_named = |name: &str| words.contains(name) || is_hidden(name);
        let is_written = |schema: &str| {
            let mut own = schema.split(is_break).filter(|word| !word.is_empty());
            schema.len() >= NAME_BYTES_MAX || own.all(|word| words.contains(&*word.to_ascii_lowercase()))
        };
        let bare = Name { schema: None, table: String::new() };
        let is_in_reach = |table: &Table| match self {
            Job::Plan { options, .. }
            | Job::Export { options, .. }
            | Job::DefineView { options, .. }
            | Job::Describe { options, .. }
            | Job::Named { options, .. }
            | Job::DefinePolicy { options, .. }
            | Job::DefinePlainView { options, .. } => {
                options.search_path.schemas_for(&bare).any(|schema| schema == table.schema_name())
                    || !table.is_temporary() && is_written(table.schema_name())
            }
            Job::CompileView { .. } => true,
            _ => !table.is_temporary(),
        };
        let is_wanted = |table: &Table| match self {
            Job::Reprint { key, .. } => table.name == *key,
            _ => is_named(table.local_name()) && is_in_reach(table),
        };
        // Thousands are ruled out by their keys, without a look at their definitions.
        let spells_keys = !hides_all && !matches!(self, Job::Reprint { .. }) && !text.contains("u&");
        let is_ruled_out = |key: &str| {
            let last = &key[key.bytes().rposition(|byte| byte == b'.').map_or(0, |dot| dot + 1)..];
            spells_keys && key.len() < NAME_BYTES_MAX && !words.contains(last) && is_plain(last)
        };
        let mut wanted: Vec<_> =
            tables.iter().filter(|(key, state)| !is_ruled_out(key) && is_wanted(&state.table)).collect();
        let of_policies: Vec<&str> = match self {
            Job::Plan { options, .. } => options.rules.sources().collect(),
            Job::DefinePolicy { key, stored, .. } => {
                stored.iter().flat_map(|it| it.source_keys()).chain([&**key]).collect()
            }
            _ => Vec::new(),
        };
        wanted.extend(of_policies.into_iter().filter_map(|key| tables.get_key_value(key)));
        let mut named = Tables::new();
        while let Some((name, state)) = wanted.pop() {
            if named.insert(name.clone(), state.clone()).is_none() {
                wanted.extend(state.table.sources().filter_map(|source| tables.get_key_value(source)));
            }
        }
        named
    }

    /// Gives a job that plans the rules of the tables that it may name, and returns those. A policy may bring more.
    pub fn restrict(&mut self, tables: &Tables, reader: Subject, granting: &Snapshot) -> Tables {
        loop {
            let named = self.may_name(tables);
            let rules = granting.row_rules(reader, named.values().map(|state| &state.table));
            match self {
                Job::Plan { options, .. } | Job::Submitted { options, .. } if *options.rules != rules => {
                    options.rules = Arc::new(rules)
                }
                _ => return named,
            }
        }
    }

    /// Runs in the planner, and gives the message that is its [`Reply`].
    pub(super) fn run(
        self,
        tables: &Tables,
        shapes: &Shapes,
        runtime: &Runtime,
        introspector: Introspector,
    ) -> Result<Vec<u8>> {
        match self {
            Job::Plan { sql, parameters, options, views } => {
                let parameters = decode(parameters)?;
                reply(&berth_planner::plan_with_views(
                    &sql,
                    &parameters,
                    (tables, &views),
                    Some(shapes),
                    &options,
                ))
            }
            Job::Submitted { json, options } => {
                reply(&runtime.block_on(submitted::plan(&json, tables, &options)))
            }
            Job::Export { sql, options } => {
                reply(&runtime.block_on(submitted::export(&sql, tables, &options)))
            }
            Job::DefineView { sql, options } => reply(&berth_planner::views::define(&sql, tables, &options)),
            Job::CompileView { name, .. } => {
                let view = tables[&name].table.view.as_ref().expect("it is a materialized view");
                reply(&berth_planner::views::compile(view, tables))
            }
            Job::Advise { dashboards, views } => {
                let sample =
                    |Dashboard { sql, parameters, time_zone, search_path, has_varied, cpu_us, .. }| {
                        let (parameters, zone) = (decode(parameters)?, Zone::of_session(&time_zone)?);
                        Ok(advice::Sample {
                            sql: sql.to_string(),
                            parameters,
                            zone,
                            search_path,
                            has_varied,
                            cpu_us,
                        })
                    };
                let samples: Result<Vec<_>> = dashboards.into_iter().map(sample).collect();
                reply(&samples.map(|samples| advice::advise(&samples, tables, &views)))
            }
            Job::DefinePlainView { sql, replaced, options } => {
                reply(&berth_planner::plain_view(&sql, replaced.as_deref(), tables, &options))
            }
            Job::DefinePolicy { key, sql, stored, options } => {
                let text = stored.as_deref().map_or(PolicyText::New(&sql), PolicyText::Stored);
                reply(&berth_planner::policy_condition(text, &key, tables, &options))
            }
            Job::Named { sql, options } => reply(&berth_planner::named(&sql, tables, &options)),
            Job::DefineDefault { column, options } => reply(&berth_planner::default(&column, &options)),
            Job::Reprint { key, zone, .. } => {
                reply(&berth_planner::reprinted(&tables[&key].table, tables, zone))
            }
            Job::CheckStandalone { texts, place } => reply(
                &texts
                    .iter()
                    .map(|text| berth_planner::check_standalone(text, place))
                    .collect::<Result<Vec<_>>>(),
            ),
            Job::Describe { sql, options } => {
                reply(&runtime.block_on(berth_planner::describe(&sql, tables, &options)))
            }
            Job::Introspect { sql, parameters, input } => {
                reply(&(introspector.query)(runtime, &sql, decode(parameters)?, input))
            }
            Job::DescribeIntrospection { sql, input } => {
                reply(&(introspector.describe)(runtime, &sql, input))
            }
        }
    }
}

impl Reply {
    /// If the job has failed. It decodes nothing else.
    pub fn error(&self) -> Option<Error> {
        let (outcome, position): (Result<()>, _) = postcard::from_bytes(&self.0).ok()?;
        outcome.err().map(|error| Error { position, ..error })
    }

    pub fn decode<T: DeserializeOwned>(self) -> Result<T> {
        let (outcome, position): (Result<T>, _) = postcard::from_bytes(&self.0).map_err(Error::internal)?;
        outcome.map_err(|error| Error { position, ..error })
    }
}

/// For each of its float columns, whether a plan may sum it before a join drops its rows, and not risk an overflow.
pub fn modest_floats(state: &TableState) -> impl Iterator<Item = bool> {
    let all = state.table.columns.iter().zip(&state.columns);
    let floats = all.filter(|(column, _)| column.kind.arrow().is_floating());
    floats.map(|(_, statistics)| berth_sql::failure::are_modest(statistics.range))
}

pub fn encode_parameters(parameters: &[ScalarValue]) -> Result<Vec<Bytes>> {
    let one = |value: &ScalarValue| {
        let value = protobuf::ScalarValue::try_from(value).map_err(|cause| error(cause.into()))?;
        Ok(value.encode_to_vec().into())
    };
    parameters.iter().map(one).collect()
}

fn decode(parameters: Vec<Bytes>) -> Result<Vec<ScalarValue>> {
    let one = |bytes: Bytes| {
        let value = protobuf::ScalarValue::decode(bytes).map_err(Error::internal)?;
        ScalarValue::try_from(&value).map_err(Error::internal)
    };
    parameters.into_iter().map(one).collect()
}

/// With an error's position, which its own encoding leaves out.
pub fn reply<T: Serialize>(outcome: &Result<T>) -> Result<Vec<u8>> {
    message(&(outcome, outcome.as_ref().err().and_then(|error| error.position)))
}

/// The value, after its length.
pub fn message(value: &impl Serialize) -> Result<Vec<u8>> {
    let mut bytes = postcard::to_extend(value, vec![0; size_of::<u64>()]).map_err(Error::internal)?;
    let length = (bytes.len() - size_of::<u64>()) as u64;
    bytes[..size_of::<u64>()].copy_from_slice(&length.to_le_bytes());
    Ok(bytes)
}
