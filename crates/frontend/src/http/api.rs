//! SQL and plans as JSON. A request is a session of its own, and its reply is whole or an error.

use std::sync::Arc;

use arrow::datatypes::SchemaRef;
use axum::Json;
use axum::extract::rejection::{JsonRejection, QueryRejection};
use axum::extract::{self, State};
use axum::http::header::CONTENT_TYPE;
use axum::response::IntoResponse;
use berth_binder::parse::skim;
use berth_binder::types::Base;
use berth_coordinator::{Charge, Mode};
use berth_sql::literals::Zone;
use berth_sql::values::{Encoder, Form, pg_type, sql_name};
use berth_types::{Code, Error, Result};
use datafusion::scalar::ScalarValue;
use pgwire::api::Type;
use serde::de::{self, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer};
use serde_json::value::RawValue;
use serde_json::{Value, json};

use super::Failure;
use super::bodies::charged_reply;
use crate::Frontend;
use crate::interrupt::Interrupt;
use crate::rows::Rows;
use crate::session::{Block, Outcome, PARAMETERS_MAX, Parameters, Prepared, Session, charged_parameter};
use crate::sql::{self, Query, Reads, Statement};
use crate::users::Login;

const REPLY_BYTES_MAX: usize = 64 << 20;
/// A longer value is charged before it is written, and the others with their row.
const SHORT_BYTES_MAX: usize = 256;
const ROWS_BETWEEN_YIELDS: u64 = 1024;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SqlRequest {
    sql: String,
    #[serde(default, deserialize_with = "at_most_so_many")]
    /// As they are written: a parsed number would have lost digits.
    parameters: Vec<Box<RawValue>>,
    /// The most rows of each result to return.
    limit: Option<u64>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PlanOptions {
    explain: Option<Explain>,
    limit: Option<u64>,
}

#[derive(Deserialize)]
#[serde(rename_all = "lowercase")]
enum Explain {
    Plan,
    Analyze,
}

/// Each takes many times the two bytes that it may be written in.
fn at_most_so_many<'de, D: Deserializer<'de>>(list: D) -> Result<Vec<Box<RawValue>>, D::Error> {
    struct Parameters;
    impl<'de> Visitor<'de> for Parameters {
        type Value = Vec<Box<RawValue>>;

        fn expecting(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
            write!(formatter, "a list of {PARAMETERS_MAX} parameters at most")
        }

        fn visit_seq<S: SeqAccess<'de>>(self, mut items: S) -> Result<Self::Value, S::Error> {
            let all = std::iter::from_fn(|| items.next_element().transpose()).take(PARAMETERS_MAX + 1);
            let all: Vec<_> = all.collect::<Result<_, _>>()?;
            if all.len() > PARAMETERS_MAX {
                Err(de::Error::invalid_length(all.len(), &self))
            } else {
                Ok(all)
            }
        }
    }
    list.deserialize_seq(Parameters)
}

pub async fn sql(
    State(frontend): State<Arc<Frontend>>,
    login: Login,
    request: Result<Json<SqlRequest>, JsonRejection>,
) -> Result<impl IntoResponse, Failure> {
    let Json(request) = request.map_err(|rejection| malformed(rejection.body_text()))?;
    let mut reply = Reply::new(Session::new(frontend, login)?, request.limit);
    if request.parameters.is_empty() {
        reply.run_all(&request.sql).await.map_err(|error| reply.as_reported(error))?;
    } else {
        let prepared = Prepared::new(&request.sql, &[]).await?;
        let (session, types) = (&reply.session, prepared.parameter_types(&reply.session).await?);
        let read = |charge: &mut Charge| {
            charge.grow(prepared.bytes)?;
            parameters(types, &request.parameters, session.settings.time_zone(), charge)
        };
        let (values, _charge) = session.with_charge(read).await?;
        reply
            .run(
                prepared.statement.as_ref().ok_or_else(|| malformed("sql is empty"))?,
                &prepared.with_values(values),
                true,
            )
            .await?;
    }
    Ok(reply.finish().await?)
}

pub async fn plan(
    State(frontend): State<Arc<Frontend>>,
    login: Login,
    options: Result<extract::Query<PlanOptions>, QueryRejection>,
    plan: Result<Json<Box<RawValue>>, JsonRejection>,
) -> Result<impl IntoResponse, Failure> {
    let PlanOptions { explain, limit } = options.map_err(|rejection| malformed(rejection.body_text()))?.0;
    let text = plan.map_err(|rejection| malformed(rejection.body_text()))?.get().to_owned();
    let mode = match explain {
        None => Mode::Run,
        Some(Explain::Plan) => Mode::Explain,
        Some(Explain::Analyze) => Mode::Analyze,
    };
    let mut reply = Reply::new(Session::new(frontend, login)?, limit);
    reply
        .run(&Statement::Query(Query { text, reads: Reads::Plan, mode }), &Parameters::default(), true)
        .await?;
    Ok(reply.finish().await?)
}

