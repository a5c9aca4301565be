//! The functions that take a JSON path. In a plan, a `jsonpath` is its text.
//!
//! Each takes documents and paths, and then variables and whether to be silent. An operator gives only the first two.

mod syntax;
mod tree;
mod walk;

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, BooleanArray, StringViewArray};
use arrow::buffer::OffsetBuffer;
use arrow::compute::cast;
use arrow::datatypes::DataType::{self, Boolean, Utf8View};
use berth_types::{Code, JSONB, Result};

use super::{each, texts};
use crate::bounds::meter;
use crate::error::wrap;
use crate::functions::items::lists;
use crate::functions::scalar::{Scalar, is_untyped};
use crate::literals::json::{Parts, joined};
use walk::Walk;

pub const FUNCTIONS: [Scalar; 6] = [READ, EXISTS, MATCH, QUERY, QUERY_ARRAY, QUERY_FIRST];

/// As PostgreSQL shows it.
pub fn normalised(path: &str) -> Result<String> {
    Ok(syntax::parse(path)?.to_string())
}

const READ: Scalar = Scalar {
    name: "jsonpath_in",
    takes: |kinds| matches!(kinds, [kind] if is_untyped(kind)).then(|| vec![Utf8View]),
    gives: |_| Utf8View,
    compute: |arguments| {
        let held_bytes = std::cell::Cell::new(0);
        each::<_, StringViewArray>(&arguments[0], |_, path| {
            let path = normalised(path)?;
            held_bytes.set(held_bytes.get() + 2 * path.len());
            meter::admit(held_bytes.get(), 0.0).map(|()| Some(path)).map_err(crate::error)
        })
    },
};

const EXISTS: Scalar = Scalar {
    name: "jsonb_path_exists",
    takes: |kinds| {
        matches!(kinds.len(), 2 | 4).then(|| [JSONB, Utf8View, JSONB, Boolean][..kinds.len()].to_vec())
    },
    gives: |_| Boolean,
    compute: |arguments| {
        let exists = |found: Outcome| Ok(found.is_whole.then_some(!found.values.is_empty()));
        Ok(Arc::new(BooleanArray::from(for_rows(arguments, true, exists)?)))
    },
};

const MATCH: Scalar = Scalar {
    name: "jsonb_path_match",
    compute: |arguments| {
        let truth = |found: Outcome| match &found.values[..] {
            [only] if matches!(&**only, "true" | "false" | "null") => Ok(only.parse::<bool>().ok()),
            _ if found.is_silent => Ok(None),
            _ => Err(Code::JsonSingletonRequired.error("single boolean result is expected")),
        };
        Ok(Arc::new(BooleanArray::from(for_rows(arguments, false, truth)?)))
    },
    ..EXISTS
};

const QUERY: Scalar = Scalar {
    name: "jsonb_path_query",
    gives: |_| DataType::new_list(JSONB, true),
    compute: |arguments| {
        let rows = for_rows(arguments, false, |found| Ok(Some(found.values)))?;
        let offsets = OffsetBuffer::from_lengths(rows.iter().map(|row| row.as_ref().map_or(0, Vec::len)));
        let items = StringViewArray::from_iter_values(rows.into_iter().flatten().flatten());
        Ok(lists(offsets, cast(&items, &JSONB)?, &arguments[0]))
    },
    ..EXISTS
};

const QUERY_ARRAY: Scalar = Scalar {
    name: "jsonb_path_query_array",
    gives: |_| JSONB,
    compute: |arguments| {
        documents(arguments, |found| {
            joined(Parts::Array(found.values.iter().map(String::as_str).collect())).map(Some)
        })
    },
    ..EXISTS
};

const QUERY_FIRST: Scalar = Scalar {
    name: "jsonb_path_query_first",
    compute: |arguments| documents(arguments, |found| Ok(found.values.into_iter().next())),
    ..QUERY_ARRAY
};

/// What a path has found in one document.
struct Outcome {
    values: Vec<String>,
    /// No error has been silenced.
    is_whole: bool,
    is_silent: bool,
}

fn documents(
    arguments: &[ArrayRef],
    result: fn(Outcome) -> Result<Option<String>>,
) -> datafusion::error::Result<ArrayRef> {
    Ok(cast(&StringViewArray::from(for_rows(arguments, false, result)?), &JSONB)?)
}

/// A row's result is NULL if any of its arguments is.
fn for_rows<T>(
    arguments: &[ArrayRef],
    one_will_do: bool,
    result: fn(Outcome) -> Result<Option<T>>,
) -> datafusion::error::Result<Vec<Option<T>>> {
    let (documents, paths) = (texts(&arguments[0])?, texts(&arguments[1])?);
    let variables = arguments.get(2).map(texts).transpose()?;
    let (mut parsed, mut held_bytes) = (None, 0);
    let of_row = |row: usize| {
        if arguments.iter().any(|argument| argument.is_null(row)) {
            return Ok(None);
        }
        let (_, path) = match parsed.take().filter(|(text, _)| *text == paths.value(row)) {
            Some(same) => parsed.insert(same),
            None => parsed.insert((paths.value(row), syntax::parse(paths.value(row))?)),
        };
        let variables = variables.as_ref().map(|all| all.value(row));
        if variables.is_some_and(|variables| !variables.starts_with('{')) {
            return Err(Code::InvalidSetting.error("\"vars\" argument is not an object"));
        }
        let is_silent = arguments.get(3).is_none_or(|flags| flags.as_boolean().value(row));
        match Walk::new(path, documents.value(row), variables, held_bytes).run(one_will_do)? {
            (_, Some(misfit)) if !is_silent => Err(misfit),
            (values, misfit) => {
                held_bytes += values.iter().map(|value| value.len() + size_of::<String>()).sum::<usize>();
                result(Outcome { values, is_whole: misfit.is_none(), is_silent })
            }
        }
    };
    (0..documents.len()).map(of_row).collect::<Result<_>>().map_err(wrap)
}
