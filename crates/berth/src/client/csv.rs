//! Loading a CSV file. The coordinator parses it, so that a file means the same here as under COPY.

use std::path::Path;

use anyhow::{Result, ensure};
use futures::TryStreamExt;
use indicatif::ProgressBar;
use tokio_util::io::ReaderStream;

use super::{Destination, Session, quote_identifier, quote_literal};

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

/// A header may name the table's columns in any order.
pub async fn copy(
    session: &Session,
    destination: Destination<'_>,
    path: &Path,
    options: &Options,
    progress: &ProgressBar,
) -> Result<u64> {
    ensure!(options.delimiter.is_ascii(), "the delimiter must be an ASCII character");
    let description = session.describe(&format!("SELECT * FROM {}", destination.table)).await?;
    let columns: Vec<_> =
        description.columns().iter().map(|column| column.name()).chain(destination.operation).collect();
    let mut first_line = csv::ReaderBuilder::new().delimiter(options.delimiter as u8).from_path(path)?;
    let fields: Vec<_> = first_line.byte_headers()?.iter().map(String::from_utf8_lossy).collect();
    let column = |field: &str| {
        let exact = columns.iter().find(|&&column| column == field);
        exact.or_else(|| columns.iter().find(|column| column.eq_ignore_ascii_case(field.trim()))).copied()
    };
    let known = fields.iter().filter_map(|field| column(field)).count();
    let has_header = options.header.unwrap_or(2 * known > fields.len());
    let named: Vec<_> = fields.iter().map(|field| quote_identifier(column(field).unwrap_or(field))).collect();
    let list = if has_header && known > 0 { format!(" ({})", named.join(", ")) } else { String::new() };
    let format = format!(
        "FORMAT csv, HEADER {has_header}, DELIMITER {}, NULL {}",
        quote_literal(&options.delimiter.to_string()),
        quote_literal(&options.null)
    );
    let statement = destination.statement(&list, &format);
    let chunks = ReaderStream::with_capacity(tokio::fs::File::open(path).await?, CHUNK_BYTES);
    session.copy_in(&statement, chunks.inspect_ok(|chunk| progress.inc(chunk.len() as u64)).err_into()).await
}
