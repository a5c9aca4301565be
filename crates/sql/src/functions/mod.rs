//! The functions that a statement can call, and those that operators and casts are turned into.
//!
//! DataFusion's own are kept where they give PostgreSQL's answer, wrapped where they need a check (`checked`), and
//! otherwise replaced under the same name. A worker finds a function by its name alone, so a call carries all that it
//! depends on in its arguments, the session's time zone included.
//!
//! To add one, write it as a `scalar::Scalar`, list it below, and give it a cost in `bounds::declared`.

pub mod aggregate;
pub mod arrays;
pub mod catalog;
mod chars;
pub mod checked;
mod coalesce;
pub mod datetime;
mod distance;
mod globe;
pub mod items;
pub mod json;
pub mod keys;
pub mod labelled;
pub mod modifiers;
pub mod number;
mod only_row;
pub mod picking;
pub mod records;
pub mod row_counts;
mod samples;
pub mod scalar;
pub mod serial;
pub mod subscripts;
pub mod text;
mod time_series;
pub mod windows;
mod xxh3;

use std::sync::Arc;

use arrow::datatypes::DataType;
use datafusion::execution::SessionStateDefaults;
use datafusion::logical_expr::{AggregateUDF, Expr, ScalarUDF, WindowUDF, cast};

use crate::bounds;
use aggregate::distributions;
use datetime::{between, extract, interval_order, intervals, time, truncate, zone};
use number::{arithmetic, bits, casts, digits};
use text::{bytea, concatenation, patterns, print, quoting, reading, regex, templates};

pub use datetime::extract::period_of_part;
pub use datetime::long_times::{add_intervals, is_long, with_blocks_as_days};
pub use datetime::time::period_around;
pub use keys::canonical;
pub use modifiers::fitted_text;
pub use number::arithmetic::decimal::{QUOTIENT_SCALE, add_small};
pub use number::floats::with_one_nan;
pub use only_row::only_row;

/// DataFusion's functions that are not installed. The casts make values of any Arrow type, of any size, and
/// `array_dims` is not PostgreSQL's. The rest have other names too, which ours must not get.
const LEFT_OUT: [&str; 6] =
    ["arrow_cast", "arrow_try_cast", "array_dims", "array_remove", "array_replace", "to_char"];
const OWN_SCALARS: &[scalar::Scalar] = &[
    aggregate::counts_by_value::INTERPOLATE,
    aggregate::counts_by_value::PERCENTILE,
    aggregate::histogram::BIN,
    aggregate::histogram::BINS,
    aggregate::histogram::ENDS,
    aggregate::histogram::STARTS,
    aggregate::key_bitmaps::HAS_KEY,
    aggregate::key_bitmaps::KEY_COUNT,
    arrays::CONTAINS,
    arrays::DIMENSIONS,
    arrays::ELEMENTS,
    arrays::OVERLAPS,
    arrays::REMOVE,
    arrays::REPLACE,
    between::UNITS_BETWEEN,
    casts::CAST,
    casts::CAST_OR_NULL,
    casts::TO_NUMERIC,
    datetime::long_times::BLOCKS_AS_DAYS,
    digits::TO_DECIMAL,
    distributions::INTERPOLATE,
    distributions::MODE,
    distributions::PERCENTILE,
    distributions::WIDTH_BUCKET,
    globe::DISTANCE,
    intervals::ADD_DAYS,
    datetime::age::AGE,
    intervals::AS_DIFFERENCE,
    intervals::DIVIDE,
    intervals::IN_DAYS,
    intervals::MULTIPLY,
    intervals::SPAN,
    intervals::TIME_BETWEEN,
    interval_order::LONGEST,
    interval_order::SHORTEST,
    keys::CANONICAL,
    keys::FLOAT_BITS,
    keys::GREATEST,
    keys::LEAST,
    keys::NULLIF,
    keys::ORDER_KEY,
    keys::SORTED_SET,
    keys::SORTED_SET_BY_KEY,
    patterns::LIKE_ESCAPE,
    print::AS_TEXT,
    print::ITEMS_AS_TEXT,
    reading::READ,
    reading::STORED,
    reading::READ_OR_NULL,
    row_counts::LIMIT_COUNT,
    row_counts::OFFSET_COUNT,
    serial::IN_ORDER,
    serial::JOINED_IN_ORDER,
    subscripts::SUBSCRIPT,
    templates::PARSE,
    templates::PARSE_INSTANT,
    templates::TO_CHAR,
    text::bit_strings::AS_INTEGER,
    text::md5::MD5,
    text::to_number::DIGITS,
    text::unicode::NORMALIZE,
    time::FROM_EPOCH,
    time::ROUND,
    xxh3::XXH3,
    zone::ADD,
    zone::AT_ZONE,
    zone::ITEMS_AT_ZONE,
];

