//! The part that runs in a planner process, from nothing but the query and its [`Input`].

use std::cell::RefCell;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use arrow::array::{ArrayRef, AsArray, RecordBatch, RecordBatchOptions, StringViewArray};
use arrow::datatypes::{Int64Type, Schema, SchemaRef};
use arrow::ipc::reader::StreamReader;
use arrow::ipc::writer::StreamWriter;
use berth_binder::SESSION_FUNCTIONS;
use berth_binder::bind::{Environment, Given};
use berth_binder::plan::{Reader, bind_for, plan_bound};
use berth_binder::types::{Base, Type};
use berth_coordinator::Introspector;
use berth_exec::{FragmentPlan, Memory, Request, RunContext};
use berth_planner::Description;
use berth_planner::local::{self, Input as Source};
use berth_protocol::coordinators::Activity;
use berth_sql::functions::catalog::with_catalog;
use berth_sql::functions::items::{Items, lists};
use berth_sql::times::Times;
use berth_sql::{Tables, planning_error};
use berth_types::{Code, Error, Name, Result, batch_bytes};
use bytes::Bytes;
use datafusion::scalar::ScalarValue;
use datafusion::sql::sqlparser::ast;
use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use tokio::runtime::Runtime;

use super::access::{Held, RoleFacts};
use super::facts::{Facts, Namespace};
use super::listing::Listing;
use super::relations::Relation;
use super::scope::{Key, Scope};
use super::tables::{self, Columns, Table, number_of, schema_of};
use super::{functions, reach};
use crate::settings::Settings;
use crate::users::Login;

/// For a query's operators, and again for its result.
const BYTES_MAX: usize = 256 << 20;

pub const INTROSPECTOR: Introspector = Introspector { describe, query };

/// All that a query may see.
#[derive(Serialize, Deserialize)]
pub struct Input {
    pub scope: Scope,
    pub relations: Vec<Relation>,
    pub schemas: Vec<Namespace>,
    pub search_path: berth_types::SearchPath,
    pub pid: i32,
    pub times: Times,
    /// The types that the client has declared.
    pub parameters: Vec<Option<Type>>,
    pub sessions: Vec<Activity>,
    pub users: Vec<RoleFacts>,
    pub held: Option<Held>,
    pub login: Login,
    /// As SHOW gives them.
    pub settings: Vec<(String, String)>,
    /// Those that the query names, each as an Arrow stream.
    pub system_tables: Vec<(String, Bytes)>,
}

impl Input {
    fn into_facts(self) -> Result<Facts> {
        let Input {
            scope,
            relations,
            schemas,
            search_path,
            pid,
            times: _,
            parameters: _,
            sessions,
            users,
            held,
            login,
            settings: shown,
            system_tables,
        } = self;
        let user = shown.iter().find(|(name, _)| name == "session_authorization");
        let name = user.map_or(login.name.clone(), |(_, user)| user.as_str().into());
        let mut settings = Settings::new(&Login { name, ..login.clone() }, Duration::ZERO);
        settings.follow(&login);
        for (name, value) in shown {
            if settings.get(&name)? != value {
                settings.apply(&name, &value)?;
            }
        }
        *settings.query.search_path_mut() = search_path;
        let table = |(name, rows): (String, Bytes)| Ok((name, decode(&rows)?));
        let system_tables = system_tables.into_iter().map(table).collect::<Result<_>>()?;
        Ok(Facts {
            listing: Listing::new(scope, relations),
            schemas,
            pid,
            sessions,
            effects: Default::default(),
            users,
            held,
            login,
            settings,
            system_tables,
        })
    }
}

fn describe(runtime: &Runtime, sql: &str, input: Bytes) -> Result<Bytes> {
    with_runner(runtime, input, |runner, declared| {
        runner.with_statement(sql, declared, |statement, environment| {
            let description = berth_binder::plan::describe(statement, environment)?;
            let fields = description.schema.fields().iter().map(|field| match Type::of_field(field) {
                of if is_named(of) => as_text(of).field(field.name(), as_text(of).form()),
                _ => field.as_ref().clone(),
            });
            let description =
                Description { schema: Schema::new(Vec::from_iter(fields)).into(), ..description };
            postcard::to_stdvec(&description).map_err(Error::internal)
        })
    })
}

