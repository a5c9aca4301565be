//! One error type from the disk to the client, typed by what the caller should do about it.

use serde::{Deserialize, Serialize};

pub type Result<T, E = Error> = std::result::Result<T, E>;

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error("{message}")]
pub struct Error {
    pub code: Code,
    /// Written for the person who sent the statement: what is wrong, and what to do.
    pub message: String,
    /// Where in its statement the mistake is. It does not pass between nodes, whose builds may differ.
    #[serde(skip)]
    pub position: Option<Position>,
    /// If it is of a read of stored bytes. It does not pass between nodes: each judges only its own.
    #[serde(skip)]
    pub read_failure: Option<ReadFailure>,
}

/// What a read that has failed tells of the bytes.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum ReadFailure {
    /// Nothing. They may be sound, so this starts no repair.
    Unreachable,
    Absent,
    Damaged,
}

/// In characters, from 1.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Position {
    /// In the text that was parsed, which may be only a part of what the client has sent.
    InQuery {
        line: u32,
        column: u32,
    },
    InRequest(u32),
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Code {
    // The input is wrong: sending it again changes nothing.
    Syntax,
    InvalidStatement,
    UndefinedTable,
    UndefinedColumn,
    UndefinedFunction,
    AmbiguousColumn,
    DuplicateAlias,
    DuplicateColumn,
    InvalidColumnReference,
    Windowing,
    DatatypeMismatch,
    Grouping,
    DuplicateTable,
    DuplicateSchema,
    DuplicateObject,
    UndefinedSchema,
    ReservedName,
    InvalidDefinition,
    InvalidData,
    InvalidDatetime,
    DatetimeOverflow,
    NotNullViolation,
    UniqueViolation,
    OutOfRange,
    TextTooLong,
    DivisionByZero,
    InvalidLogarithm,
    InvalidPower,
    InvalidRegex,
    Cardinality,
    TooComplex,
    Unsupported,
    Forbidden,
    InvalidSetting,
    UndefinedObject,
    BadCopyFormat,
    WrongObjectType,
    DependentObjects,
    /// A backup is not as it was written.
    DataCorrupted,
    // The client's session is in the wrong state for it.
    BadLogin,
    ProtocolViolation,
    UndefinedStatement,
    DuplicateStatement,
    UndefinedCursor,
    DuplicateCursor,
    ActiveTransaction,
    NoTransaction,
    ReadOnlyTransaction,
    FailedTransaction,
    IdleInTransaction,
    // The cluster cannot do it now: sending it again may work.
    Busy,
    DiskFull,
    OutOfMemory,
    Cancelled,
    Unavailable,
    Conflict,
    /// This coordinator is stopping, and has not begun the statement.
    Stopping,
    /// The only error after which a commit may have happened.
    OutcomeUnknown,
    /// Our own bug.
    Internal,
    // More ways in which the input is wrong. They come last, as each is sent by its place in this list.
    CannotCoerce,
    AmbiguousFunction,
    UndefinedParameter,
    IndeterminateDatatype,
    InvalidLimit,
    InvalidOffset,
    InvalidFrameOffset,
    NullValue,
    SnapshotTooOld,
    InvalidObjectDefinition,
    TooManyConnections,
    UndefinedFile,
    DuplicateFile,
    FileError,
    InvalidEncoding,
    InvalidNthValue,
    InvalidSample,
    InvalidSampleSeed,
    InvalidJsonSubscript,
    NonNumericJsonItem,
    JsonSingletonRequired,
    JsonArrayNotFound,
    JsonMemberNotFound,
    JsonNumberNotFound,
    JsonObjectNotFound,
    UndefinedSavepoint,
    InvalidSubstring,
    ProgramLimit,
    UndefinedDatabase,
    /// Only for a login. Unlike after any other code, libpq then tries its next host.
    CannotConnectNow,
}

