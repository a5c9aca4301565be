//! What the texts of one dashboard's queries have in common.

use std::hash::{DefaultHasher, Hash, Hasher};

use berth_binder::parse::skim::{self, Lexeme};

/// A digest of a query without its constants, or the commas between them.
pub fn shape(sql: &str) -> u64 {
    digest(skim::lexemes(sql).map(|(lexeme, _)| lexeme))
}

/// The same of what precedes its first WHERE, which stays when a window is written another way or a filter is added.
pub fn family(sql: &str) -> u64 {
    digest(skim::lexemes(sql).map(|(lexeme, _)| lexeme).take_while(|lexeme| !lexeme.is_word("where")))
}

fn digest<'a>(lexemes: impl Iterator<Item = Lexeme<'a>>) -> u64 {
    let mut shape = DefaultHasher::new();
    for lexeme in lexemes {
        match lexeme {
            Lexeme::Word(word) | Lexeme::Quoted(word) => word.hash(&mut shape),
            Lexeme::Symbol(b',' | b'-') | Lexeme::Literal | Lexeme::Parameter(_) => {}
            Lexeme::Symbol(symbol) => symbol.hash(&mut shape),
        }
    }
    shape.finish()
}

/// A statement with a `?` for each constant or list of them, and no comments.
pub fn without_constants(sql: &str) -> String {
    // Its SQL is in JSON's strings, which would pass for names.
    let source = sql.strip_prefix("EXPLAIN ").unwrap_or(sql);
    if source.trim_start().starts_with(['{', '[', '"']) {
        return format!("{}SUBMIT ?", &sql[..sql.len() - source.len()]);
    }
    let (mut text, mut end) = (String::new(), 0);
    for (lexeme, place) in skim::lexemes(sql) {
        let is_spaced = place.start > std::mem::replace(&mut end, place.end) && !text.is_empty();
        let is_constant = matches!(lexeme, Lexeme::Literal | Lexeme::Parameter(_));
        // The rest of a number such as `1e9` or `1_000`.
        if !is_spaced && text.ends_with('?') && matches!(lexeme, Lexeme::Word(_)) {
            continue;
        }
        if is_constant && text.ends_with("?,") {
            text.pop();
        } else {
            text.extend([if is_spaced { " " } else { "" }, if is_constant { "?" } else { &sql[place] }]);
        }
    }
    text
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_shape_has_no_value() {
        let sql = r"/* ann */ SELECT 1.5e3,E'a\'b' , $x$c$x$ AS x FROM t WHERE k IN (1, 2, $1) -- d
            AND s = U&'e' OR s = 'cut sho";
        let expected = "SELECT ? , ? AS x FROM t WHERE k IN (?) AND s = ? OR s = ?";
        assert_eq!(without_constants(sql).replace("U&", ""), expected);
        assert_eq!(without_constants(r#" {"sql": "SELECT 'f'"}"#), "SUBMIT ?");
    }

    #[test]
    fn only_constants_may_differ_within_a_dashboard() {
        let first = shape("SELECT sum(c1) FROM t WHERE k IN (1, 2) AND s = 'a'");
        assert_eq!(first, shape("SELECT sum(c1) FROM t WHERE k IN (-3) AND s = $1 -- today"));
        assert_ne!(first, shape("SELECT sum(c2) FROM t WHERE k IN (1, 2) AND s = 'a'"));
        assert_ne!(first, shape("SELECT sum(c1) FROM t WHERE k IN (1, 2) AND s > 'a'"));
    }
}