/// Gives its effects, and then its rows as an Arrow stream.
fn query(runtime: &Runtime, sql: &str, parameters: Vec<ScalarValue>, input: Bytes) -> Result<Bytes> {
    with_runner(runtime, input, |runner, declared| {
        let Table { columns, rows, .. } = runner.run(sql, &parameters, declared, Author::Client)?;
        let rows =
            rows.iter().map(|rows| with_names(rows, &columns, &runner.facts)).collect::<Result<Vec<_>>>()?;
        let mut writer = writer(rows[0].schema_ref())?;
        for batch in rows.iter().filter(|batch| batch.num_rows() > 0) {
            writer.write(batch).map_err(Error::internal)?;
            check_size(writer.get_ref().len())?;
        }
        let effects = postcard::to_stdvec(&*runner.facts.effects.lock()).map_err(Error::internal)?;
        Ok([effects, writer.into_inner().map_err(Error::internal)?].concat())
    })
}

/// `work` is also given the types that the client has declared. The result begins with an encoded `Option<Scope>`: what was
/// asked for, if the input lacked some of that. Otherwise the bytes of `work` follow.
fn with_runner(
    runtime: &Runtime,
    input: Bytes,
    work: impl FnOnce(&Runner, Vec<Option<Type>>) -> Result<Vec<u8>>,
) -> Result<Bytes> {
    let decoded = postcard::from_bytes::<Input>(&input).map_err(Error::internal)?;
    drop(input);
    let (times, declared, facts) =
        (decoded.times, decoded.parameters.clone(), Rc::new(decoded.into_facts()?));
    let runner = Runner { runtime, facts: facts.clone(), times, tables: RefCell::default() };
    let catalog = Rc::new(move |name: &str, arguments: &[&str]| functions::call(&facts, name, arguments));
    let outcome = with_catalog(catalog, || work(&runner, declared));
    let wanted = runner.facts.listing.wanted();
    let mut bytes = postcard::to_stdvec(&wanted).map_err(Error::internal)?;
    if wanted.is_none() {
        bytes.extend(outcome?);
    }
    Ok(bytes.into())
}

#[derive(PartialEq)]
enum Author {
    Client,
    /// One of `catalog.sql`, which lists whatever is in the scope.
    View,
}

/// Runs a client's query, and those of the views that it names.
struct Runner<'a> {
    runtime: &'a Runtime,
    facts: Rc<Facts>,
    times: Times,
    /// Those made so far. A plan knows each by its position.
    tables: RefCell<Vec<(Name, Table)>>,
}

impl Runner<'_> {
    fn with_statement<T>(
        &self,
        sql: &str,
        declared: Vec<Option<Type>>,
        then: impl FnOnce(&ast::Statement, &Environment) -> Result<T>,
    ) -> Result<T> {
        let (no_tables, given) = (Tables::new(), |name: &Name| self.given(name).map(Some));
        let mut environment = Environment {
            given: Some(&given),
            zone: self.facts.settings.time_zone().clone(),
            times: self.times,
            parameters: declared,
            ..Environment::new(&no_tables)
        };
        for name in SESSION_FUNCTIONS.into_iter().filter(|name| *name != "current_setting") {
            environment.session.functions.insert(name.into(), functions::call(&self.facts, name, &[])?);
        }
        berth_binder::parse::with_statement(sql, |statement| match statement {
            ast::Statement::Query(_) => then(&statement, &environment),
            _ => Err(not_a_query()),
        })
    }

    fn given(&self, name: &Name) -> Result<Given> {
        let made = self.tables.borrow().iter().position(|(own, _)| own == name);
        if made.is_none() {
            let table =
                tables::table(name, &self.facts, |query| self.run(query, &[], Vec::new(), Author::View))?;
            self.tables.borrow_mut().push((name.clone(), table));
        }
        let all = self.tables.borrow();
        let number = made.unwrap_or(all.len() - 1);
        let Table { columns, rows, .. } = &all[number].1;
        let (schema, rows) = (schema_of(columns), rows.iter().map(RecordBatch::num_rows).sum());
        Ok(Given { source: Arc::new(local::Table { number, schema, rows }), columns: columns.clone() })
    }

    /// The result has at least one batch.
    fn run(
        &self,
        sql: &str,
        parameters: &[ScalarValue],
        declared: Vec<Option<Type>>,
        author: Author,
    ) -> Result<Table> {
        self.with_statement(sql, declared, |statement, environment| {
            let mut statement = bind_for(statement, parameters, environment)?;
            if statement.change.is_some() {
                return Err(not_a_query());
            }
            let tables = self.tables.borrow();
            if author == Author::Client && !self.facts.listing.has(&Key::AllTables) {
                reach::ask_for(&statement.query, parameters, &tables, &self.facts);
                if self.facts.listing.wanted().is_some() {
                    return Err(Error::internal("the query must run again in a wider scope"));
                }
            }
            let mut is_partial = false;
            statement.query.each_query(&mut |query| {
                is_partial |=
                    query.relations().into_iter().filter_map(number_of).any(|at| tables[at].1.is_partial);
            });
            super::arms::drop_unreached(&mut statement.query, |number| &tables[number].1);
            let columns =
                Columns::from_iter(statement.query.columns.iter().map(|it| (it.name.clone(), it.of)));
            let bound = plan_bound(statement, parameters, environment, Reader::Client)?;
            let mut outputs: Vec<Vec<RecordBatch>> = Vec::new();
            for stage in local::stages(&bound).map_err(planning_error)? {
                let inputs = stage.inputs.iter().map(|input| match *input {
                    Source::Table(number) => tables[number].1.rows.clone(),
                    Source::Stage(number) => outputs[number].clone(),
                });
                let rows = self.runtime.block_on(output(stage.plan, inputs.collect()))?;
                outputs.push(rows);
            }
            let named = |rows: RecordBatch| batch(&columns, rows.columns().to_vec(), rows.num_rows());
            let rows = outputs.pop().into_iter().flatten().map(named).collect::<Result<_>>()?;
            Ok(Table { columns, rows, is_partial })
        })
    }
}