fn malformed(why: impl Into<String>) -> Error {
    Code::ProtocolViolation.error(why)
}

fn parameters(
    types: &[Type],
    values: &[Box<RawValue>],
    zone: &Zone,
    charge: &mut Charge,
) -> Result<Vec<ScalarValue>> {
    if types.len() != values.len() {
        return Err(malformed(format!(
            "the statement needs {} parameters, not {}",
            types.len(),
            values.len()
        )));
    }
    let mut parameter =
        |pg: &Type, text: Option<&[u8]>| charged_parameter(pg, text, Form::Text, zone, charge);
    let read = |(pg, value): (&Type, &str)| match value.as_bytes() {
        b"null" => parameter(pg, None),
        [b'"', ..] => {
            let text: String = serde_json::from_str(value).map_err(|cause| malformed(cause.to_string()))?;
            parameter(pg, Some(text.as_bytes()))
        }
        [b'[' | b'{', ..] => Err(malformed("a parameter must be null, true, false, a number or a string")),
        written => parameter(pg, Some(written)),
    };
    types.iter().zip(values.iter().map(|value| value.get())).map(read).collect()
}

/// Written as it goes, because a tree of JSON values would take many times the memory.
struct Reply {
    session: Session,
    limit: u64,
    json: Vec<u8>,
    /// Those of the statements that have ended, as JSON after a comma each.
    notices: Vec<u8>,
    charge: Charge,
    /// How many of the request's statements have been made final by a COMMIT among them.
    committed: usize,
}

impl Reply {
    fn new(session: Session, limit: Option<u64>) -> Reply {
        let charge = session.quota.empty_charge();
        let (limit, json) = (limit.unwrap_or(u64::MAX), b"{\"results\":[".to_vec());
        Reply { session, charge, limit, json, notices: Vec::new(), committed: 0 }
    }

    async fn run_all(&mut self, sql: &str) -> Result<()> {
        self.session.interrupt().guard(sql::check_syntax_after_commit(sql)).await?;
        let mut statements = skim::statements(sql).zip(1..).peekable();
        while let Some((text, number)) = statements.next() {
            let statement = sql::parse_off_thread(text).await?;
            let commits = self.session.would_commit(&statement);
            if number > 1 || statements.peek().is_some() {
                self.session.note_script();
            }
            self.run(&statement, &Parameters::default(), statements.peek().is_none()).await?;
            if commits {
                self.committed = number;
            }
        }
        Ok(())
    }

    /// An error is the whole reply, and any but one says that nothing was committed.
    fn as_reported(&self, error: Error) -> Error {
        match self.committed {
            0 => error,
            number => Code::OutcomeUnknown.error(format!(
                "the request was committed up to its statement {number}, but then: {} (SQLSTATE {})",
                error.message,
                error.code.sqlstate()
            )),
        }
    }

    async fn run(&mut self, statement: &Statement, parameters: &Parameters, is_last: bool) -> Result<()> {
        if matches!(statement, Statement::CopyFrom { .. } | Statement::CopyTo { .. }) {
            return Err(Code::Unsupported.error("COPY needs the PostgreSQL protocol"));
        }
        self.make_room(0)?;
        self.comma();
        let interrupt = self.session.interrupt();
        let outcome = match is_last {
            true => self.session.run_last(statement, parameters, &|_| Ok(()), &interrupt).await?,
            false => self.session.run(statement, parameters, &interrupt).await?,
        };
        match outcome {
            Outcome::Rows(rows) => {
                let interrupt = self.session.interrupt_after(interrupt);
                self.rows(rows, statement, &interrupt)
                    .await
                    .map_err(|error| self.session.as_reported(error))?
            }
            Outcome::Done { tag, rows } => {
                self.write(&json!({"command": tag.trim_end_matches(" 0"), "count": rows}))
            }
            Outcome::CopyIn(_) => unreachable!("COPY was refused"),
        }
        for notice in self.session.notices.drain(..) {
            self.notices.push(b',');
            serde_json::to_writer(&mut self.notices, &notice).expect("a Vec takes all that is written");
        }
        Ok(())
    }

    /// Charges the reply so far, and what is about to be added.
    fn make_room(&mut self, coming_bytes: usize) -> Result<()> {
        let bytes = self.json.len() + self.notices.len() + coming_bytes;
        if bytes > REPLY_BYTES_MAX {
            return Err(
                Code::OutOfMemory.error("the reply is larger than 64 MiB: give a limit, or use a driver")
            );
        }
        self.charge.grow_to(bytes.max(self.json.capacity()))
    }

