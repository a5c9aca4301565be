//! What a caller may tell the planner.

mod passes;

use std::fmt;
use std::str::FromStr;
use std::sync::Arc;

use berth_binder::SessionValues;
use berth_binder::bind::Environment;
use berth_binder::types::Type;
use berth_sql::Tables;
use berth_sql::literals::Zone;
use berth_sql::rules::optimiser::RuleSet;
use berth_sql::times::Times;
use berth_types::{Actor, Code, Error, RowRules, SearchPath};
use serde::{Deserialize, Serialize};

pub use self::passes::Pass;
use crate::claims::{Claim, KeyUse};

#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Options {
    /// How many copies a broadcast makes.
    pub workers: usize,
    /// Used wherever it is legal, whatever it costs, so that tests reach every strategy on small data.
    pub join: Option<JoinStrategy>,
    /// Plan as if every table had a bucket, and every sort and join an input, too large for one core.
    pub always_split: bool,
    /// Whether a join's small side may filter its large side before that is sent. `None` goes by cost.
    pub join_filters: Option<bool>,
    /// The bodies will be written as SQL, which has no way to name buckets.
    pub for_export: bool,
    /// Whether materialized views may answer a query that does not name them.
    pub view_rewrite: bool,
    /// Whether workers may keep summaries of its aggregates, and whether even of those that would save nothing.
    pub query_cache: bool,
    pub always_cache: bool,
    /// Unless it is `Never`, the caller must prove what a plan has [assumed](crate::Plan::assumed).
    pub keys: KeyUse,
    /// What a plan must not assume.
    pub doubted: Vec<Claim>,
    /// Whether it may use the plan that is kept for its [shape](berth_sql::shapes).
    pub uses_shapes: bool,
    /// Whether another coordinator may plan it.
    pub shares_plans: bool,
    /// Whether the optimiser runs the rules that a plan could do without.
    pub optional_rules: bool,
    /// For tests, which compare the rows.
    pub passes_off: Vec<Pass>,
    /// Whether it leaves out those that can find nothing to do.
    pub skips_idle_rules: bool,
    /// The text is from the catalog, and may be what only an earlier build would take from a client.
    pub stored_text: bool,
    /// A query's limit on each worker, if its session has set one.
    pub memory_bytes: Option<u64>,
    /// The session's.
    pub time_zone: Zone,
    pub search_path: SearchPath,
    pub session: SessionValues,
    pub actor: Actor,
    /// Only a job for a planner has any.
    pub rules: Arc<RowRules>,
    /// The types that the client has declared. If it is empty, those of the values.
    pub parameters: Vec<Option<Type>>,
    /// No plan that is reusable depends on them.
    pub times: Option<Times>,
    /// See [`Environment::files`].
    pub files: Vec<std::sync::Arc<berth_types::FileTable>>,
    pub result_reader: ResultReader,
    /// The tables with floats that its transaction has written. Their statistics lack those rows.
    pub written_floats: Vec<String>,
}

impl Default for Options {
    fn default() -> Options {
        Options {
            workers: 1,
            written_floats: Vec::new(),
            join: None,
            always_split: false,
            join_filters: None,
            for_export: false,
            view_rewrite: true,
            query_cache: true,
            always_cache: false,
            keys: KeyUse::WhereTheyPay,
            doubted: Vec::new(),
            uses_shapes: true,
            shares_plans: true,
            optional_rules: true,
            passes_off: Vec::new(),
            skips_idle_rules: true,
            stored_text: false,
            memory_bytes: None,
            time_zone: Zone::default(),
            search_path: SearchPath::default(),
            session: SessionValues::default(),
            actor: Actor::default(),
            rules: Arc::default(),
            parameters: Vec::new(),
            times: None,
            files: Vec::new(),
            result_reader: ResultReader::Client,
        }
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum ResultReader {
    Client,
    Files,
    /// So one run must have all the rows.
    OneFile,
}

/// Which aggregates may have a summary.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Summaries {
    Never,
    WhereTheyPay,
    Always,
}

impl Options {
    pub fn note_written<'a>(&mut self, tables: impl Iterator<Item = &'a Arc<berth_types::Table>>) {
        let with_floats = tables.filter(|table| table.columns.iter().any(|it| it.kind.arrow().is_floating()));
        self.written_floats = with_floats.map(|table| table.name.clone()).collect();
    }

    /// `tables` without the ranges of the [written floats](Options::written_floats), by which a sum would seem safe.
    pub(crate) fn without_stale_ranges(&self, tables: &Tables) -> Tables {
        let mut tables = tables.clone();
        for name in &self.written_floats {
            let Some(state) = tables.get_mut(name).map(Arc::make_mut) else { continue };
            for (column, statistics) in state.table.columns.iter().zip(&mut state.columns) {
                statistics.range.take_if(|_| column.kind.arrow().is_floating());
            }
        }
        tables
    }

    pub(crate) fn summaries(&self) -> Summaries {
        match (self.query_cache, self.always_cache) {
            (false, _) => Summaries::Never,
            (true, false) => Summaries::WhereTheyPay,
            (true, true) => Summaries::Always,
        }
    }

    pub(crate) fn environment<'a>(&self, tables: &'a Tables) -> Environment<'a> {
        Environment {
            search_path: self.search_path.clone(),
            session: self.session.clone(),
            actor: self.actor.clone(),
            rules: self.rules.clone(),
            zone: self.time_zone.clone(),
            times: self.times.unwrap_or_else(Times::now),
            parameters: self.parameters.clone(),
            files: self.files.clone(),
            has_stored_text: self.stored_text,
            rule_set: match (self.optional_rules, self.skips_idle_rules) {
                (true, true) => RuleSet::All,
                (true, false) => RuleSet::AllInFull,
                (false, _) => RuleSet::Required,
            },
            ..Environment::new(tables)
        }
    }
}

/// How the matching rows of a join's two sides come to meet.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum JoinStrategy {
    /// They are together already.
    Colocated,
    /// One side is sent to where the other has its buckets or partitions.
    BucketShuffle,
    /// One side is sent to every instance of the other.
    Broadcast,
    /// Both are sent to partitions of the join key.
    Shuffle,
}

impl fmt::Display for JoinStrategy {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            JoinStrategy::Colocated => "co-located",
            JoinStrategy::BucketShuffle => "bucket shuffle",
            JoinStrategy::Broadcast => "broadcast",
            JoinStrategy::Shuffle => "shuffle",
        })
    }
}

impl FromStr for JoinStrategy {
    type Err = Error;

    fn from_str(name: &str) -> Result<JoinStrategy, Error> {
        match name.to_ascii_lowercase().replace(['-', '_', ' '], "").as_str() {
            "colocated" => Ok(JoinStrategy::Colocated),
            "bucketshuffle" => Ok(JoinStrategy::BucketShuffle),
            "broadcast" => Ok(JoinStrategy::Broadcast),
            "shuffle" => Ok(JoinStrategy::Shuffle),
            _ => Err(Code::InvalidData.error(format!(
                "\"{name}\" is no join strategy: use colocated, bucket_shuffle, broadcast or shuffle"
            ))),
        }
    }
}
