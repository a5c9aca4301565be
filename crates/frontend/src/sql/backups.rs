//! BACKUP and RESTORE, from after their first word.

use berth_backup::{Location, Selection};
use berth_types::Result;
use datafusion::sql::sqlparser::tokenizer::Token;

use super::Statement;
use super::reader::Reader;

/// `BACKUP TO 'address' [WITH (option = 'value', ...)]`
pub fn backup(reader: &mut Reader) -> Result<Statement> {
    reader.expect("to")?;
    let address = reader.value()?;
    Ok(Statement::Backup(location(reader, address)?))
}

/// `RESTORE [TABLE name [AS name]] FROM 'address' [BACKUP 'name'] [WITH (option = 'value', ...)]`
pub fn restore(reader: &mut Reader) -> Result<Statement> {
    let mut selection = Selection::default();
    if reader.eat("table") {
        let name = reader.table_name()?;
        let new_name = if reader.eat("as") { reader.table_name()? } else { name.clone() };
        selection.table = Some((name, new_name));
    }
    reader.expect("from")?;
    let address = reader.value()?;
    if reader.eat("backup") {
        selection.backup = Some(reader.value()?);
    }
    Ok(Statement::Restore(location(reader, address)?, selection))
}

fn location(reader: &mut Reader, address: String) -> Result<Location> {
    let option = |reader: &mut Reader| {
        let name = reader.name()?;
        reader.eat_token(Token::Eq);
        Ok((name, reader.option_value()?))
    };
    let options = if reader.eat("with") { reader.optional_list(option)? } else { Vec::new() };
    Ok(Location { address, options: options.into_iter().collect() })
}
