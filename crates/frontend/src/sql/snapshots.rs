//! CREATE SNAPSHOT and DROP SNAPSHOT, from after those words.

use berth_types::{Code, Result};

use super::reader::Reader;
use super::{SnapshotStatement, Statement};

impl SnapshotStatement {
    pub fn tag(&self) -> &'static str {
        match self {
            SnapshotStatement::Create { .. } => "CREATE SNAPSHOT",
            SnapshotStatement::Drop { .. } => "DROP SNAPSHOT",
            SnapshotStatement::Restore { .. } => "RESTORE TABLE",
        }
    }
}

pub fn create(reader: &mut Reader) -> Result<Statement> {
    let if_not_exists = reader.eat("if not exists");
    Ok(Statement::Snapshot(SnapshotStatement::Create { name: name(reader)?, if_not_exists }))
}

pub fn drop(reader: &mut Reader) -> Result<Statement> {
    let if_exists = reader.eat("if exists");
    Ok(Statement::Snapshot(SnapshotStatement::Drop { name: name(reader)?, if_exists }))
}

/// Folded as a setting's value is, so that `berth.as_of` can name any snapshot.
pub fn name(reader: &mut Reader) -> Result<String> {
    let name = reader.value()?.trim().to_ascii_lowercase();
    berth_catalog::check_name_size(&name)?;
    match name.is_empty() || name.contains(char::is_control) {
        true => Err(Code::Syntax.error("a snapshot's name cannot be empty, or have a control character")),
        false => Ok(name),
    }
}
