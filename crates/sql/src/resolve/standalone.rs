//! A *standalone* expression, such as a default or an argument of EXECUTE, is kept as text and put into other
//! statements. So it must mean the same in all of them, and read nothing with their callers' rights.

use std::ops::ControlFlow;

use berth_types::{Code, Error, Result};
use datafusion::sql::sqlparser::ast::{Expr, Query, Value, Visitor};

use super::calls::{Call, check_one_value_per_row, is_volatile};
use super::expression::is_value_word;
use super::scope::unsupported;
use crate::parse::with_expression;
use crate::typing::array_operators::keep_quoted_item;
use crate::walk::{Walk, each_expression_mut};

/// Fails unless `sql` is one. Says whether it is volatile. `place` is what it is for, as in "a DEFAULT".
pub fn check_standalone(sql: &str, place: &str) -> Result<bool> {
    with_expression(sql, |value| check(&value, place).map(|()| is_volatile(&value)))
}

/// It is checked at each use, since the catalog may be older than the check.
pub(super) fn stored_default(sql: &str) -> Result<Expr> {
    with_expression(sql, |mut value| {
        check(&value, "a DEFAULT")?;
        let _ = each_expression_mut(&mut value, |part| {
            keep_quoted_item(part);
            ControlFlow::<()>::Continue(())
        });
        Ok(value)
    })
}

fn check(value: &Expr, place: &str) -> Result<()> {
    value.walk(&mut References { place }).break_value().map_or(Ok(()), Err)?;
    check_one_value_per_row(value, place)?;
    match Call::first_in(value, &[Call::Aggregate]) {
        Some(_) => Err(Code::Grouping.error(format!("aggregate functions are not allowed in {place}"))),
        None => Ok(()),
    }
}

struct References<'a> {
    place: &'a str,
}

impl References<'_> {
    fn refuse(&self, what: &str) -> ControlFlow<Error> {
        ControlFlow::Break(unsupported(format!("{what} in {}", self.place)))
    }
}

impl Visitor for References<'_> {
    type Break = Error;

    fn pre_visit_query(&mut self, _: &Query) -> ControlFlow<Error> {
        self.refuse("a subquery")
    }

    fn pre_visit_expr(&mut self, expr: &Expr) -> ControlFlow<Error> {
        match expr {
            Expr::Identifier(word) if is_value_word(word) => ControlFlow::Continue(()),
            Expr::Identifier(_) | Expr::CompoundIdentifier(_) => self.refuse("a column"),
            Expr::Value(constant) if matches!(constant.value, Value::Placeholder(_)) => {
                self.refuse("a parameter")
            }
            _ => ControlFlow::Continue(()),
        }
    }
}
