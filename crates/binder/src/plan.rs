//! Takes a statement through every stage, to an optimised logical plan.

use std::sync::Arc;

use arrow::datatypes::{Schema, SchemaRef};
use berth_sql::change::{Batching, Change};
use berth_sql::optimise::Optimiser;
use berth_sql::planning_error;
use berth_types::{Binding, ColumnsRead, Result, Table, encoded_schema};
use datafusion::common::ScalarValue;
use datafusion::logical_expr::LogicalPlan;
use datafusion::sql::sqlparser::ast;
use serde::{Deserialize, Serialize};

use crate::bind::{self, Environment, Statement};
use crate::lower::lower;
use crate::outputs::Output;
use crate::types::{Base, Type};

/// A statement as an optimised plan.
pub struct Bound {
    pub plan: LogicalPlan,
    /// See [`Optimised::shared`](berth_sql::optimise::Optimised::shared).
    pub shared: Vec<LogicalPlan>,
    pub tables: Vec<Arc<Table>>,
    /// What the rows of `plan` mean, unless the statement is a query.
    pub change: Option<Change>,
    /// Whether it is right for later runs too. One that has read the clock is not.
    pub reusable: bool,
    /// If not, it may still be right for all of this [period](berth_sql::times::Times::period).
    pub period: Option<i64>,
    /// Whether it was made from the plan that is kept for its [shape](berth_sql::shapes).
    pub is_from_shape: bool,
    pub bindings: Vec<Binding>,
    /// The plan is wrong once a table has one of these keys.
    pub passed_over: Vec<String>,
    pub reads: Reads,
}

/// What the rights to a plan depend on, beside its tables.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Reads {
    /// A table that is in none of these is taken to be read whole.
    pub columns: Vec<ColumnsRead>,
    /// See [`Uses::reads_actor`](bind::Uses::reads_actor).
    pub has_actor: bool,
    /// See [`Uses::opaque_join`](bind::Uses::opaque_join).
    pub opaque_join: Option<String>,
    /// See [`Uses::relates_hidden_rows`](bind::Uses::relates_hidden_rows).
    pub relates_hidden_rows: bool,
}

/// What a statement takes and gives.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Description {
    /// `None` where the statement does not say.
    pub parameters: Vec<Option<Type>>,
    /// Each field [has its type](Type::of_field).
    #[serde(with = "encoded_schema")]
    pub schema: SchemaRef,
    /// The keys of the tables and views that it names itself.
    pub named: Vec<String>,
    /// See [`Change::batching`].
    pub batching: Option<Batching>,
}

/// Who reads a plan's rows.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Reader {
    /// To whom a `CHAR(n)` is shown with its padding.
    Client,
    Plan,
}

pub fn plan(
    statement: &ast::Statement,
    parameters: &[ScalarValue],
    environment: &Environment,
    reader: Reader,
) -> Result<Bound> {
    plan_bound(bind_for(statement, parameters, environment)?, parameters, environment, reader)
}

/// Unless the client has declared the types of its `parameters`, their values tell them. Lists for
/// parameters that are declared as no arrays make it a [batch](Environment::is_batch).
pub fn bind_for(
    statement: &ast::Statement,
    parameters: &[ScalarValue],
    environment: &Environment,
) -> Result<Statement> {
    let mut environment = environment.clone();
    if environment.parameters.is_empty() {
        environment.parameters = parameters.iter().map(type_of_parameter).collect();
    }
    let is_list_for = |(value, of): (&ScalarValue, &Option<Type>)| {
        matches!(value, ScalarValue::List(_)) && of.is_some_and(|of| !of.form().is_list())
    };
    environment.is_batch = parameters.iter().zip(&environment.parameters).any(is_list_for);
    bind::statement(statement, &environment)
}

/// The same for a statement that has been bound in `environment`.
pub fn plan_bound(
    statement: Statement,
    parameters: &[ScalarValue],
    environment: &Environment,
    reader: Reader,
) -> Result<Bound> {
    let Statement { mut query, change, uses, reads_clock, .. } = statement;
    query.drop_unused_outputs();
    let first_shown = match reader {
        Reader::Client => change.as_ref().map_or(0, |change| change.first_returned()),
        Reader::Plan => usize::MAX,
    };
    let optimiser = Optimiser::new(&environment.zone, environment.times).with_rules(environment.rule_set);
    let lowered = lower(&query, parameters, first_shown, &optimiser).map_err(planning_error)?;
    let period = optimiser.period_of(&lowered.plan).map_err(planning_error)?;
    let optimised = match environment.shapes {
        Some(shapes) => shapes.optimise(lowered.plan, &optimiser),
        None => optimiser.optimise(lowered.plan, environment.given.is_some()).map(|plan| (plan, false)),
    };
    let (optimised, is_from_shape) = optimised.map_err(planning_error)?;
    let reusable = optimised.reusable && !reads_clock && !lowered.reads_clock;
    Ok(Bound {
        plan: optimised.plan,
        shared: optimised.shared,
        reusable,
        period: period.filter(|_| !reusable && !lowered.reads_clock),
        is_from_shape,
        tables: uses.tables,
        change,
        bindings: uses.bindings,
        passed_over: uses.passed_over,
        reads: Reads {
            columns: uses.columns.into_iter().collect(),
            has_actor: uses.reads_actor,
            opaque_join: uses.opaque_join,
            relates_hidden_rows: uses.relates_hidden_rows,
        },
    })
}

/// Without planning how to run it.
pub fn describe(statement: &ast::Statement, environment: &Environment) -> Result<Description> {
    let Statement { query, change, parameters, uses, .. } = bind::statement(statement, environment)?;
    let first_shown = change.as_ref().map_or(0, |change| change.first_returned());
    let mut forms = Vec::from_iter(query.columns.iter().map(|column| column.of.form()));
    // Only lowering settles these. A NULL cannot stand for every parameter, as for the unit of `extract`.
    let is_open = |of: Type| of.base == Base::Record || of.base == Base::Numeric && of.modifier.is_none();
    if query.columns[first_shown..].iter().any(|column| is_open(column.of)) {
        let (nulls, optimiser) =
            (vec![ScalarValue::Null; parameters.len()], Optimiser::new(&environment.zone, environment.times));
        match lower(&query, &nulls, first_shown, &optimiser) {
            Ok(lowered) => {
                forms = lowered.plan.schema().fields().iter().map(|field| field.data_type().clone()).collect()
            }
            Err(cause) if nulls.is_empty() => return Err(planning_error(cause)),
            Err(_) => {}
        }
    }
    let outputs = query.columns.iter().zip(Output::all(&query)).zip(forms);
    let fields = outputs.map(|((column, output), form)| output.field(&column.name, form));
    let schema = Arc::new(Schema::new(Vec::from_iter(fields.skip(first_shown))));
    Ok(Description { parameters, schema, named: uses.named(), batching: change.and_then(|it| it.batching) })
}

/// The type that a parameter's value shows. Text is read as whatever it stands beside.
pub fn type_of_parameter(value: &ScalarValue) -> Option<Type> {
    let form = value.data_type();
    (!form.is_null() && !form.is_string()).then(|| Type::of_form(&form).unmodified())
}
