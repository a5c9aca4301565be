//! DataFusion's errors, sorted by what the caller should do about them.

mod wording;

use std::error::Error as StdError;
use std::io;

use arrow::error::ArrowError;
use berth_types::{Code, Error};
use datafusion::common::SchemaError;
use datafusion::error::DataFusionError;
use datafusion::sql::sqlparser::parser::ParserError;

use crate::suffix::as_written;

/// An [`Error`] that was wrapped in [`DataFusionError::External`] comes out unchanged.
pub fn error(cause: DataFusionError) -> Error {
    without_suffixes(from_datafusion(&cause))
}

/// For an error in planning SQL whose names have been resolved. Unless a value or a known mistake is to blame,
/// DataFusion has met something that it cannot do, whatever it calls that.
pub fn planning_error(cause: DataFusionError) -> Error {
    let unsupported = |text: &str| Code::Unsupported.error(format!("not supported: {text}"));
    without_suffixes(match root(&cause) {
        DataFusionError::Plan(text) | DataFusionError::Internal(text) => {
            wording::of_statement(text).unwrap_or_else(|| unsupported(text))
        }
        DataFusionError::Execution(text) => {
            wording::of_statement(text).unwrap_or_else(|| wording::of_value(text))
        }
        DataFusionError::SchemaError(inner, _) => {
            let detail = inner.to_string();
            let first_sentence = detail.split(". ").next().unwrap_or_default();
            unsupported(&format!(
                "an expression in this place, where the planner loses track of it ({first_sentence})"
            ))
        }
        other => from_datafusion(other),
    })
}

fn root(cause: &DataFusionError) -> &DataFusionError {
    match cause {
        DataFusionError::Context(_, inner) | DataFusionError::Diagnostic(_, inner) => root(inner),
        DataFusionError::Shared(inner) => root(inner),
        DataFusionError::Collection(all) if !all.is_empty() => root(&all[0]),
        other => other,
    }
}

/// With the names that the client wrote.
fn without_suffixes(error: Error) -> Error {
    Error { position: error.position, ..error.code.error(as_written(&error.message)) }
}

pub fn wrap(error: Error) -> DataFusionError {
    DataFusionError::External(Box::new(error))
}

fn from_datafusion(cause: &DataFusionError) -> Error {
    match root(cause) {
        DataFusionError::External(inner) => from_other(inner.as_ref()),
        DataFusionError::ArrowError(inner, _) => from_arrow(inner),
        DataFusionError::IoError(inner) => from_io(inner),
        DataFusionError::SQL(inner, _) => match inner.as_ref() {
            ParserError::RecursionLimitExceeded => {
                Code::TooComplex.error("the statement is nested too deeply")
            }
            ParserError::TokenizerError(text) | ParserError::ParserError(text) => syntax_error(text),
        },
        DataFusionError::SchemaError(inner, _) => match inner.as_ref() {
            SchemaError::FieldNotFound { .. } => Code::UndefinedColumn.error(inner.to_string()),
            _ => Code::InvalidStatement.error(inner.to_string()),
        },
        // What follows a brace is a dump of a syntax tree or a plan.
        DataFusionError::NotImplemented(text) => Code::Unsupported
            .error(format!("not supported: {}", text.split(" { ").next().unwrap_or_default())),
        DataFusionError::Plan(text) | DataFusionError::Internal(text)
            if let Some(known) = wording::of_statement(text) =>
        {
            known
        }
        DataFusionError::Plan(text) | DataFusionError::Internal(text) if wording::says_unsupported(text) => {
            Code::Unsupported.error(text)
        }
        DataFusionError::Plan(text) => Code::InvalidStatement.error(text),
        DataFusionError::Configuration(text) | DataFusionError::Substrait(text) => {
            Code::InvalidStatement.error(text)
        }
        DataFusionError::Execution(text) => wording::of_value(text),
        DataFusionError::ResourcesExhausted(text) if text.contains("disk space") => {
            Code::DiskFull.error(text)
        }
        DataFusionError::ResourcesExhausted(text) => Code::OutOfMemory.error(text),
        other => Error::internal(other.message()),
    }
}

fn from_arrow(cause: &ArrowError) -> Error {
    match cause {
        ArrowError::DivideByZero => Code::DivisionByZero.error("division by zero"),
        ArrowError::ArithmeticOverflow(text) => Code::OutOfRange.error(format!("value out of range: {text}")),
        ArrowError::ExternalError(inner) => from_other(inner.as_ref()),
        ArrowError::IoError(_, inner) => from_io(inner),
        ArrowError::NotYetImplemented(text) => Code::Unsupported.error(format!("not supported: {text}")),
        ArrowError::MemoryError(text) => Code::OutOfMemory.error(text),
        ArrowError::CastError(text)
        | ArrowError::ParseError(text)
        | ArrowError::ComputeError(text)
        | ArrowError::InvalidArgumentError(text) => wording::of_value(text),
        other => Error::internal(other),
    }
}

/// Operators do no I/O but to spill.
fn from_io(cause: &io::Error) -> Error {
    // A spill file wraps its errors once more on their way through Arrow.
    if let Some(inner) = cause.get_ref().and_then(|inner| inner.downcast_ref()) {
        return from_datafusion(inner);
    }
    match cause.kind() {
        io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded => {
            Code::DiskFull.error("the query spilled until a worker's disk was full")
        }
        _ if cause.to_string().contains("disk space") => {
            Code::DiskFull.error("queries have spilled as much as one worker allows")
        }
        _ => Error::internal(cause),
    }
}

fn from_other(cause: &(dyn StdError + 'static)) -> Error {
    if let Some(ours) = cause.downcast_ref::<Error>() {
        ours.clone()
    } else if let Some(inner) = cause.downcast_ref::<DataFusionError>() {
        from_datafusion(inner)
    } else if let Some(inner) = cause.downcast_ref::<ArrowError>() {
        from_arrow(inner)
    } else {
        Code::InvalidData.error(cause.to_string())
    }
}

/// sqlparser tells where the mistake is only in the words of its error.
fn syntax_error(text: &str) -> Error {
    let place = text.rsplit_once(" at Line: ").and_then(|(_, place)| place.split_once(", Column: "));
    let position = place.and_then(|(line, column)| {
        Some(berth_types::Position::InQuery { line: line.parse().ok()?, column: column.parse().ok()? })
    });
    Error { position, ..Code::Syntax.error(format!("syntax error: {text}")) }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_spill_that_finds_the_disk_full_is_not_our_bug() {
        let in_the_file = DataFusionError::IoError(io::ErrorKind::StorageFull.into());
        let in_the_writer = ArrowError::from(io::Error::from(in_the_file));
        assert_eq!(error(in_the_writer.into()).code, Code::DiskFull);
    }
}
