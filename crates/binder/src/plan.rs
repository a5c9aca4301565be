//! Takes a statement through every stage, to an optimised logical plan.

use berth_sql::bind::Bound;
use berth_sql::optimise::Optimiser;
use berth_sql::planning_error;
use berth_sql::values::TextType;
use berth_types::Result;
use datafusion::common::ScalarValue;
use datafusion::sql::sqlparser::ast;

use crate::bind::{self, Environment, Statement};
use crate::lower::lower;
use crate::types::Type;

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
    let mut environment = environment.clone();
    if environment.parameters.is_empty() {
        environment.parameters = parameters.iter().map(declared).collect();
    }
    plan_bound(bind::statement(statement, &environment)?, parameters, &environment, reader)
}

/// The same for a statement that has been bound in `environment`.
pub fn plan_bound(
    statement: Statement,
    parameters: &[ScalarValue],
    environment: &Environment,
    reader: Reader,
) -> Result<Bound> {
    let Statement { query, change, uses, reads_clock, .. } = statement;
    let first_shown = match reader {
        Reader::Client => change.as_ref().map_or(0, |change| change.first_returned()),
        Reader::Plan => usize::MAX,
    };
    let optimiser = Optimiser::new(&environment.zone, environment.times);
    let lowered = lower(&query, parameters, first_shown, &optimiser).map_err(planning_error)?;
    let optimised = optimiser.optimise(lowered.plan, environment.given.is_some()).map_err(planning_error)?;
    Ok(Bound {
        plan: optimised.plan,
        shared: optimised.shared,
        reusable: optimised.reusable && !reads_clock && !lowered.reads_clock,
        tables: uses.tables,
        change,
        modifiers: Vec::new(),
        is_wide: false,
        bindings: uses.bindings,
        passed_over: uses.passed_over,
    })
}

/// The type that a parameter's value shows. Text of no declared type is read as whatever it stands beside.
fn declared(value: &ScalarValue) -> Option<Type> {
    match TextType::of(value) {
        Some(TextType::Open) => None,
        Some(TextType::Text) => Some(Type::TEXT),
        Some(TextType::Varchar) => Some(Type::VARCHAR),
        Some(TextType::Char) => Some(Type::BPCHAR),
        None => Some(value.data_type())
            .filter(|form| !form.is_null() && !form.is_string())
            .map(|form| Type::of_form(&form).unmodified()),
    }
}
