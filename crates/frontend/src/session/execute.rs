//! PREPARE and EXECUTE as SQL. The arguments are written into the statement's text, which is then run like any other.

use std::sync::OnceLock;

use berth_coordinator::Charge;
use berth_sql::parse::skim::{self, Lexeme};
use berth_sql::values::{pg_type, sql_name};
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
        let types = types.iter().map(|written| without_modifier(written)).collect();
        let kept = Kept { types, sql: sql.to_owned(), inferred: OnceLock::new(), _charge };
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
            "an argument of EXECUTE",
        );
        if checked.await?.contains(&true) {
            return Err(Code::Unsupported.error("an argument of EXECUTE must be a constant"));
        }
        // A quoted one takes its type by itself.
        let is_open = |at: usize| at >= types.len() && !is_quoted(&arguments[at]);
        let inferred = if (0..arguments.len()).any(is_open) { self.inferred(kept).await? } else { &[] };
        let kind = |at: usize| types.get(at).or_else(|| inferred.get(at)?.as_ref().filter(|_| is_open(at)));
        let filled =
            filled(sql, |at| (arguments[at].clone(), kind(at).map(|kind| sized_for(kind, &arguments[at]))))?;
        let mut charge = self.quota.charge(COPIES_OF_A_REQUEST * filled.len())?;
        let statement = sql::parse_off_thread(&filled).await?;
        charge.grow(statement.cells_bytes()).map(|()| (statement, charge))
    }

    /// None for a numeric, which keeps the digits that it is given.
    async fn inferred<'a>(&self, kept: &'a Kept) -> Result<&'a [Option<String>]> {
        if let Some(known) = kept.inferred.get() {
            return Ok(known);
        }
        let declared = filled(&kept.sql, |at| {
            (format!("${}", at + 1), kept.types.get(at).map(|kind| sized_for(kind, "")))
        })?;
        // What is wrong with it is reported when it runs, if its arguments do not mend that.
        let Ok(statement) = sql::parse_off_thread(&declared).await else { return Ok(&[]) };
        let Some(query) = statement.query() else { return Ok(&[]) };
        let Ok(description) = self.describe(&query.text, query.reads).await else { return Ok(&[]) };
        let names = description.parameters.iter().map(|kind| Some(sql_name(&pg_type(kind.as_ref()?))));
        // What is described as `text` may stand beside a `char`, where only a `varchar` loses its spaces.
        let to_cast = |name: String| match name.as_str() {
            "text" => Some("varchar".to_owned()),
            _ => (!name.starts_with("numeric")).then_some(name),
        };
        Ok(kept.inferred.get_or_init(|| names.map(|name| to_cast(name?)).collect()))
    }
}

/// A parameter has no length, scale or precision, so a cast to its type must cut and round nothing.
fn without_modifier(written: &str) -> String {
    let (mut words, mut is_inside) = (Vec::new(), false);
    for (lexeme, place) in skim::lexemes(written) {
        match lexeme {
            // Its precision chooses between two types.
            _ if lexeme.is_word("float") => return written.to_owned(),
            Lexeme::Symbol(bracket @ (b'(' | b')')) => is_inside = bracket == b'(',
            _ if !is_inside => words.push(&written[place]),
            _ => {}
        }
    }
    words.join(" ")
}

/// A bare `char` has a length of 1, and a bare `numeric` shows ten places. So they take the size of their argument.
fn sized_for(kind: &str, argument: &str) -> String {
    let (argument, is_quoted) = (argument.trim(), is_quoted(argument));
    let written = argument.strip_prefix('\'').and_then(|it| it.strip_suffix('\'')).filter(|_| is_quoted);
    match &*kind.to_ascii_lowercase() {
        "char" | "character" => match written.filter(|text| !text.is_empty()) {
            Some(text) => format!("char({})", text.replace("''", "'").chars().count()),
            None => "varchar".to_owned(),
        },
        "char [ ]" | "character [ ]" => "varchar[]".to_owned(),
        "numeric" | "decimal" => {
            let number = written.unwrap_or(argument).trim_start_matches(['-', '+']);
            let (whole, places) = number.split_once('.').unwrap_or((number, ""));
            let digits = whole.len() + places.len();
            let is_plain = whole.bytes().chain(places.bytes()).all(|it| it.is_ascii_digit());
            match is_plain && (1..=38).contains(&digits) {
                // With room to grow, since a recursive query keeps its first type.
                true => format!("numeric({}, {})", digits.max(28), places.len()),
                false => kind.to_owned(),
            }
        }
        _ => kind.to_owned(),
    }
}

fn is_quoted(argument: &str) -> bool {
    argument.trim_end().ends_with('\'') && skim::lexemes(argument).count() == 1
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
