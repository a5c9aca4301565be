//! ALTER TABLE, TRUNCATE and LOCK.

use berth_types::{Code, Name, RelationKind, Result};
use berth_writer::Alteration;
use datafusion::sql::sqlparser::tokenizer::Token;

use super::reader::{Reader, unsupported};
use super::{Statement, create};

pub fn table(reader: &mut Reader) -> Result<Statement> {
    let Some(kind) = reader.relation_kind() else {
        return Err(unsupported(format!("ALTER {}", reader.name()?.to_uppercase())));
    };
    let kind = Some(kind).filter(|kind| *kind != RelationKind::Table);
    let if_exists = reader.eat("if exists");
    let name = table_name(reader)?;
    let alterations = if reader.eat("rename") {
        vec![rename(reader)?]
    } else if reader.eat("set schema") {
        vec![Alteration::SetSchema(reader.name()?)]
    } else {
        reader.list(alteration)?
    };
    Ok(Statement::AlterTable { kind, name, if_exists, alterations })
}

pub fn truncate(reader: &mut Reader) -> Result<Statement> {
    reader.eat("table");
    let names = reader.list(table_name)?;
    // There are no sequences and no foreign keys.
    reader.eat_any(&["restart identity", "continue identity"]);
    reader.eat_any(&["cascade", "restrict"]);
    Ok(Statement::Truncate(names))
}

pub fn lock(reader: &mut Reader) -> Result<Statement> {
    const ALLOW_WRITES: [&str; 4] = ["access share", "row share", "row exclusive", "share update exclusive"];
    const EXCLUDE_WRITES: [&str; 4] = ["share row exclusive", "share", "exclusive", "access exclusive"];
    reader.eat("table");
    let (names, mut excludes_writes) = (reader.list(table_name)?, true);
    if reader.eat("in") {
        excludes_writes = !reader.eat_any(&ALLOW_WRITES);
        if excludes_writes && !reader.eat_any(&EXCLUDE_WRITES) {
            return Err(reader.expected("a lock mode"));
        }
        reader.expect("mode")?;
    }
    reader.eat("nowait");
    Ok(Statement::Lock { names, excludes_writes })
}

/// No table has children for ONLY to leave out.
fn table_name(reader: &mut Reader) -> Result<Name> {
    reader.eat("only");
    reader.table_name()
}

fn rename(reader: &mut Reader) -> Result<Alteration> {
    if reader.eat("to") {
        return Ok(Alteration::Rename(reader.name()?));
    }
    reader.eat("column");
    let from = reader.name()?;
    reader.expect("to")?;
    Ok(Alteration::RenameColumn { from, to: reader.name()? })
}

fn alteration(reader: &mut Reader) -> Result<Alteration> {
    let is_named = reader.eat("add constraint") && reader.name().is_ok();
    if reader.eat(if is_named { "primary key" } else { "add primary key" }) {
        return Ok(Alteration::HasPrimaryKey(reader.optional_list(Reader::name)?));
    }
    if is_named || ["drop constraint", "alter constraint"].iter().any(|words| reader.sees(words)) {
        return Err(unsupported("changing a table's constraints"));
    }
    Ok(if reader.eat_any(&["add column", "add"]) {
        let if_not_exists = reader.eat("if not exists");
        match create::column(reader)? {
            (column, None) => Alteration::AddColumn { column, if_not_exists },
            (_, Some(_)) => return Err(unsupported("changing a table's constraints")),
        }
    } else if reader.eat("allow labels") {
        Alteration::AllowLabels
    } else if reader.eat("drop partition") {
        match reader.optional_list(|reader| (reader.eat("date"), reader.value()).1)? {
            first_days if !first_days.is_empty() => Alteration::DropPartitions(first_days),
            _ => drop_column(reader, "partition".to_owned(), false),
        }
    } else if reader.eat_any(&["drop column", "drop"]) {
        let (if_exists, name) = (reader.eat("if exists"), reader.name()?);
        drop_column(reader, name, if_exists)
    } else if reader.eat_any(&["alter column", "alter"]) {
        column(reader)?
    } else if reader.eat("set") && *reader.peek() == Token::LParen {
        Alteration::SetOptions(reader.optional_list(|reader| {
            let name = reader.name()?;
            Ok((name, Some(if reader.eat_token(Token::Eq) { reader.value()? } else { "true".to_owned() })))
        })?)
    } else if reader.eat("reset") && *reader.peek() == Token::LParen {
        Alteration::SetOptions(reader.optional_list(|reader| Ok((reader.name()?, None)))?)
    } else {
        return Err(reader.expected("ADD, DROP, ALTER, RENAME, SET (...) or RESET (...)"));
    })
}

fn drop_column(reader: &mut Reader, name: String, if_exists: bool) -> Alteration {
    Alteration::DropColumn { name, if_exists, cascade: reader.cascades() }
}

fn column(reader: &mut Reader) -> Result<Alteration> {
    let name = reader.name()?;
    Ok(if reader.eat_any(&["type", "set data type"]) {
        let wider = create::typed_column(name, reader)?;
        if reader.sees("using") {
            return Err(Code::Unsupported
                .error("USING is not supported, as it would rewrite the table: add a column and UPDATE it"));
        }
        Alteration::Widen(wider)
    } else if reader.eat("set default") {
        Alteration::SetDefault { name, default: Some(create::default(reader)?) }
    } else if reader.eat("drop default") {
        Alteration::SetDefault { name, default: None }
    } else if reader.eat("drop not null") {
        Alteration::SetNullable { name, nullable: true }
    } else if reader.eat("set not null") {
        Alteration::SetNullable { name, nullable: false }
    } else {
        return Err(reader.expected("TYPE, SET DEFAULT, DROP DEFAULT or DROP NOT NULL"));
    })
}
