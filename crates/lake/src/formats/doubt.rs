//! Why a value of a file is not read.

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Doubt {
    pub(super) message: String,
    /// An option, or another value of the column, may yet settle it.
    pub is_open: bool,
}

impl std::fmt::Display for Doubt {
    fn fmt(&self, out: &mut std::fmt::Formatter) -> std::fmt::Result {
        out.write_str(&self.message)
    }
}

impl std::error::Error for Doubt {}

impl Doubt {
    pub(crate) fn open(message: String) -> Doubt {
        Doubt { message, is_open: true }
    }

    pub(super) fn closed(message: String) -> Doubt {
        Doubt { message, is_open: false }
    }

    pub fn at(self, line: u64, column: &str) -> anyhow::Error {
        Doubt { message: format!("line {line}, column {column}: {self}"), ..self }.into_error()
    }

    /// One that is open is about the whole column, and no fault of this row.
    pub fn into_error(self) -> anyhow::Error {
        if self.is_open { self.into() } else { super::BadRow::of(self.into()) }
    }
}
