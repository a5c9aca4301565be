//! Reads PostgreSQL's CSV and text formats. CSV libraries do not tell `""` from an empty field, which is NULL.

use arrow::array::{BooleanArray, BooleanBuilder, RecordBatch};
use berth_sql::literals::excerpt;
use berth_sql::storing::{TextColumn, null_refused, text_column};
use berth_sql::values::{Form, pg_type, reading_bytes, utf8};
use berth_types::{Error, Result};
use pgwire::api::Type;

use super::{
    BATCH_BYTES, BATCH_ROWS, Decoder, Dialect, END_MARKER, ESCAPES, Header, Quoting, Target, malformed,
};

const RECORD_BYTES_MAX: usize = 64 << 20;
/// As it came, without its escapes, and in a batch.
const COPIES_OF_A_RECORD: usize = 3;
/// A batch is charged each time it has grown by this much.
const CHARGE_STEP_BYTES: usize = 64 << 10;

pub struct Delimited {
    target: Target,
    dialect: Dialect,
    input: Vec<u8>,
    /// Where the next record starts in `input`, and the line that this is.
    start: usize,
    line: u64,
    /// How far the search for that record's end has come, so that a long one is searched only once.
    searched: usize,
    in_quotes: bool,
    /// The last byte of a line, as the first line has it. A carriage return may come before a line feed.
    line_end: Option<u8>,
    /// No more input comes.
    ended: bool,
    saw_end_marker: bool,
    columns: Vec<Box<dyn TextColumn>>,
    /// For each column, its type if it is stored in one spelling, which may be far longer than the input's.
    respelt: Vec<Option<Type>>,
    /// For each column, if the dialect has filled values.
    are_sent: Vec<BooleanBuilder>,
    /// Where each row of the batch begins.
    lines: Vec<u64>,
    batch_bytes: usize,
    /// The last field that had quotes or backslashes, without them.
    unescaped: Vec<u8>,
}

impl Decoder for Delimited {
    fn push(&mut self, bytes: &[u8]) {
        self.input.drain(..self.start);
        self.searched -= self.start;
        self.start = 0;
        self.input.extend_from_slice(bytes);
    }

    fn end(&mut self) {
        self.ended = true;
    }

    fn next_batch(&mut self) -> Result<Option<RecordBatch>> {
        while self.lines.is_empty() || self.lines.len() < BATCH_ROWS && self.batch_bytes < BATCH_BYTES {
            let Some(end) = self.record_end()? else {
                if self.ended && !self.lines.is_empty() {
                    break;
                }
                return Ok(None);
            };
            let input = std::mem::take(&mut self.input);
            let record = &input[self.start..end];
            self.read(record)?;
            let line_end = self.line_end.unwrap_or(b'\n');
            self.line += record.iter().filter(|byte| **byte == line_end).count() as u64;
            (self.input, self.start, self.searched) = (input, end, end);
        }
        self.batch_bytes = 0;
        let lines = std::mem::take(&mut self.lines);
        self.target
            .batch(self.columns.iter_mut().map(|column| column.finish()).collect(), |row| {
                format!("line {}", lines[row])
            })
            .map(Some)
    }

    fn are_sent(&mut self) -> Vec<BooleanArray> {
        self.are_sent.iter_mut().map(BooleanBuilder::finish).collect()
    }
}

impl Delimited {
    pub fn new(target: Target, dialect: Dialect) -> Delimited {
        Delimited {
            columns: target.columns().map(|column| text_column(column, &target.zone)).collect(),
            respelt: target
                .columns()
                .map(|column| column.textual.map(|kind| pg_type(&kind.arrow())))
                .collect(),
            are_sent: target
                .columns()
                .filter(|_| dialect.filled.is_some())
                .map(|_| BooleanBuilder::new())
                .collect(),
            target,
            dialect,
            input: Vec::new(),
            start: 0,
            line: 1,
            searched: 0,
            in_quotes: false,
            line_end: None,
            ended: false,
            saw_end_marker: false,
            lines: Vec::new(),
            batch_bytes: 0,
            unescaped: Vec::new(),
        }
    }

