//! BACKUP, SHOW BACKUPS, PRUNE and RESTORE, from after those words.

use berth_backup::{Location, Pruning, Selection};
use berth_types::{Code, Result};
use datafusion::sql::sqlparser::tokenizer::Token;

use super::reader::Reader;
use super::{BackupStatement, SnapshotStatement, Statement, snapshots};

/// `BACKUP [TABLE name, ...] TO 'address' [[NO] VERIFY] [WITH (option = 'value', ...)]`
pub fn backup(reader: &mut Reader) -> Result<Statement> {
    let tables =
        if reader.eat_any(&["table", "tables"]) { reader.list(Reader::table_name)? } else { Vec::new() };
    reader.expect("to")?;
    let address = reader.value()?;
    let verifies = reader.eat("verify") || !reader.eat("no verify");
    Ok(Statement::Backup(location(reader, address)?, BackupStatement::Take { tables, verifies }))
}

/// `SHOW BACKUPS FROM 'address' [WITH (...)]`
pub fn list(reader: &mut Reader) -> Result<Statement> {
    reader.expect("from")?;
    let address = reader.value()?;
    Ok(Statement::Backup(location(reader, address)?, BackupStatement::List))
}

/// `PRUNE BACKUPS FROM 'address' KEEP count [WITH (...)]`, or `PRUNE BACKUP 'name' FROM 'address' [WITH (...)]`
pub fn prune(reader: &mut Reader) -> Result<Statement> {
    let name =
        if reader.eat("backup") { Some(reader.value()?) } else { reader.expect("backups").map(|()| None)? };
    reader.expect("from")?;
    let address = reader.value()?;
    let pruning = match name {
        Some(name) => Pruning::Backup(name),
        None => {
            reader.expect("keep")?;
            let invalid = |_| Code::InvalidSetting.error("KEEP takes a number of backups, from 1 up");
            Pruning::Keep(reader.value()?.parse().map_err(invalid)?)
        }
    };
    Ok(Statement::Backup(location(reader, address)?, BackupStatement::Prune(pruning)))
}

/// `RESTORE [TABLE name [AS name]] FROM 'address' [BACKUP 'name'] [WITH (option = 'value', ...)]`
/// or `RESTORE TABLE name [AS name] FROM SNAPSHOT name`
pub fn restore(reader: &mut Reader) -> Result<Statement> {
    let mut selection = Selection::default();
    if reader.eat("table") {
        let name = reader.table_name()?;
        let new_name = reader.eat("as").then(|| reader.table_name()).transpose()?;
        if reader.eat("from snapshot") {
            let snapshot = snapshots::name(reader)?;
            return Ok(Statement::Snapshot(SnapshotStatement::Restore { table: name, new_name, snapshot }));
        }
        selection.table = Some((name.clone(), new_name.unwrap_or(name)));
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
