//! From a query's text to its stencil, and the tests that go in the holes.

use std::fmt::Write;
use std::ops::Range;

use crate::parse::skim::{self, Lexeme};

const HOLES_MAX: usize = 32;
const BRACKETS_MAX: usize = 16;
const AFTER_WHERE: [&str; 12] = [
    "group",
    "having",
    "window",
    "qualify",
    "order",
    "limit",
    "offset",
    "fetch",
    "for",
    "union",
    "intersect",
    "except",
];
/// Any other word in a test is taken for a column, unless it names a function or a type.
const OF_CONSTANTS: [&str; 13] = [
    "select",
    "as",
    "current_date",
    "current_timestamp",
    "localtimestamp",
    "at",
    "with",
    "without",
    "time",
    "hour",
    "day",
    "month",
    "year",
];

#[derive(Debug, PartialEq)]
pub struct Cut {
    /// Hole number `n`, from 1, is `<> $n`.
    pub stencil: String,
    /// What follows the column. Equal tests of equal names share a hole.
    pub tests: Vec<String>,
}

type Placed<'a> = (Lexeme<'a>, Range<usize>);

struct Cutter<'a> {
    sql: &'a str,
    /// Each term that is a test, without its brackets.
    terms: Vec<Term<'a>>,
}

struct Term<'a> {
    place: Range<usize>,
    column: &'a str,
    tests: Vec<String>,
}

/// None if it has no test, or a parameter outside them. `is_typed` says whether a parameter's type is settled.
pub fn cut(sql: &str, is_typed: impl Fn(usize) -> bool) -> Option<Cut> {
    let all = Vec::from_iter(skim::lexemes(sql));
    let (mut cutter, mut at) = (Cutter { sql, terms: Vec::new() }, 0);
    while let Some(found) = all[at..].iter().position(|(lexeme, _)| lexeme.is_word("where")) {
        let (before, rest) = all.split_at(at + found + 1);
        let is_end = |lexeme: Lexeme| lexeme == Lexeme::Symbol(b';') || is_among(lexeme, &AFTER_WHERE);
        let clause = &rest[..until(rest, is_end)];
        if !matches!(before, [.., (filter, _), (Lexeme::Symbol(b'('), _), _] if filter.is_word("filter")) {
            cutter.conjunction(clause, 0);
        }
        // Each lexeme is looked at once, so the subqueries of a condition keep their constants.
        at = before.len() + clause.len();
    }
    let (terms, mut untyped) = (cutter.terms, Vec::new());
    for (lexeme, place) in &all {
        let Lexeme::Parameter(number) = *lexeme else { continue };
        terms.iter().find(|term| term.place.contains(&place.start))?;
        untyped.extend((!is_typed(number)).then_some(number));
    }
    // Its first use would settle the type of the others.
    untyped.sort_unstable();
    if terms.is_empty() || untyped.windows(2).any(|both| both[0] == both[1]) {
        return None;
    }
    let (mut stencil, mut holes, mut end) = (String::new(), Vec::new(), 0);
    for Term { place, column, tests } in terms {
        stencil += &sql[std::mem::replace(&mut end, place.end)..place.start];
        for (test, joint) in tests.into_iter().zip(["", " AND "]) {
            let hole = (column, test);
            let known = holes.iter().position(|other| *other == hole);
            _ = write!(stencil, "{joint}{column} <> ${} ", 1 + known.unwrap_or(holes.len()));
            holes.extend(known.is_none().then_some(hole));
        }
    }
    Some(Cut { stencil: stencil + &sql[end..], tests: holes.into_iter().map(|(_, test)| test).collect() })
}

impl<'a> Cutter<'a> {
    fn conjunction(&mut self, mut rest: &[Placed], brackets: usize) {
        let before_and = |all: &[Placed]| until(all, |lexeme| lexeme.is_word("and"));
        while !rest.is_empty() {
            let mut length = before_and(rest);
            if length < rest.len() && until(&rest[..length], |lexeme| lexeme.is_word("between")) < length {
                length += 1 + before_and(&rest[length + 1..]);
            }
            match &rest[..length] {
                [(Lexeme::Symbol(b'('), _), inner @ ..] if until(inner, |_| false) + 1 == inner.len() => {
                    let is_query = is_among(inner[0].0, &["select", "with", "values"]);
                    if brackets < BRACKETS_MAX && !is_query {
                        self.conjunction(&inner[..inner.len() - 1], brackets + 1);
                    }
                }
                term => self.terms.extend(self.term(term).filter(|_| self.terms.len() < HOLES_MAX)),
            }
            rest = rest.get(length + 1..).unwrap_or_default();
        }
    }