impl Code {
    pub fn sqlstate(self) -> &'static str {
        match self {
            Code::Syntax => "42601",
            Code::UndefinedSavepoint => "3B001",
            Code::InvalidStatement => "42000",
            Code::UndefinedTable => "42P01",
            Code::UndefinedColumn => "42703",
            Code::UndefinedFunction => "42883",
            Code::AmbiguousColumn => "42702",
            Code::DuplicateAlias => "42712",
            Code::DuplicateColumn => "42701",
            Code::InvalidColumnReference => "42P10",
            Code::Windowing => "42P20",
            Code::DatatypeMismatch => "42804",
            Code::Grouping => "42803",
            Code::DuplicateTable => "42P07",
            Code::DuplicateObject => "42710",
            Code::DuplicateSchema => "42P06",
            Code::UndefinedDatabase => "3D000",
            Code::UndefinedSchema => "3F000",
            Code::ReservedName => "42939",
            Code::InvalidDefinition => "42P16",
            Code::InvalidData => "22P02",
            Code::InvalidDatetime => "22007",
            Code::DatetimeOverflow => "22008",
            Code::NotNullViolation => "23502",
            Code::UniqueViolation => "23505",
            Code::OutOfRange => "22003",
            Code::TextTooLong => "22001",
            Code::DivisionByZero => "22012",
            Code::InvalidLogarithm => "2201E",
            Code::InvalidPower => "2201F",
            Code::InvalidRegex => "2201B",
            Code::Cardinality => "21000",
            Code::InvalidSubstring => "22011",
            Code::ProgramLimit => "54000",
            Code::TooComplex => "54001",
            Code::Unsupported => "0A000",
            Code::Forbidden => "42501",
            Code::InvalidSetting => "22023",
            Code::UndefinedObject => "42704",
            Code::BadCopyFormat => "22P04",
            Code::WrongObjectType => "42809",
            Code::DependentObjects => "2BP01",
            Code::DataCorrupted => "XX001",
            Code::BadLogin => "28P01",
            Code::ProtocolViolation => "08P01",
            Code::UndefinedStatement => "26000",
            Code::DuplicateStatement => "42P05",
            Code::UndefinedCursor => "34000",
            Code::DuplicateCursor => "42P03",
            Code::ActiveTransaction => "25001",
            Code::NoTransaction => "25P01",
            Code::ReadOnlyTransaction => "25006",
            Code::FailedTransaction => "25P02",
            Code::IdleInTransaction => "25P03",
            Code::Busy => "53000",
            Code::TooManyConnections => "53300",
            Code::InvalidObjectDefinition => "42P17",
            Code::DiskFull => "53100",
            Code::OutOfMemory => "53200",
            Code::Cancelled => "57014",
            Code::Unavailable => "58000",
            Code::Stopping => "57P01",
            Code::CannotConnectNow => "57P03",
            Code::Conflict => "40001",
            Code::OutcomeUnknown => "40003",
            Code::Internal => "XX000",
            Code::CannotCoerce => "42846",
            Code::AmbiguousFunction => "42725",
            Code::UndefinedParameter => "42P02",
            Code::IndeterminateDatatype => "42P18",
            Code::InvalidLimit => "2201W",
            Code::InvalidOffset => "2201X",
            Code::InvalidFrameOffset => "22013",
            Code::UndefinedFile => "58P01",
            Code::DuplicateFile => "58P02",
            Code::FileError => "58030",
            Code::NullValue => "22004",
            Code::SnapshotTooOld => "72000",
            Code::InvalidEncoding => "22021",
            Code::InvalidNthValue => "22016",
            Code::InvalidSample => "2202H",
            Code::InvalidSampleSeed => "2202G",
            Code::InvalidJsonSubscript => "22033",
            Code::NonNumericJsonItem => "22036",
            Code::JsonSingletonRequired => "22038",
            Code::JsonArrayNotFound => "22039",
            Code::JsonMemberNotFound => "2203A",
            Code::JsonNumberNotFound => "2203B",
            Code::JsonObjectNotFound => "2203C",
        }
    }

    /// A message may quote anything that a client has sent, and is kept in many places. So a long one loses its middle.
    pub fn error(self, message: impl Into<String>) -> Error {
        const END_BYTES: usize = 4 << 10;
        let mut message: String = message.into();
        if message.len() > 3 * END_BYTES {
            let start = &message[..message.floor_char_boundary(END_BYTES)];
            message =
                [start, " ... ", &message[message.ceil_char_boundary(message.len() - END_BYTES)..]].concat();
        }
        Error { code: self, message, position: None, read_failure: None }
    }
}

impl Error {
    pub fn internal(cause: impl std::fmt::Display) -> Error {
        Code::Internal.error(format!("internal error, please report it: {cause}"))
    }

    /// `node` runs a build that may not run beside this one.
    pub fn too_old(node: impl std::fmt::Display) -> Error {
        Code::Unsupported.error(format!(
            "{node} is too old for a rolling upgrade: stop all coordinators and workers, replace their binaries, \
             and start them again"
        ))
    }

    /// The same error, after the place where it arose.
    pub fn at(self, place: impl std::fmt::Display) -> Error {
        Error { read_failure: self.read_failure, ..self.code.error(format!("{place}: {self}")) }
    }

    pub fn of_read(self, failure: ReadFailure) -> Error {
        Error { read_failure: Some(failure), ..self }
    }

    /// With its position in a request, in which `query` has `before` characters before it.
    pub fn in_request(self, query: &str, before: usize) -> Error {
        let Some(Position::InQuery { line, column }) = self.position else { return self };
        let lines = query.split_inclusive('\n').take(line.saturating_sub(1) as usize);
        let before = before + lines.map(|line| line.chars().count()).sum::<usize>();
        Error { position: Some(Position::InRequest(before as u32 + column)), ..self }
    }

    pub fn from_panic(payload: Box<dyn std::any::Any + Send>) -> Error {
        let text = payload.downcast_ref::<String>().map(String::as_str).or(payload.downcast_ref().copied());
        Error::internal(format!("a panic: {}", text.unwrap_or("see the log")))
    }
}
