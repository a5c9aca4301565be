//! What others may see of a statement's text.

use berth_binder::parse::skim::{self, Lexeme};
use berth_coordinator::STATEMENT_BYTES_SHOWN;

/// Its start, which ends before any password or key. It goes by words alone, so as to cover what is misspelt too.
pub fn as_shown(sql: &str) -> &str {
    let sql = &sql[..sql.floor_char_boundary(STATEMENT_BYTES_SHOWN)];
    let is_among = |lexeme: Lexeme, words: &[&str]| match lexeme {
        Lexeme::Word(own) | Lexeme::Quoted(own) => words.iter().any(|word| own.eq_ignore_ascii_case(word)),
        _ => false,
    };
    let (mut has_location, mut has_role) = (false, false);
    let mut lexemes = skim::lexemes(sql).enumerate().peekable();
    while let Some((position, (lexeme, place))) = lexemes.next() {
        let precedes_literal = matches!(lexemes.peek(), Some((_, (Lexeme::Literal, _))));
        if has_location && (lexeme.is_word("with") || lexeme == Lexeme::Symbol(b'('))
            || is_among(lexeme, &["password"]) && (has_role || precedes_literal)
            || is_among(
                lexeme,
                &[
                    "aws_access_key_id",
                    "aws_secret_access_key",
                    "aws_session_token",
                    "aws_sse_customer_key_base64",
                ],
            )
        {
            return &sql[..place.end];
        }
        has_location |= position == 0 && is_among(lexeme, &["backup", "restore"]);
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
            ("ALTER ROLE r /* */ PASSWORD x", "ALTER ROLE r /* */ PASSWORD"),
            ("EXPLAIN CREATE USER u PASSWORD $$x$$", "EXPLAIN CREATE USER u PASSWORD"),
            ("SELECT role, password FROM backup WITH", "SELECT role, password FROM backup WITH"),
        ] {
            assert_eq!(as_shown(sql), shown);
        }
    }
}
