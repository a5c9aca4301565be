//! PostgreSQL's regular expressions.
//!
//! Upstream difference: DataFusion's are Rust's, which have another syntax (`syntax`) and choose another match
//! (`pattern`).

mod automaton;
mod dfa;
mod pattern;
mod search;
mod similar;
mod syntax;
mod tree;

use std::sync::Arc;

use arrow::array::{ArrayRef, BooleanBuilder, Int32Builder, ListBuilder, StringViewBuilder};
use arrow::datatypes::DataType;
use berth_types::Result;
use datafusion::functions::unicode::substr;
use datafusion::logical_expr::{Expr, Operator, lit};
use datafusion::scalar::ScalarValue;

use crate::functions::scalar::{Scalar, is_untyped};
use pattern::Span;
use search::Parameter::{self, End, Flags, FlagsOrAll, Group, Nth, NthOrAll, Replacement, Start};
use search::{Search, for_rows};

pub(crate) use pattern::Pattern;
pub use similar::TO_REGEX;
pub(crate) use syntax::Flags as PatternFlags;

const TEXT: DataType = DataType::Utf8View;
const REPLACE_BY_FLAGS: &[Parameter] = &[Replacement, FlagsOrAll];
const REPLACE_BY_PLACE: &[Parameter] = &[Replacement, Start, NthOrAll, Flags];
const INSTR_TAKES: &[Parameter] = &[Start, Nth, End, Flags, Group];
const SUBSTR_TAKES: &[Parameter] = &[Start, Nth, Flags, Group];

pub const FUNCTIONS: [Scalar; 10] =
    [COUNT, INSTR, LIKE, MATCH, MATCHES, REPLACE, SPLIT, SUBSTR, SUBSTRING, TO_REGEX];

/// Fills a `$builder` with what `$value` gives for each row's `$search`.
macro_rules! column {
    ($builder:expr, $arguments:ident, $parameters:expr, |$search:ident| $value:expr) => {{
        let mut column = $builder;
        for_rows($arguments, $parameters, |search| {
            column.append_option(if let Some($search) = search { $value } else { None });
            Ok(())
        })?;
        Ok(Arc::new(column.finish()) as ArrayRef)
    }};
}

const LIKE: Scalar = Scalar {
    name: "regexp_like",
    takes: |kinds| types(kinds, &[Flags]),
    gives: |_| DataType::Boolean,
    compute: |arguments| {
        column!(BooleanBuilder::new(), arguments, &[Flags], |search| Some(
            search.pattern.is_match(search.text)
        ))
    },
};

const COUNT: Scalar = Scalar {
    name: "regexp_count",
    takes: |kinds| types(kinds, &[Start, Flags]),
    gives: |_| DataType::Int32,
    compute: |arguments| {
        column!(Int32Builder::new(), arguments, &[Start, Flags], |search| Some(count(search)?))
    },
};

const INSTR: Scalar = Scalar {
    name: "regexp_instr",
    takes: |kinds| types(kinds, INSTR_TAKES),
    gives: |_| DataType::Int32,
    compute: |arguments| {
        column!(Int32Builder::new(), arguments, INSTR_TAKES, |search| Some(position(search)?))
    },
};

const SUBSTR: Scalar = Scalar {
    name: "regexp_substr",
    takes: |kinds| types(kinds, SUBSTR_TAKES),
    gives: |_| TEXT,
    compute: |arguments| {
        column!(StringViewBuilder::new(), arguments, SUBSTR_TAKES, |search| {
            search.next_group(search.options.group)?.map(|span| &search.text[span])
        })
    },
};

/// Texts after the first are a pattern, and perhaps the escape of a `SIMILAR TO`. With numbers in their place
/// it is never computed: [`by_position`] has replaced it.
pub const SUBSTRING: Scalar = Scalar {
    name: "substring_of",
    takes: |kinds| {
        let (text, rest) = kinds.split_first().filter(|(_, rest)| matches!(rest.len(), 1 | 2))?;
        let is_pattern = rest.iter().all(is_untyped) && rest.iter().any(DataType::is_string);
        let fits = is_untyped(text) && rest.iter().all(|kind| is_untyped(kind) || kind.is_numeric());
        fits.then(|| [vec![TEXT], vec![if is_pattern { TEXT } else { DataType::Int64 }; rest.len()]].concat())
    },
    gives: |_| TEXT,
    compute: |arguments| {
        let pattern =
            if arguments.len() == 3 { (TO_REGEX.compute)(&arguments[1..])? } else { arguments[1].clone() };
        let arguments = &[arguments[0].clone(), pattern];
        column!(StringViewBuilder::new(), arguments, &[], |search| {
            search.next_group(1)?.map(|span| &search.text[span])
        })
    },
};

const REPLACE: Scalar = Scalar {
    name: "regexp_replace",
    takes: |kinds| types(kinds, replace_takes(kinds.get(3))).filter(|_| kinds.len() > 2),
    gives: |_| TEXT,
    compute: |arguments| {
        let parameters = replace_takes(arguments.get(3).map(|fourth| fourth.data_type()));
        column!(StringViewBuilder::new(), arguments, parameters, |search| Some(replaced(search)?))
    },
};

const MATCH: Scalar = Scalar {
    name: "regexp_match",
    takes: |kinds| types(kinds, &[Flags]),
    gives: |_| DataType::new_list(TEXT, true),
    compute: |arguments| {
        column!(ListBuilder::new(StringViewBuilder::new()), arguments, &[Flags], |search| next_texts(search)?)
    },
};

