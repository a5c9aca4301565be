//! Sending the rows of CSV and of JSON lines, in COPY's text format.

use anyhow::Result;
use bytes::Bytes;

use super::{Refusal, Session};

const CHUNK_BYTES: usize = 1 << 20;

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
