//! Settings' names and values, as SET and ALTER ROLE write them.

use berth_sql::functions::text::quoting::identifier;
use berth_types::Result;
use datafusion::sql::sqlparser::tokenizer::Token;

use super::reader::Reader;

/// `name TO value`. DEFAULT is no value.
pub fn assignment(reader: &mut Reader) -> Result<(String, Option<String>)> {
    let name = setting_name(reader)?;
    if !reader.eat("to") {
        reader.eat_token(Token::Eq);
    }
    let value = if reader.eat("default") || name == "timezone" && reader.eat("local") {
        None
    } else if name == "timezone" && reader.eat("interval") {
        let length = reader.value()?;
        reader.eat("hour to minute");
        Some(format!("interval '{length}'"))
    } else if name == "search_path" {
        Some(reader.list(|reader| Ok(identifier(&reader.value()?)))?.join(", "))
    } else {
        Some(reader.list(Reader::value)?.join(", "))
    };
    Ok((name, value))
}

pub fn setting_name(reader: &mut Reader) -> Result<String> {
    let spelled_out = [
        ("time zone", "timezone"),
        ("transaction isolation level", "transaction_isolation"),
        ("session authorization", "session_authorization"),
        ("names", "client_encoding"),
        ("schema", "search_path"),
    ];
    match spelled_out.into_iter().find(|(words, _)| reader.eat(words)) {
        Some((_, name)) => Ok(name.to_owned()),
        None => Ok(reader.dotted_name()?.join(".").to_ascii_lowercase()),
    }
}
