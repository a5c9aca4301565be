//! PostgreSQL's meaning, where DataFusion's own would give another answer.
//!
//! A fix that changes a type is made while SQL is planned (`operators`, `types`), so that every schema
//! is right from the start, or on the bound plan if it must see where a value came from (`numbers`). The rest
//! are analyser rules (`common_type`, `checks`), which also see plans that came from Substrait. What has to
//! happen at run time is a function, since functions survive both constant folding and encoding.

mod aggregates;
mod arithmetic;
pub mod array_text;
mod arrays;
mod available;
mod bits;
mod bounding;
mod bytea;
mod casts;
mod checks;
mod coalesce;
mod common_type;
mod concatenation;
mod dependencies;
mod digits;
mod distributions;
mod extract;
mod finishing;
mod floats;
mod frames;
mod functions;
mod guards;
mod interval_groups;
mod interval_order;
mod intervals;
mod merged;
mod numbers;
mod operators;
mod optimiser;
mod patterns;
pub mod print;
mod quoted;
mod quotient;
mod quoting;
mod reading;
mod refusals;
mod regex;
mod respell;
mod rows;
mod scalar;
pub mod search;
mod session_zone;
mod statistics;
mod subscripts;
mod sum;
pub mod syntax;
mod templates;
mod time;
mod time_series;
mod truncate;
mod types;
mod windows;
mod zone;

use std::sync::Arc;

use datafusion::common::DFSchema;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::error::Result;
use datafusion::execution::{SessionStateBuilder, SessionStateDefaults};
use datafusion::logical_expr::expr_rewriter::NamePreserver;
use datafusion::logical_expr::utils::merge_schema;
use datafusion::logical_expr::{Expr, LogicalPlan};
use datafusion::optimizer::Analyzer;

use crate::bounds;

pub(crate) use arithmetic::decimal::add_small;
pub use available::check_available;
pub(crate) use floats::with_one_nan;
pub use functions::series_types;
pub use merged::merged;
pub use numbers::follow_numbers;
pub use reading::is_relative_time;
pub use respell::respell;
pub use session_zone::set_time_zone;
pub use types::type_planner;

/// The casts make values of any Arrow type, of any size, and `array_dims` is not PostgreSQL's. The rest have
/// other names too, which ours must not get.
const LEFT_OUT: [&str; 6] =
    ["arrow_cast", "arrow_try_cast", "array_dims", "array_remove", "array_replace", "to_char"];
const OWN_SCALARS: &[scalar::Scalar] = &[
    arrays::CONTAINS,
    arrays::ELEMENTS,
    arrays::OVERLAPS,
    arrays::REMOVE,
    arrays::REPLACE,
    digits::ROUND_AS_NUMERIC,
    digits::TO_DECIMAL,
    distributions::INTERPOLATE,
    distributions::MODE,
    distributions::PERCENTILE,
    distributions::WIDTH_BUCKET,
    intervals::ADD_DAYS,
    intervals::AGE,
    intervals::DIVIDE,
    intervals::IN_DAYS,
    intervals::MULTIPLY,
    intervals::SPAN,
    interval_order::LONGEST,
    interval_order::SHORTEST,
    patterns::LIKE_ESCAPE,
    print::AS_TEXT,
    print::ITEMS_AS_TEXT,
    quotient::DIV,
    reading::READ,
    reading::READ_OR_NULL,
    reading::WIDE_NUMBER,
    subscripts::SUBSCRIPT,
    templates::PARSE,
    templates::TO_CHAR,
    time::FROM_EPOCH,
    time::ROUND,
    zone::ADD,
    zone::AT_ZONE,
];

pub(crate) fn install(builder: SessionStateBuilder) -> SessionStateBuilder {
    let mut planners = SessionStateDefaults::default_expr_planners();
    planners.splice(
        ..0,
        [
            Arc::new(refusals::Refusals) as _,
            Arc::new(arrays::ArrayOperators) as _,
            Arc::new(subscripts::Subscripts) as _,
        ],
    );
    planners.insert(0, Arc::new(merged::Merged));
    planners.push(Arc::new(operators::Operators));

    // Of two functions with one name, the later wins.
    let scalars = SessionStateDefaults::default_scalar_functions().into_iter().map(functions::checked);
    let scalars = scalars.filter(|function| !LEFT_OUT.contains(&function.name()));
    let scalars = scalars.chain(arithmetic::functions()).chain([
        time::now(),
        time_series::function(),
        crate::only_row(),
    ]);
    let scalars = scalars.chain([
        concatenation::CONCATENATE.clone(),
        coalesce::function(),
        extract::function(),
        truncate::function(),
    ]);
    let families = [OWN_SCALARS, &bits::FUNCTIONS, &bytea::FUNCTIONS, &quoting::FUNCTIONS, &regex::FUNCTIONS];
    let scalars = scalars.chain(families.concat().into_iter().map(scalar::Scalar::function));
    let scalars = scalars.chain(bounds::like_functions()).map(bounds::scalar);
    let aggregates = SessionStateDefaults::default_aggregate_functions().into_iter().map(aggregates::checked);
    let windows = SessionStateDefaults::default_window_functions().into_iter().map(windows::irreversible);

    let mut analyser = Analyzer::new().rules;
    let coercion = analyser.iter().position(|rule| rule.name() == "type_coercion");
    analyser.insert(coercion.unwrap_or(0), Arc::new(common_type::CommonType));
    analyser.push(Arc::new(session_zone::SessionZone));
    analyser.push(Arc::new(checks::Checks));
    analyser.push(Arc::new(bounding::Bounds));

    builder
        .with_type_planner(type_planner())
        .with_relation_planners(vec![Arc::new(dependencies::Forget)])
        .with_expr_planners(planners)
        .with_scalar_functions(scalars.collect())
        .with_aggregate_functions(aggregates.collect())
        .with_window_functions(windows.collect())
        .with_analyzer_rules(analyser)
        .with_optimizer_rules(optimiser::rules())
}

/// Rewrites the expressions of one node from their leaves up, and keeps the names of its columns.
fn rewrite_node(
    plan: LogicalPlan,
    rewrite: impl Fn(Expr, &DFSchema) -> Result<Transformed<Expr>>,
) -> Result<Transformed<LogicalPlan>> {
    let schema = match &plan {
        LogicalPlan::TableScan(scan) => {
            DFSchema::try_from_qualified_schema(scan.table_name.clone(), &scan.source.schema())?
        }
        other => merge_schema(&other.inputs()),
    };
    let names = NamePreserver::new(&plan);
    let named = |expr: Expr| {
        let name = names.save(&expr);
        Ok(expr.transform_up(|expr| rewrite(expr, &schema))?.update_data(|expr| name.restore(expr)))
    };
    plan.map_expressions(|expr| match expr {
        Expr::GroupingSet(_) => expr.map_children(named)?.transform_data(|sets| rewrite(sets, &schema)),
        _ => named(expr),
    })
}
