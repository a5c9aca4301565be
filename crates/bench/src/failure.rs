//! The ways in which a statement gets no answer.

use std::fmt;

use tokio_postgres::error::SqlState;

#[derive(Debug)]
pub enum Failure {
    /// The server answered with an error.
    Refused { code: String, message: String },
    /// The connection broke, so the statement may or may not have run.
    Lost(String),
    /// Nothing came back in all the time that a client waits.
    Hung,
}

impl Failure {
    /// What failures are counted by, and what was said about this one.
    pub fn code_and_message(&self) -> (&str, &str) {
        match self {
            Self::Refused { code, message } => (code, message),
            Self::Lost(why) => ("lost", why),
            Self::Hung => ("hung", "no answer within --timeout"),
        }
    }
}

impl fmt::Display for Failure {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let (code, message) = self.code_and_message();
        write!(f, "{code}: {message}")
    }
}

impl std::error::Error for Failure {}

impl From<tokio_postgres::Error> for Failure {
    fn from(error: tokio_postgres::Error) -> Self {
        match error.as_db_error() {
            Some(db) if ![SqlState::ADMIN_SHUTDOWN, SqlState::CANNOT_CONNECT_NOW].contains(db.code()) => {
                Self::Refused { code: db.code().code().to_owned(), message: db.message().to_owned() }
            }
            _ => Self::Lost(format!("{:#}", anyhow::Error::new(error))),
        }
    }
}
