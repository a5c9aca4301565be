//! Prepared statements. One is planned ahead only if the client names it, asks about it or leaves a type open.
//!
//! Invariant: every run binds the parameters by the types that their values were read by.

use std::sync::OnceLock;

use arrow::datatypes::SchemaRef;
use berth_binder::parse::skim::{self, Lexeme};
use berth_binder::types;
use berth_coordinator::Charge;
use berth_sql::change::Batching;
use berth_sql::literals::Zone;
use berth_sql::values::{Form, arrow_type, parameter, reading_bytes};
use berth_types::{Code, Error, Result};
use datafusion::scalar::ScalarValue;
use pgwire::api::Type;

use super::Session;
use crate::COPIES_OF_A_REQUEST;
use crate::sql::{self, Reads, Statement};

const LISTS_OF_IDS_MAX: usize = 16;
pub const PARAMETERS_MAX: usize = u16::MAX as usize;

pub struct Prepared {
    /// None if the text is empty.
    pub statement: Option<Statement>,
    /// What others may see of its text.
    pub excerpt: String,
    /// The memory that it takes, roughly.
    pub bytes: usize,
    /// None where the client left the type to us.
    declared: Vec<Option<types::Type>>,
    settled: OnceLock<Settled>,
    /// How many characters of its text are before its query.
    query_start: Option<usize>,
}

/// The parameters' types as they were first worked out. The client goes by them, whatever becomes of the tables.
struct Settled {
    /// None where nothing in the query decides.
    bound: Vec<Option<types::Type>>,
    told: Vec<Type>,
}

/// Those of one run of a statement.
#[derive(Default)]
pub struct Parameters {
    pub values: Vec<ScalarValue>,
    /// See [`berth_planner::Options::parameters`].
    pub declared: Vec<Option<types::Type>>,
    /// If they are lists, for the runs of a [batch](super::Batch): what it has relied on.
    pub(super) batching: Option<Batching>,
    /// If it runs for a COPY, which has settled its files.
    pub(super) files: Option<std::sync::Arc<berth_coordinator::StatementFiles>>,
}

impl Parameters {
    pub fn new(values: Vec<ScalarValue>, declared: Vec<Option<types::Type>>) -> Parameters {
        Parameters { values, declared, batching: None, files: None }
    }
}

impl Prepared {
    pub async fn new(text: &str, type_oids: &[u32]) -> Result<Prepared> {
        let statement = sql::parse_one(text).await?;
        let query = statement.as_ref().and_then(Statement::query).filter(|query| query.reads != Reads::Plan);
        let count = query.map_or(0, |query| skim::parameter_count(&query.text)).max(type_oids.len());
        if count > PARAMETERS_MAX {
            return Err(Code::TooComplex.error("a statement may have 65,535 parameters at most"));
        }
        let as_ids = query
            .filter(|query| query.reads == Reads::SystemTables)
            .map_or(Vec::new(), |query| lists_of_ids(&query.text));
        let declared = |index: usize| match type_oids.get(index).copied() {
            None | Some(0) if as_ids.contains(&(index + 1)) => Ok(Some(types::Type::OID.array())),
            None => Ok(None),
            Some(oid) if oid == 0 || oid == Type::UNKNOWN.oid() => Ok(None),
            Some(oid) => types::Type::from_oid(oid)
                .filter(|of| arrow_type(&of.pg()).is_some())
                .map(Some)
                .ok_or_else(|| {
                    let name = Type::from_oid(oid).map_or(oid.to_string(), |pg| pg.to_string());
                    Code::Unsupported.error(format!("a parameter of type {name} is not supported"))
                }),
        };
        let declared = (0..count).map(declared).collect::<Result<_>>()?;
        let excerpt = sql::as_shown(text).to_owned();
        let parsed_bytes = statement.as_ref().map_or(0, |statement| statement.bytes(text));
        let bytes = parsed_bytes + excerpt.len() + 64 * count;
        let query_start = query.and_then(|query| Some(text[..text.rfind(&*query.text)?].chars().count()));
        Ok(Prepared { query_start, statement, excerpt, bytes, declared, settled: OnceLock::new() })
    }

    /// With its position in the text that the client has sent.
    pub fn located(&self, error: Error) -> Error {
        match (self.statement.as_ref().and_then(Statement::query), self.query_start) {
            (Some(query), Some(start)) => error.in_request(&query.text, start),
            _ => error,
        }
    }