    fn error(&self, error: Error) -> Error {
        self.target.error_at(format_args!("line {}", self.line), error)
    }

    /// Just past the next whole record.
    fn record_end(&mut self) -> Result<Option<usize>> {
        while let Some(&byte) = self.input.get(self.searched) {
            let escapes = match self.dialect.quoting {
                Some(Quoting { quote, escape }) => self.in_quotes && byte == escape && escape != quote,
                None => byte == b'\\',
            };
            let may_end_line = matches!(byte, b'\n' | b'\r') && !self.in_quotes;
            if self.searched + 1 == self.input.len()
                && (escapes || may_end_line && byte == b'\r' && !self.ended)
            {
                break;
            }
            self.searched += 1 + usize::from(escapes);
            if self.dialect.quoting.is_some_and(|quoting| byte == quoting.quote) {
                self.in_quotes = !self.in_quotes;
            } else if may_end_line && (byte == b'\n' || self.input.get(self.searched) != Some(&b'\n')) {
                if *self.line_end.get_or_insert(byte) != byte {
                    let name = if byte == b'\n' { "line feed" } else { "carriage return" };
                    let message = format!(
                        "the first line does not end in a {name}, so this one must be quoted or escaped"
                    );
                    return Err(self.error(malformed(message)));
                }
                return Ok(Some(self.searched));
            }
        }
        if self.searched - self.start > RECORD_BYTES_MAX {
            return Err(self.error(malformed("the row is longer than 64 MiB: is a quote not closed?")));
        }
        if self.ended && (self.in_quotes || self.searched < self.input.len()) {
            return Err(self.error(malformed("the input ends inside quotes or an escape: it was cut short")));
        }
        Ok((self.ended && self.start < self.input.len()).then_some(self.input.len()))
    }

    fn read(&mut self, record: &[u8]) -> Result<()> {
        // In CSV, the marker without a line end is a value.
        let may_be_marker = self.dialect.quoting.is_none() || record != END_MARKER;
        let record = without_line_end(&self.dialect, record);
        if self.saw_end_marker {
            // pg_restore sends two empty lines. In CSV they may be rows, after one that only looks like the marker.
            if record.is_empty() && self.dialect.quoting.is_none() {
                return Ok(());
            }
            return Err(self.error(malformed("there is data after the end marker \\.")));
        }
        if record == END_MARKER && may_be_marker {
            self.saw_end_marker = true;
            return Ok(());
        }
        let header = std::mem::replace(&mut self.dialect.header, Header::Absent);
        if header == Header::Skipped {
            return Ok(());
        }
        let mut rest = Some(record);
        let mut count = |bytes: usize, passing_bytes: usize| {
            let steps = self.batch_bytes / CHARGE_STEP_BYTES;
            self.batch_bytes += bytes;
            match (self.batch_bytes + passing_bytes) / CHARGE_STEP_BYTES > steps {
                true => self.target.peak.raise_to(self.batch_bytes + passing_bytes),
                false => Ok(()),
            }
        };
        count(record.len() + self.target.row_bytes(), (COPIES_OF_A_RECORD - 1) * record.len())?;
        let mut are_sent = self.are_sent.iter_mut().filter(|_| header == Header::Absent);
        for ((column, values), respelt) in self.target.columns().zip(&mut self.columns).zip(&self.respelt) {
            if let Some((mark, are_sent)) = self.dialect.filled.as_ref().zip(are_sent.next()) {
                let unmarked = rest.and_then(|it| it.strip_prefix(mark.as_bytes()));
                are_sent.append_value(unmarked.is_none());
                rest = unmarked.or(rest);
            }
            let pushed = field(&self.dialect, &mut rest, &mut self.unescaped).and_then(|value| match value {
                _ if header == Header::Checked && value == Some(&column.name) => Ok(()),
                _ if header == Header::Checked => {
                    Err(malformed(format!("the header says \"{}\"", excerpt(value.unwrap_or_default()))))
                }
                None if !column.nullable => Err(null_refused()),
                Some(text) if let Some(pg) = respelt => {
                    // Most of that is given back once the value has been read.
                    let bytes = reading_bytes(pg, text.as_bytes(), Form::Text);
                    count(bytes / 3, bytes - bytes / 3).and_then(|()| values.push(value))
                }
                value => values.push(value),
            });
            let line = self.line;
            pushed.map_err(|error| {
                self.target.error_at(format_args!("line {line}, column {}", column.name), error)
            })?;
        }
        if rest.is_some() {
            return Err(self.error(malformed(format!("there are more than {} fields", self.columns.len()))));
        }
        self.lines.extend((header == Header::Absent).then_some(self.line));
        Ok(())
    }
}