    fn term(&self, term: &[Placed]) -> Option<Term<'a>> {
        let is_name = |(lexeme, _): &Placed| matches!(lexeme, Lexeme::Word(_) | Lexeme::Quoted(_));
        let more = term.get(1..)?.chunks_exact(2);
        let more = more.take_while(|it| it[0].0 == Lexeme::Symbol(b'.') && is_name(&it[1])).count();
        let (column, test) = is_name(&term[0]).then(|| term.split_at(1 + 2 * more))?;
        let place = |part: &[Placed]| Some(part.first()?.1.start..part.last()?.1.end);
        let text = |part: &[Placed]| Some(&self.sql[place(part).filter(|_| looks_constant(part))?]);
        let tests = match test {
            [(Lexeme::Symbol(b'=' | b'<' | b'>' | b'!'), _), ..] => vec![text(test)?.to_owned()],
            [(first, _), ..] if is_among(*first, &["in", "not"]) => {
                let list = test.get(usize::from(first.is_word("not"))..)?;
                list.first().filter(|it| it.0.is_word("in")).and(text(list))?;
                vec![self.sql[place(test)?].to_owned()]
            }
            [(first, _), both @ ..] if first.is_word("between") => {
                let (low, high) = both.split_at(until(both, |lexeme| lexeme.is_word("and")));
                vec![format!(">= {}", text(low)?), format!("<= {}", text(high.get(1..)?)?)]
            }
            _ => return None,
        };
        Some(Term { place: place(term)?, column: &self.sql[place(column)?], tests })
    }
}

/// How many come before the first, outside brackets, that `is_end` or that closes a bracket around them all.
fn until(all: &[Placed], is_end: impl Fn(Lexeme) -> bool) -> usize {
    let mut depth = 0;
    let ends = |(lexeme, _): &Placed| {
        let was_outside = depth == 0;
        depth += i32::from(matches!(lexeme, Lexeme::Symbol(b'(' | b'[')));
        depth -= i32::from(matches!(lexeme, Lexeme::Symbol(b')' | b']')));
        depth < 0 || was_outside && is_end(*lexeme)
    };
    all.iter().position(ends).unwrap_or(all.len())
}

/// A guess, which only saves time: the binder decides.
fn looks_constant(all: &[Placed]) -> bool {
    all.iter().enumerate().all(|(at, (lexeme, _))| match lexeme {
        Lexeme::Quoted(_) => false,
        Lexeme::Word(_) => {
            let [before, next] = [at.wrapping_sub(1), at + 1].map(|at| all.get(at).map(|it| it.0));
            let is_named = matches!(next, Some(Lexeme::Symbol(b'(') | Lexeme::Literal))
                || before.is_some_and(|it| it == Lexeme::Symbol(b':') || is_among(it, &["as", "time"]));
            !is_among(*lexeme, &["or", "from", "any", "all", "symmetric"])
                && (is_named || is_among(*lexeme, &OF_CONSTANTS))
        }
        _ => true,
    })
}

fn is_among(lexeme: Lexeme, words: &[&str]) -> bool {
    words.iter().any(|word| lexeme.is_word(word))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_whole_terms_on_columns_leave_holes() {
        for (condition, stencil, tests) in [
            (
                "(t.\"a\" >= now()) AND b NOT IN (1, $1) LIMIT 5",
                "(t.\"a\" <> $1 ) AND b <> $2  LIMIT 5",
                &[">= now()", "NOT IN (1, $1)"][..],
            ),
            (
                "a BETWEEN 1 AND 2 AND a = b AND a >= 1",
                "a <> $1  AND a <> $2  AND a = b AND a <> $1 ",
                &[">= 1", "<= 2"],
            ),
            ("a = 1 OR b = 2 AND c = 3 AND -d = 4", "a = 1 OR b = 2 AND c <> $1  AND -d = 4", &["= 3"]),
            (
                "a NOT BETWEEN 1 AND b = 2 AND c = 'x') t",
                "a NOT BETWEEN 1 AND b = 2 AND c <> $1 ) t",
                &["= 'x'"],
            ),
        ] {
            let Cut { stencil: found, tests: own } = cut(&format!("WHERE {condition}"), |_| false).unwrap();
            assert_eq!((&found[6..], own), (stencil, Vec::from_iter(tests.iter().map(|it| it.to_string()))));
        }
        for text in
            ["WHERE a = $1 AND b = $1", "WHERE a = 1 LIMIT $1", "FILTER (WHERE a = 1)", "WHERE (", "WHERE ()"]
        {
            assert_eq!(cut(text, |_| false), None);
        }
    }
}
