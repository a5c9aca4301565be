//! The lines, casts and forms of the integers, the floats and `numeric`.
//!
//! A numeric keeps its [fixed form](berth_sql::numeric) wherever that is sure to give PostgreSQL's value and scale. So
//! no result overflows for want of digits, and none is rounded where PostgreSQL's is not.

mod aggregates;
mod casts;
mod math;
mod operators;

use arrow::datatypes::DataType;
use berth_sql::numeric::forms;
use datafusion::common::Result;

use super::{Function, Value};

pub use berth_sql::numeric::forms::common as common_form;
pub use casts::{cast, in_form};

pub const LINES: &[&[Function]] = &[
    operators::ARITHMETIC.as_flattened(),
    operators::REMAINDERS,
    operators::COMPARISONS.as_flattened(),
    operators::SIGNS.as_flattened(),
    operators::BITS.as_flattened(),
    math::OF_INTEGERS,
    math::OF_FLOATS,
    math::OF_NUMERICS,
    math::TEXTS,
    &math::EXTENSIONS,
    aggregates::LINES,
    aggregates::STATISTICS.as_flattened(),
    aggregates::OF_PAIRS,
    &aggregates::EXTENSIONS,
];

/// Numerics in one form, to be compared with each other. Constants take that of the others if they fit it, so that a
/// column is compared as it is stored.
pub fn compared(values: Vec<Value>) -> Result<Vec<Value>> {
    let forms_of = |is_kept: &dyn Fn(&Value) -> bool| -> Vec<DataType> {
        values.iter().filter(|value| is_kept(value)).map(|value| value.form.clone()).collect()
    };
    let of_columns = forms::holding(&forms_of(&|value| value.expr.as_literal().is_none()));
    let needs_room = |value: &Value| {
        value.expr.as_literal().is_none_or(|it| forms::constant_in(it, &of_columns).is_none())
    };
    let form = forms::holding(&[forms_of(&needs_room), vec![of_columns.clone()]].concat());
    values.into_iter().map(|value| in_form(value, &form)).collect()
}
