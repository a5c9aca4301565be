//! A worker's reading of its pieces of files.

mod bounds;
mod chunks;
mod deletes;
mod output;
mod parquet;
mod prefixes;
mod text;

use std::borrow::Cow;

use arrow::array::RecordBatch;
use berth_types::{DealtFiles, Error, FileFormat, FileScan, Result};

use self::output::Output;
pub use self::parquet::{footer_bytes, footer_of};
pub use self::text::check_text;
use crate::formats::folders;
use crate::reading::{Piece, Reading};
use crate::threads::Io;

const BATCH_ROWS_MAX: usize = 8192;
const BATCH_BYTES: usize = 2 << 20;
/// Small files in S3 take a round trip each, and little else.
const OPENED_AT_ONCE: usize = 16;

/// Where a scan's rows go. An error of its ends the scan.
pub trait Consumer {
    fn take(&mut self, rows: RecordBatch) -> Result<()>;
    /// The scan is about to hold so much memory in all.
    fn hold(&mut self, bytes: usize) -> Result<()>;
    /// The same as it begins a file, when it holds nothing else and so may wait.
    fn hold_footer(&mut self, bytes: usize) -> Result<()> {
        self.hold(bytes)
    }
}

/// Reads all of `files`, in their order.
pub fn scan(io: &Io, scan: &FileScan, files: &DealtFiles, consumer: &mut dyn Consumer) -> Result<()> {
    let reading: Reading = postcard::from_bytes(&files.reading).map_err(Error::internal)?;
    let (reach, options, names) = (io.reach(&reading.place), reading.parsed_options()?, reading.names());
    let mut pieces = Vec::new();
    for share in files.partitions.values() {
        pieces.extend(postcard::from_bytes::<Vec<Piece>>(&share.pieces).map_err(Error::internal)?);
    }
    pieces.dedup_by(|next, piece| {
        let goes_on = piece.file == next.file && piece.bytes.end == next.bytes.start;
        piece.bytes.end = if goes_on { next.bytes.end } else { piece.bytes.end };
        goes_on
    });
    for pieces in pieces.chunks(OPENED_AT_ONCE) {
        let opened =
            reach.open_all(pieces.iter().map(|piece| piece.file.clone()), !reading.format.is_text())?;
        for (piece, file) in pieces.iter().zip(opened) {
            let deleted = deletes::deleted_rows(&reach, &reading, piece, consumer)?;
            let names = match reading.format {
                FileFormat::Parquet | FileFormat::Json if !reading.is_query() => {
                    folders::columns_for(&piece.file.address, &names, &options)
                }
                _ => Cow::Borrowed(&names),
            };
            let mut output = Output::new((&reading, &names, &options), scan, piece, consumer);
            let outcome = match reading.format {
                FileFormat::Parquet | FileFormat::Iceberg => {
                    parquet::read(&file, (piece, &deleted), &options, &mut output)
                }
                FileFormat::Csv => text::read_csv(&file, &options, &mut output),
                FileFormat::Json => text::read_json(&file, &options, &mut output),
            };
            outcome.map_err(|error| file.blame(error))?;
        }
    }
    Ok(())
}
