//! Writes rows in PostgreSQL's CSV and text formats.

use arrow::datatypes::Schema;
use berth_sql::values::Encoder;

use super::{Dialect, END_MARKER, ESCAPES, Header, Quoting};

#[derive(Clone)]
pub struct DelimitedWriter {
    dialect: Dialect,
    buffer: Vec<u8>,
    is_for_script: bool,
}

impl DelimitedWriter {
    pub fn new(dialect: Dialect) -> DelimitedWriter {
        DelimitedWriter { dialect, buffer: Vec::new(), is_for_script: false }
    }

    /// For a dump. If its COPY fails, psql runs the rows as SQL. So each that could be SQL is made to start with an
    /// escape, which psql takes for an unknown command, and drops with the rest of the line.
    pub fn for_script(dialect: Dialect) -> DelimitedWriter {
        DelimitedWriter { is_for_script: dialect.quoting.is_none(), ..DelimitedWriter::new(dialect) }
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
        let start = out.len();
        self.fields(columns, row, false, out);
        if self.is_for_script && !is_inert(&out[start..]) {
            out.truncate(start);
            self.fields(columns, row, true, out);
        }
        out.push(b'\n');
    }

    fn fields(&mut self, columns: &[Encoder], row: usize, mut escapes_first: bool, out: &mut Vec<u8>) {
        for (index, column) in columns.iter().enumerate() {
            out.extend((index > 0).then_some(self.dialect.delimiter));
            match column.value(row, &mut self.buffer) {
                Some(value @ [_, more @ ..]) if escapes_first => {
                    // All of the character, so that the dump is UTF-8.
                    let len = 1 + more.iter().take_while(|&byte| byte & 0xc0 == 0x80).count();
                    value[..len].iter().for_each(|byte| out.extend(format!("\\{byte:03o}").bytes()));
                    escape(&self.dialect, &value[len..], out);
                    escapes_first = false;
                }
                Some(value) => escape(&self.dialect, value, out),
                None => {
                    // `\N` is as unknown a command.
                    out.extend(self.dialect.null.as_bytes());
                    escapes_first = false;
                }
            }
        }
    }
}

/// Whether the line neither starts nor ends a statement, and has no quote, comment, command or variable of psql's.
fn is_inert(line: &[u8]) -> bool {
    let is_active = |(at, byte): (usize, &u8)| match byte {
        b':' => !line.get(at + 1).is_some_and(u8::is_ascii_digit),
        b'\\' => line.get(at + 1) != Some(&b'N'),
        _ => b";'\"$*".contains(byte),
    };
    line.first().is_none_or(u8::is_ascii_digit) && !line.iter().enumerate().any(is_active)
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
