//! CREATE, DROP and REFRESH MATERIALIZED VIEW, from after those words.

use berth_sql::parse::skim;
use berth_types::{Code, Result};

use super::query::query;
use super::reader::{Reader, unsupported};
use super::{Reads, Statement, ViewStatement};

pub fn create(reader: &mut Reader) -> Result<Statement> {
    let if_not_exists = reader.eat("if not exists");
    let (name, columns) = (reader.table_name()?, reader.optional_list(Reader::name)?);
    if reader.sees("with") {
        return Err(unsupported("a materialized view with options"));
    }
    reader.expect("as")?;
    let query = query(without_data_clause(reader.rest()?)?)?;
    if query.reads != Reads::Tables {
        return Err(unsupported("a materialized view of system tables"));
    }
    Ok(Statement::View(ViewStatement::Create { name, columns, if_not_exists, sql: query.text }))
}

pub fn drop(reader: &mut Reader) -> Result<Statement> {
    let if_exists = reader.eat("if exists");
    let names = reader.list(Reader::table_name)?;
    // Nothing can depend on a view, so the two mean the same.
    reader.eat_any(&["cascade", "restrict"]);
    Ok(Statement::View(ViewStatement::Drop { names, if_exists }))
}

pub fn refresh(reader: &mut Reader) -> Result<Statement> {
    reader.eat("concurrently");
    let name = reader.table_name()?;
    if reader.eat("with no data") {
        return Err(never_empty());
    }
    reader.eat("with data");
    Ok(Statement::View(ViewStatement::Refresh(name)))
}

fn without_data_clause(sql: &str) -> Result<&str> {
    let last = skim::lexemes(sql).fold([None, None, None], |[_, b, c], next| [b, c, Some(next)]);
    let is = |at: usize, word| last[at].as_ref().is_some_and(|(lexeme, _)| lexeme.is_word(word));
    match &last[1] {
        Some((_, with)) if is(1, "with") && is(2, "data") => Ok(sql[..with.start].trim_end()),
        _ if is(0, "with") && is(1, "no") && is(2, "data") => Err(never_empty()),
        _ => Ok(sql.trim_end()),
    }
}

fn never_empty() -> berth_types::Error {
    Code::Unsupported.error("WITH NO DATA is not supported: a materialized view is always up to date")
}
