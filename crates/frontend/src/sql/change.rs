//! INSERT, UPDATE, DELETE, MERGE and SELECT FOR UPDATE. As with a query, only the planner parses one in full, and says
//! what it needs. One that is taken for a query here is refused once it is planned.

use berth_binder::parse::skim::{self, Lexeme};
use berth_coordinator::Mode;

use super::plain_insert::PlainInsert;
use super::{Change, Query, relations};

/// Each with PostgreSQL's command tag.
const VERBS: [(&str, &str); 4] =
    [("insert", "INSERT 0"), ("update", "UPDATE"), ("delete", "DELETE"), ("merge", "MERGE")];

/// None if `sql` is another kind of statement.
pub fn change(sql: &str) -> Option<Change> {
    let tag_of = |lexeme: Lexeme| VERBS.iter().find(|(verb, _)| lexeme.is_word(verb)).map(|(_, tag)| *tag);
    let mut pairs = outside_brackets(sql);
    let tag = match pairs.next()? {
        (_, first) if first.is_word("with") => {
            let follows_a_query = |(before, next): &(Option<Lexeme>, Lexeme)| {
                *before == Some(Lexeme::Symbol(b')')) && *next != Lexeme::Symbol(b',') && !next.is_word("as")
            };
            tag_of(pairs.find(follows_a_query)?.1)?
        }
        (_, first) if first.is_word("select") || first.is_word("table") => {
            pairs.find(|(before, next)| next.is_word("for") && !before.is_some_and(is_label))?;
            pairs.next().filter(|(_, next)| next.is_word("update") || next.is_word("no")).map(|_| "SELECT")?
        }
        (_, first) => tag_of(first)?,
    };
    let returns = tag == "SELECT"
        || pairs.any(|(before, next)| next.is_word("returning") && !before.is_some_and(is_label));
    Some(Change {
        query: Query { text: sql.to_owned(), reads: relations::of_users_tables(sql), mode: Mode::Run },
        tag,
        returns,
        plain: PlainInsert::of(sql).map(Into::into),
    })
}

/// Whether the word after this is a name, even if it is a keyword.
pub fn is_label(before: Lexeme) -> bool {
    before == Lexeme::Symbol(b'.') || before.is_word("as")
}

/// Each with the one before it. Of a pair of parentheses and what is inside, only the closing one is left.
fn outside_brackets(sql: &str) -> impl Iterator<Item = (Option<Lexeme<'_>>, Lexeme<'_>)> {
    let (mut depth, mut before) = (0, None);
    skim::lexemes(sql).filter_map(move |(lexeme, _)| {
        depth += i64::from(lexeme == Lexeme::Symbol(b'(')) - i64::from(lexeme == Lexeme::Symbol(b')'));
        (depth == 0).then(|| (before.replace(lexeme), lexeme))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_verb_is_found_after_a_with_clause() {
        for (sql, expected) in [
            ("delete FROM t", Some(("DELETE", false))),
            ("WITH update (a) AS (SELECT 1), b AS (TABLE c) MERGE INTO t", Some(("MERGE", false))),
            ("WITH a AS (SELECT 1) UPDATE t SET a = 'returning' RETURNING *", Some(("UPDATE", true))),
            ("INSERT INTO t SELECT u.returning AS returning FROM u", Some(("INSERT 0", false))),
            ("WITH delete AS (SELECT 1) SELECT (1) update FROM delete", None),
            ("(SELECT 1)", None),
            ("SELECT * FROM t FOR NO KEY UPDATE", Some(("SELECT", true))),
            ("SELECT t.for update, substring(a FOR update) FROM t", None),
        ] {
            assert_eq!(change(sql).map(|change| (change.tag, change.returns)), expected, "{sql}");
        }
    }
}
