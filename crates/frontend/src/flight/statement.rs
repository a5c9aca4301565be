//! Flight SQL's statements, their parameters, and bulk ingestion.

use arrow::array::RecordBatch;
use arrow::compute::cast;
use arrow::datatypes::{DECIMAL128_MAX_PRECISION, DataType, Field, FieldRef, Schema, SchemaRef};
use arrow_flight::FlightData;
use arrow_flight::sql::server::PeekableFlightDataStream as Upload;
use arrow_flight::sql::{CommandStatementIngest, TableExistsOption, TableNotExistOption};
use berth_binder::plan::type_of_parameter;
use berth_binder::types::{self, TypeModifier};
use berth_coordinator::Charge;
use berth_sql::literals::Zone;
use berth_sql::values::{Encoder, Form, arrow_type, foreign, pg_type};
use berth_types::{Code, DATABASE, Error, Name, Result};
use berth_writer::TableSpec;
use bytes::Bytes;
use datafusion::scalar::ScalarValue;
use futures::TryStreamExt;
use pgwire::api::Type;
use serde::{Deserialize, Serialize};

use super::bindings::{BindingId, UsedBindings};
use crate::copy::{Format, Load, Messages, sizes};
use crate::http::REQUEST_BYTES_MAX;
use crate::rows::Rows;
use crate::session::{Outcome, Parameters, Prepared, Session, charged_parameter, columns_for};
use crate::settings::IDLE_MAX;
use crate::sql::{self, Change, Reads, Statement};

/// As the PostgreSQL protocol would carry it: a type's id, and the value as text.
type Parameter = (u32, Option<String>);

#[derive(Serialize, Deserialize)]
pub struct Handle {
    sql: String,
    parameters: Vec<Parameter>,
    /// The parameters that were bound last had columns, but no row.
    #[serde(default)]
    has_no_row: bool,
    binding: Option<BindingId>,
}

fn malformed(why: impl std::fmt::Display) -> Error {
    Code::ProtocolViolation.error(format!("malformed Flight SQL request: {why}"))
}

impl Handle {
    pub fn new(sql: String) -> Handle {
        Handle { sql, parameters: Vec::new(), has_no_row: false, binding: None }
    }

    pub fn encode(&self) -> Bytes {
        serde_json::to_vec(self).expect("it holds only strings and numbers").into()
    }

    pub fn decode(bytes: &[u8]) -> Result<Handle> {
        serde_json::from_slice(bytes).map_err(malformed)
    }

    async fn statement(&self) -> Result<Statement> {
        match sql::parse_one(&self.sql).await? {
            Some(
                statement @ (Statement::Query(_)
                | Statement::Show(_)
                | Statement::Change(Change { returns: false, .. })
                | Statement::AlterTable { .. }
                | Statement::Truncate(_)
                | Statement::LoadFiles(_)
                | Statement::ExportFiles { .. }
                | Statement::CreateTable { .. }
                | Statement::DropTables { .. }
                | Statement::Vacuum(_) | Statement::View(_) | Statement::Schema(_)
                | Statement::Access(_)
                | Statement::Snapshot(_)
                | Statement::DrainWorker(_)
| Statement::UndrainWorker(_)
                | Statement::CancelQuery(_)),
            ) => Ok(statement),
            _ => Err(Code::Unsupported.error(
                "Flight SQL has no session: transactions, SET, cursors, RETURNING and COPY with STDIN or STDOUT need the PostgreSQL protocol",
            )),
        }
    }

    pub async fn returns_rows(&self) -> Result<bool> {
        Ok(matches!(self.statement().await?, Statement::Query(_) | Statement::Show(_)))
    }

    /// The parameters, and the columns.
    pub async fn describe(&self, session: &Session) -> Result<(Schema, SchemaRef)> {
        let prepared = Prepared::new(&self.sql, &[]).await?;
        let types = prepared.parameter_types(session).await?.iter().filter_map(arrow_type);
        let fields: Vec<_> =
            (1..).zip(types).map(|(number, kind)| Field::new(format!("${number}"), kind, true)).collect();
        Ok((Schema::new(fields), prepared.columns(session).await?.unwrap_or_else(|| Schema::empty().into())))
    }

    pub async fn bind(mut self, session: &Session, mut upload: Upload) -> Result<Handle> {
        let (mut messages, mut rows) = (Messages::default(), 0);
        let (mut dictionaries, mut _charge) = (session.quota.empty_charge(), session.quota.empty_charge());
        self.parameters.clear();
        while let Some(batch) = next_batch(&mut upload, &mut messages, &mut dictionaries).await? {
            rows += batch.num_rows();
            match rows {
                0 => {}
                1 if batch.num_rows() == 0 => {}
                1 => {
                    (self.parameters, _charge) = session.with_charge(|it| row_as_text(&batch, 0, it)).await?
                }
                _ => return Err(not_one_row()),
            }
        }
        // The client must be able to send the handle back.
        if self.parameters.iter().flat_map(|(_, text)| text).map(String::len).sum::<usize>()
            > REQUEST_BYTES_MAX
        {
            return Err(Code::TooComplex.error("a query's parameters may have 16 MiB"));
        }
        self.has_no_row = rows == 0 && has_columns(&messages);
        self.binding = (!self.parameters.is_empty()).then(BindingId::fresh);
        Ok(self)
    }

