//! CREATE, ALTER and DROP POLICY, and the switches of row-level security.

use berth_types::{Command, Name, Result};
use datafusion::sql::sqlparser::tokenizer::Token;

use super::reader::Reader;

#[derive(Debug, Clone)]
pub struct PolicyStatement {
    pub table: Name,
    pub if_exists: bool,
    pub change: PolicyChange,
}

#[derive(Debug, Clone)]
pub enum PolicyChange {
    Create { name: String, command: Option<Command>, is_permissive: bool, clauses: Clauses },
    Alter { name: String, clauses: Clauses },
    Rename { name: String, to: String },
    Drop { name: String },
    Switch { is_enabled: Option<bool>, is_forced: Option<bool> },
}

/// Those that a statement has.
#[derive(Debug, Clone)]
pub struct Clauses {
    pub roles: Option<Vec<String>>,
    pub using: Option<String>,
    pub check: Option<String>,
}

/// None, with nothing read, if the statement is of another kind.
pub fn statement(reader: &mut Reader) -> Result<Option<PolicyStatement>> {
    let Some(verb) = ["create policy", "alter policy", "drop policy"].into_iter().find(|it| reader.eat(it))
    else {
        return switches(reader);
    };
    let if_exists = verb == "drop policy" && reader.eat("if exists");
    let name = reader.name()?;
    reader.expect("on")?;
    let table = reader.table_name()?;
    let change = match verb {
        "create policy" => {
            let is_restrictive = !reader.eat("as permissive") && reader.eat("as restrictive");
            let command = if reader.eat("for") { command(reader)? } else { None };
            PolicyChange::Create { name, command, is_permissive: !is_restrictive, clauses: clauses(reader)? }
        }
        "alter policy" if reader.eat("rename to") => PolicyChange::Rename { name, to: reader.name()? },
        "alter policy" => PolicyChange::Alter { name, clauses: clauses(reader)? },
        _ => {
            // Nothing depends on a policy.
            reader.cascades();
            PolicyChange::Drop { name }
        }
    };
    Ok(Some(PolicyStatement { table, if_exists, change }))
}

fn command(reader: &mut Reader) -> Result<Option<Command>> {
    use Command::{Delete, Insert, Select, Update};
    let all = [
        ("all", None),
        ("select", Some(Select)),
        ("insert", Some(Insert)),
        ("update", Some(Update)),
        ("delete", Some(Delete)),
    ];
    let found = all.into_iter().find(|(word, _)| reader.eat(word));
    found.map(|(_, command)| command).ok_or_else(|| reader.expected("ALL, SELECT, INSERT, UPDATE or DELETE"))
}

fn clauses(reader: &mut Reader) -> Result<Clauses> {
    let roles = reader.eat("to").then(|| reader.list(Reader::name)).transpose()?;
    let mut condition = |words| match reader.eat(words) {
        true if *reader.peek() != Token::LParen => Err(reader.expected("(")),
        true => reader.parenthesised().map(|sql| Some(sql.to_owned())),
        false => Ok(None),
    };
    Ok(Clauses { roles, using: condition("using")?, check: condition("with check")? })
}

/// `ALTER TABLE name ENABLE | DISABLE | [NO] FORCE ROW LEVEL SECURITY, ...`
fn switches(reader: &mut Reader) -> Result<Option<PolicyStatement>> {
    const SWITCHES: [&str; 4] = ["enable row", "disable row", "force row", "no force row"];
    if !reader.sees("alter table") {
        return Ok(None);
    }
    let mut ahead = reader.fork()?;
    ahead.eat("alter table");
    let (if_exists, _) = (ahead.eat("if exists"), ahead.eat("only"));
    let (Ok(table), true) = (ahead.table_name(), SWITCHES.iter().any(|it| ahead.sees(it))) else {
        return Ok(None);
    };
    *reader = ahead;
    let (mut is_enabled, mut is_forced) = (None, None);
    reader.list(|reader| {
        match SWITCHES.into_iter().find(|words| reader.eat(words)) {
            Some(words @ ("enable row" | "disable row")) => is_enabled = Some(words == "enable row"),
            Some(words) => is_forced = Some(words == "force row"),
            None => return Err(reader.expected("ENABLE, DISABLE, FORCE or NO FORCE")),
        }
        reader.expect("level security")
    })?;
    Ok(Some(PolicyStatement { table, if_exists, change: PolicyChange::Switch { is_enabled, is_forced } }))
}
