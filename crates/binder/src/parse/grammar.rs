//! Tells SQL that our parser lacks from SQL that is wrong, by asking a parser of all of PostgreSQL's grammar.

use std::panic::catch_unwind;

use berth_types::{Code, Error};
use squawk_parser::{EntryPoint, LexedStr, StrStep};

/// A longer statement keeps its syntax error.
const SQL_BYTES_MAX: usize = 32 << 10;
/// That parser recurses without a limit, at most once for each byte.
const STACK_BYTES_PER_BYTE: usize = 2 << 10;
const STACK_BYTES_MIN: usize = 256 << 10;

/// Makes a parser's syntax error an unsupported feature, if PostgreSQL would have parsed `sql`.
pub fn unless_valid(sql: &str, error: Error) -> Error {
    if error.code != Code::Syntax || !is_valid(sql) {
        return error;
    }
    let place = error.message.trim_start_matches("syntax error: ");
    Code::Unsupported.error(format!("not supported: this form of PostgreSQL's syntax ({place})"))
}

fn is_valid(sql: &str) -> bool {
    let parses = || {
        let words = LexedStr::new(sql);
        let mut is_valid = words.errors().next().is_none();
        let tree = EntryPoint::SourceFile.parse(&words.to_input());
        words.intersperse_trivia(&tree, &mut |step| is_valid &= !matches!(step, StrStep::Error { .. }));
        is_valid
    };
    let stack_bytes = STACK_BYTES_MIN + sql.len() * STACK_BYTES_PER_BYTE;
    // It panics where it makes no headway.
    sql.len() <= SQL_BYTES_MAX && stacker::grow(stack_bytes, || catch_unwind(parses).unwrap_or(false))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_deepest_statements_do_not_overflow_the_stack() {
        for opening in ["(", "[", "- ", "~", "f(", "ARRAY[", "(SELECT ", "CASE "] {
            assert!(!is_valid(&format!("SELECT {}", opening.repeat((SQL_BYTES_MAX - 7) / opening.len()))));
        }
    }
}