/// The rows of `regexp_matches`, as an array.
pub const MATCHES: Scalar = Scalar {
    name: "regexp_matches_to_array",
    takes: |kinds| types(kinds, &[FlagsOrAll]),
    gives: |_| DataType::new_list(DataType::new_list(TEXT, true), true),
    compute: |arguments| {
        let builder = ListBuilder::new(ListBuilder::new(StringViewBuilder::new()));
        column!(builder, arguments, &[FlagsOrAll], |search| {
            let most = if search.options.wants_all { usize::MAX } else { 1 };
            let matches = std::iter::from_fn(|| next_texts(search).transpose()).take(most);
            Some(matches.map(|texts| texts.map(Some)).collect::<Result<Vec<_>>>()?)
        })
    },
};

pub const SPLIT: Scalar = Scalar {
    name: "regexp_split_to_array",
    takes: |kinds| types(kinds, &[Flags]),
    gives: |_| DataType::new_list(TEXT, true),
    compute: |arguments| {
        column!(ListBuilder::new(StringViewBuilder::new()), arguments, &[Flags], |search| Some(pieces(
            search
        )?))
    },
};

pub fn is_operator(operator: Operator) -> bool {
    use Operator::{RegexIMatch, RegexMatch, RegexNotIMatch, RegexNotMatch};
    matches!(operator, RegexMatch | RegexIMatch | RegexNotMatch | RegexNotIMatch)
}

/// `~` and its kin, as calls of our function.
pub fn operation(text: Expr, operator: Operator, pattern: Expr) -> Expr {
    let ignores_case = matches!(operator, Operator::RegexIMatch | Operator::RegexNotIMatch);
    let test = LIKE.call(
        [text, pattern]
            .into_iter()
            .chain(ignores_case.then(|| lit(ScalarValue::Utf8View(Some("i".into())))))
            .collect(),
    );
    if matches!(operator, Operator::RegexMatch | Operator::RegexIMatch) { test } else { !test }
}

/// A call of [`SUBSTRING`] with numbers.
pub fn by_position(arguments: Vec<Expr>) -> Expr {
    substr().call(arguments)
}

/// Of a text, a pattern, and any number of the `parameters`.
fn types(kinds: &[DataType], parameters: &[Parameter]) -> Option<Vec<DataType>> {
    let are_texts = [true, true].into_iter().chain(parameters.iter().map(|parameter| parameter.is_text()));
    let taken = kinds.iter().zip(are_texts).map(|(kind, is_text)| match is_text {
        true => is_untyped(kind).then_some(TEXT),
        false => (is_untyped(kind) || kind.is_integer()).then_some(DataType::Int64),
    });
    taken.collect::<Option<_>>().filter(|_| (2..=2 + parameters.len()).contains(&kinds.len()))
}

fn replace_takes(fourth: Option<&DataType>) -> &'static [Parameter] {
    if fourth.is_some_and(DataType::is_integer) { REPLACE_BY_PLACE } else { REPLACE_BY_FLAGS }
}

fn count(search: &mut Search) -> Result<i32> {
    std::iter::from_fn(|| search.next_match().transpose()).map(|found| found.map(|_| 1)).sum()
}

/// In characters, from 1. It is 0 if there is no match.
fn position(search: &mut Search) -> Result<i32> {
    let span = search.next_group(search.options.group)?;
    let place = span.map(|span| if search.options.wants_end { span.end } else { span.start });
    Ok(place.map_or(0, |place| search.text[..place].chars().count() as i32 + 1))
}

/// The groups of the next match, or the match if the pattern has none.
fn next_texts<'a>(search: &mut Search<'a>) -> Result<Option<Vec<Option<&'a str>>>> {
    let Some(span) = search.next_match()? else { return Ok(None) };
    let groups = search.groups(span)?.split_off(search.pattern.groups.min(1));
    groups.iter().try_for_each(|group| search.charge(group.as_ref().map_or(0, Span::len)))?;
    Ok(Some(groups.into_iter().map(|group| group.map(|span| &search.text[span])).collect()))
}

/// An empty match cuts nothing at either end of the text, or just after another match.
fn pieces<'a>(search: &mut Search<'a>) -> Result<Vec<Option<&'a str>>> {
    let (mut pieces, mut start) = (Vec::new(), 0);
    while let Some(span) = search.next_match()? {
        if span.start < search.text.len() && span.end > start {
            search.charge(span.start - start)?;
            pieces.push(Some(&search.text[start..span.start]));
            start = span.end;
        }
    }
    pieces.push(Some(&search.text[start..]));
    Ok(pieces)
}

fn replaced(search: &mut Search) -> Result<String> {
    let (text, mut out, mut copied) = (search.text, String::new(), 0);
    while let Some(span) = search.next_match()? {
        out += &text[copied..span.start];
        copied = span.end;
        write_replacement(search, span, &mut out)?;
        if !search.options.wants_all {
            break;
        }
    }
    Ok(out + &text[copied..])
}

/// `\1` to `\9` are groups, `\&` is the match, and `\\` is a backslash.
fn write_replacement(search: &mut Search, span: Span, out: &mut String) -> Result<()> {
    let (text, mut rest, mut groups) = (search.text, search.options.replacement, Vec::new());
    search.charge(rest.len())?;
    while let Some((plain, escaped)) = rest.split_once('\\') {
        let (inserted, used) = match escaped.as_bytes().first() {
            Some(b'&') => (&text[span.clone()], 1),
            Some(digit @ b'1'..=b'9') => {
                if groups.is_empty() {
                    groups = search.groups(span.clone())?;
                }
                let group = groups.get(usize::from(digit - b'0')).cloned().flatten();
                (group.map_or("", |group| &text[group]), 1)
            }
            next => ("\\", usize::from(next == Some(&b'\\'))),
        };
        search.charge(inserted.len())?;
        out.extend([plain, inserted]);
        rest = &escaped[used..];
    }
    *out += rest;
    Ok(())
}
