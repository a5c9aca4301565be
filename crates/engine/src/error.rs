//! DataFusion's errors, sorted by what the caller should do about them.

use std::error::Error as StdError;
use std::io;

use arrow::error::ArrowError;
use berth_plan::{Code, Error};
use datafusion::common::SchemaError;
use datafusion::error::DataFusionError;
use datafusion::sql::sqlparser::parser::ParserError;

/// DataFusion tells these apart only in words. The first phrase found decides.
const PLANNING: &[(&str, Code)] = &[
    ("Invalid function", Code::UndefinedFunction),
    ("table function '", Code::UndefinedFunction),
    ("No function matches", Code::UndefinedFunction),
    ("Cannot coerce arithmetic", Code::UndefinedFunction),
    ("Cannot infer common argument type", Code::UndefinedFunction),
    ("table '", Code::UndefinedTable),
    ("No table named", Code::UndefinedTable),
    ("not supported", Code::Unsupported),
    ("Unsupported", Code::Unsupported),
];
const RUNNING: &[(&str, Code)] = &[
    ("more than one row", Code::Cardinality),
    ("ivide by zero", Code::DivisionByZero),
    ("ivision by zero", Code::DivisionByZero),
    ("square root of a negative", Code::InvalidPower),
    ("zero raised to a negative", Code::InvalidPower),
    ("verflow", Code::OutOfRange),
    ("out of range", Code::OutOfRange),
    ("too large to store", Code::OutOfRange),
    ("too small to store", Code::OutOfRange),
    ("Can't cast value", Code::OutOfRange),
    ("declared as non-nullable", Code::Internal),
];

/// An [`Error`] that was wrapped in [`DataFusionError::External`] comes out unchanged.
pub fn error(cause: DataFusionError) -> Error {
    from_datafusion(&cause)
}

pub(crate) fn wrap(error: Error) -> DataFusionError {
    DataFusionError::External(Box::new(error))
}

fn from_datafusion(cause: &DataFusionError) -> Error {
    match cause {
        DataFusionError::Context(_, inner) | DataFusionError::Diagnostic(_, inner) => from_datafusion(inner),
        DataFusionError::Shared(inner) => from_datafusion(inner),
        DataFusionError::Collection(all) if !all.is_empty() => from_datafusion(&all[0]),
        DataFusionError::External(inner) => from_other(inner.as_ref()),
        DataFusionError::ArrowError(inner, _) => from_arrow(inner),
        DataFusionError::IoError(inner) => from_io(inner),
        DataFusionError::SQL(inner, _) => match inner.as_ref() {
            ParserError::RecursionLimitExceeded => {
                Code::TooComplex.error("the statement is nested too deeply")
            }
            ParserError::TokenizerError(text) | ParserError::ParserError(text) => {
                Code::Syntax.error(format!("syntax error: {text}"))
            }
        },
        DataFusionError::SchemaError(inner, _) => match inner.as_ref() {
            SchemaError::FieldNotFound { .. } => Code::UndefinedColumn.error(inner.to_string()),
            _ => Code::InvalidStatement.error(inner.to_string()),
        },
        DataFusionError::NotImplemented(text) => Code::Unsupported.error(format!("not supported: {text}")),
        DataFusionError::Plan(text) => by_phrase(text, PLANNING, Code::InvalidStatement),
        DataFusionError::Configuration(text) | DataFusionError::Substrait(text) => {
            Code::InvalidStatement.error(text)
        }
        DataFusionError::Execution(text) => by_phrase(text, RUNNING, Code::InvalidData),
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
        | ArrowError::InvalidArgumentError(text) => by_phrase(text, RUNNING, Code::InvalidData),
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

fn by_phrase(text: &str, phrases: &[(&str, Code)], otherwise: Code) -> Error {
    let found = phrases.iter().find(|(phrase, _)| text.contains(phrase));
    found.map_or(otherwise, |(_, code)| *code).error(text)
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