    async fn wait_for_room(&mut self, coming_bytes: usize, interrupt: &Interrupt) -> Result<()> {
        if self.make_room(coming_bytes).is_ok() {
            return Ok(());
        }
        let quota = self.session.quota.clone();
        interrupt.guard(quota.patiently(|| self.make_room(coming_bytes))).await
    }

    async fn rows(&mut self, mut rows: Rows, statement: &Statement, interrupt: &Interrupt) -> Result<()> {
        self.json.extend(b"{\"columns\":");
        self.write(&columns(&rows.schema));
        self.json.extend(b",\"rows\":[");
        let types: Vec<Type> = rows.schema.fields().iter().map(|field| pg_type(field.data_type())).collect();
        let (mut left, mut buffer) = (self.limit, Vec::new());
        while left > 0 {
            let Some(batch) = interrupt.guard(rows.next(left.min(ROWS_BETWEEN_YIELDS))).await? else { break };
            left -= batch.num_rows() as u64;
            let encoders = batch
                .columns()
                .iter()
                .map(|column| Encoder::new(column, Form::Text, self.session.settings.time_zone()));
            let encoders = encoders.collect::<Result<Vec<_>>>()?;
            for row in 0..batch.num_rows() {
                self.comma();
                self.json.push(b'[');
                for (encoder, pg) in encoders.iter().zip(&types) {
                    let text = encoder.value(row, &mut buffer);
                    if let Some(long) = text.filter(|text| text.len() > SHORT_BYTES_MAX) {
                        // JSON spells most control characters in six.
                        let is_spelt = |byte: &&u8| **byte < b' ' && !b"\n\r\t".contains(byte);
                        let bytes = long.len() + 5 * long.iter().filter(is_spelt).count();
                        self.wait_for_room(bytes, interrupt).await?;
                    }
                    self.value(pg, text);
                }
                self.json.push(b']');
                self.wait_for_room(0, interrupt).await?;
            }
            tokio::task::yield_now().await;
        }
        let truncated = interrupt.guard(rows.next(1)).await?.is_some();
        // A cursor moves only as its rows are read, and must move by the whole count.
        if truncated && matches!(statement, Statement::Fetch { .. }) {
            while interrupt.guard(rows.next(u64::MAX)).await?.is_some() {}
        }
        self.json.extend(format!("],\"truncated\":{truncated}}}").as_bytes());
        Ok(())
    }

    /// What a JSON number cannot hold exactly, such as a decimal, is PostgreSQL's text for it.
    fn value(&mut self, pg: &Type, text: Option<&[u8]>) {
        self.comma();
        match (pg, text) {
            (_, None) => self.json.extend(b"null"),
            (&Type::BOOL, Some(text)) => {
                self.json.extend(if text == b"t" { "true" } else { "false" }.as_bytes())
            }
            // NaN and the infinities end in a letter.
            (
                &Type::INT2 | &Type::INT4 | &Type::INT8 | &Type::FLOAT4 | &Type::FLOAT8,
                Some(text @ [.., b'0'..=b'9']),
            ) => self.json.extend(text),
            (_, Some(text)) => self.write(&String::from_utf8_lossy(text)),
        }
    }

    fn comma(&mut self) {
        self.json.extend((self.json.last() != Some(&b'[')).then_some(b','));
    }

    fn write(&mut self, value: &impl serde::Serialize) {
        serde_json::to_writer(&mut self.json, value).expect("a Vec takes all that is written");
    }

    async fn commit(&mut self) -> Result<()> {
        if self.session.block() != Block::Implicit {
            return Err(Code::InvalidStatement.error("the request ends inside BEGIN, which is rolled back"));
        }
        // Charged before the commit, after which nothing may fail.
        self.make_room(0).map_err(|error| self.session.as_reported(error))?;
        self.session.sync(&self.session.interrupt()).await
    }

    async fn finish(mut self) -> Result<impl IntoResponse> {
        self.commit().await.map_err(|error| self.as_reported(error))?;
        self.json.extend(b"],\"notices\":[");
        self.json.extend(self.notices.get(1..).unwrap_or_default());
        self.json.extend(b"]}");
        Ok(([(CONTENT_TYPE, "application/json")], charged_reply(self.json, self.charge)))
    }
}

fn columns(schema: &SchemaRef) -> Value {
    let fields = schema.fields().iter();
    let kind = |field| match berth_binder::types::Type::of_field(field) {
        of if matches!(of.base, Base::Bpchar | Base::Varchar) => of.to_string(),
        _ => sql_name(&pg_type(field.data_type())),
    };
    fields.map(|field| json!({"name": field.name(), "type": kind(field)})).collect()
}
