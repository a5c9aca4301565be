//! PREPARE and EXECUTE as SQL. The arguments are written into the statement's text, which is then run like any other.

use berth_coordinator::Charge;
use berth_sql::parse::skim::{self, Lexeme};
use berth_types::{Code, Result};

use super::{Outcome, Session, done};
use crate::sql::{self, Statement};

const KEPT_MAX: usize = 1000;
/// As for a statement that a client sends.
const FILLED_BYTES_MAX: usize = 16 << 20;

pub struct Kept {
    types: Vec<String>,
    sql: String,
    _charge: Charge,
}

impl Session {
    pub(super) fn prepare(&mut self, name: &str, types: &[String], sql: &str) -> Result<Outcome> {
        if self.prepared.contains_key(name) {
            return Err(
                Code::DuplicateStatement.error(format!("prepared statement \"{name}\" already exists"))
            );
        }
        if self.prepared.len() == KEPT_MAX {
            return Err(
                Code::OutOfMemory.error("this session has too many prepared statements: DEALLOCATE some")
            );
        }
        let _charge =
            self.quota.charge(name.len() + types.concat().len() + size_of_val(types) + sql.len())?;
        self.prepared.insert(name.to_owned(), Kept { types: types.to_vec(), sql: sql.to_owned(), _charge });
        Ok(done("PREPARE"))
    }

    /// With no name, all of them. False if PREPARE has made none of that name.
    pub fn deallocate(&mut self, name: Option<&str>) -> bool {
        let before = self.prepared.len();
        self.prepared.retain(|kept, _| name.is_some_and(|name| name != kept));
        self.prepared.len() < before
    }

    pub(super) async fn to_execute(&self, name: &str, arguments: &[String]) -> Result<Statement> {
        let missing =
            || Code::UndefinedStatement.error(format!("prepared statement \"{name}\" does not exist"));
        let Kept { types, sql, .. } = self.prepared.get(name).ok_or_else(missing)?;
        if arguments.len() != skim::parameter_count(sql).max(types.len()) {
            return Err(
                Code::Syntax.error(format!("wrong number of parameters for prepared statement \"{name}\""))
            );
        }
        // Each is computed once for each use of its parameter, and for each row.
        let checked = self.frontend.coordinator.check_standalone(
            &self.login.name,
            arguments.to_vec(),
            "an argument of EXECUTE",
        );
        if checked.await?.contains(&true) {
            return Err(Code::Unsupported.error("an argument of EXECUTE must be a constant"));
        }
        let (mut filled, mut copied) = (String::new(), 0);
        for (lexeme, place) in skim::lexemes(sql) {
            let Lexeme::Parameter(number @ 1..) = lexeme else { continue };
            let (before, argument) = (&sql[copied..place.start], &arguments[number - 1]);
            filled += &match types.get(number - 1) {
                Some(kind) => format!("{before} CAST({argument} AS {kind}) "),
                None => format!("{before} ({argument}) "),
            };
            copied = place.end;
            if filled.len() > FILLED_BYTES_MAX {
                return Err(Code::TooComplex.error("the statement is too long with these arguments"));
            }
        }
        sql::parse_off_thread(&(filled + &sql[copied..])).await
    }
}
