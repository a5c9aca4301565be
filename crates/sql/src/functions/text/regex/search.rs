//! One row's search, as the arguments of a call describe it.

use std::sync::{Arc, LazyLock};

use arrow::array::{Array, ArrayRef, AsArray};
use arrow::datatypes::Int64Type;
use berth_types::{Code, Result};
use quick_cache::sync::Cache;

use super::automaton::Scratch;
use super::pattern::{Pattern, Span};
use super::syntax::Flags;
use crate::bounds::meter;
use crate::error::{error, wrap};

/// Compiling costs more than searching a batch. A pattern can take 10 MB, so few are kept.
static COMPILED: LazyLock<Cache<(String, Flags), Arc<Pattern>>> = LazyLock::new(|| Cache::new(16));
/// Of all that one call gives for a batch.
const RESULT_BYTES_MAX: usize = 256 << 20;
const BYTES_PER_PIECE: usize = 16;

/// What an argument means. The first two are always the text and the pattern.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub(super) enum Parameter {
    Replacement,
    Flags,
    /// Flags that may hold `g`, for all matches.
    FlagsOrAll,
    /// The number of the first character to search, from 1.
    Start,
    /// Which match is wanted, from 1.
    Nth,
    /// The same, or 0 for all.
    NthOrAll,
    /// 1 if the match's end is wanted, 0 for its start.
    End,
    /// 0 for the whole match.
    Group,
}

impl Parameter {
    pub fn is_text(self) -> bool {
        matches!(self, Parameter::Replacement | Parameter::Flags | Parameter::FlagsOrAll)
    }
}

pub(super) struct Search<'a> {
    pub text: &'a str,
    pub pattern: &'a Pattern,
    pub options: Options<'a>,
    /// Where the next match may start. Past the text's end when there is none.
    from: usize,
    unchecked_bytes: usize,
    scratch: &'a mut Scratch,
    result_bytes: &'a mut usize,
}

#[derive(Default)]
pub(super) struct Options<'a> {
    flags: Flags,
    skipped_characters: usize,
    pub replacement: &'a str,
    pub skipped_matches: usize,
    pub wants_all: bool,
    pub wants_end: bool,
    pub group: usize,
}

/// Calls `each` for every row, with no search where an argument is NULL.
pub(super) fn for_rows(
    arguments: &[ArrayRef],
    parameters: &[Parameter],
    mut each: impl FnMut(Option<&mut Search>) -> Result<()>,
) -> datafusion::error::Result<()> {
    let (texts, patterns) = (arguments[0].as_string_view(), arguments[1].as_string_view());
    let (mut scratch, mut result_bytes) = (Scratch::default(), 0);
    let mut last: Option<((&str, Flags), Arc<Pattern>)> = None;
    let searched = (0..texts.len()).try_for_each(|row| {
        if arguments.iter().any(|argument| argument.is_null(row)) {
            return each(None);
        }
        let (text, options) = (texts.value(row), Options::read(&arguments[2..], parameters, row)?);
        let key = (patterns.value(row), options.flags);
        let (_, pattern) = match &mut last {
            Some(last) if last.0 == key => last,
            other => {
                scratch.begin_pattern();
                other.insert((key, compiled(key.0, key.1)?))
            }
        };
        let mut starts = text.char_indices().map(|(at, _)| at).chain([text.len()]);
        let from = starts.nth(options.skipped_characters).unwrap_or(usize::MAX);
        each(Some(&mut Search {
            text,
            pattern,
            options,
            from,
            unchecked_bytes: 0,
            scratch: &mut scratch,
            result_bytes: &mut result_bytes,
        }))
    });
    searched.map_err(wrap)
}

fn compiled(pattern: &str, flags: Flags) -> Result<Arc<Pattern>> {
    COMPILED.get_or_insert_with(&(pattern.to_owned(), flags), || Pattern::new(pattern, flags).map(Arc::new))
}

impl<'a> Options<'a> {
    fn read(arguments: &'a [ArrayRef], parameters: &[Parameter], row: usize) -> Result<Options<'a>> {
        let mut options = Options::default();
        for (argument, parameter) in arguments.iter().zip(parameters) {
            let number = |least: i64, most: i64| {
                let value = argument.as_primitive::<Int64Type>().value(row);
                let wrong =
                    || Code::InvalidSetting.error(format!("invalid value for {parameter:?}: {value}"));
                (least..=most).contains(&value).then_some(value as usize).ok_or_else(wrong)
            };
            match parameter {
                Parameter::Replacement => options.replacement = argument.as_string_view().value(row),
                Parameter::Flags | Parameter::FlagsOrAll => {
                    for letter in argument.as_string_view().value(row).chars() {
                        if letter == 'g' && *parameter == Parameter::FlagsOrAll {
                            options.wants_all = true;
                        } else if letter == 'g' && parameters.contains(&Parameter::NthOrAll) {
                            // The number has said which.
                        } else if !options.flags.set(letter)? {
                            let message = format!("invalid regular expression option here: \"{letter}\"");
                            return Err(Code::InvalidSetting.error(message));
                        }
                    }
                }
                Parameter::Start => options.skipped_characters = number(1, i64::MAX)? - 1,
                Parameter::Nth => options.skipped_matches = number(1, i64::MAX)? - 1,
                Parameter::NthOrAll => match number(0, i64::MAX)? {
                    0 => options.wants_all = true,
                    nth => options.skipped_matches = nth - 1,
                },
                Parameter::End => options.wants_end = number(0, 1)? == 1,
                Parameter::Group => options.group = number(0, i64::MAX)?,
            }
        }
        Ok(options)
    }
}

impl<'a> Search<'a> {
    /// The first call passes over the matches before the one that is wanted.
    pub fn next_match(&mut self) -> Result<Option<Span>> {
        while self.from <= self.text.len()
            && let Some(span) = self.pattern.find(self.text, self.from, self.scratch)?
        {
            // Each search may read all the rest, as that for `.*x|a` does.
            self.unchecked_bytes += self.text.len() - self.from;
            if self.unchecked_bytes > self.text.len() + 1024 {
                self.unchecked_bytes = 0;
                meter::check().map_err(error)?;
            }
            let next_character = self.text[span.end..].chars().next().map_or(1, char::len_utf8);
            self.from = span.end + if span.is_empty() { next_character } else { 0 };
            match self.options.skipped_matches.checked_sub(1) {
                Some(fewer) => self.options.skipped_matches = fewer,
                None => return Ok(Some(span)),
            }
        }
        Ok(None)
    }

    /// The match is group 0.
    pub fn groups(&mut self, span: Span) -> Result<Vec<Option<Span>>> {
        self.pattern.groups(self.text, span, self.scratch)
    }

    /// One group of the next match. A pattern with no groups has the match for its first.
    pub fn next_group(&mut self, group: usize) -> Result<Option<Span>> {
        Ok(match self.next_match()? {
            Some(span) if group > usize::from(self.pattern.groups == 0) => {
                self.groups(span)?.get(group).cloned().flatten()
            }
            span => span,
        })
    }

    /// Call this on whatever goes into a result that can be larger than the arguments.
    pub fn charge(&mut self, bytes: usize) -> Result<()> {
        *self.result_bytes += bytes + BYTES_PER_PIECE;
        if *self.result_bytes > RESULT_BYTES_MAX {
            return Err(
                Code::OutOfMemory.error("the result of a regular expression is too large to hold in memory")
            );
        }
        Ok(())
    }
}