    /// What nothing in the query decides is text, as in PostgreSQL.
    pub async fn parameter_types(&self, session: &Session) -> Result<&[Type]> {
        if let Some(settled) = self.settled.get() {
            return Ok(&settled.told);
        }
        let mut inferred = Vec::new();
        if let Some(query) =
            self.statement.as_ref().and_then(Statement::query).filter(|_| self.declared.contains(&None))
        {
            let description =
                session.audited(session.describe(&query.text, query.reads, &self.declared).await);
            inferred = description.map_err(|error| self.located(error))?.parameters;
        }
        let types = self.declared.iter().enumerate();
        let bound = Vec::from_iter(types.map(|(index, declared)| declared.or_else(|| *inferred.get(index)?)));
        let told = bound.iter().map(|of| of.map_or(Type::TEXT, types::Type::pg)).collect();
        Ok(&self.settled.get_or_init(|| Settled { bound, told }).told)
    }

    fn bound_types(&self) -> &[Option<types::Type>] {
        // System tables never change, and only a parameter that is open can bring the name of a `regtype` or the like.
        let query = self.statement.as_ref().and_then(Statement::query);
        let settled = self.settled.get().filter(|_| query.is_some_and(|it| it.reads != Reads::SystemTables));
        settled.map_or(&self.declared, |settled| &settled.bound)
    }

    /// Settles its parameters' types, and fails if its query could not be described.
    pub async fn check(&self, session: &Session) -> Result<()> {
        if self.declared.contains(&None) {
            self.parameter_types(session).await?;
        } else if self.statement.as_ref().and_then(Statement::query).is_some() {
            self.columns(session).await?;
        }
        Ok(())
    }

    pub async fn columns(&self, session: &Session) -> Result<Option<SchemaRef>> {
        let Some(statement) = &self.statement else { return Ok(None) };
        session
            .audited(session.columns(statement, self.bound_types()).await)
            .map_err(|error| self.located(error))
    }

    /// `values` have its [parameters' types](Prepared::parameter_types).
    pub fn with_values(&self, values: Vec<ScalarValue>) -> Parameters {
        Parameters::new(values, self.bound_types().to_vec())
    }
}

impl Session {
    /// What `make` gives, and what it has charged for that. It starts again while other users have the memory.
    pub async fn with_charge<T>(&self, make: impl Fn(&mut Charge) -> Result<T>) -> Result<(T, Charge)> {
        let attempt = || {
            let mut charge = self.quota.empty_charge();
            Ok((make(&mut charge)?, charge))
        };
        self.interrupt().guard(self.quota.patiently(attempt)).await
    }
}

/// A longer parameter would hold up the thread's other sessions, so those are handed over first.
const READ_INLINE_BYTES_MAX: usize = 100 << 10;

/// Reads one, and adds it to `charge`. What it has beyond its bytes is copied as often as a request is.
pub fn charged_parameter(
    pg: &Type,
    bytes: Option<&[u8]>,
    form: Form,
    zone: &Zone,
    charge: &mut Charge,
) -> Result<ScalarValue> {
    let (before, sent) = (charge.bytes(), bytes.unwrap_or_default());
    let value = read_parameter(pg, bytes, form, zone, |bytes| charge.grow(bytes))?;
    let grown_bytes = value.size().saturating_sub(sent.len() + size_of::<ScalarValue>());
    charge.resize(before + value.size() + (COPIES_OF_A_REQUEST - 1) * grown_bytes).map(|()| value)
}

fn read_parameter(
    pg: &Type,
    bytes: Option<&[u8]>,
    form: Form,
    zone: &Zone,
    make_room: impl FnOnce(usize) -> Result<()>,
) -> Result<ScalarValue> {
    let reading_bytes = reading_bytes(pg, bytes.unwrap_or_default(), form);
    make_room(reading_bytes)?;
    let read = || parameter(pg, bytes, form, zone);
    if reading_bytes > READ_INLINE_BYTES_MAX { tokio::task::block_in_place(read) } else { read() }
}

/// The numbers of each `$n::oid[]`. asyncpg looks a type up by such a query, and so must know that query's own types.
fn lists_of_ids(sql: &str) -> Vec<usize> {
    let number = |(lexeme, place): (Lexeme, std::ops::Range<usize>)| match lexeme {
        Lexeme::Parameter(number) if sql[place.end..].starts_with("::oid[]") => Some(number),
        _ => None,
    };
    skim::lexemes(sql).filter_map(number).take(LISTS_OF_IDS_MAX).collect()
}

#[cfg(test)]
mod tests {
    use std::time::{Duration, Instant};

    use super::*;

    #[tokio::test(flavor = "multi_thread", worker_threads = 1)]
    async fn other_sessions_go_on_while_a_long_numeric_is_read() {
        let reading = tokio::spawn(async {
            let (other, began) = (tokio::spawn(async {}), Instant::now());
            while !other.is_finished() {
                read_parameter(&Type::NUMERIC, Some(b"1e131000"), Form::Text, &Zone::default(), |_| Ok(()))
                    .unwrap();
                assert!(began.elapsed() < Duration::from_secs(60));
            }
        });
        reading.await.unwrap();
    }
}