/// In the text format, a line break after a backslash belongs to the value.
fn without_line_end<'a>(dialect: &Dialect, record: &'a [u8]) -> &'a [u8] {
    let unescaped = |line: &&[u8]| {
        dialect.quoting.is_some() || line.iter().rev().take_while(|b| **b == b'\\').count() % 2 == 0
    };
    let line = record.strip_suffix(b"\n").filter(unescaped).unwrap_or(record);
    line.strip_suffix(b"\r").filter(unescaped).unwrap_or(line)
}

/// Takes the next field from `rest`, which is None after the last one.
fn field<'a: 'b, 'b>(
    dialect: &Dialect,
    rest: &mut Option<&'a [u8]>,
    unescaped: &'b mut Vec<u8>,
) -> Result<Option<&'b str>> {
    let bytes = rest.ok_or_else(|| malformed("the field is missing"))?;
    let special = dialect.quoting.map_or(b'\\', |quoting| quoting.quote);
    let plain =
        bytes.iter().position(|byte| *byte == dialect.delimiter || *byte == special).unwrap_or(bytes.len());
    let (len, value) = if bytes.get(plain) == Some(&special) {
        unescaped.clear();
        let len = match dialect.quoting {
            Some(quoting) => unquote(bytes, dialect.delimiter, quoting, unescaped),
            None => unescape(bytes, dialect.delimiter, unescaped)?,
        };
        (len, &unescaped[..])
    } else {
        (plain, &bytes[..plain])
    };
    *rest = bytes.get(len + 1..);
    if bytes[..len] == *dialect.null.as_bytes() { Ok(None) } else { utf8(value).map(Some) }
}

/// Returns the length of the field as written.
fn unquote(bytes: &[u8], delimiter: u8, Quoting { quote, escape }: Quoting, out: &mut Vec<u8>) -> usize {
    let (mut at, mut in_quotes) = (0, false);
    loop {
        match bytes[at..] {
            [] => return at,
            [byte, ..] if byte == delimiter && !in_quotes => return at,
            [byte, next, ..] if in_quotes && byte == escape && (next == quote || next == escape) => {
                out.push(next);
                at += 1;
            }
            [byte, ..] if byte == quote => in_quotes = !in_quotes,
            [byte, ..] => out.push(byte),
        }
        at += 1;
    }
}

/// Returns the length of the field as written.
fn unescape(bytes: &[u8], delimiter: u8, out: &mut Vec<u8>) -> Result<usize> {
    let number = |from: usize, radix: u32, most: usize| {
        let digits = bytes[from..].iter().take(most).map_while(|byte| char::from(*byte).to_digit(radix));
        digits.fold((0u8, from), |(sum, end), digit| ((u32::from(sum) * radix + digit) as u8, end + 1))
    };
    let mut at = 0;
    loop {
        let (byte, end) = match bytes[at..] {
            [] => return Ok(at),
            [byte, ..] if byte == delimiter => return Ok(at),
            [b'\\', b'.', ..] if delimiter != b'.' => {
                return Err(malformed("the end marker \\. must be alone on its line"));
            }
            [b'\\', b'0'..=b'7', ..] => number(at + 1, 8, 3),
            [b'\\', b'x', digit, ..] if digit.is_ascii_hexdigit() => number(at + 2, 16, 2),
            [b'\\', letter, ..] => {
                let control = ESCAPES.iter().find(|(_, written)| *written == letter);
                (control.map_or(letter, |(byte, _)| *byte), at + 2)
            }
            [byte, ..] => (byte, at + 1),
        };
        out.push(byte);
        at = end;
    }
}