    pub fn use_parameters(&self, session: &Session, used: &UsedBindings) -> Result<()> {
        self.binding.map_or(Ok(()), |id| used.take(&session.login.name, id))
    }

    pub async fn query(self, mut session: Session) -> Result<Rows> {
        if self.has_no_row {
            return Err(not_one_row());
        }
        let (statement, interrupt) = (self.statement().await?, session.interrupt());
        let (mut parameters, _charge) = session.with_charge(|it| values(&self.parameters, it)).await?;
        if matches!(&statement, Statement::Query(query) if query.reads != Reads::SystemTables) {
            parameters.declared = parameters.values.iter().zip(&self.parameters).map(with_scale).collect();
        }
        if matches!(statement, Statement::Query(_) | Statement::Show(_))
            && let Outcome::Rows(rows) = session.run(&statement, &parameters, &interrupt).await?
        {
            return Ok(rows);
        }
        Err(malformed("the ticket is not for a query"))
    }

    /// Runs it once for each row of parameters, or just once, all as one transaction.
    pub async fn update(
        self,
        mut session: Session,
        mut upload: Option<Upload>,
        used: &UsedBindings,
    ) -> Result<i64> {
        let statement = self.statement().await?;
        session.settings.drops_notices = true;
        let (mut messages, mut count) = (Messages::default(), 0);
        let mut dictionaries = session.quota.empty_charge();
        let _parsed = session.with_charge(|it| it.grow(statement.bytes(&self.sql))).await?;
        // Each row waits for the next, since the last may turn out to be a transaction by itself.
        let mut last: Option<(Parameters, Charge)> = None;
        while let Some(upload) = &mut upload
            && let Some(batch) = next_batch(upload, &mut messages, &mut dictionaries).await?
        {
            for row in (0..batch.num_rows()).filter(|_| batch.num_columns() > 0) {
                if let Some((parameters, _charge)) = last.take() {
                    count += row_count(session.run(&statement, &parameters, &session.interrupt()).await?);
                    // Flight SQL has no way to pass them on.
                    session.notices.clear();
                }
                last = Some(session.with_charge(|it| values(&row_as_text(&batch, row, it)?, it)).await?);
            }
        }
        if !has_columns(&messages) && !self.has_no_row {
            self.use_parameters(&session, used)?;
            last = Some(session.with_charge(|it| values(&self.parameters, it)).await?);
        }
        if let Some((parameters, _charge)) = last {
            count += row_count(
                session.run_last(&statement, &parameters, &|_| Ok(()), &session.interrupt()).await?,
            );
        }
        session.sync(&session.interrupt()).await.map(|()| count as i64)
    }
}

/// A parameter's type. What is computed from a decimal would go out as text, unless that has its scale.
fn with_scale((value, (_, text)): (&ScalarValue, &Parameter)) -> Option<types::Type> {
    let of = type_of_parameter(value)?;
    let digits = digits(text.as_deref().unwrap_or("0")).filter(|_| of == types::Type::NUMERIC);
    Some(digits.map_or(of, |digits| of.modified(digits)))
}

/// The narrowest `DECIMAL` that has a number as it is written.
fn digits(number: &str) -> Option<TypeModifier> {
    let unsigned = number.strip_prefix('-').unwrap_or(number);
    let (whole, fraction) = unsigned.split_once('.').unwrap_or((unsigned, ""));
    let precision = whole.len() + fraction.len();
    let fits = (1..=DECIMAL128_MAX_PRECISION.into()).contains(&precision);
    (fits && whole.bytes().chain(fraction.bytes()).all(|byte| byte.is_ascii_digit()))
        .then_some(TypeModifier::Digits { precision: precision as u16, scale: fraction.len() as i16 })
}

/// An upload whose schema has columns gives the parameters, even if no row follows.
fn has_columns(messages: &Messages) -> bool {
    messages.schema().is_some_and(|schema| !schema.fields().is_empty())
}

fn not_one_row() -> Error {
    Code::Unsupported.error("a query takes one row of parameters")
}

fn row_count(outcome: Outcome) -> u64 {
    if let Outcome::Done { rows, .. } = outcome { rows.unwrap_or(0) } else { 0 }
}

fn values(parameters: &[Parameter], charge: &mut Charge) -> Result<Parameters> {
    let value = |(oid, text): &Parameter| {
        let pg = Type::from_oid(*oid).ok_or_else(|| malformed("a parameter's type is unknown"))?;
        charged_parameter(&pg, text.as_ref().map(String::as_bytes), Form::Text, &Zone::default(), charge)
    };
    Ok(Parameters::new(parameters.iter().map(value).collect::<Result<_>>()?, Vec::new()))
}

