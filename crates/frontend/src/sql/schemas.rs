//! CREATE SCHEMA, DROP SCHEMA and COMMENT, from after those words.

use berth_types::{Code, Name, Result};
use berth_writer::Alteration;

use super::reader::{Reader, unsupported};
use super::{SchemaStatement, Statement};

/// The catalog holds it, and every worker is sent those of its tables.
const COMMENT_BYTES_MAX: usize = 16 << 10;

pub fn create(reader: &mut Reader) -> Result<Statement> {
    let if_not_exists = reader.eat("if not exists");
    let name = (!reader.sees("authorization")).then(|| reader.name()).transpose()?;
    let owner = reader.eat("authorization").then(|| reader.name()).transpose()?;
    let name = name.or(owner.clone()).expect("one of the two was read");
    Ok(Statement::Schema(SchemaStatement::Create { name, if_not_exists, owner }))
}

pub fn drop(reader: &mut Reader) -> Result<Statement> {
    let (if_exists, names) = (reader.eat("if exists"), reader.list(Reader::name)?);
    Ok(Statement::Schema(SchemaStatement::Drop { names, if_exists, cascade: reader.cascades() }))
}

pub fn comment(reader: &mut Reader) -> Result<Statement> {
    reader.expect("on")?;
    if reader.eat("schema") {
        return Ok(Statement::Schema(SchemaStatement::Comment { name: reader.name()?, text: text(reader)? }));
    }
    let (kind, column, name) = if reader.eat("column") {
        let mut parts = reader.dotted_name()?;
        let column = parts.pop();
        if parts.is_empty() {
            return Err(Code::Syntax.error("column name must be qualified"));
        }
        (None, column, Name::of_parts(parts)?)
    } else if let Some(kind) = reader.relation_kind() {
        (Some(kind), None, reader.table_name()?)
    } else {
        return Err(unsupported(format!("COMMENT ON {}", reader.name()?.to_uppercase())));
    };
    let alterations = vec![Alteration::Comment { column, text: text(reader)? }];
    Ok(Statement::AlterTable { kind, name, if_exists: false, alterations })
}

fn text(reader: &mut Reader) -> Result<Option<String>> {
    reader.expect("is")?;
    let text = if reader.eat("null") { String::new() } else { reader.value()? };
    if text.len() > COMMENT_BYTES_MAX {
        return Err(Code::TooComplex.error("a comment may have 16 KiB"));
    }
    Ok(Some(text).filter(|text| !text.is_empty()))
}
