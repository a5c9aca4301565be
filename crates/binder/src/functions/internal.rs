//! The calls that a statement which changes rows is written with, and others that no name alone can mean.

use berth_sql::functions::text::reading::STORED;
use datafusion::logical_expr::Expr;

use super::Function;
use super::aggregates::by_name;
use super::line::*;
use crate::types::Type;

/// Of a table's column that is stored as text.
pub static STORED_TEXT: Function = scalar("stored_text", &[ANY], TEXT, |mut call| match call.exprs()? {
    [Expr::ScalarFunction(mut read)] if read.name() == STORED.name => call.gives(read.args.swap_remove(0)),
    [other] => datafusion::common::internal_err!("{other} is not stored as text"),
});

/// Of the first row in the aggregate's order, even if it is NULL there.
pub static FIRST: Function = aggregate("first_value", &[ELEMENT], ELEMENT, by_name).extension();
pub static LAST: Function = FIRST.or("last_value");
pub static NTH: Function = aggregate("nth_value", &[ELEMENT, INT4], ELEMENT, |call| {
    by_name(call.with(1, |place| Ok(place.typed(Type::INT8)))?)
})
.extension();

/// `(row).name`, of a function's row.
pub static FIELD: Function = same("get_field", &[RECORD, TEXT], ELEMENT);

/// Takes a subquery's number of rows, and its value. It fails if there are several.
pub static ONLY_ROW: Function = same("only_row", &[INT8, ELEMENT], ELEMENT);

/// Gives its argument, which is how long after `now()` the statement began. A stored definition must not keep that.
pub static STATEMENT_DELAY: Function =
    scalar("statement_delay", &[INTERVAL], INTERVAL, |mut call| Ok(call.arguments.swap_remove(0)));

/// These give their argument too, which is that user's name in this one statement.
pub static CURRENT_USER: Function =
    scalar("CURRENT_USER", &[NAME], NAME, |mut call| Ok(call.arguments.swap_remove(0)));
pub static SESSION_USER: Function = CURRENT_USER.or("SESSION_USER");

/// Gives its first argument. The others are aggregates and sets that only decide how many rows there are.
pub static DESPITE: Function =
    scalar("despite", &[ELEMENT, ANY], ELEMENT, |mut call| Ok(call.arguments.swap_remove(0))).variadic();

/// Gives its first argument, a volatile field of a row. Its copies, which all have one number, are drawn once.
pub static DRAWN_ONCE: Function = scalar("drawn_once", &[ELEMENT, TEXT], ELEMENT, |mut call| {
    let [value, number] = call.take()?;
    let label = format!("field {}", number.as_text().unwrap_or_default());
    Ok(super::Value { expr: berth_sql::once::copied(value.expr, label), ..value })
});
