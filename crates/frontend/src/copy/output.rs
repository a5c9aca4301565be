//! Writes rows in PostgreSQL's CSV and text formats.

use arrow::datatypes::Schema;
use berth_sql::values::Encoder;

use super::{Dialect, END_MARKER, ESCAPES, Header, Quoting};

#[derive(Clone)]
pub struct DelimitedWriter {
    dialect: Dialect,
    buffer: Vec<u8>,
}

impl DelimitedWriter {
    pub fn new(dialect: Dialect) -> DelimitedWriter {
        DelimitedWriter { dialect, buffer: Vec::new() }
    }

    pub fn has_header(&self) -> bool {
        self.dialect.header != Header::Absent
    }

    pub fn header(&mut self, schema: &Schema, out: &mut Vec<u8>) {
        for (index, field) in schema.fields().iter().enumerate() {
            out.extend((index > 0).then_some(self.dialect.delimiter));
            escape(&self.dialect, field.name().as_bytes(), out);
        }
        out.push(b'\n');
    }

    pub fn row(&mut self, columns: &[Encoder], row: usize, out: &mut Vec<u8>) {
        for (index, column) in columns.iter().enumerate() {
            out.extend((index > 0).then_some(self.dialect.delimiter));
            match column.value(row, &mut self.buffer) {
                Some(value) => escape(&self.dialect, value, out),
                None => out.extend(self.dialect.null.as_bytes()),
            }
        }
        out.push(b'\n');
    }
}

fn escape(dialect: &Dialect, value: &[u8], out: &mut Vec<u8>) {
    match dialect.quoting {
        Some(quoting) => with_quotes(dialect, quoting, value, out),
        None => with_backslashes(dialect.delimiter, value, out),
    }
}

fn with_backslashes(delimiter: u8, value: &[u8], out: &mut Vec<u8>) {
    for &byte in value {
        match ESCAPES.iter().find(|(control, _)| *control == byte) {
            Some((_, letter)) => out.extend([b'\\', *letter]),
            None if byte == b'\\' || byte == delimiter => out.extend([b'\\', byte]),
            // psql would skip to the end of its buffer, where it might find an end mark, and run the next rows as SQL.
            None if byte == 0 => out.extend(br"\000"),
            None => out.push(byte),
        }
    }
}

fn with_quotes(dialect: &Dialect, Quoting { quote, escape }: Quoting, value: &[u8], out: &mut Vec<u8>) {
    let ambiguous = value == dialect.null.as_bytes() || value == END_MARKER;
    // Without branches, so that it looks at many bytes at once.
    let is_special =
        |byte: u8| (byte == dialect.delimiter) | (byte == quote) | (byte == b'\n') | (byte == b'\r');
    if !ambiguous && !value.iter().fold(false, |found, byte| found | is_special(*byte)) {
        return out.extend(value);
    }
    out.push(quote);
    for &byte in value {
        out.extend((byte == quote || byte == escape).then_some(escape));
        out.push(byte);
    }
    out.push(quote);
}
