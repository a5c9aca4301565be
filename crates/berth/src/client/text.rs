//! What CSV and JSON lines share: their bytes as text, and their rows as COPY's text format.

use std::fs::File;
use std::io::{BufReader, Read};
use std::path::Path;

use anyhow::{Result, bail, ensure};
use bytes::Bytes;
use encoding_rs::{Encoding, UTF_8};
use encoding_rs_io::{DecodeReaderBytes, DecodeReaderBytesBuilder};
use indicatif::ProgressBar;

use super::{Refusal, Session};

const READ_BYTES: usize = 64 << 10;
const CHUNK_BYTES: usize = 1 << 20;

pub type Input = BufReader<DecodeReaderBytes<Box<dyn Read + Send>, Vec<u8>>>;

/// Gives UTF-8, which is yet to be [checked](checked).
pub fn open(path: &Path, encoding: Option<&'static Encoding>, progress: &ProgressBar) -> Result<Input> {
    let file: Box<dyn Read + Send> = Box::new(progress.wrap_read(File::open(path)?));
    let decoded = DecodeReaderBytesBuilder::new()
        .encoding(encoding.filter(|encoding| *encoding != UTF_8))
        .bom_override(true)
        .utf8_passthru(true)
        .strip_bom(true)
        .build(file);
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

/// Adds a field, and the tab after it.
pub fn push_field(row: &mut Vec<u8>, value: Option<&str>) {
    match value {
        None => row.extend_from_slice(br"\N"),
        Some(text) if !text.bytes().any(|byte| matches!(byte, b'\\' | b'\n' | b'\r' | b'\t')) => {
            row.extend_from_slice(text.as_bytes());
        }
        Some(text) => {
            let escaped =
                text.replace('\\', r"\\").replace('\n', r"\n").replace('\r', r"\r").replace('\t', r"\t");
            row.extend_from_slice(escaped.as_bytes());
        }
    }
    row.push(b'\t');
}

/// `next_row` [pushes](push_field) the fields of a row, or says that there is none. `line_of` finds the line in the file
/// of a row that the coordinator refuses, by the number of rows before it.
pub async fn copy(
    session: &Session,
    statement: &str,
    mut next_row: impl FnMut(&mut Vec<u8>) -> Result<bool>,
    line_of: impl FnOnce(usize) -> Option<u64>,
) -> Result<u64> {
    let mut chunk = move || {
        let mut rows = Vec::new();
        while rows.len() < CHUNK_BYTES && next_row(&mut rows)? {
            rows.pop();
            rows.push(b'\n');
        }
        anyhow::Ok((!rows.is_empty()).then(|| Bytes::from(rows)))
    };
    let chunks = futures::stream::iter(std::iter::from_fn(move || chunk().transpose()));
    session.copy_in(statement, chunks).await.map_err(|mut error| {
        if let Some(refusal) = error.downcast_mut::<Refusal>()
            && let Some(message) = renumbered(&refusal.message, line_of)
        {
            refusal.message = message;
        }
        error
    })
}

fn renumbered(message: &str, line_of: impl FnOnce(usize) -> Option<u64>) -> Option<String> {
    let (before, rest) = message.split_once(", line ")?;
    let (sent, after) = rest.split_at(rest.find([',', ':'])?);
    let line = line_of(sent.parse::<usize>().ok()?.checked_sub(1)?)?;
    Some(format!("{before}, line {line}{after}"))
}
