//! A row that is longer than a row group should be. It has one to itself, which is copied as it is, and never decoded.

use std::io::Write;
use std::ops::Range;

use berth_types::{Error, Result};
use parquet::file::metadata::{ColumnChunkMetaData, ParquetMetaDataReader, RowGroupMetaData};

use super::File;
use crate::segment::directory::Directory;
use crate::segment::summary::PARQUET_MAGIC;
use crate::segment::{GROUP_BYTES_MAX, Outline, Shape};

const PIECE_BYTES: u64 = 4 << 20;

pub(crate) struct OverlongRow {
    pub group: usize,
    described: RowGroupMetaData,
}

impl OverlongRow {
    /// Those of the segment that ends with `footer`.
    pub fn all(footer: &[u8]) -> Result<Vec<OverlongRow>> {
        let footer = &footer[..footer.len() - size_of::<u32>() - PARQUET_MAGIC.len()];
        let footer = ParquetMetaDataReader::decode_metadata(footer).map_err(Error::internal)?;
        let groups = footer.row_groups().iter().enumerate();
        let overlong =
            groups.filter(|(_, it)| it.num_rows() == 1 && it.total_byte_size() as u64 > GROUP_BYTES_MAX);
        Ok(overlong.map(|(group, described)| OverlongRow { group, described: described.clone() }).collect())
    }

    /// Writes a segment of this row alone. `read` gives a range of the one that it is in, and `damage` the error for a bad one.
    pub fn copy<W: Write>(
        self,
        shape: &Shape,
        directory: &Directory,
        read: impl Fn(Range<u64>) -> Result<Vec<u8>>,
        damage: impl Fn(Range<u64>) -> Error,
        out: W,
    ) -> Result<(W, Outline)> {
        let mut file = File::new(out);
        file.put(PARQUET_MAGIC)?;
        let start = file.length();
        for extent in (0..directory.pages.len()).map(|page| directory.extent(page)) {
            let (range, mut checksum) = (extent.range(), crc32fast::Hasher::new());
            for from in range.clone().step_by(PIECE_BYTES as usize) {
                let piece = read(from..range.end.min(from + PIECE_BYTES))?;
                checksum.update(&piece);
                file.put(&piece)?;
            }
            if checksum.finalize() != extent.checksum {
                return Err(damage(range));
            }
        }
        let moved = |offset: i64| offset - directory.start as i64 + start as i64;
        let chunk = |chunk: &ColumnChunkMetaData| {
            let builder = chunk.clone().into_builder().set_data_page_offset(moved(chunk.data_page_offset()));
            builder.set_dictionary_page_offset(chunk.dictionary_page_offset().map(moved)).build()
        };
        let chunks = self.described.columns().iter().map(chunk).collect::<Result<_, _>>();
        // Its pages hold its values as they are, and hardly more.
        let bytes = self.described.total_byte_size();
        let described = RowGroupMetaData::builder(self.described.schema_descr_ptr())
            .set_num_rows(1)
            .set_total_byte_size(bytes)
            .set_column_metadata(chunks.map_err(Error::internal)?);
        file.groups
            .push((described.build().map_err(Error::internal)?, Directory { start, ..directory.clone() }));
        file.finish(shape, bytes as u64, None)
    }
}
