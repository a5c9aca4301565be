//! What CSV and JSON lines share: their bytes as text.

use std::io::{BufReader, Read};

use anyhow::{Result, bail, ensure};
use encoding_rs::{Encoding, UTF_8};
use encoding_rs_io::{DecodeReaderBytes, DecodeReaderBytesBuilder};

use super::Readable;

const READ_BYTES: usize = 64 << 10;
pub const LONG_ROW_BYTES: usize = 256 << 10;
/// As for COPY.
pub const ROW_BYTES_MAX: usize = 64 << 20;

pub type Input = BufReader<DecodeReaderBytes<Box<dyn Read + Send>, Vec<u8>>>;

/// Gives UTF-8, which is yet to be [checked](checked).
pub fn open(file: &dyn Readable, encoding: Option<&'static Encoding>) -> Result<Input> {
    let decoded = DecodeReaderBytesBuilder::new()
        .encoding(encoding.filter(|encoding| *encoding != UTF_8))
        .bom_override(true)
        .utf8_passthru(true)
        .strip_bom(true)
        .build(file.stream()?);
    Ok(BufReader::with_capacity(READ_BYTES, decoded))
}

/// A line of what [`open`] gave.
pub fn checked<'a>(bytes: &'a [u8], encoding: Option<&'static Encoding>) -> Result<&'a str> {
    ensure!(
        !bytes.contains(&0),
        "there is a zero byte, which no text has: if it is UTF-16, give --encoding utf-16le"
    );
    let Ok(text) = str::from_utf8(bytes) else {
        bail!("it is not UTF-8: give its --encoding, such as windows-1252")
    };
    // The decoder puts this character in the place of what it cannot read.
    if let Some(encoding) = encoding.filter(|it| *it != UTF_8 && text.contains(char::REPLACEMENT_CHARACTER)) {
        bail!("it is not {}: give another --encoding", encoding.name());
    }
    Ok(text)
}