pub fn scalar_functions() -> Vec<Arc<ScalarUDF>> {
    // Of two functions with one name, the later wins.
    let scalars = SessionStateDefaults::default_scalar_functions().into_iter().map(checked::checked);
    let scalars = scalars.filter(|function| !LEFT_OUT.contains(&function.name()));
    let scalars =
        scalars.chain(arithmetic::functions()).chain([time::now(), time_series::function(), only_row()]);
    let scalars = scalars.chain([
        concatenation::CONCATENATE.clone(),
        catalog::ASK.clone(),
        catalog::TELL.clone(),
        coalesce::function(),
        datetime::bins::function(),
        extract::function(),
        extract::exact_function(),
        records::WITH_CHARS.clone(),
        serial::row_serial(),
        truncate::function(),
    ]);
    let families = [
        OWN_SCALARS,
        &bits::FUNCTIONS,
        &bytea::FUNCTIONS,
        &chars::FUNCTIONS,
        &datetime::fields::FUNCTIONS,
        &number::numerics::FUNCTIONS,
        &modifiers::FUNCTIONS,
        &quoting::FUNCTIONS,
        &records::FUNCTIONS,
        &regex::FUNCTIONS,
        &json::FUNCTIONS,
        &json::editing::FUNCTIONS,
        &json::path::FUNCTIONS,
        &samples::FUNCTIONS,
    ];
    let scalars = scalars.chain(families.concat().into_iter().map(scalar::Scalar::function));
    scalars.chain(bounds::like_functions()).map(bounds::scalar).collect()
}

/// `value` as a column [stores it](berth_types::Textual), if it is of such a type.
pub fn as_stored_text(mut value: Expr, kind: &DataType, textual: Option<berth_types::Textual>) -> Expr {
    if let Some(zeros) = textual.and_then(berth_types::Textual::zeros_max)
        && *arrays::dimensions(kind).1 == berth_types::NUMERIC
    {
        value = number::numerics::LIMIT_ZEROS.call(vec![value, datafusion::logical_expr::lit(zeros as i64)]);
    }
    match (print::AS_TEXT.takes)(std::slice::from_ref(kind)) {
        Some(taken) => {
            print::AS_TEXT.call(vec![if taken[0] == *kind { value } else { cast(value, taken[0].clone()) }])
        }
        None => value,
    }
}

/// `instant AT TIME ZONE` that of a session.
pub fn local_time(instant: Expr, session: &crate::literals::Zone) -> Expr {
    match session.is_utc() {
        true => cast(instant, berth_types::ColumnType::Timestamp.arrow()),
        false => zone::AT_ZONE.call(vec![zone::argument(session), instant]),
    }
}

pub fn aggregate_functions() -> Vec<Arc<AggregateUDF>> {
    let checked = SessionStateDefaults::default_aggregate_functions().into_iter().map(aggregate::checked);
    checked
        .chain([aggregate::zoned_frame::function(), aggregate::in_order::function()])
        .chain([
            aggregate::counts_by_value::COUNTS_BY_VALUE.clone(),
            aggregate::key_bitmaps::KEY_BITMAP.clone(),
        ])
        .chain(aggregate::distinct_numerics::functions())
        .chain(aggregate::keys::functions())
        .collect()
}

pub fn window_functions() -> Vec<Arc<WindowUDF>> {
    SessionStateDefaults::default_window_functions()
        .into_iter()
        .chain(picking::functions())
        .map(windows::irreversible)
        .collect()
}