async fn output(plan: berth_exec::Plan, inputs: Vec<Vec<RecordBatch>>) -> Result<Vec<RecordBatch>> {
    // A cancel kills this process.
    let context =
        RunContext { memory: Memory::without_disk(BYTES_MAX).query(BYTES_MAX), cancel: Default::default() };
    let (mut rows, mut bytes) = (vec![RecordBatch::new_empty(plan.schema().clone())], 0);
    let open = move |Request { index, .. }| stream::iter(inputs[index].clone()).map(Ok).boxed();
    let mut stream = FragmentPlan::from(plan).run(open, None, &context)?;
    while let Some(batch) = stream.try_next().await? {
        bytes += batch_bytes(&batch);
        check_size(bytes)?;
        rows.push(batch);
    }
    Ok(rows)
}

fn check_size(bytes: usize) -> Result<()> {
    match bytes {
        ..=BYTES_MAX => Ok(()),
        _ => Err(Code::OutOfMemory.error("a result from system tables may take 256 MiB at most")),
    }
}

/// A `regclass` or one of its kin is sent as the name that it stands for.
fn is_named(of: Type) -> bool {
    matches!(of.base, Base::Reg(_))
}

fn as_text(of: Type) -> Type {
    Type { base: Base::Text, ..of }
}

fn with_names(rows: &RecordBatch, columns: &Columns, facts: &Facts) -> Result<RecordBatch> {
    let (mut shown, mut values) = (columns.clone(), rows.columns().to_vec());
    for ((_, of), values) in shown.iter_mut().zip(&mut values).filter(|((_, of), _)| is_named(*of)) {
        (*of, *values) = (as_text(*of), names(values, &format!("{}out", of.item()), facts)?);
    }
    batch(&shown, values, rows.num_rows())
}

/// Of ids, or of arrays of them.
fn names(ids: &ArrayRef, function: &str, facts: &Facts) -> Result<ArrayRef> {
    if ids.data_type().is_list() {
        let Items { values, offsets } = Items::of(ids);
        return Ok(lists(offsets, names(&values, function, facts)?, ids));
    }
    let name = |id: i64| functions::call(facts, function, &[&id.to_string()]);
    let names = ids.as_primitive::<Int64Type>().iter().map(|id| id.map_or(Ok(None), name));
    Ok(Arc::new(names.collect::<Result<StringViewArray>>()?))
}

fn batch(columns: &Columns, values: Vec<ArrayRef>, rows: usize) -> Result<RecordBatch> {
    let fields =
        columns.iter().zip(&values).map(|((name, of), values)| of.field(name, values.data_type().clone()));
    let options = RecordBatchOptions::new().with_row_count(Some(rows));
    RecordBatch::try_new_with_options(Schema::new(Vec::from_iter(fields)).into(), values, &options)
        .map_err(Error::internal)
}

fn not_a_query() -> Error {
    Code::Unsupported.error("not supported: changing or locking a system table's rows")
}

fn writer(schema: &Schema) -> Result<StreamWriter<Vec<u8>>> {
    StreamWriter::try_new(Vec::new(), schema).map_err(Error::internal)
}

pub fn encode(rows: &RecordBatch) -> Result<Bytes> {
    let mut writer = writer(&rows.schema())?;
    writer.write(rows).map_err(Error::internal)?;
    Ok(writer.into_inner().map_err(Error::internal)?.into())
}

pub fn decode(stream: &[u8]) -> Result<(SchemaRef, Vec<RecordBatch>)> {
    let reader = StreamReader::try_new(stream, None).map_err(Error::internal)?;
    Ok((reader.schema(), reader.collect::<Result<_, _>>().map_err(Error::internal)?))
}
