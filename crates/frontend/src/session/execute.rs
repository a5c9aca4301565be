//! PREPARE and EXECUTE as SQL. The arguments are written into the statement's text, which is then run like any other.

use std::sync::OnceLock;

use berth_binder::parse::skim::{self, Lexeme};
use berth_coordinator::Charge;
use berth_types::{Code, Result};

use super::{Outcome, Session, done};
use crate::COPIES_OF_A_REQUEST;
use crate::sql::{self, Statement};

const KEPT_MAX: usize = 1000;
/// As for a statement that a client sends.
const FILLED_BYTES_MAX: usize = 16 << 20;

pub struct Kept {
    types: Vec<String>,
    sql: String,
    /// The types that its parameters take from where they stand.
    inferred: OnceLock<Vec<Option<String>>>,
    _charge: Charge,
}

impl Session {
    pub(super) async fn prepare(&mut self, name: &str, types: &[String], sql: &str) -> Result<Outcome> {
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
            self.quota.wait_for(name.len() + types.concat().len() + size_of_val(types) + sql.len()).await?;
        let types = types.iter().map(|written| without_modifier(written)).collect();
        let kept = Kept { types, sql: sql.to_owned(), inferred: OnceLock::new(), _charge };
        // Its parameters keep these types, whatever becomes of its tables.
        if skim::parameter_count(sql) > kept.types.len() {
            self.inferred(&kept).await?;
        }
        self.prepared.insert(name.to_owned(), kept);
        Ok(done("PREPARE"))
    }

    /// With no name, all of them. False if PREPARE has made none of that name.
    pub fn deallocate(&mut self, name: Option<&str>) -> bool {
        let before = self.prepared.len();
        self.prepared.retain(|kept, _| name.is_some_and(|name| name != kept));
        self.prepared.len() < before
    }

    /// With a charge as for a request of its length.
    pub(super) async fn to_execute(&self, name: &str, arguments: &[String]) -> Result<(Statement, Charge)> {
        let missing =
            || Code::UndefinedStatement.error(format!("prepared statement \"{name}\" does not exist"));
        let kept @ Kept { types, sql, .. } = self.prepared.get(name).ok_or_else(missing)?;
        if arguments.len() != skim::parameter_count(sql).max(types.len()) {
            return Err(
                Code::Syntax.error(format!("wrong number of parameters for prepared statement \"{name}\""))
            );
        }
        // Each is computed once for each use of its parameter, and for each row.
        let checked = self.frontend.coordinator.check_standalone(
            &self.login.name,
            arguments.to_vec(),
            berth_planner::Standalone::Argument,
        );
        if checked.await?.contains(&true) {
            return Err(Code::Unsupported.error("an argument of EXECUTE must be a constant"));
        }
        let inferred = if arguments.len() > types.len() { self.inferred(kept).await? } else { &[] };
        let kind = |at: usize| types.get(at).or_else(|| inferred.get(at)?.as_ref());
        let filled = filled(sql, |at| (arguments[at].clone(), kind(at).cloned()))?;
        let mut charge = self.quota.wait_for(COPIES_OF_A_REQUEST * filled.len()).await?;
        let statement = sql::parse_off_thread(&filled).await?;
        charge.wait_to_grow(statement.cells_bytes()).await.map(|()| (statement, charge))
    }

    async fn inferred<'a>(&self, kept: &'a Kept) -> Result<&'a [Option<String>]> {
        if let Some(known) = kept.inferred.get() {
            return Ok(known);
        }
        let declared = filled(&kept.sql, |at| (format!("${}", at + 1), kept.types.get(at).cloned()))?;
        // What is wrong with it is reported when it runs, if its arguments do not mend that.
        let Ok(statement) = sql::parse_off_thread(&declared).await else { return Ok(&[]) };
        let Some(query) = statement.query() else { return Ok(&[]) };
        let Ok(description) = self.describe(&query.text, query.reads, &[]).await else { return Ok(&[]) };
        Ok(kept
            .inferred
            .get_or_init(|| description.parameters.iter().map(|of| Some(of.as_ref()?.sql())).collect()))
    }
}

/// A parameter has no length, scale or precision, so a cast to its type must cut and round nothing.
fn without_modifier(written: &str) -> String {
    let (mut words, mut is_inside) = (Vec::new(), false);
    let is_varying = skim::lexemes(written).any(|(lexeme, _)| lexeme.is_word("varying"));
    for (lexeme, place) in skim::lexemes(written) {
        match lexeme {
            // Its precision chooses between two types.
            _ if lexeme.is_word("float") => return written.to_owned(),
            Lexeme::Symbol(bracket @ (b'(' | b')')) => is_inside = bracket == b'(',
            // A bare one has a length of 1.
            _ if (lexeme.is_word("char") || lexeme.is_word("character")) && !is_varying => {
                words.push("bpchar")
            }
            _ if !is_inside => words.push(&written[place]),
            _ => {}
        }
    }
    words.join(" ")
}

/// With an `argument` in place of each parameter, by its index, and cast if it comes with a type.
fn filled(sql: &str, argument: impl Fn(usize) -> (String, Option<String>)) -> Result<String> {
    let (mut filled, mut copied) = (String::new(), 0);
    for (lexeme, place) in skim::lexemes(sql) {
        let Lexeme::Parameter(number @ 1..) = lexeme else { continue };
        let before = &sql[copied..place.start];
        filled += &match argument(number - 1) {
            (argument, Some(kind)) => format!("{before} CAST({argument} AS {kind}) "),
            // Without its sign it would be a position in ORDER BY.
            (argument, None) if argument.parse::<u16>().is_ok() => format!("{before} (+{argument}) "),
            (argument, None) => format!("{before} ({argument}) "),
        };
        copied = place.end;
        if filled.len() > FILLED_BYTES_MAX {
            return Err(Code::TooComplex.error("the statement is too long with these arguments"));
        }
    }
    Ok(filled + &sql[copied..])
}
