//! What others may see of a statement's text.

use berth_binder::parse::skim::{self, Lexeme};
use berth_coordinator::STATEMENT_BYTES_SHOWN;
use berth_types::{Code, Error, FileFormat};

const STRINGS_HIDDEN_MAX: usize = 100;

/// Its start, which ends before any password or key. It goes by words alone, so as to cover what is misspelt too.
pub fn as_shown(sql: &str) -> &str {
    before_secret(&sql[..sql.floor_char_boundary(STATEMENT_BYTES_SHOWN)])
}

pub fn has_secret(sql: &str) -> bool {
    before_secret(sql).len() < sql.len()
}

/// A syntax error quotes what it has found, which may be a key.
pub fn without_keys(error: Error, sql: &str) -> Error {
    let rest = &sql[before_secret(sql).len()..];
    let strings = skim::lexemes(rest)
        .map(|(_, place)| &rest[place])
        .filter(|text| text.len() > 2 && text.starts_with('\''));
    let strings = strings.filter(|_| error.code == Code::Syntax).take(STRINGS_HIDDEN_MAX);
    Error { message: strings.fold(error.message, |message, text| message.replace(text, "a string")), ..error }
}

/// Without `aws_` it could be a column, so it must be followed by a value.
fn names_key(lexeme: Lexeme, next: Option<Lexeme>) -> bool {
    const KEYS: [&str; 4] =
        ["access_key_id", "secret_access_key", "session_token", "sse_customer_key_base64"];
    let (Lexeme::Word(word) | Lexeme::Quoted(word)) = lexeme else { return false };
    let before = |key: &str| {
        let (start, end) = word.split_at_checked(word.len().checked_sub(key.len())?)?;
        end.eq_ignore_ascii_case(key).then_some(start)
    };
    let has_value = matches!(next, Some(Lexeme::Literal | Lexeme::Symbol(b'=' | b':')));
    KEYS.into_iter().filter_map(before).any(|start| has_value || start.eq_ignore_ascii_case("aws_"))
}

fn before_secret(sql: &str) -> &str {
    let is_among = |lexeme: Lexeme, words: &[&str]| match lexeme {
        Lexeme::Word(own) | Lexeme::Quoted(own) => words.iter().any(|word| own.eq_ignore_ascii_case(word)),
        _ => false,
    };
    let (mut has_location, mut has_role) = (false, false);
    let mut has_files = false;
    let mut lexemes = skim::lexemes(sql).enumerate().peekable();
    while let Some((position, (lexeme, place))) = lexemes.next() {
        let precedes_literal = matches!(lexemes.peek(), Some((_, (Lexeme::Literal, _))));
        if has_location && (lexeme.is_word("with") || lexeme == Lexeme::Symbol(b'('))
            || is_among(lexeme, &["password"]) && (has_role || precedes_literal)
            || names_key(lexeme, lexemes.peek().map(|(_, (next, _))| *next))
        {
            return &sql[..place.end];
        }
        // The options that follow an address have many spellings, and some would write keys into the address itself.
        if let Some((start, rest)) = sql[place.clone()].split_once("://").filter(|_| has_files) {
            if rest.split_once('@').is_some_and(|(user, _)| user.contains(':')) {
                return &sql[..place.start + start.len()];
            }
            if lexemes.peek().is_some_and(|(_, (next, _))| *next != Lexeme::Symbol(b')')) {
                return &sql[..place.end];
            }
        }
        has_files |= position == 0 && lexeme.is_word("copy")
            || matches!(lexeme, Lexeme::Word(name) | Lexeme::Quoted(name) if FileFormat::read_by(name).is_some());
        has_location |= position == 0 && is_among(lexeme, &["backup", "restore", "prune", "show"]);
        has_role |= position == 1
            && is_among(lexeme, &["user", "role", "group"])
            && !skim::starts_with(sql, "select");
    }
    sql
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_text_ends_before_a_secret() {
        for (sql, shown) in [
            ("BACKUP TO 's3://with' WITH (secret_access_key = 'x')", "BACKUP TO 's3://with' WITH"),
            ("restore FROM 's3://b' (token 'x')", "restore FROM 's3://b' ("),
            (
                "BAKUP TO 's3://b' WITH (AWS_SECRET_ACCESS_KEY = 'x')",
                "BAKUP TO 's3://b' WITH (AWS_SECRET_ACCESS_KEY",
            ),
            ("COPY t FROM 's3://b' (FORMAT csv, token 'x')", "COPY t FROM 's3://b'"),
            ("COPY t TO 's3://id:x/y@b'", "COPY t TO 's3"),
            (
                "TABLE read_csv('s3://a'), read_csv('s3://b', token => 'x')",
                "TABLE read_csv('s3://a'), read_csv('s3://b'",
            ),
            ("ALTER ROLE r /* */ PASSWORD x", "ALTER ROLE r /* */ PASSWORD"),
            ("EXPLAIN CREATE USER u PASSWORD $$x$$", "EXPLAIN CREATE USER u PASSWORD"),
            ("SELECT role, password FROM backup WITH", "SELECT role, password FROM backup WITH"),
        ] {
            assert_eq!(as_shown(sql), shown);
        }
    }
}
