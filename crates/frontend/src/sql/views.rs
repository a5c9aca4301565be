//! CREATE [MATERIALIZED] VIEW and REFRESH MATERIALIZED VIEW, from after those words.

use berth_types::{Code, Result};
use datafusion::sql::sqlparser::tokenizer::Token;

use super::create::new_name;
use super::query::{query, split_data_clause};
use super::reader::{Reader, unsupported};
use super::{Reads, Statement, ViewStatement};

pub fn create(reader: &mut Reader) -> Result<Statement> {
    let if_not_exists = reader.eat("if not exists");
    let (name, columns) = (reader.table_name()?, reader.optional_list(Reader::name)?);
    if reader.sees("with") {
        return Err(unsupported("a materialized view with options"));
    }
    reader.expect("as")?;
    // pg_dump writes WITH NO DATA, and a REFRESH later. The view is up to date from the start.
    let (sql, _) = split_data_clause(reader.rest()?);
    let query = query(sql)?;
    if query.reads == Reads::SystemTables {
        return Err(unsupported("a materialized view of system tables"));
    }
    Ok(Statement::View(ViewStatement::Create { name, columns, if_not_exists, sql: query.text }))
}

/// From after `CREATE [OR REPLACE] [TEMPORARY] VIEW`.
pub fn create_plain(reader: &mut Reader, or_replace: bool, is_temporary: bool) -> Result<Statement> {
    let (name, columns) = (new_name(reader, is_temporary)?, reader.optional_list(Reader::name)?);
    if reader.eat("with") {
        reader.optional_list(security_barrier)?;
    }
    reader.expect("as")?;
    let query = query(reader.rest()?)?;
    if query.reads == Reads::SystemTables && !super::relations::asks_only_for_the_user(&query.text) {
        return Err(unsupported("a view of system tables or of functions of the session"));
    }
    Ok(Statement::View(ViewStatement::CreatePlain { name, columns, or_replace, sql: query.text }))
}

/// Every view is one, for the readers from whom it hides something.
fn security_barrier(reader: &mut Reader) -> Result<()> {
    if !reader.eat("security_barrier") {
        return Err(unsupported("a view with options other than security_barrier"));
    }
    if reader.eat_token(Token::Eq) {
        reader.value()?;
    }
    Ok(())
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

fn never_empty() -> berth_types::Error {
    Code::Unsupported.error("WITH NO DATA is not supported: a materialized view is always up to date")
}
