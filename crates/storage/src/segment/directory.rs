//! What a row group holds, and where: enough to skip it, or to read a few of its rows and nothing else.
//!
//! - A **page** is the least that is read: some rows of one column, or in a packed segment of all columns.
//!   Each has a checksum. A row group's pages lie side by side.
//! - A **chunk** is one column of the row group: its zone, and which pages hold it.
//! - A **fence** is the sort key of every so-manyth row, so that a range of keys gives rows before anything is read.
//!
//! ```text
//! fences     3       3       8       9               keys 8 to 8 lie in the second and third quarter
//! chunk 0  | page 0        | page 1        |
//! chunk 1  | 2: dictionary | 3     | 4     | 5     | 6     |
//! ```

use std::ops::Range;

use arrow::array::ArrayRef;
use berth_types::ColumnType;
use serde::{Deserialize, Serialize};

use super::codec::Codec;
use super::{Extent, Shape};
use crate::prefetch::prefetch;
use crate::zone::Zone;

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(crate) struct Directory {
    pub chunks: Box<[Chunk]>,
    pub pages: Box<[Page]>,
    pub fences: Fences,
    /// Of the first page, in the segment.
    pub start: u64,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Chunk {
    pub zone: Zone,
    pub pages: Range<u32>,
    pub may_have_nulls: bool,
    pub codec: Codec,
}

/// It begins where the page before it ends.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Page {
    /// From the start of the row group.
    pub end_byte: u32,
    /// Zero for a dictionary, which all the other pages of its chunk need.
    pub end_row: u32,
    #[serde(with = "postcard::fixint::le")]
    pub checksum: u32,
}

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(crate) struct Fences {
    stride_rows: u32,
    /// Of rows `stride_rows`, twice that, and so on.
    keys: Box<[i64]>,
}

impl Chunk {
    pub fn is_compressed(&self) -> bool {
        self.codec != Codec::None
    }
}

impl Directory {
    pub fn bytes_of(&self, pages: Range<usize>) -> Range<u64> {
        let start_of = |page: usize| page.checked_sub(1).map_or(0, |before| self.pages[before].end_byte);
        self.start + u64::from(start_of(pages.start))..self.start + u64::from(start_of(pages.end))
    }

    pub fn extent(&self, page: usize) -> Extent {
        let Range { start, end } = self.bytes_of(page..page + 1);
        Extent { start, length: (end - start) as u32, checksum: self.pages[page].checksum }
    }

    pub fn dictionary_page(&self, column: usize) -> Option<usize> {
        Some(self.chunks[column].pages.start as usize).filter(|first| self.pages[*first].end_row == 0)
    }

    /// The pages of a column that hold any of `rows`, each with all of its own rows.
    pub fn data_pages(
        &self,
        column: usize,
        rows: Range<usize>,
    ) -> impl Iterator<Item = (usize, Range<usize>)> + Clone {
        let Range { start, end } = self.chunks[column].pages;
        let pages = &self.pages[start as usize..end as usize];
        let first = pages.partition_point(|page| page.end_row as usize <= rows.start);
        let rows_of = move |at: usize| {
            at.checked_sub(1).map_or(0, |before| pages[before].end_row as usize)..pages[at].end_row as usize
        };
        (first..pages.len())
            .map(move |at| (start as usize + at, rows_of(at)))
            .take_while(move |(_, own)| own.start < rows.end)
    }

    /// What a miss looks at.
    pub fn prefetch(&self, columns: impl Iterator<Item = usize>) {
        prefetch(&*self.pages);
        prefetch(&*self.fences.keys);
        columns.filter_map(|column| self.chunks.get(column)).for_each(prefetch);
    }

    /// What it takes of the cache.
    pub fn memory_bytes(&self) -> usize {
        size_of::<Directory>()
            + size_of_val(&*self.chunks)
            + size_of_val(&*self.pages)
            + size_of_val(&*self.fences.keys)
    }
}

impl Fences {
    pub fn of(shape: &Shape, columns: &[ArrayRef], stride_rows: usize) -> Fences {
        let Some(&column) = shape.sort_by.first().filter(|column| Zone::ranks(shape.kinds[**column])) else {
            return Fences::default();
        };
        let (kind, values) = (shape.kinds[column], &columns[column]);
        // The zone of a NULL begins above every value, which is where NULLs are sorted.
        let key = |row| Fences::key(kind, Zone::of(kind, &values.slice(row, 1)).least);
        Fences {
            stride_rows: stride_rows as u32,
            keys: (stride_rows..values.len()).step_by(stride_rows).map(key).collect(),
        }
    }

    /// Of a row group's `rows`, a run outside which no key is in `wanted`.
    pub fn around(&self, kind: ColumnType, wanted: &Zone, rows: usize) -> Range<usize> {
        let [least, greatest] = [wanted.least, wanted.greatest].map(|rank| Fences::key(kind, rank));
        let stride = self.stride_rows as usize;
        let start = self.keys.partition_point(|key| *key < least) * stride;
        match self.keys.partition_point(|key| *key <= greatest) {
            all if all == self.keys.len() => start..rows,
            some => start..((some + 1) * stride).max(start),
        }
    }

    /// It keeps the order of ranks, though not all their differences.
    fn key(kind: ColumnType, rank: i128) -> i64 {
        match kind {
            ColumnType::Text => (rank >> 64) as i64,
            _ => rank.clamp(i64::MIN.into(), i64::MAX.into()) as i64,
        }
    }
}
