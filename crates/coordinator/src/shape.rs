//! What the texts of one dashboard's queries have in common.

use std::hash::{DefaultHasher, Hash, Hasher};

use berth_binder::parse::skim::{self, Lexeme};

/// A digest of a query without its constants, or the commas between them.
pub fn shape(sql: &str) -> u64 {
    let mut shape = DefaultHasher::new();
    for (lexeme, _) in skim::lexemes(sql) {
        match lexeme {
            Lexeme::Word(word) | Lexeme::Quoted(word) => word.hash(&mut shape),
            Lexeme::Symbol(b',' | b'-') | Lexeme::Literal | Lexeme::Parameter(_) => {}
            Lexeme::Symbol(symbol) => symbol.hash(&mut shape),
        }
    }
    shape.finish()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_constants_may_differ_within_a_dashboard() {
        let first = shape("SELECT sum(c1) FROM t WHERE k IN (1, 2) AND s = 'a'");
        assert_eq!(first, shape("SELECT sum(c1) FROM t WHERE k IN (-3) AND s = $1 -- today"));
        assert_ne!(first, shape("SELECT sum(c2) FROM t WHERE k IN (1, 2) AND s = 'a'"));
        assert_ne!(first, shape("SELECT sum(c1) FROM t WHERE k IN (1, 2) AND s > 'a'"));
    }
}
