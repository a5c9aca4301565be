//! CREATE INDEX and DROP INDEX, after their first words.

use berth_types::Result;
use datafusion::sql::sqlparser::tokenizer::Token;

use super::reader::{Reader, unsupported};
use super::{IndexStatement, Statement};

pub(super) fn create(reader: &mut Reader) -> Result<Statement> {
    // No index holds up a write while it is built.
    reader.eat("concurrently");
    let if_not_exists = reader.eat("if not exists");
    let name = (if_not_exists || !reader.sees("on")).then(|| reader.name()).transpose()?;
    reader.expect("on")?;
    reader.eat("only");
    let table = reader.table_name()?;
    if reader.eat("using") && !reader.eat_any(&["btree", "hash"]) {
        return Err(unsupported(format!("an index using {}", reader.name()?)));
    }
    let columns = reader.optional_list(column)?;
    if columns.is_empty() {
        return Err(reader.expected("a column in parentheses"));
    }
    if !reader.at_end() {
        return Err(unsupported(format!("an index with {}", reader.name()?.to_uppercase())));
    }
    Ok(Statement::Index(IndexStatement::Create { name, if_not_exists, table, columns }))
}

pub(super) fn drop(reader: &mut Reader) -> Result<Statement> {
    reader.eat("concurrently");
    let if_exists = reader.eat("if exists");
    let names = reader.list(Reader::table_name)?;
    // Nothing can depend on an index, so the two mean the same.
    reader.eat_any(&["cascade", "restrict"]);
    Ok(Statement::Index(IndexStatement::Drop { names, if_exists }))
}

/// An index serves only equality, to which the order makes no difference.
fn column(reader: &mut Reader) -> Result<String> {
    let name = (*reader.peek() != Token::LParen).then(|| reader.name()).transpose()?;
    reader.eat_any(&["asc", "desc"]);
    reader.eat_any(&["nulls first", "nulls last"]);
    let is_whole = matches!(reader.peek(), Token::Comma | Token::RParen | Token::EOF);
    name.filter(|_| is_whole).ok_or_else(|| unsupported("an index on anything but plain columns"))
}
