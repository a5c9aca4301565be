//! The clock that a statement sees. It is read once for a transaction, and once for each of its statements.

use std::ops::ControlFlow;

use chrono::{DateTime, Utc};
use datafusion::sql::sqlparser::ast::{BinaryOperator, Expr, FunctionArguments, Statement};
use serde::{Deserialize, Serialize};

use crate::ast::{binary, call, folded, interval};
use crate::walk::each_expression_mut;

/// In microseconds since 1970.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Times {
    transaction_us: i64,
    statement_us: i64,
}

impl Times {
    /// Those of a transaction's first statement.
    pub fn now() -> Times {
        let now = Utc::now().timestamp_micros();
        Times { transaction_us: now, statement_us: now }
    }

    pub fn of_next_statement(self) -> Times {
        Times { statement_us: Utc::now().timestamp_micros().max(self.statement_us), ..self }
    }

    /// What `now()` gives, and so `current_date`, `'today'` and their kin.
    pub fn transaction(self) -> DateTime<Utc> {
        DateTime::from_timestamp_micros(self.transaction_us).expect("it was a clock's")
    }

    /// From the start of the transaction to that of the statement.
    pub fn statement_delay_us(self) -> i64 {
        self.statement_us - self.transaction_us
    }

    /// Writes `statement_timestamp()` in terms of `now()`, which keeps its plan from being used again.
    pub(crate) fn write_into(self, statement: &mut Statement) {
        let _ = each_expression_mut(statement, |part| {
            if let Expr::Function(function) = part
                && function.name.0.last().and_then(|last| last.as_ident()).map(folded).as_deref()
                    == Some("statement_timestamp")
                && matches!(&function.args, FunctionArguments::List(list) if list.args.is_empty())
            {
                let since = interval(&format!("{} microseconds", self.statement_us - self.transaction_us));
                *part = binary(call("now", []), BinaryOperator::Plus, since);
            }
            ControlFlow::<()>::Continue(())
        });
    }
}
