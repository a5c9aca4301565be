//! A CSV file's records. A quote counts only at the start of a field, as in Python, pandas and DuckDB.
//!
//! The parser takes any input, and makes the best of it. So each quoted field is checked against what was written, and
//! an empty line, which the parser would pass over, is a record here.

use std::io::BufRead;
use std::ops::Range;

use anyhow::{Context, Result, bail, ensure};
use csv_core::ReadFieldResult;
use encoding_rs::Encoding;

use crate::formats::text;
use crate::formats::{COLUMNS_MAX, Gate, Readable};

#[derive(Clone, Copy)]
pub struct Dialect {
    pub encoding: Option<&'static Encoding>,
    pub delimiter: u8,
    pub quote: Option<u8>,
    /// None if a quote is doubled.
    pub escape: Option<u8>,
    /// Spaces after a delimiter belong to it.
    pub is_spaced: bool,
    pub skipped_lines: u64,
}

#[derive(Clone, Default)]
pub struct Record {
    /// Where it starts.
    pub line: u64,
    text: String,
    /// Each with whether it was quoted.
    fields: Vec<(Range<usize>, bool)>,
    /// Fields past any table's are only counted.
    excess: usize,
}

pub struct Records {
    input: text::Input,
    gate: Gate,
    dialect: Dialect,
    parser: csv_core::Reader,
    line: u64,
    /// Whether the first line ends in a carriage return alone.
    ends_in_return: Option<bool>,
    /// The record's fields, each followed by a comma so that no character can span two.
    parsed: Vec<u8>,
    /// The last quoted field, as it was written.
    written: Vec<u8>,
}

impl Record {
    pub fn width(&self) -> usize {
        self.fields.len() + self.excess
    }

    pub fn memory_bytes(&self) -> usize {
        size_of::<Record>() + self.text.len() + size_of_val(&self.fields[..])
    }

    pub fn get(&self, position: usize) -> Option<&str> {
        self.fields.get(position).map(|(range, _)| &self.text[range.clone()])
    }

    pub fn texts(&self) -> impl Iterator<Item = &str> {
        self.fields().map(|(text, _)| text)
    }

    /// Each with whether it was quoted.
    pub fn fields(&self) -> impl Iterator<Item = (&str, bool)> {
        self.fields.iter().map(|(range, is_quoted)| (&self.text[range.clone()], *is_quoted))
    }

    /// Whether a quote that stands alone has joined lines that could each be a row, up to another such or an inch mark.
    pub fn may_have_ditto_marks(&self, delimiter: char) -> bool {
        let ends_field = |it: char| it == delimiter || it == '\r' || it == '\n';
        let joins_lines = |text: &str| {
            text.starts_with(ends_field)
                && text.ends_with(|it: char| ends_field(it) || it.is_numeric())
                && text.contains(['\r', '\n'])
        };
        if !self.fields().any(|(text, is_quoted)| {
            is_quoted && joins_lines(text.trim_matches(|it| it == ' ' && it != delimiter))
        }) {
            return false;
        }
        let fields = self
            .fields()
            .map(|(text, is_quoted)| if is_quoted { format!("\"{text}\"") } else { text.into() });
        let written = Vec::from_iter(fields).join(&delimiter.to_string());
        let mut lines = written.split(['\r', '\n']).filter(|line| !line.trim().is_empty());
        lines.all(|line| line.split(delimiter).count() >= self.width())
    }

    /// A line of nothing but delimiters and spaces.
    pub fn is_empty(&self) -> bool {
        self.excess == 0 && self.fields().all(|(text, is_quoted)| !is_quoted && text.trim().is_empty())
    }
}

impl Records {
    pub fn open(file: &dyn Readable, dialect: Dialect) -> Result<Records> {
        let parser = csv_core::ReaderBuilder::new()
            .delimiter(dialect.delimiter)
            .quoting(dialect.quote.is_some())
            .quote(dialect.quote.unwrap_or(b'"'))
            .escape(dialect.escape)
            .build();
        let input = text::open(file, dialect.encoding)?;
        let (parsed, written) = (vec![0; 1024], Vec::new());
        let mut records = Records {
            input,
            gate: file.long_row_gate(),
            dialect,
            parser,
            line: 1,
            ends_in_return: None,
            parsed,
            written,
        };
        while records.line <= dialect.skipped_lines
            && let Some(byte) = records.peek()?
        {
            records.input.consume(1);
            if is_line_end(byte) {
                records.end_line(byte)?;
            }
        }
        Ok(records)
    }

