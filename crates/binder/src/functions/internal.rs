//! The calls that the binder writes by itself, mostly for a statement that changes rows. No statement can name them.

use berth_sql::functions::text::reading::STORED;
use datafusion::logical_expr::Expr;

use super::Function;
use super::line::*;

/// Of a table's column that is stored as text.
pub static STORED_TEXT: Function = scalar("stored_text", &[ANY], TEXT, |mut call| match call.exprs()? {
    [Expr::ScalarFunction(mut read)] if read.name() == STORED.name => call.gives(read.args.swap_remove(0)),
    [other] => datafusion::common::internal_err!("{other} is not stored as text"),
});

/// Of any row, even if it is NULL there.
pub static FIRST: Function =
    aggregate("first_value", &[ELEMENT], ELEMENT, |call| call.aggregate("first_value"));

pub static LAST: Function = aggregate("last_value", &[ELEMENT], ELEMENT, |call| call.aggregate("last_value"));

/// Takes a subquery's number of rows, and its value. It fails if there are several.
pub static ONLY_ROW: Function = same("only_row", &[INT8, ELEMENT], ELEMENT);

/// Gives its argument, which is how long after `now()` the statement began. A stored definition must not keep that.
pub static STATEMENT_DELAY: Function =
    scalar("statement_delay", &[INTERVAL], INTERVAL, |mut call| Ok(call.arguments.swap_remove(0)));
