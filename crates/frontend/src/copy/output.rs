//! Rows in PostgreSQL's CSV and text formats.

use arrow::datatypes::Schema;

use super::{Dialect, Header, Quoting};
use crate::values::Encoder;

/// Bytes that the text format writes as a backslash and a letter.
pub const ESCAPES: [(u8, u8); 6] =
    [(8, b'b'), (12, b'f'), (b'\n', b'n'), (b'\r', b'r'), (b'\t', b't'), (11, b'v')];

pub struct Output {
    dialect: Dialect,
    value: Vec<u8>,
}

impl Output {
    pub fn new(dialect: Dialect) -> Output {
        Output { dialect, value: Vec::new() }
    }

    pub fn has_header(&self) -> bool {
        self.dialect.header != Header::Absent
    }

    pub fn header(&mut self, schema: &Schema, out: &mut Vec<u8>) {
        for (index, field) in schema.fields().iter().enumerate() {
            out.extend((index > 0).then_some(self.dialect.delimiter));
            self.escape(field.name().as_bytes(), out);
        }
        out.push(b'\n');
    }

    pub fn row(&mut self, columns: &[Encoder], row: usize, out: &mut Vec<u8>) {
        for (index, column) in columns.iter().enumerate() {
            out.extend((index > 0).then_some(self.dialect.delimiter));
            if column.is_null(row) {
                out.extend(self.dialect.null.as_bytes());
            } else {
                self.value.clear();
                column.write(row, &mut self.value);
                self.escape(&self.value, out);
            }
        }
        out.push(b'\n');
    }

    fn escape(&self, value: &[u8], out: &mut Vec<u8>) {
        let delimiter = self.dialect.delimiter;
        let Some(Quoting { quote, escape }) = self.dialect.quoting else {
            for &byte in value {
                match ESCAPES.iter().find(|(control, _)| *control == byte) {
                    Some((_, letter)) => out.extend([b'\\', *letter]),
                    None if byte == b'\\' || byte == delimiter => out.extend([b'\\', byte]),
                    None => out.push(byte),
                }
            }
            return;
        };
        let ambiguous = value == self.dialect.null.as_bytes() || value == b"\\.";
        if !ambiguous && !value.iter().any(|byte| [delimiter, quote, b'\n', b'\r'].contains(byte)) {
            return out.extend(value);
        }
        out.push(quote);
        for &byte in value {
            out.extend((byte == quote || byte == escape).then_some(escape));
            out.push(byte);
        }
        out.push(quote);
    }
}
