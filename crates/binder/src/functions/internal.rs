//! The calls that a statement which changes rows is written with. No statement can name them.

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

/// Takes a subquery's number of rows, and its value. It fails if there are several.
pub static ONLY_ROW: Function = same("only_row", &[INT8, ELEMENT], ELEMENT);
