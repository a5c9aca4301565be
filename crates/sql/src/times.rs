//! The clock that a statement sees. It is read once for a transaction, and once for each of its statements.

use chrono::{DateTime, Utc};
use serde::{Deserialize, Serialize};

/// A quarter of an hour. Every region's offset is a multiple of it.
pub const PERIOD_US: i64 = 15 * 60 * 1_000_000;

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

    /// The number of the [period](PERIOD_US) in which the transaction began, unless the statement began in a later one.
    pub fn period(self) -> Option<i64> {
        Some(self.transaction_us / PERIOD_US).filter(|period| *period == self.statement_us / PERIOD_US)
    }

    /// From the start of the transaction to that of the statement.
    pub fn statement_delay_us(self) -> i64 {
        self.statement_us - self.transaction_us
    }
}
