//! Parquet, CSV and JSON lines as people really save them. Workers and `berth load` both read by these rules.

pub mod columns;
pub mod csv;
pub mod doubt;
mod durations;
pub mod folders;
pub mod guess;
pub mod json_lines;
pub mod names;
pub mod options;
pub mod parquet;
pub mod spelling;
mod text;

use std::io::Read;

use anyhow::{Result, bail};

/// Far more than a table may have. Objects whose keys are data have no end of them.
pub const COLUMNS_MAX: usize = 10_000;

/// How files begin that would otherwise be taken for CSV in a wrong encoding.
const UNREAD_FORMATS: [(&[u8], &str); 8] = [
    (b"PK\x03\x04", "a workbook or a zip archive"),
    (b"\xd0\xcf\x11\xe0", "a workbook"),
    (b"BZh91AY&", "in bzip2"),
    (b"\xfd7zXZ", "in xz"),
    (b"\x04\x22\x4d\x18", "in lz4"),
    (b"Obj\x01", "Avro"),
    (b"ORC\x11", "ORC"),
    (b"ARROW1\0", "an Arrow file"),
];

/// A file that can be read more than once.
pub trait Readable {
    /// From its start, and unpacked.
    fn stream(&self) -> Result<Box<dyn Read + Send>>;

    fn long_row_gate(&self) -> Gate {
        Box::new(|_| Ok(()))
    }
}

/// A reader calls it before a row grows to so many bytes, past `LONG_ROW_BYTES`. It may wait for room, or fail.
pub type Gate = Box<dyn Fn(usize) -> Result<()> + Send>;

/// What is wrong with one row. Those after it can still be read.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct BadRow(String);

impl BadRow {
    pub fn of(error: anyhow::Error) -> anyhow::Error {
        BadRow(format!("{error:#}")).into()
    }
}

/// Its first few bytes, unless they are those of a format that is not read.
pub fn start_of(file: &dyn Readable) -> Result<Vec<u8>> {
    let mut start = Vec::new();
    file.stream()?.take(8).read_to_end(&mut start)?;
    if let Some((_, format)) = UNREAD_FORMATS.iter().find(|(magic, _)| start.starts_with(magic)) {
        bail!("it is {format}, which is not read: save it as CSV or Parquet, plain or in gzip or zstd");
    }
    Ok(start)
}