    /// False at the end of the file.
    pub fn read(&mut self, record: &mut Record) -> Result<bool> {
        let Some(first) = self.peek()? else { return Ok(false) };
        record.line = self.line;
        record.text.clear();
        record.fields.clear();
        record.excess = 0;
        self.parse(first, record).with_context(|| format!("line {}", record.line))?;
        Ok(true)
    }

    fn parse(&mut self, first: u8, record: &mut Record) -> Result<()> {
        if is_line_end(first) {
            self.input.consume(1);
            record.fields.push((0..0, false));
            return self.end_line(first);
        }
        let mut len = 0;
        loop {
            while self.dialect.is_spaced && !record.fields.is_empty() && self.peek()? == Some(b' ') {
                self.input.consume(1);
            }
            let is_quoted = self.dialect.quote.is_some() && self.peek()? == self.dialect.quote;
            let (end, terminator) = self.parse_field(len, is_quoted)?;
            if record.fields.len() <= COLUMNS_MAX {
                record.fields.push((len..end, is_quoted));
                self.parsed[end] = b',';
                len = end + 1;
            } else {
                record.excess += 1;
                ensure!(record.excess < text::ROW_BYTES_MAX, "the row is longer than 64 MiB");
            }
            if terminator != Some(self.dialect.delimiter) {
                record.text.push_str(text::checked(&self.parsed[..len], self.dialect.encoding)?);
                // The decoder puts this in the place of half a character.
                ensure!(
                    terminator.is_some() || is_quoted || !record.text.ends_with("\u{fffd},"),
                    "it ends inside a character, so the file may be cut short"
                );
                return terminator.map_or(Ok(()), |byte| self.end_line(byte));
            }
        }
    }

    /// Adds it to the first `len` bytes of `parsed`. Returns where it ends there, and the byte that ended it, if any.
    fn parse_field(&mut self, mut len: usize, is_quoted: bool) -> Result<(usize, Option<u8>)> {
        self.written.clear();
        let terminator = loop {
            if len + 1 >= self.parsed.len() {
                ensure!(len < text::ROW_BYTES_MAX, "the row is longer than 64 MiB: is a quote not closed?");
                if len >= text::LONG_ROW_BYTES {
                    (self.gate)(2 * len)?;
                }
                self.parsed.resize(2 * self.parsed.len() + 1, 0);
            }
            let (input, room) = (self.input.fill_buf()?, self.parsed.len() - 1);
            let (result, read, made) = self.parser.read_field(input, &mut self.parsed[len..room]);
            let last = input[..read].last().copied();
            if is_quoted {
                self.written.extend_from_slice(&input[..read]);
            }
            self.input.consume(read);
            len += made;
            if matches!(result, ReadFieldResult::Field { .. } | ReadFieldResult::End) {
                break last;
            }
        };
        if is_quoted {
            let written = &self.written[..self.written.len() - usize::from(terminator.is_some())];
            check_quoted(written, self.dialect.escape)?;
            let line_end = if self.ends_in_return == Some(true) { b'\r' } else { b'\n' };
            self.line += written.iter().filter(|byte| **byte == line_end).count() as u64;
        }
        Ok((len, terminator))
    }

    /// After its first `byte`.
    fn end_line(&mut self, byte: u8) -> Result<()> {
        let has_both = byte == b'\r' && self.peek()? == Some(b'\n');
        self.input.consume(usize::from(has_both));
        let is_return = byte == b'\r' && !has_both;
        ensure!(
            *self.ends_in_return.get_or_insert(is_return) == is_return,
            "it has a line break of another kind than the first line's: if that is part of a value, quote the value"
        );
        self.line += 1;
        Ok(())
    }

    fn peek(&mut self) -> Result<Option<u8>> {
        Ok(self.input.fill_buf()?.first().copied())
    }
}

fn is_line_end(byte: u8) -> bool {
    matches!(byte, b'\r' | b'\n')
}

/// Fails unless the parser has dropped nothing but the field's quoting.
fn check_quoted(written: &[u8], escape: Option<u8>) -> Result<()> {
    const ADVICE: &str = "if a quote inside quotes is written \\\", give --escape '\\'; if quotes enclose nothing in \
                          this file, give --quote none";
    let (quote, mut rest) = (written[0], &written[1..]);
    while let Some(at) = rest.iter().position(|&byte| byte == quote || Some(byte) == escape) {
        rest = match rest[at..] {
            [last] if last == quote => return Ok(()),
            [_] => break,
            [first, second, ..] if second == quote || second == first => &rest[at + 2..],
            [first, ..] if first == quote => {
                bail!("a quoted field goes on after its closing quote: {ADVICE}")
            }
            _ => {
                bail!("the character of --escape stands before neither a quote nor itself, and would be lost")
            }
        };
    }
    bail!("a quote is never closed, so the file may be cut short: {ADVICE}")
}
