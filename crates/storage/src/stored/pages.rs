//! The pages of one row group that one reader has fetched, and the columns that it decodes from them.
//!
//! Invariant: every page here has passed its checksum.

use std::ops::Range;

use arrow::array::ArrayRef;
use berth_types::{ColumnType, Error, Result};
use smallvec::SmallVec;

use super::Segment;
use crate::decoded::{Decoded, in_table, is_presence};
use crate::segment::directory::Directory;
use crate::segment::parquet::decode::Piece;
use crate::segment::{Form, packed, parquet};
use crate::select::Rows;

/// To read and check this much that nobody wants costs about as much as one more system call.
const GAP_BYTES_MAX: u64 = 4 << 10;
/// A longer read would hold up others, and leave the disk's other channels idle.
const READ_BYTES_MAX: u64 = 1 << 20;

/// Runs of neighbouring pages, by their positions in the directory.
pub(crate) type Runs = SmallVec<[Range<usize>; 4]>;

#[derive(Default)]
pub(crate) struct Pages(SmallVec<[(Range<usize>, Vec<u8>); 2]>);

impl Pages {
    /// What to read before `rows` of these columns, or of their presence, can be decoded.
    pub fn lacking(
        &self,
        form: Form,
        directory: &Directory,
        columns: impl Iterator<Item = usize>,
        rows: &Rows,
    ) -> Runs {
        let mut pages = SmallVec::<[usize; 16]>::new();
        // A packed page has every column.
        let columns = columns.filter(|column| !is_known(directory, *column));
        for position in columns.take(if form == Form::Packed { 1 } else { usize::MAX }) {
            let column = in_table(position);
            let data = directory.data_pages(column, rows.span());
            let data =
                data.filter(|(_, own)| form == Form::Packed || rows.has_any_of(own)).map(|(page, _)| page);
            pages.extend(
                directory
                    .dictionary_page(column)
                    .filter(|_| !is_presence(position))
                    .into_iter()
                    .chain(data)
                    .filter(|page| self.find(directory, *page).is_none()),
            );
        }
        if pages.is_empty() {
            return Runs::new();
        }
        pages.sort_unstable();
        pages.dedup();
        let bytes = |pages: Range<usize>| Some(directory.bytes_of(pages)).map_or(0, |it| it.end - it.start);
        let mut runs = Runs::new();
        for page in pages {
            match runs.last_mut() {
                Some(last)
                    if bytes(last.end..page) <= GAP_BYTES_MAX
                        && bytes(last.start..page + 1) <= READ_BYTES_MAX =>
                {
                    last.end = page + 1
                }
                _ => runs.push(page..page + 1),
            }
        }
        runs
    }

    /// `bytes` are what the disk gave for `run`.
    pub fn add(
        &mut self,
        segment: &Segment,
        directory: &Directory,
        run: Range<usize>,
        bytes: Vec<u8>,
    ) -> Result<()> {
        let start = directory.bytes_of(run.clone()).start;
        let mut pages = run.clone().map(|page| directory.extent(page));
        if let Some(damaged) = pages.find(|page| !page.matches_in(&bytes, start)) {
            return Err(segment.damage(damaged.range(), "a checksum does not match"));
        }
        self.0.push((run, bytes));
        Ok(())
    }

    /// At least `rows` of a column. It may give other rows around them too, and any values in between.
    pub fn decode(
        &self,
        segment: &Segment,
        directory: &Directory,
        column: usize,
        rows: &Rows,
    ) -> Result<Decoded> {
        if is_known(directory, column) {
            return Ok(Decoded::presence(None, rows.span()));
        }
        let (is_presence, column) = (is_presence(column), in_table(column));
        let (kind, chunk) = (segment.shape.kinds[column], &directory.chunks[column]);
        let pages = directory.data_pages(column, rows.span());
        let whole =
            || pages.clone().map(|(_, own)| own).reduce(|all, next| all.start..next.end).unwrap_or(0..0);
        let get = |page| self.find(directory, page).expect("a page is fetched before it is decoded");
        let decoded = match segment.form {
            Form::Packed => {
                let pages = pages.map(|(page, own)| (get(page), own));
                match is_presence {
                    true => packed::presence(pages, column, rows.span()),
                    false => packed::decode(pages, (column, kind), &chunk.zone, rows.span()),
                }
            }
            Form::Parquet => {
                let dictionary =
                    directory.dictionary_page(column).into_iter().map(|page| Piece::Pages(get(page)));
                let data = pages.clone().map(|(page, own)| match rows.has_any_of(&own) {
                    true => Piece::Pages(get(page)),
                    false => Piece::Skipped(own.len()),
                });
                match is_presence {
                    true => parquet::decode::presence(data, chunk, whole()),
                    false => parquet::decode::decode(dictionary.chain(data), kind, chunk, whole()),
                }
            }
            Form::FirstPacked => {
                let mut bytes = get(chunk.pages.start as usize);
                Some(Decoded::of(kind, &berth_packing::read(&mut bytes, kind.arrow(), whole().len())?))
            }
        };
        decoded.ok_or_else(|| Error::internal("a column is not encoded as this build would have"))
    }

    /// The text that [`Pages::decode`] will make. Only a Parquet file can have much.
    pub fn text_bytes(&self, segment: &Segment, directory: &Directory, column: usize, rows: &Rows) -> usize {
        if is_presence(column)
            || segment.form != Form::Parquet
            || segment.shape.kinds[column] != ColumnType::Text
        {
            return 0;
        }
        let data = directory.data_pages(column, rows.span()).filter(|(_, own)| rows.has_any_of(own));
        let pages = directory.dictionary_page(column).into_iter().chain(data.map(|(page, _)| page));
        let pages = pages.filter_map(|page| self.find(directory, page));
        pages.map(parquet::decode::uncompressed_bytes).sum::<u64>() as usize
    }

    pub fn decode_to_arrow(
        &self,
        segment: &Segment,
        directory: &Directory,
        column: usize,
        rows: &Rows,
    ) -> Result<ArrayRef> {
        Ok(self.decode(segment, directory, column, rows)?.into_arrow(segment.shape.kinds[column], rows))
    }

    /// Of Parquet: what they take as they are and decoded, together.
    pub fn bytes_while_decoded(&self) -> u64 {
        self.0.iter().map(|(_, run)| run.len() as u64 + parquet::decode::uncompressed_bytes(run)).sum()
    }

    /// For other reads.
    pub fn into_buffers(self) -> impl Iterator<Item = Vec<u8>> {
        self.0.into_iter().map(|(_, bytes)| bytes)
    }

    #[inline]
    fn find(&self, directory: &Directory, page: usize) -> Option<&[u8]> {
        let (run, bytes) = self.0.iter().find(|(run, _)| run.contains(&page))?;
        let (start, own) = (directory.bytes_of(run.clone()).start, directory.bytes_of(page..page + 1));
        Some(&bytes[(own.start - start) as usize..(own.end - start) as usize])
    }
}

/// Whether it is the presence of a column that has no NULL, and so needs no page.
fn is_known(directory: &Directory, position: usize) -> bool {
    is_presence(position) && !directory.chunks[in_table(position)].may_have_nulls
}