fn row_as_text(batch: &RecordBatch, row: usize, charge: &mut Charge) -> Result<Vec<Parameter>> {
    let mut values = Vec::new();
    for column in batch.columns() {
        let value = column.slice(row, 1);
        let value = cast(&value, &foreign(value.data_type())).map_err(malformed)?;
        charge.grow(sizes(&value, &Type::TEXT).map_or(0, |sizes| 2 * sizes(0)))?;
        let encoder = Encoder::new(&value, Form::Text, &Zone::default())?;
        let text = encoder.value(0, &mut Vec::new()).map(|text| String::from_utf8_lossy(text).into_owned());
        values.push((pg_type(value.data_type()).oid(), text));
    }
    Ok(values)
}

/// Skips messages that hold only a descriptor. A client that goes silent is given up.
async fn next_data(upload: &mut Upload) -> Result<Option<FlightData>> {
    loop {
        let next = tokio::time::timeout(IDLE_MAX, upload.try_next()).await;
        match next.map_err(malformed)?.map_err(|status| malformed(status.message()))? {
            Some(data) if data.data_header.is_empty() => {}
            next => return Ok(next),
        }
    }
}

async fn next_batch(
    upload: &mut Upload,
    messages: &mut Messages,
    dictionaries: &mut Charge,
) -> Result<Option<RecordBatch>> {
    while let Some(data) = next_data(upload).await? {
        if let Some(batch) = messages.read(&data.data_header, &data.data_body)? {
            return Ok(Some(batch));
        }
        let bytes = messages.dictionary_bytes();
        dictionaries.quota().clone().patiently(|| dictionaries.resize(bytes)).await?;
    }
    Ok(None)
}

fn foreign_schema(schema: &Schema) -> Schema {
    // Sixteen bytes are not taken for a `uuid`.
    let kind = |own: &DataType| if own.is_binary() { DataType::Binary } else { foreign(own) };
    let plain = |field: &FieldRef| Field::new(field.name(), kind(field.data_type()), true);
    Schema::new(Vec::from_iter(schema.fields().iter().map(plain)))
}

/// The same as `COPY ... (FORMAT arrow)`, after making the table if the client asks for that.
pub async fn ingest(
    command: CommandStatementIngest,
    mut session: Session,
    mut upload: Upload,
) -> Result<i64> {
    let options = command.table_definition_options.unwrap_or_default();
    if command.temporary
        || command.transaction_id.is_some()
        || options.if_exists() == TableExistsOption::Replace
    {
        return Err(Code::Unsupported.error("ingestion can only create, or append to, a permanent table"));
    }
    if let Some(other) = command.catalog.as_deref().filter(|catalog| !["", DATABASE].contains(catalog)) {
        return Err(
            Code::Unsupported.error(format!("there is no catalog {other}: the only one is {DATABASE}"))
        );
    }
    let first = next_data(&mut upload).await?.ok_or_else(|| malformed("there is no schema"))?;
    let mut messages = Messages::default();
    messages.read(&first.data_header, &first.data_body)?;
    let schema = messages.schema().ok_or_else(|| malformed("there is no schema"))?;
    let creates = options.if_not_exist() == TableNotExistOption::Create;
    if creates {
        let spec = TableSpec {
            name: command.table.clone(),
            schema: command.schema.clone(),
            columns: columns_for(&foreign_schema(schema))?,
            ..TableSpec::default()
        };
        let if_not_exists = options.if_exists() == TableExistsOption::Append;
        let create =
            Statement::CreateTable { spec: Box::new(spec), if_not_exists, rows_from: None, has_data: false };
        session.run(&create, &Parameters::default(), &session.interrupt()).await?;
    }
    let columns = schema.fields().iter().map(|field| field.name().clone()).collect();
    let copy = Statement::CopyFrom {
        table: Name { schema: command.schema, table: command.table.clone() },
        columns,
        format: Format::Arrow,
        load: Load::default(),
    };
    let Outcome::CopyIn(mut load) = session.run(&copy, &Parameters::default(), &session.interrupt()).await?
    else {
        return Err(Error::internal("COPY did not ask for data"));
    };
    if !creates && options.if_exists() == TableExistsOption::Fail {
        return Err(Code::DuplicateTable.error(format!("table {} already exists", command.table)));
    }
    let mut next = Some(first);
    while let Some(FlightData { data_header, data_body, .. }) = next {
        let body = data_body
            .get(..Messages::body_len(&data_header)?)
            .ok_or_else(|| malformed("a batch was cut short"))?;
        for part in [&Messages::prefix(data_header.len()), &data_header[..], body] {
            load.push(&mut session, part).await?;
        }
        next = next_data(&mut upload).await?;
    }
    load.push(&mut session, &Messages::prefix(0)).await?;
    let rows = load.finish(&mut session).await?;
    session.sync(&session.interrupt()).await.map(|()| rows as i64)
}
