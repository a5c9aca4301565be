//! Loading a CSV file. The coordinator parses it, so that a file means the same here as under COPY.

use std::fs::File;
use std::io::{Read, Seek};
use std::path::Path;

use anyhow::{Result, bail, ensure};
use futures::TryStreamExt;
use indicatif::ProgressBar;
use tokio_util::io::ReaderStream;

use super::sources::Source;
use super::{Destination, Session, column_list, quote_literal};

const CHUNK_BYTES: usize = 1 << 20;

#[derive(clap::Args)]
#[command(next_help_heading = "CSV")]
pub struct Options {
    /// Whether the first line names the columns [default: if most of its fields are columns of the table]
    #[arg(long, num_args = 0..=1, require_equals = true, default_missing_value = "true")]
    pub header: Option<bool>,
    #[arg(long, default_value_t = ',')]
    pub delimiter: char,
    /// The unquoted text that stands for NULL [default: nothing]
    #[arg(long, default_value = "", hide_default_value = true)]
    pub null: String,
}

/// What a file's first line is, given the columns of the table.
pub struct Header {
    pub is_present: bool,
    /// The column of each field. None if they go by position.
    pub names: Option<Vec<String>>,
}

impl Header {
    /// A header may name the table's columns in any order.
    pub fn of(path: &Path, options: &Options, columns: &[String]) -> Result<Header> {
        let fields = first_line(path, options)?;
        let column = |field: &String| {
            let exact = columns.iter().find(|&column| column == field);
            exact.or_else(|| columns.iter().find(|column| column.eq_ignore_ascii_case(field.trim())))
        };
        let known = Vec::from_iter(fields.iter().filter_map(column));
        let is_present = options.header.unwrap_or(!known.is_empty());
        if let (None, Some(name)) = (options.header, known.first()) {
            ensure!(
                2 * known.len() > fields.len(),
                "line 1 names the column {name}, but most of its fields name none: correct it, or give --header=false if it is a row"
            );
        }
        let names = fields.iter().map(|field| column(field).unwrap_or(field).clone());
        Ok(Header { is_present, names: (is_present && !known.is_empty()).then(|| names.collect()) })
    }
}

/// CSV files that follow one another. They may be the parts of one file, of which only one has the header.
#[derive(Default)]
pub struct Parts {
    by_position: Option<String>,
    in_another_order: Option<String>,
}

impl Parts {
    /// Without a header, a file of deletes begins with their `key`, and any other with the table's first `columns`.
    pub fn add(
        &mut self,
        file: &Source,
        header: &Header,
        columns: &[String],
        key: Option<&[String]>,
    ) -> Result<()> {
        let is_in_order =
            |names: &[String]| key.map_or(columns.starts_with(names), |key| names.starts_with(key));
        match &header.names {
            None if file.bytes > 0 => self.by_position = Some(file.name.clone()),
            Some(names) if !is_in_order(names) => self.in_another_order = Some(file.name.clone()),
            _ => {}
        }
        if let (Some(bare), Some(named)) = (&self.by_position, &self.in_another_order) {
            let order = if key.is_some() { "the primary key" } else { "the table" };
            bail!(
                "line 1 of {named} has the columns in another order than {order}, and {bare} does not name them: give each file a header"
            );
        }
        Ok(())
    }
}

/// From after its byte order mark, if it has one.
fn open(path: &Path) -> Result<File> {
    let (mut file, mut start) = (File::open(path)?, [0; 3]);
    if file.read_exact(&mut start).is_err() || start != *"\u{feff}".as_bytes() {
        file.rewind()?;
    }
    Ok(file)
}

/// What is wrong with a record's shape is left for the coordinator to say.
fn reader(path: &Path, options: &Options, has_header: bool) -> Result<csv::Reader<File>> {
    ensure!(options.delimiter.is_ascii(), "the delimiter must be an ASCII character");
    let mut builder = csv::ReaderBuilder::new();
    builder.delimiter(options.delimiter as u8).has_headers(has_header).flexible(true);
    Ok(builder.from_reader(open(path)?))
}

pub fn first_line(path: &Path, options: &Options) -> Result<Vec<String>> {
    let mut reader = reader(path, options, true)?;
    Ok(reader.byte_headers()?.iter().map(|field| String::from_utf8_lossy(field).into_owned()).collect())
}

/// Gives `see` each that is not NULL, with its line and its position there.
pub fn each_value(
    path: &Path,
    options: &Options,
    has_header: bool,
    mut see: impl FnMut(u64, usize, &str) -> Result<()>,
) -> Result<()> {
    let (mut reader, mut record, mut line) =
        (reader(path, options, has_header)?, csv::ByteRecord::new(), u64::from(has_header));
    while reader.read_byte_record(&mut record)? {
        // The reader counts only line feeds, and has not passed that of a CR LF when the next record begins.
        line = record.position().map_or(0, csv::Position::line).max(line + 1);
        for (position, field) in
            record.iter().enumerate().filter(|(_, field)| *field != options.null.as_bytes())
        {
            see(line, position, &String::from_utf8_lossy(field))?;
        }
    }
    Ok(())
}

pub async fn copy(
    session: &Session,
    destination: Destination<'_>,
    path: &Path,
    header: &Header,
    options: &Options,
    progress: &ProgressBar,
) -> Result<u64> {
    let mut first = [0];
    // The coordinator would take that line for the header, and the header for a row.
    let is_blank = open(path)?.read(&mut first)? == 1 && b"\r\n".contains(&first[0]);
    ensure!(!(header.is_present && is_blank), "line 1 is empty, where the header must be");
    let list = header.names.as_deref().map_or(String::new(), column_list);
    let format = format!(
        "FORMAT csv, HEADER {}, DELIMITER {}, NULL {}",
        header.is_present,
        quote_literal(&options.delimiter.to_string()),
        quote_literal(&options.null)
    );
    let statement = destination.statement(&list, &format);
    let chunks = ReaderStream::with_capacity(tokio::fs::File::from_std(open(path)?), CHUNK_BYTES);
    session.copy_in(&statement, chunks.inspect_ok(|chunk| progress.inc(chunk.len() as u64)).err_into()).await
}
